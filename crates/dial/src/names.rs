//! Hosts' names, and what they last resolved to.
//!
//! The system's resolver waits 5 s for a name server that is down before it asks the next, which is
//! longer than a connection may take. So a lookup runs on a thread of its own and is never thrown
//! away, and the last answer is used while a new one is slow or fails (RFC 8767). An old address
//! costs only time, since TLS proves who is there.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, TcpStream, ToSocketAddrs},
    sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

use crate::race::{alternate_families, race};

/// How long a name's first lookup is waited for: enough for two silent name servers.
const FIRST_LOOKUP_WAIT: Duration = Duration::from_secs(12);
/// How long a later one is, before the last answer is used.
const LATER_LOOKUP_WAIT: Duration = Duration::from_millis(250);

/// Resolves `host:port`, and connects to it. Clones share what they have learned.
#[derive(Clone, Debug, Default)]
pub struct Names(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    hosts: Mutex<HashMap<String, Host>>,
    lookup_ended: Condvar,
}

#[derive(Debug, Default)]
struct Host {
    /// The last answer. It is empty until a lookup has succeeded.
    addresses: Vec<SocketAddr>,
    /// When the running lookup began. A host has one at a time, so a dead resolver piles up no threads.
    lookup_began: Option<Instant>,
    lookup_error: String,
    /// The address that last took a connection. It is tried first, or last once it has failed.
    last_used: Option<SocketAddr>,
    has_failed: bool,
}

impl Names {
    /// The one that a whole process shares.
    pub fn shared() -> &'static Self {
        static SHARED: LazyLock<Names> = LazyLock::new(Names::default);
        &SHARED
    }

    /// Opens a TCP connection to `host:port`. Each address gets `limit`, and the lookup has its own.
    pub fn connect(&self, host: &str, limit: Duration) -> io::Result<TcpStream> {
        let connect = move |address| TcpStream::connect_timeout(&address, limit);
        self.race(host, &self.resolve(host)?, connect)
    }

    /// Has the next connection to `host:port` begin at another address. Call it when one was
    /// opened but did not serve.
    pub fn note_failure(&self, host: &str) {
        if let Some(host) = self.hosts().get_mut(host) {
            host.has_failed = true;
        }
    }

    /// The addresses of `host:port`, in the order in which to try them.
    pub(crate) fn resolve(&self, host: &str) -> io::Result<Vec<SocketAddr>> {
        match host.parse() {
            Ok(address) => Ok(vec![address]),
            Err(_) => self.resolve_with(host, |name| Ok(name.to_socket_addrs()?.collect())),
        }
    }

    /// Races `addresses`, and remembers the winner.
    pub(crate) fn race<T: Send + 'static, E: From<io::Error> + Send + 'static>(
        &self,
        host: &str,
        addresses: &[SocketAddr],
        connect: impl Fn(SocketAddr) -> Result<T, E> + Clone + Send + 'static,
    ) -> Result<T, E> {
        let (address, connection) = race(addresses, connect)?;
        if let Some(host) = self.hosts().get_mut(host) {
            (host.last_used, host.has_failed) = (Some(address), false);
        }
        Ok(connection)
    }

    fn resolve_with(
        &self,
        name: &str,
        look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let mut hosts = self.hosts();
        let host = hosts.entry(name.to_owned()).or_default();
        let began = match host.lookup_began {
            Some(began) => began,
            None => {
                let (names, name) = (self.clone(), name.to_owned());
                thread::Builder::new().spawn(move || names.record(&name, look_up(&name)))?;
                *host.lookup_began.insert(Instant::now())
            }
        };
        let wait = if host.addresses.is_empty() { FIRST_LOOKUP_WAIT } else { LATER_LOOKUP_WAIT };
        let wait = wait.saturating_sub(began.elapsed());
        let is_running = |hosts: &mut HashMap<_, Host>| hosts[name].lookup_began == Some(began);
        let waited = self.0.lookup_ended.wait_timeout_while(hosts, wait, is_running);
        let (hosts, waited) = waited.unwrap_or_else(PoisonError::into_inner);
        match &hosts[name] {
            host if !host.addresses.is_empty() => Ok(host.in_order()),
            _ if waited.timed_out() => {
                Err(io::Error::other(format!("no name server has answered for {name}")))
            }
            host => Err(io::Error::other(host.lookup_error.clone())),
        }
    }

    fn record(&self, name: &str, answer: io::Result<Vec<SocketAddr>>) {
        let mut hosts = self.hosts();
        let host = hosts.entry(name.to_owned()).or_default();
        host.lookup_began = None;
        match answer {
            Ok(addresses) => host.addresses = alternate_families(addresses),
            Err(error) => host.lookup_error = error.to_string(),
        }
        self.0.lookup_ended.notify_all();
    }

    fn hosts(&self) -> MutexGuard<'_, HashMap<String, Host>> {
        self.0.hosts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Host {
    fn in_order(&self) -> Vec<SocketAddr> {
        let mut addresses = self.addresses.clone();
        if let Some(place) = addresses.iter().position(|&it| Some(it) == self.last_used) {
            addresses.rotate_left(place + usize::from(self.has_failed));
        }
        addresses
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const NAME: &str = "edge.test:1";

    fn at(port: u16) -> SocketAddr {
        SocketAddr::from(([127, 0, 0, 1], port))
    }

    #[test]
    fn the_last_answer_serves_while_a_lookup_hangs_or_fails_and_a_late_one_is_kept() {
        let names = Names::default();
        let failing = |_: &str| Err(io::Error::other("no such host"));
        assert_eq!(names.resolve_with(NAME, failing).unwrap_err().to_string(), "no such host");
        assert_eq!(names.resolve_with(NAME, |_| Ok(vec![at(1)])).unwrap(), [at(1)]);

        let (answer, awaited) = mpsc::channel();
        let slow = move |_: &str| Ok(awaited.recv().unwrap());
        while names.hosts()[NAME].lookup_began.is_some() {}
        assert_eq!(names.resolve_with(NAME, slow).unwrap(), [at(1)]);
        let second = |_: &str| unreachable!("a lookup is running already");
        assert_eq!(names.resolve_with(NAME, second).unwrap(), [at(1)]);

        answer.send(vec![at(2)]).unwrap();
        while names.hosts()[NAME].lookup_began.is_some() {}
        assert_eq!(names.resolve_with(NAME, failing).unwrap(), [at(2)]);
    }

    #[test]
    fn the_address_that_worked_comes_first_until_it_fails() {
        let names = Names::default();
        let resolve = || names.resolve_with(NAME, |_| Ok([1, 2, 3].map(at).into())).unwrap();
        let only_2 = |it| if it == at(2) { Ok(()) } else { Err(io::Error::other("refused")) };
        names.race(NAME, &resolve(), only_2).unwrap();
        assert_eq!(resolve(), [2, 3, 1].map(at));
        names.note_failure(NAME);
        assert_eq!(resolve(), [3, 1, 2].map(at));
    }
}
