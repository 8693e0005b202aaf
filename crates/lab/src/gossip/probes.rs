//! Single writes that are followed until the last edge on their side shows them.

use driftwood_flow::{Key, RelationId, Replica};
use driftwood_protocol::{EdgeId, Millis};

use super::cluster::Cluster;

#[derive(Default)]
pub struct Probes {
    open: Vec<Followed>,
    total_lags_ms: Vec<Millis>,
    pub edit_lag_max_ms: Option<Millis>,
}

/// A key that nothing had written before.
pub enum Probe {
    Total(RelationId, Key),
    Edit(RelationId, Key),
}

struct Followed {
    probe: Probe,
    writer: EdgeId,
    written_at: Millis,
}

impl Probes {
    pub fn follow(&mut self, probe: Probe, writer: EdgeId, now: Millis) {
        self.open.push(Followed { probe, writer, written_at: now });
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn open_count(&self) -> usize {
        self.open.len()
    }

    pub fn poll(&mut self, cluster: &Cluster) {
        let is_everywhere =
            |it: &mut Followed| cluster.beside(it.writer).all(|edge| it.probe.is_shown(edge));
        for Followed { probe, written_at, .. } in self.open.extract_if(.., is_everywhere) {
            let lag_ms = cluster.now - written_at;
            match probe {
                Probe::Total(..) => self.total_lags_ms.push(lag_ms),
                Probe::Edit(..) => self.edit_lag_max_ms = self.edit_lag_max_ms.max(Some(lag_ms)),
            }
        }
        self.total_lags_ms.sort_unstable();
    }

    /// The lag that `percent` of the totals kept within.
    pub fn total_lag_ms(&self, percent: usize) -> Option<Millis> {
        let rank = (percent * self.total_lags_ms.len()).div_ceil(100);
        Some(self.total_lags_ms[rank.checked_sub(1)?])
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
