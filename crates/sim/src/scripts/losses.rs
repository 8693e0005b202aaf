//! Sealed ledgers and restored clusters, in the cases that random search misses.

use driftwood_protocol::LedgerId;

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
fn a_keeper_in_doubt_that_counts_past_a_gap_gets_what_its_mates_have() -> Result<()> {
    let mut world = settled(3)?;
    let fold_a_probe = |world: &mut World| {
        world.hand_over_a_probe(0, A)?;
        world.run_for(1000)?;
        world.sync(0, A)?;
        world.run_for(1000)
    };
    fold_a_probe(&mut world)?;
    let mut snapshots = [world.node(A).disk.backup()];
    fold_a_probe(&mut world)?;
    for edge in [A, B, C] {
        world.kill(edge);
        world.restore_edge(edge, &mut snapshots)?;
    }
    world.run_for(8000)?;
    world.sync(0, A)?;
    world.run_for(1000)?;

    let routes = world.isolate(A);
    world.wipe(A);
    world.run_for(1000)?;
    world.recall_rules(A);
    fold_a_probe(&mut world)?;
    assert_eq!(world.status(A).ledgers[0].gaps, 1, "the script has gone astray");
    world.network.mend(&routes);
    world.run_for(10_000)?;
    fold_a_probe(&mut world)?;
    world.run_for(5000)?;
    let ledger = world.status(A).ledgers.remove(0);
    assert_eq!((ledger.uncounted, ledger.unfolded_batches), (0, 0));
    Ok(())
}

#[test]
fn after_a_restore_what_carriers_call_safe_counts_though_it_follows_a_gap() -> Result<()> {
    let mut world = settled(6)?;
    let mut snapshots = [A, EdgeId(3)].map(|edge| world.node(edge).disk.backup());
    for _ in 0..2 {
        world.hand_over_a_probe(0, A)?;
        world.run_for(1000)?;
    }
    for edge in world.layout.edges() {
        world.kill(edge);
        world.restore_edge(edge, &mut snapshots)?;
    }
    world.run_for(8000)?;
    let routes = [A, B, C].map(|edge| world.isolate(edge)).concat();
    world.hand_over_a_probe(0, EdgeId(4))?;
    world.run_for(4000)?;
    assert_eq!(world.told()[2], Told::Safe);
    // The phone never comes back.
    world.network.mend(&routes);
    world.run_for(15_000)?;
    world.assert_last_probe_shows()
}

#[test]
fn a_ledger_that_is_lost_with_its_summaries_is_found_out_by_its_published_totals() -> Result<()> {
    let mut world = settled(6)?;
    world.count_exactly_at(&[A])?;
    let routes = [A, B, C].map(|edge| world.isolate(edge)).concat();
    // Each outsider gets the totals back from its mates, but only a keeper sends a summary.
    for edge in (3..6).map(EdgeId) {
        world.wipe(edge);
        world.run_for(8000)?;
    }
    [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(15_000)?;
    for edge in [A, B, C] {
        let ledger = world.status(edge).ledgers.remove(0);
        assert_eq!((ledger.destroyed, ledger.uncounted), (true, 1), "edge {edge}");
    }
    world.hand_over_a_probe(0, A)?;
    world.run_for(3000)?;
    assert_eq!(world.told()[1..], [Told::Nothing]);
    Ok(())
}

#[test]
fn after_a_restore_no_count_is_masked_by_what_a_later_snapshot_had_heard() -> Result<()> {
    let mut world = settled(6)?;
    world.count_exactly_at(&[A])?;
    let earlier = world.node(A).disk.backup();
    world.count_exactly_at(&[A])?;
    // The other ledger's snapshot has heard of a count that this ledger's own lacks.
    let mut snapshots = [earlier, world.node(EdgeId(3)).disk.backup()];
    world.layout.edges().for_each(|edge| world.kill(edge));
    for edge in world.layout.edges() {
        world.restore_edge(edge, &mut snapshots)?;
    }
    world.count_exactly_at(&[A])
}

#[test]
fn each_restored_edge_has_the_totals_of_every_ledger_before_it_hears_from_any() -> Result<()> {
    let mut world = settled_with(9, Tuning { fan_out: 2, ..Tuning::default() })?;
    let keepers = [0, 3, 6].map(EdgeId);
    world.count_exactly_at(&keepers)?;
    world.run_for(5000)?;
    let backed_up = world.read_edge(A)?.levels;
    let mut snapshots = keepers.map(|edge| world.node(edge).disk.backup());
    for edge in world.layout.edges() {
        world.kill(edge);
        world.isolate(edge);
    }
    for edge in world.layout.edges() {
        world.restore_edge(edge, &mut snapshots)?;
    }
    world.run_for(2000)?;
    for edge in world.layout.edges() {
        assert_eq!(world.read_edge(edge)?.levels, backed_up, "edge {edge}");
    }
    Ok(())
}

#[test]
fn a_restore_counts_a_safe_batch_that_the_backup_has_only_at_a_carrier() -> Result<()> {
    let (mut world, carrier) = (settled(6)?, EdgeId(3));
    let routes = [A, B, C].map(|edge| world.isolate(edge)).concat();
    world.run_for(5000)?;
    world.hand_over_a_probe(0, carrier)?;
    world.run_for(3000)?;
    assert_eq!(world.told(), [Told::Safe]);
    let mut snapshots = [A, carrier].map(|edge| world.node(edge).disk.backup());
    world.layout.edges().for_each(|edge| world.kill(edge));
    world.layout.edges().for_each(|edge| world.node(edge).stopped += 1);
    // So that no message of the carrier's is still under way.
    world.run_for(12_000)?;
    world.network.mend(&routes);
    for edge in world.layout.edges() {
        world.restore_edge(edge, &mut snapshots)?;
    }
    // The phone never comes back.
    world.run_for(15_000)?;
    for edge in [A, B, C] {
        let ledger = world.status(edge).ledgers.remove(0);
        assert_eq!((ledger.writers, ledger.unfolded_batches), (1, 0), "edge {edge}");
    }
    Ok(())
}

/// Seed 2562 of `--upgrades`.
#[test]
fn a_write_that_is_safe_on_a_mate_outlives_the_one_before_it() -> Result<()> {
    let mut world = settled(3)?;
    let routes = world.isolate(C);
    world.hand_over_a_probe(0, A)?;
    world.run_for(500)?;
    let apart = world.isolate(B);
    world.network.mend(&routes);
    // C hears only the next batch, and A hears what C says of it.
    world.hold((A, C));
    world.hand_over_a_probe(0, A)?;
    world.run_for(20)?;
    let held = world.stop_holding((A, C));
    world.network.cut(&[(A, C)]);
    held.into_iter().for_each(|it| world.after(1, crate::world::Event::Message((A, C), it)));
    world.run_for(2000)?;
    assert_eq!(world.status(C).ledgers[0].gaps, 1, "the script has gone astray");
    assert_eq!(world.told(), [Told::Safe; 2]);
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&[&apart[..], &[(A, C)]].concat());
    world.run_for(20_000)?;
    world.assert_last_probe_shows()
}
