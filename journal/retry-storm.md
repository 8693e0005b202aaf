# A retry storm that never ended

Two bugs that `storm-with-faults.toml` found at full scale. All runs were on a machine that was busy with builds, so the rates
are rough. In the two runs that failed, an edge got about half of its core. That made the overload; the bugs made it permanent.

## First: refusing cost too much

**How it showed.** Seed 4101. The edges fell a few thousand syncs behind in the first 20 s. From 45 s on, almost no sync finished,
even after the edges had whole cores again. Phones retried 8,000 times a second. Edges that no fault had hit gave lists that
lacked edits of 7 to 14 s before: 177 wrong answers by 85 s, when we stopped counting on a recovery.

**The cause.** An edge's network thread took 86 to 98% of its core, and the core's thread almost none. An edge already turned away
syncs that had queued for 400 ms, but only after a handshake, a token check and the upload, and it told each to come back in a second.
So every waiting phone cost a handshake a second, and the cost grew with the backlog. Other edges' messages waited behind those handshakes.

**The fix** (`http/turnstile.rs`). New connections start one at a time, each after the work already in hand, and only while the core
has fewer than 32 requests queued. One that gets no turn in 750 ms is closed before its handshake, and its phone backs off.
We did not bound the connections in progress instead: slow phones would fill that bound on an idle edge.
The price is that an overloaded edge also closes operators' new connections, since it cannot yet tell who they are.

## Second: long turns made mates seem dead

**How it showed.** The same seed, with that fix. The core's thread now had its share, and spent it building replies. Still only 6 to 67
syncs finished in a second, and lists were up to 7 s old. One edge had retried 39,360 batches and sent 2,258 to stand-ins.

**The cause**, as we read it from those counters and the code; we did not trace a sync. A turn was cut off after 20 ms of *taking*
syncs, but a sync's cost is in *answering* it, later, in the flush. And other edges' messages stood in the same queue as syncs.
A batch is safe only after three turns, on two edges. Those took longer than the 450 ms after which an edge tries the next keeper.
So batches were sent again and again, and replies were built for phones that had given up.

Edits had a slow path of their own. When a request for edits went unanswered for a second, an edge forgot all that the peer had
announced, not only what it had asked for, and waited for two hellos to learn of it again.

**The fix** (`driver/backlog.rs`). Messages from edges go first. Requests wait in their own queue, and each turn takes a ration, which
halves after a turn of more than 50 ms and otherwise grows by one. A late answer about edits now forgets only what was asked for.

## After

`driftwood-lab load workloads/storm-with-faults.toml --seed S`, on seeds chosen beforehand. Each run injected all 14 faults and finished
every sync, with nothing wrong, lost, doubled or backward.

| Seed | Syncs | Agreed after the last fault (target 15 s) | The wiped edge answered after (30 s) | Wait, p99 | Edge memory |
|---|---|---|---|---|---|
| 4101 | 94,193 | 6.2 s | 1.6 s | 22.6 s | 639 MB |
| 4102 | 94,076 | 10.8 s | 1.7 s | 6.0 s | 397 MB |
| 4103 | On a later build, with the other two again: see [last-check.md](last-check.md) | | | | |

Agreement waited only for the last phones to finish backing off: it came within 0.1 s of the last sync.

These runs do not isolate the fixes. We also gave the run a higher priority, so that edges got more of their cores, and counting had
been made cheaper. But seed 4101 met a worse backlog than the one that had been fatal. For 20 s almost nothing finished, and about
5,000 syncs piled up. The edges then served 850 a second, against 300 offered, and cleared it in 15 s.

That stall began with the packet delay, but also while a test suite was loading the same disk. Seed 4102 had the delay and no stall,
so we blame the disk. When commits take longer than 400 ms, every queued sync is turned away.

## Left open then

[falling-behind.md](falling-behind.md) has what was done about it.

An edge that is starved of its core does not know that it is behind, and still calls its lists current. A run at a tenth of the scale,
before the fixes, gave three lists that were 11 s old while the first failed run was flooding the machine. We did not repeat it.
