# `rotate --finish` reported success while the old key was still good

**How it showed.** A rotation timed out. `--finish` then exited with 0, and said that old stamps and tokens were refused.

**Cause.** It dropped the keys before the folder's present one, which was still the old one.

**Fix.** It refuses while the folder or the charter shows an unfinished rotation, and succeeds only once every edge has answered with the new key
alone. A rotation that is run again also makes a fresh key. It used to take up the interrupted run's, which an edge stolen since then may hold.

**Tests.** `finish_after_an_interrupted_rotation`, `a_rotation_that_is_run_again_does_not_use_the_key_that_a_stolen_edge_may_have`.

**Cost.** Each interrupted run leaves an unused key in the charter until `--finish`.
