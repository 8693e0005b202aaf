//! What the system may answer, worked out from what clients sent and when they were answered.
//!
//! Invariant: the model shares no logic with the runtime. An answer is right if some *permitted
//! state* explains it: one with every update accepted before the answer's horizon and the phone's
//! own batch, and any of the other updates sent so far.
//!
//! Cost: a list is compared with a recent snapshot, which is itself a permitted state. Only the
//! campaigns that differ, usually a few dozen, are reasoned about.

mod cap_lag;
mod clock;
mod counts;
mod edit_log;
mod horizon;
mod list;
mod lists;
mod tables;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Instant,
};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};

pub(crate) use self::list::Distinct;
pub use self::{
    cap_lag::CapLags,
    clock::replay_at,
    edit_log::SentEdit,
    horizon::{Disturbance, Via},
    list::{Impressions, List, by_id},
    tables::{Miscount, Tables},
};
use self::{
    cap_lag::{CapWatch, Cause},
    counts::Counts,
    edit_log::{EditLog, Window},
    horizon::{Horizon, STALENESS_MAX},
};
use crate::workload::{Campaign, CampaignId, Change, PayloadId, Plan};

/// The record of a run, against which every answer is checked.
#[derive(Debug)]
pub struct Model {
    plan: Arc<Plan>,
    /// Short payloads may be alike, and then all go by one name.
    payloads: HashMap<Box<[u8]>, PayloadId>,
    edits: RwLock<EditLog>,
    /// Each campaign's impressions that have left a phone.
    sent: Counts,
    /// Each campaign's impressions that a phone was told are safe, and that no fault holds up.
    confirmed: Counts,
    /// Those that one may hold up, by the time from which they count.
    held_up: Mutex<BTreeMap<Instant, Vec<u64>>>,
    past: Mutex<Past>,
    caps: Mutex<CapWatch>,
}

/// An answer that no permitted state explains.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Wrong(pub String);

/// All that an answer must reflect. Take it before asking.
#[derive(Clone, Debug)]
pub struct Floor(Arc<Snapshot>);

/// The state with exactly the updates that were accepted by one moment.
#[derive(Debug)]
struct Snapshot {
    at: Instant,
    counts: Vec<u64>,
    list: List,
    /// The cap of each listed campaign; 0 for the others.
    caps: Vec<u64>,
    /// How far each listed campaign is from its cap, or 255 if that is less. It fits in a core's cache.
    headroom: Vec<u8>,
    /// The campaigns whose place in the list depends on which of some concurrent edits won.
    unsure: Vec<CampaignId>,
}

#[derive(Debug)]
struct Past {
    horizon: Horizon,
    /// In order of time, from the one at the horizon. Never empty.
    snapshots: VecDeque<Arc<Snapshot>>,
    /// From when every edge was last seen to hold everything.
    agreed: Arc<Snapshot>,
}

impl Model {
    /// A model of a cluster that holds nothing yet.
    pub fn new(plan: Arc<Plan>) -> Self {
        let campaigns = plan.campaign_count();
        let payloads = 0..plan.payload_count() as PayloadId;
        let payloads = payloads.map(|id| (plan.payload(id).into(), id)).collect();
        let edits = EditLog::new(campaigns, plan.contracts().len());
        let first = Arc::new(Snapshot::take(&edits, vec![0; campaigns]));
        let past = Past {
            horizon: Horizon::new(first.at),
            snapshots: [first.clone()].into(),
            agreed: first,
        };
        Self {
            payloads,
            edits: RwLock::new(edits),
            sent: Counts::new(campaigns),
            confirmed: Counts::new(campaigns),
            held_up: Mutex::default(),
            past: Mutex::new(past),
            caps: Mutex::default(),
            plan,
        }
    }

    /// Each campaign's impressions that are safe, and that no fault holds up.
    pub fn safe_counts(&self) -> Vec<u64> {
        self.confirmed.all()
    }

    /// Takes a snapshot. The time between two is added to the allowance, so call it often.
    pub fn tick(&self) -> Instant {
        self.release_impressions(|from| from <= clock::now());
        let counts = self.safe_counts();
        let snapshot = Snapshot::take(&self.edits.read(), counts);
        let at = snapshot.at;
        self.past.lock().push(snapshot);
        at
    }

    /// Every edge has been seen to hold everything, so from now on every answer must reflect it.
    pub fn agreed(&self) {
        self.release_impressions(|_| true);
        self.edits.write().release(clock::now());
        let at = self.tick();
        let mut past = self.past.lock();
        past.horizon.agreed(at);
        past.agreed = past.last_by(at).clone();
    }

    /// When every edge was last seen to hold everything.
    pub fn agreed_at(&self) -> Instant {
        self.past.lock().horizon.agreed_at
    }

    /// Excuses what a fault may delay. Call it before any update that the fault could hold up.
    pub fn disturb(&self, disturbance: Disturbance) {
        self.past.lock().horizon.disturb(disturbance);
    }

    /// These edges have just lost their disks, and any edit that was on no other.
    pub fn lose_disks(&self, edges: &[usize]) {
        self.edits.write().lose_disks(edges, clock::now() - STALENESS_MAX);
    }

    /// Whether a fault may hold up an update that these edges accept now.
    pub fn is_held_up(&self, via: Via<'_>) -> bool {
        let now = clock::now();
        self.past.lock().horizon.counts_from(via, now) > now
    }

    /// All that an answer asked for from now on must reflect, whichever edge gives it.
    pub fn floor(&self) -> Floor {
        self.past.lock().floor(Via::Any)
    }

    /// All that any answer must reflect, however stale it is.
    fn oldest_floor(&self) -> Floor {
        Floor(self.past.lock().agreed.clone())
    }

    /// All that this edge's answer must reflect, if it is asked for now.
    pub fn floor_at(&self, edge: usize) -> Floor {
        self.past.lock().floor(Via::Edges(&[edge]))
    }

    /// Call before sending these edits to `edge` as one request.
    pub fn send_edits(&self, edge: usize, changes: &[Change]) -> Vec<SentEdit> {
        let horizon = self.past.lock().horizon.at(Via::Edges(&[edge]), clock::now());
        self.send_edits_after(horizon, edge, changes)
    }

    /// The same, for an edge that has been seen to hold every earlier edit of these rows.
    pub fn send_informed_edits(&self, edge: usize, changes: &[Change]) -> Vec<SentEdit> {
        self.send_edits_after(clock::now(), edge, changes)
    }

    fn send_edits_after(&self, horizon: Instant, edge: usize, changes: &[Change]) -> Vec<SentEdit> {
        self.time_removals(changes);
        let now = clock::now();
        let named = |&change: &Change| match change {
            Change::Insert(id, row) => {
                let payload = self.payloads[self.plan.payload(row.payload)];
                Change::Insert(id, Campaign { payload, ..row })
            }
            other => other,
        };
        self.edits.write().send(changes.iter().map(named), edge, now, horizon)
    }

    /// The edits got an ok from `edge`.
    pub fn accept_edits(&self, edge: usize, edits: &[SentEdit]) {
        let mut log = self.edits.write();
        let now = clock::now();
        let counts_from = self.past.lock().horizon.counts_from(Via::Edges(&[edge]), now);
        edits.iter().for_each(|&edit| log.accept(edit, now, counts_from));
    }

    /// The edit was refused because its row is absent, which some permitted state must explain.
    pub fn refuse_edit(&self, edit: SentEdit, floor: &Floor) -> Result<(), Wrong> {
        let mut log = self.edits.write();
        log.withdraw(edit);
        match edit.change {
            Change::Remove(id) | Change::SetCap(id, _) | Change::Move(id, _)
                if log.may_be_absent(id, floor.window()) =>
            {
                Ok(())
            }
            change => Err(Wrong(format!("{change:?} was refused, though its row exists"))),
        }
    }

    /// Call once for each batch, before it first leaves its phone.
    pub fn send_impressions(&self, impressions: &Impressions) {
        let caps = &self.latest().caps[..];
        self.sent.add(impressions.iter(), |campaign, before, after| {
            let cap = caps[campaign as usize];
            // Without a branch on the first test, which no processor could foresee.
            if (before < cap) & (cap <= after) {
                self.caps.lock().begin(campaign, Cause::Cap, cap, self.floor().0.at);
            }
        });
    }

    /// Call once for each batch, when its phone has been told that it is safe. It depends on the
    /// edges to which it was sent, and on its ledger's keepers.
    pub fn confirm_impressions(&self, impressions: &Impressions, via: Via<'_>) {
        let now = clock::now();
        let counts_from = self.past.lock().horizon.counts_from(via, now);
        if counts_from > now {
            let mut held_up = self.held_up.lock();
            let counts =
                held_up.entry(counts_from).or_insert_with(|| vec![0; self.plan.campaign_count()]);
            return impressions.iter().for_each(|(id, count)| counts[id as usize] += count);
        }
        self.confirmed.add(impressions.iter(), |_, _, _| {});
    }

    fn release_impressions(&self, is_due: impl Fn(Instant) -> bool) {
        for (_, counts) in self.held_up.lock().extract_if(.., |&from, _| is_due(from)) {
            self.confirmed.add((0..).zip(counts), |_, _, _| {});
        }
    }

    /// Checks that an id from an answer is some campaign's.
    pub fn campaign(&self, id: i64) -> Result<CampaignId, Wrong> {
        let known =
            CampaignId::try_from(id).ok().filter(|&id| (id as usize) < self.plan.campaign_count());
        known.ok_or_else(|| Wrong(format!("campaign {id} was never added")))
    }

    /// Checks, byte for byte, that a payload from an answer is one that was planned.
    pub fn payload(&self, bytes: &[u8]) -> Result<PayloadId, Wrong> {
        let known = self.payloads.get(bytes).copied();
        known.ok_or_else(|| Wrong("a payload was never given to any campaign".into()))
    }

    fn latest(&self) -> Arc<Snapshot> {
        self.past.lock().snapshots.back().expect("there is always a snapshot").clone()
    }

    fn sent(&self, campaign: CampaignId) -> u64 {
        self.sent.get(campaign)
    }
}

impl Wrong {
    /// An answer that could not be read.
    pub fn from_error(error: impl std::error::Error) -> Self {
        Self(error.to_string())
    }
}

impl Floor {
    /// Every update accepted by this time must show.
    pub fn settled_at(&self) -> Instant {
        self.0.at
    }

    /// For an answer made of two edges' parts.
    pub fn or_older(self, other: Self) -> Self {
        if other.0.at < self.0.at { other } else { self }
    }

    /// The window of an answer that has just arrived.
    fn window(&self) -> Window {
        Window::until_now(self.0.at)
    }

    #[inline]
    fn count(&self, campaign: CampaignId) -> u64 {
        self.0.counts[campaign as usize]
    }
}

impl Past {
    fn floor(&self, via: Via<'_>) -> Floor {
        Floor(self.last_by(self.horizon.at(via, clock::now())).clone())
    }

    fn last_by(&self, horizon: Instant) -> &Arc<Snapshot> {
        let settled = self.snapshots.partition_point(|snapshot| snapshot.at <= horizon);
        &self.snapshots[settled.saturating_sub(1)]
    }

    /// Keeps only the snapshots that can still become a floor.
    fn push(&mut self, snapshot: Snapshot) {
        let now = snapshot.at;
        let floors = self.horizon.stops(now).into_iter().map(|stop| self.last_by(stop).at);
        let floors = Vec::from_iter(floors);
        self.snapshots.retain(|kept| floors.contains(&kept.at) || now < kept.at + STALENESS_MAX);
        let place = self.snapshots.partition_point(|kept| kept.at <= now);
        self.snapshots.insert(place, Arc::new(snapshot));
    }
}

impl Snapshot {
    fn take(edits: &EditLog, counts: Vec<u64>) -> Self {
        let at = clock::now();
        let window = Window { settled_at: at, answered_at: at, seen: None };
        let (mut caps, mut unsure) = (Vec::with_capacity(counts.len()), Vec::new());
        let shown = |(id, &count): (CampaignId, &u64)| {
            let listed = edits.sure_row(id).unwrap_or_else(|| {
                unsure.extend(edits.is_contested(id, window).then_some(id));
                let is_shown =
                    |row: &Campaign| count < row.cap && edits.may_be(row.contract, true, window);
                edits.rows(id, window).find(is_shown)
            });
            let listed = listed.filter(|row| count < row.cap);
            caps.push(listed.map_or(0, |row| row.cap));
            listed.map(|row| row.payload)
        };
        let list = (0..).zip(&counts).map(shown).collect();
        let left = |(cap, count): (&u64, &u64)| cap.wrapping_sub(*count).min(255) as u8;
        let headroom = caps.iter().zip(&counts).map(left).collect();
        Self { at, counts, list, caps, headroom, unsure }
    }
}
