# The engine's speed and memory

`raise_all` has since become `raise_counts`: see [counting-in-cold-memory.md](counting-in-cold-memory.md).

## The problem

With 40,000 campaigns and 12,000 contracts, beside differential-dataflow: a toggle no slower, a batch of 2,200 counters in a quarter of its time,
the first build within five times, 40 MB in all, and about the same cost at ten times the catalog. The rows alone take 13.6 MB.

All figures are ours, from `driftwood-lab flow` unless said otherwise. The machine was building other things throughout. One loop over a plain array
took 23 µs in some runs and 43 in others, so trust the ratios of one run, and the memory.

## The design

These were chosen on paper, before the first measurement.

- **Two graphs, one set of operators.** We first meant to send (row, support, hidden, weight) through one graph. But a replica that has the inputs
  needs no supports to read a view, and one that only publishes needs nothing above the cut. So operators are generic over what flows: plain rows, or
  derivations. A replica that both reads and publishes a view pays for both: 53 MB against 38.
- **No weights.** A batch is additions and removals in an order in which they could have happened. Operators with state count copies, and pass on only the first
  and the last. Nothing is sorted or multiplied, so a nest of self-joins cannot overflow a weight.
- **Alarms.** Each counter knows the least count that matters to any view. Below it, a raise is one read and one comparison, and the graph does not run.
  The first plan, a limit kept with each row, needed two probes.
- **Passes.** A merge feeds the graph 1,024 changes at a time, as it goes. Watchers get the net change at the step. Peak memory equals final memory.
- **Products are lists of factors**, also when nested or under a map whose columns each read one side.

## Memory: 47.5 MB, then 38.3

The first version missed. A heap profile showed no one culprit, only half-empty containers.

| Where | Was | Why | Now |
|---|---|---|---|
| The tables' two indexes | 6.6 MB | `BTreeMap` fills 6 of 11 places when keys come in order, as dots do | `PackedMap`: short sorted arrays, allocated to fit |
| Rows made by maps | 3.6 MB | the gate kept its input, and the view its output | the gate keeps the output row, and the counts at which it opens and closes |
| Counters | 4.0 MB at the peak | a half-empty table of 40-byte slots, and its copy while it grew | `DenseMap`: a list of entries, and a table of 4-byte places |
| Indexes of the join and the gate | 5.0 MB | the same, and a B-tree leaf for each small group | both of the above |
| Counters in key order | 0.6 MB | kept from the start | built when someone first pages |

The figure is the whole process, of which 7.5 MB is there before the engine. `indexmap` did most of `DenseMap`'s job, but took 1.7 MB more, and was slower (below).

## Counters: 199 µs, then 70 to 85

We guessed cache misses, and that a better hash table would cure them. So we timed bare tables on the same batches, in one process. Medians, µs:

| Loop | `IndexMap` | `HashMap` | 4-byte places | Plain array |
|---|---|---|---|---|
| Moves each key out of the batch | 410 | 313 | 338 | 185 |
| Borrows each key | 106 | 80 | 82 | 24 |
| Moves each key, whole replica (on `IndexMap`) | 404 | | | |
| The same, with an eight-byte tag in `Value` | 157 | | | |

The guess was wrong: even an array was slow. The cost was in *moving a key*. `Value` had a one-byte tag and a boolean beside it. Our reading is that it was copied in
overlapping pieces, and that reading it back had to wait for all earlier stores, cache misses too. We did not confirm that with hardware counters. `#[repr(u64)]` cost
no space and removed most of it. Inline hashing and comparing of integer keys, and the table of places, did the rest. Looking up 64 keys at a time, in stages, took 60 µs against 82.
That needs a second way to raise, so we left it at first.

With foldhash's fast hasher, one run in fourteen made one table twice as slow as its neighbours, we think through its seed. `DenseMap` uses the quality hasher, which measured no slower.

## Counters again: pages, and fewer alarms

On a quiet AMD machine the batch then took 105 to 350 µs, which was 0.19 to 0.47 of differential's. At ten times the catalog it cost 4.7 to 8.5 times as much.
An edge also raises each counter twice for each return. The runs below took turns on a busy Intel machine. Each cell is the range of the runs' medians, in µs.

| Step | Runs | 40,000 campaigns | 400,000 | 400,000, alike (below) |
|---|---|---|---|---|
| Before | 6 | 55 to 178 | 332 to 643 | 77 to 223 |
| Pages, 16-byte slots, no ring at a first raise | 13 | 23 to 76 | 126 to 233 | 66 to 153 |
| And `raise_all` (with the first keys that we then took out) | 10 | 30 to 69 | 107 to 169 | 47 to 91 |

- **Pages.** An integer key below 2^20 finds its slot through a directory of pages of 32. We chose that over one flat array, in which one key near a million would cost a phone 16 MB.
  Scattered keys can still take that much, at 512 bytes each. Other keys are hashed as before.
- **A slot is a count and an alarm**: 16 bytes, not 40. The key is implied, and a PN-counter's decrements have a map of their own. Slots of 8 bytes would need a way out for large counts. We did not try them.
- **A first raise used to ring always**, since a key with no slot had nowhere to keep its alarm. Now setting an alarm makes the page. Hashed keys without a slot share one alarm, the least that any was given.
- **`raise_all`.** After pages, 90% of the loop's samples in the large catalog were on the read of the slot. So we find 64 slots, read them all in a tight loop, and then raise as usual.
  The benchmark uses it, and so does an edge's readable replica. When the slots are already in the cache, it costs 3 ns a key.
- **Tried and dropped:** keeping each chunk's first key side by side in `PackedMap`, so that a search visits one chunk. We expected it to flatten the toggle.
  The best of seven runs in the large catalog was 15.1 µs without and 15.2 with, and it took 0.4 MB.

One raise, in ns: sorted batches of 2,200 among 40,000 keys, and no view. "Cold" follows a sweep of 16 MB. The best of five runs of a small program that is not kept.

| Keys | Before, warm | Now | Before, cold | Now | `raise_all`, cold |
|---|---|---|---|---|---|
| Small integers | 14 | 4 | 31 | 12 | 11 |
| Large integers | 14 | 15 | 36 | 37 | 39 |
| Text | 29 | 30 | 63 | 51 | 69 |

## Where it stands

Three runs at once on a busy machine, each the median of three. We have not run this version on the AMD machine.

| | Ours | Differential | Ratio | At most |
|---|---|---|---|---|
| First build, ms | 84 to 105 | 35 to 50 | 2.1 to 2.6 | 5 |
| Toggle, µs | 9.4 to 11.3 | 23 to 26 | 0.40 to 0.49 | 1 |
| Batch, µs | 32 to 57 | 688 to 864 | 0.05 to 0.07 | 0.25 |
| Memory without code, MB | 27.7 | 20.6 | | 40 |
| With all the lab's code, MB | **41.2 to 41.5** | 32.2 to 32.4 | | 40 |
| The product's memory, without and with, MB | 20.9, and 35 to 36 | | | 40 |

| At ten times the catalog | Ours, µs | Our growth | Differential's growth |
|---|---|---|---|
| Toggle | 16 | 1.4 to 1.8 | 1.1 to 1.5 |
| Batch, alike | 49 to 52 | 0.85 to 1.5 | 1.1 to 1.6 |
| Batch, with impressions all over the catalog | 109 to 123 | **2.1 to 3.4** | 2.2 to 2.7 |

**Two larger batches.** With impressions all over the larger catalog, it is not the same batch. The run meets 208,288 new counters and 10,471 caps, against 31,874 and 1,604.
"Alike" puts impressions on one campaign in ten, scattered through the catalog, and meets 31,909 and 1,612. That asks what the catalog's size alone costs.
It is the easier test, so the lab still prints and judges the other. What is left of both growths is, we think, cache misses: 265 MB of rows fit no cache.

**Two memories.** The lab has grown a load generator, a simulator and clients of other systems. The kernel maps about 13.5 MB of its code and libraries into each child, whichever engine runs.
The process before the engine was 7.5 MB when we first measured, and is now 10.9. That took the old engine to 43.1 MB with no change of its own. Pages gave back 1.2 MB.
So the lab now also reports `RssAnon`: all that the process has allocated, with the scenario and the allocator's waste. We think that is the fair figure, but it is the kinder one, so both are judged.
A heap profile shows no slack worth having: 12.4 MB is rows and payloads, and 11.8 MB is every index, derived row and counter together.

A holder of the list alone (30,275 rows) loads a decoded state in 23 ms, and takes 23 MB with what decoding left behind. A toggle's delta took 0.7 ms, nearly all of it one scan
of the supports, measured before that scan was given a bitmap. These came from a small program that is not kept.

## What is weak

- Toggling the largest contract takes 550 to 760 µs, against differential's 71. We build each row, pass it through the gate and keep a sorted list that can be read.
  It joins contracts last, and keeps no list.
- A product that is not at the top of a view is an ordinary join with no key. So `count(*)` over the bare product would materialise it. `Rows::len` counts it at once.
- One pass is not bounded on its way out: a change that joins with a million rows makes a million changes at once.
- Integer keys from 2^20 up, such as random ids, are hashed, and gained nothing from pages.
- A gate's key with many rows under it is scanned whole at each limit that its count reaches.
