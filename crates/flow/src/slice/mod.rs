//! Slices: the part of a view that given claims may see.
//!
//! A view that reads claims is derived once, without the conditions that read them. Its derivations
//! are then indexed by what those conditions compare, so that a slice is found without a scan.
//! `journal/slicing-views.md` has the reasons.

mod branch;
mod index;
mod interner;
mod memberships;
mod postings;
mod selection;
mod slices;

pub(crate) use self::selection::{Selection, check};
pub use self::slices::{Born, Member, SliceDelta, Slices};
use crate::{App, Claim, Claims, RelationId, app::digest};

impl App {
    /// Whether the rows of `relation` depend on the claims of who reads it.
    pub fn is_sliced(&self, relation: RelationId) -> bool {
        !self.claims_read(relation).is_empty()
    }

    /// The claims that decide the slices of `relation`.
    pub fn claims_read(&self, relation: RelationId) -> &[Claim] {
        self.get(relation).map_or(&[], |relation| &relation.claims)
    }

    /// A hash of what `claims` give for the claims that `relation` reads. It is the same everywhere,
    /// and claims with the same id have the same slice.
    pub fn slice_id(&self, relation: RelationId, claims: &Claims) -> u64 {
        digest(&self.claim_values(relation, claims))
    }

    pub(crate) fn claim_values(
        &self,
        relation: RelationId,
        claims: &Claims,
    ) -> Vec<Vec<crate::Value>> {
        self.claims_read(relation).iter().map(|claim| claim.values(claims)).collect()
    }
}
