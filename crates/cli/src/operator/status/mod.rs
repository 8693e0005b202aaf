//! `driftwood status`: asks every edge, and says whether the cluster is whole and agrees.

mod report;
pub mod survey;

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use super::connection::Access;
use crate::{answer::Answer, text::seconds};

const PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Options {
    /// Keep asking for this long, until all is well.
    #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = seconds)]
    wait: Duration,
    /// List every edge and ledger. Otherwise a large cluster lists only those in trouble.
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    access: Access,
}

pub fn run(Options { wait, all, access }: &Options) -> Result<()> {
    let (profile, started) = (access.profile()?, Instant::now());
    let style = ProgressStyle::with_template("{bar:40} {pos} of {len} edges asked")?;
    let progress = ProgressBar::new(profile.seats().count() as u64).with_style(style);
    let survey = loop {
        progress.reset();
        let survey =
            survey::take(&profile, &progress).inspect_err(|_| progress.finish_and_clear())?;
        if survey.ok || started.elapsed() >= *wait {
            break survey;
        }
        thread::sleep(PAUSE);
    };
    progress.finish_and_clear();
    Answer::new(report::text(&survey, *all), json!(survey)).print(access.json)?;
    survey.shortfall.map_or(Ok(()), |shortfall| Err(anyhow!(shortfall)))
}
