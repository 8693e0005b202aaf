//! Each side of a split counts on from all that it has shown, though a total had overtaken its parts.

use anyhow::ensure;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};

use super::*;

/// Passes a total along by read tokens, splits the cluster, and has a whole ledger beside the last reader count more.
/// So many `other_keys` rise together with the total.
fn split_behind_a_total(seed: u64, drops_shares: bool, other_keys: i64) -> Result<()> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let has_guests = seed.is_multiple_of(3);
    let edges = if has_guests { 8 } else { [9, 12, 15][rng.random_range(0..3)] };
    let tuning = Tuning { fan_out: if has_guests { 7 } else { 2 }, ..Tuning::default() };
    let mut world = World::new(seed, Mix { tuning, has_guests, ..Mix::quiet(edges) });
    world.network.drops_shares = drops_shares;
    world.install_phones()?;
    world.run_for(rng.random_range(8000..9000))?;
    let add = |world: &mut World, edge, key, amount| {
        let write = world.tally_write((relation("impressions"), key, TallyOp::Add(amount)));
        world.write_at(edge, write, false);
    };

    let readers = Vec::from_iter((0..3).map(|_| EdgeId(rng.random_range(0..edges))));
    for keys in Vec::from_iter(0..other_keys).chunks(5000) {
        let adds = keys.iter().copied().map(tokens::add).collect();
        let request = Request::Write(slow::operator(), adds, Durability::Saved);
        world.call(readers[0], request, Call::Operator(Job::Write(Vec::new())));
    }
    add(&mut world, readers[0], 0, 100);
    world.run_for(100)?;
    for pair in readers.windows(2) {
        let token = world.token_of_a_read(pair[0])?;
        world.request(pair[1], Request::Reach(token))?;
    }
    let ledger = world.layout.ledgers().choose(rng).context("no ledger")?;
    let near = world.layout.ledgers_near(readers[2])[0];
    let side = [world.layout.keepers(ledger), world.layout.keepers(near), &readers[2..]].concat();
    world.cut_off(&side);

    // Edges that are not at rest compare no totals.
    let is_at_rest = rng.random_bool(0.5);
    let run_for = |world: &mut World, duration_ms: u64| {
        (0..duration_ms / 500).try_for_each(|_| {
            if !is_at_rest {
                add(world, side[0], 1, 1);
            }
            world.run_for(500)
        })
    };
    let counts = |world: &World| -> Result<Vec<u64>> {
        side.iter().map(|&edge| world.read_level(edge, "impressions")).collect()
    };
    run_for(&mut world, 20_000)?;
    let before = counts(&world)?;
    add(&mut world, side[0], 0, 50);
    run_for(&mut world, 5000)?;
    let after = counts(&world)?;
    let have_risen = before.iter().zip(&after).all(|(before, after)| before + 50 == *after);
    ensure!(have_risen, "an add of 50 takes {side:?} from {before:?} to {after:?}");
    Ok(())
}

#[test]
fn an_add_on_one_side_of_a_split_shows_in_full_at_all_its_edges() {
    let failure = |seed| Some(format!("{seed}: {}", split_behind_a_total(seed, false, 0).err()?));
    let failures: Vec<_> = (0..90).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn it_does_so_too_if_the_total_came_among_thousands() -> Result<()> {
    (0..30)
        .into_par_iter()
        .try_for_each(|seed| split_behind_a_total(seed, false, 2000).context(seed))
}

#[test]
#[should_panic(expected = "an add of 50")]
fn known_issue_totals_beyond_the_quota_of_shares_hide_a_sides_adds() {
    (0..30)
        .into_par_iter()
        .try_for_each(|seed| split_behind_a_total(seed, false, 140_000))
        .unwrap();
}

#[test]
fn without_shares_those_splits_hide_adds_in_tall_trees_and_beside_guests() {
    let is_hiding = |seed: &u64| {
        split_behind_a_total(*seed, true, 0)
            .is_err_and(|why| why.to_string().contains("an add of 50"))
    };
    let hiding: Vec<_> = (0..90).into_par_iter().filter(is_hiding).collect();
    for has_guests in [false, true] {
        assert!(hiding.iter().any(|seed| seed.is_multiple_of(3) == has_guests), "{hiding:?}");
    }
}

#[test]
fn edges_that_keep_no_ledger_break_no_promise_among_every_fault() {
    let mix = |seed| Mix { edges: 8, has_guests: true, ..Mix::draw(seed) };
    let histories = (0..40).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
}
