//! An edge shows the adds that it has saved over HTTP, whether or not it reaches a keeper.

use super::{
    changes::{finish, more, unhealed},
    *,
};

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);
const F: EdgeId = EdgeId(5);

impl World {
    fn shown(&self, edge: EdgeId) -> Result<u64> {
        self.read_level(edge, "impressions")
    }

    fn times(&mut self, edge: EdgeId, event: &str) -> u64 {
        self.status(edge).events.get(event).copied().unwrap_or(0)
    }
}

#[test]
fn a_stamp_of_a_busy_key_shows_at_a_cut_off_edge_and_its_prior_counts_nothing_unsafe() -> Result<()>
{
    let mut world = settled(6)?;
    world.write_over_http(A, "impressions", TallyOp::Add(5000))?;
    world.run_for(3000)?;
    let routes = [world.isolate(A), world.isolate(F)].concat();
    world.write_over_http(A, "impressions", TallyOp::Add(1))?;
    let stamp = world.prepare_add(A, 1000)?;
    assert_eq!(world.commit(F, &stamp)?, Told::Saved);
    assert_eq!(world.shown(F)?, 6000);
    world.wipe(A);
    world.network.mend(&routes);
    world.run_for(20_000)?;
    assert_eq!((world.shown(A)?, world.shown(F)?), (6000, 6000));
    world.heal_and_judge().map(drop)
}

#[test]
fn stamps_with_different_priors_add_up_and_show_once_across_restarts() -> Result<()> {
    let mut world = settled(6)?;
    let mut stamps = Vec::new();
    for _ in 0..3 {
        world.write_over_http(A, "impressions", TallyOp::Add(1))?;
        stamps.push(world.prepare_add(A, 10)?);
    }
    let routes = world.isolate(D);
    for (at, count) in [(1, 12), (2, 22), (0, 31), (1, 31)] {
        assert_eq!(world.commit(D, &stamps[at])?, Told::Saved);
        world.kill(D);
        world.run_for(1000)?;
        assert_eq!(world.shown(D)?, count);
    }
    // What its own ledger counts comes on top.
    world.write_over_http(D, "impressions", TallyOp::Add(100))?;
    assert_eq!(world.shown(D)?, 131);
    world.network.mend(&routes);
    world.run_for(15_000)?;
    assert_eq!((world.shown(D)?, world.times(D, "overlays_merged")), (133, 0));
    world.heal_and_judge().map(drop)
}

#[test]
fn a_keeper_that_has_heard_a_total_without_its_batches_shows_its_own_adds_on_top() -> Result<()> {
    let mut world = settled(6)?;
    let routes = world.isolate(C);
    world.write_over_http(A, "impressions", TallyOp::Add(100))?;
    world.run_for(3000)?;
    world.network.drops_batches = true;
    world.network.mend(&routes);
    world.run_for(10_000)?;
    let routes = world.isolate(C);
    let counted = world.status(C).ledgers[0].writers;
    assert_eq!((world.shown(C)?, counted), (100, 0), "the script has gone astray");
    world.write_over_http(C, "impressions", TallyOp::Add(5))?;
    assert_eq!(world.shown(C)?, 105);
    for count in [106, 107] {
        let stamp = world.prepare_add(C, 1)?;
        world.commit(C, &stamp)?;
        assert_eq!(world.shown(C)?, count);
    }
    world.network.drops_batches = false;
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn an_edge_with_no_ledger_shows_each_of_its_adds() -> Result<()> {
    let mut world = unhealed(3)?;
    // No newcomer is given a ledger until both run.
    let absent = Vec::from_iter([A, B, C, D].into_iter().flat_map(|it| [(it, E), (E, it)]));
    world.network.cut(&absent);
    world.appoint_beside(A, more("new", 2));
    world.run_for(20_000)?;
    assert!(world.status(D).ledgers.is_empty(), "the script has gone astray");
    world.write_over_http(D, "impressions", TallyOp::Add(100))?;
    assert_eq!((world.shown(D)?, world.times(D, "adds_overlaid")), (100, 0));
    let routes = world.isolate(D);
    for count in [101, 102] {
        world.write_over_http(D, "impressions", TallyOp::Add(1))?;
        world.kill(D);
        world.run_for(1000)?;
        assert_eq!(world.shown(D)?, count);
    }
    let stamp = world.prepare_add(D, 1)?;
    world.commit(D, &stamp)?;
    assert_eq!(world.shown(D)?, 103);
    world.network.mend(&[routes, absent].concat());
    finish(world).map(drop)
}

#[test]
fn an_edge_shows_a_safe_stamp_again_after_losing_its_disk_though_no_keeper_has_it() -> Result<()> {
    let mut world = settled(6)?;
    world.write_over_http(A, "impressions", TallyOp::Add(100))?;
    let stamp = world.prepare_add(A, 10)?;
    let routes = world.cut_off(&[A, B, C]);
    world.run_for(15_000)?;
    assert_eq!(world.commit(D, &stamp)?, Told::Safe);
    world.wipe(D);
    world.run_for(15_000)?;
    assert_eq!((world.status(D).catching_up, world.shown(D)?), (false, 110));
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_phone_is_sent_a_safe_delete_from_a_set_though_no_keeper_has_it() -> Result<()> {
    let mut world = settled(6)?;
    world.write_over_http(A, "liked", TallyOp::Insert)?;
    let stamp = world.prepare_op(A, "liked", TallyOp::Remove)?;
    let routes = world.cut_off(&[A, B, C]);
    world.run_for(20_000)?;
    assert_eq!(world.sent_level(D, "liked")?, 1);
    assert_eq!(world.commit(D, &stamp)?, Told::Safe);
    assert_eq!((world.read_level(D, "liked")?, world.sent_level(D, "liked")?), (2, 2));
    world.wipe(D);
    world.run_for(20_000)?;
    assert_eq!(world.send_level(D, "liked")?.0, 2);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_safe_delete_from_a_set_reaches_its_whole_side_in_five_seconds() -> Result<()> {
    for edges in [9, 30] {
        let mut world = settled(edges)?;
        world.write_over_http(A, "liked", TallyOp::Insert)?;
        let stamp = world.prepare_op(A, "liked", TallyOp::Remove)?;
        let (routes, last) = (world.cut_off(&[A, B, C]), EdgeId(edges - 1));
        let away = world.isolate(last);
        world.run_for(20_000)?;
        let due_at = world.now + 5000;
        assert_eq!(world.commit(D, &stamp)?, Told::Safe);
        world.run_for(due_at - world.now)?;
        for edge in (D.0..last.0).map(EdgeId) {
            assert_eq!(world.read_level(edge, "liked")?, 2, "at edge {edge}");
        }
        world.run_for(10_000)?;
        world.network.mend(&away);
        world.run_for(5000)?;
        assert_eq!(world.send_level(last, "liked")?.0, 2);
        world.network.mend(&routes);
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_phone_is_sent_only_the_safe_level_of_a_set_that_no_keeper_has() -> Result<()> {
    let mut world = settled(6)?;
    let insert = world.prepare_op(A, "liked", TallyOp::Insert)?;
    assert_eq!(world.read_level(D, "liked")?, 0);
    let across = world.cut_off(&[A, B, C]);
    world.run_for(20_000)?;
    world.commit(A, &insert)?;
    let delete = world.prepare_op(A, "liked", TallyOp::Remove)?;
    assert_eq!(world.commit(D, &insert)?, Told::Safe);
    let beside = [(D, E), (E, D), (D, F), (F, D)];
    world.network.cut(&beside);
    assert_eq!(world.commit(D, &delete)?, Told::Saved);
    assert_eq!((world.read_level(D, "liked")?, world.send_level(D, "liked")?.0), (2, 1));
    world.kill(D);
    world.run_for(20_000)?;
    assert_eq!((world.read_level(D, "liked")?, world.send_level(D, "liked")?.0), (2, 1));
    // The delete becomes safe with no client waiting for it.
    world.network.mend(&beside);
    world.run_for(20_000)?;
    assert_eq!(world.sent_level(D, "liked")?, 2);
    world.network.mend(&across);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_token_for_many_counts_brings_what_only_its_edge_shows() -> Result<()> {
    let mut world = settled(6)?;
    let stamp = world.prepare_add(A, 10)?;
    let routes = world.cut_off(&[A, B, C]);
    world.run_for(5000)?;
    world.commit(D, &stamp)?;
    let token = world.token_of_a_read(D)?;
    for edge in [E, F] {
        assert_eq!((world.refusal(edge, &token)?, world.shown(edge)?), (None, 10));
    }
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn edges_agree_on_a_stamp_whose_prior_has_lost_every_copy() -> Result<()> {
    let mut world = settled(6)?;
    world.write_over_http(A, "impressions", TallyOp::Add(1))?;
    let routes = world.cut_off(&[A, B, C]);
    world.write_over_http(A, "impressions", TallyOp::Add(100))?;
    let stamp = world.prepare_add(A, 10)?;
    world.commit(D, &stamp)?;
    [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(8000)?;
    let charter = world.seal(LedgerId(0))?;
    world.succeed(LedgerId(0), charter)?;
    world.run_for(40_000)?;
    for edge in [A, B, C, D, E, F] {
        assert_eq!(world.shown(edge)?, 111);
    }
    assert_eq!(world.sent_level(F, "impressions")?, 111);
    Ok(())
}

#[test]
fn a_stamp_from_before_a_restore_does_not_bring_back_its_prior() -> Result<()> {
    let mut world = settled(6)?;
    let mut snapshots = [A, D].map(|edge| world.node(edge).disk.backup());
    world.write_over_http(A, "impressions", TallyOp::Add(1000))?;
    let stamp = world.prepare_add(A, 1)?;
    for edge in world.layout.edges() {
        world.kill(edge);
        world.restore_edge(edge, &mut snapshots)?;
    }
    world.run_for(8000)?;
    let routes = world.isolate(D);
    world.commit(D, &stamp)?;
    assert_eq!(world.shown(D)?, 1);
    world.network.mend(&routes);
    world.run_for(20_000)?;
    assert_eq!((world.shown(A)?, world.shown(D)?), (1, 1));
    Ok(())
}

/// D has heard of the stamp, and not of a greater add that its prior counts.
#[test]
fn a_stamp_that_is_committed_again_is_not_put_on_top_of_a_total_that_has_it() -> Result<()> {
    let (mut world, near, far) = (settled(9)?, EdgeId(3), EdgeId(6));
    let across = (3..6).flat_map(|near| (6..9).map(move |far| (EdgeId(far), EdgeId(near))));
    world.network.cut(&Vec::from_iter(across));
    let add = |world: &mut World, amount| {
        vec![world.tally_write((relation("impressions"), 0, TallyOp::Add(amount))).0]
    };
    let (greater, stamped) = (add(&mut world, 100), add(&mut world, 1));
    world.save(far, greater)?;
    while world.read_level(A, "impressions")? == 0 {
        world.run_for(10)?;
    }
    let prepared = world.request(A, Request::Prepare(super::slow::operator(), stamped))?;
    let Response::Prepared(stamp) = prepared else { bail!("{prepared:?}") };
    world.request(A, Request::Commit(stamp.clone(), Durability::Safe))?;
    while world.read_level(near, "impressions")? == 0 {
        world.run_for(10)?;
    }
    assert_eq!(world.read_level(near, "impressions")?, 1, "the script has gone astray");
    world.request(near, Request::Commit(stamp, Durability::Safe))?;
    let count = world.read_level(near, "impressions")?;
    assert!([1, 101].contains(&count), "{count}");
    Ok(())
}
