//! The memory that writes take once they are parsed, which is many times that of their bodies.
//!
//! Invariant: a large write has its room before it is parsed, and until the core has answered it.
//! It takes all of that at once, so no two writes wait for each other, and none while it awaits a token.

use std::time::Duration;

use driftwood_flow::Definition;
use driftwood_protocol::Caller;
use tokio::time::timeout;

use super::Pinned;
use crate::{
    budget::{Budget, Charges},
    failure::Failure,
};

/// How many values the rows that one write inserts may have, with those that it leaves out.
pub(super) const VALUES_MAX: usize = 5_000_000;

const SERVERS_BYTES: usize = 192 << 20;
/// Apart, so that devices cannot keep servers waiting.
const DEVICES_BYTES: usize = 48 << 20;
/// A write that takes less waits for none. The limit on connections bounds those.
const SMALL_BYTES: usize = 64 << 10;
const WAIT_MAX: Duration = Duration::from_secs(10);
/// About the most that a byte of a body, and a value of an inserted row, come to.
const BYTES_PER_BODY_BYTE: usize = 12;
const BYTES_PER_VALUE: usize = 48;
/// No insert is shorter in JSON.
const INSERT_BYTES_MIN: usize = 40;

/// What all writes share.
pub(crate) struct WriteRoom {
    servers: Budget,
    devices: Budget,
}

impl Default for WriteRoom {
    fn default() -> Self {
        Self { servers: Budget::new(SERVERS_BYTES), devices: Budget::new(DEVICES_BYTES) }
    }
}

impl Pinned {
    /// Waits for room to parse the body of a write. One that needs it all goes alone.
    pub(super) async fn take_room(&self, caller: &Caller, body: &[u8]) -> Result<(), Failure> {
        let (room, all_bytes) = match self.app.may_write_tables(&caller.role) {
            true => (&self.write_room.servers, SERVERS_BYTES),
            false => (&self.write_room.devices, DEVICES_BYTES),
        };
        let bytes = self.built_bytes(caller, body.len()).min(all_bytes);
        if bytes > SMALL_BYTES {
            let share = timeout(WAIT_MAX, room.take(bytes as u32)).await;
            Charges::current().add(share.or(Err(Failure::overloaded()))?);
            self.check_token()?;
        }
        Ok(())
    }

    /// About the most that a body of this length can come to.
    fn built_bytes(&self, caller: &Caller, body_bytes: usize) -> usize {
        let tables = self.app.relations().filter(|(id, it)| {
            matches!(it.definition, Definition::Table(_))
                && self.app.may_write(&caller.role, *id).is_some()
        });
        let widest = tables.map(|(_, table)| table.columns.len()).max().unwrap_or(0);
        let values = VALUES_MAX.min(body_bytes / INSERT_BYTES_MIN * widest);
        body_bytes * BYTES_PER_BODY_BYTE + values * BYTES_PER_VALUE
    }
}
