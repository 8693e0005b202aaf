//! A long-lived device, driven through standard input. Each command gets exactly one answer.

use std::io::{self, BufReader, IsTerminal};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use driftwood_text::{Lines, NOT_UTF8};
use serde_json::json;

use super::{Action, Folder, sync};
use crate::answer::Answer;

/// The commands of a device's shell. End the input to leave.
#[derive(Parser)]
#[command(multicall = true)]
struct Line {
    #[command(subcommand)]
    action: Action,
}

/// Carries on past a command that fails, but then fails itself at the end, unless a person is typing.
pub fn run(folder: &mut Folder, sync_every: Option<Duration>, as_json: bool) -> Result<()> {
    let _syncing = sync_every.map(|interval| sync::in_background(&folder.device, interval));
    let is_interactive = io::stdin().is_terminal();
    let prompt = || is_interactive.then(|| eprint!("device> "));
    let mut failures = 0;
    prompt();
    let mut lines = Lines::new(BufReader::new(driftwood_text::decode(io::stdin())));
    let mut line = Vec::new();
    while lines.read(&mut line)?.is_some() {
        let text = String::from_utf8(std::mem::take(&mut line)).context(NOT_UTF8)?;
        match obey(folder, text.trim_end_matches(['\r', '\n'])) {
            Ok(None) => {}
            Ok(Some(answer)) => {
                failures += usize::from(answer.shortfall.is_some());
                answer.print(as_json)?;
            }
            Err(error) => {
                failures += 1;
                let message = format!("{error:#}");
                Answer::new(&message, json!({ "error": { "message": message } })).print(as_json)?;
            }
        }
        prompt();
    }
    ensure!(failures == 0 || is_interactive, "{failures} of the commands failed");
    Ok(())
}

/// `None` for a blank line or a comment.
fn obey(folder: &mut Folder, line: &str) -> Result<Option<Answer>> {
    let words = shlex::split(line).context("a quote is not closed")?;
    if words.is_empty() {
        return Ok(None);
    }
    Line::try_parse_from(words)?.action.run(folder).map(Some)
}
