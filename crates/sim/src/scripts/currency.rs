//! An edge that lacks what its side has is not current, and silent edges take "current" from nobody.

use super::{counts::with_a_campaign, slow::operator, *};

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);
const F: EdgeId = EdgeId(5);
const FOR_GOOD_MS: u64 = 600_000;

impl World {
    fn is_current(&self, edge: EdgeId) -> bool {
        self.core(edge).is_current(self.now)
    }

    fn first_count(&self, edge: EdgeId) -> u64 {
        self.core(edge).replica().level(relation("impressions"), &0.into()).up
    }

    fn add(&mut self, edge: EdgeId, amount: i64) {
        let write = self.tally_write((relation("impressions"), 0, TallyOp::Add(amount)));
        self.write_at(edge, write, false);
    }

    /// For so long, `edge` has `due` impressions whenever it is current. Another key keeps changing at `busy`.
    #[track_caller]
    fn watch_count(&mut self, edge: EdgeId, due: u64, busy: EdgeId, for_ms: u64) -> Result<()> {
        for step in 0..for_ms / 50 {
            let shown = self.first_count(edge);
            assert!(shown >= due || !self.is_current(edge), "current with {shown} of {due}");
            if step % 10 == 0 {
                let write = self.tally_write((relation("impressions"), 1, TallyOp::Add(1)));
                self.write_at(busy, write, false);
            }
            self.run_for(50)?;
        }
        Ok(())
    }

    fn end_for_good(&mut self, edges: &[EdgeId]) -> Result<()> {
        edges.iter().try_for_each(|&edge| self.inject(Fault::Kill, edge, 0, FOR_GOOD_MS))
    }
}

#[test]
fn slow_disks_starved_edges_and_late_links_leave_no_old_answer_current() {
    let mix = |seed| Mix::draw(seed).with_slow_edges(seed);
    let histories = (0..100).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    for fault in crate::slowness::Slowness::VARIANTS {
        assert!(summary.faults.contains_key(<&str>::from(fault)), "{fault:?} never struck");
    }
    for path in ["current_links_judged", "current_sums_judged", "current_after_a_lost_disk"] {
        assert!(summary.paths.get(path) >= Some(&10_000), "{path}: {:?}", summary.paths);
    }
}

#[test]
fn two_dead_edges_take_current_from_no_other() -> Result<()> {
    for (edges, dead) in [(4, [A, B]), (6, [A, B]), (6, [A, D]), (9, [B, C]), (30, [A, B])] {
        let mut world = settled(edges)?;
        world.end_for_good(&dead)?;
        let live = Vec::from_iter(world.layout.edges().filter(|it| !dead.contains(it)));
        for (step, &writer) in (0..200).zip(live.iter().cycle()) {
            world.add(writer, 1);
            world.run_for(150)?;
            let stale = live.iter().find(|&&it| step >= 70 && !world.is_current(it));
            assert_eq!(stale, None, "of {edges} edges, without {dead:?}, at step {step}");
        }
    }
    Ok(())
}

#[test]
fn a_mate_that_is_still_cut_off_does_not_vouch_for_the_far_side_of_a_healed_split() -> Result<()> {
    for phase_ms in (0..800).step_by(100) {
        let mut world = settled(6)?;
        // Its mates' rounds then begin at other times than D's.
        [E, F]
            .into_iter()
            .try_for_each(|edge| world.inject(Fault::Kill, edge, 0, 300 + phase_ms))?;
        world.cut_off(&[A, B, C]);
        world.add(A, 100);
        world.save(A, (1..2000).map(super::tokens::add).collect())?;
        world.run_for(15_000 + phase_ms)?;
        // Hellos get through, and totals do not.
        world.network.chokes.insert((A, D), 1000);
        world.network.mend(&[(A, D), (D, A)]);
        while !world.status(D).links.contains(&(A, true)) {
            world.run_for(10)?;
        }
        assert_eq!(world.first_count(D), 0, "the script has gone astray");
        world.watch_count(D, 100, E, 6000)?;
    }
    Ok(())
}

#[test]
fn an_edge_that_hears_others_but_is_heard_by_none_is_not_current() -> Result<()> {
    let mut world = settled(3)?;
    world.network.cut(&[(C, A), (C, B)]);
    world.run_for(10_000)?;
    world.save(A, vec![super::tokens::note(1)])?;
    world.run_for(5000)?;
    assert_eq!(world.core(C).replica().read(relation("notes")).len(), 0);
    assert_eq!([A, B, C].map(|it| world.is_current(it)), [true, true, false]);
    Ok(())
}

#[test]
fn a_peer_whose_hellos_wait_behind_other_messages_is_not_silent() -> Result<()> {
    let mut world = settled(2)?;
    world.hold((A, B));
    // Each write sends its news at once, and only that arrives.
    for id in 0..30 {
        world.run_for(400)?;
        world.hold((A, B));
        world.save(A, vec![super::tokens::note(id)])?;
        let is_news = |message: &&Bytes| is_of_kind(message, "News");
        let held = world.stop_holding((A, B));
        held.iter().filter(is_news).for_each(|message| world.transmit((A, B), message));
        world.hold((A, B));
        assert!(id < 13 || !world.is_current(B), "after write {id}");
    }
    assert_eq!(world.core(B).replica().read(relation("notes")).len(), 0);
    Ok(())
}

/// B and C are down, and A has lost its disk. The ledger has 4 impressions, which every edge showed.
fn with_a_keeper_that_waits_for_its_past(edges: u16) -> Result<World> {
    let mut world = with_a_campaign(edges, Tuning::default())?;
    world.add(A, 4);
    world.run_for(3000)?;
    world.end_for_good(&[B, C])?;
    world.wipe(A);
    world.run_for(5000)?;
    assert!(world.core(A).is_catching_up(), "the script has gone astray");
    Ok(world)
}

#[test]
fn a_keeper_without_its_past_does_not_vouch_for_a_token() -> Result<()> {
    let mut world = with_a_keeper_that_waits_for_its_past(4)?;
    let (write, _) = world.tally_write((relation("impressions"), 1, TallyOp::Add(3)));
    let request = Request::Write(operator(), vec![write], Durability::Saved);
    let Response::Written(_, token) = world.request(A, request)? else { bail!("no token") };
    assert_eq!(world.refusal(D, &token)?, Some(Refusal::BehindToken));
    world.undo_everything();
    world.run_for(10_000)?;
    assert_eq!(world.refusal(D, &token)?, None);
    Ok(())
}

#[test]
fn a_keeper_without_its_past_is_not_current_and_the_others_are() -> Result<()> {
    for edges in [4, 6] {
        let mut world = with_a_keeper_that_waits_for_its_past(edges)?;
        world.request(A, Request::StopWaiting)?;
        world.add(A, 3);
        world.run_for(10_000)?;
        assert!(!world.is_current(A) && world.is_current(D));
        world.undo_everything();
        world.run_for(10_000)?;
        assert_eq!((world.first_count(A), world.is_current(A)), (7, true));
    }
    Ok(())
}

#[test]
fn a_sync_is_not_current_if_its_batch_went_to_a_keeper_without_its_past() -> Result<()> {
    let mut world = with_a_keeper_that_waits_for_its_past(6)?;
    world.request(A, Request::StopWaiting)?;
    world.run_for(10_000)?;
    let phone = world.install_phone("ads")?;
    // With the 4 before them, these reach the cap.
    world.hand_over_impressions(phone, D, 6)?;
    let status = world.phones[phone].device.status();
    assert!(status.safe == 1 && world.first_count(D) < 10, "the script has gone astray");
    assert_eq!(status.last_sync_ms, None);
    Ok(())
}

/// A and B have disks from before their ledger's 4 impressions, or empty ones. Of the other edges they reach only
/// `near`, which have not heard of those either. Returns the routes that are cut.
fn with_two_keepers_that_went_back(is_wiped: bool, near: &[EdgeId]) -> Result<(World, Vec<Route>)> {
    let mut world = with_a_campaign(6, Tuning::default())?;
    let backups = [A, B].map(|edge| (edge, world.node(edge).disk.backup()));
    let routes = world.cut_off(near);
    world.add(A, 4);
    world.run_for(8000)?;
    world.network.mend(&routes);
    let routes = world.cut_off(&[&[A, B], near].concat());
    for (edge, backup) in backups {
        world.replace_disk(edge, if is_wiped { Default::default() } else { backup });
    }
    world.run_for(8000)?;
    assert_eq!(world.first_count(A), 0, "the script has gone astray");
    Ok((world, routes))
}

#[test]
fn two_keepers_that_went_back_are_not_current_until_their_mate_returns() -> Result<()> {
    for is_wiped in [false, true] {
        let (mut world, routes) = with_two_keepers_that_went_back(is_wiped, &[])?;
        for edge in [A, B] {
            // The operator accepts that it has not caught up.
            world.node(edge).process.iter_mut().for_each(|it| it.debt = None);
            world.request(edge, Request::StopWaiting)?;
        }
        for restarts in [false, true] {
            restarts.then(|| world.kill(A));
            world.run_for(20_000)?;
            assert_eq!([A, B].map(|it| world.is_current(it)), [false; 2], "{is_wiped} {restarts}");
        }
        world.network.mend(&routes);
        world.run_for(10_000)?;
        assert_eq!([A, B].map(|it| (world.first_count(it), world.is_current(it))), [(4, true); 2]);
    }
    Ok(())
}

#[test]
fn a_sync_is_not_current_if_its_batch_went_to_a_keeper_on_an_old_disk() -> Result<()> {
    let (mut world, _) = with_two_keepers_that_went_back(false, &[D])?;
    world.run_for(10_000)?;
    assert!(world.is_current(D), "the script has gone astray");
    let phone = world.install_phone("ads")?;
    // With the 4 before them, these reach the cap.
    world.hand_over_impressions(phone, D, 6)?;
    let status = world.phones[phone].device.status();
    assert!(status.safe == 1 && world.first_count(D) < 10, "the script has gone astray");
    assert_eq!(status.last_sync_ms, None);
    Ok(())
}

#[test]
fn a_keeper_on_an_old_disk_does_not_vouch_for_a_token() -> Result<()> {
    let mut world = with_a_campaign(6, Tuning::default())?;
    let backups = [A, B].map(|edge| (edge, world.node(edge).disk.backup()));
    world.isolate(F);
    // The 4 are not on three disks yet, so the stamp does not bring them, and its token names its batch.
    let routes = world.isolate(A);
    world.add(A, 4);
    world.run_for(100)?;
    let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(1))).0;
    let stamp = world.prepare(A, vec![write])?;
    world.network.mend(&routes);
    world.run_for(8000)?;
    world.end_for_good(&[C])?;
    backups.into_iter().for_each(|(edge, backup)| world.replace_disk(edge, backup));
    let token = world.token_of_a_commit(F, stamp.clone())?;
    world.token_of_a_commit(E, stamp)?;
    world.run_for(5000)?;
    let is_reached = world.refusal(D, &token)?.is_none();
    assert!(!is_reached || world.first_count(D) == 5, "the token is reached without its write");
    Ok(())
}

#[test]
fn a_keeper_on_an_old_disk_is_current_once_it_has_the_book_of_a_sound_mate() -> Result<()> {
    let mut world = settled(6)?;
    let backup = world.node(A).disk.backup();
    world.add(A, 4);
    world.run_for(8000)?;
    world.end_for_good(&[C])?;
    world.replace_disk(A, backup);
    world.run_for(5000)?;
    world.request(A, Request::StopWaiting)?;
    world.run_for(10_000)?;
    assert_eq!(world.status(A).ledgers[0].awaited, [C], "the script has gone astray");
    assert_eq!((world.first_count(A), world.is_current(A)), (4, true));
    Ok(())
}

#[test]
fn a_phones_safe_write_to_a_set_reaches_a_side_that_has_no_keeper() -> Result<()> {
    for edges in [6, 30] {
        let mut world = settled(edges)?;
        let routes = world.cut_off(&[A, B, C]);
        world.run_for(15_000)?;
        world.write_on_phone(0, (relation("liked"), 0, TallyOp::Insert))?;
        world.sync(0, D)?;
        world.run_for(1600)?;
        assert_eq!(world.told(), [Told::Safe]);
        world.run_for(5000)?;
        for edge in (D.0..edges).map(EdgeId) {
            assert_eq!(world.read_level(edge, "liked")?, 1, "at edge {edge}");
        }
        assert_eq!(world.sent_level(F, "liked")?, 1);
        world.network.mend(&routes);
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_keeper_that_returns_into_a_split_is_not_current_under_its_own_ledgers_total() -> Result<()> {
    let mut short_returns = 0;
    for phase_ms in (0..800).step_by(100) {
        let mut world = settled(6)?;
        let routes = world.isolate(A);
        world.run_for(4000)?;
        world.add(B, 100);
        world.run_for(4000)?;
        world.cut_off(&[B, C]);
        world.run_for(8000 + phase_ms)?;
        world.network.mend(&routes);
        while !world.status(A).links.iter().any(|&(_, is_up)| is_up) {
            world.run_for(1)?;
        }
        short_returns += usize::from(world.first_count(A) < 100);
        world.watch_count(A, 100, E, 6000)?;
        assert!(world.is_current(A));
    }
    assert!(short_returns > 0, "the script has gone astray");
    Ok(())
}

#[test]
fn a_keeper_that_returns_into_a_split_is_not_current_until_a_watcher_answers() -> Result<()> {
    // The mates fold the add, so no stand-in is left with its batch.
    let mut world = settled_with(6, Tuning { unfolded_bytes: 0, ..Tuning::default() })?;
    let routes = world.isolate(A);
    world.run_for(8000)?;
    world.add(B, 100);
    world.run_for(12_000)?;
    world.cut_off(&[B, C]);
    world.run_for(8000)?;
    for watcher in [D, E, F] {
        let has_totals = |it: &Bytes| is_of_kind(it, "Totals") || is_of_kind(it, "Answer");
        world.network.filters.insert((watcher, A), has_totals);
    }
    world.network.mend(&routes);
    world.run_for(2000)?;
    world.watch_count(A, 100, E, 12_000)?;
    assert_eq!(world.first_count(A), 0, "the script has gone astray");
    // One answer will do, from any of them.
    world.network.filters.remove(&(E, A));
    world.watch_count(A, 100, E, 4000)?;
    assert!(world.is_current(A));
    Ok(())
}

#[test]
fn counts_go_around_a_contact_that_misses_its_mates_and_many_others() -> Result<()> {
    let mut world = settled(21)?;
    world.end_for_good(&Vec::from_iter((6..21).map(EdgeId)))?;
    world.watch_count(D, 0, E, 10_000)?;
    // D has the first ledger's totals from A, and no link to B or C.
    world.network.cut(&[(A, B), (B, A), (A, C), (C, A), (E, A), (F, A)]);
    world.watch_count(D, 0, E, 10_000)?;
    world.add(B, 100);
    world.watch_count(D, 0, E, 5000)?;
    world.watch_count(D, 100, E, 5000)?;
    assert!(world.is_current(D));
    Ok(())
}

#[test]
fn a_count_that_one_keeper_lacks_is_owed_in_five_seconds_in_a_tall_tree_too() -> Result<()> {
    for busy_totals in [0, Tuning::default().busy_totals] {
        for (phase_ms, is_cut) in (0..800).step_by(200).flat_map(|it| [(it, false), (it, true)]) {
            let tuning = Tuning { fan_out: 2, busy_totals, ..Tuning::default() };
            let mut world = settled_with(15, tuning)?;
            if is_cut {
                // D has no way around A.
                world.network.cut(&[(B, D), (D, B), (C, D), (D, C)]);
            }
            world.watch_count(D, 0, E, 4000 + phase_ms)?;
            assert!(world.is_current(D));
            // D has the first ledger's totals from A, which gets its mates' hellos and not their batches.
            for mate in [B, C] {
                world.network.filters.insert((mate, A), |it| !is_of_kind(it, "Hello"));
            }
            world.add(B, 100);
            world.watch_count(D, 0, E, 5000)?;
            assert!(world.first_count(D) == 0 || !is_cut, "the script has gone astray");
            world.watch_count(D, 100, E, 2000)?;
        }
    }
    Ok(())
}

/// A stop of the promises: the reader has had no news yet, and a split that goes on must leave it current.
#[test]
fn an_edge_with_no_link_across_a_split_cannot_tell_that_it_has_just_healed() -> Result<()> {
    let (mut world, reader) = (settled(30)?, EdgeId(26));
    let routes = world.cut_off(&[EdgeId(9), EdgeId(10), EdgeId(11)]);
    world.add(EdgeId(9), 100);
    world.run_for(15_000)?;
    world.network.mend(&routes);
    while world.first_count(D) < 100 {
        world.run_for(10)?;
    }
    assert_eq!((world.first_count(reader), world.is_current(reader)), (0, true));
    world.run_for(5000)?;
    assert_eq!(world.first_count(reader), 100);
    Ok(())
}

#[test]
fn an_edge_with_no_link_across_a_healed_split_owes_the_other_side_after_five_seconds() -> Result<()>
{
    let (mut world, far) = (settled(30)?, [9, 10, 11].map(EdgeId));
    let routes = world.cut_off(&far);
    world.add(far[0], 100);
    world.run_for(15_000)?;
    for &route in &routes {
        world.network.filters.insert(route, |it| !is_of_kind(it, "Hello"));
    }
    world.network.mend(&routes);
    while !world.status(D).links.iter().any(|&(edge, is_up)| is_up && far.contains(&edge)) {
        world.run_for(10)?;
    }
    world.watch_count(D, 100, E, 5000)?;
    assert_eq!(world.first_count(EdgeId(26)), 0, "the script has gone astray");
    world.watch_count(EdgeId(26), 100, E, 3000)
}

/// Alone, C cannot tell the batch from one that was never safe, which no device may be sent.
#[test]
fn a_safe_batch_that_lost_both_disks_is_in_lists_once_it_has_a_second_copy_again() -> Result<()> {
    for was_safe in [true, false] {
        let mut world = settled(3)?;
        let routes = world.isolate(C);
        world.run_for(5000)?;
        world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(5)))?;
        if was_safe {
            world.visit(&[A])?;
            assert_eq!(world.told(), [Told::Safe]);
        }
        [A, B].into_iter().for_each(|edge| world.wipe(edge));
        world.visit(&[C, C, C])?;
        assert_eq!((world.first_count(C), world.sent_level(C, "impressions")?), (5, 0));
        world.network.mend(&routes);
        world.run_for(3000)?;
        assert_eq!(world.sent_level(C, "impressions")?, 5);
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_keeper_that_hears_its_mate_late_passes_that_on() -> Result<()> {
    let mut world = settled(6)?;
    // D has the first ledger's totals from A, which has B's batches ever later.
    [(B, A), (C, A)].into_iter().for_each(|route| world.network.delay(route));
    for step in 0..200_u64 {
        world.add(B, 1);
        // Each add is safe within a tenth of a second.
        world.watch_count(D, step.saturating_sub(50), E, 100)?;
    }
    Ok(())
}
