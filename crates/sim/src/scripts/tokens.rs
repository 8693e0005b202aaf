//! Read tokens stay short, and outlive what they can.

use driftwood_protocol::{ReadToken, Stamp};

use super::{slow::operator, *};

const D: EdgeId = EdgeId(3);

pub(super) fn add(key: i64) -> Write {
    Write::Tally(relation("impressions"), (100 + key).into(), TallyOp::Add(1))
}

pub(super) fn note(id: i64) -> Write {
    Write::Table(Edit::Insert { table: relation("notes"), row: Row::new([id.into(), id.into()]) })
}

impl World {
    pub(super) fn prepare(&mut self, edge: EdgeId, writes: Vec<Write>) -> Result<Stamp> {
        match self.request(edge, Request::Prepare(operator(), writes))? {
            Response::Prepared(stamp) => Ok(stamp),
            other => bail!("{other:?}"),
        }
    }

    pub(super) fn token_of_a_commit(&mut self, edge: EdgeId, stamp: Stamp) -> Result<ReadToken> {
        match self.request(edge, Request::Commit(stamp, Durability::Saved))? {
            Response::Written(_, token) => Ok(ReadToken::decode(&token.encode())?),
            other => bail!("{other:?}"),
        }
    }

    /// Of a view over counts, so that it names its edge.
    pub(super) fn token_of_a_read(&mut self, edge: EdgeId) -> Result<ReadToken> {
        let process = self.node(edge).process.as_mut().context("it is down")?;
        Ok(ReadToken::decode(&process.edge.read_token(None, relation("ads"), None).encode())?)
    }

    pub(super) fn refusal(&mut self, edge: EdgeId, token: &ReadToken) -> Result<Option<Refusal>> {
        Ok(self.ask(edge, Request::Reach(token.clone()))?.err())
    }
}

#[test]
fn a_token_outlives_power_cuts_but_not_a_disk_from_before_it() -> Result<()> {
    let mut world = settled(3)?;
    world.save(A, vec![add(0)])?;
    world.run_for(1000)?;
    let (early, backup) = (world.token_of_a_read(A)?, world.node(A).disk.backup());
    let routes = world.isolate(A);
    world.save(A, vec![add(1)])?;
    let late = world.token_of_a_read(A)?;
    world.replace_disk(A, backup);
    world.network.mend(&routes);
    for _ in 0..2 {
        world.run_for(5000)?;
        world.save(A, vec![add(2)])?;
        world.inject(Fault::PowerLoss, A, 0, 100)?;
    }
    world.run_for(5000)?;
    for edge in [A, B] {
        assert_eq!(world.refusal(edge, &early)?, None);
        assert_eq!(world.refusal(edge, &late)?, Some(Refusal::IssuerReplaced(A)));
    }
    Ok(())
}

#[test]
fn a_token_does_not_outlive_a_machine_that_is_restored_with_its_witness() -> Result<()> {
    let mut world = settled(3)?;
    world.save(A, vec![add(0)])?;
    world.run_for(1000)?;
    let (early, backup) = (world.token_of_a_read(A)?, world.node(A).disk.clone());
    let routes = world.isolate(A);
    world.save(A, vec![add(1)])?;
    let late = world.token_of_a_read(A)?;
    world.replace_disk(A, backup);
    world.network.mend(&routes);
    world.run_for(5000)?;
    (2..5).try_for_each(|key| world.save(A, vec![add(key)]))?;
    for edge in [A, B] {
        assert_eq!(world.refusal(edge, &early)?, None);
        assert_eq!(world.refusal(edge, &late)?, Some(Refusal::IssuerReplaced(A)));
    }
    Ok(())
}

#[test]
fn the_tokens_of_concurrent_adds_add_up_and_count_a_repeated_stamp_once() -> Result<()> {
    let mut world = settled(6)?;
    world.save(A, vec![add(0)])?;
    world.run_for(5000)?;
    let stamps = [world.prepare(A, vec![add(0)])?, world.prepare(D, vec![add(0), add(0)])?];
    let routes = world.cut_off(&[A, B, C]);
    let mut token = world.token_of_a_commit(A, stamps[0].clone())?;
    token.add_up(&world.token_of_a_commit(B, stamps[0].clone())?);
    assert_eq!(world.refusal(A, &token)?, None);
    let mut other = world.token_of_a_commit(D, stamps[1].clone())?;
    other.add_up(&token);
    let both = ReadToken::decode(&other.encode())?;
    assert_eq!(world.refusal(D, &both)?, Some(Refusal::BehindToken));
    world.network.mend(&routes);
    world.run_for(10_000)?;
    assert_eq!(world.refusal(D, &both)?, None);
    assert_eq!(world.core(D).replica().level(relation("impressions"), &100.into()).up, 4);
    Ok(())
}

#[test]
fn a_token_is_short_however_many_stamps_were_abandoned_and_still_stands_for_each_edit() -> Result<()>
{
    let (mut world, mut abandoned) = (settled(3)?, Vec::new());
    for id in 0..400 {
        abandoned.push(world.prepare(A, vec![note(-1 - id)])?);
        world.save(A, vec![note(id)])?;
    }
    // C has each author's last edit, but lacks one in between.
    world.run_for(1000)?;
    let routes = world.isolate(C);
    let token = world.token_of_a_commit(A, abandoned.remove(0))?;
    assert!(token.encode().len() < 100, "{token:?}");
    assert!(world.refusal(C, &token)?.is_some());
    world.network.mend(&routes);

    // Later edits do not make it need its edge.
    world.save(A, vec![note(400)])?;
    world.run_for(5000)?;
    let routes = world.isolate(A);
    assert_eq!(world.refusal(C, &token)?, None);
    // With one in between, any other edge that had the token's edits can vouch for it.
    world.token_of_a_commit(C, abandoned.remove(0))?;
    world.kill(C);
    world.run_for(10_000)?;
    assert_eq!(world.refusal(C, &token)?, None);
    world.network.mend(&routes);
    assert_eq!(world.refusal(C, &token)?, None);
    Ok(())
}

#[test]
#[should_panic(expected = "refuses a token whose edits it has")]
fn known_issue_a_token_with_a_digest_is_refused_once_its_holders_have_restarted() {
    let (mut world, mut abandoned) = (settled(3).unwrap(), Vec::new());
    for id in 0..400 {
        abandoned.push(world.prepare(A, vec![note(-1 - id)]).unwrap());
        world.save(A, vec![note(id)]).unwrap();
    }
    let token = world.token_of_a_commit(A, abandoned.remove(0)).unwrap();
    world.run_for(5000).unwrap();
    world.isolate(A);
    world.token_of_a_commit(C, abandoned.remove(0)).unwrap();
    assert_eq!(world.refusal(C, &token).unwrap(), None);
    [B, C].into_iter().for_each(|edge| world.kill(edge));
    world.run_for(10_000).unwrap();
    assert_eq!(world.refusal(C, &token).unwrap(), None, "C refuses a token whose edits it has");
}

#[test]
fn the_token_of_a_wide_write_is_honoured_only_with_all_its_keys() -> Result<()> {
    let mut world = settled(6)?;
    world.save(A, vec![add(99)])?;
    let stamp = world.prepare(A, (0..100).map(add).collect())?;
    let routes = world.cut_off(&[A, B, C]);
    let token = world.token_of_a_commit(D, stamp)?;
    assert!(token.encode().len() < 200, "{token:?}");
    for is_healed in [false, true] {
        for edge in [D, EdgeId(4), A] {
            let is_honoured = world.refusal(edge, &token)?.is_none();
            let count = world.core(edge).replica().level(relation("impressions"), &199.into()).up;
            assert!(if is_honoured { count == 2 } else { !is_healed }, "{count} at edge {edge}");
        }
        world.network.mend(&routes);
        world.run_for(3000)?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "gaps are left")]
fn known_issue_each_abandoned_edit_leaves_a_gap() {
    let mut world = settled(3).unwrap();
    for _ in 0..200 {
        world.prepare(A, vec![note(0)]).unwrap();
        world.save(A, vec![note(0)]).unwrap();
    }
    world.run_for(60_000).unwrap();
    let gaps = world.core(A).replica().catalog().seen().runs().len();
    assert!(gaps < 100, "{gaps} gaps are left of edits to one row");
}

#[test]
#[should_panic(expected = "gaps are left of adds")]
fn known_issue_each_abandoned_add_leaves_a_gap() {
    let mut world = settled(3).unwrap();
    for _ in 0..100 {
        let [_abandoned, stamp] = [(); 2].map(|()| world.prepare(A, vec![add(0)]).unwrap());
        world.token_of_a_commit(A, stamp).unwrap();
    }
    world.run_for(60_000).unwrap();
    let gaps = world.status(A).ledgers[0].gaps;
    assert!(gaps < 50, "{gaps} gaps are left of adds that were never committed");
}

#[test]
fn prepared_adds_share_a_mark_and_only_an_abandoned_one_leaves_a_gap() -> Result<()> {
    let mut world = settled(3)?;
    let writers = world.status(A).ledgers[0].writers;
    let mut abandoned = None;
    for number in 0..200 {
        let stamp = world.prepare(A, vec![add(0)])?;
        match number {
            50 => abandoned = Some(stamp),
            _ => drop(world.token_of_a_commit(A, stamp)?),
        }
    }
    for gaps in [1, 0] {
        world.run_for(10_000)?;
        let ledger = world.status(A).ledgers.remove(0);
        assert_eq!((ledger.writers, ledger.gaps), (writers + 1 + gaps, gaps));
        abandoned.take().map(|stamp| world.token_of_a_commit(B, stamp)).transpose()?;
    }
    Ok(())
}

#[test]
fn a_token_for_many_counts_outlives_any_number_of_power_cuts() -> Result<()> {
    let mut world = settled(3)?;
    world.save(A, vec![add(0)])?;
    let (token, backup) = (world.token_of_a_read(A)?, world.node(A).disk.backup());
    // An edge whose totals are still the token's very own honours it in any case.
    world.save(A, vec![add(1)])?;
    let lost = world.token_of_a_read(A)?;
    world.replace_disk(A, backup);
    world.run_for(5000)?;
    world.save(A, vec![add(2)])?;
    for cuts in 0..40 {
        world.inject(Fault::PowerLoss, A, 0, 100)?;
        world.run_for(5000)?;
        for edge in [A, B] {
            assert_eq!(world.refusal(edge, &token)?, None, "at edge {edge}, after cut {cuts}");
            assert_eq!(world.refusal(edge, &lost)?, Some(Refusal::IssuerReplaced(A)));
        }
    }
    Ok(())
}
