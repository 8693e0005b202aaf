//! A phone that has a good token and no scruples, beside honest ones.

use driftwood_flow::{Key, TallyOp};
use driftwood_lattice::{Actor, Dot, DotSet, Lane};
use driftwood_protocol::{
    Caller, Cell, Charter, Durability, EdgeId, Layout, LedgerId, Mark, Refusal, Request, Response,
    SyncRequest, Tuning, Update, Updates, Upload, VersionId, WireError, Write,
    download::{Cursor, DownloadState},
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
    Caller::new("mallory", "phone")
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
    Upload { ledger: LedgerId(0), nonce, base: Mark { seq, chain: 0 }, updates, withdrawn: 0 }
}

fn sync(uploads: impl IntoIterator<Item = Upload>) -> Request {
    let uploads = uploads.into_iter().collect();
    Request::Sync(
        mallory(),
        SyncRequest {
            sdk: Default::default(),
            version: VersionId::first(&APP),
            uploads,
            downloads: vec![],
            unreflected: Vec::new(),
            check: None,
            takes_packs: false,
            relay: Default::default(),
            saved_under: None,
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
        assert!((10..=11).contains(&flood(seat, sixteen)), "a request gets one allowance");
    }
}

fn withdrawal(nonce: u64, last: u64, withdrawn: u64) -> Upload {
    Upload { withdrawn, ..upload(nonce, last, "impressions", []) }
}

#[test]
fn a_flood_of_withdrawals_is_delayed_and_a_malformed_one_is_refused() {
    for seat in SEATS {
        assert!(flood(seat, |n| sync([withdrawal(1, 2 * n + 2, 1)])) < 100, "each leaves a span");
        assert!(flood(seat, |n| sync([withdrawal(n, 1, 1)])) < 1000, "each leaves a writer");
    }
    let mut cluster = Cluster::new(1);
    let with_updates = Upload { withdrawn: 1, ..upload(1, 5, "impressions", [(7, 1)]) };
    for upload in [withdrawal(1, 1, 2), withdrawal(1, u64::MAX, u64::MAX), with_updates] {
        assert!(cluster.try_ask(0, sync([upload])).is_err());
    }
}

#[test]
fn a_write_that_one_keeper_counts_as_another_withdraws_it_counts_once_and_hides_nothing() {
    let (mut cluster, mut honest) = (Cluster::new(3), Phone::new("honest"));
    cluster.cut_off.insert(2);
    cluster.try_ask(2, sync([upload(1, 0, "impressions", [(7, 3)])])).unwrap();
    cluster.try_ask(0, sync([withdrawal(1, 1, 1)])).unwrap();
    cluster.cut_off.clear();
    cluster.run(30_000);
    cluster.wipe(2);
    cluster.run(30_000);
    honest.show(7, 5);
    honest.drain(&mut cluster, 0);
    assert_eq!(cluster.settled_count(7), 8);
}

#[test]
fn a_flood_of_new_keys_is_delayed() {
    let keys = |n: u64| (0..10_000).map(move |key| (10_000 * n as i64 + key, 1));
    assert!((10..=11).contains(&flood(0, |n| sync([upload(1, 10_000 * n, "likes", keys(n))]))));
}

/// All that a phone may add to `votes` at once: three keys that nobody has written.
fn new_votes(n: u64) -> Vec<Write> {
    let song = |key| Key::new([format!("{n}.{key}").as_str().into()]);
    (0..3).map(|key| Write::Tally(id("votes"), song(key), TallyOp::Add(1))).collect()
}

/// Offers each of 30 edges a whole allowance of new keys in the same moment, for a ledger of its own
/// choice or through the HTTP API. Gives the number that were taken.
fn attack_all(cluster: &mut Cluster) -> usize {
    let first = 30 * cluster.now_ms;
    let request = |seat: u16| {
        let (n, writes) = (first + u64::from(seat), new_votes(first + u64::from(seat)));
        if seat.is_multiple_of(2) {
            return (seat, Request::Write(mallory(), writes, Durability::Saved));
        }
        let update = |write| {
            let Write::Tally(tally, key, _) = write else { unreachable!() };
            Update { cell: Cell { tally, lane: Lane::Up, key }, amount: 1 }
        };
        let updates = Updates::pack(&Vec::from_iter(writes.into_iter().map(update))).encode();
        let ledger = LedgerId(seat % 10);
        (seat, sync([Upload { ledger, updates, ..upload(n, 0, "votes", []) }]))
    };
    let replies = cluster.ask_at_once((0..30).map(request));
    assert!(replies.iter().all(|it| matches!(it, Ok(_) | Err(Refusal::TooFast { .. }))));
    replies.iter().flatten().count()
}

#[test]
fn thirty_edges_together_take_keys_no_faster_than_a_few_would_even_if_all_restart() {
    let mut cluster = Cluster::new(30);
    let at_once: usize = (0..12).map(|_| attack_all(&mut cluster)).sum();
    assert!((10..=43).contains(&at_once), "{at_once} allowances at once");

    (0..30).for_each(|seat| cluster.restart(seat));
    cluster.run(5000);
    let in_two_minutes = (0..12).map(|_| {
        cluster.run(10_000);
        attack_all(&mut cluster)
    });
    let later: usize = in_two_minutes.sum();
    assert!((1..=9).contains(&later), "{later} allowances in two minutes");
    cluster.run(10_000);
    for seat in 0..30 {
        let keys = cluster.edge(seat).replica().read(id("votes")).len();
        assert_eq!(keys as usize, 3 * (at_once + later));
    }
}

#[test]
#[should_panic(expected = "a lost disk has forgiven the debt")]
fn known_issue_a_keeper_that_loses_its_disk_forgives_a_hostile_phone() {
    let allowances_after = |wiped: Option<u16>| -> usize {
        let mut cluster = Cluster::new(30);
        (0..12).for_each(|_| _ = attack_all(&mut cluster));
        wiped.into_iter().for_each(|seat| cluster.wipe(seat));
        cluster.run(10_000);
        (0..12).map(|_| attack_all(&mut cluster)).sum()
    };
    assert!(allowances_after(None) <= 4, "the script has gone astray");
    // Of the three keepers of this subject's account, edge 12 answers first.
    assert!(allowances_after(Some(12)) <= 4, "a lost disk has forgiven the debt");
}

#[test]
fn an_edge_that_reaches_no_keeper_takes_keys_at_its_own_pace() {
    let mut cluster = Cluster::new(30);
    (0..2).for_each(|_| _ = attack_all(&mut cluster));
    cluster.cut_off.insert(17);
    let write = |n| Request::Write(mallory(), new_votes(n), Durability::Saved);
    let taken = (0..20).take_while(|&n| cluster.try_ask(17, write(n)).is_ok()).count();
    assert!((8..=11).contains(&taken), "{taken} allowances");
}

#[test]
fn a_backlog_of_many_allowances_is_delayed_and_then_counted_whole() {
    let (mut cluster, mut phone) = (Cluster::new(30), Phone::new("honest"));
    // Each restore begins another writer, so one request offers all fourteen.
    for _ in 0..14 {
        phone.write("impressions", 7, TallyOp::Add(AMOUNT_MAX as i64)).unwrap();
        phone.restore(&phone.disk.clone());
    }
    let (mut session, mut delays) = (phone.device.begin_sync(), 0);
    while session.outcome().is_none() {
        if let Err(Refusal::TooFast { wait_s }) = phone.try_exchange(&mut cluster, 4, &mut session)
        {
            cluster.run(wait_s * 1000);
            (session, delays) = (phone.device.begin_sync(), delays + 1);
        }
    }
    assert!(session.outcome().unwrap().safe && delays >= 3, "{delays} delays");
    assert_eq!(cluster.settled_count(7), 14 * AMOUNT_MAX);
}

#[test]
fn a_restart_forgives_no_debt() {
    let mut cluster = Cluster::new(1);
    let most = |n| sync([upload(1, n, "impressions", [(7, AMOUNT_MAX)])]);
    let taken = (0..20).take_while(|&n| cluster.try_ask(0, most(n)).is_ok()).count() as u64;
    cluster.restart(0);
    assert!(matches!(cluster.try_ask(0, most(taken)), Err(Refusal::TooFast { .. })));
}

#[test]
fn another_body_under_a_stamp_that_an_edge_holds_is_not_free() {
    let mut cluster = Cluster::new(4);
    cluster.cut_off.insert(3);
    cluster.try_ask(3, sync([upload(1, 0, "likes", [(7, 1)])])).unwrap();
    let refusal = cluster.try_ask(3, sync([upload(1, 0, "likes", [(7, u64::MAX)])])).unwrap_err();
    assert_eq!(refusal, Refusal::AheadOfEdge("likes".into()));
}

#[test]
fn a_stamp_is_as_long_whatever_the_length_of_its_key_in_a_set() {
    let mut cluster = Cluster::new(1);
    cluster.try_ask(0, sync([upload(1, 0, "likes", [(2, 1), (3, 2), (4, 1 << 20)])])).unwrap();
    let lengths = [1, 2, 3, 4].map(|song| {
        let insert = vec![Write::Tally(id("likes"), song.into(), TallyOp::Insert)];
        match cluster.try_ask(0, Request::Prepare(mallory(), insert)) {
            Ok(Response::Prepared(stamp)) => stamp.encode().len(),
            other => panic!("{other:?}"),
        }
    });
    assert_eq!(lengths, [lengths[0]; 4]);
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
fn large_batches_that_add_nothing_cannot_fill_a_cut_off_keeper() {
    let nothing = |n| upload(1, 50_000 * n, "impressions", vec![(7, 0); 50_000]);
    let add = |_| Write::Tally(id("impressions"), 7.into(), TallyOp::Add(0));
    let write = |_| Request::Write(mallory(), (0..50_000).map(add).collect(), Durability::Saved);
    let requests: [&dyn Fn(u64) -> Request; 2] = [&|n| sync([nothing(n)]), &write];
    // Eleven allowances of 4 MB.
    let most = (44 << 20) / nothing(0).updates.len() as u64;
    for request in requests {
        let mut cluster = Cluster::new(3);
        cluster.cut_off.insert(0);
        cluster.run(4000);
        let taken = (0..=most).take_while(|&n| cluster.try_ask(0, request(n)).is_ok()).count();
        assert!((10..=most).contains(&(taken as u64)), "{taken} batches");
    }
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
    assert_eq!(cluster.settled_count(7), 8);
}

/// Splits nine edges with `apart` on one side, gives each upload to its edge, and heals. Gives the count
/// of campaign 7 then, and after an honest phone has added 5.
fn counts_after_a_split(apart: &[u16], uploads: Vec<(u16, Upload)>) -> [u64; 2] {
    let (mut cluster, mut phone) = (Cluster::new(9), Phone::new("honest"));
    cluster.apart.extend(apart);
    cluster.run(4000);
    for (seat, upload) in uploads {
        cluster.try_ask(seat, sync([upload])).unwrap();
    }
    cluster.run(5000);
    let before = cluster.settled_count(7);
    phone.show(7, 5);
    phone.sync(&mut cluster, 0);
    assert_eq!(cluster.settled_count(7), before + 5, "an honest add is hidden");
    phone.drain(&mut cluster, 0);
    [before, cluster.settled_count(7)]
}

#[test]
fn what_only_carriers_had_under_a_stamp_is_dropped_and_hides_nothing() {
    let story = |amounts: &[(i64, u64)]| upload(1, 0, "impressions", amounts.iter().copied());
    // The first update is common to both.
    let (kept, carried) = (story(&[(7, 30), (8, 1)]), story(&[(7, 30), (7, 1000)]));
    let uploads = vec![(0, kept), (3, carried.clone()), (6, carried)];
    assert_eq!(counts_after_a_split(&[0, 1, 2], uploads), [30, 35]);
}

#[test]
fn a_second_body_at_a_carrier_hides_nothing_whichever_keeper_is_wiped_as_the_split_heals() {
    for (keeper, later_ms) in (0..3).flat_map(|it| [0, 20, 200, 2000].map(|ms| (it, ms))) {
        let mut cluster = Cluster::new(9);
        cluster.apart.extend([0, 1, 2]);
        cluster.run(4000);
        for (seat, key) in [(0, 8), (3, 7)] {
            cluster.try_ask(seat, sync([upload(1, 0, "impressions", [(key, 1000)])])).unwrap();
        }
        cluster.run(5000);
        cluster.apart.clear();
        cluster.run(later_ms);
        cluster.wipe(keeper);
        // The carrier's body is sent again, to the keeper that has forgotten the other.
        cluster.try_ask(keeper, sync([upload(1, 0, "impressions", [(7, 1000)])])).unwrap();
        let [second, first] = [7, 8].map(|key| cluster.settled_count(key));
        assert_eq!([second, first], [0, 1000]);
        assert_an_honest_add_shows(&mut cluster, 0);
    }
}

#[test]
fn a_carried_batch_that_a_pact_has_folded_counts_once_though_the_third_keeper_is_sent_it() {
    let story = || sync([upload(1, 0, "impressions", [(7, 1000)])]);
    for split_ms in [5000, 5700, 6400] {
        let mut cluster =
            Cluster::running(APP.clone(), 9, Tuning { unfolded_bytes: 0, ..Tuning::default() });
        cluster.apart.extend([0, 1, 2]);
        cluster.cut_off.insert(2);
        cluster.run(4000);
        cluster.try_ask(3, story()).unwrap();
        cluster.run(split_ms);
        // Two keepers fold the batch in a pact. Then the carrier reaches only the third.
        cluster.apart.clear();
        while cluster.edge(3).carried_ledgers().count() > 0 {
            assert!(cluster.now_ms < 100_000, "the script has gone astray");
            cluster.run(1);
        }
        cluster.apart.extend([0, 1]);
        cluster.cut_off = (4..9).collect();
        cluster.run(20_000);
        cluster.try_ask(2, story()).unwrap();
        assert_eq!(cluster.settled_count(7), 1000, "it counts twice");
    }
}

#[test]
fn adds_at_the_one_keeper_that_has_met_a_second_body_hide_no_later_count_even_if_it_is_lost() {
    for is_lost in [false, true] {
        let mut cluster =
            Cluster::running(APP.clone(), 9, Tuning { unfolded_bytes: 0, ..Tuning::default() });
        cluster.apart.extend([0, 1, 2]);
        cluster.run(4000);
        for (seat, key) in [(0, 8), (3, 7)] {
            cluster.try_ask(seat, sync([upload(1, 0, "impressions", [(key, 1000)])])).unwrap();
        }
        cluster.run(5000);
        // Keeper 0 meets the carrier, while its mates are apart from both.
        cluster.apart.remove(&0);
        cluster.run(30_000);
        for seat in [0, 1] {
            cluster.try_ask(seat, sync([upload(2, 0, "impressions", [(7, 30)])])).unwrap();
        }
        cluster.run(10_000);
        if is_lost {
            cluster.wipe(0);
        }
        assert_an_honest_add_shows(&mut cluster, 30);
    }
}

#[test]
fn a_carrier_adds_nothing_that_one_keeper_has_counted() {
    let story = |key| upload(1, 0, "impressions", [(key, 1000)]);
    for keeper in 0..3 {
        let mut cluster = Cluster::new(9);
        cluster.apart.extend([0, 1, 2]);
        cluster.cut_off.insert(keeper);
        cluster.run(4000);
        for (seat, key) in [((keeper + 1) % 3, 8), (keeper, 7), (3, 7)] {
            cluster.try_ask(seat, sync([story(key)])).unwrap();
        }
        cluster.run(5000);
        assert_eq!(cluster.settled_count(7), 1000);
    }
}

#[test]
fn a_batch_behind_a_gap_that_never_closes_counts_once_and_hides_no_later_count() {
    let batch = upload(1, 5, "impressions", [(7, 1000)]);
    for uploads in [vec![(3, batch.clone())], vec![(0, batch.clone()), (3, batch)]] {
        assert_eq!(counts_after_a_split(&[0, 1, 2], uploads), [1000, 1005]);
    }
}

#[test]
fn what_carriers_on_a_side_with_no_keeper_call_safe_counts_once_the_split_heals() {
    let (mut cluster, mut phone) = (Cluster::new(9), Phone::new("honest"));
    phone.show(7, 1);
    phone.sync(&mut cluster, 0);
    cluster.apart.extend([0, 1, 2]);
    cluster.run(4000);
    for (campaign, seat) in [(8, 0), (9, 3), (10, 6)] {
        phone.show(campaign, 5);
        assert!(phone.sync(&mut cluster, seat).safe);
        phone.restart();
        cluster.run(3000);
        let level = cluster.edge(seat).replica().level(id("impressions"), &campaign.into());
        assert_eq!(level.up, if seat == 0 { 5 } else { 0 });
    }
    assert_eq!([7, 8, 9, 10].map(|campaign| cluster.settled_count(campaign)), [1, 5, 5, 5]);
}

#[test]
fn a_second_body_hides_nothing_though_its_carriers_restart_as_the_split_heals() {
    for healed_ms in [0, 500, 1000, 1500, 2000, 3000] {
        let mut cluster = Cluster::new(9);
        cluster.apart.extend([0, 1, 2]);
        cluster.run(4000);
        for (seat, key) in [(0, 8), (3, 7)] {
            cluster.try_ask(seat, sync([upload(1, 0, "impressions", [(key, 1000)])])).unwrap();
        }
        cluster.run(5000);
        cluster.apart.clear();
        cluster.run(healed_ms);
        (3..9).for_each(|seat| cluster.restart(seat));
        assert_an_honest_add_shows(&mut cluster, 0);
    }
}

/// Gives each keeper of ledger 0 another body under one stamp, in the same moment.
fn with_forked_keepers() -> Cluster {
    let mut cluster = Cluster::new(6);
    let story = |seat| (seat, sync([upload(1, 0, "impressions", [(7 + i64::from(seat), 1000)])]));
    assert!(cluster.ask_at_once([0, 1, 2].map(story)).iter().all(Result::is_ok));
    cluster.run(30_000);
    cluster
}

#[test]
fn two_bodies_at_keepers_leave_no_keeper_short() {
    let cluster = with_forked_keepers();
    let uncounted = |seat| cluster.edge(seat).status(cluster.now_ms).ledgers[0].uncounted;
    assert_eq!((0..3).map(uncounted).max(), Some(0), "the ledger is short");
}

#[test]
fn two_bodies_at_keepers_put_no_honest_add_in_doubt() {
    let (mut cluster, mut phone) = (with_forked_keepers(), Phone::new("honest"));
    phone.show(7, 5);
    phone.sync(&mut cluster, 0);
    assert_eq!(cluster.settled_count(7), 1005);
    assert_eq!(phone.device.status().in_doubt, 0, "an honest add is in doubt");
}

#[test]
fn two_bodies_at_keepers_and_one_lost_disk_hide_no_later_count() {
    let (mut cluster, mut phone) = (with_forked_keepers(), Phone::new("honest"));
    cluster.wipe(0);
    let before = cluster.settled_count(7);
    phone.show(7, 5);
    phone.sync(&mut cluster, 1);
    assert_eq!(cluster.settled_count(7), before + 5, "an honest add is hidden");
}

/// An honest phone adds 5 to campaign 7, which must be called safe, and show.
fn assert_an_honest_add_shows(cluster: &mut Cluster, before: u64) {
    let mut phone = Phone::new("honest");
    assert_eq!(cluster.settled_count(7), before);
    phone.show(7, 5);
    let outcome = phone.sync(cluster, 1);
    assert_eq!(cluster.settled_count(7), before + 5, "an honest add is hidden");
    assert!(outcome.safe && phone.device.status().in_doubt == 0, "an honest add is in doubt");
}

#[test]
fn keepers_compare_their_totals_though_these_never_rest_and_an_edge_is_silent() {
    let mut cluster = Cluster::new(6);
    cluster.cut_off.insert(5);
    let story = |seat| (seat, sync([upload(1, 0, "impressions", [(7 + i64::from(seat), 1000)])]));
    cluster.ask_at_once([0, 1, 2].map(story));
    for n in 0..100 {
        cluster.try_ask(n % 3, sync([upload(2, n.into(), "impressions", [(7, 1)])])).unwrap();
    }
    cluster.wipe(0);
    assert_an_honest_add_shows(&mut cluster, 1100);
}

#[test]
fn two_bodies_with_one_hash_put_no_honest_add_in_doubt() {
    let mut amounts = std::collections::BTreeMap::new();
    let collision = (1..AMOUNT_MAX).find_map(|amount| {
        let updates = Updates::decode(&upload(1, 0, "impressions", [(7, amount)]).updates).unwrap();
        Some((amounts.insert(updates.end(Mark::default()).chain, amount)?, amount))
    });
    let (less, more) = collision.expect("a hash of 32 bits collides");
    let mut cluster = Cluster::new(6);
    let story = |(seat, amount)| (seat, sync([upload(1, 0, "impressions", [(7, amount)])]));
    cluster.ask_at_once([(0, more), (1, less), (2, less)].map(story));
    assert_an_honest_add_shows(&mut cluster, more + less);
}

#[test]
fn a_keeper_that_was_left_out_of_a_pact_keeps_the_body_that_it_has_shown() {
    let mut cluster =
        Cluster::running(APP.clone(), 6, Tuning { unfolded_bytes: 0, ..Tuning::default() });
    cluster.cut_off.insert(0);
    cluster.run(6000);
    cluster.try_ask(0, sync([upload(1, 0, "impressions", [(7, 1000)])])).unwrap();
    cluster.try_ask(1, sync([upload(1, 0, "impressions", [(8, 1), (8, 1)])])).unwrap();
    cluster.run(6000);
    assert_an_honest_add_shows(&mut cluster, 1000);
}

#[test]
fn two_bodies_and_a_lost_disk_before_anything_folds_hide_no_later_count() {
    let mut cluster = Cluster::new(6);
    // Nothing folds, and so nothing is compared, while the third keeper is away.
    cluster.cut_off.insert(2);
    let story = |seat| (seat, sync([upload(1, 0, "impressions", [(7 + i64::from(seat), 1000)])]));
    cluster.ask_at_once([0, 1].map(story));
    cluster.run(10_000);
    cluster.wipe(0);
    assert_an_honest_add_shows(&mut cluster, 1000);
}

/// Edges 3 and 4 have carried a second body, and are cut off again as soon as they have let go of it.
/// Then keeper 2 retires, and 3 takes its seat. Gives that layout too.
fn after_two_carriers_had_a_second_body() -> (Cluster, Layout) {
    let mut cluster = Cluster::new(5);
    cluster.apart.extend([0, 1, 2]);
    cluster.run(4000);
    for (seat, nonce, key) in [(0, 1, 8), (3, 1, 7), (3, 2, 9)] {
        cluster.try_ask(seat, sync([upload(nonce, 0, "impressions", [(key, 1000)])])).unwrap();
    }
    cluster.run(5000);
    cluster.apart.clear();
    while [3, 4].into_iter().any(|seat| cluster.edge(seat).carried_ledgers().count() > 0) {
        assert!(cluster.now_ms < 100_000, "the script has gone astray");
        cluster.run(1);
    }
    cluster.cut_off.extend([3, 4]);
    let layout = Layout::for_edges(5).retiring(EdgeId(2)).unwrap();
    cluster.try_ask(0, Request::Amend(Charter::from(layout.clone()).into())).unwrap();
    cluster.cut_off.remove(&3);
    cluster.run(20_000);
    (cluster, layout)
}

#[test]
fn a_second_body_hides_nothing_though_each_of_its_carriers_becomes_a_keeper() {
    let (mut cluster, layout) = after_two_carriers_had_a_second_body();
    let layout = layout.settled().retiring(EdgeId(1)).unwrap();
    assert!(layout.keepers(LedgerId(0)).contains(&EdgeId(4)), "the script has gone astray");
    cluster.try_ask(0, Request::Amend(Charter::from(layout).into())).unwrap();
    assert_an_honest_add_shows(&mut cluster, 0);
}

/// A clone's write, under the first stamps. It adds to a key of its own, and to campaign 7.
fn twins_write(own_key: i64, amount: u64) -> Request {
    sync([as_one_write(upload(1, 0, "impressions", [(own_key, 1), (7, amount)]))])
}

fn as_one_write(upload: Upload) -> Upload {
    let updates = Updates::decode(&upload.updates).unwrap();
    let continued = vec![true; updates.len()];
    Upload { updates: updates.in_writes(&continued).encode(), ..upload }
}

/// Campaign 7 must have the `others`' adds, and that of each write whose own key shows.
fn assert_whole_or_absent(cluster: &mut Cluster, others: u64, writes: &[(i64, u64)]) {
    let shown: u64 = writes.iter().map(|&(key, amount)| cluster.settled_count(key) * amount).sum();
    assert_eq!(cluster.settled_count(7), others + shown, "a write counts in part");
}

#[test]
fn a_clones_write_is_whole_or_absent_if_two_keepers_have_different_bodies() {
    let mut cluster = Cluster::new(6);
    cluster.ask_at_once([(0, twins_write(100, 5)), (1, twins_write(101, 6))]);
    assert_whole_or_absent(&mut cluster, 0, &[(100, 5), (101, 6)]);
    assert_eq!(cluster.settled_count(7), 11, "each was the first at a keeper");
}

#[test]
fn a_clones_write_is_whole_or_absent_if_only_a_carrier_has_its_body() {
    let mut cluster = Cluster::new(9);
    cluster.apart.extend([0, 1, 2]);
    cluster.run(4000);
    cluster.try_ask(0, sync([upload(2, 0, "impressions", [(7, 20)])])).unwrap();
    cluster.try_ask(0, sync([upload(1, 0, "impressions", [(8, 1), (9, 1)])])).unwrap();
    cluster.try_ask(3, twins_write(100, 5)).unwrap();
    cluster.run(5000);
    assert_whole_or_absent(&mut cluster, 20, &[(100, 5)]);
    assert_eq!([8, 9, 100].map(|key| cluster.settled_count(key)), [1, 1, 0]);
}

#[test]
fn a_clones_write_is_whole_or_absent_if_its_twins_mark_is_in_the_middle_of_it() {
    let mut cluster = Cluster::new(3);
    cluster.try_ask(0, sync([upload(1, 0, "impressions", [(8, 1)])])).unwrap();
    cluster.try_ask(0, twins_write(100, 5)).unwrap();
    assert_whole_or_absent(&mut cluster, 0, &[(100, 5)]);
    assert_eq!([8, 100].map(|key| cluster.settled_count(key)), [1, 0]);
}

#[test]
fn a_batch_is_not_sent_to_other_phones_because_a_later_one_has_a_second_copy() {
    let (mut cluster, mut phone) = (Cluster::new(6), Phone::new("honest"));
    cluster.set_campaign(7, 500);
    cluster.try_ask(0, sync([upload(1, 1, "impressions", [(8, 1)])])).unwrap();
    cluster.cut_off.insert(0);
    cluster.run(4000);
    cluster.try_ask(0, sync([upload(1, 0, "impressions", [(7, 1000)])])).unwrap();
    assert!(phone.sync(&mut cluster, 0).current);
    assert_eq!(phone.ids("ads"), [7], "a phone is sent a count that one disk has");
}

#[test]
fn a_batch_over_a_lone_one_is_not_called_safe_while_phones_are_not_sent_its_counts() {
    let mut cluster = Cluster::new(3);
    cluster.choked = Some((1, 400));
    cluster.cut_off.insert(2);
    cluster.try_ask(0, sync([upload(1, 0, "impressions", (0..1000).map(|key| (key, 1)))])).unwrap();
    let Request::Sync(caller, request) = sync([upload(1, 999, "impressions", [(999, 1)])]) else {
        unreachable!()
    };
    assert!(!cluster.sync(0, caller, &request).receipts[0].safe);
    assert_eq!(
        cluster.edge(0).status(cluster.now_ms).unsafe_batches,
        1,
        "the script has gone astray"
    );
}

#[test]
fn a_longer_batch_over_safe_ones_keeps_no_phone_from_being_current() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("honest"));
    cluster.cut_off.insert(2);
    for seq in [0, 1] {
        cluster.try_ask(0, sync([upload(1, seq, "impressions", [(7, 1)])])).unwrap();
    }
    cluster.cut_off.insert(0);
    cluster.run(4000);
    cluster.try_ask(0, sync([upload(1, 0, "impressions", [(7, 1); 3])])).unwrap();
    assert!(phone.sync(&mut cluster, 0).current);
}

#[test]
fn closing_a_gap_at_a_cut_off_keeper_keeps_no_phone_from_being_current() {
    let (mut cluster, mut phone) = (Cluster::new(6), Phone::new("honest"));
    cluster.apart.extend([0, 3]);
    cluster.run(4000);
    let first = upload(1, 0, "impressions", [(7, 1)]);
    cluster.try_ask(1, sync([first.clone()])).unwrap();
    cluster.try_ask(0, sync([upload(1, 1, "impressions", [(7, 1)])])).unwrap();
    cluster.cut_off.insert(0);
    cluster.run(4000);
    cluster.try_ask(0, sync([first])).unwrap();
    assert!(phone.sync(&mut cluster, 0).current, "it is not current");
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
    let download = DownloadState::new(APP.edition(id("ads")), Cursor::default()).request().clone();
    let request = SyncRequest {
        sdk: Default::default(),
        version: VersionId::default(),
        uploads: vec![],
        downloads: vec![download; 2],
        unreflected: Vec::new(),
        check: None,
        takes_packs: false,
        relay: Default::default(),
        saved_under: None,
    };
    assert_eq!(SyncRequest::decode(&request.encode()).unwrap_err(), WireError::Malformed);
}

#[test]
fn a_cursor_that_would_decode_to_millions_of_runs_is_refused() {
    let request = |runs: u32| {
        let dots = (0..runs).map(|n| Dot { actor: Actor(1), seq: 2 * u64::from(n) });
        // An honest device tells only a part of such a cursor, so this request is made by hand: its
        // relation and form, a whole frontier, and nothing in its other fields.
        let download = (id("ads"), [0_u8; 5], DotSet::from_iter(dots), [0_u8; 6]);
        let download = postcard::from_bytes(&postcard::to_stdvec(&download).unwrap()).unwrap();
        SyncRequest {
            sdk: Default::default(),
            version: VersionId::default(),
            uploads: vec![],
            downloads: vec![download],
            unreflected: Vec::new(),
            check: None,
            takes_packs: false,
            relay: Default::default(),
            saved_under: None,
        }
        .encode()
    };
    SyncRequest::decode(&request(100_000)).unwrap();
    assert_eq!(SyncRequest::decode(&request(2_000_000)).unwrap_err(), WireError::Malformed);
}

#[test]
fn a_request_of_two_million_empty_downloads_is_refused() {
    let request = [vec![driftwood_protocol::PROTOCOL_VERSION], [6 << 3 | 2, 0].repeat(2_000_000)];
    assert_eq!(SyncRequest::decode(&request.concat().into()).unwrap_err(), WireError::Malformed);
}
