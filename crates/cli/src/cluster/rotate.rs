//! `driftwood rotate`: new keys, while every edge goes on serving.
//!
//! Invariant: no edge uses a new key until every edge accepts it. So each step waits for all edges.

use std::collections::BTreeSet;

use anyhow::Result;
use driftwood_client::{
    Client, Error,
    api::{AmendQuery, ErrorCode},
};
use driftwood_edge::cluster::SealStep;
use driftwood_protocol::{EdgeId, Keys};
use serde_json::json;

use super::change::{self, Change};
use crate::text::{counted, listed};

const KEEP_COPIES_CURRENT: &str =
    "If edges get their files from elsewhere at a start, put this folder's there now.";

/// The options of `driftwood rotate`.
#[derive(clap::Args)]
pub struct RotateOptions {
    /// What to renew.
    what: Secret,
    /// Make nothing new, and stop accepting what the last rotation left good.
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    change: change::Options,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Secret {
    /// The key that signs tokens. Old tokens stay good until --finish.
    TokenKey,
    /// The key that seals stamps and read tokens. Old ones stay good until --finish.
    SealKey,
    /// Every edge's key and certificate. The old ones can no longer link.
    Certificates,
    /// The CA, and every certificate. Clients that trust the old CA are served until --finish.
    Authority,
}

impl RotateOptions {
    pub fn run(self) -> Result<()> {
        let mut change = Change::open(&self.change)?;
        let text = match (self.what, self.finish) {
            (Secret::TokenKey, false) => rotate_token_key(&mut change)?,
            (Secret::TokenKey, true) => drop_token_keys(&mut change)?,
            (Secret::SealKey, false) => {
                take_seal_steps(&change, &[SealStep::Open, SealStep::Seal])?;
                "Edges seal with a new key. Add --finish once no client holds an old stamp.".into()
            }
            (Secret::SealKey, true) => {
                take_seal_steps(&change, &[SealStep::DropOld])?;
                "Stamps and read tokens from before the last rotation are now refused.".into()
            }
            (Secret::Certificates, _) => {
                renew_certificates(&mut change)?;
                "Every edge has a new key and certificate, and the old ones cannot link.".into()
            }
            (Secret::Authority, false) => rotate_authority(&mut change)?,
            (Secret::Authority, true) => {
                change.folder.drop_introductions()?;
                renew_certificates(&mut change)?;
                "Only clients that trust the present ca.pem can connect now.".into()
            }
        };
        let text = if change.is_local() { text } else { format!("{text}\n{KEEP_COPIES_CURRENT}") };
        let edges = change.charter.layout.edges().count();
        change.conclude(text, json!({ "edges": edges }))
    }
}

fn rotate_token_key(change: &mut Change) -> Result<String> {
    let key = change.folder.next_token_key()?;
    amend_keys(change, |keys| keys.add_token_key(&key))?;
    change.folder.switch_token_key()?;
    Ok("New tokens are signed with authority/token.key, which is new, as is operator.toml. Give it \
        to whatever mints tokens. Add --finish once the old ones are replaced or have expired."
        .into())
}

fn drop_token_keys(change: &mut Change) -> Result<String> {
    let (key, mut dropped) = (change.folder.token_key()?, 0);
    amend_keys(change, |keys| dropped = keys.drop_token_keys_before(&key))?;
    Ok(format!("Dropped {}. Tokens that they signed are refused.", counted(dropped, "old key")))
}

fn take_seal_steps(change: &Change, steps: &[SealStep]) -> Result<()> {
    steps.iter().try_for_each(|&step| {
        change.folder.rotate_seal_keys(step)?;
        give_credentials(change)
    })
}

fn renew_certificates(change: &mut Change) -> Result<()> {
    amend_keys(change, |keys| keys.generation += 1)?;
    change.folder.renew_certificates()?;
    give_credentials(change)?;
    amend_keys(change, |keys| keys.generation_floor = keys.generation)
}

fn rotate_authority(change: &mut Change) -> Result<String> {
    change.folder.begin_authority()?;
    renew_certificates(change)?;
    change.folder.trust_authority()?;
    give_credentials(change)?;
    Ok("There is a new CA in ca.pem, and only its certificates link. Clients that trust the old one \
        are still served. Add --finish once they all have the new one."
        .into())
}

fn amend_keys(change: &mut Change, amend: impl FnOnce(&mut Keys)) -> Result<()> {
    let mut charter = change.charter.clone();
    amend(&mut charter.keys);
    change.learn(&charter)?;
    tell_all(change, "learn of the keys", |client, _| {
        client.amend_with(&change.charter, AmendQuery::RELAY).map(drop)
    })
}

fn give_credentials(change: &Change) -> Result<()> {
    tell_all(change, "take its new keys", |client, edge| {
        let credentials = change.folder.credentials(edge.0);
        let message =
            |error| Error::Refused { code: ErrorCode::Invalid, message: format!("{error}") };
        client.install(&credentials.map_err(message)?)
    })
}

fn tell_all(
    change: &Change,
    what: &str,
    tell: impl Fn(&mut Client, EdgeId) -> Result<(), Error> + Sync,
) -> Result<()> {
    let mut left = BTreeSet::from_iter(change.charter.layout.edges());
    loop {
        let told = change.ask(left.clone(), |client| tell(client, EdgeId(client.seat() as u16)))?;
        told.iter().for_each(|(edge, ())| _ = left.remove(edge));
        if left.is_empty() {
            return Ok(());
        }
        let edges = listed("edge", &Vec::from_iter(left.clone()));
        change.wait_for(&format!("{edges} to {what}; replace or retire any that is lost"))?;
    }
}
