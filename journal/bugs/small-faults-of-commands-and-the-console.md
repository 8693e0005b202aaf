# Small faults of the commands and the console

**Found by** independent checks of the commands and of the console, and by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A line of spaces became a row of a table with one text column | Spaces are text in CSV | It is refused unless quoted, and `export` quotes it. To skip it would drop a real row of PostgreSQL's or of an earlier export in silence. | `a_line_of_spaces_is_a_row_of_one_text_column_only_in_quotes` |
| `cluster replace 4 5` moved edge 4 to the host `5` | Any word was a host | A number is refused | `a_second_seat_or_a_count_is_not_taken_for_an_address` |
| A commit took no room from the budget for writes | Only parsed JSON was counted | It decodes its stamp only once it has room, and not while it awaits a token | None. 101 commits of 1.2 MB at once took only 50 MB before the fix, so a test of the peak could not fail. |
| The console offered an edge that it showed as down | It listed every serving edge | It leaves out those that its last survey found down | `the_console_sees_an_edge_die_and_its_ledger_fall_short` |
| Long texts and operators were clipped, and spaces collapsed | Fixed sizes | Texts wrap, and an operator grows when it is clicked or has the focus | `long_texts_and_operators_can_be_read_whole_and_next_keeps_the_focus` |
| Next lost the focus | It is disabled while a page is read | It takes the focus back | The same |

**What was left,** a dead edge on offer and a graph too small to read, [is fixed](../console-slices.md).

**Cost.** A large commit can wait for other writes, and is refused as `overloaded` after 10 s. An earlier export of one text column needs quotes around a row of spaces.
