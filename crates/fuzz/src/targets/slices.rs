//! The download of a slice: into an edge from a device, and into a device from an edge.

use std::sync::LazyLock;

use bytes::Bytes;
use driftwood_flow::Edit;
use driftwood_protocol::{MemoryStorage, SyncRequest};

use super::{Samples, named};
use crate::{
    cluster::Cluster,
    frames,
    library::{self, id},
    phone::Phone,
    story::Sync,
};

/// A book that only another reader has reserved.
const FOREIGN: i64 = 77;

static STORY: LazyLock<Story> = LazyLock::new(Story::play);

/// A phone installs, and returns after books have entered its slice and left it.
struct Story {
    /// The disk of the one edge, at the end.
    disks: Vec<MemoryStorage>,
    syncs: [Sync; 2],
}

impl Story {
    fn play() -> Self {
        let mut cluster = Cluster::resume(&[MemoryStorage::default()]);
        cluster.run(2000);
        let sql = library::sliced_sql().replace("GRANT SELECT ON books,", "GRANT SELECT ON");
        cluster.apply(&(sql + "GRANT SELECT ON browsed TO phone WITH UNMATCHED ROWS;"));
        let mut edits = [1, 2, 3, FOREIGN].map(library::stock).concat();
        edits.extend([1, 2].map(|book| library::reserve("phone-1", book)));
        edits.push(library::reserve("phone-2", FOREIGN));
        assert!(cluster.edit(0, edits));
        let mut phone = Phone::open(MemoryStorage::default()).unwrap();
        phone.device.subscribe(&mut phone.disk, id("available")).unwrap();
        phone.borrow(1);
        let install = Sync::record(&mut phone, &mut cluster, 0);

        let removal = Edit::Delete { table: id("books"), key: 2.into() };
        assert!(cluster.edit(0, vec![removal, library::reserve("phone-1", 3)]));
        phone.device.set_piece_bytes(&mut phone.disk, id("available"), 32);
        let return_ = Sync::record(&mut phone, &mut cluster, 0);
        assert_eq!(phone.device.holder().read(id("available")).unwrap().iter().count(), 2);
        Self { disks: cluster.disks(), syncs: [install, return_] }
    }
}

/// The body of a request. Whatever it asks for, the reply must not have the cover of another's book.
pub fn request(input: &[u8]) -> Option<()> {
    let request = SyncRequest::decode(&Bytes::copy_from_slice(input)).ok()?;
    let reply = Cluster::resume(&STORY.disks).answer(0, request)?;
    assert!(!reply.windows(70).any(|it| it == [FOREIGN as u8; 70]), "another slice has leaked");
    Some(())
}

pub fn requests() -> Samples {
    let [install, return_] = STORY.syncs.each_ref().map(|it| it.requests.last().unwrap().clone());
    named([("install", install), ("return", return_)])
}

/// A byte that says whether the phone installs or returns, then the replies to its requests.
pub fn reply(input: &[u8]) -> Option<()> {
    let [install, return_] = &STORY.syncs;
    super::device::play_back(input, [install, return_], |phone, replies| {
        phone.sync(|_| replies.next())
    })
}

pub fn replies() -> Samples {
    let sample = |which: u8| [vec![which], frames::join(&STORY.syncs[usize::from(which)].replies)];
    named([("install", sample(0).concat()), ("return", sample(1).concat())])
}

/// The disk of a phone that holds a slice, and has staged a piece of the next.
pub fn disk() -> MemoryStorage {
    let [_, return_] = &STORY.syncs;
    let (mut phone, mut first) =
        (Phone::open(return_.disk.clone()).unwrap(), return_.replies.first().cloned());
    phone.sync(|_| first.take());
    assert!(phone.device.has_partial_downloads());
    phone.disk
}
