//! Single writes that are followed until the last edge shows them.

use driftwood_flow::{Key, RelationId, Replica};
use driftwood_protocol::Millis;

use super::cluster::Cluster;

#[derive(Default)]
pub struct Probes {
    open: Vec<(Probe, Millis)>,
    pub total_lag_max_ms: Option<Millis>,
    pub edit_lag_max_ms: Option<Millis>,
}

/// A key that nothing had written before.
pub enum Probe {
    Total(RelationId, Key),
    Edit(RelationId, Key),
}

impl Probes {
    pub fn follow(&mut self, probe: Probe, now: Millis) {
        self.open.push((probe, now));
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn poll(&mut self, cluster: &Cluster) {
        let is_everywhere = |(probe, _): &mut (Probe, _)| cluster.all(|edge| probe.is_shown(edge));
        for (probe, written_at) in self.open.extract_if(.., is_everywhere) {
            let max_ms = match probe {
                Probe::Total(..) => &mut self.total_lag_max_ms,
                Probe::Edit(..) => &mut self.edit_lag_max_ms,
            };
            *max_ms = Some(cluster.now - written_at).max(*max_ms);
        }
    }
}

impl Probe {
    fn is_shown(&self, replica: &Replica) -> bool {
        match self {
            Self::Total(tally, key) => replica.level(*tally, key).up > 0,
            Self::Edit(table, key) => replica.catalog().table(*table).get(key).next().is_some(),
        }
    }
}
