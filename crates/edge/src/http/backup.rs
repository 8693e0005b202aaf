//! A snapshot of the edge's disk, taken while it runs. `driftwood backup` gathers them.
//!
//! Cost: a second copy of the database beside the first, until it has been sent. The core never waits.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
    sync::Arc,
};

use axum::{
    Extension,
    body::Body,
    extract::State,
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    response::IntoResponse,
};
use driftwood_protocol::Caller;
use futures_util::stream;
use tokio::{sync::Mutex, task::spawn_blocking};

use super::{Shared, auth::require_administrator};
use crate::{api::ErrorCode, failure::Failure};

const CHUNK_BYTES: u64 = 256 << 10;

/// The edge's folder. It is locked while a snapshot of it exists, so that there is only one.
pub(crate) type Snapshots = Arc<Mutex<PathBuf>>;

/// A snapshot of this edge's database, as of one commit
///
/// Needs the role `administrator`. `driftwood backup` takes enough of them to cover every ledger.
#[utoipa::path(
    get, path = "/v1/backup", tag = "operate",
    responses((status = OK, description = "A SQLite file", content(("application/octet-stream")))),
)]
pub(super) async fn backup(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
) -> Result<impl IntoResponse, Failure> {
    require_administrator(&caller)?;
    service.check_keys_are_current().await?;
    let folder = service.snapshots.clone().try_lock_owned().map_err(|_| Failure::overloaded())?;
    let taken = spawn_blocking(move || take(&folder).map(|(file, bytes)| (file, bytes, folder)));
    let (file, bytes, folder) =
        taken.await.map_err(io::Error::other).flatten().map_err(|error| {
            tracing::error!(%error, "cannot take a snapshot");
            Failure::new(ErrorCode::Unavailable, "this edge cannot take a snapshot; see its log")
        })?;
    tracing::info!(by = caller.subject, bytes, "sending a snapshot");
    let chunks = stream::try_unfold((file, folder), async |(file, folder)| {
        let read = move || {
            let mut chunk = Vec::new();
            let bytes = (&file).take(CHUNK_BYTES).read_to_end(&mut chunk)?;
            io::Result::Ok((bytes > 0).then_some((chunk, (file, folder))))
        };
        spawn_blocking(read).await?
    });
    let headers =
        [(CONTENT_TYPE, "application/octet-stream".into()), (CONTENT_LENGTH, bytes.to_string())];
    Ok((headers, Body::from_stream(chunks)))
}

/// A file that has no name any more, and its length.
fn take(folder: &Path) -> io::Result<(File, u64)> {
    let path = folder.join("snapshot");
    // An edge that was killed may have left one.
    _ = fs::remove_file(&path);
    let file = driftwood_store::snapshot(folder, &path)
        .map_err(io::Error::other)
        .and_then(|()| File::open(&path));
    _ = fs::remove_file(&path);
    file.and_then(|file| Ok((file.metadata()?.len(), file))).map(|(bytes, file)| (file, bytes))
}
