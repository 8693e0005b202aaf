//! Opening the core, and living through a disk that fails.
//!
//! A failed commit costs one rebuild from disk. During the *outage* that follows, the core merges
//! nothing, so its reads show exactly what is on disk, and it only listens for whether it is behind.
//! Writes are refused before they reach it. A probe finds out when there is room again.

use std::{
    mem,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use driftwood_flow::App;
use driftwood_protocol::{Charter, Edge, EdgeId, OpenError, RequestId, Storage};
use driftwood_store::{StoreError, Term};
use tokio::sync::watch;

use super::{
    Shell,
    disk::{CLUSTER_KEY, Disk},
    inbox::Event,
};
use crate::{
    ServeError, api::ErrorCode, cluster::ClusterFolder, failure::Failure, keyring::Keyring,
};

/// Which edge of which cluster this is.
pub(crate) struct Identity {
    pub app: Arc<App>,
    pub folder: ClusterFolder,
    pub keyring: Arc<Keyring>,
    /// At first what the cluster file says, and then the core's own.
    pub charter: watch::Sender<Arc<Charter>>,
    pub seat: EdgeId,
    pub tenure: u64,
    /// Beside the witness: where it lists the foundings that it has used.
    pub foundings_path: PathBuf,
    /// Clients are let in once this is dropped.
    pub awaiting_rules: Option<tokio::sync::oneshot::Sender<()>>,
}

/// Whether commits are failing, and when to try one again.
#[derive(Default)]
pub(super) struct Outage {
    failure: Option<Failure>,
    next_probe: Option<Instant>,
    /// How many outages in a row have each soon followed another.
    relapses: u32,
    /// Until then, only plenty of room ends the outage.
    wary_until: Option<Instant>,
}

impl Outage {
    pub const PROBE_EVERY: Duration = Duration::from_millis(500);
    /// A disk with less room than this would only fail again.
    const PROBE_BYTES: usize = 512 << 10;
    /// More than one commit takes.
    const PLENTY_BYTES_MAX: usize = 32 << 20;
    const PAUSE_MAX: Duration = Duration::from_secs(8);

    pub fn failure(&self) -> Option<&Failure> {
        self.failure.as_ref()
    }

    /// A disk may have room for the probe and not for the work, and each failure costs a rebuild. So
    /// an outage that soon follows another lasts twice as long, unless there is plenty of room.
    pub fn begin(&mut self, error: &StoreError) {
        tracing::error!(%error, "cannot write; serving only reads until the disk works again");
        let is_relapse = self.next_probe.is_some_and(|at| at.elapsed() < Self::PAUSE_MAX);
        self.relapses = if is_relapse { self.relapses.saturating_add(1) } else { 0 };
        let pause = Self::PAUSE_MAX.min(Self::PROBE_EVERY * (1 << self.relapses.min(8)));
        let now = Instant::now();
        self.failure = Some(error.into());
        self.wary_until = Some(now + pause);
        // Room says nothing of a disk that fails in another way.
        let is_full = matches!(error, StoreError::Full);
        self.next_probe = Some(now + if is_full { Self::PROBE_EVERY } else { pause });
    }

    /// Says whether the outage has just ended.
    pub fn try_to_end(&mut self, disk: &mut Disk) -> bool {
        let now = Instant::now();
        if self.failure.is_none() || self.next_probe.is_some_and(|at| at > now) {
            return false;
        }
        let room_bytes = match self.wary_until.is_some_and(|until| now < until) {
            true => Self::PLENTY_BYTES_MAX.min(Self::PROBE_BYTES << (2 * self.relapses.min(8))),
            false => Self::PROBE_BYTES,
        };
        self.failure = disk.thaw(room_bytes).as_ref().err().map(Failure::from);
        self.next_probe = Some(Instant::now() + Self::PROBE_EVERY);
        if self.failure.is_none() {
            tracing::info!("the disk takes writes again");
        }
        self.failure.is_none()
    }
}

impl Shell {
    /// Opens the core, and leaves the disk frozen.
    pub(super) fn open_core(&mut self) -> Result<Edge, ServeError> {
        let (now, start) = (self.now(), self.disk.freeze());
        let Identity { app, folder, charter, seat, .. } = &self.identity;
        let mut charter = Charter::clone(&charter.borrow());
        if charter.versions.current().is_none() {
            charter.versions = self.rules_file.versions(charter.restoration);
        }
        let edge = claim(&mut self.disk, folder.file().id)
            .and_then(|()| Edge::open(app.clone(), charter, *seat, start, &mut self.disk, now));
        // First, because a read that failed looks like damage to the core.
        self.disk.commit(Term::Lasting)?;
        let (mut edge, keyring) = (edge?, self.identity.keyring.clone());
        edge.set_process(self.process);
        self.author.iter().for_each(|author| edge.resume_author(author));
        edge.check_endorsements_with(move |it| keyring.is_endorsed(&it.subject, &it.proof));
        if let Some(rules) = &self.rules_file.rules {
            edge.recall_rules(rules, now, &mut self.disk);
        }
        if self.founding.has_lost_witness() {
            edge.doubt_rules(&mut self.disk);
        }
        self.tell_date(&mut edge);
        self.founding.honoured = None;
        self.found_if_allowed(&mut edge);
        self.publish_charter(&edge)?;
        self.note_standing(&edge);
        Ok(edge)
    }

    /// Tells the rest of the shell if the charter has changed. Fails if it replaces this machine.
    pub(super) fn publish_charter(&self, edge: &Edge) -> Result<(), ServeError> {
        let Identity { charter, seat, tenure, .. } = &self.identity;
        if edge.is_outlived() {
            return Err(ServeError::Outlived);
        }
        self.outbox.directory().set_has_restored_data(edge.has_restored_data());
        if Arc::ptr_eq(&charter.borrow(), edge.charter()) {
            return Ok(());
        }
        if edge.charter().roster.tenure(*seat) != *tenure {
            return Err(ServeError::Replaced(seat.0));
        }
        charter.send_replace(edge.charter().clone());
        Ok(())
    }

    /// Answers every open request after a failed commit, whose group began with `first_lost`.
    pub(super) fn fail_requests(&mut self, error: &StoreError, first_lost: RequestId) {
        self.metrics.disk_failures.inc();
        self.outage.begin(error);
        let what = if matches!(error, StoreError::Full) { "became full" } else { "failed" };
        for (id, replier) in mem::take(&mut self.repliers) {
            let code = if id >= first_lost {
                Failure::from(error).detail.code
            } else {
                ErrorCode::Unavailable
            };
            let message = format!(
                "this edge's disk {what} while the request waited, so a write may have taken \
                 effect; commit its stamp again, since writing it again could count twice"
            );
            let failure = Failure::new(code, message);
            replier.send(Err(failure));
        }
    }

    /// Opens the core again, as soon as the disk can be read. `None` if told to stop before that.
    pub(super) fn reopen_core(&mut self) -> Result<Option<Edge>, ServeError> {
        self.feeds.clear();
        loop {
            match self.open_core() {
                Err(ServeError::Store(error)) if !matches!(error, StoreError::Damaged(_)) => {
                    tracing::error!(%error, "cannot read the disk; trying again");
                }
                outcome => return outcome.map(Some),
            }
            // A request or a read that is dropped tells its client that the edge is unavailable.
            self.reads.clear();
            let until = Instant::now() + 4 * Outage::PROBE_EVERY;
            while let Some(left) = until.checked_duration_since(Instant::now()) {
                if let Some((Event::Stop, _)) = self.events.queue.next(left) {
                    return Ok(None);
                }
            }
        }
    }
}

/// Marks a new disk as this cluster's, and refuses another's.
fn claim(disk: &mut Disk, cluster: u64) -> Result<(), OpenError> {
    match disk.get(CLUSTER_KEY) {
        None => disk.put(CLUSTER_KEY, &cluster.to_be_bytes()),
        Some(owner) if owner == cluster.to_be_bytes() => {}
        Some(_) => return Err(OpenError::Foreign("cluster")),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use driftwood_store::{Options, Store};

    use super::*;

    /// Whether the first probe ends the last of five outages in a row.
    fn ends_at_once_with(room_bytes: u64) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let options = Options { witness_folder: folder.path().join("witness") };
        let mut store = Store::open(&folder.path().join("data"), options).unwrap();
        store.limit_size(room_bytes).unwrap();
        let mut outage = Outage::default();
        (0..5).for_each(|_| outage.begin(&StoreError::Full));
        std::thread::sleep(Outage::PROBE_EVERY);
        outage.try_to_end(&mut Disk::new(store))
    }

    #[test]
    fn plenty_of_room_ends_an_outage_at_once_however_many_came_before() {
        assert!(ends_at_once_with(1 << 30));
    }

    #[test]
    fn little_room_does_not_end_an_outage_that_keeps_coming_back() {
        assert!(!ends_at_once_with(2 << 20));
    }
}
