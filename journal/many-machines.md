# Checking a load that is played from many machines

All figures are ours. They are from rented virtual machines whose traffic went through tunnels that used their own cores. Their speed
varies, by up to a factor of two between machines. The results are in [docs/scale.md](figures/scale.md#on-real-machines).

## The problem

`load` checks each answer as it arrives, against one model that has seen everything. On a thousand machines there is no such place.
The machines lose power and are cut off along with their edges, one is destroyed, and we can collect only some 50 KB from each. They are dear,
so there is one try, and a bug in the check must not spoil it.

## Where to check

These were weighed by thought, and only the last was built.

| Option | Why not |
|---|---|
| Report each answer to one live model | It is cut off by the faults that matter, and its delay is in every window. |
| Collect the times, send the merged times back, and let each machine check its own lists | Two rounds while the machines are paid for. Each would redraw all ten billion impressions. |
| **Record each list as a difference from the machine's last, and replay everything afterwards** | |

The lists on one machine are nearly the same list, whoever is shown them, so a change costs a few bytes once. Payloads are still compared byte
for byte on the machine, and the history names them. A five-minute history of about 2,500 syncs took 22 to 34 KB. The model is the one
that `load` uses. It only had to be given a clock that can be set.

That clock had a bug. It stood still during a step, so a removal seemed to have been sent before its own timer began, and every removal was
left out as contested. A dash in the report showed it. The histories were checked again with no new run, which is the point of the design.

Checking 69,000 syncs took 72 s on a busy machine. Most of that is the model's snapshots, ten for each second of the load, however many the phones.

## A machine that loses power

Exact counters need to know what was sent. So a batch is written to the journal and synced first. For a light phone the entry holds its outbox,
and its successor sends the same stamps again. We did not rebuild outboxes from the seed and send everything again: that would repair the
very losses that we look for.

A real phone is asked how many updates it has saved. That must be the journal's count, or that and the next batch. Anything else is a finding.

On six machines with disks held to 400 operations a second, 19 power cuts in three minutes, six of them of every machine at once, left 917 syncs
open. All were finished afterwards, and 20 million impressions were counted exactly.

## A machine that is destroyed

The obvious rule lets each counter be anywhere between the survivors' batches and those plus all of the lost machine's. In our run on 28 machines that was
a slack of about six million impressions. It could have hidden a thousand lost batches.

But a batch is counted whole, and each has hundreds of rare campaigns. One that has more of some campaign than is left to explain is out. One without which
the rest have too little is in. Repeating that decided all 1,477 batches of that machine, with no history from it at all. 1,472 were in, the other five
were due in its last 0.4 s, and what remained was zero for every campaign. A test moves one counter by one, and it is found.

It works because few batches are out. When 310,000 were in doubt, after the collapse below, it decided none, and the report said so.

A reviewer saw that a lost *safe* batch of that machine would have passed, as one that is simply out. Now a batch that is out fails the check, unless it
was due, or was seen to be still open, in the machine's last five seconds. And we now kill the edge and the tool together and collect the history before
destroying the machine, so that only open syncs are in doubt.

## The tool collapsed at 300 edges

Our first try of 6,700 returns/s had 17 machines of eight cores, with one tool and about 18 edges on each. Most machines ran at 60% of their CPU with a median wait of 60 ms.
The one with the busiest edge was offered 540 syncs/s, and fell behind within ten seconds. Its syncs on loopback took 10 s while its edges did no more than before,
and its memory grew by 2 GB every five seconds. Then its phones called edges silent and went to other machines, through the tunnels. In the end
there were 2.7 million retries, and 311,000 of 867,000 syncs never finished. The run failed.

Our reading is that the tool was the limit: each open sync holds 2 MB, and more of them made each slower. `load` has a gate against exactly that, and we had
left it out to save its timer's cost on one core. That was wrong. The gate is back, and narrower. With it, and a tool for each edge, 45 edges on four such machines had
no retry at all. That does not prove the cure: those were offered about 270 syncs/s each, and 300 edges have not been tried again.

The same run showed a false finding. The last check read an edge's tables and then its list while counts were still arriving, and called the
difference wrong. It now reads until the digests are the same before and after.

## Questions for the runs at the full rate

One machine can offer 300 edges a fiftieth of the target, so these were written down before any machine was rented.

1. Do 300 edges keep exact counts, heal themselves, and hold their cost and their waits at 67,000 returns a second, with real disks and links? Where does the time go there?
2. Do 1,000 edges at 6,700 a second get through splits and power cuts, and agree within 60 s? Is cap lag still 32 s?

## Questions for the second runs

[The first runs](where-the-time-goes.md) failed in ways that one machine shows only in part: it cannot give 300 edges their load, nor real links.

1. With the cures for slow edges and for retries, do 300 edges at a quarter of the rate stay current, and agree after the split? If not, what do their metrics say?
2. Do 1,000 edges at 6,700 returns a second now get as far as their faults, and through them?
3. At what share of 67,000 returns a second does that load pass?

After the first two of those runs, a fourth was added. Are the slow edges slow because the load tool beside them takes their CPU, which no real phone does? So some runs confine the tools to three cores of each machine.

## Questions for the third runs

"Current" now follows [watermarks](watermarks.md), and nothing has run above 150 edges since. One machine cannot give 300 edges their load, nor has it slow hosts.

1. Before the work on speed: where does an edge's time go among 300 at half of the target, and among 1,000 at the brief's load? When edges are not current, whose writes do they say are old?
2. After it: do both loads pass, with their faults, and how soon do the edges agree? If 300 do not, what share of the target does?
