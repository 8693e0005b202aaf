# Revoking, and rotating keys

The first build had one token key, one seal key and one CA for good, and no way to shut a device out. These options were reasoned, not measured.

**Revoked subjects** are in the [charter](changing-the-layout.md), so they spread in about a second and come with catching up. Each has a count that is odd
while it is revoked, and a time until which it must be remembered. The list has a floor that only rises, and drops what is below it. The time comes first
in the order of two entries. With the count first, a newer entry with an earlier time would be dropped, and an older one would come back.

A connection remembers which key signed its token. So each request is judged anew with two look-ups and no signature. Streams and threshold reads
watch the charter. Writes do not: one that was cut short with 401 might have taken effect.

**Token keys** are a set with a floor, not a set with tombstones. Two administrators who each dropped the other's key would have left none. Tokens carry no
key id, since other programs mint them. The newest key is tried first, so an old token costs a second check (40 µs, from [tokens](tokens.md)) until its key is dropped.

**Secrets are not in the charter,** which any operator can read. The command gives each edge its files over HTTPS, and the edge saves them before it uses them.
Watching the files would have left the copying to the operator, and the command could not have known when a step was done. A key and its certificate are in one
file, so that a crash cannot part them.

**Certificates** do not expire, so each names a generation, and the charter has the oldest that may link. A revocation list would have grown by a
thousand entries at each rotation. Replaced and retired edges are refused by tenure and by seat.

**A new CA** must work for a phone that has been offline for months.

| Option | Verdict |
|---|---|
| Phones fetch the new CA, and edges switch later | Every phone must sync in between. |
| Edges pick a certificate for each client | Clients do not say what they trust. |
| The old CA signs the new one, and edges show that too | Chosen. Old and new clients both connect, with no change to them. |

It costs each handshake one more certificate until `--finish`. Links trust only the new CA as soon as all edges have its certificates. The CA could not
have a path length of 0 any more.

What is left: clients check no list, so a stolen edge's certificate stays good to them, for its own host names, until the CA is rotated and finished.
