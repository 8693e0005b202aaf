//! Founding an edge whose [`Standing`] allows that, and keeping that note true.

use driftwood_protocol::Edge;

use super::Shell;
use crate::cluster::Standing;

impl Shell {
    /// Founds the edge if an operator has said so, or if it was alone and `has_only_rebooted`.
    pub(super) fn found_if_allowed(&mut self, edge: &mut Edge, has_only_rebooted: bool) {
        if !edge.is_catching_up() {
            return;
        }
        let (folder, seat) = (&self.identity.folder, self.identity.seat.0);
        let standing = folder.standing(seat);
        if standing == Standing::Founding
            || standing == Standing::Alone && edge.is_unfounded() && has_only_rebooted
        {
            // A note that cannot be changed would go on saying this after a disk has been lost.
            match folder.set_standing(seat, standing) {
                Ok(()) => {
                    edge.found(self.now(), &mut self.disk);
                    self.standing = Some(standing);
                }
                Err(error) if self.standing.is_none() => {
                    tracing::warn!(%error, "an edge is founded only if it can note that it was")
                }
                Err(_) => {}
            }
        }
    }

    /// Brings the note up to date, before anything that rests on the edge's state leaves it.
    pub(super) fn note_standing(&mut self, edge: &Edge) {
        let (folder, seat) = (&self.identity.folder, self.identity.seat);
        let is_alone = !edge.is_catching_up() && edge.charter().layout.is_alone(seat);
        let standing = if is_alone { Standing::Alone } else { Standing::NotAlone };
        // A founding is used up only once it has had its effect, and that is on disk.
        let is_founding = self.standing == Some(Standing::Founding);
        if is_founding && (edge.is_catching_up() || self.disk.is_frozen())
            || self.standing.replace(standing) == Some(standing)
        {
            return;
        }
        if edge.is_unfounded() {
            tracing::warn!("this edge cannot tell that it is still alone; see `driftwood status`");
        }
        if let Err(error) = folder.set_standing(seat.0, standing) {
            tracing::debug!(%error, "cannot note whether this edge is alone");
        }
    }
}
