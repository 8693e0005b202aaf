# A phone was sent rows that its view leaves out

**How it showed.** The holder of a table joined with a set was sent every row of the table, and the holder of a filtered set every key. The SDK hid them. A join with
an aggregate did the same, and a second `LEFT JOIN` sent its whole tally.

**Cause.** Whatever is not monotone is done by the holder, and the cut sent all the inputs of that whole.

**Fix.** The edge applies the view's conditions on a tally's key, and sends a later lookup only the keys of rows that the holder has. A join with a tally or an
aggregate really needs both sides. So a new file must grant it `WITH UNMATCHED ROWS`, and `check` and `apply` say what is sent. A cluster that has such a grant keeps
running.

**Tests.** `rows_outside_a_view`, `set_outside_a_view`; `flow/tests/sql/new_files.rs`, which also pins the hashes that folders hold.

**Cost.** Views that are now sent less take a new edition, so phones fetch them once more, and show the old rows meanwhile. Versions keep their ids. What a phone was
sent before stays known to it.

**Wrong guess.** That the edge could send a row once its key is in the set. Downloads find what a phone lacks by the dots of edits, and such a row would come with no
new dot.
