//! One-off queries: a `SELECT` that is answered once, from rows that a replica can already read.
//!
//! A view is read as it stands and never derived again, so a query needs no right to its inputs.
//! Invariant: compiling, gathering and answering each take bounded time and memory.

mod evaluate;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use self::evaluate::Evaluator;
use crate::{
    App, BinaryOp, Budget, Calendar, Column, Expr, Key, Plan, RelationId, Row, Rows, Snapshot,
    SortKey, Spent, SqlError, Value,
    budget::text_bytes,
    graph::Tuple,
    sql::Window,
    view::cut::{ColumnsRead, note_columns},
};

/// How many rows a query may read. An edge takes their snapshot between two commits, in about 30 ms.
const ROWS_READ_MAX: usize = 500_000;
/// About a second's work, and the bytes of all the rows that are built.
const BUDGET: Budget = Budget::new(50_000_000, 160_000_000);

const TOO_MANY_ROWS: QueryError = QueryError::TooLarge {
    problem: "reads over 500,000 rows",
    advice: "set the first columns equal to values, or make a view of it",
};

/// A compiled `SELECT`, with the values of its parameters. See [`App::query`].
#[derive(Clone, Debug)]
pub struct Query {
    pub(crate) app: Arc<App>,
    /// It has the selected columns, and then those that sort or keep equal rows apart.
    pub(crate) plan: Arc<Plan>,
    pub(crate) order: Vec<SortKey>,
    pub(crate) window: Window,
    pub(crate) columns: Vec<Column>,
}

/// A query with a snapshot of the rows that it reads, so that any thread may answer it.
pub struct Gathered {
    query: Query,
    calendar: Calendar,
    snapshots: BTreeMap<(RelationId, Key), Snapshot>,
    /// What is left for the answer.
    budget: Budget,
}

/// Why a query has no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    /// Its text or its parameters are wrong.
    #[error("{}; {}", .0.message, .0.help)]
    Sql(#[from] SqlError),
    /// It names this variable or view, which its caller may not read.
    #[error("this role may not read `{0}`")]
    MayNotRead(String),
    /// It would pass a bound on time or memory.
    #[error("this query {problem}; {advice}")]
    TooLarge {
        /// Which bound.
        problem: &'static str,
        /// What to do.
        advice: &'static str,
    },
    /// It was to be waited for, but its rows may come and go.
    #[error(
        "this could become false again, so replicas might disagree; wait for a lower bound on a \
         COUNTER, a MAXIMUM, or a SUM or COUNT of what only grows, or for a key of a GROW ONLY SET"
    )]
    MayBecomeFalse,
}

impl Query {
    /// The columns of its answer.
    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    /// The variables and views that it reads, each with the values that the rows read start with.
    pub fn reads(&self) -> Vec<(RelationId, Key)> {
        let (mut reads, mut waiting) = (Vec::new(), vec![&self.plan]);
        while let Some(plan) = waiting.pop() {
            if let Plan::Lookup { tally, .. } = **plan {
                reads.push((tally, Key::new([])));
            }
            match read_of(plan) {
                Some(read) => reads.push(read),
                None => waiting.extend(plan.inputs()),
            }
        }
        reads.sort();
        reads.dedup();
        reads
    }

    /// Fails unless an answer with rows is sure to be followed only by such answers, on any replica.
    pub fn check_as_threshold(&self) -> Result<(), QueryError> {
        let is_cut = self.window.offset > 0 || self.window.limit == Some(0);
        (!is_cut && self.plan.keeps_rows(&self.app)).then_some(()).ok_or(QueryError::MayBecomeFalse)
    }

    /// Takes a snapshot of what it [reads](Self::reads) from `rows_of`.
    pub fn gather<'a, E: From<QueryError>>(
        &self,
        calendar: Calendar,
        mut rows_of: impl FnMut(RelationId, &Key) -> Result<Rows<'a>, E>,
    ) -> Result<Gathered, E> {
        let (mut snapshots, mut budget) = (BTreeMap::new(), BUDGET);
        for (relation, prefix) in self.reads() {
            let rows = rows_of(relation, &prefix)?;
            if prefix.is_empty() && rows.len() > ROWS_READ_MAX as u64 {
                return Err(TOO_MANY_ROWS.into());
            }
            let snapshot = rows.snapshot(&prefix, &mut budget).map_err(QueryError::from)?;
            snapshots.insert((relation, prefix), snapshot);
        }
        Ok(Gathered { query: self.clone(), calendar, snapshots, budget })
    }

    /// The columns of each relation that decide the answer. Ties in a `LIMIT` may go by any.
    fn columns_read(&self) -> Option<ColumnsRead> {
        let (mut read, width) = (ColumnsRead::new(), self.plan.width(&self.app));
        note_columns(&self.app, &self.plan, (0..width).collect(), &mut read);
        (!has_top(&self.plan)).then_some(read)
    }
}

impl Gathered {
    /// The rows, in order. Equal ones are kept, as in any SQL.
    pub fn answer(self) -> Result<Vec<Row>, QueryError> {
        let Self { query, calendar, snapshots, mut budget } = self;
        let (mut inputs, mut left) = (BTreeMap::new(), ROWS_READ_MAX);
        let columns_read = query.columns_read();
        for (read, snapshot) in snapshots {
            let columns = columns_read.as_ref().and_then(|it| it.get(&read.0));
            let rows = build(snapshot, columns, left, &mut budget)?;
            left -= rows.len();
            inputs.insert(read, rows);
        }
        Evaluator { query: &query, calendar, inputs: &inputs, budget }.answer()
    }
}

impl From<Spent> for QueryError {
    fn from(_: Spent) -> Self {
        Self::TooLarge {
            problem: "takes too much time or memory",
            advice: "give each join a key, test fewer rows, or make a view of it",
        }
    }
}

/// The rows of `snapshot`. Of those that it decodes, only these `columns` are kept, if any are given.
fn build(
    snapshot: Snapshot,
    columns: Option<&BTreeSet<usize>>,
    rows_max: usize,
    budget: &mut Budget,
) -> Result<Vec<Row>, QueryError> {
    let (is_decoded, is_product) = (snapshot.is_decoded(), snapshot.is_product());
    let kept = |(at, value): (usize, &Value)| match columns.is_none_or(|it| it.contains(&at)) {
        true => value.clone(),
        false => Value::Null,
    };
    let mut rows = Vec::new();
    for row in snapshot.into_keys() {
        if is_decoded {
            budget.pay_for_decoding(row.as_deref())?;
        }
        let Some(mut row) = row else { continue };
        if is_decoded {
            row = Row::new(row.iter().enumerate().map(kept));
            budget.spend(0, row.weight_bytes() + text_bytes(&row))?;
        } else if is_product {
            budget.spend(row.len() as u64, row.weight_bytes())?;
        }
        if rows.len() == rows_max {
            return Err(TOO_MANY_ROWS);
        }
        rows.push(row);
    }
    Ok(rows)
}

fn has_top(plan: &Plan) -> bool {
    matches!(plan, Plan::Top { .. }) || plan.inputs().into_iter().any(|input| has_top(input))
}

/// If `plan` is a scan, or a filter of one: the relation, and the values that its rows start with.
fn read_of(plan: &Plan) -> Option<(RelationId, Key)> {
    let (input, conditions) = match plan {
        Plan::Filter { input, condition } => (&**input, condition.conjuncts()),
        _ => (plan, Vec::new()),
    };
    let Plan::Scan(relation) = *input else { return None };
    let value_of = |column| {
        conditions.iter().find_map(|condition| match condition {
            Expr::Binary(BinaryOp::Eq, a, b) => match (&**a, &**b) {
                (Expr::Column(at), Expr::Literal(value))
                | (Expr::Literal(value), Expr::Column(at)) => {
                    (*at == column).then(|| value.clone())
                }
                _ => None,
            },
            _ => None,
        })
    };
    Some((relation, Key::new(Vec::from_iter((0..).map_while(value_of)))))
}
