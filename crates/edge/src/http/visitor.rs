//! Who is on each connection, so that one subject cannot take them all.
//!
//! A connection carries one request at a time, but the core still holds a request whose client has
//! hung up. So a subject's requests are counted too. That bounds its share of the core's inbox, of the
//! buffers, and of the waiting reads.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
};

use driftwood_protocol::Charter;

use crate::{
    api::ErrorCode,
    budget::{Budget, Share},
    failure::Failure,
    tokens::{IssuerKeys, Pass, TokenError},
};

/// Connections, and also requests, for each subject that is not trusted. A device needs one.
const PLACES_MAX: usize = 8;
/// Any connection may send this much before it has shown a token: twice the longest one.
const STRANGER_BYTES: usize = 32 << 10;
/// So many may have sent more. A connection's buffer grows with what it has read, to twice the limit on headers.
const LARGE_STRANGERS_MAX: usize = 256;

/// What each subject holds.
#[derive(Clone)]
pub(super) struct Subjects {
    connections: Counts,
    requests: Counts,
    large_strangers: Budget,
}

impl Default for Subjects {
    fn default() -> Self {
        let (connections, requests) = Default::default();
        Self { connections, requests, large_strangers: Budget::new(LARGE_STRANGERS_MAX) }
    }
}

#[derive(Clone, Default)]
struct Counts(Arc<Mutex<HashMap<String, usize>>>);

/// One connection or request, which counts against its subject until this is dropped.
pub(super) struct Place {
    counts: Counts,
    subject: String,
}

/// One connection.
#[derive(Clone)]
pub(super) struct Visitor(Arc<Mutex<Visit>>);

struct Visit {
    subjects: Subjects,
    /// The last good token, so that a connection pays for one signature check.
    token: Option<(String, Pass)>,
    /// With the subject that this connection counts against.
    place: Option<Place>,
    /// Whether its subject holds enough others.
    is_surplus: bool,
    requests: u64,
    /// What it has sent without a token, and its place among those who have sent much.
    stranger: (usize, Option<Share>),
}

impl Visitor {
    pub fn new(subjects: Subjects) -> Self {
        Self(Arc::new(Mutex::new(Visit {
            subjects,
            token: None,
            place: None,
            is_surplus: false,
            requests: 0,
            stranger: (0, None),
        })))
    }

    /// How many requests have been let through.
    pub fn requests(&self) -> u64 {
        lock(&self.0).requests
    }

    /// Whether it has made one request, as a server or an operator.
    pub fn is_new_server(&self) -> bool {
        matches!(*lock(&self.0), Visit { requests: 1, place: None, is_surplus: false, .. })
    }

    /// Notes that so many `bytes` have been read. Says whether the connection may stay.
    pub fn may_send(&self, bytes: usize) -> bool {
        let Visit { subjects, requests: 0, stranger: (sent, place), .. } = &mut *lock(&self.0)
        else {
            return true;
        };
        *sent += bytes;
        if *sent > STRANGER_BYTES && place.is_none() {
            *place = subjects.large_strangers.try_take(1);
        }
        *sent <= STRANGER_BYTES || place.is_some()
    }

    /// Whether it should be asked to connect anew, as surplus, or before small requests add up to too much.
    pub fn should_leave(&self) -> bool {
        let visit = lock(&self.0);
        visit.is_surplus || visit.stranger.0 > STRANGER_BYTES / 2
    }

    /// Makes this a connection that has shown no token, and counts against no subject.
    pub fn forget(&self) {
        let mut visit = lock(&self.0);
        (visit.token, visit.place, visit.requests) = (None, None, 0);
    }

    pub fn verify(
        &self,
        token: &str,
        charter: &Charter,
        keys: &IssuerKeys,
    ) -> Result<Pass, TokenError> {
        let mut visit = lock(&self.0);
        let pass = match &visit.token {
            Some((known, pass)) if known == token => pass,
            _ => &visit.token.insert((token.to_owned(), Pass::new(token, charter, keys)?)).1,
        };
        pass.check(charter, keys).map(|()| pass.clone())
    }

    /// Lets a request through. The connection counts against `subject`, if there is one, and so does
    /// the request until its place is dropped. A surplus connection is served once, since it may be a
    /// proxy's, whose idle ones the caller cannot close.
    pub fn admit(&self, subject: Option<&str>) -> Result<Option<Place>, Failure> {
        let mut visit = lock(&self.0);
        let Subjects { connections, requests, .. } = visit.subjects.clone();
        if visit.place.as_ref().map(|place| place.subject.as_str()) != subject {
            visit.place = subject.and_then(|it| connections.enter(it));
            visit.is_surplus = subject.is_some() && visit.place.is_none();
        }
        let place = subject.map(|it| requests.enter(it).ok_or_else(too_many)).transpose()?;
        visit.requests += 1;
        visit.stranger = (0, None);
        Ok(place)
    }
}

fn too_many() -> Failure {
    let message = format!("one subject may wait on {PLACES_MAX} connections; wait for an answer");
    Failure::new(ErrorCode::SlowDown, message)
}

impl Counts {
    fn enter(self, subject: &str) -> Option<Place> {
        let mut counts = lock(&self.0);
        let count = counts.entry(subject.to_owned()).or_default();
        if *count == PLACES_MAX {
            return None;
        }
        *count += 1;
        drop(counts);
        Some(Place { counts: self, subject: subject.to_owned() })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut counts = lock(&self.counts.0);
        match counts.get_mut(&self.subject) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(counts.remove(&self.subject)),
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under these locks")
}
