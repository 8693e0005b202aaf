//! Tables that devices write.

use std::sync::{Arc, LazyLock};

use driftwood_flow::{
    App, Claims, Date, Edit, EditError, Key, RelationId, Row, RowWrite, TallyOp, Value,
};
use driftwood_lattice::RowState;
use driftwood_protocol::{
    Caller, Durability, MemoryStorage, Refusal, Request, STORAGE_VERSION, Tuning, Update, Updates,
    Write,
    device::{Device, DeviceError, Holdup, Stage, WriteId},
};

use crate::{cluster::Cluster, phone::Phone};

const SQL: &str = "
    CREATE TABLE forms (team TEXT, id BIGINT, note TEXT, done BOOLEAN, PRIMARY KEY (team, id))
      WITH (writers = 'devices');
    CREATE TABLE sales (day DATE, id BIGINT, total BIGINT NOT NULL, PRIMARY KEY (day, id))
      PARTITION BY (day) WITH (writers = 'devices', export = 'never');
    CREATE TABLE stock (id BIGINT PRIMARY KEY, units PN_COUNTER);
    CREATE TABLE names (id BIGINT PRIMARY KEY, name TEXT);
    CREATE LOCAL TABLE basket (id BIGINT PRIMARY KEY, quantity BIGINT NOT NULL);
    CREATE VIEW open AS SELECT f.id, n.name FROM forms f JOIN names n ON n.id = f.id
      WHERE f.team = auth.jwt()->>'team' AND NOT f.done;
    CREATE VIEW summary AS SELECT team, COUNT(*) AS done FROM forms WHERE done GROUP BY team;
    CREATE VIEW packed AS SELECT n.name, b.quantity FROM basket b JOIN names n ON n.id = b.id;
    GRANT ALL ON forms, sales, stock, basket TO worker;
    GRANT SELECT ON names, open, summary, packed TO worker;
    GRANT SELECT ON summary TO supervisor;
    GRANT SELECT ON forms TO auditor;
    GRANT ALL ON forms, names, sales TO operator;
    CREATE POLICY mine ON forms TO worker USING (team = auth.jwt()->>'team');";

static APP: LazyLock<Arc<App>> = LazyLock::new(|| file(SQL));

fn file(sql: &str) -> Arc<App> {
    Arc::new(App::from_sql(sql).unwrap())
}

fn id(name: &str) -> RelationId {
    APP.find(name).unwrap()
}

fn cluster(size: u16) -> Cluster {
    Cluster::running(APP.clone(), size, Tuning::default())
}

fn red(form: i64) -> Key {
    Key::new(["red".into(), form.into()])
}

fn insert(form: i64, note: &str) -> Edit {
    let row = Row::new(["red".into(), form.into(), note.into(), false.into()]);
    Edit::Insert { table: id("forms"), row }
}

fn set_note(form: i64, note: &str) -> Edit {
    Edit::Update { table: id("forms"), key: red(form), columns: vec![(2, note.into())] }
}

fn finish(form: i64) -> Edit {
    Edit::Update { table: id("forms"), key: red(form), columns: vec![(3, true.into())] }
}

fn delete(form: i64) -> Edit {
    Edit::Delete { table: id("forms"), key: red(form) }
}

fn text(rows: impl Iterator<Item = Row>) -> String {
    let line =
        |row: Row| Vec::from_iter(row.iter().map(|it| it.to_string().replace('\'', ""))).join(" ");
    Vec::from_iter(rows.map(line)).join("; ").to_lowercase()
}

fn has_text(disk: &MemoryStorage, text: &str) -> bool {
    disk.0.values().any(|it| it.windows(text.len()).any(|it| it == text.as_bytes()))
}

fn worker(name: &str, team: &str) -> Phone {
    let mut phone = Phone::built_with(APP.clone(), name, "worker");
    phone.take_token("worker", Claims::new(name).with("team", team));
    phone.holding("forms")
}

impl Phone {
    fn holding(mut self, name: &str) -> Self {
        self.device.subscribe(&mut self.disk, id(name)).unwrap();
        self
    }

    fn try_edit(&mut self, clock_ms: u64, edits: &[Edit]) -> Result<WriteId, DeviceError> {
        self.device.write_with_rows(&mut self.disk, [], edits, clock_ms)
    }

    fn edit(&mut self, clock_ms: u64, edit: Edit) -> WriteId {
        self.try_edit(clock_ms, &[edit]).unwrap()
    }

    fn shows(&self, name: &str) -> String {
        text(self.device.holder().read(id(name)).unwrap().iter())
    }

    fn overruled(&mut self) -> String {
        let listed = self.device.undelivered(&mut self.disk, WriteId(0)).unwrap();
        text(listed.into_iter().filter(|it| it.reason == Holdup::Overruled).map(|it| {
            let values = it.key.iter().cloned().chain(it.columns.into_iter().map(|it| it.1));
            Row::new(Vec::from_iter([it.operation.into()].into_iter().chain(values)))
        }))
    }

    #[track_caller]
    fn catch_up(&mut self, cluster: &mut Cluster, seat: u16) {
        cluster.run(1000);
        let outcome = self.sync(cluster, seat);
        assert!(outcome.safe && outcome.current, "{outcome:?}");
    }
}

impl Cluster {
    /// What every edge shows once they have all been connected for a while.
    #[track_caller]
    fn settled(&mut self, name: &str) -> String {
        self.cut_off.clear();
        self.apart.clear();
        self.run(30_000);
        let mut all = Vec::from_iter(
            (0..self.size()).map(|it| text(self.edge(it).replica().read(id(name)).iter())),
        );
        all.dedup();
        assert_eq!(all.len(), 1, "the edges disagree: {all:?}");
        all.remove(0)
    }

    fn edit(&mut self, seat: u16, edit: Edit) {
        let request = Request::Write(
            Caller::new("ops", "operator"),
            vec![Write::Table(edit)],
            Durability::Safe,
        );
        self.try_ask(seat, request).unwrap();
    }

    fn name(&mut self, number: i64, name: &str) {
        self.edit(
            0,
            Edit::Insert { table: id("names"), row: Row::new([number.into(), name.into()]) },
        );
    }
}

/// Three edges, and two of the red team who both hold form 1.
fn two_with_a_form() -> (Cluster, Phone, Phone) {
    let (mut cluster, mut ada, mut bo) = (cluster(3), worker("ada", "red"), worker("bo", "red"));
    ada.edit(1000, insert(1, "leak"));
    ada.catch_up(&mut cluster, 0);
    bo.catch_up(&mut cluster, 1);
    assert_eq!(bo.shows("forms"), "red 1 leak false");
    (cluster, ada, bo)
}

#[test]
fn own_writes_show_at_once_in_the_table_and_in_a_join_and_never_go_back() {
    let (mut cluster, mut ada) =
        (cluster(3), worker("ada", "red").holding("names").holding("open"));
    cluster.name(1, "mill");
    ada.catch_up(&mut cluster, 0);
    ada.device.watch(id("open"));
    ada.edit(1000, insert(1, "leak"));
    assert_eq!([ada.shows("forms"), ada.shows("open")], ["red 1 leak false", "1 mill"]);
    assert_eq!(ada.device.take_changes().len(), 1);
    ada.catch_up(&mut cluster, 0);
    assert!(ada.device.take_changes().is_empty());
    ada.edit(1000, finish(1));
    ada.update(APP.clone());
    assert_eq!([ada.shows("forms"), ada.shows("open")], ["red 1 leak true", ""]);
    ada.edit(1000, delete(1));
    assert_eq!(ada.shows("forms"), "");
    ada.drain(&mut cluster, 2);
    assert_eq!(cluster.settled("forms"), "");
}

#[test]
fn columns_merge_separately_across_a_partition_and_the_beaten_version_leaves() {
    let (mut cluster, mut ada, mut bo) = two_with_a_form();
    let mut sue = Phone::built_with(APP.clone(), "sue", "supervisor").holding("summary");
    cluster.cut_off.insert(2);
    ada.edit(2000, set_note(1, "flood"));
    bo.edit(2000, finish(1));
    ada.sync(&mut cluster, 0);
    bo.sync(&mut cluster, 2);
    assert_eq!(cluster.settled("forms"), "red 1 flood true");
    assert!((0..3).all(|seat| cluster.edge(seat).replica().contested_rows().is_empty()));
    for phone in [&mut ada, &mut bo] {
        phone.catch_up(&mut cluster, 1);
        assert_eq!(phone.shows("forms"), "red 1 flood true");
    }
    sue.catch_up(&mut cluster, 2);
    assert_eq!(sue.shows("summary"), "red 1");
    assert!(has_text(&bo.disk, "flood") && !has_text(&sue.disk, "flood"));
}

#[test]
fn an_edit_beats_what_it_has_seen_whatever_the_clocks_and_a_restored_phone_undoes_nothing() {
    let (mut cluster, mut ada, mut bo) = two_with_a_form();
    ada.edit(u64::MAX, set_note(1, "fast"));
    ada.edit(1000, insert(2, "other"));
    let backup = ada.disk.clone();
    ada.drain(&mut cluster, 0);
    bo.catch_up(&mut cluster, 1);
    bo.try_edit(0, &[set_note(1, "slow"), delete(2)]).unwrap();
    bo.catch_up(&mut cluster, 1);
    ada.disk = backup;
    ada.update(APP.clone());
    ada.catch_up(&mut cluster, 2);
    assert_eq!([cluster.settled("forms"), ada.shows("forms")], ["red 1 slow false"; 2]);
    assert_eq!(ada.device.status().overruled, 0);
}

#[test]
fn a_later_insert_stands_behind_any_number_of_saves_that_have_not_seen_it_and_an_earlier_is_reported()
 {
    for (clock_ms, is_first) in [(0, false), (0, true), (9000, false), (9000, true)] {
        let (mut cluster, mut ada, mut bo) = two_with_a_form();
        for _ in 0..40 {
            let edits = [delete(1), insert(1, "draft"), insert(2, "draft"), delete(1), delete(2)];
            edits.into_iter().for_each(|edit| _ = ada.try_edit(2000, &[edit]).unwrap());
            ada.update(APP.clone());
        }
        bo.edit(clock_ms, insert(1, "again"));
        bo.edit(clock_ms, insert(2, "new"));
        let mut order = [&mut ada, &mut bo];
        order.rotate_left(is_first.into());
        order.into_iter().for_each(|it| it.catch_up(&mut cluster, 0));
        let expected = if clock_ms > 0 { "red 1 again false; red 2 new false" } else { "" };
        assert_eq!(cluster.settled("forms"), expected);
        for phone in [&mut ada, &mut bo] {
            phone.catch_up(&mut cluster, 1);
            assert_eq!(phone.shows("forms"), expected);
        }
        let lost =
            if clock_ms > 0 { "" } else { "insert red 1 again false; insert red 2 new false" };
        assert_eq!(bo.overruled(), lost, "{is_first}");
    }
}

#[test]
fn an_insert_that_others_have_updated_is_reported_when_it_loses_after_its_sync() {
    let (mut cluster, mut ada, mut bo) = two_with_a_form();
    ada.edit(2000, insert(2, "first"));
    ada.catch_up(&mut cluster, 0);
    cluster.edit(0, finish(2));
    ada.catch_up(&mut cluster, 0);
    ada.update(APP.clone());
    bo.edit(3000, insert(2, "second"));
    bo.catch_up(&mut cluster, 0);
    ada.catch_up(&mut cluster, 0);
    assert_eq!([ada.overruled(), bo.overruled()], ["insert red 2 first true", ""]);
}

/// Two tills and a server save form 1 in turn. Each has seen the save before its own.
fn save_often(cluster: &mut Cluster, from_ms: u64) {
    let mut tills = ["cy", "di"].map(|name| worker(name, "red"));
    for round in 0..40 {
        let till = &mut tills[round % 2];
        till.catch_up(cluster, 0);
        till.edit(from_ms + round as u64, insert(1, "till"));
        till.catch_up(cluster, 0);
        cluster.edit(0, insert(1, "server"));
    }
}

#[test]
fn an_insert_is_reported_after_any_number_of_saves_only_if_none_had_seen_it() {
    for is_seen in [false, true] {
        let (mut cluster, mut ada, mut bob) = two_with_a_form();
        ada.edit(10_000, insert(1, "ada"));
        ada.catch_up(&mut cluster, 0);
        if is_seen {
            bob.catch_up(&mut cluster, 0);
        }
        bob.edit(20_000, insert(1, "bob"));
        bob.catch_up(&mut cluster, 0);
        save_often(&mut cluster, 30_000);
        ada.catch_up(&mut cluster, 0);
        assert_eq!(ada.overruled(), if is_seen { "" } else { "insert red 1 ada false" });
    }
}

#[test]
#[should_panic(expected = "the insert is not reported")]
fn known_issue_an_insert_that_loses_behind_seventeen_devices_is_not_reported() {
    let (mut cluster, mut ada, mut bo) = two_with_a_form();
    ada.edit(10_000, insert(1, "ada"));
    ada.catch_up(&mut cluster, 0);
    bo.edit(20_000, insert(1, "bo"));
    bo.catch_up(&mut cluster, 0);
    for number in 0..16 {
        let mut till = worker(&format!("till {number}"), "red");
        till.catch_up(&mut cluster, 0);
        till.edit(30_000 + number, insert(1, "till"));
        till.catch_up(&mut cluster, 0);
    }
    ada.catch_up(&mut cluster, 0);
    assert_eq!(ada.overruled(), "insert red 1 ada false", "the insert is not reported");
}

#[test]
fn a_thousand_writers_of_one_key_lose_nothing_in_silence() {
    let (mut cluster, _, mut bo) = two_with_a_form();
    bo.edit(5000, insert(2, "wanted"));
    bo.catch_up(&mut cluster, 0);
    for number in 0..1000 {
        let mut other = worker(&number.to_string(), "red");
        other.edit(2000 + number, insert(2, "draft"));
        let deletes = number % 2 == 0;
        deletes.then(|| other.edit(0, delete(2)));
        other.sync(&mut cluster, (number % 3) as u16);
        let lost = if deletes { "delete red 2" } else { "insert red 2 draft false" };
        assert_eq!(other.overruled(), lost);
    }
    assert_eq!(cluster.settled("forms"), "red 1 leak false; red 2 wanted false");
    assert!(cluster.edge(0).replica().catalog().row_bytes(id("forms"), &red(2)) < 50);
}

#[test]
fn a_write_that_has_no_effect_is_reported_and_one_that_others_saw_is_not() {
    let (mut cluster, mut ada, mut bo) = two_with_a_form();
    ada.try_edit(9000, &[set_note(1, "later"), insert(2, "later"), insert(3, "same")]).unwrap();
    ada.catch_up(&mut cluster, 0);
    let inserts = [(2, "lost"), (3, "same"), (4, "seen"), (5, "seen")];
    inserts.into_iter().for_each(|(form, note)| _ = bo.edit(2000, insert(form, note)));
    bo.edit(2000, finish(1));
    bo.lose_reply(&mut cluster, 0);
    ada.catch_up(&mut cluster, 0);
    ada.try_edit(0, &[insert(4, "replaced"), delete(5)]).unwrap();
    ada.try_edit(0, &[insert(4, "twice"), insert(5, "again")]).unwrap();
    ada.catch_up(&mut cluster, 0);
    bo.catch_up(&mut cluster, 0);
    assert_eq!(bo.overruled(), "insert red 2 lost false");
    let rows = "red 1 later true; red 2 later false; red 3 same false; red 4 twice false; red 5 again false";
    assert_eq!(bo.shows("forms"), rows);

    ada.try_edit(20_000, &[set_note(1, "latest"), delete(3), insert(4, "new")]).unwrap();
    ada.catch_up(&mut cluster, 0);
    [set_note(1, "late"), finish(3), delete(4)].into_iter().for_each(|it| _ = bo.edit(10_000, it));
    bo.catch_up(&mut cluster, 0);
    bo.update(APP.clone());
    let lost = "insert red 2 lost false; update red 1 late; update red 3 true; delete red 4";
    assert_eq!((&*bo.overruled(), bo.device.status().overruled), (lost, 4));
}

#[test]
fn a_call_whose_insert_is_overruled_counts_nowhere_and_holds_up_no_other() {
    let (mut cluster, mut ada, mut bo) = two_with_a_form();
    let add = || [(id("stock"), 1.into(), TallyOp::Add(-1))];
    let edits = [insert(2, "lost"), insert(3, "line")];
    let write = bo.device.write_with_rows(&mut bo.disk, add(), &edits, 2000).unwrap();
    bo.edit(2000, finish(3));
    bo.device.write_with_rows(&mut bo.disk, add(), &[insert(4, "sold")], 2000).unwrap();
    ada.edit(9000, insert(2, "later"));
    ada.catch_up(&mut cluster, 0);
    for _ in 0..3 {
        cluster.run(10_000);
        bo.sync(&mut cluster, 0);
    }
    assert_eq!(bo.device.stage(write), Stage::Refused);
    let lost = "add 1; insert red 2 lost false; insert red 3 line false; update red 3 true";
    assert_eq!(bo.overruled(), lost);
    let rows = "red 1 leak false; red 2 later false; red 4 sold false";
    assert_eq!([cluster.settled("forms"), bo.shows("forms")], [rows; 2]);
    assert_eq!(cluster.settled("stock"), "1 -1");
    bo.device.discard(&mut bo.disk, write).unwrap();
    bo.catch_up(&mut cluster, 1);
    assert_eq!(bo.overruled(), "update red 3 true");
}

#[test]
fn a_device_that_cannot_read_its_key_overwrites_it_though_its_clock_goes_back() {
    let app = file(&format!("{SQL} GRANT INSERT ON forms TO sensor;"));
    let mut cluster = Cluster::running(app.clone(), 3, Tuning::default());
    let mut sensor = Phone::built_with(app.clone(), "sensor", "sensor");
    for (clock_ms, note) in [(9000, "first"), (5000, "second"), (1000, "third")] {
        sensor.edit(clock_ms, insert(1, note));
        sensor.drain(&mut cluster, 0);
        sensor.update(app.clone());
        assert_eq!(cluster.settled("forms"), format!("red 1 {note} false"));
        if note == "second" {
            cluster.edit(0, delete(1));
        }
    }
}

#[test]
fn a_device_whose_new_token_cannot_read_a_deleted_key_inserts_it_again() {
    let app = file(&format!("{SQL} GRANT INSERT ON forms TO sensor;"));
    let mut cluster = Cluster::running(app.clone(), 3, Tuning::default());
    let (mut ada, mut bo) = (worker("ada", "red"), worker("bo", "red"));
    ada.update(app.clone());
    bo.edit(9_000_000, insert(1, "fast"));
    bo.catch_up(&mut cluster, 0);
    ada.catch_up(&mut cluster, 0);
    ada.edit(1000, insert(1, "first"));
    ada.edit(1000, insert(2, "other"));
    ada.drain(&mut cluster, 0);
    [delete(1), delete(2)].into_iter().for_each(|edit| cluster.edit(0, edit));
    ada.take_token("sensor", Claims::new("ada"));
    assert!(ada.sync(&mut cluster, 0).denied);
    ada.update(app);
    ada.edit(2000, insert(1, "second"));
    ada.drain(&mut cluster, 0);
    assert_eq!(cluster.settled("forms"), "red 1 second false");
}

#[test]
fn an_insert_that_waits_for_its_add_does_not_mix_with_the_next_at_its_edge() {
    let app = file(&format!("{SQL} GRANT ALL ON stock TO operator;"));
    let mut cluster = Cluster::running(app.clone(), 6, Tuning::default());
    // Edge 3 cannot get its own ledger's past, so it writes to one that it does not keep.
    cluster.paused.extend([4, 5]);
    cluster.wipe_with(3, app);
    cluster.run(10_000);
    cluster.try_ask(3, Request::StopWaiting).unwrap();
    let add = Write::Tally(id("stock"), 1.into(), TallyOp::Add(1));
    let row = Row::new(["red".into(), 1.into(), "a".into(), true.into()]);
    let second = Write::Table(Edit::Insert { table: id("forms"), row });
    let requests = [vec![Write::Table(insert(1, "z")), add], vec![second]]
        .map(|it| (3, Request::Write(Caller::new("ops", "operator"), it, Durability::Saved)));
    cluster.ask_at_once(requests).into_iter().for_each(|it| _ = it.unwrap());
    cluster.paused.clear();
    assert!(["red 1 a true", "red 1 z false"].contains(&&*cluster.settled("forms")));
    assert_eq!(cluster.settled("stock"), "1 1");
}

#[test]
fn a_prepared_write_brings_nothing_but_itself_and_is_reported_if_it_comes_too_late() {
    let (mut cluster, ops) = (cluster(3), || Caller::new("ops", "operator"));
    let prepare = |cluster: &mut Cluster, clock_ms, edit| {
        cluster.edge_mut(0).set_time(clock_ms);
        match cluster.try_ask(0, Request::Prepare(ops(), vec![Write::Table(edit)])) {
            Ok(driftwood_protocol::Response::Prepared(stamp)) => stamp,
            other => panic!("{other:?}"),
        }
    };
    let commit = |cluster: &mut Cluster, stamp: &driftwood_protocol::Stamp| {
        let overruled = cluster.edge(0).count_overruled(stamp).unwrap();
        cluster.try_ask(0, Request::Commit(stamp.clone(), Durability::Safe)).unwrap();
        overruled
    };
    cluster.run(3000);
    let stamps = [(1000, "early"), (2000, "secret")];
    let [early, late] = stamps.map(|it| prepare(&mut cluster, it.0, insert(1, it.1)));
    assert_eq!([&late, &early].map(|it| commit(&mut cluster, it)), [0, 1]);
    let update = prepare(&mut cluster, 3000, finish(1));
    assert!(!update.encode().windows(6).any(|it| it == b"secret"));
    assert_eq!([&update, &update, &late].map(|it| commit(&mut cluster, it)), [0, 0, 0]);
    for clock_ms in 4000..4030 {
        let stamp = prepare(&mut cluster, clock_ms, set_note(1, &clock_ms.to_string()));
        commit(&mut cluster, &stamp);
        let versions = cluster.edge(0).replica().catalog().table(id("forms").versions());
        assert!(versions.get(&red(1)).count() < 12);
    }
    assert_eq!(cluster.settled("forms"), "red 1 4029 true");
}

#[test]
fn a_like_insert_of_the_same_moment_is_not_taken_for_a_retry() {
    let (mut cluster, mut ada, mut bo) = two_with_a_form();
    let forms = 2..22;
    for form in forms.clone() {
        ada.try_edit(2000, &[insert(form, "same"), delete(form)]).unwrap();
        bo.edit(2000, insert(form, "same"));
    }
    [&mut ada, &mut bo].into_iter().for_each(|it| it.catch_up(&mut cluster, 0));
    let (shown, lost) = (cluster.settled("forms"), bo.overruled());
    for row in forms.map(|it| format!("red {it} same")) {
        assert!(shown.contains(&row) != lost.contains(&row), "{row} in {shown} and {lost}");
    }

    let (mut cluster, ..) = two_with_a_form();
    cluster.cut_off.insert(2);
    for (seat, edit) in [(0, insert(3, "same")), (0, delete(3)), (2, insert(3, "same"))] {
        cluster.edge_mut(seat).set_time(5000 + u64::from(seat / 2));
        let caller = Caller::new("ops", "operator");
        let request = Request::Write(caller, vec![Write::Table(edit)], Durability::Saved);
        cluster.try_ask(seat, request).unwrap();
    }
    assert_eq!(cluster.settled("forms"), "red 1 leak false; red 3 same false");
}

#[test]
fn an_overruled_insert_is_listed_until_it_is_discarded_and_may_be_made_again() {
    let (mut cluster, mut ada, mut bo) = two_with_a_form();
    ada.try_edit(20_000, &[insert(1, "busy"), delete(1)]).unwrap();
    ada.catch_up(&mut cluster, 0);
    let write = bo.edit(9000, insert(1, "again"));
    bo.catch_up(&mut cluster, 1);
    bo.update(APP.clone());
    assert_eq!((bo.shows("forms"), bo.device.status().overruled), (String::new(), 1));
    let [lost] = &bo.device.undelivered(&mut bo.disk, WriteId(0)).unwrap()[..] else { panic!() };
    assert_eq!((lost.reason, lost.operation, &lost.key), (Holdup::Overruled, "insert", &red(1)));
    assert_eq!(lost.columns[0], ("note".into(), "again".into()));
    bo.device.discard(&mut bo.disk, write).unwrap();
    assert_eq!(bo.device.status().overruled, 0);
    bo.edit(0, insert(1, "again"));
    bo.catch_up(&mut cluster, 1);
    assert_eq!(
        (cluster.settled("forms").as_str(), bo.device.status().overruled),
        ("red 1 again false", 0)
    );
}

#[test]
fn a_salvage_reports_the_loss_of_an_overruled_write_and_not_that_of_a_download() {
    let (mut cluster, mut ada, mut bo) = two_with_a_form();
    ada.try_edit(20_000, &[insert(1, "busy"), delete(1)]).unwrap();
    ada.catch_up(&mut cluster, 0);
    let write = bo.edit(9000, insert(1, "again"));
    bo.catch_up(&mut cluster, 1);
    let reports = |bo: &Phone, lost: &[u8]| {
        let (mut disk, strays) = (bo.disk.clone(), Default::default());
        disk.0.retain(|key, _| !key.starts_with(lost));
        let salvaged =
            Device::salvage(APP.clone(), &bo.identity, STORAGE_VERSION, disk, &strays, None);
        salvaged.unwrap().has_lost_writes
    };
    assert!(reports(&bo, b"\x10overruled rows") && !reports(&bo, b"\x13"));
    bo.device.discard(&mut bo.disk, write).unwrap();
    assert!(!reports(&bo, b"\x10overruled rows"));
}

#[test]
fn a_policy_confines_what_is_written_and_sent_and_follows_the_token() {
    let (mut cluster, ..) = two_with_a_form();
    let mut cy = worker("cy", "blue").holding("summary");
    assert_eq!(cy.try_edit(0, &[insert(2, "x")]), Err(DeviceError::AgainstPolicy("forms".into())));
    cluster.edit(0, finish(1));
    cy.catch_up(&mut cluster, 0);
    assert_eq!([cy.shows("forms"), cy.shows("summary")], ["", "red 1"]);
    assert!(!has_text(&cy.disk, "leak"));
    assert!(!APP.may_read("worker", id("forms")), "that would give it the whole table");
    cy.take_token("auditor", Claims::new("cy").with("team", "blue"));
    cy.sync(&mut cluster, 0);
    assert_eq!(cy.shows("forms"), "red 1 leak true");
    cy.take_token("worker", Claims::new("cy").with("team", "blue"));
    cy.catch_up(&mut cluster, 0);
    assert!(cy.shows("forms").is_empty() && !has_text(&cy.disk, "leak"));
}

#[test]
fn a_refused_call_leaves_neither_its_row_nor_its_add() {
    let (mut cluster, mut ada) = (cluster(3), worker("ada", "red"));
    ada.catch_up(&mut cluster, 0);
    let add = [(id("stock"), 1.into(), TallyOp::Add(-1))];
    let write = ada.device.write_with_rows(&mut ada.disk, add, &[insert(7, "x")], 0).unwrap();
    ada.edit(0, insert(1, "fine"));
    cluster.apply(0, file(&SQL.replace("->>'team');", "->>'team' AND id < 5);")));
    for _ in 0..4 {
        ada.sync(&mut cluster, 0);
        cluster.run(5000);
    }
    assert_eq!(ada.device.stage(write), Stage::Refused);
    assert_eq!([cluster.settled("forms"), ada.shows("forms")], ["red 1 fine false"; 2]);
    assert_eq!(cluster.settled("stock"), "");
}

#[test]
fn a_row_and_its_add_outlive_the_wipe_of_the_edge_that_took_them_or_neither_does() {
    for (seat, is_cut_off) in [(0, false), (4, false), (0, true), (4, true)] {
        let (mut cluster, mut ada) = (cluster(6), worker("ada", "red"));
        let add = [(id("stock"), 1.into(), TallyOp::Add(-1))];
        ada.device.write_with_rows(&mut ada.disk, add, &[insert(1, "sale")], 0).unwrap();
        cluster.gets_no_edits = Some(1);
        cluster.cut_off.extend(is_cut_off.then_some(seat));
        ada.lose_reply(&mut cluster, seat);
        cluster.wipe_with(seat, APP.clone());
        cluster.gets_no_edits = None;
        let expected = if is_cut_off { ["", ""] } else { ["red 1 sale false", "1 -1"] };
        assert_eq!(["forms", "stock"].map(|it| cluster.settled(it)), expected, "at {seat}");
        ada.drain(&mut cluster, 5);
        assert_eq!(["forms", "stock"].map(|it| cluster.settled(it)), ["red 1 sale false", "1 -1"]);
    }
}

/// What an edge makes of a request whose one write is `state`.
fn forge(cluster: &mut Cluster, key: Key, state: RowState<Value>) -> Result<bool, Refusal> {
    let mut eve = worker(&format!("eve {}", cluster.now_ms), "red");
    eve.edit(0, insert(9, "x"));
    let session = eve.device.begin_sync();
    let mut request = eve.request(&session).request;
    let update = Update::of_row(&RowWrite { table: id("forms"), key, state });
    request.uploads[0].updates = Updates::pack([&update]).encode();
    let driftwood_protocol::Response::Synced(chunks) =
        cluster.try_ask(0, Request::Sync(eve.identity.caller(), request))?
    else {
        unreachable!()
    };
    Ok(driftwood_protocol::SyncReply::decode(&chunks.concat().into()).unwrap().declined.is_empty())
}

#[test]
fn no_forged_write_freezes_a_row_or_brings_a_strange_column() {
    let (mut cluster, mut ada, _) = two_with_a_form();
    let known = ada.device.holder().row_state(id("forms"), &red(1));
    let (note, _) = known.values().find(|it| it.1.as_text().is_some()).unwrap();
    let at = |time, value: Value| known.update(time, [(note, value)]).unwrap();
    let last_life = postcard::to_stdvec(&(u64::MAX - 1, 0_u8, 0_u8)).unwrap();
    assert_eq!(forge(&mut cluster, red(1), at(u64::MAX, "x".into())), Ok(false));
    assert_eq!(forge(&mut cluster, red(1), RowState::decode(&last_life).unwrap()), Ok(false));
    assert_eq!(forge(&mut cluster, red(1), at(5000, 7.into())), Ok(false));
    let strange =
        known.update(5000, [(driftwood_lattice::table::ColumnId(1), "x".into())]).unwrap();
    assert_eq!(forge(&mut cluster, red(1), strange), Ok(false));
    assert_eq!(forge(&mut cluster, Key::new(["blue".into(), 1.into()]), known.clone()), Ok(false));
    for step in 1..=3 {
        let late = at(RowWrite::CLOCK_MS_MAX + (step << 24), "late".into());
        assert_eq!(forge(&mut cluster, red(1), late), Ok(true));
    }
    ada.catch_up(&mut cluster, 1);
    ada.edit(0, set_note(1, "mended"));
    ada.catch_up(&mut cluster, 1);
    assert_eq!(cluster.settled("forms"), "red 1 mended false");
}

#[test]
fn a_device_that_keeps_inserting_large_rows_is_slowed_down() {
    let (mut cluster, mut eve) = (cluster(3), worker("eve", "red"));
    let note = "x".repeat(60_000);
    let mut taken = 0;
    let refusal = loop {
        eve.try_edit(0, &Vec::from_iter((taken..taken + 10).map(|it| insert(it, &note)))).unwrap();
        let mut session = eve.device.begin_sync().without_downloads();
        match eve.try_exchange(&mut cluster, 0, &mut session) {
            Ok(()) => taken += 10,
            Err(refusal) => break refusal,
        }
        assert!(taken < 400, "it has stored 24 MB at once");
    };
    assert!(matches!(refusal, Refusal::TooFast { .. }), "{refusal}");
}

#[test]
fn rows_of_64_kb_go_through_and_small_edits_of_many_are_joined_later() {
    let (mut cluster, mut ada) = (cluster(3), worker("ada", "red"));
    let note = "x".repeat(RowWrite::ROW_BYTES_MAX - 8);
    let too_large = ada.try_edit(0, &[insert(0, &format!("{note}x"))]);
    assert!(matches!(too_large, Err(DeviceError::Row(EditError::RowTooLarge { .. }))));
    (0..70).for_each(|form| _ = ada.edit(0, insert(form, &note)));
    ada.drain(&mut cluster, 0);
    ada.try_edit(0, &Vec::from_iter((0..70).map(|form| set_note(form, "short")))).unwrap();
    ada.catch_up(&mut cluster, 0);
    assert_eq!(cluster.edge(0).replica().contested_rows().len(), 39);
    assert_eq!(cluster.settled("forms"), ada.shows("forms"));
    assert!(cluster.edge(1).replica().catalog().row_bytes(id("forms"), &red(69)) < 100);
}

#[test]
fn a_local_table_joins_with_what_is_held_and_never_leaves() {
    let (mut cluster, mut ada) = (cluster(1), worker("ada", "red").holding("packed"));
    cluster.name(1, "tea");
    let row = |id: i64| Row::new([id.into(), 2.into()]);
    let puts = [1, 2].map(|it| Edit::Insert { table: id("basket"), row: row(it) });
    ada.try_edit(0, &puts).unwrap();
    ada.edit(0, Edit::Update { table: id("basket"), key: 1.into(), columns: vec![(1, 3.into())] });
    ada.edit(0, Edit::Delete { table: id("basket"), key: 2.into() });
    ada.catch_up(&mut cluster, 0);
    ada.update(APP.clone());
    assert_eq!([ada.shows("basket"), ada.shows("packed")], ["1 3", "tea 3"]);
    assert_eq!((ada.device.status().saved, cluster.settled("basket")), (0, String::new()));
}

#[test]
fn a_new_column_is_written_by_new_games_and_kept_by_old_ones() {
    let (mut cluster, mut ada, mut bo) = two_with_a_form();
    let wider = file(&SQL.replace("note TEXT,", "score BIGINT NOT NULL DEFAULT 5, note TEXT,"));
    let mut sue = Phone::built_with(APP.clone(), "sue", "supervisor").holding("summary");
    sue.catch_up(&mut cluster, 0);
    ada.update(wider.clone());
    assert_eq!(ada.shows("forms"), "red 1 5 leak false");
    let write =
        ada.edit(0, Edit::Update { table: id("forms"), key: red(1), columns: vec![(2, 9.into())] });
    assert_eq!(ada.sync(&mut cluster, 0).waiting, 1, "the cluster lacks the column");
    cluster.apply(0, wider);
    ada.sync(&mut cluster, 0);
    ada.catch_up(&mut cluster, 0);
    assert!(ada.device.stage(write) >= Stage::Safe);
    bo.try_edit(0, &[finish(1), insert(2, "old")]).unwrap();
    bo.catch_up(&mut cluster, 0);
    sue.catch_up(&mut cluster, 0);
    assert_eq!(
        [bo.shows("forms"), sue.shows("summary")],
        ["red 1 leak true; red 2 old false", "red 1"]
    );
    assert_eq!(cluster.settled("forms"), "red 1 9 leak true; red 2 5 old false");
}

#[test]
fn own_rows_show_at_once_in_a_view_that_reads_a_column_which_the_game_lacks() {
    let (mut cluster, ada, mut bo) = two_with_a_form();
    let mut ada = ada.holding("summary");
    let wider = SQL.replace("note TEXT,", "score BIGINT NOT NULL DEFAULT 5, note TEXT,");
    let wider = file(&wider.replace(
        "WHERE done GROUP",
        "WHERE done AND score > 1 AND team = auth.jwt()->>'team' GROUP",
    ));
    cluster.apply(0, wider.clone());
    bo.update(wider);
    let score =
        |it: i64| Edit::Update { table: id("forms"), key: red(1), columns: vec![(2, it.into())] };
    bo.edit(2000, score(0));
    bo.catch_up(&mut cluster, 0);
    ada.catch_up(&mut cluster, 0);

    ada.try_edit(3000, &[finish(1), insert(2, "new"), finish(2)]).unwrap();
    assert_eq!(ada.shows("summary"), "red 1", "form 1 has the score that another gave it");
    ada.update(APP.clone());
    assert_eq!(ada.shows("summary"), "red 1");
    bo.edit(4000, score(9));
    bo.catch_up(&mut cluster, 0);
    ada.catch_up(&mut cluster, 0);
    assert_eq!(ada.shows("summary"), "red 2");
    ada.edit(5000, delete(2));
    assert_eq!(ada.shows("summary"), "red 1");
}

#[test]
fn a_closed_day_leaves_edges_and_devices_and_a_late_write_is_counted_as_expired() {
    let (mut cluster, mut ada) = (cluster(3), worker("ada", "red"));
    let date = |day: i64| Date::from_days(20_000 + day).unwrap();
    let begin_day = |cluster: &mut Cluster, day| {
        for seat in 0..3 {
            cluster.edge_mut(seat).confirm_date(date(day));
            cluster.edge_mut(seat).set_date(date(day));
        }
        cluster.run(30_000);
    };
    let sale = |day, id_: i64| Edit::Insert {
        table: id("sales"),
        row: Row::new([date(day).into(), id_.into(), 5.into()]),
    };
    begin_day(&mut cluster, 0);
    ada.try_edit(0, &[sale(0, 1), sale(1, 2)]).unwrap();
    ada.catch_up(&mut cluster, 0);
    ada.edit(0, sale(0, 3));
    begin_day(&mut cluster, 2);
    ada.catch_up(&mut cluster, 0);
    let open = text([Row::new([date(1).into(), 2.into(), 5.into()])].into_iter());
    assert_eq!([cluster.settled("sales"), ada.shows("sales")], [open.as_str(); 2]);
    assert_eq!(cluster.edge(2).replica().closed_rows(id("sales")).count(), 0);
    assert_eq!((ada.device.status().expired, ada.device.status().overruled), (1, 0));
}

#[test]
fn a_hundred_edits_of_each_row_take_about_the_room_of_one() {
    let tuning = Tuning { log_bytes: 2000, ..Tuning::default() };
    let (mut cluster, mut ada) = (Cluster::running(APP.clone(), 3, tuning), worker("ada", "red"));
    let note = |form: i64, round: u64| {
        let word = |at| xxhash_rust::xxh3::xxh3_64(format!("{form} {round} {at}").as_bytes());
        String::from_iter((0..12).map(|at| format!("{:016x}", word(at))))
    };
    ada.try_edit(0, &Vec::from_iter((0..300).map(|it| insert(it, "")))).unwrap();
    let mut sizes = Vec::new();
    for round in 1..=100 {
        let edits = Vec::from_iter((0..300).map(|it| set_note(it, &note(it, round))));
        ada.try_edit(round * 1000, &edits).unwrap();
        ada.sync(&mut cluster, (round % 3) as u16);
        if [1, 100].contains(&round) {
            ada.drain(&mut cluster, 0);
            cluster.run(120_000);
            ada.sync(&mut cluster, 0);
            let mut new = worker("new", "red");
            new.catch_up(&mut cluster, 1);
            let bytes =
                |disk: &MemoryStorage| disk.0.iter().map(|(k, v)| k.len() + v.len()).sum::<usize>();
            sizes.push([cluster.disk(0), &ada.disk, &new.disk].map(bytes));
        }
    }
    assert!(sizes[0].iter().zip(sizes[1]).all(|(once, later)| later <= once * 3 / 2), "{sizes:?}");
}

#[test]
fn overwritten_and_deleted_values_leave_quiet_edges_and_devices() {
    let tuning = Tuning { forget_ms: 20_000, ..Tuning::default() };
    let (mut cluster, mut ada) = (Cluster::running(APP.clone(), 3, tuning), worker("ada", "red"));
    ada.try_edit(0, &[insert(1, "first secret"), insert(2, "second secret")]).unwrap();
    ada.drain(&mut cluster, 0);
    assert!(has_text(cluster.disk(2), "secret") && has_text(&ada.disk, "secret"));
    for edit in [set_note(1, "public"), delete(2)] {
        ada.edit(0, edit);
        ada.catch_up(&mut cluster, 0);
    }
    cluster.run(45_000);
    assert!((0..3).all(|seat| !has_text(cluster.disk(seat), "secret")));
    cluster.now_ms += 3_600_000;
    cluster.run(10_000);
    ada.catch_up(&mut cluster, 0);
    assert!(has_text(&ada.disk, "public") && !has_text(&ada.disk, "secret"));

    ada.edit(0, finish(1));
    ada.update(APP.clone());
    ada.drain(&mut cluster, 1);
    assert_eq!(
        (cluster.settled("forms").as_str(), ada.device.status().forks),
        ("red 1 public true", 0)
    );
}
