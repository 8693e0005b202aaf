//! What to change in the layout, given what each edge has just said of itself and its links.
//!
//! A silent keeper may be alive, and two of them may be folding under a pact. Their book could never
//! be merged with one that had folded other batches. So:
//!
//! - A keeper is taken off a ledger only on the word of two *sound* keepers, which have covered all
//!   their mates. No pair can fold without one of those two.
//! - With only one, new keepers are added and the silent ones stay. The new ones copy the book, and
//!   nothing folds here, since that takes every keeper.
//!
//! Invariant: no one edge's word takes another off a ledger. It takes two that have each timed the
//! silence, a majority of the admitted edges that do not hear it, and no answer from the edge itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use crate::{EdgeId, Layout, LedgerId, Stage, layout::Draft};

/// So many books may be copied at once in any cluster, and one more for each [`EDGES_PER_COPY`].
const COPIES_MIN: usize = 2;
const EDGES_PER_COPY: usize = 20;

/// What an edge says of itself and its links.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(in crate::edge) struct Health {
    pub disk_incarnation: u64,
    pub may_vote: bool,
    pub is_caught_up: bool,
    /// The edges to which it has a live link.
    pub alive: BTreeSet<EdgeId>,
    /// The neighbours that it has not heard for the whole of `replace-after`.
    pub overdue: BTreeSet<EdgeId>,
    /// The ledgers whose past it has.
    pub copied: BTreeSet<LedgerId>,
    /// Those of them for which it awaits no mate.
    pub sound: BTreeSet<LedgerId>,
    /// The ledgers that it has [whole](crate::LedgerCopy::Whole).
    pub whole: BTreeSet<LedgerId>,
}

/// Why a repair that is due has not been made.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RepairWait {
    /// Too few edges answer. This may be the smaller side of a split.
    Majority {
        /// How many do.
        answering: usize,
        /// How many must.
        needed: usize,
    },
    /// Fewer than two of these electors can vote.
    Electors(Vec<EdgeId>),
    /// No keeper that answers has the ledger.
    AnyKeeper(LedgerId),
    /// The ledger's silent keepers may have folded what the others lack.
    SecondKeeper(LedgerId),
    /// Every edge that answers keeps the ledger already.
    SpareEdge(LedgerId),
    /// Other ledgers are being copied.
    Turn(LedgerId),
    /// Its mates do not hear this edge, but others do.
    Silence(EdgeId),
}

/// The outcome of one poll.
#[derive(Debug, Default)]
pub(super) struct Plan {
    pub next: Option<Layout>,
    pub waits: BTreeSet<RepairWait>,
}

struct Planner<'a> {
    layout: &'a Layout,
    heard: &'a BTreeMap<EdgeId, Health>,
    /// The edges that may be given a ledger.
    candidates: Vec<EdgeId>,
    majority: usize,
    /// How many more books may start to be copied.
    room: usize,
    draft: Draft,
    waits: BTreeSet<RepairWait>,
}

/// Plans the next layout. One that `is_calm` has stood for a while, and may be rebalanced.
pub(super) fn plan(layout: &Layout, heard: &BTreeMap<EdgeId, Health>, is_calm: bool) -> Plan {
    let present = layout.admitted().count();
    let (answering, needed) =
        (layout.admitted().filter(|it| heard.contains_key(it)).count(), present / 2 + 1);
    let mut draft = layout.draft();
    let ready = Vec::from_iter(heard.iter().filter(|it| it.1.is_caught_up).map(|it| *it.0));
    ready.iter().filter(|&&it| layout.is_away(it)).for_each(|&it| draft.readmit(it));
    let is_serving = |&edge: &EdgeId| draft.layout().stage(edge) == Some(Stage::Serving);
    let is_copying = |(ledger, edge): &(LedgerId, EdgeId)| {
        let has_past = |edge| heard.get(edge).map(|it| it.copied.contains(ledger));
        has_past(edge) == Some(false)
            && layout.keepers(*ledger).iter().any(|it| has_past(it) == Some(true))
    };
    let copying = layout.unsettled().into_iter().filter(is_copying).count();
    let mut planner = Planner {
        layout,
        heard,
        candidates: ready.into_iter().filter(is_serving).collect(),
        majority: needed,
        room: (COPIES_MIN + present / EDGES_PER_COPY).saturating_sub(copying),
        draft,
        waits: BTreeSet::new(),
    };
    if answering < needed {
        planner.waits.insert(RepairWait::Majority { answering, needed });
    } else {
        planner.repair_all();
    }
    if is_calm {
        planner.tidy();
    }
    let next = planner.draft.finish(layout).or_else(|| admit(layout, heard).filter(|_| is_calm));
    Plan { next, waits: planner.waits }
}

/// Ends a `grow` that was interrupted. That places every ledger afresh, so no edge may be silent.
fn admit(layout: &Layout, heard: &BTreeMap<EdgeId, Health>) -> Option<Layout> {
    let joining = Vec::from_iter(layout.joining());
    let are_ready = layout.present().all(|it| heard.get(&it).is_some_and(|it| it.is_caught_up));
    (!joining.is_empty() && are_ready && layout.is_settled()).then(|| layout.admitting(&joining))
}

/// Ends a seal that was interrupted, and has left no ledger to count in.
pub(super) fn succeed(layout: &Layout, heard: &BTreeMap<EdgeId, Health>) -> Option<Layout> {
    let next = layout.succeeding(layout.ledgers().last()?).ok()?;
    Some(next.begun_by(&Vec::from_iter(heard.keys().copied()), layout))
}

impl Planner<'_> {
    fn repair_all(&mut self) {
        let mut ledgers = Vec::from_iter(self.layout.ledgers());
        ledgers.sort_by_key(|&ledger| self.count_keepers(ledger, |it| it.copied.contains(&ledger)));
        ledgers.into_iter().for_each(|ledger| self.repair(ledger));
        // An edge that keeps no ledger is timed by the keepers that it takes for its mates.
        for edge in self.layout.present().filter(|it| !self.heard.contains_key(it)) {
            let hosts = self.layout.ledgers_near(edge)[0];
            if self.count_keepers(hosts, |it| it.overdue.contains(&edge)) >= 2
                && self.is_silent(edge)
            {
                self.draft.mark_away(edge);
            }
        }
    }

    fn repair(&mut self, ledger: LedgerId) {
        let keepers = self.layout.keepers(ledger).iter().copied();
        let unheard = keepers.clone().filter(|it| !self.heard.contains_key(it)).count();
        if unheard > 0 && self.count_keepers(ledger, |it| it.copied.contains(&ledger)) == 0 {
            self.waits.insert(RepairWait::AnyKeeper(ledger));
            return;
        }
        let is_overdue = |edge: &_| self.count_keepers(ledger, |it| it.overdue.contains(edge)) > 0;
        let (silent, audible): (Vec<_>, Vec<_>) =
            keepers.filter(is_overdue).partition(|&edge| self.is_silent(edge));
        self.waits.extend(audible.into_iter().map(RepairWait::Silence));
        // A fourth keeper would end the pact by which one survivor vouches for the other's lost disk.
        let is_last_copy = silent.len() >= 2 && silent.len() == unheard;
        for keeper in silent {
            let is_witness =
                |it: &Health| it.sound.contains(&ledger) && it.overdue.contains(&keeper);
            if self.count_keepers(ledger, is_witness) >= 2 {
                if self.relieve(ledger, keeper) {
                    self.draft.remove(ledger, keeper);
                }
            } else if self.count_keepers(ledger, |it| it.sound.contains(&ledger)) < 2 {
                self.waits.insert(RepairWait::SecondKeeper(ledger));
                if is_last_copy {
                    self.relieve(ledger, keeper);
                }
            }
        }
    }

    /// Gives the seat of `keeper` to another edge, or notes why not.
    fn relieve(&mut self, ledger: LedgerId, keeper: EdgeId) -> bool {
        if self.draft.layout().staying(ledger).all(|it| it != keeper) {
            return true;
        }
        let wait = if self.room == 0 {
            RepairWait::Turn(ledger)
        } else if self.draft.relieve(ledger, keeper, &self.candidates) {
            self.room -= 1;
            return true;
        } else {
            RepairWait::SpareEdge(ledger)
        };
        self.waits.insert(wait);
        false
    }

    /// Ends the moves that are complete, and with the room that repairs have left, starts those
    /// that spread the ledgers over zones and edges again.
    fn tidy(&mut self) {
        let layout = self.layout;
        let is_whole = |&ledger: &LedgerId| {
            self.count_keepers(ledger, |it| it.whole.contains(&ledger))
                == layout.keepers(ledger).len()
        };
        let whole = BTreeSet::from_iter(layout.ledgers().filter(is_whole));
        whole.iter().for_each(|&ledger| self.draft.settle(ledger));
        for (ledger, wanted) in self.draft.layout().better_places() {
            let are_ready = wanted.iter().all(|it| self.candidates.contains(it));
            if self.room > 0 && whole.contains(&ledger) && are_ready {
                self.draft.move_to(ledger, &wanted);
                self.room -= 1;
            }
        }
    }

    /// Whether `edge` has not answered, and most edges have no live link to it.
    fn is_silent(&self, edge: EdgeId) -> bool {
        let misses_it =
            |it: &EdgeId| self.heard.get(it).is_some_and(|it| !it.alive.contains(&edge));
        !self.heard.contains_key(&edge)
            && self.layout.admitted().filter(misses_it).count() >= self.majority
    }

    fn count_keepers(&self, ledger: LedgerId, says: impl Fn(&Health) -> bool) -> usize {
        let answers = self.layout.keepers(ledger).iter().filter_map(|it| self.heard.get(it));
        answers.filter(|it| says(it)).count()
    }
}

impl fmt::Display for RepairWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Majority { answering, needed } => {
                write!(f, "a majority: {needed} edges must answer, and {answering} do")
            }
            Self::Electors(edges) => {
                let edges = Vec::from_iter(edges.iter().map(EdgeId::to_string)).join(", ");
                write!(f, "a majority of edges {edges} to vote; `cluster replace` any that is lost")
            }
            Self::AnyKeeper(ledger) => write!(f, "any keeper that has ledger {ledger} to return"),
            Self::SecondKeeper(ledger) => write!(
                f,
                "a second keeper of ledger {ledger} that has lost neither its disk nor its witness. \
                 Nothing folds until then, so `cluster replace` each silent one that will not return"
            ),
            Self::SpareEdge(ledger) => {
                write!(f, "another edge to keep ledger {ledger}; add one with `cluster grow`")
            }
            Self::Turn(ledger) => write!(f, "other ledgers to be copied before ledger {ledger}"),
            Self::Silence(edge) => {
                write!(f, "the links of edge {edge}, which answers some edges but not its mates")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What all but the `dead` edges say, once those are overdue.
    fn answers(layout: &Layout, dead: &[u16]) -> BTreeMap<EdgeId, Health> {
        let health = |edge| {
            let kept = BTreeSet::from_iter(layout.ledgers_of(edge));
            let overdue = dead.iter().copied().map(EdgeId).collect();
            let (copied, sound, whole) = (kept.clone(), kept.clone(), kept);
            (
                edge,
                Health { is_caught_up: true, overdue, copied, sound, whole, ..Health::default() },
            )
        };
        layout.edges().filter(|it| !dead.contains(&it.0)).map(health).collect()
    }

    #[test]
    fn a_stolen_edge_cannot_have_a_live_one_replaced() {
        let (layout, thief, victim) = (Layout::for_edges(9), EdgeId(3), EdgeId(4));
        let mut heard = answers(&layout, &[]);
        heard.get_mut(&thief).unwrap().overdue = layout.edges().collect();
        assert_eq!(plan(&layout, &heard, true).next, None);
        // Nor while it restarts.
        let answer = heard.remove(&victim).unwrap();
        assert_eq!(plan(&layout, &heard, true).next, None);
        // Nor if an honest mate misses it too, while it answers the poll, or most edges hear it.
        heard.get_mut(&EdgeId(5)).unwrap().overdue.insert(victim);
        assert!(plan(&layout, &heard, true).next.unwrap().is_away(victim));
        let mut with_victim = heard.clone();
        with_victim.insert(victim, answer);
        assert_eq!(plan(&layout, &with_victim, true).next, None);
        heard.values_mut().rev().take(4).for_each(|it| _ = it.alive.insert(victim));
        let Plan { next, waits } = plan(&layout, &heard, true);
        assert_eq!(next, None);
        assert!(waits.contains(&RepairWait::Silence(victim)));
    }

    #[test]
    fn a_keeper_that_awaits_its_mates_is_no_second_witness() {
        let layout = Layout::for_edges(9);
        let mut heard = answers(&layout, &[3]);
        heard.get_mut(&EdgeId(4)).unwrap().sound.clear();
        let Plan { next, waits } = plan(&layout, &heard, false);
        assert_eq!((next, waits), (None, [RepairWait::SecondKeeper(LedgerId(1))].into()));
    }

    #[test]
    fn when_many_fall_silent_a_few_ledgers_move_at_a_time_and_the_last_copy_goes_first() {
        let layout = Layout::for_edges(60);
        let dead = Vec::from_iter((0..60).step_by(3).chain([58]));
        let Plan { next, waits } = plan(&layout, &answers(&layout, &dead), false);
        let next = next.unwrap();
        let arriving =
            next.unsettled().into_iter().filter(|&(it, edge)| next.is_arriving(it, edge));
        let arriving = Vec::from_iter(arriving);
        assert_eq!(Vec::from_iter(arriving.iter().map(|it| it.0.0)), [0, 1, 2, 19, 19]);
        assert!(waits.contains(&RepairWait::Turn(LedgerId(3))));

        let mut heard = answers(&next, &dead);
        for (ledger, edge) in arriving {
            let health = heard.get_mut(&edge).unwrap();
            _ = (health.copied.remove(&ledger), health.sound.remove(&ledger));
        }
        assert_eq!(plan(&next, &heard, false).next, None, "more begin before those have ended");
    }

    #[test]
    fn a_dead_edges_ledgers_go_to_other_zones_than_their_mates_and_to_different_edges() {
        let zones = (0..30).map(|seat| (seat % 3).to_string());
        let layout = Layout::for_domains(zones.collect()).unwrap();
        let next = plan(&layout, &answers(&layout, &[11, 14, 17]), false).next.unwrap();
        for ledger in next.ledgers() {
            let zones = BTreeSet::from_iter(next.keepers(ledger).iter().map(|&it| next.domain(it)));
            assert_eq!(zones.len(), 3);
        }
        assert_eq!(next.present().count(), 27);
        assert_eq!(next.present().map(|edge| next.ledgers_of(edge).count()).max(), Some(2));
    }

    #[test]
    fn seats_that_have_never_run_count_against_no_repair() {
        let layout = Layout::for_edges(6).enlisting(vec![String::new(); 6]).unwrap();
        let heard = answers(&layout, &Vec::from_iter(5..12));
        assert!(plan(&layout, &heard, false).next.unwrap().is_away(EdgeId(5)));
    }

    #[test]
    fn a_new_ledger_goes_to_edges_that_answer() {
        let layout = Layout::for_edges(4);
        let next = succeed(&layout, &answers(&layout, &[3])).unwrap();
        assert_eq!(next.keepers(LedgerId(2)), [1, 2, 0].map(EdgeId));
    }

    #[test]
    fn joining_edges_are_admitted_once_every_edge_is_ready() {
        let layout = Layout::for_edges(1).enlisting(vec![String::new(); 2]).unwrap();
        assert_eq!(plan(&layout, &answers(&layout, &[2]), true).next, None);
        let next = plan(&layout, &answers(&layout, &[]), true).next.unwrap();
        assert_eq!(next.keepers(LedgerId(0)).len(), 3);
    }
}
