//! `driftwood write bulk`: operations of any kind, one a line.

use anyhow::{Context, Result};
use driftwood_client::{
    Client,
    api::{Durability, WriteReply},
};

use super::{
    batches,
    input::{Input, json_lines},
};

#[derive(clap::Args)]
#[command(after_help = r#"Each line is an operation, as the HTTP API takes them:
  {"op": "update", "variable": "campaigns", "key": [7], "set": {"cap": 500}}"#)]
#[group(id = "bulk")]
pub struct Options {
    #[command(flatten)]
    input: Input,
}

pub fn run(
    Options { input }: &Options,
    client: &mut Client,
    wait: Durability,
) -> Result<(usize, WriteReply)> {
    let (file, progress) = input.open()?;
    let lines = json_lines(file, "an operation (`driftwood import` takes plain rows)");
    let lines = lines.map(|it| Ok(it?.and_then(|op| Ok(vec![op]))));
    batches::write(lines, input.skip, client, wait, &progress)?.context("there is nothing to write")
}
