//! A random history, as plain data. Any part of one is a history too, so failures can be shrunk.

use std::fmt;

use driftwood_flow::{App, Edit, Key, Plan, RelationId, Row};
use driftwood_lattice::Level;
use rand::RngExt as _;

use super::{
    dice::Dice,
    graphs::draw_views,
    schema::{self, View},
};

/// The replicas that hold the inputs. Each has one author.
pub const REPLICAS: usize = 3;

/// Some views, and what happens to the replicas that maintain them.
#[derive(Clone)]
pub struct History {
    /// Fixes the authors' ids, and the order in which view states travel.
    pub seed: u64,
    pub optimised: bool,
    pub views: Vec<View>,
    /// What happens, and at which replica.
    pub events: Vec<(usize, Event)>,
}

/// Something that happens at a replica.
#[derive(Clone, Debug)]
pub enum Event {
    /// One transaction.
    Edit(Vec<Edit>),
    Raise(RelationId, Key, Level),
    /// Deltas arrive in one batch. Each number says how many transactions ago one was made.
    Deliver(Vec<usize>),
    /// Another replica sends what this one has not seen.
    Repair {
        from: usize,
    },
    /// Another replica sends its whole state.
    Copy {
        from: usize,
    },
    /// The replica starts to publish the view at this place, or sends its whole state again.
    Publish(usize),
    /// The replica starts to maintain the view at this place, if it did not.
    Watch(usize),
    /// The replica steps, and everything is checked.
    Step,
}

impl History {
    pub fn draw(seed: u64) -> Self {
        let mut dice = Dice::new(seed);
        let variables = schema::app(seed, &[], false);
        let views = draw_views(&mut dice, &variables, schema::TOP_SEEDS.contains(&seed));
        let mut history = Self { seed, optimised: seed % 2 == 1, views, events: Vec::new() };
        let used = history.variables();

        let step_share = dice.one_of(&[0.2, 0.6, 1.0]);
        for _ in 0..dice.random_range(20..90) {
            let at = dice.random_range(0..REPLICAS);
            let from = (at + dice.random_range(1..REPLICAS)) % REPLICAS;
            let event = match dice.random_range(0..25) {
                0..13 => draw_write(&mut dice, &variables, &used),
                13..19 => Event::Deliver(dice.several(1..=3, |dice| dice.random_range(0..8))),
                19 | 20 => Event::Repair { from },
                21 => Event::Copy { from },
                22 => Event::Watch(dice.random_range(0..history.views.len())),
                _ => Event::Publish(dice.random_range(0..history.views.len())),
            };
            history.events.push((at, event));
            history.events.extend(dice.random_bool(step_share).then_some((at, Event::Step)));
        }
        history
    }

    /// Each variable, as often as the views read it.
    pub fn variables(&self) -> Vec<RelationId> {
        let mut used = Vec::new();
        self.views.iter().for_each(|(plan, _)| variables_of(plan, &mut used));
        used
    }

    /// A history that still `fails`, and from which no one view or event can be taken.
    pub fn shrink(mut self, fails: impl Fn(&Self) -> bool) -> Self {
        loop {
            let size = self.views.len() + self.events.len();
            self.drop_needless(&fails, |history| &mut history.views);
            self.drop_needless(&fails, |history| &mut history.events);
            if size == self.views.len() + self.events.len() {
                return self;
            }
        }
    }

    fn drop_needless<T>(
        &mut self,
        fails: impl Fn(&Self) -> bool,
        list: fn(&mut Self) -> &mut Vec<T>,
    ) {
        for place in (0..list(self).len()).rev() {
            let item = list(self).remove(place);
            if !fails(self) {
                list(self).insert(place, item);
            }
        }
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "seed {}, optimised: {}", self.seed, self.optimised)?;
        self.views.iter().try_for_each(|view| writeln!(f, "  view {view:?}"))?;
        self.events.iter().try_for_each(|(at, event)| writeln!(f, "  at {at}: {event:?}"))
    }
}

fn variables_of(plan: &Plan, used: &mut Vec<RelationId>) {
    if let Plan::Scan(variable) | Plan::Lookup { tally: variable, .. } = plan {
        used.push(*variable);
    }
    for input in plan.inputs() {
        variables_of(input, used);
    }
}

fn draw_write(dice: &mut Dice, app: &App, used: &[RelationId]) -> Event {
    let variable = dice.one_of(used);
    if let Some(kind) = app[variable].tally_kind() {
        return Event::Raise(variable, Key::new(dice.key(&app[variable])), dice.level(kind));
    }
    let mut edits = vec![draw_edit(dice, app, variable)];
    while dice.random_bool(0.25) {
        let other = dice.one_of(used);
        edits.extend(app[other].tally_kind().is_none().then(|| draw_edit(dice, app, other)));
    }
    Event::Edit(edits)
}

fn draw_edit(dice: &mut Dice, app: &App, table: RelationId) -> Edit {
    let relation = &app[table];
    let key = dice.key(relation);
    let cells = relation.columns.iter().enumerate().skip(relation.key_len);
    let mut columns: Vec<_> = cells.map(|(i, it)| (i, dice.value(it.ty, it.nullable))).collect();
    match dice.random_range(0..10) {
        0..4 if !columns.is_empty() => {
            let surely = dice.random_range(relation.key_len..relation.columns.len());
            columns.retain(|(i, _)| *i == surely || dice.random_bool(0.3));
            Edit::Update { table, key: Key::new(key), columns }
        }
        4 | 5 => Edit::Delete { table, key: Key::new(key) },
        _ => {
            let row: Vec<_> = key.into_iter().chain(columns.into_iter().map(|it| it.1)).collect();
            Edit::Insert { table, row: Row::new(row) }
        }
    }
}
