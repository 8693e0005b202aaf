# Open: what the checks of the fixes of rank 3 found

**Since then:** The cases below now pass, but for `two-phones-of-one-player-erase-each-others-pieces` and `retire-waits-beside-an-unrelated-dead-edge`. The rest is as it was written.

Three independent checks of the fixes found these. Each has its case, which is expected to fail. No cure has been built, so none has a cost yet. A star marks a regression of the fix.

| Case | Cause | Cure |
|---|---|---|
| `growing-bound-hides-adds-from-a-current-edge` | The bound rises faster than the tree, so its margin never shrinks. | Note the adds under it apart from the margin. |
| `undo-with-a-read-only-profile-is-lost` * | `LastApplied::save` drops its error, and no note means a repetition. | Fail if there is no note and edges are silent. |
| `repeated-apply-after-a-restore-undoes-a-revocation` * | The note outlives a restore. | Name the restoration in it. |
| `undone-file-returns-with-a-retired-edge` | `are_all` leaves out retired edges. | Outrank whenever the edges lack the noted version. |
| `lone-edge-takes-a-draft-over-its-kept-policy` | The kept versions share no digest with the draft. | Start an empty disk from the kept versions. |
| `repeated-replace-keeps-a-lost-machines-keys` | A wiped edge is believed that the machine never ran. | Keep that fact beside the witness. |
| `killed-restore-cannot-be-run-again` * | The draft moves up in several renames. | Finish them. |
| `old-game-with-the-right-rows-is-never-current` * | Any test of a key and any lookup on a closed day count as one. | Tie the two to one lookup. |
| `old-game-is-current-with-other-rows-of-a-scanned-set` | A tally that is sent whole has no bounds to ask. | Ask the edge's own derivation. |
| `new-game-is-current-with-other-rows-than-its-old-edge` | The device does not test the reply's features. | Test them. |
| `earlier-game-opens-a-folder-and-lacks-its-past-counts` * | Past counts moved to a new prefix, under the same storage version. | Raise the version. |
| `large-call-never-reaches-an-old-edge-behind-a-proxy` * | A call is one write of up to 1 MB, whatever the edge. | Allow that only once an edge has offered pieces. |
| `two-phones-of-one-player-erase-each-others-pieces` * | An edge keeps one batch's pieces for each subject. | Keep a few. |
| `wrong-file-on-an-empty-disk-strands-saved-adds` | The edge stores the file that it was first started with. | Not known. |
| `retire-waits-beside-an-unrelated-dead-edge` | Not traced. The dead edge may be one of the two recipients of the hand-over. | Not known. |

`new-games-column-reads-a-tally-that-was-never-sent` is fixed, at no cost: `only_adds_columns` now asks `sends_alike`.

**A case that we had taken for fixed.** `edge-calls-old-counts-current-after-a-split-heals` failed once under load. In five more runs of each, it failed once at `e788de38` and once at `de3b896b`, always after 4.7 s.
So the fix is partial, and the case is listed as a race. Our guess is evidence of silence that stays good for 5 s after the split has healed. It is not traced.

**A case that could not be played, once.** With 19 cases at a time, the exporter of `export-misses-a-lost-commit` did not get past three frozen edges in the 20 s of its set-up. It is not traced.
