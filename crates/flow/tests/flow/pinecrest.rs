//! What the state of Pinecrest's list carries, and what it leaves out.

use std::collections::BTreeSet;

use driftwood_flow::{Key, Value, ViewState};
use driftwood_lattice::Level;

use crate::scene::{PINECREST, Server, integers};

#[test]
fn a_coarse_bound_is_exact_at_the_cap_for_every_comparison() {
    type Holds = fn(&i64, &i64) -> bool;
    let comparisons: [(&str, Holds); 4] =
        [("<", i64::lt), ("<=", i64::le), (">", i64::gt), (">=", i64::ge)];
    for (comparison, holds) in comparisons {
        for cap in [-1, 0, 1, 7, 8, 37, 40] {
            let sql = PINECREST.replace("i.count < c.cap", &format!("i.count {comparison} c.cap"));
            let [mut server] = Server::several(&sql);
            server.contract(10, true);
            server.campaign(1, 10, cap);
            for (count, deltas) in count_up(&mut server, 50).iter().enumerate() {
                let shown =
                    !server.holder("ads", deltas).read(server.id("ads")).unwrap().is_empty();
                assert_eq!(shown, holds(&(count as i64), &cap), "{count} {comparison} {cap}");
            }
        }
    }
}

#[test]
fn a_thousand_impressions_change_the_bound_four_times() {
    let [mut server] = Server::several(PINECREST);
    server.contract(10, true);
    server.campaign(1, 10, 1_000);
    let deltas = count_up(&mut server, 1_200).pop().unwrap();
    let bounds = deltas.iter().flat_map(|delta| delta.bounds().values()).map(|level| level.up);
    assert_eq!(bounds.collect::<Vec<_>>(), [250, 500, 750, 1_000]);
}

/// For each count of campaign 1 from 0 to `most`, all that had been published by then.
fn count_up(server: &mut Server, most: u64) -> Vec<Vec<ViewState>> {
    let mut published = vec![server.state("ads")];
    let by_count = (0..=most).map(|up| {
        server.replica.raise(server.id("impressions"), &Key::from(1), Level { up, down: 0 });
        published.extend(server.replica.step().deltas.into_iter().map(|(_, delta)| delta));
        published.clone()
    });
    by_count.collect()
}

#[test]
fn a_holder_stops_at_the_cap_on_its_own_impressions() {
    let [mut server] = Server::several(PINECREST);
    server.contract(10, true);
    server.campaign(1, 10, 100);
    server.count("impressions", 1, 80);
    let state = server.state("ads");
    let mut holder = server.holder("ads", [&state]);
    let (impressions, key) = (server.id("impressions"), Key::from(1));
    assert_eq!(holder.level(impressions, &key).up, 75);
    for (up, ads) in [(99, 1), (100, 0)] {
        holder.raise(impressions, &key, Level { up, down: 0 });
        holder.merge(server.id("ads"), &state);
        holder.step();
        assert_eq!(integers(&holder.read(server.id("ads")).unwrap()).len(), ads);
    }
}

#[test]
fn the_published_list_holds_no_contract_data() {
    const SECRETS: [i64; 2] = [0x5ec2_e7c0_17ac, 0x0ff5_ec2e_7ac7];
    let [mut server] = Server::several(PINECREST);
    server.contract(SECRETS[0], true);
    server.contract(SECRETS[1], false);
    server.campaign(1, SECRETS[0], 100);
    server.campaign(2, SECRETS[1], 200);
    server.count("impressions", 2, 150);

    let state = server.state("ads");
    let carried = state.carriers().flatten().flat_map(|derivation| derivation.row.to_vec());
    let needed = [Value::Int(1), Value::Int(100), Value::from(&b"a payload"[..])];
    assert_eq!(carried.collect::<BTreeSet<_>>(), needed.into(), "an id, its cap and its payload");
    assert!(state.bounds().is_empty(), "a campaign that is not on the list has no bound");

    let mentions = |bytes: Vec<u8>| {
        let secrets = SECRETS.map(|secret| postcard::to_stdvec(&secret).unwrap());
        secrets.map(|secret| bytes.windows(secret.len()).any(|window| window == secret))
    };
    assert_eq!(mentions(postcard::to_stdvec(server.replica.catalog()).unwrap()), [true, true]);
    assert_eq!(mentions(postcard::to_stdvec(&state).unwrap()), [false, false]);
}

#[test]
fn switching_a_contract_off_is_one_removed_dot_whatever_its_size() {
    let [mut server, mut other] = Server::several(PINECREST);
    other.merge(&server.contract(10, true));
    for id in 0..500 {
        server.campaign(id, 10, 100);
    }
    server.state("ads");
    server.replica.merge(&other.update("contracts", 10, "active", false));
    let (_, delta) = server.replica.step().deltas.remove(0);
    assert_eq!((delta.dead().iter().count(), delta.carriers().flatten().count()), (1, 0));
    assert!(server.rows("ads").is_empty());
}
