//! Every recorded answer, checked by the model as if one tool had played the whole run.
//!
//! Time goes in slices. All that was sent or asked in one counts from its start, and all answers
//! from its end, so the machines' answers can be checked side by side.
//!
//! Cost: what `load` spends on drawing and checking a sync, on all cores.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{
    Event, Part, RunRecord,
    counts::Counted,
    moments::{Moment, Step, moments},
};
use crate::{
    load::{
        attached::{
            history::{Changes, Try},
            share::first_list,
        },
        findings::Finding,
        model::{
            CapLags, Disturbance, Floor, Impressions, List, Model, SentEdit, Via, Wrong, replay_at,
        },
    },
    workload::{CampaignId, Change, PayloadId, PhoneId},
};

/// The time between the model's snapshots.
const TICK_MS: i64 = 100;
const SLICE_MS: i64 = 10;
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
    machines: Vec<Mutex<Memory>>,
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
    /// Each of its edges' lists, according to the change stream.
    streams: BTreeMap<usize, List>,
    /// The batches that became safe in this slice, and that no fault holds up.
    safe: Vec<Impressions>,
}

/// Its batch is drawn again when it is needed, since millions may be open after an overload.
struct OpenSync {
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
    let mut moments = moments(record, counted);
    let slice_ms = |moment: &Moment| moment.at_ms.div_euclid(SLICE_MS) * SLICE_MS;
    let mut ticked_ms = moments.first().map_or(0, slice_ms) - TICK_MS;
    let mut replay = Replay::new(record, ticked_ms);
    for slice in moments.chunk_by_mut(|a, b| slice_ms(a) == slice_ms(b)) {
        let from_ms = slice_ms(&slice[0]);
        // Nothing changes before the start.
        while ticked_ms.max(-TICK_MS) + TICK_MS <= from_ms {
            ticked_ms = ticked_ms.max(-TICK_MS) + TICK_MS;
            replay.set_time(ticked_ms);
            replay.model.tick();
        }
        replay.set_time(from_ms);
        replay.take_requests(slice);
        replay.set_time(from_ms + SLICE_MS - 1);
        replay.take_answers(slice);
    }
    replay.end()
}

impl<'a> Replay<'a> {
    /// The model of a cluster whose edges all have the catalog and the history's edits.
    fn new(record: &'a RunRecord, at_ms: i64) -> Self {
        let (plan, now) = (&record.plan, Instant::now());
        replay_at(now);
        let (model, list) = (Model::new(plan.clone()), first_list(plan));
        let memory = |part: &Part| {
            let streams = part.share.edges.iter().map(|&edge| (edge, list.clone())).collect();
            Mutex::new(Memory { list: list.clone(), streams, ..Memory::default() })
        };
        let machines = record.machines.iter().map(memory).collect();
        let mut replay = Self { record, model, start: now + LEAD, now, machines };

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

    fn take_requests(&mut self, slice: &[Moment]) {
        let (record, model) = (self.record, &self.model);
        let draw = |moment: &Moment| {
            let Step::Send(sync) = moment.step else { return None };
            let sync = &record.machines[moment.machine].share.syncs[sync as usize];
            Some(Impressions::of(&record.plan.batch(sync)))
        };
        let batches: Vec<_> = slice.par_iter().filter_map(draw).collect();
        model.send_impressions(&Impressions::sum(&record.plan, &batches));
        let any_floor = model.floor();
        for &Moment { machine, step, .. } in slice {
            let memory = self.machines[machine].get_mut();
            match step {
                Step::Send(sync) => {
                    let floor = any_floor.clone();
                    let open = OpenSync { floor, was_interrupted: false, stale_lists: vec![] };
                    memory.open.insert(sync, open);
                }
                Step::Write(write) => {
                    let edits = &record.machines[machine].share.writes[write as usize];
                    let changes = Vec::from_iter(edits.iter().map(|edit| edit.change));
                    let floor = model.floor_at(edits[0].edge);
                    memory.writes.insert(write, (model.send_edits(edits[0].edge, &changes), floor));
                }
                Step::Ask { event, edge } => {
                    let earlier = memory.floors.remove(&event);
                    let floor = model.floor_at(edge as usize);
                    memory.floors.insert(event, earlier.into_iter().fold(floor, Floor::or_older));
                }
                Step::Answer(_) | Step::LoseDisks => {}
            }
        }
    }

    fn take_answers(&self, slice: &mut [Moment]) {
        let take = |moments: &[Moment]| {
            replay_at(self.now);
            let machine = moments[0].machine;
            let memory = &mut *self.machines[machine].lock();
            for moment in moments {
                match moment.step {
                    Step::Answer(event) => self.answer(machine, memory, event),
                    Step::LoseDisks => {
                        self.model.lose_disks(&self.record.machines[machine].share.edges);
                        memory.highest_counts.clear();
                    }
                    Step::Send(_) | Step::Write(_) | Step::Ask { .. } => {}
                }
            }
            std::mem::take(&mut memory.safe)
        };
        slice.sort_by_key(|moment| moment.machine);
        let by_machine = slice.par_chunk_by(|a, b| a.machine == b.machine);
        let safe: Vec<_> = by_machine.flat_map_iter(take).collect();
        self.model
            .confirm_impressions(&Impressions::sum(&self.record.plan, &safe), Via::Edges(&[]));
    }

    fn answer(&self, machine: usize, memory: &mut Memory, place: u32) {
        let part = &self.record.machines[machine];
        let ((at_ms, event), score) = (&part.events()[place as usize], &self.record.score);
        let floor = memory.floors.remove(&place);
        let operator = |edge| format!("the operator, at edge {edge}, at {} s", at_ms / 1000);
        event.list().into_iter().for_each(|changes| memory.show(changes));
        match (event, floor) {
            (Event::Finished { sync, tries, is_current, .. }, Some(floor)) => {
                self.finish(machine, memory, *sync, tries, *is_current, floor);
            }
            (&Event::NotCurrent { sync, edge, is_safe, .. }, _) => {
                self.check_stale_list(machine, memory, sync, edge, is_safe);
            }
            (&Event::Counted { edge, campaign, count, is_current, .. }, Some(floor)) => {
                let before = memory.highest_counts.entry((edge, campaign)).or_default();
                match self.model.check_count(campaign, count, &floor) {
                    Ok(()) if count >= *before => *before = count,
                    Ok(()) => {
                        score.found(
                            Finding::BackwardRead,
                            operator(edge),
                            format!("count {campaign}: {before}, {count}"),
                        );
                    }
                    Err(wrong) => {
                        let kind = self.model.kind_of_wrong_count(campaign, count, is_current);
                        score.found(kind, operator(edge), wrong);
                    }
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
                    score.found(Finding::BadReply, operator(edge), wrong);
                }
            }
            (&Event::Streamed { edge, .. }, _) => {
                let (old, new) = (memory.streams.get_mut(&edge).expect("its own"), &memory.list);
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
    fn finish(
        &self,
        machine: usize,
        memory: &mut Memory,
        index: u32,
        tries: &[Try],
        is_current: bool,
        mut floor: Floor,
    ) {
        let part = &self.record.machines[machine];
        let (sync, model) = (&part.share.syncs[index as usize], &self.model);
        let header = &part.history.as_ref().expect("it has an event").header;
        let own = Impressions::of(&self.record.plan.batch(sync));
        let OpenSync { floor: first_floor, was_interrupted, stale_lists } =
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
        if is_real && was_interrupted || !is_current {
            floor = floor.or_older(first_floor);
        }

        let reader = || {
            let (kind, at_s) = (if is_real { "real" } else { "light" }, self.now - self.start);
            let (phone, edge, number) = (sync.phone, edges[tries.len() - 1], sync.number);
            format!("{kind} phone {phone}, at edge {edge}, sync {number}, at {at_s:.1?}")
        };
        let is_held_up = model.is_held_up(via);
        let is_excused = is_held_up || !is_current && model.is_held_up(Via::Any);
        let must_show = if is_excused { &Impressions::default() } else { &own };
        if let Err(wrong) = model.check_list(&memory.list, &floor, must_show) {
            let kind = model.kind_of_wrong_list(&memory.list, None, is_current);
            self.record.score.found(kind, reader(), wrong);
        } else if let Err(wrong) = memory.check_forward(model, last.iter().chain(&stale_lists)) {
            self.record.score.found(Finding::BackwardRead, reader(), wrong);
        }
        let (place, at, settled_at) = (memory.replaced.len(), self.now, floor.settled_at());
        memory.last_lists.insert(sync.phone, LastList { place, at, settled_at });
        if is_held_up { model.confirm_impressions(&own, via) } else { memory.safe.push(own) }
    }

    /// The same for a list that was not called current, which may be as old as at any edge.
    fn check_stale_list(
        &self,
        machine: usize,
        memory: &mut Memory,
        index: u32,
        edge: usize,
        is_safe: bool,
    ) {
        let model = &self.model;
        let sync = &self.record.machines[machine].share.syncs[index as usize];
        let open = &memory.open[&index];
        let (at, settled_at) = (self.now, open.floor.settled_at());
        let last = memory.last_lists.get(&sync.phone);
        let last = last.filter(|last| last.at >= settled_at && !sync.restored);
        let reader =
            format!("light phone {}, told by edge {edge} that it is not current", sync.phone);
        let is_due = is_safe && !model.is_held_up(Via::Any);
        let must_show =
            &Impressions::of(&if is_due { self.record.plan.batch(sync) } else { vec![] });
        if let Err(wrong) = model.check_list(&memory.list, &open.floor, must_show) {
            let kind = model.kind_of_wrong_list(&memory.list, None, false);
            self.record.score.found(kind, reader, wrong);
        } else if let Err(wrong) =
            memory.check_forward(model, last.into_iter().chain(&open.stale_lists))
        {
            self.record.score.found(Finding::BackwardRead, reader, wrong);
        }
        let shown = LastList { place: memory.replaced.len(), at, settled_at };
        memory.open.get_mut(&index).expect("it was sent").stale_lists.push(shown);
    }

    /// Checks that the edits explain the final tables.
    fn end(self) -> Lags {
        let (record, model, edges) = (self.record, &self.model, self.record.survivors());
        replay_at(self.now + Duration::from_millis(1));
        model.agreed();
        if let Some(tables) = &record.tables
            && let Err(wrong) = model.check_tables(tables, &model.floor())
        {
            record.score.found(Finding::WrongAtTheEnd, "the operator, at the end", wrong);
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
