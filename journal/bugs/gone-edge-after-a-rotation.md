# An edge that was retired as gone could not hand over after a rotation

**How it showed.** It came back with saved writes, its certificate was refused, and `retire` waited without end or reason.

**Cause.** Rotations pass over retired edges, rightly: one may have been stolen.

**Fix.** Running `retire` again is the operator's word that the edge is wanted, so that gives it a present certificate, and no seal key. If it has
missed a new token key or CA, the command cannot talk to it. It then makes the files, and fails saying which to copy. Any command that waits now
names an edge whose keys do not match the folder's.

**Tests.** `gone_edge_returns_after_a_rotation`, `a_gone_edge_that_has_missed_every_rotation_hands_over_once_it_has_the_files_that_retire_names`.

**Cost.** None.
