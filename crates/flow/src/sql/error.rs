//! Mistakes in a SQL file: where each is, what is wrong, and what to do.

use std::{fmt, ops::Range};

use miette::{Diagnostic, LabeledSpan, NamedSource, SourceCode};
use sqlparser::{
    ast::{Ident, Spanned},
    tokenizer::{Location, Span},
};

use crate::{AppError, TooLarge, Type, TypeError};

const UNNAMED: &str = "SQL";

/// A mistake in an application's SQL file. Give it to [`miette`] to show it with its line.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct SqlError {
    /// The line on which the mistake starts, counting from 1.
    pub line: usize,
    /// The bytes of the file that are at fault.
    pub span: Range<usize>,
    /// What is wrong.
    pub message: String,
    /// What to do.
    pub help: String,
    file: Box<NamedSource<String>>,
}

impl SqlError {
    /// Names the file, for a report to show, unless it has a name.
    pub fn in_file(mut self, name: impl AsRef<str>) -> Self {
        if self.file.name() == UNNAMED {
            *self.file = NamedSource::new(name, self.file.inner().clone());
        }
        self
    }
}

impl Diagnostic for SqlError {
    fn help(&self) -> Option<Box<dyn fmt::Display + '_>> {
        Some(Box::new(&self.help))
    }

    fn source_code(&self) -> Option<&dyn SourceCode> {
        Some(&*self.file)
    }

    fn labels(&self) -> Option<Box<dyn Iterator<Item = LabeledSpan> + '_>> {
        Some(Box::new(std::iter::once(LabeledSpan::underline(self.span.clone()))))
    }
}

/// A [`SqlError`] on its way up. The innermost construct that has a place in the file gives it.
#[derive(Debug)]
pub(super) struct Fault {
    pub span: Span,
    pub message: String,
    help: String,
    /// The position of a later declaration that must come first. That is no mistake by itself.
    pub awaited: Option<usize>,
    /// A relation that is there, and that the caller of a one-off query may not read.
    pub hidden: Option<String>,
}

impl Fault {
    pub fn new(message: impl Into<String>, help: impl Into<String>) -> Self {
        Self {
            span: Span::empty(),
            message: message.into(),
            help: help.into(),
            awaited: None,
            hidden: None,
        }
    }

    /// `name` is not one of the `known` names of its kind.
    pub fn unknown<'a>(kind: &str, name: &str, known: impl IntoIterator<Item = &'a str>) -> Self {
        const LISTED_MAX: usize = 16;
        let known: Vec<_> = known.into_iter().collect();
        let help =
            match closest(name, &known).or(known.first().copied().filter(|_| known.len() == 1)) {
                Some(closest) => format!("did you mean `{closest}`?"),
                None if known.is_empty() => format!("no {kind} can be used here"),
                None if known.len() > LISTED_MAX => {
                    format!("use one of {}, …", known[..LISTED_MAX].join(", "))
                }
                None => format!("use one of {}", known.join(", ")),
            };
        Self::new(format!("there is no {kind} `{name}`"), help)
    }

    pub fn unsupported(what: impl fmt::Display, help: &str) -> Self {
        Self::new(format!("{what} is not supported"), help)
    }

    /// For `map_err`: places an error at `name`, unless it has a place already.
    pub fn at<E: Into<Self>>(name: &Ident) -> impl FnOnce(E) -> Self {
        move |error| error.into().or_at(name.span)
    }

    /// As [`Self::at`], for a piece of syntax. Finding its span walks it, so that waits for need.
    pub fn within<E: Into<Self>>(syntax: &impl Spanned) -> impl FnOnce(E) -> Self {
        move |error| match error.into() {
            fault if fault.span == Span::empty() => fault.or_at(syntax.span()),
            fault => fault,
        }
    }

    /// Places an error about a declaration at the column that it is about, if it is about one.
    pub fn among(error: AppError, columns: &[Span]) -> Self {
        match error {
            AppError::Column { index, .. } => Self::from(error).or_at(columns[index]),
            _ => error.into(),
        }
    }

    pub fn or_at(self, span: Span) -> Self {
        if self.span == Span::empty() { Self { span, ..self } } else { self }
    }

    pub fn with_help(self, help: impl Into<String>) -> Self {
        Self { help: help.into(), ..self }
    }

    pub fn awaiting(self, declaration: Option<usize>) -> Self {
        Self { awaited: declaration, ..self }
    }

    pub fn hiding(self, relation: Option<String>) -> Self {
        Self { hidden: relation, ..self }
    }

    pub fn in_source(self, source: &str) -> SqlError {
        let start = offset(source, self.span.start);
        let span = balanced(source, start..offset(source, self.span.end).max(start));
        SqlError {
            line: source[..span.start].matches('\n').count() + 1,
            span,
            message: self.message,
            help: self.help,
            file: Box::new(NamedSource::new(UNNAMED, source.into())),
        }
    }
}

impl From<TooLarge> for Fault {
    fn from(error: TooLarge) -> Self {
        let help = "simplify it: for instance, a long list of values belongs in a table";
        Self::new(format!("this is too large: {error}"), help)
    }
}

impl From<TypeError> for Fault {
    fn from(error: TypeError) -> Self {
        let help = match &error {
            TypeError::Mixed { left, right, .. } => {
                format!("give both one type, as in CAST(… AS {left}) or CAST(… AS {right})")
            }
            TypeError::Unsuitable { needs, .. } if *needs == Type::Bool.to_string() => {
                "compare the value with something, as in `x <> 0` or `x IS NOT NULL`".into()
            }
            TypeError::Unsuitable { .. } => "use another value, or convert it with CAST".into(),
            TypeError::NoCast { .. } => "cast it to TEXT first, or use CASE".into(),
            TypeError::Widths { .. } => "select as many columns on each side".into(),
            TypeError::SumOfReals => {
                "sum whole units instead, as in SUM(CAST(price * 100 AS BIGINT))".into()
            }
            _ => "see docs/building/sql.md for what it takes".into(),
        };
        Self::new(error.to_string(), help)
    }
}

impl From<AppError> for Fault {
    fn from(error: AppError) -> Self {
        match error {
            AppError::Relation { name, problem, advice } => {
                Self::new(format!("`{name}` {problem}"), advice)
            }
            AppError::Column { name, problem, advice, .. } => {
                Self::new(format!("column `{name}` {problem}"), advice)
            }
            AppError::Type(error) => error.into(),
            AppError::TooLarge(error) => error.into(),
        }
    }
}

/// The known name that `name` is most likely a slip for.
pub fn closest<'a>(name: &str, known: &[&'a str]) -> Option<&'a str> {
    let edits_max = name.len().div_ceil(3).min(4);
    let edits = |other: &str| strsim::osa_distance(&name.to_lowercase(), &other.to_lowercase());
    let alike = known.iter().filter(|other| other.len().abs_diff(name.len()) <= edits_max);
    let (edits, closest) = alike.map(|other| (edits(other), *other)).min()?;
    (edits <= edits_max && edits < name.len()).then_some(closest)
}

/// The byte at a line and a column, both counted in characters from 1.
pub(super) fn offset(source: &str, at: Location) -> usize {
    let before = |position: u64| position.saturating_sub(1) as usize;
    let line: usize = source.split_inclusive('\n').take(before(at.line)).map(str::len).sum();
    line + source[line..].chars().take(before(at.column)).map(char::len_utf8).sum::<usize>()
}

/// `span` with the parentheses next to it that it leaves unmatched, which `sqlparser` does not count.
fn balanced(source: &str, span: Range<usize>) -> Range<usize> {
    let [opened, closed] = ['(', ')'].map(|mark| source[span.clone()].matches(mark).count());
    let before = source[..span.start].bytes().rev().take_while(|byte| *byte == b'(');
    let after = source[span.end..].bytes().take_while(|byte| *byte == b')');
    let start = span.start - before.take(closed.saturating_sub(opened)).count();
    start..span.end + after.take(opened.saturating_sub(closed)).count()
}
