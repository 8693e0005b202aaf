//! Who is on each connection, so that one subject cannot take them all.
//!
//! A connection carries one request at a time. So the bound on a subject's connections is also one
//! on its share of the core's inbox, of the buffers, and of the waiting reads.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
};

use driftwood_protocol::Charter;

use crate::{
    api::ErrorCode,
    cluster::{Pass, TokenError},
    failure::Failure,
};

/// For each subject that is not trusted. A device needs one.
const CONNECTIONS_MAX: usize = 8;

/// How many connections each subject holds.
#[derive(Clone, Default)]
pub(super) struct Subjects(Arc<Mutex<HashMap<String, usize>>>);

/// One connection.
#[derive(Clone)]
pub(super) struct Visitor(Arc<Mutex<Visit>>);

struct Visit {
    subjects: Subjects,
    /// The last good token, so that a connection pays for one signature check.
    token: Option<(String, Pass)>,
    /// The subject that this connection counts against.
    seated: Option<String>,
    requests: u64,
}

impl Visitor {
    pub fn new(subjects: Subjects) -> Self {
        Self(Arc::new(Mutex::new(Visit { subjects, token: None, seated: None, requests: 0 })))
    }

    /// How many requests have been let through.
    pub fn requests(&self) -> u64 {
        lock(&self.0).requests
    }

    pub fn verify(&self, token: &str, charter: &Charter) -> Result<Pass, TokenError> {
        let mut visit = lock(&self.0);
        let pass = match &visit.token {
            Some((known, pass)) if known == token => pass,
            _ => &visit.token.insert((token.to_owned(), Pass::new(token, charter)?)).1,
        };
        pass.check(charter).map(|()| pass.clone())
    }

    /// Lets a request through. The connection counts against `subject`, if there is one.
    pub fn admit(&self, subject: Option<&str>) -> Result<(), Failure> {
        let mut visit = lock(&self.0);
        if visit.seated.as_deref() != subject {
            subject.map(|subject| visit.subjects.enter(subject)).transpose()?;
            visit.leave();
            visit.seated = subject.map(str::to_owned);
        }
        visit.requests += 1;
        Ok(())
    }
}

impl Subjects {
    fn enter(&self, subject: &str) -> Result<(), Failure> {
        let mut counts = lock(&self.0);
        let count = counts.entry(subject.to_owned()).or_default();
        if *count == CONNECTIONS_MAX {
            let message = format!("one subject may hold {CONNECTIONS_MAX} connections; close one");
            return Err(Failure::new(ErrorCode::SlowDown, message));
        }
        *count += 1;
        Ok(())
    }
}

impl Visit {
    fn leave(&mut self) {
        let Some(subject) = self.seated.take() else { return };
        let mut counts = lock(&self.subjects.0);
        match counts.get_mut(&subject) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(counts.remove(&subject)),
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.leave();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under these locks")
}
