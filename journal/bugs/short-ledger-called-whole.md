# `status` called a ledger whole while its phones waited for a seal

**How it showed.** An independent check lost a ledger's three disks. Its phones then heard "not safe" with no reason, and the first line of `status` said that every ledger was whole.

**Cause.** Keepers that have once known their past are not `destroyed`, only short of the published totals. They then fill no gap, so a phone that has let go of updates waits for a seal.
`status` had advice for that, but saw no trouble. The command line blamed every "not safe" on an edge that was cut off.

**Fix.** `status` names each short ledger in its first line and in its table, and fails if writes wait there. A sync's report has `short_ledger` if a keeper lacks what the device has let go of,
or the ledger is destroyed, and the command line says so.

**Test.** `status_and_the_phone_say_why_a_write_waits_for_a_seal`, which reaches that state with a backup. We did not replay the check's own history.

**Cost.** A byte in each receipt. The SDKs for other languages do not pass the reason on.

**A wrong guess.** That `status` should fail for any short ledger. After two lost disks one may stay short, and serve every write.
