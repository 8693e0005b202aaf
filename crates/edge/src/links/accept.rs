//! The receiving end of a link. When the core's inbox is full it stops reading, and TCP passes
//! that on to the sender's queue.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, LazyLock},
};

use driftwood_protocol::EdgeId;
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{Instant, sleep, sleep_until},
};
use tokio_rustls::server::TlsStream;

use super::{
    HEARTBEAT, Links, PATIENCE, REST_LIMIT,
    directory::Peer,
    frame::Header,
    hello::{Claims, require},
};
use crate::{
    budget::Share,
    connection_limit::ConnectionLimit,
    driver::Inbox,
    http::Service,
    network,
    socket::{Socket, within},
    tls, webhooks,
};

/// Receives from every edge that dials this one.
pub(crate) async fn accept_links(listener: TcpListener, service: Arc<Service>) {
    // Only for handshakes: edges trust each other, and how many there are may change.
    let limit = ConnectionLimit::new(256);
    loop {
        let (stream, place) = limit.admit(&listener).await;
        let (limit, service) = (limit.clone(), service.clone());
        tokio::spawn(async move {
            if let Err(error) = serve(stream, place, &limit, &service).await {
                tracing::debug!(%error, "a link from another edge ended");
            }
        });
    }
}

async fn serve(
    stream: TcpStream,
    place: Share,
    limit: &ConnectionLimit,
    service: &Service,
) -> io::Result<()> {
    let Service { links, inbox, .. } = service;
    let (mut stream, peer) = tokio::select! {
        identified = within(PATIENCE, identify(stream, links)) => identified?,
        () = limit.crowding() => {
            links.metrics.evicted_connections.inc();
            return Ok(());
        }
    };
    drop(place);
    if stream.get_ref().1.alpn_protocol() == Some(tls::SEAL_KEYS_ALPN) {
        return super::seal_keys::give(stream, peer, links).await;
    }
    if stream.get_ref().1.alpn_protocol() == Some(tls::RULES_ALPN) {
        return super::rules::give(stream, peer, service).await;
    }
    if stream.get_ref().1.alpn_protocol() == Some(tls::WEBHOOKS_ALPN) {
        let check_peer = || links.directory.check(peer);
        return webhooks::exchange::answer(&mut stream, peer.seat, service, check_peer).await;
    }
    links.calls.from(peer.seat).notify_waiters();
    let Err(error) = receive_between_rests(&mut stream, peer, links, inbox).await;
    if links.directory.check(peer).is_err()
        && let Some(word) = links.directory.last_word_for(peer)
    {
        stream.write_u8(word).await?;
        stream.flush().await?;
        // Closing with its messages unread would reset the connection before it has read this.
        sleep(HEARTBEAT).await;
    }
    Err(error)
}

async fn receive_between_rests(
    stream: &mut TlsStream<Socket>,
    peer: Peer,
    links: &Links,
    inbox: &Inbox,
) -> io::Result<Infallible> {
    loop {
        let (reader, writer) = tokio::io::split(&mut *stream);
        tokio::select! {
            // Not one message is taken from a peer that is shut out.
            biased;
            outcome = send_heartbeats(writer, peer, links) => outcome?,
            outcome = receive(reader, peer.seat, links, inbox) => outcome?,
        };
        stream.get_mut().0.set_read_limit(Some(REST_LIMIT + PATIENCE));
        stream.fill_buf().await?;
        stream.get_mut().0.set_read_limit(Some(PATIENCE));
    }
}

async fn identify(stream: TcpStream, links: &Links) -> io::Result<(TlsStream<Socket>, Peer)> {
    let acceptor = links.keyring.link_acceptor();
    let mut stream = acceptor.accept(links.socket(network::stream(stream)?)).await?;
    let Claims { seat, member, restore, .. } =
        links.hello.exchange(&links.directory, &mut stream).await?;
    let generation = tls::generation(stream.get_ref().1);
    let peer = Peer { seat, tenure: member.tenure, generation };
    let Some(certificate) = stream.get_ref().1.peer_certificates().and_then(<[_]>::first) else {
        // Its certificate may be of an earlier CA. What it claims is answered, and changes nothing here.
        let own = links.directory.own_restore();
        if restore.number == own.number
            && let Some(word) = links.directory.last_word_for(peer)
        {
            stream.write_u8(word).await?;
            stream.flush().await?;
        }
        return Err(io::Error::new(io::ErrorKind::InvalidData, "it shows no certificate"));
    };
    let is_proven = tls::vouches_for(certificate, seat, member.tenure);
    require(is_proven, "its certificate is for another seat")?;
    require(seat != links.hello.seat, "it has this edge's own seat")?;
    links.directory.check_restore(peer, &restore)?;
    if links.directory.check(peer).is_ok() {
        links.directory.note(seat, &member);
    }
    Ok((stream, peer))
}

/// Ends well when the dialler rests.
async fn receive(
    mut reader: impl AsyncRead + Unpin,
    from: EdgeId,
    links: &Links,
    inbox: &Inbox,
) -> io::Result<()> {
    loop {
        let header = Header::decode(reader.read_u32().await?)?;
        match header {
            Header::HEARTBEAT => continue,
            Header::REST => return Ok(()),
            _ => {}
        }
        let room = inbox.room_for_message(header.weight_bytes()).await;
        let mut message = vec![0; header.length as usize];
        reader.read_exact(&mut message).await?;
        if header.label.is_batches {
            links.metrics.link_batches.received.inc_by(header.length.into());
        }
        inbox.deliver(from, message.into(), header.label, room);
    }
}

/// Fails within a heartbeat of the peer's being shut out.
async fn send_heartbeats(
    mut writer: impl AsyncWrite + Unpin,
    peer: Peer,
    links: &Links,
) -> io::Result<()> {
    // All links beat together, which wakes the process once.
    static FIRST_BEAT: LazyLock<Instant> = LazyLock::new(Instant::now);
    loop {
        links.directory.check(peer)?;
        let beats = FIRST_BEAT.elapsed().div_duration_f64(HEARTBEAT) as u32;
        sleep_until(*FIRST_BEAT + HEARTBEAT * (beats + 1)).await;
        writer.write_u8(0).await?;
        writer.flush().await?;
    }
}
