//! Where one sync's time goes.
//!
//! Invariant: a light phone's sync is in exactly one [`Part`] at a time, so the parts add up to its wait.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// What a light phone's sync may be doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Part {
    /// It is due, and the tool has not begun the attempt.
    #[default]
    Queued,
    /// TCP's and TLS's handshakes.
    Connect,
    /// From sending a request until the last byte of its reply.
    Request,
    /// Fetching a pack, with its own connection.
    Pack,
    /// The tool encodes a request, or hashes and merges what has come.
    Phone,
    /// The pause between two attempts.
    BackOff,
}

/// Microseconds in each [`Part`].
pub type PartsUs = [u64; Part::ALL.len()];

/// Follows one sync, through all its attempts.
#[derive(Default)]
pub struct Stopwatch(Mutex<Laps>);

#[derive(Default)]
struct Laps {
    part: Part,
    since: Option<Instant>,
    parts_us: PartsUs,
    safe_at: Option<Instant>,
    listed_at: Option<Instant>,
    /// An attempt has failed though the phone was safe and had a list.
    was_stale: bool,
    is_best_effort: bool,
}

/// The times of one finished sync.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Timing {
    /// From the start of the load.
    pub due: Duration,
    /// Until the phone was safe and current, or made do with a busy edge's list.
    pub wait: Duration,
    pub is_current: bool,
    /// Until it was safe and had a list, current or not.
    pub safe_wait: Duration,
    /// What its link alone would have taken.
    pub link_time: Duration,
    /// `None` for a real phone, whose library does not tell.
    pub parts_us: Option<PartsUs>,
}

impl Part {
    pub const ALL: [Self; 6] =
        [Self::Queued, Self::Connect, Self::Request, Self::Pack, Self::Phone, Self::BackOff];

    pub fn name(self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::Connect => "connect",
            Self::Request => "request",
            Self::Pack => "pack",
            Self::Phone => "phone",
            Self::BackOff => "back_off",
        }
    }
}

impl Stopwatch {
    /// Ends the present part, and begins `part`. Gives the one that has ended.
    pub fn begin(&self, part: Part) -> Part {
        let (laps, now) = (&mut *self.0.lock(), Instant::now());
        if let Some(since) = laps.since.replace(now) {
            laps.parts_us[laps.part as usize] += (now - since).as_micros() as u64;
        }
        std::mem::replace(&mut laps.part, part)
    }

    /// Notes that the phone has been told that all its impressions are safe.
    pub fn note_safe(&self) {
        self.0.lock().safe_at.get_or_insert_with(Instant::now);
    }

    /// Notes that the phone has got a list in this sync, current or not.
    pub fn note_list(&self) {
        self.0.lock().listed_at.get_or_insert_with(Instant::now);
    }

    /// Notes that the sync ends with a busy edge's list, which is not called current.
    pub fn note_best_effort(&self) {
        self.0.lock().is_best_effort = true;
    }

    pub fn is_best_effort(&self) -> bool {
        self.0.lock().is_best_effort
    }

    /// Notes that an attempt has failed.
    pub fn note_setback(&self) {
        let laps = &mut *self.0.lock();
        laps.was_stale |= laps.safe_at.and(laps.listed_at).is_some();
    }

    /// The times of a light phone's sync that was due `due` after `start`, on a link that takes no time.
    pub fn read(&self, start: Instant, due: Duration, finished_at: Instant) -> Timing {
        let (laps, due_at) = (self.0.lock(), start + due);
        let wait = finished_at - due_at;
        let both_at = laps.safe_at.max(laps.listed_at).filter(|_| laps.was_stale);
        let mut parts_us = laps.parts_us;
        // The time before the first attempt is known only as what the other parts leave.
        parts_us[Part::Queued as usize] = 0;
        parts_us[Part::Queued as usize] =
            (wait.as_micros() as u64).saturating_sub(parts_us.iter().sum());
        Timing {
            due,
            wait,
            is_current: !laps.is_best_effort,
            safe_wait: both_at.map_or(wait, |at| at - due_at),
            link_time: Duration::ZERO,
            parts_us: Some(parts_us),
        }
    }
}
