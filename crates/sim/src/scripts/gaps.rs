//! A phone that has let go of updates which a keeper lacks, with no seal or restore to explain it.

use driftwood_protocol::device::{Stage, WriteId};

use super::*;
use crate::phones::Folder;

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);

impl World {
    /// Phone 0 adds `amount`, and syncs at `edge` for half a minute. Gives how far the write has come.
    fn add_and_keep_syncing(&mut self, amount: i64, edge: EdgeId) -> Result<Stage> {
        self.write_on_phone(0, (relation("impressions"), 1, TallyOp::Add(amount)))?;
        self.keep_syncing(edge)
    }

    fn keep_syncing(&mut self, edge: EdgeId) -> Result<Stage> {
        (0..15).try_for_each(|_| self.sync(0, edge).and_then(|()| self.run_for(2000)))?;
        let device = &self.phones[0].device;
        Ok(device.stage(WriteId(device.status().saved)))
    }

    #[track_caller]
    fn assert_all_count(&mut self, count: u64) -> Result<()> {
        let key = (relation("impressions"), 1);
        for edge in self.layout.edges() {
            assert_eq!(self.read_edge(edge)?.levels[&key].up, count, "at edge {edge}");
            assert_eq!(self.status(edge).ledgers[0].uncounted, 0, "at edge {edge}");
        }
        assert_eq!(self.phones[0].device.holder().level(key.0, &key.1.into()).up, count);
        Ok(())
    }

    /// Keeps the first ledger's counts from every other edge.
    fn cut_the_keepers_off(&mut self) -> Vec<Route> {
        let across = [A, B, C].map(|near| [3, 4, 5].map(|far| (near, EdgeId(far)))).concat();
        self.network.cut(&across);
        across
    }
}

#[test]
fn a_phone_is_counted_again_after_its_ledger_lost_folds_that_nobody_had_heard_of() -> Result<()> {
    for edge in [A, D] {
        let mut world = settled(6)?;
        let across = world.cut_the_keepers_off();
        assert_eq!(world.add_and_keep_syncing(3, A)?, Stage::Folded);
        [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
        world.network.mend(&across);
        world.run_for(8000)?;
        assert_eq!(world.add_and_keep_syncing(7, edge)?, Stage::Folded);
        world.assert_all_count(7)?;
    }
    Ok(())
}

#[test]
fn a_batch_that_a_silent_edge_carries_holds_up_no_later_one_and_counts_after_it() -> Result<()> {
    let mut world = settled(6)?;
    let across = world.cut_the_keepers_off();
    assert_eq!(world.add_and_keep_syncing(3, A)?, Stage::Folded);
    // E alone takes the second update, and never hears that the keepers fold it too.
    let routes = world.isolate(E);
    world.add_and_keep_syncing(20, E)?;
    assert_eq!(world.keep_syncing(A)?, Stage::Folded);
    [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&Vec::from_iter(across.iter().copied().filter(|&(_, far)| far != E)));
    world.run_for(8000)?;
    // Catching up would wait for E too.
    for edge in [A, B, C] {
        _ = world.ask(edge, Request::StopWaiting)?;
    }
    assert_eq!(world.add_and_keep_syncing(100, A)?, Stage::Folded);
    assert_eq!(world.read_edge(A)?.levels[&(relation("impressions"), 1)].up, 100);
    world.network.mend(&[across, routes].concat());
    assert_eq!(world.keep_syncing(A)?, Stage::Folded);
    world.assert_all_count(120)
}

#[test]
fn a_keeper_that_was_left_out_of_a_pact_adopts_what_lies_before_its_own_batch() -> Result<()> {
    let tuning = Tuning { unfolded_bytes: 0, retained_updates: 0, ..Tuning::default() };
    let mut world = settled_with(3, tuning)?;
    let routes = world.isolate(C);
    assert_eq!(world.add_and_keep_syncing(3, A)?, Stage::Folded);
    assert_eq!(world.add_and_keep_syncing(7, C)?, Stage::Saved);
    assert_eq!(world.status(C).ledgers[0].gaps, 1);
    world.network.mend(&routes);
    assert_eq!(world.keep_syncing(C)?, Stage::Folded);
    world.assert_all_count(10)
}

/// Phone 0's folder from before it handed over 3, which its ledger then folded and lost.
fn with_a_backup_of_lost_updates() -> Result<(World, usize)> {
    let mut world = settled(6)?;
    let across = world.cut_the_keepers_off();
    world.write_on_phone(0, (relation("impressions"), 1, TallyOp::Add(3)))?;
    let backup =
        Folder { disk: world.phones[0].folder.disk.backup(), ..world.phones[0].folder.clone() };
    assert_eq!(world.keep_syncing(A)?, Stage::Folded);
    [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&across);
    world.run_for(8000)?;
    assert_eq!(world.add_and_keep_syncing(7, A)?, Stage::Folded);
    world.add_phone(world.phones[0].identity.clone(), A, backup)?;
    let restored = world.phones.len() - 1;
    Ok((world, restored))
}

#[test]
fn a_backup_brings_back_the_updates_in_a_gap() -> Result<()> {
    for edge in [A, B, D] {
        let (mut world, restored) = with_a_backup_of_lost_updates()?;
        // A gap is remembered as long as what was counted.
        for keeper in [A, B, C] {
            world.wipe(keeper);
            world.run_for(8000)?;
        }
        (0..3).try_for_each(|_| world.sync(restored, edge).and_then(|()| world.run_for(2000)))?;
        let status = world.phones[restored].device.status();
        assert_eq!((status.safe, status.in_doubt), (1, 0));
        world.keep_syncing(edge)?;
        world.assert_all_count(10)?;
        assert_eq!(world.status(A).ledgers[0].gaps, 0);
    }
    Ok(())
}

#[test]
fn a_seal_does_not_take_a_gap_for_counted() -> Result<()> {
    let (mut world, restored) = with_a_backup_of_lost_updates()?;
    [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
    let charter = world.seal(LedgerId(0))?;
    world.succeed(LedgerId(0), charter)?;
    (0..3).try_for_each(|_| world.sync(restored, D).and_then(|()| world.run_for(2000)))?;
    assert_eq!(world.phones[restored].device.stage(WriteId(1)), Stage::Folded);
    world.keep_syncing(D)?;
    world.assert_all_count(10)
}

/// An edge that keeps no ledger, and whose one add the first ledger has folded and lost.
fn with_a_joining_edge_behind_a_gap() -> Result<(World, EdgeId)> {
    let mut world = settled(6)?;
    let joining = EdgeId(6);
    world.mix.duration_ms = u64::MAX;
    world.appoint_beside(A, changes::more("west", 1));
    while world.layout.edge_count() < 7 {
        world.run_for(1)?;
    }
    world.administration.interrupt_all();
    world.run_for(15_000)?;
    assert_eq!(world.layout.ledgers_of(joining).count(), 0, "the script has gone astray");
    let across = world.cut_the_keepers_off();
    let lost = world.tally_write((relation("impressions"), 2, TallyOp::Add(3)));
    world.write_safely_at(joining, lost)?;
    world.run_for(8000)?;
    [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&across);
    world.run_for(15_000)?;
    Ok((world, joining))
}

#[test]
fn an_edge_with_no_ledger_gets_its_own_adds_past_a_gap() -> Result<()> {
    let (mut world, joining) = with_a_joining_edge_behind_a_gap()?;
    let write = world.tally_write((relation("impressions"), 1, TallyOp::Add(7)));
    let claim = world.write_safely_at(joining, write)?;
    world.run_for(2000)?;
    let count = |world: &World| {
        anyhow::Ok(world.read_edge(joining)?.levels[&(relation("impressions"), 1)].up)
    };
    assert!(world.record.claims[claim].told < Told::Safe || count(&world)? == 7);
    world.run_for(30_000)?;
    assert_eq!(count(&world)?, 7);
    Ok(())
}

#[test]
fn an_edges_own_add_gets_past_a_gap_whoever_restarts_or_brings_it() -> Result<()> {
    // For how long the edge runs after the write, and whether a keeper can hear it meanwhile.
    for (runs_ms, is_heard, loses_disk) in
        [(100, true, false), (8000, false, false), (8000, false, true)]
    {
        let (mut world, joining) = with_a_joining_edge_behind_a_gap()?;
        let routes = [A, B, C].map(|keeper| (keeper, joining));
        if !is_heard {
            world.network.cut(&routes);
        }
        let silent = world.isolate(E);
        let write = world.tally_write((relation("impressions"), 1, TallyOp::Add(7)));
        world.write_safely_at(joining, write)?;
        world.run_for(runs_ms)?;
        if loses_disk {
            world.wipe(joining);
        }
        world.inject(Fault::TotalPowerCut, A, 0, 400)?;
        world.network.mend(&silent);
        if !is_heard {
            world.network.mend(&routes);
        }
        world.run_for(40_000)?;
        let count = world.read_edge(D)?.levels[&(relation("impressions"), 1)].up;
        assert_eq!(count, 7, "after {runs_ms} ms, with a lost disk: {loses_disk}");
    }
    Ok(())
}

#[test]
fn a_carriers_sum_does_not_put_its_own_batch_in_doubt_while_that_waits_behind_a_gap() -> Result<()>
{
    for phase_ms in (0..3000).step_by(500) {
        let mut world = settled(6)?;
        let across = world.cut_the_keepers_off();
        assert_eq!(world.add_and_keep_syncing(3, A)?, Stage::Folded);
        world.cut_off(&[A, B, C]);
        [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
        world.write_on_phone(0, (relation("impressions"), 1, TallyOp::Add(7)))?;
        world.sync(0, D)?;
        world.run_for(5000 + phase_ms)?;
        let back = Vec::from_iter(across.iter().map(|&(near, far)| (far, near)));
        world.network.mend(&[&across[..], &across, &back].concat());
        world.run_for(15_000)?;
        assert_eq!(world.keep_syncing(D)?, Stage::Folded);
        world.assert_all_count(7)?;
    }
    Ok(())
}

#[test]
fn a_restore_counts_a_batch_that_the_backup_has_only_at_a_carrier_and_behind_a_gap() -> Result<()> {
    let mut world = settled(6)?;
    let earlier = world.node(A).disk.backup();
    assert_eq!(world.add_and_keep_syncing(3, A)?, Stage::Folded);
    let across = world.cut_the_keepers_off();
    assert_eq!(world.add_and_keep_syncing(20, D)?, Stage::Safe);
    let mut snapshots = [earlier, world.node(D).disk.backup()];
    world.network.mend(&across);
    // The phone lets go of it, so only the backup has it.
    assert_eq!(world.keep_syncing(A)?, Stage::Folded);
    world.layout.edges().for_each(|edge| world.kill(edge));
    for edge in world.layout.edges() {
        world.restore_edge(edge, &mut snapshots)?;
    }
    world.run_for(8000)?;
    world.keep_syncing(A)?;
    world.assert_all_count(20)
}
