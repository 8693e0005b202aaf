//! All of a device's streams: the open one, and older ones until they are folded.
//!
//! Invariant: only a receipt moves `safe` or `folded`, and any receipt may come twice or late.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Stage, Strays, WriteId, stream::Stream, writes::Writes};
use crate::{LedgerId, OpenError, Receipt, Storage};

/// The record is rewritten with every write, so beyond this many runs a stream's are joined.
const DOUBT_RUNS_MAX: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Outbox {
    /// Oldest first.
    streams: Vec<Stream>,
    pub saved: u64,
    pub writers: u64,
    pub forks: u64,
    /// The runs of writes in doubt, in order: above one count of `saved`, up to another. The last
    /// may be empty. It ends where `saved` stood when the device last learned of any.
    doubts: Vec<(u64, u64)>,
}

impl Outbox {
    /// Appends to the open stream. If there is none, takes a fresh writer at `home`.
    pub fn append(
        &mut self,
        disk: &mut dyn Storage,
        home: LedgerId,
        entropy: u128,
        writes: &Writes,
    ) -> Result<(), OpenError> {
        if self.open_stream(home).is_none() {
            let nonce = xxh3_64_with_seed(&entropy.to_le_bytes(), self.writers);
            self.streams.push(Stream::new(home, nonce, self.saved));
            self.writers += 1;
        }
        self.streams.last_mut().expect("a stream is open").append(disk, writes)?;
        self.saved += writes.updates.len() as u64;
        Ok(())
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
            (stream.is_sealed, is_news) = (true, true);
        }
        is_news
    }

    /// Every ledger has gone back to a backup, perhaps to before it was sealed.
    pub fn note_restoration(&mut self) {
        for stream in &mut self.streams {
            stream.note_loss();
            let (folded, end) = (stream.offset + stream.folded, stream.offset + stream.head.seq);
            for (after, last) in self.doubts.iter_mut().filter(|it| folded < it.1 && it.1 <= end) {
                *last = folded.max(*after);
            }
            stream.open &= !stream.is_sealed;
            stream.is_sealed = false;
        }
        self.doubts.retain(|(after, last)| after < last);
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
        self.forks += u64::from(stream.find_fork(disk, receipt, end)?);
        if let Some(folded) =
            receipt.standing.map(|it| it.folded).filter(|it| it.after <= stream.folded)
        {
            // Which updates are in doubt, a reply says only of those that were sent.
            let judged = if base <= stream.safe { end.max(stream.safe) } else { stream.safe };
            stream.fold_writes(
                disk,
                folded.last.min(if stream.is_sealed { judged } else { u64::MAX }),
            )?;
        }
        // A write is called safe only with all that came before it.
        if receipt.safe && base <= stream.safe {
            stream.safe = end.clamp(stream.safe, stream.head.seq);
        }
        let (offset, safe) = (stream.offset, stream.safe);
        let place = |seq: u64| seq.clamp(safe_before, safe);
        let mut runs = Vec::from_iter(in_doubt.map(|(after, last)| (place(after), place(last))));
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
        let runs = runs.into_iter().filter(|(after, last)| after < last);
        let runs = runs.map(|(after, last)| (offset + after, offset + last));
        // Each receipt repeats them, and only news may make a later sync unsafe.
        let runs = Vec::from_iter(runs.filter(|&(a, b)| self.in_doubt_within(a, b) < b - a));
        if !runs.is_empty() {
            self.add_doubts(offset, runs);
        }
        Ok(())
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
        lost.iter().for_each(|&run| self.add_doubts(run.0, vec![run]));
        !lost.is_empty()
    }

    /// Forgets the streams that are folded, and will take no more writes.
    pub fn sweep(&mut self, disk: &mut dyn Storage) {
        let kept = self.streams.last().filter(|it| it.open).map(|it| it.nonce);
        self.streams.retain_mut(|stream| {
            let is_kept = Some(stream.nonce) == kept || !stream.is_folded() || stream.resume(disk);
            if !is_kept {
                stream.erase(disk);
            }
            is_kept
        });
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

    /// How many updates have come as far as `reached` says of each stream, up to the first that has
    /// not. A later stream may be ahead, but counting it would vouch for an earlier write.
    pub fn count(&self, reached: impl Fn(&Stream) -> u64) -> u64 {
        let mut rests =
            self.streams.iter().map(|it| (it.offset + reached(it), it.offset + it.head.seq));
        let first = rests.find(|&(after, last)| self.in_doubt_within(after, last) < last - after);
        let end = first.map_or(self.saved, |(after, _)| after);
        end.saturating_sub(self.in_doubt_within(0, end))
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

    /// Whether some writes are in doubt, and `write` was made before the device learned of that.
    pub fn precedes_doubt(&self, WriteId(count): WriteId) -> bool {
        self.doubts.last().is_some_and(|&(_, learned_at)| count <= learned_at)
    }

    /// The stream that has `write`, unless that has been swept.
    pub fn stream_of(&self, WriteId(count): WriteId) -> Option<&Stream> {
        self.streams.iter().find(|it| it.offset < count && count - it.offset <= it.head.seq)
    }

    pub fn stage(&self, write @ WriteId(count): WriteId) -> Stage {
        match self.stream_of(write) {
            _ if count > self.saved => Stage::Saved,
            _ if self.is_in_doubt(write) => Stage::InDoubt,
            Some(stream) if count - stream.offset > stream.safe => Stage::Saved,
            Some(stream) if count - stream.offset > stream.folded => Stage::Safe,
            _ => Stage::Folded,
        }
    }

    /// Whether `write` and every write before it is safe, whichever its writer, or is in doubt. A
    /// sealed ledger lists what is in doubt, so there all the keepers must have recorded it.
    pub fn is_settled_through(&self, WriteId(count): WriteId) -> bool {
        self.streams.iter().all(|it| {
            let is_recorded = !it.is_sealed
                || self.in_doubt_within(it.offset + it.folded, it.offset + it.safe) == 0;
            let safe = if is_recorded { it.safe } else { it.folded };
            safe == it.head.seq || it.offset + safe >= count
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
        let updates = Writes { updates: vec![Update { cell, amount: 1 }], continued: vec![false] };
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
        let writes = Writes { updates: vec![own], continued: vec![false] };
        outbox.append(disk, LedgerId(0), 7, &writes).unwrap();
        let summarized = Some(Mark::default().after(&twins));
        let standing = Some(Standing { summarized, ..Standing::default() });
        let receipt = Receipt { safe: true, standing, ..Receipt::default() };
        outbox.note(disk, outbox.streams[0].nonce, (0, 1), receipt, std::iter::empty()).unwrap();
        assert_eq!((outbox.forks, outbox.stage(WriteId(1))), (1, Stage::InDoubt));
    }
}
