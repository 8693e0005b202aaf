//! A TCP relay in front of an edge, which counts what passes and lets a test meddle with it, byte by
//! byte. Behind a cache's URL, it is a cache.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
};

/// The type of the first TLS record that a client sends.
const HANDSHAKE: u8 = 22;
/// The type of an encrypted TLS record. A client's first one ends its handshake.
const ENCRYPTED: u8 = 23;

/// A way to an edge.
pub struct Relay {
    /// What clients use in place of the edge's URL.
    pub url: String,
    /// What clients have sent.
    pub counts: Arc<Counts>,
    shared: Arc<Shared>,
}

/// What clients have sent to a relay.
#[derive(Default)]
pub struct Counts {
    /// How often they connected.
    pub connections: AtomicU64,
    /// All their bytes.
    pub bytes_up: AtomicU64,
}

struct Shared {
    /// The clients' ends, until the relay is cut.
    clients: Mutex<Option<Vec<Weak<TcpStream>>>>,
    /// All that clients have sent outside TLS.
    plain: Mutex<Vec<u8>>,
}

/// Some bytes on their way.
pub struct Chunk {
    /// Whether they are outside TLS.
    pub is_plain: bool,
    /// Whether they go to the client.
    pub is_down: bool,
    /// How many went the same way before them, on this connection.
    pub offset: usize,
    /// What is passed on.
    pub bytes: Vec<u8>,
    handshake: Arc<Mutex<Handshake>>,
    has_left_tls: Arc<AtomicBool>,
}

/// What a client has sent, up to its first encrypted record.
#[derive(Default)]
struct Handshake {
    unread: Vec<u8>,
    has_ended: bool,
}

impl Relay {
    /// Passes everything.
    pub fn to(edge_url: &str) -> Self {
        Self::meddling(edge_url, |_| true)
    }

    /// Passes everything up, and nothing down but the handshake.
    pub fn losing_replies(edge_url: &str) -> Self {
        Self::meddling(edge_url, |chunk| {
            let mut handshake = chunk.handshake.lock().unwrap();
            if !chunk.is_down {
                handshake.follow(&chunk.bytes);
            } else if handshake.has_ended {
                chunk.bytes.clear();
            }
            true
        })
    }

    /// Passes each chunk as `meddle` leaves it, and then breaks the connection if that said false.
    pub fn meddling(
        edge_url: &str,
        meddle: impl Fn(&mut Chunk) -> bool + Send + Sync + 'static,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let shared =
            Arc::new(Shared { clients: Mutex::new(Some(Vec::new())), plain: Mutex::default() });
        let relay = Self { url: url_of(&listener), counts: Arc::default(), shared: shared.clone() };
        let (address, counts) = (edge_url.replace("https://", ""), relay.counts.clone());
        let meddle = Arc::new({
            let (counts, shared) = (counts.clone(), shared.clone());
            move |chunk: &mut Chunk| {
                if !chunk.is_down {
                    counts.bytes_up.fetch_add(chunk.bytes.len() as u64, SeqCst);
                    if chunk.is_plain {
                        shared.plain.lock().unwrap().extend(&chunk.bytes);
                    }
                }
                meddle(chunk)
            }
        });
        thread::spawn(move || {
            for client in listener.incoming().map(|it| Arc::new(it.unwrap())) {
                counts.connections.fetch_add(1, SeqCst);
                match &mut *shared.clients.lock().unwrap() {
                    Some(clients) => clients.push(Arc::downgrade(&client)),
                    None => continue,
                }
                let mut first = [0];
                let (Ok(1), Ok(edge)) = (client.peek(&mut first), TcpStream::connect(&address))
                else {
                    continue;
                };
                let (edge, handshake) = (Arc::new(edge), Arc::default());
                let has_left_tls = Arc::<AtomicBool>::default();
                for (from, to, is_down) in [(&client, &edge, false), (&edge, &client, true)] {
                    let (from, to, meddle) = (from.clone(), to.clone(), meddle.clone());
                    let (is_plain, handshake) = (first != [HANDSHAKE], Arc::clone(&handshake));
                    let chunk = Chunk {
                        is_plain,
                        is_down,
                        offset: 0,
                        bytes: Vec::new(),
                        handshake,
                        has_left_tls: has_left_tls.clone(),
                    };
                    thread::spawn(move || pump(&from, &to, chunk, &*meddle));
                }
            }
        });
        relay
    }

    /// Breaks every connection, now and from now on.
    pub fn cut(&self) {
        let clients = self.shared.clients.lock().unwrap().take().unwrap();
        clients.iter().filter_map(Weak::upgrade).for_each(|it| _ = it.shutdown(Shutdown::Both));
    }

    /// How many requests have gone outside TLS. Each must have asked for a pack, without a token.
    pub fn plain_requests(&self) -> usize {
        let text =
            String::from_utf8(self.shared.plain.lock().unwrap().to_ascii_lowercase()).unwrap();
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
    /// Whether the client has gone on from TLS to plain HTTP.
    pub fn has_left_tls(&self) -> bool {
        self.has_left_tls.load(SeqCst)
    }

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
            self.bytes.truncate(limit.saturating_sub(self.offset));
        }
        is_within
    }
}

impl Handshake {
    fn follow(&mut self, bytes: &[u8]) {
        if self.has_ended {
            return;
        }
        self.unread.extend(bytes);
        while let [kind, _, _, high, low, ref rest @ ..] = self.unread[..] {
            let length = usize::from(u16::from_be_bytes([high, low]));
            self.has_ended = kind == ENCRYPTED;
            if self.has_ended || rest.len() < length {
                return;
            }
            self.unread = rest[length..].to_vec();
        }
    }
}

/// The URL at which a client would look for an edge on `listener`.
pub fn url_of(listener: &TcpListener) -> String {
    format!("https://{}", listener.local_addr().unwrap())
}

fn pump(
    mut from: &TcpStream,
    mut to: &TcpStream,
    mut chunk: Chunk,
    meddle: &dyn Fn(&mut Chunk) -> bool,
) {
    let mut buffer = [0; 8 << 10];
    while let Ok(length @ 1..) = from.read(&mut buffer) {
        chunk.bytes = buffer[..length].to_vec();
        if !chunk.is_plain && !chunk.is_down && chunk.bytes.starts_with(b"GET /v1/") {
            chunk.has_left_tls.store(true, SeqCst);
        }
        chunk.is_plain |= chunk.has_left_tls();
        let goes_on = meddle(&mut chunk);
        chunk.offset += length;
        if to.write_all(&chunk.bytes).is_err() || !goes_on {
            break;
        }
    }
    _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
}
