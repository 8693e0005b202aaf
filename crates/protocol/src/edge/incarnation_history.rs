//! How much of its earlier runs an edge's disk is known to hold.
//!
//! A [read token](super::clients::reach) may stand for all that one edge showed. After a start that
//! edge cannot tell that its disk is the latest: even its witness may have been restored. But the
//! token can. Each commit that changes what reads see has a *revision*, which names its run and is stored
//! in that commit. A disk with the token's run and at least its revision has all that the token stands for.
//!
//! Cost: a small record in each such commit, and 17 bytes for each earlier run that made one.

use serde::{Deserialize, Serialize};

use crate::{OpenError, Storage, storage::Space, stored};

/// How many forebears an edge tells a peer that has not asked for all.
const RECENT_MAX: usize = 16;

/// The last revision of each run that has changed a disk, the latest last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Forebears(pub Vec<Revision>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Revision {
    /// The run. In release `c662031f`, all the runs of one disk incarnation share this.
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
    run: u64,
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
    pub fn open(run: u64, disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let stored: Option<Revision> = load(OWN, disk)?;
        // No edge makes so many commits, and such a number would cover every token.
        if stored.is_some_and(|it| it.number > u64::MAX / 2) {
            return Err(OpenError::Damaged("revision"));
        }
        let own = stored.unwrap_or(Revision { disk_incarnation: run, number: 0 });
        if stored.is_none() {
            disk.put(&Space::Edge.key(&[OWN]), &stored::encode(&own));
        }
        let mut forebears: Forebears = load(FOREBEARS, disk)?.unwrap_or_default();
        forebears.0.push(own);
        Ok(Self { forebears, run, saved: Extent::default() })
    }

    /// They end with the revision of the last commit.
    pub fn forebears(&self) -> &Forebears {
        &self.forebears
    }

    /// The revision of the commit that holds `extent`: the last, or else the one that is open.
    pub fn revision(&self, extent: Extent) -> Revision {
        match *self.forebears.0.last().expect("it has its own") {
            last if extent == self.saved => last,
            last if last.disk_incarnation == self.run => {
                Revision { number: last.number + 1, ..last }
            }
            _ => Revision { disk_incarnation: self.run, number: 1 },
        }
    }

    /// Must end each transaction.
    pub fn save(&mut self, extent: Extent, disk: &mut dyn Storage) {
        if extent != self.saved {
            let own = self.revision(extent);
            if self.forebears.0.pop_if(|last| last.disk_incarnation == self.run).is_none() {
                disk.put(&Space::Edge.key(&[FOREBEARS]), &stored::encode(&self.forebears));
            }
            self.forebears.0.push(own);
            self.saved = extent;
            disk.put(&Space::Edge.key(&[OWN]), &stored::encode(&own));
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
