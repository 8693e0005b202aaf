//! Telling damage to SQLite's log from the torn end that a crash leaves.
//!
//! SQLite takes the first bad frame for the log's end, and silently drops every commit from there on.
//! A crash tears only a commit that was not yet synced. So the frame is damaged if its commit is
//! followed by another, or if the witness has heard of it.
//! See <https://sqlite.org/fileformat.html#the_write_ahead_log>. Cost: one pass over the log.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use crate::StoreError;
use crate::database::FILE_NAME;
use crate::pages::PAGE_BYTES;

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const FRAME_BYTES: usize = FRAME_HEADER_BYTES + PAGE_BYTES as usize;
/// As the first bytes of a log whose checksums add up little-endian words.
const LITTLE_ENDIAN_MAGIC: [u8; 4] = [0x37, 0x7f, 0x06, 0x82];

/// What lies beyond the last commit that SQLite will take.
#[derive(Default)]
pub(crate) struct Tail {
    /// Where it begins.
    start: u64,
    /// Some commit in it is followed by the start of another.
    pub(crate) has_synced_commit: bool,
    /// It mentions one of the ids that were asked about, or may: without the log's header, and the
    /// salt in that, nothing says which frames are of the log.
    pub(crate) has_id: bool,
}

pub(crate) fn path(folder: &Path) -> PathBuf {
    folder.join(format!("{FILE_NAME}-wal"))
}

pub(crate) fn tail(folder: &Path, ids: &[u128]) -> Result<Tail, StoreError> {
    match File::open(path(folder)).and_then(|file| read_tail(BufReader::new(file), ids)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Tail::default()),
        tail => tail.map_err(StoreError::at(path(folder))),
    }
}

/// Gives up the commits that damage has cut off, so that the folder opens with those before them.
pub(crate) fn cut(folder: &Path) -> Result<(), StoreError> {
    let Tail { start, has_synced_commit: true, .. } = tail(folder, &[])? else { return Ok(()) };
    let file = File::options().write(true).open(path(folder));
    let cut = file.and_then(|file| file.set_len(start).and_then(|()| file.sync_all()));
    cut.map_err(StoreError::at(path(folder)))
}

fn read_tail(mut log: impl Read, ids: &[u128]) -> io::Result<Tail> {
    let (mut tail, mut header, mut frame) = (Tail::default(), [0; HEADER_BYTES], [0; FRAME_BYTES]);
    if !fill(&mut log, &mut header)? {
        return Ok(tail);
    }
    // Each checksum goes on from the one before. Taking that as stored lets a frame be judged alone.
    let mut before: [u8; 8] = header[24..].try_into().expect("it has eight bytes");
    let is_whole_as = |is_big_endian| checksum([0; 8], &header[..24], is_big_endian) == before;
    // Zeros fit their own checksum.
    let has_header = header != [0; HEADER_BYTES] && is_whole_as(header[..4] != LITTLE_ENDIAN_MAGIC);
    let mut is_intact = has_header;
    let is_big_endian =
        if is_intact { header[..4] != LITTLE_ENDIAN_MAGIC } else { cfg!(target_endian = "big") };
    // Frames with another salt are left over from before the log last started again.
    let mut salt = is_intact.then(|| header[16..24].to_vec());
    let (mut end, mut follows_lost_commit) = (HEADER_BYTES as u64, false);
    while fill(&mut log, &mut frame)? {
        end += FRAME_BYTES as u64;
        let salt = salt.get_or_insert_with(|| frame[8..16].to_vec());
        let is_sound = frame[8..16] == salt[..] && {
            let sum = checksum(before, &frame[..8], is_big_endian);
            checksum(sum, &frame[FRAME_HEADER_BYTES..], is_big_endian) == frame[16..24]
        };
        let is_commit = frame[4..8] != [0; 4];
        before.copy_from_slice(&frame[16..24]);
        is_intact &= is_sound;
        if is_intact && is_commit {
            (tail.start, tail.has_id) = (end, false);
        } else if frame[8..12] == salt[..4] || frame[12..16] == salt[4..] {
            // Half will do, since the damage may be in the other.
            let is_id = |bytes: &[u8]| ids.iter().any(|id| bytes == id.to_le_bytes());
            tail.has_id |= frame.windows(size_of::<u128>()).any(is_id);
        }
        // The header is synced before the first frame is written.
        tail.has_id |= !has_header && frame != [0; FRAME_BYTES];
        tail.has_synced_commit |= is_sound && follows_lost_commit;
        follows_lost_commit = is_commit && !is_intact;
    }
    Ok(tail)
}

/// False at the end.
fn fill(log: &mut impl Read, buffer: &mut [u8]) -> io::Result<bool> {
    match log.read_exact(buffer) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        read => read.map(|()| true),
    }
}

fn checksum(before: [u8; 8], bytes: &[u8], is_big_endian: bool) -> [u8; 8] {
    let word = if is_big_endian { u32::from_be_bytes } else { u32::from_le_bytes };
    let before = u64::from_be_bytes(before);
    let (mut first, mut second) = ((before >> 32) as u32, before as u32);
    for &[one, other] in bytes.as_chunks().0.as_chunks().0 {
        first = first.wrapping_add(word(one)).wrapping_add(second);
        second = second.wrapping_add(word(other)).wrapping_add(first);
    }
    (u64::from(first) << 32 | u64::from(second)).to_be_bytes()
}
