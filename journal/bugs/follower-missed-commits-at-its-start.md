# A follower missed commits at its start

**Found by** an independent check of the connectors.

**How it showed.** With a synchronous standby 50 ms away, a follower that started under writes lacked a few rows for good, and said that it was current.

**Cause.** PostgreSQL logs a commit, waits for the standby, and only then shows it. A commit could be logged before the slot's start, and so not be streamed, and yet not show in the first snapshot.

**Fix.** Once the stream has started, the follower notes the transactions that are open. When one of them ends without having been streamed, every table is compared whole, in the first snapshot that shows it. So `current_as_of` is true throughout.

**Wrong guesses.** A snapshot does not list every open transaction, but only those older than the newest that has ended. So the follower first commits one of its own.
To hold `current_as_of` back until all have ended would let any long transaction raise the alert on the lag.

**Tests.** The case `follower-misses-commits-at-its-start`, and `a_commit_that_is_logged_before_the_stream_starts_and_shows_only_later_is_followed`, which holds a commit in that gap.

**Cost.** A start waits up to a second for those transactions. Each that lasts longer may cost one more comparison.
