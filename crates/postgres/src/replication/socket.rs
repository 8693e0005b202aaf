//! The socket under a replication connection, with TLS as `sslmode` asks.

use std::io;

use bytes::BytesMut;
use postgres::config::{Host, SslMode};
use postgres_protocol::message::frontend;
use ring::digest::{SHA256, SHA384, SHA512, digest};
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;
use x509_cert::{
    Certificate,
    der::{Decode, oid::db::rfc5912 as oid},
};

use super::{ReplicationError, Result};
use crate::{Database, KEEPALIVE_GAP};

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// With TLS it also gives the hash of the server's certificate, to which a login can be bound.
pub async fn open(database: &Database) -> Result<(Box<dyn Socket>, Option<Vec<u8>>)> {
    let (config, port) = (&database.config, database.port());
    let name = match &config.get_hosts()[0] {
        Host::Tcp(name) => name,
        #[cfg(unix)]
        Host::Unix(folder) => {
            let path = folder.join(format!(".s.PGSQL.{port}"));
            return Ok((Box::new(tokio::net::UnixStream::connect(path).await?), None));
        }
    };
    let address = config.get_hostaddrs().first().map_or_else(|| name.clone(), ToString::to_string);
    let mut socket = TcpStream::connect((address, port)).await?;
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_GAP).with_interval(KEEPALIVE_GAP);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    if !agree_on_tls(&mut socket, config.get_ssl_mode()).await? {
        return Ok((Box::new(socket), None));
    }
    let name = ServerName::try_from(name.clone()).map_err(io::Error::other)?;
    let socket = TlsConnector::from(database.tls.clone()).connect(name, socket).await?;
    let hash = socket.get_ref().1.peer_certificates().and_then(|chain| hash(chain.first()?));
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

/// `tls-server-end-point` of RFC 5929, for the signatures with which ordinary connections bind too.
fn hash(certificate: &[u8]) -> Option<Vec<u8>> {
    let algorithm = match Certificate::from_der(certificate).ok()?.signature_algorithm.oid {
        oid::SHA_1_WITH_RSA_ENCRYPTION => &SHA256,
        oid::SHA_256_WITH_RSA_ENCRYPTION | oid::ECDSA_WITH_SHA_256 => &SHA256,
        oid::SHA_384_WITH_RSA_ENCRYPTION | oid::ECDSA_WITH_SHA_384 => &SHA384,
        oid::SHA_512_WITH_RSA_ENCRYPTION => &SHA512,
        _ => return None,
    };
    Some(digest(algorithm, certificate).as_ref().into())
}
