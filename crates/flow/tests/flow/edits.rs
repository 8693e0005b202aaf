//! What a replica refuses to write or to merge.

use driftwood_flow::{App, Author, Edit, EditError, Merge, RelationId, Row, Value};
use driftwood_lattice::{
    Actor, Lattice,
    table::{ColumnId, ColumnRule, Table},
};

use crate::scene::{PINECREST, Server};

fn insert(table: RelationId, values: &[Value]) -> Edit {
    Edit::Insert { table, row: Row::new(values.iter().cloned()) }
}

#[test]
fn each_mistake_in_an_edit_is_named() {
    let [mut server] = Server::several(PINECREST);
    server.contract(1, true);
    let table = server.id("contracts");
    let update = |id: i64, column, value| Edit::Update {
        table,
        key: id.into(),
        columns: vec![(column, value)],
    };
    let mistakes = [
        (insert(RelationId(99), &[]), "no relation number 99"),
        (insert(server.id("ads"), &[]), "`ads` is not a table"),
        (insert(table, &[1.into()]), "has 2 columns, not 1"),
        (insert(table, &[1.into(), "yes".into()]), "`contracts.active` is BOOLEAN"),
        (update(1, 1, Value::Null), "`contracts.active` is NOT NULL"),
        (update(1, 0, 2.into()), "`contracts.id` is part of the key"),
        (update(1, 2, true.into()), "no column number 2"),
        (update(2, 1, true.into()), "has no row (2)"),
        (Edit::Update { table, key: 2.into(), columns: Vec::new() }, "has no row (2)"),
        (Edit::Delete { table, key: "one".into() }, "not a key of `contracts`"),
    ];
    for (edit, expected) in mistakes {
        let error = server.replica.prepare(&mut Author::new(7), &[edit]).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn later_edits_see_earlier_ones_and_a_refused_list_mints_nothing() {
    let [mut server] = Server::several(PINECREST);
    let table = server.id("contracts");
    let add = insert(table, &[1.into(), false.into()]);
    let activate = Edit::Update { table, key: 1.into(), columns: vec![(1, true.into())] };
    let delete = Edit::Delete { table, key: 1.into() };
    let mut author = Author::new(7);

    let refused = server.replica.prepare(&mut author, &[add.clone(), delete, activate.clone()]);
    assert!(matches!(refused, Err(EditError::NoSuchRow { .. })));
    assert_eq!(author, Author::new(7));

    server.merge(&server.replica.prepare(&mut author, &[add, activate]).unwrap());
    assert!(server.replica.read(table).contains(&[1.into(), true.into()]));
}

#[test]
fn the_last_update_of_each_key_wins_however_a_write_orders_its_keys() {
    let [mut server] = Server::several("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT);");
    let table = server.id("t");
    let set = |n: i64| Edit::Update { table, key: (n % 3).into(), columns: vec![(1, n.into())] };
    let inserts = (0..3).map(|id: i64| insert(table, &[id.into(), 99.into()]));
    let edits = Vec::from_iter(inserts.chain((0..90).rev().map(set)));
    server.merge(&server.replica.prepare(&mut Author::new(7), &edits).unwrap());
    assert_eq!(server.rows("t"), [[0, 0], [1, 1], [2, 2]]);
}

/// Replicas may then differ, but each must still show the views of its own tables.
#[test]
fn dots_minted_twice_do_not_tear_a_view_from_its_table() {
    let sql = "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT); CREATE VIEW v AS SELECT n FROM t;";
    let ([mut server], [mut clone]) = (Server::several(sql), Server::several(sql));
    clone.merge(&server.insert("t", [1, 1]));
    let table = server.id("t");
    let set = |n: i64| Edit::Update { table, key: 1.into(), columns: vec![(1, n.into())] };
    clone.merge(&clone.replica.prepare(&mut Author::new(8), &[set(2)]).unwrap());
    let write = |at: &Server, n| at.replica.prepare(&mut Author::new(7), &[set(n)]).unwrap();
    for delta in [write(&server, 3), write(&clone, 4)] {
        server.merge(&delta);
        assert_eq!(server.rows("v"), [[server.rows("t")[0][1]]]);
    }
}

#[test]
fn data_of_another_application_fails_its_check() {
    let app = |columns: &str| format!("CREATE TABLE t ({columns});");
    let [mut server] = Server::several(&app("id BIGINT PRIMARY KEY, n BIGINT"));
    let (insert, update) = (server.insert("t", [1, 2]), server.update("t", 1, "n", 3));
    let (table, state) = (server.id("t"), server.state("t"));
    let own = server.replica.app();
    assert!(
        insert.check(own).is_ok() && update.check(own).is_ok() && state.check(own, table).is_ok()
    );
    assert!(state.check(own, RelationId(1)).is_err());

    for columns in [
        "id BIGINT PRIMARY KEY",
        "id BIGINT PRIMARY KEY, n TEXT",
        "id BIGINT PRIMARY KEY, n COUNTER",
    ] {
        let other = App::from_sql(&app(columns)).unwrap();
        assert!(insert.check(&other).is_err() && update.check(&other).is_err(), "{columns}");
        assert!(state.check(&other, table).is_err(), "{columns}");
    }
    let longer_key = App::from_sql(&app("id BIGINT, n BIGINT, PRIMARY KEY (id, n)")).unwrap();
    assert!(insert.check(&longer_key).is_err() && update.check(&longer_key).is_err());
}

#[test]
fn a_null_loses_to_any_value_of_a_merge_min_column_in_any_order() {
    let sql = "CREATE TABLE t (id BIGINT PRIMARY KEY, best BIGINT MERGE MIN);";
    let [mut a, mut b] = Server::several(sql);
    let table = a.id("t");
    let mut author = Author::new(7);
    let mut write = |at: &mut Server, edit| {
        let delta = at.replica.prepare(&mut author, &[edit]).unwrap();
        at.merge(&delta);
        delta
    };
    let set = |value| Edit::Update { table, key: 1.into(), columns: vec![(1, value)] };
    b.merge(&write(&mut a, insert(table, &[1.into(), Value::Null])));
    let at_a = [50.into(), Value::Null, 60.into()].map(|value| write(&mut a, set(value)));
    assert_eq!(a.rows("t"), [[1, 50]]);
    let at_b = [Value::Null, 40.into()].map(|value| write(&mut b, set(value)));
    at_b.iter().for_each(|delta| a.merge(delta));
    at_a.iter().rev().for_each(|delta| b.merge(delta));
    assert_eq!([a.rows("t"), b.rows("t")], [[[1, 40]]; 2]);
    assert_eq!(a.replica.catalog(), b.replica.catalog());
}

/// Earlier releases let a null win. Replicas have dropped what lost to it, so it must not win now.
#[test]
fn what_lost_to_a_null_under_an_earlier_release_stays_lost_in_any_order() {
    // A plain list knows no null, and so writes as they did.
    let (key, heading) = (vec![Value::Int(1)], [ColumnId(1)].into_iter().collect());
    let rule = ColumnRule { id: ColumnId(1), merge: Merge::Min, default: &Value::Null };
    let empty = Table::<Vec<Value>>::new();
    let mut draft = empty.draft(1, Actor(1), 0);
    draft.insert(&heading, vec![1.into(), Value::Null]);
    let inserted = draft.finish();
    let mut draft = inserted.draft(1, Actor(2), 0);
    draft.update(&key, &rule, &40.into());
    let stored = [&inserted, &draft.finish()].map(|it| postcard::to_stdvec(it).unwrap());
    let [inserted, earlier]: [Table<Row>; 2] = stored.map(|it| postcard::from_bytes(&it).unwrap());

    let mut draft = inserted.draft(1, Actor(3), 0);
    draft.update(&1.into(), &rule, &50.into());
    let later = draft.finish();
    let best = |table: &Table<Row>| table.incarnations().next().unwrap().1.row()[1].clone();
    assert_eq!(best(&inserted.joined(&earlier)), Value::Null);
    let merged = inserted.joined(&earlier).joined(&later);
    assert_eq!((best(&merged), &merged), (50.into(), &inserted.joined(&later).joined(&earlier)));
}
