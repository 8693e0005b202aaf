//! Routes that describe the edge: probes, schema, digests, status and metrics.

use axum::{
    Extension, Json,
    extract::{RawQuery, State},
    http::header::CONTENT_TYPE,
    response::IntoResponse,
};
use driftwood_flow::{RelationId, Replica};
use driftwood_protocol::{Caller, EdgeId, Layout, Status};
use serde::Deserialize;

use super::{Service, Shared, auth::require_operator, body};
use crate::{
    api::{
        Digest, Digests, EdgeStatus, ExportBacklog, Health, LedgerStatus, Progress, Schema,
        Traffic, list,
    },
    cluster::MONITOR_ROLE,
    failure::Failure,
};

/// Whether the process answers
#[utoipa::path(
    get, path = "/health", tag = "operate", security(()),
    responses((status = OK, description = "It does", body = Health)),
)]
pub(super) async fn health() -> Json<Health> {
    Json(Health { ok: true })
}

/// Whether the edge has caught up, and its disk takes writes
#[utoipa::path(
    get, path = "/ready", tag = "operate", security(()),
    responses((status = OK, description = "It is ready", body = Health)),
)]
pub(super) async fn ready(State(service): Shared) -> Result<Json<Health>, Failure> {
    check_ready(&service).await.map(|()| Json(Health { ok: true }))
}

pub(super) async fn check_ready(service: &Service) -> Result<(), Failure> {
    let check = service.inbox.read(|committed| match committed.disk_failure {
        Some(failure) => Err(failure.clone()),
        None => committed.check_stale(false),
    });
    check.await?;
    service.links.directory.check_not_dismissed()?;
    service.check_seal_key()
}

/// The variables and views that the caller may use
#[utoipa::path(
    get, path = "/v1/schema", tag = "read",
    responses((status = OK, description = "The schema", body = Schema)),
)]
pub(super) async fn schema(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
) -> Json<Schema> {
    Json(Schema::new(&service.app, &caller.role))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct DigestsQuery {
    /// Answer even while catching up.
    #[serde(default)]
    stale: bool,
}

/// A digest of each variable and view that the caller may read
#[utoipa::path(
    get, path = "/v1/digests", tag = "read", params(DigestsQuery),
    responses((status = OK, description = "The digests", body = Digests)),
)]
pub(super) async fn digests(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    RawQuery(query): RawQuery,
) -> Result<Json<Digests>, Failure> {
    let DigestsQuery { stale } = body::query(query)?;
    let digests = service.inbox.read(move |committed| {
        let stale = committed.check_stale(stale)?;
        let replica = committed.replica();
        let relations = digests_of(replica, |id| replica.app().may_read(&caller.role, id));
        Ok(Digests { relations, stale })
    });
    digests.await.map(Json)
}

/// How the edge is doing
///
/// Needs the role `operator`.
#[utoipa::path(
    get, path = "/v1/status", tag = "operate",
    responses((status = OK, description = "The status", body = EdgeStatus)),
)]
pub(super) async fn status(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
) -> Result<Json<EdgeStatus>, Failure> {
    require_operator(&caller)?;
    service.status().await.map(Json)
}

/// Metrics for Prometheus
///
/// Needs the role `operator`, or `monitor`, which otherwise has only what every token has.
#[utoipa::path(
    get, path = "/metrics", tag = "operate",
    responses((status = OK, description = "The metrics", content((String = "application/openmetrics-text")))),
)]
pub(super) async fn metrics(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
) -> Result<impl IntoResponse, Failure> {
    if caller.role != MONITOR_ROLE {
        require_operator(&caller)?;
    }
    let status = service.status().await?;
    let digests = service.inbox.read(|committed| Ok(digests_of(committed.replica(), |_| true)));
    let text = service.metrics.render(&status, &digests.await?);
    Ok(([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}

/// This document
#[utoipa::path(
    get, path = "/v1/openapi.json", tag = "operate",
    responses((status = OK, description = "OpenAPI 3.1", body = Object)),
)]
pub(super) async fn openapi() -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/json")], super::openapi())
}

impl Service {
    pub(crate) async fn status(&self) -> Result<EdgeStatus, Failure> {
        let core = self.inbox.read(|committed| {
            Ok((committed.status(), progress(committed.replica()), committed.disk_failure.cloned()))
        });
        let webhooks = self.webhooks.status().await;
        let (core, progress, disk_failure): (Status, _, _) = core.await?;
        let seats = |edges: &[EdgeId]| edges.iter().map(|edge| edge.0).collect();
        let links = |answers| {
            core.links.iter().filter(|link| link.1 == answers).map(|link| link.0.0).collect()
        };
        let ledgers = core.ledgers.iter().map(|ledger| LedgerStatus {
            ledger: ledger.id.0,
            mates: seats(&ledger.mates),
            writers: ledger.writers,
            unfolded_batches: ledger.unfolded_batches,
            silent: seats(&ledger.silent),
            awaited: seats(&ledger.awaited),
            unfolded_bytes: ledger.unfolded_bytes,
            early_batches: ledger.gaps,
            folding: ledger.is_folding(),
            behind: seats(&ledger.behind),
            uncounted: ledger.uncounted,
            lost: ledger.lost,
            left_out: ledger.left_out.map(|edge| edge.0),
            awaits_seal: ledger.destroyed,
            sealed: ledger.sealed,
            destroyed: ledger.destroyed,
            copying_export: ledger.is_copying_export,
        });
        let advice = advise(&core, &self.charter.borrow().layout);
        let uses_days = self.charter.borrow().versions.uses_days();
        let (wire, batches) = (&self.metrics.link_wire, &self.metrics.link_batches);
        let seal_trouble = self.check_seal_key().err().map(|failure| failure.detail.message);
        Ok(EdgeStatus {
            cluster: self.cluster,
            edge: self.seat.0,
            version: self.build.to_owned(),
            application: self.version().id().to_string(),
            rivals: self.charter.borrow().versions.rivals().map(|id| id.to_string()).collect(),
            large_joins: core.large_joins.iter().map(ToString::to_string).collect(),
            rival_restores: self.charter.borrow().restores.rivals().collect(),
            restore_unfinished: self.charter.borrow().restores.is_unfinished(),
            turned_away: self.links.directory.turned_away(),
            file_unapplied: !self.charter.borrow().versions.has(self.file_digest),
            keeps_no_values: !self
                .version()
                .app
                .relations()
                .any(|it| it.1.is_live() && !it.1.is_local()),
            run: self.run,
            layout_version: self.charter.borrow().layout.version(),
            clock_s: jsonwebtoken::get_current_timestamp(),
            agreed_date: self.charter.borrow().date.filter(|_| uses_days).map(|it| it.to_string()),
            lacks_date: uses_days && { self.charter.borrow().date }.is_none(),
            uptime_s: self.started.elapsed().as_secs(),
            process: crate::process::cost(),
            caught_up: !core.catching_up && !core.is_behind && seal_trouble.is_none(),
            waits_for: seats(&core.waits_for),
            advice: advice.or(seal_trouble),
            not_current: core.staleness.map(|it| it.to_string()),
            disk_error: disk_failure.map(|failure| failure.detail.message),
            linked: links(true),
            silent: links(false),
            ledgers: ledgers.collect(),
            carried_batches: core.carried_batches,
            resets_await: core.resets_await.iter().map(|edge| edge.0).collect(),
            replace_after_s: self.charter.borrow().settings.replace_after_s(),
            overdue: seats(&core.overdue),
            away: seats(&core.away),
            repairs_await: core.repairs_await.iter().map(ToString::to_string).collect(),
            stray_batches: core.stray_batches,
            unsafe_batches: core.unsafe_batches,
            unsafe_edits: core.unsafe_edits,
            export: ExportBacklog {
                updates: core.export.updates,
                bytes: core.export.bytes,
                waited_s: core.export.waited_ms / 1000,
            },
            webhooks,
            progress,
            syncs: self.metrics.answered("/v1/device/sync"),
            devices_by_sdk: self.metrics.sdks.by_label(),
            // Batches first: they are counted after their wire bytes, and must not pass them.
            received: Traffic {
                batch_bytes: batches.received.get(),
                wire_bytes: wire.received.get(),
            },
            sent: Traffic { batch_bytes: batches.sent.get(), wire_bytes: wire.sent.get() },
            events: core.events.iter().map(|(name, count)| (name.to_string(), *count)).collect(),
        })
    }
}

fn advise(status: &Status, layout: &Layout) -> Option<String> {
    if !status.catching_up {
        let advice = "It lacks writes that other edges have, because its disk had failed or it cannot keep up. \
             It fetches them once it has room on its disk, CPU and links.";
        return status.is_behind.then(|| advice.into());
    }
    let stop = format!("`driftwood cluster stop-waiting {}`", status.id);
    if let Some(seat) = status.waits_for.iter().find(|&&it| layout.is_retired(it)) {
        return Some(format!(
            "It waits for edge {seat}, which has not finished retiring. Start it, or if it is gone, \
             `driftwood cluster retire {seat} --gone`. To serve without what it holds, {stop}."
        ));
    }
    Some(match status.waits_for[..] {
        [] if layout.is_alone(status.id) && layout.edges().count() > 1 => {
            "Its disk is empty or old, or its witness is gone, and the other edges have yet to join. Start \
             it on its data, restore a backup, or run `driftwood cluster found` on its machine to go on as it is."
                .into()
        }
        [] if layout.is_alone(status.id) => {
            "Its disk is empty or old, or its witness is gone, and its cluster.toml has no other edge. If the \
             cluster has grown, give it the present file, or let the others reach it. If not, \
             restore a backup, or run `driftwood cluster found` on its machine to go on as it is."
                .into()
        }
        [] => format!(
            "The edges that have answered it are catching up too. See whom they wait for, or {stop}."
        ),
        [seat] => format!(
            "It waits for edge {seat}, which may hold more. Start it, or mend the network. If it is \
             gone, `driftwood cluster replace {seat}`. To serve without what it holds, {stop}."
        ),
        ref seats => format!(
            "It waits for edges {}, which may hold more. Start them, or mend the network, or \
             `driftwood cluster replace` each that is gone. To serve without what they hold, {stop}.",
            list(&Vec::from_iter(seats.iter().map(|seat| seat.0)))
        ),
    })
}

/// A sliced view has no rows of its own, and is left out. Edges that agree on its inputs agree on it.
/// So is a view whose rows may depend on the edge's own clock.
fn digests_of(replica: &Replica, is_wanted: impl Fn(RelationId) -> bool) -> Vec<Digest> {
    let relations = replica
        .app()
        .relations()
        .filter(|(id, it)| it.is_live() && is_wanted(*id) && !replica.app().reads_claims(*id));
    let relations =
        relations.filter(|(id, it)| !it.is_view() || !replica.app().follows_calendar(*id));
    let digests = relations.map(|(id, relation)| {
        let rows = replica.read(id);
        let digest = format!("{:016x}", rows.digest());
        Digest { name: relation.name.clone(), rows: rows.len(), digest }
    });
    digests.collect()
}

fn progress(replica: &Replica) -> Progress {
    let volumes = replica.app().relations().filter_map(|(id, _)| replica.volume(id));
    Progress {
        edits: replica.catalog().seen().len(),
        updates: volumes.fold(0, u64::saturating_add),
    }
}
