//! Cap lag: from the impression that reaches a cap until the last edge drops the campaign.
//! Removal lag: the same, from an operator's removal.
//!
//! The clock starts when the batch or the edit first leaves its client, and stops when the last
//! edge's change stream delivers the removal. Both ends err against the system.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::{Duration, Instant},
};

use super::{
    Model, clock,
    edit_log::{EditLog, Window},
    horizon::STALENESS_MAX,
};
use crate::workload::{CampaignId, Change};

/// The caps reached in a run, or its removals.
#[derive(Clone, Debug, Default)]
pub struct CapLags {
    /// The lag of each. One that some edge never dropped counts until now.
    pub lags: Vec<Duration>,
    /// Those of them that began clear of every [interruption](Model::interrupt).
    pub calm_lags: Vec<Duration>,
    /// Impressions sent beyond those caps, or after those removals, before the last edge dropped
    /// the campaign.
    pub impressions_past: u64,
    /// Those left out because an edit near that time could also have listed or dropped the campaign.
    pub edited: usize,
}

/// Why a campaign must leave the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    Cap,
    Removal,
}

#[derive(Debug, Default)]
pub(super) struct CapWatch {
    /// Each campaign's, in order.
    departures: BTreeMap<(CampaignId, Cause), Vec<Departure>>,
    interruptions: Vec<Range<Instant>>,
}

#[derive(Debug)]
struct Departure {
    /// The cap, or the impressions sent before the removal.
    count: u64,
    at: Instant,
    /// Edits accepted by then had reached every edge.
    settled_at: Instant,
    dropped_by: BTreeSet<u16>,
    /// When the latest of those edges dropped it, and the impressions sent by then.
    last_drop: (Instant, u64),
}

impl CapWatch {
    pub fn begin(&mut self, campaign: CampaignId, cause: Cause, count: u64, settled_at: Instant) {
        let (at, dropped_by) = (clock::now(), BTreeSet::new());
        let departure = Departure { count, at, settled_at, dropped_by, last_drop: (at, count) };
        self.departures.entry((campaign, cause)).or_default().push(departure);
    }

    fn is_calm(&self, at: Instant) -> bool {
        !self.interruptions.iter().any(|span| span.start < at + STALENESS_MAX && at < span.end)
    }
}

impl Model {
    /// Some edges will be stopped or cut off during `span`, so lags then measure the fault.
    pub fn interrupt(&self, span: Range<Instant>) {
        self.caps.lock().interruptions.push(span);
    }

    /// An edge's list has just lost a campaign.
    pub fn dropped(&self, edge: usize, campaign: CampaignId) {
        let mut caps = self.caps.lock();
        let both = caps.departures.range_mut((campaign, Cause::Cap)..=(campaign, Cause::Removal));
        for departure in both.filter_map(|(_, all)| all.last_mut()) {
            if departure.dropped_by.insert(edge as u16) {
                departure.last_drop = (clock::now(), self.sent(campaign));
            }
        }
    }

    /// The lags, over these edges, of the caps reached since `start`.
    pub fn cap_lags(&self, start: Instant, edges: &[usize]) -> CapLags {
        self.lags(Cause::Cap, start, edges)
    }

    /// The lags, over these edges, of the listed campaigns that were removed since `start`.
    pub fn removal_lags(&self, start: Instant, edges: &[usize]) -> CapLags {
        self.lags(Cause::Removal, start, edges)
    }

    /// Starts the clock of each removal of a listed campaign. Call it before they are logged.
    pub(super) fn time_removals(&self, changes: &[Change]) {
        let (latest, settled_at) = (self.latest(), self.floor().settled_at());
        for &change in changes {
            if let Change::Remove(id) = change
                && self.sent(id) < latest.caps[id as usize]
            {
                self.caps.lock().begin(id, Cause::Removal, self.sent(id), settled_at);
            }
        }
    }

    fn lags(&self, cause: Cause, start: Instant, edges: &[usize]) -> CapLags {
        let (caps, edits) = (self.caps.lock(), self.edits.read());
        let mut found = CapLags::default();
        for (&(id, _), departures) in caps.departures.iter().filter(|(key, _)| key.1 == cause) {
            for departure in departures.iter().filter(|departure| departure.at >= start) {
                let Departure { at, settled_at, dropped_by, .. } = departure;
                let by_all = edges.iter().all(|&edge| dropped_by.contains(&(edge as u16)));
                let (end, sent) =
                    if by_all { departure.last_drop } else { (clock::now(), self.sent(id)) };
                let window = Window { settled_at: *settled_at, answered_at: end, seen: None };
                if is_sole_cause(&edits, id, cause, *at, window) {
                    found.lags.push(end - *at);
                    found.calm_lags.extend(caps.is_calm(*at).then_some(end - *at));
                    found.impressions_past += sent - departure.count;
                } else {
                    found.edited += 1;
                }
            }
        }
        found
    }
}

/// Whether nothing else in the window could have listed or dropped the campaign. A removal must
/// also have had an ok, and have outlived its edge's disk.
fn is_sole_cause(log: &EditLog, id: CampaignId, cause: Cause, at: Instant, window: Window) -> bool {
    let unsettled = Vec::from_iter(log.unsettled(id, window));
    match cause {
        Cause::Cap => unsettled.is_empty() && !log.is_contested(id, window),
        Cause::Removal => {
            let (before, after) = (
                Window { answered_at: at, ..window },
                Window { settled_at: clock::now(), ..window },
            );
            unsettled == [Change::Remove(id)]
                && !log.is_contested(id, before)
                && log.rows(id, after).next().is_none()
        }
    }
}
