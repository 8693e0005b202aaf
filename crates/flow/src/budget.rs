//! What one request may cost: a query, a `why`, or a stream's snapshot.
//!
//! Invariant: work is paid for before it is done, or at most one row later. A budget counts no time,
//! so a request that passes on one replica passes on all.

use crate::{Expr, Value};

/// A step is one term of an expression, or so many bytes of a value under it. It takes about 20 ns.
const STEP_BYTES: u64 = 32;
/// Arithmetic on a `NUMERIC` takes as long as a pass over so many bytes.
const NUMERIC_BYTES: u64 = 512;

/// The steps that are left to take, and the bytes that are left to build.
#[derive(Clone, Debug)]
pub struct Budget {
    steps: u64,
    bytes: u64,
    is_spent: bool,
}

/// A [`Budget`] has run out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spent;

/// What some expressions cost for a row.
pub(crate) struct Price {
    terms: u64,
    /// Those that are computed with, and not only copied.
    columns: Vec<usize>,
    literal_bytes: u64,
    /// The expressions that build or match text.
    texts: Vec<Expr>,
}

impl Budget {
    /// About a second's work is 50 million `steps`.
    pub const fn new(steps: u64, bytes: u64) -> Self {
        Self { steps, bytes, is_spent: false }
    }

    pub(crate) fn is_spent(&self) -> bool {
        self.is_spent
    }

    /// Once this has failed, it always does.
    pub(crate) fn spend(&mut self, steps: u64, bytes: u64) -> Result<(), Spent> {
        let left = self.steps.checked_sub(steps).zip(self.bytes.checked_sub(bytes));
        self.is_spent |= left.is_none();
        (self.steps, self.bytes) = left.filter(|_| !self.is_spent).ok_or(Spent)?;
        Ok(())
    }

    /// Pays for working out some expressions on `row`.
    pub(crate) fn pay(&mut self, price: &Price, row: &[Value]) -> Result<(), Spent> {
        let computed: u64 = price.texts.iter().map(|text| text.computed_bytes(row)).sum();
        let passed: u64 = price.texts.iter().map(|text| text.passed_bytes(row)).sum();
        let read: u64 = price.columns.iter().map(|&column| work_bytes(&row[column])).sum();
        let each = 1 + (price.literal_bytes + read + computed) / STEP_BYTES;
        self.spend(price.terms * each + passed / STEP_BYTES, computed)
    }

    /// Pays for decoding one key of a device table, which shows `row` or is deleted.
    pub(crate) fn pay_for_decoding(&mut self, row: Option<&[Value]>) -> Result<(), Spent> {
        const KEY_STEPS: u64 = 20;
        let row = row.unwrap_or_default();
        self.spend(KEY_STEPS + 2 * row.len() as u64 + text_bytes(row) / STEP_BYTES, 0)
    }
}

impl Price {
    pub fn of<'e>(expressions: impl IntoIterator<Item = &'e Expr>) -> Self {
        let mut price = Self { terms: 0, columns: Vec::new(), literal_bytes: 0, texts: Vec::new() };
        for expression in expressions {
            price.texts.extend(expression.passes_over_text().then(|| expression.clone()));
            price.columns.extend(expression.operands().flat_map(Expr::columns));
            let mut waiting = vec![expression];
            while let Some(term) = waiting.pop() {
                price.terms += 1;
                if let Expr::Literal(value) = term {
                    price.literal_bytes = price.literal_bytes.max(work_bytes(value));
                }
                waiting.extend(term.operands());
            }
        }
        price
    }
}

/// The length of all the text and byte strings in `row`.
pub(crate) fn text_bytes(row: &[Value]) -> u64 {
    row.iter().filter_map(Value::text_bytes).sum()
}

/// What it costs to put `row` in order among others.
pub(crate) fn sorting_steps(row: &[Value]) -> u64 {
    row.len() as u64 + text_bytes(row) / (16 * STEP_BYTES)
}

fn work_bytes(value: &Value) -> u64 {
    match value {
        Value::Numeric(_) => NUMERIC_BYTES,
        _ => value.text_bytes().unwrap_or(0),
    }
}
