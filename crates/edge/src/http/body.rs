//! What a request brings: its body, path and query, within bounds of size, time and memory.

use std::time::Duration;

use axum::{
    body::Body,
    extract::{Path, rejection::PathRejection},
};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use serde::{Deserialize, de::DeserializeOwned};
use tokio::time::{Instant, timeout_at};

use super::Service;
use crate::{
    api::ErrorCode,
    budget::{Charges, Share},
    failure::Failure,
};

/// For a request that names a few keys.
pub(super) const SMALL_BYTES: usize = 256 << 10;

/// A body gets this long, and a second more for each [`SLOWEST_BYTES_PER_S`] that arrives.
const GRACE: Duration = Duration::from_secs(10);
const SLOWEST_BYTES_PER_S: f64 = 2000.0;

/// Bytes that count against the service's buffers for as long as they live.
pub(super) struct Charged<T>(pub T, pub Share);

impl<T: AsRef<[u8]>> AsRef<[u8]> for Charged<T> {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref()
    }
}

impl Service {
    /// Reads a body. It is charged as it arrives, so announcing a large one reserves nothing.
    pub(super) async fn receive(
        &self,
        mut body: Body,
        limit_bytes: usize,
    ) -> Result<Bytes, Failure> {
        let check = |bytes: u64| {
            let message = || format!("a body here may have {limit_bytes} bytes; send it in parts");
            let fits = bytes <= limit_bytes as u64;
            if fits { Ok(()) } else { Err(Failure::new(ErrorCode::TooLarge, message())) }
        };
        check(body.size_hint().lower())?;
        let too_slow = |_| Failure::new(ErrorCode::SlowRequest, "the body came too slowly");
        let mut deadline = Instant::now() + GRACE;
        let mut received = Charged(Vec::new(), self.charge(0)?);
        let upload = self.uploads.begin(!self.is_caller_trusted());
        loop {
            let next = upload.unless_ended(timeout_at(deadline, body.frame())).await?;
            let Some(frame) = next.map_err(too_slow)? else { break };
            let frame = frame.map_err(|_| Failure::invalid("the body was cut short"))?;
            let Ok(data) = frame.into_data() else { continue };
            check((received.0.len() + data.len()) as u64)?;
            upload.add(data.len());
            received.1.merge(self.charge(data.len())?);
            received.0.extend_from_slice(&data);
            let earned = Duration::from_secs_f64(data.len() as f64 / SLOWEST_BYTES_PER_S);
            deadline = (deadline + earned).min(Instant::now() + 3 * GRACE);
        }
        self.check_token()?;
        let bytes = Bytes::from_owner(received);
        Charges::current().add(bytes.clone());
        Ok(bytes)
    }

    /// Reads a JSON body. Keep the bytes while the value lives: they carry its charge.
    pub(super) async fn receive_json<T: DeserializeOwned>(
        &self,
        body: Body,
        limit_bytes: usize,
    ) -> Result<(T, Bytes), Failure> {
        let bytes = self.receive(body, limit_bytes).await?;
        Ok((parse_json(&bytes)?, bytes))
    }

    fn charge(&self, bytes: usize) -> Result<Share, Failure> {
        self.buffers.try_take(bytes).ok_or_else(Failure::overloaded)
    }
}

pub(super) fn parse_json<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Failure> {
    // To keep track of the path would double the time, so only a body that fails is read that way.
    if let Ok(value) = serde_json::from_slice(bytes) {
        return Ok(value);
    }
    let invalid = |error: String| Failure::invalid(format!("the body is not valid: {error}"));
    let mut json = serde_json::Deserializer::from_slice(bytes);
    let value = serde_path_to_error::deserialize(&mut json).map_err(|e| invalid(e.to_string()))?;
    json.end().map_err(|error| invalid(error.to_string()))?;
    Ok(value)
}

/// The one parameter of a path.
pub(super) fn name(path: Result<Path<String>, PathRejection>) -> Result<String, Failure> {
    path.map(|path| path.0).map_err(|error| Failure::invalid(error.body_text()))
}

/// The parameters of a query.
pub(super) fn query<T: DeserializeOwned>(query: Option<String>) -> Result<T, Failure> {
    let text = query.unwrap_or_default();
    serde_path_to_error::deserialize(serde_html_form::Deserializer::from_bytes(text.as_bytes()))
        .map_err(|error| Failure::invalid(format!("the query is not valid: {error}")))
}
