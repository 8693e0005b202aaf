//! Telling damage to SQLite's log from the torn end that a crash leaves.
//!
//! SQLite takes the first bad frame for the log's end, and silently drops every commit from there on.
//! A crash tears only a commit that was not yet synced. So the frame is damaged if its commit is
//! followed by another, or if the witness or the redo log has heard of it.
//!
//! Invariant: only what fits a checksum is evidence. A torn frame may have any sector from the log's last round.
//! See <https://sqlite.org/fileformat.html#the_write_ahead_log>. Cost: one pass over the log.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use crate::StoreError;
use crate::database::{FILE_NAME, entry_at};
use crate::manifest::{MANIFEST_KEY, Manifest};
use crate::pages::PAGE_BYTES;
use crate::witness::{HEAD_KEY, Head};

pub(crate) const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const FRAME_BYTES: usize = FRAME_HEADER_BYTES + PAGE_BYTES as usize;
/// As the first bytes of a log whose checksums add up little-endian words.
const LITTLE_ENDIAN_MAGIC: [u8; 4] = [0x37, 0x7f, 0x06, 0x82];
/// As the first byte of a page that is a leaf of `entries`.
const LEAF: u8 = 0x0a;
const LEAF_HEADER_BYTES: usize = 8;
/// The first byte of an entry whose key and value are both short.
const SMALL_RECORD_START: u8 = 3;

/// What lies beyond the last commit that SQLite will take.
#[derive(Default)]
pub(crate) struct Tail {
    /// Where it begins.
    start: u64,
    /// Some commit in it is followed by the start of another.
    pub(crate) has_synced_commit: bool,
    /// There are frames behind a bad header, which is synced before the first of its round is written.
    pub(crate) lacks_header: bool,
    /// The commits that its pages name. They may be earlier ones, or unfinished.
    ids: Vec<u128>,
    /// Those that a leaf lists as entries, since a user's value may have any bytes. Some are of earlier rounds.
    manifests: Vec<Manifest>,
}

impl Tail {
    /// Whether it has part of a commit with one of these `ids`.
    pub(crate) fn has_any(&self, ids: &[u128]) -> bool {
        self.ids.iter().any(|id| ids.contains(id))
    }

    /// Whether a commit after the one with this `number` had been synced. The redo log rests on another, `base`.
    pub(crate) fn proves_loss_after(&self, number: u64, base: Option<u128>) -> bool {
        let is_earlier = |id| self.manifests.iter().any(|it| it.head == id && it.number < number);
        let unsynced_max = number + u64::from(!self.lacks_header);
        base.is_some_and(|base| self.has_any(&[base]) && !is_earlier(base))
            || self.manifests.iter().any(|it| it.number > unsynced_max)
    }
}

fn manifests_in(page: &[u8]) -> impl Iterator<Item = Manifest> {
    let count = if page[0] == LEAF { u16::from_be_bytes([page[3], page[4]]) } else { 0 };
    let places = page[LEAF_HEADER_BYTES..].as_chunks().0.iter().take(count.into());
    // A cell so small gives its length in one byte.
    let entries =
        places.filter_map(|at| entry_at(page.get(usize::from(u16::from_be_bytes(*at)) + 1..)?));
    entries.filter(|(key, _)| *key == MANIFEST_KEY).filter_map(|(_, value)| Manifest::decode(value))
}

/// Those of the heads and manifests anywhere in `page`, whatever has become of its header. No user knows one.
fn ids_in(page: &[u8]) -> impl Iterator<Item = u128> {
    memchr::memchr_iter(SMALL_RECORD_START, page).filter_map(|at| match entry_at(&page[at..])? {
        (HEAD_KEY, head) => Some(Head::decode(head)?.id),
        (MANIFEST_KEY, manifest) => Some(Manifest::decode(manifest)?.head),
        _ => None,
    })
}

pub(crate) fn path(folder: &Path) -> PathBuf {
    folder.join(format!("{FILE_NAME}-wal"))
}

/// Whether it is missing, or is only the empty file that a device keeps.
pub(crate) fn is_empty(folder: &Path) -> bool {
    !path(folder).metadata().is_ok_and(|log| log.len() > 0)
}

pub(crate) fn tail(folder: &Path) -> Result<Tail, StoreError> {
    match File::open(path(folder)).and_then(|file| read_tail(BufReader::new(file))) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Tail::default()),
        tail => tail.map_err(StoreError::at(path(folder))),
    }
}

/// Gives up the commits that damage has cut off, so that the folder opens with those before them.
pub(crate) fn cut(folder: &Path) -> Result<(), StoreError> {
    let Tail { start, .. } = tail(folder)?;
    let file = File::options().write(true).create(true).truncate(false).open(path(folder));
    let cut = file.and_then(|file| file.set_len(start).and_then(|()| file.sync_all()));
    cut.map_err(StoreError::at(path(folder)))
}

/// A page of a commit that damage has cut off.
pub(crate) struct Frame<'a> {
    /// Its place in the database, from 1. `None` if the frame does not fit its checksum.
    pub(crate) number: Option<u32>,
    pub(crate) page: &'a [u8],
}

/// The frames of the commits in `log` beyond the last that SQLite will take, oldest first.
pub(crate) fn frames_cut_off(log: &[u8]) -> Vec<Frame<'_>> {
    let (frames, _) = log.get(HEADER_BYTES..).unwrap_or_default().as_chunks::<FRAME_BYTES>();
    let is_sound = |at: usize| {
        let before = at.checked_sub(1).map_or(&log[24..32], |before| &frames[before][16..24]);
        let (before, frame) = (before.try_into().expect("it has eight bytes"), &frames[at]);
        // Zeros fit their own checksum.
        frame[..4] != [0; 4] && fits_checksum(frame, before, cfg!(target_endian = "big"))
    };
    // The header may be what is damaged. No checksum covers a frame's own salt, so two must agree.
    let mut salts = (0..frames.len()).filter(|&at| is_sound(at)).map(|at| &frames[at][8..16]);
    let mut seen = BTreeSet::from_iter(log.get(16..24));
    let Some(salt) = salts.find(|&salt| !seen.insert(salt)) else { return Vec::new() };
    let is_of_this_round =
        |at: usize| frames[at][8..12] == salt[..4] || frames[at][12..16] == salt[4..];
    let first = (intact_log_bytes(log) as usize).saturating_sub(HEADER_BYTES) / FRAME_BYTES;
    let ends_a_commit = |&at: &usize| is_of_this_round(at) && frames[at][4..8] != [0; 4];
    let end = (first..frames.len()).rfind(ends_a_commit).map_or(first, |last| last + 1);
    let frame = |at: usize| Frame {
        number: frames[at].first_chunk().copied().map(u32::from_be_bytes).filter(|_| is_sound(at)),
        page: &frames[at][FRAME_HEADER_BYTES..],
    };
    (first..end).filter(|&at| is_of_this_round(at)).map(frame).collect()
}

/// How much of SQLite's `log` is whole commits. It scans the rest as the opening of a store does.
pub fn intact_log_bytes(log: &[u8]) -> u64 {
    read_tail(log).expect("memory can be read").start
}

fn read_tail(mut log: impl Read) -> io::Result<Tail> {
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
        let is_sound = frame[8..16] == salt[..] && fits_checksum(&frame, before, is_big_endian);
        let is_commit = is_sound && frame[4..8] != [0; 4];
        before.copy_from_slice(&frame[16..24]);
        is_intact &= is_sound;
        if is_intact && is_commit {
            tail = Tail { start: end, ..Tail::default() };
        } else {
            let page = &frame[FRAME_HEADER_BYTES..];
            tail.manifests.extend(manifests_in(page));
            // Half will do, since the damage may be in the other.
            if frame[8..12] == salt[..4] || frame[12..16] == salt[4..] {
                tail.ids.extend(ids_in(page));
            }
        }
        tail.lacks_header |= !has_header && frame != [0; FRAME_BYTES];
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

fn fits_checksum(frame: &[u8], before: [u8; 8], is_big_endian: bool) -> bool {
    let sum = checksum(before, &frame[..8], is_big_endian);
    checksum(sum, &frame[FRAME_HEADER_BYTES..], is_big_endian) == frame[16..24]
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
