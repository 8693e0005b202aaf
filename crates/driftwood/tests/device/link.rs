//! A link to an edge that a test meddles with, byte by byte. Behind a cache's URL, it is a cache.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use crate::relay::url_of;

/// The first byte that a TLS client sends.
const HANDSHAKE: u8 = 22;

pub struct Link {
    pub url: String,
    /// All that devices have sent outside TLS.
    plain: Arc<Mutex<Vec<u8>>>,
}

/// Some bytes on their way.
pub struct Chunk {
    pub is_plain: bool,
    pub is_down: bool,
    /// How many went the same way before them, on this connection.
    pub offset: usize,
    pub bytes: Vec<u8>,
}

impl Link {
    /// Passes each chunk as `meddle` leaves it, and then breaks the connection if that said false.
    pub fn to(edge_url: &str, meddle: impl Fn(&mut Chunk) -> bool + Send + Sync + 'static) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let link = Self { url: url_of(&listener), plain: Arc::default() };
        let (address, plain) = (edge_url.replace("https://", ""), link.plain.clone());
        let meddle = Arc::new(move |chunk: &mut Chunk| {
            if chunk.is_plain && !chunk.is_down {
                plain.lock().unwrap().extend(&chunk.bytes);
            }
            meddle(chunk)
        });
        thread::spawn(move || {
            for device in listener.incoming().map(Result::unwrap) {
                let mut first = [0];
                let (Ok(1), Ok(edge)) = (device.peek(&mut first), TcpStream::connect(&address))
                else {
                    continue;
                };
                for (from, to, is_down) in [(&device, &edge, false), (&edge, &device, true)] {
                    let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                    let (is_plain, meddle) = (first != [HANDSHAKE], meddle.clone());
                    let chunk = Chunk { is_plain, is_down, offset: 0, bytes: Vec::new() };
                    thread::spawn(move || pump(from, to, chunk, &*meddle));
                }
            }
        });
        link
    }

    /// How many requests have gone outside TLS. Each must have asked for a pack, without a token.
    pub fn plain_requests(&self) -> usize {
        let text = String::from_utf8(self.plain.lock().unwrap().to_ascii_lowercase()).unwrap();
        let requests = Vec::from_iter(text.split_terminator("\r\n\r\n"));
        for request in &requests {
            assert!(request.starts_with("get /v1/packs/"), "{request}");
            let is_harmless = |line: &str| line.starts_with("host:") || line.starts_with("range:");
            assert!(request.lines().skip(1).all(is_harmless), "{request}");
        }
        requests.len()
    }
}

impl Chunk {
    /// Overwrites `old` with `new`, which is as long, wherever it is.
    pub fn replace(&mut self, old: &str, new: &str) {
        let is_old = |window: &[u8]| window.eq_ignore_ascii_case(old.as_bytes());
        if let Some(at) = self.bytes.windows(old.len()).position(is_old) {
            self.bytes[at..at + old.len()].copy_from_slice(new.as_bytes());
        }
    }

    /// Lets a connection bring at most `limit` bytes down. Says whether it may go on.
    pub fn cut_at(&mut self, limit: usize) -> bool {
        let is_within = !self.is_down || self.offset + self.bytes.len() <= limit;
        if !is_within {
            self.bytes.truncate(limit - self.offset);
        }
        is_within
    }
}

fn pump(
    mut from: TcpStream,
    mut to: TcpStream,
    mut chunk: Chunk,
    meddle: &dyn Fn(&mut Chunk) -> bool,
) {
    let mut buffer = [0; 8 << 10];
    while let Ok(length @ 1..) = from.read(&mut buffer) {
        chunk.bytes = buffer[..length].to_vec();
        let goes_on = meddle(&mut chunk);
        chunk.offset += length;
        if to.write_all(&chunk.bytes).is_err() || !goes_on {
            break;
        }
    }
    _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
}
