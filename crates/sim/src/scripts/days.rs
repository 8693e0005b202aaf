//! Midnights and wrong clocks.

use super::*;

#[test]
fn fixed_seeds_close_days_amid_faults_and_wrong_clocks() {
    let mix = |seed| Mix { has_export: seed % 2 == 1, ..Mix::draw(seed) }.with_days(seed);
    let histories = (0..80).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    assert!(summary.paths["dates_agreed"] > 500);
}

#[test]
fn fixed_seeds_tell_a_closed_day_from_a_loss() {
    let mix = |seed| Mix::with_double_losses(seed).with_days(seed);
    let histories = (0..80).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
}
