//! Whose copy makes a batch safe, for a server and for a phone alike.

use driftwood_protocol::{
    Stamp,
    device::{Stage, WriteId},
};

use super::*;

const D: EdgeId = EdgeId(3);

impl World {
    pub(super) fn prepare_add(&mut self, edge: EdgeId, amount: i64) -> Result<Stamp> {
        let (write, _) = self.tally_write((relation("impressions"), 0, TallyOp::Add(amount)));
        let caller = Caller { subject: "me".into(), role: "operator".into() };
        match self.ask(edge, Request::Prepare(caller, vec![write]))?? {
            Response::Prepared(stamp) => Ok(stamp),
            other => bail!("{other:?}"),
        }
    }

    pub(super) fn commit(&mut self, edge: EdgeId, stamp: &Stamp) -> Result<Durability> {
        let stamp = Stamp::decode(&stamp.encode())?;
        match self.ask(edge, Request::Commit(stamp, Durability::Safe))?? {
            Response::Written(durability, _) => Ok(durability),
            other => bail!("{other:?}"),
        }
    }

    /// Puts a stamp on A and B alone, for a ledger that neither keeps.
    fn commit_beside_a_stand_in(&mut self) -> Result<(Stamp, Vec<Route>)> {
        let stamp = self.prepare_add(D, 30)?;
        let routes = self.cut_off(&[A, B]);
        self.run_for(8000)?;
        assert_eq!(self.commit(A, &stamp)?, Durability::Safe);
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
        assert_eq!(world.read_level(D, "impressions")?, 30);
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
            assert_eq!(world.commit(A, &stamp)?, Durability::Safe);
            (stamp, &[B, C][..])
        };
        // A hears the successors, but they get nothing from it.
        let routes = Vec::from_iter(copies.iter().map(|&edge| (A, edge)));
        world.network.cut(&routes);
        copies.iter().for_each(|&edge| world.wipe(edge));
        world.run_for(1000)?;
        assert_eq!(world.commit(A, &stamp)?, Durability::Saved);
        world.network.mend(&routes);
        world.run_for(8000)?;
        assert_eq!(world.commit(A, &stamp)?, Durability::Safe);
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

#[test]
fn a_batch_that_is_sent_again_does_not_hold_back_a_safe_one_behind_it() -> Result<()> {
    // The phone may have written more by then, which is not safe.
    for writes_more in [false, true] {
        let mut world = settled(4)?;
        world.cut_off(&[A, D]);
        world.run_for(5000)?;
        world.hand_over_impressions(0, B, 1)?;
        // A copies the next batch to D, but lacks the one before it.
        world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(10)))?;
        world.sync(0, A)?;
        world.relaunch(0)?;
        world.run_for(2000)?;
        world.isolate(A);
        if writes_more {
            world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(100)))?;
        }
        world.sync(0, A)?;
        world.run_for(6000)?;
        assert!(writes_more || world.phones[0].device.stage(WriteId(2)) == Stage::Safe);
        assert_eq!(world.sent_level(A, "impressions")?, 11);
    }
    Ok(())
}
