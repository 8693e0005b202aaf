//! Redis: a primary and a replica, both with `appendfsync always`. The logic is `pinecrest.lua`.

use std::{fs, path::Path, sync::Arc, time::Duration};

use driftwood_lab::load::link::Meter;
use redis::{
    AsyncConnectionConfig, Cmd, FromRedisValue, Pipeline, RedisConnectionInfo,
    aio::MultiplexedConnection,
};
use rustix::process::Signal;
use tokio_util::task::AbortOnDropHandle;

use super::{Answer, Batch, Edit, Rival};
use crate::servers::{
    dial::Dialer,
    process::{Servers, port},
    stage::Stage,
};

const PROGRAM: &str = "/usr/bin/redis-server";

pub struct Redis {
    connection: MultiplexedConnection,
    _driver: AbortOnDropHandle<()>,
}

impl Rival for Redis {
    /// A roll-up holds up every phone, so each must be short.
    const ROLL_UP_EVERY: Duration = Duration::from_millis(500);

    fn deploy(stage: &Stage) -> anyhow::Result<Servers> {
        if !Path::new(PROGRAM).exists() {
            driftwood_packages::install("redis-server")?;
        }
        let mut servers = Servers::new(stage)?;
        fs::write(servers.path("redis.conf"), include_str!("redis.conf"))?;
        let (addresses, password) =
            (servers.keys.file().edges[0].clone(), servers.dialer.password.to_string());
        for (name, address) in [("primary", &addresses.client), ("replica", &addresses.peer)] {
            fs::create_dir(servers.path(name))?;
            let mut command = servers.command(PROGRAM, &stage.edge_cores);
            command.args(["redis.conf", "--dir", name, "--tls-port", port(address)]);
            command.arg("--tls-cert-file").arg(servers.keys.certificate_path(0));
            command.arg("--tls-key-file").arg(servers.keys.key_path(0));
            command.arg("--tls-ca-cert-file").arg(servers.keys.ca_path());
            command.args(["--requirepass", &password, "--masterauth", &password]);
            if name == "replica" {
                command.args(["--replicaof", "127.0.0.1", port(&addresses.client)]);
            }
            servers.start(&mut command, Signal::KILL)?;
        }
        Ok(servers)
    }

    async fn connect(dialer: &Dialer, _: usize, meter: &Arc<Meter>) -> anyhow::Result<Self> {
        let stream = dialer.secure(dialer.open(0).await?, meter).await?;
        let login = RedisConnectionInfo::default().set_password(dialer.password.to_string());
        let login = login.set_skip_set_lib_name();
        let patient = AsyncConnectionConfig::new().set_response_timeout(None);
        let (connection, driver) =
            MultiplexedConnection::new_with_config(&login, stream, patient).await?;
        Ok(Self { connection, _driver: AbortOnDropHandle::new(tokio::spawn(driver)) })
    }

    async fn sync(&mut self, batch: &Batch, cursor: Option<u32>) -> anyhow::Result<Answer> {
        let mut packed = Vec::new();
        rmp::encode::write_array_len(&mut packed, 2 * batch.sums.len() as u32)?;
        for number in batch.sums.iter().flat_map(|&(id, sum)| [id.into(), sum]) {
            rmp::encode::write_uint(&mut packed, number)?;
        }
        // One transaction, so that the list is the one that the batch was held against. The
        // segments are read outside the script, which would copy them twice more.
        let mut commands = redis::pipe();
        commands.cmd("MULTI").ignore();
        commands.add_command(call("sync")).arg((batch.phone, batch.number, packed)).ignore();
        commands.cmd("LRANGE").arg(("segments", cursor.unwrap_or(u32::MAX), -1)).ignore();
        let (capped, segments) = self.on_both(commands.cmd("EXEC")).await?;
        Ok(Answer { segments, capped })
    }

    async fn reset(&mut self, campaigns: usize) -> anyhow::Result<()> {
        let mut commands = redis::pipe();
        commands.cmd("FLUSHALL").ignore();
        commands.cmd("FUNCTION").arg(("LOAD", "REPLACE", include_str!("pinecrest.lua"))).ignore();
        self.on_both(commands.add_command(call("create")).arg(campaigns)).await
    }

    async fn edit(&mut self, edits: &[Edit<'_>]) -> anyhow::Result<()> {
        let mut command = call("edit");
        for edit in edits {
            command.arg((edit.kind, edit.id, edit.contract, edit.value, edit.payload));
        }
        Ok(command.query_async(&mut self.connection).await?)
    }

    async fn roll_up(&mut self) -> anyhow::Result<()> {
        Ok(call("roll_up").query_async(&mut self.connection).await?)
    }

    async fn counts(&mut self) -> anyhow::Result<Vec<u64>> {
        Ok(call("counts").query_async(&mut self.connection).await?)
    }
}

impl Redis {
    /// Gives the one answer that is not ignored, once the replica has the writes too.
    async fn on_both<T: FromRedisValue>(&mut self, commands: &mut Pipeline) -> anyhow::Result<T> {
        let commands = commands.cmd("WAIT").arg((1, 0));
        let (answer, replicas): (T, u32) = commands.query_async(&mut self.connection).await?;
        anyhow::ensure!(replicas == 1, "there is no second copy");
        Ok(answer)
    }
}

/// A call of a function in `pinecrest.lua`.
fn call(function: &str) -> Cmd {
    let mut command = redis::cmd("FCALL");
    command.arg((function, 0));
    command
}
