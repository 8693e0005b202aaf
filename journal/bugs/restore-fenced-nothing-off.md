# What a restore had undone came back

**Since then:** `two-new-machines-after-an-unused-restore-stop-the-rest`, `new-machine-after-an-unused-restore-loses-saved-writes`, `old-machines-call-writes-safe-after-a-restore-and-a-new-ca` and `restore-hands-out-the-certificate-of-an-undone-seat` now pass. The rest is as it was written.

**Who found it.** An independent check of the operator's tools, and a second that followed its leads.

**How it showed.** After `restore --all`, a machine that had been off started on an empty disk with its old `cluster.toml`, or someone ran `driftwood revoke` from
the other copy of the folder. Restored edges then panicked at every start, were retired or shut out, lost all their links, or ran the SQL file that the
restore was meant to undo. Old machines whose seats had been given out again served on as a cluster of their own, and called writes safe. A second restore with
the other folder left out a whole ledger. A restore that was thrown away stopped every edge when a new machine got its file. A dropped token key was good again.

**Cause.** The charter merged part by part, with `restoration` as one more part. But a restore forks the history, and both branches use the same numbers for
layouts and tenures. Only two callers checked for that, and one of them only if the edge had data. Every command also posted its folder's whole charter before it had read any.

**Fix.**

- `Charter::merge` orders by the restore first. The earlier charter gives only its token keys and the generation for new certificates. An edge also takes its revocations, but no readmission.
- Its endorsements are kept too, marked as undone, and then stand only for those parts. So a dropped key spreads from one witness, and a floor of certificates does not.
- Token keys made after a restore are numbered above all that it undid, so no remembered floor drops one. Each restore makes one as a spare, with which commands go on if a witness drops `token.key`.
- An edge never moves to another restore. The greeting names the restore, and edges that differ do not link. The earlier stops, whichever has dialled, if the later has restored data.
- The revision of the list of edges counts on from the restore, so phones and exporters learn of later edges.
- Commands read first. An edge refuses a posted charter of another restore.
- A restore takes the backup's layout where the folder's is from an earlier restore, or has fewer ledgers. It notes its number in the backup, so the next is higher under any clock.

**Wrong guesses.** To leave `generation_floor` out of the merge was not enough: edges take keys from the endorsements, which carried it in. To let an empty edge take up the
restore was the first plan. But its seat may belong to another machine by then, and nothing on an empty disk is worth that risk.
To keep the restore out of `cluster.toml` would end the trouble with unused ones, but a new disk could then catch up from old machines.

An independent check of the first fix found five more, each a bug that the fix had caused:

| Guess | What happened | Now | Case |
|---|---|---|---|
| An operator sees at once that a witness has dropped the folder's token key, and restores again. | A late machine dropped it after writes were safe, and locked out `backup` and `rotate`. | The spare key. To number the folder's key anew would bring a leaked one back. | `late-witness-locks-everyone-out-after-a-restore` |
| The list of revocations only refuses. | An undone `--undo` outranked a later, shorter revocation. | Only refusals last. That is not monotone, so it is no part of the merge. | `late-witness-lets-a-revoked-phone-back-in` |
| `cluster.toml` can have the whole restored charter. | An unused restore passed its expulsions on to the live edges. | Expulsions, the released layout and the spare key go only into the data folders. | `unused-restore-shuts-out-a-returning-edge` |
| `--new-keys` may always replace `token.key`. | An unused restore destroyed the live cluster's key. | It replaces only what is lacking. | `unused-restore-with-new-keys-destroys-the-token-key` |
| A phone may store a revision that includes the restore. | After a roll back, no revision ever passed it. | The list gives the two apart, and only the header has their sum. | `phone-learns-no-edges-after-a-restore-and-a-rollback` |

**Tests.** The cases `late-machine-after-a-restore-*`, `folder-from-before-a-restore-*`, `old-machines-call-writes-safe-after-a-restore`, `restore-drops-a-ledger-of-the-backup`,
`restore-brings-back-a-dropped-key`, `unused-restore-later-stops-every-edge`, `phone-learns-no-edges-after-a-restore`, `exporter-misses-new-edges-after-a-restore` and `phones-refuse-a-cluster-that-was-restored-twice`; the tests in `charter/restoration.rs`; and `an_empty_edge_whose_file_names_an_unused_restore_stops_no_other`.

**Cost.** An empty edge with a `cluster.toml` from before the restore now stops and asks for the present one, where it used to catch up. A restore no longer undoes a revocation that a witness remembers. The greeting has two more fields.
From a restore to the next `rotate token-key`, a token takes two checks of its signature. A game of an earlier release asks a restored cluster for the list of edges at every sync.

**What is left.** An old machine does not stop on the word of a certificate that it knows to be replaced or rotated out, since a thief would say the same. It harms no restored edge, but several such machines can still serve together.
Two restores that share neither a backup nor a folder are ordered by the clock alone. An old machine that runs `2c0f1acd` names no restore in its greeting, and behaves as before.
An exporter that runs on while a restored cluster rolls back must be restarted before it follows new edges.
The same check showed five older holes, which are open: `two-new-machines-after-an-unused-restore-stop-the-rest`, `new-machine-after-an-unused-restore-loses-saved-writes`,
`old-machines-call-writes-safe-after-a-restore-and-a-new-ca`, `late-machine-of-the-last-release-evicts-a-live-edge` and `restore-hands-out-the-certificate-of-an-undone-seat`.
