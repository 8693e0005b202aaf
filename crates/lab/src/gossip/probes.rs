//! Single writes that are followed until the last edge on their side shows them.

use anyhow::bail;
use driftwood_flow::{Key, RelationId, Replica};
use driftwood_protocol::{EdgeId, Millis};

use super::cluster::Cluster;

/// The promise.
const FRESH_MS: Millis = 5000;

#[derive(Default)]
pub struct Probes {
    open: Vec<Followed>,
    total_lags_ms: Vec<Millis>,
    pub edit_lag_max_ms: Option<Millis>,
}

/// A key that nothing had written before.
#[derive(Clone)]
pub enum Probe {
    Total(RelationId, Key),
    Edit(RelationId, Key),
}

/// Totals that are written in a cluster without a split, each with the time from which its writer has shown it.
#[derive(Default)]
pub struct Owed(Vec<(Probe, EdgeId, Option<Millis>)>);

impl Owed {
    /// Adds the totals that `probes` began to follow at `since` or later. Fails if a current edge lacks an old one.
    pub fn check(
        &mut self,
        probes: &Probes,
        since: Millis,
        cluster: &Cluster,
    ) -> anyhow::Result<()> {
        let new = probes
            .open
            .iter()
            .filter(|it| it.written_at >= since && matches!(it.probe, Probe::Total(..)));
        self.0.extend(new.map(|it| (it.probe.clone(), it.writer, None)));
        for (probe, writer, shown_at) in &mut self.0 {
            if shown_at.is_none() && cluster.lists_of(*writer).is_some_and(|it| probe.is_shown(it))
            {
                *shown_at = Some(cluster.now);
            }
            if shown_at.is_some_and(|at| at + FRESH_MS <= cluster.now)
                && let Some(edge) = cluster.current_without(|it| probe.is_shown(it))
            {
                bail!("edge {edge} is current without what edge {writer} showed five seconds ago");
            }
        }
        self.0.retain(|(probe, ..)| !cluster.all(|it| probe.is_shown(it)));
        Ok(())
    }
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
