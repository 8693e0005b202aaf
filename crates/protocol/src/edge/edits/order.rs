//! Edits that were committed with a read token, and must show nowhere without what that stands for.
//!
//! The committing edge has reached the token, and an edge [fetches](super::fetching) an edit only after
//! those that its peer had before. But totals spread apart from edits, and more slowly. So an edit that
//! follows counts goes to a peer only in an [answer](crate::edge::catch_up), which has the totals too.
//! The answer's bounds may hide adds, so they are taken with an edit only if its token stands for some.
//!
//! Invariant: an edge that shows such an edit shows all that the token stands for.
//! Cost: such an edit takes a comparison of totals at each hop. A record of one dot for each author.

use std::collections::BTreeMap;

use driftwood_lattice::{DotRun, DotSet, Lattice};

use super::Edits;
use crate::{Cell, OpenError, ReadToken, Storage, edge::tree::Tree, storage::Space, stored};

/// What a write must not overtake.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum Order {
    #[default]
    Free,
    /// These edits, which are all that the token stands for.
    AfterListed(Box<DotSet>),
    /// The edits that its edge has.
    AfterEdits,
    /// Those, and its totals.
    AfterCounts(Box<Listed>),
}

/// What a token with counts stands for. Each part is `None` unless the token lists all of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Listed {
    pub edits: Option<DotSet>,
    pub levels: Option<BTreeMap<Cell, u64>>,
}

impl Order {
    /// A batch carries a token's dots up to this many runs.
    const LISTED_RUNS_MAX: usize = 2048;

    pub fn after(token: &ReadToken) -> Self {
        let is_short = token.seen.runs().len() <= Self::LISTED_RUNS_MAX;
        let edits = (is_short && token.more.edits.is_none()).then(|| token.seen.clone());
        if !token.has_counts() {
            return edits.map_or(Self::AfterEdits, |it| Self::AfterListed(it.into()));
        }
        let lists_counts = token.totals.is_none() && token.more.batch.is_none();
        let mut levels = token.levels.clone();
        for (cell, sum) in token.more.adds.sums() {
            levels.entry(cell).and_modify(|it| *it = sum.max(*it)).or_insert(sum);
        }
        Self::AfterCounts(Listed { edits, levels: lists_counts.then_some(levels) }.into())
    }
}

/// The edits that follow something. Each author's earlier ones are taken to do so too, which keeps the set short.
pub(in crate::edge) struct Followers {
    key: Vec<u8>,
    dots: DotSet,
}

impl Followers {
    pub fn open(name: &[u8], disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let key = Space::Edge.key(&[name]);
        let dots = disk.get(&key).map(|record| stored::decode(&record)).transpose();
        let dots = dots.map_err(|_| OpenError::Damaged("order of edits"))?.unwrap_or_default();
        Ok(Self { key, dots })
    }

    pub fn note(&mut self, dots: &DotSet, disk: &mut dyn Storage) {
        if self.dots.merge(&dots.runs().map(|it| DotRun { first: 1, ..it }).collect()) {
            disk.put(&self.key, &stored::encode(&self.dots));
        }
    }

    pub fn among(&self, dots: &DotSet) -> DotSet {
        self.dots.intersection(dots)
    }
}

impl Edits {
    /// Has the edit with these `dots` follow `levels`, which this edge shows, or else all that it shows.
    pub fn note_after_counts(
        &mut self,
        dots: &DotSet,
        levels: Option<&BTreeMap<Cell, u64>>,
        tree: &Tree,
        disk: &mut dyn Storage,
    ) {
        self.after_counts.note(dots, disk);
        if rests_on_overlay(levels, tree) {
            self.after_bounds.note(dots, disk);
        }
    }
}

/// Whether only the overlay shows some of `levels`, or else some of all that this edge shows.
pub(in crate::edge) fn rests_on_overlay(levels: Option<&BTreeMap<Cell, u64>>, tree: &Tree) -> bool {
    let is_overlaid = |(cell, &level): (&Cell, &u64)| {
        let slot = tree.cells.find(cell);
        slot.is_some_and(|slot| tree.total_at(slot) < level.min(tree.shown_at(slot)))
    };
    levels.map_or_else(|| tree.is_overlay_ahead(), |it| it.iter().any(is_overlaid))
}
