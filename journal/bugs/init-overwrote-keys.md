# `cluster init` overwrote the keys of a folder that had no `cluster.toml`

**How it showed.** With only `authority/` back from a backup, `cluster init` replaced `ca.key` and `token.key`, and exited with 0.

**Cause.** It took a folder without `cluster.toml` for an empty one. `cluster up` and a lone `serve` use the same code.

**Fix.** All three refuse a folder with anything in `authority/` or `edges/`. That alone would strand a first start that is killed halfway. So the
description is written first, as `cluster.toml.unfinished`, and renamed last. Keys beside that name have never been used, and may be replaced.

**Test.** `init_destroys_the_authority`.

**Cost.** None.
