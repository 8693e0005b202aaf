//! The destination's side of a round, whichever database it is.

use std::{
    collections::BTreeMap,
    fmt, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use driftwood_flow::{App, Key, Relation, RelationId, Value};
use driftwood_protocol::export::{Destination, Page, Round, Series, WriterKey};
use serde::{Deserialize, Serialize};

use super::{folder::Folder, history, postgresql::Postgresql};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A database whose transactions are durable, and run one at a time among all exporters.
pub trait Database: fmt::Display {
    /// Connects if need be, and commits `work` if that succeeds.
    fn transact(&mut self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()>;

    /// Whether trying again may help.
    fn is_transient(&self, error: &anyhow::Error) -> bool;
}

pub trait Transaction {
    fn run(&mut self, statement: &str) -> Result<()>;
    /// The rows of a query for three integers.
    fn triples(&mut self, query: &str) -> Result<Vec<[i64; 3]>>;
    /// The [`State`], as JSON.
    fn state(&mut self) -> Result<Option<String>>;
    fn set_state(&mut self, state: &str) -> Result<()>;
    /// Whether something that can take no rows, such as an index, keeps a table from having this name.
    fn has_other_object(&mut self, name: &str) -> Result<bool>;
    /// Creates the tally's table unless it exists, and says whether it is empty.
    fn prepare_table(&mut self, tally: &Relation) -> Result<bool>;
    fn marks(&mut self, writers: &[&[u8]]) -> Result<BTreeMap<WriterKey, Vec<u8>>>;
    fn set_marks(&mut self, marks: &[(&[u8], &[u8])]) -> Result<()>;
    /// Sets aside the rows that the table refuses.
    fn merge(&mut self, tally: &Relation, rows: &[(Key, Value)]) -> Result<()>;
    /// Merges some of those again, each in its turn.
    fn retry_refused(&mut self, tally: &Relation) -> Result<()>;
    fn count_refused(&mut self) -> Result<u64>;
}

/// The one row of the table `driftwood_export`.
#[derive(Serialize, Deserialize)]
struct State {
    cluster: u64,
    destination: Destination,
    /// Each tally's table. One that is dropped is not made again, since it would be short.
    tables: BTreeMap<RelationId, String>,
}

impl State {
    /// The tally under the name of its table, which is made if the tally is new.
    fn table(
        &mut self,
        app: &App,
        id: RelationId,
        transaction: &mut dyn Transaction,
    ) -> Result<Relation> {
        let mut tally = app[id].clone();
        if let Some(name) = self.tables.get(&id) {
            tally.name.clone_from(name);
            return Ok(tally);
        }
        // Files that were applied apart may give two tallies one name, and SQLite ignores case.
        if self.tables.values().any(|name| name.eq_ignore_ascii_case(&tally.name))
            || transaction.has_other_object(&tally.name)?
        {
            tally.name = format!("{:.54}_{:08x}", tally.name, id.0);
        }
        ensure!(
            transaction.prepare_table(&tally)?,
            "its table `{}` has rows that are not the export's; rename or empty that table",
            tally.name
        );
        self.tables.insert(id, tally.name.clone());
        Ok(tally)
    }
}

pub struct Sink {
    database: Box<dyn Database>,
    pub cluster: u64,
    /// For how long a transaction is tried again. `None` for ever.
    patience: Option<Duration>,
    tables: BTreeMap<RelationId, String>,
    /// The destination after the last round, as edges have been told of it.
    told: Option<Destination>,
    /// The numbers of this exporter's commits.
    series: Option<Series>,
    /// How many rows were set aside, as of the last round or retry.
    pub refused: u64,
}

pub struct Commit {
    pub destination: Destination,
    /// How many updates were new.
    pub updates: u64,
}

impl Sink {
    pub fn new(to: &str, cluster: u64, patience: Option<Duration>) -> Result<Self> {
        let database: Box<dyn Database> = if driftwood_postgres::Database::is_url(to) {
            Box::new(Postgresql::new(to)?)
        } else {
            Box::new(Folder::new(to)?)
        };
        Ok(Self {
            database,
            cluster,
            patience,
            tables: BTreeMap::new(),
            told: None,
            series: None,
            refused: 0,
        })
    }

    pub fn destination(&mut self) -> Result<Destination> {
        self.raise_generation(0)
    }

    pub fn raise_generation(&mut self, generation: u64) -> Result<Destination> {
        self.transact(|State { destination, .. }, _| {
            destination.generation = generation.max(destination.generation);
            Ok(*destination)
        })
    }

    /// Makes a table for each exported tally that has none.
    pub fn make_tables(&mut self, app: &App) -> Result<()> {
        let exported = app.relations().filter(|(_, it)| it.is_exported()).map(|(id, _)| id);
        let new = Vec::from_iter(exported.filter(|id| !self.tables.contains_key(id)));
        if new.is_empty() {
            return Ok(());
        }
        self.transact(|state, it| new.iter().try_for_each(|&id| state.table(app, id, it).map(drop)))
    }

    /// Adds what is new in `pages`. If a commit's outcome is unknown, to repeat it adds nothing twice.
    pub fn commit(&mut self, app: &App, pages: &[&Page]) -> Result<Commit> {
        let (told, mut untried) = (self.told, self.series.take());
        let (commit, series, refused) = self.transact(|state, transaction| {
            // A failed attempt may have been committed, and its number told to edges by another exporter.
            let mut series = untried.take();
            let round = Round::new(state.destination, pages.iter().copied())?;
            history::adopt_counted(transaction, state.destination)?;
            let named = pages.iter().map(|page| page.destination).chain(told);
            history::check(transaction, state.destination, named)?;
            let marks = transaction.marks(&Vec::from_iter(round.writers().map(|it| &it[..])))?;
            let additions = round.sum(app, &marks)?;
            for (&tally, rows) in &additions.rows {
                let table = state.table(app, tally, transaction)?;
                let failure = || format!("cannot add to its table `{}`", table.name);
                transaction.merge(&table, rows).with_context(failure)?;
            }
            let marks = additions.marks.iter().map(|(writer, mark)| (&writer[..], &mark[..]));
            transaction.set_marks(&Vec::from_iter(marks))?;
            if !additions.marks.is_empty() {
                let numbered = history::record(transaction, state.destination, series)?;
                state.destination.commits = series.insert(numbered).last;
            }
            let commit = Commit { destination: state.destination, updates: additions.updates };
            Ok((commit, series, transaction.count_refused()?))
        })?;
        (self.told, self.series, self.refused) = (Some(commit.destination), series, refused);
        Ok(commit)
    }

    /// Tries some of the rows that are set aside. Says whether any was taken.
    pub fn retry_refused(&mut self, app: &App) -> Result<bool> {
        let (before, after) = self.transact(|state, transaction| {
            let before = transaction.count_refused()?;
            for (id, _) in app.relations().filter(|(_, it)| before > 0 && it.is_exported()) {
                let table = state.table(app, id, transaction)?;
                transaction.retry_refused(&table)?;
            }
            Ok((before, transaction.count_refused()?))
        })?;
        self.refused = after;
        Ok(after < before)
    }

    fn transact<T>(
        &mut self,
        mut work: impl FnMut(&mut State, &mut dyn Transaction) -> Result<T>,
    ) -> Result<T> {
        let mut failed_at = None;
        loop {
            let error = match self.attempt(&mut work) {
                Ok(outcome) => {
                    failed_at.inspect(|_| eprintln!("{self} takes the export again."));
                    return Ok(outcome);
                }
                Err(error) => error,
            };
            let waited = failed_at.map_or(Duration::ZERO, |at: Instant| at.elapsed());
            if !self.database.is_transient(&error) || self.patience.is_some_and(|it| it <= waited) {
                return Err(error.context(format!("cannot export to {self}")));
            }
            if failed_at.is_none() {
                eprintln!("{self} cannot take the export, and is tried again: {error:#}");
                failed_at = Some(Instant::now());
            }
            thread::sleep(RETRY_PAUSE);
        }
    }

    fn attempt<T>(
        &mut self,
        work: &mut impl FnMut(&mut State, &mut dyn Transaction) -> Result<T>,
    ) -> Result<T> {
        let (cluster, mut done) = (self.cluster, None);
        self.database.transact(&mut |transaction| {
            let stored = transaction.state()?.map(|json| serde_json::from_str(&json)).transpose();
            let destination = Destination { id: rand::random(), generation: 0, commits: 0 };
            let mut state = (stored.context("its table `driftwood_export` is damaged")?)
                .unwrap_or(State { cluster, destination, tables: BTreeMap::new() });
            ensure!(
                state.cluster == cluster,
                "it has the export of another cluster; give each cluster a destination of its own"
            );
            let outcome = work(&mut state, transaction)?;
            transaction.set_state(&serde_json::to_string(&state)?)?;
            done = Some((outcome, state.tables));
            Ok(())
        })?;
        let (outcome, tables) = done.expect("the work was committed");
        self.tables = tables;
        Ok(outcome)
    }
}

impl fmt::Display for Sink {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.database.fmt(out)
    }
}
