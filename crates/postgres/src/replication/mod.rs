//! A replication connection. `rust-postgres` has no such mode, so this is made of that library's
//! messages, with the same settings and TLS as an ordinary connection.

mod login;
mod socket;

use std::io;

use bytes::{BufMut, Bytes, BytesMut};
use postgres::fallible_iterator::FallibleIterator;
use postgres_protocol::message::{
    backend::{ErrorResponseBody, Message},
    frontend,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader, WriteHalf},
    time::timeout,
};
use tokio_postgres::Config;

use self::socket::Socket;
use crate::{CONNECT_TIMEOUT, Database, is_transient_io, is_transient_state, tls};

/// The tag of `CopyBothResponse`, which the library cannot parse.
const COPY_BOTH: u8 = b'W';
const READ_BUFFER_BYTES: usize = 128 << 10;

/// A connection that takes replication commands, and SQL.
pub struct Replication {
    /// What the server sends.
    pub incoming: Incoming,
    /// What it is sent.
    pub outgoing: Outgoing,
}

/// The reading half of a [`Replication`].
pub struct Incoming(BufReader<Box<dyn AsyncRead + Send + Unpin>>);

/// The writing half of a [`Replication`].
pub struct Outgoing(WriteHalf<Box<dyn Socket>>);

/// Why a [`Replication`] cannot be used any more.
#[derive(Debug, thiserror::Error)]
pub enum ReplicationError {
    /// The network has failed, or a message is malformed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The handshake of TLS has failed.
    #[error("error performing TLS handshake (certificate: {1})")]
    Tls(#[source] openssl::ssl::Error, openssl::x509::X509VerifyResult),
    /// The server has reported an error.
    #[error("{message} (SQLSTATE {state})")]
    Server {
        /// Its code.
        state: String,
        /// Its text.
        message: String,
    },
    /// The server does not offer what the settings ask for, or asks for what they lack.
    #[error("{0}")]
    Unsuited(&'static str),
}

type Result<T> = std::result::Result<T, ReplicationError>;

impl Replication {
    /// Connects, and logs in.
    pub async fn open(database: &Database) -> Result<Self> {
        let open = |config| Self::open_any(database, config);
        database.log_in(open, ReplicationError::state).await
    }

    /// As the library does, it tries each of the host's addresses, each with a timeout of its own.
    async fn open_any(database: &Database, config: Config) -> Result<Self> {
        let limit = *config.get_connect_timeout().unwrap_or(&CONNECT_TIMEOUT);
        let mut outcome = Err(io::Error::from(io::ErrorKind::NotFound).into());
        for address in
            timeout(limit, socket::addresses(database)).await.map_err(io::Error::from)??
        {
            let opening = async {
                let (socket, certificate_hash) = socket::open(database, &config, address).await?;
                let (reader, writer) = tokio::io::split(socket);
                let incoming = Incoming::new(reader);
                let mut connection = Self { incoming, outgoing: Outgoing(writer) };
                connection.log_in(&config, certificate_hash).await?;
                connection.await_ready().await.map(|()| connection)
            };
            outcome =
                timeout(limit, opening).await.unwrap_or_else(|it| Err(io::Error::from(it).into()));
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    /// Runs commands, and drops their rows.
    pub async fn run(&mut self, commands: &str) -> Result<()> {
        self.outgoing.write(|out| frontend::query(commands, out)).await?;
        self.await_ready().await
    }

    /// Runs a `START_REPLICATION`. From then on, both halves carry only the stream.
    pub async fn start(&mut self, command: &str) -> Result<()> {
        self.outgoing.write(|out| frontend::query(command, out)).await?;
        loop {
            match self.incoming.frame().await? {
                frame if frame[0] == COPY_BOTH => return Ok(()),
                frame => _ = parse(frame)?,
            }
        }
    }

    async fn await_ready(&mut self) -> Result<()> {
        while !matches!(self.incoming.message().await?, Message::ReadyForQuery(_)) {}
        Ok(())
    }
}

impl Incoming {
    /// Reads a server's messages from `reader`.
    pub fn new(reader: impl AsyncRead + Send + Unpin + 'static) -> Self {
        Self(BufReader::with_capacity(READ_BUFFER_BYTES, Box::new(reader)))
    }

    /// The stream's next message, or `None` at its end. If this is cancelled, drop the connection.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        loop {
            match self.message().await? {
                Message::CopyData(body) => return Ok(Some(body.into_bytes())),
                Message::NoticeResponse(_) | Message::ParameterStatus(_) => {}
                _ => return Ok(None),
            }
        }
    }

    async fn message(&mut self) -> Result<Message> {
        parse(self.frame().await?)
    }

    /// A message with its tag and length. It takes memory only as its bytes arrive.
    async fn frame(&mut self) -> io::Result<BytesMut> {
        let (tag, length) = (self.0.read_u8().await?, self.0.read_u32().await?);
        let mut frame = BytesMut::with_capacity(READ_BUFFER_BYTES.min(length as usize) + 1);
        frame.put_u8(tag);
        frame.put_u32(length);
        let mut body = (&mut self.0).take(length.saturating_sub(4).into());
        while body.limit() > 0 {
            if body.read_buf(&mut frame).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(frame)
    }
}

impl Outgoing {
    /// Sends messages of the stream, in one write.
    pub async fn send(&mut self, messages: &[Bytes]) -> Result<()> {
        self.write(|out| {
            messages
                .iter()
                .try_for_each(|it| frontend::CopyData::new(&it[..]).map(|it| it.write(out)))
        })
        .await
    }

    async fn write(&mut self, encode: impl FnOnce(&mut BytesMut) -> io::Result<()>) -> Result<()> {
        let mut bytes = BytesMut::new();
        encode(&mut bytes)?;
        self.0.write_all(&bytes).await?;
        Ok(self.0.flush().await?)
    }
}

fn parse(mut frame: BytesMut) -> Result<Message> {
    match Message::parse(&mut frame)?.ok_or(io::Error::from(io::ErrorKind::InvalidData))? {
        Message::ErrorResponse(body) => Err(ReplicationError::Server {
            state: field(&body, b'C')?,
            message: field(&body, b'M')?,
        }),
        message => Ok(message),
    }
}

fn field(error: &ErrorResponseBody, kind: u8) -> io::Result<String> {
    let found = error.fields().find(|field| Ok(field.type_() == kind))?;
    Ok(found.map(|it| String::from_utf8_lossy(it.value_bytes()).into()).unwrap_or_default())
}

impl ReplicationError {
    fn state(&self) -> Option<&str> {
        if let Self::Server { state, .. } = self { Some(state) } else { None }
    }

    /// As [`is_transient`](crate::is_transient) for an ordinary connection.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Io(error) => is_transient_io(error),
            Self::Tls(error, _) => tls::is_cut_short(error),
            Self::Server { state, .. } => is_transient_state(state),
            Self::Unsuited(_) => false,
        }
    }
}
