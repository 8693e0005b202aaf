# An application of `c662031f` was current on a view that it could not compile

**Who found it.** Two independent checks.

**How it showed.** A view gained `FILTER`, `AVG` or `ILIKE`. The application fell back on its own definition, was served, and listed a capped ad for good.

**Cause.** An edition names only what is sent. Only tops and left joins had been given another.

**Fix.** Edges do not serve such an application a view that its release cannot compile, or that reads one. It keeps its last rows, and is not current.

| Option | Why not |
|---|---|
| Compare a digest of the device's whole plan | That release sends none, and cannot be changed. |
| Another edition for such views | `cd8b256e` has them under today's edition, in folders and in requests. |
| Tell from the plan | `FILTER` compiles to `CASE`, `AVG` to a quotient, and `EXISTS` to a join. |

So it takes a list of words. It is complete, since it was read from the difference between the two releases' compilers.

**A wrong guess.** We first told that release by its lack of narrow tallies, which `cd8b256e` lacks too. An independent check found that its applications then got no such view (`earlier-game-gets-no-view-with-a-left-join`). Only `c662031f` announces the first form of packs.

**Tests.** `sources::a_game_of_the_first_release…`, `old-game-calls-its-old-view-current-under-new-sql` and `old-game-calls-a-view-current-that-gained-a-filter`.
