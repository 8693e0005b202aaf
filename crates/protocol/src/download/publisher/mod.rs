//! The edge's side: each published relation, encoded once and kept in segments that replies share.
//!
//! Nothing here is on disk or about one device. What the publisher remembers of its own run only
//! makes answers smaller and faster; a new one gives right answers to every cursor.

mod answer;
mod deaths;
mod feed;
mod frontier;
mod milestones;
mod segment;
mod selection;
mod shelf;
mod values;

use std::{cmp::Ordering, collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use driftwood_flow::{App, Catalog, Definition, Key, RelationId, Replica};
use driftwood_lattice::{Lattice, Level};

use self::feed::Feed;
use super::{Request, request::Told};

/// Answers devices' requests. Feed it only edits that are safe: a device cannot hand one back.
pub struct Publisher {
    replica: Replica,
    run: u64,
    /// The relations that are published.
    feeds: BTreeMap<RelationId, Feed>,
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
            edited: false,
            dropped_tick: 0,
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

    /// Raises many keys, faster than one by one.
    pub fn raise_all<'a>(
        &mut self,
        levels: impl IntoIterator<Item = (RelationId, &'a Key, Level)>,
    ) {
        self.replica.raise_all(levels);
    }

    /// For each key: a rise by less than this changes nothing that is published, until the next edit.
    pub fn headrooms(&self, tally: RelationId, keys: &[i64]) -> Vec<u64> {
        self.replica.headrooms(tally, keys)
    }

    /// Whether edits have been merged since the last step.
    pub fn is_edited(&self) -> bool {
        self.edited
    }

    /// A number that changes whenever something that is published does.
    pub fn ticks(&self) -> u64 {
        self.feeds.values().fold(0, |sum, feed| sum.wrapping_add(feed.tick))
    }

    /// Whether `relation` is published yet.
    pub fn publishes(&self, relation: RelationId) -> bool {
        self.feeds.contains_key(&relation)
    }

    /// The edits that have been merged.
    pub fn catalog(&self) -> &Catalog {
        self.replica.catalog()
    }

    /// How the edits here compare with those that the device has. `None` if each lacks some.
    pub fn compare(&self, request: &Request) -> Option<Ordering> {
        // A digest is of edits that this edge has had, or else the answer only asks for the frontier.
        let Told::Whole(there) = &request.cursor.frontier else { return Some(Ordering::Greater) };
        let here = self.catalog().seen();
        match (here.covers(there), there.covers(here)) {
            (true, true) => Some(Ordering::Equal),
            (true, false) => Some(Ordering::Greater),
            (false, true) => Some(Ordering::Less),
            (false, false) => None,
        }
    }

    /// Publishes everything merged and raised since the last step, as one update.
    pub fn step(&mut self) {
        for (relation, delta) in self.replica.step().deltas {
            let Some(feed) = self.feeds.get_mut(&relation) else { continue };
            feed.merge(&delta, self.replica.catalog());
            if feed.may_be_cluttered() {
                feed.tidy(&self.replica.publish(relation), self.replica.catalog());
            }
        }
        if std::mem::take(&mut self.edited) {
            let frontier = Arc::new(self.replica.catalog().seen().clone());
            self.feeds.values_mut().for_each(|feed| feed.mark(frontier.clone()));
        }
    }

    /// Publishes the views that devices will ask for: those that a role which writes no table may
    /// read. That takes about as long as deriving them, which is better spent before serving.
    pub fn publish_for_devices(&mut self) {
        let app = self.replica.app().clone();
        let edits = |role: &str| {
            app.relations().any(|(id, relation)| {
                matches!(relation.definition, Definition::Table(_))
                    && app.may_write(role, id).is_some()
            })
        };
        for grant in app.grants().iter().filter(|grant| !edits(&grant.role)) {
            let is_view = matches!(app[grant.relation].definition, Definition::View(_));
            if is_view && app.may_read(&grant.role, grant.relation) {
                self.publish(grant.relation);
            }
        }
    }

    /// Follows `app` from now on. A feed whose edition stays is kept as it is, and so are all the
    /// cursors into it. It keeps the levels of every tally in `vocabulary`.
    pub fn upgrade(&mut self, app: Arc<App>, vocabulary: &App) {
        self.step();
        let old = self.replica.app().clone();
        let is_outdated = |&id: &RelationId, _: &mut Feed| !app.has_edition(old.edition(id));
        let dropped = self.feeds.extract_if(.., is_outdated);
        self.dropped_tick = dropped.fold(self.dropped_tick, |tick, (_, feed)| tick.max(feed.tick));
        self.replica.keep_tallies_of(vocabulary);
        self.replica.upgrade(app);
    }

    /// Drops the copies of large values that no reply has needed since the last call. Only a new
    /// device needs them all.
    pub fn shed(&mut self) {
        self.feeds.values_mut().for_each(|feed| feed.values.shelf.shed());
    }

    /// One piece, in chunks. The caller has checked that the edition exists and may be read.
    ///
    /// The first request for a relation publishes it, unless that is done.
    pub fn answer(&mut self, request: &Request) -> Vec<Bytes> {
        if self.edited {
            self.step();
        }
        self.publish(request.relation);
        answer::answer(&self.feeds[&request.relation], self.run, &self.replica, request)
    }

    fn publish(&mut self, relation: RelationId) {
        if !self.publishes(relation) {
            self.step();
            let feed = Feed::new(
                &self.replica.publish(relation),
                self.replica.catalog(),
                self.dropped_tick,
            );
            self.feeds.insert(relation, feed);
        }
    }
}
