//! Routes that change the cluster. The `driftwood cluster` commands speak them.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use axum::{
    Extension, Json,
    body::Body,
    extract::{RawQuery, State},
    http::HeaderMap,
};
use driftwood_flow::{App, LargeJoin};
use driftwood_protocol::{Caller, Charter, Endorsement, Request, Response, Testimony, Version};
use tokio::task::spawn_blocking;

use super::{
    Service, Shared,
    auth::{require_administrator, require_operator},
    body::{self, SMALL_BYTES},
};
use crate::{
    api::{AmendQuery, DateConfirmation, ErrorCode, Health},
    cluster::{ClusterError, Credentials, ENDORSEMENT_HEADER},
    failure::Failure,
};

const CHARTER_BYTES_MAX: usize = 16 << 20;

/// The cluster's settings, as this edge knows them
///
/// Needs the role `operator`.
#[utoipa::path(
    get, path = "/v1/charter", tag = "operate",
    responses((status = OK, description = "The charter", body = Object)),
)]
pub(super) async fn charter(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Charter>, Failure> {
    require_operator(&caller)?;
    Ok(Json(Charter::clone(&service.charter.borrow())))
}

/// Merge a charter into this edge's, from where it spreads
///
/// Needs the role `administrator`. It may be repeated, and may leave parts out. Change the layout
/// only with the `driftwood cluster` commands, which take the vote that it needs. A new SQL file
/// is refused with `conflict` if one of its joins is too large for the present data. A change of
/// keys, of the layout or of the roster needs proof of the CA's key too, which the commands send.
/// A charter that has a layout or a `restoration` must be of the edge's own restore. `endorsements`
/// are ignored.
#[utoipa::path(
    post, path = "/v1/charter", tag = "operate", request_body = Object, params(AmendQuery),
    responses((status = OK, description = "The merged charter, saved, and how the edge stands", body = Object)),
)]
pub(super) async fn amend(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Box<Testimony>>, Failure> {
    require_administrator(&caller)?;
    let AmendQuery { force, dry_run } = body::query(query)?;
    let (mut charter, _charge) =
        service.receive_json::<Box<Charter>>(body, CHARTER_BYTES_MAX).await?;
    let mut known = Charter::clone(&service.charter.borrow());
    if let Err(refusal) = check_restoration(&charter, &known) {
        // An edge that has yet to catch up may be the one that names the wrong restore.
        return service.check_keys_are_current().await.and(Err(refusal));
    }
    let (guarded, subject) = (known.guarded_parts(), charter.guarded_parts());
    // Other edges will ask for the same proof, so it goes into the charter.
    let proof = service.check_endorsement(subject.as_bytes(), &headers);
    let is_good = |it: &Endorsement| service.keyring.is_endorsed(&it.subject, &it.proof);
    let endorsement = proof.as_ref().ok().map(|&it| Endorsement { subject, proof: it.into() });
    let endorsement = endorsement.filter(|it| known.wants(it, is_good));
    charter.endorsements = Default::default();
    if known.amend(&charter) {
        service.check_keys_are_current().await?;
    }
    if known.guarded_parts() != guarded {
        proof?;
    }
    charter.endorsements = endorsement.map(Into::into).unwrap_or_default();
    let is_new = |version: &Version| version.id() != service.version().id();
    if let Some(version) = known.versions.current().filter(|it| is_new(it) && !force) {
        service.check_joins(version.app).await?;
    }
    let charter = if dry_run { Box::default() } else { charter };
    let Response::Amended(mut testimony) = service.inbox.request(Request::Amend(charter)).await?
    else {
        unreachable!("an amendment is answered by Amended");
    };
    service.webhooks.qualify(&mut testimony).await;
    Ok(Json(testimony))
}

/// Give this edge new keys, which it saves and uses for each connection from now on
///
/// Needs the role `administrator`, and proof of the CA's key. A part that is left out stays as it
/// is, and an older one is refused. `driftwood rotate` does this in an order that is safe.
#[utoipa::path(
    post, path = "/v1/credentials", tag = "operate", request_body = Credentials,
    responses((status = OK, description = "They are in use", body = Health)),
)]
pub(super) async fn credentials(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Health>, Failure> {
    require_administrator(&caller)?;
    // A key grows with the number of former CAs.
    let (credentials, _charge) =
        service.receive_json::<Credentials>(body, CHARTER_BYTES_MAX).await?;
    // An edge may need a new certificate in order to catch up.
    if credentials.key.is_empty() {
        service.check_keys_are_current().await?;
    }
    if credentials == Credentials::default() {
        return Err(Failure::invalid("give at least one of key, ca and seal"));
    }
    service.check_endorsement(&credentials.encode(), &headers)?;
    let installed = spawn_blocking(move || service.keyring.install(&credentials)).await;
    installed.map_err(|_| Failure::overloaded())?.map_err(|error| match error {
        ClusterError::Io(..) => {
            Failure::invalid(format!("{error}; let the edge write its folder, and try again"))
        }
        _ => Failure::invalid(error.to_string()),
    })?;
    tracing::info!(by = caller.subject(), "took new keys");
    Ok(Json(Health { ok: true }))
}

/// Stop gracefully, as on SIGTERM
///
/// Needs the role `administrator`. The edge exits with 75, for its supervisor to start it again,
/// or with 78 if it has retired.
#[utoipa::path(
    post, path = "/v1/stop", tag = "operate",
    responses((status = OK, description = "It is stopping", body = Health)),
)]
pub(super) async fn stop(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Health>, Failure> {
    require_administrator(&caller)?;
    tracing::info!(by = caller.subject(), "asked to stop");
    service.was_asked_to_stop.store(true, Relaxed);
    service.stopping.cancel();
    Ok(Json(Health { ok: true }))
}

/// End catching up, without the edges that this one waits for
///
/// Needs the role `administrator`. What only they have shows when they return, and not before.
/// Some other edge must have answered.
#[utoipa::path(
    post, path = "/v1/stop-waiting", tag = "operate",
    responses((status = OK, description = "It answers reads", body = Health)),
)]
pub(super) async fn stop_waiting(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Health>, Failure> {
    require_administrator(&caller)?;
    service.inbox.request(Request::StopWaiting).await?;
    tracing::info!(by = caller.subject(), "told to stop waiting");
    Ok(Json(Health { ok: true }))
}

/// Let the agreed date leap to this one, if most edges' clocks give it
///
/// Needs the role `administrator`. The date rises by itself only a day at a time, since closing days is final.
#[utoipa::path(
    post, path = "/v1/confirm-date", tag = "operate", request_body = DateConfirmation,
    responses((status = OK, description = "The edge has taken it", body = Health)),
)]
pub(super) async fn confirm_date(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<Health>, Failure> {
    require_administrator(&caller)?;
    let (DateConfirmation { date }, _charge) = service.receive_json(body, SMALL_BYTES).await?;
    let date = date.parse().map_err(|_| Failure::invalid("give the date as YYYY-MM-DD"))?;
    service.inbox.request(Request::ConfirmDate(date)).await?;
    tracing::info!(by = caller.subject(), %date, "told that a date has come");
    Ok(Json(Health { ok: true }))
}

impl Service {
    /// Until it has caught up, an edge may still trust a key that was dropped because it leaked.
    pub(super) async fn check_keys_are_current(&self) -> Result<(), Failure> {
        self.inbox.read(|committed| committed.check_stale(false).map(drop)).await
    }

    /// A token alone changes no key and no seat, or its thief could do harm that outlasts every
    /// rotation. Returns the proof.
    fn check_endorsement<'a>(
        &self,
        subject: &[u8],
        headers: &'a HeaderMap,
    ) -> Result<&'a str, Failure> {
        let header = headers.get(ENDORSEMENT_HEADER).and_then(|it| it.to_str().ok());
        let message = "changing keys, the layout or the roster needs the present authority/ca.key; \
                       use the folder from which the authority was last rotated";
        let proof = header.filter(|it| self.keyring.is_endorsed(subject, it));
        proof.ok_or_else(|| Failure::new(ErrorCode::Forbidden, message))
    }

    /// Fails while the edge would refuse good stamps and read tokens.
    pub(super) fn check_seal_key(&self) -> Result<(), Failure> {
        let message = "this edge is fetching the present seal key from the others. If none of them \
                       has it, run `driftwood rotate seal-key`";
        match self.keyring.keys().lacks_seal_key {
            true => Err(Failure::new(ErrorCode::CatchingUp, message)),
            false => Ok(()),
        }
    }

    /// Refuses `app` if deriving its views from the present data would take too much time or memory.
    pub(crate) async fn check_joins(&self, app: Arc<App>) -> Result<(), Failure> {
        let check = self.inbox.read(|committed| Ok(committed.replica().check_joins(app))).await?;
        let outcome = spawn_blocking(move || check.run()).await;
        outcome.map_err(|_| Failure::overloaded())?.map_err(too_large)
    }
}

/// Parts that come without a layout or a restore, as a new SQL file does, are for whichever is in force.
fn check_restoration(posted: &Charter, known: &Charter) -> Result<(), Failure> {
    let is_parts = posted.restoration == 0 && posted.layout.edge_count() == 0;
    if is_parts || posted.restoration == known.restoration {
        Ok(())
    } else if known.undoes(posted.restoration) && !posted.undoes(known.restoration) {
        Err(Failure::invalid(
            "this change is from before the cluster was restored; run the command again",
        ))
    } else {
        Err(Failure::new(
            ErrorCode::Conflict,
            "this edge is not of the restore that the change names",
        ))
    }
}

fn too_large(join: LargeJoin) -> Failure {
    let cure = match join.is_text {
        true => "Leave long texts for the client to compute",
        false => "Join on an equality that fewer pairs meet",
    };
    let message = match join.is_with_others {
        true => {
            format!("{join}. {cure}, drop another large view, or use `driftwood apply --force`")
        }
        false => format!(
            "{join}. {cure}, or use `driftwood apply --force`. A view whose join passes twice the \
             limit is suspended"
        ),
    };
    Failure::new(ErrorCode::Conflict, message)
}
