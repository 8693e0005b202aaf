# Judging the guarantee for counts

**The problem.** The simulator let any write that had been on two disks leave a total behind, and then read that key only as a sum. `faults/independent` switched its checks of lost, doubled and partial
writes off from the second lost disk on. So neither could fail the guarantee: that nothing is hidden unless three disks that held one write were lost.

## The simulator

| Option | Why, or why not |
|---|---|
| Demand exact counts at the end | Needed, and nearly blind. The right disks must be lost within a second, and probes grow fourfold, so the next one passes a lost total and leaves no trace |
| Aim the losses at one write's holders (`--aimed 2`, `--aimed 3`) | Kept. It reaches recovery after such losses, but has the same blindness |
| **Check at each commit that no edge shows an add which is neither on its own disk nor has reached three** (`spread.rs`) | Chosen. Any such state is two losses from a hidden count, so no loss need happen. Before the barrier it failed 17 of 20 histories of `--aimed 2` |

An add's disks are its holders, and the seats that have lost a disk with it since three keepers last held it. A copy that an edge drops by itself counts for nothing. Three things count as a lost disk, as the promise says:
a keeper without which that add was folded, an edge that was given up with `retire --gone`, and a keeper that a cluster of one or two does not have.
Once edges agree, no count may be below its books, and one above them must be in some edge's status. Phones and operators now make writes of two probes under different keys, which must count together.
A fork excuses a blurred count only after a lost disk or a fold by two; `--forks` has many forks and no lost disk. The edits of a write may outlive its adds only if two disks that held those adds were lost.

**Wrong guesses.**
- We first took "folded" from the disk. A fold reaches it only at a checkpoint, so 75 of 150 histories of `--absences` were false alarms.
- We then took every write of two *bound* keepers for folded. But a pact is bound after three seconds of silence, and folds only much later. That excused nearly every pair, and 6,000 histories passed under it. A test of the judge itself, which shows it a total that it must refuse, found that. The judge now asks the edge whether it has folded that very update.
- "An edge with a full disk cannot tell that it is behind" looked like a slow link, and we gave it more time. It failed all the same. The mate was ahead only in its overlay, which no edge is sent. The limit is as it was.

## What it found

| Where | What | Now |
|---|---|---|
| 1 to 3% of histories, before the barrier was merged | The overlay's bounds left in answers, with adds that were on one or two disks | Overlaid batches are exposed |
| 10187 of `--changes` at `1edcf3c` | **A stamp showed twice.** Committed again at an edge that had heard of it, and not of a greater add in its prior, it was put on top of what that edge showed. An add of 1 read as 2 | A stamp goes only on its own priors. `a_stamp_that_is_committed_again_is_not_put_on_top_of_a_total_that_has_it` |
| 10177 of `--changes` at `1edcf3c` | A prior was a difference, and no sum of writes | Gone with the barrier's priors |
| 156 of `--upgrades` at `0e411f4` | **An edge confirmed edits that it had only in memory.** A peer's difference was left for that transaction's checkpoint. Merging lone edits then shrank the log, and no checkpoint was due | It stays due. `a_difference_that_was_left_to_the_checkpoint_…`, and each commit now checks that shown edits are on disk |
| A script | An edge with a full disk refused reads for 2.4 s after its peers fell silent | It polls meanwhile |

## Sweeps

Seeds were chosen beforehand. A history takes about 0.35 CPU-seconds on a busy machine, and one of `--changes` about 2. It was 0.45: a sixth went to compiling the SQL in each charter that arrived, and a seventh to `malloc`.
The rest is spread thinly over the edges' own code, so it would take shorter histories to save more.

| Code | First seed; histories | Failed |
|---|---|---|
| `8c5267f` | 0; 40 of each kind, 10 of each pair | None |
| The same, with writes of two adds | 1000; 60 of each kind | 1001 and 1008 of `--seals`: a write is in doubt if one of its adds is, and the check wanted both listed |
| `1edcf3c` | 10000; 200 of eight kinds. 2000; 100 of nine | 10177 and 10187, above. 10079 and 2052 of `--seals` lost a folded add, as a doubt that ended inside a write was known to do. We did not trace them |
| The barrier, unmerged | 2000; 150, 80 and 100 of each kind | The false alarms and the overlay's bounds, above. Then only 2052 of `--seals` |
| `ad36d8a`, lenient to pacts | 20000; 300 of each kind, 60 of four pairs | 20217 and 20280 of `--changes`, 20013 with `--upgrades`: an edge that had been given up erased its book. The judge now counts that as a lost disk |
| `1070c91`, lenient to pacts | 30000; 150 of each pair | 30113 of `--changes --slow-links`: the mate's overlay |
| `58ff873`, lenient to pacts | 40000; 500 of four kinds. 0; 400 of `--forks` | None |
| `6127116` | 2000; 150 of four kinds. The tests' seeds | Six of the tests' seeds: a write's edits outlived the two disks of its adds, which the promises allow |
| `fafb10a` | 50000; 100 of each kind. The tests' seeds | 4 of `--changes`: a cluster that shrank to two edges, which the judge had not allowed its two disks |
| `d7772cdd` | 60000; 250 of six kinds | 60026 of `--changes`: a phone was sent a total less what was withheld, which is no sum of writes. That subtraction is gone, and the seed passes |
| `2b29023d` | 70000; 400 of `--changes`. 80000; 70 of each pair | **80035 of `--absences --slow-links`, which is open:** see below |
| The same | 77310013 of `--changes --upgrades`, from another sweep | A lone keeper folded and heard of its new mates in one transaction, so the judge never saw it alone. It now remembers the books of the commit before |
| The same, with that | 90000; 300 of each kind | None |

**Open.** In 80035 a carrier still held 11 batches 30 s after healing, on links of 10 KB/s. Two keepers had not folded them when it last asked, at 21 s, and it had not asked again. Given 90 s, the history passes. The limit is unchanged.
The sweep of 20,000 of each kind and 5,000 of each pair is not among these.

## Six seeds from later sweeps

All six failed at `d6c9cda6`. We logged each update's disks, each book's verdict on its past, and each lost total. None had a wrong answer.

| Seed | Cause | Now |
|---|---|---|
| 91400308 of `--aimed 2` | Keepers 3 and 4 folded an insert into a set in a pact, while 5 had never caught up. Then 3 was wiped, and 4 before either of the others had copied its book. That is both disks of a pact. The set's total outlived the write, so the ledger says `destroyed`, and waits for a seal | The judge was wrong |
| 77200277 of `--aimed 3` | The same with an offer to a maximum, whose three disks were lost at once | The judge was wrong |
| 330000028 of `--aimed 3` | A total of `probes[1]` had outlived its three disks. A phone's write added to that key, and then to `probes[1000]`. The write is in doubt as a whole, but the judge let doubt reach only to the hidden add | It reaches to the end of that write. `a_write_is_in_doubt_as_a_whole_if_a_lost_total_hides_its_first_add` |
| 320000003 of `--restores --slow-links`, 77300008 of `--aimed 2 --slow-links` | At 30 s a carrier still held 4 and 17 batches, as in 80035. We traced no further | Open. They agree in 35 and 31 s, with exact counts |
| 320000003 of `--changes --slow-links` | A keeper was still catching up. From 30 to 90 s after the last change it was sent 666 KB of batches, and held the same 128 (348 KB) throughout. That fits [the first page that is sent again](bugs/first-page-sent-again.md), but it had also retried 7,237 batches, and we did not tell the two apart | Open. It agrees in **118 s, where 60 are promised,** with exact counts |

The judge already let an unfounded ledger say `destroyed` if a total had outlived its write. But it followed only adds from disk to disk, so a maximum or a set never gave it that reason.
It now follows every update of a tally, by the same rule of three disks. That excuses only the folding of that ledger's batches: a lost maximum blurs no count, and losses are still aimed only at adds, so no history changes.
`a_maximum_or_a_set_destroys_an_unfounded_ledger_only_with_three_disks` shows that two lost disks leave such a ledger working, and that a seal mends it after three.

**Tried and dropped: let only sums make a book short of its past.** A maximum that has outlived its write hides nothing, so the ledger could count on. With that change in `trace_past`, both seeds passed.
But in the script the ledger still said `destroyed`, probably because it was also short of the marks in its summary. Whether it needed a seal would then depend on whether a summary had got out.
To spare the seal in every such case, a summary would have to say which marks are under sums.

## The independent check

It cannot see disks. But it knows who took a write and who showed it, and an edge shows only what is on its own disk or on three. So a safe write is excused only if the edge that took it lost its disk,
a second edge did too, both between its sending and the next agreement, and no edge that kept its disk ever showed it. A phone's add also needs the phone's disk to be lost. Random losses seldom met such a write,
so in most rounds the two edges are first parted from the rest.

Before the barrier (`5451543`), seeds 1 and 2 of `--disks 2` failed `all_or_none`, and 2 also `nothing_lost` and `agreement`: the hidden counts that the old judge could not see. Each history excused 10 to 20 safe writes.
Seed 3 was a false alarm. A phone that was reset lost rows whose two disks were gone, and `nothing_vanishes` now allows just those.

That carriers no longer count phones' batches needed no new excuse: the judge never asked a side without a keeper to count them, and a sync that is not current is no refusal.

At `d7772cdd`, seeds 11 to 14 of `--disks 2` passed, with 6 to 23 safe writes excused in each. So did 15 of `--mix phones`, and 16. `--doctor` caught all 29 lies in 16. In a history of `--disks 2` it caught 28: `current_is_right` is still left out from a second lost disk until the next agreement.

## A sweep of `f8a35fed`

`driftwood-lab sim --sweep --seeds 1500 --pairs 400 --first-seed 140000000`, with the seeds chosen beforehand: 24,800 histories, in eight minutes of 24 cores. None had a wrong count.
Four missed their time on slow links: 140000081 and 140000205 of `--absences --slow-links`, and 140000036 and 140000205 of `--changes --slow-links`. They look like the known delays on very slow links, and were not traced or played for longer.
On the same build, `faults/independent` passed `--mix phones` 732009 to 732011 and `--disks 2` 741001 to 741003, and the story of a set's removal passed.

An independent check of the last changes to tests found three looser. An outlived set, flag or maximum now excuses a ledger that says `destroyed`, as an add did, even if it was never published. Under a seal, the rest of a hidden write
may be missing from the report of doubts. And `apply.rs` allows for a carried SQL file even once every edge has it.
