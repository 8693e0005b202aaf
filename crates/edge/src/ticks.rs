//! While many devices connect, an edge works in ticks.
//!
//! Each waking begins with cold caches, and each commit costs the same however little it holds. So
//! the core takes one turn in a tick, as its [pace](crate::driver) decides. And a thread that has
//! served every ready socket rests for a moment, while more packets gather. New connections
//! wait in the kernel, and come in as one *group* shortly before each tick. So one handshake warms the
//! caches for the next, and their syncs still make that tick.
//!
//! Invariants: a thread rests only once it has found nothing to do, and a group takes every connection
//! that waits, so ticks cost no capacity. A server's connection ends a rest once it has shown its token,
//! and links have a thread that takes no part.

use std::{
    cell::Cell,
    collections::VecDeque,
    future::poll_fn,
    io,
    ops::Range,
    os::fd::RawFd,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use futures_util::FutureExt;
use mio::{Events, Interest, Poll, Registry, Token, Waker, unix::SourceFd};
use tokio::{
    net::{TcpListener, TcpStream},
    task::coop::unconstrained,
    time::sleep_until,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::socket;

/// A return meets two or three (`journal/ticks.md`).
const REST: Duration = Duration::from_millis(10);
/// How long before a tick new connections come in: time for their handshakes, a rest, and their requests.
const LEAD: Duration = Duration::from_millis(20);
/// How long before a tick a thread looks for requests, so that none misses it by resting.
const LAST_LOOK: Duration = Duration::from_millis(4);
/// So many handshakes gain little by waiting for more.
const FULL_GROUP_CONNECTIONS: u32 = 24;
/// So many different devices within [`CROWD_TIME`] are a crowd. One that syncs in a loop is none.
const CROWD_DEVICES: usize = 8;
const CROWD_TIME: Duration = Duration::from_secs(1);
/// If a crowd takes more ticks to connect, a group would seldom have two, and is not worth its wait.
const GROUP_TICKS: u32 = 4;

thread_local! {
    static STAGE: Cell<Stage> = const { Cell::new(Stage::Rested) };
    /// When this thread next lets connections in, if it is the one that accepts them.
    static NEXT_GROUP: Cell<Option<Instant>> = const { Cell::new(None) };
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
    /// From the core's last tick to its next. It is empty if the core has no time to wait.
    tick: Mutex<Option<Range<Instant>>>,
}

/// New connections that come in together.
pub(crate) struct Group {
    /// When they began to gather.
    since: Instant,
    connections: u32,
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
        self.crowd_time(now).is_some()
    }

    /// Over how long the last crowd's devices connected, unless it has ended.
    fn crowd_time(&self, now: Instant) -> Option<Duration> {
        let devices = lock(&self.devices);
        let (first, last) = (devices.front()?.1, devices.get(CROWD_DEVICES - 1)?.1);
        (now < first + CROWD_TIME).then(|| last - first)
    }

    /// The core has begun a tick.
    pub fn note_tick(&self, began: Instant, length: Duration) {
        *lock(&self.tick) = Some(began..began + length);
    }

    /// When the connections after `group` should come in. `None` is at once.
    fn next_group_at(&self, group: &Group, now: Instant) -> Option<Instant> {
        let tick = lock(&self.tick).clone().filter(|it| !it.is_empty())?;
        let length = tick.end - tick.start;
        self.crowd_time(now).filter(|&took| took <= GROUP_TICKS * length)?;
        // Later ticks are taken to follow at the same distance. That of `group` itself is too near.
        let earliest = now + LEAD + length / 4;
        let later_ticks = earliest.saturating_duration_since(tick.end).div_duration_f64(length);
        let before_tick = tick.end + length.mul_f64(later_ticks.ceil()) - LEAD;
        let until_full = (now - group.since) * FULL_GROUP_CONNECTIONS / group.connections.max(1);
        Some(before_tick.min(now + until_full))
    }

    /// How long a thread may rest. It stretches a rest by half, rather than take a second, short one.
    fn rest_length(&self, next_group: Option<Instant>, now: Instant) -> Duration {
        let last_look = lock(&self.tick).as_ref().and_then(|it| it.end.checked_sub(LAST_LOOK));
        let next = [next_group, last_look].into_iter().flatten().filter(|&at| at > now).min();
        next.map(|at| at - now).filter(|&it| it <= REST * 3 / 2).unwrap_or(REST)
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

impl Group {
    pub fn new(now: Instant) -> Self {
        Self { since: now, connections: 0 }
    }

    /// The next connection. If none waits, this group is over, and the next one gathers.
    pub async fn next(&mut self, listener: &TcpListener, ticks: &Ticks) -> TcpStream {
        // Unconstrained, or a task that has used up its share of the thread would find none.
        let stream = match unconstrained(socket::accept(listener)).now_or_never() {
            Some(stream) => stream,
            None => {
                self.gather_next(ticks).await;
                socket::accept(listener).await
            }
        };
        self.connections += 1;
        stream
    }

    async fn gather_next(&mut self, ticks: &Ticks) {
        let now = Instant::now();
        let last = std::mem::replace(self, Self::new(now));
        let Some(mut at) = ticks.next_group_at(&last, now) else { return };
        // The tick in between may come early, and so bring the one after it forward.
        while Instant::now() < at {
            NEXT_GROUP.set(Some(at));
            sleep_until(at.min(Instant::now() + LEAD).into()).await;
            at = ticks.next_group_at(&last, now).unwrap_or(now).min(at);
        }
        NEXT_GROUP.set(None);
    }
}

impl Rest {
    /// Call it when the thread's runtime has no task to run, and is about to wait for its sockets.
    pub fn take(&mut self) {
        let looks_again = match STAGE.get() {
            Stage::Worked => self.ticks.is_crowded(Instant::now()),
            Stage::Looked => {
                let length = self.ticks.rest_length(NEXT_GROUP.get(), Instant::now());
                // The bell may have rung before this rest began.
                let has_rung = self.bell.poll(&mut self.events, Some(length)).is_ok()
                    && !self.events.is_empty();
                // The runtime's own wait would end for each connection that joins the next group.
                has_rung || NEXT_GROUP.get().is_some_and(|at| at > Instant::now())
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
    fn in_a_crowd_connections_gather_until_shortly_before_a_tick_or_until_a_group_is_full() {
        let (ticks, start, ms) = (Ticks::default(), Instant::now(), Duration::from_millis);
        let next_group_after = |now_ms, connections| {
            let group = Group { since: start + ms(now_ms) - ms(40), connections };
            let at = ticks.next_group_at(&group, start + ms(now_ms))?;
            Some((at - start).as_millis())
        };
        ticks.note_tick(start, ms(40));
        assert_eq!(next_group_after(5, 1), None);
        (0..CROWD_DEVICES).for_each(|n| ticks.note_device(&n.to_string(), start));
        assert_eq!(next_group_after(5, 1), Some(20));
        assert_eq!(next_group_after(22, 1), Some(60));
        assert_eq!(next_group_after(22, 4 * FULL_GROUP_CONNECTIONS), Some(32));
        // A core that is stuck holds no connection back for longer.
        assert_eq!(next_group_after(422, 1), Some(460));
        ticks.note_tick(start + ms(25), ms(40));
        assert_eq!(next_group_after(22, 1), Some(45), "after a tick that came early");
        ticks.note_tick(start, Duration::ZERO);
        assert_eq!(next_group_after(5, 1), None);
        ticks.note_tick(start, ms(40));
        ticks.note_device("after a lull", start + ms(500));
        assert_eq!(next_group_after(502, 1), None);
    }

    #[test]
    fn a_rest_ends_for_a_group_and_just_before_a_tick() {
        let (ticks, start, ms) = (Ticks::default(), Instant::now(), Duration::from_millis);
        ticks.note_tick(start, ms(40));
        let rest_at = |now_ms| ticks.rest_length(Some(start + ms(20)), start + ms(now_ms));
        assert_eq!([2, 7, 18, 22, 33, 37].map(rest_at), [10, 13, 2, 14, 3, 10].map(ms));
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
