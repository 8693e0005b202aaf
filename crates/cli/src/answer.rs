//! What a command has to say, for people and for programs.

use std::io::{self, Write};

use serde_json::Value as Json;

pub struct Answer {
    pub text: String,
    pub json: Json,
    /// Why the command fell short of its aim, though it has something to report.
    pub shortfall: Option<&'static str>,
}

impl Answer {
    pub fn new(text: impl Into<String>, json: Json) -> Self {
        Self { text: text.into(), json, shortfall: None }
    }

    /// Prints a command's only answer, and fails if it fell short.
    pub fn conclude(&self, as_json: bool) -> anyhow::Result<()> {
        self.print(as_json)?;
        self.shortfall.map_or(Ok(()), |shortfall| Err(anyhow::anyhow!(shortfall)))
    }

    pub fn print(&self, as_json: bool) -> anyhow::Result<()> {
        let line = if as_json { &self.json.to_string() } else { &self.text };
        match writeln!(io::stdout(), "{line}") {
            // The reader has all that it wants, as with `| head`. Nothing is left to flush.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(0),
            written => Ok(written?),
        }
    }
}
