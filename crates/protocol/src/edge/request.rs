//! What an edge's shell may ask of it, and what it gets back.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftwood_flow::{App, Changes, Claims, Date, Edit, Key, RelationId, TallyOp, Value};
use driftwood_lattice::DotSet;
use serde::{Deserialize, Serialize};

use super::{edits::Order, own_adds::Priors};
use crate::{
    Cell, Charter, Doubts, EdgeId, LedgerId, ReadToken, Refusal, SyncRequest, Testimony, WireError,
    WriterId,
    batch::Batch,
    export::{DrainRequest, Page},
    stored,
};

/// The shell's name for a request, to match it with its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Who is asking, as the shell has established from a token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The role, as `GRANT` names it.
    pub role: String,
    /// The device or the user, and what its token says of it.
    pub claims: Claims,
}

impl Caller {
    /// A caller whose token has no named claims.
    pub fn new(subject: &str, role: &str) -> Self {
        Self { role: role.into(), claims: Claims::new(subject) }
    }

    /// The device or the user.
    pub fn subject(&self) -> &str {
        self.claims.subject()
    }
}

/// Something that a client wants. The edge checks the caller's rights.
#[derive(Clone, Debug)]
pub enum Request {
    /// A device's sync. Answered by [`Response::Synced`].
    Sync(Caller, SyncRequest),
    /// Stamps and applies writes. Not safe to retry. Answered by [`Response::Written`].
    Write(Caller, Vec<Write>, Durability),
    /// Stamps writes without applying them. Answered by [`Response::Prepared`].
    Prepare(Caller, Vec<Write>),
    /// Applies stamped writes: at any edge, any number of times, with the effect of once.
    /// The shell must know that an edge made the stamp. Answered by [`Response::Written`].
    Commit(Stamp, Durability),
    /// Another request, whose columns are those of the application with this
    /// [`digest`](driftwood_flow::App::digest). Refused as outdated unless that is in force.
    Under(u64, Box<Request>),
    /// Waits until reads here are at or above the token. Answered by [`Response::Reached`].
    Reach(ReadToken),
    /// Seals one of this edge's ledgers. The shell must know that an administrator asks.
    /// Answered by [`Response::Amended`].
    Seal {
        /// The ledger.
        ledger: LedgerId,
        /// Even if it is not known to have lost all its disks.
        anyway: bool,
    },
    /// What a sealed ledger of this edge's has been handed, by the writers after this one.
    /// Answered by [`Response::Doubts`].
    Doubts(LedgerId, Option<WriterId>),
    /// Ends catching up without the edges that it waits for. The shell must know that an
    /// administrator asks. Answered by [`Response::Amended`].
    StopWaiting,
    /// Lets the agreed date leap as far as this, if most clocks give it. The shell must know that an
    /// administrator asks. Answered by [`Response::Amended`].
    ConfirmDate(driftwood_flow::Date),
    /// Merges a charter into the edge's. The shell must know that the caller is an administrator.
    /// Answered by [`Response::Amended`].
    Amend(Box<Charter>),
    /// Drains the spool. The shell must know that the caller may export. Answered by [`Response::Drained`].
    Drain(DrainRequest),
}

impl Request {
    /// Who asks, if it is a request to write that the edge stamps.
    pub(super) fn caller(&self) -> Option<&Caller> {
        match self {
            Self::Sync(caller, request) if !request.uploads.is_empty() => Some(caller),
            Self::Write(caller, ..) | Self::Prepare(caller, _) => Some(caller),
            _ => None,
        }
    }
}

/// One write. The edits of a request take effect together, and so do its tally operations.
#[derive(Clone, Debug)]
pub enum Write {
    /// To a table.
    Table(Edit),
    /// To a key of a tally.
    Tally(RelationId, Key, TallyOp),
}

impl Write {
    /// Its variable, and values that start with its key.
    pub fn place(&self) -> (RelationId, &[Value]) {
        match self {
            Self::Table(Edit::Insert { table, row }) => (*table, row),
            Self::Table(Edit::Update { table, key, .. } | Edit::Delete { table, key })
            | Self::Tally(table, key, _) => (*table, key),
        }
    }
}

/// How far a write has come, or how far it should come before the reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Durability {
    /// On this edge's disk.
    Saved,
    /// On two edges' disks. An edge that is cut off does not refuse, but answers `Saved`.
    Safe,
}

/// Writes with their identity fixed, so that repeating them changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The digest of the application that it was made under.
    pub(crate) app: u64,
    /// An encoded catalog delta.
    pub(crate) edit: Option<Bytes>,
    #[serde(with = "crate::batch::in_stamp")]
    pub(crate) batch: Option<Box<Batch>>,
    /// The [ties](super::links::Ties) of the stamping edge, whose writes its priors may count. Earlier
    /// releases name that edge's edits here.
    pub(crate) ties: DotSet,
    /// The edits without which its edit might not show. It is safe only when they are.
    #[serde(skip)]
    pub(crate) rests_on: DotSet,
    /// What that edge's totals come to with this write, for the keys that it writes.
    pub(crate) levels: BTreeMap<Cell, u64>,
    /// What an edge that cannot reach the batch's ledger may add the batch to.
    #[serde(skip)]
    pub(crate) priors: Priors,
    /// The digests of the declarations of the variables that it writes. An edge that has them all can
    /// do without the file. Stamps of storage version 7 or earlier name none.
    #[serde(skip)]
    pub(crate) declarations: BTreeSet<u64>,
    #[serde(skip)]
    pub(crate) origin: Box<Origin>,
    /// Its edit lists every key that it deletes, even one that had no row. Only a stamp that rests on edits says so.
    #[serde(skip)]
    pub(crate) lists_deleted_keys: bool,
    /// It belongs to one commit, and is not encoded.
    #[serde(skip)]
    pub(crate) order: Order,
}

/// How the cluster stood when a stamp was prepared. Stamps of release 0.1.0 do not say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// The keepers of its batch's ledger, with their disk incarnations.
    pub keepers: Vec<(EdgeId, [u8; 8])>,
    /// The SQL files, encrypted as for a device that relays them. Empty if every edge had them.
    pub files: Bytes,
    /// For each date, how many of the stamp's row writes expire on it, beside those in its batch.
    #[serde(skip)]
    pub expiries: BTreeMap<Date, u64>,
}

impl Stamp {
    /// The most bytes that the edits of one request may encode to, if they travel in a stamp or a batch.
    pub const EDIT_BYTES_MAX: usize = 8 << 20;
    /// The same for other edits, which travel in pieces.
    pub const PLAIN_EDIT_BYTES_MAX: usize = 16 << 20;
    /// The most that it carries of SQL files: the longest that compiles, and what is kept of those before.
    pub const FILES_BYTES_MAX: usize = (1 << 20) + (256 << 10);
    /// Lost ties leave gaps, which must not make later stamps too long to commit.
    pub(crate) const TIES_BYTES_MAX: usize = 512 << 10;

    /// Whether it was made of a [stranded](super::Stranded) batch, and not by an edge.
    pub(crate) fn names_no_file(&self) -> bool {
        self.app == 0
    }

    /// Has no edge show its edits without what `token` stands for, which the committing edge has
    /// [reached](Request::Reach).
    #[must_use]
    pub fn after(self, token: &ReadToken) -> Self {
        Self { order: Order::after(token), ..self }
    }

    /// What it does to tallies.
    pub fn updates(&self) -> Vec<crate::Update> {
        self.batch.iter().flat_map(|batch| batch.updates()).flat_map(|it| it.unpack()).collect()
    }

    /// Whether it writes a device table of `app`.
    pub fn writes_rows_of(&self, app: &App) -> bool {
        app.device_tables().any(|it| self.declarations.contains(&app[it].declaration_digest()))
    }

    /// The date on which each of its row writes expires, but for those among its [updates](Self::updates).
    pub fn row_expiries(&self) -> impl Iterator<Item = Date> {
        self.origin
            .expiries
            .iter()
            .flat_map(|(&date, &count)| std::iter::repeat_n(date, count as usize))
    }

    /// The stamp as bytes, whose length depends neither on totals nor on the lengths in a set.
    pub fn encode(&self) -> Bytes {
        let padding = stored::padding_for(self.levels.values().copied())
            + self.batch.as_deref().map_or(0, Batch::padding);
        let padding = vec![0; padding].into();
        let (rests_on, priors) = (stored::encode(&self.rests_on), stored::encode(&self.priors));
        let declarations = stored::encode(&self.declarations);
        let origin = stored::encode(&self.origin);
        let lists = match self.origin.expiries.is_empty() {
            true if self.lists_deleted_keys => stored::encode(&true),
            true => Bytes::new(),
            false => {
                [stored::encode(&self.lists_deleted_keys), stored::encode(&self.origin.expiries)]
                    .concat()
                    .into()
            }
        };
        [stored::encode(self), rests_on, priors, declarations, origin, lists, padding]
            .concat()
            .into()
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let (stamp, rest): (Self, _) = stored::decode_front(bytes)?;
        // The first release's stamps do not say what they rest on, so it may be anything.
        if rest.is_empty() {
            return Ok(Self { rests_on: stamp.ties.clone(), ..stamp });
        }
        let (rests_on, rest) = stored::decode_front(rest)?;
        // Later releases each added a part before the padding.
        let is_padding = |rest: &[u8]| rest.iter().all(|&byte| byte == 0);
        let (priors, rest) =
            if is_padding(rest) { (Priors::default(), rest) } else { stored::decode_front(rest)? };
        let (declarations, rest) =
            if is_padding(rest) { (BTreeSet::new(), rest) } else { stored::decode_front(rest)? };
        let (origin, rest): (Box<Origin>, _) =
            if is_padding(rest) { (Box::default(), rest) } else { stored::decode_front(rest)? };
        let (lists_deleted_keys, rest) =
            if is_padding(rest) { (false, rest) } else { stored::decode_front(rest)? };
        let expiries =
            if is_padding(rest) { BTreeMap::new() } else { stored::decode_padded(rest)? };
        let origin = Box::new(Origin { expiries, ..*origin });
        Ok(Self { rests_on, priors, declarations, origin, lists_deleted_keys, ..stamp })
    }
}

/// The answer to a [`Request`] that was not refused.
#[derive(Clone, Debug)]
pub enum Response {
    /// The body of a [`SyncReply`](crate::SyncReply), in chunks.
    Synced(Vec<Bytes>),
    /// How far the writes came, and a token with which any edge will show them.
    Written(Durability, ReadToken),
    /// The stamped writes.
    Prepared(Stamp),
    /// Reads here are now at or above the token.
    Reached,
    /// A page of what is in doubt.
    Doubts(Doubts),
    /// The edge's charter now, and how the edge stands under it.
    Amended(Box<Testimony>),
    /// The next page of the spool.
    Drained(Page),
}

/// Something for the shell to do, *after* it has committed the storage transaction.
#[derive(Debug)]
pub enum Output {
    /// Send a message to another edge. It may be lost, repeated or overtaken.
    Send {
        /// The other edge.
        to: EdgeId,
        /// At most 4 MB.
        message: Bytes,
        /// Whether it carries devices' batches, or receipts for them, rather than gossip.
        is_batches: bool,
        /// Whether a client waits for it or its answer, so that it should not wait for company.
        is_awaited: bool,
    },
    /// Answer a request.
    Reply {
        /// The request.
        id: RequestId,
        /// The answer.
        response: Result<Response, Refusal>,
    },
    /// Keep a pack for devices to fetch. It comes before any reply that names it.
    Pack {
        /// Its name.
        id: crate::download::PackId,
        /// The core keeps no copy.
        bytes: Bytes,
    },
    /// Watched relations have changed, all in one step.
    Changed(Vec<(RelationId, Changes)>),
}
