//! Phones whose roles and claims change, and games that are ahead of their edges.

use super::*;

#[test]
fn fixed_seeds_change_tokens_amid_faults_and_every_saved_write_counts() {
    let mix = |seed| Mix { has_tokens: true, has_upgrades: seed % 2 == 1, ..Mix::draw(seed) };
    let histories = (0..60).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    assert!(summary.faults["token_changed"] > 0 && summary.paths["forbidden_writes"] > 0);
    assert!(summary.paths["uploads_declined"] > 0);
}
