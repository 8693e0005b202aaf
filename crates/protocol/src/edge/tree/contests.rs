//! Totals of several ledgers that late updates must not explain.
//!
//! A keeper can hear a total for an inner node before the writes under it, which may be lost. The updates
//! that it takes meanwhile are *late* for that total. They raise the node's sum as the missing writes would,
//! and other ledgers' keepers could not tell the two apart. So the total becomes *contested*: beside the
//! total of each subtree, an edge keeps its *evidence*, which is a lower bound of its count without the late
//! updates. Evidence only rises, so it merges by max and sums up the tree, as totals do. The contest ends
//! when the evidence under the node reaches the total.
//!
//! Invariant: a total that includes late updates never leaves an edge without its evidence. So a total
//! that comes with none is its own evidence, and the end of a contest needs no message of its own.
//!
//! Cost: nothing without a contest. With any, a lookup for each total that is sent or heard, and for each
//! contest a number for each node, in memory and on disk. A lost total's contest is kept for good.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::Combine;
use serde::{Deserialize, Serialize};

use super::{Buckets, Entries, Node, Slot, Tree};
use crate::{Cell, EdgeId, OpenError, Storage, storage::Space, stored};

#[derive(Default)]
pub(super) struct Contests {
    all: BTreeMap<Contested, Contest>,
    /// Those that have begun, ended or been lost in this turn.
    unsaved: BTreeSet<Contested>,
    /// The slots of such contests, until the books have been told.
    news: Vec<Slot>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Contested {
    slot: Slot,
    node: Node,
    total: u64,
}

#[derive(Serialize, Deserialize)]
struct Contest {
    /// Some keeper has searched for the total's writes in vain. The evidence no longer rises.
    is_lost: bool,
    /// For each node that the edge holds under the contested one, in order. On disk it may be behind.
    evidence: Vec<(Node, u64)>,
}

/// How much of some totals of `subtree`, in the same message, may be in the contested `totals` of `node`.
#[derive(Debug)]
pub(in crate::edge) struct Evidence {
    pub(super) subtree: Node,
    pub(super) node: Node,
    pub(super) totals: Entries,
    pub(super) evidence: Entries,
    pub(super) is_lost: bool,
}

impl Contest {
    fn of(&self, subtree: Node) -> Option<u64> {
        self.evidence.iter().find(|it| it.0 == subtree).map(|it| it.1)
    }
}

impl Contests {
    fn at(&self, slot: Slot) -> impl Iterator<Item = (Contested, &Contest)> {
        let first = Contested { slot, node: Node { level: 0, index: 0 }, total: 0 };
        self.all.range(first..).take_while(move |it| it.0.slot == slot).map(|(&id, it)| (id, it))
    }

    /// The contests of that total and the higher ones. What is late for a total is late for each lower one.
    fn at_or_above(&self, id: Contested) -> impl Iterator<Item = &Contest> {
        self.all.range(id..=Contested { total: u64::MAX, ..id }).map(|(_, contest)| contest)
    }
}

impl Tree {
    /// The contested totals of a cell at `node` that are not known to be lost, lowest first.
    pub fn open_contests(&self, slot: Slot, node: Node) -> Vec<u64> {
        let open = self.contests.at(slot).filter(|(id, it)| id.node == node && !it.is_lost);
        open.map(|(id, _)| id.total).collect()
    }

    /// Whether `total` is contested, and so far unexplained.
    pub fn is_contested(&self, slot: Slot, node: Node, total: u64) -> bool {
        self.contests.all.contains_key(&Contested { slot, node, total })
    }

    pub(super) fn has_contest_at(&self, slot: Slot) -> bool {
        self.contests.at(slot).next().is_some()
    }

    /// The slots that have open contests.
    pub fn contested_slots(&self) -> BTreeSet<Slot> {
        self.contests.all.iter().filter(|it| !it.1.is_lost).map(|it| it.0.slot).collect()
    }

    /// The slots at which a contest has begun or ended since the last call.
    pub fn take_contest_news(&mut self) -> Vec<Slot> {
        std::mem::take(&mut self.contests.news)
    }

    /// Contests `total` at an inner node, unless it is explained. It must come before the tree has any
    /// update that is late for that total.
    pub fn contest(&mut self, slot: Slot, node: Node, total: u64) {
        let id = Contested { slot, node, total };
        let is_inner = self.places.get(&node).is_some_and(|place| self.path.contains(place));
        if !is_inner
            || self.cells.combine(slot) != Combine::Sum
            || self.contests.all.contains_key(&id)
        {
            return;
        }
        let evidence = match self.contests.at_or_above(id).next() {
            Some(higher) => higher.evidence.clone(),
            None => self.held_under(node).map(|it| (it, self.total_of(it, slot))).collect(),
        };
        let is_lost = self.contests.at_or_above(id).any(|higher| higher.is_lost);
        if self.shape.sum_of_children(node, &evidence) < total {
            self.contests.all.insert(id, Contest { is_lost, evidence });
            self.note_contest(id);
        }
    }

    /// A search has not found the writes under `total`.
    pub fn lose_contest(&mut self, slot: Slot, node: Node, total: u64) {
        self.contest(slot, node, total);
        for total in self.open_contests(slot, node).into_iter().filter(|&it| it <= total) {
            let id = Contested { slot, node, total };
            self.contests.all.entry(id).and_modify(|it| it.is_lost = true);
            self.note_contest(id);
        }
    }

    /// Raises the evidence of `subtree` in each open contest at `slot`, to what `evidence` gives for that
    /// contest's node and total. Ends the contests that this explains.
    pub fn raise_evidence(
        &mut self,
        slot: Slot,
        subtree: Node,
        evidence: impl Fn(Node, u64) -> u64,
    ) {
        let open = self.contests.at(slot).filter(|(_, it)| !it.is_lost).map(|(id, _)| id);
        for id in Vec::from_iter(open) {
            let contest = self.contests.all.get_mut(&id).expect("it was just listed");
            let (mut node, mut sum, mut has_risen) = (subtree, evidence(id.node, id.total), false);
            // Climbs for as long as the new sum raises a node.
            while let Some(known) =
                contest.evidence.iter_mut().find(|it| it.0 == node && it.1 < sum)
            {
                (known.1, has_risen) = (sum, true);
                node = self.shape.parent(node).unwrap_or(id.node);
                sum = self.shape.sum_of_children(node, &contest.evidence);
            }
            if self.shape.sum_of_children(id.node, &contest.evidence) >= id.total {
                self.contests.all.remove(&id);
                self.note_contest(id);
            } else if has_risen {
                self.report_again(slot);
            }
        }
    }

    fn note_contest(&mut self, id: Contested) {
        self.contests.unsaved.insert(id);
        self.contests.news.push(id.slot);
        self.report_again(id.slot);
    }

    /// Evidence travels only with totals, so the next reports must have these, changed or not.
    fn report_again(&mut self, slot: Slot) {
        self.nodes.iter_mut().filter(|it| it.is_own).for_each(|it| it.touch(slot, self.tick));
    }

    pub(super) fn held_under(&self, node: Node) -> impl Iterator<Item = Node> {
        self.places.keys().copied().filter(move |&it| self.shape.is_under(it, node))
    }

    /// The digests with which to ask for a node's totals. None matches for a cell with an open contest,
    /// since the peer may have the same total and better evidence.
    pub(super) fn digests_to_ask(&mut self, node: Node) -> Buckets {
        let mut digests = self.digests(node).0.clone();
        let open = self.contests.all.iter().filter(|it| !it.1.is_lost);
        open.for_each(|(id, _)| digests.spoil(self.cells.fingerprint(id.slot)));
        digests
    }

    /// What must go with a message that has these `totals`.
    pub fn evidence_for<'a>(
        &mut self,
        totals: impl IntoIterator<Item = (Node, &'a Entries)>,
    ) -> Vec<Evidence> {
        if self.contests.all.is_empty() {
            return Vec::new();
        }
        let mut lists = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (subtree, entries) in totals {
            for (slot, sent) in self.cells.resolve(entries) {
                // A list names a cell once, so each of its contests goes in the list of its rank.
                for (rank, (id, contest)) in self.contests.at(slot).enumerate() {
                    if let Some(evidence) = contest.of(subtree).filter(|&it| it < sent) {
                        let list =
                            lists.entry((subtree, id.node, contest.is_lost, rank)).or_default();
                        list.0.push((slot, id.total));
                        list.1.push((slot, evidence));
                    }
                }
            }
        }
        let pack = |((subtree, node, is_lost, _), (totals, evidence))| {
            let [totals, evidence] = [totals, evidence].map(|it| self.cells.entries_of(it));
            Evidence { subtree, node, totals, evidence, is_lost }
        };
        lists.into_iter().map(pack).collect()
    }

    /// Takes in the `evidence` that came with `totals`. It must come before those are merged.
    pub fn hear_evidence<'a>(
        &mut self,
        totals: impl IntoIterator<Item = (Node, &'a Entries)>,
        evidence: &[Evidence],
    ) {
        let (mut told, mut lost) = (BTreeMap::new(), Vec::new());
        for &Evidence { subtree, node, ref totals, ref evidence, is_lost } in evidence {
            let evidence = BTreeMap::from_iter(self.cells.resolve(evidence));
            for (slot, total) in self.cells.resolve(totals) {
                self.contest(slot, node, total);
                told.insert((subtree, slot, node, total), *evidence.get(&slot).unwrap_or(&0));
                lost.extend(is_lost.then_some(Contested { slot, node, total }));
            }
        }
        if self.contests.all.is_empty() {
            return;
        }
        for (subtree, entries) in totals {
            for (slot, heard) in self.cells.resolve(entries) {
                self.raise_evidence(slot, subtree, |node, total| {
                    let at = |total| (subtree, slot, node, total);
                    told.range(at(total)..=at(u64::MAX)).next().map_or(heard, |(_, &it)| it)
                });
            }
        }
        lost.into_iter().for_each(|id| self.lose_contest(id.slot, id.node, id.total));
    }

    /// Moves the evidence as [`Self::reshape`] has moved the totals.
    pub(super) fn reshape_contests(&mut self, me: EdgeId) {
        for (id, mut contest) in std::mem::take(&mut self.contests.all) {
            let moved_to = |node| {
                let moved =
                    contest.evidence.iter().filter(|it| self.shape.nearest(me, it.0) == node);
                (node, moved.map(|it| it.1).max().unwrap_or(0))
            };
            contest.evidence = self.held_under(id.node).map(moved_to).collect();
            self.contests.unsaved.insert(id);
            self.contests.all.extend((!contest.evidence.is_empty()).then_some((id, contest)));
        }
    }

    pub(super) fn load_contests(&mut self, disk: &mut dyn Storage) -> Result<(), OpenError> {
        let mut result = Ok(());
        disk.scan(&Space::Contests.key(&[]), &mut |key, record| {
            let (Ok((cell, node, total)), Ok(contest)) =
                (stored::decode::<(Cell, _, _)>(&key[1..]), stored::decode(record))
            else {
                return result = Err(OpenError::Damaged("contested totals"));
            };
            let id = self.cells.slot_of(cell).map(|slot| Contested { slot, node, total });
            self.contests.all.extend(id.zip(Some(contest)));
        });
        result
    }

    /// Ends the contests of closed days. It must come while their cells still have slots.
    pub(super) fn forget_closed_contests(&mut self, disk: &mut dyn Storage) {
        let is_closed = |slot| self.cells.is_closed(self.cells.cell(slot));
        let Contests { all, unsaved, news } = &mut self.contests;
        unsaved.extend(all.extract_if(.., |id, _| is_closed(id.slot)).map(|(id, _)| id));
        news.retain(|&slot| !is_closed(slot));
        self.save_contests(disk);
    }

    /// Must end each turn.
    pub fn save_contests(&mut self, disk: &mut dyn Storage) {
        for id in std::mem::take(&mut self.contests.unsaved) {
            let name = stored::encode(&(self.cells.cell(id.slot), id.node, id.total));
            let key = Space::Contests.key(&[&name]);
            match self.contests.all.get(&id) {
                Some(contest) => disk.put(&key, &stored::encode(contest)),
                None => disk.delete(&key),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use driftwood_flow::App;
    use driftwood_lattice::Lane;

    use super::*;
    use crate::{Layout, LedgerId, MemoryStorage, Tuning};

    /// The tree of a keeper of the first of three ledgers, and the slot of a count.
    fn tree(disk: &mut MemoryStorage) -> (Tree, Slot) {
        let app =
            Arc::new(App::from_sql("CREATE TABLE c (k INT PRIMARY KEY, n COUNTER);").unwrap());
        let cell = Cell { tally: app.find("c").unwrap(), lane: Lane::Up, key: 7.into() };
        let (layout, tuning) = (Layout::for_edges(9), Tuning::default());
        let mut tree =
            Tree::open(super::super::Cells::new(app, 0), &layout, EdgeId(0), tuning, disk).unwrap();
        let slot = tree.cells.slot_of(cell).unwrap();
        (tree, slot)
    }

    #[test]
    fn a_total_is_reported_again_when_only_its_evidence_has_risen() {
        let (mut tree, slot) = tree(&mut MemoryStorage::default());
        let leaf = Node::from(LedgerId(0));
        tree.nodes[0].follow(0);
        tree.contest(slot, tree.shape.root(), 5);
        tree.count(leaf, [(slot, 5)].into_iter());
        for (evidence, is_news) in [(3, true), (3, false), (5, true)] {
            tree.tick += 1;
            tree.raise_evidence(slot, leaf, |_, _| evidence);
            let report = tree.nodes[0].changed_since(tree.tick - 1, tree.tick, &mut tree.cells);
            let report = report.map(|it| Vec::from_iter(tree.cells.resolve(&it)));
            assert_eq!(report, is_news.then(|| vec![(slot, 5)]));
        }
    }

    #[test]
    fn a_report_that_was_waiting_when_a_contest_began_ends_it() {
        let disk = &mut MemoryStorage::default();
        let (mut tree, slot) = tree(disk);
        let (root, report) = (tree.shape.root(), tree.cells.entries_of(vec![(slot, 5)]));
        tree.hear_later(LedgerId(1).into(), report, disk);
        tree.contest(slot, root, 5);
        assert!(tree.is_contested(slot, root, 5));
        tree.settle(disk);
        assert!(!tree.is_contested(slot, root, 5));
    }
}
