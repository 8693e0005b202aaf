# A sale behind two saves still counted its stock

**Found by** an independent check. A till inserted a row anew, with an add in the same call, and a server then saved that row twice. The insert was listed as overruled, but the add counted.

**Cause.** An edge declined a call only if the row itself proved that the winner had not seen the insert. After two saves the row cannot tell.

**Fix.** It also declines the call if the insert has lost and comes for the first time, since no winner has seen it then. An edge that lacks an earlier copy takes a retry for a first time. As for any declined call, the refusal is final only once a keeper confirms that it has not counted it.

**Test.** `sale-behind-two-saves-still-counts-its-stock`.
