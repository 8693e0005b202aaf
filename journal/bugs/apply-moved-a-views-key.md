# Apply moved the columns of a view's key

**Found by** independent checks of the SQL.

**How it showed.** After (game, campaign) became (campaign, game), or a column was put first, a server that read by key got another row.

**Cause.** Keys were compared as sets of names, and not at all if the view was all key. Servers give keys by position.

**Fix.** The old key and the new must agree in order, as far as the shorter goes.

**Tests.** `apply-swaps-the-columns-of-a-views-key` and `apply-gives-a-view-another-first-column`.

**Wrong guesses.** That the rule belonged with the other rules for views. Those are also held against every view that devices once read, so a cluster that had already moved a key could have applied no further file. Devices go by names.

**Cost.** Such a change needs a new view.
