//! Totals, on their way from the ledgers to every edge.
//!
//! An edge holds a vector of totals for each node on its ledgers' paths to the root, and for
//! their siblings. Invariant: each is a lower bound of the truth, so any two merge by max, and a
//! parent is the greater of what was heard and the sum of its children. Reads see the root,
//! raised by the [`overlay`] wherever this edge has saved an add that no total counts yet.
//!
//! Cost: a total that is heard touches two numbers. Reports wait for each other, so that the rest
//! (the levels above, the views, the disk) is paid once a round and not once a report.

mod ages;
mod cells;
mod closing;
mod deadlines;
mod entries;
mod floor;
mod levels;
mod numbers;
mod overlay;
mod raising;
mod reports;
mod rice;
mod rises;
mod roamers;
mod saving;
mod shape;
mod streams;
mod totals;
mod vector;
mod waves;
mod wire;

use std::collections::BTreeMap;

pub(super) use ages::{Ages, Vouching};
pub(super) use cells::{Cells, Slot};
pub(super) use closing::ClosedSlots;
pub(crate) use entries::Entries;
use entries::Unpacked;
use levels::Flood;
use overlay::Overlay;
pub(super) use overlay::Scope;
pub(super) use reports::{Report, Reports, Watch};
use saving::Saving;
pub(crate) use shape::Node;
pub(super) use shape::Shape;
pub(super) use totals::Buckets;
use totals::Totals;
use vector::Counts;
pub(super) use vector::{SlotSet, Vector};
pub(super) use waves::Step;

use super::{Tuning, links::Neighbours};
use crate::{Cell, EdgeId, Layout, LedgerId, OpenError, Storage, cell::mix};

pub(super) struct Tree {
    pub shape: Shape,
    pub cells: Cells,
    places: BTreeMap<Node, usize>,
    /// In the order of their nodes, so children come before parents, and the root is last.
    nodes: Vec<Totals>,
    /// The places of this edge's ledgers, and of the nodes above them.
    leaves: Vec<usize>,
    path: Vec<usize>,
    /// Stamps changes. It moves on whenever changes are reported.
    tick: u32,
    changes: u64,
    /// Of the root's totals.
    sum: u128,
    closed_sum: u128,
    /// What has been reported and not yet merged, by place.
    waiting: Vec<(usize, Unpacked)>,
    /// The same of [roamers'](roamers) totals, which are on disk already.
    kept: Vec<(usize, Entries)>,
    /// The slots at which merging has raised a node, since the floor was last met.
    touched: SlotSet,
    /// The slots at which the root or the overlay has risen since the views last emptied this.
    pub risen: SlotSet,
    overlay: Overlay,
    flood: Flood,
    floor: Counts,
    saving: Saving,
}

impl Tree {
    pub fn open(
        mut cells: Cells,
        layout: &Layout,
        me: EdgeId,
        tuning: Tuning,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        let mut tree = Self {
            shape: Shape::new(layout, tuning.fan_out),
            floor: floor::load(&mut cells, disk)?,
            overlay: Overlay::open(&mut cells, disk)?,
            flood: Flood::default(),
            cells,
            places: BTreeMap::new(),
            nodes: Vec::new(),
            leaves: Vec::new(),
            path: Vec::new(),
            tick: 1,
            changes: 0,
            sum: 0,
            closed_sum: 0,
            waiting: Vec::new(),
            kept: Vec::new(),
            touched: SlotSet::default(),
            risen: SlotSet::default(),
            saving: Saving::new(me, tuning),
        };
        tree.lay_out(me);
        tree.overlay.slots().for_each(|slot| tree.risen.insert(slot));
        tree.load(disk).map(|()| tree)
    }

    /// Makes an empty vector for each node that `me` holds.
    fn lay_out(&mut self, me: EdgeId) {
        self.sum = 0;
        self.places = self.shape.held(me).into_iter().zip(0..).collect();
        let siblings = Vec::from_iter(self.shape.siblings(me));
        let totals = |&node| {
            let parent = self.shape.parent(node).map(|parent| self.places[&parent]);
            Totals::new(parent, !siblings.contains(&node))
        };
        self.nodes = self.places.keys().map(totals).collect();
        let own = (0..self.nodes.len()).filter(|&place| self.nodes[place].is_own);
        (self.path, self.leaves) =
            own.partition(|&place| self.nodes.iter().any(|node| node.parent == Some(place)));
    }

    /// Holds the nodes of a later layout. Each old node's totals go to the nearest of those at or
    /// above it, of which they are a lower bound too. So the root never falls.
    pub fn reshape(&mut self, shape: Shape, me: EdgeId, disk: &mut dyn Storage) {
        if shape.held(me) == self.shape.held(me) && shape.siblings(me).eq(self.shape.siblings(me)) {
            self.shape = shape;
            return;
        }
        self.settle(disk);
        let shown = Vec::from_iter(self.shown_beyond());
        let old = std::mem::take(&mut self.places).into_keys().zip(std::mem::take(&mut self.nodes));
        self.shape = shape;
        self.lay_out(me);
        for (node, totals) in old {
            self.raise(self.places[&self.shape.nearest(me, node)], totals.values.iter());
        }
        self.climb();
        self.touched.clear();
        // The floor may count a ledger that is now this edge's own.
        (self.floor, self.saving.is_floor_ahead) = Default::default();
        Self::erase(disk);
        self.save(disk);
        // A bound may have counted beside a total that is now in the same node.
        for (slot, before) in shown {
            if self.shown_at(slot) < before {
                self.raise_bound(slot, Scope::All, before, disk);
            }
        }
    }

    /// Raises totals that one of this edge's own ledgers has counted.
    pub fn count(&mut self, leaf: Node, totals: impl Iterator<Item = (Slot, u64)>) {
        self.raise(self.places[&leaf], totals);
        self.climb();
        self.meet_floor();
    }

    /// Merges another edge's totals now.
    pub fn hear(&mut self, heard: &[(Node, Entries)], disk: &mut dyn Storage) {
        let known =
            heard.iter().filter_map(|(node, e)| Some((*self.places.get(node)?, e.clone().into())));
        self.merge_all(&Vec::from_iter(known), disk);
    }

    /// Merges another edge's totals at the next [`Self::settle`], or once every sibling has some.
    pub fn hear_later(&mut self, node: Node, entries: impl Into<Unpacked>, disk: &mut dyn Storage) {
        let entries = entries.into();
        let place = self.places.get(&node).filter(|_| !entries.is_empty());
        self.waiting.extend(place.map(|&place| (place, entries)));
        if self.waiting.len() >= self.nodes.len() - self.path.len() - self.leaves.len() {
            self.settle(disk);
        }
    }

    /// Merges what waits.
    pub fn settle(&mut self, disk: &mut dyn Storage) {
        self.merge_kept();
        let mut waiting = std::mem::take(&mut self.waiting);
        // Children of one parent follow each other, and find its sums in the cache.
        waiting.sort_by_key(|&(place, _)| place);
        self.merge_all(&waiting, disk);
    }

    fn merge_all(&mut self, heard: &[(usize, Unpacked)], disk: &mut dyn Storage) {
        let (mut news, mut whole) = (Vec::new(), Vec::new());
        for &(place, ref totals) in heard {
            let mut has_risen = self.merge(place, &totals.rest);
            for lane in &totals.lanes {
                let by_slot = self.cells.resolve_lane(lane);
                has_risen |= self.raise_all(place, by_slot);
            }
            // A record that has most of a node's totals may as well replace the one before.
            let is_whole = self.nodes[place].is_own
                || 2 * totals.capacity() > self.cells.len().max(self.cells.many());
            match has_risen {
                true if is_whole => whole.push(place),
                true => news.push((self.node_at(place), totals.pack())),
                false => {}
            }
        }
        if !self.touched.is_empty() {
            whole.dedup();
            whole.into_iter().for_each(|place| self.save_node(place, disk));
            self.climb();
            self.meet_floor();
            self.log(&news, disk);
        }
    }

    fn node_at(&self, place: usize) -> Node {
        *self.places.keys().nth(place).expect("each place has a node")
    }

    /// Says whether any entry raised the node.
    fn merge(&mut self, place: usize, entries: &Entries) -> bool {
        let totals = self.cells.resolve(entries);
        self.raise(place, totals)
    }

    /// What one of this edge's ledgers is known to have counted.
    pub fn published(&self, leaf: Node) -> impl Iterator<Item = (Slot, u64)> {
        let mut place = self.places[&leaf];
        // No other edge holds an only child, but its parent has the same totals.
        while let parent @ Some(above) = self.nodes[place].parent
            && self.nodes.iter().filter(|node| node.parent == parent).count() == 1
        {
            place = above;
        }
        self.nodes[place].values.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.sum == 0 && self.overlay.is_empty()
    }

    /// The sum of the root's totals. It rises whenever one of them does.
    pub fn sum(&self) -> u128 {
        self.sum
    }

    /// The total that reads see.
    pub fn total(&self, cell: &Cell) -> u64 {
        self.cells.find(cell).map_or(0, |slot| self.shown_at(slot))
    }

    /// The root's total, without the overlay.
    #[inline]
    pub fn total_at(&self, slot: Slot) -> u64 {
        self.nodes[self.nodes.len() - 1].values.get(slot)
    }

    /// Whether it holds `node` as the root, or as one under which it keeps a ledger.
    pub fn is_own(&self, node: Node) -> bool {
        self.places.get(&node).is_some_and(|&place| self.nodes[place].is_own)
    }

    /// The total at a node that this edge holds.
    pub fn total_of(&self, node: Node, slot: Slot) -> u64 {
        self.nodes[self.places[&node]].values.get(slot)
    }

    /// The totals of `slots` at the node through which `edge` sees one of this edge's ledgers.
    /// Two ledgers' answers then add up there, where two roots would only merge by max.
    pub fn totals_for(&self, edge: EdgeId, ledger: LedgerId, slots: &[Slot]) -> Vec<u64> {
        self.totals_of(self.shape.nearest(edge, ledger), slots)
    }

    /// The totals of `slots` at a node that this edge holds.
    pub fn totals_of(&self, node: Node, slots: &[Slot]) -> Vec<u64> {
        let values = &self.nodes[self.places[&node]].values;
        slots.iter().map(|&slot| values.get(slot)).collect()
    }

    pub fn has_node(&self, node: Node) -> bool {
        self.places.contains_key(&node)
    }

    /// The digests of each node that `peer` holds too.
    pub fn describe(&mut self, peer: EdgeId) -> Vec<(Node, Buckets)> {
        self.shared_with(peer).into_iter().map(|node| (node, self.buckets(node))).collect()
    }

    /// The same for this edge's own ledgers alone.
    fn describe_leaves(&mut self, peer: EdgeId) -> Vec<(Node, Buckets)> {
        let mut nodes = self.shared_with(peer);
        nodes.retain(|&node| self.is_own_leaf(node));
        nodes.into_iter().map(|node| (node, self.buckets(node))).collect()
    }

    fn is_own_leaf(&self, node: Node) -> bool {
        self.places.get(&node).is_some_and(|place| self.leaves.contains(place))
    }

    /// What an edge that described itself so may lack.
    pub fn differences(&mut self, described: &[(Node, Buckets)]) -> Vec<(Node, Entries)> {
        let differences = described.iter().filter_map(|(node, theirs)| {
            Some((*node, self.nodes[*self.places.get(node)?].unlike(theirs, &mut self.cells)))
        });
        differences.filter(|(_, entries)| !entries.is_empty()).collect()
    }

    /// A digest of the root's totals.
    pub fn root_digest(&mut self) -> u64 {
        self.digests(self.shape.root()).1
    }

    /// A digest of each sibling that has no contact, if `peer` holds it too.
    pub fn unreached_digests(&mut self, peer: EdgeId, neighbours: &Neighbours) -> Vec<(Node, u64)> {
        let silent = neighbours.siblings.iter().filter(|it| it.contact.is_none()).map(|it| it.node);
        let shared = Vec::from_iter(silent.filter(|&node| self.shape.holds(peer, node)));
        shared.into_iter().map(|node| (node, self.digests(node).1)).collect()
    }

    /// A digest of all that `peer` holds too.
    fn shared_digest(&mut self, peer: EdgeId) -> u64 {
        self.shared_with(peer).into_iter().fold(0, |all, node| mix(all, self.digests(node).1))
    }

    fn shared_with(&self, peer: EdgeId) -> Vec<Node> {
        self.places.keys().copied().filter(|&node| self.shape.holds(peer, node)).collect()
    }

    fn buckets(&mut self, node: Node) -> Buckets {
        self.digests(node).0.clone()
    }

    fn digests(&mut self, node: Node) -> &(Buckets, u64) {
        self.nodes[self.places[&node]].digests(&self.cells)
    }
}
