//! The tail of a pack: the answer to a device that has just that pack.
//!
//! Counts move between any two syncs, so no two devices get the same tail. But each tail is nearly the
//! one before. So its records are selected once, as a *body*, and later ones are put in front of that.
//!
//! Invariant: it has every record that a fresh answer would have. Any other is of a row that its
//! removed dots kill, or is a bound that it also has higher.
//! Cost: that of what has changed since the last device, five times over at most.

use bytes::Bytes;
use driftwood_flow::Edition;

use super::{Source, length};
use crate::download::{
    Cursor, Request,
    format::{Section, SharedRecords, Writer},
    pack::Manifest,
    publisher::{
        answer::{self, Needs},
        selection::SelectedRecord,
    },
};

/// The body is selected again once the later records are larger than its size divided by this.
const BODY_PER_LATER: usize = 4;

/// A tail that no device has had for so many rounds gives its memory back.
const IDLE_ROUNDS_MAX: u32 = 8;

pub(super) struct Tail {
    /// What a device asks once it has the pack.
    request: Request,
    /// The feed's tick when the piece was put together, and the piece.
    piece: Option<(u64, Vec<Bytes>)>,
    /// Absent if the records did not fit in one piece.
    body: Option<SharedRecords>,
    later: Section,
    /// Its removed dots, after the tick of the last of them. Counts move far more often than dots die.
    removed_dots: Option<(u64, Vec<Bytes>)>,
    idle_rounds: u32,
}

impl Tail {
    pub fn new(edition: Edition, Manifest { also, position, bounds, .. }: &Manifest) -> Self {
        let cursor = Cursor { frontier: also.clone(), position: None, bounds: Some(*bounds) };
        // With its position from the start, a long frontier would be told by its digest.
        let mut request = Request::first(edition, cursor, Request::PIECE_BYTES);
        request.cursor.position = Some(*position);
        let (piece, body, later, removed_dots) = Default::default();
        Self { request, piece, body, later, removed_dots, idle_rounds: 0 }
    }

    pub fn on_round(&mut self) {
        self.idle_rounds += 1;
        if self.idle_rounds > IDLE_ROUNDS_MAX {
            (self.piece, self.body, self.later, self.removed_dots) = Default::default();
        }
    }

    /// The tail as of now, or its first piece of the usual size.
    pub fn piece(&mut self, source: Source) -> &[Bytes] {
        self.idle_rounds = 0;
        let piece = match self.piece.take() {
            Some((tick, piece)) if tick == source.feed.tick => piece,
            last => self
                .extend(last.map(|(tick, _)| tick), source)
                .unwrap_or_else(|| self.first_piece_of(Request::PIECE_BYTES, source)),
        };
        &self.piece.insert((source.feed.tick, piece)).1
    }

    /// The last [`Self::piece`], with these `values` in front. `None` if it was one of several.
    pub fn piece_with(&self, values: &[SelectedRecord], source: Source) -> Option<Vec<Bytes>> {
        let needs =
            Needs::new(source.feed, source.run, source.replica.catalog().seen(), &self.request)?;
        self.assemble(values, &needs, source)
    }

    /// The first piece of about `piece_bytes`, built afresh.
    pub fn first_piece_of(&self, piece_bytes: u32, source: Source) -> Vec<Bytes> {
        let request = Request { piece_bytes, ..self.request.clone() };
        answer::answer(source.feed, source.run, source.replica, &request, None)
    }

    /// Adds the records from after the tick `last`. `None` if the tail needs several pieces.
    fn extend(&mut self, last: Option<u64>, source: Source) -> Option<Vec<Bytes>> {
        let Source { feed, run, replica } = source;
        let kept = self.body.take().zip(last);
        let needs = Needs::new(feed, run, replica.catalog().seen(), &self.request)?;
        let budget_bytes = Request::PIECE_BYTES as usize;
        let died_at = feed.removed_dots.last_tick();
        if self.removed_dots.as_ref().is_none_or(|(tick, _)| *tick != died_at) {
            let (removed_dots, None) = needs.removed_dots(budget_bytes) else { return None };
            self.removed_dots = Some((died_at, removed_dots));
        }
        let room_bytes = budget_bytes.saturating_sub(length(&self.removed_dots.as_ref()?.1));

        let body = kept.and_then(|(body, last)| {
            needs.copy_after(last, &mut self.later);
            let later_bytes = self.later.bytes();
            let is_fresh = later_bytes <= body.bytes() / BODY_PER_LATER;
            (is_fresh && body.bytes() + later_bytes <= room_bytes).then_some(body)
        });
        self.body = body.or_else(|| {
            self.later = Section::default();
            let mut body = Writer::default();
            needs.write(&mut body, 0, room_bytes).is_none().then(|| body.into_shared())
        });
        self.assemble(&[], &needs, source)
    }

    fn assemble(
        &self,
        values: &[SelectedRecord],
        needs: &Needs,
        source: Source,
    ) -> Option<Vec<Bytes>> {
        let mut writer = Writer::new(self.removed_dots.clone()?.1);
        values.iter().for_each(|value| writer.values.copy(value.shape, value.bytes));
        // The body has stops, and each says that all records of earlier steps have come. So it goes last.
        (writer.records, writer.shared) = (self.later.clone(), self.body.clone()?);
        Some(writer.finish(&needs.header(), &source.feed.codebook))
    }
}
