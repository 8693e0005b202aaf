# Checks that let a wrong answer pass, or that hung

An independent review read these in the source. No bug of the runtime was behind any of them.

| Check | What it let through | Now |
|---|---|---|
| The audit | A replaced row that came back, as `removed_on_a_lost_disk` | No such excuse. `a_replaced_row_that_comes_back_is_caught_though_what_first_removed_it_was_on_a_lost_disk` |
| The audit | Any sync as `unavailable`, and any request as `overloaded` | Only within 15 s of a fault, after an edge was destroyed or retired, or at an edge that has yet to serve. `a_busy_answer_with_no_fault_to_explain_it_is_caught` |
| The audit | A round that needed `stop-waiting` was reported as agreement | It is reported apart, as `agree_with_operator_s` |
| The simulator | After a restore, every reset of every phone | Only until that phone's first current sync |
| The simulator | Any lost write to a key at which a greater total had outlived its update | Each write must be in its own keepers' totals. `a_total_from_lost_disks_does_not_cover_for_a_smaller_write_that_is_lost` |
| The stories | 90 s for what is promised in 60 | 60 s |
| The stories | A list that was current and wrong, if a later one was right | The first current list must be right |
| The stories | An old build of the `driftwood` command | It is built again if its source is newer |
| Scripted histories | A loop that waits for ever hung the suite | The virtual clocks and the count of requests have limits, and `cargo xtask mutants` ends a test program after 15 minutes |
| `compare` | Redis and PostgreSQL were skipped if missing | They are installed and played |

**Wrong guess.** The first form of the rule for `unavailable` forgot that `--changes` gives phones the addresses of edges that have not started.

**Tests that the other tests could starve.** Those of `load`, `attach` and `compare` hold real processes to 5 s by the wall clock, as they must. They are now a program of their own, `lab/tests/timed`,
in which each run that must pass has the machine to itself. They still need a real disk, as the README says. And `roam`, in the stories, took an edge that gave no list for one that gave a wrong list.
It now repeats a sync only if the edge itself counts that it withheld a list, or the phone's adds are not safe yet. Every list that is given must be right, current or not.
