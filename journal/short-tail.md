# A shorter tail of waits in faults

The target is a p99 wait under 2 s in a crash or a split. **Crashes came near it. A ten-way split did not move.**

## Where the waits came from

We read the load tool's retries by cause, in steps of 5 s.

| Cause | Seen | Now |
|---|---|---|
| A paused or unpowered edge costs the whole silence | p99 2.1 to 2.6 s | The first handshake gets 1 s |
| A random draw meets dead edges again, while the back-off doubles | 35 s for one phone, with 3 of 12 edges dead | No edge twice before all have been tried |
| A phone leaves the only side that has the edits which it has shown | Two in three retries in `split-light.toml` | It goes back to the last edge that sent its views |
| A carrier asks three unreachable keepers in turn | 1.35 s an attempt, by reading | Those that have been silent share one wait of 0.45 s |
| An edge that hears others, but no member, waits for a confirmation | 1.5 s an attempt, by reading | It answers at once |
| No edge calls a list current for up to 11 s after a split | p99 3 to 9 s in that time | **Unchanged.** A subtree's other edges may have counts, and a list without them would be a wrong answer |
| A light phone carries no edits, so one list from a side with no keeper of its ledger strands it there | It waits out the split | **Unchanged.** The library does carry them |

The library and the load tool share `Failover` and `Backoff`, in `dial`. The tool used to follow the workload's rule, so its waits under faults are not comparable with earlier ones: a pause that an edge names now holds only for that edge, and back-off is jittered.
Its real phones make single attempts, and so still wait 2 s for a first handshake.

## Measured

Seed 501, on five cores that two runs and other people's compilers shared. These are single runs, not three alternating pairs, and we did not measure each change alone. All passed, with nothing wrong, lost or doubled.

| `storm-with-faults.toml --scale 0.1`: the worst 5 s, p99 in ms | Before (release) | After (debug) |
|---|---|---|
| A pause | 2,613 | 1,194 |
| A power loss | 2,193 | 1,144 |
| A split in two | 1,080 | 1,036 |
| A one-way split | 2,607 | **4,731** |
| The whole run | 13,165 | 2,964 |

The 13 s are no baseline: that run stalled from 250 s, with no fault on. We did not trace the one-way split.

| `scale/split-light.toml --edges 45 --scale 0.4` | Before | After |
|---|---|---|
| Retries: no list; not current; not safe | 1,440; 304; 261 | 700; 718; 248 |
| Wait p99 | 66.6 s | 66.4 s |
| Impressions past a cap | 15,271 | 15,356 |

Two more runs met a load average of over 100, so their times say little. Both passed. The storm before the change, in a debug build, had a p99 of 8.5 s.
The split after it, with only real phones (`--scale 0.06 --real-phones 200`), had 35 s. So light phones may not be the whole of that tail.

## Not built

- **Any reachable edge as the second copy.** A wiped edge waits only for its members, so a copy elsewhere is one that it would not get back before it answers. It could name a stand-in to its mates, but an edge that reaches no member reaches no mate. The phone goes elsewhere instead.
- **Racing two edges' handshakes.** It would cost a slow link nothing, but our HTTP client connects only with a request. So the first attempt is cut short, and that edge gets one more chance in the next sync. Without that, one lost packet would move a phone from its home for good.
  A link with a round trip of over 0.5 s pays one more attempt after each launch.
- **Light phones that carry edits.** That is the next step for the split, and would change the bytes of every workload.
