//! `driftwood cluster replace`: another machine in the seat of one that is lost.
//!
//! It takes no vote, so it works however many edges are dead.

use anyhow::{Context, Result, bail, ensure};
use driftwood_client::Client;
use driftwood_edge::cluster::Addresses;
use driftwood_lattice::Lattice;
use driftwood_protocol::{EdgeId, Election, LedgerCopy, MemberRecord};
use serde_json::json;

use super::{
    address,
    change::{self, Change},
};
use crate::text::listed;

#[derive(clap::Args)]
pub struct Options {
    /// The edge's seat.
    #[arg(value_name = "N")]
    edge: u16,
    /// Where the new machine is: HOST[:PORT][,HOST[:PORT]] [default: where the old one was].
    #[arg(value_name = "ADDRESS", value_parser = address::addresses)]
    addresses: Option<Addresses>,
    /// Replace it even though it answers. What is only on its disk is lost, unless that moves too.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    change: change::Options,
}

pub fn run(options: &Options) -> Result<()> {
    let (mut change, edge) = (Change::open(&options.change)?, EdgeId(options.edge));
    change.check_has_authority()?;
    let note = format!("replace-{edge}");
    if let Some(noted) = change.noted(&note)
        && !may_carry_on(&mut change, options, &noted, &note)?
    {
        change.forget(&note);
    }
    let member = change.recall(&note, || successor(&change, options))?;
    let mut charter = change.charter.clone();
    charter.roster.raise(edge, &member);
    if member.is_reserved() {
        // The new machine may be the first to tell the others, and has only cluster.toml to show.
        charter.endorsements.merge(&change.folder.endorse_charter(&charter)?.into());
    }
    let layout = change.charter.layout.clone();
    let mates = layout.ledgers_of(edge).flat_map(|ledger| layout.keepers(ledger));
    // If an edge refuses the tenure, the folder must not get it, or its next command would spread it.
    change.offer(&charter, mates.chain(Election::electors(&layout)).copied())?;
    change.learn(&charter)?;
    change.equip(edge)?;

    while let Some(what) = shortfall(&mut change, edge)? {
        change.wait_for(&what)?;
    }
    change.forget(&note);
    ensure!(
        change.charter.roster.get(edge) == Some(&member),
        "another administrator has replaced edge {edge} meanwhile; keep your machine stopped"
    );
    let text = format!("Edge {edge} is at {}, and has caught up.", member.client);
    change.conclude(text, json!({ "edge": edge, "client": member.client, "peer": member.peer }))
}

/// Whether the keys that an interrupted run made, for `noted`, are still the ones to use. They are
/// not if their machine has run and is lost in turn.
fn may_carry_on(
    change: &mut Change,
    options: &Options,
    noted: &MemberRecord,
    note: &str,
) -> Result<bool> {
    let edge = EdgeId(options.edge);
    let answers = change.offer(&change.charter.clone(), change.charter.layout.clone().edges())?;
    let is_elsewhere = |it: &Addresses| it.member(noted.tenure) != *noted;
    if options.addresses.as_ref().is_some_and(is_elsewhere)
        || change.charter.roster.tenure(edge) != noted.tenure
    {
        return Ok(false);
    }
    // An edge that is catching up takes no offer, but says what it knows.
    let others = change.charter.layout.edges().filter(|it| !answers.contains(it));
    let known = change.ask(others, |client| {
        let charter = client.charter()?;
        Ok(change.vet(EdgeId(client.seat() as u16), &charter).started.tenure(edge))
    })?;
    let started = known.iter().map(|&(_, tenure)| tenure);
    let has_run = started.fold(change.charter.started.tenure(edge), u64::max) >= noted.tenure;
    let status = change.ask([edge], Client::status)?.pop().map(|(_, status)| status);
    match status {
        Some(status) if has_run && status.caught_up && options.force => {
            change.forget(note);
            bail!(
                "an earlier `replace {edge}` was interrupted, but its machine has caught up since. \
                 Nothing was changed now. To replace that machine too, run this again"
            );
        }
        None if has_run || answers.is_empty() && known.is_empty() => {
            change.say(
                "The machine of an earlier run may have been lost too, so this makes new keys.",
            );
            Ok(false)
        }
        _ => Ok(true),
    }
}

fn successor(change: &Change, options: &Options) -> Result<MemberRecord> {
    let (edge, file) = (EdgeId(options.edge), change.folder.file());
    let present = file.edges.get(usize::from(edge.0)).filter(|_| !file.ledgers.is_retired(edge));
    let present = present.with_context(|| format!("the cluster has no edge {edge}"))?;
    if !options.force {
        check_is_lost(change, edge)?;
    }
    let addresses = options.addresses.as_ref().unwrap_or(present);
    let others = file.ledgers.edges().filter(|&other| other != edge);
    address::check_distinct(others.map(|it| &file.edges[usize::from(it.0)]).chain([addresses]))?;
    Ok(addresses.member(change.charter.roster.next_tenure(edge, rand::random())))
}

/// Silence says something of an edge only if another answers.
fn check_is_lost(change: &Change, edge: EdgeId) -> Result<()> {
    let answers = change.statuses(&Vec::from_iter(change.charter.layout.edges()))?;
    ensure!(
        answers.iter().all(|(other, status)| *other != edge || status.disk_error.is_none()),
        "edge {edge} still answers, though its disk takes no writes. If that cannot be mended, stop \
         the edge, keep its data folder, and run this again; or add --force"
    );
    ensure!(
        answers.iter().all(|&(other, _)| other != edge),
        "edge {edge} still answers. To move it and lose nothing, use `cluster grow` and then \
         `cluster retire`; or add --force"
    );
    ensure!(
        !answers.is_empty(),
        "no edge answers, so edge {edge} may be well, and only out of this machine's reach. Nothing \
         was changed. If it is really lost, add --force"
    );
    Ok(())
}

/// What the new machine has yet to do.
fn shortfall(change: &mut Change, edge: EdgeId) -> Result<Option<String>> {
    let Some(testimony) = change.amend([edge])?.pop().filter(|it| it.is_caught_up) else {
        let advice = change.ask([edge], Client::status)?.pop().and_then(|(_, it)| it.advice);
        let advice = advice.map(|it| format!(". {}", it.trim_end_matches('.'))).unwrap_or_default();
        return Ok(Some(format!("edge {edge} to start and catch up{advice}")));
    };
    let lacking = testimony.ledgers.iter().filter(|(_, copy)| **copy != LedgerCopy::Whole);
    let lacking = Vec::from_iter(lacking.map(|(&ledger, _)| ledger));
    let what = || {
        let ledgers = listed("ledger", &lacking);
        format!("{ledgers} to be whole at edge {edge}; start or replace any keeper that is down")
    };
    Ok((!lacking.is_empty()).then(what))
}
