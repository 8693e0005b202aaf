//! Histories in which phones write rows too, by wrong clocks, and servers write the same table.
//!
//! A phone's row write is a claim like any other, so the same faults excuse it. These checks add that no
//! replica's row goes back, that a value which a write has seen and replaced stays away, and that a row
//! counts together with its add. The last two read only the rows, so the lattice has no part in them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use driftwood_flow::{Edit, Key, Replica, Row, RowWrite, Rows, Value};
use driftwood_lattice::RowState;
use driftwood_protocol::{
    Cell, EdgeId, Update, Write,
    device::{Device, WriteId},
};
use rand::RngExt;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    phones::Phone,
    record::{Effect, Record},
    schema::{KEYS, WIDEST, relation},
    world::World,
};

/// A key that the policy keeps from phones.
const OFFICE: i64 = -1;

#[derive(Default)]
pub(super) struct RowWrites {
    /// The last that has been written. Those above [`KEYS`] also serve as keys that are written once.
    value: i64,
    keys: BTreeSet<i64>,
    /// Those of phones, by [`digest`].
    writes: BTreeMap<u64, RowClaim>,
}

struct RowClaim {
    id: i64,
    state: RowState<Value>,
    /// The values that its phone showed before, and not after.
    beaten: Vec<i64>,
}

/// What one replica shows of the table.
#[derive(Clone, Debug, Default)]
pub(super) struct Forms {
    states: BTreeMap<i64, RowState<Value>>,
    /// Of the columns after the key.
    values: BTreeSet<i64>,
}

/// What tells one row write from another.
pub(super) fn digest(cell: &Cell) -> u64 {
    xxh3_64(format!("{:?}", cell.key).as_bytes())
}

fn values_in(rows: Option<Rows>) -> BTreeSet<i64> {
    let rows = rows.iter().flat_map(Rows::iter);
    rows.flat_map(|row| [row[1].as_int(), row[2].as_int()]).flatten().collect()
}

impl Forms {
    pub fn covers(&self, other: &Self) -> bool {
        other.states.iter().all(|(id, state)| self.has(*id, state))
    }

    fn has(&self, id: i64, state: &RowState<Value>) -> bool {
        self.states.get(&id).unwrap_or(&RowState::default()).has(state)
    }
}

impl Record {
    pub fn forms_at(&self, replica: &Replica) -> Forms {
        self.read_forms(
            |key| replica.catalog().row_state(relation("forms"), key),
            || Some(replica.read(relation("forms"))),
        )
    }

    pub fn forms_on(&self, device: &Device) -> Forms {
        let holder = device.holder();
        self.read_forms(
            |key| holder.row_state(relation("forms"), key),
            || holder.read(relation("forms")),
        )
    }

    fn read_forms<'a>(
        &self,
        state: impl Fn(&Key) -> RowState<Value>,
        rows: impl FnOnce() -> Option<Rows<'a>>,
    ) -> Forms {
        if self.rows.keys.is_empty() {
            return Forms::default();
        }
        let states = self.rows.keys.iter().map(|&id| (id, state(&id.into()))).collect();
        Forms { states, values: values_in(rows()) }
    }

    /// Whether `forms` has the write, or something that beats it, and nothing that the write has replaced.
    pub fn shows_row(&self, forms: &Forms, digest: u64) -> bool {
        let RowClaim { id, state, beaten } = &self.rows.writes[&digest];
        forms.has(*id, state) && !beaten.iter().any(|it| forms.values.contains(it))
    }

    /// Whether the write counts, if nothing can have beaten it.
    pub fn counts_row(&self, forms: &Forms, digest: u64) -> Option<bool> {
        let id = self.rows.writes[&digest].id;
        (id > KEYS).then(|| forms.values.contains(&id))
    }
}

/// A phone that is current has been sent just the rows that the policy allows it.
pub(super) fn compare_feed(device: &Device, replica: &Replica) -> Result<()> {
    let table = relation("forms");
    let listed = replica.read(table).iter().map(|row| row[0].clone());
    for key in (OFFICE..KEYS).map(Value::Int).chain(listed).map(Key::from) {
        let mine = device.holder().sent_row(table, &key);
        let theirs = (key != OFFICE.into()).then(|| replica.catalog().row_state(table, &key));
        ensure!(
            mine == theirs.clone().unwrap_or_default(),
            "it was sent {mine:?} for form {key:?}, and the edges have {theirs:?}"
        );
    }
    Ok(())
}

/// A phone with nothing on its way shows just those.
pub(super) fn compare_forms(device: &Device, replica: &Replica) -> Result<()> {
    let table = relation("forms");
    let Some(mine) = device.holder().read(table).map(|it| Vec::from_iter(it.iter())) else {
        return Ok(());
    };
    let theirs = Vec::from_iter(replica.read(table).iter().filter(|it| it[0] != OFFICE.into()));
    ensure!(mine == theirs, "its forms are {mine:?}, and the edges' {theirs:?}");
    Ok(())
}

impl World {
    fn next_value(&mut self) -> i64 {
        self.record.rows.value = self.record.rows.value.max(KEYS) + 1;
        self.record.rows.value
    }

    /// An edit of the form `id`, which `is_shown` to its writer or not.
    fn random_row_edit(&mut self, id: i64, is_shown: bool) -> Edit {
        self.record.rows.keys.insert(id);
        let (table, key) = (relation("forms"), Key::from(id));
        let [a, b] = [self.next_value(), self.next_value()].map(Value::Int);
        match self.rng.random_range(0..8) {
            draw if draw == 0 || !is_shown => {
                Edit::Insert { table, row: Row::new([id.into(), a, b]) }
            }
            1 | 2 => Edit::Delete { table, key },
            draw => Edit::Update { table, key, columns: vec![(1 + draw % 2, a)] },
        }
    }

    /// Sometimes has a server write a form, and says whether it has.
    pub fn operate_rows(&mut self, edge: EdgeId) -> bool {
        if !self.mix.has_rows || self.rng.random_bool(0.85) {
            return false;
        }
        let id = self.rng.random_range(OFFICE..KEYS);
        let state = self.edge(edge).map(|it| it.replica().catalog());
        let state = state.map(|it| it.row_state(relation("forms"), &id.into()));
        let edit = self.random_row_edit(id, state.is_some_and(|it| it.is_present()));
        let is_retried = self.rng.random_bool(0.5);
        self.write_at(edge, (Write::Table(edit), None), is_retried);
        true
    }

    /// Sometimes has the phone write a form: a new one together with a probe, or one of the few that all edit.
    pub fn use_rows(&mut self, number: usize) -> Result<()> {
        if !self.mix.has_rows || self.rng.random_bool(0.4) {
            return Ok(());
        }
        let is_new = self.rng.random_bool(0.25);
        self.write_row(number, is_new)
    }

    pub fn write_row(&mut self, number: usize, is_new: bool) -> Result<()> {
        let table = relation("forms");
        let id = if is_new { self.next_value() } else { self.rng.random_range(0..KEYS) };
        let known = self.phones[number].device.holder().row_state(table, &id.into());
        let edit = match self.random_row_edit(id, known.is_present()) {
            _ if is_new => Edit::Insert { table, row: Row::new([id; 3].map(Value::Int)) },
            edit => edit,
        };
        let probe = is_new.then(|| self.record.next_probe());
        let added = probe.and_then(|(tally, key, op)| self.record.allow(tally, key, op));
        let clock_ms = self.rng.random_range(0..3_600_000);

        let Phone { device, folder, .. } = &mut self.phones[number];
        let (saved, before) = (device.status().saved, values_in(device.holder().read(table)));
        let inserter = device.inserter();
        let adds = probe.map(|(tally, key, op)| (tally, key.into(), op));
        let edits = std::slice::from_ref(&edit);
        let write = device.write_with_rows(&mut folder.disk, adds, edits, clock_ms)?;
        let after = values_in(device.holder().read(table));
        if folder.disk.commit().is_err() {
            return self.relaunch(number);
        }
        let written = match &edit {
            Edit::Insert { row, .. } => Vec::from_iter(row[1..].iter().filter_map(Value::as_int)),
            Edit::Update { columns, .. } => Vec::from_iter(columns[0].1.as_int()),
            Edit::Delete { .. } => Vec::new(),
        };
        let is_shown = written.iter().all(|it| after.contains(it)) && after != before;
        ensure!(is_shown, "phone {number} does not show its {edit:?}");

        let row = RowWrite::of_edit(&WIDEST[table], &edit, &known, false, clock_ms, inserter)?;
        let row = row.expect("each of these edits changes something");
        let digest = digest(&Update::of_row(&row).cell);
        let beaten = before.difference(&after).copied().collect();
        self.record.rows.writes.insert(digest, RowClaim { id, state: row.state, beaten });
        let effects = Vec::from_iter(added.into_iter().chain([Effect::Row(digest)]));
        self.tell_story(format!("phone {number} writes {edit:?} at {clock_ms}: {effects:?}"));
        self.claim_on_phone(number, &effects, WriteId(saved), write)?;
        self.check_phone(number)
    }
}
