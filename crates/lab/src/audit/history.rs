//! The record of a run: what each client sent and got back, and each fault.
//!
//! It is all that the checker knows. All times come from the recorder's one monotonic clock, and
//! each entry's interval contains the moment at which it took effect, if it was answered.
//! On disk it is one entry a line, as JSON. Entries name each other by their line, from 0.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufReader, BufWriter, Write},
    ops::Range,
    path::Path,
};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::app::Relation;
use crate::workload::FaultKind;

/// One thing that happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// From before it was sent until after it was answered, in microseconds.
    pub during_us: Range<u64>,
    /// Who was asked, or struck.
    pub at: Replica,
    /// What it was.
    pub event: Event,
}

/// Something that holds rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Replica {
    /// The edge in this seat.
    Edge(usize),
    /// One folder of a phone. Each copy of a folder has a new number.
    Phone(usize),
    /// A stream of changes, for as long as it is resumed at its cursor.
    Stream(usize),
}

/// A request with its answer, or a fault.
#[allow(missing_docs, reason = "each variant describes its fields")]
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// One attempt at a write. All attempts at the same write have the same `id` and `ops`.
    Write { id: u64, step: Step, ops: Vec<Op>, answer: Answer<Told> },
    /// A read of one relation or several.
    Read { query: Query, answer: Answer<Snapshot> },
    /// A phone's sync: at this `edge` alone, or with failover.
    Sync { edge: Option<usize>, answer: Answer<Synced> },
    /// A phone's process started.
    Opened { syncs_in_background: bool, answer: Answer<()> },
    /// A phone's counts.
    Status { answer: Answer<Status> },
    /// An edge would not open a stream, which `resumes` at a cursor or not.
    StreamRefused { relation: Relation, resumes: bool, failure: Failure },
    /// A stream says to forget all rows.
    Reset,
    /// An event of a stream. It `is_whole` once the snapshot is complete.
    Streamed { relation: Relation, removed: Vec<Row>, added: Vec<Row>, is_whole: bool },
    /// A fault, which certainly held throughout `held_us`, and struck this replica `alone` or not.
    /// A phone's `old_disk` is a restore, which ends that folder.
    Fault { kind: FaultKind, held_us: Range<u64>, alone: bool },
    /// This edge has been told to retire, so from now on it may turn everyone away.
    Retiring,
    /// An operator told this edge to catch up without the edges that it `waits_for`. These `mates`
    /// share a ledger with it, and have not been destroyed.
    StoppedWaiting { waits_for: Vec<usize>, mates: Vec<usize> },
    /// This phone's folder was copied `from` another's, without the witness: to run beside it at
    /// once, or else as a backup.
    Copied { from: usize, is_clone: bool },
    /// Faults and writes had ended when this entry began. These `replicas` must now agree, each
    /// in its last read.
    Settled { replicas: Vec<Replica> },
}

/// What came back.
pub type Answer<T> = Result<T, Failure>;

/// Why a request was not served.
#[allow(missing_docs, reason = "each variant describes its fields")]
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// An error, with one of the HTTP API's codes.
    Refused { code: String, message: String },
    /// No answer, for this reason. The request may take effect at any later time.
    Silent(String),
}

/// How a write was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Step {
    /// In one request, which is never repeated.
    Write,
    /// To be stamped.
    Prepare,
    /// As a stamp.
    Commit,
}

/// What a write was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Told {
    /// It has a stamp.
    Stamped,
    /// It is on the replica's disk.
    Saved,
    /// It is on two edges' disks.
    Safe,
}

/// How a sync ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Synced {
    /// Every write made before it is safe.
    pub safe: bool,
    /// Every subscription is as current as the edge's.
    pub current: bool,
}

/// A phone's counts, over the life of its folder.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Status {
    /// How many updates have been saved.
    pub saved: u64,
    /// How many of those are safe.
    pub safe: u64,
    /// How many of those are folded.
    pub folded: u64,
    /// How many of its writers a clone has used too.
    pub forks: u64,
    /// How often it has let go of something that every edge had lost.
    #[serde(default)]
    pub resets: u64,
}

/// A change to one key of one variable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Op {
    /// The variable.
    pub variable: Relation,
    /// The key.
    pub key: Row,
    /// The change.
    pub action: Action,
}

/// What an [`Op`] does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Inserts the key, with these other columns.
    Insert(Row),
    /// Sets the column of this name.
    Update(String, Cell),
    /// Deletes the key.
    Delete,
    /// Adds to a counter.
    Add(i64),
    /// Offers to a maximum or a minimum.
    Offer(i64),
}

/// What a read asks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Query {
    /// The relations.
    pub relations: Vec<Relation>,
    /// Only rows that start so.
    pub key: Row,
    /// Whether an edge that is catching up may answer.
    pub stale: bool,
    /// The entries whose read tokens it brings.
    pub tokens: Vec<usize>,
    /// For a threshold read: it waits for at least what this alone would give.
    pub until: Option<Op>,
}

/// The rows that a read gave.
pub type Snapshot = BTreeMap<Relation, Vec<Row>>;

/// A row or a key.
pub type Row = Vec<Cell>;

/// A value.
#[allow(missing_docs, reason = "they are JSON's")]
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Cell {
    Null,
    Bool(bool),
    Int(i64),
    Text(String),
}

impl Cell {
    /// The number, with 1 for true and 0 for anything else.
    pub fn int(&self) -> i64 {
        match *self {
            Self::Int(number) => number,
            Self::Bool(flag) => flag.into(),
            _ => 0,
        }
    }
}

/// Writes a history to a file.
pub fn save(history: &[Entry], path: &Path) -> anyhow::Result<()> {
    let file = File::create(path).with_context(|| format!("cannot make {}", path.display()))?;
    let mut file = BufWriter::new(file);
    for entry in history {
        serde_json::to_writer(&mut file, entry)?;
        writeln!(file)?;
    }
    Ok(file.flush()?)
}

/// Reads what [`save`] wrote.
pub fn load(path: &Path) -> anyhow::Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let entries = serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter();
    entries.collect::<Result<_, _>>().with_context(|| format!("{} is no history", path.display()))
}
