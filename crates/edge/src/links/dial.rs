//! The sending end of a link: a bounded queue, and a connection that is dialled on demand.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex, mpsc},
    time::Duration,
};

use bytes::Bytes;
use driftwood_dial::Names;
use driftwood_protocol::{EdgeId, MemberRecord};
use futures_util::future::OptionFuture;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter},
    runtime::Handle,
    sync::{
        Notify,
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    },
    time::{Instant, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use super::{
    HEARTBEAT, Links, PATIENCE, REST_LIMIT,
    directory::{Directory, Peer},
    frame::{Header, Label},
};
use crate::{
    budget::{Budget, Share},
    socket::Socket,
    tls,
};

const QUEUE_BYTES: usize = 6 << 20;
const ALL_QUEUES_BYTES: usize = 48 << 20;
const BACKOFF_FIRST: Duration = Duration::from_millis(25);
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// A connection that may not rest is closed once it has carried no message for this long.
const IDLE_LIMIT: Duration = Duration::from_secs(10);
/// Messages are gathered into writes of up to this size. Each write wakes the other edge.
const WRITE_BYTES: usize = 60 << 10;

/// Where the core's thread leaves messages for other edges.
pub(crate) struct Outbox {
    pub(super) links: Arc<Links>,
    runtime: Handle,
    queues: BTreeMap<EdgeId, (UnboundedSender<Queued>, Budget)>,
    budget: Budget,
    breaks: (mpsc::Sender<EdgeId>, mpsc::Receiver<EdgeId>),
}

/// A message that has room in its queue.
pub(crate) struct Letter(UnboundedSender<Queued>, Queued);

struct Queued {
    header: Header,
    message: Bytes,
    _shares: (Share, Share),
}

/// Tells a dialler that is failing that its edge has just dialled this one, and so is back.
#[derive(Default)]
pub(crate) struct Calls(Mutex<BTreeMap<EdgeId, Arc<Notify>>>);

impl Calls {
    pub(super) fn from(&self, edge: EdgeId) -> Arc<Notify> {
        self.0.lock().expect("nothing panics under this lock").entry(edge).or_default().clone()
    }
}

/// A connection whose greetings are over.
struct Connection {
    stream: TlsStream<Socket>,
    peer: Peer,
    may_rest: bool,
}

/// Sends to one edge.
struct Dialler {
    links: Arc<Links>,
    to: EdgeId,
    queue: UnboundedReceiver<Queued>,
    breaks: mpsc::Sender<EdgeId>,
}

impl Outbox {
    pub fn new(links: Arc<Links>, runtime: Handle) -> Self {
        let (budget, breaks) = (Budget::new(ALL_QUEUES_BYTES), mpsc::channel());
        Self { links, runtime, queues: BTreeMap::new(), budget, breaks }
    }

    /// The edges whose connections have failed since the last call. That wakes nobody: a core that
    /// waits for an answer has a timer running.
    pub fn broken_links(&self) -> impl Iterator<Item = EdgeId> {
        self.breaks.1.try_iter()
    }

    pub fn directory(&self) -> &Directory {
        &self.links.directory
    }

    pub fn runtime(&self) -> &Handle {
        &self.runtime
    }

    /// Takes room in a queue for a message, or drops it. Never waits.
    pub fn address(&mut self, to: EdgeId, message: Bytes, label: Label) -> Option<Letter> {
        let letter = self.try_address(to, message, label);
        if letter.is_none() {
            self.links.metrics.dropped_messages.inc();
        }
        letter
    }

    fn try_address(&mut self, to: EdgeId, message: Bytes, label: Label) -> Option<Letter> {
        let length = message.len().try_into().ok().filter(|&n| n <= Header::LENGTH_MAX)?;
        let header = Header { length, label };
        let (sender, budget) = self.queues.entry(to).or_insert_with(|| {
            let (sender, queue) = unbounded_channel();
            let (links, breaks) = (self.links.clone(), self.breaks.0.clone());
            self.runtime.spawn(Dialler { links, to, queue, breaks }.run());
            (sender, Budget::new(QUEUE_BYTES))
        });
        // A message that is longer than a queue goes alone.
        let weight = QUEUE_BYTES.min(header.weight_bytes() as usize);
        let _shares = (budget.try_take(weight)?, self.budget.try_take(weight)?);
        Some(Letter(sender.clone(), Queued { header, message, _shares }))
    }
}

impl Letter {
    pub fn post(self) {
        drop(self.0.send(self.1));
    }
}

impl Dialler {
    async fn run(mut self) {
        let (mut backoff, mut has_failed) = (BACKOFF_FIRST, false);
        let call = self.links.calls.from(self.to);
        while let Some(first) = self.queue.recv().await {
            let began = Instant::now();
            // Boxed, so that the task of an idle link is small.
            let sent = self.connect_and_send(first, has_failed.then_some(&*call));
            let outcome = Box::pin(sent).await;
            has_failed = outcome.is_err();
            let Err(error) = outcome else { continue };
            _ = self.breaks.send(self.to);
            if began.elapsed() > PATIENCE + HEARTBEAT {
                backoff = BACKOFF_FIRST;
            }
            // The first failures are usual while a cluster starts, and later ones say nothing new.
            if backoff < BACKOFF_MAX && 2 * backoff >= BACKOFF_MAX {
                tracing::warn!(edge = self.to.0, %error, "cannot reach an edge");
            }
            while self.queue.try_recv().is_ok() {
                self.links.metrics.dropped_messages.inc();
            }
            _ = timeout(backoff, call.notified()).await;
            backoff = BACKOFF_MAX.min(2 * backoff);
        }
    }

    /// Ends well only when the link has gone idle. A `call` begins the handshakes again, once: TCP may be
    /// seconds from its next try.
    async fn connect_and_send(
        &mut self,
        mut first: Queued,
        call: Option<&Notify>,
    ) -> io::Result<()> {
        let (links, to) = (self.links.clone(), self.to);
        let member = links.directory.find(to).ok_or(io::ErrorKind::NotFound)?;
        let stream = tokio::select! {
            stream = self.connect(&member) => stream,
            Some(()) = OptionFuture::from(call.map(Notify::notified)) => self.connect(&member).await,
        };
        let Connection { mut stream, peer, may_rest } =
            stream.inspect_err(|_| Names::shared().note_failure(&member.peer))?;
        tracing::debug!(edge = self.to.0, "linked");
        loop {
            links.directory.check(peer)?;
            let (reader, writer) = tokio::io::split(&mut stream);
            tokio::select! {
                outcome = self.send_from(first, may_rest, writer) => outcome?,
                outcome = hear_heartbeats(reader, &links, peer) => outcome?,
            }
            if !may_rest {
                return stream.shutdown().await;
            }
            stream.write_u32(Header::REST.encode()).await?;
            stream.flush().await?;
            stream.get_mut().0.set_read_limit(None);
            let next = tokio::select! {
                biased;
                // Nothing has been lost, so the next message may dial at once.
                _ = hear_heartbeats(&mut stream, &links, peer) => return Ok(()),
                next = timeout(REST_LIMIT, self.queue.recv()) => next,
            };
            let Ok(Some(next)) = next else { return stream.shutdown().await };
            stream.get_mut().0.set_read_limit(Some(PATIENCE));
            first = next;
        }
    }

    async fn connect(&self, member: &MemberRecord) -> io::Result<Connection> {
        let keys = self.links.keyring.keys();
        let outcome = self.connect_by(&keys.tls.dial_links, member).await;
        if outcome.as_ref().is_err_and(is_alert) {
            _ = self.ask_why_refused(&keys.tls.dial_unnamed, member).await;
        }
        outcome
    }

    /// The cluster may have a new CA, and have been restored or have put this edge out before that.
    async fn ask_why_refused(
        &self,
        unnamed: &TlsConnector,
        member: &MemberRecord,
    ) -> io::Result<()> {
        let Connection { mut stream, peer, .. } = self.connect_by(unnamed, member).await?;
        self.links.directory.check(peer)?;
        self.links.directory.on_word(stream.read_u8().await?);
        Ok(())
    }

    async fn connect_by(
        &self,
        connector: &TlsConnector,
        member: &MemberRecord,
    ) -> io::Result<Connection> {
        let (links, address) = (&self.links, &member.peer);
        let socket = links.socket(links.network.dial(self.to, address).await?);
        // The handshake proves the seat: it is the name that the certificate must have.
        let mut stream =
            connector.connect(tls::server_name(self.to, member.tenure), socket).await?;
        let (peer, may_rest) = links.greet(self.to, member, &mut stream).await?;
        Ok(Connection { stream, peer, may_rest })
    }

    /// Flushes only when the queue is empty, so that what one commit released shares a packet. Ends when the link is idle.
    async fn send_from(
        &mut self,
        first: Queued,
        may_rest: bool,
        mut stream: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (mut next, mut last_used) = (Some(first), Instant::now());
        while next.is_some() || !may_rest && last_used.elapsed() < IDLE_LIMIT {
            let mut writer = BufWriter::with_capacity(WRITE_BYTES, &mut stream);
            if next.is_none() {
                writer.write_u32(Header::HEARTBEAT.encode()).await?;
            }
            while let Some(queued) = next {
                writer.write_u32(queued.header.encode()).await?;
                writer.write_all(&queued.message).await?;
                if queued.header.label.is_batches {
                    self.links.metrics.link_batches.sent.inc_by(queued.header.length.into());
                }
                (next, last_used) = (self.queue.try_recv().ok(), Instant::now());
            }
            writer.flush().await?;
            // A link that waits holds no buffer.
            drop(writer);
            next = match timeout(HEARTBEAT, self.queue.recv()).await {
                Ok(None) => break,
                Ok(queued) => queued,
                Err(_silence) => None,
            };
        }
        Ok(())
    }
}

/// Whether the other end has broken off, as it does when it refuses a certificate. A reset may overtake its alert.
fn is_alert(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|it| it.downcast_ref());
    matches!(cause, Some(rustls::Error::AlertReceived(_)))
        || matches!(error.kind(), io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe)
}

/// Fails when the other end closes or falls silent, or either end is shut out.
async fn hear_heartbeats(
    mut reader: impl AsyncRead + Unpin,
    links: &Links,
    peer: Peer,
) -> io::Result<()> {
    loop {
        links.directory.on_word(reader.read_u8().await?);
        links.directory.check(peer)?;
    }
}
