# What a connection costs

**The problem.** The network's threads were [53% of a return](what-the-return-gained.md), and the goal was to halve them. All figures are ours, from a virtual machine that was also building.

## Method

Like runs differed by up to 80%. So two edges of one cluster each took 160 returns a second of `storm.toml`, one as it was and one with a change, and they swapped cores every 0.43 s.
We read each thread's CPU time over 10 s. With no change, the two network threads differed by 0.3 to 1.7%, and the cores' threads by up to 9%. Every answer was right. The builds had no LTO.

## Where the time goes

| Share of the network's thread at `b61d631c`, of about 1,100 µs | | The floor in `crates/compare` does it too |
|---|---|---|
| The handshake, of which the curves are 8 points | 21% | Yes |
| `sendfile` | 19% | Yes |
| Accepting and closing two connections | 12% | Yes |
| Waiting for events, and reading sockets | 8% | Yes |
| HTTP, decoding the request, and writing the reply | 14% | Only the write, 3 points |
| The token | 7% | No |
| Links | 6% | No |
| The rest: tasks, timers, limits and metrics | 13% | Some |

So over 60% is work that the floor shares, and **half cannot be had** while each sync has a new TLS connection.

Caches on this machine do not last from one return to the next. Following 1,000 pointers through 64 KB took 4 ns a step at once, 14 ns after 1 ms, and 110 ns after 5 ms. That held
whether the thread slept or spun (93 ns), so we had been wrong to blame [sleeping](network-threads.md). With each pointer on its own page it took 175 ns, and 170 when huge pages were asked for.

## Tried from outside the program

One run for each figure.

| Change | The network's thread, µs a return | |
|---|---|---|
| An idle thread looks for events every 2 ms | 1,085 → 1,049, with 3.3 context switches for 6.2 | Half the wake-ups are worth 3% |
| Every 20 ms | 850 → 720, with 0.5 switches | The median wait rose from 25 to 67 ms. Its mate probably gained too, so this understates it |
| mimalloc, for Rust and C alike | 1,218 → 1,164; 1,526 → 1,432 | We did not measure its memory again |
| jemalloc | 990 → 1,024 | |
| glibc with a larger thread cache and no fast bins | 1,229 → 1,215 | Noise |
| `SCHED_BATCH`, so that the two threads do not preempt each other | 1,177 → 1,189 | Noise |
| CUBIC in place of BBR | 1,318 → 1,260 | Left to the system, as before |

## Other loads

| At `b61d631c`, for each sync | Network, µs | Core, µs | Context switches of the two |
|---|---|---|---|
| `steady.toml` at 100 a second an edge, beside a mate that looked every 20 ms | 903 | 940 | 9 |
| `storm.toml` at 22 a second, on each of three edges | 2,600 to 2,900 | 3,300 to 4,000 | 31 |

The load tool took 3.1 ms a return. Reading sockets was 37% of that, mostly the sender's TCP and its timers, which loopback runs on the reader's time. We take those to be BBR's pacing. The rest was flat, and we changed none of it.

## Tried in the program

The commit "Try accepting in waves, larger first bursts, and other switches" has them all. Each figure is one run. Edge 0 cost about 3% more than edge 1 in these runs, so we give both places.
All but the first row have the first on both sides.

| Change | Network's CPU, with the change on edge 0 | On edge 1 | |
|---|---|---|---|
| **The pack on the sync's connection** | -1.1%, -0.7% | -6.4%, -6.8% | Kept |
| **A single-threaded runtime,** for a work-stealing one with one worker | -1.3% | -5.7%, -5.0% | Kept |
| Accepting connections every 10 ms | -6.5% | -7.2% | Not kept: it adds up to 10 ms to each wait |
| Bursts of 2 MB from the first byte | -9.4% | -11.8% | Not kept: slow links would take the whole budget of 32 MB. We think that it mostly moves TCP's work to the reader's process |
| The handshake's end and the request in one write | | 0% | Not kept |
| mimalloc for Rust, with huge pages | -3.9% | -8.1% | Not kept, though the core's thread also gained 13% and 9%: peak memory rose by 30 MB or more, and is already over its target |
| The same without huge pages | +0.7%, +2.3% | -6.0% | Not kept: about 3% of all CPU, for about 8 MB |

**The two that we kept take about 7% off the network's threads, which is 4% of a return. The goal was 50%.** We did not time the two together.

## The pack on the sync's connection

The device sends its plain `GET` where its next TLS record would be. Context switches did not fall, and we had expected 8 to 10% of the thread. The larger gain is the phone's round trip.
On `mobile.toml` with `--scale 0.12 --stretch 0.25`, one run each, the median waits fell by 98 ms for first and fourth returns, and by 188 ms on a train. The old side was `b61d631c`, so other changes lie between.
The busiest edge held 176 MB with its sockets, against 173.

The edge could send the pack unasked, and save one more round trip. We did not build that: a firewall that resets on bytes which are not TLS would then destroy the reply too. As it is, the reply has
arrived before anything unusual is sent, and a device that meets such a firewall goes back to a second connection. We tested that with a relay, and with no real firewall.
