# A stolen administrator's token could outlast every rotation

**How it showed.** The thief posted a token key of its own with the highest number, and it survived `rotate token-key --finish`. A thief could also
raise a floor, and so drop the operator's key, cut every link, or disable `revoke`; or give an edge another CA.

**Cause.** The token that a rotation is meant to end had the right to change the keys.

**Fix.** A change of keys needs an *endorsement*: a certificate from the CA whose only name is a hash of the change. No token gives that, nor does
`token.key` or an edge's key. `--finish` also checks that its key is the only one left at every edge.

**Wrong guess.** Letting numbers rise only by one. The thief then adds the next key, and drops the operator's.

**Tests.** `lasting_token_key`, `a_stolen_administrators_token_changes_no_key_and_cannot_make_the_leak_last`.

**Cost.** `rotate` needs `ca.key` for every kind of key, and keys can no longer be posted with a token alone. Edges still trusted each other, which was
[another bug](stolen-edge-planted-a-key.md).
