# Tokens, stamps and read tokens

**Partly overturned** by [network-threads.md](network-threads.md): edges now keep a table of verified signatures.

## Bearer tokens are EdDSA

A token is checked at every sync. Our figures, in µs, median of five runs of 1,000, on a machine that was also building:

| | Sign | Verify |
|---|---|---|
| **EdDSA, jsonwebtoken on aws-lc** | **20** | **42** |
| EdDSA, jsonwebtoken on RustCrypto | 42 | 50 |
| ES256, jsonwebtoken on aws-lc | 33 | 68 |
| ES256, jsonwebtoken on RustCrypto | 219 | 273 |
| Ed25519 in ring, the signature alone | 26 | 45 |

jsonwebtoken has no ring backend, so the edge links both libraries. An HMAC would be far cheaper, but then each of 300 edges could mint an
operator's token. With a signature, edges hold only the public key.

We keep no table of verified tokens: in a storm each phone comes once, so it would only miss. A connection remembers its last
token, so a sync of several requests, or a server's stream of writes, pays once. Tokens cannot be revoked one by one; they expire.

## Stamps are sealed

A retryable write is stamped at one edge and committed at any. The stamp is the finished delta with its dots, and the core merges it as it
stands, so whoever could forge one could write anything. Keeping stamps at the edge that made them would defeat their purpose. So the client
carries the stamp, sealed under a secret that edges share, and bound to the caller and the application.

We planned an HMAC. But a read token lists exact counts, and a phone that may add to a counter and not read it gets a token with each write. So
both are encrypted as well. Each message has its own key, from a 128-bit salt, because random 96-bit nonces under one key are good for only
about 2^32 messages: ten days at 5,000 a second.

Rights are checked when a write is prepared. A stamp outlives a later change of the `GRANT`s, though not its caller's last token.
