//! What every SDK must do. Lists and counts are checked against a model, and so are the edges'.

use std::{collections::BTreeMap, net::TcpListener};

use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood_flow::Claims;
use driftwood_testkit::until;
use serde_json::json;

use crate::{
    cluster::Cluster,
    player::Player,
    programs::{Programs, output_of},
};

const SUBJECT: &str = "phone-1";
const CAMPAIGNS: u64 = 120;
/// So many impressions are sent at once, and the game is killed when a third have been saved.
const BURST: u64 = 900;

pub fn play(programs: &Programs) {
    let mut story = Story::new(programs, Cluster::start(), CAMPAIGNS);
    story.run_example();

    let game = story.install();
    let confirmed = story.record_offline_until_killed(game);
    // Meanwhile caps rise and fall, payloads change, and new campaigns start.
    story.put_campaigns((1..=CAMPAIGNS + 50).step_by(3).map(|id| (id, 1 + id % 5, 1)));
    let game = story.return_with_an_expired_token(confirmed);
    story.renew_and_deliver(game);
    story.use_every_type_and_error();
    story.move_between_time_zones();
    story.meet_a_new_policy();
    // A browser has its own test of that.
    if !programs.is_page {
        story.meet_a_newer_folder();
    }
    drop(story);

    Story::new(programs, Cluster::with_sliced_ads(), 2 * CAMPAIGNS).hold_a_slice_and_then_another();
}

struct Story<'a> {
    programs: &'a Programs,
    cluster: Cluster,
    model: Model,
    /// How many impressions the game has saved.
    saved: u64,
}

#[derive(Default)]
struct Model {
    /// Each one's cap and payload.
    campaigns: BTreeMap<u64, (u64, Vec<u8>)>,
    counts: BTreeMap<u64, u64>,
    /// Once the ads are sliced: whether the game has those with even ids, or with odd.
    half: Option<u64>,
}

impl<'a> Story<'a> {
    fn new(programs: &'a Programs, cluster: Cluster, campaigns: u64) -> Self {
        let mut story = Self { programs, cluster, model: Model::default(), saved: 0 };
        story.cluster.write(vec![json!({ "op": "insert", "variable": "contracts",
                                         "row": { "id": 1, "active": true } })]);
        story.put_campaigns((1..=campaigns).map(|id| (id, 1 + id % 7, 0)));
        story
    }

    fn run_example(&mut self) {
        let mut example = self.programs.example(self.cluster.home());
        let said = output_of(example.args([self.cluster.url(0), self.cluster.token("example")]));
        assert_eq!(said, "Showed ad 1, which is safe.\n");
        self.model.counts.insert(1, 1);
        self.check_edges();
    }

    fn install(&mut self) -> Player {
        let mut game = self.launch(&self.cluster.token(SUBJECT));
        assert_eq!(game.sync(), "done");
        self.check_list(&mut game);
        game
    }

    /// The edge takes the connection and says nothing, so a sync is under way throughout. Returns
    /// how many impressions the game had said were saved.
    fn record_offline_until_killed(&mut self, mut game: Player) -> u64 {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let go_offline = format!("edge https://{}", silent.local_addr().unwrap());
        for command in [&go_offline, "ask", "close", "open", &go_offline, "ask"] {
            game.order(command);
        }
        (0..100).for_each(|_| self.record(&mut game));
        self.check_list(&mut game);
        assert_eq!(game.ask("outcome"), "pending");

        (self.saved..self.saved + BURST).for_each(|number| game.send(&impression(number).1));
        (1..=BURST / 3).for_each(|more| assert_eq!(game.answer(), (self.saved + more).to_string()));
        self.saved + BURST / 3 + game.kill()
    }

    fn return_with_an_expired_token(&mut self, confirmed: u64) -> Player {
        let mut game = self.launch(&self.cluster.expired_token(SUBJECT));
        // The kill may have come between a commit and its answer.
        let status = game.ask("status");
        let saved = (confirmed..=confirmed + 1).find(|saved| status == format!("{saved} 0 1"));
        let saved =
            saved.unwrap_or_else(|| panic!("{confirmed} were confirmed, but now: {status}"));
        while self.saved < saved {
            self.count_impression();
        }
        assert_eq!(game.sync(), "Unauthorized");
        (0..10).for_each(|_| self.record(&mut game));
        game
    }

    /// The game is killed once more, in the midst of handing over, and then meets another edge.
    fn renew_and_deliver(&mut self, mut game: Player) {
        let renew = format!("token {}", self.cluster.token(SUBJECT));
        game.order(&renew);
        game.order("ask");
        game.kill();

        let mut game = self.launch(&self.cluster.expired_token(SUBJECT));
        assert_eq!(game.sync(), "Unauthorized");
        game.order(&renew);
        game.order(&format!("edge {}", self.cluster.url(2)));
        assert_eq!(game.sync(), "done");
        // Two launches have written, and nothing vouches for a browser's store across a launch.
        let writers = if self.programs.is_page { 2 } else { 1 };
        assert_eq!(game.ask("status"), format!("{0} {0} {writers}", self.saved));
        self.check_edges();
        self.check_list(&mut game);
    }

    fn use_every_type_and_error(&mut self) {
        let mut game = self.launch(&self.cluster.token(SUBJECT));
        assert_eq!(game.ask("intrude"), if self.programs.is_page { "ok" } else { "Locked" });
        assert_eq!(game.ask("add nothing 1"), "Invalid");
        assert_eq!(game.ask("add refunds 1"), "Forbidden");
        assert_eq!(game.ask(&format!("token {}", self.cluster.token("another"))), "Invalid");
        for number in ["NaN", "Infinity", "-Infinity"] {
            assert_eq!(game.ask(&format!("real {number}")), "Invalid");
        }
        game.order("real 1.5");
        game.order("kinds");
        assert_eq!(game.sync(), "done");
        let tag = json!({
            "a": true, "b": -(1_i64 << 62), "c": 1.5, "d": "é🎮", "e": "AP8=",
            "f": "1969-12-31", "g": "2027-01-31T08:30:00.000001Z", "h": "-12.5",
            "i": "0.1234567890123456789012345678901234567891",
            "j": "00112233-4455-6677-8899-aabbccddeeff",
        });
        self.cluster.expect_rows("tags", &[tag]);
        self.cluster.expect_rows("online", &[json!({ "player": 2 })]);
        self.cluster.expect_rows("best", &[json!({ "player": 1, "score": 42 })]);
        let note = json!({ "id": 1, "author": SUBJECT, "note": null, "stars": 5 });
        self.cluster.expect_rows("notes", &[note]);
        self.check_edges();
    }

    fn meet_a_new_policy(&mut self) {
        self.cluster
            .apply("CREATE POLICY p ON impressions FOR INSERT TO phone WITH CHECK (campaign > 1);");
        let mut game = self.launch(&self.cluster.token(SUBJECT));
        let [forbidden, allowed] = [1, 2].map(|id| game.ask(&format!("add impressions {id}")));
        *self.model.counts.entry(2).or_default() += 1;
        let refused = format!("{forbidden}:refused:add:impressions:1:1");
        let sync = || (game.sync(), game.ask("undelivered"));
        until(sync, |(outcome, kept)| outcome == "unfinished" && *kept == refused);
        assert_eq!(game.ask("add impressions 1"), "Forbidden");
        assert_eq!(game.ask(&format!("discard {allowed}")), "Invalid");
        game.order(&format!("discard {forbidden}"));
        assert_eq!((game.sync(), game.ask("undelivered")), ("done".into(), String::new()));
        self.check_edges();
    }

    /// Each token's claim selects half of the ads. The game shows one half, and moves to the other.
    fn hold_a_slice_and_then_another(&mut self) {
        let [even, odd] = [0, 1].map(|half| Claims::new(SUBJECT).with("half", half));
        let mut game = self.launch(&self.cluster.token_with(&even, "phone"));
        assert_eq!(game.sync(), "done");
        (0..100).for_each(|_| self.record(&mut game));
        self.model.half = Some(0);
        self.check_list(&mut game);

        game.order(&format!("token {}", self.cluster.token_with(&odd, "phone")));
        assert_eq!(game.sync(), "done");
        self.model.half = Some(1);
        self.check_list(&mut game);
    }

    fn move_between_time_zones(&self) {
        let mut game = self.launch(&self.cluster.token(SUBJECT));
        for minutes in [-720, 840, 0] {
            let now_s = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs().cast_signed();
            let today = || ((now_s() + 60 * minutes) / 86_400).to_string();
            let (before, said, after) = (today(), game.ask(&format!("today {minutes}")), today());
            assert!(said == before || said == after, "{said} is not {before}");
        }
        assert_eq!(game.ask("today 3600"), "Invalid");
    }

    /// As when a player goes back to an earlier build of the game.
    fn meet_a_newer_folder(&self) {
        let mut game = self.launch(&self.cluster.token(SUBJECT));
        game.order("close");
        let path = self.cluster.home().join("device/driftwood.db");
        let mut database = std::fs::read(&path).unwrap();
        // The last byte of SQLite's `user_version`, and its copy and complement in `application_id`.
        database[63] += 1;
        (database[70], database[71]) = (database[63], !database[63]);
        std::fs::write(&path, &database).unwrap();
        assert_eq!(game.ask("intrude"), "NewerFolder");
        assert!(std::fs::read(&path).unwrap() == database);
    }

    fn launch(&self, token: &str) -> Player {
        let mut command = self.programs.player(self.cluster.home());
        let mut game = Player::start(command.args([&self.cluster.url(0), token]));
        game.order("open");
        game
    }

    fn record(&mut self, game: &mut Player) {
        let answer = game.ask(&impression(self.saved).1);
        self.count_impression();
        assert_eq!(answer, self.saved.to_string());
    }

    fn count_impression(&mut self) {
        *self.model.counts.entry(impression(self.saved).0).or_default() += 1;
        self.saved += 1;
    }

    /// From each one's id, cap and version. Returns once every edge has them.
    fn put_campaigns(&mut self, campaigns: impl Iterator<Item = (u64, u64, u8)>) {
        let insert = |(id, cap, version): (u64, u64, u8)| {
            let payload = [0, 255, id as u8, version].repeat(id as usize % 20);
            let row = json!({ "id": id, "contract": 1, "cap": cap,
                              "payload": BASE64_STANDARD.encode(&payload) });
            self.model.campaigns.insert(id, (cap, payload));
            json!({ "op": "insert", "variable": "campaigns", "row": row })
        };
        self.cluster.write(campaigns.map(insert).collect());
        let row = |(id, (cap, payload))| json!({ "id": id, "contract": 1, "cap": cap, "payload": BASE64_STANDARD.encode(payload) });
        self.cluster.expect_rows(
            "campaigns",
            &Vec::from_iter(self.model.campaigns.clone().into_iter().map(row)),
        );
    }

    fn check_edges(&self) {
        let counts = self.model.counts.iter().map(|(id, n)| json!({ "campaign": id, "count": n }));
        self.cluster.expect_rows("impressions", &Vec::from_iter(counts));
        let ad = |(id, payload)| json!({ "id": id, "payload": BASE64_STANDARD.encode(payload) });
        self.cluster.expect_rows("ads", &Vec::from_iter(self.model.ads().map(ad)));
    }

    fn check_list(&self, game: &mut Player) {
        let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
        let ads = self.model.ads().map(|(id, payload)| format!("{id}:{}", hex(payload)));
        let list = Vec::from_iter(ads).join(" ");
        assert!(list.matches(':').count() > 50, "the list should take more than one page");
        assert_eq!(game.ask("rows"), list);
        game.expect_eventually("heard", &list);
    }
}

impl Model {
    fn ads(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let count = |id| self.counts.get(id).copied().unwrap_or(0);
        let open = self.campaigns.iter().filter(move |(id, (cap, _))| count(id) < *cap);
        let own = open.filter(|(id, _)| self.half.is_none_or(|half| *id % 2 == half));
        own.map(|(id, (_, payload))| (*id, &**payload))
    }
}

/// The campaign of the game's impression with this number, and the command that records it.
fn impression(number: u64) -> (u64, String) {
    let campaign = 2 + number * 7 % 60;
    (campaign, format!("add impressions {campaign}"))
}
