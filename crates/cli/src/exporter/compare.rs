//! The edges have the last word on the rows of device tables.
//!
//! A spool has only writes. Beside programs of `cd8b256e` the result of a merge depends on its order, so what the
//! destination has merged is provisional, and the key is *unchecked*. Between two [passes](super::passes) over the
//! spools, those keys are read from an edge that has every edit which any edge had. Such an edge may be ahead of the
//! destination, so its state is taken only if a whole pass has brought no write to that key.
//!
//! It can be behind only if edits were lost, which takes an edge that stops. So a write is given up only if this exporter
//! has seen every edge run since before its commit. Otherwise the destination only gains what it lacks.
//!
//! Invariant: no clock decides, and nothing is compared while an edge is silent or cut off.
//! Cost: one request to each edge, and one more read of each row that was written.

use std::{
    collections::{BTreeMap, HashSet},
    hash::{BuildHasher, RandomState},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use driftwood::lattice::{DotSet, Lattice};
use driftwood_client::{Client, Error, Profile};
use driftwood_flow::{Key, RelationId};
use driftwood_protocol::export::{RowsPage, RowsRequest};

use super::{
    drainer::Fetched,
    reload,
    rows::{Difference, Span},
    schema::Schema,
    sink::Sink,
};

#[derive(Default)]
pub struct Comparison {
    /// For how long it waits until all edges have answered. Nothing is exported meanwhile.
    patience: Duration,
    /// That of the last try. While writes go on, no edge may have all of the newest.
    earlier: Option<Horizon>,
    /// The hash of each difference at the last reading.
    differences: HashSet<u64>,
    hasher: RandomState,
    /// The destination's latest commit when no key was left to check.
    agreed_at: Option<u64>,
    /// Each edge's run at its last page.
    runs: BTreeMap<u16, u64>,
    /// See [`Span::doubted`]. `None` if the destination has yet to be asked for it.
    doubted: Option<u64>,
}

/// All the edits that any edge had, some time after a commit of the destination.
#[derive(Clone)]
struct Horizon {
    commit: u64,
    edits: DotSet,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    /// Each key that was read is as the edges have it.
    Agreed,
    /// Some key differs, perhaps by a write that is on its way.
    Differs,
    /// No edge has all that the others have.
    Apart,
    /// Some edge gives no rows, as those of `cd8b256e` do not.
    Unanswered,
}

impl Comparison {
    /// `commit` is the destination's latest.
    pub fn new(patience: Duration, commit: u64) -> Self {
        Self { patience, doubted: Some(commit), ..Self::default() }
    }

    /// Takes note of whether the edge may have stopped before this page.
    pub fn watch(&mut self, fetched: &Fetched) {
        let run = fetched.page.receipt.run;
        let earlier = (!fetched.is_claim).then(|| self.runs.insert(fetched.seat, run)).flatten();
        if fetched.was_away || earlier.is_some_and(|it| it != run) {
            self.doubt();
        }
    }

    /// The edges may have lost any write that is exported so far.
    pub fn doubt(&mut self) {
        self.doubted = None;
    }

    /// Call it after a pass that began after the last call. `commit` is the destination's latest.
    pub fn run(
        &mut self,
        commit: u64,
        edges: Profile,
        sink: &mut Sink,
        schema: &Schema,
    ) -> Result<Verdict> {
        let Some(table) = schema.device_tables().next() else { return Ok(Verdict::Agreed) };
        let doubted = match self.doubted {
            Some(doubted) => doubted,
            None => *self.doubted.insert(sink.destination()?.commits),
        };
        if self.agreed_at == Some(commit) || !sink.has_unchecked_rows(schema)? {
            self.agreed_at = Some(commit);
            return Ok(Verdict::Agreed);
        }
        let Ok(mut answers) = ask_all(edges, table, self.patience) else {
            return Ok(Verdict::Unanswered);
        };
        let newest = Horizon { commit, edits: DotSet::join_all(answers.iter().map(|it| &it.1)) };
        let horizons = [Some(newest.clone()), self.earlier.replace(newest)];
        let with_edge = |horizon: Horizon| {
            Some((answers.iter().position(|it| it.1.covers(&horizon.edits))?, horizon))
        };
        let Some((place, horizon)) = horizons.into_iter().flatten().find_map(with_edge) else {
            return Ok(Verdict::Apart);
        };
        match self.read(&mut answers[place].0, &horizon, doubted, sink, schema) {
            Err(error) if error.is::<Error>() => Ok(Verdict::Unanswered),
            verdict => verdict,
        }
    }

    fn read(
        &mut self,
        client: &mut Client,
        horizon: &Horizon,
        doubted: u64,
        sink: &mut Sink,
        schema: &Schema,
    ) -> Result<Verdict> {
        if sink.due_reload()?.is_some() && !reload::run(client, sink, schema, Some(&horizon.edits))?
        {
            return Ok(Verdict::Apart);
        }
        let (span, mut differences) = (Span { doubted, horizon: horizon.commit }, HashSet::new());
        for id in schema.device_tables() {
            let mut after = Vec::new();
            while let stored = sink.with_rows(schema, id, |it, db| it.unchecked(&after, db))?
                && !stored.is_empty()
            {
                let keys = stored.iter().map(|it| postcard::from_bytes::<Key>(it));
                let page = ask(client, id, keys.collect::<Result<_, _>>()?)?;
                let states = page.states(id)?;
                // It may have lost its disk since it first answered.
                let Some(last) = states.last().filter(|_| page.seen.covers(&horizon.edits)) else {
                    return Ok(Verdict::Apart);
                };
                after = postcard::to_stdvec(&last.key)?;
                let hash = |it: &Difference| self.hasher.hash_one((id, it));
                let has_lasted = |it: &Difference| self.differences.contains(&hash(it));
                let left = sink.with_rows(schema, id, |table, transaction| {
                    table.check(&states, span, has_lasted, transaction)
                })?;
                differences.extend(left.iter().map(hash));
            }
        }
        self.differences = differences;
        Ok(if self.differences.is_empty() { Verdict::Agreed } else { Verdict::Differs })
    }
}

/// Each edge, with the edits that it has.
fn ask_all(edges: Profile, table: RelationId, patience: Duration) -> Result<Vec<(Client, DotSet)>> {
    let (edges, (answer, answers), began) = (Arc::new(edges), mpsc::channel(), Instant::now());
    for seat in edges.seats() {
        let (edges, answer) = (edges.clone(), answer.clone());
        let ask_one = move || {
            let mut client = Client::only_at(&edges, seat)?.with_patience(Duration::ZERO);
            let seen = ask(&mut client, table, Vec::new())?.seen;
            Ok((client, seen))
        };
        thread::spawn(move || _ = answer.send(ask_one()));
    }
    edges.seats().map(|_| answers.recv_timeout(patience.saturating_sub(began.elapsed()))?).collect()
}

fn ask(client: &mut Client, table: RelationId, keys: Vec<Key>) -> Result<RowsPage> {
    let request = RowsRequest { table, after: None, keys: Some(keys) };
    Ok(RowsPage::decode(&client.export_rows(&request.encode())?)?)
}
