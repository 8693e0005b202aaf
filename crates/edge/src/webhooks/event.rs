//! An event's body and key.
//!
//! Invariant: for a row, both depend only on that and the webhook, so every edge of every release makes the same.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use ring::digest::{SHA256, digest};
use serde::Serialize;

use crate::api::JsonRow;

const BODY_BYTES_MAX: usize = 1 << 20;

/// One row that has entered a view, or word that some may be missed.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Event {
    /// The request's `webhook-id`.
    pub key: String,
    pub body: String,
}

#[derive(Serialize)]
#[serde(tag = "type", content = "data")]
enum Body<'a> {
    #[serde(rename = "row.entered")]
    Entered { view: &'a str, row: &'a BTreeMap<String, serde_json::Value> },
    #[serde(rename = "row.too_large")]
    TooLarge { view: &'a str, sha256: String },
    #[serde(rename = "rows.missed")]
    Missed { view: &'a str, since: &'a str },
}

impl Event {
    pub fn of_row(webhook: u64, view: &str, row: JsonRow) -> Self {
        let row = BTreeMap::from_iter(row);
        let mut body = to_json(&Body::Entered { view, row: &row });
        if body.len() > BODY_BYTES_MAX {
            let sha256 = BASE64_STANDARD.encode(digest(&SHA256, to_json(&row).as_bytes()));
            body = to_json(&Body::TooLarge { view, sha256 });
        }
        Self::with_body(webhook, body)
    }

    /// Tells that a row which enters `view` after the time `since`, and leaves it again, may never be posted.
    pub fn of_gap(webhook: u64, view: &str, since: &str) -> Self {
        Self::with_body(webhook, to_json(&Body::Missed { view, since }))
    }

    pub fn is_of_gap(&self) -> bool {
        self.body.starts_with(r#"{"type":"rows.missed""#)
    }

    /// The hash is cryptographic, since whoever could write a row with another's key would silence that row.
    pub fn with_body(webhook: u64, body: String) -> Self {
        let hash = digest(&SHA256, &[&webhook.to_be_bytes(), body.as_bytes()].concat());
        let half = hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes");
        Self { key: format!("msg_{:032x}", u128::from_be_bytes(*half)), body }
    }
}

fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a row is plain data")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_are_too_large_give_small_events_that_differ() {
        let [a, b] = ["a", "b"].map(|it| {
            Event::of_row(
                1,
                "v",
                JsonRow::from_iter([("text".into(), it.repeat(BODY_BYTES_MAX).into())]),
            )
        });
        assert!(a.body.starts_with(r#"{"type":"row.too_large""#) && a.body.len() < 200);
        assert_ne!(a.key, b.key);
    }

    /// Receivers keep keys, so a release must not change them.
    #[test]
    fn a_row_has_the_same_body_and_key_in_every_release() {
        let row = serde_json::from_str(r#"{"id": 7, "cap": 3, "name": "a\"\n"}"#).unwrap();
        let Event { key, body } = Event::of_row(1, "capped", row);
        assert_eq!(
            body,
            r#"{"type":"row.entered","data":{"view":"capped","row":{"cap":3,"id":7,"name":"a\"\n"}}}"#
        );
        assert_eq!(key, "msg_bb0d58944e729535246d70df7c7d6d03");
    }
}
