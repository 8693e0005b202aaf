//! Dead dots: each actor and its number of runs, then the runs.
//!
//! A run is one byte: five bits for the gap before it, and three for its length less one. A field
//! that is all ones is followed by the rest of its number.

use bytes::Bytes;
use driftwood_lattice::{Actor, Dot, DotRun};

use super::varint::{self, Reader, Source};
use crate::download::DownloadError::{self, Malformed};

const GAP_ESCAPE: u64 = 31;
const LENGTH_ESCAPE: u64 = 7;

/// Encodes `runs`, which are sorted and disjoint, until about `budget_bytes` are used. Also returns
/// the start of the first run that was left out.
pub fn encode(runs: impl Iterator<Item = DotRun>, budget_bytes: usize) -> (Bytes, Option<Dot>) {
    let (mut out, mut group) = (Vec::new(), Vec::new());
    let mut runs = runs.peekable();
    while let Some(actor) = runs.peek().map(|run| run.actor) {
        let (mut count, mut previous) = (0, 0);
        while let Some(run) = runs.next_if(|run| run.actor == actor) {
            put_run(&mut group, run.first - previous, run.last - run.first);
            (count, previous) = (count + 1, run.last);
            if out.len() + group.len() >= budget_bytes {
                break;
            }
        }
        out.extend_from_slice(&actor.0.to_le_bytes());
        varint::put(&mut out, count);
        out.append(&mut group);
        if out.len() >= budget_bytes {
            break;
        }
    }
    (out.into(), runs.next().map(DotRun::start))
}

fn put_run(out: &mut Vec<u8>, gap: u64, length: u64) {
    out.push((gap.min(GAP_ESCAPE) << 3 | length.min(LENGTH_ESCAPE)) as u8);
    for (number, escape) in [(gap, GAP_ESCAPE), (length, LENGTH_ESCAPE)] {
        if let Some(rest) = number.checked_sub(escape) {
            varint::put(out, rest);
        }
    }
}

pub(super) fn decode(
    mut bytes: Reader<'_>,
    mut visit: impl FnMut(DotRun),
) -> Result<(), DownloadError> {
    while !bytes.is_empty() {
        let actor = Actor(bytes.fixed()?);
        let mut last = 0;
        for _ in 0..bytes.varint()? {
            let byte = u64::from(bytes.byte()?);
            let mut add = |to: u64, field: u64, escape: u64| {
                let rest = if field == escape { bytes.varint()? } else { 0 };
                to.checked_add(field).and_then(|sum| sum.checked_add(rest)).ok_or(Malformed)
            };
            let first = add(last, byte >> 3, GAP_ESCAPE)?;
            last = add(first, byte & 7, LENGTH_ESCAPE)?;
            visit(DotRun { actor, first, last });
        }
    }
    Ok(())
}
