//! Entries of a history, for people.

use std::fmt;

use super::history::{Action, Answer, Cell, Entry, Event, Failure, Op, Query, Replica, Row};

/// One line for `entry`. Of a read's rows, it shows only those under `key`.
pub fn line(number: usize, entry: &Entry, key: &[Cell]) -> String {
    let [began_s, ended_s] = [entry.during_us.start, entry.during_us.end].map(|us| us as f64 / 1e6);
    format!(
        "#{number:<6}{began_s:8.3} to {ended_s:7.3} s  {}: {}",
        entry.at,
        tell(&entry.event, key)
    )
}

fn tell(event: &Event, key: &[Cell]) -> String {
    let under =
        |rows: &[Row]| list(rows.iter().filter(|row| row.starts_with(key)).map(|it| tuple(it)));
    match event {
        Event::Write { id, step, ops, answer } => {
            format!("{step} {id} {} -> {}", list(ops), outcome(answer, |told| format!("{told:?}")))
        }
        Event::Read { query, answer } => {
            let rows = outcome(answer, |snapshot| match snapshot.first_key_value() {
                Some((_, rows)) if snapshot.len() == 1 => under(rows),
                _ => "rows".into(),
            });
            format!("{query} -> {rows}")
        }
        Event::Sync { edge, answer } => {
            let edge = edge.map_or("any edge".into(), |edge| Replica::Edge(edge).to_string());
            format!("sync at {edge} -> {}", outcome(answer, |synced| format!("{synced:?}")))
        }
        Event::Opened { answer, .. } => format!("open -> {}", outcome(answer, |()| "ok".into())),
        Event::Status { answer } => outcome(answer, |status| format!("{status:?}")),
        Event::StreamRefused { relation, failure, .. } => {
            format!("follow {relation} -> {}", outcome(&Err(failure.clone()), |()| String::new()))
        }
        Event::Reset => "reset".into(),
        Event::Streamed { relation, removed, added, .. } => {
            format!("{relation} loses {} and gains {}", under(removed), under(added))
        }
        Event::Fault { kind, alone: true, .. } => format!("FAULT {kind}"),
        Event::Fault { kind, .. } => format!("FAULT {kind}, with other edges"),
        Event::Retiring => "told to retire".into(),
        Event::StoppedWaiting { waits_for, .. } => format!("told not to wait for {waits_for:?}"),
        Event::Copied { from, .. } => format!("copied from phone {from}"),
        Event::Settled { .. } => "no faults and no writes".into(),
    }
}

fn outcome<T>(answer: &Answer<T>, tell: impl Fn(&T) -> String) -> String {
    match answer {
        Ok(answer) => tell(answer),
        Err(Failure::Refused { code, message }) => format!("{code}: {message}"),
        Err(Failure::Silent(why)) => format!("no answer ({why})"),
    }
}

fn list(items: impl IntoIterator<Item: ToString>) -> String {
    const ITEMS_MAX: usize = 4;
    let mut items = items.into_iter().map(|item| item.to_string());
    let first = Vec::from_iter(items.by_ref().take(ITEMS_MAX)).join(", ");
    format!("[{first}{}]", if items.next().is_some() { ", …" } else { "" })
}

/// A row or a key.
pub fn tuple(cells: &[Cell]) -> String {
    format!("({})", Vec::from_iter(cells.iter().map(Cell::to_string)).join(", "))
}

impl fmt::Display for Cell {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}", serde_json::json!(self))
    }
}

impl fmt::Display for Replica {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Edge(seat) => write!(out, "edge {seat}"),
            Self::Phone(number) => write!(out, "phone {number}"),
            Self::Stream(number) => write!(out, "stream {number}"),
        }
    }
}

impl fmt::Display for Op {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}{} ", self.variable, tuple(&self.key))?;
        match &self.action {
            Action::Insert(rest) => write!(out, "insert{}", tuple(rest).trim_end_matches("()")),
            Action::Update(column, value) => write!(out, "set {column} = {value}"),
            Action::Delete => write!(out, "delete"),
            Action::Add(amount) => write!(out, "{amount:+}"),
            Action::Offer(value) => write!(out, "offer {value}"),
        }
    }
}

impl fmt::Display for Query {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.until, &self.relations[..]) {
            (Some(op), _) => write!(out, "wait for {op}")?,
            (None, [relation]) => write!(out, "read {relation}")?,
            (None, _) => write!(out, "read all")?,
        }
        if self.stale {
            write!(out, ", even if stale")?;
        }
        self.tokens.iter().try_for_each(|entry| write!(out, ", with the token of #{entry}"))
    }
}
