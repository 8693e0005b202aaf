//! What a download costs and survives, one case at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use driftwood_flow::{App, Author, Catalog, Edit, Edition, Value};
use driftwood_lattice::Level;
use driftwood_protocol::{
    OpenError,
    download::{Cursor, DownloadState, Item, Next, Part, Piece, Progress, Subscriptions},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    network::{ADS, CAMPAIGNS, CONTRACTS, IMPRESSIONS},
    world::{self, Cost, Edge, Phone, delete, insert, update},
};

const ACTIVE: usize = 1;
const CAP: usize = 2;
const PAYLOAD_BYTES: usize = 1000;

/// One edge with 50 campaigns. Contract 0 has the even ones, and contract 1, which is off, the odd.
struct Scene {
    app: Arc<App>,
    edge: Edge,
    author: Author,
}

impl Scene {
    fn new() -> Self {
        let app = world::pinecrest();
        let mut scene = Self { edge: Edge::new(&app, 1), app, author: Author::new(1) };
        scene.edit(&[0_i64, 1].map(|id| insert(*CONTRACTS, [id.into(), (id == 0).into()])));
        scene.edit(&(0..50).map(|id| campaign(id, id % 2)).collect::<Vec<_>>());
        scene
    }

    fn edit(&mut self, edits: &[Edit]) -> Catalog {
        self.edge.edit(&mut self.author, edits)
    }

    fn set_caps(&mut self, cap: i64) {
        self.edit(&(0..50).map(|id| update(*CAMPAIGNS, id, CAP, cap)).collect::<Vec<_>>());
    }

    fn switch(&mut self, contract: i64, on: bool) {
        self.edit(&[update(*CONTRACTS, contract, ACTIVE, on)]);
    }

    fn synced_phone(&mut self) -> Phone {
        let mut phone = Phone::new(&self.app, *ADS);
        self.sync(&mut phone);
        phone
    }

    fn sync(&mut self, phone: &mut Phone) -> Cost {
        let cost = phone.sync(&mut self.edge);
        assert_eq!(phone.rows(), self.edge.rows(*ADS));
        cost
    }

    /// Another edge with the edits made so far.
    fn mate(&self) -> Edge {
        let mut mate = Edge::new(&self.app, 2);
        mate.merge(self.edge.replica.catalog());
        mate
    }
}

fn campaign(id: i64, contract: i64) -> Edit {
    let payload = Value::from(&[id as u8; PAYLOAD_BYTES][..]);
    insert(*CAMPAIGNS, [id.into(), contract.into(), 100_i64.into(), payload])
}

fn count(up: u64) -> Level {
    Level { up, down: 0 }
}

#[test]
fn a_payload_does_not_travel_again_for_a_new_cap_or_a_contract_that_came_back() {
    for restart in [false, true] {
        let mut scene = Scene::new();
        let mut phone = scene.synced_phone();
        scene.set_caps(200);
        scene.switch(0, false);
        scene.switch(0, true);
        if restart {
            scene.edge.restart(3);
        }
        let cost = scene.sync(&mut phone);
        assert!(cost.requests == 1 && cost.down_bytes < PAYLOAD_BYTES, "{cost:?}");
    }
}

#[test]
fn old_payloads_come_at_once_from_an_edge_that_remembers_and_on_request_from_another() {
    let mut scene = Scene::new();
    let mut phone = scene.synced_phone();
    scene.switch(1, true);
    assert_eq!(scene.sync(&mut phone.reopened()).requests, 1);
    scene.edge.restart(3);
    let cost = scene.sync(&mut phone);
    assert!(cost.requests == 2 && cost.down_bytes < 26 * PAYLOAD_BYTES, "{cost:?}");
}

#[test]
fn an_unchanged_sync_is_tiny_at_any_edge_and_writes_nothing_at_the_same_one() {
    let mut scene = Scene::new();
    let mut mate = scene.mate();
    for edge in [&mut scene.edge, &mut mate] {
        (0..50_i64).for_each(|id| edge.raise(*IMPRESSIONS, id.into(), count(60)));
    }
    let mut phone = scene.synced_phone();
    let disk = phone.disk.clone();
    assert!(scene.sync(&mut phone).down_bytes < 40);
    assert_eq!(phone.disk, disk);
    assert!(phone.sync(&mut mate).down_bytes < 40);
}

#[test]
fn a_sync_stays_small_however_many_edges_have_edited() {
    let mut scene = Scene::new();
    for id in 100..400_i64 {
        let edits = [insert(*CONTRACTS, [id.into(), true.into()]), campaign(id, id)];
        scene.edge.edit(&mut Author::new(id as u128), &edits);
    }
    let (mut phone, mut mate) = (scene.synced_phone(), scene.mate());
    for cost in [scene.sync(&mut phone), phone.reopened().sync(&mut mate)] {
        assert!(cost.requests == 1 && cost.down_bytes + cost.up_bytes < 100, "{cost:?}");
    }
    for cap in 200..500 {
        scene.edit(&[update(*CAMPAIGNS, 0, CAP, cap)]);
    }
    let mut stranger = phone.reopened();
    let cost = scene.sync(&mut phone);
    assert!(cost.requests == 1 && cost.down_bytes + cost.up_bytes < 500, "{cost:?}");
    // An edge that never had the phone's frontier has to be told all of it.
    assert_eq!(stranger.sync(&mut scene.mate()).requests, 2);
    assert_eq!(stranger.rows(), phone.rows());
}

#[test]
fn a_removed_payload_is_not_sent_again() {
    let mut scene = Scene::new();
    scene.edit(&(50..500).map(|id| campaign(id, 0)).collect::<Vec<_>>());
    let request = Phone::new(&scene.app, *ADS).request();
    let has_payload =
        |piece: &[u8]| piece.windows(PAYLOAD_BYTES).any(|w| w == [250; PAYLOAD_BYTES]);
    assert!(has_payload(&scene.edge.answer(&request)));
    scene.edit(&[delete(*CAMPAIGNS, 250)]);
    assert!(!has_payload(&scene.edge.answer(&request)));
}

#[test]
fn a_phone_keeps_a_few_payloads_that_have_left_until_they_are_deleted_or_its_view_is_replaced() {
    let mut scene = Scene::new();
    scene.switch(1, true);
    let mut phone = scene.synced_phone();
    scene.switch(1, false);
    let on_disk = |phone: &Phone| {
        let windows = phone.disk.0.values().flat_map(|it| it.windows(PAYLOAD_BYTES / 2));
        let payloads = windows.filter(|it| it[0] % 2 == 1 && it.iter().all(|&byte| byte == it[0]));
        BTreeSet::from_iter(payloads.map(|it| i64::from(it[0])))
    };
    let force_snapshots = |scene: &mut Scene, phone: &mut Phone| {
        for cap in 1000..1100_i64 {
            scene.edit(&Vec::from_iter((0..25).map(|id| update(*CAMPAIGNS, 2 * id, CAP, cap))));
            scene.sync(phone);
        }
        *phone = phone.reopened();
    };
    force_snapshots(&mut scene, &mut phone);
    let mut spares = on_disk(&phone);
    assert_eq!((spares.len(), phone.views.spare_bytes(*ADS)), (25 / 5, 5000));

    scene.edit(&[delete(*CAMPAIGNS, spares.pop_first().unwrap())]);
    force_snapshots(&mut scene, &mut phone);
    assert_eq!(on_disk(&phone), spares);

    phone.views.refetch(&mut phone.disk, *ADS);
    scene.sync(&mut phone);
    assert!(on_disk(&phone).is_empty() && phone.views.spare_bytes(*ADS) == 0);
}

#[test]
fn a_phone_gets_every_removed_dot_however_far_back_it_is() {
    let mut scene = Scene::new();
    scene.edit(&(50..3000).map(|id| campaign(id, 1)).collect::<Vec<_>>());
    let mut phones = Vec::new();
    for id in 50..3000 {
        if id % 97 == 0 {
            phones.push(scene.synced_phone());
        }
        scene.edit(&[update(*CAMPAIGNS, id, CAP, 7_i64)]);
    }
    let state = scene.edge.replica.publish(*ADS);
    for mut phone in phones {
        scene.sync(&mut phone);
        assert_eq!(phone.views.holder().state(*ADS).dead(), state.dead());
    }
}

#[test]
fn an_edge_that_is_behind_does_no_harm_and_costs_nothing_later() {
    let mut scene = Scene::new();
    let mut behind = scene.mate();
    scene.edit(&[delete(*CAMPAIGNS, 0), campaign(50, 0)]);
    let mut phone = scene.synced_phone();
    phone.sync(&mut behind);
    phone.sync(&mut Edge::new(&scene.app, 3));
    assert_eq!(phone.rows(), scene.edge.rows(*ADS));
    assert!(scene.sync(&mut phone).down_bytes < 100);
}

#[test]
fn a_row_that_neither_edge_could_derive_arrives_once_they_meet() {
    let mut scene = Scene::new();
    let mut mate = scene.mate();
    let mut phone = scene.synced_phone();
    scene.edit(&[insert(*CONTRACTS, [7_i64.into(), true.into()])]);
    let added = mate.edit(&mut Author::new(2), &[campaign(70, 7)]);
    scene.sync(&mut phone);
    phone.sync(&mut mate);
    scene.edge.merge(&added);
    scene.sync(&mut phone);
    assert_eq!(phone.rows().len(), 26);
}

#[test]
fn a_download_resumes_at_another_edge_after_the_phone_restarts() {
    let mut scene = Scene::new();
    let mut mate = scene.mate();
    let mut phone = Phone::new(&scene.app, *ADS).in_pieces_of(2000);
    let mut cost = Cost::default();
    while phone.ask(&mut scene.edge, &mut cost) == Progress::More {
        assert!(phone.rows().is_empty());
        std::mem::swap(&mut scene.edge, &mut mate);
        phone = phone.reopened();
    }
    assert_eq!(phone.rows(), scene.edge.rows(*ADS));
    assert!(cost.requests > 10 && cost.down_bytes < 28 * PAYLOAD_BYTES, "{cost:?}");
}

#[test]
fn a_download_ends_although_every_row_changes_between_any_two_pieces() {
    let mut scene = Scene::new();
    let mut phone = Phone::new(&scene.app, *ADS).in_pieces_of(1);
    let mut cost = Cost::default();
    while phone.ask(&mut scene.edge, &mut cost) == Progress::More {
        assert!(cost.requests < 1000);
        scene.set_caps(100 + cost.requests as i64);
    }
    assert_eq!(phone.rows(), scene.edge.rows(*ADS));
}

#[test]
fn a_capped_row_never_shows_whichever_pieces_it_and_its_bound_fall_in() {
    for pieces_before in 1..25 {
        let mut scene = Scene::new();
        (0..50_i64).for_each(|id| scene.edge.raise(*IMPRESSIONS, id.into(), count(100)));
        let mut phone = Phone::new(&scene.app, *ADS).in_pieces_of(1);
        (0..pieces_before).for_each(|_| _ = phone.ask(&mut scene.edge, &mut Cost::default()));
        scene.switch(1, true);
        phone.sync(&mut scene.edge);
        assert!(phone.rows().is_empty());
    }
}

#[test]
fn a_value_outside_the_view_is_not_given_to_whoever_names_it() {
    let mut scene = Scene::new();
    scene.synced_phone();
    scene.switch(0, false);
    let mut download_state = DownloadState::new(scene.app.edition(*ADS), Cursor::default());
    let mut values = 0;
    let mut guesses: Vec<_> = scene.edge.replica.catalog().seen().iter().collect();
    for expected in [Next::Continue, Next::Apply] {
        let request = download_state.request().clone();
        let bytes = scene.edge.answer(&request);
        let piece = Piece::decode(&request, &bytes).unwrap();
        piece.visit(|item| values += usize::from(matches!(item, Item::Value { .. }))).unwrap();
        assert_eq!(download_state.advance(&piece, || std::mem::take(&mut guesses)), expected);
    }
    assert_eq!(values, 0);
}

#[test]
fn the_disk_follows_the_size_of_the_view_and_a_small_sync_writes_little() {
    let mut scene = Scene::new();
    let mut phone = scene.synced_phone();
    let (first_bytes, mut rewrites) = (phone.disk_bytes(), 0);
    for round in 0..300 {
        scene.edit(&[campaign(round % 25 * 2, 0)]);
        let before = phone.disk_bytes();
        scene.sync(&mut phone);
        rewrites += usize::from(phone.disk_bytes() < before);
        assert!(phone.disk_bytes() < first_bytes * 4 / 3 + 20_000);
    }
    assert!((1..20).contains(&rewrites), "{rewrites}");
    assert_eq!(phone.reopened().rows(), phone.rows());
}

#[test]
fn an_edge_forgets_the_bounds_of_rows_that_are_long_gone() {
    let mut scene = Scene::new();
    let mut phone = scene.synced_phone();
    for ids in (1..=200).map(|batch| batch * 100..batch * 100 + 100) {
        ids.clone().for_each(|id: i64| scene.edge.raise(*IMPRESSIONS, id.into(), count(100)));
        scene.edit(&ids.clone().map(|id| campaign(id, 0)).collect::<Vec<_>>());
        scene.edit(&ids.map(|id| delete(*CAMPAIGNS, id)).collect::<Vec<_>>());
    }
    assert!(scene.synced_phone().views.holder().state(*ADS).bounds().len() < 7000);
    scene.sync(&mut phone);
}

#[test]
fn a_damaged_piece_never_panics_and_a_refused_one_changes_nothing() {
    let mut scene = Scene::new();
    let phone = scene.synced_phone();
    scene.set_caps(40);
    scene.edge.raise(*IMPRESSIONS, 2_i64.into(), count(50));
    let short_payload = Value::from(&[7; 40][..]);
    scene.edit(&[insert(*CAMPAIGNS, [99_i64.into(), 0_i64.into(), 9_i64.into(), short_payload])]);
    let request = phone.request();
    let piece = scene.edge.answer(&request);
    let mut random = StdRng::seed_from_u64(1);
    let cut = (0..piece.len()).map(|length| piece.slice(..length));
    let flipped = (0..piece.len() * 10).map(|place| {
        let mut bytes = piece.to_vec();
        bytes[place / 10] = random.random();
        Bytes::from(bytes)
    });
    for damaged in cut.chain(flipped) {
        let mut copy = phone.reopened();
        if copy.views.receive(&mut copy.disk, &request, damaged.clone()).is_err() {
            assert_eq!((&copy.disk, copy.request()), (&phone.disk, phone.request()));
            assert_eq!(copy.receive(&request, piece.clone()), Progress::Done);
            assert_eq!(copy.rows(), scene.edge.rows(*ADS));
        } else {
            assert_eq!(damaged.len(), piece.len());
            copy.views.holder_mut().step();
            assert_eq!(copy.reopened().rows(), copy.rows());
        }
    }
}

#[test]
fn bundles_with_one_digest_say_the_same_whichever_bit_of_their_piece_is_flipped() {
    let mut scene = Scene::new();
    let small = |id: i64| [id.into(), 0_i64.into(), id.into(), Value::from(&[id as u8; 70][..])];
    scene.edit(&Vec::from_iter((100..600).map(|id| insert(*CAMPAIGNS, small(id)))));
    scene.set_caps(7);
    let request = DownloadState::new(scene.app.edition(*ADS), Cursor::default()).request().clone();
    let (whole, mut said, mut repeats) = (scene.edge.answer(&request), BTreeMap::new(), 0);
    // The shapes, actors and removed dots are at the front, and the blocks at the end.
    for place in (0..150).chain((150..whole.len()).rev().step_by(37).take(150)) {
        let mut bytes = whole.to_vec();
        bytes[place] ^= 1 << (place % 8);
        let Ok(piece) = Piece::decode(&request, &bytes) else { continue };
        _ = piece.walk(|part| {
            let Part::Bundle(bundle) = part else { return Ok(()) };
            let (digest, mut items) = (bundle.digest(), String::new());
            let outcome = bundle.visit(|item| items += &format!("{item:?}"));
            if let Some(before) = said.insert(digest, (items, outcome)) {
                assert_eq!(before, said[&digest]);
                repeats += 1;
            }
            outcome
        });
    }
    assert!(repeats > said.len() && said.values().any(|(items, _)| items.contains("Derivation")));
}

#[test]
fn a_damaged_request_never_panics_the_edge() {
    let mut scene = Scene::new();
    let mut phone = scene.synced_phone();
    scene.switch(1, true);
    scene.edge.restart(3);
    assert_eq!(phone.ask(&mut scene.edge, &mut Cost::default()), Progress::More);
    let request = postcard::to_stdvec(&phone.request()).unwrap();
    // The first bytes are the relation, which the edge has checked.
    let first = postcard::to_stdvec(&*ADS).unwrap().len();
    for (place, byte) in (first..request.len()).flat_map(|place| (0..=255).map(move |b| (place, b)))
    {
        let mut bytes = request.clone();
        bytes[place] = byte;
        if let Ok(request) = postcard::from_bytes(&bytes) {
            let piece = scene.edge.answer(&request);
            Piece::decode(&request, &piece).unwrap().visit(|_| ()).unwrap();
        }
    }
}

#[test]
fn a_damaged_disk_is_reported() {
    let mut scene = Scene::new();
    let phone = scene.synced_phone();
    for key in phone.disk.0.keys() {
        let mut disk = phone.disk.clone();
        disk.0.get_mut(key).unwrap().pop();
        let opened = Subscriptions::open(scene.app.clone(), &Default::default(), &mut disk);
        assert!(matches!(opened, Err(OpenError::Damaged(_))));
    }
}

#[test]
fn a_view_that_this_release_plans_anew_shows_its_old_rows_until_the_new_are_whole() {
    let either = "CREATE VIEW either AS
        SELECT c.id FROM campaigns c LEFT JOIN impressions i ON i.campaign = c.id, contracts k
        WHERE (k.id = c.contract AND k.active) OR (k.id = c.contract AND i.count > c.cap);";
    let app = Arc::new(App::from_sql(&format!("{}{either}", world::pinecrest().source())).unwrap());
    let (earlier, view) = (Arc::new(app.as_first_planned()), app.find("either").unwrap());
    assert_ne!(earlier.edition(view), app.edition(view));
    let edge_of = |app, scene: &Scene| {
        let mut edge = Edge::new(app, 2);
        edge.merge(scene.edge.replica.catalog());
        edge
    };
    let mut scene = Scene::new();
    let mut phone = Phone::new(&earlier, view);
    phone.sync(&mut edge_of(&earlier, &scene));
    let old_rows = phone.rows();
    assert_eq!(old_rows.len(), 25);

    scene.switch(1, true);
    let mut edge = edge_of(&app, &scene);
    let (mut phone, mut cost) =
        (Phone::open(&app, view, phone.disk).in_pieces_of(1), Cost::default());
    while phone.rows() == old_rows {
        phone.ask(&mut edge, &mut cost);
        phone = phone.reopened();
    }
    assert_eq!((phone.rows().len(), phone.rows()), (50, edge.rows(view)));
    assert!(cost.requests > 1, "it came in one piece");
}

#[test]
fn a_view_that_is_too_large_to_publish_is_not_answered_until_it_fits_again() {
    let sql = "CREATE TABLE a (id BIGINT PRIMARY KEY, k BIGINT NOT NULL);
        CREATE TABLE b (id BIGINT PRIMARY KEY, k BIGINT NOT NULL);
        CREATE VIEW shared AS SELECT k FROM a INTERSECT SELECT k FROM b;
        GRANT SELECT ON shared TO phone;";
    let app = Arc::new(App::from_sql(sql).unwrap());
    let [a, b, view] = ["a", "b", "shared"].map(|name| app.find(name).unwrap());
    let (mut edge, mut author, mut phone) =
        (Edge::new(&app, 1), Author::new(1), Phone::new(&app, view));
    let both = |id: i64, k: i64| [a, b].map(|table| insert(table, [id.into(), k.into()]));
    edge.edit(&mut author, &both(0, 0));
    phone.sync(&mut edge);

    edge.edit(&mut author, &Vec::from_iter((2..1_500).flat_map(|id| both(id, 2))));
    edge.edit(&mut author, &[both(1, 1).to_vec(), vec![delete(a, 0)]].concat());
    assert_eq!(edge.rows(view).len(), 2);
    assert!(edge.answer(&phone.request()).is_empty() && edge.publisher.large_join(view).is_some());

    edge.edit(&mut author, &Vec::from_iter((3..1_500).map(|id| delete(a, id))));
    phone.sync(&mut edge);
    assert_eq!((phone.rows().len(), phone.rows()), (2, edge.rows(view)));
}

#[test]
fn a_computed_view_shows_until_its_first_download_is_whole_and_across_restarts() {
    let mut scene = Scene::new();
    let mut phone = Phone::deriving(&scene.app, *ADS, &[*CONTRACTS, *CAMPAIGNS, *IMPRESSIONS]);
    for input in [*CONTRACTS, *CAMPAIGNS, *IMPRESSIONS] {
        phone.relation = input;
        phone.sync(&mut scene.edge);
    }
    phone.relation = *ADS;
    let computed = phone.rows();
    phone.views.subscribe(&mut phone.disk, *ADS);
    scene.switch(1, true);
    let (mut phone, mut cost) = (phone.in_pieces_of(1), Cost::default());
    while phone.rows() == computed {
        phone.ask(&mut scene.edge, &mut cost);
        phone = phone.reopened();
    }
    assert_eq!((computed.len(), phone.rows()), (25, scene.edge.rows(*ADS)));
    assert!(cost.requests > 1, "it came in one piece");
}

#[test]
fn an_updated_game_is_told_of_a_column_that_its_rows_cannot_fill() {
    let mut scene = Scene::new();
    let mut phone = Phone::new(&scene.app, *ADS);
    phone.sync(&mut scene.edge);
    let updated = |columns| {
        let sql = scene.app.source().replace("c.id, c.payload", columns);
        Phone::open(&Arc::new(App::from_sql(&sql).unwrap()), *ADS, phone.disk.clone())
    };
    assert_eq!(updated("c.id, c.payload, c.cap").rows().len(), 25);
    let lacking = updated("c.id, c.payload, c.contract");
    assert!(lacking.views.holder().withheld(*ADS).unwrap().to_string().contains("`contract`"));
}

#[test]
fn a_view_that_this_release_sends_less_of_shows_its_old_rows_until_the_next_sync() {
    let sql =
        "CREATE SET approved (ad BIGINT); CREATE VIEW v AS SELECT ad FROM approved WHERE ad > 2;";
    let app = Arc::new(App::from_sql(sql).unwrap());
    let [approved, view] = ["approved", "v"].map(|name| app.find(name).unwrap());
    // As `33c14bf` had it.
    let wide = Edition { relation: view, form: 0x3d2fb4db };
    let earlier = Arc::new(app.as_once_planned(wide).unwrap());
    let edge_with = |app, last: i64| {
        let mut edge = Edge::new(app, last.unsigned_abs());
        (1..=last).for_each(|ad| edge.raise(approved, ad.into(), Level { up: 1, down: 0 }));
        edge
    };
    let mut phone = Phone::new(&earlier, view);
    phone.sync(&mut edge_with(&earlier, 3));
    let mut phone = Phone::open(&app, view, phone.disk).reopened();
    assert_eq!(phone.rows().len(), 1);
    phone.sync(&mut edge_with(&app, 4));
    assert_eq!(phone.reopened().rows().len(), 2);
}
