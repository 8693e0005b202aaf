//! Which campaigns each game may show, and which game each phone plays. Neither ever changes.
//!
//! Cost: eight bytes for each pair of a game and a campaign that targets it.

use rand::seq::index::sample;

use super::{
    CampaignId, PhoneId,
    draws::{draws, skewed},
    file,
};

/// A game's rank: game 0 has the most phones, and the most campaigns.
pub type GameId = u32;

/// The games of a workload that has `[targeting]`.
#[derive(Debug)]
pub struct Targeting {
    settings: file::Targeting,
    seed: u64,
    by_game: Vec<Vec<CampaignId>>,
    by_campaign: Vec<Vec<GameId>>,
}

impl Targeting {
    pub(super) fn draw(settings: file::Targeting, seed: u64, campaigns: usize) -> Self {
        // Scale the games' shares so that their mean, weighted by their phones, is `held`.
        let weight = |game: GameId, skew: f64| f64::from(game + 1).powf(-skew);
        let total = |skew| (0..settings.games).map(|game| weight(game, skew)).sum::<f64>();
        let file::Targeting { held, phone_skew, size_skew, .. } = settings;
        let largest = held * total(phone_skew) / total(phone_skew + size_skew);

        let (mut by_game, mut by_campaign) = (Vec::new(), vec![Vec::new(); campaigns]);
        for game in 0..settings.games {
            let size = (campaigns as f64 * (largest * weight(game, size_skew)).min(1.0)).round();
            let drawn = sample(&mut draws(seed, "targets", game.into()), campaigns, size as usize);
            let mut targeted = Vec::from_iter(drawn.iter().map(|campaign| campaign as CampaignId));
            targeted.sort_unstable();
            targeted.iter().for_each(|&campaign| by_campaign[campaign as usize].push(game));
            by_game.push(targeted);
        }
        Self { settings, seed, by_game, by_campaign }
    }

    /// Whether the targets are rows of a table, and not a list in each campaign's row.
    pub fn has_table(&self) -> bool {
        self.settings.table
    }

    /// The game that a phone plays.
    pub fn game_of(&self, phone: PhoneId) -> GameId {
        let draws = &mut draws(self.seed, "game", phone.into());
        skewed(draws, self.by_game.len(), self.settings.phone_skew) as GameId
    }

    /// Of all the campaigns that ever exist, those that target a phone's game, in order.
    pub fn slice_of(&self, phone: PhoneId) -> &[CampaignId] {
        &self.by_game[self.game_of(phone) as usize]
    }

    /// The games that a campaign targets.
    pub fn games_of(&self, campaign: CampaignId) -> &[GameId] {
        &self.by_campaign[campaign as usize]
    }
}
