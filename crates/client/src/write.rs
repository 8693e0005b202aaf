//! Writes that count once: an edge stamps the write, and any edge commits the stamp.

use std::time::Instant;

use serde::Serialize;
use serde_json::value::RawValue;

use crate::{
    Client, Error,
    api::{ColumnLists, CommitRequest, Durability, ErrorCode, Operation, PrepareReply, WriteReply},
    client::{EDGES_PER_ROUND, pause},
};

/// A [`PrepareRequest`](crate::api::PrepareRequest) that borrows its operations, which may be JSON already.
#[derive(Serialize)]
struct Unstamped<'a, Op> {
    ops: &'a [Op],
    #[serde(skip_serializing_if = "ColumnLists::is_empty")]
    columns: ColumnLists,
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
}

impl<'a, Op: Serialize> Unstamped<'a, Op> {
    fn new(ops: &'a [Op]) -> Self {
        Self { ops, columns: ColumnLists::default(), token: None }
    }

    fn send(&self, client: &Client) -> Result<String, Error> {
        client.endpoint.post("/v1/write/prepare", self).map(|PrepareReply { stamp }| stamp)
    }
}

impl Client {
    /// Applies all of `ops` or none, once. Keep a write to about 5,000 rows.
    ///
    /// An edge that is cut off replies `Saved` even when asked for `Safe`: look at the reply.
    pub fn write(&mut self, ops: Vec<Operation>, wait: Durability) -> Result<WriteReply, Error> {
        let stamp = self.prepare(ops)?;
        self.send_commit(stamp, wait, false)
    }

    /// The same, for a part of a longer job. It follows all that this client has read and written, so it fails
    /// if no edge in reach has those.
    pub fn write_in_order(
        &mut self,
        ops: Vec<Operation>,
        wait: Durability,
    ) -> Result<WriteReply, Error> {
        let stamp = self.stamp_for_job(&ops)?;
        self.send_commit(stamp, wait, false)
    }

    /// The first half of [`Self::write`], or else of [`Self::write_in_order`], for operations that are each the
    /// JSON of an [`Operation`].
    pub fn prepare_encoded(
        &mut self,
        ops: &[Box<RawValue>],
        is_in_order: bool,
    ) -> Result<String, Error> {
        if is_in_order { self.stamp_for_job(ops) } else { self.stamp(ops) }
    }

    /// The second half. Unlike [`Self::commit`], it takes the `stamp` never to have been sent.
    pub fn commit_new(&mut self, stamp: String, wait: Durability) -> Result<WriteReply, Error> {
        self.send_commit(stamp, wait, false)
    }

    /// Has an edge check and stamp `ops`. Nothing changes until the stamp is [committed](Self::commit).
    pub fn prepare(&mut self, ops: Vec<Operation>) -> Result<String, Error> {
        self.stamp(&ops)
    }

    /// The same, but only at an edge that has all that this client has read and written. Where
    /// [`Self::prepare`] would make do with an edge that is behind, this fails.
    pub fn prepare_in_order(&mut self, ops: Vec<Operation>) -> Result<String, Error> {
        self.stamp_in_order(Unstamped::new(&ops))
    }

    /// The same, for operations whose rows may be lists of these `columns`.
    pub fn prepare_lists_in_order(
        &mut self,
        ops: Vec<Operation>,
        columns: ColumnLists,
    ) -> Result<String, Error> {
        self.stamp_in_order(Unstamped { columns, ..Unstamped::new(&ops) })
    }

    fn stamp(&mut self, ops: &[impl Serialize]) -> Result<String, Error> {
        self.retrying(|client| {
            client.tokens.before_write(&client.endpoint)?;
            Unstamped::new(ops).send(client)
        })
    }

    fn stamp_in_order(&mut self, mut write: Unstamped<impl Serialize>) -> Result<String, Error> {
        self.retrying(|client| {
            write.token = client.tokens.for_read(&client.endpoint)?;
            write.send(client)
        })
    }

    fn stamp_for_job(&mut self, ops: &[impl Serialize]) -> Result<String, Error> {
        match self.stamp_in_order(Unstamped::new(ops)) {
            // A token is void once its seal key is dropped. The edge that gave it has reached it all the same.
            Err(Error::Refused { code: ErrorCode::Invalid, .. })
                if self.tokens.are_from(&self.endpoint) =>
            {
                Unstamped::new(ops).send(self).inspect(|_| self.forget_read_tokens())
            }
            stamped => stamped,
        }
    }

    /// Commits a stamp at one such edge after another, until one calls it safe. If none does within
    /// the client's patience, the reply says `Saved`.
    pub fn commit_in_order(&mut self, stamp: String) -> Result<WriteReply, Error> {
        let (token, started) = (Some(self.read_token()?), Instant::now());
        let request = CommitRequest { stamp, wait: Durability::Safe, token };
        let mut tried = 0;
        loop {
            let reply = self.commit_anywhere(&request, true)?;
            tried += 1;
            if reply.state == Durability::Safe {
                self.tokens.replace(&self.endpoint, reply.token.clone());
                return Ok(reply);
            }
            if tried >= EDGES_PER_ROUND && started.elapsed() >= self.patience {
                self.tokens.add(&self.endpoint, reply.token.clone());
                return Ok(reply);
            }
            pause();
            self.move_on()?;
        }
    }

    /// Applies a stamp, or settles a write that ended in [`Error::InDoubt`]. However often, it counts
    /// once.
    pub fn commit(&mut self, stamp: String, wait: Durability) -> Result<WriteReply, Error> {
        self.send_commit(stamp, wait, true)
    }

    fn send_commit(
        &mut self,
        stamp: String,
        wait: Durability,
        may_have_arrived: bool,
    ) -> Result<WriteReply, Error> {
        let (request, started) = (CommitRequest { stamp, wait, token: None }, Instant::now());
        let commit = |client: &mut Self| client.endpoint.post("/v1/write/commit", &request);
        let mut reply = self.commit_anywhere(&request, may_have_arrived)?;
        while (wait, reply.state) == (Durability::Safe, Durability::Saved)
            && self.insists_on_safe
            && started.elapsed() < self.patience
        {
            pause();
            // It is saved already, so a failure here leaves nothing in doubt.
            reply = commit(self).unwrap_or(reply);
        }
        self.tokens.add(&self.endpoint, reply.token.clone());
        Ok(reply)
    }

    /// A failure leaves the write in doubt, unless no request with this stamp can have been applied.
    fn commit_anywhere(
        &mut self,
        request: &CommitRequest,
        mut may_have_arrived: bool,
    ) -> Result<WriteReply, Error> {
        let outcome = self.retrying(|client| {
            client.endpoint.post("/v1/write/commit", request).inspect_err(|error| {
                may_have_arrived |=
                    !matches!(error, Error::Refused { code: ErrorCode::TooLarge, .. });
            })
        });
        outcome.map_err(|cause| match may_have_arrived {
            true => Error::InDoubt { stamp: request.stamp.clone(), cause: cause.into() },
            false => cause,
        })
    }
}
