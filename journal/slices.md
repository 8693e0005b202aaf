# Syncing a slice

Every holder of a view got the same rows: a phone that needed 30 was sent 208,000, and learned all the targeting. [slicing-views](slicing-views.md) is about the SQL and the index.
This entry is about the download: how a device that holds a twentieth of a view resumes at any edge, hears of removals, and learns nothing of the rest.

## Removals

A whole view's download has the dots that have died. A slice cannot use them.

| Option | Why not |
|---|---|
| Send the view's dead dots | Those of three days are 31 to 93 KB, as much as the slice's rows. They tell of other slices. And a row may leave a slice without dying, and return with the same dots. |
| A log of departures for each slice | An edge that catches up in one jump never sees the row leave: 839 of the model's 2,000 histories went wrong. It also costs memory for each slice, and an edit would cost each slice that it touches. |
| The device lists its rows | 8 KB up at every sync, for 2,000 rows. |
| **A checksum for each bucket of 32 rows; the edge lists the buckets that differ** | Chosen. 250 bytes up. Down, 128 bytes for each bucket that lost a row, and at most 4 bytes a row. |

Only the last was built. The others were calculated, or played in a model.

An edge keeps nothing for a slice. The device shows one only if the sum of all its hashes equals the edge's, so a wrong frontier or bucket costs a download and never a wrong row.
That sum is over values that users choose, so the row's hash is BLAKE3 and not xxh3. The edge computes it once, at the row's birth.
The listing travels where the dead dots would, so pieces, resuming, editions and values by name are the unsliced code.

## Where the design was wrong

- **"Memberships never travel."** Across a partition a phone must tell a target that its edge removed from one that the edge never had. So each row comes with the dots of its memberships, and not their values.
  It has at most four, the least, so that all edges agree and a row with a million memberships costs no more.
- **"No sealed edits for slice holders while the cluster is calm."** A phone that synced in a split's first seconds was then not current on the other side. It is now given those that some link has not yet confirmed.
  The planted bug for this survived its first test, which had let the cluster notice the split.
- **"Leave out shadowed rows."** A phone that is ahead of its edge cannot then tell which rows the edge has removed. Such a phone, and no other, gets the ids of contested inserts.
- **"Filter the archive by the kept hashes on opening."** The old slice would stay on the disk. A slice has a record for each row. Deleting them is not enough either, as SQLite's free pages and log keep the bytes.
  So a change of claims ends with `VACUUM` and a truncated log.
- **"Restrict a check's totals to the slice."** An edge that skips a key has not vouched for it, but the device took "held" to cover all that it had claimed. The verdict now says "within your slices".
  The device remembers which keys went unchecked, and checks one when a row needs it.
- **"Send all of a slice's bounds, unless their digest matches."** That is right for counts that rows look up, since a row that has just entered may have an old one. But a slice of a tally with 20,000 keys cost 903 KB whenever one changed.
  The independent check found it. A key never changes slices, so the edge of the last sync sends only those that rose since.

## Beyond 256 KB

A phone that cannot carry a partition's edits [carries the basis](carrying-the-basis.md) of its list. For a slice, the edge gathers only the table rows under that slice's dots, memberships included,
and the edge on the other side derives its previews with the token's claims bound. Two cases remain in [the known issues](../docs/known-issues.md): a row with four or more memberships, and claims that change meanwhile.

## What the simulator had to be taught

Its model of a slice is the view's SQL with the claims written in as literals. Four of its checks assumed a whole view, and are narrowed only under `--slices`:

| Check | What it failed on | Now |
|---|---|---|
| A device's counts equal its edge's | Seed 103 with `--double-losses`: a lost count of a key outside the phone's slices, which no edge may speak of | Only keys in its slices. The promise says so. |
| Counts never fall | A count that was erased with the old slice | One that no held row needs may fall after a change of claims or of edition. |
| Dead dots only grow | Seeds 570 and 578 with `--upgrades`: a view that became sliced has none | Not for that view. |
| A phone that is not current has its edge's removals | A slice that waits for new claims; a shadowed row | Those are excused. |

Seventeen planted bugs are each caught.

## Cost

`driftwood-lab load workloads/NAME.toml --edges 5 --scale 0.12 --stretch 0.25 --edge-cores 4 --idle 1`, alternately, with seeds 83031 to 83033. Other cores of the machine were busy. Every list was right.
The middle column is from an earlier commit, so other changes of that half hour are in the difference too.

| | `storm.toml` | `targeted.toml`, at first | `targeted.toml`, reading ahead |
|---|---|---|---|
| Returns per CPU-second | 237, 221, 194 | 167, 162, 166 | 224, 206, 187 |
| KB down for a return | 1,775, 1,826, 1,708 | | 96, 95, 90 |
| An edge's memory at most, MB | 137, 138, 139 | | 154, 161, 161 |

**The target for bytes, 120 KB, is met. That for CPU is missed by 4 to 7%.** We had guessed that a twentieth of the bytes would be cheaper by itself. But a whole view's return is mostly a pack, which goes by `sendfile`,
and the upload and the handshake are the same for both. The workload also keeps the unsliced view, for its operator; what that costs was not measured.

A slice's 2,000 rows lie all over the heap, and an edge that serves many slices has none of them in its cache. By our count that is 16,000 misses, which take 1.6 ms one after another, and 0.2 ms if they overlap.

| Change | By itself, from `perf` of the edges |
|---|---|
| Read ahead of the loops over rows, dots and values | Nothing: 173 and 162 a CPU-second, against 165, on two busy cores. The time moved into the new loops. |
| Read ahead in the index. Each campaign's list is a term of its own, with three misses in turn | 9% became 3.5%. 210 a CPU-second, against `storm.toml`'s 243. |
| Touch a record's bytes with no loop, whose mispredicted end had let no misses overlap; and a value's absences | These were 5%. The table above has the rate. |

A test that times one answer, with the cache emptied first, could tell none of this: like runs differed twofold, and its view has one term for each slice.
Not tried: filing lists in an array by their numbers, a row's dots beside its hash, and one vector for the whole listing. The profile gives each 1 to 3%.

**A first list** of a 5% slice is 369 KB. At 2 Mbit/s, with round trips of 40 to 200 ms, 120 installs took 1.85 s at p50 and 2.9 s at p99, and the slowest 3.8 s. The target was 2.5 s. The link alone explains 90% of it at p99.

**The unsliced return** gave 206, 198 and 233 returns per CPU-second at `359c24dc`, and 213, 223 and 222 once slices had landed, with the other features of that hour.

## Tightening the simulator

A review found that three of the excuses above covered far more than they were made for, and that under `--days` the simulator asked the product what is closed.

| Check | It excused | Now |
|---|---|---|
| Counts never fall | Any count that no row needed, at any commit, for ever after one change of claims, and in every history with upgrades | Only one that no row needed while a slice was being replaced, once, at the next launch |
| Dead dots only grow | Those of `ads`, in every history with slices and upgrades | Only while the phone has lately had a file that slices `ads` |
| No row leaves a slice, or comes back | Everything from a change of claims to the next current sync | Only the commit in which another slice may have replaced it. And a slice of earlier claims may gain no row. |
| A closed day is not compared | What the product called closed | What the simulator works out from the agreed date. Each edge and phone must say the same of every key. |
