//! Slow edges and long links take "current" from no other edge, and stale lists draw few retries.

use driftwood_protocol::SyncReply;

use super::{super::network::Capacity, *};

/// With a fan-out of 3, the tree has as many levels as that of 1,000 edges.
const EDGES: u16 = 54;
const SLOW: [EdgeId; 3] = [EdgeId(4), EdgeId(24), EdgeId(41)];
const TURN_MS: u64 = 700;
const STEP_MS: u64 = 200;

fn tall(round_trip_ms: u64, busy_totals: usize) -> Result<World> {
    let mut world = settled_with(EDGES, Tuning { fan_out: 3, busy_totals, ..Tuning::default() })?;
    let capacity = Capacity { bytes_per_s: 100_000_000, latency_ms: round_trip_ms / 2 };
    (world.mix.capacity, world.mix.weather.delay_ms) = (Some(capacity), 1);
    Ok(world)
}

impl World {
    /// Adds at the `slow` edges and at others in turn. Counts the looks at the others that found one not
    /// current. The simulator's judges see to it that those which say so are.
    fn count_stale_looks(&mut self, slow: &[EdgeId], for_ms: u64) -> Result<usize> {
        let others = Vec::from_iter(self.layout.edges().filter(|it| !slow.contains(it)));
        let writers = slow.iter().cycle().zip(others.iter().cycle().step_by(7));
        let mut stale = 0;
        for &edge in writers.flat_map(<[_; 2]>::from).take((for_ms / STEP_MS) as usize) {
            let write = self.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
            self.write_at(edge, write, false);
            self.run_for(STEP_MS)?;
            // A client's request would begin a turn too.
            others.iter().for_each(|&it| self.wake(it, 0));
            self.run_for(1)?;
            stale += others.iter().filter(|&&it| !self.core(it).is_current(self.now)).count();
        }
        Ok(stale)
    }

    fn ask_for_a_list(&mut self, edge: EdgeId) -> Result<SyncReply> {
        let Phone { device, folder, .. } = &mut self.phones[0];
        let session = device.begin_sync();
        let request = device.request(&mut folder.disk, &session)?.request;
        match self.request(edge, Request::Sync(Caller::new("phone 0", "phone"), request))? {
            Response::Synced(chunks) => Ok(SyncReply::decode(&chunks.concat().into())?),
            _ => bail!("that answers no sync"),
        }
    }
}

#[test]
fn a_few_starved_edges_take_current_from_no_other() -> Result<()> {
    let cases = [(40, usize::MAX), (40, 0), (200, usize::MAX), (200, 0)];
    let stale = cases.into_par_iter().map(|(round_trip_ms, busy_totals)| {
        let mut world = tall(round_trip_ms, busy_totals)?;
        SLOW.into_iter().for_each(|edge| world.node(edge).turn_ms = TURN_MS);
        world.count_stale_looks(&SLOW, 10_000)?;
        world.count_stale_looks(&SLOW, 15_000)
    });
    assert_eq!(stale.collect::<Result<Vec<_>>>()?, [0; 4]);
    Ok(())
}

#[test]
fn a_keeper_that_has_yet_to_read_its_confirmations_takes_current_from_no_other() -> Result<()> {
    let mut world = settled(6)?;
    world.node(A).turn_ms = 150;
    for other in world.seats() {
        let is_word_of_batches = |it: &Bytes| is_of_kind(it, "Have") || is_of_kind(it, "Offer");
        world.network.filters.insert((other, A), is_word_of_batches);
    }
    for _ in 0..50 {
        world.save(A, vec![Write::Tally(relation("impressions"), 0.into(), TallyOp::Add(1))])?;
        world.run_for(STEP_MS)?;
        assert!([B, C].iter().all(|&it| world.core(it).is_current(world.now)));
    }
    assert_eq!(world.status(A).unsafe_batches, 50, "the script has gone astray");
    Ok(())
}

#[test]
fn a_named_batch_is_no_evidence_while_devices_are_not_sent_it() -> Result<()> {
    let mut world = settled(2)?;
    let stamp = world.prepare_add(A, 1)?;
    world.node(A).turn_ms = 150;
    world.network.drops_batches = true;
    [A, B].into_iter().try_for_each(|edge| world.commit(edge, &stamp).map(drop))?;
    for step in 0..50 {
        // Once totals are at rest, equal digests are evidence too.
        world.save(B, vec![Write::Tally(relation("impressions"), 1.into(), TallyOp::Add(1))])?;
        world.run_for(STEP_MS)?;
        assert!(step < 25 || !world.core(B).is_current(world.now), "at step {step}");
    }
    assert_eq!(world.status(B).unsafe_batches, 51, "the script has gone astray");
    Ok(())
}

/// The cluster is small, so that A is everybody's member. It can read only some of its hellos.
fn with_a_long_queue() -> Result<World> {
    let mut world = settled(9)?;
    world.node(A).work_bytes_per_ms = Some(1);
    world.run_for(40_000)?;
    assert!(!world.core(A).is_current(world.now), "the script has gone astray");
    Ok(world)
}

#[test]
fn an_edge_that_reads_its_messages_many_seconds_late_takes_current_from_no_other() -> Result<()> {
    assert_eq!(with_a_long_queue()?.count_stale_looks(&[A], 10_000)?, 0);
    Ok(())
}

#[test]
fn the_edit_of_such_an_edge_spreads_before_it_has_read_any_question() -> Result<()> {
    let mut world = with_a_long_queue()?;
    world.save(A, vec![super::tokens::note(1)])?;
    world.run_for(2000)?;
    for edge in world.seats() {
        assert_eq!(world.core(edge).replica().read(relation("notes")).len(), 1, "at edge {edge}");
    }
    Ok(())
}

/// It is not silent, and its word of its writes is two turns old before the next comes.
#[test]
fn an_edge_that_stalls_for_seconds_takes_current_from_no_other() -> Result<()> {
    let mut world = settled(9)?;
    world.node(A).turn_ms = 2800;
    world.run_for(20_000)?;
    assert_eq!(world.count_stale_looks(&[A], 10_000)?, 0);
    Ok(())
}

#[test]
fn a_few_such_edges_take_current_from_no_other_in_a_tall_tree() -> Result<()> {
    let cases = [(1500, usize::MAX), (1500, 0), (2800, usize::MAX), (2800, 0)];
    let stale = cases.into_par_iter().map(|(turn_ms, busy_totals)| {
        let mut world = tall(40, busy_totals)?;
        SLOW.into_iter().for_each(|edge| world.node(edge).turn_ms = turn_ms);
        world.count_stale_looks(&SLOW, 20_000)?;
        world.count_stale_looks(&SLOW, 15_000)
    });
    assert_eq!(stale.collect::<Result<Vec<_>>>()?, [0; 4]);
    Ok(())
}

#[test]
fn an_edge_sends_five_devices_a_second_elsewhere_for_a_current_list() -> Result<()> {
    let mut world = settled(3)?;
    world.network.cut(&[(C, A), (C, B)]);
    world.run_for(10_000)?;
    let mut retries = Vec::new();
    for gap_ms in [250, 50, 50] {
        let (end, mut stale) = (world.now + 8000, Vec::new());
        while world.now < end {
            let SyncReply { may_be_stale, is_best_effort, .. } = world.ask_for_a_list(C)?;
            assert!(may_be_stale, "the script has gone astray");
            stale.push(is_best_effort);
            world.run_for(gap_ms)?;
        }
        retries.push((stale.len(), stale.iter().filter(|&&is_final| !is_final).count()));
    }
    assert_eq!(retries[0].0, retries[0].1, "a quiet edge has all try again");
    assert!(retries[2].0 > 80 && retries[2].1 <= 44, "{retries:?}");
    Ok(())
}

#[test]
fn an_edge_sends_few_devices_elsewhere_while_the_others_are_stale_too() -> Result<()> {
    let mut world = settled(3)?;
    for route in [(A, B), (B, C), (C, A), (B, A), (C, B), (A, C)] {
        world.network.filters.insert(route, |it| !is_of_kind(it, "Hello"));
    }
    [A, B].into_iter().try_for_each(|edge| world.save(edge, vec![super::tokens::note(1)]))?;
    world.run_for(10_000)?;
    let (end, mut retries) = (world.now + 20_000, 0);
    while world.now < end {
        let SyncReply { may_be_stale, is_best_effort, .. } = world.ask_for_a_list(C)?;
        assert!(may_be_stale, "the script has gone astray");
        retries += usize::from(!is_best_effort);
        world.run_for(50)?;
    }
    assert!((21..=26).contains(&retries), "{retries}");
    Ok(())
}

/// Histories of `sim --slow-edges`, with `--changes` or `--healing`, that once failed.
#[test]
fn no_answer_is_wrong_while_layouts_change_beside_slow_edges() {
    let changes = [7059, 7117, 9411, 9443, 9989, 9991, 30417].map(|it| (it, Mix::with_changes(it)));
    let healings = [7006, 7059, 7117].map(|it| (it, Mix::draw(it).with_healing(it)));
    let histories = changes.into_par_iter().chain(healings);
    let histories = histories.map(|(it, mix)| play(it, mix.with_slow_edges(it).with_packs(it)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
}
