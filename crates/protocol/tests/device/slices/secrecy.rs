//! Nothing of another slice reaches a phone, whatever it asks for.

use bytes::Bytes;
use driftwood_lattice::Lane;
use driftwood_protocol::{
    Cell, Check, Claims, LedgerId, Request, Response, SafePrefix, SyncReply, SyncRequest,
    Unreflected, Update, Updates, Verdict, download::Fetch,
};
use driftwood_wire::device::{self as proto};
use prost::Message;

use super::{Player, WHOLE, contains, delete, launch, payload, set_cap, target};
use crate::cluster::{Cluster, id};

/// The cap of one of go's campaigns, which has been reached.
const SECRET_COUNT: i64 = 987_654_321_987;

/// Chess has campaigns 0 to 9, and go the next 2,000, which would fill a pack.
fn cluster() -> Cluster {
    let mut cluster = Cluster::targeted(3, 0..10, 10..2010);
    cluster.edit_at(0, [set_cap(10, SECRET_COUNT), target("a game in secret", 1)]);
    cluster.count_at(0, 10, SECRET_COUNT);
    cluster
}

/// Which of a foreign payload, a foreign count and the name of another game `bytes` have.
fn secrets_in(bytes: &[u8]) -> [bool; 3] {
    let text = String::from_utf8_lossy(bytes);
    let mut ids = text.split("of campaign ").skip(1).filter_map(|it| it.split_once('>'));
    let count = postcard::to_stdvec(&SECRET_COUNT.cast_unsigned()).unwrap();
    [ids.any(|(id, _)| id.len() > 1), contains(bytes, &count), contains(bytes, b"in secret")]
}

impl Player {
    fn next_request(&mut self) -> proto::SyncRequest {
        let session = self.device.begin_sync().with_packs();
        let exchange = self.phone.device.request(&mut self.phone.disk, &session).unwrap();
        proto::SyncRequest::decode(exchange.request.encode().slice(1..)).unwrap()
    }

    /// Sends its next request as `forge` alters it, and gives the reply, which must keep the secrets.
    fn forge(
        &mut self,
        cluster: &mut Cluster,
        forge: impl FnOnce(&mut proto::SyncRequest),
    ) -> SyncReply {
        let mut request = self.next_request();
        forge(&mut request);
        let body = [vec![driftwood_protocol::PROTOCOL_VERSION], request.encode_to_vec()].concat();
        let request =
            Request::Sync(self.identity.caller(), SyncRequest::decode(&body.into()).unwrap());
        let Ok(Response::Synced(chunks)) = cluster.try_ask(0, request) else { panic!() };
        let reply = Bytes::from(chunks.concat());
        assert_eq!(secrets_in(&reply), [false; 3]);
        let reply = SyncReply::decode(&reply).unwrap();
        assert!(reply.pieces.iter().all(|piece| Fetch::parse(piece).unwrap().is_none()));
        reply
    }

    /// All that it has received, and all that it stores.
    fn everything(&self) -> Vec<u8> {
        let received = self.replies.iter().flat_map(|it| it.pieces.iter().chain([&it.relay.edits]));
        let stored = self.disk.0.iter().flat_map(|(key, value)| [key, value]);
        received.flatten().chain(stored.flatten()).copied().collect()
    }
}

#[test]
fn a_phone_receives_and_stores_nothing_of_another_slice_even_across_a_partition() {
    let mut cluster = cluster();
    let go = Player::synced(&["go"], &mut cluster);
    assert_eq!(secrets_in(&go.everything()), [true, true, false], "the search finds nothing");
    let mut chess = Player::synced(&["chess"], &mut cluster);
    cluster.edit_at(0, launch(3000, &["go"]).into_iter().chain([delete(2)]));
    chess.sync(&mut cluster, 1);
    assert!(chess.replies.iter().all(|reply| reply.relay.edits.is_empty()));

    cluster.cut_off.insert(2);
    cluster.edit_at(0, launch(3001, &["another game in secret"]));
    chess.sync(&mut cluster, 0);
    assert!(!chess.replies.last().unwrap().relay.edits.is_empty());
    chess.sync(&mut cluster, 2);
    assert_eq!((chess.ads().len(), secrets_in(&chess.everything())), (9, [false; 3]));
}

#[test]
fn a_phone_that_guesses_every_dot_gets_only_its_own_values() {
    let mut cluster = cluster();
    let mut player = Player::synced(&["chess"], &mut cluster);
    let mut wanted = proto::WantedValues::default();
    for run in cluster.edge(0).replica().catalog().seen().runs() {
        wanted.actors.push(run.actor.0);
        wanted.counts.push((run.last - run.first + 1) as u32);
        wanted.gaps.extend([run.first].into_iter().chain((run.first..run.last).map(|_| 1)));
    }
    assert!(wanted.gaps.len() < 16_384, "an edge would not look at them all");
    let reply = player.forge(&mut cluster, |it| it.downloads[0].wanted = Some(wanted));
    assert!((0..10).all(|campaign| contains(&reply.pieces[0], &payload(campaign))));
}

#[test]
fn a_request_for_the_whole_view_or_for_another_slice_gets_an_empty_piece() {
    let (mut cluster, mut player) = (cluster(), Player::of(&["chess"]));
    let of_go = Player::of(&["go"]).next_request().downloads;
    let replies = [
        player.forge(&mut cluster, |it| it.downloads = of_go),
        player.forge(&mut cluster, |it| it.downloads[0].slice = None),
    ];
    replies.iter().for_each(|reply| assert_eq!(reply.pieces, [Bytes::new()]));
}

#[test]
fn a_phone_that_claims_a_later_file_gets_only_the_counts_of_its_own_slice() {
    let mut cluster = cluster();
    let mut player = Player::synced(&["chess"], &mut cluster);
    let from_nothing = Player::of(&["chess"]).next_request().downloads.remove(0);
    let reply = player.forge(&mut cluster, |it| {
        it.version.as_mut().unwrap().number += 1;
        let form = WHOLE.edition(id("ads")).form;
        it.downloads = vec![proto::Download { form, slice: None, ..from_nothing }];
    });
    assert!(!reply.pieces[0].is_empty());
}

#[test]
fn a_check_tells_nothing_of_the_counts_of_another_slice() {
    let mut cluster = cluster();
    cluster.count_at(0, 1, 60);
    let mut player = Player::synced(&["chess"], &mut cluster);
    let mut verdict = |campaign: i64, amount: i64| {
        let cell = Cell { tally: id("impressions"), lane: Lane::Up, key: campaign.into() };
        let totals = Updates::pack([&Update { cell, amount: amount.cast_unsigned() }]).encode();
        let check = proto::Check { totals, ..Default::default() };
        player.forge(&mut cluster, |it| it.check = Some(check)).verdict.unwrap()
    };
    assert_eq!([verdict(1, 60), verdict(1, 61)], [Verdict::Held, Verdict::Lost]);
    let foreign = [verdict(10, SECRET_COUNT), verdict(10, SECRET_COUNT + 1), verdict(-1, 1)];
    assert_eq!(foreign, [Verdict::HeldWithinSlices; 3]);
}

#[test]
fn an_uncounted_write_does_not_tell_how_near_another_slices_campaign_is_to_its_cap() {
    let mut cluster = Cluster::targeted(6, 1..2, 2..3);
    let seat = (0..6).find(|&it| cluster.edge(it).status(0).ledgers.iter().all(|it| it.id.0 > 0));
    cluster.cut_off.extend(seat);
    for (campaign, is_told) in [(1, true), (2, false)] {
        let mut player = Player::synced(&[&format!("game {campaign}"), "chess"], &mut cluster);
        player.show(campaign, 100);
        player.sync(&mut cluster, seat.unwrap());
        assert_eq!(player.replies.last().unwrap().lacks_own_updates, is_told);
        cluster.run(20_000);
    }
}

#[test]
fn the_questions_of_another_game_about_its_basis_get_none_of_its_rows_or_counts() {
    let mut cluster = Cluster::beyond_the_bound();
    cluster.edit_at(0, [set_cap(9, SECRET_COUNT)]);
    cluster.count_at(3, 9, SECRET_COUNT);
    let (mut go, chess) = (Player::of(&["go"]), Player::of(&["chess"]));
    let mut asked = Vec::new();
    for seat in [0, 3] {
        let mut session = go.device.begin_sync();
        while session.outcome().is_none() {
            let request = go.phone.device.request(&mut go.phone.disk, &session).unwrap().request;
            go.step(&mut cluster, seat, &mut session);
            if !request.relay.question.is_empty() {
                let stolen = cluster.sync(seat, chess.identity.caller(), &request).relay.answer;
                asked.push((go.replies.last().unwrap().relay.answer.clone(), stolen));
            }
        }
    }
    let [(excerpts, no_excerpts), (preview, no_preview)] = &asked[..] else { panic!("{asked:?}") };
    assert!(excerpts.len() > 64 && no_excerpts.len() < 16);
    assert_eq!([secrets_in(preview)[1], secrets_in(no_preview)[1]], [true, false]);
}

#[test]
fn unreflected_updates_probe_no_count_of_another_slice_and_its_own_only_slowly() {
    let mut cluster = cluster();
    cluster.count_at(0, 1, 60);
    cluster.count_at(0, 11, 60);
    let mut player = Player::synced(&["chess"], &mut cluster);
    // No keeper has counted such a writer, so every lookup fails, and the reply shows whether there was one.
    let mut is_looked_up = |campaign: i64, amount: u64| {
        let mut unreflected = Unreflected::new(LedgerId(0));
        unreflected.unfolded.push(SafePrefix { nonce: 7, after: 0, last: 1 });
        let cell = Cell { tally: id("impressions"), lane: Lane::Up, key: campaign.into() };
        unreflected.extend([Update { cell, amount }]);
        let session = player.device.begin_sync();
        let exchange = player.phone.device.request(&mut player.phone.disk, &session).unwrap();
        let mut request = exchange.request;
        request.unreflected = vec![unreflected];
        cluster.sync(0, player.identity.caller(), &request).lacks_own_updates
    };
    assert_eq!([is_looked_up(11, 1), is_looked_up(11, 1000)], [false; 2]);
    assert_eq!([is_looked_up(1, 1), is_looked_up(1, 1000)], [false, true]);
    (0..10).for_each(|_| assert!(is_looked_up(1, 1000)));
    assert!(is_looked_up(1, 1));
}

#[test]
fn a_phones_own_updates_leave_it_the_credit_for_a_check() {
    let mut cluster = cluster();
    cluster.count_at(0, 1, 60);
    let mut player = Player::synced(&["chess"], &mut cluster);
    let cell = Cell { tally: id("impressions"), lane: Lane::Up, key: 1.into() };
    let mut unreflected = Unreflected::new(LedgerId(0));
    unreflected.extend([Update { cell, amount: 1000 }]);
    let session = player.device.begin_sync();
    let exchange = player.phone.device.request(&mut player.phone.disk, &session).unwrap();
    let claims = Claims { totals: Updates::pack(&[]).encode(), ..Claims::default() };
    let check = Some(Box::new(Check { claims, ticket: None }));
    let request = SyncRequest { unreflected: vec![unreflected], check, ..exchange.request };
    for attempt in 0..20 {
        let reply = cluster.sync(0, player.identity.caller(), &request);
        assert_eq!(reply.verdict, Some(Verdict::Held), "attempt {attempt}");
    }
}
