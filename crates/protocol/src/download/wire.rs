//! Conversions for downloads and pack manifests, to and from their types in `device.proto`.

use bytes::Bytes;
use driftwood_flow::RelationId;
use driftwood_lattice::Actor;
use driftwood_wire::device::{self as proto, download};

use super::{
    Cursor, PackId, Request,
    pack::{Manifest, PartName},
    request::{Position, Resume, Told, Wanted},
    slice::{BUCKETS_MAX, SliceCursor},
};
use crate::wire::{Wire, WireError, or_default, required, unless_default};

impl Wire for Request {
    type Proto = proto::Download;

    fn to_wire(&self) -> Self::Proto {
        proto::Download {
            relation: self.relation.0,
            form: self.form,
            frontier: Some(match &self.cursor.frontier {
                Told::Whole(dots) => download::Frontier::FrontierDots(dots.to_wire()),
                Told::Digest(it) => download::Frontier::FrontierDigest(u64::from_le_bytes(*it)),
            }),
            position: self.cursor.position.to_wire(),
            bounds_digest: self.cursor.bounds.map(u64::from_le_bytes),
            has_values: self.has_values,
            resume: match self.resume {
                Resume::Start => None,
                Resume::RemovedDots(it) => Some(download::Resume::ResumeRemovedDots(it.to_wire())),
                Resume::Records(step) => Some(download::Resume::ResumeStep(step.into())),
            },
            wanted: unless_default(&self.wanted),
            piece_bytes: self.piece_bytes,
            slice: self.slice.to_wire(),
            spare_bytes: self.spare_bytes,
            until_step: self.until_step.map(u32::from),
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let frontier = match proto.frontier.ok_or(WireError::Unknown)? {
            download::Frontier::FrontierDots(dots) => Told::Whole(Wire::from_wire(dots)?),
            download::Frontier::FrontierDigest(digest) => Told::Digest(digest.to_le_bytes()),
        };
        let position = Wire::from_wire(proto.position)?;
        let bounds = proto.bounds_digest.map(u64::to_le_bytes);
        Ok(Self {
            relation: RelationId(proto.relation),
            form: proto.form,
            cursor: Cursor { frontier, position, bounds },
            has_values: proto.has_values,
            resume: match proto.resume {
                None => Resume::Start,
                Some(download::Resume::ResumeRemovedDots(dot)) => {
                    Resume::RemovedDots(Wire::from_wire(dot)?)
                }
                Some(download::Resume::ResumeStep(step)) => Resume::Records(narrow(step)?),
            },
            wanted: or_default(proto.wanted)?,
            piece_bytes: proto.piece_bytes,
            slice: Wire::from_wire(proto.slice)?,
            spare_bytes: proto.spare_bytes,
            until_step: proto.until_step.map(narrow).transpose()?,
        })
    }
}

impl Wire for SliceCursor {
    type Proto = proto::SliceCursor;

    fn to_wire(&self) -> Self::Proto {
        proto::SliceCursor { id: self.id, checksums: self.checksums.clone() }
    }

    fn from_wire(proto::SliceCursor { id, checksums }: Self::Proto) -> Result<Self, WireError> {
        let fits = checksums.len() <= BUCKETS_MAX;
        fits.then_some(Self { id, checksums }).ok_or(WireError::Malformed)
    }
}

impl Wire for Position {
    type Proto = proto::Position;

    fn to_wire(&self) -> Self::Proto {
        proto::Position { run: self.run, tick: self.tick }
    }

    fn from_wire(proto::Position { run, tick }: Self::Proto) -> Result<Self, WireError> {
        Ok(Self { run, tick })
    }
}

impl Wire for Wanted {
    type Proto = proto::WantedValues;

    fn to_wire(&self) -> Self::Proto {
        proto::WantedValues {
            actors: self.0.iter().map(|(actor, _)| actor.0).collect(),
            counts: self.0.iter().map(|(_, gaps)| gaps.len() as u32).collect(),
            gaps: self.0.iter().flat_map(|(_, gaps)| gaps).copied().collect(),
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let mut gaps = &proto.gaps[..];
        let take =
            |(actor, count)| Some((Actor(actor), gaps.split_off(..count as usize)?.to_vec()));
        let by_actor = proto.actors.into_iter().zip(proto.counts).map(take);
        by_actor.collect::<Option<_>>().map(Self).ok_or(WireError::Malformed)
    }
}

impl Wire for Manifest {
    type Proto = proto::PackManifest;

    fn to_wire(&self) -> Self::Proto {
        proto::PackManifest {
            id: Bytes::copy_from_slice(&self.id.0),
            key: Bytes::copy_from_slice(&self.key),
            also: unless_default(&self.also),
            position: Some(self.position.to_wire()),
            bounds_digest: u64::from_le_bytes(self.bounds),
            offset: self.offset,
            parts: self.parts.iter().map(PartName::to_wire).collect(),
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(Self {
            id: PackId(narrow(&proto.id[..])?),
            key: narrow(&proto.key[..])?,
            also: or_default(proto.also)?,
            position: required(proto.position)?,
            bounds: proto.bounds_digest.to_le_bytes(),
            offset: proto.offset,
            parts: Vec::from_wire(proto.parts)?.into(),
        })
    }
}

impl Wire for PartName {
    type Proto = proto::PackPart;

    fn to_wire(&self) -> Self::Proto {
        let (hash, next_step) = (Bytes::copy_from_slice(&self.hash), self.next_step.map(u32::from));
        proto::PackPart { hash, bytes: self.bytes, next_step }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let next_step = proto.next_step.map(narrow).transpose()?;
        Ok(Self { hash: narrow(&proto.hash[..])?, bytes: proto.bytes, next_step })
    }
}

/// To a smaller number, or to an array.
fn narrow<Wide, Narrow: TryFrom<Wide>>(wide: Wide) -> Result<Narrow, WireError> {
    wide.try_into().or(Err(WireError::Malformed))
}
