//! A phone that has a good token and no scruples, beside honest ones.

use driftwood_flow::{Key, TallyOp};
use driftwood_lattice::{Actor, Dot, DotSet, Lane};
use driftwood_protocol::{
    Caller, Cell, Durability, LedgerId, Mark, Refusal, Request, Response, SyncRequest, Update,
    Updates, Upload, VersionId, WireError, Write,
    download::{Course, Cursor},
};

use crate::{
    cluster::{APP, Cluster, id},
    phone::Phone,
};

/// Pinecrest's limits.
const AMOUNT_MAX: u64 = 10_000_000;
/// A keeper of ledger 0, and an edge that only carries for it.
const SEATS: [u16; 2] = [0, 3];

fn mallory() -> Caller {
    Caller { subject: "mallory".into(), role: "phone".into() }
}

/// Updates of one tally, after `seq` others of the writer `nonce`.
fn upload(
    nonce: u64,
    seq: u64,
    tally: &str,
    amounts: impl IntoIterator<Item = (i64, u64)>,
) -> Upload {
    let update = |(key, amount): (i64, u64)| Update {
        cell: Cell { tally: id(tally), lane: Lane::Up, key: key.into() },
        amount,
    };
    let updates = Updates::pack(&Vec::from_iter(amounts.into_iter().map(update))).encode();
    Upload {
        ledger: LedgerId(0),
        nonce,
        base: Mark { seq, chain: 0 },
        updates,
        lost_up_to: None,
        follows_folded: false,
    }
}

fn sync(uploads: impl IntoIterator<Item = Upload>) -> Request {
    let uploads = uploads.into_iter().collect();
    Request::Sync(
        mallory(),
        SyncRequest {
            version: VersionId::first(&APP),
            uploads,
            downloads: vec![],
            check: None,
            takes_packs: false,
        },
    )
}

/// Sends requests until one is delayed. Checks that others are served meanwhile, and that the wait
/// which the edge names is enough. Gives the number that were taken before.
fn flood(seat: u16, request: impl Fn(u64) -> Request) -> u64 {
    let mut cluster = Cluster::new(4);
    let delayed = (0..2000).find_map(|n| Some((n, cluster.try_ask(seat, request(n)).err()?)));
    let Some((taken, Refusal::TooFast { wait_s })) = delayed else { panic!("{delayed:?}") };

    let mut honest = Phone::new("honest");
    honest.show(-1, 5);
    assert!(honest.sync(&mut cluster, seat).safe);
    assert!(Phone::new("mallory").sync(&mut cluster, seat).current, "downloads are never delayed");
    cluster.run(wait_s * 1000);
    cluster.try_ask(seat, request(taken)).unwrap();
    assert_eq!(cluster.settled_count(-1), 5);
    taken
}

#[test]
fn a_claim_of_2_to_the_63_impressions_is_refused_however_it_is_split() {
    let mut cluster = Cluster::new(1);
    for amounts in [vec![1 << 63], vec![u64::MAX, 2], vec![AMOUNT_MAX, 1]] {
        let request = sync([upload(1, 0, "impressions", amounts.into_iter().map(|n| (7, n)))]);
        assert_eq!(
            cluster.try_ask(0, request).unwrap_err(),
            Refusal::OverLimit("impressions".into())
        );
    }
    assert_eq!(cluster.settled_count(7), 0);
}

#[test]
fn a_phone_that_repeats_its_maximum_is_delayed() {
    for seat in SEATS {
        let one_a_request = |n| sync([upload(1, n, "impressions", [(7, AMOUNT_MAX)])]);
        assert!((10..=11).contains(&flood(seat, one_a_request)));
        let sixteen =
            |n| sync((0..16).map(|writer| upload(writer, n, "impressions", [(7, AMOUNT_MAX)])));
        assert_eq!(flood(seat, sixteen), 1);
    }
}

#[test]
fn a_flood_of_new_keys_is_delayed() {
    let keys = |n: u64| (0..10_000).map(move |key| (10_000 * n as i64 + key, 1));
    assert!((10..=11).contains(&flood(0, |n| sync([upload(1, 10_000 * n, "likes", keys(n))]))));
}

#[test]
fn a_flood_of_new_writers_is_delayed() {
    let writers =
        |n| sync((0..16).map(|writer| upload(16 * n + writer, 0, "impressions", [(7, 1)])));
    SEATS.into_iter().for_each(|seat| assert!(flood(seat, writers) < 40));
}

#[test]
fn a_flood_of_batches_behind_a_gap_is_delayed() {
    let gapped = |n| sync([upload(1, 2 * n + 1, "impressions", [(7, 1)])]);
    SEATS.into_iter().for_each(|seat| assert!(flood(seat, gapped) < 65));
}

#[test]
fn the_http_api_is_no_way_round_the_pace() {
    let add = |amount| vec![Write::Tally(id("impressions"), 7.into(), TallyOp::Add(amount))];
    assert!(
        flood(0, |_| Request::Write(mallory(), add(AMOUNT_MAX as i64), Durability::Saved)) < 12
    );
    assert!(flood(0, |_| Request::Prepare(mallory(), add(1))) < 650);
}

#[test]
fn a_cut_off_edge_does_not_charge_again_for_what_a_phone_must_resend() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("honest"));
    cluster.cut_off.insert(0);
    for _ in 0..100 {
        phone.write("votes", Key::new(["oak".into()]), TallyOp::Add(1)).unwrap();
        assert!(!phone.sync(&mut cluster, 0).safe);
    }
}

#[test]
fn a_sequence_number_that_would_wrap_is_refused() {
    let request = sync([upload(1, u64::MAX, "impressions", [(7, 1)])]);
    assert_eq!(Cluster::new(1).try_ask(0, request).unwrap_err(), WireError::Malformed.into());
}

#[test]
fn two_stories_under_one_stamp_leave_the_edges_in_agreement() {
    let mut cluster = Cluster::new(3);
    cluster.cut_off.insert(0);
    for (seat, amount) in [(0, 3), (1, 5)] {
        cluster.try_ask(seat, sync([upload(1, 0, "impressions", [(7, amount)])])).unwrap();
    }
    assert_eq!(cluster.settled_count(7), 5);
}

#[test]
fn no_phone_can_put_a_key_in_a_set_for_ever() {
    let (mut cluster, mut phone) = (Cluster::new(1), Phone::new("honest"));
    let refusal = cluster.try_ask(0, sync([upload(1, 0, "likes", [(7, u64::MAX)])])).unwrap_err();
    assert_eq!(refusal, Refusal::AheadOfEdge("likes".into()));
    let greatest = cluster.try_ask(0, sync([upload(1, 0, "likes", [(7, (1 << 24) - 1)])]));
    assert!(matches!(greatest, Ok(Response::Synced(_))));

    phone.subscribe("likes").unwrap();
    phone.sync(&mut cluster, 0);
    assert_eq!(phone.ids("likes"), [7]);
    phone.write("likes", 7, TallyOp::Remove).unwrap();
    phone.drain(&mut cluster, 0);
    let mut other = Phone::new("other");
    other.subscribe("likes").unwrap();
    other.sync(&mut cluster, 0);
    assert_eq!(other.ids("likes"), [0; 0]);
}

#[test]
fn a_small_request_cannot_ask_for_one_view_many_times() {
    let download = Course::new(APP.edition(id("ads")), Cursor::default()).request().clone();
    let request = SyncRequest {
        version: VersionId::default(),
        uploads: vec![],
        downloads: vec![download; 2],
        check: None,
        takes_packs: false,
    };
    assert_eq!(SyncRequest::decode(&request.encode()).unwrap_err(), WireError::Malformed);
}

#[test]
fn a_cursor_that_would_decode_to_millions_of_runs_is_refused() {
    let request = |runs: u32| {
        let dots = (0..runs).map(|n| Dot { actor: Actor(1), seq: 2 * u64::from(n) });
        let cursor = postcard::to_stdvec(&(DotSet::from_iter(dots), [None::<()>; 2])).unwrap();
        let course = Course::new(APP.edition(id("ads")), postcard::from_bytes(&cursor).unwrap());
        SyncRequest {
            version: VersionId::default(),
            uploads: vec![],
            downloads: vec![course.request().clone()],
            check: None,
            takes_packs: false,
        }
        .encode()
    };
    SyncRequest::decode(&request(100_000)).unwrap();
    assert_eq!(SyncRequest::decode(&request(2_000_000)).unwrap_err(), WireError::Malformed);
}
