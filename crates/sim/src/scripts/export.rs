//! The export: fixed seeds of each kind, and the histories that random search seldom finds.

use driftwood_protocol::{
    Goal,
    export::{Destination, DrainRequest, Receipt},
};

use super::{changes::finish, *};
use crate::disk::Disk;

#[test]
fn the_export_equals_the_books_under_every_kind_of_fault() {
    let kinds: [fn(u64) -> Mix; 8] = [
        Mix::draw,
        Mix::with_absences,
        Mix::with_a_seal,
        Mix::with_changes,
        Mix::with_a_restore,
        Mix::with_double_losses,
        Mix::with_forks,
        |seed| Mix::draw(seed).with_healing(seed),
    ];
    let mix = |seed| Mix { has_export: true, ..kinds[seed as usize / 15](seed) };
    let histories = (0..120).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    assert!(summary.faults.contains_key("exporter_killed"));
    for path in ["exported_keys_checked", "spool_entries_copied", "twins_counted"] {
        assert!(summary.paths.contains_key(path), "no history reached {path}");
    }
}

/// A settled cluster that exports, and whose exporters do only what the script says.
fn exporting(edges: u16, tuning: Tuning) -> Result<World> {
    let mut world = World::new(1, Mix { has_export: true, tuning, ..Mix::quiet(edges) });
    world.install_phones()?;
    world.run_for(4000)?;
    Ok(world)
}

/// A has taken 100 writes, and each entry of a spool takes a page of its own.
fn with_a_long_spool(edges: u16) -> Result<World> {
    let mut world = exporting(edges, Tuning { page_bytes: 25, ..Tuning::default() })?;
    (0..100).try_for_each(|_| world.add_at(A).and_then(|_| world.run_for(100)))?;
    world.run_for(7000)?;
    Ok(world)
}

impl World {
    fn is_copying(&mut self, edge: EdgeId) -> bool {
        self.edge(edge).is_some() && self.status(edge).ledgers.iter().any(|it| it.is_copying_export)
    }

    fn spooled(&mut self, edge: EdgeId) -> u64 {
        self.status(edge).export.updates
    }

    fn export_once_from(&mut self, edge: EdgeId) -> Result<()> {
        self.fetch_export(0, edge);
        self.run_for(100)?;
        self.commit_export(0)
    }
}

#[test]
fn a_wiped_keeper_is_whole_only_once_it_has_the_spool_though_it_restarts() -> Result<()> {
    let mut world = with_a_long_spool(3)?;
    world.wipe(C);
    world.run_until(|it| it.is_copying(C))?;
    world.kill(C);
    world.run_until(|it| it.are_ledgers_whole())?;
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.heal_and_judge().map(drop)
}

#[test]
fn a_ledger_has_moved_only_once_its_new_keeper_has_the_spool() -> Result<()> {
    let mut world = with_a_long_spool(4)?;
    world.mix.duration_ms = u64::MAX;
    let ledger = world.record.claims[0].stamp().context("it is stored")?.ledger;
    let before = world.layout.keepers(ledger).to_vec();
    world.appoint_beside(B, Goal::Retire { edge: A, may_be_gone: false });
    while world.layout.keepers(ledger).contains(&A) {
        world.run_for(10)?;
    }
    let newcomer = world.seats().find(|it| !before.contains(it)).context("there are four")?;
    assert!(!world.is_copying(newcomer));
    world.run_for(800)?;
    assert_eq!(world.spooled(newcomer), 100);
    finish(world).map(drop)
}

#[test]
fn a_keeper_that_a_pact_left_out_copies_what_was_folded_without_it() -> Result<()> {
    let mut world = exporting(3, Tuning { unfolded_bytes: 0, ..Tuning::default() })?;
    world.add_at(A)?;
    world.run_for(1000)?;
    let routes = world.isolate(C);
    world.add_at(A)?;
    world.run_for(12_000)?;
    assert_eq!([A, B, C].map(|edge| world.spooled(edge)), [2, 2, 1]);
    world.network.mend(&routes);
    world.run_for(8000)?;
    assert_eq!(world.spooled(C), 2);
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.heal_and_judge().map(drop)
}

#[test]
fn what_a_pair_has_folded_is_exported_though_it_loses_both_disks() -> Result<()> {
    let mut world = exporting(6, Tuning { unfolded_bytes: 0, ..Tuning::default() })?;
    let routes = world.isolate(C);
    world.add_at(A)?;
    world.run_for(12_000)?;
    assert_eq!([A, B, C].map(|edge| world.spooled(edge)), [1, 1, 0]);
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(20_000)?;
    assert_eq!([A, B, C].map(|edge| world.spooled(edge)), [1; 3]);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_write_of_a_side_of_two_is_exported_if_another_edge_has_shown_it() -> Result<()> {
    // Each entry of a spool takes a page of its own.
    let tuning = Tuning { unfolded_bytes: 0, page_bytes: 25, ..Tuning::default() };
    let mut world = exporting(6, tuning)?;
    let apart = world.cut_off(&[A, B]);
    world.run_for(5000)?;
    let shown = world.tally_write((relation("impressions"), 0, TallyOp::Add(5)));
    (0..101).try_for_each(|_| world.add_at(A).and_then(|_| world.run_for(100)))?;
    world.write_at(A, shown, false);
    world.run_for(12_000)?;
    let spooled = world.spooled(A);
    assert!(spooled > 100 && world.spooled(C) == 0, "the script has gone astray");
    let routes = world.isolate(C);
    world.network.mend(&apart);
    world.run_until(|it| it.impressions().is_ok_and(|it| it[3..].iter().any(|&it| it >= 5)))?;
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(20_000)?;
    assert_eq!([A, B, C].map(|edge| world.spooled(edge)), [spooled; 3]);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_wiped_keeper_waits_for_an_update_that_its_mate_has_yet_to_fold() -> Result<()> {
    let mut world = exporting(3, Tuning::default())?;
    // Only B hears from both mates, so only B folds.
    let routes = [(A, C), (C, A)];
    world.network.cut(&routes);
    world.add_at(B)?;
    world.run_for(2000)?;
    assert_eq!([A, B, C].map(|edge| world.spooled(edge)), [0, 1, 0]);
    world.network.drops_batches = true;
    world.network.mend(&routes);
    world.wipe(A);
    world.run_until(|it| it.is_copying(A))?;
    // The update is now only in C's pending log, and C cannot fold it until it hears from B.
    let routes = [(B, C), (C, B)];
    world.network.cut(&routes);
    world.wipe(B);
    world.network.drops_batches = false;
    world.run_for(10_000)?;
    world.network.mend(&routes);
    world.run_for(15_000)?;
    assert_eq!([A, B, C].map(|edge| world.spooled(edge)), [1, 1, 1]);
    world.wipe(C);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_receipt_drops_nothing_from_a_disk_that_did_not_give_it() -> Result<()> {
    let mut world = exporting(1, Tuning::default())?;
    let empty: Disk = world.node(A).disk.backup();
    world.add_at(A)?;
    world.run_for(100)?;
    world.export_once_from(A)?;
    world.replace_disk(A, empty);
    world.run_for(2000)?;
    (0..2).try_for_each(|_| world.add_at(A).map(drop))?;
    world.run_for(1000)?;
    world.fetch_export(0, A);
    world.run_for(1000)?;
    assert_eq!(world.spooled(A), 2);
    Ok(())
}

#[test]
fn an_edge_names_a_commit_that_has_all_that_it_has_dropped() -> Result<()> {
    let mut world = exporting(1, Tuning::default())?;
    let drain = |world: &mut World, commits, receipt: &Receipt| {
        let destination = Destination { id: 7, generation: 1, commits };
        match world
            .ask(A, Request::Drain(DrainRequest { destination, receipt: receipt.clone() }))?
        {
            Ok(Response::Drained(page)) => Ok(page),
            other => Err(anyhow::anyhow!("{other:?}")),
        }
    };
    let none = &Receipt::default();
    let mut pages = vec![drain(&mut world, 0, none)?];
    for _ in 0..2 {
        world.add_at(A)?;
        world.run_for(100)?;
        pages.push(drain(&mut world, 0, none)?);
    }
    let emptied = drain(&mut world, 5, &pages[2].receipt)?;
    // Commit 5 may be lost, and none of these askers has checked it.
    for receipt in [none, &pages[0].receipt, &pages[1].receipt] {
        assert_eq!(drain(&mut world, 9, receipt)?.destination.commits, 5);
    }
    assert_eq!(drain(&mut world, 9, &emptied.receipt)?.destination.commits, 9);
    Ok(())
}

#[test]
fn keys_that_are_only_exported_leave_nothing_on_an_edge_or_a_phone() -> Result<()> {
    let mut world = exporting(4, Tuning::default())?;
    let mut sizes = Vec::new();
    for day in 0..3_i64 {
        let bill = |key: i64| (relation("billing"), 1000 * day + key, TallyOp::Add(1));
        world.write_together_on_phone(0, &Vec::from_iter((0..500).map(bill)))?;
        world.sync(0, EdgeId(3))?;
        let writes = (500..1000).map(|key| world.tally_write(bill(key))).collect();
        world.write_together_at(A, writes, false);
        world.run_for(2000)?;
        world.sync(0, A)?;
        world.seats().chain(world.seats()).try_for_each(|edge| world.export_once_from(edge))?;
        world.run_for(7000)?;
        let disks = world.edges.iter().map(|it| &it.disk).chain([&world.phones[0].folder.disk]);
        sizes.push(Vec::from_iter(disks.map(Disk::bytes)));
    }
    // A key that was kept would take at least a byte.
    assert!(
        sizes[1].iter().zip(&sizes[2]).all(|(before, after)| *after < before + 400),
        "{sizes:?}"
    );
    world.heal_and_judge().map(drop)
}

#[test]
fn the_age_of_what_waits_for_the_export_outlives_a_restart() -> Result<()> {
    let mut world = exporting(3, Tuning::default())?;
    world.add_at(A)?;
    for minutes in 1..3 {
        world.run_for(58_000)?;
        world.kill(A);
        world.run_for(2_000)?;
        let waited_ms = world.status(A).export.waited_ms;
        assert!(waited_ms.abs_diff(minutes * 60_000) < 5_000, "it says {waited_ms} ms");
    }
    Ok(())
}
