//! Every kind of history, with downloads in packs.

use rayon::prelude::*;
use strum::VariantArray;

use crate::{Summary, mix::Mix, packs::CacheFault, play};

#[test]
fn packs_from_a_faulty_cache_over_links_that_drop_break_no_promise() {
    let kinds: [fn(u64) -> Mix; 8] = [
        Mix::draw,
        Mix::calm,
        Mix::with_absences,
        Mix::with_a_seal,
        Mix::with_a_restore,
        Mix::with_double_losses,
        Mix::with_changes,
        |seed| Mix { has_upgrades: true, ..Mix::draw(seed) },
    ];
    let mix = |seed| kinds[seed as usize % kinds.len()](seed).with_packs(seed);
    for seeds in [0..200, 200..400] {
        let histories = seeds.into_par_iter().map(|seed| play(seed, mix(seed)));
        let summary = histories.reduce(Summary::default, Summary::plus);
        assert_eq!(
            summary.failed_seeds,
            [0; 0],
            "{:?}",
            summary.stories.first().map(|story| &story.0)
        );
        for fault in
            CacheFault::VARIANTS.iter().map(<&str>::from).chain(["download_cut", "reply_cut"])
        {
            assert!(summary.faults.contains_key(fault), "{fault} never struck");
        }
        for path in ["packs_begun", "later_parts_taken", "wrong_parts_refused", "packs_given_up"] {
            assert!(summary.paths.get(path) >= Some(&10), "few histories reached {path}");
        }
    }
}

#[test]
fn what_is_kept_of_replies_that_are_cut_breaks_no_promise() {
    let mix = |seed| {
        let mut mix =
            Mix { download_piece_bytes: [40, 80, 160][seed as usize % 3], ..Mix::draw(seed) };
        mix.weather.cuts = if mix.is_calm { 0.0 } else { 0.5 };
        mix
    };
    let histories = (0..100).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    assert!(summary.paths.get("cut_pieces_kept") >= Some(&10), "{:?}", summary.paths);
}
