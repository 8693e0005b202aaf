//! Ports for clusters on loopback.
//!
//! A port that is free now may be one that another process has just chosen, or whose edge is
//! restarting. So a process first claims a block of ports, by holding the UDP port of its first number
//! for as long as it lives. All lie below the ports that the kernel lends to outgoing connections.

use std::{
    io,
    net::{Ipv4Addr, UdpSocket},
    ops::Range,
    sync::{Mutex, PoisonError},
};

use tokio::net::TcpSocket;

const FIRST: u16 = 10_000;
const BLOCKS: u16 = 680;
const BLOCK_PORTS: u16 = 32;

/// The blocks that this process holds, and the ports of the last that it has not handed out.
static CLAIMS: Mutex<(Vec<UdpSocket>, Range<u16>)> = Mutex::new((Vec::new(), 0..0));

/// A free port, which no process that chooses ports this way will get while this one lives.
pub(super) fn take() -> io::Result<u16> {
    let (blocks, left) = &mut *CLAIMS.lock().unwrap_or_else(PoisonError::into_inner);
    loop {
        if let Some(port) = left.find(|&port| try_bind(port).is_ok()) {
            return Ok(port);
        }
        let start = rand::random_range(0..BLOCKS);
        let (first, claim) = (start..start + BLOCKS)
            .map(|block| FIRST + block % BLOCKS * BLOCK_PORTS)
            .find_map(|first| Some((first, UdpSocket::bind((Ipv4Addr::LOCALHOST, first)).ok()?)))
            .ok_or_else(|| io::Error::other("too few free ports"))?;
        blocks.push(claim);
        *left = first..first + BLOCK_PORTS;
    }
}

/// Binds without listening. A process that another thread is starting holds a copy of this socket
/// until it runs its program, and a copy that listened would keep the edge off its port.
fn try_bind(port: u16) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())
}
