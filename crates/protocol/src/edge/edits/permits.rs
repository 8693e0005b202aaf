//! What a batch encloses besides its adds: its write's edit, and the conditions for showing either.
//!
//! A keeper stores such a batch at once, but counts it only in the step in which it shows the edit, and only
//! once it shows all that the write's token stands for. It knows that by the write's
//! [ties](crate::edge::links::Ties), or without the committing edge if the *permit* lists the token.
//!
//! Cost: the batch carries the token's dots and counts.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_flow::Catalog;
use driftwood_lattice::{DotSet, Lattice};
use serde::{Deserialize, Serialize};

use super::{
    encoding::{Adds, decode_unchecked, split_adds, with_adds},
    mixed::enclose,
};
use crate::{
    Cell, LedgerId, WireError,
    batch::{Batch, BatchId},
    stored,
};

#[derive(Default, Serialize, Deserialize)]
pub(in crate::edge) struct Permit {
    /// Those of the write's edit, if that rests on its own dots so that nothing else lets it show.
    pub dots: DotSet,
    /// The token's edits. If the token does not list all that it stands for, a dot that no edit has.
    pub earlier: DotSet,
    pub levels: BTreeMap<Cell, u64>,
    /// The first stands for the token, and the last for the write too. Release `c662031f` names none.
    #[serde(skip)]
    pub ties: DotSet,
}

/// In place of a hash, it marks a permit that is none: it has the [priors](crate::edge::paired) of the edit before it.
const HAS_PRIORS: u32 = 1;

impl Permit {
    /// It takes the form of a write with no edit and no stamps, which earlier releases pass on.
    pub fn enclose_in(&self, batch: &mut Batch) {
        self.enclose_as(0, batch);
    }

    /// Release `c662031f` ignores a permit with no dots.
    pub fn enclose_priors(levels: BTreeMap<Cell, u64>, batch: &mut Batch) {
        Self { levels, ..Self::default() }.enclose_as(HAS_PRIORS, batch);
    }

    fn enclose_as(&self, chain: u32, batch: &mut Batch) {
        let stamps = BatchId::first_of(LedgerId(0)).stamps();
        let adds = Adds { stamps, chain, body: stored::encode(self), rests_on: self.ties.clone() };
        let empty = with_adds(&adds, &stored::encode(&Catalog::default()));
        batch.edits = [batch.edits.clone(), enclose(&empty, &DotSet::new())].concat().into();
    }
}

pub(in crate::edge) struct EnclosedEdit {
    pub bytes: Bytes,
    pub dots: DotSet,
    pub rests_on: DotSet,
    pub priors: BTreeMap<Cell, u64>,
}

/// A batch's [`edits`](Batch::edits), decoded. One that was merged has those of several writes.
#[derive(Default)]
pub(in crate::edge) struct Enclosure {
    pub edits: Vec<EnclosedEdit>,
    pub permits: Vec<Permit>,
}

/// One of the things that a batch encloses: an edit with what it rests on, or a permit in the form of one.
enum Part {
    Edit(Bytes, DotSet),
    Permit(Adds),
}

fn split_part(enclosed: &[u8]) -> Result<(Part, &[u8]), WireError> {
    let ((bytes, rests_on), rest): ((Bytes, _), _) = stored::decode_front(enclosed)?;
    let permit = split_adds(&bytes)?.0.filter(|it| BatchId::from(it.stamps).run().is_empty());
    Ok((permit.map_or(Part::Edit(bytes, rests_on), Part::Permit), rest))
}

impl Enclosure {
    /// Whether `batch` encloses anything but permits.
    pub fn has_edits(batch: &Batch) -> bool {
        let mut enclosed = &batch.edits[..];
        while let Ok((Part::Permit(_), rest)) = split_part(enclosed) {
            enclosed = rest;
        }
        !enclosed.is_empty()
    }

    pub fn read(mut enclosed: &[u8]) -> Result<Self, WireError> {
        let mut enclosure = Self::default();
        while !enclosed.is_empty() {
            let (part, rest) = split_part(enclosed)?;
            match part {
                Part::Permit(Adds { chain: HAS_PRIORS, body, .. }) => {
                    let edit = enclosure.edits.last_mut().ok_or(WireError::Malformed)?;
                    edit.priors = stored::decode::<Permit>(&body)?.levels;
                }
                Part::Permit(Adds { body, rests_on: ties, .. }) => {
                    enclosure.permits.push(Permit { ties, ..stored::decode(&body)? })
                }
                Part::Edit(bytes, rests_on) => {
                    let dots = decode_unchecked(&bytes)?.seen().clone();
                    enclosure.edits.push(EnclosedEdit {
                        bytes,
                        dots,
                        rests_on,
                        priors: BTreeMap::new(),
                    });
                }
            }
            enclosed = rest;
        }
        Ok(enclosure)
    }

    pub fn dots(&self) -> DotSet {
        DotSet::join_all(self.edits.iter().map(|it| &it.dots))
    }

    pub fn ties(&self) -> DotSet {
        DotSet::join_all(self.permits.iter().map(|it| &it.ties))
    }

    /// Whether an edge with these edits and ties, and totals that `has_level` tells, shows all that the writes follow.
    pub fn is_permitted(
        &self,
        (seen, ties): (&DotSet, &DotSet),
        has_level: impl Fn((&Cell, &u64)) -> bool,
    ) -> bool {
        let is_met = |it: &Permit| {
            it.ties.iter().next().is_some_and(|first| ties.contains(first))
                || !it.dots.is_empty() && seen.covers(&it.dots)
                || seen.covers(&it.earlier) && it.levels.iter().all(&has_level)
        };
        if !self.permits.iter().all(is_met) {
            return false;
        }
        let mut shown = DotSet::join_all(self.permits.iter().map(|it| &it.dots).chain([seen]));
        self.edits.iter().all(|edit| {
            let is_due = seen.covers(&edit.dots) || shown.covers(&edit.rests_on);
            shown.merge(&edit.dots);
            is_due
        })
    }
}
