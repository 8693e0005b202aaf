//! A device holds only the rows that its token's claims select.

use std::{fs, path::Path, time::Duration};

use driftwood::{App, Config, Device, Event};
use driftwood_client::{Client, api::Durability};
use driftwood_flow::Claims;
use driftwood_testkit::{Edges, eventually};
use serde_json::json;

const SQL: &str = "
    CREATE TABLE tasks (id BIGINT PRIMARY KEY, team TEXT NOT NULL, note TEXT NOT NULL);
    CREATE VIEW ours AS SELECT id, note FROM tasks WHERE team = auth.jwt()->>'team';
    GRANT SELECT ON ours TO phone;
    GRANT ALL ON tasks TO operator;";

/// Which teams' notes are anywhere in the folder's files, free space included.
fn teams_in(folder: &Path) -> Vec<&'static str> {
    let files = fs::read_dir(folder).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap());
    let text = String::from_utf8_lossy(&Vec::from_iter(files).concat()).into_owned();
    ["red", "blue", "green"].into_iter().filter(|it| text.contains(&format!("for {it}"))).collect()
}

#[test]
fn a_new_token_moves_a_device_to_another_slice_and_leaves_no_trace_of_the_old_in_its_files() {
    let edges = Edges::started(SQL, 1);
    let write = |operations: Vec<serde_json::Value>| {
        let operations = serde_json::from_value(operations.into()).unwrap();
        Client::new(&edges.operator_profile())
            .unwrap()
            .write(operations, Durability::Safe)
            .unwrap();
    };
    let insert = |id: usize| {
        let team = ["red", "blue", "green"][id % 3];
        let row =
            json!({ "id": id, "team": team, "note": format!("for {team}").repeat(1 + id % 400) });
        json!({ "op": "insert", "variable": "tasks", "row": row })
    };
    write((0..900).map(insert).collect());
    let token = |team| edges.token_with(&Claims::new("ann").with("team", team), "phone");
    let (profile, folder) = (edges.operator_profile(), edges.path("ann"));
    let config = Config::new(App::from_sql(SQL).unwrap(), profile.edges, profile.ca, token("red"));
    let phone = Device::open(&folder, config).unwrap();
    let ids = || Vec::from_iter(phone.rows("ours").unwrap().iter().filter_map(|it| it[0].as_int()));
    phone.subscribe("ours").unwrap();
    eventually(|| phone.sync().unwrap().current);
    assert_eq!((ids(), teams_in(&folder)), ((0..900).step_by(3).collect(), vec!["red"]));

    let mut listener = phone.listen("ours").unwrap();
    assert!(matches!(listener.next(Duration::ZERO), Ok(Some(Event::Reset(_)))));
    phone.set_token(&token("blue")).unwrap();
    assert!(phone.sync().unwrap().current);
    assert_eq!((ids(), teams_in(&folder)), ((1..900).step_by(3).collect(), vec!["blue"]));
    let Ok(Some(Event::Changed(changes))) = listener.next(Duration::ZERO) else { panic!() };
    assert_eq!((changes.removed().count(), changes.added().count()), (300, 300));

    // The folder is still sound.
    phone.close();
    let profile = edges.operator_profile();
    let config = Config::new(App::from_sql(SQL).unwrap(), profile.edges, profile.ca, token("blue"));
    let phone = Device::open(&folder, config).unwrap();
    assert_eq!((phone.rows("ours").unwrap().len(), phone.status().unwrap().resets), (300, 0));
}
