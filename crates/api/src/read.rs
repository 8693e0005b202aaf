//! Reads, thresholds, read tokens, changes and digests.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{JsonKey, JsonRow};

/// Asks for the rows under a key, or for a page.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadRequest {
    /// The variable's or view's name.
    pub relation: String,
    /// Only rows that start with these values: a key, or its first columns.
    #[serde(default)]
    #[schema(value_type = Vec<Value>)]
    pub key: JsonKey,
    /// Only rows that match each of these terms. A term is a test such as `cap >= 100` or
    /// `name = "Oat milk"`, or else part of any column. A page may then be empty and still have a `next`.
    pub search: Option<String>,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// The most rows to give: 1,000 unless set.
    #[schema(minimum = 1, maximum = 100_000)]
    pub limit: Option<u32>,
    /// A read token. The edge answers only once it holds all that the token stands for.
    pub token: Option<String>,
    /// Answer even while catching up, when the rows may be older than some shown before.
    #[serde(default)]
    pub stale: bool,
    /// For the role `operator`: answer as for a token with these claims, whose subject is `sub`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub claims: Option<JsonRow>,
}

/// Some rows, in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page {
    /// The rows.
    #[schema(value_type = Vec<Object>)]
    pub rows: Vec<JsonRow>,
    /// How many rows the whole variable or view has, or the whole slice of a sliced view.
    pub total: u64,
    /// If more rows follow, what to pass as `after`. It is good at any edge.
    pub next: Option<String>,
    /// A read token: a read that brings it, at any edge, shows nothing older than this.
    pub token: String,
    /// Whether the edge was catching up.
    pub stale: bool,
    /// Whether the edge can tell that it shows every write that is five seconds old, but for those across a partition.
    #[serde(default)]
    pub current: bool,
    /// Present if a neighbour of the edge is silent, so that writes from across a partition may be missing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub misses_edges: bool,
}

/// One `SELECT`, over what the caller may read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QueryRequest {
    /// The query, in which `$1` stands for the first parameter, and so on.
    pub sql: String,
    /// Each is null, a boolean, a number or a string. A string becomes the date, time, exact number or UUID that it meets.
    #[serde(default)]
    #[schema(value_type = Vec<Value>)]
    pub parameters: JsonKey,
    /// A read token. The edge answers only once it holds all that the token stands for.
    pub token: Option<String>,
    /// Answer even while catching up, when the rows may be older than some shown before.
    #[serde(default)]
    pub stale: bool,
    /// For the role `operator`: answer as for a token with these claims, whose subject is `sub`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub claims: Option<JsonRow>,
}

/// The whole answer to a query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryReply {
    /// The names of the columns, in order.
    pub columns: Vec<String>,
    /// The rows, in order.
    #[schema(value_type = Vec<Object>)]
    pub rows: Vec<JsonRow>,
    /// A read token: a read that brings it, at any edge, shows nothing older than this.
    pub token: String,
    /// Whether the edge was catching up.
    pub stale: bool,
    /// As in a page.
    pub current: bool,
    /// As in a page.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub misses_edges: bool,
}

/// Waits until a key meets a condition that, once true, stays true. The answer is a page with
/// that key's row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ThresholdRequest {
    /// The tally's or view's name.
    pub variable: String,
    /// The key.
    #[schema(value_type = Vec<Value>)]
    pub key: JsonKey,
    /// The column that `at_least` or `at_most` tests: the last unless set.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub column: Option<String>,
    /// The condition.
    pub until: Condition,
    /// How long to wait: 5,000 unless set.
    #[schema(minimum = 1, maximum = 60_000)]
    pub timeout_ms: Option<u32>,
}

/// A monotone condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// A grow-only counter, a maximum, or a sum or count of what only grows, is at least this.
    AtLeast(i64),
    /// A minimum is at most this.
    AtMost(i64),
    /// A grow-only set has the key, or its flag is raised, or a view has a row that cannot leave it.
    Present,
}

/// Asks for one token that stands for some reads made now, without their rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadTokenRequest {
    /// What the token should stand for. Give none if you only join tokens.
    #[schema(max_items = 64)]
    pub reads: Vec<ReadScope>,
    /// An earlier token, for which the new one stands too.
    pub token: Option<String>,
    /// And another: this is how to join two.
    pub also: Option<String>,
}

/// A variable or a view, or one key of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadScope {
    /// The variable's or view's name.
    pub relation: String,
    /// The key; without one, every row.
    #[serde(default)]
    #[schema(value_type = Vec<Value>)]
    pub key: JsonKey,
}

/// A read token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadTokenReply {
    /// Pass it with a read, at any edge.
    pub token: String,
}

/// The data of a `change` event: take these rows out, then put those in.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Change {
    /// Rows that have left.
    #[schema(value_type = Vec<Object>)]
    pub removed: Vec<JsonRow>,
    /// Rows that have entered.
    #[schema(value_type = Vec<Object>)]
    pub added: Vec<JsonRow>,
}

/// The two parts of an event's `id`: a place in one edge's stream, and a read token.
pub fn split_event_id(id: &str) -> Option<(&str, &str)> {
    id.split_once('.')
}

/// A digest of each variable and view that the caller may read, all taken at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Digests {
    /// In the order of declaration.
    pub relations: Vec<Digest>,
    /// Whether the edge was catching up.
    pub stale: bool,
}

/// Edges that show the same rows give the same digest.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Digest {
    /// The variable's or view's name.
    pub name: String,
    /// How many rows it has.
    pub rows: u64,
    /// Sixteen hexadecimal digits.
    pub digest: String,
}
