//! Conversions for the types in `common.proto`, and for ids that travel as plain numbers.

use driftwood_lattice::{Actor, Dot, DotRun, DotSet, DotSetBuilder};
use driftwood_wire::common as proto;

use super::{Wire, WireError, or_default, unless_default};
use crate::{EdgeId, LedgerId, Mark, Run, Span, VersionId};

impl Wire for EdgeId {
    type Proto = u32;

    fn to_wire(&self) -> u32 {
        self.0.into()
    }

    fn from_wire(id: u32) -> Result<Self, WireError> {
        id.try_into().map(Self).or(Err(WireError::Malformed))
    }
}

impl Wire for LedgerId {
    type Proto = u32;

    fn to_wire(&self) -> u32 {
        self.0.into()
    }

    fn from_wire(id: u32) -> Result<Self, WireError> {
        id.try_into().map(Self).or(Err(WireError::Malformed))
    }
}

impl Wire for Dot {
    type Proto = proto::Dot;

    fn to_wire(&self) -> Self::Proto {
        proto::Dot { actor: self.actor.0, seq: self.seq }
    }

    fn from_wire(proto::Dot { actor, seq }: Self::Proto) -> Result<Self, WireError> {
        Ok(Self { actor: Actor(actor), seq })
    }
}

impl Wire for DotSet {
    type Proto = proto::DotSet;

    fn to_wire(&self) -> Self::Proto {
        let mut set = proto::DotSet::default();
        let (mut count_at, mut previous) = (0, 0);
        for run in self.runs() {
            if set.actors.last() != Some(&run.actor.0) {
                set.actors.push(run.actor.0);
                (count_at, previous) = (set.runs.len(), 0);
                set.runs.push(0);
            }
            set.runs[count_at] += 1;
            set.runs.extend([run.first - previous, run.last - run.first]);
            previous = run.last;
        }
        set
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let mut numbers = proto.runs.into_iter();
        let mut next_after = |base: u64| {
            numbers.next().and_then(|it| base.checked_add(it)).ok_or(WireError::Malformed)
        };
        let mut set = DotSetBuilder::default();
        for actor in proto.actors {
            let mut last = 0;
            for _ in 0..next_after(0)? {
                let first = next_after(last)?;
                last = next_after(first)?;
                set.push(DotRun { actor: Actor(actor), first, last });
            }
        }
        if numbers.next().is_none() { Ok(set.finish()) } else { Err(WireError::Malformed) }
    }
}

impl Wire for Mark {
    type Proto = proto::Mark;

    fn to_wire(&self) -> Self::Proto {
        proto::Mark { seq: self.seq, chain: self.chain }
    }

    fn from_wire(proto::Mark { seq, chain }: Self::Proto) -> Result<Self, WireError> {
        Ok(Self { seq, chain })
    }
}

impl Wire for Run {
    type Proto = proto::Run;

    fn to_wire(&self) -> Self::Proto {
        proto::Run { after: self.after, last: self.last }
    }

    fn from_wire(proto::Run { after, last }: Self::Proto) -> Result<Self, WireError> {
        Ok(Self { after, last })
    }
}

impl Wire for Span {
    type Proto = proto::Span;

    fn to_wire(&self) -> Self::Proto {
        proto::Span { start: unless_default(&self.start), end: unless_default(&self.end) }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(Self { start: or_default(proto.start)?, end: or_default(proto.end)? })
    }
}

impl Wire for VersionId {
    type Proto = proto::VersionId;

    fn to_wire(&self) -> Self::Proto {
        proto::VersionId { number: self.number, digest: self.digest }
    }

    fn from_wire(proto::VersionId { number, digest }: Self::Proto) -> Result<Self, WireError> {
        Ok(Self { number, digest })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dot_set_travels_whole_and_one_with_the_wrong_number_of_runs_is_refused() {
        let dots = [(1, 1), (1, 2), (1, 9), (7, 3), (8, u64::MAX)];
        let set = DotSet::from_iter(dots.map(|(actor, seq)| Dot { actor: Actor(actor), seq }));
        assert_eq!(set.to_wire().runs, [2, 1, 1, 7, 0, 1, 3, 0, 1, u64::MAX, 0]);
        assert_eq!(DotSet::from_wire(set.to_wire()), Ok(set));
        for runs in [vec![], vec![u64::MAX, 1, 0], vec![1, 1, 0, 5], vec![1, u64::MAX, 1]] {
            let proto = proto::DotSet { actors: vec![1], runs };
            assert_eq!(DotSet::from_wire(proto), Err(WireError::Malformed));
        }
    }
}
