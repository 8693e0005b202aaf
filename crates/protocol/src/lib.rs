//! What replicas say to each other, without IO, clocks or randomness.
//!
//! A device and an edge exchange a [`SyncRequest`] and a [`SyncReply`]: [`Updates`] go up, and a
//! [`download`] comes down. An [`Edge`] counts the updates, and gossips with other edges. Each is
//! driven by a shell, which supplies the time, the network and the [`Storage`].

mod basis;
mod batch;
pub mod batch_pieces;
mod cell;
mod charter;
mod check;
pub mod device;
pub mod download;
mod edge;
pub mod export;
mod layout;
mod migration;
mod ranges;
mod refusal;
mod relay;
mod remnant;
mod sdk;
mod storage;
mod stored;
mod sync;
mod unreflected;
mod updates;
mod version;
mod wire;

pub use basis::Overflow;
pub use batch::{Mark, Update, WriterId};
pub use cell::Cell;
pub use charter::{
    Charter, Coordinator, CoordinatorError, Election, Endorsement, Endorsements, Goal, Issuer,
    Issuers, Keys, LedgerCopy, MemberRecord, Newcomer, Progress, Proposal, Restores, Revocations,
    Roster, Seals, Secrets, Settings, Testimony, Versions, Webhook, Webhooks, undoes,
};
pub use check::{Check, Claims, Epoch, Ticket, Verdict};
pub use edge::{
    Caller, CellInDoubt, Doubts, Durability, Edge, Holdings, LedgerStatus, Millis, Outage, Output,
    ReadToken, RepairWait, Request, RequestId, Response, Salvage, SnapshotEdits, Staleness, Stamp,
    Status, StoredForm, StoredRun, Stranded, Tuning, Write, copy_ledger, stored_edits, stored_runs,
};
pub use layout::{EdgeId, Layout, LayoutError, LedgerId, Stage};
pub use migration::{STORAGE_VERSION, STORAGE_VERSIONS, migrate, version_by_records};
pub use ranges::{Run, Span};
pub use refusal::Refusal;
pub use relay::{Coverage, RelayKeys, RelayReply, RelayRequest};
pub use remnant::Remnant;
pub use sdk::{Sdk, SdkVersion};
pub use storage::{MemoryStorage, OpenError, Start, Storage};
pub use sync::{
    Declined, Home, InDoubt, Receipt, SavedUnder, Standing, SyncReply, SyncRequest, Upload,
};
pub use unreflected::{SafePrefix, Unreflected};
pub use updates::Updates;
pub use version::{SqlFile, Version, VersionId};
pub use wire::{PROTOCOL_VERSION, WireError};
