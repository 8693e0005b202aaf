//! `driftwood token`. It needs the cluster's signing key, and the network only for a role that
//! the cluster's folder has not heard of.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail};
use driftwood::flow::{App, Claims, closest};
use driftwood_client::Client;
use driftwood_edge::cluster::{
    ADMINISTRATOR_ROLE, ClusterFolder, MONITOR_ROLE, OPERATOR_ROLE, Profile,
};
use driftwood_protocol::LedgerId;
use rand::seq::IteratorRandom;
use serde_json::json;

use crate::{answer::Answer, claims::ClaimOption, text::counted};

const DAY: Duration = Duration::from_secs(24 * 3600);
/// The roles that need no grant.
const BUILT_IN_ROLES: [&str; 3] = [ADMINISTRATOR_ROLE, MONITOR_ROLE, OPERATOR_ROLE];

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
    /// A claim, for `auth.jwt()`: game=chess, or in JSON a list such as teams='["red","blue"]'.
    #[arg(long = "claim", value_name = "NAME=VALUE")]
    claims: Vec<ClaimOption>,
    /// Do not check the role: it is in a SQL file that is still to be applied.
    #[arg(long)]
    force: bool,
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
        let Self { subject, role, claims, force, days, home, save, cluster, json } = self;
        let claims = ClaimOption::gather(&subject, claims)?;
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
        let signer = folder.signer()?;
        if !force {
            check_role(&folder, &role)?;
        }
        let token = signer.mint_with(&claims, &role, home, DAY * days);
        anyhow::ensure!(
            token.len() <= Claims::TOKEN_BYTES_MAX,
            "the token would be over 16 KB; give it fewer or shorter claims"
        );
        let Some(file) = save else {
            return Answer::new(&token, json!({ "token": token })).print(json);
        };
        let (shown, days) = (file.display(), counted(days, "day"));
        anyhow::ensure!(
            may_replace(&file),
            "{shown} exists, and is not a profile; give --save another name"
        );
        folder.profile(token)?.save(&file)?;
        let text =
            format!("{shown} is the profile of {subject}, with the role {role}, for {days}.");
        Answer::of_change(text, json!({ "profile": file })).print(json)
    }
}

/// Whether saving a profile there loses nothing that cannot be minted again.
fn may_replace(file: &Path) -> bool {
    let Ok(found) = file.symlink_metadata() else { return true };
    found.is_file() && found.len() == 0 || file.is_file() && Profile::load(file).is_ok()
}

pub(super) fn check_role(folder: &ClusterFolder, role: &str) -> Result<()> {
    let noted = folder.in_force().map(Arc::new);
    if BUILT_IN_ROLES.contains(&role) || noted.iter().any(|app| app.roles().contains(role)) {
        return Ok(());
    }
    // A file that adds the role may have been applied from elsewhere.
    let Some(app) = ask_for_application(folder).or(noted) else {
        eprintln!("warning: no edge answers, so the role `{role}` was not checked");
        return Ok(());
    };
    let mut roles = app.roles();
    roles.extend(BUILT_IN_ROLES);
    if roles.contains(role) {
        return Ok(());
    }
    let roles = Vec::from_iter(roles);
    let guess = closest(role, &roles).map(|it| format!("; did you mean `{it}`?"));
    bail!(
        "there is no role `{role}`{}\nThe roles are {}. For one that a later SQL file adds, use --force",
        guess.as_deref().unwrap_or("."),
        roles.join(", ")
    )
}

/// The application in force at one of a few edges, if any of them answers.
fn ask_for_application(folder: &ClusterFolder) -> Option<Arc<App>> {
    let client = Client::new(&folder.administrator().ok()?).ok()?;
    let mut client = client.with_patience(Duration::ZERO);
    // One that is catching up may know only the file that it was started with.
    let app = client.ready().and_then(|_| client.charter()).ok()?.versions.current()?.app;
    _ = folder.note_in_force(&app);
    Some(app)
}
