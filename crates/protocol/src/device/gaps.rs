//! The writes that edges have declined, and how far those behind them have come.
//!
//! A stream's `safe` and `folded` are prefixes, so they stop at a declined write. The device sends the
//! later writes all the same, and notes here what became of them. All runs are of write ids.
//!
//! Invariant: nothing is erased or stamped anew because of a gap. So if this record is lost, the writes
//! are only sent again, but for discarded ones, which go with the copy of the outbox too. Cost: none without a gap; otherwise a few bytes for each, rewritten when one changes.

use serde::{Deserialize, Serialize};

use super::{salvage::Strays, stream::Stream};
use crate::{OpenError, Receipt, Run, Storage, ranges::Runs, storage::Space, stored};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Gaps {
    /// Declined for now. They are offered again.
    waiting: Runs,
    /// Declined for good, or discarded. They are never sent again, and are remembered for ever.
    refused: Runs,
    /// Beyond a stream's safe prefix: what need not be sent again. It includes `released`.
    safe: Runs,
    /// Beyond a stream's folded prefix: what is folded or discarded, so that the device need not keep it.
    released: Runs,
    #[serde(skip)]
    has_changed: bool,
}

impl Gaps {
    /// Reads them for an outbox that has `saved` updates. A salvaged one may have fewer than it had.
    pub fn load(disk: &mut dyn Storage, saved: u64) -> Result<Self, OpenError> {
        let stored = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        let mut gaps: Self = stored.or(Err(OpenError::Damaged("outbox")))?.unwrap_or_default();
        let unsaved = Run { after: saved, last: u64::MAX };
        for runs in [&mut gaps.waiting, &mut gaps.refused, &mut gaps.safe, &mut gaps.released] {
            gaps.has_changed |= runs.remove(unsaved);
        }
        Ok(gaps)
    }

    pub fn save(&mut self, disk: &mut dyn Storage) {
        match std::mem::take(&mut self.has_changed) {
            true if self.is_empty() => disk.delete(&key()),
            true => disk.put(&key(), &stored::encode(self)),
            false => {}
        }
    }

    /// The discarded writes that are still in their pages, as an entry for the copy of the outbox.
    pub fn discards_entry(&self) -> (Vec<u8>, Vec<u8>) {
        (discards_key(), stored::encode(&self.refused.within(&self.released)).into())
    }

    /// Gives up again what such an entry among the `strays` names, of the first `saved` updates.
    pub fn salvage_discards(&mut self, strays: &Strays, saved: u64) {
        let entries = strays.get(&discards_key()).into_iter().flatten();
        for runs in entries.filter_map(|it| stored::decode::<Runs>(it).ok()) {
            let runs = runs.without([Run { after: saved, last: u64::MAX }]);
            runs.iter().for_each(|ids| self.discard(ids));
        }
    }

    fn is_empty(&self) -> bool {
        [&self.waiting, &self.refused, &self.safe, &self.released].iter().all(|it| it.is_empty())
    }

    pub fn waiting(&self) -> &Runs {
        &self.waiting
    }

    pub fn refused(&self) -> &Runs {
        &self.refused
    }

    /// The writes of `stream` that the device still has to keep.
    pub fn unfolded(&self, stream: &Stream) -> Runs {
        Runs::from(stream.ids(stream.folded, stream.head.seq)).without(self.released.iter())
    }

    /// Those of them that are not safe, whether declined or not.
    pub fn undelivered(&self, stream: &Stream) -> Runs {
        Runs::from(stream.ids(stream.safe, stream.head.seq)).without(self.safe.iter())
    }

    /// Those of them that are safe.
    pub fn safe_and_unfolded(&self, stream: &Stream) -> Runs {
        self.unfolded(stream).without(self.undelivered(stream).iter())
    }

    /// Those of them that are refused.
    pub fn kept_refused(&self, stream: &Stream) -> Runs {
        self.undelivered(stream).within(&self.refused)
    }

    /// Those of them that are neither safe nor declined.
    pub fn pending(&self, stream: &Stream) -> Runs {
        self.undelivered(stream).without(self.waiting.iter()).without(self.refused.iter())
    }

    /// Takes in the receipt for the writes `sent` of `stream`, once its prefixes have. Says whether
    /// it made them safe behind a gap.
    pub fn note_receipt(
        &mut self,
        disk: &mut dyn Storage,
        stream: &Stream,
        sent: Run,
        receipt: Receipt,
    ) -> Result<bool, OpenError> {
        if self.is_empty() {
            return Ok(false);
        }
        // A write is called safe only with all before it that no edge has declined.
        let is_in_turn = !self.pending(stream).overlaps(Run { after: 0, last: sent.after });
        let is_news = receipt.safe && is_in_turn && self.undelivered(stream).overlaps(sent);
        if is_news {
            self.note_safe(sent);
        }
        let folded = receipt.standing.unwrap_or_default().folded;
        let folded = stream.ids(folded.after, folded.last);
        // An edge may have taken a write before another declined it. A sealed ledger's marks do not
        // show that, since they also pass what is in doubt.
        let declined = self.undelivered(stream).within(&self.waiting);
        let declined = declined.without(stream.is_sealed.then_some(folded));
        for run in self.safe_and_unfolded(stream).iter().chain(declined.iter()) {
            if folded.after <= run.after && run.after < folded.last {
                let end = stream.last_write_end(disk, stream.places(run.within(folded)))?;
                let whole = Run { after: run.after, last: stream.offset + end };
                self.note_safe(whole);
                self.has_changed |= self.released.insert(whole);
            }
        }
        Ok(is_news)
    }

    fn note_safe(&mut self, ids: Run) {
        self.has_changed |= self.safe.insert(ids) | self.waiting.remove(ids);
    }

    /// An edge has taken the writes `ids`, so they no longer wait.
    pub fn note_taken(&mut self, ids: Run) {
        self.has_changed |= self.waiting.remove(ids);
    }

    /// An edge has declined `ids` of `stream`. Says whether that is news.
    pub fn note_declined(&mut self, stream: &Stream, ids: &Runs, is_final: bool) -> bool {
        // What is safe is sent again if a keeper lacks it. Other edges have it, and will bring it there.
        let open = self.undelivered(stream).without(self.refused.iter());
        let ids = ids.within(&open);
        let is_news = !ids.without(self.waiting.iter().filter(|_| !is_final)).is_empty();
        if is_final {
            (self.waiting, self.refused) =
                (self.waiting.without(ids.iter()), self.refused.with(&ids));
        } else {
            self.waiting = self.waiting.with(&ids);
        }
        self.has_changed |= is_news;
        is_news
    }

    /// Gives up the declined writes `ids`.
    pub fn discard(&mut self, ids: Run) {
        self.waiting.remove(ids);
        for runs in [&mut self.refused, &mut self.safe, &mut self.released] {
            self.has_changed |= runs.insert(ids);
        }
    }

    /// Moves the prefixes of `stream` over the gaps that have closed.
    pub fn close_up(&mut self, disk: &mut dyn Storage, stream: &mut Stream) {
        let end = |runs: &Runs, stream: &Stream, place| {
            runs.end_from(stream.offset + place).min(stream.offset + stream.head.seq)
                - stream.offset
        };
        stream.safe = end(&self.safe, stream, stream.safe);
        stream.fold(disk, end(&self.released, stream, stream.folded));
        let (safe, folded) = (stream.ids(0, stream.safe), stream.ids(0, stream.folded));
        self.has_changed |= self.waiting.remove(safe) | self.safe.remove(safe);
        self.has_changed |= self.released.remove(folded);
    }

    /// The ledger of `stream` has lost its disks, so what is only safe must be sent again.
    pub fn note_loss(&mut self, stream: &Stream) {
        self.safe = self.safe.without([stream.ids(0, stream.head.seq)]).with(&self.released);
        self.has_changed |= !self.is_empty();
    }

    /// Forgets what waited, but is in none of the `streams` any more because of damage.
    pub fn keep_within(&mut self, streams: &[Stream]) {
        let kept = Runs::from_iter(streams.iter().map(|it| it.ids(it.folded, it.head.seq)));
        for lost in self.waiting.without(kept.iter()).iter() {
            self.note_taken(lost);
        }
    }
}

fn discards_key() -> Vec<u8> {
    Space::Device.key(&[b"discarded writes"])
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"gaps"])
}
