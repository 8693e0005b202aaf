//! Choosing a [pack](crate::download::pack) for a device, and when to make one.
//!
//! There is a pack for each [checkpoint](super::checkpoints) that devices are returning from. It has
//! all that such a device lacks, as of when it was made. It is made again once its [`tail`] has grown.
//! A new or wiped edge has no old checkpoints, so its packs start from the frontiers that devices tell.
//!
//! Every sync waits while a pack is made, and a storm or a bulk edit calls for dozens at once. So one
//! is made at once only if no other will do. Until it is its turn, its devices get a pack from a little
//! earlier, or one with a long tail. That costs them bytes. The old values that such a pack lacks come with
//! the tail, which saves a second request.
//!
//! Cost: an answer copies a manifest. Making a pack takes a pass over the relation, and the core
//! spends only so many bytes a second on that, whatever devices ask.

mod making;
mod parts;
mod tail;

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_flow::Replica;
use driftwood_lattice::{DotSet, Lattice};

use self::tail::Tail;
use super::{
    answer::{self, Needs},
    checkpoints::Checkpoints,
    feed::Feed,
    selection::{self, SelectedRecord},
};
use crate::download::{
    PACKS_KEPT_BYTES, PackId, PackSizes, Request, pack::Manifest, request::Resume,
};

/// A pack is made again when its tail is larger than its own size divided by this.
const PACK_PER_TAIL: usize = 24;
/// A device gets no pack that starts earlier than its own age divided by this before it.
const AGE_PER_WASTE: u64 = 8;
/// The same, for a pack that it gets while its own waits to be made.
const AGE_PER_STOPGAP: u64 = 2;
/// The same, for a pack that starts from another device's frontier.
const AGE_PER_BORROWED: u64 = 16;
/// The values that an earlier pack lacks go with its tail if the two are no larger than this. A cut
/// download loses its tail, and an edge that is short of memory refuses larger replies.
const TAIL_WITH_VALUES_BYTES: usize = 120 << 10;
/// A pack that can wait is made once so many answers have been given since the last, or a round has begun.
const ANSWERS_PER_PACK: u32 = 16;
/// With more answers than that allows, so many are spread over a round. Each takes about a dozen returns' time.
const PACKS_PER_ROUND: u32 = 8;
/// A pack is named for so many rounds, which is 30 s, after a row that it may have has left the relation.
const OUTDATED_ROUNDS_MAX: u32 = 36;
/// In a crowd it is made again from this age on. Otherwise all of a storm's packs would be needed at once.
const OUTDATED_ROUNDS_DUE: u32 = OUTDATED_ROUNDS_MAX - 4;
/// How many bytes of packs may be made in a round of 0.8 s, which is 2 to 3% of a core.
const ROUND_BYTES: u64 = 2 << 20;
/// How many may be made at once, and so the size of the largest pack.
const BURST_BYTES: u64 = PACKS_KEPT_BYTES / 3;
/// The most of those that is kept for packs which cannot wait.
const RESERVE_BYTES: u64 = BURST_BYTES / 4;

/// What the packs of all relations share.
pub(super) struct Packer {
    pub sizes: PackSizes,
    /// The packs that the shell has not been given yet.
    pub made: Vec<(PackId, Bytes)>,
    /// The size of all that have ever been made.
    total_bytes: u64,
    allowance_bytes: u64,
    /// How many more answers come before a pack that can wait.
    answers_first: u32,
    /// How many were asked for in the last round, and in this one.
    answers: [u32; 2],
}

/// The packs of one relation.
pub(super) struct Packs {
    pub checkpoints: Checkpoints,
    /// By their kind, and the time of their checkpoints.
    packs: BTreeMap<(Kind, u64), Pack>,
    /// The packs that were found not to be worth making.
    unsuitable: BTreeMap<(Kind, u64), Unsuitable>,
}

struct Unsuitable {
    /// The time at which to look again.
    until: u64,
    /// If it would suit a device that has more spares: how many bytes of them.
    spare_bytes_min: Option<usize>,
}

/// Which of the devices at a checkpoint a pack is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    /// It leaves out the old values that have come back, for devices with [spares](crate::download::spares).
    is_lean: bool,
}

struct Pack {
    /// The frontier from which it starts: that of a device, or of a checkpoint that may since have gone.
    base: DotSet,
    /// For a device that has nothing.
    manifest: Manifest,
    /// See [`Manifest::encode_parts`].
    encoded_parts: Vec<u8>,
    bytes: usize,
    /// The size of the values that it leaves out, if it is lean.
    left_out_bytes: usize,
    /// [`Packer::total_bytes`], just before it was made.
    made_after_bytes: u64,
    /// The rounds since the first removal of a row after it was made.
    outdated_rounds: u32,
    tail: Tail,
}

/// What an answer is made from.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub feed: &'a Feed,
    pub run: u64,
    pub replica: &'a Replica,
}

impl Packer {
    pub fn new(sizes: PackSizes) -> Self {
        Self {
            sizes,
            made: Vec::new(),
            total_bytes: 0,
            allowance_bytes: BURST_BYTES,
            answers_first: 0,
            answers: [0; 2],
        }
    }

    pub fn on_round(&mut self) {
        self.allowance_bytes = BURST_BYTES.min(self.allowance_bytes + ROUND_BYTES);
        (self.answers_first, self.answers) = (0, [self.answers[1], 0]);
    }

    /// How many answers come between two packs that can wait.
    fn answers_per_pack(&self) -> u32 {
        ANSWERS_PER_PACK.max(self.answers[0].max(self.answers[1]) / PACKS_PER_ROUND)
    }

    /// Whether to begin a pack in place of one that costs each device `waste_bytes`. The less that is,
    /// the more of the allowance must be left. So when it is short, it goes to the worst packs.
    fn can_replace(&self, pack: &Pack, waste_bytes: u64) -> bool {
        let fresh_bytes = (pack.bytes / PACK_PER_TAIL) as u64;
        let reserve_bytes = RESERVE_BYTES * fresh_bytes / waste_bytes.max(fresh_bytes).max(1);
        self.allowance_bytes >= pack.bytes as u64 + reserve_bytes
    }

    fn has_kept(&self, pack: &Pack) -> bool {
        self.total_bytes - pack.made_after_bytes <= PACKS_KEPT_BYTES / 2
    }
}

impl Packs {
    pub fn new(checkpoints: Checkpoints) -> Self {
        Self { checkpoints, packs: BTreeMap::new(), unsuitable: BTreeMap::new() }
    }

    /// A row last left the relation at `removal_tick`.
    pub fn on_round(&mut self, removal_tick: u64) {
        self.packs.retain(|_, pack| {
            pack.tail.on_round();
            pack.outdated_rounds += u32::from(pack.manifest.position.tick < removal_tick);
            pack.outdated_rounds <= OUTDATED_ROUNDS_MAX
        });
    }

    /// Names none of the present packs again.
    pub fn retire_all(&mut self) {
        self.packs.clear();
    }

    /// A manifest and a tail for a device with these `needs`, unless an ordinary piece would do better.
    pub fn answer(
        &mut self,
        needs: &Needs,
        source: Source,
        packer: &mut Packer,
    ) -> Option<Vec<Bytes>> {
        let Needs { request, moment, tick, .. } = *needs;
        let (seen, known) = (source.replica.catalog().seen(), needs.frontier.dots);
        let PackSizes { least_bytes, checkpoint_edits, .. } = packer.sizes;
        if !request.is_plain()
            || !seen.covers(known)
            || seen.len() - known.len() < checkpoint_edits
            || moment
                .is_some_and(|it| source.feed.bytes_after(it.had, tick.unwrap_or(0)) < least_bytes)
        {
            return None;
        }
        let mut answer = |is_lean| self.answer_with(Kind { is_lean }, needs, source, packer);
        let has_spares = request.spare_bytes as usize > least_bytes;
        has_spares.then(|| answer(true)).flatten().or_else(|| answer(false))
    }

    fn answer_with(
        &mut self,
        kind: Kind,
        needs: &Needs,
        source: Source,
        packer: &mut Packer,
    ) -> Option<Vec<Bytes>> {
        let (Source { feed, replica, .. }, Needs { request, moment, tick, .. }) = (source, needs);
        let (seen, known) = (replica.catalog().seen(), needs.frontier.dots);
        let (now, time, gap) = (seen.len(), known.len(), packer.sizes.checkpoint_edits);
        let earliest = |share: u64| time.saturating_sub(gap.max((now - time) / share));
        let checkpoint = self.checkpoints.base_of(known).time;
        let base = match moment {
            _ if checkpoint >= earliest(AGE_PER_WASTE) => checkpoint,
            // An ordinary piece has the old values too, since this run remembers when they were absent.
            Some(_) => return None,
            None => {
                let mut near = self.packs.range((kind, earliest(AGE_PER_BORROWED))..=(kind, time));
                near.rfind(|(_, pack)| known.covers(&pack.base)).map_or(time, |(&(_, at), _)| at)
            }
        };
        let spare_bytes = request.spare_bytes as usize;
        let applies = |it: &Unsuitable| {
            now < it.until && it.spare_bytes_min.is_none_or(|min| spare_bytes < min)
        };
        if self.unsuitable.get(&(kind, base)).is_some_and(applies)
            || kind.is_lean && base != checkpoint
        {
            return None;
        }

        // The device's state must never pass through a frontier that lacks one of its edits.
        let is_usable = |pack: &Pack| {
            let Manifest { position, also, .. } = &pack.manifest;
            packer.has_kept(pack)
                && position.tick >= feed.first_tick.max(tick.unwrap_or(0))
                && also.covers(known)
                && known.covers(&pack.base)
                && pack.left_out_bytes <= spare_bytes
        };
        let mut near = self.packs.range_mut((kind, earliest(AGE_PER_STOPGAP))..=(kind, base)).rev();
        let (mut chosen, mut is_best, mut is_affordable) = (None, false, true);
        let mut outgrown = None;
        if let Some((&(_, time), pack)) = near.find(|(_, pack)| is_usable(pack)) {
            let tail_bytes = length(pack.tail.piece(source));
            let fresh_bytes = (pack.bytes / PACK_PER_TAIL).max(packer.sizes.part_bytes / 4);
            let is_expiring = pack.outdated_rounds >= OUTDATED_ROUNDS_DUE
                && packer.answers_per_pack() > ANSWERS_PER_PACK;
            is_best = time == base && tail_bytes <= fresh_bytes && !is_expiring;
            if tail_bytes <= fresh_bytes.max(pack.bytes / 2) {
                let early_bytes = pack.bytes as u64 * (base - time) / (now - time).max(1);
                is_affordable = packer.can_replace(pack, tail_bytes as u64 + early_bytes);
                chosen = Some(time);
            } else {
                outgrown = Some(time);
            }
        }
        packer.answers[1] = packer.answers[1].saturating_add(1);
        packer.answers_first = packer.answers_first.saturating_sub(1);
        let can_wait = chosen.is_some() && packer.answers_first > 0;
        let is_due = !is_best && !can_wait && is_affordable;
        let made =
            is_due.then(|| self.make((kind, base), known, spare_bytes, source, packer)).flatten();
        outgrown.inspect(|&time| _ = self.packs.remove(&(kind, time)));
        if let Some(pack) = made {
            self.packs.insert((kind, base), pack);
            chosen = Some(base);
        }
        let (chosen, mut missing) = (chosen?, Vec::new());
        let pack = self.packs.get_mut(&(kind, chosen))?;
        // A device with spares may have those values, and a resumed one may get no use from the tail.
        if chosen < checkpoint && !kind.is_lean && request.resume == Resume::Start {
            let left = self.checkpoints.left_between(chosen, checkpoint);
            missing = feed.select_named(left.filter(|&name| pack.base.contains(name)));
        }
        Some(pack.answer(request, known, &missing, source))
    }
}

impl Pack {
    /// The manifest for a device that has `known`, and the tail. That has the `missing` values too, if they fit.
    fn answer(
        &mut self,
        request: &Request,
        known: &DotSet,
        missing: &[SelectedRecord],
        source: Source,
    ) -> Vec<Bytes> {
        let manifest = match request.resume {
            Resume::Records(step) => {
                let rest = self.manifest.rest_from(step);
                rest.encode(request.relation, known, &rest.encode_parts())
            }
            _ => self.manifest.encode(request.relation, known, &self.encoded_parts),
        };
        let mut tail = self.tail.piece(source).to_vec();
        // A link that drops asks for small pieces, and may never last for a long tail.
        let room_bytes =
            answer::stretch(request.piece_bytes.min(Request::PIECE_BYTES_MAX) as usize);
        if length(&tail) > room_bytes {
            tail = self.tail.first_piece_of(request.piece_bytes, source);
        } else if !missing.is_empty()
            && length(&tail) + selection::length(missing) <= room_bytes.min(TAIL_WITH_VALUES_BYTES)
        {
            tail = self.tail.piece_with(missing, source).unwrap_or(tail);
        }
        [manifest].into_iter().chain(tail).collect()
    }
}

fn length(chunks: &[Bytes]) -> usize {
    chunks.iter().map(Bytes::len).sum()
}
