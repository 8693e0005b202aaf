//! Which counts a phone is sent, and what becomes of the batches that an edge only carries.

use driftwood_lattice::Lane;
use driftwood_protocol::{Cell, LedgerId, Mark, Update, Updates, Upload, device::Identity};

use super::*;

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);
const F: EdgeId = EdgeId(5);

/// A settled cluster that lists campaign 0, with a cap of 10.
pub(super) fn with_a_campaign(edges: u16, tuning: Tuning) -> Result<World> {
    let mut world = settled_with(edges, tuning)?;
    let rows: [(_, &[Value]); 2] = [
        ("contracts", &[0.into(), true.into()]),
        ("campaigns", &[0.into(), 0.into(), 10.into(), 1.into(), b""[..].into()]),
    ];
    for (table, row) in rows {
        let insert = Edit::Insert { table: relation(table), row: Row::new(row.to_vec()) };
        world.write_at(A, (Write::Table(insert), None), false);
    }
    world.run_for(2000)?;
    Ok(world)
}

impl World {
    pub(super) fn write_over_http(&mut self, edge: EdgeId, tally: &str, op: TallyOp) -> Result<()> {
        let write = self.tally_write((relation(tally), 0, op));
        self.write_at(edge, write, false);
        self.run_for(2000)
    }

    pub(super) fn hand_over_impressions(
        &mut self,
        phone: usize,
        edge: EdgeId,
        count: i64,
    ) -> Result<()> {
        self.write_on_phone(phone, (relation("impressions"), 0, TallyOp::Add(count)))?;
        self.sync(phone, edge)?;
        self.run_for(2000)
    }

    /// Cuts the keepers of the first ledger off from the other edges.
    fn split(&mut self) -> Vec<Route> {
        let others = self.layout.edges().skip(3);
        let across = others.flat_map(|far| [A, B, C].map(|near| [(near, far), (far, near)]));
        let routes = Vec::from_iter(across.flatten());
        self.network.cut(&routes);
        routes
    }

    /// Installs a phone of the first ledger, which subscribes to one relation.
    pub(super) fn install_phone(&mut self, name: &str) -> Result<usize> {
        let number = self.phones.len();
        let identity = Identity::new(&format!("phone {number}"), "phone", LedgerId(0));
        self.add_phone(identity, A, Default::default())?;
        let Phone { device, folder, .. } = &mut self.phones[number];
        device.subscribe(&mut folder.disk, relation(name))?;
        self.commit_phone(number)?;
        Ok(number)
    }

    /// The level of key 0 that `edge` sends to a new phone.
    pub(super) fn sent_level(&mut self, edge: EdgeId, tally: &str) -> Result<u64> {
        let (level, is_current) = self.send_level(edge, tally)?;
        assert!(is_current, "its sync was not current");
        Ok(level)
    }

    /// The same of an edge that may have just started, and is current only once it has found its peers silent.
    pub(super) fn sent_level_after_start(&mut self, edge: EdgeId, tally: &str) -> Result<u64> {
        let (level, is_current) = self.send_level(edge, tally)?;
        let left_ms = (self.node(edge).troubled_until + 2500).saturating_sub(self.now);
        if !is_current && left_ms > 0 {
            self.run_for(left_ms)?;
            assert_eq!(self.send_level(edge, tally)?, (level, true));
            return Ok(level);
        }
        assert!(is_current, "its sync was not current");
        Ok(level)
    }

    /// The same, and whether that phone is told that it is current.
    pub(super) fn send_level(&mut self, edge: EdgeId, tally: &str) -> Result<(u64, bool)> {
        let phone = self.install_phone(tally)?;
        self.sync(phone, edge)?;
        self.run_for(500)?;
        let Phone { device, synced_from, is_syncing, .. } = &self.phones[phone];
        assert!(!is_syncing, "its sync has not ended");
        Ok((device.holder().level(relation(tally), &0.into()).up, synced_from.is_some()))
    }

    pub(super) fn read_level(&self, edge: EdgeId, tally: &str) -> Result<u64> {
        Ok(self.read_edge(edge)?.levels[&(relation(tally), 0)].up)
    }

    fn lists_the_ad(&self, phone: usize) -> bool {
        self.phones[phone].device.holder().read(relation("ads")).is_some_and(|it| !it.is_empty())
    }
}

#[test]
fn a_phone_is_not_sent_a_count_that_dies_with_its_edge() -> Result<()> {
    let mut world = with_a_campaign(3, Tuning::default())?;
    let phone = world.install_phone("ads")?;
    let routes = world.isolate(A);
    world.write_over_http(A, "impressions", TallyOp::Add(10))?;
    assert_eq!(world.read_level(A, "impressions")?, 10);
    world.sync(phone, A)?;
    world.run_for(2000)?;
    assert!(world.lists_the_ad(phone));
    world.wipe(A);
    world.network.mend(&routes);
    world.heal_and_judge()?;
    assert!(world.lists_the_ad(phone));
    Ok(())
}

#[test]
fn an_edge_that_restarts_cut_off_sends_all_that_was_safe_and_no_more() -> Result<()> {
    let mut world = with_a_campaign(6, Tuning::default())?;
    // Without C nothing is folded, so A starts on its batches.
    let routes = world.isolate(C);
    world.write_over_http(D, "impressions", TallyOp::Add(1))?;
    world.write_over_http(A, "impressions", TallyOp::Add(2))?;
    world.write_over_http(D, "shown", TallyOp::Insert)?;
    world.write_over_http(A, "liked", TallyOp::Insert)?;
    let routes = [routes, world.isolate(A)].concat();
    world.write_over_http(A, "impressions", TallyOp::Add(4))?;
    world.write_over_http(A, "shown", TallyOp::Insert)?;
    world.write_over_http(A, "liked", TallyOp::Remove)?;
    let tallies = ["impressions", "shown", "liked"];
    for _ in 0..2 {
        for (tally, (read, sent)) in tallies.into_iter().zip([(7, 3), (1, 1), (2, 1)]) {
            assert_eq!(
                (world.read_level(A, tally)?, world.sent_level_after_start(A, tally)?),
                (read, sent)
            );
        }
        world.kill(A);
        world.run_for(1000)?;
    }
    world.network.mend(&routes);
    world.run_for(8000)?;
    assert_eq!((world.sent_level(A, "impressions")?, world.sent_level(A, "liked")?), (7, 2));
    world.heal_and_judge().map(drop)
}

#[test]
fn an_ad_stays_capped_at_an_edge_that_is_killed_as_it_says_so() -> Result<()> {
    let mut world = with_a_campaign(3, Tuning::default())?;
    let [first, second] = [world.install_phone("ads")?, world.install_phone("ads")?];
    world.write_on_phone(first, (relation("impressions"), 0, TallyOp::Add(10)))?;
    world.sync(first, A)?;
    while world.phones[first].synced_from.is_none() {
        world.run_for(1)?;
    }
    world.isolate(A);
    world.kill(A);
    world.run_for(1000)?;
    world.sync(second, A)?;
    world.run_for(1000)?;
    assert!(!world.phones[second].is_syncing && !world.lists_the_ad(second));
    // By now the edge has found its mates silent.
    world.run_for(1000)?;
    world.sync(second, A)?;
    world.run_for(1000)?;
    assert!(world.phones[second].synced_from.is_some() && !world.lists_the_ad(second));
    Ok(())
}

#[test]
fn a_lone_batch_does_not_hold_back_what_others_have_counted() -> Result<()> {
    let mut world = with_a_campaign(6, Tuning::default())?;
    // A hears its mate B, but nobody hears A.
    let routes = Vec::from_iter((1..6).map(|to| (A, EdgeId(to))));
    world.network.cut(&routes);
    world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(1)))?;
    world.write_over_http(A, "impressions", TallyOp::Add(4))?;
    world.sync(0, B)?;
    world.run_for(1000)?;
    assert_eq!((world.read_level(A, "impressions")?, world.sent_level(A, "impressions")?), (5, 1));
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_list_reflects_its_own_batch_at_a_busy_edge_beside_a_lone_one() -> Result<()> {
    for has_lone_batch in [false, true] {
        let mut world = with_a_campaign(3, Tuning { prompt_cells: 0, ..Tuning::default() })?;
        let phone = world.install_phone("ads")?;
        world.write_over_http(B, "impressions", TallyOp::Add(7))?;
        if has_lone_batch {
            world.network.drops_batches = true;
            let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(20)));
            world.write_at(A, write, false);
            world.run_for(50)?;
            world.network.drops_batches = false;
        }
        // The phone has never heard of the seven.
        world.write_on_phone(phone, (relation("impressions"), 0, TallyOp::Add(3)))?;
        world.sync(phone, A)?;
        world.run_for(100)?;
        assert!(world.phones[phone].synced_from.is_some() && !world.lists_the_ad(phone));
        let level = world.phones[phone].device.holder().level(relation("impressions"), &0.into());
        assert_eq!(level.up, 10);
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_list_reflects_its_own_batch_under_a_cap_that_was_lowered_while_that_was_lone() -> Result<()> {
    // A round, or a mate's own question, would show the batch anyway. Some of these miss both.
    for phase_ms in (0..800).step_by(50) {
        let mut world = with_a_campaign(3, Tuning { prompt_cells: 0, ..Tuning::default() })?;
        // A tally that is itself published has no headroom. A new run publishes only the views.
        world.kill(A);
        world.run_for(12_000)?;
        let phone = world.install_phone("ads")?;
        world.sync(phone, A)?;
        world.write_over_http(B, "impressions", TallyOp::Add(4))?;
        world.run_for(phase_ms)?;
        world.write_on_phone(phone, (relation("impressions"), 0, TallyOp::Add(1)))?;
        world.phones[phone].synced_from = None;
        // The batch is late to reach B, and C never gets it.
        world.network.cut(&[(A, C)]);
        world.hold((A, B));
        world.sync(phone, A)?;
        world.run_for(40)?;
        let offers = world.stop_holding((A, B));
        let columns = vec![(2, 5.into())];
        let update = Edit::Update { table: relation("campaigns"), key: 0.into(), columns };
        world.write_at(B, (Write::Table(update), None), false);
        world.run_for(120)?;
        assert!(world.phones[phone].synced_from.is_none(), "the script has gone astray");
        offers.iter().for_each(|message| world.transmit((A, B), message));
        world.run_for(200)?;
        assert!(world.phones[phone].synced_from.is_some() && !world.lists_the_ad(phone));
    }
    Ok(())
}

/// A carrier's own sum shows only the greater of the batch and the total.
#[test]
fn a_carrier_waits_for_the_last_keeper_to_add_a_batch_to_the_total() -> Result<()> {
    let mut world = with_a_campaign(6, Tuning::default())?;
    let phone = world.install_phone("ads")?;
    world.write_over_http(A, "impressions", TallyOp::Add(7))?;
    [A, B].into_iter().try_for_each(|edge| world.inject(Fault::Pause, edge, 0, 1400))?;
    world.hand_over_impressions(phone, D, 3)?;
    assert!(world.phones[phone].synced_from.is_some() && !world.lists_the_ad(phone));
    Ok(())
}

#[test]
fn a_lone_count_is_withheld_after_its_ledger_is_sealed_and_its_edge_restarts() -> Result<()> {
    let mut world = with_a_campaign(6, Tuning::default())?;
    world.write_over_http(A, "impressions", TallyOp::Add(1))?;
    world.isolate(A);
    world.write_over_http(A, "impressions", TallyOp::Add(10))?;
    world.ask(A, Request::Seal { ledger: LedgerId(0), anyway: true })??;
    world.kill(A);
    world.run_for(1000)?;
    assert_eq!(world.read_level(A, "impressions")?, 11);
    assert!(world.sent_level_after_start(A, "impressions")? <= 1);
    Ok(())
}

#[test]
fn a_side_with_no_keeper_makes_its_phones_writes_safe_and_counts_them_once_it_heals() -> Result<()>
{
    for edges in [6, 12] {
        let mut world = with_a_campaign(edges, Tuning::default())?;
        let routes = world.split();
        world.run_for(5000)?;
        for (edge, count) in [(D, 1), (E, 2), (F, 7)] {
            let phone = world.install_phone("ads")?;
            world.hand_over_impressions(phone, edge, count)?;
            assert_eq!(world.phones[phone].device.status().safe, 1);
        }
        for _ in 0..3 {
            world.write_over_http(E, "impressions", TallyOp::Add(100))?;
        }
        for edge in (3..edges).map(EdgeId) {
            assert_eq!(world.read_level(edge, "impressions")?, 300);
        }
        world.kill(F);
        world.network.mend(&routes);
        world.run_for(10_000)?;
        for edge in (0..edges).map(EdgeId) {
            assert_eq!(world.read_level(edge, "impressions")?, 310);
        }
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn with_no_keeper_only_a_phone_whose_own_writes_may_change_its_list_is_not_current() -> Result<()> {
    let mut world = with_a_campaign(6, Tuning::default())?;
    world.write_over_http(A, "impressions", TallyOp::Add(4))?;
    let routes = world.split();
    world.run_for(5000)?;
    let (phone, other) = (world.install_phone("ads")?, world.install_phone("ads")?);
    let is_current_after = |world: &mut World, phone: usize, count| {
        let before = world.phones[phone].device.status().last_sync_ms;
        if count > 0 {
            world.write_on_phone(phone, (relation("impressions"), 0, TallyOp::Add(count)))?;
        }
        world.sync(phone, D)?;
        world.run_for(2000)?;
        let status = world.phones[phone].device.status();
        assert_eq!(status.safe, status.saved);
        anyhow::Ok(status.last_sync_ms != before)
    };
    // The cap is 10. Each batch alone stays short of it.
    assert!(is_current_after(&mut world, phone, 3)?);
    assert!(!is_current_after(&mut world, phone, 3)?);
    assert!(!is_current_after(&mut world, phone, 0)?);
    assert!(is_current_after(&mut world, other, 1)?);
    world.network.mend(&routes);
    world.run_for(5000)?;
    assert!(is_current_after(&mut world, phone, 0)?);
    world.heal_and_judge().map(drop)
}

#[test]
fn carried_batches_that_overlap_count_once() -> Result<()> {
    let mut world = with_a_campaign(6, Tuning::default())?;
    let (routes, phone) = (world.split(), world.install_phone("ads")?);
    // The phone is killed before each reply comes, so it sends all its updates again.
    for (edge, count) in [(D, 1), (E, 2), (F, 4)] {
        world.write_on_phone(phone, (relation("impressions"), 0, TallyOp::Add(count)))?;
        world.sync(phone, edge)?;
        world.relaunch(phone)?;
        world.run_for(4000)?;
    }
    world.network.mend(&routes);
    world.run_for(10_000)?;
    assert_eq!(world.read_level(D, "impressions")?, 7);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_carried_batch_that_is_not_safe_does_not_show() -> Result<()> {
    let mut world = with_a_campaign(6, Tuning::default())?;
    let (routes, phone) = (world.isolate(D), world.install_phone("ads")?);
    world.hand_over_impressions(phone, D, 10)?;
    world.run_for(3000)?;
    assert_eq!(world.status(D).carried_batches, 1, "the script has gone astray");
    assert_eq!(world.read_level(D, "impressions")?, 0);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_batch_that_only_a_stand_in_has_counts_though_the_one_before_it_is_lost() -> Result<()> {
    let mut world = with_a_campaign(6, Tuning::default())?;
    let routes = world.split();
    world.run_for(5000)?;
    let (mut base, (script, _replies)) = (Mark::default(), std::sync::mpsc::channel());
    for is_first in [true, false] {
        let (tally, key, op) = (relation("impressions"), 0, TallyOp::Add(1));
        world.record.allow(tally, key, op);
        let cell = Cell { tally, lane: Lane::Up, key: key.into() };
        let updates = Updates::pack(&[Update { cell, amount: 1 }]);
        let (ledger, end, updates) = (LedgerId(0), updates.end(base), updates.encode());
        let Phone { device, folder, .. } = &mut world.phones[0];
        let mut request = device.request(&mut folder.disk, &device.begin_download())?.request;
        request.uploads = vec![Upload { ledger, nonce: 1, base, updates, withdrawn: 0 }];
        let caller = Caller::new("another phone", "phone");
        // Only the second gets through to a stand-in, in between the retries of the first.
        world.network.drops_batches = true;
        world.call(D, Request::Sync(caller, request), Call::Operator(Job::Script(script.clone())));
        world.run_for(if is_first { 200 } else { 400 })?;
        base = end;
    }
    world.network.drops_batches = false;
    world.run_for(200)?;
    assert_eq!(world.status(D).events["batches_sent_to_stand_in"], 2, "the script has gone astray");
    assert_eq!(world.status(D).unsafe_batches, 1);
    world.wipe(D);
    world.network.mend(&routes);
    world.run_for(20_000)?;
    assert_eq!([world.read_level(A, "impressions")?, world.read_level(D, "impressions")?], [1, 1]);
    Ok(())
}

#[test]
fn carried_batches_do_not_make_a_new_ledger_look_destroyed() -> Result<()> {
    let mut world = with_a_campaign(6, Tuning::default())?;
    let (routes, phone) = (world.split(), world.install_phone("ads")?);
    world.hand_over_impressions(phone, D, 10)?;
    // The keepers start afresh, and hear all totals long before they get the batch.
    world.network.drops_batches = true;
    world.network.mend(&routes);
    [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
    world.run_for(10_000)?;
    assert_eq!(world.read_level(A, "impressions")?, 10);
    let ledger = world.status(A).ledgers.remove(0);
    assert_eq!((ledger.destroyed, ledger.uncounted), (false, 0));
    world.network.drops_batches = false;
    world.run_for(5000)?;
    world.write_over_http(A, "impressions", TallyOp::Add(1))?;
    assert_eq!(world.read_level(F, "impressions")?, 11);
    Ok(())
}

#[test]
fn a_wiped_keeper_gets_a_long_backlog_a_page_at_a_time_and_all_before_it_answers() -> Result<()> {
    const BATCHES: usize = 60;
    let mut world =
        with_a_campaign(6, Tuning { piece_bytes: 400, page_bytes: 400, ..Tuning::default() })?;
    let routes = world.split();
    for _ in 0..BATCHES / 3 {
        // After three syncs away from home, a phone moves to another ledger.
        let phone = world.install_phone("ads")?;
        (0..3).try_for_each(|_| world.hand_over_impressions(phone, D, 1))?;
    }
    // From here on, only the answers to its questions can bring it batches.
    world.network.drops_batches = true;
    world.wipe(A);
    world.run_for(1000)?;
    world.network.mend(&routes);
    let (mut held, deadline) = (0, world.now + 20_000);
    while world.status(A).catching_up {
        world.run_for(1)?;
        let before = std::mem::replace(&mut held, world.status(A).ledgers[0].unfolded_batches);
        assert!(held - before <= BATCHES / 4, "{} batches came at once", held - before);
        assert!(world.now < deadline, "it does not catch up");
    }
    assert_eq!(held, BATCHES);
    Ok(())
}

#[test]
fn no_page_of_a_backlog_waits_for_its_question_to_be_repeated() -> Result<()> {
    let mut world =
        with_a_campaign(6, Tuning { piece_bytes: 100, page_bytes: 1, ..Tuning::default() })?;
    let routes = world.split();
    for _ in 0..20 {
        let phone = world.install_phone("ads")?;
        (0..3).try_for_each(|_| world.hand_over_impressions(phone, D, 1))?;
    }
    world.network.drops_batches = true;
    world.wipe(A);
    world.run_for(1000)?;
    world.network.mend(&routes);
    let began = world.now;
    while world.status(A).catching_up && world.now < began + 60_000 {
        world.run_for(10)?;
    }
    assert!(!world.status(A).catching_up);
    let (pages, took_ms) = (world.status(A).events["carried_pages_asked"], world.now - began);
    assert!(pages >= 59 && took_ms < 2000 + 100 * pages, "{pages} pages took {took_ms} ms");
    Ok(())
}
