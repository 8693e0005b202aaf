# Admission, large jobs and probes

**The problem.** The intake lowers its rate to 75% of what was served while most syncs wait over 100 ms, and raised it by 15% in 400 ms.
Syncs that waited behind a bulk write looked like an overload. An idle edge then turned most phones away for seconds (`large-writes-make-an-idle-edge-turn-phones-away`), and closed health probes.

| Option | Verdict |
|---|---|
| Judge by the least wait of a period, as CoDel does | Not built. Where 16 edges share a core, some sync always arrives just before a turn, so the limit would never come. |
| Lift the limit after two periods with no late sync | Not built. At four syncs a second such periods are common in a deep overload, and each would let the whole crowd in. |
| Leave out the wait behind any server's request | Not built. Two small edits a second would blind a starved edge, and a peer's bulk edit is no request. |
| Leave out the wait behind a turn that used over 60 ms of its own thread's CPU | Taken. Starvation does not move that clock, and a turn takes syncs and messages for only 20 ms each. |
| While every sync waits under 35 ms, raise the rate to what would keep the core awake an eighth of the time | Taken. It is the utilisation law, by the wall clock, so a starved edge measures a small capacity. From two syncs a second, the unit test reaches 100 in one period. |

**Probes.** Before its handshake, a probe over TLS looks like a phone, and the handshake is what an overloaded edge cannot afford. Telling clients apart by their hellos would be a guess.
So `/health` and `/ready` are served by plain HTTP too, which takes no turn. That adds two routes to the promise about plain HTTP. Both were already open to strangers.

**Pooled connections.** A proxy's idle connection counted against its last subject, who then got 429 and could close none. Dropping the bound would let one subject keep all 4,096 busy.
So a ninth connection is served once and closed, and only a ninth unanswered request is refused.

**The alert about disagreement** ignored offers to maxima. A sum of their levels cannot go into a gauge, since a float has 53 bits. The rules now ask whether the relation's digest is changing.
The case held a copy of the old rule, so it was replaced by one that plays the shipped rules on real scrapes.

**The console.** We first guessed that a page's `current` would mark a cut-off edge. It does not, since it exempts writes across a partition. A page now also says whether a neighbour is silent.
