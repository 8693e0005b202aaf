//! How senders tell each other of their queues, on connections that carry nothing else.
//!
//! Each offers the changes of its queue in order, and starts from the beginning whenever the other's
//! queue has been opened again. An edge of a release without webhooks refuses the handshake.

use std::{
    convert::Infallible,
    io,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use driftwood_protocol::EdgeId;
use driftwood_wire::edge::{WebhookOffer, WebhookReceipt};
use futures_util::{StreamExt, stream::FuturesUnordered};
use prost::Message;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

use super::{
    Hook, PAUSE, POLL, lock, now_s,
    queue::{News, QueueError, is_last},
    senders,
};
use crate::{http::Service, links::Links, network::Stream, tls::WEBHOOKS_ALPN};

/// Well above a full offer whose last event has the greatest size.
const MESSAGE_BYTES_MAX: u32 = 4 << 20;
/// How long an administrator's change waits to be on a second sender's disk.
const CONFIRMATION_WAIT: Duration = Duration::from_secs(4);

/// Keeps the sender `to` told of all that is in this edge's queue.
pub(super) async fn keep_told(
    hook: &Hook,
    to: EdgeId,
    links: &Links,
) -> Result<Infallible, QueueError> {
    let mut peer = Peer { to, links, stream: None };
    let (mut told, mut their_queue, mut ask_at) = (0, 0, Instant::now());
    loop {
        let News { mut offer, position } = hook.with_queue(move |it| it.news_after(told)).await?;
        // An empty offer now and then finds out whether the other has lost its queue.
        if position == told && Instant::now() < ask_at {
            sleep(POLL).await;
            continue;
        }
        offer.is_delivering = lock(&hook.delivered_at).is_some_and(|at| at.elapsed() < 2 * PAUSE);
        let Some(receipt) = peer.ask(&offer).await.ok().filter(|it| it.queue != 0) else {
            sleep(PAUSE).await;
            continue;
        };
        let known = WebhookOffer { delivered: receipt.delivered, ..Default::default() };
        hook.with_queue(|queue| queue.merge(known, now_s())).await?;
        hook.told.fetch_max(position, Relaxed);
        let has_all_before = told == 0 || receipt.queue == their_queue;
        told = if has_all_before { position } else { 0 };
        lock(&hook.receipts).insert(to, told);
        // A new queue learns only from a second offer that it has everything.
        let pause = if receipt.queue == their_queue { PAUSE } else { Duration::ZERO };
        (their_queue, ask_at) = (receipt.queue, Instant::now() + pause);
    }
}

/// Answers another edge's offers, for as long as `check_peer` lets it speak.
pub(crate) async fn answer(
    stream: &mut impl Stream,
    from: EdgeId,
    service: &Service,
    check_peer: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let mut named_queue = 0;
    loop {
        let offer: WebhookOffer = read(stream).await?;
        check_peer()?;
        let (webhook, is_last) = (offer.webhook, is_last(&offer));
        let receipt = take(offer, from, service).await;
        // Until the other has read a receipt from this queue, it may skip what it gave an earlier one.
        let has_all = is_last && receipt.queue != 0 && receipt.queue == named_queue;
        named_queue = receipt.queue;
        match service.webhooks.get(webhook) {
            Some(hook) if has_all => _ = lock(&hook.copied_from).insert(from),
            Some(hook) => _ = lock(&hook.copied_from).remove(&from),
            None => {}
        }
        write(stream, &receipt).await?;
    }
}

async fn take(offer: WebhookOffer, from: EdgeId, service: &Service) -> WebhookReceipt {
    let charter = service.charter.borrow().clone();
    let is_removed = charter.webhooks.is_removed(offer.webhook);
    let refusal = WebhookReceipt { is_removed, ..Default::default() };
    let Some(hook) = service.webhooks.get(offer.webhook) else { return refusal };
    let is_delivering = offer.is_delivering;
    let merging = hook.with_queue(|queue| Ok((queue.merge(offer, now_s())?, queue.run)));
    let Ok((delivered, queue)) = merging.await else { return refusal };
    let mut ahead = senders(&charter).into_iter().take_while(|&edge| edge != service.seat);
    if is_delivering && ahead.any(|edge| edge == from) {
        *lock(&hook.relieved_at) = Instant::now();
    }
    let is_watching = hook.is_watching.load(Relaxed);
    WebhookReceipt { queue, delivered, is_removed, is_watching }
}

/// Whether two senders, or the only one, soon give a receipt for `webhook` that `is_wanted`.
pub(crate) async fn is_confirmed(
    service: &Service,
    webhook: u64,
    is_wanted: fn(&WebhookReceipt) -> bool,
) -> bool {
    let senders = senders(&service.charter.borrow());
    let confirmations = FuturesUnordered::new();
    for &to in &senders {
        confirmations.push(async move {
            loop {
                // A second empty offer on one connection would say that this edge has no more events.
                let mut peer = Peer { to, links: &service.links, stream: None };
                let offer = WebhookOffer { webhook, ..Default::default() };
                let receipt = match to == service.seat {
                    true => Ok(take(offer, to, service).await),
                    false => peer.ask(&offer).await,
                };
                if receipt.is_ok_and(|it| is_wanted(&it)) {
                    return;
                }
                sleep(POLL).await;
            }
        });
    }
    timeout(CONFIRMATION_WAIT, confirmations.take(2).count()).await.is_ok()
}

/// Another edge, and the connection to it if the last exchange went well.
struct Peer<'a> {
    to: EdgeId,
    links: &'a Links,
    stream: Option<Box<dyn Stream>>,
}

impl Peer<'_> {
    async fn ask(&mut self, offer: &WebhookOffer) -> io::Result<WebhookReceipt> {
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => self.links.dial_aside(self.to, WEBHOOKS_ALPN).await?,
        };
        write(&mut stream, offer).await?;
        let receipt = read(&mut stream).await?;
        self.stream = Some(stream);
        Ok(receipt)
    }
}

async fn write(stream: &mut impl Stream, message: &impl Message) -> io::Result<()> {
    let length = u32::try_from(message.encoded_len()).map_err(io::Error::other)?;
    stream.write_all(&[&length.to_be_bytes()[..], &message.encode_to_vec()].concat()).await?;
    stream.flush().await
}

async fn read<T: Message + Default>(stream: &mut impl Stream) -> io::Result<T> {
    let length = stream.read_u32().await?;
    if length > MESSAGE_BYTES_MAX {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut bytes = vec![0; length as usize];
    stream.read_exact(&mut bytes).await?;
    T::decode(&*bytes).map_err(io::Error::other)
}
