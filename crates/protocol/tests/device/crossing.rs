//! A phone that crosses between the sides of a partition, in random histories and scripted ones.
//!
//! After each sync that is called current, the phone must equal the *merge*: a replica that has the
//! edits of every edge at which the phone was current, as they were then. Its counts are those that
//! the phone was sent or made, and those of the edge that has just served it.

mod basis;
mod beyond_the_bound;
mod known_issues;

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Instant,
};

use bytes::Bytes;
use driftwood_flow::{
    App, Catalog, Derivation, Edit, Key, RelationId, Replica, Row, TallyOp, Value, ViewState,
};
use driftwood_lattice::{DotSet, Lattice};
use driftwood_protocol::{
    Caller, Charter, Coverage, Durability, EdgeId, MemoryStorage, RelayKeys, RelayRequest, Request,
    Response, Stamp, SyncRequest, Tuning, Write, device::Outcome,
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    cluster::{self, Cluster, SECRET},
    phone::Phone,
};

/// `dear` has a condition over both tables.
static SHOP: LazyLock<Arc<App>> = LazyLock::new(|| {
    let sql = "
    CREATE TABLE owners (id BIGINT PRIMARY KEY, active BOOLEAN NOT NULL, floor BIGINT NOT NULL);
    CREATE TABLE items (
        id BIGINT PRIMARY KEY, owner BIGINT NOT NULL, cap BIGINT NOT NULL, body TEXT NOT NULL
    );
    CREATE TABLE hits (item BIGINT PRIMARY KEY, count COUNTER);
    CREATE TABLE votes (item BIGINT PRIMARY KEY, score PN_COUNTER);
    CREATE VIEW gated AS
        SELECT i.id, i.body FROM items i JOIN owners o ON o.id = i.owner
        LEFT JOIN hits h ON h.item = i.id WHERE o.active AND h.count < i.cap;
    CREATE VIEW dear AS
        SELECT i.id, i.cap + o.floor AS price FROM items i JOIN owners o ON o.id = i.owner
        WHERE i.cap >= o.floor;
    CREATE VIEW counted AS SELECT i.id, h.count FROM items i LEFT JOIN hits h ON h.item = i.id;
    CREATE VIEW scored AS SELECT i.id, v.score FROM items i LEFT JOIN votes v ON v.item = i.id;
    CREATE VIEW computed AS SELECT id, body || body AS twice FROM items;
    CREATE VIEW totals AS SELECT owner, COUNT(*) AS items, SUM(cap) AS caps FROM items GROUP BY owner;
    CREATE VIEW either AS SELECT id FROM owners WHERE active UNION SELECT owner FROM items;
    GRANT SELECT ON owners, items, gated, dear, counted, scored, computed, totals, either TO phone;
    GRANT INSERT ON hits TO phone;
    GRANT ALL ON owners, items, hits, votes TO operator;";
    Arc::new(App::from_sql(sql).unwrap())
});

const HELD: [&str; 9] =
    ["gated", "dear", "counted", "scored", "computed", "totals", "either", "items", "owners"];
const ITEMS: i64 = 5;

fn id(name: &str) -> RelationId {
    SHOP.find(name).unwrap()
}

/// How the syncs of some histories went, at edges that lacked an edit which the phone had met.
#[derive(Debug, Default)]
struct Crossings {
    current: usize,
    not_current: usize,
}

#[test]
fn a_phone_is_current_at_each_of_two_sides_and_equals_the_merge_of_all_that_it_has_met() {
    let crossings = play_all(2, Tuning::default());
    assert!(crossings.current > 1000 && crossings.not_current == 0, "{crossings:?}");
}

#[test]
fn the_same_holds_of_three_sides() {
    let crossings = play_all(3, Tuning::default());
    assert!(crossings.current > 1000 && crossings.not_current == 0, "{crossings:?}");
}

#[test]
fn a_phone_that_cannot_carry_all_is_never_wrongly_called_current() {
    let crossings = play_all(3, Tuning { relay_bytes: 800, ..Tuning::default() });
    assert!(crossings.current > 100 && crossings.not_current > 100, "{crossings:?}");
}

/// The edge moves a row to an owner that is shadowed by an insert which only the phone knows of.
#[test]
fn a_row_stays_whose_new_partner_has_lost_to_one_that_the_edge_lacks() {
    play(1103, 3, Tuning { relay_bytes: 800, ..Tuning::default() }, &mut Crossings::default());
}

/// Applies a file with one more table and one more counter at edge 0.
fn apply_more(scene: &mut Scene) -> Arc<App> {
    let more = "CREATE TABLE more (id BIGINT PRIMARY KEY);
    CREATE TABLE taps (id BIGINT PRIMARY KEY, count COUNTER); GRANT ALL ON more, taps TO operator;";
    apply(scene, &format!("{}{more}", SHOP.source()))
}

fn apply(scene: &mut Scene, sql: &str) -> Arc<App> {
    let app = Arc::new(App::from_sql(sql).unwrap());
    let versions = &scene.cluster.edge(0).charter().versions;
    let versions = versions.propose(app.clone(), &versions.current().unwrap()).unwrap().versions;
    let charter = Charter { versions, ..Charter::default() };
    scene.cluster.try_ask(0, Request::Amend(charter.into())).unwrap();
    scene.cluster.run(3_000);
    app
}

#[test]
fn a_phone_carries_the_file_of_an_edit_across_a_partition() {
    for (needs_counter, is_alone) in [(false, false), (true, false), (false, true)] {
        let (mut scene, mut visitor) = apart(Tuning::default());
        let app = apply_more(&mut scene);
        // Neither time nor a start makes the file look as if it were everywhere.
        scene.cluster.restart(0);
        scene.cluster.run(60_000);
        let (table, taps) = (app.find("more").unwrap(), app.find("taps").unwrap());
        let writes = match needs_counter {
            true => vec![
                Write::Table(update("items", 0, 2, 30.into())),
                Write::Tally(taps, 1.into(), TallyOp::Add(1)),
            ],
            false => vec![Write::Table(Edit::Insert { table, row: Row::new([1.into()]) })],
        };
        scene.cluster.try_ask(0, Request::Write(operator(), writes, Durability::Safe)).unwrap();
        assert!(visitor.phone.sync(&mut scene.cluster, 0).current);

        scene.write(2, Write::Table(delete("items", 1)));
        scene.cluster.cut_off.extend(is_alone.then_some(2));
        scene.cluster.run(5_000);
        assert!(visitor.phone.sync(&mut scene.cluster, 2).current);
        assert_eq!(visitor.rows()[0].len(), 1, "the removal has not arrived");
        assert_eq!(scene.cluster.edge(2).app_for_devices().digest(), app.digest());
    }
}

#[test]
fn a_phone_carries_a_file_that_changes_its_view_though_no_edit_goes_with_it() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    scene.heal();
    scene.write(0, Write::Table(insert("items", [2.into(), 0.into(), 1.into(), "".into()])));
    scene.cluster.run(30_000);
    scene.split();
    apply(&mut scene, &beyond_the_bound::narrower_sql());
    assert!(visitor.phone.sync(&mut scene.cluster, 0).current);
    assert_eq!((visitor.listed(), visitor.carried().len()), (vec![0, 1], 1));

    scene.write(2, Write::Table(delete("items", 1)));
    assert!(visitor.phone.sync(&mut scene.cluster, 2).current);
    assert_eq!(visitor.listed(), [0]);
}

#[test]
fn an_edit_that_came_beside_a_difference_is_not_carried_past_what_it_rests_on() {
    let (mut scene, mut visitor) =
        apart(Tuning { lone_bytes: 1000, relay_bytes: 2000, ..Tuning::default() });
    scene.cluster.paused.insert(0);
    let item = |number: i64, body: &str| {
        Write::Table(insert("items", [number.into(), 0.into(), 5.into(), body.into()]))
    };
    // Too large to carry, and merged into the backlog, so that it comes in the difference.
    scene.write(1, Write::Table(delete("items", 0)));
    scene.write(1, item(0, &"x".repeat(5000)));
    scene.cluster.run(10_000);
    let writes = vec![Write::Table(update("items", 0, 2, 0.into())), item(2, "")];
    scene.cluster.try_ask(1, Request::Write(operator(), writes, Durability::Saved)).unwrap();
    scene.cluster.paused.clear();
    scene.cluster.run(10_000);
    assert!(visitor.phone.sync(&mut scene.cluster, 0).current);
    assert_eq!(visitor.listed(), [1, 2]);
    assert!(!visitor.carried().is_empty(), "it was given no edit");

    let edits = Visitor::new(1, vec!["gated"]).given(&mut scene, 0);
    visitor.hand_over(&mut scene, 2, edits);
    let rows = scene.cluster.edge(2).replica().read(id("items")).len();
    assert_eq!(rows, 2, "half of the write shows");
}

#[test]
fn a_phone_is_given_a_file_once_and_only_until_every_edge_has_it() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    let file_bytes = apply_more(&mut scene).source().len();
    let mut given_bytes = |scene: &mut Scene| {
        scene.write(0, Write::Table(update("items", 0, 2, 30.into())));
        let given = visitor.given(scene, 0).len();
        assert!(visitor.phone.sync(&mut scene.cluster, 0).current);
        given
    };
    assert!(given_bytes(&mut scene) > file_bytes);
    assert!(given_bytes(&mut scene) < file_bytes);

    scene.heal();
    scene.cluster.run(30_000);
    assert!(visitor.phone.sync(&mut scene.cluster, 0).current);
    assert!(visitor.carried().is_empty());
    scene.split();
    scene.cluster.restart(0);
    scene.cluster.run(10_000);
    scene.write(0, Write::Table(update("items", 0, 2, 40.into())));
    assert!((1..file_bytes).contains(&visitor.given(&mut scene, 0).len()));
}

#[test]
fn a_phone_that_first_meets_a_file_when_every_edge_has_it_is_given_nothing_to_carry() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    scene.heal();
    let file_bytes = apply_more(&mut scene).source().len();
    assert!(visitor.given(&mut scene, 0).len() > file_bytes);
    scene.cluster.run(30_000);
    (0..4).for_each(|seat| assert_eq!(visitor.given(&mut scene, seat).len(), 0, "edge {seat}"));
}

#[test]
fn a_phone_that_takes_small_pieces_is_still_given_all_the_edits() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    (0..20).for_each(|_| scene.write(0, Write::Table(update("items", 0, 3, body(10_000)))));
    let session = visitor.phone.device.begin_sync().with_small_pieces(true);
    assert!(visitor.phone.finish(&mut scene.cluster, 0, session).current);
    assert!(visitor.phone.sync(&mut scene.cluster, 2).current);
}

#[test]
fn a_phone_that_takes_small_pieces_is_sent_no_large_one() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    for id in 10..40 {
        let row = [id.into(), 0.into(), 100.into(), body(10_000)];
        scene.write(0, Write::Table(insert("items", row)));
    }
    let session = visitor.phone.device.begin_sync().with_small_pieces(true);
    let (_, reply) = visitor.phone.send(&mut scene.cluster, 0, &session);
    assert!((32 << 10..128 << 10).contains(&reply.pieces[0].len()));
}

#[test]
fn an_edge_that_has_caught_up_on_a_whole_state_gives_the_edits_too() {
    let (mut scene, _) = apart(Tuning { log_bytes: 1, ..Tuning::default() });
    (0..20).for_each(|_| scene.write(0, Write::Table(update("items", 0, 3, body(100)))));
    scene.cluster.wipe_with(1, SHOP.clone());
    scene.cluster.run(30_000);
    assert!(scene.cluster.edge(0).status(0).events.contains_key("tables_sent_whole"));
    let mut visitor = Visitor::new(1, vec!["gated"]);
    assert!(visitor.sync(&mut scene, 1) && visitor.sync(&mut scene, 2));
}

#[test]
fn crossing_costs_one_request_and_only_the_rows_that_differ() {
    let (mut scene, _) = apart(Tuning::default());
    scene.heal();
    for item in 2..200 {
        scene.write(0, Write::Table(insert("items", [item.into(), 0.into(), 9.into(), body(200)])));
    }
    scene.cluster.run(20_000);
    scene.split();
    for (seat, item) in [0, 2].into_iter().cycle().zip(0..10) {
        scene.write(seat, Write::Table(update("items", item, 2, 30.into())));
    }
    let mut phone = Visitor::new(1, vec!["gated"]).phone;
    let [install, crossing] = [0, 2].map(|seat| {
        let (mut session, mut bytes) = (phone.device.begin_sync(), 0);
        phone.requests = 0;
        while session.outcome().is_none() {
            let (exchange, reply) = phone.send(&mut scene.cluster, seat, &session);
            phone.device.receive(0, &mut phone.disk, &mut session, &exchange, &reply).unwrap();
            bytes += exchange.request.encode().len() + reply.pieces.concat().len();
            bytes += reply.relay.edits.len();
        }
        assert!(session.outcome().unwrap().current);
        (bytes, phone.requests, phone.disk_bytes())
    });
    assert!(crossing.0 < install.0 / 20 && crossing.1 == 2, "{install:?} {crossing:?}");
    assert!(crossing.2 < install.2 + install.2 / 10, "{install:?} {crossing:?}");
}

#[test]
fn beyond_the_bound_a_phone_still_hands_over_its_writes() {
    let (mut scene, mut visitor) = apart(Tuning { relay_bytes: 0, ..Tuning::default() });
    visitor.count(&mut scene, 0, 3);
    let outcome = visitor.phone.sync(&mut scene.cluster, 2);
    assert!(outcome.safe && !outcome.current, "{outcome:?}");
    assert_eq!(visitor.rows()[0].len(), 2);
    scene.heal();
    assert!(visitor.sync(&mut scene, 2));
    assert_eq!(scene.cluster.edge(2).replica().level(id("hits"), &0.into()).up, 3);
}

#[test]
fn a_healthy_cluster_gives_a_phone_only_the_last_seconds_of_edits() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    scene.cluster.run(600_000);
    assert!(!visitor.carried().is_empty());
    // Nor does an edge that starts again in the partition take them to be everywhere.
    scene.cluster.restart(0);
    scene.cluster.run(60_000);
    assert!(!Visitor::new(1, vec!["gated"]).given(&mut scene, 0).is_empty());

    scene.heal();
    scene.cluster.run(10_000);
    assert!(visitor.sync(&mut scene, 0));
    assert!(visitor.carried().is_empty());
    scene.cluster.restart(0);
    assert!(Visitor::new(2, vec!["gated"]).given(&mut scene, 0).is_empty());
}

#[test]
fn no_edit_is_settled_while_an_edge_to_which_there_is_no_link_lacks_it() {
    let mut scene = Scene::new(30, Tuning { fan_out: 2, ..Tuning::default() });
    scene.cluster.run(60_000);
    let links = scene.cluster.edge(0).status(scene.cluster.now_ms).links;
    let far = (1..60).rfind(|&seat| links.iter().all(|(edge, _)| edge.0 != seat)).unwrap();
    scene.cluster.cut_off.insert(far);
    scene.write(0, Write::Table(insert("owners", [0.into(), true.into(), 0.into()])));
    scene.cluster.run(120_000);
    let mut visitor = Visitor::new(0, vec!["owners"]);
    assert!(visitor.sync(&mut scene, 0) && visitor.sync(&mut scene, far));
    scene.cluster.cut_off.clear();
    scene.cluster.run(60_000);
    assert!(Visitor::new(1, vec!["owners"]).given(&mut scene, 0).is_empty());
}

#[test]
fn an_edit_that_is_not_safe_is_not_carried_and_a_phone_makes_none_safe() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    let stamp = scene.prepare(0, delete("items", 1));
    scene.cluster.cut_off.insert(2);
    assert_eq!(scene.commit(2, &stamp), Durability::Saved);
    let lone = scene.cluster.edge(2).replica().catalog().seen().clone();
    let mut other = Visitor::new(1, vec!["gated"]);
    assert!(other.phone.sync(&mut scene.cluster, 2).current);
    assert!(!other.carried().covers(&lone.difference(visitor.met.seen())));
    assert!(other.phone.sync(&mut scene.cluster, 0).current);
    assert_eq!(scene.cluster.edge(0).replica().read(id("items")).len(), 2);

    // Now two other edges have it, but edge 2 has only a phone's word for that.
    assert_eq!(scene.commit(0, &stamp), Durability::Safe);
    assert!(visitor.sync(&mut scene, 0) && visitor.sync(&mut scene, 2));
    assert_eq!(scene.commit(2, &stamp), Durability::Saved);
}

#[test]
fn a_stamp_that_was_retried_elsewhere_is_served_where_it_waits_behind_an_unsafe_edit() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    let stamp = scene.prepare(0, delete("items", 1));
    scene.cluster.cut_off.insert(2);
    scene.write(2, Write::Table(delete("owners", 0)));
    assert_eq!(
        [2, 0].map(|seat| scene.commit(seat, &stamp)),
        [Durability::Saved, Durability::Safe]
    );
    for seat in [0, 2] {
        assert!(visitor.phone.sync(&mut scene.cluster, seat).current);
        assert_eq!(visitor.rows()[0].len(), 1);
    }
}

#[test]
fn an_edge_takes_edits_in_any_order() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    let edits = [insert("items", [1.into(), 0.into(), 7.into(), "".into()]), delete("items", 1)];
    let [first, second] = edits.map(|edit| {
        scene.write(0, Write::Table(edit));
        let given = visitor.given(&mut scene, 0);
        visitor.sync(&mut scene, 0);
        given
    });
    visitor.hand_over(&mut scene, 2, [second, first].concat().into());
    assert_eq!(scene.cluster.edge(2).replica().read(id("items")).len(), 1);
}

#[test]
fn an_edge_takes_no_edit_under_a_key_that_it_has_dropped() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    for (secrets, is_taken) in [(&["new"][..], false), (&["new", SECRET], true)] {
        scene.cluster.edge_mut(2).set_relay_keys(&RelayKeys::new(secrets.iter().copied()));
        assert_eq!(visitor.sync(&mut scene, 2), is_taken);
    }
}

#[test]
fn an_edge_takes_no_edit_without_the_one_that_it_rests_on() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    scene.write(0, Write::Table(insert("items", [1.into(), 0.into(), 7.into(), "".into()])));
    visitor.sync(&mut scene, 0);
    // It would leave the row that the insert has replaced.
    scene.write(0, Write::Table(delete("items", 1)));
    let delete = visitor.given(&mut scene, 0);
    let before = scene.cluster.edge(2).replica().catalog().clone();
    visitor.hand_over(&mut scene, 2, delete);
    assert_eq!(*scene.cluster.edge(2).replica().catalog(), before);
    assert!(visitor.sync(&mut scene, 0) && visitor.sync(&mut scene, 2));
}

#[test]
fn a_sealed_edit_does_not_show_how_long_its_values_are() {
    let sealed_bytes = |length| {
        let mut scene = Scene::new(1, Tuning::default());
        let row = [0.into(), 0.into(), 0.into(), "x".repeat(length).as_str().into()];
        scene.write(0, Write::Table(insert("items", row)));
        Visitor::new(0, vec!["owners"]).given(&mut scene, 0).len()
    };
    let mut sizes = Vec::from_iter((0..32).map(sealed_bytes));
    sizes.dedup();
    assert!(sizes[0] > 0 && sizes.len() <= 2, "{sizes:?}");
}

#[test]
fn a_phone_that_hands_over_junk_is_paced_and_holds_up_no_other() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    let mut other = Visitor::new(1, vec!["gated"]);
    other.sync(&mut scene, 0);
    for _ in 0..11 {
        visitor.hand_over(&mut scene, 2, vec![7; RelayRequest::EDITS_BYTES_MAX].into());
    }
    assert!(!visitor.sync(&mut scene, 2));
    assert!(other.sync(&mut scene, 2));
}

/// `33c14bf` wrote that disk, in this same history: its phone synced at edge 0 before the split, and at
/// 0 and 2 after the edits. It then showed campaign 3 fifteen times.
#[test]
fn a_phone_from_a_release_with_overlays_shows_what_it_did_until_an_edge_has_both_sides() {
    let mut cluster = Cluster::new(4);
    (1..=4).for_each(|campaign| cluster.set_campaign(campaign, 10));
    cluster.apart = [2, 3].into();
    cluster.run(5_000);
    let [contracts, campaigns] = ["contracts", "campaigns"].map(cluster::id);
    let cap = |key: i64, cap: i64| Edit::Update {
        table: campaigns,
        key: key.into(),
        columns: vec![(2, cap.into())],
    };
    let end = |key: i64| Edit::Delete { table: campaigns, key: key.into() };
    let renew = Edit::Insert { table: contracts, row: Row::new([3.into(), true.into()]) };
    for (seat, edit) in [(0, cap(3, 20)), (0, end(1)), (2, renew), (2, cap(2, 30)), (2, end(4))] {
        let write = Request::Write(operator(), vec![Write::Table(edit)], Durability::Safe);
        cluster.try_ask(seat, write).unwrap();
    }

    let mut disk =
        MemoryStorage(postcard::from_bytes(include_bytes!("phone-with-overlay.bin")).unwrap());
    driftwood_protocol::migrate(3, &mut disk).unwrap();
    let mut phone = Phone::new("phone");
    phone.restore(&disk);
    // It carries nothing of edge 0's.
    for seat in [2, 3] {
        assert_eq!(phone.ids("ads"), [2, 3]);
        assert!(!phone.sync(&mut cluster, seat).current);
        assert_eq!(phone.ids("ads"), [2, 3]);
        phone.restart();
    }
    cluster.apart.clear();
    assert_eq!(cluster.settled_count(3), 15);
    cluster.set_campaign(5, 10);
    for _ in 0..2 {
        assert!(phone.sync(&mut cluster, 0).current);
        phone.restart();
        assert_eq!((phone.ids("ads"), phone.device.resets()), (vec![2, 3, 5], 0));
    }
}

/// It also prints times, which it does not judge. To see them, add `--release` and `--nocapture`.
#[test]
fn a_return_pays_almost_nothing_while_all_edges_are_well_and_a_bounded_price_if_one_is_dead() {
    let (mut scene, mut random) = (Scene::new(2, Tuning::default()), StdRng::seed_from_u64(1));
    // Pinecrest's share of inserts, and its payloads.
    let mut edit = |scene: &mut Scene| {
        let (item, body) = (random.random_range(0..20), body(200));
        let edit = match random.random_bool(0.15) {
            true => insert("items", [item.into(), 0.into(), 9.into(), body]),
            false => update("items", item, 2, random.random_range(1..50_000_i64).into()),
        };
        scene.write(0, Write::Table(edit));
    };
    let measure = |scene: &mut Scene, when: &str| {
        let mut request = Visitor::new(0, vec!["gated"]).next_request();
        let caller = Caller::new("phone", "phone");
        let given = scene.cluster.sync(0, caller.clone(), &request).relay.edits.len();
        let [with, without] = [request.relay.room_bytes, 0].map(|room_bytes| {
            request.relay.room_bytes = room_bytes;
            let mut times = [(); 9].map(|()| {
                let began = Instant::now();
                scene.cluster.sync(0, caller.clone(), &request);
                began.elapsed()
            });
            *times.select_nth_unstable(4).1
        });
        println!("{when}: {given} bytes; a sync takes {with:?} with them, and {without:?} without");
        given
    };
    (0..300).for_each(|_| edit(&mut scene));
    // Pinecrest's 500 edits an hour.
    for _ in 0..20 {
        scene.cluster.run(7_200);
        edit(&mut scene);
    }
    assert!((1..1000).contains(&measure(&mut scene, "all well")));

    let mut visitor = Visitor::new(1, vec!["gated"]);
    scene.cluster.cut_off.insert(3);
    for (edits, when) in [(500, "an hour without an edge"), (3500, "eight hours")] {
        (0..edits).for_each(|_| edit(&mut scene));
        assert!(measure(&mut scene, when) <= Tuning::default().relay_bytes, "{when}");
        if edits == 500 {
            assert!(visitor.phone.sync(&mut scene.cluster, 0).current);
            assert!(visitor.given(&mut scene, 0).is_empty(), "an edit is given twice");
            let began = Instant::now();
            assert!(visitor.phone.sync(&mut scene.cluster, 3).current);
            println!("the sync that hands those over: {:?}", began.elapsed());
        }
    }
}

/// Two sides that have each changed item 0 or its owner, and a phone that is current at the first.
fn apart(tuning: Tuning) -> (Scene, Visitor) {
    let (mut scene, mut visitor) = (Scene::new(2, tuning), Visitor::new(0, vec!["gated"]));
    let owner = || Write::Table(insert("owners", [0.into(), true.into(), 0.into()]));
    scene.write(0, owner());
    for item in 0..2 {
        scene.write(0, Write::Table(insert("items", [item.into(), 0.into(), 9.into(), "".into()])));
    }
    scene.cluster.run(20_000);
    scene.split();
    scene.write(0, Write::Table(update("items", 0, 2, 20.into())));
    scene.write(2, owner());
    assert!(visitor.sync(&mut scene, 0));
    (scene, visitor)
}

fn operator() -> Caller {
    Caller::new("ops", "operator")
}

fn play_all(sides: u16, tuning: Tuning) -> Crossings {
    let mut crossings = Crossings::default();
    for seed in 0..std::env::var("HISTORIES").map_or(300, |count| count.parse().unwrap()) {
        play(seed, sides, tuning, &mut crossings);
    }
    println!("{crossings:?}");
    crossings
}

fn play(seed: u64, sides: u16, tuning: Tuning, crossings: &mut Crossings) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut scene = Scene::new(sides, tuning);
    let mut visitors = [0, 1].map(|number| {
        let others = HELD[1..].iter().filter(|_| random.random_bool(0.25));
        let mut visitor = Visitor::new(number, others.chain(&HELD[..1]).copied().collect());
        for name in &visitor.held {
            let Phone { device, disk, .. } = &mut visitor.phone;
            device.set_piece_bytes(disk, id(name), *[200, 100_000].choose(&mut random).unwrap());
        }
        visitor
    });
    scene.story.push(format!("seed {seed}"));
    (0..15).for_each(|_| scene.write(0, Write::Table(draw_edit(&mut random))));
    for _ in 0..2 {
        scene.split();
        for _ in 0..40 {
            let seat = random.random_range(0..2 * sides);
            let (item, amount) = (random.random_range(0..ITEMS), random.random_range(1..5));
            let visitor = &mut visitors[random.random_range(0..2)];
            match random.random_range(0..22) {
                0..10 => scene.write(seat, Write::Table(draw_edit(&mut random))),
                10 => {
                    scene.write(seat, Write::Tally(id("hits"), item.into(), TallyOp::Add(amount)))
                }
                11 => visitor.count(&mut scene, item, amount),
                12 => {
                    let vote = TallyOp::Add(if random.random() { amount } else { -amount });
                    scene.write(seat, Write::Tally(id("votes"), item.into(), vote));
                }
                13 => visitor.restart(),
                _ => {
                    let edits = scene.cluster.edge(seat).replica().catalog().seen();
                    let is_crossing = !edits.covers(visitor.met.seen());
                    visitor.kills =
                        if random.random_bool(0.3) { random.random_range(1..4) } else { 0 };
                    match visitor.sync(&mut scene, seat) {
                        true => crossings.current += usize::from(is_crossing),
                        false => crossings.not_current += 1,
                    }
                }
            }
        }
        scene.heal();
        for visitor in &mut visitors {
            assert!(visitor.sync(&mut scene, 0), "seed {seed}: not current after healing");
        }
    }
}

/// Few keys, so that the sides insert, move and delete the same rows.
fn draw_edit(random: &mut StdRng) -> Edit {
    let (owner, item) = (random.random_range(0..3_i64), random.random_range(0..ITEMS));
    let number = Value::from(random.random_range(1..20_i64));
    let body = body(*[0, 20, 40, 41].choose(random).unwrap());
    match random.random_range(0..15) {
        0..3 => insert("owners", [owner.into(), random.random_bool(0.7).into(), number]),
        3..6 => insert("items", [item.into(), owner.into(), number, body]),
        6 | 7 => update("owners", owner, 1, random.random::<bool>().into()),
        8 => update("owners", owner, 2, number),
        9 => update("items", item, 1, owner.into()),
        10 | 11 => update("items", item, 2, number),
        12 => update("items", item, 3, body),
        13 => delete("items", item),
        _ => delete("owners", owner),
    }
}

fn body(bytes: usize) -> Value {
    Value::from(&*"x".repeat(bytes))
}

fn insert(table: &str, row: impl Into<Vec<Value>>) -> Edit {
    Edit::Insert { table: id(table), row: Row::new(row.into()) }
}

fn update(table: &str, key: i64, column: usize, value: Value) -> Edit {
    Edit::Update { table: id(table), key: key.into(), columns: vec![(column, value)] }
}

fn delete(table: &str, key: i64) -> Edit {
    Edit::Delete { table: id(table), key: key.into() }
}

/// A cluster with two edges for each side, so that each side's edits become safe.
struct Scene {
    cluster: Cluster,
    sides: u16,
    /// All that anyone has added to each item's count.
    written: Vec<u64>,
    /// To explain a wrong answer.
    story: Vec<String>,
}

impl Scene {
    fn new(sides: u16, tuning: Tuning) -> Self {
        let cluster = Cluster::running(SHOP.clone(), 2 * sides, tuning);
        Self { cluster, sides, written: vec![0; ITEMS as usize], story: Vec::new() }
    }

    fn split(&mut self) {
        self.cluster.run(1_000);
        self.cluster.sides = (0..2 * self.sides).map(|seat| (seat, seat / 2)).collect();
        self.cluster.run(5_000);
        self.story.push("split".into());
    }

    fn heal(&mut self) {
        self.cluster.sides.clear();
        self.cluster.run(10_000);
        self.story.push("heal".into());
    }

    fn prepare(&mut self, seat: u16, edit: Edit) -> Stamp {
        match self.cluster.try_ask(seat, Request::Prepare(operator(), vec![Write::Table(edit)])) {
            Ok(Response::Prepared(stamp)) => stamp,
            other => panic!("{other:?}"),
        }
    }

    fn commit(&mut self, seat: u16, stamp: &Stamp) -> Durability {
        match self.cluster.try_ask(seat, Request::Commit(stamp.clone(), Durability::Safe)) {
            Ok(Response::Written(durability, _)) => durability,
            other => panic!("{other:?}"),
        }
    }

    fn write(&mut self, seat: u16, write: Write) {
        if let Write::Tally(tally, key, TallyOp::Add(amount)) = &write
            && *tally == id("hits")
        {
            self.written[key[0].as_int().unwrap() as usize] += *amount as u64;
        }
        self.story.push(format!("at {seat}: {write:?}"));
        // An update of an absent row is refused.
        _ = self.cluster.try_ask(seat, Request::Write(operator(), vec![write], Durability::Safe));
    }
}

/// A phone, and the edits that it has met.
struct Visitor {
    phone: Phone,
    held: Vec<&'static str>,
    met: Catalog,
    /// For each held relation, the edits of the last download that it has shown whole.
    applied: Vec<Catalog>,
    /// Its last sync was not current, so it may have shown removals whose edits are not among `met`.
    has_strayed: bool,
    /// The edits of every edge that it has synced with, current or not.
    visited: DotSet,
    /// How often it is killed in its next sync, each time after one more request than before.
    kills: usize,
    /// It has added to a count since it was last safe and current.
    has_counted: bool,
}

impl Visitor {
    fn new(number: usize, held: Vec<&'static str>) -> Self {
        let mut phone = Phone::built_with(SHOP.clone(), &format!("phone {number}"), "phone");
        held.iter().for_each(|name| phone.device.subscribe(&mut phone.disk, id(name)).unwrap());
        let (met, applied) = (Catalog::default(), vec![Catalog::default(); held.len()]);
        Self {
            phone,
            held,
            met,
            applied,
            has_strayed: false,
            visited: DotSet::new(),
            kills: 0,
            has_counted: false,
        }
    }

    fn rows(&self) -> Vec<Vec<Row>> {
        let holder = self.phone.device.holder();
        Vec::from_iter(self.held.iter().map(|name| holder.read(id(name)).unwrap().iter().collect()))
    }

    fn count(&mut self, scene: &mut Scene, item: i64, amount: i64) {
        scene.story.push(format!("{} adds {amount} to {item}", self.phone.identity.subject()));
        scene.written[item as usize] += amount as u64;
        self.has_counted = true;
        let Phone { device, disk, .. } = &mut self.phone;
        device.write(disk, [(id("hits"), item.into(), TallyOp::Add(amount))]).unwrap();
    }

    fn restart(&mut self) {
        let rows = self.rows();
        self.phone.update(SHOP.clone());
        assert_eq!(self.rows(), rows, "a restart changes rows");
    }

    fn next_request(&mut self) -> SyncRequest {
        let Phone { device, disk, .. } = &mut self.phone;
        device.request(disk, &device.begin_download()).unwrap().request
    }

    fn carried(&mut self) -> DotSet {
        self.next_request().relay.carried
    }

    /// The encrypted edits that it would be given at `seat`.
    fn given(&mut self, scene: &mut Scene, seat: u16) -> Bytes {
        let session = self.phone.device.begin_download();
        self.phone.send(&mut scene.cluster, seat, &session).1.relay.edits
    }

    /// Sends `edits` unasked, as a hostile phone might.
    fn hand_over(&mut self, scene: &mut Scene, seat: u16, edits: Bytes) {
        let mut request = self.next_request();
        request.relay.edits = edits;
        let caller = self.phone.identity.caller();
        scene.cluster.sync(seat, caller, &request);
    }

    /// Checks the rows after a sync, and says whether it was called current, but for its own counts.
    fn sync(&mut self, scene: &mut Scene, seat: u16) -> bool {
        // Totals take a round to reach the side's other edge.
        scene.cluster.run(1_700);
        let replica = scene.cluster.edge(seat).replica();
        let (edits, before) = (replica.catalog().clone(), self.states());
        let keys =
            (0..ITEMS).flat_map(|item| ["hits", "votes"].map(|it| (id(it), Key::from(item))));
        let counts =
            Vec::from_iter(keys.map(|(tally, key)| (replica.level(tally, &key), tally, key)));
        for requests in 1..=std::mem::take(&mut self.kills) {
            let mut session = self.phone.device.begin_sync();
            for _ in 0..requests {
                if session.outcome().is_none() {
                    self.phone.exchange(&mut scene.cluster, seat, &mut session);
                }
            }
            self.restart();
        }
        let (mut session, mut coverages, mut lacks_own) =
            (self.phone.device.begin_sync(), BTreeMap::new(), false);
        while session.outcome().is_none() {
            let (exchange, reply) = self.phone.send(&mut scene.cluster, seat, &session);
            let Phone { device, disk, .. } = &mut self.phone;
            device.receive(scene.cluster.now_ms, disk, &mut session, &exchange, &reply).unwrap();
            if !reply.pieces.is_empty() {
                let downloads = exchange.request.downloads.iter();
                coverages.extend(downloads.map(|it| (it.relation, reply.relay.coverage.clone())));
            }
            lacks_own |= reply.lacks_own_updates;
        }
        let has_edits = coverages.values().all(|it| *it == Coverage::Whole);
        let Outcome { current: is_current, safe, .. } = session.outcome().unwrap();
        if lacks_own && has_edits && !is_current {
            let (layout, sides) =
                (&scene.cluster.edge(seat).charter().layout, &scene.cluster.sides);
            let is_apart = |keeper: &EdgeId| sides.get(&keeper.0) != sides.get(&seat);
            let has_no_keeper = layout.ledgers().any(|it| layout.keepers(it).iter().all(is_apart));
            // A carrier's "current" does not end that: a later edit may make the same counts matter.
            let status = self.phone.device.status();
            let has_uncounted = self.has_counted || status.folded < status.saved;
            assert!(has_no_keeper && has_uncounted, "at {seat}\n{}", scene.story.join("\n"));
        }
        self.has_counted &= !(is_current && safe);
        // A side with no keeper of its ledger cannot show its own counts, and must give all the rest.
        let is_current = is_current || lacks_own && has_edits;
        let name = self.phone.identity.subject();
        scene.story.push(format!("{name} syncs at {seat}, and is current: {is_current}"));

        let with_relayed = scene.cluster.edge(seat).replica().catalog();
        let mut merge = Replica::new(SHOP.clone());
        if is_current {
            self.met.merge(&edits);
            if self.has_strayed {
                let brought = with_relayed.seen().difference(self.met.seen());
                assert!(self.visited.covers(&brought), "{}", scene.story.join("\n"));
                self.met.merge(with_relayed);
            }
            self.applied.fill(self.met.clone());
        }
        self.has_strayed = !is_current;
        self.visited.merge(edits.seen());
        merge.merge(&self.met);
        for (at_edge, tally, key) in counts {
            let level = self.phone.device.holder().level(tally, &key);
            let is_written =
                tally != id("hits") || level.up <= scene.written[key[0].as_int().unwrap() as usize];
            assert!(is_written, "{key:?} counts {level:?}\n{}", scene.story.join("\n"));
            merge.raise(tally, &key, level);
            merge.raise(tally, &key, at_edge);
        }
        merge.step();
        if !is_current {
            self.check_removals(&before, with_relayed, &merge, &scene.story.join("\n"));
            return false;
        }
        for (name, rows) in self.held.iter().zip(self.rows()) {
            let merged = Vec::from_iter(merge.read(id(name)).iter());
            assert_eq!(rows, merged, "{name} is not the merge\n{}", scene.story.join("\n"));
        }
        is_current
    }
}
