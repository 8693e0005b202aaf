//! One machine of a run: its folder, its share, and its way to the cluster.
//!
//! ```text
//! settings      what `install` was told
//! view          the list that its light phones installed
//! phones/ID/    a real phone
//! journal       what has been played
//! history       the journal, packed for the check
//! tables        the tables that its edge ended with
//! ```

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use driftwood_edge::cluster::ClusterFolder;
use serde::{Deserialize, Serialize};

use super::{
    history::{self, Header},
    share::Share,
};
use crate::{
    load::{cluster::Scratch, phone::Phone, run::Run, sabotage::Sabotage},
    workload::{PhoneId, Plan},
};

/// A machine whose phones can reach the cluster.
pub struct Machine {
    pub dir: PathBuf,
    pub header: Header,
    pub share: Share,
    pub run: Arc<Run>,
}

/// What every step needs to know.
#[derive(Serialize, Deserialize)]
pub struct Settings {
    pub header: Header,
    pub cluster: PathBuf,
    pub sabotage: Option<Sabotage>,
    /// With these two, no later step must draw the other machines' phones.
    pub first_caps: Vec<u64>,
    pub phones: Vec<PhoneId>,
    /// The most syncs that are due in one second.
    pub peak_syncs: usize,
}

impl Settings {
    const FILE: &str = "settings";

    pub fn load(dir: &Path) -> anyhow::Result<Self> {
        history::load(&dir.join(Self::FILE))
    }

    pub fn save(&self, dir: &Path) -> anyhow::Result<()> {
        history::save(&dir.join(Self::FILE), self)
    }
}

impl Machine {
    /// The machine that was installed in `dir`.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let settings = Settings::load(dir)?;
        let Header { terms, machine, .. } = &settings.header;
        let plan = terms.plan_with_caps(Some(settings.first_caps.clone()))?;
        let share = terms.shares(&plan, settings.phones.iter().copied()).swap_remove(*machine);
        Self::new(dir, &settings, plan, share)
    }

    pub fn new(dir: &Path, settings: &Settings, plan: Plan, share: Share) -> anyhow::Result<Self> {
        let (folder, scratch) = (ClusterFolder::open(&settings.cluster)?, Scratch::create(dir)?);
        let run = Arc::new(Run::attach(plan, folder, Arc::new(scratch), settings.sabotage)?);
        Ok(Self { dir: dir.to_owned(), header: settings.header.clone(), share, run })
    }

    /// Starts a real phone, which has saved so many impressions.
    pub fn real_phone(&self, id: PhoneId, saved: u64) -> anyhow::Result<Phone> {
        let folder = self.dir.join(format!("phones/{id}"));
        Phone::process(&self.run, id, self.run.plan.phone(id).home, folder, saved)
    }

    pub fn view_path(&self) -> PathBuf {
        self.dir.join("view")
    }

    pub fn duration_s(&self) -> f64 {
        self.header.terms.duration_s(&self.run.plan)
    }
}
