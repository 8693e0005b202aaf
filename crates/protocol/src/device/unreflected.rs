//! Which of the device's safe updates its lists may not reflect yet, across syncs and restarts.
//!
//! Invariant: an update is noted in the commit that makes it safe, and stays noted until a sync ends
//! with every download finished. Cost: nothing is stored if one reply does both.

use driftwood_flow::{App, Relation};
use serde::{Deserialize, Serialize};

use super::{outbox::Outbox, stream::Stream};
use crate::{
    LedgerId, OpenError, Receipt, Run, SafePrefix, Storage, SyncRequest, Unreflected, ranges::Runs,
    storage::Space, stored,
};

/// One entry for each ledger that the device has lately written to, the latest last.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct UnreflectedLedgers(Vec<Unreflected>);

impl UnreflectedLedgers {
    pub fn load(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let ledgers = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        ledgers.map(Option::unwrap_or_default).or(Err(OpenError::Damaged("unreflected updates")))
    }

    pub fn save(&self, disk: &mut dyn Storage) {
        disk.put(&key(), &stored::encode(self));
    }

    /// Damage has taken every download, and perhaps this record.
    pub fn note_salvage(outbox: &Outbox, disk: &mut dyn Storage) {
        let mut ledgers = Self::load(disk).unwrap_or_default();
        outbox.streams().iter().for_each(|stream| _ = ledgers.entry(stream.ledger));
        ledgers.widen();
        ledgers.save(disk);
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Unreflected::is_empty)
    }

    /// Notes the updates that the receipt for the writes `sent` may make safe. It must come before
    /// the outbox takes the receipt, which may erase them.
    pub fn note(
        &mut self,
        disk: &mut dyn Storage,
        app: &App,
        outbox: &Outbox,
        stream: &Stream,
        sent: Run,
        receipt: &Receipt,
    ) -> Result<(), OpenError> {
        // An attempt whose reply was lost may have had more folded than this one has sent.
        let folded = receipt.standing.unwrap_or_default().folded;
        let news =
            [stream.ids(folded.after, folded.last)].into_iter().chain(receipt.safe.then_some(sent));
        let undelivered = outbox.gaps().undelivered(stream).without(outbox.gaps().refused().iter());
        for ids in undelivered.within(&Runs::from_iter(news)).iter() {
            let Run { after: mut next, last } = stream.places(ids);
            while next < last {
                let mut updates = stream.read(disk, next, last)?.1.updates;
                next += updates.len() as u64;
                updates.retain(|it| {
                    app.get(it.cell.tally).is_none_or(Relation::is_live) && !it.is_of_row(app)
                });
                self.entry(stream.ledger).extend(updates);
            }
        }
        Ok(())
    }

    /// Every download has finished, and reflects all that was noted.
    pub fn clear(&mut self) {
        self.0.iter_mut().for_each(|it| *it = Unreflected::new(it.ledger));
    }

    /// A new subscription reflects nothing yet, and the device no longer knows what it wrote lately.
    pub fn widen(&mut self) {
        self.0.iter_mut().for_each(|it| it.sums = None);
    }

    /// What a request with downloads says.
    pub fn to_request(&self, outbox: &Outbox) -> Vec<Unreflected> {
        let with_writers = |noted: &Unreflected| {
            let streams = outbox.streams().iter().rev();
            let unfolded = streams.filter(|it| it.ledger == noted.ledger).flat_map(|stream| {
                let prefix = |Run { after, last }| SafePrefix { nonce: stream.nonce, after, last };
                let runs = outbox.gaps().safe_and_unfolded(stream);
                Vec::from_iter(runs.iter().map(|ids| prefix(stream.places(ids))))
            });
            let unfolded = unfolded.take(SyncRequest::UPLOADS_MAX).collect();
            Unreflected { unfolded, ..noted.clone() }
        };
        self.0.iter().filter(|it| !it.is_empty()).map(with_writers).collect()
    }

    fn entry(&mut self, ledger: LedgerId) -> &mut Unreflected {
        let known = self.0.extract_if(.., |it| it.ledger == ledger).next();
        // A device changes its home only in a sync, so gossip has long since spread the oldest.
        if self.0.len() == SyncRequest::UPLOADS_MAX {
            self.0.remove(0);
        }
        self.0.push(known.unwrap_or_else(|| Unreflected::new(ledger)));
        self.0.last_mut().expect("it was just pushed")
    }
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"unreflected"])
}
