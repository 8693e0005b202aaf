# `token --save` overwrote any file

**How it showed.** An independent check took the tutorial as a new user, and gave `--save` the name of a SQL file. The command replaced the file with a profile, and reported success.
It would have done the same to the cluster's `ca.key`, of which there may be no other copy.

**Cause.** Minting again must replace the earlier profile, so the command wrote without looking.

**Fix.** It replaces only a profile or an empty file, and otherwise refuses. `cluster init` had [the same mistake](init-overwrote-keys.md).

The same check found that `device` said "1 rows", and that the tutorial did not mention a warning that three of its commands print. Both are mended, and the tutorial's test now reads those lines.

**Test.** `a_minted_profile_has_its_roles_rights_and_no_more`.

**Cost.** A damaged profile must be deleted by hand before it is minted again.
