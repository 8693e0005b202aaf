//! A light phone's slice, where the workload has targeting.
//!
//! It reads every row and payload that it is sent, and verifies the slice as the library does. Between
//! syncs a member takes four bytes, since all phones share one list of the members that any has met.

use std::sync::Arc;

use driftwood_lattice::Dot;
use driftwood_protocol::download::{
    Cursor, DownloadState, Field, Item, Next, Piece,
    slice::{MEMBERSHIP_CARRIER, SliceCursor, checksum, member_hash, row_hash},
};
use foldhash::HashMap;
use parking_lot::RwLock;

use crate::{
    load::{
        model::{List, Wrong},
        run::Run,
        targeting,
    },
    workload::{CampaignId, PayloadId, PhoneId},
};

/// Every member that some phone has held.
#[derive(Default)]
pub struct Members(RwLock<Numbered>);

#[derive(Default)]
struct Numbered {
    all: Vec<(Member, PayloadId)>,
    by_hash: HashMap<u64, u32>,
}

#[derive(Clone, Copy)]
struct Member {
    hash: u64,
    campaign: CampaignId,
    cap: u64,
    /// The payload, or else its name.
    payload: Result<PayloadId, Dot>,
}

/// What a phone holds between syncs. Clones share it.
#[derive(Clone, Default)]
pub(super) struct SavedSlice(Option<Arc<Held>>);

#[derive(Default)]
struct Held {
    cursor: Cursor,
    members: Vec<u32>,
    counts: HashMap<CampaignId, u64>,
}

/// A slice, with the pieces of a download so far.
pub(super) struct SliceDownload {
    id: u64,
    members: HashMap<u64, Member>,
    /// Those that the present round has brought.
    arrivals: Vec<Member>,
    payloads: HashMap<Dot, PayloadId>,
    counts: HashMap<CampaignId, u64>,
}

impl SavedSlice {
    pub fn cursor(&self) -> Cursor {
        self.0.as_ref().map(|held| held.cursor.clone()).unwrap_or_default()
    }

    pub fn list(&self, run: &Run) -> Result<List, Wrong> {
        let (held, known) = (self.0.clone().unwrap_or_default(), run.members.0.read());
        let members = held.members.iter().map(|&number| known.all[number as usize]);
        let open = members.filter(|(it, _)| *held.counts.get(&it.campaign).unwrap_or(&0) < it.cap);
        List::of(&run.plan, open.map(|(member, payload)| Ok((member.campaign, payload))))
    }
}

impl SliceDownload {
    pub fn new(run: &Run, phone: PhoneId, saved: &SavedSlice) -> Self {
        let (held, known) = (saved.0.clone().unwrap_or_default(), run.members.0.read());
        let members = || held.members.iter().map(|&number| known.all[number as usize]);
        Self {
            id: run.app.app.slice_id(run.app.ads, &targeting::claims(&run.plan, phone)),
            members: members().map(|(member, _)| (member.hash, member)).collect(),
            arrivals: Vec::new(),
            payloads: members()
                .filter_map(|(it, payload)| Some((it.payload.err()?, payload)))
                .collect(),
            counts: held.counts.clone(),
        }
    }

    pub fn cursor(&self) -> SliceCursor {
        SliceCursor::new(self.id, self.members.keys().copied())
    }

    /// Takes the answer to the request of `state`. Gives the new slice if that ends the download.
    pub fn receive(
        &mut self,
        run: &Run,
        state: &mut DownloadState,
        piece: &Piece<'_>,
    ) -> Result<Option<SavedSlice>, Wrong> {
        let mut read = Ok(());
        piece.visit_without_removed_dots(|item| read = read.clone().and(self.add(run, item)))?;
        read?;
        let listing = piece.listing()?;
        if let Some(listing) = &listing {
            self.members.retain(|&hash, _| listing.keeps(hash));
            self.members.extend(self.arrivals.drain(..).map(|member| (member.hash, member)));
        }
        let lacking = || self.members.values().filter_map(|it| self.payload(it).err()).collect();
        match state.advance_slice(piece, lacking) {
            Next::Continue => Ok(None),
            Next::Apply
                if listing.map(|it| it.checksum)
                    == Some(checksum(self.members.keys().copied())) =>
            {
                Ok(Some(self.save(run, state.cursor().clone())))
            }
            Next::Apply | Next::Restart => {
                run.score.retry("slice fetched anew");
                self.members.clear();
                *state = state.anew_with_values();
                Ok(None)
            }
        }
    }

    fn add(&mut self, run: &Run, item: Item<'_, '_>) -> Result<(), Wrong> {
        let unexpected = || Wrong(format!("{item:?} is no part of a slice of the ads"));
        match item {
            Item::Derivation {
                carrier: 0,
                row: row @ &[Field::Int(id), payload, Field::Int(cap)],
                support,
            } => {
                let payload = match payload {
                    Field::Named(name) => Err(name),
                    Field::Bytes(bytes) => Ok(run.model.payload(bytes)?),
                    _ => return Err(unexpected()),
                };
                let hash =
                    row_hash(0, &Vec::from_iter(row.iter().map(|it| it.to_value())), support);
                let (campaign, cap) = (run.model.campaign(id)?, cap.cast_unsigned());
                self.arrivals.push(Member { hash, campaign, cap, payload });
            }
            Item::Derivation { carrier: MEMBERSHIP_CARRIER, row: [], support } => {
                let member = self.arrivals.last_mut().ok_or_else(unexpected)?;
                member.hash = member_hash(member.hash, support);
            }
            Item::Value { name, value: Field::Bytes(bytes) } => {
                self.payloads.insert(name, run.model.payload(bytes)?);
            }
            Item::Bound { key: &[Field::Int(id)], level, .. } => {
                let count = self.counts.entry(run.model.campaign(id)?).or_default();
                *count = level.up.max(*count);
            }
            _ => return Err(unexpected()),
        }
        Ok(())
    }

    fn payload(&self, member: &Member) -> Result<PayloadId, Dot> {
        member.payload.or_else(|name| self.payloads.get(&name).copied().ok_or(name))
    }

    fn save(&self, run: &Run, cursor: Cursor) -> SavedSlice {
        let (mut members, mut new) = (Vec::with_capacity(self.members.len()), Vec::new());
        let known = run.members.0.read();
        for (hash, member) in &self.members {
            known.by_hash.get(hash).map_or_else(|| new.push(*member), |&it| members.push(it));
        }
        drop(known);
        for member in new {
            let Numbered { all, by_hash } = &mut *run.members.0.write();
            members.push(*by_hash.entry(member.hash).or_insert_with(|| {
                all.push((member, self.payload(&member).expect("no payload is lacking")));
                all.len() as u32 - 1
            }));
        }
        SavedSlice(Some(Arc::new(Held { cursor, members, counts: self.counts.clone() })))
    }
}
