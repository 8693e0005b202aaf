//! Commands through proxies.

use std::{
    io::{self, BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    thread,
};

use driftwood_client::Profile;
use driftwood_testkit::{Edges, Gateway};

use crate::harness::*;

const SQL: &str = "
    CREATE TABLE hits (id TEXT PRIMARY KEY, count COUNTER);
    CREATE TABLE notes (id BIGINT PRIMARY KEY, body TEXT);
    GRANT ALL ON hits, notes TO operator;";

#[test]
fn an_import_gets_through_a_proxy_that_refuses_large_bodies_and_counts_each_line_once() {
    let (edges, desk) = (Edges::started(SQL, 1), Desk::new(SQL));
    let url = Gateway { body_bytes_max: 16 << 10, ..Gateway::default() }.start(&edges);
    Profile { edges: vec![url], ..edges.operator_profile() }.save(&desk.path("p.toml")).unwrap();
    let line = |id: String| format!("{{\"count\":1,\"id\":\"{id}\"}}\n");
    let lines = Vec::from_iter((0..3000).map(|n| line(format!("{n:060}"))));
    desk.feed("import hits --profile p.toml", &lines.concat()).unwrap();

    let rows = desk.run("export hits --profile p.toml");
    assert_eq!(rows.lines().filter(|row| row.contains("\"count\":1")).count(), 3000);

    // The second note fits as JSON, but its stamp does not.
    let note = |id, length| format!("{{\"id\":{id},\"body\":\"{}\"}}\n", "z".repeat(length));
    let refusal = desk.feed("import notes --profile p.toml", &(note(1, 10) + &note(2, 15_000)));
    let refusal = refusal.unwrap_err();
    assert_says(&refusal, "takes no request this large");
    assert_says(&refusal, "Nothing after line 1 was written");
}

#[test]
fn commands_and_their_devices_use_the_proxy_that_the_environment_names() {
    let (edges, desk) = (Edges::started(SQL, 1), Desk::new(SQL));
    edges.operator_profile().save(&desk.path("p.toml")).unwrap();
    let (proxy, (sender, heads)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let setting = format!("DRIFTWOOD_PROXY=http://ann:pass@{}", proxy.local_addr().unwrap());
    let edge = edges.folder.file().edges[0].client.clone();
    thread::spawn(move || {
        for mut client in proxy.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&client).lines().map(Result::unwrap);
            _ = sender.send(String::from_iter(lines.take_while(|line| !line.is_empty())));
            let mut edge = TcpStream::connect(&edge).unwrap();
            client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").unwrap();
            let (mut from, mut to) = (edge.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || io::copy(&mut client, &mut edge));
        }
    });
    desk.run("device phone init app.sql --profile p.toml");
    for command in ["export hits --profile p.toml", "device phone sync"] {
        desk.shell(&format!("{setting} driftwood {command}"));
        assert_says(&String::from_iter(heads.try_iter()), "Basic YW5uOnBhc3M=");
    }
}
