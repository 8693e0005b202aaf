//! Encoding a batch of impressions, byte for byte as `Updates::pack` and `encode` do.
//!
//! Those take any cells, and so hash and sort them, which would be a sixth of the tool's time.
//! Campaigns are small numbers, so a bit for each sorts them. A test holds the two alike.

use bytes::Bytes;
use driftwood_flow::RelationId;
use driftwood_lattice::Lane;
use driftwood_protocol::{Cell, Mark, Update, Updates};
use serde::Serialize;

use crate::{load::model::Distinct, workload::CampaignId};

/// Encodes batches of one tally's impressions.
pub struct Packer {
    tally: RelationId,
    /// A writer's hash is a polynomial in `base`, with a term for each impression: these, by campaign.
    terms: Vec<u32>,
    base: u32,
    /// The first byte of every batch.
    tag: u8,
}

#[derive(Serialize)]
struct Head {
    tag: u8,
    span: Mark,
    groups: Vec<(RelationId, Lane, Keys)>,
    amounts_other_than_one: Vec<()>,
}

#[derive(Serialize)]
enum Keys {
    /// Each integer as its distance from the one before.
    Gaps(Vec<u32>),
}

impl Packer {
    /// For campaigns below `count`.
    pub fn new(tally: RelationId, count: usize) -> Self {
        let after = |chain, id| Mark { seq: 0, chain }.after(&impression(tally, id)).chain;
        let terms = (0..count as CampaignId).map(|id| after(0, id)).collect();
        let tag = Updates::default().encode()[0];
        Self { tally, terms, tag, base: after(1, 0).wrapping_sub(after(0, 0)) }
    }

    /// The place after a batch that has this `span`, if it begins at `start`.
    pub fn end(&self, start: Mark, span: Mark) -> Mark {
        let shifted = start.chain.wrapping_mul(self.base.wrapping_pow(span.seq as u32));
        Mark { seq: start.seq + span.seq, chain: shifted.wrapping_add(span.chain) }
    }

    /// The place after `batch`, if it begins at 0.
    fn span(&self, batch: &[CampaignId]) -> Mark {
        let next = |chain: u32, &id: &CampaignId| {
            chain.wrapping_mul(self.base).wrapping_add(self.terms[id as usize])
        };
        Mark { seq: batch.len() as u64, chain: batch.iter().fold(0, next) }
    }

    /// The bytes of `batch`, which must fit in one: `Updates::COUNT_MAX` impressions of 20,000 campaigns.
    pub fn encode(&self, batch: &[CampaignId]) -> Bytes {
        self.encode_with_span(batch).0
    }

    /// The same, with the place after it if it begins at 0.
    pub fn encode_with_span(&self, batch: &[CampaignId]) -> (Bytes, Mark) {
        let (distinct, mut previous) = (Distinct::of(batch), 0);
        let gaps = Vec::from_iter(
            distinct.campaigns.iter().map(|&id| id - std::mem::replace(&mut previous, id)),
        );
        let width = gaps.len().max(2).next_power_of_two().trailing_zeros();
        let groups =
            Vec::from_iter((!gaps.is_empty()).then_some((self.tally, Lane::Up, Keys::Gaps(gaps))));
        let head = Head {
            tag: self.tag,
            span: self.span(batch),
            groups,
            amounts_other_than_one: Vec::new(),
        };
        let room = Vec::with_capacity(64 + 3 * batch.len());
        let mut bytes = postcard::to_extend(&head, room).expect("a head is only numbers");
        // Each impression is its campaign's place among the keys, in `width` bits.
        let (mut pending, mut bits) = (0_u64, 0);
        for &id in batch {
            pending |= (distinct.place(id) as u64) << bits;
            bits += width;
            if bits >= 32 {
                bytes.extend_from_slice(&(pending as u32).to_le_bytes());
                (pending, bits) = (pending >> 32, bits - 32);
            }
        }
        bytes.extend_from_slice(&pending.to_le_bytes()[..bits.div_ceil(8) as usize]);
        (bytes.into(), head.span)
    }
}

pub(super) fn impression(tally: RelationId, id: CampaignId) -> Update {
    Update { cell: Cell { tally, lane: Lane::Up, key: i64::from(id).into() }, amount: 1 }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_batch_has_the_bytes_and_the_end_that_the_library_gives_it() {
        let (tally, rng) = (RelationId(0xdead_beef), &mut StdRng::seed_from_u64(1));
        let packer = Packer::new(tally, 60_000);
        for count in [0, 1, 2, 3, 9, 300, 5000, Updates::COUNT_MAX] {
            for (campaigns, gap) in [(1, 1), (2, 1), (64, 1), (257, 200), (20_000, 3)] {
                let batch =
                    Vec::from_iter((0..count).map(|_| gap * rng.random_range(0..campaigns)));
                let packed =
                    Updates::pack(&Vec::from_iter(batch.iter().map(|&id| impression(tally, id))));
                let start = Mark { seq: 7, chain: rng.random() };
                assert!(packer.encode(&batch) == packed.encode(), "{count} of {campaigns}");
                assert_eq!(packer.end(start, packer.span(&batch)), packed.end(start));
            }
        }
    }
}
