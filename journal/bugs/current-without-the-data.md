# Pages were current on the word of edges that lacked the writes

**Who found it.** Independent checks of `cd8b256e`, among 6 to 150 real edges, and the simulator's `--slow-edges --changes`.

**Cause.** A report was dated by its sender's rounds and its mates' hellos, and not by what its totals held. [The journal](../watermarks.md) has the design and its costs.
Each row but the last four has a script in `sim/src/scripts/watermarks.rs`.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `edges-are-current-on-the-word-of-a-wiped-keeper` | Its watchers lacked adds of 26 s | An empty book confirms batches, so hellos said that it lacked nothing | A mate's hellos count only once the book has covered that mate. Watchers seek another contact meanwhile. |
| `new-keeper-is-current-before-it-has-the-book` | The same, 14 s, and at the keeper too | The same | The same |
| `edges-are-current-without-a-carriers-backlog` | 26 of 27 edges, 27 s | Carried batches were in no evidence, unless carrier and keeper exchanged hellos | They hold back the watermark of their carrier, and of its mates |
| `keeper-without-its-mates-keeps-counts-from-current-edges` | Ten edges, for as long as two links were down | The mates excused it, and its batches stayed with it | Carriers and stand-ins take them to the mates |
| The same, at the keeper itself | It lacked its mates' adds | It excused them, though linked edges heard them | It is not current, and its watchers seek another contact |
| `late-edge-passes-for-silent-while-the-cluster-heals` | Pages lacked edits of 7 s | Hellos from an earlier era did not end a silence | They do, unless one edge has refused the other's charter |
| `edges-are-current-without-a-returning-edges-backlog`, `edges-are-current-without-a-ledgerless-edges-backlog` | Pages lacked a linked edge's edits for 23 s | An edge that keeps no ledger was a source only for its hosts, and not if it was away | It is one for each linked edge, from its first hello until it is silent |
| `slow-keeper-holds-up-caps-at-healthy-edges` | A cap took over 30 s | Other contacts were sought only for a silent one | [Stragglers](../stragglers.md), and now any contact that lacks writes: 0.8 s |
| `retries-keep-a-large-cluster-from-being-current` | No page of 150 edges was current 50 s after a fault | Phones asked other edges that were as stale | A small ration while the neighbours are stale: 13 retries in 20 s, from 336 |
| Seed 7059 of `--slow-edges --changes` | A retired edge was current | Only the shell knew that it must not be | The core does. No client saw it. |

**Three judges were wrong.** One wanted a full edge to know that it was behind a mate whose messages waited 7 s in a queue (seed 9989). Another did not let an edge catch up without a mate that it had left out, and that took 8 s for a turn (9991). The third owed the edits of a new mate whose first message was still in a queue (30417). Each now allows only for the delay that there was.

**Two cases depended on the machine.** The slow keeper's cap rested on one write, which could overtake the backlog. It now rests on all 400.
The retries showed only where 150 edges nearly filled three cores. `phones-retry-at-edges-that-are-all-stale` stands beside that case, and counts them among three edges. It and the slow keeper's fail on `cd8b256e`.

The retries are only eased: [their case has since failed once](../open-bugs-by-number.md#the-cases), on nearly full cores.
