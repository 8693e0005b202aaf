//! The floor: the least that a server could do for a sync.
//!
//! It shakes hands as an edge does, appends the upload to a log, and once that is on disk sends a
//! ready-made reply. As many phones as in Driftwood then fetch a pack, which it sends from a file
//! over a second connection, without TLS. It has no HTTP, no token, no second copy and no idea what it is storing.

mod log;
mod server;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use anyhow::Context;
use driftwood_flow::App;
use driftwood_lab::{
    load::{cluster::APP_SQL, findings::Finding, link::Meter, phone::Packer, score::Score},
    workload::{Plan, PlannedPhone, PlannedSync},
};
use driftwood_protocol::Updates;
use rustix::process::Signal;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

pub use self::server::{FloorOptions, serve_floor};
use super::{
    dial::{Dialer, once_started},
    gauge,
    play::{self, Fleet},
    point::Point,
    process::Servers,
    stage::Stage,
};

/// One process on each edge's core. They keep nothing that matters, so they serve every rate.
pub struct Floor {
    servers: Servers,
    sizes: Sizes,
}

/// What the floor sends.
#[derive(Clone, Copy)]
pub struct Sizes {
    reply_bytes: usize,
    pack_bytes: usize,
    /// The share of syncs that fetch the pack.
    pack_share: f64,
}

impl Sizes {
    /// Every sync fetches the pack, unless that is empty.
    pub fn given(reply_bytes: usize, pack_bytes: usize) -> Self {
        Self { reply_bytes, pack_bytes, pack_share: f64::from(pack_bytes > 0) }
    }

    /// As many bytes as Driftwood sent at this point, inside TLS and outside it.
    pub fn like(point: &Point) -> Option<Self> {
        let (pack_share, pack_bytes) = (point.pack_share?, point.pack_bytes_mean.unwrap_or(0.0));
        let reply_bytes = without_tls(point.bytes_down_mean? - pack_share * pack_bytes);
        Some(Self { reply_bytes, pack_bytes: pack_bytes as usize, pack_share })
    }
}

/// The size of a reply that takes `wire_bytes` with its handshake and the headers of its records.
fn without_tls(wire_bytes: f64) -> usize {
    const HANDSHAKE_BYTES: f64 = 800.0;
    const RECORD_SHARE: f64 = 16_384.0 / (16_384.0 + 22.0);
    ((wire_bytes - HANDSHAKE_BYTES) * RECORD_SHARE).max(1.0) as usize
}

/// A reply or a pack, as both ends know it. It is never empty, since a reply's coming is the receipt.
fn content(bytes: usize) -> Vec<u8> {
    (0..bytes.max(1)).map(|place| (place % 251) as u8).collect()
}

impl Floor {
    pub fn start(stage: &Stage, sizes: Sizes) -> anyhow::Result<Self> {
        let mut servers = Servers::new(stage)?;
        // This path stays good if the program is rebuilt during the run.
        let program = format!("/proc/{}/exe", std::process::id());
        for edge in 0..stage.edge_cores.len() {
            let mut command = servers.command(&program, stage.cores.allowed(edge));
            command.arg("floor").arg(servers.keys.path()).arg(servers.path(&format!("log-{edge}")));
            command
                .args([edge, sizes.reply_bytes, sizes.pack_bytes].map(|number| number.to_string()));
            servers.start(&mut command, Signal::KILL)?;
        }
        Ok(Self { servers, sizes })
    }

    pub fn play(&self, stage: &Stage, plan: Plan) -> anyhow::Result<Point> {
        let impressions = App::from_sql(APP_SQL)?.find("impressions").context("no impressions")?;
        let phones = Arc::new(Phones {
            score: Score::new(&plan),
            packer: Packer::new(impressions, plan.campaign_count()),
            plan,
            dialer: self.servers.dialer.clone(),
            reply: content(self.sizes.reply_bytes),
            pack: content(self.sizes.pack_bytes),
            pack_share: self.sizes.pack_share,
            syncs: AtomicU64::new(0),
        });
        stage.run(async {
            for edge in 0..phones.plan.edges() {
                once_started(async || phones.exchange(edge, &[], &Arc::default()).await)
                    .await
                    .map_err(|error| self.servers.explain(error))?;
            }
            let line = play::line_up(&*phones);
            let ((), reading) = gauge::measure(stage, play::load(&phones, line)).await;
            Ok(Point::new(&phones.plan, &phones.score, reading, None))
        })
    }
}

struct Phones {
    plan: Plan,
    score: Score,
    dialer: Dialer,
    reply: Vec<u8>,
    pack: Vec<u8>,
    pack_share: f64,
    /// How many have had their reply.
    syncs: AtomicU64,
    packer: Packer,
}

impl Fleet for Phones {
    type Phone = ();

    fn plan(&self) -> &Plan {
        &self.plan
    }

    fn score(&self) -> &Score {
        &self.score
    }

    fn phone(&self, _: &PlannedPhone) {}

    /// A lost reply is not played: Driftwood's mean size already has those bytes in it.
    async fn sync(
        &self,
        (): &mut (),
        sync: &PlannedSync,
        meter: &Arc<Meter>,
    ) -> anyhow::Result<Instant> {
        self.exchange(sync.edge, &self.upload(sync), meter).await?;
        let packs_in = |syncs: u64| (syncs as f64 * self.pack_share).round();
        let before = self.syncs.fetch_add(1, Relaxed);
        if packs_in(before + 1) > packs_in(before) {
            self.fetch_pack(sync.edge, meter).await?;
        }
        Ok(Instant::now())
    }
}

impl Phones {
    /// The batch as a phone encodes it for Driftwood.
    fn upload(&self, sync: &PlannedSync) -> Vec<u8> {
        let batch = self.plan.batch(sync);
        let parts = batch.chunks(Updates::COUNT_MAX).map(|part| self.packer.encode(part));
        parts.collect::<Vec<_>>().concat()
    }

    async fn exchange(&self, edge: usize, upload: &[u8], meter: &Arc<Meter>) -> anyhow::Result<()> {
        let mut stream = self.dialer.secure(self.dialer.open(edge).await?, meter).await?;
        stream.write_all(&[&(upload.len() as u32).to_be_bytes(), upload].concat()).await?;
        stream.flush().await?;
        self.receive(edge, stream, &self.reply).await
    }

    async fn fetch_pack(&self, edge: usize, meter: &Meter) -> anyhow::Result<()> {
        let mut socket = self.dialer.open(edge).await?;
        socket.write_u8(server::PACK_REQUEST).await?;
        self.receive(edge, socket, &self.pack).await?;
        meter.down.fetch_add(self.pack.len() as u64, Relaxed);
        meter.packs.fetch_add(self.pack.len() as u64, Relaxed);
        Ok(())
    }

    async fn receive(
        &self,
        edge: usize,
        mut stream: impl AsyncRead + Unpin,
        whole: &[u8],
    ) -> anyhow::Result<()> {
        let mut received = vec![0; whole.len().min(128 << 10)];
        for expected in whole.chunks(received.len()) {
            stream.read_exact(&mut received[..expected.len()]).await?;
            if received[..expected.len()] != *expected {
                self.score.found(
                    Finding::BadReply,
                    format_args!("a phone at edge {edge}"),
                    "the reply is damaged",
                );
            }
        }
        Ok(())
    }
}
