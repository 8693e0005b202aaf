# What the network's threads do for a return

**Partly overturned** by [what-a-connection-costs.md](what-a-connection-costs.md): fewer sleeps gain little, and a pack now uses its sync's connection.

They took 46% of an edge's CPU in `storm.toml`. All figures are ours, from a machine that was crowded with builds.

## Counting first

| For each return, with the load tool behind | `sendfile` | `recvfrom` | `epoll_wait` | `epoll_ctl` | `writev` | `accept4` | `close` | `setsockopt` | Context switches |
|---|---|---|---|---|---|---|---|---|---|
| `359c24dc` | 28.7 | 17.4 | 9.0 | 4.7 | 3.8 | 3.3 | 2.9 | 2.2 | 8.4 |

All the cryptography together was a ninth of the thread, and `sendfile` alone over a fifth.

## How it was measured

Runs one after another differed by more than any change. So each edge of one cluster ran another variant, with equal shares of the load,
and we read each thread's CPU time. An edge's place in the cluster still moves its figure by up to 8%, so the later comparisons swapped places.
The goal was to halve these threads' time. **It fell by about a fifth.**

| Change | The network threads' CPU for a sync | |
|---|---|---|
| The next three together, with inherited options | 2,027 → 1,603 µs; 2,000 → 1,655; with the tool seconds behind, 1,759 → 1,515 and 2,576 → 2,558 (the new side was being profiled) | Kept |
| Bursts that follow the link | 9% less, one run. 11.8 → 5.9 calls of `sendfile` | Kept |
| `TCP_DEFER_ACCEPT` | 6% less, one run. 9.1 → 7.9 context switches | Kept |
| Reading 32 KB at a time under TLS | 2% less, one run, which is noise. 15.7 → 9.6 reads | Kept |
| A table of verified signatures | Nothing in a storm, where each token comes once. 6% less (5%, 5%, 7%) where phones sync every 4 s, without swapping places | Kept: at most 4.5 MB |
| A sync skips the router | 2.5% and 3.1% less | Kept |
| CUBIC in place of this machine's BBR | 4% less, one run | Not kept: the system's choice decides a phone's speed on a lossy link |
| mimalloc without huge pages | 0.5% and 0.8% less, and 5% and 7% of the core's thread. Peak memory 13 and 11 MB more | Not kept: `mobile.toml` is over its memory target |
| mimalloc with huge pages; glibc with them | As without, in 20 to 30 MB more; nothing | Not kept |
| `lto = "fat"` and one codegen unit | 3.6% and 4.1% less, and 6% of the core's thread. The build took 20 minutes against 11, side by side | Not the default: see `Cargo.toml` |

## Bursts

With a fixed limit of 64 KB unsent, each wake-up made one `sendfile` that fell short and one that failed, and both looked up pages that they
then dropped. Now the edge names the amount, and asks `poll` whether there is room. The amount is what the link has carried in 50 ms, from 32 KB to 2 MB.
The first 192 KB do not count, since buffers take them at once from any reader. Bursts above 64 KB share 32 MB.

| `mobile.toml` at 40 returns a second an edge, one run | Queued in sockets, MB | CPU, µs |
|---|---|---|
| The fixed limit | 15.5 | 2,454 |
| Bursts of at least 64 KB | 17.0 | 2,578 |
| **At least 32 KB** | **12.3** | **2,658** |

So slow links pay up to 8% more CPU for a fifth less memory. At that workload's own rate, for 30 s, the busiest edge took 240 MB, of which 97 were in 1,768 sockets.
The target is 200. Halving the limit itself made that 85 MB, with the same waits. We left it, since 16 KB then has to last a real link until the thread wakes.

## More threads

| | |
|---|---|
| One runtime with three threads, at 70 small syncs a second | 5.1 context switches a sync against 3.0, and 9% more CPU, over three runs |
| **A runtime for each thread, used once those before it have 64 connections** | A quiet edge uses one |

At 1,500 returns a second on one edge, with four cores for all three edges, one network thread gave a median wait of 916 ms and 2,680 retries. Three gave 147 ms and 17, at 529 returns per
CPU-second against 543. That is one run each, and the load tool was at its limit. In a later run the network threads took 1.3 cores and the core's thread 0.42, nearly all of it counting.
So 3,000 a second should need 3.5 cores. We could not run that.

## Streams

Each listener sent the core a wait for each write, and got its own read token and JSON. Listeners at one cursor, of one role, now share those. Only small steps are shared:
for a snapshot or an error each looks for itself. One edge on four cores, with 1,000 listeners and a writer that tries 100 rows a second for 8 s. Every listener got every row, in order.

| | Writes a second | Lag p50, p99, ms | CPU, s |
|---|---|---|---|
| One network thread | 40 | 35, 60 | 14.0 |
| Three | 100 | 7, 26 | 24.5 |
| **Three, with shared waits** | **100; 100** | **4, 8; 4, 10** | **11.3; 12.8** |

## What is left, and a wrong guess

| Share of the network's thread at 100 returns a second | |
|---|---|
| `sendfile`, about half of it TCP's transmission and loopback's receiving side | 22% |
| The handshake; the token | 19%; 6% |
| HTTP, decoding the request, and writing the reply | 12% |
| Sleeping and waking | 11% |
| Accepting and closing | 9% |
| Links; reading sockets | 5%; 3% |

We expected the time to be in layers and in `malloc`, which shows as 12%. Removing either gained far less than its share. A return costs these threads about 1,300 µs at 100 a second and 570 at 1,500, so
we take most of it to be cold caches after each sleep, whose misses only move to the next code that touches the memory. The machine had no counters to show that.
What would help is fewer sleeps. Polling the network every few milliseconds would add that to each of a return's six steps. Sending the pack on the sync's own
TCP connection, after TLS has ended, would save a connection and a phone's round trip, and needs a new transport on devices. Neither was built.
