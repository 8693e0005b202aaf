//! An edge's side of the export: it hands out the start of its logs, and drops what has been committed.
//!
//! A restore undoes later take-overs, so it leaves two destinations that each believe that they are the one.
//! Invariant: a restored disk drops nothing before a take-over, which has a generation above the restore's number.
//! One that `c662031f` has restored serves the first to come, and after its first drop yields only to such a take-over.

use std::collections::{BTreeMap, BTreeSet};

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
    let is_undone = asker.generation <= restoration_at_last_drop(disk);
    let stands =
        |&known: &Destination| !asker.supersedes(known) || is_undone && asker.id != known.id;
    destination(disk).filter(stands).unwrap_or_else(|| {
        store(asker, disk);
        asker
    })
}

/// Has a restored disk serve no destination until one takes over. That one's lost commits can still be noticed.
pub(in crate::edge) fn await_take_over(restoration: u64, disk: &mut dyn Storage) {
    let last = destination(disk).unwrap_or(Destination { id: 0, generation: 0, commits: 0 });
    store(Destination { generation: restoration, ..last }, disk);
}

/// It has no record until something is dropped in a restored cluster.
fn last_drop_key() -> Vec<u8> {
    Space::Edge.key(&[b"restoration at last drop"])
}

fn restoration_at_last_drop(disk: &mut dyn Storage) -> u64 {
    let Some(record) = disk.get(&last_drop_key()) else { return 0 };
    require(stored::decode(&record).ok(), "destination of the export", disk).unwrap_or(0)
}

fn store(destination: Destination, disk: &mut dyn Storage) {
    disk.put(&Space::Destination.key(&[]), &stored::encode(&destination));
}

/// What waits in each log that is not empty, as of the last round.
#[derive(Default)]
pub(in crate::edge) struct Waits {
    logs: BTreeMap<LedgerId, Wait>,
    /// The logs that have been trimmed in this run. Each later receipt names them, even if they are empty.
    trimmed: BTreeSet<LedgerId>,
    /// The era in which it last looked for logs of ledgers that it no longer keeps.
    searched_in: Option<u64>,
    /// The time of day, if the shell has told it.
    unix_s: Option<u64>,
}

struct Wait {
    amount: Offset,
    /// The log had reached entry number `marker` at `marked_at`, and is not yet drained that far.
    marker: u64,
    marked_at: Millis,
    /// How long before `marked_at` that was, if an earlier run of the edge set the marker.
    earlier_ms: Millis,
}

impl Wait {
    /// Goes on from the marker on the disk, or else sets one at the end of `log`.
    fn begin(log: &Log, now: Millis, unix_s: Option<u64>, disk: &mut dyn Storage) -> Self {
        let (mut marker, mut earlier_ms) = (log.end().entries, 0);
        match (unix_s, log.marker(disk)) {
            (Some(unix_s), Some(stored)) => {
                marker = stored.entries;
                earlier_ms = unix_s.saturating_sub(stored.unix_s).saturating_mul(1000);
            }
            (Some(unix_s), None) => log.set_marker(unix_s, disk),
            (None, _) => {}
        }
        Self { amount: Offset::default(), marker, marked_at: now, earlier_ms }
    }

    fn age_ms(&self, now: Millis) -> Millis {
        now.saturating_sub(self.marked_at).saturating_add(self.earlier_ms)
    }
}

impl Waits {
    pub fn status(&self, now: Millis) -> ExportStatus {
        let sum =
            |part: fn(&Wait) -> u64| self.logs.values().map(part).fold(0, u64::saturating_add);
        ExportStatus {
            updates: sum(|wait| wait.amount.updates),
            bytes: sum(|wait| wait.amount.bytes),
            waited_ms: self.logs.values().map(|wait| wait.age_ms(now)).max().unwrap_or(0),
        }
    }
}

impl Edge {
    /// Tells it the time of day, by which the age of what waits for the export outlives a restart.
    /// Devices are told it too, and servers' writes to their tables bear it.
    pub fn set_time(&mut self, unix_ms: u64) {
        self.spool_waits.unix_s = Some(unix_ms / 1000);
        self.state.unix_ms = Some(unix_ms);
        self.state.edits.set_clock(unix_ms);
    }

    /// Drops what the request's receipt covers, and gives the next page.
    pub(in crate::edge) fn drain(
        &mut self,
        request: &DrainRequest,
        now: Millis,
        disk: &mut dyn Storage,
    ) -> Page {
        let mut page = Page {
            // Only with a receipt has the asker checked the commit that this edge names.
            destination: claim(Destination { commits: 0, ..request.destination }, disk),
            entries: Vec::new(),
            receipt: Receipt::default(),
            has_more: false,
            backlog: self.state.ledgers.backlog(),
            charter_digest: self.state.amendments.digest,
        };
        if request.destination.generation == 0 {
            // A take-over counts on from this.
            page.destination.generation =
                page.destination.generation.max(self.charter().restoration);
        }
        if page.destination.id != request.destination.id || request.destination.generation == 0 {
            return page;
        }
        // After a start the disk may be an older one, which gives the same offsets to other entries.
        if request.receipt.run == self.links.run() {
            page.destination = self.take_receipt(request, page.destination, disk);
        }
        let start = |&ledger: &LedgerId| (ledger, Log::open(ledger, disk).start());
        let offsets = self.spool_waits.trimmed.iter().map(start).collect();
        page.receipt = Receipt { run: self.links.run(), offsets };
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

    /// Drops what the receipt covers, and returns the destination as it is then stored.
    ///
    /// The stored commit must have all that was ever dropped. So a receipt is void if another exporter's
    /// has passed it: that one's commit may be lost, and this one would hide the loss.
    fn take_receipt(
        &mut self,
        DrainRequest { destination, receipt }: &DrainRequest,
        known: Destination,
        disk: &mut dyn Storage,
    ) -> Destination {
        let is_passed = self.spool_waits.trimmed.iter().any(|&ledger| {
            let offset = receipt.offsets.get(&ledger).copied().unwrap_or_default();
            !offset.covers(Log::open(ledger, disk).start())
        });
        if is_passed || destination.generation < known.generation {
            return known;
        }
        let restoration = self.charter().restoration;
        for (&ledger, &offset) in &receipt.offsets {
            if Log::open(ledger, disk).trim(offset, disk) {
                self.spool_waits.trimmed.insert(ledger);
                if restoration_at_last_drop(disk) != restoration {
                    disk.put(&last_drop_key(), &stored::encode(&restoration));
                }
            }
        }
        if *destination != known {
            store(*destination, disk);
        }
        *destination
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
            if amount.entries > 0 {
                let wait = earlier.unwrap_or_else(|| Wait::begin(&log, now, waits.unix_s, disk));
                waits.logs.insert(ledger, Wait { amount, ..wait });
            }
        }
    }
}
