//! The destination's side of a round, whichever database it is.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use driftwood_flow::{App, Key, Relation, RelationId, Row, Value};
use driftwood_protocol::export::{Destination, Page, Round, Series, WriterKey};
use serde::{Deserialize, Serialize};

use super::{
    folder::Folder,
    history,
    postgresql::Postgresql,
    rows::{self, Outcome, Stored},
};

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
    /// Makes [`rows::TABLE`] unless it exists, and adds to a device table the columns that it lacks.
    fn prepare_rows(&mut self, table: &Relation) -> Result<()>;
    /// Sets the columns of `table` in those of `rows` that it has. Returns the places of any that it refuses.
    fn update_rows(&mut self, table: &Relation, rows: &[Row]) -> Result<Vec<usize>>;
    /// The first keys of a device table that follow `after`, in order.
    fn row_keys(&mut self, table: RelationId, after: &[u8], limit: usize) -> Result<Vec<Vec<u8>>>;
    fn row_states(&mut self, table: RelationId, keys: &[Vec<u8>]) -> Result<Vec<Stored>>;
    fn set_row_states(&mut self, table: RelationId, states: &[Stored]) -> Result<()>;
    /// Sets aside those that the table refuses.
    fn put_rows(&mut self, table: &Relation, outcomes: &[Outcome]) -> Result<()>;
    /// Takes some of those out again, and returns their stored keys.
    fn take_refused_keys(&mut self, table: &Relation) -> Result<Vec<Vec<u8>>>;
}

/// The one row of the table `driftwood_export`.
#[derive(Serialize, Deserialize)]
struct State {
    cluster: u64,
    destination: Destination,
    /// Each tally's table. One that is dropped is not made again, since it would be short.
    tables: BTreeMap<RelationId, String>,
    /// The names of the columns that each device table has been given.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    columns: BTreeMap<RelationId, BTreeSet<String>>,
    /// It has taken the export over, and has not [read](super::reload) the device tables since.
    #[serde(default)]
    must_reload: bool,
    /// It has read them from an edge that reached every other. An exporter of `cd8b256e` drops this, as it does
    /// some writes that edges keep.
    #[serde(default)]
    has_every_row: bool,
    /// The cluster's restore when it last did.
    #[serde(default)]
    restoration: u64,
}

impl State {
    fn is_reload_due(&self) -> bool {
        self.must_reload || !self.has_every_row
    }

    /// As [`Self::table`], for a device table. It gains the columns that are new.
    fn table_of_rows(
        &mut self,
        app: &App,
        id: RelationId,
        transaction: &mut dyn Transaction,
    ) -> Result<rows::Table> {
        let table = rows::Table { id, relation: self.table(app, id, transaction)? };
        let (known, columns) = (self.columns.entry(id).or_default(), &table.relation.columns);
        let is_new = Vec::from_iter(columns.iter().map(|it| known.insert(it.name.clone())));
        if is_new.contains(&true) {
            transaction.prepare_rows(&table.relation)?;
            table.fill_columns(&is_new, transaction)?;
        }
        Ok(table)
    }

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
    /// Those that it has made sure of, each with its number of columns.
    tables: BTreeSet<(RelationId, usize)>,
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
            tables: BTreeSet::new(),
            told: None,
            series: None,
            refused: 0,
        })
    }

    pub fn destination(&mut self) -> Result<Destination> {
        self.raise_generation(0, false)
    }

    pub fn raise_generation(&mut self, generation: u64, takes_over: bool) -> Result<Destination> {
        self.transact(|State { destination, must_reload, .. }, _| {
            destination.generation = generation.max(destination.generation);
            *must_reload |= takes_over;
            Ok(*destination)
        })
    }

    /// `None` if no reload is due. Otherwise whether no write may be merged before it.
    pub fn due_reload(&mut self) -> Result<Option<bool>> {
        self.transact(|state, _| Ok(state.is_reload_due().then_some(state.must_reload)))
    }

    /// One step of a reload, which is told whether this `restoration` is new. `None` if the reload is over.
    pub fn reload<T>(
        &mut self,
        app: &App,
        table: RelationId,
        restoration: u64,
        step: impl Fn(rows::Table, bool, &mut dyn Transaction) -> Result<T>,
    ) -> Result<Option<T>> {
        self.transact(|state, transaction| {
            let table = state.table_of_rows(app, table, transaction)?;
            let is_restored = state.must_reload && state.restoration != restoration;
            state.is_reload_due().then(|| step(table, is_restored, transaction)).transpose()
        })
    }

    pub fn end_reload(&mut self, restoration: Option<u64>, is_whole: bool) -> Result<()> {
        self.transact(|state, _| {
            state.has_every_row = is_whole;
            (state.must_reload, state.restoration) =
                (false, restoration.unwrap_or(state.restoration));
            Ok(())
        })
    }

    /// Makes a table for each exported tally that has none.
    pub fn make_tables(&mut self, app: &App) -> Result<()> {
        let exported = app.relations().filter(|(_, it)| it.is_exported()).map(|(id, _)| id);
        let widths = |id: &RelationId| (*id, app[*id].columns.len());
        let new = Vec::from_iter(exported.filter(|id| !self.tables.contains(&widths(id))));
        if new.is_empty() {
            return Ok(());
        }
        self.transact(|state, it| {
            new.iter().try_for_each(|&id| match app[id].is_device_table() {
                true => state.table_of_rows(app, id, it).map(drop),
                false => state.table(app, id, it).map(drop),
            })
        })?;
        self.tables.extend(new.iter().map(widths));
        Ok(())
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
                match table.is_device_table() {
                    true => (state.table_of_rows(app, tally, transaction))
                        .and_then(|table| table.merge(rows, transaction)),
                    false => transaction.merge(&table, rows),
                }
                .with_context(failure)?;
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
                if table.is_device_table() {
                    // A later write may have changed the row, so it is worked out again.
                    let keys = transaction.take_refused_keys(&table)?;
                    state.table_of_rows(app, id, transaction)?.show_keys(&keys, transaction)?;
                } else {
                    transaction.retry_refused(&table)?;
                }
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
            let mut state =
                (stored.context("its table `driftwood_export` is damaged")?).unwrap_or(State {
                    cluster,
                    destination,
                    tables: BTreeMap::new(),
                    columns: BTreeMap::new(),
                    must_reload: false,
                    has_every_row: true,
                    restoration: 0,
                });
            ensure!(
                state.cluster == cluster,
                "it has the export of another cluster; give each cluster a destination of its own"
            );
            let outcome = work(&mut state, transaction)?;
            transaction.set_state(&serde_json::to_string(&state)?)?;
            done = Some(outcome);
            Ok(())
        })?;
        Ok(done.expect("the work was committed"))
    }
}

impl fmt::Display for Sink {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.database.fmt(out)
    }
}
