//! Sealing a ledger, and what is then in doubt.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::JsonKey;

/// Seals a ledger that this edge keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SealRequest {
    /// The ledger.
    pub ledger: u16,
    /// Seal it even if it is not known to have lost all its disks.
    #[serde(default)]
    pub anyway: bool,
}

/// The updates that a sealed ledger has been handed, and that may or may not be in the counts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Doubts {
    /// What they come to for each key. Only the first page has this.
    pub keys: Vec<KeyInDoubt>,
    /// How many each writer handed over.
    pub writers: Vec<WriterInDoubt>,
    /// If more writers follow, the `after` of the next page.
    pub next: Option<String>,
}

/// What the updates in doubt come to for one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KeyInDoubt {
    /// The variable's name.
    pub variable: String,
    /// The key.
    #[schema(value_type = Vec<Value>)]
    pub key: JsonKey,
    /// The value that the key would have from them alone: their sum, say, or their best offer.
    #[schema(value_type = Value)]
    pub value: serde_json::Value,
    /// The most of that which the key's count can lack. To add more would count something twice.
    #[schema(value_type = Value)]
    pub missing_max: serde_json::Value,
}

/// One writer's share of the updates in doubt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WriterInDoubt {
    /// A hash of the device's name and its nonce.
    pub writer: String,
    /// How many updates.
    pub updates: u64,
}
