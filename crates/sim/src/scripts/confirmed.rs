//! A write that is called safe keeps its effect, whichever one disk is then lost.

use driftwood_protocol::Stamp;

use super::*;

const KEY: i64 = 1;
const D: EdgeId = EdgeId(3);

fn operator() -> Caller {
    Caller::new("me", "operator")
}

fn insert(value: i64) -> Edit {
    Edit::Insert { table: relation("contracts"), row: Row::new([KEY.into(), (value > 0).into()]) }
}

fn update(value: i64) -> Edit {
    let columns = vec![(1, (value > 0).into())];
    Edit::Update { table: relation("contracts"), key: KEY.into(), columns }
}

fn delete() -> Edit {
    Edit::Delete { table: relation("contracts"), key: KEY.into() }
}

impl World {
    fn durability(&mut self, edge: EdgeId, request: Request) -> Result<Durability> {
        match self.ask(edge, request)?? {
            Response::Written(durability, _) => Ok(durability),
            other => bail!("a write was answered with {other:?}"),
        }
    }

    fn edit_contract(&mut self, edge: EdgeId, edit: Edit) -> Result<Durability> {
        let writes = vec![Write::Table(edit)];
        self.durability(edge, Request::Write(operator(), writes, Durability::Safe))
    }

    fn prepare_edit(&mut self, edge: EdgeId, edit: Edit) -> Result<Stamp> {
        match self.ask(edge, Request::Prepare(operator(), vec![Write::Table(edit)]))?? {
            Response::Prepared(stamp) => Ok(stamp),
            other => bail!("a write was prepared as {other:?}"),
        }
    }

    /// The contract's `active` column at `edge`, if it has the row.
    fn contract_at(&mut self, edge: EdgeId) -> Option<Value> {
        let replica = self.node(edge).process.as_ref().expect("it runs").edge.replica();
        replica.read(relation("contracts")).iter().next().map(|row| row[1].clone())
    }
}

/// Every chain of up to two edits at a cut-off edge, and then a stamp that is committed elsewhere.
#[test]
fn a_stamp_that_is_called_safe_outlives_the_unsafe_edits_of_the_edge_that_prepared_it() -> Result<()>
{
    let unsafe_edits = [insert(1), update(1), delete()];
    let pairs = unsafe_edits.iter().flat_map(|a| unsafe_edits.iter().map(move |b| vec![a, b]));
    let chains = Vec::from_iter(pairs.chain(unsafe_edits.iter().map(|edit| vec![edit])));
    let stamped = [(delete(), None), (insert(0), Some(false)), (update(0), Some(false))];
    let cases = chains.iter().flat_map(|chain| stamped.iter().map(move |last| (chain, last)));
    Vec::from_iter(cases).into_par_iter().try_for_each(|(chain, (last, expected))| {
        let edits = Vec::from_iter(chain.iter().copied().chain([last]));
        if edits.windows(2).any(|it| matches!(it, [Edit::Delete { .. }, Edit::Update { .. }])) {
            return Ok(());
        }
        let mut world = settled(3)?;
        assert_eq!(world.edit_contract(C, insert(1))?, Durability::Safe);
        let routes = world.isolate(A);
        for &edit in chain {
            assert_eq!(world.edit_contract(A, edit.clone())?, Durability::Saved);
        }
        let stamp = world.prepare_edit(A, last.clone())?;
        let told = world.durability(B, Request::Commit(stamp, Durability::Safe))?;
        let updates_a_lone_row = matches!(last, Edit::Update { .. })
            && chain.iter().any(|edit| matches!(edit, Edit::Insert { .. }));
        assert_eq!(told == Durability::Saved, updates_a_lone_row, "{edits:?}");

        world.wipe(A);
        world.network.mend(&routes);
        world.run_for(10_000)?;
        for edge in [A, B, C].into_iter().filter(|_| told == Durability::Safe) {
            assert_eq!(world.contract_at(edge), expected.map(Value::from), "{edits:?}");
        }
        // A later delete must find no older row under the one that it removes.
        assert_eq!(world.edit_contract(C, delete())?, Durability::Safe);
        assert_eq!(world.contract_at(B), None);
        Ok(())
    })
}

/// Four edges that all have the contract. A and B then make `chain` safe, apart from C and D.
fn split_after(chain: &[Edit]) -> Result<(World, Vec<Route>)> {
    let mut world = settled(4)?;
    assert_eq!(world.edit_contract(C, insert(1))?, Durability::Safe);
    world.run_for(3000)?;
    let across = |near| [(near, C), (C, near), (near, D), (D, near)];
    let routes = [A, B].map(across).concat();
    world.network.cut(&routes);
    world.run_for(15_000)?;
    for (edit, edge) in chain.iter().zip([B, A].into_iter().cycle()) {
        assert_eq!(world.edit_contract(edge, edit.clone())?, Durability::Safe);
    }
    Ok((world, routes))
}

#[test]
fn a_stamp_holds_at_an_edge_that_lacks_the_safe_edits_before_it() -> Result<()> {
    let chains = [
        vec![insert(1)],
        vec![delete()],
        vec![insert(1), delete()],
        vec![delete(), insert(1), insert(1), update(1)],
    ];
    chains.par_iter().try_for_each(|chain| {
        for (last, expected) in [(delete(), None), (insert(0), Some(false.into()))] {
            let (mut world, routes) = split_after(chain)?;
            let commit = Request::Commit(world.prepare_edit(A, last)?, Durability::Safe);
            assert_eq!(world.durability(C, commit)?, Durability::Safe, "{chain:?}");
            assert_eq!(
                [C, D].map(|edge| world.contract_at(edge)),
                [0; 2].map(|_| expected.clone())
            );

            [A, B].into_iter().for_each(|edge| world.wipe(edge));
            world.network.mend(&routes);
            world.run_for(20_000)?;
            for edge in [A, B, C, D] {
                assert_eq!(world.contract_at(edge), expected, "{chain:?}");
            }
        }
        Ok(())
    })
}

#[test]
fn a_delete_waits_for_the_removals_that_it_is_too_small_to_repeat() -> Result<()> {
    let (mut world, routes) = split_after(&vec![insert(1); 20])?;
    let commit = Request::Commit(world.prepare_edit(A, delete())?, Durability::Safe);
    assert_eq!(world.durability(C, commit.clone())?, Durability::Saved);
    world.network.mend(&routes);
    world.run_for(15_000)?;
    assert_eq!(world.durability(C, commit)?, Durability::Safe);
    assert_eq!(world.contract_at(C), None);
    Ok(())
}

/// One edge inserts the row, and prepares `second`, which is committed at another. That one prepares
/// a third edit, which is committed at D. D then hears of the first, and never of the second.
fn an_old_row_stays_away(second: &[Edit], all_have_a_row: bool) -> Result<()> {
    // Which of two inserts shows depends on their authors, so each has a turn.
    for (first, next) in [(B, C), (C, B)] {
        for (last, expected) in [(insert(0), Some(false.into())), (delete(), None)] {
            let mut world = settled(4)?;
            if all_have_a_row {
                world.edit_contract(A, insert(1))?;
                world.run_for(3000)?;
            }
            let pairs = [(A, B), (A, C), (A, D), (B, C), (B, D), (C, D)];
            world.network.cut(&pairs.map(|(a, b)| [(a, b), (b, a)]).concat());
            world.edit_contract(first, insert(1))?;
            let writes = Vec::from_iter(second.iter().cloned().map(Write::Table));
            let Response::Prepared(stamp) =
                world.ask(first, Request::Prepare(operator(), writes))??
            else {
                bail!("it was not prepared")
            };
            world.durability(next, Request::Commit(stamp, Durability::Saved))?;
            let stamp = world.prepare_edit(next, last)?;
            world.durability(D, Request::Commit(stamp, Durability::Saved))?;
            assert_eq!(world.contract_at(D), expected);

            world.network.mend(&[(first, D), (D, first)]);
            world.run_for(15_000)?;
            assert_eq!(world.contract_at(first), world.contract_at(D), "they have not met");
            assert_eq!(world.contract_at(D), expected, "an older row is back");
        }
    }
    Ok(())
}

#[test]
fn a_stamp_removes_a_row_that_its_edge_knows_only_as_removed() -> Result<()> {
    an_old_row_stays_away(&[insert(1)], false)?;
    an_old_row_stays_away(&[delete()], true)
}

#[test]
fn a_stamp_removes_a_row_that_a_write_of_several_rows_or_a_delete_of_none_has_removed() -> Result<()>
{
    let other = Edit::Delete { table: relation("contracts"), key: (KEY + 1).into() };
    an_old_row_stays_away(&[insert(1), other], false)?;
    an_old_row_stays_away(&[delete()], false)
}

#[test]
fn a_stamp_does_not_repeat_the_removal_of_another_key() -> Result<()> {
    let table = relation("contracts");
    let other = Edit::Insert { table, row: Row::new([(KEY + 1).into(), true.into()]) };
    for removal in [other.clone(), Edit::Delete { table, key: (KEY + 1).into() }] {
        let mut world = settled(3)?;
        [B, C].into_iter().for_each(|edge| _ = world.isolate(edge));
        world.edit_contract(A, other.clone())?;
        let writes = vec![Write::Table(insert(1)), Write::Table(removal)];
        let Response::Prepared(stamp) = world.ask(A, Request::Prepare(operator(), writes))?? else {
            bail!("it was not prepared")
        };
        world.durability(B, Request::Commit(stamp, Durability::Saved))?;
        let stamp = world.prepare_edit(B, delete())?;
        world.durability(A, Request::Commit(stamp, Durability::Saved))?;
        // A lacks the write of two rows, so it must show no part of it.
        assert_eq!(world.contract_at(A), Some(true.into()));
    }
    Ok(())
}

#[test]
fn an_update_of_a_row_that_one_edge_has_is_safe_once_the_row_is() -> Result<()> {
    let mut world = settled(3)?;
    let routes = world.isolate(A);
    world.edit_contract(A, insert(1))?;
    let commit = Request::Commit(world.prepare_edit(A, update(0))?, Durability::Safe);
    assert_eq!(world.durability(B, commit.clone())?, Durability::Saved);
    world.network.mend(&routes);
    world.run_for(5000)?;
    assert_eq!(world.durability(B, commit)?, Durability::Safe);
    assert_eq!(world.contract_at(B), Some(false.into()));
    Ok(())
}

#[test]
fn an_edge_that_fetches_a_delete_first_fetches_the_insert_that_it_removes() -> Result<()> {
    let mut world = settled(3)?;
    world.edit_contract(A, insert(1))?;
    // B misses the news of the second insert, and hears of the delete before any digest differs.
    world.network.cut(&[(C, B)]);
    world.hold((A, B));
    let write = |edit| Request::Write(operator(), vec![Write::Table(edit)], Durability::Safe);
    world.call_and_wait(A, write(insert(0)))?.context("no answer")??;
    world.stop_holding((A, B));
    world.call_and_wait(A, write(delete()))?.context("no answer")??;
    world.run_for(200)?;
    assert_eq!(world.contract_at(B), None);
    Ok(())
}

#[test]
fn an_edge_that_fetches_a_delete_first_fetches_the_removals_that_it_does_not_repeat() -> Result<()>
{
    let mut world = settled(3)?;
    world.edit_contract(A, insert(1))?;
    // B misses more inserts than a delete repeats removals, so the delete does not name B's row.
    world.network.cut(&[(C, B)]);
    world.hold((A, B));
    let write = |edit| Request::Write(operator(), vec![Write::Table(edit)], Durability::Saved);
    for _ in 0..20 {
        world.call_and_wait(A, write(insert(0)))?.context("no answer")??;
    }
    world.run_for(50)?;
    world.stop_holding((A, B));
    assert_eq!(world.contract_at(B), Some(true.into()));
    world.call_and_wait(A, write(delete()))?.context("no answer")??;
    world.run_for(200)?;
    assert_eq!(world.contract_at(B), None);
    // A digest would have brought the inserts too, only later.
    assert!(world.status(B).events.contains_key("edits_asked_for_in_order"));
    Ok(())
}

#[test]
fn an_add_is_not_lost_with_an_earlier_one_of_its_edge() -> Result<()> {
    let mut world = settled(6)?;
    let [d, e, f] = [3, 4, 5].map(EdgeId);
    let add = |world: &mut World, edge, amount| {
        let (write, _) = world.tally_write((relation("impressions"), KEY, TallyOp::Add(amount)));
        world.durability(edge, Request::Write(operator(), vec![write], Durability::Safe))
    };
    // A's mates are out of reach, and each add has its second copy on another stand-in.
    let both_ways = |pairs: &[Route]| pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).collect();
    let apart = [A, d, e, f].into_iter().flat_map(|edge| [(edge, B), (edge, C)]);
    let apart: Vec<Route> = both_ways(&Vec::from_iter(apart.chain([(A, f)])));
    let (from_d, from_e): (Vec<Route>, Vec<Route>) = (both_ways(&[(A, d)]), both_ways(&[(A, e)]));
    world.network.cut(&[apart.clone(), from_e.clone()].concat());
    world.run_for(6000)?;
    assert_eq!(add(&mut world, A, 1)?, Durability::Safe);
    world.network.cut(&from_d);
    world.wipe(d);
    // E carries what it is given, but cannot hand it on yet.
    world.network.mend(&from_e);
    world.run_for(15_000)?;
    assert_eq!(add(&mut world, A, 10)?, Durability::Safe);

    world.wipe(A);
    world.network.mend(&[apart, from_d].concat());
    world.run_for(20_000)?;
    // A had reported its total of 11, which would pass for the add. E was given both for that.
    assert_eq!(world.status(B).ledgers[0].uncounted, 0);
    assert_eq!(add(&mut world, B, 100)?, Durability::Safe);
    assert_eq!(world.read_edge(B)?.levels[&(relation("impressions"), KEY)].up, 111);
    Ok(())
}

#[test]
fn adds_that_cannot_fold_take_one_writer() -> Result<()> {
    let mut world = settled(6)?;
    let routes = [world.isolate(B), world.isolate(C)].concat();
    world.run_for(5000)?;
    let add = |world: &mut World, wanted| {
        let (write, _) = world.tally_write((relation("impressions"), KEY, TallyOp::Add(1)));
        Request::Write(operator(), vec![write], wanted)
    };
    let (script, _answers) = std::sync::mpsc::channel();
    for _ in 0..10 {
        for _ in 0..300 {
            let request = add(&mut world, Durability::Saved);
            world.call(A, request, Call::Operator(Job::Script(script.clone())));
        }
        world.run_for(1000)?;
    }
    world.run_for(20_000)?;
    // This one follows an earlier batch of its writer, and counts even if that is lost.
    let request = add(&mut world, Durability::Safe);
    assert_eq!(world.durability(A, request)?, Durability::Safe);
    world.network.mend(&routes);
    world.run_for(20_000)?;
    let request = add(&mut world, Durability::Safe);
    assert_eq!(world.durability(A, request)?, Durability::Safe);
    assert_eq!(world.read_edge(B)?.levels[&(relation("impressions"), KEY)].up, 3002);
    assert_eq!(world.status(B).ledgers[0].writers, 1);
    Ok(())
}

#[test]
fn an_edit_is_not_safe_while_an_earlier_one_of_its_edge_has_no_second_copy() -> Result<()> {
    let mut world = settled(3)?;
    // A peer fetches an edit only with those before it. So the second is a stamp, which B is given too.
    let second = vec![world.insert_tracer().0];
    let Response::Prepared(second) = world.ask(A, Request::Prepare(operator(), second))?? else {
        bail!("it was not prepared")
    };
    let routes = world.isolate(A);
    let first = world.insert_tracer();
    world.write_at(A, first, false);
    world.run_for(50)?;
    // A hears that B has the second, and B hears nothing.
    world.network.mend(&routes);
    world.network.cut(&[(A, B), (A, C)]);
    let commit = Request::Commit(second, Durability::Safe);
    let (script, answer) = std::sync::mpsc::channel();
    world.call(A, commit.clone(), Call::Operator(Job::Script(script)));
    world.durability(B, commit)?;
    let copied = world.read_edge(B)?;
    assert!(copied.has_tracer(1) && !copied.has_tracer(2), "the script has gone astray");
    assert!(matches!(answer.try_recv()?, Some(Ok(Response::Written(Durability::Saved, _)))));
    Ok(())
}

/// B commits a stamp and is wiped, and what it said is still on its way. A connection from B's
/// old run can deliver after one from its new run has.
#[test]
fn the_word_of_a_disk_that_is_known_to_be_lost_makes_nothing_safe() -> Result<()> {
    // In the second case, A has never heard the run that speaks late.
    for restarts_first in [false, true] {
        let mut world = settled(3)?;
        let commit = Request::Commit(world.prepare_edit(A, insert(1))?, Durability::Safe);
        world.network.cut(&[(B, C)]);
        world.hold((B, A));
        if restarts_first {
            world.inject(Fault::Kill, B, 0, 100)?;
            world.run_for(200)?;
        }
        assert_eq!(world.durability(B, commit.clone())?, Durability::Saved);
        let late = world.stop_holding((B, A));
        world.wipe(B);
        world.network.mend(&[(B, C)]);
        world.run_for(10_000)?;
        assert!(!world.status(B).catching_up && world.contract_at(B).is_none());

        // B has recovered in full, so the cluster must be able to lose another disk.
        let routes = world.isolate(A);
        for (delay_ms, message) in (100..).zip(late) {
            world.after(delay_ms, Event::Message((B, A), message));
        }
        assert_eq!(world.durability(A, commit.clone())?, Durability::Saved);
        assert!(world.status(A).events.contains_key("messages_of_unproven_runs"));
        world.network.mend(&routes);
        world.run_for(3000)?;
        assert_eq!(world.durability(A, commit)?, Durability::Safe);
    }
    Ok(())
}
