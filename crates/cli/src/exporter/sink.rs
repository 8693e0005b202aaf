//! The destination's side of a round, whichever database it is.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use driftwood_flow::{Key, Relation, RelationId, Row, Value};
use driftwood_protocol::export::{Destination, Page, Round, Series, WriterKey};
use serde::{Deserialize, Serialize};

use super::{
    columns::Declarations,
    folder::Folder,
    history,
    postgresql::Postgresql,
    rows::{self, Outcome, Section, Stored},
    schema::Schema,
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
    fn has_column(&mut self, table: &Relation, column: &str) -> Result<bool>;
    /// Lets a device table take rows without this column, if it has such a column.
    fn allow_null(&mut self, table: &Relation, column: &str) -> Result<()>;
    /// Sets the columns of `table` in those of `rows` that it has. Returns the places of any that it refuses.
    fn update_rows(&mut self, table: &Relation, rows: &[Row]) -> Result<Vec<usize>>;
    /// The first keys of a section that follow `after`, in order.
    fn row_keys(&mut self, section: Section, after: &[u8], limit: usize) -> Result<Vec<Vec<u8>>>;
    fn row_states(&mut self, section: Section, keys: &[Vec<u8>]) -> Result<Vec<Stored>>;
    fn set_row_states(&mut self, section: Section, states: &[Stored]) -> Result<()>;
    fn remove_row_states(&mut self, section: Section, keys: &[Vec<u8>]) -> Result<()>;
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
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    declarations: BTreeMap<RelationId, Declarations>,
    /// It has taken the export over, and has not [read](super::reload) the device tables since.
    #[serde(default)]
    must_reload: bool,
    /// It has read them from an edge that had the edits of all. An earlier exporter drops this, and does not note the
    /// keys that it merges.
    #[serde(default)]
    has_read_all: bool,
    /// The cluster's restore at the last take-over.
    #[serde(default)]
    restoration: u64,
}

impl State {
    fn is_reload_due(&self) -> bool {
        self.must_reload || !self.has_read_all
    }

    /// As [`Self::table`], for a device table. Its columns follow the SQL file.
    fn table_of_rows(
        &mut self,
        schema: &Schema,
        id: RelationId,
        transaction: &mut dyn Transaction,
    ) -> Result<rows::Table> {
        let table = rows::Table { id, relation: self.table(schema, id, transaction)? };
        let given = self.columns.entry(id).or_default();
        self.declarations.entry(id).or_default().follow(&table, given, transaction)?;
        Ok(table)
    }

    /// The tally under the name of its table, which is made if the tally is new.
    fn table(
        &mut self,
        schema: &Schema,
        id: RelationId,
        transaction: &mut dyn Transaction,
    ) -> Result<Relation> {
        let mut tally = schema[id].clone();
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
        Ok(Self { database, cluster, patience, told: None, series: None, refused: 0 })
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

    /// One step of a reload, from edges of this `restoration`. `None` if the reload is over.
    /// The step is told whether this is the take-over after a restore.
    pub fn reload<T>(
        &mut self,
        schema: &Schema,
        table: RelationId,
        restoration: u64,
        step: impl Fn(rows::Table, bool, &mut dyn Transaction) -> Result<T>,
    ) -> Result<Option<T>> {
        self.transact(|state, transaction| {
            let table = state.table_of_rows(schema, table, transaction)?;
            let is_restored = state.must_reload && state.restoration != restoration;
            state.is_reload_due().then(|| step(table, is_restored, transaction)).transpose()
        })
    }

    pub fn end_reload(&mut self, restoration: Option<u64>, is_whole: bool) -> Result<()> {
        self.transact(|state, _| {
            state.has_read_all = is_whole;
            if std::mem::take(&mut state.must_reload) {
                state.restoration = restoration.unwrap_or(state.restoration);
            }
            Ok(())
        })
    }

    /// Whether any key has yet to be read from an edge.
    pub fn has_unchecked_rows(&mut self, schema: &Schema) -> Result<bool> {
        self.transact(|state, transaction| {
            let mut is_due = state.is_reload_due();
            for id in schema.device_tables() {
                let table = state.table_of_rows(schema, id, transaction)?;
                is_due = is_due || !table.unchecked(&[], transaction)?.is_empty();
            }
            Ok(is_due)
        })
    }

    /// Does `work` on a device table, in one transaction.
    pub fn with_rows<T>(
        &mut self,
        schema: &Schema,
        id: RelationId,
        work: impl Fn(rows::Table, &mut dyn Transaction) -> Result<T>,
    ) -> Result<T> {
        self.change_tables(|state, it| work(state.table_of_rows(schema, id, it)?, it))
    }

    /// Makes a table for each exported variable that has none, and has the others follow the SQL file.
    pub fn make_tables(&mut self, schema: &Schema) -> Result<()> {
        self.change_tables(|state, it| {
            schema.exported().try_for_each(|id| match schema[id].is_device_table() {
                true => state.table_of_rows(schema, id, it).map(drop),
                false => state.table(schema, id, it).map(drop),
            })
        })
    }

    /// A transaction that may set rows aside.
    fn change_tables<T>(
        &mut self,
        mut work: impl FnMut(&mut State, &mut dyn Transaction) -> Result<T>,
    ) -> Result<T> {
        let (outcome, refused) =
            self.transact(|state, it| Ok((work(state, it)?, it.count_refused()?)))?;
        self.refused = refused;
        Ok(outcome)
    }

    /// Adds what is new in `pages`. If a commit's outcome is unknown, to repeat it adds nothing twice.
    pub fn commit(&mut self, schema: &Schema, pages: &[&Page]) -> Result<Commit> {
        let (told, mut untried) = (self.told, self.series.take());
        let (commit, series) = self.change_tables(|state, transaction| {
            // A failed attempt may have been committed, and its number told to edges by another exporter.
            let mut series = untried.take();
            let round = Round::new(state.destination, pages.iter().copied())?;
            history::adopt_counted(transaction, state.destination)?;
            let named = pages.iter().map(|page| page.destination).chain(told);
            history::check(transaction, state.destination, named)?;
            let marks = transaction.marks(&Vec::from_iter(round.writers().map(|it| &it[..])))?;
            let additions = round.sum(&schema.vocabulary, &marks)?;
            if !additions.marks.is_empty() {
                let numbered = history::record(transaction, state.destination, series)?;
                state.destination.commits = series.insert(numbered).last;
            }
            let number = state.destination.commits;
            for (&tally, rows) in &additions.rows {
                let table = state.table(schema, tally, transaction)?;
                let failure = || format!("cannot add to its table `{}`", table.name);
                match table.is_device_table() {
                    true => (state.table_of_rows(schema, tally, transaction))
                        .and_then(|table| table.merge(rows, number, transaction)),
                    false => transaction.merge(&table, rows),
                }
                .with_context(failure)?;
            }
            let marks = additions.marks.iter().map(|(writer, mark)| (&writer[..], &mark[..]));
            transaction.set_marks(&Vec::from_iter(marks))?;
            let commit = Commit { destination: state.destination, updates: additions.updates };
            Ok((commit, series))
        })?;
        (self.told, self.series) = (Some(commit.destination), series);
        Ok(commit)
    }

    /// Tries some of the rows that are set aside. Says whether any was taken.
    pub fn retry_refused(&mut self, schema: &Schema) -> Result<bool> {
        let before = self.change_tables(|state, transaction| {
            let before = transaction.count_refused()?;
            for id in schema.exported().filter(|_| before > 0) {
                let table = state.table(schema, id, transaction)?;
                if table.is_device_table() {
                    // A later write may have changed the row, so it is worked out again.
                    let keys = transaction.take_refused_keys(&table)?;
                    state.table_of_rows(schema, id, transaction)?.show_keys(&keys, transaction)?;
                } else {
                    transaction.retry_refused(&table)?;
                }
            }
            Ok(before)
        })?;
        Ok(self.refused < before)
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
                    declarations: BTreeMap::new(),
                    must_reload: false,
                    has_read_all: true,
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
