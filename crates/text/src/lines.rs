//! The lines of a stream, numbered as in an editor.

use std::io::{self, BufRead};

/// No row that an edge takes is as long.
pub(crate) const ROW_BYTES_MAX: usize = 64 << 20;

/// Why a file cannot be read any further.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The file or the pipe failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The line of this number has no end in sight.
    #[error("line {0}: it is longer than {mib} MiB", mib = ROW_BYTES_MAX >> 20)]
    TooLong(usize),
    /// A quote that was opened on this line is never closed.
    #[error("line {0}: a quote is not closed")]
    Unclosed(usize),
    /// A quoted field goes on after its closing quote.
    #[error(
        "line {opened}: a quote is not closed, or a quote on line {closed} must be doubled, as in \"a \"\"b\"\"\""
    )]
    StrayQuote {
        /// The line of the opening quote.
        opened: usize,
        /// The line of the quote that seemed to close it.
        closed: usize,
    },
}

/// Splits at LF, CRLF and CR.
pub struct Lines<R> {
    input: R,
    number: usize,
}

impl<R: BufRead> Lines<R> {
    /// The lines of `input`, the first of which is line 1.
    pub fn new(input: R) -> Self {
        Self::after(0, input)
    }

    /// The lines of `input`, which is the rest of a file from which `count` lines have been read.
    pub fn after(count: usize, input: R) -> Self {
        Self { input, number: count }
    }

    /// Appends the next line to `buffer`, with its line end, and returns its number.
    pub fn read(&mut self, buffer: &mut Vec<u8>) -> Result<Option<usize>, ReadError> {
        let start = buffer.len();
        loop {
            let available = self.input.fill_buf()?;
            let end = memchr::memchr2(b'\n', b'\r', available);
            let length = end.map_or(available.len(), |end| end + 1);
            buffer.extend_from_slice(&available[..length]);
            self.input.consume(length);
            if buffer.len() - start > ROW_BYTES_MAX {
                return Err(ReadError::TooLong(self.number + 1));
            }
            if end.is_some() || length == 0 {
                break;
            }
        }
        if buffer.len() == start {
            return Ok(None);
        }
        if buffer.ends_with(b"\r") && self.input.fill_buf()?.starts_with(b"\n") {
            buffer.push(b'\n');
            self.input.consume(1);
        }
        self.number += 1;
        Ok(Some(self.number))
    }

    /// What has not been read.
    pub fn into_rest(self) -> R {
        self.input
    }
}
