//! The frames of a replication connection, and a database's URL.

use std::io::Cursor;

use driftwood_postgres::{Database, Incoming};
use futures_util::FutureExt;

use super::{Samples, named};

/// A stream that has lost its last byte must give no message that the whole one does not.
pub fn stream(input: &[u8]) -> Option<()> {
    let messages = |bytes: &[u8]| {
        let mut incoming = Incoming::new(Cursor::new(bytes.to_vec()));
        Vec::from_iter(std::iter::from_fn(|| incoming.next().now_or_never()?.ok()?))
    };
    let whole = messages(input);
    assert!(whole.starts_with(&messages(input.split_last()?.1)));
    (!whole.is_empty()).then_some(())
}

pub fn streams() -> Samples {
    named([
        ("data-and-end", &b"d\0\0\0\x06abN\0\0\0\x09Mhi\0\0d\0\0\0\x04c\0\0\0\x04"[..]),
        ("data-and-error", b"d\0\0\0\x05kE\0\0\0\x10C57P01\0Mno\0\0"),
    ])
}

/// The input is read as a URL, and then as what follows the start of a password, which must not show.
pub fn url(input: &[u8]) -> Option<()> {
    // No input has it, unless it is percent-encoded there.
    const SECRET: &str = "\u{10fffd}hunter2";
    let text = str::from_utf8(input).ok().filter(|it| !it.contains(SECRET))?;
    // The last option wins, and with this one no file is read.
    let read = |url: &str| {
        let joint = if url.contains('?') { '&' } else { '?' };
        Database::in_environment(&format!("{url}{joint}sslmode=disable"), &|_| None)
    };
    for start in ["postgres://me:", "postgres://me@db/x?password="] {
        let outcome = read(&format!("{start}{SECRET}{text}"));
        let shown = outcome.map_or_else(|error| format!("{error:#}"), |it| it.to_string());
        assert!(!shown.contains(SECRET), "{shown}");
    }
    read(text).ok().map(drop)
}

pub fn urls() -> Samples {
    named([
        ("login", "postgres://me:p%40ss@[::1]:5433/billing"),
        ("options", "postgresql://db/x?user=me@home&password=a@b&connect_timeout=5"),
    ])
}
