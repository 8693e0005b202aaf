//! What a device and an edge say to each other: updates go up, and pieces of views come down.
//!
//! An edge keeps nothing about a device between requests, so any request may go to any edge, any
//! number of times.

use bytes::Bytes;
use driftwood_flow::RelationId;
use serde::{Deserialize, Serialize};

use crate::{
    Caller, Check, Epoch, LedgerId, Mark, RelayReply, RelayRequest, Run, Sdk, Span, SqlFile,
    Unreflected, Verdict, VersionId, download,
};

/// One request of a sync.
#[derive(Clone, Debug)]
pub struct SyncRequest {
    /// The library that sends it.
    pub sdk: Sdk,
    /// The cluster's version of the application, as far as the device has heard.
    pub version: VersionId,
    /// At most [`Self::UPLOADS_MAX`]: one for each writer that has something unfolded.
    pub uploads: Vec<Upload>,
    /// At most [`Self::DOWNLOADS_MAX`], each for another relation.
    /// They are answered after the uploads, and reflect them.
    pub downloads: Vec<download::Request>,
    /// Earlier updates that the downloads must reflect too. At most [`Self::UPLOADS_MAX`].
    pub unreflected: Vec<Unreflected>,
    /// Whether the cluster still has what the device was shown in an earlier epoch.
    pub check: Option<Box<Check>>,
    /// Whether a download may be answered with the name of a [pack](download::Fetch).
    pub takes_packs: bool,
    /// The edits that the device takes from edge to edge. Without downloads, only its question is sent.
    pub relay: RelayRequest,
    /// What the uploads were saved under. With it, the edge may [decline](Declined) single writes.
    /// Without, one write that is not allowed fails the request.
    pub saved_under: Option<Box<SavedUnder>>,
}

/// The token and the SQL file under which all the writes in a request were saved.
#[derive(Clone, Debug, Default)]
pub struct SavedUnder {
    /// Empty if it had the role and the claims of the request's own token.
    pub token: String,
    /// The digest of the game's SQL file. `None` if the device cannot be sure of the token, and then
    /// nothing is refused for good without `files`.
    pub file: Option<u64>,
    /// In place of `file`, if a reset or another game has come between: the files that the device followed
    /// until then, and the games' with the number 0. Only an edge that has them all refuses anything for good.
    pub files: Vec<VersionId>,
    /// The role that the device took the token to have. One that names none has its issuer's, which may
    /// have been replaced since. Empty if the game does not say.
    pub role: String,
    /// Whom `token` names, if the edge's shell has found its signature good. It is never sent.
    pub caller: Option<Caller>,
}

/// Whole writes that an edge does not take. It has then taken nothing of their upload, whose receipt
/// only says how the writer stands at the upload's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Declined {
    /// The upload's place in the request.
    pub upload: usize,
    /// How many of the writer's updates come before them.
    pub after: u64,
    /// The place of their last.
    pub last: u64,
    /// The token under which they were saved forbids them, by the SQL file that every edge has.
    pub is_final: bool,
}

/// Some of one writer's writes, each whole. With none, it only asks how the writer stands.
#[derive(Clone, Debug)]
pub struct Upload {
    /// The writer's home.
    pub ledger: LedgerId,
    /// The device's name for the writer: see [`WriterId::of_device`](crate::WriterId::of_device).
    pub nonce: u64,
    /// The place before the first of the updates.
    pub base: Mark,
    /// Encoded [`Updates`](crate::Updates).
    pub updates: Bytes,
    /// Only without updates: so many before `base` were refused for good. The ledger takes their stamps and
    /// counts nothing, so that no copy of the device can deliver them.
    pub withdrawn: u64,
}

/// An edge's answer to a [`SyncRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncReply {
    /// One for each upload that was taken, in order. That is at least the first. The edge leaves those
    /// that would cost too much at once, and the device sends them again.
    pub receipts: Vec<Receipt>,
    /// The updates for sealed ledgers that may not show in the counts. The others will, once safe.
    pub in_doubt: Vec<InDoubt>,
    /// The writes that the device must leave out.
    pub declined: Vec<Declined>,
    /// The ledgers that this edge keeps.
    pub homes: Vec<Home>,
    /// The cluster's sealed ledgers. Devices write elsewhere, and hand over again what they hold.
    pub sealed: Vec<LedgerId>,
    /// Changes whenever the whole cluster is restored from a backup.
    pub restoration: u64,
    /// The restores that this one [undoes](crate::undoes).
    pub undone_restorations: Vec<u64>,
    /// Changes whenever the cluster may have lost a disk.
    pub epoch: Epoch,
    /// The answer to the request's check, unless the edge is catching up.
    pub verdict: Option<Verdict>,
    /// The edge took the uploads, but cannot answer downloads yet, or knows that it is behind the
    /// others: ask another.
    pub catching_up: bool,
    /// Whether the edge has the device's edits, and more for the device to carry.
    pub relay: RelayReply,
    /// Its lists are the best that it has, but may lack what other edges took over five seconds ago.
    pub may_be_stale: bool,
    /// The lists may be stale, and the edge is busy but on time. Others would do no better, and to ask them
    /// would keep them late.
    pub is_best_effort: bool,
    /// The [digests](driftwood_flow::RowWrite::digest) of the uploads' row writes that have had no effect.
    pub overruled: Vec<u64>,
    /// Some edge is out of its reach, so the cluster may have a later SQL file.
    pub may_lack_files: bool,
    /// A view that was asked for has outgrown its room at this edge, so its piece is empty.
    pub suspended: Option<RelationId>,
    /// Some of the device's updates may change a list, and no keeper has shown them to this edge.
    pub lacks_own_updates: bool,
    /// The date that most edges' clocks have reached. It closes old days.
    pub agreed_date: Option<driftwood_flow::Date>,
    /// The edge's own clock says that this is today, and so have most others within seconds.
    pub is_date_confirmed: bool,
    /// The edge's clock, in seconds since 1970. Only with `agreed_date`.
    pub unix_s: Option<i64>,
    /// Differs between edges, and after a restart. A run that has shown an update goes on showing it.
    pub run: u64,
    /// The edge's version, unless that is the one that the device has.
    pub version: Option<SqlFile>,
    /// One for each download, in order; none while catching up. One is empty if the edge's version
    /// is later and has another edition, or does not let the device read the relation, or if the edge
    /// must first have edits or a SQL file that the device carries.
    pub pieces: Vec<Bytes>,
}

/// What became of an [`Upload`]. Unless some were [`Declined`], the updates are on this edge's disk.
/// An edge that lacks the cluster's rules may yet drop them, and tells nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// These updates are on two edges' disks. That says nothing of the writer's earlier ones.
    pub safe: bool,
    /// How the writer stands at one of its keepers, if one answered in time.
    pub standing: Option<Standing>,
    /// What another keeper has counted, if that is more. It may have a clone's updates under the
    /// same stamps, which only the device can tell.
    pub further: Option<Mark>,
    /// The ledger has lost all its disks, and calls nothing safe until it is sealed or restored.
    pub is_destroyed: bool,
}

/// A run of an upload's updates, of which nobody can tell whether the counts have them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InDoubt {
    /// The upload's place in the request.
    pub upload: usize,
    /// How many of the writer's updates come before the run.
    pub after: u64,
    /// The place of its last.
    pub last: u64,
}

/// How far a keeper has come with a writer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The last span that it has counted, of those that start below the upload's end. If that lacks
    /// something which the device still holds, the device sends again from its own folded mark. If its
    /// end is not a place in the device's own sequence, and the device still writes under this writer,
    /// the writer was cloned.
    pub applied: Span,
    /// Every keeper has these updates, so the device may forget them. It is the last such run that
    /// starts below the upload's end.
    pub folded: Run,
    /// The upload disagreed with what was counted before under the same stamps.
    pub forked: bool,
    /// Some updates up to here may not count, though `applied` has them. A total from lost disks may
    /// hide them, or clones have used the same stamps.
    pub skipped: u64,
    /// In a sealed ledger, the writer's mark in the summary. Updates up to there are taken to be
    /// counted already, so it too must be a place in the device's own sequence.
    pub summarized: Option<Mark>,
}

/// A ledger that a device could take as its home.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Home {
    /// The ledger.
    pub ledger: LedgerId,
    /// Whether all its keepers answer, so that it can fold.
    pub complete: bool,
}

impl SyncRequest {
    /// The most uploads in one request.
    pub const UPLOADS_MAX: usize = 16;
    /// The most downloads in one request.
    pub const DOWNLOADS_MAX: usize = 16;
    /// The most bytes in one encoded request.
    pub const BYTES_MAX: usize = 4 << 20;
}
