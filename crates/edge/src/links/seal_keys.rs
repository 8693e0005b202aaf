//! How an edge gets a seal key that it missed, because it joined during the rotation, or its
//! volume was restored from before it. It asks another edge, on a link that carries nothing else.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use driftwood_protocol::{Charter, EdgeId};
use rand::seq::IteratorRandom;
use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::watch,
    task::{JoinSet, spawn_blocking},
    time::timeout,
};

use super::{Links, directory::Peer};
use crate::tls;

/// Between asking one edge and the next. A silent one does not hold up the others.
const PAUSE: Duration = Duration::from_millis(250);
/// It slows to this for an earlier key, which after an interrupted rotation no edge may have.
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// After this many answers without such a key, clients are no longer told to wait for it.
const ANSWERS_MAX: usize = 8;
/// After this many questions with no answer, the edge serves what it can without the key.
const UNANSWERED_MAX: usize = 8;
const KEYS_BYTES_MAX: u64 = 1 << 20;

/// Asks edges at random, whenever and for as long as this one lacks a key that seals, or once did.
pub(crate) async fn fetch_seal_keys(
    links: Arc<Links>,
    mut charters: watch::Receiver<Arc<Charter>>,
) {
    loop {
        let (mut attempts, mut pause, mut answers) = (JoinSet::new(), PAUSE, 0);
        let mut questions = 0;
        while links.keyring.keys().lacks_any_seal_key {
            let charter = charters.borrow().clone();
            let others = charter.layout.edges().filter(|&edge| edge != links.hello.seat);
            let other = others.choose(&mut rand::rng());
            links.keyring.set_asked_in_vain(other.is_none() || answers >= ANSWERS_MAX);
            links.keyring.is_cut_off.store(answers == 0 && questions >= UNANSWERED_MAX, Relaxed);
            if let Some(edge) = other {
                questions += 1;
                attempts.spawn(fetch(links.clone(), edge));
            }
            if let Ok(Err(_closed)) = timeout(pause, charters.changed()).await {
                return;
            }
            let is_urgent = links.keyring.keys().lacks_seal_key;
            pause = if is_urgent { PAUSE } else { PAUSE_MAX.min(pause + PAUSE) };
            while let Some(attempt) = attempts.try_join_next() {
                answers += usize::from(matches!(attempt, Ok(Ok(()))));
            }
        }
        links.keyring.set_asked_in_vain(false);
        links.keyring.is_cut_off.store(false, Relaxed);
        drop(attempts);
        if charters.changed().await.is_err() {
            return;
        }
    }
}

/// What comes is believed only as far as the charter has its fingerprints.
async fn fetch(links: Arc<Links>, from: EdgeId) -> io::Result<()> {
    let stream = links.dial_aside(from, tls::SEAL_KEYS_ALPN).await?;
    let mut keys = String::new();
    stream.take(KEYS_BYTES_MAX).read_to_string(&mut keys).await?;
    spawn_blocking(move || links.keyring.take_seal_keys(&keys)).await?.map_err(io::Error::other)
}

/// Answers [`fetch`]. A retired edge may link, to hand over, but it may also have been stolen.
pub(super) async fn give(
    mut stream: impl AsyncWrite + Unpin,
    peer: Peer,
    links: &Links,
) -> io::Result<()> {
    // First, so that the peer is judged by a charter no older than the one that names the keys.
    let keys = links.keyring.named_seal_keys();
    links.directory.check(peer)?;
    if !links.directory.is_retired(peer.seat) {
        stream.write_all(keys.as_bytes()).await?;
    }
    stream.shutdown().await
}
