//! Each write with all its attempts, and what its writer is known to have seen.

use std::collections::BTreeMap;

use super::{readings::Reading, timeline::Timeline, trace::Fact};
use crate::audit::{
    app::Relation,
    history::{Cell, Event, Failure, Op, Replica, Step, Told},
};

pub(super) struct Writes<'a> {
    pub all: Vec<Write<'a>>,
    by_key: BTreeMap<(Relation, &'a [Cell]), Vec<Effect<'a>>>,
}

/// A write that was sent, whatever became of it.
#[derive(Default)]
pub(super) struct Write<'a> {
    pub ops: &'a [Op],
    /// All its entries.
    pub attempts: Vec<usize>,
    /// The attempt that fixed what it knows and so what it removes, if that was answered.
    pub stamped: Option<usize>,
    /// The attempts that may have applied it.
    pub applying: Vec<usize>,
    /// The attempts that did, with what each was told.
    pub confirmed: Vec<(usize, Told)>,
}

/// One operation of a write.
pub(super) struct Effect<'a> {
    pub op: &'a Op,
    /// Its place in [`Writes::all`].
    pub write: usize,
    /// The facts that it must remove, each with an entry that proves that its writer knew it.
    pub removes: Vec<(Fact<'a>, usize)>,
}

impl<'a> Writes<'a> {
    pub fn new(timeline: &Timeline<'a>, readings: &[Reading<'a>]) -> Self {
        let mut writes = Self { all: gather(timeline), by_key: BTreeMap::new() };
        for write in 0..writes.all.len() {
            for op in writes.all[write].ops {
                let mut removes = writes.known_to(write, op, timeline, readings);
                removes.retain(|(fact, _)| op.targets(fact));
                let effects = writes.by_key.entry((op.variable, &op.key)).or_default();
                effects.push(Effect { op, write, removes });
            }
        }
        writes
    }

    /// The facts under the key of `op` that its replica had last shown, or itself had written.
    fn known_to(
        &self,
        write: usize,
        op: &'a Op,
        timeline: &Timeline,
        readings: &[Reading<'a>],
    ) -> Vec<(Fact<'a>, usize)> {
        let Some(stamped) = self.all[write].stamped else { return Vec::new() };
        let earlier = &readings[..readings.partition_point(|it| it.entry < stamped)];
        let last = earlier.iter().rev().find(|it| {
            it.relation == op.variable
                && it.spans(op.variable, &op.key)
                && timeline.precedes(it.entry, stamped)
        });
        let shown =
            last.into_iter().flat_map(|it| it.facts_under(&op.key).map(|fact| (fact, it.entry)));
        let written = self.to(op.variable, &op.key).iter().flat_map(|effect| {
            let saved = self.all[effect.write].saved_before(stamped, timeline);
            effect.op.facts().into_iter().filter_map(move |fact| Some((fact, saved?)))
        });
        shown.chain(written).collect()
    }

    /// The operations on one key.
    pub fn to(&self, variable: Relation, key: &'a [Cell]) -> &[Effect<'a>] {
        self.by_key.get(&(variable, key)).map_or(&[], Vec::as_slice)
    }

    /// The operations on each key of one variable.
    pub fn by_key(&self, variable: Relation) -> impl Iterator<Item = (&'a [Cell], &[Effect<'a>])> {
        let keys = self.by_key.range((variable, &[][..])..);
        keys.take_while(move |(at, _)| at.0 == variable).map(|(at, effects)| (at.1, &effects[..]))
    }

    /// The operations on one key that may have taken effect before `entry` ended.
    pub fn visible_to(
        &self,
        entry: usize,
        variable: Relation,
        key: &'a [Cell],
        timeline: &Timeline,
    ) -> impl Iterator<Item = &Effect<'a>> {
        let ended_us = timeline[entry].during_us.end;
        self.to(variable, key).iter().filter(move |effect| {
            let applying = &self.all[effect.write].applying;
            applying.iter().any(|&attempt| timeline[attempt].during_us.start <= ended_us)
        })
    }

    /// Whether some write that can have known `fact` may have removed it before `entry` ended.
    pub fn may_remove(&self, fact: &Fact<'a>, entry: usize, timeline: &Timeline) -> bool {
        let effects = self.to(fact.variable, fact.key);
        let maker = effects.iter().find(|it| it.op.facts().contains(fact)).map(|it| it.write);
        let made_us = maker.map_or(0, |it| timeline[self.all[it].attempts[0]].during_us.start);
        self.visible_to(entry, fact.variable, fact.key, timeline).any(|effect| {
            let stamped = self.all[effect.write].stamped;
            effect.op.targets(fact)
                && Some(effect.write) != maker
                && stamped.is_none_or(|it| timeline[it].during_us.end >= made_us)
        })
    }

    /// The entries of the last few writes to a key before `entry`, to tell its story.
    pub fn story(&self, variable: Relation, key: &'a [Cell], entry: usize) -> Vec<usize> {
        let writes = self.to(variable, key).iter().map(|effect| &self.all[effect.write].attempts);
        let writes = writes.rev().filter(|attempts| attempts[0] < entry).take(3);
        writes.flatten().copied().chain([entry]).collect()
    }
}

impl Write<'_> {
    /// The attempt that saved it where it was stamped, if that precedes `entry`. Another edge may
    /// only carry it.
    pub fn saved_before(&self, entry: usize, timeline: &Timeline) -> Option<usize> {
        let stamped_at = timeline[self.stamped?].at;
        let mut attempts = self.confirmed.iter().map(|&(attempt, _)| attempt);
        attempts.find(|&it| timeline[it].at == stamped_at && timeline.precedes(it, entry))
    }
}

/// In the order in which they were first answered.
fn gather<'a>(timeline: &Timeline<'a>) -> Vec<Write<'a>> {
    let mut writes = BTreeMap::<u64, Write>::new();
    for (attempt, entry) in timeline.entries.iter().enumerate() {
        let Event::Write { id, step, ops, answer } = &entry.event else { continue };
        let write = writes.entry(*id).or_insert_with(|| Write { ops, ..Write::default() });
        write.attempts.push(attempt);
        if answer.is_ok() && *step != Step::Commit {
            write.stamped = Some(attempt);
        }
        let is_refused = match answer {
            // At an edge, these two errors leave a write in doubt.
            Err(Failure::Refused { code, .. }) if matches!(entry.at, Replica::Edge(_)) => {
                !matches!(&**code, "unavailable" | "disk_full")
            }
            _ => matches!(answer, Err(Failure::Refused { .. })),
        };
        if *step != Step::Prepare && !is_refused {
            write.applying.push(attempt);
            write.confirmed.extend(answer.iter().map(|&told| (attempt, told)));
        }
    }
    let mut writes = Vec::from_iter(writes.into_values());
    writes.sort_by_key(|write| write.attempts[0]);
    writes
}
