# A revoked token finished a slow request

**Who found it.** An independent check of access.

**How it showed.** A client sent the headers of a write, a read and a sync, was revoked, and then sent the bodies. The write was made, and both replies had a row from after the revocation. A padded body could be held open for two hours.

**Cause.** A token was judged once, when the headers came.

**Fix.** It is judged again after each wait whose length the client chooses: in `receive`, through which every body comes, and in `reach`, which waits for a read token. That covers expiry, dropped keys and removed issuers too.

**Test.** The case `revoked-token-finishes-a-slow-request`.

**Cost.** One more look at the charter for each request, with no signature check.

**Not taken.** To race every handler against the revocation, as streams do. A write that the core had taken would then be answered 401, which says that it changed nothing.

**Wrong guess.** That every route has the core judge its grant. The export did not, as an independent check of the fix showed (`revoked-export-finishes-a-slow-request`).
