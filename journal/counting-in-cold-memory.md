# Counting in cold memory

Follows [counting-less.md](counting-less.md). **The aim was 120 µs a return for all that the core does with counts, and we missed it: 880 became 630.**
The part that is paid for each cell went from 640 to 370.

## The problem

A prototype counts a return on three keepers in 53 µs, and we took over ten times that. The profile put a quarter of it in one loop, which raised the two
replicas. Each edit and each read ran that loop over every waiting cell.

The instructions were not the cost. Nine samples in ten were on one load. Between two batches an edge sends megabytes, so every vector has left the cache.
A test of 640 KB of counters in that state gave:

| To add to | 2,200 of them | 30,000 |
|---|---|---|
| At random | 44 µs | 358 |
| After reading all in order | 32 | 95 |
| After a short loop that only loads those | 22 | 258 |

So a cold line costs 3 ns in order and 10 at best out of order. A batch touches three such vectors on each of three keepers, which puts this design's limit
near 150 µs a return. The prototype has one vector, and no views.

## Method

`storm.toml`, cut to 6,000 returns in 20 s, so 60 a second at each of five edges, on five cores of a busy 32-core EPYC. That has caps reached three times as often as in the whole file.
The figures are from ten seconds of `perf` with call stacks, in ms a second at one edge. Storage and the encoding of messages are left out. Every answer was right.

Old (`fc0dba21`) and new ran alternately, on seeds 9101 to 9103. The new build also has the redo log and its more frequent turns, which add to the bookkeeping.

| | Old | New |
|---|---|---|
| Decoding batches | 3.5, 3.4, 3.5 | 2.6, 2.4, 2.2 |
| Headroom | 4.2, 4.0, 3.4 | 0.5, 0.5, 0.5 |
| Showing counts, and raising the replicas | 19.0, 17.5, 15.8 | 7.6, 6.8, 6.5 |
| Operators and the feed | 4.1, 3.6, 3.2 | 4.0, 3.7, 3.4 |
| Reports, heard totals, digests and summaries | 4.2, 3.7, 3.3 | 4.0, 3.7, 3.8 |
| Finding slots, and adding to the books | 6.8, 6.4, 6.3 | 5.4, 5.0, 5.0 |
| Bookkeeping for each batch: marks, retries, confirmations | 15.1, 14.1, 12.6 | 15.8, 15.8, 14.4 |
| **All** | **57.0, 52.7, 48.0** | **39.8, 37.9, 35.9** |
| The same at 10 returns a second, one run | 23.1 | 17.6 |
| The whole edge, with the other changes | 222, 203, 184 | 203, 202, 187 |
| Cap lag, ms: p50; p99 | 570; 1,070 to 1,140 | 820 to 840; 1,410 to 1,500 |

By those two rates, the fixed part is now about 13 ms a second. A flush with nothing to do, just after another, takes 4.5 µs at p10, 7.7 at p50 and 30 at p90.

## What each change gained

Each is its own functions' time in one profile before and one after, so allow a tenth or two.

| Change | Before | After |
|---|---|---|
| A byte for each key says how far it is from its alarm, so a batch reads 40 KB and not 640 (`flow/inputs/slots.rs`) | 3.4 | 0.4 |
| An edit shows only the keys that it compares with new limits: the books' and the tree's part | 3.8 | 1.6 |
| A read of one key or of a table refreshes only that: the same part, with the safe totals behind lone batches | 4.4 | 2.3 |
| Many totals are raised in the order of their keys, through one small vector (`tree/cells.rs`). This includes the sweeps that the two rows above save. | about 12 | 4.4 |
| Positions stay packed, and are counted straight from their bits (`updates/positions.rs`) | 2.6 | 0.8 |
| Gaps of one byte are read without serde (`cell.rs`) | 1.2 to 1.9 | 1.3 |
| Amounts take two bytes, and a book's totals are read in order first: at folding | 1.8 | 0.9 to 1.2 |
| A few rises patch the root's digest, which each event of a stream needs | 0.7 | 0.2 |

**The price** is a quarter to a third of a second of cap lag. Each edit and read used to show every count, as a side effect.

## What did not pay

- **A tight loop over integer keys, with no prefetch,** gained nothing: 24.1 against 26.6 for the whole step, even with fewer sweeps. We had guessed that the processor would overlap its misses.
- **Reading all of a replica's pages first** gave 18.1. They were partly evicted again before the loop reached them.
- **Unpacking each width in its own loop, through a padded copy,** was slower than before: 10 µs a batch. Loading 16 bytes in place takes 3, and counting as it goes 2.
- **Not reading the table of slots first** made no clear difference, so it stays.
- **One loop for whole and patched digests** tripled the cost of the whole.

## What is left

- **The bookkeeping is now the largest part,** and flat: a dozen ordered maps by batch, each cold, and four questions and answers before a fold. One record for each batch would be a redesign of the ledger.
- **Keys as slots** would save about 2 ms. It needs pages, or sparse keys would cost every vector 4 MB.
- **A roamer's answer still has 2,200 totals,** about 4 ms with their encoding. They are also the batch's second copy where its keeper is outside the quorum, and an edit during the inquiry can make any of them matter.
- **`/v1/status` and a read of a view still show everything.** The load tool asks for one status a second.
- **A write of 10,000 caps still holds an edge for about 250 ms:** a third in the feed, a fifth in the two joins, a fifth in the table, and the rest spread thin. Only applying it over
  several turns, while replies come from the state before, could reach 50.
