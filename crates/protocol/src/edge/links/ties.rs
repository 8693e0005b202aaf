//! Ties: the names of writes that an edge must not show in part, or without what they follow.
//!
//! A total does not say which writes it counts. So an edge that shows such a write takes its *tie*, and
//! every message names the ties that its receiver has not confirmed. A receiver that lacks one
//! [puts off](crate::edge::put_off) the totals and edits of that message, and asks for an answer. That
//! has the sender's edits, totals and ties, and is merged in one step. A write that follows no counts needs only the
//! totals of its own cells. So edges remember those for a while, and an answer has no others if it can do without.
//!
//! Invariant: an edge whose totals or tables have any part of a tied write has its tie. An edge with the
//! tie shows all of the write, and all that its token stands for.
//! Cost: none for a message while its receiver has every tie. A run of dots for each process that has made one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use driftwood_lattice::{Actor, Dot, DotRun, DotSet, Lattice};

use crate::{EdgeId, OpenError, Storage, Updates, edge::tree::Entries, storage::Space, stored};

/// Set in the actor of a tie whose write, or whose token, only an [overlay](crate::edge::tree::Scope) shows.
const NEEDS_BOUNDS: u64 = 1;
/// The cells of so many ties are remembered, and at most so many for each. Others take a comparison of all totals.
const REMEMBERED_MAX: usize = 4096;
const CELLS_MAX: usize = 64;

#[derive(Default)]
pub(in crate::edge) struct Ties {
    own: DotSet,
    /// The ties that this run has made, without and with bounds.
    made: [u64; 2],
    /// For each peer whose present run knows ties, those that it has not confirmed.
    unconfirmed: BTreeMap<EdgeId, DotSet>,
    /// For each peer whose last message has named any, those.
    named: BTreeMap<EdgeId, DotSet>,
    /// The peers that may be waiting to hear that this edge has their ties.
    owed_word: BTreeSet<EdgeId>,
    cells: BTreeMap<Dot, Entries>,
    /// The keys of `cells`, oldest first.
    remembered: VecDeque<Dot>,
}

/// A tie that stands for edits, and for the totals of these cells alone.
#[derive(Debug)]
pub(in crate::edge) struct TiedCells {
    pub tie: Dot,
    pub cells: Entries,
}

/// What one message says of ties.
#[derive(Debug, Default)]
pub(in crate::edge) struct TieNews {
    /// The sender's, but for those that the receiver has confirmed.
    pub named: DotSet,
    /// Those that the receiver has named, and the sender has.
    pub confirmed: DotSet,
}

fn key() -> Vec<u8> {
    Space::Edge.key(&[b"ties"])
}

impl Ties {
    pub fn open(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let own = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        let own = own.map_err(|_| OpenError::Damaged("ties"))?.unwrap_or_default();
        Ok(Self { own, ..Self::default() })
    }

    pub fn own(&self) -> &DotSet {
        &self.own
    }

    /// A tie that no edge has yet, this one included.
    pub fn make(&mut self, run: u64, needs_bounds: bool) -> Dot {
        let made = &mut self.made[usize::from(needs_bounds)];
        *made += 1;
        Dot { actor: Actor(run & !NEEDS_BOUNDS | u64::from(needs_bounds)), seq: *made }
    }

    /// Whether any of `ties` that this edge lacks stands for something that only bounds show.
    pub fn need_bounds(&self, ties: &DotSet) -> bool {
        ties.difference(&self.own).runs().any(|it| it.actor.0 & NEEDS_BOUNDS != 0)
    }

    /// This edge now shows all that `ties` stand for.
    pub fn take(&mut self, ties: &DotSet, disk: &mut dyn Storage) {
        let new = ties.difference(&self.own);
        if self.own.merge(&new) {
            disk.put(&key(), &stored::encode(&self.own));
            self.unconfirmed.values_mut().for_each(|it| _ = it.merge(&new));
            for (&peer, named) in self.named.iter().filter(|(_, it)| it.intersects(&new)) {
                self.unconfirmed.entry(peer).and_modify(|it| *it = it.difference(named));
                self.owed_word.insert(peer);
            }
        }
    }

    /// The writes with these `ties` follow no counts, so those stand for no totals but of their `updates`.
    pub fn note_updates(&mut self, ties: &DotSet, updates: &Updates) {
        let Some(ones) = [1; CELLS_MAX].get(..updates.cells().len()) else { return };
        let cells = Entries::listed(updates.cells(), ones);
        for tie in ties.iter().take(REMEMBERED_MAX) {
            self.remember(TiedCells { tie, cells: cells.clone() });
        }
    }

    pub fn remember(&mut self, TiedCells { tie, cells }: TiedCells) {
        if self.cells.insert(tie, cells).is_none() {
            self.remembered.push_back(tie);
        }
        if self.remembered.len() > REMEMBERED_MAX {
            self.remembered.pop_front().into_iter().for_each(|it| _ = self.cells.remove(&it));
        }
    }

    /// The cells of `ties` as far as they are remembered, and whether that is for all of them.
    pub fn cells_of(&self, ties: &DotSet) -> (Vec<TiedCells>, bool) {
        let mut known = Vec::new();
        for DotRun { actor, first, last } in ties.runs() {
            let of_run = self.cells.range(Dot { actor, seq: first }..=Dot { actor, seq: last });
            known.extend(of_run.map(|(&tie, cells)| TiedCells { tie, cells: cells.clone() }));
        }
        let has_all = known.len() as u64 == ties.len();
        (known, has_all)
    }

    /// Forgets what an earlier run of `peer` has said.
    pub fn on_new_session(&mut self, peer: EdgeId) {
        self.unconfirmed.remove(&peer);
        self.named.remove(&peer);
    }

    pub fn hear(&mut self, from: EdgeId, TieNews { named, confirmed }: &TieNews) {
        let unconfirmed = self.unconfirmed.entry(from).or_insert_with(|| self.own.clone());
        if !unconfirmed.is_empty() {
            *unconfirmed = unconfirmed.difference(named).difference(confirmed);
        }
        match named.is_empty() {
            true => self.named.remove(&from),
            false => self.named.insert(from, named.clone()),
        };
    }

    /// For a message to `peer`.
    pub fn tell(&mut self, peer: EdgeId) -> TieNews {
        self.owed_word.remove(&peer);
        let confirmed = self.named.get(&peer).map(|it| it.intersection(&self.own));
        TieNews { named: self.unconfirmed_by(peer), confirmed: confirmed.unwrap_or_default() }
    }

    pub fn unconfirmed_by(&self, peer: EdgeId) -> DotSet {
        self.unconfirmed.get(&peer).cloned().unwrap_or_default()
    }

    /// Whether the peer has a tie of this edge's, or is from before ties, and so never will.
    pub fn is_confirmed_by(&self, peer: EdgeId, tie: Dot) -> bool {
        self.unconfirmed.get(&peer).is_none_or(|it| !it.contains(tie))
    }

    /// The peers that have named a tie which this edge lacks.
    pub fn sources(&self) -> impl Iterator<Item = EdgeId> {
        self.named.iter().filter(|(_, it)| !self.own.covers(it)).map(|(&edge, _)| edge)
    }

    pub fn take_owed_word(&mut self) -> BTreeSet<EdgeId> {
        std::mem::take(&mut self.owed_word)
    }
}
