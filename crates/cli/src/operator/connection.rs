//! The options that every one of the operator's commands takes.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use driftwood_client::{Client, Profile};
use driftwood_edge::cluster::ClusterFolder;

use crate::{cluster::LOCAL_FOLDERS, text::seconds};

/// Which cluster, as whom, and in what form.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct Access {
    /// The edges, the CA and a token [default: the operator's, of a cluster started in this folder].
    #[arg(long, global = true, value_name = "FILE", env = "DRIFTWOOD_PROFILE")]
    profile: Option<PathBuf>,
    /// Print one line of JSON for each answer.
    #[arg(long, global = true)]
    pub json: bool,
}

/// That, and which of its edges.
#[derive(clap::Args)]
pub struct Connection {
    #[command(flatten)]
    pub access: Access,
    /// Ask only this edge [default: the first that answers].
    #[arg(long, global = true, value_name = "SEAT")]
    at: Option<usize>,
    /// Start from a read token that an earlier command gave with --json.
    #[arg(long, global = true, value_name = "TOKEN", allow_hyphen_values = true)]
    read_token: Option<String>,
    /// For how long to keep trying when edges fail.
    #[arg(long, global = true, value_name = "SECONDS", default_value = "5", value_parser = seconds)]
    pub patience: Duration,
}

impl Access {
    pub fn profile(&self) -> Result<Profile> {
        Ok(Profile::load(&self.path()?)?)
    }

    /// The administrator's, if the profile lies in a cluster's folder that has the key to mint it.
    pub fn administrator(&self) -> Result<Profile> {
        let profile = self.profile()?;
        Ok(match self.folder().and_then(|folder| folder.administrator().ok()) {
            Some(Profile { token, .. }) => Profile { token, ..profile },
            None => profile,
        })
    }

    /// The cluster's folder, if the profile lies in it.
    pub fn folder(&self) -> Option<ClusterFolder> {
        ClusterFolder::open(self.path().ok()?.parent()?).ok()
    }

    fn path(&self) -> Result<PathBuf> {
        let mut local = LOCAL_FOLDERS.iter().map(|folder| Path::new(folder).join("operator.toml"));
        self.profile.clone().or_else(|| local.find(|path| path.exists())).context(
            "which cluster? Give --profile FILE or set DRIFTWOOD_PROFILE; \
             `driftwood cluster up APP.sql` starts one and prints its profile",
        )
    }
}

impl Connection {
    pub fn client(&self) -> Result<Client> {
        // Always the same edge, so that each command sees what the one before it wrote.
        self.client_from(&self.access.profile()?, 0)
    }

    /// That client, and then one that starts at each other edge which may be asked.
    pub fn clients(&self) -> Result<Vec<Client>> {
        let profile = self.access.profile()?;
        let others = profile.seats().skip(1).filter(|_| self.at.is_none());
        [0].into_iter().chain(others).map(|seat| self.client_from(&profile, seat)).collect()
    }

    fn client_from(&self, profile: &Profile, first: usize) -> Result<Client> {
        let client = match self.at {
            Some(seat) => Client::only_at(profile, seat)?,
            None => Client::starting_at(profile, first)?,
        };
        let client = client.with_patience(self.patience).insisting_on_safe();
        Ok(self.read_token.iter().cloned().fold(client, Client::with_read_token))
    }
}
