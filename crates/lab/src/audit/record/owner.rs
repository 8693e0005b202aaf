//! Someone who uses a phone, and to whose phone things happen.

use std::time::Duration;

use rand::{RngExt, seq::IndexedRandom};
use strum::VariantArray;

use super::{
    Dice, Run,
    phone::{Backup, Phone},
    phone_app::{Request, Setup},
};
use crate::{
    audit::{app::Relation, history::Event},
    workload::FaultKind,
};

const STEPS_BETWEEN_MISHAPS: usize = 8;
const PHONES_MAX: usize = 2;

pub(super) struct Owner<'r> {
    run: &'r Run,
    dice: Dice,
    /// The phone and its clones, which share its token.
    pub phones: Vec<Phone<'r>>,
    /// Of the first phone.
    backup: Option<Backup>,
    mishaps: usize,
}

impl<'r> Owner<'r> {
    /// Even phones hold the variables and compute the views; odd ones hold only the views. Every
    /// third also syncs in the background, so that its syncs race its writes.
    pub fn new(run: &'r Run, number: usize, dice: Dice) -> anyhow::Result<Self> {
        let holds =
            if number.is_multiple_of(2) { Relation::variables() } else { Relation::views() };
        let home = number % run.cluster.folder().file().ledgers.ledgers().len();
        let setup = Setup {
            profile: run.profile(&format!("phone-{number}"), "phone", home as u16)?,
            subscriptions: holds.to_vec(),
            syncs_in_background: number % 3 == 2,
        };
        let phones = vec![Phone::start(run, setup, None)?];
        Ok(Self { run, dice, phones, backup: None, mishaps: number })
    }

    /// Works until the round's load ends.
    pub fn work(&mut self) -> anyhow::Result<()> {
        let mut steps = 0_usize;
        while self.run.pace(&mut self.dice) {
            let phone = self.dice.random_range(0..self.phones.len());
            step(self.run, &mut self.phones[phone], &mut self.dice);
            steps += 1;
            if steps.is_multiple_of(STEPS_BETWEEN_MISHAPS) {
                self.mishap(phone)?;
            }
        }
        Ok(())
    }

    /// They come in turn, so that even a short run has each.
    fn mishap(&mut self, phone: usize) -> anyhow::Result<()> {
        let (run, dice, count) = (self.run, &mut self.dice, self.phones.len());
        self.mishaps += 1;
        match self.mishaps % 6 {
            0 => crash(run, &mut self.phones[phone], FaultKind::Kill, dice),
            1 => crash(run, &mut self.phones[phone], FaultKind::PowerLoss, dice),
            2 => self.phones[phone].with_full_disk(|phone| {
                (0..4).for_each(|_| step(run, phone, dice));
                if dice.random_bool(0.3) {
                    crash(run, phone, FaultKind::Kill, dice)
                } else {
                    Ok(())
                }
            }),
            3 if count < PHONES_MAX => {
                let (copy, setup) =
                    (self.phones[phone].copy(true)?, self.phones[phone].setup.clone());
                self.phones.push(Phone::start(run, setup, Some(copy))?);
                Ok(())
            }
            _ => match self.backup.take() {
                Some(backup) => self.phones[0].restore(backup),
                None => self.phones[0].copy(false).map(|backup| self.backup = Some(backup)),
            },
        }
    }
}

fn step(run: &Run, phone: &mut Phone, dice: &mut Dice) {
    let request = match dice.random_range(0..20) {
        0..8 => Some(write(run, dice)),
        8 => removal(run, phone, dice),
        9..13 => Some(Request::Sync(Some(run.pick_edge(dice)))),
        13 => Some(Request::Sync(None)),
        14 => Some(Request::Status),
        15 => Some(read_all(phone)),
        _ => {
            let traced = phone.setup.subscriptions.iter().filter(|it| it.traced().is_some());
            Vec::from_iter(traced).choose(dice).map(|&&relation| Request::Read(vec![relation]))
        }
    };
    let Some(request) = request else { return };
    // A write that was sent too soon can be caught only while its edge is still cut off.
    if let Event::Sync { answer: Ok(_), .. } = phone.ask(request) {
        let telling = [Relation::Players, Relation::Plays, Relation::Credits].map(Some);
        let held = phone.setup.subscriptions.iter().filter(|it| telling.contains(&it.traced()));
        phone.ask(Request::Read(held.copied().collect()));
    }
}

/// Strikes about when a write, or a sync, is being committed.
fn crash(run: &Run, phone: &mut Phone, kind: FaultKind, dice: &mut Dice) -> anyhow::Result<()> {
    let (request, delay_us) = match dice.random_bool(0.6) {
        true => (write(run, dice), 1_500),
        false => (Request::Sync(Some(run.pick_edge(dice))), 30_000),
    };
    phone.crash(kind, request, Duration::from_micros(dice.random_range(0..delay_us)))
}

fn write(run: &Run, dice: &mut Dice) -> Request {
    let tallies = Vec::from_iter(Relation::variables().iter().copied().filter(|it| !it.is_table()));
    Request::Write(run.author.additions(&tallies, dice))
}

/// Of a key that the phone has just shown.
fn removal(run: &Run, phone: &mut Phone, dice: &mut Dice) -> Option<Request> {
    let &set = phone.setup.subscriptions.iter().find(|&&it| it == Relation::Online)?;
    let Event::Read { answer: Ok(snapshot), .. } = phone.ask(Request::Read(vec![set])) else {
        return None;
    };
    Some(Request::Write(vec![run.author.edit(set, &snapshot[&set], dice)?]))
}

/// A read of all that the phone holds or computes.
pub(super) fn read_all(phone: &Phone) -> Request {
    let has_variables = phone.setup.subscriptions == Relation::variables();
    Request::Read(if has_variables { Relation::VARIANTS } else { Relation::views() }.to_vec())
}
