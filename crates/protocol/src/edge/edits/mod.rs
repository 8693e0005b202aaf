//! Edits of tables: how they are kept, how they spread, and when devices may see them.
//!
//! An edge holds the tables twice. Its own API reads the *latest* replica. Devices are sent the
//! *safe* one, which lacks the edits that are on no other edge's disk yet: a device is no
//! copy of an edit, so one that died with its edge would stay on that device for good. Until
//! an edge takes an edit from a client, the two share their memory.
//!
//! Single edits spread by [`fetching`], and an edge that lacks many gets them in a [`transfer`].
//!
//! Invariant: an edge that shows an insert or a delete has every removal of that key which the edit's
//! author had, unless all copies of that removal are lost. So no older row can follow the edit.

mod bulk;
mod deferred;
mod encoding;
mod fetching;
mod files;
mod log;
mod lone;
mod mixed;
mod news;
mod order;
mod pages;
mod permits;
mod pipeline;
mod removals;
mod rows;
mod snapshots;
mod transfer;
mod unsettled;
mod wire;

use std::{collections::BTreeMap, sync::Arc, thread};

use bulk::Unmerged;
use bytes::Bytes;
use deferred::Deferred;
pub(super) use deferred::DeferredStamp;
use driftwood_flow::{App, Author, Catalog, Edit, Key, LargeJoin, RelationId, Replica};
use driftwood_lattice::{DotSet, Lattice};
use encoding::{Removed, decode_catalog, listed_removals, with_removals};
use fetching::{Search, Source};
use log::{EditLog, Origin};
use lone::{Lone, LoneEdits};
pub(super) use mixed::{Grounds, enclose, entwine, remake_batch};
use news::News;
use order::Followers;
pub(crate) use order::Order;
pub(super) use order::rests_on_overlay;
use pages::{PAGE_BYTES, Section};
pub(super) use permits::{Enclosure, Permit};
use pipeline::{PARALLEL_START_BYTES, pipeline};
use removals::Removals;
use rows::RowEdits;
pub(super) use snapshots::{MergedTables, are_stored_edits_of, batches_of_edits};
pub use snapshots::{SnapshotEdits, stored_edits};
use transfer::Transfer;
pub(super) use transfer::{Holdings, Missing, Page, Portion};
use unsettled::Unsettled;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Io, Tuning,
    amendments::Amendments,
    links::{Neighbours, Written},
    roll_call::RollCall,
};
use crate::{
    EdgeId, OpenError, Refusal, Stamp, Storage, Updates, WireError, batch::Batch,
    download::Publisher, relay::EncryptedEdit, storage::require, stored,
};

/// How often relayed edits are gone through. A device has each edge's in order, but not all of them.
const RELAY_PASSES: usize = 4;

pub(super) struct Edits {
    pub latest: Replica,
    pub safe: Publisher,
    /// All that any version of the application lets be written.
    pub vocabulary: Arc<App>,
    log: EditLog,
    tuning: Tuning,
    /// In a cluster of one, saved is safe.
    is_alone: bool,
    /// Clients' edits that `safe` still lacks.
    lone: LoneEdits,
    pub deferred: Deferred,
    pub after_counts: Followers,
    /// Those of them that follow what only an overlay shows.
    pub after_bounds: Followers,
    removals: Removals,
    rows: RowEdits,
    pub news: News,
    pub unsettled: Unsettled,
    digest: Option<u64>,
    sources: BTreeMap<EdgeId, Source>,
    search: Search,
    transfer: Option<Transfer>,
    unmerged: Option<Unmerged>,
}

/// Edits that have their dots, and are merged nowhere yet.
pub(super) struct Prepared {
    pub encoding: Bytes,
    /// The earlier edits without which it might not show.
    pub rests_on: DotSet,
    pub lists_deleted_keys: bool,
}

impl Edits {
    pub fn open(
        Amendments { version, safe_version, charter, .. }: &Amendments,
        vocabulary: &Arc<App>,
        run: u64,
        is_alone: bool,
        tuning: Tuning,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        let mut latest = Replica::inputs_only(version.app.clone());
        let mut safe = Publisher::new(safe_version.app.clone(), run);
        latest.set_calendar(driftwood_flow::Calendar { today: charter.date, agreed: charter.date });
        safe.close_days(charter.date);
        safe.open_packs(tuning.packs, disk);
        let (mut removals, mut lone) = (Removals::default(), LoneEdits::open(vocabulary, disk)?);
        let checkpoint_bytes = Section::Checkpoint.read(vocabulary, disk, |page| {
            removals.note(Origin::Difference, &page, &[], latest.catalog());
            safe.merge_with_twin(&mut latest, &page);
        })?;
        if !lone.is_empty() {
            removals.note(Origin::Difference, lone.backlog(), &[], latest.catalog());
            latest.merge(lone.backlog());
        }
        let mut unsettled = Unsettled::open(tuning.relay_bytes, disk)?;
        let replay = |(position, origin, edit, bytes): (_, _, Catalog, Vec<u8>)| {
            let bytes = &bytes[..];
            removals.note(origin, &edit, bytes, latest.catalog());
            if origin == Origin::Peer && !is_alone {
                unsettled.note(&edit, bytes);
            }
            match origin {
                Origin::Client => {
                    latest.merge(&edit);
                    lone.push(position, edit, bytes.len());
                }
                Origin::Peer | Origin::Difference => safe.merge_with_twin(&mut latest, &edit),
            }
        };
        let mut read_bytes = checkpoint_bytes;
        let log = pipeline(replay, |replay| {
            let replay = |position, origin, edit, bytes: &[u8]| {
                read_bytes += bytes.len();
                replay((position, origin, edit, bytes.to_vec()), bytes.len());
            };
            EditLog::open(vocabulary, tuning.log_bytes, checkpoint_bytes, disk, replay)
        })?;
        let mut edits = Self {
            latest,
            safe,
            vocabulary: vocabulary.clone(),
            log,
            tuning,
            is_alone,
            lone,
            deferred: Deferred::open(disk)?,
            after_counts: Followers::open(b"edits after counts", disk)?,
            after_bounds: Followers::open(b"edits after bounds", disk)?,
            removals,
            rows: RowEdits::new(run),
            news: News::default(),
            unsettled,
            digest: None,
            sources: BTreeMap::new(),
            search: Search::default(),
            transfer: Transfer::load(disk)?,
            unmerged: None,
        };
        edits.derive_views(read_bytes >= PARALLEL_START_BYTES);
        Ok(edits)
    }

    /// Derives both replicas' views from the tables that have been read. The replicas share nothing
    /// that changes, so the outcome is the same `in_parallel`.
    fn derive_views(&mut self, in_parallel: bool) {
        let Self { latest, safe, vocabulary, .. } = self;
        latest.keep_tallies_of(vocabulary);
        safe.upgrade(safe.replica().app().clone(), vocabulary);
        thread::scope(|scope| {
            if in_parallel {
                scope.spawn(|| latest.maintain_all());
            } else {
                latest.maintain_all();
            }
            safe.publish_for_devices();
        });
    }

    /// Has each replica read by its application, and keep all of `vocabulary`.
    pub fn upgrade(&mut self, app: &Arc<App>, safe_app: &Arc<App>, vocabulary: Arc<App>) {
        self.latest.keep_tallies_of(&vocabulary);
        self.latest.upgrade(app.clone());
        self.vocabulary = vocabulary;
        self.upgrade_safe(safe_app);
    }

    pub fn upgrade_safe(&mut self, app: &Arc<App>) {
        self.safe.upgrade(app.clone(), &self.vocabulary);
        self.safe.publish_for_devices();
    }

    /// For each view that is suspended in either replica, the join that is too large.
    pub fn large_joins(&self) -> Vec<LargeJoin> {
        let of = |(view, _)| self.latest.large_join(view).or_else(|| self.safe.large_join(view));
        self.latest.app().relations().filter_map(of).collect()
    }

    /// An edge that is left alone has nobody to wait for.
    pub fn set_alone(&mut self, is_alone: bool, disk: &mut dyn Storage) {
        self.is_alone = is_alone;
        if is_alone {
            self.confirm(&self.seen().clone(), disk);
        }
    }

    pub fn seen(&self) -> &DotSet {
        self.latest.catalog().seen()
    }

    /// A relayed edit is sent to devices at once, but as a client's write it waits its turn.
    pub fn is_safe(&self, dots: &DotSet) -> bool {
        self.is_published(dots) && !self.lone.dots().intersects(dots)
    }

    /// Whether devices are not sent an edit that another edge may have called safe.
    pub fn withholds_safe_edits(&self) -> bool {
        self.lone.holds_back_copied()
    }

    /// Rises with each edit that is logged, and again if that is merged only later.
    pub fn change_count(&self) -> u64 {
        2 * self.log.appended_count() - u64::from(self.has_unmerged())
    }

    pub fn lone_count(&self) -> usize {
        self.lone.len() + self.deferred.len()
    }

    pub fn decode(&self, edit: &[u8]) -> Result<Catalog, WireError> {
        decode_catalog(edit, &self.vocabulary)
    }

    /// Drafts a client's `edits` against the latest tables, so that they hold at an edge that lacks
    /// the earlier edits of their keys. See [`removals`]. It `may_travel` to such an edge in a stamp or a batch.
    pub fn prepare(
        &self,
        author: &mut Author,
        edits: &[Edit],
        beside: &[Edit],
        may_travel: bool,
    ) -> Result<Prepared, Refusal> {
        let delta = self.latest.prepare(author, edits);
        let mut delta = delta.map_err(|error| Refusal::Invalid(error.to_string()))?;
        // No edit has removed a row of a table that has no dead dot.
        let has_removals =
            |edit: &Edit| !self.latest.catalog().table(edit.table()).dead().is_empty();
        let unlisted = edits.iter().any(has_removals).then(|| self.removals.unlisted().clone());
        let mut rests_on = unlisted.unwrap_or_default();
        let (mut removed_dots, mut removed) = (BTreeMap::<RelationId, DotSet>::new(), Vec::new());
        let mut updated = self.add_versions(author, beside, &mut delta)?;
        for edit in edits {
            let table = edit.table();
            let key = match edit {
                Edit::Insert { row, .. } => {
                    Key::new(row[..self.latest.app()[table].key_len].iter().cloned())
                }
                Edit::Update { key, .. } | Edit::Delete { key, .. } => key.clone(),
            };
            let removals = self.removals.of_key(table, key.clone(), &mut rests_on);
            let rows = self.latest.catalog().table(table).presences(key.clone());
            if let Edit::Update { .. } = edit {
                // A removed row could hide the updated one. But to repeat its removal could leave
                // the key with no row at all, so the update waits for the edit that removed it.
                updated.extend(rows.chain(removals.map(|removal| removal.edit)));
                continue;
            }
            let rows = DotSet::from_iter(rows.chain(removals.map(|removal| removal.row)));
            // If earlier edits are lost, a row may be back under a key that has none now.
            let is_idle_delete = rows.is_empty() && matches!(edit, Edit::Delete { .. });
            if (removed_dots.entry(table).or_default().merge(&rows) || is_idle_delete) && may_travel
            {
                removed.push(Removed { table, key, rows });
            }
        }
        rests_on.merge(&DotSet::from_iter(updated));
        removed_dots.into_iter().for_each(|(table, dead)| delta.repeat_deaths(table, dead));
        let plain = stored::encode(&delta);
        // Without the list, later stamps only wait for this one more often. So it refuses no write.
        let listed = may_travel.then(|| with_removals(&removed, &plain));
        let bytes_max =
            if may_travel { Stamp::EDIT_BYTES_MAX } else { Stamp::PLAIN_EDIT_BYTES_MAX };
        let fits = |it: &Bytes| it.len() <= bytes_max;
        let lists_deleted_keys = listed.as_ref().is_some_and(fits);
        let encoding = listed
            .into_iter()
            .chain([plain])
            .find(fits)
            .ok_or(Refusal::RowsTooLarge(bytes_max >> 20))?;
        // An author's earlier dots may include those of stamps that were never committed.
        Ok(Prepared { encoding, rests_on: rests_on.intersection(self.seen()), lists_deleted_keys })
    }

    /// Takes a client's edit, whose encoding is `bytes`. It shows once all that it `rests_on` is here.
    pub fn commit(&mut self, edit: Catalog, bytes: Bytes, rests_on: &DotSet, io: &mut Io) {
        let lacking = rests_on.difference(self.seen());
        let is_early = !lacking.is_empty() && !self.seen().covers(edit.seen());
        let name = edit.seen().iter().next();
        match name.filter(|_| is_early) {
            Some(name) => {
                io.note("stamps_deferred");
                self.deferred.add(name, lacking, bytes, io.disk);
            }
            None => self.show(edit, &bytes, io.disk),
        }
    }

    /// Whether `edit`, whose encoding is `bytes`, has been merged and has all its effect, whatever earlier
    /// edits are lost: each row that it updates has come, and no other row stands under a key that it writes.
    pub fn has_full_effect(&self, edit: &Catalog, bytes: &[u8]) -> bool {
        let catalog = self.latest.catalog();
        let are_rows_unrivalled = |id| {
            let (table, changes) = (catalog.table(id), edit.table(id));
            let mut rows = changes.incarnations().map(|(row, _)| row).chain(changes.awaited());
            rows.all(|row| match table.incarnation(row) {
                Some(live) => table.rivals(row, live.row()).next().is_none(),
                None => self.seen().contains(row),
            })
        };
        let is_cleared = |Removed { table, key, .. }: &Removed| {
            catalog.table(*table).get(key).all(|(row, _)| edit.seen().contains(row))
        };
        self.seen().covers(edit.seen())
            && self.vocabulary.relations().all(|(id, _)| are_rows_unrivalled(id))
            && listed_removals(bytes).is_some_and(|removed| removed.iter().all(is_cleared))
    }

    fn show(&mut self, edit: Catalog, bytes: &[u8], disk: &mut dyn Storage) {
        self.merge_logged();
        self.note_news(None, &edit);
        if self.is_alone {
            self.merge_safe(Origin::Peer, &edit, bytes, disk);
        } else if !self.seen().covers(edit.seen()) {
            let position = self.record(Origin::Client, &edit, bytes, disk);
            self.latest.merge(&edit);
            self.lone.push(position, edit, bytes.len());
        }
    }

    fn show_deferred(&mut self, edits: Vec<Bytes>, disk: &mut dyn Storage) {
        for bytes in edits {
            if let Some(edit) = require(self.decode(&bytes).ok(), "deferred stamp", disk) {
                self.show(edit, &bytes, disk);
            }
        }
    }

    /// Takes an edit that another edge has passed on as it was stamped, and perhaps not shown.
    pub fn commit_passed_on(
        &mut self,
        bytes: Bytes,
        rests_on: &DotSet,
        io: &mut Io,
    ) -> Result<(), WireError> {
        let edit = self.decode(&bytes)?;
        let dots = edit.seen().clone();
        self.commit(edit, bytes, rests_on, io);
        // The sender's news of it may have come first.
        if io.links.confirmations.any(Written::Edits(&dots), |it| !io.links.may_be_dead(it)) {
            self.confirm(&dots, io.disk);
        }
        Ok(())
    }

    /// Takes what came `from` a peer or, if from none, from a device.
    fn take(
        &mut self,
        from: Option<EdgeId>,
        origin: Origin,
        edit: &Catalog,
        bytes: &[u8],
        disk: &mut dyn Storage,
    ) {
        self.merge_logged();
        self.note_news(from, edit);
        self.merge_safe(origin, edit, bytes, disk);
    }

    fn note_news(&mut self, from: Option<EdgeId>, edit: &Catalog) {
        let new = edit.seen().difference(self.seen());
        self.news.note(from, &new);
    }

    fn record(
        &mut self,
        origin: Origin,
        edit: &Catalog,
        bytes: &[u8],
        disk: &mut dyn Storage,
    ) -> u64 {
        self.digest = None;
        self.removals.note(origin, edit, bytes, self.latest.catalog());
        self.log.discount(edit, bytes.len());
        self.log.append(origin, edit.seen(), bytes, disk)
    }

    fn merge_safe(&mut self, origin: Origin, edit: &Catalog, bytes: &[u8], disk: &mut dyn Storage) {
        if !self.seen().covers(edit.seen()) {
            self.publish_copied(disk);
            self.record(origin, edit, bytes, disk);
            self.merge_into_both(origin, edit, bytes);
        } else if origin == Origin::Peer && !self.is_published(edit.seen()) {
            // A client has committed the same stamp here, and later edits may follow it.
            self.publish_copied(disk);
            if !self.is_published(edit.seen()) {
                self.log.append(Origin::Difference, edit.seen(), bytes, disk);
                self.unsettled.note(edit, bytes);
                self.safe.merge(edit);
            }
        }
    }

    fn merge_into_both(&mut self, origin: Origin, edit: &Catalog, bytes: &[u8]) {
        self.digest = None;
        if origin == Origin::Peer && !self.is_alone {
            self.unsettled.note(edit, bytes);
        }
        self.safe.merge_with_twin(&mut self.latest, edit);
    }

    /// Notes that `peer` has `dots` on disk.
    fn note_held_by(&mut self, peer: EdgeId, dots: &DotSet, io: &mut Io) {
        self.confirm(dots, io.disk);
        io.links.confirmations.note(peer, Written::Edits(dots));
    }

    /// Makes safe the lone edits that a second disk with `dots` allows.
    fn confirm(&mut self, dots: &DotSet, disk: &mut dyn Storage) {
        self.merge_logged();
        self.lone.note_copied(dots);
        if let Some(backlog) = self.lone.pop_safe_backlog(disk) {
            for page in backlog.pages_since(&DotSet::new(), PAGE_BYTES) {
                self.log.append(Origin::Difference, page.seen(), &stored::encode(&page), disk);
            }
            self.safe.merge(&backlog);
            // The log may have left pages to the checkpoint, and not every caller polls before it commits.
            self.checkpoint_if_due(disk);
        }
        while let Some(lone) = self.lone.pop_safe() {
            publish(&lone, &mut self.safe, &mut self.unsettled, disk);
        }
    }

    /// Must precede a peer's edit into the safe replica, since that may rest on any lone edit that a
    /// peer has. Their clients still hear "safe" in turn.
    fn publish_copied(&mut self, disk: &mut dyn Storage) {
        for lone in self.lone.copied() {
            if !self.is_published(lone.edit.seen()) {
                publish(lone, &mut self.safe, &mut self.unsettled, disk);
            }
        }
    }

    /// Merges the `edits` that a device has relayed, but for any whose predecessors are missing.
    /// Returns the batches of their writes, which must be stored in this transaction.
    #[must_use]
    pub fn on_relayed(
        &mut self,
        edits: &[u8],
        restoration: u64,
        io: &mut Io,
    ) -> Vec<(Batch, Updates)> {
        let is_new = |dots: &DotSet| files::among(dots).is_empty() && !self.is_published(dots);
        let new = EncryptedEdit::split(edits).filter(|(it, _)| is_new(&it.dots));
        let open = |(encrypted, _)| {
            let (rests_on, bytes) = self.unsettled.decrypt(&encrypted, restoration)?;
            // It does not decode if it was made under a SQL file that the device could not carry.
            Some((rests_on, self.decode(&bytes).ok()?, self.batch_of(&bytes).ok()?, bytes))
        };
        // Any later edit may count on a removal in one that cannot be read.
        let mut waiting = Vec::from_iter(new.map_while(open));
        let mut batches = Vec::new();
        for _ in 0..RELAY_PASSES {
            waiting.retain_mut(|(rests_on, edit, batch, bytes)| {
                let is_due = self.is_published(rests_on);
                if is_due {
                    self.take_relayed(edit, bytes, io);
                    batches.extend(batch.take());
                }
                !is_due
            });
        }
        waiting.iter().for_each(|_| io.note("relayed_edits_without_predecessors"));
        batches
    }

    /// The edit was safe where it was encrypted, so devices may be sent it here. But no peer is
    /// taken to have it, so it makes no client's write safe.
    fn take_relayed(&mut self, edit: &Catalog, bytes: &[u8], io: &mut Io) {
        io.note("relayed_edits_taken");
        self.take(None, Origin::Peer, edit, bytes, io.disk);
    }

    fn is_published(&self, dots: &DotSet) -> bool {
        self.safe.catalog().seen().covers(dots)
    }

    /// Finds the edits that every edge has by now, and those that have waited too long for a peer.
    pub fn on_round(
        &mut self,
        amendments: &Amendments,
        neighbours: &Neighbours,
        roll_call: &mut RollCall,
        io: &mut Io,
    ) {
        self.unsettled.on_round(self.safe.catalog().seen(), amendments, neighbours, io);
        if self.lone.on_round(self.tuning.lone_bytes, &mut self.log, io.disk) {
            io.note("lone_edits_merged");
            // One that devices are sent already must not be in the backlog alone at the next start.
            if self.lone.backlog().seen().intersects(self.safe.catalog().seen()) {
                self.checkpoint(io.disk);
            }
        }
        let abandoned = self.deferred.on_round(roll_call, io.disk);
        abandoned.iter().for_each(|_| io.note("stamps_shown_without_lost_edits"));
        self.show_deferred(abandoned, io.disk);
        self.drop_needless_transfer(io.disk);
    }

    pub fn digest(&mut self) -> u64 {
        *self.digest.get_or_insert_with(|| xxh3_64(&stored::encode(self.latest.catalog().seen())))
    }

    /// Shows the stamps that were waiting for what has come. Tells the links what is new, which is also
    /// how an edit is acknowledged; and checkpoints.
    pub fn poll(&mut self, neighbours: &Neighbours, io: &mut Io) {
        while let due = self.deferred.take_due(self.latest.catalog().seen(), io.disk)
            && !due.is_empty()
        {
            self.show_deferred(due, io.disk);
        }
        self.news.tell(neighbours, io);
        let is_put_off = self.unmerged.as_ref().is_some_and(|it| it.puts_off_checkpoint);
        if !is_put_off && self.checkpoint_if_due(io.disk) {
            io.note("tables_checkpointed");
        }
    }

    fn checkpoint_if_due(&mut self, disk: &mut dyn Storage) -> bool {
        let is_due = self.log.is_checkpoint_due();
        if is_due {
            self.checkpoint(disk);
        }
        is_due
    }

    fn checkpoint(&mut self, disk: &mut dyn Storage) {
        self.merge_logged();
        self.log.checkpoint(self.safe.catalog(), &self.lone.positions(), disk);
    }
}

/// Has devices sent a client's edit that a peer has, after a restart too.
fn publish(lone: &Lone, safe: &mut Publisher, unsettled: &mut Unsettled, disk: &mut dyn Storage) {
    let bytes = EditLog::confirm(lone.position, disk);
    let published = safe.catalog().seen();
    if let Some(bytes) = bytes.filter(|_| !published.covers(lone.edit.seen())) {
        unsettled.note(&lone.edit, &bytes);
    }
    safe.merge(&lone.edit);
}
