//! How an edge calls a service outside the cluster, whose URL an administrator has named.

mod tls;

use std::{net::IpAddr, time::Duration};

use driftwood_dial::{Names, proxy_from_environment, tunnel};
use ureq::{Agent, http::Uri, unversioned::transport::Connector};

/// A client for `url`, which trusts the system's CAs and follows no redirect. It blocks.
pub(crate) fn agent_for(url: &str, time_max: Duration) -> Result<Agent, &'static str> {
    let is_local = is_local(url)?;
    let tls = tls::SystemTls::new().map_err(|_| "TLS could not be set up")?;
    let proxy = proxy_from_environment().filter(|_| !is_local);
    let config = Agent::config_builder()
        .proxy(proxy.as_deref().map(tunnel).transpose()?)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_global(Some(time_max));
    let names = Names::shared();
    Ok(Agent::with_parts(config.build(), names.tcp_connector().chain(tls), names.clone()))
}

/// Whether `url` is on this machine. Fails unless the network can neither read nor alter a call to it.
pub(crate) fn is_local(url: &str) -> Result<bool, &'static str> {
    let uri: Uri = url.parse().unwrap_or_default();
    let host = host(&uri);
    let is_local = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    match uri.scheme_str() {
        Some("https") => Ok(is_local),
        Some("http") if is_local => Ok(true),
        _ => Err("edges take answers only from an https:// URL, or by http:// from loopback"),
    }
}

fn host(uri: &Uri) -> &str {
    uri.host().unwrap_or_default().trim_matches(['[', ']'])
}
