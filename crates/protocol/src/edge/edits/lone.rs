//! Clients' edits that are on no other edge's disk yet.
//!
//! The newest are kept one by one, in memory and in the log. An edge that stays cut off merges the
//! older ones into one *backlog*, in which an overwritten value takes no room. Peers get that as a
//! difference of states, and it becomes safe as a whole.
//!
//! Cost: memory and disk follow the rows that the edits leave, and not their number.

use std::collections::{BTreeSet, VecDeque};

use driftwood_flow::{App, Catalog};
use driftwood_lattice::{Dot, DotSet, Lattice};

use super::{log::EditLog, pages::Section};
use crate::{OpenError, Storage, stored};

/// About what a decoded edit takes in memory besides its values.
const OVERHEAD_BYTES: usize = 1500;
/// No edit joins the backlog before this many rounds have begun: a peer is probably fetching it.
const PATIENCE_ROUNDS: u64 = 3;

#[derive(Default)]
pub(super) struct LoneEdits {
    backlog: Backlog,
    /// Those after the backlog, oldest first.
    edits: VecDeque<Lone>,
    /// The first dot and the position of each that no peer has, so that a peer's word costs only what it names.
    uncopied: BTreeSet<(Dot, u64)>,
    dots: DotSet,
    round: u64,
}

#[derive(Default)]
struct Backlog {
    merged: Catalog,
    count: usize,
    stored_bytes: usize,
    uncopied: DotSet,
}

pub(super) struct Lone {
    /// In the log.
    pub position: u64,
    pub edit: Catalog,
    encoded_bytes: usize,
    round: u64,
    is_copied: bool,
}

impl LoneEdits {
    /// Reads the backlog. The later edits are in the log.
    pub fn open(app: &App, disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let mut merged = Catalog::default();
        let stored_bytes = Section::Backlog.read(app, disk, |page| _ = merged.merge(&page))?;
        let count = disk.get(&Section::BacklogCount.prefix()).map(|it| stored::decode::<u32>(&it));
        let count = count.transpose().map_err(|_| OpenError::Damaged("backlog of edits"))?;
        let (dots, count) = (merged.seen().clone(), count.unwrap_or(0) as usize);
        let backlog = Backlog { merged, count, stored_bytes, uncopied: dots.clone() };
        Ok(Self { backlog, dots, ..Self::default() })
    }

    pub fn backlog(&self) -> &Catalog {
        &self.backlog.merged
    }

    pub fn push(&mut self, position: u64, edit: Catalog, encoded_bytes: usize) {
        self.dots.merge(edit.seen());
        let first = edit.seen().iter().next();
        self.uncopied.extend(first.map(|dot| (dot, position)));
        let (round, is_copied) = (self.round, first.is_none());
        self.edits.push_back(Lone { position, edit, encoded_bytes, round, is_copied });
    }

    /// Moves the edits that have waited long, but for the newest `kept_bytes`, from `log` to the
    /// backlog. Says whether it did.
    pub fn on_round(
        &mut self,
        kept_bytes: usize,
        log: &mut EditLog,
        disk: &mut dyn Storage,
    ) -> bool {
        self.round += 1;
        let mut newer_bytes = 0;
        let kept = self.edits.iter().rev().take_while(|lone| {
            newer_bytes += lone.encoded_bytes;
            newer_bytes <= kept_bytes || self.round < lone.round + PATIENCE_ROUNDS
        });
        let old_count = self.edits.len() - kept.count();
        // The backlog is stored afresh, so wait until that frees as much memory as it writes.
        let old = self.edits.range(..old_count);
        let old_bytes: usize = old.map(|lone| lone.encoded_bytes + OVERHEAD_BYTES).sum();
        if old_bytes <= self.backlog.stored_bytes {
            return false;
        }
        let backlog = &mut self.backlog;
        for Lone { position, edit, is_copied, .. } in self.edits.drain(..old_count) {
            if let Some(first) = edit.seen().iter().next().filter(|_| !is_copied) {
                self.uncopied.remove(&(first, position));
                backlog.uncopied.merge(edit.seen());
            }
            backlog.merged.merge(&edit);
            log.remove(position, disk);
        }
        backlog.count += old_count;
        backlog.stored_bytes = Section::Backlog.store(&backlog.merged, disk);
        let count = u32::try_from(backlog.count).unwrap_or(u32::MAX);
        disk.put(&Section::BacklogCount.prefix(), &stored::encode(&count));
        true
    }

    /// Notes that a peer has `dots` on disk.
    pub fn note_copied(&mut self, dots: &DotSet) {
        if self.backlog.uncopied.intersects(dots) {
            self.backlog.uncopied = self.backlog.uncopied.difference(dots);
        }
        for run in dots.runs() {
            let named = (run.start(), 0)..=(run.end(), u64::MAX);
            let copied = self.uncopied.extract_if(named, |&(_, position)| {
                let place = self.edits.partition_point(|lone| lone.position < position);
                let lone = &mut self.edits[place];
                lone.is_copied = dots.covers(lone.edit.seen());
                lone.is_copied
            });
            copied.for_each(drop);
        }
    }

    /// The backlog, if peers have all of it. The caller must store it in this transaction.
    pub fn pop_safe_backlog(&mut self, disk: &mut dyn Storage) -> Option<Catalog> {
        if !self.has_backlog() || !self.backlog.uncopied.is_empty() {
            return None;
        }
        [Section::Backlog, Section::BacklogCount].iter().for_each(|section| section.erase(disk));
        let merged = std::mem::take(&mut self.backlog).merged;
        self.dots = self.dots.difference(merged.seen());
        Some(merged)
    }

    /// The oldest edit, if a peer has it. Edits become safe in the order they were made.
    pub fn pop_safe(&mut self) -> Option<Lone> {
        let is_first = !self.has_backlog();
        let lone = self.edits.pop_front_if(|lone| lone.is_copied && is_first)?;
        self.dots = self.dots.difference(lone.edit.seen());
        Some(lone)
    }

    /// Those that a peer has, and that wait behind one that none has.
    pub fn copied(&self) -> impl Iterator<Item = &Lone> {
        let count = self.edits.len() - self.uncopied.len();
        self.edits.iter().filter(|it| it.is_copied).take(count)
    }

    /// Whether an edit that a peer has has waited long behind one that none has.
    pub fn holds_back_copied(&self) -> bool {
        let mut old = self.edits.iter().take_while(|it| it.round + PATIENCE_ROUNDS <= self.round);
        self.uncopied.len() < self.edits.len() && old.any(|it| it.is_copied)
            || self.backlog.uncopied != *self.backlog.merged.seen()
    }

    fn has_backlog(&self) -> bool {
        self.backlog.stored_bytes > 0
    }

    /// Of them all.
    pub fn dots(&self) -> &DotSet {
        &self.dots
    }

    /// The dots of the newest that fit in `room_bytes`.
    pub fn newest(&self, room_bytes: usize) -> DotSet {
        let mut bytes = 0;
        let small = self.edits.iter().rev().filter(|it| it.encoded_bytes <= room_bytes);
        let newest = small.take_while(|it| {
            bytes += it.encoded_bytes;
            bytes <= room_bytes
        });
        DotSet::join_all(newest.map(|it| it.edit.seen()))
    }

    pub fn len(&self) -> usize {
        self.backlog.count + self.edits.len()
    }

    pub fn is_empty(&self) -> bool {
        !self.has_backlog() && self.edits.is_empty()
    }

    /// Of those in the log.
    pub fn positions(&self) -> BTreeSet<u64> {
        self.edits.iter().map(|lone| lone.position).collect()
    }
}
