//! A light phone's copy of the view, and the list that follows from it.
//!
//! It holds what a real phone holds (derivations, removed dots, shadows and bounds) and
//! merges them by the documented rules, but in code of its own, and as bits. It leaves out one
//! thing: a real phone also counts its own impressions. That could only hide an edge's mistake.
//!
//! Cost: two pointers. Phones that have the same rows share them, and likewise their bounds, and
//! what follows from the rows is worked out once. Each phone's bits are its own until then, so one
//! that was sent anything else shares nothing. New rows differ little from the last that any phone
//! had, so what follows from them is worked out from the difference.

use std::sync::Arc;

use driftwood_lattice::Dot;
use driftwood_protocol::download::spares;
use parking_lot::Mutex;

use super::{
    bits::{Bits, SparseBits, digest},
    facts::{DotNumber, Known, Payload},
    memo::{Memo, Weigh},
    merging::{Bundles, Received},
};
use crate::{
    load::model::List,
    workload::{CampaignId, Plan},
};

/// The view as one phone has it between syncs.
#[derive(Debug)]
pub(super) struct Holding {
    rows: Arc<Rows>,
    /// The highest of each campaign.
    bounds: Arc<Bits>,
}

/// The names of the payloads that a phone keeps although no row uses them. Clones share them.
#[derive(Clone, Debug, Default)]
pub(super) struct Spares {
    names: Arc<SparseBits>,
    pub bytes: u32,
}

/// All that phones have in common.
#[derive(Debug, Default)]
pub struct Shelf {
    pub(super) bundles: Bundles,
    rows: Memo<Rows>,
    bounds: Memo<Bits>,
    spares: Memo<SparseBits>,
    listings: Memo<Listing>,
    lists: Memo<List>,
    /// The last of each that was worked out. Any other would give the same answers, more slowly.
    last_doomed: Mutex<Arc<Doomed>>,
    last_rows: Mutex<Arc<Rows>>,
    last_listing: Mutex<Option<Arc<Listing>>>,
}

/// Of the first `among` derivations, those that rest on a dot in `dead`.
#[derive(Debug, Default)]
struct Doomed {
    dead: Bits,
    among: u32,
    derivations: Bits,
}

/// The part of a view that only edits change.
#[derive(Debug, Default)]
pub(super) struct Rows {
    digest: u128,
    /// Those that are alive.
    derivations: Bits,
    dead: Bits,
    /// The names of the payloads that they use.
    values: Bits,
    /// (loser, winner), both alive. Sorted.
    shadows: Vec<(DotNumber, DotNumber)>,
}

/// What some rows show while no count has reached a cap.
#[derive(Clone, Debug)]
struct Listing {
    rows: Arc<Rows>,
    list: List,
    /// The cap of the row that each campaign shows.
    caps: Vec<u64>,
    /// The derivations that a later one of their campaign stands in front of, each campaign's in order.
    reserves: Vec<u32>,
}

impl Shelf {
    /// The rows that are left when what has died is dropped.
    pub(super) fn rows(&self, received: &Received, known: &Known) -> Arc<Rows> {
        let Received { dead, .. } = received;
        let any_dead = |dots: &[DotNumber]| dots.iter().any(|&dot| dead.contains(dot));
        let last = self.last_doomed.lock().clone();
        let doomed = Arc::new(last.moved_to(dead, known));
        let derivations = received.derivations.without(&doomed.derivations);
        *self.last_doomed.lock() = doomed;
        let mut shadows = received.shadows.clone();
        shadows.retain(|&(loser, winner)| !any_dead(&[loser, winner]));
        shadows.sort_unstable();
        shadows.dedup();

        let digest = digest((&derivations, dead, &shadows));
        let rows = self.rows.get_or(digest, || {
            let last = self.last_rows.lock().clone();
            let values = last.values_of(&derivations, known);
            Rows { digest, derivations, dead: dead.clone(), values, shadows }
        });
        *self.last_rows.lock() = rows.clone();
        rows
    }

    /// What a phone keeps of these rows and bounds.
    pub(super) fn hold(&self, rows: Arc<Rows>, bounds: &Bits, known: &Known) -> Holding {
        let name = digest(bounds);
        let bounds = self.bounds.get(name).unwrap_or_else(|| {
            let highest = known.only_highest(bounds);
            self.bounds.keep(name, self.bounds.get_or(digest(&highest), || highest))
        });
        Holding { rows, bounds }
    }

    /// The spares of a phone that had the payloads with these `names`, and now has `holding`.
    pub(super) fn spares(&self, names: &Bits, holding: &Holding, plan: &Plan) -> Spares {
        let (Rows { values, dead, .. }, payload_bytes) =
            (&*holding.rows, plan.payload(0).len().max(1));
        let used_bytes = values.len() * payload_bytes;
        let unused = names.without(values).without(dead);
        let names = unused.first(spares::room_bytes(used_bytes) / payload_bytes);
        let bytes = (names.len() * payload_bytes) as u32;
        Spares { names: self.spares.get_or(digest(&names), || names.sparse()), bytes }
    }

    /// The campaigns that the phone would show.
    pub(super) fn list(&self, holding: &Holding, known: &Known, plan: &Plan) -> List {
        // The phones that one edge answers in one turn have the same.
        let name = digest((holding.rows.digest, &holding.bounds));
        List::clone(&self.lists.get_or(name, || self.new_list(holding, known, plan)))
    }

    fn new_list(&self, Holding { rows, bounds }: &Holding, known: &Known, plan: &Plan) -> List {
        let listing = self.listings.get_or(rows.digest, || {
            let last = self.last_listing.lock().clone();
            last.map_or_else(|| Listing::empty(plan), Arc::unwrap_or_clone).moved_to(rows, known)
        });
        *self.last_listing.lock() = Some(listing.clone());
        let held = bounds.iter().map(|number| known.bounds[number as usize]);
        let reached = held.filter(|it| it.level >= listing.caps[it.campaign as usize]);
        let mut list = listing.list.without(reached.map(|it| it.campaign));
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
    /// The names of all the payloads that a phone with these `spares` has.
    pub fn names(&self, spares: &Spares) -> Bits {
        let mut names = self.rows.values.clone();
        names.add(&spares.names);
        names
    }

    /// A copy into which pieces can be merged.
    pub fn open(&self, spares: &Spares) -> Received {
        let Rows { derivations, dead, shadows, .. } = &*self.rows;
        Received {
            derivations: derivations.clone(),
            dead: dead.clone(),
            values: self.names(spares),
            bounds: Bits::clone(&self.bounds),
            shadows: shadows.clone(),
        }
    }
}

impl Rows {
    /// The payloads that these rows need, and that the phone does not have.
    pub fn lacking(&self, received: &Received, known: &Known) -> Vec<Dot> {
        self.values.without(&received.values).iter().map(|name| known.dot(name)).collect()
    }

    /// The names of the payloads that other `derivations` use.
    fn values_of(&self, derivations: &Bits, known: &Known) -> Bits {
        let mut values = self.values.clone();
        for number in derivations.differences(&self.derivations) {
            if let Payload::Named(name) = known.derivations[number as usize].payload {
                values.set(name, known.naming(name).iter().any(|&it| derivations.contains(it)));
            }
        }
        values
    }

    fn losers(&self) -> Bits {
        self.shadows.iter().map(|&(loser, _)| loser).collect()
    }
}

impl Doomed {
    /// The same for other dead dots, and all the derivations that are known now.
    fn moved_to(&self, dead: &Bits, known: &Known) -> Self {
        let (mut derivations, among) = (self.derivations.clone(), known.derivations.len() as u32);
        let changed = dead.differences(&self.dead);
        let touched = changed.iter().flat_map(|&dot| known.resting_on(dot)).copied();
        for number in touched.chain(self.among..among) {
            let support = &known.derivations[number as usize].support;
            derivations.set(number, support.iter().any(|&dot| dead.contains(dot)));
        }
        Self { dead: dead.clone(), among, derivations }
    }
}

impl Listing {
    fn empty(plan: &Plan) -> Self {
        let (list, caps) = (List::empty(plan), vec![0; plan.campaign_count()]);
        Self { rows: Arc::default(), list, caps, reserves: Vec::new() }
    }

    /// What other rows show. It looks again at each campaign that the difference touches.
    fn moved_to(mut self, rows: &Arc<Rows>, known: &Known) -> Self {
        let campaign_of =
            |number: u32| -> CampaignId { known.derivations[number as usize].campaign };
        let losers = rows.losers();
        let mut changed = rows.derivations.differences(&self.rows.derivations);
        for dot in losers.differences(&self.rows.losers()) {
            changed.extend(known.resting_on(dot));
        }
        let touched = Bits::from_iter(changed.into_iter().map(campaign_of));
        self.reserves.retain(|&number| !touched.contains(campaign_of(number)));
        for campaign in touched.iter() {
            let (mut shown, mut payload, mut cap) = (None, None, 0);
            for &number in known.of_campaign(campaign) {
                let row = &known.derivations[number as usize];
                let is_shadowed = || row.support.iter().any(|&dot| losers.contains(dot));
                if rows.derivations.contains(number) && row.cap > 0 && !is_shadowed() {
                    self.reserves.extend(shown.replace(number));
                    (payload, cap) = (known.payload(row.payload), row.cap);
                }
            }
            self.list.set(campaign, payload);
            self.caps[campaign as usize] = cap;
        }
        Self { rows: rows.clone(), ..self }
    }
}

impl Weigh for Bits {
    const BUDGET_BYTES: usize = 16 << 20;

    fn bytes(&self) -> usize {
        self.bytes()
    }
}

impl Weigh for SparseBits {
    const BUDGET_BYTES: usize = 16 << 20;

    fn bytes(&self) -> usize {
        self.bytes()
    }
}

impl Weigh for Rows {
    const BUDGET_BYTES: usize = 128 << 20;

    fn bytes(&self) -> usize {
        self.derivations.bytes() + self.dead.bytes() + self.values.bytes()
    }
}

impl Weigh for List {
    const BUDGET_BYTES: usize = 8 << 20;

    fn bytes(&self) -> usize {
        self.bytes()
    }
}

impl Weigh for Listing {
    const BUDGET_BYTES: usize = 64 << 20;

    fn bytes(&self) -> usize {
        size_of_val(&*self.caps) * 3 / 2 + self.rows.bytes()
    }
}
