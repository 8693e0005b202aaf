//! A cluster that changes: fixed seeds, and the histories that random search seldom finds.

use driftwood_protocol::{Charter, Goal, Newcomer, Residence};

use super::*;

/// See `journal/changing-the-layout.md` and `journal/catching-up.md` for what each showed.
const ONCE_FAILED: &[u64] = &[85, 248, 278, 1_013_915, 2_011_528, 2_012_888, 2_014_260];

#[test]
fn fixed_seeds_change_the_layout_amid_faults_and_keep_every_promise() {
    let seeds = (0..60).into_par_iter().chain(ONCE_FAILED.par_iter().copied());
    let histories = seeds.map(|seed| play(seed, Mix::with_changes(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    for path in [
        "clusters_grown",
        "edges_given_up",
        "edges_retired",
        "ledgers_given_up",
        "ledgers_taken_on",
        "messages_of_other_eras",
        "messages_to_ghosts",
        "votes_outbid",
        "votes_short",
    ] {
        assert!(summary.paths.contains_key(path), "no history reached {path}");
    }
}

pub(super) fn more(name: &str, count: usize) -> Goal {
    let newcomer = |number| {
        let residence = Residence { client: format!("{name} {number}"), ..Residence::default() };
        Newcomer { residence, domain: name.into() }
    };
    Goal::Grow((0..count).map(newcomer).collect())
}

/// Faults and administrators go on, though no client acts by itself.
fn unhealed(edges: u16) -> Result<World> {
    let mut world = settled(edges)?;
    world.mix.duration_ms = u64::MAX;
    Ok(world)
}

/// From the edges that there are, and from those that there will be.
fn cut_off_a(world: &mut World) -> Vec<Route> {
    let routes = Vec::from_iter((1..9).map(EdgeId).flat_map(|it| [(it, A), (A, it)]));
    world.network.cut(&routes);
    routes
}

fn finish(mut world: World) -> Result<World> {
    world.mix.duration_ms = 0;
    world.heal_and_judge().map(|_| world)
}

#[test]
fn of_two_administrators_across_a_partition_only_one_grows_the_cluster_and_writes_go_on()
-> Result<()> {
    let mut world = unhealed(3)?;
    let routes = cut_off_a(&mut world);
    world.appoint_beside(A, more("west", 3));
    world.appoint_beside(B, more("east", 3));
    world.run_for(8000)?;
    world.hand_over_a_probe(0, A)?;
    world.hand_over_a_probe(1, B)?;
    world.run_for(3000)?;
    assert_eq!(world.layout.edge_count(), 6);
    assert_eq!(world.layout.domain(EdgeId(3)), Some("east"));
    assert_eq!(world.told(), [Told::Nothing, Told::Safe]);

    world.network.mend(&routes);
    assert_eq!(finish(world)?.layout.ledgers().len(), 3);
    Ok(())
}

#[test]
fn an_elector_that_lost_its_disk_has_no_vote_until_both_others_have_answered() -> Result<()> {
    let mut world = unhealed(3)?;
    let routes = cut_off_a(&mut world);
    world.wipe(B);
    world.appoint_beside(C, more("east", 3));
    world.run_for(5000)?;
    world.ask(B, Request::StopWaiting)??;
    world.run_for(15_000)?;
    assert!(!world.status(B).catching_up);
    assert_eq!(world.layout.version(), 0);

    world.network.mend(&routes);
    assert_eq!(finish(world)?.layout.edge_count(), 6);
    Ok(())
}

/// Seed 1013915 of `--changes`.
#[test]
fn a_lone_edge_outlives_a_reboot_though_it_has_not_heard_the_layout_that_it_voted_for() -> Result<()>
{
    let mut world = unhealed(1)?;
    world.appoint_beside(A, more("east", 1));
    while world.layout.is_alone(A) {
        assert!(world.now < 60_000);
        world.run_for(1)?;
    }
    // The administrator is beside A, so the first route is its own.
    let routes = [(A, A), (A, B), (B, A)];
    world.network.cut(&routes);
    world.inject(Fault::TotalPowerCut, A, 0, 400)?;
    world.run_for(5000)?;
    assert_eq!(world.status(A).ledgers[0].mates, [], "the script has gone astray");
    assert_eq!(world.insert_safely(A)?, Told::Safe);

    world.network.mend(&routes);
    assert!(finish(world)?.layout.is_settled());
    Ok(())
}

/// An edge that was given up while it was cut off takes `write`, and is then retired in earnest.
/// Its links are slow, in the way that `hinder` makes them, but the administrator's are not.
fn hands_over(
    write: fn(&mut World) -> (Write, Option<Effect>),
    hinder: fn(&mut World),
) -> Result<()> {
    let mut world = unhealed(4)?;
    let routes = cut_off_a(&mut world);
    world.appoint_beside(B, Goal::Retire { edge: A, may_be_gone: true });
    world.run_for(15_000)?;
    assert!(world.layout.is_retired(A));
    let write = write(&mut world);
    world.write_at(A, write, false);
    world.run_for(3000)?;
    assert_eq!(world.told(), [Told::Saved]);

    hinder(&mut world);
    world.network.mend(&routes);
    world.run_for(10_000)?;
    assert!(!world.node(A).is_released);
    world.network.drops_batches = false;
    world.network.held.clear();
    finish(world).map(drop)
}

#[test]
fn a_retiring_edge_hands_over_what_only_it_holds() -> Result<()> {
    let probe = |world: &mut World| {
        let probe = world.record.next_probe();
        world.tally_write(probe)
    };
    hands_over(probe, |world| world.network.drops_batches = true)?;
    hands_over(World::insert_tracer, |world| (1..4).for_each(|to| world.hold((A, EdgeId(to)))))
}

#[test]
fn a_keeper_that_gives_up_a_ledger_still_shows_its_totals_after_a_restart() -> Result<()> {
    let mut world = unhealed(5)?;
    let probe = world.record.next_probe();
    let write = world.tally_write(probe);
    world.write_at(EdgeId(4), write, false);
    world.run_for(3000)?;
    world.appoint_beside(A, more("", 1));
    world.run_for(10_000)?;
    assert_eq!(world.layout.ledgers_of(C).count(), 1);
    world.isolate(C);
    world.inject(Fault::Kill, C, 0, 100)?;
    world.run_for(1000)
}

#[test]
fn an_edge_that_has_not_heard_of_a_ledger_takes_its_batches() -> Result<()> {
    let mut world = unhealed(3)?;
    let routes = cut_off_a(&mut world);
    world.appoint_beside(B, more("", 3));
    world.run_for(10_000)?;
    // Its first write goes to the ledger of the edge that it last used.
    world.sync(0, EdgeId(4))?;
    world.run_for(2000)?;
    world.hand_over_a_probe(0, A)?;
    world.run_for(3000)?;
    assert_eq!(world.phones[0].device.status().home.0, 1);
    assert_eq!(world.status(A).carried_batches, 1);

    world.network.mend(&routes);
    world.run_for(5000)?;
    assert_eq!(world.status(EdgeId(4)).ledgers[0].writers, 1);
    finish(world).map(drop)
}

/// Seed 52933566, in which B said "safe" in the commit that erased its own copy.
#[test]
fn a_write_does_not_become_safe_because_its_edge_retires() -> Result<()> {
    let mut world = settled(2)?;
    // B's reply waits for an earlier batch, though its own is folded.
    world.network.drops_batches = true;
    world.hand_over_a_probe(0, B)?;
    world.run_for(100)?;
    world.network.drops_batches = false;
    let probe = world.record.next_probe();
    let write = world.tally_write(probe);
    let claim = world.write_safely_at(B, write)?;
    world.run_for(400)?;
    assert_eq!(world.record.claims[claim].told, Told::Nothing, "the script has gone astray");

    // B retires, and erases its book, before A hears of it.
    world.isolate(A);
    let charter = Charter::from(world.layout.retiring(B)?.settled());
    world.note_charter(&charter)?;
    world.ask(B, Request::Amend(charter.into()))??;
    assert_eq!(world.record.claims[claim].told, Told::Saved);
    Ok(())
}
