//! Closing days: whose clocks decide, and what becomes of a closed day's keys.

use std::{
    ops::Range,
    sync::{Arc, LazyLock},
};

use driftwood_flow::{App, Date, Key, RelationId, TallyOp, Value};
use driftwood_protocol::{
    Charter, MemoryStorage, Request, Tuning,
    device::{Holdup, Uptime, WriteId},
};

use crate::{cluster::Cluster, phone::Phone};

static APP: LazyLock<Arc<App>> = LazyLock::new(|| {
    let sql = "
        CREATE TABLE spend (day DATE, who TEXT, count COUNTER, PRIMARY KEY (day, who))
          PARTITION BY (day) WITH (export = 'never');
        CREATE SET visits (day DATE, who TEXT) PARTITION BY (day) WITH (export = 'never');
        CREATE GROW ONLY SET asked (day DATE);
        CREATE LOCAL SET seen (day DATE, who TEXT);
        GRANT INSERT ON seen TO phone;
        CREATE VIEW report AS SELECT a.day, s.count FROM asked a
          LEFT JOIN spend s ON s.day = a.day AND s.who = 'ann';
        GRANT ALL ON spend, visits, asked, report TO phone;";
    Arc::new(App::from_sql(sql).unwrap())
});

fn id(name: &str) -> RelationId {
    APP.find(name).unwrap()
}

fn date(day: i64) -> Date {
    Date::from_days(20_000 + day).unwrap()
}

fn key(day: i64, who: &str) -> Key {
    Key::new([date(day).into(), who.into()])
}

fn cluster(size: u16) -> Cluster {
    let mut cluster = Cluster::running(APP.clone(), size, Tuning::default());
    set_clocks(&mut cluster, 0..size, 0);
    cluster
}

/// With an operator's word, so that only the majority guards against a wrong clock.
fn set_clocks(cluster: &mut Cluster, seats: impl IntoIterator<Item = u16>, day: i64) {
    (0..cluster.size()).for_each(|seat| cluster.edge_mut(seat).confirm_date(date(day)));
    jump_clocks(cluster, seats, day);
}

fn jump_clocks(cluster: &mut Cluster, seats: impl IntoIterator<Item = u16>, day: i64) {
    seats.into_iter().for_each(|seat| cluster.edge_mut(seat).set_date(date(day)));
    cluster.run(30_000);
}

/// These clocks give so many hours after day 0 began, when their systems have run for `uptime_h`.
fn tick(cluster: &mut Cluster, seats: Range<u16>, clock_h: i64, uptime_h: i64) {
    for seat in seats.clone() {
        let unix_s = (date(0).days() * 24 + clock_h) * 3600;
        cluster.edge_mut(seat).measure_clock(unix_s, uptime_h * 3600, Some(date(0)));
    }
    jump_clocks(cluster, seats, clock_h.div_euclid(24));
}

/// No operator has confirmed a date.
fn unattended(size: u16) -> Cluster {
    let mut cluster = Cluster::running(APP.clone(), size, Tuning::default());
    tick(&mut cluster, 0..size, 12, 0);
    cluster
}

fn agreed(cluster: &Cluster) -> Vec<i64> {
    let day = |seat| cluster.edge(seat).charter().date.unwrap().days() - date(0).days();
    (0..cluster.size()).map(day).collect()
}

fn phone() -> Phone {
    let mut phone = Phone::built_with(APP.clone(), "ann", "phone");
    ["spend", "report"]
        .iter()
        .for_each(|it| phone.device.subscribe(&mut phone.disk, id(it)).unwrap());
    phone
}

fn write(phone: &mut Phone, tally: &str, key: Key, op: TallyOp) {
    phone.device.write(&mut phone.disk, [(id(tally), key, op)]).unwrap();
}

fn mentions(disk: &MemoryStorage, text: &str) -> bool {
    let mut parts = disk.0.iter().flat_map(|(key, value)| [key, value]);
    parts.any(|bytes| bytes.windows(text.len()).any(|it| it == text.as_bytes()))
}

#[test]
fn only_a_majority_of_all_the_clocks_at_one_time_closes_a_day() {
    // Half of these are a majority of each other's neighbours, and of their side of a split.
    let mut cluster = cluster(30);
    cluster.never_replace();
    set_clocks(&mut cluster, 0..15, 400);
    cluster.apart = (0..16).collect();
    cluster.run(30_000);
    cluster.apart.clear();
    set_clocks(&mut cluster, 0..15, 0);
    set_clocks(&mut cluster, 15..30, 400);
    assert_eq!(agreed(&cluster), [0; 30]);

    set_clocks(&mut cluster, [0], 1);
    assert_eq!(agreed(&cluster), [1; 30]);
}

#[test]
fn the_vote_of_an_edge_that_has_fallen_silent_lapses() {
    let mut cluster = cluster(3);
    set_clocks(&mut cluster, [0], 400);
    cluster.cut_off.insert(0);
    set_clocks(&mut cluster, [0], 0);
    set_clocks(&mut cluster, [1], 400);
    assert_eq!(agreed(&cluster), [0; 3]);
}

#[test]
fn both_sides_of_a_split_count_the_new_day_and_the_minority_closes_when_it_heals() {
    let (mut cluster, mut phone) = (cluster(3), phone());
    cluster.cut_off.insert(0);
    set_clocks(&mut cluster, 0..3, 2);
    [0, 2, 9]
        .into_iter()
        .for_each(|day| write(&mut phone, "spend", key(day, "ann"), TallyOp::Add(5)));
    phone.sync(&mut cluster, 0);
    let counts = |cluster: &Cluster, seat| {
        [0, 2, 9].map(|day| cluster.edge(seat).replica().level(id("spend"), &key(day, "ann")).up)
    };
    assert_eq!((agreed(&cluster), counts(&cluster, 0)), (vec![0, 2, 2], [5, 5, 5]));

    cluster.cut_off.clear();
    cluster.run(10_000);
    assert_eq!([0, 1, 2].map(|seat| counts(&cluster, seat)), [[0, 5, 5]; 3]);
    assert!(phone.sync(&mut cluster, 0).safe);
}

#[test]
fn a_closed_day_is_null_is_on_no_disk_and_resets_no_phone() {
    let (mut cluster, mut phone) = (cluster(3), phone());
    for day in [0, 1] {
        write(&mut phone, "asked", Key::new([date(day).into()]), TallyOp::Insert);
        write(&mut phone, "spend", key(day, "ann"), TallyOp::Add(5));
    }
    write(&mut phone, "visits", key(0, "a private matter"), TallyOp::Insert);
    // A page of the outbox goes only once it is full.
    (0..64).for_each(|_| write(&mut phone, "spend", key(1, "ben"), TallyOp::Add(1)));
    phone.drain(&mut cluster, 0);
    assert!(mentions(cluster.disk(1), "private") && mentions(&phone.disk, "private"));

    set_clocks(&mut cluster, 0..3, 2);
    cluster.restart(1);
    cluster.wipe_with(2, APP.clone());
    cluster.run(30_000);
    assert_eq!(agreed(&cluster), [2; 3]);
    assert!((0..3).all(|seat| !mentions(cluster.disk(seat), "private")));
    // The lost disk makes it check all its levels.
    assert!(phone.sync(&mut cluster, 2).current && phone.device.resets() == 0);
    assert!(!mentions(&phone.disk, "private"));

    write(&mut phone, "spend", key(0, "ann"), TallyOp::Add(1));
    write(&mut phone, "spend", key(1, "ann"), TallyOp::Add(1));
    phone.drain(&mut cluster, 1);
    phone.update(APP.clone());
    let edges = [0, 1, 2].map(|seat| cluster.edge(seat).replica().read(id("report")));
    for rows in edges.into_iter().chain(phone.device.holder().read(id("report"))) {
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row[1].clone())), [Value::Null, 6.into()]);
    }
}

#[test]
fn a_local_tally_outlasts_a_reset() {
    let (mut cluster, mut phone) = (cluster(3), phone());
    write(&mut phone, "seen", key(0, "ann"), TallyOp::Insert);
    write(&mut phone, "spend", key(0, "ann"), TallyOp::Add(5));
    phone.drain(&mut cluster, 0);
    (0..3).for_each(|seat| cluster.wipe_with(seat, APP.clone()));
    set_clocks(&mut cluster, 0..3, 0);
    (0..3).for_each(|_| _ = phone.sync(&mut cluster, 0));
    let level = |tally| phone.device.holder().level(id(tally), &key(0, "ann")).up;
    assert_eq!(["spend", "seen"].map(level), [0, 1]);
}

#[test]
fn a_sync_corrects_a_phones_date_unless_the_edges_own_clock_is_wrong() {
    let (mut cluster, mut phone) = (cluster(3), phone());
    set_clocks(&mut cluster, [0], 30);
    let mut date_after = |clock, seat: Option<u16>| {
        phone.device.set_time(&mut phone.disk, date(clock).days() * 86_400);
        seat.into_iter().for_each(|seat| _ = phone.sync(&mut cluster, seat));
        phone.device.holder().calendar().today.unwrap()
    };
    assert_eq!(date_after(-400, Some(0)), date(0));
    assert_eq!(date_after(400, Some(0)), date(400));
    assert_eq!(date_after(400, Some(1)), date(0));
    assert_eq!(date_after(401, None), date(1));
    // Its owner has put the clock right.
    assert_eq!(date_after(2, None), date(2));
}

/// Starts the game again, with a clock that gives so many seconds into `day`. Returns the day that it shows.
fn day_at(phone: &mut Phone, day: i64, seconds: i64) -> i64 {
    phone.update(APP.clone());
    phone.device.set_time(&mut phone.disk, date(day).days() * 86_400 + seconds);
    phone.device.holder().calendar().today.unwrap().days() - date(0).days()
}

#[test]
fn within_the_boot_of_its_last_sync_a_phone_follows_no_clock_back() {
    const HOUR_S: i64 = 3600;
    // The hours that the two clocks give at the sync, and the hours after it at which the phone is sure of day 1.
    for (own, edges, day_1) in [(20, 20, 4), (23, 20, 4), (20, 23, 4), (20, 500, 4), (-99, 20, 24)]
    {
        let (mut cluster, mut phone) = (cluster(3), phone());
        let launch = |phone: &mut Phone, boot, uptime_h: i64, clock_h: i64| {
            phone.update(APP.clone());
            phone.device.set_uptime(Some(Uptime { boot, seconds: uptime_h * HOUR_S }));
            phone.device.set_time(&mut phone.disk, (date(0).days() * 24 + clock_h) * HOUR_S);
            phone.device.holder().calendar().today.unwrap().days() - date(0).days()
        };
        cluster.edge_mut(0).set_time(((date(0).days() * 24 + edges) * HOUR_S * 1000) as u64);
        launch(&mut phone, 7, 100, own);
        phone.sync(&mut cluster, 0);
        let days = [day_1 - 1, day_1 + 1, day_1 + 25].map(|it| launch(&mut phone, 7, 100 + it, 0));
        assert_eq!(days, [0, 1, 2], "{own} {edges}");
        assert_eq!(launch(&mut phone, 8, 1000, 0), 0, "another machine's uptime counts");
    }
}

#[test]
fn a_reply_that_is_read_days_later_leaves_a_right_clock_alone() {
    let (mut cluster, mut phone) = (cluster(3), phone());
    day_at(&mut phone, 0, 23 * 3600);
    let mut session = phone.device.begin_sync();
    let (exchange, reply) = phone.send(&mut cluster, 0, &session);
    set_clocks(&mut cluster, 0..3, 2);
    phone.device.set_time(&mut phone.disk, date(2).days() * 86_400 + 3600);
    phone.device.receive(0, &mut phone.disk, &mut session, &exchange, &reply).unwrap();

    let today = day_at(&mut phone, 2, 3600);
    write(&mut phone, "spend", key(today, "ann"), TallyOp::Add(1));
    phone.drain(&mut cluster, 0);
    assert_eq!(cluster.edge(0).replica().level(id("spend"), &key(2, "ann")).up, 1);
}

#[test]
fn one_slow_clock_that_is_cut_off_corrects_no_phone() {
    let (mut cluster, mut phone) = (cluster(3), phone());
    cluster.cut_off.insert(2);
    set_clocks(&mut cluster, 0..2, 3);
    day_at(&mut phone, 3, 0);
    phone.sync(&mut cluster, 2);
    assert_eq!(day_at(&mut phone, 3, 0), 3);
}

#[test]
fn a_correction_ends_at_an_edge_that_hears_no_majority() {
    let (mut cluster, mut phone) = (cluster(3), phone());
    day_at(&mut phone, 3, 0);
    phone.sync(&mut cluster, 0);
    set_clocks(&mut cluster, 0..3, 4);
    cluster.cut_off.insert(0);
    cluster.run(25_000);
    assert_eq!(day_at(&mut phone, 4, 0), 1);
    phone.sync(&mut cluster, 0);
    assert_eq!(day_at(&mut phone, 6, 0), 6);
}

#[test]
fn a_correction_ends_for_good_when_the_clock_is_put_right() {
    for put_right_on in [0, 4] {
        let (mut cluster, mut phone) = (cluster(3), phone());
        day_at(&mut phone, 3, 0);
        phone.sync(&mut cluster, 0);
        assert_eq!(day_at(&mut phone, 3, -5), 0, "a step of seconds is no new date");
        assert_eq!(day_at(&mut phone, put_right_on + 3, 0), put_right_on);
        (put_right_on..10).for_each(|day| assert_eq!(day_at(&mut phone, day, 0), day));
    }
}

#[test]
fn the_lead_that_an_earlier_release_has_stored_is_not_believed() {
    let (mut cluster, mut phone) = (cluster(3), phone());
    phone.sync(&mut cluster, 0);
    phone.device.set_utc_offset(&mut phone.disk, 60).unwrap();
    let (_, record) = phone.disk.0.iter_mut().find(|(key, _)| &key[1..] == b"clock").unwrap();
    *record = postcard::to_stdvec(&(record[0], 60_i32, Some((3_i64, date(3).days())))).unwrap();
    assert_eq!(day_at(&mut phone, 3, 23 * 3600), 4);
}

#[test]
fn a_stolen_edge_closes_no_day() {
    let mut cluster = cluster(3);
    let forged = Charter { date: Some(date(400)), ..Charter::default() };
    cluster.try_ask(0, Request::Amend(forged.into())).unwrap();
    cluster.run(10_000);
    assert_eq!(agreed(&cluster)[1..], [0, 0], "honest edges have closed open days");
    set_clocks(&mut cluster, 1..3, 1);
    assert_eq!(agreed(&cluster)[1..], [1, 1]);
}

#[test]
fn clocks_that_jump_close_no_day_until_an_operator_confirms_the_date() {
    let mut cluster = unattended(3);
    for clock_h in [23, 24, 48, 9600, 12, 72] {
        tick(&mut cluster, 0..3, clock_h, 0);
        assert_eq!(agreed(&cluster), [0; 3], "a jump of the clocks has closed open days");
    }
    cluster.restart(1);
    cluster.wipe_with(2, APP.clone());
    tick(&mut cluster, 0..3, 72, 0);
    for (confirmed, due) in [(2, 0), (3, 3)] {
        cluster.try_ask(0, Request::ConfirmDate(date(confirmed))).unwrap();
        tick(&mut cluster, 0..3, 72, 0);
        assert_eq!(agreed(&cluster), [due; 3]);
    }
    tick(&mut cluster, 0..3, 96, 24);
    assert_eq!(agreed(&cluster), [4; 3]);
}

#[test]
fn one_restart_closes_no_day_under_clocks_that_have_stepped() {
    let mut cluster = unattended(3);
    cluster.restart(1);
    tick(&mut cluster, 0..3, 36, 0);
    assert_eq!(agreed(&cluster), [0; 3], "one restart has closed a day");
}

#[test]
fn edges_that_have_seen_their_clocks_step_remember_it_when_they_restart() {
    for size in 1..=3 {
        let mut cluster = unattended(size);
        tick(&mut cluster, 0..size, 36, 0);
        for seats in (0..size).map(|it| it..it + 1).chain(std::iter::once(0..size)) {
            seats.for_each(|seat| cluster.restart(seat));
            tick(&mut cluster, 0..size, 36, 0);
            assert_eq!(agreed(&cluster), vec![0; size.into()], "restarts have closed a day");
        }
        // The clocks are put right, and midnight comes.
        tick(&mut cluster, 0..size, 13, 1);
        tick(&mut cluster, 0..size, 25, 13);
        assert_eq!(agreed(&cluster), vec![1; size.into()]);
    }
}

#[test]
fn a_step_within_a_day_closes_none_early_after_restarts_or_an_earlier_confirmation() {
    for (is_confirmed, restarts) in [(false, 1), (false, 2), (true, 0), (true, 1)] {
        let mut cluster = unattended(3);
        if is_confirmed {
            (0..3).for_each(|seat| cluster.edge_mut(seat).confirm_date(date(0)));
            tick(&mut cluster, 0..3, 12, 0);
        }
        tick(&mut cluster, 0..3, 23, 0);
        for _ in 0..restarts {
            (0..3).for_each(|seat| cluster.restart(seat));
            tick(&mut cluster, 0..3, 23, 0);
        }
        tick(&mut cluster, 0..3, 25, 2);
        assert_eq!(agreed(&cluster), [0; 3], "{restarts} restarts, confirmed: {is_confirmed}");
        tick(&mut cluster, 0..3, 35, 12);
        assert_eq!(agreed(&cluster), [1; 3], "the real midnight has come");
    }
}

#[test]
fn to_confirm_a_date_that_has_come_anyway_excuses_no_step() {
    let mut cluster = unattended(3);
    tick(&mut cluster, 0..3, 23, 0);
    (0..3).for_each(|seat| cluster.edge_mut(seat).confirm_date(date(0)));
    tick(&mut cluster, 0..3, 23, 0);
    tick(&mut cluster, 0..3, 25, 2);
    assert_eq!(agreed(&cluster), [0; 3]);
}

#[test]
fn a_clock_that_is_put_back_while_its_edge_is_off_closes_the_day_on_time() {
    let mut cluster = unattended(3);
    tick(&mut cluster, 0..3, 23, 0);
    (0..3).for_each(|seat| cluster.restart(seat));
    tick(&mut cluster, 0..3, 13, 0);
    tick(&mut cluster, 0..3, 24, 11);
    assert_eq!(agreed(&cluster), [1; 3]);
}

#[test]
fn one_edge_with_an_operators_word_counts_clocks_that_have_stepped() {
    let mut cluster = unattended(3);
    tick(&mut cluster, 0..3, 72, 0);
    cluster.try_ask(0, Request::ConfirmDate(date(3))).unwrap();
    tick(&mut cluster, 0..3, 72, 0);
    assert_eq!(agreed(&cluster), [3; 3]);
    tick(&mut cluster, 0..3, 72, 0);
    tick(&mut cluster, 0..3, 96, 24);
    assert_eq!(agreed(&cluster), [4; 3], "the others need an operator each day");
}

#[test]
fn an_edge_that_has_measured_the_days_needs_no_operator() {
    let mut cluster = unattended(2);
    cluster.restart(1);
    tick(&mut cluster, 0..2, 72, 60);
    assert_eq!(agreed(&cluster), [3; 2]);

    // Both are off for a night, and start with clocks that have yet to be set.
    (0..2).for_each(|seat| cluster.restart(seat));
    tick(&mut cluster, 0..2, -9000, 0);
    tick(&mut cluster, 0..2, 100, 0);
    assert_eq!(agreed(&cluster), [4; 2]);
}

#[test]
fn the_first_date_is_held_against_the_day_on_which_the_cluster_was_made() {
    let mut cluster = Cluster::running(APP.clone(), 3, Tuning::default());
    for clock_h in [9600, -9600] {
        tick(&mut cluster, 0..3, clock_h, 0);
        assert_eq!(cluster.edge(0).charter().date, None);
    }
    tick(&mut cluster, 0..3, 30, 0);
    assert_eq!(agreed(&cluster), [1; 3]);
}

#[test]
fn an_edge_with_a_slow_clock_takes_the_date_from_two_others() {
    let mut cluster = cluster(3);
    jump_clocks(&mut cluster, [2], -400);
    set_clocks(&mut cluster, 0..2, 1);
    assert_eq!(agreed(&cluster), [1; 3]);
    cluster.wipe_with(2, APP.clone());
    jump_clocks(&mut cluster, [2], -400);
    assert_eq!(agreed(&cluster), [1; 3]);
}

#[test]
fn each_write_that_comes_after_its_day_has_closed_is_reported_once() {
    let (mut cluster, mut phone) = (cluster(3), phone());
    write(&mut phone, "spend", key(0, "in time"), TallyOp::Add(5));
    phone.drain(&mut cluster, 0);
    [0, 0, 1, 2]
        .into_iter()
        .for_each(|day| write(&mut phone, "spend", key(day, "ann"), TallyOp::Add(5)));
    write(&mut phone, "asked", Key::new([date(0).into()]), TallyOp::Insert);
    set_clocks(&mut cluster, 0..3, 2);
    phone.drain(&mut cluster, 0);
    assert_eq!(cluster.edge(0).replica().level(id("spend"), &key(0, "ann")).up, 0);
    assert_eq!(phone.device.status().expired, 2);

    write(&mut phone, "visits", key(0, "ann"), TallyOp::Insert);
    set_clocks(&mut cluster, 0..3, 3);
    phone.update(APP.clone());
    phone.drain(&mut cluster, 0);
    assert_eq!(phone.device.status().expired, 3);
}

#[test]
fn an_expired_operation_is_listed_with_its_write_until_that_is_discarded() {
    let (mut cluster, mut phone) = (cluster(3), phone());
    let add = |day, amount| (id("spend"), key(day, "ann"), TallyOp::Add(amount));
    let mut expected = Vec::new();
    for amount in 1..=1500 {
        let call = [add(2, 1), add(0, amount), add(2, 1)];
        expected.push((phone.device.write(&mut phone.disk, call).unwrap(), TallyOp::Add(amount)));
    }
    set_clocks(&mut cluster, 0..3, 2);
    phone.drain(&mut cluster, 0);
    let late = phone.device.write(&mut phone.disk, [add(0, 7)]).unwrap();
    expected.push((late, TallyOp::Add(7)));
    assert!(phone.device.discard(&mut phone.disk, late).is_err(), "it is still pending");
    phone.drain(&mut cluster, 0);
    phone.update(APP.clone());

    let (mut listed, mut after) = (Vec::new(), WriteId(0));
    while let page = phone.device.undelivered(&mut phone.disk, after).unwrap()
        && let Some(last) = page.last()
    {
        after = last.write;
        assert!(page.iter().all(|it| it.reason == Holdup::Expired && it.key == key(0, "ann")));
        listed.extend(page.iter().map(|it| (it.write, it.op)));
    }
    assert_eq!(listed, expected);
    listed.iter().for_each(|it| phone.device.discard(&mut phone.disk, it.0).unwrap());
    assert_eq!(phone.device.undelivered(&mut phone.disk, WriteId(0)).unwrap(), []);
}
