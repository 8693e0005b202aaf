//! Copies of a store that is in use. Cost: one pass over the database, which holds up no commit.

use std::path::Path;

use rusqlite::{Connection, OpenFlags};

use crate::StoreError;
use crate::database::{Database, FILE_NAME};
use crate::version::refuse_newer;

/// The one file of a store's folder that a snapshot needs.
pub const SNAPSHOT_FILE: &str = FILE_NAME;

/// Writes the store in `folder`, as of one commit, to `file`, which must not exist.
///
/// Works whether or not a replica has the folder open.
pub fn snapshot(folder: &Path, file: &Path) -> Result<(), StoreError> {
    let connection =
        Connection::open_with_flags(folder.join(FILE_NAME), OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    connection.execute("VACUUM INTO CAST(? AS TEXT)", [file.as_os_str().as_encoded_bytes()])?;
    Ok(())
}

/// Checks every record of the [`SNAPSHOT_FILE`] in `folder`.
pub fn verify_snapshot(folder: &Path) -> Result<(), StoreError> {
    refuse_newer(folder)?;
    Database::open(folder).map(drop)
}
