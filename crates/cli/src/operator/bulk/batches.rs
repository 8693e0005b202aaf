//! Operations of any number, written in batches that each apply all or not at all.
//!
//! Invariant: when it stops early, it says which lines were written, and none after them was, save
//! for one batch that it reports as in doubt. It holds one batch at a time.

use anyhow::{Context, Result, anyhow};
use driftwood_client::{
    Client, Error,
    api::{Durability, Operation, WriteReply},
};
use indicatif::ProgressBar;

use super::input::Line;
use crate::{operator::write::explain, text::counted};

const BATCH_OPERATIONS: usize = 2000;
/// Well within what an edge takes from a role that writes only tallies.
const BATCH_BYTES: usize = 512 << 10;

/// Operations that are written together, each with the number of its line.
#[derive(Default)]
struct Batch {
    ops: Vec<Operation>,
    line_numbers: Vec<usize>,
    size_bytes: usize,
}

/// How many operations were written, and the last reply, with the least state that any reached.
pub(super) fn write(
    lines: impl Iterator<Item = Line<Operation>>,
    skip: usize,
    client: &mut Client,
    mut wait: Durability,
    progress: &ProgressBar,
) -> Result<(usize, WriteReply)> {
    let mut lines = lines.filter(|line| line.number > skip);
    let (mut written, mut lines_done, mut last) = (0, skip, None);
    loop {
        let stopped = |error| stopped(&error, lines_done);
        let Batch { ops, line_numbers, .. } = next_batch(&mut lines).map_err(stopped)?;
        let Some(&last_line) = line_numbers.last() else { break };
        let reply = client.write(ops, wait).map_err(|error| match error {
            Error::InDoubt { .. } => {
                anyhow!("{}\nThen go on with --skip {last_line}.", explain(error))
            }
            _ => stopped(locate(&error.to_string(), &line_numbers)),
        })?;
        // Once one batch is only saved, so is the whole, and the others need not wait.
        if reply.state == Durability::Saved {
            wait = Durability::Saved;
        }
        (written, lines_done) = (written + line_numbers.len(), last_line);
        last = Some(WriteReply { state: wait, ..reply });
        progress.set_message(format!("{} written", counted(written, "line")));
    }
    Ok((written, last.context("there is nothing to write")?))
}

/// Empty at the end of the input.
fn next_batch(lines: &mut impl Iterator<Item = Line<Operation>>) -> Result<Batch> {
    let mut batch = Batch::default();
    while batch.ops.len() < BATCH_OPERATIONS && batch.size_bytes < BATCH_BYTES {
        let Some(Line { number, content }) = lines.next() else { break };
        let op = content.with_context(|| format!("line {number}"))?;
        batch.size_bytes += serde_json::to_vec(&op)?.len();
        batch.ops.push(op);
        batch.line_numbers.push(number);
    }
    Ok(batch)
}

/// Turns the edge's `ops[3]: …` into the line that the operation came from.
fn locate(message: &str, line_numbers: &[usize]) -> anyhow::Error {
    let located = message.strip_prefix("ops[").and_then(|rest| {
        let (index, rest) = rest.split_once("]: ")?;
        Some(anyhow!("line {}: {rest}", line_numbers.get(index.parse::<usize>().ok()?)?))
    });
    located.unwrap_or_else(|| anyhow!("{message}"))
}

fn stopped(error: &anyhow::Error, lines_done: usize) -> anyhow::Error {
    match lines_done {
        0 => anyhow!("{error:#}\nNothing was written."),
        _ => anyhow!(
            "{error:#}\nNothing after line {lines_done} was written. Go on with --skip {lines_done}."
        ),
    }
}
