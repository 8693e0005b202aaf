//! The device's core and its disk, kept equal.
//!
//! Invariant: whenever the core is in place, all that it holds has been committed, or is *held* for the
//! next commit. Only what the next start or sync would repeat is held, so that a full disk stops neither.
//! A transaction takes the core out, and puts it back only if it succeeds; otherwise the next call loads it again.

use std::mem::take;
use std::path::PathBuf;
use std::sync::Arc;

use driftwood_device::{Queues, Token};
use driftwood_flow::RelationId;
use driftwood_protocol::Storage;
use driftwood_protocol::device::{Device as Core, DeviceError, Strays};
use driftwood_store::{Held, SpareFile, Store, Term, Wreck};

use crate::days::{self, Clock};
use crate::device::WeakDevice;
use crate::{App, Error, OpenError, StoreError, StoreOptions};

/// A device holds its views in memory, so a larger page cache would only hold them twice.
const CACHE_KIB: u32 = 256;
/// A snapshot of a view passes through the log, on top of whatever is in it.
const LOG_KIB: u32 = 1024;
/// Less room than this is not worth an fsync to give back.
const SPARE_KIB: u32 = 3072;

/// How a transaction ends.
#[derive(Clone, Copy)]
pub(crate) enum Commit {
    /// It is on disk, or it fails.
    Now(Term),
    /// On a full disk it is held.
    WhenThereIsRoom,
}

/// Where the store is, and how to open it.
#[derive(Clone)]
pub(crate) struct Folder {
    pub(crate) path: PathBuf,
    pub(crate) options: StoreOptions,
    pub(crate) bytes_max: u64,
}

pub(crate) struct State {
    app: Arc<App>,
    folder: Folder,
    /// Makes the error of every call, once the device is closed.
    ending: Option<fn() -> Error>,
    /// A commit has found damage, which the next load must mend.
    is_damaged: bool,
    store: Option<Store>,
    held: Held,
    spare: SpareFile,
    folded_at_trim: Option<u64>,
    core: Option<Box<Core>>,
    pub(crate) token: Token,
    pub(crate) queues: Queues,
    pub(crate) clock: Clock,
    /// The device, until a thread watches for its midnights. None does before it has a use for a date.
    pub(crate) unwatched: Option<WeakDevice>,
}

impl State {
    /// The first call opens the folder.
    pub(crate) fn new(app: Arc<App>, folder: Folder, token: Token, clock: Clock) -> Self {
        let (ending, is_damaged, store, held, spare, core, queues) = Default::default();
        Self {
            app,
            folder,
            ending,
            is_damaged,
            store,
            held,
            spare,
            folded_at_trim: None,
            core,
            token,
            queues,
            clock,
            unwatched: None,
        }
    }

    /// The core, for a call that does not touch the disk itself.
    pub(crate) fn core(&mut self) -> Result<&mut Core, Error> {
        let core = self.take_core()?;
        Ok(self.core.insert(core))
    }

    /// The same, with the listeners' queues.
    pub(crate) fn with_queues<T>(
        &mut self,
        call: impl FnOnce(&mut Queues, &mut Core) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let core = self.take_core()?;
        call(&mut self.queues, self.core.insert(core))
    }

    /// Makes `call`, commits, and only then tells the listeners.
    pub(crate) fn transact<T>(
        &mut self,
        commit: Commit,
        call: impl FnOnce(&mut Core, &mut dyn Storage) -> Result<T, DeviceError>,
    ) -> Result<T, Error> {
        self.close_unless_in_place();
        let mut core = self.take_core()?;
        let (resets, outline) = (core.resets(), core.outbox_outline());
        let now = days::unix_s(&self.clock);
        let outcome = self.commit(commit, |disk| {
            // The call may bring the first SQL file that has a use for it.
            core.set_time(disk, now);
            call(&mut core, disk)
        })?;
        self.keep_spare(&core);
        if core.outbox_outline() != outline {
            self.store.iter_mut().for_each(Store::outdate_copies);
            self.renew_copies(Some(&core.record_entries()));
        }
        self.queues.publish(core.take_changes());
        if core.resets() != resets {
            self.queues.reset().for_each(|relation| core.watch(relation));
        }
        self.core = Some(core);
        Ok(outcome?)
    }

    /// Call it before any write leaves the device: a write is saved even if the witness cannot follow.
    pub(crate) fn update_witness(&mut self) -> Result<(), Error> {
        self.core()?;
        Ok(self.store()?.commit()?)
    }

    /// Forgets a subscription, and loads the rest again.
    pub(crate) fn unsubscribe(&mut self, relation: RelationId) -> Result<(), Error> {
        self.close_unless_in_place();
        let feed = self.core()?.holder().app().feed_of(relation);
        if self.core()?.subscribed().any(|held| held == feed) {
            let (core, commit) = (self.take_core()?, Commit::Now(Term::Lasting));
            match self.commit(commit, |disk| core.unsubscribe(disk, relation)) {
                Err(Error::Store(StoreError::Full)) => {
                    let core = self.take_core()?;
                    self.commit(commit, |disk| core.unsubscribe_on_a_full_disk(disk, relation))?;
                }
                outcome => outcome?,
            }
        }
        self.core().map(drop)
    }

    /// Finishes the migration of an earlier folder. If there is no room for that, the next open tries again.
    pub(crate) fn copy_set_lengths(&mut self) -> Result<(), Error> {
        if !Core::has_uncopied_set_lengths(self.store()?) {
            return Ok(());
        }
        let core = self.take_core()?;
        let copied = self.commit(Commit::Now(Term::Lasting), |disk| core.copy_set_lengths(disk));
        match copied {
            Ok(()) | Err(Error::Store(StoreError::Full)) => self.core = Some(core),
            // The next call loads it again, and mends what is damaged.
            Err(error) => tracing::debug!(%error, "cannot copy the lengths of the sets"),
        }
        Ok(())
    }

    /// Gives back the room that a large download took: the next write may be days away.
    pub(crate) fn trim_disk(&mut self) {
        // A sync erases folded rows within their page too, which the copy does not take for a delete.
        let folded = self.core.as_ref().map(|core| core.status().folded);
        if std::mem::replace(&mut self.folded_at_trim, folded) != folded {
            self.store.iter_mut().for_each(Store::outdate_copies);
        }
        let entries = self.core.as_ref().map(|core| core.record_entries());
        self.renew_copies(entries.as_deref());
        if let Err(error) = self.scrub_disk() {
            tracing::debug!(%error, "cannot scrub the database; the next sync tries again");
        }
        if let Some(Err(error)) = self.store.as_mut().map(|store| store.trim(SPARE_KIB)) {
            tracing::debug!(%error, "cannot trim the database");
        }
    }

    /// Damage that this meets is left for the call that needs the page.
    fn renew_copies(&mut self, entries: Option<&[(Vec<u8>, Vec<u8>)]>) {
        let Some(store) = &mut self.store else { return };
        entries.into_iter().for_each(|it| store.copy_also(it));
        if let Err(error) = store.renew_copies() {
            tracing::debug!(%error, "cannot renew the copy of the outbox");
        }
    }

    /// Overwrites what is left of an erased slice in the database's free space.
    fn scrub_disk(&mut self) -> Result<(), Error> {
        if self.transact(Commit::WhenThereIsRoom, |_, disk| Ok(Core::needs_scrub(disk)))? {
            self.store()?.scrub()?;
            self.transact(Commit::WhenThereIsRoom, |_, disk| {
                Core::note_scrubbed(disk);
                Ok(())
            })?;
        }
        Ok(())
    }

    pub(crate) fn limit_disk(&mut self, bytes: u64) -> Result<(), Error> {
        self.folder.bytes_max = bytes;
        Ok(self.store()?.limit_size(bytes)?)
    }

    /// From now on every call fails with the error that `ending` makes.
    pub(crate) fn close(&mut self, ending: fn() -> Error) {
        self.ending.get_or_insert(ending);
        (self.core, self.store) = (None, None);
    }

    /// Lets go of the store without closing it, which would write to the folder and unlock it.
    pub(crate) fn abandon(&mut self) {
        std::mem::forget(self.store.take());
    }

    /// The next load then finds what a fresh start would. Call it before the core is taken for a commit.
    fn close_unless_in_place(&mut self) {
        if self.store.as_ref().is_some_and(|it| it.has_lost_only_log() || it.is_overwritten()) {
            (self.core, self.store) = (None, None);
        }
    }

    fn commit<T>(
        &mut self,
        commit: Commit,
        call: impl FnOnce(&mut dyn Storage) -> T,
    ) -> Result<T, Error> {
        // It is kept only where the disk is known to be as it was.
        let mut held = take(&mut self.held);
        let store = self.store()?;
        let (outcome, saved) = match commit {
            Commit::Now(term) => {
                held.write_to(store);
                (call(store), store.save(term))
            }
            Commit::WhenThereIsRoom => {
                let outcome = call(&mut held.over(store));
                // A read that failed has found nothing, so nothing that was built on it may stay.
                if let Err(error) = store.save(Term::Lasting) {
                    return Err(self.note(error));
                }
                held.write_to(store);
                (outcome, store.save(Term::Lasting))
            }
        };
        if matches!(saved, Err(StoreError::Full)) {
            self.held = held;
        }
        match (saved, commit) {
            (Ok(()), _) | (Err(StoreError::Full), Commit::WhenThereIsRoom) => Ok(outcome),
            (Err(error), _) => Err(self.note(error)),
        }
    }

    /// The commit stands whatever becomes of this, and the next one tries again.
    fn keep_spare(&mut self, core: &Core) {
        if let Err(error) = self.spare.keep(&self.folder.path, core.spare()) {
            tracing::debug!(%error, "cannot write the spare copy of the record");
        }
    }

    fn note(&mut self, error: StoreError) -> Error {
        self.is_damaged |= matches!(error, StoreError::Damaged(_));
        error.into()
    }

    fn store(&mut self) -> Result<&mut Store, Error> {
        self.ending.map_or(Ok(()), |ending| Err(ending()))?;
        let store = self.store.take().map_or_else(|| self.folder.open(), Ok)?;
        Ok(self.store.insert(store))
    }

    /// The core, at the clock's date.
    fn take_core(&mut self) -> Result<Box<Core>, Error> {
        let is_other_day = |it: &Core| it.uses_days() && it.is_other_day(days::unix_s(&self.clock));
        if self.core.as_deref().is_none_or(is_other_day) {
            self.close_unless_in_place();
        }
        let mut core = self.take_or_load_core()?;
        core.set_uptime(self.store.as_ref().and_then(Store::uptime));
        if core.uses_days() {
            self.unwatched
                .take()
                .into_iter()
                .for_each(|it| days::watch_midnights(it, self.clock.clone()));
            let now = days::unix_s(&self.clock);
            if core.is_other_day(now) {
                self.commit(Commit::WhenThereIsRoom, |disk| core.set_time(disk, now))?;
                self.queues.publish(core.take_changes());
            }
        }
        Ok(core)
    }

    fn take_or_load_core(&mut self) -> Result<Box<Core>, Error> {
        if let Some(core) = self.core.take() {
            return Ok(core);
        }
        self.ending.map_or(Ok(()), |ending| Err(ending()))?;
        match self.load_or_salvage(Strays::new()) {
            Err(Error::Store(StoreError::DamagedLog)) => {}
            loaded => return loaded,
        }
        let strays = Wreck::open(&self.folder.path)?.mend_log()?;
        let is_whole = self.store().is_ok_and(|store| store.start().vouched);
        let core = self.load_or_salvage(strays)?;
        // Without the witness's word, nothing proves that the log's last commit is among those found.
        if is_whole { Ok(core) } else { Err(Error::WritesLost) }
    }

    fn load_or_salvage(&mut self, strays: Strays) -> Result<Box<Core>, Error> {
        if self.is_damaged {
            return self.salvage(strays);
        }
        match self.load() {
            Err(Error::Store(StoreError::Damaged(_)) | Error::Open(OpenError::Damaged(_))) => {
                self.salvage(strays)
            }
            // SQLite has many other words for a damaged first page.
            Err(Error::Store(StoreError::Database(_) | StoreError::Format { .. }))
                if self.store.is_none() && self.folder.mends_head() =>
            {
                self.salvage(strays)
            }
            loaded => loaded,
        }
    }

    fn load(&mut self) -> Result<Box<Core>, Error> {
        let spare = SpareFile::read(&self.folder.path);
        let store = self.store()?;
        // A panic may have left a transaction open.
        store.roll_back();
        if !store.start().vouched && spare.is_some_and(|it| Core::is_behind_spare(store, &it)) {
            return Err(OpenError::Damaged("record of the device").into());
        }
        let (start, birthmark) = (store.start(), store.birthmark());
        let may_have_gone_back = store.may_go_back_unnoticed();
        let (app, identity) = (self.app.clone(), self.token.identity.clone());
        let open =
            |disk: &mut dyn Storage| Core::open_folder(app, &identity, start, birthmark, disk);
        let mut core = Box::new(self.commit(Commit::WhenThereIsRoom, open)??);
        if may_have_gone_back {
            core.suspect_rollback();
        }
        self.renew_copies(Some(&core.record_entries()));
        self.keep_spare(&core);
        self.queues.reset().for_each(|relation| core.watch(relation));
        Ok(core)
    }

    /// Replaces the database with what is sound of it and cannot be fetched again, and loads that.
    fn salvage(&mut self, strays: Strays) -> Result<Box<Core>, Error> {
        (self.store, self.held) = (None, Held::default());
        // Only an open holds the log's last commit against the witness.
        if self.is_damaged && matches!(self.folder.open(), Err(StoreError::DamagedLog)) {
            return Err(StoreError::DamagedLog.into());
        }
        let wreck = Wreck::open(&self.folder.path)?;
        wreck.mend_head()?;
        let ((version, entries), strays) = (wreck.read()?, wreck.strays(strays)?);
        let (app, identity) = (self.app.clone(), &self.token.identity);
        let spare = wreck.spare();
        let salvaged = Core::salvage(app, identity, version, entries, &strays, spare.as_deref())?;
        wreck.replace(&salvaged.disk)?;
        tracing::warn!("the folder was damaged; its views will be fetched again");
        self.is_damaged = false;
        let core = self.load()?;
        if salvaged.has_lost_writes { Err(Error::WritesLost) } else { Ok(core) }
    }
}

impl Folder {
    fn mends_head(&self) -> bool {
        Wreck::open(&self.path).and_then(|wreck| wreck.mend_head()).unwrap_or(false)
    }

    fn open(&self) -> Result<Store, StoreError> {
        let mut store = Store::open_reserving(&self.path, self.options.clone())?;
        store.limit_cache(CACHE_KIB)?;
        store.limit_log(LOG_KIB)?;
        store.limit_size(self.bytes_max)?;
        store.keep_copies(&self.path, Core::OUTBOX_SPACE);
        Ok(store)
    }
}
