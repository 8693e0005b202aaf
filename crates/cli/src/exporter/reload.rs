//! After a take-over, or an exporter of `cd8b256e`, the device tables are read from an edge before any write is merged into them.
//!
//! A new destination lacks the rows that later updates name. After a restore, the destination has states that the
//! edges have lost, and those must beat no later write. So each key then goes on from the edges' state. Its
//! row stays as it was exported until it is written again, since that may be the only copy.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use driftwood_client::Client;
use driftwood_flow::{App, RelationId};
use driftwood_protocol::export::{RowsPage, RowsRequest};

use super::sink::Sink;

/// It may be interrupted, and another exporter may finish it first.
pub fn run(client: &mut Client, sink: &mut Sink, app: &App) -> Result<()> {
    let (mut restoration, mut is_whole) = (None, true);
    for table in app.device_tables().filter(|&it| app[it].is_exported()) {
        if !load(table, client, sink, app, &mut restoration, &mut is_whole)? {
            return Ok(());
        }
    }
    if !is_whole {
        eprintln!(
            "Some edge is out of reach, so the next start reads the rows that devices write again."
        );
    }
    sink.end_reload(restoration, is_whole)
}

/// Says whether the reload is still to be finished.
fn load(
    table: RelationId,
    client: &mut Client,
    sink: &mut Sink,
    app: &App,
    restoration: &mut Option<u64>,
    is_whole: &mut bool,
) -> Result<bool> {
    let (mut request, mut loaded) = (RowsRequest { table, after: None }, HashSet::new());
    let calendar = loop {
        let page = RowsPage::decode(&client.export_rows(&request.encode())?)?;
        let first = *restoration.get_or_insert(page.restoration);
        ensure!(first == page.restoration, "the edges are of two restores; stop the old ones");
        *is_whole &= page.is_whole;
        let states = page.states(table)?;
        let Some(last) = states.last() else { break page.calendar };
        request.after = Some(last.key.clone());
        let keys = sink.reload(app, table, first, |table, is_restored, transaction| {
            table.load(&states, is_restored, transaction)
        })?;
        let Some(keys) = keys else { return Ok(false) };
        loaded.extend(keys);
    };
    let restoration = restoration.expect("there has been a page");
    let done =
        sink.reload(app, table, restoration, |table, is_restored, transaction| match is_restored {
            true => table.demote_others(&loaded, calendar, transaction),
            false => Ok(()),
        });
    Ok(done?.is_some())
}
