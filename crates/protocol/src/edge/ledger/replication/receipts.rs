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
    /// This turn sends the mate the batch itself, which shows who holds it.
    is_offered: bool,
}

impl Receipts {
    pub fn note_question(&mut self, peer: EdgeId, session: Session) {
        self.sessions.insert(peer, session);
    }

    pub fn forget(&mut self, peer: EdgeId) {
        self.sessions.remove(&peer);
    }

    pub fn owe(&mut self, mate: EdgeId, id: BatchId, is_offered: bool) {
        self.due.entry(mate).or_default().push(Due { id, is_offered });
    }
}

impl Ledgers {
    /// This turn's receipts. A mate that could not fold on one is only told that the batch is held.
    pub(super) fn make_receipts(&mut self, tree: &Tree, io: &mut Io) -> Vec<(EdgeId, Message)> {
        let mut messages = Vec::new();
        for (mate, due) in std::mem::take(&mut self.receipts.due) {
            // On a link that works one way, the mate would take receipts for a sign that it is heard.
            let session = self.receipts.sessions.get(&mate).copied();
            let session = session.filter(|_| io.links.is_fresh(mate, io.now));
            let mut holdings = Vec::with_capacity(due.len());
            for Due { id, is_offered } in due {
                match session.map(|_| self.holding(mate, id, false, tree, io)) {
                    Some(holding) if holding.is_evidence => holdings.push(holding),
                    _ if is_offered => {}
                    _ => self.offers.entry(mate).or_default().push(Offered::Held(id)),
                }
            }
            let session = session.filter(|_| !holdings.is_empty());
            messages.extend(session.map(|session| (mate, Message::Have(session, holdings))));
        }
        messages
    }
}
