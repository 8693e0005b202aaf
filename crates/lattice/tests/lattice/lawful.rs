//! Levels and sets of dots obey every law.

use driftwood_lattice::*;
use proptest::prelude::*;

use crate::history::trials;

fn merged<L: Lattice>(value: &mut L, delta: L) -> L {
    value.merge(&delta);
    delta
}

proptest! {
    #[test]
    fn levels_are_lawful(trial in trials()) {
        trial.check(|level: &mut Level, c| {
            let lane = if c.kind % 2 == 0 { Lane::Up } else { Lane::Down };
            merged(level, Level::in_lane(lane, level.lane(lane) + u64::from(c.number)))
        })?;
    }

    #[test]
    fn dot_sets_are_lawful(trial in trials()) {
        trial.check(|dots: &mut DotSet, c| {
            let first = u64::from(c.kind * 5 + c.number);
            let last = first + u64::from(c.inner_key);
            merged(dots, DotSet::from_iter([DotRun { actor: Actor(c.key.into()), first, last }]))
        })?;
    }
}
