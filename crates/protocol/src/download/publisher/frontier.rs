//! Testing dots against a device's frontier: one at a time, or those of a whole span at once.

use std::cell::OnceCell;

use driftwood_lattice::{Actor, Dot, DotSet};
use smallvec::SmallVec;

/// A dot whose actor is given by its number in the feed's codebook.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(C, packed(4))]
pub(super) struct NumberedDot {
    pub actor: u32,
    pub seq: u64,
}

/// A device's frontier, arranged so that a dot takes one comparison unless its actor has gaps.
pub(super) struct Frontier<'a> {
    pub dots: &'a DotSet,
    /// The edge's own.
    seen: &'a DotSet,
    actors: &'a [Actor],
    ends: Vec<OnceCell<(u64, u64)>>,
}

/// Limits on the dots of some records, in the order of their actors' numbers.
#[derive(Default)]
pub(super) struct Hull(SmallVec<[Limits; 2]>);

#[derive(Clone, Copy)]
struct Limits {
    actor: u32,
    /// No record's newest dot is below this.
    least_newest: u64,
    /// No dot is above this.
    most: u64,
}

impl<'a> Frontier<'a> {
    pub fn new(dots: &'a DotSet, seen: &'a DotSet, actors: &'a [Actor]) -> Self {
        Self { dots, seen, actors, ends: vec![OnceCell::new(); actors.len()] }
    }

    #[inline]
    pub fn contains(&self, NumberedDot { actor, seq }: NumberedDot) -> bool {
        let (unbroken, last) = self.ends(actor);
        seq <= unbroken
            || seq <= last && self.dots.contains(Dot { actor: self.actors[actor as usize], seq })
    }

    /// Whether it certainly has every dot of these records.
    pub fn has_all(&self, hull: &Hull) -> bool {
        hull.0.iter().all(|limits| limits.most <= self.ends(limits.actor).0)
    }

    /// Whether it certainly lacks a dot of each of these records.
    pub fn lacks_each(&self, hull: &Hull) -> bool {
        hull.0.iter().all(|limits| limits.least_newest > self.ends(limits.actor).1)
    }

    /// The end of an actor's unbroken run from 1, and its last dot.
    #[inline]
    fn ends(&self, number: u32) -> (u64, u64) {
        *self.ends[number as usize].get_or_init(|| {
            let actor = self.actors[number as usize];
            match self.dots.last_seq(actor) {
                // No edit mints the dots of defaults. Each is as old as its row, which has its own.
                0 if self.seen.last_seq(actor) == 0 => (u64::MAX, 0),
                last => (self.dots.unbroken_seq(actor), last),
            }
        })
    }
}

impl Hull {
    pub fn add(&mut self, newest: NumberedDot, dots: &[NumberedDot]) {
        self.widen(Limits { actor: newest.actor, least_newest: newest.seq, most: newest.seq });
        for dot in dots {
            self.widen(Limits { actor: dot.actor, least_newest: u64::MAX, most: dot.seq });
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|&limits| self.widen(limits));
    }

    fn widen(&mut self, new: Limits) {
        match self.0.binary_search_by_key(&new.actor, |limits| limits.actor) {
            Ok(place) => {
                let limits = &mut self.0[place];
                limits.least_newest = limits.least_newest.min(new.least_newest);
                limits.most = limits.most.max(new.most);
            }
            Err(place) => self.0.insert(place, new),
        }
    }
}
