//! The C header. It is kept in the repository, so that a change of the interface shows in review.

use std::path::PathBuf;

use anyhow::{Error, Result};

use crate::sources;

/// What the header should say, by the library's source.
pub fn header() -> Result<String> {
    let config = cbindgen::Config::from_file(sources().join("bundle/cbindgen.toml"));
    let builder = cbindgen::Builder::new().with_config(config.map_err(Error::msg)?);
    let mut text = Vec::new();
    builder.with_src(sources().join("library/src/lib.rs")).generate()?.write(&mut text);
    Ok(String::from_utf8(text)?)
}

/// Where it is kept.
pub fn header_path() -> PathBuf {
    sources().join("c/driftwood.h")
}
