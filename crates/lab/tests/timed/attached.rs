//! `driftwood-lab attach`, with a process for each machine: honest histories pass, doctored ones fail.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::Arc,
    thread::sleep,
    time::{Duration, SystemTime},
};

use driftwood_client::{Client, Profile};
use driftwood_lab::{
    load::{
        attached::history::{self, Changes, Event, History, first_list},
        cluster::{APP_SQL, Cluster, Cores, Fault, Scratch, Setup},
        model::Tables,
    },
    workload::FaultKind,
};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value as Json;

const LAB: &str = env!("CARGO_BIN_EXE_driftwood-lab");
const PATIENCE: Duration = Duration::from_secs(120);

/// A cluster, and machines that are ready to play against it.
struct World {
    cluster: Cluster,
    scratch: Arc<Scratch>,
    machines: usize,
}

/// A machine's tool and its phones, which are killed when this is dropped.
struct Player(Child);

impl World {
    fn new(edges: usize, machines: usize, options: &[&str]) -> Self {
        Self::in_domains(&vec![""; edges], machines, options)
    }

    fn in_domains(domains: &[&str], machines: usize, options: &[&str]) -> Self {
        let (edges, domains) = (domains.len(), domains.iter().map(|&it| it.into()).collect());
        let scratch = Arc::new(Scratch::create(Path::new(env!("CARGO_TARGET_TMPDIR"))).unwrap());
        let setup = Setup { program: LAB.into(), domains, ..Setup::new(edges, APP_SQL) };
        let cluster = Cluster::start(setup, scratch.clone(), Cores::split(edges).unwrap()).unwrap();
        let world = Self { cluster, scratch, machines };
        let workload = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/lab/small.toml");
        world.on_all("install", |machine, command| {
            command.arg(&workload).arg("--cluster").arg(world.cluster.folder().path());
            command.args(["--machine", &machine.to_string(), "--machines", &machines.to_string()]);
            command.args(["--real", "2"]).args(options);
        });
        world.on_all("age", |_, _| {});
        world
    }

    fn on_all(&self, step: &str, options: impl Fn(usize, &mut Command)) {
        let start = |machine| {
            let mut command = self.command(step, machine);
            options(machine, &mut command);
            command.spawn().unwrap()
        };
        for mut process in Vec::from_iter((0..self.machines).map(start)) {
            assert!(process.wait().unwrap().success(), "{step} failed");
        }
    }

    fn command(&self, step: &str, machine: usize) -> Command {
        let mut command = Command::new(LAB);
        command.args(["attach", step, "--dir"]).arg(self.path(machine, ""));
        command
    }

    fn path(&self, machine: usize, file: &str) -> PathBuf {
        self.scratch.disk(&format!("machine-{machine}/{file}"))
    }

    fn start(&self) -> Vec<Player> {
        let start = (now_s() + 1.0).to_string();
        Vec::from_iter((0..self.machines).map(|machine| self.play(machine, &["--start", &start])))
    }

    fn play(&self, machine: usize, options: &[&str]) -> Player {
        let mut command = self.command("play", machine);
        command.args(["--settle-s", "600"]).args(options).process_group(0).stdout(Stdio::piped());
        Player(command.spawn().unwrap())
    }

    /// Waits until all have played and the edges agree, and has each machine read the final state.
    fn end(&self, mut players: Vec<Player>) {
        let output = |player: &mut Player| BufReader::new(player.0.stdout.take().unwrap()).lines();
        let mut outputs = Vec::from_iter(players.iter_mut().map(output));
        outputs.iter_mut().for_each(|lines| assert_eq!(lines.next().unwrap().unwrap(), "played"));
        let profile = Profile::load(&self.cluster.folder().operator_profile_path()).unwrap();
        let settled = |edge| Client::only_at(&profile, edge).ok()?.digests(false).ok();
        // Batches and edits that are on their way are shown by no edge, so agreement must last.
        let mut rounds = Vec::new();
        until(|| {
            rounds.extend(self.cluster.running().into_iter().map(settled));
            let last =
                rounds.iter().rev().take_while(|it| it.is_some() && Some(*it) == rounds.last());
            last.count() >= 20 * self.cluster.running().len()
        });
        for player in &players {
            kill_process(Pid::from_child(&player.0), Signal::TERM).unwrap();
        }
        players.iter_mut().for_each(|player| assert!(player.0.wait().unwrap().success()));
    }

    /// The events of a machine so far.
    fn events(&self, machine: usize) -> Vec<(i64, Event)> {
        self.command("pack", machine).output().unwrap();
        History::load(&self.path(machine, "history")).map_or(Vec::new(), |history| history.events)
    }

    /// The report on these machines' histories and the tables, after `doctor` has changed them.
    fn check(
        &self,
        machines: &[usize],
        options: &[&str],
        doctor: impl FnOnce(&mut [History], &mut Tables),
    ) -> Json {
        let load = |&machine| History::load(&self.path(machine, "history")).unwrap();
        let mut histories = Vec::from_iter(machines.iter().map(load));
        let mut tables = history::load(&self.path(0, "tables")).unwrap();
        doctor(&mut histories, &mut tables);
        let mut command = Command::new(LAB);
        history::save(&self.path(0, "doctored-tables"), &tables).unwrap();
        command
            .args(["attach", "check", "--json", "--tables"])
            .arg(self.path(0, "doctored-tables"));
        for (history, &machine) in histories.into_iter().zip(machines) {
            history.save(&self.path(machine, "doctored")).unwrap();
            command.arg(self.path(machine, "doctored"));
        }
        let output = command.args(options).output().unwrap();
        eprintln!("{}", String::from_utf8_lossy(&output.stderr));
        let stdout = String::from_utf8(output.stdout).unwrap();
        let report: Json = serde_json::from_str(stdout.lines().last().expect("a report")).unwrap();
        assert_eq!(report["passed"], output.status.success());
        report
    }
}

impl Player {
    fn signal(&self, signal: Signal) {
        _ = kill_process_group(Pid::from_child(&self.0), signal);
    }
}

impl Drop for Player {
    fn drop(&mut self) {
        if self.0.try_wait().is_ok_and(|status| status.is_none()) {
            self.signal(Signal::KILL);
            _ = self.0.wait();
        }
    }
}

fn now_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

#[track_caller]
fn until(holds: impl FnMut() -> bool) {
    driftwood_testkit::within(PATIENCE, "it holds", holds);
}

fn count(events: &[(i64, Event)], is_it: fn(&Event) -> bool) -> usize {
    events.iter().filter(|(_, event)| is_it(event)).count()
}

#[track_caller]
fn assert_finds(report: &Json, finding: &str) {
    assert_eq!(report["passed"], false);
    assert!(report["findings"].to_string().contains(finding), "{report}");
}

fn hottest(tables: &Tables) -> usize {
    (0..tables.counts.len()).max_by_key(|&id| tables.counts[id]).unwrap()
}

/// From the middle of the load on, every phone is shown the list of its start.
fn go_back(history: &mut History) {
    let (first, mut changed) = (first_list(&history.header.terms.plan().unwrap()), BTreeMap::new());
    let middle_ms = 1500;
    for (at_ms, event) in &mut history.events {
        let (Event::Finished { list, .. } | Event::Streamed { list, .. }) = event else { continue };
        if *at_ms < middle_ms {
            changed.extend(list.iter().map(|(id, _)| (id, first.get(id))));
        } else {
            *list = Changes::from_iter(std::mem::take(&mut changed));
        }
    }
}

/// Each phone is first given its list by an edge that does not call it current.
fn try_twice(history: &mut History) {
    let mut events = Vec::new();
    for (at_ms, mut event) in std::mem::take(&mut history.events) {
        if let Event::Finished { sync, tries, list, .. } = &mut event {
            let (sync, edge, list) = (*sync, tries[0].edge, std::mem::take(list));
            events.push((at_ms, Event::NotCurrent { sync, edge, is_safe: true, list }));
        }
        events.push((at_ms, event));
    }
    history.events = events;
}

/// The syncs that end at these edges make do with a list that is not called current.
fn make_do(histories: &mut [History], edges: &[usize]) {
    for (_, event) in histories.iter_mut().flat_map(|history| &mut history.events) {
        if let Event::Finished { tries, is_current, .. } = event {
            *is_current &= !edges.contains(&tries.last().unwrap().edge);
        }
    }
}

fn kinds(report: &Json) -> Vec<&str> {
    report["findings_by_kind"].as_object().unwrap().keys().map(String::as_str).collect()
}

#[test]
fn phones_play_at_edges_that_keep_no_ledger() {
    let _turn = crate::alone();
    // There are two ledgers, and each has one keeper in zone a.
    let world = World::in_domains(&["a", "a", "a", "a", "b", "c"], 2, &[]);
    world.end(world.start());
    assert_eq!(world.check(&[0, 1], &[], |_, _| {})["passed"], true);
}

#[test]
fn an_honest_run_passes_and_each_doctored_record_of_it_fails() {
    let _turn = crate::alone();
    let (world, all) = (World::new(4, 3, &[]), &[0, 1, 2]);
    world.end(world.start());
    let report = world.check(all, &[], |_, _| {});
    assert_eq!(report["passed"], true, "{report}");
    assert_eq!(report["real_phones"], 6);
    assert!(report["removal_lag_calm_p99_ms"].is_number());
    assert_eq!(report["ended_current_share"], 1.0);
    let times = ["/safe_wait_p99_ms", "/typical_ms/connect", "/cohorts/returns/slowest_ms/request"];
    let figures = ["/syncs_finished", "/cap_lag_p99_ms", "/cohorts/returns/bytes_down_mean"];
    for figure in figures.into_iter().chain(times) {
        assert!(report.pointer(figure).unwrap().as_f64() > Some(0.0), "{figure}");
    }

    let report = world.check(all, &[], |_, tables| {
        let id = hottest(tables);
        tables.counts[id] -= 2;
        tables.counts[usize::from(id == 0)] += 1;
    });
    assert_eq!([&report["lost"], &report["doubled"]], [2, 1]);
    assert_finds(&report, "did not end with the same tables");

    let report = world.check(all, &[], |_, tables| {
        tables.campaigns.iter_mut().flatten().for_each(|row| row.cap += 1);
    });
    assert_finds(&report, "the operator, at the end: campaign");

    let report = world.check(all, &[], |histories, tables| {
        let (campaign, last_ms) = (hottest(tables) as u32, histories[1].events.last().unwrap().0);
        let stale =
            Event::Counted { edge: 1, campaign, count: 0, is_current: true, asked_ago_ms: 0 };
        histories[1].events.push((last_ms + 6000, stale));
    });
    assert_finds(&report, "counts 0, not");

    // Many stale answers hide no wrong one.
    let report = world.check(all, &[], |histories, tables| {
        let (campaign, last_ms) = (hottest(tables) as u32, histories[1].events.last().unwrap().0);
        let read = |count, is_current| {
            (
                last_ms + 6000,
                Event::Counted { edge: 1, campaign, count, is_current, asked_ago_ms: 0 },
            )
        };
        histories[1].events.extend(vec![read(0, false); 50]);
        histories[1].events.extend([read(0, true), read(u64::MAX, false)]);
    });
    let expected = serde_json::json!({
        "stale_and_said_so": 50, "wrong_and_called_current": 1, "wrong_and_not_called_current": 1,
    });
    assert_eq!(report["findings_by_kind"], expected);
    assert_finds(&report, "wrong, and called current: the operator, at edge 1");

    assert_syncs_must_end_current(&world, all);
    assert_bounds_are_judged(&world, all);

    // With clocks so unsure no list is too old, but a phone's must still go forward.
    let unsure = &["--clock-error-ms", "60000"];
    let report = world.check(all, unsure, |histories, _| histories.iter_mut().for_each(go_back));
    assert!(report["backward_reads"].as_u64() > Some(0), "{report}");

    // So must one that is not called current.
    let report = world.check(all, &[], |histories, _| histories.iter_mut().for_each(try_twice));
    assert_eq!(report["passed"], true, "{report}");
    let report = world.check(all, unsure, |histories, _| {
        histories.iter_mut().for_each(go_back);
        histories.iter_mut().for_each(try_twice);
    });
    assert_finds(&report, "that it is not current");

    let report = world.check(all, &[], |histories, _| {
        let is_digest = |(_, event): &(_, Event)| matches!(event, Event::Digested { .. });
        histories[2].events.retain(|event| !is_digest(event));
    });
    assert_finds(&report, "do not agree");
    assert_finds(&world.check(&[0, 1], &[], |_, _| {}), "machine 2: its history is missing");
}

fn assert_syncs_must_end_current(world: &World, all: &[usize]) {
    let report = world.check(all, &[], |histories, _| make_do(histories, &[1]));
    assert_eq!(kinds(&report), ["edge_not_current", "sync_not_current"]);
    assert_eq!((&report["passed"], &report["wrong_answers"]), (&false.into(), &0.into()));

    // A fault excuses single syncs, and a whole edge, only until 15 s after its end.
    let start_s = History::load(&world.path(0, "history")).unwrap().start_ms as f64 / 1e3;
    let faults = world.scratch.disk("faults.toml");
    let after_a_pause = |ago_s: f64| {
        let pause = format!("fault = [{{kind='pause', machines=[0], from={}}}]", start_s - ago_s);
        fs::write(&faults, pause).unwrap();
        world.check(all, &["--faults", faults.to_str().unwrap()], |it, _| make_do(it, &[1]))
    };
    assert_eq!(after_a_pause(0.0)["passed"], true);
    let report = after_a_pause(15.0);
    assert_eq!(kinds(&report), ["edge_not_current", "sync_not_current"]);
    assert_finds(&report, "edge not current: edge 1");
}

fn assert_bounds_are_judged(world: &World, all: &[usize]) {
    // Edge 1 lacks two impressions, and edge 2 has three too many.
    let miscount = |histories: &mut [History], tables: &Tables| {
        for (at_ms, event) in histories.iter_mut().flat_map(|history| &mut history.events) {
            // All syncs were over well before, however wrong the clocks are.
            if let Event::LastCounts { .. } = event {
                *at_ms += 1000;
            }
            match event {
                Event::LastCounts { edge: 1, counts, .. } => counts[hottest(tables)] -= 2,
                Event::LastCounts { edge: 2, counts, .. } => counts[hottest(tables)] += 3,
                _ => {}
            }
        }
    };
    let report = world.check(all, &[], |histories, tables| {
        miscount(histories, tables);
        for (_, event) in &mut histories[1].events {
            if let Event::Ended { tables } = event {
                tables[0].1 ^= 1;
            }
        }
    });
    let expected = serde_json::json!({
        "edges_read": 4, "above_sent": 3,
        "below_safe_at_greatest_edge": 0, "below_safe_at_least_edge": 2,
    });
    assert_eq!((&report["bounds"], &report["lost"]), (&expected, &Json::Null));
    assert_finds(&report, "edge 2 counts 3 impressions beyond");

    // The same if a sync was called safe, and never finished.
    let report = world.check(all, &[], |histories, tables| {
        miscount(histories, tables);
        let mut events = histories[0].events.iter_mut().rev().map(|(_, event)| event);
        let last = events.find(|event| matches!(event, Event::Finished { .. })).unwrap();
        let Event::Finished { sync, tries, list, .. } = last.clone() else { unreachable!() };
        *last = Event::NotCurrent { sync, edge: tries[0].edge, is_safe: true, list };
    });
    assert_eq!((&report["bounds"], &report["doubled"]), (&expected, &3.into()));
}

#[test]
fn phones_that_keep_their_old_lists_fail_the_check() {
    let _turn = crate::in_company();
    let world = World::new(2, 2, &["--sabotage", "stale-list"]);
    world.end(world.start());
    let report = world.check(&[0, 1], &[], |histories, _| {
        // What the machines found by themselves, at the end.
        let is_theirs = |event: &Event| matches!(event, Event::Scored(_));
        histories.iter_mut().for_each(|it| it.events.retain(|(_, event)| !is_theirs(event)));
    });
    assert_finds(&report, "sync 1, at");
}

#[test]
fn a_machine_that_crashes_resumes_and_one_that_is_destroyed_hides_no_error() {
    let _turn = crate::alone();
    let world = World::new(5, 5, &[]);
    let inject = |kind, edge| world.cluster.inject(&Fault::new(kind, [edge])).unwrap();
    let (from_s, paused) = (now_s(), inject(FaultKind::Pause, 1));
    let mut players = world.start();
    until(|| {
        players[1].signal(Signal::CONT);
        sleep(Duration::from_millis(300));
        players[1].signal(Signal::STOP);
        let events = world.events(1);
        count(&events, |event| matches!(event, Event::Sent { .. }))
            > count(&events, |event| matches!(event, Event::Finished { .. })) + 5
    });
    drop(players.remove(1));
    world.cluster.heal(paused).unwrap();
    players.insert(1, world.play(1, &[]));

    let finished = || count(&world.events(4), |event| matches!(event, Event::Finished { .. }));
    until(|| finished() > 0);
    // An install finishes too, but has no batch to be in doubt.
    let plan = History::load(&world.path(4, "history")).unwrap().header.terms.plan().unwrap();
    let syncs = plan.phones().filter(|phone| phone.home == 4).flat_map(|phone| phone.syncs);
    let installs = syncs.filter(|sync| sync.impressions == 0).count();
    until(|| finished() > 10 + installs);
    let destroyed_s = now_s();
    drop(players.pop());
    let _destroyed = inject(FaultKind::Destroy, 4);
    let until_s = now_s();
    world.end(players);

    let faults = world.scratch.disk("faults.toml");
    let destroyed =
        |from, over| format!("{{kind='destroy', machines=[4], from={from}, over={over}}}");
    let destroy = destroyed(destroyed_s, until_s);
    let crash = format!("{{kind='kill', machines=[1], from={from_s}, until={until_s}}}");
    let (options, survivors) = (&["--faults", faults.to_str().unwrap()], &[0, 1, 2, 3]);
    fs::write(&faults, format!("fault = [{destroy}, {crash}]")).unwrap();
    // With what was packed of the lost machine's history, and with none of it.
    for machines in [&[0, 1, 2, 3, 4][..], survivors] {
        let report = world.check(machines, options, |_, _| {});
        assert_eq!(report["passed"], true, "{report}");
        assert!(report["syncs_resumed"].as_u64() > Some(0));
    }
    let report = world.check(survivors, options, |_, tables| {
        let id = hottest(tables);
        tables.counts[id] += 1;
    });
    assert!(report["batches_in_doubt"][0].as_u64() > Some(10), "{report}");
    // The counters seldom leave a batch's fate open, and only such a one can hide an impression.
    assert!(report["doubled"] == 1 || report["batches_in_doubt"][2] != 0, "{report}");

    // A whole batch is lost, and the machine is said to have lasted a minute longer.
    let late = destroyed(until_s + 60.0, until_s + 60.0);
    fs::write(&faults, format!("fault = [{late}, {crash}]")).unwrap();
    let report = world.check(survivors, options, |histories, tables| {
        let plan = histories[0].header.terms.plan().unwrap();
        let syncs = plan.phones().filter(|phone| phone.home == 4).flat_map(|phone| phone.syncs);
        let simple =
            syncs.filter(|sync| sync.edge == 4 && !sync.lose_reply && sync.impressions > 99);
        for id in plan.batch(&simple.min_by(|a, b| a.due_s.total_cmp(&b.due_s)).unwrap()) {
            tables.counts[id as usize] = tables.counts[id as usize].saturating_sub(1);
        }
    });
    assert_finds(&report, "is not counted that may have been safe");

    fs::write(&faults, format!("fault = [{destroy}]")).unwrap();
    assert_finds(&world.check(survivors, options, |_, _| {}), "no fault explains a restart");
}
