//! Routes that show how views are derived.

use axum::{Extension, Json, body::Body, extract::State};
use driftwood_flow::{App, Outline, RelationId};
use driftwood_protocol::{Caller, Refusal};

use super::{
    Shared,
    auth::{claims_asked_for, require_operator},
    body::SMALL_BYTES,
};
use crate::{
    api::{Graph, Trail, Why, WhyRequest},
    failure::Failure,
};

const TRAILS_MAX: usize = 10;

/// Why a view has a row, or lacks it
///
/// The answer shows the view's inputs, so the caller must be allowed to read those too.
#[utoipa::path(
    post, path = "/v1/why", tag = "read", request_body = WhyRequest,
    responses((status = OK, description = "The reasons", body = Why)),
)]
pub(super) async fn why(
    State(mut service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<Why>, Failure> {
    let (WhyRequest { view, key, token, claims }, _charge) =
        service.receive_json(body, SMALL_BYTES).await?;
    service.reach(token).await?;
    let (view, key) = service.scope(&caller, &view, &key)?;
    let claims = claims_asked_for(&caller, claims)?;
    let pinned = service.app.clone();
    service.inbox.await_index(&pinned, view).await;
    let why = service.inbox.read(move |committed| {
        committed.check_current(&pinned, view, &caller.role)?;
        committed.check_stale(false)?;
        let app = committed.replica().app().clone();
        if let Some(hidden) = hidden_input(&app, &caller.role, view) {
            return Err(Refusal::MayNotRead(app[hidden].name.clone()).into());
        }
        committed.open_for(&claims, view)?;
        let replica = committed.replica();
        let why = replica.why_for(&claims, view, &key, TRAILS_MAX);
        Ok(Why {
            showing: replica.read_for(&claims, view).with_prefix(&key).next().is_some(),
            trails: why.trails.into_iter().map(|it| Trail::new(it, Some(&app[view]))).collect(),
            trails_left_out: why.trails_left_out,
            cut_short: why.cut_short,
            current: committed.is_current(),
            misses_edges: committed.misses_edges(),
            caveat: caveat(&app, view),
        })
    });
    why.await.map(Json)
}

fn caveat(app: &App, view: RelationId) -> Option<String> {
    let inputs = app.variables_of(view).into_iter().map(|input| &app[input]);
    let local = Vec::from_iter(inputs.filter(|it| it.is_local()).map(|it| &*it.name)).join(", ");
    (!local.is_empty()).then(|| {
        format!("Each device has its own {local}, which no edge sees and which may change this.")
    })
}

/// A variable under `view` that `role` may not read. A local tally is empty at an edge, so it hides nothing.
pub(super) fn hidden_input(app: &App, role: &str, view: RelationId) -> Option<RelationId> {
    app.variables_of(view)
        .into_iter()
        .find(|&input| !app[input].is_local() && !app.may_read(role, input))
}

fn is_held_by_edges(app: &App, id: RelationId) -> bool {
    app[id].is_live() && !app[id].is_local() && !app.reads_local_table(id)
}

/// The dataflow graph, with what has passed through it
///
/// Needs the role `operator`.
#[utoipa::path(
    get, path = "/v1/graph", tag = "operate",
    responses((status = OK, description = "The graph", body = Graph)),
)]
pub(super) async fn graph(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Graph>, Failure> {
    require_operator(&caller)?;
    let graph = service.inbox.read(|committed| {
        let (replica, app) = (committed.replica(), committed.replica().app());
        let outline = Outline::of(app, app.relations().map(|(id, _)| id));
        let mut graph = Graph::new(app, &outline);
        for (shown, node) in graph.nodes.iter_mut().zip(&outline.nodes) {
            if node.relation.is_some_and(|id| !is_held_by_edges(app, id)) {
                continue;
            }
            shown.rows = node
                .relation
                .map(|id| replica.read(id))
                .filter(|it| !it.are_withheld())
                .map(|it| it.len());
            let volume = node.relation.and_then(|id| replica.volume(id));
            shown.activity = volume.or_else(|| replica.changes_of(&node.plan));
        }
        Ok(graph)
    });
    graph.await.map(Json)
}
