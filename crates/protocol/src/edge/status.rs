//! How an edge is doing.

use std::collections::BTreeMap;

use driftwood_flow::LargeJoin;

use super::{Edge, Millis, RepairWait, Staleness};
use crate::{Cell, EdgeId, LedgerId, WriterId, export::ExportStatus};

/// How an edge is doing.
#[derive(Clone, Debug)]
pub struct Status {
    /// Its seat.
    pub id: EdgeId,
    /// Whether it still has to hear from others before it answers reads.
    pub catching_up: bool,
    /// Those that it has to hear from, and has not.
    pub waits_for: Vec<EdgeId>,
    /// Whether it knows that it missed writes while its disk had failed, or cannot keep up.
    pub is_behind: bool,
    /// Why it is not current.
    pub staleness: Option<Staleness>,
    /// The edges that it gossips with, and whether each answers.
    pub links: Vec<(EdgeId, bool)>,
    /// The ledgers that it keeps.
    pub ledgers: Vec<LedgerStatus>,
    /// Silent edges that may have what some device was shown. It is not reset until they answer.
    pub resets_await: Vec<EdgeId>,
    /// Its neighbours that have been silent for `replace-after`.
    pub overdue: Vec<EdgeId>,
    /// The edges whose ledgers have gone to others for their silence, and that have not rejoined.
    pub away: Vec<EdgeId>,
    /// What repairs wait for. Only the elector that coordinates them knows.
    pub repairs_await: Vec<RepairWait>,
    /// The joins that keep views from being read here, or sent to devices.
    pub large_joins: Vec<LargeJoin>,
    /// Batches that it holds for other ledgers.
    pub carried_batches: usize,
    /// Those of them whose ledgers are not in the layout.
    pub stray_batches: usize,
    /// Batches that are on no other edge's disk yet.
    pub unsafe_batches: usize,
    /// Edits that are on no other edge's disk yet.
    pub unsafe_edits: usize,
    /// What waits for the exporter.
    pub export: ExportStatus,
    /// Bytes of batches, and of receipts for them, received since it started.
    pub batch_bytes_in: u64,
    /// Bytes of all other messages received since it started.
    pub gossip_bytes_in: u64,
    /// How often each notable thing has happened since it started.
    pub events: BTreeMap<&'static str, u64>,
}

/// How a ledger is doing at one keeper.
#[derive(Clone, Debug)]
pub struct LedgerStatus {
    /// The ledger.
    pub id: LedgerId,
    /// Its other keepers.
    pub mates: Vec<EdgeId>,
    /// How many writers have a folded mark. One with gaps counts once more for each.
    pub writers: usize,
    /// Batches that some keeper may still lack.
    pub unfolded_batches: usize,
    /// About how much room they take.
    pub unfolded_bytes: usize,
    /// How many runs of updates are counted ahead of earlier ones of their writers, which have not come.
    pub gaps: usize,
    /// The mates that do not answer.
    pub silent: Vec<EdgeId>,
    /// The mates whose state this keeper has yet to cover since its disk came into doubt.
    pub awaited: Vec<EdgeId>,
    /// The mate with which this keeper has a pact to fold without the third.
    pub partner: Option<EdgeId>,
    /// Whether that pact is in force, so that batches cannot pile up.
    pub is_bound: bool,
    /// A mate has said that this keeper lacks something, and it has yet to get that.
    pub is_behind: bool,
    /// The mates that lack something that was folded without them.
    pub behind: Vec<EdgeId>,
    /// By how much, summed over its keys, the ledger's published totals exceed what is counted here.
    pub uncounted: u64,
    /// By how much totals that are known to have outlived their writes still stand above the counts, at
    /// the ledger or at a node above it, summed over the keys.
    pub lost: u64,
    /// The mate without which a pact folds now.
    pub left_out: Option<EdgeId>,
    /// It counts nothing more. Its writers and batches are those in doubt.
    pub sealed: bool,
    /// All its disks were lost: other edges have totals from it that no keeper can account for.
    pub destroyed: bool,
    /// It may lack updates that wait for the exporter, and is fetching them from its mates.
    pub is_copying_export: bool,
}

impl LedgerStatus {
    /// Whether batches can fold here, rather than pile up.
    pub fn is_folding(&self) -> bool {
        let has_witnesses = match self.partner {
            Some(partner) => self.is_bound && !self.silent.contains(&partner),
            None => self.silent.is_empty(),
        };
        has_witnesses && self.awaited.is_empty() && !self.is_behind && !self.destroyed
    }
}

impl Edge {
    /// Whether an edge from which it needs to hear is silent.
    pub fn misses_a_neighbour(&self, now: Millis) -> bool {
        self.neighbours.needed().iter().any(|&edge| !self.links.is_alive(edge, now))
    }

    /// The other ledgers for which it holds batches.
    pub fn carried_ledgers(&self) -> impl Iterator<Item = LedgerId> {
        self.state.ledgers.carried().into_iter()
    }

    /// The total of `cell` that it shares with other edges. Its own readers may see more. For checks only.
    pub fn shared_total(&self, cell: &Cell) -> u64 {
        let tree = &self.state.tree;
        tree.cells.find(cell).map_or(0, |slot| tree.total_at(slot))
    }

    /// Whether its copy of a sealed `ledger` has found a lost total of `cell` since the seal. For checks only.
    pub fn has_found_lost_total(&self, ledger: LedgerId, cell: &Cell) -> bool {
        let slot = self.state.tree.cells.find(cell);
        slot.is_some_and(|slot| self.state.ledgers.has_found_lost_total(ledger, slot))
    }

    /// Whether it has folded a writer's update number `seq`. Its disk says so only later. For checks only.
    pub fn has_folded(&self, ledger: LedgerId, writer: WriterId, seq: u64) -> bool {
        self.state.ledgers.has_folded_update(ledger, writer, seq)
    }

    /// What its own copy of `ledger` has counted of `cell`, if it keeps that ledger. Reads show more
    /// if a total has outlived its updates. For checks only: it takes a pass over all the cells.
    pub fn counted(&self, ledger: LedgerId, cell: &Cell) -> Option<u64> {
        self.state.ledgers.counted(ledger, cell, &self.state.tree)
    }

    /// Whether it keeps `ledger`, and shows what it counts of that. A book that has lost its past may not.
    pub fn publishes(&self, ledger: LedgerId) -> bool {
        self.state.ledgers.publishes(ledger)
    }

    /// How the edge is doing.
    pub fn status(&self, now: Millis) -> Status {
        let links = &self.neighbours.needed() | &self.links.needing_us(now).collect();
        let ledgers = self.state.ledgers.status(&self.state.tree, &self.links, now);
        let (batches, unsafe_batches) = self.state.ledgers.counts();
        let layout = &self.charter().layout;
        Status {
            id: self.identity.seat,
            catching_up: self.identity.catching_up,
            waits_for: match self.identity.catching_up {
                true => self.catch_up.waits_for(&self.neighbours, &self.state.ledgers),
                false => Vec::new(),
            },
            is_behind: self.is_behind() || self.lacks_old_writes(now),
            staleness: self.staleness(now),
            links: links.into_iter().map(|edge| (edge, self.links.is_alive(edge, now))).collect(),
            carried_batches: batches - ledgers.iter().map(|l| l.unfolded_batches).sum::<usize>(),
            large_joins: self.state.edits.large_joins(),
            stray_batches: self.state.ledgers.stray_count(),
            ledgers,
            resets_await: self.state.roll_call.awaited(&self.neighbours, &self.links, now),
            overdue: self.overdue(now).into_iter().collect(),
            away: layout.edges().filter(|&edge| layout.is_away(edge)).collect(),
            repairs_await: self.repairs_await(),
            unsafe_batches: unsafe_batches + self.state.unjudged.len(),
            unsafe_edits: self.state.edits.lone_count(),
            export: self.spool_waits.status(now),
            batch_bytes_in: self.counts.batch_bytes_in,
            gossip_bytes_in: self.counts.gossip_bytes_in,
            events: self.counts.events.clone(),
        }
    }
}
