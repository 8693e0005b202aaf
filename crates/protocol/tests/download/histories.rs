//! Random histories: edges that lag, diverge and restart, and a phone that roams between pieces.
//!
//! After every download the phone holds exactly what it held after the last, joined with whole states that
//! edges really had. So it never goes backward, and never shows half of an edit. In between it only
//! withdraws derivations that some edge has removed, and only at the end of an answer that it cannot apply.

use std::sync::Arc;

use driftwood_flow::{App, Author, Catalog, Edit, Key, RelationId, Value, ViewState};
use driftwood_lattice::{Lattice, Level};
use driftwood_protocol::download::{DownloadError, Piece, Progress};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::world::{Edge, Phone, delete, insert, update};

pub const APP: &str = "
CREATE TABLE owners (id BIGINT PRIMARY KEY, active BOOLEAN NOT NULL, logo TEXT NOT NULL);
CREATE TABLE notes (id BIGINT PRIMARY KEY, text TEXT NOT NULL) ON CONFLICT KEEP ALL;
CREATE TABLE items (
    id BIGINT PRIMARY KEY, owner BIGINT NOT NULL, cap BIGINT NOT NULL, body BYTEA NOT NULL,
    weight DOUBLE PRECISION
);
CREATE TABLE hits (item BIGINT PRIMARY KEY, count COUNTER);
CREATE TABLE votes (item BIGINT PRIMARY KEY, score PN_COUNTER);
CREATE VIEW gated AS
    SELECT i.id, i.body, o.logo FROM items i JOIN owners o ON o.id = i.owner
    LEFT JOIN hits h ON h.item = i.id WHERE o.active AND h.count < i.cap;
CREATE VIEW scored AS SELECT i.id, i.weight, v.score FROM items i LEFT JOIN votes v ON v.item = i.id;
CREATE VIEW totals AS SELECT owner, COUNT(*) AS items, SUM(cap) AS caps FROM items GROUP BY owner;
CREATE VIEW pairs AS SELECT i.id AS item, i.body, o.logo FROM items i CROSS JOIN owners o;
CREATE VIEW siblings AS
    SELECT a.body AS one, b.body AS other FROM items a JOIN items b ON a.owner = b.owner;
CREATE VIEW either AS SELECT id FROM owners WHERE active UNION SELECT owner FROM items;
CREATE VIEW computed AS SELECT id, logo || logo AS twice FROM owners;
";

const EDGES: usize = 3;
const STEPS: usize = 250;

#[test]
fn a_phone_holds_only_whole_states_and_ends_equal_to_the_edges() {
    play_histories(false);
}

#[test]
fn so_does_a_phone_that_keeps_the_start_of_each_piece_that_is_cut() {
    play_histories(true);
}

#[test]
fn a_download_does_not_mix_the_rounds_of_edges_that_have_diverged() {
    let app = Arc::new(App::from_sql(APP).unwrap());
    let [items, scored, votes] = ["items", "scored", "votes"].map(|name| app.find(name).unwrap());
    // The phone moves after each piece in turn, so once between two rounds.
    for pieces in 1.. {
        let mut history = History::new(&app, scored, 0);
        history.phone = Phone::new(&app, scored).in_pieces_of(60);
        for id in 0..40_i64 {
            let row = [id.into(), 0.into(), 1.into(), Value::from(&b""[..]), Value::Null];
            let (edge, author) = &mut history.edges[id as usize % 2];
            let delta = edge.replica.prepare(author, &[insert(items, row)]).unwrap();
            edge.merge(&delta);
            edge.raise(votes, id.into(), Level { up: 1, down: 0 });
        }
        assert_eq!(history.ask(), Progress::More);
        // A count that changes during the first round makes a second follow.
        history.edges[0].0.raise(votes, 0.into(), Level { up: 2, down: 0 });
        if (0..pieces).any(|_| history.ask() == Progress::Done) {
            break;
        }
        history.at = 1;
        assert!((0..1000).any(|_| history.ask() == Progress::Done));
        assert_eq!(history.phone.rows(), history.edges[1].0.rows(scored), "after {pieces}");
    }
}

fn play_histories(has_cuts: bool) {
    let app = Arc::new(App::from_sql(APP).unwrap());
    let seeds = std::env::var("HISTORIES").map_or(600, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let (relation, _) = app.relations().nth(seed as usize % app.relations().len()).unwrap();
        let mut history = History { has_cuts, ..History::new(&app, relation, seed) };
        (0..STEPS).for_each(|_| history.step());
        history.settle();
    }
}

struct History {
    app: Arc<App>,
    seed: u64,
    random: StdRng,
    edges: Vec<(Edge, Author)>,
    deltas: Vec<Catalog>,
    levels: Vec<(RelationId, Key, Level)>,
    phone: Phone,
    /// The edge that the phone uses.
    at: usize,
    /// The state of the answering edge, for each piece of the download under way.
    answered: Vec<ViewState>,
    /// What the phone held after the last download that it applied.
    applied: ViewState,
    /// Whether the link drops within half of the pieces.
    has_cuts: bool,
}

impl History {
    fn new(app: &Arc<App>, relation: RelationId, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let edge = |_| (Edge::new(app, random.random()), Author::new(random.random()));
        let edges = (0..EDGES).map(edge).collect();
        let piece_bytes = *[1, 60, 300, 100_000].choose(&mut random).unwrap();
        let phone = Phone::new(app, relation).in_pieces_of(piece_bytes);
        let (deltas, levels, answered, has_cuts) = Default::default();
        Self {
            app: app.clone(),
            seed,
            random,
            edges,
            deltas,
            levels,
            phone,
            at: 0,
            answered,
            applied: ViewState::new(),
            has_cuts,
        }
    }

    fn step(&mut self) {
        let edge = self.random.random_range(0..EDGES);
        match self.random.random_range(0..100) {
            0..25 => self.edit(edge),
            25..32 => self.raise(edge),
            32..42 => self.deliver_one(edge),
            42..48 => self.deliver_all(edge),
            48..50 => self.edges[edge].0.restart(self.random.random()),
            50..51 => self.edges[edge].0 = Edge::new(&self.app, self.random.random()),
            51..55 => self.reopen(),
            55..62 => self.at = edge,
            62..65 => drop(self.edges[edge].0.answer(&self.phone.request())),
            _ => drop(self.ask()),
        }
    }

    fn edit(&mut self, edge: usize) {
        let count = self.random.random_range(1..4);
        let edits: Vec<_> = (0..count).map(|_| draw_edit(&self.app, &mut self.random)).collect();
        let (edge, author) = &mut self.edges[edge];
        // An update of an absent row is refused.
        if let Ok(delta) = edge.replica.prepare(author, &edits) {
            edge.merge(&delta);
            self.deltas.push(delta);
        }
    }

    fn raise(&mut self, edge: usize) {
        let mut level = Level { up: self.random.random_range(0..20), down: 0 };
        let name = if self.random.random() { "hits" } else { "votes" };
        if name == "votes" {
            level.down = self.random.random_range(0..20);
        }
        let (tally, key) = (self.app.find(name).unwrap(), self.random.random_range(-2..5_i64));
        self.edges[edge].0.raise(tally, key.into(), level);
        self.levels.push((tally, key.into(), level));
    }

    fn deliver_one(&mut self, edge: usize) {
        if let Some(delta) = self.deltas.choose(&mut self.random) {
            self.edges[edge].0.merge(delta);
        }
    }

    fn deliver_all(&mut self, edge: usize) {
        let edge = &mut self.edges[edge].0;
        edge.merge(&Catalog::join_all(&self.deltas));
        self.levels.iter().for_each(|(tally, key, level)| edge.raise(*tally, key.clone(), *level));
    }

    fn reopen(&mut self) {
        let (held, rows, request) = (self.held(), self.phone.rows(), self.phone.request());
        self.phone = self.phone.reopened();
        assert_eq!((held, rows), (self.held(), self.phone.rows()), "seed {}", self.seed);
        assert_eq!(request, self.phone.request(), "seed {}", self.seed);
    }

    fn ask(&mut self) -> Progress {
        let (seed, before, request) = (self.seed, self.held(), self.phone.request());
        let shown_before = self.phone.views.shown_frontier();
        let edge = &mut self.edges[self.at].0;
        let mut piece = edge.answer(&request);
        if self.has_cuts && self.random.random() {
            let start = &piece[..self.random.random_range(0..=piece.len())];
            let Some(shorter) = Piece::shorten(start) else { return Progress::More };
            piece = shorter.into();
        }
        self.answered.push(without_bounds(&edge.replica.publish(self.phone.relation)));
        let progress = self.phone.receive(&request, piece.clone());
        let after = self.held();
        let shown = self.phone.views.shown_frontier();
        assert!(shown.covers(&shown_before), "seed {seed}: it merged states that have diverged");
        match progress {
            Progress::More => assert_eq!(after, before, "seed {seed}: part of a download shows"),
            Progress::Behind => self.check_withdrawn(&before, &after),
            Progress::Done => {
                let applied = std::mem::replace(&mut self.applied, after.clone());
                assert!(after.covers(&applied), "seed {seed}: the phone went backward");
                self.check_whole(&applied, &after);
            }
        }
        if request != self.phone.request() {
            let again = self.phone.views.receive(&mut self.phone.disk, &request, piece);
            assert_eq!(again, Err(DownloadError::Stale), "seed {seed}");
        }
        progress
    }

    fn check_withdrawn(&self, before: &ViewState, after: &ViewState) {
        let seed = self.seed;
        let rest = |it: &ViewState| (it.dead().clone(), it.shadows().clone(), it.bounds().clone());
        assert!(
            before.covers(after) && rest(before) == rest(after),
            "seed {seed}: part of a download shows"
        );
        let is_removed = |dot| {
            let has_lost = |it: &ViewState| it.shadows().iter().any(|&(loser, _)| loser == dot);
            self.answered.iter().any(|state| state.dead().contains(dot) || has_lost(state))
        };
        for (place, derivations) in before.carriers().enumerate() {
            for derivation in derivations {
                let stays = after.carriers().nth(place).is_some_and(|it| it.contains(derivation));
                assert!(
                    stays || derivation.support.iter().any(is_removed),
                    "seed {seed}: nobody has removed {derivation:?}"
                );
            }
        }
    }

    fn check_whole(&mut self, before: &ViewState, after: &ViewState) {
        let (seed, after) = (self.seed, without_bounds(after));
        let answered = std::mem::take(&mut self.answered);
        assert!(after.covers(answered.last().unwrap()), "seed {seed}: the edge had more");
        let whole = answered.iter().filter(|state| after.covers(state));
        let expected = whole.fold(without_bounds(before), |all, state| all.joined(state));
        assert_eq!(after, expected, "seed {seed}: the phone holds part of an edge's state");
    }

    fn settle(&mut self) {
        (0..EDGES).for_each(|edge| self.deliver_all(edge));
        // The first download may have begun, and taken its bounds, before the edges agreed.
        for _ in 0..2 {
            let done = (0..10_000).any(|_| {
                self.at = self.random.random_range(0..EDGES);
                self.ask() == Progress::Done
            });
            assert!(done, "seed {}: the download does not end", self.seed);
        }
        self.reopen();
        let relation = self.phone.relation;
        let name = &self.app[relation].name;
        assert_eq!(self.phone.rows(), self.edges[0].0.rows(relation), "seed {}: {name}", self.seed);
    }

    fn held(&self) -> ViewState {
        self.phone.views.holder().state(self.phone.relation).clone()
    }
}

pub fn draw_edit(app: &App, random: &mut StdRng) -> Edit {
    let [owners, items, notes] = ["owners", "items", "notes"].map(|name| app.find(name).unwrap());
    let (owner, item) = (random.random_range(0..3_i64), random.random_range(-2..5_i64));
    let cap = random.random_range(1..20_i64);
    // Few enough that different cells are often equal, and on both sides of being large.
    let text = ["é", "x"].choose(random).unwrap().repeat(*[0, 20, 33].choose(random).unwrap());
    let (logo, body) = (Value::from(&*text), Value::from(text.as_bytes()));
    let weight = if random.random() { Value::Null } else { (cap as f64 / -8.0).into() };
    match random.random_range(0..15) {
        0..2 => insert(owners, [owner.into(), random.random_bool(0.8).into(), logo]),
        2..6 => insert(items, [item.into(), owner.into(), cap.into(), body, weight]),
        6..8 => update(owners, owner, 1, random.random::<bool>()),
        8 => update(owners, owner, 2, logo),
        9 => update(items, item, 1, owner),
        10 => update(items, item, 2, cap),
        11 => update(items, item, 3, body),
        12 => delete(items, item),
        13 => insert(notes, [owner.into(), logo]),
        _ => delete(owners, owner),
    }
}

/// Coarse bounds depend on when a relation was published, so only their effect is compared.
fn without_bounds(state: &ViewState) -> ViewState {
    let carriers = state.carriers().cloned();
    let (dead, shadows) = (state.dead().clone(), state.shadows().clone());
    ViewState::from_parts(carriers.collect(), dead, shadows, Default::default())
}
