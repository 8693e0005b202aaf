//! How a restore stands to the others of its cluster.
//!
//! A restore's number comes from a clock, so it orders nothing. A restore *undoes* those that its folder
//! and its backup knew. Two of which neither undoes the other are *rivals*, and only an operator knows
//! which is the cluster.

use std::collections::BTreeSet;

use driftwood_lattice::Lattice;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Storage, storage::Space, stored};

/// How many undone restores a greeting or a reply names. An older one is taken for a rival.
const NAMED_MAX: usize = 256;

/// The other restores, each by its [number](super::Charter::restoration).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Restores {
    /// Their machines must stop. It is empty if an earlier release made this restore.
    pub undone: BTreeSet<u64>,
    /// Some edge has met a machine with data of each.
    pub met: BTreeSet<u64>,
    /// An operator has given up the disks of every other restore, and those from before the first.
    pub is_finished: bool,
}

impl Restores {
    /// Whether nothing is known.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The restores that have been met, and are not undone.
    pub fn rivals(&self) -> impl Iterator<Item = u64> {
        self.met.difference(&self.undone).copied()
    }

    /// While there is a rival, this cluster may be the one to be given up. So it folds nothing, and calls nothing current.
    pub fn is_disputed(&self) -> bool {
        self.rivals().next().is_some()
    }

    /// Whether keepers log what they fold, so that old machines' books can still be merged with theirs.
    pub fn is_unfinished(&self) -> bool {
        !self.undone.is_empty() && !self.is_finished
    }

    /// Those of the charter on `disk`.
    pub(crate) fn stored(disk: &mut dyn Storage) -> Self {
        stored::read(&Space::Charter.key(&[super::RESTORES]), "charter", disk).unwrap_or_default()
    }

    /// Takes an operator's word that this restore is the cluster, and that no other disk is wanted.
    pub fn finish(&mut self) {
        self.is_finished = true;
        self.undone.extend(&self.met);
    }

    /// Takes an operator's word that the folders of a later `restoration` have been thrown away.
    pub fn discard(&mut self, restoration: u64) {
        self.is_finished = !self.is_unfinished();
        self.undone.insert(restoration);
    }

    /// What other edges and devices are told of `undone`.
    pub fn named(&self) -> Vec<u64> {
        self.undone.iter().rev().copied().filter(|&it| it > 0).take(NAMED_MAX).collect()
    }
}

/// Whether the restore `own`, which names `undone`, undoes `other`. Each undoes the cluster as it was founded, which is 0.
pub fn undoes<'a>(own: u64, undone: impl IntoIterator<Item = &'a u64>, other: u64) -> bool {
    other != own && own != 0 && (other == 0 || undone.into_iter().any(|&it| it == other))
}

/// Only JSON can leave a field out. A charter's binary form is only hashed: disks and links have its parts.
pub(super) fn from_json<'de, D: Deserializer<'de>>(from: D) -> Result<Restores, D::Error> {
    if from.is_human_readable() { Restores::deserialize(from) } else { Ok(Restores::default()) }
}

impl Lattice for Restores {
    fn merge(&mut self, other: &Self) -> bool {
        let before = (self.undone.len(), self.met.len(), self.is_finished);
        self.is_finished |= other.is_finished;
        self.undone.extend(&other.undone);
        self.met.extend(&other.met);
        before != (self.undone.len(), self.met.len(), self.is_finished)
    }
}
