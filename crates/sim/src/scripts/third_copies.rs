//! What fewer than three keepers fold outlives two lost disks.

use driftwood_protocol::{StoredForm, device::Stage, stored_runs};

use super::{changes::more, *};

const D: EdgeId = EdgeId(3);

impl World {
    /// The edges that have a book of ledger 0 on disk, and do not keep it.
    pub(super) fn holders_of_a_copy(&mut self) -> Vec<EdgeId> {
        let mut edges = Vec::from_iter(self.layout.edges());
        edges.retain(|&edge| {
            let runs = stored_runs(&mut self.node(edge).disk.backup());
            !self.layout.keepers(LedgerId(0)).contains(&edge)
                && runs.iter().any(|it| it.ledger == LedgerId(0) && it.form == StoredForm::Folded)
        });
        edges
    }

    /// Phone 0 adds 3, which must count on top of the 5 that every edge shows.
    fn count_on_from_five(&mut self) -> Result<()> {
        assert!(self.impressions()?.iter().all(|&it| it == 5), "{:?}", self.impressions());
        assert_eq!(self.add_and_visit(3, &[A; 3])?, Stage::Folded);
        assert!(self.impressions()?.iter().all(|&it| it == 8), "{:?}", self.impressions());
        self.mix.duration_ms = 0;
        self.heal_and_judge().map(drop)
    }
}

/// A and B have folded an add of 5, while `side` was cut off from the other edges.
fn folded_by_two(edges: u16, side: &[EdgeId]) -> Result<(World, Vec<Route>)> {
    let tuning = Tuning { unfolded_bytes: 0, retained_bytes: 0, ..Tuning::default() };
    let mut world = settled_with(edges, tuning)?;
    let routes = world.spread_a_total_of(5, side)?;
    let ledger = world.status(A).ledgers.remove(0);
    assert_eq!((ledger.unfolded_batches, ledger.behind), (0, vec![C]));
    assert_eq!(world.carriers(), [], "a keeper that is gone would fill a stand-in's disk");
    Ok((world, routes))
}

#[test]
fn a_pair_loses_both_disks_and_its_total_hides_nothing() -> Result<()> {
    for edges in [4, 6, 24] {
        let (mut world, routes) = folded_by_two(edges, &[C])?;
        [A, B].into_iter().for_each(|edge| world.wipe(edge));
        world.network.mend(&routes);
        world.run_for(20_000)?;
        assert_eq!(world.holders_of_a_copy(), []);
        world.count_on_from_five()?;
    }
    Ok(())
}

#[test]
fn a_copy_that_builds_on_the_last_has_the_totals_that_have_risen() -> Result<()> {
    let tuning =
        Tuning { unfolded_bytes: 0, retained_bytes: 0, retained_updates: 0, ..Tuning::default() };
    let mut world = settled_with(4, tuning)?;
    let routes = world.spread_a_total_of(2, &[C])?;
    assert!(world.add_and_visit(3, &[A; 3])? >= Stage::Safe);
    world.run_for(10_000)?;
    assert_eq!((world.holders_of_a_copy(), world.carriers()), (vec![D], vec![]));
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(20_000)?;
    world.count_on_from_five()
}

#[test]
fn a_wiped_pair_folds_nothing_until_it_has_heard_the_holder_of_its_copy() -> Result<()> {
    for restarts in [false, true] {
        let (mut world, routes) = folded_by_two(6, &[C])?;
        let holders = world.holders_of_a_copy();
        let away = world.cut_off(&holders);
        [A, B].into_iter().for_each(|edge| world.wipe(edge));
        world.network.mend(&routes);
        world.run_for(15_000)?;
        [A, B].into_iter().filter(|_| restarts).for_each(|edge| world.kill(edge));
        world.hand_over_a_probe(1, C)?;
        world.run_for(15_000)?;
        world.network.mend(&away);
        world.run_for(20_000)?;
        world.count_on_from_five()?;
    }
    Ok(())
}

/// A wiped pair is told to stop waiting, and folds on before the holder of its copy returns.
fn fold_on_without_the_copy(tuning: Tuning) -> Result<()> {
    for restarts in [false, true] {
        let mut world = settled_with(4, Tuning { unfolded_bytes: 0, ..tuning })?;
        let routes = world.spread_a_total_of(2, &[C])?;
        // The phone keeps this add, and sends it again. So it is in the copy, and in the new book too.
        assert_eq!(world.add_and_visit(2, &[A])?, Stage::Safe);
        world.run_for(10_000)?;
        assert_eq!((world.holders_of_a_copy(), world.carriers()), (vec![D], vec![]));
        [A, B].into_iter().for_each(|edge| world.wipe(edge));
        world.network.mend(&routes);
        let away = world.isolate(D);
        world.run_for(10_000)?;
        for edge in [A, B] {
            // The operator accepts that it lacks what D has shown.
            world.node(edge).process.as_mut().context("it is down")?.debt = None;
            world.request(edge, Request::StopWaiting)?;
        }
        assert_eq!(world.add_and_visit(1, &[A; 3])?, Stage::Folded);
        [A, B, C].into_iter().filter(|_| restarts).for_each(|edge| world.kill(edge));
        world.run_for(120_000)?;
        assert_eq!(world.read_level(A, "impressions")?, 3, "the script has gone astray");
        world.network.mend(&away);
        world.run_for(30_000)?;
        assert_eq!(world.read_level(A, "impressions")?, 5, "the copy is not merged");
        world.count_on_from_five()?;
    }
    Ok(())
}

#[test]
fn a_copy_that_comes_late_is_merged_with_what_the_keepers_have_folded_since() -> Result<()> {
    fold_on_without_the_copy(Tuning::default())
}

#[test]
fn a_late_copy_is_merged_however_much_the_keepers_have_folded_since() -> Result<()> {
    fold_on_without_the_copy(Tuning { retained_bytes: 0, ..Tuning::default() })
}

#[test]
fn a_stamp_from_a_side_of_two_has_the_total_that_three_keepers_had_folded() -> Result<()> {
    for restarts in [false, true] {
        let mut world = settled_with(6, Tuning { unfolded_bytes: 0, ..Tuning::default() })?;
        world.add_and_wait(A, 100)?;
        world.spread_a_total_of(5, &[A, B])?;
        assert_eq!(world.status(A).ledgers[0].behind, [C]);
        [A].into_iter().filter(|_| restarts).for_each(|edge| world.kill(edge));
        world.run_for(10_000)?;
        let stamp = world.prepare_add(A, 30)?;
        world.commit(D, &stamp)?;
        assert_eq!(world.read_level(D, "impressions")?, 130);
    }
    Ok(())
}

#[test]
fn a_stamp_brings_back_no_total_whose_every_disk_is_lost() -> Result<()> {
    let mut world = settled(3)?;
    world.add_and_wait(A, 100)?;
    let stamp = world.prepare_add(A, 10)?;
    [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
    world.run_for(10_000)?;
    [B, B, C].into_iter().try_for_each(|edge| world.commit(edge, &stamp).map(drop))?;
    world.add_and_wait(A, 30)?;
    assert_eq!(world.impressions()?, [40; 3]);
    Ok(())
}

#[test]
fn a_copy_that_is_lost_is_made_again() -> Result<()> {
    let (mut world, routes) = folded_by_two(6, &[C])?;
    world.holders_of_a_copy().into_iter().for_each(|edge| world.wipe(edge));
    world.run_for(15_000)?;
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(20_000)?;
    world.count_on_from_five()
}

#[test]
fn what_a_side_of_two_has_folded_leaves_only_after_the_book() -> Result<()> {
    for restarts in [false, true] {
        let (mut world, apart) = folded_by_two(6, &[A, B])?;
        [A, B].into_iter().filter(|_| restarts).for_each(|edge| world.kill(edge));
        let routes = world.isolate(C);
        world.network.drops_batches = true;
        world.network.mend(&apart);
        world.run_for(10_000)?;
        assert_eq!(world.read_level(D, "impressions")?, 0);
        world.network.drops_batches = false;
        while world.read_level(D, "impressions")? == 0 {
            anyhow::ensure!(world.now < 100_000, "the total never leaves");
            world.run_for(1)?;
        }
        [A, B].into_iter().for_each(|edge| world.wipe(edge));
        world.network.mend(&routes);
        world.run_for(20_000)?;
        world.count_on_from_five()?;
    }
    Ok(())
}

#[test]
fn a_stamp_carries_no_total_that_only_a_pair_has_folded() -> Result<()> {
    let (mut world, _) = folded_by_two(3, &[C])?;
    let stamp = world.prepare_add(A, 1)?;
    world.commit(C, &stamp)?;
    assert_eq!(world.read_level(C, "impressions")?, 1);
    Ok(())
}

#[test]
fn an_edge_that_joins_a_pair_has_the_book_before_any_total() -> Result<()> {
    let mut world = changes::unhealed(2)?;
    world.add_and_wait(A, 5)?;
    world.appoint_beside(A, more("new", 1));
    while world.layout.edge_count() < 3 {
        world.run_for(1)?;
    }
    world.administration.interrupt_all();
    world.run_for(20_000)?;
    assert_eq!(world.layout.keepers(LedgerId(0)), [A, B], "the script has gone astray");
    assert_eq!(world.read_level(C, "impressions")?, 5);
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.run_for(20_000)?;
    world.count_on_from_five()
}

#[test]
fn a_merge_keeps_a_book_that_survives_only_as_a_third_copy() -> Result<()> {
    let (mut world, routes) = folded_by_two(6, &[C])?;
    // C has been cut off since before the add, so its disk is as good as a backup.
    let mut disks = [C, D, C, D, EdgeId(4), EdgeId(5)].map(|it| world.node(it).disk.backup());
    world.layout.edges().for_each(|edge| world.kill(edge));
    world.layout.edges().for_each(|edge| world.node(edge).stopped += 1);
    world.network.mend(&routes);
    world.restore_edge(D, &mut disks)?;
    world.run_for(100)?;
    assert_eq!(world.read_level(D, "impressions")?, 5, "a restored disk lacks the copy's totals");
    let mut others = world.layout.edges().filter(|&edge| edge != D);
    others.try_for_each(|edge| world.restore_edge(edge, &mut disks))?;
    world.run_for(20_000)?;
    world.count_on_from_five()
}
