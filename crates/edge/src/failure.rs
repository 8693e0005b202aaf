//! Why a request failed, and how HTTP says so.

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use driftwood_protocol::Refusal;
use driftwood_store::StoreError;

use crate::api::{ErrorBody, ErrorCode, ErrorDetail};

/// An error for a client.
#[derive(Clone, Debug)]
pub(crate) struct Failure {
    pub detail: ErrorDetail,
    /// If trying again is worthwhile.
    retry_after_s: u64,
    /// The application changed before the request had any effect.
    pub is_outdated: bool,
}

impl Failure {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self {
            detail: ErrorDetail { code, message: message.into() },
            retry_after_s: 1,
            is_outdated: false,
        }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::Invalid, message)
    }

    pub fn overloaded() -> Self {
        Refusal::Busy.into()
    }

    pub fn status(&self) -> StatusCode {
        status(self.detail.code)
    }

    pub fn is_of_disk(&self) -> bool {
        matches!(self.detail.code, ErrorCode::DiskFull | ErrorCode::Unavailable)
    }

    pub fn retry_after(self, seconds: u64) -> Self {
        Self { retry_after_s: seconds, ..self }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::Wire(_)
            | Refusal::UnknownCell
            | Refusal::UnknownLedger(_)
            | Refusal::Invalid(_) => ErrorCode::Invalid,
            Refusal::BehindVersion
            | Refusal::IssuerReplaced(_)
            | Refusal::NotDestroyed(_)
            | Refusal::NotSealed(_)
            | Refusal::Unanswered => ErrorCode::Conflict,
            Refusal::Sealed(_) => ErrorCode::InDoubt,
            Refusal::UnknownRelation | Refusal::NotAKeeper(_) => ErrorCode::NotFound,
            Refusal::MayNotRead(_) | Refusal::MayNotWrite(_) | Refusal::AgainstPolicy(_) => {
                ErrorCode::Forbidden
            }
            Refusal::OverLimit(_) | Refusal::TooLarge | Refusal::RowsTooLarge(_) => {
                ErrorCode::TooLarge
            }
            Refusal::CatchingUp | Refusal::Behind => ErrorCode::CatchingUp,
            Refusal::BehindToken
            | Refusal::BehindStamp
            | Refusal::IssuerSilent(_)
            | Refusal::Outdated => ErrorCode::Behind,
            Refusal::TooFast { .. } | Refusal::AheadOfEdge(_) => ErrorCode::SlowDown,
            Refusal::Departed => ErrorCode::Unavailable,
            Refusal::Busy => ErrorCode::Overloaded,
        };
        let failure = Self::new(code, refusal.to_string());
        match refusal {
            Refusal::TooFast { wait_s } => failure.retry_after(wait_s),
            Refusal::Outdated => Self { is_outdated: true, ..failure },
            _ => failure,
        }
    }
}

impl From<&StoreError> for Failure {
    fn from(error: &StoreError) -> Self {
        match error {
            StoreError::Full => {
                Self::new(ErrorCode::DiskFull, "this edge's disk is full; try another edge")
            }
            // The details name paths on the server, so they go only to the log.
            _ => Self::new(ErrorCode::Unavailable, "this edge's disk has failed; try another edge"),
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = status(self.detail.code);
        let mut response = (status, Json(ErrorBody { error: self.detail })).into_response();
        let headers = response.headers_mut();
        if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
            headers.insert(header::RETRY_AFTER, self.retry_after_s.into());
        } else if status == StatusCode::UNAUTHORIZED {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

fn status(code: ErrorCode) -> StatusCode {
    match code {
        ErrorCode::Invalid => StatusCode::BAD_REQUEST,
        ErrorCode::Unauthorized => StatusCode::UNAUTHORIZED,
        ErrorCode::Forbidden => StatusCode::FORBIDDEN,
        ErrorCode::NotFound => StatusCode::NOT_FOUND,
        ErrorCode::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
        ErrorCode::SlowRequest => StatusCode::REQUEST_TIMEOUT,
        ErrorCode::Conflict | ErrorCode::InDoubt => StatusCode::CONFLICT,
        ErrorCode::Closed => StatusCode::GONE,
        ErrorCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        ErrorCode::SlowDown => StatusCode::TOO_MANY_REQUESTS,
        ErrorCode::Overloaded
        | ErrorCode::CatchingUp
        | ErrorCode::Behind
        | ErrorCode::NotReached
        | ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        ErrorCode::DiskFull => StatusCode::INSUFFICIENT_STORAGE,
    }
}

#[cfg(test)]
mod tests {
    use std::{env, fs, path::Path};

    use driftwood_protocol::{LedgerId, WireError};
    use futures_util::FutureExt;
    use serde_json::{Value, json};

    use super::*;

    /// The response to each refusal that a device may meet, by a name that never changes.
    fn refusals() -> Value {
        let failures = [
            ("unknown-feature", Refusal::Wire(WireError::Unknown).into()),
            ("unknown-cell", Refusal::UnknownCell.into()),
            ("unknown-ledger", Refusal::UnknownLedger(LedgerId(9)).into()),
            ("behind-version", Refusal::BehindVersion.into()),
            ("may-not-read", Refusal::MayNotRead("ads".into()).into()),
            ("may-not-write", Refusal::MayNotWrite("clicks".into()).into()),
            ("over-limit", Refusal::OverLimit("clicks".into()).into()),
            ("too-fast", Refusal::TooFast { wait_s: 7 }.into()),
            ("catching-up", Refusal::CatchingUp.into()),
            ("departed", Refusal::Departed.into()),
            ("busy", Failure::overloaded()),
            ("disk-full", Failure::from(&StoreError::Full)),
            ("bad-token", Failure::new(ErrorCode::Unauthorized, "the token has expired")),
        ];
        Value::from_iter(failures.map(|(name, failure)| {
            let (head, body) = failure.into_response().into_parts();
            let body = axum::body::to_bytes(body, usize::MAX).now_or_never().unwrap().unwrap();
            let body: Value = serde_json::from_slice(&body).unwrap();
            let wait = head.headers.get(header::RETRY_AFTER).map(|it| it.to_str().unwrap());
            (name, json!({ "status": head.status.as_u16(), "retry_after": wait, "body": body }))
        }))
    }

    #[test]
    fn released_games_are_refused_as_they_were() {
        let (frozen, today) = (Path::new("../wire/frozen"), refusals());
        // A game takes a response without these for a proxy's.
        for error in today.as_object().unwrap().values().map(|it| &it["body"]["error"]) {
            assert!(error["code"].is_string() && error["message"].is_string(), "{error}");
        }
        if let Ok(release) = env::var("DRIFTWOOD_FREEZE") {
            fs::write(frozen.join(release).join("refusals.json"), format!("{today:#}\n")).unwrap();
        }
        let paths = fs::read_dir(frozen).unwrap().map(|it| it.unwrap().path());
        for release in paths.filter(|path| path.is_dir()) {
            let text = fs::read_to_string(release.join("refusals.json")).unwrap();
            for (name, then) in text.parse::<Value>().unwrap().as_object().unwrap() {
                for part in ["status", "retry_after"] {
                    assert_eq!(today[name][part], then[part], "{part} of {name} in {release:?}");
                }
            }
        }
    }
}
