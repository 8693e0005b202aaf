//! How a device learns whether the cluster still has all that it was shown.
//!
//! A device cannot hand back an edit or a count, so one whose every copy is lost would stay on it for
//! good. Disks are lost only between [epochs](Epoch). So a device that meets a new epoch sends its
//! [`Claims`] once, and nearly always hears that the edge has them all.
//!
//! An edge that lacks one may only be behind a partition. It says [`Verdict::Lost`] only once it has
//! gathered what *every* edge holds, in a roll call that began after the device had the claim.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftwood_flow::{App, RelationId};
use driftwood_lattice::DotSet;
use serde::{Deserialize, Serialize};

use crate::VersionId;

/// A digest of which disks a cluster has. It is another after any of them is wiped, restored or retired,
/// and soon after a total that outlived such a disk may have hidden a later update.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch(#[serde(with = "postcard::fixint::le")] pub(crate) u64);

/// Asks an edge whether it has what a device has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    /// What the device has.
    pub claims: Claims,
    /// From an earlier verdict on the same claims.
    pub ticket: Option<Ticket>,
}

/// Some of what a device has been shown.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Claims {
    /// The version of the application that it follows.
    pub version: VersionId,
    /// The edits that its views reflect.
    pub edits: DotSet,
    /// Encoded [`Updates`](crate::Updates), each of whose amounts is the least total of its cell.
    pub totals: Bytes,
}

/// Names a roll call that had not begun when the ticket was given. It is good at any edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub(crate) epoch: Epoch,
    pub(crate) call: u64,
}

/// The answer to a [`Check`]. It names no claim and no total, since the device may not read them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// This edge has them all on its disk.
    Held,
    /// No edge has one of them any more.
    Lost,
    /// This edge cannot tell yet. Ask again with the ticket.
    Pending(Ticket),
    /// As `Held`, but the edge has passed over totals that are outside the device's slices.
    HeldWithinSlices,
}

/// The variables that `role` reads only through sliced views. A check covers only those slices' keys.
pub(crate) fn sliced_tallies(app: &App, role: &str) -> BTreeSet<RelationId> {
    let under = |are_sliced: bool| {
        let relations = app.relations().map(|(id, _)| id);
        let read =
            relations.filter(|&id| app.may_read(role, id) && app.is_sliced(id) == are_sliced);
        BTreeSet::from_iter(read.flat_map(|id| app.variables_of(id)))
    };
    &under(true) - &under(false)
}
