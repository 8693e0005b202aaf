# Phones that go back: restores, images, damage and refusals

**Continues** [what a phone keeps](what-a-phone-keeps.md).

| Bug | Outcome | Test |
|---|---|---|
| A restore in place loses safe writes | Fixed | `phone-restored-in-place-loses-safe-writes`, `the_birthmark_outlasts_a_launch_but_not_a_boot_or_a_restore_in_place` |
| A restored backup of `c662031f` loses its next writes | Fixed: a folder with no birthmark is taken for a copy, at one mark for each updated game that writes | `restored-backup-of-an-old-game-loses-later-writes` |
| 66, an image of a disk | Fixed | The same unit test, with made-up boots. No real image was booted, and the code for Apple's systems and Windows has never run |
| 67, a rollback that the phone cannot see | The loss is reported, and avoided if it syncs first | `forks.rs`: `an_image_is_not_told_safe…`, `an_image_that_syncs_before_it_writes_loses_nothing` |
| 67, two rollbacks | Fixed | `an_image_is_not_told_safe_though_it_has_been_rebooted_or_restored_since_it_wrote` |
| 66 and 67, a running clone | The loss is forced. [The word "safe" is open](#a-running-clone) | `known_issue_a_running_clone_that_makes_the_same_writes_is_told_safe` |
| 74, a phone's log loses its end | Fixed: each write syncs the spare | `damaged_last_commit_before_a_power_cut_is_lost_silently` |
| 49, damage takes a page | Fixed | `damage_to_one_copy_of_a_write_costs_no_write` |
| 51, a restored phone delivers a refused write | Fixed, where edges have this release | `a_restored_phone_neither_delivers_a_write_that_was_refused_nor_calls_it_safe` |
| 20, a set write from a forgotten history | Forced | |
| 20, a write-only grant | Reported, as `blind` | `a_phone_reports_each_write_to_a_set_that_it_may_not_read` |
| 55, beyond 256 KB | Open. None of [its five fixes](../carrying-the-basis.md#what-is-still-wrong) is simple, and each case only delays a removal | |

## Evidence of a copy

A restore that takes the witness back must write to it, and that changes its inode's time. So the witness says when it was written, and an open compares the two, with 20 ms of slack.
To note the time in a second file was rejected: a kill between the two writes would cost a writer, and phones kill often. The finding stays in the witness, since an open rewrites it before anything is committed.

An image of a disk keeps every time, but must be booted. So the boot's id is part of the birthmark. That is at most one mark for each boot in which the game writes. A witness in memory, or a provisional one, cost that already.

## A rollback that leaves no evidence

That is a volume's snapshot within one boot, or a browser's storage. The ledger's hash showed most forks. But a counter's writes are often equal, and then so are the hashes: the phone heard "safe" for a write that was dropped.
All options but the last were weighed on paper.

| Option | Why not |
|---|---|
| Stamp the writes anew once the ledger shows another copy | An image may hold those very writes, and its original may have delivered them. It trades a loss for a double. |
| Ask before sending, and doubt the stamps that this folder has never sent | A round trip for each return. It is blind without a keeper, and doubts an original whose own backup has delivered first. |
| The keeper says "I had these already" | A repeated request, or a carrier's second keeper, says the same. |
| Start each launch at a stamp taken from the clock | It counts a restored phone's writes, with no new mark. But stamps are also counts of updates, in every page, batch and write id. |
| Salt the hash, and send the salts in the batch | A new encoding, which no edge may be sent until all can read it. |
| Salt only the hash that a batch declares for its end | Keepers work out the hashes within a batch when a resend overlaps, and would find false forks. |
| **A random tag on a launch's first write, which ends its batch** | Taken. Keepers take the writer's word for the hash at a batch's end, so it works with edges of `c662031f`. |

It costs a batch for each launch that writes, up to 16 in a request. So only a device that may go back unnoticed does it: not one on Android or iOS, or with its witness on another volume.
Until it writes, such a device also asks how its writer stands, in a request that it sends anyway.

**Wrong guess.** The tag was at first the low bits of the start's entropy, and the test's entropies differed only in the high ones.

## What no replica can tell

- **A running clone.** With the same random numbers, two twins that each save one write send the bytes of one phone that retries.
- **The loss in an unseen rollback.** Keepers have a fixed number of bits for a device, so two long lives leave them the same. An image that holds a write of the one, and an image that makes that write anew in the other, send the same bytes.
- **A set's forgotten history.** The folder is that of a phone which wrote offline before the removal, and that write must lose.

An independent check accepted those three, and refuted two more claims.

- **Two rollbacks.** We argued that a restored backup must be told "safe", and that an image can end in one. But "in doubt" is true of both. A device that can go back unnoticed now says so. Others do not, since only a running clone could have shared their stamps, and restored backups are common on phones.
- **A write-only grant.** To report every write to the set leaks nothing. `status` only notes the grant: to fail would stop scripts that wait for a running cluster to be well.

## A running clone

Twins that share their memory share their tag, but as a rule not their later random numbers. So "safe" for equal writes is not forced. Neither cure is built.

| Option | Cost |
|---|---|
| An empty write with a fresh tag, before new writes are first sent | A commit before each upload. And a stamp is also a write id, so no write can be empty. On a real write, the tag would differ from that of a backup which holds the write without it. |
| A fresh tag at each write, which moves on with the next until it may have been sent | A batch for each launch on every phone, or that same commit. A backup from the middle of a launch would look like a twin. |

A second attempt had to add no mark, and no more than a few bytes to a return. It too ended on paper.

| Option | Why not |
|---|---|
| An empty write, as an update of 0 | The tag must be on disk before it is sent, and a phone cannot tell whether a failed request arrived. So each attempt between two writes would leave a tag, and each tag ends a batch: a return of one batch would have as many as the game has tried to sync. One amount that is not 1 also takes a batch off the keepers' fast path. |
| An empty write, as a withdrawal | The same, and a further batch for three keepers to store and fold in every sync. Edges of `c662031f` pass it over. |
| A tag in the upper half of the last write's hash, which a backup ignores | Whichever of a backup and its original delivers second meets a hash that is not its own. If that is the original, as after a move to a new phone, it doubts writes that have counted. |
| A tag at every write, told only in the hash at a batch's end | It costs no byte, and every backup agrees with it. But after a lost reply a keeper works out the hash where the resend overlaps, and hashes the rest on top of that (`Span::joined`). Its mark would then be wrong for good, and the phone in doubt. |
| A tag at every write, sent with the batch | It is exact, at 20 KB for a return of 5,000 writes, and needs a new encoding. |

None of them helps a clone that is rebooted before it syncs, once its twin has written past it. It then sends the bytes of a restored backup whose original has written on, and hears the same.
That part is a choice between "safe" for both and "in doubt" for both. With the second, every game of `c662031f` that never calls `discard` would stop being safe after an ordinary restore.

## Damage

The outbox has a second copy in a file of its own, which a salvage takes for strays. The last record is overwritten while its page grows, so the file is as large as the outbox. It is rewritten after a sync that has folded something.
It needs no fsync, and no room in the database, which is what ended the first attempt. Parity pages were rejected, since one sector holds eight neighbouring pages.

## Refusals

| Option | Why not |
|---|---|
| Refuse what any file since the write has forbidden | No state, but a policy that was in force for a minute would cost every offline phone its writes. |
| Keepers hold the refused stamps apart, and leave them out when they count | Every path that counts, recounts, adopts or exports would have to agree on the order of the two. |
| The edge uses up the stamps as it refuses | If that reply is lost, the phone cannot tell this from a write that an edge had taken. |
| **The phone notes the refusal, and then withdraws the stamps** | Taken. |

A withdrawal is the filler of storage version 6, which every release still counts, with the writer's true hash. The earlier entry feared for the later hashes, but a span that lacks its first hash takes the next one's.
A note goes with it, so a backup is told "in doubt" and not "safe". A note reaches from the writer's start, so the backup also doubts its earlier writes. The original knows its own note by its place.

A refusal is now final on the phone. It used to ask at each sync whether a refused run had been counted after all, which a withdrawal would look like. Refused writes also no longer leave gaps in the marks.
A discarded *waiting* write is not withdrawn: some edge may well have taken it, and keepers would race.
If a copy does deliver the write at one keeper as another takes the withdrawal, the two are twins, and all three keepers count the write.
They once were not, since a filler has no digest, and the keepers only compared their totals afterwards. With that keeper's disk lost first, 100 hid a later 7 (`a_refused_write_that_a_copy_has_delivered_hides_no_later_add`).
To give the filler a digest would have been shorter. But by reading, an edge of `c662031f` would then look for writes in its empty body.

**Wrong guess.** The first script passed with the bug in. Its later add went over HTTP, and an edge shows such an add on top of any total.

## The model test

`driftwood/tests/device/life/` plays a phone's life on the real library and real edges. Each write also counts a key of its own. So the end shows which writes counted, and every other tally must be exactly what those give.
It does not draw partitions between edges, nor a running clone. And a life is shorter than the 15 s that a refusal takes, so its declined writes only wait.

It has found no lost write and no list that went back. Seed 32 found a wait: edge 1 had come back, edge 2 stopped, and for minutes edge 0 called no write safe, though it was linked to edge 1.
Edge 0 had told edge 2 that edge 1 was left out, and took that back only in its next round, up to 0.8 s later. A script shows it. A mate is now taken back as soon as its link is alive, and the test's operator waits for safe again.

What is left is one round trip, and no design closes that. Let edge 2 be cut off with its note, and edge 0 then lose its disk and hear only edge 2. In one history edge 1 is still dead, and the successor must not wait for it.
In the other it came back just as edge 2 was cut off, and has the only copy of a write. Neither edge can tell, so that write must not have been called safe.
