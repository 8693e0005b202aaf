//! Where a host's name leads. Each is looked up once.

use std::{
    collections::BTreeMap,
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
};

use parking_lot::RwLock;

static KNOWN: RwLock<BTreeMap<String, SocketAddr>> = RwLock::new(BTreeMap::new());

/// This machine is reached by loopback. By any other address, Linux keeps the port of a closed
/// connection for a minute, and at a few hundred connections a second the search for a free one
/// takes most of the CPU.
pub async fn resolve(name: &str) -> io::Result<SocketAddr> {
    if let Some(&address) = KNOWN.read().get(name) {
        return Ok(address);
    }
    let mut address = tokio::net::lookup_host(name).await?.next().ok_or(io::ErrorKind::NotFound)?;
    if !address.ip().is_loopback() && UdpSocket::bind((address.ip(), 0)).is_ok() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    KNOWN.write().insert(name.to_owned(), address);
    Ok(address)
}
