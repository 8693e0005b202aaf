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
    view::maintained::Listener,
};

/// For each watched relation, the net changes of each factor that has had any.
#[derive(Default)]
pub(crate) struct Watches(BTreeMap<RelationId, Vec<Net>>);

impl Watches {
    pub fn watch(&mut self, relation: RelationId, tallies: &mut Tallies) {
        tallies.follow(relation);
        self.0.entry(relation).or_default();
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
        for (&relation, nets) in &mut self.0 {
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
        let changes = |(&relation, nets): (&RelationId, &mut Vec<Net>)| {
            let mut nets = std::mem::take(nets);
            let rows = read(relation)?;
            nets.resize_with(rows.factors.len(), Net::new);
            Some((relation, Changes::new(&rows, &nets)?))
        };
        self.0.iter_mut().filter(|(_, nets)| !nets.is_empty()).filter_map(changes).collect()
    }

    /// Notes that all of `rows` came, or went.
    pub fn note_all(&mut self, relation: RelationId, rows: &Rows, sign: Sign) {
        let Some(nets) = self.0.get_mut(&relation) else { return };
        for (place, factor) in rows.factors.iter().enumerate() {
            let mut changes = Batch::default();
            factor.iter().for_each(|row| changes.push(row, sign));
            record(nets, place, &changes);
        }
    }
}

impl Listener for Watches {
    fn rows_changed(&mut self, relation: RelationId, factor: usize, changes: &Batch<Row>) {
        if let Some(nets) = self.0.get_mut(&relation) {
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
