//! What JavaScript is told: a field of JSON, and then the values that the JSON describes.

use driftwood_device::sync::{Schedule, SyncReport};
use driftwood_device::{DiskError, Error, Event, read};
use driftwood_flow::{App, Column, Relation, Row, TallyKind, Value};
use driftwood_protocol::device::{Status, Undelivered, WriteId};
use serde_json::{Value as Json, json};

use crate::values::{self, name_in_typescript, push_field};

/// The id under which JavaScript is told that a listener may have something new.
pub const CHANGED: u32 = 0;

pub struct Answer {
    json: Json,
    values: Vec<u8>,
}

impl Answer {
    pub fn done() -> Self {
        Self::plain(Json::Null)
    }

    pub fn plain(json: impl Into<Json>) -> Self {
        Self { json: json.into(), values: Vec::new() }
    }

    pub fn opened() -> Self {
        Self::plain(driftwood_version::version())
    }

    pub fn value(value: &Value) -> Self {
        Self::with_values(Json::Null, [value])
    }

    pub fn rows(app: &App, name: &str, rows: &[Row]) -> Self {
        let json = json!({ "columns": column_names(app, name), "count": rows.len() });
        Self::with_values(json, rows.iter().flat_map(|row| row.iter()))
    }

    pub fn selected(read::Answer { columns, rows }: read::Answer) -> Self {
        let json = json!({ "columns": columns, "count": rows.len() });
        Self::with_values(json, rows.iter().flat_map(|row| row.iter()))
    }

    pub fn event(app: &App, name: &str, event: Option<Event>) -> Self {
        let (is_reset, removed, added) = match event {
            None => return Self::done(),
            Some(Event::Reset(rows)) => (true, Vec::new(), rows),
            Some(Event::Changed(it)) => (false, it.removed().collect(), it.added().collect()),
        };
        let json = json!({
            "columns": column_names(app, name),
            "isReset": is_reset,
            "removed": removed.len(),
            "added": added.len(),
        });
        Self::with_values(json, removed.iter().chain(&added).flat_map(|row: &Row| row.iter()))
    }

    /// Each write's values are its number, its key and its columns. The `doubt` is among them if it lies in this page.
    pub fn undelivered(after: u64, writes: &[Undelivered], doubt: Option<WriteId>) -> Self {
        let last = writes.last().map_or(u64::MAX, |it| it.write.0);
        let doubt = doubt.map(|it| it.0).filter(|&it| after < it && it <= last);
        let describe = |Undelivered { write, reason, tally, key, operation, columns, .. }: &_| {
            json!({
                "write": write.0,
                "reason": reason.name(),
                "operation": operation,
                "variable": tally,
                "keyLength": key.len(),
                "names": Vec::from_iter(columns.iter().map(|it| &it.0)),
            })
        };
        let json = json!({ "writes": Vec::from_iter(writes.iter().map(describe)), "doubt": doubt });
        let mut answer = Self::plain(json);
        for write in writes {
            let number = write.op.number().map_or(Value::Null, Value::Int);
            let all = [&number].into_iter().chain(write.key.iter());
            let all = all.chain(write.columns.iter().map(|it| &it.1));
            all.for_each(|value| values::encode(value, &mut answer.values));
        }
        answer
    }

    pub fn status(status: Status) -> Self {
        // No `..`, so that a new field cannot be left out unnoticed.
        let Status {
            saved,
            safe,
            in_doubt,
            waiting,
            refused,
            overruled,
            expired,
            blind,
            last_sync_ms,
            writers,
            forks,
            folded: _,
            home: _,
            resets: _,
            version: _,
        } = status;
        Self::plain(json!({
            "saved": saved,
            "safe": safe,
            "inDoubt": in_doubt,
            "waiting": waiting,
            "refused": refused,
            "lastSyncMs": last_sync_ms,
            "writers": writers,
            "forks": forks,
            "expired": expired,
            "blind": blind,
            "overruled": overruled,
        }))
    }

    /// How a sync has ended, and when the next is due.
    pub fn synced<S: DiskError>(
        outcome: Result<SyncReport, Error<S>>,
        schedule: &mut Schedule,
    ) -> Self {
        let next_ms = schedule.next_wait(outcome.is_ok()).as_millis() as u64;
        Self::plain(match outcome {
            Err(error) => json!({ "nextMs": next_ms, "error": failure(&error) }),
            Ok(report) => json!({ "nextMs": next_ms, "report": {
                "edge": report.edge,
                "safe": report.safe,
                "current": report.current,
                "denied": report.denied,
                "suspended": report.suspended,
                "inDoubt": report.in_doubt,
                "waiting": report.waiting,
                "refused": report.refused,
                "attempts": report.attempts,
                "bytesUp": report.bytes_up,
                "bytesDown": report.bytes_down,
            }}),
        })
    }

    /// What the generator of types needs to know.
    pub fn description(app: &App) -> Self {
        let column = |it: &Column| {
            let (sql, ty) = (it.ty.to_string(), name_in_typescript(it.ty));
            json!({ "name": it.name, "sql": sql, "type": ty, "nullable": it.nullable })
        };
        let relation = |(_, it): (_, &Relation)| {
            let (operations, value): (&[&str], _) = match it.tally_kind() {
                None if it.is_device_table() => (&["insertRow", "updateRow", "deleteRow"], "never"),
                None => (&[], "never"),
                Some(TallyKind::Counter | TallyKind::PnCounter) => (&["add"], "bigint"),
                Some(TallyKind::Set) => (&["insert", "remove"], "boolean"),
                Some(TallyKind::GrowSet | TallyKind::Flag) => (&["insert"], "boolean"),
                Some(TallyKind::Max | TallyKind::Min) => (&["offer"], "bigint | null"),
            };
            json!({
                "name": it.name,
                "columns": Vec::from_iter(it.columns.iter().map(column)),
                "keyLength": it.key_len,
                "operations": operations,
                "value": value,
            })
        };
        Self::plain(Vec::from_iter(app.relations().map(relation)))
    }

    fn with_values<'a>(json: Json, values: impl IntoIterator<Item = &'a Value>) -> Self {
        let mut answer = Self::plain(json);
        values.into_iter().for_each(|value| values::encode(value, &mut answer.values));
        answer
    }
}

pub fn encode<S: DiskError>(outcome: Result<Answer, Error<S>>) -> Vec<u8> {
    match outcome {
        Ok(Answer { json, values }) => message(&json!({ "ok": json }), &values),
        Err(error) => message(&json!({ "error": failure(&error) }), &[]),
    }
}

pub fn message(json: &Json, rest: &[u8]) -> Vec<u8> {
    let mut message = Vec::new();
    push_field(&mut message, json.to_string().as_bytes());
    message.extend(rest);
    message
}

fn failure<S: DiskError>(error: &Error<S>) -> Json {
    json!({ "kind": error.kind(), "message": error.to_string() })
}

fn column_names<'a>(app: &'a App, name: &str) -> Vec<&'a str> {
    let columns = app.find(name).into_iter().flat_map(|id| &app[id].columns);
    columns.map(|column| column.name.as_str()).collect()
}
