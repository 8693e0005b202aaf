//! The table `driftwood_export_refused`: rows that PostgreSQL will not take into a tally's table, such
//! as a day that has no partition. Any device can write such a key, so it must not stop the others.
//!
//! Invariant: each committed update is either in its tally's table or here. It moves in one transaction.

use anyhow::Result;
use driftwood_flow::Relation;
use driftwood_postgres::{Connection, TRANSIENT_STATES};
use postgres::types::ToSql;

use super::sql;

pub const TABLE: &str = "driftwood_export_refused";
/// Rows are numbered under the exporters' lock. A sequence would need grants of its own, even for a backup.
pub const CREATE_TABLE: &str = "CREATE TABLE driftwood_export_refused (
    number BIGINT, tally TEXT, cells TEXT NOT NULL, cause TEXT NOT NULL,
    PRIMARY KEY (tally, number))";

/// How many of a tally's rows one transaction tries again.
pub const RETRIED_AT_ONCE: u64 = 200;
/// How many rows the server sifts in one statement. It finds an array's element by walking to it.
const SIFTED_AT_ONCE: usize = 1000;
/// And how many bytes. It copies the array for each element that it reads.
const SIFTED_BYTES_MAX: usize = 256 << 10;

/// A row's values, as PostgreSQL reads them.
pub type Cells = Vec<Option<String>>;

/// Merges `rows` into the tally's table, but for those that it refuses.
pub fn merge_or_keep(database: &mut Connection, tally: &Relation, rows: &[Cells]) -> Result<()> {
    let arrays = (1..).zip(&tally.columns).map(|(n, it)| format!("${n}::text[]::{}[]", it.ty));
    let source = format!("SELECT * FROM unnest({})", sql::list(arrays));
    let upsert = database.prepare(&sql::upsert(tally, &source))?;
    let merge = |database: &mut Connection, rows: &[Cells]| {
        let column = |at: usize| Vec::from_iter(rows.iter().map(|row| row.get(at)?.as_ref()));
        let columns = Vec::from_iter((0..tally.columns.len()).map(column));
        let columns = Vec::from_iter(columns.iter().map(|it| it as &(dyn ToSql + Sync)));
        database.execute(&upsert, &columns)
    };
    let merges_whole = |database: &mut Connection, rows: &[Cells]| {
        database.batch_execute("SAVEPOINT merging")?;
        match merge(database, rows) {
            Ok(_) => database.batch_execute("RELEASE merging").map(|()| true),
            Err(error) if may_be_refusal(&error) => {
                database.batch_execute("ROLLBACK TO merging; RELEASE merging").map(|()| false)
            }
            Err(error) => Err(error),
        }
    };
    if merges_whole(database, rows)? {
        return Ok(());
    }
    // What fails without any row, as for want of a grant, is no row's fault.
    merge(database, &[])?;
    // Sifting is thousands of statements in one. If cancelled, it would be so at every try.
    database.batch_execute("SET LOCAL statement_timeout = 0")?;
    let bytes = |row: &Cells| row.iter().flatten().map(String::len).sum::<usize>();
    let widest = rows.iter().map(bytes).max().unwrap_or(0);
    let count = (SIFTED_BYTES_MAX / widest.max(1)).clamp(1, SIFTED_AT_ONCE);
    for part in rows.chunks(count) {
        // To sift costs far more than to merge, and as a rule most parts have no row that is refused.
        if part.len() == rows.len() || !merges_whole(database, part)? {
            database.batch_execute(&sift(tally, part)?)?;
        }
    }
    Ok(())
}

/// Tries the rows that have waited longest since their last try.
pub fn retry(database: &mut Connection, tally: &Relation) -> Result<()> {
    let rows = take(database, tally)?;
    if rows.is_empty() { Ok(()) } else { merge_or_keep(database, tally, &rows) }
}

/// Takes those rows out.
pub fn take(database: &mut Connection, tally: &Relation) -> Result<Vec<Cells>> {
    let take = format!(
        "DELETE FROM {TABLE} WHERE tally = $1 AND number IN (
            SELECT number FROM {TABLE} WHERE tally = $1 ORDER BY number LIMIT {RETRIED_AT_ONCE})
        RETURNING cells"
    );
    let taken = database.query(&take, &[&tally.name])?;
    let rows = taken.iter().map(|row| serde_json::from_str(row.get(0)));
    Ok(rows.collect::<Result<_, _>>()?)
}

pub fn count(database: &mut Connection) -> Result<u64> {
    let row = database.query_one(&format!("SELECT count(*) FROM {TABLE}"), &[])?;
    Ok(row.try_get::<_, i64>(0)?.cast_unsigned())
}

/// Whether one row can have caused `error`. A trigger may raise any SQLSTATE, even one that would pass.
pub fn may_be_refusal(error: &anyhow::Error) -> bool {
    let refusal = error.downcast_ref().and_then(postgres::Error::as_db_error);
    refusal.is_some_and(|it| {
        it.routine() == Some("exec_stmt_raise") || !driftwood_postgres::is_transient(error)
    })
}

/// A statement that merges `rows`, and sets aside those that fail, which it finds by halving.
/// That is done in the server, so that a refused row costs no round trip.
fn sift(tally: &Relation, rows: &[Cells]) -> Result<String> {
    let width = tally.columns.len();
    let line = |row: &Cells| {
        let cells = (0..width)
            .map(|at| row.get(at).and_then(Option::as_deref).map_or("NULL".into(), quoted_hex));
        Ok(format!("{{{}}}", sql::list(cells.chain([quoted_hex(&ascii_json(row)?)]))))
    };
    let all = rows.iter().map(line).collect::<Result<Vec<_>>>()?.join(",");
    // A column would hide a variable of its name, and no column has a space in its name.
    let [lines, low, ends] = [r#""all lines""#, r#""first line""#, r#""last lines""#];
    // A cell is decoded only when its row is tried, since the database's encoding may lack a letter.
    let cell = |row, at| format!("convert_from(decode({lines}[{row}][{at}], 'hex'), 'UTF8')");
    let values = (1..).zip(&tally.columns).map(|(at, it)| format!("{}::{}", cell("n", at), it.ty));
    let source = format!("SELECT {} FROM generate_series({low}, {ends}[1]) n", sql::list(values));
    let (upsert, json, name) = (sql::upsert(tally, &source), cell(low, width + 1), &tally.name);
    let transient = TRANSIENT_STATES.join("|");
    Ok(format!(
        "DO $$ #variable_conflict use_column
        DECLARE
            {lines} text[] := '{{{all}}}';
            {low} int := 1;
            origin text;
            {ends} int[] := ARRAY[array_length({lines}, 1)];
            kept bigint := (SELECT coalesce(max(number), 0) FROM {TABLE} WHERE tally = '{name}');
        BEGIN WHILE {low} <= {ends}[1] LOOP
            BEGIN
                {upsert};
            EXCEPTION WHEN OTHERS OR assert_failure OR query_canceled THEN
                GET STACKED DIAGNOSTICS origin = PG_EXCEPTION_CONTEXT;
                IF SQLSTATE ~ '^({transient})' AND split_part(origin, chr(10), 1) !~ 'RAISE' THEN
                    RAISE;
                END IF;
                IF {low} < {ends}[1] THEN
                    {ends} := ({low} + {ends}[1]) / 2 || {ends};
                    CONTINUE;
                END IF;
                kept := kept + 1;
                INSERT INTO {TABLE} (number, tally, cells, cause) VALUES (kept, '{name}', {json}, SQLERRM);
            END;
            {low} := {ends}[1] + 1;
            {ends} := {ends}[2:];
        END LOOP; END $$"
    ))
}

fn quoted_hex(text: &str) -> String {
    format!("\"{}\"", sql::hex(text.as_bytes()))
}

/// JSON that a database of any encoding can hold.
fn ascii_json(row: &Cells) -> Result<String> {
    let escape = |unit: u16| match u8::try_from(unit) {
        Ok(byte) if byte.is_ascii() => char::from(byte).to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    Ok(serde_json::to_string(row)?.encode_utf16().map(escape).collect())
}
