//! The tool's end of a phone's process: it gives the orders, and checks each list.

use std::{
    io::{BufRead, BufReader, Write},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::Context;
use driftwood_edge::api::Digests;

use super::handset::{Cost, DEVICE_FOLDER, LIST_FILE, Order};
use crate::{
    load::{
        model::{Impressions, List, Via, Wrong},
        run::{Run, TOKEN_LIFETIME},
    },
    workload::CampaignId,
};

const PROGRAM: &str = "driftwood-handset";

/// A phone that is running. Dropping it kills the process, as a phone's system would.
pub(super) struct Remote<'a> {
    run: &'a Run,
    home: PathBuf,
    process: Child,
}

impl<'a> Remote<'a> {
    /// Starts the phone called `name`, on whatever its folder holds, and says what opening cost.
    pub fn launch(run: &'a Run, name: &str) -> anyhow::Result<(Self, Cost)> {
        let home = run.scratch.disk(name);
        let mut command = Command::new(std::env::current_exe()?.with_file_name(PROGRAM));
        command.arg(run.cores.of_edge(1).to_string()).arg(&home);
        let process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let process = process.with_context(|| {
            format!("cannot start {PROGRAM}: `cargo build --release -p driftwood-lab` makes it")
        })?;
        let mut phone = Self { run, home, process };
        let token = run.signer.mint(name, "phone", 0, TOKEN_LIFETIME);
        let cost = phone.order(&Order::Open(run.cluster.folder().profile(token)?))?;
        Ok((phone, cost))
    }

    pub fn order(&mut self, order: &Order) -> anyhow::Result<Cost> {
        let Child { stdin: Some(input), stdout: Some(output), .. } = &mut self.process else {
            unreachable!("both are piped");
        };
        writeln!(input, "{}", serde_json::to_string(order)?)?;
        let (folder, mut disk_peak_bytes) = (self.home.join(DEVICE_FOLDER), 0);
        let answer = thread::scope(|scope| {
            let answer = scope.spawn(|| BufReader::new(output).lines().next());
            while !answer.is_finished() {
                disk_peak_bytes = disk_peak_bytes.max(folder_bytes(&folder));
                thread::sleep(Duration::from_millis(1));
            }
            answer.join().ok().flatten()
        });
        let cost =
            serde_json::from_str(&answer.context("the phone stopped; its error is above")??)?;
        let disk_left_bytes = folder_bytes(&folder);
        Ok(Cost { disk_peak_bytes: disk_peak_bytes.max(disk_left_bytes), disk_left_bytes, ..cost })
    }

    /// Syncs a phone that has recorded `batch`. Its list must reflect everything before, exactly.
    pub async fn sync(&mut self, batch: &[CampaignId]) -> anyhow::Result<Cost> {
        let (model, own) = (&self.run.model, Impressions::of(batch));
        // An edge shows others' batches a few times a second, and all of them before it answers a read.
        self.run.operator.get::<Digests>(0, "/v1/digests").await?;
        model.agreed();
        let floor = model.floor();
        model.send_impressions(&own);
        let cost = self.order(&Order::Sync)?;
        model.check_list(&self.list()?, &floor, &own).context("a wrong answer")?;
        model.confirm_impressions(&own, Via::Any);
        Ok(cost)
    }

    pub fn list(&mut self) -> anyhow::Result<List> {
        self.order(&Order::Show)?;
        let bytes = std::fs::read(self.home.join(LIST_FILE))?;
        let mut rest = &bytes[..];
        let rows = std::iter::from_fn(|| {
            let (id, after) = rest.split_first_chunk()?;
            let (length, after) = after.split_first_chunk()?;
            let payload;
            (payload, rest) = after.split_at_checked(usize::from_le_bytes(*length))?;
            Some((i64::from_le_bytes(*id), payload))
        });
        let model = &self.run.model;
        let ad = |(id, payload)| Ok::<_, Wrong>((model.campaign(id)?, model.payload(payload)?));
        List::of(&self.run.plan, rows.map(ad)).context("a wrong answer")
    }
}

impl Drop for Remote<'_> {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn folder_bytes(folder: &Path) -> u64 {
    let files = std::fs::read_dir(folder).into_iter().flatten();
    files.flat_map(|file| file?.metadata()).map(|file| file.len()).sum()
}
