//! Histories that a random search found. Each script asserts that it has reached the step that
//! mattered. `journal/seeds-to-scripts.md` says which seed each stands for.

use driftwood_protocol::{
    Charter, Goal, Layout,
    device::{Stage, WriteId},
};

use super::{
    changes::{finish, more, unhealed},
    *,
};
use crate::upgrades::Shape;

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);
const ASTRAY: &str = "the script has gone astray";
const LEDGER: LedgerId = LedgerId(0);

impl World {
    /// Clones phone 0 with its witness, and gives the clone's number.
    fn fork_phone(&mut self) -> Result<usize> {
        self.phones[0].backups = vec![self.phones[0].folder.clone()];
        self.inject(Fault::PhoneForked, A, 0, 0)?;
        Ok(self.phones.len() - 1)
    }

    fn add_impressions(&mut self, phone: usize, amount: i64) -> Result<WriteId> {
        self.write_on_phone(phone, (relation("impressions"), 0, TallyOp::Add(amount)))?;
        Ok(WriteId(self.phones[phone].device.status().saved))
    }

    fn sync_often(&mut self, phone: usize, edge: EdgeId) -> Result<()> {
        (0..5).try_for_each(|_| self.sync(phone, edge).and_then(|()| self.run_for(2000)))
    }

    /// What `edge` showed at its last commit.
    fn last_impressions(&mut self, edge: EdgeId) -> u64 {
        self.node(edge).reading.levels[&(relation("impressions"), 0)].up
    }

    pub(super) fn run_until(&mut self, has_happened: impl Fn(&mut Self) -> bool) -> Result<()> {
        let deadline = self.now + 60_000;
        while !has_happened(self) {
            anyhow::ensure!(self.now < deadline, ASTRAY);
            self.run_for(1)?;
        }
        Ok(())
    }
}

#[test]
fn a_fork_at_the_first_start_does_not_make_a_new_ledger_look_destroyed() -> Result<()> {
    let mut world = World::new(1, Mix::quiet(3));
    let routes = [A, B, C].map(|edge| world.isolate(edge)).concat();
    world.install_phones()?;
    world.run_for(0)?;
    [A, B].into_iter().for_each(|edge| world.recall_rules(edge));
    world.add_impressions(0, 1)?;
    let clone = world.fork_phone()?;
    for (phone, amount, edge) in [(0, 10, A), (clone, 100, B)] {
        world.add_impressions(phone, amount)?;
        world.sync(phone, edge)?;
        world.run_for(2000)?;
        let status = world.status(edge);
        assert!(status.catching_up && status.ledgers[0].unfolded_batches > 0, "{ASTRAY}");
    }
    world.network.mend(&routes);
    world.run_for(20_000)?;
    for edge in [A, B, C] {
        assert!(!world.status(edge).ledgers[0].destroyed, "edge {edge}");
    }
    world.heal_and_judge().map(drop)
}

#[test]
fn what_an_empty_book_shows_as_it_catches_up_is_on_its_disk() -> Result<()> {
    let mut world = World::new(1, Mix::quiet(3));
    let routes = world.isolate(A);
    world.install_phones()?;
    world.hand_over_a_probe(0, A)?;
    world.run_for(2000)?;
    assert!(world.status(A).catching_up, "{ASTRAY}");
    world.network.mend(&routes);
    world.run_until(|it| it.read_level(A, "probes").is_ok_and(|count| count == 1))?;
    let routes = world.isolate(A);
    world.inject(Fault::Kill, A, 0, 100)?;
    world.run_for(1000)?;
    assert_eq!(world.read_level(A, "probes")?, 1);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_sync_with_batches_for_two_ledgers_reflects_both() -> Result<()> {
    let (mut world, carrier) = (settled(9)?, EdgeId(6));
    // The phone moves to the second ledger, while the first gets none of its adds. No edge would be
    // current if D could reach that one's keepers.
    world.network.cut(&[A, B, C].map(|keeper| (D, keeper)));
    world.run_for(8000)?;
    world.network.drops_batches = true;
    world.add_impressions(0, 1)?;
    world.sync_often(0, D)?;
    assert_eq!(world.phones[0].device.status().home, LedgerId(1), "{ASTRAY}");
    world.add_impressions(0, 10)?;
    world.inject(Fault::Pause, D, 0, 2000)?;
    world.network.drops_batches = false;
    world.sync(0, carrier)?;
    let has_both = |call: &Call| match call {
        Call::Phone(sync) => sync.exchange.request.uploads.len() == 2,
        _ => false,
    };
    assert!(world.calls.values().any(has_both), "{ASTRAY}");
    assert_eq!(world.read_level(carrier, "impressions")?, 0, "{ASTRAY}");
    world.run_until(|it| !it.phones[0].is_syncing)?;
    assert!(world.phones[0].synced_from.is_some());
    assert_eq!(world.read_level(carrier, "impressions")?, 11);
    Ok(())
}

#[test]
fn a_new_cluster_serves_without_a_mate_whose_disk_is_full() -> Result<()> {
    let mut world = World::new(1, Mix::quiet(3));
    world.inject(Fault::FullDisk, C, 0, 60_000)?;
    world.install_phones()?;
    world.run_for(15_000)?;
    assert!(world.node(C).process.as_ref().is_some_and(|it| it.is_frozen), "{ASTRAY}");
    assert!(!world.status(A).catching_up && world.paths.contains_key("catch_ups_checked"));
    world.heal_and_judge().map(drop)
}

#[test]
fn a_reset_does_not_put_an_add_whose_reply_was_lost_on_top_of_a_count_that_has_it() -> Result<()> {
    let mut world = settled(3)?;
    let mut snapshots = [world.node(A).disk.backup()];
    for edge in [A, B, C] {
        world.kill(edge);
        world.restore_edge(edge, &mut snapshots)?;
    }
    world.run_for(8000)?;
    let write = world.add_impressions(0, 5)?;
    world.sync(0, A)?;
    world.relaunch(0)?;
    world.run_for(2000)?;
    assert_eq!(world.read_level(A, "impressions")?, 5, "{ASTRAY}");
    // It resets in syncs that send nothing, so the add stays unsafe throughout.
    for _ in 0..5 {
        world.download(0, A)?;
        world.run_for(2000)?;
    }
    let device = &world.phones[0].device;
    assert_eq!((device.resets(), device.stage(write)), (1, Stage::Saved), "{ASTRAY}");
    assert_eq!(device.holder().level(relation("impressions"), &0.into()).up, 5);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_sql_file_that_is_stored_and_outranked_in_one_transaction_has_a_second_disk() -> Result<()> {
    let mut world = settled(3)?;
    let mut routes = [A, B, C].map(|edge| world.isolate(edge)).concat();
    world.apply(A, Shape::WIDEST)?;
    world.apply(C, Shape::WITH_A_SPARE_VIEW)?;
    world.run_for(1000)?;
    let rivals = [A, C].map(|edge| world.version_at(edge).map(|it| it.id()));
    assert_ne!(rivals[0], rivals[1], "{ASTRAY}");
    world.inject(Fault::Pause, B, 0, 500)?;
    for edge in [A, C] {
        let charter = Charter::clone(world.core(edge).charter());
        world.call(B, Request::Amend(charter.into()), Call::Operator(Job::Apply));
    }
    world.run_for(1000)?;
    assert!(rivals.iter().flatten().all(|it| world.record.safe_versions.contains(it)));
    world.network.mend(&std::mem::take(&mut routes));
    world.heal_and_judge().map(drop)
}

#[test]
fn an_administrator_who_hears_only_an_edge_that_was_given_up_does_not_keep_its_turn_for_ever()
-> Result<()> {
    let mut world = unhealed(1)?;
    let first = Charter::from(world.layout.clone());
    world.appoint_beside(A, more("east", 3));
    world.run_for(15_000)?;
    // A is given up and wiped. No edge reaches it, so it knows only the layout in which it is alone.
    let routes = (1..4).flat_map(|it| [(A, EdgeId(it)), (EdgeId(it), A)]);
    let routes = Vec::from_iter(routes);
    world.network.cut(&routes);
    world.impose(world.layout.without(A)?.settled(), &[B, C, D])?;
    world.wipe(A);
    world.node(A).file = first.clone();
    world.mix.duration_ms = 0;
    world.appoint_from(first, A, Goal::Retire { edge: D, may_be_gone: false });
    world.run_for(5000)?;
    assert!(world.paths.contains_key("administrators_misled"), "{ASTRAY}");
    world.network.mend(&routes);
    assert!(finish(world)?.layout.is_retired(D));
    Ok(())
}

#[test]
fn damage_that_lies_unmet_is_met_when_a_new_layout_would_make_it_one_disk_too_many() -> Result<()> {
    let mut world = unhealed(3)?;
    world.add_at(A)?;
    world.run_for(3000)?;
    world.inject(Fault::Pause, B, 0, 5000)?;
    world.inject(Fault::CorruptDisk, B, 0, 0)?;
    assert!(world.node(B).disk.is_rotten(), "{ASTRAY}");
    // C is bad too, so B's damage may not stay.
    world.node(C).is_damaged = true;
    world.note_charter(&world.layout.enlisting(vec![String::new()])?.into())?;
    assert_eq!((world.node(B).disk.is_rotten(), world.node(B).losses), (false, 1));
    Ok(())
}

#[test]
fn a_stamp_that_was_safe_in_a_cluster_of_one_stays_safe_for_a_fork() -> Result<()> {
    let mut world = settled(1)?;
    world.add_impressions(0, 1)?;
    let clone = world.fork_phone()?;
    world.add_impressions(0, 10)?;
    world.sync(0, A)?;
    world.run_for(1000)?;
    assert!(world.told().iter().all(|&told| told >= Told::Safe), "{ASTRAY}");
    let routes = [(A, B), (B, A)];
    world.network.cut(&routes);
    world.impose(world.layout.enlisting(vec![String::new()])?, &[A])?;
    world.add_impressions(clone, 100)?;
    assert!(world.record.shares_stamp(&world.record.claims[2]), "{ASTRAY}");
    world.sync_often(clone, A)?;
    assert_eq!(world.told()[2], Told::Nothing);
    world.network.mend(&routes);
    finish(world).map(drop)
}

#[test]
fn a_clones_add_that_a_carrier_held_counts_at_most_once_whenever_a_keeper_is_wiped() -> Result<()> {
    (0..16_u64).into_par_iter().try_for_each(|phase| {
        let mut world = settled(6)?;
        world.add_impressions(0, 1)?;
        let clone = world.fork_phone()?;
        world.sync_often(0, A)?;
        let routes = world.cut_off(&[D, E]);
        world.run_for(8000)?;
        for (phone, amount, edge) in [(0, 10, A), (clone, 100, D)] {
            world.add_impressions(phone, amount)?;
            world.sync(phone, edge)?;
            world.run_for(3000)?;
        }
        assert!(world.status(D).carried_batches > 0, "{ASTRAY}");
        world.network.mend(&routes);
        world.run_for(250 * phase)?;
        world.wipe(A);
        world.heal_and_judge()?;
        assert_eq!(world.last_impressions(A), 11);
        Ok(())
    })
}

#[test]
fn a_batch_that_folds_behind_an_unsafe_one_as_its_seat_moves_leaves_the_disk_sound() -> Result<()> {
    let mut world = unhealed(3)?;
    let routes = world.isolate(C);
    for _ in 0..2 {
        world.hand_over_a_probe(0, C)?;
        world.run_for(2000)?;
    }
    assert!(world.status(C).unsafe_batches > 0, "{ASTRAY}");
    // The others fold both, from the phone, while C hears only that it has lost its seat.
    let layout: Layout = world.layout.retiring(C)?.settled();
    world.impose(layout, &[A, B, C])?;
    world.sync_often(0, A)?;
    assert_eq!(world.told(), [Told::Folded; 2], "{ASTRAY}");
    world.network.mend(&routes);
    for _ in 0..20 {
        world.run_for(300)?;
        world.kill(C);
    }
    finish(world).map(drop)
}

/// Phone 0 has an add that ledger 0 lost with all its disks. Gives A's disk from just before that.
fn with_a_lost_ledger() -> Result<(World, crate::disk::Disk)> {
    let mut world = settled(6)?;
    world.add_impressions(0, 1)?;
    world.sync_often(0, A)?;
    let backup = world.node(A).disk.backup();
    [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
    world.record.sealed = Some(LEDGER);
    world.run_for(8000)?;
    Ok((world, backup))
}

#[test]
fn a_phone_that_knows_of_a_seal_is_not_released_by_a_ledger_that_lives_again_without_it()
-> Result<()> {
    let (mut world, backup) = with_a_lost_ledger()?;
    let routes = world.isolate(A);
    let sealed = world.ask(A, Request::Seal { ledger: LEDGER, anyway: true })??;
    let Response::Amended(testimony) = sealed else { bail!("{sealed:?}") };
    let write = world.add_impressions(0, 10)?;
    world.sync(0, A)?;
    world.run_for(3000)?;
    assert!(world.phones[0].folder.knows_seal, "{ASTRAY}");
    world.replace_disk(A, backup);
    world.network.mend(&routes);
    world.run_for(15_000)?;
    assert!(!world.status(A).ledgers[0].sealed, "{ASTRAY}");
    world.sync_often(0, A)?;
    assert_ne!(world.phones[0].device.stage(write), Stage::Folded);
    world.succeed(LEDGER, testimony.charter)?;
    world.heal_and_judge()?;
    assert_eq!(world.last_impressions(D), 11);
    Ok(())
}

#[test]
fn a_keeper_lists_no_doubts_while_it_is_getting_the_sealed_ledger_from_a_mate() -> Result<()> {
    let (mut world, _) = with_a_lost_ledger()?;
    let charter = world.seal(LEDGER)?;
    world.succeed(LEDGER, charter)?;
    world.run_for(8000)?;
    let routes = [(A, B), (B, A)];
    world.network.cut(&routes);
    world.inject(Fault::PowerLoss, A, 0, 100)?;
    world.run_for(3000)?;
    world.ask(A, Request::StopWaiting)??;
    let status = world.status(A);
    assert!(!status.catching_up && status.ledgers[0].awaited == [B], "{ASTRAY}");
    assert_eq!(world.ask(A, Request::Doubts(LEDGER, None))?.err(), Some(Refusal::CatchingUp));
    world.network.mend(&routes);
    world.run_for(8000)?;
    world.ask(A, Request::Doubts(LEDGER, None))??;
    Ok(())
}

/// B has a layout that A has not heard of, and gets a backlog of A's messages.
#[test]
fn messages_of_another_layout_draw_no_flood_of_hellos() -> Result<()> {
    let mut world = settled(3)?;
    world.hold((A, B));
    world.add_at(A)?;
    world.run_for(100)?;
    let old = world.stop_holding((A, B));
    let routes = world.isolate(B);
    world.impose(world.layout.enlisting(vec![String::new()])?, &[B])?;
    world.hold((B, A));
    for millisecond in 0..600 {
        old.iter().for_each(|it| world.after(millisecond, Event::Message((A, B), it.clone())));
    }
    world.run_for(700)?;
    assert!(world.status(B).events["messages_of_other_eras"] >= 600, "{ASTRAY}");
    let sent = world.stop_holding((B, A)).len();
    assert!((1..20).contains(&sent), "{sent} messages");
    world.network.mend(&routes);
    finish(world).map(drop)
}

/// A carrier has adds for ledger 0 that lie behind a destroyed one. That ledger is sealed, and a
/// phone adds to the same key in ledger 1 at some moment after the successor is named.
#[test]
fn what_a_seal_leaves_out_hides_no_safe_add_to_another_ledger() {
    let story = |phase: u64| {
        let mut world = settled(6)?;
        world.sync_often(1, D)?;
        let routes = [world.cut_off(&[A, B, C]), world.isolate(C)].concat();
        world.add_impressions(0, 1)?;
        world.sync(0, A)?;
        world.run_for(500)?;
        [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
        (world.record.sealed, world.mix.has_a_seal) = (Some(LEDGER), true);
        let carried = world.add_impressions(0, 100)?;
        world.sync_often(0, D)?;
        assert_eq!(world.phones[0].device.stage(carried), Stage::Safe, "{ASTRAY}");
        world.network.mend(&routes);
        let charter = world.seal(LEDGER)?;
        world.succeed(LEDGER, charter)?;
        world.run_for(400 * phase)?;
        let write = world.add_impressions(1, 10)?;
        world.sync_often(1, D)?;
        world.run_for(20_000)?;
        world.sync_often(1, D)?;
        let (stage, count) =
            (world.phones[1].device.stage(write), world.read_level(D, "impressions")?);
        assert_eq!((stage, count), (Stage::Folded, 110), "a safe add is hidden");
        anyhow::Ok(())
    };
    (0..12).into_par_iter().try_for_each(story).unwrap();
}

/// A's stand-ins keep the larger twin and its total, while B and C fold the other in a pact.
#[test]
#[should_panic(expected = "a twin hides an honest add")]
fn known_issue_a_twin_whose_keeper_is_lost_hides_later_adds() {
    let play = || -> Result<[u64; 2]> {
        let mut world = settled_with(6, Tuning { unfolded_bytes: 0, ..Tuning::default() })?;
        world.add_impressions(0, 1)?;
        world.sync_often(0, A)?;
        let clone = world.fork_phone()?;
        let routes = world.cut_off(&[B, C]);
        world.run_for(5000)?;
        for (phone, amount, edge) in [(0, 100, A), (clone, 1, B)] {
            world.add_impressions(phone, amount)?;
            world.sync(phone, edge)?;
            world.run_for(5000)?;
        }
        world.wipe(A);
        world.network.mend(&routes);
        world.run_for(20_000)?;
        let before = world.read_level(B, "impressions")?;
        world.add_impressions(1, 7)?;
        world.sync_often(1, B)?;
        Ok([before, world.read_level(B, "impressions")?])
    };
    let [before, after] = play().unwrap();
    assert_eq!(after, before + 7, "a twin hides an honest add");
}

#[test]
#[should_panic(expected = "a twin counts in part")]
fn known_issue_a_twin_at_a_keeper_that_a_pact_has_left_out_counts_in_part() {
    let play = || -> Result<u64> {
        let mut world = settled_with(6, Tuning { unfolded_bytes: 0, ..Tuning::default() })?;
        world.add_impressions(0, 1)?;
        world.sync_often(0, A)?;
        let clone = world.fork_phone()?;
        let routes = world.cut_off(&[A, B]);
        world.run_for(5000)?;
        for (phone, amount, edge) in [(0, 3, A), (clone, 5, C)] {
            world.add_impressions(phone, amount)?;
            world.sync(phone, edge)?;
            world.run_for(5000)?;
        }
        world.network.mend(&routes);
        world.run_for(30_000)?;
        world.read_level(A, "impressions")
    };
    assert_eq!(play().unwrap(), 1 + 3 + 5, "a twin counts in part");
}

/// The pair folds one of the left-out keeper's two writes and a twin of the other, and has the same
/// totals either way. Whole writes would add 10, 1, 2, 1 in one history, and 10, 2, 1, 1 in the other.
#[test]
fn twins_across_a_pact_show_the_greater_total_of_each_key() -> Result<()> {
    let left_out = [[(0, 5), (1, 1)], [(0, 5), (2, 1)]];
    for folded in [[left_out[0], [(2, 1), (3, 1)]], [[(1, 1), (3, 1)], left_out[1]]] {
        let mut world = settled_with(6, Tuning { unfolded_bytes: 0, ..Tuning::default() })?;
        world.add_impressions(0, 1)?;
        world.sync_often(0, A)?;
        let clone = world.fork_phone()?;
        let routes = world.cut_off(&[A, B]);
        world.run_for(5000)?;
        let tally = relation("impressions");
        let totals = |world: &World, edge| -> Result<_> {
            let levels = world.read_edge(edge)?.levels;
            Ok([0, 1, 2, 3].map(|key| levels.get(&(tally, key)).map_or(0, |it| it.up)))
        };
        for (phone, writes, edge) in [(0, folded, A), (clone, left_out, C)] {
            for write in writes {
                let ops = write.map(|(key, amount)| (tally, key, TallyOp::Add(amount)));
                world.write_together_on_phone(phone, &ops)?;
            }
            world.sync(phone, edge)?;
            world.run_for(5000)?;
        }
        assert_eq!([totals(&world, A)?, totals(&world, C)?], [[1 + 5, 1, 1, 1], [1 + 10, 1, 1, 0]]);
        world.network.mend(&routes);
        world.run_for(30_000)?;
        for edge in [A, B, C, D] {
            assert_eq!(totals(&world, edge)?, [1 + 10, 1, 1, 1]);
        }
    }
    Ok(())
}
