//! A redo log in front of the database, for a store that commits many times a second.
//!
//! A commit is one record, written in place and synced. Most of what an edge writes is deleted within
//! seconds, and so never reaches the database. The next commit of the database takes over the rest,
//! and the log then starts again at its first block.
//!
//! Invariant: a record names the database's last commit as its *base*, and counts only beside that.
//! Each begins a block, so a write that a crash tears harms no earlier one. See `journal/redo-log.md`.
//!
//! Invariant: a record is written only before a synced [`END_MARK`]. So no crash leaves a file without one.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Held, InPlace, StoreError, folder};

pub(crate) const FILE_NAME: &str = "driftwood.redo";

const BLOCK_BYTES: usize = 4096;
/// The log starts again at this length, if the database then has little to take over.
const FILE_BYTES_USUAL: usize = 24 << 20;
/// Otherwise it goes on, so that more of it is overwritten or deleted first, and marks share pages.
const FILE_BYTES_MAX: usize = 64 << 20;
/// But only on a volume with this much room, since the database needs some to take it over.
const ROOMY_BYTES: u64 = 512 << 20;
/// Little is this part of the log.
const LITTLE_DIVISOR: usize = 16;
/// It bounds the memory for writes that the database lacks, and the pause in which that takes them.
const LOGGED_BYTES_MAX: usize = 24 << 20;
/// With less room than this left, the next commit goes to the database. That is known before it begins.
const SPARE_BYTES: usize = 1 << 20;
/// The file grows by multiples of this many zeros, since a sync is cheap only if it allocates nothing.
const GROWTH_BYTES: usize = 256 << 10;
/// Beyond twice this it grows by this much, since a storm's records would each need a step, and its sync.
const LONG_GROWTH_BYTES: usize = 4 * GROWTH_BYTES;
/// The room for the next record is given back if one has needed more than this.
const RECORD_ROOM_BYTES: usize = 1 << 20;
/// The last bytes of the file, and of each earlier length of it until records take their place.
const END_MARK: &[u8] = b"end of redo log";
/// A record has this in front of its body: a checksum of the body, and the body's length.
const FRAME_BYTES: usize = 16;

/// The ids of a record's base and of its own commit.
type Name = [u8; 32];

/// The name stands at both ends, so that damage leaves one to be found.
#[derive(Serialize, Deserialize)]
struct Body<'a> {
    name: Name,
    #[serde(borrow)]
    writes: Vec<(Slice<'a>, Option<Slice<'a>>)>,
    name_again: Name,
}

type Slice<'a> = &'a serde_bytes::Bytes;

/// The file, and where its next record goes.
pub(crate) struct RedoLog {
    folder: PathBuf,
    file: Option<(File, InPlace)>,
    file_bytes: usize,
    /// As of the last time that the file grew or was opened.
    is_roomy: bool,
    end: usize,
    /// `None` while the log may not be used: after a write has failed, or before the database's first commit.
    base: Option<u128>,
    record: Vec<u8>,
}

/// What a log's file holds beside one commit of the database.
#[derive(Default)]
pub struct Replay {
    /// The writes of its sound records.
    pub writes: Held,
    end: usize,
    /// A sound record follows one that is not. A crash tears only the last.
    pub has_gap: bool,
    /// After the sound records there is part of one whose commit was asked about.
    pub has_damaged_commit: bool,
    /// The file has lost its end, so later records may be gone.
    pub is_cut: bool,
}

impl RedoLog {
    /// Reads the log in `folder`, whose database has the commit `base`. The witness has one of `ids`.
    pub(crate) fn open(
        folder: &Path,
        base: Option<u128>,
        ids: &[u128],
    ) -> Result<(Self, Replay), StoreError> {
        let (path, mut bytes) = (folder.join(FILE_NAME), Vec::new());
        let file = match File::options().read(true).write(true).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            opened => Some(opened.map_err(StoreError::at(&path))?),
        };
        if let Some(mut file) = file.as_ref() {
            // A process that was killed may have left its last record unsynced.
            let read = file.read_to_end(&mut bytes).and_then(|_| file.sync_data());
            read.map_err(StoreError::at(&path))?;
        }
        let replay = base.map(|base| Replay::read(&bytes, base, ids)).unwrap_or_default();
        let is_roomy = file.is_some() && folder::free_bytes(folder) >= ROOMY_BYTES;
        let (folder, end) = (folder.into(), replay.end);
        let file = file.map(|file| InPlace::files([&path]).map(|it| (file, it))).transpose()?;
        let file_bytes = marked_bytes(&bytes).max(end);
        Ok((Self { folder, file, file_bytes, is_roomy, end, base, record: Vec::new() }, replay))
    }

    /// The base of the first record in `folder`, if there is one. The database had synced that commit.
    pub(crate) fn base_in(folder: &Path) -> Option<u128> {
        let mut start = [0; FRAME_BYTES + size_of::<u128>()];
        File::open(folder.join(FILE_NAME)).ok()?.read_exact(&mut start).ok()?;
        Some(u128::from_le_bytes(*start.last_chunk()?)).filter(|&base| base != 0)
    }

    /// Makes `writes` durable as the commit `id`. If it says that it has not, the database must take them.
    /// It calls `declare` once the file is on disk, and before the record is.
    pub(crate) fn append(
        &mut self,
        id: u128,
        writes: &Held,
        declare: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<bool, StoreError> {
        let Some(base) = self.base else { return Ok(false) };
        let mut record = std::mem::take(&mut self.record);
        encode(name(base, id), writes, self.end, &mut record);
        let end = self.end + record.len();
        if end >= self.bytes_max() {
            return Ok(false);
        }
        self.suspend();
        let path = self.folder.join(FILE_NAME);
        self.grow_to(end + BLOCK_BYTES).map_err(StoreError::at(&path))?;
        declare()?;
        if let Err(error) = self.write(self.end, &record) {
            // If only its sync has failed, the record is whole, and the next start would find it.
            _ = self.write(self.end, &[0; BLOCK_BYTES]);
            return Err(StoreError::at(path)(error));
        }
        if self.file.take_if(|(_, place)| place.check().is_err()).is_some() {
            // No start would find the records. The database takes them all over, and a new file begins.
            self.file_bytes = 0;
            return Ok(false);
        }
        if record.capacity() > RECORD_ROOM_BYTES {
            record = Vec::new();
        }
        (self.base, self.end, self.record) = (Some(base), end, record);
        Ok(true)
    }

    fn grow_to(&mut self, bytes: usize) -> io::Result<()> {
        if bytes > self.file_bytes {
            let step = if bytes > 2 * LONG_GROWTH_BYTES { LONG_GROWTH_BYTES } else { GROWTH_BYTES };
            let file_bytes = bytes.next_multiple_of(step);
            let mut filling = vec![0; file_bytes - self.file_bytes];
            filling[file_bytes - self.file_bytes - END_MARK.len()..].copy_from_slice(END_MARK);
            self.write(self.file_bytes, &filling)?;
            self.file_bytes = file_bytes;
            self.is_roomy = folder::free_bytes(&self.folder) >= ROOMY_BYTES;
        }
        Ok(())
    }

    fn write(&mut self, at: usize, bytes: &[u8]) -> io::Result<()> {
        let (file, _) = match &mut self.file {
            Some(open) => open,
            None => {
                let path = self.folder.join(FILE_NAME);
                let file = File::create(&path)?;
                folder::sync(&self.folder)?;
                self.file.insert((file, InPlace::files([&path]).map_err(io::Error::other)?))
            }
        };
        file.seek(SeekFrom::Start(at as u64))?;
        file.write_all(bytes)?;
        file.sync_data()
    }

    /// Whether the next commit is the database's. The records come to the writes `logged`.
    pub(crate) fn is_full(&self, logged: &Held) -> bool {
        let is_little = logged.bytes() <= self.end / LITTLE_DIVISOR;
        self.end + SPARE_BYTES >= if is_little { FILE_BYTES_USUAL } else { self.bytes_max() }
            || logged.bytes() + SPARE_BYTES >= LOGGED_BYTES_MAX
    }

    fn bytes_max(&self) -> usize {
        if self.is_roomy { FILE_BYTES_MAX } else { FILE_BYTES_USUAL }
    }

    /// Where its last record ends.
    pub(crate) fn used_bytes(&self) -> usize {
        self.end
    }

    /// Takes no record until it is restarted, since the database may have a commit that it does not know.
    pub(crate) fn suspend(&mut self) {
        self.base = None;
    }

    /// The database has taken over every record, in its commit `base`.
    pub(crate) fn restart(&mut self, base: u128) {
        (self.base, self.end) = (Some(base), 0);
    }

    /// Gives back the file's room, unless a record in it is needed.
    pub(crate) fn remove_if_empty(&mut self) {
        if self.end == 0 && self.file.take().is_some() {
            (_, self.file_bytes) = (fs::remove_file(self.folder.join(FILE_NAME)), 0);
        }
    }
}

impl Replay {
    /// Reads the `bytes` of a log beside the commit `base`, and looks for damaged commits among `ids`.
    pub fn read(bytes: &[u8], base: u128, ids: &[u128]) -> Self {
        let mut replay = Self::default();
        while let Some((body, end)) = decode(bytes, replay.end, base) {
            for (key, value) in body.writes {
                replay.writes.set(key, value.map(|it| it.to_vec()));
            }
            replay.end = end;
        }
        let mut later = (replay.end..bytes.len()).step_by(BLOCK_BYTES);
        replay.has_gap = later.any(|start| decode(bytes, start, base).is_some());
        let rest = bytes.get(replay.end..).unwrap_or_default();
        let is_named = |&id| memchr::memmem::find(rest, &name(base, id)).is_some();
        replay.has_damaged_commit = ids.iter().any(is_named);
        replay.is_cut = marked_bytes(bytes) <= replay.end;
        replay
    }
}

fn name(base: u128, id: u128) -> Name {
    [base, id].map(u128::to_le_bytes).as_flattened().try_into().expect("two ids make a name")
}

/// Replaces `record` with whole blocks, which are sound only at `start`.
fn encode(name: Name, writes: &Held, start: usize, record: &mut Vec<u8>) {
    let writes = writes.iter().map(|(key, value)| (key.into(), value.map(Into::into))).collect();
    record.clear();
    record.resize(FRAME_BYTES, 0);
    postcard::to_io(&Body { name, writes, name_again: name }, &mut *record)
        .expect("a vector grows");
    let body = &record[FRAME_BYTES..];
    let frame = [xxh3_64_with_seed(body, start as u64), body.len() as u64].map(u64::to_le_bytes);
    record[..FRAME_BYTES].copy_from_slice(frame.as_flattened());
    record.resize(record.len().next_multiple_of(BLOCK_BYTES), 0);
}

/// Where the last [`END_MARK`] ends, or 0. What follows is from a growth that a crash has interrupted.
fn marked_bytes(bytes: &[u8]) -> usize {
    let last = bytes.chunks_exact(GROWTH_BYTES).rposition(|it| it.ends_with(END_MARK));
    last.map_or(0, |step| (step + 1) * GROWTH_BYTES)
}

/// The record at `start` and where the next begins, if it is sound and has this `base`.
fn decode(bytes: &[u8], start: usize, base: u128) -> Option<(Body<'_>, usize)> {
    let (checksum, rest) = bytes.get(start..)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u64::from_le_bytes(*length).try_into().ok()?)?;
    let is_sound = body.starts_with(&base.to_le_bytes())
        && xxh3_64_with_seed(body, start as u64) == u64::from_le_bytes(*checksum);
    let end = (start + FRAME_BYTES + body.len()).next_multiple_of(BLOCK_BYTES);
    Some((postcard::from_bytes(is_sound.then_some(body)?).ok()?, end))
}
