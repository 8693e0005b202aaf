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

/// Each actor's last dot among some records, in the order of the actors' numbers.
#[derive(Default)]
pub(super) struct Hull(SmallVec<[NumberedDot; 2]>);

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
        hull.0.iter().all(|&NumberedDot { actor, seq }| seq <= self.ends(actor).0)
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
    pub fn add(&mut self, dot: NumberedDot) {
        match self.0.binary_search_by_key(&{ dot.actor }, |last| last.actor) {
            Ok(place) => self.0[place].seq = { self.0[place].seq }.max(dot.seq),
            Err(place) => self.0.insert(place, dot),
        }
    }
}
