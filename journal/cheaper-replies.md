# What a reply costs an edge

## The problem

`churn.toml` did 173 syncs per CPU-second, against a target of three times that. We expected the download to be most of it. It was 26%.

Figures are shares of all the edges' samples in one profile, on a machine with a load of 30 to 85, one run each. *Before* is `359c24dc`, built as it ships.
*After* is `34fa67d8`, built without link-time optimisation. It also has [columns and spares](fewer-bytes.md), which cost CPU, and unrelated gains that shrank the whole.
So the shares understate what is described here. These changes were not timed one by one, but each has a row of its own.

| `churn.toml --scale 0.6 --edges 3 --stretch 0.8 --history-steps 600 --seed 7711` | Before | After |
|---|---|---|
| Tails | 8.6% | 2.5% |
| Selecting a pack's records, and finding the values that were absent | 8.4% | 2.2% |
| The rest of making a pack | 5.8% | about 8% |
| Manifests | 0.6% | under 0.25% |
| Replies without a pack | 1.8% | 2.5% |
| **All** | **25.6%** | **15.6%** |
| All, in `storm.toml` | 5.2%, by the review | 2.6% |
| All, in the first 30 s of `steady.toml` at five times its speed | 10.0% | 10.4% |

Syncs per CPU-second went from 170 to 209, but the second run had quiet cores. **The target is missed,** and no change to the download could meet it:
45% is now on the network's threads, 9% is commits, 10% is messages and 7% is the views.

## What was wrong

**Most packs that were begun were never made.** A pack had to afford its pass over the relation, and then its bytes. Under churn the allowance was always short, so
edges paid for the pass, threw its result away, and by that kept the allowance short. A replacement is now begun only if the pack that it replaces would fit.
The less that pack wastes, the more allowance must be left, so a short allowance goes to the worst packs.

**Each phone's tail was built afresh,** since a count moves between any two syncs. A tail now keeps its records, and puts the later ones in front. It is selected again when
those are a quarter of the rest. They cannot go behind, because a stop says that all earlier steps have come. The price is that a tail, like its pack, may for a while
hold the bytes of a row that it also removes. A tail that goes unused for six seconds is freed.

**A small sync could cost a pass,** to find that its pack would be too small. A running sum of sizes now says so.

Smaller: a counting sort by step, ticks apart from their entries, the absent values as bits, and a manifest's list of parts encoded once.

## A new or wiped edge

It has no old checkpoints, and [must not wait for any](bugs/checkpoints-delay-catching-up.md). But any frontier that a phone covers will do as the start of a pack. So the first phone's own frontier
is used, and later phones take that pack if it starts within a sixteenth of their age. They ask by name for the payloads that came back, as they did without a pack.

## Memory

`churn.toml` on five edges, at 0.4 of its size with a kill, a pause and a partition, and at 0.3 with a wiped disk, a power cut and an old disk: 191 and 192 MB with sockets, and every answer right.
We did not reproduce the 520 MB that was once seen, and did not run the full size with faults.

## Not done

- A pack is still made on the core's thread: 8 to 10 ms for 1.8 MB, and 13 to 17 in columns. Its records are borrowed from the feed, so another thread would need a copy first.
- Copying payloads into one flat log would save their cache misses, and double their memory.
- The removed dots since a pack are sorted and encoded for each tail: 0.4% of the storm.

## The second attempt

Replies and packs were 3.3% of each of 300 real edges, where all phones have one frontier. On three edges they were 2.7% of `storm.toml` once its packs were made, 13% of `steady.toml`, 21% of `churn.toml` and 33% of `targeted.toml`.
Figures are shares of the edges' samples, in one profile each, without link-time optimisation and on crowded cores.

| Change | Load | Before | After |
|---|---|---|---|
| A small piece's rows and bounds are copied in runs, straight from their logs. They need no order, since they lie between the same two stops | `steady.toml` | 4.1 | 3.0 |
| A pack looks for values that came back only among those that came after its start | `steady.toml` | 0.7 | 0.1 |
| A slice: lists are filed by their numbers, ids are sorted alone, and a row has its bytes, its newest dot and its values' tick in itself | `targeted.toml` | 32.0 | 24.1 |

Not timed by themselves: a slice's row in two aligned lines of the cache, both read ahead; the latest 256 KB of values side by side; the last page of removed dots encoded once; and reading ahead as a part's rows are split into columns.

| All of them, on one core for three edges. The later build also has other gains, which make its shares larger | `33facc9d` | Now | Bytes down, before and after |
|---|---|---|---|
| `targeted.toml` | 33.9 | 18.9 | 97,979; 97,933 |
| The target's mix, at 27 returns a second for each edge, without delays | 5.1 | 3.7 | 1,284,918; 1,286,391 |
| `churn.toml` | 26.6 | 22.3 | 1,480,860; 1,462,539 |

On 300 real edges, in one run each on different machines, replies and packs went from 3.5 to 2.3% in the calm start, and from 2.7 to 1.4% once small syncs had begun. The handshake, which did not change, went from 6.6 to 5.7 and from 5.3 to 5.8.

Bytes differ a little from run to run, with the moments at which packs are made. Phones of `cd8b256e` and `c662031f`, light and real, passed a small storm against these edges. **The goals for a whole return were out of this part's reach:** it is 3 to 5% of one. We did not measure the p99 of a storm's first seconds, for want of quiet cores.

**A cursor is placed by its size first.** The two searches among past frontiers read 16 of them, from cold memory, and were made twice for a small sync: a tenth of the replies' cost on real machines. Most now read one or two.

**A phone that gets an earlier checkpoint's pack needs no second request.** It lacked the values that had left between the two checkpoints and come back since, and asked for those by name, a tick later. That was most of the phones of a storm's first seconds.
The checkpoints have those names, so the values now come with the tail, up to 120 KB. The test `in_a_crowd_a_phone_gets_an_earlier_phones_pack_until_it_is_the_turn_of_its_own` counts the requests.

### Fewer packs: not kept

120 phones that left between 60 and 84 hours ago. Rows compress better in larger parts, and we hoped that this would pay for wider gaps between checkpoints.

| Largest gap | A part of rows, KB | Packs | Bytes |
|---|---|---|---|
| **1/32** | **64** | **16** | **1,690,408** |
| 1/32 | 128 | 16 | 1,684,884 |
| 1/32 | 256 | 16 | 1,683,001 |
| 1/20 | 128 | 11 | 1,694,536 |
| 1/16 | 128 | 8 | 1,712,566 |

**A wrong guess:** we expected 1.5% from larger parts, and got 0.3. Half as many packs cost 1.3% more bytes, and a cut download would lose more.

### Weighed on paper

- **One file in order of birth, of which each phone gets the end.** A manifest could name that. But a cut download could not go on in another edge's pack, and values that left and came back would add some 400 KB.
- **One section of rows for several packs.** Rows are 60% of a pack's cost. Sharing them over an eighth of the age costs 0.35% more bytes, and would save about 1% of an edge in a storm. In `steady.toml` and `churn.toml` it saves little, since packs would expire with the oldest of their group.
- **Packs on another thread.** The core would still select and copy, which is a quarter of the work, and an edge with one core gains no CPU. The packs that hold up most are those that a sync must wait for, which would need a new state of a sync. It remains the cure for the stall of an install's pack: we put that at 35 ms here, and over 100 on slow machines.
- **A deflate of our own,** for runs and Huffman codes only: a fifth of a pack's cost, for a second encoder to keep.
