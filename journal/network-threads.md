# What the network's threads do for a return

They took 46% of an edge's CPU in `storm.toml`. All figures are ours, from a machine that was crowded with builds.

## Counting first

| For each return, with the load tool behind | `sendfile` | `recvfrom` | `epoll_wait` | `epoll_ctl` | `writev` | `accept4` | `close` | `setsockopt` | Context switches |
|---|---|---|---|---|---|---|---|---|---|
| `359c24dc` | 28.7 | 17.4 | 9.0 | 4.7 | 3.8 | 3.3 | 2.9 | 2.2 | 8.4 |

All the cryptography together was a ninth of the thread, and `sendfile` alone over a fifth.
