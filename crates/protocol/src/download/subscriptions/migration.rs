//! A device's views, from storage version 2.
//!
//! A download that was under way cannot go on in another protocol, and nor need a cursor mean the
//! same there. So the device keeps only what it shows, and fetches each relation again as it would a
//! new edition: beside the old rows, which stay until the new ones are whole.
//!
//! The applied pieces are all that must be carried over. Their records still decode, so only the
//! request and the header in front of them are replaced.

use driftwood_flow::{Edition, RelationId};
use driftwood_lattice::DotSet;

use super::archive::{Archive, HEADS};
use crate::{
    OpenError, Storage,
    download::{
        Cursor, DownloadState, Request,
        format::{Header, Seen},
        request::{Position, Wanted},
    },
    storage::Space,
};

pub(crate) fn migrate_views(disk: &mut dyn Storage) -> Result<(), OpenError> {
    let mut heads = Vec::new();
    disk.scan(&Space::Views.key(&[HEADS]), &mut |_, head| heads.push(head.to_vec()));
    heads.iter().try_for_each(|head| migrate_view(head, disk)).ok_or(OpenError::Damaged("view"))
}

fn migrate_view(head: &[u8], disk: &mut dyn Storage) -> Option<()> {
    let (old, _): (v2::Head, _) = postcard::take_from_bytes(head).ok()?;
    let edition = Edition { relation: old.relation, form: u32::from_le_bytes(old.request.form) };
    let mut archive = Archive::new(old.relation);
    (archive.snapshot, archive.applied, archive.staged) = (old.snapshot, old.applied, old.staged);
    (archive.first, archive.compact_bytes) = (old.first, old.compact_bytes);
    archive.unstage(disk);
    for key in Vec::from_iter(archive.applied().map(|number| archive.key(number))) {
        let part = reframe(edition, &disk.get(&key)?)?;
        disk.put(&key, &part);
    }

    let v2::Cursor { frontier, position, bounds } = old.left_at.unwrap_or(old.cursor);
    let position = position.map(|(run, tick)| Position { run: u64::from_le_bytes(run), tick });
    archive.left_at =
        Some(Cursor { frontier, position, bounds }).filter(|it| *it != Cursor::default());
    // The large values that it has need not travel again.
    let has_values = !archive.is_empty();
    let download_state =
        DownloadState::new(edition, Cursor::default()).with_piece_bytes(old.piece_bytes);
    archive.save(disk, &download_state.moved_to(edition, Cursor::default(), has_values));
    Some(())
}

/// A piece's first part, behind the least request and header by which it can be read.
fn reframe(edition: Edition, part: &[u8]) -> Option<Vec<u8>> {
    let ((asked, told), records): ((v2::Request, v2::Header), _) =
        postcard::take_from_bytes(part).ok()?;
    let mut request = Request::first(edition, Cursor::default(), asked.piece_bytes);
    request.wanted = Wanted(asked.wanted);
    let mut header = Header::bare(edition.relation, Seen::Also(DotSet::new()));
    header.answers = told.answers;
    Some([&postcard::to_stdvec(&(request, header)).ok()?, records].concat())
}

/// The types as version 2 stored them. They never change.
#[expect(dead_code, reason = "postcard must read a field to get past it")]
mod v2 {
    use driftwood_lattice::{Actor, Dot};
    use serde::Deserialize;

    use super::{DotSet, RelationId};
    use crate::download::subscriptions::archive::Extent;

    /// An archive's head, and its download state as far as the request.
    #[derive(Deserialize)]
    pub(super) struct Head {
        pub relation: RelationId,
        pub snapshot: Extent,
        pub first: u32,
        pub applied: Extent,
        pub staged: Extent,
        pub compact_bytes: u64,
        pub left_at: Option<Cursor<DotSet>>,
        pub cursor: Cursor<DotSet>,
        pub piece_bytes: u32,
        has_values: bool,
        from: DotSet,
        pub request: Request,
    }

    #[derive(Deserialize)]
    pub struct Cursor<Frontier> {
        pub frontier: Frontier,
        pub position: Option<([u8; 8], u64)>,
        pub bounds: Option<[u8; 8]>,
    }

    #[derive(Deserialize)]
    pub struct Request {
        relation: RelationId,
        pub form: [u8; 4],
        cursor: Cursor<Told>,
        has_values: bool,
        resume: Resume,
        pub wanted: Vec<(Actor, Vec<u64>)>,
        pub piece_bytes: u32,
    }

    #[derive(Deserialize)]
    pub struct Header {
        relation: RelationId,
        seen: Seen,
        position: Option<([u8; 8], u64)>,
        bounds: Option<[u8; 8]>,
        resume: Option<Resume>,
        pub answers: usize,
    }

    #[derive(Deserialize)]
    enum Told {
        Whole(DotSet),
        Digest([u8; 8]),
    }

    #[derive(Deserialize)]
    enum Resume {
        Start,
        RemovedDots(Dot),
        Records(u16),
    }

    #[derive(Deserialize)]
    enum Seen {
        Also(DotSet),
        Only(DotSet),
        Unplaced,
    }
}
