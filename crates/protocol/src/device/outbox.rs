//! All of a device's streams: the open one, and older ones until they are folded.
//!
//! Invariant: only a receipt moves `safe` or `folded`, and any receipt may come twice or late.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    DeviceError, Stage, Strays, WriteId,
    gaps::Gaps,
    stream::Stream,
    withdrawals::{Withdrawal, Withdrawals},
    writes::Writes,
};
use crate::{LedgerId, OpenError, Receipt, Run, Storage, Upload, ranges::Runs};

/// The record is rewritten with every write, so beyond this many runs a stream's are joined.
const DOUBT_RUNS_MAX: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Outbox {
    /// Oldest first.
    streams: Vec<Stream>,
    pub saved: u64,
    pub writers: u64,
    pub forks: u64,
    /// The runs of writes in doubt, in order: above one count of `saved`, up to another. An empty
    /// one follows them, until the application has discarded them.
    doubts: Vec<(u64, u64)>,
    /// They can be many, so they are stored apart from the record, which each write rewrites.
    #[serde(skip)]
    gaps: Gaps,
    #[serde(skip)]
    withdrawals: Withdrawals,
    /// The folder is of a kind that can go back unnoticed.
    #[serde(skip)]
    pub is_wary: bool,
}

impl Outbox {
    pub fn load_gaps(&mut self, disk: &mut dyn Storage) -> Result<(), OpenError> {
        self.withdrawals = Withdrawals::load(disk)?;
        Gaps::load(disk, self.saved).map(|gaps| self.gaps = gaps)
    }

    fn fresh_nonce(&self, entropy: u128) -> u64 {
        xxh3_64_with_seed(&entropy.to_le_bytes(), self.writers)
    }

    /// That of a writer which no copy of this folder shares: the open stream's, or else the next one's.
    pub fn own_nonce(&self, entropy: u128) -> u64 {
        let open = self.streams.last().filter(|it| it.open);
        open.map_or_else(|| self.fresh_nonce(entropy), |it| it.nonce)
    }

    /// Appends to the open stream. If there is none, takes a fresh writer at `home`.
    pub fn append(
        &mut self,
        disk: &mut dyn Storage,
        home: LedgerId,
        entropy: u128,
        writes: &Writes,
    ) -> Result<(), OpenError> {
        if self.open_stream(home).is_none() {
            self.streams.push(Stream::new(home, self.fresh_nonce(entropy), self.saved));
            self.writers += 1;
        }
        self.streams.last_mut().expect("a stream is open").append(disk, writes)?;
        self.saved += writes.updates.len() as u64;
        Ok(())
    }

    /// Counts updates that it will never have, and has them in doubt.
    pub fn append_lost(&mut self, count: u64) {
        self.close();
        let after = self.saved;
        self.saved += count;
        self.add_doubts(after, vec![(after, self.saved)]);
    }

    /// Makes the next write take a fresh writer.
    pub fn close(&mut self) {
        self.streams.iter_mut().for_each(|stream| stream.open = false);
    }

    /// Ends the streams of `sealed` ledgers: all that they hold is handed over afresh, to be
    /// counted or found in doubt. Says whether any of that is news.
    ///
    /// They stay `open`, since a mark beyond the end still shows a clone.
    pub fn seal(&mut self, sealed: &[LedgerId]) -> bool {
        let mut is_news = false;
        for stream in
            self.streams.iter_mut().filter(|it| !it.is_sealed && sealed.contains(&it.ledger))
        {
            stream.note_loss();
            self.gaps.note_loss(stream);
            (stream.is_sealed, is_news) = (true, true);
        }
        is_news
    }

    /// Every ledger has gone back to a backup, perhaps to before it was sealed.
    pub fn note_restoration(&mut self) {
        let has_open_doubts = self.has_open_doubts();
        for stream in &mut self.streams {
            stream.note_loss();
            self.gaps.note_loss(stream);
            let (folded, end) = (stream.offset + stream.folded, stream.offset + stream.head.seq);
            for (after, last) in self.doubts.iter_mut().filter(|it| folded < it.1 && it.1 <= end) {
                *last = folded.max(*after);
            }
            stream.open &= !stream.is_sealed;
            stream.is_sealed = false;
        }
        self.doubts.retain(|(after, last)| after < last);
        if has_open_doubts && !self.doubts.is_empty() {
            self.doubts.push((self.saved, self.saved));
        }
    }

    /// Takes in the receipt for the updates of stream `nonce` above `base`, up to `end`, and the
    /// runs of them that are `in_doubt`.
    pub fn note(
        &mut self,
        disk: &mut dyn Storage,
        nonce: u64,
        (base, end): (u64, u64),
        receipt: Receipt,
        in_doubt: impl Iterator<Item = (u64, u64)>,
    ) -> Result<(), OpenError> {
        let Some(stream) = self.streams.iter_mut().find(|stream| stream.nonce == nonce) else {
            return Ok(());
        };
        let (safe_before, folded_before) = (stream.safe, stream.folded);
        self.forks += u64::from(stream.find_fork(disk, receipt, end, self.is_wary)?);
        if let Some(folded) =
            receipt.standing.map(|it| it.folded).filter(|it| it.after <= stream.folded)
        {
            // Which updates are in doubt, a reply says only of those that were sent.
            let judged = if base <= stream.safe { end.max(stream.safe) } else { stream.safe };
            let mut last = folded.last.min(if stream.is_sealed { judged } else { u64::MAX });
            // The ledger has the stamps of refused writes too, which the application is yet to read.
            if let Some(refused) = self.gaps.kept_refused(stream).iter().next() {
                last = last.min(stream.places(refused).after);
            }
            stream.fold_writes(disk, last)?;
        }
        // A write is called safe only with all that came before it.
        if receipt.safe && base <= stream.safe {
            stream.safe = end.clamp(stream.safe, stream.head.seq);
        }
        let (offset, safe) = (stream.offset, stream.safe);
        let place = |seq: u64| seq.clamp(safe_before, safe);
        let in_doubt = Vec::from_iter(in_doubt);
        let mut runs = Vec::from_iter(in_doubt.iter().map(|run| (place(run.0), place(run.1))));
        // What lies behind a gap is judged as the prefix is, but no hash has verified it.
        let mut unverified = self.gaps.safe_and_unfolded(stream).without([stream.ids(0, safe)]);
        let undelivered = self.gaps.undelivered(stream);
        if self.gaps.note_receipt(disk, stream, stream.ids(base, end), receipt)? {
            unverified.insert(stream.ids(base, end));
            let skipped = receipt.standing.map(|it| (0, it.skipped));
            let doubts = in_doubt.into_iter().chain(skipped);
            runs.extend(doubts.map(|(after, last)| (after.max(base), last.min(end))));
        }
        // A waiting write is taken for delivered once its stamp is folded, though that may be a clone's.
        let unverified =
            unverified.with(&undelivered.without(self.gaps.undelivered(stream).iter()));
        let unverified = unverified.iter().filter(|_| stream.forked).map(|it| stream.places(it));
        runs.extend(unverified.map(|run| (run.after, run.last)));
        // These two may take back a "safe" from an edge that could not ask a keeper.
        if let Some(standing) = receipt.standing {
            // A sealed ledger also skips what its summary has, and judges the rest as it is sent.
            let summarized = standing.summarized.map_or(0, |mark| mark.seq);
            let judged = if stream.is_sealed { safe } else { stream.head.seq };
            runs.push((folded_before.max(summarized), standing.skipped.min(judged)));
            let applied = standing.applied.run();
            if !stream.forked && applied.after <= stream.verified.max(stream.folded) {
                stream.verified = stream.verified.max(applied.last.min(safe));
            }
        }
        runs.extend(stream.forked.then_some((stream.verified, safe)));
        self.gaps.close_up(disk, stream);
        let runs = runs.into_iter().filter(|(after, last)| after < last);
        let runs = runs.map(|(after, last)| (offset + after, offset + last));
        // Each receipt repeats them, and only news may make a later sync unsafe.
        let runs = Vec::from_iter(runs.filter(|&(a, b)| self.in_doubt_within(a, b) < b - a));
        if !runs.is_empty() {
            self.add_doubts(offset, runs);
        }
        Ok(())
    }

    /// Notes which of the writes `sent` of stream `nonce` an edge has declined, for now or for good.
    /// Returns the withdrawals that begin with that.
    pub fn note_verdict(
        &mut self,
        disk: &mut dyn Storage,
        (nonce, sent): (u64, Run),
        waiting: &Runs,
        refused: &Runs,
    ) -> Result<&[Withdrawal], OpenError> {
        let Some(stream) = self.streams.iter_mut().find(|stream| stream.nonce == nonce) else {
            return Ok(&[]);
        };
        let news =
            refused.within(&self.gaps.undelivered(stream)).without(self.gaps.refused().iter());
        let allowed = Runs::from(sent).without(waiting.with(refused).iter());
        allowed.iter().for_each(|ids| self.gaps.note_taken(ids));
        self.gaps.note_declined(stream, waiting, false);
        // A stream keeps all that follows a refused write until that is discarded, so it must not grow.
        stream.open &= !self.gaps.note_declined(stream, refused, true);
        self.withdrawals.begin(disk, stream, &news)
    }

    pub fn withdrawals(&self) -> impl Iterator<Item = Withdrawal> {
        self.withdrawals.iter()
    }

    pub fn note_withdrawal(&mut self, disk: &mut dyn Storage, upload: &Upload, receipt: Receipt) {
        self.withdrawals.note(disk, upload, receipt);
    }

    /// `receipt` without the doubt that the device's own withdrawal has cast on the copies of `stream`.
    pub fn without_own_note(&self, stream: &Stream, mut receipt: Receipt) -> Receipt {
        let is_own = |place| {
            let id = stream.offset.saturating_add(place);
            !stream.is_sealed && place <= stream.head.seq && self.gaps.refused().contains(id)
        };
        receipt.standing.iter_mut().filter(|it| is_own(it.skipped)).for_each(|it| it.skipped = 0);
        receipt
    }

    /// The writes that the application is told are waiting: also refused ones, until they are withdrawn.
    pub fn waiting(&self) -> Runs {
        let refused = Runs::from_iter(
            self.streams
                .iter()
                .flat_map(|stream| Vec::from_iter(self.gaps.kept_refused(stream).iter())),
        );
        self.gaps.waiting().with(&self.withdrawals.ids().within(&refused))
    }

    /// Lets go of the declined write that ends at `write`, unless it has already.
    pub fn discard(&mut self, disk: &mut dyn Storage, write: WriteId) -> Result<(), DeviceError> {
        let is_kept = |stream: &&mut Stream| self.gaps.undelivered(stream).contains(write.0);
        let Some(stream) = self.streams.iter_mut().find(is_kept) else { return Ok(()) };
        let (after, last) = (stream.safe, write.0 - stream.offset);
        if stream.last_write_end(disk, Run { after, last })? != last {
            return Err(DeviceError::NotDeclined);
        }
        let start = stream.last_write_end(disk, Run { after, last: last - 1 })?;
        self.gaps.discard(stream.ids(start, last));
        self.gaps.close_up(disk, stream);
        stream.open = false;
        Ok(())
    }

    /// Lets go again of the writes that the `strays` call discarded, since their record may be lost.
    pub fn salvage_discards(&mut self, disk: &mut dyn Storage, strays: &Strays) {
        self.gaps.salvage_discards(strays, self.saved);
        self.streams.iter_mut().for_each(|stream| self.gaps.close_up(disk, stream));
    }

    /// Adds `runs` of the stream that begins at `offset`.
    fn add_doubts(&mut self, offset: u64, mut runs: Vec<(u64, u64)>) {
        runs.extend(self.doubts.drain(..).filter(|(after, last)| after < last));
        runs.sort_unstable();
        for (after, last) in runs {
            let is_full = self.doubts.len() >= DOUBT_RUNS_MAX;
            match self.doubts.last_mut() {
                Some(run) if after <= run.1 || is_full && offset <= run.0 => {
                    run.1 = last.max(run.1)
                }
                _ => self.doubts.push((after, last)),
            }
        }
        self.doubts.push((self.saved, self.saved));
    }

    /// Takes in the writes that were made after this copy of the record, as far as their pages are
    /// left. Those of a later writer are lost: nothing says which ledger is theirs.
    pub fn catch_up(&mut self, disk: &mut dyn Storage, strays: &Strays) {
        if let Some(stream) = self.streams.last_mut().filter(|it| it.open) {
            stream.catch_up(disk, strays);
            self.saved = self.saved.max(stream.offset + stream.head.seq);
        }
    }

    /// Ends each stream before its first write that cannot be read. Says whether that has cost any
    /// update that was not safe. Those are in doubt, since an edge may have them, and
    /// though those on later pages are still [sent](Stream::resume).
    pub fn cut_at_damage(&mut self, disk: &mut dyn Storage, strays: &Strays) -> bool {
        let mut lost = Vec::new();
        self.streams.retain_mut(|stream| {
            let (safe, end) = (stream.safe, stream.head.seq);
            let has_pages = stream.cut_at_damage(disk, strays);
            let kept = if has_pages { safe.max(stream.head.seq) } else { safe };
            lost.extend((kept < end).then_some((stream.offset + kept, stream.offset + end)));
            has_pages || stream.resume(disk)
        });
        self.gaps.keep_within(&self.streams);
        lost.iter().for_each(|&run| self.add_doubts(run.0, vec![run]));
        !lost.is_empty()
    }

    /// Forgets the streams that are folded, and will take no more writes. Saves the gaps.
    pub fn sweep(&mut self, disk: &mut dyn Storage) {
        let kept = self.streams.last().filter(|it| it.open).map(|it| it.nonce);
        self.streams.retain_mut(|stream| {
            let is_kept = Some(stream.nonce) == kept || !stream.is_folded() || stream.resume(disk);
            if !is_kept {
                stream.erase(disk);
            }
            is_kept
        });
        self.gaps.save(disk);
    }

    pub fn streams(&self) -> &[Stream] {
        &self.streams
    }

    pub fn stream(&self, nonce: u64) -> Option<&Stream> {
        self.streams.iter().find(|stream| stream.nonce == nonce)
    }

    /// The stream that takes the next write for `home`, unless that needs a fresh writer.
    pub fn open_stream(&self, home: LedgerId) -> Option<&Stream> {
        // A stream is last again once a later one is swept. Its writes must stay consecutive.
        let has_last_write = |stream: &Stream| stream.offset + stream.head.seq == self.saved;
        let last = self.streams.last().filter(|it| it.open && !it.is_sealed);
        last.filter(|it| it.ledger == home && has_last_write(it))
    }

    /// How many updates are safe, up to the first that is only saved.
    pub fn safe(&self) -> u64 {
        self.count(Gaps::undelivered)
    }

    /// How many updates are folded, up to the first that is still to be.
    pub fn folded(&self) -> u64 {
        self.count(Gaps::unfolded)
    }

    /// How many updates come before the first that is `left` of any stream, without those that are in
    /// doubt or refused. A later stream may be ahead, but counting it would vouch for an earlier write.
    fn count(&self, left: impl Fn(&Gaps, &Stream) -> Runs) -> u64 {
        let doubts = self.doubts.iter().map(|&(after, last)| Run { after, last });
        let uncounted = Runs::from_iter(doubts.chain(self.gaps.refused().iter()));
        let first = |stream| left(&self.gaps, stream).without(uncounted.iter()).iter().next();
        let last = self.streams.iter().find_map(first).map_or(self.saved, |run| run.after);
        Runs::from(Run { after: 0, last }).without(uncounted.iter()).len()
    }

    /// How many updates are refused, and not yet discarded.
    pub fn refused(&self) -> u64 {
        let withdrawing = self.withdrawals.ids();
        let refused = |stream| self.gaps.kept_refused(stream).without(withdrawing.iter()).len();
        self.streams.iter().map(refused).sum()
    }

    pub fn gaps(&self) -> &Gaps {
        &self.gaps
    }

    /// Whether some write that `stream` still holds has been declined, or has overtaken another.
    pub fn has_gaps(&self, stream: &Stream) -> bool {
        self.gaps.pending(stream).len() < stream.head.seq - stream.safe
    }

    /// Whether any of the writes `ids` is still to be folded.
    pub fn holds_any(&self, ids: Run) -> bool {
        self.streams.iter().any(|it| !it.ids(it.folded, it.head.seq).within(ids).is_empty())
    }

    pub fn in_doubt(&self) -> u64 {
        self.in_doubt_within(0, u64::MAX)
    }

    pub fn is_in_doubt(&self, WriteId(count): WriteId) -> bool {
        self.doubts.iter().any(|&(after, last)| after < count && count <= last)
    }

    fn in_doubt_within(&self, after: u64, last: u64) -> u64 {
        let overlaps =
            self.doubts.iter().map(|run| run.1.min(last).saturating_sub(run.0.max(after)));
        overlaps.fold(0, u64::saturating_add)
    }

    /// Whether some writes are in doubt, and not yet discarded.
    pub fn has_open_doubts(&self) -> bool {
        self.doubts.last().is_some_and(|(after, last)| after == last)
    }

    /// A write that stands for those. It is never one that waits, and is refused only if all are.
    pub fn open_doubt(&self) -> Option<WriteId> {
        let doubts = self.doubts.iter().map(|&(after, last)| Run { after, last });
        let doubts = Runs::from_iter(doubts).without(self.waiting().iter());
        let last = |runs: &Runs| runs.iter().last().map(|run| WriteId(run.last));
        let write = last(&doubts.without(self.gaps.refused().iter())).or(last(&doubts));
        write.filter(|_| self.has_open_doubts())
    }

    /// The writes that are in doubt now stay so, but keep no sync from being safe.
    pub fn discard_doubts(&mut self) {
        self.doubts.pop_if(|(after, last)| after == last);
    }

    /// The stream that has `write`, unless that has been swept.
    pub fn stream_of(&self, WriteId(count): WriteId) -> Option<&Stream> {
        self.streams.iter().find(|it| it.offset < count && count - it.offset <= it.head.seq)
    }

    pub fn stage(&self, write @ WriteId(count): WriteId) -> Stage {
        match self.stream_of(write) {
            _ if count > self.saved => Stage::Saved,
            _ if self.gaps.refused().contains(count) => match self.waiting().contains(count) {
                true => Stage::Saved,
                false => Stage::Refused,
            },
            _ if self.is_in_doubt(write) => Stage::InDoubt,
            Some(stream) if self.gaps.undelivered(stream).contains(count) => Stage::Saved,
            Some(stream) if self.gaps.unfolded(stream).contains(count) => Stage::Safe,
            _ => Stage::Folded,
        }
    }

    /// Whether `write` and every write before it is safe, whichever its writer, in doubt or declined. A
    /// sealed ledger lists what is in doubt, so there all the keepers must have recorded it.
    pub fn is_settled_through(&self, WriteId(count): WriteId) -> bool {
        self.streams.iter().all(|it| {
            let is_recorded = !it.is_sealed
                || self.in_doubt_within(it.offset + it.folded, it.offset + it.safe) == 0;
            let left = if is_recorded { self.gaps.pending(it) } else { self.gaps.unfolded(it) };
            !left.overlaps(Run { after: 0, last: count })
        })
    }

    /// Whether the counts are in the order that every method here keeps.
    pub fn is_sound(&self) -> bool {
        let end = self.streams.iter().try_fold(0, |end, stream| {
            let ordered = stream.folded <= stream.safe && stream.safe <= stream.head.seq;
            stream.offset.checked_add(stream.head.seq).filter(|_| ordered && end <= stream.offset)
        });
        end.is_some_and(|end| end <= self.saved)
    }
}

#[cfg(test)]
mod tests {
    use driftwood_flow::RelationId;
    use driftwood_lattice::Lane;

    use super::*;
    use crate::{Cell, Mark, MemoryStorage, Standing, Update};

    #[test]
    fn a_device_that_returns_to_its_first_home_takes_a_new_writer_there() {
        let (mut outbox, disk) = (Outbox::default(), &mut MemoryStorage::default());
        let cell = Cell { tally: RelationId(1), lane: Lane::Up, key: 1.into() };
        let updates = Writes::of_call(vec![Update { cell, amount: 1 }]).unwrap();
        for home in [0, 1] {
            outbox.append(disk, LedgerId(home), 7, &updates).unwrap();
        }
        outbox.streams[1].open = false;
        outbox.streams[1].fold(disk, 1);
        outbox.sweep(disk);
        outbox.append(disk, LedgerId(0), 7, &updates).unwrap();
        assert_eq!(
            [1, 2, 3].map(|it| outbox.stage(WriteId(it))),
            [Stage::Saved, Stage::Folded, Stage::Saved]
        );
    }

    /// An old summary's marks are not the book's, so only its own hash can show this.
    #[test]
    fn a_summary_with_other_updates_under_its_stamps_shows_a_device_that_it_is_a_clone() {
        let (mut outbox, disk) = (Outbox::default(), &mut MemoryStorage::default());
        let cell = Cell { tally: RelationId(1), lane: Lane::Up, key: 1.into() };
        let [own, twins] = [1, 2].map(|amount| Update { cell: cell.clone(), amount });
        let writes = Writes::of_call(vec![own]).unwrap();
        outbox.append(disk, LedgerId(0), 7, &writes).unwrap();
        let summarized = Some(Mark::default().after(&twins));
        let standing = Some(Standing { summarized, ..Standing::default() });
        let receipt = Receipt { safe: true, standing, ..Receipt::default() };
        outbox.note(disk, outbox.streams[0].nonce, (0, 1), receipt, std::iter::empty()).unwrap();
        assert_eq!((outbox.forks, outbox.stage(WriteId(1))), (1, Stage::InDoubt));
    }
}
