//! Random histories of a phone that crosses between the sides of a partition.
//!
//! After each sync its rows are compared with three lists: its own before, the edge's, and the
//! *merged* one, which a replica would give that had every edit of every edge that the phone has met.
//! A fourth is each side's list when the phone last saw it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use driftwood_flow::{App, Author, Catalog, Edit, Key, RelationId, Replica, Row, Value};
use driftwood_lattice::{DotSet, Lattice, Level};
use driftwood_protocol::download::Progress;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    histories::{APP, draw_edit},
    network::{ADS, Network},
    world::{Cost, Edge, Phone, delete, insert, pinecrest, update},
};

const SIDES: usize = 3;
/// The first column of each is its key.
const KEYED: [&str; 6] = ["gated", "scored", "items", "owners", "computed", "either"];

/// What a phone does at an edge that has diverged from it. Only the first is shipped.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Overlay,
    Merge,
    Refuse,
    Forget,
}

/// What went wrong, summed over the syncs at diverged edges.
#[derive(Debug, Default)]
struct Score {
    crossings: u64,
    /// Rows that left the phone, though it, the edge and the merged list all had them.
    vanished: u64,
    /// Rows that the phone lacks, though every side and the merged list have them.
    withheld: u64,
    /// Rows on the phone that a side has removed, and that the merged list lacks.
    not_removed: u64,
    /// Rows on the phone that neither the edge nor the merged list has.
    lingered: u64,
    /// Rows that came back from an edge that had not heard of their removal.
    revived: u64,
    /// Rows that left the phone though the merged list has them, at an edge that does not.
    dropped_early: u64,
    /// The three cases in which the phone would have to know of rows that it may not see.
    hidden: Hidden,
}

#[derive(Debug, Default)]
struct Hidden {
    /// Rows that vanished where a side lacks them, and has itself inserted or deleted a row under them.
    /// An owner that is deleted and inserted again may look just like one that is deleted.
    vanished: u64,
    /// Rows that came back where every side lists them, but one has deleted the owner that another
    /// has moved them to. That may look just like a delete and an insert, after which they must be listed.
    revived: u64,
    /// Rows that were not removed where two sides inserted one key, and one had no such row before.
    not_removed: u64,
}

impl Score {
    /// With conflicts, a row may be left that no side has removed, as only two writes together do.
    fn wrong(&self, has_conflicts: bool) -> u64 {
        let Hidden { vanished, not_removed, .. } = self.hidden;
        let without_conflicts = self.lingered + self.revived + vanished + not_removed;
        self.vanished
            + self.withheld
            + self.not_removed
            + if has_conflicts { 0 } else { without_conflicts }
    }
}

#[test]
fn a_row_that_both_sides_list_stays_and_a_removal_arrives() {
    let score = play(Way::Overlay, false);
    println!("{score:?}");
    assert!(score.crossings > 1000);
    assert_eq!(score.wrong(false), 0);
}

#[test]
fn the_same_holds_if_both_sides_inserted_or_moved_the_row() {
    let score = play(Way::Overlay, true);
    println!("{score:?}");
    assert_eq!(score.wrong(true), 0);
}

#[test]
fn each_simpler_way_gives_wrong_answers() {
    let [merge, refuse, forget] = [Way::Merge, Way::Refuse, Way::Forget].map(|it| play(it, false));
    println!("{merge:?}\n{refuse:?}\n{forget:?}");
    assert!(merge.vanished > 0 && refuse.lingered > 0 && forget.revived > 0);
}

#[test]
fn crossing_costs_the_rows_again_but_not_their_payloads() {
    let mut network = Network::new(6, 20);
    let mut phone = Phone::new(&pinecrest(), *ADS);
    let install = phone.sync(&mut network.edges[0]);
    network.play_apart(100);
    phone.sync(&mut network.edges[0]);
    let disk_bytes = phone.disk_bytes();
    phone.views.refetch(&mut phone.disk, *ADS);
    let crossing = phone.sync(&mut network.edges[1]);
    println!("{install:?}\n{crossing:?}\ndisk {disk_bytes} -> {}", phone.disk_bytes());
    assert!(phone.views.holder().overlay(*ADS).is_some());
    assert!(crossing.down_bytes < install.down_bytes / 6);
    assert!(phone.disk_bytes() < disk_bytes + disk_bytes / 5);
}

/// Why [`Hidden`] rows are counted apart. Side 0 deletes owner 1, and then inserts that key or
/// another. Side 1 moves the item to owner 1. The merges differ, but the phone is sent the same bytes.
#[test]
fn a_phone_cannot_tell_whether_an_owner_with_no_listed_item_was_inserted_again() {
    let app = Arc::new(App::from_sql(APP).unwrap());
    let [owners, items, gated] = ["owners", "items", "gated"].map(|it| app.find(it).unwrap());
    let owner = |id: i64| insert(owners, [id.into(), true.into(), "".into()]);
    let item = [7_i64.into(), 0_i64.into(), 10_i64.into(), b""[..].into(), Value::Null];
    let play = |inserted: i64, has_removed: bool| {
        let (mut sides, mut authors) =
            ([1, 2].map(|run| Edge::new(&app, run)), [1, 2].map(Author::new));
        let start = [owner(0), owner(1), owner(2), insert(items, item.clone())];
        let start = sides[0].edit(&mut authors[0], &start);
        sides[1].merge(&start);
        let mut at_zero = vec![delete(owners, 1), owner(inserted)];
        at_zero.extend(has_removed.then(|| delete(owners, 0)));
        let move_to = |owner: i64| vec![update(items, 7, 1, owner)];
        let steps = [(1, move_to(2)), (0, at_zero), (1, move_to(1))];
        let (phone, sent) = edit_and_sync(&mut sides, &mut authors, gated, steps);
        let other = sides[1].replica.catalog().clone();
        sides[0].merge(&other);
        (sent, phone.rows().len(), sides[0].rows(gated).len())
    };
    for has_removed in [false, true] {
        let [again, other] = [1, 9].map(|inserted| play(inserted, has_removed));
        assert_eq!(again.0, other.0);
        assert_eq!((again.2, other.2), (1, 0));
        // If both sides list the row it must stay for the first, and otherwise leave for the second.
        assert_eq!(again.1, usize::from(!has_removed));
    }
}

/// The same with a third side, which lacks the row. Either it has removed the row and the merge lacks
/// it too, or it has never listed the row and the merge has it. A removal must arrive, so the row leaves.
#[test]
fn a_phone_cannot_tell_whether_a_side_that_lacks_a_row_has_ever_listed_it() {
    let app = Arc::new(App::from_sql(APP).unwrap());
    let [owners, items, gated] = ["owners", "items", "gated"].map(|it| app.find(it).unwrap());
    let owner = |id: i64, active: bool| insert(owners, [id.into(), active.into(), "".into()]);
    let item = |owner: i64| {
        insert(items, [7_i64.into(), owner.into(), 10_i64.into(), b""[..].into(), Value::Null])
    };
    let play = |was_listed: bool| {
        let (mut sides, mut authors) =
            ([1, 2, 3].map(|run| Edge::new(&app, run)), [1, 2, 3].map(Author::new));
        let start = [owner(0, was_listed), owner(1, true), owner(2, true), item(0)];
        let start = sides[0].edit(&mut authors[0], &start);
        sides.iter_mut().for_each(|side| side.merge(&start));
        let inserted = owner(if was_listed { 9 } else { 1 }, true);
        let steps = [
            (0, vec![delete(owners, 0)]),
            (1, vec![update(items, 7, 1, 2_i64), delete(owners, 1), inserted]),
            (2, vec![item(1)]),
        ];
        let (phone, sent) = edit_and_sync(&mut sides, &mut authors, gated, steps);
        let all = Catalog::join_all(sides.iter().map(|side| side.replica.catalog()));
        sides[0].merge(&all);
        (sent, phone.rows().len(), sides[0].rows(gated).len())
    };
    let [removed, never_listed] = [true, false].map(play);
    assert_eq!(removed.0, never_listed.0);
    assert_eq!((removed.1, removed.2, never_listed.2), (0, 0, 1));
}

/// Makes each step's edits at its side, and syncs a new phone there. Gives all that it was sent.
fn edit_and_sync(
    sides: &mut [Edge],
    authors: &mut [Author],
    view: RelationId,
    steps: [(usize, Vec<Edit>); 3],
) -> (Phone, Vec<Bytes>) {
    let (mut phone, mut sent) = (Phone::new(sides[0].replica.app(), view), Vec::new());
    for (side, edits) in steps {
        edits.into_iter().for_each(|it| _ = sides[side].edit(&mut authors[side], &[it]));
        if sides[side].publisher.compare(&phone.request()).is_none() {
            phone.views.refetch(&mut phone.disk, view);
        }
        let mut progress = Progress::More;
        while progress == Progress::More {
            let request = phone.request();
            sent.push(sides[side].answer(&request));
            progress = phone.receive(&request, sent[sent.len() - 1].clone());
        }
    }
    (phone, sent)
}

fn play(way: Way, has_conflicts: bool) -> Score {
    let app = Arc::new(App::from_sql(APP).unwrap());
    let mut score = Score::default();
    for seed in 0..std::env::var("HISTORIES").map_or(1000, |count| count.parse().unwrap()) {
        let mut random = StdRng::seed_from_u64(seed);
        let name = if random.random() { KEYED[0] } else { KEYED.choose(&mut random).unwrap() };
        let piece_bytes = *[60, 100_000].choose(&mut random).unwrap();
        let mut history = History {
            phone: Phone::new(&app, app.find(name).unwrap()).in_pieces_of(piece_bytes),
            sides: Vec::from_iter((1..=SIDES as u64).map(|run| Edge::new(&app, run))),
            authors: Vec::from_iter((0..SIDES).map(|_| Author::new(random.random()))),
            app: app.clone(),
            met: Catalog::default(),
            last_source: DotSet::new(),
            writers: BTreeMap::new(),
            changes: BTreeMap::new(),
            ever_listed: Default::default(),
            visits: Default::default(),
            log: Vec::new(),
            random,
            seed,
            way,
            has_conflicts,
        };
        // As on a real edge, the view is published from the start.
        history.sides.iter_mut().for_each(|side| drop(side.answer(&history.phone.request())));
        for _ in 0..15 {
            history.edit(0);
        }
        for _ in 0..2 {
            history.heal(&mut score);
            (0..40).for_each(|_| history.step(&mut score));
        }
        history.heal(&mut score);
    }
    score
}

struct History {
    app: Arc<App>,
    seed: u64,
    random: StdRng,
    way: Way,
    has_conflicts: bool,
    sides: Vec<Edge>,
    authors: Vec<Author>,
    phone: Phone,
    /// The edits of every edge that the phone has synced with, as they were then.
    met: Catalog,
    /// The edits of the last edge that was not simply behind the one before it.
    last_source: DotSet,
    /// The writes of each cell since the sides last met: their sides, and whether they may meet others.
    writers: BTreeMap<(RelationId, Key, usize), Vec<(usize, bool)>>,
    /// The inserts and deletes of each key since then, with their sides.
    changes: BTreeMap<(RelationId, Key), Vec<(usize, Change)>>,
    /// The keys that each side has listed since then.
    ever_listed: [BTreeSet<Value>; SIDES],
    visits: [Option<Visit>; SIDES],
    /// The steps since then, to explain a wrong answer.
    log: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Change {
    /// An insert where there was no row.
    Create,
    Replace,
    Delete,
}

/// A side, as it was at the phone's last sync there.
struct Visit {
    seen: DotSet,
    listed: BTreeSet<Value>,
    removed: BTreeSet<Value>,
}

impl History {
    fn step(&mut self, score: &mut Score) {
        let side = self.random.random_range(0..SIDES);
        match self.random.random_range(0..10) {
            0..6 => self.edit(side),
            6 => {
                let level = Level { up: self.random.random_range(0..20), down: 0 };
                let key = self.random.random_range(-2..5_i64).into();
                self.log.push(format!("{side} hits {key:?} {}", level.up));
                self.sides[side].raise(self.app.find("hits").unwrap(), key, level);
            }
            _ => self.sync(side, score),
        }
        self.ever_listed[side].extend(keys(&self.sides[side].rows(self.phone.relation)));
    }

    fn edit(&mut self, side: usize) {
        let edit = draw_edit(&self.app, &mut self.random);
        let (table, key, columns) = match &edit {
            Edit::Insert { table, row } => (*table, Key::new([row[0].clone()]), 1..row.len()),
            Edit::Update { table, key, columns } => {
                (*table, key.clone(), columns[0].0..columns[0].0 + 1)
            }
            Edit::Delete { table, key } => (*table, key.clone(), 0..0),
        };
        // Updates of one cell may meet, unless it is the key of a join. So may nothing else.
        let may_meet = matches!(&edit, Edit::Update { .. })
            && self.app[table].columns[columns.start].name != "owner";
        let cells = columns.map(|column| (table, key.clone(), column));
        let is_contested = |cell| {
            self.writers.get(&cell).is_some_and(|all| {
                all.iter().any(|&(other, may_it)| other != side && !(may_meet && may_it))
            })
        };
        if !self.has_conflicts && cells.clone().any(is_contested) {
            return;
        }
        // An update of an absent row is refused.
        let has_row = self.sides[side].replica.catalog().table(table).get(&key).next().is_some();
        let change = match edit {
            Edit::Insert { .. } => Some(if has_row { Change::Replace } else { Change::Create }),
            Edit::Delete { .. } => has_row.then_some(Change::Delete),
            Edit::Update { .. } => None,
        };
        let step = format!("{side} {} {edit:?}", self.app[table].name);
        if let Ok(delta) = self.sides[side].replica.prepare(&mut self.authors[side], &[edit]) {
            self.log.push(step);
            self.changes
                .entry((table, key.clone()))
                .or_default()
                .extend(change.map(|it| (side, it)));
            self.sides[side].merge(&delta);
            cells.for_each(|cell| self.writers.entry(cell).or_default().push((side, may_meet)));
        }
    }

    fn heal(&mut self, score: &mut Score) {
        let all = Catalog::join_all(self.sides.iter().map(|side| side.replica.catalog()));
        let levels = Vec::from_iter(self.sides.iter().flat_map(|side| side.raised.clone()));
        for side in &mut self.sides {
            side.merge(&all);
            levels.iter().for_each(|(tally, key, level)| side.raise(*tally, key.clone(), *level));
        }
        (self.writers, self.changes, self.visits) = Default::default();
        self.ever_listed = [(); SIDES].map(|()| keys(&self.sides[0].rows(self.phone.relation)));
        let rows = |name| format!("{name} {:?}", self.sides[0].rows(self.app.find(name).unwrap()));
        self.log = ["items", "owners"].map(rows).into();
        self.sync(0, score);
        let relation = self.phone.relation;
        assert_eq!(self.phone.rows(), self.sides[0].rows(relation), "seed {}", self.seed);
        assert!(self.phone.views.holder().overlay(relation).is_none(), "seed {}", self.seed);
    }

    fn sync(&mut self, side: usize, score: &mut Score) {
        let (relation, before) = (self.phone.relation, self.phone.rows());
        let seen = self.sides[side].replica.catalog().seen();
        let is_crossing = !seen.covers(self.met.seen());
        let is_behind = self.last_source.covers(seen) && self.last_source != *seen;
        if !is_behind {
            self.last_source = seen.clone();
        }
        self.download(side, &before);
        self.met.merge(self.sides[side].replica.catalog());

        let after = keys(&self.phone.rows());
        assert_eq!(after.len(), self.phone.rows().len(), "seed {}: a key shows twice", self.seed);
        let (before, edge) = (keys(&before), keys(&self.sides[side].rows(relation)));
        let merged = self.merged_rows(None);
        if self.way == Way::Overlay && !self.app[relation].is_view() {
            assert_eq!(
                self.phone.rows(),
                merged,
                "seed {}: a table is not the merge\n{}",
                self.seed,
                self.log.join("\n")
            );
        }
        let merged = keys(&merged);
        let count = |all: &BTreeSet<Value>, is_wrong: &dyn Fn(&Value) -> bool| {
            all.iter().filter(|key| is_wrong(key)).count() as u64
        };
        let wrong_before = score.wrong(self.has_conflicts);
        score.crossings += u64::from(is_crossing);
        let removed = &self.ever_listed[side] - &edge;
        self.visits[side] = Some(Visit {
            seen: self.sides[side].replica.catalog().seen().clone(),
            listed: edge.clone(),
            removed,
        });
        let visits = || self.visits.iter().flatten();
        let is_outdated =
            |old: &Visit| visits().any(|it| it.seen != old.seen && it.seen.covers(&old.seen));
        let all_list = |key: &Value| visits().all(|it| it.listed.contains(key) || is_outdated(it));
        let is_lost =
            |key: &Value| edge.contains(key) && merged.contains(key) && !after.contains(key);
        let is_hidden = |key: &Value| {
            let both = |all: &&[_]| has(all, Change::Delete) && has(all, Change::Create);
            let is_recreated = self.changes_under(key, "owners").iter().any(both);
            let under = ["items", "owners"].map(|table| self.changes_under(key, table)).concat();
            let objects = |side: usize| {
                let lacks = |it: &Visit| !it.listed.contains(key) && !is_outdated(it);
                self.visits[side].as_ref().is_some_and(lacks)
                    && under.concat().iter().any(|it| it.0 == side)
            };
            // With conflicts, a side that lacks the row may have removed it from an earlier owner.
            let may_be_removed = self.has_conflicts && is_recreated && !all_list(key);
            may_be_removed || (0..SIDES).any(objects) && (is_recreated || self.has_rivals(key))
        };
        score.vanished += count(&before, &|key| is_lost(key) && !is_hidden(key));
        score.hidden.vanished += count(&before, &|key| is_lost(key) && is_hidden(key));
        // A side that is behind may have counted the row past its cap.
        let is_unopposed = |key: &Value| visits().all(|visit| visit.listed.contains(key));
        score.withheld += count(&edge, &|key| is_lost(key) && is_unopposed(key));
        let counted = keys(&self.merged_rows(Some(side)));
        let is_kept = |key: &Value| {
            let mut removers = visits().filter(|it| !is_outdated(it)).chain(&self.visits[side]);
            !counted.contains(key) && removers.any(|visit| visit.removed.contains(key))
        };
        score.not_removed += count(&after, &|key| is_kept(key) && !self.has_rivals(key));
        score.hidden.not_removed += count(&after, &|key| is_kept(key) && self.has_rivals(key));
        // An edge that is only behind lacks rows without having removed them.
        score.lingered +=
            count(&after, &|key| !is_behind && !edge.contains(key) && !merged.contains(key));
        score.dropped_early += count(&before, &|key| {
            !edge.contains(key) && merged.contains(key) && !after.contains(key)
        });
        let is_back =
            |key: &Value| edge.contains(key) && !before.contains(key) && !merged.contains(key);
        let has_lost_owner = |key: &Value| all_list(key) && self.is_moved_to_deleted_owner(key);
        score.revived += count(&after, &|key| is_back(key) && !has_lost_owner(key));
        score.hidden.revived += count(&after, &|key| is_back(key) && has_lost_owner(key));
        self.log.push(format!("{side} sync: phone {after:?}, edge {edge:?}, merged {merged:?}"));
        if self.way == Way::Overlay && score.wrong(self.has_conflicts) > wrong_before {
            println!(
                "== seed {} {}\n{}\n",
                self.seed,
                self.app[relation].name,
                self.log.join("\n")
            );
        }
    }

    /// The changes of each row of `table` that the row with this key may rest on.
    fn changes_under(&self, key: &Value, table: &str) -> Vec<&[(usize, Change)]> {
        let catalogs = self.sides.iter().map(|side| side.replica.catalog()).chain([&self.met]);
        let items =
            catalogs.flat_map(|it| it.table(self.app.find("items").unwrap()).incarnations());
        // An item's first column is its key, and its second is its owner.
        let having =
            |column: usize| items.map(|it| it.1.row()).filter(move |row| row[column] == *key);
        let rows = match (self.app[self.phone.relation].name.as_str(), table) {
            ("gated", "owners") => BTreeSet::from_iter(having(0).map(|item| &item[1])),
            ("either", "items") => having(1).map(|item| &item[0]).collect(),
            ("gated" | "scored" | "items", "items")
            | ("owners" | "computed" | "either", "owners") => [key].into(),
            _ => BTreeSet::new(),
        };
        let table = self.app.find(table).unwrap();
        let changes = |row: &Value| self.changes.get(&(table, Key::new([row.clone()])));
        rows.into_iter().filter_map(changes).map(Vec::as_slice).collect()
    }

    /// Whether, by the edits that the phone has met, one side has moved this row of `gated` to an
    /// owner that another has deleted.
    fn is_moved_to_deleted_owner(&self, key: &Value) -> bool {
        let [items, owners] = ["items", "owners"].map(|name| self.app.find(name).unwrap());
        let key = Key::new([key.clone()]);
        let Some(movers) = self.writers.get(&(items, key.clone(), 1)) else { return false };
        let is_deleted = |owner: Key| {
            let mut changes = self.changes.get(&(owners, owner.clone())).into_iter().flatten();
            self.met.table(owners).get(&owner).next().is_none()
                && changes.any(|it| it.1 == Change::Delete && movers.iter().all(|by| by.0 != it.0))
        };
        self.app[self.phone.relation].name == "gated"
            && self
                .met
                .table(items)
                .get(&key)
                .any(|item| is_deleted(Key::new([item.1.row()[1].clone()])))
    }

    fn has_rivals(&self, key: &Value) -> bool {
        let rows = ["items", "owners"].map(|table| self.changes_under(key, table)).concat();
        rows.iter().any(|all| {
            let inserts = all.iter().filter(|it| it.1 != Change::Delete);
            has(all, Change::Create) && BTreeSet::from_iter(inserts.map(|it| it.0)).len() > 1
        })
    }

    /// As a device does it, with a restart now and then.
    fn download(&mut self, side: usize, before: &[Row]) {
        let (edge, relation) = (&mut self.sides[side], self.phone.relation);
        loop {
            if edge.publisher.compare(&self.phone.request()).is_none() {
                match self.way {
                    Way::Overlay => self.phone.views.refetch(&mut self.phone.disk, relation),
                    Way::Merge => {}
                    Way::Refuse => return,
                    Way::Forget => self.phone = Phone::new(&self.app, relation),
                }
            }
            let progress = self.phone.ask(edge, &mut Cost::default());
            if self.random.random_bool(0.2) {
                let rows = self.phone.rows();
                self.phone = self.phone.reopened();
                assert_eq!(self.phone.rows(), rows, "seed {}: a restart changes rows", self.seed);
            }
            if progress == Progress::Done {
                return;
            }
            assert!(self.way == Way::Forget || self.phone.rows() == before, "seed {}", self.seed);
        }
    }

    /// Counts are the phone's own, since an edge tells them only coarsely.
    /// If a `side` is given, they are also its true counts for the rows that it has ever listed.
    fn merged_rows(&self, side: Option<usize>) -> Vec<Row> {
        let (mut merged, hits) = (Replica::new(self.app.clone()), self.app.find("hits").unwrap());
        merged.merge(&self.met);
        for key in (-2..5_i64).map(Key::from) {
            merged.raise(hits, &key, self.phone.views.holder().level(hits, &key));
        }
        if let Some(side) = side {
            let raised = self.sides[side].raised.iter();
            for (tally, key, level) in raised.filter(|it| self.ever_listed[side].contains(&it.1[0]))
            {
                merged.raise(*tally, key, *level);
            }
        }
        merged.step();
        merged.read(self.phone.relation).iter().collect()
    }
}

fn has(changes: &[(usize, Change)], change: Change) -> bool {
    changes.iter().any(|it| it.1 == change)
}

fn keys(rows: &[Row]) -> BTreeSet<Value> {
    rows.iter().map(|row| row[0].clone()).collect()
}
