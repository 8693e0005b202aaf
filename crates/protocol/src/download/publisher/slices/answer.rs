//! Choosing what one device lacks of its slice.
//!
//! Invariant: each row, value and bound in an answer belongs to the slice of the caller's claims,
//! whatever the request says. Cost: a pass over that slice, and a copy of what is sent.

use std::{hint::black_box, ops::Range};

use bytes::Bytes;
use driftwood_flow::{Claims, Key, RelationId, Slices};
use driftwood_lattice::DotSet;

use super::{Row, SliceFeed, values::LargeValue};
use crate::download::{
    Request,
    format::{Codebook, Header, Seen, Writer, string},
    publisher::{
        answer::{tell, write_records},
        frontier::Frontier,
        ordered_log::BUCKETS,
        past_frontiers::Moment,
        selection::SelectedRecord,
    },
    request::{Position, Resume},
    slice::{Listing, checksum, member_hash},
};

/// Whose slice is asked for, and of what.
#[derive(Clone, Copy)]
pub(super) struct Asked<'a> {
    pub claims: &'a Claims,
    pub slices: &'a Slices,
    /// The edits that the feed shows.
    pub seen: &'a DotSet,
    pub run: u64,
    /// Whether the device has shown edits beyond those.
    pub is_ahead: bool,
}

/// The members of one slice.
struct Members {
    all: Vec<Member>,
    /// The records of their memberships, one after another.
    memberships: Vec<u8>,
}

struct Member {
    id: u32,
    hash: u64,
    /// Whether the device's frontier has the dots of its membership.
    was_admitted: bool,
    /// Where its membership's record is, and that record's shape.
    membership: Option<(Range<u32>, u32)>,
}

/// What can be told about a device from its request.
struct Device<'a> {
    frontier: Frontier<'a>,
    moment: Option<Moment>,
    /// When it last synced, if that was with this run.
    tick: Option<u64>,
}

impl SliceFeed {
    /// The piece that answers `request`. In another edition than the device's, it has only bounds.
    pub(super) fn answer(
        &mut self,
        request: &Request,
        asked: Asked,
        is_same_edition: bool,
    ) -> Vec<Bytes> {
        let position = request.cursor.position.filter(|position| position.run == asked.run);
        let tick =
            position.map(|it| it.tick).filter(|it| (self.first_tick..=self.tick).contains(it));
        let Some((known, moment)) = self.past_frontiers.locate(&request.cursor.frontier, tick)
        else {
            let header = Header::bare(request.relation, Seen::Unplaced);
            return Writer::default().finish(&header, &self.codebook);
        };

        let members = Members::find(asked, known, &self.rows, &mut self.codebook);
        let mut bounds = self.looked_up(&members.all);
        let scanned = asked.slices.scanned_keys(asked.claims);
        let scanned = Vec::from_iter(scanned.iter().filter_map(|it| self.bounds.exact_slot(it)));
        let digests = bounds.iter().chain(&scanned).map(|&slot| self.bounds.digest(slot));
        let digest = checksum(digests).to_le_bytes();

        let budget_bytes = request.piece_bytes.min(Request::PIECE_BYTES_MAX) as usize;
        let mut writer = Writer::default();
        let answers = self.answer_wanted(&mut writer, request, &members, budget_bytes);
        let frontier = Frontier::new(known, asked.seen, self.codebook.actors());
        let device = Device { frontier, moment, tick };
        let (unsent, sent) = self.divide(&members.all, &device);
        let mut records = Vec::new();
        if is_same_edition {
            if !request.has_values {
                records = self.select_values(&sent, &device);
            }
            records
                .extend(sent.iter().map(|it| self.record(it, &members.memberships, &mut writer)));
        }
        if request.cursor.bounds != Some(digest) {
            // A row that has just entered may look up an old count. A key never changes slices.
            let had = tick.unwrap_or(0);
            bounds.extend(scanned.into_iter().filter(|&slot| self.bounds.rose_after(slot, had)));
            records.extend(distinct(bounds).into_iter().map(|slot| self.bounds.record(slot)));
        }

        // However many values are wanted, leave room to end the round with the latest changes.
        let room_bytes = budget_bytes.saturating_sub(writer.bytes()).max(budget_bytes / 4);
        let first_step = if let Resume::Records(step) = request.resume { step } else { 0 };
        read_ahead(records.iter().take_while(|it| it.is_value()).map(|it| touch(it.bytes[1])));
        let end = write_records(&mut writer, records, first_step, room_bytes, |_| None);
        if let Some(cursor) = request.slice.as_ref().filter(|_| is_same_edition && end.is_none()) {
            let whole = checksum(members.all.iter().map(|member| member.hash));
            let listing = Listing::new(cursor, &unsent, whole);
            let shadows = asked.is_ahead.then(|| asked.slices.shadows());
            writer.set_listing(&listing.with_shadows(shadows));
        }
        let header = Header {
            relation: request.relation,
            seen: match is_same_edition {
                true => tell(asked.seen, known),
                false => Seen::OtherEdition(asked.seen.clone()),
            },
            position: Some(Position { run: asked.run, tick: self.tick }),
            bounds: Some(digest),
            resume: end.map(Resume::Records),
            answers,
            unused: Vec::new(),
        };
        writer.finish(&header, &self.codebook)
    }

    /// Tells whether a row of the slice looks up a key.
    pub(super) fn looks_up<'a>(
        &'a self,
        slices: &Slices,
        claims: &Claims,
    ) -> impl Fn(&(RelationId, Key)) -> bool + use<'a> {
        // Between two steps, the index may have rows that the feed does not.
        let bounds = |id| self.rows.get(id as usize).map_or(&[][..], Row::bounds);
        let members = slices.members(claims);
        let slots = members.iter().flat_map(|it| bounds(it.id));
        let slots = distinct(slots.copied().collect());
        move |place| {
            let is_own = |place: &_| {
                self.bounds.slots_of(place).iter().any(|it| slots.binary_search(&it.1).is_ok())
            };
            is_own(place) || place.1.on_any_day().is_some_and(|key| is_own(&(place.0, key)))
        }
    }

    /// The hashes of the members that the device has, and the members that it lacks.
    fn divide<'a>(&self, members: &'a [Member], device: &Device) -> (Vec<u64>, Vec<&'a Member>) {
        let mut unsent = Vec::with_capacity(members.len());
        let mut sent = Vec::with_capacity(members.len());
        for member in members {
            match member.was_admitted && device.has_row(self.row(member)) {
                true => unsent.push(member.hash),
                false => sent.push(member),
            }
        }
        (unsent, sent)
    }

    /// The slots of the bounds that these members look up, but for those at the bottom. Some may repeat.
    fn looked_up(&self, members: &[Member]) -> Vec<u32> {
        let mut slots = Vec::with_capacity(members.len());
        for &slot in members.iter().flat_map(|member| self.row(member).bounds()) {
            self.bounds.with_days(slot).for_each(|slot| slots.push(slot));
        }
        slots.retain(|&slot| self.bounds.digest(slot) != 0);
        slots
    }

    /// Answers at least one wanted name, and says how many. Names can be guessed, so one of another
    /// slice gets the same answer as one that nothing has.
    fn answer_wanted(
        &self,
        writer: &mut Writer,
        request: &Request,
        members: &Members,
        budget_bytes: usize,
    ) -> usize {
        if request.wanted.0.is_empty() {
            return 0;
        }
        let own = members.all.iter().flat_map(|member| self.row(member).values());
        let (own, mut answers) = (distinct(own.copied().collect()), 0);
        for name in request.wanted.iter() {
            let slot = self.values.find(name, &self.codebook);
            let slot = slot.filter(|slot| own.binary_search(slot).is_ok());
            writer.answer(slot.map(|slot| &self.values.get(slot).value));
            answers += 1;
            if writer.bytes() >= budget_bytes {
                break;
            }
        }
        answers
    }

    /// The values of the `sent` members that the device lacks. When in doubt one stays behind, as the
    /// device can ask.
    fn select_values(&self, sent: &[&Member], device: &Device) -> Vec<SelectedRecord<'_>> {
        let has_values = |it: &Member| it.was_admitted && device.is_later(self.row(it).values_tick);
        let in_doubt = Vec::from_iter(sent.iter().filter(|member| !has_values(member)));
        let values = in_doubt.iter().flat_map(|member| self.row(member).values());
        let values = Vec::from_iter(values.map(|&slot| self.values.get(slot)));
        read_ahead(values.iter().map(|value| value.name.actor as usize ^ value.absences.len()));
        read_ahead(values.iter().filter_map(|it| it.absences.first()).map(|it| it.end as usize));

        let mut slots = Vec::with_capacity(values.len());
        for member in in_doubt {
            let lacks = |&&slot: &&u32| !member.was_admitted || device.lacks(self.values.get(slot));
            slots.extend(self.row(member).values().iter().filter(lacks));
        }
        let slots = distinct(slots);
        read_ahead(
            slots.iter().filter_map(|&it| string(&self.values.get(it).value)).map(<[u8]>::len),
        );
        slots.into_iter().map(|slot| self.values.record(slot)).collect()
    }

    /// A member's row, followed by its membership.
    fn record<'a>(
        &'a self,
        member: &Member,
        memberships: &'a [u8],
        writer: &mut Writer,
    ) -> SelectedRecord<'a> {
        let membership = member.membership.as_ref().map_or(&[][..], |(range, shape)| {
            writer.records.declare(*shape);
            &memberships[range.start as usize..range.end as usize]
        });
        let (row, step) = (self.row(member), BUCKETS + member.hash as u16 % BUCKETS);
        SelectedRecord { step, shape: row.shape, bytes: [&row.bytes, membership] }
    }

    #[inline]
    fn row(&self, member: &Member) -> &Row {
        &self.rows[member.id as usize]
    }
}

impl Members {
    fn find(asked: Asked, known: &DotSet, rows: &[Row], codebook: &mut Codebook) -> Self {
        let found = asked.slices.members(asked.claims);
        let own = found.iter().map(|member| &rows[member.id as usize]);
        read_ahead(own.map(|row| row.hash as usize ^ row.bytes.len()));

        let mut memberships = Vec::new();
        let all = Vec::from_iter(found.iter().map(|member| {
            let (id, dots) = (member.id, member.membership());
            let start = memberships.len() as u32;
            let shape = codebook.membership(dots, &mut memberships);
            Member {
                id,
                hash: member_hash(rows[id as usize].hash, dots),
                was_admitted: dots.iter().all(|&dot| known.contains(dot)),
                membership: shape.map(|shape| (start..memberships.len() as u32, shape)),
            }
        }));
        Self { all, memberships }
    }
}

impl Device<'_> {
    #[inline]
    fn has_row(&self, row: &Row) -> bool {
        // Under `NOT EXISTS`, a row's next match takes the place of one that has gone, and has no new dot.
        let is_new = self.tick.is_some_and(|tick| row.tick > tick);
        let has = |&dot: &_| self.frontier.contains(dot);
        self.is_later(row.tick) || !is_new && row.newest.iter().chain(&row.dots).all(has)
    }

    /// Whether it certainly synced after this tick.
    #[inline]
    fn is_later(&self, tick: u64) -> bool {
        self.moment.is_some_and(|moment| tick <= moment.had)
    }

    fn lacks(&self, value: &LargeValue) -> bool {
        let was_absent = |moment: Moment| value.absences.iter().any(|it| moment.is_in(it));
        !self.frontier.contains(value.name) || self.moment.is_some_and(was_absent)
    }
}

/// What one slice needs lies all over the heap, and a loop with branches waits for one miss of the
/// cache at a time. A loop that only reads lets them overlap, so one runs first.
#[inline]
fn read_ahead(reads: impl Iterator<Item = usize>) {
    black_box(reads.fold(0, |all, read| all ^ read));
}

/// Reads the first few lines of the cache that `bytes` lie in, with no branch on how many there are.
#[inline]
fn touch(bytes: &[u8]) -> usize {
    let Some(last) = bytes.len().checked_sub(1) else { return 0 };
    let at = |line: usize| bytes[last.min(64 * line)];
    usize::from(at(0) ^ at(1) ^ at(2) ^ at(3) ^ at(4))
}

fn distinct(mut slots: Vec<u32>) -> Vec<u32> {
    slots.sort_unstable();
    slots.dedup();
    slots
}
