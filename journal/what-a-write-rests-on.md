# What a safe write rests on

**Partly overturned** by [the older row that came back](bugs/older-row-comes-back.md): edits are now fetched in their peer's order, and a stamp is not shown before what it rests on.

## The problem

Cut edge A off, and insert campaign 1 again there. Prepare its delete at A, and commit that at B. B says "safe". Wipe A: the row is back everywhere.
A delete kills the rows that its edge saw. A saw only the new row, and the old row's death was in the insert that was lost.

We then played every chain of one or two unsafe edits at A, followed by a delete, an insert or an update that is committed at B. It is not only deletes of a
replaced row. A delete of a row that A had deleted already is empty, and an update of a row that only A had waits for good. Both were called safe.

Tallies have no such chain. A write to a set or a maximum offers an absolute level, so a remove that follows a lost insert still removes.

## The options

These were weighed on paper. None of the losers needed a measurement to lose.

1. **"Safe" waits for all that the preparing edge had.** A stamp already lists that, so it is three lines. But any unrelated edit that dies with A leaves the write
   unsafe for good, and the delete, saved on two healthy disks, still has no effect.
2. **The stamp carries A's unsafe edits.** They have no bound: an edge that is cut off may have imported a catalog. Carrying only the rows of one key would show half of another write.
3. **The edit carries what it needs, where that is small.** Chosen for inserts and deletes. At first they repeated the deaths of their key that were not safe yet: the rows that
   the safe replica or an unsafe insert has, and that are dead in the latest. That is one dot for each such row, and nothing at all when the key has no unsafe history.
4. **"Safe" waits for just the row.** Chosen for updates. Repeating deaths is wrong there: if the new row is lost and the old one killed, the key has no row at all,
   though nobody deleted it. So the stamp names the updated row, and any edge calls it safe once that is. If the row is lost, it stays "saved". A stamp from the first release names nothing, and waits as in option 1.

## Safe somewhere is not safe here

We first repeated only the deaths that were not safe. That was a wrong guess, which an independent check found. Split four edges AB|CD, insert the row again at A,
and wait for safe. Prepare its delete at A, and commit that at C. C said "safe" and went on listing the old row, whose death only A and B had. With those two
lost, the row was back for good, though both of the delete's own disks survived. A second delete of a row that A had already deleted did the same.

Waiting for the edit's predecessors is not enough, because that second delete has none. Waiting for all that A had is option 1 again. So an edge now lists the rows
that it has seen removed, safe or not, by key (`edits/removals.rs`), and an insert or a delete repeats those. This replaces the index of unsafe rows. The list keeps 16 rows for each of
16,384 keys. For what it drops, or never knew, it keeps the removing edits' dots as one run for each author, and the stamp rests on those. They are mostly old, so every edge has them.
An update rests on its row, and on the edits that removed that key's other rows.

"Safe" now also needs the *second* disk to have what the stamp rests on. A peer's acknowledgement names the earlier dots of the authors whose rows the edit touches, so that
usually costs no time. Anything else is learned from its next hellos, in up to 1.6 s.

## Edits that overtake each other

The same chain needs no stamp. B misses the news of an insert that replaced a row, and fetches the delete that follows. It shows the old row until a digest finds the gap.

Full causal order would need each request for edits to list all that the asker has: a run of dots for each author and table, with each edit, at each edge.
But an edit already names the edits whose rows it kills or updates. So an edge that lacks those asks the same peer for them, once, before it merges. That costs a round trip
only when something was missed.

An insert or a delete also names the rows that its key lost lately, so an edge that has missed their delete does not go on showing them.

## An add behind a lost add

An edge's plain HTTP adds were one writer's sequence. With its mates away, the first may have its second copy on one stand-in, and the next on another. Lose the first stand-in,
and later the edge: the second add is on a healthy disk, behind a gap that nobody can fill. A phone would send its updates again, but an HTTP client keeps nothing.

Skipping the gap is no cure, as the first add may only be cut off. So an add now takes a writer whose batches are all folded. Writers take turns, and a run needs as many as it
ever has unfolded adds. Our first version had no bound, and a review pointed out that 1,000 adds a second, cut off for an hour, would leave 3.6 million marks. A run now
takes at most 1,024, or 29 KB. Beyond that an add does follow an unfolded one, and is safe only once another keeper has counted it, and so has the whole sequence.

## How it is checked

`sim/tests/confirmed.rs` has the chains, the overtaking and both cases of adds. `stories/stamps.rs` has the story on real edges. Seven planted bugs undo one rule each.
