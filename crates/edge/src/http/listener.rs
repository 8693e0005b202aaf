//! Clients' connections. No client can hold one without making progress.
//!
//! A connection's first byte says whether it is TLS, which has the whole API, or plain HTTP, which
//! has only packs and the probes, and under `--local-pages` the syncs of pages on this machine.
//! A device may also go on from TLS to plain HTTP, which spares its pack a second connection. There
//! is no way back, and nothing of the TLS session or its token is kept.

use std::{
    io,
    os::fd::{AsRawFd, RawFd},
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::Body,
    http::{HeaderValue, header::CONNECTION},
    response::Response,
};
use futures_util::{FutureExt, TryFutureExt};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite},
    net::{TcpListener, TcpStream},
};
use tokio_util::io::InspectReader;

use super::{
    BUFFERS_BYTES, Service,
    admission_control::{Line, Turn},
    local_pages_router, plain, respond, router,
    visitor::{Subjects, Visitor},
};
use crate::{
    connection_limit::ConnectionLimit,
    readers::{Reader, Readers},
    socket::{Socket, within},
    threads::{Dispatcher, NetworkThreads},
    ticks::{Bell, Group, count_work},
    tls::WRITE_BYTES,
};

const CONNECTIONS: u32 = 4096;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// For a request's headers, counted from the reply before: so also how long one may idle.
pub(super) const HEADERS_LIMIT: Duration = Duration::from_secs(30);
/// For a client that has stopped reading.
const WRITE_LIMIT: Duration = Duration::from_secs(30);
const LINGER_LIMIT: Duration = Duration::from_secs(5);
/// For one that holds a reply, while memory for replies is short. A link of 250 kbit/s meets it.
const WRITE_LIMIT_WHEN_SHORT: Duration = Duration::from_secs(3);
const LOOK_AT_READERS_EVERY: Duration = Duration::from_millis(500);
/// For headers, and for a reply's bytes that are queued to be written.
const BUFFER_BYTES: usize = 128 << 10;
/// The first byte of every TLS connection, and of no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;

/// Serves clients until the service is stopping, then waits for their open requests.
pub(crate) fn accept_clients(
    listener: TcpListener,
    service: Arc<Service>,
    threads: &NetworkThreads,
) -> impl Future<Output = ()> + use<> {
    let router = router(service.clone());
    let pages = service.serves_local_pages.then(|| local_pages_router(service.clone()));
    let local =
        |bell| Local { router: router.clone(), pages: pages.clone(), line: Line::default(), bell };
    count_work(accept(listener, service, threads.dispatcher(local)))
}

/// What the connections of one thread share.
struct Local {
    router: Router,
    /// For pages of this machine, if they may sync without TLS.
    pages: Option<Router>,
    line: Line,
    bell: Arc<Bell>,
}

async fn accept(listener: TcpListener, service: Arc<Service>, dispatcher: Dispatcher<Local>) {
    let limit = ConnectionLimit::new(CONNECTIONS);
    let (subjects, readers) = (Subjects::default(), Readers::default());
    tokio::spawn(watch_readers(readers.clone(), service.clone()));
    let mut group = Group::new(Instant::now());
    loop {
        let next = async {
            let stream = group.next(&listener, service.inbox.ticks()).await;
            limit.find_place(stream).await
        };
        let Some((stream, place)) = service.stopping.run_until_cancelled(next).await else { break };
        let service = service.clone();
        let visitor = Visitor::new(subjects.clone());
        let (limit, reader) = (limit.clone(), readers.new_reader());
        dispatcher.spawn(stream, |stream, local| async move {
            let (bell, descriptor) = (local.bell.clone(), stream.as_raw_fd());
            let guest = Guest { limit, visitor, reader, bell, descriptor };
            service.metrics.client_connections.inc();
            tokio::select! {
                outcome = serve(stream, &local, &guest, &service) => {
                    if let Err(error) = outcome {
                        tracing::debug!(%error, "a client's connection ended");
                    }
                }
                () = guest.is_stranger_in_a_crowd() => {
                    service.metrics.evicted_connections.inc();
                }
                () = guest.reader.eviction() => {
                    service.metrics.evicted_connections.inc();
                }
            }
            service.metrics.client_connections.dec();
            drop(place);
        });
    }
    drop(listener);
    limit.emptied().await;
}

/// Takes replies away from stalled readers before others are refused for lack of memory.
async fn watch_readers(readers: Readers, service: Arc<Service>) {
    loop {
        tokio::time::sleep(LOOK_AT_READERS_EVERY).await;
        service.metrics.slow_readers.set(readers.waiting() as i64);
        if service.inbox.replies().is_short() || service.buffers.left() < BUFFERS_BYTES / 2 {
            readers.evict_stalled(WRITE_LIMIT_WHEN_SHORT);
        }
    }
}

/// One connection, as its connection limit sees it.
struct Guest {
    limit: Arc<ConnectionLimit>,
    visitor: Visitor,
    reader: Arc<Reader>,
    bell: Arc<Bell>,
    descriptor: RawFd,
}

impl Guest {
    /// Ends if its place is needed and it has shown no token. One that is taking a reply may stay,
    /// since [`Readers`] bounds those.
    async fn is_stranger_in_a_crowd(&self) {
        loop {
            self.limit.crowding().await;
            if self.visitor.requests() == 0 && !self.reader.is_waiting() {
                return;
            }
        }
    }

    fn after_request(&self, mut response: Response) -> Response {
        if self.visitor.is_new_server() {
            self.bell.ring_for(self.descriptor);
        }
        if self.visitor.should_leave() {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    fn socket(&self, stream: TcpStream, service: &Service) -> Socket {
        let stream = service.network.admit_client(Box::new(stream));
        let socket = Socket::new(stream, service.metrics.client_wire.clone(), None, WRITE_LIMIT);
        socket.read_by(self.reader.clone())
    }

    /// Ends if its place is needed and it has made no new request. It is owed the open reply.
    async fn is_idle_in_a_crowd(&self) {
        loop {
            let before = self.visitor.requests();
            self.limit.crowding().await;
            if self.visitor.requests() == before {
                return;
            }
        }
    }
}

async fn serve(
    stream: TcpStream,
    local: &Local,
    guest: &Guest,
    service: &Arc<Service>,
) -> io::Result<()> {
    let mut first = [0];
    let peeked = within(HANDSHAKE_LIMIT, stream.peek(&mut first));
    if service.stopping.run_until_cancelled(peeked).await.unwrap_or(Ok(0))? == 0 {
        return Ok(());
    }
    // A pack costs the core nothing, and ends a sync that it has already paid for. So it needs no turn,
    // and nor does a probe.
    if first != [TLS_HANDSHAKE] {
        return Box::pin(serve_plain(stream, local, guest, service)).await;
    }
    guest.reader.note_holds_replies();
    let turn = service.admission_control.pass(&local.line, &service.inbox).await;
    let turn = turn.inspect_err(|_| _ = service.metrics.turned_away_connections.inc())?;
    // Boxed, so that the thousands who may wait for admission are small.
    let Some(mut socket) = Box::pin(converse(stream, &local.router, turn, guest, service)).await?
    else {
        return Ok(());
    };
    guest.visitor.forget();
    guest.reader.note_holds_only_files();
    Box::pin(plain::answer_requests(&mut socket, service, false)).await.map(drop)
}

async fn serve_plain(
    stream: TcpStream,
    local: &Local,
    guest: &Guest,
    service: &Arc<Service>,
) -> io::Result<()> {
    // A token in the clear must not have crossed a network.
    let is_local =
        |_: &&Router| stream.peer_addr().is_ok_and(|it| it.ip().to_canonical().is_loopback());
    let (pages, mut socket) =
        (local.pages.as_ref().filter(is_local), guest.socket(stream, service));
    let unread = plain::answer_requests(&mut socket, service, pages.is_some()).await?;
    let Some((unread, pages)) = unread.zip(pages) else { return Ok(()) };
    guest.reader.note_holds_replies();
    let turn = service.admission_control.pass(&local.line, &service.inbox).await?;
    let (reader, writer) = tokio::io::split(socket);
    let stream = tokio::io::join(unread.as_slice().chain(reader), writer);
    let answered = Box::pin(answer_requests(stream, pages, turn, guest, service)).await;
    answered.map(drop).map_err(io::Error::other)
}

/// Serves TLS. Gives the socket back if the client has gone on to plain HTTP.
async fn converse(
    stream: TcpStream,
    router: &Router,
    turn: Turn,
    guest: &Guest,
    service: &Arc<Service>,
) -> io::Result<Option<Socket>> {
    let socket = guest.socket(stream, service).pause_before(plain::REQUEST_START);
    let keys = service.keyring.keys();
    let mut stream = match &service.public_certificate {
        Some(public) => within(HANDSHAKE_LIMIT, Box::pin(public.accept(socket, &keys.tls))).await?,
        None => within(HANDSHAKE_LIMIT, keys.tls.clients.accept(socket)).await?,
    };
    drop(keys);
    stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
    let answered = answer_requests(&mut stream, router, turn, guest, service).await;
    if stream.get_ref().0.is_paused() {
        return Ok(Some(stream.into_inner().0.resume()));
    } else if answered.map_err(io::Error::other)? == Ending::Evicted {
        service.metrics.evicted_connections.inc();
        return Ok(None);
    }

    // Closing with bytes unread would reset the connection, and a client that is still sending a
    // refused body would never see why.
    let mut nowhere = tokio::io::sink();
    let linger = within(LINGER_LIMIT, tokio::io::copy(stream.get_mut().0, &mut nowhere));
    service.stopping.run_until_cancelled(linger).await;
    Ok(None)
}

#[derive(PartialEq, Eq)]
enum Ending {
    Closed,
    Evicted,
}

async fn answer_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: &Router,
    turn: Turn,
    guest: &Guest,
    service: &Arc<Service>,
) -> hyper::Result<Ending> {
    // Boxed, so that a connection holds a handler's memory only while it has a request.
    let handle = service_fn(|request: hyper::Request<_>| {
        let responding = respond(router, service, &guest.visitor, turn, request.map(Body::new));
        responding.map_ok(|response| guest.after_request(response)).boxed()
    });
    let stream = InspectReader::new(stream, |bytes: &[u8]| {
        if !guest.visitor.may_send(bytes.len()) {
            guest.reader.evict();
        }
    });
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADERS_LIMIT)
            .max_buf_size(BUFFER_BYTES)
            .writev(true)
            .serve_connection(TokioIo::new(stream), handle)
    );
    let ending = tokio::select! {
        outcome = connection.as_mut() => return outcome.map(|()| Ending::Closed),
        () = service.stopping.cancelled() => Ending::Closed,
        () = guest.is_idle_in_a_crowd() => Ending::Evicted,
    };
    connection.as_mut().graceful_shutdown();
    connection.await.map(|()| ending)
}
