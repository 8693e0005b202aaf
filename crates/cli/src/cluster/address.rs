//! An edge's place, as people type it.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use driftwood_edge::cluster::Addresses;
use serde::{Deserialize, Serialize};

const CLIENT_PORT: u16 = 7400;

/// Where an edge is to run.
#[derive(Clone, Serialize, Deserialize)]
pub struct Place {
    pub addresses: Addresses,
    /// Empty if it names no failure domain.
    pub domain: String,
}

/// Reads `CLIENT[,PEER][@DOMAIN]`.
pub fn place(text: &str) -> Result<Place> {
    let (text, domain) = text.split_once('@').unwrap_or((text, ""));
    Ok(Place { addresses: addresses(text)?, domain: domain.to_owned() })
}

/// Fails if two edges, or the two ports of one, have the same address.
pub fn check_distinct<'a>(edges: impl IntoIterator<Item = &'a Addresses>) -> Result<()> {
    let mut taken = BTreeSet::new();
    match edges.into_iter().flat_map(|it| [&it.client, &it.peer]).find(|it| !taken.insert(*it)) {
        Some(twice) => bail!(
            "{twice} is used twice; each edge needs one port for clients and another for edges"
        ),
        None => Ok(()),
    }
}

/// Reads `CLIENT[,PEER]`.
pub fn addresses(text: &str) -> Result<Addresses> {
    let (client, peer) =
        text.split_once(',').map_or((text, None), |(client, peer)| (client, Some(peer)));
    let (host, port) = host_and_port(client)?;
    let port = port.unwrap_or(CLIENT_PORT);
    let (peer_host, peer_port) = peer.map_or(Ok((host, None)), host_and_port)?;
    let peer_port = peer_port.or(port.checked_add(1)).context("give a port for other edges")?;
    Ok(Addresses { client: format!("{host}:{port}"), peer: format!("{peer_host}:{peer_port}") })
}

fn host_and_port(text: &str) -> Result<(&str, Option<u16>)> {
    const FORM: &str = "give HOST or HOST:PORT, with no https://, and an IPv6 address in brackets";
    let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
        Some((host, port)) => {
            (host, Some(port.parse().ok().filter(|&port| port > 0).context(FORM)?))
        }
        None => (text, None),
    };
    if host.is_empty()
        || host.contains(['/', '@'])
        || (host.contains(':') && !host.starts_with('['))
    {
        bail!(FORM);
    }
    // The resolver would read 5 as 0.0.0.5.
    ensure!(!host.bytes().all(|it| it.is_ascii_digit()), "{host} is a number, and no host; {FORM}");
    Ok((host, port))
}
