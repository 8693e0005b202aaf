//! The final counters, against the batches.
//!
//! A batch whose phone was told "safe" must be counted once. One that is *in doubt*, because its
//! machine was destroyed, must be counted once or not at all. Allowing each counter that much slack
//! would hide real errors. But a batch is counted whole, and touches its own few thousand campaigns
//! of tens of thousands, so the counters themselves show which ones are in. Those that they do not
//! show are reported, and are the only slack.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::Updates;
use rayon::prelude::*;

use super::{Event, Part, RunRecord, to_ms};
use crate::{
    load::{
        bounds::Bounds,
        findings::Finding,
        model::{Impressions, Miscount},
    },
    workload::PlannedSync,
};

/// A batch that was due, and unwatched, for longer than this may well have been called safe.
const UNWATCHED_MAX_MS: i64 = 5000;

/// What the counters show.
pub struct Counted {
    /// `None` if the counters were read while phones still synced, or differ between edges.
    pub miscount: Option<Miscount>,
    /// What can be said in that case.
    pub bounds: Option<Bounds>,
    /// The impressions of the syncs that finished.
    pub confirmed: u64,
    /// What became of each batch in doubt, by machine and sync.
    pub fates: BTreeMap<(usize, u32), Fate>,
    /// The impressions of those whose fate is unknown.
    pub unknown: u64,
    /// The longest that an absent batch may have been safe, with no record of it, when its machine
    /// was destroyed.
    pub unwatched_ms: Option<i64>,
}

/// What became of a batch in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Absent,
    Counted,
    Unknown,
}

pub fn check(record: &RunRecord) -> Counted {
    let (mut finished, mut names, mut pieces) = (Vec::new(), Vec::new(), Vec::new());
    let is_at_rest = record.machines.par_iter().all(|it| !it.survived() || has_finished(it));
    let tables = record.tables.as_ref().filter(|_| is_at_rest && record.edges_agree());
    for (machine, part) in record.machines.iter().enumerate() {
        for (index, sync, is_finished) in begun(part) {
            if is_finished {
                finished.push(sync);
                continue;
            }
            if tables.is_none() {
                continue;
            }
            // A batch that takes several uploads may be cut between them.
            for piece in record.plan.batch(sync).chunks(Updates::COUNT_MAX) {
                names.push((machine, index));
                pieces.push(Impressions::of(piece));
            }
        }
    }
    let confirmed = sum(record, &finished);
    let counts = tables.map_or(&[][..], |tables| &tables.counts);
    let extra = counts.iter().zip(&confirmed).map(|(&all, sum)| all as i64 - sum);
    let (miscount, found) = explain(extra.collect(), &pieces);

    let (mut fates, mut unknown) = (BTreeMap::new(), 0);
    for ((name, piece), fate) in names.into_iter().zip(&pieces).zip(found) {
        fates.entry(name).and_modify(|so_far| *so_far = fate.max(*so_far)).or_insert(fate);
        unknown += piece.iter().filter(|_| fate == Fate::Unknown).map(|it| it.1).sum::<u64>();
    }
    let (confirmed, unwatched_ms) = (confirmed.iter().sum::<i64>(), judge_absent(record, &fates));
    let (miscount, bounds) =
        if tables.is_some() { (Some(miscount), None) } else { (None, judge_bounds(record)) };
    Counted { miscount, bounds, confirmed: confirmed as u64, fates, unknown, unwatched_ms }
}

/// Holds each edge's last counters against all that may have been sent, and against all that had
/// been called safe when the first of those reads began.
fn judge_bounds(record: &RunRecord) -> Option<Bounds> {
    let events = record.machines.iter().filter(|part| part.survived()).flat_map(Part::events);
    let reads = Vec::from_iter(events.filter_map(|(at_ms, event)| match event {
        Event::LastCounts { edge, counts, asked_ago_ms } => {
            Some((at_ms - i64::from(*asked_ago_ms), *edge, counts))
        }
        _ => None,
    }));
    let first_ms = reads.iter().map(|&(asked_ms, ..)| asked_ms).min()? - 2 * record.clock_error_ms;
    let (mut safe, mut others) = (Vec::new(), Vec::new());
    for part in &record.machines {
        let before = part.events().iter().take_while(|(at_ms, _)| *at_ms < first_ms);
        let called_safe = BTreeSet::from_iter(before.filter_map(|(_, event)| match *event {
            Event::Finished { sync, .. } | Event::NotCurrent { sync, is_safe: true, .. } => {
                Some(sync)
            }
            _ => None,
        }));
        for (index, sync, _) in begun(part) {
            if called_safe.contains(&index) { safe.push(sync) } else { others.push(sync) }
        }
    }
    let (safe, others) = (sum(record, &safe), sum(record, &others));
    let distance = |&(_, edge, counts): &(i64, usize, &Vec<u64>)| {
        let mut miscount = Miscount::default();
        for ((&count, &safe), &other) in counts.iter().zip(&safe).zip(&others) {
            miscount.lost += (safe as u64).saturating_sub(count);
            miscount.doubled += count.saturating_sub((safe + other) as u64);
        }
        (edge, miscount)
    };
    Bounds::judge(&Vec::from_iter(reads.iter().map(distance)), &mut record.score.totals().findings)
}

/// A safe batch outlives its machine. So one that is absent is wrong, unless the history shows that
/// it was not safe until the last few seconds, or it was not even due before them.
fn judge_absent(record: &RunRecord, fates: &BTreeMap<(usize, u32), Fate>) -> Option<i64> {
    let unwatched = |(&(machine, sync), _): (&(usize, u32), _)| {
        let fault = record.faults.iter().find(|fault| fault.destroys(machine))?;
        let (part, from_ms) = (&record.machines[machine], fault.from_ms);
        let due_ms = to_ms(part.share.syncs[sync as usize].due_s);
        let watched_ms = part.events().last().map_or(due_ms, |&(at_ms, _)| at_ms.max(due_ms));
        Some(((from_ms - watched_ms).max(0), machine))
    };
    let absent = fates.iter().filter(|(_, fate)| **fate == Fate::Absent);
    let (longest_ms, machine) = absent.filter_map(unwatched).max()?;
    if longest_ms > UNWATCHED_MAX_MS {
        let what = format!("a batch is not counted that may have been safe for {longest_ms} ms");
        record.score.found(Finding::Miscount, format_args!("machine {machine}"), what);
    }
    Some(longest_ms)
}

fn has_finished(part: &Part) -> bool {
    begun(part).filter(|&(.., is_finished)| is_finished).count() == part.share.syncs.len()
}

/// The syncs that may have left their phones, and whether each is known to have finished.
fn begun(part: &Part) -> impl Iterator<Item = (u32, &PlannedSync, bool)> {
    let (mut sent, mut finished) = (BTreeSet::new(), BTreeSet::new());
    for (_, event) in part.events() {
        match *event {
            Event::Sent { sync } => _ = sent.insert(sync),
            Event::Finished { sync, .. } => _ = finished.insert(sync),
            _ => {}
        }
    }
    (0..)
        .zip(&part.share.syncs)
        .filter(move |(index, sync)| sent.contains(index) || part.may_be_unrecorded(sync.due_s))
        .map(move |(index, sync)| (index, sync, finished.contains(&index)))
}

/// Each campaign's impressions in these syncs.
fn sum(record: &RunRecord, syncs: &[&PlannedSync]) -> Vec<i64> {
    let (plan, zeros) = (&record.plan, || vec![0; record.plan.campaign_count()]);
    let add = |mut sums: Vec<i64>, sync: &&PlannedSync| {
        plan.batch(sync).into_iter().for_each(|id| sums[id as usize] += 1);
        sums
    };
    let join = |a: Vec<i64>, b: Vec<i64>| a.iter().zip(b).map(|(a, b)| a + b).collect();
    syncs.par_iter().with_min_len(1000).fold(zeros, add).reduce(zeros, join)
}

/// Finds the batches that add up to `extra`, as far as only one choice can.
///
/// A batch cannot be in if it has more of some campaign than is left to explain. It cannot be out
/// if the others have too little. So no step rules out the truth, and if the truth is some sum of
/// whole batches then nothing is lost or doubled.
fn explain(mut extra: Vec<i64>, batches: &[Impressions]) -> (Miscount, Vec<Fate>) {
    // What the undecided batches have beyond `extra`.
    let mut spare = Vec::from_iter(extra.iter().map(|extra| -extra));
    batches.iter().flat_map(Impressions::iter).for_each(|(id, n)| spare[id as usize] += n as i64);
    let mut fates = vec![Fate::Unknown; batches.len()];
    // A batch that fits neither way proves an error. It goes last, so as to show which.
    let mut is_stuck = false;
    loop {
        let mut has_moved = false;
        for (batch, fate) in batches.iter().zip(&mut fates).filter(|it| *it.1 == Fate::Unknown) {
            let misfits = |room: &[i64]| {
                batch.iter().filter(|&(id, count)| room[id as usize] < count as i64).count()
            };
            let (room, found) = match (misfits(&extra), misfits(&spare)) {
                (0, 0) => continue,
                (1.., 1..) if !is_stuck => continue,
                (if_in, if_out) if if_in < if_out => (&mut extra, Fate::Counted),
                _ => (&mut spare, Fate::Absent),
            };
            batch.iter().for_each(|(id, count)| room[id as usize] -= count as i64);
            (*fate, has_moved) = (found, true);
        }
        if !has_moved && is_stuck {
            break;
        }
        is_stuck = !has_moved;
    }
    let shortfall = |room: &[i64]| room.iter().map(|&room| room.min(0).unsigned_abs()).sum();
    (Miscount { lost: shortfall(&extra), doubled: shortfall(&spare) }, fates)
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;
    use crate::workload::draws::draws;

    const CAMPAIGNS: usize = 2000;

    /// Forty batches, of which the first thirty are counted.
    fn counted() -> (Vec<i64>, Vec<Impressions>) {
        let draws = &mut draws(1, "batches", 0);
        let mut batch =
            || Vec::from_iter((0..100).map(|_| draws.random_range(0..CAMPAIGNS as u32)));
        let batches = Vec::from_iter((0..40).map(|_| batch()));
        let mut counts = vec![0; CAMPAIGNS];
        batches[..30].iter().flatten().for_each(|&id| counts[id as usize] += 1);
        (counts, batches.iter().map(|batch| Impressions::of(batch)).collect())
    }

    #[test]
    fn the_counters_show_which_batches_in_doubt_were_counted() {
        let (counts, batches) = counted();
        let (miscount, fates) = explain(counts, &batches);
        assert_eq!(miscount, Miscount::default());
        assert_eq!(fates, [vec![Fate::Counted; 30], vec![Fate::Absent; 10]].concat());
    }

    #[test]
    fn batches_in_doubt_hide_no_single_impression_that_is_lost_or_doubled() {
        let (counts, batches) = counted();
        for id in (0..CAMPAIGNS).step_by(37) {
            for (error, lost, doubled) in [(-1, 1, 0), (1, 0, 1)] {
                let mut counts = counts.clone();
                counts[id] += error;
                assert_eq!(explain(counts, &batches).0, Miscount { lost, doubled });
            }
        }
    }

    #[test]
    fn two_batches_that_are_alike_stay_unknown() {
        let batches = [Impressions::of(&[0]), Impressions::of(&[0])];
        assert_eq!(explain(vec![1], &batches), (Miscount::default(), vec![Fate::Unknown; 2]));
    }
}
