# A large join stopped every edge, or used up its memory

**How it showed.** 12,000 rows that shared a key with 40,000 held up all reads for 47 s. A file that only granted a view of four rows to phones killed three edges in
turn, and one subscription with a server's token killed one. The check of a new file took 1.7 GB itself.

**Cause.** Nothing bounded a join but a check at `apply`. It skipped views whose plans had not changed, though publishing one pairs derivations and not rows. It
never saw later writes, or a cluster's first file. And it had an evaluator of its own, which bounded pairs but not their width.

**Fix.** The bound is now in the operator. A join counts its pairs and the weight of its result. Beyond its room it takes back its output, and only counts until it
fits again. The room depends only on the data, so edges agree. Readers of the view get an error, devices get no piece, streams end, and `status` fails. The check of
a new file runs the same operators aside, with half the room, and covers new grants. Its evaluator is gone, and so is the separate operator for intersections.

**Tests.** `a_join_that_grows_leaves_the_edge_serving`, `a_grant_cannot_kill_every_edge`, `a_server_that_subscribes_to_a_view_cannot_kill_its_edge`;
`the_output_is_the_join_if_that_fits_and_else_nothing_whatever_came_before`; `a_view_whose_join_has_grown_too_large_says_so_at_every_edge_until_it_fits_again`;
`a_view_that_is_too_large_to_publish_is_not_answered_until_it_fits_again`.

**Cost.** A join whose result passes 160 MB, and twenty times its data, no longer runs, however large the machine and even if it was forced. Each change of a join's
input costs one more probe. Crossing the bound costs up to 10,000,000 pairs each time. The bound is for each chain of joins, so many large views can still add up,
and text that a view computes was not counted, which was [another bug](computed-text.md).

**Wrong guess.** The journal had proposed a join that yields to other work. That bounds the pause, but not the memory.
