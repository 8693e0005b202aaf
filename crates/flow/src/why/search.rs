//! The walk down a plan, which hands each operator's inputs the values that are wanted of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use super::fact::{Fact, Path};
use crate::{
    Aggregate, BinaryOp, Budget, Claims, Expr, Key, Plan, RelationId, Replica, Row, SortKey, Value,
    budget::{Price, text_bytes},
    graph::Tuple,
    operators::Fold,
    plan::Ranked,
};

/// What one question may take of the thread that serves all others, and what it may copy into its paths.
const BUDGET: Budget = Budget::new(25_000_000, 64_000_000);
/// So it looks at 100,000 rows at most: enough to scan a large table twice, in about 20 ms.
const ROW_STEPS: u64 = 250;
/// A fact takes about the room of this many values.
const FACT_VALUES: usize = 7;

/// The values that some columns must have, by position.
pub(super) type Wanted = BTreeMap<usize, Value>;

pub(super) struct Search<'a> {
    replica: &'a Replica,
    pub claims: &'a Claims,
    pub is_in_subquery: bool,
    budget: Budget,
}

impl<'a> Search<'a> {
    pub fn new(replica: &'a Replica, claims: &'a Claims) -> Self {
        Self { replica, claims, is_in_subquery: false, budget: BUDGET }
    }

    pub fn is_spent(&self) -> bool {
        self.budget.is_spent()
    }

    /// The paths to the rows of `plan` that have the `wanted` values, and those that break off.
    pub fn paths(&mut self, plan: &'a Plan, wanted: &Wanted) -> Vec<Path<'a>> {
        let mut paths = match plan {
            _ if self.is_spent() => vec![],
            Plan::Scan(variable) => self.scan(*variable, wanted),
            Plan::Map { input, columns } => {
                let columns = &self.dated(columns);
                let paths = self.paths(input, &passed_down(wanted, |at| columns[at].as_column()));
                let price = Price::of(columns);
                let paths = paths.into_iter().take_while(|it| self.pay(&price, it, columns.len()));
                paths.map(|path| path.map(|row| Expr::eval_row(columns, row))).collect()
            }
            Plan::Filter { input, condition } => {
                let paths = self
                    .paths(input, &self.narrowed(wanted, &condition.on(self.replica.calendar())));
                let (on_claims, others): (Vec<_>, Vec<_>) =
                    condition.conjuncts().into_iter().partition(|it| it.reads_claims());
                let mut paths = self.test_each(paths, plan, others.into_iter().cloned(), true);
                for condition in on_claims {
                    let values = FACT_VALUES + 2 * condition.terms().unwrap_or_default();
                    let price = Price::of([condition]);
                    paths.retain_mut(|path| {
                        if self.pay(&price, path, values) {
                            self.test_claims(path, plan, condition);
                        }
                        !self.is_spent()
                    });
                }
                paths
            }
            Plan::Product { left, right } => self.join(plan, [left, right], &[], wanted),
            Plan::Join { left, right, on, condition } => {
                let paths = self.join(plan, [left, right], on, wanted);
                let conditions = condition.iter().flat_map(Expr::conjuncts).cloned();
                self.test_each(paths, plan, conditions, true)
            }
            Plan::LeftJoin { left, right, on, condition, whole_right } => {
                let right = whole_right.as_ref().unwrap_or(right);
                self.left_join(plan, [left, right], on, condition.as_ref(), wanted)
            }
            Plan::Top { input, order, limit } => self.top(input, order, *limit, wanted),
            Plan::Union { left, right } => {
                [left, right].into_iter().flat_map(|side| self.paths(side, wanted)).collect()
            }
            Plan::Intersect { left, right } => {
                let paths = self.paths(left, wanted);
                let same = |row: &Row| row.iter().cloned().enumerate().collect();
                self.continue_each(paths, right, same, |row, _| row.clone())
            }
            Plan::Fold { input, group, aggregates } => {
                let paths = self.paths(input, &passed_down(wanted, |at| group.get(at).copied()));
                // A sum of only some of a group's rows would be false.
                if self.is_spent() { vec![] } else { fold(plan, paths, group, aggregates) }
            }
            Plan::Lookup { input, tally, key } => {
                let width = input.width(self.replica.app());
                let paths =
                    self.paths(input, &passed_down(wanted, |at| (at < width).then_some(at)));
                paths.into_iter().map_while(|path| self.look_up(path, *tally, key)).collect()
            }
        };
        // A value that is computed could not be passed down, so rows without it are dropped here.
        let found_any = !paths.is_empty();
        paths.retain(|path| path.row.as_ref().is_none_or(|row| has(row, wanted)));
        if found_any && paths.is_empty() && !self.is_spent() {
            paths.push(Path::broken(Fact::NoneGives(plan, wanted.clone())));
        }
        paths
    }

    fn scan(&mut self, variable: RelationId, wanted: &Wanted) -> Vec<Path<'a>> {
        let prefix: Vec<_> = (0..).map_while(|column| wanted.get(&column).cloned()).collect();
        let is_decoded = self.replica.app()[variable].is_device_table();
        let mut paths = Vec::new();
        for row in self.replica.read(variable).keys_with_prefix(&prefix) {
            let steps = if row.is_some() { ROW_STEPS } else { 0 };
            if is_decoded {
                _ = self.budget.pay_for_decoding(row.as_deref());
            }
            let found = row.filter(|row| has(row, wanted));
            let copied = |row: &Row| row.weight_bytes() + text_bytes(row);
            let bytes = found.as_ref().filter(|_| is_decoded).map_or(0, copied);
            if self.budget.spend(steps, bytes).is_err() {
                break;
            }
            paths.extend(found.map(|row| Path::to(row.clone(), Fact::Has(variable, row))));
        }
        if paths.is_empty() && self.budget.spend(ROW_STEPS, 0).is_ok() {
            paths.push(Path::broken(Fact::Lacks(variable, wanted.clone())));
        }
        paths
    }

    /// Starts on the side of which something is wanted, and looks up each row's partners.
    fn join(
        &mut self,
        plan: &'a Plan,
        sides: [&'a Plan; 2],
        on: &'a [(Expr, Expr)],
        wanted: &Wanted,
    ) -> Vec<Path<'a>> {
        let width = sides[0].width(self.replica.app());
        let of_left = passed_down(wanted, |at| (at < width).then_some(at));
        let of_right = passed_down(wanted, |at| at.checked_sub(width));
        let starts_left = !of_left.is_empty() || of_right.is_empty();
        let (first, second, of_first, of_second) = match starts_left {
            true => (sides[0], sides[1], of_left, of_right),
            false => (sides[1], sides[0], of_right, of_left),
        };
        let calendar = self.replica.calendar();
        let partners = |row: &Row| {
            let mut wanted = of_second.clone();
            for (left, right) in on {
                let (known, sought) = if starts_left { (left, right) } else { (right, left) };
                if let Some(column) = sought.as_column() {
                    wanted.entry(column).or_insert_with(|| known.on(calendar).eval(row));
                }
            }
            wanted
        };
        let side_by_side = |first: &Row, second: &Row| match starts_left {
            true => Row::concat(first, second),
            false => Row::concat(second, first),
        };
        let paths = self.paths(first, &of_first);
        let paths = self.continue_each(paths, second, partners, side_by_side);
        // That finds partners only by plain columns, and takes null for equal to null.
        self.test_each(paths, plan, on.iter().map(|pair| equality(pair, width)), false)
    }

    /// Each left path goes on through each of its partners, or else to nulls.
    fn left_join(
        &mut self,
        plan: &'a Plan,
        [left, right]: [&'a Plan; 2],
        on: &'a [(Expr, Expr)],
        condition: Option<&Expr>,
        wanted: &Wanted,
    ) -> Vec<Path<'a>> {
        let (app, calendar) = (self.replica.app(), self.replica.calendar());
        let (width, nulls) = (left.width(app), vec![Value::Null; right.width(app)]);
        let mut all = Vec::new();
        for path in self.paths(left, &passed_down(wanted, |at| (at < width).then_some(at))) {
            let Some(row) = path.row.clone() else {
                all.push(path);
                continue;
            };
            let sought = on.iter().filter_map(|(key, sought)| {
                Some((sought.as_column()?, key.on(calendar).eval(&row)))
            });
            let pairs = self.paths(right, &sought.collect()).into_iter();
            let pairs = pairs.map(|end| end.map(|partner| Row::concat(&row, partner))).collect();
            let pairs = self.test_each(pairs, plan, on.iter().map(|it| equality(it, width)), false);
            let conditions = condition.into_iter().flat_map(Expr::conjuncts).cloned();
            let mut pairs = self.test_each(pairs, plan, conditions, true);
            if pairs.iter().any(Path::holds) {
                pairs.retain(Path::holds);
            } else if !self.is_spent() {
                pairs = vec![Path::to(Row::concat(&row, &nulls), Fact::NoPartner(right, pairs))];
            }
            all.extend(
                pairs.into_iter().map_while(|end| self.follow(&path, end, |_, it| it.clone())),
            );
        }
        all
    }

    /// Notes the place that each wanted row has, or would have, among all the rows.
    fn top(
        &mut self,
        input: &'a Plan,
        order: &[SortKey],
        limit: u64,
        wanted: &Wanted,
    ) -> Vec<Path<'a>> {
        let mut paths = self.paths(input, wanted);
        let all = self.paths(input, &Wanted::new()).into_iter().filter(Path::holds);
        let all = BTreeSet::from_iter(all.flat_map(|it| it.row).map(|it| Ranked::new(order, it)));
        let all = Vec::from_iter(all);
        for path in &mut paths {
            let Some(row) = path.row.clone().map(|row| Ranked::new(order, row)) else { continue };
            let place = all.partition_point(|other| *other < row) as u64 + 1;
            path.facts.push(Rc::new(Fact::Place { place, limit }));
        }
        // A place among only some of the rows would be false.
        paths.retain(|_| !self.is_spent());
        paths
    }

    /// Has each path note the `conditions` that it fails, and if it is `thorough`, the others too.
    fn test_each(
        &mut self,
        paths: Vec<Path<'a>>,
        plan: &'a Plan,
        conditions: impl Iterator<Item = Expr>,
        thorough: bool,
    ) -> Vec<Path<'a>> {
        let conditions =
            Vec::from_iter(conditions.map(|it| Rc::new(it.on(self.replica.calendar()))));
        let price = Price::of(conditions.iter().map(|it| &**it));
        let values = FACT_VALUES * conditions.len();
        let paths = paths.into_iter().take_while(|path| self.pay(&price, path, values));
        paths.map(|path| path.test(plan, &conditions, thorough)).collect()
    }

    /// Carries each path on through `next`, of which `wanted_by` says what the path's row needs.
    fn continue_each(
        &mut self,
        paths: Vec<Path<'a>>,
        next: &'a Plan,
        wanted_by: impl Fn(&Row) -> Wanted,
        combine: impl Fn(&Row, &Row) -> Row,
    ) -> Vec<Path<'a>> {
        let mut longer = Vec::new();
        for path in paths {
            match path.row.as_ref().map(&wanted_by) {
                Some(wanted) => {
                    let ends = self.paths(next, &wanted);
                    longer.extend(
                        ends.into_iter().map_while(|end| self.follow(&path, end, &combine)),
                    );
                }
                None => longer.push(path),
            }
        }
        longer
    }

    fn look_up(&mut self, path: Path<'a>, tally: RelationId, key: &[Expr]) -> Option<Path<'a>> {
        let Some(row) = &path.row else { return Some(path) };
        let key = Expr::eval_key(&self.dated(key), row);
        let value = self.replica.look_up(tally, &key);
        let end = Path::to(Row::new([value.clone()]), Fact::Reads(tally, key, value));
        self.follow(&path, end, |row, value| Row::concat(row, value))
    }

    /// `start` followed by `end`, unless the search cannot pay for the copy.
    fn follow(
        &mut self,
        start: &Path<'a>,
        end: Path<'a>,
        combine: impl Fn(&Row, &Row) -> Row,
    ) -> Option<Path<'a>> {
        let size = |path: &Path| path.facts.len() + path.row.as_ref().map_or(0, |row| row.len());
        self.spend_values(size(start) + size(&end)).then(|| start.followed_by(end, combine))
    }

    fn dated(&self, expressions: &[Expr]) -> Vec<Expr> {
        expressions.iter().map(|it| it.on(self.replica.calendar())).collect()
    }

    /// Pays for some expressions on the row of `path`, and for so many `values` that it gains.
    fn pay(&mut self, price: &Price, path: &Path, values: usize) -> bool {
        path.row.as_ref().is_none_or(|row| self.budget.pay(price, row).is_ok())
            && self.spend_values(values)
    }

    fn spend_values(&mut self, values: usize) -> bool {
        self.budget.spend(0, (values * size_of::<Value>()) as u64).is_ok()
    }
}

/// One path for each group that has a member, and then the paths that nearly made another group.
fn fold<'a>(
    plan: &'a Plan,
    paths: Vec<Path<'a>>,
    group: &[usize],
    aggregates: &[Aggregate],
) -> Vec<Path<'a>> {
    let mut groups = BTreeMap::<Option<Key>, Vec<Path>>::new();
    if group.is_empty() {
        groups.insert(Some(Key::new([])), Vec::new());
    }
    for path in paths {
        let key = |row: &Row| Key::new(group.iter().map(|&column| row[column].clone()));
        let key = if group.is_empty() { Some(Key::new([])) } else { path.row.as_ref().map(key) };
        groups.entry(key).or_default().push(path);
    }
    let summarise = |(key, paths): (Option<Key>, Vec<Path<'a>>)| {
        let members: BTreeSet<_> =
            paths.iter().filter(|path| path.holds()).flat_map(|path| path.row.clone()).collect();
        match key.filter(|key| key.is_empty() || !members.is_empty()) {
            Some(key) => {
                let row = Row::concat(&key, &Fold::summarise(aggregates, &members));
                let fact = Fact::Sums { plan, row: row.clone(), members: members.len(), paths };
                vec![Path::to(row, fact)]
            }
            None => paths.into_iter().map(|path| Path { row: None, ..path }).collect(),
        }
    };
    groups.into_iter().flat_map(summarise).collect()
}

/// What is wanted of an input, given which of its columns each column of the output is.
fn passed_down(wanted: &Wanted, source: impl Fn(usize) -> Option<usize>) -> Wanted {
    wanted.iter().filter_map(|(at, value)| Some((source(*at)?, value.clone()))).collect()
}

fn has(row: &[Value], wanted: &Wanted) -> bool {
    wanted.iter().all(|(column, value)| row[*column] == *value)
}

/// A join's pair, as a test of the joined row.
fn equality((left, right): &(Expr, Expr), left_width: usize) -> Expr {
    let right = right.substitute(&|column| Expr::Column(left_width + column));
    Expr::binary(BinaryOp::Eq, left.clone(), right)
}
