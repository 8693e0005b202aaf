# Apply moved the columns of a view's key

**Found by** independent checks of the SQL.

**How it showed.** After (game, campaign) became (campaign, game), or a column was put first, a server that read by key got another row.

**Cause.** Keys were compared as sets of names, and not at all if the view was all key. Servers give keys by position.

**Fix.** The old key and the new must agree in order, as far as the shorter goes.

**Tests.** `apply-swaps-the-columns-of-a-views-key` and `apply-gives-a-view-another-first-column`.

**Wrong guesses.** That a view which was dropped and brought back needed no such rule, since devices go by names. An independent check of the fix read one by key (`dropped-view-comes-back-with-its-key-swapped`). The rule now holds of those too, unless the present file already breaks it.

**Cost.** Such a change needs a new view.
