# Are the tests as strict as before the counting redesign?

An independent check, by a model that wrote none of the change, of every test, judge, fault case and planted bug that differs from `9cbd458`.
A test may change only if it demanded that carriers count, or a mechanism that is gone. Its replacement must be as strict about the outcome.
The check read the differences, and ran only the tests that it changed. It ran no fault case, story or planted bug.

## Looser, and restored

Each passes in its strict form, so none hid a bug.

| Test | What it had lost |
|---|---|
| Three histories of a carrier's second body, in `hostile.rs` | They went with the carriers' sums, though their outcomes still matter: a resend to a wiped keeper, a resend to the keeper that a pact left out, and adds at the one keeper that met the carrier. The last had been a known issue, and had not become an ordinary test |
| `what_a_seal_leaves_out_hides_no_safe_add_to_another_ledger` | It accepted a count of 10, which lacks a safe add of 100, and any count if the phone was in doubt. It now demands 110, folded |
| `a_clones_add_that_a_carrier_held_counts_at_most_once_…` | It accepted 101, which lacks the add that all three keepers had. It now demands 11 |
| The three `a_clones_write_is_whole_or_absent_if_…` | Dropping every twin would have passed. They now demand that the first at a keeper counts |
| `the_copies_of_a_stamp_do_not_make_a_forks_write_under_it_safe` | It no longer demanded that the dropped write is in doubt. It does again, after healing. Until then the write is now only saved, since no edge calls its stamp safe |
| `an_answer_from_a_run_that_has_ended_loses_nothing` | It claimed that two rules are no longer needed, but played one batch, and their counterexamples had needed two. It plays the old models again |

## Known issues that became limits

| Issue | Verdict |
|---|---|
| A replaced machine does not hand over | **A limit.** The owner's machine and a thief's send the same bytes under the same keys. The handover on an operator's word keeps its test |
| Other edges show a write's edits and adds apart | Accepted beforehand as a limit |
| `value` of a tally that a phone may only write | **A definition, and no proven limit.** The behaviour is the same, and the test now asserts it. The number is never above what the phone wrote. But [a sound fix exists](bugs/write-only-tally-keeps-lost-adds.md), so there are no two histories |
| Beyond 256 KB of edits a phone keeps a removed row | **Half a limit.** The two histories prove that it cannot be current. They remove the same row in both, so they do not excuse keeping that, and an earlier design [passed removals on](crossing-a-partition.md). The entry and its test are back |

The other former known issues assert the right outcome. Those of lost totals demand exact counts after two lost disks, and doubt after three or a pact.

## Looser, and left

| Where | Why it stays |
|---|---|
| A full disk need not notice a mate's greater totals while that mate shows adds of its own | Those adds are sent to nobody. To judge the rest, the simulator needs the totals that an edge shares. Edits are still judged |
| `check_doubts` no longer compares the listed writers with the listed amounts, once any total was found lost | The report now also has adds from before that, whose writers nobody knows. It must still have every write that a phone doubts. Large summaries are no longer exempt |
| The story `a_phone_goes_on_after_its_ledger_lost_folds_…` demands at most 7 of the phone, where it demanded 7 | The add now folds before the reset, and a holder of a view knows a count exactly only at its cap. The edges' count is still exact, and the phone's is checked at the cap |
| Three pinned seeds have no script | [Nobody knows what they showed](seeds-to-scripts.md) |

No test noticed that a carrier now also keeps a stamped write to a `SET` from phones that it calls current. [A check on real processes](exact-counts-check.md) did.

Two new checks are weak. Any ledger's status may report a total that has outlived its writes, not only that total's own. And the simulator excuses every twin of a fork, as it did before, though the first at a keeper must count.

## As strict, or stricter

- **The simulator** has lost three excuses: behind a destroyed write, skipped by a filler, and mistaken by a coarse summary. It also judges adds that pass a lost total, and that each write is whole, mixed ones too. A total may outlive a write only after three of that write's disks, where any safe write sufficed. Its time limits are the same, and no fixed set of seeds is smaller.
- **Scripts that lost two disks** now lose the stand-in's too, or have a pact, to reach the same lost total. Their outcomes are the same.
- **Tests of carriers' counts** demand no count before healing, the exact one after it, and "not current" for just the phone whose list may change. Tests of gaps demand that the write counts, where they demanded that it waits.
- **`faults/independent`** judges one lost disk as before. With two it keeps the checks that it had switched off. The other fault cases changed only in their wire format, but for five pinned seeds, which have scripts,
  and `free_writers`. That now sends one update behind each gap, since a gap alone leaves no mark, and allows half as many marks.
- **The load tool, the audit, the workloads and the shared harnesses** keep their limits and their patience.
- **Planted bugs.** 29 of 256 were dropped, each with its code. `batch-behind-a-lone-one-is-called-safe` lives on as `batch-over-a-lone-one-is-called-safe`. Every filter in `checks` still names a test.
