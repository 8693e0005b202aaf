//! The witness: proof that a disk holds its replica's last commit.
//!
//! The witness is one random id, in a file that no backup reaches, named for the folder's path, or
//! for an edge's [`Seat`].
//! Each commit stores a [`Head`]: a fresh id, and the id that the witness held at the time. Then
//! the witness takes the fresh id, and only then may anything under the commit leave the replica.
//!
//! Invariant: if the witness vouches for a head, nothing that is missing from that head's disk has
//! ever left a replica that descends from it at this path. Losing the witness loses no data.
//!
//! A witness on a disk must be synced, or a power cut could bring an old id back. But a *provisional*
//! one is masked with the id of the system's boot, and so means nothing after any restart. Once one
//! of those is on the disk, later ones need no sync.

use std::fs;
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::Once;

use rand::{TryRng, rngs::SysRng};
use xxhash_rust::xxh3::xxh3_128;

use crate::birthmark::Pedigree;
use crate::lock::{FolderGuard, LockedFile};
use crate::{Seat, StoreError, birthmark, boot, folder, seat};

const ID_BYTES: usize = size_of::<u128>();
/// These are all zero in the id of a witness that has only ever examined a disk.
const BLANK_BITS: u128 = (1 << 48) - 1;
/// The empty key is in none of the protocol's spaces, so the store keeps its [`Head`] there.
pub(crate) const HEAD_KEY: &[u8] = &[];
pub(crate) const EXTENSION: &str = "witness";

/// One folder's witness. Its file holds the id, its [`Pedigree`], and the folder's path.
pub(crate) struct Witness {
    /// `None` while there is no room to make it. No witness is as good as a lost one.
    file: Option<LockedFile>,
    path: PathBuf,
    folder: PathBuf,
    /// The id that was last read or recorded.
    id: Option<u128>,
    /// Recording `id` has failed, so the file may still hold an earlier one.
    is_behind: bool,
    /// Otherwise it is in memory, where a sync is free.
    outlives_reboot: bool,
    /// Names this boot of the system, where it tells.
    boot: Option<u128>,
    /// The file is provisional, and so is whatever a power cut could leave of it.
    is_provisional: bool,
    pedigree: Pedigree,
}

/// Why a witness is not where a server should keep it: on a second volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WitnessFlaw {
    /// It costs availability.
    #[error(
        "the witness is in memory, so after a reboot this edge must reach others before it answers reads"
    )]
    InMemory,
    /// It may cost writes.
    #[error(
        "the witness is on the data's volume, so a restored snapshot of that would pass for current, and lose writes"
    )]
    OnTheSameVolume,
}

/// How long a witness goes on vouching for a commit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Term {
    /// As long as its file lasts.
    Lasting,
    /// At least until the system restarts.
    Provisional,
}

/// What a disk says of its last commit.
#[derive(Clone, Copy)]
pub(crate) struct Head {
    pub(crate) id: u128,
    predecessor: u128,
}

impl Witness {
    /// Opens the witness of `folder`, a canonical path, among those kept in `witnesses`.
    pub(crate) fn open(
        witnesses: &Path,
        folder: &Path,
        seat: Option<Seat>,
    ) -> Result<Self, StoreError> {
        let created = folder::create(witnesses, 0o700).map_err(StoreError::at(witnesses));
        let witnesses = &unless_full(created)?.unwrap_or_else(|| witnesses.into());
        if witnesses.starts_with(folder) {
            return Err(StoreError::WitnessInFolder(folder.into()));
        }
        let name = xxh3_128(folder.as_os_str().as_encoded_bytes());
        let mut path = witnesses.join(format!("{name:032x}.{EXTENSION}"));
        if let Some(seat) = seat {
            path = seat.witness(witnesses, folder, path);
        }
        static SWEEP: Once = Once::new();
        SWEEP.call_once(|| sweep(witnesses, &path));

        let file = unless_full(open_file(&path, folder))?;
        let mut contents = Vec::new();
        _ = file.as_deref().map(|mut file| file.read_to_end(&mut contents));
        let (id, rest) = contents.split_first_chunk().unzip();
        let id = id.copied().map(u128::from_le_bytes);
        let stored = Pedigree::split(rest.unwrap_or_default()).0;
        let pedigree = file.as_deref().map(|file| Pedigree::read(file, stored)).unwrap_or_default();
        let outlives_reboot = !file.as_deref().is_some_and(is_in_memory);
        let (boot, folder, is_behind, is_provisional) = (boot::id(), folder.into(), false, false);
        Ok(Self {
            file,
            path,
            folder,
            id,
            is_behind,
            outlives_reboot,
            boot,
            is_provisional,
            pedigree,
        })
    }

    /// The ids that the file may stand for: it does not say whether it is provisional.
    pub(crate) fn readings(&self) -> Vec<u128> {
        self.id.into_iter().chain(self.id.zip(self.boot).map(|(id, boot)| id ^ boot)).collect()
    }

    /// Says whether `head` is the last commit, and from now on vouches for no other.
    ///
    /// A head that names the witness's id is one whose replica stopped between the two writes.
    pub(crate) fn examine(&mut self, head: Option<Head>) -> bool {
        let readings = self.readings();
        let holds = |id| readings.contains(&id);
        let vouched = head.filter(|head| holds(head.id) || holds(head.predecessor));
        // A doubtful disk's first commit must name an id that no other witness has ever held.
        let fresh = || random() & if self.knows_a_commit() { !0 } else { !BLANK_BITS };
        _ = self.record(vouched.map_or_else(fresh, |head| head.id), Term::Lasting);
        vouched.is_some()
    }

    /// Notes that the disk is known to lack a commit, as if the witness had seen that one.
    pub(crate) fn disown(&mut self) {
        _ = self.record(random() | 1, Term::Lasting);
    }

    /// Tries again if the last id could not be recorded. Until this succeeds, nothing may leave the replica.
    pub(crate) fn catch_up(&mut self) -> Result<(), StoreError> {
        self.id.filter(|_| self.is_behind).map_or(Ok(()), |id| self.record(id, Term::Lasting))
    }

    /// Whether it has recorded any commit. One that has not is no evidence against a disk.
    pub(crate) fn knows_a_commit(&self) -> bool {
        self.id.is_some_and(|id| id & BLANK_BITS != 0)
    }

    /// The head for the next commit.
    pub(crate) fn next_head(&self) -> Head {
        Head { id: random(), predecessor: self.id.unwrap_or_else(random) }
    }

    /// Replaces the id. Succeeds if the old one is gone, even if the new one found no room.
    pub(crate) fn record(&mut self, id: u128, term: Term) -> Result<(), StoreError> {
        (self.id, self.is_behind) = (Some(id), true);
        if self.file.is_none() {
            self.file = unless_full(open_file(&self.path, &self.folder))?;
        }
        let Some(file) = &self.file else {
            self.is_behind = false;
            return Ok(());
        };
        let mask = self.boot.filter(|_| term == Term::Provisional && self.outlives_reboot);
        // One in memory needs no mask to end with the boot.
        let is_provisional = mask.is_some() || term == Term::Provisional && !self.outlives_reboot;
        let stays_provisional = std::mem::take(&mut self.is_provisional) && is_provisional;
        let replaced = self.overwrite(file, id ^ mask.unwrap_or(0)).or_else(|_| file.set_len(0));
        let synced =
            replaced.and_then(|()| if stays_provisional { Ok(()) } else { file.sync_data() });
        synced.map_err(StoreError::at(&self.path))?;
        (self.is_behind, self.is_provisional) = (false, is_provisional);
        Ok(())
    }

    fn overwrite(&self, mut file: &fs::File, id: u128) -> io::Result<()> {
        let folder = self.folder.as_os_str().as_encoded_bytes();
        self.pedigree.write(|pedigree| {
            let contents = [&id.to_le_bytes(), pedigree, folder].concat();
            file.rewind()?;
            file.write_all(&contents)?;
            let (written, length) = (file.metadata()?, contents.len() as u64);
            // An edge's last folder may have had a longer path.
            if written.len() > length {
                file.set_len(length)?;
            }
            Ok(written)
        })
    }

    pub(crate) fn birthmark(&self) -> u64 {
        birthmark::of(&self.folder, &self.path, self.pedigree, self.boot.or_else(boot::name))
    }

    /// Whether a snapshot may take both it and the folder back, and leave the birthmark as it was.
    /// A phone's system has no such snapshots, or boots them.
    pub(crate) fn may_go_back_unnoticed(&self) -> bool {
        !cfg!(any(target_os = "android", target_os = "ios"))
            && (self.boot.is_none() || self.flaw() == Some(WitnessFlaw::OnTheSameVolume))
    }

    /// What is wrong with its place, for a server. A phone has one disk, and a folder that backups skip.
    pub(crate) fn flaw(&self) -> Option<WitnessFlaw> {
        if !self.outlives_reboot {
            return Some(WitnessFlaw::InMemory);
        }
        folder::share_a_volume(&self.path, &self.folder).then_some(WitnessFlaw::OnTheSameVolume)
    }

    /// Swaps the file for another, and returns it: a read-only one makes every write fail.
    #[cfg(test)]
    pub(crate) fn swap_file(&mut self, open: impl FnOnce(&Path) -> fs::File) -> fs::File {
        std::mem::replace(&mut self.file.as_mut().unwrap().0, open(&self.path))
    }
}

impl Drop for Witness {
    /// A store that is closed keeps its standing across a restart. Failing only costs that.
    fn drop(&mut self) {
        if let Some(id) = self.id.filter(|_| self.is_provisional || self.is_behind) {
            _ = self.record(id, Term::Lasting);
        }
    }
}

impl Head {
    pub(crate) fn encode(self) -> Vec<u8> {
        [self.id.to_le_bytes(), self.predecessor.to_le_bytes()].concat()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let ([id, predecessor], []) = bytes.as_chunks() else { return None };
        Some(Self { id: u128::from_le_bytes(*id), predecessor: u128::from_le_bytes(*predecessor) })
    }
}

/// Opens or makes the file at `path`, which is the witness of `folder`.
fn open_file(path: &Path, folder: &Path) -> Result<LockedFile, StoreError> {
    let witnesses = path.parent().unwrap_or(path);
    folder::create(witnesses, 0o700).map_err(StoreError::at(witnesses))?;
    let _turn = FolderGuard::wait_for(witnesses);
    // The folder's own lock is not enough: a copy may take its place while it is open.
    let file = LockedFile::open(path)?.ok_or_else(|| StoreError::Locked(folder.into()))?;
    if file.metadata().map_err(StoreError::at(path))?.len() == 0 {
        // The file is new, and syncing it does not put its name on the disk.
        folder::sync(witnesses).map_err(StoreError::at(witnesses))?;
    }
    Ok(file)
}

fn unless_full<T>(made: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match made {
        Err(StoreError::Full) => Ok(None),
        made => made.map(Some),
    }
}

/// Random bits from the system. A thread's own generator is gone while the process exits, and a fork copies it.
pub fn random() -> u128 {
    let mut bytes = [0; ID_BYTES];
    SysRng.try_fill_bytes(&mut bytes).expect("the system has random numbers");
    u128::from_le_bytes(bytes)
}

/// Removes the witnesses of folders that are gone, which would otherwise pile up in memory. An edge's
/// is evidence that it has lost its folder, so that stays if it is on a disk, or is the caller's `own`.
fn sweep(witnesses: &Path, own: &Path) {
    let paths = fs::read_dir(witnesses).into_iter().flatten().flatten().map(|entry| entry.path());
    for path in paths.filter(|it| it != own && it.extension().is_some_and(|it| it == EXTENSION)) {
        let is_gone = recorded_folder(&path).is_some_and(|it| matches!(fs::exists(it), Ok(false)));
        let is_an_edges =
            path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(seat::PREFIX));
        // Trying its lock would turn away an owner that starts at this moment.
        let _turn = is_gone.then(|| FolderGuard::wait_for(witnesses));
        if is_gone
            && let Ok(Some(unused)) = LockedFile::open(&path)
            && (!is_an_edges || is_in_memory(&unused))
        {
            let _ = fs::remove_file(&path);
        }
    }
}

/// The folder that the witness in this file has last examined.
pub(crate) fn recorded_folder(witness: &Path) -> Option<PathBuf> {
    Some(str::from_utf8(Pedigree::split(fs::read(witness).ok()?.get(ID_BYTES..)?).1).ok()?.into())
}

/// Where witnesses are kept unless the application says otherwise.
pub(crate) fn default_folder() -> PathBuf {
    if let Some(folder) = std::env::var_os("DRIFTWOOD_WITNESS_DIR") {
        return folder.into();
    }
    #[cfg(target_os = "linux")]
    if Path::new("/dev/shm").is_dir() {
        return format!("/dev/shm/driftwood-witness-{}", rustix::process::getuid().as_raw()).into();
    }
    std::env::temp_dir().join("driftwood-witness")
}

#[cfg(target_os = "linux")]
fn is_in_memory(file: &fs::File) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::fstatfs(file).is_ok_and(|filesystem| filesystem.f_type == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_: &fs::File) -> bool {
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// A witness on a disk, in the boot with this id, whose file holds `contents`.
    fn boot(root: &Path, boot: Option<u128>, contents: &[u8]) -> Witness {
        let path = Witness::open(root, Path::new("/folder"), None).unwrap().path.clone();
        fs::write(path, contents).unwrap();
        let mut witness = Witness::open(root, Path::new("/folder"), None).unwrap();
        (witness.boot, witness.outlives_reboot) = (boot, true);
        witness
    }

    /// The heads of commits with these terms in boot 1, and what the file held after each.
    fn commit(root: &Path, terms: &[Term]) -> (Witness, Vec<(Head, Vec<u8>)>) {
        let mut witness = boot(root, Some(1), &[]);
        witness.examine(None);
        let commit = |&term| {
            let head = witness.next_head();
            witness.record(head.id, term).unwrap();
            (head, fs::read(&witness.path).unwrap())
        };
        let commits = terms.iter().map(commit).collect();
        (witness, commits)
    }

    fn vouches(root: &Path, boot_id: Option<u128>, contents: &[u8], head: Head) -> bool {
        boot(root, boot_id, contents).examine(Some(head))
    }

    #[test]
    fn after_a_kill_a_provisional_witness_vouches_for_what_a_lasting_one_would() {
        let root = tempfile::tempdir().unwrap();
        let (_, commits) = commit(root.path(), &[Term::Provisional; 4]);
        let verdict = |(head, _): &(Head, _)| vouches(root.path(), Some(1), &commits[1].1, *head);
        assert_eq!(Vec::from_iter(commits.iter().map(verdict)), [false, true, true, false]);
    }

    #[test]
    fn whichever_provisional_witness_a_power_cut_leaves_it_vouches_for_nothing() {
        let root = tempfile::tempdir().unwrap();
        let (_, commits) = commit(root.path(), &[Term::Provisional; 3]);
        for (head, _) in &commits {
            for (_, contents) in &commits {
                assert!(!vouches(root.path(), Some(2), contents, *head));
                assert!(!vouches(root.path(), None, contents, *head));
            }
        }
    }

    #[test]
    fn a_lasting_commit_or_a_close_makes_the_witness_outlive_a_restart() {
        let root = tempfile::tempdir().unwrap();
        let (_, commits) = commit(root.path(), &[Term::Provisional, Term::Lasting]);
        assert!(vouches(root.path(), Some(2), &commits[1].1, commits[1].0));

        let (witness, commits) = commit(root.path(), &[Term::Provisional; 2]);
        let path = witness.path.clone();
        drop(witness);
        assert!(vouches(root.path(), Some(2), &fs::read(path).unwrap(), commits[1].0));
    }

    #[test]
    fn the_birthmark_outlasts_a_launch_but_not_a_boot_or_a_restore_in_place() {
        let root = tempfile::tempdir().unwrap();
        let launch = |boot| {
            let mut witness = Witness::open(root.path(), Path::new("/folder"), None).unwrap();
            witness.boot = Some(boot);
            witness.examine(None);
            std::thread::sleep(std::time::Duration::from_millis(50));
            (witness.birthmark(), witness.path.clone())
        };
        let (first, path) = launch(1);
        let backup = fs::read(&path).unwrap();
        assert_eq!(launch(1).0, first);
        assert_ne!(launch(2).0, first);
        fs::write(&path, backup).unwrap();
        let restored = launch(1).0;
        assert_ne!(restored, first);
        assert_eq!(launch(1).0, restored, "a launch that commits nothing keeps the evidence");
    }

    #[test]
    fn a_sweep_keeps_no_store_from_its_witness() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join(format!("{}4.{EXTENSION}", seat::PREFIX));
        fs::write(&path, [&[1; ID_BYTES][..], b"/gone"].concat()).unwrap();
        std::thread::scope(|scope| {
            let sweeps = scope.spawn(|| (0..2000).for_each(|_| sweep(root.path(), Path::new(""))));
            while !sweeps.is_finished() {
                open_file(&path, Path::new("/moved")).unwrap();
            }
        });
    }

    #[test]
    fn a_sync_is_skipped_only_between_two_provisional_witnesses() {
        use Term::{Lasting, Provisional};
        for (terms, skips) in [
            ([Provisional, Provisional], true),
            ([Lasting, Provisional], false),
            ([Provisional, Lasting], false),
        ] {
            let root = tempfile::tempdir().unwrap();
            let (mut witness, _) = commit(root.path(), &terms[..1]);
            // It takes writes, but cannot be synced.
            witness.swap_file(|_| fs::File::create("/dev/null").unwrap());
            assert_eq!(witness.record(7, terms[1]).is_ok(), skips);

            let root = tempfile::tempdir().unwrap();
            let mut in_memory = boot(root.path(), None, &[]);
            in_memory.outlives_reboot = false;
            in_memory.record(6, terms[0]).unwrap();
            in_memory.swap_file(|_| fs::File::create("/dev/null").unwrap());
            assert_eq!(in_memory.record(7, terms[1]).is_ok(), skips);
        }
    }
}
