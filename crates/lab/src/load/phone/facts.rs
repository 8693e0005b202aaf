//! A small number for each dot, derivation and bound that any light phone has been sent.
//!
//! Phones are sent nearly the same things, so each keeps only bits, and the things themselves are
//! kept here, once. Invariant: a derivation's number follows from all of its content, and a value
//! is compared byte for byte each time it is read, so a reply that differs in any way is noticed.

use std::{hash::BuildHasher, ops::Range};

use driftwood_lattice::{Actor, Dot, DotRun};
use driftwood_protocol::download::Field;
use foldhash::{HashMap, quality::FixedState};
use parking_lot::{RwLock, RwLockReadGuard};
use smallvec::SmallVec;

use super::bits::Bits;
use crate::{
    load::model::{Model, Wrong},
    workload::{CampaignId, PayloadId, Plan},
};

/// Dots are numbered a page at a time, so that a run of dots is a few runs of numbers.
const PAGE_DOTS: u64 = 1024;
/// Far more than any run's edits mint.
const SEQ_MAX: u64 = 1 << 26;

pub(super) type DotNumber = u32;

/// Everything that has been given a number.
#[derive(Debug, Default)]
pub struct Facts(RwLock<Known>);

#[derive(Debug, Default)]
pub(super) struct Known {
    pages: HashMap<(Actor, u64), DotNumber>,
    /// The first dot of each page, in the order of their numbers.
    first_dots: Vec<Dot>,
    /// By a hash of the content.
    numbers: HashMap<u64, u32>,
    pub derivations: Vec<Derivation>,
    /// By dot, the derivations that rest on it.
    resting: Index,
    /// By dot, those whose payload it names.
    naming: Index,
    by_campaign: Index,
    /// The payload that each dot names, if one has arrived.
    values: Vec<Option<PayloadId>>,
    pub bounds: Vec<Bound>,
    /// Their numbers, by campaign and level.
    bound_numbers: HashMap<(CampaignId, u64), u32>,
    /// The place in `levels` of each campaign that has had a bound. Few have.
    slots: HashMap<CampaignId, u32>,
    /// By slot, a campaign's bounds' levels and numbers.
    levels: Vec<SmallVec<[(u64, u32); 3]>>,
}

/// A campaign's count is at least `level`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bound {
    pub campaign: CampaignId,
    pub level: u64,
    slot: u32,
}

/// Derivations' numbers, in ascending order, under a small key.
#[derive(Debug, Default)]
struct Index(Vec<SmallVec<[u32; 4]>>);

/// One way in which a campaign joins an active contract.
#[derive(Debug)]
pub(super) struct Derivation {
    pub campaign: CampaignId,
    pub cap: u64,
    pub payload: Payload,
    pub support: SmallVec<[DotNumber; 6]>,
}

#[derive(Clone, Copy, Debug, Hash)]
pub(super) enum Payload {
    Inline(PayloadId),
    Named(DotNumber),
}

/// Looks things up, and numbers those that are new.
pub(super) struct Numberer<'a> {
    lock: &'a RwLock<Known>,
    pub known: RwLockReadGuard<'a, Known>,
}

impl Facts {
    pub(super) fn numberer(&self) -> Numberer<'_> {
        Numberer { lock: &self.0, known: self.0.read() }
    }
}

impl Index {
    fn get(&self, key: u32) -> &[u32] {
        self.0.get(key as usize).map_or(&[], |numbers| numbers)
    }

    fn add(&mut self, key: u32, number: u32) {
        self.0.resize(self.0.len().max(key as usize + 1), SmallVec::new());
        self.0[key as usize].push(number);
    }
}

impl Known {
    /// The derivations that rest on a dot.
    pub fn resting_on(&self, dot: DotNumber) -> &[u32] {
        self.resting.get(dot)
    }

    /// The derivations whose payload has this name.
    pub fn naming(&self, name: DotNumber) -> &[u32] {
        self.naming.get(name)
    }

    /// A campaign's derivations, in ascending order.
    pub fn of_campaign(&self, campaign: CampaignId) -> &[u32] {
        self.by_campaign.get(campaign)
    }

    pub fn dot(&self, number: DotNumber) -> Dot {
        let first = self.first_dots[number as usize / PAGE_DOTS as usize];
        Dot { seq: first.seq + u64::from(number) % PAGE_DOTS, ..first }
    }

    /// The highest of these bounds on a campaign's count.
    pub fn highest(&self, bounds: &Bits, campaign: CampaignId) -> u64 {
        let held = self.levels(campaign).iter().filter(|&&(_, number)| bounds.contains(number));
        held.map(|&(level, _)| level).max().unwrap_or(0)
    }

    /// The highest of these bounds on each campaign's count. It looks at no other bound, since a
    /// campaign that is past its cap has had very many.
    pub fn only_highest(&self, bounds: &Bits) -> Bits {
        let mut highest = vec![0; self.levels.len()];
        let held = || bounds.iter().map(|number| (number, self.bounds[number as usize]));
        for (_, Bound { slot, level, .. }) in held() {
            highest[slot as usize] = level.max(highest[slot as usize]);
        }
        let kept = held().filter(|(_, bound)| bound.level == highest[bound.slot as usize]);
        kept.map(|(number, _)| number).collect()
    }

    fn levels(&self, campaign: CampaignId) -> &[(u64, u32)] {
        self.slots.get(&campaign).map_or(&[], |&slot| &self.levels[slot as usize])
    }

    fn bound(&self, campaign: CampaignId, level: u64) -> Option<u32> {
        self.bound_numbers.get(&(campaign, level)).copied()
    }

    pub fn payload(&self, payload: Payload) -> Option<PayloadId> {
        match payload {
            Payload::Inline(id) => Some(id),
            Payload::Named(name) => self.values[name as usize],
        }
    }
}

impl Numberer<'_> {
    /// Call it often. A phone that has something new waits for all the others, and they for it.
    pub fn give_way(&mut self) {
        RwLockReadGuard::bump(&mut self.known);
    }

    pub fn dot(&mut self, dot: Dot) -> DotNumber {
        let page = (dot.actor, dot.seq / PAGE_DOTS);
        let first = self.known.pages.get(&page).copied().unwrap_or_else(|| {
            self.learn(|known| {
                *known.pages.entry(page).or_insert_with(|| {
                    let first = known.values.len();
                    known.values.resize(first + PAGE_DOTS as usize, None);
                    known.first_dots.push(Dot { seq: page.1 * PAGE_DOTS, ..dot });
                    first as DotNumber
                })
            })
        });
        first + (dot.seq % PAGE_DOTS) as DotNumber
    }

    pub fn run(
        &mut self,
        run: DotRun,
        mut visit: impl FnMut(Range<DotNumber>),
    ) -> Result<(), Wrong> {
        if run.last > SEQ_MAX {
            return Err(Wrong(format!("{run:?} died, but was never minted")));
        }
        let mut seq = run.first;
        while seq <= run.last {
            let count = (run.last + 1 - seq).min(PAGE_DOTS - seq % PAGE_DOTS);
            let first = self.dot(Dot { actor: run.actor, seq });
            visit(first..first + count as DotNumber);
            seq += count;
        }
        Ok(())
    }

    /// The number of a row of (id, payload, cap), with its support.
    pub fn derivation(
        &mut self,
        model: &Model,
        row: &[Field<'_>],
        support: &[Dot],
    ) -> Result<u32, Wrong> {
        let malformed = || Wrong(format!("{row:?} is not a campaign's id, payload and cap"));
        let &[Field::Int(id), payload, Field::Int(cap @ 0..)] = row else {
            return Err(malformed());
        };
        let payload = match payload {
            Field::Named(name) => Payload::Named(self.dot(name)),
            Field::Bytes(bytes) => Payload::Inline(model.payload(bytes)?),
            _ => return Err(malformed()),
        };
        let hash = FixedState::default().hash_one((id, cap, payload, support));
        if let Some(&number) = self.known.numbers.get(&hash) {
            return Ok(number);
        }
        let support = support.iter().map(|&dot| self.dot(dot)).collect();
        let new = Derivation { campaign: model.campaign(id)?, cap: cap as u64, payload, support };
        Ok(self.learn(|known| {
            *known.numbers.entry(hash).or_insert_with(|| {
                let number = known.derivations.len() as u32;
                new.support.iter().for_each(|&dot| known.resting.add(dot, number));
                if let Payload::Named(name) = new.payload {
                    known.naming.add(name, number);
                }
                known.by_campaign.add(new.campaign, number);
                known.derivations.push(new);
                number
            })
        }))
    }

    pub fn bound(&mut self, campaign: CampaignId, level: u64) -> u32 {
        let add = |known: &mut Known| {
            let number = known.bounds.len() as u32;
            let slot = *known.slots.entry(campaign).or_insert(known.levels.len() as u32);
            known.bounds.push(Bound { campaign, level, slot });
            known.levels.resize(known.slots.len(), SmallVec::new());
            known.levels[slot as usize].push((level, number));
            known.bound_numbers.insert((campaign, level), number);
            number
        };
        let find_or_add =
            |known: &mut Known| known.bound(campaign, level).unwrap_or_else(|| add(known));
        self.known.bound(campaign, level).unwrap_or_else(|| self.learn(find_or_add))
    }

    /// Checks a value that has arrived, and gives the number of its name.
    pub fn value(
        &mut self,
        plan: &Plan,
        model: &Model,
        name: Dot,
        value: Field<'_>,
    ) -> Result<DotNumber, Wrong> {
        let Field::Bytes(bytes) = value else { return Err(Wrong("a payload is not bytes".into())) };
        let number = self.dot(name);
        let payload = match self.known.values[number as usize] {
            Some(payload) => payload,
            None => {
                let payload = model.payload(bytes)?;
                self.learn(|known| *known.values[number as usize].get_or_insert(payload))
            }
        };
        let wrong = || Wrong(format!("the payload named {name:?} arrived with other bytes"));
        (plan.payload(payload) == bytes).then_some(number).ok_or_else(wrong)
    }

    #[cold]
    fn learn<T>(&mut self, change: impl FnOnce(&mut Known) -> T) -> T {
        let lock = self.lock;
        RwLockReadGuard::unlocked(&mut self.known, || change(&mut lock.write()))
    }
}
