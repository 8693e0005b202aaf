//! A folder as the destination: an SQLite database in it.
//!
//! A file of CSV would have to be written again in full for each round, and could not change together
//! with the marks.
//!
//! Invariant: a commit succeeds only if a fresh open would find it, and any end but a kill leaves all
//! commits in the database's one file.

use std::{
    collections::BTreeMap,
    fmt, fs,
    path::PathBuf,
    sync::{Mutex, MutexGuard, PoisonError},
};

use anyhow::{Result, ensure};
use driftwood_client::api::value_to_json;
use driftwood_edge::signals;
use driftwood_flow::{Column, Key, Relation, Row, Type, Value};
use driftwood_protocol::export::WriterKey;
use driftwood_store::InPlace;
use rusqlite::{
    Connection, ErrorCode, OptionalExtension, TransactionBehavior, params_from_iter,
    types::Value as Sqlite,
};

use super::{
    history,
    rows::{self, Outcome, Section, Stored},
    sink::{Database, Transaction},
    sql,
};

const FILE: &str = "export.sqlite";

const SETUP: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS driftwood_export (
        one INTEGER PRIMARY KEY, state TEXT NOT NULL, committed_at TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS driftwood_export_marks (
        writer BLOB PRIMARY KEY, mark BLOB NOT NULL) WITHOUT ROWID;";

/// The process has one destination. The handler of signals closes it between two transactions.
static OPEN: Mutex<Option<Open>> = Mutex::new(None);

pub struct Folder {
    path: PathBuf,
}

struct Open {
    connection: Connection,
    files: InPlace,
}

impl Folder {
    /// Refuses a new folder whose name may be meant as a database's address, without showing it.
    pub fn new(name: &str) -> Result<Self> {
        let path = PathBuf::from(name);
        ensure!(
            !may_be_an_address(name) || path.join(FILE).exists(),
            "--to takes a postgres:// URL, or a folder. If this is a folder, write ./ before it"
        );
        signals::on(signals::STOP, |signal| {
            let _closed = close();
            signals::end_by(signal)
        })?;
        Ok(Self { path })
    }

    fn open(&self) -> Result<Open> {
        fs::create_dir_all(&self.path)?;
        let file = self.path.join(FILE);
        let connection = Connection::open(&file)?;
        connection.execute_batch(SETUP)?;
        connection.execute_batch(history::CREATE_TABLE)?;
        Ok(Open { connection, files: InPlace::database(&file)? })
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        drop(close());
    }
}

/// Moves the log into the database's file. SQLite does that by itself only if no other program has it open.
fn close() -> MutexGuard<'static, Option<Open>> {
    let mut open = OPEN.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(Open { connection, .. }) = open.take() {
        // It gives the pages that the log has, and how many of those the file now has.
        let is_whole = |row: &rusqlite::Row| {
            let pages: i64 = row.get(1)?;
            Ok(pages >= 0 && pages == row.get::<_, i64>(2)?)
        };
        if connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], is_whole) != Ok(true) {
            eprintln!("The last commits are only in {FILE}-wal. Keep that file with {FILE}.");
        }
    }
    open
}

/// As are `host=db password=…`, `jdbc:postgresql:ads` and `me@db/ads`, and a variable that is not set.
fn may_be_an_address(name: &str) -> bool {
    let start = name.split_once('/').map_or(name, |(start, _)| start);
    name.trim().is_empty() || name.contains("://") || start.contains(['=', ':', '@'])
}

impl Database for Folder {
    fn transact(&mut self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        let mut open = OPEN.lock().unwrap_or_else(PoisonError::into_inner);
        let Open { connection, files } = match &mut *open {
            Some(open) => open,
            closed => closed.insert(self.open()?),
        };
        files.check()?;
        let mut transaction =
            connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        work(&mut transaction)?;
        transaction.commit()?;
        Ok(files.check()?)
    }

    fn is_transient(&self, error: &anyhow::Error) -> bool {
        let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
        matches!(code, Some(ErrorCode::DatabaseBusy | ErrorCode::DiskFull))
    }
}

impl Transaction for rusqlite::Transaction<'_> {
    fn run(&mut self, statement: &str) -> Result<()> {
        Ok(self.execute_batch(statement)?)
    }

    fn triples(&mut self, query: &str) -> Result<Vec<[i64; 3]>> {
        let mut select = self.prepare(query)?;
        select.query_and_then([], |row| Ok([row.get(0)?, row.get(1)?, row.get(2)?]))?.collect()
    }

    fn state(&mut self) -> Result<Option<String>> {
        Ok(self.query_row("SELECT state FROM driftwood_export", [], |row| row.get(0)).optional()?)
    }

    fn set_state(&mut self, state: &str) -> Result<()> {
        let replace = "REPLACE INTO driftwood_export VALUES (1, ?, datetime())";
        Ok(self.execute(replace, [state]).map(drop)?)
    }

    fn has_other_object(&mut self, name: &str) -> Result<bool> {
        let query = "SELECT EXISTS (
            SELECT 1 FROM sqlite_schema WHERE type IN ('index', 'view') AND name = ? COLLATE NOCASE)";
        Ok(self.query_row(query, [name], |row| row.get(0))?)
    }

    fn prepare_table(&mut self, tally: &Relation) -> Result<bool> {
        self.execute_batch(&format!("{} WITHOUT ROWID", sql::create_table(tally, type_name)))?;
        Ok(self.query_row(&sql::is_empty(tally), [], |row| row.get(0))?)
    }

    fn marks(&mut self, writers: &[&[u8]]) -> Result<BTreeMap<WriterKey, Vec<u8>>> {
        let mut select =
            self.prepare("SELECT mark FROM driftwood_export_marks WHERE writer = ?")?;
        let mut marks = BTreeMap::new();
        for &writer in writers {
            if let Some(mark) = select.query_row([writer], |row| row.get(0)).optional()? {
                marks.insert(writer.try_into()?, mark);
            }
        }
        Ok(marks)
    }

    fn set_marks(&mut self, marks: &[(&[u8], &[u8])]) -> Result<()> {
        let mut replace = self.prepare("REPLACE INTO driftwood_export_marks VALUES (?, ?)")?;
        Ok(marks.iter().try_for_each(|&mark| replace.execute(mark).map(drop))?)
    }

    fn merge(&mut self, tally: &Relation, rows: &[(Key, Value)]) -> Result<()> {
        let source = format!("VALUES ({})", sql::list(tally.columns.iter().map(|_| "?".into())));
        let mut upsert = self.prepare(&sql::upsert(tally, &source))?;
        for (key, value) in rows {
            let row = key.iter().chain([value]).take(tally.columns.len());
            upsert.execute(params_from_iter(row.map(to_sqlite)))?;
        }
        Ok(())
    }

    /// SQLite takes every key, so no row is set aside.
    fn retry_refused(&mut self, _: &Relation) -> Result<()> {
        Ok(())
    }

    fn count_refused(&mut self) -> Result<u64> {
        Ok(0)
    }

    fn prepare_rows(&mut self, table: &Relation) -> Result<()> {
        self.execute_batch(rows::CREATE_TABLE)?;
        for Column { name, ty, .. } in &table.columns {
            if !self.column_exists(None, table.name.as_str(), name.as_str())? {
                let (table, ty) = (&table.name, type_name(*ty));
                self.execute_batch(&format!("ALTER TABLE \"{table}\" ADD \"{name}\" {ty}"))?;
            }
        }
        Ok(())
    }

    fn has_column(&mut self, table: &Relation, column: &str) -> Result<bool> {
        Ok(self.column_exists(None, table.name.as_str(), column)?)
    }

    fn allow_null(&mut self, table: &Relation, column: &str) -> Result<()> {
        match self.has_column(table, column)? {
            true => self
                .run(&format!("ALTER TABLE \"{}\" ALTER \"{column}\" DROP NOT NULL", table.name)),
            false => Ok(()),
        }
    }

    fn update_rows(&mut self, table: &Relation, rows: &[Row]) -> Result<Vec<usize>> {
        let values = sql::list(table.columns.iter().map(|it| format!("? AS \"{}\"", it.name)));
        let mut update = self.prepare(&sql::update(table, &format!("SELECT {values}")))?;
        for row in rows {
            update.execute(params_from_iter(row.iter().map(to_sqlite)))?;
        }
        Ok(Vec::new())
    }

    fn row_keys(&mut self, section: Section, after: &[u8], limit: usize) -> Result<Vec<Vec<u8>>> {
        let mut select = self.prepare(&format!(
            "SELECT key FROM driftwood_export_rows WHERE tally = ? AND key > ? AND {} ORDER BY key LIMIT ?",
            rows::IS_LISTED
        ))?;
        select.query_and_then((section.0, after, limit as i64), |row| Ok(row.get(0)?))?.collect()
    }

    fn row_states(&mut self, section: Section, keys: &[Vec<u8>]) -> Result<Vec<Stored>> {
        let mut select = self
            .prepare("SELECT key, state FROM driftwood_export_rows WHERE tally = ? AND key = ?")?;
        let find =
            |key| select.query_row((section.0, key), |it| it.try_into()).optional().transpose();
        Ok(keys.iter().filter_map(find).collect::<Result<_, _>>()?)
    }

    fn set_row_states(&mut self, section: Section, states: &[Stored]) -> Result<()> {
        let mut replace = self.prepare("REPLACE INTO driftwood_export_rows VALUES (?, ?, ?)")?;
        Ok(states.iter().try_for_each(|it| replace.execute((section.0, &it.0, &it.1)).map(drop))?)
    }

    fn remove_row_states(&mut self, section: Section, keys: &[Vec<u8>]) -> Result<()> {
        let mut delete =
            self.prepare("DELETE FROM driftwood_export_rows WHERE tally = ? AND key = ?")?;
        Ok(keys.iter().try_for_each(|key| delete.execute((section.0, key)).map(drop))?)
    }

    fn put_rows(&mut self, table: &Relation, outcomes: &[Outcome]) -> Result<()> {
        let values = |count| format!("VALUES ({})", vec!["?"; count].join(", "));
        let (name, key, columns) = (&table.name, sql::key(table), &table.columns);
        let mut put = self.prepare(&sql::replace_row(table, columns, &values(columns.len())))?;
        let delete = format!("DELETE FROM \"{name}\" WHERE ({key}) = ({})", values(table.key_len));
        let mut delete = self.prepare(&delete)?;
        for Outcome { key, row, .. } in outcomes {
            let statement = if row.is_some() { &mut put } else { &mut delete };
            statement
                .execute(params_from_iter(row.as_deref().unwrap_or(key).iter().map(to_sqlite)))?;
        }
        Ok(())
    }

    fn take_refused_keys(&mut self, _: &Relation) -> Result<Vec<Vec<u8>>> {
        Ok(Vec::new())
    }
}

fn type_name(ty: Type) -> String {
    match ty {
        Type::Bool | Type::Int | Type::Real => ty.to_string(),
        Type::Bytes => "BLOB".into(),
        // Under the name NUMERIC, SQLite would round an exact number.
        _ => "TEXT".into(),
    }
}

fn to_sqlite(value: &Value) -> Sqlite {
    match value {
        &Value::Bool(value) => value.into(),
        &Value::Int(value) => value.into(),
        Value::Real(value) => value.get().into(),
        Value::Bytes(bytes) => bytes.to_vec().into(),
        _ => value_to_json(value).as_str().map(str::to_owned).into(),
    }
}

impl fmt::Display for Folder {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match may_be_an_address(&self.path.to_string_lossy()) {
            true => write!(out, "{FILE} in the local folder that --to names"),
            false => self.path.join(FILE).display().fmt(out),
        }
    }
}
