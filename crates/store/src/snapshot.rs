//! Copies of a store that is in use. Cost: two passes over the database, which holds up no commit.

use std::path::Path;

use rusqlite::{Connection, OpenFlags};

use crate::database::{Database, FILE_NAME, check_pages};
use crate::version::refuse_newer;
use crate::{StoreError, pages};

/// The one file of a store's folder that a snapshot needs.
pub const SNAPSHOT_FILE: &str = FILE_NAME;

/// Writes the store in `folder`, as of one commit, to `file`, which must not exist.
///
/// A replica of this process may have the folder open.
pub fn snapshot(folder: &Path, file: &Path) -> Result<(), StoreError> {
    let (path, flags) = (folder.join(FILE_NAME), OpenFlags::SQLITE_OPEN_READ_ONLY);
    let connection = Connection::open_with_flags_and_vfs(path, flags, pages::UNCHECKED)?;
    // The copy would be sound, and lack the rows that a damaged page hides.
    check_pages(&connection)?;
    connection.execute("VACUUM INTO CAST(? AS TEXT)", [file.as_os_str().as_encoded_bytes()])?;
    Database::connect_to(file)?.declare_redo_log(false)
}

/// Checks every record of the [`SNAPSHOT_FILE`] in `folder`.
pub fn verify_snapshot(folder: &Path) -> Result<(), StoreError> {
    refuse_newer(folder)?;
    Database::open(folder).map(drop)
}
