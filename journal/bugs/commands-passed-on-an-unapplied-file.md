# Commands passed on a SQL file that was never applied

**Who found it.** An independent check of the operator's tools.

**How it showed.** Beside an empty edge that ran with a draft, any command gave the draft's grants to every edge. In a cluster with only its first file, edges instead dropped all that a command gave them, and answered 200.

**Cause.** A command merged the files of every answer, unchecked, and posted the union. An edge that could not admit those dropped the whole charter, but answered as if it had stored it. That answer also counted as a vote.

**Fix.** Only `apply` passes files on: other commands take none from an answer. An edge refuses an amendment that it does not store.

**Wrong guesses.** To refuse any charter with two first versions would keep a wiped edge from catching up in a cluster that the bug has already reached.

**Tests.** `command-spreads-a-file-that-was-never-applied`, `edge-with-an-unapplied-file-voids-every-command`, and `an_amendment_with_a_file_that_was_never_applied_is_refused_and_not_answered_as_stored`.

**Cost.** One new refusal. A command of `2c0f1acd` can still spread such a file.
