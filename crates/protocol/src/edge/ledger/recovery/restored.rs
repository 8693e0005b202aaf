//! What a ledger on a restored disk comes to, before any edge has run on it.

use std::collections::BTreeMap;

use crate::{
    LedgerId, OpenError, Storage,
    charter::Seals,
    edge::{
        Counts, Io,
        ledger::{Book, Ledgers, PendingLog},
        links::Links,
        tree::Tree,
    },
};

/// Raises `tree` to what a keeper counts when it starts with the ledger that is on `disk`.
pub(in crate::edge) fn count_stored(
    ledger: LedgerId,
    seals: &Seals,
    tree: &mut Tree,
    disk: &mut dyn Storage,
) -> Result<(), OpenError> {
    let (mut links, mut counts) = (Links::new(0, 0, 0), Counts::default());
    let io = &mut Io { now: 0, disk, links: &mut links, counts: &mut counts };
    let mut pending = PendingLog::open(io.disk, io.now)?;
    let seal = Ledgers::decode_seals(seals, &BTreeMap::new(), &mut tree.cells).remove(&ledger);
    let mut book = Book::open(ledger, Vec::new(), 0, &mut tree.cells, io)?;
    book.seal = seal.clone().filter(|_| book.is_sealed());
    book.recount(&mut pending, tree, io.disk);
    tree.count(ledger.into(), seal.iter().flat_map(|seal| seal.published.iter()));
    Ok(())
}
