//! A rival's phones: what they send, the lists that they keep, and the check of each answer.
//!
//! Cost: a cursor fixes a list, so all the phones at one cursor share it.

use std::{collections::BTreeMap, marker::PhantomData, sync::Arc, time::Instant};

use bytes::Buf;
use driftwood_lab::{
    load::{
        findings::Finding,
        history::stop_s,
        link::Meter,
        model::{Floor, Impressions, List, Model, Via, Wrong},
        score::Score,
    },
    workload::{Plan, PlannedPhone, PlannedSync},
};
use parking_lot::Mutex;

use super::{Answer, Batch, Rival};
use crate::servers::{dial::Dialer, play::Fleet};

/// Every phone of one run against the rival `R`.
pub struct Phones<R> {
    pub plan: Arc<Plan>,
    pub model: Arc<Model>,
    pub score: Score,
    pub dialer: Dialer,
    /// What phones fetched in the history, by seconds before the load.
    pub stops: BTreeMap<u64, Held>,
    by_cursor: Mutex<BTreeMap<u32, Arc<List>>>,
    rival: PhantomData<fn() -> R>,
}

/// A list, and how many segments made it.
#[derive(Clone)]
pub struct Held {
    cursor: u32,
    list: Arc<List>,
}

pub struct Phone {
    held: Held,
    /// Its last sync, and what it held just before: all that a restored disk would have.
    backup: Option<(PlannedSync, Held)>,
}

impl Held {
    pub fn nothing(plan: &Plan) -> Self {
        Self { cursor: 0, list: Arc::new(List::empty(plan)) }
    }
}

impl Batch {
    pub(super) fn new(sync: &PlannedSync, own: &Impressions) -> Self {
        Self { phone: sync.phone, number: sync.number, sums: own.iter().collect() }
    }
}

impl<R: Rival> Fleet for Phones<R> {
    type Phone = Phone;

    fn plan(&self) -> &Plan {
        &self.plan
    }

    fn score(&self) -> &Score {
        &self.score
    }

    fn phone(&self, planned: &PlannedPhone) -> Phone {
        let (stop, nothing) = (|it: PlannedSync| stop_s(-it.due_s), Held::nothing(&self.plan));
        let held = planned.history.map_or(&nothing, |sync| &self.stops[&stop(sync)]).clone();
        Phone { held, backup: planned.history.map(|sync| (sync, nothing)) }
    }

    async fn sync(
        &self,
        phone: &mut Phone,
        sync: &PlannedSync,
        meter: &Arc<Meter>,
    ) -> anyhow::Result<Instant> {
        let mut resent = None;
        if let Some((last, held)) = phone.backup.take().filter(|_| sync.restored) {
            resent = Some(Batch::new(&last, &Impressions::of(&self.plan.batch(&last))));
            phone.held = held;
        }
        phone.backup = Some((*sync, phone.held.clone()));
        let own = Impressions::of(&self.plan.batch(sync));
        let (batch, cursor) = (Batch::new(sync, &own), phone.held.cursor);
        self.model.send_impressions(&own);

        let attempt = async |edge| {
            let mut connection = R::connect(&self.dialer, edge, meter).await?;
            if let Some(resent) = &resent {
                connection.sync(resent, None).await?;
            }
            let floor = self.model.floor();
            anyhow::Ok((connection.sync(&batch, Some(cursor)).await?, floor))
        };
        let (mut answer, mut floor) = attempt(sync.edge).await?;
        if sync.lose_reply {
            (answer, floor) = attempt((sync.edge + 1) % self.plan.edges()).await?;
        }
        let finished_at = Instant::now();
        let reader = format_args!("phone {}, sync {}", sync.phone, sync.number);
        match self.merge(&phone.held, &answer, &floor, &own) {
            Ok(held) => phone.held = held,
            Err(wrong) => self.score.found(Finding::WrongAndCalledCurrent, reader, wrong),
        }
        self.model.confirm_impressions(&own, Via::Any);
        Ok(finished_at)
    }
}

impl<R: Rival> Phones<R> {
    pub fn new(plan: Plan, dialer: Dialer) -> Self {
        let plan = Arc::new(plan);
        Self {
            model: Arc::new(Model::new(plan.clone())),
            score: Score::new(&plan),
            stops: BTreeMap::new(),
            by_cursor: Mutex::default(),
            rival: PhantomData,
            plan,
            dialer,
        }
    }

    /// Brings a list up to date, and checks it.
    pub async fn fetch(&self, connection: &mut R, held: &Held) -> anyhow::Result<Held> {
        let (nothing, floor) = (Impressions::default(), self.model.floor());
        let batch = Batch::new(&PlannedSync::empty(0, 0, 0), &nothing);
        let answer = connection.sync(&batch, Some(held.cursor)).await?;
        Ok(self.merge(held, &answer, &floor, &nothing).unwrap_or_else(|wrong| {
            self.score.found(Finding::WrongAndCalledCurrent, "the operator", wrong);
            held.clone()
        }))
    }

    /// After the last roll-up, a new install's list must reflect everything.
    pub async fn check_final_list(&self, connection: &mut R) -> anyhow::Result<()> {
        self.model.agreed();
        self.fetch(connection, &Held::nothing(&self.plan)).await.map(drop)
    }

    /// Applies an answer, and checks the list that the phone would then show.
    fn merge(
        &self,
        held: &Held,
        answer: &Answer,
        floor: &Floor,
        own: &Impressions,
    ) -> Result<Held, Wrong> {
        let mut list = List::clone(&held.list);
        answer.segments.iter().try_for_each(|segment| self.apply(segment, &mut list))?;
        let cursor = held.cursor + answer.segments.len() as u32;
        let shared =
            self.by_cursor.lock().entry(cursor).or_insert_with(|| Arc::new(list.clone())).clone();
        list.check_equals(&shared)?;
        for &id in &answer.capped {
            list.set(self.model.campaign(id.into())?, None);
        }
        self.model.check_list(&list, floor, own)?;
        Ok(Held { cursor, list: shared })
    }

    fn apply(&self, mut records: &[u8], list: &mut List) -> Result<(), Wrong> {
        while !records.is_empty() {
            let id = records.try_get_i32().map_err(Wrong::from_error)?;
            if id < 0 {
                list.set(self.model.campaign((!id).into())?, None);
                continue;
            }
            let length = records.try_get_u32().map_err(Wrong::from_error)? as usize;
            let payload =
                records.split_off(..length).ok_or_else(|| Wrong("a cut record".into()))?;
            list.set(self.model.campaign(id.into())?, Some(self.model.payload(payload)?));
        }
        Ok(())
    }
}
