//! How an edge calls a service outside the cluster, whose URL an administrator has named.

use std::{net::IpAddr, time::Duration};

use driftwood_dial::{Names, proxy_from_environment, tls_settings, tunnel};
use ureq::{
    Agent,
    http::Uri,
    tls::{Certificate, RootCerts},
};

/// A client for `url`, which trusts the system's CAs and follows no redirect. It blocks.
pub(crate) fn agent_for(url: &str, time_max: Duration) -> Result<Agent, &'static str> {
    let is_local = is_local(url)?;
    let roots = rustls_native_certs::load_native_certs().certs;
    let roots = Vec::from_iter(roots.iter().map(|der| Certificate::from_der(der).to_owned()));
    let proxy = proxy_from_environment().filter(|_| !is_local);
    let config = Agent::config_builder()
        .tls_config(tls_settings().root_certs(RootCerts::new_with_certs(&roots)).build())
        .proxy(proxy.as_deref().map(tunnel).transpose()?)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_global(Some(time_max));
    Ok(Names::shared().agent(config.build()))
}

/// Whether `url` is on this machine. Fails unless the network can neither read nor alter a call to it.
pub(crate) fn is_local(url: &str) -> Result<bool, &'static str> {
    let uri: Uri = url.parse().unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    match uri.scheme_str() {
        Some("https") => Ok(is_local),
        Some("http") if is_local => Ok(true),
        _ => Err("edges take answers only from an https:// URL, or by http:// from loopback"),
    }
}
