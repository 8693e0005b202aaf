//! Merging a download's pieces into a light phone's copy of the view.
//!
//! Invariant: every byte of a piece is read and checked, or else hashed and found to be part of a
//! bundle that was. A bundle that fails its checks is not remembered, so it fails each time.

use std::sync::Arc;

use driftwood_protocol::download::{Bundle, Field, Item, Part, Piece};

use super::{
    bits::{Bits, SparseBits},
    facts::{DotNumber, Numberer},
    memo::{Memo, Weigh},
};
use crate::load::{model::Wrong, run::Run, sabotage::Sabotage};

/// All that a phone has been sent, by the numbers of [`Facts`](super::Facts).
#[derive(Debug, Default)]
pub(super) struct Received<Set = Bits> {
    pub derivations: Set,
    pub exclusions: Set,
    pub dead: Set,
    /// The names of the payloads that it has.
    pub values: Set,
    pub bounds: Set,
    /// (loser, winner).
    pub shadows: Vec<(DotNumber, DotNumber)>,
}

/// What each bundle said.
pub(super) type Bundles = Memo<Received<SparseBits>>;

/// Reads and checks items.
pub(super) struct Reader<'a> {
    pub run: &'a Run,
    pub facts: Numberer<'a>,
    pub sabotage: Option<Sabotage>,
}

impl Reader<'_> {
    pub fn merge(&mut self, piece: &Piece<'_>, into: &mut Received) -> Result<(), Wrong> {
        piece.walk(|part| {
            self.facts.give_way();
            match part {
                Part::Item(item) => self.take(item, into),
                Part::Bundle(bundle) => self.recall(bundle).map(|said| into.add(&said)),
            }
        })
    }

    fn recall(&mut self, bundle: Bundle<'_, '_>) -> Result<Arc<Received<SparseBits>>, Wrong> {
        let memo = &self.run.shelf.bundles;
        // Sabotage changes what a bundle says.
        let digest = bundle.digest() ^ u128::from(self.sabotage.is_some());
        if let Some(said) = memo.get(digest) {
            return Ok(said);
        }
        let (mut said, mut outcome) = (Received::default(), Ok(()));
        bundle.visit(|item| {
            if outcome.is_ok() {
                self.facts.give_way();
                outcome = self.take(item, &mut said);
            }
        })?;
        outcome.map(|()| memo.keep(digest, Arc::new(said.sparse())))
    }

    fn take(&mut self, item: Item<'_, '_>, into: &mut Received) -> Result<(), Wrong> {
        match self.sabotage {
            Some(sabotage) => sabotage.item(item, |item| self.check(item, into)),
            None => self.check(item, into),
        }
    }

    fn check(&mut self, item: Item<'_, '_>, into: &mut Received) -> Result<(), Wrong> {
        let (facts, Run { plan, model, .. }) = (&mut self.facts, self.run);
        match item {
            Item::Deaths(run) => facts.run(run, |dots| into.dead.insert_all(dots))?,
            Item::Value { name, value } => {
                into.values.insert(facts.value(plan, model, name, value)?);
            }
            Item::Derivation { carrier: 0, row, support } => {
                into.derivations.insert(facts.derivation(model, row, support)?);
            }
            Item::Derivation {
                carrier: 1,
                row: &[Field::Bool(is_presence_first)],
                support: &[first, second],
            } => {
                let (presence, update) =
                    if is_presence_first { (first, second) } else { (second, first) };
                into.exclusions.insert(facts.exclusion(presence, update));
            }
            // Only a phone that crosses a partition reads the labels of caps.
            Item::Derivation { carrier: 2, row: [_, _, _], support: [_, _] } => {}
            Item::Shadow { loser, winner } => {
                into.shadows.push((facts.dot(loser), facts.dot(winner)));
            }
            Item::Bound { key: &[Field::Int(id)], level, .. } => {
                into.bounds.insert(facts.bound(model.campaign(id)?, level.up));
            }
            _ => return Err(Wrong(format!("{item:?} is no part of the view"))),
        }
        Ok(())
    }
}

impl Received {
    fn add(&mut self, more: &Received<SparseBits>) {
        self.derivations.add(&more.derivations);
        self.exclusions.add(&more.exclusions);
        self.dead.add(&more.dead);
        self.values.add(&more.values);
        self.bounds.add(&more.bounds);
        self.shadows.extend(&more.shadows);
    }

    fn sparse(self) -> Received<SparseBits> {
        let [derivations, exclusions, dead, values, bounds] =
            [self.derivations, self.exclusions, self.dead, self.values, self.bounds]
                .map(|set| set.sparse());
        Received { derivations, exclusions, dead, values, bounds, shadows: self.shadows }
    }
}

impl Weigh for Received<SparseBits> {
    const BUDGET_BYTES: usize = 256 << 20;

    fn bytes(&self) -> usize {
        let sets = [&self.derivations, &self.exclusions, &self.dead, &self.values, &self.bounds];
        sets.map(SparseBits::bytes).iter().sum::<usize>() + size_of_val(&*self.shadows)
    }
}
