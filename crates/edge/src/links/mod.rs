//! Links between edges: mutual TLS over TCP, one connection for each direction that is in use.
//!
//! A link promises nothing but who is at its other end. The core repeats what matters, so a
//! message is dropped when its queue is full or its edge cannot be reached, and the core never
//! waits for the network. Both ends speak at least every three seconds, so silence means a dead link.
//! But a dialler that has nothing to send lets its connection *rest*: it stays open, and both ends are silent.
//!
//! Cost: a small task for each edge ever written to, and a connection for each written to in the last two minutes.

mod accept;
mod dial;
mod directory;
mod frame;
mod hello;
mod rules;
mod seal_keys;

use std::{io, sync::Arc, time::Duration};

pub(crate) use accept::accept_links;
pub(crate) use dial::{Calls, Letter, Outbox};
pub(crate) use directory::Directory;
use directory::Peer;
use driftwood_protocol::{EdgeId, MemberRecord};
pub(crate) use frame::Label;
use hello::Claims;
pub(crate) use hello::Hello;
pub(crate) use rules::RulesFetcher;
pub(crate) use seal_keys::fetch_seal_keys;
use tokio::io::AsyncWriteExt;
use tokio_rustls::client::TlsStream;

use crate::{
    keyring::Keyring,
    metrics::Metrics,
    network::{Network, Stream},
    socket::Socket,
    tls,
};

/// The longest that either end of a healthy link stays silent. Hellos come more often, so only the
/// end that listens ever needs it.
const HEARTBEAT: Duration = Duration::from_secs(3);
/// A link that is silent or blocked for this long is closed. Closing those that are only slow
/// would add handshakes to whatever made them slow.
const PATIENCE: Duration = Duration::from_secs(9);

/// A connection that has rested for this long is closed. Roaming phones send an edge to any other now and then,
/// and a new connection costs more than a return. Firewalls forget one after four minutes or more.
const REST_LIMIT: Duration = Duration::from_secs(120);

/// In place of a heartbeat: "your seat is no longer yours".
const REPLACED: u8 = 1;
/// In place of a heartbeat: "you have retired, and need a new certificate to hand over".
const DISMISSED: u8 = 2;

/// What all of one edge's links share.
pub(crate) struct Links {
    pub hello: Hello,
    pub directory: Directory,
    pub network: Arc<dyn Network>,
    pub keyring: Arc<Keyring>,
    pub metrics: Arc<Metrics>,
    pub calls: Calls,
}

impl Links {
    /// Opens a connection beside the link to an edge. `purpose` is its ALPN name.
    pub async fn dial_aside(&self, to: EdgeId, purpose: &[u8]) -> io::Result<Box<dyn Stream>> {
        let member = self.directory.find(to).ok_or(io::ErrorKind::NotFound)?;
        let socket = self.socket(self.network.dial(to, &member.peer).await?);
        let connector = self.keyring.keys().tls.dial_links.clone();
        let name = tls::server_name(to, member.tenure);
        let mut stream = connector.with_alpn(vec![purpose.into()]).connect(name, socket).await?;
        self.greet(to, &member, &mut stream).await?;
        stream.flush().await?;
        Ok(Box::new(stream))
    }

    /// Exchanges greetings with the edge that has just been dialled. Says too whether that allows rests.
    async fn greet(
        &self,
        seat: EdgeId,
        member: &MemberRecord,
        stream: &mut TlsStream<Socket>,
    ) -> io::Result<(Peer, bool)> {
        let Claims { restore, allows_rests, .. } =
            self.hello.exchange(&self.directory, stream).await?;
        let generation = tls::generation(stream.get_ref().1);
        let peer = Peer { seat, tenure: member.tenure, generation };
        self.directory.check_restore(peer, &restore).map(|()| (peer, allows_rests))
    }

    fn socket(&self, stream: Box<dyn Stream>) -> Socket {
        Socket::new(stream, self.metrics.link_wire.clone(), Some(PATIENCE), PATIENCE)
    }
}
