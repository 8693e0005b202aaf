# A restore gave the export back to the old destination

**Who found it.** An independent check of the operator's tools.

**How it showed.** The old exporter drained a new write after a restore. The present destination then went on without it, and without a word.

**Cause.** The restored disks named the old destination. The present one's higher generation then passed for a fresh take-over.

**Fix.** An edge notes in which restore it last dropped something. Only a generation above that restore's number displaces the destination then, and only a take-over since the restore gets one.

**Wrong guesses.** Exporters could raise their own generation after a restore, but a new generation gives up the check for lost commits.

**Tests.** `restore-gives-the-export-back-to-the-old-destination`.

**Cost.** One record on a restored edge. The old exporter is still served if it comes first: it then has those writes, and the other is refused.
