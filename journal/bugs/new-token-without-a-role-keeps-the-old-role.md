# New token without a role keeps the old role

**Who found it.** An independent check of the clients and connectors, at `2c0f1acd`.

**How it showed.** A game is opened with the option `role="phone"`, and a token that names the role `guest`. The operator drops that role from the issuer, whose tokens then name none, and the game sets such a token. Edges take it for `phone`, but the device goes on as `guest`: it refuses impressions with `Forbidden`, so they are never recorded. After a restart it takes them.

**Cause,** from reading. `Device::set_token` (crates/driftwood/src/device.rs) gives `Token::parse` the previous token's role as the default, where `open` gives the configured one.

**Fix.** The device keeps the default role that `open` worked out, and `set_token` uses that.

**Test.** The case `new-token-without-a-role-keeps-the-old-role`.

**Cost.** A game with no default role now gets from `set_token` the error that its next `open` would give.
