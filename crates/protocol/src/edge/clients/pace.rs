//! How fast one subject may make the cluster grow.
//!
//! The SQL file's limits bound one batch, and nothing stops a phone from sending another. So what
//! lasts (amounts, new keys, new writers, batches behind a gap) has a price in time, and a subject
//! that owes too much is told when to come back.
//!
//! Invariant: a subject within its credit is let in whatever the price, so an honest batch is only
//! ever delayed. Cost: a pass over each new batch, and about 1 MB in all. Nothing is stored.

use std::collections::BTreeMap;

use driftwood_flow::{App, Limits, RelationId, TallyKind};

use crate::{
    Caller, Millis, Refusal, Updates, WriterId,
    batch::Batch,
    edge::{Parts, tree::Tree},
};

/// What a subject may owe: ten whole allowances at once.
const CREDIT_MS: Millis = 10 * ALLOWANCE_MS;
/// The price of all that the SQL file allows in one batch.
const ALLOWANCE_MS: Millis = 60_000;
/// The price of any batch.
const BATCH_MS: Millis = 20;
/// The price of a writer, whose mark three keepers hold for ever.
pub(super) const WRITER_MS: Millis = 1000;
/// The price of a batch behind a gap, which is held whole until the gap closes. Each byte adds 1.
const GAP_MS: Millis = 10_000;

/// How far a key's length in a set may exceed the one that this edge knows. An honest device adds
/// one for each write to a length that some edge had. A length of `u64::MAX` could never be beaten.
const LENGTH_JUMP_MAX: u64 = 1 << 24;

const DEBTORS_MAX: usize = 16_384;
const SWEEP_MS: Millis = 10_000;

#[derive(Default)]
pub(super) struct Pace {
    /// When each will have paid for all that it sent.
    debtors: BTreeMap<Debtor, Millis>,
    sweep_at: Millis,
}

/// A subject, in a fixed size.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Debtor(WriterId);

impl Debtor {
    pub fn of(caller: &Caller) -> Self {
        Self(WriterId::of_device(&caller.subject, 0))
    }

    /// The same subject's account for [checks](super::check), which never holds up its uploads.
    pub fn of_checks(caller: &Caller) -> Self {
        Self(WriterId::of_device(&caller.subject, 1))
    }
}

impl Pace {
    /// Charges `price_ms`, unless the subject already owes too much. What is free is always let in.
    pub fn admit(&mut self, debtor: Debtor, price_ms: Millis, now: Millis) -> Result<(), Refusal> {
        let owed_ms = self.owed_ms(debtor, now);
        if price_ms > 0 && owed_ms > CREDIT_MS {
            return Err(Refusal::TooFast { wait_s: (owed_ms - CREDIT_MS).div_ceil(1000) });
        }
        self.charge(debtor, price_ms, now);
        Ok(())
    }

    pub fn owed_ms(&self, debtor: Debtor, now: Millis) -> Millis {
        self.debtors.get(&debtor).map_or(0, |paid_at| paid_at.saturating_sub(now))
    }

    /// Forgets those who have paid, so that an edge keeps nothing for a device that has gone.
    pub fn sweep(&mut self, now: Millis) {
        if self.sweep_at <= now {
            self.sweep_at = now + SWEEP_MS;
            self.debtors.retain(|_, paid_at| now < *paid_at);
        }
    }

    pub fn charge(&mut self, debtor: Debtor, price_ms: Millis, now: Millis) {
        if price_ms == 0 {
            return;
        }
        let paid_at = self.debtors.entry(debtor).or_default();
        *paid_at = now.max(*paid_at).saturating_add(price_ms);
        if self.debtors.len() > DEBTORS_MAX {
            // Forgives the half that owes least, so a crowd cannot wash out a large debt.
            let mut debts = Vec::from_iter(self.debtors.iter().map(|(&debtor, &at)| (at, debtor)));
            let (_, _, most) = debts.select_nth_unstable(DEBTORS_MAX / 2);
            self.debtors = most.iter().map(|&(at, debtor)| (debtor, at)).collect();
        }
    }
}

/// What a device's batch costs now, and what it costs more if a keeper finds it behind a gap.
#[derive(Clone, Copy, Default)]
pub(super) struct Price {
    pub now_ms: Millis,
    pub gap_ms: Millis,
}

impl Price {
    /// Sending again what this edge already has is free.
    pub fn of_upload(
        role: &str,
        batch: &Batch,
        updates: &Updates,
        parts: &Parts,
    ) -> Result<Self, Refusal> {
        let id = batch.id;
        let standing = parts.ledgers.standing(id, false).unwrap_or_default();
        if id.last <= id.after.max(standing.folded) || parts.ledgers.holds(id) {
            return Ok(Self::default());
        }
        let counted = standing.applied.seq.clamp(id.after, id.last) - id.after;
        let Some(price_ms) = price_ms(role, updates, counted as usize, parts)? else {
            return Ok(Self::default());
        };
        let writer_ms = if id.after.max(standing.applied.seq) == 0 { WRITER_MS } else { 0 };
        Ok(Self { now_ms: price_ms + writer_ms, gap_ms: GAP_MS + batch.body.len() as u64 })
    }
}

/// The price of checked `updates` but for the first `counted`. `None` if the role is trusted: it
/// has no limits on these tallies, or could fill a table instead.
pub(super) fn price_ms(
    role: &str,
    updates: &Updates,
    counted: usize,
    parts: &Parts,
) -> Result<Option<Millis>, Refusal> {
    let (app, vocabulary) = (parts.edits.latest.app(), &parts.edits.vocabulary);
    let share_ms = |used: u64, limit: u64| {
        (u128::from(used) * u128::from(ALLOWANCE_MS) / u128::from(limit.max(1))) as Millis
    };
    let prices = usage(vocabulary, updates, counted, &parts.tree)?.into_iter().filter_map(
        |(tally, used)| {
            // A limit that has been lowered no longer refuses a batch, but it does set its price.
            let limits = app.may_write(role, tally).or(vocabulary.may_write(role, tally));
            let limits = limits.filter(|&limits| limits != Limits::NONE)?;
            Some(share_ms(used.amount, limits.amount).max(share_ms(used.keys, limits.keys)))
        },
    );
    Ok(prices.max().filter(|_| !app.may_write_tables(role)).map(|price_ms| BATCH_MS + price_ms))
}

/// For each tally, how much is added, and how many keys are new to this edge.
fn usage(
    app: &App,
    updates: &Updates,
    counted: usize,
    tree: &Tree,
) -> Result<BTreeMap<RelationId, Limits>, Refusal> {
    let (groups, range) = (updates.cells().groups(), counted..updates.len());
    let kinds: Option<Vec<_>> = groups.iter().map(|group| group.kind(app)).collect();
    let kinds = kinds.ok_or(Refusal::UnknownCell)?;
    if kinds.contains(&TallyKind::Set) {
        let cells = Vec::from_iter(updates.cells().iter());
        for (cell, length) in updates.tally(range.clone()).1.map(|(at, n)| (&cells[at], n)) {
            let is_set = app[cell.tally].tally_kind() == Some(TallyKind::Set);
            if is_set && length.saturating_sub(tree.total(cell)) > LENGTH_JUMP_MAX {
                return Err(Refusal::AheadOfEdge(app[cell.tally].name.clone()));
            }
        }
    }
    let mut usage = BTreeMap::new();
    for (group, spent) in
        groups.iter().zip(updates.spent(range, &kinds, |_, _| true).unwrap_or_default())
    {
        let used = usage.entry(group.tally).or_insert(Limits { amount: 0, keys: 0 });
        used.amount = used.amount.saturating_add(spent);
        used.keys += tree.cells.count_unknown(group) as u64;
    }
    Ok(usage)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_neither_grows_the_table_nor_washes_out_a_debt() {
        let debtor = |subject| Debtor::of(&Caller { subject, role: "phone".into() });
        let (mut pace, hostile) = (Pace::default(), debtor("hostile".into()));
        pace.admit(hostile, 2 * CREDIT_MS, 0).unwrap();
        for phone in 0..3 * DEBTORS_MAX {
            pace.admit(debtor(phone.to_string()), ALLOWANCE_MS, 0).unwrap();
            assert!(pace.debtors.len() <= DEBTORS_MAX);
        }
        assert_eq!(pace.admit(hostile, 1, 0), Err(Refusal::TooFast { wait_s: CREDIT_MS / 1000 }));
        assert_eq!(pace.admit(hostile, 1, CREDIT_MS), Ok(()));
        pace.sweep(CREDIT_MS);
        assert_eq!(pace.debtors.len(), 1);
    }
}
