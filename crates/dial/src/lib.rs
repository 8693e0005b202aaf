//! How edges, commands and devices reach a host: its name, its addresses, a proxy, and TLS.

mod http;
mod names;
mod race;

pub use http::{PROXY_VARIABLE, proxy_from_environment, tls_settings, trusting, tunnel};
pub use names::Names;
