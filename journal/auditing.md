# Auditing from outside

The simulator sees inside every replica, and was written with the protocol. So it checks what its author thought the promises
were. `driftwood-lab audit` was written from the documents alone, and sees only requests and answers. All figures here are ours.

## Decisions

**Record first, judge later.** Real processes do not replay from a seed. So the history is a file, and the checker is a function
of it. That also lets tests hand it lies: each check has a pair of histories that differ in one answer.

**Every write leaves a trace of its own.** A plain counter cannot tell one lost add and one doubled add from a clean run. So each add
to two of the counters is its own power of 8, and a double shows as a digit 2. Names and keys are never reused. Then no search over
orders is needed: each row names its writes.

**Counts are compared as numbers between reads, and as digits only at the end.** Totals merge by max. So a later read may lack a digit
that an earlier one had, and still be greater.

**One lost disk a round.** From outside, nobody can tell which two disks hold a safe write. With two lost, any loss would have to be
excused. So each round loses one and ends in agreement, and nothing safe is ever excused. A saved write is excused only by the loss of
its own edge's disk. Several lost disks are left to the simulator.

**Slowness is never judged,** since the machine is shared. But an edge that waited for the network would then pass. So a cut-off edge is
kept cut off until it has answered a write and a read, and 20 s of silence is a refusal.

**The recorder asks the checker when to stop waiting.** Equal digests do not show that a round has settled: a batch may still be in transit.
So it reads everything again until the settlement passes, or 60 s are up.

## What it found

Its first eight full runs, on 1 to 9 edges, checked 42 million facts. Nothing was lost, doubled or invented. It did find these.

1. **Rows vanished from phones** (5 runs of 8). Two edges update different columns of a row, and a phone syncs with each. The row is then
   gone until a later sync. One update is enough, at an edge that lacks the insert. It always healed, so checks of the final state passed.
   Now an edge sends nothing to a phone from which it has diverged, for up to ten minutes.
2. **Tokens of adds do not add up** (6 of 8; it needs no fault). Add 1 at each of two edges, read with both tokens, and get 1. The API said
   that a token "reflects this write". Two lower bounds cannot be added, so we changed the promise, and the check with it.
3. **A phone keeps a count that died with one disk** (3 of 8). It is the price of letting a cut-off edge count. It is now a stated stop.
4. **A read can get `disk_full`** as the disk fills: 1 of 885 reads in a run with 25 full disks.
5. **The token of a stamp that its edge only carries covers none of its tallies.** Found in later runs, on 5 and 9 edges. Nor did
   the token of an edit cover what the edge that prepared it had seen. The token was made from what the committing edge showed. A stamp
   now carries the preparing edge's edits, and what its totals come to with the write, and the token includes both.
6. **Streams stopped for good** (5 runs of 5) once cursors held read tokens: after a wipe or a power cut, no edge took the cursor.
   The API now says so. The audit starts again without its cursor after three refusals, and in return judges a stream across its resets.

## Wrong guesses

- We expected `conflict` for an update of a missing row. It is `invalid`. The check now also demands a reason for the row to be missing.
- We took an edge's `disk_full` to mean "not written", as its message says. `docs/http.md` says that it rarely may be, so it is now in doubt.
- We accused a cut-off edge of calling new writes safe. The phone's clone had delivered them before the cut.
- We took an add to be in its edge's total at once. An edge of another ledger only carries it.
- A wipe overlapped a full disk, and the edge exited with a clear error. It had nothing to serve, so the schedule now keeps the two apart at one edge.

## What it cannot see

That an edit is unsafe, unless its edge is cut off alone. A phone's coarse bounds. Reals and bytes. Duplicate packets, which TCP drops.

## An independent check

Clusters could by now grow, shrink, seal, restore, rotate their keys and take new SQL. Each feature had its own tests. So this check, again made from the
documents by someone who wrote none of it, went after the features *together*, and with faults.

**The audit** ran six times on new seeds: 8101, 8102, 7000 and 7002, and with `--changes` on 7 edges, 8103 and 7001. It checked 22 million facts, and none was broken.

**Stories.** A script, which is not in the repository, then played about a hundred runs of a minute or two, on one to about a dozen edges. Each edge had a network
namespace, so that partitions were real. Six phones and five HTTP callers wrote and read throughout. Each kind of writer had keys of its own, which pins a wrong count on it.
After each story, every count had to lie between what was confirmed and what was sent, and every list had to be what the SQL gives. Then everyone wrote again, and the
counts had to rise by exactly that, since a total that hides later writes passes the first test. One write more or less in the record made it fail.

| Story | Result |
|---|---|
| Two keepers fold without the third. Then one is wiped or put on an old disk, both reboot, or the third returns first, stale or replaced: eight variants | Exact |
| Both of those two lose their disks, and phones are the third copy | Exact |
| An edge is replaced, or retired as gone, while it still runs beside one mate and folds | Exact. The other side did not fold meanwhile |
| Two of grow, retire, replace, restart, apply, backup and rotate at once, killed midway, amid kills, reboots, pauses and partitions. Then old phones and old stamps return | Exact |
| One edge grows to four, and shrinks to another one | Exact |
| Two files and a revocation, on two sides of a partition | Exact |
| Two keepers are restored from an old backup while the third is down; an import amid faults | Exact |
| A seal amid faults, or of a live ledger while its keeper retires | Found 3 |
| The whole cluster is restored, with phones that are ahead of it: sixteen variants | Found 1 |
| Every route with forged tokens and with each role; rights that are taken away | Found 2 and 4 |

1. **After a restore to a backup from before a grow or a seal, phones of the newer ledgers were stuck for good.** Nothing that they held or later wrote was counted, and
   `status` said that all was well. `restore` now takes the latest layout, and such a ledger starts empty. Seven variants were then played again, with
   the seeds that had failed, and were exact.
2. **A dropped token key could take the cluster back.** An empty edge with an old `cluster.toml` admitted the old administrator until it caught up. It took a charter that
   made the old key the newest, and spread it. The rightful key was then refused everywhere. An edge now takes no such change until it has caught up.
3. **A write was called safe, and never counted,** by an edge on a disk from before a seal (1 run of 6). It was reported as in doubt. That is now a stated stop.
4. **A stamp outlives its grant.** It can be committed after a new file has taken the right away. That is a stated stop.

It missed one, which a review of the fix for 1 found by reading. No story had lost a disk *after* a restore. Two keepers that then start empty, cut off together, call writes safe.
When the network heals they are taken for disks from before the restore, and stop. A new story confirmed it in 2 runs of 2. `cluster.toml` now names the restore.

Three short tests came of it: `rights.rs` and `combined.rs`, among the command's tests. Each failed when it was doctored: a right too many, an add too many, a disk too few.
[checks.md](../docs/reference/checks.md#what-no-check-guards) lists what only the script checked.

**Wrong guesses.** Several runs failed by the script's own fault, and it was mended. It copied a new edge's keys before the command said to. It wrote on phones that had
not yet heard of a seal, and expected that to count. It expected a stamp from a lost version to commit before that file was applied again, and a backup while seats moved.

**What it did not see.** Its reboots erase the witness, but keep unsynced writes. It has no full disk, and no skewed clock. The machine was far too busy to judge the five seconds.

## An independent check of lost disks and partitions

After the fixes of [catching up](catching-up.md), [resets](resets.md) and [crossing a partition](crossing-a-partition.md), someone who had written none of them listed the promises, and checked them from outside, on 1 to 12 edges.
Its scripts are not in the repository. The first run had 129 stories and 53 random runs, with 321,000 writes, 104,000 syncs and 341 lost disks. Nothing counted twice, and no wiped edge answered early. It found these.

- A safe delete had no effect at an edge that lacked the safe insert before it. Fixed.
- A phone was stuck for good after its ledger lost folds that it had not published. Fixed.
- A phone that crossed a partition kept a stale cap. Partly fixed.

Its author had loosened three checks after they failed. A second person found that, and a third made them strict again. That run, of `80ffa2a`, had 73,000 writes, 24,000 syncs and 95 lost disks, and caught all 24 doctored records.
All 11 random runs passed, and **14 of 135 stories failed**. In every one a phone that holds a view crosses a partition, which led to [a new design](crossing-a-partition.md).
At `320c4ae`, after the last fix, 12 failed.
The check excuses 16 to 20% of safe writes over HTTP, because from outside it cannot tell which two disks held one. Its disks were in memory, so it lost no unsynced write.

## The same check, grown

After the new design for crossing a partition, and again after packs, the check got more stories: shrinking and retiring, clones and backups, cut downloads, and caches that lie.
It failed 9 of 229 runs, and then 8 of 290. Those faults were fixed. At `e8a2c44` it passed 289 of 290: 278 stories and 12 random runs, with 44,000 writes over HTTP, 37,000 on phones,
27,000 syncs, 163,000 reads and 1,701 faults. It caught all 25 doctored records, and found no wrong answer. In the one failure a phone was killed three times, resumed each time at another edge,
and downloaded 1.30 times the bytes, where the limit is 1.25.
