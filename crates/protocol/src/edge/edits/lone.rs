//! Clients' edits that are on no other edge's disk yet.

use std::collections::{BTreeSet, VecDeque};

use driftwood_flow::Catalog;
use driftwood_lattice::{DotSet, Lattice};

#[derive(Default)]
pub(super) struct LoneEdits {
    /// Oldest first.
    edits: VecDeque<Lone>,
}

pub(super) struct Lone {
    /// In the log.
    pub position: u64,
    pub edit: Catalog,
    is_copied: bool,
}

impl LoneEdits {
    pub fn push(&mut self, position: u64, edit: Catalog) {
        self.edits.push_back(Lone { position, edit, is_copied: false });
    }

    /// Notes that a peer has `dots` on disk.
    pub fn note_copied(&mut self, dots: &DotSet) {
        self.edits.iter_mut().for_each(|lone| lone.is_copied |= dots.covers(lone.edit.seen()));
    }

    /// The oldest edit, if a peer has it. Edits become safe in the order they were made.
    pub fn pop_safe(&mut self) -> Option<Lone> {
        self.edits.pop_front_if(|lone| lone.is_copied)
    }

    pub fn len(&self) -> usize {
        self.edits.len()
    }

    pub fn is_empty(&self) -> bool {
        self.edits.is_empty()
    }

    pub fn positions(&self) -> BTreeSet<u64> {
        self.edits.iter().map(|lone| lone.position).collect()
    }
}
