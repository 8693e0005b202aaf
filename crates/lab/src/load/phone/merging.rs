//! Merging a download's pieces into a light phone's copy of the view.
//!
//! Invariant: every byte of a piece is read and checked, or else hashed and found to be part of a
//! bundle that was. Every byte of a pack is decrypted and read as a piece, or else hashed and found
//! to be a part that was, under the same key. What fails its checks is not remembered, so it fails each time.

use std::sync::Arc;

use driftwood_protocol::download::{
    Bundle, DownloadError, Fetch, Field, Item, Part, Piece, Request,
};

use super::{
    bits::{Bits, SparseBits, digest},
    facts::{DotNumber, Numberer},
    memo::{Memo, Weigh},
};
use crate::load::{model::Wrong, run::Run, sabotage::Sabotage};

/// All that a phone has been sent, by the numbers of [`Facts`](super::Facts).
#[derive(Debug, Default)]
pub(super) struct Received<Set = Bits> {
    pub derivations: Set,
    pub dead: Set,
    /// The names of the payloads that it has.
    pub values: Set,
    pub bounds: Set,
    /// (loser, winner).
    pub shadows: Vec<(DotNumber, DotNumber)>,
}

/// What each bundle said, each part of a pack, and each pack.
pub(super) type Bundles = Memo<Received<SparseBits>>;

/// Reads and checks items.
pub(super) struct Reader<'a> {
    run: &'a Run,
    facts: Numberer<'a>,
    sabotage: Option<Sabotage>,
}

/// What the parts of a pack that a phone has had so far say, each with its name in [`Bundles`].
#[derive(Default)]
pub(super) struct Parts(Vec<(u128, Arc<Received<SparseBits>>)>);

impl Parts {
    /// Adds the next part of `fetch`. `false` if `part` is not that part.
    pub fn open(
        &mut self,
        run: &Run,
        sabotage: Option<Sabotage>,
        request: &Request,
        fetch: &Fetch,
        part: &[u8],
    ) -> Result<bool, Wrong> {
        // Unlike `digest`, this one finds the processor's wider instructions as it runs.
        let content = twox_hash::XxHash3_128::oneshot(part);
        let (memo, start) = (&run.shelf.bundles, fetch.range().start);
        let name = digest((content, fetch.key(), start, fetch.part_hash(), sabotage.is_some()));
        if let Some(said) = memo.get(name) {
            self.0.push((name, said));
            return Ok(true);
        }
        let piece = match fetch.clone().open(part) {
            Err(DownloadError::WrongPart) => return Ok(false),
            piece => piece?,
        };
        let mut said = Received::default();
        Reader::new(run, sabotage).merge(&Piece::decode(request, &piece)?, &mut said)?;
        self.0.push((name, memo.keep(name, Arc::new(said.sparse()))));
        Ok(true)
    }

    /// What they say together. Each part has a few bits of nearly every word, so this is far shorter than they are.
    pub fn joined(self, run: &Run) -> Arc<Received<SparseBits>> {
        let names = Vec::from_iter(self.0.iter().map(|&(name, _)| name));
        run.shelf.bundles.get_or(digest(names), || {
            let mut all = Received::default();
            self.0.iter().for_each(|(_, said)| all.add(said));
            all.sparse()
        })
    }
}

impl<'a> Reader<'a> {
    pub fn new(run: &'a Run, sabotage: Option<Sabotage>) -> Self {
        Self { run, facts: run.facts.numberer(), sabotage }
    }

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
            Item::RemovedDots(run) => facts.run(run, |dots| into.dead.insert_all(dots))?,
            Item::Value { name, value } => {
                into.values.insert(facts.value(plan, model, name, value)?);
            }
            Item::Derivation { carrier: 0, row, support } => {
                into.derivations.insert(facts.derivation(model, row, support)?);
            }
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
    pub fn add(&mut self, more: &Received<SparseBits>) {
        self.derivations.add(&more.derivations);
        self.dead.add(&more.dead);
        self.values.add(&more.values);
        self.bounds.add(&more.bounds);
        self.shadows.extend(&more.shadows);
    }

    fn sparse(self) -> Received<SparseBits> {
        let [derivations, dead, values, bounds] =
            [self.derivations, self.dead, self.values, self.bounds].map(|set| set.sparse());
        Received { derivations, dead, values, bounds, shadows: self.shadows }
    }
}

impl Weigh for Received<SparseBits> {
    const BUDGET_BYTES: usize = 256 << 20;

    fn bytes(&self) -> usize {
        let sets = [&self.derivations, &self.dead, &self.values, &self.bounds];
        sets.map(SparseBits::bytes).iter().sum::<usize>() + size_of_val(&*self.shadows)
    }
}
