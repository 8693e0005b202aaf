//! What a command has to say, for people and for programs.

use std::io::{self, Write};

use serde_json::Value as Json;

use crate::terminal::harmless;

pub struct Answer {
    pub text: String,
    pub json: Json,
    /// Why the command fell short of its aim, though it has something to report.
    pub shortfall: Option<&'static str>,
    has_taken_effect: bool,
}

/// Ends a listing whose reader has all that it wants, as with `| head`. That is no failure.
#[derive(Debug, thiserror::Error)]
#[error("the reader of the output has ended")]
pub struct ReaderEnded;

impl Answer {
    /// An answer that is the command's whole job, which so fails if that cannot be printed.
    pub fn new(text: impl Into<String>, json: Json) -> Self {
        Self { text: text.into(), json, shortfall: None, has_taken_effect: false }
    }

    /// The report of a change. Failing to print it fails nothing, or a script would make the change again.
    pub fn of_change(text: impl Into<String>, json: Json) -> Self {
        Self { has_taken_effect: true, ..Self::new(text, json) }
    }

    /// Prints a command's only answer, and fails if it fell short.
    pub fn conclude(&self, as_json: bool) -> anyhow::Result<()> {
        self.print(as_json)?;
        self.shortfall.map_or(Ok(()), |shortfall| Err(anyhow::anyhow!(shortfall)))
    }

    /// The command goes on, even if nobody reads its output any more.
    pub fn print(&self, as_json: bool) -> anyhow::Result<()> {
        match self.print_item(as_json) {
            Err(error) if error.is::<ReaderEnded>() => Ok(()),
            Err(error) if self.has_taken_effect => {
                _ = writeln!(
                    io::stderr(),
                    "warning: it took effect, but the report is lost: {error}"
                );
                Ok(())
            }
            printed => printed,
        }
    }

    /// For a command that only lists, and so may stop with [`ReaderEnded`].
    pub fn print_item(&self, as_json: bool) -> anyhow::Result<()> {
        let line = if as_json { &self.json.to_string() } else { &self.text };
        match writeln!(io::stdout(), "{}", harmless(line)) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(ReaderEnded.into()),
            written => Ok(written?),
        }
    }
}
