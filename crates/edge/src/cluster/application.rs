//! What a cluster's folder remembers of the application, for commands that run while no edge does.
//!
//! These files are only notes. The versions in the edges' charter say what the cluster runs.

use std::path::{Path, PathBuf};

use driftwood_api::files::{read_sql, write_public};
use driftwood_flow::App;
use driftwood_protocol::Versions;

use super::{ClusterError, ClusterFolder};

const IN_FORCE: &str = "in-force.sql";

impl ClusterFolder {
    /// A copy of the SQL file with which `cluster up`, or an edge alone, last started.
    pub fn started_with_path(&self) -> PathBuf {
        self.path().join("started-with.sql")
    }

    /// Whether to start with `app` is to ask for it to be applied.
    ///
    /// It is, if the cluster has never had it. A file that it had before is an edit that goes back,
    /// unless an `apply` has come since the last start: a restart must not undo that.
    pub fn is_edit(&self, app: &App, versions: &Versions) -> bool {
        let in_force = versions.current().map(|version| version.app.digest());
        let started_with = load(&self.started_with_path()).map(|app| app.digest());
        in_force != Some(app.digest()) && (!versions.has(app.digest()) || started_with == in_force)
    }

    /// Notes that the cluster has started with `app`, and runs `in_force`.
    pub fn note_start(&self, app: &App, in_force: &App) -> Result<(), ClusterError> {
        self.note_in_force(in_force)?;
        save(&self.started_with_path(), app)
    }

    /// The application that was in force when a command in this folder last looked.
    pub fn in_force(&self) -> Option<App> {
        load(&self.path().join(IN_FORCE))
    }

    /// Notes that `app` is in force.
    pub fn note_in_force(&self, app: &App) -> Result<(), ClusterError> {
        save(&self.path().join(IN_FORCE), app)
    }
}

fn load(path: &Path) -> Option<App> {
    App::from_sql(&read_sql(path).ok()?).ok()
}

/// Writes only a change, so that an edge whose disk is full still starts.
fn save(path: &Path, app: &App) -> Result<(), ClusterError> {
    match read_sql(path) {
        Ok(sql) if sql == app.source() => Ok(()),
        _ => Ok(write_public(path, app.source())?),
    }
}
