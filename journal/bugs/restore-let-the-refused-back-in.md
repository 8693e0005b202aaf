# A restore let back in whom the witnesses refused

**Who found it.** An independent check of the operator's tools.

**How it showed.** After a restore, a lone edge took a revoked token, a removed issuer was trusted again, and a dropped token key came back if the CA had been rotated too.

**Cause.** A lone edge kept no rules beside its witness. Issuers were not among the parts that outlast a restore. And `rotate authority --finish` dropped the introductions from endorsements too, so edges under the restored CA could not check them.

**Fix.** A lone edge keeps its rules, but for the SQL files. Issuers outlast a restore, and their revisions count on from its number. Endorsements keep the last six introductions.

**Wrong guesses.** To keep only removals of issuers is no lattice, since adding one again shrinks them. To believe the witness's floor without an endorsement would make every command take that edge for stolen, and the floor would not spread.

**Tests.** `lone-edge-forgets-revocations-in-a-restore`, `restore-brings-back-a-removed-issuer`, `restore-brings-back-a-key-dropped-under-a-new-ca`, and `an_issuers_removal_outlasts_a_restore_and_one_after_it_outranks_all_before`.

**Cost.** One more file in `authority/`, and up to 4 KB in an endorsement. Introductions that `2c0f1acd` has dropped are gone. A restore with an old folder and an old backup still has their CA and seal key, since no others are at hand.
