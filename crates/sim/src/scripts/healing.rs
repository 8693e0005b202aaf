//! A cluster that replaces silent edges by itself.

use driftwood_protocol::{Edge, RepairWait};

use super::*;
use crate::healing::Silence;

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);
const F: EdgeId = EdgeId(5);
/// Kept by D, E and F, none of which is an elector.
const SECOND: LedgerId = LedgerId(1);
const ASTRAY: &str = "the script has gone astray";

/// A cluster whose `replace-after` is 10 s. Its pairs fold at once, and retain no folded batch.
/// Its phones keep no copy of anything that is safe.
fn healing(edges: u16) -> Result<World> {
    let tuning = Tuning {
        unfolded_bytes: 0,
        retained_updates: 0,
        retained_bytes: 0,
        relay_bytes: 0,
        ..Tuning::default()
    };
    let mut world = World::new(1, Mix { tuning, replace_after_s: Some(10), ..Mix::quiet(edges) });
    world.install_phones()?;
    world.run_for(6000)?;
    Ok(world)
}

fn add_at(world: &mut World, edges: &[EdgeId]) -> Result<()> {
    for &edge in edges {
        world.write_over_http(edge, "impressions", TallyOp::Add(1))?;
    }
    world.run_for(3000)
}

fn kill_for_long(world: &mut World, edges: impl IntoIterator<Item = EdgeId>) -> Result<()> {
    edges.into_iter().try_for_each(|edge| world.inject(Fault::Kill, edge, 0, 1_000_000))
}

#[test]
fn fixed_seeds_heal_amid_faults_and_keep_every_promise() {
    let mix = |seed| Mix::draw(seed).with_healing(seed);
    let histories = (0..40).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    for silence in Silence::VARIANTS {
        assert!(summary.faults.contains_key(<&str>::from(silence)), "{silence:?} never struck");
    }
    for path in ["repairs_chosen", "deaths_outlasted", "ledgers_given_up", "batches_folded_at_two"]
    {
        assert!(summary.paths.contains_key(path), "no history reached {path}");
    }
}

#[test]
fn a_ledger_outlives_all_three_of_its_keepers_with_no_operator() -> Result<()> {
    let mut world = healing(6)?;
    add_at(&mut world, &[A, B, C])?;
    assert_eq!(world.outlast_deaths(LedgerId(0))?, [A, B, C]);
    assert_eq!(world.layout.keepers(LedgerId(0)), [D, E, F]);
    assert_eq!(world.status(D).ledgers[0].writers, 3);
    [A, B, C].into_iter().for_each(|edge| world.undo(Undo::Resume(edge)));
    world.heal_and_judge()?;
    assert!(world.layout.edges().all(|edge| world.layout.ledgers_of(edge).count() == 1));
    Ok(())
}

#[test]
fn an_edge_is_not_replaced_for_many_short_silences() -> Result<()> {
    let mut world = healing(6)?;
    for _ in 0..5 {
        world.inject(Fault::Pause, D, 0, 9000)?;
        world.run_for(11_000)?;
    }
    assert_eq!(world.layout.version(), 0);
    Ok(())
}

#[test]
fn one_keeper_has_its_book_copied_and_folds_nothing_while_two_fold_beyond_a_split() -> Result<()> {
    let mut world = healing(9)?;
    add_at(&mut world, &[D, E, F])?;
    let routes = world.cut_off(&[D, E]);
    world.run_for(25_000)?;
    add_at(&mut world, &[D, E, F])?;
    world.run_for(30_000)?;
    assert_eq!(world.status(D).ledgers[0].behind, [F], "{ASTRAY}");
    assert_eq!(world.status(F).ledgers[0].unfolded_batches, 1, "both sides fold");
    assert_eq!(world.status(A).repairs_await, [RepairWait::SecondKeeper(SECOND)]);
    assert_eq!(world.layout.keepers(SECOND), [D, E, F, A, B]);
    for edge in [A, B] {
        assert_eq!(world.status(edge).ledgers[1].writers, 3, "edge {edge} has no copy");
    }

    // One of the two is enough, though it has missed layouts.
    kill_for_long(&mut world, [E, EdgeId(8)])?;
    world.run_for(20_000)?;
    assert!(world.layout.version() > 1, "{ASTRAY}");
    world.network.mend(&routes);
    world.run_for(30_000)?;
    assert!(world.layout.is_away(E));
    assert_eq!(world.status(F).ledgers[0].unfolded_batches, 0);
    world.heal_and_judge().map(drop)
}

#[test]
fn an_edge_that_was_only_cut_off_hands_over_and_rejoins() -> Result<()> {
    let mut world = healing(6)?;
    let routes = world.isolate(D);
    world.run_for(40_000)?;
    add_at(&mut world, &[D, E, F])?;
    assert_eq!(world.status(A).away, [D], "{ASTRAY}");
    world.network.mend(&routes);
    world.run_for(8000)?;
    assert_eq!(world.status(A).away, []);
    assert_eq!(world.read_level(A, "impressions")?, 3);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_side_with_the_electors_but_no_majority_replaces_nobody() -> Result<()> {
    let mut world = healing(8)?;
    world.cut_off(&[A, B, D, E]);
    world.run_for(40_000)?;
    assert_eq!(world.layout.version(), 0);
    assert_eq!(world.status(A).repairs_await, [RepairWait::Majority { answering: 4, needed: 5 }]);
    Ok(())
}

#[test]
fn a_repair_that_cannot_be_made_says_what_it_waits_for() -> Result<()> {
    for (edges, dead, wait) in [
        (9, vec![D, E, F], RepairWait::AnyKeeper(SECOND)),
        (9, vec![B, C], RepairWait::Electors(vec![A, B, C])),
        (3, vec![C], RepairWait::SpareEdge(LedgerId(0))),
    ] {
        let mut world = healing(edges)?;
        kill_for_long(&mut world, dead)?;
        world.run_for(30_000)?;
        assert!(world.status(A).repairs_await.contains(&wait), "{:?}", world.status(A));
        assert_eq!(world.layout.version(), 0);
        world.undo_everything();
        world.run_for(15_000)?;
        assert_eq!(world.status(A).repairs_await, []);
    }
    Ok(())
}

#[test]
fn a_wiped_edge_waits_for_an_away_one_that_has_its_safe_edit() -> Result<()> {
    let (mut world, far) = (healing(9)?, EdgeId(8));
    let apart = world.cut_off(&[D, far]);
    assert_eq!(world.insert_safely(D)?, Told::Safe);
    let routes = world.isolate(far);
    world.wipe(D);
    world.network.mend(&apart);
    world.run_for(40_000)?;
    assert!(world.layout.is_away(far), "{ASTRAY}");
    assert_eq!(world.status(D).waits_for, [far]);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn an_edge_that_was_away_does_not_wait_for_a_dead_one_that_it_had_left_out() -> Result<()> {
    // Among 30 it returns to a quorum that has none of its former mates.
    for (edges, later, after_ms) in [(7, 6, 22_000), (7, 6, 8000), (30, 20, 22_000)] {
        let (mut world, later) = (healing(edges)?, EdgeId(later));
        kill_for_long(&mut world, [D])?;
        world.run_for(after_ms)?;
        world.inject(Fault::PowerLoss, later, 0, 25_000)?;
        world.run_for(24_000)?;
        assert_eq!(world.status(A).away, [D, later], "{ASTRAY}");
        world.run_for(20_000)?;
        assert_eq!(world.status(later).waits_for, [], "among {edges}");
        assert_eq!(world.status(A).away, [D]);
    }
    Ok(())
}

#[test]
fn an_edge_that_was_away_waits_for_one_that_it_had_left_out_and_then_relied_on() -> Result<()> {
    let (mut world, later) = (healing(9)?, EdgeId(6));
    let first_routes = world.isolate(D);
    world.run_for(22_000)?;
    let later_routes = world.isolate(later);
    world.run_for(22_000)?;
    assert_eq!(world.status(A).away, [D, later], "{ASTRAY}");
    world.network.mend(&[first_routes, later_routes].concat());
    world.run_for(60_000)?;

    let apart = world.cut_off(&[D, later]);
    assert_eq!(world.insert_safely(later)?, Told::Safe);
    world.run_for(40_000)?;
    assert_eq!(world.status(A).away, [D, later], "{ASTRAY}");
    let routes = world.isolate(D);
    world.wipe(later);
    world.network.mend(&apart);
    world.run_for(20_000)?;
    assert_eq!(world.status(later).waits_for, [D]);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn two_wiped_edges_wait_for_none_of_seventeen_that_died_one_by_one() -> Result<()> {
    let mut world = healing(30)?;
    for dead in (13..30).map(EdgeId) {
        kill_for_long(&mut world, [dead])?;
        world.run_for(20_000)?;
    }
    assert_eq!(world.status(A).away.len(), 17);
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.run_for(20_000)?;
    assert!(!world.status(A).catching_up && !world.status(B).catching_up);
    Ok(())
}

#[test]
fn a_wiped_elector_has_no_vote_on_a_repair() -> Result<()> {
    let mut world = healing(9)?;
    kill_for_long(&mut world, [C, D])?;
    world.wipe(B);
    world.run_for(30_000)?;
    assert!(world.status(A).repairs_await.contains(&RepairWait::Electors(vec![A, B, C])));
    assert_eq!(world.layout.version(), 0);
    Ok(())
}

fn assert_has_repaired(world: &mut World, dead: EdgeId, known_wait: RepairWait) {
    let waits = world.status(A).repairs_await;
    assert!(!waits.contains(&known_wait), "the repair waits for an operator");
    assert_eq!(world.layout.ledgers_of(dead).count(), 0, "{waits:?}");
}

#[test]
#[should_panic(expected = "the repair waits for an operator")]
fn known_issue_an_elector_that_restarts_while_another_is_dead_stops_repairs() {
    let mut world = healing(7).unwrap();
    kill_for_long(&mut world, [C]).unwrap();
    world.run_for(7000).unwrap();
    world.inject(Fault::PowerLoss, B, 0, 1000).unwrap();
    world.run_for(30_000).unwrap();
    assert!(!world.status(B).catching_up, "{ASTRAY}");
    assert_has_repaired(&mut world, C, RepairWait::Electors(vec![A, B, C]));
}

#[test]
#[should_panic(expected = "the repair waits for an operator")]
fn known_issue_two_silent_electors_stop_repairs() {
    let mut world = healing(9).unwrap();
    kill_for_long(&mut world, [B, C, D]).unwrap();
    world.run_for(30_000).unwrap();
    assert_has_repaired(&mut world, D, RepairWait::Electors(vec![A, B, C]));
}

#[test]
#[should_panic(expected = "the repair waits for an operator")]
fn known_issue_a_keeper_that_loses_its_witness_as_its_mate_dies_stops_repairs() {
    let mut world = healing(9).unwrap();
    kill_for_long(&mut world, [D]).unwrap();
    world.inject(Fault::PowerLoss, E, 0, 1000).unwrap();
    world.run_for(30_000).unwrap();
    assert_has_repaired(&mut world, D, RepairWait::SecondKeeper(SECOND));
}

#[test]
fn a_phone_keeps_what_only_edges_that_are_away_have() -> Result<()> {
    let mut world = healing(6)?;
    let routes = world.cut_off(&[C, F]);
    assert_eq!(world.insert_safely(C)?, Told::Safe);
    world.sync(0, C)?;
    world.run_for(25_000)?;
    assert_eq!(world.status(A).away, [C, F], "{ASTRAY}");
    for _ in 0..2 {
        world.sync(0, A)?;
        world.run_for(2000)?;
    }
    assert_eq!(world.status(A).resets_await, [], "a repair has the phone check what it holds");
    assert!(world.phones[0].folder.reading.has_tracer(1));
    // A lost disk does.
    world.wipe(D);
    for _ in 0..10 {
        world.sync(0, A)?;
        world.run_for(2000)?;
    }
    assert!(world.phones[0].folder.reading.has_tracer(1));
    assert_eq!(world.status(A).resets_await, [C, F]);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_replaced_keeper_holds_its_copy_until_its_successor_has_one() -> Result<()> {
    for has_folded in [true, false] {
        let mut world = healing(6)?;
        // Its mates fold on its word. It folds too, unless it misses that of one of them.
        let missed = if has_folded { vec![] } else { vec![(F, D)] };
        world.network.cut(&missed);
        add_at(&mut world, &[E])?;
        let routes = world.isolate(D);
        assert_eq!(world.status(E).ledgers[0].writers, 1, "{ASTRAY}");
        assert_eq!(world.status(D).ledgers[0].writers, usize::from(has_folded), "{ASTRAY}");
        while world.status(E).away != [D] {
            world.run_for(1)?;
        }
        assert_eq!(world.layout.keepers(SECOND), [E, F, A], "{ASTRAY}");
        world.inject(Fault::Pause, A, 0, 8000)?;
        world.network.mend(&[routes, missed].concat());
        world.run_for(7000)?;
        assert_eq!(world.status(D).ledgers.len(), 0, "{ASTRAY}");
        assert_eq!(world.record.claims[0].spread.holders.get(&D), Some(&D));
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_vote_whose_proposer_died_is_finished_before_a_repair_needs_another() -> Result<()> {
    let mut world = healing(6)?;
    let routes = world.isolate(D);
    let has_motion = |it: &Edge| it.charter().election.pending().is_some();
    while !world.edge(B).is_some_and(has_motion) {
        world.run_for(1)?;
    }
    world.kill(A);
    world.network.mend(&routes);
    world.run_for(5000)?;
    assert_eq!(world.layout.version(), 0, "{ASTRAY}");
    world.run_for(60_000)?;
    assert!(!world.edge(B).is_some_and(has_motion) && !world.layout.is_away(D));
    Ok(())
}

#[test]
fn a_phone_carries_edits_to_an_edge_that_is_away() -> Result<()> {
    let mut world = World::new(1, Mix { replace_after_s: Some(10), ..Mix::quiet(6) });
    world.install_phones()?;
    world.run_for(6000)?;
    world.isolate(D);
    world.run_for(20_000)?;
    assert!(world.layout.is_away(D), "{ASTRAY}");
    assert_eq!(world.insert_safely(A)?, Told::Safe);
    world.run_for(60_000)?;
    for edge in [A, D] {
        world.sync(0, edge)?;
        world.run_for(3000)?;
    }
    assert!(world.read_edge(D)?.has_tracer(1));
    Ok(())
}
