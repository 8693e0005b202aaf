//! The [`Publisher`]'s calls for views that are sliced.

use bytes::Bytes;
use driftwood_flow::{Claims, Key, RelationId, SliceDelta, ViewShape};
use driftwood_lattice::DotSet;

use super::{SliceFeed, answer::Asked};
use crate::download::{Publisher, Request};

impl Publisher {
    /// One piece of the slice of `claims`. The caller has checked that the view is sliced and may be read.
    /// The device `is_ahead` if it has shown edits that have not been merged here.
    ///
    /// For another edition than is asked for, the piece has only counts. It is empty if the request is
    /// for the slice of other claims or for the whole view, or if the view has a [large join](Self::large_join).
    pub fn answer_slice(
        &mut self,
        request: &Request,
        claims: &Claims,
        is_ahead: bool,
    ) -> Vec<Bytes> {
        let (app, view) = (self.replica.app(), request.relation);
        let is_same_edition = app.has_edition(request.edition());
        let is_own = request.slice.as_ref().is_some_and(|it| it.id == app.slice_id(view, claims));
        if self.edited {
            self.step();
        }
        if is_same_edition && !is_own || !self.publish_slices(view) {
            return Vec::new();
        }
        let slices = self.replica.slices(view).expect("it is published");
        let (seen, run) = (self.replica.catalog().seen(), self.run);
        let asked = Asked { claims, slices, seen, run, is_ahead };
        let feed = self.slice_feeds.get_mut(&view).expect("it is published");
        match is_same_edition {
            true => feed.answer(request, asked, true),
            false => feed.answer(&request.for_removals(request.resume), asked, false),
        }
    }

    /// Tells whether the slice of `claims` depends on a key of a tally. Making it costs a pass over the
    /// slice. Rows that are not published yet count as absent.
    pub fn slice_reads<'a>(
        &'a self,
        view: RelationId,
        claims: &'a Claims,
    ) -> impl Fn(RelationId, &Key) -> bool + use<'a> {
        let shape = ViewShape::of(self.replica.app(), view);
        let published = self.slice_feeds.get(&view).zip(self.replica.slices(view));
        let looks_up = published.map(|(feed, slices)| feed.looks_up(slices, claims));
        move |tally, key| {
            looks_up.as_ref().is_some_and(|looks_up| looks_up(&(tally, key.clone())))
                || shape.as_ref().is_some_and(|shape| shape.scans(claims, tally, key))
        }
    }

    /// The dots under the slice of `claims`, if `view` is sliced.
    pub fn slice_dots(&self, view: RelationId, claims: &Claims) -> Option<DotSet> {
        let published = self.slice_feeds.get(&view).zip(self.replica.slices(view));
        let dots = published.map(|(feed, slices)| feed.dots_of(&slices.members(claims)));
        self.replica.app().is_sliced(view).then(|| dots.unwrap_or_default())
    }

    /// Says whether the slices of `view` are published now.
    pub(in crate::download::publisher) fn publish_slices(&mut self, view: RelationId) -> bool {
        if !self.publishes(view) {
            self.step();
            if self.large_join(view).is_none() {
                self.build_slice_feed(view);
            }
        }
        self.publishes(view)
    }

    pub(in crate::download::publisher) fn merge_slices(
        &mut self,
        view: RelationId,
        delta: &SliceDelta,
    ) {
        let Some(feed) = self.slice_feeds.get_mut(&view) else { return };
        let slices = self.replica.slices(view).expect("it is published");
        feed.merge(delta, slices, &self.replica);
        if feed.is_cluttered() {
            self.drop_slice_feeds(|it| it == view);
            self.build_slice_feed(view);
        }
    }

    pub(in crate::download::publisher) fn drop_slice_feeds(
        &mut self,
        is_dropped: impl Fn(RelationId) -> bool,
    ) {
        for (_, feed) in self.slice_feeds.extract_if(.., |&view, _| is_dropped(view)) {
            self.dropped_tick = self.dropped_tick.max(feed.tick);
        }
    }

    fn build_slice_feed(&mut self, view: RelationId) {
        let state = self.replica.publish_slices(view);
        // Only once a view has been derived is it known whether it fits.
        if let Some(slices) = self.replica.slices(view).filter(|_| self.large_join(view).is_none())
        {
            let feed = SliceFeed::new(&state, slices, &self.replica, self.dropped_tick);
            self.slice_feeds.insert(view, feed);
        }
    }
}
