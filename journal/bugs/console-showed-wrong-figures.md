# The console showed wrong figures and verdicts, and kept a token

**Who found it.** An independent check of the console, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A sliced view had "0 rows in all", and a row was "not in" it | The page did not say that it read as its own token | It says so, and how to read as another |
| After its edge had stalled, a table stayed old for ten times as long | The stall was taken for a costly search | Only two slow answers in a row slow the page |
| Every edge was behind once a day had closed | Lag took the totals to rise only | A fall starts the history again |
| An administrator saw "Needs attention", and edges that "agree" | That role may read nothing, so no rows were compared | It is a notice, and the edges are "not compared" |
| A cut-off edge blamed the others | It could not tell | It says that it may be the one cut off |
| After an `apply`, a search stood above unfiltered rows | The new page kept the old field | Each page has its own |
| Why, asked again of a key with a NULL, gave a wrong reason | The field showed NULL as empty text | It shows and takes `NULL` |
| A search for `id in (1,2)` found no rows | It was taken for three words | It is refused |
| A counter that is only exported had "0 added/s" | No edge holds its totals | It has no figures |
| Back, after signing out at another edge, was signed in | Each edge's page keeps its own copy of the token | To move on signs out |

**Tests.** One for each, in `cli/tests/cli/console/`.

**Cost.** If the other edge cannot be opened either, one must sign in again.
