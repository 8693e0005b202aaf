//! The table `driftwood_export_refused`: rows that PostgreSQL will not take into a tally's table, such
//! as a day that has no partition. Any device can write such a key, so it must not stop the others.
//!
//! Invariant: each committed update is either in its tally's table or here. It moves in one transaction.

use anyhow::Result;
use driftwood_flow::Relation;
use driftwood_postgres::Connection;
use postgres::{Statement, error::DbError, types::ToSql};

use super::sql;

pub const TABLE: &str = "driftwood_export_refused";
/// Rows are numbered under the exporters' lock. A sequence would need grants of its own, even for a backup.
pub const CREATE_TABLE: &str = "CREATE TABLE driftwood_export_refused (
    number BIGINT, tally TEXT, cells TEXT NOT NULL, cause TEXT NOT NULL,
    PRIMARY KEY (tally, number))";

/// How many of a tally's rows one transaction tries again. Each may take a few round trips.
pub const RETRIED_AT_ONCE: u64 = 200;
/// The SQLSTATEs that one row can cause: a bad value, a constraint, a view's check, a limit, or a trigger.
/// The first is for a key that comes twice in one statement, as among rows that are tried again.
const ROW_STATES: [&str; 6] = ["21", "22", "23", "44", "54", "P0"];

/// A row's values, as PostgreSQL reads them.
pub type Cells = Vec<String>;

/// Merges `rows` into the tally's table, but for those that it refuses.
pub fn merge_or_keep(database: &mut Connection, tally: &Relation, rows: &[Cells]) -> Result<()> {
    let arrays = (1..).zip(&tally.columns).map(|(n, it)| format!("${n}::text[]::{}[]", it.ty));
    let source = format!("SELECT * FROM unnest({})", sql::list(arrays));
    let upsert = database.prepare(&sql::upsert(tally, &source))?;
    bisect(database, tally, &upsert, rows)
}

/// Tries the rows that have waited longest since their last try.
pub fn retry(database: &mut Connection, tally: &Relation) -> Result<()> {
    let take = format!(
        "DELETE FROM {TABLE} WHERE tally = $1 AND number IN (
            SELECT number FROM {TABLE} WHERE tally = $1 ORDER BY number LIMIT {RETRIED_AT_ONCE})
        RETURNING cells"
    );
    let taken = database.query(&take, &[&tally.name])?;
    let rows = taken.iter().map(|row| serde_json::from_str(row.get(0)));
    let rows = rows.collect::<Result<Vec<Cells>, _>>()?;
    if rows.is_empty() { Ok(()) } else { merge_or_keep(database, tally, &rows) }
}

pub fn count(database: &mut Connection) -> Result<u64> {
    let row = database.query_one(&format!("SELECT count(*) FROM {TABLE}"), &[])?;
    Ok(row.try_get::<_, i64>(0)?.cast_unsigned())
}

/// PostgreSQL's error, if one row can have caused it.
pub fn as_refusal(error: &anyhow::Error) -> Option<&DbError> {
    let refusal = error.downcast_ref().and_then(postgres::Error::as_db_error);
    refusal.filter(|it| ROW_STATES.iter().any(|class| it.code().code().starts_with(class)))
}

fn bisect(
    database: &mut Connection,
    tally: &Relation,
    upsert: &Statement,
    rows: &[Cells],
) -> Result<()> {
    let column = |at: usize| Vec::from_iter(rows.iter().map(|row| row.get(at)));
    let columns = Vec::from_iter((0..tally.columns.len()).map(column));
    let columns = Vec::from_iter(columns.iter().map(|it| it as &(dyn ToSql + Sync)));
    database.batch_execute("SAVEPOINT merging")?;
    let Err(error) = database.execute(upsert, &columns) else {
        return database.batch_execute("RELEASE merging");
    };
    let Some(refusal) = as_refusal(&error) else { return Err(error) };
    database.batch_execute("ROLLBACK TO merging; RELEASE merging")?;
    if let [row] = rows {
        let keep = format!(
            "INSERT INTO {TABLE} (number, tally, cells, cause)
            SELECT coalesce(max(number), 0) + 1, $1::text, $2::text, $3::text FROM {TABLE} WHERE tally = $1"
        );
        return database
            .execute(&keep, &[&tally.name, &ascii_json(row)?, &refusal.message()])
            .map(drop);
    }
    rows.chunks(rows.len().div_ceil(2)).try_for_each(|half| bisect(database, tally, upsert, half))
}

/// JSON that a database of any encoding can hold.
fn ascii_json(row: &Cells) -> Result<String> {
    let escape = |unit: u16| match u8::try_from(unit) {
        Ok(byte) if byte.is_ascii() => char::from(byte).to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    Ok(serde_json::to_string(row)?.encode_utf16().map(escape).collect())
}
