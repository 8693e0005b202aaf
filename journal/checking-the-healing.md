# An independent check of healing, crossing and upgrades

It was written from the documents and public interfaces, with every node a process. The seeds were chosen before each run.
The machine has 32 cores and was shared: its load average was mostly between 60 and 220, so no time here is a measurement.

## What is newly promised

| Promise | Checked by | Verdict |
|---|---|---|
| A silent edge's ledgers get three copies again, with no operator | `--mix heal` | **Not always:** faults 2 and 3 |
| An edge that was only paused or cut off hands over and rejoins; nothing is lost or doubled | `--mix heal` | Nothing was lost or doubled. **It may not rejoin** after a reboot: fault 6 |
| A phone's reads never go back, and it shows the merge of both sides of a split | `crossing` | **Broken** by healing, and fixed: fault 1 |
| With under 256 KB of edits it is current on the other side, and carries a SQL file | `crossing` | Held with `never`. **Not once a side is away:** fault 4 |
| Beyond 256 KB, removals still reach it | `crossing` | Held for rows from before the split. For others, fault 5 |
| Messages can grow; edges and games of two releases work together | Mixed builds | Held |
| A rollback that empties each edge in turn keeps every safe write | Wipes in turn | Held |
| A game follows what it can read of a later release's SQL file; devices are counted by SDK | | Not checked |
| A repair prefers other zones, has a bounded rate, and gives a stolen edge no new power | | Not checked |

## Faults in the product

1. **A long split took phones backward** (`40f80f45`). Once the smaller side was away, a phone that came from it was called current without what it had shown. Capped campaigns were listed again. Beyond 256 KB it also lost
   that side's 3,000 safe inserts, and deleted rows came back. No disk was lost. Fixed in `a0507db8`. The random histories had missed it.
2. **Healing stops if a keeper dies as its mate reboots without its witness.** The mate waits for the dead one, and refuses reads. The dead one is not voted away, for want of a second keeper. The ledger does not fold until an operator acts.
3. **All healing stops if one elector dies, and another reboots without its witness at any time in the wait.** That one catches up and is `ready`, but the repair waits for a majority of the electors for good.
   To see it, set `replace-after 20s` on seven edges, kill edge 2, and 14 s later restart edge 1 without its witness.
4. **Once a side is away, a phone that crosses is never current,** in either direction, though that side has made only about 120 edits. Its list was right, but the case adds no row on the second side. `crossing --seed 930506`.
5. **Ads that one side has imported keep running under a contract that the other has ended:** 150 of 3,000 in `crossing --seed 930510`. The case passed at `40f80f45`, and `e651fdcc` gave it up on purpose. It is a known issue.
6. **While a dead edge is away, another that goes away and reboots without its witness neither rejoins nor answers reads.** It waits for the dead one, though it was running when that one was voted away.
   To see it, set `replace-after 5s` on seven edges, kill edge 3, and 22 s later stop edge 6 for 16 s and remove its witness. This ends well with `never`, and at `40f80f45`, so the fix for fault 1 is the likely cause.

Faults 2 to 6 were open at `178e703f`, so `--mix heal` and `crossing` do not always pass there. Neither has been loosened.
Fault 6 was [fixed later](bugs/waiting-for-an-away-edge.md). So was fault 4. The epoch that devices are told had the whole layout in it, and now has only what gives up a disk or data: retirements, replacements, seals and restores.
The price is that `status` no longer names away edges as holding up resets until some disk is known to be lost.

Tried as a new operator would, bad values of `replace-after` got clear errors. Four of seven edges died in turn, electors included, and each time all ledgers were whole within 14 s. All rejoined.
`backup` and `retire --gone` worked with an edge away. `status` called two running edges silent, and did not say that a repair was coming.
With two electors dead it advised `retire --gone`, which then waited for their vote; it now advises `cluster replace`, which worked. A healed cluster with one edge away had the severity `critical`.

## Faults in the judge

Seeds 918001 and 918002 with `--disks 2` ran twice on `64657575`. Both first tries failed, because the judge compared tuples with lists while recording. In the second tries 918002 passed, and 918001 raised two false alarms:

- **Member 152 vanished from the tablet.** It was only saved at A, while A and D were cut off, and both lost their disks. So a reset was right (stops 1 and 2). The judge required the row because its stamp was committed again two rounds later.
  It now asks whether the edit has had a copy ever since the phone last showed it. The first fix let any second commit excuse the phone, even a refused one. Two new lies guard against that.
- **Safe adds 544 and 549 were lost.** A and B had them, and lost their disks. Links to the others stood open for 0.4 s more, but C was off and D was full. `439b239d` required any write that had an open link, and the promises do not.
  A write is now required if the other victim cannot have been its second disk, or if it had the promised 5 s to reach a working edge. That excuses 42 safe writes in this history, where the old rule excused 29.

Judged again, the three failed histories fail only `agreement`: the recorder had waited 60 s for adds that the old rules required, though all replicas were equal.

**The tests that `e651fdcc` changed** are no weaker than those of `64657575`, which had none of them, and in which such a phone kept its whole list. Against their parent they ask for fewer removals: a row that the edge knows only in part may stay,
and the test of many pieces has caps in place of deletes. Two `known_issue_` tests keep those cases. They are stricter about reads that go back: two known issues became ordinary tests, and no row may be dropped on a guess.

## Every run

| Product | Run | Seeds | Result |
|---|---|---|---|
| `12fc0ac6` | default | 930101-3 | 3 passed |
| `12fc0ac6` | `--mix phones` | 930301-3 | 3 passed |
| `5ed44724` | `--disks 2` | 930201-3 | 3 passed |
| `5ed44724` | `--mix heal`, first draft | 930401-4 | 4 passed, but with faults of 12 to 20 s few live edges went away, so they were lengthened |
| `5ed44724` | `--mix heal` | 930411-4 | 2 passed; **930411 and 930412 failed,** by fault 2 |
| `5ed44724` | `--mix heal --disks 2` | 930421-2 | 1 passed; **930421 failed,** by fault 3 |
| `40f80f45` | `crossing` | 930504-11 | 4 passed; **the 4 with healing failed,** by fault 1. The 4 with a SQL file first stopped on the script's own token, which had the wrong role |
| `cbd78c5f` | Each edge wiped in turn once `status` is whole, judged as single losses (not kept) | 930600-2 | 3 passed |
| `cbd78c5f` | default; each start of an edge draws this build or that of `xtask/next-release.toml`; games of each | 930701-4 | 4 passed |
| `9322abae` | `crossing` | 930504-11 | 2 passed; **2 failed** by fault 4, and **4** by fault 5 |
| `9322abae` | `crossing`, reporting every fault | 930506, 930515, 930530; 930510 | **3 failed** by fault 4, and **1** by fault 5, and by nothing else |
| `a7bb4a78` | default; `--disks 2`; `--mix phones` | 940101-3; 940201-3; 940301-3 | 9 passed |
| `a7bb4a78` | `--mix heal` | 940401-4 | 3 passed; **940403 failed,** by fault 6 |
| `a7bb4a78` | Faults 2 and 3, by hand | | Both still show |
| `178e703f` | default; `--disks 2`; `--mix phones` | 950101-2; 950201-2; 950301-2 | 6 passed |
| `178e703f` | `crossing` | 930504-11, 930530 | 2 passed; **3 failed** by fault 4, and **4** by fault 5 |
| `178e703f` | `--mix heal` | 950401-2 | 2 passed |
| `178e703f` | `--doctor` | 950102 | All 31 lies were caught, and both truths allowed |
