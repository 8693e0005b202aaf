//! Asking one peer for everything that it has and this edge lacks.
//!
//! That is how an edge with an old or empty disk catches up, how a keeper gets its ledger back,
//! how edits that have left the logs are repaired, and how a read token is reached. An answer
//! counts only if it echoes the question's nonce. A peer with more than a page of edits to send sends a
//! page in its place, and is asked again. Cost: the difference, found by digests.
//!
//! An edge has caught up once every member of its [quorum](super::quorum) has answered, but for
//! those that are left out. No timer ends that wait. Members that are in doubt themselves answer
//! too, or nobody would recover from a total power cut. But they do not vouch for each other: the
//! answers must go back to an edge that is not in doubt, or else to every keeper in the cluster.
//! And if a member has lost its disk too, the edge needs the edits of every edge that is not left out.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Edge, Io, State,
    edits::{Page, Portion},
    gather::Gathered,
    identity::Identity,
    incarnation_history::Forebears,
    ledger::Ledgers,
    links::{Links, Neighbours, TiedCells},
    message::{Answer, Ask, Message, Resting, Topic},
    outdated::Outdated,
    own_adds::Bounds,
    quorum::Absences,
    tree::{Entries, Node},
    tuning::RETRY_MS,
};
use crate::{EdgeId, LedgerId, Millis, Refusal, Response, Storage, WireError, batch::BatchId};

/// Rounds of hellos, counted from the first live link, for which it also waits for edges that are
/// left out, in case they are back. Rounds and not time, since this process may be paused.
const PATIENCE_ROUNDS: u32 = 5;
/// Rounds of silence after which another peer is asked. This edge's own slow commit is only one.
const LAPSE_ROUNDS: u32 = 4;
/// The hops of an edge that is not in doubt, or has the state of one that is not.
const WHOLE: u8 = u8::MAX;
/// The pace of the totals that edits bring along, and of a roll call at a slow edge.
pub(super) const TOTALS_PER_MS: usize = 100;
/// What a question may draw.
const REPLIES: [Topic; 2] = [Topic::Page, Topic::Answer];

/// What the state of an edge that answers is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Credit {
    /// It has the state of every edge within this many hops: 1 once all its members have answered,
    /// 2 once all of theirs had answered them, and so on. Or else [`WHOLE`].
    pub hops: u8,
    /// It is the first edge in its seat, and has yet to catch up.
    pub is_founding: bool,
}

#[derive(Default)]
pub(super) struct CatchUp {
    peers: BTreeMap<EdgeId, Peer>,
    /// Peers to ask once, whatever else is needed.
    requested: BTreeSet<EdgeId>,
    /// The peer that is sending pages of edits. No other is asked meanwhile: it would send the same.
    paging: Option<EdgeId>,
    questions: u64,
    rounds: u32,
    /// The shell says that no edge has had this seat before, so that this one has lost nothing. That
    /// word can come from a copy of the seat's first files, so any edge that knows better overrules it.
    pub is_founding: bool,
    pub gathered: Gathered,
    pub outdated: Outdated,
    asked_by: BTreeMap<EdgeId, Asker>,
}

/// A peer that has asked this edge.
struct Asker {
    /// Of its last question.
    nonce: u64,
    /// Of the last answer to it.
    lasting_bytes: usize,
}

#[derive(Default)]
struct Peer {
    open: Option<Question>,
    /// One that has met only silence. It is not repeated, but its answer counts however late it is.
    lapsed: Option<Question>,
    rests_until: Millis,
    answered: Option<Answered>,
    /// Where its next page of carried batches begins. It has not answered until it has sent the last.
    next_carried: Option<BatchId>,
    wants_all_forebears: bool,
    wanted: Wanted,
}

/// What a peer is asked for. Each includes those before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Wanted {
    /// Its edits and its ties, with the totals that those stand for.
    Ties,
    /// All but its overlay, unless some of its edits follow that.
    Edits,
    #[default]
    All,
}

/// What is kept of a peer's last answer.
struct Answered {
    question: u64,
    run: Option<u64>,
    disk_incarnation: u64,
    forebears: Forebears,
    has_more_forebears: bool,
    credit: Credit,
    vouches: bool,
    absences: Option<Absences>,
}

struct Question {
    number: u64,
    nonce: u64,
    repeat_at: Millis,
    silent_rounds: u32,
    /// It has overtaken the last page of edits.
    early_answer: Option<Box<Answer>>,
}

impl CatchUp {
    /// Has `peer` asked, if it is not being asked already.
    pub fn request(&mut self, peer: EdgeId) {
        self.peers.entry(peer).and_modify(|it| it.wanted = Wanted::All);
        if self.peers.get(&peer).is_none_or(|peer| peer.open.is_none()) {
            self.requested.insert(peer);
        }
    }

    /// Whether a question to `peer` is due or open.
    pub fn is_asking(&self, peer: EdgeId) -> bool {
        self.requested.contains(&peer) || self.peers.get(&peer).is_some_and(|it| it.open.is_some())
    }

    /// Whether `peer` has answered so lately that it is not asked again yet.
    pub fn is_resting(&self, peer: EdgeId, now: Millis) -> bool {
        self.peers.get(&peer).is_some_and(|it| now < it.rests_until)
    }

    /// As [`Self::request`], but takes its overlay only if some of its edits follow that.
    pub fn request_edits(&mut self, edge: EdgeId) {
        self.request_part(edge, Wanted::Edits);
    }

    /// The same, but of its totals it may get only those that its ties stand for.
    pub fn request_ties(&mut self, edge: EdgeId) {
        self.request_part(edge, Wanted::Ties);
    }

    fn request_part(&mut self, edge: EdgeId, wanted: Wanted) {
        let peer = self.peers.entry(edge).or_default();
        let is_new = peer.open.is_none() && self.requested.insert(edge) && peer.lapsed.is_none();
        peer.wanted = if is_new { wanted } else { peer.wanted.max(wanted) };
    }

    /// Has `peer` asked for the forebears that its last answer left out. Says whether there are any.
    pub fn request_more_forebears(&mut self, peer: EdgeId) -> bool {
        let has_more = self.answered(peer).is_some_and(|it| it.has_more_forebears);
        if has_more {
            self.peers.entry(peer).or_default().wants_all_forebears = true;
            self.request(peer);
        }
        has_more
    }

    /// A peer asks a later question only when it is done with the last answer. Its word of that may
    /// be lost or overtaken, and a question is dropped while an answer is on its way.
    pub fn on_ask(&mut self, from: EdgeId, ask: &Ask, io: &mut Io) {
        // The nonces of one run count up, and those of two runs are far apart.
        let first = Asker { nonce: ask.nonce, lasting_bytes: 0 };
        let asker = self.asked_by.entry(from).or_insert(first);
        let is_old = asker.nonce.wrapping_sub(ask.nonce) < 1 << 32;
        if !is_old {
            asker.nonce = ask.nonce;
            if !ask.takes_outdated {
                REPLIES.into_iter().for_each(|topic| io.links.withdraw(from, topic));
            } else if io.links.unsent_bytes(from, Topic::Answer) > asker.lasting_bytes {
                // To finish it would cost more than it saves of the next.
                io.links.withdraw(from, Topic::Answer);
            }
        }
    }

    pub fn send_answer(&mut self, to: EdgeId, answer: Answer, io: &mut Io) {
        self.asked_by.entry(to).and_modify(|it| it.lasting_bytes = answer.lasting_bytes());
        io.links.send_totals(to, Message::Answer(answer));
    }

    /// A moment, for [`Self::heard_since`].
    pub fn moment(&self) -> u64 {
        self.questions
    }

    /// If this edge has all that `peer` had at some time after `moment`: the peer's disk
    /// incarnation then, and the earlier ones on its disk.
    pub fn heard_since(&self, peer: EdgeId, moment: u64) -> Option<(u64, &Forebears)> {
        self.answered(peer)
            .filter(|it| it.question > moment)
            .map(|it| (it.disk_incarnation, &it.forebears))
    }

    /// The same, but the run of `peer` that answered.
    pub fn run_heard_since(&self, peer: EdgeId, moment: u64) -> Option<u64> {
        self.answered(peer).filter(|it| it.question > moment)?.run
    }

    /// Forgets every question and answer: there are other edges to ask now, about other things.
    pub fn begin_again(&mut self, era_before: u64, links: &Links) {
        let Self { mut peers, paging, questions, is_founding, mut outdated, asked_by, .. } =
            std::mem::take(self);
        for (&edge, peer) in &mut peers {
            for question in peer.open.take().into_iter().chain(peer.lapsed.take()) {
                outdated.expect(edge, era_before, question.nonce);
                outdated.answer = question.early_answer.map(|it| (edge, it)).or(outdated.answer);
            }
        }
        // A long reply keeps its turn. Any other peer would begin to send the same.
        let is_arriving = |&edge: &EdgeId| REPLIES.iter().any(|&it| links.is_receiving(edge, it));
        let paging = paging.into_iter().chain(peers.into_keys()).find(is_arriving);
        *self = Self { paging, questions, is_founding, outdated, asked_by, ..Self::default() };
    }

    /// An edge of another era answers. Its link is not alive yet, but it must not be given up on.
    pub fn note_reachable(&mut self) {
        self.rounds = 0;
    }

    /// Says whether the edge has just found its first live link.
    pub fn on_round(&mut self, io: &Io) -> bool {
        let is_connected = io.links.alive(io.now).next().is_some();
        self.rounds = if is_connected { self.rounds.saturating_add(1) } else { 0 };
        let open = self.peers.values_mut().filter_map(|peer| peer.open.as_mut());
        open.for_each(|question| question.silent_rounds += 1);
        self.rounds == 1
    }

    fn answered(&self, edge: EdgeId) -> Option<&Answered> {
        self.peers.get(&edge)?.answered.as_ref()
    }

    pub fn has_an_answer(&self) -> bool {
        self.peers.values().any(|peer| peer.answered.is_some())
    }

    /// The reachable members that have not answered, and the contacts of such subtrees.
    fn unheard(&self, neighbours: &Neighbours, io: &Io) -> Vec<EdgeId> {
        let is_unheard = |&edge: &EdgeId| self.answered(edge).is_none();
        let siblings = neighbours.siblings.iter().filter(|it| it.edges.iter().all(is_unheard));
        // Mates first: they bring the ledgers too.
        let members = neighbours.mates.iter().chain(&neighbours.members);
        let members = members.chain(&neighbours.handing_over).copied();
        let members = members.filter(|&edge| io.links.is_alive(edge, io.now));
        members.filter(is_unheard).chain(siblings.filter_map(|sibling| sibling.contact)).collect()
    }

    /// Whether those have all answered, and the others have had their time to come into reach.
    pub fn has_all_in_reach(&self, neighbours: &Neighbours, io: &Io) -> bool {
        self.rounds >= PATIENCE_ROUNDS && self.unheard(neighbours, io).is_empty()
    }

    /// What `mate` was last told by this edge's predecessor, or `None` if it has not answered.
    pub fn absences_at(&self, mate: EdgeId) -> Option<Option<&Absences>> {
        self.answered(mate).map(|it| it.absences.as_ref())
    }

    /// Whether a pact or the latest absences leave an edge out.
    pub fn is_left_out(&self, edge: EdgeId, neighbours: &Neighbours, ledgers: &Ledgers) -> bool {
        let latest = neighbours.mates.iter().filter_map(|&mate| self.absences_at(mate)?).max();
        ledgers.has_left_out(edge) || latest.is_some_and(|it| it.left_out.contains(&edge))
    }

    /// The members that are not left out.
    fn required(&self, neighbours: &Neighbours, ledgers: &Ledgers) -> Vec<EdgeId> {
        let is_left_out = |member: &EdgeId| self.is_left_out(*member, neighbours, ledgers);
        neighbours.members.iter().copied().filter(|member| !is_left_out(member)).collect()
    }

    /// The outsiders whose edits it needs, and lacks. It needs none unless a member may have lost
    /// the second copy of a safe edit.
    fn awaited_outsiders(&self, neighbours: &Neighbours, ledgers: &Ledgers) -> Vec<EdgeId> {
        let may_have_lost = |member| self.answered(member).is_some_and(|it| !it.vouches);
        let needs_everyone = self.required(neighbours, ledgers).into_iter().any(may_have_lost);
        if !needs_everyone || self.is_founding {
            return Vec::new();
        }
        let is_heard = |edge| self.gathered.has(edge) || self.answered(edge).is_some();
        let unheard = neighbours.outsiders.iter().copied().filter(|&it| !is_heard(it));
        let unheard = unheard.filter(|&it| !self.gathered.has_left_out(neighbours.me, it));
        unheard.filter(|&it| !self.is_left_out(it, neighbours, ledgers)).collect()
    }

    /// The edges that may hold more than this one, and that it has not heard from.
    pub fn waits_for(&self, neighbours: &Neighbours, ledgers: &Ledgers) -> Vec<EdgeId> {
        let mut awaited = self.required(neighbours, ledgers);
        // One of those may have been a member when this edge called an edit safe.
        awaited.extend(&neighbours.handing_over);
        awaited.retain(|&it| self.answered(it).is_none() && !self.is_founding);
        awaited.extend(self.awaited_outsiders(neighbours, ledgers));
        awaited.sort();
        awaited
    }

    /// What this edge's own answers are worth.
    pub fn credit(
        &self,
        identity: &Identity,
        neighbours: &Neighbours,
        ledgers: &Ledgers,
    ) -> Credit {
        if !identity.catching_up || self.credits().any(|it| it.hops == WHOLE) {
            return Credit { hops: WHOLE, is_founding: false };
        }
        // The only keeper has no mate to bear out its disk: it is whole, or waits to be founded.
        if neighbours.has_only_one_keeper() {
            return Credit { hops: 0, is_founding: self.is_founding };
        }
        let through = |member| self.answered(member).map_or(0, |it| it.credit.hops + 1);
        let hops = self.required(neighbours, ledgers).into_iter().map(through).min().unwrap_or(0);
        Credit { hops, is_founding: self.is_founding }
    }

    fn credits(&self) -> impl Iterator<Item = Credit> {
        self.peers.values().flat_map(|peer| &peer.answered).map(|it| it.credit)
    }

    /// Whether the edge has caught up. One with no members never has: see [`Edge::found`].
    pub fn is_complete(
        &self,
        identity: &Identity,
        neighbours: &Neighbours,
        ledgers: &Ledgers,
        io: &Io,
    ) -> bool {
        let has_all = neighbours.members.iter().all(|&member| self.answered(member).is_some());
        // A new edge that hears only wiped ones may have been started late, in a cluster with data.
        let Credit { hops, is_founding } = self.credit(identity, neighbours, ledgers);
        let is_grounded =
            hops >= neighbours.hops || is_founding && self.credits().any(|it| it.is_founding);
        !neighbours.members.is_empty()
            && (has_all || self.has_all_in_reach(neighbours, io))
            && is_grounded
            && self.waits_for(neighbours, ledgers).is_empty()
    }

    pub fn has_deadlines(&self) -> bool {
        !self.requested.is_empty() || self.peers.values().any(|peer| peer.open.is_some())
    }

    pub fn poll(
        &mut self,
        identity: &Identity,
        neighbours: &Neighbours,
        state: &mut State,
        io: &mut Io,
    ) {
        let catching_up = identity.catching_up;
        for (&edge, peer) in &mut self.peers {
            let is_arriving = REPLIES.into_iter().any(|it| io.links.is_receiving(edge, it));
            if is_arriving && peer.open.is_none() {
                peer.open = peer.lapsed.take();
            }
            let Some(question) = &mut peer.open else { continue };
            if is_arriving {
                (question.repeat_at, question.silent_rounds) = (io.now + RETRY_MS, 0);
            } else if question.repeat_at <= io.now
                && io.links.is_queued(edge, question.repeat_at, io.now)
            {
                question.silent_rounds = 0;
            } else if question.silent_rounds >= LAPSE_ROUNDS {
                (peer.lapsed, peer.rests_until) = (peer.open.take(), io.now + RETRY_MS);
                self.paging.take_if(|it| *it == edge);
            } else if question.repeat_at <= io.now {
                question.repeat_at = io.now + RETRY_MS;
                peer.ask(edge, catching_up, &self.outdated, state, io);
            }
        }
        if catching_up && !self.awaited_outsiders(neighbours, &state.ledgers).is_empty() {
            let notes = state.quorum.lasting_notes(neighbours);
            self.gathered.add([identity.seat], notes, state.edits.seen());
        }
        let mut needed = if catching_up { self.unheard(neighbours, io) } else { Vec::new() };
        let Credit { hops, is_founding } = self.credit(identity, neighbours, &state.ledgers);
        let asks_all = is_founding || neighbours.has_only_one_keeper();
        if hops < neighbours.hops && (hops > 0 || asks_all) {
            // Those that have answered are all in doubt. Some may have heard from more edges since.
            let is_short = |&edge: &EdgeId| {
                self.answered(edge).is_some_and(|it| it.credit.hops < hops || asks_all)
            };
            let short = neighbours.members.iter().copied().filter(is_short);
            needed.extend(short.filter(|&edge| io.links.is_alive(edge, io.now)));
        }
        let mut awaited =
            state.ledgers.awaited().filter(|&it| io.links.is_alive(it, io.now)).peekable();
        // The first good answer may be the whole state, and leaves little for the others to send.
        let is_heavy = hops == 0 || awaited.peek().is_some();
        needed.extend(awaited);
        for &edge in &needed {
            self.peers.entry(edge).and_modify(|it| it.wanted = Wanted::All);
        }
        needed.extend(&self.requested);
        needed.sort_by_key(|edge| self.peers.get(edge).map_or(0, |peer| peer.rests_until));
        for edge in self.paging.map_or(needed, |peer| vec![peer]) {
            if is_heavy
                && self.paging.is_none()
                && self.peers.values().any(|peer| peer.open.is_some())
            {
                break;
            }
            let peer = self.peers.entry(edge).or_default();
            if peer.open.is_none() && peer.rests_until <= io.now {
                self.requested.remove(&edge);
                self.questions += 1;
                let lapsed = peer.lapsed.take().map(|it| (it.number, it.nonce));
                let (number, nonce) = lapsed.unwrap_or((self.questions, io.links.nonce()));
                let repeat_at = io.now + RETRY_MS;
                peer.open = Some(Question {
                    number,
                    nonce,
                    repeat_at,
                    silent_rounds: 0,
                    early_answer: None,
                });
                peer.ask(edge, catching_up, &self.outdated, state, io);
            }
        }
    }

    pub fn on_page(
        &mut self,
        from: EdgeId,
        nonce: u64,
        page: Page,
        has_answer: bool,
        state: &mut State,
        io: &mut Io,
    ) -> Result<(), WireError> {
        let Some(peer) = self.peers.get_mut(&from) else { return Ok(()) };
        let Some(mut question) = peer.take_question(nonce) else { return Ok(()) };
        self.outdated.forget(from);
        let overtaker = question.early_answer.take();
        // The word that a long question has arrived may be late, and the next would be dropped meanwhile.
        io.links.withdraw(from, Topic::Ask);
        // Pages of two peers would each undo the other's, unless the two had the same edits.
        let has_turn = *self.paging.get_or_insert(from) == from;
        if has_turn && has_answer {
            peer.open =
                Some(Question { repeat_at: io.now + RETRY_MS, silent_rounds: 0, ..question });
        } else {
            self.requested.insert(from);
        }
        if has_turn {
            state.edits.on_page(from, page, io).inspect_err(|_| self.paging = None)?;
        }
        overtaker.map_or(Ok(()), |answer| self.on_answer(from, *answer, state, io))
    }

    /// Takes what lasts of a reply that [`Outdated::claim`] has recognised.
    pub fn on_outdated(
        &mut self,
        from: EdgeId,
        reply: Message,
        resting: Option<Resting>,
        state: &mut State,
        io: &mut Io,
    ) -> Result<(), WireError> {
        io.note("outdated_replies_taken");
        if let Some(resting) = resting {
            state.ledgers.bear_totals(from, &resting, &mut state.tree, io)?;
        }
        let has_turn = self.paging.is_none_or(|it| it == from);
        match reply {
            Message::Page { page, .. } if has_turn => state.edits.on_page(from, page, io)?,
            Message::Answer(answer) => self.outdated.answer = Some((from, answer.into())),
            _ => {}
        }
        let ready = self
            .outdated
            .answer
            .take_if(|(sender, it)| *sender == from && !state.edits.is_early(&it.edits));
        if let Some((_, answer)) = ready {
            answer.take_lasting(from, state, io)?;
        }
        if has_turn && !REPLIES.into_iter().any(|topic| io.links.is_receiving(from, topic)) {
            // The open question does not tell of what has just come, so a new one takes its place.
            self.outdated.forget(from);
            self.peers.entry(from).and_modify(|peer| peer.open = None);
            io.links.withdraw(from, Topic::Ask);
        }
        Ok(())
    }

    pub fn on_answer(
        &mut self,
        from: EdgeId,
        mut answer: Answer,
        state: &mut State,
        io: &mut Io,
    ) -> Result<(), WireError> {
        // The nonce shows that the answer was made after this run began. So however late it comes,
        // what it vouches for covers all that this edge's lost disk had called safe.
        let Some(peer) = self.peers.get_mut(&from) else { return Ok(()) };
        let Some(question) = peer.take_question(answer.nonce) else { return Ok(()) };
        self.outdated.forget(from);
        // A long question's last acknowledgement may come after its answer, and would shut out the next.
        io.links.withdraw(from, Topic::Ask);
        if state.edits.is_early(&answer.edits) {
            peer.open = Some(Question { early_answer: Some(Box::new(answer)), ..question });
            return Ok(());
        }
        self.paging.take_if(|it| *it == from);
        let is_void = answer.ledgers.iter().any(|it| state.ledgers.must_ask_again(from, it));
        let needs_totals = answer.needs_totals();
        let has_edits =
            !(is_void && needs_totals) && state.edits.on_missing(from, &answer.edits, io)?;
        if is_void || !has_edits {
            self.requested.insert(from);
            return Ok(());
        }
        if needs_totals {
            state.edits.after_counts.note(&answer.after_counts, io.disk);
            state.edits.after_bounds.note(&answer.after_bounds, io.disk);
            state.views.refresh();
        }
        if answer.credit.hops == WHOLE {
            state.amendments.confirm_restore(io.disk);
        }
        state.tree.hear(&answer.totals, io.disk);
        // A bound may hide this side's adds, so it goes only where it is needed.
        let skips_bounds = peer.wanted < Wanted::All
            && answer.after_bounds.is_empty()
            && !io.links.ties.need_bounds(&answer.ties)
            && !answer.bounds.totals.is_empty();
        if !skips_bounds {
            state.own_adds.hear(&answer.bounds, &mut state.ledgers, &mut state.tree, io);
        }
        for (ledger, summary) in &answer.summaries {
            state.ledgers.keep_summary(*ledger, summary, &mut state.tree, io);
        }
        for folded in std::mem::take(&mut answer.ledgers) {
            state.ledgers.adopt(from, folded, &mut state.tree, io);
        }
        if let Some(disk_incarnations) = &answer.disk_incarnations {
            state.roll_call.on_disk_incarnations(from, disk_incarnations, true, io);
            if self.is_founding && state.roll_call.has_a_predecessor() {
                io.note("foundings_overruled");
                self.is_founding = false;
            }
        }
        let totals: usize = answer.totals.iter().map(|(_, entries)| entries.capacity()).sum();
        if !answer.is_for_ties {
            state.roll_call.note_totals(totals);
        } else if peer.wanted > Wanted::Ties {
            // More has come to be wanted since the question left.
            self.requested.insert(from);
        }
        state.roll_call.on_answer(from, answer.roll_call, io.disk);
        for batch in &answer.carried {
            state.ledgers.take(batch, &batch.updates()?, Some(from), &mut state.tree, io);
            if answer.has_third_copies {
                state.ledgers.note_durable(batch.id);
            }
        }
        peer.next_carried = answer.next_carried;
        if peer.next_carried.is_some() {
            io.note("carried_pages_asked");
            self.requested.insert(from);
            return Ok(());
        }
        io.links.ties.take(&answer.ties, io.disk);
        answer.tied_cells.drain(..).for_each(|it| io.links.ties.remember(it));
        let is_whole = !skips_bounds && !answer.is_for_ties;
        state.quorum.adopt_notes(&answer.lasting_notes, io.disk);
        if answer.is_caught_up && is_whole {
            state.quorum.vouch_for(from, io.disk);
        }
        let Answer { disk_incarnation, has_more_forebears, credit, vouches, .. } = answer;
        peer.wants_all_forebears &= has_more_forebears;
        let is_stuck =
            credit.hops < WHOLE && peer.answered.as_ref().is_some_and(|it| it.credit == credit);
        let absences = answer.absences.clone();
        let answered = Answered {
            question: question.number,
            run: io.links.run_of(from),
            disk_incarnation,
            forebears: answer.forebears.clone(),
            has_more_forebears,
            credit,
            vouches,
            absences,
        };
        if is_whole {
            peer.answered = Some(answered);
        }
        let must_ask_again = is_stuck || state.ledgers.awaited().any(|mate| mate == from);
        peer.rests_until = io.now + if must_ask_again { RETRY_MS } else { RETRY_MS / 20 };
        if needs_totals {
            // In a storm nearly all totals differ, and a client that writes in order must not have them sent without pause.
            peer.rests_until += RETRY_MS.min((totals / TOTALS_PER_MS) as Millis);
        }
        Ok(())
    }
}

impl Peer {
    fn take_question(&mut self, nonce: u64) -> Option<Question> {
        let mut asked = [&mut self.open, &mut self.lapsed].into_iter();
        asked.find_map(|it| it.take_if(|open| open.nonce == nonce))
    }

    /// Sends the question that is open.
    fn ask(
        &self,
        edge: EdgeId,
        is_catching_up: bool,
        outdated: &Outdated,
        state: &mut State,
        io: &mut Io,
    ) {
        let Some(Question { nonce, .. }) = self.open else { return };
        let (edits, totals) = (state.edits.describe(), state.tree.describe(edge));
        let (charter_digest, ledgers) = (state.amendments.digest, state.ledgers.ask(edge));
        let summaries = state.ledgers.ask_summaries(is_catching_up, io.disk);
        // Once is enough: what the peer takes on later was never on the disk that is lost.
        let carried_from = (is_catching_up && self.answered.is_none())
            .then(|| self.next_carried.unwrap_or(BatchId::first_of(LedgerId(0))));
        let held = carried_from.map(|it| state.ledgers.held_from(it, self.next_carried.is_none()));
        let (held, more_held) = held.unwrap_or_default();
        let ask = Ask {
            nonce,
            charter_digest,
            edits,
            totals,
            ledgers,
            summaries,
            carried_from,
            held,
            more_held,
            takes_outdated: outdated.expects(edge),
            is_catching_up,
            wants_all_forebears: self.wants_all_forebears,
            is_for_ties: self.wanted == Wanted::Ties && !is_catching_up,
        };
        io.send(edge, Message::Ask(ask));
    }
}

/// Sends a page if the asker lacks one, and makes the answer if that can follow.
pub(super) fn answer(
    from: EdgeId,
    ask: &Ask,
    identity: &Identity,
    credit: Credit,
    state: &mut State,
    io: &mut Io,
) -> Option<Answer> {
    if REPLIES.into_iter().any(|topic| io.links.is_sending(from, topic)) {
        return None;
    }
    let ties = io.links.ties.unconfirmed_by(from);
    // An edge that is catching up shows nothing, so its edits may come ahead of their totals.
    let is_tied = !ties.is_empty() && !ask.is_catching_up;
    let Portion { page, last } = state.edits.missing(&ask.edits, is_tied, io);
    if let Some(page) = page {
        let page = Message::Page { nonce: ask.nonce, page, has_answer: last.is_some() };
        state.ledgers.send_edits(from, page, io);
    }
    let edits = last?;
    io.note("questions_answered");
    let held = (&ask.held[..], ask.more_held);
    let page = ask.carried_from.map(|first| state.ledgers.carried_for(from, first, held, io));
    let (carried, next_carried) = page.unwrap_or_default();
    state.ledgers.note_page(from, &carried);
    // A retired edge takes nothing in, so its state says nothing of what the others have.
    let is_retired = state.amendments.charter.layout.is_retired(identity.seat);
    let credit = if is_retired { Credit { hops: 0, is_founding: false } } else { credit };
    let forebears = state.incarnation_history.forebears();
    let recent = forebears.abridged().filter(|_| !ask.wants_all_forebears);
    let after_counts = state.edits.missing_after_counts(&ask.edits);
    let (tied_cells, has_all_cells) = io.links.ties.cells_of(&ties);
    let is_for_ties =
        ask.is_for_ties && has_all_cells && after_counts.is_empty() && ask.ledgers.is_empty();
    let mut answer = Answer {
        nonce: ask.nonce,
        disk_incarnation: identity.disk_incarnation(),
        has_more_forebears: recent.is_some(),
        forebears: recent.unwrap_or_else(|| forebears.clone()),
        charter: state.amendments.unless(ask.charter_digest),
        edits,
        after_bounds: state.edits.after_bounds.among(&after_counts),
        after_counts,
        ties: ties.into(),
        tied_cells,
        is_for_ties,
        totals: Vec::new(),
        bounds: Bounds::default(),
        roll_call: state.roll_call.stage(),
        disk_incarnations: ask.is_catching_up.then(|| state.roll_call.disk_incarnations().clone()),
        ledgers: Vec::new(),
        credit,
        is_caught_up: !identity.catching_up,
        vouches: state.quorum.vouches_for(from),
        absences: state.quorum.absences_of(from),
        lasting_notes: state.quorum.all_lasting_notes().filter(|_| ask.is_catching_up).collect(),
        has_third_copies: carried
            .iter()
            .all(|it| state.ledgers.has_copy_beside(from, it.id, io.links)),
        carried,
        next_carried,
        summaries: Vec::new(),
    };
    if is_for_ties {
        io.note("questions_answered_for_ties");
        answer.totals = totals_of_cells(&answer.tied_cells, ask, state);
    } else if answer.next_carried.is_none() {
        // Totals come with the last page of batches. Ahead of those they would look lost.
        let State { ledgers, tree, .. } = state;
        ledgers.show_all(tree);
        tree.merge_kept();
        answer.totals = tree.differences(&ask.totals);
        answer.bounds = Bounds::beyond_tree(ledgers, tree);
        answer.ledgers = ledgers.answer(from, &ask.ledgers, tree, io);
        if ask.carried_from.is_some() {
            answer.ledgers.extend(ledgers.copies_for(from, tree, io));
        }
        answer.summaries = ledgers.answer_summaries(&ask.summaries, io.disk);
    }
    Some(answer)
}

/// The totals of some ties' cells, at each node that the asker holds too.
fn totals_of_cells(tied: &[TiedCells], ask: &Ask, state: &mut State) -> Vec<(Node, Entries)> {
    let State { ledgers, tree, .. } = state;
    let slots = tied.iter().flat_map(|it| tree.cells.resolve(&it.cells)).map(|(slot, _)| slot);
    let slots = Vec::from_iter(BTreeSet::from_iter(slots));
    ledgers.show_to_reader(&slots, tree);
    tree.merge_kept();
    let mut totals = Vec::new();
    for &(node, _) in &ask.totals {
        if tree.has_node(node) {
            let counted = slots.iter().map(|&slot| (slot, tree.total_of(node, slot)));
            let counted = Vec::from_iter(counted.filter(|&(_, total)| total > 0));
            totals.extend((!counted.is_empty()).then(|| (node, tree.cells.entries_of(counted))));
        }
    }
    totals
}

impl Edge {
    /// Tells an edge in doubt that no edge before it has had anything that it lacks. If it is alone
    /// it then serves what is on its disk, and otherwise it waits for no edge that is silent, unless
    /// it hears of an earlier edge in its seat.
    ///
    /// Nothing on a doubtful disk shows that, or even that the cluster has not grown since. So the
    /// shell must know it from elsewhere. A commit must follow.
    pub fn found(&mut self, now: Millis, disk: &mut dyn Storage) {
        self.catch_up.is_founding |= self.identity.catching_up
            && !self.is_unfounded()
            && !self.state.roll_call.has_a_predecessor();
        if self.is_unfounded() {
            let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
            self.state.edits.set_alone(true, io.disk);
            self.state.ledgers.set_alone(true, &mut self.state.tree, io);
            self.give_up_catching_up(disk);
        }
    }

    /// Whether it is catching up, under a layout in which it is alone.
    pub fn is_unfounded(&self) -> bool {
        self.identity.catching_up && self.charter().layout.is_alone(self.identity.seat)
    }

    /// An operator's word that the edges that it waits for will not come back with more.
    pub(super) fn stop_waiting(&mut self, disk: &mut dyn Storage) -> Result<Response, Refusal> {
        if self.identity.catching_up {
            if self.is_unfounded() || !self.catch_up.has_an_answer() {
                return Err(Refusal::Unanswered);
            }
            *self.counts.events.entry("waits_stopped").or_default() += 1;
            self.give_up_catching_up(disk);
        }
        Ok(Response::Amended(self.testify().into()))
    }

    fn give_up_catching_up(&mut self, disk: &mut dyn Storage) {
        self.identity.catching_up = false;
        self.identity.save(disk);
        self.state.views.refresh();
    }
}
