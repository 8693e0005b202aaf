//! An administrator's side of a change of the layout, without its network.
//!
//! Its shell repeats one round: give [`Coordinator::charter`] to each of [`Coordinator::audience`],
//! and pass the answers to [`Coordinator::hear`]. What to do next follows from the charter and
//! those answers alone, so a coordinator may stop at any moment, and a new one with the same goal
//! carries on.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::Lattice;
use serde::{Deserialize, Serialize};

use super::{
    Charter, Election, MemberRecord,
    election::{Count, Motion, Vote},
};
use crate::{EdgeId, Layout, LayoutError, LedgerId, Stage, cell::mix};

/// Takes a cluster to a [`Goal`].
pub struct Coordinator {
    goal: Goal,
    charter: Charter,
    vote: Option<Vote>,
    entropy: u64,
    /// Nobody answered, so the charter may be too old to say whom to ask.
    is_lost: bool,
    /// A move would have waited for a silent edge, so every edge is asked before one is proposed.
    is_canvassing: bool,
}

/// What an administrator wants.
#[derive(Clone, Debug)]
pub enum Goal {
    /// These edges are in the cluster, with their share of the ledgers.
    Grow(Vec<Newcomer>),
    /// The edge keeps nothing and holds nothing alone, so that it may stop.
    Retire {
        /// The edge.
        edge: EdgeId,
        /// If it does not answer, give up its copies rather than wait.
        may_be_gone: bool,
    },
    /// Each keeper of this sealed ledger keeps one that is not.
    Succeed(LedgerId),
}

/// An edge to be added. Its addresses identify it until it has a seat.
#[derive(Clone, Debug)]
pub struct Newcomer {
    /// Where it will be.
    pub member: MemberRecord,
    /// Its failure domain, or nothing.
    pub domain: String,
}

/// What an edge says after it has merged a charter and saved the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Testimony {
    /// Its seat.
    pub edge: EdgeId,
    /// Changes whenever its disk comes into doubt.
    #[serde(rename = "lineage")]
    pub disk_incarnation: u64,
    /// Its charter now.
    pub charter: Charter,
    /// Whether it answers reads.
    pub is_caught_up: bool,
    /// Whether its disk can be trusted to remember its votes.
    pub may_vote: bool,
    /// What it has of each ledger that it keeps.
    pub ledgers: BTreeMap<LedgerId, LedgerCopy>,
    /// It has retired, and all that it holds is on two other disks, or on all that there are.
    pub has_handed_over: bool,
}

/// What a keeper has of a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LedgerCopy {
    /// Nothing of its past, so far.
    Empty,
    /// Its past, but it has yet to cover some mate, or some mate to cover it.
    Unconfirmed,
    /// All that its mates have folded.
    Whole,
}

/// What a change is waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// Nothing: the next round may follow at once.
    Moving,
    /// Any edge's answer.
    Unheard,
    /// A majority of these electors.
    Electors(Vec<EdgeId>),
    /// Another administrator, who is voting too. Pause for a random time.
    Rival,
    /// These new edges, to run and catch up.
    Newcomers(Vec<EdgeId>),
    /// These keepers, to answer. A seat moves only when every keeper of its ledger has that whole.
    Keepers(Vec<EdgeId>),
    /// These keepers, to have these ledgers whole.
    Copies(Vec<(LedgerId, EdgeId)>),
    /// One of these edges, which are joining or away, to catch up. Ledgers would have too few keepers.
    Spares(Vec<EdgeId>),
    /// The edge that is to retire, to answer.
    Retiree(EdgeId),
    /// The retired edge, to hand over what it holds.
    Handover(EdgeId),
    /// The goal is reached.
    Done,
}

/// A goal that is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CoordinatorError {
    /// It would be no layout.
    #[error(transparent)]
    Layout(#[from] LayoutError),
    /// Giving up the edge might lose a ledger.
    #[error(
        "no other keeper of ledger {1} answers with a copy of it, so edge {0} may have the last; \
         bring one of them back, or replace the edge instead"
    )]
    LastCopy(EdgeId, LedgerId),
}

impl Coordinator {
    /// Starts from any charter of the cluster, however old.
    pub fn new(goal: Goal, charter: Charter, entropy: u64) -> Self {
        Self { goal, charter, vote: None, entropy, is_lost: false, is_canvassing: false }
    }

    /// All that it has learned or decided.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// The seats of the goal's edges, as far as they have any.
    pub fn subjects(&self) -> Vec<EdgeId> {
        match &self.goal {
            Goal::Grow(newcomers) => newcomers.iter().filter_map(|it| self.seat_of(it)).collect(),
            &Goal::Retire { edge, .. } => vec![edge],
            &Goal::Succeed(ledger) => self.charter.layout.keepers(ledger).to_vec(),
        }
    }

    /// The edges to ask in the next round.
    pub fn audience(&self) -> BTreeSet<EdgeId> {
        let layout = &self.charter.layout;
        let mut audience = BTreeSet::from_iter(Election::electors(layout).iter().copied());
        if self.is_lost || self.is_canvassing {
            audience.extend(layout.edges());
        }
        if self.vote.is_none() {
            for edge in self.subjects().into_iter().filter(|&edge| layout.stage(edge).is_some()) {
                audience.insert(edge);
                audience.extend(layout.ledgers_of(edge).flat_map(|it| layout.keepers(it)));
            }
            audience.extend(layout.unsettled().into_iter().map(|(_, edge)| edge));
            // Some of the old edges may be given seats in the new ledgers.
            if matches!(self.goal, Goal::Grow(_)) && layout.joining().next().is_some() {
                let grown = layout.admitting(&self.subjects());
                let new = grown.ledgers().skip(layout.ledgers().len());
                audience.extend(new.flat_map(|ledger| grown.keepers(ledger)));
            }
            if let Goal::Retire { edge, .. } = self.goal {
                audience.extend(layout.spares_for(edge));
                if layout.stage(edge) < Some(Stage::Retiring)
                    && let Ok(next) = layout.retiring(edge)
                {
                    audience.extend(next.unsettled().into_iter().map(|(_, keeper)| keeper));
                }
            }
        }
        audience
    }

    /// Takes the answers of those who gave one in this round.
    pub fn hear(&mut self, testimonies: &[Testimony]) -> Result<Progress, CoordinatorError> {
        let era = self.charter.era();
        testimonies.iter().for_each(|it| _ = self.charter.merge(&it.charter));
        let electors = Election::electors(&self.charter.layout).to_vec();
        self.is_lost = !testimonies.iter().any(|it| electors.contains(&it.edge));
        let vote = self.vote.take();
        if testimonies.is_empty() {
            return Ok(Progress::Unheard);
        }
        if self.charter.era() != era {
            return Ok(Progress::Moving);
        }
        let Some(mut vote) = vote else { return self.decide(testimonies) };
        let voters = testimonies.iter().filter(|it| it.may_vote);
        let voters = voters.map(|it| (it.edge, it.disk_incarnation));
        Ok(match vote.count(&mut self.charter, voters) {
            Count::Open => {
                self.vote = Some(vote);
                Progress::Moving
            }
            Count::Short => Progress::Electors(electors),
            Count::Outbid => Progress::Rival,
            Count::Chosen => Progress::Moving,
        })
    }

    fn decide(&mut self, testimonies: &[Testimony]) -> Result<Progress, CoordinatorError> {
        let heard = Heard::from_iter(testimonies.iter().map(|it| (it.edge, it)));
        let step = match self.goal {
            Goal::Grow(ref newcomers) => self.grow(newcomers, &heard)?,
            Goal::Retire { edge, may_be_gone } => self.retire(edge, may_be_gone, &heard)?,
            Goal::Succeed(ledger) => self.succeed(ledger, &heard)?,
        };
        self.is_canvassing = matches!(step, Step::Canvass);
        Ok(match step {
            Step::Wait(progress) => progress,
            Step::Canvass => Progress::Moving,
            Step::Propose(motion) => {
                self.entropy = mix(self.entropy, 1);
                let gone = match self.goal {
                    Goal::Retire { edge, may_be_gone: true } if !heard.contains_key(&edge) => {
                        Some(edge)
                    }
                    _ => None,
                };
                let vote = Vote::open(&mut self.charter, motion, self.entropy);
                self.vote = Some(vote.giving_up(gone));
                Progress::Moving
            }
        })
    }

    fn grow(&self, newcomers: &[Newcomer], heard: &Heard) -> Result<Step, CoordinatorError> {
        let layout = &self.charter.layout;
        let unseated = Vec::from_iter(newcomers.iter().filter(|it| self.seat_of(it).is_none()));
        if !unseated.is_empty() {
            let next = layout.enlisting(unseated.iter().map(|it| it.domain.clone()).collect())?;
            let seats = (layout.edge_count()..next.edge_count()).map(EdgeId);
            let newcomers = seats.zip(unseated.iter().map(|it| it.member.clone())).collect();
            return Ok(Step::Propose(Motion { layout: next, newcomers }));
        }
        let mut joining = self.subjects();
        joining.retain(|&edge| layout.stage(edge) == Some(Stage::Joining));
        let is_absent = |edge: &EdgeId| !heard.get(edge).is_some_and(|it| it.is_caught_up);
        let absent = Vec::from_iter(joining.iter().copied().filter(is_absent));
        Ok(match (joining.is_empty(), absent.is_empty()) {
            (true, _) => self.settle(heard).unwrap_or(Step::Wait(Progress::Done)),
            (false, true) => {
                let answering = Vec::from_iter(heard.keys().copied());
                layout.admitting(&joining).begun_by(&answering, layout).into()
            }
            (false, false) => Step::Wait(Progress::Newcomers(absent)),
        })
    }

    fn retire(
        &self,
        edge: EdgeId,
        may_be_gone: bool,
        heard: &Heard,
    ) -> Result<Step, CoordinatorError> {
        let layout = &self.charter.layout;
        let stage = layout.stage(edge).ok_or(LayoutError::NoSuchEdge(edge))?;
        let testimony = heard.get(&edge);
        let is_gone = may_be_gone && testimony.is_none();
        // A seal was interrupted. Writes since then are for a ledger that has no keepers to hand them to.
        if !is_gone && !self.charter.has_open_ledger() {
            return self.succeed(LedgerId(0), heard);
        }
        if layout.is_retired(edge) {
            let is_done = is_gone || testimony.is_some_and(|it| it.has_handed_over);
            if is_done && stage == Stage::HandingOver {
                return Ok(layout.releasing(edge).into());
            }
            let progress = if is_done { Progress::Done } else { Progress::Handover(edge) };
            return Ok(self.settle(heard).unwrap_or(Step::Wait(progress)));
        }
        if is_gone {
            let has_past =
                |it: &&Testimony, ledger| it.ledgers.get(&ledger) > Some(&LedgerCopy::Empty);
            let is_last = |&ledger: &LedgerId| !heard.values().any(|it| has_past(it, ledger));
            return match layout.ledgers_of(edge).find(is_last) {
                Some(ledger) => Err(CoordinatorError::LastCopy(edge, ledger)),
                None => Ok(self.take_off(edge, true, heard)?),
            };
        }
        Ok(match testimony {
            None => Step::Wait(Progress::Retiree(edge)),
            // One change at a time, so that the two keepers of a pact never leave together.
            _ => self.settle(heard).map_or_else(|| self.take_off(edge, false, heard), Ok)?,
        })
    }

    /// Moves the ledgers of `edge` to others, which may be spares. It waits for a spare that is silent,
    /// rather than leave a ledger with fewer copies.
    fn take_off(&self, edge: EdgeId, is_gone: bool, heard: &Heard) -> Result<Step, LayoutError> {
        let is_ready = |edge: &EdgeId| heard.get(edge).is_some_and(|it| it.is_caught_up);
        let (ready, silent): (Vec<_>, Vec<_>) =
            self.charter.layout.spares_for(edge).into_iter().partition(is_ready);
        let layout = self.charter.layout.served_by(&ready);
        // The copies of an edge that is gone are lost already. But a lone keeper would call one disk safe.
        let keepers_min = if is_gone { 2 } else { Layout::KEEPERS.into() };
        if !silent.is_empty() && layout.serving_beside(edge) < keepers_min {
            return Ok(Step::Wait(Progress::Spares(silent)));
        }
        let next = if is_gone { layout.without(edge) } else { layout.retiring(edge) }?;
        if !self.is_canvassing && next.unsettled().iter().any(|(_, it)| !heard.contains_key(it)) {
            return Ok(Step::Canvass);
        }
        Ok(next.moved_among(&Vec::from_iter(heard.keys().copied()), edge, &layout).into())
    }

    fn succeed(&self, sealed: LedgerId, heard: &Heard) -> Result<Step, CoordinatorError> {
        let Charter { layout, seals, .. } = &self.charter;
        let is_idle = |&edge: &EdgeId| layout.ledgers_of(edge).all(|ledger| seals.contains(ledger));
        Ok(match self.settle(heard) {
            Some(step) => step,
            None if layout.keepers(sealed).iter().any(is_idle) => layout.succeeding(sealed)?.into(),
            None => Step::Wait(Progress::Done),
        })
    }

    /// Ends the moves that are under way, whoever began them. `None` if there are none.
    fn settle(&self, heard: &Heard) -> Option<Step> {
        let layout = Some(&self.charter.layout).filter(|layout| !layout.is_settled())?;
        let is_whole = |ledger, edge| {
            heard.get(&edge).is_some_and(|it| it.ledgers.get(&ledger) == Some(&LedgerCopy::Whole))
        };
        let unsettled = layout.unsettled().into_iter();
        let lacking = Vec::from_iter(unsettled.filter(|&(ledger, edge)| !is_whole(ledger, edge)));
        // The others wait for a silent keeper too, so only that one is worth naming.
        let mut silent = BTreeSet::from_iter(lacking.iter().map(|&(_, edge)| edge));
        silent.retain(|edge| !heard.contains_key(edge));
        Some(match lacking.is_empty() {
            true => layout.settled().into(),
            false if silent.is_empty() => Step::Wait(Progress::Copies(lacking)),
            false => Step::Wait(Progress::Keepers(Vec::from_iter(silent))),
        })
    }

    fn seat_of(&self, newcomer: &Newcomer) -> Option<EdgeId> {
        let Charter { layout, roster, .. } = &self.charter;
        let mut seats = roster.iter().filter(|&(edge, _)| !layout.is_retired(edge));
        seats.find(|(_, it)| it.client == newcomer.member.client).map(|(edge, _)| edge)
    }
}

type Heard<'a> = BTreeMap<EdgeId, &'a Testimony>;

enum Step {
    Wait(Progress),
    Canvass,
    Propose(Motion),
}

impl From<Layout> for Step {
    fn from(layout: Layout) -> Self {
        Self::Propose(layout.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn giving_up_an_edge_names_the_other_dead_keeper_that_it_waits_for() {
        let layout = Layout::for_edges(6).without(EdgeId(5)).unwrap();
        let answering = layout.edges().filter(|&edge| edge != EdgeId(4));
        let testimonies = Vec::from_iter(answering.map(|edge| Testimony {
            edge,
            disk_incarnation: 0,
            charter: layout.clone().into(),
            is_caught_up: true,
            may_vote: true,
            ledgers: layout.ledgers_of(edge).map(|it| (it, LedgerCopy::Unconfirmed)).collect(),
            has_handed_over: false,
        }));
        let goal = Goal::Retire { edge: EdgeId(5), may_be_gone: true };
        let progress = Coordinator::new(goal, layout.into(), 0).hear(&testimonies);
        assert_eq!(progress, Ok(Progress::Keepers(vec![EdgeId(4)])));
    }

    #[test]
    fn a_retirement_waits_for_no_silent_edge_but_a_mate() {
        for count in 5..12 {
            let layout = Layout::for_edges(count);
            for (edge, silent) in layout.edges().flat_map(|a| layout.edges().map(move |b| (a, b))) {
                if layout.ledgers_of(edge).any(|it| layout.keepers(it).contains(&silent)) {
                    continue;
                }
                let goal = Goal::Retire { edge, may_be_gone: false };
                let mut coordinator = Coordinator::new(goal, layout.clone().into(), 0);
                while coordinator.charter().layout == layout {
                    let answering = coordinator.audience().into_iter().filter(|&it| it != silent);
                    let testimonies = Vec::from_iter(answering.map(|it| whole(&layout, it)));
                    assert_eq!(coordinator.hear(&testimonies), Ok(Progress::Moving));
                }
                let next = &coordinator.charter().layout;
                assert!(next.unsettled().iter().all(|&(_, it)| it != silent), "{next:?}");
                assert!(next.ledgers().all(|it| next.staying(it).count() == 3), "{next:?}");
                assert_eq!(next.settled().ledgers_of(edge).count(), 0);
            }
        }
    }

    fn whole(layout: &Layout, edge: EdgeId) -> Testimony {
        Testimony {
            edge,
            disk_incarnation: 0,
            charter: layout.clone().into(),
            is_caught_up: true,
            may_vote: true,
            ledgers: layout.ledgers_of(edge).map(|it| (it, LedgerCopy::Whole)).collect(),
            has_handed_over: false,
        }
    }

    #[test]
    fn a_retirement_takes_a_joining_edge_or_waits_for_it_rather_than_shrink_a_ledger() {
        let layout = Layout::for_edges(3).enlisting(vec![String::new()]).unwrap();
        let testimonies = Vec::from_iter(layout.edges().map(|edge| whole(&layout, edge)));
        let goal = Goal::Retire { edge: EdgeId(0), may_be_gone: false };
        let mut coordinator = Coordinator::new(goal, layout.into(), 0);
        assert!(coordinator.audience().contains(&EdgeId(3)));
        assert_eq!(coordinator.hear(&testimonies[..3]), Ok(Progress::Spares(vec![EdgeId(3)])));
        while coordinator.hear(&testimonies) == Ok(Progress::Moving) {}
        assert!(coordinator.charter().layout.staying(LedgerId(0)).eq([1, 2, 3].map(EdgeId)));
    }
}
