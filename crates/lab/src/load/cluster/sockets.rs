//! The kernel's memory for TCP sockets, as `ss -m` shows it: see sock_diag(7).

use std::{collections::HashMap, fs, io};

use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketType, netlink};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const INET_DIAG_SKMEMINFO: u16 = 7;
/// In every state but TIME_WAIT, in which a socket has no buffers.
const STATES: u32 = !(1 << 6);
/// The sizes of `nlmsghdr`, `inet_diag_req_v2` and `inet_diag_msg`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = 56;
const SOCKET_BYTES: usize = 72;

/// Every IPv4 TCP socket that has memory now.
#[derive(Default)]
pub(super) struct Sockets {
    bytes_by_port: HashMap<u16, u64>,
    /// Each socket's local port and bytes.
    by_inode: HashMap<u32, (u16, u64)>,
}

impl Sockets {
    pub fn list() -> io::Result<Self> {
        let kernel =
            net::socket(AddressFamily::NETLINK, SocketType::RAW, Some(netlink::SOCK_DIAG))?;
        let mut request = [0; HEADER_BYTES + REQUEST_BYTES];
        let flags = (libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16;
        request[..4].copy_from_slice(&((HEADER_BYTES + REQUEST_BYTES) as u32).to_ne_bytes());
        request[4..6].copy_from_slice(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
        request[6..8].copy_from_slice(&flags.to_ne_bytes());
        let wanted = [libc::AF_INET as u8, libc::IPPROTO_TCP as u8, 1 << (INET_DIAG_SKMEMINFO - 1)];
        request[16..19].copy_from_slice(&wanted);
        request[20..24].copy_from_slice(&STATES.to_ne_bytes());
        net::send(&kernel, &request, SendFlags::empty())?;

        let (mut sockets, mut buffer) = (Self::default(), vec![0; 64 << 10]);
        loop {
            let (length, _) = net::recv(&kernel, &mut buffer[..], RecvFlags::empty())?;
            let mut rest = &buffer[..length];
            while !rest.is_empty() {
                let (message, next) = rest.split_at(word(rest, 0).next_multiple_of(4) as usize);
                match half_word(message, 4) {
                    SOCK_DIAG_BY_FAMILY => sockets.add(&message[HEADER_BYTES..]),
                    kind if i32::from(kind) == libc::NLMSG_DONE => return Ok(sockets),
                    _ => return Err(io::ErrorKind::Unsupported.into()),
                }
                rest = next;
            }
        }
    }

    fn add(&mut self, socket: &[u8]) {
        let (port, inode) = (u16::from_be_bytes([socket[4], socket[5]]), word(socket, 68));
        let mut attributes = &socket[SOCKET_BYTES..];
        while !attributes.is_empty() {
            if half_word(attributes, 2) == INET_DIAG_SKMEMINFO {
                // Received and unread, reserved, and written but not yet acknowledged.
                let fields = [0, 4, 5].map(|field| word(attributes, 4 + 4 * field) as i32);
                let bytes = fields.into_iter().map(i64::from).sum::<i64>().max(0) as u64;
                *self.bytes_by_port.entry(port).or_default() += bytes;
                self.by_inode.insert(inode, (port, bytes));
            }
            attributes = &attributes[usize::from(half_word(attributes, 0)).next_multiple_of(4)..];
        }
    }

    /// The sockets on `port`, and the others that the process has open. Going by the port also
    /// finds those that it has not accepted yet, and those that it closed with bytes still unsent.
    pub fn bytes_of(&self, process_id: u32, port: u16) -> u64 {
        let elsewhere = |file: fs::DirEntry| {
            let target = fs::read_link(file.path()).ok()?;
            let inode = target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?;
            let &(its_port, bytes) = self.by_inode.get(&inode.parse().ok()?)?;
            (its_port != port).then_some(bytes)
        };
        let files = fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten().flatten();
        self.bytes_by_port.get(&port).unwrap_or(&0) + files.filter_map(elsewhere).sum::<u64>()
    }
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_ne_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]])
}

fn half_word(bytes: &[u8], at: usize) -> u16 {
    u16::from_ne_bytes([bytes[at], bytes[at + 1]])
}

#[cfg(test)]
mod tests {
    use std::{
        io::Write,
        net::{TcpListener, TcpStream},
    };

    use super::*;

    #[test]
    fn bytes_that_a_closed_socket_has_yet_to_send_count_for_its_port() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let _reader = TcpStream::connect(address).unwrap();
        let (mut writer, _) = listener.accept().unwrap();
        // No process has this id, so only the port can find the socket.
        let measure = || Sockets::list().unwrap().bytes_of(u32::MAX, address.port());
        assert!(measure() < 10_000);

        writer.set_nonblocking(true).unwrap();
        let written: usize = std::iter::from_fn(|| writer.write(&[0; 4096]).ok()).sum();
        drop(writer);
        // The reader's own buffer has the rest.
        assert!(measure() > written as u64 / 2, "of {written}");
    }
}
