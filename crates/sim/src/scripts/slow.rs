//! Slow links and slow disks cost only the time that they must.

use std::collections::BTreeMap;

use driftwood_lattice::Lattice;

use super::{super::network::Capacity, *};

const D: EdgeId = EdgeId(3);
/// 2 Mbit/s, between two continents.
const SLOW: Capacity = Capacity { bytes_per_s: 250_000, latency_ms: 80 };
const ROW_BYTES: usize = 2000;
const ASTRAY: &str = "the script has gone astray";

fn cluster(edges: u16, capacity: Option<Capacity>) -> Result<World> {
    let mut world = settled(edges)?;
    // A connection keeps its messages in order.
    (world.mix.capacity, world.mix.weather.delay_ms) = (capacity, 1);
    Ok(world)
}

fn time_ms(bytes: usize) -> u64 {
    1000 * bytes as u64 / SLOW.bytes_per_s
}

pub(super) fn campaigns(ids: std::ops::Range<i64>) -> Vec<Write> {
    let insert = |id: i64| {
        let payload = Value::from(&id.to_le_bytes().repeat(ROW_BYTES / 8)[..]);
        let row = Row::new([id.into(), 0.into(), 10.into(), 1.into(), payload]);
        Write::Table(Edit::Insert { table: relation("campaigns"), row })
    };
    ids.map(insert).collect()
}

/// Of scattered keys, which pack badly.
fn adds(count: i64) -> Vec<Write> {
    let key = |it: i64| it.wrapping_mul(0x1e37_79b9_7f4a_7c15).into();
    (1..=count).map(|it| Write::Tally(relation("impressions"), key(it), TallyOp::Add(1))).collect()
}

impl World {
    pub(super) fn request(&mut self, edge: EdgeId, request: Request) -> Result<Response> {
        Ok(self.call_and_wait(edge, request)?.context("no answer")??)
    }

    pub(super) fn save(&mut self, edge: EdgeId, writes: Vec<Write>) -> Result<()> {
        self.request(edge, Request::Write(operator(), writes, Durability::Saved)).map(drop)
    }

    pub(super) fn core(&self, edge: EdgeId) -> &driftwood_protocol::Edge {
        &self.edges[usize::from(edge.0)].process.as_ref().expect("it runs").edge
    }

    /// Whether `edge` serves, with all the edits of `other`.
    fn has_edits_of(&self, edge: EdgeId, other: EdgeId) -> bool {
        let seen = |edge| self.core(edge).replica().catalog().seen();
        !self.core(edge).is_catching_up() && seen(edge).covers(seen(other))
    }

    fn count_at(&self, edge: EdgeId) -> u64 {
        let Write::Tally(tally, key, _) = &adds(1)[0] else { unreachable!() };
        self.core(edge).replica().level(*tally, key).up
    }

    pub(super) fn within(&mut self, limit_ms: u64, holds: impl Fn(&Self) -> bool) -> Result<()> {
        let began = self.now;
        while self.edges.iter().any(|it| it.process.is_none()) || !holds(self) {
            let sent = &self.network.sent_bytes;
            anyhow::ensure!(self.now < began + limit_ms, "not in {limit_ms} ms; sent {sent:?}");
            self.run_for(100)?;
        }
        Ok(())
    }
}

pub(super) fn operator() -> Caller {
    Caller::new("me", "operator")
}

/// A cluster with Pinecrest's 9 MB of campaigns.
fn stocked() -> Result<World> {
    let mut world = cluster(3, None)?;
    (0..9).try_for_each(|it| world.save(A, campaigns(500 * it..500 * (it + 1))))?;
    world.run_for(2000)?;
    Ok(world)
}

#[test]
fn a_wiped_edge_catches_up_at_two_megabits_in_twice_the_time_of_the_bytes() -> Result<()> {
    let mut world = stocked()?;
    world.mix.capacity = Some(SLOW);
    world.wipe(C);
    world.within(2 * time_ms(4500 * ROW_BYTES), |it| it.has_edits_of(C, A))
}

#[test]
fn a_transfer_goes_on_where_it_was_after_each_break() -> Result<()> {
    let mut world = stocked()?;
    world.mix.capacity = Some(SLOW);
    world.network.cut(&[(B, C), (C, B)]);
    world.wipe(C);
    // No spell is long enough for a third of it.
    for _ in 0..5 {
        world.run_for(11_000)?;
        world.network.cut(&[(A, C), (C, A)]);
        world.run_for(10_000)?;
        world.network.mend(&[(A, C), (C, A)]);
    }
    assert_eq!(world.core(C).replica().read(relation("campaigns")).len(), 4500);
    Ok(())
}

#[test]
fn a_bulk_write_spreads_at_two_megabits_and_no_link_seems_dead() -> Result<()> {
    let mut world = cluster(3, Some(SLOW))?;
    world.save(A, campaigns(0..3000))?;
    world.within(2 * time_ms(3000 * ROW_BYTES), |world| {
        let mut links = [A, B, C].into_iter().flat_map(|it| world.core(it).status(world.now).links);
        assert!(links.all(|(_, is_alive)| is_alive));
        world.has_edits_of(B, A) && world.has_edits_of(C, A)
    })
}

/// Returns the most bytes that any route was given.
fn drain(
    holder: EdgeId,
    (batches, keys): (u64, i64),
    capacity: Option<Capacity>,
    limit_ms: u64,
) -> Result<u64> {
    let mut world = cluster(4, None)?;
    let routes = world.isolate(holder);
    (0..batches).try_for_each(|_| world.save(holder, adds(keys)))?;
    world.mix.capacity = capacity;
    world.network.sent_bytes.clear();
    world.network.mend(&routes);
    let is_drained = |world: &World, edge| {
        let status = world.core(edge).status(world.now);
        let is_folded = status.ledgers.iter().all(|it| it.unfolded_batches == 0);
        world.count_at(edge) == batches && is_folded && status.carried_batches == 0
    };
    world.within(limit_ms, |world| [A, B, C, D].iter().all(|&edge| is_drained(world, edge)))?;
    Ok(world.network.sent_bytes.into_values().max().unwrap_or(0))
}

#[test]
fn a_backlog_of_batches_drains_at_two_megabits_whatever_their_size() -> Result<()> {
    for backlog in [(500, 500), (8, 30_000)] {
        for holder in [A, D] {
            let bytes = drain(holder, backlog, None, 60_000)?;
            drain(holder, backlog, Some(SLOW), 2 * time_ms(bytes as usize))
                .with_context(|| format!("{backlog:?} at edge {holder}"))?;
        }
    }
    Ok(())
}

#[test]
fn late_messages_of_a_run_that_has_ended_make_no_room_on_a_slow_link() -> Result<()> {
    let mut world = settled_with(3, Tuning { piece_bytes: 400, ..Tuning::default() })?;
    world.hold((B, A));
    world.run_for(1000)?;
    let late = world.stop_holding((B, A)).pop().context("B has said nothing")?;
    world.kill(B);
    let routes = world.isolate(A);
    (0..300).try_for_each(|_| world.save(A, adds(1)))?;
    let capacity = Capacity { bytes_per_s: 10_000, latency_ms: 0 };
    (world.mix.capacity, world.mix.weather.delay_ms) = (Some(capacity), 1);
    world.network.sent_bytes.clear();
    world.network.mend(&routes);
    for elapsed_ms in (50..10_000).step_by(50) {
        world.after(0, Event::Message((B, A), late.clone()));
        world.run_for(50)?;
        let bytes = world.network.sent_bytes.get(&(A, B)).copied().unwrap_or(0);
        let queue_ms = (1000 * bytes / capacity.bytes_per_s).saturating_sub(elapsed_ms);
        assert!(queue_ms < 2000, "{queue_ms} ms of messages are queued");
    }
    world.within(30_000, |world| world.count_at(B) == 300)
}

#[test]
fn an_answer_counts_however_long_it_took_to_make() -> Result<()> {
    let mut world = cluster(2, None)?;
    world.save(A, campaigns(0..1))?;
    world.wipe(B);
    world.within(1000, |_| true)?;
    // Everything from A takes ten seconds from here on.
    for _ in 0..5 {
        world.hold((A, B));
        world.run_for(10_000)?;
        let late = world.stop_holding((A, B));
        late.iter().for_each(|message| world.after(0, Event::Message((A, B), message.clone())));
    }
    world.hold((A, B));
    world.run_for(100)?;
    assert!(world.has_edits_of(B, A));
    Ok(())
}

/// A commit waits for two files, and so takes longer than the silence after which a link is dead.
#[test]
fn a_wiped_edge_with_a_slow_disk_catches_up_while_writes_go_on() -> Result<()> {
    for edges in [2, 3] {
        let mut world = cluster(edges, None)?;
        (0..9).try_for_each(|it| world.save(A, campaigns(500 * it..500 * (it + 1))))?;
        world.run_for(2000)?;
        world.wipe(B);
        world.node(B).commit_ms = 3400;
        let began = world.now;
        world.run_for(1000)?;
        while world.core(B).is_catching_up() {
            assert!(world.now < began + 70_000, "of {edges} edges, it does not catch up");
            world.save(A, adds(1))?;
            world.run_for(300)?;
        }
    }
    Ok(())
}

#[test]
fn totals_spread_while_every_batch_takes_seconds_to_become_safe() -> Result<()> {
    let mut world = cluster(6, Some(Capacity { latency_ms: 900, ..SLOW }))?;
    for _ in 0..100 {
        world.save(A, adds(1))?;
        world.run_for(200)?;
    }
    assert!(world.count_at(D) > 50, "D counts {}", world.count_at(D));
    Ok(())
}

/// Each pause between questions that were answered "not yet" used to come on top of the wait itself.
#[test]
fn batches_that_have_waited_long_are_let_go_soon_after_their_keepers_recover() -> Result<()> {
    for away_ms in (20_000..30_000).step_by(2000) {
        let mut world = cluster(6, None)?;
        let stamps = Vec::from_iter((0..5).map(|_| world.prepare_add(A, 1)));
        // A and B are in doubt, and give each other no evidence until they have heard C.
        let routes = world.isolate(C);
        [A, B].into_iter().try_for_each(|edge| world.inject(Fault::PowerLoss, edge, 0, 1))?;
        stamps.into_iter().try_for_each(|stamp| world.commit(D, &stamp?).map(drop))?;
        world.run_for(away_ms)?;
        assert_eq!(world.status(D).carried_batches, 5, "the script has gone astray");
        world.network.mend(&routes);
        let is_whole = |it: &World, edge| it.core(edge).status(0).ledgers[0].awaited.is_empty();
        world.within(10_000, |it| [A, B, C].into_iter().all(|edge| is_whole(it, edge)))?;
        world.within(4000, |it| it.core(D).status(0).carried_batches == 0)?;
    }
    Ok(())
}

/// The first in order comes last, and is settled before it has waited long.
#[test]
fn a_carrier_lets_go_soon_whichever_batch_came_last() -> Result<()> {
    for early_ms in (500..4000).step_by(500) {
        let mut world = cluster(6, None)?;
        let stamps = Vec::from_iter((0..5).map(|_| world.prepare_add(A, 1)));
        let routes = world.isolate(C);
        [A, B].into_iter().try_for_each(|edge| world.inject(Fault::PowerLoss, edge, 0, 1))?;
        for (stamp, pause_ms) in stamps.into_iter().rev().zip([0, 0, 0, 21_000, early_ms]) {
            world.commit(D, &stamp?)?;
            world.run_for(pause_ms)?;
        }
        assert_eq!(world.status(D).carried_batches, 5, "{ASTRAY}");
        world.network.mend(&routes);
        let is_whole = |it: &World, edge| it.core(edge).status(0).ledgers[0].awaited.is_empty();
        world.within(10_000, |it| [A, B, C].into_iter().all(|edge| is_whole(it, edge)))?;
        world.within(4000, |it| it.core(D).status(0).carried_batches == 0)?;
    }
    Ok(())
}

#[test]
fn a_backlog_that_cannot_fold_yet_leaves_most_of_a_slow_link_free() -> Result<()> {
    let mut world = settled_with(3, Tuning { piece_bytes: 400, ..Tuning::default() })?;
    let routes = world.isolate(C);
    (0..300).try_for_each(|_| world.save(A, adds(1)))?;
    world.run_for(5000)?;
    let capacity = Capacity { bytes_per_s: 10_000, latency_ms: 0 };
    (world.mix.capacity, world.mix.weather.delay_ms) = (Some(capacity), 1);
    // Both are in doubt, and answer "not yet" until they have heard C.
    [A, B].into_iter().try_for_each(|edge| world.inject(Fault::PowerLoss, edge, 0, 1))?;
    world.run_for(30_000)?;
    world.network.sent_bytes.clear();
    world.run_for(20_000)?;
    assert_eq!(world.status(B).ledgers[0].unfolded_batches, 300, "{ASTRAY}");
    let bytes_per_s = world.network.sent_bytes[&(A, B)] / 20;
    assert!(bytes_per_s < capacity.bytes_per_s / 2, "it takes {bytes_per_s} bytes a second");
    world.network.mend(&routes);
    let has_folded = |it: &World, edge| it.core(edge).status(0).ledgers[0].unfolded_batches == 0;
    world.within(60_000, |it| [A, B, C].into_iter().all(|edge| has_folded(it, edge)))
}

#[test]
fn a_wiped_keeper_is_sent_a_backlog_once_on_each_slow_link() -> Result<()> {
    let mut world = cluster(3, None)?;
    world.isolate(C);
    world.network.sent_bytes.clear();
    (0..300).try_for_each(|_| world.save(A, adds(500)))?;
    world.run_for(5000)?;
    let backlog = std::mem::take(&mut world.network.sent_bytes)[&(A, B)];
    world.mix.capacity = Some(Capacity { bytes_per_s: 100_000, ..SLOW });
    world.wipe(B);
    world.run_for(1000)?;
    world.within(60_000, |it| !it.core(B).is_catching_up())?;
    assert_eq!(world.status(B).ledgers[0].unfolded_batches, 300);
    let sent = world.network.sent_bytes[&(A, B)];
    assert!(sent < backlog * 5 / 4, "{sent} bytes for a backlog of {backlog}");
    Ok(())
}

#[test]
fn a_keeper_in_doubt_is_not_sent_the_backlog_that_is_on_its_own_disk() -> Result<()> {
    let mut world = settled_with(3, Tuning { page_bytes: 400, ..Tuning::default() })?;
    world.isolate(C);
    (0..100).try_for_each(|_| world.save(A, adds(1)))?;
    world.run_for(5000)?;
    world.mix.capacity = Some(Capacity { latency_ms: 400, ..SLOW });
    world.inject(Fault::PowerLoss, B, 0, 1)?;
    world.within(10_000, |it| !it.core(B).is_catching_up())
}

/// Seed 97502370 of `--changes --slow-links`. With small pieces, a first question cannot name them all.
#[test]
fn a_keeper_in_doubt_is_sent_no_page_of_its_own_backlog() -> Result<()> {
    for piece_bytes in [Tuning::default().piece_bytes, 400] {
        let mut world = settled_with(3, Tuning { piece_bytes, ..Tuning::default() })?;
        world.mix.weather.delay_ms = 1;
        world.isolate(C);
        world.network.sent_bytes.clear();
        (0..100).try_for_each(|_| world.save(A, adds(500)))?;
        world.run_for(5000)?;
        assert_eq!(world.status(B).ledgers[0].unfolded_batches, 100, "{ASTRAY}");
        let backlog = std::mem::take(&mut world.network.sent_bytes)[&(A, B)];
        world.inject(Fault::PowerLoss, B, 0, 1)?;
        world.within(10_000, |it| !it.core(B).is_catching_up())?;
        let again = world.network.sent_bytes[&(A, B)];
        assert!(again < backlog / 4, "{again} bytes of {backlog} came again");
    }
    Ok(())
}

/// The campaigns come in one answer, or in pages.
#[test]
fn what_an_edge_on_a_slow_link_has_fetched_outlives_new_layouts() -> Result<()> {
    let bytes_sent = |page_bytes, changes| {
        let mut world = settled_with(3, Tuning { page_bytes, ..Tuning::default() })?;
        (0..20).try_for_each(|it| world.save(A, campaigns(50 * it..50 * (it + 1))))?;
        world.run_for(2000)?;
        world.mix.capacity = Some(Capacity { bytes_per_s: 100_000, latency_ms: 80 });
        world.mix.weather.delay_ms = 1;
        world.wipe(C);
        world.network.sent_bytes.clear();
        for _ in 0..changes {
            world.run_for(3000)?;
            assert!(world.status(C).catching_up, "{ASTRAY}");
            world.impose(world.layout.enlisting(vec![String::new()])?, &[A, B, C])?;
        }
        world.run_for(1000)?;
        world.run_until(|it| !it.core(C).is_catching_up())?;
        assert_eq!(world.core(C).replica().read(relation("campaigns")).len(), 1000);
        let sent = world.network.sent_bytes.iter().filter(|(route, _)| route.1 == C);
        anyhow::Ok(sent.map(|(_, bytes)| bytes).sum::<u64>())
    };
    for page_bytes in [Tuning::default().page_bytes, 100_000] {
        let undisturbed = bytes_sent(page_bytes, 0)?;
        for changes in [1, 3] {
            let sent = bytes_sent(page_bytes, changes)?;
            assert!(sent < undisturbed * 11 / 10, "{changes} changes: {sent} for {undisturbed}");
        }
    }
    Ok(())
}

#[test]
fn every_promise_holds_on_links_where_messages_queue() {
    let mix = |seed| Mix::draw(seed).with_slow_links(seed);
    let histories = (0..100).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
}

/// For a minute all edges take adds and edits, while B's turns take `own_ms`, and the others' `others_ms`.
/// An edit needs three messages to reach a peer, and each may wait for a turn at either end.
fn watch_edits_leave(own_ms: u64, others_ms: u64) -> Result<()> {
    let mut world = settled(5)?;
    for edge in world.seats() {
        world.node(edge).turn_ms = if edge == B { own_ms } else { others_ms };
    }
    let most_ms = 1000 + 4 * (own_ms + others_ms);
    let (mut lone_since, mut inserts) = (BTreeMap::new(), Vec::new());
    for (step, edge) in (0..200).zip(Vec::from_iter(world.seats()).into_iter().cycle()) {
        let add = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
        world.write_at(edge, add, false);
        if step % 4 == 0 {
            let insert = world.insert_tracer();
            inserts.extend((edge == B).then_some(world.record.claims.len()));
            world.write_at(edge, insert, false);
        }
        world.run_for(300)?;
        for &claim in &inserts {
            let holds = |it: &&EdgeNode| it.disk.contents().holds(&world.record.claims[claim]);
            if world.edges.iter().filter(holds).count() == 1 {
                let lone_ms = world.now - *lone_since.entry(claim).or_insert(world.now);
                assert!(lone_ms <= most_ms, "an edit stays on one disk for {lone_ms} ms");
            }
        }
    }
    Ok(())
}

#[test]
fn a_saved_edit_leaves_a_starved_edge_within_a_few_turns() -> Result<()> {
    let turns_ms = [(0, 1000), (1000, 0), (1000, 1000), (6000, 0)];
    turns_ms.into_iter().try_for_each(|(own_ms, others_ms)| watch_edits_leave(own_ms, others_ms))
}

#[test]
fn a_saved_edit_leaves_its_edge_within_a_few_turns_of_starved_peers() -> Result<()> {
    watch_edits_leave(0, 6000)
}
