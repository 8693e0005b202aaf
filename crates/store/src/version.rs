//! Finding that a folder is from a newer version, without changing a byte of it.
//!
//! Opening a database in the usual way would not do. SQLite makes a log and an index beside it, and
//! on closing moves into it whatever a killed process left in the log.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use driftwood_protocol::STORAGE_VERSION;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};

use crate::database::FILE_NAME;
use crate::{StoreError, log};

/// A database that cannot be read passes: opening it will say what is wrong.
///
/// This process must not have it open, since closing any descriptor of a file drops SQLite's locks.
pub(crate) fn refuse_newer(folder: &Path) -> Result<(), StoreError> {
    let path = folder.join(FILE_NAME);
    let has_log = log::path(folder).exists();
    match if has_log { read_through_log(&path).ok() } else { read_header(&path) } {
        Some(found) if found > STORAGE_VERSION => {
            Err(StoreError::Newer { folder: folder.into(), found })
        }
        _ => Ok(()),
    }
}

/// See <https://sqlite.org/fileformat.html#the_database_header>.
fn read_header(path: &Path) -> Option<u32> {
    let mut header = [0; 64];
    File::open(path).ok()?.read_exact(&mut header).ok()?;
    let user_version = header.strip_prefix(b"SQLite format 3\0")?.last_chunk()?;
    Some(u32::from_be_bytes(*user_version))
}

fn read_through_log(path: &Path) -> rusqlite::Result<u32> {
    open_without_locks(path)?.query_row("PRAGMA user_version", [], |row| row.get(0))
}

/// A connection that reads the database as it is now, and leaves no trace.
pub(crate) fn open_without_locks(path: &Path) -> rusqlite::Result<Connection> {
    // Exclusive mode keeps the log's index in memory. Its lock would need the right to write.
    let without_locks = if cfg!(windows) { "win32-none" } else { "unix-none" };
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY;
    let connection = Connection::open_with_flags_and_vfs(path, flags, without_locks)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
    Ok(connection)
}
