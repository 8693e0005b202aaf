//! What the queues add to an edge's testimony, by which `cluster grow`, `replace` and `retire` end.

use driftwood_protocol::{EdgeId, LedgerCopy, Testimony};

use super::{Hook, Hooks, lock, senders};
use crate::api::SENDERS_LEDGER;

/// A retired edge may stop once this many senders have its events, or all that there are.
const RECIPIENTS: usize = 2;

impl Hooks {
    /// Takes back what the core has said, where a queue is still being copied.
    pub async fn qualify(&self, testimony: &mut Testimony) {
        let mut others = senders(&testimony.charter);
        let is_sender = others.contains(&testimony.edge);
        others.retain(|&edge| edge != testimony.edge);
        for (id, _) in testimony.charter.webhooks.iter() {
            let hook = self.get(id);
            let has_copied =
                |edge| hook.as_ref().is_some_and(|it| lock(&it.copied_from).contains(edge));
            if is_sender
                && !others.iter().all(has_copied)
                && let Some(copy) = testimony.ledgers.get_mut(&SENDERS_LEDGER)
            {
                *copy = LedgerCopy::Unconfirmed.min(*copy);
            }
            if testimony.has_handed_over {
                testimony.has_handed_over = match hook {
                    Some(hook) => hook.has_handed_over(&others).await,
                    None => !self.folder_of(id).exists(),
                };
            }
        }
    }
}

impl Hook {
    async fn has_handed_over(&self, senders: &[EdgeId]) -> bool {
        let look = self.with_queue(|queue| Ok((queue.holds_any()?, queue.last_waiting()?)));
        let Ok((false, last)) = look.await else { return false };
        let receipts = lock(&self.receipts);
        let has_all = |edge: &&EdgeId| receipts.get(edge).copied() >= last;
        senders.iter().filter(has_all).count() >= senders.len().min(RECIPIENTS)
    }
}
