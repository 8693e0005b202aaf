# A refused or abandoned command acted later

**Who found it.** An independent check of the operator's tools.

**How it showed.** A refused `cluster replace` later evicted a live edge. A refused `rotate authority` later overwrote the good `ca.key`. A restore that was resumed after a `grow` wrote the old layout over the folder's.

**Cause.** Each left something in a folder that the next run trusted: a tenure in `cluster.toml`, `next-ca.key`, or the restore's plan.

**Fix.** A change of seats first checks that `ca.key` is the present one, and `replace` offers the tenure to the edges before it records it. `next-ca.key` counts only if `ca.key` vouches for it. A plan is refused if the folder knows more than it does.

**Wrong guesses.** To record a tenure only once an edge has taken it would stop `replace` when all its mates are dead, which is when it is needed most.

**Tests.** `refused-replace-later-evicts-a-live-edge`, `refused-rotation-later-destroys-the-ca-key`, `resumed-restore-takes-the-folder-back`.

**Cost.** None.
