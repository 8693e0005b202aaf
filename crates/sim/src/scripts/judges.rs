//! That the judges refuse what breaks a promise, and pass the sound histories that look like it.

use super::*;

const D: EdgeId = EdgeId(3);

#[track_caller]
fn assert_refused<T>(verdict: Result<T>, reason: &str) {
    let why = format!("{:#}", verdict.err().expect("the judge has passed it"));
    assert!(why.contains(reason), "{why}");
}

#[test]
fn a_lost_maximum_that_no_edge_shows_excuses_no_destroyed_ledger() -> Result<()> {
    let mut world = with_an_unfounded_ledger_wiped("best", TallyOp::Offer(7), with_carriers)?;
    let unseen = world.record.allow(relation("best"), 1, TallyOp::Offer(9));
    world.record.claims[0].effect = unseen.context("it is known")?;
    assert_refused(world.heal_and_judge(), "destroyed: true");
    Ok(())
}

/// A count of 1 has outlived the three disks of its add.
fn under_a_lost_total(mix: Mix) -> Result<World> {
    let mut world = World::new(1, mix);
    world.run_for(8000)?;
    let keepers = world.layout.keepers(LedgerId(0)).to_vec();
    let routes = world.isolate(keepers[2]);
    let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
    world.write_at(keepers[0], write, false);
    world.run_for(5000)?;
    world.record.claims[0].spread.holders.clone().into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(15_000).map(|()| world)
}

#[test]
fn only_its_own_ledger_reports_a_total_that_has_outlived_its_writes() -> Result<()> {
    let mut world = under_a_lost_total(Mix::quiet(6))?;
    let judge = |world: &World| {
        let edges = Vec::from_iter(world.layout.edges().map(|it| world.core(it)));
        world.judge_totals(&edges, &world.read_edge(A)?)
    };
    judge(&world)?;
    let stamp = world.record.claims[0].stamp().context("it was stored")?;
    world.record.claims[0].name = Some(Name::Update(UpdateStamp { ledger: LedgerId(1), ..stamp }));
    assert_refused(judge(&world), "no status of {LedgerId(1)} says so");
    Ok(())
}

#[test]
fn the_time_to_agree_runs_while_the_cluster_repairs_itself() -> Result<()> {
    let mut world = World::new(1, Mix { replace_after_s: Some(5), ..Mix::quiet(6) });
    world.install_phones()?;
    world.run_for(5000)?;
    world.isolate(C);
    world.add_at(A)?;
    assert_refused(world.heal_and_judge(), "30 s after healing");
    Ok(())
}

#[test]
fn a_full_edge_must_notice_a_mate_that_is_ahead_and_also_shows_adds_of_its_own() -> Result<()> {
    let mut world = settled(6)?;
    let stamp = world.prepare_add(D, 30)?;
    let routes = world.cut_off(&[A, B]);
    world.run_for(8000)?;
    world.inject(Fault::FullDisk, B, 0, 60_000)?;
    world.add_at(B)?;
    world.run_for(1000)?;
    world.commit(A, &stamp)?;
    assert_eq!(world.paths.get("full_disks_found_behind"), None, "only A's readers see the stamp");
    world.network.mend(&Vec::from_iter(routes.into_iter().filter(|it| it.0 == C || it.1 == C)));
    world.network.cut(&[(B, C), (C, B)]);
    world.add_at(A)?;
    world.run_for(8000)?;
    assert!(world.paths.contains_key("full_disks_found_behind"));
    Ok(())
}

/// B's only mate is replaced by a machine that B never hears, and which has an add of its own.
fn beside_a_replaced_mate() -> Result<World> {
    let mut world = settled(2)?;
    while world.ghost.is_none() {
        world.run_for(5000)?;
        world.replace_machine(A)?;
    }
    world.hold((A, B));
    world.run_for(300)?;
    world.add_at(A)?;
    world.run_for(100)?;
    world.inject(Fault::Pause, A, 0, 20_000)?;
    world.stop_holding((A, B));
    Ok(world)
}

/// Seed 97501417 of `--changes --upgrades`.
#[test]
fn an_edge_may_catch_up_from_a_replaced_machine_only_if_it_cannot_have_forgotten_that() -> Result<()>
{
    let mut world = beside_a_replaced_mate()?;
    let debt = world.debt();
    world.check_edge(B)?;
    world.check_caught_up(B, &debt, false)?;
    world.node(B).losses += 1;
    assert_refused(world.check_caught_up(B, &debt, false), "it has no edge's state");
    Ok(())
}

/// Seed 97512311 of `--seals --slow-links`.
#[test]
fn a_count_may_lack_adds_that_a_reported_total_hides_and_that_are_only_saved() -> Result<()> {
    // It has no second ledger for new adds to go to.
    let mut world = under_a_lost_total(Mix { has_guests: true, ..Mix::quiet(5) })?;
    world.count_exactly_at(&[A, B, C])?;
    assert_eq!(world.read_level(A, "impressions")?, 3, "the script has gone astray");
    Ok(())
}

/// Seed 510000066 of `--changes`.
#[test]
fn a_stamp_may_bring_the_total_of_a_cluster_of_two_to_an_edge_that_has_left_it() -> Result<()> {
    let mut world = settled(3)?;
    world.isolate(C);
    world.impose(world.layout.without(C)?, &[A, B])?;
    world.run_for(8000)?;
    let first = world.prepare_add(A, 1)?;
    world.commit(A, &first)?;
    let second = world.prepare_add(A, 10)?;
    world.note_stamp(A, &[1]);
    world.commit(C, &second)?;
    assert_eq!(world.read_level(C, "impressions")?, 11);
    Ok(())
}
