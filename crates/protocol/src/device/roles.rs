//! Writes that were saved under one role, and that the next token's role may not make.
//!
//! Edges refuse them, and a writer's updates are sent only in order. They cannot be stamped anew, since
//! a backup of the folder may have handed them over. So they wait for a role that may make them, and
//! new writes take another writer.

use driftwood_flow::RelationId;

use super::{Device, DeviceError, Identity, stream::Stream};
use crate::{OpenError, Storage};

/// The first update of a stream that a role may not make.
struct Obstacle {
    tally: RelationId,
    /// Some update that the role may make comes after it.
    holds_up_others: bool,
}

impl Device {
    /// Takes the role of a new token, which must name the same subject. Refuses one under which a
    /// write that it allows could never be handed over.
    pub fn identify(
        &mut self,
        disk: &mut dyn Storage,
        identity: &Identity,
    ) -> Result<(), DeviceError> {
        self.record.check_subject(identity.subject())?;
        let role = &identity.role;
        if *role == self.identity.role {
            self.identity.clone_from(identity);
            self.follow_claims(disk);
            return Ok(());
        }
        for stream in self.record.outbox.streams() {
            let obstacle = self.obstacle(disk, role, stream, stream.safe)?;
            if let Some(Obstacle { tally, holds_up_others: true }) = obstacle {
                return Err(DeviceError::WouldStrand(self.app[tally].name.clone()));
            }
        }
        self.identity.clone_from(identity);
        self.follow_claims(disk);
        Ok(self.pass_obstacles(disk)?)
    }

    /// Sees that no new write comes behind one that the role may not make.
    pub(super) fn pass_obstacles(&mut self, disk: &mut dyn Storage) -> Result<(), OpenError> {
        let mut tallies = self.app.relations().filter(|(_, it)| it.tally_kind().is_some());
        if let Some(stream) = self.record.outbox.streams().last().filter(|stream| stream.open)
            && tallies.any(|(tally, _)| self.forbids(&self.identity.role, tally))
            && self.obstacle(disk, &self.identity.role, stream, stream.folded)?.is_some()
        {
            self.record.outbox.close();
            self.record.save(disk);
        }
        Ok(())
    }

    fn obstacle(
        &self,
        disk: &mut dyn Storage,
        role: &str,
        stream: &Stream,
        mut next: u64,
    ) -> Result<Option<Obstacle>, OpenError> {
        let mut first = None;
        while next < stream.head.seq {
            for update in stream.read(disk, next, stream.head.seq)?.1.updates {
                next += 1;
                if self.forbids(role, update.cell.tally) {
                    first.get_or_insert(update.cell.tally);
                } else if let Some(tally) = first {
                    return Ok(Some(Obstacle { tally, holds_up_others: true }));
                }
            }
        }
        Ok(first.map(|tally| Obstacle { tally, holds_up_others: false }))
    }

    /// Of a tally that only an earlier program had, the device cannot tell.
    fn forbids(&self, role: &str, tally: RelationId) -> bool {
        let apps = [&self.app, self.subscriptions.followed()];
        self.app.get(tally).is_some() && apps.iter().all(|app| app.may_write(role, tally).is_none())
    }
}
