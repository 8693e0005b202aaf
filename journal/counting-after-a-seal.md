# Counting after a seal

**Overturned in part** by [exact-summaries.md](exact-summaries.md): a summary now has every mark, and a seal holds none.

**Changes** [sealing.md](sealing.md), where a sealed ledger counted nothing.

## The problem

Wipe a ledger's three keepers, and seal it. One of its phones then records 7 offline. Its sync said "safe", and the count stayed 0. There are two faults: "safe" stood for "recorded as in doubt",
and an update that had never left the phone was in doubt at all.

The published totals do not say which updates they count. To add 7 to them, one must prove that no copy of the phone had delivered it.

## The options

Only the last was built. The others fail by argument.

1. **Trust a folder that never sent the update, and whose witness vouches.** A copy taken after the write may have delivered it.
2. **The same, and the ledger publishes whether unvouched folders delivered anything.** That is small, and proves nearly everything. But a clone that has the witness too is vouched for.
   Such a clone may lose updates today, and never doubles one. We would not give that up.
3. **Show the greater of the published total and the sum of what is handed over.** Always sound, and exact only where nothing was published. It is what a seal without a summary now does.
4. **Keep every mark on other edges.** Exact, but it doubles what a device costs, and the seal would put an entry for each device in the charter.
5. **Put hashed marks in the tree, as more cells.** Reports are deltas, and a keeper's answer to a carrier has totals for only a few keys. So an edge could have a total without the marks under it, and count twice.
6. **A summary: totals and hashed marks of one moment, kept by an edge outside the ledger.** Chosen. It is consistent in itself, so any summary is sound, however old, and losing it only leaves more in doubt.

Nothing small can be exact. Take two histories that differ only in whether this phone's clone or another phone delivered 7. The phone is the same in both, so the edges must hold something about
each writer that may have delivered.

## How it works

A summary has the highest mark in each of 16,384 buckets of writers, with 32 more bits of that writer's name. An update above its bucket's mark is new. One at or below it is in the
summary if the name matches, and in doubt otherwise. The sealed book starts from the summary's totals, adds what is new, and publishes as any book does. Its marks make each update count
once among all copies of a phone. So nothing is stamped anew.

| Writers in the ledger | Marks, about | Writers that are told apart, by calculation |
|---|---|---|
| 100 | 1 KB | 99.7% |
| 12,000 | 70 KB | 71% |
| 280,000 | 130 KB | 6% |

That was too coarse for small ledgers. In seed 7002310 of `--seals`, two writers shared a bucket, and an update that had been called safe was left out. So up to 16,384 writers a summary now
names them all, which is about 100 KB for 12,000, by calculation. The table holds beyond that.
Each mark has since got [its hash](safe-or-in-doubt.md#a-clone-at-a-sealed-ledger), which makes these sizes about half as large again.

A writer that is not told apart still has counted whatever lies above its bucket's mark.

Each keeper sends its summary with the round's reports, if it has counted anything, within a budget of 10 KB/s. A small ledger's is then as new as its published totals. Pinecrest's is about 20 s old in a
storm, by calculation. Where a published total is above the summary's, an added update need not raise the count, so it is reported as in doubt. But the count lacks at most that difference, which `ledger doubts` gives as `missing_max`.

## What "safe" means then

A report that stayed unsafe for good would be useless to a game, and one that turned safe at the next sync would call the doubts safe. So it is unsafe until the device writes again, and then speaks of the later writes.
`in_doubt` counts the rest. The library stops trying other edges once each write is safe or in doubt.

## What went wrong

- **A lost ledger came back to life.** It had published 2. Its wiped keepers were handed 7, were no longer short of 2, and called the 7 safe, with a count of 7. That was so before, and a test of the new code met it by chance.
  A book is now also short until it has reached its summary's marks.
- **Two seals can have different summaries.** What one keeper has added to the older may be in the newer. When they meet, both are dropped, and the sums of distinct updates that remain are sound.
- **A backup was told "safe" of a skipped update.** The original had let go of it, and had the keeper move its mark past it. The keeper now notes where such a gap ends, and the backup hears "in doubt".
- **A seal emptied a live book** (seed 1385 of `--seals`). The edge that made the seal got its old disk back, and the ledger folded safe updates before the seal came round. Such a book now keeps its marks and totals.
  It cannot tell which of those updates the seal calls in doubt (seed 8), so it may list more for their writers than the phones do.
- **It still emptied one that awaited a mate** (seeds 1002786 and 1005239, of 20,000). After a power cut all three did, and folded writes were lost. A book cannot tell by itself whether it is live or on an old disk.
  So now each keeps its folded part, provisionally: it lets no writer go until both mates have that part too, and gives it up only to a mate that has folded something without it.
- **The summary was taken from totals that lacked part of it** (seeds 1009982 and 1010339). A summary has unfolded updates too, so the difference came out too small, and the keeper's count and report with it. Those updates are now added first.

## What stays

- What the three disks had folded and not published is gone, unless a backup of the phone brings it first.
- A total can survive where its updates are unknown: in a parent of the tree, on an old disk that turns up after the seal, or after the sealed ledger loses its disks again. The count is then the greater of that total and
  the sum of what is known. So it has every later write, and lacks only updates whose every copy was destroyed, but it stands still until it has caught up. Adding the difference could count twice, and lowering the total would take reads backward.
- An edge that cannot know of the loss calls an update safe when two disks have it. It is counted as above, and so can still end in doubt.

## How it is checked

`sim --seals` requires each update that a phone calls safe after hearing of the seal, and fails if any total has one twice. Its small budgets make most summaries old. `sim/tests/sealed.rs` has
a history for each rule above, and eight planted bugs undo them. `stories/sealed_ledger.rs` has the story on real edges.
