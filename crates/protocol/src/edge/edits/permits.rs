//! Showing an enclosed edit that [follows counts](super::order), without the edge that committed it.
//!
//! Such an edit is [deferred](super::deferred) until it comes in an answer, and its edge may die before that.
//! So its batch also encloses a *permit*, which lists what the token stands for. An edge that shows all of that shows the edit.
//!
//! Cost: the batch carries the token's dots and counts. Each edge that gets it stores those for a round.

use std::collections::BTreeMap;

use driftwood_flow::Catalog;
use driftwood_lattice::{DotSet, Lattice};
use serde::{Deserialize, Serialize};

use super::{
    Edits,
    encoding::{Adds, split_adds, with_adds},
    mixed::enclose,
    order::Listed,
};
use crate::{
    Cell, LedgerId, Storage, WireError,
    batch::{Batch, BatchId},
    edge::{Io, tree::Tree},
    storage::{Space, require},
    stored,
};

#[derive(Serialize, Deserialize)]
pub(in crate::edge) struct Permit {
    dots: DotSet,
    earlier: DotSet,
    levels: BTreeMap<Cell, u64>,
}

fn key(name: &[u8]) -> Vec<u8> {
    Space::Edge.key(&[b"permits", name])
}

impl Permit {
    /// For the edit with these `dots`. `None` unless its token lists all that it stands for.
    pub fn new(dots: &DotSet, rests_on: &DotSet, token: &Listed) -> Option<Self> {
        let earlier = DotSet::join_all([token.edits.as_ref()?, rests_on]);
        Some(Self { dots: dots.clone(), earlier, levels: token.levels.clone()? })
    }

    /// It takes the form of a write with no edit and no stamps, which earlier releases pass on and ignore.
    pub fn enclose_in(&self, batch: &mut Batch) {
        let stamps = BatchId::first_of(LedgerId(0)).stamps();
        let adds = Adds { stamps, chain: 0, body: stored::encode(self), rests_on: DotSet::new() };
        let empty = with_adds(&adds, &stored::encode(&Catalog::default()));
        batch.edits = [batch.edits.clone(), enclose(&empty, &DotSet::new())].concat().into();
    }

    /// The permit that an enclosed `edit` is, if it is one.
    pub(super) fn read(edit: &[u8]) -> Result<Option<Self>, WireError> {
        let adds = split_adds(edit)?.0.filter(|it| BatchId::from(it.stamps).run().is_empty());
        adds.map(|it| stored::decode(&it.body)).transpose()
    }
}

impl Edits {
    pub(super) fn keep_permit(&mut self, permit: &Permit, disk: &mut dyn Storage) {
        if let Some(name) = permit.dots.difference(self.seen()).iter().next() {
            let name = [name.actor.0, name.seq].map(u64::to_be_bytes).concat();
            disk.put(&key(&name), &stored::encode(permit));
            self.may_have_permits = true;
        }
    }

    /// Shows the deferred edits whose tokens this edge has reached, and says whether there were any.
    pub fn show_permitted(&mut self, tree: &Tree, io: &mut Io) -> bool {
        let (mut records, mut has_shown) = (Vec::new(), false);
        if std::mem::take(&mut self.may_have_permits) {
            io.disk.scan(&key(&[]), &mut |key, it| {
                records.push((key.to_vec(), stored::decode(it).ok()))
            });
        }
        let is_shown =
            |(cell, &level): (&Cell, &u64)| tree.cells.is_closed(cell) || level <= tree.total(cell);
        for (key, record) in records {
            let Some(Permit { dots, earlier, levels }) = require(record, "deferred stamp", io.disk)
            else {
                continue;
            };
            if !self.seen().covers(&dots) {
                if !self.seen().covers(&earlier) || !levels.iter().all(is_shown) {
                    self.may_have_permits = true;
                    continue;
                }
                self.note_after_counts(&dots, Some(&levels), tree, io.disk);
                let edits = self.deferred.take_if(|&name| dots.contains(name), io.disk);
                self.show_deferred(edits, io.disk);
                has_shown = true;
            }
            io.disk.delete(&key);
        }
        has_shown
    }
}
