//! The device itself: opening, writing, subscribing and reading. Syncing is in `session.rs`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_flow::{App, Changes, Claims, Edit, Holder, Key, RelationId, TallyOp};
use driftwood_lattice::{Lattice, Level};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    DeviceError, Stage, Status, WriteId, allowance,
    days::Clock,
    grants::{self, Grant},
    local_declarations, local_entries, local_levels,
    losses::Losses,
    own_levels::OwnLevel,
    record::DeviceRecord,
    rows::OwnRows,
    salvage::note_subscription,
    tokens::SavedTokens,
    unreflected::UnreflectedLedgers,
    writes::Writes,
};
use crate::{
    Caller, Cell, LedgerId, OpenError, Start, Storage, Update, WriterId,
    download::{Subscriptions, recall::Recalled, set_lengths},
    storage::Space,
};

/// A device's state.
///
/// After each call that takes the disk, *even one that fails*, commit the transaction before
/// anything is shown or sent. If the commit fails, drop the device and open it again.
pub struct Device {
    pub(super) app: Arc<App>,
    pub(super) identity: Identity,
    pub(super) record: DeviceRecord,
    pub(super) subscriptions: Subscriptions,
    /// The relations that it holds only as [inputs](super::inputs) of views.
    pub(super) inputs: BTreeSet<RelationId>,
    pub(super) rows: OwnRows,
    pub(super) losses: Losses,
    pub(super) clock: Clock,
    /// As [`Status::expired`].
    pub(super) expired: u64,
    /// As [`Status::blind`].
    pub(super) blind: u64,
    pub(super) unreflected: UnreflectedLedgers,
    pub(super) tokens: SavedTokens,
    /// The next sync offers every waiting write, since the token or the SQL file may have changed.
    pub(super) retries_waiting: bool,
    /// This game, and not only an earlier one, has heard that the cluster has another file.
    pub(super) has_heard_file: bool,
    /// Present if the holder began without some of the device's own numbers.
    pub(super) recalled: Option<Recalled>,
    /// The folder may have gone back unnoticed, and has not written since.
    pub(super) suspects_rollback: bool,
    pub(super) entropy: u128,
    changes: Vec<(RelationId, Changes)>,
}

/// What a device's token says of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The device's name and its claims. A folder belongs to one subject for good.
    pub claims: Claims,
    /// The role, as `GRANT` names it.
    pub role: String,
    /// The ledger to write to until the device has met an edge.
    pub home: LedgerId,
    /// The token itself. It is kept with the writes that are saved under it.
    pub token: String,
}

impl Identity {
    /// A device whose token has no named claims.
    pub fn new(subject: &str, role: &str, home: LedgerId) -> Self {
        Self { claims: Claims::new(subject), role: role.into(), home, token: String::new() }
    }

    /// The device's name.
    pub fn subject(&self) -> &str {
        self.claims.subject()
    }

    /// What decides its slices.
    pub(super) fn claims_in_role(&self) -> Claims {
        self.claims.in_role(&self.role)
    }

    /// Whom an edge takes the device for.
    pub fn caller(&self) -> Caller {
        Caller { role: self.role.clone(), claims: self.claims.clone() }
    }
}

impl Device {
    /// Reads the device from `disk`, or starts a new one on an empty disk.
    ///
    /// The folder may have been made with another version of `app`.
    ///
    /// What it writes is repeated by the next start. So on a full disk that may wait for the next commit.
    pub fn open(
        app: Arc<App>,
        identity: &Identity,
        start: Start,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        let stored = DeviceRecord::load(disk, &app, identity.subject())?;
        local_declarations::check(disk, &app)?;
        let mut subscriptions = Subscriptions::open(app.clone(), &identity.claims_in_role(), disk)?;
        let recalled = OwnLevel::restore(disk, &app, &mut subscriptions)?;
        local_entries::open(disk, &app);
        local_levels::restore(disk, subscriptions.holder_mut())?;
        let rows = OwnRows::load(disk, subscriptions.holder_mut())?;
        subscriptions.holder_mut().step();

        let carries_on = start.vouched && stored.is_some();
        let mut record = stored.unwrap_or_else(|| DeviceRecord::new(&app, identity));
        if !carries_on {
            record.outbox.close();
            record.save(disk);
        }
        let mut device = Self {
            inputs: super::inputs::load(disk)?,
            tokens: SavedTokens::open(disk, &app, identity, &record.outbox)?,
            retries_waiting: true,
            has_heard_file: grants::last_to_hear(disk) == Some(app.digest()),
            app,
            identity: identity.clone(),
            record,
            subscriptions,
            rows,
            losses: Losses::load(disk)?,
            clock: Clock::load(disk)?,
            expired: super::expired::load(disk)?,
            blind: super::blind::load(disk)?,
            unreflected: UnreflectedLedgers::load(disk)?,
            recalled,
            suspects_rollback: false,
            entropy: start.entropy,
            changes: Vec::new(),
        };
        if let Some(input) = device.needless_input() {
            let app = device.app.clone();
            device.unsubscribe_on_a_full_disk(disk, input);
            return Self::open(app, identity, start, disk);
        }
        let held = device.subscriptions.relations().count();
        device.fetch_inputs(disk);
        if held < device.subscriptions.relations().count() {
            device.record.save(disk);
            device.step();
        }
        Ok(device)
    }

    /// The same, for a folder with this `birthmark`. If it had another, it is a copy, and takes a fresh
    /// writer whatever its witness says. So does a folder of `c662031f`, which noted none and may be a copy too.
    pub fn open_folder(
        app: Arc<App>,
        identity: &Identity,
        start: Start,
        birthmark: u64,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        let is_the_same =
            disk.get(&birthmark_key()).is_some_and(|it| it == birthmark.to_le_bytes());
        let vouched = start.vouched && is_the_same;
        let device = Self::open(app, identity, Start { vouched, ..start }, disk)?;
        if !is_the_same {
            Self::note_birthmark(birthmark, disk);
        }
        Ok(device)
    }

    /// Call it after opening if the disk may have gone back though it is vouched for.
    ///
    /// Until the device writes, each sync asks how its writer stands, so that it takes a fresh one if
    /// another copy has written on. If it writes first, that write gets a random tag. Whatever is then
    /// lost is in doubt, even if the other copy has made the very same writes. The tag ends a batch.
    /// If it is a restored backup, so are its unverified writes, once the original has written past them.
    pub fn suspect_rollback(&mut self) {
        (self.suspects_rollback, self.record.outbox.is_wary) = (true, true);
    }

    /// The first byte of the keys that hold the unfolded writes. Only those cannot be fetched again.
    pub const OUTBOX_SPACE: u8 = Space::Outbox as u8;

    /// Has [`Self::open_folder`] take a folder with this `birthmark` for the original.
    pub fn note_birthmark(birthmark: u64, disk: &mut dyn Storage) {
        disk.put(&birthmark_key(), &birthmark.to_le_bytes());
    }

    /// Makes all of `writes`, or none. Later ones see earlier ones. Those to local tallies get no id.
    /// They also count together, so they must fit in one batch.
    pub fn write(
        &mut self,
        disk: &mut dyn Storage,
        writes: impl IntoIterator<Item = (RelationId, Key, TallyOp)>,
    ) -> Result<WriteId, DeviceError> {
        self.write_with_rows(disk, writes, &[], 0)
    }

    /// The same, together with `edits` of device tables. The device's clock gives `clock_ms` since 1970.
    pub fn write_with_rows(
        &mut self,
        disk: &mut dyn Storage,
        writes: impl IntoIterator<Item = (RelationId, Key, TallyOp)>,
        edits: &[Edit],
        clock_ms: u64,
    ) -> Result<WriteId, DeviceError> {
        let (mut levels, mut grants) = (BTreeMap::new(), BTreeMap::new());
        let rows = self.draft_rows(edits, clock_ms, &mut grants)?;
        let (writes, mut updates, mut blind) = (Vec::from_iter(writes), Vec::new(), 0);
        self.recall_keys(disk, writes.iter().map(|(tally, key, _)| (*tally, key)));
        for (tally, key, op) in writes {
            let name = || self.app[tally].name.clone();
            let kind =
                self.app[tally].tally_kind().ok_or_else(|| DeviceError::NotATally(name()))?;
            let grants = grants.entry(tally).or_insert_with(|| self.grants(tally));
            if grants.is_empty() {
                return Err(DeviceError::MayNotWrite(name()));
            }
            if !self.app[tally].accepts_key(&key) {
                return Err(DeviceError::WrongKey(name(), self.app[tally].key_problem(&key)));
            }
            let limits = Vec::from_iter(grants.iter().filter_map(|it| it.limits_for(&key)));
            if limits.is_empty() {
                return Err(DeviceError::AgainstPolicy(name()));
            }
            let is_local = self.app[tally].is_local();
            if is_local && self.holder().has_closed(tally, &key) {
                return Err(DeviceError::DayClosed(name()));
            }
            let level = levels.get(&(tally, key.clone())).copied();
            let level = level.unwrap_or_else(|| {
                let seen = set_lengths::get(disk, &self.app, tally, &key);
                self.holder().level(tally, &key).joined(&seen)
            });
            let (lane, amount) =
                kind.amount(op, level).map_err(|why| DeviceError::WrongOperation(name(), why))?;
            // A remove of a key that it has never seen makes no update at all.
            blind += u64::from(self.writes_blindly(tally));
            if amount == 0 {
                continue;
            }
            if !kind.has_room(level.lane(lane), amount) {
                return Err(DeviceError::CounterFull(name()));
            }
            let raised = Level::in_lane(lane, kind.combine().apply(level.lane(lane), amount));
            levels.insert((tally, key.clone()), level.joined(&raised));
            let update = Update { cell: Cell { tally, lane, key }, amount };
            if !limits.into_iter().any(|it| allowance::fits_alone(&self.app, &update, it)) {
                return Err(DeviceError::OverLimit(name()));
            }
            updates.extend((!is_local).then_some(update));
        }
        updates.extend(rows.iter().filter(|it| !self.app[it.table].is_local()).map(Update::of_row));
        let is_change = !levels.is_empty() || blind > 0 || !rows.is_empty();
        if !updates.is_empty() {
            for (&tally, grants) in &grants {
                let fits =
                    |it: &Grant| allowance::fit_together(&self.app, tally, &updates, it.limits);
                if !grants.iter().any(fits) {
                    return Err(DeviceError::OverLimit(self.app[tally].name.clone()));
                }
            }
            let tally = updates[0].cell.tally;
            let too_large = || DeviceError::OverLimit(self.app[tally].name.clone());
            let mut writes = Writes::of_call(updates).ok_or_else(too_large)?;
            let saved = self.record.outbox.saved;
            // A fresh writer's name is random already.
            if std::mem::take(&mut self.suspects_rollback)
                && self.record.outbox.open_stream(self.record.homing.home).is_some()
            {
                let tag = xxh3_64(&self.entropy.to_le_bytes()) as u32;
                writes.tags.push((writes.updates.len(), tag.max(1)));
            }
            self.record.outbox.append(disk, self.record.homing.home, self.entropy, &writes)?;
            let agreed = self.holder().calendar().agreed;
            self.note_expired(disk, (saved, &writes), None, agreed, u64::MAX);
            self.tokens.note_write(disk, &self.app, &self.identity, saved);
            if grants.keys().any(|&tally| self.is_unread(tally)) {
                self.note_unread_write(disk, saved);
            }
        }
        if is_change {
            let is_local = grants.keys().any(|&it| self.app[it].is_local());
            self.record.local_writes = self.record.local_writes.wrapping_add(is_local.into());
            self.note_blind(disk, blind);
            self.keep_rows(disk, rows);
            levels.retain(|(tally, key), _| {
                self.app[*tally].is_live() && !self.holder().has_closed(*tally, key)
            });
            set_lengths::keep(disk, [&self.app, self.subscriptions.followed()], &levels);
            for ((tally, key), level) in levels {
                match self.app[tally].is_local() {
                    true => local_levels::save(disk, tally, &key, level),
                    false => OwnLevel::new(level).save(disk, tally, &key),
                }
                self.subscriptions.holder_mut().raise(tally, &key, level);
            }
            self.conclude(disk);
        }
        Ok(WriteId(self.record.outbox.saved))
    }

    /// Holds `relation` from now on. Each sync brings it up to date. A local tally is always held.
    pub fn subscribe(
        &mut self,
        disk: &mut dyn Storage,
        relation: RelationId,
    ) -> Result<(), DeviceError> {
        let before = Vec::from_iter(self.subscribed());
        let outcome = self.hold(disk, relation);
        if !self.subscribed().eq(before) {
            self.fetch_inputs(disk);
            self.conclude(disk);
        }
        outcome
    }

    pub(super) fn hold(
        &mut self,
        disk: &mut dyn Storage,
        relation: RelationId,
    ) -> Result<(), DeviceError> {
        DeviceError::unless_live(&self.app[relation])?;
        if self.app[relation].is_local() {
            return Ok(());
        } else if self.app.reads_local_table(relation) {
            let mut inputs = self.app.variables_of(relation).into_iter();
            return inputs.try_for_each(|input| self.hold(disk, input));
        }
        let relation = self.app.feed_of(relation);
        if ![&self.app, self.subscriptions.followed()]
            .iter()
            .any(|app| app.may_read(&self.identity.role, relation))
        {
            return Err(DeviceError::MayNotRead(self.app[relation].name.clone()));
        }
        if !self.subscriptions.holds(relation) {
            self.start_fetching(disk, relation);
        } else if !self.inputs.contains(&relation) {
            return Ok(());
        }
        self.note_input(disk, relation, false);
        note_subscription(disk, relation, true);
        Ok(())
    }

    pub(super) fn start_fetching(&mut self, disk: &mut dyn Storage, relation: RelationId) {
        self.subscriptions.subscribe(disk, relation);
        self.recall_own(disk, Subscriptions::needed);
        self.unreflected.widen();
        self.unreflected.save(disk);
        self.record.outdate_plans();
    }

    /// Forgets all that was downloaded of `relation`. Commit, and open the device again.
    pub fn unsubscribe(self, disk: &mut dyn Storage, relation: RelationId) {
        self.forget(disk, relation, |_| true);
    }

    /// The same, where that did not fit. Of a set that the role may only read, it copies only the longest length.
    pub fn unsubscribe_on_a_full_disk(self, disk: &mut dyn Storage, relation: RelationId) {
        let apps = [&self.app, self.subscriptions.followed()].map(Arc::clone);
        let role = self.identity.role.clone();
        self.forget(disk, relation, |set| {
            apps.iter().any(|app| app.may_write(&role, set).is_some())
        });
    }

    fn forget(
        mut self,
        disk: &mut dyn Storage,
        relation: RelationId,
        needs_lengths: impl Fn(RelationId) -> bool,
    ) {
        let relation = self.app.feed_of(relation);
        self.note_input(disk, relation, false);
        self.subscriptions.unsubscribe(disk, relation, needs_lengths);
        note_subscription(disk, relation, false);
        self.record.save(disk);
    }

    /// Fetches `relation` in pieces of about `bytes`: smaller ones suit a connection that often breaks.
    pub fn set_piece_bytes(&mut self, disk: &mut dyn Storage, relation: RelationId, bytes: u32) {
        self.subscriptions.set_piece_bytes(disk, self.app.feed_of(relation), bytes);
        self.conclude(disk);
    }

    /// Whether part of a download is on the disk, waiting for the rest.
    pub fn has_partial_downloads(&self) -> bool {
        self.subscriptions.has_staged()
    }

    /// How large those parts are.
    pub fn partial_download_bytes(&self) -> u64 {
        self.subscriptions.staged_bytes()
    }

    /// Gives up those parts, to make room.
    pub fn drop_partial_downloads(&mut self, disk: &mut dyn Storage) {
        self.subscriptions.drop_staged(disk);
        self.conclude(disk);
    }

    /// Makes room by erasing the rows and values that no view shows any more. Says whether there may have been any.
    pub fn compact(&mut self, disk: &mut dyn Storage) -> bool {
        let has_compacted = self.subscriptions.compact(disk, |_| true);
        if has_compacted {
            self.conclude(disk);
        }
        has_compacted
    }

    /// Whether [`Self::copy_set_lengths`] is due, since an earlier release has made its downloads.
    pub fn has_uncopied_set_lengths(disk: &mut dyn Storage) -> bool {
        disk.get(&set_lengths::uncopied_key()).is_some()
    }

    /// Stores the lengths of its sets apart from the downloads, so that damage to those loses none.
    pub fn copy_set_lengths(&self, disk: &mut dyn Storage) {
        self.subscriptions.copy_lengths(disk);
    }

    /// What the device has subscribed to. For a device table, that is [its feed](App::feed_of).
    pub fn subscribed(&self) -> impl Iterator<Item = RelationId> {
        self.subscriptions.relations().filter(|it| !self.inputs.contains(it))
    }

    /// The subject and the claims of the device's present token.
    pub fn claims(&self) -> &Claims {
        &self.identity.claims
    }

    /// The rows and levels that the device holds.
    pub fn holder(&self) -> &Holder {
        self.subscriptions.holder()
    }

    /// From now on, [`Self::take_changes`] includes `relation`, which the holder must be able to read.
    pub fn watch(&mut self, relation: RelationId) {
        self.subscriptions.holder_mut().watch(relation);
    }

    /// How the watched relations have changed since this was last called, in order.
    pub fn take_changes(&mut self) -> Vec<(RelationId, Changes)> {
        std::mem::take(&mut self.changes)
    }

    /// How far `write` has come.
    pub fn stage(&self, write: WriteId) -> Stage {
        self.record.outbox.stage(write)
    }

    /// The ledger, the writer and the place in its sequence of the last update of `write`.
    /// `None` once the device has let go of that writer.
    pub fn stamp(&self, write: WriteId) -> Option<(LedgerId, WriterId, u64)> {
        let stream = self.record.outbox.stream_of(write)?;
        let writer = WriterId::of_device(&self.record.subject, stream.nonce);
        Some((stream.ledger, writer, write.0 - stream.offset))
    }

    /// What is saved, safe and folded, and when the device last synced.
    pub fn status(&self) -> Status {
        let DeviceRecord { outbox, homing, last_sync_ms, .. } = &self.record;
        Status {
            saved: outbox.saved,
            safe: outbox.safe(),
            folded: outbox.folded(),
            in_doubt: outbox.in_doubt(),
            waiting: outbox.waiting().len(),
            refused: outbox.refused(),
            overruled: self.rows.overruled_count(),
            expired: self.expired,
            blind: self.blind,
            last_sync_ms: *last_sync_ms,
            home: homing.home,
            writers: outbox.writers,
            forks: outbox.forks,
            resets: self.resets(),
            version: self.subscriptions.version().map(|version| version.number),
        }
    }

    /// As [`Status::resets`]. After each, [watch](Self::watch) again, and read the rows afresh.
    pub fn resets(&self) -> u64 {
        self.losses.resets
    }

    /// Ends every call that changes anything.
    pub(super) fn conclude(&mut self, disk: &mut dyn Storage) {
        self.follow_calendar(disk, self.holder().calendar().agreed);
        self.note_displaced_rows(disk);
        self.record.save(disk);
        self.tokens.sweep(disk, &self.record.outbox);
        self.step();
    }

    pub(super) fn step(&mut self) {
        self.changes.extend(self.subscriptions.holder_mut().step().changes);
    }
}

fn birthmark_key() -> Vec<u8> {
    Space::Device.key(&[b"birthmark"])
}
