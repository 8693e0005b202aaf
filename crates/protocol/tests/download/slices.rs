//! The bytes of the main job, for a phone that holds a twentieth of the campaigns.
//!
//! It also prints times, which it does not judge. To see them:
//! `cargo test --release -p driftwood-protocol --test download slices -- --nocapture`

use std::{
    collections::BTreeMap,
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

use driftwood_flow::{App, Claims, Row};
use driftwood_lattice::Level;
use driftwood_protocol::download::Progress;

use crate::{
    network::{ADS, EDITS_PER_HOUR, Network},
    world::{Cost, Edge, Phone, pinecrest},
};

const VIEW: &str = "
    CREATE VIEW own_ads AS SELECT id, payload FROM ads WHERE id % 20 = auth.jwt()->>'game';
    GRANT SELECT ON own_ads TO phone;";

#[test]
fn a_three_day_return_of_a_twentieth_takes_under_120_kb_at_any_edge() {
    let app = Arc::new(App::from_sql(&[pinecrest().source(), VIEW].concat()).unwrap());
    let mut network = Network::running(&app, 105, 1);
    let mut phones = [(); 3].map(|()| Phone::new(&app, app.find("own_ads").unwrap()));
    for phone in &mut phones {
        phone.views.set_claims(&mut phone.disk, &Claims::new("a").with("game", 7));
        assert!(measure("install", phone, &mut network.edges[0]).down_bytes < 400_000);
    }
    for (name, edits, counts, bytes_max) in [
        ("return", 72 * EDITS_PER_HOUR, 2000, 120_000),
        ("two minutes", 120, 500, 4000),
        ("unchanged", 0, 0, 100),
    ] {
        network.play(edits);
        network.count_impressions(counts);
        network.edges[2].restart(9 + edits as u64);
        network.edges[2].publisher.publish_for_devices();
        let edges = network.edges.iter_mut().zip(["same", "another", "restarted"]);
        for (phone, (edge, which)) in phones.iter_mut().zip(edges) {
            let cost = measure(&format!("{name}, {which} edge"), phone, edge);
            assert!(cost.down_bytes < bytes_max && cost.requests <= 2, "{cost:?}");
        }
    }
}

#[test]
fn a_slice_of_a_tally_costs_only_the_keys_that_changed() {
    let view = "CREATE VIEW own AS SELECT campaign, count FROM impressions WHERE campaign % 2 = auth.jwt()->>'game';
        GRANT SELECT ON own TO phone;";
    let app = Arc::new(App::from_sql(&[pinecrest().source(), view].concat()).unwrap());
    let (mut edge, mut phone) = (Edge::new(&app, 1), Phone::new(&app, app.find("own").unwrap()));
    let impressions = app.find("impressions").unwrap();
    let mut counts = BTreeMap::new();
    // The last round has other claims, whose keys changed before the phone's last sync.
    for (count, keys, game, bytes) in
        [(1, 0..4000, 0, 2000..100_000), (2, 3998..4002, 0, 0..200), (3, 0..1, 1, 2000..100_000)]
    {
        for key in keys {
            edge.raise(impressions, key.into(), Level { up: count as u64, down: 0 });
            counts.insert(key, count);
        }
        let claims = Claims::new("a").with("game", game);
        phone.views.set_claims(&mut phone.disk, &claims);
        let request = phone.request();
        let piece = edge.publisher.answer_slice(&request, &claims, false).concat();
        assert!(bytes.contains(&piece.len()), "{} bytes in round {count}", piece.len());
        assert_eq!(phone.receive(&request, piece.into()), Progress::Done);

        let own = counts.iter().filter(|(key, _)| *key % 2 == game);
        let row = |(&key, &count): (&i64, &i64)| Row::new([key.into(), count.into()]);
        assert_eq!(phone.rows(), Vec::from_iter(own.map(row)));
    }
}

/// Syncs, checks the rows, and prints what it cost. An edge that serves many slices finds little of one in its cache.
fn measure(name: &str, phone: &mut Phone, edge: &mut Edge) -> Cost {
    let (mut cost, claims) = (Cost::default(), phone.views.claims().clone());
    let [mut cold, mut warm] = [Duration::ZERO; 2];
    loop {
        let request = phone.request();
        let mut median_time = |evicted_bytes: usize| {
            let mut times = [(); 7].map(|()| {
                black_box(vec![1_u8; evicted_bytes]);
                let started = Instant::now();
                edge.publisher.answer_slice(&request, &claims, false);
                started.elapsed()
            });
            *times.select_nth_unstable(3).1
        };
        cold += median_time(16 << 20);
        warm += median_time(0);
        let piece = edge.publisher.answer_slice(&request, &claims, false).concat();
        cost.add(&request, &piece);
        if phone.receive(&request, piece.into()) == Progress::Done {
            break;
        }
    }
    let mut expected = edge.rows(*ADS);
    expected.retain(|row| row[0].as_int().unwrap() % 20 == 7);
    assert_eq!(phone.rows(), expected);
    println!("{name}: {cost:?}, build {cold:?} cold, {warm:?} warm");
    cost
}
