//! An edge's data, and how counts get from its ledgers into its views.
//!
//! In a storm each batch touches thousands of totals, and the next touches many of the same. So only
//! what a client waits for is shown at once: its own batch, where that changes what devices are sent.
//! The rest is shown once a round, with each edit, and whenever a reader asks.
//!
//! The edge's own readers see the tree's root and its overlay. Devices see only the safe part of the root.

use driftwood_lattice::Level;

use super::{
    Io, Millis, Output, Tuning,
    amendments::Amendments,
    ancestry::{Ancestry, Extent, Revision},
    edits::Edits,
    ledger::Ledgers,
    links::{Links, Written},
    own_adds::OwnAdds,
    quorum::Quorum,
    roll_call::RollCall,
    surplus::Surplus,
    tree::{SlotSet, Tree},
    tuning::SHOW_MS,
};
use crate::{EdgeId, Storage};

pub(super) struct Parts {
    pub amendments: Amendments,
    pub edits: Edits,
    pub ledgers: Ledgers,
    pub tree: Tree,
    pub own_adds: OwnAdds,
    pub roll_call: RollCall,
    pub quorum: Quorum,
    pub ancestry: Ancestry,
    surplus: Surplus,
    /// Where the tree is ahead of the latest replica.
    unread: SlotSet,
    /// Where the tree is ahead of the safe replica, by batches that only this disk has.
    withheld: SlotSet,
    prompt_cells: usize,
    show_at: Millis,
    is_new_round: bool,
    has_reader: bool,
    /// The safe replica's ticks, when the disk last said which batches are safe.
    saved_ticks: u64,
}

impl Parts {
    pub fn new(
        amendments: Amendments,
        edits: Edits,
        ledgers: Ledgers,
        tree: Tree,
        (roll_call, quorum, ancestry): (RollCall, Quorum, Ancestry),
        tuning: Tuning,
        now: Millis,
    ) -> Self {
        let (unread, prompt_cells) = (SlotSet::default(), tuning.prompt_cells);
        let mut parts = Self {
            amendments,
            edits,
            ledgers,
            tree,
            own_adds: OwnAdds::default(),
            roll_call,
            quorum,
            ancestry,
            surplus: Surplus::default(),
            unread,
            withheld: SlotSet::default(),
            prompt_cells,
            show_at: now,
            is_new_round: false,
            has_reader: false,
            saved_ticks: 0,
        };
        parts.step(now);
        parts.ancestry.begin_at(parts.extent());
        parts
    }

    fn extent(&self) -> Extent {
        let totals = self.tree.sum() + u128::from(self.tree.overlay_changes());
        Extent { edits: self.edits.logged_count(), totals }
    }

    /// Names all that reads see now.
    pub fn revision(&self) -> Revision {
        self.ancestry.revision(self.extent())
    }

    /// Whether another edge has the write on disk now, and this one would get it back before it
    /// answered, if it lost its own disk.
    pub fn would_recover(&self, written: Written, links: &Links) -> bool {
        let is_awaited = |peer| self.is_awaited(peer, links);
        // Beyond nine edges, most keepers of other ledgers are in no quorum of this edge's. Such a
        // keeper has the second copy, and the count comes back from a member that has its totals.
        let is_distant_keeper = |peer| match written {
            Written::Batch(id) => {
                !self.quorum.has(peer)
                    && self.ledgers.is_keeper(peer, id.ledger)
                    && !links.may_be_dead(peer)
                    && links.confirmations.any_totals(id, is_awaited)
            }
            Written::Edits(_) => false,
        };
        let counts = |peer| is_awaited(peer) || is_distant_keeper(peer);
        self.ledgers.is_alone() || written.is_empty() || links.confirmations.any(written, counts)
    }

    /// Whether this edge would wait for the present run of `peer`, if it lost its own disk.
    pub fn is_awaited(&self, peer: EdgeId, links: &Links) -> bool {
        self.quorum.counts_on(peer) && !self.ledgers.has_left_out(peer) && !links.may_be_dead(peer)
    }

    /// Has the next step show everything, safe or not.
    pub fn refresh_for_reader(&mut self) {
        self.has_reader = true;
        self.refresh();
    }

    /// Has the next step show everything but lone batches that have only just come.
    pub fn refresh(&mut self) {
        self.show_at = 0;
    }

    /// Merges what other edges have reported, to be shown and reported in turn.
    pub fn on_round(&mut self, io: &mut Io) {
        self.tree.settle(io.disk);
        self.own_adds.on_round(&mut self.ledgers, &mut self.tree, io);
        self.ledgers.save_copies(io.disk);
        self.edits.news.on_round();
        self.edits.safe.on_round();
        self.refresh();
        self.is_new_round = true;
    }

    /// Must end each transaction. Whatever it has shown to readers or devices outlives a restart.
    pub fn save_shown(&mut self, disk: &mut dyn Storage) {
        self.edits.safe.save(disk);
        self.ancestry.save(self.extent(), disk);
        // Most batches change nothing that devices are sent, and need no commit of their own.
        let ticks = self.edits.safe.ticks();
        if std::mem::replace(&mut self.saved_ticks, ticks) != ticks {
            self.ledgers.save_copies(disk);
        }
    }

    /// Has devices check their numbers again, if a total may have hidden some of their updates.
    pub fn watch_surplus(&mut self, catching_up: bool, io: &mut Io) {
        let has_hidden = self.ledgers.take_has_hidden();
        if self.surplus.poll(catching_up, &self.ledgers, &self.tree) || has_hidden {
            io.note("updates_perhaps_hidden");
            self.roll_call.begin_epoch(io.disk);
        }
    }

    /// When the next step is due, if anything waits to be shown.
    pub fn next_timer(&self) -> Option<Millis> {
        (self.waiting_cells() > 0).then_some(self.show_at)
    }

    fn waiting_cells(&self) -> usize {
        self.ledgers.unshown_count() + self.unread.len()
    }

    /// Runs new edits and totals through the replicas' views.
    pub fn step(&mut self, now: Millis) -> Option<Output> {
        let is_new_round = std::mem::take(&mut self.is_new_round);
        let shows_lone =
            std::mem::take(&mut self.has_reader) || self.waiting_cells() <= self.prompt_cells;
        // An edit can set an alarm that some device's unshown batch has passed already.
        let shows_all = shows_lone || self.show_at <= now || self.edits.safe.is_edited();
        if shows_all {
            self.show_at = now + SHOW_MS;
            match shows_lone {
                true => self.ledgers.show_all(&mut self.tree),
                false => self.ledgers.show_most(&mut self.tree),
            }
        }
        if is_new_round {
            self.ledgers.age_withheld();
        }
        let mut risen = self.tree.take_risen();
        let Self { edits: Edits { latest, safe, .. }, ledgers, tree, unread, withheld, .. } = self;
        risen.iter().for_each(|&slot| unread.insert(slot));
        // Behind a withheld maximum, a safe one rises unnoticed. So each round looks again.
        if ledgers.take_has_released() || is_new_round {
            risen.extend(withheld.take());
        }
        let level = |slot, total| {
            let cell = tree.cells.cell(slot);
            (cell.tally, &cell.key, Level::in_lane(cell.lane, total))
        };
        let is_all_safe = !ledgers.has_shown_withheld();
        safe.raise_all(risen.into_iter().map(|slot| {
            let total =
                if is_all_safe { tree.total_at(slot) } else { ledgers.safe_total(slot, tree) };
            if total < tree.total_at(slot) {
                withheld.insert(slot);
            }
            level(slot, total.max(tree.safe_level(slot)))
        }));
        if shows_all {
            latest.raise_all(unread.take().into_iter().map(|it| level(it, tree.shown_at(it))));
        }
        safe.step();
        if shows_all {
            ledgers.review_headroom(safe);
        }
        let changes = latest.step().changes;
        (!changes.is_empty()).then_some(Output::Changed(changes))
    }
}
