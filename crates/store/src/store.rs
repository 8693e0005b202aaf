//! A replica's folder: one transaction at a time, each followed by the witness.
//!
//! Invariant: when `commit` returns `Ok`, everything read or written since the last commit was
//! sound, is in the files that a fresh open would find, and no older copy of the folder will be vouched for again.
//! Cost: one fsync a commit, and a second if the witness is on a disk and is to last.
//!
//! A busy store commits to its [redo log](crate::redo). A read then sees the transaction's writes
//! over the log's, over the database.
//!
//! A folder of an earlier version is migrated at the start of each transaction, until one commits a
//! write of the replica's. So a kill leaves it wholly old or wholly new, it can be read on a full
//! disk, and no commit that only migrates makes the witness vouch for an old disk.

use std::borrow::Cow;
use std::fs;
use std::path::{Path, PathBuf};

use driftwood_protocol::{OpenError, STORAGE_VERSION, Start, Storage, device::Uptime, migrate};

use crate::copies::{self, Copies};
use crate::database::{Database, FILE_NAME, Visit};
use crate::last_commit::{LastCommit, Position};
use crate::lock::{self, LockedFile, SqliteGuard};
use crate::manifest::{Manifest, is_reserved};
use crate::redo::RedoLog;
use crate::room::Room;
use crate::version::refuse_newer;
use crate::witness::{self, HEAD_KEY, Head, Term, Witness, WitnessFlaw};
use crate::{Held, InPlace, Seat, StoreError, boot, folder, log};

/// A transaction that writes more than this goes straight to the database.
const BUFFERED_BYTES_MAX: usize = 2 << 20;
/// Batches may come on top of that, as when a backlog arrives. Most never need to reach the database.
const BUFFERED_BATCH_BYTES_MAX: usize = 8 << 20;
/// A transaction also goes there if it deletes so many of the database's keys at once.
const PREFIX_KEYS_MAX: usize = 1000;

/// [`Storage`] in a folder.
///
/// ```
/// use driftwood_protocol::Storage;
/// use driftwood_store::{Options, Store};
///
/// let folder = tempfile::tempdir()?;
/// let mut store = Store::open(folder.path(), Options::default())?;
/// store.put(b"key", b"value");
/// store.commit()?;
/// drop(store);
///
/// let mut store = Store::open(folder.path(), Options::default())?;
/// assert!(store.start().vouched);
/// assert_eq!(store.get(b"key").unwrap(), b"value");
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Store {
    database: Database,
    files: InPlace,
    _guard: SqliteGuard,
    room: Option<Room>,
    /// The files' [headers](Room::headers), as this store has last left them.
    headers: Option<[Vec<u8>; 2]>,
    copies: Option<Copies>,
    /// Of the database's file, before the log was folded in.
    length_at_open: u64,
    birthmark: u64,
    /// The id of the database's last commit.
    database_head: Option<u128>,
    /// That commit's number.
    database_number: u64,
    /// Only an edge has one. A device has its [spare](crate::SpareFile).
    last_commit: Option<LastCommit>,
    redo: RedoLog,
    /// The manifest is known to say that the folder has a redo log. Until then that takes no record.
    is_redo_declared: bool,
    /// What is committed, and only in the redo log.
    logged: Held,
    is_busy: bool,
    /// The database must then judge each commit, or the log would take what never fits.
    has_size_limit: bool,
    witness: Witness,
    vouched: bool,
    /// Of what is committed.
    version: u32,
    transaction: Transaction,
    /// Last, so that it is released after the database has closed.
    _lock: LockedFile,
}

/// How to open a [`Store`].
#[derive(Clone, Debug)]
pub struct Options {
    /// Where the witness is kept. No backup may reach it: use no-backup storage on a phone. The
    /// default is `DRIFTWOOD_WITNESS_DIR` if that is set, or else a tmpfs. Folders may share it.
    pub witness_folder: PathBuf,
}

impl Default for Options {
    fn default() -> Self {
        Self { witness_folder: witness::default_folder() }
    }
}

/// What has happened since the last commit.
#[derive(Default)]
struct Transaction {
    wrote: bool,
    /// Its writes, until they are spilled.
    buffered: Held,
    buffered_bytes: usize,
    batch_bytes: usize,
    /// The database's open transaction has the logged writes, and all of this one's.
    is_spilled: bool,
    /// The first failure. Nothing more is read or written after it.
    poison: Option<StoreError>,
}

impl Store {
    /// Opens or creates the store in `folder`, locks it, and checks it for damage.
    pub fn open(folder: &Path, options: Options) -> Result<Self, StoreError> {
        Self::open_for(None, folder, options)
    }

    /// The same, for a disk that is often full. A commit fails unless the database has room for it, and not
    /// only the log. So one that deletes something still fits afterwards.
    pub fn open_reserving(folder: &Path, options: Options) -> Result<Self, StoreError> {
        let mut store = Self::open(folder, options)?;
        store
            .room
            .insert(Room::open(folder)?)
            .undo_growth(&store.database, store.length_at_open)?;
        store.note_headers();
        Ok(store)
    }

    /// As [`Self::open`]. An edge gives its `seat`, which has one witness whichever folder it runs on.
    pub fn open_for(
        seat: Option<Seat>,
        folder: &Path,
        options: Options,
    ) -> Result<Self, StoreError> {
        // A fresh open would follow the same links.
        let named = folder.join(FILE_NAME);
        let folder = folder::create(folder, 0o777).map_err(StoreError::at(folder))?;
        let lock_path = folder.join(lock::FILE_NAME);
        let had_lock = lock_path.exists();
        let _lock = lock::folder(&folder)?;
        if let Err(newer) = refuse_newer(&folder) {
            if !had_lock {
                _ = fs::remove_file(lock_path);
            }
            return Err(newer);
        }
        let witness = Witness::open(&options.witness_folder, &folder, seat)?;
        let (tail, witnessed) = (log::tail(&folder)?, witness.readings());
        if tail.has_synced_commit {
            return Err(StoreError::DamagedLog);
        }
        let length_at_open = folder.join(FILE_NAME).metadata().map_or(u64::MAX, |it| it.len());
        let database = Database::open(&folder)?;
        let (files, _guard) =
            (InPlace::database(&named)?, SqliteGuard::new(&folder.join(FILE_NAME))?);
        let (version, transaction) = (database.version()?, Transaction::default());
        let database_head = database.head()?.map(|it| it.id);
        let manifest = database.manifest(database_head)?;
        let (redo, replay) = RedoLog::open(&folder, database_head, &witnessed)?;
        // The witness hears only of a commit that is synced, which no crash tears.
        if replay.has_gap || replay.has_damaged_commit {
            return Err(StoreError::DamagedLog);
        }
        let (logged, is_busy, vouched) = (replay.writes, false, false);
        let mut store = Self {
            database,
            files,
            _guard,
            room: None,
            headers: None,
            copies: None,
            length_at_open,
            birthmark: witness.birthmark(),
            database_head,
            database_number: manifest.number,
            last_commit: seat.map(|_| LastCommit::new(&folder)),
            redo,
            is_redo_declared: false,
            logged,
            is_busy,
            has_size_limit: false,
            witness,
            vouched,
            version,
            transaction,
            _lock,
        };
        store.examine()?;
        if !store.vouched {
            let is_witnessed = tail.has_any(&witnessed) || tail.lacks_header && store.is_disowned();
            let base = RedoLog::base_in(&folder).filter(|&base| Some(base) != database_head);
            if is_witnessed || tail.proves_loss_after(manifest.number, base) {
                // The next start must find the same.
                store.database.keep_log()?;
                return Err(StoreError::DamagedLog);
            }
            let lacks_commits =
                store.last_commit.as_ref().is_some_and(|it| it.is_beyond(store.position()));
            if lacks_commits || manifest.has_redo_log && replay.is_cut {
                store.witness.disown();
                store.redo.suspend();
            }
        }
        store.database.mend_version()?;
        match store.witness.catch_up() {
            Ok(()) | Err(StoreError::Full) => Ok(store),
            Err(error) => Err(error),
        }
    }

    /// What a replica that starts now may assume. The entropy is fresh at each call.
    ///
    /// A disk that is not vouched for stays so, across restarts too, until a commit that writes
    /// something. That commit must hold whatever the replica does about it.
    pub fn start(&self) -> Start {
        Start { vouched: self.vouched, entropy: witness::random() }
    }

    /// The same at each start, and another in any copy of the files, and in each boot of the system. A change
    /// of the files' owner or mode changes it too.
    pub fn birthmark(&self) -> u64 {
        self.birthmark
    }

    /// Whether a snapshot of its volume could be put back, and be vouched for with the same birthmark.
    pub fn may_go_back_unnoticed(&self) -> bool {
        self.witness.may_go_back_unnoticed()
    }

    /// How long this system has run, where it tells. A copy of the files has another boot.
    pub fn uptime(&self) -> Option<Uptime> {
        Some(Uptime { boot: self.birthmark, seconds: boot::uptime_s()? })
    }

    /// What a server should warn of, if its witness is not on a second volume.
    pub fn witness_flaw(&self) -> Option<WitnessFlaw> {
        self.witness.flaw()
    }

    /// Whether the disk is known to have gone back, since the witness names another commit than its last, or
    /// a log has lost its end. A disk whose witness is merely lost, as after a reboot, is not disowned.
    pub fn is_disowned(&self) -> bool {
        !self.vouched && self.witness.knows_a_commit()
    }

    /// Says whether commits come many times a second, so that small ones should go to the redo log.
    /// If not, this transaction's commit leaves everything in the database, even if it writes nothing.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.is_busy = is_busy && !self.has_size_limit;
        self.transaction.wrote |= !is_busy && !self.logged.is_empty();
    }

    /// Says whether this edge has no other to catch up from. Each commit then takes a further fsync, so that
    /// its loss is noticed even after a power cut that takes the witness too.
    pub fn set_alone(&mut self, is_alone: bool) {
        self.last_commit.iter_mut().for_each(|it| it.is_synced = is_alone);
    }

    /// Whether some commits are only in the redo log, so that a [snapshot](crate::snapshot) would lack them.
    pub fn has_logged(&self) -> bool {
        !self.logged.is_empty()
    }

    /// Whether something has taken away the database's log, and nothing else. No commit succeeds until the
    /// store is opened again, which loses none.
    pub fn has_lost_only_log(&self) -> bool {
        self.files.has_lost_only_log()
    }

    /// Whether something else has written over the files of a [reserving](Self::open_reserving) store, where they
    /// lie. Commits would succeed, and no open find them. So it must be dropped, and then leaves the files as they are.
    /// Call it between transactions.
    pub fn is_overwritten(&self) -> bool {
        let is_overwritten =
            self.room.as_ref().map(Room::headers) != self.headers && self.files.check().is_ok();
        if is_overwritten {
            _ = self.database.keep_log();
        }
        is_overwritten
    }

    fn note_headers(&mut self) {
        self.headers = self.room.as_ref().map(Room::headers);
    }

    /// Whether the next commit has anything to sync.
    pub fn has_written(&self) -> bool {
        self.transaction.wrote
    }

    /// Puts the transaction on disk, then updates the witness. Free if nothing was written.
    ///
    /// After an error, drop whatever was built on the transaction and read it again from the
    /// store. The transaction is gone, unless the disk failed after taking it: then it is whole.
    pub fn commit(&mut self) -> Result<(), StoreError> {
        self.commit_for(Term::Lasting)
    }

    /// The same, with a witness that lasts for `term`, as in [`Self::save`].
    pub fn commit_for(&mut self, term: Term) -> Result<(), StoreError> {
        // A disk that got two commits ahead of its witness would look like another disk.
        if let Err(error) = self.witness.catch_up() {
            self.roll_back();
            return Err(error);
        }
        self.save(term)?;
        self.witness.catch_up()
    }

    /// The same, and as durable, but succeeds once the transaction is on disk, even if the witness cannot
    /// follow. So nothing of it may leave the replica until a later [`Self::commit`] has succeeded.
    ///
    /// Provisional ones save the witness's fsync when they follow each other. The price: if the system
    /// restarts before the store is next closed, opened, or written for good, the disk is not vouched for.
    pub fn save(&mut self, term: Term) -> Result<(), StoreError> {
        let wrote = self.transaction.wrote;
        let check = |store: &Self| if wrote { store.files.check() } else { Ok(()) };
        let outcome = check(self).and_then(|()| self.try_commit(term)).and_then(|()| check(self));
        match outcome {
            Ok(()) => self.copies.iter_mut().for_each(Copies::commit),
            Err(_) => self.roll_back(),
        }
        if wrote {
            self.note_headers();
        }
        outcome
    }

    /// Forgets the transaction.
    pub fn roll_back(&mut self) {
        self.copies.iter_mut().for_each(Copies::roll_back);
        let recovered = self.database.roll_back().and_then(|()| {
            let length = self.room.as_ref().map(Room::length).transpose()?;
            self.database.checkpoint();
            if let Some((room, length)) = self.room.as_ref().zip(length) {
                room.undo_growth(&self.database, length)?;
            }
            self.examine()
        });
        self.transaction = Transaction { poison: recovered.err(), ..Transaction::default() };
        self.note_headers();
    }

    /// Makes commits fail as on a full disk if they would grow the database beyond `bytes`.
    /// The log takes a few megabytes more. The limit lasts until the store is closed.
    pub fn limit_size(&mut self, bytes: u64) -> Result<(), StoreError> {
        self.has_size_limit = true;
        self.database.limit_size(bytes)
    }

    /// Keeps at most `kib` of the database in memory, in place of 8 MiB, until the store is closed.
    pub fn limit_cache(&mut self, kib: u32) -> Result<(), StoreError> {
        self.database.limit_cache(kib)
    }

    /// Folds the log into the database at `kib`, in place of 4 MB, until the store is closed.
    /// One transaction can still make it longer, until the next.
    pub fn limit_log(&mut self, kib: u32) -> Result<(), StoreError> {
        self.database.limit_log(kib)
    }

    /// Empties the log if it has grown beyond `spare_kib`, and likewise gives back the free pages.
    /// Call it between transactions. Failing loses nothing.
    pub fn trim(&mut self, spare_kib: u32) -> Result<(), StoreError> {
        let outcome = self.database.trim(spare_kib);
        self.note_headers();
        outcome
    }

    /// Keeps a second copy of the keys that start with the byte `space`, for a [salvage](crate::Wreck::strays).
    /// It is whole once [`Self::renew_copies`] has been called.
    pub fn keep_copies(&mut self, folder: &Path, space: u8) {
        self.copies = Some(Copies::open(folder, space));
    }

    /// Says that the copy has earlier values which must not stay.
    pub fn outdate_copies(&mut self) {
        self.copies.iter_mut().for_each(|it| it.note_delete(&[it.space()]));
    }

    /// Has the copy end with these entries of another space, from when it is next renewed.
    pub fn copy_also(&mut self, entries: &[(Vec<u8>, Vec<u8>)]) {
        let records = || entries.iter().flat_map(|(key, value)| copies::record(key, value));
        self.copies.iter_mut().for_each(|it| it.other = records().collect());
    }

    /// Adds what that copy lacks, and drops what has been deleted. Call it between transactions.
    pub fn renew_copies(&mut self) -> Result<(), StoreError> {
        let outdated = self.copies.as_ref().filter(|it| it.is_outdated());
        let Some(space) = outdated.map(Copies::space) else { return Ok(()) };
        let mut records = Vec::new();
        self.scan(&[space], &mut |key, value| records.extend(copies::record(key, value)));
        // If the scan has met damage, the old copy is needed.
        self.save(Term::Lasting)?;
        self.files.check()?;
        self.copies.iter_mut().for_each(|it| it.replace(&[&records[..], &it.other].concat()));
        Ok(())
    }

    /// Leaves nothing in the folder's files of the entries that have been deleted or replaced.
    /// Call it between transactions. It needs room for a second copy, and failing loses nothing.
    pub fn scrub(&mut self) -> Result<(), StoreError> {
        let outcome = self.database.scrub();
        self.note_headers();
        outcome
    }

    fn try_commit(&mut self, term: Term) -> Result<(), StoreError> {
        let head = self.transaction.wrote.then(|| self.witness.next_head());
        if let Some(head) = head {
            self.put(HEAD_KEY, &head.encode());
            if self.append(head.id)? {
                self.logged.extend(std::mem::take(&mut self.transaction).buffered);
                self.record(head, term);
                return Ok(());
            }
            self.spill();
        }
        let Transaction { poison, .. } = std::mem::take(&mut self.transaction);
        if let Some(error) = poison {
            return Err(error);
        }
        // At most a migration is undone.
        let Some(head) = head else { return self.database.roll_back() };
        let last = self.database.manifest(self.database_head)?;
        self.is_redo_declared &= self.is_busy;
        let (number, has_redo_log) = (last.number + 1, self.is_redo_declared);
        self.database.set_manifest(Manifest { head: head.id, number, has_redo_log, ..last })?;
        let has_shrunk = self.database.shrink()?;
        self.redo.suspend();
        let committed = match &self.room {
            Some(room) => room.commit(&self.database),
            None => self.database.commit(),
        };
        committed.inspect_err(|error| {
            // If only its fsync failed, the commit is whole in the log, where the next start would find it.
            if !matches!(error, StoreError::Full) {
                _ = self.database.roll_back().and_then(|()| self.database.empty_log());
            }
        })?;
        if std::mem::replace(&mut self.version, STORAGE_VERSION) != STORAGE_VERSION {
            self.database.allow_spilling(true)?;
        }
        (self.logged, self.database_head) = (Held::default(), Some(head.id));
        self.database_number = number;
        self.redo.restart(head.id);
        self.record(head, term);
        if !self.is_busy {
            self.redo.remove_if_empty();
        }
        if has_shrunk {
            self.database.checkpoint();
        }
        Ok(())
    }

    /// Commits the transaction to the redo log, as `id`, if it can go there.
    fn append(&mut self, id: u128) -> Result<bool, StoreError> {
        if self.is_compacting() {
            return Ok(false);
        }
        let Self { database, redo, is_redo_declared, transaction, .. } = self;
        let declare = || {
            if !*is_redo_declared {
                database.declare_redo_log(true)?;
            }
            *is_redo_declared = true;
            Ok(())
        };
        let Transaction { buffered, is_spilled, poison, .. } = transaction;
        Ok(!*is_spilled && poison.is_none() && redo.append(id, buffered, declare)?)
    }

    fn record(&mut self, head: Head, term: Term) {
        _ = self.witness.record(head.id, term);
        self.vouched = true;
        let position = self.position();
        self.last_commit.iter_mut().for_each(|it| it.note(position));
    }

    fn position(&self) -> Position {
        Position { number: self.database_number, redo_bytes: self.redo.used_bytes() as u64 }
    }

    fn examine(&mut self) -> Result<(), StoreError> {
        self.vouched = false;
        // A commit that failed may have reached the disk all the same.
        self.version = self.database.version()?;
        let head = self.database.head()?;
        if std::mem::replace(&mut self.database_head, head.map(|it| it.id)) != self.database_head {
            self.logged = Held::default();
        }
        let logged_head = self.logged.get(HEAD_KEY).flatten().and_then(Head::decode);
        self.vouched = self.witness.examine(logged_head.or(head));
        Ok(())
    }

    fn attempt<T>(&mut self, call: impl FnOnce(&Database) -> Result<T, StoreError>) -> Option<T> {
        if self.transaction.poison.is_none() && !self.database.is_in_transaction() {
            self.transaction.poison = self.begin().err();
        }
        if self.transaction.poison.is_some() {
            return None;
        }
        call(&self.database).map_err(|error| self.transaction.poison = Some(error)).ok()
    }

    fn begin(&mut self) -> Result<(), StoreError> {
        if self.version == STORAGE_VERSION {
            return self.database.begin();
        }
        // The rewritten pages stay in memory, where a full disk cannot refuse them.
        self.database.allow_spilling(false)?;
        self.database.begin()?;
        self.database.set_current_version()?;
        let wrote = self.transaction.wrote;
        self.spill();
        if let Err(error) = migrate(self.version, self) {
            self.report_damage(if let OpenError::Damaged(what) = error { what } else { "record" });
        }
        // The migration's writes are not the replica's.
        self.transaction.wrote = wrote;
        self.transaction.poison.take().map_or(Ok(()), Err)
    }

    /// Whether a write of this size is to wait in memory, for the redo log.
    fn buffers(&mut self, bytes: usize) -> bool {
        self.transaction.buffered_bytes += bytes;
        self.is_busy
            && self.version == STORAGE_VERSION
            && !self.transaction.is_spilled
            && self.transaction.buffered_bytes
                <= BUFFERED_BYTES_MAX + self.transaction.batch_bytes.min(BUFFERED_BATCH_BYTES_MAX)
    }

    fn buffer(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        self.transaction.buffered.set(key, value);
        self.transaction.wrote = true;
    }

    fn put_value(&mut self, key: &[u8], value: Cow<[u8]>) {
        self.copies.iter_mut().for_each(|it| it.note_put(key, &value));
        match self.buffers(key.len() + value.len()) {
            true => self.buffer(key, Some(value.into_owned())),
            false => self.write(|database| database.put(key, &value)),
        }
    }

    /// Has the rest of the transaction go straight to the database, after all that came before.
    fn spill(&mut self) {
        // Beginning a transaction may itself spill, for a migration.
        if self.attempt(|_| Ok(())).is_some() && !self.transaction.is_spilled {
            let Self { database, logged, transaction, .. } = self;
            let buffered = std::mem::take(&mut transaction.buffered);
            let standing = logged.iter().filter(|(key, _)| buffered.get(key).is_none());
            transaction.poison =
                database.apply(standing).and_then(|()| database.apply(buffered.iter())).err();
            transaction.is_spilled = true;
        }
    }

    fn write(&mut self, call: impl FnOnce(&Database) -> Result<usize, StoreError>) {
        self.spill();
        self.transaction.wrote |= self.attempt(call).is_some_and(|changed| changed > 0);
    }

    /// The writes that lie over the database, the latest first. A migration must have read them all.
    fn overlays(&self) -> Option<[&Held; 2]> {
        let Transaction { buffered, is_spilled, poison, .. } = &self.transaction;
        (!is_spilled && poison.is_none() && self.version == STORAGE_VERSION)
            .then_some([buffered, &self.logged])
    }

    fn overlaid<'a>(&'a self, key: &'a [u8]) -> Option<Option<&'a [u8]>> {
        self.overlays()?.into_iter().find_map(|writes| writes.get(key))
    }

    /// Visits what `below` finds under `prefix` in the database, as the overlays leave it.
    fn scan_over(&self, prefix: &[u8], visit: Visit, below: impl FnOnce(Visit)) {
        let visit: Visit = &mut |key, value| {
            if !is_reserved(key) {
                visit(key, value);
            }
        };
        let Some([buffered, logged]) = self.overlays() else { return below(visit) };
        buffered.scan_over(prefix, visit, |visit| logged.scan_over(prefix, visit, below));
    }
}

impl Storage for Store {
    fn get(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        match self.overlaid(key) {
            Some(value) => value.map(<[u8]>::to_vec),
            None => self.attempt(|database| database.get(key)).flatten(),
        }
    }

    fn scan(&mut self, prefix: &[u8], visit: &mut dyn FnMut(&[u8], &[u8])) {
        if self.attempt(|_| Ok(())).is_some() {
            let mut outcome = Ok(());
            self.scan_over(prefix, visit, |visit| outcome = self.database.scan(prefix, visit));
            self.transaction.poison = outcome.err();
        }
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.put_value(key, value.into());
    }

    fn put_owned(&mut self, key: &[u8], value: Vec<u8>) {
        self.transaction.batch_bytes += value.len();
        self.put_value(key, value.into());
    }

    fn is_compacting(&self) -> bool {
        self.redo.is_full(&self.logged)
    }

    fn delete(&mut self, key: &[u8]) {
        self.copies.iter_mut().for_each(|it| it.note_delete(key));
        if !self.buffers(key.len()) {
            return self.write(|database| database.delete(key));
        }
        let is_there = self.overlaid(key).map(|value| value.is_some());
        if is_there.or_else(|| self.attempt(|database| database.has(key))) == Some(true) {
            self.buffer(key, None);
        }
    }

    fn delete_prefix(&mut self, prefix: &[u8]) {
        self.copies.iter_mut().for_each(|it| it.note_delete(prefix));
        let stored = self.buffers(0).then(|| self.attempt(|it| it.keys(prefix, PREFIX_KEYS_MAX)));
        let Some(stored) = stored.flatten().filter(|keys| keys.len() < PREFIX_KEYS_MAX) else {
            return self.write(|database| database.delete_prefix(prefix));
        };
        let mut keys = Vec::new();
        let below = |visit: Visit| stored.iter().for_each(|key| visit(key, &[]));
        self.scan_over(prefix, &mut |key, _| keys.push(key.to_vec()), below);
        keys.iter().for_each(|key| self.buffer(key, None));
    }

    fn report_damage(&mut self, what: &'static str) {
        // A read that failed found nothing, which looks like damage. So the first failure stands.
        let damage = || StoreError::Damaged(format!("the stored {what} cannot be read"));
        self.transaction.poison.get_or_insert_with(damage);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_commit_succeeds_while_the_witness_cannot_follow_the_disk() {
        let folder = tempfile::tempdir().unwrap();
        let mut store = Store::open(folder.path(), Options::default()).unwrap();
        store.put(b"a", b"1");
        store.commit().unwrap();

        let writable = store.witness.swap_file(|path| fs::File::open(path).unwrap());
        store.put(b"a", b"2");
        assert!(matches!(store.commit(), Err(StoreError::Io { .. })));
        assert_eq!(store.get(b"a").unwrap(), b"2");
        assert!(store.commit().is_err(), "what was read may not leave");
        store.put(b"a", b"3");
        assert!(store.commit().is_err());
        assert_eq!(store.get(b"a").unwrap(), b"2", "the disk is at most one commit ahead");

        store.put(b"a", b"4");
        store.save(Term::Provisional).unwrap();
        assert!(store.commit().is_err(), "what was saved may not leave either");

        store.witness.swap_file(|_| writable);
        store.commit().unwrap();
        drop(store);
        let mut store = Store::open(folder.path(), Options::default()).unwrap();
        assert!(store.start().vouched);
        assert_eq!(store.get(b"a").unwrap(), b"4");
    }
}
