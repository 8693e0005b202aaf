//! The application that is fuzzed, and what honest people write to it.

use std::sync::{Arc, LazyLock};

use driftwood_flow::{App, Edit, Key, RelationId, Row, Rows, TallyOp, Value};

pub const SQL: &str = include_str!("app.sql");

pub static APP: LazyLock<Arc<App>> = LazyLock::new(|| Arc::new(App::from_sql(SQL).unwrap()));

pub fn id(name: &str) -> RelationId {
    APP.find(name).unwrap()
}

/// A shelf, a book on it and a note about it.
pub fn stock(number: i64) -> Vec<Edit> {
    let insert =
        |name, row: &[Value]| Edit::Insert { table: id(name), row: Row::new(row.to_vec()) };
    let (n, cover) = (|| Value::from(number), Value::from(&[number as u8; 70][..]));
    vec![
        insert("shelves", &[n(), true.into()]),
        insert("books", &[n(), n(), 8.into(), 0.5.into(), cover]),
        insert("notes", &["oak".into(), n(), Value::Null]),
    ]
}

/// The same application, in which a reader sees only the available books that it has [reserved](reserve).
pub fn sliced_sql() -> String {
    SQL.replace(
        "s.open AND",
        "s.open AND b.id IN (SELECT page FROM notes WHERE topic = auth.uid()) AND",
    )
}

pub fn reserve(reader: &str, book: i64) -> Edit {
    Edit::Insert { table: id("notes"), row: Row::new([reader.into(), book.into(), Value::Null]) }
}

/// Changes the book that `stock(number)` made, and removes its note.
pub fn revise(number: i64) -> Vec<Edit> {
    let columns = vec![(2, 12.into()), (3, Value::Null)];
    vec![
        Edit::Update { table: id("books"), key: number.into(), columns },
        Edit::Delete { table: id("notes"), key: Key::new(["oak".into(), number.into()]) },
    ]
}

/// One write to each kind of tally.
pub fn borrow(number: i64) -> Vec<(RelationId, Key, TallyOp)> {
    vec![
        (id("loans"), number.into(), TallyOp::Add(3)),
        (id("votes"), Key::new(["oak".into()]), TallyOp::Add(-2)),
        (id("longest"), number.into(), TallyOp::Offer(9)),
        (id("shortest"), number.into(), TallyOp::Offer(-9)),
        (id("lost"), number.into(), TallyOp::Insert),
        (id("liked"), number.into(), TallyOp::Insert),
        (id("seen"), number.into(), TallyOp::Insert),
    ]
}

/// Reads rows in each of the ways that a client can.
pub fn read(rows: &Rows) {
    for row in rows.iter().take(8) {
        assert!(rows.contains(&row), "{row:?} is listed, but not found");
        rows.after(&row).next();
        rows.with_prefix(&row[..row.len().min(1)]).next();
    }
}
