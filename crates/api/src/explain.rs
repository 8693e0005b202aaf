//! How views are derived: their graph, and why one has a row or lacks it.

use driftwood_flow::{self as flow, App, Outline, Relation};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{JsonKey, JsonRow, RelationKind, row_to_json, schema::remark};

/// Asks why a view has rows under a key, or has none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WhyRequest {
    /// The view's name.
    pub view: String,
    /// The key, or its first columns.
    #[schema(value_type = Vec<Value>)]
    pub key: JsonKey,
    /// A read token.
    pub token: Option<String>,
    /// For the role `operator`: answer as for a token with these claims, whose subject is `sub`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub claims: Option<JsonRow>,
}

/// Why a view has rows under a key, or has none, at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Why {
    /// Whether it has any. This is read from the view itself, so it is right even if `cut_short`.
    pub showing: bool,
    /// The ways in which such a row is derived, and then those in which it nearly is.
    pub trails: Vec<Trail>,
    /// How many more there are.
    pub trails_left_out: usize,
    /// Whether the search gave up before it had found them all. Give more of the key.
    pub cut_short: bool,
    /// Whether the edge was current, as for a page of rows.
    #[serde(default)]
    pub current: bool,
    /// Present if a neighbour of the edge is silent, so that writes from across a partition may be missing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub misses_edges: bool,
    /// A sentence, if the view reads a local table, so that a device's own answer may differ.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub caveat: Option<String>,
}

/// One way from the variables to a row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Trail {
    /// The view's row, if every reason holds. Examples have none.
    #[schema(value_type = Option<Object>)]
    pub row: Option<JsonRow>,
    /// In the order in which they were met.
    pub reasons: Vec<Reason>,
}

/// Something that is so, and counts for or against a row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Reason {
    /// Whether it counts for the row.
    pub holds: bool,
    /// One sentence, for people.
    pub text: String,
    /// For a sum or a count: a few of the rows that are in it, and a few that nearly are.
    #[schema(no_recursion)]
    pub examples: Vec<Trail>,
}

/// The variables, the operators over them, and the views at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Graph {
    /// Each after its inputs.
    pub nodes: Vec<GraphNode>,
}

/// A variable, an operator or a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GraphNode {
    /// The relation's name, or the operator with its expressions.
    pub label: String,
    /// What relation it is, unless it is an operator.
    pub kind: Option<RelationKind>,
    /// A relation's `remark`, as in the schema.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remark: Option<String>,
    /// The places in `nodes` of those that it reads.
    pub inputs: Vec<usize>,
    /// Whether it is an operator that whoever holds the view runs, devices too.
    pub runs_on_holder: bool,
    /// How many rows a relation has.
    pub rows: Option<u64>,
    /// A running total, whose growth is the node's rate: for a counter all that was added to it,
    /// and otherwise rows that entered or left. Null for what is not computed by itself.
    pub activity: Option<u64>,
}

impl Trail {
    /// The JSON form of `trail`, whose row is one of `view` if that is given.
    pub fn new(trail: flow::Trail, view: Option<&Relation>) -> Self {
        let reason = |flow::Reason { holds, text, examples }| {
            let examples = examples.into_iter().map(|example| Self::new(example, None)).collect();
            Reason { holds, text, examples }
        };
        Self {
            row: view.zip(trail.row).map(|(view, row)| row_to_json(view, &row)),
            reasons: trail.reasons.into_iter().map(reason).collect(),
        }
    }
}

impl Graph {
    /// The shape of `outline`, without figures.
    pub fn new(app: &App, outline: &Outline) -> Self {
        let nodes = outline.nodes.iter().map(|node| GraphNode {
            label: node.label.clone(),
            kind: node.relation.map(|id| RelationKind::of(&app[id])),
            remark: node.relation.and_then(|id| remark(app, id)),
            inputs: node.inputs.clone(),
            runs_on_holder: node.runs_on_holder,
            rows: None,
            activity: None,
        });
        Self { nodes: nodes.collect() }
    }
}
