# A failed `replace` later shut out a healthy edge

**Who found it.** An independent check that followed the leads of the others.

**How it showed.** The operator's machine reached no edge, and `cluster replace 2` failed. Later `driftwood revoke`, which only lists, stopped edge 2 for good, with a saved add on it.

**Cause.** `replace` took silence for death though nobody answered, and wrote the new tenure to the folder. Every command began by posting the folder's charter.

**Fix.** Without `--force`, `replace` needs an answer from some other edge before it writes anything. Commands begin by reading.

**Tests.** `failed-replace-later-evicts-a-live-edge`, `a_replacement_that_reaches_no_edge_changes_nothing_unless_it_is_forced`.

**Cost.** With every edge dead, `replace` needs `--force`.
