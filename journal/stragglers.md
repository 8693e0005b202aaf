# Staying current beside slow edges

**The problem.** [Among 300 real edges](where-the-time-goes.md), a dozen slow machines took "current" from 96% of all syncs. Among 1,000, safe phones' retries kept the machines full.
Every figure here is from one run. **On real machines the first step did not cure it.** [The second](#on-real-machines) follows from that run's metrics, and its gain has not been measured.

## Which evidence was too old

`status` now says why an edge is not current, and `driftwood-lab gossip --slow N` holds up a few edges. With 15 of 300 stalling for up to 1 s a turn, the others were current 0.1% of the time, always for old totals.

| Cause | Change |
|---|---|
| A slow contact. A third of the cluster hears some ledger through it, and other contacts were sought only for a silent one. | An edge that is late for three rounds calls itself a *straggler*. Its watchers link to up to three others. |
| Its mates' reports waited 450 ms at the barrier for its copy. | They take a stand-in at once. |
| Waits for rounds or waves left no margin. | A report that is about to be too old goes at once. |
| It had not read its confirmations, so it told its mates that they might lack old batches. | Its hellos name those batches, and the mate looks. |
| Its hellos were dated by the last message that it had read. | They are dated by that message's arrival. |
| An edit of its own took three of its turns to leave. | It sends its edits unasked. |

`gossip --edges 102 --fan-out 4 --campaigns 300 --scale 0.06 --seconds 6 --waves --round-trip 120 --slow 5 --slow-stall 1000`, with each change switched on or off in a trial build. The share of the time in which the others were current, some seconds after the stalls began, in per cent:

| | None | Contacts | Stand-ins | Deadlines | Names | Arrivals | All |
|---|---|---|---|---|---|---|---|
| Only this | 31 | 85 | 35 | 39 | 39 | 33 | 100 |
| All but this | | 42 | 99.5 | 100 | 99.9 | 99.9 | |
| The same in the first 6 s | | 83 | 91 | 88 | 89 | 91 | 92 |

The median lag of a total went from 4.3 to 2.1 s, at the same work. So new contacts do most, and **deadlines gain least for their size**: 4 points in the first seconds. Sending edits unasked came later, and has only its test.

| Other runs, with the first five changes unless marked | Current, before; after |
|---|---|
| 300 edges, 40 ms, 15 stall up to 1 s (without arrivals) | 0.1%; 100% |
| 147 edges in three levels, 200 ms, 7 stall up to 1 s: in waves; in rounds | 93%; 96.5%, both after |
| The same at 40 ms, stalls of up to 2.5 s | 36% after |
| The same, 7 can do 8 of the 21 ms of work that a second brings | 98% after. Among 300, without arrivals: 0%; 0% |
| 30 edges, 2 can do 6 of 19 ms, and an edit waits at one | 0% after, rightly: that edit reached nobody |
| 66 real edges on four full cores, 120 ms, three stopped for 600 of each 700 ms: syncs that ended current; cap lag, p50 and p99 | 14%, 5.3 and 9.6 s; 100%, 3.3 and 6.2 s |

That last "before" had the new rule for retries. It called some lists current that lacked an edit which a stopped edge had accepted 5.2 s earlier. That is within the stated two hellos. The "after" had none such, and six late lists that were called not current.

## Retries

An edge sends five stale syncs a second elsewhere, after a burst of 20, and tells the rest to make do. That replaces the threshold of 50 syncs a second, which 1,000 edges at 7 never reached until retries had filled them.
With none left, a sync first waits up to a round if the totals have only just become too old. To have every sync wait so delayed "safe" at quiet edges, and failed a test.

## On real machines

300 edges on 110 machines, at a quarter of the target's rate, with `1e503ed7`: **no edge was current from the fifth second on.** A dozen machines lost 40 to 60% of their time, and were full.
A slow keeper fell 25 to 40 s behind its mates, whose evidence about it was 5 to 17 s old. Its sockets held up to 1.3 MB, while its core's own queue was short. It sent 7,289 batches to stand-ins in 80 s, and still took 14 syncs a second.

The simulation had missed all that: its batches were small, and its links had no queues. These followed:

- A busy straggler that is 2 s behind its peers halves its intake every 400 ms, down to one sync a second.
- A straggler is sent one window of batches and not four, since its hellos are dated by what it has received.
- It had up to 1,171 batches unfolded, and named 256. Naming 1,024 was tried and taken out: three slow keepers then did not drain their backlog in 45 s.
- Stragglers take no stand-ins for each other. The first step had them do so for every batch.

One ledger had its three keepers on three such machines. Safe writes then go uncounted, so no edge may be current.

## Not done

- **Trusting any two keepers.** A safe write may be on one keeper and a stand-in, and an edge owes all that its linked edges had. So an edge that stalls for over a second, and is not silent, still takes "current" from all.
- **Dating hellos by the clocks' best offset** would take a full socket out of the evidence. But truth would then rest on two clocks' rates for minutes.
- **Watchers that judge their contacts.** They cannot tell whose fault an old total is, so all would move at once.
- Naming batches on every link filled one of 10 KB/s. Only an edge that is slow itself does it.
