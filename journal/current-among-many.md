# Staying current among many edges

**The problem.** About half of 1,000 edges were not current in a steady split, and none was for many seconds after a healing. An idle edge cost 9 ms of CPU a second, against a target of 2.
[What a healing costs](what-a-healing-costs.md) has the earlier work. Every figure here is from one run.

## Why edges were not current

A build of `driftwood-lab gossip --edges 1000 --campaigns 300 --starved 30` noted after each turn why its edge was not current.

| When | Current | Why not |
|---|---|---|
| Calm | 99% | |
| A steady split in two | 15% | A total of the top level was 4.8 to 5.6 s old. Nothing was missing: the latest add took 4.2 s. |
| 6 to 10 s after the healing | 1% | Slow edges waited for second contacts, which they did not watch. Hellos still told of the split. |

Three levels and the mates' evidence take five waits of up to a round, which is 4.0 of the 4.8 s. Each of four hops adds its delay twice, since a report is dated by the last hello.
So delays of 100 ms use up the rest. On 30 shared cores they are that long in a split. On links with a round trip of 200 ms they would be so always.

## What was changed

| Change | Gain |
|---|---|
| An edge that is current only with the reports in hand merges them at once. That takes one wait out of the five. | Current in the steady split: 15% to 42%, with the next two rows. Simulated turns take about 300 ms there. |
| Routine hellos and reports wait for the next turn, and not 200 ms. Those that set a link up are marked as awaited. | Turns a second: 8.0 to 5.8 when calm, 7.5 to 6.8 in the split. Priced work: 9.8 to 9.3 ms/s. |
| Probes pass over the edges that hellos have called silent. | Live links 4 s after the split began: 16.2 to 19.8, where 21.4 were before it. The edges were not current any sooner. |
| A report says whether it excuses any keeper. Beside a complete one there is no second contact. The mates of a lone contact are not tried while any member's link is healing. | 84 slow edges in `large_healings.rs`: 5.3 whole vectors each. An earlier form of that test had 6.4. Not measured alone. |
| Above the leaves, a watcher remembers how far its preferred edge had come. Resumed reports wait for the levels below, as new ones do. | 5.3 whole vectors to 3.2. Each that is saved becomes a report of changes, so the test also bounds reports with totals: 6.5, of 8 allowed. |
| An edge that runs late gives its list, and does not call it current. It refuses one only where it refuses reads. | No sync is sent away empty for 3 s after a pause. |

## Retries kept a cluster late

At the full rate on 300 real edges, with no fault, no list was current from the fourth second on. "Current" needs every edge to be on time, so one late edge begins that.
Phones that were safe and had a list then asked other edges, 50,000 times a second, and kept the edges overloaded. At a twentieth of the rate, 99.6% were current at once.

| Option | |
|---|---|
| **An edge that takes 40 syncs in a round, and is on time itself, marks a stale list as its best effort.** A phone that is safe ends its sync with that, as not current. | Retries stop only where they are the load. In a storm, fewer syncs end current just after a fault. Games of `c662031f` ignore the mark. |
| Every sync ends after two or three stale lists. | A quiet cluster's syncs would no longer wait out the seconds after a fault, and a busy one would still get two or three times its requests. |
| A sync ends once each of its edges has been silent, or parted from its ledger or edits, for 5 s. | It spares a phone 25 s in a long split, and does nothing for this. It was written, and not merged: a healing in those 25 s would no longer end the sync as current. |

## 1,000 real edges

One run of `27a2cc83` on 32 quiet cores: `split-light.toml --tool-cores 2 --history-steps 3 --seed 62001`, with 10 edits an hour of history. It passed, with all 4,079 returns and no wrong answer.
The earlier figures had the full history, and other changes have come between, so no gain here belongs to one change.

| | Before | Now | Target |
|---|---|---|---|
| An edge's CPU when calm; idle, ms/s | 18 to 19; about 9 among 200 | 13 to 18; 5.4 | idle 2 |
| Agreement after the last fault, s | 25.7 to 32.2 | 18.6 | 10 |
| Under half of the syncs finish after a healing, s | up to 25 | 13 | 2 |
| The same for safe with a list | not measured | 1 | |
| p99 until safe with a list, s | not measured | 21.8 | 2 |
| Returns that were current at once; within 30 s | not measured | 63%; 94% | |
| The largest edge's memory in the load, with sockets, MB | | 135, and 373 outside the load | 110 |

Of 2,220 retries for "catching up", 1,965 were at edges that lacked a light phone's edits, which it does not relay, and 9 at edges that were behind. The other 246 were real phones', whose library does not say.
There were 5,448 for lists that may be stale. In the split in two, syncs still finished unevenly, at 4 to 43 a second.

## Where an edge's time goes

`perf` over 60 of 70 real edges with about 11 links each, before these changes, in per cent.

| | Idle, 6.6 ms/s | Calm, 19 ms/s |
|---|---|---|
| The network's thread: sleeping and waking | 20 | 10 |
| Its links, with the load tool's relay | 26 | 16 |
| The tool's reads and streams, on both threads | 0 | 15 |
| Views; merging totals; commits | 3; 0; 3 | 13; 4; 5 |
| Decoding and taking messages | 9 | 7 |

No function has more than a few per cent. Each waking finds cold caches.

## What stands in the way

- **2 ms/s when idle.** Evidence must cross four hops in 4.8 s, so each of 20 links needs a packet each way about once a second. The network's thread alone took 3.6 ms/s with 11 links. That takes fewer links, or fewer wakings.
- **Letting packets gather at a quiet edge** would save wakings. But it adds to each client's wait, and to the delays that already use up the 4.8 s. It was not built.
- **Counters that are late 5 to 10 s after a split begins.** The load tool wants an add from just before the split everywhere on its side after 5 s. A contact is silent only after 3.2 to 4 s, and up to three rounds follow. Such pages are not called current.
- **The rest of the margin.** Dating a report by the least delayed of the last few hellos would take out most of one delay a hop. It was not tried.
- Peak memory in splits, and the gossip's share of a return at 300 edges, were not worked on.

## Wrong guesses

- That edges in a steady split lacked counts, or waited for second contacts. They were only at the margin.
- That to stay with the stand-in through a healing would be cheaper. By reading, it sends as much, and the return to the preferred edge still costs a vector.
