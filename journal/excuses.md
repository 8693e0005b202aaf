# Excusing a lost write by what the disks held

*Which lost writes may leave a total behind is now [judged by three disks](judging-the-guarantee.md).*

**Overturns** the simulator's first rule, that a write is excused by the number of disks lost after it. All figures are ours.

## The problem

The simulator excused a saved write after any lost disk, and a safe one after any two, wherever the write was. It asked nothing
of a write that was never acknowledged. Once a phone was cloned with its witness, it excused all that phone's writes, and stopped
comparing "safe" with the disks for every count. At `f6d1824` it excused 107,206 of 467,388 writes in 5,000 histories: 23%.

It also let a phone differ from the edges in every count after one lost disk. That hid a wrong answer which real edges gave at
the first try: a phone that hides a campaign for good, because it was sent a count from a disk that was then lost.

## What we did

**Each write is followed on the disks.** After each commit the simulator reads which edits and which runs of updates that disk
holds (`stored_edits`, `stored_runs`). A write over HTTP is known by the dots or the stamp that its request put on the disk, so
every edit is followed, and not only those to `tracers`. When a fault destroys an edge's disk or restores a phone, each write on
it is looked for on every other disk, on a replaced machine that still runs, and in every phone's outbox.

A write must be there in the end, whatever its client was told, unless it has one of these excuses:

| Excuse | What the disks must show | And if it was called safe |
|---|---|---|
| `destroyed` | A fault destroyed its last copy, and none has come back | Two edges held it when their disks were destroyed; three, if it was folded |
| `behind_destroyed` | The same of an earlier update of its writer | The same of that one |
| `shares_stamp` | Its phone was cloned with its witness, and a copy wrote another update under its stamp. Any other shared stamp fails the history | |
| `ledger_sealed` | Its ledger lost all its disks. One of them held it, or its phone or every keeper says that it is in doubt. No phone has been told since that it counts | Two of those disks held it, so it may be in the ledger's last totals |

So a replica that drops the last copy by itself is never excused, however many disks were lost. Nor is a retired edge's disk a
loss, unless two of those that it handed over to have been lost since, or [a backup took its place too late](giving-up-a-ledger.md#the-check-that-was-wrong). A restore destroys every disk, so it has a check of its own:
each write that was required before the backup must outlive it.

**Messages in flight and backups are not counted as copies.** A message may be lost, and a backup may never come back, so neither
can be required. But when one does put the write on a disk, the write is required again.

## What is excused now

The same 5,000 histories (seeds 0 to 4,999) and the same writes, judged by both rules. 132,862 more requests were lost or refused,
and reached no disk.

| The client was told | Writes | Excused by counting disks | Excused by looking at them | |
|---|---|---|---|---|
| Safe | 419,231 | 36,887 (8.8%) | 2,541 (0.61%) | 161 destroyed, 2,380 share a stamp |
| Saved | 55,597 | 34,929 (63%) | 13,018 (23%) | 12,931 destroyed, 73 share a stamp, 14 behind a destroyed one |
| Nothing | 20,548 | 20,548 (100%) | 1,827 (8.9%) | 1,817 destroyed, 10 behind a destroyed one |
| All | 495,376 | 92,364 (18.6%) | 17,386 (3.5%) | |

That was measured before the protocol changed. With safe counts, resets and the new catching up, the same seeds excuse 3.3% of 492,844
writes: 0.68% of the safe ones (62 destroyed, 2,724 share a stamp), 20% of the saved, and 7.6% of the unacknowledged.

No write is in doubt in these, as no ledger is sealed. In 1,000 `--seals` histories, 1,037 writes were in doubt, and all are
excused. So are 11% of the safe ones, each of which two of the sealed ledger's disks had held, or which was lost with two disks.

We had expected the tighter rule to uncover lost writes. In these histories it found none: the faults were in what phones were shown. We had also expected a ledger that is destroyed before it was founded to need its old excuse, which
covered all its counts. It needs none. Such a ledger does not fold, but it still shows all that it holds.

## Phones

| When | What must hold |
|---|---|
| At every step | Each count is at most the phone's own writes and those that two edges have held. Each row rests on edits that two edges have held. |
| At every step | Reads go back only in a reset that the phone announces. |
| At a reset | Something safe has left every edge's disk, or the phone's own update shares a stamp or is in doubt. If reads go back, the phone had it. A restore also allows it, and so does a lost version of the SQL file that this phone followed. |
| Once the edges agree | A sync that begins then, and ends current, leaves the phone equal to them, with no second try. Only its own updates that are still on their way may differ. |

Before the fixes, these failed 38 of 300 ordinary histories, and 15 of 300 with no fault at all: a phone was sent a count a few
milliseconds before it was safe.

A reset is allowed once the *edges* have lost a write, even if another phone still has it. No edge can know whether that phone will
ever sync again.

**Random faults seldom lose both disks of a safe write:** 0.04% of safe writes, and a phone must also have synced in between.
`--double-losses` cuts off two edges together, has phones visit them, and then takes both disks. That loses 2% of safe writes.
With phones sent only safe counts but no reset yet, it failed 139 of 500 histories, where the ordinary mix failed 8. We added a kind
of history, and not a fault, since a new fault would have changed what every old seed plays.

**The check with no second try found what the resets had missed.** Two keepers are lost after their totals got out, so a total
stands above what its ledger still has. A phone checks its counts, finds them all there, and then adds 1, which that total hides.
It was told "current" with 11 where every edge had 10. [An edge now watches for that](resets.md). The first `--double-losses` met it in
1 of 1,600 histories, since a pair that is cut off publishes nothing, and further writes soon pass the old total. It now also cuts off only
the third keeper, and follows a loss with very few writes. That met it in 6 of 1,500, and a script meets it every time.

It also found, in 1 of 1,000 `--upgrades` histories, that a reset which changed a view's edition kept the old edition's deaths. A row whose
delete had been lost then never came back to that phone. Deaths are now carried over only to a state that has every edit that was shown.

## Three checks that were too strict

Each failed a sound history. Each was first loosened too far, and then narrowed to the case that needed it.

| The check | Why it was wrong | The first repair also let through | Now |
|---|---|---|---|
| A safe update has been on two disks | An edge answers for a stamp. In four histories a stamp was on two disks, one was lost, and only then did a fork write under it. With the loss a moment later, the check passed. In one more, the stamp had become safe in a cluster of one. | A fork's update on one disk, after every copy of its rival was lost | A rival's past counts only while a disk holds that very update |
| Reads go back only if the phone had what was lost | A reset takes several steps, and the first may remove what was lost | Any later reset, until a sync ended current | Until that reset is over |
| One disk is safe only at an edge that is alone when it commits | It may take a write, and hear in the same transaction that the cluster has grown | A request that came after that news | Only what it took before |

## What is still loose

- Disks are searched by stamp. Both updates under a shared stamp are excused, though one of them counts. The other's phone is told "safe", and
  learns of the loss from `Status::forks` and a reset.
- A published total can outlive its update, and hide later ones of no greater sum. For that key alone, the verdict compares the sum
  that reads show, and not its digits. It looks for each digit in the keepers' own books, where only a fork's greater update may stand in for one.
- An update behind a destroyed one has a copy, and still never counts, because a writer's mark has no holes.
- The audit cannot see disks, so it loses one a round, and excuses nothing that is safe and nothing on a phone.
