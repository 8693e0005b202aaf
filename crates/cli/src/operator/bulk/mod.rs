//! Files of any size, in and out.

mod batches;
mod csv;
mod destination;
pub mod export;
pub mod import;
mod input;
pub mod operations;
mod unchanged;

use std::path::Path;

/// How many rows are read at a time.
const PAGE_ROWS: u32 = 10_000;

/// How rows are written in a file.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// Comma-separated values, under a line of the columns' names.
    Csv,
    /// The same, with tabs.
    Tsv,
    /// One JSON object a line.
    Jsonl,
}

impl Format {
    /// The one that was asked for, or else the one that the file's name suggests.
    fn choose(asked: Option<Self>, file: Option<&Path>) -> Self {
        let named = || clap::ValueEnum::from_str(file?.extension()?.to_str()?, true).ok();
        asked.or_else(named).unwrap_or(Self::Jsonl)
    }
}
