//! Clients' edits that are on no other edge's disk yet, and what a new edit must do about them.
//!
//! An edit is drafted against the latest tables, but may outlive the lone edits in them: its stamp
//! can be committed elsewhere, and a peer can get it first. So a delete or an insert also removes
//! the rows of its key that only a lone edit had removed. An update cannot stand without its row,
//! and is not called safe until that is.

use std::collections::{BTreeSet, VecDeque};

use driftwood_flow::{Catalog, Key, RelationId};
use driftwood_lattice::{Actor, Dot, DotSet, Lattice};

#[derive(Default)]
pub(super) struct LoneEdits {
    /// Oldest first.
    edits: VecDeque<Lone>,
    /// The rows that they insert, each with its presence dot.
    rows: BTreeSet<(RelationId, Key, Dot)>,
}

pub(super) struct Lone {
    /// In the log.
    pub position: u64,
    pub edit: Catalog,
    is_copied: bool,
}

impl LoneEdits {
    pub fn push(&mut self, position: u64, edit: Catalog) {
        self.rows.extend(edit.rows());
        self.edits.push_back(Lone { position, edit, is_copied: false });
    }

    /// Notes that a peer has `dots` on disk.
    pub fn note_copied(&mut self, dots: &DotSet) {
        self.edits.iter_mut().for_each(|lone| lone.is_copied |= dots.covers(lone.edit.seen()));
    }

    /// The oldest edit, if a peer has it. Edits become safe in the order they were made.
    pub fn pop_safe(&mut self) -> Option<Lone> {
        let lone = self.edits.pop_front_if(|lone| lone.is_copied)?;
        lone.edit.rows().for_each(|row| _ = self.rows.remove(&row));
        Some(lone)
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

    pub fn dots(&self) -> DotSet {
        DotSet::join_all(self.edits.iter().map(|lone| lone.edit.seen()))
    }

    /// The presence dots of the rows with `key` that these edits insert.
    pub fn rows(&self, table: RelationId, key: &Key) -> impl Iterator<Item = Dot> {
        let first = (table, key.clone(), Dot { actor: Actor(0), seq: 0 });
        let rows = self.rows.range(first..).take_while(move |row| (row.0, &row.1) == (table, key));
        rows.map(|&(_, _, presence)| presence)
    }
}
