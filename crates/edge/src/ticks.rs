//! While many devices connect, an edge works in ticks.
//!
//! Each waking begins with cold caches, and each commit costs the same however little it holds. So
//! once a tick the threads that serve clients read every ready socket, the core takes one turn, and
//! those threads send its replies. Then all rest. The core's [pace](crate::driver) sets the time.
//!
//! Invariants: a thread rests only once it has found nothing to do, so ticks cost no capacity. Only
//! devices wait for them: a server's connection ends a rest, and links have a thread that takes no part.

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

/// A return takes three or four, and a roamer's two more (`journal/ticks.md`).
pub(crate) const TICK: Duration = Duration::from_millis(25);
/// So many different devices within [`CROWD_TIME`] are a crowd. One that syncs in a loop is none.
const CROWD_DEVICES: usize = 8;
const CROWD_TIME: Duration = Duration::from_secs(1);

thread_local! {
    /// Whether a [counted](count_work) task has run since this thread last had nothing to do.
    static HAS_WORKED: Cell<bool> = const { Cell::new(false) };
}

/// What the core and the clients' threads share.
#[derive(Default)]
pub(crate) struct Ticks {
    /// When the next tick begins. `None` without a crowd.
    due: Mutex<Option<Instant>>,
    /// The last different subjects to connect, hashed, and when each last did. The oldest is first.
    devices: Mutex<VecDeque<(u64, Instant)>>,
    bells: Mutex<Vec<Waker>>,
}

/// How one thread rests between ticks.
pub(crate) struct Rest {
    ticks: Arc<Ticks>,
    bell: Poll,
    events: Events,
    /// The last tick whose sockets it has served.
    served: Option<Instant>,
}

/// Ends one thread's rests.
pub(crate) struct Bell(Registry);

impl Ticks {
    pub fn due(&self) -> Option<Instant> {
        *lock(&self.due)
    }

    pub fn set_due(&self, due: Option<Instant>) {
        *lock(&self.due) = due;
    }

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
        Ok((Rest { ticks: self.clone(), bell: poll, events, served: None }, bell))
    }
}

impl Rest {
    /// Call it when the thread's runtime has no task to run. It calls `on_served` once in each tick,
    /// when no socket is left to serve.
    pub fn take(&mut self, on_served: impl FnOnce()) {
        let now = Instant::now();
        // A core that lets a whole tick pass has nothing to do, or has a large job.
        let Some(due) = self.ticks.due().filter(|&due| now < due + TICK) else { return };
        if !HAS_WORKED.replace(false) {
            if due <= now && self.served.replace(due) != Some(due) {
                on_served();
            }
            let end = if now < due { due } else { due + TICK };
            _ = self.bell.poll(&mut self.events, Some(end - now));
        }
        // With a task to run, the runtime looks at its sockets without waiting, and comes back here.
        tokio::spawn(async {});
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
        HAS_WORKED.set(true);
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

    /// A tick that would outlast any test.
    fn far_off() -> Arc<Ticks> {
        let ticks = Arc::<Ticks>::default();
        ticks.set_due(Some(Instant::now() + Duration::from_secs(3600)));
        ticks
    }

    #[tokio::test]
    async fn a_rest_ends_with_the_cores_turn_or_a_servers_bytes_and_none_follows_work() {
        let ticks = far_off();
        let (mut rest, bell) = ticks.new_rest().unwrap();
        let not_due = || panic!("the tick is not due");
        count_work(async {}).await;
        rest.take(not_due);
        ticks.ring();
        rest.take(not_due);
        let (mut server, socket) = UnixStream::pair().unwrap();
        bell.ring_for(socket.as_raw_fd());
        // A new socket has room to write.
        rest.take(not_due);
        server.write_all(b"GET").unwrap();
        rest.take(not_due);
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
