//! The `search` of a read: terms that a row must all match. `docs/building/http.md` lists their forms.
//!
//! What looks like SQL but is not understood is refused: as plain words it would find nothing.

use driftwood_flow::{BinaryOp, Column, Expr, Relation, Type, UnaryOp, Value};
use driftwood_text::cell::{self, Decimal};

use crate::api::{value_from_json, value_from_text, value_to_json};

const TERMS_MAX: usize = 8;
/// The longer signs first, since each begins with a shorter one.
const SIGNS: [(&str, BinaryOp); 8] = [
    ("<=", BinaryOp::Le),
    (">=", BinaryOp::Ge),
    ("<>", BinaryOp::Ne),
    ("!=", BinaryOp::Ne),
    ("==", BinaryOp::Eq),
    ("<", BinaryOp::Lt),
    (">", BinaryOp::Gt),
    ("=", BinaryOp::Eq),
];
/// What opens and closes a quotation. Phones' keyboards type the curly ones.
const QUOTES: [(char, char); 4] = [('"', '"'), ('\'', '\''), ('“', '”'), ('‘', '’')];

/// With no terms, it matches every row.
#[derive(Default)]
pub(super) struct Search(Vec<Term>);

enum Term {
    /// Such as `cap >= 100`.
    Test(Expr),
    /// Part of some column, with its case folded.
    Part(String),
}

/// The text that is left to parse.
struct Input<'a>(&'a str);

struct Word {
    text: String,
    is_quoted: bool,
}

impl Search {
    pub fn parse(relation: &Relation, text: &str) -> Result<Self, String> {
        let (mut input, mut terms) = (Input(text), Vec::new());
        while !input.is_empty() {
            if terms.len() == TERMS_MAX {
                return Err(format!("a search may have {TERMS_MAX} terms"));
            }
            terms.push(input.term(relation, terms.last())?);
        }
        Ok(Self(terms))
    }

    pub fn matches(&self, row: &[Value]) -> bool {
        self.0.iter().all(|term| match term {
            Term::Test(test) => test.holds(row),
            Term::Part(part) => row.iter().any(|value| match value {
                Value::Null | Value::Bytes(_) => false,
                Value::Text(text) => folded(text).contains(part),
                other => folded(value_to_json(other).to_string().trim_matches('"')).contains(part),
            }),
        })
    }
}

impl Input<'_> {
    fn term(&mut self, relation: &Relation, previous: Option<&Term>) -> Result<Term, String> {
        // Beside a test these are connectives. Between plain words they are words.
        let is_or = self.is_at("or");
        if previous.is_some() && (is_or || self.is_at("and")) {
            let mut rest = Input(self.0);
            rest.word(|_| false)?;
            if !rest.is_empty()
                && let next = rest.term(relation, None)?
                && (matches!(next, Term::Test(_)) || matches!(previous, Some(Term::Test(_))))
            {
                if is_or {
                    return Err("a row must match every term, so a search has no OR".into());
                }
                self.0 = rest.0;
                return Ok(next);
            }
        }
        let word = self.word(|rest| SIGNS.iter().any(|(sign, _)| rest.starts_with(sign)))?;
        let named = |name: &str| relation.column(name);
        let position = named(&word.text).or_else(|| named(&word.text.to_lowercase()));
        if let Some(op) = self.sign() {
            let position = position.ok_or_else(|| no_column(relation, &word.text))?;
            let column = &relation.columns[position];
            return test(column, position, op, &self.word(|_| false)?).map(Term::Test);
        }
        if let Some(position) = position {
            for (phrase, op) in [("is null", BinaryOp::Eq), ("is not null", BinaryOp::Ne)] {
                if self.take(phrase) {
                    return null_test(position, op).map(Term::Test);
                }
            }
            let mut rest = Input(self.0);
            rest.take("not");
            let before_list = rest.0.split_once('(').map(|(before, _)| before.trim());
            if before_list.is_some_and(|it| it.eq_ignore_ascii_case("in")) {
                return Err("a search has no IN; search for one value at a time".into());
            }
            if let Some(keyword) = ["like", "ilike", "between"].iter().find(|it| self.is_at(it)) {
                return Err(format!(
                    "a search has no {}; use a sign such as >=, or give part of a value by itself",
                    keyword.to_uppercase()
                ));
            }
        }
        Ok(Term::Part(folded(&word.text)))
    }

    fn is_empty(&self) -> bool {
        self.0.trim_start().is_empty()
    }

    /// A quotation, or else all up to a space or to where `ends` holds for what is left.
    fn word(&mut self, ends: impl Fn(&str) -> bool) -> Result<Word, String> {
        let all = self.0.trim_start();
        let quotation =
            QUOTES.iter().find_map(|&(open, close)| Some((all.strip_prefix(open)?, close)));
        let Some((mut rest, close)) = quotation else {
            let end = all.char_indices().find(|&(at, it)| it.is_whitespace() || ends(&all[at..]));
            let (text, rest) = all.split_at(end.map_or(all.len(), |(at, _)| at));
            self.0 = rest;
            return Ok(Word { text: text.to_owned(), is_quoted: false });
        };
        let mut text = String::new();
        loop {
            let unclosed = || format!("a quote is not closed; end it with {close}");
            let (part, after) = rest.split_once(close).ok_or_else(unclosed)?;
            text.push_str(part);
            // A quote that is written twice stands for itself.
            let Some(more) = after.strip_prefix(close) else {
                self.0 = after;
                return Ok(Word { text, is_quoted: true });
            };
            text.push(close);
            rest = more;
        }
    }

    fn sign(&mut self) -> Option<BinaryOp> {
        let all = self.0.trim_start();
        let (op, rest) =
            SIGNS.iter().find_map(|(sign, op)| Some((*op, all.strip_prefix(sign)?)))?;
        self.0 = rest;
        Some(op)
    }

    fn is_at(&self, phrase: &str) -> bool {
        Input(self.0).take(phrase)
    }

    /// Passes over the words of `phrase`, in any case, if they come next.
    fn take(&mut self, phrase: &str) -> bool {
        let rest = phrase.split(' ').try_fold(self.0, |rest, keyword| {
            let rest = rest.trim_start();
            let (word, rest) = rest.split_once(char::is_whitespace).unwrap_or((rest, ""));
            word.eq_ignore_ascii_case(keyword).then_some(rest)
        });
        rest.inspect(|rest| self.0 = rest).is_some()
    }
}

/// In lower case. A sigma has another form at the end of a word, which a part's end need not be.
fn folded(text: &str) -> String {
    text.to_lowercase().replace('ς', "σ")
}

fn test(column: &Column, position: usize, op: BinaryOp, word: &Word) -> Result<Expr, String> {
    let Word { text, is_quoted } = word;
    if !is_quoted && text.eq_ignore_ascii_case("null") {
        return null_test(position, op);
    }
    let spelled = match column.ty {
        Type::Bool => cell::boolean(text).map(Value::from),
        Type::Int => cell::integer(text, Decimal::Unknown).ok().map(Value::from),
        _ => None,
    };
    let value = match spelled {
        Some(value) => value,
        // A bound may have more digits than the column holds.
        None => value_from_json(
            &Column { precision: None, ..column.clone() },
            &value_from_text(column.ty, text),
        )?,
    };
    Ok(Expr::binary(op, Expr::Column(position), Expr::Literal(value)))
}

fn null_test(position: usize, op: BinaryOp) -> Result<Expr, String> {
    let is_null = Expr::Unary(UnaryOp::IsNull, Box::new(Expr::Column(position)));
    match op {
        BinaryOp::Eq => Ok(is_null),
        BinaryOp::Ne => Ok(Expr::Unary(UnaryOp::Not, Box::new(is_null))),
        _ => Err("nothing is less or greater than NULL; write IS NULL or IS NOT NULL".into()),
    }
}

fn no_column(relation: &Relation, name: &str) -> String {
    let columns = Vec::from_iter(relation.columns.iter().map(|it| it.name.as_str())).join(", ");
    format!(
        "{} has no column {name:?}, only {columns}; to find text that has a sign, put it in quotes",
        relation.name
    )
}
