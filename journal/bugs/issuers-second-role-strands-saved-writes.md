# An issuer's second role strands saved writes

**Who found it.** An independent check of the clients and connectors, at `2c0f1acd`.

**How it showed.** An issuer has the one role `phone`, so its tokens name none. A phone saves 7 plays of chess offline. The operator runs `auth add` again to add a second role, and the issuer now names the role in its tokens. The player moves on to go, and syncs. The plays of chess wait for ever, though the key, the audience and the role that they were saved under are all still trusted. This is not known issue 23: no key has been dropped.

**Cause,** from reading. `answer` (crates/edge/src/http/device.rs) checks the earlier token with `Pass::new`, whose `role_of` (tokens/pass.rs) uses the issuer's present roles, and gives `Missing("role")`. The device has the role in `SavedToken::role`, but does not send it.

**Fix.** When an issuer stops having one role, the charter keeps that role in an entry beside it. It is used only for the token under which writes were saved, and only while the issuer still has that role.
An issuer's stored form cannot change, so the entry has a name that no issuer can have.

**Test.** The case `issuers-second-role-strands-saved-writes`.
