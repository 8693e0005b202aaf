//! Sealed ledgers and restored clusters, in the cases that random search misses.

use driftwood_protocol::{Charter, LedgerId};

use super::*;

#[test]
fn a_sealed_ledger_that_only_its_keepers_hold_masks_nothing_after_they_are_lost_again() -> Result<()>
{
    let mut world = settled_with(9, Tuning { fan_out: 2, ..Tuning::default() })?;
    let (ledger, keepers) = (LedgerId(2), [6, 7, 8].map(EdgeId));
    world.count_exactly_at(&keepers)?;
    keepers.into_iter().for_each(|edge| world.wipe(edge));
    let charter = world.seal(ledger)?;
    world.succeed(ledger, charter)?;
    world.run_for(5000)?;
    keepers.into_iter().for_each(|edge| world.wipe(edge));
    world.count_exactly_at(&keepers[..1])
}

#[test]
fn a_keeper_in_doubt_fills_no_gap_over_what_its_mates_have() -> Result<()> {
    let mut world = settled(3)?;
    let fold_a_probe = |world: &mut World| {
        world.hand_over_a_probe(0, A)?;
        world.run_for(1000)?;
        world.sync(0, A)?;
        world.run_for(1000)
    };
    fold_a_probe(&mut world)?;
    let snapshot = world.node(A).disk.backup();
    fold_a_probe(&mut world)?;
    for edge in [A, B, C] {
        world.kill(edge);
        world.restore_edge(edge, snapshot.clone())?;
    }
    world.run_for(8000)?;
    world.sync(0, A)?;
    world.run_for(1000)?;

    let routes = world.isolate(A);
    world.wipe(A);
    world.run_for(1000)?;
    let charter = Charter { restoration: 1, ..Charter::default() };
    world.ask(A, Request::Amend(charter.into()))??;
    fold_a_probe(&mut world)?;
    world.network.mend(&routes);
    world.run_for(10_000)?;
    fold_a_probe(&mut world)?;
    world.run_for(5000)?;
    let ledger = world.status(A).ledgers.remove(0);
    assert_eq!((ledger.uncounted, ledger.unfolded_batches), (0, 0));
    Ok(())
}
