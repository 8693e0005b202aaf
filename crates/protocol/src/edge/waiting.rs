//! Batches that a keeper has stored, and counts only together with what they [enclose](super::edits::Enclosure).
//!
//! Invariant: such a batch waits alone. It is copied and confirmed as any other, and later batches pass it.
//! If a [roll call](super::roll_call) does not bring what it follows, that is lost, and it waits no longer.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftwood_lattice::Lattice;

use super::{
    Io, State,
    clients::calls::{take_admitted_rows, take_rows_of_twins, ties_a_count},
    edits::{Enclosure, Grounds, Permit, rests_on_overlay},
    ledger::Ledgers,
};
use crate::{Cell, Ticket, batch::BatchId};

/// What is only on its way comes within this many rounds, and needs no roll call.
const PATIENCE_ROUNDS: u32 = 4;

#[derive(Default)]
pub(super) struct Waiting {
    batches: BTreeMap<BatchId, Waiter>,
    /// The roll call that is under way, and the batches that were overdue when it was asked for.
    search: Option<(Ticket, BTreeSet<BatchId>)>,
}

struct Waiter {
    /// Without the edits' encodings, which stay on disk.
    enclosure: Enclosure,
    rounds: u32,
}

impl Waiting {
    /// Counts the batches that are due, and shows their edits.
    pub fn poll(&mut self, is_new_round: bool, state: &mut State, io: &mut Io) {
        take_rows_of_twins(state, io);
        let mut before = std::mem::take(&mut self.batches);
        for (id, counted_at) in state.ledgers.waiting() {
            let read = || {
                let mut enclosure = load(id, io)?;
                enclosure.edits.iter_mut().for_each(|edit| edit.bytes = Bytes::new());
                Some(Waiter { enclosure, rounds: 0 })
            };
            let Some(mut waiter) = before.remove(&id).or_else(read) else { continue };
            waiter.rounds += u32::from(is_new_round);
            if is_due(id, &waiter.enclosure, state, io) {
                release(id, Grounds::Reached, state, io);
            } else if counted_at.is_some_and(|mate| io.links.ties.sources().all(|it| it != mate)) {
                release(id, Grounds::CountedByMate, state, io);
            } else {
                self.batches.insert(id, waiter);
            }
        }
        if is_new_round {
            self.search(state, io);
            state.ledgers.find_tied_counts(|id| ties_a_count(id, &state.edits.vocabulary, io));
        }
    }

    fn search(&mut self, state: &mut State, io: &mut Io) {
        let (ticket, mut ids) =
            self.search.take().map_or_else(Default::default, |it| (Some(it.0), it.1));
        ids.retain(|id| self.batches.contains_key(id));
        let ticket = state.roll_call.renew(ticket.filter(|_| !ids.is_empty()));
        if ids.is_empty() {
            let overdue = self.batches.iter().filter(|(_, it)| it.rounds >= PATIENCE_ROUNDS);
            ids.extend(overdue.map(|(&id, _)| id));
        }
        if state.roll_call.has_reached(ticket) {
            for id in ids {
                io.note("batches_counted_without_lost_writes");
                self.batches.remove(&id);
                release(id, Grounds::Lost, state, io);
            }
        } else if !ids.is_empty() {
            state.roll_call.want(ticket);
            self.search = Some((ticket, ids));
        }
    }
}

fn load(id: BatchId, io: &mut Io) -> Option<Enclosure> {
    let enclosed = Ledgers::enclosed_in(id, io.disk)?;
    // Its adds count, whatever a peer has put beside them.
    Some(
        Enclosure::read(&enclosed)
            .inspect_err(|_| io.note("messages_malformed"))
            .unwrap_or_default(),
    )
}

fn is_due(id: BatchId, enclosure: &Enclosure, state: &mut State, io: &mut Io) -> bool {
    let State { edits, ledgers, tree, .. } = state;
    let (ties, own_ties) = (enclosure.ties(), io.links.ties.own());
    if !ties.is_empty() && own_ties.covers(&ties) {
        return true;
    }
    // A book that is not yet whole would hide the adds, and leave the edits to show alone.
    if !ledgers.shows_counts_of(id.ledger) && !edits.seen().covers(&enclosure.dots()) {
        return false;
    }
    let cells = enclosure.permits.iter().flat_map(|it| it.levels.keys());
    let slots = Vec::from_iter(cells.filter_map(|cell| tree.cells.find(cell)));
    if !slots.is_empty() {
        ledgers.show_to_reader(&slots, tree);
    }
    let has_level =
        |(cell, &level): (&Cell, &u64)| tree.cells.is_closed(cell) || level <= tree.total(cell);
    // A total that meets the token without its batches may hide the adds. The ties bring one that has them.
    enclosure.is_permitted((edits.seen(), own_ties), has_level)
        && (edits.seen().covers(&enclosure.dots()) || !ledgers.would_hide(id, &slots, tree, io))
}

fn release(id: BatchId, grounds: Grounds, state: &mut State, io: &mut Io) {
    let Some(mut enclosure) = load(id, io) else { return };
    take_admitted_rows(id, &mut enclosure, state, io);
    let State { edits, ledgers, tree, views, .. } = state;
    let ties = enclosure.ties();
    let is_tied = !ties.is_empty() && io.links.ties.own().covers(&ties);
    let is_on_overlay = enclosure.permits.iter().any(|it| rests_on_overlay(Some(&it.levels), tree));
    // The batch of an earlier release, or one that was made again from its edit, has no tie.
    let lacks_tie =
        ties.is_empty() && !edits.seen().covers(&enclosure.dots()) && !enclosure.has_only_rows();
    // A token that is not listed is named by its tie.
    let follows_counts = |it: &Permit| !it.levels.is_empty() || it.earlier.intersects(&it.ties);
    if !enclosure.permits.iter().any(follows_counts)
        && let Some(updates) = Ledgers::updates_of(id, io.disk)
    {
        io.links.ties.note_updates(&ties, &updates);
    }
    if edits.commit_enclosed(enclosure, grounds, tree, io).is_err() {
        io.note("messages_malformed");
    }
    if grounds != Grounds::CountedByMate {
        io.links.ties.take(&ties, io.disk);
    }
    if lacks_tie || is_on_overlay && !is_tied {
        io.tie(is_on_overlay);
    }
    ledgers.count_waiting(id, tree, io);
    views.refresh_for_reader();
}
