# A device's outbox, and its one number a key

## The problem

A device must keep each update until its ledger has folded it, send any part again in order, and stop at a cap while offline. A
write should cost little more than one commit. Pinecrest allows ten million impressions between syncs, so nothing may
grow in memory with their number.

## One number a key

A write adds to the key's number. A download raises it to the edge's bound. This is the starting design's rule, and so are the counts
against the others: clearing "since the last sync" went backward in 8,656 of 10,000 histories, and adding pending writes
overcounted in 5,481.

We store the number after each write, in the same commit. Rebuilding it from the outbox at launch cannot work: folded updates
are gone, and a coarse bound does not show them. In our test a phone hears 75, writes 10, and syncs. The true count is 90 and
the bound is still 75. After a restart it must still say 85.

The number is a lower bound, so a phone can still run past a cap that others helped to fill. That is the promise.

## The outbox

We weighed three shapes, by reasoning; only the last was built.

- *All in memory, with a log on disk.* Ten million updates would take hundreds of megabytes.
- *A row for each write.* Finding the update at a sequence number needs a range scan, and every row repeats its key and checksum.
- *Pages of 64 updates, each with the running hash at its start.* A write rewrites one page of about 500 bytes. Any place in the sequence,
  and its hash, is one lookup away. Folding deletes whole pages.

Ours, from `cargo run --release -p driftwood --example write_cost`, three runs on a busy machine, with no view held: one write takes 1.11 to
1.16 times a bare commit. 5,000 in one call took 13, 14 and 278 ms; we did not look into the outlier.

A sync sends from the *safe* mark. If a keeper's receipt shows less than that, two disks have failed in turn, and the device sends
again from its *folded* mark, once in that sync. A piece that is safe does not move the mark while an earlier one is not.

## Limits

The device refuses a write that would pass the SQL file's limits. Two cases were not obvious.

- Resetting the allowance when the outbox is empty fails for a device that writes during every sync: it is never empty. So each sync
  starts a period, and forgives the earlier ones once an edge has taken them. It does not wait for "safe", or a cut-off edge would stop the writes.
- A resend can span many syncs, and so pass the limits that an edge checks on each batch. The device cuts batches to the limits too.

## Writers

A mark is for good, so a device takes a fresh writer only at a write, and only if its disk was not vouched for, it moved home, or it found a fork. A thousand launches add none.

Our first rule for moving home was three syncs in a row away from it. A phone that roams at random would then take a writer every three
syncs. Now the three edges must all keep one other ledger. A device also leaves a ledger that has folded nothing for ten minutes. Neither number is tuned.

An edge derives the writer from the token's subject. Under another subject, a resend would count again. So a folder belongs to one subject, and a token for another is refused.

## Silence

A sync tries another edge after 2 s of silence. But a large upload sits in the socket's buffer long after it was "sent", and on a slow link every
attempt would time out. So the wait grows by a second for each 32 KB that is unanswered: 0.4 s for a typical return. On a slow link [that was too little](bugs/slow-link-never-syncs.md).
