//! Histories in which the tallies are exported, by two exporters that are killed, and stay away.
//!
//! The destination must never have more than was written, or a probe twice. In the end it must have each
//! update that a book has folded. The verdict looks at a copy of the cluster's spools, so in a history
//! whose exporters never run, every update must still be there after the faults that follow a verdict.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use driftwood_flow::{RelationId, TallyKind, TallyOp, Value};
use driftwood_lattice::{Lane, Level};
use driftwood_protocol::{
    Cell, Edge, EdgeId, LedgerId, Output, Refusal, Request, RequestId, Response, Start,
    export::{Destination, DrainRequest, Page, Receipt, Round, WriterKey},
};
use rand::{RngExt, seq::IndexedRandom};

use super::{
    days::{key_of, number_of},
    record::{Effect, Place},
    schema::{APP, KEYS, WIDEST, relation},
    world::{Call, Event, World},
};

/// `sql` with its tallies exported, and with `billing`, which is only exported.
pub(super) fn with_exports(sql: &str) -> String {
    let ends = ["COUNTER)", "MAXIMUM)", "GROW ONLY SET shown (id BIGINT)"];
    let also = |sql: String, end: &&str| sql.replace(end, &format!("{end} WITH (export = 'also')"));
    ends.iter().fold(sql.to_owned(), also)
        + "CREATE TABLE billing (id BIGINT PRIMARY KEY, count COUNTER) WITH (export = 'only');
           GRANT INSERT ON billing TO operator;
           GRANT ALL ON billing TO phone;"
}

#[derive(Default)]
pub(super) struct Export {
    database: Database,
    exporters: [Exporter; 2],
    /// The mean time between their steps.
    gap_ms: Option<u64>,
}

/// All that a killed exporter forgets.
#[derive(Default)]
struct Exporter {
    /// For each edge, what its last commit lets it say.
    requests: BTreeMap<EdgeId, DrainRequest>,
    fetched: Vec<(EdgeId, Page)>,
}

#[derive(Clone, Default)]
struct Database {
    commits: u64,
    marks: BTreeMap<WriterKey, Vec<u8>>,
    rows: BTreeMap<Place, Value>,
}

impl Database {
    fn request(&self, receipt: Receipt) -> DrainRequest {
        let destination = Destination { id: 7, generation: 1, commits: self.commits };
        DrainRequest { destination, receipt }
    }

    fn commit<'a>(&mut self, pages: impl IntoIterator<Item = &'a Page>) -> Result<()> {
        let round = Round::new(self.request(Receipt::default()).destination, pages)?;
        let additions = round.sum(&WIDEST, &self.marks)?;
        self.commits += 1;
        self.marks.extend(additions.marks.into_iter().map(|(writer, mark)| (writer, mark.into())));
        for (tally, rows) in additions.rows {
            for (key, value) in rows {
                self.merge((tally, number_of(&key).context("a key is no integer")?), value);
            }
        }
        Ok(())
    }

    fn merge(&mut self, place: Place, new: Value) {
        let merged = match (self.rows.remove(&place), WIDEST[place.0].tally_kind(), new) {
            (
                Some(Value::Int(old)),
                Some(TallyKind::Counter | TallyKind::PnCounter),
                Value::Int(new),
            ) => Value::Int(old + new),
            (old, _, new) => new.max(old.unwrap_or_default()),
        };
        self.rows.insert(place, merged);
    }

    fn value(&self, place: Place) -> Value {
        self.rows.get(&place).cloned().unwrap_or_else(|| value_of(place, Level::default()))
    }
}

fn value_of((tally, _): Place, level: Level) -> Value {
    WIDEST[tally].tally_kind().expect("a place is a tally's").value(level)
}

impl World {
    /// Sometimes a write to `billing`, if there is one.
    pub fn random_bill(&mut self) -> Option<(RelationId, i64, TallyOp)> {
        let billing = APP.find("billing").filter(|_| self.rng.random_bool(0.3))?;
        Some((
            billing,
            self.rng.random_range(0..KEYS),
            TallyOp::Add(self.rng.random_range(1..1000)),
        ))
    }

    pub fn move_an_exporter(&mut self) -> Result<()> {
        let gaps_ms = [30, 200, 2000, 1 << 40];
        let gap_ms =
            *self.export.gap_ms.get_or_insert(*gaps_ms.choose(&mut self.rng).context("gaps")?);
        let is_away = self.befalls("exporters_away", 0.01);
        let pause_ms = if is_away { 10_000 } else { self.rng.random_range(1..=2 * gap_ms) };
        self.after(pause_ms, Event::Export);

        let (number, edge) = (self.rng.random_range(0..2), self.any_edge());
        if self.befalls("exporter_killed", 0.05) {
            self.export.exporters[number] = Exporter::default();
        } else if self.rng.random_bool(0.3) {
            self.commit_export(number)?;
        } else {
            self.fetch_export(number, edge);
        }
        Ok(())
    }

    pub fn fetch_export(&mut self, number: usize, edge: EdgeId) {
        let Export { database, exporters, .. } = &self.export;
        let request = exporters[number].requests.get(&edge).cloned();
        let request = request.unwrap_or_else(|| database.request(Receipt::default()));
        self.call(edge, Request::Drain(request), Call::Exporter(number, edge));
    }

    pub fn on_drained(
        &mut self,
        number: usize,
        edge: EdgeId,
        response: Option<Result<Response, Refusal>>,
    ) -> Result<()> {
        if let Some(Ok(Response::Drained(page))) = response {
            self.export.exporters[number].fetched.push((edge, Page::decode(&page.encode())?));
        }
        Ok(())
    }

    pub fn commit_export(&mut self, number: usize) -> Result<()> {
        let Export { database, exporters, .. } = &mut self.export;
        let Exporter { requests, fetched } = &mut exporters[number];
        database.commit(fetched.iter().map(|(_, page)| page))?;
        requests.extend(fetched.drain(..).map(|(edge, it)| (edge, database.request(it.receipt))));
        self.check_nothing_doubles(&self.export.database)
    }

    fn check_nothing_doubles(&self, database: &Database) -> Result<()> {
        let count = |tally, key: &driftwood_flow::Key| {
            let is_counter = WIDEST[tally].tally_kind() == Some(TallyKind::Counter);
            let row = number_of(key).and_then(|key| database.rows.get(&(tally, key))?.as_int());
            Level::in_lane(Lane::Up, row.filter(|_| is_counter).unwrap_or(0).cast_unsigned())
        };
        self.record.read(Default::default(), count, None).map(drop).context("in the export")
    }

    /// The edges agree, and have folded everything, except in the `lost` ledgers.
    pub fn judge_export(&mut self, lost: &BTreeSet<LedgerId>) -> Result<()> {
        let mut database = self.export.database.clone();
        for edge in self.layout.edges() {
            self.drain_a_copy(edge, &mut database)?;
        }
        self.check_nothing_doubles(&database)?;
        let excused = self.places_beyond_the_guarantee(lost);
        let places = self.record.ceilings.keys().filter(|(tally, _)| WIDEST[*tally].is_exported());
        for place in Vec::from_iter(places.copied()) {
            let (name, exported) = (&WIDEST[place.0].name, database.value(place));
            if excused.contains(&place) {
                self.judge_each_probe(place, &exported, lost)?;
                self.note_path("exported_keys_excused");
            } else if let Some(due) = self.folded_value(place) {
                ensure!(
                    exported == due,
                    "{name}[{}] is exported as {exported}, and is {due}",
                    place.1
                );
                self.note_path("exported_keys_checked");
            }
        }
        Ok(())
    }

    /// Starts a second edge on a copy of the disk, and drains that.
    fn drain_a_copy(&mut self, seat: EdgeId, database: &mut Database) -> Result<()> {
        let (tuning, node) = (self.mix.tuning, self.node(seat));
        let (disk, start) = (&mut node.disk.backup(), Start { vouched: true, entropy: 1 });
        let mut edge =
            Edge::open_tuned(APP.clone(), node.file.clone(), seat, start, tuning, disk, 0)?;
        let mut receipt = Receipt::default();
        loop {
            edge.handle_request(0, disk, RequestId(0), Request::Drain(database.request(receipt)));
            let reply = edge.flush(0, disk).pop();
            let Some(Output::Reply { response: Ok(Response::Drained(page)), .. }) = reply else {
                bail!("edge {seat} is not drained: {reply:?}");
            };
            if page.is_empty() {
                let left = edge.status(0).export;
                ensure!(left == Default::default(), "edge {seat} is drained, and says {left:?}");
                return Ok(());
            }
            database.commit([&page])?;
            receipt = page.receipt;
        }
    }

    /// What the books have folded at a place. `None` if only a fork's stamps would tell.
    fn folded_value(&self, place @ (tally, _): Place) -> Option<Value> {
        let mut due = Database::default();
        let keeper = |ledger| self.edge(*self.layout.keepers(ledger).first()?);
        let is_closed = self
            .layout
            .ledgers()
            .filter_map(keeper)
            .any(|it| it.replica().has_closed(tally, &key_of(place)));
        if WIDEST[tally].is_live() && !is_closed {
            for ledger in self.layout.ledgers() {
                let total = |lane| {
                    keeper(ledger)?.counted(ledger, &Cell { tally, lane, key: key_of(place) })
                };
                due.merge(
                    place,
                    value_of(place, Level { up: total(Lane::Up)?, down: total(Lane::Down)? }),
                );
            }
            return Some(due.value(place));
        }
        let claims = self.record.claims.iter().enumerate();
        for (number, claim) in claims.filter(|(_, it)| it.effect.place() == Some(place)) {
            if self.record.shares_stamp(claim) {
                return None;
            }
            if let (Some(stamp), Effect::Adds(_, added)) = (claim.stamp(), claim.effect)
                && (matches!(self.excuse(number), Ok(None))
                    || self.layout.keepers(stamp.ledger).first().is_some_and(|&seat| {
                        let disk = &mut self.edges[usize::from(seat.0)].disk.peek();
                        self.edge(seat).is_some_and(|it| {
                            it.has_folded(stamp.ledger, stamp.writer, stamp.seq, disk)
                        })
                    }))
            {
                due.merge(place, value_of(place, added));
            }
        }
        Some(due.value(place))
    }

    /// Where the export may differ from the books: it keeps what a restore or a lost ledger took from
    /// them, and may have another of a clone's twins than they have.
    fn places_beyond_the_guarantee(&self, lost: &BTreeSet<LedgerId>) -> BTreeSet<Place> {
        let record = &self.record;
        let has_lost_twins =
            record.disks_lost > 0 || record.has_folded_at_two || !record.given_up.is_empty();
        let claims = record.claims.iter().filter(|claim| {
            claim.is_for(lost)
                || record.is_restored && claim.copies.has_left_the_edges
                || has_lost_twins && record.shares_stamp(claim)
        });
        claims.filter_map(|claim| claim.effect.place()).collect()
    }

    /// Even there, it has each probe that nothing excuses, unless a lost ledger's disks had it.
    fn judge_each_probe(
        &self,
        place: Place,
        exported: &Value,
        lost: &BTreeSet<LedgerId>,
    ) -> Result<()> {
        let total = exported.as_int().unwrap_or(0).cast_unsigned();
        for (number, claim) in self.record.claims.iter().enumerate() {
            let is_due =
                !claim.is_for(lost) || claim.outlives_seal && !claim.copies.was_ever_lost();
            if let Effect::Adds(at, added) = claim.effect
                && (at, place.0) == (place, relation("probes"))
                && is_due
                && self.excuse(number)?.is_none()
            {
                ensure!(
                    total & added.up != 0,
                    "{:?} is not exported: {:?}",
                    claim.effect,
                    claim.name
                );
            }
        }
        Ok(())
    }
}
