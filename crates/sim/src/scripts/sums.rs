//! Totals of several ledgers, under which more than one of those ledgers takes adds.

use std::ops::RangeInclusive;

use anyhow::ensure;
use driftwood_protocol::{Storage, device::Stage};
use rand::prelude::*;

use super::{early_totals::with_a_total_ahead_of_its_report, *};

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);
const F: EdgeId = EdgeId(5);

#[test]
fn adds_in_two_ledgers_pass_a_lost_total_together() -> Result<()> {
    let (mut world, holders, away) = with_a_total_ahead_of_its_report()?;
    holders.iter().for_each(|&edge| world.wipe(edge));
    let token = world.token_of_a_read(A)?;
    world.request(F, Request::Reach(token))?;
    world.run_for(12_000)?;
    assert!(world.add_and_visit(7, &[A])? >= Stage::Safe);
    // The count has passed the total, so this add shows in full.
    assert_eq!(world.add_and_wait(F, 7)?, Told::Safe);
    assert_eq!((world.visit(&[A, A])?, world.read_level(A, "impressions")?), (Stage::Folded, 14));
    world.network.mend(&away);
    assert_eq!((world.visit(&[A; 6])?, world.impressions()?), (Stage::Folded, vec![14; 9]));
    world.heal_and_judge().map(drop)
}

/// A has heard a total of 5 for all the ledgers but the last, and has no report of that add.
struct Story {
    world: World,
    /// The three edges that have the add, the stand-in last, and the routes to them, which are cut.
    holders: Vec<EdgeId>,
    away: Vec<Route>,
    /// The third keeper of the add's ledger, which has heard nothing of it.
    other: EdgeId,
}

impl Story {
    /// The total is one level above the ledgers among 9 edges, two among 15, and three among 27.
    fn begin(edges: u16) -> Result<Self> {
        let mut world = settled_tall(edges)?;
        let [first, second, other] = [6, 5, 4].map(|back| EdgeId(edges - back));
        let deaf = Vec::from_iter((0..first.0).map(EdgeId).chain([other]));
        let routes = world.cut_off(&deaf);
        world.run_for(30_000)?;
        assert_eq!(world.add_and_wait(first, 5)?, Told::Safe);
        let holders = [vec![first, second], world.carriers()].concat();
        let issuer = (edges - 3..edges).map(EdgeId).find(|it| !holders.contains(it));
        let token = world.token_of_a_read(issuer.context("all stand in")?)?;
        world.network.mend(&routes);
        let away = world.cut_off(&holders);
        world.request(A, Request::Reach(token))?;
        let total = world.read_level(A, "impressions")?;
        assert_eq!((total, holders.len()), (5, 3), "the script has gone astray");
        Ok(Self { world, holders, away, other })
    }

    fn restart_all(&mut self) -> Result<()> {
        Vec::from_iter(self.world.seats()).into_iter().for_each(|edge| self.world.kill(edge));
        self.world.run_for(8000)
    }

    /// Brings the holders back, less so many disks. Phone 0's add must not have waited for that.
    fn end(mut self, lost_disks: usize, added: u64) -> Result<()> {
        let world = &mut self.world;
        assert!(world.visit(&[A, B, C])? >= Stage::Safe, "beside {:?}", self.other);
        self.holders[..lost_disks].iter().for_each(|&edge| world.wipe(edge));
        world.network.mend(&self.away);
        let count = if lost_disks == 3 { added } else { added + 5 };
        self.judge(count..=count)
    }

    fn judge(mut self, count: RangeInclusive<u64>) -> Result<()> {
        let world = &mut self.world;
        let (found, counts) = (world.visit(&[A; 10])?, world.impressions()?);
        ensure!(
            found == Stage::Folded && counts.iter().all(|it| count.contains(it)),
            "{found:?}, {counts:?} for {count:?}"
        );
        ensure!(world.add_and_visit(1, &[A, A])? == Stage::Folded);
        world.heal_and_judge().map(drop)
    }
}

#[test]
fn two_ledgers_count_on_under_a_total_at_any_height() -> Result<()> {
    for edges in [9, 15, 27] {
        for (lost_disks, restarts) in [(0, false), (2, false), (2, true), (3, false), (3, true)] {
            let mut story = Story::begin(edges)?;
            // The other keeper hears of the total only with this add, which has passed it.
            assert!(story.world.add_and_visit(7, &[A; 5])? >= Stage::Safe);
            if restarts {
                story.restart_all()?;
            }
            story.world.add_and_wait(story.other, 7)?;
            if restarts {
                story.restart_all()?;
            }
            story.end(lost_disks, 14)?;
        }
    }
    Ok(())
}

#[test]
fn adds_that_two_ledgers_take_at_once_are_both_safe() -> Result<()> {
    for (edges, lost_disks) in [(9, 2), (9, 3), (15, 2), (15, 3)] {
        let mut story = Story::begin(edges)?;
        let (world, other) = (&mut story.world, story.other);
        let token = world.token_of_a_read(A)?;
        world.request(other, Request::Reach(token))?;
        world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(7)))?;
        world.sync(0, A)?;
        assert_eq!(world.add_and_wait(other, 7)?, Told::Safe);
        story.end(lost_disks, 14)?;
    }
    Ok(())
}

#[test]
fn a_ledger_counts_on_though_it_hears_a_total_that_was_passed_elsewhere() -> Result<()> {
    for is_by_token in [false, true] {
        let mut story = Story::begin(9)?;
        let world = &mut story.world;
        let token = world.token_of_a_read(A)?;
        [B, C, F]
            .into_iter()
            .try_for_each(|it| world.request(it, Request::Reach(token.clone())).map(drop))?;
        // F learns of the add as its carrier, or from a token, and takes another before any report.
        world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(7)))?;
        world.sync(0, if is_by_token { A } else { F })?;
        world.run_for(50)?;
        if is_by_token {
            let token = world.token_of_a_read(A)?;
            world.request(F, Request::Reach(token))?;
        }
        let apart = world.cut_off(&[A, B, C]);
        world.run_for(1000)?;
        world.add_and_wait(F, 7)?;
        world.network.mend(&apart);
        story.end(3, 14)?;
    }
    Ok(())
}

/// Only the other ledger's keepers are shown the third copy, and no total changes with that.
#[test]
fn a_third_copy_in_another_ledger_explains_a_total_after_its_add_was_sent_again() -> Result<()> {
    for pause_ms in (0..2400).step_by(300) {
        let mut world = settled_tall(9)?;
        let stamp = world.prepare_add(D, 5)?;
        let routes = world.cut_off(&[A, B, C, F]);
        world.run_for(15_000)?;
        world.commit(D, &stamp)?;
        world.run_for(5000)?;
        let stand_ins = world.carriers();
        [D, E].into_iter().for_each(|edge| world.wipe(edge));
        world.network.mend(&routes);
        let away = world.cut_off(&stand_ins);
        world.run_for(20_000)?;
        assert!(world.add_and_visit(3, &[A])? >= Stage::Safe);
        world.commit(F, &stamp)?;
        assert_eq!(
            (world.visit(&[A, A])?, world.read_level(A, "impressions")?),
            (Stage::Folded, 8)
        );
        world.run_for(pause_ms)?;
        // While this edge is away no roll call can end.
        let absent = (6..9).map(EdgeId).find(|it| pause_ms % 600 == 0 && !stand_ins.contains(it));
        let cut = absent.map(|it| world.isolate(it)).unwrap_or_default();
        world.network.mend(&away);
        assert_eq!((world.visit(&[A; 6])?, world.impressions()?), (Stage::Folded, vec![8; 9]));
        world.network.mend(&cut);
        world.heal_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_steady_flow_of_read_tokens_holds_no_add_back_and_begins_no_roll_call() -> Result<()> {
    let mut world = settled_tall(15)?;
    let (writer, relay, issuer) = (EdgeId(6), EdgeId(9), EdgeId(12));
    let (mut written_at, mut longest_wait_ms, mut overtaken) = (world.now, 0, 0);
    for _ in 0..150 {
        let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(5)));
        world.write_at(writer, write, false);
        world.run_for(50)?;
        // The issuer holds only the sum of the first four ledgers, and hears it before their keepers.
        for (from, to) in [(writer, relay), (relay, issuer), (issuer, A)] {
            let token = world.token_of_a_read(from)?;
            world.request(to, Request::Reach(token))?;
            let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
            world.write_at(to, write, false);
        }
        overtaken += u32::from(
            world.read_level(A, "impressions")? > world.read_level(B, "impressions")? + 1,
        );
        longest_wait_ms = longest_wait_ms.max(world.now - written_at);
        let status = world.phones[0].device.status();
        if status.safe == status.saved {
            world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(1)))?;
            written_at = world.now;
        }
        world.sync(0, A)?;
        world.run_for(100)?;
    }
    assert!(longest_wait_ms <= 1000, "{longest_wait_ms} ms");
    assert!(overtaken >= 20, "the script has gone astray");
    assert_eq!(
        [world.times_anywhere("roll_calls"), world.times_anywhere("updates_perhaps_hidden")],
        [0, 0]
    );
    world.heal_and_judge().map(drop)
}

#[test]
fn only_the_lost_one_of_two_early_totals_hides_an_add() -> Result<()> {
    let (mut world, holders, away) = with_a_total_ahead_of_its_report()?;
    // F gets the first add. A hears of the second only as a total of 10, and its disks are lost.
    world.network.mend(&away);
    let apart = world.cut_off(&[A, B, C]);
    world.run_for(15_000)?;
    let deaf = world.isolate(F);
    world.run_for(15_000)?;
    assert_eq!(world.add_and_wait(D, 5)?, Told::Safe);
    let lost = [&holders[..2], &world.carriers()].concat();
    let issuer = (6..9).map(EdgeId).find(|it| !lost.contains(it)).context("all stand in")?;
    let token = world.token_of_a_read(issuer)?;
    let link = [(A, issuer), (issuer, A)];
    world.network.mend(&link);
    world.request(A, Request::Reach(token))?;
    world.network.cut(&link);
    assert_eq!(world.read_level(A, "impressions")?, 10, "the script has gone astray");
    assert!(world.add_and_visit(12, &[A])? >= Stage::Safe);
    lost.iter().for_each(|&edge| world.wipe(edge));
    world.network.mend(&[apart, deaf].concat());
    assert_eq!((world.visit(&[A; 8])?, world.impressions()?), (Stage::Folded, vec![17; 9]));
    world.heal_and_judge().map(drop)
}

#[test]
fn the_tree_may_change_under_a_total_that_is_early_or_lost() -> Result<()> {
    for lost_disks in [2, 3] {
        let mut story = Story::begin(9)?;
        let world = &mut story.world;
        world.add_and_visit(7, &[A; 5])?;
        world.add_and_wait(F, 7)?;
        let new = (9..15).map(EdgeId);
        let routes =
            new.flat_map(|new| story.holders.iter().flat_map(move |&it| [(it, new), (new, it)]));
        let routes = Vec::from_iter(routes);
        world.network.cut(&routes);
        story.away.extend(routes);
        // Five ledgers need another level.
        world.mix.duration_ms = u64::MAX;
        world.appoint_beside(A, changes::more("new", 6));
        world.run_for(30_000)?;
        world.mix.duration_ms = 0;
        assert_eq!(world.layout.ledgers().len(), 5, "the script has gone astray");
        story.end(lost_disks, 14)?;
    }
    Ok(())
}

/// A and its mates are cut off as F's search ends.
#[test]
fn a_phone_ends_equal_though_only_another_ledger_has_found_the_total_lost() -> Result<()> {
    for pause_ms in (0..6000).step_by(300) {
        let mut story = Story::begin(9)?;
        let world = &mut story.world;
        let stamp = world.prepare_add(F, 7)?;
        world.add_and_visit(3, &[A; 5])?;
        story.holders.iter().for_each(|&edge| world.wipe(edge));
        world.network.mend(&story.away);
        // A restart begins a keeper's search again.
        world.run_for(pause_ms)?;
        [A, B, C].into_iter().for_each(|edge| world.kill(edge));
        while world.status(F).ledgers[0].lost == 0 {
            assert!(world.now < 300_000, "the script has gone astray");
            world.run_for(1)?;
        }
        let apart = [A, B, C].map(|edge| world.isolate(edge)).concat();
        world.commit(F, &stamp)?;
        [D, E, F].into_iter().for_each(|edge| world.kill(edge));
        world.run_for(8000)?;
        world.visit(&[A])?;
        world.network.mend(&apart);
        assert_eq!((world.visit(&[A; 8])?, world.impressions()?), (Stage::Folded, vec![10; 9]));
        assert_eq!(world.add_and_visit(1, &[A, A])?, Stage::Folded);
        // No keeper searches for it again.
        assert!(!world.status(F).events.contains_key("totals_found_without_batches"));
        world.heal_and_judge()?;
    }
    Ok(())
}

impl Story {
    /// A restart, a large read token, a link that drops, or if it `may_add` an add. Gives what that adds.
    fn do_something(&mut self, may_add: bool, rng: &mut StdRng) -> Result<u64> {
        let world = &mut self.world;
        let edges = Vec::from_iter(world.seats().filter(|it| !self.holders.contains(it)));
        let [edge, peer] = [(); 2].map(|()| edges[rng.random_range(0..edges.len())]);
        let (mut added, mut cut) = (0, Vec::new());
        match rng.random_range(0..6) {
            _ if edge == peer || world.edge(edge).is_none() || world.edge(peer).is_none() => {}
            0 => world.kill(edge),
            1 => cut = vec![(edge, peer), (peer, edge)],
            // The last ledger is not under the total.
            2 | 3 if may_add && edge <= self.other => {
                let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(3)));
                // The request itself must not be lost.
                let weather = std::mem::replace(&mut world.mix.weather, Weather::CALM);
                world.write_at(edge, write, false);
                world.mix.weather = weather;
                added = 3;
            }
            _ => {
                let token = world.token_of_a_read(peer)?;
                // It may be refused, or not answered in time.
                world.call(edge, Request::Reach(token), Call::Operator(Job::Write(Vec::new())));
            }
        }
        world.network.cut(&cut);
        world.run_for(rng.random_range(200..1500))?;
        world.network.mend(&cut);
        Ok(added)
    }
}

/// Ordinary histories seldom have a total that is ahead of its reports for long.
#[test]
fn random_faults_do_not_change_what_a_total_hides() {
    let play = |seed: u64| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut story = Story::begin([9, 15, 27][seed as usize % 3])?;
        let lost_disks = 2 + seed as usize % 2;
        let mut added = rng.random_range(1..10);
        story.world.add_and_visit(added as i64, &[A; 8])?;
        story.world.mix.weather = Mix::draw(seed).weather;
        for _ in 0..30 {
            added += story.do_something(true, rng)?;
        }
        ensure!(story.world.visit(&[A, B, C])? >= Stage::Safe);
        story.holders[..lost_disks].iter().for_each(|&edge| story.world.wipe(edge));
        story.world.network.mend(&story.away);
        (0..30).try_for_each(|_| story.do_something(false, rng).map(drop))?;
        story.world.mix.weather = Weather::CALM;
        match lost_disks {
            // An edge shows an add over HTTP on top of the lost total.
            3 => story.judge(added..=added + 5),
            _ => story.judge(added + 5..=added + 5),
        }
    };
    let seeds = (0..12).into_par_iter();
    let failures = seeds.filter_map(|seed| Some(format!("{seed}: {:#}", play(seed).err()?)));
    assert_eq!(failures.collect::<Vec<_>>(), [""; 0]);
}

/// A cannot reach the other ledger, but the issuer of its read tokens can.
#[test]
fn nothing_piles_up_at_a_keeper_that_hears_a_ledger_only_through_tokens() {
    let story = || {
        let mut world = settled_tall(9)?;
        let routes = [A, B, C].map(|it| [D, E, F].map(|other| [(it, other), (other, it)]));
        world.network.cut(routes.as_flattened().as_flattened());
        let mut records = Vec::new();
        for _ in 0..40 {
            world.add_and_wait(D, 5)?;
            let token = world.token_of_a_read(D)?;
            world.request(EdgeId(6), Request::Reach(token))?;
            let token = world.token_of_a_read(EdgeId(6))?;
            world.request(A, Request::Reach(token))?;
            world.add_and_wait(A, 1)?;
            let mut count = 0;
            world.node(A).disk.scan(&[], &mut |_, _| count += 1);
            records.push(count);
        }
        anyhow::Ok(records)
    };
    let records = story().unwrap();
    assert!(records[39] < records[9] + 30, "each token adds a record: {records:?}");
}
