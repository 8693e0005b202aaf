//! What a search meets on its way, and that in words. Only what is shown is ever put into words.

use std::rc::Rc;

use super::{Trail, search::Wanted};
use crate::{App, Expr, Key, Plan, RelationId, Row, Value, joins::scanned_names, plan::MATCHED};

/// How many of a group's members are shown, and how many rows that nearly are members.
const MEMBERS_SHOWN: usize = 3;
/// How deep examples nest. Each level can have six times as many as the one above.
pub(super) const LEVELS_SHOWN: usize = 3;
const VALUE_CHARACTERS_MAX: usize = 60;

/// Something that is so, and counts for or against a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reason {
    /// Whether it counts for the row.
    pub holds: bool,
    /// One sentence.
    pub text: String,
    /// For a sum, a count or a subquery: a few of the rows that are in it, and a few that nearly are.
    pub examples: Vec<Trail>,
}

/// The facts that lead to one row.
#[derive(Clone)]
pub(super) struct Path<'a> {
    /// The row that it would give if every fact held. None, once a row that it needs is missing.
    pub row: Option<Row>,
    /// Shared with the other paths that start alike.
    pub facts: Vec<Rc<Fact<'a>>>,
}

pub(super) enum Fact<'a> {
    Has(RelationId, Row),
    Lacks(RelationId, Wanted),
    Reads(RelationId, Key, Value),
    /// `row` is one of `plan`'s, or would be.
    Test {
        plan: &'a Plan,
        condition: Rc<Expr>,
        row: Row,
    },
    /// The same for a condition that reads claims.
    ClaimTest {
        plan: &'a Plan,
        condition: &'a Expr,
        /// The condition with the values of the claims.
        asked: Expr,
        row: Row,
        outcome: Value,
        /// To the rows of its subqueries that were sought.
        paths: Vec<Path<'a>>,
    },
    NoneGives(&'a Plan, Wanted),
    /// The right side of a left join has no row for the left one, though these paths come near.
    NoPartner(&'a Plan, Vec<Path<'a>>),
    /// In an `ORDER BY`, counting from 1.
    Place {
        place: u64,
        limit: u64,
    },
    Sums {
        plan: &'a Plan,
        row: Row,
        members: usize,
        paths: Vec<Path<'a>>,
    },
}

impl<'a> Path<'a> {
    pub fn to(row: Row, fact: Fact<'a>) -> Self {
        Self { row: Some(row), facts: vec![fact.into()] }
    }

    pub fn broken(fact: Fact<'a>) -> Self {
        Self { row: None, facts: vec![fact.into()] }
    }

    pub fn holds(&self) -> bool {
        self.row.is_some() && self.facts.iter().all(|fact| fact.holds())
    }

    pub fn map(self, change: impl FnOnce(&Row) -> Row) -> Self {
        Self { row: self.row.as_ref().map(change), ..self }
    }

    pub fn followed_by(&self, end: Self, combine: impl Fn(&Row, &Row) -> Row) -> Self {
        let row = self.row.as_ref().zip(end.row.as_ref()).map(|(start, end)| combine(start, end));
        Self { row, facts: self.facts.iter().cloned().chain(end.facts).collect() }
    }

    /// Notes those of `conditions` that fail, and if it is `thorough`, those that hold.
    pub fn test(mut self, plan: &'a Plan, conditions: &[Rc<Expr>], thorough: bool) -> Self {
        let Some(row) = &self.row else { return self };
        let noted = conditions.iter().filter(|condition| thorough || !condition.holds(row));
        let fact = |it: &Rc<Expr>| Fact::Test { plan, condition: it.clone(), row: row.clone() };
        self.facts.extend(noted.map(fact).map(Rc::new));
        self
    }

    /// The path in words, with `levels` of examples below it.
    pub fn trail(&self, app: &App, levels: usize) -> Trail {
        let reasons = self.facts.iter().map(|fact| fact.reason(app, levels)).collect();
        Trail { row: self.row.clone().filter(|_| self.holds()), reasons }
    }
}

impl Fact<'_> {
    fn holds(&self) -> bool {
        match self {
            Self::Has(..) | Self::Reads(..) | Self::Sums { .. } | Self::NoPartner(..) => true,
            Self::Place { place, limit } => place <= limit,
            Self::Lacks(..) | Self::NoneGives(..) => false,
            Self::Test { condition, row, .. } => condition.holds(row),
            Self::ClaimTest { outcome, .. } => *outcome == Value::Bool(true),
        }
    }

    fn reason(&self, app: &App, levels: usize) -> Reason {
        let paths = match self {
            Self::Sums { paths, .. }
            | Self::ClaimTest { paths, .. }
            | Self::NoPartner(_, paths)
                if levels > 0 =>
            {
                &paths[..]
            }
            _ => &[],
        };
        let some = |holds| paths.iter().filter(move |it| it.holds() == holds).take(MEMBERS_SHOWN);
        let examples =
            some(true).chain(some(false)).map(|path| path.trail(app, levels - 1)).collect();
        Reason { holds: self.holds(), text: self.text(app), examples }
    }

    fn text(&self, app: &App) -> String {
        let columns = |id: RelationId| app[id].columns.iter().map(|it| it.name.clone()).collect();
        match self {
            Self::Has(id, row) => {
                format!("{} has {}", app[*id].name, list(columns(*id), row.iter().enumerate()))
            }
            Self::Lacks(id, wanted) if wanted.is_empty() => format!("{} is empty", app[*id].name),
            Self::Lacks(id, wanted) => {
                format!("{} has no row with {}", app[*id].name, list(columns(*id), pairs(wanted)))
            }
            Self::Reads(id, _, value) if app[*id].is_local() => {
                format!("{} reads {value} on a device that has not written it", app[*id].name)
            }
            Self::Reads(id, key, value) if key.is_empty() => {
                format!("{} reads {value}", app[*id].name)
            }
            Self::Reads(id, key, value) => {
                let key = list(columns(*id), key.iter().enumerate());
                format!("{} reads {value} for {key}", app[*id].name)
            }
            Self::Test { plan, condition, row } => {
                test_text(condition, row, plan.column_names(app))
            }
            Self::ClaimTest { plan, condition, asked, row, outcome, .. } => {
                let (names, values) =
                    (plan.column_names(app), Vec::from_iter(row.iter().map(brief)));
                format!("{} is {outcome}: {}", condition.show(&names), asked.show(&values))
            }
            Self::NoneGives(plan, wanted) => {
                format!("no row gives {}", list(plan.column_names(app), pairs(wanted)))
            }
            Self::NoPartner(right, _) => format!("no row of {} matches", scanned_names(app, right)),
            Self::Place { place, limit } => format!("its place is {place}, and the limit {limit}"),
            Self::Sums { plan, row, members, .. } => {
                let rows = if *members == 1 { "row gives" } else { "rows give" };
                format!("{members} {rows} {}", list(plan.column_names(app), row.iter().enumerate()))
            }
        }
    }
}

/// Such as "count < cap is false: 100 < 100".
fn test_text(condition: &Expr, row: &Row, names: Vec<String>) -> String {
    let shown = condition.show(&names);
    if shown.strip_suffix(" IS NULL") == Some(MATCHED) {
        let found = if condition.holds(row) { "none" } else { "one" };
        return format!("it must have no match, and has {found}");
    }
    let text = format!("{shown} is {}", condition.eval(row));
    let values: Vec<_> = row.iter().map(brief).collect();
    match condition.as_column() {
        Some(_) => text,
        None => format!("{text}: {}", condition.show(&values)),
    }
}

fn pairs(wanted: &Wanted) -> impl Iterator<Item = (usize, &Value)> {
    wanted.iter().map(|(column, value)| (*column, value))
}

/// Such as "id = 7, cap = 100".
fn list<'v>(names: Vec<String>, values: impl Iterator<Item = (usize, &'v Value)>) -> String {
    let parts = values.map(|(column, value)| format!("{} = {}", names[column], brief(value)));
    parts.collect::<Vec<_>>().join(", ")
}

fn brief(value: &Value) -> String {
    if let Some(bytes) = value.as_bytes() {
        return format!("<{} bytes>", bytes.len());
    }
    let text = value.to_string();
    match text.char_indices().nth(VALUE_CHARACTERS_MAX) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text,
    }
}
