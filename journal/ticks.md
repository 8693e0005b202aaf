# Ticks

**Partly overturned** by [a-batch-among-many.md](a-batch-among-many.md): the length of a tick among many edges.

**Partly overturns** [redo-log.md](redo-log.md), which chose the short wait.

## The problem

A return's profile is flat, and much of it is waking with cold caches. A phone on a real link waits seconds for its bytes, so a median of 25 ms on loopback buys it nothing.

## The design

| Question | Choice |
|---|---|
| When to tick? | While eight different subjects have made a new connection within a second. A count of syncs would slow one device that syncs in a loop, and a proxy with open connections has no handshakes to share. |
| Who waits? | Only devices. A prototype stopped the one network thread for everybody, so a server's safe write would have taken three ticks. Turning ticks off while servers are active would let ten reads a second undo the gain. So a resting thread waits on a second poll set, which has the servers' sockets. |
| Links? | A thread of their own, since a packet does not say whether a server waits for it until it is read. A copy that only a device waits for does not wake the core. |
| When does a thread rest? | Once a look at its sockets has found nothing, for 10 ms. So a full thread never rests. |
| One beat for sockets and core? | At first (`f0047e0d`): 25 ms, and the thread told the core when it had served every socket. But a rest adds to three steps of a return, and what costs CPU is the commit and its packets. Two timers are less code, and give ticks of 40 ms for about the same wait. |
| Admission control? | Only the last 20 ms of a wait for the tick count as delay, as much as the pace could add before. Otherwise every sync would miss the strict target of 35 ms. |
| A whole pack in one `sendfile`? | Only while nearly all recent downloads were fast. For every link, slow ones would hold the whole budget of 32 MB. |

## What each change gains

Syncs per CPU-second, with witnesses on disk, and every answer right. **Each figure is one run of 12 to 24 s,** and like runs differ by a tenth. Compare only within a row.

| Change | Load | Without | With |
|---|---|---|---|
| Ticks of 25 ms, one connection and a thread for links | Three edges at 400 a second, on a crowded machine | 328 | 393 |
| One `sendfile` on top (being profiled) | The same | 393 | 413 |
| Ticks of 25 ms alone (being profiled) | `storm.toml` at 1,600 a second | 478 | 491; 514 with 35 ms, unprofiled |
| | At 110 | 171 | 176 |
| | `steady.toml` | 419 | 500 |
| 40 ms for 25, with two timers | `storm.toml` at 1,300 | 641 | 647 |
| | At 110 | 216 | 232 |
| | `steady.toml` | 656 | 701 |
| mimalloc with huge pages. **Not kept** | `mobile.toml` | 284, in 242 MB | 319, in 275 MB |
| | `storm.toml` at 1,300, once the core allocated less | 673, in 160 MB | 710, in 188 MB |
| mimalloc without them, purging after 25 ms. **Not kept** | `storm.toml` at 1,300 | 647, 673, 716 | 684, 684, 628 |
| | `mobile.toml` | 331, in 245 MB | 342, in 264 MB |

With the core's changes of the same day, that is 1.5 times `c662031f`: 647, 673 and 716 against 451, 447 and 435. The target was 2.1.
`mobile.toml` took 245 MB against 238, and a fourth return 1.271 MB against 1.264, in one run each. Its waits were level. Resident memory was 1 to 7 MB higher in most loads, which we have not traced.

A server's safe add on an open connection took 14.5 and 7.5 ms at the median while twelve subjects kept connecting to each of three edges, and 13.4 and 16.5 ms without them, on a crowded machine.

In `one-big-edge.toml`, an edge with two cores and mimalloc took 2,000 returns a second and refused none. Its p99 was 409 ms, and 167 in the second five seconds. Without mimalloc and before the core's changes, 1,800 overloaded it.
We have not run today's build there, or eight cores.

**Wrong guesses.** We expected 11 to 30% from ticks alone, as in the prototype. At 300 returns a second an edge has few wakings left to save, and at 22 it still commits in nearly every tick.
And mimalloc's first gain came from huge pages, and from allocations that the core no longer makes.

## Tokens

[The table of verified signatures](network-threads.md) already spares a token its second check, for the last 115,000 to 230,000 tokens at an edge, while expiry, revocation and keys are judged at each request.
No load shows that, since a light phone has a new token for each attempt. A first check is 3.5% of a return.

| Not built | Why |
|---|---|
| A ticket under a key of the cluster | It helps only a token that comes again, and a stolen edge could forge any. |
| Tables of multiples of the token key | About 2%, by estimate, for a signature check of our own making. |

## What stands in the way

`perf` of five edges at 1,600 returns a second, with ticks of 25 ms and before the core's changes, without LTO. A return took 2,000 µs.

| | µs | The least, with a new TLS connection for each return |
|---|---|---|
| `sendfile`: 415 pages, and loopback's receiving side | 210 | The same, unless packs shrink |
| The handshake | 220 | 110: the curves 75, and its packet 35 |
| The token | 70 | 70 for a new one |
| Reading the request, and encrypting and writing the reply with its pack's tail | 90 | 70 |
| hyper, limits, timers, tasks and `malloc` | 210 | Near 0 |
| Accepting, closing and waiting | 80 | 60 |
| Links | 130 | 40, to encrypt and copy 10 KB twice |
| **The network** | **1,010** | **560** |
| The core's thread | 990 | |

The last column counts the kernel's and the ciphers' time in that profile. So the network is within twice its limit, and 1,000 returns per CPU-second needs both a hand-made path without hyper and rustls's buffers, and a core of under 400 µs.
hyper's own part is about 2%, so we left it. At 110 returns a second the core is 64%, of which commits are 15 points and making packs 13.

The slowest 1% are set by a load's first five seconds: 307 ms, against 173 afterwards. We take that to be the first packs, which are made on the core's thread.

## Overload

`deep-overload-finishes-no-sync` failed once with ticks of 25 ms, on cores that builds shared: no sync finished for 25 s. Its load stalls so without ticks too. On a quiet machine the longest time with under 15 syncs finished was:

| | Four runs, s |
|---|---|
| No ticks | 10, 20, 25, 30 |
| 25 ms, one beat | 0, 5, 0, 10 |
| 40 ms, two timers | 5, 0, 5, 0 |

During a stall phones are told that their lists are not current. The cause is not mended.
