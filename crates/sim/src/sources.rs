//! The judge of "current" beyond [mates](super::currency), and after lost disks. After each turn in which an edge
//! would call a page or a list current, both must have what other edges had five seconds before.
//!
//! | Owed | If |
//! |---|---|
//! | A member's edits, and the safe adds that a mate had counted | The link to it works |
//! | The safe adds that any keeper on its side had counted, summed over the ledgers | The links form a side |
//!
//! The edge's own faults excuse nothing. An edge that is so slow that it may seem silent is on no side.
//!
//! Cost: to find what is excused takes a look at every pair of edges. So that is done only for an edge that
//! lacks something of the [`Ceiling`], and in small clusters with slow edges, whose tests count how much is not excused.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use driftwood_flow::Replica;
use driftwood_lattice::{DotSet, Lane, Lattice, Level};
use driftwood_protocol::{Cell, Edge, EdgeId, LedgerId, Millis};

use super::{
    assurances::FRESH_MS,
    days::{is_closed, key_of},
    holdings::raised,
    network::Route,
    record::{Effect, Place, Record},
    schema::WIDEST,
    world::World,
};

/// An edge whose turns take longer may seem silent.
pub(super) const TURN_MAX_MS: Millis = 1000;
/// After so long without a message, an edge finds a peer silent.
pub(super) const SILENCE_MS: Millis = 3200;
/// Two edges have found a link that works, with a hello each way. The ends' turns and the way come on top.
const GREETING_MS: Millis = 2000;
/// In a cluster of up to so many keepers, each is linked to all.
const MESH_MAX: usize = 9;
/// How long a ceiling lasts.
const CEILING_MS: Millis = 800;

/// What one run of an edge has had in the last few seconds. Oldest first.
#[derive(Default)]
pub(super) struct Sights {
    recent: VecDeque<Sight>,
    /// It has all of the ceiling that lasts until then.
    is_clear_until: Millis,
}

/// At least what any edge may be owed for a while, whatever its links.
#[derive(Default)]
pub(super) struct Ceiling {
    until: Millis,
    debt: Debt,
}

type Counts = BTreeMap<Place, Level>;

struct Sight {
    at: Millis,
    edits: DotSet,
    edits_for_devices: DotSet,
    /// For each of its ledgers, the safe adds that it had counted. A fork's need not count.
    counts: BTreeMap<LedgerId, Counts>,
}

/// What an edge that is current must have.
#[derive(Default)]
struct Debt {
    edits: DotSet,
    edits_for_devices: DotSet,
    /// The most that one keeper of each ledger had counted.
    counts: BTreeMap<LedgerId, Counts>,
}

impl Sights {
    pub fn note(&mut self, seat: EdgeId, edge: &Edge, record: &Record, now: Millis) {
        let mut counts = BTreeMap::new();
        let ledgers = edge.charter().layout.ledgers_of(seat);
        for ledger in ledgers.filter(|&it| !edge.is_catching_up() && edge.publishes(it)) {
            let held = record.claims_for(ledger).filter(|it| {
                matches!(it.effect, Effect::Adds(..))
                    && it.safe_at.is_some()
                    && it.spread.holders.contains(&seat)
                    && !record.forked.contains(&it.writer)
            });
            let mut sums = raised(Counts::new(), held.map(|it| it.effect));
            for (&place, Level { up, down }) in &mut sums {
                for (lane, sum) in [(Lane::Up, up), (Lane::Down, down)] {
                    let cell = Cell { tally: place.0, lane, key: key_of(place) };
                    if *sum > 0 {
                        *sum = edge.counted(ledger, &cell).unwrap_or(0).min(*sum);
                    }
                }
            }
            counts.insert(ledger, sums);
        }
        let [edits, edits_for_devices] =
            [edge.replica(), edge.replica_for_devices()].map(|it| it.catalog().seen().clone());
        self.recent.push_back(Sight { at: now, edits, edits_for_devices, counts });
        while self.recent.get(1).is_some_and(|it| it.at + FRESH_MS <= now) {
            self.recent.pop_front();
        }
    }

    fn at(&self, time: Millis) -> Option<&Sight> {
        self.recent.iter().rfind(|it| it.at <= time)
    }
}

impl Debt {
    fn add_edits(&mut self, sight: &Sight) {
        self.edits.merge(&sight.edits);
        self.edits_for_devices.merge(&sight.edits_for_devices);
    }

    fn add_counts(&mut self, sight: &Sight, is_owed: impl Fn(LedgerId) -> bool) {
        for (&ledger, counts) in sight.counts.iter().filter(|it| is_owed(*it.0)) {
            let most = self.counts.entry(ledger).or_default();
            counts.iter().for_each(|(&place, it)| _ = most.entry(place).or_default().merge(it));
        }
    }

    fn check(&self, edge: &Edge, adds_up: bool) -> Result<()> {
        let mut counts = Counts::new();
        for (&place, level) in self.counts.values().flatten() {
            let due = counts.entry(place).or_default();
            *due = match adds_up {
                true => Level { up: due.up + level.up, down: due.down + level.down },
                false => due.joined(level),
            };
        }
        let check = |answer: &str, replica: &Replica, edits: &DotSet| {
            let lacked = edits.difference(replica.catalog().seen());
            ensure!(lacked.is_empty(), "its {answer} lack the edits {lacked:?}");
            for (&place @ (tally, key), due) in &counts {
                let is_read = replica.app().get(tally).is_some();
                let (name, level) = (&WIDEST[tally].name, replica.level(tally, &key_of(place)));
                ensure!(
                    level.covers(due) || !is_read || is_closed(place, edge.charter().date),
                    "its {answer} have {level:?} of {name}[{key}], where {due:?} is due"
                );
            }
            Ok(())
        };
        check("pages", edge.replica(), &self.edits)?;
        check("lists", edge.replica_for_devices(), &self.edits_for_devices)
    }
}

impl World {
    /// Whether `id` has all that it could be owed.
    fn is_above_suspicion(&mut self, id: EdgeId) -> bool {
        let now = self.now;
        if self.mix.has_slow_edges && self.edges.len() <= MESH_MAX {
            return false;
        }
        if self.ceiling.until <= now {
            let (until, mut debt) = (now + CEILING_MS, Debt::default());
            let processes = self.edges.iter().filter_map(|node| node.process.as_ref());
            let sights = processes.flat_map(|it| &it.sights.recent);
            for sight in sights.filter(|it| it.at + FRESH_MS <= until) {
                debt.add_edits(sight);
                debt.add_counts(sight, |_| true);
            }
            self.ceiling = Ceiling { until, debt };
        }
        let Some(process) = &mut self.edges[usize::from(id.0)].process else { return true };
        if now < process.sights.is_clear_until {
            return true;
        }
        let is_clear = self.ceiling.debt.check(&process.edge, true).is_ok();
        if is_clear {
            process.sights.is_clear_until = self.ceiling.until;
        }
        is_clear
    }

    pub fn check_sources(&mut self, id: EdgeId, clock: Millis) -> Result<()> {
        if self.edge(id).is_none_or(|it| !it.is_current(clock)) || self.is_above_suspicion(id) {
            return Ok(());
        }
        let Some((edge, since)) = self.edge(id).zip(self.now.checked_sub(FRESH_MS)) else {
            return Ok(());
        };
        if edge.is_catching_up() || self.ghost.is_some() {
            return Ok(());
        }
        let layout = &edge.charter().layout;
        let sight = |other: EdgeId, at| {
            self.edges[usize::from(other.0)].process.as_ref().and_then(|it| it.sights.at(at))
        };
        let is_mesh = layout.edges().count() <= MESH_MAX;
        let (mut debt, mut judged) = (Debt::default(), Vec::new());
        for other in layout.edges().filter(|&it| it != id) {
            let is_shared = |ledger| layout.keepers(ledger).contains(&id);
            let mut theirs = layout.ledgers_of(other);
            let is_member = theirs.any(|it| is_mesh || is_shared(it));
            if let Some(sight) = sight(other, since).filter(|_| is_member)
                && self.is_linked(id, other)
            {
                debt.add_edits(sight);
                debt.add_counts(sight, is_shared);
                judged.push("current_links_judged");
            }
        }
        let began = since.saturating_sub(self.greeting_ms(TURN_MAX_MS));
        let side = (layout.ledgers().len() > 1).then(|| self.side_of(id, began)).flatten();
        // An edge that is alone sends devices no batch that only it is known to have.
        let side = side.filter(|it| it.len() > 1);
        for sight in side.iter().flatten().filter_map(|&it| sight(it, since)) {
            debt.add_counts(sight, |_| true);
            judged.push("current_sums_judged");
        }
        let outcome = debt.check(edge, side.is_some());
        outcome.map_err(|why| why.context(format!("edge {id} is current at {} ms", self.now)))?;
        if self.record.disks_lost > 0 && !judged.is_empty() {
            judged.push("current_after_a_lost_disk");
        }
        judged.into_iter().for_each(|path| self.note_path(path));
        Ok(())
    }

    fn greeting_ms(&self, turn_ms: Millis) -> Millis {
        GREETING_MS + 2 * (turn_ms + self.mix.weather.delay_ms)
    }

    /// Whether `edge` has had time to find that its link to `other` works, and cannot have found it silent since.
    fn is_linked(&self, edge: EdgeId, other: EdgeId) -> bool {
        let [mine, theirs] = [edge, other].map(|it| &self.edges[usize::from(it.0)]);
        let mut since =
            self.now.saturating_sub(self.greeting_ms(theirs.turn_ms + theirs.commit_ms));
        // An edge that has not run cannot know of a healing, and may go by a silence from before.
        if mine.troubled_until.max(mine.slow_until) > since || mine.turn_ms + mine.commit_ms > 0 {
            since = since.saturating_sub(FRESH_MS);
        }
        // A new layout has made this link, and its first message is still in a queue.
        if self.network.longest_delay_ms((other, edge), since) >= SILENCE_MS
            && self
                .network
                .heard_at
                .get(&(other, edge))
                .is_none_or(|&at| at + SILENCE_MS <= self.now)
        {
            return false;
        }
        let is_between = |route| route == (edge, other) || route == (other, edge);
        self.before_queues(edge, is_between, since).is_some_and(|since| {
            self.has_run(other, edge, since) && self.have_got_through(edge, other, since)
        })
    }

    /// Behind a queue, a link that comes up seems silent for as long as the queue takes. So it must have been up
    /// before that began to fill, and `edge` must have run ever since.
    fn before_queues(
        &self,
        edge: EdgeId,
        routes: impl Fn(Route) -> bool,
        since: Millis,
    ) -> Option<Millis> {
        let Some(began_at) = self.network.delayed_from(routes, since) else { return Some(since) };
        let since = since.min(began_at.saturating_sub(self.greeting_ms(TURN_MAX_MS)));
        (self.edges[usize::from(edge.0)].troubled_until <= since).then_some(since)
    }

    /// The edges that have all run, and reached each other and no others, ever `since`. `edge` is one.
    fn side_of(&self, edge: EdgeId, since: Millis) -> Option<Vec<EdgeId>> {
        let layout = &self.edge(edge)?.charter().layout;
        let since = self.before_queues(edge, |_| true, since)?;
        let is_inside = |&other: &EdgeId| {
            other == edge
                || self.has_run(other, edge, since) && self.have_got_through(edge, other, since)
        };
        let (side, others): (Vec<_>, Vec<_>) = layout.edges().partition(is_inside);
        // In a large cluster, the first probes may find none of a subtree's edges on this side.
        let is_found = others.len() <= 2 || layout.edges().count() <= MESH_MAX;
        let is_apart = |&other: &EdgeId| {
            let node = &self.edges[usize::from(other.0)];
            let is_cut = |route| self.network.cut_at(route).is_some_and(|at| at <= since);
            node.stopped > 0 && node.commits_until <= since
                || side.iter().all(|&it| is_cut((it, other)) && is_cut((other, it)))
        };
        let is_whole = || {
            let mut pairs = side.iter().flat_map(|&one| side.iter().map(move |&it| (one, it)));
            pairs.all(|(one, other)| one >= other || self.have_got_through(one, other, since))
        };
        (is_found && others.iter().all(is_apart) && is_whole()).then_some(side)
    }

    /// Whether `edge` has been up, and quick enough to be heard, ever `since`, and has the layout of `peer`.
    pub(super) fn has_run(&self, edge: EdgeId, peer: EdgeId, since: Millis) -> bool {
        let node = &self.edges[usize::from(edge.0)];
        let layout = |it| self.edge(it).map(|it| &it.charter().layout);
        layout(edge) == layout(peer)
            && node.stopped == 0
            && !node.disk.is_full
            // It finds that its disk has room again only at its next turn.
            && node.process.as_ref().is_none_or(|it| !it.is_frozen)
            && node.turn_ms + node.commit_ms <= TURN_MAX_MS
            && node.troubled_until.max(node.thawed_at).max(node.slow_until) <= since
    }

    /// Whether no message between the two has been lost or has straggled, ever `since`.
    fn have_got_through(&self, one: EdgeId, other: EdgeId, since: Millis) -> bool {
        [(one, other), (other, one)].into_iter().all(|it| self.network.has_worked(it, since))
    }
}
