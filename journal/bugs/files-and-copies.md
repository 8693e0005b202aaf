# SQL files taken on trust, and machines that cannot tell that they are copies

**How we knew.** A review of the known issues split them into single bugs. These are two of its families, and one bug of a third. Most had a case that failed.

| Bug | Outcome | Test |
|---|---|---|
| A phone that may only write a set loses its insert | Refused in a new file | `phone-that-may-not-read-a-set-loses-its-insert` |
| A wrong file on an empty disk strands adds | Fixed | `wrong-file-on-an-empty-disk-strands-saved-adds`, `wrong-file-without-a-witness-strands-saved-adds`, `protocol/tests/device/starts.rs` |
| A draft replaces the kept policy | Fixed | `lone-edge-takes-a-draft-over-its-kept-policy` |
| A wiped edge counts forbidden writes | Open for batches. Forced over HTTP, as an independent check agreed | `wiped-edge-counts-a-revoked-phones-adds` |
| An undo is lost, or a repetition taken for one | Fixed | `undo-with-a-read-only-profile-is-lost`, `undone-file-returns-with-a-retired-edge`, `repeated-apply-after-a-restore-undoes-a-revocation` |
| A snapshot with its witness loses safe edits | Fixed | `machine-restored-with-its-witness-loses-a-safe-write`, `starts.rs` |
| A new disk beside old machines strands adds | An operator can hand them over | `new-disk-beside-old-machines-strands-saved-adds` |
| Old machines serve on after new CAs | Fixed up to sixty CAs | `old-machines-serve-on-after-a-restore-and-eight-cas` |
| An earlier exporter takes new writes | Fixed | `earlier-exporter-takes-the-writes-after-a-restore` |
| `status` is silent about a retired edge that cannot link | Fixed | `status-is-silent-about-a-retired-edge-that-cannot-link` |
| A killed restore cannot be run again | Fixed | `killed-restore-cannot-be-run-again` |
| A repeated `replace` keeps lost keys | Fixed while the wiped edge has its witness | `repeated-replace-keeps-a-lost-machines-keys` |

## Blind writes to a set

A phone that is never sent a key's history writes a shorter one. To have it guess a longer one lets a blind insert undo another game's safe remove, and to have the edge choose makes the update depend on where it is delivered.
So a new file must let the role read the set, or a view of it. A view may still leave out keys that the role writes. The phone then writes as one that is offline does.

## The starting file

An empty disk made its starting file the cluster's first version, for good. Now the files beside the witness come first. Without those the file is *assumed*, and each start may replace it, if the new one declares all that the disk has data of.

| Not chosen | Why |
|---|---|
| Make the wrong file a rival that always loses | A rival's grants hold for devices, so a draft would give rights. |
| Swap the file while the edge runs | Cells and tables can only widen. A restart does the same with no new path. |
| Call a file assumed whenever the edge is catching up | After a power cut a sound disk would then take a draft. So it is a record on the disk. |

The same record says that the edge has never had the cluster's rules. We had such an edge refuse batches, since phones keep their writes, and the case passed. But that breaks the promise that an edge which is catching up takes batches:
three stories, three tests of devices and some twenty of the simulator failed. A new cluster's first syncs were refused too, and so were those at three wiped keepers that reach no other edge. We took it out.
What is left to try is to hold such batches and judge them later, which needs each batch's token on disk.

## Undoing a file

`apply` guessed from a note beside the profile whether a repetition was an undo. The note was lost with a read-only profile, ignored once the silent edge had retired, and stale after a restore. It is deleted, and `--undo` names the version.
A bare `--undo` would have to guess how many files the silent edge has taken.

## Names for each process

A snapshot of a stopped machine, restored, is the same bytes as a restart. So nothing on the machine can say that a dot is unused, and each process takes a new author and writer at its first write.

| Not chosen | Why |
|---|---|
| Keep the names if the quorum has seen no later dot | A client may hold a stamp of the lost run, which no edge has seen. |
| Keep the actor, and skip ahead | It costs as much, and a gap counts against a token's 256, where an author counts against its 1,500. |
| Names for each opening of the core | A full disk opens the core again every few seconds. |

A process that only serves phones costs nothing. One that edits adds a run to the set of edits for each table, about 11 bytes, for good. Tokens and cursors were bounded already, and a test takes both through 800 restarts that each edit two tables.

## After a restore

- **The export.** No snapshot knows of a later take-over, so each restored disk waits for one. That costs a step after every restore. An exporter could remember that it was once refused, but one that never ran in between would not know. A take-over forgives lost commits, so the exporter looks for those before it asks for one.
- **Stranded adds.** An edge could erase itself down to its batches when it is given a later restore. But that restore may be one that was thrown away. `rescue` only reads the disk, and commits each batch as a stamp, so the core needed no new path.
- **Old CAs.** We expected one finished rotation to be enough to hide a restore, as the known issues said. An earlier fix had ended that. What remained was a verifier's limit of six introductions. The folder now keeps former CAs' keys, and each distant one introduces the present CA directly. A thief of the folder has the present key anyway.

## What is left

An independent check found these three not to be forced. Each needs a new design, and none was tried.

- An edge that reaches no keeper of a set's last writer writes too short a history. Edges' writes to sets would need dots.
- Two restores that share no file are ordered by the clock. Charters, token keys, phones and exports all compare that number, and would need a partial order.
- Without a witness, a log's lost end passes for sound. Each commit would need a second synced file.
