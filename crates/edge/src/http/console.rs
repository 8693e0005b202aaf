//! The web console: the files of `console/`, built into the binary.
//!
//! They hold no data, so they need no token. All that they show comes from the API, which does.

use std::sync::Arc;

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    response::Redirect,
    routing::get,
};

use super::Service;

/// Nothing but these files may run, and they may talk to nothing but this edge.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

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
            "format.js" "main.js" "poll.js" "trends.js" "why.js";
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
