# What a batch costs its keepers

**The aim was 400 µs a return for the core's thread, and we missed it: about 860 became 700.** All edges together gained 8%, which is within the spread of the runs.

## Method

`load workloads/storm.toml --edges 5 --scale 0.8 --stretch 0.3333 --real-phones 0 --history-steps 100 --idle 0 --witness-on-disk`, which is 1,200 returns a second, on an EPYC machine that ran nothing else.
`f0047e0d`, which has ticks, and `83501f7f` with the merging of sums ran alternately on three seeds. The second also has some unrelated changes. Both had thin LTO and frame pointers, and every answer was right.
The stages are from eight seconds of `perf`, in µs a return over all edges. The network's threads did not change, so they show how fast the machine was in each run.

| | Before | After | By |
|---|---|---|---|
| SQLite | 78, 101, 114 | 29, 30, 35 | [Checkpoints before the takeover](#the-store) |
| The redo log, with its fsync | 85, 93, 102 | 79, 86, 86 | Inline keys, one copy less |
| The witness, with its fsync | 31, 31, 34 | 33, 33, 35 | |
| Decoding updates | 26, 30, 32 | 28, 26, 30 | |
| Finding slots, adding to books | 84, 89, 104 | 57, 63, 66 | [Less for each cell](#cells) |
| Taking, folding, checkpoints | 69, 80, 90 | 65, 67, 67 | Receipts, and confirmations by hash |
| Questions, answers, their encoding | 86, 102, 112 | 73, 77, 83 | The same |
| Views | 68, 75, 79 | 69, 69, 74 | |
| Roamers' totals; reports | 26, 31, 32 | 36, 36, 38 | Not traced |
| Requests and replies | 61, 68, 75 | 62, 70, 70 | |
| The rest of a turn, and reads | 62, 66, 77 | 51, 54, 56 | |
| Stacks lost in the C library, mostly `malloc` | 94, 97, 118 | 91, 96, 98 | |
| **The core's thread** | **772, 862, 971** | **674, 706, 737** | |
| The network's threads | 774, 877, 978 | 834, 877, 911 | |
| Core over network | 1.00, 0.98, 0.99 | 0.81, 0.81, 0.81 | |
| Returns per CPU-second | 664, 604, 553 | 694, 654, 638 | |
| Cap lag p99, ms | 1,188, 1,080, 1,394 | 1,323, 1,328, 1,265 | |

Each change's gain is read from its own stages. They were not built apart.

## The store

A book kept up to 500 folded batches on disk until its checkpoint, and an edge has several books. So whenever SQLite took over the redo log, much of it was batches that were only written to be deleted.
The store now says beforehand which commit will do that, and books checkpoint in it. Deleting a key that the database never had took two statements, and now one lookup passes over a whole run of them.
An earlier trial of erasing batches first had gained nothing. We suppose that those statements hid its gain.

## Cells

A batch's keys are in order, so reading the whole table of slots first only cost time: 28 µs became 17. A book in a storm stops noting which totals change, and shows all: 18 became 4.

- **That had a bug, which the simulator found.** Whether a book had stopped was worked out from the length of its vector. A burst of new keys grew the vector, the answer changed back, and the totals stayed unshown.
- **Reading gaps eight at a time was slower,** at least without LTO: 49 µs against 30 in profiles on a crowded machine. The plain loop that replaced it is level with the old one.

A resumed sync put each of its updates into an ordered map, which was 6.5% of an edge in an overloaded cluster of 300. Its sums are now merged. Each page of a summary read every mark to count their updates, and a
book now keeps that number. This load shows neither, and neither was timed.

## Receipts

A batch took two offers, two notices, four questions and six answers, and the mates folded it 150 to 300 ms after it came. Now each keeper sends its answer unasked, in the turn that counts the batch.
Questions remain for receipts that are lost or early.

**The model came first, and changed the argument.** An answer needed no session to be safe, since a wiped mate gets the batch back from whoever asked. A receipt can be for a batch that its receiver gets only after
the wiped sender has covered it. Without the session, `tests/ledger` finds a whole keeper that lacks a folded batch. With it, receipts hold under two faults, overtaking batches and pacts.

Two things showed that the old timing had hidden:

- A phone ignored the later receipts of a request once an earlier one had moved it *forward*, and sent those batches again. It now does so only when it is sent back.
- In seed 68 of `--seals`, every edge showed its own readers two adds that had died with their ledger. Phones are sent such a total only after a roll call, and the judge took that for a wrong list.
  It now begins to compare current phones once edges share what they show of lost writes. In the end each phone must still equal the edges.

## Segments, not built

The plan was to replicate a tick's segment, with one acknowledgement, in place of the exchange. It would remove at most the row of questions and answers, and perhaps half of the row above it: about 110 µs, or 7% of a return.
Carriers, stand-ins, twins and edges of `c662031f` would still need the exchange, so it would be a second one. Nor can a segment be summed once. At 240 returns a second, a ledger gets
a few batches from an edge in a tick, and their sum is hardly smaller than they are. A mate must also read each batch to store and judge it.

## The limit, as we count it

| For a return, over three keepers | µs |
|---|---|
| Copying 10 KB to the kernel, and handing it to the disk | 20 |
| Two fsyncs in each tick, of about 100 µs, at 30 ticks a second | 25 |
| Reading 2,200 keys and 5,000 positions, at 1 ns each | 22 |
| Adding 2,200 cells to one vector that is out of the cache, at 3 ns each | 20 |
| One digest, one mark, one reply | 20 |
| A pass over 40,000 totals in each round, at 10 ns each | 2 |
| **All** | **about 110** |

That is an estimate, and we are at six times it.

## What stands in the way

No stage is over a seventh of the thread, and the largest function of our own is 5% of it.

- **`malloc`.** A batch takes about six buffers of several KB at each keeper, which glibc does not cache. Other allocators have [cost too much memory](network-threads.md). The buffers could be reused.
- **The witness's fsync stays.** Without it, a backup from a few commits ago would be vouched for after a power cut. Only fewer commits make it cheaper.
- **A book adds each batch twice,** to its counted and to its folded totals, and looks up a slot for each key. Keys as slots need pages, and pages would let sparse keys take much memory.
- **Views are raised for every key that has risen.** A test of each key's margin costs about as much as raising it. The gain would come from raising far keys less often, which needs the views to ask for a key's count when an edit sets its alarm.
- **A roamer's 2,200 totals** climb the keeper's tree and the carrier's, and in a large cluster a third edge's. They are also the batch's second copy there, so they cannot simply be cut to the keys near a cap.
- **A mark is a row of SQLite.** In a ledger of millions each fold should rewrite a page, which this load's 24,000 phones do not show. A log of runs of marks, swept a few buckets at a time, would write about 100 bytes for each. It needs a storage version.
- **Small syncs pay for packs.** In 22 s of `steady.toml`, making packs was about 230 of the 370 µs that replies took, on a crowded machine. That is the allowance of 3% of a core. Sending a rare pack's records in the reply instead would cost its phones bytes.
