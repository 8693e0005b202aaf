//! `driftwood rotate`: new keys, while every edge goes on serving.
//!
//! Invariant: no edge uses a new key until every edge accepts it. So each step waits for all edges.
//! The charter orders the keys, so a folder with older ones cannot bring those back, and a command
//! says that an old key is refused only once every edge has answered with a charter that refuses it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use driftwood_edge::cluster::{Credentials, Rotation};
use driftwood_protocol::{Charter, EdgeId};
use rand::seq::IteratorRandom;
use serde_json::json;

use super::change::{self, Change};
use crate::text::{counted, listed};

const OVERTAKEN: &str =
    "another rotation has made a later key meanwhile; run this one again, without --finish";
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
            (Secret::SealKey, false) => rotate_seal_key(&mut change)?,
            (Secret::SealKey, true) => drop_seal_keys(&mut change)?,
            (Secret::Certificates, _) => {
                check_authority(&mut change)?;
                renew_certificates(&mut change)?;
                "Every edge has a new key and certificate, and the old ones cannot link.".into()
            }
            (Secret::Authority, false) => rotate_authority(&mut change)?,
            (Secret::Authority, true) => {
                check_authority(&mut change)?;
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
    let key = change.folder.begin_rotation(Rotation::TokenKey)?;
    decide(change, |charter| charter.add_token_key(&key.name))?;
    tell_all(change, |_, _| Ok(None))?;
    ensure!(change.charter.keys.token_keys().any(|it| it == key.name), OVERTAKEN);
    change.folder.switch_token_key(&key)?;
    change.folder.end_rotation(Rotation::TokenKey)?;
    Ok("New tokens are signed with authority/token.key, which is new, as is operator.toml. Give it \
        to whatever mints tokens. Add --finish once the old ones are replaced or have expired."
        .into())
}

fn drop_token_keys(change: &mut Change) -> Result<String> {
    const LATER_KEY: &str = "the cluster also takes tokens of a later key than this folder's. Run \
        --finish where that was made, or run `rotate token-key` here first";
    check_has_ended(change, Rotation::TokenKey, "token-key")?;
    let (key, mut dropped) = (change.folder.token_key()?, 0);
    hear_any(change)?;
    let spare = change.folder.spare_token_key();
    let is_in_use = |it: &&str| Some(*it) != spare.as_deref();
    ensure!(change.charter.keys.token_keys().find(is_in_use) == Some(&key), LATER_KEY);
    decide(change, |charter| dropped = charter.keys.drop_token_keys_before(&key))?;
    tell_all(change, |_, _| Ok(None))?;
    ensure!(change.charter.keys.token_keys().filter(is_in_use).eq([&*key]), LATER_KEY);
    Ok(match dropped {
        0 => "No old key was left: only authority/token.key signs good tokens. If that one has \
              leaked, run this without --finish first."
            .into(),
        _ => {
            format!("Dropped {}. Tokens that they signed are refused.", counted(dropped, "old key"))
        }
    })
}

fn rotate_seal_key(change: &mut Change) -> Result<String> {
    let key = change.folder.begin_rotation(Rotation::SealKey)?;
    let credentials = Credentials { seal: key.secret.clone(), ..Credentials::default() };
    let spread = |change: &mut Change| {
        change.folder.keep_seal_keys(&key.secret, &change.charter.secrets)?;
        tell_all(change, |_, _| Ok(Some(credentials.clone())))
    };
    decide(change, |charter| charter.secrets.add_seal_key(&key.name))?;
    spread(change)?;
    decide(change, |charter| charter.secrets.seal_with(&key.name))?;
    spread(change)?;
    ensure!(change.charter.secrets.sealing_key() == Some(&key.name), OVERTAKEN);
    change.folder.end_rotation(Rotation::SealKey)?;
    Ok("Edges seal with a new key. Add --finish once no client holds an old stamp.".into())
}

fn drop_seal_keys(change: &mut Change) -> Result<String> {
    check_has_ended(change, Rotation::SealKey, "seal-key")?;
    hear_any(change)?;
    let secrets = &change.charter.secrets;
    let newest = secrets.seal_keys().next().map(str::to_owned);
    ensure!(
        newest.is_some() && newest.as_deref() == secrets.sealing_key(),
        "the edges know of no rotation of the seal key, or the last has not ended; run \
         `rotate seal-key` without --finish first"
    );
    decide(change, |charter| charter.secrets.drop_old_seal_keys())?;
    change.folder.keep_seal_keys("", &change.charter.secrets)?;
    tell_all(change, |_, _| Ok(None))?;
    ensure!(change.charter.secrets.seal_keys().eq(newest.as_deref()), OVERTAKEN);
    Ok("Stamps and read tokens from before the last rotation are now refused.".into())
}

/// Returns each edge's new key.
fn renew_certificates(change: &mut Change) -> Result<Renewals> {
    let (mut renewals, mut generation) = (Renewals::default(), 0);
    decide(change, |charter| {
        generation = charter.keys.generation.saturating_add(1);
        charter.keys.generation = generation;
    })?;
    ensure!(generation > change.charter.keys.generation_floor, OVERTAKEN);
    tell_all(change, |change, edge| renewals.of(change, edge).map(Some))?;
    decide(change, |charter| charter.keys.generation_floor = generation)?;
    tell_all(change, |change, edge| renewals.of(change, edge).map(Some))?;
    Ok(renewals)
}

fn rotate_authority(change: &mut Change) -> Result<String> {
    if change.folder.is_rotating(Rotation::Authority) {
        change.say(
            "Carrying on with the CA of an earlier run. If authority/ has leaked since then, \
             rotate once more afterwards.",
        );
    }
    let key = change.folder.begin_rotation(Rotation::Authority)?;
    decide(change, |charter| charter.secrets.set_authority(&key.name))?;
    let is_chosen = |change: &Change| change.charter.secrets.authority() == Some(&key.name);
    ensure!(is_chosen(change), OVERTAKEN);
    change.folder.switch_authority(&key)?;
    let mut renewals = renew_certificates(change)?;
    ensure!(is_chosen(change), OVERTAKEN);
    let ca = change.folder.trust_authority()?;
    tell_all(change, |change, edge| {
        Ok(Some(Credentials { ca: ca.clone(), ..renewals.of(change, edge)? }))
    })?;
    change.folder.end_rotation(Rotation::Authority)?;
    Ok("There is a new CA in ca.pem, and only its certificates link. Clients that trust the old one \
        are still served. Add --finish once they all have the new one."
        .into())
}

/// The key and certificate that this run has made for each machine.
#[derive(Default)]
struct Renewals(BTreeMap<Machine, Credentials>);

/// A seat, and the tenure of the machine in it.
type Machine = (EdgeId, u64);

impl Renewals {
    fn of(&mut self, change: &Change, edge: EdgeId) -> Result<Credentials> {
        let machine = (edge, change.charter.roster.tenure(edge));
        let made = self.0.remove(&machine).map_or_else(|| change.folder.renew(edge.0), Ok)?;
        Ok(self.0.entry(machine).or_insert(made).clone())
    }
}

fn check_has_ended(change: &Change, rotation: Rotation, word: &str) -> Result<()> {
    ensure!(
        !change.folder.is_rotating(rotation),
        "the last `rotate {word}` has not ended, so the old key is still in use; run that again, \
         without --finish"
    );
    Ok(())
}

/// Fails unless the folder's CA is the one whose certificates every edge should have.
fn check_authority(change: &mut Change) -> Result<()> {
    check_has_ended(change, Rotation::Authority, "authority")?;
    hear_any(change)?;
    ensure!(
        change.folder.has_present_key(Rotation::Authority, &change.charter),
        "this needs the present authority/ca.key; use the folder from which the authority was \
         last rotated"
    );
    Ok(())
}

/// The folder's charter may be old, so no key is numbered or judged by that alone.
fn hear_any(change: &mut Change) -> Result<()> {
    while !change.hear_some()? {
        change.wait_for("any edge to be ready; see `driftwood status`")?;
    }
    Ok(())
}

/// Has at least one edge take the amendment. If edges refuse it, the folder does not get it either.
fn decide(change: &mut Change, amend: impl FnOnce(&mut Charter)) -> Result<()> {
    hear_any(change)?;
    let mut charter = change.charter.clone();
    amend(&mut charter);
    while change.offer(&charter, charter.layout.edges())?.is_empty() {
        change.wait_for("any edge to learn of the keys; see `driftwood status`")?;
    }
    Ok(())
}

/// Gives every edge its `credentials`, if it is to have any, and then the charter. That includes
/// the edges that join or are replaced meanwhile, and not those that retire.
fn tell_all(
    change: &mut Change,
    mut credentials: impl FnMut(&Change, EdgeId) -> Result<Option<Credentials>>,
) -> Result<()> {
    let mut told = BTreeSet::<Machine>::new();
    let untold = |Charter { layout, roster, .. }: &Charter, told: &BTreeSet<Machine>| {
        let machines = layout.edges().map(|edge| (edge, roster.tenure(edge)));
        BTreeMap::from_iter(machines.filter(|machine| !told.contains(machine)))
    };
    loop {
        let left = untold(&change.charter, &told);
        let mut given = BTreeMap::new();
        for &edge in left.keys() {
            given.extend(credentials(change, edge)?.map(|it| (edge, it)));
        }
        let mut equipped = BTreeSet::from_iter(change.install(&given)?);
        equipped.extend(left.keys().filter(|edge| !given.contains_key(edge)));
        // One that has been told says whether those that are waited for have left.
        let informant = told.iter().map(|&(edge, _)| edge).choose(&mut rand::rng());
        let audience = equipped.iter().copied().chain(informant);
        let answered = change.offer(&change.charter.clone(), audience)?;
        told.extend(answered.intersection(&equipped).map(|edge| (*edge, left[edge])));

        let left = Vec::from_iter(untold(&change.charter, &told).into_keys());
        if left.is_empty() {
            return Ok(());
        }
        let edges = listed("edge", &left);
        change.wait_for(&format!(
            "{edges} to take the new keys; replace or retire any that is lost"
        ))?;
    }
}
