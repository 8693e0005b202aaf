//! An edge that cannot do all its work drops what would be done in vain.
//!
//! With a standing queue it drops the offers and lookups that their senders have given up. Links' windows do
//! not bound that queue: every edge may carry batches for one ledger, and hellos overtake batches in the shell,
//! and so acknowledge them. A slow keeper would fall minutes behind, and spend its time on repeats.
//!
//! While it is slow and has no list to give, it refuses most syncs that want one, before it stores their
//! uploads. Such a device uploads again at the next edge, so a crowd would keep every edge from catching up.
//!
//! Invariant: nothing is lost, since a sender keeps each batch until it is answered. And a slow commit or a
//! pause drops no message, if the queue that it leaves soon drains.

use super::{
    Edge,
    tuning::{DETOUR_MS, RETRY_MS, ROUND_MS},
};
use crate::{Millis, Refusal};

/// After which another edge turns to the next keeper, and a mate asks again. So mates go first, and what
/// the keepers have taken is finished before they take more.
const WAITS_MAX_MS: [Millis; 2] = [DETOUR_MS, RETRY_MS];
/// A queue stands once it has been too long for this many of those waits.
const STANDING_WAITS: Millis = 2;
/// How many syncs that want a list are taken in a round without one. A device may reach no other edge.
const LISTLESS_SYNCS: u32 = 16;

#[derive(Default)]
pub(super) struct Shedding {
    /// When the last turn stopped taking messages.
    turn_ended_at: Millis,
    /// When the message in hand reached the shell, if the shell has said.
    came_at: Option<Millis>,
    /// The queue, as judged by each of [`WAITS_MAX_MS`].
    queues: [Queue; 2],
    /// The last round in which a sync found no list, and how many did.
    listless: (Millis, u32),
}

#[derive(Default)]
struct Queue {
    long_since: Option<Millis>,
    dropped_at: Millis,
}

impl Edge {
    /// Why a sync that wants a list is refused, if it is.
    pub(super) fn turn_away(&mut self, now: Millis) -> Option<Refusal> {
        let refusal = match self.identity.catching_up {
            // One that only waits for a peer takes every upload.
            true => self.links.is_slow().then_some(Refusal::CatchingUp)?,
            false => self.cannot_keep_up(now).then_some(Refusal::Behind)?,
        };
        let (round, (last_round, before)) = (now / ROUND_MS, self.shedding.listless);
        let before = if round == last_round { before } else { 0 };
        self.shedding.listless = (round, before + 1);
        (before >= LISTLESS_SYNCS).then_some(refusal)
    }
}

impl Shedding {
    /// The next message has waited this long in the shell.
    pub fn note_wait(&mut self, waited_ms: Millis, now: Millis) {
        self.came_at = Some(now.saturating_sub(waited_ms));
    }

    pub fn end_turn(&mut self, now: Millis) {
        (self.turn_ended_at, self.came_at) = (now, None);
    }

    /// Whether to drop the offer or lookup in hand.
    pub fn drops(&mut self, is_from_mate: bool, now: Millis) -> bool {
        let Some(came_at) = self.came_at else { return false };
        let queues = self.queues.iter_mut().zip(WAITS_MAX_MS);
        for (queue, most_ms) in queues.filter(|(it, _)| it.dropped_at <= came_at) {
            // One that came during the last commit has waited only for the disk.
            let is_long = came_at + most_ms <= now && came_at < self.turn_ended_at;
            queue.long_since = is_long.then(|| queue.long_since.unwrap_or(now));
            // The whole queue goes, or all that followed would be answered just too late as well.
            if queue.long_since.is_some_and(|since| since + STANDING_WAITS * most_ms <= now) {
                *queue = Queue { long_since: None, dropped_at: now };
            }
        }
        came_at < self.queues[usize::from(is_from_mate)].dropped_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether an outsider's and a mate's message would be dropped, in a turn that begins `now`.
    fn handle(shedding: &mut Shedding, came_at: Millis, now: Millis) -> [bool; 2] {
        shedding.end_turn(now - 1);
        shedding.note_wait(now - came_at, now);
        [false, true].map(|is_from_mate| shedding.drops(is_from_mate, now))
    }

    #[test]
    fn what_has_waited_only_for_slow_commits_is_read() {
        let mut shedding = Shedding::default();
        for began in [1000, 9000, 17_000] {
            shedding.end_turn(began);
            shedding.note_wait(7999, began + 8000);
            assert!(!shedding.drops(false, began + 8000));
        }
    }

    #[test]
    fn a_queue_that_soon_drains_is_read() {
        let mut shedding = Shedding::default();
        for (came_at, now) in [(1000, 4000), (3000, 4500), (4700, 4800), (4800, 7000)] {
            assert_eq!(handle(&mut shedding, came_at, now), [false, false]);
        }
    }

    #[test]
    fn a_standing_queue_is_dropped_whole_and_a_mates_part_of_it_last() {
        let mut shedding = Shedding::default();
        assert_eq!(handle(&mut shedding, 1000, 2000), [false, false]);
        assert_eq!(handle(&mut shedding, 1100, 2900), [true, false]);
        assert_eq!(handle(&mut shedding, 1200, 4000), [true, true]);
        assert_eq!(handle(&mut shedding, 3999, 4001), [false, true]);
        shedding.end_turn(4002);
        assert!(!shedding.drops(true, 4002), "a message that was put off is dropped");
        assert_eq!(handle(&mut shedding, 4000, 4003), [false, false]);
    }
}
