//! `driftwood cluster retire`: one edge fewer, with its seats moved and all that it holds handed over.

use anyhow::Result;
use driftwood_client::Client;
use driftwood_protocol::{EdgeId, Election, Goal};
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

pub fn run(options: &Options) -> Result<()> {
    let (mut change, edge) = (Change::open(&options.change)?, EdgeId(options.edge));
    // It is shut out only once it has handed over, so then there is nothing left to wait for.
    let may_be_gone = options.gone || change.charter.keys.expelled.contains(&edge);
    change.pursue(Goal::Retire { edge, may_be_gone }, |_, _| Ok(()))?;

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
    let text = format!(
        "Edge {edge} has retired, handed over all that it held, and stopped. Its certificate is \
         refused from now on, and its disk may be erased."
    );
    change.conclude(text, json!({ "edge": edge, "handed_over": true }))
}
