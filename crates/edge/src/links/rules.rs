//! How an edge whose disk takes no writes hears of revocations, dropped keys and new SQL files.
//!
//! Its core must go on counting as silent, so the shell asks, on a link that carries nothing else.

use std::{collections::BTreeMap, io, sync::Arc};

use driftwood_protocol::{Charter, EdgeId};
use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
    task::{JoinSet, spawn_blocking},
};

use super::{Links, Outbox, directory::Peer};
use crate::{http::Service, tls};

const RULES_BYTES_MAX: u64 = 64 << 20;

/// Fetches a peer's rules once for each change of its charter.
#[derive(Default)]
pub(crate) struct RulesFetcher {
    /// For each peer, the digest of the charter that has been fetched, or is being fetched.
    asked: BTreeMap<EdgeId, u64>,
    fetches: JoinSet<(EdgeId, io::Result<Charter>)>,
}

impl RulesFetcher {
    /// Notes that `peer` has a charter with this `digest`.
    pub fn want(&mut self, peer: EdgeId, digest: u64, outbox: &Outbox) {
        if self.asked.insert(peer, digest) != Some(digest) {
            let links = outbox.links.clone();
            let fetching = async move { (peer, fetch(links, peer).await) };
            self.fetches.spawn_on(fetching, outbox.runtime());
        }
    }

    /// Rules that have come. A fetch that has failed is tried again when it is next wanted.
    pub fn take(&mut self) -> Option<Charter> {
        loop {
            match self.fetches.try_join_next()?.ok()? {
                (_, Ok(rules)) => return Some(rules),
                (peer, Err(_)) => self.asked.remove(&peer),
            };
        }
    }
}

async fn fetch(links: Arc<Links>, from: EdgeId) -> io::Result<Charter> {
    let stream = links.dial_aside(from, tls::RULES_ALPN).await?;
    let mut json = Vec::new();
    stream.take(RULES_BYTES_MAX).read_to_end(&mut json).await?;
    // Reading the SQL files compiles them.
    Ok(spawn_blocking(move || serde_json::from_slice::<Charter>(&json)).await??.rules())
}

/// Answers [`fetch`].
pub(super) async fn give(
    mut stream: impl AsyncWrite + Unpin,
    peer: Peer,
    service: &Service,
) -> io::Result<()> {
    service.links.directory.check(peer)?;
    let charter = service.charter.borrow().clone();
    stream.write_all(&serde_json::to_vec(&charter.rules())?).await?;
    stream.shutdown().await
}
