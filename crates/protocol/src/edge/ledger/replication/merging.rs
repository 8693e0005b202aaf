//! Keeping a backlog that no other edge takes in few batches.
//!
//! Each batch in the pending log costs about 1 KB of memory. A cut-off edge would gain one with
//! each add over HTTP, and one with each sync of a device, which sends all that is not safe again.
//! So a writer's lone batches are replaced by one that has all their updates. Keepers count each
//! stamp once, however it comes.
//!
//! Invariant: the merged batch has exactly the updates and the writes of its parts, and whatever waited
//! for one of those waits for it.
//!
//! A confirmation names a batch, so one that was renamed again and again would never become safe on a
//! slow link. Each update is therefore joined once, and repeats are dropped only while no edge answers.
//!
//! Cost: nothing while batches soon get a second copy. Otherwise each is read once and written once more.

use std::{collections::BTreeSet, ops::Range};

use crate::{
    LedgerId, Mark, Storage, Update, Updates, WriterId,
    batch::{Batch, BatchId},
    edge::{
        Io,
        ledger::{Ledgers, PendingLog},
        tree::Tree,
    },
};

/// A batch is left alone for so many rounds, by when its client has been answered.
const WAITING_ROUNDS: usize = 3;
/// Batches that follow each other are joined until they have so many updates, which costs each update a
/// byte of memory. Twice as many updates, in this many bytes, can always be packed.
const JOINED_UPDATES: u64 = 1024;
const JOINED_BYTES_MAX: usize = 512 << 10;
/// After so many rounds without an answer about any batch, none is on its way.
const UNANSWERED_ROUNDS: u32 = 16;

/// Lone batches are known by their places: how many had been lone before each.
#[derive(Default)]
pub(in crate::edge::ledger) struct Merging {
    /// The next place at each of the last rounds, the earliest first.
    places: [u64; WAITING_ROUNDS + 1],
    /// The batches before this place have been looked through for repeats.
    repeats_from: u64,
    unanswered_rounds: u32,
}

impl Merging {
    pub fn note_answer(&mut self) {
        self.unanswered_rounds = 0;
    }
}

/// Batches of one writer that agree wherever they overlap, and leave no gap.
struct Group {
    parts: Vec<BatchId>,
    base: Mark,
    end: Mark,
    updates: Vec<Update>,
    /// For each update, whether its write goes on.
    continued: Vec<bool>,
    /// As in a [`Batch`].
    edits: Vec<u8>,
    bytes: usize,
}

impl Group {
    fn load(id: BatchId, disk: &mut dyn Storage) -> Option<Self> {
        let (batch, updates) = PendingLog::load_updates(id, disk).filter(|it| !it.0.is_note())?;
        Some(Self {
            parts: vec![id],
            base: batch.base(),
            end: updates.end(batch.base()),
            continued: (1..=updates.len()).map(|it| !updates.is_between_writes(it)).collect(),
            updates: updates.unpack(),
            edits: batch.edits.to_vec(),
            bytes: batch.bytes(),
        })
    }

    /// Takes in a batch that starts no earlier than the group, if one batch can stand for both.
    /// Otherwise gives it back.
    fn absorb(&mut self, next: Self) -> Option<Self> {
        let (start, len) = ((next.base.seq - self.base.seq) as usize, self.updates.len());
        let shared = len.saturating_sub(start).min(next.updates.len());
        // A device's batch is known by the digest of its body, so only one that it has sent can stand for others.
        let [has_digest, next_has_digest] = [&*self, &next].map(|it| it.parts[0].digest.is_some());
        let is_joined = start == len && next.base == self.end && !has_digest && !next_has_digest;
        let is_repeated = shared > 0
            && has_digest == next_has_digest
            && (start > 0 || next.base == self.base)
            && !self.continued[..start].last().is_some_and(|&it| it)
            && self.updates[start..][..shared] == next.updates[..shared]
            && self.continued[start..][..shared] == next.continued[..shared];
        // What a device's batch encloses is made of its updates, so a longer one encloses all of that too.
        let is_covered = |shorter: &Self, longer: &Self| {
            shorter.edits.is_empty() || has_digest && !longer.edits.is_empty()
        };
        if is_repeated && next.end.seq <= self.end.seq && is_covered(&next, self) {
            self.parts.extend(next.parts);
        } else if is_repeated
            && start == 0
            && self.end.seq <= next.end.seq
            && is_covered(self, &next)
        {
            let parts = [std::mem::take(&mut self.parts), next.parts.clone()].concat();
            *self = Self { parts, ..next };
        } else if is_joined && self.bytes + next.bytes <= JOINED_BYTES_MAX {
            self.parts.extend(next.parts);
            self.updates.extend(next.updates);
            self.continued.extend(next.continued);
            self.edits.extend(next.edits);
            (self.end, self.bytes) = (next.end, self.bytes + next.bytes);
        } else {
            return Some(next);
        }
        None
    }

    /// One of its parts if that has all, or else a new batch.
    fn to_batch(&self, disk: &mut dyn Storage) -> Option<Batch> {
        let is_all = |id: &&BatchId| (id.after, id.last) == (self.base.seq, self.end.seq);
        if let Some(&id) = self.parts.iter().find(is_all) {
            return PendingLog::load(id, disk);
        }
        let BatchId { ledger, writer, .. } = self.parts[0];
        let updates = Updates::pack(&self.updates).in_writes(&self.continued);
        let is_whole = updates.end(self.base) == self.end;
        let batch = Batch::stamp(ledger, writer, self.base, &updates, updates.encode()).ok()?;
        is_whole.then(|| Batch { edits: self.edits.clone().into(), ..batch })
    }
}

/// The lists of `ids` in which one batch has the stamps of all the others.
fn repeating(ids: Vec<BatchId>) -> Vec<Vec<BatchId>> {
    let (mut lists, mut end) = (Vec::<Vec<BatchId>>::new(), 0);
    for id in ids {
        match lists.last_mut().filter(|list| id.last <= end || id.after == list[0].after) {
            Some(list) => list.push(id),
            None => lists.push(vec![id]),
        }
        end = end.max(id.last);
    }
    lists.retain(|list| list.len() > 1);
    lists
}

/// The lists of small batches that follow each other, and that no later batch will be added to.
fn adjoining(ids: Vec<BatchId>) -> Vec<Vec<BatchId>> {
    let (mut lists, mut open) = (Vec::new(), Vec::<BatchId>::new());
    for id in ids {
        let is_small = id.run().len() < JOINED_UPDATES;
        if !is_small || open.last().is_some_and(|last| last.last != id.after) {
            lists.push(std::mem::take(&mut open));
        }
        open.extend(is_small.then_some(id));
        if open.first().is_some_and(|first| id.last - first.after >= JOINED_UPDATES) {
            lists.push(std::mem::take(&mut open));
        }
    }
    lists.retain(|list| list.len() > 1);
    lists
}

impl Ledgers {
    /// Must be called once a round. Only the batches of a writer that `is_own` are joined end to end: a
    /// device sends its pieces again, and is not charged for those that are held as they are.
    pub fn merge_lone(&mut self, is_own: impl Fn(WriterId) -> bool, tree: &mut Tree, io: &mut Io) {
        let Merging { places, repeats_from, unanswered_rounds } = &mut self.merging;
        // A client whose batch is dropped for a longer one has stopped waiting, so repeats need only one round.
        let (from, to, repeats_to) = (places[0], places[1], places[WAITING_ROUNDS]);
        places.rotate_left(1);
        places[WAITING_ROUNDS] = self.pending.taken();
        *unanswered_rounds = unanswered_rounds.saturating_add(1);
        if *unanswered_rounds > UNANSWERED_ROUNDS {
            let from = std::mem::replace(repeats_from, repeats_to);
            for writer in self.writers_between(from..repeats_to) {
                repeating(self.mergeable(writer, repeats_to))
                    .into_iter()
                    .for_each(|it| self.merge(it, tree, io));
            }
        }
        for writer in self.writers_between(from..to).into_iter().filter(|it| is_own(it.1)) {
            adjoining(self.mergeable(writer, to))
                .into_iter()
                .for_each(|it| self.merge(it, tree, io));
        }
    }

    /// A seal judges each batch as it comes, and may put one part in doubt and not another.
    fn writers_between(&self, places: Range<u64>) -> BTreeSet<(LedgerId, WriterId)> {
        let open = self.pending.lone_between(places).filter(|id| !self.is_sealed(id.ledger));
        open.map(|id| (id.ledger, id.writer)).collect()
    }

    /// A writer's lone batches from before the place `to`, by where they start.
    fn mergeable(&self, (ledger, writer): (LedgerId, WriterId), to: u64) -> Vec<BatchId> {
        let book = self.books.get(&ledger);
        let is_due = |&id: &BatchId| {
            self.pending.is_lone_before(id, to)
                && !self.former.has(id)
                && book.is_none_or(|book| !book.withheld.has_unshown(id))
        };
        self.pending.of_writer(ledger, writer).map(|(id, _)| id).filter(is_due).collect()
    }

    fn merge(&mut self, ids: Vec<BatchId>, tree: &mut Tree, io: &mut Io) {
        let mut open: Option<Group> = None;
        for id in ids {
            let Some(next) = Group::load(id, io.disk) else { continue };
            let rest = match &mut open {
                Some(group) => group.absorb(next),
                None => Some(next),
            };
            if let Some(closed) = rest.and_then(|next| open.replace(next)) {
                self.replace(&closed, tree, io);
            }
        }
        open.inspect(|group| self.replace(group, tree, io));
    }

    fn replace(&mut self, group: &Group, tree: &mut Tree, io: &mut Io) {
        let parts = &group.parts;
        let Some(batch) = (parts.len() > 1).then(|| group.to_batch(io.disk)).flatten() else {
            return;
        };
        let id = batch.id;
        if self.has_folded(id) || self.holds(id) && !parts.contains(&id) {
            return;
        }
        io.note("batches_merged");
        self.expose_merged(parts, id, tree, io);
        self.pending.replace(parts, &batch, io.disk);
        if let Some(book) = self.books.get_mut(&id.ledger) {
            book.note_merged(parts, id);
        }
        let mut is_undrained = false;
        for &part in parts {
            is_undrained |= self.undrained.remove(&part);
            self.retry_queues.values_mut().for_each(|retry_queue| retry_queue.cancel(part));
        }
        self.undrained.extend(is_undrained.then_some(id));
        self.ask_afresh(id, tree, io);
    }
}
