//! Read tokens, with which a client's reads never go backward though it changes edges.

mod adds;

use std::collections::BTreeMap;

pub(crate) use adds::Adds;
pub(super) use adds::sum_of_adds;
use bytes::Bytes;
use driftwood_lattice::DotSet;
use serde::{Deserialize, Serialize};

use super::incarnation_history::Revision;
use crate::{Cell, EdgeId, VersionId, WireError, batch::Stamps, stored};

/// A lower bound on what a client has seen. It is only ever waited for and never merged, so a
/// forged one harms nobody but its bearer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadToken {
    /// The version of the application that was read.
    pub(crate) version: VersionId,
    /// The edits.
    pub(crate) seen: DotSet,
    /// The few numbers of tallies that were read or written by key.
    pub(crate) levels: BTreeMap<Cell, u64>,
    /// Stands for all the numbers of some edge, which are too many to list.
    pub(crate) totals: Option<TotalsAt>,
    /// Follows the rest, since the first release's tokens lack it.
    #[serde(skip)]
    pub(crate) more: Box<More>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct More {
    /// The revision at which `totals` was taken.
    pub totals_revision: Option<Revision>,
    /// Stands for edits whose dots are too scattered to list.
    pub edits: Option<EditsAt>,
    /// A write with too many numbers to list, which its edge did not show yet.
    pub batch: Option<Stamps>,
    /// Follows the rest, since release 0.1.0 does not know it.
    #[serde(skip)]
    pub alternatives: Alternatives,
    /// Follow those, since release `c662031f` does not know them.
    #[serde(skip)]
    pub adds: Adds,
}

/// Other ways to tell that a token is reached. An edge that ignores them only refuses more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Alternatives {
    /// Further edges, each with a run of it that had all of `edits` but for the `unconfirmed`.
    /// The issuer comes first, if only its overlay shows some of the token's levels.
    pub holders: Vec<(EdgeId, [u8; 8])>,
    pub unconfirmed: DotSet,
    /// The token's levels are those of the edge that stamped this batch, and may count writes that
    /// are lost. An edge that reflects the batch needs only these, in the same order.
    pub counted: Option<(Stamps, Vec<[u8; 8]>)>,
}

/// One set of edits, by its digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EditsAt {
    /// Each author's last dot, unless there are too many authors. Later edits then leave the digest alone.
    pub ends: Option<DotSet>,
    pub digest: u64,
    /// An edge that had them all, for one that has more in between.
    pub holder: Option<(EdgeId, Revision)>,
}

/// One edge's totals at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TotalsAt {
    pub edge: EdgeId,
    /// An edge of another disk incarnation may have lost what it showed.
    pub disk_incarnation: u64,
    pub digest: u64,
}

impl ReadToken {
    /// The most numbers that a token lists.
    pub(crate) const LEVELS_MAX: usize = 64;

    /// Whether it stands for some number of a tally.
    pub(crate) fn has_counts(&self) -> bool {
        self.totals.is_some() || self.more.batch.is_some() || self.levels.values().any(|&it| it > 0)
    }

    /// Has it stand for the adds of `other` too, on top of its own. An edge that has reached both may
    /// not have reached that. Says whether any sum has changed.
    pub fn add_up(&mut self, other: &Self) -> bool {
        let before = self.more.adds.sums();
        self.more.adds.join(&other.more.adds);
        self.more.adds.sums() != before
    }

    /// The token as bytes, whose length does not depend on its totals.
    pub fn encode(&self) -> Bytes {
        let padding = vec![0; stored::padding_for(self.levels.values().copied())];
        let more = (*self.more != More::default())
            .then(|| (stored::encode(&self.more), stored::encode(&self.more.alternatives)));
        let (more, alternatives) = more.unwrap_or_default();
        let adds = (!more.is_empty()).then(|| stored::encode(&self.more.adds));
        [stored::encode(self), more, alternatives, adds.unwrap_or_default(), padding.into()]
            .concat()
            .into()
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let (mut token, rest): (Self, _) = stored::decode_front(bytes)?;
        if rest.iter().any(|&byte| byte != 0) {
            let (more, rest) = stored::decode_front(rest)?;
            token.more = more;
            if rest.iter().any(|&byte| byte != 0) {
                let (alternatives, rest) = stored::decode_front(rest)?;
                token.more.alternatives = alternatives;
                if rest.iter().any(|&byte| byte != 0) {
                    token.more.adds = stored::decode_padded(rest)?;
                }
            }
        }
        let fits = token.levels.len() <= Self::LEVELS_MAX && token.more.adds.fits();
        if fits { Ok(token) } else { Err(WireError::Malformed) }
    }
}
