//! Writes that count once: an edge stamps the write, and any edge commits the stamp.

use std::time::Instant;

use crate::{
    Client, Error,
    api::{
        ColumnLists, CommitRequest, Durability, ErrorCode, Operation, PrepareReply, PrepareRequest,
        WriteReply,
    },
    client::{EDGES_PER_ROUND, pause},
};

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
        let stamp = match self.prepare_in_order(ops.clone()) {
            // A token is void once its seal key is dropped. The edge that gave it has reached it all the same.
            Err(Error::Refused { code: ErrorCode::Invalid, .. })
                if self.tokens.are_from(&self.endpoint) =>
            {
                let request = PrepareRequest { ops, ..Default::default() };
                let PrepareReply { stamp } = self.endpoint.post("/v1/write/prepare", &request)?;
                self.forget_read_tokens();
                stamp
            }
            prepared => prepared?,
        };
        self.send_commit(stamp, wait, false)
    }

    /// Has an edge check and stamp `ops`. Nothing changes until the stamp is [committed](Self::commit).
    pub fn prepare(&mut self, ops: Vec<Operation>) -> Result<String, Error> {
        let request = PrepareRequest { ops, ..Default::default() };
        let PrepareReply { stamp } = self.retrying(|client| {
            client.tokens.before_write(&client.endpoint)?;
            client.endpoint.post("/v1/write/prepare", &request)
        })?;
        Ok(stamp)
    }

    /// The same, but only at an edge that has all that this client has read and written. Where
    /// [`Self::prepare`] would make do with an edge that is behind, this fails.
    pub fn prepare_in_order(&mut self, ops: Vec<Operation>) -> Result<String, Error> {
        self.prepare_lists_in_order(ops, ColumnLists::default())
    }

    /// The same, for operations whose rows may be lists of these `columns`.
    pub fn prepare_lists_in_order(
        &mut self,
        ops: Vec<Operation>,
        columns: ColumnLists,
    ) -> Result<String, Error> {
        let mut request = PrepareRequest { ops, columns, token: None };
        let PrepareReply { stamp } = self.retrying(|client| {
            request.token = client.tokens.for_read(&client.endpoint)?;
            client.endpoint.post("/v1/write/prepare", &request)
        })?;
        Ok(stamp)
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
