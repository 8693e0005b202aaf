# Links, and the thread that runs the core

These were reasoned from the starting design's choice of TLS over TCP. We built one version, and did not measure the others.

**One connection for each direction.** Sharing one between two edges needs a rule for when both dial at once, and for which of two is
the dead one. With one each way, the sender owns its connection and the receiver keeps no table. It costs twice the sockets and handshakes: about 24
sockets an edge at 100 edges.

**Heartbeats, not TCP keepalive.** A peer that loses power closes nothing, and a paused process or a relay still acknowledges bytes. So both
ends speak once a second, and 4 s without a byte, or without progress in writing, ends the link. ([Later](a-thousand-edges.md), 3 s and 9 s.) The limit is on progress, under TLS, so a large
message on a slow link is not cut off. (The core's own timers [did cut it off](bugs/slow-links-between-edges.md), and no longer do.) A dial gives up after 2 s and backs off for at most 0.5 s, since the kernel's own retries
slow down, and healing would wait for them.

**The sender drops, the receiver waits.** The core repeats what matters, so a full queue drops. But bytes that have crossed the network are not thrown
away: when the inbox is full, the receiver stops reading. Edges and clients have separate budgets, so devices cannot fill the edges' share.

**One long message of each topic is under way on a link, and a second is dropped.** Reports, answers to comparisons and carried sums shared a topic, whatever node they were about.
Each round sends them in the same order, so once they passed a piece (1 MB), the first shut out the others for as long as it kept changing. A test that sends seven such messages saw two leave.
Each kind now has a topic for each node, and summaries one for each ledger. A queue would need a bound, and would deliver totals that are out of date.

**Carried batches go in pages.** A wiped keeper was sent all that an edge carried for it in one answer. That was built in memory in one turn, and beyond 2 GB was never taken, so the keeper would have waited for good.
A page is 2 MB and says where the next begins, and the edge has not answered until the last. Leaving the batches to the usual offers would be simpler, but the keeper could then not tell when it has them all.

**The seat is claimed, then proved.** The dialler says its seat, and the TLS library checks that its certificate has that seat's name. So we parse no X.509.

**Reads run on the core's thread**, just after a commit. A snapshot for other threads would mean a copy or a persistent structure for every view, on a machine with one core.
A read only picks rows, which are shared; the JSON is made on the network thread. Threshold reads and streams are the same thing as a read, tried
again after each commit. The cost is that a digest of a large table holds up a group.

**A stream's cursor is good only at its edge, in that run.** Edges pass through different intermediate states, so "the changes since" has no meaning at another
edge without that edge's history. A reset and a snapshot are always right.

Our figures for 100 idle edges on one overloaded machine, with an empty catalog: one of them had 4 threads, 2.4 MB of memory of its own beside 15 MB of shared program, and 12 edges to gossip with. They
used 0.8% of a core each. An edge that had been killed for 5 s showed a write made meanwhile 0.15 s after it was started.
