//! Reading and replacing the small files that hold settings and keys.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use serde::de::DeserializeOwned;

/// A file of settings or keys cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// A file cannot be read or written.
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    /// A file does not hold what it should.
    #[error("{0} is not valid: {1}")]
    Invalid(PathBuf, String),
}

/// Reads a whole file as text, whatever its byte order mark and line ends.
pub fn read(path: &Path) -> Result<String, FileError> {
    driftwood_text::read(path).map_err(|error| FileError::Io(path.to_owned(), error))
}

/// Reads a SQL file, whose line ends stay as they are.
pub fn read_sql(path: &Path) -> Result<String, FileError> {
    driftwood_text::read_verbatim(path).map_err(|error| FileError::Io(path.to_owned(), error))
}

/// Reads a TOML file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    driftwood_text::from_toml(&read(path)?).map_err(|error| {
        let mut problem = error.to_string();
        if error.message.starts_with("unknown ") {
            problem += "; if a newer version of Driftwood wrote it, run that version";
        }
        FileError::Invalid(path.to_owned(), problem)
    })
}

/// Replaces a file that anyone may read.
pub fn write_public(path: &Path, text: &str) -> Result<(), FileError> {
    write(path, text, 0o644)
}

/// Replaces a file that only its owner may read.
pub fn write_secret(path: &Path, text: &str) -> Result<(), FileError> {
    write(path, text, 0o600)
}

/// Synced, because data is of no use to a cluster that has lost its keys. By a rename, so that no
/// reader finds half of it.
fn write(path: &Path, text: &str, mode: u32) -> Result<(), FileError> {
    let attempt = || {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let draft = path.with_added_extension("new");
        let mut options = fs::File::options();
        let mut file = options.write(true).create(true).truncate(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)
    };
    attempt().map_err(|error| FileError::Io(path.to_owned(), error))
}
