# Outside issuers

**The problem.** A login service had to hold `token.key`, which also mints `administrator`. And `nbf` was ignored, since the library checks it only when asked.

## Where an issuer's keys come from

| Option | Why not |
|---|---|
| Only the charter, changed by a command | An issuer rotates when it likes, and nobody is there to run the command. |
| One edge fetches, and gossips | A key set is not signed. A stolen edge could plant a key, which would outlast its replacement. |
| Each edge fetches, and nothing else | An edge on an empty disk could serve none of those phones while the issuer is down. |

Chosen: each edge fetches and saves for itself, and starts from the set that `auth add` fetched, which is in the charter under the CA's endorsement. The price is that an edge which has lost its disk and cannot reach
the issuer may take a key that was since withdrawn. `auth add` again ends that, because a new entry discards what was fetched under the old.

The issuers have a record of their own, which is absent while there are none, so earlier disks need no migration step. In an endorsement's subject they come last and only if there are any, so earlier
endorsements still stand. Unlike the cluster's keys, they need an endorsement even in a cluster that has none yet.

## The subject

A device derives its writers from its subject, offline, so it must get from the token alone the subject that an edge will. "It has an `iss`" would not do: backends may already put one in the cluster's own tokens, and their
folders are bound to the bare `sub`. But a token with an `aud` was always refused, and an outside token must have one. So `aud` decides, and the subject is `ISS#SUB`, where no issuer's name has a `#`.

A `role` claim that the issuer was not given is refused, and not replaced by its only role: some services mark anonymous callers that way.

## Cost

The library still checks signatures and reads keys. Claims are checked by hand, since the issuer must be read before the key is known, and the library would parse them twice more and name no claim in most errors.
One check of the cluster's own token, as the median of 2,000 alternating rounds of ten, in the development profile on a loaded machine:

| Run | Before | After |
|---|---|---|
| 1 | 31.6 µs | 31.3 µs |
| 2 | 29.7 µs | 29.7 µs |
| 3 | 29.6 µs | 29.2 µs |

Five rounds of 10,000 had given 29 to 40 µs for both, which was only the machine's load. Outside tokens were not timed.
