//! Threshold reads. Only conditions that stay true are allowed, so the outcome never depends on
//! the order or the batching of updates.

use std::time::Duration;

use axum::{Extension, body::Body, extract::State, response::Response};
use driftwood_flow::{Row, TallyKind, Value};
use driftwood_protocol::Caller;

use super::{Shared, auth, body::SMALL_BYTES, read::Selection};
use crate::{
    api::{Condition, ErrorCode, Page, ThresholdRequest, whole_key_from_json},
    failure::Failure,
    tokens::Pass,
};

const TIMEOUT_DEFAULT_MS: u32 = 5000;
const TIMEOUT_MAX_MS: u32 = 60_000;

/// Wait until a key meets a monotone condition
#[utoipa::path(
    post, path = "/v1/threshold", tag = "read", request_body = ThresholdRequest,
    responses((status = OK, description = "The key's row, once it meets the condition", body = Page)),
)]
pub(super) async fn threshold(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    Extension(pass): Extension<Pass>,
    body: Body,
) -> Result<Response, Failure> {
    let (ThresholdRequest { variable, key, until, timeout_ms }, _charge) =
        service.receive_json(body, SMALL_BYTES).await?;
    let relation = service.find_readable(&caller, &variable)?;
    let kind = service.app[relation].tally_kind().filter(|&kind| stays_true(until, kind));
    let kind = kind.ok_or_else(|| {
        Failure::invalid(format!(
            "that could become false again on {variable}; use at_least on a grow-only counter or a \
             maximum, at_most on a minimum, present on a grow-only set or a flag, or stream changes"
        ))
    })?;
    let timeout_ms = timeout_ms.unwrap_or(TIMEOUT_DEFAULT_MS);
    if !(1..=TIMEOUT_MAX_MS).contains(&timeout_ms) {
        return Err(Failure::invalid(format!("timeout_ms must be from 1 to {TIMEOUT_MAX_MS}")));
    }
    let prefix = whole_key_from_json(&service.app[relation], &key).map_err(Failure::invalid)?;
    let selection = Selection {
        relation,
        claims: caller.claims.clone(),
        prefix,
        search: Default::default(),
        after: None,
        limit: 1,
        reached: None,
    };

    let app = service.app.clone();
    let reached = service.inbox.wait(move |committed| {
        if let Err(failure) = committed
            .check_current(&app, relation, &caller.role)
            .and(committed.check_not_behind())
            .and_then(|()| committed.check_open(relation, &selection.prefix))
        {
            return Some(Err(failure));
        }
        let value = kind.value(committed.replica().level(relation, &selection.prefix));
        (holds(until, &value) && !committed.is_stale()).then(|| {
            let mut picked = selection.pick(committed);
            if picked.rows.is_empty() {
                // A counter that was never written has no row, but reads 0.
                picked.rows.push(Row::new([&selection.prefix[..], &[value]].concat()));
            }
            Ok(picked)
        })
    });
    let waited = tokio::time::timeout(Duration::from_millis(timeout_ms.into()), reached);
    let outcome = tokio::select! {
        outcome = service.stopping.run_until_cancelled(waited) => outcome,
        refusal = auth::refusal(&service, pass) => return Err(refusal),
    };
    match outcome {
        Some(Ok(picked)) => service.page(picked??),
        _ => Err(Failure::new(
            ErrorCode::NotReached,
            "the condition does not hold here yet; ask again",
        )),
    }
}

fn stays_true(condition: Condition, kind: TallyKind) -> bool {
    matches!(
        (condition, kind),
        (Condition::AtLeast(_), TallyKind::Counter | TallyKind::Max)
            | (Condition::AtMost(_), TallyKind::Min)
            | (Condition::Present, TallyKind::GrowSet | TallyKind::Flag)
    )
}

fn holds(condition: Condition, value: &Value) -> bool {
    match condition {
        Condition::AtLeast(bound) => value.as_int().is_some_and(|value| value >= bound),
        Condition::AtMost(bound) => value.as_int().is_some_and(|value| value <= bound),
        Condition::Present => *value == Value::Bool(true),
    }
}
