//! Stretches of a piece that many pieces have in common.
//!
//! Invariant: bundles with one digest hold the same items. So a reader of very many pieces, such as
//! a load tool, may read each bundle once and remember what it said.

use std::hash::Hash;

use xxhash_rust::xxh3::Xxh3Default;

use super::{
    block::Block,
    piece::read_record,
    record::{Item, Pattern},
    removed_dots,
    varint::{Reader, Source},
};
use crate::download::DownloadError;

/// A run ends after a record whose first number is a multiple of this, so that pieces which begin
/// at different records are soon cut alike.
const RUN_RECORDS: u64 = 61;

/// A step through a piece.
pub enum Part<'buffer, 'piece> {
    /// One item.
    Item(Item<'buffer, 'piece>),
    /// Many, which have not been read or checked yet.
    Bundle(Bundle<'buffer, 'piece>),
}

/// The removed dots of a piece, a block of its rows, or a run of its values or bounds.
pub struct Bundle<'buffer, 'piece>(pub(super) Contents<'buffer, 'piece>);

/// All that the items depend on.
#[derive(Hash)]
pub(super) enum Contents<'buffer, 'piece> {
    RemovedDots(Reader<'piece>),
    Block(&'buffer Pattern, Block<'piece>),
    /// Records of one shape, each after that shape's number.
    Records(&'buffer Pattern, Reader<'piece>),
}

impl<'buffer, 'piece> Bundle<'buffer, 'piece> {
    /// Takes a run of records of one shape, whose layout is plain, from the front of `records`.
    pub(super) fn of_run(
        pattern: &'buffer Pattern,
        (numbers, tail_bytes): (usize, u64),
        records: &mut Reader<'piece>,
    ) -> Result<Self, DownloadError> {
        let mut start = *records;
        let shape = records.varint()?;
        loop {
            let first = records.varint()?;
            (1..numbers).try_for_each(|_| records.varint().map(drop))?;
            records.take(tail_bytes)?;
            let mut next = *records;
            if first % RUN_RECORDS == 0 || next.varint() != Ok(shape) {
                let run = start.take((start.0.len() - records.0.len()) as u64)?;
                return Ok(Self(Contents::Records(pattern, Reader(run))));
            }
            *records = next;
        }
    }

    /// A hash of its bytes, and of the shape and actors that give them their meaning. It is good
    /// within one process, and against accidents only.
    pub fn digest(&self) -> u128 {
        let mut hasher = Xxh3Default::new();
        self.0.hash(&mut hasher);
        hasher.digest128()
    }

    /// Reads and checks its items. After an error, forget what was visited.
    pub fn visit(self, mut visit: impl FnMut(Item<'_, 'piece>)) -> Result<(), DownloadError> {
        let (mut dots, mut fields) = (Vec::new(), Vec::new());
        match self.0 {
            Contents::RemovedDots(bytes) => {
                removed_dots::decode(bytes, |run| visit(Item::RemovedDots(run)))?
            }
            Contents::Block(pattern, mut block) => {
                for _ in 0..block.records {
                    visit(read_record(pattern, &mut block, &mut dots, &mut fields)?);
                }
            }
            Contents::Records(pattern, mut records) => {
                while !records.is_empty() {
                    records.varint()?;
                    visit(read_record(pattern, &mut records, &mut dots, &mut fields)?);
                }
            }
        }
        Ok(())
    }
}
