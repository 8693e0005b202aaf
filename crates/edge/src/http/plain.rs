//! Packs as plain HTTP, which lets the kernel send them with no copy and no cipher. The probes
//! are here too, since an overloaded edge cannot tell one from a device without paying for a handshake.
//!
//! hyper cannot hand a file to the kernel, so this is a small server of its own: `GET` and `HEAD`
//! of three routes, with keep-alive. It reads no bodies. Whatever else comes ends the connection.

use std::{
    io::{self, Write},
    time::{Instant, SystemTime},
};

use axum::http::{StatusCode, Uri};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{
    Service,
    inspect::check_ready,
    listener::HEADERS_LIMIT,
    origins,
    pack::{self, Answer, Content},
};
use crate::{
    api::{ErrorBody, ErrorCode, Health},
    socket::{Socket, within},
};

/// Where this comes in place of a TLS record, TLS has ended. No record begins so, and ciphertext does
/// once in 2^112 reads.
pub(super) const REQUEST_START: &[u8] = b"GET /v1/packs/";
/// Room for what a CDN adds. A device's request has about 100 bytes.
const HEAD_BYTES_MAX: usize = 16 << 10;
const HEADERS_MAX: usize = 64;
const READ_BYTES: usize = 512;
const HEALTH: &str = "/health";
const READY: &str = "/ready";

/// One request, answered.
struct Exchange {
    route: &'static str,
    answer: Answer,
    wants_body: bool,
    is_last: bool,
}

/// Answers requests until the client has no more, or the edge stops. If it is to `hand_over_pages`, it also
/// ends at a request from a page of this machine, and returns what it has read of that.
pub(super) async fn answer_requests(
    socket: &mut Socket,
    service: &Service,
    hand_over_pages: bool,
) -> io::Result<Option<Vec<u8>>> {
    let mut unread = Vec::new();
    loop {
        let next = next_exchange(socket, &mut unread, service, hand_over_pages);
        let next = service.stopping.run_until_cancelled(within(HEADERS_LIMIT, next)).await;
        let Some(exchange) = next.transpose()?.flatten() else {
            return Ok((hand_over_pages && is_from_local_page(&unread)).then_some(unread));
        };
        exchange.send(socket, service).await?;
        if exchange.is_last {
            return Ok(None);
        }
    }
}

fn is_from_local_page(unread: &[u8]) -> bool {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut request = httparse::Request::new(&mut headers);
    let is_local = |it: &httparse::Header| {
        it.name.eq_ignore_ascii_case("origin") && origins::is_local(it.value)
    };
    request.parse(unread).is_ok_and(|it| it.is_complete()) && request.headers.iter().any(is_local)
}

/// `None` if the client has closed, or is to be handed over. What follows the request stays in `unread`.
async fn next_exchange(
    socket: &mut Socket,
    unread: &mut Vec<u8>,
    service: &Service,
    hand_over_pages: bool,
) -> io::Result<Option<Exchange>> {
    loop {
        if hand_over_pages && is_from_local_page(unread) {
            return Ok(None);
        }
        if !unread.is_empty()
            && let Some(exchange) = Exchange::take(unread, service).await
        {
            return Ok(Some(exchange));
        }
        unread.reserve(READ_BYTES);
        if socket.read_buf(unread).await? == 0 {
            return Ok(None);
        }
    }
}

impl Exchange {
    /// Takes the first request from `unread`, if all of it is there.
    async fn take(unread: &mut Vec<u8>, service: &Service) -> Option<Self> {
        let began = Instant::now();
        let (mut exchange, bytes) = Self::parse(unread, service)?;
        unread.drain(..bytes);
        if exchange.route == READY
            && let Err(failure) = Box::pin(check_ready(service)).await
        {
            exchange.answer = Answer::json(failure.status(), &ErrorBody { error: failure.detail });
        }
        let status = exchange.answer.status.as_u16();
        service.metrics.count_request(exchange.route, status, began.elapsed());
        Some(exchange)
    }

    /// Also gives the request's length.
    fn parse(unread: &[u8], service: &Service) -> Option<(Self, usize)> {
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(unread) {
            Ok(httparse::Status::Complete(bytes)) => Some((Self::answer(&request, service), bytes)),
            Ok(httparse::Status::Partial) if unread.len() < HEAD_BYTES_MAX => None,
            _ => Some((Self::refusal(), unread.len())),
        }
    }

    fn answer(request: &httparse::Request, service: &Service) -> Self {
        let values = |name: &'static str| {
            let named = request.headers.iter().filter(move |it| it.name.eq_ignore_ascii_case(name));
            named.map(|header| header.value)
        };
        let has_body = values("transfer-encoding").next().is_some()
            || values("content-length").any(|length| length != b"0");
        // A proxy may send the whole URL.
        let target = request.path.and_then(|target| target.parse::<Uri>().ok());
        let path = target.as_ref().map(Uri::path);
        let (Some(method @ ("GET" | "HEAD")), Some(path), false) = (request.method, path, has_body)
        else {
            return Self::refusal();
        };
        let (route, answer) = if let Some(id) = path.strip_prefix("/v1/packs/") {
            (pack::ROUTE, Answer::find(service, id, method == "GET", values))
        } else if let Some(probe) = [HEALTH, READY].into_iter().find(|&it| it == path) {
            (probe, Answer::json(StatusCode::OK, &Health { ok: true }))
        } else {
            return Self::refusal();
        };
        let asks_to_close = values("connection").any(|it| it.eq_ignore_ascii_case(b"close"));
        Self {
            route,
            answer,
            wants_body: method == "GET",
            is_last: asks_to_close || request.version != Some(1),
        }
    }

    fn refusal() -> Self {
        let message = "plain HTTP serves only GET /v1/packs/{id}, /health and /ready; use https";
        let answer = Answer::refuse(StatusCode::BAD_REQUEST, ErrorCode::Invalid, message);
        Self { route: pack::ROUTE, answer, wants_body: true, is_last: true }
    }

    async fn send(&self, socket: &mut Socket, service: &Service) -> io::Result<()> {
        let mut head = Vec::with_capacity(READ_BYTES);
        write!(head, "HTTP/1.1 {}\r\n", self.answer.status)?;
        write!(head, "date: {}\r\n", httpdate::HttpDate::from(SystemTime::now()))?;
        for (name, value) in self.answer.headers() {
            write!(head, "{name}: {value}\r\n")?;
        }
        if self.route == pack::ROUTE {
            // A cache passes this on to pages.
            head.extend(b"access-control-allow-origin: *\r\n");
        }
        head.extend(if self.is_last { &b"connection: close\r\n\r\n"[..] } else { b"\r\n" });
        match &self.answer.content {
            Content::Pack(pack, range) if self.wants_body => {
                socket.write_prefix(&head).await?;
                let sent = &service.metrics.pack_sent_bytes;
                socket.send_file(&pack.file, range.clone(), &service.bursts, sent).await
            }
            Content::Json(json) if self.wants_body => {
                head.extend(json);
                socket.write_all(&head).await
            }
            _ => socket.write_all(&head).await,
        }
    }
}
