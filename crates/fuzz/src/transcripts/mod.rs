//! What a released game and a released edge really sent, played to today's code.
//!
//! Each release has a folder in `crates/wire/frozen`. Unlike golden files, these are never rewritten.
//! A released request announces only the features of its day, so an encoding behind a later one passes.

mod scenes;

use std::{env, fs, panic::catch_unwind, path::Path};

use bytes::Bytes;
use driftwood_edge::api::value_to_json;
use driftwood_flow::{RelationId, Rows};
use driftwood_protocol::{
    MemoryStorage, Receipt, Remnant, Request, Response, SyncReply, SyncRequest, Updates,
    download::{Fetch, PackSizes},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::scenes::{Link, SCENES, Scene, Step};
use crate::{
    cluster::{Cluster, caller},
    library::{self, APP},
    phone::Phone,
    story::EDGES,
};

/// One sync. A frozen file is a list of these in postcard, so their fields never change.
#[derive(Serialize, Deserialize)]
struct RecordedSync {
    exchanges: Vec<Exchange>,
    /// What the phone then showed.
    phone: String,
    /// What its edge then held.
    edge: String,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Exchange {
    /// The chunks that the phone has of a reply that was cut.
    names: Vec<u8>,
    request: Bytes,
    /// What arrived of the reply, if it was cut or there were such chunks.
    sent: Option<Bytes>,
    is_cut: bool,
    /// The reply as the edge built it.
    reply: Bytes,
    /// The parts of the packs that it names.
    parts: Vec<Bytes>,
}

impl Exchange {
    fn request(&self) -> SyncRequest {
        SyncRequest::decode(&self.request).unwrap()
    }

    fn has_holes(&self) -> bool {
        !self.is_cut && self.sent.as_ref().is_some_and(|sent| sent.len() < self.reply.len())
    }

    fn reply(&self) -> SyncReply {
        SyncReply::decode(&self.reply).unwrap()
    }
}

#[test]
fn released_games_and_edges_are_still_understood() {
    let frozen = Path::new("../wire/frozen");
    if let Ok(release) = env::var("DRIFTWOOD_FREEZE") {
        let folder = frozen.join(release).join("transcripts");
        fs::create_dir(&folder).unwrap();
        for scene in &SCENES {
            let bytes = postcard::to_stdvec(&record(scene)).unwrap();
            fs::write(folder.join(scene.name), bytes).unwrap();
        }
    }
    let paths = |folder: &Path| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    for release in paths(frozen).filter(|path| path.is_dir()) {
        for path in paths(&release.join("transcripts")) {
            println!("playing {}", path.display());
            let scene = SCENES.iter().find(|it| path.ends_with(it.name)).expect("scenes stay");
            let syncs: Vec<RecordedSync> = postcard::from_bytes(&fs::read(path).unwrap()).unwrap();
            play_to_edges(scene, &syncs);
            play_to_phone(scene, &syncs);
        }
    }
}

#[test]
fn every_scene_plays_back_unless_its_bulk_bytes_differ() {
    for scene in &SCENES {
        println!("playing {}", scene.name);
        let mut syncs = record(scene);
        play_to_edges(scene, &syncs);
        play_to_phone(scene, &syncs);

        let first = &mut syncs[0].exchanges[0];
        let piece = first.reply().pieces.remove(0);
        let start = first.reply.windows(piece.len()).position(|bytes| bytes == piece).unwrap();
        let mut changed = first.reply.to_vec();
        changed[start + piece.len() - 1] ^= 1;
        first.reply = changed.into();
        assert!(catch_unwind(|| play_to_edges(scene, &syncs)).is_err());
    }
}

fn record(scene: &Scene) -> Vec<RecordedSync> {
    let (mut cluster, mut game, mut syncs) = (cluster(), Game::install(), Vec::new());
    for step in scene.steps {
        match *step {
            Step::Edges(act) => act(&mut cluster),
            Step::Borrow(key) => assert!(game.phone.borrow(key)),
            Step::Sync(link) => {
                let mut exchanges = Vec::new();
                let phone = game.sync(link, |names, request| {
                    let exchange = serve(&mut cluster, link, names, request);
                    exchanges.push(exchange.clone());
                    exchange
                });
                syncs.push(RecordedSync { exchanges, phone, edge: held_by(&cluster, link.seat) });
            }
        }
    }
    let is_reached = syncs.iter().flat_map(|it| &it.exchanges).any(scene.reaches);
    assert!(is_reached, "{} has missed its point", scene.name);
    syncs
}

/// Today's edges must tell the released game what it was told then, and make the same of its writes.
fn play_to_edges(scene: &Scene, released: &[RecordedSync]) {
    let (mut cluster, mut released) = (cluster(), released.iter());
    for step in scene.steps {
        match *step {
            Step::Edges(act) => act(&mut cluster),
            Step::Borrow(_) => {}
            Step::Sync(link) => {
                let sync = released.next().unwrap();
                for then in &sync.exchanges {
                    let now = serve(&mut cluster, link, then.names.clone(), then.request.clone());
                    assert_same_answer(&now, then);
                }
                assert_eq!(held_by(&cluster, link.seat), sync.edge);
            }
        }
    }
}

/// Today's game must make the same of the released edges' replies as the game of their day.
fn play_to_phone(scene: &Scene, released: &[RecordedSync]) {
    let (mut game, mut released) = (Game::install(), released.iter());
    for step in scene.steps {
        match *step {
            Step::Edges(_) => {}
            Step::Borrow(key) => assert!(game.phone.borrow(key)),
            Step::Sync(link) => {
                let sync = released.next().unwrap();
                let mut exchanges = sync.exchanges.iter();
                let shown = game.sync(link, |names, _| {
                    let then = exchanges.next().expect("the sync takes no more requests");
                    assert_eq!(names, then.names, "chunks are cut or named otherwise");
                    then.clone()
                });
                assert_eq!(shown, sync.phone);
            }
        }
    }
}

/// Messages may gain fields, so they are compared once decoded. Bulk data is compared byte for byte.
fn assert_same_answer(now: &Exchange, then: &Exchange) {
    const CHANGED: &str = "an encoding has changed without a feature";
    assert_eq!(now.has_holes(), then.has_holes(), "chunks are cut or named otherwise");
    assert_eq!(now.parts, then.parts, "{CHANGED}");
    let mut parts = then.parts.iter();
    let (games_file, now, mut then) = (then.request().version, now.reply(), then.reply());
    // `c662031f` could call a list current though it lacked the game's SQL file.
    then.may_be_stale |= then.version.as_ref().is_some_and(|it| it.id < games_file);
    let safe = |it: &SyncReply| Vec::from_iter(it.receipts.iter().map(|receipt| receipt.safe));
    assert_eq!(safe(&now), safe(&then));
    let flags = |it: &SyncReply| [it.may_be_stale, it.lacks_own_updates, it.catching_up];
    assert_eq!(flags(&now), flags(&then));
    assert_eq!((now.version, now.verdict), (then.version, then.verdict));
    assert_eq!((now.relay.coverage, now.pieces.len()), (then.relay.coverage, then.pieces.len()));
    assert_eq!(now.relay.edits, then.relay.edits, "{CHANGED}");
    for (new, old) in now.pieces.iter().zip(&then.pieces) {
        let [Some(mut new), Some(mut old)] = [new, old].map(|it| Fetch::parse(it).unwrap()) else {
            assert_eq!(new, old, "{CHANGED}");
            continue;
        };
        while old.part_bytes().is_some() {
            let part = parts.next().unwrap();
            assert_eq!(new.open(part), old.open(part), "{CHANGED}");
        }
        assert_eq!(new.tail_bytes(), old.tail_bytes(), "{CHANGED}");
    }
}

fn cluster() -> Cluster {
    let mut cluster = Cluster::new(EDGES);
    cluster.tuning.packs = PackSizes { part_bytes: 100, least_bytes: 0, checkpoint_edits: 1 };
    // Large enough that no scene depends on how edges split their own messages.
    (cluster.tuning.piece_bytes, cluster.tuning.page_bytes) = (1 << 20, 1 << 20);
    (0..EDGES).for_each(|seat| cluster.start(seat, MemoryStorage::default()).unwrap());
    cluster.run(5000);
    cluster.edit(0, [library::stock(1), library::stock(2)].concat());
    cluster.edit(0, library::revise(1));
    cluster
}

/// Answers a request as an edge's HTTP handler does.
fn serve(cluster: &mut Cluster, link: Link, names: Vec<u8>, request: Bytes) -> Exchange {
    let mut exchange = Exchange { names, request, ..Exchange::default() };
    let response = cluster.ask(link.seat, Request::Sync(caller("phone"), exchange.request()));
    let Ok(Response::Synced(mut chunks)) = response else { panic!("a sync got {response:?}") };
    exchange.reply = chunks.concat().into();
    if !exchange.names.is_empty() {
        chunks = Remnant::leave_out(&exchange.names, chunks);
    }
    let mut sent = Bytes::from(chunks.concat());
    exchange.is_cut = sent.len() > link.reply_bytes_max;
    sent.truncate(link.reply_bytes_max);
    exchange.sent = Some(sent).filter(|sent| *sent != exchange.reply);
    for mut fetch in exchange.reply().pieces.iter().filter_map(|it| Fetch::parse(it).unwrap()) {
        while let Some(bytes) = fetch.part_bytes() {
            let start = fetch.range().start as usize;
            exchange.parts.push(cluster.packs[&fetch.id()].slice(start..start + bytes));
            fetch.skip();
        }
    }
    exchange
}

/// A device's core, with what its shell keeps between syncs.
struct Game {
    phone: Phone,
    remnant: Remnant,
}

impl Game {
    fn install() -> Self {
        Self { phone: Phone::install(), remnant: Remnant::default() }
    }

    /// Syncs until the end or a cut, and says what the phone then shows.
    fn sync(&mut self, link: Link, mut send: impl FnMut(Vec<u8>, Bytes) -> Exchange) -> String {
        let Phone { device, disk } = &mut self.phone;
        let session = device.begin_sync();
        let mut session = if link.takes_packs { session.with_packs() } else { session };
        let ending = loop {
            if let Some(outcome) = session.outcome() {
                break format!("safe: {}, current: {}", outcome.safe, outcome.current);
            }
            let (asked, names) = (device.request(disk, &session).unwrap(), self.remnant.names());
            let Exchange { names, sent, is_cut, reply, parts, .. } =
                send(names, asked.request.encode());
            let mut sent = sent.unwrap_or(reply);
            if !names.is_empty() {
                sent = self.remnant.fill_in(sent, u64::MAX).unwrap();
            }
            if is_cut {
                self.remnant.keep(&sent);
                let head = SyncReply::decode_head(&sent).unwrap();
                device.receive_head(0, disk, session, &asked, &head).unwrap();
                break "cut".into();
            }
            let mut reply = SyncReply::decode(&sent).unwrap();
            // A check now asks how writers stand. A recording lacks the answers, as if no keeper gave any.
            if asked.request.check.is_some() && reply.receipts.is_empty() {
                let nothing = Updates::default().encode();
                let inquiries = asked.request.uploads.iter().filter(|it| it.updates == nothing);
                reply.receipts = inquiries.map(|_| Receipt::default()).collect();
            }
            device.receive(0, disk, &mut session, &asked, &reply).unwrap();
            parts.iter().for_each(|it| device.receive_part(0, disk, &mut session, it).unwrap());
        };
        format!("{ending}\n{}", describe(|id| device.holder().read(id)))
    }
}

fn held_by(cluster: &Cluster, seat: u16) -> String {
    describe(|id| Some(cluster.edges[&seat].0.replica().read(id)))
}

/// A line for each row, in the HTTP API's JSON, which does not change either. A long row is hashed.
fn describe<'a>(read: impl Fn(RelationId) -> Option<Rows<'a>>) -> String {
    let mut lines = Vec::new();
    for (id, relation) in APP.relations() {
        let Some(rows) = read(id) else { continue };
        for row in rows.iter() {
            let json = serde_json::Value::from_iter(row.iter().map(value_to_json)).to_string();
            let text = if json.len() > 200 { xxh3_64(json.as_bytes()).to_string() } else { json };
            lines.push(format!("{} {text}", relation.name));
        }
    }
    lines.join("\n")
}
