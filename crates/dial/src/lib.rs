//! How edges, commands and devices reach a host: its name, its addresses, a proxy, and TLS.
//! And which edge a device tries next, and when.

mod backoff;
mod failover;
mod http;
mod names;
mod race;

pub use backoff::Backoff;
pub use failover::{Failover, Reached, first_connection_limit};
pub use http::{PROXY_VARIABLE, proxy_from_environment, tls_settings, trusting, tunnel};
pub use names::Names;
