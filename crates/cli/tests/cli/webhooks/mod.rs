//! Webhooks, from real edges to a receiver on loopback.

mod faults;
pub mod receiver;
mod usage;

use std::collections::BTreeSet;

use driftwood_client::{Client, Profile, api::Durability};
use driftwood_testkit::until;
use receiver::Receiver;
use serde_json::{Value as Json, json};

const APP: &str = "
    CREATE TABLE campaigns (id BIGINT PRIMARY KEY, cap BIGINT NOT NULL, name TEXT);
    CREATE TABLE impressions (campaign BIGINT PRIMARY KEY, count COUNTER);
    CREATE VIEW mine AS SELECT id FROM campaigns WHERE name = auth.uid();
    GRANT ALL ON campaigns, impressions TO operator;
    CREATE VIEW capped AS SELECT c.id, c.cap, c.name
      FROM campaigns c JOIN impressions i ON i.campaign = c.id WHERE i.count >= c.cap;";

fn campaign(id: i64, cap: i64) -> Json {
    json!({"op": "insert", "variable": "campaigns", "row": {"id": id, "cap": cap}})
}

fn impressions(id: i64, amount: i64) -> Json {
    json!({"op": "add", "variable": "impressions", "key": [id], "amount": amount})
}

/// A new campaign, and enough impressions for its cap of 1.
fn capped(id: i64) -> [Json; 2] {
    [campaign(id, 1), impressions(id, 1)]
}

fn write(profile: &Profile, seat: usize, operations: impl IntoIterator<Item = Json>) {
    let operations = serde_json::from_value(operations.into_iter().collect()).unwrap();
    let mut client = Client::only_at(profile, seat).unwrap().insisting_on_safe();
    client.write(operations, Durability::Safe).unwrap();
}

/// Waits until so many events of the only webhook wait at each of these edges.
#[track_caller]
fn await_waiting(profile: &Profile, seats: &[usize], events: u64) {
    for &seat in seats {
        let mut client = Client::only_at(profile, seat).unwrap();
        let waiting = || Some(client.status().ok()?.webhooks.first()?.waiting);
        until(waiting, |&waiting| waiting == Some(events));
    }
}

/// Waits until the receiver has taken just these ids and caps. Each must have had one key of its own.
#[track_caller]
fn await_taken(receiver: &Receiver, events: impl IntoIterator<Item = (i64, i64)>) {
    let events = BTreeSet::from_iter(events);
    until(|| receiver.taken(), |taken| *taken == events);
    let requests = receiver.requests();
    let pairs = requests.iter().map(|it| (&it.headers["webhook-id"], it.id_and_cap()));
    let keys = BTreeSet::from_iter(pairs.clone().map(|(key, _)| key));
    assert_eq!((keys.len(), BTreeSet::from_iter(pairs).len()), (events.len(), events.len()));
}
