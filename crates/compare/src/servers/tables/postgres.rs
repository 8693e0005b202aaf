//! A primary and a synchronous standby. Clients use a Unix socket, with no TLS and no token, and
//! there is no view to keep up.

use std::{fs, path::Path, pin::pin, process::Command};

use anyhow::Result;
use bytes::Bytes;
use driftwood_packages::postgres::{USER, programs};
use futures_util::SinkExt;
use rustix::process::Signal;
use tokio::runtime::{Builder, Runtime};
use tokio_postgres::{Client, Config, NoTls, Row, types::Type};

use super::{Campaign, System, patiently, seconds};
use crate::servers::{
    process::Servers,
    rival::postgres::{Argument, database_command, start_databases},
    stage::Stage,
};

const TABLE: &str = "CREATE TABLE campaigns (id BIGINT PRIMARY KEY, contract BIGINT NOT NULL, \
    cap BIGINT NOT NULL, payload BYTEA NOT NULL)";

pub struct Databases {
    servers: Servers,
    primary: Command,
}

/// A connection whose calls block.
pub struct Connection {
    client: Client,
    runtime: Runtime,
}

impl Databases {
    pub fn start(stage: &Stage) -> Result<Self> {
        let (programs, cores) = (programs()?, Vec::from_iter(stage.server_cores()));
        let mut servers = Servers::new(stage)?;
        servers.leave_root_for(USER)?;
        start_databases(&mut servers, &programs, &cores)?;
        let primary = database_command(&servers, &programs, &cores, "primary");
        let databases = Self { servers, primary };
        databases.await_primary()?.query(TABLE, &[])?;
        Ok(databases)
    }

    fn await_primary(&self) -> Result<Connection> {
        patiently(|| self.connect()).map_err(|error| self.servers.explain(error))
    }
}

impl Connection {
    fn query(&self, sql: &str, arguments: &[Argument]) -> Result<Vec<Row>> {
        Ok(self.runtime.block_on(self.client.query_typed(sql, arguments))?)
    }
}

impl System for Databases {
    type Client = Connection;

    fn connect(&self) -> Result<Connection> {
        let (runtime, mut login) =
            (Builder::new_current_thread().enable_all().build()?, Config::new());
        login.user(USER).dbname("postgres").host_path(self.servers.path("primary"));
        let (client, driver) = runtime.block_on(login.connect(NoTls))?;
        runtime.spawn(driver);
        Ok(Connection { client, runtime })
    }

    fn import(&self, csv: &Path) -> Result<()> {
        let (Connection { client, runtime }, file) = (self.connect()?, Bytes::from(fs::read(csv)?));
        runtime.block_on(async {
            let mut sink = pin!(client.copy_in("COPY campaigns FROM STDIN CSV HEADER").await?);
            for chunk in file.chunks(1 << 16) {
                sink.send(file.slice_ref(chunk)).await?;
            }
            Ok(sink.finish().await.map(drop)?)
        })
    }

    fn insert(client: &mut Connection, campaign: &Campaign) -> Result<()> {
        let Campaign { id, contract, cap, payload } = campaign;
        let values: [Argument; 4] =
            [(id, Type::INT8), (contract, Type::INT8), (cap, Type::INT8), (payload, Type::BYTEA)];
        client.query("INSERT INTO campaigns VALUES ($1, $2, $3, $4)", &values).map(drop)
    }

    fn set_caps(client: &mut Connection, ids: &[i64], cap: i64) -> Result<()> {
        let values: [Argument; 2] = [(&cap, Type::INT8), (&ids, Type::INT8_ARRAY)];
        client.query("UPDATE campaigns SET cap = $1 WHERE id = ANY($2)", &values).map(drop)
    }

    fn restart(&mut self) -> Result<f64> {
        self.servers.stop_last(Signal::INT)?;
        seconds(|| {
            self.servers.start(&mut self.primary, Signal::QUIT)?;
            self.await_primary()?.query("SELECT * FROM campaigns WHERE id = 0", &[]).map(drop)
        })
    }

    fn resident_bytes(&self) -> Option<u64> {
        None
    }

    fn campaigns(&self) -> Result<Vec<Campaign>> {
        let rows = self.connect()?.query("SELECT * FROM campaigns ORDER BY id", &[])?;
        let campaign = |row: Row| Campaign {
            id: row.get(0),
            contract: row.get(1),
            cap: row.get(2),
            payload: row.get(3),
        };
        Ok(rows.into_iter().map(campaign).collect())
    }
}
