//! One-off queries: a `SELECT` that is answered once, from rows that a replica can already read.
//!
//! A view is read as it stands and never derived again, so a query needs no right to its inputs.
//! Invariant: compiling, gathering and answering each take bounded time and memory.

mod evaluate;

use std::{collections::BTreeMap, sync::Arc};

use self::evaluate::Evaluator;
use crate::{
    App, BinaryOp, Calendar, Column, Expr, Key, Plan, RelationId, Row, Rows, SortKey, SqlError,
    sql::Window,
};

/// How many rows a query may read. An edge copies them between two commits, in about 30 ms.
const ROWS_READ_MAX: usize = 500_000;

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

/// A query with a copy of the rows that it reads, so that any thread may answer it.
pub struct Gathered {
    query: Query,
    calendar: Calendar,
    rows: BTreeMap<(RelationId, Key), Vec<Row>>,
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

    /// Copies what it [reads](Self::reads) from `rows_of`.
    pub fn gather<'a, E: From<QueryError>>(
        &self,
        calendar: Calendar,
        mut rows_of: impl FnMut(RelationId, &Key) -> Result<Rows<'a>, E>,
    ) -> Result<Gathered, E> {
        let (mut rows, mut left) = (BTreeMap::new(), ROWS_READ_MAX);
        for (relation, prefix) in self.reads() {
            let all = rows_of(relation, &prefix)?;
            let too_many = QueryError::TooLarge {
                problem: "reads over 500,000 rows",
                advice: "set the first columns equal to values, or make a view of it",
            };
            let read = match prefix.is_empty() {
                true => (all.len() <= left as u64).then(|| all.to_vec()),
                false => Some(Vec::from_iter(all.with_prefix(&prefix).take(left + 1))),
            };
            let read = read.filter(|it| it.len() <= left).ok_or(too_many)?;
            left -= read.len();
            rows.insert((relation, prefix), read);
        }
        Ok(Gathered { query: self.clone(), calendar, rows })
    }
}

impl Gathered {
    /// The rows, in order. Equal ones are kept, as in any SQL.
    pub fn answer(self) -> Result<Vec<Row>, QueryError> {
        Evaluator::new(&self).answer()
    }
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
