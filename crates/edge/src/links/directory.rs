//! Where each seat is reached, and which machine has it.
//!
//! The charter says so, but an edge with an old one could not answer the very edges that would
//! tell it more. So whoever dials also introduces itself, with its tenure and its address.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use driftwood_protocol::{Charter, EdgeId, MemberRecord, Refusal, Roster, undoes};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::{DISMISSED, REPLACED, hello::require};

/// Many times the pause between two dials of an edge that is turned away.
const TURNED_AWAY_FOR: Duration = Duration::from_secs(10);

/// The charter's roster, and what other edges have said of themselves beyond it.
pub(crate) struct Directory {
    seat: EdgeId,
    pub(super) own: MemberRecord,
    charter: watch::Receiver<Arc<Charter>>,
    introduced: Mutex<Roster>,
    /// When each retired edge was last refused a link.
    turned_away: Mutex<BTreeMap<EdgeId, Instant>>,
    /// The restores that it has met, and that are not ordered against its own.
    rival_restores: Mutex<BTreeSet<u64>>,
    was_replaced: AtomicBool,
    was_dismissed: AtomicBool,
    was_outlived: AtomicBool,
    has_restored_data: AtomicBool,
    stopping: CancellationToken,
}

/// The other end of a link, as its certificate has proved it.
#[derive(Clone, Copy)]
pub(super) struct Peer {
    pub seat: EdgeId,
    pub tenure: u64,
    pub generation: u32,
}

/// The last restore of the cluster, as one edge knows it.
pub(super) struct Restore {
    /// The charter's `restoration`.
    pub number: u64,
    /// Whether the edge has data of that restore, and not only a file that names it.
    pub has_data: bool,
    /// The restores that it undoes.
    pub undone: Vec<u64>,
}

impl Directory {
    pub fn new(
        seat: EdgeId,
        charter: watch::Receiver<Arc<Charter>>,
        stopping: CancellationToken,
    ) -> Self {
        let own = charter.borrow().roster.get(seat).cloned().unwrap_or_default();
        Self {
            seat,
            own,
            charter,
            introduced: Mutex::default(),
            turned_away: Mutex::default(),
            rival_restores: Mutex::default(),
            was_replaced: false.into(),
            was_dismissed: false.into(),
            was_outlived: false.into(),
            has_restored_data: false.into(),
            stopping,
        }
    }

    /// The latest machine in `seat` that this edge has heard of.
    pub(super) fn find(&self, seat: EdgeId) -> Option<MemberRecord> {
        let introduced = self.introduced.lock().unwrap_or_else(PoisonError::into_inner);
        let charter = self.charter.borrow();
        let known = introduced.get(seat).into_iter().chain(charter.roster.get(seat));
        known.max_by_key(|member| member.tenure).cloned()
    }

    /// Whether the peer's seat has gone to another machine, or has been closed for good.
    fn is_replaced(&self, peer: Peer) -> bool {
        self.find(peer.seat).is_some_and(|latest| latest.tenure > peer.tenure)
            || self.charter.borrow().keys.expelled.contains(&peer.seat)
    }

    pub(super) fn is_retired(&self, seat: EdgeId) -> bool {
        self.charter.borrow().layout.is_retired(seat)
    }

    pub(super) fn own_restore(&self) -> Restore {
        let (charter, has_data) = (self.charter.borrow(), self.has_restored_data.load(Relaxed));
        Restore { number: charter.restoration, has_data, undone: charter.restores.named() }
    }

    /// Notes the core's [word](driftwood_protocol::Edge::has_restored_data), for later greetings.
    pub fn set_has_restored_data(&self, has_data: bool) {
        self.has_restored_data.store(has_data, Relaxed);
    }

    /// Fails if a restore lies between this edge and `peer`, whose seats and tenures then mean nothing
    /// to each other. Stops this edge if its own is undone, unless `peer` may be a thief.
    pub(super) fn check_restore(&self, peer: Peer, theirs: &Restore) -> io::Result<()> {
        let own = self.own_restore();
        if theirs.number == own.number {
            return Ok(());
        }
        let is_believed = theirs.has_data && self.check(peer).is_ok();
        let reason = if undoes(theirs.number, &theirs.undone, own.number) {
            if is_believed {
                self.was_outlived.store(true, Relaxed);
                self.stopping.cancel();
            }
            "it names a later restore of the cluster"
        } else if undoes(own.number, &own.undone, theirs.number) {
            "it is from before the restore that this edge names. If no edge runs on that restore, \
             restart this one, on its data, with the cluster.toml of an edge that serves"
        } else {
            let mut rivals = self.rival_restores.lock().unwrap_or_else(PoisonError::into_inner);
            rivals.extend(is_believed.then_some(theirs.number));
            "it names another restore of the cluster, and neither knew of the other"
        };
        require(false, reason)
    }

    /// For the [core](driftwood_protocol::Edge::note_rival_restore), which loses them if a commit fails.
    pub fn rival_restores(&self) -> BTreeSet<u64> {
        self.rival_restores.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Fails if a link with `peer` must not go on.
    pub(super) fn check(&self, peer: Peer) -> io::Result<()> {
        require(!self.is_replaced(peer), "it has been replaced, or has left the cluster")?;
        let floor = self.charter.borrow().keys.generation_floor;
        require(peer.generation >= floor, "its certificate is from before the last rotation")
    }

    /// Takes an introduction whose tenure a certificate has proved.
    pub(super) fn note(&self, seat: EdgeId, member: &MemberRecord) {
        if self.find(seat).is_none_or(|known| known.tenure < member.tenure) {
            self.introduced.lock().unwrap_or_else(PoisonError::into_inner).raise(seat, member);
        }
    }

    /// What a peer that may not link is told, if it must not serve either.
    pub(super) fn last_word_for(&self, peer: Peer) -> Option<u8> {
        if self.is_replaced(peer) {
            return Some(REPLACED);
        }
        self.is_retired(peer.seat).then(|| {
            let mut turned_away = self.turned_away.lock().unwrap_or_else(PoisonError::into_inner);
            turned_away.insert(peer.seat, Instant::now());
            DISMISSED
        })
    }

    /// The retired edges that seem to run, and cannot hand over for want of a present certificate.
    pub fn turned_away(&self) -> Vec<u16> {
        let all = self.turned_away.lock().unwrap_or_else(PoisonError::into_inner);
        all.iter()
            .filter(|(_, at)| at.elapsed() < TURNED_AWAY_FOR)
            .map(|(seat, _)| seat.0)
            .collect()
    }

    /// Heeds what an edge that this one has dialled says in place of a heartbeat.
    pub(super) fn on_word(&self, word: u8) {
        if word == REPLACED {
            self.was_replaced.store(true, Relaxed);
            self.stopping.cancel();
        } else if word == DISMISSED && !self.was_dismissed.swap(true, Relaxed) {
            tracing::error!(
                "this edge has retired, and has missed a rotation. It turns clients away. To have \
                 it hand over what it holds, run `driftwood cluster retire {}`",
                self.seat.0
            );
        }
    }

    /// Fails if this edge has retired, and its core cannot hear of that for want of a link.
    pub fn check_not_dismissed(&self) -> Result<(), Refusal> {
        let is_dismissed = self.was_dismissed.load(Relaxed) && !self.is_retired(self.seat);
        if is_dismissed { Err(Refusal::Departed) } else { Ok(()) }
    }

    pub fn was_replaced(&self) -> bool {
        self.was_replaced.load(Relaxed)
    }

    pub fn was_outlived(&self) -> bool {
        self.was_outlived.load(Relaxed)
    }
}
