//! The updates that an [orphaned total](super::orphans) may hide, while it is open whether its
//! batches are lost.
//!
//! They are counted as ever, but nobody is told that they are safe or folded. That outlives a restart.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::orphans::{Place, Suspicion};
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
    /// For each orphaned total, the place of the last update that it would hide.
    under: BTreeMap<Place, u64>,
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
    fn save(&self, key: &[u8], cells: &mut Cells, disk: &mut dyn Storage) {
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for (&(slot, node), &last) in &self.under {
            by_node.entry(node).or_default().push((slot, last - self.after));
        }
        let under =
            Vec::from_iter(by_node.into_iter().map(|(node, it)| (node, cells.entries_of(it))));
        match under.is_empty() {
            true => disk.delete(key),
            false => disk.put(key, &stored::encode(&StoredHold { after: self.after, under })),
        }
    }
}

/// For each slot, the place and the amount of each update in the counted part of a batch.
fn adds_of(id: BatchId, updates: &Updates, slice: &Slice) -> BTreeMap<Slot, Vec<(u64, u64)>> {
    let mut adds = BTreeMap::<_, Vec<_>>::new();
    for Run { after: mut seq, last } in slice.whole.iter() {
        updates.each((seq - id.after) as usize..(last - id.after) as usize, |at, amount| {
            seq += 1;
            adds.entry(slice.slots[at]).or_default().push((seq, amount));
        });
    }
    adds
}

/// The place of the last of `adds` that a total hides, if they take the count `above` it by so much.
/// Doubt is kept as a place in a writer's sequence, so it covers the updates before that one too.
fn last_under(adds: &[(u64, u64)], mut above: u64) -> Option<u64> {
    let is_hidden =
        |&&(_, amount): &&(u64, u64)| above.checked_sub(amount).map(|it| above = it).is_none();
    adds.iter().rev().find(is_hidden).map(|&(seq, _)| seq)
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
                hold.under.extend(lasts.map(|(slot, it)| ((slot, node), after.saturating_add(it))));
            }
            self.held_back.writers.insert(WriterId(writer), hold);
        });
        result
    }

    /// Judges what it has just counted of a batch. Gives the place up to which a lost total hides that.
    fn hold_back(
        &mut self,
        id: BatchId,
        updates: &Updates,
        slice: &Slice,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) -> Option<u64> {
        let amounts = slice.slots.iter().zip(slice.amounts());
        let covers = Vec::from_iter(amounts.flat_map(|(&slot, &it)| self.orphans.cover(slot, it)));
        if covers.is_empty() {
            return None;
        }
        let (adds, after) = (adds_of(id, updates, slice), slice.spans[0].start.seq);
        let mut last_lost = None;
        for (place, above) in covers {
            let last = adds.get(&place.0).and_then(|it| last_under(it, above)).unwrap_or(id.last);
            // A device knows a write by its last update.
            let ends_write = |seq: &u64| updates.is_between_writes((seq - id.after) as usize);
            let last = (last..id.last).find(ends_write).unwrap_or(id.last);
            if self.orphans.get(place).is_some_and(|it| it.suspicion == Suspicion::Lost) {
                last_lost = last_lost.max(Some(last));
            } else {
                let hold = self.held_back.writers.entry(id.writer);
                let hold = hold.or_insert(Hold { after, under: BTreeMap::new() });
                // A writer's batches count in any order.
                hold.after = hold.after.min(after);
                hold.under.entry(place).and_modify(|it| *it = last.max(*it)).or_insert(last);
            }
        }
        if let Some(hold) = self.held_back.writers.get(&id.writer) {
            hold.save(&key(self.id, &id.writer.0), cells, disk);
        }
        last_lost
    }

    /// Lets go of the updates whose orphaned totals are settled. Says whether there were any, and
    /// gives each writer's that are under a lost one.
    pub(super) fn settle_held_back(
        &mut self,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) -> (bool, Vec<Hidden>) {
        let (mut has_let_go, mut hidden) = (false, Vec::new());
        self.held_back.writers.retain(|&writer, hold| {
            let orphan = |place: &Place| self.orphans.get(*place);
            let settled =
                hold.under.extract_if(.., |it, _| !orphan(it).is_some_and(|it| it.is_open()));
            let settled = Vec::from_iter(settled);
            let is_lost = |place| orphan(place).is_some_and(|it| it.suspicion == Suspicion::Lost);
            let last = settled.iter().filter(|(place, _)| is_lost(place)).map(|it| it.1).max();
            hidden.extend(last.map(|last| Hidden { ledger: self.id, writer, last }));
            if !settled.is_empty() {
                has_let_go = true;
                hold.save(&key(self.id, &writer.0), cells, disk);
            }
            !hold.under.is_empty()
        });
        let HeldBack { writers, unproven } = &mut self.held_back;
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
        let last = book.hold_back(id, updates, &slice, &mut tree.cells, io.disk);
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
