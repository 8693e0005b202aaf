//! The bodies that devices have begun to send, and not finished.
//!
//! Any player has a token, and can stall. So these bodies get only a part of the buffers, and beyond that
//! the one that has held most for longest gives way, never the newcomer.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
    time::Instant,
};

use tokio_util::sync::CancellationToken;

use super::BUFFERS_BYTES;
use crate::failure::Failure;

/// Under half, so that they alone never have slow readers evicted.
const BYTES_MAX: usize = BUFFERS_BYTES / 8 * 3;

/// All of them.
#[derive(Default)]
pub(crate) struct Uploads(Mutex<Open>);

#[derive(Default)]
struct Open {
    next_ticket: u64,
    bytes: usize,
    bodies: BTreeMap<u64, Body>,
}

struct Body {
    began: Instant,
    bytes: usize,
    ended: CancellationToken,
}

/// One body, until this is dropped.
pub(super) struct Upload<'a> {
    uploads: &'a Uploads,
    ticket: u64,
    ended: CancellationToken,
}

impl Uploads {
    /// A body that is not a device's is not counted, and never ended.
    pub(super) fn begin(&self, is_a_devices: bool) -> Upload<'_> {
        let (mut open, ended) = (self.lock(), CancellationToken::new());
        let ticket = open.next_ticket;
        open.next_ticket += 1;
        if is_a_devices {
            let body = Body { began: Instant::now(), bytes: 0, ended: ended.clone() };
            open.bodies.insert(ticket, body);
        }
        Upload { uploads: self, ticket, ended }
    }

    fn lock(&self) -> MutexGuard<'_, Open> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Open {
    fn end(&mut self, ticket: u64) {
        if let Some(body) = self.bodies.remove(&ticket) {
            self.bytes -= body.bytes;
            body.ended.cancel();
        }
    }
}

impl Upload<'_> {
    /// Notes that more has arrived.
    pub fn add(&self, bytes: usize) {
        let (mut open, now) = (self.uploads.lock(), Instant::now());
        let Some(body) = open.bodies.get_mut(&self.ticket) else { return };
        body.bytes += bytes;
        open.bytes += bytes;
        let cost = |body: &Body| body.bytes as u128 * (now - body.began).as_micros();
        while open.bytes > BYTES_MAX
            && let Some((&dearest, _)) = open.bodies.iter().max_by_key(|(_, body)| cost(body))
        {
            open.end(dearest);
        }
    }

    /// Waits for `next`, unless this body has to give way.
    pub async fn unless_ended<T>(&self, next: impl Future<Output = T>) -> Result<T, Failure> {
        self.ended.run_until_cancelled(next).await.ok_or_else(Failure::overloaded)
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.uploads.lock().end(self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn stalled_bodies_of_any_size_give_way_to_a_new_one_and_a_servers_never_does() {
        for stalled_bytes in [16 << 10, 4 << 20] {
            let uploads = Uploads::default();
            let server = uploads.begin(false);
            server.add(BYTES_MAX);
            let stalled =
                Vec::from_iter((0..BYTES_MAX / stalled_bytes).map(|_| uploads.begin(true)));
            stalled.iter().for_each(|it| it.add(stalled_bytes));
            uploads.lock().bodies.values_mut().for_each(|it| it.began -= Duration::from_secs(20));

            let new = uploads.begin(true);
            new.add(40_000);
            let ended = stalled.iter().filter(|it| it.ended.is_cancelled()).count();
            assert_eq!(ended, 40_000_usize.div_ceil(stalled_bytes));
            assert!(!new.ended.is_cancelled() && !server.ended.is_cancelled());
            drop((new, stalled));
            assert_eq!(uploads.lock().bytes, 0);
        }
    }
}
