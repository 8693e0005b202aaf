//! The edge's side: each published relation, encoded once, from which pieces and packs are copied.
//!
//! Nothing here is about one device, and only checkpoints are on disk. What the publisher remembers only
//! makes answers smaller and faster; a new one gives right answers to every cursor.

mod answer;
mod checkpoints;
mod feed;
mod frontier;
mod ordered_log;
mod packs;
mod past_frontiers;
mod removed_dots;
mod selection;
mod slices;
mod values;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use driftwood_flow::{App, Calendar, Catalog, Date, Key, LargeJoin, RelationId, Replica, Step};
use driftwood_lattice::{DotSet, Lattice, Level};

use self::{
    answer::Needs,
    checkpoints::Checkpoints,
    feed::Feed,
    packs::{Packer, Packs, Source},
    slices::SliceFeed,
};
use super::{PackId, PackSizes, Request, format::Seen, request::Told};
use crate::Storage;

/// Answers devices' requests. Feed it only edits that are safe: a device is no copy of one.
pub struct Publisher {
    replica: Replica,
    run: u64,
    /// The relations that are published.
    feeds: BTreeMap<RelationId, Feed>,
    /// For each of those, and for others that were published before a restart.
    packs: BTreeMap<RelationId, Packs>,
    packer: Packer,
    /// The sliced views that are published. They have no packs.
    slice_feeds: BTreeMap<RelationId, SliceFeed>,
    /// Of editions that are no more, and still on disk.
    outdated: Vec<Checkpoints>,
    /// Whether edits were merged since the last step.
    edited: bool,
    /// The last tick of any feed that was dropped. A device may still have a position in it.
    dropped_tick: u64,
}

impl Publisher {
    /// An empty publisher. No other, on this edge or another, may have the same `run`.
    pub fn new(app: Arc<App>, run: u64) -> Self {
        Self {
            replica: Replica::inputs_only(app),
            run,
            feeds: BTreeMap::new(),
            packs: BTreeMap::new(),
            packer: Packer::new(PackSizes::default()),
            slice_feeds: BTreeMap::new(),
            outdated: Vec::new(),
            edited: false,
            dropped_tick: 0,
        }
    }

    /// Makes packs of these `sizes`, from the checkpoints on `disk`. Call it before anything is published.
    pub fn open_packs(&mut self, sizes: PackSizes, disk: &mut dyn Storage) {
        self.packer = Packer::new(sizes);
        for checkpoints in Checkpoints::load_all(disk) {
            let edition = checkpoints.edition();
            match self.replica.app().has_edition(edition) {
                true => _ = self.packs.insert(edition.relation, Packs::new(checkpoints)),
                false => self.outdated.push(checkpoints),
            }
        }
    }

    /// Writes the checkpoints that have changed.
    pub fn save(&mut self, disk: &mut dyn Storage) {
        self.outdated.drain(..).for_each(|checkpoints| checkpoints.erase(disk));
        self.packs.values_mut().for_each(|packs| packs.checkpoints.save(disk));
    }

    /// The packs that have been made since the last call. Keep them before any answer is sent.
    pub fn take_packs(&mut self) -> Vec<(PackId, Bytes)> {
        std::mem::take(&mut self.packer.made)
    }

    /// Lets more packs be made. Call it about once a second.
    pub fn on_round(&mut self) {
        self.packer.on_round();
        for (relation, packs) in &mut self.packs {
            packs.on_round(self.feeds.get(relation).map_or(0, |feed| feed.removal_tick));
        }
    }

    /// Merges edits of the tables.
    pub fn merge(&mut self, delta: &Catalog) {
        self.edited |= self.replica.merge(delta);
    }

    /// Merges edits here and into `twin`: see [`Replica::merge_with_twin`].
    pub fn merge_with_twin(&mut self, twin: &mut Replica, delta: &Catalog) {
        self.edited |= self.replica.merge_with_twin(twin, delta);
    }

    /// Raises one key of a tally to at least `level`.
    #[inline]
    pub fn raise(&mut self, tally: RelationId, key: &Key, level: Level) {
        self.replica.raise(tally, key, level);
    }

    /// For raising many levels. Edits must be merged, and steps taken, through the publisher.
    pub(crate) fn replica_mut(&mut self) -> &mut Replica {
        &mut self.replica
    }

    /// Whether a rise of `cell` by `amount` may change the rows of `relation`, if that is published.
    pub fn is_sensitive(&self, relation: RelationId, cell: &crate::Cell, amount: u64) -> bool {
        self.replica.is_sensitive(relation, cell.tally, &cell.key, amount)
    }

    /// A number that changes whenever something that is published does.
    pub fn ticks(&self) -> u64 {
        let of_slices = self.slice_feeds.values().map(|feed| feed.tick);
        self.feeds.values().map(|feed| feed.tick).chain(of_slices).fold(0, u64::wrapping_add)
    }

    /// Whether `relation` is published yet.
    pub fn publishes(&self, relation: RelationId) -> bool {
        self.feeds.contains_key(&relation) || self.slice_feeds.contains_key(&relation)
    }

    /// The edits that have been merged.
    pub fn catalog(&self) -> &Catalog {
        self.replica.catalog()
    }

    /// The tables and levels that it publishes from.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// The edits of the request's cursor that have not been merged here.
    pub fn lacking(&self, request: &Request) -> DotSet {
        // A digest is of edits that this edge has had, or else the answer only asks for the frontier.
        let Told::Whole(there) = &request.cursor.frontier else { return DotSet::new() };
        there.difference(self.catalog().seen())
    }

    /// Whether the edits here and those of the request's cursor each lack some of the other's.
    pub fn has_diverged(&self, request: &Request) -> bool {
        let here = self.catalog().seen();
        matches!(&request.cursor.frontier, Told::Whole(there) if !here.covers(there) && !there.covers(here))
    }

    /// Publishes everything merged and raised since the last step, as one update.
    pub fn step(&mut self) {
        let Step { deltas, slice_deltas, interrupted, .. } = self.replica.step();
        // To devices that looks like a restart, once the view can be published again.
        for feed in interrupted.iter().filter_map(|view| self.feeds.remove(view)) {
            self.dropped_tick = self.dropped_tick.max(feed.tick);
        }
        self.drop_slice_feeds(|view| interrupted.contains(&view));
        slice_deltas.iter().for_each(|(view, delta)| self.merge_slices(*view, delta));
        for (relation, delta) in deltas {
            let Some(feed) = self.feeds.get_mut(&relation) else { continue };
            feed.merge(&delta, self.replica.catalog());
            self.replica.needed_bounds(relation).iter().for_each(|(key, it)| feed.lower(key, *it));
            let checkpoints =
                &mut self.packs.get_mut(&relation).expect("it is published").checkpoints;
            feed.moves.drain(..).for_each(|(name, has_come)| checkpoints.note_move(name, has_come));
            if feed.may_be_cluttered() {
                feed.tidy(&self.replica.publish(relation), self.replica.catalog());
            }
        }
        if std::mem::take(&mut self.edited) {
            let frontier = Arc::new(self.replica.catalog().seen().clone());
            self.slice_feeds.values_mut().for_each(|feed| feed.mark(frontier.clone()));
            for (relation, feed) in &mut self.feeds {
                feed.mark(frontier.clone());
                let (packs, gap) =
                    (self.packs.get_mut(relation), self.packer.sizes.checkpoint_edits);
                packs.expect("it is published").checkpoints.advance(
                    &frontier,
                    gap,
                    feed.removed_dots.all(),
                );
            }
        }
    }

    /// Publishes the views that devices will ask for: those that a role which writes no table may
    /// read. That takes about as long as deriving them, which is better spent before serving.
    pub fn publish_for_devices(&mut self) {
        let app = self.replica.app().clone();
        let views = app.relations().map(|(id, _)| app.feed_of(id));
        for view in views.filter(|&id| app[id].is_view() && app.is_for_devices(id)) {
            _ = if app.is_sliced(view) { self.publish_slices(view) } else { self.publish(view) };
        }
    }

    /// Forgets the days that the `agreed` date closes. To the devices that hold a view of one, that
    /// looks like a restart.
    pub fn close_days(&mut self, agreed: Option<Date>) {
        self.step();
        let published = Vec::from_iter(self.feeds.keys().chain(self.slice_feeds.keys()).copied());
        self.replica.set_calendar(Calendar { today: None, agreed });
        self.step();
        for view in published {
            _ = if self.replica.app().is_sliced(view) {
                self.publish_slices(view)
            } else {
                self.publish(view)
            };
        }
    }

    /// The join that keeps `view` from being published, if any does.
    pub fn large_join(&self, view: RelationId) -> Option<LargeJoin> {
        self.replica.large_published_join(view)
    }

    /// Follows `app` from now on. A feed that is sent alike is kept as it is, and so are all the
    /// cursors into it. It keeps the levels of every tally in `vocabulary`.
    pub fn upgrade(&mut self, app: Arc<App>, vocabulary: &App) {
        self.step();
        let old = self.replica.app().clone();
        let feeds = old.device_tables().map(|table| old.feed_of(table));
        let ids = old.relations().map(|(id, _)| id).chain(feeds);
        let changed = Vec::from_iter(ids.filter(|&id| !app.sends_alike(&old, id)));
        self.unpublish(&changed);
        let outdated =
            self.packs.extract_if(.., |_, it| !app.has_edition(it.checkpoints.edition()));
        self.outdated.extend(outdated.map(|(_, packs)| packs.checkpoints));
        // A pack may have rows that left before a new reader had any right to them.
        for (&id, packs) in &mut self.packs {
            if app.roles().iter().any(|role| app.may_read(role, id) && !old.may_read(role, id)) {
                packs.retire_all();
            }
        }
        self.replica.keep_tallies_of(vocabulary);
        self.replica.upgrade(app);
    }

    /// Serves `relation` from now on as a game of `c662031f` needs it: see [`Replica::widen`].
    pub fn widen(&mut self, relation: RelationId) {
        if self.replica.widen(relation) {
            self.step();
            self.unpublish(&[relation]);
        }
    }

    fn unpublish(&mut self, relations: &[RelationId]) {
        relations.iter().for_each(|&id| self.replica.unpublish(id));
        let dropped = self.feeds.extract_if(.., |id, _| relations.contains(id));
        self.dropped_tick = dropped.fold(self.dropped_tick, |tick, (_, feed)| tick.max(feed.tick));
        self.drop_slice_feeds(|view| relations.contains(&view));
    }

    /// One piece, in chunks. The caller has checked that the edition exists and may be read.
    ///
    /// The first request for a relation publishes it, unless that is done. The piece is empty if
    /// the relation has a [large join](Self::large_join), or if the request is for a slice, as another
    /// file may have in the same edition.
    pub fn answer(&mut self, request: &Request) -> Vec<Bytes> {
        if request.slice.is_some() {
            return Vec::new();
        }
        self.answer_telling(request, None)
    }

    /// A piece of a relation that exists and may be read, but not in the edition that is asked for.
    /// The device can take only counts from it.
    pub fn answer_in_other_edition(&mut self, request: &Request) -> Vec<Bytes> {
        let told = Seen::OtherEdition(self.catalog().seen().clone());
        self.answer_telling(&request.for_removals(request.resume), Some(told))
    }

    fn answer_telling(&mut self, request: &Request, told: Option<Seen>) -> Vec<Bytes> {
        if self.edited {
            self.step();
        }
        if !self.publish(request.relation) {
            return Vec::new();
        }
        answer::answer(&self.feeds[&request.relation], self.run, &self.replica, request, told)
    }

    /// The same, but a large download is answered with the manifest of a pack, and a tail.
    pub fn answer_with_pack(&mut self, request: &Request) -> Vec<Bytes> {
        if self.edited {
            self.step();
        }
        if request.slice.is_some() || !self.publish(request.relation) {
            return Vec::new();
        }
        let (feed, packs) = (&self.feeds[&request.relation], self.packs.get_mut(&request.relation));
        let source = Source { feed, run: self.run, replica: &self.replica };
        let Some(needs) = Needs::new(feed, self.run, self.replica.catalog().seen(), request) else {
            return self.answer(request);
        };
        let packed = packs.expect("it is published").answer(&needs, source, &mut self.packer);
        packed.unwrap_or_else(|| needs.piece(None))
    }

    /// Says whether `relation` is published now.
    fn publish(&mut self, relation: RelationId) -> bool {
        if self.replica.app().is_sliced(relation) {
            return false;
        }
        if !self.publishes(relation) {
            self.step();
            let state = self.large_join(relation).is_none().then(|| self.replica.publish(relation));
            // Only once a view has been derived is it known whether it fits.
            let Some(state) = state.filter(|_| self.large_join(relation).is_none()) else {
                return false;
            };
            let feed = Feed::new(&state, self.replica.catalog(), self.dropped_tick);
            let edition = self.replica.app().edition(relation);
            let packs =
                self.packs.entry(relation).or_insert_with(|| Packs::new(Checkpoints::new(edition)));
            let (seen, gap) = (self.replica.catalog().seen(), self.packer.sizes.checkpoint_edits);
            packs.checkpoints.advance(seen, gap, feed.removed_dots.all());
            self.feeds.insert(relation, feed);
        }
        true
    }
}
