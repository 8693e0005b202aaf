//! Judging a device's [`Check`].
//!
//! A verdict says one bit about totals that the role may know only coarsely, or under other keys. So
//! claims on tallies that it cannot read at all are ignored, and claims that are not held are paced.
//! Of a tally that it reads only through slices, the keys of other slices are ignored too.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{App, RowWrite};
use driftwood_lattice::Lattice;

use super::debts::{Account, AccountId, Debts};
use super::row_review::PARTS_MAX;
use crate::{
    Caller, Check, Claims, Millis, Ticket, Update, Updates, Verdict,
    check::sliced_tallies,
    edge::{Io, State},
};

/// What a check costs its subject if this edge lacks one of its totals.
const LACKING_MS: Millis = 2000;
/// A subject that owes more than this is given a ticket, and no other answer.
const CREDIT_MS: Millis = 8 * LACKING_MS;

pub(super) struct OpenCheck {
    claims: Claims,
    /// The claimed totals, up to the last that this edge lacks.
    totals: Vec<Update>,
    /// The same for the claimed rows.
    rows: Vec<RowWrite>,
    verdict: Verdict,
    is_paced: bool,
    /// It has ignored totals that are outside the caller's slices.
    has_passed_over: bool,
}

impl OpenCheck {
    /// `claimed` is the check's totals, decoded.
    pub fn start(
        Check { claims, ticket }: Check,
        claimed: &Updates,
        caller: &Caller,
        debts: &mut Debts,
        state: &mut State,
        io: &mut Io,
    ) -> Self {
        io.note("devices_checked");
        let is_paced = owed_ms(caller, debts, io.now) > CREDIT_MS;
        let mut totals = if is_paced { Vec::new() } else { claimed.greatest().collect() };
        let rows = take_visible_rows(&mut totals, caller, state);
        let has_passed_over = keep_visible(&mut totals, caller, state);

        let verdict = Verdict::Pending(state.roll_call.renew(ticket));
        let mut check = Self { claims, totals, rows, verdict, is_paced, has_passed_over };
        if !is_paced {
            state.ledgers.show_all(&mut state.tree);
        }
        check.poll(state);
        // A few kilobytes unpack to megabytes, which only a check that is charged may go on holding.
        check.totals.shrink_to_fit();
        check.rows.shrink_to_fit();
        if check.lacks_some() {
            charge_high_guess(caller, debts, io);
        }
        check
    }

    pub fn poll(&mut self, state: &mut State) {
        let Verdict::Pending(ticket) = self.verdict else { return };
        if !self.is_paced {
            self.verdict = self.judge(state.roll_call.renew(Some(ticket)), state);
        }
    }

    fn judge(&mut self, ticket: Ticket, state: &mut State) -> Verdict {
        let is_reached = state.roll_call.has_reached(ticket);
        if is_reached {
            state.ledgers.show_all(&mut state.tree);
        }
        // What is not safe here may be the last copy of something that once was, so it counts too.
        let tree = &state.tree;
        let total_at = |slot| tree.total_at(slot).max(tree.safe_level(slot));
        let total = |cell: &_| tree.cells.find(cell).map_or(0, total_at);
        let is_held =
            |it: &mut Update| it.amount <= total(&it.cell) || tree.cells.is_closed(&it.cell);
        while self.totals.pop_if(is_held).is_some() {}
        let edits = &state.edits;
        let has_row = |it: &mut RowWrite| is_known(it, &edits.vocabulary) && edits.has_row(it);
        while self.rows.pop_if(has_row).is_some() {}
        let is_held = !self.lacks_some()
            && self.claims.version <= state.amendments.version.id()
            && state.edits.seen().covers(&self.claims.edits);
        match is_held {
            true => Verdict::Held,
            false if is_reached => Verdict::Lost,
            false => {
                state.roll_call.want(ticket);
                Verdict::Pending(ticket)
            }
        }
    }

    fn lacks_some(&self) -> bool {
        !self.totals.is_empty() || !self.rows.is_empty()
    }

    pub fn is_ready(&self) -> bool {
        self.is_paced || !matches!(self.verdict, Verdict::Pending(_))
    }

    pub fn verdict(&self) -> Verdict {
        match self.verdict {
            Verdict::Held if self.has_passed_over => Verdict::HeldWithinSlices,
            verdict => verdict,
        }
    }
}

fn owed_ms(caller: &Caller, debts: &Debts, now: Millis) -> Millis {
    debts.owed_ms(AccountId::of(caller, Account::Checks), now)
}

/// Whether a lookup for `caller` may depend on how a number of its choice compares with an exact total.
///
/// A lookup can do without that, and a check cannot. So the last of the credit is left to checks.
pub(super) fn may_guess(caller: &Caller, debts: &Debts, now: Millis) -> bool {
    owed_ms(caller, debts, now) + LACKING_MS <= CREDIT_MS
}

pub(super) fn charge_high_guess(caller: &Caller, debts: &mut Debts, io: &mut Io) {
    debts.charge(AccountId::of(caller, Account::Checks), LACKING_MS, io);
}

/// Takes the row writes out of what a check claims, and returns those of keys that `caller` is sent.
///
/// No other is decoded. Those of one key are joined, so that the edge's own row is read once.
fn take_visible_rows(claimed: &mut Vec<Update>, caller: &Caller, state: &State) -> Vec<RowWrite> {
    let (app, claims) = (&state.amendments.safe_version.app, caller.claims.in_role(&caller.role));
    let is_sent = |Update { cell, .. }: &Update| {
        cell.kind(app).is_some()
            && app.sends_key(&claims, cell.tally, &cell.key[..app[cell.tally].key_len])
    };
    let sent = claimed.extract_if(.., |it| it.is_of_row(app)).filter(is_sent);
    let (mut by_key, mut unknown) = (BTreeMap::<_, RowWrite>::new(), Vec::new());
    for write in sent.filter_map(|it| RowWrite::decode(it.cell.tally, &it.cell.key)) {
        if is_known(&write, &state.edits.vocabulary) {
            (by_key.entry((write.table, write.key.clone())))
                .and_modify(|joined| {
                    if joined.state.part_count() < PARTS_MAX {
                        joined.state.merge(&write.state);
                    }
                })
                .or_insert(write);
        } else {
            unknown.push(write);
        }
    }
    by_key.into_values().chain(unknown).collect()
}

/// An edge cannot have taken a write to a column that none of its SQL files has.
fn is_known(write: &RowWrite, vocabulary: &App) -> bool {
    vocabulary.get(write.table).is_some_and(|table| write.check(table).is_ok())
}

/// Drops the cells that nothing which `caller` may read depends on. Says whether some are of other slices.
pub(super) fn keep_visible(totals: &mut Vec<Update>, caller: &Caller, state: &State) -> bool {
    let app = &state.amendments.safe_version.app;
    let readable = app.relations().filter(|&(id, _)| app.may_read(&caller.role, id));
    let visible = BTreeSet::from_iter(readable.flat_map(|(id, _)| app.variables_of(id)));
    totals.retain(|claim| visible.contains(&claim.cell.tally) && claim.cell.kind(app).is_some());
    keep_within_slices(totals, caller, state)
}

/// Drops the totals that only other claims' slices depend on. Says whether there were any.
fn keep_within_slices(totals: &mut Vec<Update>, caller: &Caller, state: &State) -> bool {
    let (app, count) = (&state.amendments.safe_version.app, totals.len());
    let views =
        app.relations().filter(|&(id, _)| app.is_sliced(id) && app.may_read(&caller.role, id));
    let slices =
        Vec::from_iter(views.map(|(id, _)| state.edits.safe.slice_reads(id, &caller.claims)));
    let tallies = sliced_tallies(app, &caller.role);
    totals.retain(|Update { cell, .. }| {
        !tallies.contains(&cell.tally) || slices.iter().any(|reads| reads(cell.tally, &cell.key))
    });
    totals.len() < count
}
