//! The updates that an [orphaned total](super::orphans) may hide, while it is open whether its
//! batches are lost.
//!
//! They are counted as ever, but nobody is told that they are safe or folded. That outlives a restart.
//!
//! Cost: a keeper that is behind holds back its whole backlog, which may have millions of cells.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::orphans::Suspicion;
use crate::{
    EdgeId, LedgerId, OpenError, Run, Storage, Updates, WriterId,
    batch::BatchId,
    edge::{
        Io,
        ledger::{Ledgers, book::Book, book::slice::Slice},
        tree::{Cells, Entries, Node, Slot, Tree},
    },
    storage::Space,
    stored,
};

#[derive(Default)]
pub(in crate::edge::ledger) struct HeldBack {
    writers: BTreeMap<WriterId, Hold>,
    /// The writers whose holds have grown in this turn.
    unsaved: BTreeSet<WriterId>,
    /// The batches among them that may be newer than the totals.
    unproven: BTreeMap<BatchId, Unproven>,
}

struct Unproven {
    slice: Arc<Slice>,
    /// The carriers that a client has only just given it to.
    fresh_at: BTreeSet<EdgeId>,
}

/// One writer's updates that are held back.
struct Hold {
    /// How many of its updates come before the first of them.
    after: u64,
    /// For the node and slot of each orphaned total, the place of the last update that it would hide.
    under: BTreeMap<Node, Vec<(Slot, u64)>>,
}

/// A [`Hold`] on disk.
#[derive(Serialize, Deserialize)]
struct StoredHold {
    after: u64,
    under: Vec<(Node, Entries)>,
}

/// `writer` is empty for the prefix of them all.
fn key(ledger: LedgerId, writer: &[u8]) -> Vec<u8> {
    Space::Ledgers.key(&[&ledger.0.to_be_bytes(), b"h", writer])
}

impl HeldBack {
    /// Where the updates begin that may not yet be called safe, if the writer has any.
    pub fn above(&self, writer: WriterId) -> Option<u64> {
        self.writers.get(&writer).map(|it| it.after)
    }
}

impl Hold {
    fn save(&mut self, key: &[u8], cells: &mut Cells, disk: &mut dyn Storage) {
        let under = Vec::from_iter(self.under.iter_mut().map(|(&node, lasts)| {
            // Of several batches under one orphaned total, only the last matters.
            lasts.sort_by_key(|&(slot, last)| (slot, Reverse(last)));
            lasts.dedup_by_key(|&mut (slot, _)| slot);
            let offsets = lasts.iter().map(|&(slot, last)| (slot, last - self.after));
            (node, cells.entries_of(offsets.collect()))
        }));
        match under.is_empty() {
            true => disk.delete(key),
            false => disk.put(key, &stored::encode(&StoredHold { after: self.after, under })),
        }
    }
}

/// For each slot that a total covers, where the last write ends that the total hides.
///
/// `above` has, for each cell of the batch that is covered, how far the slice takes its count above the
/// total. Doubt is kept as a place in a writer's sequence, so it covers the earlier writes too.
fn last_writes_under(
    id: BatchId,
    updates: &Updates,
    slice: &Slice,
    mut above: Vec<Option<u64>>,
) -> Vec<(Slot, u64)> {
    let mut adds = Vec::new();
    for Run { after: mut seq, last } in slice.whole.iter() {
        updates.each((seq - id.after) as usize..(last - id.after) as usize, |cell, amount| {
            seq += 1;
            adds.push((seq, cell, amount));
        });
    }
    // From the last update back, each cell's updates use up what lies above its total.
    let (mut lasts, mut write_end) = (Vec::new(), id.last);
    for (seq, cell, amount) in adds.into_iter().rev() {
        // A device knows a write by its last update.
        if updates.is_between_writes((seq - id.after) as usize) {
            write_end = seq;
        }
        if let Some(rest) = above[cell] {
            above[cell] = rest.checked_sub(amount);
            lasts.extend(above[cell].is_none().then_some((slice.slots[cell], write_end)));
        }
    }
    lasts
}

impl Book {
    pub(super) fn load_held_back(
        &mut self,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) -> Result<(), OpenError> {
        let mut result = Ok(());
        disk.scan(&key(self.id, &[]), &mut |key, record| {
            let (Some(&writer), Ok(StoredHold { after, under })) =
                (key.last_chunk(), stored::decode(record))
            else {
                return result = Err(OpenError::Damaged("updates held back"));
            };
            let mut hold = Hold { after, under: BTreeMap::new() };
            for (node, lasts) in under {
                let lasts = cells.resolve(&lasts);
                let lasts = lasts.map(|(slot, it)| (slot, after.saturating_add(it)));
                hold.under.insert(node, lasts.collect());
            }
            self.held_back.writers.insert(WriterId(writer), hold);
        });
        result
    }

    /// Judges what it has just counted of a batch. Gives the place up to which a lost total hides that.
    fn hold_back(&mut self, id: BatchId, updates: &Updates, slice: &Slice) -> Option<u64> {
        let mut above_by_node = BTreeMap::new();
        for (cell, (&slot, &amount)) in slice.slots.iter().zip(slice.amounts()).enumerate() {
            for ((_, node), above) in self.orphans.cover(slot, amount) {
                let none_covered = || vec![None; slice.slots.len()];
                above_by_node.entry(node).or_insert_with(none_covered)[cell] = Some(above);
            }
        }
        let mut last_lost = None;
        for (node, above) in above_by_node {
            let mut lasts = last_writes_under(id, updates, slice, above);
            let lost = lasts.extract_if(.., |&mut (slot, _)| {
                self.orphans.get((slot, node)).is_some_and(|it| it.suspicion == Suspicion::Lost)
            });
            last_lost = last_lost.max(lost.map(|(_, last)| last).max());
            if !lasts.is_empty() {
                let after = slice.spans[0].start.seq;
                let hold = self.held_back.writers.entry(id.writer);
                let hold = hold.or_insert(Hold { after, under: BTreeMap::new() });
                // A writer's batches count in any order.
                hold.after = hold.after.min(after);
                hold.under.entry(node).or_default().extend(lasts);
                self.held_back.unsaved.insert(id.writer);
            }
        }
        last_lost
    }

    /// Must end each turn.
    pub(super) fn save_held_back(&mut self, cells: &mut Cells, disk: &mut dyn Storage) {
        for writer in std::mem::take(&mut self.held_back.unsaved) {
            if let Some(hold) = self.held_back.writers.get_mut(&writer) {
                hold.save(&key(self.id, &writer.0), cells, disk);
            }
        }
    }

    /// Lets go of the updates whose orphaned totals are settled. Says whether there were any, and
    /// gives each writer's that are under a lost one.
    pub(super) fn settle_held_back(
        &mut self,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) -> (bool, Vec<Hidden>) {
        let (mut has_let_go, mut hidden) = (false, Vec::new());
        let suspicions = self.orphans.suspicions();
        self.held_back.writers.retain(|&writer, hold| {
            let mut last_lost = None;
            hold.under.retain(|node, lasts| {
                let at_node = suspicions.get(node);
                lasts.retain(|&(slot, last)| {
                    let suspicion = at_node.and_then(|it| it.get(slot));
                    if suspicion == Some(Suspicion::Lost) {
                        last_lost = last_lost.max(Some(last));
                    }
                    let is_open = suspicion.is_some_and(Suspicion::is_open);
                    has_let_go |= !is_open;
                    is_open
                });
                !lasts.is_empty()
            });
            hidden.extend(last_lost.map(|last| Hidden { ledger: self.id, writer, last }));
            // A stored hold may go on naming orphaned totals that are explained. A restart drops
            // them again.
            if hold.under.is_empty() || last_lost.is_some() {
                hold.save(&key(self.id, &writer.0), cells, disk);
            }
            !hold.under.is_empty()
        });
        let HeldBack { writers, unproven, .. } = &mut self.held_back;
        unproven.retain(|id, _| writers.contains_key(&id.writer));
        (has_let_go, hidden)
    }
}

/// A lost total hides some of a writer's updates, up to the place `last`.
pub(in crate::edge::ledger) struct Hidden {
    ledger: LedgerId,
    writer: WriterId,
    last: u64,
}

impl Ledgers {
    /// Judges what a book has just counted of a batch.
    pub(in crate::edge::ledger) fn note_counted(
        &mut self,
        id: BatchId,
        updates: &Updates,
        slice: Option<Arc<Slice>>,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let book = self.books.get_mut(&id.ledger).filter(|it| !it.orphans.is_empty());
        let Some((book, slice)) = book.zip(slice) else { return };
        let last = book.hold_back(id, updates, &slice);
        if book.held_back.writers.contains_key(&id.writer) {
            book.held_back.unproven.insert(id, Unproven { slice, fresh_at: BTreeSet::new() });
        }
        let hidden = last.map(|last| Hidden { ledger: id.ledger, writer: id.writer, last });
        self.put_in_doubt(hidden, tree, io);
    }

    /// A `carrier` has offered a batch. Unless a client has just given it that, the batch may well be
    /// one that an orphaned total lacked, even if its writer has sent it here again meanwhile.
    pub fn note_carried_by(&mut self, carrier: EdgeId, id: BatchId, is_for_client: bool) {
        let book = self.books.get_mut(&id.ledger).filter(|it| !it.mates.contains(&carrier));
        let Some(book) = book else { return };
        let Some(unproven) = book.held_back.unproven.get_mut(&id) else { return };
        if is_for_client {
            unproven.fresh_at.insert(carrier);
        } else if !unproven.fresh_at.contains(&carrier) {
            for (&slot, &amount) in unproven.slice.slots.iter().zip(unproven.slice.amounts()) {
                book.orphans.note_recovered((slot, id.ledger.into()), amount);
            }
            book.held_back.unproven.remove(&id);
        }
    }

    pub(super) fn put_in_doubt(
        &mut self,
        hidden: impl IntoIterator<Item = Hidden>,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        for Hidden { ledger, writer, last } in hidden {
            io.note("batches_under_lost_totals");
            self.has_hidden = true;
            self.note_skipped(BatchId::start(ledger, writer), last, tree, io);
        }
    }

    /// Whether updates may have been hidden since the last call.
    pub fn take_has_hidden(&mut self) -> bool {
        std::mem::take(&mut self.has_hidden)
    }

    /// Whether it is still open if a total hides some of the batch.
    pub fn may_be_hidden(&self, id: BatchId) -> bool {
        let book = self.books.get(&id.ledger);
        book.and_then(|it| it.held_back.above(id.writer)).is_some_and(|it| it < id.last)
    }
}
