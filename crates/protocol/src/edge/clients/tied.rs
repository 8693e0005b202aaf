//! Giving a [tie](crate::edge::links::Ties) to a write that has adds, and edits too or a token.
//!
//! An edge that keeps the write's ledger shows all of it at once. Any other shows the edit only when it
//! shows the adds: once a keeper has answered, or else in its overlay.

use bytes::Bytes;
use driftwood_flow::Catalog;
use driftwood_lattice::{Dot, DotSet, Lattice};

use crate::{
    Updates,
    batch::Batch,
    edge::{
        Io, State,
        edits::{Order, Permit, enclose, entwine, rests_on_overlay},
        own_adds::Priors,
        tree::{Slot, Tree},
    },
};

pub(super) struct Tied {
    /// If the write follows a token. This edge has taken it.
    pub of_token: Option<Dot>,
    /// If this edge cannot show the write's adds yet, and so must not show its edit.
    pub of_unshown_write: Option<Dot>,
}

/// An edit that waits for the adds of its write.
pub(super) struct Unshown {
    pub edit: Catalog,
    pub bytes: Bytes,
    pub rests_on: DotSet,
    pub tie: Dot,
}

impl Tied {
    /// Puts into `batch` what its keepers must show with it. The `edit` is its encoding, which gets the
    /// adds, its dots, and those that it rests on. `None` for plain adds, which need nothing.
    pub fn enclose(
        batch: &mut Batch,
        edit: Option<(&mut Bytes, &DotSet, &DotSet)>,
        order: &Order,
        state: &State,
        io: &mut Io,
    ) -> Option<Self> {
        let is_ordered = *order != Order::Free;
        if edit.is_none() && !is_ordered {
            return None;
        }
        let mut make = || io.links.ties.make(io.links.run(), false);
        let first = make();
        let is_unshown = edit.is_some() && !state.ledgers.shows_counts_of(batch.id.ledger);
        let last = if is_unshown && is_ordered { make() } else { first };
        if !is_ordered && let Ok(updates) = batch.updates() {
            io.links.ties.note_updates(&DotSet::from_iter([first]), &updates);
        }
        let mut permit = permit_for(order, first);
        permit.ties = DotSet::from_iter([first, last]);

        if let Some((bytes, dots, rests_on)) = edit {
            // An edit that rests on its own dots shows only by its permit, or when a peer has shown it.
            let gated = if is_ordered { dots.clone().joined(rests_on) } else { rests_on.clone() };
            *bytes = entwine(batch, bytes, &gated);
            match order {
                Order::Free => {}
                Order::AfterListed(earlier) => {
                    batch.edits = enclose(bytes, &DotSet::join_all([&**earlier, rests_on]));
                    permit.earlier = DotSet::new();
                }
                Order::AfterEdits | Order::AfterCounts(_) => {
                    permit.dots = dots.clone();
                    permit.earlier.merge(rests_on);
                }
            }
        }
        permit.enclose_in(batch);

        if is_ordered || !is_unshown {
            io.links.ties.take(&DotSet::from_iter([first]), io.disk);
        }
        if let Order::AfterCounts(token) = order
            && rests_on_overlay(token.levels.as_ref(), &state.tree)
        {
            io.tie(true);
        }
        if is_ordered {
            Vec::from_iter(io.links.alive(io.now)).into_iter().for_each(|it| io.tell_ties(it));
        }
        Some(Self {
            of_token: is_ordered.then_some(first),
            of_unshown_write: is_unshown.then_some(last),
        })
    }
}

/// Lists the token if it can. Otherwise only an edge with the token's `tie` has reached it.
fn permit_for(order: &Order, tie: Dot) -> Permit {
    let listed = match order {
        Order::Free => Some(Default::default()),
        Order::AfterListed(edits) => Some(((**edits).clone(), Default::default())),
        Order::AfterEdits => None,
        Order::AfterCounts(token) => token.edits.clone().zip(token.levels.clone()),
    };
    let (earlier, levels) = listed.unwrap_or((DotSet::from_iter([tie]), Default::default()));
    Permit { earlier, levels, ..Permit::default() }
}

impl Unshown {
    /// Call it once reads see the adds.
    pub fn show(self, state: &mut State, io: &mut Io) {
        io.links.ties.take(&DotSet::from_iter([self.tie]), io.disk);
        state.edits.commit(self.edit, self.bytes, &self.rests_on, io);
    }
}

/// Takes the batch of an edit that a device has just relayed. Without a keeper, its adds show as those of a stamp
/// that has no priors.
pub(super) fn take_relayed(batch: &Batch, updates: &Updates, state: &mut State, io: &mut Io) {
    let State { ledgers, tree, own_adds, views, .. } = state;
    let add = own_adds.begin(batch.id, updates, Some(&Priors::default()), tree);
    ledgers.take(batch, updates, None, tree, io);
    ledgers.count_waiting(batch.id, tree, io);
    // It was safe where the device got it, so other devices are sent it with its edit. Its own device may have brought it first.
    for id in [batch.id, batch.clone().with_digest().id] {
        ledgers.note_copy(id, tree, io.disk);
    }
    ledgers.reflect(batch.id, updates, tree);
    let uncounted = add.filter(|_| !ledgers.shows_counts_of(batch.id.ledger));
    let slots = uncounted.map(|add| own_adds.show(add, false, ledgers, tree, io));
    io.tie(is_overlaid(&slots.unwrap_or_default(), tree));
    views.refresh_for_reader();
}

pub(super) fn is_overlaid(slots: &[Slot], tree: &Tree) -> bool {
    slots.iter().any(|&slot| tree.total_at(slot) < tree.shown_at(slot))
}
