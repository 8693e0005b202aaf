# Where the time goes at full size

**The target is not met, and the brief's own 1,000 edges failed too.** One run of six passed, at a twentieth of the rate and with no fault. Exact counts are shown only for that one.
[The questions](many-machines.md#questions-for-the-runs-at-the-full-rate) were written down first. The work on speed began beside run A, from a profile of five edges, and took in A's profile when it came.

## The runs

All were on virtual machines of eight cores, 40 ms apart, with one `driftwood-lab attach` beside each edge. Each was made once.
A to E are `workloads/scale/forty-million-short.toml`: the target's rates, for 180 s in place of 900, with 8 million phones in place of 40. Its busiest edge takes twice the mean and not nine times, since the largest machine had eight cores for an edge and its phones.
C is its first 40 s, with fewer repeats and no fault. F is `scale/machines.toml`, cut to 180 s. Power cuts dropped unsynced writes. The tool's journal was in memory, and outlived them.

The machines were poor. Their hosts took 5 to 17% of their time in the mean, and up to 72% of one machine's. Traffic between them went through tunnels on their own cores, and 10% of phones roam through those. The tool takes more CPU than the edges.

| | A | B | C | D | E | F |
|---|---|---|---|---|---|---|
| Edges' code | `8ec66f56` | `49517ec1` | `49517ec1` | `d8142d18` | `d8142d18` | `d8142d18` |
| Edges; machines | 300; 160 | 300; 56 | 300; 56 | 300; 176 | 300; 176 | 1,000; 110 |
| Returns a second; share of the target | 67,000; all | 13,400; 1/5 | 3,350; 1/20 | 67,000; all | 16,750; 1/4 | 6,700; the brief's |
| Seed | 5103 | 5104 | 5105 | 5106 | 5108 | 5107 |
| Faults | a lost edge, a power cut, a split | ended before | none | a lost edge | as A | a power cut, a split |
| Outcome | No sync finished after 21 s | Retries filled the machines; ended by hand at 60 s | **Passed** | Fell behind; ended by hand at 75 s | Failed | Failed |

Three rehearsals of 12 edges came first. One ran to its end, under all three faults: 1.5 billion impressions, none lost or doubled, no wrong answer, and a p99 of 113 s on overloaded machines.

## The table

| | A, before | D, after | E | F | C |
|---|---|---|---|---|---|
| Syncs finished | 152,209 of 8,116,386 begun | 3,682,893 of about 6 million due | 3,601,438 of 3,647,150 | 1,101,495 of 1,446,489 | all 137,977 |
| Of those due, ended current | 2% | 1.3% | 3.8% | 1.7% | 100% |
| The least time: the load's own pace | 180 s | 180 s | 180 s | 180 s | 40 s |
| Last return: half of the machines; 90%; all, s | never | never | 124; 186; 218, where 120 is the least | not by 255 | 40.2; 40.7; 40.9 |
| Last sync | never | never | 188; 189; 219, and 45,712 never | not by 255 | the same |
| Final state | never | never | no agreement in 60 s | no agreement | 41.3; 41.3; 41.4 |
| Wait until safe with a list: p50; p99 | | 1.0; 37 s | 151 ms; 29 s | 1.0; 106 s | 129 ms; 1.0 s |
| A typical wait: in the tool; connecting; request; pack, ms | | 153; 288; 602; 84 | 2; 7; 140; 7 | 466; 4,208; 2,927; 727, until current | 2; 10; 95; 21 |
| The slowest 1%: the same, s | | 37; 3.2; 3.0; 1.6 | 36; 2.8; 2.3; 4.7 | 16; 60; 14; 3.3 | 0; 0.1; 0.6; 0.4 |
| Edges' CPU for a finished sync | | 4.2 ms | 4.0 ms | 48 ms | 8.2 ms |
| Over the limit of 0.65 ms | | 6.5 times | 6 | 74 | 13 |
| Cap lag: p50; p99, s | | 26; 133 | 9.6; 187 | 172; 244 | 1.9; 3.0 |
| Answers that the check refused; backward reads | not checked | 727,441; 0 | 2,810; 0 | 1,613; 150 | 0; 0 |
| Lost; doubled | not judged | not judged | not judged | not judged | 0; 0 of 670 million |

The load is paced, so its least time is its length, and the hardware's limit is one of CPU. That is 650 µs for a return: the sum of tight loops for the handshake, the token, 1.7 MB by `sendfile`, three counts and three synced logs.
It leaves out gossip, and a small sync needs less. At that cost the storm would take 44 cores. D's edges took 222, and finished some 60% of it. A lag of a cap that some edge never dropped counts until the run's end.

Counters were not judged where phones still synced as they were read. A's check ran out of memory twice, and then did not end in 20 minutes; its figures are read from the histories directly. D has no final tables, and was checked against E's.

**The refused answers.** All of E's were sorted: no list that was called current was wrong. 2,333 were lists that were called *not current*, but were over 5 s old with no declared fault to excuse it. 36 were late counters, whose record does not say whether they were called current; the first four were at the slowest machine.
The other 441 are of the end, which came before the edges agreed. D's first 420,000 were of the same kinds, and the rest, and F's, were not sorted. Five of F's backward reads were read: in each a campaign appeared by an edit 15 to 20 s old, which a stale list before it had probably lacked.

### What an edge did with its time

Percent of one core, the mean over the edges, from `workloads/hosts/sample.py`. It is of the calm start: 5 to 45 s in A, 8 to 48 s in D to F, and all of C. The kernel's share is mostly sending, and includes loopback's receiving side.

| | A | D | E | F | C |
|---|---|---|---|---|---|
| The core's thread: computing; in the kernel | 40; 6 | 34; 6 | 10; 2 | 8; 2 | 4; 1 |
| Waiting: for the disk; for a core; for work | 14; 18; 22 | 11; 10; 39 | 10; 2; 76 | 17; 24; 49 | 5; 1; 89 |
| Sockets and links: computing; in the kernel; waiting for a core | 18; 14; 52 | 18; 15; 38 | 7; 5; 4 | 6; 3; 38 | 2; 2; 2 |
| The tool beside it | 97 | 74 | 32 | 12 | 9 |
| Whole machines: idle; taken by the host | 23; 15 | 33; 16 | 60; 16 | 14; 17 | 61; 6 |

### Why the last were last

**A slower machine.** In E the four edges whose returns ended last were on two machines that lost 50 and 66% of their time. All eleven edges with a median wait over a second lost 30% or more. The other machines were 60% idle, and **waited for those**.

## What stands in the way

1. **"Current" is an AND over all edges.** A total is only as new as the slowest edge on its way, so a few starved machines took "current" from 96% of E's syncs, and caps lagged by 10 s in the median. More speed will not cure that.
   A slow edge must be passed by as a silent one is, or must put its totals before its phones. Neither is built.
2. **Retries make an overload permanent.** In A a phone that was safe, with a list, went on asking other edges: 50,000 "not current" a second, until the end. [A busy edge now tells it to stop](current-among-many.md), and D finished 24 times as many syncs as A, in a third of the time. D also had ticks, a cheaper tool and a tenth more machines, so that is not this change's gain alone.
   But busy means 50 syncs a second, and F's edges take seven. So F collapsed as A did, within ten seconds and before any fault, on machines that it then filled. `f6d1824` passed this load on 504 cores; F had 880. Nobody has run the two side by side, so **it may be a regression**.
3. **E did not agree within 60 s of its healing,** with machines 79% idle, and one edge's core at 58%. The split was as long as `replace-after`, and the layout changed 12 s after it. The cause is not traced, since the edges were stopped before anybody asked them.
4. **A roaming phone is dear, and five edges do not show it.** In A the core's thread took 46% where twelve edges, at the same load for each, took about 20%. That includes the retries. In D a quarter of one edge's CPU went to offers of batches from other edges, 14% to showing their totals, and 9% to commits, since a backlog is read back from SQLite.

## Wrong guesses

- That the machines were large enough. Each run's size came from a rehearsal on four machines, which lost little to their hosts.
- That the tool's cost was known. It reached its own edge by the machine's address, ran out of ports, and spent 41% of a machine in `connect`.
- That one thread could check a run. It now takes slices of 10 ms on all cores: three minutes for E, on eight.
- The check keeps only its first 20 findings, and those about the end come first. So it hid what the others were.
