//! Starting again from what is left of a damaged folder. Only a device does: an edge has its mates.

use std::fs;
use std::io::{Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use driftwood_protocol::device::{Device, Strays};
use driftwood_protocol::{MemoryStorage, STORAGE_VERSION};

use crate::database::{Database, FILE_NAME, entry_at, unless_damaged};
use crate::lock::{self, LockedFile};
use crate::manifest::is_reserved;
use crate::version::{APPLICATION_ID, StoredVersion, USER_VERSION};
use crate::{StoreError, copies, folder, log, pages, spare};

const PAGE_BYTES: usize = pages::PAGE_BYTES as usize;

// Places in the first page: see <https://sqlite.org/fileformat.html#the_database_header>.
const PAGE_COUNT: Range<usize> = 28..32;
/// All else in that page is the same in every database of ours.
const VARYING: [Range<usize>; 4] = [24..40, USER_VERSION, APPLICATION_ID, 92..100];

/// A damaged folder, locked.
pub struct Wreck<'a> {
    folder: &'a Path,
    _lock: LockedFile,
}

impl<'a> Wreck<'a> {
    /// Locks `folder`, which no store may have open.
    pub fn open(folder: &'a Path) -> Result<Self, StoreError> {
        Ok(Self { folder, _lock: lock::folder(folder)? })
    }

    /// After [`StoreError::DamagedLog`], gives up the commits that the damage has cut off.
    pub fn cut_log(&self) -> Result<(), StoreError> {
        log::cut(self.folder)
    }

    /// The same, but then writes the sound pages of those commits into the database. As a rule a later one
    /// replaces the damaged page, and nothing is lost. If not, the next open finds a part that is older than
    /// the rest. For that case it returns the entries from before, and those in the pages.
    pub fn mend_log(self) -> Result<Strays, StoreError> {
        let log =
            fs::read(log::path(self.folder)).map_err(StoreError::at(log::path(self.folder)))?;
        self.cut_log()?;
        self.mend_head()?;
        let (_, MemoryStorage(before)) = self.read()?;
        // Closing has folded the log in, unless the disk is full. It must never meet later pages.
        if !log::is_empty(self.folder) {
            return Err(StoreError::Full);
        }
        let sound = before.into_iter().filter(|(_, value)| !value.is_empty());
        let mut strays = Strays::from_iter(sound.map(|(key, value)| (key, vec![value])));
        let (frames, path) = (log::frames_cut_off(&log), self.folder.join(FILE_NAME));
        frames.iter().for_each(|frame| add_strays(frame.page, &mut strays));
        let write_pages = |mut file: fs::File| {
            for frame in &frames {
                if let Some(number) = frame.number {
                    file.seek(SeekFrom::Start(u64::from(number - 1) * PAGE_BYTES as u64))?;
                    file.write_all(frame.page)?;
                }
            }
            file.sync_all()
        };
        let written = fs::File::options().write(true).open(&path).and_then(write_pages);
        written.map(|()| strays).map_err(StoreError::at(path))
    }

    /// The small entries that the file has, whatever has become of the pages that lead to them, and
    /// the [second copies](crate::Store::keep_copies). They are added to the `others`.
    pub fn strays(&self, mut others: Strays) -> Result<Strays, StoreError> {
        add_strays(&read_database(self.folder)?, &mut others);
        copies::read(self.folder, &mut others);
        Ok(others)
    }

    /// What a [`SpareFile`](crate::SpareFile) has kept, if that is sound.
    pub fn spare(&self) -> Option<Vec<u8>> {
        spare::read(self.folder)
    }

    /// Writes a new first page over a damaged one, so that [`Self::read`] can find the entries, and says
    /// whether it did. It leaves alone a file that is not a device's, or may be a later release's.
    pub fn mend_head(&self) -> Result<bool, StoreError> {
        let file = read_database(self.folder)?;
        let Some(found) = file.get(..PAGE_BYTES) else { return Ok(false) };
        let stored = StoredVersion::in_header(found);
        let version = match stored.map(StoredVersion::get) {
            Some(version @ 1..=255) => version,
            _ => STORAGE_VERSION,
        };
        let is_a_devices = || self.spare().is_some() || Device::has_left(&strays_in(&file));
        let is_newer = version > STORAGE_VERSION && stored.is_some_and(StoredVersion::is_newer);
        if is_newer || !is_a_devices() {
            return Ok(false);
        }
        let beside = self.build_beside(&MemoryStorage::default())?;
        let mut head = read_database(&beside)?;
        _ = fs::remove_dir_all(&beside);
        head.truncate(PAGE_BYTES);
        VARYING.into_iter().for_each(|at| head[at.clone()].copy_from_slice(&found[at]));
        if log::is_empty(self.folder) {
            head[PAGE_COUNT].copy_from_slice(&((file.len() / PAGE_BYTES) as u32).to_be_bytes());
        }
        if head == found {
            return Ok(false);
        }
        // SQLite then goes by the size of the file, or by the log.
        head[PAGE_COUNT].fill(0);
        head[USER_VERSION].copy_from_slice(&version.to_be_bytes());
        let path = self.folder.join(FILE_NAME);
        let file = fs::File::options().write(true).open(&path);
        let written = file.and_then(|mut it| it.write_all(&head).and_then(|()| it.sync_all()));
        written.map(|()| true).map_err(StoreError::at(path))
    }

    /// The storage version, and every entry that can be found. A damaged one has an empty value, and its
    /// key may be wrong.
    pub fn read(&self) -> Result<(u32, MemoryStorage), StoreError> {
        if log::tail(self.folder)?.has_synced_commit {
            return Err(StoreError::DamagedLog);
        }
        let (database, mut entries) = (Database::connect(self.folder)?, MemoryStorage::default());
        // SQLite reads nothing of a file that has been cut very short.
        unless_damaged(database.rescue(&mut entries.0))?;
        Ok((unless_damaged(database.version())?.unwrap_or(STORAGE_VERSION), entries))
    }

    /// Puts a new database with these `entries` in the place of the old, in one step. No witness vouches for it.
    pub fn replace(self, entries: &MemoryStorage) -> Result<(), StoreError> {
        // Closing has folded the log in, unless the disk is full. It must never meet the new database.
        if !log::is_empty(self.folder) {
            return Err(StoreError::Full);
        }
        let beside = self.build_beside(entries)?;
        let moved = fs::rename(beside.join(FILE_NAME), self.folder.join(FILE_NAME));
        moved.and_then(|()| folder::sync(self.folder)).map_err(StoreError::at(self.folder))?;
        _ = fs::remove_dir_all(&beside);
        Ok(())
    }

    /// Makes a database with these `entries`, and gives its folder.
    fn build_beside(&self, entries: &MemoryStorage) -> Result<PathBuf, StoreError> {
        let beside = self.folder.join("salvaged");
        _ = fs::remove_dir_all(&beside);
        fs::create_dir(&beside).map_err(StoreError::at(&beside))?;
        let database = Database::open(&beside)?;
        database.begin()?;
        for (key, value) in entries.0.iter().filter(|(key, _)| !is_reserved(key)) {
            database.put(key, value)?;
        }
        database.commit()?;
        database.empty_log()?;
        Ok(beside)
    }
}

fn read_database(folder: &Path) -> Result<Vec<u8>, StoreError> {
    let path = folder.join(FILE_NAME);
    fs::read(&path).map_err(StoreError::at(path))
}

fn strays_in(file: &[u8]) -> Strays {
    let mut strays = Strays::new();
    add_strays(file, &mut strays);
    strays
}

fn add_strays(bytes: &[u8], strays: &mut Strays) {
    for (key, value) in (0..bytes.len()).filter_map(|at| entry_at(&bytes[at..])) {
        let values = strays.entry(key.to_vec()).or_default();
        if !values.iter().any(|known| known == value) {
            values.push(value.to_vec());
        }
    }
}
