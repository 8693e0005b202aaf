# Pages missed rows, repeated them, or never ended

**Found by** independent checks of the SQL and of the clients.

**How it showed.** Between two pages of a `CROSS JOIN`, a bid fell, and two keys were never given. If a count rose instead, the pages never ended. On a phone, a key whose count had risen came twice.

**Cause.** The place was a whole row. Its new version sorted before or after that place.

**Fix.** `Rows::after` cuts each factor's part of the place to that factor's own key. Edges and phones share it.

**Tests.** `pages-of-a-product-miss-rows`, `phones-pages-give-a-key-twice`, and `pages_give_each_key_once_though_every_count_rises_between_them` for the pages that never ended.

**Wrong guesses.** We first meant to use the view's key. But in `(campaign, count, slot)` that has the count in it.

**Cost.** One search for keys for each factor, when a view is compiled. `next` has the same form.
