//! Routes that add, list and remove webhooks. No other route shows an address or a secret, but for a backup.

use std::{collections::BTreeMap, ops::RangeInclusive};

use axum::{Extension, Json, body::Body, extract::State};
use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood_protocol::{self as protocol, Caller, Charter, Request, Webhooks};
use driftwood_wire::edge::WebhookReceipt;
use ring::hmac;

use super::{Service, Shared, auth::require_administrator, body::SMALL_BYTES};
use crate::{
    api::{ErrorCode, Health, Webhook, WebhookId},
    failure::Failure,
    outside,
    webhooks::{exchange, find_view, name_of},
};

const WEBHOOKS_MAX: usize = 16;
const URL_BYTES_MAX: usize = 2048;
const SECRET_PREFIX: &str = "whsec_";
const SECRET_BYTES: RangeInclusive<usize> = 24..=64;

/// Every webhook, by id
///
/// Needs the role `administrator`.
#[utoipa::path(
    get, path = "/v1/webhooks", tag = "operate",
    responses((status = OK, description = "The webhooks", body = BTreeMap<String, Webhook>)),
)]
pub(super) async fn list_webhooks(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
) -> Result<Json<BTreeMap<String, Webhook>>, Failure> {
    require_administrator(&caller)?;
    service.check_keys_are_current().await?;
    let charter = service.charter.borrow().clone();
    let webhooks = charter.webhooks.iter().map(|(id, it)| {
        let secret = format!("{SECRET_PREFIX}{}", BASE64_STANDARD.encode(&it.secret));
        (name_of(id), Webhook { view: it.view.clone(), url: it.url.clone(), secret })
    });
    Ok(Json(webhooks.collect()))
}

/// Post each row of a view to an address, now and whenever one enters it
///
/// Needs the role `administrator`. The same request again adds nothing, and gives the same id.
#[utoipa::path(
    post, path = "/v1/webhooks", tag = "operate", request_body = Webhook,
    responses((status = OK, description = "Two edges have saved it, and run it", body = WebhookId)),
)]
pub(super) async fn add_webhook(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<WebhookId>, Failure> {
    require_administrator(&caller)?;
    let (given, _charge) = service.receive_json(body, SMALL_BYTES).await?;
    let webhook = parse(given)?;
    service.check_keys_are_current().await?;
    find_view(&service.app, &webhook.view)?;
    let (id, charter) = (id_of(&webhook), service.charter.borrow().clone());
    let conflict = |message: String| Err(Failure::new(ErrorCode::Conflict, message));
    if charter.webhooks.is_removed(id) {
        return conflict("this very webhook has been removed; add it with a new secret".into());
    }
    if charter.webhooks.iter().filter(|&(other, _)| other != id).count() >= WEBHOOKS_MAX {
        return conflict(format!("a cluster may have {WEBHOOKS_MAX} webhooks; remove one first"));
    }
    amend(&service, Webhooks::adding(id, webhook), id, |receipt| receipt.is_watching).await?;
    tracing::info!(by = caller.subject(), webhook = name_of(id), "added a webhook");
    Ok(Json(WebhookId { id: name_of(id) }))
}

/// Remove a webhook, with the events that wait for it
///
/// Needs the role `administrator`. It may be repeated.
#[utoipa::path(
    post, path = "/v1/webhooks/remove", tag = "operate", request_body = WebhookId,
    responses((status = OK, description = "Two edges have saved the removal", body = Health)),
)]
pub(super) async fn remove_webhook(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<Health>, Failure> {
    require_administrator(&caller)?;
    let (WebhookId { id: name }, _charge) = service.receive_json(body, SMALL_BYTES).await?;
    service.check_keys_are_current().await?;
    let charter = service.charter.borrow().clone();
    let is_known =
        |&id: &u64| charter.webhooks.get(id).is_some() || charter.webhooks.is_removed(id);
    let id = u64::from_str_radix(&name, 16).ok().filter(is_known).ok_or_else(|| {
        let message =
            format!("this edge knows no webhook {name:?}; `driftwood webhook list` has the ids");
        Failure::new(ErrorCode::NotFound, message)
    })?;
    amend(&service, Webhooks::removing(id), id, |receipt| receipt.is_removed).await?;
    tracing::info!(by = caller.subject(), webhook = name_of(id), "removed a webhook");
    Ok(Json(Health { ok: true }))
}

/// Saves a change, and waits until the loss of one edge cannot undo it.
async fn amend(
    service: &Service,
    webhooks: Webhooks,
    id: u64,
    shows_it: fn(&WebhookReceipt) -> bool,
) -> Result<(), Failure> {
    service
        .inbox
        .request(Request::Amend(Charter { webhooks, ..Charter::default() }.into()))
        .await?;
    let message = "the change is saved here and will spread, but two of the edges that send webhooks \
                   have yet to take it up; see `driftwood status`, and try again";
    let is_confirmed = exchange::is_confirmed(service, id, shows_it).await;
    is_confirmed.then_some(()).ok_or_else(|| Failure::new(ErrorCode::Behind, message))
}

fn parse(Webhook { view, url, secret }: Webhook) -> Result<protocol::Webhook, Failure> {
    if url.len() > URL_BYTES_MAX {
        return Err(Failure::invalid(format!("a URL may have {URL_BYTES_MAX} bytes")));
    }
    outside::is_local(&url).map_err(Failure::invalid)?;
    let secret = secret.strip_prefix(SECRET_PREFIX).and_then(|it| BASE64_STANDARD.decode(it).ok());
    let secret = secret.filter(|it| SECRET_BYTES.contains(&it.len())).ok_or_else(|| {
        let (least, most) = SECRET_BYTES.into_inner();
        Failure::invalid(format!(
            "a secret is {SECRET_PREFIX} and the base64 of {least} to {most} random bytes"
        ))
    })?;
    Ok(protocol::Webhook { view, url, secret })
}

/// The same at every edge, so a request may be repeated anywhere. Operators see ids, and without the
/// secret they cannot test a guess of the address against one.
fn id_of(protocol::Webhook { view, url, secret }: &protocol::Webhook) -> u64 {
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
    let tag = hmac::sign(&key, format!("{url} {view}").as_bytes());
    u64::from_be_bytes(*tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}
