//! Requests that wait: for a second copy, for a keeper's totals, or for a read token.
//!
//! Invariant: none waits longer than [`REQUEST_MS`], and none is refused for lack of peers. When
//! time is up, or there is nobody to wait for, the client is told how far its request has come.

mod delivery;
mod pace;
pub(super) mod reach;
mod sync;
mod write;

use delivery::Delivery;
use pace::Pace;
use reach::OpenReach;
use sync::OpenSync;
use write::{Commit, OpenWrite};

use super::{Io, Parts, catch_up::CatchUp, identity::Identity, tuning::REQUEST_MS};
use crate::{Millis, Output, Refusal, Request, RequestId, Response};

const WAITING_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Clients {
    waiting: Vec<(RequestId, Millis, Open)>,
    pace: Pace,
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
            Request::Amend(_) => unreachable!("the edge takes amendments itself"),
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

    /// Moves on the inquiries about carried batches. Those who will read next must find all shown.
    pub fn poll(&mut self, parts: &mut Parts, io: &mut Io) {
        if self.waiting.iter().any(|(_, _, open)| matches!(open, Open::Write(_) | Open::Reach(_))) {
            parts.refresh();
        }
        let answers = parts.ledgers.take_answers();
        for delivery in self.waiting.iter_mut().flat_map(|(_, _, open)| open.deliveries()) {
            delivery.poll(&answers, &mut parts.ledgers, io);
        }
    }

    /// Answers the requests that are ready, or out of time. The replicas must have been stepped.
    pub fn answer(
        &mut self,
        is_cut_off: bool,
        identity: &Identity,
        catch_up: &mut CatchUp,
        parts: &mut Parts,
        io: &mut Io,
    ) -> Vec<Output> {
        let mut replies = Vec::new();
        for (id, deadline, open) in std::mem::take(&mut self.waiting) {
            let is_late = deadline <= io.now;
            let gives_up = is_late || is_cut_off;
            let response = match open {
                Open::Settled(response) => Some(response),
                Open::Sync(sync) if gives_up || sync.is_ready(parts, io.now) => {
                    sync.charge_gaps(&mut self.pace, &parts.ledgers, io);
                    Some(Ok(sync.finish(identity.catching_up, parts, io)))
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
