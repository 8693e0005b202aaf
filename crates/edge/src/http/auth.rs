//! Who is calling.

use std::time::Instant;

use axum::{
    Extension,
    extract::{Request, State},
    http::{HeaderMap, header::AUTHORIZATION},
    middleware::Next,
    response::Response,
};
use driftwood_flow::{App, Claims};
use driftwood_protocol::Caller;
use tokio::time::sleep;

use super::{Pinned, Service, Shared, admission_control::Turn, reply, visitor::Visitor};
use crate::{
    api::{ErrorCode, JsonRow},
    budget::Charges,
    cluster::{ADMINISTRATOR_ROLE, OPERATOR_ROLE},
    failure::Failure,
    tokens::{Pass, TokenError},
};

/// The routes by which an operator sees that an edge lacks the seal key, and gives it one. The export
/// is among them, since a retired edge is given no new key, and must still be drained. So are a
/// device's, since without the key it is only given no edits to carry.
const ROUTES_WITHOUT_SEAL: [&str; 11] = [
    super::device::SYNC_ROUTE,
    "/v1/edges",
    "/v1/export",
    "/v1/whoami",
    "/v1/status",
    "/v1/cluster",
    "/v1/digests",
    "/metrics",
    "/v1/charter",
    "/v1/credentials",
    "/v1/stop",
];

/// An edge that cannot fetch the seal key serves all routes but these. Other edges may not open its read
/// tokens, which costs a read its token. A stamp that they could not open would cost a write.
const ROUTES_OF_STAMPS: [&str; 2] = ["/v1/write/prepare", "/v1/write/commit"];

/// Their replies tell of a change, so none is refused for its size.
const ROUTES_OF_CHANGES: [&str; 4] =
    ["/v1/write", "/v1/write/commit", "/v1/charter", "/v1/ledgers/seal"];

tokio::task_local! {
    static PASS: Pass;
}

/// A request whose token was good when its headers came.
pub(super) struct Admission {
    pub pass: Pass,
    charges: Charges,
}

impl Admission {
    /// Runs the request's `handler`.
    pub fn apply_to<T>(self, handler: impl Future<Output = T>) -> impl Future<Output = T> {
        PASS.scope(self.pass, self.charges.apply_to(handler))
    }
}

impl Service {
    /// Judges this request's token again. Call it after each wait whose length the client can choose.
    pub(super) fn check_token(&self) -> Result<(), Failure> {
        let charter = self.charter.borrow().clone();
        let checked = PASS.with(|pass| pass.check(&charter, &self.issuer_keys));
        checked.map_err(|error| Failure::new(ErrorCode::Unauthorized, error.to_string()))
    }

    /// Whether this request is from a server or an operator, and not from one of the many devices.
    pub(super) fn is_caller_trusted(&self) -> bool {
        PASS.with(|pass| is_trusted(&self.version().app, &pass.claims.role))
    }
}

fn is_trusted(app: &App, role: &str) -> bool {
    is_operator(role) || app.may_write_tables(role) || app.may_export(role)
}

/// Lets a request through only with a good token, and adds its [`Caller`] and its [`Pass`] to it.
/// Charges its reply.
pub(super) async fn require_token(
    State(service): Shared,
    Extension(visitor): Extension<Visitor>,
    Extension(turn): Extension<Turn>,
    mut request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let admission = admit(&service, &visitor, request.uri().path(), request.headers()).await?;
    request.extensions_mut().insert(admission.pass.caller());
    request.extensions_mut().insert(admission.pass.clone());
    let role = &admission.pass.claims.role;
    if turn == Turn::Taken && visitor.requests() == 1 && is_trusted(&service.app, role) {
        service.admission_control.give_back(&service.inbox);
    }
    let is_spared = ROUTES_OF_CHANGES.contains(&request.uri().path());
    let response = admission.apply_to(next.run(request)).await;
    if is_spared { Ok(response) } else { reply::charged(&service.buffers, response).await }
}

/// Judges a request's token.
pub(super) async fn admit(
    service: &Pinned,
    visitor: &Visitor,
    path: &str,
    headers: &HeaderMap,
) -> Result<Admission, Failure> {
    let unauthorized = |message: &str| Failure::new(ErrorCode::Unauthorized, message);
    let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let (_, token) = (header.and_then(|header| header.split_once(' ')))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| unauthorized("send a token, as `Authorization: Bearer TOKEN`"))?;
    let pass = verify(service, visitor, token).await;
    let pass = pass.map_err(|error| unauthorized(&error.to_string()))?;
    let claims = &pass.claims;
    let charges = Charges::default();
    charges.add(visitor.admit((!is_trusted(&service.app, &claims.role)).then_some(&claims.sub))?);
    if path == super::device::SYNC_ROUTE && visitor.requests() == 1 {
        service.inbox.ticks().note_device(&claims.sub, Instant::now());
    }
    let needs_seal = !ROUTES_WITHOUT_SEAL.contains(&path);
    if needs_seal || path == super::device::SYNC_ROUTE {
        service.links.directory.check_not_dismissed()?;
    }
    let is_cut_off = || service.keyring.is_cut_off.load(std::sync::atomic::Ordering::Relaxed);
    if needs_seal && (ROUTES_OF_STAMPS.contains(&path) || !is_cut_off()) {
        service.check_seal_key()?;
    }
    Ok(Admission { pass, charges })
}

/// An issuer may sign with a new key at any time, even under an old `kid`. So its keys are fetched
/// for any token that none of them has signed.
async fn verify(service: &Service, visitor: &Visitor, token: &str) -> Result<Pass, TokenError> {
    let attempt = || {
        let charter = service.charter.borrow().clone();
        visitor.verify(token, &charter, &service.issuer_keys)
    };
    let outcome = attempt();
    let Err(TokenError::UnknownKey | TokenError::Forged) = outcome else { return outcome };
    let (iss, charter) =
        (Pass::claimed_issuer(token).unwrap_or_default(), service.charter.borrow().clone());
    service.issuer_keys.refresh(&iss, &charter).await;
    attempt()
}

/// Ends once `pass` is no longer good, for a request that would otherwise go on.
pub(super) fn refusal(service: &Service, pass: Pass) -> impl Future<Output = Failure> + use<> {
    let (mut charters, keys) = (service.charter.clone(), service.issuer_keys.clone());
    let mut fetches = keys.subscribe();
    async move {
        loop {
            let charter = charters.borrow_and_update().clone();
            if let Err(error) = pass.check(&charter, &keys) {
                return Failure::new(ErrorCode::Unauthorized, error.to_string());
            }
            // Once the core has ended there are no more charters, and the request ends by itself.
            tokio::select! {
                () = sleep(pass.claims.time_left()) => {}
                Ok(()) = charters.changed() => {}
                Ok(()) = fetches.changed() => {}
            }
        }
    }
}

pub(super) fn is_operator(role: &str) -> bool {
    role == OPERATOR_ROLE || role == ADMINISTRATOR_ROLE
}

pub(super) fn require_administrator(caller: &Caller) -> Result<(), Failure> {
    if caller.role == ADMINISTRATOR_ROLE {
        return Ok(());
    }
    let message = format!("this route needs the role `{ADMINISTRATOR_ROLE}`");
    Err(Failure::new(ErrorCode::Forbidden, message))
}

/// The claims by which a read is sliced: the caller's own, unless an operator has `given` others.
pub(super) fn claims_asked_for(caller: &Caller, given: Option<JsonRow>) -> Result<Claims, Failure> {
    let Some(mut given) = given else { return Ok(caller.claims.clone()) };
    if !is_operator(&caller.role) {
        let message = format!(
            "`claims` needs the role `{OPERATOR_ROLE}`; leave it out to read as your own token"
        );
        return Err(Failure::new(ErrorCode::Forbidden, message));
    }
    let subject = given.remove("sub").unwrap_or_else(|| caller.subject().into());
    let subject = subject.as_str().ok_or_else(|| Failure::invalid("`sub` must be a string"))?;
    Ok(Claims::from_json(subject, given))
}

pub(super) fn require_operator(caller: &Caller) -> Result<(), Failure> {
    if is_operator(&caller.role) {
        return Ok(());
    }
    Err(Failure::new(ErrorCode::Forbidden, format!("this route needs the role `{OPERATOR_ROLE}`")))
}
