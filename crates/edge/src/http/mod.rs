//! The HTTPS API. Handlers check and convert; the core's thread does the rest.
//!
//! Closed by default: every route but the two probes, packs and the console's files lies behind
//! [`auth::admit`], and the OpenAPI document is made from the same table as the router.

mod administer;
mod admission_control;
mod auth;
mod backup;
mod body;
mod changes;
mod cipher;
mod console;
mod device;
mod explain;
mod export;
mod inspect;
mod listener;
mod origins;
mod pack;
mod pinned;
mod plain;
mod query;
mod read;
mod reply;
mod retry_slots;
mod sealing;
mod search;
mod single_flight;
mod stream_places;
mod survey;
mod threshold;
mod uploads;
mod visitor;
mod webhooks;
mod write;
mod write_room;

use std::{
    convert::Infallible,
    future::{Ready, ready},
    sync::{Arc, atomic::AtomicBool},
    time::Instant,
};

pub(crate) use admission_control::AdmissionControl;
use admission_control::Turn;
use axum::{
    Extension, Router,
    extract::{FromRef, MatchedPath, Request, State},
    http::{
        HeaderValue, Method,
        header::{CONNECTION, ORIGIN},
    },
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
};
pub(crate) use backup::Snapshots;
pub(crate) use changes::Streams;
pub(crate) use cipher::Cipher;
pub(crate) use device::Revision;
use driftwood_flow::RelationId;
use driftwood_protocol::{Caller, Charter, EdgeId, Refusal, Version, device::DeviceError};
use futures_util::FutureExt;
use hyper::service::Service as _;
use hyper_util::service::TowerToHyperService;
pub(crate) use listener::accept_clients;
pub(crate) use origins::allow_origins;
use pinned::Pinned;
pub(crate) use retry_slots::RetrySlots;
pub(crate) use survey::Surveyor;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tower_http::cors::CorsLayer;
pub(crate) use uploads::Uploads;
use utoipa::openapi::{
    self, ContentBuilder, Ref, ResponseBuilder,
    security::{HttpAuthScheme, HttpBuilder, SecurityScheme},
};
use utoipa_axum::{router::OpenApiRouter, routes};
use visitor::Visitor;
pub(crate) use write_room::WriteRoom;

use crate::{
    api::{Change, ErrorBody, ErrorCode},
    budget::Budget,
    driver::Inbox,
    failure::Failure,
    keyring::Keyring,
    links::Links,
    metrics::Metrics,
    network::Network,
    packs::Packs,
    public_certificate::PublicCertificate,
    socket::Bursts,
    tokens::IssuerKeys,
    webhooks::Hooks,
};

/// The bound on the bodies of all requests and replies together, but for the replies to devices.
pub(crate) const BUFFERS_BYTES: usize = 128 << 20;

/// What every handler shares.
pub(crate) struct Service {
    pub cluster: u64,
    pub seat: EdgeId,
    pub build: &'static str,
    /// As it is on the disk. It changes just after the commit that changes it.
    pub charter: watch::Receiver<Arc<Charter>>,
    pub revision: Revision,
    pub inbox: Inbox,
    pub links: Arc<Links>,
    pub webhooks: Hooks,
    pub keyring: Arc<Keyring>,
    pub issuer_keys: Arc<IssuerKeys>,
    pub buffers: Budget,
    pub uploads: Uploads,
    pub batch_pieces: std::sync::Mutex<driftwood_protocol::batch_pieces::KeptPieces>,
    pub write_room: WriteRoom,
    /// Held for the one query that is being answered.
    pub query_turn: Arc<tokio::sync::Mutex<()>>,
    /// The kernel's memory for packs on fast links.
    pub bursts: Bursts,
    pub admission_control: AdmissionControl,
    pub retry_slots: RetrySlots,
    pub streams: Streams,
    pub surveyor: Surveyor,
    pub snapshots: Arc<tokio::sync::Mutex<Snapshots>>,
    pub packs: Arc<Packs>,
    /// Where devices should look for packs first.
    pub packs_at: Option<HeaderValue>,
    /// Lets in the web pages that may call the API, if any may.
    pub origins: Option<CorsLayer>,
    /// Whether pages of this machine may sync without TLS.
    pub serves_local_pages: bool,
    pub public_certificate: Option<Arc<PublicCertificate>>,
    pub network: Arc<dyn Network>,
    pub metrics: Arc<Metrics>,
    /// That of the SQL file which the edge was started with.
    pub file_digest: u64,
    pub started: Instant,
    pub run: u64,
    pub was_asked_to_stop: AtomicBool,
    pub stopping: CancellationToken,
}

type Shared = State<Pinned>;

fn open_routes() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new().routes(routes!(inspect::health)).routes(routes!(inspect::ready))
}

fn pack_routes() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new().routes(routes!(pack::pack))
}

fn device_routes() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new().routes(routes!(device::sync)).routes(routes!(device::edges))
}

fn closed_routes() -> OpenApiRouter<Arc<Service>> {
    device_routes()
        .routes(routes!(write::write))
        .routes(routes!(write::prepare))
        .routes(routes!(write::commit))
        .routes(routes!(read::read))
        .routes(routes!(read::read_by_url))
        .routes(routes!(read::read_token))
        .routes(routes!(query::query))
        .routes(routes!(threshold::threshold))
        .routes(routes!(changes::changes))
        .routes(routes!(explain::why))
        .routes(routes!(explain::graph))
        .routes(routes!(inspect::schema))
        .routes(routes!(console::whoami))
        .routes(routes!(inspect::digests))
        .routes(routes!(inspect::status))
        .routes(routes!(survey::cluster))
        .routes(routes!(inspect::metrics))
        .routes(routes!(administer::charter, administer::amend))
        .routes(routes!(administer::credentials))
        .routes(routes!(administer::stop))
        .routes(routes!(administer::stop_waiting))
        .routes(routes!(administer::confirm_date))
        .routes(routes!(backup::backup))
        .routes(routes!(backup::holdings))
        .routes(routes!(export::source, export::drain))
        .routes(routes!(export::rows))
        .routes(routes!(webhooks::list_webhooks, webhooks::add_webhook))
        .routes(routes!(webhooks::remove_webhook))
        .routes(routes!(sealing::seal))
        .routes(routes!(sealing::doubts))
        .routes(routes!(inspect::openapi))
}

fn router(service: Arc<Service>) -> Router {
    let routes = Router::from(closed_routes())
        .route_layer(from_fn_with_state(service.clone(), auth::require_token))
        .merge(open_routes())
        .merge(console::routes())
        .fallback(refuse(ErrorCode::NotFound, "no such route; /v1/openapi.json lists them"));
    with_packs(routes, service.origins.clone(), service)
}

/// What a page of this machine is served without TLS: only what a device needs, and only with a token.
fn local_pages_router(service: Arc<Service>) -> Router {
    let routes = Router::from(device_routes())
        .route_layer(from_fn_with_state(service.clone(), auth::require_token))
        .fallback(refuse(
            ErrorCode::NotFound,
            "plain HTTP serves pages only their syncs; use https",
        ));
    with_packs(routes, Some(origins::allow_local_pages()), service)
}

/// Lets `origins` into `routes`, and adds the packs, which every origin may read.
fn with_packs(
    routes: Router<Arc<Service>>,
    origins: Option<CorsLayer>,
    service: Arc<Service>,
) -> Router {
    let finish = |routes: Router<Arc<Service>>| {
        let message = "this route takes another method; see /v1/openapi.json";
        routes
            .method_not_allowed_fallback(refuse(ErrorCode::MethodNotAllowed, message))
            .layer(from_fn_with_state(service.clone(), conclude_any))
    };
    let routes = origins.into_iter().fold(finish(routes), Router::layer);
    let packs = finish(pack_routes().into()).layer(origins::allow_all_to_read());
    packs.merge(routes).with_state(service)
}

fn refuse(code: ErrorCode, message: &'static str) -> impl Fn() -> Ready<Failure> + Clone {
    move || ready(Failure::new(code, message))
}

/// Answers one request. A sync skips the router, whose layers are each cloned and boxed for every
/// request, unless it is from a web page. It still takes both of their steps.
async fn respond(
    router: &Router,
    service: &Arc<Service>,
    visitor: &Visitor,
    turn: Turn,
    mut request: Request,
) -> Result<Response, Infallible> {
    let is_sync = request.method() == Method::POST && request.uri().path() == device::SYNC_ROUTE;
    if !is_sync || request.headers().contains_key(ORIGIN) {
        request.extensions_mut().insert(visitor.clone());
        request.extensions_mut().insert(turn);
        return TowerToHyperService::new(router.clone()).call(request).await;
    }
    let sync = async |request: Request| {
        let (service, (head, body)) = (Pinned::from_ref(service), request.into_parts());
        let admission = auth::admit(&service, visitor, head.uri.path(), &head.headers).await?;
        let caller = Extension(admission.pass.caller());
        let sync = device::sync(State(service), caller, Extension(turn), head.headers, body);
        admission.apply_to(sync).await
    };
    let handle = |request| sync(request).map(IntoResponse::into_response);
    Ok(conclude(service, device::SYNC_ROUTE, request, handle).await)
}

async fn conclude_any(
    State(service): State<Arc<Service>>,
    request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("other", MatchedPath::as_str);
    conclude(&service, route, request, |request| next.run(request)).await
}

/// Runs `handle`, and then what follows every request.
async fn conclude<Handling: Future<Output = Response>>(
    service: &Service,
    route: &str,
    request: Request,
    handle: impl FnOnce(Request) -> Handling,
) -> Response {
    let began = Instant::now();
    let has_body = !hyper::body::Body::is_end_stream(request.body());
    let mut response = handle(request).await;
    let status = response.status().as_u16();
    // These refusals may leave a body unread, which ends the connection. A client that is not told
    // would send its next request into it.
    if has_body && matches!(status, 401 | 404 | 405 | 408 | 413 | 429) {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    service.metrics.count_request(route, status, began.elapsed());
    response
}

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "Driftwood", description = "The HTTP API of one edge. Any edge takes any request."),
    components(schemas(ErrorBody, Change)),
    security(("token" = [])),
)]
struct Document;

/// The OpenAPI description of the HTTP API, as JSON.
pub fn openapi() -> String {
    let routes = OpenApiRouter::with_openapi(<Document as utoipa::OpenApi>::openapi());
    let mut document =
        routes.merge(open_routes()).merge(pack_routes()).merge(closed_routes()).into_openapi();
    let bearer = HttpBuilder::new().scheme(HttpAuthScheme::Bearer).bearer_format("JWT").build();
    let components = document.components.get_or_insert_default();
    components.add_security_scheme("token", SecurityScheme::Http(bearer));

    let body = ContentBuilder::new().schema(Some(Ref::from_schema_name("ErrorBody"))).build();
    let error: openapi::Response =
        ResponseBuilder::new().description("An error").content("application/json", body).build();
    for path in document.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post].into_iter().flatten() {
            operation.responses.responses.insert("default".into(), error.clone().into());
        }
    }
    document.to_pretty_json().expect("the document is plain data") + "\n"
}

impl Service {
    /// The version of the application that is in force.
    pub fn version(&self) -> Version {
        self.charter.borrow().versions.current().expect("an open edge has a version")
    }
}

impl Pinned {
    fn find(&self, name: &str) -> Result<RelationId, Failure> {
        let message = || format!("there is no variable or view {name:?}; /v1/schema lists them");
        self.app.find(name).ok_or_else(|| Failure::new(ErrorCode::NotFound, message()))
    }

    fn find_readable(&self, caller: &Caller, name: &str) -> Result<RelationId, Failure> {
        let relation = self.find(name)?;
        DeviceError::unless_live(&self.app[relation])
            .map_err(|it| Failure::invalid(it.to_string()))?;
        if self.app[relation].is_local() {
            return Err(Failure::invalid(DeviceError::Local(name.into()).to_string()));
        }
        let may_read = self.app.may_read(&caller.role, relation);
        if !may_read && self.app.is_confined(&caller.role, relation) {
            let message = format!(
                "this role may not read `{name}` over HTTP, since a policy confines it; hold it on a \
                 device, or read a view that tests the claims"
            );
            return Err(Failure::new(ErrorCode::Forbidden, message));
        }
        if may_read { Ok(relation) } else { Err(Refusal::MayNotRead(name.to_owned()).into()) }
    }
}
