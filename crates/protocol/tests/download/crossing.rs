//! Random histories of a phone that crosses between the sides of a partition.
//!
//! After each sync its rows are compared with three lists: its own before, the edge's, and the
//! *merged* one, which a replica would give that had every edit of every edge that the phone has met.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_flow::{App, Author, Catalog, Edit, Key, RelationId, Replica, Row, Value};
use driftwood_lattice::{DotSet, Lattice, Level};
use driftwood_protocol::download::Progress;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    histories::{APP, draw_edit},
    network::{ADS, Network},
    world::{Cost, Edge, Phone, pinecrest},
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
    /// Rows on the phone that neither the edge nor the merged list has.
    lingered: u64,
    /// Rows that came back from an edge that had not heard of their removal.
    revived: u64,
    /// Rows that left the phone though the merged list has them, at an edge that does not.
    dropped_early: u64,
}

#[test]
fn a_row_that_both_sides_list_stays_and_a_removal_arrives() {
    let score = play(Way::Overlay, false);
    println!("{score:?}");
    assert!(score.crossings > 1000);
    assert_eq!((score.vanished, score.lingered, score.revived), (0, 0, 0));
}

/// The phone cannot tell which of two such writes wins, so here a removal may wait for the sides to meet.
#[test]
fn a_row_that_both_sides_list_stays_even_if_both_inserted_or_moved_it() {
    let score = play(Way::Overlay, true);
    println!("{score:?}");
    assert_eq!(score.vanished, 0);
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
            random,
            seed,
            way,
            has_conflicts,
        };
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
}

impl History {
    fn step(&mut self, score: &mut Score) {
        let side = self.random.random_range(0..SIDES);
        match self.random.random_range(0..10) {
            0..6 => self.edit(side),
            6 => {
                let level = Level { up: self.random.random_range(0..20), down: 0 };
                let key = self.random.random_range(-2..5_i64).into();
                self.sides[side].raise(self.app.find("hits").unwrap(), key, level);
            }
            _ => self.sync(side, score),
        }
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
        if let Ok(delta) = self.sides[side].replica.prepare(&mut self.authors[side], &[edit]) {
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
        self.writers.clear();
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
        let merged = self.merged_rows();
        if self.way == Way::Overlay && !self.app[relation].is_view() {
            assert_eq!(self.phone.rows(), merged, "seed {}: a table is not the merge", self.seed);
        }
        let merged = keys(&merged);
        let count = |all: &BTreeSet<Value>, is_wrong: &dyn Fn(&Value) -> bool| {
            all.iter().filter(|key| is_wrong(key)).count() as u64
        };
        score.crossings += u64::from(is_crossing);
        score.vanished += count(&before, &|key| {
            edge.contains(key) && merged.contains(key) && !after.contains(key)
        });
        // An edge that is only behind lacks rows without having removed them.
        score.lingered +=
            count(&after, &|key| !is_behind && !edge.contains(key) && !merged.contains(key));
        score.dropped_early += count(&before, &|key| {
            !edge.contains(key) && merged.contains(key) && !after.contains(key)
        });
        score.revived += count(&after, &|key| {
            edge.contains(key) && !before.contains(key) && !merged.contains(key)
        });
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
    fn merged_rows(&self) -> Vec<Row> {
        let (mut merged, hits) = (Replica::new(self.app.clone()), self.app.find("hits").unwrap());
        merged.merge(&self.met);
        for key in (-2..5_i64).map(Key::from) {
            merged.raise(hits, &key, self.phone.views.holder().level(hits, &key));
        }
        merged.step();
        merged.read(self.phone.relation).iter().collect()
    }
}

fn keys(rows: &[Row]) -> BTreeSet<Value> {
    rows.iter().map(|row| row[0].clone()).collect()
}
