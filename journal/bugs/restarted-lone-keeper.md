# A lone keeper that restarted took "current" from its side

**Who found it.** An independent check of the watermarks, with six real edges.

**How it showed.** A keeper whose mates were out of reach restarted with its disk. No edge on its side was current for 6 to 15 s, though every count was right.

**Cause.** Carriers owe such a keeper's batches to its mates, whose silence excuses that. A restart makes them forget the keeper's confirmations, so they owed the batches to it again.
They dated that debt from when it had first answered, in its earlier run, so it was late at once. And they asked about each batch only at its next turn, up to 9.6 s later.

**Fix.** A peer answers only since its present run was heard, and it is asked about those batches at once (`ledger/replication/undelivered.rs`).

**Test.** `restarted-lone-keeper-takes-current-from-its-side`.

**Cost.** One question for each such batch, at each restart of its keeper.
