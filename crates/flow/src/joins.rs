//! Joins that could stop a replica: those without a key, and those too large for its data.
//!
//! A join looks at each pair of rows with equal keys, and without a key at every pair. A product at
//! the top of a view is never built, so it is neither.
//!
//! A join that outgrows its room is suspended (`graph/room.rs`), and its views cannot be read until
//! it fits again. A new file is checked by deriving its views aside, within the same bounds. All
//! its views together get one room, which may double as they grow. Text that a view computes is bounded as a join is.

use std::{collections::BTreeSet, fmt, sync::Arc};

use crate::{
    App, Catalog, Plan, RelationId, Rows,
    graph::{Excess, Purpose, ROOM, proportion_bytes},
    inputs::tallies::Tallies,
    plan::Keys,
    read::Sorted,
    view::{cut::Cut, factors::Factors, maintained::Maintained, publication::Publication},
};

/// A join of a new file may take one of this many parts of its room, which leaves it some to grow.
const NEW_JOIN_PARTS: u64 = 2;
/// Beyond one of so many parts, every join is out of proportion.
const ANY_SIZE: u64 = u64::MAX;
/// New joins that take less than this together pass, whatever the old ones take.
const NEGLIGIBLE_BYTES: u64 = 1_000_000;

/// Names a join, for people.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinName {
    /// The view that it is in.
    pub view: String,
    /// The variables that its left side and its right side scan, each as `a` or `(a, b)`.
    /// Computed text has only the first.
    pub sides: [String; 2],
}

/// A join that has too many pairs, or gives too much. Its `Display` says which, with the sizes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LargeJoin {
    /// Which join it is.
    pub name: JoinName,
    /// Whether it has a key, which too many rows then share.
    pub has_key: bool,
    /// Whether it is no join, but the text that the view computes for each row of the first side.
    pub is_text: bool,
    /// Whether it passes the limit only together with what the other views take.
    pub is_with_others: bool,
    /// How many rows each side has.
    pub rows: [u64; 2],
    /// How many pairs it would look at.
    pub pairs: u64,
    /// How many it may.
    pub pairs_max: u64,
    /// About how much memory its rows may take. They take more, unless it has too many pairs.
    pub bytes_max: u64,
}

/// The views of a new application, and a copy of the data that they would read.
/// [`Replica::check_joins`](crate::Replica::check_joins) makes one, and any thread may run it.
pub struct JoinCheck {
    app: Arc<App>,
    /// The new ones first.
    trials: Vec<Trial>,
    catalog: Arc<Catalog>,
    tallies: Tallies,
}

/// One way in which edges would compute a view.
#[derive(Clone, Copy)]
struct Trial {
    view: RelationId,
    /// For devices. That pairs derivations, so equal rows count once for each.
    is_published: bool,
    /// Edges do not compute it already.
    is_new: bool,
}

impl App {
    /// The joins that compare every pair of rows, but for those with a side of at most one row.
    pub fn keyless_joins(&self) -> Vec<JoinName> {
        let mut found = Vec::new();
        for (view, _) in self.relations() {
            for join in parts_of(self, view).into_iter().filter(|plan| is_join(plan)) {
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
        let sides = [0, 1].map(|side| scanned_names(app, join.inputs()[side]));
        Self { view: app[view].name.clone(), sides }
    }
}

pub(crate) fn scanned_names(app: &App, plan: &Plan) -> String {
    let scanned = plan.scanned();
    let names = app.relations().filter(|(id, _)| scanned.contains(id));
    match &Vec::from_iter(names.map(|(_, variable)| variable.name.as_str()))[..] {
        [only] => (*only).to_owned(),
        several => format!("({})", several.join(", ")),
    }
}

impl LargeJoin {
    pub(crate) fn new(app: &App, view: RelationId, excess: Excess) -> Self {
        let Excess { plan, is_text, is_with_others, rows, size, room } = excess;
        let name = match is_text {
            true => JoinName {
                view: app[view].name.clone(),
                sides: [scanned_names(app, &plan), String::new()],
            },
            false => JoinName::new(app, view, &plan),
        };
        Self {
            name,
            has_key: has_key(&plan),
            is_text,
            is_with_others,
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
        let others = if self.is_with_others { " together with the other views" } else { "" };
        let limit = format!("the limit of {} MB{others}", self.bytes_max / 1_000_000);
        if self.is_text {
            return write!(
                f,
                "`{view}` computes text for {left_rows} rows of {left}, which passes {limit}"
            );
        }
        let how = if self.has_key { "on a key that many rows share" } else { "without a key" };
        let excess = match self.pairs > self.pairs_max {
            true => format!("over the limit of {pairs_max}"),
            false => format!("whose rows pass {limit}"),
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
        let mut trials = Vec::new();
        for (view, _) in app.relations().filter(|&(id, _)| is_bounded(&app, id)) {
            // A sliced view is read through a publication too.
            let is_published = app.reads_claims(view);
            trials.push(Trial { view, is_published, is_new: !app.reads_alike(old, view) });
            let is_new = !(app.keeps_state_of(old, view) && old.is_for_devices(view));
            trials.extend(app.is_for_devices(view).then_some(Trial {
                view,
                is_published: true,
                is_new,
            }));
        }
        trials.sort_by_key(|it| (!it.is_new, it.is_published));
        if !trials.iter().any(|it| it.is_new) {
            trials.clear();
        }
        let mut tallies = Tallies::new(&app);
        tallies.set_calendar(levels.calendar());
        for id in BTreeSet::from_iter(trials.iter().flat_map(|it| app.variables_of(it.view))) {
            for (key, level) in levels.get(id).into_iter().flat_map(|it| it.levels_from(&[])) {
                tallies.raise(id, key, level);
            }
        }
        Self { app, trials, catalog: catalog.clone(), tallies }
    }

    /// Fails at the first new join that is too large, alone or together with all the others.
    pub fn run(mut self) -> Result<(), LargeJoin> {
        let (app, catalog) = (&*self.app, &*self.catalog);
        let rows_of = |id| {
            let rows = Sorted::Table {
                table: catalog.table(app.stored_as(id)),
                relation: &app[id],
                census: None,
                closed: None,
            };
            Rows::of_variable(rows, app[id].columns.len())
        };
        // Each view may be in proportion to a table, and all of them together far out of it.
        let variables = self.trials.iter().flat_map(|it| app.variables_of(it.view));
        let proportion_of = |id| match self.tallies.get(id) {
            Some(tally) => proportion_bytes(
                Rows::of_variable(Sorted::Tally(tally), app[id].columns.len()).iter(),
            ),
            None => proportion_bytes(rows_of(id).iter()),
        };
        let proportions = BTreeSet::from_iter(variables).into_iter().map(proportion_of);
        let all_bytes_max = ROOM.bytes + proportions.sum::<u64>();
        let (mut all_bytes, mut any_new) = (0, None);
        let (mut total_bytes, mut last_new) = (0, None);
        for Trial { view, is_published, is_new } in self.trials {
            // The old views matter only beside a new one that is large, so most files skip them.
            if !is_new && last_new.is_none() && any_new.is_none() {
                break;
            }
            let tallies = &mut self.tallies;
            let (beyond, [taken, all_taken]) = if is_published {
                let trial = Publication::new(
                    app,
                    view,
                    Cut::of(app, view),
                    Purpose::Trial,
                    catalog,
                    tallies,
                );
                (
                    trial.join_beyond(NEW_JOIN_PARTS),
                    [NEW_JOIN_PARTS, ANY_SIZE].map(|it| trial.disproportion(it)),
                )
            } else {
                let trial =
                    Maintained::of_variables(app, &[view], Purpose::Trial, tallies, rows_of);
                (
                    trial.join_beyond(view, NEW_JOIN_PARTS),
                    [NEW_JOIN_PARTS, ANY_SIZE].map(|it| trial.disproportion(view, it)),
                )
            };
            if let Some(excess) = beyond.filter(|_| is_new) {
                return Err(LargeJoin::new(app, view, excess));
            }
            if let Some((bytes, largest)) = taken {
                total_bytes += bytes;
                if is_new {
                    last_new = Some(LargeJoin::new(app, view, largest));
                }
            }
            if let Some((bytes, largest)) = all_taken {
                all_bytes += bytes;
                if is_new && all_bytes > NEGLIGIBLE_BYTES {
                    any_new = Some(LargeJoin::new(app, view, largest));
                }
            }
            if let Some(join) = last_new.take_if(|_| total_bytes > ROOM.bytes) {
                return Err(LargeJoin { is_with_others: true, ..join });
            } else if let Some(join) = any_new.take_if(|_| all_bytes > all_bytes_max) {
                return Err(LargeJoin { is_with_others: true, bytes_max: all_bytes_max, ..join });
            }
        }
        Ok(())
    }
}

/// The plans that are computed for `view`.
fn parts_of(app: &App, view: RelationId) -> Vec<Arc<Plan>> {
    let (mut waiting, mut parts) = (Factors::of(app, view).plans, Vec::new());
    while let Some(plan) = waiting.pop() {
        waiting.extend(plan.inputs().into_iter().chain(plan.subqueries()).cloned());
        parts.push(plan);
    }
    parts
}

/// Whether `view` has a join, or computes text.
fn is_bounded(app: &App, view: RelationId) -> bool {
    let computes_text = |plan: &Plan| plan.kept_expressions(0).iter().any(|it| it.computes_text());
    parts_of(app, view).iter().any(|plan| is_join(plan) || computes_text(plan))
}

/// An intersection is a join whose key is the whole row.
fn is_join(plan: &Plan) -> bool {
    matches!(
        plan,
        Plan::Product { .. } | Plan::Join { .. } | Plan::LeftJoin { .. } | Plan::Intersect { .. }
    )
}

fn has_key(join: &Plan) -> bool {
    match join {
        Plan::Join { on, .. } | Plan::LeftJoin { on, .. } => !on.is_empty(),
        _ => matches!(join, Plan::Intersect { .. }),
    }
}
