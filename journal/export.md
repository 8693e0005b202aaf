# Billing by export

## The problem

Counts could never be deleted. Five days of billing by day, campaign and game took each edge from 207 to 847 MB, though no view read those keys.
To keep such totals on each keeper's disk would take 150,000 upserts a second in a storm. To append the batches takes 0.7 MB a second. So keepers spool what they fold, and an exporter sums it into a database.

A model came first. It showed that the exporter must read every keeper, that the destination needs a mark for each writer, and that marks and totals must change in one transaction.
It had one number for a mark, and left a wiped keeper's spool empty. Marks are now sets of ranges, so the destination never waits at a gap. And three disks lost a day apart would have lost billing, so spools are copied.

The options below were weighed on paper, except where a number is given.

## What is spooled

| Option | |
|---|---|
| At counting | Billing would not wait for a silent keeper. But a counted write may still be lost, and its twins are not settled. |
| At the checkpoint | No entry is repeated after a crash, but it adds up to 5 s. Repeats are harmless. |
| **At the fold** | Chosen. With a keeper silent and little traffic, billing then waits for the pact, for up to ten minutes. To fold at once would leave such counts on two disks. |

An entry holds the batch's body as it came. To strip the other tallies' updates would cost each of three keepers a decode and an encode. The price is that the exporter's role sees them.
A batch with nothing to export leaves an entry of only its stamps, or a writer's mark would have a hole for each.

Twins share stamps, so a mark would drop the second. They are folded together, so they share an entry, and the mark moves after all its parts.

## Copying a spool

| Option | |
|---|---|
| Make it part of *covering* a mate | Repairs, moves and pacts would wait for it with no new code. But nothing folds while a keeper covers, and a spool may be gigabytes. Every comparison would read it too. |
| Copy the mate's whole spool, and let the destination drop repeats | Each adoption could double a spool. |
| **Note the adopted stamps as gaps, and keep only entries that fall in one** | Chosen. Gaps are on disk, and the mate's spool is read from the newest entry back, so after a pact the copy ends within what the pact folded. |

A gap may also be something that was exported long ago, which no keeper can tell. So the copy also ends when every mate's spool has been read to its start. Three histories shaped that rule:

- B folds an update, and C has it only in its pending log. A is wiped and adopts it from B, and then B is wiped. C's spool lacks it for now. So A reads on until C has folded all that it held.
- A reads B's spool, B then copies an entry from C, and C is wiped before A reads it. So a new session of any mate starts every reading again.
- Adopting drops the pending batches that the new marks cover, and one may be the last copy. So those are spooled first.

We meant to withhold a pact's "covered" until the copy ends. But a keeper that is called behind is not told what its mates have folded, so two keepers could each wait for the other's pending log. It is the *whole* verdict that waits, and `status`, repairs, moves and backups go by that.

An edge keeps the spool of a ledger that it has given up, and the exporter drains it. That costs disk only while the exporter is away.

## Keys without slots

A batch's updates name their cells by position, and a dozen places index slots by that. To take export-only cells out would have changed them all. Instead those cells share one slot, whose `Combine::Discard` keeps it at 0, and zeros are never stored or sent.
`Cells::is_live` and `Cells::is_exported` are the only places that decide where an update goes. A closed period can take the same way.

## Turning it on later

The table would need the totals so far, at exactly the marks from which the spools begin. Keepers take up a file at different moments, so that needs an agreed cut in each ledger. We refuse the change instead.
The option is also part of the tally's id, so two files that were applied apart cannot disagree about one tally.

## One destination

The charter would be the natural place for it, but only an administrator may change that. So each edge stores whom it serves, and a new destination is given nothing until it has claimed a majority. A wiped keeper learns it from its mates.
Edges also store the destination's count of commits. A database that was restored from a backup is then caught, where it would have been short for good without a word.

The model kept offsets in the destination. They are not needed: an edge always sends the start of its spool, and drops it on a receipt. A receipt is good only in the run that gave it, since an old disk reuses offsets.

For a folder, CSV would have to be rewritten in full each second, and a year has 73 million rows. It holds an SQLite database, which shares its statements with PostgreSQL.

## What went wrong

- The simulator damaged an entry on disk, and the edge sent it on unread. The exporter would have stopped at it for good. Entries are now decoded when they are read.
- With small pages, a wiped keeper took over 4 s in 17 of 150 histories with a seal. Its next question overtook its word that the last page had come, and was dropped for a second. A first question now withdraws the page before it, and none failed.
- Found by reading: PostgreSQL refuses a NUL in text, and a `BIGINT` that overflows. Either would have let one phone stop billing. So would two rival files that give one name to two tallies.

## Measurements

Release builds, on four cores of a machine whose load average was 40 to 60, with PostgreSQL 15 at its defaults on the same cores.

`driftwood-lab load workloads/storm.toml --scale 0.2 --edges 3 --edge-cores 2 --real-phones 10 --history-steps 20`, without and with `--export`, in turn. Each run has 30 million impressions, and every edge keeps all of them.

| Seed | Returns a CPU-second, without | With | The export's share | The exporter's CPU | Safe to table, p50 and p99 |
|---|---|---|---|---|---|
| 1 | 238 | 217 | 8.7% | 1.9 s | 854 and 1,438 ms |
| 2 | 229 | 208 | 9.6% | 1.8 s | 842 and 1,444 ms |
| 3 | 228 | 213 | 6.5% | 2.1 s | 850 and 1,439 ms |

The target was 10%. The cost is 0.10 to 0.15 ms a return at each keeper, so it will pass that if returns get much cheaper. Each body is read, written, read again, sent and deleted, at three keepers. Two things are untried: keeping the pending log's record in place of a copy, and fetching bodies from only one keeper.

`storm-with-faults.toml --scale 0.2 --edges 5 --exporter-kills 100` had 14 faults, among them a wiped, an old, a full and a destroyed disk. The table of 75,187,970 impressions equalled the tool's record, key by key.

Then 200,000 new keys of (day, game, campaign) a day were imported into three edges:

| Day | 1 | 4 | 10 | 20 |
|---|---|---|---|---|
| The largest edge's memory, MB | 36 | 38 | 39 | 40 |

Gossip stayed at about 3 KB a second. Five more days waited without an exporter, in 14 MB and at 37 MB of memory, while the cluster grew and edge 0 retired. All five million rows then equalled the files.
That backlog is the worst case, since no two updates share a key. Its million took 1.7 s of the exporter's CPU and 7.0 s in all, far from the target of five million a second. PostgreSQL's inserts are the limit there. Of the exporter's own time, a quarter is sorting.

5.9 million random mutations of the four fuzz targets' samples found nothing. Twelve planted bugs are each caught.
