//! The model allows what the promises allow, and nothing else.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use driftwood_lab::{
    load::model::{Disturbance, Impressions, List, Miscount, Model, Tables, Via},
    workload::{Campaign, Change, Overrides, PayloadId, Plan, Workload},
};

const ROW: Campaign = Campaign { contract: 0, cap: 10, payload: 0 };
const READDED: Campaign = Campaign { payload: 1, ..ROW };

/// Campaign 0 is [`ROW`] at every edge. Contract 0 is active, and contract 1 is not.
struct World {
    plan: Arc<Plan>,
    model: Model,
}

impl World {
    fn new() -> Self {
        let workload = Workload::parse("[catalog]\ncampaigns = 3\ncontracts = 2").unwrap();
        let plan = Arc::new(Plan::new(&workload, Overrides::default()).unwrap());
        let world = Self { model: Model::new(plan.clone()), plan };
        let start =
            [Change::SetActive(0, true), Change::SetActive(1, false), Change::Insert(0, ROW)];
        world.edit(0, &start).settle();
        world
    }

    fn edit(&self, edge: usize, changes: &[Change]) -> &Self {
        self.model.accept_edits(edge, &self.model.send_edits(edge, changes));
        self
    }

    fn count(&self, impressions: usize) -> &Self {
        let batch = Impressions::of(&vec![0; impressions]);
        self.model.send_impressions(&batch);
        self.model.confirm_impressions(&batch, Via::Edges(&[1]));
        self
    }

    /// With a fault that hit `edge` a while ago, and lasts.
    fn disturbed_at(edge: usize) -> Self {
        let (world, now, minute) = (Self::new(), Instant::now(), Duration::from_secs(60));
        let span = now.checked_sub(minute).unwrap()..now + 60 * minute;
        world.model.disturb(Disturbance { edges: vec![edge], span });
        world
    }

    fn settle(&self) -> &Self {
        self.model.agreed();
        self
    }

    fn list(&self, shown: Option<PayloadId>) -> List {
        let mut list = List::empty(&self.plan);
        list.set(0, shown);
        list
    }

    /// What a phone that has just handed over `own` impressions may be shown for campaign 0.
    fn permitted_with(&self, own: usize) -> Vec<Option<PayloadId>> {
        let own = Impressions::of(&vec![0; own]);
        self.model.send_impressions(&own);
        let permitted = || {
            let check =
                |shown| self.model.check_list(&self.list(shown), &self.model.floor_at(2), &own);
            Vec::from_iter(
                [None, Some(0), Some(1), Some(2)].into_iter().filter(|&s| check(s).is_ok()),
            )
        };
        let before_snapshot = permitted();
        self.model.tick();
        assert_eq!(permitted(), before_snapshot, "a snapshot is only a shortcut");
        before_snapshot
    }

    fn permitted(&self) -> Vec<Option<PayloadId>> {
        self.permitted_with(0)
    }

    fn is_forward(&self, old: Option<PayloadId>, new: Option<PayloadId>) -> bool {
        let earlier = self.model.floor().settled_at();
        self.model.check_forward(&self.list(old), &self.list(new), earlier).is_ok()
    }
}

#[test]
fn a_settled_campaign_must_be_listed_with_its_own_payload() {
    assert_eq!(World::new().permitted(), [Some(0)]);
}

#[test]
fn a_recent_edit_may_show_and_a_settled_one_must() {
    for change in
        [Change::Remove(0), Change::SetActive(0, false), Change::Move(0, 1), Change::SetCap(0, 3)]
    {
        let world = World::new();
        world.count(3).settle();
        assert_eq!(world.edit(1, &[change]).permitted(), [None, Some(0)], "{change:?}");
        assert_eq!(world.settle().permitted(), [None], "{change:?}");
    }
}

#[test]
fn an_update_settles_by_itself_unless_a_fault_hits_its_edge_or_the_readers() {
    let updates: [fn(&World) -> &World; 2] =
        [|world| world.edit(1, &[Change::Remove(0)]), |world| world.count(10)];
    for update in updates {
        let [writer, reader, other] = [1, 2, 3].map(World::disturbed_at);
        let (calm, sent_at) = (World::new(), Instant::now());
        [&writer, &reader, &other, &calm]
            .into_iter()
            .for_each(|world| _ = update(world).model.tick());
        while [&calm, &other].iter().any(|world| world.model.floor_at(2).settled_at() < sent_at) {
            std::thread::sleep(Duration::from_millis(200));
        }
        assert!(sent_at.elapsed() >= Duration::from_secs(5));
        assert_eq!([calm.permitted(), other.permitted()], [[None]; 2]);
        assert_eq!([writer.permitted(), reader.permitted()], [[None, Some(0)]; 2]);
        assert_eq!(writer.settle().permitted(), [None]);
    }
}

#[test]
fn a_fault_excuses_no_lost_or_doubled_impression() {
    let world = World::disturbed_at(1);
    let miscount = |count| world.model.miscount(&[count, 0, 0]);
    world.count(5);
    assert_eq!([miscount(4).lost, miscount(6).doubled], [1, 1]);
}

#[test]
fn a_recent_edit_may_be_lost_only_with_the_disk_of_its_own_edge() {
    for (edge, permitted) in [(1, &[None, Some(0)][..]), (2, &[None])] {
        let world = World::new();
        world.edit(1, &[Change::Remove(0)]).model.lose_disks(&[edge]);
        assert_eq!(world.settle().permitted(), permitted);
    }
}

#[test]
fn an_edit_without_an_ok_may_or_may_not_show_for_good() {
    let world = World::new();
    world.model.send_edits(1, &[Change::Remove(0)]);
    assert_eq!(world.settle().permitted(), [None, Some(0)]);
}

#[test]
fn a_list_reflects_the_phones_own_batch_at_once() {
    assert_eq!(World::new().count(6).settle().permitted_with(3), [Some(0)]);
    assert_eq!(World::new().count(6).settle().permitted_with(4), [None]);
    assert_eq!(World::new().count(6).permitted_with(4), [None, Some(0)]);
}

#[test]
fn raising_a_cap_brings_a_campaign_back() {
    let world = World::new();
    assert_eq!(world.count(10).settle().permitted(), [None]);
    assert_eq!(world.edit(0, &[Change::SetCap(0, 20)]).settle().permitted(), [Some(0)]);
}

#[test]
fn either_of_two_concurrent_edits_may_win_but_a_later_one_must() {
    let (off, on) = ([Change::SetActive(0, false)], [Change::SetActive(0, true)]);
    assert_eq!(World::new().edit(1, &off).edit(2, &on).settle().permitted(), [None, Some(0)]);
    assert_eq!(World::new().edit(1, &off).edit(1, &on).settle().permitted(), [Some(0)]);
    assert_eq!(World::new().edit(1, &off).settle().edit(2, &on).settle().permitted(), [Some(0)]);
}

#[test]
fn an_add_wins_over_a_remove_that_cannot_have_seen_it_but_a_column_edit_does_not() {
    let (remove, readd) = ([Change::Remove(0)], [Change::Insert(0, READDED)]);
    assert_eq!(World::new().edit(1, &remove).edit(2, &readd).settle().permitted(), [Some(1)]);
    let raise = [Change::SetCap(0, 20)];
    assert_eq!(World::new().edit(1, &remove).edit(2, &raise).settle().permitted(), [None]);
}

#[test]
fn an_update_may_be_refused_only_if_its_row_may_be_absent() {
    let world = World::new();
    let refuse = |change| {
        let sent = world.model.send_edits(2, &[change]);
        world.model.refuse_edit(sent[0], &world.model.floor())
    };
    assert!(refuse(Change::Move(0, 1)).is_err());
    world.edit(1, &[Change::Remove(0)]).settle().edit(1, &[Change::Insert(0, READDED)]);
    assert!(refuse(Change::Move(0, 1)).is_ok());
    assert_eq!(world.settle().permitted(), [Some(1)]);
}

#[test]
fn a_list_that_is_right_alone_can_still_be_a_step_backward() {
    let world = World::new();
    assert!(world.count(10).is_forward(Some(0), None));
    assert!(!world.is_forward(None, Some(0)));
    assert!(!world.edit(0, &[Change::SetCap(0, 5)]).is_forward(None, Some(0)));
    assert!(world.edit(0, &[Change::SetCap(0, 20)]).is_forward(None, Some(0)));

    let world = World::new();
    assert!(!world.edit(1, &[Change::Remove(0)]).is_forward(None, Some(0)));
    assert!(world.edit(1, &[Change::Insert(0, READDED)]).is_forward(Some(0), Some(1)));
    assert!(!world.is_forward(Some(1), Some(0)));
    assert!(!world.is_forward(Some(1), None));
}

#[test]
fn lost_and_doubled_impressions_do_not_cancel() {
    let world = World::new();
    world.count(5);
    assert_eq!(world.model.miscount(&[5, 0, 0]), Miscount::default());
    assert_eq!(world.model.miscount(&[3, 2, 0]), Miscount { lost: 2, doubled: 2 });
    assert!(world.model.check_count(0, 6, &world.model.floor()).is_err());
    assert!(world.settle().model.check_count(0, 4, &world.model.floor()).is_err());
}

#[test]
fn the_final_tables_must_follow_from_the_edits() {
    let world = World::new();
    world.edit(0, &[Change::SetCap(0, 20)]).settle();
    let check = |row, active| {
        let (campaigns, contracts) = (vec![row, None, None], vec![active, Some(false)]);
        let tables = Tables { campaigns, contracts, counts: vec![0; 3] };
        world.model.check_tables(&tables, &world.model.floor()).is_ok()
    };
    let raised = Some(Campaign { cap: 20, ..ROW });
    assert!(check(raised, Some(true)));
    assert!(!check(Some(ROW), Some(true)) && !check(None, Some(true)));
    assert!(!check(raised, Some(false)) && !check(raised, None));
}

#[test]
fn cap_lag_runs_until_the_last_edge_drops_the_campaign() {
    let (world, start) = (World::new(), Instant::now());
    world.count(12).model.dropped(0, 0);
    world.count(3).model.dropped(1, 0);
    let lag_at_most = start.elapsed();
    world.count(100);
    let caps = world.model.cap_lags(start, &[0, 1]);
    assert!(matches!(caps.lags[..], [lag] if lag <= lag_at_most));
    assert_eq!(caps.impressions_past, 5);
    assert_eq!(world.model.cap_lags(start, &[0, 1, 2]).impressions_past, 105);
}

#[test]
fn a_slice_must_have_its_own_campaigns_and_no_others() {
    let (world, own) = (World::new(), Impressions::default());
    let passes = |shown, slice: &[u32]| {
        world.model.check_slice(&world.list(shown), Some(slice), &world.model.floor(), &own).is_ok()
    };
    assert!(passes(Some(0), &[0]) && passes(None, &[1]));
    assert!(!passes(None, &[0]) && !passes(Some(0), &[1]));
}
