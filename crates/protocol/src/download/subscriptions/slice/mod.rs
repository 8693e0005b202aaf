//! A device's [slice](crate::download::slice) of one view: the one that it shows, and the one that
//! it is fetching. They differ from a change of claims until the next whole download.

mod draft;
mod held;
mod member;
mod removals;

use std::collections::BTreeMap;

use driftwood_flow::{App, Claims, Holder, Key, Memberships, RelationId, ViewShape};
use driftwood_lattice::{Dot, DotSet, Level};
use serde::{Deserialize, Serialize};

pub(super) use self::removals::Edits;
use self::{
    draft::Draft,
    held::{Arrivals, HeldSlice},
};
use crate::{
    Storage,
    download::{DownloadError, Piece, slice::SliceCursor},
    storage::Space,
    stored,
};

const IDS: &[u8] = &[16];

pub(super) type Levels = BTreeMap<(RelationId, Key), Level>;

/// It stays empty, and off the disk, while the view is not sliced.
pub(super) struct Slice {
    relation: RelationId,
    /// Those of the device's token.
    pub claims: Claims,
    pub ids: SliceIds,
    pub held: HeldSlice,
    /// Levels of earlier claims, which have just left the disk.
    pub erased: Levels,
    /// `None` until a piece is staged.
    draft: Option<Draft>,
}

/// Each is `None` where the view is not sliced.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SliceIds {
    /// Of the rows that show. It is also `None` before the first download.
    pub held: Option<u64>,
    /// Of the requests, and of the staged pieces.
    pub wanted: Option<u64>,
}

/// A whole download that has been verified, so that applying it cannot fail.
pub(super) struct Verified {
    draft: Draft,
    arrivals: Arrivals,
}

impl Slice {
    pub fn new(relation: RelationId) -> Self {
        let (claims, ids, erased, draft) = Default::default();
        Self { relation, claims, ids, held: HeldSlice::new(relation), erased, draft }
    }

    /// Reads what is held, as `app` defines it, and merges it into `holder`.
    pub fn load(
        disk: &mut dyn Storage,
        holder: &mut Holder,
        app: &App,
        relation: RelationId,
    ) -> Result<Self, DownloadError> {
        let mut slice = Self::new(relation);
        if let Some(record) = disk.get(&slice.ids_key()) {
            slice.ids = stored::decode(&record).or(Err(DownloadError::Malformed))?;
            slice.held.load(disk, holder, &ViewShape::of(app, relation).expect("it is held"))?;
        }
        Ok(slice)
    }

    pub fn set_ids(&mut self, disk: &mut dyn Storage, ids: SliceIds) {
        match std::mem::replace(&mut self.ids, ids) {
            old if old == ids => {}
            _ if ids == SliceIds::default() => disk.delete(&self.ids_key()),
            _ => disk.put(&self.ids_key(), &stored::encode(&ids)),
        }
    }

    /// What the next request says, if it is for a slice. A download that `replaces` what is held
    /// starts from no member.
    pub fn cursor(&self, replaces: bool) -> Option<SliceCursor> {
        let id = self.ids.wanted?;
        Some(match &self.draft {
            Some(draft) => SliceCursor::new(id, draft.hashes.iter().copied()),
            None if replaces => SliceCursor::new(id, std::iter::empty()),
            None => SliceCursor::new(id, self.held.members.keys().copied()),
        })
    }

    /// Adds a piece of the download. After an error, nothing has been added.
    pub fn stage(
        &mut self,
        piece: &Piece<'_>,
        shape: &ViewShape,
        replaces: bool,
    ) -> Result<(), DownloadError> {
        let draft = self.draft.take().unwrap_or_else(|| self.first_draft(replaces));
        self.draft.insert(draft).add(piece, shape)
    }

    fn first_draft(&self, replaces: bool) -> Draft {
        Draft::new(Vec::from_iter(self.held.members.keys().copied().filter(|_| !replaces)))
    }

    /// The dots of the members that it will hold once the download that ends with `last` is applied.
    pub fn dots_after(
        &self,
        last: &Piece<'_>,
        shape: &ViewShape,
        replaces: bool,
    ) -> Result<DotSet, DownloadError> {
        let mut draft = self.draft.clone().unwrap_or_else(|| self.first_draft(replaces));
        draft.add(last, shape)?;
        Ok(draft.dots(&self.held))
    }

    /// The dots of held members that no member of `download` has.
    pub fn dots_not_in(&self, download: &Verified) -> DotSet {
        let held = DotSet::from_iter(self.held.members.values().flat_map(|member| member.dots()));
        held.difference(&download.draft.dots(&self.held))
    }

    /// What admits each held row.
    pub fn memberships(&self) -> Memberships<'_> {
        let mut all = Memberships::new();
        for member in self.held.members.values() {
            all.entry(member.row()).or_default().push(&member.membership);
        }
        all
    }

    pub fn unstage(&mut self) {
        self.draft = None;
    }

    /// The names of the values that the staged rows still wait for.
    pub fn lacking(&self) -> Vec<Dot> {
        self.draft.as_ref().map(|draft| draft.lacking(&self.held)).unwrap_or_default()
    }

    /// The bounds that the staged pieces bring.
    pub fn staged_levels(&self) -> Levels {
        self.draft.as_ref().map(|draft| draft.levels.clone()).unwrap_or_default()
    }

    /// Takes the staged pieces. `None` unless they come to exactly the slice that the edge has.
    pub fn verify(&mut self, shape: &ViewShape, replaces: bool) -> Option<Verified> {
        let mut draft = self.draft.take().filter(Draft::is_verified)?;
        let empty = HeldSlice::new(self.relation);
        if replaces {
            self.held.lend_values(&mut draft);
        }
        let arrivals = if replaces { &empty } else { &self.held }.arrivals(&draft, shape)?;
        Some(Verified { draft, arrivals })
    }

    /// Shows the download. If it replaces what is held, [erase](Self::erase_held) that first.
    pub fn apply(&mut self, disk: &mut dyn Storage, holder: &mut Holder, verified: Verified) {
        self.held.apply(disk, holder, verified.draft, verified.arrivals);
        self.set_ids(disk, SliceIds { held: self.ids.wanted, ..self.ids });
    }

    /// Removes the rows that show from `disk`. The holder must start afresh too.
    pub fn erase_held(&mut self, disk: &mut dyn Storage) {
        if self.ids.held.is_some() {
            self.held.erase(disk);
            self.set_ids(disk, SliceIds { held: None, ..self.ids });
        }
    }

    pub fn is_stored(disk: &mut dyn Storage, relation: RelationId) -> bool {
        disk.get(&Self::new(relation).ids_key()).is_some()
    }

    pub fn erase(disk: &mut dyn Storage, relation: RelationId) {
        let mut slice = Self::new(relation);
        slice.held.erase(disk);
        disk.delete(&slice.ids_key());
    }

    fn ids_key(&self) -> Vec<u8> {
        Space::Views.key(&[IDS, &self.relation.0.to_be_bytes()])
    }
}
