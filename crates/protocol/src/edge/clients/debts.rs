//! What each subject owes an edge, in time.
//!
//! Invariant: a restart forgives no debt of more than [`STORED_MS`]. Debts are paid only while the
//! edge runs, since it has no clock that outlives it. Cost: about 1 MB, and a record for each large debt.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Caller, Millis, OpenError, Storage, WriterId, edge::Io, storage::Space, stored};

/// Nearly every honest device owes less than this, and so costs no write.
const STORED_MS: Millis = 60_000;
const ACCOUNTS_MAX: usize = 16_384;
const SWEEP_MS: Millis = 10_000;

/// What a subject can owe for. Numbers are part of the disk format.
#[derive(Clone, Copy)]
pub(super) enum Account {
    /// All that it has written at this edge.
    Writes = 0,
    /// Its [checks](super::check), which never hold up its writes.
    Checks = 1,
    /// The [growth](super::growth) that this edge has allowed it without asking.
    EdgeGrowth = 2,
    /// The growth that this edge has approved for it, as a keeper.
    ClusterGrowth = 3,
    /// The edits that it has [relayed](crate::relay).
    Relays = 4,
    /// The totals that it has had [looked up](super::lookup).
    Lookups = 5,
}

/// One account of one subject, in a fixed size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::edge) struct AccountId(pub(super) WriterId);

impl AccountId {
    pub(super) fn of(caller: &Caller, account: Account) -> Self {
        Self(WriterId::of_device(caller.subject(), account as u64))
    }

    fn key(self) -> Vec<u8> {
        Space::Debts.key(&[&self.0.0])
    }
}

#[derive(Default)]
pub(super) struct Debts {
    debts: BTreeMap<AccountId, Debt>,
    /// The clock of debts stood at `resumed_ms` when this run began, at `opened_at`.
    resumed_ms: Millis,
    opened_at: Millis,
    sweep_at: Millis,
}

#[derive(Clone, Copy, Default)]
struct Debt {
    /// On the clock of debts.
    paid_at: Millis,
    is_stored: bool,
}

impl Debts {
    pub fn open(disk: &mut dyn Storage, now: Millis) -> Result<Self, OpenError> {
        let (mut debts, mut is_whole) = (Self { opened_at: now, ..Self::default() }, true);
        disk.scan(&Space::Debts.key(&[]), &mut |key, record| match (
            key.last_chunk(),
            stored::decode(record),
        ) {
            (Some(&id), Ok(paid_at)) => {
                debts.debts.insert(AccountId(WriterId(id)), Debt { paid_at, is_stored: true });
            }
            (None, Ok(clock_ms)) => debts.resumed_ms = clock_ms,
            (_, Err(_)) => is_whole = false,
        });
        if is_whole { Ok(debts) } else { Err(OpenError::Damaged("debt")) }
    }

    fn clock_ms(&self, now: Millis) -> Millis {
        self.resumed_ms.saturating_add(now - self.opened_at)
    }

    fn save_clock(&self, disk: &mut dyn Storage, now: Millis) {
        disk.put(&Space::Debts.key(&[]), &stored::encode(&self.clock_ms(now)));
    }

    pub fn owed_ms(&self, account: AccountId, now: Millis) -> Millis {
        self.debts.get(&account).map_or(0, |debt| debt.paid_at.saturating_sub(self.clock_ms(now)))
    }

    pub fn charge(&mut self, account: AccountId, price_ms: Millis, io: &mut Io) {
        if price_ms > 0 {
            let owed_ms = self.owed_ms(account, io.now).saturating_add(price_ms);
            self.set(account, owed_ms, io.disk, io.now);
        }
    }

    fn set(&mut self, account: AccountId, owed_ms: Millis, disk: &mut dyn Storage, now: Millis) {
        let paid_at = self.clock_ms(now).saturating_add(owed_ms);
        let debt = self.debts.entry(account).or_default();
        *debt = Debt { paid_at, is_stored: debt.is_stored || owed_ms > STORED_MS };
        if debt.is_stored {
            disk.put(&account.key(), &stored::encode(&paid_at));
            self.save_clock(disk, now);
        }
        if self.debts.len() > ACCOUNTS_MAX {
            // Forgives the half that owes least, so a crowd cannot wash out a large debt.
            let mut debts = Vec::from_iter(self.debts.iter().map(|(&id, it)| (it.paid_at, id)));
            let (_, &mut middle, _) = debts.select_nth_unstable(ACCOUNTS_MAX / 2);
            self.forget(|account, paid_at| (paid_at, account) <= middle, disk);
        }
    }

    /// Forgets those who have paid, so that an edge keeps nothing for a device that has gone.
    pub fn sweep(&mut self, disk: &mut dyn Storage, now: Millis) {
        if self.sweep_at <= now {
            self.sweep_at = now + SWEEP_MS;
            let clock_ms = self.clock_ms(now);
            self.forget(|_, paid_at| paid_at <= clock_ms, disk);
            if self.debts.values().any(|debt| debt.is_stored) {
                self.save_clock(disk, now);
            }
        }
    }

    fn forget(&mut self, is_forgotten: impl Fn(AccountId, Millis) -> bool, disk: &mut dyn Storage) {
        let forgotten = self.debts.extract_if(.., |&id, debt| is_forgotten(id, debt.paid_at));
        forgotten.filter(|(_, debt)| debt.is_stored).for_each(|(id, _)| disk.delete(&id.key()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStorage;

    fn account(subject: impl ToString) -> AccountId {
        AccountId::of(&Caller::new(&subject.to_string(), "phone"), Account::Writes)
    }

    #[test]
    fn a_crowd_neither_grows_the_table_nor_washes_out_a_debt() {
        let (mut debts, disk) = (Debts::default(), &mut MemoryStorage::default());
        debts.set(account("hostile"), 20 * STORED_MS, disk, 0);
        for phone in 0..3 * ACCOUNTS_MAX {
            debts.set(account(phone), 2 * STORED_MS, disk, 0);
            assert!(debts.debts.len() <= ACCOUNTS_MAX && disk.0.len() <= ACCOUNTS_MAX + 1);
        }
        debts.sweep(disk, 10 * STORED_MS);
        assert_eq!(debts.owed_ms(account("hostile"), 10 * STORED_MS), 10 * STORED_MS);
        assert_eq!((debts.debts.len(), disk.0.len()), (1, 2));
    }

    #[test]
    fn a_restart_neither_forgives_a_debt_nor_takes_back_what_was_paid() {
        let disk = &mut MemoryStorage::default();
        Debts::open(disk, 5).unwrap().set(account("hostile"), 9 * STORED_MS, disk, 70_000);
        for left in (0..=9).rev() {
            let mut debts = Debts::open(disk, 3).unwrap();
            assert_eq!(debts.owed_ms(account("hostile"), 3), left * STORED_MS);
            debts.sweep(disk, 3 + STORED_MS);
        }
        assert_eq!(disk.0.len(), 1, "only the clock is left");
    }
}
