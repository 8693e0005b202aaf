//! New SQL files, as edges and games of different ages meet them.

use std::sync::Arc;

use driftwood_flow::{App, Edit, Row, TallyOp, Value};
use driftwood_lattice::{Lattice, laws};
use driftwood_protocol::{
    Caller, Charter, Durability, Refusal, RelayKeys, Request, Response, Stamp, SyncReply,
    SyncRequest, Versions, WireError, Write,
    device::{DeviceError, Outcome, Stage},
};
use driftwood_wire::{Features, device as proto};
use prost::Message as _;

use crate::{
    cluster::{APP, Cluster, id},
    phone::Phone,
};

const CLICKS: &str = "CREATE TABLE clicks (campaign BIGINT PRIMARY KEY, count COUNTER);
    GRANT ALL ON clicks TO phone, operator;";

fn file(from: &str, to: &str, more: &str) -> Arc<App> {
    Arc::new(App::from_sql(&(APP.source().replace(from, to) + more)).unwrap())
}

pub fn only_above(cap: i64) -> Arc<App> {
    file("k.active AND", &format!("k.active AND c.cap > {cap} AND"), "")
}

fn with_column(column: &str, more: &str) -> Arc<App> {
    file("payload  BYTEA NOT NULL", &format!("payload BYTEA NOT NULL, {column}"), more)
}

fn operator() -> Caller {
    Caller::new("ops", "operator")
}

fn is_whole(outcome: Outcome) -> bool {
    outcome.safe && outcome.current
}

impl Cluster {
    /// Three edges, and campaigns 1 and 2 with caps of 10 and 20.
    fn with_campaigns() -> Self {
        Self::of_size_with_campaigns(3)
    }

    fn of_size_with_campaigns(size: u16) -> Self {
        let mut cluster = Self::new(size);
        [1, 2].into_iter().for_each(|campaign| cluster.set_campaign(campaign, 10 * campaign));
        cluster
    }

    fn versions(&self, seat: u16) -> &Versions {
        &self.edge(seat).charter().versions
    }

    pub fn apply(&mut self, seat: u16, app: Arc<App>) {
        let versions = self.versions(seat);
        let versions = versions.propose(app, &versions.current().unwrap()).unwrap().versions;
        let charter = Charter { versions, ..Charter::default() };
        self.try_ask(seat, Request::Amend(charter.into())).unwrap();
        self.run(3_000);
    }

    fn heal(&mut self) {
        self.cut_off.clear();
        self.run(10_000);
    }

    fn write(&mut self, seat: u16, write: Write) {
        self.try_ask(seat, Request::Write(operator(), vec![write], Durability::Saved)).unwrap();
    }

    /// Sets the fifth column of campaign 1.
    fn set_added(&mut self, seat: u16, value: Value) {
        let columns = vec![(4, value)];
        self.write(
            seat,
            Write::Table(Edit::Update { table: id("campaigns"), key: 1.into(), columns }),
        );
    }

    fn first_row(&self, seat: u16, name: &str) -> Row {
        let replica = self.edge(seat).replica();
        replica.read(replica.app().find(name).unwrap()).iter().next().unwrap()
    }
}

#[test]
fn files_that_were_applied_apart_lose_nothing_and_one_with_both_shows_it_all() {
    let mut cluster = Cluster::with_campaigns();
    cluster.cut_off.insert(2);
    cluster.apply(0, with_column("region TEXT", ""));
    let apart = with_column("weight BIGINT", CLICKS);
    cluster.apply(2, apart.clone());
    cluster.set_added(0, "north".into());
    cluster.set_added(2, 7.into());
    let mut game = Phone::new("a");
    game.update(apart.clone());
    game.device
        .write(&mut game.disk, [(apart.find("clicks").unwrap(), 1.into(), TallyOp::Add(3))])
        .unwrap();
    game.sync(&mut cluster, 2);

    cluster.heal();
    assert!((0..3).all(|seat| cluster.versions(seat) == cluster.versions(0)));
    assert_eq!(cluster.versions(0).rivals().count(), 1);
    game.drain(&mut cluster, 1);
    cluster.apply(1, with_column("weight BIGINT, region TEXT", CLICKS));
    for seat in 0..3 {
        assert_eq!(cluster.versions(seat).rivals().count(), 0);
        assert_eq!(cluster.first_row(seat, "campaigns")[4..], [7.into(), "north".into()]);
        assert_eq!(*cluster.first_row(seat, "clicks"), [1.into(), 3.into()]);
    }
}

#[test]
fn an_amendment_with_a_file_that_was_never_applied_is_refused_and_not_answered_as_stored() {
    let mut cluster = Cluster::new(3);
    let versions = cluster.versions(0).joined(&Versions::founded(only_above(15)));
    let mut charter = Charter { versions, ..Charter::default() };
    charter.revoked.revoke("thief", 100);
    let answer = cluster.try_ask(0, Request::Amend(charter.into()));
    assert!(matches!(answer, Err(Refusal::Invalid(_))));
    assert!(!cluster.edge(0).charter().revoked.contains("thief"));
}

#[test]
fn one_name_that_was_given_two_meanings_keeps_the_data_of_both() {
    let mut cluster = Cluster::with_campaigns();
    cluster.cut_off.insert(2);
    let sides = [(0, "x TEXT", Value::from("one")), (2, "x BIGINT", 1.into())];
    for (seat, column, value) in &sides {
        cluster.apply(*seat, with_column(column, ""));
        cluster.set_added(*seat, value.clone());
    }
    cluster.heal();
    for (_, column, value) in sides {
        let (app, versions) = (with_column(column, ""), cluster.versions(1));
        let base = versions.standing().find(|version| version.app == app).unwrap();
        let proposal = versions.propose(app, &base).unwrap();
        assert_eq!(proposal.rivals.len(), 1);
        let charter = Charter { versions: proposal.versions, ..Charter::default() };
        cluster.try_ask(1, Request::Amend(charter.into())).unwrap();
        assert_eq!(cluster.first_row(1, "campaigns")[4], value);
    }
}

#[test]
fn a_lowered_limit_binds_new_writes_and_strands_no_old_one() {
    let (mut cluster, mut phone) = (Cluster::with_campaigns(), Phone::new("a"));
    phone.write("impressions", 1, TallyOp::Add(5000)).unwrap();
    cluster.apply(0, file("max_amount = 10000000", "max_amount = 1000", ""));
    assert!(is_whole(phone.sync(&mut cluster, 1)));
    assert_eq!(cluster.settled_count(1), 5000);
    let refusal = phone.write("impressions", 1, TallyOp::Add(1001));
    assert_eq!(refusal, Err(DeviceError::OverLimit("impressions".into())));
}

#[test]
fn a_game_that_is_ahead_of_its_edge_delivers_all_before_its_first_new_write_and_keeps_the_rest() {
    let (mut cluster, mut game) = (Cluster::with_campaigns(), Phone::new("a"));
    game.sync(&mut cluster, 0);
    game.show(1, 4);
    let app = file("-- Pinecrest", "--", CLICKS);
    game.update(app.clone());
    assert_eq!((game.ids("ads"), game.count(1)), (vec![1, 2], 4));
    game.device
        .write(&mut game.disk, [(app.find("clicks").unwrap(), 1.into(), TallyOp::Add(1))])
        .unwrap();

    let mut session = game.device.begin_sync();
    game.exchange(&mut cluster, 0, &mut session);
    let mut request = game.device.request(&mut game.disk, &session).unwrap().request;
    // As a game of an earlier release sends it.
    request.saved_under = None;
    let caller = Caller::new("a", "phone");
    assert_eq!(
        cluster.try_ask(0, Request::Sync(caller, request)).err(),
        Some(Refusal::BehindVersion)
    );
    assert_eq!(cluster.settled_count(1), 4);

    cluster.apply(2, app);
    game.drain(&mut cluster, 0);
    assert_eq!(*cluster.first_row(1, "clicks"), [1.into(), 1.into()]);
}

#[test]
fn a_phone_shows_the_old_edition_until_the_new_is_whole_and_across_restarts() {
    let (mut cluster, mut phone) = (Cluster::with_campaigns(), Phone::new("a"));
    phone.device.set_piece_bytes(&mut phone.disk, id("ads"), 1);
    phone.show(2, 3);
    phone.sync(&mut cluster, 0);
    (3..9).for_each(|campaign| cluster.set_campaign(campaign, 30));
    cluster.apply(0, only_above(15));
    let mut restarts = 0;
    while phone.ids("ads") == [1, 2] {
        let mut session = phone.device.begin_sync();
        phone.exchange(&mut cluster, 1, &mut session);
        phone.restart();
        restarts += 1;
    }
    assert_eq!((phone.ids("ads"), phone.count(2)), (Vec::from_iter(2..9), 3));
    assert!(restarts > 3, "it came in {restarts} pieces");
}

#[test]
fn a_view_whose_sql_now_gives_another_edition_is_fetched_again_and_no_write_is_lost() {
    let (mut cluster, mut phone) = (Cluster::with_campaigns(), Phone::new("a"));
    phone.sync(&mut cluster, 0);
    phone.show(2, 3);
    // A later release that plans the stored SQL differently sees the same as if that had changed.
    let (was, now) = ("k.id = c.contract", "k.id = c.cap - 9 ");
    for record in phone.disk.0.values_mut() {
        if let Some(at) = record.windows(was.len()).position(|it| it == was.as_bytes()) {
            record[at..at + was.len()].copy_from_slice(now.as_bytes());
        }
    }
    phone.restart();
    cluster.apply(0, file(was, now, ""));
    assert!(is_whole(phone.sync(&mut cluster, 0)));
    assert_eq!((phone.ids("ads"), cluster.settled_count(2)), (vec![1], 3));
}

#[test]
fn a_phone_is_not_current_while_it_holds_a_view_that_its_role_has_lost() {
    let (mut cluster, mut phone) = (Cluster::with_campaigns(), Phone::new("a"));
    phone.sync(&mut cluster, 0);
    cluster.apply(0, file("GRANT SELECT ON ads TO phone;", "", ""));
    phone.show(2, 3);
    let Outcome { safe, current, denied, .. } = phone.sync(&mut cluster, 0);
    assert_eq!((safe, current, denied, phone.ids("ads")), (true, false, true, vec![1, 2]));
    cluster.apply(0, APP.clone());
    assert!(is_whole(phone.sync(&mut cluster, 0)));
}

#[test]
fn a_new_edition_does_not_bring_back_a_row_from_an_edge_that_lacks_its_removal() {
    let (mut cluster, mut phone) = (Cluster::of_size_with_campaigns(4), Phone::new("a"));
    cluster.stop_relaying();
    cluster.cut_off = [2, 3].into();
    cluster.set_campaign(3, 30);
    phone.sync(&mut cluster, 0);
    cluster.cut_off = [0, 1].into();
    cluster.apply(2, only_above(15));
    assert!(!phone.sync(&mut cluster, 2).current);
    assert_eq!(phone.ids("ads"), [2, 3]);
    cluster.heal();
    assert!(is_whole(phone.sync(&mut cluster, 2)));
    assert_eq!(phone.ids("ads"), [2, 3]);
}

#[test]
fn a_phone_gets_a_new_edition_from_an_edge_to_which_it_has_brought_its_edits() {
    let (mut cluster, mut phone) = (Cluster::of_size_with_campaigns(4), Phone::new("a"));
    cluster.cut_off = [2, 3].into();
    cluster.set_campaign(3, 30);
    phone.sync(&mut cluster, 0);
    cluster.cut_off = [0, 1].into();
    cluster.apply(2, only_above(15));
    assert!(phone.sync(&mut cluster, 2).current);
    assert_eq!(phone.ids("ads"), [2, 3]);
}

#[test]
fn a_phone_goes_back_to_an_earlier_version_only_when_no_edge_has_its_own_or_can_be_handed_it() {
    for is_handed_over in [false, true] {
        let (mut cluster, mut phone) = (Cluster::of_size_with_campaigns(4), Phone::new("a"));
        cluster.cut_off = [0, 1].into();
        cluster.apply(2, only_above(15));
        if !is_handed_over {
            cluster.edge_mut(2).set_relay_keys(&RelayKeys::new(["a key that no other edge has"]));
        }
        phone.sync(&mut cluster, 2);
        cluster.cut_off = [2, 3].into();
        cluster.run(5_000);
        phone.show(2, 1);
        for _ in 0..5 {
            let Outcome { safe, current, .. } = phone.sync(&mut cluster, 0);
            assert_eq!((safe, current, phone.ids("ads")), (true, is_handed_over, vec![2]));
            cluster.run(250_000);
        }
        cluster.wipe(2);
        cluster.wipe(3);
        cluster.heal();
        assert!(is_whole(phone.sync(&mut cluster, 0)));
        let status = phone.device.status();
        let expected =
            if is_handed_over { (vec![2], Some(2), 0) } else { (vec![1, 2], Some(1), 1) };
        assert_eq!((phone.ids("ads"), status.version, status.resets), expected);
    }
}

#[test]
fn a_cursor_from_before_a_change_and_its_undoing_misses_nothing() {
    let (mut cluster, mut phone) = (Cluster::with_campaigns(), Phone::new("a"));
    phone.sync(&mut cluster, 0);
    cluster.apply(0, only_above(15));
    cluster.write(0, Write::Tally(id("impressions"), 1.into(), TallyOp::Add(10)));
    (3..9).for_each(|campaign| cluster.set_campaign(campaign, 30));
    cluster.apply(0, APP.clone());
    assert!(is_whole(phone.sync(&mut cluster, 0)));
    assert_eq!(phone.ids("ads"), Vec::from_iter(2..9));
}

#[test]
fn stamps_and_tokens_outlive_their_version_and_wait_for_a_later_one() {
    let mut cluster = Cluster::with_campaigns();
    let prepare = |cluster: &mut Cluster, row: Row| {
        let insert = Write::Table(Edit::Insert { table: id("campaigns"), row });
        match cluster.try_ask(0, Request::Prepare(operator(), vec![insert])) {
            Ok(Response::Prepared(stamp)) => Request::Commit(stamp, Durability::Saved),
            other => panic!("{other:?}"),
        }
    };
    let row = [0.into(), 1.into(), 5.into(), Value::from(&b"payload"[..])];
    let early = prepare(&mut cluster, Row::new(row.clone()));
    cluster.cut_off.insert(2);
    cluster.apply(0, with_column("weight BIGINT NOT NULL DEFAULT 4", ""));
    let Ok(Response::Written(_, token)) = cluster.try_ask(1, early) else { panic!("not written") };
    assert_eq!(cluster.first_row(1, "campaigns")[4], 4.into());

    let late = prepare(&mut cluster, Row::new([&row[..], &[9.into()]].concat()));
    // The stamp has its file with it, which this edge cannot open.
    cluster.edge_mut(2).set_relay_keys(&RelayKeys::new(["a key that no other edge has"]));
    assert_eq!(cluster.try_ask(2, late.clone()).err(), Some(Refusal::BehindStamp));
    assert_eq!(cluster.try_ask(2, Request::Reach(token.clone())).err(), Some(Refusal::BehindToken));
    cluster.heal();
    cluster.try_ask(2, Request::Reach(token)).unwrap();
    cluster.try_ask(2, late).unwrap();
    let outdated = Request::Under(APP.digest(), Request::Prepare(operator(), vec![]).into());
    assert_eq!(cluster.try_ask(2, outdated).err(), Some(Refusal::Outdated));
}

#[test]
fn an_edge_that_starts_empty_with_a_file_that_was_never_applied_changes_nothing() {
    let mut cluster = Cluster::with_campaigns();
    // One of these would win a tie with the true file.
    for cap in 0..4 {
        cluster.wipe_with(2, only_above(cap));
        cluster.run(10_000);
        assert!(cluster.edge(2).is_catching_up());
        assert_eq!(*cluster.versions(0), Versions::founded(APP.clone()));
    }
    cluster.apply(0, only_above(3));
    cluster.run(10_000);
    assert!(!cluster.edge(2).is_catching_up());
}

#[test]
fn versions_are_a_lattice() {
    let after = |versions: &Versions, app| {
        versions.propose(app, &versions.current().unwrap()).unwrap().versions
    };
    let first = Versions::founded(APP.clone());
    let (left, right) = (after(&first, only_above(1)), after(&first, with_column("x TEXT", "")));
    let (back, wiped) = (after(&left, APP.clone()), Versions::founded(only_above(1)));
    let both = after(&left.joined(&right), with_column("x TEXT", CLICKS));
    laws::check(&[first, left, right, back, wiped, both]).unwrap();
}

#[test]
fn a_new_game_is_not_current_at_an_edge_whose_rows_cannot_fill_its_view() {
    let mut cluster = Cluster::with_campaigns();
    let later = file("c.id, c.payload", "c.id, c.payload, c.contract", "");
    let mut game = Phone::new("a");
    game.update(later.clone());
    game.subscribe("ads").unwrap();
    let outcome = game.sync(&mut cluster, 0);
    assert!(game.device.holder().withheld(id("ads")).is_some());
    assert!(outcome.safe && !outcome.current, "{outcome:?}");

    cluster.apply(0, later);
    assert!(game.sync(&mut cluster, 0).current);
    assert_eq!(game.ids("ads"), [1, 2]);
}

#[test]
fn a_game_that_is_ahead_of_the_cluster_holds_back_only_its_writes_to_new_variables() {
    let (mut cluster, mut game) = (Cluster::with_campaigns(), Phone::new("a"));
    game.sync(&mut cluster, 0);
    let app = file("-- Pinecrest", "--", CLICKS);
    game.update(app.clone());
    let before = game.show(1, 1);
    let click = (app.find("clicks").unwrap(), 1.into(), TallyOp::Add(1));
    game.device.write(&mut game.disk, [click]).unwrap();
    let after = game.show(1, 1);
    for seat in 0..3 {
        let mut session = game.device.begin_sync();
        while session.outcome().is_none()
            && game.try_exchange(&mut cluster, seat, &mut session).is_ok()
        {}
    }
    assert!(game.device.stage(before) >= Stage::Safe);
    assert!(game.device.stage(after) >= Stage::Safe, "it waits behind the write to a new variable");
    assert_eq!((game.device.status().waiting, cluster.settled_count(1)), (1, 2));

    cluster.apply(0, app.clone());
    assert!(game.sync(&mut cluster, 1).safe);
    game.drain(&mut cluster, 1);
    assert_eq!(cluster.settled_count(1), 2);
    assert_eq!(cluster.edge(0).replica().level(app.find("clicks").unwrap(), &1.into()).up, 1);
}

#[test]
fn a_cut_off_edge_takes_an_add_that_was_stamped_under_a_later_file() {
    let mut cluster = Cluster::with_campaigns();
    let commit_at_the_cut_off_edge = |cluster: &mut Cluster| {
        let add = Write::Tally(id("impressions"), 1.into(), TallyOp::Add(1));
        match cluster.try_ask(0, Request::Prepare(operator(), vec![add])) {
            Ok(Response::Prepared(it)) => {
                cluster.try_ask(2, Request::Commit(it, Durability::Saved))
            }
            other => panic!("{other:?}"),
        }
    };
    cluster.cut_off.insert(2);
    commit_at_the_cut_off_edge(&mut cluster).expect("the script has gone astray");
    cluster.apply(0, file("-- Pinecrest", "--", CLICKS));
    commit_at_the_cut_off_edge(&mut cluster).expect("an add is refused for want of a network");
}

/// The request that commits `writes`, as edge 0 has prepared them.
fn prepared(cluster: &mut Cluster, writes: Vec<Write>) -> Request {
    match cluster.try_ask(0, Request::Prepare(operator(), writes)) {
        Ok(Response::Prepared(stamp)) => {
            Request::Commit(Stamp::decode(&stamp.encode()).unwrap(), Durability::Saved)
        }
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_stamp_from_under_a_later_file_outlives_a_restart_and_counts_once() {
    for seats in [&[2][..], &[2, 0, 2]] {
        let mut cluster = Cluster::with_campaigns();
        cluster.cut_off.insert(2);
        let app = file(
            "-- Pinecrest",
            "--",
            "CREATE TABLE t (id BIGINT PRIMARY KEY); GRANT ALL ON t TO operator;",
        );
        cluster.apply(0, app.clone());
        let table = app.find("t").unwrap();
        cluster.write(0, Write::Table(Edit::Insert { table, row: Row::new([1.into()]) }));
        cluster.write(0, Write::Table(Edit::Delete { table, key: 1.into() }));
        let add = Write::Tally(id("impressions"), 1.into(), TallyOp::Add(3));
        let delete = Write::Table(Edit::Delete { table: id("campaigns"), key: 1.into() });
        let commit = prepared(&mut cluster, vec![add, delete]);
        seats.iter().for_each(|&seat| _ = cluster.try_ask(seat, commit.clone()).unwrap());
        cluster.restart(2);
        cluster.run(3_000);
        assert_eq!(cluster.first_row(2, "campaigns")[0], 2.into());
        cluster.heal();
        for seat in 0..3 {
            assert_eq!(cluster.first_row(seat, "campaigns")[0], 2.into());
            assert_eq!(cluster.edge(seat).replica().level(id("impressions"), &1.into()).up, 3);
        }
    }
}

#[test]
fn a_stamp_is_not_taken_for_another_variable_with_the_same_id() {
    let mut cluster = Cluster::with_campaigns();
    cluster.cut_off.insert(2);
    let [set, twin] = [(0, "s57591"), (2, "s100880")].map(|(seat, name)| {
        let sql = format!("CREATE SET {name} (id BIGINT); GRANT ALL ON {name} TO operator;");
        let app = file("-- Pinecrest", "--", &sql);
        cluster.apply(seat, app.clone());
        app.find(name).unwrap()
    });
    assert_eq!(set, twin);
    let commit = prepared(&mut cluster, vec![Write::Tally(set, 1.into(), TallyOp::Insert)]);
    assert_eq!(cluster.try_ask(2, commit).err(), Some(Refusal::BehindStamp));
}

#[test]
fn a_cut_off_edge_takes_a_stamp_for_a_variable_that_it_lacks() {
    let (mut cluster, app) = (Cluster::with_campaigns(), file("-- Pinecrest", "--", CLICKS));
    cluster.cut_off.insert(2);
    cluster.apply(0, app.clone());
    let add = Write::Tally(app.find("clicks").unwrap(), 1.into(), TallyOp::Add(1));
    let commit = prepared(&mut cluster, vec![add]);
    cluster.try_ask(2, commit.clone()).expect("an add is refused for want of a network");
    cluster.restart(2);
    cluster.try_ask(0, commit).unwrap();
    for _ in ["in the split", "after it"] {
        assert_eq!(cluster.edge(2).replica().level(app.find("clicks").unwrap(), &1.into()).up, 1);
        cluster.heal();
    }
}

/// A file of as many bytes as any may have.
fn longest_with(more: &str) -> Arc<App> {
    let padding = (1 << 20) - APP.source().len() - more.len();
    file("", "", &format!("{more}\n--{}", "x".repeat(padding - 3)))
}

#[test]
fn a_cut_off_edge_takes_a_stamp_however_long_its_file_is() {
    let (mut cluster, app) = (Cluster::with_campaigns(), longest_with(CLICKS));
    cluster.cut_off.insert(2);
    cluster.apply(0, app.clone());
    let add = Write::Tally(app.find("clicks").unwrap(), 1.into(), TallyOp::Add(1));
    let commit = prepared(&mut cluster, vec![add]);
    cluster.try_ask(2, commit).expect("an add is refused for want of a network");
    assert_eq!(cluster.edge(2).replica().level(app.find("clicks").unwrap(), &1.into()).up, 1);
}

#[test]
#[should_panic(expected = "an add is refused for want of a network")]
fn known_issue_a_cut_off_edge_refuses_a_stamp_from_under_two_long_files() {
    let mut cluster = Cluster::with_campaigns();
    cluster.cut_off.extend([1, 2]);
    cluster.apply(0, longest_with(CLICKS));
    cluster.apply(1, longest_with(&CLICKS.replace("clicks", "taps")));
    cluster.cut_off.remove(&1);
    cluster.run(10_000);
    let app = cluster.versions(0).current().unwrap().app;
    let tally = app.find("clicks").or(app.find("taps")).unwrap();
    let commit = prepared(&mut cluster, vec![Write::Tally(tally, 1.into(), TallyOp::Add(1))]);
    cluster.try_ask(2, commit).expect("an add is refused for want of a network");
}

/// The two sets of `files_that_give_one_id_two_meanings_are_not_merged`.
#[test]
#[should_panic(expected = "the sides stay apart after the partition")]
fn known_issue_files_whose_ids_clash_keep_edges_apart() {
    let count_after_healing = |numbers: [u32; 2]| {
        let mut cluster = Cluster::with_campaigns();
        cluster.cut_off.insert(2);
        for (seat, number) in [0, 2].into_iter().zip(numbers) {
            let set = format!("CREATE SET s{number} (id BIGINT);");
            cluster.apply(seat, file("-- Pinecrest", "--", &set));
        }
        cluster.write(0, Write::Tally(id("impressions"), 1.into(), TallyOp::Add(3)));
        cluster.heal();
        cluster.run(60_000);
        cluster.edge(2).replica().level(id("impressions"), &1.into()).up
    };
    assert_eq!(count_after_healing([57591, 0]), 3, "the script has gone astray");
    assert_eq!(count_after_healing([57591, 100880]), 3, "the sides stay apart after the partition");
}

/// The request is the golden file `fuzz/seeds/sync-request/return`, as `6b96433` wrote it.
#[test]
fn a_game_from_before_protocol_7_is_told_to_update() {
    let request = include_bytes!("request-of-protocol-3.bin")[..].into();
    assert_eq!(
        SyncRequest::decode(&request).unwrap_err().to_string(),
        "this is protocol version 3, not 7; update the game or the edge that has the lower one"
    );
}

/// A sync at an edge of a later release, whose file says the same with words that this one lacks.
fn sync_with_later_edge(phone: &mut Phone, cluster: &mut Cluster, reword: &dyn Fn(&str) -> String) {
    let mut session = phone.device.begin_sync();
    while session.outcome().is_none() {
        let (exchange, mut reply) = phone.send(cluster, 0, &session);
        if let Some(file) = &mut reply.version {
            file.sql = reword(&file.sql);
            assert!(App::from_sql(&file.sql).is_err(), "{}", file.sql);
        }
        phone.device.receive(0, &mut phone.disk, &mut session, &exchange, &reply).unwrap();
    }
    assert!(is_whole(session.outcome().unwrap()), "{}", reword(APP.source()));
}

#[test]
fn a_game_goes_on_with_all_that_it_knows_of_a_file_from_a_later_release() {
    let more = "CREATE STREAM taps (at INSTANT); CREATE VIEW late AS SELECT at FROM taps;
        GRANT SELECT, WATCH ON late, ads TO phone WITH (max_age = 5); VACUUM;";
    let rewordings: [&dyn Fn(&str) -> String; 4] = [
        &|sql| format!("{more}{sql}"),
        &|sql| sql.replace("payload  BYTEA NOT NULL", "payload BYTEA NOT NULL, area GEOMETRY"),
        &|sql| sql.replace("COUNTER", "COUNTER KEPT FOR 30 DAYS"),
        &|sql| sql.replace("GRANT ", "GRANT WATCH, "),
    ];
    for reword in rewordings {
        let (mut cluster, mut phone) = (Cluster::with_campaigns(), Phone::new("a"));
        phone.subscribe("ads").unwrap();
        phone.sync(&mut cluster, 0);
        cluster.apply(0, only_above(15));
        cluster.run(5_000);
        sync_with_later_edge(&mut phone, &mut cluster, reword);
        assert_eq!(phone.ids("ads"), [2], "it follows the view's new definition");

        phone.restart();
        assert_eq!(phone.ids("ads"), [2]);
        phone.show(2, 20);
        sync_with_later_edge(&mut phone, &mut cluster, &|_| APP.source().into());
        assert_eq!(phone.ids("ads"), [0; 0], "its writes count, and the file is not sent again");
    }
}

#[test]
fn a_game_or_an_edge_from_before_c662031f_is_told_to_update() {
    let (mut cluster, mut phone) = (Cluster::with_campaigns(), Phone::new("a"));
    phone.subscribe("ads").unwrap();
    phone.show(1, 1);
    let session = phone.device.begin_sync();
    let mut request = phone.device.request(&mut phone.disk, &session).unwrap().request;
    let sync = Request::Sync(Caller::new("a", "phone"), request.clone());
    let Ok(Response::Synced(chunks)) = cluster.try_ask(0, sync) else { panic!("it is refused") };
    let mut reply = proto::SyncReply::decode_length_delimited(&chunks[0][1..]).unwrap();

    // Those of `2c0f1acd`.
    let features = Features(0b11_0001_0011_1110);
    (request.sdk.features, reply.features) = (features, features.0);
    assert_eq!(SyncRequest::decode(&request.encode()).err(), Some(WireError::OldGame));
    let reply = [&chunks[0][..1], &reply.encode_length_delimited_to_vec()].concat();
    assert_eq!(SyncReply::decode_head(&reply.into()).err(), Some(WireError::OldEdge));
}

#[test]
fn a_raised_second_cap_waits_for_counts_from_an_edge_that_has_it() {
    let with_cap = |cap| {
        let view = format!(
            "CREATE VIEW fresh AS SELECT c.id FROM campaigns c
               LEFT JOIN impressions i ON i.campaign = c.id LEFT JOIN clicks k ON k.campaign = c.id
             WHERE i.count < c.cap AND k.count < {cap};
             GRANT SELECT ON fresh TO phone;"
        );
        file("", "", &[CLICKS, &view].concat())
    };
    let (old, mut cluster) = (with_cap(10), Cluster::with_campaigns());
    let [clicks, fresh] = ["clicks", "fresh"].map(|name| old.find(name).unwrap());
    cluster.stop_relaying();
    cluster.apply(0, old.clone());
    cluster.write(0, Write::Tally(clicks, 1.into(), TallyOp::Add(100)));
    cluster.write(0, Write::Tally(clicks, 2.into(), TallyOp::Add(20)));
    cluster.run(5_000);
    let mut phone = Phone::built_with(old.clone(), "a", "phone");
    phone.device.subscribe(&mut phone.disk, fresh).unwrap();
    let listed_after = |phone: &mut Phone, cluster: &mut Cluster, seat| {
        let rows =
            |phone: &Phone| Vec::from_iter(phone.device.holder().read(fresh).unwrap().iter());
        phone.sync(cluster, seat);
        let listed = rows(phone);
        phone.update(old.clone());
        assert_eq!(rows(phone), listed);
        listed
    };
    assert_eq!(listed_after(&mut phone, &mut cluster, 2), []);

    cluster.cut_off.insert(2);
    cluster.apply(0, with_cap(50));
    let session = phone.device.begin_sync();
    let (exchange, mut head) = phone.send(&mut cluster, 0, &session);
    head.pieces.clear();
    phone.device.receive_head(0, &mut phone.disk, session, &exchange, &head).unwrap();
    assert!(phone.device.holder().read(fresh).unwrap().is_empty());
    assert_eq!(listed_after(&mut phone, &mut cluster, 2), []);
    assert_eq!(listed_after(&mut phone, &mut cluster, 0), [Row::new([2.into()])]);
}

#[test]
fn an_updated_game_saves_what_its_own_file_allows_until_an_edge_says_otherwise() {
    let up_to = |last| {
        let policy = "CREATE POLICY known ON impressions FOR INSERT TO phone WITH CHECK";
        file("", "", &format!("{policy} (campaign <= {last});"))
    };
    let show = |phone: &mut Phone, campaign| phone.write("impressions", campaign, TallyOp::Add(1));
    let (mut cluster, mut phone) = (Cluster::with_campaigns(), Phone::new("a"));
    cluster.apply(0, up_to(1));
    phone.sync(&mut cluster, 0);
    cluster.apply(0, up_to(2));
    phone.update(up_to(2));
    show(&mut phone, 2).unwrap();
    assert!(matches!(show(&mut phone, 3), Err(DeviceError::AgainstPolicy(_))));
    phone.drain(&mut cluster, 0);
    assert_eq!(cluster.settled_count(2), 1);

    cluster.apply(0, up_to(0));
    phone.sync(&mut cluster, 0);
    phone.update(up_to(2));
    assert!(matches!(show(&mut phone, 2), Err(DeviceError::AgainstPolicy(_))));
}

#[test]
fn an_edge_that_lacks_the_phones_file_calls_no_list_current() {
    let with_view = |more| {
        let view = format!(
            "CREATE VIEW fresh AS SELECT c.id FROM campaigns c
               LEFT JOIN impressions i ON i.campaign = c.id LEFT JOIN clicks k ON k.campaign = c.id
             WHERE i.count < c.cap AND k.count % 2 = 0 {more};
             GRANT SELECT ON fresh TO phone;"
        );
        file("", "", &[CLICKS, &view].concat())
    };
    let (old, mut cluster) = (with_view(""), Cluster::with_campaigns());
    let [clicks, fresh] = ["clicks", "fresh"].map(|name| old.find(name).unwrap());
    cluster.stop_relaying();
    cluster.apply(0, old.clone());
    cluster.run(5_000);
    cluster.cut_off.insert(2);
    cluster.apply(0, with_view("UNION SELECT campaign FROM clicks WHERE count >= 50"));
    let mut phone = Phone::built_with(old.clone(), "a", "phone");
    phone.device.subscribe(&mut phone.disk, fresh).unwrap();
    assert!(phone.sync(&mut cluster, 0).current);
    cluster.run(5_000);

    // The later file lists this key, and the earlier sends nothing of it.
    cluster.write(2, Write::Tally(clicks, 77.into(), TallyOp::Add(60)));
    assert!(!phone.sync(&mut cluster, 2).current);
    cluster.cut_off.clear();
    cluster.run(5_000);
    assert!(phone.sync(&mut cluster, 2).current);
    assert!(phone.device.holder().read(fresh).unwrap().iter().any(|row| row[0] == 77.into()));
}

/// Such a game would apply a changed view, such as a `SUM` in place of a `MAX`, to what it holds.
#[test]
fn a_game_of_c662031f_is_sent_every_key_and_exact_counts_but_no_more_of_a_limit() {
    let priced = "c.id FROM campaigns c LEFT JOIN clicks k ON k.campaign = c.id WHERE k.count * 2 < c.cap * 100";
    let sliced = "MAX(count) FROM clicks WHERE campaign > 0 AND auth.uid() <> 'x'";
    for (query, narrow, wide) in [
        ("MAX(count) FROM clicks", [0, 7], [5, 7]),
        (sliced, [0, 7], [5, 7]),
        (priced, [0, 0], [5, 7]),
        ("count FROM clicks ORDER BY count DESC LIMIT 1", [0, 7], [0, 7]),
    ] {
        let view = format!("CREATE VIEW v AS SELECT {query}; GRANT SELECT ON v TO phone;");
        let (app, mut cluster) =
            (file("", "", &[CLICKS, &view].concat()), Cluster::with_campaigns());
        let [clicks, view] = ["clicks", "v"].map(|name| app.find(name).unwrap());
        cluster.apply(0, app.clone());
        cluster.write(0, Write::Tally(clicks, 2.into(), TallyOp::Add(7)));
        cluster.run(5_000);
        cluster.write(0, Write::Tally(clicks, 1.into(), TallyOp::Add(5)));
        cluster.run(5_000);
        let mut phone = Phone::built_with(app.clone(), "a", "phone");
        phone.device.subscribe(&mut phone.disk, view).unwrap();
        let held =
            |phone: &Phone| [1, 2].map(|it| phone.device.holder().level(clicks, &it.into()).up);
        assert!(is_whole(phone.sync(&mut cluster, 0)));
        assert_eq!(held(&phone), narrow, "{query}");

        let outcome = phone.sync_as_earlier_release(&mut cluster, true);
        assert_eq!(is_whole(outcome), !query.contains("LIMIT"), "{query}");
        assert_eq!(held(&phone), wide, "{query}");
    }
}
