//! Whom an edge waits for after it has lost its disk. [`World::check_caught_up`] judges each step.

use driftwood_protocol::Goal;

use super::{changes::more, *};
use crate::sim::disk::Disk;

const D: EdgeId = EdgeId(3);

impl World {
    /// Ends any split, and cuts `side` off from all the other edges.
    fn split_off(&mut self, side: &[EdgeId], routes: &mut Vec<Route>) {
        self.network.mend(routes);
        *routes = self.cut_off(side);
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
    for _ in 0..1000 {
        world.hold((B, A));
        world.run_for(10)?;
        // An envelope has a version, a run and an era, and then the kind: 2 is `Want`.
        let said = world.stop_holding((B, A)).into_iter().filter(|message| message[17] != 2);
        said.for_each(|message| world.transmit((B, A), &message));
    }
    assert!(!world.read_edge(B)?.has_tracer(1), "the script has gone astray");
    world.wipe(A);
    world.network.mend(&deaf);
    world.run_for(10_000)?;
    assert_eq!(world.status(A).waits_for, [D]);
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
        assert_eq!(world.insert_safely(B)?, Told::Saved);
        world.run_for(15_000)?;
        assert!(world.status(B).catching_up);
        world.network.mend(&routes);
        world.heal_and_judge()?;
    }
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
fn an_edge_that_is_founded_again_by_mistake_is_corrected_by_a_mate() -> Result<()> {
    let (mut world, mut routes) = (settled(3)?, Vec::new());
    world.split_off(&[C], &mut routes);
    world.insert_safely(A)?;
    world.split_off(&[B], &mut routes);
    world.wipe(A);
    world.node(A).has_served = false;
    world.run_for(20_000)?;
    assert_eq!(world.status(A).waits_for, [B]);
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
