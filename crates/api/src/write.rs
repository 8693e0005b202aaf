//! Writes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ColumnLists, JsonKey, JsonRow};

/// One or many operations, applied all or not at all. Sending it twice applies it twice: to retry
/// safely, prepare and commit instead.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WriteRequest {
    /// The operations, in order.
    #[schema(min_items = 1)]
    pub ops: Vec<Operation>,
    /// What to wait for before replying.
    #[serde(default)]
    pub wait: Durability,
}

/// A change to one key of one variable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    /// Puts a row in a table, in place of any with its key; or a key in a set; or raises a flag.
    Insert {
        /// The variable's name.
        variable: String,
        /// The row. A column that is left out takes its default.
        #[schema(value_type = Object)]
        row: JsonRow,
    },
    /// Changes some columns of a table's row, which must exist.
    Update {
        /// The table's name.
        variable: String,
        /// The row's key.
        #[schema(value_type = Vec<Value>)]
        key: JsonKey,
        /// The new values.
        #[schema(value_type = Object)]
        set: JsonRow,
    },
    /// Takes a row out of a table, or a key out of a set.
    Delete {
        /// The variable's name.
        variable: String,
        /// The key.
        #[schema(value_type = Vec<Value>)]
        key: JsonKey,
    },
    /// Adds to a counter.
    Add {
        /// The counter's name.
        variable: String,
        /// The key.
        #[schema(value_type = Vec<Value>)]
        key: JsonKey,
        /// How much. Only a counter that also goes down takes a negative amount.
        amount: i64,
    },
    /// Offers a value to a maximum or a minimum.
    Offer {
        /// The variable's name.
        variable: String,
        /// The key.
        #[schema(value_type = Vec<Value>)]
        key: JsonKey,
        /// The value.
        value: i64,
    },
}

impl Operation {
    /// Its variable and the values that it gives by name, if it gives any.
    pub fn cells(&mut self) -> Option<(&String, &mut JsonRow)> {
        match self {
            Self::Insert { variable, row } | Self::Update { variable, set: row, .. } => {
                Some((variable, row))
            }
            _ => None,
        }
    }

    /// The name of the variable that it changes.
    pub fn variable(&self) -> &str {
        let (Self::Insert { variable, .. }
        | Self::Update { variable, .. }
        | Self::Delete { variable, .. }
        | Self::Add { variable, .. }
        | Self::Offer { variable, .. }) = self;
        variable
    }
}

/// How far a write has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Durability {
    /// On this edge's disk.
    #[default]
    Saved,
    /// On two edges' disks (one, in a cluster of one).
    Safe,
}

/// A write that the edge has taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WriteReply {
    /// What the write has reached. An edge that is cut off says `saved` even when asked for `safe`.
    pub state: Durability,
    /// A read token: a read that brings it, at any edge, reflects this write. For a counter, that
    /// means at least the total that this edge showed just after it.
    pub token: String,
    /// How many of its operations count nowhere, since their day has closed and their tally is not exported.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub expired: u64,
    /// How many rows of tables that devices write it has left as they were, since they had a later write
    /// by the time that its stamp was committed.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub overruled: u64,
}

/// Operations to check and stamp, without applying them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PrepareRequest {
    /// The operations, in order.
    #[schema(min_items = 1)]
    pub ops: Vec<Operation>,
    /// For some tables, the names of the columns that their rows give as a list under the empty name.
    #[serde(default, skip_serializing_if = "ColumnLists::is_empty")]
    #[schema(value_type = Object)]
    pub columns: ColumnLists,
    /// A read token. The edge first waits until it holds all that this stands for, as for a read, so
    /// that the write replaces those rows and is not concurrent with them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// A write that is ready to commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PrepareReply {
    /// The whole write, sealed. Only the caller who prepared it can commit it.
    pub stamp: String,
}

/// Applies a prepared write. However often it is sent, and to whichever edges, it counts once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CommitRequest {
    /// What preparing gave.
    pub stamp: String,
    /// What to wait for before replying.
    #[serde(default)]
    pub wait: Durability,
    /// A read token. The edge first waits until it holds all that this stands for, so that no edge
    /// shows the write without that. The token of the reply then stands for this one and for the
    /// write, and leaves out edits that only the preparing edge had, which may have been lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

impl From<driftwood_protocol::Durability> for Durability {
    fn from(durability: driftwood_protocol::Durability) -> Self {
        match durability {
            driftwood_protocol::Durability::Saved => Self::Saved,
            driftwood_protocol::Durability::Safe => Self::Safe,
        }
    }
}

impl From<Durability> for driftwood_protocol::Durability {
    fn from(durability: Durability) -> Self {
        match durability {
            Durability::Saved => Self::Saved,
            Durability::Safe => Self::Safe,
        }
    }
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}
