//! What a read sees: the core, just after a commit.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, btree_map::Entry},
};

use driftwood_flow::{App, Claims, Key, RelationId, Replica, SliceHold, SliceWatch, Value};
use driftwood_protocol::{
    Edge, Holdings, Millis, ReadToken, Refusal, Stamp, Status,
    device::DeviceError,
    export::{RowsPage, RowsRequest},
};

use super::{Feed, feed::Streamed, inbox::Read};
use crate::{api::ErrorCode, failure::Failure};

/// A feed outlives its last stream by this long, so that a client that reconnects needs no snapshot.
const FEED_KEPT_MS: Millis = 5 * 60 * 1000;

/// The core, at a moment when all that it holds is on disk.
pub(crate) struct Committed<'a> {
    pub(super) edge: &'a mut Edge,
    pub(super) feeds: &'a mut BTreeMap<Streamed, Feed>,
    pub(super) now: Millis,
    /// Why nothing can be written, if that is so.
    pub disk_failure: Option<&'a Failure>,
    /// Whether some commits are only in the redo log.
    pub(super) has_logged: bool,
    /// Each waiting stream asks, after each commit.
    pub(super) is_current: OnceCell<bool>,
}

impl Committed<'_> {
    pub fn rows_for_export(&self, request: &RowsRequest) -> Option<RowsPage> {
        self.edge.rows_for_export(request)
    }

    pub fn count_overruled(&self, stamp: &Stamp) -> Option<u64> {
        self.edge.count_overruled(stamp)
    }

    pub fn replica(&self) -> &Replica {
        self.edge.replica()
    }

    pub fn repairs_await(&self) -> Vec<driftwood_protocol::RepairWait> {
        self.edge.repairs_await()
    }

    pub fn is_date_outvoted(&self) -> bool {
        self.edge.is_date_outvoted()
    }

    /// All that the edge holds, or what it has of `among`.
    pub fn holdings(&self, among: Option<Holdings>) -> Holdings {
        among.map_or_else(|| self.edge.holdings(), |it| self.edge.holdings_among(it))
    }

    pub fn status(&self) -> Status {
        self.edge.status(self.now)
    }

    /// Whether the rows may be older than some that it has shown before, or are known to be old.
    pub fn is_stale(&self) -> bool {
        self.is_out_of_service() || self.edge.cannot_keep_up(self.now)
    }

    /// Whether it is stale for another reason than slowness: its disk is in doubt or has failed, or it has retired.
    pub fn is_out_of_service(&self) -> bool {
        self.edge.is_catching_up() || self.edge.is_retired() || self.edge.is_behind()
    }

    /// Whether the rows have all that is five seconds old, as far as the edge can tell.
    pub fn is_current(&self) -> bool {
        *self.is_current.get_or_init(|| !self.is_stale() && self.edge.is_current(self.now))
    }

    pub fn misses_edges(&self) -> bool {
        self.edge.misses_a_neighbour(self.now)
    }

    /// [`Self::is_stale`], but an error if it is and the reader did not allow that.
    pub fn check_stale(&self, allowed: bool) -> Result<bool, Failure> {
        let is_stale = self.is_stale();
        let refusal = match () {
            () if self.edge.is_retired() => Refusal::Departed,
            () if self.edge.is_catching_up() => Refusal::CatchingUp,
            () => Refusal::Behind,
        };
        if is_stale && !allowed { Err(refusal.into()) } else { Ok(is_stale) }
    }

    /// Fails if the disk keeps the database from taking over the redo log.
    pub fn check_database_is_whole(&self) -> Result<(), Failure> {
        self.disk_failure.filter(|_| self.has_logged).cloned().map_or(Ok(()), Err)
    }

    /// Fails if the edge knows that it missed writes while its disk had failed.
    pub fn check_not_behind(&self) -> Result<(), Failure> {
        if self.edge.is_behind() { Err(Refusal::Behind.into()) } else { Ok(()) }
    }

    /// Fails unless `relation` still reads as in `app`, under which a request was understood, and
    /// `role` may still read it.
    pub fn check_current(
        &self,
        app: &App,
        relation: RelationId,
        role: &str,
    ) -> Result<(), Failure> {
        let now = self.replica().app();
        let is_current = now.digest() == app.digest() || now.reads_alike(app, relation);
        match is_current {
            true if now.may_read(role, relation) => Ok(()),
            true => Err(Refusal::MayNotRead(app[relation].name.clone()).into()),
            false => Err(Refusal::Outdated.into()),
        }
    }

    /// Whether `relation` can be read. A sliced view is indexed, over many turns, once this has been asked.
    pub fn want_index(&mut self, relation: RelationId) -> bool {
        self.edge.want_index(relation)
    }

    /// Fails if `key` starts with a day that `relation` has closed. Without rows it would read as zero.
    pub fn check_open(&self, relation: RelationId, key: &[Value]) -> Result<(), Failure> {
        let closed = || DeviceError::DayClosed(self.replica().app()[relation].name.clone());
        match self.replica().has_closed(relation, key) {
            true => Err(Failure::new(ErrorCode::Closed, closed().to_string())),
            false => Ok(()),
        }
    }

    /// Makes `relation` ready to be read for `claims`. Fails if it is a view that cannot be worked out
    /// from the present data.
    pub fn open_for(&mut self, claims: &Claims, relation: RelationId) -> Result<(), Failure> {
        if !self.want_index(relation) {
            let message = "this edge is indexing the view for its first read; try again";
            return Err(Failure::new(ErrorCode::Overloaded, message));
        }
        let Err(join) = self.edge.open_for(claims, relation) else { return Ok(()) };
        let advice =
            "It is suspended until rows are deleted, or a file with a better key is applied";
        Err(Failure::new(ErrorCode::Conflict, format!("{join}. {advice}")))
    }

    /// Has `hold` keep the slice that has just been [opened](Self::open_for), if `relation` is sliced.
    /// Otherwise those who wait would push each other's slices out, and each commit derive them again.
    pub fn keep_open(
        &mut self,
        claims: &Claims,
        relation: RelationId,
        hold: &mut Option<SliceHold>,
    ) -> Result<(), Failure> {
        if self.replica().app().reads_claims(relation)
            && !hold.as_ref().is_some_and(SliceHold::is_live)
        {
            let message = "this edge follows as many slices as it can; try another";
            let held = self.edge.hold_slice(claims, relation);
            *hold = Some(held.ok_or_else(|| Failure::new(ErrorCode::Overloaded, message))?);
        }
        Ok(())
    }

    /// A token for a read of `relation` under `key`, that also stands for the token `reached`.
    pub fn read_token(
        &mut self,
        reached: Option<&ReadToken>,
        relation: RelationId,
        key: &Key,
    ) -> ReadToken {
        self.edge.read_token(reached, relation, Some(key))
    }

    /// One token for two that have been reached.
    pub fn join_read_tokens(&mut self, first: ReadToken, second: &ReadToken) -> ReadToken {
        self.edge.join_read_tokens(first, second)
    }

    /// See [`Edge::join_commit_tokens`].
    pub fn join_commit_tokens(
        &mut self,
        earlier: ReadToken,
        own: &ReadToken,
        durability: driftwood_protocol::Durability,
    ) -> ReadToken {
        self.edge.join_commit_tokens(earlier, own, durability)
    }

    /// The recent changes of what `claims` may see of `relation`, which are recorded from the first call on.
    pub fn feed(&mut self, claims: &Claims, relation: RelationId) -> Result<&mut Feed, Failure> {
        self.open_for(claims, relation)?;
        let is_late = !self.is_current();
        let app = self.edge.replica().app();
        let feed = if app.reads_claims(relation) {
            let streamed = Streamed::Slice(relation, app.slice_name(relation, claims));
            let feed = match self.feeds.entry(streamed) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let message = "this edge streams as many slices as it can; try another";
                    let watch = self.edge.watch_slice(claims, relation);
                    let watch =
                        watch.ok_or_else(|| Failure::new(ErrorCode::Overloaded, message))?;
                    let feed = entry.insert(Feed::new(is_late));
                    feed.slice_watch = Some(watch);
                    feed
                }
            };
            self.edge.take_slice_changes(claims, relation).inspect(|changes| feed.record(changes));
            feed
        } else {
            self.feeds.entry(Streamed::Whole(relation)).or_insert_with(|| {
                self.edge.watch(relation);
                Feed::new(is_late)
            })
        };
        feed.used_at = self.now;
        feed.note_lateness(is_late);
        Ok(feed)
    }

    /// Runs the reads, keeps those that go on waiting, and drops the feeds that are of no more use.
    pub(super) fn serve(&mut self, reads: &mut Vec<Read>) {
        // An upgrade ends the watch of each relation that it changes. Its streams start afresh.
        self.feeds.retain(|streamed, feed| match streamed {
            Streamed::Whole(relation) => self.edge.replica().is_watched(*relation),
            Streamed::Slice(..) => feed.slice_watch.as_ref().is_some_and(SliceWatch::is_live),
        });
        reads.retain_mut(|read| !read(self));
        Feed::share_room(self.feeds);
        let unused = self.feeds.extract_if(.., |_, feed| feed.used_at + FEED_KEPT_MS <= self.now);
        for (streamed, _) in unused {
            if let Streamed::Whole(relation) = streamed {
                self.edge.unwatch(relation);
            }
        }
    }
}

/// About how much room a row takes, in memory or as JSON.
pub(crate) fn weight_bytes(row: &[Value]) -> usize {
    let length = |v: &Value| v.as_text().map(str::as_bytes).or(v.as_bytes()).map_or(0, <[_]>::len);
    row.iter().map(|value| 32 + length(value)).sum::<usize>() + 16
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::{EdgeId, Layout, MemoryStorage, Start};

    use super::*;

    #[test]
    fn a_feed_is_kept_while_a_stream_waits_and_dropped_some_time_after() {
        let app = App::from_sql("CREATE TABLE t (id BIGINT PRIMARY KEY);").unwrap();
        let (table, start) = (app.find("t").unwrap(), Start { vouched: false, entropy: 1 });
        let (layout, disk) = (Layout::for_edges(1), &mut MemoryStorage::default());
        let edge = &mut Edge::open(app.into(), layout, EdgeId(0), start, disk, 0).unwrap();
        let feeds = &mut BTreeMap::new();
        let mut committed = Committed {
            edge,
            feeds,
            now: 0,
            disk_failure: None,
            has_logged: false,
            is_current: OnceCell::new(),
        };
        let cursor = committed.feed(&Claims::default(), table).unwrap().head();

        committed.now += 2 * FEED_KEPT_MS;
        committed.serve(&mut vec![Box::new(move |it| {
            it.feed(&Claims::default(), table).unwrap().head() != cursor
        })]);
        committed.now += FEED_KEPT_MS - 1;
        committed.serve(&mut Vec::new());
        assert_eq!(committed.feeds[&Streamed::Whole(table)].head(), cursor);

        committed.now += 1;
        committed.serve(&mut Vec::new());
        assert!(committed.feeds.is_empty() && !committed.replica().is_watched(table));
    }
}
