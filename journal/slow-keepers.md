# Slow keepers, and the edges that carry for them

**The problem.** In [run E](where-the-time-goes.md), 300 edges did not agree within 60 s of a healing. We suspected the repair, since the split was as long as `replace-after`, and the layout changed 12 s after it.

## What the run's records show

- **The layout was innocent.** No edge logged a move or an absence after the split. The new layout only followed the repair of ledger 0, two minutes earlier.
- **One ledger was the cause.** From 200 s on, the three busiest cores were those of edges 102, 103 and 104, the keepers of ledger 34. The median core took 3%. Their machines lost about 70, 40 and 35% of their time, 104 had been in the power cut, and the split cut off 103.
  They still took 32 to 46% of a core 80 s after the load had ended, and their links were still busy. The one campaign that phones lacked at the end fits a count that crossed its cap just then.

The edges' queues were not recorded. What follows is from smaller runs with the same signs.

## The cause

A slow edge turns phones away, and they hand their batches to other edges, which offer them to the same keepers. So admission control did not protect a keeper. Nor did the links' windows:

1. **Each carrier has its own window,** of at least 128 KB. Together they fill the keeper's inbox of 16 MB, which is over 2,000 batches.
2. **Hellos overtake batches in the shell,** and a link acknowledges the furthest byte that has been read. So a mate's window stays open while its batches wait. After a second it calls each question lost, and asks again, into the same queue.

The keeper then spends its time on repeats, and on answers to clients that have gone. The mates' receipts wait behind those, so nothing folds, totals wait at the barrier, and a mate that has restarted does not catch up.

## The options

The simulator now has edges whose core takes time for each byte, with the shell's two lanes (`work_queue.rs`). Thirty edges take 800 batches in 8 s for one ledger, whose slowest keeper needs 19 s to read each once. One keeper loses power.
The real runs have 18 edges on four cores, and 4,300 returns for one ledger in 30 s, with a power cut and a split. Its keepers were stopped for 90, 80 and 80% of each 50 ms. Each figure is of one run.
That script also woke the edge whose power was cut, which so ran on until its restart. Once its log was then called damaged. The runs at 95% below were free of that mistake.

| | Simulated: all is folded after, s | The restarted keeper has caught up after, s | Real: agreed after the last fault, s | CPU-s |
|---|---|---|---|---|
| Before | 110 | 30 | **73** | 214 |
| Drop other edges' offers and lookups from a queue of over 450 ms | 70 | 40 | 31 | 148 |
| **That, and the mates' from a queue of over 1 s** | **40** | 25 | **19** | 123 |
| That, and senders begin with 16 open questions, not 490 | 40 | 25 | not run | |
| The first, and those 16 | 55 | 50 | not run | |

The smaller window cut repeats by two thirds, and gained no time, so it was left out. The simulated times are to the next 5 s.

We did not build two more. **A lane for mates** would keep the stale offers, and a full inbox would still stop hellos. **Acknowledging only what has been read in order** would mend the second cause and not the first, and would age the evidence that "current" rests on.

## A burst is no standing queue

That first rule dropped a queue as soon as one message had waited too long. In a crowd that is so after each long commit, and the batches must then be asked about, read back and sent again.
Now the queue must stay too long for twice that wait. And a slow edge with no list to give takes only 20 syncs a second that want one: each such phone uploaded again at the next edge, so that five edges held 11,000 carried batches.

Five edges on four cores were all without power for 25 s, at 250 returns a second. On a quiet machine, five at a time, each run took 33 to 41 s to agree, which is about the CPU that the crowd needs. On a busy one they took 37 to 60 s.

| | First answer after the power was back, s | Wrong answers |
|---|---|---|
| Neither rule | 6.9; 10.9 on a busy machine | 0 |
| Drop at once | 8.0 on a busy machine | **228**; 0 |
| Drop at once, and turn phones away | 4.2 on a busy machine | **1,193**; 0 |
| Drop from a standing queue | 8.4; 15.7 on a busy machine | 0 |
| **That, and turn phones away** | **3.3**; 3.3 and 7.7 on a busy machine | 0 |

The wrong answers were not kept, and six other runs that dropped at once had none. We think that they were stale lists: a keeper that drops its queue no longer runs late, and so goes on giving lists while it lacks old writes.
In these runs an edge that was catching up turned phones away whether it was slow or not. It now must be slow, since nothing is refused for want of a network. One run of that, on the busy machine, answered after 6.0 s.

With the three keepers stopped for 95, 90 and 90% of the time, those five agreed after 60 s (with 233 wrong answers), 31, 42, 34 and 57 s. Turning phones away hardly applies there, so that is the spread, and those runs do not rank the last four.

## Stand-ins

In the next run of 300 edges, with the first rule, 4 million syncs caused **10 million copies for stand-ins,** and the edges held 4.4 million carried batches. One starved keeper sent 7,289 for 1,129 syncs: it learns late that both mates have a batch.
A straggler now leaves the third disk to a prompt mate that has the batch, while both mates answer. That is shown only in the simulator.

## What is left

- **Healthy edges sent most of those copies.** One sent 32,000, and took 7,344 messages of totals that rested on it. By reading, each such message exposes all that it carries for that ledger, so it seeks stand-ins in turn. And a batch goes to a further one every 450 ms while the answers are late.
- **A backlog goes through SQLite,** which was about a third of a slow keeper's core, without the lab's recording of writes.
- **Starved keepers took minutes to catch up** in that run, and their ledgers held up to 34,000 batches meanwhile. Most fetched one to five pages in 20 s. Pages get only the room that offers leave on a link, and come from one member at a time.
- **Six edges on two starved machines still awaited the destroyed edge** 155 s after their restart. They had lost their witnesses about 15 s after it was called away. By reading, they had not yet left it out, which takes a counted copy of each of their batches (`quorum.rs`). No test shows it.
- **A roaming phone is not what makes a large cluster dear.** Among 72 edges with 10% roaming, showing and merging a keeper's totals took 2.4% of the edges' CPU, and reports about 8%. The load tool was the limit in that run, which failed for a reason that was not kept.
- **A long split was no trouble.** A third of 150 edges were cut off for three times `replace-after`, at 400 returns a second. Layouts changed, and the edges agreed 15.7 s after the healing, with nothing wrong.

## Wrong guesses

- That mates could be spared, since their windows bound them. The first simulated edge had one lane, and agreed.
- That dropping a late message costs nothing when all keepers are alike.
- That a model in which only stored bytes take time would do. Repeats were then free, and the old code finished first.
