//! Requests that wait: for a second copy, for a keeper's totals, or for a read token.
//!
//! Invariant: none waits longer than [`REQUEST_MS`], and none is refused for lack of peers. When
//! time is up, or there is nobody to wait for, the client is told how far its request has come.

mod check;
mod delivery;
mod pace;
pub(super) mod reach;
mod sync;
mod write;

use bytes::Bytes;
use delivery::Delivery;
use pace::Pace;
use reach::OpenReach;
use sync::OpenSync;
use write::{Commit, OpenWrite};

use super::{Io, Parts, catch_up::CatchUp, identity::Identity, tuning::REQUEST_MS};
use crate::{Millis, Output, Refusal, Request, RequestId, Response};

const WAITING_MAX: usize = 4096;
/// One flush builds about this much for devices. Others that are ready wait for the next.
const REPLIES_BYTES_MAX: usize = 32 << 20;

/// How the edge stands with the others.
#[derive(Clone, Copy)]
pub(super) struct Footing {
    pub is_cut_off: bool,
    pub is_behind: bool,
}

#[derive(Default)]
pub(super) struct Clients {
    waiting: Vec<(RequestId, Millis, Open)>,
    pace: Pace,
    has_ready: bool,
}

enum Open {
    Sync(OpenSync),
    Write(OpenWrite),
    Reach(OpenReach),
    Settled(Result<Response, Refusal>),
}

impl Clients {
    pub fn accept(
        &mut self,
        id: RequestId,
        request: Request,
        identity: &mut Identity,
        catch_up: &CatchUp,
        parts: &mut Parts,
        io: &mut Io,
    ) {
        let pace = &mut self.pace;
        let open = match request {
            _ if self.waiting.len() >= WAITING_MAX => Err(Refusal::Busy),
            Request::Sync(caller, request) => {
                OpenSync::start(&caller, request, pace, parts, io).map(Open::Sync)
            }
            Request::Write(caller, writes, wanted) => {
                write::stamp(&caller, writes, Commit::Now, identity, pace, parts, io)
                    .and_then(|stamp| OpenWrite::start(stamp, wanted, parts, io))
                    .map(Open::Write)
            }
            Request::Prepare(caller, writes) => {
                write::stamp(&caller, writes, Commit::PerhapsLater, identity, pace, parts, io)
                    .map(|stamp| Open::Settled(Ok(Response::Prepared(stamp))))
            }
            Request::Commit(stamp, wanted) => {
                OpenWrite::start(stamp, wanted, parts, io).map(Open::Write)
            }
            Request::Doubts(ledger, after) => {
                let doubts = parts.ledgers.doubts(ledger, after, &mut parts.tree, io);
                Ok(Open::Settled(doubts.map(Response::Doubts)))
            }
            Request::Amend(_)
            | Request::Seal { .. }
            | Request::StopWaiting
            | Request::Under(..) => {
                unreachable!("the edge takes these itself")
            }
            Request::Reach(_) if identity.catching_up => Err(Refusal::CatchingUp),
            Request::Reach(token) => {
                OpenReach::start(token, identity, catch_up, parts).map(Open::Reach)
            }
        };
        let open = open.unwrap_or_else(|refusal| Open::Settled(Err(refusal)));
        self.waiting.push((id, io.now + REQUEST_MS, open));
    }

    /// Has the next flush give an answer that the edge has made itself.
    pub fn settle(&mut self, id: RequestId, response: Result<Response, Refusal>, now: Millis) {
        self.waiting.push((id, now, Open::Settled(response)));
    }

    pub fn has_deadlines(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether the last flush left some unanswered that it could have answered.
    pub fn has_ready(&self) -> bool {
        self.has_ready
    }

    /// Moves on the inquiries about carried batches. Those who will read next must find all shown.
    pub fn poll(&mut self, parts: &mut Parts, io: &mut Io) {
        if self.waiting.iter().any(|(_, _, open)| matches!(open, Open::Write(_))) {
            parts.refresh();
        }
        if self.waiting.iter().any(|(_, _, open)| matches!(open, Open::Reach(_))) {
            parts.refresh_for_reader();
            parts.tree.settle(io.disk);
        }
        self.pace.sweep(io.now);
        let answers = parts.ledgers.take_answers();
        for delivery in self.waiting.iter_mut().flat_map(|(_, _, open)| open.deliveries()) {
            delivery.poll(&answers, &mut parts.ledgers, io);
        }
        for (_, _, open) in &mut self.waiting {
            if let Open::Sync(OpenSync { check: Some(check), .. }) = open {
                check.poll(parts);
            }
        }
    }

    /// Answers the requests that are ready, or out of time. The replicas must have been stepped.
    pub fn answer(
        &mut self,
        Footing { is_cut_off, is_behind }: Footing,
        identity: &Identity,
        catch_up: &mut CatchUp,
        parts: &mut Parts,
        io: &mut Io,
    ) -> Vec<Output> {
        let (mut replies, mut built_bytes) = (Vec::new(), 0);
        let has_lists = !identity.catching_up && !is_behind;
        self.has_ready = false;
        for (id, deadline, open) in std::mem::take(&mut self.waiting) {
            let is_late = deadline <= io.now;
            let gives_up = is_late || is_cut_off;
            let response = match open {
                Open::Settled(response) => Some(response),
                Open::Sync(sync) if gives_up || sync.is_ready(has_lists, parts, io.now) => {
                    if built_bytes >= REPLIES_BYTES_MAX {
                        self.has_ready = true;
                        self.waiting.push((id, deadline, Open::Sync(sync)));
                        continue;
                    }
                    if is_behind {
                        io.note("syncs_while_behind");
                    }
                    sync.charge_for_gaps(&mut self.pace, &parts.ledgers, io.now);
                    let chunks = sync.finish(has_lists, parts, io);
                    built_bytes += chunks.iter().map(Bytes::len).sum::<usize>();
                    Some(Ok(Response::Synced(chunks)))
                }
                Open::Write(write) if gives_up || write.is_ready(parts) => {
                    Some(Ok(write.finish(identity, parts)))
                }
                Open::Reach(reach) => match reach.poll(catch_up, parts) {
                    Err(Refusal::IssuerSilent(_) | Refusal::BehindToken) if !is_late => {
                        self.wait(id, deadline, Open::Reach(reach))
                    }
                    outcome => Some(outcome.map(|()| Response::Reached)),
                },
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
    fn deliveries(&mut self) -> &mut [Delivery] {
        match self {
            Self::Sync(sync) => &mut sync.deliveries,
            Self::Write(write) => write.delivery.as_mut_slice(),
            Self::Reach(_) | Self::Settled(_) => &mut [],
        }
    }
}
