//! `driftwood rescue`: hands the cluster the adds on a disk that cannot join it.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::Result;
use driftwood_client::{
    Client, Error,
    api::{Durability, ErrorCode},
};
use driftwood_protocol::{Charter, Stranded};
use indicatif::ProgressIterator;
use serde_json::json;

use super::{Site, merge::open_stopped};
use crate::{answer::Answer, text::counted};

/// For each batch. One that an edge cannot take yet is left for the next run.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Options {
    /// The data folder of an edge that is stopped.
    #[arg(value_name = "DIR")]
    data: PathBuf,
    #[command(flatten)]
    site: Site,
}

pub fn run(Options { data, site }: &Options) -> Result<()> {
    let (folder, witnesses) = (site.folder()?, tempfile::tempdir()?);
    let mut store = open_stopped(&folder, data, witnesses.path())?;
    let restoration = Charter::load(&mut store)?.map(|it| it.restoration);
    let stranded = Stranded::read(&mut store);
    // That is how a store reports a read that failed.
    store.commit()?;
    let Stranded { stamps, with_edits } = stranded?;

    let mut client = Client::new(&folder.administrator()?)?.with_patience(PATIENCE);
    let (mut safe, mut left) = (0, BTreeMap::<String, usize>::new());
    for stamp in stamps.iter().progress() {
        client.forget_read_tokens();
        let reason = match client.commit(folder.seal_stamp(stamp)?, Durability::Safe) {
            Ok(reply) if reply.state == Durability::Safe => {
                safe += 1;
                continue;
            }
            Ok(_) => "saved, but not yet safe".into(),
            Err(Error::InDoubt { cause, .. }) => match *cause {
                Error::Refused { code: ErrorCode::Behind, .. } => {
                    "the cluster's SQL file lacks their tallies, or declares them otherwise".into()
                }
                Error::Refused { code: ErrorCode::InDoubt, message } => message,
                cause => return Err(cause.into()),
            },
            Err(error) => return Err(error.into()),
        };
        *left.entry(reason).or_default() += 1;
    }
    if with_edits > 0 {
        left.insert(
            "their writes also edited tables, and half a write is not taken".into(),
            with_edits,
        );
    }
    let mut text = format!("{} safe in the cluster.", counted(safe, "batch"));
    left.iter().for_each(|(reason, count)| text += &format!("\nNot {count} more: {reason}"));
    if restoration != Some(folder.file().charter().restoration) {
        text +=
            "\nIts edits, and what it has folded since the backup, need `restore --all --merge`.";
    }
    let mut answer = Answer::of_change(text, json!({ "safe": safe, "left": left }));
    answer.shortfall = (!left.is_empty()).then_some("some are left, so keep the folder");
    answer.conclude(site.json)
}
