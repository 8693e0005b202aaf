//! Writes that count once: an edge stamps the write, and any edge commits the stamp.

use std::time::Instant;

use crate::{
    Client, Error,
    api::{
        CommitRequest, Durability, ErrorCode, Operation, PrepareReply, PrepareRequest, WriteReply,
    },
    client::pause,
};

impl Client {
    /// Applies all of `ops` or none, once. Keep a write to about 5,000 rows.
    ///
    /// An edge that is cut off replies `Saved` even when asked for `Safe`: look at the reply.
    pub fn write(&mut self, ops: Vec<Operation>, wait: Durability) -> Result<WriteReply, Error> {
        let stamp = self.prepare(ops)?;
        self.send_commit(stamp, wait, false)
    }

    /// Has an edge check and stamp `ops`. Nothing changes until the stamp is [committed](Self::commit).
    pub fn prepare(&mut self, ops: Vec<Operation>) -> Result<String, Error> {
        let request = PrepareRequest { ops };
        let PrepareReply { stamp } = self.retrying(|client| {
            client.tokens.before_write(&client.endpoint)?;
            client.endpoint.post("/v1/write/prepare", &request)
        })?;
        Ok(stamp)
    }

    /// Applies a stamp, or settles a write that ended in [`Error::InDoubt`]. However often, it counts
    /// once.
    pub fn commit(&mut self, stamp: String, wait: Durability) -> Result<WriteReply, Error> {
        self.send_commit(stamp, wait, true)
    }

    /// A failure leaves the write in doubt, unless no request with this stamp can have been applied.
    fn send_commit(
        &mut self,
        stamp: String,
        wait: Durability,
        mut may_have_arrived: bool,
    ) -> Result<WriteReply, Error> {
        let (request, started) = (CommitRequest { stamp, wait }, Instant::now());
        let commit = |client: &mut Self| client.endpoint.post("/v1/write/commit", &request);
        let outcome = self.retrying(|client| {
            commit(client).inspect_err(|error| {
                may_have_arrived |=
                    !matches!(error, Error::Refused { code: ErrorCode::TooLarge, .. });
            })
        });
        let mut reply: WriteReply = outcome.map_err(|cause| match may_have_arrived {
            true => Error::InDoubt { stamp: request.stamp.clone(), cause: cause.into() },
            false => cause,
        })?;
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
}
