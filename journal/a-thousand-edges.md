# A thousand edges on one machine

All figures are ours, and each run was made once. [docs/scale.md](figures/scale.md) has the results. This is how we got there, and what failed.

## Slow edges made each other slower

The first 1,000 processes never became ready. Each had over 1,000 open files, and the time went to handshakes. A slow link looks silent. An edge
tried four new edges a second in each of its 18 silent subtrees, and each try that was answered cost two handshakes, which made more links slow.

We first allowed 12 probes and then two a round, in all. With 8 ms of CPU a second for each edge, that still kept every edge busy with handshakes. So:

- **Probes die down:** 32 in the first seven rounds of a silence, then one in four rounds. Healing needs none, since the preferred contact is always greeted.
  An edge that is catching up gets a new burst when its first link comes alive, because it will soon take silence for absence.
- **A link is closed after 9 s of silence, not 4,** and heartbeats are 3 s apart. A short cut now heals at TCP's pace, which can be a few seconds slower.
- **A watcher that is three rounds behind gets every third report.** Before, a starved edge was sent everything, until its inbox held 32 MB.
- **Totals are compared with one peer a round.** An answer may be every vector whole, and twenty links could each ask for one.

We thought of a limit on handshakes in progress, and did not build it: a paused peer would hold a place for 9 s. The last two changes came from reading, not from a profile.

## Packets, not bytes

Among 520 processes an idle edge took 5.8 ms of CPU a second, two thirds of it in the network's thread, and spread over many functions. So we send fewer packets:

- Hellos and reports leave in the same round, and share a packet.
- News of an edit goes *down* the tree only. Every edge used to tell all its 20 links. An edit now costs an edge 4 packets and about 470 bytes, and at 30 edges the same with no rows as with 40,000.
  If an edge on the way is dead, the digests in hellos repair that within two rounds.
- In a flood of edits, as after a split, each link below is told once a round.

Not tried: leaving the core asleep when a routine hello arrives. We guess that it would save a tenth.

## The runs

The last four have the full catalog. Each has 40 ms between edges, a split in two, a split in ten, and 100 edges killed and restarted.

| Workload | Cores for edges | Disks | Outcome |
|---|---|---|---|
| 2,000 campaigns, twice | 16 and 21, about half taken by other work | real | **Collapsed**, for want of CPU |
| `split.toml --scale 0.1` | 21, less 5 taken | real | **Collapsed** within 20 s of load, with stale answers; stopped by hand |
| `split-light.toml` | 22, less 2 to 4 taken | tmpfs | **Failed.** Exact in the end, but after 21.7 s. 1,711 stale answers after the 15 s, and the one below |
| The same, with the flood of news gathered and one comparison a round | 30 | tmpfs | Passed, in 10.3 s |
| The same | 30 | real | **Failed** on the one stale list below. Exact after 11.8 s |

We made `split-light.toml` after `split.toml` had collapsed. It has the same faults and checks, and half the returns and edits of that run. We cannot say how much of the step
from 21.7 s to 10.3 was the cores and how much the code. Healing fills every core for about five seconds, so on separate machines it should be nearer the simulator's 5.2 s.

In the collapse on a real disk, 630 threads waited in the kernel's writeback throttle while the disk was idle: each turn went to a thread that then queued for a core.
So once the cores are full, commits take seconds, and edges fall silent. A 30-edge storm also failed, with 49 stale answers, while compilers stalled the same disk. It passed later on a quiet machine.

## A stale list just after a split

In two of those three runs, the same phone got a list with one campaign past its cap, 5 to 10 s after the split in two began. The load tool gives edges on the unharmed side 5 s
to notice a fault and route around it. We have not traced this answer, but the design cannot keep to that: 3.2 s to call a contact silent, a round or more of probes, and then up to
three rounds through the tree. The check is unchanged. What would meet it is a second, standby contact in each subtree, at twice the hellos; or calling a contact silent after two
hellos and passing its replacement's first report on at once. Both add work to an edge that is only slow, so neither was done in haste.
Such a list is [no longer called current](bugs/stale-lists-called-current.md).
