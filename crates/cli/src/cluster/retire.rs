//! `driftwood cluster retire`: one edge fewer, with its seats moved and all that it holds handed over.

use anyhow::{Result, bail, ensure};
use driftwood_client::{
    Client, Error,
    api::{AmendQuery, ErrorCode},
};
use driftwood_edge::cluster::{Credentials, Rotation};
use driftwood_protocol::{EdgeId, Election, Goal, Progress};
use serde_json::json;

use super::change::{self, Change};

#[derive(clap::Args)]
pub struct Options {
    /// The edge's seat.
    #[arg(value_name = "N")]
    edge: u16,
    /// If it does not answer, do not wait for it. What was only on its disk is then lost.
    #[arg(long)]
    gone: bool,
    #[command(flatten)]
    change: change::Options,
}

/// About two seconds of polls. A healthy edge may refuse a few, until its peers have told it.
const REFUSALS_BEFORE_ADVICE: u32 = 10;

pub fn run(options: &Options) -> Result<()> {
    let (mut change, edge) = (Change::open(&options.change)?, EdgeId(options.edge));
    // It is shut out only once it has handed over, so then there is nothing left to wait for.
    let may_be_gone = options.gone || change.charter.keys.expelled.contains(&edge);
    let (mut generation_given, mut refusals) = (0, 0);
    change.pursue(Goal::Retire { edge, may_be_gone }, |change, progress| {
        let keys = &change.charter.keys;
        if let Progress::Handover(_) = progress
            && !keys.expelled.contains(&edge)
            && (generation_given < keys.generation_floor || change.mismatch(edge).is_some())
            && let_it_link(change, edge)?
        {
            generation_given = keys.generation;
        }
        if let Progress::Handover(_) = progress
            && refusals < REFUSALS_BEFORE_ADVICE
            && refuses_the_layout(change, edge)?
        {
            refusals += 1;
            if refusals < REFUSALS_BEFORE_ADVICE {
                return Ok(());
            }
            change.say(&format!(
                "Edge {edge} runs, but does not take the present layout. If the others cannot \
                 reach it at its old address, give it cluster.toml from {}, and restart it.",
                change.folder.path().display()
            ));
        }
        Ok(())
    })?;

    let has_handed_over = change.amend([edge])?.iter().any(|it| it.has_handed_over);
    change.folder.withdraw(edge.0)?;
    if !has_handed_over {
        let text = format!(
            "Edge {edge} has retired, and does not answer. Its ledgers have other keepers."
        );
        return change.conclude(text, json!({ "edge": edge, "handed_over": false }));
    }
    let mut charter = change.charter.clone();
    charter.keys.expelled.insert(edge);
    change.learn(&charter)?;
    change.ask([edge], Client::stop_edge)?;
    change.amend(Election::electors(&charter.layout).iter().copied())?;
    // The log of what it has folded since a restore does not move with its ledgers.
    let disk = match charter.restores.is_unfinished() {
        true => {
            "you must keep its disk until `cluster finish-restore`, since `restore --merge` needs it"
        }
        false => "its disk may be erased",
    };
    let text = format!(
        "Edge {edge} has retired, handed over all that it held, and stopped. Its certificate is \
         refused from now on, and {disk}."
    );
    change.conclude(text, json!({ "edge": edge, "handed_over": true }))
}

/// Whether `edge` runs, but believes no administrator, since it is catching up or has retired.
fn refuses_the_layout(change: &Change, edge: EdgeId) -> Result<bool> {
    let trial = AmendQuery { dry_run: true, ..AmendQuery::RELAY };
    let charter = &change.charter;
    let answers = change.ask([edge], |client| match client.amend_with(charter, trial) {
        Err(Error::Refused { code, .. }) => {
            Ok(matches!(code, ErrorCode::CatchingUp | ErrorCode::Unavailable))
        }
        answer => answer.map(|_| false),
    })?;
    Ok(answers.iter().any(|&(_, refuses)| refuses))
}

/// Rotations pass over a retired edge, which then cannot link to hand over. Gives it a present
/// certificate, though no seal key, and says whether it has taken that.
fn let_it_link(change: &Change, edge: EdgeId) -> Result<bool> {
    let (folder, answers) = (&change.folder, !change.ask([edge], Client::status)?.is_empty());
    let mismatch = change.mismatch(edge);
    if !answers && mismatch.is_none() {
        return Ok(false);
    }
    if !folder.may_link(edge.0) {
        ensure!(
            folder.has_present_key(Rotation::Authority, &change.charter),
            "edge {edge} may need a new certificate to hand over; run this from the folder from \
             which the authority was last rotated"
        );
        folder.renew(edge.0)?;
    }
    if let Some(how) = mismatch {
        bail!(
            "edge {edge} has missed a rotation, and {how}. Give it cluster.toml, ca.pem and \
             edges/{edge}/key.pem from {}, restart it, and run this again",
            folder.path().display()
        );
    }
    let credentials =
        Credentials { key: folder.credentials(edge.0)?.key, ..Credentials::default() };
    Ok(!change.install(&[(edge, credentials)].into())?.is_empty())
}
