//! How an edge's connections reach the outside. It is TCP, unless a program that embeds the edge
//! brings something else in [`ServeOptions::network`](crate::ServeOptions::network).
//! TLS runs on top, so a network is trusted with nothing.

use std::{any::Any, fmt::Debug, io, net::SocketAddr, pin::Pin, thread, time::Duration};

use driftwood_dial::Names;
use driftwood_protocol::EdgeId;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::oneshot,
};

use crate::socket::within;

/// For one address. The kernel's own retries of a lost SYN slow down, and would make healing slow.
pub const CONNECT_LIMIT: Duration = Duration::from_secs(2);

/// Opens and admits an edge's connections. It is called inside the edge's runtime.
pub trait Network: Debug + Send + Sync {
    /// Connects to another edge, whose address is `host:port`. It must give up in time by itself.
    fn dial<'a>(&'a self, edge: EdgeId, address: &'a str) -> Dialling<'a>;

    /// The stream to use for a client that has just connected. Packs go through it too, and
    /// are sent without a copy only if it is `socket` itself.
    fn admit_client(&self, socket: Box<dyn Stream>) -> Box<dyn Stream>;
}

/// One connection.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin + Any {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + Any> Stream for T {}

/// A connection that is being opened.
pub type Dialling<'a> = Pin<Box<dyn Future<Output = io::Result<Box<dyn Stream>>> + Send + 'a>>;

/// Plain TCP.
#[derive(Debug)]
pub struct Direct;

impl Network for Direct {
    fn dial<'a>(&'a self, _: EdgeId, address: &'a str) -> Dialling<'a> {
        Box::pin(async move { stream(connect(address).await?) })
    }

    fn admit_client(&self, socket: Box<dyn Stream>) -> Box<dyn Stream> {
        socket
    }
}

/// Connects to `host:port`.
pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    if let Ok(address) = address.parse::<SocketAddr>() {
        return within(CONNECT_LIMIT, TcpStream::connect(address)).await;
    }
    // Not in the runtime's small pool, which slow lookups would fill.
    let (address, (sender, connected)) = (address.to_owned(), oneshot::channel());
    thread::Builder::new()
        .spawn(move || _ = sender.send(Names::shared().connect(&address, CONNECT_LIMIT)))?;
    let socket = connected.await.map_err(io::Error::other)??;
    socket.set_nonblocking(true)?;
    TcpStream::from_std(socket)
}

/// A TCP socket that sends each write at once.
pub(crate) fn stream(socket: TcpStream) -> io::Result<Box<dyn Stream>> {
    socket.set_nodelay(true)?;
    Ok(Box::new(socket))
}
