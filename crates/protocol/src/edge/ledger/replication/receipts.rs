//! Telling the mates of each batch that a turn has counted, without waiting to be asked.
//!
//! A *receipt* is the answer that a mate would get if it asked about the batch, under the session of its
//! last question. So it counts exactly when a delayed answer would, and an edge of any release takes it for one.
//! A batch is then folded two hops after it came. Questions remain for the receipts that are lost or early.
//!
//! Cost: one message to each mate, in a turn that has counted something.

use std::collections::BTreeMap;

use crate::{
    EdgeId,
    batch::BatchId,
    edge::{
        Io,
        ledger::{Ledgers, Offered},
        links::Session,
        message::Message,
        tree::Tree,
    },
};

#[derive(Default)]
pub(in crate::edge::ledger) struct Receipts {
    /// The session in which each peer's present run last asked about a batch.
    sessions: BTreeMap<EdgeId, Session>,
    due: BTreeMap<EdgeId, Vec<Due>>,
}

struct Due {
    id: BatchId,
    reason: Reason,
}

#[derive(Clone, Copy, PartialEq)]
enum Reason {
    /// The mate has just sent the batch. The answer goes in the same message as the receipts.
    Asked,
    /// This turn sends the mate the batch itself, which shows who holds it.
    Offered,
    /// A third keeper has sent it to both.
    Shared,
}

impl Receipts {
    pub fn note_question(&mut self, peer: EdgeId, session: Session) {
        self.sessions.insert(peer, session);
    }

    pub fn forget(&mut self, peer: EdgeId) {
        self.sessions.remove(&peer);
    }

    pub fn owe(&mut self, mate: EdgeId, id: BatchId, is_offered: bool) {
        let reason = if is_offered { Reason::Offered } else { Reason::Shared };
        self.due.entry(mate).or_default().push(Due { id, reason });
    }

    pub fn owe_answer(&mut self, mate: EdgeId, id: BatchId) {
        self.due.entry(mate).or_default().push(Due { id, reason: Reason::Asked });
    }
}

impl Ledgers {
    /// This turn's receipts. A mate that could not fold on one is only told that the batch is held.
    pub(super) fn make_receipts(&mut self, tree: &Tree, io: &mut Io) -> Vec<(EdgeId, Message)> {
        let mut messages = Vec::new();
        for (mate, due) in std::mem::take(&mut self.receipts.due) {
            let session = self.receipts.sessions.get(&mate).copied();
            // On a link that works one way, the mate would take receipts for a sign that it is heard.
            let takes_receipts = session.is_some() && io.links.is_fresh(mate, io.now);
            let mut holdings = Vec::with_capacity(due.len());
            for Due { id, reason } in due {
                let is_asked = reason == Reason::Asked;
                match (is_asked || takes_receipts).then(|| self.holding(mate, id, false, tree, io))
                {
                    Some(holding) if is_asked || holding.is_evidence => holdings.push(holding),
                    _ if reason == Reason::Offered => {}
                    _ => self.offers.entry(mate).or_default().push(Offered::Held(id)),
                }
            }
            let session = session.filter(|_| !holdings.is_empty());
            messages.extend(session.map(|session| (mate, Message::Have(session, holdings))));
        }
        messages
    }
}
