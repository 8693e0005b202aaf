# A second `replace` handed out the lost machine's keys again

**How it showed.** A `replace` timed out, and its machine came up later. When that was stolen, the next `replace` "carried on", and the thief could still link.

**Cause.** The note of the interrupted run was trusted, however old.

**Fix.** A machine that replaces another records in the charter that it has run (`started`). The note is used only if its machine has never run, or
still answers. If no edge can say, the command makes new keys. With `--force` and a machine that has caught up it cannot tell which is meant, so it
refuses once, and says so.

**Test.** `second_replace_keeps_the_lost_keys`.

**Cost.** One more change of the charter for each replacement. Keys that were stolen before their machine ever linked are not noticed: delete
`unfinished-replace-N.json` first.
