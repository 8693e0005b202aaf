//! Choosing what one device lacks, and how much of that goes in one piece.
//!
//! Cost: the spans since the cursor, and the records of the span that it falls in. A cursor from
//! before this run costs a look at most rows. So does each piece of a round that has several,
//! because that goes by buckets, which every edge shares, and not by birth.

use std::ops::Range;

use bytes::Bytes;
use driftwood_flow::{Definition, RelationId, Replica};
use driftwood_lattice::{Dot, DotSet, Lattice};

use super::{
    feed::{Feed, Names},
    frontier::Frontier,
    milestones::Moment,
    selection::Selection,
    shelf::{BUCKETS, Cargo},
    values::Stay,
};
use crate::download::{
    Request,
    format::{Header, Seen, Writer, string},
    request::{Position, Resume},
};

/// A round goes through the buckets twice: for the large values, then for the records that name them.
const STEPS: u16 = 2 * BUCKETS;
/// Keeps a header within about 16 KB. As a rule no update waits.
const AWAITED_MAX: usize = 1024;

/// The piece that answers `request`. The feed shows exactly the edits that `replica` has.
pub(super) fn answer(feed: &Feed, run: u64, replica: &Replica, request: &Request) -> Vec<Bytes> {
    let seen = replica.catalog().seen();
    let budget_bytes = request.piece_bytes.min(Request::PIECE_BYTES_MAX) as usize;
    let Some(needs) = Needs::new(feed, run, seen, request) else {
        let header = Header::bare(request.relation, Seen::Unplaced);
        return Writer::default().finish(&header, &feed.codebook);
    };
    let since = needs.moment.map(|moment| moment.had);
    let (deaths, more_deaths) = match request.resume {
        Resume::Start => feed.deaths.encode(since, None, budget_bytes),
        Resume::Deaths(from) => feed.deaths.encode(since, Some(from), budget_bytes),
        Resume::Records(_) => (Vec::new(), None),
    };
    let mut writer = Writer::new(deaths);
    let answers = answer_wanted(&mut writer, feed, request, budget_bytes);
    // However many values are wanted, leave room to end the round with the latest changes.
    let room_bytes = budget_bytes.saturating_sub(writer.bytes()).max(budget_bytes / 4);
    let first_step = if let Resume::Records(step) = request.resume { step } else { 0 };
    let resume = match more_deaths {
        Some(dot) => Some(Resume::Deaths(dot)),
        None => needs.write(&mut writer, first_step, room_bytes).map(Resume::Records),
    };
    let header = Header {
        relation: request.relation,
        seen: tell(seen, needs.frontier.dots),
        position: Some(Position { run, tick: feed.tick }),
        bounds: Some(feed.bounds_digest.to_le_bytes()),
        resume,
        answers,
        awaited: if resume.is_none() { awaited(replica, request.relation) } else { Vec::new() },
    };
    writer.finish(&header, &feed.codebook)
}

/// The rows under `view` that updates wait for. A held table keeps such a row without being told.
fn awaited(replica: &Replica, view: RelationId) -> Vec<Dot> {
    let Definition::View(plan) = &replica.app()[view].definition else { return Vec::new() };
    let tables = plan.variables().into_iter().map(|id| replica.catalog().table(id));
    tables.flat_map(|table| table.waiting_cells()).map(|it| it.0).take(AWAITED_MAX).collect()
}

/// How to tell `seen` to a device that has `known`.
fn tell(seen: &DotSet, known: &DotSet) -> Seen {
    if seen == known {
        Seen::Also(DotSet::new())
    } else if seen.covers(known) {
        Seen::Also(seen.difference(known))
    } else {
        Seen::Only(seen.clone())
    }
}

/// Answers at least one wanted name, and says how many.
fn answer_wanted(
    writer: &mut Writer,
    feed: &Feed,
    request: &Request,
    budget_bytes: usize,
) -> usize {
    // The values lie all over the heap. Loops that each do one thing let the misses overlap.
    let values = Vec::from_iter(request.wanted.iter().map(|name| feed.value(name)));
    let sizes = values.iter().map(|value| value.and_then(string).map_or(0, <[u8]>::len) + 2);
    writer.reserve_answers(sizes.sum::<usize>().min(budget_bytes));
    let mut answers = 0;
    for value in values {
        writer.answer(value);
        answers += 1;
        if writer.bytes() >= budget_bytes {
            break;
        }
    }
    answers
}

/// What can be told about a device from its request.
struct Needs<'a> {
    feed: &'a Feed,
    frontier: Frontier<'a>,
    moment: Option<Moment>,
    /// It has the bounds up to this tick.
    bounds_tick: u64,
    has_values: bool,
}

impl<'a> Needs<'a> {
    fn new(feed: &'a Feed, run: u64, seen: &'a DotSet, request: &'a Request) -> Option<Self> {
        let cursor = &request.cursor;
        let tick = cursor.position.filter(|position| position.run == run).map(|p| p.tick);
        let tick = tick.filter(|tick| (feed.first_tick..=feed.tick).contains(tick));
        let has_bounds = cursor.bounds == Some(feed.bounds_digest.to_le_bytes());
        let (frontier, moment) = feed.milestones.locate(&cursor.frontier, tick)?;
        Some(Self {
            feed,
            frontier: Frontier::new(frontier, seen, feed.codebook.actors()),
            moment,
            bounds_tick: if has_bounds { feed.tick } else { tick.unwrap_or(0) },
            has_values: request.has_values,
        })
    }

    /// Writes what the device lacks from the step `first` on, and returns the first that was left out.
    fn write(&self, writer: &mut Writer, first: u16, room_bytes: usize) -> Option<u16> {
        let (values, rows, bounds) = (self.values(), self.rows(), self.bounds());
        let fits =
            first == 0 && values.bytes() + rows.bytes() + bounds.bytes() <= stretch(room_bytes);
        let end = (!fits).then(|| {
            let mut sizes = vec![0; STEPS.into()];
            let (value_sizes, record_sizes) = sizes.split_at_mut(BUCKETS.into());
            values.measure(value_sizes);
            rows.measure(record_sizes);
            bounds.measure(record_sizes);
            end_of_piece(&sizes, first, room_bytes)
        });
        let end = end.flatten();
        let steps = first..end.unwrap_or(STEPS);
        values.write(&mut writer.values, buckets(&steps, 0), None);
        rows.write(&mut writer.records, buckets(&steps, BUCKETS), Some(&self.feed.codebook));
        // Bounds change too often to be worth packing.
        bounds.write(&mut writer.records, buckets(&steps, BUCKETS), None);
        end
    }

    /// The rows with a dot beyond the frontier.
    fn rows(&self) -> Selection<'a, Names> {
        let (shelf, had) = (&self.feed.rows, self.moment.map_or(0, |moment| moment.had));
        let mut rows = Selection::new(shelf);
        for span in shelf.spans_after(had) {
            if span.ticks.start > had && self.frontier.lacks_each(&span.hull) {
                rows.add_all(span);
            } else if !self.frontier.has_all(&span.hull) {
                let has = |&dot: &_| self.frontier.contains(dot);
                rows.add_singles(span, had, |row| {
                    !(has(&row.newest) && shelf.dots(row).iter().all(has))
                });
            }
        }
        rows
    }

    /// The values that are newer than the device's last sync, or were not in the relation then.
    /// When in doubt one stays behind, as the device can ask.
    fn values(&self) -> Selection<'a, Stay> {
        let (shelf, had) = (&self.feed.values.shelf, self.moment.map_or(0, |moment| moment.had));
        let mut values = Selection::new(shelf);
        if self.has_values {
            return values;
        }
        for span in shelf.spans_after(had) {
            if span.ticks.start > had && self.frontier.lacks_each(&span.hull) {
                values.add_all(span);
                continue;
            }
            match self.moment.filter(|moment| span.ticks.end - 1 > moment.came_after) {
                Some(moment) if span.ticks.start > moment.came_after => {
                    values.add_slices(span, |segment| segment.absent_at(moment));
                }
                None if self.frontier.has_all(&span.hull) => {}
                moment => values.add_singles(span, had, |value| {
                    let was_absent =
                        |at: Moment| value.cargo.absences().iter().any(|a| at.is_in(a));
                    !self.frontier.contains(value.newest) || moment.is_some_and(was_absent)
                }),
            }
        }
        values
    }

    fn bounds(&self) -> Selection<'a, ()> {
        let mut bounds = Selection::new(&self.feed.bounds);
        for span in self.feed.bounds.spans_after(self.bounds_tick) {
            if span.ticks.start > self.bounds_tick {
                bounds.add_all(span);
            } else {
                bounds.add_singles(span, self.bounds_tick, |_| true);
            }
        }
        bounds
    }
}

/// The most that the last piece of a round may hold: a little over is better than another request.
fn stretch(room_bytes: usize) -> usize {
    room_bytes + room_bytes / 4
}

/// The first step from `first` on that does not fit. One that has records always does.
fn end_of_piece(sizes: &[usize], first: u16, room_bytes: usize) -> Option<u16> {
    let steps = (first..STEPS).map(|step| (step, sizes[usize::from(step)]));
    if steps.clone().map(|(_, size)| size).sum::<usize>() <= stretch(room_bytes) {
        return None;
    }
    let mut total = 0;
    steps.filter(|&(_, size)| size > 0).find_map(|(step, size)| {
        total += size;
        (total > size && total > room_bytes).then_some(step)
    })
}

/// The buckets among `steps`, of the pass that begins at the step `pass`.
fn buckets(steps: &Range<u16>, pass: u16) -> Range<u16> {
    let bucket = |step: u16| step.saturating_sub(pass).min(BUCKETS);
    bucket(steps.start)..bucket(steps.end)
}
