//! The merged-context trap: a join's row that no replica could derive yet must not look removed.

use std::collections::BTreeSet;

use driftwood_flow::Support;
use driftwood_lattice::{DotSet, Lattice as _};

use crate::scene::{PINECREST, Server, integers};

/// The tempting rule, which is that of an add-wins set: a row goes when the other side has seen all
/// its dots and does not have it.
#[derive(Default)]
struct MergedContext {
    rows: BTreeSet<Support>,
    seen: DotSet,
}

impl MergedContext {
    fn of(server: &mut Server) -> Self {
        let state = server.state("ads");
        let rows = state.carriers().flatten().map(|it| it.support.clone()).collect();
        Self { rows, seen: server.replica.catalog().seen().clone() }
    }

    fn merge(&mut self, other: &Self) {
        let removed = |side: &Self, row: &Support| {
            !side.rows.contains(row) && row.iter().all(|dot| side.seen.contains(dot))
        };
        let all = self.rows.union(&other.rows);
        self.rows =
            all.filter(|row| !removed(self, row) && !removed(other, row)).cloned().collect();
        self.seen.merge(&other.seen);
    }
}

#[test]
fn an_ad_survives_the_states_of_replicas_that_each_had_half_of_its_join() {
    let [mut has_campaign, mut has_contract, mut has_both] = Server::several(PINECREST);
    has_both.merge(&has_campaign.campaign(1, 10, 100));
    has_both.merge(&has_contract.contract(10, true));
    let mut servers = [has_campaign, has_contract, has_both];

    let mut tempting = MergedContext::default();
    servers.iter_mut().for_each(|server| tempting.merge(&MergedContext::of(server)));
    assert_eq!(MergedContext::of(&mut servers[2]).rows.len(), 1);
    assert!(tempting.rows.is_empty(), "this history is the trap: the tempting rule loses the ad");

    let states = servers.each_mut().map(|server| server.state("ads"));
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let holder = servers[0].holder("ads", order.map(|server| &states[server]));
        assert_eq!(integers(&holder.read(servers[0].id("ads")).unwrap()), [[1]]);
    }
    let halves = states[0].joined(&states[1]);
    servers[2].assert_everywhere("ads", &[halves], &[&[1]]);
}
