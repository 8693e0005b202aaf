//! Files of any size, in and out.

mod batches;
mod csv;
pub mod export;
pub mod import;
mod input;
pub mod operations;

use std::path::Path;

/// How rows are written in a file.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// Comma-separated values, under a line of the columns' names.
    Csv,
    /// One JSON object a line.
    Jsonl,
}

impl Format {
    /// The one that was asked for, or else the one that the file's name suggests.
    fn choose(asked: Option<Self>, file: Option<&Path>) -> Self {
        let is_csv =
            file.and_then(Path::extension).is_some_and(|it| it.eq_ignore_ascii_case("csv"));
        asked.unwrap_or(if is_csv { Self::Csv } else { Self::Jsonl })
    }
}
