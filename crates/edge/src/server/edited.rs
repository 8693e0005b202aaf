//! An edge that is started with a SQL file other than the one in force.

use std::{path::Path, sync::Arc};

use driftwood_flow::App;
use driftwood_protocol::{Charter, Request};

use crate::{ServeError, cluster::ClusterFolder, http::Service};

/// For an edge alone, which is its own administrator: applies `app` if it is an edit.
pub(super) async fn apply(
    service: &Service,
    folder: &ClusterFolder,
    app: &Arc<App>,
    file: &Path,
) -> Result<(), ServeError> {
    let (versions, base) = (service.charter.borrow().versions.clone(), service.version());
    let mut in_force = base.app.clone();
    if folder.is_edit(app, &versions) {
        let refused = |reason| ServeError::Edited { file: file.into(), version: base.id(), reason };
        let proposal = versions.propose(app.clone(), &base);
        let proposal = proposal.map_err(|why| refused(format!("{}; {}", why.message, why.help)))?;
        let applied = async {
            service.check_joins(app.clone()).await?;
            let charter = Charter { versions: proposal.versions, ..Charter::default() };
            service.inbox.request(Request::Amend(charter.into())).await
        };
        applied.await.map_err(|failure| refused(failure.detail.message))?;
        tracing::info!(file = %file.display(), version = %proposal.version, "applied the edited file");
        in_force = app.clone();
    } else {
        warn_unless_in_force(service, app, file);
    }
    if let Err(error) = folder.note_start(app, &in_force) {
        tracing::warn!(%error, "cannot keep a copy of the SQL file");
    }
    Ok(())
}

/// An edge of a cluster serves whatever its file says. It may have been down while the file was
/// applied, and if it were to stop, an edit would turn each restart into an outage.
pub(super) fn warn_unless_in_force(service: &Service, app: &App, file: &Path) {
    let version = service.version();
    if version.app.digest() != app.digest() {
        tracing::warn!(
            file = %file.display(),
            version = %version.id(),
            "running the version on disk, not this file; `driftwood apply` changes the application"
        );
    }
}
