# An edge that was far behind answered reads as if it were not

A keeper that fell 11,000 batches behind [answered reads for 85 s](../healing.md#under-load), with `stale: false`. It had two causes.

- **Reads ignored what the edge knew.** `Lag` and the ages of totals guarded only devices' lists.
- **A keeper could not know of its own backlog.** Its only evidence was a mate's question about a batch that it lacked, which it believed for 10 s after a start or a delay. A backlog waits at its sender, behind a window, so the receiver need never run late.

## Options

| Design | |
|---|---|
| Refuse a read whenever a device would get no list, or one that is not current | That is after any fsync of a second, and for 11 s after a split, which is a refusal for want of a network. |
| Only mark the read | A client that follows the manual never looks, since a read without `stale=true` was never stale. |
| Compare the sum of totals with a peer's of 4 s ago | Never wrong, and needs no new field. But other ledgers' new counts hide the gap, and a ragged partition looks the same. |
| **A mate's hello gives the age of the oldest batch that this keeper has not confirmed** | Chosen, for refusing. Time in a partition is left out, and so is a mate that does not hear this edge. |

So reads now have the two grades that lists have. An edge refuses if a peer that it hears has had a write for 4 s which it lacks, since that peer is a better place to ask. Otherwise it answers, and says whether the page is `current`.
Beyond a slow edge no place is better, and nobody can tell it from one that is cut off. Totals are reported around an edge that refuses.

## Runs

`long-split.toml --replace-after 10s --scale 0.4 --edge-cores 2 --idle 0 --seed 31`, with edge 0 stopped for 190 ms of every 202 over 70 s. The tool was not told of that fault. One run each, on a busy machine.

| Build | Stale reads | Wait p50; p99 |
|---|---|---|
| `359c24dc` | 1, at another edge | 0.37; 16 s |
| Believe any mate whose totals differ | 0 | 1.4; **45 s** |
| Believe one whose totals are greater | 0 | 0.22; 12 s |
| Believe one that had more two rounds ago than this edge has now | 0 | 0.13; 12 s |

**The first design stopped all syncs for 25 s.** By our reading, the starved edge was behind with its mates' *answers*, and so told healthy edges that they lacked its batches. The second forgot a backlog whenever one hello showed no more, and missed the five seconds in a script.
The third is the one that shipped. These runs did not bring back the backlog of 85 s, which the two scripts in `scripts/backlogs.rs` stand for.

An independent check then found a healthy edge refusing reads under a one-way cut: it heard offers of edits, and its requests were lost. A peer now counts only while it acknowledges what it is sent.

## A failure that was none

`a_machine_that_crashes_resumes…` once failed with "an edge did not end with the same tables as the others". The test plants that finding itself. What had failed was its demand for over ten counted batches in doubt:
it had waited for eleven finished syncs, and an install has no batch. It now waits for as many more as that machine has installs.
