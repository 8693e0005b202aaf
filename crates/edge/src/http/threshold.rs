//! Threshold reads. Only conditions that stay true are allowed, so the outcome never depends on
//! the order or the batching of updates.

use std::time::Duration;

use axum::{Extension, body::Body, extract::State, response::Response};
use driftwood_flow::{BinaryOp, Expr, Row, TallyKind, Type, Value};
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
    let (ThresholdRequest { variable, key, column, until, timeout_ms }, _charge) =
        service.receive_json(body, SMALL_BYTES).await?;
    let relation = service.find_readable(&caller, &variable)?;
    let schema = &service.app[relation];
    let place = column.map_or(Some(schema.columns.len() - 1), |name| schema.column(&name));
    let place = place.ok_or_else(|| Failure::invalid(format!("{variable} has no such column")))?;
    let may_become_false = || {
        Failure::invalid(format!(
            "that could become false again on {variable}; use at_least on a grow-only counter, a \
             maximum, or a sum or count of what only grows, at_most on a minimum, present on a \
             grow-only set or a flag, or stream changes"
        ))
    };
    let kind = schema.tally_kind();
    let is_on_value = place + 1 == schema.columns.len();
    if !schema.is_view() && !kind.is_some_and(|kind| is_on_value && stays_true(until, kind)) {
        return Err(may_become_false());
    }
    let timeout_ms = timeout_ms.unwrap_or(TIMEOUT_DEFAULT_MS);
    if !(1..=TIMEOUT_MAX_MS).contains(&timeout_ms) {
        return Err(Failure::invalid(format!("timeout_ms must be from 1 to {TIMEOUT_MAX_MS}")));
    }
    let prefix = whole_key_from_json(schema, &key).map_err(Failure::invalid)?;
    if schema.is_view() {
        let is_number = until == Condition::Present || schema.columns[place].ty == Type::Int;
        if !is_number {
            return Err(Failure::invalid(
                "at_least and at_most need a BIGINT; name one as `column`",
            ));
        } else if !service.app.stays_true(relation, conditions(&prefix, place, until)) {
            return Err(may_become_false());
        }
        service.inbox.await_index(&service.app, relation).await;
    }
    let selection = Selection {
        relation,
        claims: caller.claims.clone(),
        prefix,
        search: Default::default(),
        after: None,
        limit: 1,
        reached: None,
    };

    let (app, mut hold) = (service.app.clone(), None);
    let reached = service.inbox.wait(move |committed| {
        if let Err(failure) = committed
            .check_current(&app, relation, &caller.role)
            .and(committed.check_not_behind())
            .and_then(|()| committed.check_open(relation, &selection.prefix))
            .and_then(|()| committed.open_for(&selection.claims, relation))
        {
            return Some(Err(failure));
        }
        let (replica, key) = (committed.replica(), &selection.prefix);
        let value = match kind {
            Some(kind) => Some(kind.value(replica.level(relation, key))),
            None => {
                (replica.read_for(&selection.claims, relation).with_prefix(key).next()).map(|row| {
                    if until == Condition::Present { true.into() } else { row[place].clone() }
                })
            }
        };
        let Some(value) = value.filter(|it| holds(until, it) && !committed.is_stale()) else {
            return committed.keep_open(&selection.claims, relation, &mut hold).err().map(Err);
        };
        let mut picked = selection.pick(committed);
        if picked.rows.is_empty() {
            // A counter that was never written has no row, but reads 0.
            picked.rows.push(Row::new([&selection.prefix[..], &[value]].concat()));
        }
        Some(Ok(picked))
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

/// What a row of a view must meet, if `until` is about its column at `place`.
fn conditions(key: &[Value], place: usize, until: Condition) -> Vec<Expr> {
    let test = |op, place, value| Expr::binary(op, Expr::Column(place), Expr::Literal(value));
    let bound = match until {
        Condition::AtLeast(bound) => Some(test(BinaryOp::Ge, place, bound.into())),
        Condition::AtMost(bound) => Some(test(BinaryOp::Le, place, bound.into())),
        Condition::Present => None,
    };
    let on_key = key.iter().enumerate().map(|(at, value)| test(BinaryOp::Eq, at, value.clone()));
    on_key.chain(bound).collect()
}

fn holds(condition: Condition, value: &Value) -> bool {
    match condition {
        Condition::AtLeast(bound) => value.as_int().is_some_and(|value| value >= bound),
        Condition::AtMost(bound) => value.as_int().is_some_and(|value| value <= bound),
        Condition::Present => *value == Value::Bool(true),
    }
}
