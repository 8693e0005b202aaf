//! The statements about a tally's table, in what PostgreSQL and SQLite have in common.
//!
//! Names are plain letters, digits and underscores, so quotes only keep their case and allow keywords.

use driftwood_flow::{Column, Relation, TallyKind, Type};

/// A tally without a key gets this column, since an upsert needs one.
const NO_KEY: &str = "driftwood_row";

pub fn create_table(tally: &Relation, type_name: impl Fn(Type) -> String) -> String {
    let column = |it: &Column| {
        let constraint = if it.nullable { "" } else { " NOT NULL" };
        format!("\"{}\" {}{constraint}", it.name, type_name(it.ty))
    };
    let constant = (tally.key_len == 0).then(|| format!("{NO_KEY} BOOLEAN DEFAULT TRUE"));
    let columns = list(tally.columns.iter().map(column).chain(constant));
    format!(
        "CREATE TABLE IF NOT EXISTS \"{}\" ({columns}, PRIMARY KEY ({}))",
        tally.name,
        key(tally)
    )
}

pub fn is_empty(tally: &Relation) -> String {
    format!("SELECT NOT EXISTS (SELECT 1 FROM \"{}\")", tally.name)
}

/// Merges the rows that `source` gives, which have the tally's columns, into its table.
pub fn upsert(tally: &Relation, source: &str) -> String {
    if tally.is_device_table() {
        return upsert_or_delete(tally, source);
    }
    let action = match tally.columns.get(tally.key_len) {
        Some(Column { name, .. }) if tally.tally_kind() != Some(TallyKind::Flag) => {
            let (old, new) = (format!("t.\"{name}\""), format!("excluded.\"{name}\""));
            let value = match tally.tally_kind() {
                Some(TallyKind::Max) => format!("{new} WHERE {new} > {old}"),
                Some(TallyKind::Min) => format!("{new} WHERE {new} < {old}"),
                _ => saturating_sum(&old, &new),
            };
            format!("UPDATE SET \"{name}\" = {value}")
        }
        _ => "NOTHING".into(),
    };
    let (table, columns, key) = (&tally.name, names(&tally.columns), key(tally));
    format!("INSERT INTO \"{table}\" AS t ({columns}) {source} ON CONFLICT ({key}) DO {action}")
}

/// For PostgreSQL, and a device table [with its note](super::rows::with_note).
fn upsert_or_delete(table: &Relation, source: &str) -> String {
    let (name, key) = (&table.name, key(table));
    let (all, columns) = (names(&table.columns), &table.columns[..table.columns.len() - 1]);
    let source = format!("FROM ({source}) AS s ({all}) WHERE get_byte({NO_KEY}, 0) =");
    let deleted = format!("FROM \"{name}\" WHERE ({key}) IN (SELECT {key} {source} 0)");
    // Row security and triggers can skip a delete without an error. Plain SQL can raise one only by a cast.
    let is_gone = format!(
        "SELECT CASE WHEN count(*) <= (SELECT count(*) FROM driftwood_gone) THEN TRUE
        ELSE ('row security or a trigger forbids the delete of ' || count(*) || ' row')::boolean END {deleted}"
    );
    let written = format!("SELECT {} {source} 1 AND ({is_gone})", names(columns));
    let replace = replace_row(table, columns, &written);
    format!("WITH driftwood_gone AS (DELETE {deleted} RETURNING 1) {replace}")
}

/// Writes these `columns` of the rows that `source` gives. Any other column of the table keeps its value.
pub fn replace_row(table: &Relation, columns: &[Column], source: &str) -> String {
    let values = columns[table.key_len..].iter();
    let values = list(values.map(|it| format!("\"{0}\" = excluded.\"{0}\"", it.name)));
    let action = if values.is_empty() { "NOTHING".into() } else { format!("UPDATE SET {values}") };
    let (name, columns, key) = (&table.name, names(columns), key(table));
    // Without the alias, a table that is named `excluded` would hide the new row.
    format!("INSERT INTO \"{name}\" AS t ({columns}) {source} ON CONFLICT ({key}) DO {action}")
}

/// Sets the columns of `table` in the rows that it has, from those of `source`, which must name them alike.
pub fn update(table: &Relation, source: &str) -> String {
    let (key, values) = table.columns.split_at(table.key_len);
    let set = list(values.iter().map(|it| format!("\"{0}\" = s.\"{0}\"", it.name)));
    let same = Vec::from_iter(key.iter().map(|it| format!("t.\"{0}\" = s.\"{0}\"", it.name)));
    format!(
        "UPDATE \"{}\" AS t SET {set} FROM ({source}) AS s WHERE {}",
        table.name,
        same.join(" AND ")
    )
}

/// A counter stops at the limit of a `BIGINT`, as at an edge. An overflow would stop the export for good.
fn saturating_sum(old: &str, new: &str) -> String {
    let most = i64::MAX;
    format!(
        "CASE WHEN {new} > 0 THEN CASE WHEN {old} > {most} - {new} THEN {most} ELSE {old} + {new} END \
         WHEN {old} < -{most} - {new} THEN -{most} ELSE {old} + {new} END"
    )
}

pub fn list(items: impl Iterator<Item = String>) -> String {
    Vec::from_iter(items).join(", ")
}

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn key(tally: &Relation) -> String {
    if tally.key_len == 0 { NO_KEY.into() } else { names(&tally.columns[..tally.key_len]) }
}

pub fn names(columns: &[Column]) -> String {
    list(columns.iter().map(|column| format!("\"{}\"", column.name)))
}
