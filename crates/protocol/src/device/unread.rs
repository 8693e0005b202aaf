//! Whether ledgers still have the device's folded writes to tallies that it may not read.
//!
//! No edge judges a claim about such a total, since the verdict would give it away. So beside its
//! [checks](super::losses) the device asks how each writer stands that has made such a write.
//! A keeper may only be behind, so what it lacks counts as lost only after a roll call.
//! The reset after a restore, which no check precedes, leaves those totals to the check that follows it.
//!
//! Cost: none without such a tally. Otherwise about 40 bytes for each writer, until the next reset.

use std::collections::BTreeSet;

use driftwood_flow::RelationId;
use serde::{Deserialize, Serialize};

use super::Device;
use crate::{
    Check, Claims, LedgerId, Mark, OpenError, Receipt, Run, Storage, Updates, Upload, VersionId,
    storage::{Space, require},
    stored,
};

/// A writer's updates, from its first such write to its last.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct UnreadWrites {
    ledger: LedgerId,
    nonce: u64,
    run: Run,
    /// The place after the last.
    end: Mark,
}

impl UnreadWrites {
    /// Asks how the writer stands.
    pub fn inquiry(&self) -> Upload {
        let updates = Updates::default().encode();
        Upload { ledger: self.ledger, nonce: self.nonce, base: self.end, updates, withdrawn: 0 }
    }

    /// `None` if no keeper has answered.
    pub fn are_held(&self, receipt: &Receipt) -> Option<bool> {
        let standing = receipt.standing?;
        let is_summarized = standing.summarized.is_some_and(|it| self.run.last <= it.seq);
        Some(is_summarized || standing.applied.run().covers(self.run))
    }

    fn save(&self, disk: &mut dyn Storage) {
        disk.put(&key(&self.nonce.to_be_bytes()), &stored::encode(self));
    }

    fn load_all(disk: &mut dyn Storage) -> Result<Vec<Self>, OpenError> {
        let mut all = Vec::new();
        disk.scan(&key(&[]), &mut |_, record| all.push(stored::decode(record).ok()));
        require(all.into_iter().collect(), "outbox", disk).ok_or(OpenError::Damaged("outbox"))
    }
}

/// A check that no edge holds. So its verdict is "lost" once a roll call has ended, and pending until then.
pub(super) fn roll_call() -> Check {
    let version = VersionId { number: !0, digest: 0 };
    Check { claims: Claims { version, ..empty_check().claims }, ticket: None }
}

pub(super) fn is_roll_call(check: &Check) -> bool {
    check.claims.version == roll_call().claims.version
}

/// A check that every edge holds, for a request that only inquires.
pub(super) fn empty_check() -> Check {
    let claims = Claims { totals: Updates::default().encode(), ..Claims::default() };
    Check { claims, ticket: None }
}

impl Device {
    /// Whether the device keeps a number for `tally`, of which no edge will say anything.
    pub(super) fn is_unread(&self, tally: RelationId) -> bool {
        let app = self.subscriptions.followed();
        let mut readable = app.relations().filter(|&(id, _)| app.may_read(&self.identity.role, id));
        self.app[tally].is_live()
            && !self.app[tally].is_local()
            && !self.app[tally].is_device_table()
            && !readable.any(|(id, _)| app.variables_of(id).contains(&tally))
    }

    /// Notes that the updates after the first `saved` are a write to such a tally.
    pub(super) fn note_unread_write(&self, disk: &mut dyn Storage, saved: u64) {
        let Some(stream) = self.record.outbox.streams().last() else { return };
        let earlier = disk.get(&key(&stream.nonce.to_be_bytes()));
        let earlier = earlier.and_then(|it| require(stored::decode(&it).ok(), "outbox", disk));
        let after = earlier.map_or(saved - stream.offset, |it: UnreadWrites| it.run.after);
        let run = Run { after, last: stream.head.seq };
        UnreadWrites { ledger: stream.ledger, nonce: stream.nonce, run, end: stream.head }
            .save(disk);
    }

    /// Those that the device has let go of. It sends the others again if a keeper lacks them.
    pub(super) fn unread_writes(
        &self,
        disk: &mut dyn Storage,
    ) -> Result<Vec<UnreadWrites>, OpenError> {
        let (outbox, mut all) = (&self.record.outbox, UnreadWrites::load_all(disk)?);
        all.retain_mut(|it| {
            let Some(stream) = outbox.stream(it.nonce) else { return true };
            it.run.last = it.run.last.min(stream.folded);
            // A keeper would tell of the span behind the gap.
            it.run.after < it.run.last && !outbox.has_gaps(stream)
        });
        Ok(all)
    }

    /// The tallies whose numbers outlast the reset that is ending, since the next check will ask about all that is in them.
    pub(super) fn spared_tallies(
        &self,
        disk: &mut dyn Storage,
    ) -> Result<BTreeSet<RelationId>, OpenError> {
        let outbox = &self.record.outbox;
        let may_spare = disk.get(&sparing_key()).is_some()
            && outbox.in_doubt() == 0
            && outbox.gaps().refused().is_empty()
            && !UnreadWrites::load_all(disk)?.is_empty();
        set_sparing(disk, false);
        // A number that an edge has once raised has others' writes in it too.
        let was_read = |tally| {
            let is_read =
                |id| self.subscriptions.holds(id) || self.app.may_read(&self.identity.role, id);
            self.app
                .relations()
                .any(|(id, _)| is_read(id) && self.app.variables_of(id).contains(&tally))
        };
        let tallies = self.app.relations().filter(|(_, it)| may_spare && it.tally_kind().is_some());
        Ok(tallies.map(|(id, _)| id).filter(|&id| self.is_unread(id) && !was_read(id)).collect())
    }

    /// After a reset that spares none, the device's numbers have only the writes that are not safe.
    pub(super) fn forget_unread_writes(&self, disk: &mut dyn Storage) -> Result<(), OpenError> {
        for mut writes in UnreadWrites::load_all(disk)? {
            let safe = self.record.outbox.stream(writes.nonce).map_or(u64::MAX, |it| it.safe);
            writes.run.after = writes.run.after.max(safe);
            match writes.run.after < writes.run.last {
                true => writes.save(disk),
                false => disk.delete(&key(&writes.nonce.to_be_bytes())),
            }
        }
        Ok(())
    }
}

/// Says whether the reset that is under way has begun with no sign that these writes are lost.
pub(super) fn set_sparing(disk: &mut dyn Storage, is_sparing: bool) {
    if is_sparing { disk.put(&sparing_key(), &[1]) } else { disk.delete(&sparing_key()) }
}

fn sparing_key() -> Vec<u8> {
    Space::Device.key(&[b"reset spares unread"])
}

fn key(nonce: &[u8]) -> Vec<u8> {
    Space::Device.key(&[b"unread writes", nonce])
}
