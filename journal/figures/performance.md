# Figures of performance, up to `9cbd458`

**Superseded** by [the current figures](../../docs/reference/performance.md). These are the series behind them, with the targets of their day.

The main job is the return: a phone hands over 5,000 impressions, and leaves with them safe and with the current list. The number is
returns per CPU-second of all edges, at the highest rate at which the slowest 1% wait under 250 ms. Five edges have one core each. Each
sync makes a new TLS connection, tokens are checked, every commit is synced, and every answer is checked. [lab.md](../../docs/reference/lab.md) describes the tool.

**A return costs about twice the floor: 281 per CPU-second, at 900 a second.** That just meets the target of half the floor, in one run.
The aim of 0.8, the targets against Redis and PostgreSQL, and some of the tails are missed.

These figures are from before [packs](../packs.md) and the last fixes. [Since then](../bugs/costs.md#the-final-runtime) a return takes a third less CPU, and waits half as long again. The top rate was not measured again.

Unless a section says otherwise, its figures are of commit `7d90596`, from one series of runs on *AMD*: a 32-core EPYC virtual machine that ran nothing else.
Its host had other tenants, and its speed varies: the floor did 724 per CPU-second in an earlier series, and 533 in this one. **Compare only within a table.**
*Intel* is a machine that was doing other work.

## Against the baseline

Alternately, 500 returns a second for a minute: `driftwood-lab load workloads/storm.toml --seed S`, with 9101, 9102 and 9103. Each commit ran its own load tool.

| | Baseline, `8e51242` | `7d90596` |
|---|---|---|
| Returns per CPU-second | 110, 49, 34 | 260, 239, 246 |
| Wait p99, ms | 3,086, 92,537, 156,631 | 111, 117, 112 |
| Down, MB (at most 1.9, aim 1.1) | 1.82, 2.00, 1.99 | 1.73, 1.899, 1.89 |
| Up, KB (at most 16) | 14, 158, 279 | 10.5, 10.5, 10.6 |
| Edge memory, MB (under 256) | 262, 1,249, 1,187 | 118, 119, 118 |
| Cap lag p99, s (under 5) | 5.5, 52, 110 | 1.0, 1.1, 1.0 |
| Impressions past the cap, thousands | 251, 906, 1,165 | 61, 44, 49 |
| Wrong answers | 15, 194, 925 | 0, 0, 0 |

The baseline could not carry this rate, and twice collapsed into retries. In an earlier series it did 119, 118 and 107, so take the gain in CPU as 2.2 times, not 7.
In that series `d9c5a3c` did 269, 265 and 242, with a p99 of 180 ms.

**Before and after** clusters could change, take new SQL, rotate keys and serve a console. The same command, alternately, with seeds 9201 to 9203, in a series of its own.
It covers the work on speed too, so it shows that the sum is a gain, and not what each feature costs.

| | Before, `ef005be` | After, `1a7503b` |
|---|---|---|
| Returns per CPU-second | 263, 239, 240 | 298, 275, 274 |
| Wait p99, ms | 187, 220, 205 | 107, 113, 109 |
| Down, MB | 1.82, 1.79, 1.73 | 1.82, 1.79, 1.73 |
| Edge memory, MB | 144, 141, 143 | 120, 119, 118 |
| Wrong answers | 0, 0, 0 | 0, 0, 0 |

## What the fixes of wrong answers cost

`f6d1824` is before the fixes to catching up, safe counts, seals and resets, and `215a4da` has most of them. They ran alternately on AMD, each with its own lab, for N from 1 to 3.
`short.toml` is `steady.toml` cut to 30 s at the same rates, with 300 returns and 90 installs.

```sh
driftwood-lab load workloads/storm.toml --seed 930N --idle 3
driftwood-lab load short.toml --seed 931N --idle 1
driftwood-lab phone --away 3,3,3 --seed 932N
driftwood-lab gossip --edges E --seconds 4    # once each with 30, 300 and 1,000
```

| | Before, `f6d1824` | After, `215a4da` |
|---|---|---|
| **Storm:** returns per CPU-second | 267, 317, 331 | 281, 272, 317 |
| Wait p99, ms (under 250) | 109, 102, 102 | 108, 111, 101 |
| Down, MB (at most 1.9) | 1.77, **1.93**, 1.72 | 1.77, **1.93**, 1.72 |
| Up, KB (at most 16) | 10.5, 10.5, 10.5 | 10.5, 10.5, 10.5 |
| Edge memory, MB (under 256) | 120, 120, 117 | 120, 119, 119 |
| Cap lag p99, s (under 5) | 1.0, 1.0, 1.0 | 1.1, 1.1, 1.1 |
| Gossip, KB/s | 61, 60, 60 | 67, 66, 66 |
| In the 3 s after it has settled (idle: at most 5) | 0.4, 0.4, 0.4 | 0.5, **18.7**, 0.5 |
| **Steady:** syncs per CPU-second | 675, 718, 777 | 733, 666, 696 |
| A small sync's wait p99, ms | 84, 79, 76 | 80, 79, 79 |
| Gossip, KB/s | 6.5, 6.4, 6.5 | 13.2, 12.3, 13.2 |
| In the second after it has settled | 0.3, 0.5, 0.5 | 0.5, **25.0**, 0.5 |
| Wrong answers, in both workloads | 0, 0, 0 | 0, 0, 0 |
| **Phone:** an impression, in bare commits (at most 1.5) | 1.31, 1.15, 1.32 | 1.26, 1.24, 1.16 |
| A return, median and worst, ms (at most 200) | 159 (**240**), 110 (160), 105 (157) | 94 (192), 130 (174), 112 (181) |
| Opening and listing, worst, ms (at most 150) | 141, 107, 95 | 102, 101, 108 |
| Memory, MB (at most 40) | 36.4, 36.1, 36.5 | 36.9, 36.8, 37.0 |
| Disk, MB (at most 20) | 16.2, 16.4, 16.2 | 16.2, 16.4, 16.2 |
| **Simulated 30, 300 and 1,000 edges:** storm, MB/s (at most 2) | 0.67, 1.25, 1.42 | 0.67, 1.26, 1.42 |
| Ordinary peak, KB/s (at most 200) | 74, 83, 92 | 74, 98, 108 |
| The same, at the busiest edge | 82, 91, 96 | 82, 196, 155 |
| Idle, KB/s (at most 5 in the mean) | 0.9, 1.8, 2.3 | 1.2, 2.4, 2.7 |
| The same, at the busiest edge | 0.9, 5.8, 3.6 | 1.8, 25.4, 5.4 |
| The latest total, s (at most 5) | 2.2, 3.2, 3.2 | 2.2, 3.2, 3.2 |
| Exact after the worse split, s (at most 15) | 3.3, 6.2, 6.1 | 3.3, 5.8, 6.1 |

**The fixes may cost about 5% of CPU, which these runs cannot tell from noise:** the pairs differ by -14% to +9%. Seed 9302 downloads more than the limit, before and after.
The top rate, the ratios to the floor and the tails were not measured again, and the ratios had little or no margin.

**Gossip costs more.** Each keeper now sends a [summary](../counting-after-a-seal.md) of its ledger, within a budget of 10 KB/s, so the last one can leave about 20 s after a load
has ended. We take that to be the two idle figures in bold: one message in a short window. It means that `load` can report idle gossip above the limit.

We tried letting a keeper that has stopped counting send one summary ahead of its budget, on top of `6f06ef1`. In three more storms against `f6d1824` (seeds 9304 to 9306, the usual 10 s of idling)
it idled at 0.5 KB/s each time. Returns per CPU-second were 283, 292 and 261 before, and 290, 249 and 259 after. The p99 was 107, 105 and 112 ms before, and 104, 116 and 115 after, and no answer was wrong.
We did not keep it: a test that needs an old summary failed, and so did one of 1,000 histories of `sim --seals`.

## Against others

Ten seconds at each rate. Each top rate is the highest of these that was met, so the true one lies below the next.

```sh
driftwood-lab compare workloads/storm.toml  --seed 9104 --only driftwood --rates 500,900,1050,1150,1250,1400
driftwood-lab compare workloads/storm.toml  --seed 9104 --only floor --reply-bytes 1813862 --rates 900,1700,2000,2200,2400
driftwood-lab compare workloads/storm.toml  --seed 9104 --only redis --rates 80,115,150,190
driftwood-lab compare workloads/storm.toml  --seed 9104 --only postgres --rates 300,400,480,560
driftwood-lab compare workloads/steady.toml --seed 9105 --only driftwood --rates 2000,3500,4500,5500
driftwood-lab compare workloads/steady.toml --seed 9105 --only floor --reply-bytes 115156 --rates 3500,8000,11000,14000
```

| | Top rate, a second | p99 there, ms | Per CPU-second | Driftwood's ratio | Target |
|---|---|---|---|---|---|
| **`storm.toml`**: Driftwood | 900 | 212 | 281 | | |
| The floor | 1,700 | 149 | 533 | 0.53 | 0.5: met. The aim of 0.8 is **missed** |
| Redis | 115 | 240 | 133 | 2.1 | 5: **missed** |
| PostgreSQL | 300 | 89 | 88 | 3.2 | 20: **missed** |
| **`steady.toml`**: Driftwood | 3,522 | 104 | 1,225 | | |
| The floor | 8,014 | 29 | 3,050 | 0.40 | 0.4: met, with no margin |

Against the floor's best figure at any rate, met or not, the ratios are 0.51 and 0.37. On a quieter host, with nearly the same code, Driftwood did 345 to 348 at 1,200 a second,
with a p99 of 245 to 261 ms, and the floor 654: 0.53 again.

The targets against Redis and PostgreSQL were set for rivals that sent no payloads. [Ours](../comparing.md) send shared, ready-made segments and count in
groups. Five times Redis is then 665, and twenty times PostgreSQL 1,760: both are above the floor.

| | |
|---|---|
| ![Wait against load in the storm](plots/storm.svg) | ![Wait against load at an ordinary peak](plots/steady.svg) |

The plots join the runs above. `driftwood-lab compare FILE --plot FILE.svg` searches for the rates itself, and draws the same.

## Where a return's time goes

`perf record` of all five edges at 1,100 returns a second: 3.06 ms a return.

| | Share | The floor pays it too |
|---|---|---|
| Encrypting the reply, with the copy into TLS records | 28% | yes |
| Writing it to the socket | 20% | yes |
| The handshake, and reading TLS | 5% | yes |
| The token | 2.5% | no |
| The rest of the network's thread: HTTP, links, accepting, waking | 11% | a little |
| SQLite, with its writes and syncs, on three keepers | 10% | a little |
| Choosing the reply | 5% | no |
| Decoding, checking, counting and folding on three keepers; the tree and the views | 18% | no |

The first three rows are 1.6 ms. At 0.8 of the floor, everything else would have 0.4 ms, and it takes 1.4. No one part of that is above a tenth of a return.

## The slowest requests

One run each at 800 returns a second: `driftwood-lab load workloads/tails/NAME.toml --edges 5 --scale 1.6 --seed 9106`. We chose that as 70% of the top rate on a quieter host.
It was 89% of the top rate in this series. Every sync finished, no answer was wrong, and no edge passed 157 MB.

| `NAME` | p99 before, ms | p99 during, ms | Target | |
|---|---|---|---|---|
| `edge-killed` | 205 | 361 | 1,000 | met |
| The same, in the five seconds from its restart | | 1,238 | 1,000 | **missed**; 971 in an earlier run |
| `edge-paused` | 218 | 2,376 | 3,000 | met |
| `bulk-edits`: toggling the largest contracts | | 174 | 250 | met |
| `bulk-edits`: 10,000 caps in one write | | 449 | 250 | **missed**; 465 in an earlier run |
| `catch-up` | 220 | 269 | 250 | **missed**; 214 in an earlier run |

A restarted edge then listened before it had read its disk, so phones waited for that. It [now refuses them](../../docs/operating/operations.md#first-starts). A bulk edit is merged in one turn, which held each edge for 170 to 350 ms:
about half in merging it, and half in publishing it. Checkpoints happen in all runs, those under 250 ms too.

## Overload

3,450 returns offered each second, nearly four times this series' top rate: `driftwood-lab load workloads/tails/NAME.toml --edges 5 --scale 6.9`. The tool was up to 29 s late itself,
so the edges met less than was offered. In both runs every sync finished, phones were told when to retry, and nothing was wrong, lost or doubled.

| `NAME`, seed | Finished each second (at least 720) | Edge memory, MB (under 256) | Cap lag p99 |
|---|---|---|---|
| `overload`, 9107 | 1,056 to 1,350 | 173 | 12 s |
| `overload-with-faults`, 9108: a pause, a wipe and a partition | 501 to 801 during the faults, 689 to 985 after them | 248 | 25 s |

The second run drained its backlog in about 70 s, and one disk reached 291 MB meanwhile. See [falling-behind.md](../falling-behind.md).

## A long run

Eight minutes at 800 returns a second: `workloads/tails/long.toml` cut to 480 s and 240,000 phones, with `--edges 5 --scale 1.6 --seed 9109`. That is 384,000 returns, none wrong,
at 310 per CPU-second and a p99 of 138 ms. **Twenty minutes at this rate have not been run.** [last-check.md](../last-check.md) has twenty at an eighth of it.

| Over the five edges, at | 0 min | 2 min | 4 min | 6 min | 8 min |
|---|---|---|---|---|---|
| Memory, MB (146 at its peak, the history included) | 101-121 | 103-121 | 103-122 | 103-120 | 105-123 |
| Disk, MB | 30-45 | 30-46 | 30-47 | 30-51 | 31-47 |

Memory rose by 2 to 7 MB an edge, and this run cannot show that it stops. Every phone had its mark, of 40 bytes, from the history, so the disks had no reason to grow.
The mean return was **1.96 MB, over the limit of 1.9:** edits went on for all eight minutes, and each adds to what a phone has missed.

## Bytes in other cases

At `d9c5a3c`, from [shared-segments.md](../shared-segments.md). A sync when nothing has changed downloads under 100 bytes, also with 300 editing edges. A return at another edge, or at one that has just restarted,
is at most 2% larger. A month away costs less than an install. After a history of 15 days one return was 1.91 MB. 1.1 MB is out of reach: [view-or-inputs.md](../view-or-inputs.md).

## A real phone

AMD, at `1a7503b`, two runs of 72 days: `driftwood-lab phone`. The phone is the shipped library, in a process of its own on one core.

| Median (worst) | Run 1 | Run 2 | At most |
|---|---|---|---|
| An impression, in bare synced SQLite commits | 1.26 | 1.18 | 1.5 |
| A three-day return, the whole sync, ms | 159 (**266**) | 159 (**241**) | 200 |
| The same, the phone's CPU, ms | 144 (240) | 146 (213) | |
| Opening and listing, ms | 94 (124) | 117 (143) | 150 |
| A small sync, ms | 10 (14) | 10 (15) | |
| Memory at the peak, MB | 37.5 | 37.9 | 40 |
| Disk at the peak, MB (12.2 between calls) | 17.5 | 17.5 | 20 |

The worst of twenty returns is still **missed**: [phone.md](../phone.md#a-second-round) says what we think it is. On a machine that was also building, the worst return
took up to 660 ms, and the worst open 435.

## The dataflow engine

`driftwood-lab flow`, at `d9c5a3c`: two runs on AMD, and one on Intel.

| | Measured | At most |
|---|---|---|
| First build, against differential-dataflow's | 2.1, 1.9, 2.2 | 5 |
| Toggling a contract, the same | 0.28, 0.27, 0.39 | 1 |
| A batch of 2,200 counters, the same | 0.07, 0.06, 0.05 | 0.25 |
| Memory of the whole process, MB (without its code: 27.7) | 38.2, 38.2, **41.1** | 40 |
| The bare product of 480 million rows, MB | 31.9, 31.6, 35.2 | 40 |
| Metadata against data, after a million edits | 0.17 | 0.25 |
| A toggle at ten times the catalog, against one at the usual size | 1.8, 1.7, 1.8 | about the same |
| A batch at ten times the catalog, with as many new counters and caps reached | 1.6, 1.7, 1.6 | about the same |
| The same, with 6.5 times as many of them (differential-dataflow: 2.0 to 2.2) | **2.6, 2.8, 3.3** | |

Toggling the *largest* contract takes 550 µs, seven times as long as in differential-dataflow.
