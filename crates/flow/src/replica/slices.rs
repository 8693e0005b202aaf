//! Reading a replica as someone with given claims would.

use super::{Derived, Replica};
use crate::{
    Changes, Claims, LargeJoin, RelationId, Rows, SliceHold, SliceWatch, graph::Purpose,
    slice::SlicedView,
};

impl Replica {
    /// Stops publishing `relation`, whether whole or in slices.
    pub fn unpublish(&mut self, relation: RelationId) {
        self.derived.publications.remove(&relation);
    }

    /// If `relation` is [sliced](crate::App::is_sliced), makes the slice of `claims` ready to be
    /// [read](Self::read_for) until the next step. Call it only after a step.
    ///
    /// The first call indexes the whole view. Most edges only publish a sliced view, and a second
    /// index would nearly double its memory (`journal/slicing-views.md`).
    ///
    /// Fails if a join of the view is too large, as [`Self::large_join`] tells, or one of this slice is.
    pub fn open_for(
        &mut self,
        claims: &Claims,
        relation: RelationId,
    ) -> Result<(), Box<LargeJoin>> {
        while !self.want_index(relation) {
            self.index_more(usize::MAX);
        }
        if let Some(join) = self.large_join(relation) {
            return Err(join.into());
        }
        let Derived { app, tallies, sliced, .. } = &mut self.derived;
        let Some(view) = sliced.get_mut(&relation) else { return Ok(()) };
        view.open(app, claims, tallies);
        let excess = view.suspended_join(&app.slice_name(relation, claims));
        excess.map_or(Ok(()), |excess| Err(LargeJoin::new(app, relation, excess).into()))
    }

    /// The rows of `relation` that `claims` may see: all of them, unless it is sliced. A slice that has
    /// not been [opened](Self::open_for) since it last changed is [withheld](Rows::are_withheld).
    pub fn read_for(&self, claims: &Claims, relation: RelationId) -> Rows<'_> {
        let view = self.derived.sliced.get(&relation);
        let slice = view.and_then(|view| view.read(&self.app().slice_name(relation, claims)));
        slice.unwrap_or_else(|| self.read(relation))
    }

    /// Starts to note the [changes](Self::take_slice_changes) of a slice that has just been opened.
    /// None if it has not, or if too many rows of the view's slices are watched already.
    pub fn watch_slice(&mut self, claims: &Claims, view: RelationId) -> Option<SliceWatch> {
        let name = self.app().slice_name(view, claims);
        self.derived.sliced.get_mut(&view)?.watch(&name)
    }

    /// Keeps a slice that has just been opened from being closed, for one who will read it again and again.
    /// None if it has not, or if too many rows of the view's slices are kept already.
    pub fn hold_slice(&mut self, claims: &Claims, view: RelationId) -> Option<SliceHold> {
        let name = self.app().slice_name(view, claims);
        self.derived.sliced.get_mut(&view)?.hold(&name)
    }

    /// How a watched slice has changed from the last call of this until it was last opened, if at all.
    pub fn take_slice_changes(&mut self, claims: &Claims, view: RelationId) -> Option<Changes> {
        let name = self.app().slice_name(view, claims);
        self.derived.sliced.get_mut(&view)?.take_changes(&name)
    }

    /// Whether [`Self::open_for`] need not first index `relation`. If it would have to, then from now
    /// on [`Self::index_more`] works on that.
    pub fn want_index(&mut self, relation: RelationId) -> bool {
        if self.app().reads_claims(relation) && !self.derived.sliced.contains_key(&relation) {
            self.derived.pass_on_rises();
            let Derived { app, tallies, sliced, room, .. } = &mut self.derived;
            let purpose = Purpose::Sharing(room.clone());
            sliced.insert(relation, SlicedView::new(app, relation, purpose, tallies));
        }
        self.derived.sliced.get(&relation).is_none_or(|view| view.publication.is_loaded())
    }

    /// Indexes up to so many more rows for a view that [is wanted](Self::want_index), and says whether
    /// there was one. Merges and raises may come between two calls.
    pub fn index_more(&mut self, rows_max: usize) -> bool {
        let mut views = self.derived.sliced.iter();
        let Some((&id, _)) = views.find(|(_, view)| !view.publication.is_loaded()) else {
            return false;
        };
        self.derived.pass_on_rises();
        let view = self.derived.sliced.get_mut(&id).expect("it was just found");
        view.publication.load_part(rows_max, &self.catalog, &mut self.derived.tallies);
        view.step();
        true
    }
}
