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

## What this does not show

On loopback a phone answers at once, so a group also stays together for its tokens, requests and packs. Real phones' round trips differ, and scatter those steps. Then only accepting, the handshake and the reply share warm caches,
and a phone waits up to a tick longer. With the links of `mobile.toml`, at 55 returns a second, the thread took 3,360 ms without and 3,077 and 3,145 with groups and huge pages, in one run.
