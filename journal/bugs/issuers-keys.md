# An issuer's keys that never worked

**Who found them.** An independent check of what other systems have got wrong, at `2c0f1acd`.

**`new-key-under-an-old-kid-is-not-fetched`.** An issuer replaced its key and kept the `kid`, and its users were refused for up to five minutes. Edges fetched only for an unknown `kid`.
Now they fetch for any signature that no key fits, within the same six fetches a minute. A forged token may so wait 1.5 s for its refusal.

**`issuers-key-with-a-zero-byte-is-taken-but-never-works`.** A modulus with a sign byte passed `auth add`, and then fitted no signature. Leading zeros are now dropped, before the key's length is judged.
