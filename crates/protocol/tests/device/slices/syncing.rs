//! A slice follows edits, counts, claims and SQL files, at any edge.

use bytes::Bytes;
use driftwood_flow::{Claims, Edit};
use driftwood_protocol::{Request, Response, SyncReply, Tuning};

use super::{Contest, Player, TARGETED, WHOLE, delete, launch, payload, set_cap, target, untarget};
use crate::cluster::{Cluster, id};

#[test]
fn each_game_gets_its_own_ads_and_their_changes_at_any_edge() {
    let mut cluster = Cluster::targeted(3, 1..6, 6..9);
    let [mut chess, mut go] = ["chess", "go"].map(|game| Player::synced(&[game], &mut cluster));
    assert_eq!((chess.ads(), go.ads()), (vec![1, 2, 3, 4, 5], vec![6, 7, 8]));
    cluster.edit_at(1, [delete(1), untarget("chess", 2), target("go", 2), target("chess", 6)]);
    cluster.edit_at(2, launch(9, &["chess", "go"]));
    cluster.count_at(0, 3, 100);
    cluster.restart(2);
    cluster.run(10_000);
    assert!(chess.sync(&mut cluster, 1).current && go.sync(&mut cluster, 2).current);
    for _ in 0..2 {
        assert_eq!((chess.ads(), go.ads()), (vec![4, 5, 6, 9], vec![2, 6, 7, 8, 9]));
        [&mut chess, &mut go].into_iter().for_each(Player::restart);
    }
}

#[test]
fn an_edit_costs_only_the_slices_that_it_touches() {
    let mut cluster = Cluster::targeted(3, 0..1000, 1000..2000);
    let mut chess = Player::synced(&["chess"], &mut cluster);
    let unchanged = chess.bytes_of_sync(&mut cluster, 0);
    cluster.edit_at(0, (1000..1500).map(delete).chain((1500..2000).map(|it| set_cap(it, 7))));
    assert!(chess.bytes_of_sync(&mut cluster, 1) < unchanged + 30);
    cluster.edit_at(0, [delete(5), set_cap(6, 200)]);
    assert!(chess.bytes_of_sync(&mut cluster, 2) < unchanged + 450);
    assert_eq!(chess.ads().len(), 999);
}

#[test]
fn a_row_that_has_left_comes_back_with_its_old_dots_and_its_count() {
    let mut cluster = Cluster::targeted(3, 1..4, 4..5);
    cluster.count_at(0, 4, 100);
    let mut player = Player::synced(&["chess"], &mut cluster);
    cluster.edit_at(0, [untarget("chess", 1)]);
    player.sync(&mut cluster, 0);
    assert_eq!(player.ads(), [2, 3]);
    assert!(!player.stores(&payload(1)));
    // Campaign 4 reached its cap before the phone's last sync.
    cluster.edit_at(0, [target("chess", 1), target("chess", 4)]);
    player.sync(&mut cluster, 0);
    assert_eq!((player.ads(), player.count(4)), (vec![1, 2, 3], 100));
    assert_eq!(player.requests, 3);
}

#[test]
fn a_row_stays_until_its_last_membership_goes() {
    let games = ["chess", "go", "a", "b", "c", "d"];
    let mut cluster = Cluster::targeted(3, 0..0, 0..0);
    cluster.edit_at(0, launch(1, &games));
    let mut player = Player::synced(&games, &mut cluster);
    for game in games {
        assert_eq!(player.ads(), [1]);
        cluster.edit_at(0, [untarget(game, 1)]);
        assert!(player.sync(&mut cluster, 0).current);
    }
    assert!(player.ads().is_empty());
}

#[test]
fn a_phone_stops_at_a_cap_that_its_own_batch_reaches() {
    let mut cluster = Cluster::targeted(6, 1..3, 3..4);
    cluster.count_at(0, 1, 70);
    let mut player = Player::synced(&["chess"], &mut cluster);
    player.show(1, 30);
    assert_eq!(player.ads(), [1, 2], "it knows the count only to a quarter of the cap");
    assert!(player.sync(&mut cluster, 5).current);
    assert_eq!(player.ads(), [2]);
    cluster.edit_at(0, [set_cap(1, 101)]);
    player.sync(&mut cluster, 4);
    assert_eq!(player.ads(), [1, 2]);
}

#[test]
fn a_row_that_was_shadowed_shows_again_without_its_neighbours_payloads() {
    let Contest { mut cluster, winner, loser } = Contest::over_campaign_1();
    // The phone carries the winner to the other side, so only the first can delete it alone.
    let mut player = Player::of(&["chess"]);
    assert!(player.sync(&mut cluster, winner).current && player.sync(&mut cluster, loser).current);
    cluster.edit_at(winner, [delete(1)]);
    cluster.apart.clear();
    cluster.run(60_000);
    let requests = player.requests;
    assert!(player.bytes_of_sync(&mut cluster, winner) < 10 * payload(1).len());
    assert!(player.requests > requests + 1, "its checksum did not differ");
    assert_eq!(player.ads(), Vec::from_iter(1..50));
}

#[test]
fn a_download_goes_on_across_edges_restarts_and_edits_and_shows_only_when_whole() {
    let mut cluster = Cluster::targeted(3, 0..300, 300..400);
    let mut player = Player::of(&["chess"]);
    player.take_pieces_of(4000);
    let mut steps = 0;
    while player.ads().is_empty() {
        cluster.edit_at(0, [delete(steps), target("chess", 300 + steps)]);
        steps += 1;
        let mut session = player.device.begin_sync();
        player.step(&mut cluster, steps as u16 % 3, &mut session);
        player.restart();
    }
    assert!((10..30).contains(&steps), "{steps}");
    assert_eq!(player.ads(), Vec::from_iter(steps..300 + steps));
}

#[test]
fn what_has_arrived_of_a_cut_reply_is_not_fetched_again() {
    let mut cluster = Cluster::targeted(3, 0..2000, 0..0);
    let whole = Player::of(&["chess"]).bytes_of_sync(&mut cluster, 0);
    let mut player = Player::of(&["chess"]);
    let phone = &mut player.phone;
    let session = phone.device.begin_sync();
    let exchange = phone.device.request(&mut phone.disk, &session).unwrap();
    let request = Request::Sync(phone.identity.caller(), exchange.request.clone());
    let Ok(Response::Synced(chunks)) = cluster.try_ask(0, request) else { panic!() };
    let head =
        SyncReply::decode_head(&Bytes::from(chunks.concat()).slice(..whole * 3 / 4)).unwrap();
    phone.device.receive_head(0, &mut phone.disk, session, &exchange, &head).unwrap();
    assert!(player.ads().is_empty());
    assert!(player.bytes_of_sync(&mut cluster, 1) < whole / 2);
    assert_eq!(player.ads(), Vec::from_iter(0..2000));
}

#[test]
fn a_download_does_not_wait_for_the_payload_of_a_row_that_leaves_meanwhile() {
    let switch = |on: bool| {
        [Edit::Update { table: id("contracts"), key: 0.into(), columns: vec![(1, on.into())] }]
    };
    let mut cluster = Cluster::targeted(3, 1..3, 0..0);
    cluster.edit_at(0, switch(false));
    let mut player = Player::synced(&["chess"], &mut cluster);
    cluster.edit_at(0, switch(true));
    // A restarted edge cannot tell that the phone lacks these old payloads.
    cluster.restart(1);
    cluster.run(20_000);
    let mut session = player.device.begin_sync();
    assert_eq!(player.step(&mut cluster, 1, &mut session), None);
    cluster.edit_at(0, [untarget("chess", 1)]);
    assert!(player.step(&mut cluster, 1, &mut session).unwrap().current);
    assert_eq!(player.ads(), [2]);
}

#[test]
fn new_claims_move_the_phone_to_the_new_slice_and_erase_the_old() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::targeted(3, 1..30, 3..32);
        [1, 3].into_iter().for_each(|campaign| cluster.count_at(0, campaign, 50));
        let mut player = Player::synced(&["chess"], &mut cluster);
        if is_restarted {
            player.identity.claims = Claims::new("chess").with("games", ["go"]);
            player.restart();
        } else {
            player.switch_to(&["go"]);
        }
        player.device.watch(id("ads"));
        assert_eq!((player.ads(), player.count(1)), (Vec::from_iter(1..30), 50));
        assert!(player.bytes_of_sync(&mut cluster, 1) < 10 * payload(1).len());
        let changes = player.device.take_changes().remove(0).1;
        assert_eq!((changes.removed().count(), changes.added().count()), (2, 2));
        player.restart();
        assert_eq!(player.ads(), Vec::from_iter(3..32));
        assert_eq!((player.stores(&payload(1)), player.count(1), player.count(3)), (false, 0, 50));
    }
}

#[test]
fn a_sync_that_is_under_way_ends_with_the_slice_of_the_new_claims() {
    let mut cluster = Cluster::targeted(3, 0..100, 100..200);
    let mut player = Player::of(&["chess"]);
    player.take_pieces_of(4000);
    let mut session = player.device.begin_sync();
    assert_eq!(player.step(&mut cluster, 0, &mut session), None);
    player.switch_to(&["go"]);
    assert!(player.finish(&mut cluster, 0, session).current);
    assert_eq!(player.ads(), Vec::from_iter(100..200));
}

#[test]
fn a_claim_that_the_view_does_not_read_costs_nothing() {
    let mut cluster = Cluster::targeted(3, 0..100, 0..0);
    let mut player = Player::synced(&["chess"], &mut cluster);
    let unchanged = player.bytes_of_sync(&mut cluster, 0);
    player.identity.claims = player.identity.claims.clone().with("level", 7);
    player.restart();
    assert_eq!(player.bytes_of_sync(&mut cluster, 0), unchanged);
}

#[test]
fn a_new_file_slices_a_view_that_phones_hold_whole_and_another_undoes_that() {
    let mut cluster =
        Cluster::running(WHOLE.clone(), 3, Tuning::default()).with_two_games(1..3, 3..5);
    cluster.count_at(0, 3, 50);
    let mut player = Player::synced(&["chess"], &mut cluster);
    assert_eq!((player.ads(), player.count(3)), (vec![1, 2, 3, 4], 50));
    for (app, ads, count) in [(&*TARGETED, vec![1, 2], 0), (&*WHOLE, vec![1, 2, 3, 4], 50)] {
        cluster.put_in_force(app);
        assert!(player.sync(&mut cluster, 1).current);
        assert_eq!(player.ads(), ads);
        player.restart();
        assert_eq!((player.ads(), player.count(3)), (ads, count));
        assert_eq!(player.stores(&payload(3)), count > 0);
    }
}

#[test]
fn a_slice_replaces_the_whole_state_of_its_own_edition() {
    let app = |own: &str| {
        let sql = format!(
            "{} CREATE VIEW board AS SELECT id FROM campaigns
            UNION SELECT campaign FROM impressions WHERE count > 99 {own};
            GRANT SELECT ON board TO phone;",
            WHOLE.source()
        );
        std::sync::Arc::new(driftwood_flow::App::from_sql(&sql).unwrap())
    };
    let own = "UNION SELECT campaign FROM impressions WHERE campaign = ANY(auth.jwt()->'games')";
    let (whole, sliced) = (app(""), app(own));
    let board = whole.find("board").unwrap();
    assert_eq!(whole.edition(board), sliced.edition(board));
    let listed = |player: &Player| {
        let rows = player.device.holder().read(board).unwrap();
        Vec::from_iter(rows.iter().filter_map(|row| row[0].as_int()))
    };

    let mut cluster =
        Cluster::running(whole.clone(), 6, Tuning::default()).with_two_games(1..2, 0..0);
    cluster.count_at(0, 7, 5);
    let phone = super::Phone::built_with(whole.clone(), "p", "phone");
    let mut player = Player { phone, replies: Vec::new() };
    player.switch_to(&["7"]);
    player.phone.device.subscribe(&mut player.phone.disk, board).unwrap();
    assert!(player.sync(&mut cluster, 0).current);
    assert_eq!(listed(&player), [1]);

    cluster.edit_at(0, launch(2, &[]).into_iter().chain([delete(1)]));
    cluster.apart.extend([5]);
    cluster.put_in_force(&sliced);
    assert!(player.sync(&mut cluster, 0).current);
    assert_eq!(listed(&player), [2, 7]);
}

#[test]
fn an_erased_slice_of_a_tally_is_erased_again_after_its_token_has_come_back_for_a_moment() {
    let sql = "CREATE TABLE impressions (campaign BIGINT PRIMARY KEY, count COUNTER);
        CREATE VIEW own AS SELECT campaign, count FROM impressions WHERE campaign = ANY(auth.jwt()->'games');
        GRANT SELECT ON own TO phone;
        GRANT INSERT ON impressions TO phone;
        GRANT ALL ON impressions TO operator;";
    let app = std::sync::Arc::new(driftwood_flow::App::from_sql(sql).unwrap());
    let mut cluster = Cluster::running(app.clone(), 3, Tuning::default());
    cluster.count_at(0, 1, 50);
    cluster.run(2000);
    let phone = super::Phone::built_with(app.clone(), "p", "phone");
    let mut player = Player { phone, replies: Vec::new() };
    player.phone.device.subscribe(&mut player.phone.disk, app.find("own").unwrap()).unwrap();
    for games in [&["1"][..], &["2"], &["1", "2"]] {
        games.iter().for_each(|game| player.switch_to(&[game]));
        assert!(player.sync(&mut cluster, 0).current);
        assert!(games != ["1"] || player.count(1) == 50);
    }
    player.update(app);
    assert_eq!(player.count(1), 0);
}
