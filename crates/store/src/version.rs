//! A folder's storage version, and finding that it is a newer one without changing a byte of the folder.
//!
//! Invariant: from version 6 on, every release writes the version and its copy together. One that wrote
//! only the version would have its folders taken for older ones with a damaged version.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::Path;

use driftwood_protocol::{STORAGE_VERSION, device::Device};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};

use crate::database::FILE_NAME;
use crate::{StoreError, log, spare};

// Places in the first page: see <https://sqlite.org/fileformat.html#the_database_header>.
pub(crate) const USER_VERSION: Range<usize> = 60..64;
pub(crate) const APPLICATION_ID: Range<usize> = 68..72;

/// The version as the database's header has it, twice, since that page has no checksum.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct StoredVersion {
    /// SQLite's `user_version`, which is all that releases before version 6 read or write.
    number: u32,
    /// SQLite's `application_id`: `Dw`, the version and its complement. Zeros before version 6.
    copy: [u8; 4],
}

impl StoredVersion {
    pub(crate) const CURRENT: Self = {
        assert!(STORAGE_VERSION <= u8::MAX as u32);
        let version = STORAGE_VERSION as u8;
        Self { number: STORAGE_VERSION, copy: [b'D', b'w', version, !version] }
    };

    pub(crate) fn read(connection: &Connection) -> rusqlite::Result<Self> {
        let field = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i32>(0));
        let (number, copy) = (field("user_version")?, field("application_id")?);
        Ok(Self { number: number.cast_unsigned(), copy: copy.to_be_bytes() })
    }

    pub(crate) fn in_header(header: &[u8]) -> Option<Self> {
        let field = |at: Range<usize>| header.get(at)?.try_into().ok();
        Some(Self {
            number: u32::from_be_bytes(field(USER_VERSION)?),
            copy: field(APPLICATION_ID)?,
        })
    }

    /// A transaction must be open.
    pub(crate) fn write(self, connection: &Connection) -> rusqlite::Result<()> {
        connection.pragma_update(None, "user_version", self.number)?;
        connection.pragma_update(None, "application_id", i32::from_be_bytes(self.copy))
    }

    /// The copy shows whether it is sound, so it is believed first.
    pub(crate) fn get(self) -> u32 {
        self.sound_copy().unwrap_or(self.number)
    }

    fn sound_copy(self) -> Option<u32> {
        match self.copy {
            [b'D', b'w', version, complement] if complement == !version => Some(version.into()),
            _ => None,
        }
    }

    fn lacks_copy(self) -> bool {
        self.copy == [0; 4]
    }

    /// Whether nothing but the records can show that [`Self::get`] is right.
    pub(crate) fn is_unproven(self) -> bool {
        self.lacks_copy() || self.sound_copy().is_none() && self.number != STORAGE_VERSION
    }

    /// Whether a later release wrote it. Each writes the copy, so a high number without one is damage.
    pub(crate) fn is_newer(self) -> bool {
        self.get() > STORAGE_VERSION && !self.lacks_copy()
    }

    /// Whether it is the current version, with damage to one of the two. Without a copy it may be an
    /// earlier one that damage has raised.
    pub(crate) fn needs_mending(self) -> bool {
        self != Self::CURRENT && self.get() == STORAGE_VERSION && !self.lacks_copy()
    }
}

/// A database that cannot be read passes: opening it will say what is wrong.
///
/// Opening it in the usual way would not do. SQLite makes a log and an index beside it, and on closing
/// moves into it whatever a killed process left in the log.
///
/// This process must not have it open, since closing any descriptor of a file drops SQLite's locks.
pub(crate) fn refuse_newer(folder: &Path) -> Result<(), StoreError> {
    let path = folder.join(FILE_NAME);
    let has_log = !log::is_empty(folder);
    let stored = if has_log { read_through_log(&path).ok() } else { read_header(&path) };
    // Damage to the copy may have reached the number too. A later release would have written its own spare.
    let is_belied = |stored: StoredVersion| {
        stored.is_unproven() && spare::read(folder).is_some_and(|it| Device::reads_spare(&it))
    };
    match stored {
        Some(stored) if stored.is_newer() && !is_belied(stored) => {
            Err(StoreError::Newer { folder: folder.into(), found: stored.get() })
        }
        _ => Ok(()),
    }
}

fn read_header(path: &Path) -> Option<StoredVersion> {
    let mut header = [0; APPLICATION_ID.end];
    File::open(path).ok()?.read_exact(&mut header).ok()?;
    StoredVersion::in_header(&header).filter(|_| header.starts_with(b"SQLite format 3\0"))
}

fn read_through_log(path: &Path) -> rusqlite::Result<StoredVersion> {
    StoredVersion::read(&open_without_locks(path)?)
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
