# Edges that were starved of CPU gave stale answers

These loads shared four or five cores with other work, on a machine whose load was up to 150. None is traced.

| Build | Load | Result |
|---|---|---|
| `b61d631c` | `storm-with-faults.toml --edges 5 --scale 0.1 --stretch 0.5 --real-phones 20 --idle 0 --seed 9917` | 8,448 wrong lists. Those printed all kept one campaign, whose removal edge 1 had called *saved* some seconds before it was wiped. No impression was lost or doubled. |
| `8556562a`, with changes that were not shipped | The same | One list that was called not current lacked an edit of 26 s before, and 5,233 syncs did not finish. A second run passed. |
| `b61d631c` | 105 edges, 100 returns a second, seed 113 | Syncs stopped after 30 s. Lists that were called not current kept capped campaigns, and a count was read stale. |
| With waves, before late edges sat them out | `scale/split-storm.toml` | The same after 12 s. |

A saved edit may be lost with its only disk, and a list that is not current may be old. So the load tool, which knows nothing of starvation, may be asking more than is promised. But that is a guess: why the edit did not spread, and why syncs did not resume, are not known.

## The edit that stays on one disk

The simulator shows it. Five edges take adds and edits for two minutes. This is the longest that one edge's edit had no second disk, in seconds:

| Its own turns | Its peers': 0 | 0.3 s | 1 s | 2.5 s | 6 s |
|---|---|---|---|---|---|
| 0 | under 0.3 | 0.3 | 1.8 | 9.3 | 97 |
| 1 s | 2.7 | 2.7 | 4.5 | 13 | 73 |
| 2.5 s | 7.2 | 7.5 | 8.1 | 22 | 42 |
| 6 s | 18 | 18 | 19 | 26 | 78 |

A starved writer costs three of its turns, for the news, the question and the answer. Starved peers cost far more than that.

**Cause.** An answer waits if it follows edits that the asker lacks, and the asker then asks for those too. But each question also named the asker's own unpublished edits, and so ever newer ones. Each answer reached further into the peer's log, and was early again.
The second question now names only those that the first answer had. The script with turns of 6 s, which allows 25 s, failed before and passes now.
We had guessed that `Edits::fetch` dropped a waiting answer when it took the next question for lost.

No history with slow disks or starved edges had an old answer that was called current.
