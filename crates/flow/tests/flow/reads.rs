//! Counting, probing and paging, of every kind of relation.

use driftwood_flow::{Row, Value};

use crate::scene::Server;

const SQL: &str = "
    CREATE TABLE a (x BIGINT, y BIGINT, n BIGINT, PRIMARY KEY (x, y));
    CREATE TABLE b (id BIGINT PRIMARY KEY);
    CREATE TABLE hits (id BIGINT PRIMARY KEY, count COUNTER);
    CREATE VIEW swapped AS SELECT n, x FROM a;
    CREATE VIEW offers AS SELECT h.id, h.count, b.id AS slot FROM hits h CROSS JOIN b;
    CREATE VIEW triples AS SELECT b.id, a.x, h.count, a.y FROM a CROSS JOIN b CROSS JOIN hits h;";
const RELATIONS: [&str; 4] = ["a", "hits", "swapped", "triples"];

fn server() -> Server {
    let [mut server] = Server::several(SQL);
    for (x, y) in [(3, 1), (1, 3), (1, 1), (3, 3)] {
        server.insert("a", [x, y, y]);
        server.insert("b", [x]);
        server.count("hits", y, y.unsigned_abs());
    }
    server
}

/// Every row of this width over 0 to 4: all that are there, and all their neighbours.
fn all_rows(width: usize) -> impl Iterator<Item = Vec<Value>> {
    let digit = |number: i64, place: usize| Value::Int(number / 5_i64.pow(place as u32) % 5);
    (0..5_i64.pow(width as u32))
        .map(move |number| (0..width).map(|place| digit(number, place)).collect())
}

#[test]
fn probes_and_prefixes_agree_with_a_walk_of_all_the_rows() {
    let server = server();
    for name in RELATIONS {
        let rows = server.replica.read(server.id(name));
        let all: Vec<Row> = rows.iter().collect();
        assert_eq!(rows.len(), all.len() as u64, "{name}");
        for probe in (0..=all[0].len() + 1).flat_map(all_rows) {
            assert_eq!(
                rows.contains(&probe),
                all.iter().any(|row| **row == *probe),
                "{name} {probe:?}"
            );
            let expected = all.iter().filter(|row| row.starts_with(&probe)).cloned();
            assert!(rows.with_prefix(&probe).eq(expected), "{name} {probe:?}");
        }
    }
}

#[test]
fn a_page_resumes_after_its_last_row_even_if_that_has_gone() {
    for name in RELATIONS {
        let mut server = server();
        let before: Vec<Row> = server.replica.read(server.id(name)).iter().collect();
        server.delete("b", 1);
        server.count("hits", 1, 1);
        let rows = server.replica.read(server.id(name));
        for (place, last) in before.iter().enumerate() {
            let rest = before[place + 1..].iter().filter(|row| rows.contains(row)).cloned();
            assert!(rows.after(last).eq(rest), "{name} after {last:?}");
        }
    }
}

#[test]
fn pages_give_each_key_once_though_every_count_rises_between_them() {
    for name in ["hits", "offers"] {
        let mut server = server();
        let key = |row: &Row| [&row[..1], &row[2..]].concat();
        let all = Vec::from_iter(server.replica.read(server.id(name)).iter());
        let mut given = vec![all[0].clone()];
        for _ in &all {
            server.count("hits", 1, 10 + given.len() as u64);
            server.count("hits", 3, 10 + given.len() as u64);
            let next = server.replica.read(server.id(name)).after(given.last().unwrap()).next();
            given.extend(next);
        }
        assert!(given.iter().map(key).eq(all.iter().map(key)), "{name}: {given:?}");
    }
}

#[test]
fn a_digest_tells_rows_apart_and_not_histories() {
    let (mut first, mut second) = (server(), server());
    let digests =
        |server: &Server| RELATIONS.map(|name| server.replica.read(server.id(name)).digest());
    first.insert("a", [1, 1, 9]);
    first.insert("a", [1, 1, 1]);
    assert_eq!(digests(&first), digests(&second));

    second.insert("a", [2, 2, 2]);
    second.count("hits", 1, 2);
    assert!(digests(&first).into_iter().zip(digests(&second)).all(|(a, b)| a != b));
}
