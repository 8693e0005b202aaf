//! A device's call shows whole or not at all, wherever and however it reaches an edge.

use std::sync::{Arc, LazyLock};

use driftwood_flow::{App, Edit, RelationId, Row, TallyOp};
use driftwood_protocol::{Caller, Durability, Request, Response, Stamp, Stranded, Tuning, Write};

use crate::{cluster::Cluster, phone::Phone};

static APP: LazyLock<Arc<App>> = LazyLock::new(|| {
    let sql = "
        CREATE TABLE orders (id BIGINT PRIMARY KEY, note TEXT) WITH (writers = 'devices');
        CREATE TABLE sold (id BIGINT PRIMARY KEY, count COUNTER);
        CREATE GROW ONLY SET paid (id BIGINT);
        GRANT ALL ON orders, sold, paid TO phone, operator;";
    Arc::new(App::from_sql(sql).unwrap())
});

fn id(name: &str) -> RelationId {
    APP.find(name).unwrap()
}

/// Its home is the ledger of the first three edges.
fn till(name: &str) -> Phone {
    let mut phone = Phone::built_with(APP.clone(), name, "phone");
    for name in ["orders", "sold", "paid"] {
        phone.device.subscribe(&mut phone.disk, id(name)).unwrap();
    }
    phone
}

/// One call that writes `number` to each of the `variables`.
fn call(phone: &mut Phone, number: i64, variables: &[&str]) {
    let row = Edit::Insert { table: id("orders"), row: Row::new([number.into(), "new".into()]) };
    let edits = Vec::from_iter(variables.contains(&"orders").then_some(row));
    let ops = [("sold", TallyOp::Add(1)), ("paid", TallyOp::Insert)].into_iter();
    let ops = ops.filter(|it| variables.contains(&it.0)).map(|it| (id(it.0), number.into(), it.1));
    phone.device.write_with_rows(&mut phone.disk, ops, &edits, 0).unwrap();
}

fn keys(rows: impl Iterator<Item = Row>) -> Vec<i64> {
    rows.map(|row| row[0].as_int().unwrap()).collect()
}

/// The keys of `orders`, `sold` and `paid`.
fn at_edge(cluster: &Cluster, seat: u16) -> [Vec<i64>; 3] {
    ["orders", "sold", "paid"].map(|it| keys(cluster.edge(seat).replica().read(id(it)).iter()))
}

fn on_phone(phone: &Phone) -> [Vec<i64>; 3] {
    ["orders", "sold", "paid"].map(|it| keys(phone.device.holder().read(id(it)).unwrap().iter()))
}

/// Six edges, of which the last three reach no keeper of a till's ledger.
fn split() -> Cluster {
    let mut cluster = Cluster::running(APP.clone(), 6, Tuning::default());
    cluster.apart.extend([3, 4, 5]);
    cluster.run(15_000);
    cluster
}

#[test]
fn a_side_without_a_keeper_shows_each_call_that_has_no_add() {
    let (mut cluster, mut ada, mut bo) = (split(), till("ada"), till("bo"));
    call(&mut ada, 1, &["orders"]);
    call(&mut ada, 2, &["sold"]);
    call(&mut ada, 3, &["orders", "paid"]);
    assert!(ada.sync(&mut cluster, 3).safe);
    // The second round is past the time for which an edge stays current on old evidence.
    for _ in 0..2 {
        cluster.run(5_000);
        for seat in 3..6 {
            assert_eq!(at_edge(&cluster, seat), [vec![1, 3], vec![], vec![3]]);
        }
        assert!(bo.sync(&mut cluster, 4).current);
        assert_eq!(on_phone(&bo), [vec![1, 3], vec![], vec![3]]);
    }
}

#[test]
fn a_side_without_a_keeper_holds_back_all_of_a_call_with_a_row_and_an_add_and_no_other() {
    let (mut cluster, mut ada) = (split(), till("ada"));
    call(&mut ada, 1, &["orders", "sold", "paid"]);
    call(&mut ada, 1, &["orders"]);
    call(&mut ada, 2, &["orders"]);
    call(&mut ada, 3, &["paid"]);
    assert!(ada.sync(&mut cluster, 3).safe);
    cluster.run(10_000);
    for seat in 3..6 {
        assert_eq!(at_edge(&cluster, seat), [vec![2], vec![], vec![3]]);
        assert!(!cluster.edge(seat).is_current(cluster.now_ms), "it lacks a safe row");
    }
    cluster.apart.clear();
    cluster.run(30_000);
    for seat in 0..6 {
        assert_eq!(at_edge(&cluster, seat), [vec![1, 2], vec![1], vec![1, 3]]);
        assert!(cluster.edge(seat).is_current(cluster.now_ms));
    }
}

/// Its edges show the add from their overlays, which no device is sent.
#[test]
fn no_phone_is_current_with_the_row_of_a_safe_stamp_and_without_its_add() {
    let (mut cluster, mut ada) = (split(), till("ada"));
    let row = Edit::Insert { table: id("orders"), row: Row::new([1.into(), "new".into()]) };
    let writes = vec![Write::Table(row), Write::Tally(id("sold"), 1.into(), TallyOp::Add(1))];
    let prepare = Request::Prepare(Caller::new("ops", "operator"), writes);
    let Ok(Response::Prepared(stamp)) = cluster.try_ask(0, prepare) else { panic!("no stamp") };
    cluster.try_ask(3, Request::Commit(stamp, Durability::Safe)).unwrap();
    cluster.run(10_000);
    assert!((3..6).all(|seat| !ada.sync(&mut cluster, seat).current));
    cluster.apart.clear();
    cluster.run(30_000);
    assert!(ada.sync(&mut cluster, 3).current);
    assert_eq!(on_phone(&ada), [vec![1], vec![1], vec![]]);
}

#[test]
fn a_cut_off_keeper_sends_phones_all_of_a_safe_call_that_one_has_relayed() {
    for was_handed_over_here in [false, true] {
        let mut cluster = Cluster::running(APP.clone(), 3, Tuning::default());
        let mut ada = till("ada");
        cluster.cut_off.insert(0);
        cluster.run(15_000);
        call(&mut ada, 1, &["orders", "sold"]);
        if was_handed_over_here {
            assert!(!ada.sync(&mut cluster, 0).safe);
        }
        assert!(ada.sync(&mut cluster, 1).safe);
        ada.sync(&mut cluster, 0);
        for name in ["bo", "cy"] {
            cluster.run(5_000);
            let mut other = till(name);
            other.sync(&mut cluster, 0);
            assert_eq!(on_phone(&other), [vec![1], vec![1], vec![]]);
            cluster.restart(0);
        }
    }
}

#[test]
fn a_rescue_hands_over_a_phones_rows_with_its_adds() {
    let (mut old, mut ada) = (Cluster::running(APP.clone(), 3, Tuning::default()), till("ada"));
    old.cut_off.insert(0);
    call(&mut ada, 1, &["orders", "sold"]);
    ada.sync(&mut old, 0);
    let Stranded { stamps, with_edits } = Stranded::read(&mut old.disk(0).clone()).unwrap();
    assert_eq!((stamps.len(), with_edits), (1, 0));

    let mut cluster = Cluster::running(APP.clone(), 6, Tuning::default());
    for seat in [4, 0] {
        let stamp = Stamp::decode(&stamps[0].encode()).unwrap();
        cluster.try_ask(seat, Request::Commit(stamp, Durability::Safe)).unwrap();
        cluster.run(10_000);
        assert!((0..6).all(|seat| at_edge(&cluster, seat) == [vec![1], vec![1], vec![]]));
    }
    assert_eq!(cluster.edge(5).replica().level(id("sold"), &1.into()).up, 1);
}

#[test]
fn a_cut_off_edge_keeps_one_batch_of_the_rows_that_a_phone_sends_again_and_again() {
    let (mut cluster, mut ada) = (Cluster::running(APP.clone(), 3, Tuning::default()), till("ada"));
    cluster.cut_off.insert(0);
    cluster.run(15_000);
    for number in 0..20 {
        call(&mut ada, number, &["orders", "sold"][..1 + number as usize / 10]);
        ada.sync(&mut cluster, 0);
    }
    cluster.run(10_000);
    assert_eq!(cluster.edge(0).status(cluster.now_ms).ledgers[0].unfolded_batches, 1);
    cluster.cut_off.clear();
    cluster.run(30_000);
    let all = [Vec::from_iter(0..20), Vec::from_iter(10..20), vec![]];
    assert!((0..3).all(|seat| at_edge(&cluster, seat) == all));
}
