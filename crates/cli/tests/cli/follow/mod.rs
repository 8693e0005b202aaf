//! `driftwood follow`, between a real PostgreSQL and real edges.

mod changes;
mod faults;
mod schemas;
mod standbys;

use std::fs;

use driftwood_client::{Client, Profile, api::ReadRequest};
use driftwood_testkit::{Edges, Postgres, until};
use serde_json::{Value as Json, json};

use crate::harness::{Desk, Running};

/// It means the same in both systems.
const ITEMS: &str = "CREATE TABLE items (id BIGINT PRIMARY KEY, cap BIGINT, body TEXT);";

/// Three edges, and a database whose publication is called `catalog`.
struct Site {
    desk: Desk,
    edges: Edges,
    postgres: Postgres,
}

impl Site {
    fn new(application: &str, database: &str) -> Self {
        let (desk, edges) = (Desk::new(application), Edges::started(&granted(application), 3));
        fs::create_dir(desk.path("driftwood-cluster")).unwrap();
        let profile = toml::to_string(&edges.operator_profile()).unwrap();
        fs::write(desk.path("driftwood-cluster/operator.toml"), profile).unwrap();
        let postgres = Postgres::start();
        postgres.run(database);
        desk.run("status --wait 60");
        Self { desk, edges, postgres }
    }

    fn of_items() -> Self {
        Self::new(ITEMS, &format!("{ITEMS} CREATE PUBLICATION catalog FOR ALL TABLES"))
    }

    fn command(&self) -> String {
        command(&self.postgres.url())
    }

    fn follow(&self) -> Running {
        let follower = self.desk.start(&self.command());
        next(&follower, "following");
        follower
    }

    /// Waits until every running edge shows what a query gives in PostgreSQL.
    #[track_caller]
    fn shows(&self, table: &str, query: &str) {
        let query = format!("SELECT coalesce(json_agg(it), '[]')::text FROM ({query}) it");
        let text: String = self.postgres.client().query_one(&query, &[]).unwrap().get(0);
        let (expected, profile) = (text.parse::<Json>().ok(), self.edges.operator_profile());
        for seat in self.edges.running_seats() {
            until(|| rows(&profile, seat.into(), table), |seen| *seen == expected);
        }
    }

    #[track_caller]
    fn change_items(&self, statements: &str) {
        self.postgres.run(statements);
        self.shows("items", "SELECT * FROM items ORDER BY id");
    }
}

/// An application of one table, which the operator may use.
fn granted(table: &str) -> String {
    format!("{table} GRANT ALL ON {} TO operator;", table.split(' ').nth(2).unwrap())
}

fn command(url: &str) -> String {
    format!("follow {url} --publication catalog --json")
}

/// A table at one edge, unless the edge does not answer. A small one is read at one moment.
fn rows(profile: &Profile, seat: usize, table: &str) -> Option<Json> {
    let mut client = Client::only_at(profile, seat).unwrap().with_patience(Default::default());
    let request =
        ReadRequest { relation: table.into(), limit: Some(100_000), ..Default::default() };
    let pages: Vec<_> = client.pages(request).collect::<Result<_, _>>().ok()?;
    Some(pages.into_iter().flat_map(|page| page.rows).collect())
}

/// The next event of this name.
#[track_caller]
fn next(follower: &Running, name: &str) -> Json {
    let event = || {
        let line = follower.line();
        assert!(!line.contains(Postgres::PASSWORD), "{line}");
        line.parse::<Json>().unwrap()
    };
    until(event, |event| event["event"] == name)
}
