# The console: saying only what it knows

Tried as an operator would use it, the console said "All is well" after its own edge had died, showed a phone the operator's page, and said
"No rows" of a row that existed. Each had a cause that was wider than the report.

## An answer had no age

A page drew an answer once and forgot it. One notice was shared by all polls, and any success cleared it, even a poll that had asked nothing.
That was the warning that kept vanishing. Now each poll keeps its answer, its error and when the next is due, and the whole page is a function of those.

To tell a hung edge in 5 s:

1. **A short timeout on every request.** Rejected without building: a survey rightly takes 3 s when another edge hangs, and longer when hundreds do.
   The wrong edge would be blamed.
2. **A heartbeat,** `/v1/whoami`, which does not pass through the core. Chosen. It is asked each second and is late after 2.5 s. It is not
   aborted then, so a slow link still gets through.

## The banner had its own logic

It rebuilt a verdict from the survey's parts, and so missed each shortfall that was added later: suspended views, rival versions. It also never had
the notes of `status`. The sentences and a `severity` now come from `api/src/verdict.rs`. The page adds only lag, which takes two surveys to see.

## One survey for all

Digests cover what the caller may read, and the cache ignored the caller.

1. **One survey with the edge's own authority, filtered for each caller.** The cheapest, but it gives an edge a right that it now lacks.
2. **A survey for each token.** Exact, but ten operators at 1,000 edges would cost 2,000 connections a second.
3. **One for each role.** Chosen: only two roles may ask. One in which some edge refused the token is kept for that token alone.

Reading that code showed another fault. A survey that waited 3 s for a silent edge had expired before it ended, so each viewer in the queue took
another. It now serves all who came while it ran.

## Measured

One machine, under a load of about 40 on 32 cores, with a debug build. A paused edge was named after 3.4 s, the notice was there at each of 400 looks in the next 40 s,
and "All is well" came back 1.3 s after it woke. A search for the last of 1,000,000 rows took 0.6 to 0.8 s in six runs.

## Large counts

They were kept as opaque JSON, which threw in the first `Math.max`. They are `bigint`s now. The API's types are generated from `openapi.json` with
every 64-bit integer as `number | bigint`, so tsc refuses the whole kind.

## Libraries

- **Preact** (12 KB) patches the page. A patcher of our own would have to get keys, focus and form fields right. Its hooks import a bare name,
  which needs an inline import map and so a looser content security policy. So pages are plain classes, and everything is drawn again four times a second.
- **dagre** (51 KB) places the graph. elkjs was not tried. A straight line between dagre's points can cut a node's corner, so wires go straight
  down through each row, and bend only between rows. No wire in `examples/shops` passes a row, so the test adds a view that has one.
- eslint 10 needs Node 20.19, and Debian 12 has 18, so the check uses eslint 9.
