//! A real phone: the shipped library, on a disk of its own, through its public API alone.
//!
//! Its folder is open only around a sync, so each sync also shows that the disk held everything.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use anyhow::Context;
use driftwood::{Config, Device, Error, Row, Value, Write};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::spawn_blocking,
};
use tokio_util::task::AbortOnDropHandle;

use super::{Attempt, Errand, Fetched, SILENCE, Setback};
use crate::{
    load::{
        link::Relay,
        model::{Floor, List, Wrong},
        run::Run,
    },
    workload::{CampaignId, PhoneId, PlannedSync},
};

/// Pinecrest's `max_keys`, so that each call fits in a batch.
const ADDS_PER_CALL: usize = 20_000;

/// Saves one impression of each of the `campaigns`.
pub(super) fn record_impressions(device: &Device, campaigns: &[CampaignId]) -> anyhow::Result<()> {
    let add = |&id: &CampaignId| Write::add("impressions", i64::from(id), 1);
    for call in campaigns.chunks(ADDS_PER_CALL) {
        device.write(&Vec::from_iter(call.iter().map(add)))?;
    }
    Ok(())
}

pub(super) struct Real {
    home: Home,
    device: Option<Device>,
    /// Only if its syncs have links.
    relay: Option<Relay>,
    /// From before the first attempt that could have brought a piece of the list.
    floor: Option<Floor>,
}

/// All that it takes to open the phone.
#[derive(Clone)]
struct Home {
    folder: PathBuf,
    config: Config,
    view: String,
}

impl Real {
    pub fn new(run: &Run, id: PhoneId, token: String) -> anyhow::Result<Self> {
        let profile = run.cluster.folder().profile(token)?;
        let mut config = Config::new(run.app.app.clone(), profile.edges, profile.ca, profile.token);
        config.store.witness_folder = run.scratch.witness("phones");
        config.retry.silence = SILENCE;
        let relay = run.plan.has_link(id).then(Relay::start).transpose()?;
        config.proxy = relay.as_ref().map(Relay::url);
        let view = run.app.app[run.app.ads].name.clone();
        let home = Home { folder: run.scratch.disk(&format!("phone-{id}")), config, view };
        Ok(Self { home, device: None, relay, floor: None })
    }

    pub async fn list(&self, run: &Arc<Run>) -> anyhow::Result<Result<List, Wrong>> {
        let (home, run) = (self.home.clone(), run.clone());
        spawn_blocking(move || Ok(list(&run, &home.open()?)?)).await?
    }

    pub async fn begin(
        &mut self,
        sync: &PlannedSync,
        batch: Vec<CampaignId>,
        errand: Errand,
    ) -> anyhow::Result<()> {
        let (home, restored) = (self.home.clone(), sync.restored);
        let record = move || {
            let backup = home.folder.with_extension("backup");
            if restored {
                fs::remove_dir_all(&home.folder)?;
                fs::rename(&backup, &home.folder)?;
            }
            let device = home.open()?;
            record_impressions(&device, &batch)?;
            if !errand.back_up {
                return anyhow::Ok(device);
            }
            drop(device);
            copy_folder(&home.folder, &backup)?;
            Ok(home.open()?)
        };
        self.device = Some(spawn_blocking(record).await?.context("a real phone cannot write")?);
        Ok(())
    }

    /// One connection to one edge.
    pub async fn attempt(
        &mut self,
        run: &Arc<Run>,
        attempt: &Attempt<'_>,
    ) -> Result<Fetched, Setback> {
        let device = self.device.clone().expect("a sync has begun");
        let edge = &run.cluster.folder().file().edges[attempt.edge];
        self.relay.iter().for_each(|relay| relay.switch_to(attempt.link));
        if attempt.lose_reply {
            let (url, _relay) = deaf_relay(edge.client.clone()).await.map_err(Setback::tool)?;
            _ = spawn_blocking(move || device.sync_at(&url)).await.map_err(Setback::tool)?;
            return Err(Setback::ReplyLost);
        }
        let floor =
            self.floor.clone().into_iter().fold(run.model.floor_at(attempt.edge), Floor::or_older);
        let (url, received) = (edge.url(), || attempt.link.meter.down.load(Relaxed));
        let received_before = received();
        let report = spawn_blocking(move || device.sync_at(&url)).await.map_err(Setback::tool)?;
        // Without a relay, what a failed attempt received is not known.
        if self.relay.is_none() || received() > received_before {
            self.floor = Some(floor.clone());
        }
        let report = report?;
        if self.relay.is_none() {
            attempt.link.count(report.bytes_down, report.bytes_up);
        }
        Setback::of_report(attempt.link, report.safe, report.current)?;
        let (run, device) = (run.clone(), self.device.take().expect("a sync has begun"));
        self.floor = None;
        let list =
            spawn_blocking(move || list(&run, &device)).await.map_err(Setback::tool)???;
        Ok(Some((list, floor)))
    }
}

impl Home {
    fn open(&self) -> Result<Device, Error> {
        let device = Device::open(&self.folder, self.config.clone())?;
        device.subscribe(self.view.as_str())?;
        Ok(device)
    }
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable { retry_after, .. } => {
                Self::retry("real phone", "unavailable", retry_after)
            }
            Error::Refused { .. } | Error::Unauthorized { .. } => Wrong::from_error(error).into(),
            _ => Self::tool(error),
        }
    }
}

fn list(run: &Run, device: &Device) -> Result<Result<List, Wrong>, Error> {
    device.read(run.app.app[run.app.ads].name.as_str(), |rows| list_of(run, rows.iter()))
}

/// The list that the library's rows of `ads` show.
pub(super) fn list_of(run: &Run, rows: impl Iterator<Item = Row>) -> Result<List, Wrong> {
    let ad = |row: Row| match &*row {
        [Value::Int(id), Value::Bytes(payload)] => {
            Ok((run.model.campaign(*id)?, run.model.payload(payload)?))
        }
        _ => Err(Wrong(format!("{row:?} is not an id and a payload"))),
    };
    List::of(&run.plan, rows.map(ad))
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    fs::read_dir(from)?.try_for_each(|file| {
        let file = file?;
        fs::copy(file.path(), to.join(file.file_name())).map(drop)
    })
}

/// A URL at which one connection reaches `edge`, and is cut as soon as the edge answers a request.
///
/// In TLS 1.3 the client's second turn holds its request, and edges send no session tickets. So
/// whatever the edge sends after that turn is the answer.
async fn deaf_relay(edge: String) -> io::Result<(String, AbortOnDropHandle<io::Result<()>>)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("https://{}", listener.local_addr()?);
    let relay = async move {
        let (mut phone, _) = listener.accept().await?;
        let mut edge = TcpStream::connect(edge).await?;
        let (mut up, mut down) = (vec![0; 16 << 10], vec![0; 16 << 10]);
        let (mut greeted, mut asked) = (false, false);
        loop {
            tokio::select! {
                read = phone.read(&mut up) => match read? {
                    0 => return Ok(()),
                    count => {
                        edge.write_all(&up[..count]).await?;
                        asked = greeted;
                    }
                },
                read = edge.read(&mut down) => match read? {
                    count if count == 0 || asked => return Ok(()),
                    count => {
                        phone.write_all(&down[..count]).await?;
                        greeted = true;
                    }
                },
            }
        }
    };
    Ok((url, AbortOnDropHandle::new(tokio::spawn(relay))))
}
