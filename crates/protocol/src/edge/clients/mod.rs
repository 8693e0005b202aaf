//! Requests that wait: for a second copy, for a keeper's totals, or for a read token.
//!
//! Invariant: none waits longer than [`REQUEST_MS`], and none is refused for lack of peers. When
//! time is up, or there is nobody to wait for, the client is told how far its request has come.

mod admission;
mod basis;
pub(super) mod calls;
mod check;
mod debts;
mod delivery;
mod growth;
mod lookup;
mod pace;
pub(super) mod reach;
mod row_review;
pub(super) mod rows;
mod sync;
mod tied;
mod unjudged;
mod wire;
mod write;
mod written_rows;

use std::collections::BTreeSet;

use bytes::Bytes;
use debts::Debts;
use delivery::Delivery;
pub(super) use growth::GrowthMessage;
use growth::Unapproved;
pub(super) use lookup::LookupMessage;
use pace::Pace;
use reach::{OpenReach, Reflected};
use sync::OpenSync;
pub(super) use unjudged::{Unjudged, unjudged_batches};
pub(super) use write::lacks_file;
use write::{Commit, OpenWrite};

use super::{
    Io, State,
    catch_up::CatchUp,
    identity::Identity,
    tuning::{REQUEST_MS, ROUND_MS},
};
use crate::{
    Caller, EdgeId, Millis, OpenError, Output, Refusal, Request, RequestId, Response, Storage,
    batch::BatchId,
};

const WAITING_MAX: usize = 4096;
/// So many syncs that wait together are a crowd.
const CROWD_SYNCS: usize = 100;
/// The same at an edge that has just started beside others, which can serve them at once.
const CROWD_AT_START_SYNCS: usize = 12;
/// One flush builds about this much for devices. Others that are ready wait for the next.
const REPLIES_BYTES_MAX: usize = 32 << 20;

/// An edge has so many devices a round try elsewhere for a current list, and can save up for a burst. It tells
/// the rest to make do. So whatever the size and the load, retries add at most five syncs a second to an edge's work.
const RETRIES_PER_ROUND: usize = 4;
const RETRIES_MAX: usize = 20;
/// While most other edges are stale too, it lets one device in so many rounds try again. That is enough for a
/// few devices to wait out a fault. A crowd that did so would keep the cluster late.
const ROUNDS_PER_VAIN_RETRY: Millis = 5;

/// How the edge stands with the others.
#[derive(Clone, Copy)]
pub(super) struct Freshness {
    pub is_cut_off: bool,
    /// It may hear other edges, but none whose copy would make a write safe.
    pub hears_no_member: bool,
    pub is_behind: bool,
    /// It will probably be current in a moment, so lists are worth waiting for.
    pub expects_evidence: bool,
    /// It gives lists, but cannot call them current.
    pub may_be_stale: bool,
}

pub(super) struct Clients {
    waiting: Vec<(RequestId, Millis, Open)>,
    unapproved: Vec<Unapproved>,
    debts: Debts,
    has_ready: bool,
    has_met_crowd_at_start: bool,
    /// How many more devices it may send elsewhere with a stale list.
    retries: usize,
    pub reflected: Reflected,
}

enum Open {
    Sync(Box<OpenSync>),
    Write(Box<OpenWrite>),
    Reach(OpenReach),
    Settled(Result<Response, Refusal>),
}

impl Clients {
    pub fn forget(&mut self, closed: &crate::edge::tree::ClosedSlots) {
        for (_, _, open) in &mut self.waiting {
            if let Open::Write(write) = open {
                write.forget(closed);
            }
        }
    }

    pub fn open(disk: &mut dyn Storage, now: Millis) -> Result<Self, OpenError> {
        let debts = Debts::open(disk, now)?;
        Ok(Self {
            waiting: Vec::new(),
            unapproved: Vec::new(),
            reflected: Reflected::default(),
            debts,
            has_ready: false,
            has_met_crowd_at_start: false,
            retries: RETRIES_MAX,
        })
    }

    pub fn accept(
        &mut self,
        id: RequestId,
        request: Request,
        identity: &mut Identity,
        catch_up: &CatchUp,
        state: &mut State,
        io: &mut Io,
    ) {
        if self.waiting.len() + self.unapproved.len() >= WAITING_MAX {
            return self.settle(id, Err(Refusal::Busy), io.now);
        }
        let is_paced = |caller: &Caller| !state.edits.latest.app().may_write_tables(&caller.role);
        let again = request.caller().is_some_and(is_paced).then(|| request.clone());
        let mut pace = Pace { debts: &mut self.debts, approved_ms: 0, unapproved_ms: None };
        let open = Open::start(request, &mut pace, identity, catch_up, state, io);
        let deadline = io.now + REQUEST_MS;
        let Some((request, price_ms)) = again.zip(pace.unapproved_ms) else {
            return self.waiting.push((id, deadline, open));
        };
        let (held, layout) = ((id, deadline, request), &state.amendments.charter.layout);
        let asked = Unapproved::ask(held, price_ms, identity.seat, layout, &mut self.debts, io);
        self.unapproved.push(asked);
    }

    /// Whether what a device relays is to be read now.
    pub fn may_relay(&self, caller: &Caller, now: Millis) -> bool {
        sync::may_relay(caller, &self.debts, now)
    }

    pub fn on_growth_message(&mut self, from: EdgeId, message: GrowthMessage, io: &mut Io) {
        message.handle(from, &mut self.unapproved, &mut self.debts, io);
    }

    pub fn on_lookup(
        &mut self,
        from: EdgeId,
        message: LookupMessage,
        state: &mut State,
        io: &mut Io,
    ) {
        let lookups = self.waiting.iter_mut().flat_map(|(_, _, open)| match open {
            Open::Sync(sync) => &mut sync.lookups[..],
            _ => &mut [],
        });
        message.handle(from, lookups, state, io);
    }

    /// Starts or refuses the requests whose growth a keeper has judged, or none has in time.
    pub fn resume(
        &mut self,
        has_departed: bool,
        identity: &mut Identity,
        catch_up: &CatchUp,
        state: &mut State,
        io: &mut Io,
    ) {
        let now = io.now;
        for held in self.unapproved.extract_if(.., |it| it.is_decided(now)) {
            let open = match held.wait_ms {
                _ if has_departed => Open::Settled(Err(Refusal::Departed)),
                Some(wait_ms @ 1..) => {
                    io.note("growth_delayed");
                    Open::Settled(Err(pace::too_fast(wait_ms)))
                }
                answer => {
                    io.note(if answer.is_some() { "growth_approved" } else { "growth_unanswered" });
                    let (debts, approved_ms) = (&mut self.debts, held.price_ms);
                    let pace = &mut Pace { debts, approved_ms, unapproved_ms: None };
                    Open::start(held.request, pace, identity, catch_up, state, io)
                }
            };
            self.waiting.push((held.id, held.deadline, open));
        }
    }

    /// Has the next flush give an answer that the edge has made itself.
    pub fn settle(&mut self, id: RequestId, response: Result<Response, Refusal>, now: Millis) {
        self.waiting.push((id, now, Open::Settled(response)));
    }

    /// Once a round.
    pub fn allow_more_retries(&mut self, may_others_do_better: bool, now: Millis) {
        let more = match may_others_do_better {
            true => RETRIES_PER_ROUND,
            false => (now / ROUND_MS).is_multiple_of(ROUNDS_PER_VAIN_RETRY).into(),
        };
        self.retries = RETRIES_MAX.min(self.retries + more);
    }

    /// Whether the next device with a stale list may try elsewhere.
    pub fn allows_retries(&self) -> bool {
        self.retries > 0
    }

    /// An edge that `has_just_joined` its peers keeps no more syncs waiting once it has met a few together.
    pub fn has_a_crowd_waiting(&mut self, has_just_joined: bool) -> bool {
        let syncs = self.waiting.iter().filter(|it| matches!(it.2, Open::Sync(_))).count();
        self.has_met_crowd_at_start |= syncs >= CROWD_AT_START_SYNCS;
        self.has_met_crowd_at_start &= has_just_joined;
        self.has_met_crowd_at_start || syncs >= CROWD_SYNCS
    }

    pub fn has_deadlines(&self) -> bool {
        !self.waiting.is_empty() || !self.unapproved.is_empty()
    }

    pub fn awaited_batches(&mut self) -> BTreeSet<BatchId> {
        let deliveries = self.waiting.iter_mut().flat_map(|(_, _, open)| open.deliveries());
        deliveries.map(|delivery| delivery.id).collect()
    }

    /// Whether the last flush left some unanswered that it could have answered.
    pub fn has_ready(&self) -> bool {
        self.has_ready
    }

    /// Moves on the inquiries about carried batches. Those who will read next must find all shown.
    pub fn poll(&mut self, is_cut_off: bool, state: &mut State, io: &mut Io) {
        if self
            .waiting
            .iter()
            .any(|(_, _, open)| matches!(open, Open::Write(write) if write.delivery.is_some()))
        {
            state.views.refresh();
        }
        if self.waiting.iter().any(|(_, _, open)| matches!(open, Open::Reach(_))) {
            state.views.refresh_for_reader();
            state.tree.settle(io.disk);
        }
        self.debts.sweep(io.disk, io.now);
        let answers = state.ledgers.take_answers();
        for (_, deadline, open) in &mut self.waiting {
            for delivery in open.deliveries() {
                delivery.poll(&answers, state, io);
                delivery.show_unanswered(is_cut_off || *deadline <= io.now, state, io);
            }
        }
        for (_, deadline, open) in &mut self.waiting {
            match open {
                Open::Sync(sync) => {
                    let OpenSync { deliveries, check, lookups, .. } = &mut **sync;
                    if deliveries.iter().all(Delivery::is_reflected) {
                        lookups.iter_mut().for_each(|lookup| lookup.poll(state, io));
                    }
                    check.iter_mut().for_each(|check| check.poll(state));
                }
                Open::Write(write) => write.poll(is_cut_off || *deadline <= io.now, state, io),
                _ => {}
            }
        }
    }

    /// Answers the requests that are ready, or out of time. The replicas must have been stepped.
    pub fn answer(
        &mut self,
        freshness: Freshness,
        identity: &Identity,
        catch_up: &mut CatchUp,
        state: &mut State,
        io: &mut Io,
    ) -> Vec<Output> {
        let Freshness { is_cut_off, is_behind, expects_evidence, may_be_stale, .. } = freshness;
        let (mut replies, mut built_bytes) = (Vec::new(), 0);
        let has_lists = !identity.catching_up && !is_behind;
        self.has_ready = false;
        for (id, deadline, open) in std::mem::take(&mut self.waiting) {
            let is_late = deadline <= io.now;
            let gives_up = is_late || is_cut_off;
            let response = match open {
                Open::Settled(response) => Some(response),
                Open::Sync(mut sync)
                    if gives_up || sync.is_ready(has_lists, freshness, state, io.now) =>
                {
                    if built_bytes >= REPLIES_BYTES_MAX {
                        self.has_ready = true;
                        self.waiting.push((id, deadline, Open::Sync(sync)));
                        continue;
                    }
                    if is_behind {
                        io.note("syncs_while_behind");
                    } else if may_be_stale && !expects_evidence {
                        io.note("syncs_perhaps_stale");
                    }
                    sync.charge_for_gaps(&mut self.debts, &state.ledgers, io);
                    if has_lists {
                        sync.answer_question(&mut self.debts, state, io);
                    }
                    let is_stale_list = has_lists && may_be_stale;
                    let is_best_effort = is_stale_list && !self.allows_retries();
                    self.retries = self.retries.saturating_sub(is_stale_list.into());
                    let chunks = sync.finish(has_lists, may_be_stale, is_best_effort, state, io);
                    built_bytes += chunks.iter().map(Bytes::len).sum::<usize>();
                    Some(Ok(Response::Synced(chunks)))
                }
                Open::Write(write) if gives_up || write.is_ready(state, io.links) => {
                    Some(Ok(write.finish(identity, state, io.links)))
                }
                Open::Reach(mut reach) => {
                    match reach.poll(identity, &self.reflected, catch_up, state, io) {
                        Err(Refusal::IssuerSilent(_) | Refusal::BehindToken) if !is_late => {
                            self.wait(id, deadline, Open::Reach(reach))
                        }
                        outcome => Some(outcome.map(|()| Response::Reached)),
                    }
                }
                open => self.wait(id, deadline, open),
            };
            replies.extend(response.map(|response| Output::Reply { id, response }));
        }
        replies
    }

    fn wait<T>(&mut self, id: RequestId, deadline: Millis, open: Open) -> Option<T> {
        self.waiting.push((id, deadline, open));
        None
    }
}

impl Open {
    fn start(
        request: Request,
        pace: &mut Pace,
        identity: &mut Identity,
        catch_up: &CatchUp,
        state: &mut State,
        io: &mut Io,
    ) -> Self {
        let open = match request {
            Request::Sync(caller, request) => OpenSync::start(&caller, request, pace, state, io)
                .map(|sync| Open::Sync(sync.into())),
            Request::Write(caller, writes, wanted) => {
                write::stamp(&caller, writes, Commit::Now, identity, pace, state, io)
                    .and_then(|stamp| OpenWrite::start(stamp, Commit::Now, wanted, state, io))
                    .map(|write| Open::Write(write.into()))
            }
            Request::Prepare(caller, writes) => {
                write::stamp(&caller, writes, Commit::PerhapsLater, identity, pace, state, io)
                    .map(|stamp| Open::Settled(Ok(Response::Prepared(stamp))))
            }
            Request::Commit(stamp, wanted) => {
                OpenWrite::start(stamp, Commit::PerhapsLater, wanted, state, io)
                    .map(|write| Open::Write(write.into()))
            }
            Request::Doubts(ledger, after) => {
                let doubts = state.ledgers.doubts(ledger, after, &mut state.tree, io);
                Ok(Open::Settled(doubts.map(Response::Doubts)))
            }
            Request::Amend(_)
            | Request::ConfirmDate(_)
            | Request::Drain(_)
            | Request::Seal { .. }
            | Request::StopWaiting
            | Request::Under(..) => {
                unreachable!("the edge takes these itself")
            }
            Request::Reach(_) if identity.catching_up => Err(Refusal::CatchingUp),
            Request::Reach(token) => Ok(Open::Reach(OpenReach::start(token, catch_up, state))),
        };
        open.unwrap_or_else(|refusal| Open::Settled(Err(refusal)))
    }

    fn deliveries(&mut self) -> &mut [Delivery] {
        match self {
            Self::Sync(sync) => &mut sync.deliveries,
            Self::Write(write) => write.delivery.as_mut_slice(),
            Self::Reach(_) | Self::Settled(_) => &mut [],
        }
    }
}
