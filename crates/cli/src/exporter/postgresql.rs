//! A PostgreSQL database as the destination. Each statement takes a round's rows as arrays.

use std::{collections::BTreeMap, fmt};

use anyhow::Result;
use driftwood_client::api::value_to_json;
use driftwood_flow::{Key, Relation, Value};
use driftwood_protocol::export::WriterKey;
use postgres::{Client, IsolationLevel, types::ToSql};
use serde_json::Value as Json;

use super::{
    history,
    sink::{Database, Transaction},
    sql,
};

/// Edges drop what is committed, so a commit must be on the disks of the server and of its synchronous
/// standbys, whatever the default is. Exporters take turns by the lock, whose number spells "driftwoo".
/// The timeout frees it if its holder is paused.
const BEGINNING: &str = "
    SELECT set_config('synchronous_commit', 'on', true)
        WHERE current_setting('synchronous_commit') <> 'remote_apply';
    SET LOCAL idle_in_transaction_session_timeout = '60s';
    SELECT pg_advisory_xact_lock(7237963439898390383);";

/// A follower makes the schema `driftwood`, which then comes first for a role of that name. An export
/// that began before that stays where it is.
const KEEP_SCHEMA: &str = "
    SELECT set_config('search_path', format('%s, %s', relnamespace::regnamespace, current_setting('search_path')), true)
    FROM pg_class WHERE oid = to_regclass('driftwood_export')
        AND current_schema() = 'driftwood' AND to_regclass('followers') IS NOT NULL";

const OWN_TABLES: &str = "
    CREATE TABLE IF NOT EXISTS driftwood_export (
        one BOOLEAN PRIMARY KEY DEFAULT TRUE, state TEXT NOT NULL, committed_at TIMESTAMPTZ NOT NULL);
    CREATE TABLE IF NOT EXISTS driftwood_export_marks (writer BYTEA PRIMARY KEY, mark BYTEA NOT NULL);";

/// Rows in one statement. Their keys have at most 512 bytes each.
const ROWS_MAX: usize = 50_000;

pub struct Postgresql {
    database: driftwood_postgres::Database,
    client: Option<Client>,
}

impl Postgresql {
    pub fn new(url: &str) -> Result<Self> {
        Ok(Self { database: driftwood_postgres::Database::from_url(url)?, client: None })
    }
}

impl Database for Postgresql {
    fn transact(&mut self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        let is_new = self.client.is_none();
        // The connection is kept only if all goes well.
        let mut client = self.client.take().map_or_else(|| self.database.connect(), Ok)?;
        // At a stricter level, reads would be from before the lock was granted.
        let begin = client.build_transaction().isolation_level(IsolationLevel::ReadCommitted);
        let mut transaction = begin.start()?;
        transaction.batch_execute(&[BEGINNING, KEEP_SCHEMA].concat())?;
        if is_new {
            transaction.batch_execute(OWN_TABLES)?;
            transaction.batch_execute(history::CREATE_TABLE)?;
        }
        work(&mut transaction)?;
        transaction.commit()?;
        self.client = Some(client);
        Ok(())
    }

    fn is_transient(&self, error: &anyhow::Error) -> bool {
        error.downcast_ref().is_some_and(driftwood_postgres::is_transient)
    }
}

impl Transaction for postgres::Transaction<'_> {
    fn run(&mut self, statement: &str) -> Result<()> {
        Ok(self.batch_execute(statement)?)
    }

    fn triples(&mut self, query: &str) -> Result<Vec<[i64; 3]>> {
        let rows = self.query_typed(query, &[])?.into_iter();
        rows.map(|row| Ok([row.try_get(0)?, row.try_get(1)?, row.try_get(2)?])).collect()
    }

    fn state(&mut self) -> Result<Option<String>> {
        let row = self.query_opt("SELECT state FROM driftwood_export", &[])?;
        Ok(row.map(|row| row.try_get(0)).transpose()?)
    }

    fn set_state(&mut self, state: &str) -> Result<()> {
        let upsert = "INSERT INTO driftwood_export (state, committed_at) VALUES ($1, now())
            ON CONFLICT (one) DO UPDATE SET state = $1, committed_at = now()";
        Ok(self.execute(upsert, &[&state]).map(drop)?)
    }

    fn prepare_table(&mut self, tally: &Relation) -> Result<bool> {
        self.batch_execute(&sql::create_table(tally, |ty| ty.to_string()))?;
        Ok(self.query_one(&sql::is_empty(tally), &[])?.try_get(0)?)
    }

    fn marks(&mut self, writers: &[&[u8]]) -> Result<BTreeMap<WriterKey, Vec<u8>>> {
        let select = "SELECT writer, mark FROM driftwood_export_marks WHERE writer = ANY($1)";
        let rows = self.query(select, &[&writers])?.into_iter();
        rows.map(|row| Ok((row.try_get::<_, &[u8]>(0)?.try_into()?, row.try_get(1)?))).collect()
    }

    fn set_marks(&mut self, marks: &[(&[u8], &[u8])]) -> Result<()> {
        let (writers, marks): (Vec<_>, Vec<_>) = marks.iter().copied().unzip();
        let upsert =
            "INSERT INTO driftwood_export_marks SELECT * FROM unnest($1::bytea[], $2::bytea[])
            ON CONFLICT (writer) DO UPDATE SET mark = excluded.mark";
        Ok(self.execute(upsert, &[&writers, &marks]).map(drop)?)
    }

    fn merge(&mut self, tally: &Relation, rows: &[(Key, Value)]) -> Result<()> {
        let arrays = (1..).zip(&tally.columns).map(|(n, it)| format!("${n}::text[]::{}[]", it.ty));
        let source = format!("SELECT * FROM unnest({})", sql::list(arrays));
        let upsert = self.prepare(&sql::upsert(tally, &source))?;
        for rows in rows.chunks(ROWS_MAX) {
            let column = |at: usize| {
                Vec::from_iter(rows.iter().map(|(key, value)| text(key.get(at).unwrap_or(value))))
            };
            let columns = Vec::from_iter((0..tally.columns.len()).map(column));
            let columns = Vec::from_iter(columns.iter().map(|it| it as &(dyn ToSql + Sync)));
            self.execute(&upsert, &columns)?;
        }
        Ok(())
    }
}

/// A value as PostgreSQL reads it. No two values of a type have the same text.
fn text(value: &Value) -> String {
    match value {
        Value::Bytes(bytes) => {
            bytes.iter().fold("\\x".to_owned(), |hex, it| hex + &format!("{it:02x}"))
        }
        // PostgreSQL's text cannot hold a NUL, and any device could stop the export with one.
        Value::Text(text) => text.replace('␀', "␀␀").replace('\0', "␀0"),
        _ => match value_to_json(value) {
            Json::String(text) => text,
            other => other.to_string(),
        },
    }
}

impl fmt::Display for Postgresql {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.database.fmt(out)
    }
}
