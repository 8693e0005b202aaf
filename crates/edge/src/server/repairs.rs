//! Log lines that say what the cluster has repaired, and what its repairs wait for.

use std::{sync::Arc, time::Duration};

use driftwood_protocol::Layout;

use crate::{api::list, http::Service};

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Logs each change once, for as long as the edge runs.
pub(super) async fn log_repairs(service: Arc<Service>) {
    let mut charters = service.charter.clone();
    let (mut charter, mut waits) = (charters.borrow_and_update().clone(), Vec::new());
    while !matches!(tokio::time::timeout(LOOK_EVERY, charters.changed()).await, Ok(Err(_))) {
        let before = std::mem::replace(&mut charter, charters.borrow_and_update().clone());
        if before.layout.version() != charter.layout.version() {
            log_changes(&before.layout, &charter.layout);
        }
        // Not `read`, which would have the views brought up to date first.
        let read = service.inbox.wait(|committed| Some(committed.repairs_await()));
        let Ok(latest) = read.await else { continue };
        for wait in latest.iter().filter(|&it| !waits.contains(it)) {
            tracing::warn!("a repair waits for {wait}");
        }
        waits = latest;
    }
}

fn log_changes(before: &Layout, after: &Layout) {
    for edge in after.edges().filter(|&it| before.is_away(it) != after.is_away(it)) {
        match after.is_away(edge) {
            true => tracing::warn!(edge = edge.0, "an edge was silent for too long, and is away"),
            false => tracing::info!(edge = edge.0, "an edge that was away has rejoined"),
        }
    }
    for ledger in after.ledgers().filter(|&it| before.keepers(it) != after.keepers(it)) {
        let [from, to] = [before, after].map(|it| list(it.keepers(ledger).iter().map(|it| &it.0)));
        tracing::info!(ledger = ledger.0, from, to, "a ledger has other keepers");
    }
}
