//! An edge whose disk stays full says so once it knows that it is behind, unless a read asks for
//! stale data.

use driftwood_client::{
    Error,
    api::{Operation, ReadRequest},
};
use driftwood_lab::workload::FaultKind;
use driftwood_testkit::{for_a_while, until};

use crate::scene::*;

/// Fills the disk of `full`, and has B take a write that removes campaign 1 from `ads`.
fn says_that_it_is_behind(edges: usize, full: Edge, removal: Operation) {
    let scene = Scene::new(edges);
    let mut phone = scene.phone();
    let fault = scene.inject(FaultKind::FullDisk, &[full]);
    scene.write_safely(B, [removal]);

    _ = until(|| scene.ads(full), |seen| matches!(seen, Err(Error::Refused { .. })));
    for_a_while(|| {
        assert!(scene.ads(full).is_err(), "it serves the old list again");
        assert!(!phone.try_sync(full).is_ok_and(|it| it.current));
    });
    let request = ReadRequest { relation: "ads".into(), stale: true, ..ReadRequest::default() };
    let page = scene.client(full).read(&request).unwrap();
    assert_eq!((page.rows.len(), page.stale), (ALL_ADS.len(), true));

    scene.end(fault);
    assert_eq!(until(|| scene.ads(full), Result::is_ok).unwrap(), [2, 3, 4]);
    scene.agree_on(&[2, 3, 4]);
}

#[test]
fn an_edge_with_a_full_disk_says_that_it_has_missed_an_edit() {
    says_that_it_is_behind(3, A, delete_campaign(1));
}

#[test]
fn an_edge_with_a_full_disk_says_that_it_has_missed_its_own_ledgers_count() {
    says_that_it_is_behind(3, A, add(1, CAP));
}

#[test]
fn an_edge_with_a_full_disk_says_that_it_has_missed_another_ledgers_count() {
    says_that_it_is_behind(6, E, add(1, CAP));
}

#[test]
fn an_edge_with_a_full_disk_serves_reads_while_it_has_missed_nothing() {
    let scene = Scene::new(3);
    let _fault = scene.inject(FaultKind::FullDisk, &[A]);
    assert!(scene.client(A).write(vec![add(1, 1)], Default::default()).is_err());
    for_a_while(|| assert_eq!(scene.ads(A).unwrap(), ALL_ADS));
}
