//! Keeps a cluster's tables equal to those of a PostgreSQL publication.
//!
//! Logical replication tells only *which keys* have changed. Their rows are then read from a new
//! snapshot, and compared with what the cluster has. So no old transaction is ever replayed, and no
//! position has to survive: each session takes a temporary slot, and begins by comparing every row.
//! See `journal/following.md`.
//!
//! Invariant: each write is made from a snapshot no older than that of the write before it, and at
//! an edge that has all earlier writes, whichever follower made them.

mod catalog;
mod changes;
mod dropped;
mod feedback;
mod lease;
mod mirror;
pub mod pgoutput;
mod rota;
mod session;
mod stream;
mod table;
mod writer;

use std::{
    convert::Infallible,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use driftwood_client::Client;
use driftwood_postgres::Database;
use serde::Serialize;

use crate::{lease::Lease, rota::Rota, session::Session, table::Misfit, writer::Writer};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// For how long a scan may at first give no row, if the takeover time is shorter.
const SCAN_PATIENCE_MIN: Duration = Duration::from_secs(30);
/// PostgreSQL 17 added this timeout, and a comparison or a wait for a slot may outlast it at every try.
const NO_TRANSACTION_TIMEOUT: &str = "SELECT set_config('transaction_timeout', '0', false)
    WHERE current_setting('transaction_timeout', true) <> '0'";

/// What to follow, and how.
pub struct Follower {
    /// The primary.
    pub database: Database,
    /// The publication's name, without quotes.
    pub publication: String,
    /// Of the followers that share a name, one works and the others stand by.
    pub name: String,
    /// For how long this follower may be silent before another takes its place.
    pub takeover: Duration,
    /// How often to tell of [`Event::Progress`].
    pub report_every: Duration,
    /// Whether to forget the writes of earlier followers, which a restored cluster lacks for good.
    pub reset: bool,
}

/// What a follower tells its operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// Another follower of the same name is at work.
    StandingBy,
    /// A session has begun, and compares every row.
    Comparing {
        /// The publication's tables.
        tables: Vec<String>,
    },
    /// Followed tables were replaced by ones that are not published, so the cluster is not called current.
    Replaced {
        /// Their names.
        tables: Vec<String>,
    },
    /// Logical replication cannot start until older transactions end. Tables are compared meanwhile.
    Polling,
    /// The comparison is safe, and changes are followed from here on.
    Following(Progress),
    /// What has been done since the last report.
    Progress(Progress),
    /// The session has ended, and another will be tried.
    Retrying {
        /// Why.
        cause: String,
    },
}

/// Some work that is safe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Progress {
    /// Rows that were inserted or updated.
    pub written: u64,
    /// Rows that were deleted.
    pub deleted: u64,
    /// The longest time from a commit, or else from a snapshot, until the cluster had it safe.
    pub lag_ms: u64,
}

/// A reason to begin a new session that is nobody's mistake.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Interruption(&'static str);

/// The scan may hang, so a spare gets its chance. It may also be slow, so the next waits twice as long.
#[derive(Debug, thiserror::Error)]
#[error("a scan of a table has given no row for a long time")]
struct Stalled;

impl Follower {
    /// Follows until something needs an operator. For each session, `cluster` gives new clients that each
    /// start at another edge.
    pub fn run(
        mut self,
        cluster: impl Fn() -> Result<Vec<Client>>,
        mut tell: impl FnMut(&Event),
    ) -> Result<Infallible> {
        let mut last = None;
        let mut tell = |event: Event| {
            if matches!(event, Event::Progress(_)) || last.as_ref() != Some(&event) {
                tell(last.insert(event));
            }
        };
        // A spare tells of a bad profile at once, and not only when it is needed.
        cluster()?;
        let (started_at, mut rota) = (Instant::now(), Rota::default());
        let first_patience = self.takeover.max(SCAN_PATIENCE_MIN);
        let mut patience = first_patience;
        loop {
            let mut has_followed = false;
            let Err(error) =
                self.run_session(&cluster, &mut rota, started_at, patience, &mut |event| {
                    has_followed |= matches!(event, Event::Following(_));
                    tell(event);
                });
            // A session's view of either schema may be out of date, so only a new one gives up. And an
            // edge that is cut off may lack the SQL file that fits.
            let may_fit_elsewhere = error.is::<Misfit>() && rota.has_untried();
            if !has_followed && !may_fit_elsewhere && !is_transient(&error) {
                return Err(error);
            }
            tell(Event::Retrying { cause: format!("{error:#}") });
            if error.is::<Stalled>() {
                patience = patience.saturating_mul(2);
            } else if has_followed {
                patience = first_patience;
            }
            if has_followed {
                rota = Rota::default();
            } else if !may_fit_elsewhere {
                thread::sleep(RETRY_PAUSE);
            }
        }
    }

    fn run_session(
        &mut self,
        cluster: &dyn Fn() -> Result<Vec<Client>>,
        rota: &mut Rota,
        started_at: Instant,
        scan_patience: Duration,
        tell: &mut dyn FnMut(Event),
    ) -> Result<Infallible> {
        let mut has_seen_work = false;
        let lease = Lease::take(self, |is_comparing| {
            has_seen_work |= is_comparing;
            tell(Event::StandingBy);
        });
        self.reset &= !has_seen_work;
        let mut lease = lease?;
        if self.reset {
            lease.forget_writes_unless_followed_since(started_at)?;
            self.reset = false;
        }
        // Only now, since the token may have been renewed while this follower stood by.
        let client = rota.choose(cluster()?);
        Session::open(self, Writer::resume(client, cluster, lease)?, scan_patience)?.run(tell)
    }
}

fn is_transient(error: &anyhow::Error) -> bool {
    driftwood_postgres::is_transient(error)
        || error.is::<Stalled>()
        || error.chain().any(|cause| {
            cause.is::<Interruption>() || cause.downcast_ref().is_some_and(writer::is_transient)
        })
}
