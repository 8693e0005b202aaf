# Figures of scale, up to `9cbd458`

**Superseded** by [the current figures](../../docs/operating/scale.md). These are the series behind them, with the targets of their day.

The target is 4,000,000 phones on 300 edges, and on 1,000. An independent review has run [the full size](#the-full-size). One machine of 32 cores cannot offer that, so each of our own figures is one of two kinds.
**Simulated** is the shipped core of every edge at the full rate, with no sockets and no database. **Processes** are real edges, with every answer checked, at a lower rate.
Each run was made once, and a commit that is named was measured just before it was rebased. There are 40 ms between edges throughout.

![Gossip, lag, healing and memory at 30, 300 and 1,000 edges](plots/scale.svg)

The first four panels are simulated. "Columns" is the design that we [compared with the tree](../tree-of-totals.md). The last panel's loads differ: see below.

## The full size

An independent review's figures, at `f6d1824`, one run each. It used 126 virtual machines of four cores, in three regions 40 to 100 ms apart, with real disks and one `driftwood-lab attach` beside each edge.
They are from before the changes to catching up and to resets, and have not been repeated since.

| | `pinecrest.toml`, seed 40417733 | `scale/machines.toml`, seed 8812093 |
|---|---|---|
| Edges | 300 | 1,000 |
| Phones, at 6,700 returns a second | 3,983,915 | 2,014,000 |
| Faults | The busiest edge killed for good; a region cut off for 125 s | 47 edges lost power and 44 were killed; a three-way split for 65 s |
| Impressions; lost; doubled | 19,951,958,490; 0; 0 | 10,058,514,400; 0; 0 |
| Wrong answers; backward reads | 0; 0 | 0; 0 |
| Agreement after healing | 11.0 s | 13.0 s |
| A return's wait: p50, p99, longest | 103 ms, 3.1 s, 124 s | 97 ms, 9.1 s, 69 s |
| Cap lag p99, away from faults | 3.0 s | **32 s**, not explained |
| Gossip to an edge, mean | 1.11 MB/s | 1.24 MB/s |
| Syncs per CPU-second | 209 | 103 |
| An edge's peak memory: median, highest | 112, 138 MB | 122, 147 MB |

## Simulated, at the full rate

`driftwood-lab gossip --edges N --seconds 4`, at 70a54a2. Totals start at 20 billion. Bytes include a link's framing and TLS records, by calculation.

| | 30 edges | 300 | 1,000 | Target |
|---|---|---|---|---|
| Gossip to an edge in the storm, 6,700 returns/s | 0.67 MB/s | 1.25 | 1.42 | 2, and 1.5 times that at 300 |
| At the ordinary peak, 5,500 small syncs/s | 74 KB/s | 83 | 92 | 200, and the same |
| Idle: mean, and the busiest edge | 0.9; 0.9 KB/s | 1.8; 5.8 | 2.3; 3.6 | 5 in the mean |
| One edit, to each edge | 460 B | 470 | 470 | |
| The same with 40,000 rows (`--rows 40000`) | 460 B | | | the same |
| The latest total, at the last edge | 2.2 s | 3.2 | 3.1 | 5 |
| The latest edit | 0.20 s | 0.26 | 0.26 | 5 |
| Exact after a split in two; in ten; each with a tenth down | 2.9; 3.3 s | 6.2; 4.8 | 6.1; 5.2 | 15 |

## Processes on one machine

`driftwood-lab load FILE OPTIONS`, with the full catalog. The 300 edges ran 70a54a2, and the others ed2b51a.

| | 30 edges | 300 | 1,000 | 1,000 | Target |
|---|---|---|---|---|---|
| `workloads/` | `scale/storm.toml` | `pinecrest.toml` | `scale/split-light.toml` | the same | |
| Options | `--scale 0.1 --edges 30` | `--scale 0.1 --edges 300` | | | |
| Cores for the edges, and `--tool-cores` | 13; 11 | 17; 7 | 30; 2 | 30; 2 | |
| Disks | real | **tmpfs** | **tmpfs** | real | |
| Phones; returns a second | 80,240; 670 | 401,800; 670 | 2,718; 15 | 2,718; 15 | |
| Faults | none | an edge destroyed; a third cut off | two sides; ten; 100 killed | the same | |
| Syncs, all finished, with no fault skipped | 86,873 | 731,585 | 4,043 | 4,043 | |
| Lost, doubled, or read backward | 0 | 0 | 0 | 0 | 0 |
| Stale answers | 0 | 0 | 0 | **1: failed** | 0 |
| From healing until all agree, every edge polled | | 5.2 s | 10.3 | 11.8 | 15 |
| Cap lag p99, away from faults | 2.4 s | 3.0 | 3.4 | 3.5 | 5 |
| A removal's lag p99, away from faults | 0.4 s | 1.1 | 0.5 | 0.9 | 5 |
| Gossip in the busiest minute; idle | 340; 1.0 KB/s | 553; 2.5 | 58; 2.5 | 58; 2.5 | 2,000; 5 |
| An edge's CPU under load; idle | 164; 4 ms/s | 44; 9 | 17; 7 | 18; 7 | |
| An edge's own memory (PSS): mean, most | 89; 107 MB | 80; 105 | 75; **93** | 76; **93** | 80 at 1,000 |
| Resident, with the shared program: mean, peak | 114; 138 MB | 105; 144 | 101; **124** | 102; **127** | |
| An edge's disk, at most | 26 MB | 26 | 26 | 29 | 50 |

**Memory misses its target,** except in the mean and without the program's pages. [The journal](../edge-memory.md) says where it goes.

**These are of earlier versions. [The last runs](../bugs/last-runs.md#the-1000-edges) of `split-light.toml` were on a real disk, and one failed on two late reads. That of the final runtime passed.** The stale answer here came 5 to 10 s after the first split began, in two runs of three: a tree of three levels can take longer than the five seconds that the
tool allows for routing around a fault. We wrote `split-light.toml` after `split.toml --scale 0.1` had collapsed for want of CPU. Its own first run failed too, with 22 cores and before two fixes:
about 1,700 stale answers, and 21.7 s to agree. [The journal](../a-thousand-edges.md) lists them all.
In the runs of 300 and 1,000 the tool was at times late with its syncs, by up to 1.2 s at the 99th percentile.

At 22 returns/s an edge, the 30 edges took 146 returns per CPU-second, and 5 edges (`scale/storm.toml --scale 1/60`) took 161. Both include the relay that delays packets.

**Not run on one machine:** `pinecrest.toml` with all 4,000,000 phones; `pinecrest.toml --scale 0.1` on 1,000 edges, which we estimate to need 50 cores; the ordinary peak with processes;
and any run of 300 or 1,000 processes at more than a tenth of the storm.

## Sizing a cluster

- **Cores.** Size for the busiest edge, since one thread does an edge's counting. [performance.md](performance.md) has the returns that a core takes. An edge that serves
  nobody needs about 7 ms a second when the cluster is idle, and about 40 in a storm.
- **Memory.** Allow 150 MB with this catalog, and a mark for each phone of its ledger, which is measured below. [The last storms with faults](../bugs/last-runs.md) took up to 214 MB, and 857 MB on cores that were shared with builds.
- **Disk.** 30 MB, the marks, and up to 384 MB of [packs](../../docs/operating/operations.md#packs). Each edge commits at least once a round and once for each edit, so give it a disk whose syncs are its own.
- **Network.** 1.5 MB/s each way in a storm, besides phones and batches.
- **Lag** is 0.8 s for each level of the tree, and 0.8 more. There is one level up to 21 edges, two up to 147, and three up to 1,029.
  Avoid a size just above one of those: the few edges of the last subtree then report to all the others.

## What would break first at 40 million phones and 10,000 edges

This is reasoning, not measurement.

1. **The five seconds.** 10,000 edges make five levels, and 4.8 s of rounds before any delay. A fan-out of 15 keeps three, with 42 links in place of 18.
2. **Gossip.** At ten times the rate nearly every total changes in every sibling, so each of 25 siblings costs about 110 KB a round: 3.4 MB/s. Sending the root down the
   tree, and not every sibling to every edge, would cut that. It is not built.
3. **Whatever asks every edge:** `driftwood status`, the console, and a change of the layout.
4. **Cursors, if many edges take edits.** Each edge that ever did is an entry in the set of edits seen, which read tokens carry.

Phones themselves are not on the list: at 12,000 to a ledger, each keeper holds what it does now.

## Bytes for each phone

`driftwood-lab crowd --phones 40000,280000,4000000` puts that many writers into **one** ledger of six real edges, a tenth of them through an edge that does
not keep it. The counts are the same in each column. A real phone then installs a list of 1,000 campaigns, is launched 1,000 times, and returns with 5,000
impressions. This is one run, with the folders on a tmpfs. To be quick, each request of the crowd speaks for 16 writers.

| Writers in the ledger | 40,000 | 280,000 | 4,000,000 |
|---|---|---|---|
| A keeper's marks on disk, with their share of the index | 1.6 MB | 11.0 MB | 156.7 MB |
| For each phone (at most 64 bytes) | 39.5 | 39.4 | 39.2 |
| That keeper's memory | 31.3 MB | 40.7 MB | 150.8 MB |
| Marks on the other edge | 0 | 0 | 0 |
| Its memory | 27.3 MB | 28.1 MB | 28.5 MB |
| Its folder, mostly SQLite's log and free pages | 4.5 MB | 5.3 MB | 5.8 MB |
| The phone's install, bytes up and down | 699, 16,572 | 699, 16,573 | 699, 16,573 |
| Its return, bytes up and down | 5,936, 957 | 5,936, 957 | 5,936, 958 |
| Its folder | 102,400 | 102,400 | 102,400 |
| Its writers, after 1,000 launches | 1 | 1 | 1 |

So a phone costs each of its three keepers about 40 bytes of disk and 30 of memory. Four million phones on 300 edges are 40,000 a ledger. A ledger with seven
times that is the middle column: 11 MB of disk, and about 9 MB of memory more than the first. With 5,000 impressions a phone, `load` measures 40.6 bytes.

Any other edge keeps a phone's batch only until it is folded. It keeps [what the phone owes](../../docs/operating/security.md#the-pace) in memory until that is paid, for at most
16,384 phones.

Marks never expire. A phone takes another when it is restored, or moves to another ledger. **Each prepared write to a tally over HTTP also leaves one:** a million
of them cost each keeper 40 MB of disk and 30 MB of memory, for good. So put many increments in one write, or count from a device.
[The journal](../sealing.md#a-mark-for-each-prepared-write) says why that has no bound.

## On real machines

**Our own largest run had 28 machines, and [the review's](#the-full-size) had 126. No run has had 1,000.** Those 28 rehearsed its exact steps, with the same load on each machine.
They were rented virtual machines of one core and 4 GB. Their traffic went through tunnels that used that core, and their speeds differ by up to a factor of two.

Each machine ran an edge, four real phones as processes, and its share of the light ones. They were in four regions, 60 to 200 ms apart for a round trip. A phone
was on the machine of its home edge, so only those that roamed or failed over crossed the network. The load was [`machines.toml`](../../workloads/scale/machines.toml):
300 s of 6.7 returns a second for each machine, which on 1,000 is the storm's full rate.

| When | Fault |
|---|---|
| 70 s | Four machines lost power for 15 s, with their phones and unsynced writes. On four others the edge was killed for 15 s. |
| 180 s | One machine was destroyed. |
| 240 s | A region and three other machines were cut off from the rest, ten in all, until 2 s after the load's end. |

It was run twice, on two builds. In the first, the destroyed machine's history was lost with it.

| | First | Second | Target |
|---|---|---|---|
| Phones, and the real ones among them | 54,410; 108 | 55,602; 112 | |
| Syncs, all of which finished | 69,245 | 70,719 | |
| Impressions lost, doubled, and in all | 0; 0; 272 million | 0; 0; 278 million | 0; 0 |
| Wrong answers; backward reads | 0; 0 | 0; 0 | 0; 0 |
| The destroyed machine's batches in doubt: counted, not, unknown | 1,472; 5; 0 | 0; 24; 0 | |
| From healing until all agreed, every edge polled | 4.5 s | 6.4 s | 15 s |
| Cap lag p99, away from faults | 2.2 s | 2.2 s | 5 s |
| A removal's lag p99, away from faults | 0.6 s | 0.6 s | 5 s |
| A return's wait, faults included: p50, p99, longest | 60 ms; 4.9 s; 41 s | 52 ms; 5.0 s; 67 s | |
| Gossip to an edge in the busiest minute: mean, most | 214; 318 KB/s | 224; 309 KB/s | 2 MB/s, in the whole storm |
| A machine's CPU, with its phones: median, highest | 21%; 28% | 21%; 36% | |
| An edge's CPU: median, highest | 6%; 9% | 6%; 10% | |
| A machine's memory: median, highest | 967; 1,007 MB | 931; 1,006 MB | |
| An edge's peak memory: median, highest | 121; 134 MB | 106; 124 MB | **80 MB: missed** |
| An edge's disk at the end, at most | 26 MB | 28 MB | 50 MB |

The target for memory is set for the runs of 1,000 processes. These edges held the full catalog, and served all of it to the tool as JSON several times.
The whole cluster carried 3% of the storm, so its gossip says little about 1,000 edges.

Six machines with slow disks also took 19 power cuts in three minutes, six of them all at once. All 20 million impressions were counted exactly.

### Returns per CPU-second

The target compares 300 edges with 5, and **is not measured**. These are the first 80 s of [`calm.toml`](../../workloads/scale/calm.toml), one run each, on machines
of eight cores with a tool beside each edge. Both had 22 returns/s an edge, and passed every check.

| Edges | Machines | Returns/s | Returns per CPU-second | Wait p99 | Cap lag p99 | Gossip to an edge |
|---|---|---|---|---|---|---|
| 5 | 1 | 111 | 260 | 77 ms | 1.1 s | 41 KB/s |
| 45 | 4 | 1,000 | 196, or 0.75 of that | 149 ms | 2.1 s | 403 KB/s |

One try of 300 edges on 17 such machines **failed**: a third of its syncs never finished. We believe that the tool was the limit, and have
[changed it](../many-machines.md#the-tool-collapsed-at-300-edges), but could not get enough machines again. By the second row it takes about 27 of them, for five minutes.

### Run it yourself

`hosts` lists one machine on each line, as `NAME@ZONE`, with those of a region together. [lab.md](../../docs/reference/lab.md#driftwood-lab-attach) explains the steps, the file of
faults, and what is checked less strictly than on one machine.

```sh
cargo build --release --workspace
driftwood cluster init --cluster cluster $(cat hosts)
```

Give machine `$I` both programs, `examples/pinecrest/app.sql` and the workload. Its folder `edge` needs `cluster.toml`, `ca.pem` and `edges/$I/`. Its folder `keys` needs
`cluster.toml`, `ca.pem` and `authority/token.key`, with which the tool makes its phones' tokens. So use a cluster that you will throw away. On each of `$N` machines:

```sh
driftwood serve app.sql --cluster edge --edge $I --listen 0.0.0.0:7400 --listen-peers 0.0.0.0:7401 &
driftwood-lab attach install machines.toml --scale $N/1000 --cluster keys --machine $I --dir tool    # wait for all
driftwood-lab attach age --dir tool                                                                  # wait for all
driftwood-lab attach play --dir tool --start $T     # one Unix time, a minute ahead
```

Inject your faults. When a machine has lost power, give it the first and last commands again. About 400 s after `$T`, collect every `tool/history`, of about 30 KB, and one `tool/tables`.

```sh
driftwood-lab attach check */history --tables tables --faults faults.toml
```

## Real machines, at `49517ec1` and `d8142d18`

The first column is of the earlier commit. [The method](../where-the-time-goes.md) is that of runs C to F.

| Edges; machines | 300; 56 | 300; 176 | 300; 176 | 1,000; 110 |
|---|---|---|---|---|
| Returns a second | 3,350 | 16,750 | 67,000, the target | 6,700 |
| Faults | none | a lost edge, a power cut, a split | a lost edge | a power cut, a split |
| Syncs finished; ended current | all; all | 99%; 4% | about 60%; 1% | 76%; 2% |
| Impressions lost; doubled | 0; 0 | not judged | not judged | not judged |
| Answers that the check refused | 0 | 2,810 | 727,441 | 1,763 |
| Until safe with a list: p50; p99 | 129 ms; 1.0 s | 151 ms; 29 s | 1.0; 37 s | 1.0; 106 s |
| Cap lag: p50; p99 | 1.9; 3.0 s | 9.6; 187 s | 26; 133 s | 172; 244 s |
| Impressions past a cap | 0.14% | 0.28% | not measured | 1.1% |
| Time to agree | 0.5 s | over 60 s | ended by hand | over 60 s |
| Edges' cores for a million phones that return within ten minutes | 14 | 12 | 8 | 88 |

## `split-light.toml` on one machine, at `98ce41c8`

| | 500 edges (`--scale 0.5 --tool-cores 3`), two runs | 1,000 (`--tool-cores 2`), three runs |
|---|---|---|
| An edge's CPU when calm, ms/s | 14; 13 | 19; 18; 19 |
| CPU-seconds of the load | 1,574; 1,604 | 4,162; 4,166; 4,668 |
| Agreement after the last fault, s | 14.8; 15.5 | 25.7; 27.0; 32.2 |
| Reads that were [later than the tool allows](../../docs/known-issues.md#counts-were-late-among-1000-edges-on-one-machine) | 0; 0 | 0; 0; 815 |

At `1ca1b27b`, 200 edges on five cores (`--scale 0.2 --edge-cores 5`) passed on three seeds, and agreed after 13 to 15 s.
