# A backup restored to lower counts, or to half a write

**Who found it.** An independent check of the operator's tools.

**How it showed.** A backup of a short ledger restored a count of 100 as 5. A backup under load, or a resumed one, restored campaigns without the counts that were written with them.

**Cause.** A restore keeps only what keepers have counted, and `backup` did not ask whether that was all that edges showed. And tables are the merge of all snapshots, while each ledger comes from one, which may be earlier.

**Fix.** `backup` refuses a ledger that stays short for three seconds. A restore makes each batch again from the adds in the logged edits, and marks keep it from counting twice. That also mends backups of `2c0f1acd`.

**Wrong guesses.** To make the batches again looked like the whole cure. But a log is bounded, and an edit that comes as part of a state has no adds. So `backup` checks that each edit which only some snapshots have is in some log. To check always would refuse every backup during a bulk import, so it checks only if a write with both edits and adds has spread meanwhile, or if it has resumed. To take only the earliest snapshot's tables would leave the other half: adds without their edits.

**Tests.** `backup-of-a-short-ledger-drops-its-counts`, `backup-under-load-holds-half-a-write`, `resumed-backup-holds-half-a-write`, and `a_resumed_backup_is_refused_if_the_logs_do_not_reach_back_to_its_first_snapshot`.

**Cost.** Two new refusals, which `--anyway` overrides. The check copies and reads each snapshot once more.
