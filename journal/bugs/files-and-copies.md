# SQL files taken on trust, and machines that cannot tell that they are copies

**How we knew.** A review of the known issues split them into single bugs. These are two of its families, and one bug of a third. Most had a case that failed.

| Bug | Outcome | Test |
|---|---|---|
| A phone that may only write a set loses its insert | Refused in a new file | `phone-that-may-not-read-a-set-loses-its-insert` |
| A wrong file on an empty disk strands adds | Fixed | `wrong-file-on-an-empty-disk-strands-saved-adds`, `wrong-file-without-a-witness-strands-saved-adds`, `protocol/tests/device/starts.rs` |
| A draft replaces the kept policy | Fixed | `lone-edge-takes-a-draft-over-its-kept-policy` |
| A wiped edge counts forbidden writes | Fixed for batches. Forced over HTTP, as an independent check agreed | `wiped-edge-counts-a-revoked-phones-adds`, `old-disk-counts-a-revoked-phones-adds`, `protocol/tests/device/unjudged.rs` |
| An undo is lost, or a repetition taken for one | Fixed | `undo-with-a-read-only-profile-is-lost`, `undone-file-returns-with-a-retired-edge`, `repeated-apply-after-a-restore-undoes-a-revocation` |
| A snapshot with its witness loses safe edits | Fixed | `machine-restored-with-its-witness-loses-a-safe-write`, `starts.rs` |
| A new disk beside old machines strands adds | An operator can hand them over | `new-disk-beside-old-machines-strands-saved-adds` |
| Old machines serve on after new CAs | Fixed. Forced if `c662031f` made seven of them | `old-machines-serve-on-after-a-restore-and-eight-cas`, `edge/src/cluster/rotation.rs` |
| An earlier exporter takes new writes | Fixed | `earlier-exporter-takes-the-writes-after-a-restore` |
| `status` is silent about a retired edge that cannot link | Fixed | `status-is-silent-about-a-retired-edge-that-cannot-link` |
| A killed restore cannot be run again | Fixed | `killed-restore-cannot-be-run-again` |
| A repeated `replace` keeps lost keys | Fixed while the wiped edge has its witness | `repeated-replace-keeps-a-lost-machines-keys` |
| An edge's write to a set misses a batch that it carries | Fixed | `protocol/tests/device/sets.rs` |
| A log's lost end passes for sound | Fixed for edges. Open for a phone whose power fails too | `lost-end-of-a-log-is-served-as-whole`, `store/tests/store/old_parts.rs` |
| What old machines fold after a restore is lost | An operator can merge it | `what-old-machines-fold-after-a-restore-is-lost`, `old-machines-with-a-seal-cannot-be-merged`, `a_merge_keeps_a_book_that_survives_only_as_a_third_copy` |
| Two restores are ordered by the clock | Fixed | `restores-that-share-no-file-are-ordered-by-the-clock`, `machine-of-an-unrelated-restore-stops-the-live-edges` |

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

Now it holds them (`clients/unjudged.rs`), and so does an edge whose disk has data and whose witness is lost: that may be a snapshot on a new machine. No existing test changed.
A held upload is never called safe, so to drop one loses nothing that its phone does not have. That keeps the judging coarse: it drops a whole upload for one forbidden write, and for any dropped key that could have signed it.
We first let an edge stop holding once it heard that it had retired. But that word can come from a command, which carries no SQL file, and a revoked phone's add then counted.

| Not chosen | Why |
|---|---|
| Store the token, and verify it later | Bearer tokens would lie on disk, and the core would need the shell's verifier, and an outside issuer's keys after a restart. |
| Put the batch in the pending log, with a flag | Counting, copying, merging and catching up would each have to pass over it. |
| Hold at any edge that is catching up | With witnesses in memory, a power cut and one dead edge would leave no write safe. Those disks have the latest rules. |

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
- **Over sixty CAs.** A handshake holds about sixty introductions, and each former CA needs one that it has signed. The others now lie in each edge's `key.pem`, and a handshake shows 32 of them, from a random place. An old machine dials until it meets its own.
  One lasting key that every CA vouches for would need no list, but its thief could stop any edge for ever. Nor can the edge pick the right one: a dialler of `c662031f` names no CA.
- **Exactly six CAs of `c662031f`.** Their introductions fill a verifier's chain, so a seventh CA is out of reach. The sixth's key is kept, and signs a second certificate for each edge's key. The cluster's own edges cannot verify that one, and to have the present CA introduce the sixth would trust a key that was rotated out.
  So diallers now name their CA, and one that names none is shown either chain at random. Only a cluster with that history has the second chain.
- **What old machines fold.** A book has totals and marks, and cannot say how much of a total a phone has also delivered to the restored cluster. A pair that folds without its third keeper logs 16 MB of batches anyway, so `rescue` now reads those. The log has no edits, so it takes only devices' batches, which never have any.

## What old machines fold

We argued that this loss is forced, since only a log since the oldest backup could tell how much two books share. An independent check saw that the log can be on the other side: the restored cluster knows that it was restored.
An old book has all of the backup. So that book, and the logged batches that its marks lack, are both histories exactly.

| Option | Why not |
|---|---|
| Keep the backup's book, and add the old book's rise over it | Right only if no write reached both sides. Phones keep writes until they hear that those are folded, so overlap is the rule. |
| Fold nothing after a restore until an operator says so | No log, but every batch costs memory, and phones keep and resend all their writes. |
| Offer the old book to the running cluster, as a late third copy | The check's cure, with no downtime. But the book has the adds of writes whose edits it lacks, the export would have gaps that no mate can fill, and a book would need a new request. |
| **Restore again, from the backup and all the stopped disks** | It costs a stop and a reset. A restore already merges tables, copies spools and counts stray batches by their marks, so the running core gains only the log. |

The command checks that the chosen book and the batches cover every disk's marks before it writes anything. A log with holes, as after a wiped keeper or `finish-restore`, so gives a refusal and not a wrong count.
The log is outside the book, so that a ledger which moves leaves it behind on the disk.

It first refused a disk whose seals differed, and never chose a third copy. Neither limit was needed: every book has the totals of distinct updates within its marks. Seals now merge as in any charter.
An unsealed book under a seal is what a keeper has when its living ledger is sealed, so the core gained no path. A keeper's unsealed book is still preferred, for its spool.
What stays refused is a seal whose summary is older than the backup, once the sealed book has folded something that no log has: two books cannot say how much of their totals they share.

## An edge's write to a set

An edge showed a carried batch's writes to sets only once that was safe. So at an edge that was cut off alone, a server's remove did nothing to a phone's insert that the same edge had just taken. It now shows them to its own readers at once, as it does a stamp's. Devices and other edges still get only safe levels.

What is left is a write across a partition. An independent check proposed dots, so that an insert beats unseen removals. But let one side insert a present key and the other remove it, in either order. No replica can tell the orders apart, so in one of them the last write has no effect. Dots only choose the remove for that.
Levels taken from the clock would order the two, but an edge with a fast clock would then beat every phone, and each level would take six bytes.

## A log's lost end

Each commit of an edge now writes its place to `driftwood.last`. A folder that is behind that is disowned, as if its witness had said so.

| Option | Cost | Misses |
|---|---|---|
| Sync it in each commit | A further fsync on the hot path | Nothing |
| Never sync it | One write to the page cache | Half a minute before a power cut |
| Write it into the redo log's first block, for the next commit to sync | A second place on disk in each fsync | The last commit, and SQLite's log |
| Call a torn last record a loss | Each power cut could need an operator | Records that are gone whole |
| **Sync it only at an edge that is alone** | That fsync in a cluster of one | That half minute, at an edge that catches up from others anyway |

A phone's spare file is the second option. To sync it would take a write from about 0.4 ms to 2.7, so that half minute stays open.

## Two restores that share no file

We first kept the clock's order, and argued that every other is worse. An independent check showed the row that we had missed, which is the last:

| When two meet | With right clocks | With a wrong one |
|---|---|---|
| The higher number wins | The old machine stops | The live edges stop, and the old one folds writes that will be lost |
| Both serve | The old machines fold phones' writes, and answer from old disks | The same |
| Both stop | Any forgotten machine stops the live edges | Both stop |
| **Both take writes, but fold nothing and are not current** | A forgotten machine costs time until an operator acts | The same |

Each restore names those that it undoes, and the charter has the set of those that were met. So the hold spreads and lasts with no path of its own.

| Not chosen | Why |
|---|---|
| End the hold when the rival has been silent for a while | A partition looks the same as an operator's switch. |
| Name only the greatest undone number | That orders an unknown restore below it by the clock again. |
| Let a majority of one restore's edges decide | The abandoned restore may be the one whose machines all run. |
| Have a phone tell one restore of the other | A hostile phone could then hold up the cluster. |

A phone follows whichever unrelated restore answers, and resets. With right clocks that is worse than before: it used to refuse the earlier. But to refuse either is the guess, and a phone that has met neither has always trusted both.
