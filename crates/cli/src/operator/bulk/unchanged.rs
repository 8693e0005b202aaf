//! `import --changed-only`: tells which rows a variable has already. It holds two hashes for each.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use driftwood::flow::Type;
use driftwood_client::{
    Client,
    api::{
        ColumnSchema, JsonRow, ReadRequest, RelationKind, RelationSchema, is_rounded, value_to_json,
    },
};
use serde_json::Value as Json;
use xxhash_rust::xxh3::xxh3_128;

use super::PAGE_ROWS;

/// The rows that an edge showed, less those whose key the file has had since.
pub(super) struct Present<'a> {
    relation: &'a RelationSchema,
    /// By the hash of each key, that of its row. `None` if the key shows several rows.
    rows: HashMap<u128, Option<u128>>,
}

impl<'a> Present<'a> {
    pub fn read(client: &mut Client, relation: &'a RelationSchema) -> Result<Self> {
        let name = &relation.name;
        ensure!(
            !matches!(relation.kind, RelationKind::Counter | RelationKind::PnCounter),
            "an import adds to the counter {name}, so every row is a change; leave out --changed-only"
        );
        ensure!(relation.readable, "--changed-only reads {name}, which this role may not do");
        let (mut rows, limit) = (HashMap::new(), Some(PAGE_ROWS));
        let request = ReadRequest { relation: name.clone(), limit, ..ReadRequest::default() };
        for page in client.pages(request) {
            for row in &page?.rows {
                let (key, values) = relation.columns.split_at(relation.key_len);
                let entry = rows.entry(hash(key, row)).and_modify(|known| *known = None);
                entry.or_insert(Some(hash(values, row)));
            }
        }
        Ok(Self { relation, rows })
    }

    /// Whether writing `row` would change nothing. Only a key's first row can be such: a later one
    /// may have to undo it.
    pub fn has(&mut self, row: &JsonRow) -> bool {
        let columns = &self.relation.columns;
        let (key, values) = columns.split_at(self.relation.key_len);
        let is_known = |name: &String| columns.iter().any(|column| column.name == *name);
        self.rows.remove(&hash(key, row)) == Some(Some(hash(values, row)))
            && row.keys().all(is_known)
    }
}

/// Equal for rows that the edge would store alike in these columns.
pub(super) fn hash(columns: &[ColumnSchema], row: &JsonRow) -> u128 {
    let mut bytes = Vec::new();
    for column in columns {
        let value = row.get(&column.name).unwrap_or(&column.default);
        let real = value.as_f64().filter(|_| column.ty == Type::Real && !is_rounded(value));
        // Adding zero turns −0 into 0, as the edge does.
        let real = real.map(|real| Json::from(real + 0.0));
        let logical = value.as_str().and_then(|text| column.ty.parse(text).ok());
        let stored = real.or(logical.as_ref().map(value_to_json));
        serde_json::to_writer(&mut bytes, stored.as_ref().unwrap_or(value)).expect("it is JSON");
        bytes.push(b',');
    }
    xxh3_128(&bytes)
}
