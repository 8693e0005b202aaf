//! How fast one subject may add lasting state, at all edges together.
//!
//! Keys reach every edge, so a limit for each edge would grow with the cluster. A subject therefore
//! has one account, at the keepers of the ledger that its name hashes to: a device chooses its home,
//! and could choose them all. Each of `n` edges may allow an `n`th of the credit without asking, which
//! is enough for nearly every honest request. For more, it holds the request and asks all three
//! keepers. The first answer decides, and each charges what it approves.
//!
//! Invariant: nothing is refused for want of a network. If no keeper answers in time, only the
//! edge's own [pace](super::pace) applies.

use super::{
    debts::{Account, AccountId, Debts},
    pace::{CREDIT_MS, excess_ms},
};
use crate::{
    Caller, EdgeId, Layout, LedgerId, Millis, Request, RequestId,
    edge::{Io, message::Message},
};

/// Time to dial a distant keeper, which leaves a third of a request's time for a second copy.
const APPROVAL_MS: Millis = 1000;

/// What edges say about a subject's growth. A lost or repeated message changes only a price.
#[derive(Clone, Copy, Debug)]
pub(in crate::edge) enum GrowthMessage {
    /// "May this subject add what costs this much?"
    Ask { account: AccountId, price_ms: Millis, nonce: u64 },
    /// "After this long." If that is 0, it may, and has been charged.
    Answer { nonce: u64, wait_ms: Millis },
}

/// A request that has changed nothing yet, and waits for a keeper's answer.
pub(super) struct Unapproved {
    pub id: RequestId,
    pub deadline: Millis,
    pub request: Request,
    pub price_ms: Millis,
    /// The answer, once there is one.
    pub wait_ms: Option<Millis>,
    nonce: u64,
    asked_until: Millis,
}

impl Unapproved {
    /// Asks the keepers of the caller's account, of which `me` may be one.
    pub fn ask(
        (id, deadline, request): (RequestId, Millis, Request),
        price_ms: Millis,
        me: EdgeId,
        layout: &Layout,
        debts: &mut Debts,
        io: &mut Io,
    ) -> Self {
        io.note("growth_asked");
        let caller = request.caller().expect("only callers are charged");
        let account = AccountId::of(caller, Account::ClusterGrowth);
        let ledger = u128::from_be_bytes(account.0.0) % layout.ledgers().len() as u128;
        let (nonce, mut wait_ms) = (io.links.nonce(), None);
        for &keeper in layout.keepers(LedgerId(ledger as u16)) {
            if keeper == me {
                wait_ms = Some(approve(account, price_ms, debts, io));
            } else {
                io.send(keeper, Message::Growth(GrowthMessage::Ask { account, price_ms, nonce }));
            }
        }
        Self { id, deadline, request, price_ms, wait_ms, nonce, asked_until: io.now + APPROVAL_MS }
    }

    pub fn is_decided(&self, now: Millis) -> bool {
        self.wait_ms.is_some() || self.asked_until <= now
    }
}

impl GrowthMessage {
    pub(super) fn handle(
        self,
        from: EdgeId,
        unapproved: &mut [Unapproved],
        debts: &mut Debts,
        io: &mut Io,
    ) {
        match self {
            Self::Ask { account, price_ms, nonce } => {
                let wait_ms = approve(account, price_ms, debts, io);
                io.send(from, Message::Growth(Self::Answer { nonce, wait_ms }));
            }
            Self::Answer { nonce, wait_ms } => {
                for request in unapproved.iter_mut().filter(|it| it.nonce == nonce) {
                    request.wait_ms.get_or_insert(wait_ms);
                }
            }
        }
    }
}

/// Charges the subject and gives 0, or says how long it must wait.
fn approve(account: AccountId, price_ms: Millis, debts: &mut Debts, io: &mut Io) -> Millis {
    let wait_ms = excess_ms(debts, account, io.now);
    if wait_ms == 0 {
        debts.charge(account, price_ms, io);
    }
    wait_ms
}

/// Charges the caller's growth to this edge's share of its credit, if that has room for all of it.
pub(super) fn take_from_share(
    caller: &Caller,
    price_ms: Millis,
    layout: &Layout,
    debts: &mut Debts,
    io: &mut Io,
) -> bool {
    let account = AccountId::of(caller, Account::EdgeGrowth);
    let price_ms = price_ms.saturating_mul(layout.edge_count().into());
    let has_room = debts.owed_ms(account, io.now).saturating_add(price_ms) <= CREDIT_MS;
    if has_room {
        debts.charge(account, price_ms, io);
    }
    has_room
}
