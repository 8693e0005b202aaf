# Groups of connections

**Partly overturns** [what-a-connection-costs.md](what-a-connection-costs.md), which left the handshake as the floor's.

## The problem

The devices' thread is half of a return, and its profile is flat. It makes only about 20 system calls for one. But it costs twice as much at 100 returns a second as at 1,500, and the target's edges take 110 to 220.
The same code, timed in a loop and after 5 ms of sleep, on a crowded machine:

| µs | In a loop | After a sleep |
|---|---|---|
| Signing with P-256 | 13 | 61 |
| A key for X25519; the agreement | 6; 19 | 23; 40 |
| Checking a token's signature, with aws-lc | 28 | 48 |
| The same with ed25519-dalek and a prepared key | 28 | 46 |
| The same with tables of multiples of both points | 27 | 35 |

So there is no faster library, and **the cost is in being the first after a sleep.** With rests of 10 ms, most handshakes were.

## The options

A longer rest adds to three steps of each return. But a sync waits for the core's tick anyway, and it may as well wait in the kernel's backlog, before its handshake.
So the listener is left alone until 20 ms before each tick, and then emptied. The handshakes follow one another, and their requests arrive in time for that tick.

The method is that of [huge-pages.md](huge-pages.md): 133 returns a second an edge, and three runs in which the variants changed places.

| The devices' thread, µs a return | | |
|---|---|---|
| Rests of 10 ms | 848, 834, 758 | |
| **Groups** | **696, 699, 633** | **17% less** |
| Groups, with rests of 14 ms; of 20 | 1.00; 0.98 of that | Not kept |

| Question | Choice |
|---|---|
| A quiet edge? | A group that would seldom have two is not worth its rests. So eight devices must have connected within four ticks. |
| A very busy one? | A group comes in as soon as about 24 should have gathered. A core that has no time to wait for ticks has no groups. |
| A core that is stuck? | Its ticks are taken to go on. |
| A server's new connection? | It cannot be told from a device's, and waits up to a tick and a quarter. Its later requests wait for nothing, as before. |

## The wait

At first the slowest syncs waited longer, since some requests just missed their tick. Either the thread was resting, or a server's write had brought the ticks forward after the group's time was set.
These are whole runs of `steady.toml`, cut to 90 syncs a second on each of three edges that shared a core. Two runs that stalled, one without groups and one in the third row, are left out: 333 and 451.

| | p50, ms | p99, ms |
|---|---|---|
| No groups | 91, 94 | 149, 179 |
| Groups | 95, 97 | 163, 167 |
| With a last look 4 ms before each tick | 98 | 167 |
| With a group that follows an early tick | 93, 96, 98 | 166, 168, 174 |
| **With both** | **91, 94, 94, 94, 95** | **147, 152, 152, 162, 172** |

## The gain together

With [huge pages](huge-pages.md), against the code before both, in whole runs that took turns on a crowded machine. They had no LTO, and came before the two cures above.

| Syncs per CPU-second | Before | After |
|---|---|---|
| `storm.toml`, three edges, 400 a second | 438, 466 | 550, 496 |
| `steady.toml`, three edges, 310 a second | 662, 601 | 714, 667 |

Side by side in one cluster, where the machine's noise is shared, an edge took 0.83, 0.92 and 0.84 of the time.

## What stands in the way

| Share of the devices' thread, with groups | % | |
|---|---|---|
| `sendfile` | 18 | 450 pages, each taken and given back. Small folios, CUBIC and a send buffer of 4 MB were all within 10% in a program that did nothing else |
| The rest of the kernel | 21 | Three writes, the close and four or five wakings for each tick |
| Curves and ciphers | 21 | Near their cost in a loop |
| tokio, rustls, hyper, our own code, and copies | 34 | No function has 1%, but for copying. The request is copied six times, for a few µs |
| `malloc` | 6 | 246 calls for 170 KB. No caller makes ten |

- **The 32 MB for large bursts** are used up at about 450 returns a second, since a tick's packs all leave together. The rest then go in small bursts. At a quarter of both figures, a return took 3.6 and 3.9 calls of `sendfile`, and 1.9 and 2.0 with twice the room.
  Its CPU could not be told from the noise, so the bound on what slow readers hold was left as it is.
- **Fat LTO with one codegen unit** gave 730, 777 and 786 returns per CPU-second against 685, 777 and 735, on five edges of a quiet machine. The build took 720 s against 236. Not taken.
- **Profile-guided optimisation** is the one large step that is left for a flat profile. It was not tried: `cargo build` cannot do it alone, and a stored profile would soon be stale.

## What this does not show

On loopback a phone answers at once, so a group also stays together for its tokens, requests and packs. Real phones' round trips differ, and scatter those steps. Then only accepting, the handshake and the reply share warm caches,
and a phone waits up to a tick longer. With the links of `mobile.toml`, at 55 returns a second, the thread took 3,360 ms without and 3,077 and 3,145 with groups and huge pages, in one run.

Among 300 edges on real machines, the handshake fell from 6.9 to 5.2% of an edge's time, and resting rose from 1.5 to 2.3%. The thread's whole share stayed at 34%, since `sendfile` rose from 6.0 to 8.0%.
That is one run each, on other machines and with other changes, and the second was overloaded. So **the gain is not shown at full size.**
