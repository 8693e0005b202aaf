//! A real phone in a process of its own: the shipped library, on its own disk, always open.
//!
//! The process keeps nothing but the library's folder, and ends when its input does. Invariant:
//! the tool knows how many impressions the phone has saved, give or take the batch that a crash
//! interrupted. So a batch is recorded exactly once, and a phone that forgets one is caught.

use std::{
    io::{self, BufReader, Read},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail};
use driftwood::{App, Config, Device, Error, Row};
use driftwood_edge::cluster::Profile;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::task::spawn_blocking;

use super::{
    Attempt, Fetched, SILENCE, Setback,
    real::{list_of, record_impressions},
};
use crate::{
    load::{
        cluster::APP_SQL,
        link::Relay,
        model::{List, Wrong},
        run::Run,
    },
    workload::CampaignId,
};

/// The tool's end. Dropping it kills the process, as a phone's system would.
pub(super) struct Process {
    child: Arc<Mutex<Child>>,
    /// The impressions that the phone has said are saved.
    saved: u64,
    /// Only if its syncs have links.
    relay: Option<Relay>,
}

#[derive(Serialize, Deserialize)]
enum Order {
    /// Answered with how many impressions the phone has saved.
    Count,
    Record(Vec<CampaignId>),
    /// Answered with a [`Tried`].
    SyncAt(String),
    /// Answered with the rows of the list.
    Show,
}

#[derive(Serialize, Deserialize)]
enum Tried {
    Served { safe: bool, current: bool, bytes_down: u64, bytes_up: u64 },
    Unavailable(Option<Duration>),
    Refused(String),
}

impl Process {
    /// Starts the phone on whatever `home` holds, which must be `saved` impressions.
    pub fn launch(
        home: PathBuf,
        profile: Profile,
        saved: u64,
        relay: Option<Relay>,
    ) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["attach", "phone"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().context("cannot start a phone")?;
        let proxy = relay.as_ref().map(Relay::url);
        send(child.stdin.as_mut().expect("it is piped"), &(home, profile, proxy))?;
        Ok(Self { child: Arc::new(Mutex::new(child)), saved, relay })
    }

    pub async fn record(&mut self, batch: Vec<CampaignId>) -> anyhow::Result<()> {
        let (before, after) = (self.saved, self.saved + batch.len() as u64);
        match self.order::<u64>(Order::Count).await? {
            saved if saved == after => {}
            saved if saved == before => self.order(Order::Record(batch)).await?,
            saved => bail!("it had saved {before} impressions, and now has {saved}"),
        }
        self.saved = after;
        Ok(())
    }

    /// One connection to one edge.
    pub async fn attempt(&self, run: &Run, attempt: &Attempt<'_>) -> Result<Fetched, Setback> {
        let url = run.cluster.folder().file().edges[attempt.edge].url();
        let floor = run.model.floor_at(attempt.edge);
        self.relay.iter().for_each(|relay| relay.switch_to(attempt.link));
        match self.order(Order::SyncAt(url)).await.map_err(Setback::Tool)? {
            Tried::Unavailable(retry_after) => {
                Err(Setback::retry("real phone", "unavailable", retry_after))
            }
            Tried::Refused(why) => Err(Wrong(why).into()),
            Tried::Served { safe, current, bytes_down, bytes_up } => {
                if self.relay.is_none() {
                    attempt.link.count(bytes_down, bytes_up);
                }
                Setback::of_report(attempt.link, safe, current)?;
                Ok(Some((self.list(run).await.map_err(Setback::Tool)??, floor)))
            }
        }
    }

    pub async fn list(&self, run: &Run) -> anyhow::Result<Result<List, Wrong>> {
        let rows: Vec<Row> = self.order(Order::Show).await?;
        Ok(list_of(run, rows.into_iter()))
    }

    async fn order<T: DeserializeOwned + Send + 'static>(&self, order: Order) -> anyhow::Result<T> {
        let child = self.child.clone();
        let exchange = move || {
            let Child { stdin: Some(input), stdout: Some(output), .. } = &mut *child.lock() else {
                unreachable!("both are piped");
            };
            send(input, &order)?;
            receive(output)
        };
        spawn_blocking(exchange).await?.context("its process stopped; the error is above")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // One that is busy with an order ends when that does, since its input is then closed.
        if let Some(mut child) = self.child.try_lock() {
            _ = child.kill();
            _ = child.wait();
        }
    }
}

/// The phone's end: carries out orders until standard input ends.
pub fn serve() -> anyhow::Result<()> {
    let (input, output) = (&mut BufReader::new(io::stdin()), &mut io::stdout());
    let (home, Profile { edges, ca, token }, proxy): (PathBuf, _, _) = receive(input)?;
    let mut config = Config::new(App::from_sql(APP_SQL)?, edges, ca, token);
    config.store.witness_folder = home.join("no-backup");
    config.retry.silence = SILENCE;
    config.proxy = proxy;
    let device = Device::open(home.join("device"), config)?;
    device.subscribe("ads")?;
    while let Ok(order) = receive(input) {
        match order {
            Order::Count => send(output, &device.status()?.saved)?,
            Order::Record(batch) => {
                record_impressions(&device, &batch)?;
                send(output, &())?;
            }
            Order::SyncAt(url) => send(output, &sync_at(&device, &url)?)?,
            Order::Show => send(output, &device.rows("ads")?)?,
        }
    }
    Ok(())
}

fn sync_at(device: &Device, url: &str) -> Result<Tried, Error> {
    match device.sync_at(url) {
        Ok(driftwood::SyncReport { safe, current, bytes_down, bytes_up, .. }) => {
            Ok(Tried::Served { safe, current, bytes_down, bytes_up })
        }
        Err(Error::Unavailable { retry_after, .. }) => Ok(Tried::Unavailable(retry_after)),
        Err(error @ (Error::Refused { .. } | Error::Unauthorized { .. })) => {
            Ok(Tried::Refused(error.to_string()))
        }
        Err(error) => Err(error),
    }
}

fn send(pipe: &mut impl io::Write, message: &impl Serialize) -> anyhow::Result<()> {
    let bytes = postcard::to_stdvec(message)?;
    pipe.write_all(&u32::try_from(bytes.len())?.to_le_bytes())?;
    pipe.write_all(&bytes)?;
    Ok(pipe.flush()?)
}

fn receive<T: DeserializeOwned>(pipe: &mut impl Read) -> anyhow::Result<T> {
    let mut length = [0; 4];
    pipe.read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    pipe.read_exact(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}
