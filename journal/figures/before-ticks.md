# Figures from before ticks

Each is of the commit that it names, on 32-core EPYC virtual machines. [The manual](../../docs/reference/performance.md) has the method and the present figures, and [performance](performance.md) the series before these.

## Against others

`driftwood-lab compare workloads/storm.toml --seed 5530917`, three times, at `9cbd458`, by an independent review. Each system is shown at the highest rate at which the slowest 1% waited under 250 ms.
The *floor* is a server that does only TLS and one append. In these runs it encrypted every byte; today's sends packs without TLS, as Driftwood does. [Our Redis and PostgreSQL](../comparing.md) do the whole job, each with a replica and synced writes.

| | Driftwood | The floor | Redis | PostgreSQL |
|---|---|---|---|---|
| Returns a second | -, 900, - | 1,700, 1,700, 2,200 | 115, 115, 150 | 300, 300, 400 |
| Per CPU-second | -, 436, - | 601, 564, 693 | 178, 150, 185 | 89, 108, 98 |

Driftwood met no rate in two runs, in which the host kept the machine waiting. On another machine it met 900 a second in two runs of three, at 463 and 508 per CPU-second.

## Where a return's time goes

`perf` of all five edges, at `9cbd458`, in microseconds for each sync. A bare prototype that does the same handshake, token, three counts, three synced logs and bytes is 2.5 to 3 times cheaper.

| | `storm.toml` | `steady.toml` |
|---|---|---|
| Handshake and token | 356 | 357 |
| HTTP, reading TLS, accepting and closing | 408 | 305 |
| Choosing, building and sending the download | 476 | 268 |
| Counting on three keepers, and folding | 270 | 108 |
| SQLite and `fsync` | 408 | 184 |
| Totals and views | 340 | 68 |
| Links, wake-ups and the rest | 416 | 321 |
| **All** | **2,677** | **1,613** |

An edge pays 60 to 100 ms of CPU a second as soon as it has any load, and 1.45 ms for each return.

## Under faults and overload

One run each at 800 returns a second, at `7d90596`: `driftwood-lab load workloads/tails/NAME.toml --edges 5 --scale 1.6 --seed 9106`. Every sync finished, and no answer was wrong.

| `NAME` | Wait p99 during the event, ms |
|---|---|
| `catch-up` | 269 |
| `bulk-edits`, with 10,000 caps in one write | 449 |

Offered nearly four times its top rate (`overload`, `--scale 6.9`), a cluster tells phones when to retry, and goes on finishing over 1,000 returns a second in under 180 MB an edge. Caps then lag by up to 12 s.

## A phone

The shipped library on one core, with 40,000 campaigns, over 72 days: `driftwood-lab phone`. Two runs of `1a7503b`.

| Median (worst) | Run 1 | Run 2 |
|---|---|---|
| An impression, in bare synced SQLite commits | 1.26 | 1.18 |
| A three-day return, ms | 159 (266) | 159 (241) |
| Opening and listing, ms | 94 (124) | 117 (143) |
| A small sync, ms | 10 (14) | 10 (15) |
| Memory at the peak, MB | 37.5 | 37.9 |
| Disk at the peak, MB | 17.5 | 17.5 |

With kept payloads, and without link-time optimisation, [the peaks are](../fewer-bytes.md) 40.5 MB of memory and 19.8 MB of disk.

## The dataflow engine

`driftwood-lab flow`, two runs of `d9c5a3c`. Times are multiples of differential-dataflow's.

| | |
|---|---|
| First build | 2.1, 1.9 |
| Toggling a contract; the largest contract | 0.28, 0.27; 7 |
| A batch of 2,200 counters | 0.07, 0.06 |
| Memory of the whole process, MB | 38, 38 |
| Metadata against data, after a million edits | 0.17 |
