//! Totals, on their way from the ledgers to every edge.
//!
//! An edge holds a vector of totals for each node on its ledgers' paths to the root, and for
//! their siblings. Invariant: each is a lower bound of the truth, so any two merge by max, and a
//! parent is the greater of what was heard and the sum of its children. The root is what reads see.
//!
//! Cost: a changed total touches one number at each level. What is heard goes to a log on disk;
//! what an edge's own ledgers count is on disk already.

mod cells;
mod reports;
mod shape;
mod vector;

use std::{collections::BTreeMap, sync::Arc};

pub(super) use cells::{Cells, Entries, Slot};
use driftwood_flow::{App, Combine};
pub(super) use reports::{Report, Reports, Watch};
use serde::{Deserialize, Serialize};
pub(super) use shape::{Node, Shape};
pub(super) use vector::{SlotSet, Vector};

use super::Tuning;
use crate::{Cell, EdgeId, Layout, LedgerId, OpenError, Storage, cell::mix, storage::Space, wire};

pub(super) struct Tree {
    pub shape: Shape,
    pub cells: Cells,
    places: BTreeMap<Node, usize>,
    /// In the order of their nodes, so the root is last.
    nodes: Vec<Totals>,
    /// Stamps changes. It moves on whenever changes are reported.
    tick: u32,
    changes: u64,
    /// The slots at which the root has risen since the last `take_risen`.
    risen: SlotSet,
    log: Log,
}

#[derive(Default)]
struct Totals {
    parent: Option<usize>,
    values: Vector<u64>,
    children_sums: Vector<u64>,
    changed_at: Vector<u32>,
    last_changed_at: u32,
    buckets: Option<Buckets>,
}

#[derive(Default)]
struct Log {
    records: u64,
    bytes: usize,
    compact_at_bytes: usize,
    least_bytes: usize,
}

/// Digests of a vector's parts, with which two edges find where they differ.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Buckets(Vec<u64>);

impl Buckets {
    const COUNT: usize = 128;

    fn of(fingerprint: u64) -> usize {
        fingerprint as usize % Self::COUNT
    }
}

impl Tree {
    pub fn open(
        app: &Arc<App>,
        layout: &Layout,
        me: EdgeId,
        tuning: Tuning,
        seed: u64,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        let shape = Shape::new(layout, tuning.fan_out);
        let (places, nodes) = Self::empty_nodes(&shape, me);
        let mut tree = Self {
            nodes,
            cells: Cells::new(app.clone(), seed),
            tick: 1,
            changes: 0,
            risen: SlotSet::default(),
            log: Log { least_bytes: tuning.log_bytes, ..Log::default() },
            shape,
            places,
        };
        let mut result = Ok(());
        disk.scan(&Space::Tree.key(&[]), &mut |_, record| match wire::decode(record) {
            Ok((node, entries)) => {
                tree.merge(node, &entries);
                tree.log.records += 1;
                tree.log.bytes += record.len();
            }
            Err(_) => result = Err(OpenError::Damaged("log of totals")),
        });
        tree.log.compact_at_bytes = tuning.log_bytes;
        result.map(|()| tree)
    }

    fn empty_nodes(shape: &Shape, me: EdgeId) -> (BTreeMap<Node, usize>, Vec<Totals>) {
        let places: BTreeMap<_, _> = shape.held(me).into_iter().zip(0..).collect();
        let totals = |&node| Totals {
            parent: shape.parent(node).map(|parent| places[&parent]),
            ..Totals::default()
        };
        let nodes = places.keys().map(totals).collect();
        (places, nodes)
    }

    /// Holds the nodes of a later layout. Each old node's totals go to the nearest of those at or
    /// above it, of which they are a lower bound too. So the root never falls.
    pub fn reshape(&mut self, shape: Shape, me: EdgeId, disk: &mut dyn Storage) {
        let (places, nodes) = Self::empty_nodes(&shape, me);
        self.shape = shape;
        if places == self.places {
            return;
        }
        let old_places = std::mem::replace(&mut self.places, places);
        for (node, totals) in old_places.into_keys().zip(std::mem::replace(&mut self.nodes, nodes))
        {
            self.raise(self.places[&self.shape.nearest(me, node)], totals.values.iter().collect());
        }
        self.save(disk);
    }

    /// Raises totals that one of this edge's own ledgers has counted.
    pub fn count(&mut self, leaf: Node, totals: impl Iterator<Item = (Slot, u64)>) {
        self.raise(self.places[&leaf], totals.collect());
    }

    /// Merges another edge's totals, and logs them if any were news.
    pub fn hear(&mut self, node: Node, entries: &Entries, disk: &mut dyn Storage) {
        if self.merge(node, entries) {
            self.log.append(node, entries, disk);
        }
        if self.log.bytes > self.log.compact_at_bytes {
            self.save(disk);
        }
    }

    /// Whether a ledger is known to have counted more of some cell than `counted`.
    pub fn exceeds(&self, leaf: Node, counted: &Vector<u64>) -> bool {
        let mut place = self.places[&leaf];
        // No other edge holds an only child, but its parent has the same totals.
        while let parent @ Some(above) = self.nodes[place].parent
            && self.nodes.iter().filter(|node| node.parent == parent).count() == 1
        {
            place = above;
        }
        self.nodes[place].values.iter().any(|(slot, value)| value > counted.get(slot))
    }

    pub fn total(&self, cell: &Cell) -> u64 {
        self.cells.find(cell).map_or(0, |slot| self.total_at(slot))
    }

    #[inline]
    pub fn total_at(&self, slot: Slot) -> u64 {
        self.nodes[self.nodes.len() - 1].values.get(slot)
    }

    /// The totals of `slots` at the node through which `edge` sees one of this edge's ledgers.
    /// Two ledgers' answers then add up there, where two roots would only merge by max.
    pub fn totals_for(&self, edge: EdgeId, ledger: LedgerId, slots: &[Slot]) -> Vec<u64> {
        let values = &self.nodes[self.places[&self.shape.nearest(edge, ledger)]].values;
        slots.iter().map(|&slot| values.get(slot)).collect()
    }

    /// The slots whose totals have risen since the last call.
    pub fn take_risen(&mut self) -> Vec<Slot> {
        self.risen.take()
    }

    /// The digests of each node that `peer` holds too.
    pub fn describe(&mut self, peer: EdgeId) -> Vec<(Node, Buckets)> {
        self.shared_with(peer).into_iter().map(|node| (node, self.buckets(node).clone())).collect()
    }

    /// What an edge that described itself so may lack.
    pub fn differences(&mut self, described: &[(Node, Buckets)]) -> Vec<(Node, Entries)> {
        let differences =
            described.iter().map(|(node, theirs)| (*node, self.unlike(*node, theirs)));
        differences.filter(|(_, entries)| !entries.is_empty()).collect()
    }

    /// A digest of the totals that reads see.
    pub fn root_digest(&mut self) -> u64 {
        self.digest([self.shape.root()])
    }

    fn digest(&mut self, nodes: impl IntoIterator<Item = Node>) -> u64 {
        nodes
            .into_iter()
            .fold(0, |sum, node| self.buckets(node).0.iter().fold(sum, |a, &b| mix(a, b)))
    }

    fn shared_with(&self, peer: EdgeId) -> Vec<Node> {
        self.places.keys().copied().filter(|&node| self.shape.holds(peer, node)).collect()
    }

    fn buckets(&mut self, node: Node) -> &Buckets {
        let Totals { values, buckets, .. } = &mut self.nodes[self.places[&node]];
        buckets.get_or_insert_with(|| {
            let mut sums = vec![0_u64; Buckets::COUNT];
            for (slot, value) in values.iter().filter(|&(_, value)| value > 0) {
                let fingerprint = self.cells.fingerprint(slot);
                sums[Buckets::of(fingerprint)] ^= mix(fingerprint, value);
            }
            Buckets(sums)
        })
    }

    fn unlike(&mut self, node: Node, theirs: &Buckets) -> Entries {
        let Some(&place) = self.places.get(&node) else { return Entries::default() };
        let mine = self.buckets(node).0.iter().enumerate();
        let differs: Vec<_> = mine.map(|(at, digest)| theirs.0.get(at) != Some(digest)).collect();
        let values = &self.nodes[place].values;
        self.cells
            .entries(|slot, &hash| if differs[Buckets::of(hash)] { values.get(slot) } else { 0 })
    }

    fn changed_since(&mut self, node: Node, tick: u32) -> Option<Entries> {
        let totals = &self.nodes[*self.places.get(&node)?];
        let value = |slot, _: &u64| match totals.changed_at.get(slot) > tick {
            true => totals.values.get(slot),
            false => 0,
        };
        (totals.last_changed_at > tick).then(|| self.cells.entries(value))
    }

    /// Says whether any entry raised the node.
    fn merge(&mut self, node: Node, entries: &Entries) -> bool {
        let Some(&place) = self.places.get(&node) else { return false };
        let values = self.cells.resolve(entries).collect();
        self.raise(place, values)
    }

    /// A level at a time, so that the cache's misses for different slots overlap.
    fn raise(&mut self, place: usize, mut values: Vec<(Slot, u64)>) -> bool {
        let (below, above) = self.nodes.split_at_mut(place + 1);
        let Totals { parent, values: totals, changed_at, last_changed_at, buckets, .. } =
            &mut below[place];
        let mut sums = parent.map(|parent| &mut above[parent - place - 1].children_sums);
        values.retain_mut(|(slot, value)| {
            let before = totals.get(*slot);
            if *value <= before {
                return false;
            }
            *totals.entry(*slot) = *value;
            *changed_at.entry(*slot) = self.tick;
            if let Some(sums) = &mut sums
                && self.cells.combine(*slot) == Combine::Sum
            {
                let sum = sums.entry(*slot);
                *sum = Combine::Sum.apply(*sum, *value - before);
                *value = *sum;
            }
            true
        });
        if values.is_empty() {
            return false;
        }
        (*last_changed_at, *buckets) = (self.tick, None);
        self.changes += 1;
        match *parent {
            Some(parent) => _ = self.raise(parent, values),
            None => values.into_iter().for_each(|(slot, _)| self.risen.insert(slot)),
        }
        true
    }

    /// Replaces the log with one record for each node.
    pub fn save(&mut self, disk: &mut dyn Storage) {
        disk.delete_prefix(&Space::Tree.key(&[]));
        self.log = Log { least_bytes: self.log.least_bytes, ..Log::default() };
        for (&node, &place) in &self.places {
            let values = &self.nodes[place].values;
            self.log.append(node, &self.cells.entries(|slot, _| values.get(slot)), disk);
        }
        self.log.compact_at_bytes = self.log.least_bytes.max(4 * self.log.bytes);
    }
}

impl Log {
    fn append(&mut self, node: Node, entries: &Entries, disk: &mut dyn Storage) {
        if !entries.is_empty() {
            let record = wire::encode(&(node, entries));
            disk.put(&Space::Tree.key(&[&self.records.to_be_bytes()]), &record);
            self.records += 1;
            self.bytes += record.len();
        }
    }
}
