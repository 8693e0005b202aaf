//! The memberships that admit a row to a slice, by their dots.

use driftwood_lattice::Dot;
use smallvec::{SmallVec, smallvec};

use super::Member;

/// The sorted dots of one membership, or of several that admit a row only together.
pub(super) type Chain = SmallVec<[Dot; 1]>;

/// The chains that each admit one row: the least few, so that every replica has the same.
#[derive(Clone, Default)]
pub(super) struct Chains(SmallVec<[Chain; 1]>);

impl Chains {
    /// Those of a row that needs no membership.
    pub fn unconditional() -> Self {
        Self(smallvec![Chain::new()])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Chain> {
        self.0.iter()
    }

    pub fn insert(&mut self, chain: Chain) {
        if let Err(place) = self.0.binary_search(&chain) {
            self.0.insert(place, chain);
            self.0.truncate(Member::MEMBERSHIPS_MAX);
        }
    }

    /// Those of a row that needs one of these and one of `other`.
    pub fn and(&self, other: &Self) -> Self {
        let mut both = Self::default();
        self.each_with(other, |chain| both.insert(chain));
        both
    }

    /// Visits each of these, joined with each of `other`.
    #[inline]
    pub fn each_with(&self, other: &Self, mut visit: impl FnMut(Chain)) {
        self.iter().for_each(|one| other.iter().for_each(|other| visit(join(one, other))));
    }
}

#[inline]
pub(super) fn join(one: &[Dot], other: &[Dot]) -> Chain {
    match (one, other) {
        ([], only) | (only, []) => Chain::from_slice(only),
        _ => {
            let mut chain = Chain::from_iter(one.iter().chain(other).copied());
            chain.sort_unstable();
            chain.dedup();
            chain
        }
    }
}
