//! Which web pages may call the API from a browser (CORS).
//!
//! A page shows a bearer token like any other client. No cookie is ever read, so an origin that is
//! allowed gains nothing without one.

use std::{net::IpAddr, time::Duration};

use axum::http::{
    HeaderName, HeaderValue, Method, Uri,
    header::{AUTHORIZATION, CONTENT_TYPE, RANGE, RETRY_AFTER},
};
use driftwood_protocol::Remnant;
use tower_http::cors::{AllowOrigin, CorsLayer};

use crate::ServeError;

/// The longest that Chromium keeps the answer to a preflight.
const PREFLIGHT_KEPT: Duration = Duration::from_secs(2 * 3600);

/// The layer that lets `origins` in. With none there is no layer, and no request pays for one.
pub(crate) fn allow_origins(origins: &[String]) -> Result<Option<CorsLayer>, ServeError> {
    if origins.is_empty() {
        return Ok(None);
    }
    let named = origins.iter().filter(|origin| *origin != "*");
    let named = named.map(|it| as_browsers_send(it).ok_or_else(|| ServeError::Origin(it.clone())));
    let named: Vec<_> = named.collect::<Result<_, _>>()?;
    let allowed = if named.len() < origins.len() { AllowOrigin::any() } else { named.into() };
    Ok(Some(letting_in(allowed)))
}

/// The layer for `--local-pages`.
pub(super) fn allow_local_pages() -> CorsLayer {
    letting_in(AllowOrigin::predicate(|origin, _| is_local(origin.as_bytes())))
}

/// The layer for packs. They are encrypted and need no token, so any page may read one, and a cache
/// keeps one copy for all of them.
pub(super) fn allow_all_to_read() -> CorsLayer {
    letting_in(AllowOrigin::any()).allow_methods([Method::GET]).allow_headers([RANGE]).vary([])
}

/// Whether a page of this `origin` is served from the browser's own machine.
pub(super) fn is_local(origin: &[u8]) -> bool {
    let uri = Uri::try_from(origin).unwrap_or_default();
    let host = uri.scheme().and(uri.host()).unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
}

fn letting_in(origins: AllowOrigin) -> CorsLayer {
    let named = HeaderName::from_static;
    CorsLayer::new()
        .allow_origin(origins)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([
            AUTHORIZATION,
            CONTENT_TYPE,
            named("last-event-id"),
            named(Remnant::HEADER),
        ])
        .expose_headers([RETRY_AFTER, named("packs-at"), named("edges-revision")])
        .max_age(PREFLIGHT_KEPT)
}

/// In lower case, with no final slash and no default port. `None` if it is no origin.
fn as_browsers_send(origin: &str) -> Option<HeaderValue> {
    let uri: Uri = origin.to_ascii_lowercase().parse().ok()?;
    let (scheme, authority) = (uri.scheme_str()?, uri.authority()?.as_str());
    if uri.path_and_query()? != "/" || authority.contains(['*', '@']) {
        return None;
    }
    let host = match (scheme, uri.port_u16()) {
        ("https", Some(443)) | ("http", Some(80)) => uri.host()?,
        _ => authority,
    };
    format!("{scheme}://{host}").parse().ok()
}
