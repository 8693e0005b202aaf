# The follower forgot its last writes, and compared at a cut-off edge

**Found by** an independent check of the clients and connectors.

**How it showed.** A deleted row stayed, after a seal key was dropped in a split, or a spare with `--reset` took over from an unfinished first copy.

**Cause.** A void token was forgotten, and nothing took its place. A spare knew of another's work only by `current_as_of`, which a first copy has not yet set.

**Fix.** Each safe write is at two edges, so the follower passes a new token through all edges but one. A first try asked for tokens without a read, which stand for nothing. A follower holds a second advisory lock from settling the log until it is current, and a spare that sees that lock drops its `--reset`. A spare that is cut off for all of that time does not see it.

**Tests.** `follower-trusts-a-cut-off-edge-after-a-rotation`, `spare-with-reset-forgets-a-first-copy`.

**Cost.** After a dropped seal key or a change of subject, a follower does not start while two edges are away, unless it has `--reset`.
