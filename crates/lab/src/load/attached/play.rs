//! Playing one machine's share. Open loop, as in `load`, but answers are only recorded.
//!
//! After a crash it goes on from its journal. A sync that was open is finished with the same
//! stamps, one that fell due meanwhile starts late, and an edit that fell due is left out.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::Context;
use driftwood_edge::api::{Durability, ErrorCode};
use parking_lot::Mutex;
use tokio::{
    signal::unix::{SignalKind, signal},
    task::JoinSet,
    time::sleep_until,
};

use super::{
    Folder,
    end::end,
    history::{Event, Try},
    journal::{Entry, Journal},
    machine::Machine,
    observe::Observers,
    share::first_list,
};
use crate::{
    load::{
        findings::Finding,
        https::CallError,
        operator::operation,
        phone::{Errand, Installed, Phone, SavedView, StaleList, Synced},
    },
    workload::{PhoneId, PlannedSync},
};

/// So many light phones are kept for a last sync, beside all the real ones.
const LIGHT_PHONES_KEPT: usize = 8;
/// A phone's task starts this long before its first sync, so that a real one has time to open.
const LEAD_S: f64 = 3.0;
/// Batches are drawn and announced at multiples of this, and at least half of it before they are due.
/// So they share a waking, an fsync, and the tables of the draw while those are in the cache.
const GROUP_S: f64 = 0.2;

/// The options of `driftwood-lab attach play`.
#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub(super) folder: Folder,

    /// When the load starts, in Unix seconds: the same on every machine. Not needed again after a
    /// crash.
    #[arg(long, value_name = "TIME")]
    start: Option<f64>,

    /// How long after the load's end to read the final state. SIGTERM or Ctrl-C does so at once.
    #[arg(long, value_name = "S", default_value_t = 90.0)]
    settle_s: f64,
}

/// What the tasks of a load share.
pub struct Player {
    pub machine: Machine,
    pub journal: Journal,
    view: SavedView,
    before: Progress,
    /// The phones that will sync once more.
    pub kept: Mutex<Vec<Phone>>,
}

/// How far earlier processes came.
#[derive(Default)]
struct Progress {
    is_resumed: bool,
    has_ended: bool,
    /// With the outboxes of light phones.
    sent: BTreeMap<u32, Option<Vec<u8>>>,
    finished: BTreeSet<u32>,
}

/// Plays what is left of the share, reads the final state, and packs the history.
pub async fn play(options: &Options) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let player = Arc::new(Player::open(options)?);
    if !player.before.has_ended {
        let (observers, run) = (Observers::start(&player), player.machine.run.clone());
        tokio::spawn(async move { run.gate.keep_turning().await });
        let end_at = player.journal.at(player.machine.duration_s() + options.settle_s);
        let load = async {
            tokio::join!(player.clone().start_phones(), player.clone().start_writes());
            println!("played");
            std::future::pending().await
        };
        tokio::select! {
            () = load => {}
            () = sleep_until(end_at.into()) => {}
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        end(&player, &observers).await?;
    }
    Journal::pack(&player.machine.dir)?;
    println!("ended");
    Ok(())
}

impl Player {
    fn open(options: &Options) -> anyhow::Result<Self> {
        let machine = Machine::open(&options.folder.dir)?;
        let installed: Installed = postcard::from_bytes(&fs::read(machine.view_path())?)?;
        let view = installed.view(&machine.run)?;
        let start_ms = options.start.map(|start_s| (1e3 * start_s) as i64);
        let (journal, entries) =
            Journal::open(&machine.dir, start_ms, first_list(&machine.run.plan))?;
        Ok(Self { machine, journal, view, before: Progress::of(entries), kept: Mutex::default() })
    }

    /// Returns once every phone has finished, or cannot go on.
    async fn start_phones(self: Arc<Self>) {
        let mut by_phone = BTreeMap::<_, Vec<u32>>::new();
        for (index, sync) in (0..).zip(&self.machine.share.syncs) {
            by_phone.entry(sync.phone).or_default().push(index);
        }
        let mut phones = Vec::from_iter(by_phone);
        phones.sort_unstable_by_key(|(_, syncs)| syncs[0]);
        let (mut lives, every) = (JoinSet::new(), phones.len().div_ceil(LIGHT_PHONES_KEPT));
        for (place, (id, syncs)) in phones.into_iter().enumerate() {
            sleep_until(self.group_at(self.planned(syncs[0]).due_s - LEAD_S).into()).await;
            let player = self.clone();
            lives.spawn(async move {
                match player.live(id, &syncs).await {
                    Ok(phone) if phone.is_real() || place % every == 0 => {
                        player.kept.lock().push(phone);
                    }
                    Ok(_) => {}
                    Err(error) => player.machine.run.score.found(
                        Finding::BadReply,
                        format!("phone {id}"),
                        format!("{error:#}"),
                    ),
                }
            });
            while lives.try_join_next().is_some() {}
        }
        lives.join_all().await;
    }

    /// One phone's syncs, each queued behind the one before.
    async fn live(&self, id: PhoneId, syncs: &[u32]) -> anyhow::Result<Phone> {
        let mut phone = self.phone(id, syncs)?;
        for (place, &index) in syncs.iter().enumerate() {
            if !self.before.finished.contains(&index) {
                let next = syncs.get(place + 1).map(|&next| self.planned(next));
                let due_s = self.planned(index).due_s;
                sleep_until(self.group_at(due_s - phone.lead_s()).into()).await;
                let errand = Errand { due_at: self.journal.at(due_s), ..Errand::before(next) };
                // Boxed, so that a phone is small while it waits.
                Box::pin(self.sync(&mut phone, index, errand)).await?;
            }
        }
        Ok(phone)
    }

    /// The phone as the journal left it.
    fn phone(&self, id: PhoneId, syncs: &[u32]) -> anyhow::Result<Phone> {
        let run = &self.machine.run;
        if self.machine.header.real.contains(&id) {
            let sent = syncs.iter().filter(|index| self.before.sent.contains_key(index));
            let saved = sent.map(|&index| run.plan.batch(self.planned(index)).len() as u64).sum();
            return self.machine.real_phone(id, saved);
        }
        let planned = run.plan.phone(id);
        let mut phone = Phone::light(run, id, planned.home);
        if let Some(view) = phone.view_mut().filter(|_| planned.history.is_some()) {
            *view = self.view.clone();
        }
        let outbox = syncs.iter().rev().find_map(|index| self.before.sent.get(index)?.as_ref());
        outbox.map_or(Ok(()), |outbox| phone.restore_outbox(outbox))?;
        Ok(phone)
    }

    async fn sync(&self, phone: &mut Phone, index: u32, errand: Errand) -> anyhow::Result<()> {
        let (run, mut sync) = (&self.machine.run, *self.planned(index));
        let was_sent = self.before.sent.contains_key(&index);
        if was_sent {
            sync = PlannedSync::empty(sync.phone, u32::MAX, sync.edge);
        }
        let at_once = Errand { due_at: Instant::now(), ..errand };
        phone.begin(run, &sync, run.plan.batch(&sync), at_once).await?;
        if !was_sent {
            self.journal.announce(index, errand.due_at, phone.outbox());
            self.journal.sync().await?;
        }
        sleep_until(errand.due_at.into()).await;
        if !was_sent {
            self.journal.note(Event::Sent { sync: index });
        }
        let record = |StaleList { edge, list, is_safe, .. }| {
            self.journal.note_list(&list, |list| Event::NotCurrent {
                sync: index,
                edge,
                is_safe,
                list,
            });
        };
        let Synced { list, tries, link } =
            phone.finish(run, &sync, record).await?.context("it gave up")?;
        let timing = phone.timing(&link, self.journal.at(0.0), errand.due_at, Instant::now());
        let ago = |(edge, at, answered): (_, Instant, _)| Try {
            edge,
            ago_ms: at.elapsed().as_millis() as u32,
            answered,
        };
        let tries = tries.into_iter().map(ago).collect();
        let (cohort, is_current) = (run.plan.cohort_of(sync.phone), timing.is_current);
        let bytes = [link.meter.down.load(Relaxed), link.meter.up.load(Relaxed)];
        self.journal.defer(&Entry::Spent { cohort, bytes, timing });
        self.journal.note_list(&list, |list| Event::Finished {
            sync: index,
            tries,
            list,
            is_current,
        });
        Ok(())
    }

    async fn start_writes(self: Arc<Self>) {
        let (mut open, resumed_at) = (JoinSet::new(), Instant::now());
        for (index, write) in (0..).zip(&self.machine.share.writes) {
            let due_at = self.journal.at(write[0].due_s);
            if !(self.before.is_resumed && due_at < resumed_at) {
                sleep_until(due_at.into()).await;
                open.spawn(self.clone().write(index));
            }
        }
        open.join_all().await;
    }

    async fn write(self: Arc<Self>, write: u32) -> anyhow::Result<()> {
        let (run, edits) = (&self.machine.run, &self.machine.share.writes[write as usize]);
        let operations = edits.iter().map(|edit| operation(&run.plan, edit.change)).collect();
        self.journal.note(Event::Writing { write });
        self.journal.sync().await?;
        let accepted = match run.operator.write(edits[0].edge, operations, Durability::Saved).await
        {
            Ok(_) => true,
            Err(CallError::Refused { code: ErrorCode::Invalid, .. }) => false,
            Err(unanswered) => return Err(unanswered.into()),
        };
        self.journal.note(Event::Written { write, accepted });
        Ok(())
    }

    /// When to prepare for what is due at `due_s`.
    fn group_at(&self, due_s: f64) -> Instant {
        let after_s = (due_s / GROUP_S - 0.5).floor() * GROUP_S;
        self.journal.at(after_s) - Duration::from_secs_f64(-after_s.min(0.0))
    }

    fn planned(&self, index: u32) -> &PlannedSync {
        &self.machine.share.syncs[index as usize]
    }
}

impl Progress {
    fn of(entries: Vec<Entry>) -> Self {
        let mut progress = Self { is_resumed: !entries.is_empty(), ..Self::default() };
        let mut outboxes = BTreeMap::new();
        for entry in entries {
            if let Entry::Announced { sync, outbox, .. } = entry {
                outboxes.insert(sync, outbox);
                continue;
            }
            let Entry::Event { event, .. } = entry else { continue };
            match event {
                Event::Sent { sync } => {
                    progress.sent.insert(sync, outboxes.remove(&sync).flatten());
                }
                Event::Finished { sync, .. } => _ = progress.finished.insert(sync),
                Event::Ended { .. } => progress.has_ended = true,
                _ => {}
            }
        }
        progress
    }
}
