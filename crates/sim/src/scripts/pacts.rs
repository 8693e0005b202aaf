//! Two keepers that fold without the third.

use super::*;

/// A and B have folded a probe of phone 0's without C, which is cut off.
fn without_c(retained_updates: u64) -> Result<(World, Vec<Route>)> {
    let tuning = Tuning { unfolded_bytes: 0, retained_updates, ..Tuning::default() };
    let mut world = settled_with(3, tuning)?;
    let routes = world.isolate(C);
    world.hand_over_a_probe(0, A)?;
    world.run_for(7000)?;
    world.sync(0, A)?;
    world.run_for(1000)?;
    let ledger = world.status(A).ledgers.remove(0);
    assert_eq!((ledger.unfolded_batches, ledger.behind), (0, vec![C]));
    Ok((world, routes))
}

#[test]
fn a_phone_is_the_third_copy_of_what_two_keepers_folded() -> Result<()> {
    let (mut world, routes) = without_c(100)?;
    assert_eq!(world.told(), [Told::Safe]);
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_wiped_partner_does_not_fold_with_the_keeper_that_was_left_behind() -> Result<()> {
    let (mut world, routes) = without_c(0)?;
    assert_eq!(world.told(), [Told::Folded]);
    let routes_of_a = world.isolate(A);
    world.network.mend(&routes);
    world.wipe(B);
    world.hand_over_a_probe(1, C)?;
    world.run_for(20_000)?;
    assert_eq!(world.status(C).ledgers[0].unfolded_batches, 1);
    world.network.mend(&routes_of_a);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_keeper_makes_no_new_pact_while_its_old_partner_may_be_bound_to_it() -> Result<()> {
    let (mut world, routes) = without_c(0)?;
    let routes_of_a = world.isolate(A);
    world.network.mend(&routes);
    world.hand_over_a_probe(1, C)?;
    world.run_for(20_000)?;
    // Had B and C folded that, A would now vouch for a B that lacks it.
    assert_eq!(world.status(C).ledgers[0].unfolded_batches, 1);
    let routes = world.isolate(C);
    world.wipe(B);
    world.network.mend(&routes_of_a);
    world.hand_over_a_probe(0, A)?;
    world.run_for(10_000)?;
    assert!(world.status(B).ledgers[0].is_bound);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_short_absence_leaves_nobody_behind() -> Result<()> {
    let mut world = settled(3)?;
    world.inject(Fault::Kill, C, 0, 60_000)?;
    world.hand_over_a_probe(0, A)?;
    world.run_for(50_000)?;
    let ledger = world.status(A).ledgers.remove(0);
    assert_eq!((ledger.is_bound, ledger.unfolded_batches, ledger.behind), (true, 1, vec![]));
    world.heal_and_judge().map(drop)
}

#[test]
fn a_keeper_is_not_bound_until_it_has_its_partners_unfolded_batches() -> Result<()> {
    let mut world = settled(3)?;
    let routes = [(B, A), (C, A)];
    world.network.cut(&routes);
    world.hand_over_a_probe(0, B)?;
    world.run_for(500)?;
    world.network.drops_batches = true;
    world.network.mend(&routes);
    world.isolate(C);
    world.run_for(10_000)?;
    let ledger = world.status(A).ledgers.remove(0);
    assert_eq!((ledger.partner, ledger.is_bound), (Some(B), false));
    Ok(())
}

#[test]
fn a_ledger_whose_third_keeper_never_started_folds_without_it() {
    let unfolded_if_c_runs_for = |duration_ms| {
        let tuning = Tuning { unfolded_bytes: 0, ..Tuning::default() };
        let mut world = World::new(1, Mix { tuning, ..Mix::quiet(3) });
        world.run_for(duration_ms)?;
        world.isolate(C);
        world.run_for(8000)?;
        world.write_over_http(A, "impressions", TallyOp::Add(1))?;
        world.run_for(60_000)?;
        anyhow::Ok(world.status(A).ledgers[0].unfolded_batches)
    };
    assert_eq!(unfolded_if_c_runs_for(8000).unwrap(), 0, "the script has gone astray");
    assert_eq!(unfolded_if_c_runs_for(0).unwrap(), 0, "batches pile up");
}
