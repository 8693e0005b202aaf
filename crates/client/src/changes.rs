//! A stream of one relation's changes, which outlives any one edge.
//!
//! Invariant: applying the events in order gives rows that some edge showed, with no gap. A broken
//! stream resumes at its cursor. An edge that cannot honour the cursor starts again with a reset,
//! and the read token in the cursor keeps its snapshot from being older than what was shown.

use std::io::{BufRead, BufReader, Read};

use crate::{
    Client, Error,
    api::{Change, ErrorBody, ErrorCode, split_event_id},
    client::pause,
    endpoint::REPLY_BYTES_MAX,
};

/// The events of one variable or view. It blocks for the next, and ends only after an error.
pub struct Changes<'a> {
    client: &'a mut Client,
    relation: String,
    cursor: Option<String>,
    stream: Option<Stream>,
    has_failed: bool,
    is_late: bool,
}

/// A step in a stream of changes.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// Forget all rows. The changes up to the next `Current` are a snapshot.
    Reset,
    /// Take these rows out, then put those in. There are none if only [`Changes::is_late`] has changed.
    Change(Change),
    /// The snapshot is complete.
    Current,
}

type Stream = BufReader<Box<dyn Read + Send>>;

/// A server-sent event. An edge puts all its data on one line.
#[derive(Default)]
struct Frame {
    name: String,
    data: String,
    id: Option<String>,
    is_too_long: bool,
}

impl Client {
    /// Follows `relation`: from an earlier [`Changes::cursor`], or else from a snapshot.
    pub fn changes(&mut self, relation: &str, cursor: Option<String>) -> Changes<'_> {
        let relation = relation.into();
        Changes { client: self, relation, cursor, stream: None, has_failed: false, is_late: false }
    }
}

impl Changes<'_> {
    /// Where to resume, once all the events so far have been applied.
    pub fn cursor(&self) -> Option<&str> {
        self.cursor.as_deref()
    }

    /// Whether the rows may be over five seconds old, as of the last event. A page would then not be current.
    pub fn is_late(&self) -> bool {
        self.is_late
    }

    fn next_event(&mut self) -> Result<Event, Error> {
        loop {
            let mut stream = self.stream.take().map_or_else(|| self.connect(), Ok)?;
            if let Some(frame) = Frame::read(&mut stream)
                && let Some(event) = frame.event()?
            {
                self.stream = Some(stream);
                if let Some((_, token)) = frame.id.as_deref().and_then(split_event_id) {
                    self.client.tokens.note_streamed(token);
                }
                self.is_late = frame.is_late();
                self.cursor = frame.id.or(self.cursor.take());
                return Ok(event);
            }
            pause();
        }
    }

    fn connect(&mut self) -> Result<Stream, Error> {
        let path = format!("/v1/relations/{}/changes", path_segment(&self.relation));
        self.client.retrying(|client| {
            let token = client.tokens.for_read(&client.endpoint)?;
            let query = [("cursor", self.cursor.as_deref()), ("token", token.as_deref())];
            let query = query.into_iter().filter_map(|(name, value)| Some((name, value?)));
            client.endpoint.stream(&path, query.collect()).map(BufReader::new)
        })
    }
}

impl Iterator for Changes<'_> {
    type Item = Result<Event, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.has_failed).then(|| self.next_event().inspect_err(|_| self.has_failed = true))
    }
}

impl Frame {
    /// `None` if the stream breaks before the frame's end.
    fn read(stream: &mut Stream) -> Option<Self> {
        let mut frame = Self::default();
        loop {
            let mut line = String::new();
            stream.take(REPLY_BYTES_MAX).read_line(&mut line).ok()?;
            if line.len() as u64 == REPLY_BYTES_MAX {
                return Some(Self { is_too_long: true, ..frame });
            }
            let line = line.strip_suffix('\n')?;
            match line.split_once(':').map(|(field, value)| (field, value.trim().to_owned())) {
                Some(("event", name)) => frame.name = name,
                Some(("data", data)) => frame.data = data,
                Some(("id", id)) => frame.id = Some(id),
                None if !frame.name.is_empty() => return Some(frame),
                _ => {}
            }
        }
    }

    fn is_late(&self) -> bool {
        #[derive(serde::Deserialize)]
        struct Dated {
            late: bool,
        }
        serde_json::from_str(&self.data).is_ok_and(|Dated { late }| late)
    }

    /// `None` if the stream is worth opening again.
    fn event(&self) -> Result<Option<Event>, Error> {
        match &*self.name {
            // It would come again, and be as long.
            _ if self.is_too_long => Err(Error::Refused {
                code: ErrorCode::TooLarge,
                message: format!(
                    "a row takes over {REPLY_BYTES_MAX} bytes; watch a view of fewer columns"
                ),
            }),
            "reset" => Ok(Some(Event::Reset)),
            "change" => Ok(serde_json::from_str(&self.data).ok().map(Event::Change)),
            "current" => Ok(Some(Event::Current)),
            _ => match serde_json::from_str::<ErrorBody>(&self.data).map(Error::from) {
                Ok(error) if !error.is_passing() => Err(error),
                _ => Ok(None),
            },
        }
    }
}

fn path_segment(name: &str) -> String {
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() || byte == b'_' {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    name.bytes().map(escape).collect()
}
