# A sync without its download

Follows [commits.md](commits.md) and [counting-less.md](counting-less.md). All figures are ours, from a 32-core virtual machine with a load of 35 to 190
and no hardware counters. So they are CPU time, about half as much again as on a quiet machine, and the waits mean little. Shares of a profile were steadier than totals.

## The problem

With the download in packs, the rest is the bill. We wanted 0.8 ms a return where a review had found 1.5, and 1.5 times the small syncs. **The changes here
come to about a quarter more small syncs, and reach neither target.**

`perf record` of five edges at 500 syncs a second, before packs and before these changes. The returns bring 5,000 impressions each, and get a reply of 24 KB.
The small syncs are those of `steady.toml`.

| Share of all edges' CPU, % | Returns | Small syncs |
|---|---|---|
| Commits: writing SQLite's log, syncing it, and checkpoints | 14 | 12 |
| Storing and erasing batches in SQLite | 5 | 4 |
| Raising the tree and the views | 12 | 3 |
| Decoding, counting and folding on three keepers, and other messages | 20 | 9 |
| Choosing the reply | 4 | 9 |
| The handshake | 10 | 15 |
| The token | 3 | 4 |
| HTTP, with writing the reply | 7 | 13 |
| Accepting and closing | 4 | 7 |
| Links | 6 | 6 |
| `epoll_wait` and timers | 6 | 7 |
| `malloc` and `free`, which are part of the rows above | 9 | 9 |

The profile is flat. No function has more than 3.4%, and no place that allocates more than 0.4%. Much of it looks like cold caches: parsing a `ClientHello` takes 14 µs.
What does add up is the cost of a *turn*: a commit, a packet to each peer, and a wake-up there. At 100 syncs a second an edge, turns 20 ms apart hold two
syncs each, and we put those costs at 28% of a small sync.

## What we did

**Turns are 40 ms apart under load,** not 20 (`driver/pace.rs`). Sixteen waiting requests end the pause, where it took 24, so the gap still shrinks near the top rate.
Three edges, 200 small syncs a second, alternately:

| | Syncs per CPU-second | Median wait, ms |
|---|---|---|
| Before | 456, 545, 502 | 49, 65, 55 |
| The three small changes below, turns 20 ms apart | 548, 513, 480 | 79, 65, 63 |
| The same, 40 ms apart | 624, 626, 633 | 94, 81, 92 |

*The price is latency.* A sync at its home waits for at most three turns, and a roamer's for five, so the slowest may take 100 ms longer. By that count a gap of 50 ms
would use up all of the 250 ms. A server's write is not paced, and a lone sync still is not.

**Three small changes,** which the runs above cannot tell from noise. Their shares are from the profile.
- *No goodbye to a client that has gone* (`socket.rs`). TLS wrote its `close_notify` to a closed socket, and got a reset for it: 3.0% of a small sync, and 1.7% of a return.
- *One write for each peer and turn.* A link's buffer held 16 KB, so two batches took three writes: about 1% of a return.
- *Two HTTP layers became one.* Each is cloned and boxed for every request: under 1%.

**An edge listens for clients only once it has read its disk.** It binds first, so that a taken port still fails before anything is opened. It listens for other edges
at once: they have nowhere else to go, and one that is refused backs off for up to 0.5 s. We have not measured the wait after a restart again.

**A write's updates get their dots in the order of their keys** (`flow/inputs/edit.rs`). The feed takes new rows in the order of their dots, and with 10,000 caps in a client's order
each lookup was a string of cache misses. Merging and publishing 8,800 caps, in ms of CPU, five times each and alternately:

| | Merging | Publishing | Median of their ratio |
|---|---|---|---|
| In the client's order | 110, 100, 97, 70, 129 | 139, 119, 124, 75, 129 | 1.19 |
| In the order of the keys | 106, 103, 99, 132, 43 | 81, 99, 85, 113, 38 | 0.86 |

Merging does about the same work in both, so it serves as the ruler: publishing is a quarter cheaper, and the whole about a seventh. It needs rows that were inserted in about the order of their keys.
One profile of real edges, on the loaded machine, did not show the gain. **A bulk edit still holds each edge for one turn.**

## What did not pay

| Option | Result | |
|---|---|---|
| Huge pages for the heap, by `glibc.malloc.hugetlb=1` | 386 returns per CPU-second, against 359 and 349 | Not kept: one run, and see the next row |
| Huge pages by `MADV_COLLAPSE`, on two of five edges halfway through a run | Their CPU went from 0.58 of the other three's to 0.68 and 0.73 | Not built. The first collapse also took 0.3 s an edge |
| mimalloc 3, preloaded | The allocator's share fell from 9% to 6%. 357 returns per CPU-second, in 182 MB against 127 | Not kept, as before |
| A plain log for batches | SQLite is 19% of a return, and 5 of those are the sync that a log needs too | Not built. It is the largest gain left, perhaps a tenth. Backups, the witness and a full disk would all have to know of a second file |
| Ed25519 certificates | Signing is 2.5% of a small sync | Not tried: the console's browsers do not take them |

Session tickets were off already ([tls.md](tls.md)), and acknowledgements already share a message.

**Wrong guesses.** We expected a few large copies for each batch. All of `memmove` is under 2% of a return. And we believed in huge pages for three runs, because we measured against
the time in elliptic curves, as a ruler that noise would stretch alike. By that they gained 10 to 17%. But an edge that is short of CPU takes larger groups, which moves the same ratio. Only
edges side by side in one run showed no gain.
