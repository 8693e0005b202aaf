//! Text files as people save them. Every file that a person may have written is read through here.
//!
//! A file is UTF-8, or UTF-16 with a byte order mark. LF, CRLF or CR ends a line.

pub mod cell;
pub mod csv;
pub mod date;
mod lines;

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::de::DeserializeOwned;

pub use crate::lines::{Lines, ReadError};

/// What to say of bytes that are not text.
pub const NOT_UTF8: &str = "this is not UTF-8 text; save the file as UTF-8";

/// `input` without its byte order mark, and as UTF-8 if that said UTF-16. Other bytes pass unchecked.
pub fn decode(input: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input)
}

/// A file's text, with each line ended by LF.
pub fn read(path: &Path) -> io::Result<String> {
    Ok(read_verbatim(path)?.replace("\r\n", "\n").replace('\r', "\n"))
}

/// A file's text with its own line ends. That is for SQL, whose stored files must keep their meaning.
pub fn read_verbatim(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    decode(File::open(path)?).read_to_end(&mut bytes)?;
    String::from_utf8(bytes).map_err(|error| {
        let valid = &error.as_bytes()[..error.utf8_error().valid_up_to()];
        io::Error::new(io::ErrorKind::InvalidData, format!("line {}: {NOT_UTF8}", last_line(valid)))
    })
}

/// Such as `1 row`, or `40,000 rows`.
pub fn counted(count: impl TryInto<u64>, noun: &str) -> String {
    let count = count.try_into().unwrap_or(u64::MAX);
    let mut digits = count.to_string();
    for place in (1..digits.len()).rev().skip(2).step_by(3) {
        digits.insert(place, ',');
    }
    let plural = if noun.ends_with("ch") { "es" } else { "s" };
    format!("{digits} {noun}{}", if count == 1 { "" } else { plural })
}

/// A mistake in a TOML file. It does not quote the line, which may hold a token.
#[derive(Debug, thiserror::Error)]
#[error("{}{message}", .line.map(|line| format!("line {line}: ")).unwrap_or_default())]
pub struct TomlError {
    /// Counted from 1. `None` for a mistake of the whole file, such as a missing key.
    pub line: Option<usize>,
    /// What is wrong.
    pub message: String,
}

/// Parses TOML.
pub fn from_toml<T: DeserializeOwned>(text: &str) -> Result<T, TomlError> {
    toml::from_str(text).map_err(|error| {
        let before = error.span().filter(|it| it.end > 0).and_then(|it| text.get(..it.start));
        TomlError {
            line: before.map(|it| last_line(it.as_bytes())),
            message: error.message().into(),
        }
    })
}

fn last_line(text: &[u8]) -> usize {
    1 + text.iter().filter(|&&byte| byte == b'\n').count()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn read_bytes(bytes: &[u8]) -> io::Result<String> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, bytes)?;
        read(file.path())
    }

    #[test]
    fn a_file_reads_the_same_whatever_its_mark_and_line_ends() {
        for end in ["\n", "\r\n", "\r"] {
            let text = format!("\u{feff}é{end}{end}b{end}");
            let utf16 = |order: fn(u16) -> [u8; 2]| text.encode_utf16().flat_map(order).collect();
            let (marked, plain) = (text.as_bytes().to_vec(), text.as_bytes()[3..].to_vec());
            for bytes in [marked, plain, utf16(u16::to_le_bytes), utf16(u16::to_be_bytes)] {
                assert_eq!(read_bytes(&bytes).unwrap(), "é\n\nb\n");
            }
        }
    }

    #[test]
    fn another_encoding_is_refused_at_its_line_even_after_a_mark() {
        for bytes in [&b"a\ncaf\xe9"[..], b"\xef\xbb\xbfa\ncaf\xe9"] {
            assert_eq!(read_bytes(bytes).unwrap_err().to_string(), format!("line 2: {NOT_UTF8}"));
        }
    }

    #[test]
    fn a_toml_error_names_its_line_and_does_not_quote_it() {
        for text in ["a = 'x'\n\ntoken = secret\n", "a = 'x'\n\ntoken = 'secret\n", "\n\na = 1"] {
            let error = from_toml::<BTreeMap<String, String>>(text).unwrap_err().to_string();
            assert!(error.starts_with("line 3: ") && !error.contains("secret"), "{error}");
        }
    }
}
