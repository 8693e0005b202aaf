# A deep overload finished no sync

**Found by** an independent check under stress. Sixteen edges shared one core, and 7,000 phones returned in 10 s. About 1,500 finished, and then none for 95 s.

**The cause.** Every guard assumed a whole core: a queue of 64, 200 refusals over TLS a second, and 200 phones called back a second. A sync that had queued for 400 ms was dropped, after its handshake was paid for.
That kept the queue short, so the edge never seemed busy, and let every retry in.

**The fix** (`driver/intake.rs`). The core measures each sync's wait, without the time in the last commit. While most wait over 100 ms, the rate of new connections falls below what was just served. Otherwise it rises by 15% in 400 ms.
Refusals over TLS and `Retry-After` follow that rate. A sync that is in is dropped only after a second.

We reasoned about two other measures. A sync's whole time would throttle an edge in a partition, or on a slow disk. A bound on open connections would be filled by slow phones.

**After.** With this change alone, in one run, all 7,000 finished within 75 s, and no answer was wrong. The worst 5 s had 37 syncs. Most of the remaining waste was copies to stand-ins, which slow answers set off.

**Tests.** `deep-overload-finishes-no-sync`, and those in `intake.rs`, `admission_control.rs` and `retry_slots.rs`.

**Cost.** An overloaded edge closes more new connections before it can tell an operator's from a phone's. Syncs on connections that stay open, as behind some proxies, are not paced. The top rate was not measured again.
