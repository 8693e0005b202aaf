//! One-off queries, and threshold reads on views.

use serde_json::json;

use crate::harness::*;

const SQL: &str = "
    CREATE TABLE notes (id BIGINT PRIMARY KEY, owner TEXT NOT NULL, body TEXT NOT NULL);
    CREATE TABLE plays (id BIGINT PRIMARY KEY, count COUNTER);
    CREATE VIEW mine AS SELECT id, body FROM notes WHERE owner = auth.uid();
    CREATE VIEW total AS SELECT SUM(count) AS plays, COUNT(*) AS songs, MIN(count) AS least FROM plays;
    GRANT SELECT ON mine, total TO phone;
    GRANT ALL ON notes, plays TO operator;";

#[test]
fn clusters_that_differ_only_in_what_a_caller_may_not_see_give_it_the_same_answers() {
    let answers = ["Oat secret", "other"].map(|hidden| {
        let cluster = Cluster::start(SQL, 1);
        let notes =
            [(1, "ada", "Oat milk"), (2, "ben", hidden), (3, "ada", "goats"), (4, "ada", "x")];
        let note =
            |(id, owner, body)| insert("notes", json!({"id": id, "owner": owner, "body": body}));
        let token = cluster.operator(0).write(notes.map(note));
        let ada = cluster.client(0, "ada", "phone");
        let ask = |sql: &str, parameters| {
            ada.post("/v1/query", json!({"sql": sql, "parameters": parameters, "token": token}))
        };
        ask("SELECT body FROM notes", json!([])).fails(403, "forbidden");
        ask("SELECT id FROM mine LEFT JOIN plays USING (id)", json!([])).fails(403, "forbidden");
        ask("SELECT $1 FROM mine", json!([[1]])).fails(400, "invalid");
        ask("DELETE FROM mine", json!([])).fails(400, "invalid");
        let as_ben = json!({"sql": "SELECT * FROM mine", "claims": {"sub": "ben"}});
        ada.post("/v1/query", as_ben).fails(403, "forbidden");
        let sql = "SELECT id FROM mine WHERE body ILIKE $1 ORDER BY id DESC LIMIT $2";
        ask(sql, json!(["%oat%", 5])).ok()["rows"].take()
    });
    assert_eq!(answers, [(); 2].map(|()| json!([{"id": 3}, {"id": 1}])));
}

#[test]
fn a_threshold_on_a_view_waits_for_other_edges_and_must_stay_true() {
    let cluster = Cluster::start(SQL, 2);
    let (reader, writer) = (cluster.client(0, "ada", "phone"), cluster.operator(1));
    let wait = |column: &str, until, timeout_ms| {
        let request = json!({"variable": "total", "key": [], "column": column, "until": until, "timeout_ms": timeout_ms});
        reader.post("/v1/threshold", request)
    };
    writer.write([add("plays", 1, 4)]);
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| wait("plays", json!({"at_least": 5}), 30_000));
        wait("songs", json!({"at_least": 2}), 200).fails(503, "not_reached");
        writer.write([add("plays", 2, 2)]);
        let rows = waiting.join().unwrap().ok()["rows"].take();
        assert_eq!(rows, json!([{"plays": 6, "songs": 2, "least": 2}]));
    });
    wait("plays", json!({"at_most": 9}), 200).fails(400, "invalid");
    wait("least", json!({"at_least": 1}), 200).fails(400, "invalid");
    wait("nothing", json!({"at_least": 1}), 200).fails(400, "invalid");
}
