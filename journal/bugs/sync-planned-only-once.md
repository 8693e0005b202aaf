# A sync missed a discard or a new role

**Who found it.** An independent check of phones.

**How it showed.** A write that was discarded during a sync was sent, and counted. Another stayed in the phone's counts for good. After a new role, a sync was current without the view that the role had gained.

**Cause.** A session fixed its uploads, downloads and checks when it planned them. Only a new subscription or new claims made it look again, and only at the downloads.

**Fix.** Each request leaves out what is discarded by then. A new role and a discard outdate the plan, checks included, and a verdict on an outdated check settles nothing.

**Tests.** The cases `discarded-write-is-sent-and-counted`, `discarded-write-shows-for-good` and `new-role-in-mid-sync-is-current-without-its-view`.

**Cost.** One or two more requests in such a sync.

**What is left.** A write whose request is already on its way when it is discarded may count, as one that an edge took earlier does.
