# Ticks

**Partly overturns** [redo-log.md](redo-log.md), which chose the short wait.

## The problem

A return's profile is flat, and much of it is waking with cold caches. A phone on a real link waits seconds for its bytes, so a median of 25 ms on loopback buys it nothing.

## The design

| Question | Choice |
|---|---|
| When to tick? | While eight different subjects have made a new connection within a second. A count of syncs would slow one device that syncs in a loop, and a proxy with open connections has no handshakes to share. |
| Who waits? | Only devices. A prototype stopped the one network thread for everybody, so a server's safe write would have taken three ticks. Turning ticks off while servers are active would let ten reads a second undo the gain. So a resting thread waits on a second poll set, which has the servers' sockets. |
| Links? | A thread of their own, since a packet does not say whether a server waits for it until it is read. A copy that only a device waits for does not wake the core. |
| When does a thread rest? | Once a look at its sockets has found nothing. So a full thread never rests, and the core then goes on after half a tick by itself. |
| Admission control? | Unchanged. A sync waits for the core about one tick, which is under the strict target of 35 ms. |
