# The console: slices, live edges and whole boxes

A trial in Chromium left these open: no field for claims, clipped boxes in a graph that opened at 39%, and a dead edge on offer in place of a live one.

## Which edge to offer

The page left out the edges that its last survey had found down. That survey is as old as the last visit to the cluster's page, and a phone's token has none.

1. **Survey all the time.** It still misses an edge that dies with the page's own, and costs 200 requests a second at 1,000 edges. Not built.
2. **Fetch each edge's `/health`.** The content policy would have to allow calls to any origin, and an opaque reply does not tell an edge from a proxy's 502. Not built.
3. **Load each edge's logo.** Chosen. Only `img-src` widens, no token is sent, and an error page is no image. Up to 16 edges are asked, each second, and only while the page's own is slow or silent.

A click asks once more before it signs out. A browser does not say whether an image failed for its certificate, so when no edge answers, the page lists them all as plain links, without the token.

## Boxes

Text wraps by the browser's fonts, so a height cannot be computed beforehand. Each box is drawn with a least height and then measured. If one has grown, the graph is laid out again before it is painted.
A row's boxes share its height, which keeps wires out of them. The graph opens at 85% or more, and Fit shows it whole.

## Slices

**Taken out again,** as a feature. `2645536c` has the code and its tests.

The fields come from `sliced_by`, and the page sends `claims`, which the API already took from operators alone. So the page gains no right. A slice is chosen on Enter and not at each key, since the edge opens each slice that is asked for.

## Found on the way

- `why` gave `NOT EXISTS` as "{true} IS NULL is false: true IS NULL", which is the planner's marker column. It now says that the row must have no match, and whether it has one.
- The graph gave a local table, and a view of one, "0 rows". No edge can know that.
- "Ledgers whose keepers are changing: 0" read as a count. The note now names the edges that each copy leaves and goes to.
