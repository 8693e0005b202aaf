# Write policies, and writes that outlive their token

**Problem.** A grant was for a whole variable, so one team could overwrite another's keys. And any change of rights hurt honest devices. An edge judged an upload by the token that came with it, and refused the
whole request. A device sends in order, so one such write held up all behind it: after a change to a lesser role, or in a game that was ahead of its cluster. Policies over claims would have made that common.

## Which token judges a write

| Option | Why not |
|---|---|
| The present one | It strands what was saved. |
| A new writer for each change of claims, with its token as proof | A writer costs a mark on three keepers for good. Login services put a session id in their tokens, so each renewal could take one. |
| The proof lapses 30 days after it expires | It strands a phone that was away for longer. |
| **A token for each run of write ids, with no time limit** | Chosen. It takes no writer, and the proof is sent only if the role or the claims differ. |

Only the last was built. Its price: a hostile device can write to tallies under any token that its subject ever had, since no edge can tell when a write was made. Revoking the subject ends that. And the folder now holds a token.
A proof whose key has been dropped is not believed, because the key may have leaked. Such a write waits. An edge's countersignature would cover only tokens that it has seen, and its own key rotates too.

## Which policy judges it

Devices keep every *grant* that any file gave them. The same rule for policies would mean that a policy on an existing variable never confined anyone. So the policy in force judges, and `apply` says that held writes may be refused.

## Getting past a declined write

| Option | Why not |
|---|---|
| Stamp the later writes anew | A backup or a lost reply doubles them. |
| Send a no-op under the declined stamp | It changes the writer's hash chain, which reads as a clone. |
| Move declined writes to a store of their own | Seals, restores, forks and salvage would each need a second path. |
| **Leave everything in its pages, and note the gaps apart** | Chosen. `safe` and `folded` stay true prefixes. If the note is lost, writes are only sent again. |

The edge names the writes to leave out, since an older game may not understand a policy. Each gap still costs its subject 10 s, which is what bounds a hostile device's spans. That is a known issue.
A second open writer for new variables would remove it for a game that knows that it is ahead, but write ids would no longer map to one stream by an offset.

## When a refusal is final

"Refused" must mean "counts nowhere", or an application that makes the write anew doubles it. Edge A may have taken it before the policy and lost its reply. The first guess was that a keeper's word would do. It does not:

1. A may be cut off. So every edge must have the file, which the count of calm rounds already tells.
2. A may have the file and still carry the batch. So an edge is not calm while it holds a batch from before its files, if there are policies.
3. The game may be ahead, with a looser policy. So the edge must know the game's file.

Until all hold, the write is *waiting*, which blocks nothing. The first two have planted bugs.

## What it costs

The edge's core on one upload, three runs each, on a crowded machine, in the test profile:

| Upload | No policy | A policy |
|---|---|---|
| 10 keys | 0.17, 0.16, 0.23 ms | 0.09, 0.10, 0.15 ms (it ran second, warm) |
| 10,000 keys | 1.4, 5.6, 1.3 ms | 2.0, 6.3, 2.2 ms |

That is 60 to 90 ns a key. On the device it is lost in the noise. A sync that has 50,000 writes refused, and one behind them delivered, takes 4 requests and 17 ms in the two cores.

## What the checks found

- `check` took `(auth.jwt()->>'n')::BIGINT` for a cast of the text `'n'`, and refused it.
- `sim --tokens` first failed 6 histories of 150. Its phones wrote before they had any token, which no real device can. They now get one at installation.
- With upgrades alone, 300 histories had only 8 declined uploads. So `--tokens --upgrades` ships games before any edge has their file: 879 in 150.
- The simulator never tightens a policy. Refusals are played by random histories in `protocol/tests/device/policies.rs`, of which 1,500 passed.
