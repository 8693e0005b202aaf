//! `driftwood revoke`: shuts out devices and users, or an edge that has retired.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use driftwood_client::Client;
use driftwood_edge::cluster::Rotation;
use driftwood_protocol::{Charter, EdgeId};
use serde_json::json;

use super::change::{self, Change};
use crate::{table::table, text::listed};

const DAY_S: u64 = 24 * 3600;
/// Each change sends the whole list to every edge. Beyond this, a new token key is the cheaper way.
const SUBJECTS_MAX: usize = 100_000;

/// The options of `driftwood revoke`.
#[derive(clap::Args)]
#[command(after_help = "With nobody named, it lists who is revoked.")]
pub struct RevokeOptions {
    /// The devices or users, as their tokens name them.
    #[arg(value_name = "SUBJECT")]
    subjects: Vec<String>,
    /// Let them back in.
    #[arg(long, requires = "subjects")]
    undo: bool,
    /// For how many days --forget must keep it: longer than any of their tokens is good for.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..))]
    days: u32,
    /// Also forget the subjects whose days are up. Any token of theirs that has not expired works again.
    #[arg(long, requires = "subjects")]
    forget: bool,
    /// Refuse the certificate of this edge, which was retired with --gone, for good.
    #[arg(long, value_name = "N", conflicts_with = "subjects")]
    edge: Option<u16>,
    #[command(flatten)]
    change: change::Options,
}

impl RevokeOptions {
    pub fn run(self) -> Result<()> {
        let mut change = Change::open(&self.change)?;
        let mut charter = change.charter.clone();
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO).as_secs();
        let done = if let Some(edge) = self.edge.map(EdgeId) {
            ensure!(
                charter.layout.is_retired(edge),
                "edge {edge} has not retired; retire or replace it"
            );
            charter.keys.expelled.insert(edge);
            format!("Shut out edge {edge}")
        } else if self.subjects.is_empty() {
            return list(change, now_s);
        } else if self.undo {
            self.subjects.iter().for_each(|subject| charter.revoked.readmit(subject));
            format!("Let {} back in", listed("subject", &self.subjects))
        } else {
            let from_s = now_s.max(charter.revoked.floor_s());
            let until_s = from_s.saturating_add(u64::from(self.days) * DAY_S);
            self.subjects.iter().for_each(|subject| charter.revoked.revoke(subject, until_s));
            format!("Revoked {}", listed("subject", &self.subjects))
        };
        // Nothing bounds a token's life, so only the operator can know that all of a subject's have expired.
        if self.forget {
            forget_expired(&change, &mut charter, now_s)?;
        }
        ensure!(
            charter.revoked.iter().count() <= SUBJECTS_MAX,
            "at most {SUBJECTS_MAX} subjects can be revoked; use --forget, or `driftwood rotate token-key`"
        );
        let answers = change.offer(&change.within_rights(&charter), charter.layout.edges())?;
        ensure!(!answers.is_empty(), "no edge has taken it; see `driftwood status`, and try again");
        // This is the merge of what those edges answered.
        let is_unchanged = |it: &&String| change.charter.revoked.contains(it) == self.undo;
        let unchanged = Vec::from_iter(self.subjects.iter().filter(is_unchanged));
        ensure!(
            unchanged.is_empty(),
            "the edges have a later word on {}; run this again, or `driftwood rotate token-key`",
            listed("subject", &unchanged)
        );
        change.conclude_offer(&done, &answers)
    }
}

/// Forgetting cannot be undone, so it takes the word of this clock and of every edge's that answers.
fn forget_expired(change: &Change, charter: &mut Charter, now_s: u64) -> Result<()> {
    if change.folder.has_present_key(Rotation::Authority, charter) {
        let statuses = change.ask(charter.layout.edges(), Client::status)?;
        let earliest_s = statuses.iter().map(|(_, status)| status.clock_s).min();
        charter.revoked.forget_expired(earliest_s.unwrap_or(0).min(now_s));
    }
    Ok(())
}

fn list(change: Change, now_s: u64) -> Result<()> {
    let revoked = change.charter.revoked.clone();
    let days_left = |until_s: u64| until_s.saturating_sub(now_s).div_ceil(DAY_S).to_string();
    let rows = revoked.iter().map(|(subject, until_s)| [subject.to_owned(), days_left(until_s)]);
    let json =
        revoked.iter().map(|(subject, until_s)| json!({ "subject": subject, "until_s": until_s }));
    change.conclude_list(
        table(["subject", "days left"], rows),
        json!({ "revoked": Vec::from_iter(json) }),
    )
}
