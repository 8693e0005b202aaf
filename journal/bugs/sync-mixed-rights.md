# A sync mixed the rights of two tokens, and of old files

**Who found it.** An independent check of access.

**How it showed.** A guest could add 5 to any key, and a member 100,000 to its own. A subject with both tokens added 100,000 to another's key. And a role whose `INSERT` had been revoked could add to every key by sync, which no file had allowed.

**Cause.** The sync took the greater limits of the two tokens, and separately the looser policy. The vocabulary kept every grant that a role had had as one of devices, but took policies only from files that still had the grant.

**Fix.** One token must allow all of a write (`clients/admission.rs`). An upload whose writes need both must fit the limits of both, as a device's batches always do, and is paced by the lesser. Any other is paced by the token that allows it. An old grant only widens the limits of one that stands (`Versions::vocabulary`).

**Tests.** The cases `two-tokens-allow-a-write-that-neither-does` and `revoked-insert-is-open-to-all-keys-by-sync`.

**Cost.** An upload that the present token does not allow is checked twice. Others cost what they did.

**Wrong guess.** That judging each write would be enough. The pace went by the present role alone, so a guest's batches would have been priced as a member's.
And that the lesser limits could price every upload under an earlier token. As at `2c0f1acd`, a member's saved adds then waited 33 hours each once it was a guest, which an independent check of the fix showed (`demoted-players-writes-wait-for-days`).
