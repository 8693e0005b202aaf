//! Whom an edge waits for after it has lost its disk. [`World::check_caught_up`] judges each step.

use driftwood_protocol::{Charter, Goal};
use driftwood_wire::edge::{Envelope, envelope::Message};
use prost::Message as _;

use super::{changes::more, *};
use crate::{dice::Source, disk::Disk, upgrades::Shape};

const D: EdgeId = EdgeId(3);
/// Whether a message is of some kind.
type IsKind = fn(&Message) -> bool;
const WANT: IsKind = |it| matches!(it, Message::Want(_));
const REPORT: IsKind = |it| matches!(it, Message::Report(_));
const TOTALS: IsKind = |it| matches!(it, Message::Totals(_));
const ASK: IsKind = |it| matches!(it, Message::Ask(_));
const ANSWER: IsKind = |it| matches!(it, Message::Answer(_));
const NOTED: IsKind = |it| matches!(it, Message::Noted(_));

impl World {
    /// Ends any split, and cuts `side` off from all the other edges.
    fn split_off(&mut self, side: &[EdgeId], routes: &mut Vec<Route>) {
        self.network.mend(routes);
        *routes = self.cut_off(side);
    }

    /// Runs for ten seconds, in which these `kinds` of message are lost on these `routes`.
    fn run_losing(&mut self, kinds: &[IsKind], routes: &[Route]) -> Result<()> {
        for _ in 0..1000 {
            routes.iter().for_each(|&route| self.hold(route));
            self.run_for(10)?;
            for &route in routes {
                let said = self.stop_holding(route).into_iter();
                let passed = said.filter(|bytes| {
                    let message = Envelope::decode(&bytes[1..]).unwrap().message.unwrap();
                    !kinds.iter().any(|is_kind| is_kind(&message))
                });
                passed.for_each(|message| self.transmit(route, &message));
            }
        }
        Ok(())
    }

    /// Inserts a tracer at `edge`, waits as long as the edge will for "safe", and says what it said.
    pub(super) fn insert_safely(&mut self, edge: EdgeId) -> Result<Told> {
        let insert = self.insert_tracer();
        let claim = self.write_safely_at(edge, insert)?;
        self.run_for(2000)?;
        Ok(self.record.claims[claim].told)
    }
}

#[test]
fn a_wiped_edge_waits_for_whichever_edge_has_the_second_copy() -> Result<()> {
    for (edges, holder) in [(3, B), (5, D), (5, EdgeId(4)), (6, EdgeId(5)), (30, D)] {
        let (mut world, mut routes) = (settled(edges)?, Vec::new());
        world.split_off(&[A, holder], &mut routes);
        world.run_for(8000)?;
        assert_eq!(world.insert_safely(A)?, Told::Safe);
        world.wipe(A);
        world.split_off(&[holder], &mut routes);
        world.run_for(20_000)?;
        assert_eq!(world.status(A).waits_for, [holder]);
        world.network.mend(&routes);
        world.heal_and_judge()?;
        assert!(world.paths.contains_key("safe_edits_recovered"));
    }
    Ok(())
}

#[test]
fn an_edge_that_is_catching_up_stamps_only_writes_that_need_no_past() -> Result<()> {
    let mut world = settled(3)?;
    let caller = Caller::new("me", "operator");
    let routes = world.isolate(A);
    world.wipe(A);
    world.run_for(1000)?;
    let table = relation("contracts");
    let edits = [
        Edit::Insert { table, row: Row::new([1.into(), true.into()]) },
        Edit::Update { table, key: 1.into(), columns: vec![(1, false.into())] },
        Edit::Delete { table, key: 1.into() },
    ];
    let updates = [
        ("liked", TallyOp::Insert, true),
        ("liked", TallyOp::Remove, true),
        ("shown", TallyOp::Insert, false),
        ("impressions", TallyOp::Add(1), false),
        ("budget", TallyOp::Add(-1), false),
        ("best", TallyOp::Offer(1), false),
    ];
    let updates = updates
        .map(|(name, op, needs_past)| (Write::Tally(relation(name), 1.into(), op), needs_past));
    for (write, needs_past) in edits.map(|it| (Write::Table(it), true)).into_iter().chain(updates) {
        let refusal = world.ask(A, Request::Prepare(caller.clone(), vec![write.clone()]))?.err();
        assert_eq!(refusal, needs_past.then_some(Refusal::CatchingUp), "{write:?}");
    }
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

/// Three edges, and D, which runs but is still joining. So it keeps no ledger, and is in no quorum.
fn with_d_joining() -> Result<World> {
    let mut world = settled(3)?;
    let charter = Charter::from(world.layout.enlisting(vec![String::new()])?);
    world.note_charter(&charter)?;
    world.run_for(10_000)?;
    assert!(!world.status(D).catching_up && world.status(D).ledgers.is_empty());
    Ok(world)
}

/// Has A call an edit safe on B's word, and `third` get it too. Then cuts `third` off and wipes B,
/// and `pause_ms` later A. Until then A hears no edge but these two.
fn lose_both_confirming_disks(
    world: &mut World,
    third: EdgeId,
    pause_ms: u64,
) -> Result<Vec<Route>> {
    let mut routes = world.cut_off(&[A, B, third]);
    world.run_for(8000)?;
    assert_eq!(world.insert_safely(A)?, Told::Safe);
    world.run_for(20_000)?;
    assert!(world.read_edge(third)?.has_tracer(1), "the script has gone astray");
    let around_a = world.isolate(A);
    world.split_off(&[third], &mut routes);
    world.wipe(B);
    world.run_for(pause_ms)?;
    world.wipe(A);
    world.network.mend(&around_a);
    world.run_for(20_000)?;
    Ok(routes)
}

/// The first is seed 2012888 of `--changes`, in which the third copy was on a joining edge.
#[test]
fn a_wiped_edge_waits_for_a_third_copy_if_the_disk_that_confirmed_its_edit_is_lost_too()
-> Result<()> {
    for pause_ms in [0, 10_000] {
        for (mut world, third) in [(with_d_joining()?, D), (settled(30)?, EdgeId(29))] {
            let routes = lose_both_confirming_disks(&mut world, third, pause_ms)?;
            assert!(world.status(A).waits_for.contains(&third));
            world.network.mend(&routes);
            world.heal_and_judge()?;
            assert!(world.paths.contains_key("safe_edits_recovered"));
        }
    }
    Ok(())
}

#[test]
fn to_hear_of_the_edge_with_the_third_copy_is_not_enough_without_its_edits() -> Result<()> {
    let mut world = with_d_joining()?;
    let routes = lose_both_confirming_disks(&mut world, D, 0)?;
    world.network.mend(&routes);
    world.run_losing(&[WANT, ASK], &[(A, D), (B, D), (C, D)])?;
    assert_eq!(world.status(A).waits_for, [D]);
    world.heal_and_judge().map(drop)
}

#[test]
fn an_edge_that_died_earlier_holds_up_no_two_wiped_edges_however_far_away_it_is() -> Result<()> {
    for (mut world, dead) in [(with_d_joining()?, 3), (settled(30)?, 29), (settled(100)?, 98)] {
        world.insert_safely(A)?;
        world.inject(Fault::Kill, EdgeId(dead), 0, 600_000)?;
        world.run_for(8000)?;
        [A, B].into_iter().for_each(|edge| world.wipe(edge));
        world.run_for(15_000)?;
        assert!(!world.status(A).catching_up && !world.status(B).catching_up, "edge {dead}");
    }
    Ok(())
}

#[test]
fn two_wiped_edges_wait_for_no_edge_that_died_long_before_however_many_did() -> Result<()> {
    for (edges, dead) in [(30, 16), (30, 17), (30, 27), (100, 60), (100, 94)] {
        let mut world = settled(edges)?;
        let kill = |it| world.inject(Fault::Kill, EdgeId(it), 0, 600_000);
        (edges - dead..edges).try_for_each(kill)?;
        world.run_for(60_000)?;
        [A, B].into_iter().for_each(|edge| world.wipe(edge));
        world.run_for(60_000)?;
        assert_eq!(world.status(A).waits_for, [], "{dead} of {edges} are dead");
        assert!(!world.status(A).catching_up && !world.status(B).catching_up);
    }
    Ok(())
}

#[test]
fn edges_that_are_back_from_a_large_split_are_waited_for_again() -> Result<()> {
    let (mut world, third) = (settled(30)?, EdgeId(29));
    let routes = world.cut_off(&Vec::from_iter((9..30).map(EdgeId)));
    world.run_for(30_000)?;
    world.network.mend(&routes);
    world.run_for(10_000)?;
    let routes = lose_both_confirming_disks(&mut world, third, 0)?;
    assert!(world.status(A).waits_for.contains(&third));
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn one_lost_disk_at_a_time_waits_for_no_edge_outside_the_quorum() -> Result<()> {
    let mut world = with_d_joining()?;
    for wiped in [A, B, C, A] {
        let routes = world.isolate(D);
        world.wipe(wiped);
        world.run_for(2500)?;
        assert!(!world.status(wiped).catching_up);
        world.network.mend(&routes);
        world.run_for(5000)?;
    }
    Ok(())
}

#[test]
fn a_wiped_edge_gets_its_batches_back_from_a_stand_in_before_it_answers() -> Result<()> {
    let (mut world, mut routes) = (settled(6)?, Vec::new());
    world.hand_over_a_probe(1, A)?;
    world.run_for(3000)?;
    world.split_off(&[A, D], &mut routes);
    world.run_for(8000)?;
    // A is wiped before it has reported the new total.
    world.hand_over_a_probe(0, A)?;
    while world.status(D).carried_batches == 0 {
        world.run_for(1)?;
    }
    world.network.drops_batches = true;
    world.wipe(A);
    world.network.mend(&routes);
    world.run_for(5000)?;
    assert!(!world.status(A).catching_up);
    assert!(world.read_edge(A)?.levels.values().all(|level| level.up == 1 + 4));
    Ok(())
}

#[test]
fn an_edge_that_was_left_out_is_not_waited_for_and_makes_nothing_safe_until_a_mate_knows()
-> Result<()> {
    for (edges, absent) in [(3, C), (6, D)] {
        let (mut world, mut routes) = (settled(edges)?, Vec::new());
        world.split_off(&[absent], &mut routes);
        world.run_for(8000)?;
        world.split_off(&[A, absent], &mut routes);
        world.run_for(8000)?;
        assert_eq!(world.insert_safely(A)?, Told::Saved);
        world.wipe(A);
        world.split_off(&[absent], &mut routes);
        world.run_for(10_000)?;
        assert!(!world.status(A).catching_up);

        world.network.mend(&std::mem::take(&mut routes));
        world.run_for(5000)?;
        world.split_off(&[A, absent], &mut routes);
        assert_eq!(world.insert_safely(A)?, Told::Safe);
    }
    Ok(())
}

#[test]
fn a_mate_takes_no_edge_to_be_left_out_until_it_has_what_that_edge_confirmed() -> Result<()> {
    let (mut world, mut routes) = (settled(6)?, Vec::new());
    world.split_off(&[A, D], &mut routes);
    assert_eq!(world.insert_safely(A)?, Told::Safe);
    // B says hello to A and hears all that A says, but cannot ask for the edit.
    world.split_off(&[D], &mut routes);
    let deaf = [C, EdgeId(4), EdgeId(5)].map(|edge| (A, edge));
    world.network.cut(&deaf);
    world.run_losing(&[WANT], &[(B, A)])?;
    assert!(!world.read_edge(B)?.has_tracer(1), "the script has gone astray");
    world.wipe(A);
    world.network.mend(&deaf);
    world.run_for(10_000)?;
    assert_eq!(world.status(A).waits_for, [D]);
    Ok(())
}

#[test]
fn an_edge_is_not_left_out_while_it_has_the_only_other_copy_of_a_safe_batch() -> Result<()> {
    for (edges, holder) in [(3, C), (6, D)] {
        let (mut world, mut routes) = (settled(edges)?, Vec::new());
        world.split_off(&[A, holder], &mut routes);
        world.run_for(8000)?;
        let stamp = world.prepare_add(A, 30)?;
        assert_eq!(world.commit(A, &stamp)?, Told::Safe);
        // B is back, but the batch is slow to reach it, as behind a long backlog.
        world.network.drops_batches = true;
        world.split_off(&[holder], &mut routes);
        world.run_for(10_000)?;
        world.wipe(A);
        world.run_for(10_000)?;
        assert_eq!(world.status(A).waits_for, [holder]);
    }
    Ok(())
}

#[test]
fn wiped_edges_do_not_vouch_for_each_other_however_many_they_are() -> Result<()> {
    // In the last, A's whole quorum is wiped with it.
    for (edges, wiped) in [(5, 2), (6, 3), (6, 4), (30, 29)] {
        let (mut world, mut routes) = (settled(edges)?, Vec::new());
        world.insert_safely(A)?;
        let wiped = Vec::from_iter((0..wiped).map(EdgeId));
        world.split_off(&wiped, &mut routes);
        wiped.iter().for_each(|&edge| world.wipe(edge));
        world.run_for(30_000)?;
        assert!(wiped.iter().all(|&edge| world.status(edge).catching_up));
        world.network.mend(&routes);
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn wiped_edges_that_have_every_edit_still_wait_for_the_counts() -> Result<()> {
    let (mut world, survivor) = (settled(30)?, EdgeId(29));
    world.hand_over_a_probe(0, A)?;
    world.run_for(5000)?;
    let routes = Vec::from_iter((0..29).map(|edge| (survivor, EdgeId(edge))));
    routes.iter().for_each(|&(_, edge)| world.wipe(edge));
    world.run_losing(&[REPORT, TOTALS, ANSWER], &routes)?;
    let status = world.status(A);
    assert!(status.catching_up && status.waits_for.is_empty(), "{status:?}");
    Ok(())
}

#[test]
fn an_old_disk_does_not_say_who_is_left_out() -> Result<()> {
    let (mut world, mut routes) = (settled(3)?, Vec::new());
    world.split_off(&[C], &mut routes);
    world.run_for(8000)?;
    let backups = [A, B].map(|edge| (edge, world.node(edge).disk.backup()));
    world.network.mend(&std::mem::take(&mut routes));
    world.run_for(5000)?;
    world.insert_safely(A)?;
    world.split_off(&[C], &mut routes);
    backups.into_iter().for_each(|(edge, backup)| world.replace_disk(edge, backup));
    world.run_for(20_000)?;
    assert_eq!([A, B].map(|edge| world.status(edge).waits_for), [[C], [C]]);
    Ok(())
}

#[test]
fn an_operator_ends_the_wait_of_an_edge_that_has_heard_another() -> Result<()> {
    let (mut world, mut routes) = (settled(3)?, Vec::new());
    world.split_off(&[A], &mut routes);
    world.wipe(A);
    world.inject(Fault::Kill, C, 0, 600_000)?;
    world.run_for(5000)?;
    assert_eq!(world.ask(A, Request::StopWaiting)?.err(), Some(Refusal::Unanswered));
    world.network.mend(&routes);
    world.run_for(20_000)?;
    // Meanwhile it is a second copy like any other.
    assert_eq!(world.insert_safely(B)?, Told::Safe);
    assert_eq!(world.status(A).waits_for, [C]);
    world.ask(A, Request::StopWaiting)??;
    assert!(!world.status(A).catching_up);
    assert_eq!(world.insert_safely(A)?, Told::Safe);
    world.heal_and_judge().map(drop)
}

/// Has B, which cannot write its cluster file, become the only edge, and the cluster grow again.
/// Returns B's disk from when it was alone.
fn shrink_to_b_and_grow(world: &mut World) -> Result<Disk> {
    world.mix.duration_ms = u64::MAX;
    world.appoint_beside(B, Goal::Retire { edge: A, may_be_gone: false });
    world.run_for(10_000)?;
    world.hand_over_a_probe(0, B)?;
    world.run_for(6000)?;
    let alone = world.node(B).disk.backup();
    world.appoint_beside(B, more("", 2));
    world.run_for(15_000)?;
    world.mix.duration_ms = 0;
    assert_eq!(world.status(B).ledgers[0].mates, [C, D]);
    Ok(alone)
}

/// The second is seed 300101 of `--changes`, in which a retired edge told it the old layout.
#[test]
fn an_edge_in_doubt_believes_no_layout_in_which_it_is_alone() -> Result<()> {
    for has_old_disk in [true, false] {
        let mut world = settled(2)?;
        let old_charter = |world: &mut World| {
            let layout = world.node(B).file.layout.retiring(A)?.settled();
            anyhow::Ok(Request::Amend(Box::new(layout.into())))
        };
        let alone = shrink_to_b_and_grow(&mut world)?;
        let routes = world.isolate(B);
        world.replace_disk(B, if has_old_disk { alone } else { Disk::default() });
        world.run_for(1000)?;
        let amendment = old_charter(&mut world)?;
        world.ask(B, amendment)??;
        assert_eq!(world.status(B).ledgers[0].mates, [], "the script has gone astray");

        world.hand_over_a_probe(1, B)?;
        world.hand_over_a_probe(0, C)?;
        let caller = Caller::new("me", "operator");
        let prepare = Request::Prepare(caller, vec![world.insert_tracer().0]);
        let Response::Prepared(stamp) = world.ask(C, prepare)?? else { bail!("no stamp") };
        let written = world.ask(B, Request::Commit(stamp, Durability::Safe))??;
        assert!(matches!(written, Response::Written(Durability::Saved, _)));
        world.run_for(15_000)?;
        assert!(world.status(B).catching_up);
        world.network.mend(&routes);
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn an_edge_that_has_long_been_cut_off_serves_as_soon_as_its_disk_has_room() -> Result<()> {
    let mut world = settled(3)?;
    world.inject(Fault::FullDisk, A, 0, 10_000)?;
    world.hand_over_a_probe(0, A)?;
    world.run_for(1000)?;
    world.insert_safely(B)?;
    world.run_for(3000)?;
    assert!(world.status(A).is_behind);
    world.isolate(A);
    while world.node(A).disk.is_full {
        world.run_for(10)?;
    }
    world.run_for(1000)?;
    assert!(!world.status(A).is_behind);
    Ok(())
}

#[test]
fn an_edge_that_is_cut_off_just_as_its_disk_has_room_serves_within_two_seconds() -> Result<()> {
    let mut world = settled(3)?;
    world.inject(Fault::FullDisk, A, 0, 10_000)?;
    world.hand_over_a_probe(0, A)?;
    world.run_for(1000)?;
    world.insert_safely(B)?;
    while world.node(A).disk.is_full {
        world.run_for(1)?;
    }
    world.isolate(A);
    assert!(world.status(A).is_behind);
    world.run_for(1900)?;
    assert!(!world.status(A).is_behind);
    Ok(())
}

#[test]
fn an_edge_with_a_full_disk_learns_that_it_is_behind_and_then_catches_up() -> Result<()> {
    for is_edit in [true, false] {
        let mut world = settled(3)?;
        // What only it has must not hide what only the others have.
        let routes = world.isolate(A);
        for _ in 0..3 {
            world.insert_safely(A)?;
            let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(5)));
            world.write_at(A, write, false);
        }
        world.run_for(1000)?;
        world.inject(Fault::FullDisk, A, 0, 15_000)?;
        world.hand_over_a_probe(0, A)?;
        world.run_for(1000)?;
        world.network.mend(&routes);
        world.run_for(4000)?;
        assert!(!world.status(A).is_behind);

        let add = world.tally_write((relation("impressions"), 1, TallyOp::Add(1)));
        let write = if is_edit { world.insert_tracer() } else { add };
        world.write_at(B, write, false);
        world.run_for(3000)?;
        assert!(world.status(A).is_behind);
        world.run_for(12_000)?;
        assert!(!world.status(A).is_behind);
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_new_cluster_serves_before_all_its_edges_have_started_but_a_late_one_trusts_no_wiped_one()
-> Result<()> {
    let mut world = World::new(1, Mix::quiet(3));
    let mut routes = world.isolate(C);
    world.install_phones()?;
    world.run_for(8000)?;
    assert_eq!(world.insert_safely(A)?, Told::Safe);
    world.split_off(&[B], &mut routes);
    world.wipe(A);
    world.run_for(20_000)?;
    assert!(world.status(A).catching_up && world.status(C).catching_up);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn an_edge_that_is_founded_again_by_mistake_is_corrected_by_any_edge_that_knew_its_seat()
-> Result<()> {
    // It hears a mate, a mate that has rebooted and so has no notes, or an edge that is no mate.
    for (edges, heard, reboots) in [(3, C, false), (3, C, true), (6, D, false)] {
        let (mut world, mut routes) = (settled(edges)?, Vec::new());
        // Its new disk incarnation may be greater than the last, or less.
        for _ in 0..4 {
            world.split_off(&[A, B], &mut routes);
            world.insert_safely(A)?;
            world.wipe(A);
            world.node(A).has_first_files = true;
            let alone = world.isolate(A);
            world.split_off(&[], &mut routes);
            if reboots {
                world.inject(Fault::PowerLoss, heard, 0, 100)?;
            }
            world.run_for(8000)?;
            world.split_off(&[A, heard], &mut routes);
            world.network.mend(&alone);
            world.run_for(20_000)?;
            let awaited = world.status(A).waits_for;
            assert!(awaited.contains(&B) && !awaited.contains(&heard), "{awaited:?}");
            world.split_off(&[], &mut routes);
            world.run_for(8000)?;
        }
    }
    Ok(())
}

#[test]
fn an_edge_is_not_counted_on_while_any_mate_may_take_it_to_be_left_out() -> Result<()> {
    for (b_is_wiped, a_is_wiped_first) in [(false, false), (true, false), (false, true)] {
        let (mut world, mut routes) = (settled(4)?, Vec::new());
        // B and C note that D is left out, and only B hears that it is back.
        for away in [D, C] {
            world.split_off(&[away], &mut routes);
            world.run_for(8000)?;
        }
        if a_is_wiped_first {
            world.wipe(A);
            world.run_for(10_000)?;
            assert!(!world.status(A).catching_up);
        }
        world.split_off(&[A, D], &mut routes);
        assert_eq!(world.insert_safely(A)?, Told::Saved);
        world.inject(if b_is_wiped { Fault::WipeDisk } else { Fault::PowerLoss }, B, 0, 100)?;
        world.wipe(A);
        world.split_off(&[D], &mut routes);
        world.run_for(20_000)?;

        world.split_off(&[], &mut routes);
        world.run_for(8000)?;
        world.split_off(&[A, D], &mut routes);
        assert_eq!(world.insert_safely(A)?, Told::Safe);
    }
    Ok(())
}

#[test]
fn a_phone_is_sent_no_version_that_only_one_disk_has_even_after_a_restart() -> Result<()> {
    let mut world = settled(3)?;
    let version_on_phone = |world: &mut World| {
        world.sync(0, A)?;
        world.run_for(3000)?;
        anyhow::Ok(world.phones[0].device.status().version)
    };
    let routes = world.isolate(A);
    world.apply(A, Shape::WIDEST)?;
    for _ in 0..2 {
        world.run_for(5000)?;
        assert_eq!(world.version_at(A).map(|it| it.number), Some(2));
        assert_ne!(version_on_phone(&mut world)?, Some(2));
        world.kill(A);
    }
    world.network.mend(&routes);
    world.run_for(5000)?;
    assert_eq!(version_on_phone(&mut world)?, Some(2));
    Ok(())
}

#[test]
fn three_hundred_edges_recover_from_a_power_cut_though_none_can_vouch_for_another() -> Result<()> {
    let mut world = settled(300)?;
    world.inject(Fault::TotalPowerCut, A, 0, 400)?;
    world.run_for(500)?;
    let began = world.now;
    while world.layout.edges().any(|edge| world.status(edge).catching_up) {
        assert!(world.now < began + 30_000);
        world.run_for(250)?;
    }
    Ok(())
}

#[test]
fn an_edge_is_not_counted_on_while_a_mate_may_have_noted_its_absence_unheard() -> Result<()> {
    let (mut world, mut routes) = (settled(4)?, Vec::new());
    // B and C note that D is left out, but A never hears that they have.
    world.split_off(&[D], &mut routes);
    world.run_losing(&[NOTED], &[(B, A), (C, A)])?;
    world.split_off(&[A, D], &mut routes);
    world.run_for(8000)?;
    let told = world.insert_safely(A)?;
    world.wipe(A);
    world.split_off(&[D], &mut routes);
    world.run_for(20_000)?;
    assert!(!world.status(A).catching_up, "the script has gone astray");
    assert_eq!(told, Told::Saved);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_member_that_has_asked_only_a_wiped_edge_does_not_vouch_for_it() -> Result<()> {
    for (mut world, third) in [(with_d_joining()?, D), (settled(30)?, EdgeId(29))] {
        let routes = lose_both_confirming_disks(&mut world, third, 0)?;
        // By now B has had A's answer. A restart has A ask B again.
        world.kill(A);
        world.run_for(20_000)?;
        assert!(world.status(A).waits_for.contains(&third));
        world.network.mend(&routes);
        world.heal_and_judge()?;
    }
    Ok(())
}

/// Only a seat's second edge has the same rank as its predecessor, and it must also win the tie.
#[test]
fn the_second_edge_in_a_seat_is_not_founded_again_whichever_disk_incarnation_is_greater()
-> Result<()> {
    for draws in 0..8 {
        let (mut world, mut routes) = (settled(3)?, Vec::new());
        world.split_off(&[A, B], &mut routes);
        assert_eq!(world.insert_safely(A)?, Told::Safe);
        (0..draws).for_each(|_| _ = world.rng_of(Source::EdgeStart(A)));
        world.wipe(A);
        world.node(A).has_first_files = true;
        world.split_off(&[B], &mut routes);
        world.run_for(20_000)?;
        assert_eq!(world.status(A).waits_for, [B]);
    }
    Ok(())
}

#[test]
fn a_mate_that_returns_makes_writes_safe_though_the_other_stops_a_moment_later() -> Result<()> {
    for phase_ms in (0..800).step_by(100) {
        let mut world = settled(3)?;
        world.inject(Fault::Kill, C, 0, 8000 + phase_ms)?;
        world.run_for(8100 + phase_ms)?;
        world.inject(Fault::Kill, B, 0, 600_000)?;
        world.run_for(5000)?;
        let insert = world.insert_tracer();
        let claim = world.write_safely_at(A, insert)?;
        world.run_for(2000)?;
        assert_eq!(world.record.claims[claim].told, Told::Safe, "at {phase_ms} ms of a round");
    }
    Ok(())
}
