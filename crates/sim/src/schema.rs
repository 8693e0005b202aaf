//! The simulated application, and random writes to it.

use std::sync::{Arc, LazyLock};

use driftwood_flow::{App, Edit, RelationId, Row, TallyOp, Value};
use rand::RngExt;

use super::{dice::Rng, upgrades::Shape};

/// Few keys, so that writes collide.
pub(super) const KEYS: i64 = 5;

pub(super) static APP: LazyLock<Arc<App>> =
    LazyLock::new(|| Arc::new(App::from_sql(include_str!("app.sql")).expect("app.sql is valid")));

/// With all that any upgrade adds.
pub(super) static WIDEST: LazyLock<Arc<App>> = LazyLock::new(|| Shape::WIDEST.app());

pub(super) fn relation(name: &str) -> RelationId {
    APP.find(name).expect("app.sql has it")
}

pub(super) fn random_tally_op(rng: &mut Rng) -> (RelationId, i64, TallyOp) {
    let (name, op) = match rng.random_range(0..8) {
        0 => ("budget", TallyOp::Add(rng.random_range(-5..=5))),
        1 => ("best", TallyOp::Offer(rng.random_range(-50..50))),
        2 => ("liked", TallyOp::Insert),
        3 => ("liked", TallyOp::Remove),
        4 => ("shown", TallyOp::Insert),
        _ => ("impressions", TallyOp::Add(rng.random_range(1..4))),
    };
    (relation(name), rng.random_range(0..KEYS), op)
}

pub(super) fn random_edit(rng: &mut Rng) -> Edit {
    let id = rng.random_range(0..KEYS);
    let insert = |name, values: &[Value]| Edit::Insert {
        table: relation(name),
        row: Row::new([&[id.into()], values].concat()),
    };
    let update = |name, column, value: Value| Edit::Update {
        table: relation(name),
        key: id.into(),
        columns: vec![(column, value)],
    };
    let delete = |name| Edit::Delete { table: relation(name), key: id.into() };
    let (contract, number) =
        (rng.random_range(0..KEYS).into(), Value::Int(rng.random_range(1..30)));
    let payload = Value::from(&[rng.random::<u8>(); 48][..]);
    match rng.random_range(0..14) {
        0..=2 => insert("campaigns", &[contract, number.clone(), number, payload]),
        3 => update("campaigns", 1, contract),
        4 | 5 => update("campaigns", rng.random_range(2..=3), number),
        6 => update("campaigns", 4, payload),
        7 => delete("campaigns"),
        8 | 9 => insert("contracts", &[true.into()]),
        10 => update("contracts", 1, rng.random_bool(0.5).into()),
        11 => delete("contracts"),
        12 => insert("notes", &[number]),
        _ => delete("notes"),
    }
}
