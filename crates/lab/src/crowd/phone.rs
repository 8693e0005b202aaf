//! The real phone beside the crowd: it installs, is launched a thousand times, and returns.

use std::time::Duration;

use anyhow::{Result, ensure};
use driftwood::{App, Config, Device, Write};
use serde::Serialize;

use super::{CAMPAIGNS, wait_until};
use crate::load::cluster::{APP_SQL, Cluster, Scratch};

const LAUNCHES: u64 = 1000;
const IMPRESSIONS_PER_LAUNCH: u64 = 5;

#[derive(Debug, Serialize)]
pub struct Costs {
    install_bytes_up: u64,
    install_bytes_down: u64,
    return_bytes_up: u64,
    return_bytes_down: u64,
    phone_disk_bytes: u64,
    phone_writers: u64,
}

pub fn play(cluster: &Cluster, scratch: &Scratch) -> Result<Costs> {
    let token = cluster.folder().signer()?.mint("the phone", "phone", 0, Duration::from_secs(3600));
    let profile = cluster.folder().profile(token)?;
    let mut config = Config::new(App::from_sql(APP_SQL)?, profile.edges, profile.ca, profile.token);
    config.store.witness_folder = scratch.witness("phones");
    let folder = scratch.disk("phone");
    let launch = || Device::open(&folder, config.clone());

    launch()?.subscribe("ads")?;
    let install = launch()?.sync()?;
    for number in 0..LAUNCHES {
        let shown = number * IMPRESSIONS_PER_LAUNCH..(number + 1) * IMPRESSIONS_PER_LAUNCH;
        let add = |count| Write::add("impressions", (count * count % CAMPAIGNS) as i64, 1);
        launch()?.write(&Vec::from_iter(shown.map(add)))?;
    }
    let device = launch()?;
    let back = device.sync()?;
    ensure!(device.rows("ads")?.len() as u64 == CAMPAIGNS, "the phone's list is wrong");
    wait_until("the phone lets go", || {
        device.sync()?;
        Ok(device.status().map(|it| it.folded == it.saved)?)
    })?;
    let phone_writers = device.status()?.writers;
    drop(device);
    let sizes = std::fs::read_dir(&folder)?.map(|file| Ok(file?.metadata()?.len()));
    Ok(Costs {
        install_bytes_up: install.bytes_up,
        install_bytes_down: install.bytes_down,
        return_bytes_up: back.bytes_up,
        return_bytes_down: back.bytes_down,
        phone_disk_bytes: sizes.sum::<Result<_>>()?,
        phone_writers,
    })
}
