# A transfer that was slower than a timer began again from nothing, for ever

**How it showed.** Over 12 Mbit/s a wiped edge never got 9 MB of tables, and a write of 6 MB never spread. Nor did a wiped edge catch up if its mate took over 3.2 s to build the answer, or if its own disk was slow.

**Cause.** Timers measured how long something took, and their repeats lengthened the queue that had made it late. We went through each timer between edges:

| Timer | Was | Is |
|---|---|---|
| A piece of a long message | 1 MB, asked for again each 0.5 s; all was dropped after 3.2 s, and nothing over 2 GiB was taken | 32 KB, sent again only if a probe shows a gap; kept through a minute of silence; any length |
| A question of catching up | Forgotten after 3.2 s | No longer repeated then, but its answer counts |
| A batch, a request for edits, a question | Lost after 1 s | Not while it is queued on a link that moves |
| Totals and answers that wait for batches to be safe | Dropped after 1 s, so behind a slow mate hardly any left | They wait |
| A report's acknowledgement; a mate's unfolded batches | Due 1.6 s, and 5 s, after the start | Counted from the last progress |

**Fix.** Besides that, each message acknowledges the bytes of the other direction, and bulk goes only while a window has room (`links/window.rs`). The window follows the link's rate, so hellos wait about half a second.
A whole state is no longer also written as one record, which SQLite limits to 1 GB.

**Tests.** The cases `a_wiped_edge_catches_up_over_a_link_of_12_megabits`, `a_bulk_write_crosses_a_link_of_12_megabits`, `…_on_a_state_that_takes_long_to_encode` and `…_on_a_slow_disk`. The simulator's links now have a bandwidth, and its disks a delay:
each scripted history of `sim/tests/slow.rs` failed before, and `--slow-links` plays random ones. No test sends 2 GiB; one only checks that such a message is begun.

**Cost.** About 8 bytes in each message, and one small answer for each 32 KB. A link that was idle starts at 128 KB a round trip. An unfinished message is held for a minute, not 3 s.

**Wrong guess.** Smaller pieces and a window seemed enough. Random histories at 24 kbit/s showed that questions about batches, repeated each second, could fill a link by themselves. At that rate 500 histories now agree, the slowest after 58 s.

**Later.** On the slow disk the edge got there, but only in 80 to 104 s. That [had causes of its own](slow-disk.md).
