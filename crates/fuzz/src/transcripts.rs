//! What a released game and a released edge really sent, played to today's code.
//!
//! Each release has a folder in `crates/wire/frozen`. Unlike golden files, these are never rewritten.

use std::{env, fs, path::PathBuf};

use bytes::Bytes;
use driftwood_protocol::{
    MemoryStorage, SyncReply, SyncRequest,
    download::{Fetch, PackSizes},
};

use crate::{
    cluster::Cluster,
    frames,
    library::{self, APP},
    phone::{Need, Phone},
    story::EDGES,
};

/// A new phone's first sync.
struct Transcript {
    requests: Vec<Bytes>,
    /// The replies, and the parts of packs between them.
    answers: Vec<Bytes>,
    /// What the phone then showed.
    rows: String,
}

fn cluster() -> Cluster {
    let mut cluster = Cluster::new(EDGES);
    cluster.tuning.packs = PackSizes { part_bytes: 100, least_bytes: 0, checkpoint_edits: 1 };
    (0..EDGES).for_each(|seat| cluster.start(seat, MemoryStorage::default()).unwrap());
    cluster.run(5000);
    cluster.edit(0, [library::stock(1), library::stock(2)].concat());
    cluster.edit(0, library::revise(1));
    cluster
}

fn play(takes_packs: bool, mut answer: impl FnMut(Need) -> Option<Bytes>) -> Transcript {
    let (mut phone, mut requests, mut answers) = (Phone::install(), Vec::new(), Vec::new());
    phone.borrow(1);
    let mut record = |need: Need| {
        if let Need::Reply(request) = &need {
            requests.push(request.encode());
        }
        answer(need).inspect(|it| answers.push(it.clone()))
    };
    let ended = match takes_packs {
        true => phone.sync_with_packs(record),
        false => phone.sync(|request| record(Need::Reply(request))),
    };
    ended.expect("the sync ends");
    assert_eq!(phone.device.status().safe, phone.device.status().saved);
    let held = APP.relations().filter_map(|(id, _)| phone.device.holder().read(id));
    let values = held.flat_map(|rows| Vec::from_iter(rows.iter().flat_map(|row| row.to_vec())));
    let rows = values.map(|value| format!("{value:?}\n")).collect();
    Transcript { requests, answers, rows }
}

fn record(takes_packs: bool) -> Transcript {
    let mut cluster = cluster();
    play(takes_packs, |need| match need {
        Need::Reply(request) => cluster.answer(0, request),
        Need::Part(id, range) => Some(cluster.packs[&id].slice(range)),
    })
}

/// Today's edge must call the released game's writes safe, and send it the very bulk bytes that it read then.
fn assert_serves(released: &Transcript) {
    let (mut cluster, mut answers) = (cluster(), released.answers.iter());
    for request in &released.requests {
        let now = cluster.answer(0, SyncRequest::decode(request).unwrap()).unwrap();
        let [then, now] = [answers.next().unwrap(), &now].map(|it| SyncReply::decode(it).unwrap());
        assert!(now.receipts.len() == then.receipts.len() && now.receipts.iter().all(|it| it.safe));
        assert_eq!((now.version, now.pieces.len()), (then.version, then.pieces.len()));
        for (old, new) in then.pieces.iter().zip(&now.pieces) {
            assert_eq!(new, old, "an encoding has changed without a feature");
            let Some(mut fetch) = Fetch::parse(new).unwrap() else { continue };
            while fetch.part_bytes().is_some() {
                fetch.open(answers.next().unwrap()).unwrap();
            }
        }
    }
}

/// Plays the game's side to today's edge, and the edge's side to today's game.
fn assert_understood(released: Transcript) {
    assert_serves(&released);
    let takes_packs = SyncRequest::decode(&released.requests[0]).unwrap().takes_packs;
    let mut answers = released.answers.into_iter();
    assert_eq!(play(takes_packs, |_| answers.next()).rows, released.rows);
}

#[test]
fn released_games_and_edges_are_still_understood() {
    let frozen = PathBuf::from("../wire/frozen");
    for (name, takes_packs) in [("sync", false), ("sync-with-packs", true)] {
        if let Ok(release) = env::var("DRIFTWOOD_FREEZE") {
            let Transcript { requests, answers, rows } = record(takes_packs);
            let path = frozen.join(release).join(name);
            fs::write(path.with_extension("requests"), frames::join(requests)).unwrap();
            fs::write(path.with_extension("answers"), frames::join(answers)).unwrap();
            fs::write(path.with_extension("rows"), rows).unwrap();
        }
        let paths = fs::read_dir(&frozen).unwrap().map(|it| it.unwrap().path());
        for release in paths.filter(|path| path.is_dir()) {
            let path = release.join(name);
            let [requests, answers] = ["requests", "answers"].map(|part| {
                let bytes = fs::read(path.with_extension(part)).unwrap();
                Vec::from_iter(frames::split(&bytes).map(Bytes::copy_from_slice))
            });
            let rows = fs::read_to_string(path.with_extension("rows")).unwrap();
            assert_understood(Transcript { requests, answers, rows });
        }
    }
}

#[test]
fn a_transcript_plays_back_unless_its_bulk_bytes_differ() {
    [false, true].map(record).into_iter().for_each(assert_understood);
    let mut other = record(false);
    let reply = &other.answers[0];
    let piece = SyncReply::decode(reply).unwrap().pieces.remove(0);
    let start = reply.windows(piece.len()).position(|bytes| bytes == piece).unwrap();
    let mut changed = reply.to_vec();
    changed[start + piece.len() - 1] ^= 1;
    other.answers[0] = changed.into();
    assert!(std::panic::catch_unwind(|| assert_serves(&other)).is_err());
}
