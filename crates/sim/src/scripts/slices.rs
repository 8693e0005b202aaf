//! Fixed seeds in which phones hold slices, and change their claims.

use rayon::prelude::*;
use strum::VariantArray;

use crate::{Summary, faults::Fault, mix::Mix, play};

fn play_seeds(seeds: u64, mix: impl Fn(u64) -> Mix + Sync) -> Summary {
    let histories =
        (0..seeds).into_par_iter().map(|it| play(it, mix(it).with_slices(it).with_packs(it)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    summary
}

#[test]
fn slices_equal_their_model_under_every_fault_and_change_of_claims() {
    let summary = play_seeds(150, |seed| Mix { has_upgrades: seed % 4 == 0, ..Mix::draw(seed) });
    for fault in Fault::VARIANTS.iter().map(<&str>::from).chain(["claims_changed"]) {
        assert!(summary.faults.contains_key(fault), "{fault} never struck");
    }
    assert!(summary.paths.contains_key("phones_that_are_not_current_compared"));
}

#[test]
fn slices_are_fresh_without_faults() {
    assert!(play_seeds(20, Mix::calm).paths.contains_key("current_phones_compared"));
}

#[test]
fn slices_are_reset_when_what_they_show_is_lost() {
    assert!(play_seeds(30, Mix::with_double_losses).paths.contains_key("phones_reset"));
}
