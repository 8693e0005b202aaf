//! The device's writes to rows.
//!
//! Each goes to the outbox as an update. It is also kept here, and shown on top of what edges have sent,
//! until they have sent a state that covers it. So a row never goes back while its write is on its way.
//!
//! Invariant: a write that has had no effect is kept as *overruled*, unless the application has replaced it.
//! The edge that takes a write says so. What a download shows of it may say so too.
//! Cost: a record for each write that no download has reflected yet, and for each row of a local table.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{Edit, Holder, Key, RelationId, Row, RowWrite, Value};
use driftwood_lattice::{Fate, Lattice, RowState};

use super::{
    Device, DeviceError, Stage, WriteId, grants::Grant, local_entries, own_inserts::OwnInsert,
};
use crate::{OpenError, Storage, SyncReply, Update, storage::Space, stored};

const UNREFLECTED: &[u8] = b"own rows";
const OVERRULED: &[u8] = local_entries::OVERRULED;
const BLIND: &[u8] = b"time of blind rows";
const LOCAL: &[u8] = local_entries::ROWS;

#[derive(Default)]
pub(super) struct OwnRows {
    /// Each key's writes, oldest first.
    unreflected: BTreeMap<(RelationId, Key), Vec<OwnWrite>>,
    /// The writes that are kept as overruled, by their calls and places.
    overruled: BTreeSet<(WriteId, u32)>,
    /// The time of its last write to a key that it is not sent. The next is later, though the clock goes back.
    blind_ms: u64,
}

struct OwnWrite {
    /// That of its call.
    id: WriteId,
    /// Its place in that call.
    place: u32,
    state: RowState<Value>,
    /// It has been kept as overruled, though the application may have discarded that.
    is_reported: bool,
}

impl OwnWrite {
    fn disk_key(&self, prefix: &[u8]) -> Vec<u8> {
        Space::Device.key(&[prefix, &self.id.0.to_be_bytes(), &self.place.to_be_bytes()])
    }

    fn save(&self, prefix: &[u8], table: RelationId, key: &Key, disk: &mut dyn Storage) {
        let write = RowWrite { table, key: key.clone(), state: self.state.clone() };
        disk.put(&self.disk_key(prefix), &encode(&write));
    }

    fn load_all(
        prefix: &[u8],
        disk: &mut dyn Storage,
    ) -> Result<Vec<(RelationId, Key, Self)>, OpenError> {
        let (prefix, mut all) = (Space::Device.key(&[prefix]), Vec::new());
        stored::load_each(&prefix, "own row", disk, |name, record| {
            let (id, place) = name.last_chunk::<12>()?.split_first_chunk()?;
            let (id, place) = (u64::from_be_bytes(*id), u32::from_be_bytes(*place.first_chunk()?));
            let RowWrite { table, key, state } = decode(record)?;
            all.push((table, key, Self { id: WriteId(id), place, state, is_reported: false }));
            Some(())
        })?;
        Ok(all)
    }

    fn report(
        &mut self,
        (table, key): &(RelationId, Key),
        overruled: &mut BTreeSet<(WriteId, u32)>,
        disk: &mut dyn Storage,
    ) {
        if !std::mem::replace(&mut self.is_reported, true) {
            let write = RowWrite { table: *table, key: key.clone(), state: self.state.clone() };
            local_entries::set(disk, &self.disk_key(OVERRULED), Some(&encode(&write)));
            overruled.insert((self.id, self.place));
        }
    }
}

/// Those of a key's `writes` that the application has not itself replaced, last first.
fn standing(writes: &mut [OwnWrite]) -> impl Iterator<Item = &mut OwnWrite> {
    let start = writes.iter().rposition(|it| !it.state.is_update()).unwrap_or(0);
    let mut later = BTreeSet::new();
    writes[start..].iter_mut().rev().filter(move |write| {
        let count = later.len();
        later.extend(write.state.values().map(|it| it.0));
        later.len() > count || !write.state.is_update()
    })
}

impl OwnRows {
    /// Reads them, and has a new `holder` show them.
    pub fn load(disk: &mut dyn Storage, holder: &mut Holder) -> Result<Self, OpenError> {
        let mut rows = Self::default();
        holder.take_displaced_rows();
        for (table, key, write) in OwnWrite::load_all(UNREFLECTED, disk)? {
            rows.unreflected.entry((table, key)).or_default().push(write);
        }
        rows.unreflected.iter().for_each(|(place, writes)| show(holder, place, writes));
        let overruled = OwnWrite::load_all(OVERRULED, disk)?.into_iter();
        rows.overruled = overruled.map(|(.., it)| (it.id, it.place)).collect();
        rows.blind_ms = stored::read(&Space::Device.key(&[BLIND]), "row time", disk).unwrap_or(0);
        load_local(disk, holder).map(|()| rows)
    }

    pub fn overruled_count(&self) -> u64 {
        self.overruled.len() as u64
    }

    /// Whether this call has an overruled write that is not discarded.
    pub fn has_overruled(&self, id: WriteId) -> bool {
        self.overruled.range((id, 0)..=(id, u32::MAX)).next().is_some()
    }
}

/// Has `holder` show the rows of local tables, and erases those of the days that it has closed.
pub(super) fn load_local(disk: &mut dyn Storage, holder: &mut Holder) -> Result<(), OpenError> {
    let mut rows = Vec::new();
    stored::load_each(&Space::Device.key(&[LOCAL]), "local row", disk, |_, record| {
        decode(record).map(|row| rows.push(row))
    })?;
    rows.into_iter().for_each(|row| match holder.has_closed(row.table, &row.key) {
        true => save_local(disk, holder, RowWrite { state: RowState::default(), ..row }),
        false => holder.set_own_row(row),
    });
    Ok(())
}

/// Nothing merges with a local row, so one that is deleted leaves nothing behind.
fn save_local(disk: &mut dyn Storage, holder: &mut Holder, mut row: RowWrite) {
    let name = Space::Device.key(&[LOCAL, &stored::encode(&(row.table, &row.key))]);
    if row.state.is_present() {
        local_entries::set(disk, &name, Some(&encode(&row)));
    } else {
        local_entries::set(disk, &name, None);
        row.state = RowState::default();
    }
    holder.set_own_row(row);
}

fn show(holder: &mut Holder, (table, key): &(RelationId, Key), writes: &[OwnWrite]) {
    let state = RowState::join_all(writes.iter().map(|it| &it.state));
    holder.set_own_row(RowWrite { table: *table, key: key.clone(), state });
}

fn encode(write: &RowWrite) -> bytes::Bytes {
    stored::encode(&(write.table, write.encode()))
}

pub(super) fn decode(record: &[u8]) -> Option<RowWrite> {
    let (table, encoded): (_, Row) = stored::decode(record).ok()?;
    RowWrite::decode(table, &encoded)
}

impl Device {
    /// Tells its inserts from like ones of the same moment.
    pub fn inserter(&self) -> u32 {
        let writer = (&self.record.subject, self.record.outbox.own_nonce(self.entropy));
        xxhash_rust::xxh3::xxh3_64(&stored::encode(&writer)) as u32
    }

    /// Whether it writes this key without being sent it, and so forgets its own writes once they are safe.
    fn is_blind_to(&self, table: RelationId, key: &Key) -> bool {
        !self.app[table].is_local()
            && !self.subscriptions.followed().sends_key(self.subscriptions.claims(), table, key)
    }

    /// The writes that carry out `edits`, each seeing those before it. Adds the `grants` of their tables.
    pub(super) fn draft_rows(
        &self,
        edits: &[Edit],
        clock_ms: u64,
        grants: &mut BTreeMap<RelationId, Vec<Grant>>,
    ) -> Result<Vec<RowWrite>, DeviceError> {
        let (mut known, mut writes) = (BTreeMap::new(), Vec::new());
        for edit in edits {
            let (id, table) = (edit.table(), &self.app[edit.table()]);
            let name = || table.name.clone();
            if !table.is_device_table() {
                return Err(DeviceError::NotForDevices(name()));
            }
            let grants = grants.entry(id).or_insert_with(|| self.grants(id));
            let key = edit.key(table)?;
            if grants.is_empty() {
                return Err(DeviceError::MayNotWrite(name()));
            } else if grants.iter().all(|it| it.limits_for(&key).is_none()) {
                return Err(DeviceError::AgainstPolicy(name()));
            } else if table.is_local() && self.holder().has_closed(id, &key) {
                return Err(DeviceError::DayClosed(name()));
            }
            let after_ms = if self.is_blind_to(id, &key) { self.rows.blind_ms + 1 } else { 0 };
            let is_closed = self.holder().has_closed(id, &key);
            let known =
                known.entry((id, key)).or_insert_with_key(|it| self.holder().row_state(id, &it.1));
            if let Some(mut write) = RowWrite::of_edit(
                table,
                edit,
                known,
                is_closed,
                clock_ms.max(after_ms),
                self.inserter(),
            )? {
                if !table.is_local() {
                    write.state.sign();
                }
                known.merge(&write.state);
                writes.push(write);
            }
        }
        Ok(writes)
    }

    /// Shows the `writes` of the call that has just been saved. A device holds each table that it writes.
    pub(super) fn keep_rows(&mut self, disk: &mut dyn Storage, writes: Vec<RowWrite>) {
        let id = WriteId(self.record.outbox.saved);
        let blind = writes.iter().filter(|it| self.is_blind_to(it.table, &it.key));
        if let Some(time) = blind.map(|it| it.state.time()).max() {
            self.rows.blind_ms = time.min(RowWrite::CLOCK_MS_MAX);
            disk.put(&Space::Device.key(&[BLIND]), &stored::encode(&self.rows.blind_ms));
        }
        for (place, RowWrite { table, key, state }) in (0..).zip(writes) {
            // A role that may not read the table can only insert.
            _ = self.subscribe(disk, table);
            let holder = self.subscriptions.holder_mut();
            let mut shown = RowWrite { table, state: holder.own_row(table, &key), key };
            shown.state.absorb([&state]);
            if self.app[table].is_local() {
                save_local(disk, holder, shown);
                continue;
            }
            let write = OwnWrite { id, place, state, is_reported: false };
            write.save(UNREFLECTED, table, &shown.key, disk);
            self.rows.unreflected.entry((table, shown.key.clone())).or_default().push(write);
            holder.set_own_row(shown);
        }
    }

    /// Keeps the writes that `reply` calls overruled. Call it before taking in its receipts.
    pub(super) fn note_overruled(&mut self, disk: &mut dyn Storage, reply: &SyncReply) {
        if reply.overruled.is_empty() {
            return;
        }
        let (OwnRows { unreflected, overruled, .. }, outbox) =
            (&mut self.rows, &self.record.outbox);
        let digests = BTreeSet::from_iter(&reply.overruled);
        for (place @ (table, key), writes) in unreflected {
            // A declined call needs its reason, even if the application has replaced its insert.
            let writes: Vec<_> = match reply.declined.is_empty() {
                true => standing(writes).collect(),
                false => writes.iter_mut().collect(),
            };
            // One that is safe has arrived before.
            for write in writes.into_iter().filter(|it| outbox.stage(it.id) == Stage::Saved) {
                let sent = RowWrite { table: *table, key: key.clone(), state: write.state.clone() };
                if digests.contains(&sent.digest()) {
                    write.report(place, overruled, disk);
                }
            }
        }
    }

    /// Lets go of the writes that downloads now reflect, or never will. They `are_current` after a whole sync
    /// with an edge that reaches all others.
    pub(super) fn settle_rows(&mut self, disk: &mut dyn Storage, are_current: bool) {
        let Self { rows: OwnRows { unreflected, overruled, .. }, subscriptions, record, .. } = self;
        let mut settled = BTreeSet::new();
        unreflected.retain(|place @ (table, key), writes| {
            if subscriptions.is_dormant(table.feed()) {
                return true;
            }
            let (app, holder) = (subscriptions.followed(), subscriptions.holder());
            let is_sent = subscriptions.holds(holder.app().feed_of(*table))
                && app.sends_key(subscriptions.claims(), *table, key)
                && !holder.has_closed(*table, key);
            let (sent, count) = (holder.sent_row(*table, key), writes.len());
            let stage = |write: &OwnWrite| record.outbox.stage(write.id);
            let awaits_insert = writes.iter().any(|it| {
                it.state.is_present() && stage(it) != Stage::Refused && !sent.has(&it.state)
            });
            // `None` while it is on its way.
            let fate = |write: &OwnWrite| match sent.has(&write.state) {
                true => Some(sent.fate_of(&write.state))
                    .filter(|&it| it != Fate::Waits || !awaits_insert),
                // An edge of version 11 may have dropped what today's rule keeps.
                false => (are_current
                    && stage(write) == Stage::Folded
                    && sent.has_outlived(&write.state))
                .then_some(Fate::Overruled),
            };
            for write in standing(writes).filter(|it| stage(it) != Stage::Refused && is_sent) {
                // Whoever has beaten it may well have seen it. But version 11 says neither that, nor
                // whether an insert had lost when it came.
                let is_lost = |it| match it {
                    Fate::Stands | Fate::Replaced => false,
                    Fate::Beaten => write.state.is_present() && sent.has_old_root(),
                    Fate::Waits | Fate::Overruled => true,
                };
                if fate(write).is_some_and(is_lost) {
                    write.report(place, overruled, disk);
                }
            }
            writes.retain(|write| {
                let stays = match stage(write) {
                    Stage::Saved => true,
                    Stage::Refused => false,
                    _ => is_sent && fate(write).is_none(),
                };
                if !stays {
                    let (birth, id) = (write.state.birth(), (write.id.0, write.place));
                    if write.state.is_present() && sent.is_present() && sent.birth() == birth {
                        OwnInsert { write: id, birth }.save(*table, key, disk);
                    }
                    settled.insert(write.disk_key(UNREFLECTED));
                }
                stays
            });
            if writes.len() < count {
                show(subscriptions.holder_mut(), place, writes);
            }
            !writes.is_empty()
        });
        // In the disk's order, since a device's page cache is small.
        settled.iter().for_each(|key| disk.delete(key));
    }

    /// Keeps as overruled each insert of its own that a download has replaced with one that had not seen it.
    pub(super) fn note_displaced_rows(&mut self, disk: &mut dyn Storage) {
        for RowWrite { table, key, state } in self.subscriptions.holder_mut().take_displaced_rows()
        {
            let sent = self.holder().sent_row(table, &key);
            // A download may remove a version before it adds the next.
            if sent.is_present() && sent.birth() == state.birth() {
                continue;
            }
            let Some(own) = OwnInsert::take(table, &key, state.birth(), disk) else { continue };
            let (fate, place) = (sent.fate_of(&state), (table, key));
            let mut later = self.rows.unreflected.get(&place).into_iter().flatten();
            if fate == Fate::Overruled && later.all(|it| it.state.is_update()) {
                let (id, at) = (WriteId(own.write.0), own.write.1);
                let mut write = OwnWrite { id, place: at, state, is_reported: false };
                write.report(&place, &mut self.rows.overruled, disk);
            }
        }
    }

    /// The outbox and downloads hold values that have been overwritten since. Each sync erases those of the
    /// first, and each hour's first whole sync those of the others.
    pub(super) fn forget_beaten_values(&mut self, disk: &mut dyn Storage, before_ms: Option<u64>) {
        let hour = |ms: Option<u64>| ms.map(|it| it / 3_600_000);
        let app = &self.app;
        if !app.has_device_tables() {
            return;
        }
        for stream in self.record.outbox.streams() {
            stream.blank_folded(disk, |it| it.is_of_row(app));
        }
        if hour(before_ms) != hour(self.record.last_sync_ms) {
            let has_rows = |id| app.table_fed_by(id).is_some() || app.reads_device_table(id);
            self.subscriptions.compact(disk, has_rows);
        }
    }

    /// The writes that it shows, that no download has reflected, and that it will not send again. A check claims them.
    pub(super) fn unsendable_rows(&self) -> Vec<Update> {
        let mut claims = Vec::new();
        for (&(table, ref key), writes) in &self.rows.unreflected {
            let states =
                writes.iter().filter(|it| self.is_unsendable(it)).map(|it| it.state.clone());
            let writes = states.map(|state| RowWrite { table, key: key.clone(), state });
            claims.extend(writes.map(|it| Update::of_row(&it)));
        }
        claims
    }

    /// Ends a reset: erases those writes. [`OwnRows::load`] must follow.
    pub(super) fn erase_unsendable_rows(&self, disk: &mut dyn Storage) {
        let lost = self.rows.unreflected.values().flatten().filter(|it| self.is_unsendable(it));
        lost.for_each(|write| disk.delete(&write.disk_key(UNREFLECTED)));
    }

    fn is_unsendable(&self, write: &OwnWrite) -> bool {
        matches!(self.stage(write.id), Stage::InDoubt | Stage::Folded)
    }

    /// The overruled writes, in order, each with the id of its call.
    pub(super) fn overruled_rows(
        &self,
        disk: &mut dyn Storage,
    ) -> Result<Vec<(WriteId, RowWrite)>, OpenError> {
        if self.rows.overruled.is_empty() {
            return Ok(Vec::new());
        }
        let all = OwnWrite::load_all(OVERRULED, disk)?.into_iter();
        Ok(all.map(|(table, key, it)| (it.id, RowWrite { table, key, state: it.state })).collect())
    }

    /// Forgets the overruled writes of one call, and says whether it had any.
    pub(super) fn discard_overruled(&mut self, disk: &mut dyn Storage, id: WriteId) -> bool {
        let had_any =
            self.rows.overruled.extract_if((id, 0)..=(id, u32::MAX), |_| true).count() > 0;
        if had_any {
            local_entries::remove_all(disk, &Space::Device.key(&[OVERRULED, &id.0.to_be_bytes()]));
        }
        had_any
    }
}
