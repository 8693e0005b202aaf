# A cluster that heals itself

**Overturns** "we left that to the operator" in [dead-keepers](dead-keepers.md). All figures are ours.

## The problem

A dead keeper left its ledger on two disks until a person acted, beside healthy edges, and three deaths in a row destroyed it. Among hundreds of machines that is routine.
What makes it hard is that a silent keeper may be alive. Two of them may be folding under a pact, and totals of two different sets of updates cannot be merged.

## Who decides

We weighed these on paper, and built the last.

| Option | Verdict |
|---|---|
| A watchdog that runs `retire --gone` | It needs the CA's key on a running machine, and is one more thing to keep alive. |
| The two mates choose a third by themselves | No poll, but every pair in a dead rack would outbid the others, and nobody could order them or bound their rate. |
| Count the hearsay of silences that hellos carry | Free, but one stolen edge can start such a rumour, and it lists only 16. |
| The first live elector polls every edge, and takes the usual vote | One question to each edge for each repair, and none while all is well. It stores nothing. |

## What a repair changes

`retire --gone` was the obvious step to reuse, and is wrong in three ways. It takes the edge off all its ledgers, though one of them may have lost a second keeper. It places every ledger afresh,
perhaps on other silent edges. And a retired seat never comes back. So a repair edits one seat at a time (`layout/draft.rs`), with the same moves.

- **Two sound keepers:** the silent one is swapped for a live edge in one layout. No pair can fold without one of those two. A new keeper is sound only once it has covered all its mates, so this holds through a chain of repairs.
- **One:** two keepers are added, and the silent two are only marked as leaving. "Copy, but fold nothing" then needs no new rule, since a fold takes every keeper, and a pact needs exactly three.
- **One, beside a wiped mate:** nothing. A fourth keeper would end the pact by which the first vouches for the second.
- **No edge to spare:** nothing. Two keepers can make no pact, so they would be worse off than two of three.

An edge that is left with no ledger is *away*. We first meant that as a kind of retirement, but it would then have refused its clients from the moment it heard until it had rejoined.
It is instead like an edge that is joining, and every running edge leaves it out of its quorum.

**A wrong guess.** We first had nobody wait for it, as after `retire --gone`, and gave the simulator that excuse. We thought that this cost something only if a disk was lost too.
An independent check showed otherwise. Two edges beyond a split make writes safe between them, and both go away. A phone that then crossed over was reset, with no disk lost.
Roll calls now wait for an edge that is away, and so does a wiped edge that had not left it out. The excuse is gone. So a reset after a death still needs an operator's word.

Rejoining moves no ledger. Moves start only once the layout has stood for a while, so an edge that flaps is not handed ledgers each time.

## A stolen edge

Its report is one of two keepers' and one of a majority, and the victim's own answer overrules all. The setting travels in the CA's endorsement.
It can still forge a whole layout, as it could before. To stop that, each report would need its edge's signature, and every edge would check a majority of them. We did not build that.

## What the checks found

- **A returning keeper was always in doubt.** An edge that had missed a layout awaited all its mates again, in case it had lost its seat and got it back. Repairs make several layouts,
  so a second keeper that returned would have been no witness. We saw that on paper. Only a seat that is still arriving can have come back, so only that is now in doubt.
- **A returning keeper erased the third copy.** It dropped its book once two keepers had it, while its successor had none. That is allowed after `retire --gone`, which counts as a lost disk.
  8 of the first 200 histories of `sim --healing` failed by it. An edge that has not retired now waits for every keeper. That left 7 in 1,000, in which it dropped a batch that its mates had folded on its word. It now offers those to every keeper too.
- **An unfinished vote lay in wait.** A coordinator died after its motion was accepted, and the silent edges came back. A minute later another edge died, and Paxos made that repair choose the old motion, which gave ledgers to the dead edge.
  Nothing was lost, but one ledger then needed an operator. That was 4 in 1,000. The coordinator now finishes any vote that has been left open for a while.
- **Phones stopped carrying edits** once the far side of a split was away, since edits then counted as being on every edge. An edge that is away now keeps them unsettled, as a silent one does.
- **Two cases still need an operator,** and an independent check met both. If two of the three electors die together, no ledger is repaired. And a keeper that loses its witness as its mate dies cannot be told
  from an old disk that has forgotten a pact with that mate, so it is no second witness.

After these, 1,000 histories of `--healing` had no failure, nor had 150 with `--changes` and 150 with `--double-losses`. Four more pairs of kinds passed 200 each before roll calls were made to wait.

## Under load

Six edges at 300 returns a second, with `--replace-after 10s`. These were debug builds, on a machine whose 32 cores had a load of 50 to 150.

- `three-deaths.toml`, twice: three copies again 7.5, 5.1 and 5.3 s after the set silence, and then 5.7, 5.4 and 5.9 s. No answer was wrong, and nothing was lost or doubled.
- `long-split.toml`, three times: nothing was lost or doubled. The far pair folded 3,050 batches in the first, twice what it retains. **That run failed:** 18 reads of a counter at edge 0 were stale, from about 20 s after the split had healed.
  Edge 0 is the busiest, and had been given a copy of the second ledger. It fell 11,000 batches behind. The second run passed, as did one with `never`, but both were far behind their load, so they settle nothing.
  **The third failed too,** with 17 such reads and a p99 wait of 39 s. With `never`, at a like load of the machine, it passed with 3.2 s. So the copies are the likely cause, and this is open.
  A repair weighs edges by their ledgers, and not by their traffic.

### The long split in a release build

We suspected that five keepers exchange the backlog wastefully, or that something is quadratic in it, as in [an earlier collapse](a-backlog-that-outran-its-keeper.md).
So we ran `long-split.toml` unchanged, with `--idle 0`, under `10s` and `never` in turn, and profiled edge 0. Other builds and tests shared the machine.
All six runs passed, with nothing wrong, lost or doubled. A seventh, on two cores, was stopped before its load began, to free the machine.

| Run | `--replace-after` | Machine's load | Wait p50, p99, max (ms) | Refused as overloaded | All edges' CPU (s) | Edge 0's CPU, 15 to 60 s (s) | Its share of a core, 45 to 50 s | Gossip, mean (KB/s) |
|---|---|---|---|---|---|---|---|---|
| 1 | `10s` | 50 to 120 | 108, **41,517**, 49,938 | 19,014 | 184 | 17.1 | 53% | 113 |
| 2 | `never` | 75 to 88 | 90, 2,273, 4,074 | 0 | 117 | 13.0 | 30% | 95 |
| 3 | `10s` | 55 to 82 | 90, 2,964, 9,273 | 233 | 122 | 16.4 | 60% | 121 |
| 4 | `never` | 40 to 84 | 86, 2,249, 2,687 | 0 | 111 | 12.8 | 28% | 96 |
| 5 | `10s` | 27 to 32 | 82, 2,241, 14,828 | 0 | 118 | 15.6 | 47% | 114 |
| 6 | `never` | 24 to 29 | 86, 2,277, 3,400 | 0 | 115 | 13.1 | 37% | 95 |

- **The copies have a cost, and it comes in a burst.** Edge 0 usually takes about 30% of a core. A repair adds 20 to 30% to its work, and up to doubles it as the split heals.
  An edge with less than half of its core to spare would fall behind then. That fits the debug runs, but we profiled none of them.
- **We found nothing quadratic.** In the 8 s around the healing no function of ours had over 3.1% of edge 0's samples. All of `ledger/loss/` had 0.1 to 3.1%. We tried only this size of backlog, and did not count how often a batch is sent.
- **Run 1 stalled, and we do not know why.** It had recovered from the split, with a p99 of 187 ms from 55 to 60 s. Then edge 2 was paused, and from 75 to 90 s only 16 syncs finished.
  The machine's load doubled meanwhile, the tool fell behind too, and edge 0 used under a quarter of a core from 70 to 85 s. So it was waiting or starved, and not computing.
  Run 3 dipped during the same pause, as the machine's I/O pressure rose from 2 to 12%. Run 5 did not, and a probe's fsync took at most 14 ms in it.
  That points to the shared machine. But no control met such a surge, and none dipped, so repairs are not cleared.
- **The longest wait was longer in every run with repairs,** even on the quieter machine. We did not trace it.

We changed no code, and the known issue stays: passing with CPU to spare says nothing about an edge that has none. Next, profile a run that fails, with `--edge-cores 2` or a debug build,
and find why an edge that is 11,000 batches behind still answers reads of a counter. Placement that weighs traffic would only make that rarer.

## Three known issues

- **A keeper that never started.** After 30 s, two first keepers stop awaiting a third of which no edge knows any disk. They can then make a pact, or have it replaced.
- **A gone edge that knows nobody.** Three keepers greet each edge that is away or was given up, every 5 s. We had thought that this needed a new part of the charter.
- **The seventeenth dead edge.** Edges that are away are left out, however many they are. It stays open for 17 that cannot be replaced. Its test kills 17 of 30 at once, which leaves no majority.
