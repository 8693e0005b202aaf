//! From the command line to an edge's cluster, data folder and sockets.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
};

use tokio::net::{TcpListener, TcpSocket};

use crate::{
    ServeError, ServeOptions,
    cluster::{Addresses, ClusterFolder, Profile},
    socket,
};

const ALONE_FOLDER: &str = "driftwood-data";
const ALONE_ADDRESS: &str = "127.0.0.1:7400";

/// An edge's place in its cluster.
pub(super) struct Seat {
    pub folder: ClusterFolder,
    pub data: PathBuf,
    pub url: String,
    /// Not listening yet, so that a device is refused at once and tries another edge.
    pub clients: TcpSocket,
    /// None for an edge that runs without a cluster's folder. It is listening already: other edges
    /// have nowhere else to go, and one that was refused would back off.
    pub peers: Option<TcpListener>,
}

impl Seat {
    /// Call it inside the runtime.
    pub fn take(options: &ServeOptions) -> Result<Self, ServeError> {
        let seat = match &options.cluster {
            Some(path) => Self::in_cluster(ClusterFolder::open(path)?, options),
            None => {
                Self::alone(options.data.as_deref().unwrap_or(Path::new(ALONE_FOLDER)), options)
            }
        }?;
        if let Err(error) = socket::prepare_for_clients(&seat.clients) {
            tracing::warn!(%error, "cannot bound the kernel's memory for slow clients");
        }
        Ok(seat)
    }

    fn in_cluster(folder: ClusterFolder, options: &ServeOptions) -> Result<Self, ServeError> {
        let (seat, edges) = (options.edge, &folder.file().edges);
        let addresses = edges.get(usize::from(seat));
        let addresses = addresses.ok_or(ServeError::NoSuchSeat { seat, count: edges.len() })?;
        let has_peer_port = addresses.peer != addresses.client;
        let peers = has_peer_port.then(|| listen(bind(options.listen_peers, &addresses.peer)?));
        Ok(Self {
            data: options.data.clone().unwrap_or_else(|| folder.data_path(seat)),
            url: addresses.url(),
            clients: bind(options.listen, &addresses.client)?,
            peers: peers.transpose()?,
            folder,
        })
    }

    /// A cluster of one, whose folder is made at the first start.
    fn alone(path: &Path, options: &ServeOptions) -> Result<Self, ServeError> {
        if options.edge != 0 {
            return Err(ServeError::NoSuchSeat { seat: options.edge, count: 1 });
        }
        let clients = bind(options.listen, ALONE_ADDRESS)?;
        let mut address = clients.local_addr()?;
        let is_on_every_interface = address.ip().is_unspecified();
        if is_on_every_interface {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let addresses = Addresses { client: address.to_string(), peer: address.to_string() };
        let url = addresses.url();
        let folder = if ClusterFolder::exists(path) {
            ClusterFolder::open(path)?.with_lone_address(addresses)
        } else {
            ClusterFolder::create(path, vec![addresses])?
        };
        if !options.names.is_empty() {
            folder.set_names(0, &options.names)?;
        } else if is_on_every_interface && folder.names(0)?.is_empty() {
            tracing::warn!("other machines will refuse this edge's certificate; give --name HOST");
        }
        Ok(Self { data: folder.data_path(0), folder, url, clients, peers: None })
    }
}

/// Points the operator's profile at an edge that runs alone, whose port may not be the last run's.
pub(super) fn redirect_operator(folder: &ClusterFolder, url: &str) -> Result<(), ServeError> {
    let path = folder.operator_profile_path();
    if let Ok(profile) = Profile::load(&path)
        && profile.edges.len() == 1
        && profile.edges[0] != url
    {
        Profile { edges: vec![url.into()], ..profile }.save(&path)?;
    }
    Ok(())
}

/// An edge that others reach by a host's name listens on all its interfaces, by IPv6 and IPv4, since
/// that name may mean something else to the host itself.
fn bind(chosen: Option<SocketAddr>, advertised: &str) -> Result<TcpSocket, ServeError> {
    let by_name = || {
        let (host, port) = advertised.rsplit_once(':')?;
        let ip: IpAddr = match host {
            "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ if TcpSocket::new_v6().is_ok() => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        Some(SocketAddr::from((ip, port.parse().ok()?)))
    };
    let address = chosen.or_else(|| advertised.parse().ok()).or_else(by_name).ok_or_else(|| {
        ServeError::Listen(advertised.to_owned(), std::io::Error::other("it is not host:port"))
    })?;
    socket::bind(address).map_err(|error| ServeError::Listen(address.to_string(), error))
}

/// It fails if another process has bound the same address meanwhile, and listened first.
pub(super) fn listen(socket: TcpSocket) -> Result<TcpListener, ServeError> {
    let address = socket.local_addr()?;
    socket::listen(socket).map_err(|error| ServeError::Listen(address.to_string(), error))
}

#[cfg(test)]
mod tests {
    use std::net;

    use super::*;

    #[tokio::test]
    async fn an_edge_that_is_reached_by_name_listens_by_each_protocol_that_its_machine_has() {
        let listener = listen(bind(None, "edge.test:0").unwrap()).unwrap();
        let port = listener.local_addr().unwrap().port();
        net::TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
        if net::TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok() {
            net::TcpStream::connect((Ipv6Addr::LOCALHOST, port)).unwrap();
        }
    }
}
