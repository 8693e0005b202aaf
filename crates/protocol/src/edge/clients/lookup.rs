//! Getting the totals of a device's [unreflected](Unreflected) updates from one of their keepers.
//!
//! Only the cells that those updates may take to an alarm are looked up, and usually there are none.
//! Whether there are any tells the device a bit about exact totals, so it is bound as in a [check](super::check).
//!
//! Invariant: a lookup succeeds only once a keeper that has counted those updates has shown the cells.

use driftwood_flow::Value;

use super::{
    check::{charge_high_guess, keep_visible, may_guess},
    debts::{Account, AccountId, Debts},
    pace::excess_ms,
};
use crate::{
    Caller, EdgeId, LedgerId, Millis, Unreflected, Update, Updates, WriterId,
    batch::BatchId,
    cell::CellList,
    download::Publisher,
    edge::{
        Io, State,
        message::{Message, Topic},
        tree::{Entries, Node, Slot},
        tuning::DETOUR_MS,
    },
    unreflected::Sums,
    updates::summed,
};

/// What a lookup of all of a ledger's totals costs its subject. It costs a tenth at a keeper, where no
/// totals travel, and a hundredth for named cells.
const ALL_CELLS_MS: Millis = 10_000;

#[derive(Debug)]
pub(in crate::edge) enum LookupMessage {
    Ask {
        nonce: u64,
        query: Query,
    },
    /// The totals are `None` if the keeper has not counted those updates, or cannot show them.
    Answer {
        nonce: u64,
        totals: Option<(Node, Entries)>,
        has_all_cells: bool,
    },
}

#[derive(Clone, Debug)]
pub(in crate::edge) struct Query {
    pub(super) ledger: LedgerId,
    /// The updates that the keeper must have counted.
    pub(super) prefixes: Vec<BatchId>,
    /// `None` for all of them.
    pub(super) cells: Option<CellList>,
}

pub(super) struct Lookup {
    query: Query,
    /// Tells this lookup's answers from others'.
    nonce: u64,
    is_allowed: bool,
    tried: Vec<EdgeId>,
    /// While a keeper's answer is awaited: when to try the next.
    retry_at: Option<Millis>,
    pub is_shown: bool,
}

impl Lookup {
    /// One for each ledger whose unreflected updates may change a list, with the request's `uploads`
    /// on top. `publisher` is `None` if it has no alarms yet for some relation that is asked for.
    pub fn start_all<'a>(
        unreflected: &[Unreflected],
        uploads: impl Iterator<Item = &'a Updates>,
        publisher: Option<&Publisher>,
        caller: &Caller,
        debts: &mut Debts,
        state: &State,
        io: &mut Io,
    ) -> Vec<Self> {
        if unreflected.is_empty() {
            return Vec::new();
        }
        let uploads = uploads.flat_map(|it| it.sums(0..it.len()));
        let named = unreflected.iter().filter_map(|it| it.sums.as_ref());
        let mut sums = summed(named.flat_map(Sums::iter).chain(uploads));
        // Unnamed updates may take any cell the rest of the way.
        let publisher = publisher.filter(|_| unreflected.iter().all(|it| it.sums.is_some()));
        if publisher.is_some() {
            keep_visible(&mut sums, caller, state);
        }
        // For a subject that has guessed too often, every cell is looked up, whatever its total.
        let publisher = publisher.filter(|_| may_guess(caller, debts, io.now));
        let urgent = reaching_alarms(&sums, publisher);
        if publisher.is_some() && urgent.len() > 0 {
            charge_high_guess(caller, debts, io);
        }
        let start = |it: &Unreflected| {
            let cells = it.sums.as_ref().map(|_| urgent.clone());
            if cells.as_ref().is_some_and(|it| it.len() == 0) || !state.ledgers.exists(it.ledger) {
                return None;
            }
            let prefixes = it.unfolded.iter().map(|prefix| BatchId {
                ledger: it.ledger,
                writer: WriterId::of_device(caller.subject(), prefix.nonce),
                after: prefix.after,
                last: prefix.last,
                digest: None,
            });
            let query = Query { ledger: it.ledger, prefixes: prefixes.collect(), cells };
            let price_ms = match query.cells {
                Some(_) => ALL_CELLS_MS / 100,
                None if state.ledgers.speaks_for(it.ledger) => ALL_CELLS_MS / 10,
                None => ALL_CELLS_MS,
            };
            Some(Self::start(query, price_ms, caller, debts, io))
        };
        unreflected.iter().filter_map(start).collect()
    }

    /// A subject that owes too much gets a lookup that has failed, and so a list that is not current.
    fn start(
        query: Query,
        price_ms: Millis,
        caller: &Caller,
        debts: &mut Debts,
        io: &mut Io,
    ) -> Self {
        let account = AccountId::of(caller, Account::Lookups);
        let is_allowed = excess_ms(debts, account, io.now) == 0;
        if is_allowed {
            debts.charge(account, price_ms, io);
        }
        let (nonce, tried) = (io.links.nonce(), Vec::new());
        Self { query, nonce, is_allowed, tried, retry_at: None, is_shown: false }
    }

    /// Asks the next keeper, if that is due. Call it only once the request's uploads are with a keeper,
    /// since they may bring what that lacks.
    pub fn poll(&mut self, state: &mut State, io: &mut Io) {
        if self.is_shown || !self.is_allowed || self.retry_at.is_some_and(|at| io.now < at) {
            return;
        }
        self.retry_at = None;
        if state.ledgers.speaks_for(self.query.ledger) {
            self.is_shown = self.query.show(state).is_some();
            return;
        }
        // Only one silent keeper is tried, or each request in a partition would wait for all three.
        let is_due = |keeper: &EdgeId| {
            !self.tried.contains(keeper)
                && (self.tried.is_empty() || !io.links.is_suspect(*keeper, io.now))
        };
        let mut keepers = state.ledgers.keepers_to_try(self.query.ledger, io).into_iter();
        if let Some(keeper) = keepers.find(is_due) {
            let ask = LookupMessage::Ask { nonce: self.nonce, query: self.query.clone() };
            io.send(keeper, Message::Lookup(ask));
            self.tried.push(keeper);
            self.retry_at = Some(io.now + DETOUR_MS);
        }
    }

    pub fn is_waiting(&self) -> bool {
        !self.is_shown && self.retry_at.is_some()
    }
}

impl Query {
    /// Raises this keeper's tree for the cells, and returns their slots.
    fn show(&self, State { ledgers, tree, .. }: &mut State) -> Option<Vec<Slot>> {
        let slots = match &self.cells {
            Some(cells) => Vec::from_iter(cells.iter().filter_map(|cell| tree.cells.find(&cell))),
            None => Vec::from_iter(0..tree.cells.len() as Slot),
        };
        ledgers.show_safe(self.ledger, &self.prefixes, &slots, tree).then_some(slots)
    }
}

impl LookupMessage {
    /// Only an answer for all cells can be long.
    pub fn topic(&self) -> Option<Topic> {
        matches!(self, Self::Answer { has_all_cells: true, .. }).then_some(Topic::Lookup)
    }

    pub(super) fn handle<'a>(
        self,
        from: EdgeId,
        lookups: impl Iterator<Item = &'a mut Lookup>,
        state: &mut State,
        io: &mut Io,
    ) {
        match self {
            Self::Ask { nonce, query } => {
                let is_busy = query.cells.is_none() && io.links.is_sending(from, Topic::Lookup);
                let Some(slots) = (!is_busy).then(|| query.show(state)).flatten() else {
                    let answer = Self::Answer { nonce, totals: None, has_all_cells: false };
                    return io.send(from, Message::Lookup(answer));
                };
                let tree = &mut state.tree;
                let node = tree.shape.nearest(from, query.ledger);
                let totals = slots.iter().copied().zip(tree.totals_of(node, &slots)).collect();
                let totals = Some((node, tree.cells.entries_of(totals)));
                let answer = Self::Answer { nonce, totals, has_all_cells: query.cells.is_none() };
                io.links.send_totals(from, Message::Lookup(answer));
            }
            Self::Answer { nonce, totals, .. } => {
                state.tree.hear(totals.as_slice(), io.disk);
                for lookup in lookups.filter(|it| it.nonce == nonce) {
                    io.note("lookups_answered");
                    lookup.is_shown |= totals.is_some();
                    lookup.retry_at = None;
                }
            }
        }
    }
}

/// The cells that `sums` may take to an alarm. This edge may have counted some of the updates already,
/// which only makes it look up more.
fn reaching_alarms(sums: &[Update], publisher: Option<&Publisher>) -> CellList {
    let mut cells = CellList::default();
    let urgent = sums.iter().filter(|sum| publisher.is_none_or(|it| may_reach_alarm(sum, it)));
    urgent.for_each(|sum| cells.push(&sum.cell));
    cells
}

/// A quick test, which most keys fail. A sum that fails it changes no view.
pub(super) fn may_reach_alarm(Update { cell, amount }: &Update, publisher: &Publisher) -> bool {
    match *cell.key {
        [Value::Int(key)] => publisher.replica().may_change(cell.tally)(key, *amount),
        _ => true,
    }
}
