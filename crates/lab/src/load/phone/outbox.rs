//! A light phone's impressions, kept until every keeper has them.
//!
//! Invariant: for each writer, `folded <= safe <= head`, and only a receipt moves the first two.
//! Cost: a batch is kept as the sync that drew it, and drawn again when it must be sent again.

use bytes::Bytes;
use driftwood_flow::Limits;
use driftwood_protocol::{LedgerId, Mark, Receipt, SafePrefix, Updates, Upload};
use serde::{Deserialize, Serialize};

use super::bits::Bits;
use crate::{
    load::{model::Wrong, run::Run},
    workload::{CampaignId, PlannedSync},
};

/// The writers that have something unfolded, oldest first, and the one that is open.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Outbox {
    writers: Vec<Writer>,
    /// Whether the last writer takes new impressions.
    is_open: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Writer {
    nonce: u64,
    folded: Mark,
    safe: Mark,
    head: u64,
    /// The batches that end above `folded`, each with the place where it ends.
    batches: Vec<(u64, PlannedSync)>,
}

/// What is left to send of one writer, at one edge. With nothing left, it asks what is folded.
pub(super) struct Delivery {
    writer: usize,
    next: Mark,
    /// Where the upload in flight ends.
    end: Mark,
    resent: bool,
}

impl Outbox {
    pub fn record(&mut self, sync: &PlannedSync, count: usize) {
        if count == 0 {
            return;
        }
        if !std::mem::replace(&mut self.is_open, true) {
            self.writers.retain(|writer| writer.folded.seq < writer.head);
            let (nonce, start) = (rand::random(), Mark::default());
            self.writers.push(Writer {
                nonce,
                folded: start,
                safe: start,
                head: 0,
                batches: vec![],
            });
        }
        let writer = self.writers.last_mut().expect("a writer is open");
        writer.head += count as u64;
        writer.batches.reserve_exact(1);
        writer.batches.push((writer.head, *sync));
    }

    /// The witness no longer vouches for the disk, so the next impression takes a fresh writer.
    pub fn close(&mut self) {
        self.is_open = false;
    }

    pub fn is_safe(&self) -> bool {
        self.writers.iter().all(|writer| writer.safe.seq == writer.head)
    }

    /// The safe impressions that some keeper may still lack.
    pub fn unfolded(&self) -> Vec<SafePrefix> {
        let unfolded = self.writers.iter().filter(|it| it.folded.seq < it.safe.seq);
        unfolded
            .map(|it| SafePrefix { nonce: it.nonce, after: it.folded.seq, last: it.safe.seq })
            .collect()
    }

    /// How many of the open writer's impressions are not safe yet.
    pub fn unsafe_count(&self) -> usize {
        self.writers.last().map_or(0, |it| (it.head - it.safe.seq) as usize)
    }

    pub fn deliveries(&self) -> Vec<Delivery> {
        let unfolded = self.writers.iter().enumerate().filter(|(_, it)| it.folded.seq < it.head);
        let start = |(writer, it): (usize, &Writer)| Delivery {
            writer,
            next: it.safe,
            end: it.safe,
            resent: false,
        };
        unfolded.map(start).collect()
    }

    /// The delivery's next upload. `batch_of` gives a sync's impressions, and `encode` is as the packer's.
    pub fn upload(
        &self,
        run: &Run,
        ledger: LedgerId,
        delivery: &mut Delivery,
        batch_of: impl Fn(&PlannedSync) -> Vec<CampaignId>,
        encode: impl Fn(&[CampaignId]) -> (Bytes, Mark),
    ) -> Upload {
        let (writer, base) = (&self.writers[delivery.writer], delivery.next);
        let unsent = writer.batches.iter().filter(|(end, _)| *end > base.seq);
        let mut campaigns = Vec::new();
        for (end, sync) in unsent {
            let batch = batch_of(sync);
            campaigns.extend(&batch[batch.len().saturating_sub((end - base.seq) as usize)..]);
        }
        campaigns.truncate(fitting(&campaigns, run.app.limits));
        let (updates, span) = encode(&campaigns);
        delivery.end = run.packer.end(base, span);
        Upload { ledger, nonce: writer.nonce, base, updates, withdrawn: 0 }
    }

    /// Whether the upload in flight is the delivery's last.
    pub fn is_last(&self, delivery: &Delivery) -> bool {
        delivery.end.seq == self.writers[delivery.writer].head
    }

    /// Takes in the receipt for the upload in flight, and says whether more is to be sent.
    pub fn note(&mut self, delivery: &mut Delivery, receipt: Receipt) -> Result<bool, Wrong> {
        let writer = &mut self.writers[delivery.writer];
        let base = std::mem::replace(&mut delivery.next, delivery.end);
        if let Some(standing) = receipt.standing {
            if standing.forked || standing.applied.end.seq > writer.head {
                return Err(Wrong(format!("an honest writer at {} has {standing:?}", writer.head)));
            }
            if standing.folded.after <= writer.folded.seq {
                writer.fold([writer.safe, delivery.end], standing.folded.last);
            }
            // What was safe can still be lost, one disk after another. Then only the phone has it.
            let held = driftwood_protocol::Run { after: writer.folded.seq, last: base.seq };
            if !standing.applied.run().covers(held) && !delivery.resent {
                (delivery.next, delivery.resent) = (writer.folded, true);
            }
        }
        if receipt.safe && base.seq <= writer.safe.seq && writer.safe.seq < delivery.end.seq {
            writer.safe = delivery.end;
        }
        Ok(delivery.next.seq < writer.head)
    }
}

/// How many of the first impressions an edge takes in one batch. The library splits a backlog likewise.
pub(super) fn fitting(campaigns: &[CampaignId], limits: Limits) -> usize {
    let count = limits.amount.min(campaigns.len().min(Updates::COUNT_MAX) as u64);
    if count <= limits.keys {
        return count as usize;
    }
    let (mut seen, mut keys) = (Bits::default(), 0);
    let fits = |&&id: &&CampaignId| {
        keys += u64::from(!seen.contains(id));
        seen.insert(id);
        keys <= limits.keys
    };
    campaigns[..count as usize].iter().take_while(fits).count()
}

impl Writer {
    /// Moves to the last of these places that is folded, and forgets the batches below it.
    fn fold(&mut self, places: [Mark; 2], folded: u64) {
        for place in places {
            if self.folded.seq < place.seq && place.seq <= folded {
                self.folded = place;
            }
        }
        if self.safe.seq < self.folded.seq {
            self.safe = self.folded;
        }
        self.batches.retain(|(end, _)| *end > self.folded.seq);
    }
}
