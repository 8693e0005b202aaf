//! Totals that a keeper cannot judge at once: one that may have overtaken a report, and one that the
//! count has passed. Neither holds up an add. Most scripts play a history beyond the guarantee beside its twin within it.

use driftwood_protocol::device::{Stage, WriteId};

use super::{lost_totals::Loss, *};

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);
const F: EdgeId = EdgeId(5);

impl World {
    /// Has phone 0 add to key 0 and sync at `edge`, for 200 ms each of so many `times`.
    fn add_and_sync_briefly(&mut self, amount: i64, edge: EdgeId, times: usize) -> Result<WriteId> {
        self.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(amount)))?;
        (0..times).try_for_each(|_| self.sync(0, edge).and_then(|()| self.run_for(200)))?;
        Ok(WriteId(self.phones[0].device.status().saved))
    }
}

/// A read token has just brought A a total of 5 for the first two ledgers together. A has no report of
/// that add, and knows of no lost disk. Gives the three edges that have it, and the routes to them.
pub(super) fn with_a_total_ahead_of_its_report() -> Result<(World, Vec<EdgeId>, Vec<Route>)> {
    // The first two ledgers have a parent, and the third's keepers hold only that.
    bring_a_total_ahead_of_its_report(settled_tall(9)?)
}

fn bring_a_total_ahead_of_its_report(mut world: World) -> Result<(World, Vec<EdgeId>, Vec<Route>)> {
    let routes = world.cut_off(&[A, B, C, F]);
    world.run_for(15_000)?;
    assert_eq!(world.add_and_wait(D, 5)?, Told::Safe);
    let holders = [vec![D, E], world.carriers()].concat();
    let issuer = (6..9).map(EdgeId).find(|it| !holders.contains(it)).context("all stand in")?;
    let token = world.token_of_a_read(issuer)?;
    // While totals change they are not compared, which would bring this one to A's mates.
    let write = world.tally_write((relation("impressions"), 1, TallyOp::Add(1)));
    world.write_at(A, write, false);
    world.network.mend(&routes);
    let away = world.cut_off(&holders);
    world.request(A, Request::Reach(token))?;
    assert_eq!(world.read_level(A, "impressions")?, 5, "the script has gone astray");
    Ok((world, holders, away))
}

#[test]
fn an_add_under_a_total_that_may_be_early_or_lost_is_safe_at_once() -> Result<()> {
    for (is_lost, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, holders, away) = with_a_total_ahead_of_its_report()?;
        let write = world.add_and_sync_briefly(3, A, 1)?;
        world.run_for(1500)?;
        assert!(world.phones[0].device.stage(write) >= Stage::Safe);
        if restarts {
            world.kill(A);
        }
        holders.iter().filter(|_| is_lost).for_each(|&edge| world.wipe(edge));
        world.network.mend(&away);
        let (stage, count) = (Stage::Folded, if is_lost { 5 } else { 8 });
        assert_eq!((world.visit(&[A; 6])?, world.impressions()?), (stage, vec![count; 9]));
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_phone_does_not_wait_for_the_report_of_an_early_total() -> Result<()> {
    for edge in [A, F] {
        let (mut world, _, away) = with_a_total_ahead_of_its_report()?;
        let reach = |world: &mut World, issuer| {
            let token = world.token_of_a_read(issuer)?;
            let request = |keeper| world.request(keeper, Request::Reach(token.clone())).map(drop);
            [A, B, C].into_iter().try_for_each(request)
        };
        // F may ask any keeper.
        reach(&mut world, A)?;
        let write = world.add_and_sync_briefly(3, edge, 1)?;
        // F's mates are away, so it first waits for them, and then finds a stand-in.
        world.run_for(if edge == F { 800 } else { 0 })?;
        assert!(world.phones[0].device.stage(write) >= Stage::Safe, "at {edge:?}");
        world.network.mend(&away);
        // This brings the other ledger's total sooner than a link that has long been down would.
        reach(&mut world, D)?;
        world.run_for(1200)?;
        assert!(world.phones[0].device.stage(write) >= Stage::Safe, "at {edge:?}");
    }
    Ok(())
}

#[test]
fn an_early_total_holds_up_no_add_to_another_key() -> Result<()> {
    let (mut world, ..) = with_a_total_ahead_of_its_report()?;
    world.add_and_sync_briefly(3, A, 1)?;
    // After the pause, A has reviewed the total.
    for pause_ms in [0, 8000] {
        world.run_for(pause_ms)?;
        world.write_on_phone(1, (relation("impressions"), 1, TallyOp::Add(1)))?;
        world.sync(1, A)?;
        world.run_for(200)?;
        let device = &world.phones[1].device;
        assert!(device.stage(WriteId(device.status().saved)) >= Stage::Safe);
    }
    assert!(world.add_and_visit(1, &[A])? >= Stage::Safe);
    Ok(())
}

#[test]
fn a_phones_later_add_shows_while_its_first_is_under_an_early_total() -> Result<()> {
    // After the pause, A has reviewed the total.
    for pause_ms in [2000, 8000] {
        let (mut world, _, away) = with_a_total_ahead_of_its_report()?;
        let first = world.add_and_sync_briefly(3, A, 1)?;
        world.run_for(pause_ms)?;
        world.write_on_phone(0, (relation("impressions"), 1, TallyOp::Add(6)))?;
        assert!(world.visit(&[A])? >= Stage::Safe);
        assert!(world.phones[0].device.stage(first) >= Stage::Safe);
        let replica = world.edge(A).context("it runs")?.replica();
        assert_eq!(replica.level(relation("impressions"), &1.into()).up, 1 + 6);
        world.network.mend(&away);
        assert_eq!((world.visit(&[A; 6])?, world.impressions()?), (Stage::Folded, vec![8; 9]));
        world.heal_and_judge()?;
    }
    Ok(())
}

impl World {
    /// Has A count the 5 that `add` writes, and then loses the disks of A and B. All three keepers are
    /// short of that total, and the stand-in with the third copy is cut off. Gives its routes.
    fn lose_two_copies(&mut self, add: impl FnOnce(&mut Self) -> Result<()>) -> Result<Vec<Route>> {
        let routes = self.cut_off(&[C]);
        self.run_for(5000)?;
        add(self)?;
        self.run_for(4000)?;
        let stand_ins = self.carriers();
        self.lose_its_disks(Loss::Two);
        self.network.mend(&routes);
        let away = self.cut_off(&stand_ins);
        self.run_for(12_000)?;
        assert_eq!(self.status(C).ledgers[0].uncounted, 5, "the script has gone astray");
        Ok(away)
    }
}

/// If the add is made `on_phone`, phone 0 still has it too.
fn while_the_third_copy_is_away(on_phone: bool) -> Result<(World, Vec<Route>)> {
    let mut world = settled(6)?;
    let away = world.lose_two_copies(|world| match on_phone {
        true => world.add_and_visit(5, &[A]).map(drop),
        false => world.add_and_wait(A, 5).map(drop),
    })?;
    Ok((world, away))
}

#[test]
fn a_third_copy_explains_a_total_that_a_new_add_has_passed() -> Result<()> {
    let (mut world, away) = while_the_third_copy_is_away(false)?;
    assert!(world.add_and_visit(7, &[C])? >= Stage::Safe);
    world.network.mend(&away);
    world.assert_exact_but_for(Loss::Two, 12)
}

#[test]
fn a_third_copy_explains_a_total_though_its_phone_has_sent_a_longer_batch() -> Result<()> {
    let (mut world, away) = while_the_third_copy_is_away(true)?;
    assert!(world.add_and_visit(2, &[C, C])? >= Stage::Safe);
    world.network.mend(&away);
    world.assert_exact_but_for(Loss::Two, 7)
}

#[test]
fn a_third_copy_explains_a_total_though_its_keepers_have_restarted() -> Result<()> {
    let (mut world, away) = while_the_third_copy_is_away(true)?;
    world.visit(&[C, C])?;
    [A, B, C].into_iter().for_each(|edge| world.kill(edge));
    world.run_for(8000)?;
    world.network.mend(&away);
    world.assert_exact_but_for(Loss::Two, 5)
}

#[test]
fn a_third_copy_explains_a_total_that_was_passed_before_its_phone_sent_it_again() -> Result<()> {
    let (mut world, away) = while_the_third_copy_is_away(true)?;
    world.write_on_phone(1, (relation("impressions"), 0, TallyOp::Add(7)))?;
    world.sync(1, C)?;
    world.run_for(4000)?;
    world.visit(&[C, C])?;
    world.network.mend(&away);
    world.assert_exact_but_for(Loss::Two, 12)
}

#[test]
fn a_third_copy_explains_a_total_though_a_client_brings_it_to_that_stand_in() -> Result<()> {
    // The client may come before the stand-in next asks about its backlog.
    for pause_ms in (0..3000).step_by(200) {
        let mut world = settled(6)?;
        let stamp = world.prepare_add(A, 5)?;
        let away = world.lose_two_copies(|world| world.commit(A, &stamp).map(drop))?;
        let stand_in = world.carriers()[0];
        world.add_and_visit(3, &[C])?;
        world.run_for(pause_ms)?;
        world.network.mend(&away);
        world.commit(stand_in, &stamp)?;
        world.assert_exact_but_for(Loss::Two, 8)?;
    }
    Ok(())
}

#[test]
fn a_stand_in_shows_its_third_copy_before_an_inquiry_lets_go_of_it() -> Result<()> {
    for pause_ms in (0..3000).step_by(600) {
        let mut world = settled(6)?;
        let stamp = world.prepare_add(A, 5)?;
        let away = world.lose_two_copies(|world| world.commit(A, &stamp).map(drop))?;
        let stand_in = world.carriers()[0];
        world.add_and_visit(3, &[C])?;
        // So the keepers have folded it when the stand-in inquires.
        world.commit(C, &stamp)?;
        world.run_for(pause_ms)?;
        world.network.mend(&away);
        world.commit(stand_in, &stamp)?;
        world.assert_exact_but_for(Loss::Two, 8)?;
    }
    Ok(())
}

/// Two histories that no survivor can tell apart: P's add arrives from D, or Q's from F.
#[test]
fn a_surviving_write_passes_for_a_lost_one_that_no_survivor_has_heard_of() -> Result<()> {
    for (arrives_from, stays_at) in [(D, F), (F, D)] {
        let mut world = Loss::Pact.cluster(6)?;
        let deaf = world.isolate(C);
        world.run_for(15_000)?;
        // A gets one add, and its answers are lost.
        let (arriving, staying) = (world.isolate(arrives_from), world.isolate(stays_at));
        world.network.mend(&[(arrives_from, A)]);
        for (phone, carrier) in [(1, D), (0, F)] {
            world.write_on_phone(phone, (relation("impressions"), 0, TallyOp::Add(5)))?;
            world.sync(phone, carrier)?;
        }
        world.run_for(10_000)?;
        assert_eq!(world.read_level(E, "impressions")?, 5, "the script has gone astray");
        world.lose_its_disks(Loss::Pact);
        world.wipe(D);
        let arriving = Vec::from_iter(arriving.into_iter().filter(|&it| it != (arrives_from, A)));
        world.network.mend(&[deaf, arriving, staying].concat());
        assert_eq!((world.visit(&[C; 8])?, world.impressions()?), (Stage::Folded, vec![5; 6]));
    }
    Ok(())
}

/// The same limit, for a later add. Either way the count is the exact sum of the writes that survive.
#[test]
fn another_write_in_a_carriers_backlog_passes_for_the_third_copy() -> Result<()> {
    let mut world = Loss::Pact.cluster(6)?;
    let away = world.isolate(F);
    world.write_on_phone(1, (relation("impressions"), 0, TallyOp::Add(5)))?;
    world.sync(1, F)?;
    let routes = world.spread_a_total_of(5, &[C])?;
    world.lose_its_disks(Loss::Pact);
    world.network.mend(&routes);
    world.run_for(12_000)?;
    for (mut world, away) in [(world, away), while_the_third_copy_is_away(false)?] {
        assert!(world.add_and_visit(3, &[C])? >= Stage::Safe);
        world.network.mend(&away);
        assert_eq!((world.visit(&[C; 5])?, world.impressions()?), (Stage::Folded, vec![8; 6]));
    }
    Ok(())
}

/// C has heard a total of 5 from A and B, which are now cut off and have lost their disks. Any stand-in
/// with the third copy is cut off too. Gives the routes to them all.
fn while_both_mates_are_gone(loss: Loss) -> Result<(World, Vec<Route>)> {
    let mut world = loss.cluster(6)?;
    let routes = world.spread_a_total_of(5, &[C])?;
    world.network.mend(&routes);
    let stand_ins = world.carriers();
    let away = [world.cut_off(&[A, B]), world.cut_off(&stand_ins)].concat();
    world.lose_its_disks(loss);
    world.run_for(12_000)?;
    assert_eq!(world.status(C).ledgers[0].uncounted, 5, "the script has gone astray");
    Ok((world, away))
}

/// A loss beyond the guarantee, and its twin within it.
const TWINS: [Loss; 2] = [Loss::Pact, Loss::Two];

#[test]
fn an_add_that_a_stand_in_copies_under_a_total_counts_once() -> Result<()> {
    for loss in TWINS {
        for restarted in [&[][..], &[C], &[C, D, E, F]] {
            let (mut world, away) = while_both_mates_are_gone(loss)?;
            assert!(world.add_and_visit(7, &[C, C])? >= Stage::Safe, "{loss:?}");
            restarted.iter().for_each(|&edge| world.kill(edge));
            world.run_for(8000)?;
            assert!(world.visit(&[C, C])? >= Stage::Safe, "{loss:?}, {restarted:?}");
            world.network.mend(&away);
            world.assert_exact_but_for(loss, 12)?;
        }
    }
    Ok(())
}

#[test]
fn an_add_that_is_sent_again_to_each_keeper_counts_once_beside_its_third_copy() -> Result<()> {
    for edges in [&[C, C][..], &[A, B, C], &[D, E, F, C]] {
        let (mut world, away) = while_the_third_copy_is_away(true)?;
        // Each keeper takes the add by itself, and C gives it to a stand-in.
        let apart = [world.isolate(A), world.isolate(B)].concat();
        world.run_for(8000)?;
        world.add_and_visit(7, edges)?;
        world.network.mend(&[apart, away].concat());
        world.assert_exact_but_for(Loss::Two, 12)?;
    }
    Ok(())
}

#[test]
fn an_add_that_reaches_the_mates_before_the_total_counts_once() -> Result<()> {
    for loss in TWINS {
        let (mut world, away) = while_both_mates_are_gone(loss)?;
        let alone = world.isolate(C);
        world.add_and_visit(7, &[C])?;
        // The mates get the add from C before anyone tells them the total of 5.
        world.network.mend(&[away, alone].concat());
        let apart = world.cut_off(&[A, B, C]);
        world.run_for(8000)?;
        assert!(world.visit(&[C, A, B])? >= Stage::Safe, "{loss:?}");
        world.network.mend(&apart);
        world.assert_exact_but_for(loss, 12)?;
    }
    Ok(())
}

#[test]
fn an_add_that_is_carried_to_a_keeper_under_a_total_counts_once() -> Result<()> {
    for loss in TWINS {
        let (mut world, away) = while_both_mates_are_gone(loss)?;
        let stand_ins = world.carriers();
        let carriers = Vec::from_iter([D, E, F].into_iter().filter(|it| !stand_ins.contains(it)));
        // A carrier that still tried A or B could not tell that they had not counted the add.
        world.write_on_phone(1, (relation("impressions"), 1, TallyOp::Add(1)))?;
        for &edge in &carriers {
            world.sync(1, edge)?;
            world.run_for(4000)?;
        }
        assert!(world.add_and_visit(7, &carriers)? >= Stage::Safe, "{loss:?}");
        world.kill(C);
        world.run_for(8000)?;
        assert!(world.visit(&[C, C])? >= Stage::Safe, "{loss:?}");
        world.network.mend(&away);
        world.assert_exact_but_for(loss, 12)?;
    }
    Ok(())
}

#[test]
fn an_add_that_a_wiped_mate_adopts_under_a_lost_total_counts_once() -> Result<()> {
    let (mut world, away) = super::lost_totals::while_the_search_waits(Loss::Pact)?;
    // Until then they fold nothing, since the edge that is away may have a copy of their book.
    [A, B].into_iter().try_for_each(|edge| world.ask(edge, Request::StopWaiting).map(drop))?;
    assert!(world.add_and_visit(7, &[C, C])? >= Stage::Safe);
    assert_eq!(world.status(C).ledgers[0].unfolded_batches, 0, "the script has gone astray");
    world.wipe(A);
    world.run_for(12_000)?;
    assert!(world.visit(&[C, A])? >= Stage::Safe);
    world.network.mend(&away);
    world.assert_exact_but_for(Loss::Pact, 12)
}

#[test]
fn an_add_that_passes_a_total_of_several_ledgers_counts_on_top_unless_that_is_lost() -> Result<()> {
    for (lost_disks, restarts) in [(3, false), (3, true), (2, false), (2, true)] {
        let (mut world, holders, away) = with_a_total_ahead_of_its_report()?;
        holders[..lost_disks].iter().for_each(|&edge| world.wipe(edge));
        world.run_for(12_000)?;
        assert!(world.add_and_visit(7, &[A, A])? >= Stage::Safe);
        [A, B, C].into_iter().filter(|_| restarts).for_each(|edge| world.kill(edge));
        world.run_for(8000)?;
        assert!(world.visit(&[A, B])? >= Stage::Safe);
        world.network.mend(&away);
        let (stage, count) = (Stage::Folded, if lost_disks > 2 { 7 } else { 12 });
        assert_eq!((world.visit(&[A; 6])?, world.impressions()?), (stage, vec![count; 9]));
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_phone_ends_equal_though_its_add_passed_a_total_before_that_was_lost() -> Result<()> {
    for restarts in [false, true] {
        let (mut world, holders, away) = with_a_total_ahead_of_its_report()?;
        world.add_and_sync_briefly(7, A, 3)?;
        if restarts {
            world.kill(A);
        }
        holders.iter().for_each(|&edge| world.wipe(edge));
        world.network.mend(&away);
        assert_eq!((world.visit(&[A; 6])?, world.impressions()?), (Stage::Folded, vec![7; 9]));
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_client_over_http_does_not_wait_for_the_report_of_an_early_total() -> Result<()> {
    let waits = [(A, 300), (F, 300), (F, 1000)];
    for ((edge, wait_ms), is_lost) in waits.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, holders, away) = with_a_total_ahead_of_its_report()?;
        let stamp = world.prepare_add(A, 3)?;
        let commit = Request::Commit(stamp.stamp, Durability::Safe);
        world.call(edge, commit, Call::Operator(Job::Write(vec![stamp.claim])));
        world.run_for(wait_ms)?;
        // F may first try a keeper whose link has only just come back.
        let told = world.record.claims[stamp.claim].told;
        assert!(told == Told::Safe || (edge, wait_ms) == (F, 300), "{told:?} at {edge:?}");
        holders.iter().filter(|_| is_lost).for_each(|&edge| world.wipe(edge));
        world.network.mend(&away);
        world.run_for(20_000)?;
        assert_eq!(world.record.claims[stamp.claim].told, Told::Safe, "at {edge:?}");
        // The stamp was prepared on the total of 5, and shows on top of that.
        assert!(world.read_level(edge, "impressions")? >= 8);
        world.heal_and_judge()?;
    }
    Ok(())
}

/// Of a total of 10, an add of 5 survives on its phone and on a stand-in, and the other 5 are lost.
#[test]
fn a_third_copy_explains_only_its_own_updates_and_only_once() -> Result<()> {
    for restarts in [false, true] {
        let mut world = settled(6)?;
        let routes = world.cut_off(&[C]);
        world.run_for(5000)?;
        // The phone is not told "safe", so it sends this add with its next.
        let alone = Vec::from_iter([B, D, E, F].into_iter().flat_map(|it| [(A, it), (it, A)]));
        world.network.cut(&alone);
        assert!(world.add_and_visit(5, &[A])? == Stage::Saved);
        world.network.mend(&alone);
        world.run_for(12_000)?;
        let survivors = world.carriers();
        let away = world.cut_off(&survivors);
        world.run_for(12_000)?;
        assert_eq!(world.add_and_wait(A, 5)?, Told::Safe);
        world.run_for(4000)?;
        let stand_ins = world.carriers().into_iter().filter(|it| !survivors.contains(it));
        [A, B].into_iter().chain(stand_ins).for_each(|edge| world.wipe(edge));
        world.network.mend(&[routes, away].concat());
        let away = world.cut_off(&survivors);
        world.run_for(12_000)?;
        assert_eq!(world.status(C).ledgers[0].uncounted, 10, "the script has gone astray");
        // The phone sends the 5 again, in one batch with a new 7.
        assert!(world.add_and_visit(7, &[C, C])? >= Stage::Safe);
        [A, B, C].into_iter().filter(|_| restarts).for_each(|edge| world.kill(edge));
        world.run_for(8000)?;
        world.network.mend(&away);
        assert_eq!((world.visit(&[C; 6])?, world.impressions()?), (Stage::Folded, vec![12; 6]));
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn batches_under_an_early_total_leave_a_cut_off_keeper_though_it_restarts() -> Result<()> {
    for (restarts, phones) in [false, true].into_iter().flat_map(|it| [(it, [0, 1]), (it, [1, 0])])
    {
        let (mut world, away) = while_the_third_copy_is_away(false)?;
        let others = Vec::from_iter((0..6).map(EdgeId).filter(|&it| it != C));
        let mut alone = world.isolate(C);
        alone.retain(|it| !away.contains(it));
        let first = world.record.claims.len();
        for phone in phones {
            world.write_on_phone(phone, (relation("impressions"), 0, TallyOp::Add(7)))?;
            world.sync(phone, C)?;
            world.run_for(1000)?;
        }
        if restarts {
            world.kill(C);
        }
        // Only stand-ins, which are sent one batch at a time.
        let is_mate = |edge| [A, B].contains(&edge);
        alone.retain(|&(from, to)| !is_mate(from) && !is_mate(to));
        world.network.mend(&alone);
        // After each commit, the world checks that no edge shows an add which has not spread.
        world.run_for(20_000)?;
        let holders = &world.record.claims[first + 1].spread.holders;
        assert!(others.iter().any(|it| holders.contains(it)), "the script has gone astray");
        world.network.mend(&[away, [A, B].map(|it| [(it, C), (C, it)]).concat()].concat());
        world.assert_exact_but_for(Loss::Two, 19)?;
    }
    Ok(())
}

/// An earlier loss, which the keepers have dealt with, changes nothing.
#[test]
fn an_early_total_begins_no_roll_call_and_no_epoch_however_long_the_split() -> Result<()> {
    for (split_ms, has_lost_a_disk) in [(0, false), (60_000, false), (0, true), (60_000, true)] {
        let mut world = settled_tall(9)?;
        if has_lost_a_disk {
            world.wipe(B);
        }
        world.run_for(30_000)?;
        let epochs = world.times_anywhere("updates_perhaps_hidden");
        let (mut world, _, away) = bring_a_total_ahead_of_its_report(world)?;
        world.add_and_sync_briefly(3, A, 1)?;
        world.run_for(split_ms)?;
        world.network.mend(&away);
        assert_eq!((world.visit(&[A; 10])?, world.impressions()?), (Stage::Folded, vec![8; 9]));
        assert_eq!(
            [world.times_anywhere("roll_calls"), world.times_anywhere("updates_perhaps_hidden")],
            [0, epochs]
        );
    }
    Ok(())
}
