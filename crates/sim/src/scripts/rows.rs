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

/// A till sends its writes again if a reply is lost, or a keeper lacks them. So its batches overlap.
#[test]
fn a_cut_off_edge_counts_each_sale_once_of_overlapping_batches_that_a_phone_relays() -> Result<()> {
    let (till, courier) = (0, 1);
    for loses_replies in [false, true] {
        let mut world = World::new(1, Mix::quiet(5).with_rows(5));
        world.install_phones()?;
        world.run_for(3000)?;
        let keepers = world.layout.keepers(world.phones[till].identity.home).to_vec();
        let others = Vec::from_iter(world.seats().filter(|it| !keepers.contains(it)));
        let alone = others[0];
        world.isolate(alone);
        world.cut_off(&[keepers[1], others[1]]);
        world.run_for(3000)?;
        for sales in 1..=3 {
            let keeper = keepers[usize::from(!loses_replies && sales == 2)];
            world.write_row(till, true)?;
            world.sync(till, keeper)?;
            if loses_replies {
                world.relaunch(till)?;
            }
            world.run_for(3000)?;
            for edge in [keeper, alone] {
                world.sync(courier, edge)?;
                world.run_until(|it| !it.phones[courier].is_syncing)?;
            }
            let rows = world.core(alone).replica().read(relation("forms")).len();
            // Each sale's probe adds the next power of four to one count.
            let shown = (rows, world.read_level(alone, "probes")?);
            assert_eq!(shown, (sales, (1 << (2 * sales)) / 3), "lost replies: {loses_replies}");
        }
    }
    Ok(())
}

#[test]
fn fixed_seeds_count_the_rows_of_clones_with_their_adds() {
    play_rows(|seed| Mix::with_forks(seed).with_packs(seed));
}
