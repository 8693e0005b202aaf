//! `driftwood export --to`, with real edges, into a real PostgreSQL and into a folder.

use std::{collections::BTreeMap, fs, thread, time::Duration};

use driftwood_client::{
    Client,
    api::{Durability, Operation},
};
use driftwood_edge::cluster::ClusterFolder;
use driftwood_testkit::{Edges, Postgres, until};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;

use crate::harness::{Desk, assert_says, eventually};

const APP: &str = "
    CREATE TABLE billing (game BIGINT, campaign TEXT, count COUNTER, PRIMARY KEY (game, campaign))
      WITH (export = 'only');
    CREATE TABLE spend (campaign BIGINT PRIMARY KEY, balance PN_COUNTER) WITH (export = 'also');
    CREATE TABLE best (player BYTEA PRIMARY KEY, score MAXIMUM) WITH (export = 'only');
    CREATE TABLE \"Order\" (price DOUBLE PRECISION PRIMARY KEY, \"select\" MINIMUM) WITH (export = 'also');
    CREATE TABLE visits (count COUNTER) WITH (export = 'only');
    CREATE TABLE done (is_paid BOOLEAN PRIMARY KEY, is_done FLAG) WITH (export = 'only');
    CREATE GROW ONLY SET seen (name TEXT) WITH (export = 'only');
    CREATE GROW ONLY SET typed (day DATE, at TIMESTAMPTZ, price NUMERIC, id UUID) WITH (export = 'only');
    CREATE TABLE clicks (id BIGINT PRIMARY KEY, count COUNTER) WITH (export = 'never');
    GRANT ALL ON billing, spend, best, \"Order\", visits, done, seen, typed, clicks TO operator, phone;
    GRANT EXPORT TO accountant;";

type Bills = BTreeMap<(i64, String), i64>;

fn add(variable: &str, key: serde_json::Value, amount: i64) -> Operation {
    Operation::Add { variable: variable.into(), key: serde_json::from_value(key).unwrap(), amount }
}

/// Makes one write of a few bills, and adds them to `due`.
fn bill(client: &mut Client, due: &mut Bills, rng: &mut StdRng) {
    let operations = (0..5).map(|_| {
        let (game, campaign) = (rng.random_range(0..5), format!("c{}", rng.random_range(0..20)));
        let amount = rng.random_range(1..1000);
        *due.entry((game, campaign.clone())).or_default() += amount;
        add("billing", json!([game, campaign]), amount)
    });
    let operations = operations.chain([add("clicks", json!([1]), 1)]).collect();
    client.write(operations, Durability::Safe).unwrap();
}

fn bills_in(postgres: &Postgres) -> Option<Bills> {
    let rows = postgres.client().query("SELECT * FROM billing", &[]).ok()?;
    Some(rows.iter().map(|row| ((row.get(0), row.get(1)), row.get(2))).collect())
}

fn bills_in_folder(desk: &Desk, folder: &str) -> Bills {
    let sqlite = rusqlite::Connection::open(desk.path(folder).join("export.sqlite")).unwrap();
    let mut select = sqlite.prepare("SELECT * FROM billing").unwrap();
    let rows = select.query_map([], |row| Ok(((row.get(0)?, row.get(1)?), row.get(2)?)));
    rows.unwrap().map(Result::unwrap).collect()
}

/// Edges in this process, and a desk with the profiles `accountant.toml` and `operator.toml`.
fn edges(count: u16) -> (Edges, Desk, Client) {
    let (edges, desk) = (Edges::started(APP, count), Desk::new(APP));
    for role in ["accountant", "operator"] {
        edges.profile_as("somebody", role).save(&desk.path(&format!("{role}.toml"))).unwrap();
    }
    desk.run("status --wait 60 --profile operator.toml");
    let client = Client::new(&edges.operator_profile()).unwrap().insisting_on_safe();
    (edges, desk, client)
}

fn once(to: &str) -> String {
    format!("export --to {to} --once --patience 60 --profile accountant.toml")
}

#[test]
fn postgresql_has_each_write_once_through_kills_of_exporters_edges_and_itself() {
    let (desk, mut postgres) = (Desk::new(APP), Postgres::start());
    let cluster = desk.up(4);
    let mut client = Client::new(&desk.profile()).unwrap().insisting_on_safe();
    let (line, mut due) = (format!("export --to {}", postgres.url()), Bills::new());
    let mut exporters = [desk.start(&line), desk.start(&line)];
    let (rng, mut restarted) = (&mut StdRng::seed_from_u64(1), Vec::new());
    for step in 0..40 {
        bill(&mut client, &mut due, rng);
        thread::sleep(Duration::from_millis(rng.random_range(0..100)));
        let exporter = &mut exporters[step % 2];
        assert_eq!(exporter.child.try_wait().unwrap(), None, "an exporter has given up");
        exporter.child.kill().unwrap();
        *exporter = desk.start(&line);
        match step {
            10 | 30 => postgres.restart(),
            15 => cluster.kill(1),
            25 => restarted.push(desk.start("serve app.sql --cluster driftwood-cluster --edge 1")),
            _ => {}
        }
    }
    until(|| bills_in(&postgres), |bills| bills.as_ref() == Some(&due));
    eventually(|| !desk.run("status --wait 60").contains("wait for the exporter"));
    assert_eq!(bills_in(&postgres), Some(due));
}

#[test]
fn postgresql_and_a_folder_get_every_kind_of_tally_and_any_key() {
    let postgres = Postgres::start();
    for to in [postgres.url(), "out".into()] {
        let (_edges, desk, mut client) = edges(1);
        let odd_name = "'); DROP TABLE seen; \\ \" {,} \0 ␀0";
        let typed = BTreeMap::from([
            ("day", "2031-02-28"),
            ("at", "2031-02-28T23:59:59.000001Z"),
            ("price", "12345678901234567890.1"),
            ("id", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
        ]);
        for (amount, offer) in [(7, 5), (-9, 3), (1, 4)] {
            let more = json!([
                { "op": "offer", "variable": "best", "key": ["AP8="], "value": offer },
                { "op": "offer", "variable": "Order", "key": [0.1], "value": offer },
                { "op": "insert", "variable": "done", "row": { "is_paid": false } },
                { "op": "insert", "variable": "seen", "row": { "name": odd_name } },
                { "op": "insert", "variable": "typed", "row": typed },
            ]);
            let mut operations: Vec<Operation> = serde_json::from_value(more).unwrap();
            operations
                .extend([add("spend", json!([1]), amount), add("visits", json!([]), i64::MAX)]);
            client.write(operations, Durability::Safe).unwrap();
            assert_eq!(desk.json(&once(&to))["updates"], 7);
        }
        let is_folder = to == "out";
        let value = |select: &str| -> String {
            let select = format!("SELECT CAST(({select}) AS TEXT)");
            if is_folder {
                let sqlite = rusqlite::Connection::open(desk.path("out/export.sqlite")).unwrap();
                return sqlite.query_row(&select, [], |row| row.get(0)).unwrap();
            }
            postgres.client().query_one(&select, &[]).unwrap().get(0)
        };
        let player = if is_folder { "x'00ff'" } else { "'\\x00ff'" };
        assert_eq!(value("SELECT balance FROM spend WHERE campaign = 1"), "-1");
        assert_eq!(value(&format!("SELECT score FROM best WHERE player = {player}")), "5");
        assert_eq!(value(r#"SELECT "select" FROM "Order" WHERE price = 0.1"#), "3");
        assert_eq!(value("SELECT count FROM visits"), i64::MAX.to_string());
        assert_eq!(value("SELECT count(*) FROM done WHERE is_done AND NOT is_paid"), "1");
        for (column, text) in typed {
            assert_eq!(
                value(&format!("SELECT count(*) FROM typed WHERE {column} = '{text}'")),
                "1"
            );
        }
        let name = if is_folder { odd_name } else { "'); DROP TABLE seen; \\ \" {,} ␀0 ␀␀0" };
        assert_eq!(value("SELECT name FROM seen"), name);
        assert_eq!(desk.json("read spend 1 --profile operator.toml")["rows"][0]["balance"], -1);
    }
}

#[test]
fn what_waits_for_the_exporter_outlives_every_disk_if_they_go_one_by_one() {
    let (mut edges, desk, mut client) = edges(3);
    let (mut due, rng) = (Bills::new(), &mut StdRng::seed_from_u64(2));
    for seat in 0..3 {
        (0..5).for_each(|_| bill(&mut client, &mut due, rng));
        edges.stop_edge(seat);
        fs::remove_dir_all(edges.folder.data_path(seat)).unwrap();
        edges.start_edge(seat);
        desk.run("status --wait 60 --profile operator.toml");
    }
    until(|| client.status().unwrap().export, |export| export.updates >= 75);
    assert_says(&desk.run("status --wait 60 --profile operator.toml"), "wait for the exporter");
    assert_eq!(desk.json(&once("out"))["updates"], 75);
    assert_eq!(bills_in_folder(&desk, "out"), due);
    assert_eq!(client.status().unwrap().export.bytes, 0);
}

#[test]
fn after_a_restore_the_table_keeps_what_it_had_and_gains_what_the_backup_held() {
    let (mut edges, desk, mut client) = edges(3);
    let (mut due, rng) = (Bills::new(), &mut StdRng::seed_from_u64(4));
    let cluster = format!("--cluster {}", edges.folder.path().display());
    bill(&mut client, &mut due, rng);
    until(|| client.status().unwrap().export, |export| export.updates == 5);
    desk.run(&format!("backup saved {cluster}"));
    // The second time, the backup's spools and a later write have been exported already.
    for new_updates in [10, 5] {
        for seat in 0..3 {
            edges.stop_edge(seat);
            fs::remove_dir_all(edges.folder.data_path(seat)).unwrap();
        }
        desk.run(&format!("restore saved --all {cluster}"));
        (0..3).for_each(|seat| edges.start_edge(seat));
        desk.run("status --wait 60 --profile operator.toml");
        client.forget_read_tokens();
        bill(&mut client, &mut due, rng);
        desk.fails(&once("out"), "--take-over");
        assert_eq!(desk.json(&(once("out") + " --take-over"))["updates"], new_updates);
        assert_eq!(bills_in_folder(&desk, "out"), due);
    }
}

#[test]
fn a_running_exporter_follows_a_new_file_and_keeps_tallies_with_like_names_apart() {
    let desk = Desk::new(APP);
    let _cluster = desk.up(1);
    desk.run("export --to out --once");
    let _exporter = desk.start("export --to out");
    desk.run("write add billing 1,a");
    eventually(|| bills_in_folder(&desk, "out").len() == 1);
    let more = r#"CREATE TABLE "Billing" (id BIGINT PRIMARY KEY, n COUNTER) WITH (export = 'only');
        GRANT ALL ON "Billing" TO phone;"#;
    fs::write(desk.path("app.sql"), [APP, more].concat()).unwrap();
    desk.run("apply app.sql");
    desk.run("token somebody --role phone --save phone.toml");
    desk.run("device phone init app.sql --profile phone.toml");
    desk.run("device phone add Billing 7 7 7");
    desk.fails("device phone get Billing 7", "export = 'only'");
    desk.fails("device phone subscribe Billing", "export = 'only'");
    desk.run("device phone sync");

    let id = driftwood::App::from_sql(&[APP, more].concat()).unwrap().find("Billing").unwrap();
    let sqlite = rusqlite::Connection::open(desk.path("out/export.sqlite")).unwrap();
    let select = format!("SELECT n FROM Billing_{:08x} WHERE id = 7", id.0);
    until(|| sqlite.query_row(&select, [], |row| row.get(0)).ok(), |count| *count == Some(3));
    assert_eq!(bills_in_folder(&desk, "out"), Bills::from([((1, "a".into()), 1)]));
}

#[test]
fn a_refused_row_holds_up_no_other_and_counts_once_when_the_table_takes_it() {
    let (postgres, (_edges, desk, mut client)) = (Postgres::start(), edges(1));
    let (mut due, rng) = (Bills::new(), &mut StdRng::seed_from_u64(9));
    let alter =
        |how| postgres.client().batch_execute(&format!("ALTER TABLE billing {how}")).unwrap();
    desk.run(&once(&postgres.url()));
    alter("ADD CONSTRAINT known CHECK (game < 99)");
    for _ in 0..2 {
        client.write(vec![add("billing", json!([99, "将棋 🎲"]), 7)], Durability::Safe).unwrap();
        bill(&mut client, &mut due, rng);
        desk.fails(&once(&postgres.url()), "driftwood_export_refused");
        assert_eq!(bills_in(&postgres).unwrap(), due);
    }
    alter("DROP CONSTRAINT known");
    due.insert((99, "将棋 🎲".into()), 14);
    for _ in 0..2 {
        desk.run(&once(&postgres.url()));
        assert_eq!(bills_in(&postgres).unwrap(), due);
    }
}

#[test]
fn a_destination_that_would_lack_some_writes_is_refused() {
    let (_edges, desk, mut client) = edges(3);
    let (mut due, rng) = (Bills::new(), &mut StdRng::seed_from_u64(3));
    bill(&mut client, &mut due, rng);
    desk.run(&once("first"));
    desk.shell("cp -r first backup");
    bill(&mut client, &mut due, rng);
    desk.fails(&once("second"), "exported to another destination");
    desk.run(&once("first"));
    assert_eq!(bills_in_folder(&desk, "first"), due);

    let mut later = Bills::new();
    bill(&mut client, &mut later, rng);
    desk.fails(&once("backup"), "has lost commits");
    desk.run(&(once("second") + " --take-over"));
    assert_eq!(bills_in_folder(&desk, "second"), later);
    desk.fails(&once("first"), "exported to another destination");

    let other = Edges::started(APP, 1);
    other.profile_as("somebody", "accountant").save(&desk.path("accountant.toml")).unwrap();
    desk.fails(&once("second"), "the export of another cluster");
    fs::create_dir(desk.path("used")).unwrap();
    let used = rusqlite::Connection::open(desk.path("used/export.sqlite")).unwrap();
    used.execute_batch("CREATE TABLE spend AS SELECT 1").unwrap();
    desk.fails(&once("used"), "`spend` has rows that are not the export's");
}

#[test]
fn a_lost_commit_is_noticed_though_later_commits_from_other_edges_have_followed_it() {
    let (mut edges, desk, _) = edges(6);
    let (profile, rng) = (edges.operator_profile(), &mut StdRng::seed_from_u64(5));
    let spooled = |seat| Client::only_at(&profile, seat).unwrap().status().unwrap().export.updates;
    let mut bill_at = |seat, due: &mut Bills| {
        bill(&mut Client::only_at(&profile, seat).unwrap().insisting_on_safe(), due, rng);
    };
    desk.run(&once("primary"));
    desk.shell("cp -r primary replica");

    // Each half keeps a ledger of its own, and hears only of its own commits.
    let (mut east, mut west) = (Bills::new(), Bills::new());
    (3..6).for_each(|seat| edges.stop_edge(seat));
    let exporter = desk.start("export --to primary --profile accountant.toml");
    bill_at(0, &mut east);
    eventually(|| bills_in_folder(&desk, "primary") == east && (0..3).all(|it| spooled(it) == 0));
    drop(exporter);
    (3..6).for_each(|seat| edges.start_edge(seat));
    desk.run("status --wait 60 --profile operator.toml");

    (0..3).for_each(|seat| edges.stop_edge(seat));
    let exporter = desk.start("export --to replica --profile accountant.toml");
    for _ in 0..2 {
        bill_at(3, &mut west);
        eventually(|| bills_in_folder(&desk, "replica") == west);
    }
    drop(exporter);
    (0..3).for_each(|seat| edges.start_edge(seat));
    for _ in 0..2 {
        desk.fails(&once("replica"), "has lost commits");
    }
    desk.run(&(once("replica") + " --take-over"));
    desk.run(&once("replica"));
}

#[test]
fn a_destination_that_only_counted_its_commits_goes_on() {
    let (_edges, desk, mut client) = edges(3);
    let (mut due, rng) = (Bills::new(), &mut StdRng::seed_from_u64(6));
    for _ in 0..3 {
        bill(&mut client, &mut due, rng);
        desk.run(&once("out"));
        assert_eq!(bills_in_folder(&desk, "out"), due);
        let sqlite = rusqlite::Connection::open(desk.path("out/export.sqlite")).unwrap();
        sqlite.execute_batch("DROP TABLE driftwood_export_commits").unwrap();
    }
}

#[test]
fn only_those_who_may_export_do_and_nobody_reads_what_is_only_exported() {
    let desk = Desk::new(APP);
    let _cluster = desk.up(1);
    let folder = ClusterFolder::open(&desk.path("driftwood-cluster")).unwrap();
    for role in ["operator", "phone"] {
        let token = folder.signer().unwrap().mint("somebody", role, 0, Duration::from_secs(600));
        let profile = folder.profile(token).unwrap();
        profile.save(&desk.path("accountant.toml")).unwrap();
        desk.fails(&once("out"), "this role may not export");
        let refusal = Client::new(&profile).unwrap().drain(&[]).unwrap_err();
        assert_says(&refusal.to_string(), "this role may not export");
    }
    desk.fails("read billing", "export = 'only'");
    desk.fails("export billing", "export = 'only'");
    desk.fails("export spend --to out", "cannot be used with");
    for to in
        ["mysql://me:hunter2@db", "password=hunter2", "postgres:/me:hunter2@db", "me:hunter2@db/x"]
    {
        let refusal = desk.feed(&format!("export --once --to {to}"), "").unwrap_err();
        assert_says(&refusal, "postgres:// URL, or a folder");
        assert!(!refusal.contains("hunter2"), "{refusal}");
    }
    desk.run("export --once --to ./day=1");
}

#[test]
fn an_exporter_starts_though_most_addresses_of_its_profile_are_silent() {
    let (_edges, desk, mut client) = edges(1);
    let mut due = Bills::new();
    bill(&mut client, &mut due, &mut StdRng::seed_from_u64(7));
    // Like paused edges, these take a connection and say nothing.
    let silent = [(); 60].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut profile = driftwood_client::Profile::load(&desk.path("accountant.toml")).unwrap();
    profile.edges.extend(silent.iter().map(|it| format!("https://{}", it.local_addr().unwrap())));
    profile.save(&desk.path("accountant.toml")).unwrap();

    desk.run("export --to books --once --patience 10 --profile accountant.toml");
    assert_eq!(bills_in_folder(&desk, "books"), due);
}
