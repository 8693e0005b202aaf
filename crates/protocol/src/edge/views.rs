//! When counts get from the ledgers into the views.
//!
//! In a storm each batch touches thousands of totals, and the next touches many of the same. So only
//! what a client waits for is shown at once: its own batch, where that changes what devices are sent.
//! So are the counts that an edit compares with new limits. The rest is shown once a round, and whenever
//! a reader asks for it.
//!
//! The edge's own readers see the tree's root and its overlay. Devices see only the safe part of the root.

use driftwood_lattice::Lane;

use super::{
    Millis, Output, Tuning,
    edits::Edits,
    ledger::Ledgers,
    tree::{SlotSet, Tree},
    tuning::SHOW_MS,
};
use crate::{Cell, Storage};

/// Each wanted cell is sought in each lone batch. For more than this, it is cheaper to show everything.
const WANTED_MAX: usize = 256;

/// Where the views are behind the tree, and when they must catch up.
#[derive(Default)]
pub(super) struct Views {
    /// Where the tree is ahead of the latest replica.
    unread: SlotSet,
    /// Where the tree is ahead of the safe replica, by batches that only this disk has.
    withheld: SlotSet,
    prompt_cells: usize,
    show_at: Millis,
    is_new_round: bool,
    has_reader: bool,
    /// What the readers of single keys will read next.
    wanted: Vec<Cell>,
    /// How many cells the tree had named when everything was last shown.
    shown_named_count: u64,
    /// The safe replica's ticks, when the disk last said which batches are safe.
    saved_ticks: u64,
}

impl Views {
    pub fn new(tuning: Tuning, now: Millis) -> Self {
        Self { prompt_cells: tuning.prompt_cells, show_at: now, ..Self::default() }
    }

    /// Has the next step show everything, safe or not.
    pub fn refresh_for_reader(&mut self) {
        self.has_reader = true;
        self.refresh();
    }

    /// Has the next step show these cells, safe or not. A read also says how many rows its tally
    /// has, so everything is shown if some key is new.
    pub fn refresh_cells(&mut self, cells: Vec<Cell>, tree: &Tree) {
        let has_new_keys = self.shown_named_count != tree.cells.named_count;
        match cells.is_empty() || self.wanted.len() < WANTED_MAX && !has_new_keys {
            true => self.wanted.extend(cells),
            false => self.refresh_for_reader(),
        }
    }

    /// Has the next step show everything but lone batches that have only just come.
    pub fn refresh(&mut self) {
        self.show_at = 0;
    }

    pub fn on_round(&mut self) {
        self.refresh();
        self.is_new_round = true;
    }

    /// Must end each transaction. Whatever it has shown to devices outlives a restart.
    pub fn save(&mut self, edits: &Edits, ledgers: &mut Ledgers, disk: &mut dyn Storage) {
        // Most batches change nothing that devices are sent, and need no commit of their own.
        let ticks = edits.safe.ticks();
        if std::mem::replace(&mut self.saved_ticks, ticks) != ticks {
            ledgers.save_copies(disk);
        }
    }

    /// When the next step is due, if anything waits to be shown.
    pub fn next_timer(&self, ledgers: &Ledgers) -> Option<Millis> {
        (self.waiting_cells(ledgers) > 0).then_some(self.show_at)
    }

    /// It stops counting once they are more than `prompt_cells`.
    fn waiting_cells(&self, ledgers: &Ledgers) -> usize {
        let most = self.prompt_cells.saturating_add(1);
        ledgers.unshown_count(most) + self.unread.len_up_to(most)
    }

    /// Runs new edits and totals through the replicas' views.
    pub fn step(
        &mut self,
        edits: &mut Edits,
        ledgers: &mut Ledgers,
        tree: &mut Tree,
        now: Millis,
    ) -> Option<Output> {
        let is_new_round = std::mem::take(&mut self.is_new_round);
        let shows_lone = std::mem::take(&mut self.has_reader)
            || self.waiting_cells(ledgers) <= self.prompt_cells;
        // An edit can set an alarm that some device's unshown batch has passed already.
        let new_alarms = edits.safe.replica_mut().take_new_alarms();
        let shows_all = shows_lone || self.show_at <= now || new_alarms.is_none();
        if shows_all || !self.wanted.is_empty() || new_alarms.iter().any(|it| !it.is_empty()) {
            tree.merge_kept();
        }
        let slot = |(tally, key)| tree.cells.find(&Cell { tally, lane: Lane::Up, key });
        let alarmed = Vec::from_iter(new_alarms.into_iter().flatten().filter_map(slot));
        if shows_lone {
            self.shown_named_count = tree.cells.named_count;
        }
        if shows_all {
            self.show_at = now + SHOW_MS;
            match shows_lone {
                true => ledgers.show_all(tree),
                false => ledgers.show_most(tree),
            }
        } else if !alarmed.is_empty() {
            ledgers.show_cells(&alarmed, tree);
        }
        let wanted = Vec::from_iter(self.wanted.drain(..).filter_map(|it| tree.cells.find(&it)));
        if !wanted.is_empty() {
            ledgers.show_to_reader(&wanted, tree);
        }
        if is_new_round {
            ledgers.age_withheld();
        }
        let (Edits { latest, safe, .. }, Self { unread, withheld, .. }) = (edits, self);
        unread.merge(&tree.risen);
        // Behind a withheld maximum, a safe one rises unnoticed. So each round looks again.
        if ledgers.take_has_released() || is_new_round {
            tree.risen.extend(&withheld.take());
        }
        if !tree.risen.is_empty() {
            let (mut risen, unsafe_slots) =
                (std::mem::take(&mut tree.risen), ledgers.withheld_slots());
            let safe_total = ledgers.safe_totals(tree);
            tree.raise_replica(safe.replica_mut(), &mut risen, &unsafe_slots, |slot| {
                let mut total = tree.total_at(slot);
                if unsafe_slots.contains(slot) {
                    total = safe_total(slot);
                    if total < tree.total_at(slot) {
                        withheld.insert(slot);
                    }
                }
                total.max(tree.safe_level(slot))
            });
            drop(safe_total);
            tree.risen = risen;
        }
        let mut for_reader = SlotSet::default();
        for_reader.extend(if shows_all { &[] } else { &wanted });
        let read = if shows_all { unread } else { &mut for_reader };
        tree.raise_replica(latest, read, &SlotSet::default(), |slot| tree.shown_at(slot));
        safe.step();
        if shows_all || !alarmed.is_empty() {
            ledgers.review_headroom(safe);
        }
        let changes = latest.step().changes;
        (!changes.is_empty()).then_some(Output::Changed(changes))
    }
}
