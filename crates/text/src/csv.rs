//! CSV as RFC 4180 has it, with any separator.
//!
//! The `csv` crate does not say whether a field was quoted, which tells empty text from `NULL`, and
//! it takes the end of the file for a closing quote.

use std::{io::BufRead, ops::Range};

use crate::{Lines, ReadError, lines::ROW_BYTES_MAX};

/// How a file's fields are set apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dialect {
    /// The ASCII character between fields.
    pub separator: u8,
    /// Whether spaces around a field are only layout, as in `1, Ada`.
    pub is_padded: bool,
}

/// One field of a [`Record`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field<'a> {
    /// Without its quotes.
    pub bytes: &'a [u8],
    /// Whether it had any.
    pub is_quoted: bool,
}

/// One row, which may span lines. A blank line is one empty field.
#[derive(Default)]
pub struct Record {
    /// The number of its first line.
    pub line: usize,
    source: Vec<u8>,
    unquoted: Vec<u8>,
    fields: Vec<Place>,
}

/// Where a field is in [`Record::unquoted`].
struct Place {
    range: Range<usize>,
    is_quoted: bool,
}

impl Record {
    /// Its fields, of which there is at least one.
    pub fn fields(&self) -> impl ExactSizeIterator<Item = Field<'_>> {
        let field = |Place { range, is_quoted }: &Place| Field {
            bytes: &self.unquoted[range.clone()],
            is_quoted: *is_quoted,
        };
        self.fields.iter().map(field)
    }

    /// Becomes the next record of `lines`, and says whether there was one.
    pub fn read(
        &mut self,
        lines: &mut Lines<impl BufRead>,
        Dialect { separator, is_padded }: Dialect,
    ) -> Result<bool, ReadError> {
        self.source.clear();
        self.unquoted.clear();
        self.fields.clear();
        let Some(first) = lines.read(&mut self.source)? else { return Ok(false) };
        self.line = first;
        let ends_field = |byte: &u8| *byte == separator || matches!(byte, b'\r' | b'\n');
        let spaces = |bytes: &[u8]| bytes.iter().take_while(|&&byte| byte == b' ').count();
        let (mut at, mut line) = (0, first);
        loop {
            if is_padded {
                at += spaces(&self.source[at..]);
            }
            let (start, is_quoted) = (self.unquoted.len(), self.source.get(at) == Some(&b'"'));
            if is_quoted {
                let opened = line;
                at = self.read_quoted(at + 1, lines, &mut line)?;
                at += spaces(&self.source[at..]);
                if !self.source.get(at).is_none_or(ends_field) {
                    return Err(ReadError::StrayQuote { opened, closed: line });
                }
            } else {
                let rest = &self.source[at..];
                let field =
                    &rest[..memchr::memchr3(separator, b'\r', b'\n', rest).unwrap_or(rest.len())];
                self.unquoted.extend(if is_padded { field.trim_ascii_end() } else { field });
                at += field.len();
            }
            self.fields.push(Place { range: start..self.unquoted.len(), is_quoted });
            if self.source.get(at) != Some(&separator) {
                return Ok(true);
            }
            at += 1;
        }
    }

    /// Reads from `at` to the closing quote, over as many lines as it takes, and returns the place
    /// after that quote. `line` is the last line that has been read.
    fn read_quoted(
        &mut self,
        mut at: usize,
        lines: &mut Lines<impl BufRead>,
        line: &mut usize,
    ) -> Result<usize, ReadError> {
        let opened = *line;
        loop {
            let rest = &self.source[at..];
            let quote = memchr::memchr(b'"', rest);
            self.unquoted.extend(&rest[..quote.unwrap_or(rest.len())]);
            match quote {
                Some(quote) if rest.get(quote + 1) == Some(&b'"') => {
                    self.unquoted.push(b'"');
                    at += quote + 2;
                }
                Some(quote) => return Ok(at + quote + 1),
                None => {
                    at = 0;
                    self.source.clear();
                    let next = lines.read(&mut self.source)?;
                    let next = next.filter(|_| self.unquoted.len() <= ROW_BYTES_MAX);
                    *line = next.ok_or(ReadError::Unclosed(opened))?;
                }
            }
        }
    }
}

/// Appends `text` as a field that is not null: in quotes, if it could be read as anything else.
pub fn write_field(output: &mut Vec<u8>, text: &str, separator: u8) {
    // Between tabs, a backslash could be one of PostgreSQL's escapes.
    let is_special = |byte| {
        byte == separator || matches!((byte, separator), (b'"' | b'\r' | b'\n', _) | (b'\\', b'\t'))
    };
    // PostgreSQL takes an unquoted `\.` for the end of the data.
    if matches!(text, r"\N" | r"\.")
        || text.trim_ascii().is_empty()
        || text.starts_with('\u{feff}')
        || text.bytes().any(is_special)
    {
        output.push(b'"');
        output.extend(text.replace('"', "\"\"").as_bytes());
        output.push(b'"');
    } else {
        output.extend(text.as_bytes());
    }
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    const PLAIN: Dialect = Dialect { separator: b',', is_padded: false };

    /// Each record's line and fields. It reads a byte at a time, so that a CRLF is split.
    fn parse(file: &[u8], dialect: Dialect) -> Result<Vec<(usize, Vec<String>)>, String> {
        let mut lines = Lines::new(BufReader::with_capacity(1, file));
        let (mut record, mut records) = (Record::default(), Vec::new());
        while record.read(&mut lines, dialect).map_err(|error| error.to_string())? {
            let fields = record.fields().map(|it| String::from_utf8(it.bytes.into()).unwrap());
            records.push((record.line, fields.collect()));
        }
        Ok(records)
    }

    #[test]
    fn a_quote_that_is_not_closed_is_refused_at_its_line() {
        for file in ["a\n1,\"Sale\n2,Coats\n", "a\r\n1,\"Sale\r\n2,\"Coats\"\r\n", "a\r\"a\"\""] {
            let error = parse(file.as_bytes(), PLAIN).unwrap_err();
            assert!(error.starts_with("line 2: a quote is not closed"), "{error}");
        }
    }

    #[test]
    fn spaces_are_text_unless_the_file_is_padded() {
        let fields = |dialect| parse(b"12\" pipe , \"b\" ", dialect).unwrap().remove(0).1;
        assert_eq!(fields(PLAIN), ["12\" pipe ", " \"b\" "]);
        assert_eq!(fields(Dialect { is_padded: true, ..PLAIN }), ["12\" pipe", "b"]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn what_is_written_is_read_back(
            rows in prop::collection::vec(prop::collection::vec("[aé,\" \r\n]{0,4}", 1..4), 0..4),
            end in "\n|\r\n|\r",
        ) {
            let mut file = Vec::new();
            for row in &rows {
                for field in row {
                    write_field(&mut file, field, b',');
                    file.push(b',');
                }
                file.pop();
                file.extend(end.as_bytes());
            }
            let read = parse(&file, PLAIN).unwrap().into_iter().map(|(_, fields)| fields);
            prop_assert_eq!(Vec::from_iter(read), rows);
        }
    }
}
