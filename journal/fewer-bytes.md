# Columns, and spare payloads

## The problem

A phone's wait is its bytes. In `mobile.toml` a first return took 1.90 MB and a fourth 1.89, against targets of 1.65 and 1.2.

| `mobile.toml --scale 0.1 --edges 3 --history-steps 600 --seed 7713`, one run each | `359c24dc` | Now |
|---|---|---|
| A first return, which has only columns | 1,739,999 | 1,641,304 |
| A fourth, which has both | 1,743,593 | 1,197,643 |
| An install | 6,895,681 | 6,697,257 |
| A fourth return's wait: p50, p99 | 5.2, 15.0 s | 4.2, 11.0 s |
| Syncs per CPU-second, at 15 a second for each edge | 133 | 113 |

This seed's returns are smaller than those behind the targets. At the same ratios those would be **1.79 and 1.30 MB, which miss both.**
The last row compares builds that differ in much else, the second without link-time optimisation. Still, both changes do cost the edge, as below.

## Columns

We took one real pack of 1,907 KB apart, and tried codings on it.

| KB | As it was | Columns of varint planes, deflated |
|---|---|---|
| 19,866 rows | 201 | 173 |
| Removed dots | 90 | 47 |
| 7,807 names of payloads | 39 | 13 |
| Shapes and bounds | 15 | 6 |

We had guessed 45 bits a row, and it is 70. Half of that is the dots of caps and contracts, which are as good as random. The product adds one thing to this trial: the dots of a contract are told once in a part.
Predicting an id from its dot saved 3 KB, and was left out. In `columns_save_a_quarter_of_all_but_the_payloads` all but the payloads goes from 274 to 194 KB.

A device expands each part into the first encoding as it arrives. So there is no new stored format, and opening does not pay again. Reading a pack takes a phone 2 to 5 ms more, and 90 KB more of disk.

| One pack, the least and the median of nine | Bytes | ms to make |
|---|---|---|
| The first encoding | 1,868,603 | 8.3, 10.7 |
| **Deflate, with runs only** | 1,788,088 | 13.3, 17.3 |
| Huffman codes only | 1,789,289 | 11.7, 14.9 |
| Deflate's level 1 | 1,793,602 | 12.4, 14.9 |

The times of the last three are within the noise. We kept runs, since without them a constant column takes a bit for each record. Payloads are not compressed: that would take tens of ms on the core's thread.

## Spares

A phone keeps the payloads of rows that have left, up to a fifth of those in use. No two phones keep the same, and packs must be shared. So a *lean* pack has no payload that came back, and the phone asks by name
for those that it lacks, as it always could. That needs no feature, since an edge that ignores the hint is still right. It costs a second request, a reply that no cache shares, and a second pack for each checkpoint.

- **A flag was not enough.** A phone with few spares asked for 470 KB by name, to save 150. It now tells their size, and gets a lean pack only if they could hold all that it leaves out.
- **Spares in memory cost too much.** They are now only on disk, and a download that needs some reads the archive once.
- **Light phones would have flattered us.** They are given the view of a scout that is always online, whose spares would be every payload that ever left. They keep only what their own syncs had.

| `driftwood-lab phone --away 3,3,3,3,12,3,3,30,3 --seed 77`, without link-time optimisation | Neither change | Spares in memory (`34fa67d8`) | On disk |
|---|---|---|---|
| CPU of a three-day return, median (worst), ms | 160 (242) | 171 (331) | 157 (324) |
| Memory at the peak, MB; the target is 40 | 39.8 | 41.4 | 40.5 |
| Disk at the peak, MB; the target is 20 | 17.6 | 19.7 | 19.8 |

So in this build **memory is half a MB over its target.** We guessed that the map of spares held the rest, but sets of dots in its place gave 40.5 again.
A snapshot loads every spare for a moment, and expanded parts are larger than packed ones. We have not shown that either is the cause.

## Not done

- **A changed cap as a patch** of the row that the phone has. We put it at 47 KB a return. A piece could then not be read without the phone's rows, and a phone that lacks the row would need a way to ask.
- **Only the removed dots since the checkpoint:** about 20 KB. Checkpoints would have to store them.
- Nothing that we found comes near 26 KB. The dots of the rows alone take over 100 KB.
