//! What the application has been told, held against the promises.

use std::collections::{BTreeMap, BTreeSet};

use driftwood::{Stage, SyncReport, TallyOp};
use driftwood_testkit::eventually;
use serde_json::{Value, json};

use super::{
    phone::{Phone, Restore},
    world::World,
};

#[derive(Clone, Copy, Debug)]
pub struct Op {
    pub tally: &'static str,
    pub key: i64,
    pub op: TallyOp,
}

#[derive(Debug)]
struct Told {
    ops: Vec<Op>,
    is_saved: bool,
    /// Each stage that some copy of the folder has given it.
    stages: BTreeSet<Stage>,
}

/// No row of a list returns, since ids are used once, caps only fall and counts only rise.
#[derive(Default)]
struct List {
    shown: BTreeSet<i64>,
    left: BTreeSet<i64>,
}

#[derive(Default)]
pub struct Judge {
    /// By their numbers.
    writes: Vec<Told>,
    ads: List,
    /// Of all teams.
    ours: List,
    /// Whether the phone shows its token's slice, so that no row leaves for being in another.
    shows_its_slice: bool,
    plays: BTreeMap<i64, driftwood::Value>,
    resets: Option<u64>,
    restores: i64,
    has_had_an_image: bool,
    /// Some write has been waiting or refused.
    has_been_declined: bool,
}

impl List {
    fn look(&mut self, name: &str, rows: Vec<i64>, are_removals: bool) {
        let rows = BTreeSet::from_iter(rows);
        assert!(rows.is_disjoint(&self.left), "{name} has gone back: {:?}", &rows & &self.left);
        self.left.extend(self.shown.difference(&rows).filter(|_| are_removals));
        self.shown = rows;
    }
}

impl Judge {
    pub fn next_number(&self) -> i64 {
        self.writes.len() as i64
    }

    /// A restored phone has not seen the later history of a set's keys, so it goes on to others.
    pub fn set_key(&self, key: i64) -> i64 {
        10 * self.restores + key
    }

    pub fn note_write(&mut self, ops: Vec<Op>, is_saved: bool) {
        self.writes.push(Told { ops, is_saved, stages: BTreeSet::new() });
    }

    pub fn forget_which_slice(&mut self) {
        self.shows_its_slice = false;
    }

    pub fn forget_lists(&mut self) {
        (self.ads, self.ours, self.plays, self.shows_its_slice) = Default::default();
    }

    pub fn note_restore(&mut self, kind: Restore) {
        self.forget_lists();
        (self.resets, self.restores) = (None, self.restores + 1);
        self.has_had_an_image |= kind == Restore::Image;
    }

    /// It may cost a reset, and no write.
    pub fn note_damage(&mut self) {
        self.forget_lists();
        self.resets = None;
    }

    pub fn note_sync(&mut self, phone: &Phone, report: &SyncReport) {
        self.look(phone);
        if report.current {
            assert!(phone.ids("ours").iter().all(|id| id % 2 == phone.team), "another's slice");
            self.shows_its_slice = true;
        }
        if report.safe {
            assert!(phone.stages().all(|it| it.1 != Stage::Saved), "a safe sync has left a write");
        }
    }

    pub fn look(&mut self, phone: &Phone) {
        for (number, stage) in phone.stages() {
            self.writes[number as usize].stages.insert(stage);
        }
        let status = phone.device.status().unwrap();
        self.has_been_declined |= status.waiting + status.refused > 0;
        if self.resets.replace(status.resets).is_some_and(|it| it != status.resets) {
            assert!(self.may_have_lost_writes(), "a reset, though nothing was lost");
            self.forget_lists();
        }
        self.ads.look("ads", phone.ids("ads"), true);
        self.ours.look("ours", phone.ids("ours"), self.shows_its_slice);
        for &id in &self.ads.shown {
            let count = phone.device.value("plays", id).unwrap();
            let before = self.plays.insert(id, count.clone());
            assert!(before.is_none_or(|it| it <= count), "the count of {id} has fallen");
        }
        let today = phone.device.today().unwrap().into();
        let running = phone.device.rows("running").unwrap();
        assert!(running.iter().all(|row| row[1] >= today), "a row has outlived its date");
    }

    /// A folder that has forgotten a refusal has that write in doubt.
    fn may_have_lost_writes(&self) -> bool {
        self.has_had_an_image || self.has_been_declined
    }

    /// The phone has nothing left to deliver.
    pub fn conclude(&mut self, phone: &Phone, world: &World) {
        let held = BTreeMap::from_iter(phone.stages());
        let mut fault = String::new();
        // Edges may still pass on what a lost folder had handed them.
        let is_right = (0..100).any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(100));
            let verdict = self.weigh(&held, world);
            verdict.map_err(|why| fault = why).is_ok()
        });
        assert!(is_right, "{fault}");
        eventually(|| {
            phone.device.sync().unwrap();
            let ids = |name| Vec::from_iter(world.agreed(name).into_iter().map(|it| it.0));
            let ours = Vec::from_iter(ids("ads").into_iter().filter(|id| id % 2 == phone.team));
            (phone.ids("ads"), phone.ids("ours"), phone.ids("liked"))
                == (ids("ads"), ours, ids("liked"))
        });
        self.look(phone);
    }

    /// Whether the edges have each write as often as they should, and every tally is the sum of those.
    fn weigh(&self, held: &BTreeMap<i64, Stage>, world: &World) -> Result<(), String> {
        let receipts = BTreeMap::from_iter(world.agreed("receipts"));
        let play = |&key| Op { tally: "plays", key, op: TallyOp::Add(1) };
        let mut counted = Vec::from_iter(world.plays.iter().map(play));
        for (number, told) in (0..).zip(&self.writes) {
            let count = receipts.get(&number).map_or(0, |it| it.as_u64().unwrap());
            let has = |stage| told.stages.contains(&stage);
            let is_right = match count {
                0 => !has(Stage::Safe) && !has(Stage::Folded),
                1 => told.is_saved && !has(Stage::Refused),
                _ => false,
            };
            // A backup cannot verify what its original has delivered, but that still counts.
            let may_doubt = self.may_have_lost_writes() || self.restores > 0 && count == 1;
            if !is_right || has(Stage::InDoubt) && !may_doubt {
                let stage = held.get(&number);
                return Err(format!("write {number} counts {count} times, as {stage:?}: {told:?}"));
            }
            counted.extend(told.ops.iter().filter(|_| count == 1));
        }
        for tally in ["plays", "credits", "best", "fastest", "banned", "badges", "liked"] {
            let is_written = |(_, value): &(i64, Value)| tally != "credits" || *value != 0;
            let due = Vec::from_iter(rows(tally, &counted).into_iter().filter(is_written));
            let found = Vec::from_iter(world.agreed(tally).into_iter().filter(is_written));
            if found != due {
                return Err(format!("{tally} is {found:?}, and not {due:?}"));
            }
        }
        Ok(())
    }
}

/// What `ops` make of `tally`, one after another.
fn rows(tally: &str, ops: &[Op]) -> BTreeMap<i64, Value> {
    let mut rows = BTreeMap::<i64, Value>::new();
    for Op { key, op, .. } in ops.iter().filter(|it| it.tally == tally) {
        let old = rows.remove(key).and_then(|it| it.as_i64());
        let new = match *op {
            TallyOp::Add(amount) => json!(old.unwrap_or(0) + amount),
            TallyOp::Offer(offer) if tally == "best" => json!(offer.max(old.unwrap_or(offer))),
            TallyOp::Offer(offer) => json!(offer.min(old.unwrap_or(offer))),
            TallyOp::Insert if tally == "banned" => json!(true),
            TallyOp::Insert => Value::Null,
            TallyOp::Remove => continue,
        };
        rows.insert(*key, new);
    }
    rows
}
