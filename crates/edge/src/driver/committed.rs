//! What a read sees: the core, just after a commit.

use std::collections::BTreeMap;

use driftwood_flow::{App, Key, RelationId, Replica, Value};
use driftwood_protocol::{Edge, Millis, ReadToken, Refusal, Status};

use super::Feed;
use crate::failure::Failure;

/// The core, at a moment when all that it holds is on disk.
pub(crate) struct Committed<'a> {
    pub(super) edge: &'a mut Edge,
    pub(super) feeds: &'a mut BTreeMap<RelationId, Feed>,
    pub(super) now: Millis,
    /// Why nothing can be written, if that is so.
    pub disk_failure: Option<&'a Failure>,
}

impl Committed<'_> {
    pub fn replica(&self) -> &Replica {
        self.edge.replica()
    }

    pub fn status(&self) -> Status {
        self.edge.status(self.now)
    }

    /// Whether the rows may be older than some that it has shown before, or are known to be old.
    pub fn is_stale(&self) -> bool {
        self.edge.is_catching_up() || self.edge.is_retired() || self.edge.is_behind()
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

    /// The relation's recent changes, which are recorded from the first call on.
    pub fn feed(&mut self, relation: RelationId) -> &Feed {
        self.feeds.entry(relation).or_insert_with(|| {
            self.edge.watch(relation);
            Feed::new()
        })
    }
}

/// About how much room a row takes, in memory or as JSON.
pub(crate) fn weight_bytes(row: &[Value]) -> usize {
    let length = |v: &Value| v.as_text().map(str::as_bytes).or(v.as_bytes()).map_or(0, <[_]>::len);
    row.iter().map(|value| 32 + length(value)).sum::<usize>() + 16
}
