//! Finds a CSV file's header, and with it the separator. The variable's columns tell which line it is.

use std::io::{BufRead, Cursor, Read};

use anyhow::{Context, Result, bail, ensure};
use driftwood_client::api::{ColumnSchema, RelationSchema};
use driftwood_text::{
    Lines, NOT_UTF8,
    csv::{Dialect, Record},
};

use crate::operator::rows;

const SEPARATORS: &[u8; 4] = b",;\t|";
/// How far down the header may be.
const LINES_MAX: usize = 20;

/// A line that may name the columns.
pub(super) struct Header<'a> {
    pub line: usize,
    pub dialect: Dialect,
    pub names: Vec<String>,
    /// For each name, whether it is in quotes.
    pub quoting: Vec<bool>,
    /// For each name, its column.
    pub columns: Vec<Option<&'a ColumnSchema>>,
    /// The lines before it, which are taken for a title.
    pub above: Vec<Vec<u8>>,
}

impl<'a> Header<'a> {
    /// The header, and the lines after it. `separator` counts if the header has only one name.
    pub fn find(
        input: impl BufRead,
        separator: u8,
        relation: &'a RelationSchema,
    ) -> Result<(Self, Lines<impl BufRead>)> {
        let (mut lines, mut seen, mut best) = (Lines::new(input), Vec::new(), None::<Self>);
        while seen.len() < LINES_MAX && !best.as_ref().is_some_and(|it| it.is_final(relation)) {
            let mut text = Vec::new();
            let Some(line) = lines.read(&mut text)? else { break };
            let separators = [separator].into_iter().chain(*SEPARATORS);
            for header in separators.filter_map(|it| Self::new(line, &text, it, relation)) {
                if best.as_ref().is_none_or(|best| header.rank(relation) > best.rank(relation)) {
                    best = Some(header);
                }
            }
            seen.push(text);
        }
        let is_binary = seen.iter().any(|line| line.contains(&0));
        let mut header = match best.filter(|it| it.named().next().is_some()) {
            Some(header) => header,
            None if is_binary => bail!("{NOT_UTF8} CSV"),
            None => bail!(
                "the first line must name the columns, of which {} has {}",
                relation.name,
                rows::headings(relation).join(", ")
            ),
        };
        let line = header.line;
        header.check(relation).with_context(|| format!("line {line} must name the columns"))?;
        if seen[..line - 1].iter().any(|it| !it.trim_ascii().is_empty()) {
            eprintln!("note: the header is line {line}, so what is above it is left out");
        }
        if header.has_index() {
            eprintln!("note: the first column has no name, so it is left out");
        }
        let rest = Cursor::new(seen[line..].concat()).chain(lines.into_rest());
        seen.truncate(line - 1);
        header.above = seen;
        Ok((header, Lines::after(line, rest)))
    }

    fn new(line: usize, text: &[u8], separator: u8, relation: &'a RelationSchema) -> Option<Self> {
        let mut later = text.split(|&byte| byte == separator).skip(1).peekable();
        let is_padded = later.peek().is_some() && later.all(|name| name.starts_with(b" "));
        let (dialect, mut record) = (Dialect { separator, is_padded }, Record::default());
        record.read(&mut Lines::new(text), dialect).ok()?;
        let names = record.fields().map(|it| String::from_utf8_lossy(it.bytes).trim().to_owned());
        let names = Vec::from_iter(names);
        let columns = names.iter().map(|name| column_named(name, relation)).collect();
        let quoting = record.fields().map(|it| it.is_quoted).collect();
        Some(Self { line, dialect, names, quoting, columns, above: Vec::new() })
    }

    fn named(&self) -> impl Iterator<Item = &'a ColumnSchema> {
        self.columns.iter().flatten().copied()
    }

    /// The names that no column has.
    fn unknown(&self) -> impl Iterator<Item = &String> {
        let pairs = self.names.iter().zip(&self.columns).skip(self.has_index().into());
        pairs.filter(|(name, column)| column.is_none() && !name.is_empty()).map(|(name, _)| name)
    }

    /// Whether the first column is as pandas writes the numbers of its rows.
    pub fn has_index(&self) -> bool {
        matches!(&*self.names[0], "" | "Unnamed: 0")
    }

    /// Whether to look no further. A lone name, even the key's, may be a title.
    fn is_final(&self, relation: &RelationSchema) -> bool {
        self.is_sound(relation) && self.named().count() >= relation.columns.len().min(2)
    }

    /// Whether it names the whole key, and nothing but columns.
    fn is_sound(&self, relation: &RelationSchema) -> bool {
        let key = &relation.columns[..relation.key_len.max(1)];
        key.iter().all(|part| self.named().any(|it| it == part)) && self.unknown().next().is_none()
    }

    /// Of two lines that rank alike, the earlier is the header.
    fn rank(&self, relation: &RelationSchema) -> (usize, bool) {
        (self.named().count(), self.is_sound(relation))
    }

    fn check(&self, relation: &RelationSchema) -> Result<()> {
        self.unknown().try_for_each(|name| rows::column(relation, name).map(drop))?;
        for (place, column) in self.named().enumerate() {
            ensure!(
                self.named().take(place).all(|it| it != column),
                "it has {} twice",
                column.name
            );
        }
        Ok(())
    }
}

/// The column of that name, or else the only one that `Unit Price` could mean.
fn column_named<'a>(name: &str, relation: &'a RelationSchema) -> Option<&'a ColumnSchema> {
    let plain = name.replace([' ', '-'], "_");
    let mut alike = relation.columns.iter().filter(|it| it.name.eq_ignore_ascii_case(&plain));
    let only = alike.next().filter(|_| alike.next().is_none());
    only.or_else(|| relation.columns.iter().find(|it| it.name == name))
}
