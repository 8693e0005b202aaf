//! Connecting to a host with several addresses, some of which may not work (RFC 8305).

use std::{
    io,
    net::SocketAddr,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

/// How long an address has to itself, before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(250);

/// The first connection that `connect` opens to one of `addresses`, or else the last error.
/// `connect` must have a time limit of its own. A connection that comes second is closed.
pub(crate) fn race<T: Send + 'static, E: From<io::Error> + Send + 'static>(
    addresses: &[SocketAddr],
    connect: impl Fn(SocketAddr) -> Result<T, E> + Clone + Send + 'static,
) -> Result<(SocketAddr, T), E> {
    if let &[only] = addresses {
        return Ok((only, connect(only)?));
    }
    let (sender, outcomes) = mpsc::channel();
    let mut failure = io::Error::from(io::ErrorKind::AddrNotAvailable).into();
    for &address in addresses {
        let (sender, connect) = (sender.clone(), connect.clone());
        thread::Builder::new().spawn(move || {
            _ = sender.send(connect(address).map(|connection| (address, connection)));
        })?;
        match outcomes.recv_timeout(HEAD_START) {
            Ok(Ok(winner)) => return Ok(winner),
            Ok(Err(error)) => failure = error,
            Err(RecvTimeoutError::Timeout | RecvTimeoutError::Disconnected) => {}
        }
    }
    drop(sender);
    for outcome in outcomes {
        match outcome {
            Ok(winner) => return Ok(winner),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

/// IPv6 and IPv4 in turn, since a network that lacks one of them fails at all its addresses.
pub(crate) fn alternate_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let mut ranked = Vec::from_iter(addresses.into_iter().map(|address| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    }));
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use super::*;

    fn at(port: u16) -> SocketAddr {
        SocketAddr::from(([127, 0, 0, 1], port))
    }

    #[test]
    fn neither_a_silent_address_nor_a_refusing_one_keeps_the_next_from_being_tried() {
        let end = Arc::new(Barrier::new(2));
        let silence = end.clone();
        let connect = move |address: SocketAddr| match address.port() {
            1 => {
                silence.wait();
                Err(io::Error::from(io::ErrorKind::TimedOut))
            }
            2 => Err(io::ErrorKind::ConnectionRefused.into()),
            _ => Ok(()),
        };
        assert_eq!(race(&[1, 2, 3].map(at), connect.clone()).unwrap().0, at(3));
        end.wait();
        let error = race(&[2, 2].map(at), connect).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[test]
    fn the_second_address_is_of_the_other_family() {
        let [a, b, c] = ["[::1]:1", "[::1]:2", "127.0.0.1:3"].map(|it| it.parse().unwrap());
        assert_eq!(alternate_families(vec![a, b, c]), [a, c, b]);
    }
}
