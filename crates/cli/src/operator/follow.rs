//! `driftwood follow`: keeps tables equal to those of a PostgreSQL publication.

use std::time::Duration;

use anyhow::{Result, ensure};
use driftwood_follow::{Event, Follower, Progress};
use driftwood_postgres::Database;
use serde_json::json;

use super::Connection;
use crate::{
    answer::Answer,
    text::{counted, seconds},
};

/// An idle follower speaks to PostgreSQL once a second.
const TAKEOVER_MIN: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(after_help = "\
Rows of the published tables that PostgreSQL does not have are deleted from the cluster.")]
#[group(id = "follow")]
pub struct Options {
    /// The primary, as postgres://USER@HOST/DATABASE. The password may be in PGPASSWORD.
    #[arg(env = "DRIFTWOOD_FOLLOW_URL", hide_env_values = true)]
    url: String,
    /// The publication whose tables to follow.
    #[arg(long, value_name = "NAME")]
    publication: String,
    /// Followers of one name stand in for each other. Give each cluster its own [default: the publication's].
    #[arg(long)]
    name: Option<String>,
    /// For how long this follower may hang before another takes its place.
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    takeover: Duration,
    /// How often to print the lag.
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    report_every: Duration,
    /// Do not wait for an edge that has the earlier followers' writes. Give it once, after a restore.
    #[arg(long)]
    reset: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(options: Options) -> Result<()> {
    let Options { url, publication, name, takeover, report_every, reset, connection } = options;
    ensure!(takeover >= TAKEOVER_MIN, "--takeover must be at least {TAKEOVER_MIN:?}");
    let (database, name) = (Database::from_url(&url)?, name.unwrap_or(publication.clone()));
    let follower = Follower { database, publication, name, takeover, report_every, reset };
    let tell = |event: &Event| {
        // A full disk under the log is no reason to stop following.
        _ = Answer::new(describe(event), json!(event)).print(connection.access.json);
    };
    let Err(error) = follower.run(|| connection.clients(), tell);
    Err(error)
}

fn describe(event: &Event) -> String {
    let work = |Progress { written, deleted, .. }: &Progress| {
        format!("Wrote {} and deleted {deleted}.", counted(*written as usize, "row"))
    };
    match event {
        Event::StandingBy => "Standing by: another follower of this name is at work. \
            If that one feeds another cluster, give this one its own --name."
            .into(),
        Event::Comparing { tables } if tables.is_empty() => "The publication has no tables.".into(),
        Event::Comparing { tables } => format!("Comparing every row of {}.", tables.join(", ")),
        Event::Replaced { tables } => format!(
            "Replaced in PostgreSQL, and so no longer published: {}. The cluster is not current \
             until you run ALTER PUBLICATION … ADD TABLE.",
            tables.join(", ")
        ),
        Event::Polling => "Replication starts when PostgreSQL's open transactions have ended. \
            Until then, the tables are compared again and again."
            .into(),
        Event::Following(progress) => format!("{} Following.", work(progress)),
        Event::Progress(progress) => {
            format!("{} Lag: {} ms at most.", work(progress), progress.lag_ms)
        }
        Event::Retrying { cause } => format!("Starting again: {cause}"),
    }
}
