//! Says which build this is.
//!
//! Invariant: only what is shipped depends on this crate, since an optimised build of it changes
//! with every commit.

#[cfg(test)]
mod source;

use std::sync::LazyLock;

use driftwood_protocol::{PROTOCOL_VERSION, STORAGE_VERSION};

/// Such as `0.1.0 (commit b61d631c0a2f)`.
pub const BUILD: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("DRIFTWOOD_SOURCE"), ")");

/// Such as `0.1.0 (commit b61d631c0a2f-dirty, storage 9, protocol 7)`.
pub fn version() -> &'static str {
    static VERSION: LazyLock<String> = LazyLock::new(|| {
        let (release, source) = (env!("CARGO_PKG_VERSION"), env!("DRIFTWOOD_SOURCE"));
        format!("{release} ({source}, storage {STORAGE_VERSION}, protocol {PROTOCOL_VERSION})")
    });
    &VERSION
}
