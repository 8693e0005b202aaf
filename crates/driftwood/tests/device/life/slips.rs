//! The rows of a life that has them. Each write inserts a slip under its own number, and may edit an earlier one.

use std::collections::BTreeMap;

use driftwood::Operation;
use driftwood_testkit::until;
use rand::{RngExt, rngs::StdRng, seq::IteratorRandom};
use serde_json::json;

use super::{phone::Phone, world::World};

#[derive(Default)]
pub struct Slips {
    /// A restored phone has not seen the later edits of earlier slips, so it leaves those alone.
    first_editable: i64,
    /// For a write's number: the slip that it has edited, and whether it has deleted that.
    edits: BTreeMap<i64, (i64, bool)>,
}

impl Slips {
    pub fn note_restore(&mut self, next_number: i64) {
        self.first_editable = next_number;
    }

    pub fn draw(&mut self, number: i64, phone: &Phone, rng: &mut StdRng) -> Vec<Operation> {
        let editable = phone.slips().into_keys().filter(|&id| id >= self.first_editable);
        let edit = editable.rev().take(3).choose(rng).map(|id| (id, rng.random_ratio(1, 4)));
        self.edits.extend(edit.map(|it| (number, it)));
        let edit = edit.map(|(id, is_delete)| match is_delete {
            true => Operation::delete("slips", id),
            false => Operation::update("slips", id, [("value", number.into())]),
        });
        let insert = Operation::insert("slips", [("id", number.into()), ("value", number.into())]);
        [insert].into_iter().chain(edit).collect()
    }

    /// What `slips` are after the write `number`.
    pub fn after(&self, mut slips: BTreeMap<i64, i64>, number: i64) -> BTreeMap<i64, i64> {
        slips.insert(number, number);
        match self.edits.get(&number) {
            Some((id, true)) => _ = slips.remove(id),
            Some((id, false)) => slips.get_mut(id).into_iter().for_each(|it| *it = number),
            None => {}
        }
        slips
    }

    /// The edges and the phone have just what the writes that count make, one after another.
    pub fn conclude(&self, phone: &Phone, world: &World) {
        let counted = world.agreed("receipts").into_iter().map(|it| it.0);
        let due = counted.fold(BTreeMap::new(), |slips, number| self.after(slips, number));
        let as_json = Vec::from_iter(due.iter().map(|(&id, value)| (id, json!(value))));
        assert_eq!(world.agreed("slips"), as_json);
        until(|| (phone.device.sync().is_ok(), phone.slips(), &due), |it| it.1 == due);
    }
}
