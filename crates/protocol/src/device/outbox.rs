//! All of a device's streams: the open one, and older ones until they are folded.
//!
//! Invariant: only a receipt moves `safe` or `folded`, and any receipt may come twice or late.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Stage, WriteId, stream::Stream};
use crate::{LedgerId, OpenError, Receipt, Storage, Update};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Outbox {
    /// Oldest first.
    streams: Vec<Stream>,
    pub saved: u64,
    pub writers: u64,
    pub forks: u64,
    /// For each stream that was sealed, its writes in doubt: above one count of `saved`, up to another.
    doubts: Vec<(u64, u64)>,
}

impl Outbox {
    /// Appends to the open stream. If there is none, takes a fresh writer at `home`.
    pub fn append(
        &mut self,
        disk: &mut dyn Storage,
        home: LedgerId,
        entropy: u128,
        updates: &[Update],
    ) -> Result<(), OpenError> {
        if self.open_stream().is_none() {
            let nonce = xxh3_64_with_seed(&entropy.to_le_bytes(), self.writers);
            self.streams.push(Stream::new(home, nonce, self.saved));
            self.writers += 1;
        }
        self.streams.last_mut().expect("a stream is open").append(disk, updates)?;
        self.saved += updates.len() as u64;
        Ok(())
    }

    /// Makes the next write take a fresh writer.
    pub fn close(&mut self) {
        self.streams.iter_mut().for_each(|stream| stream.open = false);
    }

    /// Gives up on the streams of `sealed` ledgers: all that they hold is handed over afresh, to be
    /// recorded as in doubt. Says whether any of that is news.
    pub fn seal(&mut self, disk: &mut dyn Storage, sealed: &[LedgerId]) -> Result<bool, OpenError> {
        let mut is_news = false;
        for stream in
            self.streams.iter_mut().filter(|it| !it.is_sealed && sealed.contains(&it.ledger))
        {
            stream.note_loss(disk)?;
            (stream.is_sealed, stream.open, is_news) = (true, false, true);
            let doubt = (stream.offset + stream.folded, stream.offset + stream.head.seq);
            self.doubts.extend((!stream.is_folded()).then_some(doubt));
        }
        Ok(is_news)
    }

    /// Every ledger has gone back to a backup, perhaps to before it was sealed.
    pub fn note_restoration(&mut self, disk: &mut dyn Storage) -> Result<(), OpenError> {
        for stream in &mut self.streams {
            stream.note_loss(disk)?;
            let end = stream.offset + stream.head.seq;
            let doubt = self.doubts.iter_mut().find(|(_, last)| stream.is_sealed && *last == end);
            if let Some((_, last)) = doubt.filter(|_| !stream.is_folded()) {
                *last = stream.offset + stream.folded;
            }
            stream.is_sealed = false;
        }
        Ok(())
    }

    /// Takes in the receipt for the updates of stream `nonce` above `base`, up to `end`.
    pub fn note(
        &mut self,
        disk: &mut dyn Storage,
        nonce: u64,
        (base, end): (u64, u64),
        receipt: Receipt,
    ) -> Result<(), OpenError> {
        let Some(stream) = self.streams.iter_mut().find(|stream| stream.nonce == nonce) else {
            return Ok(());
        };
        if let Some(standing) = receipt.standing {
            let may_fork = !stream.forked && !stream.is_sealed;
            if may_fork && (standing.forked || stream.disowns(disk, standing.applied)?) {
                (stream.forked, stream.open) = (true, false);
                self.forks += 1;
            }
            stream.fold(disk, standing.folded);
        }
        // Safe includes all that came before, and what was folded cannot be sent again.
        // After a loss, only a keeper can say that the gap has been filled.
        let has_gap = match receipt.standing {
            Some(standing) => standing.applied.seq < stream.folded,
            None => stream.lost_up_to.is_some_and(|lost| lost.seq > 0),
        };
        if receipt.safe && base <= stream.safe && !has_gap {
            stream.safe = end.clamp(stream.safe, stream.head.seq);
        }
        Ok(())
    }

    /// Forgets the streams that are closed and folded.
    pub fn sweep(&mut self, disk: &mut dyn Storage) {
        let spent = self.streams.extract_if(.., |stream| !stream.open && stream.is_folded());
        spent.for_each(|stream| stream.erase(disk));
    }

    pub fn streams(&self) -> &[Stream] {
        &self.streams
    }

    pub fn stream(&self, nonce: u64) -> Option<&Stream> {
        self.streams.iter().find(|stream| stream.nonce == nonce)
    }

    pub fn open_stream(&self) -> Option<&Stream> {
        self.streams.last().filter(|stream| stream.open)
    }

    /// How many updates have come as far as `reached` says of each stream.
    pub fn count(&self, reached: impl Fn(&Stream) -> u64) -> u64 {
        let unsealed = self.streams.iter().filter(|it| !it.is_sealed);
        let short: u64 = unsealed.map(|it| it.head.seq - reached(it)).sum();
        (self.saved - short).saturating_sub(self.in_doubt())
    }

    pub fn in_doubt(&self) -> u64 {
        self.doubts
            .iter()
            .map(|&(after, last)| last.saturating_sub(after))
            .fold(0, u64::saturating_add)
    }

    /// The stream that has `write`, unless that has been swept.
    pub fn stream_of(&self, WriteId(count): WriteId) -> Option<&Stream> {
        self.streams.iter().find(|it| it.offset < count && count - it.offset <= it.head.seq)
    }

    pub fn stage(&self, write @ WriteId(count): WriteId) -> Stage {
        match self.stream_of(write) {
            _ if count > self.saved => Stage::Saved,
            _ if self.doubts.iter().any(|&(after, last)| after < count && count <= last) => {
                Stage::InDoubt
            }
            Some(stream) if count - stream.offset > stream.safe => Stage::Saved,
            Some(stream) if count - stream.offset > stream.folded => Stage::Safe,
            _ => Stage::Folded,
        }
    }

    /// Whether `write` and every write before it is safe, whichever its writer. Writes in doubt
    /// stand in the way only until they have been recorded.
    pub fn is_safe_through(&self, WriteId(count): WriteId) -> bool {
        self.streams.iter().all(|it| {
            let safe = if it.is_sealed { it.folded } else { it.safe };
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
