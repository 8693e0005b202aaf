//! How much of its earlier disk incarnations an edge's disk is known to hold.
//!
//! A [read token](super::clients::reach) may stand for all that one edge showed. After a power cut that
//! edge begins a new disk incarnation, since it cannot tell that its disk is the latest. But the
//! token can: each commit that changes what reads see has a *revision*, which is stored in that
//! commit. A disk with the token's disk incarnation and at least its revision has all that the
//! token stands for.
//!
//! Cost: a small record in each such commit, and 17 bytes for each earlier disk incarnation.

use serde::{Deserialize, Serialize};

use crate::{OpenError, Storage, storage::Space, stored};

/// How many forebears an edge tells a peer that has not asked for all.
const RECENT_MAX: usize = 16;

/// The last revision of each disk incarnation that has run on a disk, the latest last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Forebears(pub Vec<Revision>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub disk_incarnation: u64,
    #[serde(with = "postcard::fixint::le")]
    pub number: u64,
}

/// Differs whenever what reads see does, within one run.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Extent {
    pub edits: u64,
    pub totals: u128,
}

pub(super) struct IncarnationHistory {
    forebears: Forebears,
    own: Revision,
    saved: Extent,
}

impl Forebears {
    pub fn cover(&self, wanted: Revision) -> bool {
        self.0
            .iter()
            .any(|it| it.disk_incarnation == wanted.disk_incarnation && it.number >= wanted.number)
    }

    /// The latest few, if there are more than those.
    pub fn abridged(&self) -> Option<Self> {
        let first = self.0.len().saturating_sub(RECENT_MAX);
        (first > 0).then(|| Self(self.0[first..].to_vec()))
    }
}

impl IncarnationHistory {
    pub fn open(disk_incarnation: u64, disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let fresh = Revision { disk_incarnation, number: 0 };
        let stored: Option<Revision> = load(OWN, disk)?;
        // No edge makes so many commits, and such a number would cover every token.
        if stored.is_some_and(|it| it.number > u64::MAX / 2) {
            return Err(OpenError::Damaged("revision"));
        }
        let mut forebears: Forebears = load(FOREBEARS, disk)?.unwrap_or_default();
        let own = stored.filter(|it| it.disk_incarnation == disk_incarnation).unwrap_or(fresh);
        if stored != Some(own) {
            forebears.0.extend(stored);
            disk.put(&Space::Edge.key(&[FOREBEARS]), &stored::encode(&forebears));
            disk.put(&Space::Edge.key(&[OWN]), &stored::encode(&own));
        }
        Ok(Self { forebears, own, saved: Extent::default() })
    }

    pub fn forebears(&self) -> &Forebears {
        &self.forebears
    }

    /// The revision of the commit that holds `extent`: the last, or else the one that is open.
    pub fn revision(&self, extent: Extent) -> Revision {
        Revision { number: self.own.number + u64::from(extent != self.saved), ..self.own }
    }

    /// Must end each transaction.
    pub fn save(&mut self, extent: Extent, disk: &mut dyn Storage) {
        if extent != self.saved {
            (self.own, self.saved) = (self.revision(extent), extent);
            disk.put(&Space::Edge.key(&[OWN]), &stored::encode(&self.own));
        }
    }

    /// Takes `extent` for what the disk held when it was opened.
    pub fn begin_at(&mut self, extent: Extent) {
        self.saved = extent;
    }
}

const OWN: &[u8] = b"revision";
const FOREBEARS: &[u8] = b"forebears";

fn load<T: for<'a> Deserialize<'a>>(
    name: &[u8],
    disk: &mut dyn Storage,
) -> Result<Option<T>, OpenError> {
    let record = disk.get(&Space::Edge.key(&[name]));
    record.map(|it| stored::decode(&it)).transpose().map_err(|_| OpenError::Damaged("revision"))
}
