//! Listening sockets. A connection inherits their options, and so needs no system call for them.

use std::{io, net::SocketAddr, time::Duration};

use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    time::sleep,
};

/// How much the kernel takes for a client beyond what the link has accepted. Left alone it takes
/// megabytes. A small send buffer would also limit what is in flight, and so the speed.
pub(super) const UNSENT_BYTES: u32 = 64 << 10;

/// Takes an address. Connections to it are refused until [`listen`] is called.
pub(crate) fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    if address.is_ipv6() && address.ip().is_unspecified() {
        // IPv4 too, whatever the system's default is.
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.bind(address)?;
    Ok(socket)
}

/// Listens with a backlog that holds a burst of devices. Call it inside the runtime.
pub(crate) fn listen(socket: TcpSocket) -> io::Result<TcpListener> {
    socket.listen(4096)
}

/// The next connection. Failures, such as running out of descriptors, pass in time.
pub(crate) async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Sets the options of each client's connection that `listener` accepts from now on.
pub(crate) fn prepare_for_clients(listener: &TcpSocket) -> io::Result<()> {
    limit_unsent(&SockRef::from(listener), UNSENT_BYTES)?;
    #[cfg(target_os = "linux")]
    defer_accept(listener);
    Ok(())
}

/// Bounds the kernel's memory for bytes that the link has not yet accepted.
pub(super) fn limit_unsent(socket: &SockRef, bytes: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(bytes)?;
    Ok(())
}

/// Has the kernel announce a connection with its first bytes, or after a second without any. That
/// only saves a wake-up, so a failure is passed over.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither socket2 nor rustix has this option")]
fn defer_accept(listener: &TcpSocket) {
    use std::os::fd::AsRawFd;
    let seconds: libc::c_int = 1;
    let (value, length) = ((&raw const seconds).cast(), size_of_val(&seconds) as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `length` bytes.
    unsafe {
        libc::setsockopt(
            listener.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_DEFER_ACCEPT,
            value,
            length,
        );
    }
}
