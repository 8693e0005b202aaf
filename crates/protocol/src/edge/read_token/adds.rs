//! The adds that a token stands for, so that the tokens of concurrent writes add up.
//!
//! Each add is listed with a *prior*: a total of its cell from before it was stamped. Of any group of adds, the
//! prior of the one that was stamped first counts none. So the least prior and all the amounts are a lower bound.
//!
//! Cost: 24 bytes and the key for each add, of the last few.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ReadToken;
use crate::{Cell, batch::BatchId, stored, wire};

const BYTES_MAX: usize = 4 << 10;

/// The latest last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Adds(Vec<Add>);

/// Its numbers have a fixed width, so that the token's length does not tell them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Add {
    cell: Cell,
    /// A hash of its batch's name. A stamp may be committed any number of times.
    write: [u8; 8],
    prior: [u8; 8],
    amount: [u8; 8],
}

impl Adds {
    /// Those of one write, each with its cell, its amount, and a total that has it on top of its prior.
    pub fn of_write(batch: BatchId, adds: impl Iterator<Item = (Cell, u64, u64)>) -> Self {
        let write = xxh3_64(&stored::encode(&batch.stamps())).to_le_bytes();
        let add = |(cell, amount, level): (Cell, u64, u64)| {
            let prior = level.saturating_sub(amount).to_le_bytes();
            Add { cell, write, prior, amount: amount.to_le_bytes() }
        };
        let adds = Self(adds.take(ReadToken::LEVELS_MAX + 1).map(add).collect());
        if adds.fits() { adds } else { Self::default() }
    }

    pub fn fits(&self) -> bool {
        self.0.len() <= ReadToken::LEVELS_MAX && wire::size(self) <= BYTES_MAX
    }

    /// Lists the `later` ones too, in place of the earliest if there is no room.
    pub fn join(&mut self, later: &Self) {
        self.0
            .retain(|add| !later.0.iter().any(|it| (it.write, &it.cell) == (add.write, &add.cell)));
        self.0.extend_from_slice(&later.0);
        while !self.fits() {
            self.0.remove(0);
        }
    }

    /// What each cell with several adds must come to.
    pub fn sums(&self) -> BTreeMap<Cell, u64> {
        let mut by_cell = BTreeMap::<_, Vec<_>>::new();
        for Add { cell, prior, amount, .. } in &self.0 {
            by_cell.entry(cell).or_default().push([*prior, *amount].map(u64::from_le_bytes));
        }
        let sum = |(cell, adds): (&Cell, _)| Some((cell.clone(), sum_of_adds(adds)?));
        by_cell.into_iter().filter_map(sum).collect()
    }
}

/// What several `adds` to one cell must come to. Each is its prior and its amount.
pub(in crate::edge) fn sum_of_adds(mut adds: Vec<[u64; 2]>) -> Option<u64> {
    // The best group for a least prior has every add whose prior is no lower.
    adds.sort_by(|a, b| b.cmp(a));
    let bounds = adds.iter().scan(0_u64, |amounts, &[prior, amount]| {
        *amounts = amounts.saturating_add(amount);
        Some(prior.saturating_add(*amounts))
    });
    bounds.skip(1).max()
}
