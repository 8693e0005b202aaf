# The follower split a transaction within its limits

**Found by** an independent check of the clients and connectors.

**How it showed.** A reader saw part of 4,000 wide rows, and of 4,000 changed keys.

**Cause.** A write ended at 5,000 operations or 2 MB of JSON. A changed key is two operations, and JSON repeats each column's name.

**Fix.** A round is one write up to 10,000 operations and 15 MB, and leaves nulls out. A larger one goes in parts of the old size. Still open: 2 MB of rows can exceed an edge's 16 MB as JSON, as with a hundred small columns of long names. That needs a tighter form of write.

**Tests.** `follower-shows-half-a-transaction`, `follower-shows-half-an-update-of-keys`.

**Cost.** The follower holds up to 15 MB of JSON in place of 2 MB.
