# Counting a return: arrays, laziness, and batches in order

**Confirms** the starting design's batches in order (its rule 4). All figures are ours.

## The problem

A return is 5,000 updates of about 2,200 counters, and three keepers count it. At the baseline each of them hashed every key, hashed
every update into the writer's running hash, raised the tree, raised both replicas, and then read and summed the batch again to fold
it. In a profile of the storm that was over a quarter of an edge: raising the replicas 15%, the tree and the slices 11%, after
hashing the keys (15%) had already been replaced by an array. Each reply streams 2 MB through the cache, so all of it runs cold.

## What we did

- **Only what a client waits for is shown at once.** The edge that took a batch raises the tree, and the devices' replica, for that
  batch's cells. Its mates only add to one array, and show everything every 400 ms, by when many batches have touched the same cells.
  The API's replica waits too, unless someone reads. Fewer than 512 changed cells are always shown at once, so a quiet edge has no lag.
- **The running hash is a polynomial,** so a batch carries its own hash and a keeper moves a mark past it without reading the updates.
- **Cells stay in arrays of integers** from the wire to the totals, and positions are packed into 12 bits: 13.1 KB up became 10.5.
- **A counted batch's sums are kept for a second,** which is usually long enough to fold it.

`storm.toml`, alternately on a 32-core AMD machine of its own, with a new seed each run:

| | Returns per CPU-second | Wait p99 |
|---|---|---|
| The baseline, `8e51242` | 114, 106, 111 | 2.8, 8.0, 2.5 s |
| With these, `31f9769` | 129, 122, 146 | 0.9, 1.3, 0.5 s |

We had guessed twice that gain. Building replies and committing were larger than we had reckoned.

## Batches summed by key, or in order

A sum for each key is half the size and needs no pass over the updates. We built it (`53f56f8`, removed in `4590da9`) and ran the two
alternately: 400 returns a second for 15 s, on three seeds, on a machine that was also building.

| | Returns per CPU-second | Bytes up | Tests of counting once |
|---|---|---|---|
| In order | 242, 236, 239 | 10,530 | pass |
| Summed | 240, 234, 241 | 5,150 | 4 of 42 fail |

Summing saves 5 KB beside a download of 1.8 MB, and no CPU that we can measure. And it is wrong without any restored phone: a phone
that loses a reply and then shows more ads sends a longer batch over the same sequence, which was counted as 1,530 for 900.

## What is left

At 800 returns a second (`4590da9`, Intel, 3.5 ms a return) the core's thread took 1.6 ms. Raising the replicas was 240 µs of it, and
has since been made about three times cheaper ([engine.md](engine.md)). The tree was 200, counting 100, folding 65, and decoding,
checking and pacing a batch about 150. The rest is spread thin over SQLite, the allocator and the kernel.

**Headroom,** [since built](counting-less.md). The devices' replica knows the next count at which each key matters. Kept beside the totals, that would let
the first edge be as lazy as its mates. We reckon it at 200 µs a return, less what each edit would cost in resetting it.
