//! A session's questions about the [basis](crate::basis) of its views. Each is a request of its own, after the
//! uploads and before any further download.

use bytes::Bytes;
use driftwood_flow::RelationId;
use driftwood_lattice::Lattice;

use super::{Exchange, Session};
use crate::{
    Coverage, RelayReply, Storage, SyncReply,
    device::{Device, DeviceError, carried},
    download::{DownloadError, Offer, Progress},
};

/// About the most bytes in a question or an answer, which is what a dropped link costs.
const PAGE_BYTES: usize = 96 << 10;
/// The same in a session with small pieces.
const SMALL_PAGE_BYTES: usize = 16 << 10;

impl Device {
    /// The question that is due, and the relation that it is about.
    pub(super) fn question(&self, session: &Session) -> Option<(RelationId, &Bytes)> {
        let mut askers = session.askers.iter().filter(|_| session.deliveries.is_empty());
        askers.find_map(|&relation| Some((relation, self.subscriptions.question(relation)?)))
    }

    /// Takes note of what an edge has said beside the pieces that answer `exchange`.
    pub(super) fn take_offer(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        exchange: &Exchange,
        reply: &RelayReply,
    ) {
        let overflow = reply.overflow.as_ref().filter(|it| !carried::dots(disk).covers(&it.dots));
        self.subscriptions.set_offer(Some(Offer {
            is_covered: reply.coverage == Coverage::Whole,
            key_id: overflow.map(|it| it.key_id),
            version: self.followed_id(),
            page_bytes: if session.has_small_pieces { SMALL_PAGE_BYTES } else { PAGE_BYTES },
        }));
        session.askers.extend(exchange.downloads.iter().map(|it| it.relation));
    }

    /// Takes the reply to a request that had only a question. Says whether the sync is over.
    pub(super) fn receive_answer(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        exchange: &Exchange,
        reply: &SyncReply,
    ) -> Result<bool, DeviceError> {
        if let Some((relation, question)) = self.question(session).filter(|_| !reply.catching_up)
            && *question == exchange.request.relay.question
            && let Some(progress) =
                self.subscriptions.receive_answer(disk, relation, &reply.relay.answer)?
        {
            self.note_progress(disk, session, relation, Ok(progress))?;
            self.advance_reset(disk, (progress == Progress::Done).then_some(relation).as_slice())?;
        }
        self.is_over(disk, session, reply)
    }

    /// Notes how a download stands, and follows it up if it is over.
    pub(super) fn note_progress(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        relation: RelationId,
        progress: Result<Progress, DownloadError>,
    ) -> Result<(), DeviceError> {
        session.note_progress(relation, progress)?;
        if let Ok(progress) = progress
            && !session.downloads.contains(&relation)
        {
            self.subscriptions.follow_up(disk, relation, progress);
        }
        Ok(())
    }
}
