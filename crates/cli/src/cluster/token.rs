//! `driftwood token`. It needs the cluster's signing key, and no network.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use driftwood_protocol::LedgerId;
use rand::seq::IteratorRandom;
use serde_json::json;

use crate::{answer::Answer, text::counted};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// The options of `driftwood token`.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  driftwood token phone-17 --role phone --save phone.toml
  driftwood device ./phone init app.sql --profile phone.toml")]
pub struct TokenOptions {
    /// The device or user. Give each its own name.
    subject: String,
    /// The role, as GRANT names it.
    #[arg(long)]
    role: String,
    /// For how many days it is good.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    days: u32,
    /// The ledger to which a device writes until it has met an edge [default: any].
    #[arg(long, value_name = "LEDGER")]
    home: Option<u16>,
    /// Write a profile with the token, the edges and the CA, and do not print the token.
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// The cluster's folder [default: that of a cluster started in this folder].
    #[arg(long, value_name = "DIR", env = "DRIFTWOOD_CLUSTER")]
    cluster: Option<PathBuf>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

impl TokenOptions {
    pub fn run(self) -> Result<()> {
        let Self { subject, role, days, home, save, cluster, json } = self;
        let folder = super::open_folder(cluster.as_deref())?;

        let ledgers = folder.file().ledgers.ledgers().len() as u16;
        let is_open = |&ledger: &u16| !folder.file().sealed.contains(&LedgerId(ledger));
        let home =
            home.or_else(|| (0..ledgers).filter(is_open).choose(&mut rand::rng())).unwrap_or(0);
        anyhow::ensure!(is_open(&home), "ledger {home} is sealed; name another");
        anyhow::ensure!(
            home < ledgers,
            "there is no ledger {home}: the cluster has {ledgers}, from 0"
        );
        let token = folder.signer()?.mint(&subject, &role, home, DAY * days);
        let Some(file) = save else {
            return Answer::new(&token, json!({ "token": token })).print(json);
        };
        folder.profile(token)?.save(&file)?;
        let (shown, days) = (file.display(), counted(days, "day"));
        let text =
            format!("{shown} is the profile of {subject}, with the role {role}, for {days}.");
        Answer::new(text, json!({ "profile": file })).print(json)
    }
}
