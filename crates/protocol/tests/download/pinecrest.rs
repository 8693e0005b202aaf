//! The bytes of the main job.
//!
//! It also prints times, which it does not judge. To see them:
//! `cargo test --release -p driftwood-protocol --test download pinecrest -- --nocapture`

use std::time::{Duration, Instant};

use driftwood_protocol::download::{Piece, Progress};

use crate::{
    network::{ADS, CAMPAIGNS, CONTRACTS, EDITS_PER_HOUR, IMPRESSIONS, Network},
    world::{Cost, Edge, Phone, delete, update},
};

#[test]
fn a_return_costs_little_more_than_the_payloads_that_entered_the_list() {
    let mut network = Network::new(101, 1);
    let mut phone = Phone::new(network.edges[0].replica.app(), *ADS);
    let install = measure("install", &mut phone, &mut network.edges[0]);

    network.play(72 * EDITS_PER_HOUR);
    network.count_impressions(2000);
    let [home, other, restarted] = &mut network.edges;
    restarted.restart(9);
    let roaming = measure("return, another edge", &mut phone.reopened(), other);
    let forgotten = measure("return, restarted edge", &mut phone.reopened(), restarted);
    let before = phone.rows();
    let at_home = measure("return, same edge", &mut phone, home);
    let entered = phone.rows().iter().filter(|row| before.binary_search(row).is_err()).count();
    println!("{entered} campaigns entered the list");
    assert!(at_home.down_bytes < entered * 200 + 400_000);
    for cost in [at_home, roaming, forgotten] {
        assert!(cost.down_bytes <= 1_900_000 && cost.up_bytes <= 6000, "{cost:?}");
        assert!(cost.down_bytes <= at_home.down_bytes * 11 / 10 && cost.requests <= 2, "{cost:?}");
    }
    let (reopened, opening) = timed(|| phone.reopened());
    println!("open: {opening:?}, {} bytes on disk", reopened.disk_bytes());
    assert!(reopened.disk_bytes() < install.down_bytes * 3 / 2);

    let unchanged = measure("unchanged, same edge", &mut phone, home);
    assert!(unchanged.down_bytes + unchanged.up_bytes <= 2000);
    measure("unchanged, another edge", &mut phone.reopened(), other);

    network.play(120);
    network.count_impressions(500);
    let [home, other, _] = &mut network.edges;
    measure("two minutes, another edge", &mut phone.reopened(), other);
    measure("two minutes, same edge", &mut phone, home);
}

#[test]
fn a_phone_away_for_up_to_a_month_downloads_less_than_an_install() {
    const SHARE: usize = 40;
    let mut network = Network::new(102, SHARE as i32);
    let app = network.edges[0].replica.app().clone();
    let mut phones = Vec::new();
    for days in [16, 7, 4, 3] {
        phones.push(Phone::new(&app, *ADS));
        phones.last_mut().unwrap().sync(&mut network.edges[0]);
        network.play(days * 24 * EDITS_PER_HOUR / SHARE);
        network.count_impressions(50);
    }
    network.edges[2].restart(9);
    let install = Phone::new(&app, *ADS).sync(&mut network.edges[0]);
    for phone in phones {
        let costs =
            network.edges.each_mut().map(|edge| measure("away", &mut phone.reopened(), edge));
        let [at_home, ..] = costs;
        for cost in costs {
            assert!(cost.down_bytes + cost.up_bytes < install.down_bytes, "{cost:?}");
            assert!(cost.down_bytes <= at_home.down_bytes * 11 / 10, "{cost:?}");
        }
    }
}

#[test]
fn a_phone_that_holds_the_inputs_derives_the_same_list() {
    let mut network = Network::new(103, 1);
    let app = network.edges[0].replica.app().clone();
    let inputs = [*CONTRACTS, *CAMPAIGNS, *IMPRESSIONS];
    let mut phones = [Phone::new(&app, *ADS), Phone::deriving(&app, *ADS, &inputs)];
    for (name, edits, impressions) in
        [("install", 0, 100_000), ("return", 72 * EDITS_PER_HOUR, 100_000), ("small", 120, 20_000)]
    {
        network.play(edits);
        network.count_traffic(impressions);
        network.count_impressions(500);
        for (phone, holds) in phones.iter_mut().zip(["view", "inputs"]) {
            measure(&format!("{name}, holding the {holds}"), phone, &mut network.edges[0]);
            println!("{} bytes on disk", phone.disk_bytes());
        }
    }
}

#[test]
fn a_phone_follows_bulk_edits_and_the_largest_contract() {
    let mut network = Network::new(104, 1);
    let mut phone = Phone::new(network.edges[0].replica.app(), *ADS);
    let ids = || network.campaigns().iter().copied().step_by(4);
    let toggle = |on: bool| vec![update(*CONTRACTS, 0, 1, on)];
    let changes = [
        ("10,000 caps", ids().map(|id| update(*CAMPAIGNS, id, 2, 5000_i64)).collect()),
        ("largest contract on", toggle(true)),
        ("largest contract off", toggle(false)),
        ("10,000 removals", ids().map(|id| delete(*CAMPAIGNS, id)).collect()),
    ];
    let (edge, author) = (&mut network.edges[0], &mut network.authors[0]);
    phone.sync(edge);
    for (name, edits) in changes {
        let (delta, prepare) = timed(|| edge.replica.prepare(author, &edits).unwrap());
        let (_, latest) = timed(|| (edge.replica.merge(&delta), edge.replica.step()));
        let (_, safe) = timed(|| edge.publisher.merge(&delta));
        let (_, feed) = timed(|| edge.publisher.step());
        let (_, reply) = timed(|| edge.publisher.answer(&phone.request()));
        println!("{name}: prepare {prepare:?}, replicas {latest:?} and {safe:?}, feed {feed:?}");
        println!("the first reply after it: {reply:?}");
        measure(name, &mut phone, edge);
    }
}

/// Syncs, checks the rows, and prints what it cost each side.
fn measure(name: &str, phone: &mut Phone, edge: &mut Edge) -> Cost {
    let mut cost = Cost::default();
    let [mut building, mut decoding, mut merging] = [Duration::ZERO; 3];
    for relation in Vec::from_iter(phone.views.relations()) {
        loop {
            let request = phone.views.request(relation);
            let piece = edge.answer(&request);
            cost.add(&request, &piece);
            building += median(|| drop(edge.publisher.answer(&request)));
            decoding += median(|| Piece::decode(&request, &piece).unwrap().visit(|_| ()).unwrap());
            let (progress, time) = timed(|| phone.receive(&request, piece));
            merging += time;
            if progress == Progress::Done {
                break;
            }
        }
    }
    assert_eq!(phone.rows(), edge.rows(*ADS));
    println!("{name}: {cost:?}, build {building:?}, decode {decoding:?}, merge {merging:?}");
    cost
}

fn median(mut work: impl FnMut()) -> Duration {
    let mut times = [(); 15].map(|()| timed(&mut work).1);
    times.sort();
    times[7]
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let started = Instant::now();
    (work(), started.elapsed())
}
