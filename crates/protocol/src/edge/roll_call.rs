//! Gathering what every edge holds, so as to tell what is lost from what is only out of reach.
//!
//! Roll calls are numbered within an [epoch](super::disk_incarnations), and run only when a device's
//! [`Check`](crate::Check) needs one, or a total seems to have outlived its writes. In each, an edge first passes on the
//! batches that it holds. It then [asks](super::catch_up) its mates for all that it lacks, and then,
//! a level of the tree at a time, one edge of each sibling subtree that has gathered that whole
//! subtree. At the root it has *completed* the call. So has any edge that has asked one which has.
//!
//! Invariants: a call completes only with every edge's word, and the next begins only after that. A
//! disk that is lost meanwhile begins another epoch, in which no earlier call counts. A promotion does not.
//!
//! Cost: at most one question on each link. Calls are paced, whoever wants them. Under load an answer has
//! nearly whole vectors of totals, so an edge that is short of CPU asks one peer at a time, and rests between.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Io,
    catch_up::{CatchUp, TOTALS_PER_MS},
    disk_incarnations::DiskIncarnations,
    identity::Identity,
    ledger::Ledgers,
    links::{Links, Neighbours},
    message::Message,
};
use crate::{Charter, EdgeId, Epoch, Millis, OpenError, Storage, Ticket, storage::Space, stored};

/// How far a ticket is ahead of the edge that gives it. The next call may have begun elsewhere already,
/// but the one after waits for this edge. That one brings carried batches to their keepers, who may
/// have answered by then. The third gathers them.
const TICKET_CALLS: u64 = 3;
/// No total outlives its writes when so many disks are lost.
const LOSSES_SURVIVED: u32 = 2;
/// In the long run there is one call in this time for each link, so its cost does not grow with them.
const PACE_PER_LINK_MS: u64 = 500;
/// So many calls may follow each other at once.
const BURST_CALLS: u64 = 3 * TICKET_CALLS;
/// An edge that has been slow spares its CPU for this long: it is not slow only while it does.
const SPARING_MS: Millis = 60_000;

pub(super) struct RollCall {
    seat: EdgeId,
    disk_incarnation: u64,
    seating: u64,
    losses: u64,
    retired_count: u32,
    disk_incarnations: DiskIncarnations,
    disks: Epoch,
    device_epoch: Epoch,
    stage: CallStage,
    /// The last call that some device waits for.
    wanted: u64,
    /// The stage that the links were last told of.
    announced: CallStage,
    /// The stage that each peer last told of. It only says whom to ask.
    peers: BTreeMap<EdgeId, CallStage>,
    /// For each peer that has answered in this call, the depth that it had then.
    answers: BTreeMap<EdgeId, u8>,
    /// The last call for which the ledgers were told to pass on their batches.
    drained_for: Option<(Epoch, u64)>,
    /// When the calls so far will have been paid for.
    paid_at: Millis,
    swap_at: Millis,
    /// Until when it asks one question at a time, when it last had one open, and how many totals the last answer had.
    sparing_until: Millis,
    asked_at: Millis,
    answered_totals: usize,
}

/// How far an edge has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct CallStage {
    pub epoch: Epoch,
    /// The latest call that it has heard of.
    pub called: u64,
    /// The latest that it has completed.
    pub completed: u64,
    /// In the latest call: 1 once its batches are passed on, 2 once it has gathered its ledgers, and
    /// one more for each level of the tree above them.
    pub depth: u8,
    /// A digest of the promotions that it has heard of, by which its peers notice that they differ.
    pub promotions: u64,
}

/// What outlives a restart. An edge that forgot a call could give a ticket for one that is over.
#[derive(Default, Serialize, Deserialize)]
struct StoredRollCall {
    disk_incarnations: DiskIncarnations,
    epoch: Epoch,
    called: u64,
}

impl CallStage {
    /// Differs between edges that have disk incarnations to swap.
    fn promoted_epoch(self) -> Epoch {
        Epoch(self.epoch.0 ^ self.promotions)
    }

    /// How much of `call` it has gathered.
    fn depth_in(self, call: Self) -> u8 {
        match self {
            _ if (self.epoch, self.called) != (call.epoch, call.called) => 0,
            _ if self.completed == self.called => u8::MAX,
            _ => self.depth,
        }
    }
}

impl RollCall {
    pub fn open(
        identity: &Identity,
        charter: &Charter,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        let record = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        let StoredRollCall { disk_incarnations, epoch, called } =
            record.map_err(|_| OpenError::Damaged("epoch"))?.unwrap_or_default();
        let promotions = disk_incarnations.promotions();
        let stage = CallStage { epoch, called, promotions, ..CallStage::default() };
        let mut roll_call = Self {
            seat: identity.seat,
            disk_incarnation: identity.disk_incarnation(),
            seating: charter.seating(),
            losses: charter.losses(),
            retired_count: 0,
            disk_incarnations,
            disks: Epoch::default(),
            device_epoch: Epoch::default(),
            stage,
            wanted: 0,
            announced: stage,
            peers: BTreeMap::new(),
            answers: BTreeMap::new(),
            drained_for: None,
            paid_at: 0,
            swap_at: 0,
            sparing_until: 0,
            asked_at: 0,
            answered_totals: 0,
        };
        roll_call.set_charter(charter, disk);
        Ok(roll_call)
    }

    /// Which disk each seat has, as a digest.
    pub fn disks(&self) -> Epoch {
        self.disks
    }

    /// A digest of the disks that have been lost or given up, or 0 if there are none.
    pub fn losses(&self) -> u64 {
        self.disk_incarnations.losses() ^ self.losses ^ Charter::default().losses()
    }

    /// Whether so many disks have ever gone that some total may have outlived its writes.
    pub fn may_have_lost_totals(&self) -> bool {
        self.disk_incarnations.lost_count().saturating_add(self.retired_count) > LOSSES_SURVIVED
    }

    pub fn disk_incarnations(&self) -> &DiskIncarnations {
        &self.disk_incarnations
    }

    /// Whether this edge has heard of an earlier one in its seat.
    pub fn has_a_predecessor(&self) -> bool {
        !self.disk_incarnations.is_first(self.seat)
    }

    /// The epoch in which devices check what they hold. Unlike that of the calls, it outlasts a repair.
    pub fn epoch(&self) -> Epoch {
        self.device_epoch
    }

    pub fn stage(&self) -> CallStage {
        self.stage
    }

    /// `ticket` if it is of this epoch, or else a new one.
    pub fn renew(&self, ticket: Option<Ticket>) -> Ticket {
        let CallStage { epoch, called, .. } = self.stage;
        let new = Ticket { epoch, call: called + TICKET_CALLS };
        // A later call than a new ticket's is not needed, and a hostile device could name any.
        ticket.filter(|it| it.epoch == epoch && it.call <= new.call).unwrap_or(new)
    }

    /// Has calls made until a ticket of this epoch is reached.
    pub fn want(&mut self, ticket: Ticket) {
        self.wanted = self.wanted.max(ticket.call);
    }

    pub fn has_reached(&self, ticket: Ticket) -> bool {
        ticket.call <= self.stage.completed
    }

    pub fn set_charter(&mut self, charter: &Charter, disk: &mut dyn Storage) {
        self.losses = charter.losses();
        let seats = (0..charter.layout.edge_count()).map(EdgeId);
        self.retired_count = seats.filter(|&it| charter.layout.is_retired(it)).count() as u32;
        self.set_seating(charter.seating(), disk);
    }

    /// Begins another epoch, if the seating or the disk incarnations have changed.
    fn set_seating(&mut self, seating: u64, disk: &mut dyn Storage) {
        // A repair ends the call, but not the device's wait for it, which `status` must go on showing.
        let is_reseated = std::mem::replace(&mut self.seating, seating) != seating;
        let wanted = u64::from(is_reseated && self.wanted > self.stage.completed);
        self.disk_incarnations.insist_on(self.seat, self.disk_incarnation);
        self.disks = self.disk_incarnations.disks(seating);
        let (epoch, promotions) =
            (self.disk_incarnations.epoch(seating), self.disk_incarnations.promotions());
        self.device_epoch = Epoch(self.disk_incarnations.epoch(self.losses).0 ^ promotions);
        if epoch != self.stage.epoch {
            (self.stage, self.wanted) =
                (CallStage { epoch, promotions, ..CallStage::default() }, wanted);
            self.join(0, disk);
        } else if std::mem::replace(&mut self.stage.promotions, promotions) != promotions {
            self.save(disk);
        }
    }

    /// Begins another epoch for devices, though no disk has changed. Calls and tickets still count.
    pub fn begin_epoch(&mut self, disk: &mut dyn Storage) {
        self.disk_incarnations.promote(self.seat);
        self.set_seating(self.seating, disk);
    }

    pub fn on_disk_incarnations(
        &mut self,
        from: EdgeId,
        theirs: &DiskIncarnations,
        is_reply: bool,
        io: &mut Io,
    ) {
        self.disk_incarnations.merge(theirs, self.seat);
        self.set_seating(self.seating, io.disk);
        if !is_reply && self.disk_incarnations != *theirs {
            io.send(
                from,
                Message::DiskIncarnations {
                    disk_incarnations: self.disk_incarnations.clone(),
                    is_reply: true,
                },
            );
        }
    }

    pub fn on_stage(&mut self, from: EdgeId, theirs: CallStage, disk: &mut dyn Storage) {
        self.peers.insert(from, theirs);
        if theirs.epoch == self.stage.epoch && theirs.called > self.stage.called {
            self.join(theirs.called, disk);
        }
    }

    /// This edge has merged all that `from` had at the stage `theirs`.
    pub fn on_answer(&mut self, from: EdgeId, theirs: CallStage, disk: &mut dyn Storage) {
        self.on_stage(from, theirs, disk);
        if theirs.epoch == self.stage.epoch {
            self.stage.completed = self.stage.completed.max(theirs.completed);
            self.answers.insert(from, theirs.depth_in(self.stage));
        }
    }

    /// An answer to any question has brought so many totals.
    pub fn note_totals(&mut self, totals: usize) {
        self.answered_totals = totals;
    }

    fn join(&mut self, call: u64, disk: &mut dyn Storage) {
        (self.stage.called, self.stage.depth) = (call, 0);
        self.answers.clear();
        self.save(disk);
    }

    fn save(&self, disk: &mut dyn Storage) {
        let CallStage { epoch, called, .. } = self.stage;
        let record =
            StoredRollCall { disk_incarnations: self.disk_incarnations.clone(), epoch, called };
        disk.put(&key(), &stored::encode(&record));
    }

    pub fn poll(
        &mut self,
        catching_up: bool,
        neighbours: &Neighbours,
        ledgers: &mut Ledgers,
        catch_up: &mut CatchUp,
        io: &mut Io,
    ) {
        self.peers.retain(|&peer, _| io.links.is_heard(peer, io.now));
        self.swap_disk_incarnations(io);
        if io.links.slowness_ms() > 0 {
            self.sparing_until = io.now + SPARING_MS;
        }
        let pace_ms =
            PACE_PER_LINK_MS * (neighbours.mates.len() + neighbours.siblings.len()) as u64;
        // Every edge pays for every call, but only the one that begins it can wait until it is
        // affordable. So the others' debts have no bound but this, which delays one call by one pace.
        self.paid_at = self.paid_at.min(io.now + (BURST_CALLS + 1) * pace_ms);
        let CallStage { called, completed, .. } = self.stage;
        let is_affordable = self.paid_at < io.now + BURST_CALLS * pace_ms + 1;
        if completed == called && called < self.wanted && is_affordable {
            self.join(called + 1, io.disk);
        }
        // A retired edge answers no call. What it holds is gathered once others have taken it over.
        // Nor does one that is away, and it may be alive with all that a device was shown.
        let can_run = self.is_open() && neighbours.away.is_empty();
        if can_run && !catching_up && neighbours.handing_over.is_empty() {
            let call = Some((self.stage.epoch, self.stage.called));
            if std::mem::replace(&mut self.drained_for, call) != call {
                io.note("roll_calls");
                self.paid_at = self.paid_at.max(io.now) + pace_ms;
                ledgers.begin_drain(io);
            }
            if self.stage.depth == 0 && ledgers.is_drained() {
                self.stage.depth = 1;
            }
            let wanted = self.gather(neighbours);
            self.ask(wanted, neighbours, catch_up, io);
        }
        // Hellos would tell them too, but a device may be waiting.
        if std::mem::replace(&mut self.announced, self.stage) != self.stage {
            for peer in Vec::from_iter(io.links.alive(io.now)) {
                io.send(peer, Message::RollCall(self.stage));
            }
        }
    }

    /// Sends the disk incarnations to one peer of another epoch, which replies with what it knows
    /// besides.
    fn swap_disk_incarnations(&mut self, io: &mut Io) {
        let others = Vec::from_iter(self.of_other_epochs());
        if self.swap_at <= io.now && !others.is_empty() {
            // A millisecond for each entry holds this to about 12 KB/s while many edges start.
            self.swap_at = io.now + self.disk_incarnations.len() as u64;
            let peer = others[io.links.nonce() as usize % others.len()];
            self.peers.remove(&peer);
            io.send(
                peer,
                Message::DiskIncarnations {
                    disk_incarnations: self.disk_incarnations.clone(),
                    is_reply: false,
                },
            );
        }
    }

    fn of_other_epochs(&self) -> impl Iterator<Item = EdgeId> {
        let others =
            self.peers.iter().filter(|(_, it)| it.promoted_epoch() != self.stage.promoted_epoch());
        others.map(|(&peer, _)| peer)
    }

    /// A call may take its time, but the hellos, edits and totals that it would crowd out may not.
    fn ask(
        &mut self,
        peers: Vec<EdgeId>,
        neighbours: &Neighbours,
        catch_up: &mut CatchUp,
        io: &Io,
    ) {
        // A keeper merges its own overlay, and one that keeps no ledger leaves that to its mates.
        let request = |catch_up: &mut CatchUp, peer| match neighbours.guests.contains(&peer) {
            true => catch_up.request(peer),
            false => catch_up.request_edits(peer),
        };
        let rest_ms = io.links.slowness_ms() + (self.answered_totals / TOTALS_PER_MS) as Millis;
        if self.sparing_until <= io.now {
            peers.into_iter().for_each(|peer| request(catch_up, peer));
        } else if peers.iter().any(|&peer| catch_up.is_asking(peer)) {
            self.asked_at = io.now;
        } else if let Some(&peer) = peers.first().filter(|_| self.asked_at + rest_ms <= io.now) {
            self.asked_at = io.now;
            request(catch_up, peer);
        }
    }

    /// Goes as deep as the answers so far allow, and returns the peers who can give the next ones.
    fn gather(&mut self, neighbours: &Neighbours) -> Vec<EdgeId> {
        let stage = self.stage;
        let is_further = |it: &CallStage| it.epoch == stage.epoch && it.completed > stage.completed;
        if let Some((&peer, _)) = self.peers.iter().find(|(_, it)| is_further(it)) {
            return vec![peer];
        }
        // An edge that keeps no ledger is in no subtree, so it waits for a mate to complete the call.
        while self.stage.depth > 0 && neighbours.keeps_a_ledger {
            let (depth, unheard) = (self.stage.depth, self.unheard(neighbours));
            if !unheard.is_empty() {
                let can_answer =
                    |peer: &_| self.peers.get(peer).is_some_and(|it| it.depth_in(stage) >= depth);
                return unheard.into_iter().filter(can_answer).collect();
            }
            if neighbours.siblings.iter().all(|it| it.node.level() + 2 <= depth) {
                self.stage.completed = self.stage.called;
                break;
            }
            self.stage.depth += 1;
        }
        Vec::new()
    }

    /// The peers whose answers it takes to get beyond the present depth.
    fn unheard(&self, neighbours: &Neighbours) -> Vec<EdgeId> {
        let depth = self.stage.depth.max(1);
        let nearest = neighbours.mates.iter().chain(&neighbours.guests).filter(|_| depth == 1);
        let siblings = neighbours.siblings.iter().filter(|it| it.node.level() + 2 == depth);
        let peers = nearest.copied().chain(siblings.map(|it| it.contact.unwrap_or(it.edges[0])));
        peers.filter(|peer| self.answers.get(peer).is_none_or(|&had| had < depth)).collect()
    }

    fn is_open(&self) -> bool {
        self.stage.completed < self.stage.called
    }

    /// The silent or retired edges that hold up a call here.
    pub fn awaited(&self, neighbours: &Neighbours, links: &Links, now: Millis) -> Vec<EdgeId> {
        if !self.is_open() {
            return Vec::new();
        }
        let silent =
            self.unheard(neighbours).into_iter().filter(|&peer| !links.is_alive(peer, now));
        silent.chain(neighbours.handing_over.iter().chain(&neighbours.away).copied()).collect()
    }

    pub fn has_deadlines(&self) -> bool {
        self.of_other_epochs().next().is_some()
    }
}

fn key() -> Vec<u8> {
    Space::Edge.key(&[b"epoch"])
}
