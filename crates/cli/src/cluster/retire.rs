//! `driftwood cluster retire`: one edge fewer, with its seats moved and all that it holds handed over.

use anyhow::Result;
use driftwood_client::Client;
use driftwood_protocol::{EdgeId, Goal};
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
    // Its keys go only once it has handed over, so then there is nothing left to wait for.
    let is_released = change.charter.layout.is_retired(edge) && !change.folder.is_issued(edge.0);
    let may_be_gone = options.gone || is_released;
    change.pursue(Goal::Retire { edge, may_be_gone }, |_, _| Ok(()))?;

    let has_handed_over = change.amend([edge])?.iter().any(|it| it.has_handed_over);
    change.folder.withdraw(edge.0)?;
    let text = if !has_handed_over {
        format!("Edge {edge} has retired, and does not answer. Its ledgers have other keepers.")
    } else if change.is_local() {
        change.ask([edge], Client::stop_edge)?;
        format!("Edge {edge} has retired, handed over all that it held, and stopped.")
    } else {
        format!(
            "Edge {edge} has retired, and handed over all that it held. Stop it, and erase its disk."
        )
    };
    change.conclude(text, json!({ "edge": edge, "handed_over": has_handed_over }))
}
