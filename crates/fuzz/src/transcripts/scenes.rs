//! What happens in each transcript. A released transcript is played through its scene again, so once a
//! scene is frozen it never changes. Add another instead.

use driftwood_flow::{Edit, Value};
use driftwood_protocol::{Coverage, MemoryStorage, RelayKeys, Verdict, download::Fetch};
use xxhash_rust::xxh3::xxh3_64;

use super::Exchange;
use crate::{
    cluster::Cluster,
    library::{SQL, id, reserve, revise, sliced_sql, stock},
};

pub struct Scene {
    pub name: &'static str,
    /// They begin with a new phone, and four edges that have two books.
    pub steps: &'static [Step],
    /// Holds of some exchange, or the scene has missed its point.
    pub reaches: fn(&Exchange) -> bool,
}

pub enum Step {
    Edges(fn(&mut Cluster)),
    /// The phone writes to each kind of tally, under this key.
    Borrow(i64),
    Sync(Link),
}

#[derive(Clone, Copy)]
pub struct Link {
    pub seat: u16,
    pub takes_packs: bool,
    /// A longer reply is cut here, which ends the sync.
    pub reply_bytes_max: usize,
}

const PLAIN: Link = Link { seat: 0, takes_packs: false, reply_bytes_max: usize::MAX };
const PACKS: Link = Link { takes_packs: true, ..PLAIN };

pub const SCENES: [Scene; 11] = [
    Scene {
        name: "install-and-return",
        steps: &install_and_return(PLAIN),
        reaches: |it| it.request().uploads.iter().any(|upload| upload.base.seq > 0),
    },
    Scene {
        name: "install-and-return-with-packs",
        steps: &install_and_return(PACKS),
        reaches: |it| it.parts.len() > 1,
    },
    Scene {
        name: "packs-in-columns",
        steps: &[
            Step::Edges(enlarge_a_cover),
            Step::Edges(edit),
            Step::Borrow(1),
            Step::Sync(PACKS),
        ],
        reaches: has_part_in_columns,
    },
    Scene {
        name: "cut-and-resumed",
        steps: &[
            Step::Edges(enlarge_a_cover),
            Step::Borrow(1),
            Step::Sync(Link { reply_bytes_max: 60_000, ..PLAIN }),
            Step::Sync(Link { seat: 1, ..PLAIN }),
        ],
        reaches: Exchange::has_holes,
    },
    Scene {
        name: "check-in-a-new-epoch",
        steps: &[Step::Borrow(1), Step::Sync(PLAIN), Step::Edges(wipe_a_disk), Step::Sync(PLAIN)],
        reaches: |it| {
            it.request().check.is_some_and(|check| !check.claims.totals.is_empty())
                && it.reply().verdict == Some(Verdict::Held)
        },
    },
    Scene {
        name: "relay",
        steps: &[
            Step::Edges(edit_without_edge_3),
            Step::Sync(PLAIN),
            Step::Sync(Link { seat: 3, ..PLAIN }),
        ],
        reaches: |it| {
            !it.request().relay.edits.is_empty() && it.reply().relay.coverage == Coverage::Whole
        },
    },
    Scene {
        name: "relay-of-a-file",
        steps: &[
            Step::Edges(apply_without_edge_3),
            Step::Sync(PLAIN),
            Step::Sync(Link { seat: 3, ..PLAIN }),
        ],
        reaches: |it| !it.request().relay.edits.is_empty() && it.request().version.number == 2,
    },
    Scene {
        name: "removal-by-an-edge-that-lacks-edits",
        steps: &removal_apart(edit_without_edge_3),
        reaches: is_answered_though_lacking,
    },
    Scene {
        name: "removal-by-an-edge-that-lacks-the-file",
        steps: &removal_apart(apply_without_edge_3),
        reaches: is_answered_though_lacking,
    },
    Scene {
        name: "slice",
        steps: &[
            Step::Edges(slice_the_books),
            Step::Borrow(1),
            Step::Sync(PACKS),
            Step::Edges(edit),
            Step::Borrow(4),
            Step::Sync(Link { seat: 1, ..PACKS }),
            Step::Edges(wipe_a_disk),
            Step::Sync(PLAIN),
        ],
        reaches: |it| is_for_a_slice(it) && it.request().uploads.iter().any(|it| it.base.seq > 0),
    },
    Scene {
        name: "removal-from-a-slice-by-an-edge-that-lacks-edits",
        steps: &removal_apart(|cluster| {
            slice_the_books(cluster);
            edit_without_edge_3(cluster);
        }),
        reaches: |it| is_for_a_slice(it) && is_answered_though_lacking(it),
    },
];

fn has_part_in_columns(exchange: &Exchange) -> bool {
    let fetch = exchange.reply().pieces.iter().find_map(|piece| Fetch::parse(piece).unwrap());
    fetch.is_some_and(|fetch| fetch.decrypt(&exchange.parts[0]).unwrap()[0] == 0)
}

fn is_for_a_slice(exchange: &Exchange) -> bool {
    exchange.request().downloads.iter().any(|download| download.slice.is_some())
}

fn slice_the_books(cluster: &mut Cluster) {
    cluster.apply(&sliced_sql());
    let reservations = [1, 2, 3].map(|book| reserve("phone-1", book));
    assert!(cluster.edit(0, [stock(4), reservations.into()].concat()));
    cluster.run(6000);
}

const fn removal_apart(split: fn(&mut Cluster)) -> [Step; 4] {
    let remove = Step::Edges(remove_at_edge_3_which_takes_no_relay);
    [Step::Edges(split), Step::Sync(PLAIN), remove, Step::Sync(Link { seat: 3, ..PLAIN })]
}

fn is_answered_though_lacking(exchange: &Exchange) -> bool {
    let reply = exchange.reply();
    reply.relay.coverage == Coverage::Lacking
        && !reply.pieces.is_empty()
        && reply.pieces.iter().all(|piece| !piece.is_empty())
}

const fn install_and_return(link: Link) -> [Step; 5] {
    [Step::Borrow(1), Step::Sync(link), Step::Edges(edit), Step::Borrow(2), Step::Sync(link)]
}

fn edit(cluster: &mut Cluster) {
    assert!(cluster.edit(0, [revise(2), stock(3)].concat()));
    cluster.run(6000);
}

fn enlarge_a_cover(cluster: &mut Cluster) {
    let noise = (0..8000_u64).flat_map(|at| xxh3_64(&at.to_le_bytes()).to_le_bytes());
    let columns = vec![(4, Value::from(&Vec::from_iter(noise)[..]))];
    assert!(cluster.edit(0, vec![Edit::Update { table: id("books"), key: 2.into(), columns }]));
    cluster.run(6000);
}

fn wipe_a_disk(cluster: &mut Cluster) {
    cluster.run(6000);
    cluster.start(2, MemoryStorage::default()).unwrap();
    cluster.run(8000);
}

fn edit_without_edge_3(cluster: &mut Cluster) {
    cluster.run(6000);
    cluster.cut_off = Some(3);
    edit(cluster);
}

fn apply_without_edge_3(cluster: &mut Cluster) {
    edit_without_edge_3(cluster);
    cluster.apply(&SQL.replace("s.open AND", "s.open AND b.copies > 1 AND"));
}

fn remove_at_edge_3_which_takes_no_relay(cluster: &mut Cluster) {
    cluster.edges.get_mut(&3).unwrap().0.set_relay_keys(&RelayKeys::new(["another secret"]));
    assert!(cluster.edit(3, vec![Edit::Delete { table: id("books"), key: 1.into() }]));
    cluster.run(6000);
}
