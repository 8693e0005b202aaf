//! Slices: the part of a view that given claims may see.
//!
//! A view that reads claims is derived once, without the conditions that read them. Its derivations
//! are then indexed by what those conditions compare, so that a slice is found without a scan.
//! `journal/slicing-views.md` has the reasons.

mod branch;
mod chains;
mod index;
mod interner;
mod lists;
mod memberships;
mod postings;
mod reading;
mod selection;
mod slices;

pub(crate) use self::reading::SlicedView;
pub use self::reading::{SliceHold, SliceName, SliceWatch};
pub(crate) use self::selection::{Selection, check, check_as_written};
pub use self::slices::{Born, Member, SliceDelta, Slices};
use crate::{App, Claim, Claims, RelationId, app::digest};

impl App {
    /// Whether holders are sent `relation` as slices, which are verified and not merged. That is so if it
    /// reads claims, or a device table, whose row may change though no dot dies.
    pub fn is_sliced(&self, relation: RelationId) -> bool {
        self.get(relation).is_some_and(|it| !it.claims.is_empty() || it.reads_device_table)
    }

    /// Whether the rows of `relation` depend on the claims of who reads it.
    pub fn reads_claims(&self, relation: RelationId) -> bool {
        !self.claims_read(relation).is_empty()
    }

    /// The claims that decide the slices of `relation`.
    pub fn claims_read(&self, relation: RelationId) -> &[Claim] {
        self.get(relation).map_or(&[], |relation| &relation.claims)
    }

    /// A hash of what `claims` give for the claims that `relation` reads. It is the same everywhere,
    /// and claims with the same id have the same slice.
    pub fn slice_id(&self, relation: RelationId, claims: &Claims) -> u64 {
        digest(&self.slice_name(relation, claims))
    }

    /// What that is a hash of. Use this wherever a collision would show one reader another's rows.
    pub fn slice_name(&self, relation: RelationId, claims: &Claims) -> SliceName {
        SliceName(self.claims_read(relation).iter().map(|claim| claim.values(claims)).collect())
    }
}
