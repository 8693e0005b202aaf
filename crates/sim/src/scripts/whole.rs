//! A write that both edits a table and adds to a counter.

use super::*;

impl World {
    /// Saves one write that inserts two tracers and adds an impression.
    fn save_edits_and_an_add(&mut self, edge: EdgeId) -> Result<()> {
        let add = self.tally_write((relation("impressions"), 0, TallyOp::Add(1))).0;
        let writes = vec![self.insert_tracer().0, add, self.insert_tracer().0];
        self.save(edge, writes)
    }

    /// How many of its tracers and of its impressions `edge` shows.
    fn parts_at(&self, edge: EdgeId) -> Result<(u64, u64)> {
        let tracers = self.core(edge).replica().read(relation("tracers")).len();
        Ok((tracers, self.read_level(edge, "impressions")?))
    }
}

#[test]
fn no_edge_shows_the_edits_and_the_adds_of_a_write_apart() {
    let mut world = settled(6).unwrap();
    let add = world.tally_write((relation("impressions"), 0, TallyOp::Add(1))).0;
    let writes = vec![world.insert_tracer().0, add];
    let write = Request::Write(super::slow::operator(), writes, Durability::Saved);
    world.call(A, write, Call::Operator(Job::Write(Vec::new())));
    for _ in 0..500 {
        for edge in world.seats() {
            let (edits, adds) = world.parts_at(edge).unwrap();
            assert_eq!(edits, adds, "edge {edge} shows half of a write");
        }
        world.run_for(10).unwrap();
    }
}

#[test]
fn other_edges_show_the_edits_of_a_write_together_and_soon_its_adds_too() -> Result<()> {
    let mut world = settled(6)?;
    world.save_edits_and_an_add(A)?;
    for _ in 0..500 {
        for edge in world.seats() {
            assert_ne!(world.parts_at(edge)?.0, 1, "an edge shows one of two edits");
        }
        world.run_for(10)?;
    }
    world.seats().try_for_each(|edge| world.parts_at(edge).map(|it| assert_eq!(it, (2, 1))))
}

#[test]
fn a_lost_disk_leaves_no_edit_of_a_write_whose_batch_had_no_copy() -> Result<()> {
    // A restart forgets what is on its way, and must not forget that the edits have a batch.
    for restarts in [false, true] {
        let mut world = settled(3)?;
        world.network.drops_batches = true;
        world.save_edits_and_an_add(A)?;
        if restarts {
            world.kill(A);
        }
        world.run_for(if restarts { 6000 } else { 100 })?;
        world.wipe(A);
        world.run_for(100)?;
        world.network.drops_batches = false;
        world.run_for(60_000)?;
        let parts = world.parts_at(B)?;
        assert!([(0, 0), (2, 1)].contains(&parts), "part of a write has outlived the rest");
    }
    Ok(())
}

#[test]
fn a_lost_disk_leaves_the_edits_of_a_write_whose_batch_had_a_copy() -> Result<()> {
    let mut world = settled(3)?;
    // No peer's question for the edits is heard.
    world.network.cut(&[(B, A), (C, A)]);
    world.save_edits_and_an_add(A)?;
    world.wipe(A);
    world.network.mend(&[(B, A), (C, A)]);
    world.run_for(20_000)?;
    world.seats().try_for_each(|edge| world.parts_at(edge).map(|it| assert_eq!(it, (2, 1))))
}

#[test]
fn no_edit_leaves_a_side_of_two_ahead_of_the_adds_that_it_has_folded() -> Result<()> {
    // The edge that meets them is the third keeper, or an outsider.
    for (edges, newcomer) in [(3, C), (4, EdgeId(3))] {
        let mut world = settled_with(edges, Tuning { unfolded_bytes: 0, ..Tuning::default() })?;
        let apart = world.cut_off(&[A, B]);
        world.run_for(5000)?;
        world.save_edits_and_an_add(A)?;
        world.run_for(10_000)?;
        assert_eq!(world.status(A).ledgers[0].behind, [C], "the script has gone astray");
        let routes = if newcomer == C { Vec::new() } else { world.isolate(C) };
        world.network.drops_batches = true;
        world.network.mend(&apart);
        let deadline = world.now + 10_000;
        while world.parts_at(newcomer)?.0 == 0 && world.now < deadline {
            world.run_for(1)?;
        }
        [A, B].into_iter().for_each(|edge| world.wipe(edge));
        world.run_for(100)?;
        world.network.drops_batches = false;
        world.network.mend(&routes);
        world.run_for(60_000)?;
        let parts = world.parts_at(newcomer)?;
        assert!([(0, 0), (2, 1)].contains(&parts), "part of a write has outlived the rest");
    }
    Ok(())
}

#[test]
fn the_merged_backlog_of_a_cut_off_edge_keeps_each_write_whole() -> Result<()> {
    let mut world = settled_with(3, Tuning { lone_bytes: 2000, ..Tuning::default() })?;
    let routes = world.isolate(A);
    world.run_for(5000)?;
    (0..1100).try_for_each(|_| world.save_edits_and_an_add(A))?;
    world.run_for(5000)?;
    let events = world.status(A).events;
    assert!(events.contains_key("batches_merged") && events.contains_key("lone_edits_merged"));

    // Its disk is lost as soon as another edge has anything of them.
    world.network.mend(&routes);
    world.run_until(|it| it.parts_at(B).is_ok_and(|parts| parts != (0, 0)))?;
    world.wipe(A);
    world.run_for(20_000)?;
    for edge in world.seats() {
        let (tracers, impressions) = world.parts_at(edge)?;
        assert!(tracers == 2 * impressions && impressions > 0, "{tracers} and {impressions}");
    }
    Ok(())
}

#[test]
fn a_phone_brings_back_all_of_a_write_whose_two_disks_are_lost() -> Result<()> {
    // The edge that gives it to the phone may have started again, and the two may have made a pact.
    for (restarts, waits_ms) in [(false, 2000), (true, 2000), (true, 60_000)] {
        let mut world = settled(3)?;
        let routes = world.isolate(C);
        let add = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
        let writes = vec![world.insert_tracer(), add];
        world.write_together_at(A, writes, false);
        world.run_for(waits_ms)?;
        if restarts {
            world.kill(A);
            world.run_for(10_000)?;
        }
        world.sync(0, A)?;
        world.run_for(1000)?;
        [A, B].into_iter().for_each(|edge| world.wipe(edge));
        world.network.mend(&routes);
        for _ in 0..3 {
            world.run_for(10_000)?;
            world.sync(0, C)?;
        }
        assert_eq!(world.parts_at(C)?, (1, 1), "{restarts} and {waits_ms}");
    }
    Ok(())
}

#[test]
fn an_edge_that_only_carries_the_adds_of_a_write_holds_back_its_edits() -> Result<()> {
    // Some of these keep the write's ledger, and the others stand in.
    for second in (1..6).map(EdgeId) {
        let mut world = settled(6)?;
        let others = Vec::from_iter(world.seats().filter(|it| ![A, second].contains(it)));
        let from = |edge| Vec::from_iter(others.iter().flat_map(|&it| [(edge, it), (it, edge)]));
        // It cannot ask for the edits, so they come only in the batch.
        world.network.cut(&[from(A), from(second), vec![(second, A)]].concat());
        world.save_edits_and_an_add(A)?;
        world.run_until(|it| {
            it.status(second).carried_batches == 1 || it.parts_at(second).is_ok_and(|it| it.0 == 2)
        })?;

        world.network.cut(&[(A, second)]);
        world.network.drops_batches = true;
        world.network.mend(&from(second));
        world.run_for(10_000)?;
        [A, second].into_iter().for_each(|edge| world.wipe(edge));
        world.network.mend(&[from(A), vec![(A, second), (second, A)]].concat());
        world.run_for(1000)?;
        world.network.drops_batches = false;
        world.run_for(60_000)?;
        let parts = world.parts_at(others[0])?;
        assert!([(0, 0), (2, 1)].contains(&parts), "{parts:?} has outlived edge {second}");
    }
    Ok(())
}
