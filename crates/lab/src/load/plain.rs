//! One GET without TLS, as for a pack, whose body goes straight into the caller's buffer.
//!
//! Packs are nearly all of a storm's bytes. hyper would read them in a task of its own, each time
//! into new memory: see journal/a-cheaper-load-tool.md.

use hyper::StatusCode;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{
    https::{CallError, Patience, broken},
    link::Stream,
};

const HEAD_BYTES_MAX: usize = 4096;
const HEADERS_MAX: usize = 32;

/// An answer whose head has come. The connection closes when this is dropped.
pub struct PlainGet {
    pub status: StatusCode,
    pub is_cache_hit: bool,
    stream: Box<dyn Stream>,
    patience: Patience,
    /// The start of the body, which came with the head.
    start: Vec<u8>,
    /// How much of the body the caller has not had.
    left_bytes: usize,
}

impl PlainGet {
    /// Asks `host`, with no token, for the bytes from `offset` on.
    pub async fn send(
        mut stream: Box<dyn Stream>,
        patience: Patience,
        host: &str,
        path: &str,
        offset: u64,
    ) -> Result<Self, CallError> {
        let range = if offset > 0 { format!("range: bytes={offset}-\r\n") } else { String::new() };
        let request = format!("GET {path} HTTP/1.1\r\nhost: {host}\r\n{range}\r\n");
        patience.within(stream.write_all(request.as_bytes())).await?;
        patience.within(stream.flush()).await?;
        let mut start = Vec::with_capacity(HEAD_BYTES_MAX);
        while start.len() < HEAD_BYTES_MAX
            && patience.within(stream.read_buf(&mut start)).await? > 0
        {
            let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
            let mut head = httparse::Response::new(&mut headers);
            let httparse::Status::Complete(head_bytes) = head.parse(&start).map_err(broken)? else {
                continue;
            };
            let status = StatusCode::from_u16(head.code.unwrap_or_default()).map_err(broken)?;
            let header = |name| {
                let found = head.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name))?;
                str::from_utf8(found.value).ok()
            };
            let is_cache_hit = header("x-cache") == Some("HIT");
            // Edges and nginx state a pack's length, so an answer that does not is taken to be cut short.
            let left_bytes = header("content-length").and_then(|it| it.parse().ok()).unwrap_or(0);
            patience.note(status);
            start.drain(..head_bytes);
            return Ok(Self { status, is_cache_hit, stream, patience, start, left_bytes });
        }
        Err(broken("an answer's head did not come whole"))
    }

    /// Appends the next bytes of the body, and says how many. 0 at its end.
    pub async fn read_onto(&mut self, bytes: &mut Vec<u8>) -> Result<usize, CallError> {
        let before = bytes.len();
        bytes.append(&mut self.start);
        if bytes.len() == before && self.left_bytes > 0 {
            self.patience.within(self.stream.read_buf(bytes)).await?;
        }
        let count = self.left_bytes.min(bytes.len() - before);
        bytes.truncate(before + count);
        self.left_bytes -= count;
        Ok(count)
    }
}
