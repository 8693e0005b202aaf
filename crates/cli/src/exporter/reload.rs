//! After a take-over, or an exporter of `cd8b256e`, the device tables are read from an edge before any write is merged into them.
//!
//! A new destination lacks the rows that later updates name. After a restore, the destination has states that the
//! edges have lost, and those must beat no later write. So each key then goes on from the edges' state. Its
//! row stays as it was exported until it is written again, since that may be the only copy.
//!
//! A current edge may lack the rows of another side of a split. So they are read once more, from an edge that is
//! [known](super::compare) to have all.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use driftwood::lattice::{DotSet, Lattice};
use driftwood_client::Client;
use driftwood_flow::RelationId;
use driftwood_protocol::export::{RowsPage, RowsRequest};

use super::{schema::Schema, sink::Sink};

/// What the pages so far have in common.
struct Reading<'a> {
    restoration: Option<u64>,
    /// The edits of all edges, for as long as each page has had them.
    all_edits: Option<&'a DotSet>,
}

/// Says whether that was the last reading. It may be interrupted, and another exporter may finish it first.
pub fn run(
    client: &mut Client,
    sink: &mut Sink,
    schema: &Schema,
    all_edits: Option<&DotSet>,
) -> Result<bool> {
    let mut reading = Reading { restoration: None, all_edits };
    for table in schema.device_tables() {
        if !load(table, client, sink, schema, &mut reading)? {
            return Ok(true);
        }
    }
    // Without a table there is no row to lack.
    let is_whole = reading.all_edits.is_some() || reading.restoration.is_none();
    sink.end_reload(reading.restoration, is_whole).map(|()| is_whole)
}

/// Says whether the reload is still to be finished.
fn load(
    table: RelationId,
    client: &mut Client,
    sink: &mut Sink,
    schema: &Schema,
    reading: &mut Reading,
) -> Result<bool> {
    let mut request = RowsRequest { table, after: None, keys: None };
    let mut loaded = HashSet::new();
    let (calendar, restoration) = loop {
        let page = RowsPage::decode(&client.export_rows(&request.encode())?)?;
        let first = *reading.restoration.get_or_insert(page.restoration);
        ensure!(first == page.restoration, "the edges are of two restores; stop the old ones");
        reading.all_edits.take_if(|all| !page.seen.covers(all));
        let states = page.states(table)?;
        let Some(last) = states.last() else { break (page.calendar, first) };
        request.after = Some(last.key.clone());
        let keys = sink.reload(schema, table, first, |table, is_restored, transaction| {
            table.load(&states, is_restored, transaction)
        })?;
        let Some(keys) = keys else { return Ok(false) };
        loaded.extend(keys);
    };
    let done =
        sink.reload(schema, table, restoration, |table, is_restored, it| match is_restored {
            true => table.demote_others(&loaded, calendar, it),
            false => Ok(()),
        });
    Ok(done?.is_some())
}
