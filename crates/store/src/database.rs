//! Keys and values in SQLite.
//!
//! `entries` is one B-tree ordered by key, so a small value costs its bytes and little more. A large
//! value lives in `large`, and its entry holds the row's number: SQLite reads a whole row to
//! compare it in such a tree, so large rows there would slow every lookup that passes them.
//!
//! Invariant: every value ends in a checksum of itself and its key, and none is returned unchecked.
//! A search that a damaged key leads astray ends beside that key. So wherever a read finds nothing,
//! it checks the entries on both sides, and damage never passes for absence.
//! The checksums add up to the [`Manifest`]'s sum, so no older version of a page passes the check at open.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::num::Wrapping;
use std::path::Path;

use driftwood_device::checksum;
use driftwood_protocol::{STORAGE_VERSIONS, version_by_records};
use rusqlite::config::DbConfig;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OpenFlags, Params, Row, params_from_iter};
use xxhash_rust::xxh3::xxh3_64;

use crate::manifest::{MANIFEST_KEY, Manifest};
use crate::version::StoredVersion;
use crate::witness::{HEAD_KEY, Head};
use crate::{StoreError, folder, log, pages};

pub(crate) const FILE_NAME: &str = "driftwood.db";

/// With its key, a value up to this size fits in a page of `entries` without overflowing.
const SMALL_BYTES_MAX: usize = 900;

/// The low bits of a large value's number check its key, which can so be checked without the value.
const KEY_CHECK_BITS: u32 = 20;

/// Up to this many free pages (16 MB) are kept for reuse. More are given back.
const FREE_PAGES_MAX: u32 = 4096;
const SHRINK_PAGES: u32 = 512;
const PAGE_BYTES: u64 = pages::PAGE_BYTES as u64;
const CACHE_KIB: u32 = 8192;
const CHECK_CACHE_KIB: u32 = 256;

/// The log is folded into the database at 4 MB, and cut back to 8 MB after a large transaction.
/// On Apple's systems only `fullfsync` makes the drive empty its cache. Elsewhere it does nothing.
const SETTINGS: &str = "
    PRAGMA fullfsync = ON;
    PRAGMA checkpoint_fullfsync = ON;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA wal_autocheckpoint = 1000;
    PRAGMA journal_size_limit = 8388608;
    PRAGMA temp_store = MEMORY;
    PRAGMA cell_size_check = ON;";

const SCHEMA: &str = "
    CREATE TABLE entries (key BLOB PRIMARY KEY, value NOT NULL) WITHOUT ROWID;
    CREATE TABLE large (id INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TRIGGER deleted AFTER DELETE ON entries WHEN typeof(old.value) = 'integer'
        BEGIN DELETE FROM large WHERE id = old.value; END;
    CREATE TRIGGER replaced AFTER UPDATE ON entries WHEN typeof(old.value) = 'integer'
        BEGIN DELETE FROM large WHERE id = old.value; END;";

pub(crate) type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]);

/// The connection. Calls join the open transaction, if [`Self::begin`] has started one.
pub(crate) struct Database {
    connection: Connection,
    /// The sum of the entries' checksums when it was opened, for as long as no manifest has that.
    opened_sum: Wrapping<u64>,
    /// What the open transaction has added to that sum.
    added_sum: Cell<Wrapping<u64>>,
}

impl Database {
    /// Opens or creates the database, and checks all of it.
    pub(crate) fn open(folder: &Path) -> Result<Self, StoreError> {
        // SQLite discards a log whose database is missing. It would play it onto a new one.
        if !folder.join(FILE_NAME).exists() && log::is_empty(folder) {
            Self::create(folder)?;
        }
        let mut database = Self::connect(folder)?;
        if database.number("SELECT count(*) FROM sqlite_schema")? == 0 {
            lay_out(&database.connection)?;
        } else if let found = database.version()?
            && !STORAGE_VERSIONS.contains(&found)
        {
            return Err(StoreError::Format { found });
        }
        database.connection.execute_batch(SETTINGS)?;
        // The check reads each page about once, so a cache would only take memory.
        database.limit_cache(CHECK_CACHE_KIB)?;
        database.verify()?;
        database.limit_cache(CACHE_KIB)?;
        database.checkpoint();
        Ok(database)
    }

    /// Makes an empty database under another name, and renames it. That takes two syncs, where
    /// SQLite takes thirteen to make one in its place.
    fn create(folder: &Path) -> Result<(), StoreError> {
        let path = folder.join(FILE_NAME);
        let draft = path.with_added_extension("new");
        // This empties any draft that a crash has left.
        let file = File::create(&draft).map_err(StoreError::at(&draft))?;
        let connection =
            Connection::open_with_flags_and_vfs(&draft, OpenFlags::default(), pages::UNCHECKED)?;
        connection.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY")?;
        lay_out(&connection)?;
        connection.execute_batch("PRAGMA journal_mode = WAL")?;
        drop(connection);
        let placed = file.sync_all().and_then(|()| fs::rename(&draft, &path));
        placed.and_then(|()| folder::sync(folder)).map_err(StoreError::at(&path))
    }

    /// Checks nothing.
    pub(crate) fn connect(folder: &Path) -> Result<Self, StoreError> {
        Self::connect_to(&folder.join(FILE_NAME))
    }

    pub(crate) fn connect_to(path: &Path) -> Result<Self, StoreError> {
        let flags = OpenFlags::default();
        let connection = Connection::open_with_flags_and_vfs(path, flags, pages::checked())?;
        Ok(Self { connection, opened_sum: Wrapping(0), added_sum: Cell::default() })
    }

    pub(crate) fn head(&self) -> Result<Option<Head>, StoreError> {
        Ok(self.get(HEAD_KEY)?.and_then(|bytes| Head::decode(&bytes)))
    }

    /// The manifest of the last commit, whose id is `head`, with the sum that the open transaction leaves.
    pub(crate) fn manifest(&self, head: Option<u128>) -> Result<Manifest, StoreError> {
        let stored = self.get(MANIFEST_KEY)?.and_then(|bytes| Manifest::decode(&bytes));
        let mut manifest = stored.unwrap_or_default();
        if Some(manifest.head) != head {
            (manifest.sum, manifest.has_redo_log) = (self.opened_sum, false);
        }
        manifest.sum += self.added_sum.get();
        Ok(manifest)
    }

    /// It must be the transaction's last write.
    pub(crate) fn set_manifest(&self, manifest: Manifest) -> Result<(), StoreError> {
        self.put(MANIFEST_KEY, &manifest.encode()).map(drop)
    }

    /// Commits only whether a redo log belongs to the folder. The open transaction must have written nothing.
    pub(crate) fn declare_redo_log(&self, has_redo_log: bool) -> Result<(), StoreError> {
        self.roll_back()?;
        self.begin()?;
        if let Some(Head { id: head, .. }) = self.head()?
            && let manifest = self.manifest(Some(head))?
            && manifest.has_redo_log != has_redo_log
        {
            self.set_manifest(Manifest { head, has_redo_log, ..manifest })?;
        }
        self.commit()
    }

    pub(crate) fn version(&self) -> Result<u32, StoreError> {
        let stored = StoredVersion::read(&self.connection)?;
        if !stored.is_unproven() {
            return Ok(stored.get());
        }
        // A record that is damaged too says nothing. The check of all entries reports it.
        Ok(version_by_records(stored.get(), &|key| self.get(key).ok().flatten()))
    }

    /// Like any write, it is part of the open transaction.
    pub(crate) fn set_current_version(&self) -> Result<(), StoreError> {
        Ok(StoredVersion::CURRENT.write(&self.connection)?)
    }

    /// Writes a damaged version or copy anew, before the other is damaged too. On a full disk that
    /// waits for a later open. No transaction may be open.
    pub(crate) fn mend_version(&self) -> Result<(), StoreError> {
        if StoredVersion::read(&self.connection)?.needs_mending() {
            self.begin()?;
            _ = self.set_current_version().and_then(|()| self.commit());
        }
        self.roll_back()
    }

    /// Whether a transaction that outgrows the cache may write to the log before it commits.
    pub(crate) fn allow_spilling(&self, is_allowed: bool) -> Result<(), StoreError> {
        Ok(self.connection.pragma_update(None, "cache_spill", is_allowed)?)
    }

    pub(crate) fn is_in_transaction(&self) -> bool {
        !self.connection.is_autocommit()
    }

    /// Finds damage before the replica has said anything, by looking at every entry once.
    fn verify(&mut self) -> Result<(), StoreError> {
        check_pages(&self.connection)?;
        // The first page has no checksum. A flipped bit there can change a trigger, or forbid writes.
        let mut schema = self.connection.prepare("SELECT sql FROM sqlite_schema")?;
        let is_ours = |row: &Row| Ok(row.get_ref(0)?.as_str().is_ok_and(|it| SCHEMA.contains(it)));
        let statements = schema.query_map([], is_ours)?.collect::<Result<Vec<_>, _>>()?;
        if statements != vec![true; SCHEMA.matches("CREATE").count()] {
            return Err(damaged("its schema has changed"));
        }
        if self.connection.is_readonly("main")? {
            return Err(StoreError::Database("it is read-only".into()));
        }
        self.opened_sum = self.sum("SELECT key, value FROM entries", [])?;
        let manifest = self.manifest(self.head()?.map(|it| it.id))?;
        match manifest.sum == self.opened_sum {
            true => Ok(()),
            false => Err(damaged("a part of it is older than the rest")),
        }
    }

    fn sum(&self, sql: &str, params: impl Params) -> Result<Wrapping<u64>, StoreError> {
        let mut sum = Wrapping(0);
        self.select(sql, params, &mut |key, value| sum += summand(key, value))?;
        Ok(sum)
    }

    /// Adds every entry that can be found to `entries`, with an empty value if it is damaged.
    pub(crate) fn rescue(
        &self,
        entries: &mut BTreeMap<Vec<u8>, Vec<u8>>,
    ) -> Result<(), StoreError> {
        // A damaged page ends a scan, so there is one from each end.
        for order in ["ASC", "DESC"] {
            let sql = format!("SELECT key, value FROM entries ORDER BY key {order}");
            let mut statement = self.connection.prepare(&sql)?;
            let mut rows = statement.query([])?;
            while let Some(row) = unless_damaged(rows.next().map_err(Into::into))?.flatten() {
                let Ok(key) = blob(row, 0) else { continue };
                let found = entries.entry(key.to_vec()).or_default();
                unless_damaged(self.visit(row, &mut |_, value| *found = value.to_vec()))?;
            }
        }
        Ok(())
    }

    pub(crate) fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let mut found = None;
        let sql = "SELECT key, value FROM entries WHERE key = ?";
        self.select(sql, [key], &mut |_, value| found = Some(value.to_vec()))?;
        if found.is_none() {
            self.check_around(key)?;
        }
        Ok(found)
    }

    pub(crate) fn scan(&self, prefix: &[u8], visit: Visit) -> Result<(), StoreError> {
        self.check_around(prefix)?;
        match end_of(prefix) {
            Some(end) => {
                self.check_around(&end)?;
                let sql = "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key";
                self.select(sql, [prefix, &end], visit)
            }
            None => {
                let sql = "SELECT key, value FROM entries WHERE key >= ? ORDER BY key";
                self.select(sql, [prefix], visit)
            }
        }
    }

    /// Whether there is an entry under `key`. Its value is not read.
    pub(crate) fn has(&self, key: &[u8]) -> Result<bool, StoreError> {
        Ok(self.connection.prepare_cached("SELECT 1 FROM entries WHERE key = ?")?.exists([key])?)
    }

    /// The first `limit` keys under `prefix`.
    pub(crate) fn keys(&self, prefix: &[u8], limit: usize) -> Result<Vec<Vec<u8>>, StoreError> {
        let sql = "SELECT key FROM entries WHERE key >= ? ORDER BY key";
        let mut statement = self.connection.prepare_cached(sql)?;
        let keys = statement.query_and_then([prefix], |row| Ok(blob(row, 0)?.to_vec()))?;
        let is_beyond =
            |key: &Result<Vec<u8>, _>| key.as_ref().is_ok_and(|it| !it.starts_with(prefix));
        keys.take_while(|key| !is_beyond(key)).take(limit).collect()
    }

    /// Makes `writes`, which are in the order of their keys.
    pub(crate) fn apply<'a>(
        &self,
        writes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Result<(), StoreError> {
        // Most keys that a redo log deletes never came here. One look at the next stored key
        // passes over all that lie before it.
        let mut next_stored = Some(Vec::new());
        for (key, value) in writes {
            if let Some(value) = value {
                self.put(key, value)?;
                continue;
            }
            if next_stored.as_deref().is_some_and(|stored| stored < key) {
                next_stored = self.first_key_from(key)?;
            }
            if next_stored.as_deref() == Some(key) {
                self.delete(key)?;
            }
        }
        Ok(())
    }

    fn first_key_from(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let sql = "SELECT key FROM entries WHERE key >= ? ORDER BY key LIMIT 1";
        let mut statement = self.connection.prepare_cached(sql)?;
        let mut rows = statement.query([key])?;
        rows.next()?.map(|row| Ok(blob(row, 0)?.to_vec())).transpose()
    }

    /// Checks the two keys between which a search for `key` ends.
    fn check_around(&self, key: &[u8]) -> Result<(), StoreError> {
        for sql in [
            "SELECT key, value FROM entries WHERE key < ? ORDER BY key DESC LIMIT 1",
            "SELECT key, value FROM entries WHERE key >= ? ORDER BY key LIMIT 1",
        ] {
            let mut statement = self.connection.prepare_cached(sql)?;
            let mut rows = statement.query([key])?;
            let Some(row) = rows.next()? else { continue };
            let neighbour = blob(row, 0)?;
            match row.get_ref(1)? {
                ValueRef::Integer(id) if id % (1 << KEY_CHECK_BITS) == key_check(neighbour) => {}
                _ => _ = verify_checksum(neighbour, blob(row, 1)?)?,
            }
        }
        Ok(())
    }

    /// Like the other writes, returns the number of entries changed.
    pub(crate) fn put(&self, key: &[u8], value: &[u8]) -> Result<usize, StoreError> {
        let upsert = "INSERT INTO entries VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2";
        let replaced = self.sum("SELECT key, value FROM entries WHERE key = ?", [key])?;
        self.added_sum.update(|sum| sum - replaced + summand(key, value));
        let checksummed = checksum::append(key, value);
        if key.len() + value.len() <= SMALL_BYTES_MAX {
            return self.execute(upsert, (key, checksummed));
        }
        let insert = "INSERT INTO large VALUES \
            (((((SELECT ifnull(max(id), 0) FROM large) >> ?1) + 1) << ?1) + ?2, ?3)";
        self.execute(insert, (KEY_CHECK_BITS, key_check(key), checksummed))?;
        self.execute(upsert, (key, self.connection.last_insert_rowid()))
    }

    pub(crate) fn delete(&self, key: &[u8]) -> Result<usize, StoreError> {
        self.delete_where("key = ?", &[key])
    }

    pub(crate) fn delete_prefix(&self, prefix: &[u8]) -> Result<usize, StoreError> {
        match end_of(prefix) {
            Some(end) => self
                .delete_where("key >= ? AND key < ? AND key <> ?", &[prefix, &end, MANIFEST_KEY]),
            None => self.delete_where("key >= ? AND key <> ?", &[prefix, MANIFEST_KEY]),
        }
    }

    fn delete_where(&self, test: &str, keys: &[&[u8]]) -> Result<usize, StoreError> {
        let select = format!("SELECT key, value FROM entries WHERE {test}");
        let deleted = self.sum(&select, params_from_iter(keys))?;
        self.added_sum.update(|sum| sum - deleted);
        self.execute(&format!("DELETE FROM entries WHERE {test}"), params_from_iter(keys))
    }

    pub(crate) fn begin(&self) -> Result<(), StoreError> {
        self.added_sum.take();
        self.execute("BEGIN", []).map(drop)
    }

    /// Commits the open transaction, if there is one.
    pub(crate) fn commit(&self) -> Result<(), StoreError> {
        self.end("COMMIT")
    }

    /// Rolls back the open transaction, unless an error already has.
    pub(crate) fn roll_back(&self) -> Result<(), StoreError> {
        self.end("ROLLBACK")
    }

    fn end(&self, sql: &str) -> Result<(), StoreError> {
        if self.is_in_transaction() {
            self.execute(sql, [])?;
        }
        Ok(())
    }

    /// Gives some free pages back to the file system, if there are too many. A few at a time, so
    /// that no commit stalls. Returns whether these were the last: the file is cut at a checkpoint.
    pub(crate) fn shrink(&self) -> Result<bool, StoreError> {
        let excess = self.number("PRAGMA freelist_count")?.saturating_sub(FREE_PAGES_MAX);
        if excess > 0 {
            self.connection.pragma(None, "incremental_vacuum", SHRINK_PAGES, |_| Ok(()))?;
        }
        Ok((1..=SHRINK_PAGES).contains(&excess))
    }

    /// Has the open transaction leave no free page.
    pub(crate) fn drop_free_pages(&self) -> Result<(), StoreError> {
        // SQLite takes each for changed until the commit, and would spill them all into the log.
        self.connection.pragma_update(None, "cache_spill", i32::MAX)?;
        let dropped = self.connection.pragma(None, "incremental_vacuum", 0, |_| Ok(()));
        self.connection.pragma_update(None, "cache_spill", 1)?;
        Ok(dropped?)
    }

    /// Syncs the log, whose tail a crashed process may have left unsynced, and folds it into the
    /// database so that its room can be used again. A full disk may prevent the second half.
    pub(crate) fn checkpoint(&self) {
        let _ = self.connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)");
    }

    pub(crate) fn limit_cache(&self, kib: u32) -> Result<(), StoreError> {
        Ok(self.connection.pragma_update(None, "cache_size", -i64::from(kib))?)
    }

    pub(crate) fn limit_log(&self, kib: u32) -> Result<(), StoreError> {
        let bytes = i64::from(kib) << 10;
        self.connection.pragma_update(
            None,
            "wal_autocheckpoint",
            bytes / PAGE_BYTES.cast_signed(),
        )?;
        // With room for the commit that passes the limit, as growing a file makes its sync dearer.
        Ok(self.connection.pragma_update(None, "journal_size_limit", bytes + bytes / 4)?)
    }

    /// Gives back the free pages if they come to more than `spare_kib`, and likewise the log.
    pub(crate) fn trim(&self, spare_kib: u32) -> Result<(), StoreError> {
        let spare_bytes = u64::from(spare_kib) << 10;
        let free_pages = self.number("PRAGMA freelist_count")?;
        let has_spare_pages = u64::from(free_pages) * PAGE_BYTES > spare_bytes;
        if has_spare_pages {
            // A few at a time, because the pages that take their places pass through the log.
            for _ in 0..free_pages.div_ceil(SHRINK_PAGES) {
                self.connection.pragma(None, "incremental_vacuum", SHRINK_PAGES, |_| Ok(()))?;
            }
        }
        if has_spare_pages || self.log_bytes() > spare_bytes {
            self.empty_log()?;
        }
        Ok(())
    }

    /// Builds the database anew in memory, and writes it over the old one.
    pub(crate) fn scrub(&self) -> Result<(), StoreError> {
        self.connection.execute_batch("VACUUM")?;
        self.empty_log()
    }

    /// Folds the log into the database, and gives back its room.
    pub(crate) fn empty_log(&self) -> Result<(), StoreError> {
        Ok(self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
    }

    /// Its size, with the open transaction.
    pub(crate) fn bytes(&self) -> Result<u64, StoreError> {
        Ok(u64::from(self.number("PRAGMA page_count")?) * PAGE_BYTES)
    }

    /// Has closing leave the log as it is.
    pub(crate) fn keep_log(&self) -> Result<(), StoreError> {
        self.connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        Ok(())
    }

    pub(crate) fn log_bytes(&self) -> u64 {
        let log =
            self.connection.path().and_then(|path| std::fs::metadata(format!("{path}-wal")).ok());
        log.map_or(0, |log| log.len())
    }

    pub(crate) fn limit_size(&self, bytes: u64) -> Result<(), StoreError> {
        let pages = (bytes / PAGE_BYTES).clamp(1, u64::from(u32::MAX - 1)) as u32;
        Ok(self.connection.pragma_update(None, "max_page_count", pages)?)
    }

    fn select(&self, sql: &str, params: impl Params, visit: Visit) -> Result<(), StoreError> {
        let mut statement = self.connection.prepare_cached(sql)?;
        let mut rows = statement.query(params)?;
        while let Some(row) = rows.next()? {
            self.visit(row, visit)?;
        }
        Ok(())
    }

    fn visit(&self, entry: &Row, visit: Visit) -> Result<(), StoreError> {
        let key = blob(entry, 0)?;
        if let ValueRef::Integer(id) = entry.get_ref(1)? {
            let mut statement =
                self.connection.prepare_cached("SELECT value FROM large WHERE id = ?")?;
            let mut rows = statement.query([id])?;
            let row = rows.next()?.ok_or_else(|| damaged("a value is missing"))?;
            visit(key, verify_checksum(key, blob(row, 0)?)?);
        } else {
            visit(key, verify_checksum(key, blob(entry, 1)?)?);
        }
        Ok(())
    }

    fn execute(&self, sql: &str, params: impl Params) -> Result<usize, StoreError> {
        Ok(self.connection.prepare_cached(sql)?.execute(params)?)
    }

    fn number(&self, sql: &str) -> Result<u32, StoreError> {
        Ok(self.connection.prepare_cached(sql)?.query_row([], |row| row.get(0))?)
    }
}

/// Gives an empty database its tables.
fn lay_out(connection: &Connection) -> Result<(), StoreError> {
    connection.execute_batch(&format!(
        "PRAGMA page_size = {PAGE_BYTES}; PRAGMA auto_vacuum = INCREMENTAL; BEGIN; {SCHEMA}"
    ))?;
    StoredVersion::CURRENT.write(connection)?;
    Ok(connection.execute_batch("COMMIT")?)
}

/// Checks SQLite's own structures.
pub(crate) fn check_pages(connection: &Connection) -> Result<(), StoreError> {
    let verdict: String = connection.query_row("PRAGMA quick_check(1)", [], |row| row.get(0))?;
    if verdict == "ok" { Ok(()) } else { Err(StoreError::Damaged(verdict.replace('\n', " "))) }
}

/// The small entry that `bytes` begin with, if they do. It is a record of two blobs, as in
/// <https://sqlite.org/fileformat.html#record_format>.
pub(crate) fn entry_at(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (header, body) = bytes.split_at_checked(usize::from(*bytes.first()?))?;
    let mut types = header.get(1..)?.iter().map(|&byte| usize::from(byte));
    let mut blob_bytes = || {
        let first = types.next()?;
        let serial_type = if first < 0x80 { first } else { (first - 0x80) << 7 | types.next()? };
        serial_type.checked_sub(12).map(|twice| twice / 2)
    };
    let (key_bytes, checksummed_bytes) = (blob_bytes()?, blob_bytes()?);
    let entry = body.get(..key_bytes + checksummed_bytes).filter(|_| types.next().is_none())?;
    let (key, checksummed) = entry.split_at(key_bytes);
    Some((key, verify_checksum(key, checksummed).ok()?))
}

pub(crate) fn unless_damaged<T>(read: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match read {
        Err(StoreError::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}

/// What an entry adds to the manifest's sum.
fn summand(key: &[u8], value: &[u8]) -> Wrapping<u64> {
    Wrapping(if key == MANIFEST_KEY { 0 } else { checksum::summand(key, value) })
}

fn key_check(key: &[u8]) -> i64 {
    (xxh3_64(key) % (1 << KEY_CHECK_BITS)).cast_signed()
}

fn verify_checksum<'a>(key: &[u8], checksummed: &'a [u8]) -> Result<&'a [u8], StoreError> {
    checksum::verify(key, checksummed).ok_or_else(|| damaged("a checksum does not match"))
}

fn blob<'a>(row: &'a Row, column: usize) -> Result<&'a [u8], StoreError> {
    row.get_ref(column)?.as_blob().map_err(|_| damaged("a record has the wrong type"))
}

fn damaged(what: &str) -> StoreError {
    StoreError::Damaged(what.to_owned())
}

/// The least key above all those that start with `prefix`, if there is one.
fn end_of(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|&byte| byte != u8::MAX)?;
    let mut end = prefix[..=last].to_vec();
    end[last] += 1;
    Some(end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_and_checkpoints_ask_an_apple_drive_to_empty_its_cache() {
        let folder = tempfile::tempdir().unwrap();
        let database = Database::open(folder.path()).unwrap();
        for pragma in ["fullfsync", "checkpoint_fullfsync"] {
            let is_on: bool =
                database.connection.pragma_query_value(None, pragma, |it| it.get(0)).unwrap();
            assert!(is_on, "{pragma}");
        }
    }
}
