# A repeated replace later evicted the new machine

**Who found it.** An independent check of the operator's tools.

**How it showed.** `replace` ran twice while the other edge was in doubt. The machine joined with the first run's keys, and the next command spread the second run's tenure, which stopped it.

**Cause.** An edge that is catching up refuses an offered charter. The command took that for silence, and so made new keys.

**Fix.** It reads the charter of each edge that took no offer, and keeps the keys unless one says that they have run, or none answers.

**Rejected.** To keep an untaken tenure out of the folder: the new machine may have only that `cluster.toml` to show.

**Tests.** `repeated-replace-later-evicts-the-new-machine`.

**Cost.** One more request to each such edge. If all that answer have forgotten that the machine ran, its keys are used again, as for a machine with a wiped disk. A run that does make new keys says so, and they still end the earlier ones.
