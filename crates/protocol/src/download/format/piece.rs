//! Reading a piece. It is untrusted: every length and index is checked, and what is allocated is
//! in proportion to its size. Nothing is allocated for a record.

use driftwood_flow::RelationId;
use driftwood_lattice::{Actor, Dot, DotSet, DotSetBuilder, Lattice, Level};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::{
    block::{self, Block},
    bundle::{Bundle, Contents, Part},
    record::{Field, Item, Kind, Pattern, read_large, read_string},
    removed_dots,
    varint::{Reader, Source},
};
use crate::download::{
    Cursor,
    DownloadError::{self, Malformed},
    Request,
    request::{Position, Resume, Told},
    slice::Listing,
};

/// An edge's answer to one [`Request`].
#[derive(Clone, Debug)]
pub struct Piece<'a> {
    header: Header,
    removed_dots: Reader<'a>,
    shapes: Reader<'a>,
    records: Reader<'a>,
    /// The answers to the first of the wanted names.
    answers: Vec<(Dot, Option<Field<'a>>)>,
}

/// What a piece says of itself. The lengths of its four sections follow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub(in crate::download) relation: RelationId,
    pub(in crate::download) seen: Seen,
    pub(in crate::download) position: Option<Position>,
    /// The digest of all the edge's bounds.
    pub(in crate::download) bounds: Option<[u8; 8]>,
    /// Where the round goes on, unless this is its last piece.
    pub(in crate::download) resume: Option<Resume>,
    /// How many of the wanted names are answered.
    pub(in crate::download) answers: usize,
    /// Devices store pieces as they came, and those from an earlier release have dots here.
    pub(in crate::download) unused: Vec<Dot>,
}

/// The edits that the edge had seen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Seen {
    /// Those of the request's frontier, and these.
    Also(DotSet),
    Only(DotSet),
    /// It does not know the frontier by its digest. The piece says nothing else.
    Unplaced,
    /// This is no piece. A manifest follows, in place of the rest of the header.
    Packed,
    /// As `Also`, but the piece is older than the answer that named it, so another round must follow.
    FromPack(DotSet),
    /// As `Only`, from an edge with another edition. The piece is no step of a round, and only its counts are of use.
    OtherEdition(DotSet),
}

impl Header {
    /// The header of a piece that is no step of a round.
    pub(in crate::download) fn bare(relation: RelationId, seen: Seen) -> Self {
        Self {
            relation,
            seen,
            position: None,
            bounds: None,
            resume: None,
            answers: 0,
            unused: Vec::new(),
        }
    }
}

impl<'a> Piece<'a> {
    pub(in crate::download) fn is_from_pack(&self) -> bool {
        matches!(self.header.seen, Seen::FromPack(_))
    }

    /// The edits that its edge had seen, if that edge has another edition than was asked for.
    pub(in crate::download) fn edits_of_other_edition(&self) -> Option<&DotSet> {
        if let Seen::OtherEdition(seen) = &self.header.seen { Some(seen) } else { None }
    }

    /// Reads the header of the answer to `request`. [`Self::visit`] reads and checks the rest.
    pub fn decode(request: &Request, bytes: &'a [u8]) -> Result<Self, DownloadError> {
        let mut bytes = Reader(bytes);
        let (header, lengths): (Header, [u64; 4]) = bytes.postcard()?;
        let [shapes, removed_dots, values, records] = lengths.map(|n| bytes.take(n).map(Reader));
        let goes_on = header.resume.is_none_or(|resume| resume > request.resume);
        if header.relation != request.relation || !goes_on || !bytes.is_empty() {
            return Err(Malformed);
        }
        let mut values = values?;
        let wanted = request.wanted.iter().take(header.answers);
        let answers = wanted.map(|name| Ok((name, read_large(&mut values)?)));
        let answers: Vec<_> = answers.collect::<Result<_, _>>()?;
        let is_in_order = match header.seen {
            Seen::Packed => false,
            Seen::OtherEdition(_) => true,
            Seen::Unplaced => matches!(request.cursor.frontier, Told::Digest(_)),
            _ => !answers.is_empty() || request.wanted.iter().next().is_none(),
        };
        if !is_in_order || !values.is_empty() {
            return Err(Malformed);
        }
        let (removed_dots, shapes, records) = (removed_dots?, shapes?, records?);
        Ok(Self { header, removed_dots, shapes, records, answers })
    }

    /// Makes a smaller piece from the first `bytes` of one, whose rest did not arrive.
    /// It is what the edge could have sent in less room, so any edge goes on from it. It never ends a round.
    pub fn shorten(bytes: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = Reader(bytes);
        let (mut header, lengths): (Header, [u64; 4]) = bytes.postcard().ok()?;
        if !matches!(header.seen, Seen::Also(_) | Seen::Only(_)) {
            return None;
        }
        let (shapes, removed_dots) = (bytes.take(lengths[0]).ok()?, bytes.take(lengths[1]).ok()?);
        let (mut rest, mut answers) = (bytes, 0);
        while answers < header.answers {
            let mut next = rest;
            let Ok(_) = read_large(&mut next) else { break };
            (rest, answers) = (next, answers + 1);
        }
        let values = &bytes.0[..bytes.0.len() - rest.0.len()];
        let (mut step, mut records) = (0, &[][..]);
        if answers == header.answers {
            let piece = Piece {
                header: header.clone(),
                removed_dots: Reader(removed_dots),
                shapes: Reader(shapes),
                records: rest,
                answers: Vec::new(),
            };
            // It fails at the record that is cut.
            _ = piece.walk_records::<DownloadError>(
                |_| Ok(()),
                |at, before| (step, records) = (at, &rest.0[..before]),
            );
        }
        if values.is_empty() && records.is_empty() {
            return None;
        }
        // A piece that has left out some removed dots has no records.
        let resume = Resume::Records(step);
        header.resume = Some(header.resume.map_or(resume, |it| it.min(resume)));
        header.answers = answers;
        let sections = [shapes, removed_dots, values, records];
        let head = postcard::to_stdvec(&(header, sections.map(<[u8]>::len))).ok()?;
        Some([head, sections.concat()].concat())
    }

    /// Visits the removed dots, then the values that were asked for, then everything else. After an
    /// error, forget what was visited.
    pub fn visit(&self, mut visit: impl FnMut(Item<'_, 'a>)) -> Result<(), DownloadError> {
        self.walk(|part| {
            match part {
                Part::Item(item) => visit(item),
                Part::Bundle(bundle) => bundle.visit(&mut visit)?,
            }
            Ok(())
        })
    }

    /// As [`Self::visit`], for a piece of a [slice](crate::download::slice), which has a
    /// [listing](Self::listing) where others have removed dots.
    pub fn visit_without_removed_dots(
        &self,
        visit: impl FnMut(Item<'_, 'a>),
    ) -> Result<(), DownloadError> {
        Self { removed_dots: Reader(&[]), ..self.clone() }.visit(visit)
    }

    /// Which members of a slice stay, if the piece ends a round.
    pub fn listing(&self) -> Result<Option<Listing>, DownloadError> {
        match (&self.header.seen, self.header.resume) {
            (Seen::Also(_) | Seen::Only(_), None) => { self.removed_dots }.postcard().map(Some),
            (Seen::FromPack(_), _) => Err(Malformed),
            _ => Ok(None),
        }
    }

    /// As [`Self::visit`], but leaves each [`Bundle`] for `step` to read, and stops at its first error.
    pub fn walk<E: From<DownloadError>>(
        &self,
        mut step: impl FnMut(Part<'_, 'a>) -> Result<(), E>,
    ) -> Result<(), E> {
        step(Part::Bundle(Bundle(Contents::RemovedDots(self.removed_dots))))?;
        for &(name, value) in &self.answers {
            value.map_or(Ok(()), |value| step(Part::Item(Item::Value { name, value })))?;
        }
        self.walk_records(step, |_, _| {})
    }

    /// Also tells `on_stop` the step of each stop, and how many bytes of records come before it.
    fn walk_records<E: From<DownloadError>>(
        &self,
        mut step: impl FnMut(Part<'_, 'a>) -> Result<(), E>,
        mut on_stop: impl FnMut(u16, usize),
    ) -> Result<(), E> {
        let (patterns, mut records) = (self.read_shapes()?, self.records);
        let (mut dots, mut fields) = (Vec::new(), Vec::new());
        while !records.is_empty() {
            if let Some(rest) = records.0.strip_prefix(&block::STOP) {
                let before = self.records.0.len() - records.0.len();
                records = Reader(rest);
                on_stop(records.postcard()?, before);
                continue;
            }
            let (start, shape) = (records, records.varint()?);
            if shape == block::MARK {
                let block = Block::decode(&mut records)?;
                let pattern = patterns.get(&block.shape).ok_or(Malformed)?;
                step(Part::Bundle(Bundle(Contents::Block(pattern, block))))?;
                continue;
            }
            let pattern = patterns.get(&shape).ok_or(Malformed)?;
            if let Some(layout) = pattern.plain_layout() {
                records = start;
                step(Part::Bundle(Bundle::of_run(pattern, layout, &mut records)?))?;
            } else {
                step(Part::Item(read_record(pattern, &mut records, &mut dots, &mut fields)?))?;
            }
        }
        Ok(())
    }

    /// The removed dots alone.
    pub fn removed_dots(&self) -> Result<DotSet, DownloadError> {
        let mut dead = DotSetBuilder::default();
        removed_dots::decode(self.removed_dots, |run| dead.push(run))?;
        Ok(dead.finish())
    }

    /// The cursor of a device that has everything that the edge had, if the request told `from`.
    pub(in crate::download) fn reached(&self, from: &DotSet) -> Option<Cursor> {
        let frontier = match &self.header.seen {
            Seen::Also(more) | Seen::FromPack(more) => from.clone().joined(more),
            Seen::Only(seen) => seen.clone(),
            Seen::Unplaced | Seen::Packed | Seen::OtherEdition(_) => return None,
        };
        Some(Cursor { frontier, position: self.header.position, bounds: self.header.bounds })
    }

    pub(in crate::download) fn resume(&self) -> Option<Resume> {
        self.header.resume
    }

    /// The wanted names that no row of the edge's view uses.
    pub(in crate::download) fn refused(&self) -> impl Iterator<Item = Dot> {
        self.answers.iter().filter(|(_, value)| value.is_none()).map(|&(name, _)| name)
    }

    fn read_shapes(&self) -> Result<HashMap<u64, Pattern>, DownloadError> {
        let mut bytes = self.shapes;
        let actors = bytes.postcard::<Vec<(u32, Actor)>>()?.into_iter().collect();
        let mut patterns = HashMap::default();
        while !bytes.is_empty() {
            patterns.insert(bytes.varint()?, Pattern::new(bytes.postcard()?, &actors)?);
        }
        Ok(patterns)
    }
}

#[inline]
pub(super) fn read_record<'buffer, 'piece>(
    pattern: &Pattern,
    record: &mut impl Source<'piece>,
    dots: &'buffer mut Vec<Dot>,
    fields: &'buffer mut Vec<Field<'piece>>,
) -> Result<Item<'buffer, 'piece>, DownloadError> {
    pattern.read(record, dots, fields)?;
    match (pattern.shape.kind, dots.as_slice()) {
        (Kind::Derivation { carrier }, support) => {
            Ok(Item::Derivation { carrier: carrier.into(), row: fields, support })
        }
        (Kind::Shadow, &[loser, winner]) => Ok(Item::Shadow { loser, winner }),
        (Kind::Bound { tally, down }, []) => {
            let level =
                Level { up: record.varint()?, down: if down { record.varint()? } else { 0 } };
            Ok(Item::Bound { tally, key: fields, level })
        }
        (Kind::Value { is_text, length }, &[name]) => {
            let length = length.map_or_else(|| record.varint(), Ok)?;
            Ok(Item::Value { name, value: read_string(record, length, is_text)? })
        }
        _ => Err(Malformed),
    }
}
