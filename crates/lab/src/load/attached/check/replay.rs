//! Every recorded answer, checked by the model as if one tool had played the whole run.
//!
//! Cost: one thread, and what `load` spends on checking a sync. Batches are drawn on all cores.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use rayon::prelude::*;

use super::{
    Event, RunRecord,
    counts::Counted,
    moments::{Moment, Step, moments},
};
use crate::{
    load::{
        attached::{
            history::{Changes, Try},
            share::first_list,
        },
        model::{
            CapLags, Disturbance, Floor, Impressions, List, Model, SentEdit, Via, Wrong, replay_at,
        },
    },
    workload::{CampaignId, Change, PayloadId, PhoneId},
};

/// The time between the model's snapshots.
const TICK_MS: i64 = 100;
/// Batches are drawn on all cores, for so many moments at a time.
const MOMENTS_AT_ONCE: usize = 20_000;
/// Longer than any machine waits for the start.
const LEAD: Duration = Duration::from_secs(24 * 3600);

/// How soon campaigns left every edge's list.
pub struct Lags {
    pub caps: CapLags,
    pub removals: CapLags,
}

struct Replay<'a> {
    record: &'a RunRecord,
    model: Model,
    start: Instant,
    now: Instant,
    machines: Vec<Memory>,
    /// Each edge's list, according to its change stream.
    streams: Vec<List>,
}

/// What is remembered of one machine.
#[derive(Default)]
struct Memory {
    /// The last list that it recorded.
    list: List,
    /// What each change of that list replaced, so that any earlier one can be had.
    replaced: Vec<(CampaignId, Option<PayloadId>)>,
    last_lists: HashMap<PhoneId, LastList>,
    open: HashMap<u32, OpenSync>,
    writes: HashMap<u32, (Vec<SentEdit>, Floor)>,
    /// By the event that answers.
    floors: HashMap<u32, Floor>,
    highest_counts: BTreeMap<(usize, CampaignId), u64>,
}

struct OpenSync {
    own: Impressions,
    /// What any edge had to reflect when it was sent.
    floor: Floor,
    /// A crash took the record of some attempts.
    was_interrupted: bool,
    /// The lists that it has brought so far, which were not called current.
    stale_lists: Vec<LastList>,
}

struct LastList {
    /// The length of [`Memory::replaced`] then.
    place: usize,
    at: Instant,
    settled_at: Instant,
}

/// Adds whatever is wrong to the record's score.
pub fn check(record: &RunRecord, counted: &Counted) -> Lags {
    let (moments, plan) = (moments(record, counted), &record.plan);
    let mut ticked_ms = moments.first().map_or(0, |first| first.at_ms) - TICK_MS;
    let mut replay = Replay::new(record, ticked_ms);
    for some in moments.chunks(MOMENTS_AT_ONCE) {
        let draw = |moment: &Moment| match moment.step {
            Step::Send(sync) => {
                let sync = &record.machines[moment.machine].share.syncs[sync as usize];
                Impressions::of(&plan.batch(sync))
            }
            _ => Impressions::default(),
        };
        for (moment, own) in some.iter().zip(some.par_iter().map(draw).collect::<Vec<_>>()) {
            // Nothing changes before the start.
            while ticked_ms.max(-TICK_MS) + TICK_MS < moment.at_ms {
                ticked_ms = ticked_ms.max(-TICK_MS) + TICK_MS;
                replay.set_time(ticked_ms);
                replay.model.tick();
            }
            replay.set_time(moment.at_ms);
            replay.take(moment, own);
        }
    }
    replay.end()
}

impl<'a> Replay<'a> {
    /// The model of a cluster whose edges all have the catalog and the history's edits.
    fn new(record: &'a RunRecord, at_ms: i64) -> Self {
        let (plan, now) = (&record.plan, Instant::now());
        replay_at(now);
        let (model, list) = (Model::new(plan.clone()), first_list(plan));
        let memory = |_| Memory { list: list.clone(), ..Memory::default() };
        let (machines, streams) =
            (record.machines.iter().map(memory).collect(), record.terms.edges);
        let streams = vec![list; streams];
        let mut replay = Self { record, model, start: now + LEAD, now, machines, streams };

        let contracts = (0..).zip(plan.contracts()).map(|(id, &on)| Change::SetActive(id, on));
        let campaigns = (0..).zip(plan.campaigns()).map(|(id, &row)| Change::Insert(id, row));
        let edits = plan.edits().0.iter().map(|edit| edit.change);
        let changes = Vec::from_iter(contracts.chain(campaigns).chain(edits));
        replay.model.accept_edits(0, &replay.model.send_edits(0, &changes));
        replay.set_time(at_ms);
        replay.model.agreed();

        for fault in &record.faults {
            let span =
                replay.time(fault.from_ms - record.clock_error_ms)..replay.time(fault.healed_ms());
            replay.model.interrupt(span.clone());
            // An edge that is left alone can make nothing safe, so it is hit too.
            let (hit, all) = (fault.edges(&record.terms), record.terms.edges);
            let edges = if hit.len() + 2 <= all { hit } else { (0..all).collect() };
            replay.model.disturb(Disturbance { edges, span });
        }
        replay
    }

    fn time(&self, at_ms: i64) -> Instant {
        let distance = Duration::from_millis(at_ms.unsigned_abs());
        if at_ms < 0 { self.start - distance } else { self.start + distance }
    }

    fn set_time(&mut self, at_ms: i64) {
        self.now = self.time(at_ms);
        replay_at(self.now);
    }

    fn take(&mut self, &Moment { machine, step, .. }: &Moment, own: Impressions) {
        let (part, memory) = (&self.record.machines[machine], &mut self.machines[machine]);
        match step {
            Step::Send(sync) => {
                self.model.send_impressions(&own);
                let floor = self.model.floor();
                let open = OpenSync { own, floor, was_interrupted: false, stale_lists: Vec::new() };
                memory.open.insert(sync, open);
            }
            Step::Write(write) => {
                let edits = &part.share.writes[write as usize];
                let changes = Vec::from_iter(edits.iter().map(|edit| edit.change));
                let floor = self.model.floor_at(edits[0].edge);
                memory
                    .writes
                    .insert(write, (self.model.send_edits(edits[0].edge, &changes), floor));
            }
            Step::Ask { event, edge } => {
                let earlier = memory.floors.remove(&event);
                let floor = self.model.floor_at(edge as usize);
                memory.floors.insert(event, earlier.into_iter().fold(floor, Floor::or_older));
            }
            Step::Answer(event) => self.answer(machine, event),
            Step::LoseDisks => {
                self.model.lose_disks(&part.share.edges);
                memory.highest_counts.clear();
            }
        }
    }

    fn answer(&mut self, machine: usize, place: u32) {
        let (part, memory) = (&self.record.machines[machine], &mut self.machines[machine]);
        let ((at_ms, event), score) = (&part.events()[place as usize], &self.record.score);
        let floor = memory.floors.remove(&place);
        let operator = |edge| format!("the operator, at edge {edge}, at {} s", at_ms / 1000);
        event.list().into_iter().for_each(|changes| memory.show(changes));
        match (event, floor) {
            (Event::Finished { sync, tries, .. }, Some(floor)) => {
                self.finish(machine, *sync, tries, floor);
            }
            (&Event::NotCurrent { sync, edge, is_safe, .. }, _) => {
                self.check_stale_list(machine, sync, edge, is_safe);
            }
            (&Event::Counted { edge, campaign, count, .. }, Some(floor)) => {
                let before = memory.highest_counts.entry((edge, campaign)).or_default();
                match self.model.check_count(campaign, count, &floor) {
                    Ok(()) if count >= *before => *before = count,
                    Ok(()) => {
                        score.backward(
                            operator(edge),
                            format!("count {campaign}: {before}, {count}"),
                        );
                    }
                    Err(wrong) => score.wrong(operator(edge), wrong),
                }
            }
            (&Event::Written { write, accepted }, _) => {
                let (edits, floor) = memory.writes.remove(&write).expect("it was sent");
                let edge = part.share.writes[write as usize][0].edge;
                if accepted {
                    return self.model.accept_edits(edge, &edits);
                }
                // One absent row is reason enough to refuse them all.
                let reasons = edits.iter().map(|&edit| self.model.refuse_edit(edit, &floor));
                if let Some(Err(wrong)) = reasons.reduce(Result::or) {
                    score.wrong(operator(edge), wrong);
                }
            }
            (&Event::Streamed { edge, .. }, _) => {
                let (old, new) = (&mut self.streams[edge], &memory.list);
                for id in Vec::from_iter(old.differences(new)) {
                    old.set(id, new.get(id));
                    if new.get(id).is_none() {
                        self.model.dropped(edge, id);
                    }
                }
            }
            (Event::Resumed, _) => {
                memory.open.values_mut().for_each(|open| open.was_interrupted = true);
                // A light phone's view went with the process.
                memory.open.values_mut().for_each(|open| open.stale_lists.clear());
                let real = part.history.iter().flat_map(|history| &history.header.real);
                memory.last_lists.retain(|phone, _| real.clone().any(|real| real == phone));
            }
            _ => {}
        }
    }

    /// Checks the list that the machine has just recorded, as `load` does at the end of a sync.
    fn finish(&mut self, machine: usize, index: u32, tries: &[Try], mut floor: Floor) {
        let (part, memory) = (&self.record.machines[machine], &mut self.machines[machine]);
        let (sync, model) = (&part.share.syncs[index as usize], &self.model);
        let header = &part.history.as_ref().expect("it has an event").header;
        let OpenSync { own, floor: first_floor, was_interrupted, stale_lists } =
            memory.open.remove(&index).expect("it was sent");
        let is_real = header.real.contains(&sync.phone);
        let keepers = &header.keepers[&self.record.plan.phone(sync.phone).home];
        let edges = Vec::from_iter(tries.iter().map(|it| it.edge).chain(keepers.iter().copied()));
        // A real phone chooses its ledger for itself.
        let via = if is_real || was_interrupted { Via::Any } else { Via::Edges(&edges) };
        // An older list than this is one that the new list's floor covers.
        let is_recent = |last: &LastList| last.at >= first_floor.settled_at();
        let last = memory.last_lists.remove(&sync.phone).filter(is_recent);
        let last = last.filter(|_| is_real || !sync.restored);
        if is_real && was_interrupted {
            floor = floor.or_older(first_floor);
        }

        let reader = || {
            let (kind, at_s) = (if is_real { "real" } else { "light" }, self.now - self.start);
            let (phone, edge, number) = (sync.phone, edges[tries.len() - 1], sync.number);
            format!("{kind} phone {phone}, at edge {edge}, sync {number}, at {at_s:.1?}")
        };
        let must_show = if model.is_held_up(via) { &Impressions::default() } else { &own };
        if let Err(wrong) = model.check_list(&memory.list, &floor, must_show) {
            self.record.score.wrong(reader(), wrong);
        } else if let Err(wrong) = memory.check_forward(model, last.iter().chain(&stale_lists)) {
            self.record.score.backward(reader(), wrong);
        }
        let (place, at, settled_at) = (memory.replaced.len(), self.now, floor.settled_at());
        memory.last_lists.insert(sync.phone, LastList { place, at, settled_at });
        model.confirm_impressions(&own, via);
    }

    /// The same for a list that was not called current, which may be as old as at any edge.
    fn check_stale_list(&mut self, machine: usize, index: u32, edge: usize, is_safe: bool) {
        let (memory, model) = (&mut self.machines[machine], &self.model);
        let sync = &self.record.machines[machine].share.syncs[index as usize];
        let (open, nothing) = (&memory.open[&index], Impressions::default());
        let (at, settled_at) = (self.now, open.floor.settled_at());
        let last = memory.last_lists.get(&sync.phone);
        let last = last.filter(|last| last.at >= settled_at && !sync.restored);
        let reader =
            format!("light phone {}, told by edge {edge} that it is not current", sync.phone);
        let must_show = if is_safe && !model.is_held_up(Via::Any) { &open.own } else { &nothing };
        if let Err(wrong) = model.check_list(&memory.list, &open.floor, must_show) {
            self.record.score.wrong(reader, wrong);
        } else if let Err(wrong) =
            memory.check_forward(model, last.into_iter().chain(&open.stale_lists))
        {
            self.record.score.backward(reader, wrong);
        }
        let shown = LastList { place: memory.replaced.len(), at, settled_at };
        memory.open.get_mut(&index).expect("it was sent").stale_lists.push(shown);
    }

    /// Checks that the edits explain the final tables.
    fn end(self) -> Lags {
        let (record, model, edges) = (self.record, &self.model, self.record.survivors());
        replay_at(self.now + Duration::from_millis(1));
        model.agreed();
        if let Err(wrong) = model.check_tables(&record.tables, &model.floor()) {
            record.score.wrong("the operator, at the end", wrong);
        }
        let shift = Duration::from_millis(record.clock_error_ms.unsigned_abs());
        let correct = |mut found: CapLags| {
            let lags = found.lags.iter_mut().chain(&mut found.calm_lags);
            lags.for_each(|lag| *lag = lag.saturating_sub(2 * shift));
            found
        };
        let caps = correct(model.cap_lags(self.start - shift, &edges));
        Lags { caps, removals: correct(model.removal_lags(self.start - shift, &edges)) }
    }
}

impl Memory {
    fn show(&mut self, changes: &Changes) {
        for (id, payload) in changes.iter() {
            self.replaced.push((id, self.list.get(id)));
            self.list.set(id, payload);
        }
    }

    /// Checks that the last list goes forward from each of the `earlier` ones.
    fn check_forward<'a>(
        &self,
        model: &Model,
        mut earlier: impl Iterator<Item = &'a LastList>,
    ) -> Result<(), Wrong> {
        earlier.try_for_each(|old| {
            model.check_forward(&self.list_at(old.place), &self.list, old.settled_at)
        })
    }

    fn list_at(&self, place: usize) -> List {
        let mut list = self.list.clone();
        self.replaced[place..].iter().rev().for_each(|&(id, payload)| list.set(id, payload));
        list
    }
}
