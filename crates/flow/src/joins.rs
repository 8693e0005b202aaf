//! Joins that could stop a replica: those without a key, and those too large for its data.
//!
//! A join looks at each pair of rows with equal keys, and without a key at every pair. A product at
//! the top of a view is never built, so it is neither.
//!
//! Cost: pairs are counted by key, and never listed. Only a join that feeds another is evaluated,
//! after it has been found small enough.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use foldhash::HashMap;

use crate::{
    App, Catalog, Expr, Key, Plan, RelationId, Row, Value,
    inputs::{tallies::Tallies, visible},
    operators::Fold,
    plan::Keys,
    view::{cut::is_carrier, factors::Factors},
};

/// About a second's work, during which an edge does nothing else.
const PAIRS_MAX: u64 = 5_000_000;
/// A larger join passes if it has at most this many pairs for each row of the variables under it.
/// Then it is the data that is large.
const PAIRS_PER_ROW_MAX: u64 = 10;

/// Names a join, for people.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinName {
    /// The view that it is in.
    pub view: String,
    /// The variables that its left side and its right side scan, each as `a` or `(a, b)`.
    pub sides: [String; 2],
}

/// A join that has too many pairs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LargeJoin {
    /// Which join it is.
    pub name: JoinName,
    /// Whether it has a key, which too many rows then share.
    pub has_key: bool,
    /// How many rows each side has.
    pub rows: [u64; 2],
    /// How many pairs it would look at.
    pub pairs: u64,
    /// How many it may.
    pub pairs_max: u64,
}

/// The views that a new application adds or changes, and a copy of the data that they would read.
/// [`Replica::check_joins`](crate::Replica::check_joins) makes one, and any thread may run it.
pub struct JoinCheck {
    app: Arc<App>,
    views: Vec<RelationId>,
    catalog: Arc<Catalog>,
    tallies: Tallies,
}

/// The check of one view.
struct ViewCheck<'a> {
    data: &'a JoinCheck,
    view: RelationId,
    /// For devices, a carrier pairs derivations. So equal rows count once for each derivation.
    is_published: bool,
}

impl App {
    /// The joins that compare every pair of rows, but for those with a side of at most one row.
    pub fn keyless_joins(&self) -> Vec<JoinName> {
        let mut found = Vec::new();
        for (view, _) in self.relations() {
            for join in joins_of(self, view) {
                let is_one_row = |side: &Arc<Plan>| Keys::of(side, self).is_key([]);
                let name = JoinName::new(self, view, &join);
                if !has_key(&join)
                    && !join.inputs().into_iter().any(is_one_row)
                    && !found.contains(&name)
                {
                    found.push(name);
                }
            }
        }
        found
    }
}

impl JoinName {
    fn new(app: &App, view: RelationId, join: &Plan) -> Self {
        let side = |side: usize| {
            let scanned = join.inputs()[side].scanned();
            let names = app.relations().filter(|(id, _)| scanned.contains(id));
            match &Vec::from_iter(names.map(|(_, variable)| variable.name.as_str()))[..] {
                [only] => (*only).to_owned(),
                several => format!("({})", several.join(", ")),
            }
        };
        Self { view: app[view].name.clone(), sides: [side(0), side(1)] }
    }
}

impl JoinCheck {
    pub(crate) fn new(app: Arc<App>, old: &App, catalog: &Arc<Catalog>, levels: &Tallies) -> Self {
        let is_new = |&id: &RelationId| !app.reads_alike(old, id) && !joins_of(&app, id).is_empty();
        let views = Vec::from_iter(app.relations().map(|(id, _)| id).filter(is_new));
        let mut tallies = Tallies::new(&app);
        for id in BTreeSet::from_iter(views.iter().flat_map(|&view| app.variables_of(view))) {
            for (key, level) in levels.get(id).into_iter().flat_map(|it| it.levels_from(&[])) {
                tallies.raise(id, key, level);
            }
        }
        Self { app, views, catalog: catalog.clone(), tallies }
    }

    /// Fails at the first join that is too large.
    pub fn run(&self) -> Result<(), LargeJoin> {
        let app = &self.app;
        for &view in &self.views {
            let mut roles = app.roles().into_iter();
            let is_published =
                roles.any(|role| app.may_read(role, view) && !app.may_write_tables(role));
            let check = ViewCheck { data: self, view, is_published };
            Factors::of(app, view).plans.iter().try_for_each(|plan| check.check(plan))?;
        }
        Ok(())
    }

    fn scan(&self, variable: RelationId) -> Box<dyn Iterator<Item = Row> + '_> {
        match self.tallies.get(variable) {
            Some(tally) => Box::new(tally.rows_from(&[])),
            None => {
                Box::new(visible::rows_from(self.catalog.table(variable), &self.app[variable], &[]))
            }
        }
    }
}

/// The rows of one side of a join, by key.
type Groups = HashMap<Key, Vec<Row>>;

impl ViewCheck<'_> {
    fn check(&self, plan: &Plan) -> Result<(), LargeJoin> {
        match is_join(plan) {
            true => self.sides(plan).map(drop),
            false => plan.inputs().into_iter().try_for_each(|input| self.check(input)),
        }
    }

    /// The two sides of `join`, if they make few enough pairs.
    fn sides(&self, join: &Plan) -> Result<[Groups; 2], LargeJoin> {
        let app = &self.data.app;
        let (mut sides, mut counts) = (<[Groups; 2]>::default(), [0; 2]);
        for (side, input) in join.inputs().into_iter().enumerate() {
            let mut rows = self.rows(input)?;
            if !(self.is_published && is_carrier(app, join)) {
                rows.sort_unstable();
                rows.dedup();
            }
            counts[side] = rows.len() as u64;
            for row in rows {
                if let Some(key) = key_of(join, side, &row) {
                    sides[side].entry(key).or_default().push(row);
                }
            }
        }
        let pairs = matches(&sides).map(|(left, right)| left.len() as u64 * right.len() as u64);
        let scanned = join.scanned().into_iter().map(|id| self.data.scan(id).count() as u64);
        let (pairs, pairs_max) =
            (pairs.sum(), PAIRS_MAX.max(PAIRS_PER_ROW_MAX * scanned.sum::<u64>()));
        if pairs <= pairs_max {
            return Ok(sides);
        }
        let name = JoinName::new(app, self.view, join);
        Err(LargeJoin { name, has_key: has_key(join), rows: counts, pairs, pairs_max })
    }

    /// The rows of `plan` in any order, each perhaps many times.
    fn rows(&self, plan: &Plan) -> Result<Vec<Row>, LargeJoin> {
        let JoinCheck { app, tallies, .. } = self.data;
        Ok(match plan {
            Plan::Scan(variable) => self.data.scan(*variable).collect(),
            Plan::Map { input, columns } => {
                self.rows(input)?.into_iter().map(|row| Expr::eval_row(columns, &row)).collect()
            }
            Plan::Filter { input, condition } => {
                self.rows(input)?.into_iter().filter(|row| condition.holds(row)).collect()
            }
            Plan::Union { left, right } => [self.rows(left)?, self.rows(right)?].concat(),
            Plan::Lookup { input, tally, key } => {
                let kind = app[*tally].tally_kind().expect("only tallies are looked up");
                let value =
                    |row: &Row| kind.value(tallies.level(*tally, &Expr::eval_key(key, row)));
                self.rows(input)?.iter().map(|row| Row::concat(row, &[value(row)])).collect()
            }
            Plan::Fold { input, group, aggregates } => {
                let mut groups = BTreeMap::<Key, BTreeSet<Row>>::new();
                if group.is_empty() {
                    groups.insert(Key::new([]), BTreeSet::new());
                }
                for row in self.rows(input)? {
                    let key = Key::new(group.iter().map(|&column| row[column].clone()));
                    groups.entry(key).or_default().insert(row);
                }
                let summaries =
                    groups.iter().map(|(key, rows)| (key, Fold::summarise(aggregates, rows)));
                summaries.map(|(key, summary)| Row::concat(key, &summary)).collect()
            }
            Plan::Product { .. } | Plan::Join { .. } | Plan::Intersect { .. } => {
                let (sides, mut rows) = (self.sides(plan)?, Vec::new());
                for (left, right) in matches(&sides) {
                    for left in left {
                        rows.extend(right.iter().filter_map(|right| paired(plan, left, right)));
                    }
                }
                rows
            }
        })
    }
}

/// The rows of the two sides, for each key that both have.
fn matches([left, right]: &[Groups; 2]) -> impl Iterator<Item = (&Vec<Row>, &Vec<Row>)> {
    left.iter().filter_map(|(key, rows)| Some((rows, right.get(key)?)))
}

/// The key of a row of one side of `join`, unless it matches nothing.
fn key_of(join: &Plan, side: usize, row: &Row) -> Option<Key> {
    match join {
        Plan::Join { on, .. } => {
            let key = Key::new(on.iter().map(|(left, right)| [left, right][side].eval(row)));
            (!key.contains(&Value::Null)).then_some(key)
        }
        Plan::Intersect { .. } => Some(Key::new(row.iter().cloned())),
        _ => Some(Key::new([])),
    }
}

/// What `join` makes of two rows with equal keys.
fn paired(join: &Plan, left: &Row, right: &Row) -> Option<Row> {
    match join {
        Plan::Intersect { .. } => Some(left.clone()),
        Plan::Join { condition: Some(condition), .. } => {
            Some(Row::concat(left, right)).filter(|row| condition.holds(row))
        }
        _ => Some(Row::concat(left, right)),
    }
}

/// The joins that are computed for `view`.
fn joins_of(app: &App, view: RelationId) -> Vec<Arc<Plan>> {
    let (mut waiting, mut joins) = (Factors::of(app, view).plans, Vec::new());
    while let Some(plan) = waiting.pop() {
        waiting.extend(plan.inputs().into_iter().cloned());
        joins.extend(is_join(&plan).then_some(plan));
    }
    joins
}

/// An intersection is a join whose key is the whole row.
fn is_join(plan: &Plan) -> bool {
    matches!(plan, Plan::Product { .. } | Plan::Join { .. } | Plan::Intersect { .. })
}

fn has_key(join: &Plan) -> bool {
    match join {
        Plan::Join { on, .. } => !on.is_empty(),
        _ => matches!(join, Plan::Intersect { .. }),
    }
}
