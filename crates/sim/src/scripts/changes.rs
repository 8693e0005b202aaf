//! A cluster that changes: fixed seeds, and the histories that random search seldom finds.

use driftwood_protocol::{Charter, Goal, Layout, MemberRecord, Newcomer};

use super::*;
use crate::network::Route;

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);

#[test]
fn fixed_seeds_change_the_layout_amid_faults_and_keep_every_promise() {
    let seeds = (0..60).into_par_iter();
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
        let member = MemberRecord { client: format!("{name} {number}"), ..MemberRecord::default() };
        Newcomer { member, domain: name.into() }
    };
    Goal::Grow((0..count).map(newcomer).collect())
}

/// Faults and administrators go on, though no client acts by itself.
pub(super) fn unhealed(edges: u16) -> Result<World> {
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

pub(super) fn finish(mut world: World) -> Result<World> {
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

    // B retires before A hears of it.
    world.isolate(A);
    let charter = Charter::from(world.layout.retiring(B)?.settled());
    world.note_charter(&charter)?;
    world.ask(B, Request::Amend(charter.into()))??;
    assert_eq!(world.record.claims[claim].told, Told::Saved);
    Ok(())
}

impl World {
    /// Chooses a layout without a vote, and tells only `edges` of it.
    pub(super) fn impose(&mut self, layout: Layout, edges: &[EdgeId]) -> Result<()> {
        let charter = Charter::from(layout);
        self.note_charter(&charter)?;
        for &edge in edges {
            self.ask(edge, Request::Amend(charter.clone().into()))??;
        }
        Ok(())
    }

    /// Sends an add over HTTP, so that no phone has a copy. Returns its claim.
    pub(super) fn add_at(&mut self, edge: EdgeId) -> Result<usize> {
        let probe = self.record.next_probe();
        let write = self.tally_write(probe);
        self.write_safely_at(edge, write)
    }

    fn has_on_disk(&self, edge: EdgeId, claim: usize) -> bool {
        self.edges[usize::from(edge.0)].disk.contents().holds(&self.record.claims[claim])
    }
}

/// A and B have a pact, and fold at once. Returns the routes that cut C off.
fn with_a_pact() -> Result<(World, Vec<Route>)> {
    let mut world = settled_with(3, Tuning { unfolded_bytes: 0, ..Tuning::default() })?;
    let routes = world.isolate(C);
    world.run_for(6000)?;
    assert!(world.status(A).ledgers[0].is_bound && world.status(B).ledgers[0].is_bound);
    Ok((world, routes))
}

/// Seeds 3003427 and 3017463.
#[test]
fn a_retired_edge_keeps_its_totals_until_the_keepers_say_that_they_have_them() -> Result<()> {
    let mut world = unhealed(2)?;
    let claim = world.add_at(A)?;
    world.run_for(7000)?;
    world.network.drops_batches = true;
    world.appoint_beside(A, Goal::Retire { edge: B, may_be_gone: false });
    world.run_for(10_000)?;
    assert!(world.layout.is_retired(B));
    assert!(world.has_on_disk(B, claim));
    world.inject(Fault::Kill, B, 0, 100)?;
    world.run_for(10_000)?;
    assert!(world.has_on_disk(B, claim));

    world.network.drops_batches = false;
    world.run_for(3000)?;
    assert!(world.node(B).is_released);
    finish(world).map(drop)
}

#[test]
fn an_edge_whose_seat_has_moved_erases_its_copy_only_when_two_keepers_have_all_of_it() -> Result<()>
{
    let (mut world, routes) = with_a_pact()?;
    let claim = world.add_at(A)?;
    world.run_for(1000)?;
    // A gets the add back as totals, so it has no batch to hand over.
    world.wipe(A);
    world.run_for(10_000)?;
    assert!(world.has_on_disk(A, claim));
    // C hears from A, but cannot reach B. Having been wiped, it takes nothing from A alone.
    world.wipe(C);
    world.run_for(1000)?;
    let apart = [(B, C), (C, B)];
    world.network.cut(&apart);
    world.impose(world.layout.without(A)?, &[A, B, C])?;
    world.network.mend(&routes);
    world.run_for(10_000)?;
    assert!(world.has_on_disk(A, claim) && !world.has_on_disk(C, claim));

    world.network.mend(&apart);
    world.run_for(10_000)?;
    assert!(!world.has_on_disk(A, claim) && world.has_on_disk(C, claim));
    finish(world).map(drop)
}

/// Seed 3002382.
#[test]
fn a_retired_edge_keeps_a_batch_that_one_keeper_has_folded_and_the_other_lacks() -> Result<()> {
    let (mut world, routes) = with_a_pact()?;
    let claim = world.add_at(B)?;
    world.run_for(40)?;
    let unfolded = [A, B].map(|edge| world.status(edge).ledgers[0].unfolded_batches);
    assert_eq!(unfolded, [1, 0], "the script has gone astray");
    let routes_of_a = world.isolate(A);
    world.impose(world.layout.retiring(A)?.settled(), &[A, B])?;
    world.network.mend(&routes_of_a);
    world.run_for(10_000)?;
    assert_eq!(world.record.claims[claim].told, Told::Safe);

    world.wipe(B);
    world.network.mend(&routes);
    finish(world).map(drop)
}

#[test]
fn a_keeper_that_was_given_up_alive_brings_back_what_only_it_and_a_lost_disk_had_folded()
-> Result<()> {
    let (mut world, routes) = with_a_pact()?;
    for _ in 0..2 {
        let claim = world.add_at(A)?;
        // Long enough for a checkpoint.
        world.run_for(7000)?;
        assert_eq!(world.record.claims[claim].told, Told::Safe);
        world.inject(Fault::Kill, A, 0, 100)?;
        world.run_for(5000)?;
    }
    let routes_of_a = world.isolate(A);
    world.impose(world.layout.without(A)?, &[B, C])?;
    world.wipe(B);
    world.network.mend(&routes);
    world.run_for(10_000)?;
    // From here on, their totals and A's each count something that the others do not.
    world.add_at(C)?;
    world.run_for(3000)?;
    let ledger = world.status(C).ledgers.remove(0);
    assert_eq!((ledger.writers, ledger.unfolded_batches), (1, 0), "the script has gone astray");

    world.network.mend(&routes_of_a);
    finish(world).map(drop)
}

#[test]
fn keepers_that_have_folded_nothing_else_adopt_the_totals_of_one_that_was_given_up() -> Result<()> {
    // Two keepers are left, or three that know from other edges what they have lost.
    for edges in [3, 6] {
        let mut world = settled(edges)?;
        world.add_at(A)?;
        world.run_for(7000)?;
        let routes = world.isolate(A);
        let layout = world.layout.without(A)?.settled();
        let (keepers, others) =
            (layout.keepers(LedgerId(0)).to_vec(), Vec::from_iter(layout.edges()));
        world.impose(layout, &others)?;
        keepers.into_iter().for_each(|edge| world.wipe(edge));
        world.run_for(10_000)?;
        assert_eq!(world.status(B).ledgers[0].writers, 0);

        world.network.mend(&routes);
        assert_eq!(finish(world)?.excuse(0)?, None);
    }
    Ok(())
}

/// Seed 3014679.
#[test]
fn a_backup_on_a_retired_edge_is_required_unless_it_came_after_the_edge_had_handed_over()
-> Result<()> {
    for (comes_late, excuse) in [(false, None), (true, Some(Excuse::Destroyed))] {
        let mut world = unhealed(4)?;
        let routes = cut_off_a(&mut world);
        world.appoint_beside(B, Goal::Retire { edge: A, may_be_gone: true });
        world.run_for(15_000)?;
        let insert = world.insert_tracer();
        world.write_at(A, insert, false);
        world.run_for(3000)?;
        let backup = world.node(A).disk.backup();
        world.wipe(A);
        world.network.mend(&routes);
        while comes_late && world.node(A).has_new_disk {
            assert!(world.now < 60_000);
            world.run_for(1)?;
        }
        world.replace_disk(A, backup);
        assert_eq!(finish(world)?.excuse(0)?, excuse);
    }
    Ok(())
}

#[test]
fn phones_and_wiped_edges_wait_for_what_only_a_retired_edge_has_unless_it_was_given_up()
-> Result<()> {
    for is_given_up in [false, true] {
        // A phone that carried the insert would bring it back.
        let mut world = settled_with(4, Tuning { relay_bytes: 0, ..Tuning::default() })?;
        let apart = world.cut_off(&[A, B]);
        assert_eq!(world.insert_safely(B)?, Told::Safe);
        world.sync(0, B)?;
        world.run_for(1000)?;
        assert!(world.phones[0].folder.reading.has_tracer(1), "the script has gone astray");

        let routes_of_a = world.isolate(A);
        world.wipe(B);
        world.network.mend(&apart);
        let layout = if is_given_up { world.layout.without(A) } else { world.layout.retiring(A) };
        world.impose(layout?.settled(), &[C, EdgeId(3)])?;
        world.run_for(10_000)?;
        // B called the insert safe, so it waits for A too.
        assert_eq!(world.status(B).waits_for, if is_given_up { vec![] } else { vec![A] });
        // Without B, only A is left to hold up a roll call.
        world.impose(world.layout.without(B)?, &[C, EdgeId(3)])?;
        for _ in 0..10 {
            world.sync(0, C)?;
            world.run_for(2000)?;
        }
        assert_eq!(world.phones[0].folder.reading.has_tracer(1), !is_given_up);
        assert_eq!(world.status(C).resets_await, if is_given_up { vec![] } else { vec![A] });

        world.network.mend(&routes_of_a);
        finish(world)?;
    }
    Ok(())
}

#[test]
fn a_retired_edge_does_not_stop_while_only_it_knows_the_layout_that_lets_it() -> Result<()> {
    let mut world = settled(3)?;
    world.impose(world.layout.retiring(A)?.settled(), &[A, B, C])?;
    let charter = Charter::from(world.layout.releasing(A));
    let has_handed_over = |world: &mut World, charter: &Charter| {
        let response = world.ask(A, Request::Amend(charter.clone().into()))??;
        anyhow::Ok(matches!(response, Response::Amended(it) if it.has_handed_over))
    };
    assert!(has_handed_over(&mut world, &Charter::default())?);
    let routes = world.isolate(A);
    assert!(!has_handed_over(&mut world, &charter)?);
    world.network.mend(&routes);
    world.run_for(5000)?;
    assert!(has_handed_over(&mut world, &charter)?);
    Ok(())
}

/// A returns with the only book that counts one add, and its successors have folded another. Says whether A
/// must keep its book, and how many writers theirs has.
fn meet_with_diverged_books(away_ms: u64) -> Result<(bool, usize)> {
    let mut world = settled(3)?;
    let first = world.add_at(A)?;
    world.run_for(7000)?;
    let routes = world.isolate(A);
    world.impose(world.layout.without(A)?, &[B, C])?;
    [B, C].into_iter().for_each(|edge| world.wipe(edge));
    world.run_for(1000)?;
    world.impose(world.layout.clone(), &[B, C])?;
    world.run_for(10_000)?;
    world.add_at(B)?;
    world.run_for(away_ms)?;

    world.network.mend(&routes);
    world.run_for(30_000)?;
    Ok((world.has_on_disk(A, first), world.status(B).ledgers[0].writers))
}

#[test]
fn a_keeper_does_not_adopt_totals_that_lack_what_it_has_folded_since() -> Result<()> {
    // Each side keeps its totals, unless the keeper still has the batches to add to the other's.
    // A is retired, so it keeps those for only a minute.
    assert_eq!(meet_with_diverged_books(120_000)?, (true, 1));
    assert_eq!(meet_with_diverged_books(3000)?, (false, 2));
    Ok(())
}

#[test]
fn a_new_edge_does_not_catch_up_from_a_retired_one_alone() -> Result<()> {
    let mut world = settled(2)?;
    world.impose(world.layout.retiring(B)?.settled(), &[A, B])?;
    assert_eq!(world.insert_safely(A)?, Told::Safe);
    let routes = [(A, C), (C, A)];
    world.network.cut(&routes);
    world.impose(world.layout.enlisting(vec![String::new()])?, &[A, B])?;
    world.run_for(15_000)?;
    assert!(world.status(C).catching_up);

    world.network.mend(&routes);
    finish(world).map(drop)
}

/// Seed 72000008 of `--changes --upgrades`, where the checker took that for no edge's state.
#[test]
fn a_new_edge_may_catch_up_from_a_machine_that_it_does_not_know_to_be_replaced() -> Result<()> {
    let (mut world, newcomer) = (settled(3)?, EdgeId(3));
    let mut roster = Default::default();
    while world.ghost.is_none() {
        world.run_for(5000)?;
        roster = world.administration.charter.roster.clone();
        world.replace_machine(A)?;
    }
    // The old machine is cut off, and outlasts its planned end. All others have an edit that it lacks.
    let ghost = world.ghost.take();
    world.run_for(8000)?;
    assert_eq!(world.insert_safely(B)?, Told::Safe);
    world.inject(Fault::Pause, A, 0, 20_000)?;
    world.ghost = ghost;
    let routes = [(B, newcomer), (newcomer, B), (C, newcomer), (newcomer, C), (A, B), (A, C)];
    world.network.cut(&routes);
    world.impose(world.layout.enlisting(vec![String::new()])?, &[])?;
    world.node(newcomer).file.roster = roster;
    world.run_for(12_000)?;
    assert!(!world.status(newcomer).catching_up);
    assert!(world.core(newcomer).replica().catalog().seen().is_empty());

    world.network.mend(&routes);
    world.end_ghost();
    finish(world).map(drop)
}

/// Seed 50000181 of `--changes --upgrades`.
#[test]
fn a_replaced_machine_that_still_runs_is_a_second_disk_for_a_sql_file() -> Result<()> {
    let mut world = settled(2)?;
    while world.ghost.is_none() {
        world.run_for(5000)?;
        world.replace_machine(A)?;
    }
    // The new machine is late to start, so B knows only the old one.
    world.inject(Fault::Pause, A, 0, 5000)?;
    world.apply(B, crate::upgrades::Shape::WIDEST)?;
    world.run_for(500)?;
    let is_sent = world.core(B).app_for_devices().find("clicks").is_some();
    assert!(is_sent, "the script has gone astray");
    world.sync(0, B)?;
    world.run_for(2000)?;
    world.heal_and_judge().map(drop)
}

/// The only keeper of ledger 0 that D and E reach has an empty book: D, whose seat has just moved
/// there, or else A, which is wiped. See `journal/bugs/keeper-with-an-empty-book.md`.
fn beside_an_empty_book(is_joining: bool) -> Result<(World, Vec<Route>)> {
    let mut world = settled(5)?;
    world.hand_over_impressions(0, A, 1)?;
    world.run_for(5000)?;
    let routes = world.cut_off(if is_joining { &[D, E] } else { &[A, D, E] });
    world.run_for(1000)?;
    match is_joining {
        true => world.impose(world.layout.without(C)?, &[A, B, C, D, E])?,
        false => world.wipe(A),
    }
    world.run_for(6000).map(|()| (world, routes))
}

#[test]
fn a_batch_is_safe_beside_an_empty_book_and_only_its_phone_is_not_current() -> Result<()> {
    for (is_joining, carrier) in [(true, D), (true, E), (false, D), (false, E)] {
        let (mut world, routes) = beside_an_empty_book(is_joining)?;
        let before = world.phones[0].device.status().last_sync_ms;
        assert_eq!(world.send_level(carrier, "impressions")?, (1, true));
        world.hand_over_impressions(0, carrier, 10)?;
        world.run_for(2000)?;
        let status = world.phones[0].device.status();
        assert_eq!((status.safe, status.last_sync_ms), (2, before), "{is_joining}");
        assert_eq!(world.send_level(carrier, "impressions")?, (1, true), "{is_joining}");
        world.network.mend(&routes);
        world.run_for(15_000)?;
        assert_eq!(world.send_level(carrier, "impressions")?, (11, true), "{is_joining}");
        finish(world)?;
    }
    Ok(())
}

/// Grows a cluster that has counted 300 to six edges, and cuts `edge` off as it is given a ledger.
fn cut_off_as_it_joins(edges: u16, edge: EdgeId) -> Result<(World, Vec<Route>)> {
    let mut world = unhealed(edges)?;
    world.write_over_http(A, "impressions", TallyOp::Add(300))?;
    world.appoint_beside(A, more("new", usize::from(6 - edges)));
    while world.edges.len() < 6
        || world.edge(edge).is_none()
        || world.status(edge).ledgers.is_empty()
    {
        world.run_for(1)?;
    }
    let routes = world.isolate(edge);
    world.run_for(5000)?;
    assert!(!world.status(edge).ledgers[0].awaited.is_empty(), "the script has gone astray");
    Ok((world, routes))
}

#[test]
fn a_new_edge_shows_its_own_adds_before_its_ledger_is_whole() -> Result<()> {
    // D joins the new ledger. E joins the old one, for which it would stamp its own writes.
    for edge in [D, E] {
        let (mut world, routes) = cut_off_as_it_joins(3, edge)?;
        for count in [305, 310, 315] {
            world.write_over_http(edge, "impressions", TallyOp::Add(5))?;
            assert_eq!(world.read_level(edge, "impressions")?, count);
        }
        world.network.mend(&routes);
        finish(world)?;
    }
    Ok(())
}

#[test]
fn an_edge_that_is_cut_off_just_as_the_layout_changes_shows_its_adds() -> Result<()> {
    let (mut world, routes) = cut_off_as_it_joins(4, E)?;
    world.write_over_http(E, "impressions", TallyOp::Add(5))?;
    assert_eq!(world.told(), [Told::Safe, Told::Saved], "the script has gone astray");
    assert_eq!(world.read_level(E, "impressions")?, 305);
    for count in [306, 307] {
        let stamp = world.prepare_add(E, 1)?;
        world.commit(E, &stamp)?;
        assert_eq!(world.read_level(E, "impressions")?, count);
    }
    world.network.mend(&routes);
    finish(world).map(drop)
}

#[test]
fn a_joining_keeper_that_is_cut_off_shows_a_stamp_that_it_has_saved() -> Result<()> {
    let (mut world, routes) = beside_an_empty_book(true)?;
    let stamp = world.prepare_add(A, 10)?;
    let alone = world.isolate(D);
    assert_eq!(world.commit(D, &stamp)?, Told::Saved, "the script has gone astray");
    assert_eq!(world.read_level(D, "impressions")?, 11);
    world.network.mend(&[routes, alone].concat());
    finish(world).map(drop)
}

#[test]
fn an_edge_whose_ledgers_are_all_sealed_shows_its_adds_and_the_successor_counts_them_once()
-> Result<()> {
    let mut world = settled(3)?;
    world.write_over_http(A, "impressions", TallyOp::Add(100))?;
    let sealed = world.ask(A, Request::Seal { ledger: LedgerId(0), anyway: true })??;
    let Response::Amended(testimony) = sealed else { bail!("{sealed:?}") };
    let charter = testimony.charter;
    world.run_for(5000)?;
    for count in [105, 110] {
        world.write_over_http(A, "impressions", TallyOp::Add(5))?;
        assert_eq!(world.told().last(), Some(&Told::Saved), "the script has gone astray");
        assert_eq!(world.read_level(A, "impressions")?, count);
    }
    // Another edge that is made to show them must not take them for the sealed ledger's.
    let token = world.token_of_a_read(A)?;
    assert_eq!((world.refusal(B, &token)?, world.read_level(B, "impressions")?), (None, 110));
    world.run_for(20_000)?;
    world.succeed(LedgerId(0), charter)?;
    world.run_for(20_000)?;
    for edge in [A, B, C] {
        assert_eq!(world.read_level(edge, "impressions")?, 110);
    }
    Ok(())
}

#[test]
fn a_cut_off_carrier_shows_a_stamp_from_before_the_cluster_grew() -> Result<()> {
    let mut world = unhealed(3)?;
    world.write_over_http(A, "impressions", TallyOp::Add(100))?;
    let stamp = world.prepare_add(A, 5)?;
    world.appoint_beside(A, more("new", 3));
    world.run_for(20_000)?;
    assert!(world.layout.is_settled() && world.layout.ledgers().len() == 2);
    let routes = world.isolate(D);
    assert_eq!(world.commit(D, &stamp)?, Told::Saved, "the script has gone astray");
    assert_eq!(world.read_level(D, "impressions")?, 105);
    world.network.mend(&routes);
    finish(world).map(drop)
}
