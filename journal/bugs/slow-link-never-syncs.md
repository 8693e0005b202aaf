# On a slow link a phone's sync timed out for ever

**How it showed.** At 30 kbit/s the upload of 5,000 impressions never got its answer. With a round trip of 2.2 s no handshake ended. At 24 kbit/s a reply of 2 MB was cut off after ten minutes, each time.

**Cause.** Fixed timers, and retries that were no more patient than the first try. We went through all of them.

| Timer | Now |
|---|---|
| Silence, 2 s | It grows by half after each attempt that times out, up to 30 s, from sync to sync. A served attempt lowers it to four times its longest wait. |
| Grace for an upload, at 32 KB/s | At 2 KB/s, which is what edges demand. Any byte from the edge used to end it, even one of TLS's own. |
| Ten minutes for a request | Gone. A read that the sync has given up ends with the sync. |
| 16 KB/s for a pack outside TLS | Stays for a cache, since the edge is the next source. 2 KB/s for the edge's plain HTTP. |
| Patience, and the 2 s for a link that drops | Unchanged: both start again with any progress. |

A large upload also began again whenever the link dropped. After that the device now sends batches of about 32 KB. And a reply without downloads may now have 4 MiB, since 1 MiB had no room for the largest SQL file.

**Tests.** The cases `slow_upload_never_ends`, `long_round_trip_never_syncs`, `slow_download_never_ends`, `slow_return_takes_twice_its_time` and `largest_sql_file_stops_syncs`; `a_large_upload_ends_on_a_link_that_drops`.

**Cost.** An edge that falls silent in mid-request is left after 2 s plus a second for each 2 KB sent. Three silent edges in a row take 9.5 s to pass, not 6.
