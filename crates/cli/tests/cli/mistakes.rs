//! Mistakes that would stop a cluster or pass in silence, and what the commands say to them.

use std::{fs, sync::Arc};

use driftwood::App;
use driftwood_client::{Client, Error, api::ErrorCode};
use driftwood_edge::cluster::ClusterFolder;
use driftwood_protocol::Charter;
use serde_json::json;

use crate::harness::*;

const TWO_TABLES: &str = "
    CREATE TABLE a (id BIGINT PRIMARY KEY, k BIGINT NOT NULL, x BIGINT NOT NULL);
    CREATE TABLE b (id BIGINT PRIMARY KEY, y BIGINT NOT NULL);
    GRANT ALL ON a, b TO operator;";

const PAUSED: &str = "CREATE VIEW paused AS SELECT id FROM contracts WHERE NOT active;
    GRANT SELECT ON paused TO operator, auditor;";

fn with_view(query: &str) -> String {
    format!("{TWO_TABLES} CREATE VIEW v AS {query}; GRANT SELECT ON v TO operator;")
}

fn save(desk: &Desk, file: &str, sql: &str) {
    fs::write(desk.path(file), sql).unwrap();
}

/// `x` is 1 in every other row of `a`, and `y` in every third row of `b`.
fn load(desk: &Desk, a: usize, b: usize) {
    let rows = (0..a).map(|id| format!("{}\n", json!({"id": id, "k": id % b, "x": id % 2})));
    desk.feed("import a", &String::from_iter(rows)).unwrap();
    let rows = (0..b).map(|id| format!("{}\n", json!({"id": id, "y": id % 3})));
    desk.feed("import b", &String::from_iter(rows)).unwrap();
}

#[test]
fn a_key_inside_an_or_is_found_and_a_join_that_is_too_large_is_refused() {
    let desk = Desk::new(TWO_TABLES);
    let _cluster = desk.up(1);
    load(&desk, 40_000, 12_000);

    let keyless = with_view("SELECT a.id FROM a, b WHERE a.k = b.id OR a.x = b.id");
    save(&desk, "new.sql", &keyless);
    for line in ["check new.sql", "check new.sql --from app.sql"] {
        assert_says(&desk.run(line), "warning: `v` joins a and b without a key");
    }
    assert_eq!(desk.json("check new.sql")["warnings"].as_array().unwrap().len(), 1);
    for line in ["apply new.sql --dry-run", "apply new.sql"] {
        for part in ["40,000 rows of a", "12,000 rows of b", "480,000,000 pairs", "--force"] {
            desk.fails(line, part);
        }
    }
    let folder = ClusterFolder::open(&desk.path("driftwood-cluster")).unwrap();
    let mut client = Client::new(&folder.administrator().unwrap()).unwrap();
    let (versions, app) = (client.charter().unwrap().versions, App::from_sql(&keyless).unwrap());
    let versions = versions.propose(Arc::new(app), &versions.current().unwrap()).unwrap().versions;
    let refusal = client.amend(&Charter { versions, ..Charter::default() }).unwrap_err();
    assert!(matches!(refusal, Error::Refused { code: ErrorCode::Conflict, .. }), "{refusal}");

    save(&desk, "new.sql", &with_view("SELECT a.id FROM a JOIN b ON a.x = b.y"));
    desk.fails("apply new.sql", "160,000,000 pairs");
    desk.fails("read v", "does not exist");

    let either = "SELECT a.id FROM a, b WHERE (a.k=b.id AND x=1) OR (a.k=b.id AND y=1)";
    let product = "CREATE VIEW pairs AS SELECT a.id, b.id AS other FROM a, b;
        GRANT SELECT ON pairs TO operator;";
    save(&desk, "new.sql", &(with_view(either) + product));
    assert!(!desk.run("check new.sql").contains("warning"));
    desk.run("apply new.sql");
    let expected = (0..40_000).filter(|id| id % 2 == 1 || id % 3 == 1).count();
    assert_eq!(desk.json("read v --limit 1")["total"], expected);
    assert_eq!(desk.json("read pairs --limit 1")["total"], 480_000_000);
}

#[test]
fn a_large_join_is_applied_by_force_and_does_not_hold_up_later_files() {
    let desk = Desk::new(TWO_TABLES);
    let _cluster = desk.up(1);
    load(&desk, 2_600, 2_000);
    let keyless = with_view("SELECT a.id FROM a, b WHERE a.id + b.id = 2");
    save(&desk, "new.sql", &keyless);
    desk.fails("apply new.sql", "5,200,000 pairs");
    desk.run("apply new.sql --force --dry-run");
    desk.fails("read v", "does not exist");
    assert_says(&desk.run("apply new.sql --force"), "without a key");
    assert_eq!(desk.json("read v")["total"], 3);
    save(&desk, "new.sql", &(keyless + "CREATE TABLE c (id BIGINT PRIMARY KEY);"));
    desk.run("apply new.sql");
}

#[test]
fn three_hundred_edges_in_four_zones_keep_one_ledger_each() {
    let desk = Desk::new(PINECREST);
    let places = Vec::from_iter((0..300).map(|edge| format!("e{edge}.example@z{}", edge / 75)));
    desk.run(&format!("cluster init {}", places.join(" ")));
    let folder = ClusterFolder::open(&desk.path("driftwood-cluster")).unwrap();
    let layout = &folder.file().ledgers;
    assert_eq!(layout.edges().filter(|&edge| layout.ledgers_of(edge).count() != 1).count(), 0);
}

#[test]
fn init_warns_of_zones_that_allow_no_good_placement() {
    let desk = Desk::new(PINECREST);
    assert!(!desk.run("cluster init a@x b@y c@z d@x --cluster good").contains("warning"));
    assert_says(&desk.run("cluster init a@x b@x c@y --cluster few"), "fewer than three");
    let lopsided = desk.run("cluster init a@x b@x c@x d@x e@y f@z --cluster lopsided");
    assert_says(&lopsided, "leaves 2 edges with no ledger");
}

/// Starts edges with `start` again and again, and edits `app.sql` in between.
fn check_edits(command: &str, start: impl Fn(&Desk) -> Running) {
    let desk = Desk::new(PINECREST);
    let running = start(&desk);
    desk.run("write insert contracts id=1 active=false");
    drop(running);

    save(&desk, "app.sql", &PINECREST.replace("cap      BIGINT NOT NULL", "cap BIGINT"));
    let refused = Running::start(desk.command(command)).ends();
    assert!(!refused.success(), "it ran an unsafe file");
    for part in ["`campaigns.cap` cannot change whether it may be NULL", "undo the edit"] {
        desk.fails(command, part);
    }

    save(&desk, "app.sql", &format!("{PINECREST}{PAUSED}"));
    let running = start(&desk);
    assert_eq!(desk.json("read paused")["rows"], json!([{"id": 1}]));
    drop(running);

    // Going back to a file that the cluster has had before is an edit too.
    let inverted = format!("{PINECREST}{}", PAUSED.replace("NOT active", "active"));
    for (sql, rows) in [(&inverted, 0), (&format!("{PINECREST}{PAUSED}"), 1)] {
        save(&desk, "app.sql", sql);
        let _running = start(&desk);
        assert_eq!(desk.json("read paused")["total"], rows);
    }

    // A file that nobody has touched does not undo a later `apply`.
    let running = start(&desk);
    save(&desk, "new.sql", &inverted);
    desk.run("apply new.sql");
    drop(running);
    let _running = start(&desk);
    assert_eq!(desk.json("read paused")["total"], 0);
}

#[test]
fn cluster_up_applies_an_edited_file_or_says_why_it_cannot() {
    check_edits("cluster up app.sql", |desk| desk.up(3).up);
}

#[test]
fn an_edge_alone_applies_an_edited_file_or_says_why_it_cannot() {
    let command = "serve app.sql --listen 127.0.0.1:0";
    check_edits(command, |desk| {
        let edge = desk.start(command);
        assert_says(&edge.line(), "is serving at");
        edge
    });
}

#[test]
fn cluster_up_says_when_a_later_file_is_in_force_and_edges_join_though_its_file_is_edited() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(2);
    save(&desk, "new.sql", &format!("{PINECREST}{PAUSED}"));
    desk.run("apply new.sql");
    save(&desk, "app.sql", &PINECREST.replace("k.active AND", ""));
    desk.run("cluster grow --to 3 --timeout 60");
    drop(cluster);

    save(&desk, "app.sql", PINECREST);
    let up = desk.start("cluster up app.sql");
    let ready = std::iter::repeat_with(|| up.line()).find(|line| line.starts_with("Ready"));
    assert_says(&ready.unwrap(), "applied after");
}

#[test]
fn status_names_an_edge_of_a_cluster_whose_file_was_edited_and_not_applied() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(2);
    cluster.kill(1);
    save(&desk, "app.sql", &format!("{PINECREST}{PAUSED}"));
    let _edge = desk.start("serve app.sql --cluster driftwood-cluster --edge 1");
    let advice = "started with a SQL file that was never applied: 1.";
    assert_says(&desk.run("status --wait 60"), advice);
    desk.run("apply app.sql");
    assert!(!desk.run("status --wait 60").contains(advice));
}

#[test]
fn a_token_needs_a_role_that_the_application_has() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(1);
    for part in ["did you mean `phone`?", "administrator, monitor, operator, phone"] {
        desk.fails("token ada --role phoen", part);
    }
    desk.fails("token ada --role auditor", "there is no role `auditor`");
    desk.run("token ada --role monitor");

    // An administrator adds a role from elsewhere, so this folder does not hear of it.
    desk.run("token root --role administrator --save root.toml");
    save(&desk, "new.sql", &format!("{PINECREST}{PAUSED}"));
    desk.run("apply new.sql --profile root.toml");
    desk.run("token ada --role auditor");

    drop(cluster);
    desk.run("token ada --role auditor");
    desk.fails("token ada --role phoen", "did you mean `phone`?");
    desk.run("token ada --role tablet --force");
}

#[test]
fn a_token_for_a_cluster_that_has_never_run_says_that_its_role_was_not_checked() {
    let desk = Desk::new(PINECREST);
    desk.run("cluster init 127.0.0.1:1");
    assert_says(&desk.run("token ada --role phoen"), "the role `phoen` was not checked");
}

#[test]
fn a_device_is_not_current_while_its_role_is_unknown_or_may_not_read_what_it_holds() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let folder = ClusterFolder::open(&desk.path("driftwood-cluster")).unwrap();
    for role in ["phoen", "phone"] {
        let token =
            folder.signer().unwrap().mint(role, role, 0, std::time::Duration::from_secs(3600));
        folder.profile(token).unwrap().save(&desk.path("profile.toml")).unwrap();
        desk.run(&format!("device {role} init app.sql --profile profile.toml"));
    }
    desk.fails("device phoen sync", "grants nothing to the role `phoen`");
    assert_eq!(desk.json("device phoen status")["last_sync_ms"], json!(null));

    desk.run("device phone sync");
    save(&desk, "new.sql", &PINECREST.replace("GRANT SELECT ON ads TO phone;", ""));
    desk.run("apply new.sql");
    for count in 1..=2 {
        desk.run("device phone add impressions 7");
        desk.fails("device phone sync", "does not let the role `phone` read `ads`");
        assert_eq!(desk.json("device phone status")["safe"], count);
    }
    desk.run("device phone unsubscribe ads");
    assert_says(&desk.run("device phone sync"), "Safe and current");
}

#[test]
fn a_second_seat_or_a_count_is_not_taken_for_an_address() {
    let desk = Desk::new(PINECREST);
    for line in ["cluster init 5", "cluster replace 4 5", "cluster replace 4 host:7400,5"] {
        desk.fails(line, "5 is a number, and no host");
    }
}
