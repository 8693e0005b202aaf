//! Counting a clone's writes whole or not at all.
//!
//! A device that is cloned with its witness makes *twins*: different writes under the same stamps. A keeper
//! *admits* from a client only stamps that it has not counted. But each keeper may have admitted, and shown,
//! another twin. So keepers tell each other what they have admitted of each batch, and all count every
//! admitted write once. A twin that comes after all three have its stamps is admitted by none.
//! The withdrawal of a refused write is a twin that adds nothing. A keeper that may have lost its record of what
//! it had admitted [admits all that it gathers](Ledgers::readmit), before it lets anything be folded.
//!
//! Invariant: a keeper folds a batch only once each mate holds that very body, has admitted as much of it,
//! and has admitted nothing else under its stamps that this keeper has not. Twins fold together.
//! Where a pact or a lost disk has broken that, the keepers still agree by [comparing](super::comparison).
//!
//! Cost: a hash of each device's batch. Writes are compared only where admitted batches overlap.

use crate::{
    EdgeId, LedgerId, Run, Storage, Update, Updates,
    batch::{Batch, BatchId},
    edge::{
        Io,
        ledger::{Book, Ledgers, Offered, PendingLog, RetryKind},
        tree::Tree,
    },
    ranges::Runs,
};

/// What a keeper has admitted under the stamps of one batch.
#[derive(Debug, Default, PartialEq)]
pub(in crate::edge::ledger) struct Admissions {
    pub of_batch: Runs,
    pub of_others: Vec<(BatchId, Runs)>,
}

/// A batch's updates, to be compared write by write.
struct Body {
    after: u64,
    packed: Updates,
    updates: Vec<Update>,
}

impl Body {
    fn new(id: BatchId, packed: Updates) -> Self {
        Self { after: id.after, updates: packed.unpack(), packed }
    }

    /// The writes that lie wholly within `runs`, in order.
    fn writes(&self, runs: &Runs) -> Vec<Run> {
        let mut writes = Vec::new();
        for Run { after, last } in runs.iter() {
            let is_end = |place: &u64| self.packed.is_between_writes((place - self.after) as usize);
            let ends = Vec::from_iter((after..=last).filter(is_end));
            writes.extend(ends.windows(2).map(|ends| Run { after: ends[0], last: ends[1] }));
        }
        writes
    }

    fn updates(&self, run: Run) -> &[Update] {
        &self.updates[(run.after - self.after) as usize..(run.last - self.after) as usize]
    }
}

impl Book {
    /// The admitted writes of a batch that are still to be counted, though the book has some of their
    /// stamps. It lacks the stamps `fresh`, whose writes are counted in any case.
    pub fn uncounted_twins(
        &self,
        (id, updates): (BatchId, &Updates),
        fresh: &Runs,
        pending: &PendingLog,
        disk: &mut dyn Storage,
    ) -> Runs {
        let Some(held) = pending.get(id).filter(|_| id.digest.is_some()) else {
            return Runs::default();
        };
        let (unfolded, own) = (self.unfolded(id.writer, &held.admitted), held.counted.with(fresh));
        if unfolded == own {
            return Runs::default();
        }
        let body = Body::new(id, updates.clone());
        let (mut twins, own) = (body.writes(&unfolded), body.writes(&own));
        twins.retain(|write| own.binary_search(write).is_err());
        let others = pending.overlapping(id).filter(|it| !it.1.counted.is_empty() && !it.1.is_note);
        for (other, held) in others {
            if other.digest.is_none() {
                // It is from before storage version 7, and does not say where its writes end.
                twins.retain(|&write| !held.counted.overlaps(write));
            } else if let Some((_, theirs)) = PendingLog::load_updates(other, disk) {
                let theirs = Body::new(other, theirs);
                let counted = theirs.writes(&held.counted);
                twins.retain(|&write| {
                    counted.binary_search(&write).is_err()
                        || theirs.updates(write) != body.updates(write)
                });
            }
        }
        twins.into_iter().collect()
    }
}

impl PendingLog {
    /// An edge's own batch has none. That is known only of one that is held.
    fn may_have_twins(&self, id: BatchId) -> bool {
        id.digest.is_some() || self.get(id).is_none_or(|held| held.is_note)
    }

    /// A batch, and all that must be folded with it: a twin under folded stamps would no longer count.
    pub fn with_twins(&self, id: BatchId) -> Vec<BatchId> {
        let (mut group, mut done) = (vec![id], 0);
        while let Some(&member) = group.get(done).filter(|&&it| self.may_have_twins(it)) {
            let counted = self.get(member).into_iter().flat_map(|held| held.counted.iter());
            for run in counted {
                let twins = self.overlapping(member).filter(|it| it.1.counted.overlaps(run));
                let new = Vec::from_iter(twins.map(|it| it.0).filter(|it| !group.contains(it)));
                group.extend(new);
            }
            done += 1;
        }
        group
    }
}

impl Ledgers {
    /// A batch as it is sent to `edge`. A mate is told at once what is admitted of it, so that it counts
    /// a twin even if this disk is lost a moment later.
    pub(in crate::edge::ledger) fn offer_to(&self, edge: EdgeId, batch: Batch) -> Offered {
        let held = self.pending.get(batch.id).filter(|_| self.tells_admissions(edge, batch.id));
        match held {
            Some(held) => Offered::Admitted((batch, held.admitted.clone())),
            None => Offered::Batch(batch),
        }
    }

    fn tells_admissions(&self, edge: EdgeId, id: BatchId) -> bool {
        id.digest.is_some() && self.books.get(&id.ledger).is_some_and(|it| it.mates.contains(&edge))
    }

    /// What to answer a mate that asks about a batch. The other batches may be many, and are
    /// named only in an answer that `is_evidence` for a fold.
    pub(in crate::edge::ledger) fn admissions(
        &self,
        asker: EdgeId,
        id: BatchId,
        is_evidence: bool,
    ) -> Admissions {
        if !self.mates_for(id).contains(&asker) || !self.pending.may_have_twins(id) {
            return Admissions::default();
        }
        let others = is_evidence.then(|| self.pending.overlapping(id)).into_iter().flatten();
        let others = others.filter(|it| it.0.digest.is_some() && it.1.admitted.overlaps(id.run()));
        Admissions {
            of_batch: self.pending.get(id).map(|held| held.admitted.clone()).unwrap_or_default(),
            of_others: others.map(|(id, held)| (id, held.admitted.clone())).collect(),
        }
    }

    /// Takes in a mate's answer about a batch, of which it has `folded` some. Says whether the two
    /// keepers now count the same writes under its stamps.
    pub(in crate::edge::ledger) fn merge_admissions(
        &mut self,
        (mate, id): (EdgeId, BatchId),
        (theirs, folded): (&Admissions, Run),
        tree: &mut Tree,
        io: &mut Io,
    ) -> bool {
        let others = theirs.of_others.iter().map(|(id, runs)| (*id, runs));
        let mut has_theirs = true;
        for (id, runs) in others.chain([(id, &theirs.of_batch)]) {
            has_theirs &= self.admit(mate, id, runs, tree, io);
        }
        let held = self.pending.get(id).filter(|_| self.tells_admissions(mate, id));
        let ours = held.map(|held| self.books[&id.ledger].unfolded(id.writer, &held.admitted));
        has_theirs
            && ours.is_none_or(|it| it.without(theirs.of_batch.iter()).without([folded]).is_empty())
    }

    /// Admits what a mate has of a batch. Says whether it has, or has no need to: it may lack the body.
    pub(in crate::edge::ledger) fn admit(
        &mut self,
        mate: EdgeId,
        id: BatchId,
        runs: &Runs,
        tree: &mut Tree,
        io: &mut Io,
    ) -> bool {
        !self.tells_admissions(mate, id) || self.admit_copied(id, runs, tree, io)
    }

    /// Admits every batch of `ledger` that another edge has brought. A lost disk may have admitted and
    /// shown any of them, with only stand-ins for its other copies.
    ///
    /// The keeper must have covered its mates, and given them no evidence since. All three then count the same.
    pub(in crate::edge::ledger) fn readmit(
        &mut self,
        ledger: LedgerId,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let is_brought = |id: &BatchId| id.digest.is_some() && !self.pending.is_lone(*id);
        for id in Vec::from_iter(self.pending.of_ledger(ledger).filter(is_brought)) {
            self.admit_copied(id, &id.run().into(), tree, io);
        }
    }

    fn admit_copied(&mut self, id: BatchId, runs: &Runs, tree: &mut Tree, io: &mut Io) -> bool {
        let Some(book) = self.books.get_mut(&id.ledger) else { return true };
        let runs = book.unfolded(id.writer, &runs.iter().map(|it| it.within(id.run())).collect());
        let Some(held) = self.pending.get_mut(id) else { return runs.is_empty() };
        let admitted = held.admitted.with(&runs);
        if admitted == held.admitted {
            return true;
        }
        // The mates' answers were about less.
        for mate in std::mem::take(&mut held.counted_by) {
            self.retry_queues.entry(mate).or_default().plan(id, RetryKind::Ask, io.now);
        }
        self.pending.set_admitted(id, admitted, io.disk);
        // Another edge has the batch, so its twins are counted as safe.
        self.note_copy(id, tree, io.disk);
        let book = self.books.get_mut(&id.ledger).expect("it was just used");
        if let Some((batch, updates)) = PendingLog::load_updates(id, io.disk)
            && book.count(&batch, &updates, &mut self.pending, tree, io.disk)
        {
            io.note("twins_counted");
            if !batch.edits.is_empty() {
                self.late_twins.push((batch, updates, runs));
            }
            self.expose_kept(io);
            // One hash cannot tell each clone which of its writes count.
            self.note_skipped(id, id.last, tree, io);
        }
        true
    }
}
