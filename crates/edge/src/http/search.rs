//! The `search` of a read: words that a row must all match.

use driftwood_flow::{BinaryOp, Expr, Relation, Value};

use crate::api::{value_from_json, value_from_text, value_to_json};

const WORDS_MAX: usize = 8;
/// The longer signs first, since each begins with a shorter one.
const SIGNS: [(&str, BinaryOp); 7] = [
    ("<=", BinaryOp::Le),
    (">=", BinaryOp::Ge),
    ("<>", BinaryOp::Ne),
    ("!=", BinaryOp::Ne),
    ("<", BinaryOp::Lt),
    (">", BinaryOp::Gt),
    ("=", BinaryOp::Eq),
];

/// With no words, it matches every row.
#[derive(Default)]
pub(super) struct Search(Vec<Word>);

enum Word {
    /// Such as `cap>=100`.
    Comparison(Expr),
    /// Part of some column, in lower case.
    Part(String),
}

impl Search {
    pub fn parse(relation: &Relation, text: &str) -> Result<Self, String> {
        if text.split_whitespace().count() > WORDS_MAX {
            return Err(format!("a search may have {WORDS_MAX} words"));
        }
        let words = text.split_whitespace().map(|word| Word::parse(relation, word));
        words.collect::<Result<_, _>>().map(Self)
    }

    pub fn matches(&self, row: &[Value]) -> bool {
        self.0.iter().all(|word| match word {
            Word::Comparison(test) => test.holds(row),
            Word::Part(part) => row.iter().any(|value| match value {
                Value::Null | Value::Bytes(_) => false,
                Value::Text(text) => text.to_lowercase().contains(part),
                other => value_to_json(other).to_string().contains(part),
            }),
        })
    }
}

impl Word {
    fn parse(relation: &Relation, word: &str) -> Result<Self, String> {
        let (name, rest) = word.split_at(word.find(['<', '>', '!', '=']).unwrap_or(word.len()));
        let sign = SIGNS.iter().find_map(|(sign, op)| Some((*op, rest.strip_prefix(sign)?)));
        let Some((op, text)) = sign else { return Ok(Self::Part(word.to_lowercase())) };
        let position = relation.column(name).ok_or_else(|| {
            format!(
                "{} has no column {name:?}; write a test without spaces, as a>=1",
                relation.name
            )
        })?;
        let column = &relation.columns[position];
        let value = value_from_json(column, &value_from_text(column.ty, text))?;
        Ok(Self::Comparison(Expr::binary(op, Expr::Column(position), Expr::Literal(value))))
    }
}
