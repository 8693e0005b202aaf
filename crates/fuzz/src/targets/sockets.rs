//! Into the server's shell: the HTTP API, links between edges, and bearer tokens.

use std::{
    io::{self, Read, Write},
    net::Shutdown,
};

use driftwood_edge::{
    api::{Condition, ErrorBody, ThresholdRequest},
    cluster::TokenVerifier,
};
use ureq::http::{Request, StatusCode};

use super::{Samples, named};
use crate::{
    server::{ALONE, PAIRED},
    story::STORY,
};

/// A path, then a body if it is a `POST`, on the next line. Every failure must be a JSON error.
pub fn request(input: &[u8]) -> Option<()> {
    let mut lines = input.splitn(2, |&byte| byte == b'\n');
    let (path, body) = (std::str::from_utf8(lines.next()?).ok()?, lines.next());
    if path.starts_with("v1/threshold") && body.is_some_and(may_wait) {
        return None;
    }
    let request = Request::builder()
        .method(if body.is_some() { "POST" } else { "GET" })
        .uri(format!("{}/{path}", ALONE.operator.edges[0]))
        .header("authorization", format!("Bearer {}", ALONE.operator.token));
    let mut response = ALONE.agent.run(request.body(body.unwrap_or_default()).ok()?).unwrap();
    if response.body().mime_type() == Some("text/event-stream") {
        return Some(());
    }
    let reply = response.body_mut().with_config().limit(u64::MAX).read_to_vec().unwrap();
    if response.status() == StatusCode::OK {
        return Some(());
    }
    serde_json::from_slice::<ErrorBody>(&reply).expect("a failure says why");
    None
}

/// Whether a threshold read would rightly keep the fuzzer waiting.
fn may_wait(body: &[u8]) -> bool {
    let request = serde_json::from_slice::<ThresholdRequest>(body);
    request.is_ok_and(|it| {
        let holds = it.variable == "loans" && it.until == Condition::AtLeast(0);
        !holds && it.timeout_ms.is_none_or(|ms| (10..=60_000).contains(&ms))
    })
}

pub fn requests() -> Samples {
    let table = r#"v1/write
{"wait":"safe","ops":[
{"op":"insert","variable":"books","row":{"id":1,"shelf":1,"copies":8,"weight":0.5,"cover":"YWQ="}},
{"op":"insert","variable":"shelves","row":{"id":1,"open":true}},
{"op":"insert","variable":"notes","row":{"topic":"oak","page":1,"note":null}},
{"op":"update","variable":"books","key":[1],"set":{"copies":9}},
{"op":"delete","variable":"notes","key":["ash",2]}]}"#;
    let tallies = r#"v1/write
{"ops":[{"op":"add","variable":"votes","key":["oak"],"amount":-2},
{"op":"offer","variable":"longest","key":[1],"value":9},
{"op":"insert","variable":"liked","row":{"id":1}},{"op":"delete","variable":"liked","key":[1]}]}"#;
    let prepare = r#"v1/write/prepare
{"ops":[{"op":"add","variable":"loans","key":[1],"amount":3}]}"#;
    let read = r#"v1/read
{"relation":"pairs","key":[1],"limit":2,"after":null,"token":null,"stale":true}"#;
    let threshold = r#"v1/threshold
{"variable":"loans","key":[1],"until":{"at_least":0},"timeout_ms":20000}"#;
    let token = r#"v1/read-token
{"reads":[{"relation":"loans","key":[1]},{"relation":"available"}]}"#;
    named([
        ("write-table", table),
        ("write-tallies", tallies),
        ("prepare", prepare),
        ("read", read),
        ("threshold", threshold),
        ("read-token", token),
        ("read-by-url", "v1/relations/notes?key=oak&key=1&limit=5&stale=true"),
        ("search", "v1/relations/notes?search=topic+%3D+'o''ak'+and+page%3E0+note+is+null+%22a%22"),
        ("changes", "v1/relations/available/changes?cursor=1"),
        ("digests", "v1/digests?stale=false"),
        ("status", "v1/status"),
    ])
}

/// The version, the greeting's length, and its first field, which names the cluster.
const HELLO_BYTES: usize = 12;

/// How the hello differs from the edge's own, as a mask; then frames. The link must end with them.
pub fn link(input: &[u8]) -> Option<()> {
    let (mask, frames) = input.split_first_chunk::<HELLO_BYTES>()?;
    let (mut stream, mut hello) = (PAIRED.dial(), [0; HELLO_BYTES]);
    stream.read_exact(&mut hello).expect("the edge greets whoever has a certificate");
    // The rest of the edge's own greeting has an address of any length. The input gives ours.
    hello[1..3].fill(0);
    hello.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    stream.write_all(&[&hello, frames].concat()).ok()?;
    stream.sock.shutdown(Shutdown::Write).ok()?;
    _ = io::copy(&mut stream.sock, &mut io::sink());
    Some(())
}

pub fn links() -> Samples {
    let mut bytes = vec![0; HELLO_BYTES];
    // The greeting's length, and then its second field: seat 1.
    bytes[2] = 11;
    bytes.extend([0x10, 1]);
    let heartbeat = &[][..];
    for message in [&STORY.traffic[0].2, heartbeat] {
        bytes.extend((message.len() as u32).to_be_bytes());
        bytes.extend(message);
    }
    named([("hello", bytes)])
}

/// A public key, and the one token that was signed with it before its other half was destroyed.
const KEY: &str = "fUt7Kv8TDQMTQT0b_CvDPgEOixjsVZWKRUBSREt3Exs";
const TOKEN: [&str; 3] = [
    "eyJ0eXAiOiJKV1QiLCJhbGciOiJFZERTQSJ9",
    "eyJzdWIiOiJwaG9uZS0xIiwicm9sZSI6InBob25lIiwiaG9tZSI6MCwiZXhwIjo5OTk5OTk5OTk5OX0",
    "o1i_Uwywi_Q3UpDW7T9b8jcAYrR5h9aci1FZZ3jyf37mD5ltcsXaWd1JY2q_HoQ7xoa6UvReFR9o4xELRK8qBw",
];

pub fn token(input: &[u8]) -> Option<()> {
    let token = std::str::from_utf8(input).ok()?;
    TokenVerifier::new(KEY).unwrap().verify(token).ok()?;
    assert!(token.split('.').eq(TOKEN), "a forged token was accepted");
    Some(())
}

pub fn tokens() -> Samples {
    named([("phone", TOKEN.join("."))])
}
