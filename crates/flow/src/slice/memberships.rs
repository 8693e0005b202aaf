//! The rows of one subquery, such as the targets of campaigns, indexed by the claims that select them.
//!
//! They are never joined with the rows that they admit, and never sent. There may be millions, so each
//! is twelve bytes: the number of its key, and its dots.

use std::sync::Arc;

use driftwood_lattice::{Actor, Dot};
use smallvec::SmallVec;

use super::{
    Selection,
    chains::{Chain, join},
    index::{Answer, ClaimIndex, Found, Reader},
    interner::Interner,
};
use crate::{Derivation, Key, Plan, graph::Sign};

pub(super) struct Memberships {
    pub query: Arc<Plan>,
    key_len: usize,
    pub index: ClaimIndex<PackedSupport>,
    patterns: Interner<Pattern>,
}

/// The dots of a pattern, each moved along its actor's sequence by `shift`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct PackedSupport {
    pattern: u32,
    shift: u32,
}

/// A support, less the low 32 bits of its first dot's number. The rows that one actor inserts into
/// one table all have the same.
type Pattern = SmallVec<[(Actor, u64); 1]>;

impl Memberships {
    pub fn new(query: Arc<Plan>, selection: Selection) -> Self {
        let key_len = selection.columns.len();
        let index = ClaimIndex::new(&selection.condition, selection.columns);
        Self { query, key_len, index, patterns: Interner::default() }
    }

    pub fn apply(&mut self, Derivation { row, support }: &Derivation, sign: Sign) {
        let shift = support.iter().next().map_or(0, |first| first.seq as u32);
        let pattern = support.iter().map(|dot| (dot.actor, dot.seq.wrapping_sub(shift.into())));
        let pattern = self.patterns.apply(pattern.collect(), sign);
        self.index.apply(row, PackedSupport { pattern, shift }, sign);
    }

    /// The rows of the subquery for `reader`, who has the answers of the subqueries inside it.
    pub fn answer(&self, reader: &Reader) -> Answer {
        let mut found = Vec::new();
        self.index.search(reader, |Found { item, profile, chain }| {
            let dot = |&(actor, seq): &(Actor, u64)| Dot {
                actor,
                seq: seq.wrapping_add(item.shift.into()),
            };
            let own = Chain::from_iter(self.patterns.get(item.pattern).iter().map(dot));
            found.push((Key::new(profile[..self.key_len].iter().cloned()), join(&own, &chain)));
        });
        let mut answer = Answer::with_capacity_and_hasher(found.len(), Default::default());
        for (key, chain) in found {
            answer.entry(key).or_default().insert(chain);
        }
        answer
    }
}
