//! Folders that are restarted, restored, copied and filled.

use std::fs;

use driftwood::{Device, Error, StoreError, Value, Write};
use driftwood_protocol::device::Spare;
use driftwood_store::SpareFile;

use crate::cluster::{Cluster, eventually, play};

#[test]
fn a_thousand_launches_add_no_writer() {
    let cluster = Cluster::running(1);
    let config = cluster.config("a");
    (0..1_000).for_each(|_| _ = play(&cluster.open("a", config.clone()), 1));
    let phone = cluster.phone("a");
    assert!(phone.sync().unwrap().safe);
    assert_eq!(phone.status().unwrap().writers, 1);
    cluster.assert_count(1_000);
}

#[test]
fn a_restored_folder_doubles_nothing_old_and_loses_nothing_new() {
    let cluster = Cluster::running(3);
    play(&cluster.phone("a"), 100);
    cluster.copy("a", "backup");
    for (plays, total) in [(10, 110), (1, 111), (20, 131)] {
        let phone = cluster.phone("a");
        play(&phone, plays);
        assert!(phone.sync().unwrap().safe);
        assert_eq!(phone.status().unwrap().forks, 0);
        cluster.assert_count(total);
        drop(phone);
        cluster.copy("backup", "a");
    }
}

#[test]
fn a_copied_folder_runs_beside_its_original() {
    let cluster = Cluster::running(3);
    play(&cluster.phone("a"), 100);
    cluster.copy("a", "copy");
    let phones = [cluster.phone("a"), cluster.open("copy", cluster.config("a"))];
    play(&phones[0], 10);
    play(&phones[1], 1);
    phones.iter().for_each(|phone| assert!(phone.sync().unwrap().safe));
    cluster.assert_count(111);
}

#[test]
fn a_full_disk_fails_the_write_and_nothing_else() {
    let cluster = Cluster::running(1);
    let phone = cluster.phone("a");
    play(&phone, 10);
    phone.set_disk_bytes_max(Some(100_000)).unwrap();
    let too_many = vec![Write::add("plays", 1, 1); 50_000];
    assert!(matches!(phone.write(&too_many), Err(Error::Store(StoreError::Full))));
    assert_eq!(phone.value("plays", 1).unwrap(), Value::Int(10));

    play(&phone, 1);
    phone.set_disk_bytes_max(None).unwrap();
    (0..2).for_each(|_| _ = phone.write(&too_many).unwrap());
    assert!(phone.sync().unwrap().safe);
    assert_eq!(phone.status().unwrap().writers, 1);
    cluster.assert_count(100_011);
}

#[test]
fn a_download_that_finds_no_room_shows_nothing_until_it_does() {
    let cluster = Cluster::running(1);
    let (writer, reader) = (cluster.phone("a"), cluster.phone("b"));
    writer.write(&Vec::from_iter((0..30_000).map(|song| Write::add("plays", song, 1)))).unwrap();
    writer.sync().unwrap();
    reader.set_disk_bytes_max(Some(30_000)).unwrap();
    assert!(matches!(reader.sync(), Err(Error::Store(StoreError::Full))));
    assert_eq!(reader.rows("plays").unwrap(), []);

    reader.set_disk_bytes_max(None).unwrap();
    reader.sync().unwrap();
    assert_eq!(reader.rows("plays").unwrap().len(), 30_000);
}

#[test]
fn a_folder_is_open_in_one_place_at_a_time() {
    let cluster = Cluster::stopped(1);
    let _phone = cluster.phone("a");
    let second = Device::open(cluster.path("a"), cluster.config("a"));
    assert!(matches!(second, Err(Error::Store(StoreError::Locked(_)))));
}

#[test]
fn damage_anywhere_in_a_download_costs_no_write_and_no_subscription() {
    let cluster = Cluster::running(1);
    let (writer, phone) = (cluster.phone("b"), cluster.phone("a"));
    writer
        .write(&Vec::from_iter((2..30_000).map(|song| Write::add("plays", song, song % 9))))
        .unwrap();
    writer.sync().unwrap();
    phone.sync().unwrap();
    play(&phone, 50);
    drop(phone);
    cluster.copy("a", "sound");
    let sound = fs::read(cluster.path("sound/driftwood.db")).unwrap();

    // The first three pages have the schema, SQLite's map of pages, and all small entries.
    let mut resets = 0;
    for at in (3 * 4096..sound.len()).filter(|at| matches!(at % 4096, 0 | 4 | 4000)) {
        cluster.copy("sound", "a");
        let mut damaged = sound.clone();
        damaged[at] ^= 1;
        fs::write(cluster.path("a/driftwood.db"), damaged).unwrap();
        let phone = Device::open(cluster.path("a"), cluster.config("a")).unwrap();
        assert_eq!(phone.subscriptions().unwrap(), ["plays"], "damage at byte {at}");
        resets += phone.status().unwrap().resets;
        assert!(phone.sync().is_ok_and(|report| report.safe && report.current));
        assert_eq!(phone.rows("plays").unwrap().len(), writer.rows("plays").unwrap().len() + 1);
    }
    assert!(resets > 5);
    cluster.assert_count(50);
}

const DAMAGED_SONG: i64 = 0x0123_4567_89ab;

/// In both its copies.
fn damage_the_song(cluster: &Cluster) {
    ["a/driftwood.db", "a/driftwood.outbox"].iter().for_each(|it| damage_the_song_in(cluster, it));
}

fn damage_the_song_in(cluster: &Cluster, file: &str) {
    let path = cluster.path(file);
    let mut file = fs::read(&path).unwrap();
    // That key's first bytes, as they are stored.
    let places =
        file.windows(4).enumerate().filter(|(_, bytes)| *bytes == [0xd6, 0xa6, 0xbc, 0xd6]);
    Vec::from_iter(places.map(|(at, _)| at)).into_iter().for_each(|at| file[at] ^= 1);
    fs::write(&path, file).unwrap();
}

#[test]
fn damage_to_writes_that_are_safe_costs_none_of_those_behind_them() {
    let mut cluster = Cluster::running(3);
    cluster.stop(2);
    let phone = cluster.phone("a");
    phone.add("plays", DAMAGED_SONG, 1).unwrap();
    play(&phone, 100);
    assert!(phone.sync().unwrap().safe);
    play(&phone, 100);
    drop(phone);
    damage_the_song(&cluster);

    assert!(cluster.phone("a").sync().unwrap().safe);
    cluster.assert_count(200);
}

#[test]
fn damage_to_writes_is_reported_once_and_those_before_it_are_delivered() {
    let cluster = Cluster::running(1);
    let phone = cluster.phone("a");
    play(&phone, 128);
    phone.add("plays", DAMAGED_SONG, 1).unwrap();
    drop(phone);
    damage_the_song(&cluster);

    let error = Device::open(cluster.path("a"), cluster.config("a")).err().unwrap();
    assert!(error.to_string().contains("keep the folder"), "{error}");
    let phone = cluster.phone("a");
    assert_eq!(phone.status().unwrap().in_doubt, 1);
    phone.discard(&[driftwood::WriteId(phone.status().unwrap().saved)]).unwrap();
    play(&phone, 2);
    assert!(phone.sync().unwrap().safe);
    cluster.assert_count(130);
}

#[test]
fn damage_to_one_copy_of_a_write_costs_no_write() {
    // An earlier release made no second copy.
    let histories =
        [("a/driftwood.db", false), ("a/driftwood.outbox", false), ("a/driftwood.db", true)];
    for (file, is_upgraded) in histories {
        let cluster = Cluster::running(1);
        let phone = cluster.phone("a");
        (0..64).for_each(|_| _ = play(&phone, 1));
        phone.add("plays", DAMAGED_SONG, 1).unwrap();
        (0..100).for_each(|_| _ = play(&phone, 1));
        drop(phone);
        if is_upgraded {
            fs::remove_file(cluster.path("a/driftwood.outbox")).unwrap();
            drop(cluster.phone("a"));
        }
        damage_the_song_in(&cluster, file);
        let (phone, reader) = (cluster.phone("a"), cluster.phone("b"));
        assert!(phone.sync().unwrap().safe, "sound writes are lost");
        cluster.assert_count(164);
        reader.sync().unwrap();
        assert_eq!(reader.value("plays", DAMAGED_SONG).unwrap(), Value::Int(1));
    }
}

#[test]
fn the_second_copy_of_the_outbox_shrinks_as_writes_fold() {
    let cluster = Cluster::running(1);
    let phone = cluster.phone("a");
    let bytes = || fs::metadata(cluster.path("a/driftwood.outbox")).unwrap().len();
    (0..50).for_each(|_| _ = play(&phone, 100));
    assert!((20_000..60_000).contains(&bytes()), "{} bytes", bytes());
    eventually(|| phone.sync().is_ok() && phone.status().unwrap().folded == 5000);
    assert!(bytes() < 1000, "{} bytes", bytes());
}

#[test]
fn no_part_of_a_write_that_reaches_into_a_damaged_page_counts() {
    let cluster = Cluster::running(1);
    let phone = cluster.phone("a");
    play(&phone, 63);
    phone.write(&[Write::add("plays", 1, 1), Write::add("plays", DAMAGED_SONG, 1)]).unwrap();
    drop(phone);
    damage_the_song(&cluster);

    assert!(Device::open(cluster.path("a"), cluster.config("a")).is_err());
    let (phone, reader) = (cluster.phone("a"), cluster.phone("b"));
    phone.sync().unwrap();
    reader.sync().unwrap();
    assert_eq!(reader.value("plays", 1).unwrap(), 63.into());
}

/// Makes 70 writes, and gives the log that a kill then leaves. The folder `killed` has the rest, and
/// `killed-witness` what the witness then was.
fn log_of_70_writes(cluster: &Cluster) -> Vec<u8> {
    drop(open_beside(cluster, "witness").unwrap());
    let phone = open_beside(cluster, "witness").unwrap();
    (0..70).for_each(|_| _ = play(&phone, 1));
    cluster.copy("a", "killed");
    cluster.copy("witness", "killed-witness");
    fs::read(cluster.path("killed/driftwood.db-wal")).unwrap()
}

fn open_beside(cluster: &Cluster, witness: &str) -> Result<Device, Error> {
    let mut config = cluster.config("a");
    config.store.witness_folder = cluster.path(witness);
    Device::open(cluster.path("a"), config)
}

fn put_back_with(cluster: &Cluster, log: &[u8]) {
    cluster.copy("killed", "a");
    cluster.copy("killed-witness", "witness");
    fs::write(cluster.path("a/driftwood.db-wal"), log).unwrap();
}

#[test]
fn without_a_witness_a_damaged_log_is_reported_once_and_every_write_is_delivered() {
    let cluster = Cluster::running(1);
    let mut log = log_of_70_writes(&cluster);
    let middle = log.len() / 2 + 1000;
    log[middle] ^= 1;
    put_back_with(&cluster, &log);

    assert!(matches!(open_beside(&cluster, "another"), Err(Error::WritesLost)));
    let phone = open_beside(&cluster, "another").unwrap();
    assert!(phone.status().unwrap().saved == 70 && phone.sync().unwrap().safe);
    cluster.assert_count(70);
}

#[test]
fn damage_to_the_log_costs_at_most_the_last_writes_and_says_so() {
    let cluster = Cluster::stopped(1);
    let sound = log_of_70_writes(&cluster);
    let is_late = |at: usize| at + 8 * 4096 > sound.len();
    let bits = (0..sound.len()).filter(|&at| {
        let in_frame = at.saturating_sub(32) % 4120;
        at < 56 || at % 19_997 == 0 || is_late(at) && (in_frame < 24 || at % 401 == 0)
    });
    let sectors = (0..sound.len()).step_by(4096).filter(|&at| at % 65_536 == 0 || is_late(at));
    for (at, is_sector) in bits.map(|at| (at, false)).chain(sectors.map(|at| (at, true))) {
        let mut log = sound.clone();
        match is_sector {
            true => log[at..].iter_mut().take(4096).for_each(|byte| *byte = 0),
            false => log[at] ^= 1 << (at % 8),
        }
        put_back_with(&cluster, &log);
        let first = open_beside(&cluster, "witness");
        let is_told = matches!(first, Err(Error::WritesLost));
        let phone = if is_told { open_beside(&cluster, "witness") } else { first };
        let phone = phone.unwrap_or_else(|error| panic!("byte {at}: {error}"));
        let kept = phone.undelivered(driftwood::WriteId(0)).unwrap().len();
        // Each write has one frame, and a sector reaches into two.
        let least = 69 - usize::from(is_sector);
        let is_right = kept == 70 && (is_late(at) || is_sector || !is_told)
            || is_late(at) && least <= kept && is_told;
        assert!(
            is_right,
            "byte {at} of {}, sector: {is_sector}, leaves {kept}, told: {is_told}",
            sound.len()
        );
    }
}

#[test]
fn a_folder_that_is_put_back_with_its_witness_loses_nothing_new() {
    for is_in_place in [false, true] {
        let cluster = Cluster::running(1);
        let launch = |plays| {
            let phone = open_beside(&cluster, "witness").unwrap();
            play(&phone, plays);
            assert!(phone.sync().unwrap().safe);
            phone.status().unwrap().writers
        };
        launch(1);
        ["a", "witness"].iter().for_each(|it| cluster.copy(it, &format!("image of {it}")));
        assert_eq!(launch(10), 1);
        for folder in ["a", "witness"] {
            let image = format!("image of {folder}");
            if !is_in_place {
                cluster.copy(&image, folder);
                continue;
            }
            for file in fs::read_dir(cluster.path(&image)).unwrap().map(Result::unwrap) {
                fs::copy(file.path(), cluster.path(folder).join(file.file_name())).unwrap();
            }
        }
        assert_eq!([launch(100), launch(1000)], [2, 2]);
        cluster.assert_count(1111);
    }
}

#[test]
fn a_flipped_bit_anywhere_is_reported_or_costs_no_write() {
    let cluster = Cluster::stopped(1);
    play(&cluster.phone("a"), 200);
    cluster.copy("a", "sound");
    let (sound, config) = (fs::read(cluster.path("a/driftwood.db")).unwrap(), cluster.config("a"));
    for at in (0..sound.len()).filter(|at| at % 4096 < 32 || at % 37 == 0) {
        cluster.copy("sound", "a");
        let mut damaged = sound.clone();
        damaged[at] ^= 1 << (at % 8);
        fs::write(cluster.path("a/driftwood.db"), damaged).unwrap();
        if let Ok(phone) = Device::open(cluster.path("a"), config.clone()) {
            let (status, count) = (phone.status().unwrap(), phone.value("plays", 1).unwrap());
            assert_eq!(
                (status.saved, status.in_doubt, count),
                (200, 0, Value::Int(200)),
                "byte {at}"
            );
        }
    }
}

/// Makes 200 plays, and gives the database that they leave. The folder `sound` has a copy.
fn database_with_200_plays(cluster: &Cluster) -> Vec<u8> {
    let phone = cluster.phone("a");
    (0..4).for_each(|_| _ = play(&phone, 50));
    drop(phone);
    cluster.copy("a", "sound");
    fs::read(cluster.path("a/driftwood.db")).unwrap()
}

/// Opens the folder on `database`, at the second try if the first reports the damage. It must still
/// have its subscription and its 200 plays, and take another.
fn assert_outlives(cluster: &Cluster, database: Vec<u8>, damage: &str) -> Device {
    cluster.copy("sound", "a");
    fs::write(cluster.path("a/driftwood.db"), database).unwrap();
    let open = || Device::open(cluster.path("a"), cluster.config("a"));
    let phone = open().or_else(|_| open()).unwrap_or_else(|error| panic!("{damage}: {error}"));
    let write = phone.add("plays", 1, 1).unwrap_or_else(|error| panic!("{damage}: {error}"));
    let (in_doubt, count) = (phone.status().unwrap().in_doubt, phone.value("plays", 1).unwrap());
    assert_eq!((write.0, in_doubt, count), (201, 0, Value::Int(201)), "{damage}");
    assert_eq!(phone.subscriptions().unwrap(), ["plays"], "{damage}");
    phone
}

/// In the record the subject is followed by the number of streams, and the first one's ledger.
fn places_of_the_record(database: &[u8]) -> Vec<usize> {
    (0..database.len()).filter(|&at| database[at..].starts_with(b"\x01a\x01\x00")).collect()
}

fn without_its_records(mut database: Vec<u8>) -> Vec<u8> {
    let places = places_of_the_record(&database);
    assert!(places.len() >= 2, "{places:?}");
    places.into_iter().for_each(|at| database[at] ^= 1);
    database
}

#[test]
fn damage_to_every_copy_of_the_record_in_the_database_costs_no_write() {
    let cluster = Cluster::running(1);
    let database = without_its_records(database_with_200_plays(&cluster));
    assert!(assert_outlives(&cluster, database, "both copies").sync().unwrap().safe);
    cluster.assert_count(201);
}

#[test]
fn a_spare_of_storage_version_5_still_saves_the_folder() {
    let cluster = Cluster::stopped(1);
    let database = without_its_records(database_with_200_plays(&cluster));
    // The version follows the file's checksum and length, and a tag.
    let mut bytes = fs::read(cluster.path("sound/driftwood.spare")).unwrap().split_off(16);
    assert_eq!(std::mem::replace(&mut bytes[1], 5), driftwood_protocol::STORAGE_VERSION as u8);
    let spare = Spare { bytes: bytes.into(), outline: Default::default() };
    SpareFile::default().keep(&cluster.path("sound"), spare).unwrap();
    assert_outlives(&cluster, database, "a spare of version 5");
}

/// A power cut may leave the spare behind the database, and a backup may leave it behind or ahead.
#[test]
fn a_spare_record_of_any_age_doubles_nothing_and_loses_nothing_new() {
    let cluster = Cluster::running(1);
    let phone = cluster.phone("a");
    for (age, plays) in [10, 90, 100].into_iter().enumerate() {
        play(&phone, plays);
        cluster.copy("a", &format!("spare-{age}"));
    }
    drop(phone);
    cluster.copy("a", "sound");
    let database = without_its_records(fs::read(cluster.path("a/driftwood.db")).unwrap());
    let take_spare_of = |folder: &str| {
        let [from, to] = [folder, "sound"].map(|it| cluster.path(it).join("driftwood.spare"));
        fs::copy(from, to).unwrap();
    };
    for age in 0..3 {
        take_spare_of(&format!("spare-{age}"));
        assert!(assert_outlives(&cluster, database.clone(), "an old spare").sync().unwrap().safe);
        cluster.assert_count(201 + age);
    }

    // This one is of a folder that has since let go of the 200, and taken another writer.
    take_spare_of("a");
    cluster.copy("sound", "a");
    fs::write(cluster.path("a/driftwood.db"), database).unwrap();
    assert!(matches!(Device::open(cluster.path("a"), cluster.config("a")), Err(Error::WritesLost)));
    let phone = cluster.phone("a");
    play(&phone, 1);
    assert!(phone.sync().unwrap().safe);
    cluster.assert_count(204);
}

#[test]
fn no_bad_sector_locks_the_folder_or_takes_a_subscription_or_a_write_in_silence() {
    let cluster = Cluster::stopped(1);
    let sound = database_with_200_plays(&cluster);
    for (bytes, filling) in [(512, 0), (512, 0xa5), (4096, 0), (4096, 0xa5)] {
        for at in (0..sound.len()).step_by(bytes) {
            cluster.copy("sound", "a");
            let mut damaged = sound.clone();
            damaged[at..at + bytes].fill(filling);
            fs::write(cluster.path("a/driftwood.db"), damaged).unwrap();
            let damage = format!("{bytes} bytes of {filling} at {at}");
            let open = || Device::open(cluster.path("a"), cluster.config("a"));
            let first = open();
            let is_told = matches!(first, Err(Error::WritesLost));
            let phone = if is_told { open() } else { first }.expect(&damage);
            let status = phone.status().unwrap();
            assert!(status.saved == 200 && (is_told || status.in_doubt == 0), "{damage}");
            assert_eq!(phone.subscriptions().unwrap(), ["plays"], "{damage}");
        }
    }
}

#[test]
fn a_damaged_spare_is_not_believed_and_is_written_anew() {
    let cluster = Cluster::stopped(1);
    let database = database_with_200_plays(&cluster);
    let path = cluster.path("a/driftwood.spare");
    let sound = fs::read(&path).unwrap();
    // That has the record too.
    fs::remove_file(cluster.path("a/driftwood.outbox")).unwrap();
    for at in 0..sound.len() {
        let mut damaged = sound.clone();
        damaged[at] ^= 1;
        fs::write(&path, damaged).unwrap();
        fs::write(cluster.path("a/driftwood.db"), without_its_records(database.clone())).unwrap();
        let opened = Device::open(cluster.path("a"), cluster.config("a"));
        assert!(matches!(opened, Err(Error::Open(_))), "byte {at}");
    }
    fs::write(cluster.path("a/driftwood.db"), database).unwrap();
    drop(cluster.phone("a"));
    cluster.copy("a", "sound");
    let database = without_its_records(fs::read(cluster.path("a/driftwood.db")).unwrap());
    assert_outlives(&cluster, database, "a new spare");
}

#[test]
fn damage_to_the_devices_record_costs_no_write_and_uses_no_stamp_twice() {
    let cluster = Cluster::running(1);
    let sound = database_with_200_plays(&cluster);
    let mut count = 200;
    for at in places_of_the_record(&sound) {
        let mut damaged = sound.clone();
        damaged[at] ^= 1;
        assert!(assert_outlives(&cluster, damaged, &format!("byte {at}")).sync().unwrap().safe);
        count += 1;
        cluster.assert_count(count);
    }
    assert!(count > 200);
}

#[test]
fn damage_to_the_head_of_the_database_costs_no_write() {
    let cluster = Cluster::stopped(1);
    let sound = database_with_200_plays(&cluster);
    // The first page has the header and the schema. The third is the root of all entries.
    let is_head = |&at: &usize| at < 120 || (3500..4096).contains(&at) && at % 3 == 0;
    let places = (0..4096).filter(is_head).chain(2 * 4096..2 * 4096 + 32);
    for at in places {
        let mut damaged = sound.clone();
        damaged[at] ^= 1 << (at % 8);
        assert_outlives(&cluster, damaged, &format!("byte {at}"));
    }
    for (bytes, filling) in [(100, 0), (512, 0xa5), (4096, 0), (2 * 4096 + 16, 0xff)] {
        let mut damaged = sound.clone();
        damaged[..bytes].fill(filling);
        assert_outlives(&cluster, damaged, &format!("{bytes} bytes of {filling}"));
    }
}

#[test]
fn a_flipped_bit_in_the_storage_version_costs_no_write() {
    let cluster = Cluster::running(1);
    let sound = database_with_200_plays(&cluster);
    for bit in 0..32 {
        let mut damaged = sound.clone();
        damaged[63 - bit / 8] ^= 1 << (bit % 8);
        let phone = assert_outlives(&cluster, damaged.clone(), &format!("bit {bit}"));
        assert_eq!(phone.status().unwrap().resets, 0, "bit {bit}");
        assert!(phone.sync().unwrap().safe);
        drop(phone);
        // A salvage goes by the right version too, with or without a new first page.
        assert_outlives(&cluster, without_its_records(damaged.clone()), &format!("bit {bit}"));
        damaged[0] ^= 1;
        assert_outlives(&cluster, damaged, &format!("bit {bit} and the first byte"));
    }
    cluster.assert_count(200 + 32);
    for filling in [0, 0xff] {
        let mut damaged = sound.clone();
        damaged[60..64].fill(filling);
        assert_outlives(&cluster, damaged, &format!("four bytes of {filling}"));
    }
}

#[test]
fn damage_to_the_head_of_the_database_costs_no_write_that_is_still_in_the_log() {
    let cluster = Cluster::running(1);
    drop(cluster.phone("a"));
    let phone = cluster.phone("a");
    (0..4).for_each(|_| _ = play(&phone, 50));
    cluster.copy("a", "sound");
    drop(phone);
    let mut damaged = fs::read(cluster.path("sound/driftwood.db")).unwrap();
    damaged[..512].fill(0);
    assert!(assert_outlives(&cluster, damaged, "a sector").sync().unwrap().safe);
    cluster.assert_count(201);
}

#[test]
fn a_database_that_has_lost_its_end_keeps_its_subscription_and_the_writes_that_are_left() {
    let cluster = Cluster::running(1);
    let mut small = database_with_200_plays(&cluster);
    small.truncate(3 * 4096);
    assert!(assert_outlives(&cluster, small, "three pages").sync().unwrap().safe);

    let phone = cluster.phone("b");
    phone.write(&Vec::from_iter((2..1000).map(|song| Write::add("plays", song, 1)))).unwrap();
    drop(phone);
    let file = fs::File::options().write(true).open(cluster.path("b/driftwood.db")).unwrap();
    file.set_len(file.metadata().unwrap().len() - 4 * 4096).unwrap();
    let open = || Device::open(cluster.path("b"), cluster.config("b"));
    assert_eq!(open().or_else(|_| open()).unwrap().subscriptions().unwrap(), ["plays"]);
}

#[test]
fn writes_behind_damaged_ones_are_in_doubt_and_are_still_counted_once() {
    for (before, edges) in [(0, 1), (128, 3)] {
        let cluster = Cluster::running(edges);
        let phone = cluster.phone("a");
        // Two pages are damaged, and each has only writes to other songs.
        let page = vec![Write::add("plays", DAMAGED_SONG, 1); 64];
        for plays in [before, 64] {
            play(&phone, plays);
            phone.write(&page).unwrap();
        }
        play(&phone, 10);
        drop(phone);
        damage_the_song(&cluster);

        let opened = Device::open(cluster.path("a"), cluster.config("a"));
        assert!(matches!(opened, Err(Error::WritesLost)));
        let (phone, reader) = (cluster.phone("a"), cluster.phone("b"));
        assert_eq!(phone.status().unwrap().in_doubt, 202);
        phone.discard(&[driftwood::WriteId(phone.status().unwrap().saved)]).unwrap();
        play(&phone, 1);
        let count = before as i64 + 75;
        eventually(|| {
            assert!(phone.sync().unwrap().safe);
            reader.sync().is_ok() && reader.value("plays", 1).unwrap() >= count.into()
        });
        cluster.assert_count(count);
    }
}

#[test]
fn a_phone_stops_counting_writes_that_damage_took_before_its_first_sync() {
    let cluster = Cluster::running(1);
    let phone = cluster.phone("a");
    play(&phone, 64);
    play(&phone, 6);
    phone.add("plays", DAMAGED_SONG, 1).unwrap();
    drop(phone);
    damage_the_song(&cluster);

    assert!(Device::open(cluster.path("a"), cluster.config("a")).is_err());
    let phone = cluster.phone("a");
    assert!(phone.sync().unwrap().current);
    cluster.assert_count(64);
    assert_eq!(phone.value("plays", 1).unwrap(), Value::Int(64));
}

#[test]
#[cfg(unix)]
fn a_device_whose_log_is_removed_goes_on_and_loses_nothing_in_a_kill() {
    let cluster = Cluster::stopped(1);
    let phone = cluster.phone("a");
    play(&phone, 10);
    fs::remove_file(cluster.path("a").join("driftwood.db-wal")).unwrap();
    play(&phone, 5);
    cluster.copy("a", "killed");
    let restarted = cluster.open("killed", cluster.config("a"));
    assert_eq!(restarted.value("plays", 1).unwrap(), Value::Int(15));
    assert_eq!(phone.status().unwrap().writers, 1);
}

#[test]
#[cfg(unix)]
fn a_device_whose_folder_is_removed_saves_nothing_more() {
    let cluster = Cluster::stopped(1);
    let phone = cluster.phone("a");
    play(&phone, 10);
    fs::remove_dir_all(cluster.path("a")).unwrap();
    for _ in 0..2 {
        assert!(matches!(phone.add("plays", 1, 1), Err(Error::Store(StoreError::Io { .. }))));
    }
    assert_eq!(phone.value("plays", 1).unwrap(), Value::Int(10));
    assert!(!cluster.path("a").exists());
}
