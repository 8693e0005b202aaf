//! All machines' events as one sequence.
//!
//! Invariant: clocks' errors only ever favour the system. Whatever was sent or asked is moved
//! earlier by the error, and whatever was answered is moved later.

use rayon::prelude::*;

use super::{
    Event, RunRecord,
    counts::{Counted, Fate},
    to_ms,
};

/// One step of the replay.
pub struct Moment {
    pub at_ms: i64,
    pub machine: usize,
    pub step: Step,
}

#[derive(Clone, Copy)]
pub enum Step {
    /// This sync's batch left its phone, or may have.
    Send(u32),
    /// This write was sent, or may have been.
    Write(u32),
    /// Something that the event at this place in the history answers was asked of an edge.
    Ask { event: u32, edge: u32 },
    /// The event at this place in the history.
    Answer(u32),
    /// The machine's disks are gone.
    LoseDisks,
}

/// All that happened, in order.
pub fn moments(record: &RunRecord, counted: &Counted) -> Vec<Moment> {
    let (mut moments, error_ms) = (Vec::new(), record.clock_error_ms);
    for (machine, part) in record.machines.iter().enumerate() {
        let mut add = |at_ms, step| moments.push(Moment { at_ms, machine, step });
        let (mut sent, mut written) =
            (vec![false; part.share.syncs.len()], vec![false; part.share.writes.len()]);
        for (place, (at_ms, event)) in (0..).zip(part.events()) {
            let mut ask = |edge, ago_ms| {
                let step = Step::Ask { event: place, edge: edge as u32 };
                add(at_ms - i64::from(ago_ms) - error_ms, step);
            };
            match *event {
                Event::Sent { sync } => {
                    sent[sync as usize] = true;
                    add(at_ms - error_ms, Step::Send(sync));
                }
                Event::Writing { write } => {
                    written[write as usize] = true;
                    add(at_ms - error_ms, Step::Write(write));
                }
                Event::Finished { ref tries, .. } => {
                    tries.iter().filter(|it| it.answered).for_each(|it| ask(it.edge, it.ago_ms));
                    add(at_ms + error_ms, Step::Answer(place));
                }
                Event::Counted { edge, asked_ago_ms, .. } => {
                    ask(edge, asked_ago_ms);
                    add(at_ms + error_ms, Step::Answer(place));
                }
                _ => add(at_ms + error_ms, Step::Answer(place)),
            }
        }
        for (index, sync) in (0..).zip(&part.share.syncs) {
            let is_absent = || counted.fates.get(&(machine, index)) == Some(&Fate::Absent);
            if !sent[index as usize] && part.may_be_unrecorded(sync.due_s) && !is_absent() {
                add(to_ms(sync.due_s) - error_ms, Step::Send(index));
            }
        }
        for (write, edits) in (0..).zip(&part.share.writes) {
            if !written[write as usize] && part.may_be_unrecorded(edits[0].due_s) {
                add(to_ms(edits[0].due_s) - error_ms, Step::Write(write));
            }
        }
        let losses = record.faults.iter().filter(|fault| fault.kind.loses_the_disk());
        for fault in losses.filter(|fault| fault.machines.contains(&machine)) {
            add(fault.over_ms + error_ms, Step::LoseDisks);
        }
    }
    // Stable, so that each machine's answers stay in the order of its lists.
    moments.par_sort_by_key(|moment| moment.at_ms);
    moments
}
