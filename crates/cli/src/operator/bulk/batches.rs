//! Operations of any number, written in batches that each apply all or not at all.
//!
//! Invariant: when it stops early, it says which lines were written, and none after them was, save
//! for one batch that it reports as in doubt. It holds two batches at most: a file's next one is read
//! while the last is being written. It is stamped then too, if the two only insert rows, and share no key.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    iter::Fuse,
    ops::Range,
    panic::resume_unwind,
    process,
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
};

use anyhow::{Context, Result, anyhow};
use driftwood::flow::Type;
use driftwood_client::{
    Client, Error,
    api::{Durability, ErrorCode, Operation, RelationKind, RelationSchema, WriteReply},
};
use driftwood_edge::signals;
use indicatif::ProgressBar;
use serde_json::value::{RawValue, to_raw_value};

use super::{input::Line, unchanged};
use crate::{operator::write::explain, text::counted};

const BATCH_OPERATIONS: usize = 2000;
/// Well within what an edge takes from a role that writes only tallies.
const BATCH_BYTES: usize = 512 << 10;

/// `None` once the outcome is settled. Locked during a write.
static LINES_DONE: Mutex<Option<LinesDone>> = Mutex::new(None);
static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// How far the input has been written.
#[derive(Clone, Default)]
struct LinesDone {
    last: usize,
    last_safe: usize,
    /// The edges at which the lines between those two are only saved.
    saved_at: BTreeSet<usize>,
}

/// The operations of some whole lines, which are written together.
#[derive(Default)]
struct Batch {
    ops: Vec<Box<RawValue>>,
    needs_order: bool,
    /// For each operation, the number of its line.
    line_numbers: Vec<usize>,
    line_count: usize,
    size_bytes: usize,
}

/// A line that has been read, and not yet written.
struct Unwritten {
    number: usize,
    /// Encoded as they are read, so that an edge does not wait for that.
    ops: Vec<Box<RawValue>>,
    needs_order: bool,
    /// See [`inserted_key`].
    key: Option<u128>,
    size_bytes: usize,
}

/// The input, of which some lines have been read.
struct Queue<Lines> {
    lines: Fuse<Lines>,
    /// See [`ordered_variables`].
    ordered: BTreeMap<String, RelationSchema>,
    unwritten: VecDeque<Unwritten>,
    /// What is wrong with the line after those. It is reported when its batch is due.
    failure: Option<anyhow::Error>,
}

/// How many lines were written, and the last reply, with the least state that any reached.
/// `None` if there were none to write.
pub(super) fn write(
    lines: impl Iterator<Item = Result<Line<Vec<Operation>>>>,
    skip: usize,
    client: &mut Client,
    mut wait: Durability,
    progress: &ProgressBar,
) -> Result<Option<(usize, WriteReply)>> {
    let lines = lines.filter(|line| !line.as_ref().is_ok_and(|it| it.number <= skip));
    let mut lines_done = LinesDone { last: skip, last_safe: skip, ..LinesDone::default() };
    let (mut written, mut last) = (0, None);
    let (mut bytes_max, mut next_stamp) = (BATCH_BYTES, None);
    let ordered = ordered_variables(client).map_err(|error| stopped(&error.into(), &lines_done))?;
    let mut queue =
        Queue { lines: lines.fuse(), ordered, unwritten: VecDeque::new(), failure: None };
    stop_between_batches(lines_done.clone(), progress.clone())?;
    // Only a file has a length. A pipe may stay silent, and that must not hold up a batch's outcome.
    let reads_ahead = progress.length().is_some_and(|bytes| bytes > 0);
    loop {
        let stopped = |error| stopped(&error, &lines_done);
        let batch = queue.next_batch(bytes_max);
        let mut noted = LINES_DONE.lock().unwrap_or_else(PoisonError::into_inner);
        *noted = None;
        let Batch { ops, needs_order, line_numbers, line_count, size_bytes } =
            batch.map_err(stopped)?;
        if IS_INTERRUPTED.load(Relaxed) {
            return Err(stopped(anyhow!("interrupted")));
        }
        let Some(&last_line) = line_numbers.last() else { break };
        let (stamp, seat, mut aside) = (next_stamp.take(), client.seat(), client.aside());
        let (outcome, early_stamp) = thread::scope(|scope| {
            let ((tell_stamped, is_stamped), client) = (mpsc::channel(), &mut *client);
            let writing = scope.spawn(move || {
                let stamp = stamp.map_or_else(|| client.prepare_encoded(&ops, needs_order), Ok)?;
                _ = tell_stamped.send(());
                client.commit_new(stamp, wait)
            });
            let stamps_ahead = reads_ahead && wait != Durability::Saved;
            let next = stamps_ahead.then(|| queue.independent_batch(line_count, bytes_max));
            // A stamp that is never committed leaves a gap in its edge's dots, so none follows a refusal,
            // or a batch that is only saved.
            let next = next.flatten().filter(|_| is_stamped.recv().is_ok());
            // If this fails, the batch is stamped in its turn, and fails then.
            let early_stamp = next.and_then(|it| aside.prepare_encoded(&it.ops, true).ok());
            (writing.join().unwrap_or_else(|panic| resume_unwind(panic)), early_stamp)
        });
        // A proxy's limit is not known until it is met.
        let can_shrink = line_count > 1 && bytes_max > 0;
        if can_shrink && matches!(outcome, Err(Error::Refused { code: ErrorCode::TooLarge, .. })) {
            (bytes_max, *noted) = (size_bytes.min(bytes_max) / 2, Some(lines_done.clone()));
            continue;
        }
        queue.unwritten.drain(..line_count);
        let reply = outcome.map_err(|error| match error {
            Error::InDoubt { .. } => {
                let (cause, risk) = (explain(error), lines_done.risk());
                anyhow!("{cause}\nThen go on with --skip {last_line}.{risk}")
            }
            _ => stopped(locate(&error, &line_numbers)),
        })?;
        // Once one batch is only saved, so is the whole, and the others need not wait.
        if reply.state == Durability::Saved {
            wait = Durability::Saved;
        } else if client.seat() == seat {
            next_stamp = early_stamp;
        }
        match wait {
            Durability::Saved => _ = lines_done.saved_at.insert(client.seat()),
            Durability::Safe => lines_done.last_safe = last_line,
        }
        (written, lines_done.last) = (written + line_count, last_line);
        *noted = Some(lines_done.clone());
        let before = last.map_or((0, 0), |it: WriteReply| (it.expired, it.overruled));
        let (expired, overruled) = (reply.expired + before.0, reply.overruled + before.1);
        last = Some(WriteReply { state: wait, expired, overruled, ..reply });
        progress.set_message(format!("{} written", counted(written, "line")));
    }
    // The last batch's token would let a read pass that lacks the others. No edge takes an empty one.
    let token = client.read_token_at_hand().unwrap_or_default();
    Ok(last.map(|reply| (written, WriteReply { token, ..reply })))
}

/// The variables on which a write's effect depends on the earlier ones.
fn ordered_variables(client: &mut Client) -> Result<BTreeMap<String, RelationSchema>, Error> {
    let relations = client.schema()?.relations.into_iter();
    let ordered = relations.filter(|it| matches!(it.kind, RelationKind::Table | RelationKind::Set));
    Ok(ordered.map(|it| (it.name.clone(), it)).collect())
}

/// The hash of a line's key, if the line only inserts a table's row, and every spelling of that key has this hash.
fn inserted_key(ops: &[Operation], ordered: &BTreeMap<String, RelationSchema>) -> Option<u128> {
    let [Operation::Insert { variable, row }] = ops else { return None };
    let table = ordered.get(variable).filter(|it| it.kind == RelationKind::Table)?;
    let key = &table.columns[..table.key_len];
    let mut values = key.iter().map(|column| (column.ty, row.get(&column.name)));
    let is_plain =
        values.all(|(ty, value)| value.is_some_and(|it| it.is_string() || ty == Type::Int));
    is_plain.then(|| unchanged::hash(key, row))
}

/// Has Ctrl-C, SIGTERM and SIGHUP wait for the open batch, and then say where to go on from. The
/// handler ends the process itself, since the main thread may be waiting for input.
fn stop_between_batches(skipped: LinesDone, progress: ProgressBar) -> Result<()> {
    *LINES_DONE.lock().unwrap_or_else(PoisonError::into_inner) = Some(skipped);
    Ok(signals::on(signals::STOP_OR_HANGUP, move |_| {
        IS_INTERRUPTED.store(true, Relaxed);
        progress.set_message("Settling the open batch");
        let noted = LINES_DONE.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(lines_done) = &*noted {
            progress.finish_and_clear();
            eprintln!("error: {}", stopped(&anyhow!("interrupted"), lines_done));
            process::exit(1);
        }
    })?)
}

impl<Lines: Iterator<Item = Result<Line<Vec<Operation>>>>> Queue<Lines> {
    /// The first lines that are not written yet. Empty at the end of the input.
    fn next_batch(&mut self, bytes_max: usize) -> Result<Batch> {
        let line_count = match self.fill(0, bytes_max) {
            Some(end) => end,
            None => self.failure.take().map_or(Ok(self.unwritten.len()), Err)?,
        };
        Ok(self.batch(0..line_count))
    }

    /// Reads the batch that follows the first `line_count` lines, and gives it if its effect cannot depend on those.
    fn independent_batch(&mut self, line_count: usize, bytes_max: usize) -> Option<Batch> {
        let next = line_count..self.fill(line_count, bytes_max)?;
        let keys: HashSet<_> =
            self.unwritten.range(..line_count).map(|it| it.key).collect::<Option<_>>()?;
        let is_other = |line: &Unwritten| line.key.is_some_and(|key| !keys.contains(&key));
        self.unwritten.range(next.clone()).all(is_other).then(|| self.batch(next))
    }

    fn batch(&self, lines: Range<usize>) -> Batch {
        let mut batch = Batch { line_count: lines.len(), ..Batch::default() };
        for line in self.unwritten.range(lines) {
            batch.ops.extend_from_slice(&line.ops);
            batch.line_numbers.resize(batch.ops.len(), line.number);
            batch.needs_order |= line.needs_order;
            batch.size_bytes += line.size_bytes;
        }
        batch
    }

    /// Reads until the unwritten lines from `start` on fill a batch, and says where that ends.
    /// `None` if the input ends or fails first.
    fn fill(&mut self, start: usize, bytes_max: usize) -> Option<usize> {
        let (mut end, mut op_count, mut size_bytes) = (start, 0, 0);
        while op_count < BATCH_OPERATIONS && size_bytes <= bytes_max {
            if end == self.unwritten.len() && self.failure.is_none() {
                self.failure = self.read_line().err();
            }
            let line = self.unwritten.get(end)?;
            op_count += line.ops.len();
            size_bytes += line.size_bytes;
            end += 1;
        }
        Some(end)
    }

    fn read_line(&mut self) -> Result<()> {
        let Some(Line { number, content }) = self.lines.next().transpose()? else { return Ok(()) };
        let ops = content.with_context(|| format!("line {number}"))?;
        let needs_order = ops.iter().any(|op| self.ordered.contains_key(op.variable()));
        let key = inserted_key(&ops, &self.ordered);
        let ops = ops.iter().map(to_raw_value).collect::<Result<Vec<_>, _>>()?;
        let size_bytes = ops.iter().map(|op| op.get().len()).sum();
        self.unwritten.push_back(Unwritten { number, ops, needs_order, key, size_bytes });
        Ok(())
    }
}

/// Turns the edge's `ops[3]: …` into the line that the operation came from.
fn locate(error: &Error, line_numbers: &[usize]) -> anyhow::Error {
    let located = (error.refused_operation())
        .and_then(|(index, cause)| Some(anyhow!("line {}: {cause}", line_numbers.get(index)?)));
    located.unwrap_or_else(|| anyhow!("{error}"))
}

fn stopped(error: &anyhow::Error, lines_done: &LinesDone) -> anyhow::Error {
    let risk = lines_done.risk();
    match lines_done.last {
        0 => anyhow!("{error:#}\nNothing was written."),
        last => anyhow!(
            "{error:#}\nNothing after line {last} was written. Go on with --skip {last}.{risk}"
        ),
    }
}

impl LinesDone {
    /// A further line for any message that says where to go on, if some lines are not safe.
    fn risk(&self) -> String {
        let Self { last, last_safe, saved_at } = self;
        if saved_at.is_empty() {
            return String::new();
        }
        let edges =
            Vec::from_iter(saved_at.iter().map(|seat| format!("edge {seat}"))).join(" and ");
        format!(
            "\nLines {} to {last} are only saved, at {edges}, and are lost if that disk is. \
             First wait until `driftwood status` is well, and if a disk was lost, check for them.",
            last_safe + 1
        )
    }
}
