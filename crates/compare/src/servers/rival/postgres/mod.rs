//! PostgreSQL: a primary and a synchronous standby, behind one PgBouncer for each edge. The logic
//! is `pinecrest.sql`.

use std::{fs, path::Path, process::Command, sync::Arc, time::Duration};

use anyhow::Context;
use bytes::Bytes;
use driftwood_lab::load::link::Meter;
use driftwood_packages::postgres::{INITDB_OPTIONS, USER, programs};
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_postgres::{
    Client, Config, NoTls,
    config::SslMode,
    types::{ToSql, Type},
};
use tokio_util::task::AbortOnDropHandle;

use super::{Answer, Batch, Edit, Rival};
use crate::servers::{
    dial::Dialer,
    process::{Servers, port, run_to_end},
    stage::Stage,
};

const PGBOUNCER: &str = "/usr/sbin/pgbouncer";
/// Otherwise a backend gives each reply's memory back to the kernel, and faults it in for the next.
const KEEP_MEMORY: [(&str, &str); 3] = [
    ("MALLOC_TOP_PAD_", "33554432"),
    ("MALLOC_MMAP_THRESHOLD_", "33554432"),
    ("MALLOC_TRIM_THRESHOLD_", "268435456"),
];
/// What a client says, in the clear, to ask for TLS.
const TLS_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];

pub struct Postgres {
    client: Client,
    _driver: AbortOnDropHandle<Result<(), tokio_postgres::Error>>,
}

impl Rival for Postgres {
    /// A roll-up rewrites most counters however few batches it counts, and holds up no phone.
    const ROLL_UP_EVERY: Duration = Duration::from_secs(2);

    fn deploy(stage: &Stage) -> anyhow::Result<Servers> {
        let programs = programs()?;
        if !Path::new(PGBOUNCER).exists() {
            driftwood_packages::install("pgbouncer")?;
        }
        let mut servers = Servers::new(stage)?;
        servers.leave_root_for(USER)?;
        start_databases(&mut servers, &programs, &stage.edge_cores)?;
        fs::write(
            servers.path("users.txt"),
            format!("\"{USER}\" \"{}\"", servers.dialer.password),
        )?;
        for (edge, &core) in (0..).zip(&stage.edge_cores) {
            start_bouncer(&mut servers, edge, core)?;
        }
        Ok(servers)
    }

    async fn connect(dialer: &Dialer, edge: usize, meter: &Arc<Meter>) -> anyhow::Result<Self> {
        Self::join_pool("phones", dialer, edge, meter).await
    }

    async fn connect_operator(dialer: &Dialer) -> anyhow::Result<Self> {
        let operator = Self::join_pool("operators", dialer, 0, &Arc::default()).await?;
        // PgBouncer may answer before the database does.
        operator.client.batch_execute("SELECT").await?;
        Ok(operator)
    }

    async fn sync(&mut self, batch: &Batch, cursor: Option<u32>) -> anyhow::Result<Answer> {
        let sums = batch.sums.iter().map(|&(id, sum)| (id as i32, sum as i32));
        let (ids, sums): (Vec<_>, Vec<_>) = sums.unzip();
        let arguments: [Argument; 5] = [
            (&(batch.phone as i32), Type::INT4),
            (&(batch.number as i32), Type::INT4),
            (&ids, Type::INT4_ARRAY),
            (&sums, Type::INT4_ARRAY),
            (&cursor.map(u32::cast_signed), Type::INT4),
        ];
        let query = "SELECT * FROM sync($1, $2, $3, $4, $5)";
        let rows = self.client.query_typed(query, &arguments).await?;
        let (first, rest) = rows.split_first().context("a sync has no answer")?;
        let capped = first.try_get::<_, Vec<i32>>("capped")?.into_iter().map(i32::cast_unsigned);
        let segments = rest.iter().map(|row| row.try_get::<_, Vec<u8>>("segment").map(Bytes::from));
        Ok(Answer { capped: capped.collect(), segments: segments.collect::<Result<_, _>>()? })
    }

    async fn reset(&mut self, campaigns: usize) -> anyhow::Result<()> {
        let fill = format!("INSERT INTO impressions SELECT generate_series(0, {campaigns} - 1)");
        for statements in
            [include_str!("pinecrest.sql"), &fill, "ANALYZE impressions", "CHECKPOINT"]
        {
            self.client.batch_execute(statements).await?;
        }
        Ok(())
    }

    async fn edit(&mut self, edits: &[Edit<'_>]) -> anyhow::Result<()> {
        let arguments: [Argument; 5] = [
            (&Vec::from_iter(edits.iter().map(|edit| edit.kind)), Type::TEXT_ARRAY),
            (&Vec::from_iter(edits.iter().map(|edit| edit.id as i32)), Type::INT4_ARRAY),
            (&Vec::from_iter(edits.iter().map(|edit| edit.contract as i32)), Type::INT4_ARRAY),
            (&Vec::from_iter(edits.iter().map(|edit| edit.value as i64)), Type::INT8_ARRAY),
            (&Vec::from_iter(edits.iter().map(|edit| edit.payload)), Type::BYTEA_ARRAY),
        ];
        self.client.query_typed("SELECT edit($1, $2, $3, $4, $5)", &arguments).await?;
        Ok(())
    }

    async fn roll_up(&mut self) -> anyhow::Result<()> {
        let statements = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT roll_up(); COMMIT";
        Ok(self.client.batch_execute(statements).await?)
    }

    async fn counts(&mut self) -> anyhow::Result<Vec<u64>> {
        let rows =
            self.client.query_typed("SELECT count FROM impressions ORDER BY id", &[]).await?;
        rows.iter().map(|row| Ok(row.try_get::<_, i64>(0)?.try_into()?)).collect()
    }
}

pub type Argument<'a> = (&'a (dyn ToSql + Sync), Type);

impl Postgres {
    async fn join_pool(
        pool: &str,
        dialer: &Dialer,
        edge: usize,
        meter: &Arc<Meter>,
    ) -> anyhow::Result<Self> {
        // TLS is made here, and not by the driver, so that it is the same as for the other systems.
        let mut socket = dialer.open(edge).await?;
        socket.write_all(&TLS_REQUEST).await?;
        anyhow::ensure!(socket.read_u8().await? == b'S', "PgBouncer refuses TLS");
        let stream = dialer.secure(socket, meter).await?;
        let mut login = Config::new();
        login.user(USER).password(dialer.password.to_string()).dbname(pool);
        let (client, driver) = login.ssl_mode(SslMode::Disable).connect_raw(stream, NoTls).await?;
        Ok(Self { client, _driver: AbortOnDropHandle::new(tokio::spawn(driver)) })
    }
}

/// Each listens only on a socket in its own folder. The primary is started last.
pub fn start_databases(
    servers: &mut Servers,
    programs: &Path,
    cores: &[usize],
) -> anyhow::Result<()> {
    let mut initdb = servers.command(programs.join("initdb"), cores);
    run_to_end(initdb.arg("primary").args(INITDB_OPTIONS))?;
    fs::write(servers.path("primary/postgresql.conf"), include_str!("postgresql.conf"))?;
    run_to_end(servers.command("cp", cores).args(["--archive", "primary", "standby"]))?;
    fs::write(servers.path("standby/standby.signal"), "")?;
    for name in ["standby", "primary"] {
        servers.start(&mut database_command(servers, programs, cores, name), Signal::QUIT)?;
    }
    Ok(())
}

pub fn database_command(
    servers: &Servers,
    programs: &Path,
    cores: &[usize],
    name: &str,
) -> Command {
    let mut command = servers.command(programs.join("postgres"), cores);
    command.arg("-D").arg(servers.path(name)).arg("-k").arg(servers.path(name));
    let primary = servers.path("primary");
    command.arg(format!("--primary_conninfo=user={USER} host='{}'", primary.display()));
    command.envs(KEEP_MEMORY);
    command
}

fn start_bouncer(servers: &mut Servers, edge: u16, core: usize) -> anyhow::Result<()> {
    let keys = &servers.keys;
    let database = format!("host={} dbname=postgres", servers.path("primary").display());
    let settings = format!(
        "{}listen_port = {}\nclient_tls_cert_file = {}\nclient_tls_key_file = {}\n\
         [databases]\nphones = {database}\noperators = {database}\n",
        include_str!("pgbouncer.ini"),
        port(&keys.file().edges[usize::from(edge)].client),
        keys.certificate_path(edge).display(),
        keys.key_path(edge).display(),
    );
    let path = servers.path(&format!("pgbouncer-{edge}.ini"));
    fs::write(&path, settings)?;
    servers.start(servers.command(PGBOUNCER, &[core]).arg(path), Signal::KILL)
}
