//! Which web pages may call the API from a browser (CORS).
//!
//! A page shows a bearer token like any other client. No cookie is ever read, so an origin that is
//! allowed gains nothing without one.

use std::time::Duration;

use axum::http::{
    HeaderName, HeaderValue, Method, Uri,
    header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER},
};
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
    let layer = CorsLayer::new()
        .allow_origin(allowed)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([AUTHORIZATION, CONTENT_TYPE, HeaderName::from_static("last-event-id")])
        .expose_headers([RETRY_AFTER])
        .max_age(PREFLIGHT_KEPT);
    Ok(Some(layer))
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
