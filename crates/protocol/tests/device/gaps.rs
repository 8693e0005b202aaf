//! A set of edits with more gaps than a sync can tell, as abandoned stamps leave it.

use std::sync::Arc;

use driftwood_flow::{App, TallyOp};
use driftwood_lattice::{Actor, Dot, DotSet};
use driftwood_protocol::{Caller, Durability, Request, Response, Stamp, Tuning, Write};

use crate::{
    cluster::{APP, Cluster, id},
    phone::Phone,
};

/// Gaps this wide take four times the bytes of those that single stamps leave, so fewer will do.
const GAP: u64 = 1 << 45;

/// Commits, in one stamp, edits of no rows with these dots.
fn commit(cluster: &mut Cluster, seqs: impl Iterator<Item = u64>) {
    let dots = DotSet::from_iter(seqs.map(|seq| Dot { actor: Actor(1), seq }));
    let edit = postcard::to_stdvec(&(1_u8, 0_u8, dots)).unwrap();
    // Its tag, its application and its edit. It has no batch, no earlier edits and no levels.
    let stamp = postcard::to_stdvec(&(
        1_u8,
        cluster.edge(0).replica().app().digest(),
        Some(edit),
        [0_u8; 3],
    ))
    .unwrap();
    let commit = Request::Commit(Stamp::decode(&stamp).unwrap(), Durability::Saved);
    cluster.try_ask(0, commit).unwrap();
    cluster.run(3_000);
}

#[test]
fn a_phone_with_a_cursor_of_over_a_megabyte_roams_and_is_current_only_where_all_its_edits_are() {
    let view = |name| {
        format!("CREATE VIEW {name} AS SELECT id FROM contracts; GRANT SELECT ON {name} TO phone;")
    };
    let app =
        Arc::new(App::from_sql(&[APP.source(), &view("one"), &view("two")].concat()).unwrap());
    let mut cluster = Cluster::running(app.clone(), 3, Tuning::default());
    let mut phone = Phone::built_with(app.clone(), "a", "phone");
    for view in ["ads", "one", "two"] {
        phone.device.subscribe(&mut phone.disk, app.find(view).unwrap()).unwrap();
    }
    cluster.stop_relaying();
    cluster.set_campaign(1, 10);
    commit(&mut cluster, (1..150_000).map(|it| it * GAP));
    assert!(phone.sync(&mut cluster, 0).current);

    // No other edge remembers the phone's cursor, and the new epoch has the phone check its edits.
    cluster.set_campaign(2, 10);
    cluster.wipe_with(1, app);
    cluster.run(8_000);
    assert!(phone.sync(&mut cluster, 1).current);
    assert_eq!((phone.ids("ads"), phone.device.status().resets), (vec![1, 2], 0));

    // Edge 2 lacks one edit, from the middle of those that the phone cannot tell.
    cluster.cut_off.insert(2);
    commit(&mut cluster, [140_000 * GAP + 2].into_iter());
    assert!(phone.sync(&mut cluster, 1).current);
    assert!(!phone.sync(&mut cluster, 2).current);
    cluster.cut_off.clear();
    cluster.run(8_000);
    assert!(phone.sync(&mut cluster, 2).current);
    assert_eq!(phone.ids("ads"), [1, 2]);
}

#[test]
fn a_stamp_stays_short_enough_to_commit_however_many_gaps_there_are() {
    let mut cluster = Cluster::new(1);
    commit(&mut cluster, (1..150_000).map(|it| it * GAP));
    let caller = Caller::new("a", "phone");
    let add = Write::Tally(id("impressions"), 1.into(), TallyOp::Add(1));
    let prepared = cluster.try_ask(0, Request::Prepare(caller, vec![add]));
    let Ok(Response::Prepared(stamp)) = prepared else { panic!("no stamp") };
    assert!(stamp.encode().len() < 600_000);
    cluster.try_ask(0, Request::Commit(stamp, Durability::Safe)).unwrap();
    assert_eq!(cluster.edge(0).replica().level(id("impressions"), &1.into()).up, 1);
}
