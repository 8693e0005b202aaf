# Names, addresses and proxies

**The problem.** Public bug reports against other sync systems were tried on Driftwood. Edges never linked when the first of two name servers was silent,
or when their names had only IPv6 addresses. One address's 404 ended a sync, a proxy's 413 stuck a backlog, and phones could not shake hands with nginx.

## A slow lookup

The C library waits 5 s for a silent name server. A dial had 2 s for the lookup and the connection together, and began again from nothing. Lookups also ran in tokio's pool of four threads.

| Option | Why, or why not |
|---|---|
| A longer limit | Every lost SYN would then slow healing, and every sync would still pay the 5 s. |
| A resolver in Rust | It ignores what a phone's system knows, such as a VPN's names, and makes the library larger. Not built. |
| **Keep the system's resolver, never drop a lookup, and use the last answer while one is slow** | Chosen. An old address costs only time, since TLS proves who is there. |

A name's first lookup gets 12 s, which is longer than a phone's 2 s of silence. The other way, to fail the attempt and let a later one find the answer, does nothing for a command that makes
one attempt. The price is that a phone whose lookups all hang takes 12 s, and not 2, to leave each name.

With a silent first server, in a network namespace: three new edges made a write safe after 5.3 s, `status` took 5.3 s, and a new phone synced in 5.0 s. Before, the edges never linked.

## An address that does not work

tokio tries a name's addresses in turn under one limit, so a silent first one was fatal. ureq splits its limit among them, so by its source one silent address of two costs 1.3 s of every sync.
They are now raced, 250 ms apart. ureq does not export its TCP transport, so the race runs one of ureq's own connectors for each address.
With three silent IPv6 addresses before a sound IPv4 one, a new phone synced in 256 ms.

The first attempt to measure that proved nothing: the C library had sorted the local address first.

## Whose refusal it is

A reply without an edge's JSON error is a proxy's, and counts as an edge that is down. An edge's own 401 may come from its clock. To ask every edge would make each expired token cost 17 handshakes.
To ask until three had refused would take the whole patience, 30 s, in a cluster of three with one down. So a client stops one attempt after the second refusal. An expired token costs three handshakes.

## 413

A search for the proxy's limit would need a size in the session, and batches must still end between writes. A link that drops already has small pieces, so a 413 turns those on for the rest of the sync.
It costs one refused request for each large backlog, and a round trip for each 32 KB. Carried edits are still sent in one piece. If that is refused the device needs an edge that has them, which costs only time.

## A public certificate

Choosing by name alone fails in the usual case, where the public certificate is for the very name that shipped games use, and those trust only the cluster's CA. A second port would work, but needs another
listener and firewall rule. Our clients offer no ALPN and browsers always do, so that decides where both certificates have the name. **A client of ours that begins to offer ALPN must be told apart in another way.**
