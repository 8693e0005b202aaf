//! A file or standard input, read with a progress bar.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::PathBuf,
};

use anyhow::{Context, Result, anyhow};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::de::DeserializeOwned;

#[derive(clap::Args)]
pub struct Input {
    /// The file [default: standard input].
    pub(super) file: Option<PathBuf>,
    /// Leave out this many lines, to go on after a failure.
    #[arg(long, value_name = "LINES", default_value_t = 0)]
    pub(super) skip: usize,
}

/// What one line of a file says. In CSV it may run on over further lines.
pub(super) struct Line<T> {
    pub number: usize,
    pub content: Result<T>,
}

impl Input {
    pub(super) fn open(&self) -> Result<(impl Read + use<>, ProgressBar)> {
        let (input, length, template): (Box<dyn Read>, _, _) = match &self.file {
            Some(path) if path.as_os_str() != "-" => {
                let file =
                    File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
                let length = file.metadata()?.len();
                (Box::new(file), length, "{bar:40} {msg}, {eta} left")
            }
            _ => (Box::new(io::stdin().lock()), 0, "{spinner} {msg}"),
        };
        let progress = ProgressBar::new(length).with_style(ProgressStyle::with_template(template)?);
        let progress = progress.with_message("Writing").with_finish(ProgressFinish::AndClear);
        Ok((progress.wrap_read(input), progress))
    }
}

/// Each line that is not blank, as JSON. `expected` says what it should be.
pub(super) fn json_lines<T: DeserializeOwned>(
    input: impl Read,
    expected: &'static str,
) -> impl Iterator<Item = Line<T>> {
    let parse = move |line: io::Result<String>| {
        serde_json::from_str(&line?).map_err(|cause| {
            let cause = cause.to_string().replace(" at line 1 column", " at column");
            anyhow!("expected {expected}: {cause}")
        })
    };
    let lines = (1..).zip(BufReader::new(input).lines());
    lines
        .filter(|(_, line)| !line.as_ref().is_ok_and(|line| line.trim().is_empty()))
        .map(move |(number, line)| Line { number, content: parse(line) })
}
