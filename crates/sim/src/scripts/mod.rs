//! The first seeds of each kind, and scripts: for each history that once failed, and for those that
//! random search misses. No test pins a seed, since a seed's path follows the protocol.

mod backlogs;
mod barrier;
mod calls;
mod catching_up;
mod changes;
mod confirmed;
mod counts;
mod currency;
mod days;
mod dice;
mod early_totals;
mod excuses;
mod export;
mod gaps;
mod healing;
mod judges;
mod laggards;
mod large_healings;
mod losses;
mod lost_totals;
mod once_failed;
mod order;
mod overload;
mod own_adds;
mod packs;
mod pacts;
mod policies;
mod removals;
mod rows;
mod safe;
mod sealed;
mod sides;
mod slices;
mod slow;
mod staleness;
mod stand_ins;
mod stragglers;
mod sums;
mod sync_loop;
mod tables;
mod third_copies;
mod tokens;
mod twins;
mod uncovered;
mod uneven_splits;
mod waits;
mod watermarks;
mod waves;
mod whole;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use driftwood_flow::{Edit, Row, TallyOp, Value};
use driftwood_protocol::{
    Caller, Durability, EdgeId, LedgerId, Refusal, Request, Response, Status, Tuning, Write,
    WriterId,
};
use rayon::prelude::*;
use strum::VariantArray;

use super::{
    Summary,
    copies::{Excuse, Name, UpdateStamp},
    edges::EdgeNode,
    faults::{Fault, Undo},
    mix::{Mix, Weather},
    network::Route,
    operators::Job,
    phones::Phone,
    play,
    record::{Effect, Told},
    schema::relation,
    world::{Call, Event, World},
};

/// As in the lab. Much of a history's time goes to allocation.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const A: EdgeId = EdgeId(0);
const B: EdgeId = EdgeId(1);
const C: EdgeId = EdgeId(2);

#[test]
fn fixed_seeds_keep_every_promise_and_reach_the_rare_paths() {
    let seeds = (0..600).into_par_iter();
    let summary =
        seeds.map(|seed| play(seed, Mix::draw(seed))).reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    for fault in Fault::VARIANTS {
        assert!(summary.faults.contains_key(<&str>::from(fault)), "{fault:?} never struck");
    }
    for path in [
        "answers_outdated",
        "batches_counted_early",
        "batches_sent_to_stand_in",
        "catch_ups_checked",
        "current_sides_judged",
        "foundings_overruled",
        "ledgers_adopted",
        "members_taken_back",
        "parcels_received",
        "read_tokens_reached",
        "rules_recalled",
        "safe_edits_recovered",
        "safe_writes_checked",
        "tables_checkpointed",
        "tables_sent_whole",
        "totals_compared",
        "totals_resent",
        "writers_forked",
    ] {
        assert!(summary.paths.contains_key(path), "no history reached {path}");
    }
}

/// That is judged only while a mate's messages are all on time, which few ordinary histories allow.
#[test]
fn an_edge_whose_disk_stays_full_finds_out_that_it_is_behind() {
    let mix = |seed| Mix {
        faults: vec![Fault::FullDisk],
        weather: Weather::CALM,
        fault_gap_ms: 4000,
        ..Mix::draw(seed)
    };
    let histories = (0..60).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    assert!(summary.paths.get("full_disks_found_behind") >= Some(&100), "{:?}", summary.paths);
}

/// The edges have no fault. Only the phones' links drop.
#[test]
fn a_resumed_sync_reflects_what_its_earlier_attempts_made_safe() {
    let mix = |seed| Mix {
        edges: 6,
        phones: 5,
        action_gap_ms: 150,
        weather: Weather { cuts: 0.3, ..Weather::CALM },
        ..Mix::calm(seed)
    };
    let histories = (0..40).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    for path in ["own_writes_checked", "lookups_answered"] {
        assert!(summary.paths.get(path) >= Some(&20), "few histories reached {path}");
    }
}

#[test]
fn without_faults_a_sync_reflects_its_own_batch_and_all_that_is_five_seconds_old() {
    let seeds = (0..100).into_par_iter();
    let histories = seeds.map(|seed| play(seed, Mix::calm(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    assert!(summary.paths.contains_key("fresh_totals_checked"));
    assert_eq!(summary.paths.get("syncs_while_behind"), None, "a sync was sent elsewhere");
    assert_eq!(summary.paths.get("syncs_perhaps_stale"), None, "a list was not called current");
    for path in ["roll_calls", "updates_perhaps_hidden"] {
        assert_eq!(summary.paths.get(path), None, "an early total was taken for a lost one");
    }
}

#[test]
fn two_keepers_fold_without_an_absent_third_and_lose_nothing() {
    let histories = (0..120).into_par_iter().map(|seed| play(seed, Mix::with_absences(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    for path in
        ["batches_folded_at_two", "keepers_left_behind", "keepers_vouched_for", "piles_drained"]
    {
        assert!(summary.paths.contains_key(path), "no history reached {path}");
    }
}

#[test]
fn a_sealed_ledger_reports_each_doubt_once_and_masks_nothing() {
    let histories = (0..100).into_par_iter().map(|seed| play(seed, Mix::with_a_seal(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    assert!(summary.paths.contains_key("doubts_checked"));
    assert!(summary.paths["writes_counted_after_a_seal"] > 0);
}

#[test]
fn new_files_among_every_fault_break_no_promise() {
    // By chance, only about one history in a few hundred has a game that is ahead of its edge.
    let mix = |seed| Mix { has_upgrades: true, has_early_games: seed >= 300, ..Mix::draw(seed) };
    let seeds = (0..320).into_par_iter();
    let histories = seeds.map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    assert!(summary.paths.get("games_ahead_of_their_edge") >= Some(&10), "{:?}", summary.paths);
    for path in ["rivals_left", "rivals_met", "versions_taken_up"] {
        assert!(summary.paths.get(path) > Some(&0), "no history reached {path}");
    }
}

#[test]
fn a_restored_cluster_counts_what_phones_still_hold_once() {
    let seeds = (0..40).into_par_iter();
    let histories = seeds.map(|seed| play(seed, Mix::with_a_restore(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    assert!(summary.paths.contains_key("batches_counted_early"));
}

/// Whether a message between edges is of the `kind` that the wire's schema names so.
fn is_of_kind(message: &Bytes, kind: &str) -> bool {
    in_words(message).contains(&format!("message: Some({kind}("))
}

fn in_words(message: &Bytes) -> String {
    format!("{:?}", <driftwood_wire::edge::Envelope as prost::Message>::decode(&message[1..]))
}

/// A cluster that has settled, whose phones all have ledger 0 as their home.
fn settled(edges: u16) -> Result<World> {
    settled_with(edges, Tuning::default())
}

/// The same with a tall tree, in which a total of several ledgers can arrive unexplained.
fn settled_tall(edges: u16) -> Result<World> {
    settled_with(edges, Tuning { fan_out: 2, ..Tuning::default() })
}

fn settled_with(edges: u16, tuning: Tuning) -> Result<World> {
    let mut world = World::new(1, Mix { tuning, ..Mix::quiet(edges) });
    world.install_phones()?;
    for number in 0..world.phones.len() {
        world.run_for(3000)?;
        world.sync(number, A)?;
    }
    world.run_for(1000)?;
    Ok(world)
}

impl World {
    fn hand_over_a_probe(&mut self, phone: usize, edge: EdgeId) -> Result<()> {
        let probe = self.record.next_probe();
        self.write_on_phone(phone, probe)?;
        self.sync(phone, edge)
    }

    /// Sends a write that waits for "safe", and returns its claim.
    fn write_safely_at(&mut self, edge: EdgeId, write: (Write, Option<Effect>)) -> Result<usize> {
        let claim = self.record.claim(write.1.context("no effect")?, "me");
        let caller = Caller::new("me", "operator");
        let request = Request::Write(caller, vec![write.0], Durability::Safe);
        self.call(edge, request, Call::Operator(Job::Write(vec![claim])));
        Ok(claim)
    }

    fn wipe(&mut self, edge: EdgeId) {
        self.replace_disk(edge, Default::default());
    }

    /// Gives a running edge on an empty disk the rules that a real one keeps beside its witness.
    fn recall_rules(&mut self, edge: EdgeId) {
        let now = self.now;
        let EdgeNode { process, disk, .. } = self.node(edge);
        let core = &mut process.as_mut().expect("it runs").edge;
        core.recall_rules(&core.charter().rules(), now, disk);
    }

    fn hold(&mut self, route: Route) {
        self.network.held.insert(route, Vec::new());
    }

    fn stop_holding(&mut self, route: Route) -> Vec<Bytes> {
        self.network.held.remove(&route).unwrap_or_default()
    }

    fn status(&mut self, edge: EdgeId) -> Status {
        let now = self.now;
        self.node(edge).process.as_ref().expect("it runs").edge.status(now)
    }

    fn ask(&mut self, edge: EdgeId, request: Request) -> Result<Result<Response, Refusal>> {
        let (script, answer) = std::sync::mpsc::channel();
        self.call(edge, request, Call::Operator(Job::Script(script)));
        self.run_for(2000)?;
        answer.try_recv()?.context("no answer")
    }

    fn told(&self) -> Vec<Told> {
        self.record.claims.iter().map(|claim| claim.told).collect()
    }
}

#[test]
fn a_phone_restores_a_safe_batch_whose_two_disks_were_lost_one_after_another() -> Result<()> {
    let mut world = settled(3)?;
    let routes = world.isolate(C);
    world.hand_over_a_probe(0, A)?;
    world.run_for(1000)?;
    assert_eq!(world.told(), [Told::Safe]);
    world.network.cut(&[(A, B)]);
    world.wipe(B);
    world.run_for(6000)?;
    world.wipe(A);
    world.network.mend(&[routes, vec![(A, B)]].concat());
    world.heal_and_judge().map(drop)
}

#[test]
fn a_folded_batch_outlives_every_disk_that_is_lost_in_turn() -> Result<()> {
    let mut world = settled(3)?;
    world.hand_over_a_probe(0, A)?;
    world.run_for(1000)?;
    world.sync(0, A)?;
    world.run_for(1000)?;
    assert_eq!(world.told(), [Told::Folded]);
    for edge in [A, B, C, A, B, C] {
        world.wipe(edge);
        while world.node(edge).is_damaged {
            world.run_for(1)?;
        }
    }
    world.hand_over_a_probe(0, B)?;
    world.heal_and_judge().map(drop)
}

#[test]
fn an_acknowledgement_that_arrives_after_its_sender_was_wiped_does_not_count() -> Result<()> {
    let mut world = settled(3)?;
    world.hold((B, A));
    world.network.cut(&[(B, C), (C, B)]);
    world.hand_over_a_probe(0, A)?;
    world.run_for(100)?;
    let late = world.stop_holding((B, A));
    // A hears of B's new run, but the new B hears nothing, and so lacks the batch.
    world.network.cut(&[(A, B)]);
    world.wipe(B);
    world.run_for(500)?;
    late.iter().for_each(|message| world.transmit((B, A), message));
    world.run_for(500)?;
    let status = world.status(A);
    assert!(status.events.contains_key("answers_outdated"));
    assert_eq!(status.ledgers[0].unfolded_batches, 1);
    world.network.mend(&[(A, B), (B, C), (C, B)]);
    world.heal_and_judge().map(drop)
}

#[test]
fn an_acknowledgement_is_forgotten_when_its_sender_is_wiped() -> Result<()> {
    let mut world = settled(3)?;
    let routes = world.isolate(C);
    world.hand_over_a_probe(0, A)?;
    world.run_for(500)?;
    world.network.cut(&[(A, B), (C, B)]);
    world.wipe(B);
    world.run_for(500)?;
    world.network.mend(&routes);
    world.run_for(4000)?;
    assert_eq!(world.status(C).ledgers[0].unfolded_batches, 1);
    assert_eq!(world.status(A).ledgers[0].unfolded_batches, 1);
    world.network.mend(&[(A, B), (C, B)]);
    world.heal_and_judge().map(drop)
}

#[test]
fn an_old_disk_that_folded_more_than_its_mate_still_gets_the_rest_from_it() -> Result<()> {
    let mut world = settled(3)?;
    // B never hears from C, so only A and C fold the first batch.
    world.network.cut(&[(C, B)]);
    world.hand_over_a_probe(0, A)?;
    world.run_for(7000)?;
    let backup = world.node(A).disk.backup();
    // Then B folds a second on C's word, having lost its question about the first.
    world.hold((B, C));
    world.network.mend(&[(C, B)]);
    world.run_for(2000)?;
    world.stop_holding((B, C));
    world.hold((B, C));
    world.hand_over_a_probe(1, B)?;
    while world.status(B).ledgers[0].unfolded_batches < 2 {
        world.run_for(1)?;
    }
    let second = world.stop_holding((B, C));
    world.network.cut(&[(B, C)]);
    second.into_iter().for_each(|it| world.after(1, Event::Message((B, C), it)));
    world.run_for(500)?;
    let routes = world.isolate(C);
    world.replace_disk(A, backup);
    world.run_for(6000)?;
    let status = world.status(A);
    assert!(status.events.contains_key("ledgers_ahead_of_mate"), "{status:?}");
    assert_eq!((status.ledgers[0].writers, &status.ledgers[0].awaited[..]), (2, &[C][..]));
    world.network.mend(&[routes, vec![(B, C)]].concat());
    world.heal_and_judge().map(drop)
}

#[test]
fn a_keeper_is_not_whole_while_it_lacks_what_was_folded_on_its_lost_disks_word() -> Result<()> {
    let mut world = settled(3)?;
    world.mix.bad_disks = 2;
    world.network.cut(&[(A, C), (B, C)]);
    world.hand_over_a_probe(0, A)?;
    world.run_for(100)?;
    // A does not hear that B is wiped, and C answers the new B before it has the batch.
    world.network.cut(&[(A, B), (B, A)]);
    world.wipe(B);
    world.network.mend(&[(B, C)]);
    world.run_for(3000)?;
    assert_eq!(world.status(B).ledgers[0].awaited, [A]);
    let routes = world.isolate(B);
    world.network.mend(&[(A, C)]);
    world.run_for(3000)?;
    world.sync(0, A)?;
    world.run_for(2000)?;
    assert_eq!(world.told(), [Told::Folded]);
    // Now only C has it, and A has nothing to tell B.
    let routes_of_c = world.isolate(C);
    world.wipe(A);
    world.network.mend(&[routes, vec![(A, B), (B, A)]].concat());
    world.run_for(10_000)?;
    world.inject(Fault::WipeDisk, C, 0, 0)?;
    world.network.mend(&routes_of_c);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_keeper_is_not_whole_until_it_has_its_mates_unfolded_batches() -> Result<()> {
    let mut world = settled(3)?;
    world.mix.bad_disks = 2;
    // Only A hears from both mates, so only A folds, and tells the phone to let go.
    world.network.cut(&[(B, C), (C, B)]);
    for _ in 0..2 {
        world.hand_over_a_probe(0, A)?;
        world.run_for(1000)?;
    }
    assert_eq!(world.told()[0], Told::Folded);
    world.network.drops_batches = true;
    world.wipe(A);
    world.run_for(8000)?;
    [B, C].into_iter().try_for_each(|edge| world.inject(Fault::WipeDisk, edge, 0, 0))?;
    world.network.drops_batches = false;
    world.network.mend(&[(B, C), (C, B)]);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_keeper_in_doubt_recovers_while_writes_keep_coming() -> Result<()> {
    let mut world = settled(3)?;
    world.mix.weather.delay_ms = 400;
    world.inject(Fault::PowerLoss, B, 0, 1000)?;
    for _ in 0..1000 {
        let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
        world.write_at([A, B, C][world.now as usize % 3], write, false);
        world.run_for(10)?;
    }
    assert_eq!(world.status(B).ledgers[0].awaited, []);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_token_is_not_honoured_once_its_edge_has_lost_what_it_showed() -> Result<()> {
    let mut world = settled(3)?;
    // Each time, the reader reads one key or all of them. Only the second kind of token names A.
    for _ in 0..8 {
        world.drop_token();
        let routes = world.isolate(A);
        let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
        world.write_at(A, write, false);
        world.run_for(100)?;
        world.read_at(A);
        world.run_for(100)?;
        world.wipe(A);
        world.network.mend(&routes);
        world.run_for(3000)?;
        world.read_at(B);
        world.run_for(2000)?;
    }
    world.heal_and_judge().map(drop)
}

#[test]
fn an_answer_to_an_earlier_run_does_not_end_catching_up() -> Result<()> {
    let mut world = settled(2)?;
    world.wipe(B);
    let mut overheard = Vec::new();
    for _ in 0..300 {
        world.hold((A, B));
        world.run_for(10)?;
        for message in world.stop_holding((A, B)) {
            world.transmit((A, B), &message);
            overheard.push(message);
        }
    }
    world.hand_over_a_probe(0, A)?;
    world.run_for(1000)?;
    world.wipe(B);
    world.network.cut(&[(B, A)]);
    for _ in 0..10 {
        world.run_for(300)?;
        overheard.iter().for_each(|message| world.transmit((A, B), message));
    }
    assert!(world.status(B).catching_up);
    world.network.mend(&[(B, A)]);
    world.heal_and_judge().map(drop)
}

#[test]
fn an_edge_that_has_caught_up_has_what_only_a_sibling_subtree_had() -> Result<()> {
    let mut world = settled(6)?;
    let routes = [A, B, C].map(|edge| world.isolate(edge)).concat();
    let insert = world.insert_tracer();
    world.write_at(EdgeId(4), insert, false);
    world.run_for(1000)?;
    world.wipe(B);
    world.network.mend(&Vec::from_iter(routes.iter().copied().filter(|it| it.0 == B || it.1 == B)));
    while world.node(B).is_damaged {
        world.run_for(1)?;
    }
    assert!(world.read_edge(B)?.has_tracer(1));
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn a_carrier_waits_for_the_last_keepers_totals_though_a_stand_in_has_the_batch() -> Result<()> {
    let mut world = settled(6)?;
    world.mix.is_calm = true;
    [A, B].into_iter().try_for_each(|edge| world.inject(Fault::Pause, edge, 0, 1400))?;
    world.hand_over_a_probe(0, EdgeId(3))?;
    world.run_for(1300)?;
    assert!(world.paths.contains_key("fresh_totals_checked"));
    world.heal_and_judge().map(drop)
}

impl World {
    /// Has phone 0's ledger fold a write, and then lose all its disks.
    fn destroy_a_ledger(&mut self) -> Result<()> {
        self.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(1)))?;
        for _ in 0..3 {
            self.sync(0, A)?;
            self.run_for(1000)?;
        }
        [A, B, C].into_iter().for_each(|edge| self.wipe(edge));
        self.run_for(8000)
    }
}

#[test]
fn a_ledger_that_lost_all_its_disks_says_so_and_calls_nothing_safe() -> Result<()> {
    let mut world = settled(6)?;
    world.destroy_a_ledger()?;
    world.hand_over_a_probe(0, A)?;
    // A new writer has no gap below it, and this edge only carries its batch.
    world.hand_over_a_probe(1, EdgeId(4))?;
    let probe = world.record.next_probe();
    let write = world.tally_write(probe);
    world.write_at(B, write, false);
    world.run_for(3000)?;
    world.inject(Fault::TotalPowerCut, A, 0, 400)?;
    world.run_for(8000)?;
    world.sync(1, C)?;
    world.run_for(3000)?;
    assert_eq!(world.told(), [Told::Folded, Told::Nothing, Told::Nothing, Told::Saved]);
    for edge in [A, B, C] {
        assert!(world.status(edge).ledgers[0].destroyed);
        assert_eq!(world.read_edge(edge)?.levels[&(relation("impressions"), 0)].up, 1);
    }
    Ok(())
}

/// Ledger 0 publishes a count and loses its three copies, while its third keeper has never heard a mate.
fn with_an_unfounded_ledger_lost() -> Result<World> {
    with_an_unfounded_ledger_wiped("impressions", TallyOp::Add(1), with_carriers)
}

fn with_carriers(world: &mut World) -> Vec<EdgeId> {
    [vec![A, B], world.carriers()].concat()
}

/// The same for any write, and the disks that are `lost`.
fn with_an_unfounded_ledger_wiped(
    tally: &str,
    op: TallyOp,
    lost: fn(&mut World) -> Vec<EdgeId>,
) -> Result<World> {
    let mut world = World::new(1, Mix::quiet(6));
    let routes = world.isolate(C);
    world.install_phones()?;
    world.run_for(8000)?;
    let write = world.tally_write((relation(tally), 1, op));
    world.write_at(A, write, false);
    world.run_for(5000)?;
    lost(&mut world).into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(8000)?;
    world.hand_over_a_probe(0, A)?;
    world.hand_over_a_probe(1, EdgeId(4))?;
    Ok(world)
}

#[test]
fn a_maximum_or_a_set_destroys_an_unfounded_ledger_only_with_three_disks() -> Result<()> {
    for (tally, op) in [("best", TallyOp::Offer(7)), ("liked", TallyOp::Insert)] {
        let mut world = with_an_unfounded_ledger_wiped(tally, op, |_| vec![A, B])?;
        world.heal_and_judge()?;
        assert!(!world.record.claims[0].spread.may_be_outlived, "{tally}");
        assert!(!world.paths.contains_key("unfounded_ledgers_lost"), "{tally}");

        let mut world = with_an_unfounded_ledger_wiped(tally, op, with_carriers)?;
        world.heal_and_judge()?;
        assert!(world.paths.contains_key("unfounded_ledgers_lost"), "{tally}");

        // A seal ends that.
        let ledger = LedgerId(0);
        world.run_for(5000)?;
        world.record.sealed = Some(ledger);
        let charter = world.seal(ledger)?;
        world.succeed(ledger, charter)?;
        assert!(world.heal_and_judge()? > 0, "{tally}");
        world.count_exactly_at(&[A, B, C])?;
    }
    Ok(())
}

#[test]
fn a_ledger_that_is_lost_before_it_is_founded_excuses_only_its_own_counts() -> Result<()> {
    let mut world = with_an_unfounded_ledger_lost()?;
    world.heal_and_judge()?;
    assert!(world.paths.contains_key("unfounded_ledgers_lost"));

    // A write to the other ledger, which is called folded though it was never sent.
    let mut world = with_an_unfounded_ledger_lost()?;
    let (tally, key, op) = (relation("impressions"), 0, TallyOp::Add(1));
    let effect = world.record.allow(tally, key, op).expect("it adds");
    let claim = world.record.claim(effect, "nobody");
    let (ledger, writer) = (LedgerId(1), WriterId::of_device("nobody", 0));
    world.record.claims[claim].name = Some(Name::Update(UpdateStamp { ledger, writer, seq: 1 }));
    world.record.tell(claim, Told::Folded, 0);
    assert!(world.heal_and_judge().is_err_and(|why| why.to_string().contains("by nobody")));
    Ok(())
}

#[test]
fn a_write_is_safe_and_counts_though_its_ledger_has_lost_all_before_it() -> Result<()> {
    let mut world = settled(3)?;
    world.destroy_a_ledger()?;
    world.hand_over_a_probe(0, A)?;
    world.run_for(3000)?;
    assert_eq!(world.told(), [Told::Folded, Told::Safe]);
    world.assert_last_probe_shows()
}

impl World {
    #[track_caller]
    fn assert_last_probe_shows(&self) -> Result<()> {
        let Some(Effect::Adds(place, added)) = self.record.claims.last().map(|it| it.effect) else {
            bail!("the last write is no probe")
        };
        for edge in self.layout.edges() {
            assert_ne!(self.read_edge(edge)?.levels[&place].up & added.up, 0, "at edge {edge}");
        }
        Ok(())
    }
}

#[test]
fn a_disk_that_went_back_though_its_witness_vouched_is_found_out() -> Result<()> {
    let mut world = settled(3)?;
    let snapshot = world.node(B).disk.clone();
    world.hand_over_a_probe(0, A)?;
    world.run_for(1000)?;
    world.sync(0, A)?;
    world.run_for(1000)?;
    world.replace_disk(B, snapshot);
    world.hand_over_a_probe(0, A)?;
    world.run_for(5000)?;
    assert!(world.status(B).events.contains_key("ledgers_found_behind"));
    world.heal_and_judge().map(drop)
}

#[test]
fn a_batch_is_safe_on_a_stand_in_while_both_mates_are_dead() -> Result<()> {
    let mut world = settled(6)?;
    world.inject(Fault::Kill, B, 0, 60_000)?;
    world.inject(Fault::Kill, C, 0, 60_000)?;
    world.hand_over_a_probe(0, A)?;
    world.run_for(1000)?;
    assert_eq!(world.told(), [Told::Safe]);
    world.wipe(A);
    world.phones.clear();
    world.heal_and_judge().map(drop)
}

#[test]
fn a_cut_off_edge_counts_its_devices_and_withholds_only_safe() -> Result<()> {
    let mut world = settled(3)?;
    let routes = world.isolate(A);
    world.hand_over_a_probe(0, A)?;
    let insert = world.insert_tracer();
    world.write_at(A, insert, false);
    world.run_for(2000)?;
    world.sync(1, A)?;
    world.run_for(2000)?;
    assert_eq!(world.told(), [Told::Nothing, Told::Saved]);
    let reading = world.read_edge(A)?;
    assert!(reading.has_tracer(1) && reading.levels.values().all(|level| level.up == 1));
    assert!(!world.phones[1].folder.reading.has_tracer(1), "a phone was sent an unsafe edit");
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn totals_do_not_leave_an_edge_before_their_batch() -> Result<()> {
    let mut world = settled(3)?;
    world.network.drops_batches = true;
    let probe = world.record.next_probe();
    let write = world.tally_write(probe);
    world.write_at(A, write, false);
    world.run_for(10_000)?;
    assert!(world.read_edge(B)?.levels.values().all(|level| level.up == 0));
    world.network.drops_batches = false;
    world.heal_and_judge().map(drop)
}

#[test]
fn the_edges_agree_on_the_totals_of_a_ledger_whose_keepers_are_all_gone() -> Result<()> {
    let mut world = settled(9)?;
    let deaf = Vec::from_iter(
        [A, B, C].into_iter().flat_map(|from| (4..9).map(move |to| (from, EdgeId(to)))),
    );
    world.network.cut(&deaf);
    world.hand_over_a_probe(0, A)?;
    world.run_for(1500)?;
    [A, B, C].into_iter().try_for_each(|edge| world.inject(Fault::Kill, edge, 0, 600_000))?;
    world.run_for(15_000)?;
    for edge in (3..9).map(EdgeId) {
        assert!(world.read_edge(edge)?.levels.values().all(|level| level.up == 1), "edge {edge}");
    }
    Ok(())
}

#[test]
fn a_wiped_edge_does_not_answer_until_every_edge_that_may_hold_more_has_answered_it() -> Result<()>
{
    let mut world = settled(5)?;
    let routes = world.isolate(B);
    world.wipe(B);
    world.inject(Fault::Kill, A, 0, 600_000)?;
    world.run_for(20_000)?;
    assert!(world.status(B).catching_up);
    world.inject(Fault::Kill, B, 0, 10)?;
    world.run_for(5000)?;
    assert!(world.status(B).catching_up, "a restart ended it");
    world.network.mend(&routes);
    world.run_for(8000)?;
    assert_eq!(world.status(B).waits_for, [A], "it fell silent while B was cut off");
    world.undo_everything();
    world.run_for(3000)?;
    assert!(!world.status(B).catching_up);
    Ok(())
}

#[test]
fn a_row_that_both_sides_of_a_partition_changed_stays_on_a_phone_that_visits_both() -> Result<()> {
    let mut world = settled(6)?;
    let (campaigns, far) = (relation("campaigns"), EdgeId(5));
    let Phone { device, folder, .. } = &mut world.phones[0];
    device.subscribe(&mut folder.disk, campaigns)?;
    let row = Row::new(
        [0, 0, 1, 1].map(Value::Int).into_iter().chain([b""[..].into()]).collect::<Vec<_>>(),
    );
    world.write_at(A, (Write::Table(Edit::Insert { table: campaigns, row }), None), false);
    world.run_for(1000)?;
    let across = (0..3).flat_map(|near| (3..6).map(move |far| (EdgeId(near), EdgeId(far))));
    let routes = Vec::from_iter(across.flat_map(|(near, far)| [(near, far), (far, near)]));
    world.network.cut(&routes);
    for (edge, column) in [(A, 1), (far, 2)] {
        let update =
            Edit::Update { table: campaigns, key: 0.into(), columns: vec![(column, 7.into())] };
        world.write_at(edge, (Write::Table(update), None), false);
        world.run_for(1000)?;
        world.sync(0, edge)?;
        world.run_for(2000)?;
        assert_eq!(world.phones[0].device.holder().read(campaigns).map(|rows| rows.len()), Some(1));
    }
    assert!(world.status(far).events.contains_key("relayed_edits_taken"));
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn the_token_of_a_write_covers_it_though_its_edge_was_cut_off_and_only_carried_it() -> Result<()> {
    for is_edit in [false, true] {
        let mut world = settled(6)?;
        let (far, operator) = (EdgeId(5), Caller::new("me", "operator"));
        let routes = world.isolate(far);
        let write = if is_edit {
            let insert = world.insert_tracer();
            world.write_at(A, insert, false);
            world.run_for(500)?;
            world.record.doomed.insert(1);
            Write::Table(Edit::Delete { table: relation("tracers"), key: 1.into() })
        } else {
            // The far edge shows the stamp's own offer, but not the higher one that A showed with it.
            world.write_over_http(A, "best", TallyOp::Offer(9))?;
            world.tally_write((relation("best"), 0, TallyOp::Offer(7))).0
        };
        let Response::Prepared(stamp) = world.ask(A, Request::Prepare(operator, vec![write]))??
        else {
            bail!("no stamp");
        };
        let Response::Written(_, token) =
            world.ask(far, Request::Commit(stamp, Durability::Saved))??
        else {
            bail!("no token");
        };
        // A delete holds without the insert, so there it is the preparing edge that is behind.
        let behind = if is_edit { A } else { far };
        assert_eq!(world.refusal(behind, &token)?, Some(Refusal::BehindToken));
        assert!(!world.read_edge(far)?.has_tracer(1));
        world.network.mend(&routes);
        world.run_for(5000)?;
        assert_eq!(world.refusal(A, &token)?, None);
        world.ask(far, Request::Reach(token))??;
    }
    Ok(())
}
