//! A device's folder, which also keeps its SQL file and profile so that later commands need neither.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftwood::{App, Config, Device, Retry};
use driftwood_edge::cluster::Profile;
use rand::seq::SliceRandom;

const APP_FILE: &str = "app.sql";
const PROFILE_FILE: &str = "profile.toml";
const EDGE_FILE: &str = "last-edge";

pub struct Folder {
    pub device: Device,
    pub profile: Profile,
    path: PathBuf,
}

impl Folder {
    pub fn init(
        path: &Path,
        app: &Path,
        profile: &Path,
        subscribe: Option<Vec<String>>,
    ) -> Result<Self> {
        let sql = read(app)?;
        let folder = Self::open_as(path, &sql, Profile::load(profile)?, Retry::default().patience)?;
        let device = &folder.device;
        for name in subscribe.unwrap_or_else(|| device.readable()) {
            device.subscribe(&name)?;
        }
        fs::write(path.join(APP_FILE), sql)?;
        folder.profile.save(&path.join(PROFILE_FILE))?;
        Ok(folder)
    }

    pub fn open(path: &Path, patience: Duration) -> Result<Self> {
        let (shown, profile) = (path.display(), path.join(PROFILE_FILE));
        ensure!(
            profile.exists(),
            "{shown} is not a device yet; run `driftwood device {shown} init APP.sql --profile FILE`"
        );
        Self::open_as(path, &read(&path.join(APP_FILE))?, Profile::load(&profile)?, patience)
    }

    fn open_as(path: &Path, sql: &str, profile: Profile, patience: Duration) -> Result<Self> {
        // Devices that share a profile's list of edges should not all start at its first.
        let last_edge = fs::read_to_string(path.join(EDGE_FILE)).unwrap_or_default();
        let mut edges = profile.edges.clone();
        edges.shuffle(&mut rand::rng());
        edges.sort_by_key(|edge| *edge != last_edge);

        let mut config = Config::new(App::from_sql(sql)?, edges, &profile.ca, &profile.token);
        config.retry.patience = patience;
        config.role = std::env::var("DRIFTWOOD_ROLE").ok();
        config.proxy = driftwood_dial::proxy_from_environment();
        Ok(Self { device: Device::open(path, config)?, profile, path: path.into() })
    }

    pub fn set_token(&mut self, token: String) -> Result<()> {
        self.device.set_token(&token)?;
        self.profile.token = token;
        Ok(self.profile.save(&self.path.join(PROFILE_FILE))?)
    }

    /// Has the next process start at `edge`. Only a hint, so a failure to save it does not matter.
    pub fn remember_edge(&self, edge: &str) {
        let _ = fs::write(self.path.join(EDGE_FILE), edge);
    }
}

fn read(path: &Path) -> Result<String> {
    driftwood_text::read_verbatim(path).with_context(|| format!("cannot read {}", path.display()))
}
