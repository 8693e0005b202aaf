//! A total leaves an edge only when its writes are on three disks, or on the receiver's.

use driftwood_lattice::Lane;
use driftwood_protocol::Cell;

use super::*;

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);
const F: EdgeId = EdgeId(5);

impl World {
    /// Cuts every route but those within each of `groups`.
    fn link_only(&mut self, groups: &[&[EdgeId]]) -> Vec<Route> {
        let routes = self.seats().flat_map(|from| self.seats().map(move |to| (from, to)));
        let is_linked =
            |(from, to): &Route| groups.iter().any(|it| it.contains(from) && it.contains(to));
        let routes = Vec::from_iter(routes.filter(|it| !is_linked(it)));
        self.network.cut(&routes);
        routes
    }

    /// Replaces the `cut` routes as [`Self::link_only`] would.
    fn relink(&mut self, cut: Vec<Route>, groups: &[&[EdgeId]]) -> Vec<Route> {
        self.network.mend(&cut);
        self.link_only(groups)
    }

    /// Loses some disks and heals. Every edge must then show what the books have counted, which it gives.
    fn exact_count_without(&mut self, lost: &[EdgeId], cut: &[Route]) -> Result<u64> {
        lost.iter().for_each(|&edge| self.wipe(edge));
        self.network.mend(cut);
        self.run_for(30_000)?;
        let cell = Cell { tally: relation("impressions"), lane: Lane::Up, key: 0.into() };
        let counted = |ledger| self.core(self.layout.keepers(ledger)[0]).counted(ledger, &cell);
        let counted = self.layout.ledgers().filter_map(counted).sum();
        assert!(self.impressions()?.iter().all(|&it| it == counted), "{counted} without {lost:?}");
        Ok(counted)
    }

    /// The edges that hold a batch for a ledger which they do not keep.
    pub(super) fn carriers(&mut self) -> Vec<EdgeId> {
        let edges = Vec::from_iter(self.layout.edges());
        edges.into_iter().filter(|&edge| self.status(edge).carried_batches > 0).collect()
    }

    /// How long phone 0 waits to hand over an add at `edge`.
    fn time_a_return(&mut self, edge: EdgeId) -> Result<u64> {
        let began = self.now;
        self.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(1)))?;
        self.sync(0, edge)?;
        while self.phones[0].is_syncing {
            self.run_for(1)?;
        }
        let status = self.phones[0].device.status();
        assert_eq!(status.safe, status.saved);
        Ok(self.now - began)
    }
}

#[test]
fn a_count_that_has_spread_outlives_any_two_disks() -> Result<()> {
    let pairs = (0..6).flat_map(|a| (0..a).map(move |b| [EdgeId(a), EdgeId(b)]));
    for lost in pairs {
        for (away, taker) in [(&[C][..], A), (&[B, C], A), (&[C], D), (&[B, C], D)] {
            let mut world = settled(6)?;
            let cut = world.cut_off(away);
            world.run_for(5000)?;
            world.hand_over_impressions(0, taker, 5)?;
            world.run_for(3000)?;
            assert_eq!(world.read_level(F, "impressions")?, 5, "without {away:?}");
            assert_eq!(world.exact_count_without(&lost, &cut)?, 5);
        }
    }
    Ok(())
}

#[test]
fn a_side_of_two_shares_its_counts() -> Result<()> {
    for other in [B, D] {
        let mut world = settled(6)?;
        let cut = world.link_only(&[&[A, other]]);
        world.run_for(8000)?;
        // More than any window, and more than goes with a message.
        for _ in 0..400 {
            let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
            world.write_at(A, write, false);
            world.run_for(10)?;
        }
        world.kill(other);
        world.run_for(5000)?;
        assert_eq!(world.add_and_wait(A, 5)?, Told::Safe);
        assert_eq!(world.read_level(other, "impressions")?, 405);
        assert!(world.time_a_return(other)? < 200);
        assert_eq!(world.exact_count_without(&[A], &cut)?, 406);
    }
    Ok(())
}

#[test]
fn a_keeper_shares_a_long_backlog_with_the_one_edge_that_it_meets() -> Result<()> {
    let mut world = settled(6)?;
    let cut = world.link_only(&[&[A, B]]);
    for _ in 0..1000 {
        let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
        world.write_at(A, write, false);
        world.run_for(5)?;
    }
    world.run_for(2000)?;
    // What B has confirmed is forgotten, and what it had is not lone.
    world.kill(A);
    world.relink(cut, &[&[A, D]]);
    world.run_for(15_000)?;
    assert_eq!(world.read_level(D, "impressions")?, 1000);
    Ok(())
}

#[test]
fn an_edge_that_was_trusted_with_a_total_passes_it_on_only_with_its_writes() -> Result<()> {
    for restarts in [false, true] {
        let mut world = settled(6)?;
        let cut = world.link_only(&[&[A, D]]);
        world.run_for(8000)?;
        world.add_and_wait(A, 5)?;
        assert_eq!(world.read_level(D, "impressions")?, 5, "the script has gone astray");
        let cut = world.relink(cut, &[]);
        world.run_for(5000)?;
        if restarts {
            world.kill(D);
        }
        world.network.drops_batches = true;
        let cut = world.relink(cut, &[&[D, E]]);
        world.run_for(10_000)?;
        assert_eq!(world.read_level(E, "impressions")?, 0);
        world.network.drops_batches = false;
        world.run_for(5000)?;
        assert_eq!(world.read_level(E, "impressions")?, 5);
        [A, D].into_iter().for_each(|edge| world.wipe(edge));
        assert_eq!(world.exact_count_without(&[], &cut)?, 5);
    }
    Ok(())
}

#[test]
fn totals_that_rested_on_a_lost_disk_are_not_taken_by_its_successor() -> Result<()> {
    let mut world = settled(6)?;
    let cut = world.link_only(&[&[A, D]]);
    world.run_for(8000)?;
    let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(5)));
    world.write_at(A, write, false);
    while world.status(A).unsafe_batches > 0 || world.status(D).carried_batches == 0 {
        world.run_for(1)?;
    }
    world.hold((A, D));
    world.run_for(2000)?;
    let late = world.stop_holding((A, D));
    let cut = world.relink(cut, &[]);
    [A, D].into_iter().for_each(|edge| world.wipe(edge));
    world.run_for(2000)?;
    late.into_iter().for_each(|it| world.after(1, Event::Message((A, D), it)));
    world.run_for(100)?;
    assert!(world.status(D).events.contains_key("totals_without_their_batches_dropped"));
    assert_eq!(world.exact_count_without(&[], &cut)?, 0);
    Ok(())
}

#[test]
fn an_old_disk_brings_no_total_without_its_writes() -> Result<()> {
    let mut world = settled(6)?;
    let cut = world.link_only(&[]);
    world.add_and_wait(A, 5)?;
    let backup = world.node(A).disk.backup();
    assert_eq!(world.exact_count_without(&[A], &cut)?, 0);
    let cut = world.link_only(&[&[A, D, E]]);
    world.network.drops_batches = true;
    world.replace_disk(A, backup);
    world.run_for(10_000)?;
    world.wipe(A);
    world.network.drops_batches = false;
    assert_eq!(world.exact_count_without(&[], &cut)?, 0);
    Ok(())
}

#[test]
fn a_third_copy_that_is_lost_is_made_again() -> Result<()> {
    let mut world = settled(6)?;
    let cut = world.isolate(C);
    world.run_for(5000)?;
    world.add_and_wait(A, 5)?;
    let [stand_in] = world.carriers()[..] else { bail!("there should be one stand-in") };
    world.wipe(stand_in);
    world.run_for(10_000)?;
    assert_eq!(world.exact_count_without(&[A, B], &cut)?, 5);
    Ok(())
}

#[test]
fn a_stamp_carries_only_a_total_that_is_on_three_disks() -> Result<()> {
    let mut world = settled(6)?;
    world.add_and_wait(A, 100)?;
    let cut = world.link_only(&[&[A, B]]);
    assert_eq!(world.add_and_wait(A, 5)?, Told::Safe);
    let stamp = world.prepare_add(A, 1)?;
    let cut = world.relink(cut, &[&[D, E, F]]);
    world.run_for(5000)?;
    world.commit(D, &stamp)?;
    assert_eq!(world.read_level(D, "impressions")?, 101);
    assert_eq!(world.exact_count_without(&[A, B], &cut)?, 101);
    Ok(())
}

/// Some batch is always short of three disks.
#[test]
fn under_steady_load_counts_spread_and_roamers_hardly_wait() -> Result<()> {
    // With no room for unfolded batches, two keepers make a pact.
    for (away, unfolded_bytes) in [(&[][..], 1 << 30), (&[C], 1 << 30), (&[C], 0), (&[B, C], 0)] {
        let mut world = settled_with(6, Tuning { unfolded_bytes, ..Tuning::default() })?;
        world.cut_off(away);
        world.run_for(5000)?;
        let keepers = Vec::from_iter([A, B, C].into_iter().filter(|it| !away.contains(it)));
        let (mut waits_ms, mut sent) = (Vec::new(), Vec::new());
        for turn in 0..400 {
            let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
            world.write_at(keepers[turn % keepers.len()], write, false);
            sent.push(world.now);
            world.run_for(10)?;
            if turn % 20 == 19 {
                let due = sent.partition_point(|&at| at + 2500 < world.now) as u64;
                assert!(world.read_level(F, "impressions")? >= due, "without {away:?}");
                waits_ms.push(world.time_a_return(D)?);
            }
        }
        // A hop takes up to 20 ms, and the next timer that could help is at 150 ms.
        waits_ms.sort();
        assert!(waits_ms[waits_ms.len() - 3] < 150, "without {away:?}: {waits_ms:?}");
    }
    Ok(())
}

#[test]
fn a_roamer_does_not_wait_for_a_keeper_whose_connections_have_been_reset() -> Result<()> {
    for dead in [A, B, C] {
        let mut world = settled(6)?;
        world.run_for(3000)?;
        world.inject(Fault::Kill, dead, 0, 600_000)?;
        let now = world.now;
        let others = world.edges.iter_mut().filter_map(|it| it.process.as_mut());
        others.for_each(|it| it.edge.note_broken_link(now, dead));
        let waited_ms = world.time_a_return(D)?;
        assert!(waited_ms < 200, "{waited_ms} ms without {dead}");
    }
    Ok(())
}

#[test]
fn an_add_that_an_edge_only_shows_leaves_it_only_with_its_write() -> Result<()> {
    let mut world = settled(6)?;
    let stamp = world.prepare_add(A, 5)?;
    let cut = world.link_only(&[&[D, E, F]]);
    world.network.drops_batches = true;
    world.commit(D, &stamp)?;
    assert_eq!(world.read_level(D, "impressions")?, 5, "the script has gone astray");
    // Catching up, E asks for all that D shows.
    world.wipe(E);
    world.run_for(10_000)?;
    world.wipe(D);
    world.network.drops_batches = false;
    assert_eq!(world.exact_count_without(&[], &cut)?, 0);
    Ok(())
}
