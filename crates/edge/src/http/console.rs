//! The web console: the files of `console/`, built into the binary, and who is looking at them.
//!
//! They hold no data, so they need no token. All that they show comes from the API, which does.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::State,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    response::Redirect,
    routing::get,
};
use driftwood_flow::Definition;
use driftwood_protocol::Caller;

use super::{Service, Shared, auth::is_operator, explain::hidden_input};
use crate::api::Whoami;

/// Nothing but these files may run, and they may call nothing but this edge. They load other
/// edges' logos, to tell which of those answer.
const POLICY: &str = "default-src 'self'; img-src 'self' https:; base-uri 'none'; \
                      form-action 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($media:literal: $($name:literal)*;)*) => {
        [$($(($name, $media, include_str!(concat!("../../console/", $name)))),*),*]
    };
}

pub(super) fn routes() -> Router<Arc<Service>> {
    let files = files! {
        "text/html; charset=utf-8": "index.html";
        "text/css; charset=utf-8": "console.css";
        "image/svg+xml": "logo.svg";
        "text/javascript; charset=utf-8": "api.js" "cluster.js" "data.js" "dataflow.js" "dom.js"
            "format.js" "frame.js" "layout.js" "main.js" "others.js" "poll.js" "session.js"
            "trends.js" "viewport.js" "why.js" "vendor/dagre.js" "vendor/preact.js";
        "text/plain; charset=utf-8": "vendor/dagre.LICENSE.txt" "vendor/preact.LICENSE.txt";
    };
    let entrance = get(async || Redirect::temporary("console/"));
    let router = Router::new().route("/", entrance.clone()).route("/console", entrance);
    files.into_iter().fold(router, |router, (name, media, text)| {
        let headers = [
            (CONTENT_TYPE, media),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        let path = format!("/console/{}", name.trim_end_matches("index.html"));
        router.route(&path, get(async move || (headers, text)))
    })
}

/// Who the caller is, and which edge this is
///
/// Any token may ask.
#[utoipa::path(
    get, path = "/v1/whoami", tag = "read",
    responses((status = OK, description = "The caller", body = Whoami)),
)]
pub(super) async fn whoami(
    State(service): Shared,
    Extension(Caller { claims, role }): Extension<Caller>,
) -> Json<Whoami> {
    let (charter, version) = (service.charter.borrow().clone(), service.version());
    let app = &version.app;
    let explained = app.relations().filter(|&(id, relation)| {
        matches!(relation.definition, Definition::View(_))
            && app.may_read(&role, id)
            && hidden_input(app, &role, id).is_none()
    });
    let member = charter.roster.iter().find(|&(seat, _)| seat == service.seat);
    Json(Whoami {
        operates: is_operator(&role),
        explains: explained.map(|(_, view)| view.name.clone()).collect(),
        edge: service.seat.0,
        url: member.map(|(_, member)| format!("https://{}", member.client)),
        application: version.id().to_string(),
        subject: claims.subject().into(),
        role,
    })
}
