//! Each side of a split shows what its own keepers count, whatever totals it has from the other side.

use anyhow::ensure;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};

use super::*;

/// Passes a total along by read tokens, splits the cluster, and has a whole ledger beside the last reader count more.
/// So many `other_keys` rise together with the total.
fn split_behind_a_total(seed: u64, other_keys: i64) -> Result<()> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let has_guests = seed.is_multiple_of(3);
    let edges = if has_guests { 8 } else { [9, 12, 15][rng.random_range(0..3)] };
    let tuning = Tuning { fan_out: if has_guests { 7 } else { 2 }, ..Tuning::default() };
    let mut world = World::new(seed, Mix { tuning, has_guests, ..Mix::quiet(edges) });
    world.install_phones()?;
    world.run_for(rng.random_range(8000..9000))?;
    let add = |world: &mut World, edge, key, amount| {
        let write = world.tally_write((relation("impressions"), key, TallyOp::Add(amount)));
        world.write_at(edge, write, false);
    };

    // Every edge has this one before the split, so each side counts on top of it.
    add(&mut world, A, 0, 1000);
    world.run_for(5000)?;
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
    let routes = world.cut_off(&side);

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
    let is_within =
        |(before, after): (&u64, &u64)| (*before.max(&1050)..=before + 50).contains(after);
    ensure!(
        before.iter().zip(&after).all(is_within),
        "an add of 50 takes {side:?} from {before:?} to {after:?}"
    );
    // The world has judged each current edge by what the side's keepers had published.
    run_for(&mut world, 2000)?;
    let is_split = world.seats().any(|it| !side.contains(&it));
    ensure!(!is_split || world.paths["current_sides_judged"] > 0, "no edge was current");
    world.network.mend(&routes);
    world.run_for(15_000)?;
    ensure!(world.impressions()?.iter().all(|&it| it == 1150), "{:?}", world.impressions());
    ensure!(
        world.times_anywhere("roll_calls") + world.times_anywhere("updates_perhaps_hidden") == 0
    );
    Ok(())
}

#[test]
fn a_side_shows_what_its_keepers_count_and_is_exact_after_healing() {
    let failure = |seed| Some(format!("{seed}: {}", split_behind_a_total(seed, 0).err()?));
    let failures: Vec<_> = (0..90).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn it_does_so_too_if_the_total_came_among_thousands() -> Result<()> {
    (0..30).into_par_iter().try_for_each(|seed| split_behind_a_total(seed, 2000).context(seed))
}

#[test]
fn it_does_so_too_if_the_total_came_in_a_storm() -> Result<()> {
    (0..30).into_par_iter().try_for_each(|seed| split_behind_a_total(seed, 140_000).context(seed))
}

/// The other side, or two keepers that the rest of the cluster has lost, prepares stamps on its own totals.
#[test]
fn stamps_from_across_a_split_take_nothing_from_what_this_sides_keepers_count() -> Result<()> {
    let (d, e) = (EdgeId(3), EdgeId(4));
    for (side, far) in [(&[A, d, e][..], B), (&[C, d, e, EdgeId(5)], A)] {
        for (far_amount, is_first) in [(1, false), (1, true), (1000, false), (1000, true)] {
            let mut world = settled(6)?;
            world.add_and_wait(A, 100)?;
            let routes = world.cut_off(side);
            world.run_for(15_000)?;
            let mut written = 100;
            for step in 0..6 {
                if step == if is_first { 0 } else { 3 } {
                    world.add_and_visit(10, &side[..1])?;
                    world.add_and_wait(d, 30)?;
                    written += 40;
                }
                world.add_and_wait(far, far_amount)?;
                let stamp = world.prepare_add(far, 20)?;
                world.commit(side[step % 2], &stamp)?;
                written += far_amount as u64 + 20;
                let token = world.token_of_a_read(side[step % 2])?;
                world.request(e, Request::Reach(token))?;
            }
            world.run_for(5000)?;
            for &edge in side {
                let count = world.read_level(edge, "impressions")?;
                assert!((100 + 40 + 6 * 20..=written).contains(&count), "{count} at edge {edge}");
                assert!(world.core(edge).is_current(world.now), "edge {edge}");
            }
            world.network.mend(&routes);
            world.heal_and_judge()?;
            assert!(!world.paths.contains_key("roll_calls"));
        }
    }
    Ok(())
}

#[test]
fn edges_that_keep_no_ledger_break_no_promise_among_every_fault() {
    let mix = |seed| Mix { edges: 8, has_guests: true, ..Mix::draw(seed) };
    let histories = (0..40).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
}
