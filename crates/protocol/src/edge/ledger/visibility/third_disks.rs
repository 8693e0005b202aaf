//! Finding a stand-in for each [exposed](super::barrier) batch that its mates do not take.
//!
//! One keeper looks for it: the first to have the batch, once it has a second copy. A stand-in that had it sooner
//! would owe it to the other keepers, and totals would rest on it. An edge that only carries the batch first asks a
//! further keeper by name. Otherwise stand-ins would find stand-ins, and copies would multiply among slow edges.
//!
//! Invariant: every exposed batch is due at some time, or is parked until something that it needs has changed.
//! Cost: about two looks at a batch, however many are exposed. The pause before a further stand-in doubles.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use super::barrier::{COPIES, copies_of};
use crate::{
    EdgeId, Millis,
    batch::BatchId,
    edge::{
        Io,
        ledger::{Ledgers, Offered},
        links::Session,
        tuning::{DETOUR_MS, POLL_MS, RETRY_MS, ROUND_MS, SILENCE_MS},
    },
};

/// So many batches are sent to stand-ins in one turn, or found to have none with room.
const SENT_MAX: usize = 192;
/// How often the pause before a further stand-in doubles.
const DOUBLINGS_MAX: usize = 3;
/// A mate that keeps announcing third disks is left to find those of its own batches for this many waits.
const SOURCES_WAITS: Millis = 4;
/// After so many stand-ins, any edge that waits for totals may be the next, linked or not.
const LINKED_TRIES: usize = 2;
/// After a start, how long the links to the mates may take to come up, and the mates to answer for the whole log.
const LINKS_UP_MS: Millis = SILENCE_MS;
const MATES_ANSWER_MS: Millis = 3 * SILENCE_MS;

#[derive(Default)]
pub(super) struct Search {
    /// Places at the barrier, each with a time at which it is or was due.
    due: BinaryHeap<Reverse<(Millis, u64)>>,
    /// The places whose batches every edge in reach has, or is expected to take as a mate.
    parked: BTreeSet<u64>,
    /// The era and the edges in reach when those were parked, with their sessions and whether they are proved.
    reach: (u64, Vec<(EdgeId, Session, bool)>),
    /// The mates that were not answering in the last turn.
    absent: Vec<EdgeId>,
    /// Until when each mate is taken to be finding third disks.
    announcing_until: BTreeMap<EdgeId, Millis>,
    /// When the edge started, and how many batches were on its disk.
    pub start: (Millis, u64),
}

/// How far the search for one batch has come.
#[derive(Clone, Copy)]
pub(super) struct Quest {
    /// Until when the mates are left to make the copies, if they answer.
    patient_until: Millis,
    /// `None` while it is parked, or waits for the batch's second copy.
    look_at: Option<Millis>,
    tries: usize,
    sent_to: Option<EdgeId>,
    has_asked: bool,
}

/// What a look at a batch comes to.
enum Step {
    Wait(Millis),
    /// It is on its way to a second disk already, and is looked at again once it is there.
    AwaitCopy,
    /// It is carried, and this keeper probably has it too.
    Ask(EdgeId),
    /// It needs so many stand-ins.
    Send(usize),
}

impl Quest {
    pub fn has_tried_stand_in(&self) -> bool {
        self.tries > 0
    }
}

impl Search {
    /// No stand-in is tried before `look_at`, unless a mate stops answering.
    pub fn begin(&mut self, place: u64, look_at: Millis, io: &Io) -> Quest {
        let patient_until = io.now + io.links.detour_ms() + io.links.patience_ms();
        let mut quest =
            Quest { patient_until, look_at: None, tries: 0, sent_to: None, has_asked: false };
        self.plan(place, &mut quest, look_at);
        quest
    }

    pub fn end(&mut self, place: u64) {
        self.parked.remove(&place);
    }

    fn plan(&mut self, place: u64, quest: &mut Quest, at: Millis) {
        quest.look_at = Some(at);
        self.due.push(Reverse((at, place)));
    }
}

/// Whether `mate` can be expected to take a batch, and to say so, about as soon as a stand-in would.
pub(in crate::edge::ledger) fn is_answering(mate: EdgeId, io: &Io) -> bool {
    io.links.is_alive(mate, io.now)
        && !io.links.is_suspect(mate, io.now)
        && !io.links.is_clogged(mate, io.now)
        && !io.links.outpaces(mate)
}

/// Whether this edge only lags behind `mates`, of which a prompt one has the batch, and so finds its third disk.
/// A straggler learns late of each copy, and would send nearly every batch to a stand-in.
fn is_straggling_among(mates: &[EdgeId], holders: &[EdgeId], io: &Io) -> bool {
    io.links.straggling.is_on()
        && mates.len() >= COPIES
        && mates.iter().all(|&it| io.links.is_alive(it, io.now))
        && mates.iter().any(|&it| holders.contains(&it) && !io.links.is_straggler(it))
}

impl Ledgers {
    /// `mate` says that a batch has its third copy on a stand-in, or is folded.
    pub(in crate::edge::ledger) fn on_durable(&mut self, mate: EdgeId, id: BatchId, now: Millis) {
        self.barrier.search.announcing_until.insert(mate, now + 2 * ROUND_MS);
        self.note_durable(id);
    }

    /// A lone batch has got its second copy.
    pub(in crate::edge::ledger) fn resume_search(&mut self, id: BatchId) {
        let barrier = &mut self.barrier;
        if let Some(&place) = barrier.places.get(&id)
            && let Some(it) =
                barrier.exposed.get_mut(&place).filter(|it| it.quest.look_at.is_none())
        {
            barrier.search.plan(place, &mut it.quest, 0);
        }
    }

    /// Sends the exposed batches that are due to stand-ins.
    pub(in crate::edge::ledger) fn find_third_disks(&mut self, io: &mut Io) {
        // Totals wait for the oldest, which may have got its copies or left the log unnoticed.
        while let Some(id) = self.barrier.exposed.first_key_value().map(|(_, it)| it.id)
            && self.is_durable(id, io.links)
        {
            self.note_durable(id);
        }
        if self.barrier.exposed.is_empty() {
            self.barrier.search.due.clear();
            return self.barrier.search.parked.clear();
        }
        let waiting = io.links.awaiting_totals();
        self.heed_links(&waiting, io);
        let mut sent = 0;
        while let Some(&Reverse((at, place))) = self.barrier.search.due.peek()
            && at <= io.now
            && sent < SENT_MAX
        {
            self.barrier.search.due.pop();
            let exposed = self.barrier.exposed.get(&place);
            let Some(it) = exposed.filter(|it| it.quest.look_at == Some(at)) else { continue };
            let (id, mut quest) = (it.id, Quest { look_at: None, ..it.quest });
            if self.is_durable(id, io.links) {
                self.note_durable(id);
                continue;
            }
            let holders = Vec::from_iter(io.links.confirmations.holders(id));
            match self.next_step(id, &quest, &holders, io) {
                Step::Wait(until) => self.barrier.search.plan(place, &mut quest, until),
                Step::AwaitCopy => {}
                Step::Ask(keeper) => {
                    self.offers.entry(keeper).or_default().push(Offered::Id(id));
                    quest.has_asked = true;
                    self.barrier.search.plan(place, &mut quest, io.now + io.links.detour_ms());
                }
                Step::Send(count) => {
                    let edges = self.possible_stand_ins(id, &quest, &holders, &waiting, io);
                    if edges.is_empty() {
                        self.barrier.search.parked.insert(place);
                    } else {
                        sent += 1;
                        let next_at = self.try_stand_ins(id, &mut quest, count, edges, io);
                        self.barrier.search.plan(place, &mut quest, next_at);
                    }
                }
            }
            self.barrier.exposed.entry(place).and_modify(|it| it.quest = quest);
        }
    }

    /// Makes due the batches that were left to a mate which has stopped answering, or that had no edge to go to.
    fn heed_links(&mut self, waiting: &BTreeSet<EdgeId>, io: &Io) {
        let (exposed, search) = (&mut self.barrier.exposed, &mut self.barrier.search);
        let mates = self.books.values().flat_map(|book| &book.mates).copied();
        let absent = Vec::from_iter(mates.filter(|&it| !is_answering(it, io)));
        if absent.iter().any(|it| !search.absent.contains(it)) {
            let recent =
                exposed.iter_mut().rev().take_while(|it| io.now < it.1.quest.patient_until);
            for (&place, it) in recent.filter(|it| !it.1.quest.has_tried_stand_in()) {
                search.plan(place, &mut it.quest, io.now);
            }
        }
        search.absent = absent;
        let edges = io.links.alive(io.now);
        let edges =
            edges.chain(waiting.iter().copied().filter(|&it| !io.links.is_alive(it, io.now)));
        let edges = edges.map(|it| (it, io.links.session(it), io.links.may_be_dead(it)));
        let reach = (io.links.era(), edges.collect());
        if search.reach != reach {
            search.reach = reach;
            for place in std::mem::take(&mut search.parked) {
                exposed.entry(place).and_modify(|it| search.plan(place, &mut it.quest, io.now));
            }
        }
    }

    fn next_step(&self, id: BatchId, quest: &Quest, holders: &[EdgeId], io: &Io) -> Step {
        let (mates, detour_ms) = (self.mates_for(id), io.links.detour_ms());
        if is_straggling_among(mates, holders, io) {
            return Step::Wait(io.now + detour_ms);
        }
        if self.is_left_from_last_run(id, io) {
            return Step::Wait(io.now + DETOUR_MS);
        }
        // One that is left out is sent nothing, and one that is taking the book is busy with that.
        let is_behind = |mate| {
            let book = self.books.get(&id.ledger);
            book.is_some_and(|it| it.left_out() == Some(mate) || it.behind().contains(&mate))
        };
        let is_expected = |&&it: &&EdgeId| {
            io.now < quest.patient_until
                && !holders.contains(&it)
                && is_answering(it, io)
                && !is_behind(it)
        };
        let expected = mates.iter().filter(is_expected).count();
        let copies = copies_of(id, &self.layout, io.links).count();
        let is_left_to = |source: EdgeId| {
            self.barrier.search.announcing_until.get(&source).is_some_and(|&it| io.now < it)
                && is_answering(source, io)
                && io.now < quest.patient_until + SOURCES_WAITS * detour_ms
        };
        match COPIES.saturating_sub(copies + expected) {
            0 => Step::Wait(quest.patient_until),
            _ if self.pending.is_lone(id) => Step::AwaitCopy,
            _ if self.source_of(id).is_some_and(is_left_to) => Step::Wait(io.now + detour_ms),
            count => {
                self.keeper_to_ask(id, quest, holders, io).map_or(Step::Send(count), Step::Ask)
            }
        }
    }

    /// For a carried batch that one keeper has confirmed, another that is not known to be away or slow.
    fn keeper_to_ask(
        &self,
        id: BatchId,
        quest: &Quest,
        holders: &[EdgeId],
        io: &Io,
    ) -> Option<EdgeId> {
        let is_at_keeper = holders.iter().any(|&it| self.is_keeper(it, id.ledger));
        if quest.has_asked || self.keeps(id.ledger) || !is_at_keeper {
            return None;
        }
        let mut keepers = self.keepers_to_try(id.ledger, io).into_iter();
        keepers.find(|&it| {
            !holders.contains(&it) && !io.links.is_suspect(it, io.now) && !io.links.outpaces(it)
        })
    }

    /// Whether a batch was on the disk at the start, and its mates may yet say that they have it.
    ///
    /// They nearly always do, and have often folded it. Sent to stand-ins, the whole log would hold up their answers.
    fn is_left_from_last_run(&self, id: BatchId, io: &Io) -> bool {
        let (opened_at, arrivals) = self.barrier.search.start;
        let mates = self.mates_for(id);
        let are_there = mates.iter().all(|&it| io.links.is_alive(it, io.now));
        let wait_ms = if are_there { MATES_ANSWER_MS } else { LINKS_UP_MS };
        io.now < opened_at + wait_ms
            && mates.len() >= COPIES
            && self.pending.get(id).is_some_and(|it| it.arrival < arrivals)
    }

    /// An edge that waits for totals may be any carrier, so it comes last.
    fn possible_stand_ins(
        &self,
        id: BatchId,
        quest: &Quest,
        holders: &[EdgeId],
        waiting: &BTreeSet<EdgeId>,
        io: &Io,
    ) -> BTreeSet<EdgeId> {
        let is_free = |it: &EdgeId| {
            !holders.contains(it)
                && !self.mates_for(id).contains(it)
                && !self.layout.is_retired(*it)
        };
        let mut edges = BTreeSet::from_iter(io.links.alive(io.now).filter(is_free));
        if edges.is_empty() || quest.tries >= LINKED_TRIES {
            edges.extend(waiting.iter().copied().filter(is_free));
        }
        edges
    }

    /// Sends a batch to `count` of `edges`, as far as their links have room. Says when to look at it again.
    fn try_stand_ins(
        &mut self,
        id: BatchId,
        quest: &mut Quest,
        count: usize,
        mut edges: BTreeSet<EdgeId>,
        io: &mut Io,
    ) -> Millis {
        let is_silent = |&it: &EdgeId| io.links.heard_ago_ms(it, io.now) >= RETRY_MS;
        if let Some(silent) = quest.sent_to.take().filter(is_silent) {
            io.links.suspect(silent, io.now);
        }
        for _ in 0..count {
            let stand_in = self.offer_stand_in(id, quest.tries, edges.clone(), io);
            quest.sent_to = stand_in.inspect(|it| _ = edges.remove(it)).or(quest.sent_to);
        }
        if quest.sent_to.is_none() {
            return io.now + POLL_MS;
        }
        quest.tries += 1;
        io.now + io.links.detour_ms().max(DETOUR_MS << (quest.tries - 1).min(DOUBLINGS_MAX))
    }
}
