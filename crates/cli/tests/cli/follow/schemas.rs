//! Types, the options of publications, and schemas that do not fit.

use super::*;

#[test]
fn every_type_is_followed_by_a_user_with_few_rights_whatever_the_server_settings() {
    let table = "CREATE TABLE kinds (day DATE, moment TIMESTAMPTZ, price NUMERIC(8, 2), id UUID,
        bytes BYTEA, active BOOLEAN, code TEXT, share DOUBLE PRECISION, tags TEXT,
        PRIMARY KEY (day, moment, price, id, bytes, active, code));";
    let site = Site::new(
        table,
        &format!(
            "{} CREATE PUBLICATION catalog FOR TABLE kinds;
            CREATE ROLE reader LOGIN REPLICATION PASSWORD '{}'; GRANT SELECT ON kinds TO reader;
            CREATE SCHEMA driftwood AUTHORIZATION reader;
            ALTER ROLE reader SET DateStyle = 'German'; ALTER ROLE reader SET TimeZone = 'Asia/Kolkata';
            ALTER ROLE reader SET bytea_output = 'escape'; ALTER ROLE reader SET extra_float_digits = -9",
            table.replace("code TEXT", "code CHAR(3)").replace("tags TEXT", "tags INT[]"),
            Postgres::PASSWORD
        ),
    );
    let url = site.postgres.url().replace("//postgres", "//reader");
    let ca = site.postgres.ca_path();
    let line = command(&format!("{url}?sslmode=verify-full&sslrootcert={}", ca.display()));
    let follower = site.desk.start(&line);
    next(&follower, "following");
    site.postgres.run(
        r"INSERT INTO kinds VALUES ('2027-02-01', '2027-02-01 12:00:00.25+02', 1.5,
        'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11', '\x0aff', true, 'de', 0.1::float8 + 0.2, '{1,2}')",
    );
    site.shows(
        "kinds",
        "SELECT '2027-02-01' AS day, '2027-02-01T10:00:00.25Z' AS moment, '1.5' AS price,
        'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11' AS id, 'Cv8=' AS bytes, true AS active,
        'de ' AS code, 0.30000000000000004 AS share, '{1,2}' AS tags",
    );
    drop(follower);
    let follower = site.desk.start(&line);
    let again = next(&follower, "following");
    assert_eq!((&again["written"], &again["deleted"]), (&json!(0), &json!(0)));
    site.postgres.run("DELETE FROM kinds");
    site.shows("kinds", "TABLE kinds");
}

#[test]
fn partitions_row_filters_column_lists_and_merge_rules_are_honoured() {
    let site = Site::new(
        "CREATE TABLE caps (game BIGINT, id BIGINT, cap BIGINT MERGE MAX, PRIMARY KEY (game, id));",
        "CREATE TABLE caps (secret TEXT, cap INT, id INT, game INT, PRIMARY KEY (id, game))
            PARTITION BY LIST (game);
        CREATE TABLE first PARTITION OF caps FOR VALUES IN (1);
        CREATE TABLE second PARTITION OF caps FOR VALUES IN (2);
        CREATE PUBLICATION catalog FOR TABLE caps (cap, id, game) WHERE (id > 0)
            WITH (publish_via_partition_root)",
    );
    let _follower = site.follow();
    for statements in [
        "INSERT INTO caps VALUES ('x', 9, 1, 1), ('x', 9, -2, 1), ('x', 9, 3, 2), ('x', 9, 4, 1)",
        "UPDATE caps SET cap = 5",
        "UPDATE caps SET id = -id WHERE id < 3",
        "UPDATE caps SET game = 2 WHERE id = 2",
        "TRUNCATE second",
        "ALTER TABLE caps DETACH PARTITION first",
        "ALTER TABLE caps ATTACH PARTITION first FOR VALUES IN (1)",
    ] {
        site.postgres.run(statements);
        site.shows("caps", "SELECT game, id, cap FROM caps WHERE id > 0 ORDER BY game, id");
    }
}

#[test]
fn what_does_not_fit_is_named_and_nothing_is_deleted() {
    let site =
        Site::new("CREATE TABLE t (id BIGINT PRIMARY KEY, price NUMERIC(4, 2) NOT NULL);", "");
    site.desk.run("write insert t id=1 price=1");
    site.desk.fails(&site.command(), "has no publication \"catalog\"");
    site.postgres.run("CREATE PUBLICATION catalog FOR ALL TABLES WITH (publish = 'insert')");
    site.desk.fails(&site.command(), "leaves out some kinds of change");
    site.postgres.run("DROP PUBLICATION catalog; CREATE PUBLICATION catalog FOR ALL TABLES");
    let holding =
        |value| format!("t (id INT PRIMARY KEY, price NUMERIC); INSERT INTO t VALUES (7, {value})");
    for (table, advice) in [
        ("u (id INT)", "table public.u does not fit: the application has no table u"),
        ("t (id INT, price NUMERIC)", "public.t does not fit: it has no primary key"),
        ("t (id INT, price NUMERIC PRIMARY KEY)", "its key is (price) in PostgreSQL, and (id) in"),
        ("t (id INT PRIMARY KEY)", "the application needs column price"),
        ("t (id INT PRIMARY KEY, price REAL)", "column price is real in PostgreSQL, and NUMERIC"),
        ("t (id INT PRIMARY KEY, price NUMERIC, note TEXT)", "the application has no column note"),
        (
            "t (id INT PRIMARY KEY, price NUMERIC) PARTITION BY LIST (id);
             CREATE UNLOGGED TABLE rest PARTITION OF t DEFAULT;
             ALTER PUBLICATION catalog SET (publish_via_partition_root)",
            "table t has an unlogged or foreign partition",
        ),
        (&holding("NULL"), "table t, key (7), column price does not fit: it is null"),
        (&holding("'NaN'"), "table t, key (7), column price does not fit: NaN"),
        (&holding("1.234"), "table t, key (7) does not fit: column price"),
    ] {
        site.postgres.run(&format!("DROP TABLE IF EXISTS t, u; CREATE TABLE {table}"));
        site.desk.fails(&site.command(), advice);
    }
    site.desk.fails(&site.command().replace(Postgres::PASSWORD, "x"), "authentication failed");
    assert_eq!(site.desk.json("read t")["rows"][0]["id"], 1);
}

#[test]
fn a_column_is_followed_if_the_application_got_it_first_and_otherwise_stops_the_follower() {
    let site = Site::new(
        ITEMS,
        "CREATE TABLE items (id INT PRIMARY KEY, cap INT); INSERT INTO items VALUES (1, 1);
        CREATE PUBLICATION catalog FOR TABLE items",
    );
    let follower = site.follow();
    site.change_items("ALTER TABLE items ADD body TEXT DEFAULT 'filled'");
    site.change_items("ALTER TABLE items ALTER id TYPE BIGINT; UPDATE items SET id = 1e12");
    site.postgres.run("ALTER TABLE items ADD colour TEXT; INSERT INTO items VALUES (2)");
    assert_eq!(follower.ends().code(), Some(1));
    site.postgres.run("ALTER TABLE items DROP colour");
    let _follower = site.follow();
    site.change_items("");
}
