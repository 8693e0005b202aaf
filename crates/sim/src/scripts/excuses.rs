//! What the verdict excuses, and what it does not. These also keep the histories of old bugs, which
//! their seeds stop playing whenever the protocol changes.

use driftwood_protocol::Storage;

use super::*;
use crate::upgrades::Shape;

const D: EdgeId = EdgeId(3);

impl World {
    fn add_a_probe_at(&mut self, edge: EdgeId) -> Result<()> {
        let probe = self.record.next_probe();
        let write = self.tally_write(probe);
        self.write_at(edge, write, false);
        self.run_for(1600)
    }

    fn insert_a_tracer_at(&mut self, edge: EdgeId) -> Result<()> {
        let insert = self.insert_tracer();
        self.write_at(edge, insert, false);
        self.run_for(1600)
    }

    /// Heals, and says which of the writes were excused, and why.
    fn excuses(&mut self) -> Result<Vec<Option<Excuse>>> {
        self.heal_and_judge()?;
        (0..self.record.claims.len()).map(|it| self.excuse(it)).collect()
    }
}

/// Only A and B have an add and an insert, and the add has been called safe.
fn with_writes_on_a_pair() -> Result<(World, Vec<Route>)> {
    let mut world = settled(6)?;
    let routes = world.cut_off(&[A, B]);
    world.add_a_probe_at(A)?;
    world.insert_a_tracer_at(A)?;
    assert_eq!(world.told()[0], Told::Safe);
    Ok((world, routes))
}

#[test]
fn a_safe_write_is_excused_only_by_the_loss_of_the_two_disks_that_held_it() -> Result<()> {
    for (lost, excuse) in [([A, B], Some(Excuse::Destroyed)), ([A, C], None), ([C, D], None)] {
        let (mut world, routes) = with_writes_on_a_pair()?;
        lost.into_iter().for_each(|edge| world.wipe(edge));
        world.network.mend(&routes);
        assert_eq!(world.excuses()?, [excuse; 2], "{lost:?}");
    }
    Ok(())
}

#[test]
fn a_write_that_comes_back_on_a_backup_is_required_again() -> Result<()> {
    let (mut world, routes) = with_writes_on_a_pair()?;
    let backup = world.node(A).disk.backup();
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.run_for(1000)?;
    world.replace_disk(A, backup);
    world.network.mend(&routes);
    assert_eq!(world.excuses()?, [None; 2]);
    Ok(())
}

#[test]
fn an_edge_that_drops_the_last_copy_itself_is_not_excused_by_any_number_of_lost_disks() -> Result<()>
{
    let (mut world, routes) = with_writes_on_a_pair()?;
    [A, C, D].into_iter().for_each(|edge| world.wipe(edge));
    // Otherwise the loss is found before the verdict, as soon as A has caught up.
    world.node(A).safe_edits.clear();
    world.kill(B);
    let node = world.node(B);
    node.disk.delete_prefix(&[]);
    assert_eq!(node.disk.commit(), Ok(true));
    (node.disk.vouched, node.reading) = (false, Default::default());
    world.network.mend(&routes);
    assert!(world.heal_and_judge().is_err_and(|why| why.to_string().contains("and is lost")));
    Ok(())
}

/// Seeds 364 and 433: after a restart, a keeper took the other of two batches with one stamp.
#[test]
fn a_fork_excuses_only_the_updates_that_share_a_stamp_and_no_count_goes_back() -> Result<()> {
    let mut world = with_a_fork()?;
    // With C away nothing folds. The clone's batch comes second, but its name sorts first.
    let routes = world.isolate(C);
    for (phone, writes) in [(0, 2), (2, 1)] {
        for _ in 0..writes {
            let probe = world.record.next_probe();
            world.write_on_phone(phone, probe)?;
        }
        world.sync(phone, A)?;
        world.run_for(1000)?;
    }
    world.inject(Fault::Kill, A, 0, 100)?;
    world.run_for(1000)?;
    world.network.mend(&routes);
    let shared = Some(Excuse::SharesStamp);
    assert_eq!(world.excuses()?, [None, None, None, shared]);
    Ok(())
}

/// Phone 2 is a fork of phone 0, which has handed over one probe.
fn with_a_fork() -> Result<World> {
    let mut world = settled(3)?;
    world.hand_over_a_probe(0, A)?;
    world.run_for(1000)?;
    let folder = world.phones[0].folder.clone();
    world.phones[0].backups.push(folder);
    world.inject(Fault::PhoneForked, A, 0, 0)?;
    Ok(world)
}

/// Phone 0 has written a probe, and phone 2 is a fork of it from just before.
fn with_a_fork_that_is_one_update_behind() -> Result<World> {
    let mut world = with_a_fork()?;
    let probe = world.record.next_probe();
    world.write_on_phone(0, probe).map(|()| world)
}

/// Seeds 1000897 and 1014067 of `--changes`, 1019935 of `--double-losses`, 1003393 of `--upgrades`.
#[test]
fn the_copies_of_a_stamp_do_not_make_a_forks_write_under_it_safe() -> Result<()> {
    let mut world = with_a_fork_that_is_one_update_behind()?;
    let mut routes = world.isolate(C);
    world.sync(0, A)?;
    world.run_for(2000)?;
    routes.extend(world.isolate(B));
    world.wipe(B);
    let checked = world.paths["safe_writes_checked"];
    world.hand_over_a_probe(2, A)?;
    world.run_for(3000)?;
    assert_eq!(world.paths["safe_writes_checked"], checked, "the edge has called the stamp safe");
    assert_eq!(world.told()[1..], [Told::Safe, Told::Nothing]);
    assert_eq!(world.phones[2].device.status().forks, 1);
    world.network.mend(&routes);
    let shared = Some(Excuse::SharesStamp);
    assert_eq!(world.excuses()?, [None, shared, shared]);
    assert_eq!(world.phones[2].device.status().in_doubt, 1);
    Ok(())
}

#[test]
fn the_lost_disk_of_an_update_that_is_gone_is_no_copy_of_a_forks_update() -> Result<()> {
    let mut world = with_a_fork_that_is_one_update_behind()?;
    [A, B].into_iter().for_each(|edge| _ = world.isolate(edge));
    world.sync(0, B)?;
    world.run_for(2000)?;
    world.wipe(B);
    assert!(world.record.claims[1].copies.has_left_the_edges, "the script has gone astray");
    world.hand_over_a_probe(2, A)?;
    world.run_for(3000)?;
    assert!(world.check_is_safe(2).is_err_and(|why| why.to_string().contains("{EdgeId(0)}")));
    Ok(())
}

/// Seed 5005024 of `--changes` once met this.
#[test]
fn nor_do_the_copies_of_an_update_that_has_come_back_make_a_forks_safe() -> Result<()> {
    let mut world = with_a_fork_that_is_one_update_behind()?;
    let routes = world.isolate(B);
    world.sync(0, B)?;
    world.run_for(2000)?;
    world.wipe(B);
    assert!(world.record.claims[1].copies.has_left_the_edges, "the script has gone astray");
    world.network.mend(&routes);
    world.run_for(10_000)?;
    world.isolate(C);
    world.sync(0, A)?;
    world.run_for(2000)?;
    world.isolate(B);
    world.wipe(B);
    let checked = world.paths["safe_writes_checked"];
    world.hand_over_a_probe(2, A)?;
    world.run_for(3000)?;
    assert_eq!(world.paths["safe_writes_checked"], checked, "the edge has called the stamp safe");
    Ok(())
}

/// Seed 2024137.
#[test]
fn the_two_disks_of_a_safe_edit_need_not_hold_it_at_the_same_time() -> Result<()> {
    // A phone that carried the edit would bring it back.
    let mut world = settled_with(3, Tuning { relay_bytes: 0, ..Tuning::default() })?;
    let routes = world.cut_off(&[A, B]);
    // B hears of the edit and asks for it. A's answer arrives after A has been wiped.
    world.hold((A, B));
    world.insert_a_tracer_at(A)?;
    let deliver = |world: &mut World| {
        let held = world.network.held.insert((A, B), Vec::new()).unwrap_or_default();
        held.into_iter().for_each(|it| world.after(1, Event::Message((A, B), it)));
        world.run_for(100)
    };
    deliver(&mut world)?;
    world.wipe(A);
    world.node(A).stopped += 1;
    deliver(&mut world)?;
    world.sync(0, B)?;
    world.run_for(1000)?;
    assert!(world.phones[0].folder.reading.has_tracer(1), "the script has gone astray");
    world.wipe(B);
    world.undo(Undo::Resume(A));
    world.stop_holding((A, B));
    world.network.mend(&routes);
    assert_eq!(world.excuses()?, [Some(Excuse::Destroyed)]);
    Ok(())
}

/// A phone's first probe has died with two disks and its folder. The second is on C.
fn with_an_update_behind_a_destroyed_one() -> Result<World> {
    let mut world = settled(3)?;
    let backup = world.phones[0].folder.clone();
    world.phones[0].backups.push(backup);
    let routes = world.cut_off(&[A, B]);
    world.hand_over_a_probe(0, A)?;
    world.run_for(1000)?;
    // C's answer, which would have the phone send the first again, does not arrive in time.
    world.hand_over_a_probe(0, C)?;
    world.run_for(25)?;
    world.inject(Fault::PhoneRestored, A, 0, 0)?;
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    Ok(world)
}

/// Seeds 688, 849 and 894.
#[test]
fn an_update_behind_one_whose_copies_were_all_destroyed_is_required() -> Result<()> {
    let mut world = with_an_update_behind_a_destroyed_one()?;
    assert_eq!(world.excuses()?, [Some(Excuse::Destroyed), None]);
    Ok(())
}

#[test]
fn an_update_behind_a_destroyed_one_counts_and_hides_nothing_whatever_is_lost_next() -> Result<()> {
    let mut world = with_an_update_behind_a_destroyed_one()?;
    world.run_for(60_000)?;
    let mut count = 4;
    for (edge, amount) in [(C, 16), (A, 64), (B, 256)] {
        assert_eq!(
            world.read_level(C, "probes")?,
            count,
            "an update on three disks is not counted"
        );
        assert_eq!(world.status(edge).ledgers[0].uncounted, 0);
        world.wipe(edge);
        world.run_for(10_000)?;
        world.hand_over_a_probe(1, edge)?;
        world.run_for(3000)?;
        [A, B, C].into_iter().for_each(|edge| world.kill(edge));
        world.run_for(5000)?;
        count += amount;
    }
    assert_eq!(world.phones[1].device.status().in_doubt, 0);
    world.heal_and_judge().map(drop)
}

#[test]
fn both_count_once_if_the_phone_comes_back_with_the_first() -> Result<()> {
    for is_cut_off in [false, true] {
        let mut world = settled(3)?;
        let routes = world.cut_off(&[A, B]);
        world.hand_over_a_probe(0, A)?;
        world.run_for(1000)?;
        world.hand_over_a_probe(0, C)?;
        world.relaunch(0)?;
        [A, B].into_iter().for_each(|edge| world.wipe(edge));
        world.network.mend(&routes);
        world.run_for(60_000)?;
        assert_eq!(world.read_level(A, "probes")?, 4);
        let routes = if is_cut_off { world.isolate(A) } else { Vec::new() };
        world.sync(0, A)?;
        world.run_for(5000)?;
        world.kill(A);
        world.run_for(3000)?;
        assert_eq!(world.read_level(A, "probes")?, 5);
        world.network.mend(&routes);
        assert_eq!(world.excuses()?, [None; 2]);
        assert_eq!(world.phones[0].device.status().in_doubt, 0);
    }
    Ok(())
}

/// Seed 237 of `--double-losses`.
#[test]
fn a_phone_whose_update_is_hidden_by_a_total_from_lost_disks_takes_the_edges_count() -> Result<()> {
    let mut world = settled(6)?;
    let impressions = relation("impressions");
    let Phone { device, folder, .. } = &mut world.phones[0];
    device.subscribe(&mut folder.disk, impressions)?;
    let routes = world.isolate(C);
    let write = world.tally_write((impressions, 0, TallyOp::Add(10)));
    world.write_at(A, write, false);
    world.run_for(3000)?;
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(10_000)?;
    world.sync(0, A)?;
    world.run_for(3000)?;
    let count = |world: &World| world.phones[0].folder.reading.levels[&(impressions, 0)].up;
    assert_eq!(count(&world), 10, "the script has gone astray");
    world.write_on_phone(0, (impressions, 0, TallyOp::Add(1)))?;
    world.heal_and_judge().map(drop)
}

#[test]
fn a_total_from_lost_disks_does_not_cover_for_a_smaller_write_that_is_lost() -> Result<()> {
    let mut world = settled(6)?;
    // It is called folded, though it was never sent.
    let (tally, key, op) = world.record.next_probe();
    let effect = world.record.allow(tally, key, op).context("it adds")?;
    let claim = world.record.claim(effect, "nobody");
    let (ledger, writer) = (LedgerId(1), WriterId::of_device("nobody", 0));
    world.record.claims[claim].name = Some(Name::Update(UpdateStamp { ledger, writer, seq: 1 }));
    world.record.tell(claim, Told::Folded, 0);
    let routes = world.isolate(C);
    world.add_a_probe_at(A)?;
    world.run_for(3000)?;
    [vec![A, B], world.carriers()].concat().into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    assert!(world.heal_and_judge().is_err_and(|why| why.to_string().contains("has counted 0b0")));
    Ok(())
}

/// Seed 700399 of `--upgrades`.
#[test]
fn a_row_whose_delete_was_lost_returns_to_a_phone_though_its_view_has_changed_too() -> Result<()> {
    let mut world = settled(3)?;
    world.mix.has_upgrades = true;
    let [contracts, campaigns, ads] = ["contracts", "campaigns", "ads"].map(relation);
    let Phone { device, folder, .. } = &mut world.phones[0];
    device.subscribe(&mut folder.disk, ads)?;
    let edit_and_sync = |world: &mut World, edit| {
        world.write_at(A, (Write::Table(edit), None), false);
        world.run_for(2000)?;
        world.sync(0, A)?;
        world.run_for(2000).map(|()| world.phones[0].device.holder().read(ads).map(|it| it.len()))
    };
    let row = Row::new([0.into(), true.into()]);
    edit_and_sync(&mut world, Edit::Insert { table: contracts, row })?;
    let row = Row::new([0.into(), 0.into(), 10.into(), 1.into(), b""[..].into()]);
    assert_eq!(edit_and_sync(&mut world, Edit::Insert { table: campaigns, row })?, Some(1));
    let routes = world.isolate(C);
    let delete = Edit::Delete { table: campaigns, key: 0.into() };
    assert_eq!(edit_and_sync(&mut world, delete)?, Some(0));
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.apply(C, Shape::WIDEST)?;
    world.run_for(8000)?;
    world.heal_and_judge().map(drop)
}

#[test]
fn phones_that_synced_between_two_losses_end_as_the_edges_do() {
    let mix = Mix::with_double_losses;
    let histories = (0..80).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    for path in [
        "current_phones_checked",
        "left_to_a_phone",
        "lost_counts_on_phones",
        "lost_edits_on_phones",
        "phones_reset",
        "safe_writes_destroyed",
        "writes_come_back",
    ] {
        assert!(summary.paths.get(path) >= Some(&10), "few histories reached {path}");
    }
}

#[test]
fn losses_that_are_aimed_at_a_writes_disks_hide_nothing_that_the_guarantee_forbids() {
    for (disks, path) in [(2, "two_holders_lost"), (3, "three_holders_lost")] {
        let histories =
            (0..60).into_par_iter().map(|seed| play(seed, Mix::with_aimed_losses(seed, disks)));
        let summary = histories.reduce(Summary::default, Summary::plus);
        assert_eq!(
            summary.failed_seeds,
            [0; 0],
            "{:?}",
            summary.stories.first().map(|story| &story.0)
        );
        assert!(summary.paths.get(path) >= Some(&10), "{:?}", summary.paths);
    }
}

#[test]
fn a_forks_writes_count_whole_or_not_at_all() {
    let histories = (0..60).into_par_iter().map(|seed| play(seed, Mix::with_forks(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    let shared = summary.fates.values().filter_map(|fates| fates.get("shares_stamp"));
    assert!(shared.sum::<u64>() >= 100, "{:?}", summary.fates);
}

#[test]
fn the_judge_refuses_a_total_whose_add_is_on_two_other_disks() -> Result<()> {
    let (world, _) = with_writes_on_a_pair()?;
    let reading = world.read_edge(A)?;
    world.check_shows_only_what_has_spread(B, &reading)?;
    assert!(world.check_shows_only_what_has_spread(C, &reading).is_err());
    Ok(())
}

#[test]
fn only_three_lost_disks_that_held_an_add_excuse_a_total_that_outlives_it() -> Result<()> {
    for (side, lost, is_excused) in [
        (&[A, B][..], [A, B, C], false),
        (&[A, B, D], [A, B, C], false),
        (&[A, B, D], [A, B, D], true),
    ] {
        let mut world = settled(6)?;
        world.cut_off(side);
        world.run_for(8000)?;
        world.add_a_probe_at(A)?;
        world.run_for(3000)?;
        assert_eq!(Vec::from_iter(world.record.claims[0].spread.holders.clone()), side);
        lost.into_iter().for_each(|edge| world.wipe(edge));
        assert_eq!(world.record.may_be_outlived(&world.record.claims[0]), is_excused, "{lost:?}");
    }
    Ok(())
}

#[test]
fn the_judge_refuses_a_write_that_counts_in_part() -> Result<()> {
    let mut world = settled(3)?;
    let probes = world.record.next_two_probes().map(|probe| world.tally_write(probe));
    world.write_together_at(A, probes[..1].to_vec(), false);
    // The second add is never sent, and is taken for a part of the same write.
    let second = world.record.claim(probes[1].1.context("it adds")?, "operator");
    world.record.claims.iter_mut().for_each(|claim| claim.write = 0..second + 1);
    world.run_for(2000)?;
    assert!(world.heal_and_judge().is_err_and(|why| why.to_string().contains("counts in part")));
    Ok(())
}
