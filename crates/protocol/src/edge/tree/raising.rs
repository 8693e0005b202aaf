//! How a total that rises reaches the root, and from there the views.
//!
//! In a storm nearly every total rises between two reports. Then whole [pages](PAGE) are raised, with no
//! branch on any one total. A few totals are raised one by one.

use driftwood_flow::{Combine, Replica};

use super::{
    Slot, SlotSet, Totals, Tree,
    vector::{Counts, PAGE, Page, slots_of},
};

/// With so many slots of a page to raise, it is quicker to raise all.
const DENSE_SLOTS: u32 = 16;

impl Tree {
    /// Raises each parent to its children's sum. A level at a time, so that cache misses overlap.
    pub(super) fn climb(&mut self) {
        for step in 0..self.path.len() {
            let place = self.path[step];
            let Totals { sums, unclimbed, .. } = &mut self.nodes[place];
            let (sums, pages) = (std::mem::take(sums), Vec::from_iter(unclimbed.take_pages()));
            let (mut few, mut totals) = (Vec::new(), [0; PAGE]);
            for (page, bits) in pages {
                match bits.count_ones() {
                    DENSE_SLOTS.. => {
                        sums.read_page(page, &mut totals);
                        self.raise_page(place, page, &mut totals);
                    }
                    _ => few.extend(slots_of(page, bits)),
                }
            }
            self.raise_each(place, few.iter().map(|&slot| (slot, sums.get(slot))));
            self.nodes[place].sums = sums;
        }
    }

    /// Raises one node and its parent's sums. Says whether any total rose.
    #[inline]
    pub(super) fn raise(
        &mut self,
        place: usize,
        totals: impl Iterator<Item = (Slot, u64)>,
    ) -> bool {
        if totals.size_hint().0 < PAGE || totals.size_hint().0 < self.cells.many() {
            return self.raise_each(place, totals);
        }
        let mut by_slot = vec![0; self.cells.len().next_multiple_of(PAGE)];
        totals.for_each(|(slot, total)| {
            // A vector has zeros beyond the last slot.
            if let Some(most) = by_slot.get_mut(slot as usize) {
                *most = total.max(*most);
            }
        });
        self.raise_all(place, by_slot)
    }

    /// The same with a total for each slot.
    pub(super) fn raise_all(&mut self, place: usize, mut by_slot: Vec<u64>) -> bool {
        by_slot.resize(by_slot.len().next_multiple_of(PAGE), 0);
        let pages = (0..).zip(by_slot.as_chunks_mut().0);
        pages.fold(false, |has_risen, (page, totals)| {
            has_risen | self.raise_page(place, page, totals)
        })
    }

    #[inline]
    fn raise_each(&mut self, place: usize, totals: impl Iterator<Item = (Slot, u64)>) -> bool {
        let (below, above) = self.nodes.split_at_mut(place + 1);
        let node = &mut below[place];
        let has_risen = match node.parent.map(|parent| &mut above[parent - place - 1]) {
            Some(Totals { sums, unclimbed, .. }) => {
                sums.warm(totals.size_hint().0);
                node.raise(totals, self.tick, |slot, before, after| {
                    pass_up(sums, self.cells.combine(slot), slot, before, after);
                    unclimbed.insert(slot);
                    self.touched.insert(slot);
                })
            }
            None => node.raise(totals, self.tick, |slot, before, after| {
                self.sum += u128::from(after - before);
                self.risen.insert(slot);
                self.touched.insert(slot);
            }),
        };
        self.changes += u64::from(has_risen);
        has_risen
    }

    fn raise_page(&mut self, place: usize, page: u32, after: &mut Page) -> bool {
        let mut before = [0; PAGE];
        let bits = self.nodes[place].raise_page(page, &mut before, after, self.tick);
        if bits == 0 {
            return false;
        }
        let rises = after.iter().zip(&before).map(|(after, before)| after - before);
        match self.nodes[place].parent.map(|parent| &mut self.nodes[parent]) {
            Some(Totals { sums, unclimbed, .. }) => {
                if self.cells.are_sums(page) {
                    let mut all = [0; PAGE];
                    sums.read_page(page, &mut all);
                    all.iter_mut()
                        .zip(rises)
                        .for_each(|(it, by)| *it = Combine::Sum.apply(*it, by));
                    sums.set_page(page, &all);
                } else {
                    for slot in slots_of(page, bits) {
                        let at = slot as usize % PAGE;
                        pass_up(sums, self.cells.combine(slot), slot, before[at], after[at]);
                    }
                }
                unclimbed.set_bits(page, bits);
            }
            None => {
                self.sum += rises.map(u128::from).sum::<u128>();
                self.risen.set_bits(page, bits);
            }
        }
        self.touched.set_bits(page, bits);
        self.changes += 1;
        true
    }

    /// Raises the cell of each of `slots` in `replica` to its `total`, and empties the set.
    ///
    /// `total` must give the root's, but at the slots of the overlay and at the `exceptions`.
    pub fn raise_replica(
        &self,
        replica: &mut Replica,
        slots: &mut SlotSet,
        exceptions: &SlotSet,
        mut total: impl FnMut(Slot) -> u64,
    ) {
        if slots.len_up_to(PAGE) < PAGE || slots.len_up_to(usize::MAX) < self.cells.many() {
            let totals = Vec::from_iter(slots.take().into_iter().map(|slot| (slot, total(slot))));
            return self.cells.raise(replica, &totals);
        }
        let mut overlaid = SlotSet::default();
        self.overlay.slots().for_each(|slot| overlaid.insert(slot));
        let root = &self.nodes[self.nodes.len() - 1].values;
        let mut by_slot = vec![0; self.cells.len().next_multiple_of(PAGE)];
        for (page, bits) in slots.take_pages() {
            let totals = &mut by_slot.as_chunks_mut().0[page as usize];
            root.read_page(page, totals);
            for slot in slots_of(page, exceptions.bits_of(page) | overlaid.bits_of(page)) {
                let at = slot as usize % PAGE;
                totals[at] = if bits >> at & 1 == 1 { total(slot) } else { 0 };
            }
        }
        self.cells.raise_all(replica, &by_slot);
    }
}

/// Has a parent's `sums` follow a child that has risen.
#[inline]
fn pass_up(sums: &mut Counts, combine: Combine, slot: Slot, before: u64, after: u64) {
    let amount = if combine == Combine::Sum { after - before } else { after };
    sums.set(slot, combine.apply(sums.get(slot), amount));
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use driftwood_flow::App;
    use driftwood_lattice::Lane;
    use proptest::{collection::vec, prelude::*};

    use super::{super::Cells, *};
    use crate::{Cell, EdgeId, Layout, MemoryStorage, Tuning};

    const SQL: &str = "CREATE TABLE a (k BIGINT PRIMARY KEY, n COUNTER);
                       CREATE TABLE b (k BIGINT PRIMARY KEY, n MAXIMUM);";

    /// Its first pages have only sums, and the others maxima too.
    fn tree(app: &Arc<App>) -> Tree {
        let mut cells = Cells::new(app.clone(), 0);
        for key in (-2..298).rev() {
            let tally = app.find(if key < 100 && key % 3 == 0 { "b" } else { "a" }).unwrap();
            cells.slot_of(Cell { tally, lane: Lane::Up, key: key.into() }).unwrap();
        }
        let disk = &mut MemoryStorage::default();
        Tree::open(cells, &Layout::for_edges(30), EdgeId(0), Tuning::default(), disk).unwrap()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn pages_are_raised_as_single_totals_are(
            steps in vec((any::<usize>(), vec((any::<u64>(), 1..90_u32), 300)), 1..6),
        ) {
            let app = Arc::new(App::from_sql(SQL).unwrap());
            let mut both = [(); 2].map(|()| (tree(&app), Replica::new(app.clone())));
            for (place, draws) in steps {
                let totals = (0..).zip(draws.iter().map(|&(it, by)| it.unbounded_shr(by)));
                let totals = Vec::from_iter(totals);
                for ((tree, replica), at_once) in both.iter_mut().zip([300, 1]) {
                    for some in totals.chunks(at_once) {
                        tree.raise(place % tree.nodes.len(), some.iter().copied());
                        tree.climb();
                        let (mut risen, none) = (std::mem::take(&mut tree.risen), SlotSet::default());
                        tree.raise_replica(replica, &mut risen, &none, |it| tree.total_at(it));
                    }
                }
                let [many, single] = both.each_mut().map(|(tree, replica)| {
                    let digests = Vec::from_iter(tree.nodes.iter_mut().map(|it| it.digests(&tree.cells).1));
                    let cells = (0..300).map(|slot| tree.cells.cell(slot));
                    let levels = Vec::from_iter(cells.map(|it| replica.level(it.tally, &it.key).up));
                    assert!((0..).zip(&levels).all(|(slot, &it)| it == tree.total_at(slot)));
                    (digests, levels, tree.sum())
                });
                prop_assert_eq!(many, single);
            }
        }
    }
}
