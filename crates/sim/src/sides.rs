//! The judge of counts during a split.
//!
//! A *side* is a set of edges that have all reached each other for five seconds, and no others. A current
//! edge must show at least the sum, over the ledgers, of the most that a keeper on its side had counted
//! and published five seconds before. A keeper publishes what three disks hold.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use driftwood_lattice::{Lattice, Level};
use driftwood_protocol::{EdgeId, Millis};

use super::{record::Place, schema::WIDEST, world::World};

impl World {
    /// `is_sound` says whether the second edge has run on time, and been heard by the first, ever `since`.
    pub fn check_counts_of_its_side(
        &self,
        id: EdgeId,
        since: Millis,
        is_sound: impl Fn(EdgeId, EdgeId) -> bool,
    ) -> Result<bool> {
        let is_linked =
            |a, b| is_sound(a, b) && !self.network.is_cut((a, b)) && !self.network.is_cut((b, a));
        let (side, rest): (Vec<_>, Vec<_>) =
            self.seats().partition(|&it| it == id || is_linked(id, it));
        let has_crossed = |route| self.network.heard_at.get(&route).is_some_and(|&at| since < at);
        let is_a_side = || {
            side.iter().all(|&a| {
                side.iter().all(|&b| a == b || is_linked(a, b))
                    && rest.iter().all(|&b| !has_crossed((a, b)) && !has_crossed((b, a)))
            })
        };
        // A keeper that is new, or has lost its disk, holds batches before it counts them.
        if self.record.disks_lost > 0 || self.layout.version() > 0 {
            return Ok(false);
        }
        let mut due = BTreeMap::<Place, Level>::new();
        for ledger in self.layout.ledgers() {
            let mut greatest = BTreeMap::<Place, Level>::new();
            for keeper in self.layout.keepers(ledger).iter().filter(|it| side.contains(it)) {
                let process = self.edges[usize::from(keeper.0)].process.as_ref();
                for (place, total) in
                    process.iter().flat_map(|it| it.shown.published(ledger, since))
                {
                    greatest.entry(place).or_default().merge(&total);
                }
            }
            for (place, total) in greatest {
                let sum = due.entry(place).or_default();
                *sum = Level { up: sum.up + total.up, down: sum.down + total.down };
            }
        }
        let last = &self.edges[usize::from(id.0)].reading;
        let may_lack = due.iter().any(|(&place, sum)| !last.level(place).covers(sum));
        let is_split = !rest.is_empty() && !due.is_empty();
        // A look at every pair is dear, and matters only if there is something to report.
        if !(may_lack || is_split) || !is_a_side() {
            return Ok(false);
        }
        if may_lack {
            let reading = self.read_edge(id)?;
            for (&place @ (tally, key), sum) in due.iter().filter(|it| !reading.is_closed(*it.0)) {
                let (name, shown) = (&WIDEST[tally].name, reading.level(place));
                ensure!(
                    shown.covers(sum),
                    "edge {id} is current with {name}[{key}] at {shown:?}, but the keepers among {side:?} had published {sum:?}"
                );
            }
        }
        Ok(is_split)
    }
}
