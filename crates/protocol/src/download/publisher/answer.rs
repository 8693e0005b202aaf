//! Choosing what one device lacks, and how much of that goes in one piece.
//!
//! Cost: that of [selecting](super::selection), and a copy of what is sent. The rows and bounds of a small
//! piece are copied straight from their logs. Each piece of a round
//! that has several selects again, because it goes by buckets, which every edge shares, and not by birth.

use bytes::Bytes;
use driftwood_flow::Replica;
use driftwood_lattice::{Dot, DotSet, Lattice};

use super::{
    feed::Feed,
    frontier::Frontier,
    ordered_log::BUCKETS,
    past_frontiers::Moment,
    selection::{STEPS, SelectedRecord, length, sorted_by_group},
};
use crate::download::{
    Request,
    format::{Codebook, Header, Section, Seen, Writer, string},
    request::{Position, Resume},
};

/// The most records between two stops of a piece, unless they are of one step: as much as a part of a pack.
const STOP_BYTES: usize = 64 << 10;

/// How long a stop itself may be.
const STOP_LENGTH_MAX: usize = 4;

/// The piece that answers `request`. The feed shows exactly the edits that `replica` has.
///
/// With `told`, the header says that in place of how those edits compare with the cursor.
pub(super) fn answer(
    feed: &Feed,
    run: u64,
    replica: &Replica,
    request: &Request,
    told: Option<Seen>,
) -> Vec<Bytes> {
    match Needs::new(feed, run, replica.catalog().seen(), request) {
        Some(needs) => needs.piece(told),
        None => {
            let header = Header::bare(request.relation, Seen::Unplaced);
            Writer::default().finish(&header, &feed.codebook)
        }
    }
}

/// How to tell `seen` to a device that has `known`.
pub(super) fn tell(seen: &DotSet, known: &DotSet) -> Seen {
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
pub(super) struct Needs<'a> {
    feed: &'a Feed,
    run: u64,
    seen: &'a DotSet,
    pub request: &'a Request,
    pub frontier: Frontier<'a>,
    pub moment: Option<Moment>,
    /// Its position, if that is in this feed.
    pub tick: Option<u64>,
    /// It has the bounds up to this tick.
    bounds_tick: u64,
}

impl<'a> Needs<'a> {
    pub fn new(feed: &'a Feed, run: u64, seen: &'a DotSet, request: &'a Request) -> Option<Self> {
        let cursor = &request.cursor;
        let tick = feed.tick_of(request, run);
        let has_bounds = cursor.bounds == Some(feed.bounds_digest.to_le_bytes());
        let (frontier, moment) = feed.past_frontiers.locate(&cursor.frontier, tick)?;
        Some(Self {
            feed,
            run,
            seen,
            request,
            frontier: Frontier::new(frontier, seen, feed.codebook.actors()),
            moment,
            tick,
            bounds_tick: if has_bounds { feed.tick } else { tick.unwrap_or(0) },
        })
    }

    /// The piece that answers the request: see [`answer`].
    pub fn piece(&self, told: Option<Seen>) -> Vec<Bytes> {
        let Self { feed, request, .. } = *self;
        let budget_bytes = request.piece_bytes.min(Request::PIECE_BYTES_MAX) as usize;
        let (removed_dots, more_removed_dots) = self.removed_dots(budget_bytes);
        let mut writer = Writer::new(removed_dots);
        let answers = answer_wanted(&mut writer, feed, request, budget_bytes);
        // However many values are wanted, leave room to end the round with the latest changes.
        let room_bytes = budget_bytes.saturating_sub(writer.bytes()).max(budget_bytes / 4);
        let first_step = if let Resume::Records(step) = request.resume { step } else { 0 };
        let resume = match more_removed_dots {
            Some(dot) => Some(Resume::RemovedDots(dot)),
            None => self.write(&mut writer, first_step, room_bytes).map(Resume::Records),
        };
        let header = self.header();
        let header = Header { seen: told.unwrap_or(header.seen), resume, answers, ..header };
        writer.finish(&header, &feed.codebook)
    }

    /// The header of a piece that ends the round, and answers no wanted names.
    pub fn header(&self) -> Header {
        Header {
            position: Some(Position { run: self.run, tick: self.feed.tick }),
            bounds: Some(self.feed.bounds_digest.to_le_bytes()),
            ..Header::bare(self.request.relation, tell(self.seen, self.frontier.dots))
        }
    }

    /// The removed dots for this piece, and where to go on if some were left out.
    pub fn removed_dots(&self, budget_bytes: usize) -> (Vec<Bytes>, Option<Dot>) {
        let (all, since) = (&self.feed.removed_dots, self.moment.map(|moment| moment.had));
        match self.request.resume {
            Resume::Start => all.encode(since, None, budget_bytes),
            Resume::RemovedDots(from) => all.encode(since, Some(from), budget_bytes),
            Resume::Records(_) => (Vec::new(), None),
        }
    }

    /// Writes what the device lacks from the step `first` on, and returns the first that was left out.
    pub fn write(&self, writer: &mut Writer, first: u16, room_bytes: usize) -> Option<u16> {
        let Self { feed, frontier, bounds_tick, .. } = self;
        // Packing rows into bits saves a third, but takes far longer than copying them. So it is only
        // for the rare large download that has no pack, and not for each small sync after a bulk edit.
        let packing = |rows| (rows >= feed.rows.len() / 2).then_some(&feed.codebook);
        let (mut records, had, end) = (self.values_after(0), self.had(), self.request.end());
        let (value_bytes, row_bytes) = (length(&records), feed.row_bytes_after(had, *bounds_tick));
        // Rows that all come between the same two stops need no order.
        if row_bytes <= stop_bytes(room_bytes)
            && value_bytes + row_bytes <= room_bytes
            && first <= BUCKETS
            && end.is_none()
            && packing(feed.rows.most_after(had) + feed.bounds.most_after(*bounds_tick)).is_none()
        {
            write_records(writer, records, first, room_bytes, |_| None);
            if writer.values.bytes() > 0 && value_bytes + row_bytes > stop_bytes(room_bytes) {
                writer.values.stop(BUCKETS);
            }
            feed.copy_rows(&mut writer.records, had, frontier, *bounds_tick);
            return None;
        }
        feed.select_rows(&mut records, had, frontier);
        feed.select_bounds(&mut records, *bounds_tick);
        if let Some(end) = end {
            records.retain(|record| record.step < end);
        }
        write_records(writer, records, first, room_bytes, packing).or(end)
    }

    /// Copies all that the device lacks of what came after `tick`, with the large values first.
    pub fn copy_after(&self, tick: u64, section: &mut Section) {
        self.values_after(tick).iter().for_each(|value| section.copy(value.shape, value.bytes));
        let (had, bounds_tick) = (self.had().max(tick), self.bounds_tick.max(tick));
        self.feed.copy_rows(section, had, &self.frontier, bounds_tick);
    }

    /// The device has every row up to this tick.
    fn had(&self) -> u64 {
        self.moment.map_or(0, |moment| moment.had)
    }

    /// The large values that came after `tick`, and that the device lacks.
    fn values_after(&self, tick: u64) -> Vec<SelectedRecord<'a>> {
        let (Self { feed, frontier, .. }, mut records) = (self, Vec::new());
        let had = self.had().max(tick);
        // It lacks the values that are newer than its last sync, or were not in the relation then.
        // When in doubt one stays behind, as the device can ask.
        match self.moment {
            _ if self.request.has_values => {}
            Some(moment) => feed.select_values(&mut records, had, |value| {
                !frontier.contains(value.newest)
                    || value.cargo.absences().iter().any(|absence| moment.is_in(absence))
            }),
            None => feed.select_new_values(&mut records, frontier),
        }
        records
    }
}

/// Writes as many as fit of `records`, whose large values come first, from the step `first` on. Returns
/// the first step that was left out. `packing` is told how many rows fit, and may give a codebook to pack them.
pub(super) fn write_records<'a>(
    writer: &mut Writer,
    mut records: Vec<SelectedRecord>,
    first: u16,
    room_bytes: usize,
    packing: impl FnOnce(usize) -> Option<&'a Codebook>,
) -> Option<u16> {
    if first > 0 {
        records.retain(|record| record.step >= first);
    }
    let end = end_of_piece(&records, room_bytes);
    if let Some(end) = end {
        records.retain(|record| record.step < end);
    }
    let packing = packing(records.iter().filter(|record| !record.is_value()).count());
    let stops = Vec::from_iter(cuts(&records, stop_bytes(room_bytes)));
    if !stops.is_empty() {
        let stops_before = |step| stops.partition_point(|&stop| stop <= step);
        records = sorted_by_group(&records, stops.len() + 1, stops_before);
    }
    let (values, rows) = records.split_at(records.partition_point(SelectedRecord::is_value));
    writer.values.reserve(length(values) + STOP_LENGTH_MAX * stops.len());
    writer.records.reserve(length(rows) + STOP_LENGTH_MAX * stops.len());
    let mut rest = &records[..];
    for stop in stops.into_iter().map(Some).chain([None]) {
        let before = rest.partition_point(|record| stop.is_none_or(|stop| record.step < stop));
        let stretch = rest.split_off(..before).expect("it is within the records");
        let (values, rows) = stretch.split_at(stretch.partition_point(SelectedRecord::is_value));
        values.iter().for_each(|value| writer.values.copy(value.shape, value.bytes));
        if let Some(codebook) = packing {
            let rows = rows.iter().map(|row| (row.shape, row.bytes[0]));
            writer.records.pack(rows.collect(), codebook);
        } else {
            rows.iter().for_each(|row| writer.records.copy(row.shape, row.bytes));
        }
        let section = if rows.is_empty() { &mut writer.values } else { &mut writer.records };
        stop.inspect(|&step| section.stop(step));
    }
    end
}

fn stop_bytes(room_bytes: usize) -> usize {
    STOP_BYTES.min(room_bytes / 2)
}

/// The most that the last piece of a round may hold: a little over is better than another request.
pub(super) fn stretch(room_bytes: usize) -> usize {
    room_bytes + room_bytes / 4
}

/// The first step that does not fit. The first that has records always does.
fn end_of_piece(records: &[SelectedRecord], room_bytes: usize) -> Option<u16> {
    (length(records) > stretch(room_bytes)).then(|| cuts(records, room_bytes).next()).flatten()
}

/// The steps at which to cut `records` so that each part fits in `room_bytes`, or is only one step.
fn cuts(records: &[SelectedRecord], room_bytes: usize) -> impl Iterator<Item = u16> + use<> {
    let mut sizes = Vec::new();
    if length(records) > room_bytes {
        sizes.resize(STEPS.into(), 0);
        records.iter().for_each(|record| sizes[usize::from(record.step)] += record.len());
    }
    let mut total = 0;
    (0..STEPS).zip(sizes).filter(|&(_, size)| size > 0).filter_map(move |(step, size)| {
        let is_cut = total > 0 && total + size > room_bytes;
        total = if is_cut { size } else { total + size };
        is_cut.then_some(step)
    })
}
