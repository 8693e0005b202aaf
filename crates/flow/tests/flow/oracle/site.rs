//! One replica, its model, and the holders that follow it in order.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context as _, Result, ensure};
use driftwood_flow::{App, Author, Catalog, Definition, Edit, RelationId, Replica, Row, ViewState};
use driftwood_lattice::{Actor, Lattice as _};
use serde::{Serialize, de::DeserializeOwned};

use super::{
    dice::Dice,
    holders::Follower,
    model::{Inputs, Operations},
    reads::{Checker, Mirrors},
    why::check_why,
};

/// A replica of the inputs.
pub struct Site {
    pub replica: Replica,
    /// What the replica should know.
    pub inputs: Inputs,
    /// Every state and delta that it has published.
    pub published: Vec<(RelationId, ViewState)>,
    /// For each published view, a holder of it alone, so that no other view's bounds can help it.
    pub followers: BTreeMap<RelationId, Follower>,
    /// A holder of the published variables, which computes the views itself.
    computer: Follower,
    author: Author,
    /// The model's names for operations: unique, and growing.
    edits_made: usize,
    maintained: BTreeSet<RelationId>,
    mirrors: Mirrors,
}

impl Site {
    /// A site that maintains these relations from the start.
    pub fn new(replica: Replica, author: u128, maintained: BTreeSet<RelationId>) -> Self {
        Self {
            computer: Follower::new(replica.app()),
            replica,
            inputs: Inputs::default(),
            published: Vec::new(),
            followers: BTreeMap::new(),
            author: Author::new(author),
            edits_made: 0,
            maintained,
            mirrors: Mirrors::default(),
        }
    }

    /// Makes a transaction, unless both the replica and the model refuse it.
    pub fn edit(&mut self, edits: &[Edit]) -> Result<Option<(Catalog, Operations)>> {
        let app = Arc::clone(self.replica.app());
        let mut after = self.inputs.clone();
        let allowed = edits.iter().all(|edit| {
            self.edits_made += 1;
            after.edit(&app, (self.actor(&app, edit), self.edits_made), edit).is_some()
        });
        let before = self.replica.catalog().clone();
        let prepared = self.replica.prepare(&mut self.author, edits);
        ensure!(*self.replica.catalog() == before, "preparing a transaction changed the replica");
        ensure!(prepared.is_ok() == allowed, "allowed: {allowed}, but prepared {prepared:?}");
        let Ok(delta) = prepared else { return Ok(None) };

        let mut operations = after.operations.clone();
        operations.retain(|stamp, _| !self.inputs.operations.contains_key(stamp));
        self.inputs = after;
        self.merge(&delta)?;
        Ok(Some((delta, operations)))
    }

    /// The one thing that the model takes from the engine: how authors rank when they conflict.
    fn actor(&self, app: &App, edit: &Edit) -> Actor {
        let table = edit.table();
        let row = Row::new(app[table].columns.iter().map(|it| Dice::new(0).value(it.ty, false)));
        let probe = self.replica.prepare(&mut self.author.clone(), &[Edit::Insert { table, row }]);
        probe.expect("an insert is allowed").seen().runs().next().expect("it has a dot").actor
    }

    /// Merges a catalog, as it would come from the network.
    pub fn merge(&mut self, delta: &Catalog) -> Result<()> {
        let delta = over_the_wire(delta)?;
        delta.check(self.replica.app())?;
        let before = self.replica.catalog().clone();
        let changed = self.replica.merge(&delta);
        ensure!(*self.replica.catalog() == before.joined(&delta), "a merge is not the join");
        ensure!(changed == (*self.replica.catalog() != before), "a merge wrongly says {changed}");
        Ok(())
    }

    /// Publishes the whole state of a relation, and from now on its deltas.
    pub fn publish(&mut self, relation: RelationId) -> Result<()> {
        let state = self.replica.publish(relation);
        self.forward(relation, state)
    }

    /// Steps, and then starts to maintain and watch a view, if it did not.
    pub fn watch(&mut self, view: RelationId, checker: &mut Checker<'_>) -> Result<()> {
        self.step(checker)?;
        checker.reached.note("a view is first maintained late", self.maintained.insert(view));
        self.replica.watch(view);
        self.mirrors.begin(view, &checker.expected(&self.inputs, view)?);
        Ok(())
    }

    /// Steps the replica and its followers, and checks all that they show.
    pub fn step(&mut self, checker: &mut Checker<'_>) -> Result<()> {
        let step = self.replica.step();
        self.mirrors.replay(&step.changes)?;
        for (relation, delta) in step.deltas {
            ensure!(delta != ViewState::default(), "{relation:?} has an empty delta");
            self.forward(relation, delta)?;
        }
        self.computer.step()?;
        for relation in checker.relations.clone() {
            let name = checker.app[relation].name.clone();
            let expected = checker.expected(&self.inputs, relation)?;
            if self.maintained.contains(&relation) {
                checker
                    .check(relation, &self.replica.read(relation), &expected, &self.mirrors)
                    .with_context(|| format!("{name} on the replica"))?;
                check_why(&self.replica, relation, &expected, checker.reached)
                    .with_context(|| format!("{name} on the replica"))?;
                if self.mirrors.begin(relation, &expected) {
                    self.replica.watch(relation);
                }
            }
            if let Some(follower) = self.followers.get_mut(&relation) {
                follower.step()?;
                (follower.check(checker, relation, &expected))
                    .with_context(|| format!("{name} on a holder that follows in order"))?;
            }
            if self.computer.holds_any() {
                (self.computer.check(checker, relation, &expected))
                    .with_context(|| format!("{name} on a holder of the variables"))?;
            }
        }
        Ok(())
    }

    fn forward(&mut self, relation: RelationId, state: ViewState) -> Result<()> {
        let app = self.replica.app();
        let follower = match app[relation].definition {
            Definition::View(_) => {
                self.followers.entry(relation).or_insert_with(|| Follower::new(app))
            }
            _ => &mut self.computer,
        };
        let received = over_the_wire(&state)?;
        received.check(app, relation)?;
        follower.merge(relation, &received)?;
        self.published.push((relation, state));
        Ok(())
    }
}

fn over_the_wire<T: Serialize + DeserializeOwned>(value: &T) -> Result<T> {
    Ok(postcard::from_bytes(&postcard::to_stdvec(value)?)?)
}
