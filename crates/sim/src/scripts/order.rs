//! No edge shows a write without what the token of its commit stands for.

use anyhow::ensure;
use driftwood_protocol::ReadToken;

use super::{
    slow::operator,
    tokens::{add, note},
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
#[should_panic(expected = "shows the later write alone")]
fn known_issue_an_add_in_order_overtakes_an_edit() {
    watch_in_order(note(0), vec![add(1)]).unwrap();
}
