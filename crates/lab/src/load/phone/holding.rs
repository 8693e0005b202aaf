//! A light phone's copy of the view, and the list that follows from it.
//!
//! It holds what a real phone holds (derivations, exclusions, deaths, shadows and bounds) and
//! merges them by the documented rules, but in code of its own, and as bits. It leaves out one
//! thing: a real phone also counts its own impressions. That could only hide an edge's mistake.
//!
//! Cost: two pointers. Phones that have the same rows share them, and likewise their bounds, and
//! what follows from the rows is worked out once. Each phone's bits are its own until then, so one
//! that was sent anything else shares nothing.

use std::sync::{Arc, OnceLock};

use driftwood_lattice::{Dot, DotSet};

use super::{
    bits::{Bits, digest},
    facts::{DotNumber, Exclusion, Known, Payload},
    memo::{Memo, Weigh},
    merging::{Bundles, Received},
};
use crate::{
    load::model::{List, Wrong},
    workload::Plan,
};

/// The view as one phone has it between syncs.
#[derive(Debug)]
pub(super) struct Holding {
    rows: Arc<Rows>,
    /// The highest of each campaign.
    bounds: Arc<Bits>,
}

/// All that phones have in common.
#[derive(Debug, Default)]
pub struct Shelf {
    pub(super) bundles: Bundles,
    /// For a set of dead dots, the derivations that rest on one.
    doomed: Memo<Bits>,
    /// The same for exclusions.
    doomed_exclusions: Memo<Bits>,
    rows: Memo<Rows>,
    bounds: Memo<Bits>,
    listings: Memo<Listing>,
}

/// The part of a view that only edits change.
#[derive(Debug)]
pub(super) struct Rows {
    digest: u128,
    /// Those that are alive.
    derivations: Bits,
    /// Likewise.
    exclusions: Bits,
    /// Set once they have passed their checks.
    are_exclusions_sound: OnceLock<()>,
    dead: Bits,
    /// The names of the payloads that they use.
    values: Bits,
    /// (loser, winner), both alive. Sorted.
    shadows: Vec<(DotNumber, DotNumber)>,
}

/// What some rows show while no count has reached a cap.
#[derive(Debug)]
struct Listing {
    list: List,
    /// The cap of the row that each campaign shows.
    caps: Vec<u64>,
    /// The derivations that a later one of their campaign stands in front of, in order.
    reserves: Vec<u32>,
}

impl Shelf {
    /// The rows that are left when what has died is dropped.
    pub(super) fn rows(&self, received: &Received, known: &Known) -> Arc<Rows> {
        let Received { dead, .. } = received;
        let any_dead = |dots: &[DotNumber]| dots.iter().any(|&dot| dead.contains(dot));
        let deaths = digest(dead);
        let doomed = self.doomed.get_or(digest((deaths, known.derivations.len())), || {
            let all = (0..).zip(&known.derivations);
            all.filter(|(_, row)| any_dead(&row.support)).map(|(number, _)| number).collect()
        });
        let derivations = received.derivations.without(&doomed);
        let doomed =
            self.doomed_exclusions.get_or(digest((deaths, known.exclusions.len())), || {
                let all = (0..).zip(&known.exclusions);
                all.filter(|(_, it)| any_dead(&[it.presence, it.update])).map(|it| it.0).collect()
            });
        let exclusions = received.exclusions.without(&doomed);
        let mut shadows = received.shadows.clone();
        shadows.retain(|&(loser, winner)| !any_dead(&[loser, winner]));
        shadows.sort_unstable();
        shadows.dedup();

        let digest = digest((&derivations, &exclusions, deaths, &shadows));
        self.rows.get_or(digest, || {
            let name = |number| match known.derivations[number as usize].payload {
                Payload::Named(name) => Some(name),
                Payload::Inline(_) => None,
            };
            let values = derivations.iter().filter_map(name).collect();
            let (are_exclusions_sound, dead) = (OnceLock::new(), dead.clone());
            Rows { digest, derivations, exclusions, are_exclusions_sound, dead, values, shadows }
        })
    }

    /// What a phone keeps of these rows and bounds.
    pub(super) fn hold(&self, rows: Arc<Rows>, bounds: &Bits, known: &Known) -> Holding {
        let is_highest = |&number: &u32| {
            let (campaign, level) = known.bounds[number as usize];
            level == known.highest(bounds, campaign)
        };
        let highest = Bits::from_iter(bounds.iter().filter(is_highest));
        Holding { rows, bounds: self.bounds.get_or(digest(&highest), || highest) }
    }

    /// The campaigns that the phone would show.
    pub(super) fn list(&self, holding: &Holding, known: &Known, plan: &Plan) -> List {
        let Holding { rows, bounds } = holding;
        let listing = self.listings.get_or(rows.digest, || Listing::of(rows, known, plan));
        let mut list = listing.list.clone();
        for (campaign, level) in bounds.iter().map(|number| known.bounds[number as usize]) {
            if level >= listing.caps[campaign as usize] {
                list.set(campaign, None);
            }
        }
        for row in listing.reserves.iter().rev().map(|&number| &known.derivations[number as usize])
        {
            if list.get(row.campaign).is_none() && known.highest(bounds, row.campaign) < row.cap {
                list.set(row.campaign, known.payload(row.payload));
            }
        }
        list
    }
}

impl Holding {
    /// A copy into which pieces can be merged.
    pub fn open(&self) -> Received {
        let Rows { derivations, exclusions, dead, values, shadows, .. } = &*self.rows;
        Received {
            derivations: derivations.clone(),
            exclusions: exclusions.clone(),
            dead: dead.clone(),
            values: values.clone(),
            bounds: Bits::clone(&self.bounds),
            shadows: shadows.clone(),
        }
    }
}

impl Rows {
    /// Checks the exclusions of a whole download, from an edge that had seen the edits in `seen`.
    /// A light phone has no overlay that would use them: a diverged edge sends it elsewhere.
    pub fn check_exclusions(&self, seen: &DotSet, known: &Known) -> Result<(), Wrong> {
        if self.are_exclusions_sound.get().is_some() {
            return Ok(());
        }
        let live = self.derivations.iter().map(|number| &known.derivations[number as usize]);
        let live_supports = Bits::from_iter(live.flat_map(|row| row.support.iter().copied()));
        for number in self.exclusions.iter() {
            let Exclusion { presence, update } = known.exclusions[number as usize];
            let dots @ [excluded, by] = [presence, update].map(|number| known.dot(number));
            let flaw = match () {
                () if !dots.iter().all(|&dot| seen.contains(dot)) => "one was never minted",
                () if live_supports.contains(presence) => "a live row rests on it",
                // No row can ever rest on such an update. So this tells if the two are swapped.
                () if known.supports.contains(update) => "a row has rested on that update",
                () => continue,
            };
            return Err(Wrong(format!("{excluded:?} is excluded by {by:?}, but {flaw}")));
        }
        _ = self.are_exclusions_sound.set(());
        Ok(())
    }

    /// The payloads that these rows need, and that the phone does not have.
    pub fn lacking(&self, received: &Received, known: &Known) -> Vec<Dot> {
        self.values.without(&received.values).iter().map(|name| known.dot(name)).collect()
    }
}

impl Listing {
    fn of(rows: &Rows, known: &Known, plan: &Plan) -> Self {
        let losers = Bits::from_iter(rows.shadows.iter().map(|&(loser, _)| loser));
        let (mut list, mut caps) = (List::empty(plan), vec![0; plan.campaign_count()]);
        let (mut shown, mut reserves) = (vec![None; caps.len()], Vec::new());
        for number in rows.derivations.iter() {
            let row = &known.derivations[number as usize];
            if row.cap > 0 && !row.support.iter().any(|&dot| losers.contains(dot)) {
                list.set(row.campaign, known.payload(row.payload));
                caps[row.campaign as usize] = row.cap;
                reserves.extend(shown[row.campaign as usize].replace(number));
            }
        }
        Self { list, caps, reserves }
    }
}

impl Weigh for Bits {
    const BUDGET_BYTES: usize = 16 << 20;

    fn bytes(&self) -> usize {
        self.bytes()
    }
}

impl Weigh for Rows {
    const BUDGET_BYTES: usize = 128 << 20;

    fn bytes(&self) -> usize {
        self.derivations.bytes() + self.exclusions.bytes() + self.dead.bytes() + self.values.bytes()
    }
}

impl Weigh for Listing {
    const BUDGET_BYTES: usize = 256 << 20;

    fn bytes(&self) -> usize {
        size_of_val(&*self.caps) * 3 / 2
    }
}
