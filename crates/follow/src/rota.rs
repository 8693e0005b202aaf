//! At which edge a session starts: at the first, and after each failure at another.

use std::collections::BTreeSet;

use driftwood_client::Client;
use rand::seq::IteratorRandom;

#[derive(Default)]
pub struct Rota {
    /// Places in the list of edges.
    untried: BTreeSet<usize>,
}

impl Rota {
    /// Takes one of `clients`, which has one for each edge.
    pub fn choose(&mut self, mut clients: Vec<Client>) -> Client {
        self.untried.retain(|&place| place < clients.len());
        // At random, since edges in neighbouring seats tend to fail together.
        let place = self.untried.iter().copied().choose(&mut rand::rng()).unwrap_or_else(|| {
            self.untried.extend(0..clients.len());
            0
        });
        self.untried.remove(&place);
        clients.swap_remove(place)
    }

    pub fn has_untried(&self) -> bool {
        !self.untried.is_empty()
    }
}
