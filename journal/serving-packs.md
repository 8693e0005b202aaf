# Serving packs to thousands of slow readers

**Partly overturned** by [network-threads.md](network-threads.md): the limit on unsent bytes now follows the link's speed.

**Overturns** the starting design's TLS for everything, for one route. All figures are ours, unless they are the review's.

## The problem

A return is 1.7 MB, and sending it over TLS was half of its CPU. On real links it also takes 1.4 to 14 s, so the busiest edge has about 1,400
downloads open. The review found that an edge held only 128 of them, because each was charged for 256 KB of TLS buffer, and that the kernel
held 400 MB for those. With send buffers cut to 512 KB, the edge served 81 returns a second of 200.

## With `sendfile`, with `write`, or over TLS

One edge, pinned to one core, served one pack of 1.7 MB on loopback: 600 downloads at 300 a second, each on a new connection, to readers with no
limit. This is the process's CPU for one download, with the kernel's work and any handshake. The variants ran in turn, three times, on a machine that was also building.

| | Unsent bytes allowed | µs |
|---|---|---|
| **Plain, `sendfile`** | **64 KB** | **569, 728, 861** |
| | 32 KB | 636, 644, 750 |
| | 128 KB | 581, 775, 883 |
| | 4 MB, the kernel's own limit | 917, 995, 1,099 |
| Plain, `pread` and `write` of 32 KB | 64 KB | 1,070, 1,504, 1,261 |
| The same, of 256 KB | 4 MB | 1,126, 1,006, 1,254 |
| TLS, writes of 32 KB | 64 KB | 1,558, 1,928, 1,874 |
| TLS, writes of 256 KB | 4 MB | 1,262, 1,389, 1,574 |

So devices try plain HTTP first. It costs 0.4 of TLS, and a pack is encrypted anyway, because caches must not read it. In a profile, 77% of the
plain download is inside `sendfile`, and 47% is loopback's receiving side, which a real network would not charge to the edge. Writing the headers was 4%,
and they now share a packet with the body.

Neither of the slower ways could be removed. TLS is for networks that block or rewrite plain HTTP. `write` is for a `Network` that has come between the edge
and its socket, as the lab's faults do: `sendfile` would go around them. The edge uses `sendfile` only if it gets its own socket back.

hyper cannot hand a file to the kernel, so plain HTTP has a small server of its own (`http/plain.rs`). It shares the choice of status and headers with
the TLS route. It is on the same port, which saves every firewall and cluster file a change, for one `peek` on each connection. We did not try kernel TLS,
which still encrypts each byte for each reader, or `mmap`, whose pages would count as the edge's resident memory.

## What the kernel holds

The same edge, with 4,000 downloads at 270 a second, each read at 1 to 10 Mbit/s. About 1,430 were open at once. One run each; the edge itself began at 19 MB.

| | Kernel, MB | Resident, MB | CPU, µs | p99 of wait over the link's time |
|---|---|---|---|---|
| Plain, no limit on unsent bytes | 1,145 | 25 | 497 | 1.00 |
| Plain, 128 KB | 181 | 25 | 925 | 1.00 |
| **Plain, 64 KB** | **102** | **25** | **893** | **1.01** |
| Plain, 32 KB | 112 | 28 | 1,296 | 2.44 |
| TLS, 64 KB, writes of 32 KB | 108 | 158 | 2,985 | 1.03 |

The limit is `TCP_NOTSENT_LOWAT`, set once on the listener. A send buffer also covers the bytes in flight, so a small one caps the speed at its size for each round trip.
This covers only those that the link has not accepted yet. Bytes in flight come on top: none on loopback, and about a round trip's worth on a real link.
The run with 32 KB fell behind, to 2,063 open downloads, and we did not find out whether the limit or the busy machine was the cause.

**A wrong guess.** We expected the limit to cost fast readers dearly, in wake-ups, and had designed a budget of large buffers for the first few dozen of them.
The first table shows the opposite, so it was never built. Slow readers do pay: 400 µs a download, for a gigabyte saved.

TLS now encrypts 32 KB at a time, not 256. That costs a large TLS reply about a quarter more CPU, but such replies are now the exception, and 1,400 buffers of 256 KB are 350 MB.

## Who gives way

A pack needs no token, so the limit of eight connections for each subject does not hold its readers. And the door closed every connection without a token after a second
in a crowd, which would have ended honest downloads whenever anyone opened 4,096 silent connections. We weighed these by reasoning:

| Option | |
|---|---|
| A request for a known pack counts as a token | One phone learns a name, and holds the whole port with `HEAD`s. |
| A least speed | Whatever it is, a real link is slower, and an attacker can read just faster. |
| Evict the slowest readers when the door is full | A flood of silent connections keeps it full, and so evicts honest readers. |
| **At most 2,048 writes may wait, and the longest wait is reset** | Half of the door is always free of readers, and nobody is cut off until then. |

A socket is ready again once it has sent a fixed amount, so the longest wait is the slowest reader, and no rate has to be measured. The rule lies under TLS, in `socket.rs`, so it covers
pages, streams and syncs too. The connection is reset, not closed, because the kernel keeps a closed socket's unsent bytes. A device goes on by range.

Replies in memory were a second way to keep others out: four tokens could hold all 128 MB with pages that they never read, and then no sync's body was accepted. Large replies now leave a quarter
of that free. Replies of up to 128 KB, which those that name a pack are as a rule, are not refused for lack of room among replies. And once half of either budget is taken, a reader that holds a reply and has taken nothing for 3 s is reset.

## What is left

- Someone who opens more than 2,048 downloads while an honest reader takes 64 KB pushes that reader out. It keeps what it has, and asks again.
- A few tokens that keep reading large replies can still have other large replies refused. Packs are not among those.
- If all 2,048 read over TLS, they hold about 350 MB with their sockets.
- A pack is written on the core's thread, and read on the network's. Both expect the page cache, so a disk that stalls them stalls the edge.
