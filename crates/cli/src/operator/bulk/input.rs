//! A file or standard input, read with a progress bar.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    iter,
    path::PathBuf,
};

use anyhow::{Context, Result, anyhow};
use driftwood_text::{Lines, NOT_UTF8};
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
///
/// An error in its content can be skipped. One in place of a `Line` cannot: what follows is unreadable.
pub(super) struct Line<T> {
    pub number: usize,
    pub content: Result<T>,
}

impl<T> Line<T> {
    pub fn and_then<U>(self, convert: impl FnOnce(T) -> Result<U>) -> Line<U> {
        Line { number: self.number, content: self.content.and_then(convert) }
    }
}

impl Input {
    pub(super) fn open(&self) -> Result<(impl BufRead + use<>, ProgressBar)> {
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
        let text = driftwood_text::decode(progress.wrap_read(input));
        Ok((BufReader::with_capacity(64 << 10, text), progress))
    }
}

/// Each line that is not blank, as JSON. `expected` says what it should be.
pub(super) fn json_lines<T: DeserializeOwned>(
    input: impl BufRead,
    expected: &'static str,
) -> impl Iterator<Item = Result<Line<T>>> {
    let parse = move |line: &[u8]| {
        let text = str::from_utf8(line).map_err(|_| anyhow!(NOT_UTF8))?;
        serde_json::from_str(text.trim_end()).map_err(|cause| {
            let cause = cause.to_string().replace(" at line 1 column", " at column");
            anyhow!("expected {expected}: {cause}")
        })
    };
    let (mut lines, mut line) = (Lines::new(input), Vec::new());
    iter::from_fn(move || {
        loop {
            line.clear();
            match lines.read(&mut line).transpose()? {
                Ok(_) if line.trim_ascii().is_empty() => {}
                Ok(number) => return Some(Ok(Line { number, content: parse(&line) })),
                Err(error) => return Some(Err(error.into())),
            }
        }
    })
}
