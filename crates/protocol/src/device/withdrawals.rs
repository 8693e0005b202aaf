//! Refused writes whose stamps a ledger has still to use up.
//!
//! A backup of the folder knows of no refusal, and would offer the write again once the policy has gone. So
//! the device *withdraws* it: its keepers take its stamps, count nothing, and put the writer's other copies in doubt.
//!
//! Invariant: the application hears that a write is refused only once its withdrawal is safe, or an edge of an
//! earlier release has passed that over. Cost: one empty upload for each run of refused writes.

use serde::{Deserialize, Serialize};

use super::stream::Stream;
use crate::{
    LedgerId, Mark, OpenError, Receipt, Run, Storage, Updates, Upload, ranges::Runs,
    storage::Space, stored,
};

/// It outlasts its stream, since the application may discard the writes meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Withdrawal {
    ledger: LedgerId,
    nonce: u64,
    ids: Run,
    /// The place after the last of them.
    end: Mark,
}

impl Withdrawal {
    pub fn upload(&self) -> Upload {
        let (Self { ledger, nonce, ids, end: base }, updates) =
            (*self, Updates::default().encode());
        Upload { ledger, nonce, base, updates, withdrawn: ids.len() }
    }

    pub fn is_in(&self, upload: &Upload) -> bool {
        (self.nonce, self.end, self.ids.len()) == (upload.nonce, upload.base, upload.withdrawn)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Withdrawals(Vec<Withdrawal>);

impl Withdrawals {
    pub fn load(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let stored = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        Ok(Self(stored.or(Err(OpenError::Damaged("outbox")))?.unwrap_or_default()))
    }

    pub fn iter(&self) -> impl Iterator<Item = Withdrawal> {
        self.0.iter().copied()
    }

    pub fn ids(&self) -> Runs {
        self.0.iter().map(|it| it.ids).collect()
    }

    /// Begins to withdraw the writes `ids` of `stream`. Returns what there is to send.
    pub fn begin(
        &mut self,
        disk: &mut dyn Storage,
        stream: &Stream,
        ids: &Runs,
    ) -> Result<&[Withdrawal], OpenError> {
        let earlier = self.0.len();
        for ids in ids.iter() {
            let last = stream.places(ids).last;
            let end = stream.read(disk, last, last)?.0;
            self.0.push(Withdrawal { ledger: stream.ledger, nonce: stream.nonce, ids, end });
        }
        if !ids.is_empty() {
            self.save(disk);
        }
        Ok(&self.0[earlier..])
    }

    /// Takes in the receipt for an `upload` that withdraws some.
    pub fn note(&mut self, disk: &mut dyn Storage, upload: &Upload, receipt: Receipt) {
        let run = Run { after: upload.base.seq - upload.withdrawn, last: upload.base.seq };
        if receipt.standing.is_some_and(|it| receipt.safe || !it.applied.run().covers(run)) {
            self.0.retain(|it| !it.is_in(upload));
            self.save(disk);
        }
    }

    fn save(&self, disk: &mut dyn Storage) {
        match self.0.is_empty() {
            true => disk.delete(&key()),
            false => disk.put(&key(), &stored::encode(&self.0)),
        }
    }
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"withdrawals"])
}
