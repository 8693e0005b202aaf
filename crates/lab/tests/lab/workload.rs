//! The plan is deterministic, and follows `workloads/README.md`.

use std::{collections::BTreeSet, path::Path, time::Duration};

use driftwood_lab::workload::{Change, FaultKind, Overrides, Plan, PlannedSync, Workload};

const SMALL_CATALOG: &str = "[catalog]\ncampaigns = 1000\ncontracts = 300\n";

fn plan(text: &str) -> Plan {
    Plan::new(&Workload::parse(text).unwrap(), Overrides::default()).unwrap()
}

fn shipped(name: &str, overrides: Overrides) -> Plan {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(name);
    Plan::new(&Workload::read(&path).unwrap(), overrides).unwrap()
}

fn scale(factor: f64) -> Overrides {
    Overrides { scale: Some(factor), ..Overrides::default() }
}

fn syncs(plan: &Plan) -> Vec<PlannedSync> {
    plan.phones().flat_map(|phone| phone.syncs).collect()
}

fn share<T>(items: &[T], holds: impl Fn(&T) -> bool) -> f64 {
    items.iter().filter(|item| holds(item)).count() as f64 / items.len() as f64
}

fn counts(plan: &Plan, syncs: &[PlannedSync]) -> Vec<u64> {
    let mut counts = vec![0; plan.campaign_count()];
    syncs.iter().flat_map(|sync| plan.batch(sync)).for_each(|id| counts[id as usize] += 1);
    counts
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual - expected).abs() <= tolerance, "{actual} is not {expected} ± {tolerance}");
}

#[test]
fn a_seed_fixes_every_draw_and_another_changes_them() {
    let draw = |seed| {
        let plan = shipped("storm-with-faults.toml", Overrides { seed, ..scale(0.01) });
        let syncs = syncs(&plan);
        let edits = [plan.edits().0, plan.edits().1].concat();
        (edits, plan.batch(&syncs[7]), syncs, plan.payload(3).to_vec(), plan.faults())
    };
    assert!(draw(None) == draw(None));
    let (first, second) = (draw(None), draw(Some(9)));
    assert!(first.0 != second.0 && first.1 != second.1 && first.2 != second.2);
}

#[test]
fn unknown_keys_and_values_out_of_range_are_named() {
    for (text, named) in [
        ("sead = 1", "sead"),
        ("[[cohort]]\narrival = \"tide\"", "tide"),
        ("[[cohort]]\nroam = 1.5", "cohort[0].roam"),
        ("[[cohort]]\noffline_h = [5, 1]", "offline_h"),
        ("[[cohort]]\narrival = \"steady\"", "every_s"),
        ("[[cohort]]\nname = \"1\"\n[[cohort]]", "cohort.name"),
        ("[[edits]]\nmix = { rename = 1 }", "rename"),
        ("[[edits]]\nmix = {}", "mix"),
        ("[[fault]]\nkind = \"flood\"", "flood"),
        ("[[fault]]\nkind = \"packet_loss\"\namount = 2", "fault[0].amount"),
        ("duration_s = nan", "duration_s"),
    ] {
        let error = Workload::parse(text).unwrap_err().to_string();
        assert!(error.contains(named), "{error}");
    }
}

#[test]
fn scaling_rounds_phones_up_and_keeps_five_edges() {
    let storm = shipped("storm.toml", scale(0.1));
    assert_eq!((storm.phone_count(), storm.edges()), (3012, 5));
    let pinecrest = shipped("pinecrest.toml", scale(1.0 / 30.0));
    assert_eq!((pinecrest.phone_count(), pinecrest.edges()), (133_334 + 600, 10));
    assert_eq!(shipped("steady.toml", Overrides { edges: Some(2), ..scale(1.5) }).edges(), 2);
    assert!(Plan::new(&Workload::default(), scale(2.0)).is_err());
}

#[test]
fn mobile_has_the_history_and_the_links_that_its_file_gives() {
    let plan = shipped("mobile.toml", Overrides { scale: Some(0.2), ..Overrides::default() });
    let history = plan.edits().0;
    assert_near(history.len() as f64, 4.0 * 42_000.0, 1600.0);
    (0..3).for_each(|edge| assert_near(share(history, |edit| edit.edge == edge), 1.0 / 3.0, 0.01));
    let first_of = |cohort| plan.phone(plan.cohorts().nth(cohort).unwrap().1.start);
    let (fourth, on_a_train) = (first_of(1), first_of(2));
    let offline_s = fourth.history.unwrap().due_s;
    let times_s = Vec::from_iter(fourth.past_syncs().map(|sync| sync.due_s));
    assert_eq!(times_s, [4.0, 3.0, 2.0, 1.0].map(|gaps| gaps * offline_s));
    assert_ne!(plan.batch(&fourth.earlier[0]), plan.batch(&fourth.earlier[1]));

    let links = Vec::from_iter(syncs(&plan).iter().map(|sync| plan.link(sync).unwrap()));
    assert_near(share(&links, |link| link.down_bytes_per_s < 3_162_000.0 / 8.0), 0.5, 0.03);
    assert_near(share(&links, |link| link.round_trip_s < 0.08), 0.25, 0.03);
    let mut cuts = plan.link(&on_a_train.syncs[0]).unwrap().cuts();
    let is_down = |tenths: u64| cuts.up_around(Duration::from_millis(100 * tenths)).is_none();
    assert_near(share(&Vec::from_iter((0..200_000).map(is_down)), |&down| down), 0.5 / 3.5, 0.01);
}

#[test]
fn the_storm_has_the_shares_that_its_file_gives() {
    let plan = shipped("storm.toml", Overrides::default());
    let (phones, syncs) = (Vec::from_iter(plan.phones()), syncs(&plan));
    assert_eq!(syncs.len(), 30_120);
    assert_near(share(&phones, |phone| phone.syncs[0].edge != phone.home), 0.1, 0.01);
    assert_near(share(&syncs, |sync| sync.lose_reply), 0.01, 0.003);
    let weights: f64 = (1..=5).map(|rank| f64::from(rank).powf(-0.5)).sum();
    assert_near(share(&phones, |phone| phone.home == 0), 1.0 / weights, 0.01);
    assert_near(share(plan.contracts(), |&active| active), 0.8, 0.02);
    assert!(phones[30_000..].iter().all(|new| new.history.is_none()));
    assert!(syncs[30_000..].iter().all(|install| install.impressions == 0));
    let offline_h = phones.iter().filter_map(|phone| Some(-phone.history?.due_s / 3600.0));
    assert!(offline_h.into_iter().all(|hours| (60.0..=84.0).contains(&hours)));

    let history = plan.edits().0;
    assert_near(history.len() as f64, 42_000.0, 800.0);
    assert_near(share(history, |edit| matches!(edit.change, Change::SetCap(..))), 0.55, 0.01);
    assert_near(share(history, |edit| matches!(edit.change, Change::Insert(..))), 0.15, 0.01);
    // The job's description counts about 2,200 campaigns in a return.
    assert_near(BTreeSet::from_iter(plan.batch(&syncs[0])).len() as f64, 2200.0, 150.0);
}

#[test]
fn a_partition_with_sides_deals_each_edge_to_exactly_one() {
    let fault = "[[fault]]\nkind = 'partition'\nshare = 1.0\nsides = 10";
    let sides = plan(&format!("edges = 95\n{SMALL_CATALOG}{fault}")).faults();
    assert!(sides.len() == 10 && sides.iter().all(|side| (9..=10).contains(&side.edges.len())));
    assert_eq!(BTreeSet::from_iter(sides.iter().flat_map(|side| &side.edges)).len(), 95);
}

#[test]
fn each_arrival_has_its_shape() {
    let due = |arrival: &str| {
        let cohort = format!("[[cohort]]\nphones = 20000\nstart_s = 10\narrival = {arrival}");
        let plan = plan(&format!("duration_s = 110\n{SMALL_CATALOG}{cohort}"));
        Vec::from_iter(syncs(&plan).iter().map(|sync| sync.due_s - 10.0))
    };
    assert_near(share(&due("'uniform'"), |&at_s| at_s < 50.0), 0.5, 0.02);
    assert_near(share(&due("'ramp'"), |&at_s| at_s < 50.0), 0.25, 0.02);
    assert_near(share(&due("'burst'"), |&at_s| at_s < 20.0), 0.636, 0.02);
    assert!(due("'waves'").iter().all(|at_s| at_s % 20.0 < 2.0));
    let steady = due("'steady'\nevery_s = 50");
    assert_near(steady.len() as f64, 40_000.0, 800.0);
    assert_near(share(&steady, |&at_s| at_s < 50.0), 0.5, 0.02);
}

#[test]
fn batch_sizes_keep_their_mean_and_distinct_bounds_their_campaigns() {
    let cohort = "[[cohort]]\nphones = 20000\nimpressions = 100\nsigma = 0.8\ndistinct = 5";
    let plan = plan(&format!("{SMALL_CATALOG}{cohort}"));
    let syncs = syncs(&plan);
    let total: u32 = syncs.iter().map(|sync| sync.impressions).sum();
    assert_near(f64::from(total) / 20_000.0, 100.0, 3.0);
    assert_near(share(&syncs, |sync| f64::from(sync.impressions) < 72.6), 0.5, 0.02);
    assert!(syncs[..100].iter().all(|sync| BTreeSet::from_iter(plan.batch(sync)).len() <= 5));
}

#[test]
fn the_chosen_share_of_campaigns_reaches_its_cap() {
    let traffic = "[traffic]\nshift_every_s = 20\nhot_set = 10\n[[cohort]]";
    let plan =
        plan(&format!("{SMALL_CATALOG}reach_cap = 0.25\nhistory_edits_per_h = 0\n{traffic}"));
    let counts = counts(&plan, &syncs(&plan));
    let with_traffic: Vec<_> =
        plan.campaigns().iter().zip(counts).filter(|&(_, count)| count > 0).collect();
    assert!(with_traffic.iter().all(|(campaign, _)| plan.contracts()[campaign.contract as usize]));
    assert_near(share(&with_traffic, |(campaign, count)| *count >= campaign.cap), 0.25, 0.05);
    for (campaign, count) in
        with_traffic.iter().filter(|(campaign, count)| campaign.cap > 2 * count)
    {
        assert_near((campaign.cap - 1000) as f64 / *count as f64, 4.0, 0.7);
    }
}

#[test]
fn a_shift_changes_the_hottest_campaign() {
    let plan = plan(&format!("{SMALL_CATALOG}[traffic]\nshift_every_s = 30\n[[cohort]]"));
    let (before, after): (Vec<_>, Vec<_>) = syncs(&plan).iter().partition(|sync| sync.due_s < 30.0);
    let hottest =
        |syncs| (0..).zip(counts(&plan, syncs)).max_by_key(|&(_, count)| count).unwrap().0;
    assert_ne!(hottest(&before), hottest(&after));
}

#[test]
fn edits_fit_their_targets_and_conflicts_come_from_another_edge() {
    let plan = plan(&format!("{SMALL_CATALOG}[[edits]]\nper_s = 100\nconflict = 0.2\nskew = 1"));
    let edits = plan.edits().1;
    assert_eq!(BTreeSet::from_iter(edits.iter().map(|edit| edit.edge)).len(), 3);
    let instants: Vec<_> = edits.chunk_by(|a, b| a.due_s == b.due_s).collect();
    assert_near(share(&instants, |edits| edits.len() == 2), 0.2, 0.02);
    let mut exists = BTreeSet::from_iter(0..1000);
    for edits in instants {
        assert!(edits.len() == 1 || edits[0].edge != edits[1].edge);
        assert!(edits.iter().all(|edit| match edit.change {
            Change::Insert(id, _) => !exists.contains(&id),
            Change::Remove(id) | Change::SetCap(id, _) | Change::Move(id, _) =>
                exists.contains(&id),
            Change::SetActive(..) => true,
        }));
        for edit in edits {
            match edit.change {
                Change::Insert(id, _) => _ = exists.insert(id),
                Change::Remove(id) => _ = exists.remove(&id),
                _ => {}
            }
        }
    }
}

#[test]
fn faults_recur_and_take_edge_numbers_modulo_the_count() {
    let kill = "[[fault]]\non = [1, 6, 7]";
    let delay = "[[fault]]\nkind = 'packet_delay'\nat_s = 5\nevery_s = 20\nshare = 0.3";
    let faults = plan(&format!("{SMALL_CATALOG}{kill}\n{delay}")).faults();
    assert_eq!((faults[0].kind, &faults[0].edges[..]), (FaultKind::Kill, &[1, 2][..]));
    let delays: Vec<_> = faults[1..].iter().map(|f| (f.at_s, f.edges.len(), f.amount)).collect();
    assert_eq!(delays, [(5.0, 2, 50.0), (25.0, 2, 50.0), (45.0, 2, 50.0)]);
}

#[test]
fn a_targeted_phone_holds_a_twentieth_on_average_and_games_are_uneven() {
    let plan = shipped("targeted.toml", scale(0.2));
    let size = |phone| plan.targeting().unwrap().slice_of(phone).len();
    let sizes = Vec::from_iter((0..plan.phone_count()).map(size));
    let mean = sizes.iter().sum::<usize>() as f64 / sizes.len() as f64;
    assert_near(mean / plan.campaign_count() as f64, 0.05, 0.003);
    assert!(sizes.iter().max() > sizes.iter().min().map(|least| 50 * least).as_ref());
}
