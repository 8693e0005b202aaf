//! What a request for a pack is answered with, and the route that sends it over TLS.
//!
//! It needs no token: a pack is encrypted, and only a sync's reply tells its name and its key.

use std::{io, ops::Range, os::unix::fs::FileExt, sync::Arc};

use axum::{
    body::Body,
    extract::{Path, State, rejection::PathRejection},
    http::{HeaderMap, Method, StatusCode},
    response::Response,
};
use bytes::Bytes;
use futures_util::{Stream, stream};
use prometheus_client::metrics::counter::Counter;

use super::{Service, body::Charged};
use crate::{
    api::{ErrorBody, ErrorCode},
    budget::Budget,
    failure::Failure,
    packs::Pack,
    tls::WRITE_BYTES,
};

pub(super) const ROUTE: &str = "/v1/packs/{id}";

/// A reply about packs, in a form that both kinds of connection can send.
pub(super) struct Answer {
    pub status: StatusCode,
    pub content: Content,
}

pub(super) enum Content {
    Pack(Pack, Range<u64>),
    /// The client has it already.
    NotModified(Pack),
    /// The range begins after the end of a pack of this length.
    BeyondEnd(u64),
    Json(Vec<u8>),
}

/// A pack that a sync's reply has named
///
/// Any HTTP cache may keep it. This route alone is also served as plain HTTP, on the same port.
#[utoipa::path(
    get, path = "/v1/packs/{id}", tag = "devices", security(()),
    params(
        ("id" = String, Path, description = "32 hexadecimal digits"),
        ("Range" = Option<String>, Header, nullable = false, description = "One range, such as `bytes=65536-`"),
    ),
    responses(
        (status = OK, description = "The pack", content(("application/octet-stream"))),
        (status = PARTIAL_CONTENT, description = "That range of it", content(("application/octet-stream"))),
        (status = NOT_MODIFIED, description = "`If-None-Match` names it"),
        (status = PRECONDITION_FAILED, description = "`If-Match` does not name it"),
        (status = RANGE_NOT_SATISFIABLE, description = "The range begins after its end"),
    ),
)]
pub(super) async fn pack(
    State(service): State<Arc<Service>>,
    id: Result<Path<String>, PathRejection>,
    method: Method,
    headers: HeaderMap,
) -> Response {
    let values = |name| headers.get_all(name).into_iter().map(|value| value.as_bytes());
    let id = id.as_deref().map_or("", String::as_str);
    let answer = Answer::find(&service, id, method == Method::GET, values);
    let mut response = Response::builder().status(answer.status);
    for (name, value) in answer.headers() {
        response = response.header(name, value);
    }
    let body = match answer.content {
        Content::Pack(pack, range) => {
            Body::from_stream(chunks(pack, range, service.metrics.pack_sent_bytes.clone()))
        }
        Content::NotModified(_) | Content::BeyondEnd(_) => Body::empty(),
        Content::Json(json) => json.into(),
    };
    response.body(body).expect("these headers are valid")
}

/// Reads each chunk only when the last has been encrypted. The connection would queue many.
fn chunks(pack: Pack, range: Range<u64>, sent: Counter) -> impl Stream<Item = io::Result<Bytes>> {
    let one_chunk = Budget::new(1);
    stream::try_unfold(range.start, move |start| {
        let (file, one_chunk, sent) = (pack.file.clone(), one_chunk.clone(), sent.clone());
        async move {
            let bytes = (range.end - start).min(WRITE_BYTES as u64);
            if bytes == 0 {
                return Ok(None);
            }
            let share = one_chunk.take(1).await;
            let mut chunk = vec![0; bytes as usize];
            file.read_exact_at(&mut chunk, start)?;
            sent.inc_by(bytes);
            Ok(Some((Bytes::from_owner(Charged(chunk, share)), start + bytes)))
        }
    })
}

impl Answer {
    /// `values` gives the request's headers of a name. Conditions are taken in the order of
    /// RFC 9110, 13.2.2. Those on dates do not apply, since a pack has no `Last-Modified`.
    pub fn find<'a, Values: Iterator<Item = &'a [u8]>>(
        service: &Service,
        id: &str,
        is_get: bool,
        values: impl Fn(&'static str) -> Values,
    ) -> Self {
        let Some(pack) = id.parse().ok().and_then(|id| service.packs.find(id)) else {
            let message = "this edge does not have that pack; sync again";
            return Self::refuse(StatusCode::NOT_FOUND, ErrorCode::NotFound, message);
        };
        let (bytes, etag) = (pack.bytes, etag(&pack));
        let tags = |name| {
            values(name).flat_map(|list| list.split(|&it| it == b',')).map(<[u8]>::trim_ascii)
        };
        let names_it = |tag: &[u8]| tag == b"*" || tag == etag.as_bytes();
        if values("if-match").next().is_some() && !tags("if-match").any(names_it) {
            let message = "If-Match does not name this pack";
            return Self::refuse(StatusCode::PRECONDITION_FAILED, ErrorCode::Invalid, message);
        }
        if tags("if-none-match").any(|tag| names_it(tag.strip_prefix(b"W/").unwrap_or(tag))) {
            return Self { status: StatusCode::NOT_MODIFIED, content: Content::NotModified(pack) };
        }
        let takes_range = is_get && tags("if-range").all(|tag| tag == etag.as_bytes());
        let range = values("range").next().filter(|_| takes_range);
        let (status, content) = match range.and_then(|range| parse_range(range, bytes)) {
            None => (StatusCode::OK, Content::Pack(pack, 0..bytes)),
            Some(range) if range.is_empty() => {
                (StatusCode::RANGE_NOT_SATISFIABLE, Content::BeyondEnd(bytes))
            }
            Some(range) => (StatusCode::PARTIAL_CONTENT, Content::Pack(pack, range)),
        };
        Self { status, content }
    }

    pub fn refuse(status: StatusCode, code: ErrorCode, message: &str) -> Self {
        Self::json(status, &ErrorBody { error: Failure::new(code, message).detail })
    }

    pub fn json(status: StatusCode, body: &impl serde::Serialize) -> Self {
        Self { status, content: Content::Json(serde_json::to_vec(body).expect("it is plain data")) }
    }

    pub fn headers(&self) -> Vec<(&'static str, String)> {
        let not_kept = ("cache-control", "no-store".into());
        let kept = ("cache-control", "public, max-age=86400, immutable".into());
        match &self.content {
            Content::NotModified(pack) => vec![kept, ("etag", etag(pack))],
            Content::Pack(pack, range) => {
                let mut headers = vec![
                    ("content-length", (range.end - range.start).to_string()),
                    ("content-type", "application/octet-stream".into()),
                    kept,
                    ("accept-ranges", "bytes".into()),
                    ("etag", etag(pack)),
                ];
                if self.status == StatusCode::PARTIAL_CONTENT {
                    let (first, last) = (range.start, range.end - 1);
                    headers.push(("content-range", format!("bytes {first}-{last}/{}", pack.bytes)));
                }
                headers
            }
            Content::BeyondEnd(bytes) => {
                let range = ("content-range", format!("bytes */{bytes}"));
                vec![("content-length", "0".into()), range, not_kept]
            }
            Content::Json(json) => {
                let kind = ("content-type", "application/json".into());
                vec![("content-length", json.len().to_string()), kind, not_kept]
            }
        }
    }
}

fn etag(pack: &Pack) -> String {
    format!("\"{}\"", pack.id)
}

/// The part of `0..bytes` that a header asks for. HTTP lets a server ignore a header that it does
/// not understand, such as one with several ranges, and that gives `None`.
fn parse_range(header: &[u8], bytes: u64) -> Option<Range<u64>> {
    let range = str::from_utf8(header).ok()?.trim().strip_prefix("bytes=")?;
    match range.split_once('-')? {
        ("", count) => Some(bytes.saturating_sub(count.parse().ok()?)..bytes),
        (first, "") => Some(first.parse().ok()?..bytes),
        (first, last) => {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first..last.saturating_add(1).min(bytes))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use driftwood_protocol::download::PackId;
    use futures_util::{FutureExt, StreamExt};

    use super::*;

    #[test]
    fn a_chunk_is_read_only_once_the_last_has_been_dropped() {
        let (file, bytes) = (tempfile::tempfile().unwrap(), 2 * WRITE_BYTES as u64);
        file.set_len(bytes).unwrap();
        let pack = Pack { id: PackId([0; 16]), file: file.into(), bytes };
        let mut chunks = pin!(chunks(pack, 0..bytes, Counter::default()));
        let first = chunks.next().now_or_never().unwrap();
        assert!(chunks.next().now_or_never().is_none());
        drop(first);
        assert!(chunks.next().now_or_never().is_some());
    }
}
