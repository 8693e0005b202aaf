//! The batches whose adds an edge [shows without a keeper](crate::edge::own_adds).
//!
//! Invariant: each stamp whose amount is in a bound of the overlay is recorded here, until the overlay is emptied.
//! Cost: an entry for each run of such stamps, and one for each writer that a keeper has yet to fold.

use std::collections::BTreeMap;

use crate::{
    LedgerId, OpenError, Run, Storage, WriterId,
    batch::BatchId,
    edge::{Io, ledger::Ledgers},
    ranges::Runs,
    storage::Space,
    stored,
};

type Writer = (LedgerId, WriterId);

/// Stands in a record's key for the start of a run, if the record only says how far totals must wait.
const NO_STAMPS: u64 = u64::MAX;

#[derive(Default)]
pub(in crate::edge::ledger) struct Overlaid {
    /// For each writer with an overlaid batch that may not be folded yet, the end of its last.
    unfolded: BTreeMap<Writer, u64>,
    /// The end of each run of stamps, by its start. No two of a writer's touch.
    runs: BTreeMap<(Writer, u64), u64>,
}

fn save(writer: Writer, Run { after, last }: Run, disk: &mut dyn Storage) {
    let key = Space::Overlaid.key(&[&writer.0.0.to_be_bytes(), &writer.1.0, &after.to_be_bytes()]);
    disk.put(&key, &stored::encode(&(writer, last)));
}

impl Overlaid {
    pub fn open(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let mut overlaid = Self::default();
        stored::load_each(&Space::Overlaid.key(&[]), "overlay", disk, |key, record| {
            let (writer, last) = stored::decode::<(Writer, u64)>(record).ok()?;
            overlaid.await_fold(writer, last);
            // Up to storage version 11 a writer's plain writes had one record, with no start. Any of them may be in it.
            let has_start = key.len() > Space::Overlaid.key(&[&[0; 2], &writer.1.0]).len();
            let after = if has_start { u64::from_be_bytes(*key.last_chunk()?) } else { 0 };
            if after < last {
                overlaid.insert(writer, Run { after, last });
            }
            Some(())
        })?;
        Ok(overlaid)
    }

    fn await_fold(&mut self, writer: Writer, last: u64) -> u64 {
        *self.unfolded.entry(writer).and_modify(|it| *it = last.max(*it)).or_insert(last)
    }

    /// The runs of `writer` that overlap or touch `run`.
    fn near(&self, writer: Writer, run: Run) -> Vec<Run> {
        let earlier = self.runs.range((writer, 0)..=(writer, run.last)).rev();
        let runs = earlier.map(|(&(_, after), &last)| Run { after, last });
        runs.take_while(|it| run.after <= it.last).collect()
    }

    /// Returns the run that now has `run` in it.
    fn insert(&mut self, writer: Writer, mut run: Run) -> Run {
        for other in self.near(writer, run) {
            self.runs.remove(&(writer, other.after));
            run = Run { after: run.after.min(other.after), last: run.last.max(other.last) };
        }
        self.runs.insert((writer, run.after), run.last);
        run
    }
}

impl Ledgers {
    /// Notes that the overlay rests on a batch. No total leaves before that batch may.
    pub fn note_overlaid(&mut self, id: BatchId, io: &mut Io) {
        let writer = (id.ledger, id.writer);
        let last = self.overlaid.await_fold(writer, id.last);
        save(writer, Run { after: NO_STAMPS, last }, io.disk);
        self.expose(id, io.now, io);
    }

    /// The same, if the amounts under these `stamps` of the batch have been added to its bounds.
    pub fn note_adds_overlaid(&mut self, id: BatchId, stamps: &Runs, io: &mut Io) {
        let writer = (id.ledger, id.writer);
        self.overlaid.await_fold(writer, id.last);
        stamps.iter().for_each(|run| save(writer, self.overlaid.insert(writer, run), io.disk));
        self.expose(id, io.now, io);
    }

    pub(in crate::edge::ledger) fn is_overlaid(&self, id: BatchId) -> bool {
        self.overlaid.unfolded.contains_key(&(id.ledger, id.writer))
    }

    /// Runs that have every stamp of a batch whose amount the overlay has, folded or not.
    pub fn overlaid_stamps(&self, id: BatchId) -> Runs {
        self.overlaid.near((id.ledger, id.writer), id.run()).into()
    }

    /// Whether this edge still holds an overlaid batch, or the layout lacks the ledger of one.
    pub fn awaits_overlaid(&mut self) -> bool {
        while let Some((&(ledger, writer), &last)) = self.overlaid.unfolded.first_key_value() {
            let first = self.pending.of_writer(ledger, writer).next();
            if !self.exists(ledger) || first.is_some_and(|(id, _)| id.after < last) {
                return true;
            }
            self.overlaid.unfolded.pop_first();
        }
        false
    }

    /// The highest ledger of an overlaid batch, if the layout does not have it yet.
    pub fn future_overlaid(&self) -> Option<LedgerId> {
        let highest = self.overlaid.unfolded.keys().next_back();
        highest.map(|it| it.0).filter(|&ledger| !self.exists(ledger))
    }

    /// The overlay has been emptied.
    pub fn forget_overlaid(&mut self, disk: &mut dyn Storage) {
        self.overlaid = Overlaid::default();
        disk.delete_prefix(&Space::Overlaid.key(&[]));
    }
}
