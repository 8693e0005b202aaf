//! A folder as the destination: an SQLite database in it.
//!
//! A file of CSV would have to be written again in full for each round, and could not change together
//! with the marks.

use std::{collections::BTreeMap, fmt, fs, path::PathBuf};

use anyhow::{Result, ensure};
use driftwood_client::api::value_to_json;
use driftwood_flow::{Key, Relation, Type, Value};
use driftwood_protocol::export::WriterKey;
use rusqlite::{
    Connection, ErrorCode, OptionalExtension, TransactionBehavior, params_from_iter,
    types::Value as Sqlite,
};

use super::{
    history,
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

pub struct Folder {
    path: PathBuf,
    connection: Option<Connection>,
}

impl Folder {
    /// Refuses a new folder whose name may be meant as a database's address, without showing it.
    pub fn new(name: &str) -> Result<Self> {
        let path = PathBuf::from(name);
        ensure!(
            !may_be_an_address(name) || path.join(FILE).exists(),
            "--to takes a postgres:// URL, or a folder. If this is a folder, write ./ before it"
        );
        Ok(Self { path, connection: None })
    }

    fn open(&self) -> Result<Connection> {
        fs::create_dir_all(&self.path)?;
        let connection = Connection::open(self.path.join(FILE))?;
        connection.execute_batch(SETUP)?;
        connection.execute_batch(history::CREATE_TABLE)?;
        Ok(connection)
    }
}

/// As are `host=db password=…`, `jdbc:postgresql:ads` and `me@db/ads`, and a variable that is not set.
fn may_be_an_address(name: &str) -> bool {
    let start = name.split_once('/').map_or(name, |(start, _)| start);
    name.trim().is_empty() || name.contains("://") || start.contains(['=', ':', '@'])
}

impl Database for Folder {
    fn transact(&mut self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        let mut connection = self.connection.take().map_or_else(|| self.open(), Ok)?;
        let mut transaction =
            connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        work(&mut transaction)?;
        transaction.commit()?;
        self.connection = Some(connection);
        Ok(())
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

    fn prepare_table(&mut self, tally: &Relation) -> Result<bool> {
        let type_name = |ty| match ty {
            Type::Bool | Type::Int | Type::Real => ty.to_string(),
            Type::Bytes => "BLOB".into(),
            // Under the name NUMERIC, SQLite would round an exact number.
            _ => "TEXT".into(),
        };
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
