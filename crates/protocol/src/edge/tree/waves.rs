//! When the edges of a busy cluster report their totals.
//!
//! In a storm nearly every total changes between two reports, so their cost follows how often they are
//! sent. Rounds cannot be made longer: they are not in phase, so a total waits for one at each level of
//! the tree. A *wave* has it wait only once. All edges report their ledgers at about the same moment, and
//! each higher node as soon as its children's reports have come. A busy edge then holds its reports back
//! until the next wave.
//!
//! Waves need no leader and no common clock. They are numbered, and an edge joins any higher number that
//! it hears of. One that has held reports back begins the next wave itself, when that is due. One that
//! holds none back only follows the numbers, so a few busy edges cost the others nothing.
//!
//! Invariant: a wave decides only when reports are sent. A node whose children are late is reported at a
//! deadline, and then in every round until they have come.

use std::collections::BTreeMap;

use super::Node;
use crate::{Millis, Tuning};

/// With a round for each of three levels on top, a total is still under five seconds old.
const WAVE_MS: Millis = 2000;
/// A busy edge stays so until it has this many times fewer totals, since waves themselves save some.
const HYSTERESIS: usize = 3;

#[derive(Default)]
pub(super) struct Waves {
    /// The latest wave that this edge has joined, and the latest that it has heard of.
    number: u64,
    heard_of: u64,
    began_at: Millis,
    /// Whether it holds reports back until the next wave.
    is_busy: bool,
    /// Whether it has held any back for this one, or will for the next.
    takes_part: bool,
    /// How many totals it has sent and received since `counted_from`.
    totals: usize,
    counted_from: Millis,
    /// For each sibling, the latest wave whose report has come.
    arrived: BTreeMap<Node, u64>,
    /// How many levels the tree has, with the leaves and the root.
    levels: u8,
    progress: Progress,
    /// As it was before this turn.
    earlier: Progress,
}

/// How many levels a wave has climbed at this edge.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Progress {
    /// These have the wave's reports of all the siblings below them.
    complete: u8,
    /// These are complete, or past their deadlines.
    released: u8,
}

/// What a wave asks of one turn. Either way the reports that wait must be merged first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::edge) enum Step {
    /// It sets out from the leaves, or has reached the root, so all counts must be shown.
    Show,
    Climb,
}

impl Waves {
    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub fn hear_of(&mut self, wave: u64) {
        self.heard_of = self.heard_of.max(wave);
    }

    /// A report with so many `totals` has come or gone. An edge in a small subtree sends far more than it gets.
    pub fn count(&mut self, totals: usize) {
        self.totals = self.totals.saturating_add(totals);
    }

    /// A sibling's report has come, and leaves no gap.
    pub fn on_report(&mut self, node: Node, wave: u64) {
        self.hear_of(wave);
        let arrived = self.arrived.entry(node).or_default();
        *arrived = wave.max(*arrived);
    }

    /// Must begin each turn. `reachable` are the siblings that have a contact.
    pub fn advance(
        &mut self,
        root: Node,
        reachable: impl Iterator<Item = Node>,
        tuning: &Tuning,
        now: Millis,
    ) -> Option<Step> {
        self.begin_if_due(root, tuning, now);
        self.earlier = self.progress;
        if self.progress.complete == self.levels {
            return None;
        }
        let awaited =
            reachable.filter(|it| self.arrived.get(it).is_none_or(|&it| it < self.number));
        let complete = awaited.map(|it| it.level() + 1).fold(self.levels, u8::min);
        let progress = &mut self.progress;
        progress.complete = progress.complete.max(complete);
        progress.released = progress.released.max(complete);
        while self.deadline().is_some_and(|at| at <= now) {
            self.progress.released += 1;
        }
        if !self.takes_part {
            self.sit_out();
        }
        let is_at_an_end = self.is_due(0) || self.is_due(root.level());
        self.has_moved().then_some(if is_at_an_end { Step::Show } else { Step::Climb })
    }

    /// Skips what [`Self::advance`] has asked of this turn, and leaves all reports to the rounds.
    pub fn sit_out(&mut self) {
        (self.earlier, self.is_busy, self.takes_part) = (self.progress, false, false);
    }

    fn begin_if_due(&mut self, root: Node, tuning: &Tuning, now: Millis) {
        let is_called = self.heard_of > self.number;
        if !is_called && now < self.counted_from + WAVE_MS {
            return;
        }
        let least = tuning.busy_totals.div_ceil(if self.is_busy { HYSTERESIS } else { 1 });
        // Where the ledgers are the root's own children, a wave would only make totals later.
        let is_busy = std::mem::take(&mut self.totals) >= least && root.level() > 1;
        let was_busy = std::mem::replace(&mut self.is_busy, is_busy);
        (self.counted_from, self.takes_part) = (now, is_busy || was_busy);
        if is_called || is_busy || was_busy {
            self.number = self.number.saturating_add(1).max(self.heard_of);
            (self.began_at, self.levels) = (now, root.level() + 1);
            self.progress = Progress::default();
        }
    }

    /// When the next level is reported even if its children are late.
    fn deadline(&self) -> Option<Millis> {
        let (level, levels) = (Millis::from(self.progress.released), Millis::from(self.levels));
        (level < levels).then(|| self.began_at + level * WAVE_MS / (levels + 1))
    }

    pub fn next_timer(&self) -> Option<Millis> {
        let deadline = self.deadline().filter(|_| self.takes_part);
        deadline.or(self.is_busy.then_some(self.began_at + WAVE_MS))
    }

    fn has_moved(&self) -> bool {
        self.progress != self.earlier
    }

    /// Whether the nodes of `level` are to be reported in this turn.
    pub fn is_due(&self, level: u8) -> bool {
        (self.earlier.complete..self.progress.complete).contains(&level)
            || (self.earlier.released..self.progress.released).contains(&level)
    }

    /// The wave that a report of `level` completes, or 0.
    pub fn completed(&self, level: u8) -> u64 {
        if level < self.progress.complete { self.number } else { 0 }
    }

    /// Whether a round leaves out a watcher of `level`, whose last report completed the wave `sent`.
    pub fn holds_back(&self, level: u8, sent: u64) -> bool {
        self.is_busy && (sent == self.number || level >= self.progress.released)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAF: Node = Node { level: 0, index: 1 };
    const BRANCH: Node = Node { level: 1, index: 1 };

    /// The levels that a turn reports, in a tree of three.
    fn turn(waves: &mut Waves, now: Millis) -> Vec<u8> {
        let root = Node { level: 2, index: 0 };
        waves.advance(root, [LEAF, BRANCH].into_iter(), &Tuning::default(), now);
        (0..3).filter(|&level| waves.is_due(level)).collect()
    }

    fn in_first_wave() -> Waves {
        let mut waves = Waves::default();
        waves.count(1 << 20);
        assert_eq!(turn(&mut waves, 2000), [0]);
        waves
    }

    #[test]
    fn each_level_is_reported_as_soon_as_those_below_have_come() {
        let mut waves = in_first_wave();
        assert!(turn(&mut waves, 2010).is_empty());
        waves.on_report(LEAF, 1);
        assert_eq!(turn(&mut waves, 2020), [1]);
        waves.on_report(BRANCH, 1);
        assert_eq!(turn(&mut waves, 2040), [2]);
        assert!(waves.holds_back(1, 1) && !waves.holds_back(1, 0));
        assert_eq!(waves.next_timer(), Some(4000));
    }

    #[test]
    fn a_level_with_a_late_child_goes_at_its_deadline_in_rounds_and_when_the_child_comes() {
        let mut waves = in_first_wave();
        assert!(waves.holds_back(1, 0));
        assert_eq!(waves.next_timer(), Some(2500));
        assert_eq!(turn(&mut waves, 2500), [1]);
        assert!(!waves.holds_back(1, waves.completed(1)));
        waves.on_report(LEAF, 1);
        assert_eq!(turn(&mut waves, 2600), [1]);
        assert!(waves.holds_back(1, waves.completed(1)));
    }

    #[test]
    fn an_edge_that_sits_a_wave_out_sends_nothing_extra_and_holds_nothing_back() {
        let mut waves = in_first_wave();
        waves.sit_out();
        assert!((0..3).all(|level| !waves.is_due(level) && !waves.holds_back(level, 1)));
    }

    #[test]
    fn an_edge_with_few_totals_does_nothing_for_the_waves_of_others() {
        let mut waves = Waves::default();
        waves.on_report(LEAF, 7);
        assert!(turn(&mut waves, 100).is_empty());
        assert_eq!((waves.number(), waves.next_timer()), (7, None));
    }

    #[test]
    fn what_was_held_back_when_a_storm_ended_goes_in_one_last_wave() {
        let mut waves = in_first_wave();
        assert_eq!(turn(&mut waves, 4000), [0]);
        assert!(!waves.holds_back(0, waves.completed(0)));
        turn(&mut waves, 6000);
        assert_eq!((waves.number(), waves.next_timer()), (2, None));
    }
}
