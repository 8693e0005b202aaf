# One failed request was taken for silence

**Found by** CI.

**How it showed.** In `free_writers`, `ledger seal` once said that a running edge "does not answer". In two tests, `cluster replace` said that no edge answers, while they were starting.

**Cause.** Both asked once. Why that one request of `ledger seal` failed is not traced: 48 more runs on a loaded machine all passed.

**Fix.** If no edge answers, both ask again after 2 s. The two tests wait for an edge to start.

**Tests.** Those three, which show it only by chance.

**Wrong guesses.** That the edge was still starting in `free_writers`. It had already answered `/ready`.

**Cost.** Those two refusals take 2 s longer.
