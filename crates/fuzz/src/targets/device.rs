//! Into a device's core: from an edge, and from its disk.

use bytes::Bytes;
use driftwood_protocol::{
    MemoryStorage, Remnant, SyncReply,
    download::{Fetch, PackSizes, expand_part},
};

use super::{Samples, named};
use crate::{
    cluster::Cluster,
    frames, library,
    phone::{Need, Phone},
    story::{EDGES, STORY, Sync},
};

/// A byte that says whether the phone installs or returns, then the replies to its requests.
pub fn reply(input: &[u8]) -> Option<()> {
    play_back(input, [&STORY.install, &STORY.return_], |phone, replies| {
        phone.sync(|_| replies.next())
    })
}

/// The same for a phone that takes packs: replies with manifests and tails, and the parts between.
pub fn pack(input: &[u8]) -> Option<()> {
    play_back(input, [&STORY.install, &STORY.return_], |phone, answers| {
        phone.sync_with_packs(|_| answers.next())
    })
}

pub(super) fn play_back(
    input: &[u8],
    honest: [&Sync; 2],
    sync: fn(&mut Phone, &mut dyn Iterator<Item = Bytes>) -> Option<()>,
) -> Option<()> {
    let (which, answers) = input.split_first()?;
    let mut answers = frames::split(answers).map(Bytes::copy_from_slice).peekable();
    SyncReply::decode_head(answers.peek()?).ok()?;
    let before = honest[usize::from(which % 2)];
    let mut phone = Phone::open(before.disk.clone()).unwrap();
    let ended = sync(&mut phone, &mut answers);
    phone.read();
    let mut phone = Phone::open(phone.disk).expect("a device reads what it wrote");
    assert!(phone.borrow(3), "a reply has stopped the device from writing");
    phone.read();
    ended
}

pub fn packs() -> Samples {
    let sample = |which: u8, disk: &MemoryStorage| {
        let mut cluster = cluster_with_packs(100);
        let (mut answers, mut parts) = (Vec::new(), 0);
        // The second phone is sent the first one's packs, and what has changed since as their tails.
        for number in [3, 4] {
            cluster.edit(0, [library::revise(number - 2), library::stock(number)].concat());
            (answers, parts) = (Vec::new(), 0);
            let ended = Phone::open(disk.clone()).unwrap().sync_with_packs(|need| {
                answers.push(match need {
                    Need::Reply(request) => cluster.answer(0, *request)?,
                    Need::Part(id, range) => {
                        parts += 1;
                        cluster.packs[&id].slice(range)
                    }
                });
                answers.last().cloned()
            });
            ended.expect("an honest sync ends");
        }
        assert!(parts > 1, "the sample has no packs");
        [vec![which], frames::join(answers)].concat()
    };
    named([("install", sample(0, &STORY.install.disk)), ("return", sample(1, &STORY.return_.disk))])
}

fn cluster_with_packs(part_bytes: usize) -> Cluster {
    let mut cluster = Cluster::new(EDGES);
    cluster.tuning.packs = PackSizes { part_bytes, least_bytes: 0, checkpoint_edits: 1 };
    (0..).zip(&STORY.disks).for_each(|(seat, it)| cluster.start(seat, it.clone()).unwrap());
    cluster.run(5000);
    cluster
}

/// A part of a pack, once decrypted. In [`pack`], its hash keeps a changed one from being read.
pub fn part(input: &[u8]) -> Option<()> {
    expand_part(input, &mut Vec::new()).ok()
}

pub fn parts() -> Samples {
    let (mut cluster, mut parts) = (cluster_with_packs(1 << 20), Vec::new());
    Phone::open(STORY.install.disk.clone()).unwrap().sync_with_packs(|need| match need {
        Need::Reply(request) => cluster.answer(0, *request).inspect(|reply| {
            let pieces = SyncReply::decode(reply).unwrap().pieces;
            let fetches = pieces.iter().filter_map(|piece| Fetch::parse(piece).unwrap());
            parts.extend(fetches.map(|fetch| fetch.decrypt(&cluster.packs[&fetch.id()]).unwrap()));
        }),
        Need::Part(id, range) => Some(cluster.packs[&id].slice(range)),
    });
    named([("in-columns", parts.into_iter().max_by_key(Vec::len).expect("there is a pack"))])
}

pub fn replies() -> Samples {
    let sample = |which, replies| [vec![which], frames::join(replies)].concat();
    named([
        ("install", sample(0, &STORY.install.replies)),
        ("return", sample(1, &STORY.return_.replies)),
    ])
}

/// A reply without the chunks that the phone has of one that was cut.
pub fn resumed(input: &[u8]) -> Option<()> {
    let reply = remnant().fill_in(Bytes::copy_from_slice(input), 1 << 20).ok()?;
    assert!(reply.len() <= 1 << 20);
    Some(())
}

pub fn resumed_replies() -> Samples {
    let reply = vec!["head".into(), Bytes::from_static(&CUT_REPLY), "end".into()];
    let sent = Remnant::leave_out(&remnant().names(), reply);
    named([("two-holes", sent.concat())])
}

static CUT_REPLY: [u8; 32 << 10] = [7; _];

fn remnant() -> Remnant {
    let mut remnant = Remnant::default();
    remnant.keep(&CUT_REPLY);
    remnant
}

pub fn disk(input: &[u8]) -> Option<()> {
    let mut phone = Phone::open(frames::split_disk(input)).ok()?;
    phone.read();
    phone.borrow(3);
    let mut cluster = Cluster::new(EDGES);
    cluster.start(0, STORY.disks[0].clone()).unwrap();
    phone.sync(|request| cluster.answer(0, request))
}

pub fn disks() -> Samples {
    let mut interrupted = Phone::open(STORY.return_.disk.clone()).unwrap();
    let mut first_reply = STORY.return_.replies.first().cloned();
    interrupted.sync(|_| first_reply.take());
    named([
        ("new", frames::join_disk(&STORY.install.disk)),
        ("in-mid-download", frames::join_disk(&interrupted.disk)),
        ("with-a-slice", frames::join_disk(&super::slices::disk())),
    ])
}
