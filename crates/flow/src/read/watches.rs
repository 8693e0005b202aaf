//! The relations that someone watches, and what has happened to each since the last step.
//!
//! Invariant: a row that comes and goes within a step leaves no trace, so a watcher sees a step
//! whole, however many passes it took. Cost: logarithmic for each change of a watched relation.

use std::collections::{BTreeMap, btree_map::Entry};

use super::changes::Net;
use crate::{
    Changes, RelationId, Row, Rows,
    graph::{Batch, Sign},
    inputs::tallies::{Rise, Tallies},
    view::{factors::Layout, maintained::Listener},
};

/// What has happened to each watched relation.
#[derive(Default)]
pub(crate) struct Watches(BTreeMap<RelationId, Watch>);

struct Watch {
    /// At the last step.
    form: Form,
    /// The net changes of each factor, as far as any has had some.
    nets: Vec<Net>,
}

/// How a relation's rows are kept. Changes are noted factor by factor, so they make sense only
/// between two steps at which it has the same factors.
#[derive(PartialEq)]
pub(crate) enum Form {
    NotHeld,
    Withheld,
    /// Equal to none that a relation has.
    Unknown,
    Factors(usize, Layout),
}

impl Form {
    pub fn of(rows: Option<&Rows>) -> Self {
        match rows {
            None => Self::NotHeld,
            Some(rows) if rows.are_withheld() => Self::Withheld,
            Some(rows) => Self::Factors(rows.factors.len(), rows.layout.clone()),
        }
    }
}

impl Watches {
    /// Watches `relation`, which now has this `form`, unless it is watched already.
    pub fn watch(&mut self, relation: RelationId, form: Form, tallies: &mut Tallies) {
        tallies.follow(relation);
        self.0.entry(relation).or_insert(Watch { form, nets: Vec::new() });
    }

    pub fn has(&self, relation: RelationId) -> bool {
        self.0.contains_key(&relation)
    }

    /// Stops watching the relations that fail `keeps`.
    pub fn retain(&mut self, keeps: impl Fn(RelationId) -> bool) {
        self.0.retain(|&relation, _| keeps(relation));
    }

    /// Notes what `rises` do to the rows of the watched tallies.
    pub fn levels_rose(&mut self, rises: &[Rise], tallies: &Tallies) {
        for (&relation, Watch { nets, .. }) in &mut self.0 {
            let mut changes = Batch::default();
            tallies.push_changes(relation, rises, &mut changes);
            record(nets, 0, &changes);
        }
    }

    /// The changes since this was last called. `read` gives a relation's rows now.
    pub fn take<'a>(
        &mut self,
        read: impl Fn(RelationId) -> Option<Rows<'a>>,
    ) -> Vec<(RelationId, Changes)> {
        let changes = |(&relation, watch): (&RelationId, &mut Watch)| {
            let (mut nets, rows) = (std::mem::take(&mut watch.nets), read(relation));
            let before = std::mem::replace(&mut watch.form, Form::of(rows.as_ref()));
            let rows = rows?;
            if before != watch.form && (before != Form::NotHeld || rows.are_withheld()) {
                return Some((relation, Changes::broken(&rows)));
            }
            if nets.is_empty() || rows.are_withheld() {
                return None;
            }
            nets.resize_with(rows.factors.len(), Net::new);
            Some((relation, Changes::new(&rows, &nets)?))
        };
        self.0.iter_mut().filter_map(changes).collect()
    }

    /// Notes that all of `rows` came, or went.
    pub fn note_all(&mut self, relation: RelationId, rows: &Rows, sign: Sign) {
        let Some(Watch { form, nets }) = self.0.get_mut(&relation) else { return };
        if rows.are_withheld() {
            // What its outputs hold goes unnoted, so no difference can be told after this.
            *form = Form::Unknown;
        }
        for (place, factor) in rows.factors.iter().enumerate() {
            let mut changes = Batch::default();
            factor.iter().for_each(|row| changes.push(row, sign));
            record(nets, place, &changes);
        }
    }
}

impl Listener for Watches {
    fn rows_changed(&mut self, relation: RelationId, factor: usize, changes: &Batch<Row>) {
        if let Some(Watch { nets, .. }) = self.0.get_mut(&relation) {
            record(nets, factor, changes);
        }
    }
}

fn record(nets: &mut Vec<Net>, factor: usize, changes: &Batch<Row>) {
    for (row, sign) in changes.iter() {
        nets.resize_with(nets.len().max(factor + 1), Net::new);
        // The rows are a set, so the changes of one row alternate, and a second undoes the first.
        match nets[factor].entry(row.clone()) {
            Entry::Vacant(entry) => _ = entry.insert(sign),
            Entry::Occupied(entry) => _ = entry.remove(),
        }
    }
}
