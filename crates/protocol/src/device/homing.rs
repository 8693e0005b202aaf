//! Which ledger counts a device's next write.
//!
//! A batch for a ledger that the edge does not keep costs an extra hop, and a ledger that cannot
//! fold makes the outbox grow. But each move takes a fresh writer, whose mark stays for good. So a
//! device moves only when it has settled elsewhere, or has waited long; one that roams stays put.

use serde::{Deserialize, Serialize};

use crate::{Home, LedgerId};

/// So many syncs in a row, at edges that all keep one other ledger, make it the home.
const AWAY_SYNCS: u8 = 3;

/// Longer than a keeper takes to restart or be replaced.
const STALLED_MS: u64 = 10 * 60 * 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Homing {
    pub home: LedgerId,
    /// The ledger that the latest syncs had in common, and how many they were.
    away: Option<(LedgerId, u8)>,
    stalled_since_ms: Option<u64>,
}

/// How the open stream fared in a sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Folding {
    /// There is no open stream, so a move costs nothing.
    NoWriter,
    /// More was folded, or nothing was waiting.
    Moving,
    /// Nothing was folded, though some updates have been safe since an earlier sync.
    Stalled,
}

impl Homing {
    pub fn new(home: LedgerId) -> Self {
        Self { home, away: None, stalled_since_ms: None }
    }

    /// Takes in a sync at an edge that keeps `homes`. Returns whether the device has moved.
    pub(super) fn observe(&mut self, now_ms: u64, homes: &[Home], folding: Folding) -> bool {
        let since_ms = self.stalled_since_ms.map_or(now_ms, |since_ms| since_ms.min(now_ms));
        self.stalled_since_ms = (folding == Folding::Stalled).then_some(since_ms);

        let is_at_home = homes.iter().any(|it| it.ledger == self.home);
        let others = homes.iter().filter(|it| it.complete && it.ledger != self.home);
        let mut others = others.map(|it| it.ledger);
        let first_other = others.clone().next();
        self.away = match self.away {
            _ if is_at_home => None,
            Some((ledger, syncs)) if others.any(|other| other == ledger) => {
                Some((ledger, syncs.saturating_add(1)))
            }
            _ => first_other.map(|ledger| (ledger, 1)),
        };
        let destination = match self.away {
            Some((ledger, AWAY_SYNCS..)) => Some(ledger),
            Some((ledger, _)) if folding == Folding::NoWriter => Some(ledger),
            _ => first_other.filter(|_| self.has_long_stalled(now_ms)),
        };
        destination.map(|ledger| *self = Self::new(ledger)).is_some()
    }

    /// Leaves a home that is sealed: for one of this edge's, or else for the first that is not.
    pub fn flee(&mut self, sealed: &[LedgerId], homes: &[Home]) {
        let nearest = homes.iter().min_by_key(|it| !it.complete).map(|it| it.ledger);
        let first = || (0..=u16::MAX).map(LedgerId).find(|ledger| !sealed.contains(ledger));
        if sealed.contains(&self.home) {
            *self = Self::new(nearest.or_else(first).unwrap_or(self.home));
        }
    }

    pub fn has_long_stalled(&self, now_ms: u64) -> bool {
        self.stalled_since_ms.is_some_and(|since_ms| now_ms.saturating_sub(since_ms) >= STALLED_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keeping(ledger: u16, complete: bool) -> [Home; 1] {
        [Home { ledger: LedgerId(ledger), complete }]
    }

    #[test]
    fn a_device_that_roams_stays_put() {
        let mut homing = Homing::new(LedgerId(0));
        for ledger in [1, 1, 2, 3, 1, 1, 0, 1, 1] {
            assert!(!homing.observe(0, &keeping(ledger, true), Folding::Moving));
        }
        assert!(homing.observe(0, &keeping(1, true), Folding::Moving));
        assert_eq!(homing.home, LedgerId(1));
    }

    #[test]
    fn no_device_moves_to_a_ledger_that_cannot_fold() {
        let mut homing = Homing::new(LedgerId(0));
        for step in 0..10 {
            assert!(!homing.observe(step * STALLED_MS, &keeping(1, false), Folding::Stalled));
        }
        assert!(homing.observe(10 * STALLED_MS, &keeping(1, true), Folding::Stalled));
    }

    #[test]
    fn any_folding_restarts_the_wait() {
        let mut homing = Homing::new(LedgerId(0));
        homing.observe(0, &keeping(0, true), Folding::Stalled);
        homing.observe(1, &keeping(0, true), Folding::Moving);
        assert!(!homing.observe(STALLED_MS, &keeping(1, true), Folding::Stalled));
    }
}
