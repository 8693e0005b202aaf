//! One process of the floor. A sync is a length and that many bytes, over TLS.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
    sync::Arc,
};

use anyhow::Context;
use driftwood_edge::{client_acceptor, cluster::ClusterFolder};
use driftwood_protocol::EdgeId;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Interest},
    net::{TcpSocket, TcpStream},
    runtime::Builder,
};
use tokio_rustls::TlsAcceptor;

use super::log::{Log, RECORD_BYTES_MAX};

/// A connection that begins with this byte, as TLS never does, asks for the pack.
pub(super) const PACK_REQUEST: u8 = b'G';
/// How much of a reply is encrypted for one write: few calls, but still within the core's cache.
const WRITE_BYTES: usize = 256 << 10;

/// The options of the hidden command that runs one process of the floor.
#[derive(Debug, clap::Args)]
pub struct FloorOptions {
    keys: PathBuf,
    log: PathBuf,
    edge: u16,
    reply_bytes: usize,
    pack_bytes: usize,
}

struct Service {
    tls: TlsAcceptor,
    log: Log,
    reply: Vec<u8>,
    pack: File,
    pack_bytes: usize,
}

/// Serves until it is killed.
pub fn serve_floor(options: &FloorOptions) -> anyhow::Result<()> {
    let keys = ClusterFolder::open(&options.keys)?;
    let addresses = keys.file().edges.get(usize::from(options.edge)).context("no such edge")?;
    let pack_path = options.log.with_extension("pack");
    fs::write(&pack_path, super::content(options.pack_bytes))?;
    let service = Arc::new(Service {
        tls: client_acceptor(&keys, EdgeId(options.edge))?,
        log: Log::create(&options.log)?,
        reply: super::content(options.reply_bytes),
        pack: File::open(pack_path)?,
        pack_bytes: options.pack_bytes,
    });
    Builder::new_current_thread().enable_io().build()?.block_on(async {
        let socket = TcpSocket::new_v4()?;
        // Accepted sockets inherit it, which saves a call for each.
        socket.set_nodelay(true)?;
        socket.bind(addresses.client.parse()?)?;
        let listener = socket.listen(4096)?;
        loop {
            // A connection that fails is its phone's concern.
            if let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(answer(service.clone(), stream));
            }
        }
    })
}

async fn answer(service: Arc<Service>, mut stream: TcpStream) -> io::Result<()> {
    let mut first = [0];
    stream.peek(&mut first).await?;
    if first == [PACK_REQUEST] {
        // Closing a socket with a byte unread would reset it.
        stream.read_u8().await?;
        return send_pack(&service, &stream).await;
    }
    let mut stream = service.tls.accept(stream).await?;
    stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
    let length = stream.read_u32().await? as usize;
    if length > RECORD_BYTES_MAX {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut upload = vec![0; length];
    stream.read_exact(&mut upload).await?;
    if !upload.is_empty() {
        service.log.append(&upload).await?;
    }
    stream.write_all(&service.reply).await?;
    stream.flush().await
}

async fn send_pack(service: &Service, stream: &TcpStream) -> io::Result<()> {
    let mut sent = 0;
    while let left @ 1.. = service.pack_bytes - sent as usize {
        let send = || Ok(rustix::fs::sendfile(stream, &service.pack, Some(&mut sent), left)?);
        if stream.async_io(Interest::WRITABLE, send).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}
