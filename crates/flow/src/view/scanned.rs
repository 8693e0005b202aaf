//! Which levels a published view sends of a tally that it scans: those whose keys meet its
//! conditions, or if it shows only [leaders](super::leaders), theirs.

use driftwood_lattice::Level;

use super::{
    bounds::{Outbox, send},
    leaders::{Lead, Leaders, Ranking},
};
use crate::{Expr, Key, inputs::tallies::Rise};

pub(super) enum ScannedTally {
    /// The keys that meet any of these conditions, or all keys.
    Whole(Option<Vec<Expr>>),
    Leaders(Leaders),
}

impl ScannedTally {
    pub fn new(conditions: Option<Vec<Expr>>, ranking: Option<&Ranking>) -> Self {
        ranking.map_or(Self::Whole(conditions), |it| Self::Leaders(Leaders::new(it.clone())))
    }

    /// Whether `key`, which is at `level`, is sent.
    pub fn has(&self, key: &Key, level: Level) -> bool {
        match self {
            Self::Whole(None) => true,
            Self::Whole(Some(any)) => any.iter().any(|condition| condition.holds(key)),
            Self::Leaders(leaders) => leaders.has(key, level),
        }
    }

    /// Sends the new level if holders need it. A key that it passes is taken out of `outbox`.
    pub fn rise(&mut self, rise: &Rise, outbox: &mut Outbox) -> Option<Lead> {
        let lead = match self {
            Self::Leaders(leaders) => leaders.rise(&rise.key, rise.before, rise.after)?,
            whole if !whole.has(&rise.key, rise.after) => return None,
            Self::Whole(_) => Lead { is_new: rise.before == Level::default(), passed: None },
        };
        send(outbox, rise.tally, &rise.key, rise.after);
        lead.passed.iter().for_each(|key| _ = outbox.remove(&(rise.tally, key.clone())));
        Some(lead)
    }
}
