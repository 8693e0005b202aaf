//! Totals that have outlived their batches, the adds that they hide, and the check that finds them.

use driftwood_protocol::{
    LedgerId,
    device::{Stage, WriteId},
};

use super::*;

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);
const F: EdgeId = EdgeId(5);

impl World {
    /// Adds to key 0 over HTTP, and gives what the client is told.
    pub(super) fn add_and_wait(&mut self, edge: EdgeId, amount: i64) -> Result<Told> {
        let write = self.tally_write((relation("impressions"), 0, TallyOp::Add(amount)));
        let claim = self.write_safely_at(edge, write)?;
        self.run_for(5000)?;
        Ok(self.record.claims[claim].told)
    }

    /// Adds to key 0 on phone 0, syncs at each of `edges`, and gives how far the add has come.
    pub(super) fn add_and_visit(&mut self, amount: i64, edges: &[EdgeId]) -> Result<Stage> {
        self.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(amount)))?;
        self.visit(edges)
    }

    pub(super) fn visit(&mut self, edges: &[EdgeId]) -> Result<Stage> {
        edges.iter().try_for_each(|&edge| self.sync(0, edge).and_then(|()| self.run_for(4000)))?;
        let device = &self.phones[0].device;
        Ok(device.stage(WriteId(device.status().saved)))
    }

    pub(super) fn impressions(&self) -> Result<Vec<u64>> {
        self.layout.edges().map(|edge| self.read_level(edge, "impressions")).collect()
    }

    /// Has A count `amount`, and tell all the edges that are not `deaf`.
    pub(super) fn spread_a_total_of(&mut self, amount: i64, deaf: &[EdgeId]) -> Result<Vec<Route>> {
        let routes = self.cut_off(deaf);
        self.run_for(5000)?;
        assert_eq!(self.add_and_wait(A, amount)?, Told::Safe);
        self.run_for(5000)?;
        Ok(routes)
    }

    pub(super) fn lose_its_disks(&mut self, loss: Loss) {
        let others = match loss {
            Loss::Two => Vec::new(),
            Loss::Three => self.carriers(),
            Loss::Pact => self.holders_of_a_copy(),
        };
        [A, B].into_iter().chain(others).for_each(|edge| self.wipe(edge));
    }

    /// Leaves a total of 5 on the edges that are not `deaf`, whose batch has died with three disks.
    fn outlive_a_batch(&mut self, deaf: &[EdgeId]) -> Result<Vec<Route>> {
        let routes = self.spread_a_total_of(5, deaf)?;
        self.lose_its_disks(Loss::Three);
        Ok(routes)
    }

    /// The phone's last add must be folded, and the count `sum`. After a third loss it lacks the lost 5, but
    /// does not fall below those, and every keeper reports what is left of them.
    pub(super) fn assert_exact_but_for(&mut self, loss: Loss, sum: u64) -> Result<()> {
        let in_books = if loss == Loss::Two { sum } else { sum - 5 };
        assert_eq!(self.visit(&[C; 5])?, Stage::Folded, "{loss:?}");
        assert!(self.impressions()?.iter().all(|&it| it == in_books.max(5)), "{loss:?}");
        self.run_for(10_000)?;
        for keeper in [A, B, C] {
            let lost = self.status(keeper).ledgers[0].lost;
            assert_eq!(lost, 5_u64.saturating_sub(in_books), "{loss:?}, at edge {keeper}");
        }
        self.heal_and_judge().map(drop)
    }

    /// How often `event` has happened in the edges' present runs.
    pub(super) fn times_anywhere(&mut self, event: &str) -> u64 {
        let edges = Vec::from_iter(self.layout.edges());
        edges.into_iter().filter_map(|it| self.status(it).events.get(event).copied()).sum()
    }

    /// For 30 s, phone 0 adds 1 and syncs at C every `gap_ms`.
    fn add_steadily(&mut self, gap_ms: u64) -> Result<()> {
        (0..30_000 / gap_ms).try_for_each(|_| {
            self.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(1)))?;
            self.sync(0, C)?;
            self.run_for(gap_ms)
        })
    }
}

/// Which disks are lost, of an add that was made while C was away.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Loss {
    /// A's and B's. A stand-in has the third copy.
    Two,
    /// The stand-in's too.
    Three,
    /// A's and B's, which have folded the add, and that of the edge with a copy of their book.
    Pact,
}

const LOSSES: [Loss; 3] = [Loss::Two, Loss::Three, Loss::Pact];

impl Loss {
    pub(super) fn cluster(self, edges: u16) -> Result<World> {
        match self {
            Self::Pact => settled_with(edges, Tuning { unfolded_bytes: 0, ..Tuning::default() }),
            _ => settled(edges),
        }
    }
}

/// A total of 5 has lost its disks, and a search for its batch would wait for F. Returns F's routes.
pub(super) fn while_the_search_waits(loss: Loss) -> Result<(World, Vec<Route>)> {
    let mut world = loss.cluster(6)?;
    let away = world.isolate(F);
    let routes = world.spread_a_total_of(5, &[C])?;
    world.lose_its_disks(loss);
    world.network.mend(&routes);
    world.run_for(12_000)?;
    Ok((world, away))
}

fn with_a_lost_total_of_five() -> Result<World> {
    let mut world = settled(6)?;
    let routes = world.outlive_a_batch(&[C])?;
    world.network.mend(&routes);
    world.run_for(12_000)?;
    assert_eq!(world.impressions()?, [5; 6], "the script has gone astray");
    Ok(world)
}

#[test]
fn a_write_folds_though_a_lost_total_hides_its_first_add() -> Result<()> {
    let mut world = with_a_lost_total_of_five()?;
    let add = |key| (relation("impressions"), key, TallyOp::Add(1));
    world.write_together_on_phone(0, &[add(0), add(1)])?;
    assert_eq!(world.visit(&[C; 3])?, Stage::Folded);
    world.write_on_phone(0, add(1))?;
    assert_eq!(world.visit(&[C; 3])?, Stage::Folded);
    world.heal_and_judge().map(drop)
}

#[test]
fn an_edge_shows_its_own_adds_on_top_of_a_lost_total() -> Result<()> {
    let mut world = with_a_lost_total_of_five()?;
    for (edge, amount) in [(A, 3), (B, 7), (C, 1), (D, 100)] {
        let before = world.read_level(edge, "impressions")?;
        assert_eq!(world.add_and_wait(edge, amount)?, Told::Safe);
        assert!(world.read_level(edge, "impressions")? >= before + amount as u64);
    }
    // Each shows at once at its own edge, and at most the lost 5 are hidden in the end.
    world.run_for(10_000)?;
    assert!(world.impressions()?.iter().all(|it| (111..=116).contains(it)));
    world.heal_and_judge().map(drop)
}

/// Adds that the total hides begin epochs. See `journal/bugs/epochs-starved-roll-calls.md`.
#[test]
fn a_lost_total_is_found_though_adds_go_on_under_it() -> Result<()> {
    for (gap_ms, delay_ms) in [(50, 20), (100, 20), (200, 20), (500, 20), (50, 200), (50, 400)] {
        let mut world = Loss::Pact.cluster(6)?;
        let routes = world.spread_a_total_of(1000, &[C])?;
        world.lose_its_disks(Loss::Pact);
        world.network.mend(&routes);
        world.mix.weather.delay_ms = delay_ms;
        world.add_steadily(gap_ms)?;
        assert_eq!(world.impressions()?, [1000; 6], "with an add every {gap_ms} ms");
        let (status, ledger) = (world.phones[0].device.status(), world.status(A).ledgers.remove(0));
        assert!(status.in_doubt == 0 && status.safe * gap_ms > 20_000, "{status:?}");
        assert!(ledger.lost > 0 && ledger.lost == ledger.uncounted, "{ledger:?}");
        world.heal_and_judge()?;
    }
    Ok(())
}

/// Seeds 50020227 and 60501310 of `--double-losses --slow-links`.
#[test]
fn a_phone_ends_equal_though_its_add_passes_a_lost_total_before_that_is_found() -> Result<()> {
    for loss in LOSSES {
        // The phone asks its keeper's mate too, and the last amount is just the one that was lost.
        for (amount, edges) in [(7, &[C][..]), (7, &[C, B, D]), (5, &[D, A])] {
            let (mut world, away) = while_the_search_waits(loss)?;
            let stage = world.add_and_visit(amount, edges)?;
            assert!(stage >= Stage::Safe, "{loss:?}: {stage:?}");
            world.network.mend(&away);
            world.assert_exact_but_for(loss, 5 + amount as u64)?;
        }
    }
    Ok(())
}

#[test]
fn it_does_so_too_if_the_keepers_restart_meanwhile() -> Result<()> {
    for loss in LOSSES {
        for (amount, restarted) in [(3, &[C][..]), (3, &[A, B, C]), (7, &[A, B, C])] {
            let (mut world, away) = while_the_search_waits(loss)?;
            [A, B]
                .into_iter()
                .try_for_each(|edge| world.ask(edge, Request::StopWaiting).map(drop))?;
            world.run_for(5000)?;
            world.add_and_visit(amount, &[C])?;
            restarted.iter().for_each(|&edge| world.kill(edge));
            world.run_for(8000)?;
            let stage = world.visit(&[C])?;
            assert!(stage >= Stage::Safe, "{loss:?}: {stage:?}");
            world.network.mend(&away);
            world.assert_exact_but_for(loss, 5 + amount as u64)?;
        }
    }
    Ok(())
}

#[test]
fn a_lost_total_is_found_though_it_reaches_its_keepers_after_their_recovery() -> Result<()> {
    for loss in LOSSES {
        // Only one edge keeps the total, and it is away while the keepers recover.
        let mut world = loss.cluster(6)?;
        let routes = world.spread_a_total_of(5, &[C, D])?;
        let last =
            if [world.carriers(), world.holders_of_a_copy()].concat().contains(&F) { E } else { F };
        world.lose_its_disks(loss);
        if loss == Loss::Pact {
            world.wipe(if last == F { E } else { F });
        }
        let away = world.isolate(last);
        world.network.mend(&routes);
        world.run_for(8000)?;
        [A, B].into_iter().try_for_each(|edge| world.ask(edge, Request::StopWaiting).map(drop))?;
        world.run_for(8000)?;
        // While totals change they are not compared, which would have them suspected at once.
        world.write_on_phone(1, (relation("impressions"), 1, TallyOp::Add(1)))?;
        world.sync(1, C)?;
        world.run_for(500)?;
        world.network.mend(&away);
        while world.read_level(A, "impressions")? < 5 {
            world.run_for(10)?;
        }
        let stage = world.add_and_visit(3, &[A])?;
        assert!(stage >= Stage::Safe, "{stage:?}");
        world.assert_exact_but_for(loss, 8)?;
    }
    Ok(())
}

#[test]
fn a_lost_total_above_the_leaf_is_found_too() -> Result<()> {
    // The first two ledgers have a parent, and the third's keepers hold only that.
    let mut world = settled_tall(9)?;
    let routes = world.outlive_a_batch(&[C, D, E, F])?;
    world.network.mend(&routes);
    while world.read_level(C, "impressions")? < 5 {
        // While totals change they are not compared, which would have them suspected at once.
        let write = world.tally_write((relation("impressions"), 1, TallyOp::Add(1)));
        world.write_at(C, write, false);
        world.run_for(200)?;
    }
    let stage = world.add_and_visit(3, &[C])?;
    assert!(stage >= Stage::Safe, "{stage:?}");
    world.assert_exact_but_for(Loss::Three, 8)?;
    world.run_for(2000)?;
    let ledger = world.status(C).ledgers.remove(0);
    assert_eq!((ledger.uncounted, ledger.lost), (0, 2));
    Ok(())
}

/// Seed 73100040 of `--double-losses --slow-links`.
#[test]
fn what_a_search_has_found_outlives_a_restart() -> Result<()> {
    for loss in LOSSES {
        let mut world = loss.cluster(6)?;
        let routes = world.spread_a_total_of(5, &[C])?;
        world.lose_its_disks(loss);
        world.network.mend(&routes);
        world.run_for(32_000)?;
        // A second search would wait for F, as it waits for slow links in the seed.
        world.isolate(F);
        [A, B, C].into_iter().for_each(|edge| world.kill(edge));
        world.run_for(2000)?;
        assert_eq!(world.status(C).ledgers[0].lost, if loss == Loss::Two { 0 } else { 5 });
        let stage = world.add_and_visit(7, &[C, C])?;
        assert_eq!(stage, Stage::Folded);
        assert_eq!(world.read_level(C, "impressions")?, if loss == Loss::Two { 12 } else { 7 });
        assert_eq!(world.status(C).ledgers[0].lost, 0);
    }
    Ok(())
}

/// All three keepers are short of the total, and the phone brings its add before the stand-in does.
#[test]
fn an_add_that_is_sent_again_under_its_own_total_is_safe_after_two_lost_disks() -> Result<()> {
    let mut world = settled(6)?;
    let routes = world.cut_off(&[C]);
    world.run_for(5000)?;
    world.add_and_visit(5, &[A])?;
    let stand_ins = world.carriers();
    let away = world.cut_off(&stand_ins);
    world.lose_its_disks(Loss::Two);
    world.network.mend(&routes);
    world.run_for(12_000)?;
    assert_eq!(world.status(C).ledgers[0].uncounted, 5, "the script has gone astray");
    world.visit(&[C, C])?;
    assert_eq!(world.status(C).ledgers[0].uncounted, 0, "the script has gone astray");
    world.network.mend(&away);
    world.assert_exact_but_for(Loss::Two, 5)
}

#[test]
fn status_says_which_keeper_a_pact_has_left_out() -> Result<()> {
    for (loss, left_out) in [(Loss::Two, None), (Loss::Pact, Some(C))] {
        let mut world = loss.cluster(6)?;
        let routes = world.spread_a_total_of(5, &[C])?;
        assert_eq!(world.status(A).ledgers[0].left_out, left_out);
        world.network.mend(&routes);
        world.run_for(5000)?;
        assert_eq!(world.status(A).ledgers[0].left_out, None);
    }
    Ok(())
}

#[test]
fn an_add_that_is_sent_again_under_its_own_total_is_safe_after_two_power_cuts() -> Result<()> {
    let mut world = settled(6)?;
    for edge in [D, E] {
        world.kill(edge);
        world.node(edge).disk.vouched = false;
    }
    world.run_for(80_000)?;
    let routes = [(A, C), (B, C), (C, A), (C, B)];
    world.network.cut(&routes);
    world.add_and_visit(5, &[A])?;
    world.run_for(15_000)?;
    assert_eq!(world.status(C).ledgers[0].uncounted, 5, "the script has gone astray");
    world.visit(&[C])?;
    assert_eq!(world.status(C).ledgers[0].uncounted, 0, "the script has gone astray");
    world.network.mend(&routes);
    assert_eq!(world.visit(&[C; 4])?, Stage::Folded);
    assert_eq!(world.impressions()?, [5; 6]);
    Ok(())
}

/// C has the total of an add of 5, and is given a new add of 3. The missing batch then comes from B,
/// which has just restarted.
#[test]
fn one_lost_disk_and_one_lost_witness_put_no_add_in_doubt() -> Result<()> {
    let mut world = settled(6)?;
    let away = world.isolate(C);
    world.wipe(F);
    world.run_for(4000)?;
    world.add_and_wait(A, 5)?;
    world.network.mend(&away);
    let stand_ins = world.carriers();
    let apart = world.cut_off(&[&[A, B][..], &stand_ins].concat());
    world.run_for(8000)?;
    assert!(world.add_and_visit(3, &[C])? >= Stage::Safe, "the script has gone astray");
    world.kill(B);
    world.node(B).disk.vouched = false;
    world.network.mend(&apart);
    let away = world.cut_off(&[&[A][..], &stand_ins].concat());
    world.run_for(6000)?;
    world.network.mend(&away);
    assert_eq!(world.visit(&[C; 4])?, Stage::Folded);
    assert_eq!(world.impressions()?, [8; 6]);
    Ok(())
}

/// Seed 50020548 of `--double-losses --slow-links`.
#[test]
fn a_stamp_on_top_of_a_lost_total_hides_no_more_than_was_lost() {
    let story = || {
        let mut world = settled(9)?;
        let routes = world.outlive_a_batch(&[C])?;
        world.run_for(5000)?;
        // D cannot reach the keepers, and shows the stamp on top of the total that it was prepared on.
        let stamp = world.prepare_add(A, 3)?;
        let apart = world.cut_off(&[A, B, C]);
        world.commit(D, &stamp)?;
        world.run_for(5000)?;
        world.network.mend(&[routes, apart].concat());
        world.run_for(20_000)?;
        world.layout.edges().for_each(|edge| world.kill(edge));
        world.run_for(20_000)?;
        assert_eq!(world.impressions()?, [8; 9], "the script has gone astray");
        let mut claims = Vec::new();
        for edge in [D, EdgeId(6)] {
            let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
            claims.push(world.write_safely_at(edge, write)?);
        }
        world.run_for(20_000)?;
        assert!(claims.iter().all(|&it| world.told()[it] == Told::Safe));
        // Each shows on top of the 8 at its own edge. They may hide each other.
        assert!(world.impressions()?.iter().all(|it| (9..=10).contains(it)));
        world.heal_and_judge()
    };
    story().unwrap();
}

#[test]
fn a_lost_total_hides_only_its_own_amount() -> Result<()> {
    for (amount, edge) in [(3, A), (7, C), (3, D)] {
        let mut world = with_a_lost_total_of_five()?;
        // The first reply is lost, and by the second the add may have passed the total.
        world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(amount)))?;
        world.sync(0, edge)?;
        world.relaunch(0)?;
        world.run_for(3000)?;
        assert_eq!(world.visit(&[B])?, Stage::Folded);
        // This one passes it, if the first has not. Later ones are not hidden.
        world.add_and_visit(2, &[edge])?;
        assert_eq!(world.add_and_visit(10, &[edge, edge])?, Stage::Folded);
        assert_eq!(world.impressions()?, [amount as u64 + 12; 6]);
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn no_total_is_called_lost_while_a_silent_edge_may_have_its_batch() -> Result<()> {
    let mut world = settled(6)?;
    let routes = world.outlive_a_batch(&[C])?;
    let routes_of_f = world.isolate(F);
    world.network.mend(&routes);
    world.run_for(8000)?;
    for edge in [A, B] {
        _ = world.ask(edge, Request::StopWaiting)?;
    }
    assert_eq!(world.add_and_wait(A, 1)?, Told::Safe);
    assert!(world.add_and_visit(3, &[A, B, D])? >= Stage::Safe);
    assert_eq!(world.status(A).ledgers[0].lost, 0);
    world.network.mend(&routes_of_f);
    assert_eq!(world.visit(&[A; 6])?, Stage::Folded);
    assert!(world.status(A).ledgers[0].lost > 0);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_total_that_has_only_overtaken_its_batch_begins_no_roll_call_and_no_epoch() -> Result<()> {
    // The mates may fold the batch without the keeper, which then gets it only as a total.
    for unfolded_bytes in [0, 1 << 20] {
        let mut world = settled_with(6, Tuning { unfolded_bytes, ..Tuning::default() })?;
        let routes = [(A, C), (B, C), (C, A), (C, B)];
        world.network.cut(&routes);
        world.add_and_wait(A, 5)?;
        world.run_for(10_000)?;
        assert_eq!(world.status(C).ledgers[0].uncounted, 5, "the script has gone astray");
        world.add_and_visit(3, &[C])?;
        world.network.mend(&routes);
        world.heal_and_judge()?;
        assert_eq!(world.phones[0].device.status().in_doubt, 0);
        assert!(!world.paths.contains_key("roll_calls"));
        assert!(!world.paths.contains_key("updates_perhaps_hidden"));
    }
    Ok(())
}

#[test]
fn a_total_that_survives_only_in_a_parent_hides_no_more_than_was_lost() -> Result<()> {
    // The first two ledgers have a parent, and the third's keepers hold only that.
    let mut world = settled_tall(9)?;
    let routes = world.outlive_a_batch(&[C, D, E, F])?;
    world.network.mend(&routes);
    world.run_for(15_000)?;
    assert_eq!(world.impressions()?, [5; 9]);
    assert_eq!(world.status(A).ledgers[0].uncounted, 0, "the script has gone astray");
    for edge in [A, D] {
        assert_eq!(world.add_and_wait(edge, 1)?, Told::Safe);
    }
    assert_eq!(world.add_and_visit(3, &[A; 3])?, Stage::Folded);
    assert!(world.impressions()?.iter().all(|it| (6..=7).contains(it)));
    world.heal_and_judge().map(drop)
}

/// D and E have shown a stamp of 10 for A's ledger, and both have lost their disks.
fn after_losing_both_carriers() -> Result<(World, u64)> {
    let mut world = settled(6)?;
    let stamp = world.prepare_add(A, 10)?;
    let routes = world.cut_off(&[A, B, C]);
    // Only one of the other two edges can stand in.
    let apart = [(D, F), (F, D)];
    world.network.cut(&apart);
    world.run_for(5000)?;
    world.commit(D, &stamp)?;
    world.run_for(5000)?;
    assert_eq!(world.read_level(E, "impressions")?, 10, "the script has gone astray");
    [D, E].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&[&routes[..], &apart].concat());
    world.run_for(15_000)?;
    // A third edge may have been given the stamp.
    let counted = world.status(A).ledgers[0].writers as u64 * 10;
    assert_eq!(world.impressions()?, [counted; 6], "a total has outlived its write");
    Ok((world, counted))
}

#[test]
fn a_stamp_that_dies_with_its_two_carriers_hides_no_add() -> Result<()> {
    let (mut world, counted) = after_losing_both_carriers()?;
    assert_eq!(
        (world.add_and_wait(A, 1)?, world.impressions()?),
        (Told::Safe, vec![counted + 1; 6])
    );
    Ok(())
}

#[test]
fn a_stamp_that_dies_with_its_two_carriers_hides_no_add_while_another_ledger_counts() -> Result<()>
{
    let (mut world, counted) = after_losing_both_carriers()?;
    let add_elsewhere = |world: &mut World, times| {
        (0..times).try_for_each(|_| {
            let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
            world.write_at(F, write, false);
            world.run_for(500)
        })
    };
    add_elsewhere(&mut world, 60)?;
    assert_eq!(world.add_and_wait(A, 3)?, Told::Safe);
    add_elsewhere(&mut world, 10)?;
    world.run_for(30_000)?;
    assert_eq!(world.impressions()?, [counted + 73; 6]);
    Ok(())
}

/// A carrier has shown 1,120 for a ledger that is then sealed, and whose book comes to less.
fn with_a_carriers_sum_above_a_seal() -> Result<World> {
    // The budget allows one summary in about half a minute, so the last add is in none.
    let mut world = settled_with(6, Tuning { log_bytes: 1, ..Tuning::default() })?;
    world.add_and_wait(A, 100)?;
    world.run_for(30_000)?;
    for _ in 0..2 {
        world.write_over_http(A, "impressions", TallyOp::Add(10))?;
        world.run_for(2000)?;
    }
    [A, B, C].into_iter().for_each(|edge| world.wipe(edge));
    world.run_for(8000)?;
    // D shows the stamp on top of the lost total. At the keepers it passes that total.
    let stamp = world.prepare_add(A, 1000)?;
    let routes = world.cut_off(&[A, B, C]);
    world.commit(D, &stamp)?;
    world.network.mend(&routes);
    world.run_for(8000)?;
    let charter = world.seal(LedgerId(0))?;
    world.succeed(LedgerId(0), charter)?;
    world.run_for(30_000)?;
    assert_eq!(world.impressions()?, [1120; 6], "the script has gone astray");
    Ok(world)
}

/// Seed 97510763 of `--seals --slow-links`.
#[test]
fn a_sealed_ledger_reports_a_lost_total_above_its_seal_through_restarts() {
    let stage_after = |restarted: &[EdgeId]| {
        let mut world = with_a_carriers_sum_above_a_seal()?;
        // If a restart began the search anew, it would wait for F.
        let away = world.isolate(F);
        [A, B, C].into_iter().for_each(|edge| world.kill(edge));
        world.run_for(8000)?;
        assert_eq!(world.add_and_visit(3, &[C])?, Stage::Folded);
        restarted.iter().for_each(|&edge| world.kill(edge));
        world.run_for(8000)?;
        world.network.mend(&away);
        world.run_for(20_000)?;
        let stage = world.visit(&[C; 4])?;
        assert!(world.status(C).ledgers[0].lost > 0);
        anyhow::Ok((stage, world.impressions()?))
    };
    for restarted in [&[][..], &[A, B, C]] {
        assert_eq!(stage_after(restarted).unwrap(), (Stage::Folded, vec![1120; 6]));
    }
}

#[test]
fn doubts_list_what_a_stamp_on_a_lost_total_hides_after_the_seal() {
    let story = || {
        let mut world = with_a_carriers_sum_above_a_seal()?;
        assert_eq!(world.add_and_visit(3, &[C; 4])?, Stage::Folded, "the script has gone astray");
        assert_eq!(world.impressions()?, [1120; 6], "the script has gone astray");
        match world.ask(B, Request::Doubts(LedgerId(0), None))?? {
            Response::Doubts(doubts) => Ok(doubts.cells.iter().map(|it| it.amount).sum::<u64>()),
            other => bail!("{other:?}"),
        }
    };
    assert!(story().unwrap() >= 3, "the report lacks an update that the stamp hides");
}

#[test]
fn a_backup_from_a_pact_whose_two_disks_were_lost_merges_with_what_came_after() -> Result<()> {
    let mut world = settled_with(3, Tuning { unfolded_bytes: 0, ..Tuning::default() })?;
    let routes = world.isolate(C);
    world.run_for(6000)?;
    world.add_and_wait(A, 5)?;
    world.run_for(7000)?;
    let backup = world.node(A).disk.backup();
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(10_000)?;
    world.add_and_wait(C, 30)?;
    world.replace_disk(A, backup);
    world.heal_and_judge()?;
    world.run_for(2000)?;
    assert_eq!(world.impressions()?, [35; 3]);
    Ok(())
}

#[test]
fn a_phone_is_reset_for_an_add_that_a_lost_total_hides() -> Result<()> {
    let mut world = with_a_lost_total_of_five()?;
    for key in [0, 1] {
        world.write_on_phone(0, (relation("impressions"), key, TallyOp::Add(1)))?;
    }
    assert_eq!(world.visit(&[A, A])?, Stage::Folded);
    assert_eq!(world.impressions()?, [5; 6]);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_phone_is_reset_for_a_batch_that_passes_a_lost_total() -> Result<()> {
    let mut world = with_a_lost_total_of_five()?;
    for amount in [3, 3, 1, 10] {
        world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(amount)))?;
    }
    assert_eq!(world.visit(&[A, A])?, Stage::Folded);
    assert_eq!(world.impressions()?, [17; 6]);
    world.heal_and_judge().map(drop)
}

#[test]
fn an_edge_shows_its_add_on_top_of_a_lost_total_while_another_is_silent() -> Result<()> {
    let mut world = with_a_lost_total_of_five()?;
    let elsewhere = world.tally_write((relation("impressions"), 1, TallyOp::Add(1)));
    world.write_safely_at(A, elsewhere)?;
    world.run_for(5000)?;
    let routes = world.isolate(F);
    assert_eq!(world.add_and_wait(A, 3)?, Told::Safe);
    assert_eq!(world.read_level(A, "impressions")?, 8);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

/// By then no keeper is wary of its recovery any more.
#[test]
fn a_phone_is_reset_for_an_add_that_is_hidden_long_after_the_loss() -> Result<()> {
    for (amount, restarts) in [(3, false), (7, false), (3, true), (7, true)] {
        let mut world = with_a_lost_total_of_five()?;
        world.visit(&[A; 15])?;
        let epochs = world.times_anywhere("updates_perhaps_hidden");
        world.visit(&[A; 5])?;
        assert_eq!(
            world.times_anywhere("updates_perhaps_hidden"),
            epochs,
            "nothing has been hidden"
        );
        world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(amount)))?;
        world.sync(0, A)?;
        world.run_for(100)?;
        [A, B, C].into_iter().filter(|_| restarts).for_each(|edge| world.kill(edge));
        world.assert_exact_but_for(Loss::Three, 5 + amount as u64)?;
    }
    Ok(())
}

impl World {
    /// Runs until `is_done`, for at most a minute. Another key keeps changing, so no totals are compared.
    fn stay_busy_until(&mut self, is_done: impl Fn(&mut Self) -> Result<bool>) -> Result<()> {
        for _ in 0..240 {
            if is_done(self)? {
                return Ok(());
            }
            let write = self.tally_write((relation("impressions"), 1, TallyOp::Add(1)));
            self.write_at(C, write, false);
            self.run_for(250)?;
        }
        bail!("a minute has passed")
    }

    /// Has phone 0 take a writer in the first ledger.
    fn settle_at_home(&mut self) -> Result<()> {
        self.write_on_phone(0, (relation("impressions"), 1, TallyOp::Add(1)))?;
        self.visit(&[C, C]).map(drop)
    }

    /// As soon as `edge` sends devices the `total`, phone 0 fetches that, and adds the `amount` on top.
    fn add_on_top_of(&mut self, total: u64, edge: EdgeId, amount: i64) -> Result<()> {
        self.stay_busy_until(|world| {
            let replica = world.core(edge).replica_for_devices();
            Ok(replica.level(relation("impressions"), &0.into()).up >= total)
        })?;
        self.sync(0, edge)?;
        self.run_for(300)?;
        self.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(amount)))?;
        self.sync(0, edge)?;
        self.run_for(300)
    }
}

#[test]
fn a_phone_ends_equal_though_it_passes_a_lost_total_that_only_a_stamp_had() -> Result<()> {
    // The second amount is just the one that was lost.
    for (edge, amount) in [(E, 7), (E, 5), (E, 1)] {
        let mut world = settled(6)?;
        let routes = world.spread_a_total_of(5, &[C, E, F])?;
        let stamp = world.prepare_add(A, 3)?;
        [A, B, D].into_iter().for_each(|edge| world.wipe(edge));
        world.network.mend(&routes);
        world.run_for(30_000)?;
        world.settle_at_home()?;
        assert_eq!(world.impressions()?, [0; 6], "the script has gone astray");
        let apart = world.cut_off(&[A, B, C]);
        world.commit(E, &stamp)?;
        world.network.mend(&apart);
        world.add_on_top_of(8, edge, amount)?;
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_phone_ends_equal_though_it_passes_a_lost_total_that_no_keeper_was_sent() -> Result<()> {
    // The last edge has the first ledger's totals from C, and no link to the keepers that will ask for theirs.
    let (mut world, last) = (settled(21)?, EdgeId(20));
    world.settle_at_home()?;
    let deaf = Vec::from_iter(world.seats().filter(|it| ![A, B, D, last].contains(it)));
    let routes = world.spread_a_total_of(5, &deaf)?;
    world.run_for(10_000)?;
    assert_eq!(world.carriers(), [D], "the script has gone astray");
    let away = world.isolate(last);
    world.run_for(5000)?;
    [A, B, D].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    let until = |at| move |world: &mut World| Ok(world.now >= at);
    world.stay_busy_until(until(world.now + 12_000))?;
    world.network.mend(&away);
    world.stay_busy_until(until(world.now + 14_000))?;
    world.add_on_top_of(5, last, 7)?;
    world.heal_and_judge().map(drop)
}

#[test]
fn a_total_whose_writes_a_roll_call_finds_begins_no_epoch() -> Result<()> {
    let mut world = settled(6)?;
    let routes = world.spread_a_total_of(5, &[C])?;
    let stand_in = world.carriers()[0];
    for to in world.seats() {
        let has_batches = |it: &Bytes| ["Offer", "Answer"].iter().any(|kind| is_of_kind(it, kind));
        world.network.filters.insert((stand_in, to), has_batches);
    }
    world.lose_its_disks(Loss::Two);
    world.network.mend(&routes);
    world.run_for(8000)?;
    [A, B].into_iter().try_for_each(|edge| world.ask(edge, Request::StopWaiting).map(drop))?;
    world.run_for(20_000)?;
    assert!(world.status(C).events.contains_key("roll_calls"), "the script has gone astray");
    world.network.filters.clear();
    world.run_for(20_000)?;
    // The two that have recovered begin one for their disks.
    assert_eq!(world.status(C).events.get("updates_perhaps_hidden"), None);
    world.assert_exact_but_for(Loss::Two, 5)
}

#[test]
fn a_phone_ends_equal_though_it_passes_a_lost_total_that_a_retired_edge_brings_back() -> Result<()>
{
    let mut world = settled(7)?;
    let last = EdgeId(6);
    let routes = world.spread_a_total_of(5, &[C, E, F])?;
    assert_eq!(world.carriers(), [D], "the script has gone astray");
    let away = world.isolate(last);
    [A, B, D].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(500)?;
    world.impose(world.layout.without(last)?.settled(), &[A, C, E])?;
    world.run_for(40_000)?;
    world.settle_at_home()?;
    assert_eq!(world.impressions()?, [0; 6], "the script has gone astray");
    world.network.mend(&away);
    let first = loop {
        world.run_for(20)?;
        let count = |&edge: &EdgeId| {
            world.core(edge).replica_for_devices().level(relation("impressions"), &0.into()).up
        };
        if let Some(edge) = world.layout.edges().find(|it| count(it) == 5) {
            break edge;
        }
    };
    world.add_on_top_of(5, first, 7)?;
    world.heal_and_judge().map(drop)
}
