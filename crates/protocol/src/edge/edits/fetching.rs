//! How single edits spread: by name first.
//!
//! The edge that takes one tells its links the dots, and the others tell those below them in the tree.
//! Each asks *one* edge for what it lacks, so an edit crosses to each edge once, unless it comes
//! before an earlier one. A digest in every hello finds whatever was lost, and the repair is the same question.
//! If a device has shown edits that are too large for it to carry, the edge also [seeks](Search) a quicker source.
//!
//! Invariant: an edge merges a peer's edit only once it has all that the peer had before that edit.
//! Otherwise a row that an earlier edit had removed could show after the edit. The peer has all of
//! those, so an edit that is lost holds up no other.

use bytes::Bytes;
use driftwood_flow::Catalog;
use driftwood_lattice::{DotRun, DotSet, Lattice};

use super::{Edits, log::Origin};
use crate::{
    EdgeId, Millis, WireError,
    edge::{
        Io,
        links::{Session, Written},
        message::{Message, Topic},
        tuning::{DETOUR_MS, RETRY_MS, ROUND_MS},
    },
};

/// A slow edge repeats all its news to about this many links in a round.
const TOLD_PER_ROUND: usize = 6;
/// A device waits as long as a search gives three silent peers.
const SEARCH_STEP_MS: Millis = DETOUR_MS / 3;
/// A device can name any dots, so a search for more runs than this is not made.
const SOUGHT_RUNS_MAX: usize = 64;

/// A peer, as somewhere to get edits from.
#[derive(Default)]
pub(super) struct Source {
    has: DotSet,
    asked: Option<(DotSet, Millis)>,
    /// An answer that waits for earlier edits, or for the end of the turn.
    early: Option<Fetched>,
    /// How many of its hellos in a row have had another digest. One may be chance: an edit was on its way.
    differed: usize,
}

/// Asks one peer after another for edits that some edge has shown a device. The peer that announced
/// them first may be slow, and the others announce them only by their hellos.
#[derive(Default)]
pub(super) struct Search {
    dots: DotSet,
    /// The last is being asked.
    tried: Vec<EdgeId>,
    /// When to try the next peer. Once none is left, when another search may begin.
    next_at: Millis,
}

struct Fetched {
    /// Each with its encoding.
    edits: Vec<(Catalog, Bytes)>,
    dots: DotSet,
    /// What the peer had before them, and did not know this edge to have.
    earlier: DotSet,
    session: Session,
    /// It is one [large](super::bulk) edit.
    is_bulk: bool,
}

impl Source {
    /// The peer has sent all that it had. It may have announced more since it made that answer.
    pub fn note_answered(&mut self) {
        (self.asked, self.early, self.differed) = (None, None, 0);
    }
}

impl Edits {
    pub fn on_hello(&mut self, from: EdgeId, digest: u64, is_first: bool, io: &mut Io) {
        let differs = digest != self.digest();
        let differed = &mut self.sources.entry(from).or_default().differed;
        *differed = if differs { differed.saturating_add(1) } else { 0 };
        // Among slow edges some edit is always on its way, so all digests differ. Its links take turns then.
        let is_slow = io.links.slowness_ms() > 0;
        let period = if is_slow { 1 + io.links.alive(io.now).count() / TOLD_PER_ROUND } else { 1 };
        let is_due = differed.checked_sub(2).is_some_and(|it| it.is_multiple_of(period));
        if !differs {
            io.links.confirmations.note(from, Written::Edits(self.seen()));
        }
        if differs && (is_due || is_first) {
            io.send(from, Message::News(self.seen().clone()));
        } else if !differs && !self.lone.is_empty() {
            self.confirm(&self.seen().clone(), io.disk);
        }
    }

    pub fn on_news(&mut self, from: EdgeId, dots: &DotSet, io: &mut Io) {
        self.note_held_by(from, dots, io);
        let lacking = dots.difference(self.seen());
        self.sources.entry(from).or_default().has.merge(&lacking);
    }

    /// The answer to a peer that wants `dots`.
    pub fn answer_want(&self, from: EdgeId, dots: &DotSet, io: &mut Io) -> Message {
        let wanted = dots.intersection(self.seen());
        if !self.after_counts.among(&wanted).is_empty() {
            return Message::Unlogged;
        }
        let Some(found) = self.log.find(&wanted, self.tuning.page_bytes / 2, io.disk) else {
            return Message::Unlogged;
        };
        // Hellos keep this to the edits of the last round or two.
        let unconfirmed = io.links.confirmations.unconfirmed_edits(from, self.seen());
        let earlier = self.log.before(found.position, &unconfirmed.difference(&wanted));
        Message::Edits { edits: found.edits, earlier }
    }

    /// What a straggler sends before its news. All its links would ask for these edits, and no edge would be
    /// current while their questions waited for it.
    pub fn unasked_answers(&self, io: &mut Io) -> Vec<(EdgeId, Message)> {
        let Some(dots) = self.news.own().filter(|_| io.links.straggling.is_on()) else {
            return Vec::new();
        };
        let has_room = |&peer: &EdgeId| {
            io.links.room_bytes(peer, io.now) > 0 && !io.links.is_sending(peer, Topic::Edits)
        };
        let peers = Vec::from_iter(io.links.alive(io.now).filter(has_room));
        let answers = peers.into_iter().map(|peer| (peer, self.answer_want(peer, dots, io)));
        answers.filter(|(_, answer)| matches!(answer, Message::Edits { .. })).collect()
    }

    pub fn on_edits(
        &mut self,
        from: EdgeId,
        edits: Vec<Bytes>,
        earlier: DotSet,
        io: &mut Io,
    ) -> Result<(), WireError> {
        let source = self.sources.entry(from).or_default();
        source.asked = None;
        if edits.is_empty() {
            (source.has, source.early) = (DotSet::default(), None);
            if self.search.tried.last() == Some(&from) {
                self.search.next_at = io.now;
            }
            return Ok(());
        }
        let decode = |bytes: Bytes| Ok((self.decode(&bytes)?, bytes));
        let edits = edits.into_iter().map(decode).collect::<Result<Vec<_>, WireError>>()?;
        let dots = DotSet::join_all(edits.iter().map(|(edit, _)| edit.seen()));
        self.note_held_by(from, &dots, io);
        // An edit's dots may have been wanted only in part.
        let (earlier, session) = (earlier.difference(&dots), io.links.session(from));
        let is_bulk = matches!(&edits[..], [(_, bytes)] if bytes.len() > self.tuning.piece_bytes);
        let fetched = Fetched { edits, dots, earlier, session, is_bulk };
        if self.seen().covers(&fetched.earlier) {
            // The next message would have a large one merged, so that waits for the end of the turn.
            if !is_bulk {
                self.take_fetched(from, fetched, io);
                return Ok(());
            }
        } else {
            io.note("edits_asked_for_in_order");
        }
        // One that waited already is dropped. The peer still has it, so it is asked for again.
        self.sources.entry(from).or_default().early = Some(fetched);
        Ok(())
    }

    fn take_fetched(&mut self, from: EdgeId, fetched: Fetched, io: &mut Io) {
        // Either edge's news of the earlier edits may have been lost, and neither may publish these without them.
        self.confirm(&fetched.earlier, io.disk);
        self.news.note_for(from, &fetched.earlier);
        for (edit, bytes) in fetched.edits {
            let predecessors = edit.predecessors();
            if fetched.is_bulk && !self.seen().covers(edit.seen()) {
                io.note("edits_acknowledged_unmerged");
                self.log_unmerged(from, edit, bytes, io.disk);
            } else {
                self.take(Some(from), Origin::Peer, &edit, &bytes, io.disk);
            }
            // The peer calls an edit safe once this edge has what that rests on too. Most of it is
            // by the authors of its predecessors, so say now what otherwise waits for a hello.
            let earlier =
                DotSet::from_iter(predecessors.runs().map(|it| DotRun { first: 1, ..it }));
            self.news.note_for(from, &earlier.intersection(self.latest.catalog().seen()));
        }
    }

    /// Takes the answers that have waited for earlier edits, if those have come. One may free another.
    fn take_early(&mut self, io: &mut Io) {
        loop {
            let seen = self.latest.catalog().seen();
            let due = self.sources.iter_mut().find_map(|(&peer, source)| {
                // A peer that has started again may have lost its disk, and so be no copy of them.
                source.early.take_if(|it| it.session != io.links.session(peer));
                Some((peer, source.early.take_if(|it| seen.covers(&it.earlier))?))
            });
            let Some((peer, fetched)) = due else { return };
            self.take_fetched(peer, fetched, io);
        }
    }

    /// A device waits for `dots`, and cannot bring them.
    pub fn seek(&mut self, dots: &DotSet, now: Millis) {
        let Search { dots: sought, next_at, .. } = &mut self.search;
        let dots = dots.joined(sought);
        if dots.runs().len() <= SOUGHT_RUNS_MAX && (!sought.is_empty() || *next_at <= now) {
            *sought = dots;
        }
    }

    /// Stays with a peer for as long as that delivers, so that a slow link carries at most a page twice.
    fn advance_search(&mut self, io: &mut Io) {
        let Search { dots, tried, next_at } = &mut self.search;
        if dots.is_empty() {
            return;
        }
        let left = dots.difference(self.latest.catalog().seen());
        let has_advanced = std::mem::replace(dots, left) != *dots;
        if dots.is_empty() {
            return self.search = Search::default();
        }
        if tried.last().is_some_and(|&it| has_advanced || io.links.is_receiving(it, Topic::Edits)) {
            *next_at = io.now + SEARCH_STEP_MS;
        }
        let is_idle = |peer: &EdgeId| {
            self.sources.get(peer).is_none_or(|it| it.asked.is_none() && it.early.is_none())
        };
        if *next_at <= io.now {
            let untried = io.links.alive(io.now).filter(|it| !tried.contains(it) && is_idle(it));
            let has_them = |peer: &_| self.sources.get(peer).is_some_and(|it| it.has.covers(dots));
            let Some(peer) = untried.max_by_key(has_them) else {
                return self.search = Search { next_at: io.now + ROUND_MS, ..Search::default() };
            };
            tried.push(peer);
            *next_at = io.now + SEARCH_STEP_MS;
        }
        if let Some(peer) = tried.last().copied().filter(is_idle) {
            io.note("edits_sought");
            self.sources.entry(peer).or_default().asked = Some((dots.clone(), io.now + RETRY_MS));
            io.send(peer, Message::Want(dots.clone()));
        }
    }

    /// Asks for edits that peers have, each from one of them.
    pub fn fetch(&mut self, io: &mut Io) {
        self.take_early(io);
        self.advance_search(io);
        let seen = self.latest.catalog().seen();
        let mut coming = DotSet::join_all(self.unmerged.iter().map(|it| it.edit.seen()));
        let mut waiting = DotSet::default();
        for (&peer, source) in &mut self.sources {
            let is_lost = |(_, lost_at): &mut (DotSet, Millis)| {
                *lost_at <= io.now
                    && !io.links.is_receiving(peer, Topic::Edits)
                    && !io.links.is_queued(peer, *lost_at, io.now)
            };
            if let Some((asked, _)) = source.asked.take_if(is_lost) {
                // Let another peer have a turn. If none has them, the digests will tell again.
                // A peer that is only slow is still asked for what it has announced since.
                (source.has, source.early) = (source.has.difference(&asked), None);
            }
            source.asked.iter().for_each(|(dots, _)| _ = coming.merge(dots));
            source.early.iter().for_each(|early| _ = waiting.merge(&early.dots));
        }
        let is_ready =
            |it: &Source| it.asked.is_none() && (!it.has.is_empty() || it.early.is_some());
        for (&peer, source) in self.sources.iter_mut().filter(|(_, source)| is_ready(source)) {
            // An answer that was given up for lost may be coming after all.
            if io.links.is_receiving(peer, Topic::Edits) {
                continue;
            }
            source.has = source.has.difference(seen);
            // Two peers may have two edits in opposite orders, so no answer waits for another that waits.
            let wanted = match &source.early {
                Some(early) if coming.covers(&early.earlier.difference(seen)) => continue,
                // A part of these could rest on the others, and be early in its turn.
                Some(early) => DotSet::join_all([&early.earlier, &early.dots]).difference(seen),
                None => source.has.difference(&waiting).difference(&coming),
            };
            if !wanted.is_empty() {
                coming.merge(&wanted);
                source.asked = Some((wanted.clone(), io.now + RETRY_MS));
                // The peer's edit may follow one that a client has committed at both, and that devices are not sent here.
                let mut unpublished = self.lone.dots().difference(self.safe.catalog().seen());
                // To name a newer edit than the early answer has would make the next answer early too.
                if let Some(Fetched { earlier, dots, .. }) = &source.early {
                    unpublished = unpublished.intersection(&dots.joined(earlier));
                }
                io.send(peer, Message::Want(wanted.joined(&unpublished)));
            }
        }
    }

    pub fn has_deadlines(&self) -> bool {
        self.sources.values().any(|source| source.asked.is_some())
    }
}
