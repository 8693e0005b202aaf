//! How totals travel between edges.
//!
//! An edge *watches* each sibling node at one other edge, which reports the entries that changed
//! in an interval of its own ticks, as absolute values. Every report is merged. The watcher's
//! hellos acknowledge the intervals that follow on without a gap, and the rest are sent again.
//! Once totals stop changing, digests on every link find whatever all that has missed.

use std::collections::BTreeMap;

use super::{Buckets, Entries, Node, Tree, ages::Ages};
use crate::{
    EdgeId, Millis,
    edge::{
        Io,
        links::Session,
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

#[derive(Debug)]
pub(in crate::edge) struct Watch {
    pub(super) node: Node,
    pub(super) session: Session,
    pub(super) has: Has,
    /// On the watcher's clock.
    pub(super) sent_at: Millis,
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
    pub entries: Entries,
}

#[derive(Default)]
pub(in crate::edge) struct Reports {
    /// For each sibling node, how far its latest reporter has come.
    watching: BTreeMap<Node, (Session, u32)>,
    watchers: BTreeMap<(EdgeId, Node), Watcher>,
    changes: u64,
    quiet_at: Millis,
    /// How many it has begun in this round.
    comparisons: u32,
    pub ages: Ages,
}

struct Watcher {
    session: Session,
    sent: u32,
    /// A tick that was sent, and when its acknowledgement will be overdue.
    awaited: (u32, Millis),
    heard_at: Millis,
    /// Its last acknowledgement, and how many rounds ago it was first sent anything beyond that.
    acknowledged: u32,
    owed_rounds: u32,
    /// When it sent its last hello, on its clock.
    hello_sent_at: Millis,
}

impl Reports {
    pub fn watch(&mut self, node: Node, session: Session, tree: &mut Tree, now: Millis) -> Watch {
        let (known, up_to) = self.watching.entry(node).or_insert((session, 0));
        if std::mem::replace(known, session) != session {
            *up_to = 0;
        }
        let has = match *up_to {
            0 => Has::Totals(tree.digests_to_ask(node)),
            tick => Has::UpTo(tick),
        };
        Watch { node, session, has, sent_at: now }
    }

    /// A digest of what `peer` holds too, once the totals have stopped changing.
    pub fn digest(&self, peer: EdgeId, tree: &mut Tree, now: Millis) -> Option<u64> {
        let is_quiet =
            self.quiet_at <= now && self.changes == tree.changes && tree.waiting.is_empty();
        is_quiet.then(|| tree.shared_digest(peer))
    }

    pub fn on_hello(&mut self, from: EdgeId, hello: &Hello, tree: &mut Tree, io: &mut Io) {
        let is_watched = |node| hello.watches.iter().any(|watch| watch.node == node);
        self.watchers.retain(|&(edge, node), _| edge != from || is_watched(node));
        hello.watches.iter().for_each(|watch| self.on_watch(from, watch, tree, io));
    }

    /// Asks for the totals of a hello's sender, if both edges are at rest and their digests differ.
    pub fn compare(&mut self, from: EdgeId, hello: &Hello, tree: &mut Tree, io: &mut Io) {
        if let Some(theirs) = hello.totals_digest
            && self.comparisons < COMPARISONS_PER_ROUND
            && !io.links.is_receiving(from, Topic::Totals)
            && self.digest(from, tree, io.now).is_some_and(|mine| mine != theirs)
        {
            io.note("totals_compared");
            self.comparisons += 1;
            io.send(from, Message::Compare(tree.describe(from)));
        }
    }

    fn on_watch(&mut self, from: EdgeId, watch: &Watch, tree: &mut Tree, io: &mut Io) {
        let &Watch { node, session, ref has, sent_at: hello_sent_at } = watch;
        let Some(&place) = tree.places.get(&node) else { return };
        let known = self.watchers.remove(&(from, node)).filter(|known| known.session == session);
        let acknowledged = if let Has::UpTo(tick) = *has { tick } else { 0 };
        let stalled = known.as_ref().filter(|known| known.acknowledged >= acknowledged);
        let owed_rounds = stalled.map_or(0, |known| known.owed_rounds);
        let (sent, awaited) = match (has, known) {
            (Has::Totals(_), _) if io.links.is_sending(from, Topic::Report(node)) => return,
            // The whole answer is probably on its way still.
            (Has::Totals(_), Some(Watcher { sent, awaited, .. })) if io.now < awaited.1 => {
                (sent, Some(awaited))
            }
            (Has::Totals(theirs), _) => {
                let (up_to, entries) =
                    (tree.tick, tree.nodes[place].unlike(theirs, &mut tree.cells));
                tree.nodes[place].follow(up_to);
                tree.tick += 1;
                let as_of =
                    hello_sent_at.saturating_sub(self.ages.age_ms(node, &tree.shape, io.now));
                let report = Report { node, session, after: 0, up_to, as_of, entries };
                io.links.send_totals(from, Message::Report(report));
                (up_to, None)
            }
            (&Has::UpTo(tick), Some(Watcher { sent, awaited, .. })) => match awaited {
                (awaited, _) if awaited <= tick => (sent.max(tick), None),
                (_, overdue_at) if io.now < overdue_at => (sent, Some(awaited)),
                _ => {
                    io.note("totals_resent");
                    (tick, None)
                }
            },
            (&Has::UpTo(tick), None) => (tick, None),
        };
        let awaited = awaited.unwrap_or((sent, io.now + OVERDUE_MS + io.links.patience_ms()));
        let heard_at = io.now;
        let watcher =
            Watcher { session, sent, awaited, heard_at, acknowledged, owed_rounds, hello_sent_at };
        self.watchers.insert((from, node), watcher);
    }

    pub fn on_report(
        &mut self,
        from: EdgeId,
        report: &Report,
        has_evidence: bool,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        match has_evidence {
            true => tree.hear(&[(report.node, report.entries.clone())], io.disk),
            false => tree.hear_later(report.node, report.entries.clone(), io.disk),
        }
        if let Some((session, up_to)) = self.watching.get_mut(&report.node)
            && [report.session, io.links.session(from)] == [*session; 2]
            && report.after <= *up_to
        {
            *up_to = report.up_to.max(*up_to);
            self.ages.on_report(report.node, report.as_of, io.now);
        }
    }

    pub fn poll(&mut self, tree: &Tree, now: Millis) {
        if std::mem::replace(&mut self.changes, tree.changes) != tree.changes {
            self.quiet_at = now + QUIET_MS;
        }
    }

    /// Tells each watcher what has changed, if only that nothing has. Those that are equally far share one encoding.
    pub fn on_round(&mut self, tree: &mut Tree, io: &mut Io) {
        let patience_ms = io.links.patience_ms();
        self.watchers.retain(|_, watcher| io.now < watcher.heard_at + SILENCE_MS + patience_ms);
        self.comparisons = 0;
        let mut changes = BTreeMap::new();
        for (&(edge, node), watcher) in &mut self.watchers {
            watcher.owed_rounds += u32::from(watcher.owed_rounds > 0);
            let rests = watcher.owed_rounds > WINDOW && !watcher.owed_rounds.is_multiple_of(WINDOW);
            let is_sending = io.links.is_sending(edge, Topic::Report(node));
            if is_sending {
                // No acknowledgement is due before the report has arrived.
                watcher.awaited.1 = io.now + ROUND_MS + OVERDUE_MS + patience_ms;
            }
            if rests || is_sending {
                continue;
            }
            let changed = changes.entry((node, watcher.sent)).or_insert_with(|| {
                let totals = &mut tree.nodes[*tree.places.get(&node)?];
                totals.changed_since(watcher.sent, tree.tick, &mut tree.cells)
            });
            let after = watcher.sent;
            if changed.is_some() {
                (watcher.sent, watcher.owed_rounds) = (tree.tick, watcher.owed_rounds.max(1));
            }
            let (session, entries) = (watcher.session, changed.clone().unwrap_or_default());
            let their_now = watcher.hello_sent_at.saturating_add(io.now - watcher.heard_at);
            let as_of = their_now.saturating_sub(self.ages.age_ms(node, &tree.shape, io.now));
            let report = Report { node, session, after, up_to: watcher.sent, as_of, entries };
            io.links.send_totals(edge, Message::Report(report));
        }
        tree.tick += 1;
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
            entries: Entries::default(),
        }
    }
}
