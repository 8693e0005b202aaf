//! Gate: the rows whose counter is on the right side of a limit, as in `count < cap`.
//!
//! It stands in for a lookup whose value is only compared. A row that is shut out stays in the
//! index, and its count stays in the tally, so raising the limit lets it through again.
//!
//! Invariant: each key's alarm is at or below the next count at which any of its rows could change
//! sides. Cost: nothing for a rise short of that; otherwise, the rows with that key.

use std::sync::Arc;

use driftwood_lattice::Level;

use crate::{
    App, BinaryOp, Expr, Key, Plan, RelationId, Row, TallyKind, Value,
    graph::{Index, Operator, Pass, Sign},
};

pub(crate) struct Gate {
    tally: RelationId,
    key: Vec<Expr>,
    limits: Vec<Limit>,
    columns: Vec<Expr>,
    windows: Index<Key, Window>,
}

/// An output row, and the counts at which it is let through: from `opens`, until `closes`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Window {
    row: Row,
    opens: u64,
    closes: u64,
}

/// A map of a filter of a lookup of a counter, in which the count meets nothing but limits.
pub(crate) struct GatePlan<'a> {
    pub input: &'a Arc<Plan>,
    pub tally: RelationId,
    pub key: &'a [Expr],
    pub limits: Vec<Limit>,
    /// The parts of the filter that do not read the count.
    pub other_conditions: Vec<&'a Expr>,
    pub columns: &'a [Expr],
}

/// A comparison of the count with an expression of the row.
///
/// One of the count times a factor is true for a range of counts, so it is two limits: one at which
/// that range opens, and one at which it closes.
#[derive(Clone, serde::Serialize)]
pub(crate) struct Limit {
    pub value: Expr,
    /// Whether the answer changes one past the value (`<=`, `>`), and not at it (`<`, `>=`).
    past_value: bool,
    /// Whether it is true until the answer changes (`<`, `<=`), and not from then on.
    open_below: bool,
    /// If there is one, `past_value` says that equality passes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub factor: Option<Factor>,
}

/// What the count is multiplied by, as in `count * price < budget`.
#[derive(Clone, serde::Serialize)]
pub(crate) struct Factor {
    pub value: Expr,
    /// Whether the product must be less than the limit, and not greater.
    is_less: bool,
}

impl Gate {
    /// All of `plan` but its other conditions.
    pub fn new(plan: GatePlan) -> Self {
        let GatePlan { tally, key, limits, columns, .. } = plan;
        Self {
            tally,
            key: key.to_vec(),
            limits,
            columns: columns.to_vec(),
            windows: Index::default(),
        }
    }

    /// None if a limit is null, which lets nothing through.
    fn window(&self, row: &[Value]) -> Option<Window> {
        let (mut opens, mut closes) = (0, u64::MAX);
        for limit in &self.limits {
            match limit.threshold(row)? {
                threshold if limit.open_below => closes = closes.min(threshold),
                threshold => opens = opens.max(threshold),
            }
        }
        Some(Window { row: Expr::eval_row(&self.columns, row), opens, closes })
    }
}

impl Operator<Row> for Gate {
    fn run(&mut self, pass: Pass<Row>) {
        for rise in pass.rises.iter().filter(|rise| rise.tally == self.tally) {
            for window in self.windows.get(&rise.key) {
                match (window.is_open(rise.before), window.is_open(rise.after)) {
                    (true, false) => pass.output.push(window.row.clone(), Sign::Removed),
                    (false, true) => pass.output.push(window.row.clone(), Sign::Added),
                    _ => {}
                }
                pass.tallies.set_alarm(self.tally, &rise.key, window.next_change(rise.after));
            }
        }
        for (row, sign) in pass.left.iter() {
            let (key, Some(window)) = (Expr::eval_key(&self.key, row), self.window(row)) else {
                continue;
            };
            // The count of a closed day is null, which passes no limit.
            let is_null = pass.tallies.has_closed(self.tally, &key) && !self.limits.is_empty();
            if !is_null && self.windows.apply(&key, &window, sign) {
                let level = pass.tallies.level(self.tally, &key);
                if sign == Sign::Added {
                    pass.tallies.set_new_alarm(self.tally, &key, window.next_change(level));
                }
                if window.is_open(level) {
                    pass.output.push(window.row, sign);
                }
            }
        }
    }
}

impl Window {
    fn is_open(&self, level: Level) -> bool {
        (self.opens..self.closes).contains(&Limit::count(level))
    }

    /// The least count above `level` at which it opens or closes.
    fn next_change(&self, level: Level) -> u64 {
        [self.opens, self.closes].into_iter().find(|&count| count > level.up).unwrap_or(u64::MAX)
    }
}

impl<'a> GatePlan<'a> {
    /// The gate that `plan` is, if it is one.
    pub fn find(plan: &'a Plan, app: &App) -> Option<Self> {
        let Plan::Map { input, columns } = plan else { return None };
        let Plan::Filter { input, condition } = &**input else { return None };
        let Plan::Lookup { input, tally, key } = &**input else { return None };
        let count = input.width(app);
        if app[*tally].tally_kind() != Some(TallyKind::Counter)
            || columns.iter().any(|c| reads(c, count))
        {
            return None;
        }
        let (limits, other_conditions): (Vec<_>, _) =
            condition.conjuncts().into_iter().partition(|conjunct| reads(conjunct, count));
        let limits =
            limits.into_iter().map(|c| Limit::find(c, count)).collect::<Option<Vec<_>>>()?.concat();
        Some(Self { input, tally: *tally, key, limits, other_conditions, columns })
    }
}

impl Limit {
    /// The least count at which the answer is not what it is for lower ones. None for a null.
    pub fn threshold(&self, row: &[Value]) -> Option<u64> {
        let (value, past) =
            (i128::from(self.value.eval(row).as_int()?), i128::from(self.past_value));
        let Some(Factor { value: factor, is_less }) = &self.factor else {
            return Some(u64::try_from(value + past).unwrap_or(0));
        };
        let factor = i128::from(factor.eval(row).as_int()?);
        // Each of the four comparisons is `count * slope < bound`.
        let (slope, bound) =
            if *is_less { (factor, value + past) } else { (-factor, past - value) };
        let (opens, closes) = match slope.signum() {
            1 => (0, (bound + slope - 1).div_euclid(slope)),
            0 => (0, if bound > 0 { i128::MAX } else { 0 }),
            _ => ((-bound).div_euclid(-slope) + 1, i128::MAX),
        };
        // A product that overflows is null, which passes nothing.
        let product_max = if factor > 0 { i64::MAX } else { i64::MIN };
        let overflows = i128::from(product_max).checked_div(factor).map_or(i128::MAX, |it| it + 1);
        let threshold = if self.open_below { closes.min(overflows) } else { opens };
        Some(threshold.clamp(0, u64::MAX.into()) as u64)
    }

    /// The expressions of the row that it reads.
    pub fn expressions_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        std::iter::once(&mut self.value).chain(self.factor.as_mut().map(|it| &mut it.value))
    }

    /// What a counter at `level` reads as.
    pub fn count(level: Level) -> u64 {
        level.up.min(i64::MAX.unsigned_abs())
    }

    fn find(condition: &Expr, count: usize) -> Option<Vec<Self>> {
        let Expr::Binary(op, left, right) = condition else { return None };
        let (less, or_equal) = match op {
            BinaryOp::Lt => (true, false),
            BinaryOp::Le => (true, true),
            BinaryOp::Gt => (false, false),
            BinaryOp::Ge => (false, true),
            _ => return None,
        };
        let (counted, value, is_less) =
            if reads(left, count) { (left, right, less) } else { (right, left, !less) };
        // An edge could not round a count to a limit that depends on the reader's date.
        let is_known = |expr: &Expr| !reads(expr, count) && !expr.reads_today();
        let value = is_known(value).then(|| Expr::clone(value))?;
        let Expr::Binary(BinaryOp::Mul, a, b) = &**counted else {
            let limit =
                Self { value, past_value: is_less == or_equal, open_below: is_less, factor: None };
            return (counted.as_column() == Some(count)).then(|| vec![limit]);
        };
        let (_, factor) = [(a, b), (b, a)]
            .into_iter()
            .find(|(it, factor)| it.as_column() == Some(count) && is_known(factor))?;
        let factor = Some(Factor { value: Expr::clone(factor), is_less });
        let closing = Self { value, past_value: or_equal, open_below: true, factor };
        Some(vec![Self { open_below: false, ..closing.clone() }, closing])
    }
}

fn reads(expr: &Expr, column: usize) -> bool {
    let mut found = false;
    expr.each_column(&mut |read| found |= read == column);
    found
}
