//! A phone: the device library in a folder, and a listener that remembers what it heard of `ads`.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use driftwood::{App, Config, Device, Error, Event, Listener, Row, SyncReport, Value};
use driftwood_client::Profile;
use driftwood_lab::load::cluster::APP_SQL;
use driftwood_testkit::{until, until_ok};

use crate::scene::Edge;

pub struct Phone {
    pub device: Device,
    /// Each campaign that has ever left the list, even for a moment in the middle of a sync.
    pub dropped: BTreeSet<i64>,
    /// How often the listener was told to start afresh, besides when it began to listen.
    pub resets: usize,
    /// Holds the device's folder and its witness's.
    home: PathBuf,
    profile: Profile,
    listener: Listener,
    /// The rows that the listener's events add up to.
    heard: BTreeSet<Row>,
}

impl Phone {
    pub fn new(home: PathBuf, profile: Profile, subscriptions: &[&str]) -> Self {
        let device = open(&home, &profile);
        subscriptions.iter().for_each(|name| device.subscribe(name).unwrap());
        let (listener, heard) = listen(&device);
        Self { device, dropped: BTreeSet::new(), resets: 0, home, profile, listener, heard }
    }

    /// Closes the device, and opens it again.
    pub fn restart(&mut self) {
        self.device.close();
        self.device = open(&self.home, &self.profile);
        let (listener, rows) = listen(&self.device);
        self.listener = listener;
        self.show(rows);
    }

    /// Another phone, on a copy of this one's folder without its witness. To use the copy in place
    /// of the original is to restore a backup.
    pub fn copy(&mut self, name: &str) -> Self {
        let home = self.home.with_added_extension(name);
        self.device.close();
        fs::create_dir_all(home.join("folder")).unwrap();
        for file in fs::read_dir(self.home.join("folder")).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), home.join("folder").join(file.file_name())).unwrap();
        }
        self.restart();
        Self::new(home, self.profile.clone(), &[])
    }

    /// Restarts it with a new witness, in `folder`.
    pub fn move_witness(&mut self, folder: &Path) {
        self.device.close();
        fs::create_dir_all(folder).unwrap();
        fs::remove_dir_all(self.home.join("witness")).unwrap();
        std::os::unix::fs::symlink(folder, self.home.join("witness")).unwrap();
        self.restart();
    }

    /// Records impressions, as one update.
    pub fn add(&mut self, campaign: i64, amount: i64) {
        self.device.add("impressions", campaign, amount).unwrap();
        self.hear();
    }

    /// One attempt at one edge.
    pub fn try_sync(&mut self, edge: Edge) -> Result<SyncReport, Error> {
        let report = self.device.sync_at(self.url(edge));
        self.hear();
        report
    }

    /// The first sync that this edge serves, whether or not it is safe or current.
    #[track_caller]
    pub fn sync(&mut self, edge: Edge) -> SyncReport {
        until_ok(|| self.try_sync(edge))
    }

    /// Syncs until this edge says "current".
    #[track_caller]
    pub fn sync_until_current(&mut self, edge: Edge) -> SyncReport {
        until(|| self.try_sync(edge), |it| it.as_ref().is_ok_and(|it| it.current)).unwrap()
    }

    /// Syncs until this edge says "safe, current".
    #[track_caller]
    pub fn sync_fully(&mut self, edge: Edge) {
        until(|| self.sync(edge), |report| report.safe && report.current);
    }

    /// Syncs until this edge says "safe".
    #[track_caller]
    pub fn hand_over(&mut self, edge: Edge) {
        until(|| self.sync(edge), |report| report.safe);
    }

    /// Syncs until this edge says "current". The list must then be `ads`.
    #[track_caller]
    pub fn await_ads(&mut self, edge: Edge, ads: &[i64]) {
        let report = self.sync_until_current(edge);
        assert_eq!(self.ads(), ads, "after {report:?} at edge {edge}");
    }

    /// What it knows of a campaign's impressions. Unless it holds the counter, that may be coarse.
    pub fn count(&self, campaign: i64) -> i64 {
        int(&self.device.value("impressions", campaign).unwrap())
    }

    /// The campaigns that it may show.
    pub fn ads(&self) -> Vec<i64> {
        self.heard.iter().map(id).collect()
    }

    pub fn url(&self, edge: Edge) -> &str {
        &self.profile.edges[edge]
    }

    /// Takes the listener's events, which must add up to what a read gives.
    fn hear(&mut self) {
        while let Some(event) = self.listener.next(Duration::ZERO).unwrap() {
            match event {
                Event::Reset(rows) => {
                    self.resets += 1;
                    self.show(rows.into_iter().collect());
                }
                Event::Changed(changes) => {
                    let mut rows = self.heard.clone();
                    changes.removed().for_each(|row| assert!(rows.remove(&row)));
                    rows.extend(changes.added());
                    self.show(rows);
                }
            }
        }
        assert_eq!(self.heard, BTreeSet::from_iter(self.device.rows("ads").unwrap()));
    }

    fn show(&mut self, rows: BTreeSet<Row>) {
        let is_gone = |&campaign: &i64| rows.iter().all(|row| id(row) != campaign);
        self.dropped.extend(self.heard.iter().map(id).filter(is_gone));
        self.heard = rows;
    }
}

fn open(home: &Path, Profile { edges, ca, token }: &Profile) -> Device {
    let mut config = Config::new(App::from_sql(APP_SQL).unwrap(), edges, ca, token);
    config.store.witness_folder = home.join("witness");
    // An edge on a loaded machine is slow, and a story must not take that for a refusal.
    config.retry.silence = Duration::from_secs(20);
    Device::open(home.join("folder"), config).unwrap()
}

fn listen(device: &Device) -> (Listener, BTreeSet<Row>) {
    let mut listener = device.listen("ads").unwrap();
    let Some(Event::Reset(rows)) = listener.next(Duration::ZERO).unwrap() else {
        panic!("a listener is first given all the rows");
    };
    (listener, rows.into_iter().collect())
}

fn id(ad: &Row) -> i64 {
    int(&ad[0])
}

fn int(value: &Value) -> i64 {
    let &Value::Int(int) = value else { panic!("{value:?} is no integer") };
    int
}
