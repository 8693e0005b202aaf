//! One signed request to a webhook's receiver, in the form of the Standard Webhooks convention.

use std::{
    io,
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood_dial::Names;
use driftwood_protocol::Webhook;
use ring::hmac;
use tokio::sync::oneshot;
use ureq::Agent;

use super::{event::Event, now_s};
use crate::outside;

/// From looking up the name to the end of the answer.
const ATTEMPT_TIME_MAX: Duration = Duration::from_secs(15);
/// An answer is read only so that its connection can be used again.
const ANSWER_BYTES_MAX: u64 = 64 << 10;
/// Answers that say that the receiver is busy or away, and nothing of the event.
const AWAY_STATUSES: [u16; 5] = [408, 429, 502, 503, 504];

/// Why an event was not delivered.
pub(super) struct Undelivered {
    /// Operators read it, so it has no part of the address.
    pub why: String,
    /// Whether the receiver is at work, and so may take another event.
    pub is_refusal: bool,
}

impl<T: Into<String>> From<T> for Undelivered {
    fn from(why: T) -> Self {
        Self { why: why.into(), is_refusal: false }
    }
}

#[derive(Clone)]
pub(super) struct Receiver {
    webhook: Arc<Webhook>,
    /// Made by the first request's thread, since it reads the system's CAs.
    agent: Arc<OnceLock<Result<Agent, &'static str>>>,
}

impl Receiver {
    pub fn new(webhook: Webhook) -> Self {
        Self { webhook: webhook.into(), agent: Arc::default() }
    }

    /// Succeeds on a 2xx.
    pub async fn post(&self, event: Event) -> Result<(), Undelivered> {
        // Not in the runtime's small pool, which a slow receiver would fill.
        let (receiver, (sender, outcome)) = (self.clone(), oneshot::channel());
        _ = thread::Builder::new().spawn(move || _ = sender.send(receiver.post_blocking(&event)));
        outcome.await.unwrap_or_else(|_| Err("the edge could not start a thread".into()))
    }

    fn post_blocking(&self, event: &Event) -> Result<(), Undelivered> {
        let (Webhook { url, secret, .. }, timestamp) = (&*self.webhook, now_s());
        let agent = self.agent.get_or_init(|| outside::agent_for(url, ATTEMPT_TIME_MAX)).clone()?;
        let request = agent
            .post(url)
            .content_type("application/json")
            .header("webhook-id", &event.key)
            .header("webhook-timestamp", timestamp)
            .header("webhook-signature", sign(secret, event, timestamp));
        let answer = request.send(&event.body).map_err(|error| {
            Names::shared().note_failure_at(url);
            describe(&error)
        })?;
        let status = answer.status();
        let mut body = answer.into_body().into_with_config().limit(ANSWER_BYTES_MAX).reader();
        _ = io::copy(&mut body, &mut io::sink());
        status.is_success().then_some(()).ok_or_else(|| Undelivered {
            why: format!("the receiver answered {status}"),
            is_refusal: !AWAY_STATUSES.contains(&status.as_u16()),
        })
    }
}

fn sign(secret: &[u8], Event { key, body }: &Event, timestamp: i64) -> String {
    let signed = format!("{key}.{timestamp}.{body}");
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), signed.as_bytes());
    format!("v1,{}", BASE64_STANDARD.encode(tag))
}

/// Only the kind of an error, since its own text may name the host.
fn describe(error: &ureq::Error) -> String {
    match error {
        ureq::Error::Timeout(_) => format!("no answer in {} s", ATTEMPT_TIME_MAX.as_secs()),
        ureq::Error::HostNotFound => "the receiver's name was not found".into(),
        ureq::Error::Tls(why) => format!(
            "TLS failed; the system's CAs must vouch for the receiver's certificate ({why})"
        ),
        ureq::Error::Io(it) => format!("cannot reach the receiver: {}", it.kind()),
        _ => "the receiver or the proxy gave no valid answer".into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected value is from the Python package `standardwebhooks`.
    #[test]
    fn a_signature_is_that_of_the_convention() {
        let event = Event { key: "msg_1".into(), body: r#"{"é":1}"#.into() };
        assert_eq!(
            sign(&[7; 24], &event, 1_700_000_000),
            "v1,orn30ftvupeO4LC9TvwibGixjA9vSKf83SQcQZc5TOI="
        );
    }
}
