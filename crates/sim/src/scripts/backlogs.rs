//! A keeper that is behind does work in proportion to its backlog, and holds up no other edge.

use driftwood_lattice::Lane;
use driftwood_protocol::{Cell, SyncRequest, Update, Updates, Upload};

use super::{super::network::Capacity, slow::operator, *};

const BATCHES: u64 = 200;
const KEYS: u64 = 20_000;
const KEYS_PER_BATCH: u64 = 1000;

pub(super) fn impression(key: u64) -> Update {
    let key = key.cast_signed().into();
    Update { cell: Cell { tally: relation("impressions"), lane: Lane::Up, key }, amount: 1 }
}

impl World {
    /// Gives `edge` a batch from each of many phones, each in a turn of its own. They share their keys.
    fn pile_up_at(&mut self, edge: EdgeId) -> Result<()> {
        for phone in (BATCHES * u64::from(edge.0)..).take(BATCHES as usize) {
            self.upload_at(edge, phone);
            self.run_for(5)?;
        }
        self.run_for(2000)
    }

    /// Gives A and B fifty batches a second.
    fn storm_for(&mut self, duration_ms: u64) -> Result<()> {
        for edge in [A, B].into_iter().cycle().take(duration_ms as usize / 20) {
            self.upload_at(edge, self.now / 20);
            self.run_for(20)?;
        }
        Ok(())
    }

    /// Sends a new phone's batch, and does not wait for the reply.
    fn upload_at(&mut self, edge: EdgeId, nonce: u64) {
        let keys = (0..KEYS_PER_BATCH).map(|place| (nonce * 997 + place * 19) % KEYS);
        self.upload_keys_at(edge, nonce, keys);
    }

    /// The same with an impression for each of `keys`.
    pub(super) fn upload_keys_at(
        &mut self,
        edge: EdgeId,
        nonce: u64,
        keys: impl Iterator<Item = u64>,
    ) {
        let updates = Vec::from_iter(keys.map(impression));
        let (base, version, downloads, unreflected, check, takes_packs, relay) = Default::default();
        let updates = Updates::pack(&updates).encode();
        let uploads = vec![Upload { ledger: LedgerId(0), nonce, base, updates, withdrawn: 0 }];
        let request = SyncRequest {
            sdk: Default::default(),
            version,
            uploads,
            downloads,
            unreflected,
            check,
            takes_packs,
            relay,
            saved_under: None,
        };
        let (script, replies) = std::sync::mpsc::channel();
        // The reply needs an open channel, whenever it comes.
        std::mem::forget(replies);
        let call = Call::Operator(Job::Script(script));
        self.call(edge, Request::Sync(operator(), request), call);
    }

    fn unfolded_at(&self, edge: EdgeId) -> usize {
        self.core(edge).status(self.now).ledgers[0].unfolded_batches
    }
}

/// A and B hold a backlog that C lacks. Returns C's routes, which are cut.
fn with_a_backlog(edges: u16) -> Result<(World, Vec<Route>)> {
    let tuning = Tuning { page_bytes: 8 << 10, piece_bytes: 2 << 10, ..Tuning::default() };
    let mut world = settled_with(edges, tuning)?;
    world.mix.weather.delay_ms = 1;
    let routes = world.isolate(C);
    world.pile_up_at(A)?;
    // So the backlog takes many turns to arrive.
    world.mix.capacity = Some(Capacity { bytes_per_s: 100_000, latency_ms: 5 });
    Ok((world, routes))
}

#[test]
fn a_batch_under_many_early_totals_costs_only_its_own_cells() -> Result<()> {
    let (mut world, routes) = with_a_backlog(4)?;
    world.run_for(5000)?;
    world.network.drops_batches = true;
    world.network.mend(&routes);
    world.within(20_000, |it| it.core(C).status(it.now).ledgers[0].uncounted > 0)?;
    assert_eq!(world.unfolded_at(C), 0, "the script has gone astray");

    let backlog_bytes = world.status(A).ledgers[0].unfolded_bytes;
    let before = world.node(C).disk.written_bytes;
    let passes_before = world.status(C).events["shortfalls_reviewed"];
    world.pile_up_at(C)?;
    let passes = world.status(C).events["shortfalls_reviewed"] - passes_before;
    assert!(passes < BATCHES / 5, "{passes} passes over all the totals");
    assert_eq!(world.unfolded_at(C), BATCHES as usize);
    let written = world.node(C).disk.written_bytes - before;
    assert!(written < 2 * backlog_bytes, "{written} bytes for a backlog of {backlog_bytes}");
    Ok(())
}

#[test]
fn a_keeper_that_catches_up_gets_its_backlog_before_the_totals() -> Result<()> {
    let (mut world, routes) = with_a_backlog(4)?;
    // Only the pages of answers bring it any batches.
    world.network.drops_batches = true;
    world.inject(Fault::PowerLoss, C, 0, 1)?;
    world.run_for(1000)?;
    world.network.mend(&routes);
    world.within(20_000, |it| {
        let status = it.core(C).status(it.now);
        assert_eq!(
            status.ledgers[0].uncounted, 0,
            "totals have overtaken batches: {:?}",
            status.events
        );
        !status.catching_up
    })?;
    assert!(world.status(C).events.contains_key("carried_pages_asked"));
    Ok(())
}

#[test]
fn an_edge_that_is_catching_up_holds_up_no_totals_of_others() -> Result<()> {
    let (mut world, routes) = with_a_backlog(6)?;
    // Only C's many pages can bring it the backlog, and each waits for its slow disk.
    world.wipe(C);
    world.node(C).commit_ms = 2500;
    world.network.mend(&routes);
    // Its preferred contact in ledger 0 is C.
    let (watcher, tally) = (EdgeId(5), relation("impressions"));
    for key in -5_i64..0 {
        world.save(A, vec![Write::Tally(tally, key.into(), TallyOp::Add(1))])?;
        world.run_for(3000)?;
        assert_eq!(world.core(watcher).replica().level(tally, &key.into()).up, 1, "key {key}");
    }
    assert!(world.status(C).catching_up, "the script has gone astray");
    Ok(())
}

#[test]
fn an_edge_that_catches_up_is_not_paged_the_batches_that_came_after_its_start() -> Result<()> {
    let mut world = settled_with(4, Tuning { page_bytes: 8 << 10, ..Tuning::default() })?;
    // The others hear of C's new run, and then take a crowd's batches before C can ask them.
    let routes = [A, B, EdgeId(3)].map(|from| (from, C));
    world.network.cut(&routes);
    world.inject(Fault::PowerLoss, C, 0, 1)?;
    world.run_for(2000)?;
    world.pile_up_at(A)?;
    assert!(world.status(C).catching_up, "the script has gone astray");
    world.network.mend(&routes);
    world.within(20_000, |it| it.core(C).status(it.now).ledgers[0].writers >= BATCHES as usize)?;
    assert!(!world.status(C).catching_up);
    assert_eq!(world.status(C).events.get("carried_pages_asked"), None);
    Ok(())
}

/// The clock cannot tell on every machine whether a recovery keeps up with a load. Work can be counted.
#[test]
fn a_keeper_recovers_from_each_fault_in_a_storm_with_little_more_work_than_its_mates() -> Result<()>
{
    let faults = [Fault::Kill, Fault::Pause, Fault::PowerLoss, Fault::WipeDisk, Fault::FullDisk];
    faults.into_par_iter().try_for_each(|fault| {
        let tuning = Tuning { page_bytes: 8 << 10, piece_bytes: 2 << 10, ..Tuning::default() };
        let mut world = settled_with(5, tuning)?;
        world.mix.weather.delay_ms = 1;
        world.mix.capacity = Some(Capacity { bytes_per_s: 300_000, latency_ms: 5 });
        world.storm_for(1000)?;
        world.inject(fault, C, 0, 6000)?;
        world.storm_for(6000 + 15_000)?;
        let [written, by_mate] = [C, B].map(|edge| world.node(edge).disk.written_bytes);
        let unfolded = world.unfolded_at(A);
        let status = world.status(C);
        let passes = status.events["shortfalls_reviewed"];
        assert!(!status.catching_up && unfolded < 100, "{fault:?}: {unfolded} batches wait");
        assert!(
            written < 2 * by_mate,
            "{fault:?}: {written} bytes written, and {by_mate} by a mate"
        );
        assert!(passes < 40, "{fault:?}: {passes} passes over all the totals");
        Ok(())
    })
}

#[test]
fn a_keeper_refuses_reads_while_it_cannot_keep_up_but_not_while_it_is_cut_off() -> Result<()> {
    let refuses = |world: &World, edge| world.core(edge).cannot_keep_up(world.now);
    let (mut world, routes) = with_a_backlog(4)?;
    world.run_for(12_000)?;
    assert!(!world.status(C).is_behind, "it is behind for want of a network");

    // The links carry a fraction of what the storm brings.
    world.mix.capacity = Some(Capacity { bytes_per_s: 40_000, latency_ms: 5 });
    world.network.mend(&routes);
    world.storm_for(6000)?;
    assert!(!world.core(C).is_current(world.now) && world.status(C).is_behind);
    assert!(!refuses(&world, C), "it refuses because of its links");

    world.node(C).turn_ms = 2500;
    world.within(6000, |it| refuses(it, C))?;
    world.node(C).turn_ms = 0;

    let routes = world.isolate(C);
    world.within(6000, |it| !it.core(C).lacks_old_writes(it.now))?;
    world.mix.capacity = None;
    world.network.mend(&routes);
    world.within(30_000, |it| it.unfolded_at(A) == 0)?;
    world.run_for(2000)?;
    assert!(!world.status(C).is_behind);
    Ok(())
}

/// No start, pause or partition has made the keeper wary.
#[test]
fn a_keeper_that_falls_behind_in_calm_weather_says_so_within_five_seconds() -> Result<()> {
    let mut world = settled(3)?;
    world.run_for(20_000)?;
    world.storm_for(6000)?;
    assert!([A, B, C].iter().all(|&it| !world.core(it).lacks_old_writes(world.now)));
    world.network.drops_batches = true;
    world.storm_for(5000)?;
    assert!(world.core(C).lacks_old_writes(world.now));
    Ok(())
}

#[test]
fn an_edge_that_hears_offers_but_is_not_heard_refuses_no_read() -> Result<()> {
    let mut world = settled(3)?;
    world.network.cut(&[(C, A), (C, B)]);
    world.save(A, super::slow::campaigns(0..1))?;
    for step in 0..600 {
        if step == 250 {
            world.network.mend(&[(C, A), (C, B)]);
        }
        world.storm_for(20)?;
        assert!(!world.core(C).lacks_old_writes(world.now));
    }
    Ok(())
}
