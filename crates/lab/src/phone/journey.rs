//! The months: an install, and then absences, each ending in a return and a small sync.

use std::sync::Arc;

use anyhow::Context;

use super::{
    handset::{Cost, Order},
    remote::Remote,
};
use crate::{
    load::{
        history::{self, Editor},
        phone::{Errand, Phone},
        run::Run,
    },
    workload::{CampaignId, PhoneId, PlannedSync},
};

/// How many other phones hand over their impressions during each absence.
pub(super) const CROWD: u32 = 20;
pub(super) const RETURN_IMPRESSIONS: u32 = 5_000;
const SMALL_SYNC_IMPRESSIONS: u32 = 20;
/// A small sync follows each return by this long, in which some 250 edits are made.
const SMALL_SYNC_AFTER_S: f64 = 1_800.0;
const TIMED_IMPRESSIONS: u32 = 3_000;
const DAY_S: f64 = 86_400.0;
const NAMES: [&str; 2] = ["relaunched", "resident"];

/// What was timed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Event {
    Install,
    Open,
    Impressions,
    SmallSync,
    Return { days: u32 },
}

struct Journey<'a> {
    run: &'a Arc<Run>,
    editor: Editor<'a>,
    /// Seconds from the end of the history, so never above zero.
    now_s: f64,
    batches: u32,
    samples: Vec<(Event, Cost)>,
}

/// Plays absences of these many days, and gives what everything cost.
pub(super) async fn play(run: &Arc<Run>, away: &[u32]) -> anyhow::Result<Vec<(Event, Cost)>> {
    history::await_edges(run).await?;
    let (editor, now_s) =
        (Editor::load_catalog(run).await?, -DAY_S * f64::from(away.iter().sum::<u32>()));
    let mut journey = Journey { run, editor, now_s, batches: 0, samples: Vec::new() };
    let mut phones = [Remote::launch(run, NAMES[0])?.0, Remote::launch(run, NAMES[1])?.0];
    journey.sync(&mut phones, Event::Install, 0).await?;
    for (absence, &days) in (0..).zip(away) {
        eprintln!("{:.0} days to go", -journey.now_s / DAY_S);
        journey.pass(f64::from(days) * DAY_S - SMALL_SYNC_AFTER_S).await?;
        journey.send_crowd(absence * CROWD).await?;
        let [relaunched, resident] = phones;
        phones = [journey.relaunch(relaunched)?, resident];
        journey.sync(&mut phones, Event::Return { days }, RETURN_IMPRESSIONS).await?;
        journey.pass(SMALL_SYNC_AFTER_S).await?;
        journey.sync(&mut phones, Event::SmallSync, SMALL_SYNC_IMPRESSIONS).await?;
    }
    let [relaunched, _] = phones;
    let (mut phone, batch) = (journey.relaunch(relaunched)?, journey.batch(TIMED_IMPRESSIONS));
    journey.samples.push((Event::Impressions, phone.order(&Order::RecordEach(batch.clone()))?));
    phone.sync(&batch).await?;
    Ok(journey.samples)
}

impl<'a> Journey<'a> {
    async fn pass(&mut self, seconds: f64) -> anyhow::Result<()> {
        self.now_s += seconds;
        self.editor.play_until(self.now_s).await
    }

    async fn send_crowd(&self, first: PhoneId) -> anyhow::Result<()> {
        for id in first..first + CROWD {
            let errand = Errand { fetch: false, ..Errand::before(None) };
            let sync = self.planned(id, 1, RETURN_IMPRESSIONS);
            history::finished(Phone::light(self.run, id, 0).sync(self.run, &sync, errand).await?)?;
        }
        Ok(())
    }

    /// Kills the phone and starts it again. It must show the list that it showed before.
    fn relaunch(&mut self, mut phone: Remote<'a>) -> anyhow::Result<Remote<'a>> {
        let before = phone.list()?;
        drop(phone);
        let (mut phone, cost) = Remote::launch(self.run, NAMES[0])?;
        phone.list()?.check_equals(&before).context("a relaunch changed the list")?;
        self.samples.push((Event::Open, cost));
        Ok(phone)
    }

    async fn sync(
        &mut self,
        phones: &mut [Remote<'_>],
        event: Event,
        impressions: u32,
    ) -> anyhow::Result<()> {
        for phone in phones {
            let batch = self.batch(impressions);
            phone.order(&Order::Record(batch.clone()))?;
            self.samples.push((event, phone.sync(&batch).await?));
        }
        Ok(())
    }

    fn batch(&mut self, impressions: u32) -> Vec<CampaignId> {
        self.batches += 1;
        self.run.plan.batch(&self.planned(0, 1 + self.batches, impressions))
    }

    fn planned(&self, phone: PhoneId, number: u32, impressions: u32) -> PlannedSync {
        PlannedSync { due_s: self.now_s, impressions, ..PlannedSync::empty(phone, number, 0) }
    }
}
