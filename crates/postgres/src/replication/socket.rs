//! The socket under a replication connection, with TLS as `sslmode` asks.

use std::{io, net::SocketAddr, path::PathBuf, pin::Pin};

use bytes::BytesMut;
use openssl::{hash::MessageDigest, nid::Nid, x509::X509};
use postgres::config::{Host, SslMode};
use postgres_protocol::message::frontend;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpStream, lookup_host},
};
use tokio_openssl::SslStream;
use tokio_postgres::{Config, config::SslNegotiation};

use super::{ReplicationError, Result};
use crate::{Database, KEEPALIVE_GAP};

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// A place where the server may listen.
pub enum Address {
    Tcp(SocketAddr),
    #[cfg(unix)]
    Unix(PathBuf),
}

pub async fn addresses(database: &Database) -> io::Result<Vec<Address>> {
    let (config, port) = (&database.config, database.port());
    Ok(match (config.get_hostaddrs(), &config.get_hosts()[0]) {
        (&[address, ..], _) => vec![Address::Tcp((address, port).into())],
        ([], Host::Tcp(name)) => lookup_host((&**name, port)).await?.map(Address::Tcp).collect(),
        #[cfg(unix)]
        ([], Host::Unix(folder)) => vec![Address::Unix(folder.join(format!(".s.PGSQL.{port}")))],
    })
}

/// With TLS it also gives the hash of the server's certificate, to which a login can be bound.
pub async fn open(
    database: &Database,
    config: &Config,
    address: Address,
) -> Result<(Box<dyn Socket>, Option<Vec<u8>>)> {
    let mut socket = match address {
        Address::Tcp(address) => TcpStream::connect(address).await?,
        #[cfg(unix)]
        Address::Unix(path) => {
            return Ok((Box::new(tokio::net::UnixStream::connect(path).await?), None));
        }
    };
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_GAP).with_interval(KEEPALIVE_GAP);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    let is_direct = config.get_ssl_negotiation() == SslNegotiation::Direct;
    if !is_direct && !agree_on_tls(&mut socket, config.get_ssl_mode()).await? {
        return Ok((Box::new(socket), None));
    }
    let secured =
        database.tls.session(&database.host()).and_then(|session| SslStream::new(session, socket));
    let mut socket = secured.map_err(io::Error::from)?;
    let handshake = Pin::new(&mut socket).connect().await;
    handshake.map_err(|error| ReplicationError::Tls(error, socket.ssl().verify_result()))?;
    let hash = socket.ssl().peer_certificate().and_then(hash);
    Ok((Box::new(socket), hash))
}

async fn agree_on_tls(socket: &mut TcpStream, mode: SslMode) -> Result<bool> {
    if mode == SslMode::Disable {
        return Ok(false);
    }
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    match socket.read_u8().await? {
        b'S' => Ok(true),
        b'N' if mode == SslMode::Prefer => Ok(false),
        b'N' => Err(ReplicationError::Unsuited("the server does not offer TLS")),
        // A server that cannot start a process answers with an error.
        _ => Err(io::Error::from(io::ErrorKind::ConnectionRefused).into()),
    }
}

/// `tls-server-end-point` of RFC 5929.
fn hash(certificate: X509) -> Option<Vec<u8>> {
    let signature = certificate.signature_algorithm().object().nid();
    let algorithm = match signature.signature_algorithms()?.digest {
        Nid::MD5 | Nid::SHA1 => Nid::SHA256,
        other => other,
    };
    Some(certificate.digest(MessageDigest::from_nid(algorithm)?).ok()?.to_vec())
}
