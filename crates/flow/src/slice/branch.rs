//! A condition on claims, as alternatives that an index can each answer.
//!
//! The condition is multiplied out into an `OR` of branches, each an `AND`. In a branch, the
//! equalities between the row and the claims make a *term*. A row is filed under its terms, and a
//! reader looks under those of its claims. Whatever else the branch requires is tested row by row.

use std::sync::Arc;

use super::selection::Unsliceable;
use crate::{BinaryOp, Claims, Expr, Function, Key, Plan, Value, expr::split};

/// The most branches that an `AND` of `OR`s is multiplied out to. Further `OR`s are tested row by row.
const PRODUCT_MAX: usize = 16;
const BRANCHES_MAX: usize = 64;

/// One way for a row to be in a slice. All of it must hold.
#[derive(Default)]
pub(super) struct Branch {
    /// What reads no claims. It is tested when the row is filed.
    pub on_row: Vec<Expr>,
    /// What reads no columns. It is tested once for a slice.
    pub on_claims: Vec<Expr>,
    /// The start of a term.
    pub equalities: Vec<Equality>,
    /// The end of a term. Only one list is indexed, since two would multiply.
    pub list: Option<ListTest>,
    /// What is tested for each row that is found. A subquery is a whole test, never part of one.
    pub rest: Vec<Expr>,
}

pub(super) struct Equality {
    pub of_row: Expr,
    pub of_claims: Expr,
}

/// A test that one side is among the values of the other, named by whose list it is.
pub(super) enum ListTest {
    OfRow { of_claims: Expr, list: List },
    OfClaims { of_row: Expr, list: List },
    Subquery { of_row: Vec<Expr>, query: Arc<Plan> },
}

pub(super) enum List {
    Candidates(Vec<Expr>),
    Split { text: Expr, separator: Expr },
}

impl Branch {
    /// The branches of `condition`, of which a row must meet one.
    pub fn all_of(condition: &Expr) -> Result<Vec<Self>, Unsliceable> {
        let alternatives = alternatives(condition).ok_or(Unsliceable {
            problem: "tests claims in more than 64 alternatives",
            advice: "write IN (…) for many equalities, or keep the alternatives in a table",
        })?;
        alternatives.iter().map(|tests| Self::new(tests).checked()).collect()
    }

    fn new(tests: &[&Expr]) -> Self {
        let mut branch = Self::default();
        // A subquery that is not the list must still be worked out whole, so it is the first choice.
        let (subqueries, others): (Vec<&Expr>, Vec<_>) =
            tests.iter().partition(|test| matches!(test, Expr::InQuery(..)));
        for test in subqueries.into_iter().chain(others) {
            if !test.reads_claims() {
                branch.on_row.push(test.clone());
            } else if test.columns().is_empty() {
                branch.on_claims.push(test.clone());
            } else if let Some(equality) = Equality::of(test) {
                branch.equalities.push(equality);
            } else if let (None, Some(list)) = (&branch.list, ListTest::of(test)) {
                branch.list = Some(list);
            } else {
                branch.rest.push(test.clone());
            }
        }
        branch
    }

    fn checked(self) -> Result<Self, Unsliceable> {
        let hides_subquery = |test: &Expr| test.operands().any(|it| !it.subqueries().is_empty());
        if self.rest.iter().chain(&self.on_claims).any(hides_subquery) {
            return Err(Unsliceable {
                problem: "has IN (SELECT …) inside NOT, another expression or too many ORs",
                advice: "list what each reader may see, not what it may not, and combine a few such \
                         tests with AND and OR",
            });
        }
        if !self.rest.is_empty() && self.equalities.is_empty() && self.list.is_none() {
            return Err(Unsliceable {
                problem: "compares a claim in a way that would test every row for every reader",
                advice: "add, with AND, a test of a claim by =, IN or = ANY; beside that, ranges, <> \
                         and LIKE are fine",
            });
        }
        Ok(self)
    }
}

/// `condition` as an `OR` of `AND`s of tests. None if that has too many sides.
fn alternatives(condition: &Expr) -> Option<Vec<Vec<&Expr>>> {
    match condition {
        _ if !condition.reads_claims() => Some(vec![vec![condition]]),
        Expr::Binary(BinaryOp::Or, left, right) => {
            let either = [alternatives(left)?, alternatives(right)?].concat();
            (either.len() <= BRANCHES_MAX).then_some(either)
        }
        Expr::Binary(BinaryOp::And, ..) => {
            let (mut conjuncts, mut product) = (condition.conjuncts(), vec![Vec::new()]);
            // An `OR` with a subquery in it must be multiplied out, so it goes while there is room.
            conjuncts.sort_by_cached_key(|conjunct| conjunct.subqueries().is_empty());
            for conjunct in conjuncts {
                let factor = alternatives(conjunct)?;
                let gains = !conjunct.subqueries().is_empty()
                    || factor.iter().all(|tests| Branch::new(tests).checked().is_ok());
                let fits = product.len() == 1 || product.len() * factor.len() <= PRODUCT_MAX;
                if factor.len() > 1 && gains && fits {
                    let pairs =
                        product.iter().flat_map(|a| factor.iter().map(move |b| [&a[..], b]));
                    product = pairs.map(|pair| pair.concat()).collect();
                } else {
                    product.iter_mut().for_each(|tests| tests.push(conjunct));
                }
            }
            Some(product)
        }
        _ => Some(vec![vec![condition]]),
    }
}

fn is_of_row(expr: &Expr) -> bool {
    !expr.reads_claims()
}

fn is_of_claims(expr: &Expr) -> bool {
    expr.columns().is_empty() && expr.subqueries().is_empty()
}

impl Equality {
    fn of(test: &Expr) -> Option<Self> {
        let Expr::Binary(BinaryOp::Eq, a, b) = test else { return None };
        let (a, b) = [(a, b), (b, a)].into_iter().find(|(a, b)| is_of_row(a) && is_of_claims(b))?;
        Some(Self { of_row: (**a).clone(), of_claims: (**b).clone() })
    }
}

impl ListTest {
    fn of(test: &Expr) -> Option<Self> {
        let (arguments, list) = match test {
            Expr::InQuery(key, query) if key.iter().all(is_of_row) => {
                return Some(Self::Subquery { of_row: key.clone(), query: query.clone() });
            }
            Expr::Call(Function::In, all) => (all, List::Candidates(all[1..].to_vec())),
            Expr::Call(Function::InSplit, all) => {
                (all, List::Split { text: all[1].clone(), separator: all[2].clone() })
            }
            _ => return None,
        };
        let (sought, others) = arguments.split_first()?;
        if is_of_row(sought) && others.iter().all(is_of_claims) {
            return Some(Self::OfClaims { of_row: sought.clone(), list });
        }
        let is_in_row = is_of_claims(sought) && others.iter().all(is_of_row);
        is_in_row.then(|| Self::OfRow { of_claims: sought.clone(), list })
    }
}

impl List {
    pub fn with_claims(&self, claims: &Claims) -> Self {
        match self {
            Self::Candidates(all) => {
                Self::Candidates(all.iter().flat_map(|it| it.spread(claims)).collect())
            }
            Self::Split { text, separator } => Self::Split {
                text: text.with_claims(claims),
                separator: separator.with_claims(claims),
            },
        }
    }

    /// The values of `row` that it is made from.
    pub fn sources(&self, row: &[Value]) -> Key {
        match self {
            Self::Candidates(all) => Expr::eval_key(all, row),
            // A key of one value needs no allocation.
            Self::Split { text, separator: Expr::Literal(_) } => text.eval(row).into(),
            Self::Split { text, separator } => Key::new([text.eval(row), separator.eval(row)]),
        }
    }

    /// Its elements, each once, given its [sources](Self::sources).
    pub fn elements(&self, sources: &[Value]) -> Vec<Value> {
        let mut elements = match (self, sources) {
            (Self::Candidates(_), _) => sources.to_vec(),
            (
                Self::Split { separator: Expr::Literal(Value::Text(separator)), .. },
                [Value::Text(text)],
            )
            | (_, [Value::Text(text), Value::Text(separator)]) => {
                split(text, separator).map(Value::from).collect()
            }
            _ => Vec::new(),
        };
        elements.sort_unstable();
        elements.dedup();
        elements
    }
}
