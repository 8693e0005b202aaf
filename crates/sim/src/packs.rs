//! Packs on their way to phones: each edge's shell keeps its own, behind a cache that misbehaves.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use driftwood_protocol::{
    EdgeId, SyncReply,
    device::DeviceError,
    download::{DownloadError, Fetch, PackId},
};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use strum::VariantArray;

use super::{
    phones::Attempt,
    world::{Event, World},
};

pub(super) type Packs = BTreeMap<PackId, Bytes>;

/// What a cache may do when it is asked for a part.
#[derive(Clone, Copy, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case", prefix = "cache_")]
pub(super) enum CacheFault {
    Down,
    NotFound,
    /// It answers with the range that it served before: the pack from its start.
    Stale,
    Truncates,
    FlipsABit,
    SendsAnotherPack,
}

impl World {
    pub fn keep_pack(&mut self, edge: EdgeId, id: PackId, bytes: Bytes) -> Result<()> {
        let first = self.packs_made.entry(id).or_insert_with(|| bytes.clone());
        ensure!(*first == bytes, "two packs are both named {id}");
        if let Some(process) = &mut self.node(edge).process {
            process.packs.insert(id, bytes);
        }
        Ok(())
    }

    /// An edge must have handed its shell each pack that it names, since it last started.
    pub fn check_packs_are_kept(&self, edge: EdgeId, reply: &SyncReply) -> Result<()> {
        for piece in reply.pieces.iter().filter(|piece| !piece.is_empty()) {
            let Some(id) = Fetch::parse(piece)?.map(|fetch| fetch.id()) else { continue };
            ensure!(self.pack_at(edge, id).is_some(), "edge {edge} names a pack that it lacks");
        }
        Ok(())
    }

    fn pack_at(&self, edge: EdgeId, id: PackId) -> Option<Bytes> {
        self.edges[usize::from(edge.0)].process.as_ref()?.packs.get(&id).cloned()
    }

    pub fn ask_for_part(&mut self, attempt: Attempt) {
        let delay_ms = self.rng.random_range(1..=self.mix.weather.delay_ms);
        self.after(delay_ms, Event::Part(Box::new(attempt)));
    }

    /// Gives a phone the next part of its pack, from the cache or else from its edge.
    pub fn on_part(&mut self, mut attempt: Attempt) -> Result<()> {
        let (number, edge) = (attempt.phone, attempt.edge);
        if self.phones[number].launch != attempt.launch {
            return Ok(());
        }
        let fetch = attempt.session.fetch().context("there is no pack to fetch")?;
        let (id, start) = (fetch.id(), fetch.range().start as usize);
        let range = start..start + fetch.part_bytes().context("a fetch has no part left")?;
        if self.befalls("download_cut", self.mix.weather.cuts) {
            self.tell_story(format!("phone {number} loses its link at byte {start} of {id}"));
            return self.lose_link(number);
        }
        // A real edge keeps only its newest packs.
        let is_evicted = self.befalls("pack_evicted", self.mix.cache_faults / 100.0);
        let is_served = !is_evicted && self.edges[usize::from(edge.0)].stopped == 0;
        let at_edge = self.pack_at(edge, id).filter(|_| is_served);
        if let Some(pack) = &at_edge {
            self.cache.insert(id, pack.clone());
        }
        let right = self.packs_made[&id].slice(range.clone());
        let from_cache = self.ask_cache(id, range.clone());
        let clock = self.rng.random_range(0..3_600_000);
        for part in from_cache.into_iter().chain(at_edge.map(|pack| pack.slice(range))) {
            let phone = &mut self.phones[number];
            let position = phone.folder.disk.position();
            let received = phone.device.receive_part(
                clock,
                &mut phone.folder.disk,
                &mut attempt.session,
                &part,
            );
            if part == right {
                received.with_context(|| format!("phone {number} cannot take a right part"))?;
                self.note_path(if start == 0 { "packs_begun" } else { "later_parts_taken" });
                return if self.commit_phone(number)? { self.go_on(attempt) } else { Ok(()) };
            }
            let is_refused =
                matches!(received, Err(DeviceError::Download(DownloadError::WrongPart)));
            ensure!(is_refused, "phone {number} makes {received:?} of a wrong part");
            ensure!(phone.folder.disk.position() == position, "a wrong part has changed the disk");
            self.note_path("wrong_parts_refused");
        }
        self.note_path("packs_given_up");
        attempt.session.give_up_pack();
        self.go_on(attempt)
    }

    /// Ends a phone's sync. Mostly it goes on at once, at any edge.
    pub fn lose_link(&mut self, number: usize) -> Result<()> {
        self.phones[number].is_syncing = false;
        let edge = self.any_edge();
        if self.rng.random_bool(0.7) { self.sync(number, edge) } else { Ok(()) }
    }

    /// Healing does not mend the cache, since it may cost only time.
    fn ask_cache(&mut self, id: PackId, range: std::ops::Range<usize>) -> Option<Bytes> {
        let pack = self.cache.get(&id)?.clone();
        let fault = *CacheFault::VARIANTS.choose(&mut self.rng)?;
        if !self.befalls(fault.into(), self.mix.cache_faults) {
            return Some(pack.slice(range));
        }
        let mut part = pack[range.clone()].to_vec();
        let somewhere = self.rng.random_range(0..part.len());
        match fault {
            CacheFault::Down => return None,
            CacheFault::NotFound => return self.cache.remove(&id).and(None),
            CacheFault::Stale => part = pack[..range.len()].to_vec(),
            CacheFault::Truncates => part.truncate(somewhere),
            CacheFault::FlipsABit => part[somewhere] ^= 1 << self.rng.random_range(0..8),
            CacheFault::SendsAnotherPack => {
                let other = self.cache.values().choose(&mut self.rng)?.iter().cycle();
                part = other.skip(range.start).take(range.len()).copied().collect();
            }
        }
        Some(part.into())
    }
}
