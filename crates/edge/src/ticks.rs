//! While many devices connect, an edge works in ticks.
//!
//! Each waking begins with cold caches, and each commit costs the same however little it holds. So
//! the core takes one turn in a tick, as its [pace](crate::driver) decides. And a thread that has
//! served every ready socket rests for a moment, while more packets gather.
//!
//! Invariants: a thread rests only once it has found nothing to do, so ticks cost no capacity. Only
//! devices wait: a server's connection ends a rest, and links have a thread that takes no part.

use std::{
    cell::Cell,
    collections::VecDeque,
    future::poll_fn,
    io,
    os::fd::RawFd,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, Registry, Token, Waker, unix::SourceFd};
use xxhash_rust::xxh3::xxh3_64;

/// A return meets two or three (`journal/ticks.md`).
const REST: Duration = Duration::from_millis(10);
/// So many different devices within [`CROWD_TIME`] are a crowd. One that syncs in a loop is none.
const CROWD_DEVICES: usize = 8;
const CROWD_TIME: Duration = Duration::from_secs(1);

thread_local! {
    static STAGE: Cell<Stage> = const { Cell::new(Stage::Rested) };
}

/// How far a thread has come since a [counted](count_work) task last ran on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Worked,
    /// It has looked at its sockets again.
    Looked,
    Rested,
}

/// What the core and the clients' threads share.
#[derive(Default)]
pub(crate) struct Ticks {
    /// The last different subjects to connect, hashed, and when each last did. The oldest is first.
    devices: Mutex<VecDeque<(u64, Instant)>>,
    bells: Mutex<Vec<Waker>>,
}

/// How one thread rests between ticks.
pub(crate) struct Rest {
    ticks: Arc<Ticks>,
    bell: Poll,
    events: Events,
}

/// Ends one thread's rests.
pub(crate) struct Bell(Registry);

impl Ticks {
    /// A device has made a new connection.
    pub fn note_device(&self, subject: &str, now: Instant) {
        let (device, mut devices) = (xxh3_64(subject.as_bytes()), lock(&self.devices));
        devices.retain(|&(known, _)| known != device);
        if devices.len() == CROWD_DEVICES {
            devices.pop_front();
        }
        devices.push_back((device, now));
    }

    pub fn is_crowded(&self, now: Instant) -> bool {
        let devices = lock(&self.devices);
        devices.len() == CROWD_DEVICES && now < devices[0].1 + CROWD_TIME
    }

    /// Ends every thread's rest, since the core has answers for them.
    pub fn ring(&self) {
        // A bell that fails costs a tick.
        lock(&self.bells).iter().for_each(|bell| drop(bell.wake()));
    }

    /// For one more thread.
    pub fn new_rest(self: &Arc<Self>) -> io::Result<(Rest, Bell)> {
        let poll = Poll::new()?;
        lock(&self.bells).push(Waker::new(poll.registry(), Token(0))?);
        let (bell, events) = (Bell(poll.registry().try_clone()?), Events::with_capacity(256));
        Ok((Rest { ticks: self.clone(), bell: poll, events }, bell))
    }
}

impl Rest {
    /// Call it when the thread's runtime has no task to run, and is about to wait for its sockets.
    pub fn take(&mut self) {
        let looks_again = match STAGE.get() {
            Stage::Worked => self.ticks.is_crowded(Instant::now()),
            // The bell may have rung before this rest began.
            Stage::Looked => {
                self.bell.poll(&mut self.events, Some(REST)).is_ok() && !self.events.is_empty()
            }
            Stage::Rested => false,
        };
        STAGE.set(if looks_again { Stage::Looked } else { Stage::Rested });
        if looks_again {
            // With a task to run, the runtime looks at its sockets without waiting.
            tokio::spawn(async {});
        }
    }
}

impl Bell {
    /// Has this socket's events end a rest, for as long as it is open. A failure costs only time.
    pub fn ring_for(&self, socket: RawFd) {
        _ = self.0.register(
            &mut SourceFd(&socket),
            Token(1),
            Interest::READABLE | Interest::WRITABLE,
        );
    }
}

/// Runs `task`. After each of its steps, its thread looks at the sockets once more before it rests.
pub(crate) async fn count_work<T>(task: impl Future<Output = T>) -> T {
    let mut task = pin!(task);
    poll_fn(|cx| {
        STAGE.set(Stage::Worked);
        task.as_mut().poll(cx)
    })
    .await
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under these locks")
}

#[cfg(test)]
mod tests {
    use std::{
        io::Write,
        os::{fd::AsRawFd, unix::net::UnixStream},
    };

    use super::*;

    #[tokio::test]
    async fn a_thread_rests_only_in_a_crowd_and_once_a_look_has_found_no_work() {
        let ticks = Arc::<Ticks>::default();
        let (mut rest, _bell) = ticks.new_rest().unwrap();
        let mut stage_after = async |has_work| {
            if has_work {
                count_work(async {}).await;
            }
            rest.take();
            STAGE.get()
        };
        assert_eq!(stage_after(true).await, Stage::Rested);
        let for_good = Instant::now() + Duration::from_secs(3600);
        (0..CROWD_DEVICES).for_each(|n| ticks.note_device(&n.to_string(), for_good));
        assert_eq!(stage_after(true).await, Stage::Looked);
        assert_eq!(stage_after(true).await, Stage::Looked);
        assert_eq!(stage_after(false).await, Stage::Rested);
        assert_eq!(stage_after(false).await, Stage::Rested);
    }

    #[test]
    fn the_cores_turn_and_a_servers_bytes_ring_the_bell() {
        let ticks = Arc::<Ticks>::default();
        let (mut rest, bell) = ticks.new_rest().unwrap();
        let mut has_rung = || {
            rest.bell.poll(&mut rest.events, Some(Duration::ZERO)).unwrap();
            !rest.events.is_empty()
        };
        ticks.ring();
        assert!(has_rung() && !has_rung());
        let (mut server, socket) = UnixStream::pair().unwrap();
        bell.ring_for(socket.as_raw_fd());
        // A new socket has room to write.
        assert!(has_rung() && !has_rung());
        server.write_all(b"GET").unwrap();
        assert!(has_rung());
    }

    #[test]
    fn a_crowd_is_many_different_devices_and_ends_with_them() {
        let (ticks, now) = (Ticks::default(), Instant::now());
        let connect = |device: usize| ticks.note_device(&device.to_string(), now);
        (0..1000).for_each(|n| connect(n % (CROWD_DEVICES - 1)));
        assert!(!ticks.is_crowded(now));
        connect(CROWD_DEVICES);
        assert!(ticks.is_crowded(now));
        ticks.note_device("late", now + CROWD_TIME);
        assert!(!ticks.is_crowded(now + CROWD_TIME));
    }
}
