//! Making one pack: selecting its records, and encrypting its [`parts`].
//!
//! Cost: a pass over the relation's large values, and a few over what the pack holds.

use driftwood_lattice::{DotSet, Lattice};

use super::{
    AGE_PER_WASTE, BURST_BYTES, Kind, Pack, Packer, Packs, Source, Unsuitable, parts, tail::Tail,
};
use crate::download::{
    PackId,
    pack::{self, Manifest},
    publisher::{
        checkpoints::Absent,
        feed::Feed,
        frontier::Frontier,
        selection::{STEPS, SelectedRecord, length, sorted_by_group},
    },
    request::Position,
};

impl Packs {
    /// Makes the pack from `time` for a device that has `known`, if it would have a useful size and can be afforded.
    pub(super) fn make(
        &mut self,
        (kind, time): (Kind, u64),
        known: &DotSet,
        spare_bytes: usize,
        source: Source,
        packer: &mut Packer,
    ) -> Option<Pack> {
        let Source { feed, run, replica } = source;
        // Even a pack that turns out too small or too large takes a pass over the relation.
        let pass_bytes = 8 * feed.rows.len() as u64;
        packer.allowance_bytes = packer.allowance_bytes.checked_sub(pass_bytes)?;
        let (seen, checkpoint) = (replica.catalog().seen(), self.checkpoints.base_of(known));
        let (base, absent) = match self.packs.get(&(kind, time)) {
            _ if checkpoint.time == time => {
                (&checkpoint.frontier, self.checkpoints.absent_after(checkpoint))
            }
            // Without a checkpoint, devices ask by name for the old values that have come back.
            Some(pack) if known.covers(&pack.base) => (&pack.base, Absent::default()),
            _ => (known, Absent::default()),
        };
        let frontier = Frontier::new(base, seen, feed.codebook.actors());
        let (records, left_out_bytes) = select(feed, &frontier, &absent, kind);
        // A pack takes a request of its own. A lean one takes yet another, for the values that the device lacks.
        let (size, least_bytes) = (length(&records), packer.sizes.least_bytes);
        let is_sized = least_bytes <= if kind.is_lean { left_out_bytes } else { size }
            && size as u64 <= BURST_BYTES / 2;
        if !is_sized || spare_bytes < left_out_bytes {
            let now = seen.len();
            self.unsuitable.retain(|_, it| now < it.until);
            let (until, spare_bytes_min) =
                (now + 1 + (now - time) / AGE_PER_WASTE, is_sized.then_some(left_out_bytes));
            self.unsuitable.insert((kind, time), Unsuitable { until, spare_bytes_min });
            return None;
        }
        packer.allowance_bytes = packer.allowance_bytes.checked_sub(size as u64)?;

        let records = sorted_by_group(&records, STEPS.into(), usize::from);
        let (mut bytes, mut parts) = parts::write(feed, &records, packer.sizes.part_bytes)?;
        // The run is random, and the content has random actors, so only who has both knows the key.
        let mut hasher = blake3::Hasher::new_derive_key("Driftwood 2027-01-01 key of a pack");
        let key = *hasher.update(&run.to_le_bytes()).update(&bytes).finalize().as_bytes();
        let mut offset = 0;
        for name in &mut parts {
            let part = &mut bytes[offset..][..name.bytes as usize];
            pack::apply_keystream(&key, offset as u64, part);
            name.hash = pack::hash(part);
            offset += part.len();
        }
        let id = PackId(pack::hash(&Vec::from_iter(parts.iter().flat_map(|part| part.hash))));
        let (position, bounds) =
            (Position { run, tick: feed.tick }, feed.bounds_digest.to_le_bytes());
        let manifest = Manifest { id, key, also: seen.clone(), position, bounds, offset: 0, parts };
        let (base, made_after_bytes) = (base.clone(), packer.total_bytes);
        let tail = Tail::new(self.checkpoints.edition(), &manifest);
        let encoded_parts = manifest.encode_parts();
        let pack = Pack {
            base,
            manifest,
            encoded_parts,
            bytes: offset,
            left_out_bytes,
            made_after_bytes,
            outdated_rounds: 0,
            tail,
        };
        packer.answers_first = packer.answers_per_pack();
        packer.total_bytes += offset as u64;
        packer.made.push((id, bytes.into()));
        self.packs.retain(|_, pack| packer.has_kept(pack));
        Some(pack)
    }
}

/// The records of a pack from `frontier`. Also the size of the values that it leaves out, if it is lean.
fn select<'a>(
    feed: &'a Feed,
    frontier: &Frontier,
    absent: &Absent,
    kind: Kind,
) -> (Vec<SelectedRecord<'a>>, usize) {
    let mut records = Vec::new();
    // A value that has stayed since before that frontier was never absent after it.
    let had = feed.past_frontiers.place(frontier.dots).map_or(0, |moment| moment.had);
    feed.select_values(&mut records, had, |value| {
        frontier.contains(value.newest) && absent.contains(feed.dot(value.newest))
    });
    let left_out_bytes = if kind.is_lean { length(&std::mem::take(&mut records)) } else { 0 };
    feed.select_new_values(&mut records, frontier);
    feed.select_rows(&mut records, 0, frontier);
    feed.select_bounds(&mut records, 0);
    (records, left_out_bytes)
}
