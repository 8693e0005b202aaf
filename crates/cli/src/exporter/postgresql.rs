//! A PostgreSQL database as the destination. Each statement takes a round's rows as arrays.

use std::{collections::BTreeMap, fmt};

use anyhow::{Context, Result};
use driftwood_client::api::value_to_json;
use driftwood_flow::{Column, Key, Relation, Row, Value};
use driftwood_postgres::Connection;
use driftwood_protocol::export::WriterKey;
use postgres::types::ToSql;
use serde_json::Value as Json;

use super::{
    history, refused,
    rows::{self, Outcome, Section, Stored},
    sink::{Database, Transaction},
    sql,
};

/// Edges drop what is committed, so a commit must be on the disks of the server and of its synchronous
/// standbys, whatever the default is. Exporters take turns by the lock, whose number spells "driftwoo".
/// The timeout frees it if its holder is paused. At a stricter isolation level, reads would be from before
/// the lock was granted. A round that outlasts `transaction_timeout` would do so at every try. Only a warning
/// tells that a commit has not waited for the standbys.
const BEGINNING: &str = "
    BEGIN ISOLATION LEVEL READ COMMITTED;
    SET LOCAL client_min_messages = warning;
    SELECT set_config('synchronous_commit', 'on', true)
        WHERE current_setting('synchronous_commit') <> 'remote_apply';
    SELECT set_config('transaction_timeout', '0', true)
        WHERE current_setting('transaction_timeout', true) <> '0';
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
    client: Option<Connection>,
}

impl Postgresql {
    pub fn new(url: &str) -> Result<Self> {
        Ok(Self { database: driftwood_postgres::Database::from_url(url)?, client: None })
    }

    fn attempt(
        &mut self,
        settings: &str,
        work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>,
    ) -> Result<()> {
        let is_new = self.client.is_none();
        // The connection is kept only if all goes well.
        let mut client = self.client.take().map_or_else(|| self.database.connect(), Ok)?;
        client.batch_execute(&[BEGINNING, KEEP_SCHEMA, ";", settings].concat())?;
        if is_new {
            client.batch_execute(OWN_TABLES)?;
            client.batch_execute(&add_table("driftwood_export_commits", history::CREATE_TABLE))?;
            client.batch_execute(&add_table(refused::TABLE, refused::CREATE_TABLE))?;
        }
        work(&mut client)?;
        client.batch_execute("COMMIT")?;
        self.client = Some(client);
        Ok(())
    }
}

impl Database for Postgresql {
    fn transact(&mut self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        match self.attempt("", work) {
            // A deferred constraint refuses the whole commit. Checked at once, it shows which rows it means.
            Err(error) if refused::may_be_refusal(&error) => {
                self.attempt("SET CONSTRAINTS ALL IMMEDIATE", work)
            }
            outcome => outcome,
        }
    }

    fn is_transient(&self, error: &anyhow::Error) -> bool {
        driftwood_postgres::is_transient(error)
    }
}

/// Makes a table that a destination of an earlier release lacks. Each role that may read or write
/// `driftwood_export`, as those of backups and spares do, may do the same with it.
fn add_table(name: &str, create: &str) -> String {
    format!(
        "DO $$ DECLARE granted record; BEGIN
            IF to_regclass(format('%I.{name}', current_schema())) IS NOT NULL THEN RETURN; END IF;
            {create};
            FOR granted IN
                SELECT acl.* FROM pg_class c, aclexplode(coalesce(relacl, acldefault('r', relowner))) acl
                WHERE c.oid = 'driftwood_export'::regclass AND privilege_type IN ('SELECT', 'UPDATE')
            LOOP
                EXECUTE format(
                    'GRANT %s ON {name} TO %s',
                    replace(granted.privilege_type, 'UPDATE', 'INSERT, UPDATE, DELETE'),
                    CASE granted.grantee WHEN 0 THEN 'PUBLIC' ELSE granted.grantee::regrole::text END
                );
            END LOOP;
        END $$"
    )
}

impl Transaction for Connection {
    fn run(&mut self, statement: &str) -> Result<()> {
        self.batch_execute(statement)
    }

    fn triples(&mut self, query: &str) -> Result<Vec<[i64; 3]>> {
        let rows = self.query(query, &[])?.into_iter();
        rows.map(|row| Ok([row.try_get(0)?, row.try_get(1)?, row.try_get(2)?])).collect()
    }

    fn state(&mut self) -> Result<Option<String>> {
        let row = self.query_opt("SELECT state FROM driftwood_export", &[])?;
        Ok(row.map(|row| row.try_get(0)).transpose()?)
    }

    fn set_state(&mut self, state: &str) -> Result<()> {
        let upsert = "INSERT INTO driftwood_export (state, committed_at) VALUES ($1, now())
            ON CONFLICT (one) DO UPDATE SET state = $1, committed_at = now()";
        self.execute(upsert, &[&state]).map(drop)
    }

    fn has_other_object(&mut self, name: &str) -> Result<bool> {
        // A table brings a type of its name. Only the array types that PostgreSQL made give way to that.
        let query = "SELECT EXISTS (
            SELECT FROM pg_namespace n WHERE nspname = current_schema() AND (
                EXISTS (SELECT FROM pg_class WHERE relnamespace = n.oid AND relname = $1
                    AND relkind NOT IN ('r', 'p', 'v', 'f'))
                OR EXISTS (SELECT FROM pg_type t WHERE typnamespace = n.oid AND typname = $1 AND typrelid = 0
                    AND NOT EXISTS (SELECT FROM pg_type e WHERE e.oid = t.typelem AND e.typarray = t.oid))))";
        Ok(self.query_one(query, &[&name])?.try_get(0)?)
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
        self.execute(upsert, &[&writers, &marks]).map(drop)
    }

    fn merge(&mut self, tally: &Relation, rows: &[(Key, Value)]) -> Result<()> {
        let cells = |(key, value): &(Key, Value)| {
            Vec::from_iter(key.iter().chain([value]).take(tally.columns.len()).map(text).map(Some))
        };
        rows.chunks(ROWS_MAX).try_for_each(|rows| {
            refused::merge_or_keep(self, tally, &Vec::from_iter(rows.iter().map(cells)))
        })
    }

    fn retry_refused(&mut self, tally: &Relation) -> Result<()> {
        refused::retry(self, tally)
    }

    fn count_refused(&mut self) -> Result<u64> {
        refused::count(self)
    }

    fn prepare_rows(&mut self, table: &Relation) -> Result<()> {
        self.batch_execute(&add_table(rows::TABLE, rows::CREATE_TABLE))?;
        // Only the table's owner may alter it, even to no effect.
        let present = self.prepare(&format!("SELECT * FROM \"{}\"", table.name))?;
        let is_lacking = |it: &&Column| present.columns().iter().all(|own| own.name() != it.name);
        let add = |Column { name, ty, default, .. }: &Column| {
            // An exporter that has an earlier file leaves the column out.
            let default = match default {
                Value::Null => String::new(),
                value => {
                    let digits = sql::hex(text(value).as_bytes());
                    format!(" DEFAULT convert_from(decode('{digits}', 'hex'), 'UTF8')::{ty}")
                }
            };
            format!("ALTER TABLE \"{}\" ADD \"{name}\" {ty}{default};", table.name)
        };
        self.batch_execute(&String::from_iter(table.columns.iter().filter(is_lacking).map(add)))
    }

    fn has_column(&mut self, table: &Relation, column: &str) -> Result<bool> {
        let query = "SELECT FROM pg_attribute WHERE attrelid = $1::text::regclass AND attname = $2";
        Ok(self.query_opt(query, &[&format!("\"{}\"", table.name), &column])?.is_some())
    }

    fn allow_null(&mut self, table: &Relation, column: &str) -> Result<()> {
        let (name, query) = (
            format!("\"{}\"", table.name),
            "SELECT FROM pg_attribute WHERE attrelid = $1::text::regclass AND attname = $2 AND attnotnull",
        );
        match self.query_opt(query, &[&name, &column])? {
            Some(_) => {
                self.batch_execute(&format!("ALTER TABLE {name} ALTER \"{column}\" DROP NOT NULL"))
            }
            None => Ok(()),
        }
    }

    fn update_rows(&mut self, table: &Relation, rows: &[Row]) -> Result<Vec<usize>> {
        let arrays = (1..).zip(&table.columns).map(|(n, it)| format!("${n}::text[]::{}[]", it.ty));
        let (arrays, names) = (sql::list(arrays), sql::names(&table.columns));
        let update = sql::update(table, &format!("SELECT * FROM unnest({arrays}) AS u ({names})"));
        let cell = |value: &Value| (*value != Value::Null).then(|| text(value));
        let column = |at: usize| Vec::from_iter(rows.iter().map(|row| cell(&row[at])));
        let columns = Vec::from_iter((0..table.columns.len()).map(column));
        let columns = Vec::from_iter(columns.iter().map(|it| it as &(dyn ToSql + Sync)));
        self.batch_execute("SAVEPOINT updating")?;
        match self.execute(&update, &columns) {
            Ok(_) => self.batch_execute("RELEASE updating").map(|()| Vec::new()),
            Err(error) if refused::may_be_refusal(&error) && !rows.is_empty() => {
                self.batch_execute("ROLLBACK TO updating; RELEASE updating")?;
                if rows.len() == 1 {
                    return Ok(vec![0]);
                }
                let (first, second) = rows.split_at(rows.len() / 2);
                let later = self.update_rows(table, second)?.into_iter().map(|at| first.len() + at);
                Ok(self.update_rows(table, first)?.into_iter().chain(later).collect())
            }
            Err(error) => Err(error),
        }
    }

    fn row_keys(&mut self, section: Section, after: &[u8], limit: usize) -> Result<Vec<Vec<u8>>> {
        let select = &format!(
            "SELECT key FROM driftwood_export_rows WHERE tally = $1 AND key > $2 AND {} ORDER BY key LIMIT $3",
            rows::IS_LISTED
        );
        let rows = self.query(select, &[&section.0, &after, &(limit as i64)])?;
        rows.into_iter().map(|row| Ok(row.try_get(0)?)).collect()
    }

    fn row_states(&mut self, section: Section, keys: &[Vec<u8>]) -> Result<Vec<Stored>> {
        let select =
            "SELECT key, state FROM driftwood_export_rows WHERE tally = $1 AND key = ANY($2)";
        let rows = self.query(select, &[&section.0, &keys])?;
        rows.into_iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect()
    }

    fn set_row_states(&mut self, section: Section, states: &[Stored]) -> Result<()> {
        let (keys, states): (Vec<_>, Vec<_>) = states.iter().map(|it| (&it.0, &it.1)).unzip();
        let upsert =
            "INSERT INTO driftwood_export_rows SELECT $1, * FROM unnest($2::bytea[], $3::bytea[])
            ON CONFLICT (tally, key) DO UPDATE SET state = excluded.state";
        self.execute(upsert, &[&section.0, &keys, &states]).map(drop)
    }

    fn remove_row_states(&mut self, section: Section, keys: &[Vec<u8>]) -> Result<()> {
        // An exporter of `cd8b256e` needs no right to delete here. An empty note counts as none.
        let may_delete = "SELECT has_table_privilege('driftwood_export_rows', 'DELETE')";
        let remove = match self.query_one(may_delete, &[])?.try_get(0)? {
            true => "DELETE FROM driftwood_export_rows WHERE tally = $1 AND key = ANY($2)",
            false => {
                "UPDATE driftwood_export_rows SET state = '' WHERE tally = $1 AND key = ANY($2)"
            }
        };
        self.execute(remove, &[&section.0, &keys]).map(drop)
    }

    fn put_rows(&mut self, table: &Relation, outcomes: &[Outcome]) -> Result<()> {
        let cells = |outcome: &Outcome| {
            let values = outcome.row.as_deref().unwrap_or(&outcome.key).iter();
            let mut cells = Vec::from_iter(values.map(|it| (*it != Value::Null).then(|| text(it))));
            cells.resize(table.columns.len(), None);
            cells.push(Some(text(&outcome.note())));
            cells
        };
        let rows = Vec::from_iter(outcomes.iter().map(cells));
        refused::merge_or_keep(self, &rows::with_note(table), &rows)
    }

    fn take_refused_keys(&mut self, table: &Relation) -> Result<Vec<Vec<u8>>> {
        let key = |mut cells: refused::Cells| {
            // After `\x` and the note's first byte.
            let digits = cells.pop()??.get(4..)?.to_owned();
            let bytes = (0..digits.len()).step_by(2).map(|at| digits.get(at..at + 2));
            bytes.map(|it| u8::from_str_radix(it?, 16).ok()).collect()
        };
        let keys: Option<_> = refused::take(self, table)?.into_iter().map(key).collect();
        keys.context("its table `driftwood_export_refused` is damaged")
    }
}

/// A value as PostgreSQL reads it. No two values of a type have the same text.
fn text(value: &Value) -> String {
    match value {
        Value::Bytes(bytes) => format!("\\x{}", sql::hex(bytes)),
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
