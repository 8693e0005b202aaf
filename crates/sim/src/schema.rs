//! The simulated application, and random writes to it.

use std::{
    cell::Cell,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use driftwood_flow::{App, Edit, RelationId, Row, TallyOp, Value};
use rand::RngExt;

use super::{days, dice::Rng, export, upgrades::Shape};

/// Few keys, so that writes collide.
pub(super) const KEYS: i64 = 5;

pub(super) static APP: PerKind = PerKind::new(|| {
    let plain = include_str!("app.sql");
    let sql = if HAS_EXPORT.get() { export::with_exports(plain) } else { plain.into() };
    let sql = if HAS_DAYS.get() { days::with_days(&sql, HAS_EXPORT.get()) } else { sql };
    let sql = if HAS_ROWS.get() { sql + include_str!("rows.sql") } else { sql };
    Arc::new(App::from_sql(&sql).expect("app.sql is valid"))
});

/// What a history with slices starts from.
pub(super) static SLICED: PerKind = PerKind::new(|| Shape::default().sliced(true).app());

/// With the slices, and all that any upgrade adds.
pub(super) static WIDEST: PerKind = PerKind::new(|| Shape::WIDEST.sliced(true).app());

thread_local! {
    /// Whether the history that this thread plays exports its tallies, which gives them other ids.
    pub(super) static HAS_EXPORT: Cell<bool> = const { Cell::new(false) };
    pub(super) static HAS_DAYS: Cell<bool> = const { Cell::new(false) };
    pub(super) static HAS_ROWS: Cell<bool> = const { Cell::new(false) };
}

/// An application, in the form that suits this thread's history.
pub(super) struct PerKind {
    make: fn() -> Arc<App>,
    made: [OnceLock<Arc<App>>; 8],
}

impl PerKind {
    const fn new(make: fn() -> Arc<App>) -> Self {
        Self { make, made: [const { OnceLock::new() }; 8] }
    }
}

impl Deref for PerKind {
    type Target = Arc<App>;

    fn deref(&self) -> &Arc<App> {
        let kinds = [HAS_EXPORT.get(), HAS_DAYS.get(), HAS_ROWS.get()];
        let place = kinds.into_iter().fold(0, |place, has| 2 * place + usize::from(has));
        self.made[place].get_or_init(self.make)
    }
}

pub(super) fn relation(name: &str) -> RelationId {
    WIDEST.find(name).expect("some file has it")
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
