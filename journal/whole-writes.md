# Whole writes, counted in any order

**Overturns** the gaps of [sealing.md](sealing.md) and [safe-or-in-doubt.md](safe-or-in-doubt.md). It builds rules 1 and 2 of [the proposal](counting-proposal/proposal.md), with [objections](counting-proposal/objections.md) 5, 6, 7 and 10.

## The problem

A writer's mark was one number, so its updates counted only in order. One lost batch then held up every later one. Four mechanisms got round that: fillers, claimed gaps, stranded batches
and vouchers, 512 lines in files of their own and more in their callers. Three open bugs were theirs. And nothing recorded where a write ends, so a damaged page or a clone's mark could cut one in two.

## Marks

A mark is now a set of spans, each with the writer's hash at both ends. Any batch counts as it comes, but for the stamps that the book has.

| Option | Why not |
|---|---|
| Number writes, as proposed | A `WriteId` is public, and is a count of updates. Every page, stamp, mark and note would need a migration or a second numbering |
| **Keep update numbers, and record where writes end** | Chosen. The ends are a trailer of a page or a batch, left out if each write has one update. So every old page, body and stamp is valid as it is |
| A list of ranges in each mark | A hostile phone's list would be rewritten and sent whole. Each span is an entry of its own instead |
| A hash only at each span's end | Two spans could not be joined. The hash is a polynomial, so with both ends the join is associative, and the order of counting does not matter |

The span from the start of a sequence takes 28 bytes in memory and has the same record on disk as before. Only the pile's header is migrated: where a batch was counted from becomes the runs that it has admitted.
A batch that was waiting behind a gap has admitted none, and counts when its book opens. Old fillers still move a mark without updates, since notes do that too.

Folding went from a pass over a writer's batches to one batch at a time. Withholding lost its order too, so a lone batch hides only itself from phones.

**A call that is too large.** Write ends must be the same in every copy of a folder, or a keeper would take an honest resend for a clone's. So they are fixed when the call is made, and never when it is sent.
A write must then fit any batch, and the smallest is the 32 KB of a link that drops. A larger call is stored as single updates. Cutting it into writes of 32 KB was built first: it bought nothing, and moved where batches end.

**A write that a clone's mark has entered** is left out whole, though its stamps are taken. At first the keeper noted that as a doubt. A note covers all of a writer's updates up to a place, so it put the
original's verified writes in doubt. Now the keeper flips a bit of the span's hash. The hash alone would not do: `[a]` and `[a, b]` agree at the first place.

**A reset can now come after a write is safe,** where the write used to wait behind its gap. The phone's own number then falls to the edge's bound, which is coarse away from the cap.

## Twins

Two keepers may each have shown another body under one stamp. To let one win takes a read back, and the greater total of each key splits both. So both count.

| Option | Why not |
|---|---|
| Give the loser, or both, a derived writer | A keeper that has folded the stamp cannot tell the derived batch from a new one. With one wiped keeper it doubles |
| A strong hash for each write | 5,000 hashes for each return, to serve a case that is nearly never met |
| Send `admitted` only in answers | A keeper's total leaves one round trip after its batch, and its mates would learn of the twin in that same round trip |
| Count the pile again for each twin | A hostile phone could ask for that 50 times a second |
| **One digest for each batch, and compare writes only where admitted runs overlap** | Chosen |

Two writes are the same if they have the same stamps and the same updates. That is an equivalence, so keepers agree in any order. Taking only a common prefix for shared is cheaper, and is not one.
Only devices' batches have a digest, so stamps and read tokens keep their form. A copy of such a batch is confirmed by its body. That ends "two bodies, then a lost disk".

A keeper whose book is new keeps none of its own totals when it adopts a mate's: it has shown nothing, and what it has counted may be a late twin.

## What it costs

Three edges in one process, on storage in memory, took 9,000 batches of 5,000 adds with skewed keys, and folded them. The figures are microseconds of CPU for a batch, at all three together,
in three alternate runs of the tests' optimised build on a heavily loaded machine.

| Change | Before | After |
|---|---|---|
| Marks as spans | 399, 380, 354 | 419, 308, 371 |
| Twins | 350, 339, 385 | 401, 368, 359 |

The first is lost in the noise. The second may be 5%. A device's batch id is also 16 bytes longer between edges. And a mate must now be sent each of a device's overlapping batches, though it has counted their stamps.

## What stays

A keeper that was left out of a pact, or runs on an old disk, may show a twin whose stamps its mates have folded. It cannot be added to their totals, because in another history it is the very write that they folded, and their books are the same
but for a hash that later updates have moved on. It cannot be dropped, because reads would go back. So each key takes the greater total, and that write may count in part.
