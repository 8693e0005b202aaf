//! The first rows of a tally whose keys only move forward, as the scores of a leaderboard do.
//!
//! A key that has been passed can come back only by rising itself. So the first K rows of two states
//! merged are among the first K of each: they are a lattice, and a holder needs no other key.
//!
//! Invariant: a key leads if fewer than `limit` keys of its group come before it.
//! Cost: logarithmic in the limit for each rise, and memory for the leaders alone.

use std::collections::BTreeSet;

use driftwood_lattice::Level;
use foldhash::HashMap;
use serde::Serialize;

use crate::{
    Aggregate, App, Expr, Key, Plan, RelationId, Row, SortKey, TallyKind,
    plan::{Keys, Ranked},
};

/// Which keys of a tally an operator can show.
#[derive(Clone, PartialEq, Serialize)]
pub(crate) struct Ranking {
    pub tally: RelationId,
    kind: TallyKind,
    /// On the key. Other keys never lead.
    conditions: Vec<Expr>,
    /// Of the key. Each group has its own leaders, so a reader may take or leave whole groups.
    group: Vec<Expr>,
    /// What is sorted, over the tally's row.
    columns: Vec<Expr>,
    order: Vec<SortKey>,
    limit: u64,
}

/// The keys that lead now.
pub(crate) struct Leaders {
    ranking: Ranking,
    groups: HashMap<Key, BTreeSet<(Ranked, Key)>>,
}

/// What a rise has done for a key that leads after it.
pub(crate) struct Lead {
    /// It did not lead before.
    pub is_new: bool,
    /// The key that leads no more.
    pub passed: Option<Key>,
}

impl Ranking {
    /// That of a top, a maximum or a minimum, if it reads one tally and no rise sets a row back.
    pub fn of(plan: &Plan, app: &App) -> Option<Self> {
        let (input, group, order, limit) = match plan {
            Plan::Top { input, order, limit } => (input, &[][..], order.clone(), *limit),
            Plan::Fold { input, group, aggregates } => {
                let [aggregate @ (Aggregate::Max(column) | Aggregate::Min(column))] =
                    aggregates[..]
                else {
                    return None;
                };
                let is_descending = aggregate == Aggregate::Max(column);
                (input, &group[..], vec![SortKey { column, is_descending, nulls_first: false }], 1)
            }
            _ => return None,
        };
        let (mut below, columns) = match &**input {
            Plan::Map { input, columns } => (input, columns.clone()),
            _ => (input, (0..input.width(app)).map(Expr::Column).collect()),
        };
        let mut conditions = Vec::new();
        while let Plan::Filter { input, condition } = &**below {
            conditions.extend(condition.conjuncts().into_iter().cloned());
            below = input;
        }
        let Plan::Scan(tally) = **below else { return None };
        let (kind, value) = (app[tally].tally_kind()?, app[tally].key_len);
        let is_fixed = |it: &Expr| !it.columns().contains(&value);

        let mut group = Vec::from_iter(group.iter().map(|&at| columns[at].clone()));
        let is_supported = !matches!(kind, TallyKind::PnCounter | TallyKind::Set)
            && conditions.iter().chain(&group).all(is_fixed)
            && !columns.iter().any(Expr::reads_today);
        // Only the reader knows its claims, its date, and which days it has closed.
        let of_reader = conditions.extract_if(.., |it| it.reads_claims() || it.reads_today());
        let day = app[tally].is_partitioned().then_some(0);
        let chosen = BTreeSet::from_iter(of_reader.flat_map(|it| it.columns()).chain(day));
        group.extend(chosen.into_iter().map(Expr::Column));

        // A row keeps its place unless its value decides that, and then a rise must move it forward.
        let (mut compared, mut keys) = (Vec::new(), order.clone());
        if matches!(plan, Plan::Top { .. }) {
            keys.extend((0..columns.len()).map(SortKey::of_tie));
        }
        let has_key = |found: &[Expr]| (0..value).all(|at| found.contains(&Expr::Column(at)));
        let deciding = keys.iter().find(|key| {
            compared.push(columns[key.column].clone());
            !is_fixed(&columns[key.column]) || has_key(&compared)
        });
        let only_gains = deciding.is_none_or(|key| {
            let column = &columns[key.column];
            is_fixed(column)
                || *column == Expr::Column(value) && key.is_descending == (kind != TallyKind::Min)
        });
        // Two keys that came to give one row would make room for a key that has not risen.
        let keeps_keys = limit == 1 || {
            let mut fixed = Vec::from_iter(columns.iter().filter(|it| is_fixed(it)).cloned());
            fixed.extend_from_slice(&group);
            let known = 0..fixed.len();
            fixed.extend((0..value).map(Expr::Column));
            Keys::of(&below.clone().filter(conditions.clone()).map(fixed), app).is_key(known)
        };
        (is_supported && only_gains && keeps_keys).then_some(Self {
            tally,
            kind,
            conditions,
            group,
            columns,
            order,
            limit,
        })
    }

    /// Such as "the first 10 by score DESC for each league", given the `names` of the tally's columns.
    pub fn show(&self, names: &[String]) -> String {
        let sorted = Vec::from_iter(self.columns.iter().map(|it| it.show(names)));
        let mut text = format!("the first {}", self.limit);
        if !self.order.is_empty() {
            text += &format!(" by {}", SortKey::show_list(&self.order, &sorted));
        }
        if !self.group.is_empty() {
            text += &format!(" for each {}", Expr::show_list(&self.group, names));
        }
        text
    }

    fn entry(&self, key: &Key, level: Level) -> (Ranked, Key) {
        let row = Row::concat(key, &[self.kind.value(level)]);
        (Ranked::new(&self.order, Expr::eval_row(&self.columns, &row)), key.clone())
    }
}

impl Leaders {
    pub fn new(ranking: Ranking) -> Self {
        Self { ranking, groups: HashMap::default() }
    }

    /// Takes in a rise, or with the bottom as `before`, a key that is met for the first time.
    pub fn rise(&mut self, key: &Key, before: Level, after: Level) -> Option<Lead> {
        let ranking = &self.ranking;
        ranking.conditions.iter().all(|condition| condition.holds(key)).then_some(())?;
        let leaders = self.groups.entry(Expr::eval_key(&ranking.group, key)).or_default();
        let is_new = before == Level::default() || !leaders.remove(&ranking.entry(key, before));
        let entry = ranking.entry(key, after);
        let is_full = leaders.len() as u64 >= ranking.limit;
        if is_full && leaders.last().is_none_or(|last| entry > *last) {
            return None;
        }

        leaders.insert(entry);
        let passed = is_full.then(|| leaders.pop_last()).flatten();
        Some(Lead { is_new, passed: passed.map(|(_, key)| key) })
    }

    /// Whether `key`, which is at `level`, leads.
    pub fn has(&self, key: &Key, level: Level) -> bool {
        let leaders = self.groups.get(&Expr::eval_key(&self.ranking.group, key));
        leaders.is_some_and(|it| it.contains(&self.ranking.entry(key, level)))
    }
}
