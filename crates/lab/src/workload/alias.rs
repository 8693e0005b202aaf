//! Many weighted draws at once, by Vose's alias method.
//!
//! They are the draws of `rand_distr`'s `WeightedAliasIndex`. That branches on each entry that it
//! reads, and so waits for one cache miss after another. Here the misses overlap.

use std::hint::select_unpredictable;

use rand::distr::{Distribution, Uniform};

use super::draws::Draws;

#[derive(Debug)]
pub(super) struct AliasTable {
    entries: Vec<Entry>,
    place: Uniform<u32>,
    chance: Uniform<f64>,
}

/// A draw that lands here stays with these `odds`, and otherwise goes to `alias`.
#[derive(Clone, Copy, Debug)]
struct Entry {
    odds: f64,
    alias: u32,
}

impl AliasTable {
    /// `None` if there are no weights.
    pub fn new(weights: &[f64]) -> Option<Self> {
        let (count, sum) = (weights.len() as u32, weights.iter().sum::<f64>());
        let (place, chance) = (Uniform::new(0, count).ok()?, Uniform::new(0.0, sum).ok()?);
        let entry = |(alias, weight)| Entry { odds: weight * f64::from(count), alias };
        let mut entries = Vec::from_iter((0..).zip(weights).map(entry));
        let (mut light, mut heavy): (Vec<_>, Vec<_>) =
            (0..entries.len()).partition(|&at| entries[at].odds < sum);
        // Each light entry is topped up to the mean from a heavy one.
        while let (Some(taker), Some(giver)) = (light.pop(), heavy.pop()) {
            entries[taker].alias = giver as u32;
            entries[giver].odds = entries[giver].odds - sum + entries[taker].odds;
            if entries[giver].odds < sum { &mut light } else { &mut heavy }.push(giver);
        }
        Some(Self { entries, place, chance })
    }

    /// The places of `count` weights.
    pub fn draw(&self, draws: &mut Draws, count: usize) -> Vec<u32> {
        let throw = |_| (self.place.sample(draws), self.chance.sample(draws));
        let throws = Vec::from_iter((0..count).map(throw));
        let land = |&(place, chance): &(u32, f64)| {
            let Entry { odds, alias } = self.entries[place as usize];
            select_unpredictable(chance < odds, place, alias)
        };
        throws.iter().map(land).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand_distr::weighted::WeightedAliasIndex;

    use super::{super::draws::draws, *};

    #[test]
    fn the_draws_are_those_of_the_library() {
        for (count, skew) in [(1, 1.0), (7, 0.0), (1000, 0.7), (35_000, 1.0)] {
            let weights = Vec::from_iter((1..=count).map(|rank| f64::from(rank).powf(-skew)));
            let ours = AliasTable::new(&weights).unwrap().draw(&mut draws(1, "", 0), 100_000);
            let theirs = WeightedAliasIndex::new(weights).unwrap().sample_iter(draws(1, "", 0));
            assert!(ours.iter().map(|&place| place as usize).eq(theirs.take(100_000)), "{count}");
        }
    }
}
