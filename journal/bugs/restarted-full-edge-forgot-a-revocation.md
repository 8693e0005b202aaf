# A full edge forgot a revocation when it restarted

**Who found it.** An independent check of [the fixes for revocations](revocations-that-did-not-hold.md).

**How it showed.** An edge's data and witness shared a full volume. It heard of a revocation, was cut off, restarted, and served the subject again.

**Cause.** The copy of the rules beside the witness needs new blocks, so the revocation was only in memory.

**Fix.** A `.reserve` file beside the rules holds room for the next copy and 16 KB more. It is deleted just before the rules are written, and made again after that and at each start. Nothing reads it.

**Cost.** That much of the witness's volume.

**Left, by reading.** The rules stay in memory, as before, if they grow by more than 16 KB while the volume is full, if another writer takes the freed blocks first, or if the file system does not give them back, as under a snapshot. A witness on a volume of its own avoids all three.

**Test.** The case `restarted-full-edge-forgets-a-revocation`.
