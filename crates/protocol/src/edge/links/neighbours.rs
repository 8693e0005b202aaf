//! The edges that this one needs: its mates, and one live edge in each sibling subtree.

use std::collections::BTreeSet;

use super::{Links, Silences};
use crate::{
    EdgeId, Layout, Millis,
    edge::tree::{Ages, Node, Shape, Vouching},
};

/// How many edges of a silent subtree are tried in each round of hellos.
const PROBES: usize = 4;
/// And how many in all, in the first rounds of a silence. A probe that is answered costs both ends
/// two handshakes. Without a limit, edges that are only slow try ever more others, and get slower.
const FIRST_PROBES: [usize; 8] = [0, 12, 6, 4, 4, 2, 2, 2];
/// After those, one edge is tried in this many rounds. Healing needs none: see `needed`.
const ROUNDS_PER_PROBE: usize = 4;
/// In a large split many contacts miss their mates, and to try those all the time would slow it down.
/// So they are tried once in this many rounds, which is five seconds.
const ROUNDS_PER_DETOUR: usize = 6;
/// Beside a contact that straggles, up to so many others are tried, one more in every second round.
const SPARES: usize = 3;
/// An edge has at least this many members, if there are as many. With fewer, a split of a small
/// cluster would often leave an edge beside others, and yet with none that makes its edits safe.
const MEMBERS_MIN: usize = 8;

pub(in crate::edge) struct Neighbours {
    pub me: EdgeId,
    /// An edge that keeps no ledger takes the keepers of one for its mates.
    pub mates: BTreeSet<EdgeId>,
    pub keeps_a_ledger: bool,
    /// The edges that keep none, and take this one for a mate.
    pub guests: Vec<EdgeId>,
    /// All the other edges that keep none, and so are in no subtree. Some may be away, or have retired.
    pub ledgerless: Vec<EdgeId>,
    /// The other retired edges that may still have the last copy of something.
    pub handing_over: Vec<EdgeId>,
    /// The edges that are away or have retired, and would take this one for a mate.
    pub departed: Vec<EdgeId>,
    /// The edges that are away, perhaps this one too. They may be alive, with writes that no other has.
    pub away: Vec<EdgeId>,
    /// The edges that have yet to be admitted, perhaps this one too.
    pub joining: Vec<EdgeId>,
    pub siblings: Vec<Sibling>,
    /// Of its [quorum](crate::edge::quorum): its mates, each sibling's preferred edge, and in a
    /// small cluster the keepers in the seats after its own.
    pub members: BTreeSet<EdgeId>,
    /// All the other edges.
    pub outsiders: Vec<EdgeId>,
    /// Every keeper is within this many hops from one edge to a member of its own.
    pub hops: u8,
    /// Rounds in which some subtree had no contact, less those since in which all had one.
    silent_rounds: usize,
    /// The place of the sibling whose turn it is to be probed.
    turn: usize,
}

/// A subtree whose totals this edge needs, and in which it keeps no ledger.
pub(in crate::edge) struct Sibling {
    pub node: Node,
    /// Its edges, the preferred one first.
    pub edges: Vec<EdgeId>,
    /// The one of them that is in use.
    pub contact: Option<EdgeId>,
    /// A live one that the contact does not hear, and whose counts it may therefore lack.
    pub second_contact: Option<EdgeId>,
    /// A slow edge does not watch that one [in a healing](Neighbours::is_healing), and is not current meanwhile.
    is_second_spared: bool,
    /// The best second contact, if one is needed: its reports go on from where they are.
    last_replaced: Option<EdgeId>,
    /// The edges that keep a ledger with the preferred one, and for how many rounds that has heard none of them.
    mates_of_preferred: Vec<EdgeId>,
    alone_rounds: usize,
    /// Those of them to which this edge therefore links.
    detours: Vec<EdgeId>,
    /// In a healing it tries none of them. They may be within reach, so the contact vouches for nothing meanwhile.
    pub are_detours_put_off: bool,
    /// This edge's mates that have no contact there.
    unreached_by: BTreeSet<EdgeId>,
    probed: usize,
    /// Rounds in a row in which it has had no contact.
    silent_rounds: usize,
    /// Rounds in a row in which it has sought a contact that does not straggle.
    seeking_rounds: usize,
}

impl Sibling {
    /// The edges that are tried in place of a straggler. They lie far apart, so that they seldom share its trouble.
    fn spares(&self) -> impl Iterator<Item = EdgeId> {
        let spread = self.edges.iter().step_by(self.edges.len().div_ceil(SPARES + 1));
        spread.skip(1).take(self.seeking_rounds.div_ceil(2)).copied()
    }

    /// Which of the `mates` reports it while it is silent: at best one that reaches it.
    fn stand_in(
        &self,
        mates: impl Iterator<Item = EdgeId>,
        shape: &Shape,
        links: &Links,
        now: Millis,
    ) -> Option<EdgeId> {
        let can_report = |&mate: &EdgeId| links.is_alive(mate, now) && shape.holds(mate, self.node);
        mates.filter(can_report).min_by_key(|it| self.unreached_by.contains(it))
    }

    fn watched_second(&self) -> Option<EdgeId> {
        self.second_contact.filter(|_| !self.is_second_spared)
    }
}

impl Neighbours {
    pub fn new(layout: &Layout, shape: &Shape, me: EdgeId) -> Self {
        let keeps_a_ledger = shape.keeps_any(me);
        let is_host_of =
            |edge| layout.ledgers_near(edge).into_iter().any(|it| layout.keepers(it).contains(&me));
        let has_departed = |&it: &EdgeId| layout.is_away(it) || layout.is_retired(it);
        let seats = (0..layout.edge_count()).map(EdgeId);
        let ledgerless = seats.clone().filter(|&it| it != me && !shape.keeps_any(it)).collect();
        let departed = seats.filter(has_departed).filter(|&it| is_host_of(it)).collect();
        let guests =
            layout.present().filter(|&it| !shape.keeps_any(it) && is_host_of(it)).collect();
        let keepers = layout.ledgers_near(me).into_iter().flat_map(|ledger| layout.keepers(ledger));
        let sibling = |node| {
            let edges = shape.ledgers_under(node).flat_map(|ledger| layout.keepers(ledger));
            let mut edges = Vec::from_iter(edges.copied().collect::<BTreeSet<_>>());
            // Edges at the same place in two subtrees choose each other: even load, half the links.
            let place = usize::from(me.0) % edges.len();
            edges.rotate_left(place);
            let ledgers = shape.ledgers_under(node).map(|ledger| layout.keepers(ledger));
            let keepers = ledgers.filter(|keepers| keepers.contains(&edges[0])).flatten();
            let mates_of_preferred = keepers.copied().filter(|&it| it != edges[0]).collect();
            Sibling {
                node,
                edges,
                contact: None,
                second_contact: None,
                is_second_spared: false,
                last_replaced: None,
                mates_of_preferred,
                alone_rounds: 0,
                detours: Vec::new(),
                are_detours_put_off: false,
                unreached_by: BTreeSet::new(),
                probed: 0,
                silent_rounds: 0,
                seeking_rounds: 0,
            }
        };
        let mates = BTreeSet::from_iter(keepers.copied().filter(|&edge| edge != me));
        let siblings = Vec::from_iter(shape.siblings(me).map(sibling));

        let mut members = mates.clone();
        members.extend(siblings.iter().map(|sibling: &Sibling| sibling.edges[0]));
        let all = BTreeSet::from_iter(layout.ledgers().flat_map(|it| layout.keepers(it)).copied());
        let mut others = all.range(me..).chain(all.range(..me)).filter(|&&edge| edge != me);
        while members.len() < MEMBERS_MIN
            && let Some(&edge) = others.next()
        {
            members.insert(edge);
        }
        // One hop to a keeper, one for each level of the tree, and one within the last ledger.
        let has_all = others.all(|edge| members.contains(edge));
        let hops = if has_all { 1 } else { shape.root().level() + 2 };
        let outsiders = layout.edges().filter(|it| *it != me && !members.contains(it)).collect();
        Self {
            me,
            mates,
            keeps_a_ledger,
            guests,
            ledgerless,
            handing_over: layout.handing_over().filter(|&edge| edge != me).collect(),
            departed,
            joining: layout.joining().collect(),
            away: layout.edges().filter(|&edge| layout.is_away(edge)).collect(),
            siblings,
            members,
            outsiders,
            hops,
            silent_rounds: 0,
            turn: 0,
        }
    }

    /// Whether the tree gives it more links than any small cluster would.
    pub fn are_many(&self) -> bool {
        self.members.len() > MEMBERS_MIN
    }

    /// Whether one other edge keeps every ledger alone.
    pub fn has_only_one_keeper(&self) -> bool {
        self.members.len() == 1 && !self.keeps_a_ledger
    }

    /// Gives each subtree a live contact if it has one: the preferred, or else the present one.
    /// An edge that is catching up or returning has old totals to report, so any other goes before it. So does a straggler,
    /// unless this edge is one too: nobody waits for its totals then, and a new contact would only add to its work.
    pub fn choose(&mut self, links: &Links, now: Millis) {
        for sibling in &mut self.siblings {
            let usual = sibling.edges[..1].iter().chain(&sibling.contact);
            let mut choices = usual.clone().chain(&sibling.edges);
            let prompt = usual
                .chain(sibling.edges.iter().take_while(|_| !links.straggling.is_on()))
                .find(|&&it| {
                    links.is_serving(it, now) && !links.is_straggler(it) && !links.is_returning(it)
                });
            let serving = prompt.or_else(|| choices.clone().find(|&&it| links.is_serving(it, now)));
            let contact =
                serving.or_else(|| choices.find(|&&edge| links.is_alive(edge, now))).copied();
            if contact != sibling.contact {
                sibling.last_replaced = std::mem::replace(&mut sibling.contact, contact);
            }
        }
    }

    /// Once a round: links to [spares](Sibling::spares) where the contact straggles, or lacks writes.
    pub fn seek_prompt_contacts(&mut self, links: &Links, now: Millis) {
        let may_seek = !links.straggling.is_on()
            && !self.members.iter().any(|&it| self.is_healing(it, links, now));
        for Sibling { contact, seeking_rounds, .. } in &mut self.siblings {
            let seeks = may_seek
                && contact.is_some_and(|it| links.is_straggler(it) || !links.is_serving(it, now));
            *seeking_rounds = if seeks { *seeking_rounds + 1 } else { 0 };
        }
    }

    /// Once a round: finds a way around each contact that is cut off from a part of its subtree.
    pub fn choose_second_contacts(
        &mut self,
        silences: &Silences,
        ages: &Ages,
        links: &Links,
        now: Millis,
    ) {
        let is_any_healing = self.members.iter().any(|&it| self.is_healing(it, links, now));
        for place in 0..self.siblings.len() {
            let is_healing = self.is_healing(self.siblings[place].edges[0], links, now);
            let sibling = &mut self.siblings[place];
            let (contact, preferred) = (sibling.contact, sibling.edges[0]);
            sibling.is_second_spared = is_healing && links.is_slow();
            let incomplete =
                contact.filter(|_| ages.last_report(sibling) != Some(Vouching::Complete));
            let is_missed =
                |&edge: &EdgeId| incomplete.is_some_and(|it| silences.is_missed_by(it, edge));
            let known = sibling.second_contact.into_iter().chain(sibling.last_replaced);
            let choices = known.filter(|&edge| links.is_alive(edge, now)).chain(links.alive(now));
            sibling.second_contact =
                choices.filter(is_missed).find(|edge| sibling.edges.contains(edge));
            let mates = sibling.mates_of_preferred.iter();
            let is_alone = contact == Some(preferred) && mates.clone().all(is_missed);
            // A contact on this side of a large split is about to hear its mates, once any link has crossed.
            let may_end = is_healing || is_any_healing && silences.is_split_at(preferred);
            sibling.are_detours_put_off = is_alone && may_end;
            let is_alone = is_alone && !may_end;
            let is_due = !silences.is_split_at(preferred)
                || sibling.alone_rounds.is_multiple_of(ROUNDS_PER_DETOUR);
            let detours = mates.filter(|&&mate| is_alone && (is_due || links.is_alive(mate, now)));
            sibling.detours = detours.copied().collect();
            sibling.alone_rounds = if is_alone { sibling.alone_rounds + 1 } else { 0 };
        }
    }

    /// Whether to seek no way around `edge`, or through it, for now.
    ///
    /// As a split heals, every contact still misses most edges, and a mate is often back a moment before a
    /// contact. Each way around would cost handshakes and a whole vector of totals, and serve for seconds.
    pub fn is_healing(&self, edge: EdgeId, links: &Links, now: Millis) -> bool {
        self.are_many() && links.is_healing(edge, now)
    }

    /// Notes in which subtrees the sender of a hello has no contact.
    pub fn on_hello(&mut self, from: EdgeId, unreached: &[(Node, u64)]) {
        for sibling in self.siblings.iter_mut().filter(|_| self.mates.contains(&from)) {
            match unreached.iter().any(|it| it.0 == sibling.node) {
                true => sibling.unreached_by.insert(from),
                false => sibling.unreached_by.remove(&from),
            };
        }
    }

    /// Whether neither this edge nor a live mate has a contact under `node`, so that no report brings news of it.
    pub fn is_out_of_reach(&self, node: Node, shape: &Shape, links: &Links, now: Millis) -> bool {
        self.siblings.iter().filter(|it| it.node == node && it.contact.is_none()).any(|sibling| {
            sibling
                .stand_in(self.mates.iter().copied(), shape, links, now)
                .is_none_or(|it| sibling.unreached_by.contains(&it))
        })
    }

    /// Whether a subtree has no contact, and the burst of probes for another is over. Members need none.
    pub fn has_given_up(&self, sibling: &Sibling) -> bool {
        let others = sibling.edges.iter().filter(|edge| !self.members.contains(edge)).count();
        let rounds = if others == 0 { 0 } else { FIRST_PROBES.len().min(1 + others) };
        sibling.contact.is_none() && sibling.silent_rounds > rounds
    }

    /// Who should report the totals of each sibling. A mate stands in for a silent subtree, since
    /// it may reach the subtree, or have heard more from it before it fell silent.
    pub fn reporters(
        &self,
        shape: &Shape,
        links: &Links,
        now: Millis,
    ) -> impl Iterator<Item = (Node, EdgeId)> {
        self.siblings.iter().flat_map(move |sibling| {
            let mates = self.mates.iter().copied().filter(|&it| !self.is_healing(it, links, now));
            let first = sibling.contact.or_else(|| sibling.stand_in(mates, shape, links, now));
            let second = sibling.watched_second().filter(|&it| Some(it) != first);
            first.into_iter().chain(second).map(|edge| (sibling.node, edge))
        })
    }

    /// Who is left for this edge to tell, of news that came `from` another. That one has told the
    /// subtrees as far away as itself, and the further ones, so an edge hears news about once.
    pub fn downstream(&self, from: EdgeId) -> Vec<EdgeId> {
        let with_sender = self.siblings.iter().filter(|sibling| sibling.edges.contains(&from));
        let level = with_sender.map(|sibling| sibling.node.level()).max();
        let nearer = self.siblings.iter().filter(|sibling| Some(sibling.node.level()) < level);
        let has_told_mates = level.is_none() && self.mates.len() < Layout::KEEPERS.into();
        let mates = self.mates.iter().copied().filter(|_| !has_told_mates);
        mates.chain(nearer.filter_map(|sibling| sibling.contact)).collect()
    }

    /// The links that this edge keeps up.
    pub fn needed(&self) -> BTreeSet<EdgeId> {
        let contacts = self.siblings.iter().filter_map(|sibling| sibling.contact);
        let detours = self.siblings.iter().flat_map(|sibling| &sibling.detours);
        // A watch goes in a hello. Without one, a second contact would report nothing, and seem ever older.
        let seconds = self.siblings.iter().filter_map(Sibling::watched_second);
        let spares = self.siblings.iter().flat_map(Sibling::spares);
        let others = contacts.chain(seconds).chain(spares);
        self.members.iter().chain(detours).copied().chain(others).collect()
    }

    /// Allows as many probes as at the start of a silence.
    pub fn probe_afresh(&mut self) {
        self.silent_rounds = self.silent_rounds.min(1);
    }

    /// The next few edges to try in the silent subtrees, which take turns.
    pub fn probes(&mut self, silences: &Silences) -> Vec<EdgeId> {
        let mut probes = Vec::new();
        for Sibling { contact, silent_rounds, .. } in &mut self.siblings {
            *silent_rounds = if contact.is_some() { 0 } else { *silent_rounds + 1 };
        }
        if self.siblings.iter().all(|sibling| sibling.contact.is_some()) {
            // A round at a time, so that links which come and go earn no new burst.
            self.silent_rounds = self.silent_rounds.clamp(2, 2 * FIRST_PROBES.len()) - 1;
            return probes;
        }
        // The very first round is the preferred edges' alone, which nearly always answer.
        let later = usize::from(self.silent_rounds.is_multiple_of(ROUNDS_PER_PROBE));
        let limit = FIRST_PROBES.get(self.silent_rounds).copied().unwrap_or(later);
        self.silent_rounds += 1;
        for _ in 0..PROBES * self.siblings.len() {
            if probes.len() == limit {
                break;
            }
            self.turn = (self.turn + 1) % self.siblings.len();
            let Sibling { edges, contact, probed, .. } = &mut self.siblings[self.turn];
            let others = if contact.is_none() { &edges[1..] } else { &[] };
            let next = *probed % others.len().max(1);
            // Within a round or two of a split, hellos have named nearly every edge beyond it.
            let likely = (next..others.len()).find(|&place| !silences.has(others[place]));
            let place = likely.unwrap_or(next);
            if let Some(&edge) = others.get(place).filter(|edge| !probes.contains(*edge)) {
                probes.push(edge);
                *probed = place + 1;
            }
        }
        probes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edge_that_hears_nobody_tries_few_others_at_a_time_and_all_of_them_in_the_end() {
        let layout = Layout::for_edges(1000);
        let mut neighbours = Neighbours::new(&layout, &Shape::new(&layout, 7), EdgeId(500));
        let mut tried = neighbours.needed();
        for round in 0..20_000 {
            let probes = neighbours.probes(&Silences::default());
            assert!(probes.len() <= FIRST_PROBES.get(round).copied().unwrap_or(1));
            tried.extend(probes);
        }
        assert_eq!(tried.len(), 999);
    }
}
