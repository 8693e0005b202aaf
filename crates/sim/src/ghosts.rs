//! Replacing a machine. The old one may be no more than cut off, and live on as a *ghost*: it
//! answers for its seat to every edge that has not heard of the new one.

use anyhow::Result;
use bytes::Bytes;
use driftwood_protocol::{Charter, Edge, EdgeId, MemberRecord, Output};
use rand::RngExt;

use super::{
    disk::Disk,
    faults::Undo,
    network::Route,
    record::Reading,
    world::{Event, World},
};

pub(super) struct Ghost {
    pub seat: EdgeId,
    edge: Edge,
    pub disk: Disk,
    pub tenure: u64,
    /// What it showed when it was replaced.
    pub reading: Reading,
    /// How many disks each edge had lost by then.
    pub losses: Vec<u32>,
    clock_ahead_ms: u64,
}

impl World {
    pub fn replace_machine(&mut self, seat: EdgeId) -> Result<()> {
        if !self.may_lose_disk(seat) || self.layout.is_retired(seat) {
            return Ok(());
        }
        self.tell_story(format!("FAULT edge {seat} is replaced"));
        *self.faults.entry("machine_replaced").or_default() += 1;
        let roster = &self.administration.charter.roster;
        let (tenure, present) =
            (roster.tenure(seat), roster.get(seat).cloned().unwrap_or_default());
        let member =
            MemberRecord { tenure: roster.next_tenure(seat, self.rng.random()), ..present };
        let roster = [(seat, member)].into_iter().collect();
        self.note_charter(&Charter { roster, ..self.layout.clone().into() })?;

        let (is_haunted, keeps_disk) = (self.rng.random_bool(0.4), self.rng.random_bool(0.3));
        let node = self.node(seat);
        let (disk, clock_ahead_ms) = (node.disk.clone(), node.clock_ahead_ms);
        if let Some(process) = node.process.take_if(|_| is_haunted) {
            let (edge, disk, reading) = (process.edge, disk.clone(), node.reading.clone());
            let losses = self.edges.iter().map(|node| node.losses).collect();
            self.ghost = Some(Ghost { seat, edge, disk, tenure, reading, losses, clock_ahead_ms });
            let for_ms = self.rng.random_range(1..8000);
            self.after(for_ms, Event::Undo(Undo::EndGhost));
        }
        // A disk that moves to the new machine may bring a witness that vouches for it.
        self.replace_disk(seat, if keeps_disk { disk } else { Disk::default() });
        self.node(seat).file = self.administration.charter.clone();
        Ok(())
    }

    /// Whether a message goes to the ghost, because its sender has the old machine's address.
    pub fn reaches_ghost(&self, (from, to): Route) -> bool {
        let sender = self.edges[usize::from(from.0)].process.as_ref();
        let ghost = self.ghost.as_ref().filter(|ghost| ghost.seat == to);
        ghost
            .zip(sender)
            .is_some_and(|(ghost, it)| it.edge.charter().roster.tenure(to) == ghost.tenure)
    }

    pub fn run_ghost(&mut self, from: EdgeId, message: Bytes) {
        let Some(Ghost { seat, edge, disk, clock_ahead_ms, .. }) = &mut self.ghost else { return };
        let (seat, clock) = (*seat, self.now + *clock_ahead_ms);
        edge.handle_message(clock, disk, from, message);
        let outputs = edge.flush(clock, disk);
        if disk.commit().is_err() {
            return self.end_ghost();
        }
        self.digest.add_numbers(&[disk.written.0]);
        let contents = disk.contents().clone();
        // A ghost takes one message a transaction, so it can have spoken for no other new version.
        let version = edge.charter().versions.current().map(|it| it.id());
        version.into_iter().for_each(|it| self.record.note_version(it, seat, false));
        self.note_stored(seat, &contents);
        self.note_spread(seat, false);
        self.note_path("messages_to_ghosts");
        for output in outputs {
            if let Output::Send { to, message, .. } = output {
                self.transmit((seat, to), &message);
            }
        }
    }

    /// Its disk may have been the second copy of something, and is lost only now.
    pub fn end_ghost(&mut self) {
        if let Some(Ghost { seat, disk, .. }) = self.ghost.take() {
            self.note_destroyed(seat, disk.contents());
        }
    }
}
