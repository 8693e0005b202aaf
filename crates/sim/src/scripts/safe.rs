//! Whose copy makes a batch safe, for a server and for a phone alike.

use driftwood_protocol::{
    Stamp,
    device::{Stage, WriteId},
};

use super::*;

const D: EdgeId = EdgeId(3);

pub(super) struct Prepared {
    pub stamp: Stamp,
    pub claim: usize,
}

impl World {
    pub(super) fn prepare_add(&mut self, edge: EdgeId, amount: i64) -> Result<Prepared> {
        self.prepare_op(edge, "impressions", TallyOp::Add(amount))
    }

    pub(super) fn prepare_op(
        &mut self,
        edge: EdgeId,
        tally: &str,
        op: TallyOp,
    ) -> Result<Prepared> {
        let (write, effect) = self.tally_write((relation(tally), 0, op));
        let caller = Caller::new("me", "operator");
        let response = self.ask(edge, Request::Prepare(caller, vec![write]))??;
        let Response::Prepared(stamp) = response else { bail!("{response:?}") };
        Ok(Prepared { stamp, claim: self.record.claim(effect.unwrap_or(Effect::Other), "me") })
    }

    /// Gives what the client is told this time.
    pub(super) fn commit(&mut self, edge: EdgeId, prepared: &Prepared) -> Result<Told> {
        let &Prepared { ref stamp, claim } = prepared;
        self.record.claims[claim].told = Told::Nothing;
        let request = Request::Commit(Stamp::decode(&stamp.encode())?, Durability::Safe);
        self.call(edge, request, Call::Operator(Job::Write(vec![claim])));
        self.run_for(2000)?;
        Ok(self.record.claims[claim].told)
    }

    /// Puts a stamp on A and B alone, for a ledger that neither keeps.
    fn commit_beside_a_stand_in(&mut self) -> Result<(Prepared, Vec<Route>)> {
        let stamp = self.prepare_add(D, 30)?;
        let routes = self.cut_off(&[A, B]);
        self.run_for(8000)?;
        assert_eq!(self.commit(A, &stamp)?, Told::Safe);
        Ok((stamp, routes))
    }
}

#[test]
fn a_batch_is_copied_again_unasked_when_its_stand_in_is_wiped() -> Result<()> {
    // Its holder may have started again meanwhile, and no longer know who had the copy.
    for restarts in [false, true] {
        let mut world = settled(6)?;
        let (_, routes) = world.commit_beside_a_stand_in()?;
        if restarts {
            world.kill(A);
        }
        world.wipe(B);
        world.run_for(8000)?;
        world.wipe(A);
        world.network.mend(&routes);
        world.run_for(15_000)?;
        // A carrier's bound would show without the batch.
        assert_eq!(
            (world.read_level(D, "impressions")?, world.status(D).ledgers[0].writers),
            (30, 1)
        );
    }
    Ok(())
}

#[test]
fn a_batch_is_not_safe_on_the_word_of_a_run_that_has_ended() -> Result<()> {
    // It is carried, or else it is folded.
    for is_carried in [true, false] {
        let mut world = settled(6)?;
        let (stamp, copies) = if is_carried {
            (world.commit_beside_a_stand_in()?.0, &[B][..])
        } else {
            let stamp = world.prepare_add(A, 30)?;
            assert_eq!(world.commit(A, &stamp)?, Told::Safe);
            (stamp, &[B, C][..])
        };
        // A hears the successors, but they get no batch from it.
        world.network.drops_batches = true;
        copies.iter().for_each(|&edge| world.wipe(edge));
        world.run_for(3000)?;
        assert_eq!(world.commit(A, &stamp)?, Told::Saved);
        world.network.drops_batches = false;
        world.run_for(8000)?;
        assert_eq!(world.commit(A, &stamp)?, Told::Safe);
    }
    Ok(())
}

#[test]
fn a_phones_batch_is_not_safe_on_an_edge_that_a_successor_would_not_wait_for() -> Result<()> {
    let mut world = settled(4)?;
    let routes = world.isolate(D);
    world.run_for(8000)?;
    let apart = world.cut_off(&[A, D]);
    world.network.mend(&routes);
    world.run_for(8000)?;
    world.hand_over_a_probe(0, A)?;
    world.run_for(2000)?;
    assert_eq!(world.status(A).unsafe_batches, 0, "the script has gone astray");
    assert_eq!(world.told(), [Told::Nothing]);
    world.network.mend(&apart);
    world.heal_and_judge().map(drop)
}

/// Has a phone give A a batch of 10, which A copies to D, though both lack the safe batch before it.
/// The phone does not hear the reply.
fn hand_over_behind_a_gap() -> Result<World> {
    let mut world = settled(4)?;
    world.cut_off(&[A, D]);
    world.run_for(5000)?;
    world.hand_over_impressions(0, B, 1)?;
    world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(10)))?;
    world.sync(0, A)?;
    world.relaunch(0)?;
    world.run_for(2000)?;
    Ok(world)
}

#[test]
fn a_cut_off_keeper_sends_phones_a_safe_batch_and_not_the_lone_ones_around_it() -> Result<()> {
    for writes_more in [false, true] {
        let mut world = hand_over_behind_a_gap()?;
        let routes = world.isolate(A);
        if writes_more {
            world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(100)))?;
        }
        // The phone sends its first add again, which A cannot tell from one that never had a second copy.
        for _ in 0..2 {
            world.sync(0, A)?;
            world.run_for(6000)?;
            let status = world.phones[0].device.status();
            assert_eq!(status.safe, if writes_more { 1 } else { 2 });
        }
        assert_eq!(world.send_level(A, "impressions")?, (10, true));
        world.network.mend(&routes);
        world.run_for(15_000)?;
        assert_eq!(world.sent_level(A, "impressions")?, if writes_more { 111 } else { 11 });
        world.sync(0, A)?;
        world.run_for(3000)?;
        assert!(world.phones[0].device.stage(WriteId(2)) >= Stage::Safe);
    }
    Ok(())
}

#[test]
fn a_batch_behind_a_gap_is_safe_and_shown_after_one_sync_at_a_keeper_with_a_link() -> Result<()> {
    let mut world = hand_over_behind_a_gap()?;
    world.sync(0, A)?;
    world.run_for(3000)?;
    assert_eq!(world.phones[0].device.stage(WriteId(2)), Stage::Safe);
    assert_eq!(world.sent_level(A, "impressions")?, 11);
    Ok(())
}

/// Has carriers call a batch of 10 safe, which keeper A holds behind a gap. A is cut off, the phone
/// closes the gap there, and another phone syncs. A has the batch from the phone, or else from a carrier.
fn resend_before_a_carried_batch(is_from_phone: bool) -> Result<(World, Vec<Route>)> {
    let (mut world, e) = (settled(5)?, EdgeId(4));
    world.cut_off(&[B, C]);
    let mut apart = if is_from_phone { Vec::new() } else { world.isolate(A) };
    world.run_for(8000)?;
    world.hand_over_impressions(0, B, 1)?;
    world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(10)))?;
    if is_from_phone {
        world.sync(0, A)?;
        world.relaunch(0)?;
        world.run_for(2000)?;
        apart = world.isolate(A);
        world.run_for(8000)?;
    }
    world.sync(0, e)?;
    world.run_for(6000)?;
    assert_eq!(world.phones[0].device.stage(WriteId(2)), Stage::Safe, "the script has gone astray");
    if !is_from_phone {
        let to_carrier = [(A, D), (D, A)];
        world.network.mend(&to_carrier);
        world.run_for(15_000)?;
        world.network.cut(&to_carrier);
    }
    assert_eq!(world.status(A).ledgers[0].gaps, 1, "the script has gone astray");
    world.run_for(8000)?;
    world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(100)))?;
    world.sync(0, A)?;
    world.run_for(6000)?;
    assert_eq!(world.read_level(A, "impressions")?, 111, "the script has gone astray");
    assert_eq!(world.send_level(A, "impressions")?, (10, true), "it lacks a safe count");
    Ok((world, apart))
}

#[test]
fn a_batch_that_is_sent_again_holds_back_no_safe_one() -> Result<()> {
    for is_from_phone in [false, true] {
        let (mut world, routes) = resend_before_a_carried_batch(is_from_phone)?;
        world.network.mend(&routes);
        world.run_for(30_000)?;
        assert_eq!(world.sent_level(A, "impressions")?, 111);
    }
    Ok(())
}

#[test]
fn a_cut_off_edge_shows_the_stamps_that_it_has_saved_and_sends_them_to_nobody() -> Result<()> {
    for is_wiped in [false, true] {
        let mut world = settled(6)?;
        world.write_over_http(A, "impressions", TallyOp::Add(100))?;
        world.write_over_http(D, "impressions", TallyOp::Add(1000))?;
        let stamps = [world.prepare_add(A, 10)?, world.prepare_add(B, 20)?];
        world.run_for(2000)?;
        let routes = world.isolate(D);
        for (stamp, count) in stamps.iter().chain(&stamps).zip([1110, 1130, 1130, 1130]) {
            assert_eq!(world.commit(D, stamp)?, Told::Saved);
            assert_eq!(world.read_level(D, "impressions")?, count);
        }
        world.kill(D);
        world.run_for(1000)?;
        let levels =
            (world.read_level(D, "impressions")?, world.sent_level_after_start(D, "impressions")?);
        assert_eq!(levels, (1130, 1100));
        // Its totals could get out now, but its batches cannot.
        world.network.drops_batches = true;
        world.network.mend(&routes);
        world.run_for(8000)?;
        assert_eq!(world.read_level(A, "impressions")?, 1100);
        if is_wiped {
            world.wipe(D);
        }
        world.network.drops_batches = false;
        world.run_for(8000)?;
        assert_eq!(world.read_level(D, "impressions")?, if is_wiped { 1100 } else { 1130 });
        assert_eq!(world.sent_level(D, "impressions")?, if is_wiped { 1100 } else { 1130 });
    }
    Ok(())
}

/// Beyond nine edges, a keeper of another ledger may be outside an edge's quorum.
#[test]
fn a_distant_keeper_alone_does_not_make_a_carried_batch_safe() -> Result<()> {
    let mut world = settled(12)?;
    let distant = [10, 11].map(EdgeId);
    let stamp = world.prepare_add(distant[0], 30)?;
    let routes = world.cut_off(&[A, distant[0], distant[1]]);
    assert_eq!(world.commit(A, &stamp)?, Told::Saved);
    world.network.mend(&routes);
    world.run_for(5000)?;
    assert_eq!(world.commit(A, &stamp)?, Told::Safe);
    Ok(())
}

#[test]
fn a_wiped_edge_answers_with_a_safe_count_that_it_had_carried_to_a_distant_keeper() -> Result<()> {
    let mut world = settled(12)?;
    let keepers = [9, 10, 11].map(EdgeId);
    let earlier = world.prepare_add(keepers[1], 5)?;
    let Prepared { stamp, claim } = world.prepare_add(keepers[1], 30)?;
    // The keepers reach only A, and the one of them that is in its quorum is gone.
    world.isolate(keepers[0]);
    let others = (1..9).map(EdgeId).flat_map(|it| keepers.map(|keeper| (keeper, it)));
    world.network.cut(&Vec::from_iter(others));
    // From then on A tries that keeper last, and so needs no stand-in.
    world.commit(A, &earlier)?;
    world.run_for(8000)?;
    let request = Request::Commit(stamp, Durability::Safe);
    world.call(A, request, Call::Operator(Job::Write(vec![claim])));
    while world.told()[claim] != Told::Safe {
        world.run_for(1)?;
    }
    world.cut_off(&keepers);
    world.wipe(A);
    world.run_for(10_000)?;
    assert!(!world.status(A).catching_up, "the script has gone astray");
    assert_eq!(world.read_level(A, "impressions")?, 35);
    Ok(())
}

#[test]
fn a_batch_behind_a_gap_is_in_the_totals_that_are_kept_for_it() -> Result<()> {
    let mut world = settled(12)?;
    // Of the phone's keepers, only B is in the quorum of the carrier.
    let (carrier, apart) = (EdgeId(4), [6, 7].map(EdgeId));
    world.isolate(B);
    world.cut_off(&apart);
    world.run_for(8000)?;
    world.hand_over_a_probe(0, apart[0])?;
    // From then on the carrier tries B last.
    world.hand_over_a_probe(1, carrier)?;
    world.run_for(3000)?;
    let sent = |it: &mut World| it.status(carrier).events.get("totals_sent_to_member").copied();
    let before = sent(&mut world);
    // The reply is lost, or the phone would close the gap.
    world.hand_over_a_probe(0, carrier)?;
    world.relaunch(0)?;
    world.run_for(3000)?;
    assert_eq!(world.status(C).ledgers[0].gaps, 1, "the script has gone astray");
    assert!(sent(&mut world) > before, "the script has gone astray");
    let Effect::Adds(place, added) = world.record.claims[2].effect else { bail!("no probe") };
    assert_ne!(world.read_edge(carrier)?.levels[&place].up & added.up, 0);
    Ok(())
}

#[test]
fn a_wiped_keeper_answers_with_both_adds_of_which_each_mate_has_one() -> Result<()> {
    let mut world = settled(3)?;
    world.network.cut(&[(B, C), (C, B)]);
    let stamps = [world.prepare_add(A, 10)?, world.prepare_add(A, 20)?];
    // Each is over before A sends anything again.
    for (stamp, deaf) in stamps.iter().zip([C, B]) {
        world.network.cut(&[(A, deaf)]);
        let request = Request::Commit(Stamp::decode(&stamp.stamp.encode())?, Durability::Safe);
        world.call(A, request, Call::Operator(Job::Write(vec![stamp.claim])));
        world.run_for(70)?;
        world.network.mend(&[(A, deaf)]);
    }
    assert_eq!(world.told(), [Told::Safe; 2], "the script has gone astray");
    // The mates' offers are slow to come, as behind a long backlog.
    world.network.drops_batches = true;
    world.wipe(A);
    world.run_for(8000)?;
    assert!(world.status(A).catching_up || world.read_level(A, "impressions")? == 30);
    Ok(())
}
