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

use super::orphans::{OrphanedTotal, Suspicion};
use crate::{
    LedgerId, Millis, OpenError, Run, Storage, Updates, WriterId,
    batch::{Batch, BatchId},
    edge::{
        Io,
        ledger::{Ledgers, book::Book, book::slice::Slice},
        tree::{Cells, ClosedSlots, Entries, Node, Slot, Tree},
    },
    storage::Space,
    stored,
};

#[derive(Default)]
pub(in crate::edge::ledger) struct HeldBack {
    holds: BTreeMap<WriterId, Hold>,
    /// The holds that have grown in this turn.
    unsaved: BTreeSet<WriterId>,
    /// Since when some have been under a total of their own ledger, while a mate is silent.
    hiding_since: Option<Millis>,
}

/// One writer's updates that are held back.
#[derive(Clone)]
struct Hold {
    /// How many of its updates come before the first of them.
    after: u64,
    under: BTreeMap<Node, Vec<Cover>>,
}

/// What the orphaned total of one cell would hide.
#[derive(Clone, Copy)]
struct Cover {
    slot: Slot,
    /// The place of the last such update.
    last: u64,
    /// Higher totals were heard only later. The updates do not wait for those, or a steady flow of
    /// read tokens could hold them for good.
    total: u64,
}

/// A [`Hold`] on disk.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredHold {
    after: u64,
    under: Vec<(Node, Entries)>,
}

/// `writer` is empty for the prefix of them all.
fn key(ledger: LedgerId, writer: &[u8]) -> Vec<u8> {
    Space::Ledgers.key(&[&ledger.0.to_be_bytes(), b"h", writer])
}

impl HeldBack {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        let under = self.holds.values_mut().flat_map(|hold| hold.under.values_mut());
        under.for_each(|lasts| lasts.retain(|it| !closed.contains(it.slot)));
    }

    /// Where the updates begin that may not yet be called safe, if the writer has any.
    pub fn above(&self, writer: WriterId) -> Option<u64> {
        self.holds.get(&writer).map(|hold| hold.after)
    }

    /// What keeps "safe" from a writer, for a mate that adopts its updates.
    pub(super) fn of(&self, writer: WriterId, cells: &mut Cells) -> Option<StoredHold> {
        Some(self.holds.get(&writer)?.clone().pack(cells))
    }
}

impl Hold {
    fn pack(&mut self, cells: &mut Cells) -> StoredHold {
        let under = Vec::from_iter(self.under.iter_mut().map(|(&node, lasts)| {
            // Of several batches under one orphaned total, only the last matters.
            lasts.sort_by_key(|it| (it.slot, Reverse(it.last)));
            lasts.dedup_by(|earlier, last| {
                let is_same = earlier.slot == last.slot;
                if is_same {
                    last.total = last.total.max(earlier.total);
                }
                is_same
            });
            let offsets = lasts.iter().map(|it| (it.slot, it.last - self.after));
            (node, cells.entries_of(offsets.collect()))
        }));
        StoredHold { after: self.after, under }
    }

    fn add(&mut self, stored: &StoredHold, cells: &mut Cells) {
        self.after = self.after.min(stored.after);
        for (node, lasts) in &stored.under {
            let lasts = cells.resolve(lasts).map(|(slot, it)| Cover {
                slot,
                last: stored.after.saturating_add(it),
                total: u64::MAX,
            });
            self.under.entry(*node).or_default().extend(lasts);
        }
    }

    fn save(&mut self, key: &[u8], cells: &mut Cells, disk: &mut dyn Storage) {
        match self.under.is_empty() {
            true => disk.delete(key),
            false => disk.put(key, &stored::encode(&self.pack(cells))),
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
            let (Some(&writer), Ok(stored)) =
                (key.last_chunk(), stored::decode::<StoredHold>(record))
            else {
                return result = Err(OpenError::Damaged("updates held back"));
            };
            let mut hold = Hold { after: stored.after, under: BTreeMap::new() };
            hold.add(&stored, cells);
            self.held_back.holds.insert(WriterId(writer), hold);
        });
        result
    }

    pub(super) fn inherit_hold(
        &mut self,
        writer: WriterId,
        stored: &StoredHold,
        cells: &mut Cells,
    ) {
        let hold = self.held_back.holds.entry(writer);
        hold.or_insert(Hold { after: stored.after, under: BTreeMap::new() }).add(stored, cells);
        self.held_back.unsaved.insert(writer);
    }

    /// Judges what it has just counted of a batch. Gives the place up to which a lost total hides that.
    fn hold_back(&mut self, id: BatchId, updates: &Updates, slice: &Slice) -> Option<u64> {
        let mut above_by_node = BTreeMap::new();
        for (cell, (&slot, amount)) in slice.slots.iter().zip(slice.amounts()).enumerate() {
            for ((_, node), above) in self.orphans.cover(slot, amount) {
                let none_covered = || vec![None; slice.slots.len()];
                above_by_node.entry(node).or_insert_with(none_covered)[cell] = Some(above);
            }
        }
        let mut last_lost = None;
        for (node, above) in above_by_node {
            let mut lasts = Vec::new();
            for (slot, last) in last_writes_under(id, updates, slice, above) {
                let Some(orphan) = self.orphans.get((slot, node)) else { continue };
                // At the leaf, a higher total takes the place of one that is still unexplained.
                let total = if node.level() == 0 { u64::MAX } else { orphan.highest() };
                match orphan.suspicion {
                    Suspicion::Lost => last_lost = last_lost.max(Some(last)),
                    _ => lasts.push(Cover { slot, last, total }),
                }
            }
            if !lasts.is_empty() {
                let after = slice.spans[0].start.seq;
                let hold = self.held_back.holds.entry(id.writer);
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
            if let Some(hold) = self.held_back.holds.get_mut(&writer) {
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
        let orphans = self.orphans.by_node();
        self.held_back.holds.retain(|&writer, hold| {
            let mut last_lost = None;
            hold.under.retain(|node, lasts| {
                let at_node = orphans.get(node);
                lasts.retain(|&Cover { slot, last, total }| {
                    let orphan = at_node.and_then(|it| it.get(slot));
                    let may_hide = |it: &&OrphanedTotal| {
                        it.suspicion == Suspicion::Lost || it.lowest() <= total
                    };
                    let suspicion = orphan.filter(may_hide).map(|it| it.suspicion);
                    if suspicion == Some(Suspicion::Lost) {
                        last_lost = last_lost.max(Some(last));
                    }
                    let is_open = suspicion.is_some_and(|it| it != Suspicion::Lost);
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
        batch: &Batch,
        updates: &Updates,
        slice: Option<Arc<Slice>>,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let id = batch.id;
        let book = self.books.get_mut(&id.ledger).filter(|it| !it.orphans.is_empty());
        let Some((book, slice)) = book.zip(slice) else { return };
        let last = book.hold_back(id, updates, &slice);
        book.note_unproven(batch, &slice, &mut tree.cells, io.disk);
        let hidden = last.map(|last| Hidden { ledger: id.ledger, writer: id.writer, last });
        self.put_in_doubt(hidden, tree, io);
        if self.may_be_hidden(id) {
            io.note("batches_held_back");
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

    /// Call it once a round.
    pub fn date_holds(&mut self, io: &Io) {
        for Book { id, mates, held_back, .. } in self.books.values_mut() {
            let is_hiding = mates.iter().any(|&mate| !io.links.is_alive(mate, io.now))
                && held_back.holds.values().any(|hold| hold.under.contains_key(&Node::from(*id)));
            held_back.hiding_since = is_hiding.then(|| held_back.hiding_since.unwrap_or(io.now));
        }
    }

    /// Since when its totals may have hidden updates, under writes that only a silent mate has.
    pub fn hiding_since(&self) -> Option<Millis> {
        self.books.values().filter_map(|book| book.held_back.hiding_since).min()
    }

    /// Whether updates may have been hidden since the last call.
    pub fn take_has_hidden(&mut self) -> bool {
        std::mem::take(&mut self.has_hidden)
    }

    /// Whether the batch may not yet be called safe, because a total may hide some of it.
    pub fn may_be_hidden(&self, id: BatchId) -> bool {
        let held = self.books.get(&id.ledger).and_then(|it| it.held_back.above(id.writer));
        held.is_some_and(|after| after < id.last)
    }
}
