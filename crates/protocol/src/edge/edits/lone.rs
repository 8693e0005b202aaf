//! Clients' edits that are on no other edge's disk yet.

use std::collections::{BTreeSet, VecDeque};

use driftwood_flow::Catalog;
use driftwood_lattice::{Dot, DotSet, Lattice};

#[derive(Default)]
pub(super) struct LoneEdits {
    /// Oldest first.
    edits: VecDeque<Lone>,
    /// The first dot and the position of each that no peer has, so that a peer's word costs only what it names.
    uncopied: BTreeSet<(Dot, u64)>,
    dots: DotSet,
}

pub(super) struct Lone {
    /// In the log.
    pub position: u64,
    pub edit: Catalog,
    is_copied: bool,
}

impl LoneEdits {
    pub fn push(&mut self, position: u64, edit: Catalog) {
        self.dots.merge(edit.seen());
        let first = edit.seen().iter().next();
        self.uncopied.extend(first.map(|dot| (dot, position)));
        self.edits.push_back(Lone { position, edit, is_copied: first.is_none() });
    }

    /// Notes that a peer has `dots` on disk.
    pub fn note_copied(&mut self, dots: &DotSet) {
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

    /// The oldest edit, if a peer has it. Edits become safe in the order they were made.
    pub fn pop_safe(&mut self) -> Option<Lone> {
        let lone = self.edits.pop_front_if(|lone| lone.is_copied)?;
        self.dots = self.dots.difference(lone.edit.seen());
        Some(lone)
    }

    /// Of them all.
    pub fn dots(&self) -> &DotSet {
        &self.dots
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
