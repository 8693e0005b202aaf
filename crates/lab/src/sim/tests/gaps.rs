//! A phone that has let go of updates which a keeper lacks, with no seal or restore to explain it.

use driftwood_protocol::device::{Stage, WriteId};

use super::*;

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
fn a_gap_is_not_filled_over_a_batch_that_a_silent_edge_carries() -> Result<()> {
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
    // Catching up would wait for E too, and so keep the gap open for another reason.
    for edge in [A, B, C] {
        _ = world.ask(edge, Request::StopWaiting)?;
    }
    assert_eq!(world.add_and_keep_syncing(100, A)?, Stage::Saved);
    assert!(!world.status(A).catching_up, "the script has gone astray");
    world.network.mend(&[across, routes].concat());
    assert_eq!(world.keep_syncing(A)?, Stage::Folded);
    world.assert_all_count(120)
}

#[test]
fn a_keeper_that_was_left_out_of_a_pact_fills_no_gap() -> Result<()> {
    let tuning = Tuning { unfolded_bytes: 0, reserve_updates: 0, ..Tuning::default() };
    let mut world = settled_with(3, tuning)?;
    let routes = world.isolate(C);
    assert_eq!(world.add_and_keep_syncing(3, A)?, Stage::Folded);
    assert_eq!(world.add_and_keep_syncing(7, C)?, Stage::Saved);
    assert_eq!(world.status(C).ledgers[0].early_batches, 1);
    world.network.mend(&routes);
    assert_eq!(world.keep_syncing(C)?, Stage::Folded);
    world.assert_all_count(10)
}
