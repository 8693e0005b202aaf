//! `driftwood auth`: the outside issuers whose tokens the cluster takes.

use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, ensure};
use driftwood_edge::cluster::{ADMINISTRATOR_ROLE, KeySet, Rotation};
use driftwood_protocol::{Issuer, Issuers};
use serde_json::json;

use super::change::{self, Change};
use crate::{
    table::table,
    text::{counted, listed},
};

/// The subcommands of `driftwood auth`.
#[derive(clap::Subcommand)]
pub enum AuthCommand {
    /// Take the tokens of an issuer, or change what one is trusted with.
    Add(AddOptions),
    /// List the issuers.
    List(change::Options),
    /// Refuse the tokens of an issuer.
    Remove {
        /// The issuer, as `auth list` shows it.
        #[arg(long, value_name = "ISS")]
        issuer: String,
        #[command(flatten)]
        change: change::Options,
    },
}

/// The options of `driftwood auth add`.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  driftwood auth add --jwks-uri https://login.example.com/.well-known/jwks.json \\
    --issuer https://login.example.com/ --audience my-game --role phone")]
pub struct AddOptions {
    /// Where the issuer publishes its keys. Each edge fetches them from there.
    #[arg(long, value_name = "URL")]
    jwks_uri: String,
    /// The `iss` of its tokens, exactly.
    #[arg(long, value_name = "ISS")]
    issuer: String,
    /// What the `aud` of its tokens must name.
    #[arg(long, value_name = "AUD", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    audience: String,
    /// A role that its tokens may have. With more than one, each token needs a `role` claim.
    #[arg(long = "role", value_name = "ROLE", required = true)]
    roles: Vec<String>,
    /// Do not check the roles: they are in a SQL file that is still to be applied.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    change: change::Options,
}

impl AuthCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Add(options) => add(options),
            Self::List(options) => list(Change::open(&options)?),
            Self::Remove { issuer: iss, change } => {
                let change = Change::open(&change)?;
                ensure!(
                    change.charter.issuers.was_added(&iss),
                    "the cluster has no issuer {iss}; see `driftwood auth list`"
                );
                set(change, &iss, None, format!("Tokens of {iss} are refused"))
            }
        }
    }
}

fn add(options: AddOptions) -> Result<()> {
    let AddOptions { jwks_uri, issuer: iss, audience, mut roles, force, change } = options;
    ensure!(Issuers::is_name(&iss), "--issuer cannot be empty or have a #");
    ensure!(
        !roles.iter().any(|role| role == ADMINISTRATOR_ROLE),
        "only the cluster's own key can give the role `{ADMINISTRATOR_ROLE}`"
    );
    roles.sort();
    roles.dedup();
    let change = Change::open(&change)?;
    if !force {
        roles.iter().try_for_each(|role| super::token::check_role(&change.folder, role))?;
    }
    let keys = KeySet::fetch(&jwks_uri).map_err(|why| anyhow!(why));
    let keys = keys.with_context(|| format!("cannot fetch keys from {jwks_uri}"))?;
    ensure!(
        keys.count() > 0,
        "{jwks_uri} has no signing key for RS256 (of 2,048 bits or more), ES256 or EdDSA"
    );
    let done = format!(
        "Tokens of {iss}, which has {}, are taken for {}",
        counted(keys.count(), "key"),
        listed("role", &roles)
    );
    let added_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let issuer = Issuer { jwks_uri, audience, roles, first_keys: keys.to_json(), added_ms };
    set(change, &iss, Some(issuer), done)
}

fn set(mut change: Change, iss: &str, issuer: Option<Issuer>, done: String) -> Result<()> {
    let mut charter = change.charter.clone();
    ensure!(
        change.folder.has_present_key(Rotation::Authority, &charter),
        "changing whom the cluster trusts needs the present authority/ca.key; use the folder from \
         which the authority was last rotated"
    );
    charter.set_issuer(iss, issuer.clone(), SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64);
    let answers = change.offer(&charter, charter.layout.edges())?;
    ensure!(!answers.is_empty(), "no edge has taken it; see `driftwood status`, and try again");
    ensure!(
        change.charter.issuers.get(iss) == issuer.as_ref(),
        "the edges have a later word on {iss}; see `driftwood auth list`, and run this again"
    );
    change.conclude_offer(&done, &answers)
}

fn list(change: Change) -> Result<()> {
    let issuers = change.charter.issuers.clone();
    let rows = issuers.iter().map(|(iss, it)| {
        [iss.to_owned(), it.audience.clone(), it.roles.join(", "), it.jwks_uri.clone()]
    });
    let json = issuers.iter().map(|(iss, it)| {
        json!({ "issuer": iss, "audience": it.audience, "roles": it.roles, "jwks_uri": it.jwks_uri })
    });
    let text = table(["issuer", "audience", "roles", "keys at"], rows);
    change.conclude_list(text, json!({ "issuers": Vec::from_iter(json) }))
}
