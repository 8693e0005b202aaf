//! An edge's side of the export: it hands out the start of its logs, and drops what has been committed.

use std::collections::BTreeMap;

use super::log::Log;
use crate::{
    Edge, LedgerId, Millis, Storage,
    export::{Destination, DrainRequest, ExportStatus, Offset, Page, Receipt},
    storage::{Space, require},
    stored,
};

/// The one destination to which this edge gives its logs.
pub(super) fn destination(disk: &mut dyn Storage) -> Option<Destination> {
    let record = disk.get(&Space::Destination.key(&[]))?;
    require(stored::decode(&record).ok(), "destination of the export", disk)
}

/// Takes `asker` for that destination, unless another has as good a claim. Returns the one that stands.
pub(super) fn claim(asker: Destination, disk: &mut dyn Storage) -> Destination {
    destination(disk).filter(|&known| !asker.supersedes(known)).unwrap_or_else(|| {
        disk.put(&Space::Destination.key(&[]), &stored::encode(&asker));
        asker
    })
}

/// What waits in each log that is not empty, as of the last round.
#[derive(Default)]
pub(in crate::edge) struct Waits {
    logs: BTreeMap<LedgerId, Wait>,
    /// The era in which it last looked for logs of ledgers that it no longer keeps.
    searched_in: Option<u64>,
}

struct Wait {
    amount: Offset,
    /// The log had reached entry number `marker` at `marked_at`, and is not yet drained that far.
    marker: u64,
    marked_at: Millis,
}

impl Waits {
    pub fn status(&self, now: Millis) -> ExportStatus {
        let sum =
            |part: fn(&Wait) -> u64| self.logs.values().map(part).fold(0, u64::saturating_add);
        let since = self.logs.values().map(|wait| wait.marked_at).min();
        ExportStatus {
            updates: sum(|wait| wait.amount.updates),
            bytes: sum(|wait| wait.amount.bytes),
            waited_ms: since.map_or(0, |since| now.saturating_sub(since)),
        }
    }
}

impl Edge {
    /// Drops what the request's receipt covers, and gives the next page.
    pub(in crate::edge) fn drain(
        &mut self,
        request: &DrainRequest,
        now: Millis,
        disk: &mut dyn Storage,
    ) -> Page {
        let mut page = Page {
            destination: claim(request.destination, disk),
            entries: Vec::new(),
            receipt: Receipt { run: self.links.run(), offsets: BTreeMap::new() },
            has_more: false,
            backlog: self.state.ledgers.backlog(),
            charter_digest: self.state.amendments.digest,
        };
        if page.destination.id != request.destination.id || request.destination.generation == 0 {
            return page;
        }
        // After a start the disk may be an older one, which gives the same offsets to other entries.
        if request.receipt.run == self.links.run() {
            for (&ledger, &offset) in &request.receipt.offsets {
                Log::open(ledger, disk).trim(offset, disk);
            }
        }
        self.measure_spool(now, disk);
        let ledgers = self.spool_waits.logs.keys();
        let share_bytes = (2 * self.tuning.page_bytes).div_ceil(ledgers.len().max(1)) as u64;
        for &ledger in ledgers {
            let log = Log::open(ledger, disk);
            let mut offset = log.start();
            while offset.entries < log.end().entries
                && offset.since(log.start()).bytes < share_bytes
                && let Some(entry) = log.read(offset.entries, disk)
            {
                offset = offset.after(&entry);
                page.entries.push((ledger, entry));
            }
            page.has_more |= offset.entries < log.end().entries;
            page.receipt.offsets.insert(ledger, offset);
        }
        page
    }

    /// Call it once a round.
    pub(in crate::edge) fn measure_spool(&mut self, now: Millis, disk: &mut dyn Storage) {
        if !self.state.tree.cells.has_exports() {
            return;
        }
        let (waits, layout) = (&mut self.spool_waits, &self.state.amendments.charter.layout);
        let era = self.links.era();
        let ledgers = match waits.searched_in.replace(era) == Some(era) {
            true => {
                layout.ledgers_of(self.identity.seat).chain(waits.logs.keys().copied()).collect()
            }
            false => Vec::from_iter(layout.ledgers()),
        };
        for ledger in ledgers {
            let log = Log::open(ledger, disk);
            let amount = log.end().since(log.start());
            let earlier = waits.logs.remove(&ledger).filter(|it| log.start().entries < it.marker);
            let fresh = Wait { amount, marker: log.end().entries, marked_at: now };
            if amount.entries > 0 {
                waits.logs.insert(ledger, Wait { amount, ..earlier.unwrap_or(fresh) });
            }
        }
    }
}
