//! How an edge's connections reach the outside. It is TCP, unless a program that embeds the edge
//! brings something else in [`ServeOptions::network`](crate::ServeOptions::network).
//! TLS runs on top, so a network is trusted with nothing.

use std::{any::Any, fmt::Debug, io, pin::Pin};

use driftwood_protocol::EdgeId;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};

/// Opens and admits an edge's connections. It is called inside the edge's runtime.
pub trait Network: Debug + Send + Sync {
    /// Connects to another edge, whose address is `host:port`.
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
        Box::pin(async move { stream(TcpStream::connect(address).await?) })
    }

    fn admit_client(&self, socket: Box<dyn Stream>) -> Box<dyn Stream> {
        socket
    }
}

/// A TCP socket that sends each write at once.
pub(crate) fn stream(socket: TcpStream) -> io::Result<Box<dyn Stream>> {
    socket.set_nodelay(true)?;
    Ok(Box::new(socket))
}
