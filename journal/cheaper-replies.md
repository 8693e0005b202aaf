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
