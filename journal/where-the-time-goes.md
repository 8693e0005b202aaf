# Where the time goes at full size

[The third runs](the-third-runs.md) follow these. **The target is not met.** Of [the last six runs](#the-second-runs) one passed, with faults, at a tenth of the rate. The brief's 1,000 edges counted exactly and agreed in time, but half of their syncs were not current.
Of the first six, below, one passed, at a twentieth of the rate and with no fault.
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

## The second runs

These followed [the cures for slow edges](stragglers.md) and [for slow keepers](slow-keepers.md), and asked [these questions](many-machines.md#questions-for-the-second-runs). Each was made once, on 110 machines of eight cores, 40 ms apart, with the loads and faults of E and F.
`1e503ed7` has the first cures, and thin LTO. `6ed731f9` has all of them, and no LTO. Each edge's metrics were also read every 5 s.

**J, K and L are easier than G, H and I.** Their load tools were confined to three cores of each machine, since no real phone takes an edge's CPU. So only G and I compare the code alone, and on different machines.

| | G | H | I | J | K | L |
|---|---|---|---|---|---|---|
| Edges' code | `1e503ed7` | `1e503ed7` | `6ed731f9` | `6ed731f9` | `6ed731f9` | `6ed731f9` |
| Edges; returns a second | 300; 16,750 | 1,000; 6,700 | 300; 16,750 | 300; 16,750 | 300; 6,700 | 1,000; 6,700 |
| Seed | 6201 | 6202 | 6203 | 6205 | 6206 | 6204 |
| Verdict | Failed | Failed | Failed | Not checked | **Passed** | Failed |
| Syncs finished, of those due | 97.4% | 95.8% | 97.9% | | all 1,458,023 | all 1,447,007 |
| Ended current | 3.9% | 3.4% | 2.3% | | 84% | 49% |
| Edges current from 20 to 50 s, before any fault | 0% | 0.2% | 0% | 9% | 100% | 90% |
| Last return: half of the machines; 90%; all, s | 143; 220; 250 | 249; 250; 250 | 171; 215; 250 | | 124; 129; 141 | 181; 182; 187 |
| The least, which is the load's pace | 120 | 180 | 120 | | 120 | 180 |
| Last sync, where 180 is the least | 206; 236; 250 | 250; 250; 250 | 202; 236; 250 | | 183; 187; 189 | 184; 187; 190 |
| Agreement after the last fault, s | none in 60 | none in 60 | none in 60 | | 12.9 | 37.7 |
| Until safe with a list: p50, ms; p99, s | 212; 102 | 186; 30 | 278; 88 | | 138; 19 | 147; 38 |
| A typical wait: in the tool; connecting; request; pack, ms | 3; 10; 207; 12 | 4; 58; 370; 15 | 4; 51; 298; 15 | | 2; 5; 124; 7 | 3; 6; 163; 12 |
| The slowest 1%: the same, s | 120; 6.8; 4.5; 4.8 | 6.8; 21; 7.7; 15 | 106; 7.6; 3.8; 4.2 | | 22; 1.9; 1.3; 1.2 | 12; 8.9; 3.3; 5.2 |
| Cap lag: p50; p99, s | 14; 190 | 116; 194 | 10; 208 | | 2.7; 47 | 24; 102 |
| Edges' CPU for a sync, ms; over the limit of 0.65 | 5.7; 9 | 22; 34 | 6.4; 10 | | 6.3; 10 | 19; 29 |
| The core's thread when calm: computing; on disk; waiting for a core, % | 15; 11; 4 | 9; 13; 10 | 16; 10; 4 | | 8; 5; 0 | 8; 7; 4 |
| Sockets and links: computing and sending; waiting for a core, % | 13; 10 | 6; 14 | 14; 9 | | 7; 1 | 4; 6 |
| Machines: idle; taken by the host, and at most, % | 45; 16, 66 | 27; 16, 57 | 48; 15, 64 | | 70; 7, 51 | 41; 9, 45 |
| Lost; doubled | 0; 0, as bounds | see below | 0; 0, as bounds | | 0; 0 of 4.0 billion | 0; 0 of 6.1 billion |

The tools stop at 250 s. The rest of an edge's time was spent waiting for work.

- **G and I.** No counter was above what was sent, or below what was called safe, at the 293 edges that were read. The check found 1,827 and 100 stale answers that said so, and none that was called current.
  It also found 374 and 6 last lists that differed from one edge's last tables. Those were read while 143 and 277 machines still disagreed, which we take for the cause, and did not trace. In I six edges whose power was cut still awaited the destroyed edge at the end.
- **H** did not collapse as F had, and `status` showed all edges agreed after the tools had stopped. No counter was too high, and one edge was one impression short when it was read.
  Its 449 backward reads are by the check's rule that a phone's earlier list was fresh. In all ten that we read, a campaign came back by a real edit, which a stale list had lacked.
- **J** lost the histories of the machines whose power was cut, by a mistake of ours in collecting them. The other edges' metrics say that all were current from about 15 s after the healing.
- **K's** cap lag was 3.3 s at p99 away from faults. The load ended before the check's 15 s of grace, so no sync was held to being current after the faults; the metrics say that the edges were, within 10 s of the healing.
- **L** failed only because three edges ended none of their syncs as current after the faults. No edge was current for 40 s, from just after the edges whose power was cut came back. That is not traced.

The cores for a million phones in [the manual](../docs/operating/scale.md#the-full-size) are a sync's CPU times 1,667 returns a second.

### Why the last were last

A slower machine, again. In H's first minute, each of the five ledgers that were blamed most had a keeper on **one** machine, which lost 57% of its time. Their mates' evidence about those keepers was just too old, and so nobody was current. Had that machine been dead, it would have been excused.
In G and I the slow keepers were 20 to 50 s behind their mates, with a quarter of a core each. The slowest 1% of syncs waited mostly in the tool on such machines.

### What stands in the way

1. **"Current" is still an AND over every keeper that is not silent.** The cures take totals around a slow relay, and lighten a slow keeper. They do not pass by a keeper that is seconds late. That needs a slow keeper to take no write which only it would know of, so that it can be excused as a dead one is.
2. **A sync costs ten times its limit among 300 edges, and 1.3 ms among five.** In G, 3.6 million syncs caused 10 million copies to stand-ins. An edge's fixed cost is also spread over few syncs there.
3. **The tool's own cost,** which is as much as the edges', and what the hosts take. We have no run at these rates on machines that had their cores to themselves.

### Wrong guesses

- That a cure which took 300 simulated edges from 0.1% to 100% current, and 66 real ones from 14% to 100%, would hold here. It changed nothing at a quarter of the rate: G and I are no more current than E.
- That E's failure to agree came from its change of layout. It came from three starved keepers.
