//! How many copies each ledger has, and what to do about those that are short.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::{EdgeId, Layout, LedgerId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{EdgeReport, LedgerStatus, SENDERS_LEDGER, webhooks};

/// A ledger, as those of its keepers that answer describe it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerReport {
    /// Its keepers.
    pub keepers: BTreeSet<u16>,
    /// How many of them answered, and have all that it has folded.
    pub copies: usize,
    /// Keepers that did not answer, or do not answer another keeper.
    pub silent: BTreeSet<u16>,
    /// Keepers that are still recovering its state from the others.
    pub recovering: BTreeSet<u16>,
    /// Keepers that lack something that was folded without them.
    pub behind: BTreeSet<u16>,
    /// The keepers that say that all its disks were lost.
    pub destroyed: BTreeSet<u16>,
    /// Whether it folds. If not, its batches pile up on its keepers.
    pub folding: bool,
    /// It counts nothing more. Its writers are those that have handed over updates in doubt.
    pub sealed: bool,
    /// How many writers have a folded mark.
    pub writers: usize,
    /// Batches that some keeper may still lack.
    pub unfolded_batches: usize,
    /// About how much room they take.
    pub unfolded_bytes: usize,
    /// By how much its published totals exceed what any keeper has counted, summed over its keys.
    pub uncounted: u64,
    /// By how much totals that have outlived their writes stand above its counts, summed over the keys.
    #[serde(default)]
    pub lost: u64,
    /// The keeper without which the other two fold, in a pact.
    #[serde(default)]
    pub left_out: Option<u16>,
    /// Whether it has no trouble, and is not short of its published totals.
    pub whole: bool,
    /// Its trouble, or else `sealed`, `short` or `whole`.
    pub state: String,
    /// What is wrong with its keepers, if anything.
    pub trouble: Option<String>,
    /// What to do, if anything.
    pub advice: Option<String>,
}

/// What a ledger's keepers say of it, by seat.
type Accounts<'a> = BTreeMap<u16, &'a LedgerStatus>;

pub(super) fn ledgers(edges: &[EdgeReport], layout: &Layout) -> BTreeMap<u16, LedgerReport> {
    let mut ledgers = BTreeMap::<u16, (BTreeSet<u16>, Accounts)>::new();
    let statuses = || edges.iter().flat_map(|edge| &edge.status);
    let informed = statuses().filter(|it| it.layout_version >= layout.version());
    let informed = BTreeSet::from_iter(informed.map(|it| it.edge));
    for ledger in layout.ledgers() {
        // An edge that has this layout, or a later one, speaks for itself.
        let keepers = layout.keepers(ledger).iter().map(|edge| edge.0);
        let keepers = keepers.filter(|seat| !informed.contains(seat));
        keepers.for_each(|seat| _ = ledgers.entry(ledger.0).or_default().0.insert(seat));
    }
    for status in statuses() {
        for kept in &status.ledgers {
            if informed.contains(&status.edge) {
                let keepers = kept.mates.iter().chain([&status.edge]);
                ledgers.entry(kept.ledger).or_default().0.extend(keepers);
            } else if !layout.keepers(LedgerId(kept.ledger)).contains(&EdgeId(status.edge)) {
                // It has not heard that the ledger has gone to others.
                continue;
            }
            ledgers.entry(kept.ledger).or_default().1.insert(status.edge, kept);
        }
    }
    let report = |(id, (keepers, accounts))| {
        let copying = (id == SENDERS_LEDGER.0).then(|| webhooks::copying_senders(edges, layout));
        (id, LedgerReport::new(id, keepers, &accounts, &copying.unwrap_or_default()))
    };
    ledgers.into_iter().map(report).collect()
}

impl LedgerReport {
    fn new(
        id: u16,
        keepers: BTreeSet<u16>,
        accounts: &Accounts,
        copying_senders: &BTreeSet<u16>,
    ) -> Self {
        let all = || accounts.values();
        let seats_where = |holds: fn(&LedgerStatus) -> bool| {
            BTreeSet::from_iter(accounts.iter().filter(|(_, it)| holds(it)).map(|(&seat, _)| seat))
        };
        let down = Vec::from_iter(keepers.iter().copied().filter(|it| !accounts.contains_key(it)));
        let mut report = Self {
            silent: all().flat_map(|it| &it.silent).chain(&down).copied().collect(),
            recovering: seats_where(|it| !it.awaited.is_empty() || it.copying_export),
            behind: all().flat_map(|it| &it.behind).copied().collect(),
            destroyed: seats_where(|it| it.destroyed),
            folding: all().any(|it| it.folding),
            sealed: all().any(|it| it.sealed),
            writers: all().map(|it| it.writers).max().unwrap_or(0),
            unfolded_batches: all().map(|it| it.unfolded_batches).max().unwrap_or(0),
            unfolded_bytes: all().map(|it| it.unfolded_bytes).max().unwrap_or(0),
            uncounted: all().map(|it| it.uncounted).min().unwrap_or(0),
            lost: all().map(|it| it.lost).max().unwrap_or(0),
            left_out: all().find_map(|it| it.left_out),
            keepers,
            ..Self::default()
        };
        report.recovering.extend(copying_senders);
        let short = &(&report.recovering | &report.behind) | &report.destroyed;
        report.copies = accounts.keys().filter(|seat| !short.contains(seat)).count();
        report.trouble = report.describe_trouble();
        let is_copying_export = all().any(|it| it.copying_export);
        report.advice = report.advise(id, &down, is_copying_export, !copying_senders.is_empty());
        report.whole = report.trouble.is_none() && !report.is_short();
        report.state = match &report.trouble {
            Some(trouble) => trouble.clone(),
            None if report.sealed => "sealed".into(),
            None if report.is_short() => "short".into(),
            None => "whole".into(),
        };
        report
    }

    /// Whether some total stands above what its keepers have counted.
    pub fn is_short(&self) -> bool {
        self.uncounted > 0 || self.lost > 0
    }

    fn describe_trouble(&self) -> Option<String> {
        let behind = &self.behind - &self.silent;
        let kinds = [
            ("silent", &self.silent),
            ("recovering", &self.recovering),
            ("behind", &behind),
            ("destroyed", &self.destroyed),
        ];
        let kinds = kinds.into_iter().filter(|(_, keepers)| !keepers.is_empty());
        let texts = kinds.map(|(word, keepers)| format!("{word}: {}", list(keepers)));
        texts.reduce(|all, next| format!("{all}; {next}"))
    }

    fn advise(
        &self,
        id: u16,
        down: &[u16],
        is_copying_export: bool,
        is_copying_events: bool,
    ) -> Option<String> {
        let start = match down {
            [seat] => {
                format!("Start edge {seat}, or if it is gone, `driftwood cluster replace {seat}`.")
            }
            _ => format!(
                "Start edges {}, or `driftwood cluster replace` each that is gone.",
                list(down)
            ),
        };
        Some(if !self.destroyed.is_empty() {
            format!(
                "All its disks were lost. Restore one from a backup, or `driftwood ledger seal {id}`."
            )
        } else if down.len() == self.keepers.len() {
            format!("No keeper answers, so its writes wait on other edges. {start}")
        } else if let Some(seat) = self.left_out {
            let remedy = if down.is_empty() { "Check the network to that edge." } else { &start };
            format!(
                "A pact has left out edge {seat}: new counts have only two keepers until it is back, \
                 and nothing piles up. {remedy}"
            )
        } else if !down.is_empty() && self.folding {
            format!("The others fold what they have, so nothing piles up. {start}")
        } else if !down.is_empty() {
            format!("It does not fold, so batches pile up. {start}")
        } else if !self.silent.is_empty() {
            "Its keepers run, but do not all reach each other. Check the network between them."
                .into()
        } else if is_copying_export {
            "A keeper is copying what is not yet exported. That ends sooner if the exporter runs."
                .into()
        } else if is_copying_events {
            "A keeper is copying the events that wait for a webhook. Erase no disk until it has."
                .into()
        } else if self.trouble.is_some() {
            format!(
                "A keeper is copying it, which takes seconds. If that never ends, empty its folder, \
                 or if that is the last copy of a lost ledger, `driftwood ledger seal {id} --anyway`."
            )
        } else if self.uncounted > 0 {
            format!(
                "Its published totals are {} above what its keepers have, and hide as many later updates. \
                 If disks were lost and that does not fall, `driftwood ledger seal {id} --anyway`.",
                self.uncounted
            )
        } else if self.lost > 0 {
            format!(
                "Totals that include it have outlived their writes, and hide its next {} counts. \
                 Those are safe, and are exported. It ends when the counts pass the totals.",
                self.lost
            )
        } else {
            return None;
        })
    }
}

/// The seats, with commas between them.
pub fn list<'a>(seats: impl IntoIterator<Item = &'a u16>) -> String {
    Vec::from_iter(seats.into_iter().map(u16::to_string)).join(", ")
}
