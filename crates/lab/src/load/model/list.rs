//! A campaign list, and a batch of impressions, in the forms that are quick to check.

use super::Wrong;
use crate::workload::{CampaignId, PayloadId, Plan};

/// For every campaign that ever exists, the payload that a list shows for it, if any.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct List(Vec<PayloadId>);

const ABSENT: PayloadId = PayloadId::MAX;

impl List {
    /// A list that shows nothing.
    pub fn empty(plan: &Plan) -> Self {
        Self(vec![ABSENT; plan.campaign_count()])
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
        self.0[campaign as usize] = payload.unwrap_or(ABSENT);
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
        let blocks = self.0.chunks(BLOCK).zip(other.0.chunks(BLOCK));
        let unequal = (0..).step_by(BLOCK).zip(blocks).filter(|(_, (mine, theirs))| mine != theirs);
        unequal.flat_map(|(first, (mine, theirs))| {
            (first..).zip(mine.iter().zip(theirs)).filter(|(_, (a, b))| a != b).map(|(id, _)| id)
        })
    }
}

impl FromIterator<Option<PayloadId>> for List {
    fn from_iter<I: IntoIterator<Item = Option<PayloadId>>>(shown: I) -> Self {
        Self(shown.into_iter().map(|payload| payload.unwrap_or(ABSENT)).collect())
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

/// A batch of impressions, summed by campaign.
#[derive(Clone, Debug, Default)]
pub struct Impressions(Vec<(CampaignId, u32)>);

impl Impressions {
    /// Sums a batch.
    pub fn of(batch: &[CampaignId]) -> Self {
        let mut sorted = batch.to_vec();
        sorted.sort_unstable();
        Self(sorted.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as u32)).collect())
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (CampaignId, u64)> {
        self.0.iter().map(|&(campaign, count)| (campaign, count.into()))
    }

    pub(super) fn count(&self, campaign: CampaignId) -> u64 {
        let place = self.0.binary_search_by_key(&campaign, |&(campaign, _)| campaign);
        place.map_or(0, |place| self.0[place].1.into())
    }
}
