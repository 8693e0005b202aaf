//! How fast one subject may write.
//!
//! The SQL file's limits bound one batch, and nothing stops a phone from sending another. So what
//! lasts (amounts, new keys, new writers, gaps in a sequence) has a price in time, and a subject
//! that owes too much is told when to come back. What takes room is also charged as
//! [growth](super::growth), which all edges share.
//!
//! Invariant: a subject within its credit is let in whatever the price, so an honest batch is only
//! ever delayed. Cost: a pass over each batch.

use std::{collections::BTreeMap, iter::Sum, ops::Add};

use driftwood_flow::{App, Limits, RelationId, TallyKind};

use super::{
    debts::{Account, AccountId, Debts},
    growth,
    row_review::RowUsage,
};
use crate::{
    Caller, Millis, Refusal, Updates,
    batch::Batch,
    cell::Keys,
    edge::{Io, State},
    wire,
};

/// What a subject may owe: ten whole allowances at once.
pub(super) const CREDIT_MS: Millis = 10 * ALLOWANCE_MS;
/// The price of all that the SQL file allows in one batch.
const ALLOWANCE_MS: Millis = 60_000;
/// The price of any batch, and as growth that of a span in the marks.
const BATCH_MS: Millis = 20;
/// The price of a batch behind a gap, whose span three keepers hold until the gap closes. One for an
/// unknown ledger is held whole, and each byte adds 1.
const GAP_MS: Millis = 10_000;
/// A batch costs at least 1 ms for this many bytes, since an edge that is cut off holds it whole.
/// For an unknown ledger that is growth too.
const BATCH_BYTES_PER_MS: usize = 64;
/// An upload that is declined costs 1 ms for this many updates.
const SIFTED_UPDATES_PER_MS: usize = 10;
/// As growth, keys that are not integers also cost 1 ms for this many bytes, which all edges hold.
const KEY_BYTES_PER_MS: usize = 16;
/// A write to a row costs 1 ms for this many bytes of that row, which goes to every edge again.
const REWRITTEN_BYTES_PER_MS: usize = 1024;

/// A key's length in a set may exceed the one that this edge knows by one or two of these steps. An
/// honest device adds one for each write to a length that some edge had. A length of `u64::MAX` could
/// never be beaten. The limit moves in whole steps, or a refusal would tell a writer the length.
const LENGTH_STEP: u64 = 1 << 24;

/// One attempt to let a request in.
pub(super) struct Pace<'a> {
    pub debts: &'a mut Debts,
    /// The growth that keepers have approved for it.
    pub approved_ms: Millis,
    /// Set if it was refused only because this much growth needs their approval.
    pub unapproved_ms: Option<Millis>,
}

impl Pace<'_> {
    /// Refuses a subject that owes too much.
    pub fn check_credit(&self, caller: &Caller, now: Millis) -> Result<(), Refusal> {
        match excess_ms(self.debts, AccountId::of(caller, Account::Writes), now) {
            0 => Ok(()),
            wait_ms => Err(too_fast(wait_ms)),
        }
    }

    /// Charges `price`, unless the subject already owes too much. What is free is always let in.
    pub fn admit(
        &mut self,
        caller: &Caller,
        price: Price,
        state: &State,
        io: &mut Io,
    ) -> Result<(), Refusal> {
        let account = AccountId::of(caller, Account::Writes);
        let wait_ms = excess_ms(self.debts, account, io.now);
        if price.now_ms > 0 && wait_ms > 0 {
            return Err(too_fast(wait_ms));
        }
        let (growth_ms, layout) =
            (price.growth_ms.saturating_sub(self.approved_ms), &state.amendments.charter.layout);
        if growth_ms > 0 && !growth::take_from_share(caller, growth_ms, layout, self.debts, io) {
            self.unapproved_ms = Some(price.growth_ms);
            return Err(too_fast(1));
        }
        self.debts.charge(account, price.now_ms, io);
        Ok(())
    }
}

/// How long until the account is within its credit.
pub(super) fn excess_ms(debts: &Debts, account: AccountId, now: Millis) -> Millis {
    debts.owed_ms(account, now).saturating_sub(CREDIT_MS)
}

pub(super) fn too_fast(wait_ms: Millis) -> Refusal {
    Refusal::TooFast { wait_s: wait_ms.div_ceil(1000) }
}

/// What a write costs.
#[derive(Clone, Copy, Default)]
pub(super) struct Price {
    /// At this edge.
    pub now_ms: Millis,
    /// At this edge too, if a keeper then finds it behind a gap.
    pub gap_ms: Millis,
    /// At all edges together, for the most room that it can take for good.
    pub growth_ms: Millis,
}

impl Price {
    /// Of a writer, whose mark three keepers hold for ever.
    pub const WRITER: Self = Self { now_ms: 1000, gap_ms: 0, growth_ms: BATCH_MS };

    /// Of finding which of so many `updates` to decline.
    pub fn of_sifting(updates: usize) -> Self {
        Self { now_ms: BATCH_MS + (updates / SIFTED_UPDATES_PER_MS) as Millis, ..Self::default() }
    }

    /// Sending again what this edge already has is free.
    pub fn of_upload(
        roles: &[&str],
        batch: &Batch,
        updates: &Updates,
        state: &State,
    ) -> Result<Self, Refusal> {
        let id = batch.id;
        if id.last == id.after || state.ledgers.holds(id) {
            return Ok(Self::default());
        }
        let standing = state.ledgers.standing(id, false).unwrap_or_default();
        let (applied, is_folded) = (standing.applied.run(), standing.folded.covers(id.run()));
        if batch.is_note() {
            // A span, and the mark that says how far the writer is in doubt.
            let spans = Self { now_ms: BATCH_MS, gap_ms: GAP_MS, growth_ms: 2 * BATCH_MS };
            let is_new = id.after.max(applied.last) == 0;
            return Ok(if is_new { spans + Self::WRITER } else { spans });
        }
        let follows = applied.after <= id.after && id.after <= applied.last;
        let counted = if follows { applied.within(id.run()).len() } else { 0 };
        let price = Self::of_updates(roles, updates, batch.body.len(), counted as usize, state)?;
        let Some(mut price) = price.filter(|it| !is_folded || it.growth_ms > 0) else {
            return Ok(Self::default());
        };
        if id.after.max(applied.last) == 0 {
            price = price + Self::WRITER;
        }
        // A carrier cannot tell yet whether there is a gap.
        if !follows {
            price.growth_ms += BATCH_MS;
        }
        price.gap_ms = GAP_MS;
        if !state.ledgers.exists(id.ledger) {
            price.growth_ms += BATCH_MS + (batch.body.len() / BATCH_BYTES_PER_MS) as Millis;
            price.gap_ms += batch.body.len() as Millis;
        }
        Ok(price)
    }

    /// Of checked `updates` of so many `bytes`, without the amounts of the first `counted`. `None` if
    /// the role is trusted: it has no limits on these tallies, or could fill a table instead.
    /// Of several `roles`, the least limits count, and only the first may be trusted.
    pub fn of_updates(
        roles: &[&str],
        updates: &Updates,
        bytes: usize,
        counted: usize,
        state: &State,
    ) -> Result<Option<Self>, Refusal> {
        let (app, vocabulary) = (state.edits.latest.app(), &state.edits.vocabulary);
        let share_ms = |used: u64, limit: u64| {
            (u128::from(used) * u128::from(ALLOWANCE_MS)).div_ceil(limit.max(1).into()) as Millis
        };
        let (mut dearest, size_ms) = (None, (bytes / BATCH_BYTES_PER_MS) as Millis);
        for (tally, used) in usage(vocabulary, updates, counted, state)? {
            // A limit that has been lowered no longer refuses a batch, but it does set its price.
            let limits_of =
                |role: &&str| app.may_write(role, tally).or(vocabulary.may_write(role, tally));
            let limits = roles.iter().filter_map(limits_of).reduce(super::admission::least);
            let Some(limits) = limits.filter(|&limits| limits != Limits::NONE) else { continue };
            let keys_ms = share_ms(used.keys, limits.keys);
            let price: &mut Self =
                dearest.get_or_insert(Self { now_ms: size_ms, ..Self::default() });
            price.now_ms = price.now_ms.max(share_ms(used.amount, limits.amount)).max(keys_ms);
            price.now_ms =
                price.now_ms.max((used.rewritten_bytes / REWRITTEN_BYTES_PER_MS) as Millis);
            let bytes_ms = (used.key_bytes / KEY_BYTES_PER_MS) as Millis;
            price.growth_ms = price.growth_ms.max(keys_ms).max(bytes_ms);
        }
        let batch = Self { now_ms: BATCH_MS, ..Self::default() };
        Ok(dearest.filter(|_| !app.may_write_tables(roles[0])).map(|price| price + batch))
    }

    /// How many of a request's uploads are taken: about one allowance, and at least one that has a
    /// price. Otherwise a subject with any credit left would get sixteen allowances for it.
    pub fn count_taken(prices: &[Self]) -> usize {
        let mut sum = Self::default();
        let fits = |&&price: &&Self| {
            let is_first = sum.now_ms == 0;
            sum = sum + price;
            is_first || price.now_ms == 0 || sum.now_ms.max(sum.growth_ms) <= ALLOWANCE_MS
        };
        prices.iter().take_while(fits).count()
    }
}

impl Add for Price {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            now_ms: self.now_ms.saturating_add(other.now_ms),
            gap_ms: self.gap_ms.saturating_add(other.gap_ms),
            growth_ms: self.growth_ms.saturating_add(other.growth_ms),
        }
    }
}

impl Sum for Price {
    fn sum<I: Iterator<Item = Self>>(prices: I) -> Self {
        prices.fold(Self::default(), Self::add)
    }
}

/// What some updates add to one tally.
#[derive(Default)]
struct Usage {
    amount: u64,
    /// The keys that are new to this edge, and the size of those that are not integers.
    keys: u64,
    key_bytes: usize,
    rewritten_bytes: usize,
}

fn usage(
    app: &App,
    updates: &Updates,
    counted: usize,
    State { tree, edits, .. }: &State,
) -> Result<BTreeMap<RelationId, Usage>, Refusal> {
    let (groups, range) = (updates.cells().groups(), counted..updates.len());
    let kinds: Option<Vec<_>> = groups.iter().map(|group| group.kind(app)).collect();
    let kinds = kinds.ok_or(Refusal::UnknownCell)?;
    if kinds.contains(&TallyKind::Set) {
        let cells = Vec::from_iter(updates.cells().iter());
        // Another keeper may count those that this one skips.
        for (cell, length) in updates
            .tally(std::slice::from_ref(&(0..updates.len())))
            .1
            .map(|(at, n)| (&cells[at], n))
        {
            let is_set =
                app[cell.tally].tally_kind() == Some(TallyKind::Set) && !tree.cells.is_closed(cell);
            if is_set && length / LENGTH_STEP > tree.total(cell) / LENGTH_STEP + 1 {
                return Err(Refusal::AheadOfEdge(app[cell.tally].name.clone()));
            }
        }
    }
    let of_rows = |(table, rows): (_, RowUsage)| {
        let RowUsage { new_keys: keys, added_bytes: key_bytes, rewritten_bytes } = rows;
        (table, Usage { amount: 0, keys, key_bytes, rewritten_bytes })
    };
    let mut usage = BTreeMap::from_iter(RowUsage::of(updates, edits).into_iter().map(of_rows));
    for (group, spent) in
        groups.iter().zip(updates.spent(range, &kinds, |_, _| true).unwrap_or_default())
    {
        let used = usage.entry(group.tally).or_default();
        used.amount = used.amount.saturating_add(spent);
        if !tree.cells.is_live(group.tally) {
            continue;
        }
        used.keys += tree.cells.count_unknown(group) as u64;
        if let Keys::Any(_) = group.keys {
            let unknown = group.cells().filter(|cell| tree.cells.is_new(cell));
            used.key_bytes += unknown.map(|cell| wire::size(&cell.key)).sum::<usize>();
        }
    }
    Ok(usage)
}
