//! How many disks each add has reached, and which totals that allows.
//!
//! Totals merge by max, so one that outlives a write hides as much of later writes. The guarantee is
//! that this takes the loss of three disks that held that very write. It holds just when no edge ever
//! shows a write which is neither on its own disk nor on three, and that is checked at each commit.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use driftwood_lattice::{Lane, Level};
use driftwood_protocol::{Cell, Edge, EdgeId, Stage};

use super::{
    days::key_of,
    edges::{EdgeNode, Process},
    record::{Claim, Effect, Place, Reading},
    schema::WIDEST,
    world::World,
};

pub(super) const DISKS: usize = 3;

/// Where one update of a tally is, and has been.
#[derive(Debug, Default)]
pub(super) struct Spread {
    pub holders: BTreeSet<EdgeId>,
    /// The seats that have lost a disk with it, since three keepers last held it.
    lost: BTreeSet<EdgeId>,
    /// How many of three keepers it was folded without, in a cluster of one or two, until three hold it.
    /// Each counts as a lost disk. A pact excuses nothing.
    left_out: usize,
    /// It had more disks before the cluster shrank.
    has_shrunk: bool,
    /// A cluster of one or two has put its total in a stamp, which a client may take to any edge, at any time.
    is_under_a_stamp: bool,
    /// At some time enough disks were lost or given up for a total to have outlived it.
    pub may_be_outlived: bool,
}

impl Spread {
    /// Whether a total that counts it may be on an edge that lacks it.
    pub fn may_be_published(&self) -> bool {
        self.holders.len() >= DISKS
            || self.holders.union(&self.lost).count() + self.left_out >= DISKS
    }

    /// The same, but that a small cluster which has lost nothing shows a newcomer no total without its writes.
    fn may_be_shown_elsewhere(&self) -> bool {
        let has_left_its_keepers = self.holders.len() + self.left_out > DISKS;
        self.may_be_published()
            && (self.left_out == 0
                || has_left_its_keepers
                || self.has_shrunk
                || self.is_under_a_stamp
                || !self.lost.is_empty())
    }
}

impl World {
    /// Notes which updates the disks in `seat` hold now. Those that a fault has just destroyed `are_lost`.
    /// So are those that an edge drops after an administrator has given it up for dead.
    pub fn note_spread(&mut self, seat: EdgeId, are_lost: bool) {
        let are_lost = are_lost || self.record.given_up.contains(&seat);
        let ghost = self.ghost.as_ref().filter(|ghost| ghost.seat == seat).map(|it| &it.disk);
        let disks = [Some(&self.edges[usize::from(seat.0)].disk), ghost];
        for claim in &mut self.record.claims {
            let Some(stamp) = claim.stamp() else { continue };
            let is_held = disks.iter().flatten().any(|disk| disk.contents().holds(claim));
            let spread = &mut claim.spread;
            if !is_held && spread.holders.remove(&seat) {
                spread.lost.extend(are_lost.then_some(seat));
                // A cluster that shrinks to one or two edges has only so many disks.
                if !are_lost && self.layout.ledgers().any(|it| it == stamp.ledger) {
                    let keepers = self.layout.keepers(stamp.ledger).len();
                    spread.left_out = spread.left_out.max(DISKS.saturating_sub(keepers));
                    // A retired third keeper may let go only after the cluster has grown again.
                    let was_third = self.layout.is_retired(seat)
                        && spread.left_out > 0
                        && spread.holders.len() + 1 >= DISKS;
                    spread.has_shrunk |= keepers < DISKS || was_third;
                }
            }
            if is_held && spread.holders.insert(seat) {
                let keepers = self.layout.staying(stamp.ledger);
                if keepers.filter(|keeper| spread.holders.contains(keeper)).count() >= DISKS {
                    (spread.lost, spread.left_out) = (BTreeSet::new(), 0);
                }
            }
        }
        if are_lost {
            self.note_outlived();
        }
    }

    /// Notes the updates that `seat` has folded in a ledger with fewer than three keepers.
    pub fn note_left_out(&mut self, seat: EdgeId) {
        let EdgeNode { process: Some(Process { edge, .. }), short_books, .. } =
            &mut self.edges[usize::from(seat.0)]
        else {
            return;
        };
        let mut books = edge.status(0).ledgers;
        books.retain(|book| book.partner.is_some() || 1 + book.mates.len() < DISKS);
        // It may have folded, and then heard of a new layout or ended its pact, in one transaction.
        let before = std::mem::replace(short_books, books);
        for book in before.iter().chain(&*short_books) {
            let left_out = DISKS.saturating_sub(1 + book.mates.len());
            for claim in &mut self.record.claims {
                let Some(stamp) = claim.stamp().filter(|it| it.ledger == book.id) else { continue };
                let spread = &mut claim.spread;
                if spread.left_out < left_out
                    && edge.has_folded(stamp.ledger, stamp.writer, stamp.seq)
                {
                    spread.left_out = left_out;
                }
            }
            self.record.has_folded_at_two |= book.partner.is_some() && !book.behind.is_empty();
        }
    }

    /// Notes that `seat` has prepared a stamp for these `claims`.
    pub fn note_stamp(&mut self, seat: EdgeId, claims: &[usize]) {
        if self.edge(seat).is_none_or(|it| it.charter().layout.edges().count() >= DISKS) {
            return;
        }
        let places = Vec::from_iter(claims.iter().map(|&it| self.record.claims[it].effect.place()));
        for Claim { spread, effect, .. } in &mut self.record.claims {
            spread.is_under_a_stamp |=
                spread.may_be_published() && places.contains(&effect.place());
        }
    }

    /// Notes the updates that are left on no disk, or only on those that nobody waits for.
    pub fn note_outlived(&mut self) {
        let is_given_up = |&edge: &EdgeId| self.layout.stage(edge) == Some(Stage::Retired);
        for Claim { spread, .. } in &mut self.record.claims {
            spread.may_be_outlived |=
                spread.holders.iter().all(is_given_up) && spread.may_be_published();
        }
    }

    /// No count at `edge` may have an add that two lost disks elsewhere could take from under it.
    pub fn check_shows_only_what_has_spread(&self, edge: EdgeId, reading: &Reading) -> Result<()> {
        // It answers no reads and sends no totals, and has erased what it had handed over.
        if self.edge(edge).is_none_or(Edge::is_retired) {
            return Ok(());
        }
        let mut barred = BTreeMap::<Place, Level>::new();
        for claim in &self.record.claims {
            let Effect::Adds(place, added) = claim.effect else { continue };
            let spread = &claim.spread;
            if spread.may_be_shown_elsewhere()
                || spread.holders.contains(&edge)
                || spread.may_be_outlived
                || self.record.shares_stamp(claim)
            {
                continue;
            }
            let sum = barred.entry(place).or_default();
            *sum = Level { up: sum.up + added.up, down: sum.down + added.down };
            let (shown, written) = (reading.levels[&place], self.record.ceilings[&place]);
            ensure!(
                !reading.has_probe(claim.effect)
                    && shown.up + sum.up <= written.up
                    && shown.down + sum.down <= written.down,
                "it shows {shown:?} with an add that has not reached three disks, or its own: \
                 perhaps {:?} by {}, {:?}, {spread:?}",
                claim.effect,
                claim.writer,
                claim.name
            );
        }
        Ok(())
    }

    /// What the books of all ledgers have counted of the rising half of a key.
    pub fn in_books(&self, place: Place) -> u64 {
        let cell = Cell { tally: place.0, lane: Lane::Up, key: key_of(place) };
        let edges = || self.layout.edges().filter_map(|it| self.edge(it));
        let in_book = |ledger| edges().filter_map(|it| it.counted(ledger, &cell)).max();
        self.layout.ledgers().filter_map(in_book).sum()
    }

    /// Once edges agree, each count has all that the books hold. If it has more, it has outlived its
    /// writes. The status of their own ledger must say so, and by how much unless it is sealed.
    /// It may exceed the books by no more than those writes, and no status may call another total lost.
    pub fn judge_totals(&self, edges: &[&Edge], reading: &Reading) -> Result<()> {
        for edge in self.layout.edges() {
            self.check_shows_only_what_has_spread(edge, reading)?;
        }
        let (mut reported, mut sealed, mut excess) = (BTreeMap::new(), BTreeSet::new(), 0);
        for book in edges.iter().flat_map(|edge| edge.status(self.now).ledgers) {
            let most = reported.entry(book.id).or_default();
            *most = (book.lost + book.uncounted).max(*most);
            sealed.extend(book.sealed.then_some(book.id));
            ensure!(
                book.lost == 0
                    || self.record.claims.iter().any(|it| self.record.may_be_outlived(it)),
                "ledger {} calls a total lost, though none has outlived its writes",
                book.id
            );
        }
        let adds = self.record.claims.iter().filter(|it| matches!(it.effect, Effect::Adds(..)));
        for place @ (tally, key) in BTreeSet::from_iter(adds.filter_map(|it| it.effect.place())) {
            for lane in [Lane::Up, Lane::Down] {
                let cell = Cell { tally, lane, key: key_of(place) };
                let in_book =
                    |ledger| edges.iter().filter_map(|it| it.counted(ledger, &cell)).max();
                let in_books: u64 = self.layout.ledgers().filter_map(in_book).sum();
                let (name, shown) = (&WIDEST[tally].name, reading.levels[&place].lane(lane));
                ensure!(
                    in_books <= shown,
                    "{name}[{key}] is {shown}, but the books hold {in_books}"
                );
                if in_books == shown {
                    continue;
                }
                let is_outlived = |it: &&Claim| {
                    it.effect.place() == Some(place) && self.record.may_be_outlived(it)
                };
                let outlived = self.record.claims.iter().filter(is_outlived);
                let amount = |it: &Claim| match it.effect {
                    Effect::Adds(_, added) => added.lane(lane),
                    _ => 0,
                };
                let lost: u64 = outlived.clone().map(amount).sum();
                ensure!(
                    shown <= in_books + lost,
                    "{name}[{key}] is {shown}, but the books hold {in_books}, and only {lost} were lost"
                );
                let own = BTreeSet::from_iter(outlived.filter_map(|it| Some(it.stamp()?.ledger)));
                if own.is_disjoint(&sealed) {
                    excess += shown - in_books;
                    ensure!(
                        own.iter().any(|ledger| reported.get(ledger) > Some(&0)),
                        "{name}[{key}] is {shown}, the books hold {in_books}, and no status of {own:?} says so"
                    );
                }
            }
        }
        let told: u64 = reported.values().sum();
        ensure!(
            excess <= told,
            "totals stand {excess} above the books, and status says {reported:?}"
        );
        Ok(())
    }
}
