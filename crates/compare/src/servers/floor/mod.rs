//! The floor: the least that a server could do for a sync.
//!
//! It shakes hands as an edge does, appends the upload to a log, and once that is on disk sends a
//! ready-made reply. It has no HTTP, no token, no second copy and no idea what it is storing.

mod log;
mod server;

use std::{sync::Arc, time::Instant};

use anyhow::Context;
use driftwood_flow::{App, RelationId};
use driftwood_lab::{
    load::{cluster::APP_SQL, link::Meter, score::Score},
    workload::{Plan, PlannedPhone, PlannedSync},
};
use driftwood_lattice::Lane;
use driftwood_protocol::{Cell, Update, Updates};
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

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
    reply_bytes: usize,
}

/// The size of a reply that takes `wire_bytes` with its handshake and the headers of its records.
pub fn without_tls(wire_bytes: f64) -> usize {
    const HANDSHAKE_BYTES: f64 = 800.0;
    const RECORD_SHARE: f64 = 16_384.0 / (16_384.0 + 22.0);
    ((wire_bytes - HANDSHAKE_BYTES) * RECORD_SHARE).max(1.0) as usize
}

/// The reply, as both ends know it. It is never empty, since its coming is the receipt.
fn reply(bytes: usize) -> Vec<u8> {
    (0..bytes.max(1)).map(|place| (place % 251) as u8).collect()
}

impl Floor {
    pub fn start(stage: &Stage, reply_bytes: usize) -> anyhow::Result<Self> {
        let mut servers = Servers::new(stage)?;
        // This path stays good if the program is rebuilt during the run.
        let program = format!("/proc/{}/exe", std::process::id());
        for edge in 0..stage.edge_cores.len() {
            let mut command = servers.command(&program, stage.cores.allowed(edge));
            command.arg("floor").arg(servers.keys.path()).arg(servers.path(&format!("log-{edge}")));
            command.args([edge, reply_bytes].map(|number| number.to_string()));
            servers.start(&mut command, Signal::KILL)?;
        }
        Ok(Self { servers, reply_bytes })
    }

    pub fn play(&self, stage: &Stage, plan: Plan) -> anyhow::Result<Point> {
        let impressions = App::from_sql(APP_SQL)?.find("impressions").context("no impressions")?;
        let (dialer, reply) = (self.servers.dialer.clone(), reply(self.reply_bytes));
        let phones =
            Arc::new(Phones { score: Score::new(&plan), plan, dialer, reply, impressions });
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
    impressions: RelationId,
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
        Ok(Instant::now())
    }
}

impl Phones {
    /// The batch as a phone encodes it for Driftwood.
    fn upload(&self, sync: &PlannedSync) -> Vec<u8> {
        let cell = |id| Cell { tally: self.impressions, lane: Lane::Up, key: i64::from(id).into() };
        let batch = self.plan.batch(sync);
        let updates = Vec::from_iter(batch.iter().map(|&id| Update { cell: cell(id), amount: 1 }));
        let parts = updates.chunks(Updates::COUNT_MAX).map(|part| Updates::pack(part).encode());
        parts.collect::<Vec<_>>().concat()
    }

    async fn exchange(&self, edge: usize, upload: &[u8], meter: &Arc<Meter>) -> anyhow::Result<()> {
        let mut stream = self.dialer.secure(self.dialer.open(edge).await?, meter).await?;
        stream.write_all(&[&(upload.len() as u32).to_be_bytes(), upload].concat()).await?;
        stream.flush().await?;
        let mut received = vec![0; self.reply.len().min(64 << 10)];
        for expected in self.reply.chunks(received.len()) {
            stream.read_exact(&mut received[..expected.len()]).await?;
            if received[..expected.len()] != *expected {
                self.score.wrong(format_args!("a phone at edge {edge}"), "the reply is damaged");
            }
        }
        Ok(())
    }
}
