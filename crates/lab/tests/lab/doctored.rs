//! The audit's checker passes an honest history, and rejects one lie about each promise.
//!
//! Each test tells the same story twice, and the two differ in one answer.

use driftwood_lab::{
    audit::{
        app::Relation::{self, *},
        check::{Promise, check},
        history::{
            Answer, Entry, Event, Failure, Query, Replica, Replica::*, Status, Step, Synced, Told,
        },
    },
    workload::FaultKind,
};
use serde_json::{Value as Json, from_value, json};
use strum::VariantArray;

/// A history in which each entry ends before the next begins.
#[derive(Default)]
struct Story(Vec<Entry>);

impl Story {
    fn now_us(&self) -> u64 {
        10 * self.0.len() as u64
    }

    fn note(&mut self, at: Replica, event: Event) -> usize {
        self.0.push(Entry { during_us: self.now_us()..self.now_us() + 5, at, event });
        self.0.len() - 1
    }

    fn send(&mut self, at: Replica, step: Step, ops: &[Json], answer: Answer<Told>) -> usize {
        let (id, ops) = (self.now_us(), from_value(json!(ops)).unwrap());
        self.note(at, Event::Write { id, step, ops, answer })
    }

    fn write(&mut self, at: Replica, op: Json, told: Told) -> usize {
        self.send(at, Step::Write, &[op], Ok(told))
    }

    fn ask(&mut self, at: Replica, query: Query, snapshot: Json) -> usize {
        self.note(at, Event::Read { query, answer: Ok(from_value(snapshot).unwrap()) })
    }

    fn read(&mut self, at: Replica, snapshot: Json) -> usize {
        self.ask(at, Query::default(), snapshot)
    }

    fn fault(&mut self, at: Replica, kind: FaultKind, meanwhile: impl FnOnce(&mut Self)) {
        let began_us = self.now_us();
        meanwhile(self);
        let held_us = began_us..self.now_us();
        let entry = self.note(at, Event::Fault { kind, held_us, alone: true });
        self.0[entry].during_us.start = began_us;
    }

    /// Moves the entries from `first` on to a later time.
    fn delay(&mut self, first: usize, by_s: u64) {
        for Entry { during_us, .. } in &mut self.0[first..] {
            *during_us = during_us.start + by_s * 1_000_000..during_us.end + by_s * 1_000_000;
        }
    }

    fn settle<const N: usize>(&mut self, readings: [(Replica, Json); N]) {
        let (began_us, replicas) = (self.now_us(), readings.iter().map(|it| it.0).collect());
        readings.into_iter().for_each(|(at, snapshot)| _ = self.read(at, snapshot));
        let entry = self.note(Edge(0), Event::Settled { replicas });
        self.0[entry].during_us.start = began_us;
    }
}

/// `tell` is told whether to lie. The lie must break `promise` and no other.
#[track_caller]
fn assert_caught(promise: Promise, tell: impl Fn(&mut Story, bool)) {
    let [honest, doctored] = [false, true].map(|lies| {
        let mut story = Story::default();
        tell(&mut story, lies);
        check(&story.0)
    });
    assert!(honest.passed(), "{honest:#?}");
    assert_eq!(Vec::from_iter(doctored.broken.keys()), [&promise], "{doctored:#?}");
    assert!(!doctored.violations[0].story.is_empty());
}

fn op(variable: Relation, key: i64, action: Json) -> Json {
    json!({ "variable": variable, "key": [key], "action": action })
}

fn add(variable: Relation, amount: i64) -> Json {
    op(variable, 1, json!({ "add": amount }))
}

fn insert_player() -> Json {
    op(Players, 1, json!({ "insert": ["ada", 0, 5, 1] }))
}

fn count(variable: Relation, count: i64) -> Json {
    json!({ variable.to_string(): if count == 0 { json!([]) } else { json!([[1, count]]) } })
}

fn roster(has_player: bool) -> Json {
    json!({ "roster": if has_player { json!([[1, "ada"]]) } else { json!([]) } })
}

fn refusal<T>(code: &str) -> Answer<T> {
    Err(Failure::Refused { code: code.into(), message: String::new() })
}

/// Every variable empty, and these views.
fn with_variables(mut views: Json) -> Json {
    for variable in Relation::variables().iter().map(Relation::to_string) {
        views.as_object_mut().unwrap().entry(variable).or_insert(json!([]));
    }
    views
}

#[test]
fn a_lost_disk_excuses_only_what_was_merely_saved_on_it() {
    for (lost, told) in [(Edge(1), Told::Saved), (Edge(0), Told::Safe)] {
        assert_caught(Promise::NothingLost, |story, lies| {
            story.write(Edge(0), add(Plays, 1), if lies { told } else { Told::Saved });
            story.fault(if lies { lost } else { Edge(0) }, FaultKind::WipeDisk, |_| ());
            story.settle([(Edge(2), count(Plays, 0))]);
        });
    }
}

#[test]
fn an_edge_that_calls_a_phone_current_has_the_rows_that_the_phone_has_shown() {
    assert_caught(Promise::NeverBackward, |story, lies| {
        story.write(Edge(0), insert_player(), Told::Safe);
        story.read(Phone(0), roster(true));
        let answer = Ok(Synced { safe: true, current: lies });
        story.note(Phone(0), Event::Sync { edge: Some(1), answer });
        story.read(Edge(1), roster(false));
    });
}

#[test]
fn a_lost_write_cannot_hide_behind_a_greater_one_that_was_in_doubt() {
    assert_caught(Promise::NothingLost, |story, lies| {
        story.write(Edge(0), add(Plays, 1), Told::Safe);
        story.send(Edge(1), Step::Write, &[add(Plays, 8)], Err(Failure::Silent(String::new())));
        story.settle([(Edge(2), count(Plays, if lies { 8 } else { 9 }))]);
    });
}

#[test]
fn a_restore_excuses_only_what_was_neither_backed_up_nor_safe() {
    assert_caught(Promise::NothingLost, |story, lies| {
        story.write(Phone(0), add(Plays, 1), Told::Saved);
        story.note(Phone(1), Event::Copied { from: 0, is_clone: false });
        story.write(Phone(0), add(Plays, 8), Told::Saved);
        story.note(
            Phone(0),
            Event::Sync { edge: None, answer: Ok(Synced { safe: lies, current: true }) },
        );
        story.settle([(Edge(0), count(Plays, 1)), (Phone(1), count(Plays, 1))]);
    });
}

#[test]
fn a_write_that_counts_twice_is_caught_in_either_direction() {
    for (variable, amount) in [(Plays, 8), (Credits, -8)] {
        assert_caught(Promise::NothingDoubled, |story, lies| {
            story.write(Edge(0), add(variable, amount), Told::Safe);
            story.write(Edge(0), add(variable, 64), Told::Safe);
            story.read(Edge(1), count(variable, if lies { 2 * amount } else { amount }));
        });
    }
}

#[test]
fn a_read_above_all_writes_is_caught() {
    assert_caught(Promise::NothingInvented, |story, lies| {
        story.write(Edge(0), add(Heat, 2), Told::Safe);
        story.read(Edge(1), count(Heat, 2 + i64::from(lies)));
        story.write(Edge(0), add(Heat, 2), Told::Safe);
    });
}

#[test]
fn a_write_that_was_only_stamped_or_was_refused_must_not_show() {
    for (step, answer) in [(Step::Prepare, Ok(Told::Stamped)), (Step::Write, refusal("overloaded"))]
    {
        assert_caught(Promise::NothingInvented, |story, lies| {
            story.fault(Edge(0), FaultKind::Pause, |_| ());
            story.send(Edge(0), step, &[insert_player()], answer.clone());
            story.read(Edge(1), roster(lies));
        });
    }
}

#[test]
fn half_of_a_write_in_doubt_is_caught() {
    assert_caught(Promise::AllOrNone, |story, lies| {
        let ops = [add(Plays, 1), add(Credits, 1)];
        story.send(Edge(0), Step::Write, &ops, Err(Failure::Silent(String::new())));
        let plays = count(Plays, lies.into());
        story.settle([(Edge(0), json!({ "plays": plays["plays"], "credits": [] }))]);
    });
}

#[test]
fn a_read_may_fall_after_a_wipe_but_not_after_a_power_loss() {
    for (write, before, after) in [
        (add(Heat, 1), count(Heat, 1), count(Heat, 0)),
        (insert_player(), roster(true), roster(false)),
    ] {
        assert_caught(Promise::NeverBackward, |story, lies| {
            story.write(Edge(0), write.clone(), Told::Safe);
            story.read(Edge(1), before.clone());
            story.fault(
                Edge(1),
                if lies { FaultKind::PowerLoss } else { FaultKind::WipeDisk },
                |_| (),
            );
            story.read(Edge(1), after.clone());
        });
    }
}

#[test]
fn a_phone_that_resets_after_one_lost_disk_is_caught() {
    assert_caught(Promise::NeverBackward, |story, lies| {
        story.fault(Edge(0), FaultKind::WipeDisk, |_| ());
        let status = Status { saved: 0, safe: 0, folded: 0, forks: 0, resets: lies.into() };
        story.note(Phone(0), Event::Status { answer: Ok(status) });
    });
}

#[test]
fn a_row_that_leaves_a_phone_on_an_update_is_caught() {
    assert_caught(Promise::NeverBackward, |story, lies| {
        story.write(Edge(0), insert_player(), Told::Safe);
        story.read(Phone(0), roster(true));
        story.write(Edge(0), op(Players, 1, json!({ "update": ["cap", 9] })), Told::Safe);
        story.read(Phone(0), roster(!lies));
    });
}

#[test]
fn a_replaced_row_that_comes_back_is_caught_though_what_first_removed_it_was_on_a_lost_disk() {
    let note = |body| op(Notes, 1, json!({ "insert": [body] }));
    let removers = [
        None,
        Some((Edge(2), Err(Failure::Silent(String::new())))),
        Some((Edge(0), Err(Failure::Silent(String::new())))),
        Some((Edge(0), Ok(Told::Saved))),
    ];
    for remover in removers {
        assert_caught(Promise::NothingComesBack, |story, lies| {
            story.write(Edge(0), note("first"), Told::Safe);
            if let Some((at, answer)) = remover.clone() {
                story.send(at, Step::Write, &[op(Notes, 1, json!("delete"))], answer);
            }
            story.write(Edge(0), note("last"), Told::Safe);
            story.fault(Edge(0), FaultKind::WipeDisk, |_| ());
            let notes =
                if lies { json!([[1, "first"], [1, "last"]]) } else { json!([[1, "last"]]) };
            story.settle([(Edge(1), json!({ "notes": notes }))]);
        });
    }
}

#[test]
fn a_busy_answer_with_no_fault_to_explain_it_is_caught() {
    for is_sync in [false, true] {
        assert_caught(Promise::NeverRefused, |story, lies| {
            story.read(Edge(0), roster(false));
            story.fault(Edge(0), FaultKind::Pause, |_| ());
            let refused = match is_sync {
                true => story
                    .note(Phone(0), Event::Sync { edge: Some(0), answer: refusal("unavailable") }),
                false => story.note(
                    Edge(0),
                    Event::Read { query: Query::default(), answer: refusal("overloaded") },
                ),
            };
            story.delay(refused, if lies { 16 } else { 1 });
        });
    }
}

#[test]
fn a_removed_row_that_comes_back_is_caught() {
    assert_caught(Promise::NothingComesBack, |story, lies| {
        story.write(Edge(0), insert_player(), Told::Safe);
        story.read(Phone(0), roster(true));
        story.write(Edge(0), op(Players, 1, json!("delete")), Told::Safe);
        story.read(Phone(0), roster(false));
        story.read(Phone(0), roster(lies));
    });
}

#[test]
fn an_edit_that_loses_to_one_that_it_saw_is_caught() {
    assert_caught(Promise::NothingComesBack, |story, lies| {
        story.write(Edge(0), insert_player(), Told::Safe);
        story.write(Edge(0), op(Players, 1, json!({ "update": ["name", "bob"] })), Told::Safe);
        story.settle([(Edge(1), json!({ "roster": [[1, if lies { "ada" } else { "bob" }]] }))]);
    });
}

#[test]
fn a_row_that_a_phone_never_gets_is_caught() {
    assert_caught(Promise::NothingVanishes, |story, lies| {
        story.write(Edge(0), insert_player(), Told::Safe);
        story.settle([(Edge(0), roster(true)), (Phone(0), roster(!lies))]);
    });
}

#[test]
fn a_row_too_many_is_caught_in_every_view() {
    for view in Relation::views().iter().filter(|view| view.traced().is_none()) {
        assert_caught(Promise::ViewsFollow, |story, lies| {
            story.settle([(Edge(0), with_variables(count(*view, lies.into())))]);
        });
    }
}

#[test]
fn a_refusal_for_want_of_a_network_is_caught() {
    for at in [Edge(0), Phone(0)] {
        assert_caught(Promise::NeverRefused, |story, lies| {
            let kind = if lies { FaultKind::Partition } else { FaultKind::FullDisk };
            story.write(at, add(Heat, 1), Told::Saved);
            story.fault(at, kind, |story| {
                story.send(at, Step::Write, &[add(Heat, 1)], refusal("disk_full"));
            });
        });
    }
}

#[test]
fn a_full_disk_may_refuse_a_write_but_not_a_read() {
    assert_caught(Promise::NeverRefused, |story, lies| {
        story.fault(Edge(0), FaultKind::FullDisk, |story| {
            story.send(Edge(0), Step::Write, &[add(Heat, 1)], refusal("disk_full"));
            if lies {
                let answer = refusal("disk_full");
                story.note(Edge(0), Event::Read { query: Query::default(), answer });
            }
        });
    });
}

#[test]
fn a_full_disk_excuses_a_refused_read_only_after_a_missed_write_and_not_for_long() {
    for lie in ["its own write", "a write that it has shown", "too late"] {
        assert_caught(Promise::NeverRefused, |story, lies| {
            let lie = if lies { lie } else { "" };
            let read = |story: &mut Story, has_player| story.read(Edge(0), roster(has_player));
            read(story, false);
            story.fault(Edge(0), FaultKind::FullDisk, |story| {
                if lie == "its own write" {
                    story.send(Edge(0), Step::Write, &[insert_player()], refusal("disk_full"));
                } else {
                    story.write(Edge(1), insert_player(), Told::Safe);
                }
                read(story, lie == "a write that it has shown");
            });
            let answer = refusal("catching_up");
            let refused = story.note(Edge(0), Event::Read { query: Query::default(), answer });
            story.delay(refused, if lie == "too late" { 16 } else { 14 });
        });
    }
}

#[test]
fn an_edge_may_need_an_operator_only_if_it_could_not_leave_the_destroyed_one_out() {
    for mates_are_down in [false, true] {
        assert_caught(Promise::NeverRefused, |story, lies| {
            story.fault(Edge(3), FaultKind::Destroy, |_| ());
            story.fault(Edge(1), FaultKind::Kill, |_| ());
            if mates_are_down && !lies {
                story.fault(Edge(2), FaultKind::Kill, |_| ());
            }
            let lost = story.0.len();
            story.fault(Edge(0), FaultKind::PowerLoss, |_| ());
            story.note(Edge(0), Event::StoppedWaiting { waits_for: vec![3], mates: vec![1, 2] });
            story.delay(lost, if mates_are_down || lies { 11 } else { 9 });
        });
    }
}

#[test]
fn only_an_edge_in_doubt_may_say_that_it_is_catching_up() {
    assert_caught(Promise::NeverRefused, |story, lies| {
        story.read(Edge(0), roster(false));
        story.fault(Edge(0), if lies { FaultKind::Kill } else { FaultKind::PowerLoss }, |_| ());
        story
            .note(Edge(0), Event::Read { query: Query::default(), answer: refusal("catching_up") });
    });
}

#[test]
fn a_cut_off_edge_that_says_safe_or_tells_a_phone_is_caught() {
    for tells_phone in [false, true] {
        assert_caught(Promise::OnlySafe, |story, lies| {
            story.fault(Edge(0), FaultKind::Partition, |story| {
                let told = if lies && !tells_phone { Told::Safe } else { Told::Saved };
                story.write(Edge(0), insert_player(), told);
                story.read(Phone(0), roster(lies && tells_phone));
            });
        });
    }
}

#[test]
fn a_phone_that_is_sent_a_count_which_only_a_cut_off_edge_has_is_caught() {
    for variable in [Plays, Heat] {
        for writer in [Edge(0), Phone(1)] {
            assert_caught(Promise::OnlySafe, |story, lies| {
                story.write(Edge(1), add(variable, 8), Told::Safe);
                story.fault(Edge(0), FaultKind::Partition, |story| {
                    story.write(writer, add(variable, 1), Told::Saved);
                    story.write(Phone(0), add(variable, 64), Told::Saved);
                    for phone in [Phone(1), Phone(0)] {
                        let answer = Ok(Synced { safe: false, current: true });
                        story.note(phone, Event::Sync { edge: Some(0), answer });
                    }
                    story.read(Phone(0), count(variable, 72 + i64::from(lies)));
                });
            });
        }
    }
}

#[test]
fn a_cut_off_edge_may_call_a_sync_safe_only_if_a_clone_can_have_delivered_it() {
    assert_caught(Promise::OnlySafe, |story, lies| {
        story.write(Phone(0), add(Heat, 1), Told::Saved);
        if !lies {
            story.note(Phone(1), Event::Copied { from: 0, is_clone: true });
        }
        story.fault(Edge(0), FaultKind::Partition, |story| {
            let answer = Ok(Synced { safe: true, current: true });
            story.note(Phone(0), Event::Sync { edge: Some(0), answer });
        });
    });
}

#[test]
fn a_read_behind_the_token_of_a_write_or_a_read_is_caught() {
    for is_of_read in [false, true] {
        assert_caught(Promise::ReadTokens, |story, lies| {
            let write = story.write(Edge(0), insert_player(), Told::Saved);
            let read = story.read(Edge(0), roster(true));
            let tokens = vec![if is_of_read { read } else { write }];
            story.ask(Edge(1), Query { tokens, ..Query::default() }, roster(!lies));
        });
    }
}

#[test]
fn the_token_of_an_add_stands_for_the_total_at_its_edge() {
    for was_shown in [false, true] {
        assert_caught(Promise::ReadTokens, |story, lies| {
            story.write(Edge(if was_shown { 2 } else { 0 }), add(Heat, 5), Told::Saved);
            if was_shown {
                story.read(Edge(0), count(Heat, 5));
            }
            let tokens = vec![story.write(Edge(0), add(Heat, 1), Told::Saved)];
            let query = Query { tokens, ..Query::default() };
            story.ask(Edge(1), query, count(Heat, if lies { 1 } else { 6 }));
        });
    }
}

#[test]
fn a_threshold_read_that_returns_early_is_caught() {
    assert_caught(Promise::Thresholds, |story, lies| {
        story.write(Edge(0), add(Heat, 3), Told::Saved);
        let query = Query { until: from_value(add(Heat, 3)).unwrap(), ..Query::default() };
        story.ask(Edge(1), query, count(Heat, 3 - i64::from(lies)));
    });
}

#[test]
fn a_gap_in_a_stream_is_caught() {
    assert_caught(Promise::Streams, |story, lies| {
        let change = |removed: i64, added: i64| {
            let [removed, added] =
                [removed, added].map(|it| from_value(count(Heat, it)["heat"].take()).unwrap());
            Event::Streamed { relation: Heat, removed, added, is_whole: true }
        };
        story.write(Edge(0), add(Heat, 3), Told::Saved);
        story.note(Stream(0), change(0, 2));
        story.note(Stream(0), change(if lies { 1 } else { 2 }, 3));
    });
}

#[test]
fn no_replica_may_keep_a_count_from_a_lost_disk() {
    for keeper in [Edge(1), Phone(0)] {
        assert_caught(Promise::Agreement, |story, lies| {
            story.write(Edge(0), add(Heat, 1), Told::Saved);
            story.fault(Edge(0), FaultKind::WipeDisk, |_| ());
            story.settle([(Edge(0), count(Heat, 0)), (keeper, count(Heat, lies.into()))]);
        });
    }
}

#[test]
fn every_promise_has_a_doctored_history_and_is_in_the_documents() {
    let (tests, promises) =
        (include_str!("doctored.rs"), include_str!("../../../../docs/reference/checks.md"));
    for promise in Promise::VARIANTS {
        assert!(tests.contains(&format!("assert_caught(Promise::{promise:?},")), "{promise}");
        assert!(promises.contains(&format!("`{promise}`")), "{promise}");
    }
}
