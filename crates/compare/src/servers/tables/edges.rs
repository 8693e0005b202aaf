//! Three edges of the shipped command, with their witnesses on disk. Clients use the first.

use std::{
    fs,
    net::TcpStream,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use driftwood_client::{
    Client, Profile,
    api::{Durability, JsonRow},
};
use driftwood_lab::load::cluster::{APP_SQL, Usage};
use rustix::process::Signal;
use serde_json::{Value, from_value, json};

use super::{CONTRACTS, Campaign, System, patiently, seconds};
use crate::servers::{
    process::{Servers, run_to_end},
    stage::Stage,
};

pub struct Edges {
    servers: Servers,
    program: PathBuf,
    cores: Vec<usize>,
}

impl Edges {
    pub fn start(stage: &Stage, program: PathBuf) -> Result<Self> {
        ensure!(program.exists(), "there is no {}: name one with --driftwood", program.display());
        let (servers, cores) = (Servers::new(stage)?, Vec::from_iter(stage.server_cores()));
        fs::write(servers.path("app.sql"), APP_SQL)?;
        let mut edges = Self { servers, program, cores };
        (0..stage.edge_cores.len()).rev().try_for_each(|edge| edges.launch(edge))?;
        edges.await_first()?;
        let contract = |id| insertion("contracts", &json!({ "id": id, "active": id % 5 != 4 }));
        write(&mut edges.connect()?, (0..CONTRACTS).map(contract))?;
        Ok(edges)
    }

    fn launch(&mut self, edge: usize) -> Result<()> {
        let mut command = self.servers.command(&self.program, &self.cores);
        command.args(["serve", "app.sql", "--cluster=keys"]);
        command.args([format!("--edge={edge}"), format!("--witness=witness-{edge}")]);
        self.servers.start(&mut command, Signal::KILL)
    }

    fn await_first(&self) -> Result<()> {
        let answered = patiently(|| {
            // A client that is refused would pause for longer.
            TcpStream::connect(&self.servers.keys.file().edges[0].client)?;
            Ok(self
                .connect()?
                .read(&from_value(json!({ "relation": "contracts", "key": [0] }))?)?)
        });
        answered.map(drop).map_err(|error| self.servers.explain(error))
    }
}

impl System for Edges {
    type Client = Client;

    fn connect(&self) -> Result<Client> {
        let profile = Profile::load(&self.servers.keys.operator_profile_path())?;
        let mut client = Client::only_at(&profile, 0)?.insisting_on_safe();
        client.ready()?;
        Ok(client)
    }

    fn import(&self, csv: &Path) -> Result<()> {
        let mut command = Command::new(&self.program);
        command.args(["import", "campaigns", "--at=0"]).arg(csv);
        run_to_end(command.arg("--profile").arg(self.servers.keys.operator_profile_path()))
    }

    fn insert(client: &mut Client, campaign: &Campaign) -> Result<()> {
        let Campaign { id, contract, cap, payload } = campaign;
        let payload = BASE64_STANDARD.encode(payload);
        let row = json!({ "id": id, "contract": contract, "cap": cap, "payload": payload });
        write(client, [insertion("campaigns", &row)])
    }

    fn set_caps(client: &mut Client, ids: &[i64], cap: i64) -> Result<()> {
        let set = json!({ "cap": cap });
        let update =
            |id| json!({ "op": "update", "variable": "campaigns", "key": [id], "set": set });
        write(client, ids.iter().map(update))
    }

    fn restart(&mut self) -> Result<f64> {
        self.servers.stop_last(Signal::TERM)?;
        seconds(|| self.launch(0).and_then(|()| self.await_first()))
    }

    fn resident_bytes(&self) -> Option<u64> {
        self.servers.last_id().map(Usage::resident_bytes)
    }

    fn campaigns(&self) -> Result<Vec<Campaign>> {
        let request = from_value(json!({ "relation": "campaigns", "limit": 10_000 }))?;
        let mut campaigns = Vec::new();
        for page in self.connect()?.pages(request) {
            for row in page?.rows {
                campaigns.push(campaign(&row).with_context(|| format!("{row:?} is no campaign"))?);
            }
        }
        Ok(campaigns)
    }
}

fn insertion(variable: &str, row: &Value) -> Value {
    json!({ "op": "insert", "variable": variable, "row": row })
}

fn write(client: &mut Client, ops: impl IntoIterator<Item = Value>) -> Result<()> {
    let ops = ops.into_iter().map(from_value).collect::<Result<_, _>>()?;
    ensure!(client.write(ops, Durability::Safe)?.state == Durability::Safe, "a write is not safe");
    Ok(())
}

fn campaign(row: &JsonRow) -> Option<Campaign> {
    let number = |name| row.get(name)?.as_i64();
    let payload = BASE64_STANDARD.decode(row.get("payload")?.as_str()?).ok()?;
    Some(Campaign {
        id: number("id")?,
        contract: number("contract")?,
        cap: number("cap")?,
        payload,
    })
}
