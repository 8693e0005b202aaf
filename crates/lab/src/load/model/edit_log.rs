//! The edits that were sent, and the rows that they could have left.
//!
//! The log knows nothing of how replicas merge. It knows only what clients can see, which is when
//! each edit was sent and answered, and these rules: columns merge separately; an edit made after
//! seeing another wins; of concurrent edits either may win; a column edit is not an add.
//! Cost: a question about one row costs the edits of that row. For the rows that the edits leave in
//! no doubt, the answer as of now is kept. Time alone cannot change it, but only settle other doubts.

use std::time::Instant;

use super::clock;
use crate::workload::{Campaign, CampaignId, Change, ContractId, PayloadId, Row};

/// Every edit of every row, each row's in the order sent.
#[derive(Debug)]
pub(super) struct EditLog {
    campaigns: Vec<Vec<Edit>>,
    contracts: Vec<Vec<Edit>>,
    sent: u64,
    /// Each campaign's row or absence. `None` if it may be in doubt.
    sure_rows: Vec<Option<Option<Campaign>>>,
    /// Likewise, whether each contract is active.
    sure_active: Vec<Option<bool>>,
}

/// The edits that an answer must reflect, and those that it may.
#[derive(Clone, Copy, Debug)]
pub(super) struct Window {
    /// Edits accepted by then must show.
    pub settled_at: Instant,
    /// Edits sent by then may show.
    pub answered_at: Instant,
    /// The reader has been shown this payload, so the insert that brought it must show too.
    pub seen: Option<PayloadId>,
}

/// Names an edit in the log, so that its answer can be recorded.
#[derive(Clone, Copy, Debug)]
pub struct SentEdit {
    pub(super) change: Change,
    number: u64,
}

#[derive(Debug)]
struct Edit {
    change: Change,
    /// Its place among all edits.
    number: u64,
    /// The number of the first edit of its request.
    request: u64,
    edge: usize,
    sent_at: Instant,
    /// Its edge had every edit that was accepted by then.
    horizon: Instant,
    /// `None` while there is no ok: it may or may not take effect.
    accepted_at: Option<Instant>,
    /// When it counts as accepted for other edges: later, if a fault may hold it up.
    /// `None` while there is no ok, and if its only copy may have been on a lost disk.
    counts_from: Option<Instant>,
    /// Its edge lost its disk before it had to have spread.
    may_be_lost: bool,
}

impl Edit {
    /// Whether this edit was certainly made after seeing `other`.
    fn follows(&self, other: &Self) -> bool {
        let is_local = self.edge == other.edge && !other.may_be_lost;
        let (accepted_at, known_by) = match is_local {
            true => (other.accepted_at, self.sent_at),
            false => (other.counts_from, self.horizon),
        };
        other.number < self.number
            && (other.request == self.request || accepted_at.is_some_and(|at| at <= known_by))
    }

    /// Whether this edit could have been made after seeing `other`.
    fn may_follow(&self, other: &Self) -> bool {
        self.accepted_at.is_none_or(|at| other.sent_at <= at) && !other.follows(self)
    }

    fn inserted(&self) -> Option<Campaign> {
        if let Change::Insert(_, campaign) = self.change { Some(campaign) } else { None }
    }
}

impl Window {
    pub fn until_now(settled_at: Instant) -> Self {
        Self { settled_at, answered_at: clock::now(), seen: None }
    }

    fn requires(self, edit: &Edit) -> bool {
        edit.counts_from.is_some_and(|at| at <= self.settled_at)
            || edit.inserted().is_some_and(|campaign| Some(campaign.payload) == self.seen)
    }

    fn allows(self, edit: &Edit) -> bool {
        edit.sent_at <= self.answered_at
    }

    /// Whether `edit` may show, and no edit that must show has certainly replaced it.
    fn may_stand(self, edit: &Edit, log: &[Edit], replaces: impl Fn(Change) -> bool) -> bool {
        let replaced_by =
            |later: &Edit| replaces(later.change) && self.requires(later) && later.follows(edit);
        self.allows(edit) && !log.iter().rev().any(replaced_by)
    }

    /// The values that one column of the row made by `insert` may have.
    fn column<'a, T: 'a>(
        self,
        log: &'a [Edit],
        insert: &'a Edit,
        inserted: T,
        written: fn(Change) -> Option<T>,
    ) -> impl Iterator<Item = T> {
        let stands = move |edit| self.may_stand(edit, log, |change| written(change).is_some());
        let updates = log.iter().filter_map(move |edit| {
            written(edit.change).filter(|_| edit.may_follow(insert) && stands(edit))
        });
        stands(insert).then_some(inserted).into_iter().chain(updates)
    }
}

impl EditLog {
    pub fn new(campaigns: usize, contracts: usize) -> Self {
        let empty = |count| std::iter::repeat_with(Vec::new).take(count).collect();
        let (sure_rows, sure_active) = (vec![Some(None); campaigns], vec![None; contracts]);
        Self {
            campaigns: empty(campaigns),
            contracts: empty(contracts),
            sent: 0,
            sure_rows,
            sure_active,
        }
    }

    /// Records one request, whose edits each see those before them.
    pub fn send(
        &mut self,
        changes: impl Iterator<Item = Change>,
        edge: usize,
        sent_at: Instant,
        horizon: Instant,
    ) -> Vec<SentEdit> {
        let request = self.sent;
        let record = |change| {
            let number = self.sent;
            self.sent += 1;
            let edit = Edit {
                change,
                number,
                request,
                edge,
                sent_at,
                horizon,
                accepted_at: None,
                counts_from: None,
                may_be_lost: false,
            };
            self.log_mut(change).push(edit);
            SentEdit { change, number }
        };
        changes.map(record).collect()
    }

    pub fn accept(&mut self, sent: SentEdit, at: Instant, counts_from: Instant) {
        let log = self.log_mut(sent.change);
        // It may rest on an earlier edit of its row, and then shows only once that one does.
        let counts_from =
            log.iter().flat_map(|edit| edit.counts_from).fold(counts_from, Instant::max);
        if let Some(edit) = log.iter_mut().rfind(|edit| edit.number == sent.number) {
            edit.accepted_at = Some(at);
            edit.counts_from = (!edit.may_be_lost).then_some(counts_from);
        }
        let window = Window { settled_at: at, answered_at: at, seen: None };
        match sent.change.row() {
            Row::Campaign(id) => {
                let rows = Vec::from_iter(self.rows(id, window).take(2));
                let is_sure = rows.is_empty() || rows.len() == 1 && !self.may_be_absent(id, window);
                self.sure_rows[id as usize] = is_sure.then(|| rows.first().copied());
            }
            Row::Contract(id) => {
                let [on, off] = [true, false].map(|value| self.may_be(id, value, window));
                self.sure_active[id as usize] = (on != off).then_some(on);
            }
        }
    }

    /// The edits at these edges that were not yet due elsewhere by `horizon` may be gone.
    pub fn lose_disks(&mut self, edges: &[usize], horizon: Instant) {
        let mut in_doubt = Vec::new();
        for edit in self.all_mut().filter(|edit| edges.contains(&edit.edge)) {
            if edit.counts_from.is_none_or(|at| at > horizon) {
                (edit.counts_from, edit.may_be_lost) = (None, true);
                in_doubt.push(edit.change);
            }
        }
        in_doubt.into_iter().for_each(|change| _ = self.log_mut(change));
    }

    /// No edit is held up any longer.
    pub fn release(&mut self, now: Instant) {
        self.all_mut().flat_map(|edit| &mut edit.counts_from).for_each(|at| *at = now.min(*at));
    }

    fn all_mut(&mut self) -> impl Iterator<Item = &mut Edit> {
        self.campaigns.iter_mut().chain(&mut self.contracts).flatten()
    }

    /// Forgets an edit that had no effect.
    pub fn withdraw(&mut self, sent: SentEdit) {
        self.log_mut(sent.change).retain(|edit| edit.number != sent.number);
    }

    /// The edits of the row that `change` is to, which is in doubt from then on.
    fn log_mut(&mut self, change: Change) -> &mut Vec<Edit> {
        match change.row() {
            Row::Campaign(id) => {
                self.sure_rows[id as usize] = None;
                &mut self.campaigns[id as usize]
            }
            Row::Contract(id) => {
                self.sure_active[id as usize] = None;
                &mut self.contracts[id as usize]
            }
        }
    }

    /// The campaign's row if it has one whose contract is active, as of now. `None` if in doubt.
    pub fn sure_row(&self, id: CampaignId) -> Option<Option<Campaign>> {
        let Some(row) = self.sure_rows[id as usize]? else { return Some(None) };
        Some(self.sure_active[row.contract as usize]?.then_some(row))
    }

    /// Every row that the campaign may have.
    pub fn rows(&self, id: CampaignId, window: Window) -> impl Iterator<Item = Campaign> {
        let log = &self.campaigns[id as usize][..];
        let ends_row = |change| matches!(change, Change::Insert(..) | Change::Remove(_));
        let cap = |change| if let Change::SetCap(_, cap) = change { Some(cap) } else { None };
        let contract = |change| if let Change::Move(_, to) = change { Some(to) } else { None };
        let inserts = log.iter().filter_map(|edit| Some((edit, edit.inserted()?)));
        inserts.filter(move |(insert, _)| window.may_stand(insert, log, ends_row)).flat_map(
            move |(insert, row)| {
                window.column(log, insert, row.cap, cap).flat_map(move |cap| {
                    let contracts = window.column(log, insert, row.contract, contract);
                    contracts.map(move |contract| Campaign { contract, cap, ..row })
                })
            },
        )
    }

    /// Whether the campaign may have no row: every insert that must show may have been removed.
    pub fn may_be_absent(&self, id: CampaignId, window: Window) -> bool {
        let log = &self.campaigns[id as usize];
        let removes = || log.iter().rev().filter(|edit| matches!(edit.change, Change::Remove(_)));
        let mut inserts = log.iter().filter(|edit| edit.inserted().is_some());
        inserts.all(|insert| {
            !window.requires(insert)
                || removes().any(|remove| window.allows(remove) && remove.may_follow(insert))
        })
    }

    /// Whether the contract's `active` may be `value`.
    pub fn may_be(&self, id: ContractId, value: bool, window: Window) -> bool {
        let log = &self.contracts[id as usize];
        let sets_value = |edit: &&Edit| edit.change == Change::SetActive(id, value);
        log.iter().filter(sets_value).any(|edit| window.may_stand(edit, log, |_| true))
    }

    /// Whether the edits leave more than one possibility for the campaign or its contract.
    pub fn is_contested(&self, id: CampaignId, window: Window) -> bool {
        let mut rows = self.rows(id, window);
        rows.next().is_some_and(|row| {
            let may_be = |value| self.may_be(row.contract, value, window);
            rows.next().is_some() || self.may_be_absent(id, window) || may_be(true) == may_be(false)
        })
    }

    /// The edits of the campaign, and of any contract that it may have, that may or may not show.
    pub fn unsettled(&self, id: CampaignId, window: Window) -> impl Iterator<Item = Change> {
        let contracts =
            self.rows(id, window).flat_map(|row| &self.contracts[row.contract as usize]);
        let edits = self.campaigns[id as usize].iter().chain(contracts);
        edits.filter(move |edit| window.allows(edit) && !window.requires(edit)).map(|e| e.change)
    }

    /// The campaign's last edits and its contracts', for a person to read.
    pub fn story(&self, id: CampaignId, window: Window) -> String {
        const EDITS_MAX: usize = 4;
        let last = |log: &'_ [Edit]| -> Vec<String> {
            let ago_s = |at: Instant| window.answered_at.duration_since(at).as_secs_f64();
            let line = |edit: &Edit| {
                let ok =
                    edit.accepted_at.map_or("no ok".into(), |at| format!("ok {:.3} s", ago_s(at)));
                let (change, edge, sent_s) = (edit.change, edit.edge, ago_s(edit.sent_at));
                let lost = if edit.may_be_lost { ", disk lost" } else { "" };
                format!("\n    {change:?} at edge {edge}: sent {sent_s:.3} s ago, {ok}{lost}")
            };
            log[log.len().saturating_sub(EDITS_MAX)..].iter().map(line).collect()
        };
        let mut contracts: Vec<_> = self.rows(id, window).map(|row| row.contract).collect();
        contracts.dedup();
        let logs = contracts.into_iter().map(|contract| &self.contracts[contract as usize]);
        [&self.campaigns[id as usize]].into_iter().chain(logs).flat_map(|log| last(log)).collect()
    }
}
