//! A campaign list, and a batch of impressions, in the forms that are quick to check.

use std::sync::Arc;

use rayon::prelude::*;

use super::Wrong;
use crate::workload::{CampaignId, PayloadId, Plan};

/// For every campaign that ever exists, the payload that a list shows for it, if any. Clones share it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct List(Arc<Vec<PayloadId>>);

const ABSENT: PayloadId = PayloadId::MAX;

impl List {
    /// A list that shows nothing.
    pub fn empty(plan: &Plan) -> Self {
        Self(vec![ABSENT; plan.campaign_count()].into())
    }

    /// The list with these rows, of which no two may be one campaign's.
    pub fn of(
        plan: &Plan,
        rows: impl Iterator<Item = Result<(CampaignId, PayloadId), Wrong>>,
    ) -> Result<Self, Wrong> {
        Ok(by_id(plan.campaign_count(), rows)?.into_iter().collect())
    }

    /// The payload shown for a campaign.
    pub fn get(&self, campaign: CampaignId) -> Option<PayloadId> {
        Some(self.0[campaign as usize]).filter(|&payload| payload != ABSENT)
    }

    /// Shows a campaign with this payload, or not at all.
    pub fn set(&mut self, campaign: CampaignId, payload: Option<PayloadId>) {
        Arc::make_mut(&mut self.0)[campaign as usize] = payload.unwrap_or(ABSENT);
    }

    /// The same list without these campaigns.
    pub fn without(&self, campaigns: impl Iterator<Item = CampaignId>) -> Self {
        let mut rest = Vec::clone(&self.0);
        campaigns.for_each(|campaign| rest[campaign as usize] = ABSENT);
        Self(rest.into())
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// Its rows of these campaigns.
    pub fn only(&self, campaigns: &[CampaignId]) -> Self {
        let mut part = vec![ABSENT; self.0.len()];
        campaigns.iter().for_each(|&campaign| part[campaign as usize] = self.0[campaign as usize]);
        Self(part.into())
    }

    /// Checks that this list is exactly the one that the tables give.
    pub fn check_equals(&self, expected: &Self) -> Result<(), Wrong> {
        self.differences(expected).next().map_or(Ok(()), |id| {
            let (shown, expected) = (self.get(id), expected.get(id));
            Err(Wrong(format!(
                "campaign {id} has payload {shown:?}, but the tables give {expected:?}"
            )))
        })
    }

    /// The campaigns that the two lists show differently.
    pub fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = CampaignId> + 'a {
        // Nearly all of two lists is the same, and whole blocks compare at the speed of memory.
        const BLOCK: usize = 64;
        let own = if Arc::ptr_eq(&self.0, &other.0) { &[] } else { &self.0[..] };
        let blocks = own.chunks(BLOCK).zip(other.0.chunks(BLOCK));
        let unequal = (0..).step_by(BLOCK).zip(blocks).filter(|(_, (mine, theirs))| mine != theirs);
        unequal.flat_map(|(first, (mine, theirs))| {
            (first..).zip(mine.iter().zip(theirs)).filter(|(_, (a, b))| a != b).map(|(id, _)| id)
        })
    }
}

impl FromIterator<Option<PayloadId>> for List {
    fn from_iter<I: IntoIterator<Item = Option<PayloadId>>>(shown: I) -> Self {
        Self(Arc::new(shown.into_iter().map(|payload| payload.unwrap_or(ABSENT)).collect()))
    }
}

/// Puts each row at the index of its id, which must be below `count` and no other row's.
pub fn by_id<T: Clone>(
    count: usize,
    rows: impl Iterator<Item = Result<(u32, T), Wrong>>,
) -> Result<Vec<Option<T>>, Wrong> {
    let mut table = vec![None; count];
    for row in rows {
        let (id, row) = row?;
        match table.get_mut(id as usize) {
            Some(place @ None) => *place = Some(row),
            _ => return Err(Wrong(format!("row {id} is unknown, or shown twice"))),
        }
    }
    Ok(table)
}

/// The campaigns of a batch. A bit for each sorts them, and the bits before one give its place.
pub(crate) struct Distinct {
    /// In order.
    pub campaigns: Vec<CampaignId>,
    words: Vec<u64>,
    /// For each word, the place of its first campaign.
    places: Vec<u32>,
}

impl Distinct {
    pub fn of(batch: &[CampaignId]) -> Self {
        let mut words =
            vec![0_u64; batch.iter().copied().max().map_or(0, |last| last as usize / 64 + 1)];
        batch.iter().for_each(|&id| words[id as usize / 64] |= 1 << (id % 64));
        let (mut campaigns, mut places) =
            (Vec::with_capacity(batch.len()), Vec::with_capacity(words.len()));
        for (first, mut word) in (0..).step_by(64).zip(words.iter().copied()) {
            places.push(campaigns.len() as u32);
            while word != 0 {
                campaigns.push(first + word.trailing_zeros());
                word &= word - 1;
            }
        }
        Self { campaigns, words, places }
    }

    /// The place of one of them.
    #[inline]
    pub fn place(&self, id: CampaignId) -> usize {
        let before = self.words[id as usize / 64] & ((1 << (id % 64)) - 1);
        (self.places[id as usize / 64] + before.count_ones()) as usize
    }
}

/// A batch of impressions, summed by campaign.
#[derive(Clone, Debug, Default)]
pub struct Impressions(Vec<(CampaignId, u32)>);

impl Impressions {
    /// Sums a batch.
    pub fn of(batch: &[CampaignId]) -> Self {
        let distinct = Distinct::of(batch);
        let mut sums = Vec::from_iter(distinct.campaigns.iter().map(|&id| (id, 0)));
        batch.iter().for_each(|&id| sums[distinct.place(id)].1 += 1);
        Self(sums)
    }

    /// Many batches as one, summed on all cores. No campaign may reach 2^32.
    pub fn sum(plan: &Plan, batches: &[Self]) -> Self {
        let add = |some: &[Self]| {
            let mut sums = vec![0; plan.campaign_count()];
            some.iter().flat_map(|it| &it.0).for_each(|&(id, count)| sums[id as usize] += count);
            sums
        };
        let join = |a: Vec<u32>, b: Vec<u32>| a.iter().zip(b).map(|(a, b)| a + b).collect();
        let sums = batches.par_chunks(64).map(add).reduce_with(join).unwrap_or_default();
        Self((0..).zip(sums).filter(|&(_, count)| count > 0).collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = (CampaignId, u64)> {
        self.0.iter().map(|&(campaign, count)| (campaign, count.into()))
    }

    pub(super) fn count(&self, campaign: CampaignId) -> u64 {
        let place = self.0.binary_search_by_key(&campaign, |&(campaign, _)| campaign);
        place.map_or(0, |place| self.0[place].1.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_summed_by_campaign_in_order() {
        let sums = Impressions::of(&[640, 63, 0, 64, 63, 640, 5, 640]);
        assert_eq!(Vec::from_iter(sums.iter()), [(0, 1), (5, 1), (63, 2), (64, 1), (640, 3)]);
    }
}
