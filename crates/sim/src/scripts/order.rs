//! No edge shows a write without what the token of its commit stands for.

use anyhow::ensure;
use driftwood_protocol::ReadToken;

use super::{
    slow::operator,
    tokens::{add, note},
    uneven_splits::with_a_bound_at_a,
    *,
};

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
        let replica = self.core(edge).replica();
        match write {
            Write::Tally(tally, key, _) => replica.level(*tally, key).up > 0,
            Write::Table(Edit::Insert { table, row }) => {
                let key = driftwood_flow::Key::new([row[0].clone()]);
                replica.catalog().table(*table).get(&key).next().is_some()
            }
            Write::Table(_) => unreachable!("these scripts only insert"),
        }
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
            assert!(world.shows(edge, &add(1)));
            assert_eq!([add(0), note(1)].map(|it| world.shows(edge, &it)), [has_count_spread; 2]);
        }
    }
    Ok(())
}

#[test]
#[should_panic(expected = "shows the add without the edit")]
fn known_issue_a_write_after_a_list_shows_by_half_while_its_edge_is_away() {
    let mut world = settled(3).unwrap();
    world.save(A, vec![add(0)]).unwrap();
    world.run_for(5000).unwrap();
    let token = world.token_of_a_read(A).unwrap();
    let stamp = world.prepare(A, vec![note(1), add(1)]).unwrap();
    world.network.cut(&[(B, A), (C, A)]);
    world.token_of_a_commit(A, stamp.after(&token)).unwrap();
    world.isolate(A);
    world.run_for(10_000).unwrap();
    assert_eq!(
        world.shows(B, &note(1)),
        world.shows(B, &add(1)),
        "B shows the add without the edit"
    );
}

#[test]
#[should_panic(expected = "shows the later write alone")]
fn known_issue_an_add_in_order_overtakes_an_edit() {
    watch_in_order(note(0), vec![add(1)]).unwrap();
}
