//! Downloads that come as a pack and a tail.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftwood_protocol::download::{
    DownloadError, Fetch, Item, PackId, PackSizes, Piece, Progress,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    network::{ADS, EDITS_PER_HOUR, Network},
    world::{Cost, Edge, Phone, pinecrest},
};

/// Sizes for a catalog of a twentieth.
const SMALL: PackSizes =
    PackSizes { part_bytes: 4 << 10, least_bytes: 8 << 10, checkpoint_edits: 8 };

#[derive(Debug, Default)]
struct Trip {
    /// Of the syncs' requests and replies alone.
    cost: Cost,
    pack_bytes: usize,
    packs: BTreeSet<PackId>,
}

impl Trip {
    /// Syncs at `edge`, until that is done or the link is cut after so many `parts`. Says which.
    fn sync(&mut self, phone: &mut Phone, edge: &mut Edge, mut parts: usize) -> bool {
        loop {
            let mut request = phone.request();
            request.spare_bytes = phone.views.spare_bytes(*ADS);
            let answer = edge.answer_with_pack(&request);
            self.cost.add(&request, &answer);
            let mut last = Some(answer.clone());
            if let Some(mut fetch) = Fetch::parse(&answer).unwrap() {
                self.packs.insert(fetch.id());
                while let Some(part) = next_part(&fetch, edge) {
                    let Some(fewer) = parts.checked_sub(1) else { return false };
                    (parts, self.pack_bytes) = (fewer, self.pack_bytes + part.len());
                    let (rows, piece) = (phone.rows(), fetch.open(&part).unwrap());
                    assert_eq!(phone.receive(&phone.request(), piece), Progress::More);
                    assert!(phone.rows() == rows, "a pack shows without its tail");
                }
                last = fetch.tail(&phone.request());
            }
            if last.is_some_and(|piece| phone.receive(&phone.request(), piece) == Progress::Done) {
                assert!(phone.rows() == edge.rows(*ADS));
                return true;
            }
        }
    }

    fn whole(phone: &mut Phone, edge: &mut Edge) -> Self {
        let mut trip = Self::default();
        assert!(trip.sync(phone, edge, usize::MAX));
        trip
    }

    fn bytes(&self) -> usize {
        self.cost.down_bytes + self.pack_bytes
    }
}

fn next_part(fetch: &Fetch, edge: &Edge) -> Option<Bytes> {
    let (start, pack) = (fetch.range().start as usize, &edge.packs[&fetch.id()]);
    assert_eq!(fetch.range().end, pack.len() as u64);
    fetch.part_bytes().map(|length| pack.slice(start..start + length))
}

/// A network with a twentieth of the catalog, and a phone that is some days behind it.
fn away(seed: u64) -> (Network, Phone) {
    let mut network = Network::new(seed, 20);
    network.edges.iter_mut().for_each(|edge| edge.set_pack_sizes(SMALL));
    network.play(200);
    let mut phone = Phone::new(&pinecrest(), *ADS);
    phone.sync(&mut network.edges[0]);
    network.play(1800);
    network.count_impressions(100);
    (network, phone)
}

#[test]
fn returns_from_all_over_a_day_share_a_few_packs_and_cost_little_more_even_after_a_restart() {
    let mut network = Network::new(105, 1);
    network.edges[0].set_pack_sizes(PackSizes::default());
    let (mut phone, mut phones) = (Phone::new(&pinecrest(), *ADS), Vec::new());
    for _ in 0..6 {
        network.play(4 * EDITS_PER_HOUR + 130);
        phone.sync(&mut network.edges[1]);
        phones.push(phone.disk.clone());
    }
    network.play(48 * EDITS_PER_HOUR);
    network.edges[0].restart(9);
    network.play(12 * EDITS_PER_HOUR);
    network.count_impressions(2000);
    for disk in phones {
        let open = || Phone::open(&pinecrest(), *ADS, disk.clone());
        let (plain, trip) =
            (open().sync(&mut network.edges[1]), Trip::whole(&mut open(), &mut network.edges[0]));
        println!("{plain:?}\n{trip:?}");
        assert!(trip.bytes() < plain.down_bytes * 105 / 100);
        assert!(trip.cost.requests == 1 && trip.cost.down_bytes < trip.bytes() / 20);
        network.play(20);
        assert_eq!(Trip::whole(&mut open(), &mut network.edges[0]).packs, trip.packs);
    }
}

#[test]
fn a_download_that_resumes_after_many_edits_fetches_them_once() {
    for (seed, edge) in (0..6).zip((0..3).cycle()) {
        let (mut network, _) = away(seed);
        let mut phone = Phone::new(&pinecrest(), *ADS);
        assert!(!Trip::default().sync(&mut phone, &mut network.edges[0], 3));
        network.play(1800);
        network.count_impressions(100);
        let (edge, mut rest) = (&mut network.edges[edge], Trip::default());
        let afresh = Trip::whole(&mut Phone::new(&pinecrest(), *ADS), edge);
        assert!(!rest.sync(&mut phone, edge, 30));
        assert!(rest.sync(&mut phone.reopened(), edge, usize::MAX));
        assert!(rest.bytes() <= afresh.bytes() + 2 * SMALL.part_bytes, "{rest:?} {afresh:?}");
    }
}

#[test]
fn a_small_download_comes_in_the_reply() {
    let (mut network, mut phone) = away(1);
    assert_eq!(Trip::whole(&mut phone, &mut network.edges[1]).packs.len(), 1);
    network.play(20);
    assert!(Trip::whole(&mut phone, &mut network.edges[1]).packs.is_empty());
}

#[test]
fn a_download_that_is_cut_goes_on_after_a_restart_at_any_edge_while_edits_go_on() {
    for seed in 0..20 {
        let ((mut network, mut phone), mut random) = (away(seed), StdRng::seed_from_u64(seed));
        let steady = Trip::whole(&mut phone.reopened(), &mut network.edges[0]);
        let (mut trip, mut at) = (Trip::default(), 0);
        while !trip.sync(&mut phone, &mut network.edges[at], 5) {
            at = (at + random.random_range(1..3)) % 3;
            phone = phone.reopened();
            network.play(10 * random.random_range(0..2));
            network.count_impressions(3);
        }
        assert!(trip.packs.len() > 1 && trip.pack_bytes < steady.pack_bytes * 5 / 4, "{trip:?}");
    }
}

#[test]
fn a_download_that_began_with_a_pack_can_end_without_one() {
    let (mut network, mut phone) = away(2);
    let (whole, mut trip) = (phone.reopened().sync(&mut network.edges[1]), Trip::default());
    assert!(!trip.sync(&mut phone, &mut network.edges[0], 10));
    network.play(50);
    assert!(phone.sync(&mut network.edges[1]).down_bytes < whole.down_bytes * 3 / 4);
    assert!(phone.rows() == network.edges[1].rows(*ADS));
}

#[test]
fn a_download_that_began_without_a_pack_can_end_with_an_older_one() {
    let (mut network, phone) = away(5);
    let made = Trip::whole(&mut phone.reopened(), &mut network.edges[0]);
    network.play(30);
    network.count_impressions(20);
    let mut phone = phone.in_pieces_of(4 << 10);
    assert_eq!(phone.ask(&mut network.edges[0], &mut Cost::default()), Progress::More);
    assert_eq!(Trip::whole(&mut phone, &mut network.edges[0]).packs, made.packs);
}

#[test]
fn counts_that_rose_after_a_pack_was_made_arrive_wherever_its_download_is_cut() {
    let (mut network, phone) = away(6);
    Trip::whole(&mut phone.reopened(), &mut network.edges[0]);
    network.count_impressions(200);
    for parts in 0.. {
        let mut phone = phone.reopened();
        if Trip::default().sync(&mut phone, &mut network.edges[0], parts) {
            break;
        }
        phone.sync(&mut network.edges[0]);
        assert!(phone.rows() == network.edges[0].rows(*ADS), "after {parts} parts");
    }
}

#[test]
fn a_pack_shows_no_payload_and_a_changed_part_is_refused() {
    let (mut network, phone) = away(3);
    let edge = &mut network.edges[0];
    let mut fetch = Fetch::parse(&edge.answer_with_pack(&phone.request())).unwrap().unwrap();
    let payloads = Vec::from_iter(edge.rows(*ADS).into_iter().map(|row| row[1].clone()));
    let starts = BTreeSet::from_iter(payloads.iter().map(|it| &it.as_bytes().unwrap()[..8]));
    let has_payload = |bytes: &[u8]| bytes.windows(8).any(|window| starts.contains(window));
    assert!(!has_payload(&edge.packs[&fetch.id()]));

    let (part, range) = (next_part(&fetch, edge).unwrap(), fetch.range());
    for place in [0, part.len() / 2, part.len() - 1] {
        let mut changed = part.to_vec();
        changed[place] ^= 1;
        assert_eq!(fetch.open(&changed), Err(DownloadError::WrongPart));
    }
    assert_eq!((fetch.open(&part[1..]), fetch.range()), (Err(DownloadError::WrongPart), range));
    fetch.open(&part).unwrap();
    assert!(has_payload(&fetch.open(&next_part(&fetch, edge).unwrap()).unwrap()));
}

#[test]
fn of_the_packs_whose_tails_have_grown_only_one_is_made_again_in_a_round() {
    let (mut network, phone) = away(7);
    let requests = [phone.request(), Phone::new(&pinecrest(), *ADS).request()];
    let made_in_a_round = |edge: &mut Edge| {
        edge.publisher.on_round();
        for request in &requests {
            let answer = edge.publisher.answer_with_pack(request).concat().into();
            assert!(Fetch::parse(&answer).unwrap().is_some());
        }
        edge.publisher.take_packs().len()
    };
    assert_eq!(made_in_a_round(&mut network.edges[0]), 2);
    network.play(500);
    assert_eq!([(); 3].map(|()| made_in_a_round(&mut network.edges[0])), [1, 1, 0]);
}

#[test]
fn in_a_crowd_a_phone_gets_an_earlier_phones_pack_until_it_is_the_turn_of_its_own() {
    let (mut network, earlier) = away(8);
    let mut later = earlier.reopened();
    later.sync(&mut network.edges[0]);
    network.play(4000);
    let edge = &mut network.edges[0];
    let first = Trip::whole(&mut earlier.reopened(), edge);
    edge.is_crowded = true;
    let trips = [(); 20].map(|()| Trip::whole(&mut later.reopened(), edge));
    assert_eq!(trips[0].packs, first.packs);
    assert!(trips[19].packs != first.packs && trips[19].bytes() < trips[0].bytes());
    assert!(trips.iter().all(|trip| trip.cost.requests == 1), "{trips:?}");
}

#[test]
fn a_pack_is_made_again_once_its_tail_has_grown_and_a_removal_is_in_the_tail_at_once() {
    let (mut network, phone) = away(4);
    let first = Trip::whole(&mut phone.reopened(), &mut network.edges[0]);
    network.play(10);
    network.count_impressions(20);
    assert_eq!(Trip::whole(&mut phone.reopened(), &mut network.edges[0]).packs, first.packs);
    network.play(300);
    let later = Trip::whole(&mut phone.reopened(), &mut network.edges[0]);
    assert!(later.packs != first.packs && later.cost.down_bytes < later.pack_bytes / 20);
}

#[test]
fn a_long_tail_keeps_to_the_size_of_piece_that_is_asked_for() {
    let (mut network, phone) = away(9);
    let first = Trip::whole(&mut phone.reopened(), &mut network.edges[0]);
    network.play(300);
    let edge = &mut network.edges[0];
    edge.is_crowded = true;
    let mut small = phone.reopened().in_pieces_of(2 << 10);
    let [long, short] = [&phone, &small].map(|it| edge.answer_with_pack(&it.request()).len());
    assert!(long > 8 << 10 && short < 4 << 10, "replies of {long} and {short} bytes");
    assert!(Trip::whole(&mut small, edge).packs.is_superset(&first.packs));
}

#[test]
fn a_tail_that_grows_between_any_two_phones_is_right_whole_or_cut() {
    let mut network = Network::new(10, 4);
    network.edges[0].set_pack_sizes(PackSizes { part_bytes: 4 << 20, ..SMALL });
    let install = || Phone::new(&pinecrest(), *ADS);
    let first = Trip::whole(&mut install(), &mut network.edges[0]);
    network.play(3000);
    for _ in 0..8 {
        network.play(100);
        network.count_impressions(300);
        let edge = &mut network.edges[0];
        assert_eq!(Trip::whole(&mut install(), edge).packs, first.packs);

        let mut phone = install();
        let mut fetch = Fetch::parse(&edge.answer_with_pack(&phone.request())).unwrap().unwrap();
        while let Some(part) = next_part(&fetch, edge) {
            phone.receive(&phone.request(), fetch.open(&part).unwrap());
        }
        let tail = fetch.tail(&phone.request()).unwrap();
        let start = Piece::shorten(&tail[..tail.len() - 1]).unwrap();
        assert_eq!(phone.receive(&phone.request(), start.into()), Progress::More);
        phone.sync(edge);
        assert!(phone.rows() == edge.rows(*ADS));
    }
}

/// It also prints times, which it does not judge.
#[test]
fn columns_save_a_quarter_of_all_but_the_payloads() {
    let mut network = Network::new(106, 1);
    network.edges[0].set_pack_sizes(PackSizes::default());
    network.play(72 * EDITS_PER_HOUR);
    let mut phone = Phone::new(&pinecrest(), *ADS);
    phone.sync(&mut network.edges[0]);
    network.play(72 * EDITS_PER_HOUR);
    network.count_impressions(2000);
    let (edge, request) = (&mut network.edges[0], phone.request());
    let mut fetch = Fetch::parse(&edge.answer_with_pack(&request)).unwrap().unwrap();
    let (mut columns, mut pieces, mut payloads) = (fetch.range().count(), 0, 0);
    while let Some(part) = next_part(&fetch, edge) {
        let piece = fetch.open(&part).unwrap();
        pieces += piece.len();
        let note = |item: Item| payloads += 200 * usize::from(matches!(item, Item::Value { .. }));
        Piece::decode(&request, &piece).unwrap().visit(note).unwrap();
    }
    (columns, pieces) = (columns - payloads, pieces - payloads);
    assert!(columns < pieces * 3 / 4);
}

#[test]
fn a_fourth_return_is_a_fifth_smaller_for_the_payloads_that_the_phone_has_kept() {
    let (mut network, mut phone) = away(11);
    for _ in 0..3 {
        network.play(1800);
        Trip::whole(&mut phone, &mut network.edges[0]);
    }
    let mut newcomer = Phone::new(&pinecrest(), *ADS);
    newcomer.sync(&mut network.edges[0]);
    assert!(phone.disk_bytes() < newcomer.disk_bytes() * 7 / 4);
    network.play(1800);
    let first = Trip::whole(&mut newcomer, &mut network.edges[1]);
    let fourths =
        [phone.reopened(), phone].map(|mut it| Trip::whole(&mut it, &mut network.edges[1]));
    assert_eq!(fourths[0].packs, fourths[1].packs);
    for fourth in fourths {
        println!("{first:?}\n{fourth:?}");
        assert!(fourth.bytes() < first.bytes() * 4 / 5 && fourth.cost.requests == 2);
    }
}

#[test]
fn phones_from_before_an_edge_was_wiped_share_its_packs() {
    let (mut network, earlier) = away(12);
    let mut phones = [earlier.reopened(), earlier.reopened()];
    for phone in &mut phones {
        phone.sync(&mut network.edges[0]);
        network.play(30);
    }
    network.play(1800);
    let mut wiped = Edge::new(&pinecrest(), 9);
    wiped.merge(network.edges[0].replica.catalog());
    wiped.raised = network.edges[0].raised.clone();
    wiped.raised.iter().for_each(|(tally, key, level)| wiped.replica.raise(*tally, key, *level));
    wiped.replica.step();
    wiped.set_pack_sizes(SMALL);
    wiped.restart(10);
    let [first, second] = phones.map(|mut phone| Trip::whole(&mut phone, &mut wiped));
    assert!(first.packs == second.packs && second.pack_bytes > second.bytes() / 2, "{second:?}");
    assert!(Trip::whole(&mut earlier.reopened(), &mut wiped).pack_bytes > first.pack_bytes);
}

#[test]
fn a_pack_is_retired_half_a_minute_after_a_row_has_left_and_not_otherwise() {
    let (mut network, _) = away(7);
    let packs_later = |edge: &mut Edge| {
        (0..40).for_each(|_| edge.publisher.on_round());
        Trip::whole(&mut Phone::new(&pinecrest(), *ADS), edge).packs
    };
    let first = packs_later(&mut network.edges[0]);
    assert_eq!(packs_later(&mut network.edges[0]), first);
    network.play(10);
    assert_eq!(
        Trip::whole(&mut Phone::new(&pinecrest(), *ADS), &mut network.edges[0]).packs,
        first
    );
    assert!(packs_later(&mut network.edges[0]).is_disjoint(&first) && !first.is_empty());
}

#[test]
fn in_a_crowd_packs_are_made_again_before_they_retire_and_never_two_at_once() {
    let (mut network, phone) = away(7);
    let requests = [phone.request(), Phone::new(&pinecrest(), *ADS).request()];
    let made_for_both = |edge: &mut Edge| {
        requests.iter().for_each(|request| _ = edge.publisher.answer_with_pack(request));
        edge.publisher.take_packs().len()
    };
    assert_eq!(made_for_both(&mut network.edges[0]), 2);
    network.play(10);
    let mut made = Vec::new();
    for _ in 0..40 {
        network.edges[0].publisher.on_round();
        made.extend((0..100).map(|_| made_for_both(&mut network.edges[0])).filter(|&it| it > 0));
    }
    assert_eq!(made, [1, 1]);
}

#[test]
#[should_panic(expected = "a new phone gets the bytes of rows that have left")]
fn known_issue_a_pack_is_handed_out_after_a_row_has_left() {
    let (mut network, _) = away(7);
    let packs = |edge: &mut Edge| Trip::whole(&mut Phone::new(&pinecrest(), *ADS), edge).packs;
    let before = packs(&mut network.edges[0]);
    network.play(10);
    let is_retired = packs(&mut network.edges[0]).is_disjoint(&before);
    assert!(is_retired, "a new phone gets the bytes of rows that have left");
}
