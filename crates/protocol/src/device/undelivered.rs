//! The writes that are not safe, for the application to read, and to discard if edges decline them.

use std::collections::BTreeSet;

use driftwood_flow::{Key, RelationId, RowWrite, TallyKind, TallyOp, Value};

use super::{Device, DeviceError, Stage, WriteId, expired};
use crate::{Run, Storage, Update};

/// One call reads about this many updates.
const PAGE_UPDATES: usize = 1000;

/// One operation of a write that is not safe.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Undelivered {
    /// The write. All its operations have the same id.
    pub write: WriteId,
    /// Why it is not safe.
    pub reason: Holdup,
    /// The variable's name.
    pub tally: String,
    /// The key.
    pub key: Key,
    /// What it does to a tally. For a row, `Remove` if it is a delete, and otherwise `Insert`.
    pub op: TallyOp,
    /// `add`, `insert`, `remove` or `offer`. For a row, `insert`, `update` or `delete`.
    pub operation: &'static str,
    /// The values that it writes to a row, after the key, each with its column's name.
    pub columns: Vec<(String, Value)>,
}

/// Why a write is not safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holdup {
    /// No sync has made it safe yet. The writes of a revoked subject stay so.
    Pending,
    /// An edge has declined it, and a later sync may get it taken. The cluster may lack the game's SQL
    /// file, or the key of the token under which it was saved.
    Waiting,
    /// It is [refused for good](Stage::Refused).
    Refused,
    /// It has had no effect: see [`Status::overruled`](super::Status::overruled). If edges have declined a
    /// call for its insert, all its operations have this reason. Otherwise only those that are overruled are listed.
    Overruled,
    /// It counts nowhere: see [`Status::expired`](super::Status::expired). Only those operations of its call are listed.
    Expired,
}

impl Holdup {
    /// Its name in the command and the SDKs.
    pub fn name(self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Waiting => "waiting",
            Self::Refused => "refused",
            Self::Overruled => "overruled",
            Self::Expired => "expired",
        }
    }
}

impl Device {
    /// The first writes after `after` that are not safe, each whole, or that have overruled or expired
    /// operations. Empty if there are no more.
    pub fn undelivered(
        &self,
        disk: &mut dyn Storage,
        after: WriteId,
    ) -> Result<Vec<Undelivered>, DeviceError> {
        let mut found = self.not_safe(disk, after)?;
        let is_full = found.len() >= PAGE_UPDATES;
        let mut last = found.last().filter(|_| is_full).map_or(WriteId(u64::MAX), |it| it.write);
        let late = expired::kept(disk, Run { after: after.0, last: last.0 }, PAGE_UPDATES)?;
        if late.len() >= PAGE_UPDATES {
            last = late[late.len() - 1].0;
            found.retain(|it| it.write <= last);
        }
        // One that is not safe yet is listed already.
        let listed = BTreeSet::from_iter(found.iter().map(|it| it.write));
        for (write, update) in late.into_iter().filter(|it| !listed.contains(&it.0)) {
            found.push(Undelivered { reason: Holdup::Expired, ..self.describe(write, update) });
        }
        for (write, row) in self.overruled_rows(disk)? {
            if after < write && write <= last && self.holdup(write) == Holdup::Pending {
                let lost = self.describe(write, Update::of_row(&row));
                found.push(Undelivered { reason: Holdup::Overruled, ..lost });
            }
        }
        found.sort_by_key(|it| it.write);
        Ok(found)
    }

    fn not_safe(
        &self,
        disk: &mut dyn Storage,
        WriteId(after): WriteId,
    ) -> Result<Vec<Undelivered>, DeviceError> {
        let (outbox, mut found) = (&self.record.outbox, Vec::new());
        for stream in outbox.streams() {
            let runs = outbox.gaps().undelivered(stream).without([Run { after: 0, last: after }]);
            for Run { after: mut next, last } in runs.iter().map(|ids| stream.places(ids)) {
                let mut write = Vec::new();
                while next < last {
                    let writes = stream.read(disk, next, last.min(next + PAGE_UPDATES as u64))?.1;
                    for (update, goes_on) in writes.updates.into_iter().zip(writes.continued) {
                        next += 1;
                        write.push(update);
                        if goes_on {
                            continue;
                        }
                        let id = WriteId(stream.offset + next);
                        found.extend(write.drain(..).map(|update| self.describe(id, update)));
                        if found.len() >= PAGE_UPDATES {
                            return Ok(found);
                        }
                    }
                }
            }
        }
        Ok(found)
    }

    /// A write that stands for all that are in doubt, until they are discarded.
    pub fn open_doubt(&self) -> Option<WriteId> {
        self.record.outbox.open_doubt()
    }

    /// Lets go of a write that is refused or waiting. It is never sent again. Given one that is in
    /// doubt, it lets go of all those. Given one with overruled or expired operations, it forgets those too.
    pub fn discard(&mut self, disk: &mut dyn Storage, write: WriteId) -> Result<(), DeviceError> {
        let is_pending = self.holdup(write) == Holdup::Pending;
        // Until it is safe it is listed as pending, so the application has not read that it expired.
        let has_expired =
            !(is_pending && self.stage(write) == Stage::Saved) && expired::discard(disk, write);
        if (self.discard_overruled(disk, write) || has_expired) && is_pending {
            self.conclude(disk);
            return Ok(());
        }
        match self.holdup(write) {
            Holdup::Pending if self.record.outbox.is_in_doubt(write) => {
                self.record.outbox.discard_doubts();
                self.conclude(disk);
                return Ok(());
            }
            Holdup::Pending | Holdup::Overruled | Holdup::Expired => {
                return Err(DeviceError::NotDeclined);
            }
            // The device's own numbers still have it, so the next sync must check them.
            Holdup::Waiting => {
                self.losses.epoch = None;
                self.losses.save(disk);
                self.record.outdate_plans();
            }
            Holdup::Refused if self.open_doubt() == Some(write) => {
                self.record.outbox.discard_doubts()
            }
            Holdup::Refused => {}
        }
        let discarded = self.record.outbox.discard(disk, write);
        self.settle_rows(disk, false);
        self.conclude(disk);
        discarded
    }

    fn holdup(&self, write @ WriteId(id): WriteId) -> Holdup {
        match self.record.outbox.gaps() {
            gaps if gaps.refused().contains(id) && self.stage(write) == Stage::Saved => {
                Holdup::Waiting
            }
            gaps if gaps.refused().contains(id) => Holdup::Refused,
            gaps if gaps.waiting().contains(id) => Holdup::Waiting,
            _ => Holdup::Pending,
        }
    }

    fn describe(&self, write: WriteId, Update { cell, amount }: Update) -> Undelivered {
        let relation = self.app.get(cell.tally).or(self.subscriptions.followed().get(cell.tally));
        // Of a variable that only an earlier game had, the name and the kind are lost.
        let RelationId(number) = cell.tally;
        let tally = relation.map_or_else(|| format!("#{number}"), |it| it.name.clone());
        let kind = relation.and_then(|it| it.tally_kind());
        let op = kind.unwrap_or(TallyKind::PnCounter).op(cell.lane, amount);
        let reason = match self.holdup(write) {
            Holdup::Refused if self.rows.has_overruled(write) => Holdup::Overruled,
            reason => reason,
        };
        let (operation, columns) = (op.name(), Vec::new());
        let table = relation.filter(|it| it.is_device_table());
        let Some((table, row)) = table.zip(RowWrite::decode(cell.tally, &cell.key)) else {
            return Undelivered { write, reason, tally, key: cell.key, op, operation, columns };
        };
        let (op, operation) = match &row.state {
            it if it.is_update() => (TallyOp::Insert, "update"),
            it if it.is_present() => (TallyOp::Insert, "insert"),
            _ => (TallyOp::Remove, "delete"),
        };
        let columns = row.named_values(table);
        Undelivered { write, reason, tally, key: row.key, op, operation, columns }
    }
}
