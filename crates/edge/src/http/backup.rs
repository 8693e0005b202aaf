//! A snapshot of the edge's disk, taken while it runs. `driftwood backup` gathers them.
//!
//! Cost: a second copy of the database beside the first, until it has been sent, or for a minute or two
//! more if the client may come back for the rest. The core never waits.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use axum::{
    Extension,
    body::Body,
    extract::{RawQuery, State},
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    response::IntoResponse,
};
use bytes::Bytes;
use driftwood_protocol::{Caller, Holdings, Refusal};
use futures_util::stream;
use serde::Deserialize;
use tokio::{sync::Mutex, task::spawn_blocking, time::sleep};
use utoipa::IntoParams;

use super::{Shared, auth::require_administrator, body};
use crate::{api::ErrorCode, failure::Failure};

const CHUNK_BYTES: u64 = 256 << 10;
/// The names of about half a million batches.
const HOLDINGS_BYTES: usize = 24 << 20;
/// How often a snapshot that is kept is dropped, if nobody has read it since the last time.
const IDLE: Duration = Duration::from_secs(60);

/// The edge's folder, and the one snapshot of it that may exist. It is locked while one is taken.
pub(crate) struct Snapshots {
    folder: PathBuf,
    last: Weak<Snapshot>,
    /// The same, while a client may come back for it.
    kept: Option<Arc<Snapshot>>,
    was_asked_for: bool,
}

struct Snapshot {
    name: Option<u64>,
    file: File,
    bytes: u64,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct BackupQuery {
    /// A random number that names the snapshot. The edge then keeps it for a minute after each request.
    name: Option<u64>,
    /// Go on from this byte of the named snapshot. If the edge no longer has it, the answer is `conflict`.
    offset: u64,
}

impl Snapshots {
    pub fn of(folder: PathBuf) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { folder, last: Weak::new(), kept: None, was_asked_for: false }))
    }
}

/// A snapshot of this edge's database, as of one commit
///
/// Needs the role `administrator`. `driftwood backup` takes enough of them to cover every ledger.
#[utoipa::path(
    get, path = "/v1/backup", tag = "operate", params(BackupQuery),
    responses((status = OK, description = "A SQLite file", content(("application/octet-stream")))),
)]
pub(super) async fn backup(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, Failure> {
    require_administrator(&caller)?;
    let query: BackupQuery = body::query(query)?;
    service.check_keys_are_current().await?;
    service.inbox.checkpoint().await?;
    let snapshot = find_or_take(&service.snapshots, &query).await?;
    let bytes = snapshot.bytes.checked_sub(query.offset);
    let bytes = bytes.ok_or_else(|| {
        Failure::new(ErrorCode::Invalid, "offset is beyond the end of the snapshot")
    })?;
    tracing::info!(by = caller.subject(), bytes, "sending a snapshot");
    let chunks = stream::try_unfold((snapshot, query.offset), async |(snapshot, offset)| {
        let read = move || {
            let mut chunk = vec![0; CHUNK_BYTES.min(snapshot.bytes - offset) as usize];
            snapshot.file.read_exact_at(&mut chunk, offset)?;
            let next = offset + chunk.len() as u64;
            io::Result::Ok((next > offset).then_some((chunk, (snapshot, next))))
        };
        spawn_blocking(read).await?
    });
    let headers =
        [(CONTENT_TYPE, "application/octet-stream".into()), (CONTENT_LENGTH, bytes.to_string())];
    Ok((headers, Body::from_stream(chunks)))
}

/// The edits and the unfolded batches that this edge has, by name
///
/// Needs the role `administrator`. `driftwood backup` asks every edge, so that its snapshots leave out no safe write.
#[utoipa::path(
    post, path = "/v1/backup/holdings", tag = "operate",
    request_body(description = "Empty, or the encoded `Holdings` whose batches to look for", content(("application/octet-stream"))),
    responses((status = OK, description = "Encoded `Holdings`", content(("application/octet-stream")))),
)]
pub(super) async fn holdings(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Bytes, Failure> {
    require_administrator(&caller)?;
    let among = service.receive(body, HOLDINGS_BYTES).await?;
    let among = (!among.is_empty()).then(|| Holdings::decode(&among));
    let among = among.transpose().map_err(Refusal::from)?;
    Ok(service.inbox.read(move |committed| Ok(committed.holdings(among))).await?.encode())
}

async fn find_or_take(
    shared: &Arc<Mutex<Snapshots>>,
    query: &BackupQuery,
) -> Result<Arc<Snapshot>, Failure> {
    let mut snapshots = shared.clone().try_lock_owned().map_err(|_| Failure::overloaded())?;
    if let Some(kept) = snapshots.kept.clone().filter(|it| it.name == query.name) {
        snapshots.was_asked_for = true;
        return Ok(kept);
    } else if query.offset > 0 {
        let message = "this edge no longer has that snapshot; start again, under another name";
        return Err(Failure::new(ErrorCode::Conflict, message));
    } else if snapshots.last.strong_count() > usize::from(snapshots.kept.is_some()) {
        // The last one is still being sent.
        return Err(Failure::overloaded());
    }
    snapshots.kept = None;
    let (name, shared) = (query.name, shared.clone());
    // The task has the lock, and goes on if the client leaves.
    let taken = spawn_blocking(move || {
        let (file, bytes) = take(&snapshots.folder)?;
        let snapshot = Arc::new(Snapshot { name, file, bytes });
        snapshots.last = Arc::downgrade(&snapshot);
        if name.is_some() {
            (snapshots.kept, snapshots.was_asked_for) = (Some(snapshot.clone()), false);
            tokio::spawn(drop_when_idle(shared, snapshots.last.clone()));
        }
        Ok(snapshot)
    });
    taken.await.map_err(io::Error::other).flatten().map_err(|error| {
        tracing::error!(%error, "cannot take a snapshot");
        Failure::new(ErrorCode::Unavailable, "this edge cannot take a snapshot; see its log")
    })
}

async fn drop_when_idle(shared: Arc<Mutex<Snapshots>>, snapshot: Weak<Snapshot>) {
    loop {
        sleep(IDLE).await;
        let mut snapshots = shared.lock().await;
        if !snapshots.last.ptr_eq(&snapshot) {
            return;
        }
        let is_being_sent = snapshot.strong_count() > 1;
        if !std::mem::replace(&mut snapshots.was_asked_for, is_being_sent) && !is_being_sent {
            snapshots.kept = None;
            return;
        }
    }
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
