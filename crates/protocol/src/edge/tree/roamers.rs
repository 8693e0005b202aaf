//! The totals that reflect a roaming device's batch, on their way from a keeper to the carrier and one of its members.
//!
//! They are thousands, and would climb three trees for one batch. So the keeper only works them out, and the others
//! store them, and merge them when they next show everything. The carrier merges at once those that reach an alarm.
//!
//! Invariant: what is *kept* is in the log on disk, and is merged before that is emptied, and before anything
//! that must be current or whole is read from the tree. Cost: about 6 KB for each batch, for up to a round.

use driftwood_flow::{Combine, Replica};

use super::{Entries, Node, Slot, Tree, entries::Names};
use crate::{LedgerId, Storage, cell::Keys};

impl Tree {
    /// What `node` would have at `slots`, which are sums, if one of this edge's ledgers under it were raised
    /// to `totals`. `None` if that takes the [floor](super::floor).
    pub fn totals_if_counted(
        &self,
        (ledger, node): (LedgerId, Node),
        slots: &[Slot],
        mut totals: Vec<u64>,
    ) -> Option<Vec<u64>> {
        let (mut place, last) = (self.places[&ledger.into()], self.places[&node]);
        while place != last {
            let parent = self.nodes[place].parent?;
            let (values, sums) = (&self.nodes[place].values, &self.nodes[parent].sums);
            for (total, &slot) in totals.iter_mut().zip(slots) {
                *total = Combine::Sum.apply(sums.get(slot), total.saturating_sub(values.get(slot)));
            }
            place = parent;
        }
        let values = &self.nodes[last].values;
        totals.iter_mut().zip(slots).for_each(|(it, &slot)| *it = values.get(slot).max(*it));
        (!self.saving.is_floor_ahead).then_some(totals)
    }

    /// Stores the totals for a device's batch. More than `prompt_cells` of them may wait to be merged.
    pub fn keep(&mut self, heard: (Node, Entries), prompt_cells: usize, disk: &mut dyn Storage) {
        let (node, entries) = &heard;
        // A write to a set counts on from every level that the edge has.
        let is_sums = |(names, _): &(Names, _)| matches!(names, Names::Listed(group) if self.cells.is_sum(group.tally));
        let may_wait = entries.capacity() > prompt_cells && entries.0.iter().all(is_sums);
        match self.places.get(node).filter(|&&it| may_wait && !self.nodes[it].is_own) {
            Some(&place) => {
                self.kept.push((place, entries.clone()));
                self.log(&[heard], disk);
            }
            None => self.hear(&[heard], disk),
        }
    }

    pub fn merge_kept(&mut self) {
        if self.kept.is_empty() {
            return;
        }
        let mut kept = std::mem::take(&mut self.kept);
        kept.sort_by_key(|&(place, _)| place);
        kept.iter().for_each(|(place, entries)| _ = self.merge(*place, entries));
        self.climb();
        self.meet_floor();
    }

    /// Merges those of some totals that have been [kept](Self::keep) which may change a view of `replica`.
    pub fn merge_beyond_headroom(&mut self, node: Node, entries: &Entries, replica: &Replica) {
        let is_kept = |place: &&usize| self.kept.iter().any(|it| it.0 == **place);
        let Some(&place) = self.places.get(&node).filter(is_kept) else { return };
        let (mut heard, mut beyond) = (self.cells.resolve(entries), Vec::new());
        let values = &self.nodes[place].values;
        for (names, _) in &entries.0 {
            let Names::Listed(group) = names else { return self.merge_kept() };
            let Keys::Ints(keys) = &group.keys else { return self.merge_kept() };
            let may_change = replica.may_change(group.tally);
            beyond.extend(keys.iter().zip(&mut heard).filter_map(|(&key, (slot, total))| {
                let rise = total.saturating_sub(values.get(slot));
                // The replica's headroom does not know of a rise that it has yet to be shown.
                let is_beyond = may_change(key, rise) || self.risen.contains(slot);
                is_beyond.then_some((slot, total))
            }));
        }
        self.count(node, beyond.into_iter());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use driftwood_flow::App;
    use driftwood_lattice::Lane;
    use proptest::{collection::vec, prelude::*};

    use super::{super::Cells, *};
    use crate::{Cell, EdgeId, Layout, MemoryStorage, Tuning, cell::CellList};

    /// The tree of edge 0 among 300, and a cell.
    fn open(disk: &mut MemoryStorage) -> (Tree, Cell) {
        let app = App::from_sql("CREATE TABLE c (k INT PRIMARY KEY, n COUNTER);").unwrap();
        let cell = Cell { tally: app.find("c").unwrap(), lane: Lane::Up, key: 7.into() };
        let (cells, layout) = (Cells::new(Arc::new(app), 0), Layout::for_edges(300));
        (Tree::open(cells, &layout, EdgeId(0), Tuning::default(), disk).unwrap(), cell)
    }

    fn entries(cell: &Cell, total: u64) -> Entries {
        let mut cells = CellList::default();
        cells.push(cell);
        Entries::listed(&cells, &[total])
    }

    #[test]
    fn kept_totals_wait_and_outlive_a_restart_and_the_log() {
        for empties_log in [false, true] {
            let disk = &mut MemoryStorage::default();
            let (mut tree, cell) = open(disk);
            tree.keep((LedgerId(1).into(), entries(&cell, 5)), 0, disk);
            assert_eq!(tree.total(&cell), 0);
            if empties_log {
                tree.empty_log(disk);
            }
            assert_eq!(open(disk).0.total(&cell), 5);
            tree.settle(disk);
            assert_eq!(tree.total(&cell), 5);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn totals_are_worked_out_as_they_would_climb(
            heard in vec((any::<prop::sample::Index>(), 0..50_u64), 0..12),
            counted in 0..50_u64,
        ) {
            let (disk, ledger) = (&mut MemoryStorage::default(), LedgerId(0));
            let (mut tree, cell) = open(disk);
            let slot = tree.cells.slot_of(cell.clone()).unwrap();
            let nodes = Vec::from_iter(tree.places.keys().copied());
            for (node, total) in heard {
                tree.hear(&[(*node.get(&nodes), entries(&cell, total))], disk);
            }
            let path = Vec::from_iter(tree.shape.above(ledger));
            let work_out = |&node| tree.totals_if_counted((ledger, node), &[slot], vec![counted]);
            let worked_out = Vec::from_iter(path.iter().map(work_out));
            tree.count(ledger.into(), [(slot, counted)].into_iter());
            let climbed = path.iter().map(|&node| Some(tree.totals_of(node, &[slot])));
            prop_assert_eq!(worked_out, Vec::from_iter(climbed));
        }
    }
}
