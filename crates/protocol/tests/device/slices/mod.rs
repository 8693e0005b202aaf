//! Phones that each hold the ads of one game.

mod basis;
mod crossing;
mod losses;
mod secrecy;
mod syncing;

use std::{
    ops::{Deref, DerefMut, Range},
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use driftwood_flow::{App, Claims, Edit, Key, Row, TallyOp, Value};
use driftwood_protocol::{
    Caller, Charter, Durability, Request, SyncReply, Tuning, Write,
    device::{Outcome, Session},
};

use crate::{
    cluster::{Cluster, id},
    phone::Phone,
};

/// Pinecrest with a table of targets, which its view does not read yet.
static WHOLE: LazyLock<Arc<App>> = LazyLock::new(|| {
    let targets = "
        CREATE TABLE targets (game TEXT, campaign BIGINT, PRIMARY KEY (game, campaign));
        GRANT ALL ON targets TO operator;";
    let sql = [include_str!("../../../../../examples/pinecrest/app.sql"), targets].concat();
    Arc::new(App::from_sql(&sql).unwrap())
});

static TARGETED: LazyLock<Arc<App>> = LazyLock::new(|| {
    let (tables, targets) =
        WHOLE.source().split_at(WHOLE.source().find("CREATE TABLE targets").unwrap());
    let condition =
        "c.cap AND c.id IN (SELECT campaign FROM targets WHERE game = ANY(auth.jwt()->'games'));";
    Arc::new(App::from_sql(&[targets, &tables.replace("c.cap;", condition)].concat()).unwrap())
});

fn payload(campaign: i64) -> Vec<u8> {
    format!("<the creative of campaign {campaign}>").repeat(6).into_bytes()
}

/// A campaign with a cap of 100, in contract 0, for these games.
fn launch(campaign: i64, games: &[&str]) -> Vec<Edit> {
    let row =
        Row::new([campaign.into(), 0.into(), 100.into(), Value::from(&payload(campaign)[..])]);
    let targets = games.iter().map(|game| target(game, campaign));
    targets.chain([Edit::Insert { table: id("campaigns"), row }]).collect()
}

fn target(game: &str, campaign: i64) -> Edit {
    let row = Row::new([game.into(), campaign.into()]);
    Edit::Insert { table: TARGETED.find("targets").unwrap(), row }
}

fn untarget(game: &str, campaign: i64) -> Edit {
    let key = Key::new([game.into(), campaign.into()]);
    Edit::Delete { table: TARGETED.find("targets").unwrap(), key }
}

fn set_cap(campaign: i64, cap: i64) -> Edit {
    Edit::Update { table: id("campaigns"), key: campaign.into(), columns: vec![(2, cap.into())] }
}

fn delete(campaign: i64) -> Edit {
    Edit::Delete { table: id("campaigns"), key: campaign.into() }
}

impl Cluster {
    fn targeted(size: u16, chess: Range<i64>, go: Range<i64>) -> Self {
        Self::running(TARGETED.clone(), size, Tuning::default()).with_two_games(chess, go)
    }

    /// Launches the campaigns of two games, and lets that settle.
    fn with_two_games(mut self, chess: Range<i64>, go: Range<i64>) -> Self {
        self.never_replace();
        let contract =
            Edit::Insert { table: id("contracts"), row: Row::new([0.into(), true.into()]) };
        let of = |game, ids: Range<i64>| ids.flat_map(move |campaign| launch(campaign, &[game]));
        self.edit_at(0, of("chess", chess).chain(of("go", go)).chain([contract]));
        self.run(40_000);
        self
    }

    fn edit_at(&mut self, seat: u16, edits: impl IntoIterator<Item = Edit>) {
        self.write_safely(seat, edits.into_iter().map(Write::Table));
        self.run(3_000);
    }

    fn count_at(&mut self, seat: u16, campaign: i64, amount: i64) {
        let add = Write::Tally(id("impressions"), campaign.into(), TallyOp::Add(amount));
        self.write_safely(seat, [add]);
        self.run(3_000);
    }

    fn write_safely(&mut self, seat: u16, writes: impl IntoIterator<Item = Write>) {
        let (operator, writes) = (Caller::new("ops", "operator"), Vec::from_iter(writes));
        self.try_ask(seat, Request::Write(operator, writes, Durability::Safe)).unwrap();
    }

    fn put_in_force(&mut self, app: &Arc<App>) {
        let versions = &self.edge(0).charter().versions;
        let versions =
            versions.propose(app.clone(), &versions.current().unwrap()).unwrap().versions;
        self.try_ask(0, Request::Amend(Charter { versions, ..Charter::default() }.into())).unwrap();
        self.run(40_000);
    }
}

/// A split cluster, in which chess has campaigns 2 to 49, and each side has inserted campaign 1.
struct Contest {
    cluster: Cluster,
    /// An edge of the side whose insert shadows the other's.
    winner: u16,
    loser: u16,
}

impl Contest {
    fn over_campaign_1() -> Self {
        let mut cluster = Cluster::targeted(6, 2..50, 0..0);
        cluster.apart.extend(3..6);
        [0, 3].into_iter().for_each(|seat| cluster.edit_at(seat, launch(1, &["chess"])));
        cluster.run(20_000);
        let side = |seat| cluster.edge(seat).replica().catalog().table(id("campaigns"));
        let presence = |seat| side(seat).get(&1.into()).next().unwrap().0;
        let (winner, loser) = if presence(0) > presence(3) { (0, 3) } else { (3, 0) };
        Self { cluster, winner, loser }
    }
}

/// A phone that keeps every reply.
struct Player {
    phone: Phone,
    replies: Vec<SyncReply>,
}

impl Deref for Player {
    type Target = Phone;

    fn deref(&self) -> &Phone {
        &self.phone
    }
}

impl DerefMut for Player {
    fn deref_mut(&mut self) -> &mut Phone {
        &mut self.phone
    }
}

impl Player {
    fn of(games: &[&str]) -> Self {
        let phone = Phone::built_with(TARGETED.clone(), games[0], "phone");
        let mut player = Self { phone, replies: Vec::new() };
        player.switch_to(games);
        player.subscribe("ads").unwrap();
        player
    }

    fn synced(games: &[&str], cluster: &mut Cluster) -> Self {
        let mut player = Self::of(games);
        assert!(player.sync(cluster, 0).current);
        player
    }

    fn switch_to(&mut self, games: &[&str]) {
        let Phone { device, disk, identity, .. } = &mut self.phone;
        identity.claims = Claims::new(identity.subject()).with("games", games);
        device.identify(disk, identity).unwrap();
    }

    fn restart(&mut self) {
        self.update(TARGETED.clone());
    }

    fn take_pieces_of(&mut self, bytes: u32) {
        self.phone.device.set_piece_bytes(&mut self.phone.disk, id("ads"), bytes);
    }

    fn sync(&mut self, cluster: &mut Cluster, seat: u16) -> Outcome {
        let mut session = self.device.begin_sync().with_packs();
        for _ in 0..1000 {
            if let Some(outcome) = self.step(cluster, seat, &mut session) {
                return outcome;
            }
        }
        panic!("the sync does not end");
    }

    fn step(&mut self, cluster: &mut Cluster, seat: u16, session: &mut Session) -> Option<Outcome> {
        let (exchange, reply) = self.send(cluster, seat, session);
        let Phone { device, disk, .. } = &mut self.phone;
        device.receive(cluster.now_ms, disk, session, &exchange, &reply).unwrap();
        self.replies.push(reply);
        session.outcome()
    }

    /// The bytes of pieces and of relayed edits that a sync brings. It must end current.
    fn bytes_of_sync(&mut self, cluster: &mut Cluster, seat: u16) -> usize {
        let first = self.replies.len();
        assert!(self.sync(cluster, seat).current);
        let bulk =
            self.replies[first..].iter().flat_map(|it| it.pieces.iter().chain([&it.relay.edits]));
        bulk.map(Bytes::len).sum()
    }

    /// The ids of its ads, whose payloads it checks.
    fn ads(&self) -> Vec<i64> {
        for row in self.device.holder().read(id("ads")).unwrap().iter() {
            assert_eq!(row[1].as_bytes().unwrap(), payload(row[0].as_int().unwrap()));
        }
        self.ids("ads")
    }

    fn stores(&self, bytes: &[u8]) -> bool {
        self.disk.0.values().any(|value| contains(value, bytes))
    }
}

fn contains(all: &[u8], part: &[u8]) -> bool {
    all.windows(part.len()).any(|window| window == part)
}
