//! Numbers and paths, as people type and read them.

use std::{collections::BTreeSet, fmt::Display, path::Path, time::Duration};

pub use driftwood_text::counted;

/// A time given in seconds, such as `0.5`.
pub fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

/// Such as `edge 3`, or `edges 1, 2, 5 and 20 more`.
pub fn listed<T: Display + Ord>(noun: &str, items: &[T]) -> String {
    const SHOWN_MAX: usize = 8;
    let items = BTreeSet::from_iter(items);
    let shown = Vec::from_iter(items.iter().take(SHOWN_MAX).map(ToString::to_string)).join(", ");
    match items.len() {
        1 => format!("{noun} {shown}"),
        count if count <= SHOWN_MAX => format!("{noun}s {shown}"),
        count => format!("{noun}s {shown} and {} more", count - SHOWN_MAX),
    }
}

/// A path as one word, for a command that is meant to be pasted into a shell.
pub fn shell_word(path: &Path) -> String {
    let text = path.to_string_lossy();
    shlex::try_quote(&text).map_or_else(|_| text.to_string(), Into::into)
}

/// This program, as it was called: it may not be on the `PATH`.
pub fn program() -> String {
    let called = std::env::args_os().next().unwrap_or_else(|| "driftwood".into());
    let called = Path::new(&called);
    let absolute = std::path::absolute(called).ok().filter(|_| called.components().count() > 1);
    shell_word(absolute.as_deref().unwrap_or(called))
}
