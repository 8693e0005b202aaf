# A restore that was thrown away still did harm, and old machines missed a real one

**Who found it.** An independent check of the first fix to restores.

**How it showed.** After a restore was thrown away, two empty machines with its files founded a cluster and stopped every edge that had data. One such machine saved adds that it could never hand over, and made commands write the restore back into their folder.
After a real restore and a new CA, old machines served on, and called writes safe. A second restore handed out a certificate for a host that the first had undone.

**Cause.** The restore's word `founding` was honoured on any disk. An empty disk was bound for good to the restore in its file, and commands believed any edge about restores. The fence is in the greeting, which an old certificate never reached. `may_link` ignored the host.

**Fix.**

- A disk that begins empty under a restore notes that this is unconfirmed, until an edge with data answers it. Meanwhile the restore's word does not found it, and it goes back to an earlier restore with its file.
- Commands take a later restore only from an edge that has caught up.
- An edge whose certificate is refused dials again without one. It is greeted and turned away, and the greeting stops it.
- `may_link` wants the seat's present hosts.

**Wrong guesses.** To name the restore in certificates would have spared the second dial. But a certificate cannot say that its edge has data, so an unused restore could again have stopped live edges.

**Tests.** `new-machine-after-an-unused-restore-loses-saved-writes`, `two-new-machines-after-an-unused-restore-stop-the-rest`, `old-machines-call-writes-safe-after-a-restore-and-a-new-ca`, `restore-hands-out-the-certificate-of-an-undone-seat`, `empty-disks-after-a-restore-serve-an-empty-list`.

**Cost.** Anyone who reaches the port for edges can read the greeting: the cluster's id, the seat, its address and the restore's number. The certificate already showed all but the last. A refused dial takes two handshakes.

**What is left.** After `rotate authority --finish`, an old machine cannot tell a restored edge from a stranger.
`late-machine-of-the-last-release-evicts-a-live-edge` is open. An empty edge of `2c0f1acd` puts the restore's number on its undone charter, and then says what a rolled-back edge says that was the first to hear of a `replace`. To refuse every greeting without a restore would end rolling back after one.
