//! No edge shows a write without what the token of its commit stands for.

use anyhow::ensure;
use driftwood_lattice::Lane;
use driftwood_protocol::{Cell, LedgerId, ReadToken};

use super::{
    slow::operator,
    tokens::{add, note},
    uneven_splits::with_a_bound_at_a,
    *,
};

const D: EdgeId = EdgeId(3);

impl World {
    /// Answers as soon as the edge does, so that nothing has had time to spread.
    fn ask_promptly(&mut self, request: Request) -> Result<Response> {
        let (script, answer) = std::sync::mpsc::channel();
        self.call(A, request, Call::Operator(Job::Script(script)));
        loop {
            self.run_for(1)?;
            if let Ok(answer) = answer.try_recv() {
                return Ok(answer.context("no answer")??);
            }
        }
    }

    fn shows(&self, edge: EdgeId, write: &Write) -> bool {
        has(self.core(edge).replica(), write)
    }
}

fn has(replica: &driftwood_flow::Replica, write: &Write) -> bool {
    match write {
        Write::Tally(tally, key, _) => replica.level(*tally, key).up > 0,
        Write::Table(Edit::Insert { table, row }) => {
            let key = driftwood_flow::Key::new([row[0].clone()]);
            replica.catalog().table(*table).get(&key).next().is_some()
        }
        Write::Table(_) => unreachable!("these scripts only insert"),
    }
}

/// Commits `later` with the token of `earlier`, and watches every edge for the first of its writes.
fn watch_in_order(earlier: Write, later: Vec<Write>) -> Result<()> {
    let mut world = settled_with(12, Tuning { fan_out: 2, ..Tuning::default() })?;
    // C misses the earlier write.
    let routes = world.isolate(C);
    let write = Request::Write(operator(), vec![earlier.clone()], Durability::Safe);
    let Response::Written(_, token) = world.ask_promptly(write)? else { bail!("no token") };
    let prepare = Request::Prepare(operator(), later.clone());
    let Response::Prepared(stamp) = world.ask_promptly(prepare)? else { bail!("no stamp") };
    world.network.mend(&routes);
    let commit =
        Request::Commit(stamp.after(&ReadToken::decode(&token.encode())?), Durability::Safe);
    world.call(A, commit, Call::Operator(Job::Write(Vec::new())));
    let edges = Vec::from_iter(world.layout.edges());
    for _ in 0..5000 {
        world.run_for(1)?;
        let is_early = |it: &&EdgeId| world.shows(**it, &later[0]) && !world.shows(**it, &earlier);
        if let Some(edge) = edges.iter().find(is_early) {
            bail!("edge {edge} shows the later write alone");
        }
    }
    ensure!(edges.iter().all(|&it| world.shows(it, &later[0])), "the later write has not spread");
    Ok(())
}

#[test]
fn commits_in_order_among_every_fault_break_no_promise() {
    let mix = |seed| Mix { has_order: true, ..Mix::draw(seed) };
    let histories = (0..150).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    assert!(summary.paths.get("writes_in_order_judged") >= Some(&1000), "{:?}", summary.paths);
}

#[test]
fn an_edit_in_order_overtakes_no_add() -> Result<()> {
    watch_in_order(add(0), vec![note(1)])?;
    watch_in_order(add(0), vec![note(1), add(1)])
}

#[test]
fn an_edit_in_order_overtakes_no_edit_though_a_batch_encloses_it() -> Result<()> {
    watch_in_order(note(0), vec![note(1), add(1)])
}

#[test]
fn an_edit_in_order_brings_bounds_only_if_its_token_stands_for_some() -> Result<()> {
    let (mut world, neighbour) = (with_a_bound_at_a()?, EdgeId(3));
    let stamp = world.prepare(A, vec![add(0)])?;
    let tokens = [world.token_of_a_commit(A, stamp)?, world.token_of_a_read(A)?];
    for (token, (id, count)) in tokens.iter().zip([(1, 1), (2, 101)]) {
        let stamp = world.prepare(A, vec![note(id)])?;
        world.token_of_a_commit(A, stamp.after(token))?;
        world.run_for(3000)?;
        assert!(world.shows(neighbour, &note(id)));
        assert_eq!(world.read_level(neighbour, "impressions")?, count);
    }
    Ok(())
}

/// Plain adds keep changing many totals, so a comparison of them all would be long.
#[test]
fn writes_that_each_edit_and_add_show_whole_and_draw_only_their_own_totals() -> Result<()> {
    let mut world = settled_tall(12)?;
    let count = |world: &mut World, event| -> u64 {
        (0..12).filter_map(|it| world.status(EdgeId(it)).events.get(event).copied()).sum()
    };
    let before = count(&mut world, "questions_answered");
    for step in 0..1500 {
        let (id, edge) = (step / 5, EdgeId((step / 5 * 7 % 12) as u16));
        if step % 5 == 0 && id < 100 {
            let write = Request::Write(operator(), vec![note(id), add(id)], Durability::Saved);
            world.call(edge, write, Call::Operator(Job::Write(Vec::new())));
            world.upload_keys_at(edge, id as u64, (0..200).map(|it| 1000 + it * id as u64));
        }
        world.run_for(2)?;
        for (edge, id) in world.seats().flat_map(|edge| (0..100).map(move |id| (edge, id))) {
            let halves = [note(id), add(id)].map(|it| world.shows(edge, &it));
            assert!(halves[0] == halves[1], "edge {edge} shows a half of write {id}");
            assert!(halves[0] || step < 1000, "edge {edge} lacks write {id}");
        }
    }
    let answers = count(&mut world, "questions_answered") - before;
    let for_ties = count(&mut world, "questions_answered_for_ties");
    assert!(for_ties > 20 && 10 * for_ties >= 9 * answers, "{for_ties} of {answers}");
    Ok(())
}

#[test]
fn an_enclosed_edit_shows_without_its_edge_where_its_token_is_reached() -> Result<()> {
    for has_count_spread in [true, false] {
        let (mut world, others) = (settled(6)?, [3, 4, 5].map(EdgeId));
        let stamp = world.prepare(others[0], vec![add(0)])?;
        if !has_count_spread {
            world.cut_off(&others);
        }
        let token = world.token_of_a_commit(A, stamp)?;
        world.run_for(5000)?;
        let stamp = world.prepare(A, vec![note(1), add(1)])?;
        // No question for the edit is heard.
        world.network.cut(&Vec::from_iter((1..6).map(|it| (EdgeId(it), A))));
        world.token_of_a_commit(A, stamp.after(&token))?;
        world.isolate(A);
        world.kill(B);
        world.run_for(10_000)?;
        for edge in [B, C] {
            let shown = [add(0), note(1), add(1)].map(|it| world.shows(edge, &it));
            assert_eq!(shown, [has_count_spread; 3]);
        }
    }
    Ok(())
}

#[test]
fn a_write_after_a_list_shows_whole_or_not_at_all_while_its_edge_is_away() -> Result<()> {
    let mut world = settled(3)?;
    world.save(A, vec![add(0)])?;
    world.run_for(5000)?;
    let token = world.token_of_a_read(A)?;
    let stamp = world.prepare(A, vec![note(1), add(1)])?;
    let deaf = [(B, A), (C, A)];
    world.network.cut(&deaf);
    world.token_of_a_commit(A, stamp.after(&token))?;
    let routes = world.isolate(A);
    world.run_for(10_000)?;
    assert_eq!(world.shows(B, &note(1)), world.shows(B, &add(1)), "B shows half of the write");
    world.network.mend(&[&routes[..], &deaf].concat());
    world.run_for(5000)?;
    ensure!(world.shows(B, &note(1)) && world.shows(B, &add(1)), "the write has not come");
    Ok(())
}

#[test]
fn an_add_in_order_overtakes_no_edit() -> Result<()> {
    watch_in_order(note(0), vec![add(1)])
}

/// Three edges on one side commit `later` with the token of `earlier`, at an edge that does not keep its ledger.
/// That ledger's keepers are beyond a split, and hear only batches until it has healed.
fn watch_at_other_keepers(earlier: Write, later: Vec<Write>, is_after_list: bool) -> Result<()> {
    let (mut world, far) = (settled(9)?, [3, 4, 5].map(EdgeId));
    let stamp = world.prepare(far[0], later.clone())?;
    let routes = world.cut_off(&far);
    let write = Request::Write(operator(), vec![earlier.clone()], Durability::Safe);
    let Response::Written(_, mut token) = world.ask_promptly(write)? else { bail!("no token") };
    if is_after_list {
        token = world.token_of_a_read(A)?;
    }
    world.network.mend(&routes);
    let commit = Request::Commit(stamp.after(&token), Durability::Safe);
    world.call(A, commit, Call::Operator(Job::Write(Vec::new())));
    let edges = Vec::from_iter(world.layout.edges());
    for _ in 0..5000 {
        world.run_for(1)?;
        for &edge in &edges {
            let parts = Vec::from_iter(later.iter().map(|it| world.shows(edge, it)));
            ensure!(parts.iter().all(|&it| it == parts[0]), "edge {edge} shows half of a write");
            ensure!(
                !parts[0] || world.shows(edge, &earlier),
                "edge {edge} shows the later write alone"
            );
        }
    }
    ensure!(edges.iter().all(|&it| world.shows(it, &later[0])), "the later write has not spread");
    Ok(())
}

#[test]
fn a_write_for_another_ledger_overtakes_nothing() -> Result<()> {
    for (earlier, is_after_list) in [(add(0), false), (add(0), true), (note(0), false)] {
        watch_at_other_keepers(earlier.clone(), vec![add(1)], is_after_list)?;
        watch_at_other_keepers(earlier, vec![add(1), note(1)], is_after_list)?;
    }
    Ok(())
}

/// A commits an add after a token that only it has reached. The other keepers have the batch, and do not reach A.
fn with_a_waiting_batch() -> Result<(World, Vec<(EdgeId, EdgeId)>)> {
    let mut world = settled(6)?;
    let deaf = Vec::from_iter((1..6).map(|it| (EdgeId(it), A)));
    world.network.cut(&deaf);
    let write = Request::Write(operator(), vec![note(0)], Durability::Saved);
    let Response::Written(_, token) = world.ask_promptly(write)? else { bail!("no token") };
    let stamp = world.prepare(A, vec![add(1)])?;
    world.token_of_a_commit(A, stamp.after(&token))?;
    world.run_for(100)?;
    ensure!(world.status(B).ledgers[0].unfolded_batches == 1, "the script has gone astray");
    Ok((world, deaf))
}

#[test]
fn a_batch_that_waits_for_its_edge_holds_up_no_other_count() -> Result<()> {
    let (mut world, deaf) = with_a_waiting_batch()?;
    world.run_for(5000)?;
    world.kill(B);
    world.run_for(10_000)?;
    world.save(B, vec![add(2)])?;
    world.run_for(3000)?;
    for edge in (1..6).map(EdgeId) {
        assert_eq!([add(1), add(2)].map(|it| world.shows(edge, &it)), [false, true], "at {edge}");
    }
    world.network.mend(&deaf);
    world.run_for(10_000)?;
    ensure!(world.seats().all(|it| world.shows(it, &note(0)) && world.shows(it, &add(1))));
    assert_eq!(world.status(B).ledgers[0].unfolded_batches, 0);
    Ok(())
}

#[test]
fn a_batch_counts_once_what_it_follows_is_known_to_be_lost() -> Result<()> {
    let (mut world, deaf) = with_a_waiting_batch()?;
    world.wipe(A);
    world.network.mend(&deaf);
    world.run_for(30_000)?;
    for edge in world.seats() {
        assert_eq!([note(0), add(1)].map(|it| world.shows(edge, &it)), [false, true], "at {edge}");
    }
    Ok(())
}

#[test]
fn a_batch_counts_where_it_waits_once_a_mate_has_counted_another_commit_of_its_stamp() -> Result<()>
{
    let mut world = settled(3)?;
    world.network.cut(&[(B, A), (C, A)]);
    let (earlier, stamp) = (world.prepare(A, vec![note(0)])?, world.prepare(A, vec![add(1)])?);
    let token = world.token_of_a_commit(A, earlier)?;
    world.token_of_a_commit(A, stamp.clone().after(&token))?;
    world.run_for(100)?;
    world.isolate(A);
    world.token_of_a_commit(B, stamp)?;
    world.run_for(10_000)?;
    let cell = Cell { tally: relation("impressions"), lane: Lane::Up, key: 101.into() };
    assert_eq!(world.core(C).counted(LedgerId(0), &cell), Some(1));
    Ok(())
}

#[test]
fn an_add_in_order_is_safe_only_with_what_it_follows() -> Result<()> {
    let mut world = settled(3)?;
    let routes = world.isolate(A);
    let write = Request::Write(operator(), vec![note(0)], Durability::Saved);
    let Response::Written(_, token) = world.ask_promptly(write)? else { bail!("no token") };
    let stamp = world.prepare(A, vec![add(1)])?;
    world.network.mend(&routes);
    let commit = Request::Commit(stamp.after(&token), Durability::Safe);
    ensure!(matches!(world.ask_promptly(commit)?, Response::Written(Durability::Safe, _)));
    world.wipe(A);
    world.run_for(20_000)?;
    ensure!(world.seats().all(|it| world.shows(it, &note(0)) && world.shows(it, &add(1))));
    Ok(())
}

#[test]
fn devices_get_no_edit_without_an_earlier_one_that_was_committed_at_two_edges() -> Result<()> {
    let mut world = settled_with(3, Tuning { lone_bytes: 0, ..Tuning::default() })?;
    let stamp = world.prepare(A, vec![note(0)])?;
    let routes = world.isolate(A);
    world.save(A, vec![note(2)])?;
    world.token_of_a_commit(A, stamp.clone())?;
    let token = world.token_of_a_commit(B, stamp)?;
    let later = world.prepare(B, vec![note(1)])?;
    world.token_of_a_commit(B, later.after(&token))?;
    world.run_for(10_000)?;
    ensure!(world.status(A).events.contains_key("lone_edits_merged"), "the script has gone astray");
    world.network.mend(&routes);
    let is_sent = |world: &World, id| has(world.core(A).replica_for_devices(), &note(id));
    for _ in 0..5000 {
        world.run_for(1)?;
        ensure!(is_sent(&world, 0) || !is_sent(&world, 1), "devices get the later edit alone");
    }
    ensure!(is_sent(&world, 1), "the later edit has not come");
    Ok(())
}

#[test]
fn the_token_of_a_saved_commit_stands_for_the_earlier_token_and_for_what_its_edge_does_not_show()
-> Result<()> {
    let mut world = settled(6)?;
    let mut routes = world.cut_off(&[A, B]);
    routes.extend(world.isolate(A));
    // This stamp counts on from an add that only A has.
    world.save(A, vec![add(2)])?;
    let (earlier, later) = (world.prepare(B, vec![add(1)])?, world.prepare(A, vec![add(2)])?);
    world.save(D, vec![add(2); 50])?;
    let earlier = world.token_of_a_commit(B, earlier)?;
    let own = world.token_of_a_commit(B, later.after(&earlier))?;
    let process = world.node(B).process.as_mut().context("it is down")?;
    let token = process.edge.join_commit_tokens(earlier, &own, Durability::Saved);
    assert_eq!(world.refusal(D, &own)?, None, "the script has gone astray");
    assert_eq!(world.refusal(D, &token)?, Some(Refusal::BehindToken));
    assert_eq!(world.refusal(B, &token)?, world.refusal(B, &own)?);
    world.network.mend(&routes);
    world.run_for(10_000)?;
    assert_eq!(world.refusal(D, &token)?, None);
    Ok(())
}

const FAR: EdgeId = EdgeId(6);

fn has_totals(message: &Bytes) -> bool {
    ["Answer", "Report", "Totals"].iter().any(|kind| is_of_kind(message, kind))
}

impl World {
    fn keep_totals_from(&mut self, edge: EdgeId) {
        for from in self.seats() {
            self.network.filters.insert((from, edge), has_totals);
        }
    }

    /// Adds to the first key at A, with the token of the first note.
    fn add_after_a_note(&mut self) -> Result<()> {
        let stamp = self.prepare(A, vec![note(1)])?;
        let token = self.token_of_a_commit(A, stamp)?;
        let stamp = self.prepare(A, vec![add(1)])?;
        self.token_of_a_commit(A, stamp.after(&token))?;
        self.run_for(5000)
    }

    /// Whether `edge` shows the first note, and its count of the first key.
    fn note_and_count(&self, edge: EdgeId) -> (bool, u64) {
        let count = self.core(edge).replica().level(relation("impressions"), &101.into()).up;
        (self.shows(edge, &note(1)), count)
    }
}

/// C has an add of D's only in a sum of two ledgers, which hides what C counts next. Returns the add's token.
fn with_a_sum_that_c_has_only_heard() -> Result<(World, ReadToken)> {
    let mut world = settled_tall(12)?;
    world.keep_totals_from(C);
    let stamp = world.prepare(D, vec![add(1)])?;
    let token = world.token_of_a_commit(D, stamp)?;
    world.run_for(2500)?;
    world.network.filters.remove(&(FAR, C));
    let list = world.token_of_a_read(FAR)?;
    ensure!(world.refusal(C, &list)?.is_none(), "the script has gone astray");
    world.keep_totals_from(C);
    assert_eq!(world.note_and_count(C), (false, 1), "the script has gone astray");
    Ok((world, token))
}

#[test]
fn a_keeper_shows_no_edit_in_order_whose_add_a_heard_total_hides() -> Result<()> {
    let (mut world, token) = with_a_sum_that_c_has_only_heard()?;
    let stamp = world.prepare(A, vec![note(1), add(1)])?;
    world.token_of_a_commit(A, stamp.after(&token))?;
    world.run_for(2000)?;
    assert_ne!(world.note_and_count(C), (true, 1));
    world.network.filters.clear();
    world.run_for(5000)?;
    assert_eq!(world.note_and_count(C), (true, 2));
    Ok(())
}

#[test]
fn an_edit_takes_along_the_add_that_only_its_keepers_overlay_shows() -> Result<()> {
    let (mut world, token) = with_a_sum_that_c_has_only_heard()?;
    world.keep_totals_from(FAR);
    world.network.filters.remove(&(C, FAR));
    let stamp = world.prepare(C, vec![note(1), add(1)])?;
    world.token_of_a_commit(C, stamp.after(&token))?;
    for _ in 0..1000 {
        world.run_for(10)?;
        assert_ne!(world.note_and_count(FAR), (true, 1));
    }
    assert_eq!([C, FAR].map(|it| world.note_and_count(it)), [(true, 2); 2]);
    Ok(())
}

#[test]
fn a_stamp_brings_no_add_without_what_that_follows_and_shows_its_own() -> Result<()> {
    for (edge, plain_adds) in [(D, 0), (D, 5), (C, 0), (C, 5)] {
        let mut world = settled(6)?;
        (0..plain_adds).try_for_each(|_| world.save(A, vec![add(1)]))?;
        world.run_for(5000)?;
        let routes = world.isolate(edge);
        world.add_after_a_note()?;
        for stamps in 1..=2 {
            let stamp = world.prepare(A, vec![add(1)])?;
            for _ in 0..2 {
                world.token_of_a_commit(edge, stamp.clone())?;
                assert_eq!(world.note_and_count(edge), (false, plain_adds + stamps));
            }
        }
        world.network.mend(&routes);
        world.run_for(20_000)?;
        assert_eq!(world.note_and_count(edge), (true, plain_adds + 3));
    }
    Ok(())
}

#[test]
#[should_panic(expected = "shows the later write alone")]
fn known_issue_a_stamp_that_is_committed_again_in_a_second_split_brings_an_add_in_order() {
    let story = || -> Result<(bool, u64)> {
        let mut world = settled(6)?;
        world.cut_off(&[C, D]);
        world.add_after_a_note()?;
        let stamp = world.prepare(A, vec![add(1)])?;
        world.token_of_a_commit(C, stamp.clone())?;
        world.run_for(15_000)?;
        world.isolate(D);
        world.token_of_a_commit(D, stamp)?;
        Ok(world.note_and_count(D))
    };
    assert_ne!(story().unwrap(), (false, 2), "D shows the later write alone");
}

#[test]
#[should_panic(expected = "notes, and")]
fn known_issue_concurrent_writes_that_each_edit_and_add_to_one_key_show_in_part() {
    watch_concurrent_writes().unwrap();
}

fn watch_concurrent_writes() -> Result<()> {
    for (edges, is_prepared) in [(6, false), (12, false), (12, true)] {
        let mut world = settled_tall(edges)?;
        (0..5).try_for_each(|_| world.save(A, vec![add(1)]))?;
        world.run_for(5000)?;
        let mut requests = Vec::new();
        for id in 0..120 {
            let (edge, writes) = (EdgeId(id * 7 % edges), vec![note(id.into()), add(1)]);
            let request = match is_prepared {
                true => Request::Commit(world.prepare(edge, writes)?, Durability::Saved),
                false => Request::Write(operator(), writes, Durability::Saved),
            };
            requests.push((edge, request));
        }
        for _ in 0..1000 {
            if let Some((edge, request)) = requests.pop() {
                world.call(edge, request, Call::Operator(Job::Write(Vec::new())));
            }
            world.run_for(5)?;
            for edge in world.seats() {
                let notes = world.core(edge).replica().read(relation("notes")).len();
                let count = world.note_and_count(edge).1;
                assert!(
                    count >= 5 + notes,
                    "edge {edge} of {edges} has {notes} notes, and {count}"
                );
            }
        }
        assert!(world.seats().all(|it| world.note_and_count(it) == (true, 125)));
    }
    Ok(())
}
