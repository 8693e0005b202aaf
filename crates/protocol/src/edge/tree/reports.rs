//! How totals travel between edges.
//!
//! An edge *watches* each sibling node at one other edge, which reports the entries that changed
//! in an interval of its own ticks, as absolute values. Every report is merged. The watcher's
//! hellos acknowledge the intervals that follow on without a gap, and the rest are sent again.
//! Once totals stop changing, digests on every link find whatever all that has missed. Those of a
//! subtree that is out of reach have stopped, whatever the load.
//!
//! Reports go once a round. Those of a busy edge go in [waves](super::waves), as [streams](super::streams).
//! Totals that are about to be too old go at a [deadline](super::deadlines).

use std::collections::BTreeMap;

use driftwood_wire::edge::Feature;

use super::{
    Buckets, Entries, Node, Tree, Unpacked,
    ages::Ages,
    deadlines::Deadlines,
    rises::{Frame, Model},
    streams::{Position, Stream},
    waves::{Step, Waves},
};
use crate::{
    EdgeId, Millis, Tuning,
    edge::{
        Io,
        links::{Neighbours, Session},
        message::{Hello, Message, Topic},
        tuning::{ROUND_MS, SILENCE_MS},
    },
};

/// After this long without a change, any report that was on its way has arrived.
const QUIET_MS: u64 = 3 * ROUND_MS;
/// A report is acknowledged by the next hello, and by the one after if the two crossed.
const OVERDUE_MS: u64 = 2 * ROUND_MS;
/// An answer may be every vector whole, and the first usually leaves nothing for the next.
const COMPARISONS_PER_ROUND: u32 = 1;
/// A watcher that is so many rounds behind gets one report in that many, and its queues stay short.
const WINDOW: u32 = 3;
/// So often a new watcher is asked for its totals, since a question or its answer may be lost.
/// An edge that awaits its own totals goes on until one watcher has answered.
const WATCHER_QUESTIONS: u32 = 2;

#[derive(Debug)]
pub(in crate::edge) struct Watch {
    pub(super) node: Node,
    pub(super) session: Session,
    pub(super) has: Has,
    /// On the watcher's clock.
    pub(super) sent_at: Millis,
    /// The latest that the watcher has joined.
    pub(super) wave: u64,
}

impl Watch {
    /// It has waited so long at the reporter, and the watcher's clock has gone on meanwhile.
    pub fn note_wait(&mut self, waited_ms: Millis) {
        self.sent_at = self.sent_at.saturating_add(waited_ms);
    }

    /// Whether its sender has had no report yet.
    pub fn is_new(&self) -> bool {
        matches!(self.has, Has::Totals(_))
    }
}

#[derive(Debug)]
pub(super) enum Has {
    /// Every change up to this tick of the reporter's.
    UpTo(u32),
    /// Nothing from this reporter yet, but totals with these digests.
    Totals(Buckets),
}

#[derive(Debug)]
pub(in crate::edge) struct Report {
    pub node: Node,
    pub(super) session: Session,
    /// The entries are those that changed after this tick; 0 if they answer digests.
    pub(super) after: u32,
    pub(super) up_to: u32,
    /// On the watcher's clock: the totals are [no older](super::ages) than this.
    pub(super) as_of: Millis,
    /// That holds for every keeper under the node: none is excused for its silence.
    pub(super) is_complete: bool,
    /// The wave whose reports these totals all include, or 0.
    pub(super) wave: u64,
    pub entries: Entries,
    /// If there is one, it travels in place of the entries.
    pub(super) frame: Option<Frame>,
}

#[derive(Default)]
pub(in crate::edge) struct Reports {
    /// For each sibling node, how far its latest reporters have come.
    watching: BTreeMap<(Node, EdgeId), (Session, u32)>,
    watchers: BTreeMap<(EdgeId, Node), Watcher>,
    /// The two ends of streams: for the nodes that it watches, and for those that it reports.
    models: BTreeMap<(Node, EdgeId), Model>,
    streams: BTreeMap<Node, Stream>,
    waves: Waves,
    deadlines: Deadlines,
    /// What a wave or a deadline has asked of this turn.
    step: Option<Step>,
    changes: u64,
    quiet_at: Millis,
    /// How many it has begun in this round.
    comparisons: u32,
    /// The peers that it has lately asked. One that has less than this edge must not take every turn.
    compared_at: BTreeMap<EdgeId, Millis>,
    /// Since it started or was last cut off, it has heard both mates, or a watcher's totals of its own ledger.
    knows_own_totals: bool,
    pub ages: Ages,
}

struct Watcher {
    session: Session,
    sent: Position,
    /// That of the last report which it was sent, and is not known to have lost.
    wave: u64,
    /// A tick that was sent, and when its acknowledgement will be overdue.
    awaited: (u32, Millis),
    heard_at: Millis,
    /// Its last acknowledgement, and how many rounds ago it was first sent anything beyond that.
    acknowledged: u32,
    owed_rounds: u32,
    /// When it sent its last hello, on its clock.
    hello_sent_at: Millis,
    /// How often it has been asked, if it began with other totals of this edge's ledger, which may be higher.
    questions: Option<u32>,
}

impl Reports {
    /// Forgets the reporters that others have replaced. A preferred edge will be back, and can then go on
    /// from where it was. But a leaf's must be shown digests, to [learn](Self::ask_watchers) what its mates have published.
    pub fn forget_former(&mut self, reporters: &[(Node, EdgeId)], neighbours: &Neighbours) {
        let is_replaced = |key: &(Node, EdgeId)| {
            !reporters.contains(key) && reporters.iter().any(|it| it.0 == key.0)
        };
        let will_resume = |&(node, edge): &(Node, EdgeId)| {
            node.level() > 0
                && neighbours.siblings.iter().any(|it| it.node == node && it.edges[0] == edge)
        };
        self.watching.retain(|key, _| !is_replaced(key) || will_resume(key));
        self.models.retain(|key, _| !is_replaced(key));
    }

    pub fn watch(
        &mut self,
        node: Node,
        at: EdgeId,
        session: Session,
        tree: &mut Tree,
        now: Millis,
    ) -> Watch {
        let (known, up_to) = self.watching.entry((node, at)).or_insert((session, 0));
        if std::mem::replace(known, session) != session {
            *up_to = 0;
        }
        let has = match *up_to {
            0 => Has::Totals(tree.buckets(node)),
            tick => Has::UpTo(tick),
        };
        Watch { node, session, has, sent_at: now, wave: self.waves.number() }
    }

    /// A digest of what `peer` holds too, once the totals have stopped changing.
    pub fn digest(&self, peer: EdgeId, tree: &mut Tree, now: Millis) -> Option<u64> {
        let is_quiet =
            self.quiet_at <= now && self.changes == tree.changes && tree.waiting.is_empty();
        is_quiet.then(|| tree.shared_digest(peer))
    }

    pub fn on_hello(
        &mut self,
        from: EdgeId,
        hello: &Hello,
        neighbours: &Neighbours,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let is_watched = |node| hello.watches.iter().any(|watch| watch.node == node);
        self.watchers.retain(|&(edge, node), _| edge != from || is_watched(node));
        // In a healing a node's totals all change again as each level below it comes in. So a slow edge
        // begins to report one only once it has heard those levels. The watcher asks in every hello.
        let is_sparing = hello.counts_on_you
            && io.links.is_slow()
            && neighbours.is_healing(from, io.links, io.now);
        let unheard = is_sparing.then(|| self.lowest_unheard_level(neighbours, io)).flatten();
        for watch in &hello.watches {
            let is_new = !self.watchers.contains_key(&(from, watch.node));
            if !(is_new && unheard.is_some_and(|level| level < watch.node.level())) {
                self.on_watch(from, watch, tree, io);
            }
        }
    }

    /// Among the siblings whose preferred edge is not back, or whose contact has yet to report.
    fn lowest_unheard_level(&self, neighbours: &Neighbours, io: &Io) -> Option<u8> {
        let unheard = neighbours.siblings.iter().filter(|sibling| {
            !io.links.is_alive(sibling.edges[0], io.now) || self.ages.last_report(sibling).is_none()
        });
        unheard.map(|sibling| sibling.node.level()).min()
    }

    /// Asks for the totals of a hello's sender, where both edges are at rest and their digests differ.
    pub fn compare(
        &mut self,
        from: EdgeId,
        hello: &Hello,
        neighbours: &Neighbours,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        if self.comparisons >= COMPARISONS_PER_ROUND || io.links.is_receiving(from, Topic::Totals) {
            return;
        }
        let mut nodes = Vec::new();
        if let Some(theirs) = hello.totals_digest
            && self.digest(from, tree, io.now).is_some_and(|mine| mine != theirs)
        {
            nodes = tree.describe(from);
        } else if !self.compared_at.contains_key(&from) {
            for &(node, theirs) in &hello.unreached {
                if neighbours.is_out_of_reach(node, &tree.shape, io.links, io.now)
                    && tree.digests(node).1 != theirs
                {
                    nodes.push((node, tree.buckets(node)));
                }
            }
        }
        if !nodes.is_empty() {
            // An answer does not name its question, so each must do for the one that is awaited.
            if !self.knows_own_totals {
                nodes.retain(|it| !tree.is_own_leaf(it.0));
                nodes.extend(tree.describe_leaves(from));
            }
            io.note("totals_compared");
            self.comparisons += 1;
            self.compared_at.insert(from, io.now);
            io.send(from, Message::Compare(nodes));
        }
    }

    /// Once a round: asks a new watcher for its totals of this edge's ledger, if a mate is silent. That one
    /// may have published more than this edge has counted, which would hide what it counts next.
    pub fn ask_watchers(&mut self, neighbours: &Neighbours, tree: &mut Tree, io: &mut Io) {
        self.knows_own_totals &= io.links.alive(io.now).next().is_some();
        if neighbours.mates.iter().all(|&mate| io.links.is_alive(mate, io.now)) {
            self.knows_own_totals = true;
            return self.watchers.values_mut().for_each(|watcher| watcher.questions = None);
        }
        let most = if self.knows_own_totals { WATCHER_QUESTIONS } else { u32::MAX };
        let unasked = self.watchers.iter_mut().filter_map(|(&(edge, _), watcher)| {
            Some((edge, watcher.questions.as_mut().filter(|it| **it < most)?))
        });
        if let Some((edge, questions)) = unasked.min_by_key(|it| *it.1) {
            *questions += 1;
            io.send(edge, Message::Compare(tree.describe_leaves(edge)));
        }
    }

    /// Whether a watcher may have more of this edge's ledger than it does, from the time that it was away.
    pub fn awaits_own_totals(&self) -> bool {
        !self.knows_own_totals && self.watchers.values().any(|it| it.questions.is_some())
    }

    /// `from` has answered a comparison. Says whether that was awaited.
    pub fn on_totals(&mut self, from: EdgeId) -> bool {
        let was_awaited = self.awaits_own_totals();
        self.knows_own_totals |=
            self.watchers.iter().any(|(&(edge, _), it)| edge == from && it.questions.is_some());
        was_awaited && self.knows_own_totals
    }

    fn on_watch(&mut self, from: EdgeId, watch: &Watch, tree: &mut Tree, io: &mut Io) {
        let &Watch { node, session, ref has, sent_at: hello_sent_at, wave } = watch;
        self.waves.hear_of(wave);
        let Some(&place) = tree.places.get(&node) else { return };
        let known = self.watchers.remove(&(from, node)).filter(|known| known.session == session);
        let acknowledged = if let Has::UpTo(tick) = *has { tick } else { 0 };
        let stalled = known.as_ref().filter(|known| known.acknowledged >= acknowledged);
        let owed_rounds = stalled.map_or(0, |known| known.owed_rounds);
        let mut wave = known.as_ref().map_or(0, |known| known.wave);
        let mut questions = known.as_ref().and_then(|known| known.questions);
        if let (Has::Totals(theirs), None) = (has, &known)
            && tree.is_own_leaf(node)
            && theirs.0 != tree.digests(node).0.0
        {
            questions = Some(0);
        }
        let is_sending = || io.links.is_sending(from, Topic::Report(node));
        let (sent, awaited) = match (has, known) {
            // The whole answer is probably on its way still.
            (Has::Totals(_), Some(Watcher { sent, awaited, .. }))
                if io.now < awaited.1 || is_sending() =>
            {
                (sent, Some(awaited))
            }
            (Has::Totals(_), None) if is_sending() => return,
            (Has::Totals(theirs), _) => {
                io.note("totals_sent_whole");
                let (up_to, entries) =
                    (tree.tick, tree.nodes[place].unlike(theirs, &mut tree.cells));
                tree.nodes[place].follow(up_to);
                tree.tick += 1;
                let as_of =
                    hello_sent_at.saturating_sub(self.ages.age_ms(node, &tree.shape, io.now));
                wave = self.waves.completed(node.level());
                let (after, is_complete, frame) =
                    (0, self.ages.is_complete(node, &tree.shape), None);
                let report = Report {
                    node,
                    session,
                    after,
                    up_to,
                    as_of,
                    is_complete,
                    wave,
                    entries,
                    frame,
                };
                io.links.send_totals(from, Message::Report(report));
                (Position::plain(up_to), None)
            }
            (&Has::UpTo(tick), Some(Watcher { sent, awaited, .. })) => match awaited {
                (awaited, _) if awaited <= tick && sent.tick < tick => {
                    (Position::plain(tick), None)
                }
                (awaited, _) if awaited <= tick => (sent, None),
                (_, overdue_at) if io.now < overdue_at => (sent, Some(awaited)),
                _ => {
                    io.note("totals_resent");
                    wave = 0;
                    (Position::plain(tick), None)
                }
            },
            (&Has::UpTo(tick), None) => (Position::plain(tick), None),
        };
        let overdue_ms = OVERDUE_MS + io.links.patience_ms().max(io.links.slowness_ms());
        let awaited = awaited.unwrap_or((sent.tick, io.now + overdue_ms));
        let heard_at = io.now;
        let watcher = Watcher {
            session,
            sent,
            wave,
            awaited,
            heard_at,
            acknowledged,
            owed_rounds,
            hello_sent_at,
            questions,
        };
        self.watchers.insert((from, node), watcher);
    }

    /// The totals of a report. `None` if it came as a frame that cannot be read, and so counts as lost.
    fn expand(&mut self, from: EdgeId, report: &Report, io: &mut Io) -> Option<Unpacked> {
        let is_news = self.watching.get(&(report.node, from)).is_some_and(|&(session, up_to)| {
            [report.session, io.links.session(from)] == [session; 2] && up_to < report.up_to
        });
        if is_news && report.frame.as_ref().is_none_or(Frame::is_first) {
            self.models.remove(&(report.node, from));
        }
        let Some(frame) = &report.frame else { return Some(report.entries.clone().into()) };
        if !is_news {
            return None;
        }
        let model = self.models.entry((report.node, from)).or_default();
        if !model.is_followed_by(frame) {
            io.note("frames_out_of_turn");
            return None;
        }
        let Some(entries) = model.decode(frame) else {
            io.note("messages_malformed");
            self.models.remove(&(report.node, from));
            return None;
        };
        if frame.has_rises() {
            io.note("rises_received");
        }
        Some(entries)
    }

    pub fn on_report(&mut self, from: EdgeId, report: &Report, tree: &mut Tree, io: &mut Io) {
        let Some(totals) = self.expand(from, report, io) else { return };
        let count = totals.capacity();
        if !totals.is_empty() {
            io.note("reports_with_totals");
        }
        tree.hear_later(report.node, totals, io.disk);
        if let Some((session, up_to)) = self.watching.get_mut(&(report.node, from))
            && [report.session, io.links.session(from)] == [*session; 2]
            && report.after <= *up_to
        {
            *up_to = report.up_to.max(*up_to);
            self.ages.on_report(from, report, io.now);
            self.waves.on_report(report.node, report.wave);
            self.waves.count(count);
        }
    }

    pub fn poll(&mut self, tree: &Tree, now: Millis) {
        if std::mem::replace(&mut self.changes, tree.changes) != tree.changes {
            self.quiet_at = now + QUIET_MS;
        }
    }

    /// Must begin each turn. Says what a wave or a deadline asks of it.
    pub fn advance_wave(
        &mut self,
        tree: &Tree,
        neighbours: &Neighbours,
        tuning: &Tuning,
        is_running_late: bool,
        now: Millis,
    ) -> Option<Step> {
        let reachable = neighbours.siblings.iter().filter_map(|it| it.contact.and(Some(it.node)));
        self.step = self.waves.advance(tree.shape.root(), reachable, tuning, now);
        // Late waves cost more than rounds, and slowness must set off no more work.
        if is_running_late {
            self.waves.sit_out();
            self.step = None;
        }
        if self.deadlines.advance(!is_running_late, &self.ages, &tree.shape, now) {
            self.step = Some(Step::Show);
        }
        self.step
    }

    pub fn next_timer(&self, tree: &Tree, now: Millis) -> Option<Millis> {
        let deadline = self.deadlines.next_timer(&self.ages, &tree.shape, now);
        self.waves.next_timer().into_iter().chain(deadline).min()
    }

    /// For how long hellos and reports may be left to wait.
    pub fn doze_ms(&self, tree: &Tree, now: Millis) -> Millis {
        let deadline =
            self.waves.next_timer().and(Some(now)).or(self.deadlines.first(&tree.shape, now));
        deadline.map_or(ROUND_MS, |at| at.saturating_sub(now).min(ROUND_MS))
    }

    /// Sends the reports that a new round, a wave or a deadline has made due.
    pub fn send_due(
        &mut self,
        is_new_round: bool,
        neighbours: &Neighbours,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        match (is_new_round, self.step) {
            (false, None) => return,
            (false, Some(Step::Climb)) => self.ages.on_merged(neighbours, io.now),
            (true, _) | (_, Some(Step::Show)) => self.ages.on_round(neighbours, io.now),
        }
        if is_new_round {
            self.on_round(io);
        }
        let mut due = BTreeMap::<Node, Vec<EdgeId>>::new();
        for (&(edge, node), watcher) in &self.watchers {
            // A mate that stands in for a subtree passes on what it hears, whenever that is.
            let is_held = tree.is_own(node) && self.waves.holds_back(node.level(), watcher.wave);
            let is_due = is_new_round && !is_held
                || self.waves.is_due(node.level())
                || self.deadlines.is_due(node);
            let rests = watcher.owed_rounds > WINDOW && !watcher.owed_rounds.is_multiple_of(WINDOW);
            if is_due && !rests && !io.links.is_sending(edge, Topic::Report(node)) {
                due.entry(node).or_default().push(edge);
            }
        }
        due.into_iter().for_each(|(node, edges)| self.report(node, &edges, tree, io));
        tree.tick += 1;
    }

    fn on_round(&mut self, io: &Io) {
        let patience_ms = io.links.patience_ms();
        self.watchers.retain(|_, watcher| io.now < watcher.heard_at + SILENCE_MS + patience_ms);
        self.deadlines.retain(|node| self.watchers.keys().any(|it| it.1 == node));
        self.comparisons = 0;
        self.compared_at.retain(|_, at| io.now < *at + QUIET_MS + patience_ms);
        if !self.waves.is_busy() {
            self.streams.clear();
        }
        for (&(edge, node), watcher) in &mut self.watchers {
            watcher.owed_rounds += u32::from(watcher.owed_rounds > 0);
            if io.links.is_sending(edge, Topic::Report(node)) {
                // No acknowledgement is due before the report has arrived.
                watcher.awaited.1 = io.now + ROUND_MS + OVERDUE_MS + patience_ms;
            }
        }
    }

    /// Those of `edges` that are to be sent the next frame of `node`.
    fn followers(&mut self, node: Node, edges: &[EdgeId], io: &Io) -> Vec<EdgeId> {
        if !self.waves.is_busy() {
            return Vec::new();
        }
        let readers = self.watchers.iter().filter_map(|(&(edge, watched), watcher)| {
            let can_read = watched == node && io.links.has_feature(edge, Feature::RisesV1);
            can_read.then_some((edge, watcher.sent))
        });
        let due = readers.clone().filter(|(edge, _)| edges.contains(edge));
        let stream = self.streams.entry(node).or_default();
        stream.prepare(
            &Vec::from_iter(due.clone().map(|it| it.1)),
            &Vec::from_iter(readers.map(|it| it.1)),
        );
        due.filter_map(|(edge, sent)| stream.is_followed_at(sent).then_some(edge)).collect()
    }

    /// Tells each of `edges` what has changed, if only that nothing has. Those that are equally far share one encoding.
    fn report(&mut self, node: Node, edges: &[EdgeId], tree: &mut Tree, io: &mut Io) {
        let followers = self.followers(node, edges, io);
        let (mut changes, mut packed, mut coded) = (BTreeMap::new(), BTreeMap::new(), None);
        let (wave, age_ms) =
            (self.waves.completed(node.level()), self.ages.age_ms(node, &tree.shape, io.now));
        let is_complete = self.ages.is_complete(node, &tree.shape);
        if tree.is_own(node) {
            self.deadlines.note_report(node, io.now.saturating_sub(age_ms));
        }
        if self.deadlines.is_due(node) {
            io.note("reports_at_deadlines");
        }
        for &edge in edges {
            let watcher = self.watchers.get_mut(&(edge, node)).expect("it is due");
            let (session, after) = (watcher.session, watcher.sent.tick);
            let (mut entries, mut frame) = (Entries::default(), None);
            let changed = changes.entry(after).or_insert_with(|| {
                let totals = &mut tree.nodes[*tree.places.get(&node)?];
                totals.changed_since(after, tree.tick, &mut tree.cells)
            });
            if let Some(changed) = changed {
                watcher.sent = Position::plain(tree.tick);
                watcher.owed_rounds = watcher.owed_rounds.max(1);
                if let Some(stream) =
                    self.streams.get_mut(&node).filter(|_| followers.contains(&edge))
                {
                    let (next, sent) =
                        coded.get_or_insert_with(|| stream.encode(changed, tree.tick));
                    (frame, watcher.sent) = (Some(next.clone()), *sent);
                } else {
                    entries = packed.entry(after).or_insert_with(|| changed.pack()).clone();
                }
                self.waves.count(changed.capacity());
            }
            watcher.wave = wave;
            let their_now = watcher.hello_sent_at.saturating_add(io.now - watcher.heard_at);
            let (up_to, as_of) = (watcher.sent.tick, their_now.saturating_sub(age_ms));
            let report =
                Report { node, session, after, up_to, as_of, is_complete, wave, entries, frame };
            io.links.send_totals(edge, Message::Report(report));
        }
    }
}

#[cfg(test)]
impl Report {
    pub fn empty(node: Node) -> Self {
        Self {
            node,
            session: Session::default(),
            after: 0,
            up_to: 0,
            as_of: 0,
            is_complete: false,
            wave: 0,
            frame: None,
            entries: Entries::default(),
        }
    }
}
