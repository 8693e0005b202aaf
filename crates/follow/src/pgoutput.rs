//! The messages of PostgreSQL's `pgoutput`, in protocol version 1 and text.
//!
//! They are specified under "Logical Replication Message Formats" in PostgreSQL's manual.

use std::{
    ffi::CStr,
    time::{Duration, SystemTime},
};

use bytes::Buf;

/// From 1970 to 2000, where PostgreSQL's time begins.
pub(crate) const POSTGRES_EPOCH: Duration = Duration::from_secs(946_684_800);

/// What a follower needs of a message. Tables are named by their OIDs.
#[derive(Debug, PartialEq, Eq)]
pub enum Message<'a> {
    /// Comes before the changes of a transaction that has committed.
    Begin {
        /// The low 32 bits of its id.
        id: u32,
        /// By PostgreSQL's clock.
        committed_at: SystemTime,
    },
    /// Comes after them.
    Commit,
    /// What somebody has given to `pg_logical_emit_message`.
    Emitted {
        /// Its place in the WAL.
        position: u64,
        /// As it was given.
        content: &'a [u8],
    },
    /// Comes before the first change of a table, and again when its definition changes.
    Relation {
        /// The table.
        table: u32,
        /// The names of a tuple's columns.
        columns: Vec<&'a str>,
    },
    /// An insert, an update or a delete.
    Row {
        /// The table.
        table: u32,
        /// The old row or its key, the new row, or both.
        tuples: Vec<Tuple<'a>>,
    },
    /// These tables were emptied.
    Truncate(Vec<u32>),
    /// A type's name, or a transaction's origin.
    Other,
}

/// A column is `None` if it is null, or is stored out of line and has not changed.
pub type Tuple<'a> = Vec<Option<&'a [u8]>>;

/// `None` if the message is malformed, or of an unknown kind.
pub fn decode(bytes: &[u8]) -> Option<Message<'_>> {
    let (&kind, rest) = bytes.split_first()?;
    let mut input = Input(rest);
    let message = match kind {
        b'B' => {
            let (_position, time, id) = (input.u64()?, input.u64()?, input.u32()?);
            let since_1970 = POSTGRES_EPOCH + Duration::from_micros(time);
            Message::Begin { id, committed_at: SystemTime::UNIX_EPOCH.checked_add(since_1970)? }
        }
        // Flags, two positions and the time.
        b'C' => input.take(25).map(|_| Message::Commit)?,
        b'M' => input.emitted()?,
        b'R' => input.relation()?,
        b'I' | b'U' | b'D' => {
            let (table, mut tuples) = (input.u32()?, vec![input.tuple()?]);
            if kind == b'U' && !input.0.is_empty() {
                tuples.push(input.tuple()?);
            }
            Message::Row { table, tuples }
        }
        b'T' => {
            let (count, _options) = (input.u32()?, input.take(1)?);
            Message::Truncate((0..count).map(|_| input.u32()).collect::<Option<_>>()?)
        }
        b'Y' | b'O' => return Some(Message::Other),
        _ => return None,
    };
    input.0.is_empty().then_some(message)
}

struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    fn relation(&mut self) -> Option<Message<'a>> {
        let table = self.u32()?;
        let (_schema, _name, _identity) = (self.string()?, self.string()?, self.take(1)?);
        let columns = self.columns(|input| {
            let (_flags, name) = (input.take(1)?, input.string()?);
            let (_type, _modifier) = (input.u32()?, input.u32()?);
            Some(name)
        })?;
        Some(Message::Relation { table, columns })
    }

    fn emitted(&mut self) -> Option<Message<'a>> {
        let (_flags, position, _prefix) = (self.take(1)?, self.u64()?, self.c_string()?);
        let length = self.u32()?;
        Some(Message::Emitted { position, content: self.take(length as usize)? })
    }

    fn tuple(&mut self) -> Option<Tuple<'a>> {
        self.take(1).filter(|role| matches!(*role, b"K" | b"O" | b"N"))?;
        self.columns(|input| match input.take(1)? {
            b"n" | b"u" => Some(None),
            b"t" => {
                let length = input.u32()?;
                input.take(length as usize).map(Some)
            }
            _ => None,
        })
    }

    fn columns<T>(&mut self, column: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.0.try_get_u16().ok()?).map(|_| column(self)).collect()
    }

    fn string(&mut self) -> Option<&'a str> {
        self.c_string()?.to_str().ok()
    }

    fn c_string(&mut self) -> Option<&'a CStr> {
        let text = CStr::from_bytes_until_nul(self.0).ok()?;
        self.take(text.count_bytes() + 1).and(Some(text))
    }

    fn u64(&mut self) -> Option<u64> {
        self.0.try_get_u64().ok()
    }

    fn u32(&mut self) -> Option<u32> {
        self.0.try_get_u32().ok()
    }

    fn take(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }
}
