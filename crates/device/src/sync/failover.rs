//! Which edge a device tries after one has failed it. The load tool's phones choose in the same way.
//!
//! In a partition most edges cannot finish a given sync: they reach no keeper of the device's ledger,
//! or lack edits that it has shown. So edges that have served it go first. The rest are drawn at
//! random, so that a dead edge's devices spread evenly, and none twice before all have been tried.

use std::time::Duration;

use rand::{Rng, seq::IteratorRandom};

/// What a device remembers of its edges, each named by an `E`.
#[derive(Clone, Debug, Default)]
pub struct Failover<E> {
    /// Where the last sync finished. As a rule that edge keeps the device's ledger.
    finished_at: Option<E>,
    /// The last edge to send the views. It has every edit that the device has shown.
    views_from: Option<E>,
    /// The edges that have failed in this sync.
    tried: Vec<E>,
}

/// How far an attempt got that did not finish its sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reached {
    /// The edge was silent or dead, or refused.
    Nothing,
    /// It answered, but is catching up or lacks edits that the device has shown.
    Answer,
    /// It sent the views, but did not call them current, or the writes safe.
    Views,
}

impl<E: Clone + PartialEq> Failover<E> {
    /// Every edge gets a fresh chance in each sync.
    pub fn begin_sync(&mut self) {
        self.tried = Vec::new();
    }

    /// A sync has finished at `edge`.
    pub fn finish(&mut self, edge: E) {
        *self = Self { finished_at: Some(edge.clone()), views_from: Some(edge), tried: Vec::new() };
    }

    /// Chooses among the `ready` edges, after an attempt at `failed`. `None` if no other is ready.
    pub fn next(
        &mut self,
        failed: E,
        reached: Reached,
        ready: impl Iterator<Item = E> + Clone,
        rng: &mut impl Rng,
    ) -> Option<E> {
        match reached {
            Reached::Views => self.views_from = Some(failed.clone()),
            _ => drop(self.views_from.take_if(|edge| *edge == failed)),
        }
        if !self.tried.contains(&failed) {
            self.tried.push(failed.clone());
        }
        let others = ready.filter(|edge| *edge != failed);
        if others.clone().all(|edge| self.tried.contains(&edge)) {
            self.tried = vec![failed.clone()];
        }
        let untried = others.clone().filter(|edge| !self.tried.contains(edge));
        let has_views = |edge: &E| self.views_from.as_ref() == Some(edge);
        let has_served = |edge: &E| has_views(edge) || self.finished_at.as_ref() == Some(edge);
        // The edge that has just answered may have made the writes safe, so that only the views are left.
        let back = others.clone().find(has_views).filter(|_| reached == Reached::Answer);
        back.or_else(|| untried.clone().find(has_served)).or_else(|| untried.choose(rng))
    }
}

/// How long a sync's first attempt may take to connect, if there is another edge to try.
///
/// An edge needs no time to think for a handshake, so that is given less than the `silence` of any other
/// step. All that a slow link has added to the `least` silence is kept.
pub fn first_connection_limit(silence: Duration, least: Duration) -> Duration {
    silence.saturating_sub(least / 2)
}

/// How long such an attempt waits for the first bytes of TLS, once TCP has `connected_in` a part of its `limit`.
///
/// The kernel answers for an edge that has hung. So this shows the link's round trip, and what comes on top
/// is only the edge's own wait for admission.
pub fn first_answer_limit(limit: Duration, connected_in: Duration) -> Duration {
    limit.mul_f64(0.6).saturating_add(connected_in)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn no_edge_is_tried_twice_before_all_have_been_tried() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut failover = Failover::default();
        let next = |&edge: &u16| failover.next(edge, Reached::Nothing, 0..20, rng);
        let order = Vec::from_iter(std::iter::successors(Some(0), next).take(39));
        assert_eq!(BTreeSet::from_iter(&order[..20]).len(), 20);
        assert_eq!(BTreeSet::from_iter(&order[19..]).len(), 20);
    }

    #[test]
    fn a_device_goes_back_to_the_edges_that_have_served_it_until_they_fail() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let (mut failover, edges) = (Failover::default(), 0..1000_u16);
        failover.finish(7);
        assert_eq!(failover.next(3, Reached::Views, edges.clone(), rng), Some(7));
        assert_eq!(failover.next(7, Reached::Answer, edges.clone(), rng), Some(3));
        let other = failover.next(3, Reached::Nothing, edges.clone(), rng).unwrap();
        let last = failover.next(other, Reached::Answer, edges, rng).unwrap();
        assert_eq!(BTreeSet::from([3, 7, other, last]).len(), 4);
    }

    #[test]
    fn an_edge_that_is_not_ready_is_not_chosen_however_well_it_has_served() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut failover = Failover::default();
        failover.finish(7);
        assert_eq!(failover.next(0, Reached::Answer, 0..2, rng), Some(1));
        assert_eq!(failover.next(1, Reached::Answer, 1..2, rng), None);
    }
}
