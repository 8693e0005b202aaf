//! Which campaigns get the impressions: their ranks over time, and the draw of a batch.
//!
//! Cost: one table of ranks for each shift; a constant time for each impression drawn.

use rand::{RngExt, seq::IndexedRandom};

use super::{CampaignId, alias::AliasTable, draws::Draws};

/// So many stay in a core's first cache.
const DRAWS_AT_ONCE: usize = 512;

/// The campaigns that have traffic, by rank, at every time.
#[derive(Clone, Debug)]
pub(super) struct Ranks {
    /// One table for the time before the first shift, and one after each.
    tables: Vec<Vec<CampaignId>>,
    shifted_at_s: Vec<f64>,
    /// When each rank got its first campaign.
    filled_at_s: Vec<f64>,
}

/// Ranks with their weights, ready to be drawn from.
#[derive(Debug)]
pub(super) struct Traffic {
    ranks: Ranks,
    weights: Vec<f64>,
    /// `None` if no campaign ever has traffic.
    by_weight: Option<AliasTable>,
}

impl Ranks {
    pub fn new(ranked: Vec<CampaignId>) -> Self {
        let filled_at_s = vec![f64::NEG_INFINITY; ranked.len()];
        Self { tables: vec![ranked], shifted_at_s: Vec::new(), filled_at_s }
    }

    /// The ranks after the last add or shift.
    pub fn latest(&self) -> &[CampaignId] {
        &self.tables[self.shifted_at_s.len()]
    }

    /// Gives a new campaign the last rank.
    pub fn add(&mut self, at_s: f64, campaign: CampaignId) {
        self.tables[self.shifted_at_s.len()].push(campaign);
        self.filled_at_s.push(at_s);
    }

    /// Swaps the top `hot_set` campaigns with random others.
    pub fn shift(&mut self, at_s: f64, hot_set: usize, draws: &mut Draws) {
        let mut table = self.latest().to_vec();
        let hot_set = hot_set.min(table.len() / 2);
        let others = rand::seq::index::sample(draws, table.len() - hot_set, hot_set);
        for (hot, other) in others.into_iter().enumerate() {
            table.swap(hot, hot_set + other);
        }
        self.tables.push(table);
        self.shifted_at_s.push(at_s);
    }

    /// The table in force at a time, and how many of its ranks are filled by then.
    fn position(&self, at_s: f64) -> (usize, usize) {
        let passed = |times: &[f64]| times.partition_point(|&time_s| time_s <= at_s);
        (passed(&self.shifted_at_s), passed(&self.filled_at_s))
    }
}

impl Traffic {
    pub fn new(ranks: Ranks, skew: f64) -> Self {
        let weights: Vec<_> =
            (1..=ranks.latest().len()).map(|rank| (rank as f64).powf(-skew)).collect();
        Self { by_weight: AliasTable::new(&weights), weights, ranks }
    }

    /// The campaign of each of `count` impressions, in the order shown.
    pub fn draw(
        &self,
        draws: &mut Draws,
        at_s: f64,
        count: usize,
        distinct: usize,
    ) -> Vec<CampaignId> {
        let (table, filled) = self.ranks.position(at_s);
        let ranked = &self.ranks.tables[table][..filled];
        let Some(by_weight) = self.by_weight.as_ref().filter(|_| filled > 0) else {
            return Vec::new();
        };
        let wanted = if distinct == 0 { count } else { distinct };
        let mut chosen = Vec::with_capacity(wanted);
        // A rank that is not filled yet is drawn again.
        while chosen.len() < wanted {
            let mut ranks = by_weight.draw(draws, DRAWS_AT_ONCE.min(wanted - chosen.len()));
            ranks.retain(|&rank| (rank as usize) < filled);
            chosen.extend(ranks.iter().map(|&rank| ranked[rank as usize]));
        }
        if distinct == 0 {
            return chosen;
        }
        (0..count).filter_map(|_| chosen.choose(draws)).copied().collect()
    }

    /// Each campaign's expected count after batches of these (times, sizes); `None` without traffic.
    pub fn expected_counts(
        &self,
        campaigns: usize,
        batches: impl Iterator<Item = (f64, u32)>,
    ) -> Vec<Option<f64>> {
        let tables = &self.ranks.tables;
        let mut drawn: Vec<_> = tables.iter().map(|table| vec![0.0; table.len() + 1]).collect();
        for (at_s, size) in batches {
            let (table, filled) = self.ranks.position(at_s);
            drawn[table][filled] += f64::from(size);
        }
        let running_sum = |sum: &mut f64, weight: &f64| {
            *sum += weight;
            Some(*sum)
        };
        let weight_through: Vec<_> = self.weights.iter().scan(0.0, running_sum).collect();
        let mut expected = vec![None; campaigns];
        for (table, drawn) in tables.iter().zip(drawn) {
            // A rank shares in every batch that was drawn after it was filled.
            let mut per_weight = 0.0;
            for (rank, &campaign) in table.iter().enumerate().rev() {
                per_weight += drawn[rank + 1] / weight_through[rank];
                *expected[campaign as usize].get_or_insert(0.0) += per_weight * self.weights[rank];
            }
        }
        expected
    }
}

/// The cap that a campaign starts with, given its expected final count if it has traffic.
pub(super) fn first_cap(draws: &mut Draws, expected: Option<f64>, reach_cap: f64) -> u64 {
    match expected {
        Some(count) if draws.random_bool(reach_cap) => {
            ((count * draws.random_range(0.1..0.9)).round() as u64).max(1)
        }
        _ => (4.0 * expected.unwrap_or(0.0)).round() as u64 + 1000,
    }
}
