//! The SQL file's limits on what one batch may add.
//!
//! An edge cannot refuse a batch without blocking its writer for good. So the device cuts its backlog,
//! however long, into batches that fit, and refuses only a write that would not fit by itself.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{App, Combine, Limits, RelationId};

use crate::Update;

#[derive(Clone, Copy, Default)]
struct Spent {
    amount: u64,
    keys: u64,
}

/// Whether a batch of only `update` is within `limits`.
pub(super) fn fits_alone(app: &App, update: &Update, limits: Limits) -> bool {
    Spent::default().add(cost(app, update), true).fits(limits)
}

/// Whether a batch of all `updates` is within the `limits` on `tally`.
pub(super) fn fit_together(
    app: &App,
    tally: RelationId,
    updates: &[Update],
    limits: Limits,
) -> bool {
    let (mut spent, mut keys) = (Spent::default(), BTreeSet::new());
    let mut updates = updates.iter().filter(|it| it.cell.tally == tally);
    updates.all(|it| spent.add(cost(app, it), keys.insert(&it.cell.key)).fits(limits))
}

/// How many of the first `updates` an edge accepts from `role` as one batch. At least one.
pub(super) fn fitting(app: &App, role: &str, updates: &[Update]) -> usize {
    let mut spent = BTreeMap::new();
    let fits = |update: &&Update| {
        let tally = update.cell.tally;
        let (limits, spent, keys) = spent.entry(tally).or_insert_with(|| {
            (app.may_write(role, tally).unwrap_or(Limits::NONE), Spent::default(), BTreeSet::new())
        });
        spent.add(cost(app, update), keys.insert(update.cell.key.clone())).fits(*limits)
    };
    updates.iter().take_while(fits).count().max(1).min(updates.len())
}

fn cost(app: &App, update: &Update) -> u64 {
    let kind = app.get(update.cell.tally).and_then(|tally| tally.tally_kind());
    if kind.is_some_and(|kind| kind.combine() == Combine::Sum) { update.amount } else { 1 }
}

impl Spent {
    fn add(&mut self, amount: u64, is_new_key: bool) -> Self {
        self.amount = self.amount.saturating_add(amount);
        self.keys = self.keys.saturating_add(is_new_key.into());
        *self
    }

    fn fits(self, limits: Limits) -> bool {
        self.amount <= limits.amount && self.keys <= limits.keys
    }
}
