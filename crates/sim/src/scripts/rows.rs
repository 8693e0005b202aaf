//! Phones and servers that write the rows of one table.

use super::*;

fn play_rows(mix: impl Fn(u64) -> Mix + Sync) -> Summary {
    let histories = (0..40).into_par_iter().map(|seed| play(seed, mix(seed).with_rows(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    summary
}

#[test]
fn fixed_seeds_merge_rows_amid_faults() {
    let summary = play_rows(Mix::draw);
    for path in ["row_batches_taken", "rows_swept", "old_edits_forgotten"] {
        assert!(summary.paths[path] > 20, "{path}");
    }
}

#[test]
fn fixed_seeds_keep_rows_with_their_adds_when_both_their_disks_are_lost() {
    play_rows(|seed| Mix::with_aimed_losses(seed, 2));
}

#[test]
fn fixed_seeds_show_fresh_rows_when_nothing_fails() {
    play_rows(Mix::calm);
}

#[test]
#[should_panic(expected = "counts in part")]
fn known_issue_a_clones_row_counts_without_its_add() {
    play_rows(|seed| Mix::with_forks(seed).with_packs(seed));
}
