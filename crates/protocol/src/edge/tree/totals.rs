//! One node's vector of totals, with its digests and the times of its changes.

use std::collections::VecDeque;

use super::{
    Cells, ClosedSlots, Entries, Slot, SlotSet, Unpacked, Vector,
    vector::{Counts, PAGE, Page, slots_of},
};
use crate::cell::mix;

#[derive(Default)]
pub(super) struct Totals {
    /// The place of the node above.
    pub parent: Option<usize>,
    /// Whether the edge keeps a ledger under it.
    pub is_own: bool,
    pub values: Counts,
    /// What its children come to.
    pub sums: Counts,
    /// The slots at which `sums` has risen since `values` last followed it.
    pub unclimbed: SlotSet,
    pub is_unsaved: bool,
    /// The length of its record.
    pub stored_bytes: usize,
    changed_at: Vector<u32>,
    /// The first tick of which `changed_at` knows. Most nodes are never reported, and have none.
    followed_from: Option<u32>,
    last_changed_at: u32,
    digests: Option<(Buckets, u64)>,
    /// The rises that `digests` does not have yet.
    undigested: Vec<Rise>,
    /// The last rises that `digests` has, without a gap, the oldest first.
    digested: VecDeque<Rise>,
}

struct Rise {
    slot: Slot,
    before: u64,
    after: u64,
}

/// With more rises than this, the digests are worked out afresh.
const UNDIGESTED_MAX: usize = 4096;
/// A peer that is behind by more rises than this is sent whole buckets.
const DIGESTED_MAX: usize = UNDIGESTED_MAX;

/// Digests of a vector's parts, with which two edges find where they differ.
#[derive(Clone, Debug)]
pub(in crate::edge) struct Buckets(pub(super) Vec<u64>);

impl Buckets {
    const COUNT: usize = 128;

    fn of(fingerprint: u64) -> usize {
        fingerprint as usize % Self::COUNT
    }

    fn of_all(totals: &Counts, cells: &Cells) -> Self {
        let mut sums = [0_u64; Self::COUNT];
        for (slot, total) in totals.iter().take(cells.len()) {
            let fingerprint = cells.fingerprint(slot);
            let sum = &mut sums[Self::of(fingerprint)];
            *sum = sum.wrapping_add(Self::term(fingerprint, total));
        }
        Self(sums.into())
    }

    fn after(mut self, rises: &[Rise], cells: &Cells) -> Self {
        for rise in rises {
            let fingerprint = cells.fingerprint(rise.slot);
            let [before, after] = [rise.before, rise.after].map(|it| Self::term(fingerprint, it));
            let sum = &mut self.0[Self::of(fingerprint)];
            *sum = sum.wrapping_sub(before).wrapping_add(after);
        }
        self
    }

    /// What a total adds to its bucket. One multiplication mixes well enough, since a fingerprint is a
    /// hash already. But the greatest total would give all ones for every cell, and its fractions for many.
    #[inline]
    fn term(fingerprint: u64, total: u64) -> u64 {
        let product = u128::from(fingerprint) * u128::from(total);
        match product as u64 ^ (product >> 64) as u64 {
            u64::MAX => mix(fingerprint, total),
            term => term,
        }
    }
}

impl Totals {
    pub fn new(parent: Option<usize>, is_own: bool) -> Self {
        Self { parent, is_own, ..Self::default() }
    }

    /// Takes each of `totals` that is higher, and tells `rose` of its slot and of its total
    /// before and after. Says whether there was any.
    #[inline]
    pub fn raise(
        &mut self,
        totals: impl Iterator<Item = (Slot, u64)>,
        tick: u32,
        mut rose: impl FnMut(Slot, u64, u64),
    ) -> bool {
        let (mut has_risen, is_followed) = (false, self.followed_from.is_some());
        self.values.warm(totals.size_hint().0);
        self.changed_at.warm(totals.size_hint().0);
        totals.for_each(|(slot, after)| {
            let before = self.values.get(slot);
            if after > before {
                self.values.set(slot, after);
                if is_followed {
                    *self.changed_at.entry(slot) = tick;
                }
                self.note_rise(Rise { slot, before, after });
                has_risen = true;
                rose(slot, before, after);
            }
        });
        if has_risen {
            (self.last_changed_at, self.is_unsaved) = (tick, true);
        }
        has_risen
    }

    /// The same for a whole page, whose `totals` become what it now has. Gives a bit for each that has risen.
    #[inline]
    pub fn raise_page(
        &mut self,
        page: u32,
        before: &mut Page,
        totals: &mut Page,
        tick: u32,
    ) -> u64 {
        self.values.read_page(page, before);
        let mut bits = 0;
        for (total, &before) in totals.iter_mut().zip(&*before).rev() {
            bits = bits << 1 | u64::from(*total > before);
            *total = before.max(*total);
        }
        if bits == 0 {
            return 0;
        }
        self.values.set_page(page, totals);
        if self.followed_from.is_some() {
            for (at, changed_at) in self.changed_at.page_mut(page).iter_mut().enumerate() {
                *changed_at =
                    std::hint::select_unpredictable(bits >> at & 1 == 1, tick, *changed_at);
            }
        }
        if self.digests.is_some() {
            for slot in slots_of(page, bits) {
                let at = slot as usize % PAGE;
                self.note_rise(Rise { slot, before: before[at], after: totals[at] });
            }
        }
        (self.last_changed_at, self.is_unsaved) = (tick, true);
        bits
    }

    #[inline]
    fn note_rise(&mut self, rise: Rise) {
        if self.digests.is_some() {
            self.undigested.push(rise);
            if self.undigested.len() > UNDIGESTED_MAX {
                (self.digests, self.undigested) = Default::default();
            }
        }
    }

    pub fn forget(&mut self, closed: &ClosedSlots) {
        self.values.forget(closed);
        self.sums.forget(closed);
        self.digests = None;
    }

    /// Notes when each total changes, after the tick that is `now`.
    pub fn follow(&mut self, now: u32) -> u32 {
        *self.followed_from.get_or_insert(now + 1)
    }

    /// At least the totals that have changed after `tick`, if any have.
    pub fn changed_since(&mut self, tick: u32, now: u32, cells: &mut Cells) -> Option<Unpacked> {
        let is_unknown = self.follow(now) - 1 > tick;
        (self.last_changed_at > tick).then(|| {
            let changed = self.changed_at.iter().filter(|it| it.1 > tick).map(|it| it.0);
            let few = Vec::from_iter(changed.take(cells.len() / 64 + 1));
            if !is_unknown && few.len() <= cells.len() / 64 {
                let totals = few.into_iter().map(|slot| (slot, self.values.get(slot)));
                return cells.entries_of(totals.filter(|it| it.1 > 0).collect()).into();
            }
            self.values.warm(usize::MAX);
            self.changed_at.warm(usize::MAX);
            cells.unpacked(|slot| {
                u64::from(is_unknown | (self.changed_at.get(slot) > tick)) * self.values.get(slot)
            })
        })
    }

    /// A digest of each bucket, and one of them all.
    pub fn digests(&mut self, cells: &Cells) -> &(Buckets, u64) {
        let old = self.digests.take_if(|_| !self.undigested.is_empty());
        self.digests.get_or_insert_with(|| {
            let rises = std::mem::take(&mut self.undigested);
            let sums = match old {
                Some((buckets, _)) => {
                    let sums = buckets.after(&rises, cells).0;
                    let excess = (self.digested.len() + rises.len()).saturating_sub(DIGESTED_MAX);
                    self.digested.drain(..excess);
                    self.digested.extend(rises);
                    sums
                }
                None => {
                    self.digested = VecDeque::new();
                    Buckets::of_all(&self.values, cells).0
                }
            };
            let all = sums.iter().fold(0, |all, &sum| mix(all, sum));
            (Buckets(sums), all)
        })
    }

    /// The totals in the buckets whose digests differ from `theirs`. Where their digest is one that the
    /// bucket had lately, only those that have risen since.
    pub fn unlike(&mut self, theirs: &Buckets, cells: &mut Cells) -> Entries {
        let mut past = self.digests(cells).0.clone();
        if past.0 == theirs.0 {
            return Entries::default();
        }
        let differs = |past: &Buckets, slot| {
            let at = Buckets::of(cells.fingerprint(slot));
            theirs.0.get(at) != Some(&past.0[at])
        };
        let mut is_sent = vec![false; cells.len()];
        for &Rise { slot, before, after } in self.digested.iter().rev() {
            if differs(&past, slot) {
                past = past.after(&[Rise { slot, before: after, after: before }], cells);
                is_sent[slot as usize] = true;
            }
        }
        is_sent.iter_mut().zip(0..).for_each(|(is_sent, slot)| *is_sent |= differs(&past, slot));
        cells.entries(|slot| u64::from(is_sent[slot as usize]) * self.values.get(slot))
    }
}

#[cfg(test)]
mod tests {
    use driftwood_flow::App;
    use driftwood_lattice::Lane;

    use super::*;
    use crate::Cell;

    #[test]
    fn digests_do_not_depend_on_when_they_were_last_asked_for() {
        let app = App::from_sql("CREATE TABLE c (k INT PRIMARY KEY, n COUNTER);").unwrap();
        let (tally, mut cells) = (app.find("c").unwrap(), Cells::new(app.into(), 0));
        (0..5000)
            .for_each(|key| _ = cells.slot_of(Cell { tally, lane: Lane::Up, key: key.into() }));
        let mut followed = Totals::default();
        for (count, total) in [3, 1, 0, 4095, 4096, 4097, 5000, 2].into_iter().zip(1..) {
            followed.raise((0..count).map(|slot| (slot, total << 31)), 1, |_, _, _| {});
            let mut fresh = Totals::default();
            fresh.raise(followed.values.iter(), 1, |_, _, _| {});
            assert_eq!(followed.digests(&cells).1, fresh.digests(&cells).1, "after {count} rises");
        }
    }

    #[test]
    fn a_peer_is_sent_what_has_risen_or_else_whole_buckets() {
        let app = App::from_sql("CREATE TABLE c (k INT PRIMARY KEY, n COUNTER);").unwrap();
        let (tally, mut cells) = (app.find("c").unwrap(), Cells::new(app.into(), 0));
        (0..9000)
            .for_each(|key| _ = cells.slot_of(Cell { tally, lane: Lane::Up, key: key.into() }));
        let mut totals = Totals::default();
        totals.raise((0..9000).map(|slot| (slot, 1)), 1, |_, _, _| {});
        let theirs = totals.digests(&cells).0.clone();
        let steps = [(0, 0), (3, 3), (300, 300), (200, 300), (4000, 9000), (5000, 9000)];
        for ((count, sent), total) in steps.into_iter().zip(2..) {
            totals.raise((0..count).map(|slot| (slot, total)), 1, |_, _, _| {});
            let entries = totals.unlike(&theirs, &mut cells);
            let slots = Vec::from_iter(cells.resolve(&entries).filter(|it| it.1 > 0));
            assert_eq!(slots.iter().filter(|it| it.0 < count).count(), count as usize);
            assert!(slots.len() <= sent && 2 * slots.len() >= sent, "after {count} rises");
        }
    }
}
