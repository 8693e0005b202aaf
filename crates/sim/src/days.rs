//! Histories whose days last a few seconds, and in which a minority of the edges' clocks, and any
//! phone's, are wrong until everything heals. Writes go to days that are long closed, open, and to come.
//!
//! The other checks hold for the open days. These add that no day closes early or opens again, that
//! nothing of a closed day is left, and that a local tally has just its own phone's writes.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use driftwood_flow::{Date, Key, RelationId, Row, TallyOp, Value};
use driftwood_lattice::Level;
use driftwood_protocol::{Edge, EdgeId, device::Device};
use rand::{RngExt, seq::IndexedRandom};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    phones::Phone,
    record::{Place, Reading},
    schema::{KEYS, WIDEST, relation},
    world::World,
};

const FIRST_DAY: i64 = 20_000;
const DAY_S: i64 = 24 * 60 * 60;

/// What a phone has written to its local tally, on the days that it keeps.
pub(super) type Seen = BTreeMap<Key, i64>;

pub(super) fn with_days(sql: &str, has_export: bool) -> String {
    sql.to_owned()
        + &include_str!("days.sql").replace("'also'", if has_export { "'also'" } else { "'never'" })
}

/// The key of a place. In a partitioned tally, its number stands for a day and an id.
pub(super) fn key_of((tally, number): Place) -> Key {
    match WIDEST[tally].is_partitioned() {
        true => Key::new([date(number / KEYS).into(), (number % KEYS).into()]),
        false => number.into(),
    }
}

/// Undoes [`key_of`].
pub(super) fn number_of(key: &[Value]) -> Option<i64> {
    match key {
        [Value::Date(day), id] => Some((day.days() - FIRST_DAY) * KEYS + id.as_int()?),
        _ => key.first()?.as_int(),
    }
}

/// The level that `op` has just sent for a place. A phone keeps none for a closed day.
pub(super) fn level_after(device: &Device, place @ (tally, _): Place, op: TallyOp) -> Level {
    match is_closed(place, device.holder().calendar().agreed) {
        true => Level { up: (op == TallyOp::Insert).into(), down: 0 },
        false => device.holder().level(tally, &key_of(place)),
    }
}

/// Whether the place's day is closed once the edges have `agreed` on a date. This restates days.sql
/// and the manual, so that none of the code that closes days has a part in it.
pub(super) fn is_closed((tally, number): Place, agreed: Option<Date>) -> bool {
    let open_days = match WIDEST[tally].name.as_str() {
        "spend" => 2,
        "visits" => 1,
        _ => return false,
    };
    agreed.is_some_and(|agreed| FIRST_DAY + number / KEYS + open_days <= agreed.days())
}

fn date(day: i64) -> Date {
    Date::from_days(FIRST_DAY + day).expect("it is in this century")
}

impl Reading {
    pub fn is_closed(&self, place: Place) -> bool {
        is_closed(place, self.agreed)
    }
}

impl World {
    /// It stands still while a verdict is awaited.
    fn true_day(&self) -> Option<i64> {
        Some((self.now.min(self.mix.duration_ms) / self.mix.day_ms?).cast_signed())
    }

    /// What some `clock` says. Each day it is off by another of `errors`, until everything heals.
    fn day_by(&self, clock: u64, errors: &[i64]) -> Option<i64> {
        let day = self.true_day()?;
        let draw = xxh3_64_with_seed(&day.to_le_bytes(), self.mix.day_ms? << 16 | clock) as usize;
        Some(if self.now < self.mix.duration_ms { day + errors[draw % errors.len()] } else { day })
    }

    pub fn date_at(&self, edge: EdgeId) -> Option<Date> {
        // A cluster that shrinks could leave the wrong clocks in the majority.
        let is_wrong = 2 * (edge.0 + 1) < self.mix.edges && self.mix.change_gap_ms.is_none();
        self.day_by(edge.0.into(), if is_wrong { &[-400, -1, 0, 1, 3, 400] } else { &[0] })
            .map(date)
    }

    pub fn tell_phone_the_time(&mut self, number: usize) -> Result<()> {
        let Some(day) = self.day_by(0x8000 + number as u64, &[-400, -1, 0, 0, 0, 1, 3, 400]) else {
            return Ok(());
        };
        let Phone { device, folder, .. } = &mut self.phones[number];
        device.set_time(&mut folder.disk, date(day).days() * DAY_S);
        self.commit_phone(number).map(drop)
    }

    /// Sometimes a write to a partitioned tally, if there are any.
    pub fn random_dated_op(&mut self) -> Option<(RelationId, i64, TallyOp)> {
        let today = self.true_day().filter(|_| self.rng.random_bool(0.5))?;
        let day = (today + [0, 0, 0, -1, -1, -2, -4, 1, 3].choose(&mut self.rng)?).max(0);
        let (name, op) = match self.rng.random_range(0..6) {
            0 => ("visits", TallyOp::Insert),
            1 => ("visits", TallyOp::Remove),
            _ => ("spend", TallyOp::Add(self.rng.random_range(1..12))),
        };
        Some((relation(name), day * KEYS + self.rng.random_range(0..KEYS), op))
    }

    /// Moves the phone's clock on, and sometimes writes to its local tally.
    pub fn use_days(&mut self, number: usize) -> Result<()> {
        self.tell_phone_the_time(number)?;
        let Phone { device, folder, .. } = &mut self.phones[number];
        let Some(today) = device.holder().calendar().today.filter(|_| self.rng.random_bool(0.3))
        else {
            return Ok(());
        };
        let key = Key::new([today.into(), self.rng.random_range(0..KEYS).into()]);
        device.write(&mut folder.disk, [(relation("seen"), key.clone(), TallyOp::Add(1))])?;
        if folder.disk.commit().is_err() {
            return self.relaunch(number);
        }
        *folder.seen.entry(key).or_default() += 1;
        self.check_days_on_phone(number)
    }

    pub fn check_days_on_phone(&mut self, number: usize) -> Result<()> {
        let agreed = self.phones[number].device.holder().calendar().agreed;
        ensure!(agreed <= self.true_day().map(date), "phone {number} closes days by {agreed:?}");
        let holder = self.phones[number].device.holder();
        self.check_closed_days(agreed, |tally, key| holder.has_closed(tally, key))?;
        let Phone { device, folder, .. } = &mut self.phones[number];
        let Some(today) = device.holder().calendar().today else { return Ok(()) };
        folder
            .seen
            .retain(|key, _| matches!(key[0], Value::Date(day) if day.days() + 2 > today.days()));
        let due = Vec::from_iter(
            folder.seen.iter().map(|(key, &n)| Row::new([&key[..], &[n.into()]].concat())),
        );
        let rows =
            Vec::from_iter(device.holder().read(relation("seen")).iter().flat_map(|it| it.iter()));
        ensure!(rows == due, "phone {number} has seen {due:?}, and shows {rows:?}");
        Ok(())
    }

    /// A replica that knows the date `agreed` calls just those days closed that are.
    fn check_closed_days(
        &self,
        agreed: Option<Date>,
        calls_closed: impl Fn(RelationId, &Key) -> bool,
    ) -> Result<()> {
        let mut places = self.record.ceilings.keys().take_while(|_| self.mix.day_ms.is_some());
        let wrong = places.find(|&&it| calls_closed(it.0, &key_of(it)) != is_closed(it, agreed));
        ensure!(wrong.is_none(), "as of {agreed:?}, it is wrong about whether {wrong:?} is closed");
        Ok(())
    }

    pub fn check_days_at(&self, edge: &Edge, reading: &Reading) -> Result<()> {
        let Some(today) = self.true_day().map(date) else { return Ok(()) };
        ensure!(
            reading.agreed <= Some(today),
            "it closes days as of {:?} on {today}",
            reading.agreed
        );
        self.check_closed_days(reading.agreed, |tally, key| edge.replica().has_closed(tally, key))?;
        for tally in ["spend", "visits"].map(relation) {
            let first =
                edge.replica().read(tally).iter().next().and_then(|row| number_of(&row[..2]));
            ensure!(
                !first.is_some_and(|it| reading.is_closed((tally, it))),
                "it lists a closed day"
            );
        }
        Ok(())
    }

    /// The edges agree on `reading`, and all their clocks are right.
    pub fn judge_days(&self, edges: &[&Edge], reading: &Reading) -> Result<()> {
        let today = self.true_day().map(date);
        let is_closed =
            reading.agreed == today && edges.iter().all(|it| it.charter().date == today);
        ensure!(is_closed, "old days are not closed everywhere");
        Ok(())
    }
}
