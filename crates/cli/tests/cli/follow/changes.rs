//! Each kind of change, without faults.

use super::*;

/// Too long and too random to be stored within its row.
const LARGE: &str = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1000) n)";

#[test]
fn the_first_comparison_writes_only_what_differs_and_deletes_what_is_gone() {
    let site = Site::of_items();
    site.postgres.run("INSERT INTO items VALUES (1, 10, 'same'), (2, 20, 'new'), (3, NULL, '')");
    for row in ["id=1 cap=10 body=same", "id=2 cap=20 body=old", "id=4"] {
        site.desk.run(&format!("write insert items {row}"));
    }
    let follower = site.desk.start(&site.command());
    let done = next(&follower, "following");
    assert_eq!((&done["written"], &done["deleted"]), (&json!(2), &json!(1)));
    site.change_items("");
}

#[test]
fn every_kind_of_change_is_followed_within_one_session() {
    let site = Site::of_items();
    let follower = site.desk.start(&format!("{} --report-every 0", site.command()));
    next(&follower, "following");
    for statements in [
        &format!("INSERT INTO items VALUES (1, 10, {LARGE}), (2, 20, E'a\\t\"é\\\\')"),
        "UPDATE items SET cap = cap + 1",
        "UPDATE items SET id = 3 WHERE id = 1",
        "UPDATE items SET cap = NULL, body = NULL WHERE id = 2",
        "DELETE FROM items WHERE id = 2",
        "ALTER TABLE items REPLICA IDENTITY FULL",
        "UPDATE items SET id = 4",
        "BEGIN; INSERT INTO items VALUES (5); SAVEPOINT s; DELETE FROM items; ROLLBACK TO s; COMMIT",
        // Logical replication tells nothing of this one.
        "ALTER TABLE items ALTER cap TYPE BIGINT USING id * 2",
        "TRUNCATE items; INSERT INTO items VALUES (6)",
        "TRUNCATE items",
    ] {
        site.change_items(statements);
    }
    let (mut written, mut deleted) = (0, 0);
    while deleted < 6 {
        let progress = follower.event("progress");
        written += progress["written"].as_u64().unwrap();
        deleted += progress["deleted"].as_u64().unwrap();
    }
    assert_eq!((written, deleted), (11, 6));
}

#[test]
fn a_transaction_of_more_keys_than_are_remembered_is_followed() {
    let site = Site::of_items();
    let _follower = site.follow();
    site.change_items("INSERT INTO items SELECT generate_series(1, 50000)");
    site.change_items("DELETE FROM items WHERE id > 3");
}

#[test]
fn the_lag_counts_from_the_commit_and_can_be_read_in_postgresql() {
    let site = Site::of_items();
    let follower = site.desk.start(&format!("{} --report-every 0", site.command()));
    next(&follower, "following");
    let mut client = site.postgres.client();
    faults::pause(&follower, || {
        client.batch_execute("INSERT INTO items VALUES (1, 1, now())").unwrap();
        client.batch_execute("SELECT pg_sleep(1.5)").unwrap();
    });
    let progress = until(|| next(&follower, "progress"), |it| it["written"] == 1);
    assert!(progress["lag_ms"].as_u64().unwrap() >= 1400, "{progress}");
    let query = "SELECT current_as_of > body::timestamptz FROM driftwood.followers, items";
    until(|| client.query_one(query, &[]).unwrap().get::<_, bool>(0), |&is_current| is_current);
}

#[test]
fn a_table_that_is_published_later_gets_even_the_rows_of_a_transaction_that_was_open() {
    let site = Site::new(ITEMS, &format!("{ITEMS} CREATE PUBLICATION catalog"));
    let follower = site.follow();
    let mut slow = site.postgres.client();
    slow.batch_execute("BEGIN; INSERT INTO items VALUES (1)").unwrap();
    site.change_items("INSERT INTO items VALUES (2); ALTER PUBLICATION catalog ADD TABLE items");
    next(&follower, "polling");
    site.change_items("INSERT INTO items VALUES (3)");
    slow.batch_execute("COMMIT").unwrap();
    next(&follower, "following");
    site.change_items("DELETE FROM items WHERE id = 2");
}

#[test]
fn a_table_that_is_reloaded_again_and_again_never_shows_empty() {
    let site = Site::of_items();
    let _follower = site.follow();
    site.change_items("INSERT INTO items VALUES (0)");
    let (mut client, profile) = (site.postgres.client(), site.edges.operator_profile());
    for id in 1..300 {
        client.batch_execute(&format!("TRUNCATE items; INSERT INTO items VALUES ({id})")).unwrap();
        assert_eq!(rows(&profile, 0, "items").unwrap().as_array().unwrap().len(), 1);
    }
    site.change_items("");
}
