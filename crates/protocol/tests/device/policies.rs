//! Write policies, and writes that edges decline.

use std::sync::Arc;

use driftwood_flow::{App, Claims, TallyOp::Add};
use driftwood_protocol::{
    EdgeId, LedgerId, Refusal, Request, SavedUnder, VersionId,
    device::{DeviceError, Holdup, Stage, Undelivered, WriteId},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    cluster::{APP, Cluster, id},
    phone::Phone,
};

/// A phone may show the campaigns of its own `side`: the even or the odd ones.
fn confined() -> Arc<App> {
    let policy = "CREATE POLICY own ON impressions FOR INSERT TO phone
        WITH CHECK (campaign % 2 = (auth.jwt()->>'side')::BIGINT);";
    Arc::new(App::from_sql(&[APP.source(), policy].concat()).unwrap())
}

fn confined_cluster() -> Cluster {
    let mut cluster = Cluster::new(3);
    cluster.confine();
    cluster
}

fn on_side(app: Arc<App>, side: i64) -> Phone {
    let mut phone = Phone::built_with(app, "a", "phone");
    phone.take_side(side);
    phone
}

impl Cluster {
    fn confine(&mut self) {
        self.apply(0, confined());
        self.run(20_000);
    }
}

impl Phone {
    fn take_side(&mut self, side: i64) {
        self.take_token("phone", Claims::new("a").with("side", side));
    }

    fn undelivered(&mut self) -> Vec<Undelivered> {
        self.device.undelivered(&mut self.disk, WriteId(0)).unwrap()
    }

    fn show_both(&mut self, campaigns: [i64; 2]) -> Result<WriteId, DeviceError> {
        self.device
            .write(&mut self.disk, campaigns.map(|it| (id("impressions"), it.into(), Add(1))))
    }
}

#[test]
fn a_device_refuses_a_write_against_a_policy_and_saves_none_of_it() {
    let mut phone = on_side(confined(), 1);
    assert_eq!(phone.show_both([1, 2]), Err(DeviceError::AgainstPolicy("impressions".into())));
    assert_eq!((phone.device.status().saved, phone.count(1)), (0, 0));
    phone.take_token("phone", Claims::new("a"));
    assert!(phone.show_both([1, 1]).is_err(), "a missing claim allows nothing");
}

#[test]
fn writes_under_earlier_claims_count_once_and_take_no_writer_and_leave_no_token_behind() {
    let (mut cluster, mut phone) = (confined_cluster(), on_side(confined(), 0));
    for side in [1, 0, 1, 0, 1] {
        phone.take_side(side);
        phone.show(side, 3);
    }
    phone.take_token("visitor", Claims::new("a"));
    let has_token =
        |phone: &Phone| phone.disk.0.values().any(|it| it.windows(6).any(|it| it == b"token "));
    assert!(has_token(&phone));
    phone.lose_reply(&mut cluster, 1);
    phone.update(confined());
    assert!(phone.sync(&mut cluster, 0).safe);
    phone.drain(&mut cluster, 0);
    assert_eq!([0, 1].map(|it| cluster.settled_count(it)), [6, 9]);
    assert!(phone.device.status().writers == 1 && !has_token(&phone));
}

#[test]
fn a_write_needs_one_tokens_limits_and_that_same_tokens_policy() {
    let with_guests = |app: &App| {
        let grant = "GRANT INSERT ON impressions TO guest WITH (max_amount = 5);";
        Arc::new(App::from_sql(&[app.source(), grant].concat()).unwrap())
    };
    let (mut cluster, mut phone) = (Cluster::new(3), on_side(with_guests(&APP), 1));
    for (campaign, amount) in [(1, 6), (2, 6), (2, 3)] {
        let write = (id("impressions"), campaign.into(), Add(amount));
        phone.device.write(&mut phone.disk, [write]).unwrap();
    }
    cluster.apply(0, with_guests(&APP));
    cluster.apply(0, with_guests(&confined()));
    cluster.run(20_000);
    phone.take_token("guest", Claims::new("a"));
    assert_eq!(phone.sync(&mut cluster, 0).refused, 1);
    assert_eq!([1, 2].map(|it| cluster.settled_count(it)), [6, 3]);
}

#[test]
fn a_write_that_a_later_policy_forbids_is_refused_whole_and_kept_and_holds_up_nothing() {
    let (mut cluster, mut phone) = (Cluster::new(3), on_side(APP.clone(), 1));
    cluster.set_campaign(3, 1);
    phone.subscribe("ads").unwrap();
    phone.sync(&mut cluster, 0);
    let (_, refused, later) =
        (phone.show(1, 1), phone.show_both([3, 2]).unwrap(), phone.show(1, 1));
    assert!(phone.ids("ads").is_empty());
    cluster.confine();

    let outcome = phone.sync(&mut cluster, 0);
    assert!(outcome.settled && !outcome.safe && outcome.refused == 2);
    assert!(phone.device.stage(later) >= Stage::Safe);
    assert!(phone.show_both([2, 2]).is_err(), "it has learned the policy");
    phone.restart();
    let kept = Vec::from_iter(
        phone.undelivered().into_iter().map(|it| (it.write, it.reason, it.key, it.op)),
    );
    assert_eq!(kept, [3, 2].map(|key| (refused, Holdup::Refused, key.into(), Add(1))));

    for not_a_refused_write in [later, WriteId(refused.0 - 1)] {
        assert_eq!(
            phone.device.discard(&mut phone.disk, not_a_refused_write),
            Err(DeviceError::NotDeclined)
        );
    }
    phone.device.discard(&mut phone.disk, refused).unwrap();
    // Even if the policy goes again, the application may have made that write anew.
    cluster.apply(0, APP.clone());
    for _ in 0..3 {
        assert!(phone.sync(&mut cluster, 0).safe);
        cluster.run(5_000);
    }
    let status = phone.device.status();
    assert_eq!((status.saved, status.safe, status.folded, status.refused), (4, 2, 2, 0));
    assert!(phone.device.stage(refused) == Stage::Refused && phone.undelivered().is_empty());
    assert_eq!([1, 2, 3].map(|it| cluster.settled_count(it)), [2, 0, 0]);
    assert_eq!(phone.ids("ads"), [3], "the refused impression no longer caps it");
}

#[test]
fn a_restored_phone_neither_delivers_a_write_that_was_refused_nor_calls_it_safe() {
    for (seat, is_lifted, before) in [(0, true, 0), (0, true, 2), (4, true, 2), (4, false, 2)] {
        let (mut cluster, mut phone) = (Cluster::new(6), on_side(APP.clone(), 1));
        cluster.confine();
        phone.show(1, before);
        let (write, _, backup) = (phone.show(2, 1), phone.show(3, 1), phone.disk.clone());
        phone.sync(&mut cluster, seat);
        assert_eq!(phone.device.stage(write), Stage::Refused);
        cluster.run(10_000);
        assert_eq!(phone.sync(&mut cluster, seat).in_doubt, 0);
        assert_eq!(phone.undelivered().len(), 1, "the application has yet to read it");
        if is_lifted {
            cluster.apply(0, APP.clone());
        }
        phone.restore(&backup);
        phone.sync(&mut cluster, seat);
        assert_eq!(cluster.settled_count(2), 0, "a refused write has counted");
        assert_eq!([1, 3].map(|it| cluster.settled_count(it)), [before as u64, 1]);
        assert!(!phone.sync(&mut cluster, seat).safe);
        assert_eq!((phone.device.stage(write), phone.count(2)), (Stage::InDoubt, 0));
    }
}

#[test]
fn a_write_is_not_called_refused_until_its_stamps_are_used_up() {
    let (mut cluster, mut phone) = (confined_cluster(), on_side(APP.clone(), 1));
    let (write, mut session) = (phone.show(2, 1), phone.device.begin_sync());
    phone.exchange(&mut cluster, 0, &mut session);
    phone.lose_reply(&mut cluster, 0);
    phone.restart();
    assert_eq!((phone.device.stage(write), phone.device.status().refused), (Stage::Saved, 0));
    assert_eq!(phone.undelivered()[0].reason, Holdup::Waiting);
    cluster.apply(0, APP.clone());
    assert_eq!(phone.sync(&mut cluster, 1).refused, 1);
    assert_eq!((phone.device.stage(write), cluster.settled_count(2)), (Stage::Refused, 0));
}

#[test]
fn a_write_is_refused_also_by_an_edge_that_knows_of_no_withdrawal() {
    let (mut cluster, mut phone) = (confined_cluster(), on_side(APP.clone(), 1));
    let (write, mut session) = (phone.show(2, 1), phone.device.begin_sync());
    while session.outcome().is_none() {
        let exchange = phone.request(&session);
        let mut request = exchange.request.clone();
        request.uploads.iter_mut().for_each(|upload| upload.withdrawn = 0);
        let reply = cluster.sync(0, phone.identity.caller(), &request);
        phone.device.receive(0, &mut phone.disk, &mut session, &exchange, &reply).unwrap();
    }
    assert_eq!(phone.device.stage(write), Stage::Refused);
}

#[test]
fn a_write_that_an_edge_took_before_the_policy_is_never_called_refused() {
    for is_cut_off in [false, true] {
        let (mut cluster, mut phone) = (Cluster::new(3), on_side(APP.clone(), 1));
        let write = phone.show(2, 1);
        cluster.cut_off.extend(is_cut_off.then_some(2));
        phone.lose_reply(&mut cluster, 2);
        cluster.confine();
        phone.sync(&mut cluster, 0);
        assert_ne!(phone.device.stage(write), Stage::Refused);
        assert_eq!(cluster.settled_count(2), 1);
        phone.drain(&mut cluster, 0);
    }
}

#[test]
fn nothing_is_refused_for_good_while_an_edge_still_carries_what_it_took_before_the_policy() {
    let (mut cluster, mut phone) = (Cluster::new(6), on_side(APP.clone(), 1));
    let ledger_0 = cluster.edge(0).charter().layout.keepers(LedgerId(0)).to_vec();
    let carrier = (0..6).find(|&seat| !ledger_0.contains(&EdgeId(seat))).unwrap();
    let write = (0..5000).map(|it| phone.show(2000 * it, 1)).max().unwrap();
    // Its hellos get through, and its batch does not.
    cluster.rewriters.insert(carrier, |it| Vec::from_iter(Some(it).filter(|it| it.len() < 5000)));
    phone.lose_reply(&mut cluster, carrier);
    cluster.confine();
    assert_eq!(phone.sync(&mut cluster, ledger_0[0].0).waiting, write.0);
    cluster.rewriters.clear();
    assert_eq!(cluster.settled_count(2000), 1);
    phone.drain(&mut cluster, 0);
}

#[test]
#[should_panic(expected = "TooFast")]
fn known_issue_writes_between_many_declined_ones_are_paced() {
    let (mut cluster, mut phone) = (confined_cluster(), on_side(APP.clone(), 1));
    (0..200).for_each(|it| _ = phone.show(it % 2, 1));
    phone.sync(&mut cluster, 0);
}

#[test]
fn a_write_waits_if_its_token_cannot_be_verified_or_the_game_has_a_later_file() {
    let (mut cluster, mut phone) = (confined_cluster(), on_side(confined(), 0));
    let write = phone.show(2, 1);
    phone.tokens.clear();
    phone.take_side(1);
    let later = phone.show(1, 1);
    assert_eq!(phone.sync(&mut cluster, 0).waiting, 1);
    assert!(phone.device.stage(write) == Stage::Saved && phone.device.stage(later) >= Stage::Safe);
    assert_eq!(phone.device.status().safe, 0, "it must not vouch for the first");
    phone.take_side(0);
    assert!(phone.sync(&mut cluster, 0).safe);

    let looser = Arc::new(App::from_sql(&confined().source().replace("% 2 =", "% 2 >=")).unwrap());
    let mut phone = Phone::built_with(looser.clone(), "b", "phone");
    phone.take_token("phone", Claims::new("b").with("side", 0));
    phone.show(1, 1);
    assert_eq!(phone.sync(&mut cluster, 0).waiting, 1);
    cluster.apply(0, looser);
    assert!(phone.sync(&mut cluster, 0).safe);
    assert_eq!([1, 2].map(|it| cluster.settled_count(it)), [2, 1]);
}

#[test]
fn a_later_games_writes_go_on_waiting_after_a_roll_back_and_the_earlier_games_are_refused() {
    let looser = Arc::new(App::from_sql(&confined().source().replace("% 2 =", "% 2 >=")).unwrap());
    for (has_synced, is_of_version_10) in [(false, false), (true, false), (true, true)] {
        let (mut cluster, mut phone) = (confined_cluster(), on_side(looser.clone(), 0));
        let later_games = phone.show(1, 1);
        if has_synced {
            assert_eq!(phone.sync(&mut cluster, 0).waiting, 1);
        }
        if is_of_version_10 {
            phone.disk.0.retain(|key, _| !key.ends_with(b"files of tokens"));
        }
        phone.update(APP.clone());
        let earlier_games = phone.show(3, 1);
        (0..2).for_each(|_| _ = phone.sync(&mut cluster, 0));
        let stages = [later_games, earlier_games].map(|it| phone.device.stage(it));
        assert_eq!(stages, [Stage::Saved, Stage::Refused]);
        cluster.apply(0, looser.clone());
        phone.sync(&mut cluster, 0);
        assert_eq!([1, 3].map(|it| cluster.settled_count(it)), [1, 0]);
    }
}

#[test]
fn an_edge_refuses_for_good_only_in_the_role_that_the_device_saved_under() {
    let (mut cluster, mut phone) = (confined_cluster(), on_side(APP.clone(), 1));
    phone.show(2, 1);
    let session = phone.device.begin_sync();
    let mut request = phone.device.request(&mut phone.disk, &session).unwrap().request;
    assert_eq!(request.saved_under.as_ref().unwrap().role, "phone");
    let verdicts = ["phone", "guest", ""].map(|role| {
        request.saved_under.as_mut().unwrap().role = role.into();
        cluster.sync(0, phone.identity.caller(), &request).declined[0].is_final
    });
    assert_eq!(verdicts, [true, false, true]);
}

#[test]
fn a_game_goes_by_its_own_file_too_until_an_edge_that_is_not_cut_off_has_another() {
    let (mut cluster, mut phone) = (confined_cluster(), on_side(APP.clone(), 1));
    cluster.cut_off.insert(2);
    cluster.run(10_000);
    phone.sync(&mut cluster, 2);
    assert!(phone.show_both([2, 2]).is_ok());
    cluster.cut_off.clear();
    cluster.run(5_000);
    phone.sync(&mut cluster, 2);
    assert!(phone.show_both([2, 2]).is_err());
}

#[test]
fn an_edge_refuses_for_good_only_if_it_has_each_file_from_before_a_reset() {
    let (mut cluster, mut phone) = (confined_cluster(), on_side(APP.clone(), 1));
    phone.show(2, 1);
    let session = phone.device.begin_sync();
    let mut request = phone.device.request(&mut phone.disk, &session).unwrap().request;
    let first = VersionId::first(&APP);
    let (lost, reapplied) = (VersionId { digest: 1, ..first }, VersionId { number: 3, ..first });
    let verdicts = [vec![first], vec![first, lost], vec![first, reapplied], vec![]].map(|files| {
        request.saved_under = Some(SavedUnder { files, ..SavedUnder::default() }.into());
        cluster.sync(0, phone.identity.caller(), &request).declined[0].is_final
    });
    assert_eq!(verdicts, [true, false, false, false]);
}

#[test]
fn a_game_that_cannot_leave_writes_out_has_its_whole_request_refused() {
    let (mut cluster, mut phone) = (confined_cluster(), on_side(APP.clone(), 1));
    phone.show_both([1, 2]).unwrap();
    let session = phone.device.begin_sync();
    let mut request = phone.device.request(&mut phone.disk, &session).unwrap().request;
    request.saved_under = None;
    let answer = cluster.try_ask(0, Request::Sync(phone.identity.caller(), request));
    assert_eq!(answer.err(), Some(Refusal::AgainstPolicy("impressions".into())));
    assert_eq!([1, 2].map(|it| cluster.settled_count(it)), [0, 0]);
}

/// Each write has two campaigns of its own, so the totals show whether it counted, whole, and how often.
#[test]
fn in_random_histories_a_write_counts_once_or_is_refused_because_its_own_token_forbade_it() {
    let seeds = std::env::var("SEEDS").map_or(40, |it| it.parse().unwrap());
    let mut refusals = 0;
    for seed in 0..seeds {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut cluster, mut side) = (Cluster::new(if seed % 2 == 0 { 3 } else { 6 }), 0);
        let (mut phone, mut writes) = (on_side(APP.clone(), side), Vec::new());
        let (size, policy_at) = (cluster.size(), rng.random_range(5..30));
        for step in 0..60 {
            let seat = rng.random_range(0..size);
            match rng.random_range(0..16) {
                _ if step == policy_at => cluster.apply(seat, confined()),
                0..=6 => {
                    let campaigns =
                        [0, 2].map(|it| 4 * step + it + (side ^ i64::from(rng.random_bool(0.5))));
                    let is_allowed = campaigns.iter().all(|it| it % 2 == side);
                    let write = phone.show_both(campaigns);
                    assert!(write.is_ok() || !is_allowed, "seed {seed}");
                    writes.extend(write.map(|write| (write, campaigns, is_allowed, false)));
                }
                7 | 8 => {
                    side = 1 - side;
                    phone.take_side(side);
                }
                9 if rng.random_bool(0.5) => phone.restart(),
                9 => phone.restore(&phone.disk.clone()),
                10 => phone.lose_reply(&mut cluster, seat),
                11 => drop(phone.sync(&mut cluster, seat)),
                12 if cluster.cut_off.is_empty() => drop(cluster.cut_off.insert(seat)),
                12 | 13 => cluster.cut_off.clear(),
                14 => cluster.restart(seat),
                _ => cluster.run(rng.random_range(0..15_000)),
            }
            for (write, .., was_refused) in &mut writes {
                *was_refused |= phone.device.stage(*write) == Stage::Refused;
                if *was_refused && rng.random_bool(0.1) {
                    phone.device.discard(&mut phone.disk, *write).unwrap();
                }
            }
        }
        cluster.cut_off.clear();
        for _ in 0..4 {
            cluster.run(10_000);
            phone.sync(&mut cluster, rng.random_range(0..size));
        }
        for (write, campaigns, is_allowed, was_refused) in writes {
            let count = |it: i64| cluster.edge(0).replica().level(id("impressions"), &it.into()).up;
            match (phone.device.stage(write), campaigns.map(count)) {
                (Stage::Folded, [1, 1]) if !was_refused => {}
                (Stage::Refused, [0, 0]) if !is_allowed => refusals += 1,
                fate => panic!("seed {seed}: {write:?}, allowed: {is_allowed}, ends as {fate:?}"),
            }
        }
    }
    assert!(refusals > seeds, "only {refusals} writes were refused");
}
