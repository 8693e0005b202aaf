# A deep overload finished no sync

**Found by** an independent check under stress. Sixteen edges shared one core, and 7,000 phones returned in 10 s. About 1,500 finished, and then none for 95 s.

**The cause.** Every guard assumed a whole core: a queue of 64, 200 refusals over TLS a second, and 200 phones called back a second. A sync that had queued for 400 ms was dropped, after its handshake was paid for.
That kept the queue short, so the edge never seemed busy, and let every retry in.

**The fix** (`driver/intake.rs`). The core measures each sync's wait, without the time in the last commit. While most wait over 100 ms, the rate of new connections falls below what was just served. Otherwise it rises by 15% in 400 ms.
Refusals over TLS and `Retry-After` follow that rate. A sync that is in is dropped only after a second.

We reasoned about two other measures. A sync's whole time would throttle an edge in a partition, or on a slow disk. A bound on open connections would be filled by slow phones.

**A wrong guess.** We thought that an edge's own delay would be enough. But three of five runs still finished nothing for 20 s or more: edges just under the target swamped the keepers of the busiest ledger, so no list was current.
The target is therefore 35 ms while answers take over 900 ms.

**After,** with [the fix for stand-ins](stall-after-a-split.md) too: three runs had finished 3,691, 4,574 and 4,636 syncs after 45 s, and no answer was wrong. The worst 5 s had 36.

**Tests.** `deep-overload-finishes-no-sync`, and those in `intake.rs`, `admission_control.rs` and `retry_slots.rs`.

**Cost.** An overloaded edge closes more new connections before it can tell an operator's from a phone's. Syncs on connections that stay open, as behind some proxies, are not paced. Three edges with a core each, offered 1,500 returns a second, finished 24,083 in 20 s, against 24,542 before. That is one run each, with the tool at its own limit.

**An independent check of the fix** had one phone sync behind a large write, and the edge took that one sync for its capacity (`large-write-and-one-phone-make-an-edge-drop-connections`). A period now needs three syncs to lower the rate. A few more phones would do the same again.
