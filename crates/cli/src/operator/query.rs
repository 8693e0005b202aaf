//! `driftwood query`.

use anyhow::Result;
use driftwood_client::api::QueryRequest;
use serde_json::{Value as Json, json};

use super::{Connection, rows::json_cell};
use crate::{answer::Answer, claims::ReaderOptions, table::table, text::counted};

#[derive(clap::Args)]
pub struct Options {
    /// One SELECT, in which $1 stands for the first parameter, and so on.
    sql: String,
    /// Each is a number, true, false, null, or else text. Text may be in double quotes.
    #[arg(allow_negative_numbers = true)]
    parameters: Vec<String>,
    /// Answer even from an edge that is catching up.
    #[arg(long)]
    stale: bool,
    #[command(flatten)]
    reader: ReaderOptions,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(Options { sql, parameters, stale, reader, connection }: Options) -> Result<()> {
    let parameter = |word: String| {
        let json = word.parse().ok().filter(|it: &Json| !it.is_array() && !it.is_object());
        json.unwrap_or_else(|| word.into())
    };
    let parameters: Vec<Json> = parameters.into_iter().map(parameter).collect();
    let has_number = parameters.iter().any(Json::is_number);
    let request = QueryRequest { sql, parameters, token: None, stale, claims: reader.to_json()? };
    let reply = connection.client()?.query(&request).map_err(|error| match error.to_string() {
        text if has_number && text.contains("CAST") => {
            anyhow::anyhow!(
                "{text}\nA parameter that is text but looks like a number needs quotes: '\"1.50\"'"
            )
        }
        _ => error.into(),
    })?;
    if !reply.current {
        eprintln!("warning: these rows may not be current, since the edge is behind");
    }
    let rows =
        reply.rows.iter().map(|row| reply.columns.iter().map(|name| json_cell(row.get(name))));
    let text = format!("{}\n{}.", table(&reply.columns, rows), counted(reply.rows.len(), "row"));
    Answer::new(text, json!(reply)).print(connection.access.json)
}
