//! A device starts a new day by its own clock, and its local tallies are its alone.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use driftwood::{App, Config, Date, Device, DeviceError, Error, Event, Key, Value};
use driftwood_client::{
    Client,
    api::{Durability, ReadRequest},
};
use driftwood_testkit::{Edges, eventually};
use serde_json::json;

const SQL: &str = "
    CREATE TABLE campaigns (id BIGINT PRIMARY KEY, daily BIGINT NOT NULL, ends DATE NOT NULL, owner TEXT);
    CREATE TABLE spend (day DATE, campaign BIGINT, count COUNTER, PRIMARY KEY (day, campaign))
      PARTITION BY (day) WITH (export = 'never');
    CREATE LOCAL TABLE seen (day DATE, campaign BIGINT, count COUNTER, PRIMARY KEY (day, campaign))
      PARTITION BY (day);
    CREATE LOCAL SET hidden (campaign BIGINT);
    GRANT SELECT ON ads TO phone;
    GRANT INSERT ON spend, seen TO phone;
    GRANT ALL ON campaigns, spend, seen, ads TO operator;
    CREATE VIEW ads AS SELECT c.id FROM campaigns c
      LEFT JOIN spend s ON s.campaign = c.id AND s.day = CURRENT_DATE
      LEFT JOIN seen f ON f.campaign = c.id AND f.day = CURRENT_DATE
    WHERE s.count < c.daily AND f.count < 3 AND CURRENT_DATE <= c.ends";

#[test]
fn an_offline_device_starts_the_new_day_and_tells_its_listeners() {
    pass_midnights(SQL);
}

#[test]
fn so_does_one_that_holds_a_slice() {
    pass_midnights(&format!("{SQL} AND c.owner = auth.uid()"));
}

#[test]
#[cfg(unix)]
fn a_clock_that_is_set_back_after_a_sync_brings_no_day_back() {
    let edges = Edges::started(SQL, 1);
    let (profile, folder) = (edges.profile_as("ann", "phone"), edges.path("ann"));
    let mut config =
        Config::new(App::from_sql(SQL).unwrap(), profile.edges, profile.ca, profile.token);
    let phone = Device::open(&folder, config.clone()).unwrap();
    phone.subscribe("ads").unwrap();
    // In its zone the day is two minutes old. So as a rule the agreed date began on the day before.
    let minute = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() / 60 % 1440) as i32;
    phone.set_utc_offset(if minute < 720 { 2 - minute } else { 1442 - minute }).unwrap();
    let today = phone.today().unwrap();
    phone.close();
    let system = config.clone();
    config.clock = Arc::new(|| SystemTime::now() - Duration::from_secs(7 * 86_400));
    eventually(|| {
        Device::open(&folder, system.clone()).unwrap().sync().unwrap();
        Device::open(&folder, config.clone()).unwrap().today().unwrap() == today
    });
}

fn pass_midnights(sql: &str) {
    let (mut edges, start, days) =
        (Edges::started(sql, 1), SystemTime::now(), Arc::new(AtomicU64::new(0)));
    let day = |later| Date::from_days(Date::in_utc(start).unwrap().days() + later).unwrap();
    let key = |later, id: i64| Key::new([day(later).into(), id.into()]);
    let mut operator = Client::new(&edges.operator_profile()).unwrap();
    let mut write = |operation| {
        operator.write(serde_json::from_value(json!([operation])).unwrap(), Durability::Safe)
    };
    let add = |variable, later, id| json!({ "op": "add", "variable": variable, "key": [day(later).to_string(), id], "amount": 10 });
    for (id, lasts) in [(1, 0), (2, 9), (3, 9), (4, 9), (5, -1)] {
        let row = json!({ "id": id, "daily": 10, "ends": day(lasts).to_string(), "owner": "ann" });
        write(json!({ "op": "insert", "variable": "campaigns", "row": row })).unwrap();
    }
    // Today's budget of 2 is spent, and phones further east have spent tomorrow's of 4.
    write(add("spend", 0, 2)).unwrap();
    write(add("spend", 1, 4)).unwrap();
    assert!(write(add("seen", 0, 2)).unwrap_err().to_string().contains("is local"));
    let all_of =
        |relation: &str| ReadRequest { relation: relation.into(), ..ReadRequest::default() };
    assert!(operator.read(&all_of("seen")).unwrap_err().to_string().contains("is local"));
    let long_ago = ReadRequest {
        key: serde_json::from_value(json!([day(-2).to_string()])).unwrap(),
        ..all_of("spend")
    };
    eventually(|| {
        operator.read(&long_ago).is_err_and(|error| error.to_string().contains("is closed"))
    });
    let rows =
        Client::new(&edges.profile_as("ann", "phone")).unwrap().read(&all_of("ads")).unwrap().rows;
    assert!(rows.iter().any(|row| row["id"] == 3) && rows.iter().all(|row| row["id"] != 5));

    let (profile, folder) = (edges.profile_as("ann", "phone"), edges.path("ann"));
    let mut config =
        Config::new(App::from_sql(sql).unwrap(), profile.edges, profile.ca, profile.token);
    let passed = days.clone();
    config.clock = Arc::new(move || start + Duration::from_secs(86_400 * passed.load(Relaxed)));
    let ids = |phone: &Device| {
        Vec::from_iter(phone.rows("ads").unwrap().iter().filter_map(|it| it[0].as_int()))
    };
    let phone = Device::open(&folder, config.clone()).unwrap();
    phone.subscribe("ads").unwrap();
    eventually(|| phone.sync().unwrap().current);
    assert_eq!((phone.today().unwrap(), ids(&phone)), (day(0), vec![1, 3, 4]));

    edges.stop_edge(0);
    phone.add("seen", key(0, 3), 3).unwrap();
    assert!(matches!(phone.insert("hidden", 1), Err(Error::Device(DeviceError::MayNotWrite(_)))));
    phone.close();
    let phone = Device::open(&folder, config).unwrap();
    assert_eq!((ids(&phone), phone.status().unwrap().saved), (vec![1, 4], 0));

    let mut listener = phone.listen("ads").unwrap();
    assert!(matches!(listener.next(Duration::ZERO), Ok(Some(Event::Reset(_)))));
    let waiting = std::thread::spawn(move || listener.next(Duration::from_secs(3600)));
    std::thread::sleep(Duration::from_millis(100));
    days.store(1, Relaxed);
    eventually(|| waiting.is_finished());
    let Ok(Some(Event::Changed(changes))) = waiting.join().unwrap() else { panic!() };
    assert_eq!(
        (changes.removed().count(), changes.added().count(), ids(&phone)),
        (2, 2, vec![2, 3])
    );
    assert_eq!(phone.value("seen", key(0, 3)).unwrap(), Value::Int(3));

    days.store(2, Relaxed);
    let is_closed = |error| matches!(error, Error::Device(DeviceError::DayClosed(_)));
    assert!(is_closed(phone.value("seen", key(0, 3)).unwrap_err()));
    assert!(is_closed(phone.get("seen", key(0, 3)).unwrap_err()));
    assert!(is_closed(phone.add("seen", key(0, 3), 1).unwrap_err()));
    assert!(phone.rows("seen").unwrap().is_empty());
}
