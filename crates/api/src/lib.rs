//! The JSON that the HTTP API takes and gives. `docs/building/http.md` shows it in use.
//!
//! A row is an object with a member for each column. A key is an array of the key's columns, in
//! order. `BYTEA` is standard base64. `DATE`, `TIMESTAMPTZ`, `NUMERIC` and `UUID` are strings.

mod amend;
mod cluster;
mod column_lists;
mod copies;
mod credentials;
mod device_count;
mod error;
mod explain;
mod export;
pub mod files;
mod findings;
mod profile;
mod read;
mod schema;
mod sealing;
mod status;
mod values;
mod verdict;
mod webhooks;
mod write;

pub use amend::{AmendQuery, DateConfirmation};
pub use cluster::{ClusterStatus, EdgeReport, Survey};
pub use column_lists::ColumnLists;
pub use copies::{LedgerReport, list};
pub use credentials::{Credentials, ENDORSEMENT_HEADER};
pub use device_count::DeviceCount;
pub use driftwood_protocol::{Charter, Testimony};
pub use error::{ErrorBody, ErrorCode, ErrorDetail};
pub use explain::{Graph, GraphNode, Reason, Trail, Why, WhyRequest};
pub use export::{ExportBacklog, ExportSource};
pub use profile::Profile;
pub use read::{
    Change, Condition, Digest, Digests, Page, QueryReply, QueryRequest, ReadRequest, ReadScope,
    ReadTokenReply, ReadTokenRequest, ThresholdRequest, split_event_id,
};
pub use schema::{ColumnSchema, MergeRule, RelationKind, RelationSchema, Schema, Whoami};
pub use sealing::{Doubts, KeyInDoubt, SealRequest, WriterInDoubt};
pub use status::{EdgeList, EdgeStatus, Health, LedgerStatus, ProcessCost, Progress, Traffic};
pub use values::{
    JsonKey, JsonRow, columns_from_json, is_rounded, key_from_json, row_from_json,
    row_from_json_with, row_to_json, value_from_json, value_from_text, value_to_json,
    whole_key_from_json,
};
pub use verdict::Severity;
pub use webhooks::{SENDERS_LEDGER, Webhook, WebhookId, WebhookStatus};
pub use write::{
    CommitRequest, Durability, Operation, PrepareReply, PrepareRequest, WriteReply, WriteRequest,
};
