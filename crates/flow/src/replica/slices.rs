//! Reading a replica as someone with given claims would.

use super::{Derived, Replica};
use crate::{
    Changes, Claims, LargeJoin, RelationId, Rows, SliceWatch, graph::Purpose, slice::SlicedView,
};

impl Replica {
    /// If `relation` is [sliced](crate::App::is_sliced), makes the slice of `claims` ready to be
    /// [read](Self::read_for) until the next step. Call it only after a step.
    ///
    /// Fails if a join of the view is too large, as [`Self::large_join`] tells, or one of this slice is.
    pub fn open_for(
        &mut self,
        claims: &Claims,
        relation: RelationId,
    ) -> Result<(), Box<LargeJoin>> {
        self.maintain_sliced(relation);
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

    /// How a watched slice has changed from the last call of this until it was last opened, if at all.
    pub fn take_slice_changes(&mut self, claims: &Claims, view: RelationId) -> Option<Changes> {
        let name = self.app().slice_name(view, claims);
        self.derived.sliced.get_mut(&view)?.take_changes(&name)
    }

    pub(super) fn maintain_sliced(&mut self, view: RelationId) {
        let Derived { app, tallies, sliced, room, .. } = &mut self.derived;
        if app.is_sliced(view) {
            sliced.entry(view).or_insert_with(|| {
                SlicedView::new(app, view, Purpose::Sharing(room.clone()), &self.catalog, tallies)
            });
        }
    }
}
