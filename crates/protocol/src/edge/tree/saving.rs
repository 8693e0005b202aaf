//! The tree on disk: a record for each node, and a log of what has raised the siblings since.
//! The log also has flooded [levels](super::levels).
//!
//! Invariant: the disk gives each sibling as it is in memory, with what is [kept](super::roamers), at every commit. Their sum would keep
//! reads from going backward too. But if it outlived a ledger, no sibling would ever
//! come to it again, and it would hide later counts. What the edge's own ledgers count is in their books.
//!
//! Cost: each report that has news is written, in a commit that reads need anyway. One that has most of a
//! node's totals replaces its record, and any other is logged as it came.

use std::{collections::BTreeMap, ops::Range};

use driftwood_flow::Combine;

use super::{Entries, Node, Slot, Tree};
use crate::{EdgeId, LedgerId, OpenError, Storage, Tuning, storage::Space, stored};

/// The log is emptied when it is so many hundredths as long as the nodes' records. All
/// edges' logs fill alike, so the seat chooses. Otherwise all would be slow at the same moment.
const GROWTH: Range<usize> = 400..600;

/// A record of the log is a list of these.
type Heard = (Node, Entries);

#[derive(Default)]
pub(super) struct Saving {
    records: u64,
    log_bytes: usize,
    least_bytes: usize,
    growth: usize,
    /// What the log began with.
    carried_over_bytes: usize,
    /// The [floor](super::floor) was above the siblings at the start.
    pub is_floor_ahead: bool,
}

impl Saving {
    pub fn new(me: EdgeId, tuning: Tuning) -> Self {
        let growth = GROWTH.start + usize::from(me.0) % GROWTH.len();
        Self { least_bytes: tuning.log_bytes / 8, growth, ..Self::default() }
    }
}

impl Tree {
    pub(super) fn load(&mut self, disk: &mut dyn Storage) -> Result<(), OpenError> {
        stored::load_each(&Space::Tree.key(&[]), "totals", disk, |_, record| {
            let (node, entries) = stored::decode(record).ok()?;
            if let Some(&place) = self.places.get(&node) {
                self.merge(place, &entries);
                self.nodes[place].is_unsaved = false;
                self.nodes[place].stored_bytes = record.len();
            }
            Some(())
        })?;
        stored::load_each(&Space::Heard.key(&[]), "log of totals", disk, |_, record| {
            for (node, entries) in stored::decode::<Vec<Heard>>(record).ok()? {
                // Before storage version 11, the log also had totals of nodes that the edge does not hold.
                if let Some(&place) = self.places.get(&node) {
                    self.merge(place, &entries);
                }
            }
            self.saving.records += 1;
            self.saving.log_bytes += record.len();
            Some(())
        })?;
        let slots = Vec::from_iter(0..self.cells.len() as Slot);
        self.climb();
        self.saving.is_floor_ahead = slots.iter().any(|&it| self.floor.get(it) > self.others(it));
        self.touched.extend(&slots);
        self.meet_floor();
        Ok(())
    }

    /// Stores what has just raised some siblings.
    pub(super) fn log(&mut self, heard: &[Heard], disk: &mut dyn Storage) {
        let Saving { log_bytes, least_bytes, carried_over_bytes, growth, .. } = self.saving;
        let checkpoint_bytes =
            carried_over_bytes + self.nodes.iter().map(|it| it.stored_bytes).sum::<usize>();
        if log_bytes <= least_bytes.max(growth * checkpoint_bytes / 100) {
            return self.append(heard, disk);
        }
        self.empty_log(disk);
    }

    /// Stores the siblings that have risen, in place of the log.
    pub(super) fn empty_log(&mut self, disk: &mut dyn Storage) {
        self.merge_kept();
        let is_due = |&place: &usize| self.nodes[place].is_unsaved && !self.nodes[place].is_own;
        let places = Vec::from_iter((0..self.nodes.len()).filter(is_due));
        self.checkpoint(places, disk);
    }

    fn append(&mut self, heard: &[Heard], disk: &mut dyn Storage) {
        if !heard.is_empty() {
            let record = stored::encode(&heard);
            disk.put(&Space::Heard.key(&[&self.saving.records.to_be_bytes()]), &record);
            self.saving.records += 1;
            self.saving.log_bytes += record.len();
        }
    }

    /// Stores the nodes at `places`, and begins a new log.
    fn checkpoint(&mut self, places: Vec<usize>, disk: &mut dyn Storage) {
        places.into_iter().for_each(|place| self.save_node(place, disk));
        disk.delete_prefix(&Space::Heard.key(&[]));
        (self.saving.records, self.saving.log_bytes) = (0, 0);
        let carried_over = Vec::from_iter(self.heard_levels());
        self.append(&carried_over, disk);
        self.saving.carried_over_bytes = self.saving.log_bytes;
    }

    /// Raises the root to the floor and this edge's ledgers together, wherever a node has risen.
    pub(super) fn meet_floor(&mut self) {
        if self.saving.is_floor_ahead {
            let slots = self.touched.take().into_iter();
            let totals = Vec::from_iter(slots.map(|slot| (slot, self.on_floor(slot))));
            self.raise(self.nodes.len() - 1, totals.into_iter());
        }
        self.touched.clear();
    }

    /// The floor and this edge's ledgers together.
    fn on_floor(&self, slot: Slot) -> u64 {
        let own = self.leaves.iter().map(|&leaf| self.nodes[leaf].values.get(slot));
        own.fold(self.floor.get(slot), |sum, own| self.cells.combine(slot).apply(sum, own))
    }

    /// The totals of a node that stand above what its children come to. A leaf has no children.
    pub fn totals_above_sums(&self, node: Node) -> impl Iterator<Item = (Slot, u64)> {
        let totals = &self.nodes[self.places[&node]];
        totals.values.iter().filter(|&(slot, total)| total > totals.sums.get(slot))
    }

    /// What the children of one of this edge's own nodes come to, for a sum. The node may be above that.
    pub fn sum_under(&self, node: Node, slot: Slot) -> u64 {
        let sum = self.nodes[self.places[&node]].sums.get(slot);
        if node == self.shape.root() { sum.max(self.on_floor(slot)) } else { sum }
    }

    /// What the ledgers that this edge does not keep are known to have counted.
    pub fn heard_total(&self, slot: Slot) -> u64 {
        self.others(slot).max(self.floor.get(slot))
    }

    /// What the siblings come to.
    #[inline]
    fn others(&self, slot: Slot) -> u64 {
        if self.cells.combine(slot) == Combine::Max {
            let siblings = self.nodes.iter().filter(|node| !node.is_own);
            return siblings.map(|it| it.values.get(slot)).max().unwrap_or(0);
        }
        // Each own node below the root is in its parent's sums, and is taken out again.
        let (mut sums, mut own) = (0_u128, 0_u128);
        for totals in self.path.iter().chain(&self.leaves).map(|&place| &self.nodes[place]) {
            sums += u128::from(totals.sums.get(slot));
            own += u128::from(totals.parent.map_or(0, |_| totals.values.get(slot)));
        }
        Combine::Sum.apply(0, sums.saturating_sub(own).try_into().unwrap_or(u64::MAX))
    }

    /// Takes all that was heard off `disk`.
    pub fn erase(disk: &mut dyn Storage) {
        for space in [Space::Tree, Space::Heard, Space::Floor] {
            disk.delete_prefix(&space.key(&[]));
        }
    }

    /// Stores every node, in place of all that was stored.
    pub fn save(&mut self, disk: &mut dyn Storage) {
        self.merge_kept();
        disk.delete_prefix(&Space::Tree.key(&[]));
        self.checkpoint(Vec::from_iter(0..self.nodes.len()), disk);
    }

    pub(super) fn save_node(&mut self, place: usize, disk: &mut dyn Storage) {
        let node = self.node_at(place);
        let totals = &mut self.nodes[place];
        totals.values.warm(usize::MAX);
        let entries = self.cells.entries(|slot| totals.values.get(slot));
        (totals.is_unsaved, totals.stored_bytes) = (false, Self::store(node, &entries, disk));
    }

    /// Writes one node's record, and returns its length.
    pub fn store(node: Node, entries: &Entries, disk: &mut dyn Storage) -> usize {
        let record = stored::encode(&(node, entries));
        disk.put(&Space::Tree.key(&[&stored::encode(&node)]), &record);
        record.len()
    }

    /// Adds the totals of one of this edge's ledgers to the `sums` of its leaf, and of each node above.
    pub fn add_ledger_to(&mut self, ledger: LedgerId, sums: &mut BTreeMap<Node, Entries>) {
        for node in Vec::from_iter(self.shape.above(ledger)) {
            let entries = sums.entry(node).or_default();
            let mut sum = self.cells.vector(entries);
            self.cells.add(&mut sum, self.published(ledger.into()));
            *entries = self.cells.entries(|slot| sum.get(slot));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use driftwood_flow::App;
    use driftwood_lattice::Lane;

    use super::*;
    use crate::{Cell, EdgeId, Layout, LedgerId, MemoryStorage, cell::CellList};

    #[test]
    fn a_flooded_level_is_only_logged_and_outlives_the_log() {
        let app = Arc::new(App::from_sql("CREATE SET s (k BIGINT);").unwrap());
        let cell = Cell { tally: app.find("s").unwrap(), lane: Lane::Up, key: 7.into() };
        let open = |disk: &mut MemoryStorage| {
            let cells = super::super::Cells::new(app.clone(), 0);
            Tree::open(cells, &Layout::for_edges(6), EdgeId(0), Tuning::default(), disk).unwrap()
        };
        let (mut disk, mut cells) = (MemoryStorage::default(), CellList::default());
        cells.push(&cell);
        open(&mut disk).hear_levels(0, &Entries::listed(&cells, &[3]), &mut disk);
        disk.scan(&Space::Tree.key(&[]), &mut |_, _| panic!("a whole node was stored"));
        open(&mut disk).empty_log(&mut disk);
        assert_eq!(open(&mut disk).total(&cell), 3);
    }

    #[test]
    fn a_carriers_sum_of_storage_version_6_is_still_read() {
        let app =
            Arc::new(App::from_sql("CREATE TABLE c (k INT PRIMARY KEY, n COUNTER);").unwrap());
        let cell = Cell { tally: app.find("c").unwrap(), lane: Lane::Up, key: 7.into() };
        let mut cells = CellList::default();
        cells.push(&cell);
        let entry = |variant: u32, ledger, total| {
            (variant, Node::from(LedgerId(ledger)), Entries::listed(&cells, &[total]))
        };
        let mut disk = MemoryStorage::default();
        let record = stored::encode(&vec![entry(0, 1, 5), entry(1, 1, 30), entry(0, 2, 100)]);
        disk.put(&Space::Heard.key(&[&0_u64.to_be_bytes()]), &record);
        disk.put(&Space::Edge.key(&[b"shown sum", &[0, 1]]), &[0]);
        crate::migrate(6, &mut disk).unwrap();
        assert_eq!(disk.0.len(), 1);
        let (layout, tuning) = (Layout::for_edges(9), Tuning::default());
        let tree =
            Tree::open(super::super::Cells::new(app, 0), &layout, EdgeId(0), tuning, &mut disk)
                .unwrap();
        assert_eq!(tree.total(&cell), 130);
    }
}
