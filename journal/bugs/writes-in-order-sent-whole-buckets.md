# Writes in order sent totals that had not changed

An independent check of the edges found it, in [the fix for writes in order](writes-overtook-their-tokens.md). Beside 100,000 keys, 100 adds to 100 keys, each followed by an insert, cost six edges 344 MB in 10 s.
Each such edit goes with a comparison of totals, which sent every total in each of the 128 buckets that differed.

Each node now remembers its last 4,096 rises. For such an answer it undoes them, newest first, until a bucket's digest is the asker's, and sends only what it undid. No message changed.
`writes-in-order-send-totals-that-have-not-changed` is the test, and cost 9.7 MB in each of three runs. To send only the token's cells would not have done: a token lists at most 64.

- **Cost:** up to 200 KB of memory for each node that an edge holds.
- **Left:** an asker that is further behind, or ahead in a bucket, is still sent the whole bucket. So in a storm of adds, writes in order still pause for up to a second.
