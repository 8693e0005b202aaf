//! `driftwood schema`, and finding one relation in it.

use anyhow::{Result, bail};
use driftwood_client::{
    Client,
    api::{ColumnSchema, RelationSchema},
};
use serde_json::json;

use super::Connection;
use crate::{answer::Answer, table::table};

/// The headings of [`cells`].
pub const HEADINGS: [&str; 4] = ["name", "kind", "key", "other columns"];

pub fn run(connection: &Connection) -> Result<()> {
    let schema = connection.client()?.schema()?;
    let row = |relation: &RelationSchema| {
        let rights = match (relation.readable, relation.writable) {
            (true, true) => "read, write",
            (true, false) => "read",
            (false, _) => "write",
        };
        cells(relation).into_iter().chain([rights.into()])
    };
    let text = table(HEADINGS.into_iter().chain(["you may"]), schema.relations.iter().map(row));
    Answer::new(text, json!(schema)).print(connection.access.json)
}

/// A relation, as one row of a table.
pub fn cells(relation: &RelationSchema) -> [String; 4] {
    let list = |columns: &[ColumnSchema]| {
        Vec::from_iter(columns.iter().map(|it| format!("{} {}", it.name, it.type_name())))
            .join(", ")
    };
    let (key, rest) = relation.columns.split_at(relation.key_len.min(relation.columns.len()));
    let kind = json!(relation.kind).as_str().unwrap_or_default().replace('_', " ");
    [relation.name.clone(), kind, list(key), list(rest)]
}

/// Or an operator might take its own slice, which is often empty, for the whole view.
pub(super) fn note_own_slice(RelationSchema { name, sliced_by, .. }: &RelationSchema) {
    if !sliced_by.is_empty() {
        eprintln!(
            "{name} is sliced by {}, and this is your token's slice. For another, an operator can \
             give `driftwood read` --claim or --subject.",
            sliced_by.join(" and ")
        );
    }
}

pub(super) fn find(client: &mut Client, name: &str) -> Result<RelationSchema> {
    let mut relations = client.schema()?.relations;
    if client.has_read_tokens() && relations.iter().all(|relation| relation.name != name) {
        // The token may stand for a file that has it.
        client.read_token()?;
        relations = client.schema()?.relations;
    }
    if let Some(relation) = relations.iter().find(|relation| relation.name == name) {
        return Ok(relation.clone());
    }
    let known = Vec::from_iter(relations.into_iter().map(|relation| relation.name)).join(", ");
    if known.is_empty() {
        bail!("this profile's role has no rights; GRANT it some in the SQL file");
    }
    bail!("`{name}` does not exist, or is not granted to this role; use one of {known}")
}
