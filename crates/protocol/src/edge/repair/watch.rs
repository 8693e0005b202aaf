//! How long each neighbour has been silent, by this edge's own links.
//!
//! Only time in which this edge ran counts, so its own pause or a jump of its clock blames nobody.
//! A restart begins every count again, which can only delay a repair.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    EdgeId, Millis,
    edge::{
        links::{Links, Neighbours},
        tuning::ROUND_MS,
    },
};

#[derive(Default)]
pub(super) struct Watch {
    silent_ms: BTreeMap<EdgeId, u64>,
    last_round_at: Option<Millis>,
}

impl Watch {
    pub fn on_round(&mut self, neighbours: &Neighbours, links: &Links, now: Millis) {
        let since = self.last_round_at.replace(now).unwrap_or(now);
        let passed_ms = (now - since).min(2 * ROUND_MS);
        let watched = neighbours.members.iter().chain(&neighbours.guests);
        let silent = watched.filter(|&&edge| !links.is_fresh(edge, now));
        let so_far = |edge| self.silent_ms.get(edge).copied().unwrap_or(0);
        self.silent_ms = silent.map(|edge| (*edge, so_far(edge) + passed_ms)).collect();
    }

    /// The neighbours that have been silent for `least_ms`, and still are.
    pub fn silent_for(&self, least_ms: u64, links: &Links, now: Millis) -> BTreeSet<EdgeId> {
        let long = self.silent_ms.iter().filter(|&(_, &silent_ms)| silent_ms >= least_ms);
        long.map(|(&edge, _)| edge).filter(|&edge| !links.is_alive(edge, now)).collect()
    }
}
