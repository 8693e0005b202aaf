//! The phone, its folders, and what can befall them.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use driftwood::{
    Config, Device, DeviceError, Error, Holdup, Operation, Stage, StoreError, Write, WriteId,
};
use driftwood_flow::Claims;
use driftwood_protocol::device::Device as Core;
use driftwood_store::Store;

use super::world::{World, file};

const HELD: [&str; 5] = ["ads", "ours", "running", "liked", "credits"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restore {
    Folder,
    WithWitness,
    /// Only the files that differ are overwritten, the witness too.
    InPlace,
    /// A snapshot of the volume, which keeps the files' times.
    Image,
}

pub struct Phone {
    pub device: Device,
    folder: PathBuf,
    config: Config,
    days_ahead: Arc<AtomicI64>,
    pub team: i64,
    /// The number and the id of each write that this folder has saved.
    writes: Vec<(i64, WriteId)>,
    backup: Option<Vec<(i64, WriteId)>>,
}

impl Phone {
    pub fn new(world: &World) -> Self {
        let (profile, days_ahead) = (world.operator_profile(), Arc::new(AtomicI64::new(0)));
        let mut config = Config::new(file(0), profile.edges, profile.ca, token(world, "phone", 0));
        let days = days_ahead.clone();
        config.clock = Arc::new(move || {
            let shift = |days: i64| Duration::from_secs(86_400 * days.max(0) as u64);
            SystemTime::now() + shift(days.load(Relaxed)) - shift(-days.load(Relaxed))
        });
        config.store.witness_folder = world.path("phone's witness");
        (config.learns_edges, config.retry.patience) = (false, Duration::ZERO);
        let folder = world.path("phone");
        let device = Device::open(&folder, config.clone()).unwrap();
        HELD.iter().for_each(|name| device.subscribe(name).unwrap());
        let (team, writes, backup) = Default::default();
        Self { device, folder, config, days_ahead, team, writes, backup }
    }

    pub fn write(
        &mut self,
        number: i64,
        writes: &[Write],
        rows: Vec<Operation>,
    ) -> Result<WriteId, Error> {
        let tallies =
            writes.iter().map(|it| Operation::Tally(it.tally.into(), it.key.clone(), it.op));
        let saved = match rows.is_empty() {
            true => self.device.write(writes),
            false => self.device.apply(tallies.chain(rows)).map(|(write, _)| write),
        };
        match &saved {
            Ok(id) => self.writes.push((number, *id)),
            Err(Error::Store(StoreError::Full)) => assert!(self.config.disk_bytes_max.is_some()),
            Err(Error::Device(DeviceError::MayNotWrite(_) | DeviceError::AgainstPolicy(_))) => {}
            Err(error) => panic!("write {number}: {error}"),
        }
        let shown = self.device.value("receipts", number).unwrap();
        assert_eq!(shown, i64::from(saved.is_ok()).into(), "write {number}");
        saved
    }

    /// How far each write has come, by its number.
    pub fn stages(&self) -> impl Iterator<Item = (i64, Stage)> {
        self.writes.iter().map(|&(number, id)| (number, self.device.stage(id).unwrap()))
    }

    pub fn ids(&self, name: &str) -> Vec<i64> {
        self.device.rows(name).unwrap().iter().map(|row| row[0].as_int().unwrap()).collect()
    }

    pub fn slips(&self) -> BTreeMap<i64, i64> {
        slips(&self.device)
    }

    pub fn set_clock(&mut self, days_ahead: i64) -> String {
        self.days_ahead.store(days_ahead, Relaxed);
        format!("the clock is {days_ahead} days ahead")
    }

    pub fn take_token(&mut self, world: &World, role: &str, team: i64) -> String {
        (self.config.token, self.team) = (token(world, role, team), team);
        self.device.set_token(&self.config.token).unwrap();
        format!("a token as {role} of team {team}")
    }

    pub fn limit_disk(&mut self, is_full: bool) -> String {
        self.config.disk_bytes_max = is_full.then_some(4096);
        self.device.set_disk_bytes_max(self.config.disk_bytes_max).unwrap();
        format!("the disk is full: {is_full}")
    }

    pub fn resubscribe(&mut self, name: &str) -> String {
        self.limit_disk(false);
        self.device.unsubscribe(name).unwrap();
        self.device.subscribe(name).unwrap();
        format!("subscribe afresh to {name}")
    }

    /// Lets go of all that is refused or in doubt.
    pub fn discard(&mut self) -> String {
        let mut writes = Vec::from_iter(self.device.open_doubt().unwrap());
        let undelivered = undelivered(&self.device).into_iter();
        writes.extend(undelivered.filter(|it| it.reason == Holdup::Refused).map(|it| it.write));
        writes.dedup();
        let discarded = self.device.discard(&writes);
        assert!(matches!(discarded, Ok(()) | Err(Error::Store(StoreError::Full))), "{discarded:?}");
        format!("discard {writes:?}: {discarded:?}")
    }

    fn while_closed(&mut self, change: impl FnOnce(&Self)) {
        self.device.close();
        change(self);
        self.device = Device::open(&self.folder, self.config.clone()).unwrap();
    }

    pub fn restart(&mut self) -> String {
        self.while_closed(|_| {});
        "restart".into()
    }

    /// Flips a bit of the database, and opens it again.
    pub fn damage(&mut self, place: usize) -> String {
        self.limit_disk(false);
        self.while_closed(|phone| {
            let path = phone.folder.join("driftwood.db");
            let mut file = fs::read(&path).unwrap();
            let used = Vec::from_iter((0..file.len()).filter(|&at| file[at] != 0));
            file[used[place % used.len()]] ^= 1;
            fs::write(path, file).unwrap();
            let opened = Device::open(&phone.folder, phone.config.clone());
            assert!(matches!(opened, Ok(_) | Err(Error::WritesLost)), "{:?}", opened.err());
        });
        format!("damage at {place}")
    }

    pub fn update_game(&mut self, number: usize) -> String {
        self.config.app = file(number);
        self.restart();
        format!("the game has file {number}")
    }

    pub fn reboot(&mut self, world: &World) -> String {
        self.while_closed(|_| fs::remove_dir_all(world.path("phone's witness")).unwrap());
        "reboot".into()
    }

    fn folders(&self, world: &World) -> [(PathBuf, PathBuf); 2] {
        let witness = self.config.store.witness_folder.clone();
        [(self.folder.clone(), world.path("backup")), (witness, world.path("backup's witness"))]
    }

    /// The game is running, so the copy is also what a kill would leave.
    pub fn back_up(&mut self, world: &World) -> String {
        self.folders(world).iter().for_each(|(folder, backup)| copy(folder, backup));
        self.backup = Some(self.writes.clone());
        "back up".into()
    }

    pub fn restore(&mut self, world: &World, kind: Restore) -> String {
        let Some(writes) = self.backup.clone() else { return "no backup".into() };
        self.while_closed(|phone| {
            // No restore is quicker than the clock that dates files.
            std::thread::sleep(Duration::from_millis(40));
            let folders = phone.folders(world);
            let count = if kind == Restore::Folder { 1 } else { 2 };
            for (folder, backup) in &folders[..count] {
                if kind == Restore::InPlace {
                    overwrite(backup, folder)
                } else {
                    copy(backup, folder)
                }
            }
            if kind == Restore::Image {
                let mut store = Store::open(&phone.folder, phone.config.store.clone()).unwrap();
                if store.start().vouched {
                    Core::note_birthmark(store.birthmark(), &mut store);
                    store.commit().unwrap();
                }
            }
        });
        self.writes = writes;
        format!("restore: {kind:?}")
    }

    /// Opens what a kill would leave of the folder.
    pub fn assert_restart_changes_nothing(&self, world: &World) {
        // Receipts that found the disk full wait for the next transaction, such as this one.
        let kept = undelivered(&self.device);
        copy(&self.folder, &world.path("killed"));
        let mut config = self.config.clone();
        config.store.witness_folder = world.path("killed's witness");
        let restarted = Device::open(world.path("killed"), config).unwrap();
        let reads = |device: &Device| {
            let lists = ["ads", "ours", "liked", "credits"].map(|name| device.rows(name).unwrap());
            let receipts = self.writes.iter().map(|it| device.value("receipts", it.0).unwrap());
            (lists, slips(device), Vec::from_iter(receipts), device.status().unwrap().saved)
        };
        assert_eq!(reads(&restarted), reads(&self.device), "a restart changes a read");
        // A full disk has no room for receipts, and the next sync brings them again.
        if self.config.disk_bytes_max.is_none() {
            let stages = |device: &Device| {
                Vec::from_iter(self.writes.iter().map(|it| device.stage(it.1).unwrap()))
            };
            assert_eq!(stages(&restarted), stages(&self.device), "a restart changes a stage");
            assert_eq!(undelivered(&restarted), kept);
        }
    }
}

/// A phone holds them only once it has written one.
fn slips(device: &Device) -> BTreeMap<i64, i64> {
    let rows = device.rows("slips").unwrap_or_default();
    rows.iter().map(|row| (row[0].as_int().unwrap(), row[1].as_int().unwrap())).collect()
}

fn token(world: &World, role: &str, team: i64) -> String {
    world.token_with(&Claims::new("ann").with("team", team), role)
}

fn undelivered(device: &Device) -> Vec<driftwood::Undelivered> {
    let mut all = Vec::<driftwood::Undelivered>::new();
    loop {
        let page = device.undelivered(all.last().map_or(WriteId(0), |it| it.write)).unwrap();
        if page.is_empty() {
            return all;
        }
        all.extend(page);
    }
}

fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    fs::create_dir(to).unwrap();
    overwrite(from, to);
}

/// Makes `to` like `from`, and leaves alone the files that are so already.
fn overwrite(from: &Path, to: &Path) {
    let names = |folder| fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name());
    names(to)
        .filter(|it| !from.join(it).exists())
        .for_each(|it| fs::remove_file(to.join(it)).unwrap());
    for name in names(from) {
        let bytes = fs::read(from.join(&name)).unwrap();
        if fs::read(to.join(&name)).ok().as_ref() != Some(&bytes) {
            fs::write(to.join(name), bytes).unwrap();
        }
    }
}
