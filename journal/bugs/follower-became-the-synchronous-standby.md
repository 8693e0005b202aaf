# A follower stopped every commit of the primary

**Found by** an independent check of the connectors.

**How it showed.** With `synchronous_standby_names = '*'`, the first standby stopped, and PostgreSQL chose the follower's stream in its place. No commit ended from then on.

**Cause.** Any stream whose latest report has a flush position may be chosen. The follower's own marker then waited for the follower.

**Fix.** Only a flush position moves a slot, so one must be reported. But the slot never moves back, while the choice goes by the latest report alone. So each such report is followed, in the same write, by one with no flush position.
The position is that of a marker whose commit the real standbys have confirmed, so it vouches for nothing new.

| Option | Why not |
|---|---|
| Refuse a setting that matches the stream's name | `*` matches every name, and the setting can change while the follower waits in a commit. |
| Never report a position, and change slots every minute | Needs two slots, and each new one waits for open transactions. |
| Poll the slot through SQL | Each call decodes again from the slot's restart point. |

`pgwire-replication` can only raise its position, so it had to go. The connection is now made of `postgres-protocol`'s messages, with the settings and TLS of the ordinary ones.
That also cured three lesser bugs. The library checked the host's name under `verify-ca`, did not normalise a password for SCRAM, and ignored `channel_binding`.
Two more were beside them: a follower that hung before its stream began held its slot for good, and a marker outside ASCII came back in the database's encoding.

**Tests.** The cases `follower-stops-all-commits-of-the-primary`, `follower-never-starts-with-verify-ca`, `follower-refused-for-a-password-that-psql-takes`, `hung-follower-holds-the-wal` and `follower-hangs-on-a-name-outside-ascii`,
and `the_slot_moves_on_though_the_stream_has_no_position_by_which_it_could_be_a_standby`.

**Cost.** About 350 lines of our own in place of a library. Once in 10 s, the stream is a candidate for as long as PostgreSQL takes between the two reports.
By our reading, a real standby's reply in just that moment releases its commits only with the next reply, which any later commit brings.

**An independent check of the fix** showed that the report did vouch for something: that a commit was applied (`follower-releases-commits-that-no-standby-has-applied`). It now has no such position.
