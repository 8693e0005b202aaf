//! Joins that could stop a replica: those without a key, and those too large for its data.
//!
//! A join looks at each pair of rows with equal keys, and without a key at every pair. A product at
//! the top of a view is never built, so it is neither.
//!
//! A join that outgrows its room is suspended (`graph/room.rs`), and its views cannot be read until
//! it fits again. A new file is checked by deriving its views aside, within the same bounds.

use std::{collections::BTreeSet, fmt, sync::Arc};

use crate::{
    App, Catalog, Plan, RelationId, Rows,
    graph::{Excess, Purpose},
    inputs::tallies::Tallies,
    plan::Keys,
    read::Sorted,
    view::{factors::Factors, maintained::Maintained, publication::Publication},
};

/// A join of a new file may take one of this many parts of its room, which leaves it some to grow.
const NEW_JOIN_PARTS: u64 = 2;

/// Names a join, for people.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinName {
    /// The view that it is in.
    pub view: String,
    /// The variables that its left side and its right side scan, each as `a` or `(a, b)`.
    pub sides: [String; 2],
}

/// A join that has too many pairs, or gives too much. Its `Display` says which, with the sizes.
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
    /// About how much memory its rows may take. They take more, unless it has too many pairs.
    pub bytes_max: u64,
}

/// The views that a new application adds, changes or opens to devices, and a copy of the data that they would read.
/// [`Replica::check_joins`](crate::Replica::check_joins) makes one, and any thread may run it.
pub struct JoinCheck {
    app: Arc<App>,
    /// Those that edges would derive anew.
    changed: Vec<RelationId>,
    /// Those that they would publish anew. That pairs derivations, so equal rows count once for each.
    published: Vec<RelationId>,
    catalog: Arc<Catalog>,
    tallies: Tallies,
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

impl LargeJoin {
    pub(crate) fn new(app: &App, view: RelationId, excess: Excess) -> Self {
        let Excess { plan, rows, size, room } = excess;
        let (name, has_key) = (JoinName::new(app, view, &plan), has_key(&plan));
        Self {
            name,
            has_key,
            rows,
            pairs: size.pairs,
            pairs_max: room.pairs,
            bytes_max: room.bytes,
        }
    }
}

impl fmt::Display for LargeJoin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let JoinName { view, sides: [left, right] } = &self.name;
        let [left_rows, right_rows, pairs, pairs_max] =
            [self.rows[0], self.rows[1], self.pairs, self.pairs_max].map(with_commas);
        let how = if self.has_key { "on a key that many rows share" } else { "without a key" };
        let excess = match self.pairs > self.pairs_max {
            true => format!("over the limit of {pairs_max}"),
            false => format!("whose rows pass the limit of {} MB", self.bytes_max / 1_000_000),
        };
        write!(
            f,
            "`{view}` joins {left_rows} rows of {left} with {right_rows} rows of {right} {how}. \
             That is {pairs} pairs, {excess}"
        )
    }
}

fn with_commas(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", with_commas(number / 1000), number % 1000),
    }
}

impl JoinCheck {
    pub(crate) fn new(app: Arc<App>, old: &App, catalog: &Arc<Catalog>, levels: &Tallies) -> Self {
        let views =
            || app.relations().map(|(id, _)| id).filter(|&id| !joins_of(&app, id).is_empty());
        let changed = Vec::from_iter(views().filter(|&id| !app.reads_alike(old, id)));
        let was_published = |id| old.has_edition(app.edition(id)) && old.is_for_devices(id);
        let published =
            Vec::from_iter(views().filter(|&id| app.is_for_devices(id) && !was_published(id)));
        let mut tallies = Tallies::new(&app);
        for id in BTreeSet::from_iter(changed.iter().flat_map(|&view| app.variables_of(view))) {
            for (key, level) in levels.get(id).into_iter().flat_map(|it| it.levels_from(&[])) {
                tallies.raise(id, key, level);
            }
        }
        Self { app, changed, published, catalog: catalog.clone(), tallies }
    }

    /// Fails at the first join that is too large.
    pub fn run(mut self) -> Result<(), LargeJoin> {
        let (app, catalog) = (&*self.app, &*self.catalog);
        let refuse = |view, excess| Err(LargeJoin::new(app, view, excess));
        let rows_of = |id| {
            let rows = Sorted::Table { table: catalog.table(id), relation: &app[id], census: None };
            Rows::of_variable(rows, app[id].columns.len())
        };
        for &view in &self.changed {
            let derived =
                Maintained::of_variables(app, &[view], Purpose::Trial, &mut self.tallies, rows_of);
            derived.join_beyond(view, NEW_JOIN_PARTS).map_or(Ok(()), |it| refuse(view, it))?;
        }
        for &view in &self.published {
            let publication =
                Publication::new(app, view, Purpose::Trial, catalog, &mut self.tallies);
            publication.join_beyond(NEW_JOIN_PARTS).map_or(Ok(()), |it| refuse(view, it))?;
        }
        Ok(())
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
