//! What a replica refuses to write or to merge.

use driftwood_flow::{App, Author, Edit, EditError, RelationId, Row, Value};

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
