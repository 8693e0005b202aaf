# A reply for each phone, or shared segments

**Overturned** by [packs](packs.md).

The problem: in a profile of `storm.toml`, 28% of an edge's CPU went to building replies. A warm benchmark had said 0.9 ms a return. Under load it was
about three times that, as each of 7,500 payloads cost a cache miss or two before it was copied.

All figures are ours. Bytes are exact. Times were taken while 32 cores carried a load of 40 to 230, so only the large ratios mean anything.

## Options

- **A reply for each phone.** Filter the records, and copy those that pass. This is the baseline, commit `8e51242`.
- **A cache of replies, by cursor.** Not built. Real phones rarely share a cursor. The load tool's light phones do, so the gain would be false.
- **A base for each milestone, and a small tail.** Not built. Each base is 1.8 MB, and offline times from hours to weeks need dozens of them.
- **One list of values in order of arrival, and send its end.** Not built. It sends again each value that a phone had, lost and regained. From the
  workload's rates we put that at 300 KB a return.
- **Shared segments.** Built, and kept.

## How segments work

Rows and large values lie on separate shelves, in the order in which they came, cut into spans of up to 96 KB. A span is encoded into one immutable
buffer when a reply first wants it. A reply is some 40 slices of those, and copies of single records from the one span that its cursor falls in.

The awkward case was a value that left and came back. Inside a segment, values are sorted by *when they last left*. A phone lacks those that left
before it synced, which is a prefix. A value with several absences is found in a short side list. So the reply is as exact as before.

A change drops its span's buffer. We had expected to tolerate dead records for a while, to save work. Rebuilding costs about 0.25 ms an edit, so we
did not, and a removed payload is never sent again.

Pieces of a long download still go by hash buckets, which all edges share. The second sort key is the bucket, so most of a piece is slices too. The
last piece of a round may be a quarter over its size. Before, a return just over 2 MB was begun, thrown away, and then took two requests.

## Results

Time under `Publisher::answer`, from `perf` on all five edges during `driftwood-lab load`, installs and rebuilding included. The workloads were cut to
15 or 20 s. The builds differ in other ways too, so returns per CPU-second are not compared here.

| | For each phone | Segments |
|---|---|---|
| `storm.toml` at a fifth of the rate: 20 returns/s an edge | 3.1 ms, 25% of the edge | 0.36 ms, 5% |
| `storm.toml`, with the edges overloaded | 28% | 3 to 6%, about 0.3 ms |
| `steady.toml`, mean of all syncs | 0.30 ms, 11% | 0.12 ms, 8% |
| Bytes of a return, at a fifth of the rate | 1,857,761 | 1,767,631 |

Medians with a warm cache, from `cargo test --release -p driftwood-protocol --test download pinecrest -- --show-output`:

| Sync | For each phone | Segments |
|---|---|---|
| Three days, same edge or another | 0.9 ms | 0.03 ms |
| Three days, restarted edge | 1.5 ms | 1.3 ms |
| Install | 4.9 ms | 0.7 ms |
| Two minutes | 15 µs | 15 to 25 µs |

Small replies need no second design: a cursor in the last span takes single records, which is the old way.

We aimed at 0.1 ms and missed. The warm figure misled us again, by ten times. Under load about 40% is the single records of the cursor's span, and 15%
is the pieces of installs. We made spans a quarter to a third smaller, and saw no change beyond the noise.

On `steady.toml` the first version gained little: 4.6% of the edge was sorting the log of deaths for phones a few hours behind. That log is now shared
in pages of 128 runs.

## Stalls and memory

Views that devices may read are now published when the edge opens, in about 0.3 s, and not at the first request.

| One write | Prepare | Replica for the API | Replica for devices | Feed | All |
|---|---|---|---|---|---|
| The largest contract goes off | 0.03 ms | 1.7 | 0.7 | 3.9 | 6 |
| 10,000 caps | 17 | 38 | 50 | 46 | **150** |
| 10,000 removals | 26 | 62 | 76 | 36 | **200** |

We wanted 100 ms. The profile is flat: 30% is searches of ordered maps and 18% the allocator. Doing better means applying a large edit over several
turns, while replies come from the state before it.

By a counting allocator, the publication takes 7.7 MB, the feed 14 MB and all its segments 7.6 MB. The feed and the publication took 31 MB before.
The index from dots to rows now has an entry for eight dots. Replies in flight share their memory: an overloaded edge peaked at 147 to 187 MB, against 269.
At the start of the load an edge has 108 to 136 MB resident, of which we can account for about 60 as live data.

## What is weak

- A cursor from before the edge's start gains almost nothing. The edge cannot know when its rows were born, so it tests most of them, and the
  phone asks for the old payloads by name. Keeping the order on disk would fix that.
- A slow reader holds the buffers that its slices point into, also after the edge has replaced them. Only the slices count against the edge's limit.
