//! A phone's whole life, drawn from a seed, on the real library and real edges.
//!
//! A life has every kind of write, syncs over links that break, clock changes, new SQL files, games, roles and
//! claims, backups, restores, a full or damaged disk, restarts, and edges that stop or lose their disks. Those also
//! come between two requests of a sync. After each step no list has gone back, and a restart would change no read. In the end
//! every saved write has had its effect, once, or has been reported.
//!
//! A seed fixes the steps, and not their timing. `SEEDS=100..200` plays other lives.

mod judge;
mod phone;
mod slips;
mod world;

use std::{ops::Range, sync::Mutex};

use driftwood::{Stage, TallyOp, Write};
use driftwood_testkit::eventually;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use judge::{Judge, Op};
use phone::{Phone, Restore};
use slips::Slips;
use world::{FILES, World};

const STEPS: usize = 120;

#[test]
fn in_a_phones_whole_life_no_list_goes_back_and_no_write_is_lost_in_silence() {
    play_lives(false);
}

#[test]
fn in_a_life_with_rows_each_counts_with_its_adds_and_the_latest_edit_stands() {
    play_lives(true);
}

fn play_lives(has_rows: bool) {
    let range = |text: String| {
        let (first, end) = text.split_once("..").unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    };
    let seeds: Mutex<Range<u64>> = Mutex::new(std::env::var("SEEDS").map_or(0..6, range));
    let next = || seeds.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                std::iter::from_fn(next).for_each(|seed| Life::new(seed, has_rows).play())
            });
        }
    });
}

struct Life {
    seed: u64,
    rng: StdRng,
    // Before the world, which has its folder.
    phone: Phone,
    world: World,
    judge: Judge,
    slips: Option<Slips>,
    /// What has happened, for a failure's message.
    story: Vec<String>,
}

impl Drop for Life {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("seed {} failed after:\n{}", self.seed, self.story.join("\n"));
        }
    }
}

impl Life {
    fn new(seed: u64, has_rows: bool) -> Self {
        let world = World::new(if seed.is_multiple_of(2) { 3 } else { 1 });
        let (rng, phone) = (StdRng::seed_from_u64(seed), Phone::new(&world));
        let slips = has_rows.then(Slips::default);
        Self { seed, rng, phone, world, judge: Judge::default(), slips, story: Vec::new() }
    }

    fn play(&mut self) {
        for _ in 0..STEPS {
            match self.rng.random_range(0..10) {
                0..3 => self.sync(),
                _ => self.step(),
            }
            self.judge.look(&self.phone);
            self.phone.assert_restart_changes_nothing(&self.world);
        }
        self.end();
    }

    fn tell(&mut self, what: impl std::fmt::Debug) {
        self.story.push(format!("{what:?}"));
    }

    fn step(&mut self) {
        let (rng, phone, world) = (&mut self.rng, &mut self.phone, &mut self.world);
        let what = match rng.random_range(0..100) {
            0..36 => return self.write(),
            36..40 => {
                // These are saved before the phone hears of the policy.
                world.apply(FILES - 1);
                phone.update_game(0);
                self.tell("a policy, and a game without it");
                return (0..4).for_each(|_| self.write());
            }
            40..56 => world.edit(rng),
            56..60 => world.stop_or_start_an_edge(rng),
            60..64 => world.apply(rng.random_range(0..=FILES).min(FILES - 1)),
            64..69 => phone.set_clock(*[-400, -1, 0, 0, 1, 3].choose(rng).unwrap()),
            69..76 => {
                let role = if rng.random_ratio(1, 4) { "guest" } else { "phone" };
                self.judge.forget_which_slice();
                phone.take_token(world, role, rng.random_range(0..2))
            }
            76..81 => phone.limit_disk(rng.random_ratio(1, 3)),
            81..85 => phone.restart(),
            85..88 => phone.update_game(rng.random_range(0..FILES)),
            88..90 => {
                self.judge.forget_lists();
                phone.resubscribe(["ads", "ours", "liked"].choose(rng).unwrap())
            }
            90..92 => {
                self.judge.look(phone);
                phone.discard()
            }
            92 => phone.reboot(world),
            93 => {
                self.judge.note_damage();
                phone.damage(rng.random_range(0..1 << 20))
            }
            94..97 => phone.back_up(world),
            _ => {
                let kinds =
                    [Restore::Folder, Restore::WithWitness, Restore::InPlace, Restore::Image];
                let kind = *kinds.choose(rng).unwrap();
                self.judge.note_restore(kind);
                self.slips.iter_mut().for_each(|it| it.note_restore(self.judge.next_number()));
                phone.restore(world, kind)
            }
        };
        self.tell(what);
    }

    /// Each write also counts a key of its own, which shows how often it has taken effect.
    fn write(&mut self) {
        let (rng, number) = (&mut self.rng, self.judge.next_number());
        let mut ops = vec![Op { tally: "receipts", key: number, op: TallyOp::Add(1) }];
        let count = if rng.random_ratio(1, 10) { 150 } else { rng.random_range(1..4) };
        for _ in 0..count {
            let (key, amount) = (rng.random_range(0..4), rng.random_range(-9..9));
            let (item, toggle) = (self.world.some_item(rng), rng.random_bool(0.5));
            let toggle = if toggle { TallyOp::Insert } else { TallyOp::Remove };
            let (tally, key, op) = match rng.random_range(if count > 3 { 2 } else { 0 }..9) {
                0 | 1 => ("plays", item, TallyOp::Add(1)),
                2 => ("credits", key, TallyOp::Add(amount)),
                3 => ("best", key, TallyOp::Offer(amount)),
                4 => ("fastest", key, TallyOp::Offer(amount)),
                5 => ("banned", item, TallyOp::Insert),
                6 => ("badges", item, TallyOp::Insert),
                _ => ("liked", self.judge.set_key(key), toggle),
            };
            ops.push(Op { tally, key, op });
        }
        let writes = Vec::from_iter(ops.iter().map(|it| Write::new(it.tally, it.key, it.op)));
        let before = self.phone.slips();
        let rows = self.slips.as_mut().map(|it| it.draw(number, &self.phone, rng));
        self.story.extend(rows.as_ref().map(|it| format!("{it:?}")));
        let saved = self.phone.write(number, &writes, rows.unwrap_or_default());
        if let Some(slips) = &self.slips {
            let due = if saved.is_ok() { slips.after(before, number) } else { before };
            assert_eq!(self.phone.slips(), due, "write {number}");
        }
        self.tell((number, &saved, &ops[1..ops.len().min(4)]));
        self.judge.note_write(ops, saved.is_ok());
    }

    fn sync(&mut self) {
        let seat = self.rng.random_range(0..self.world.size());
        let cut = self.rng.random_ratio(1, 3).then(|| self.rng.random_range(1..4));
        let (relay, is_down) = (self.world.relay(seat), self.rng.random_ratio(2, 3));
        let bytes = self.rng.random_range(0..2500);
        let meddles_at = self.rng.random_bool(0.5).then(|| self.rng.random_range(1..4));
        // The steps in a sync must not depend on how many requests it makes.
        let mut later = StdRng::seed_from_u64(self.rng.random());
        self.tell(("sync at", seat, "cut", cut, is_down, bytes));

        let (device, mut requests) = (self.phone.device.clone(), 0);
        device.set_edges([&relay.url]).unwrap();
        let report = device.sync_with_progress(|_| {
            requests += 1;
            if cut == Some(requests) {
                relay.cut_after(is_down, bytes);
            }
            if meddles_at == Some(requests) {
                self.tell("within the sync:");
                self.step();
            }
            self.judge.look(&self.phone);
        });
        self.tell(&report);
        std::mem::swap(&mut self.rng, &mut later);
        let is_whole = meddles_at.is_none_or(|at| requests < at);
        if let Some(report) = report.ok().filter(|_| is_whole) {
            self.judge.note_sync(&self.phone, &report);
        }
    }

    /// Lifts every fault, and syncs until nothing is left.
    fn end(&mut self) {
        let (phone, world) = (&mut self.phone, &mut self.world);
        world.start_every_edge();
        world.apply(0);
        phone.limit_disk(false);
        phone.set_clock(0);
        phone.take_token(world, "phone", 0);
        phone.update_game(0);
        self.judge.forget_which_slice();
        phone.device.set_edges([world.url(0)]).unwrap();
        eventually(|| {
            let report = phone.device.sync();
            self.judge.look(phone);
            if report.as_ref().is_ok_and(|it| it.waiting == 0) {
                phone.discard();
            }
            self.story.push(format!("at the end: {report:?}"));
            report.is_ok_and(|it| it.safe && it.current)
        });
        assert!(phone.stages().all(|(_, stage)| stage != Stage::Saved));
        self.judge.conclude(phone, world);
        self.slips.iter().for_each(|it| it.conclude(phone, world));
        println!("seed {}: {:?}", self.seed, phone.device.status().unwrap());
    }
}
