//! "Current" follows the data: an edge that answers, and lacks writes, vouches for nothing.

use super::{changes::unhealed, *};
use crate::assurances::FRESH_MS;

const STEP_MS: u64 = 100;
/// The keepers of the second ledger.
const KEEPERS: [EdgeId; 3] = [EdgeId(3), EdgeId(4), EdgeId(5)];

/// When each add to the first campaign was made, or came within reach.
#[derive(Default)]
struct Adds(Vec<u64>);

impl Adds {
    /// For so long, adds at `writer` twice a second. Each edge that is current must have those of five
    /// seconds before, in its pages and its lists. Returns the edges that are not current at the end.
    #[track_caller]
    fn watch(&mut self, world: &mut World, writer: EdgeId, for_ms: u64) -> Result<Vec<EdgeId>> {
        let (impressions, mut stale) = (relation("impressions"), Vec::new());
        for step in 0..for_ms / STEP_MS {
            if step % 5 == 0 {
                let write = world.tally_write((impressions, 0, TallyOp::Add(1)));
                world.write_at(writer, write, false);
                self.0.push(world.now + STEP_MS);
            }
            world.run_for(STEP_MS)?;
            let due = self.0.partition_point(|at| at + FRESH_MS <= world.now) as u64;
            stale.clear();
            for (seat, edge) in world.seats().filter_map(|it| Some((it, world.edge(it)?))) {
                if edge.is_catching_up() || !edge.is_current(world.now) {
                    stale.push(seat);
                    continue;
                }
                for replica in [edge.replica(), edge.replica_for_devices()] {
                    let shown = replica.level(impressions, &0.into()).up;
                    assert!(shown >= due, "edge {seat} is current with {shown} of {due}");
                }
            }
        }
        Ok(stale)
    }
}

fn has_a_book(message: &Bytes) -> bool {
    is_of_kind(message, "Answer") || is_of_kind(message, "Marks")
}

#[test]
fn the_adds_of_a_keeper_that_is_cut_off_from_its_mates_go_around() -> Result<()> {
    for (mut world, is_cut_both_ways) in [(settled(24)?, true), (settled_tall(24)?, false)] {
        let [first, second, lone] = KEEPERS;
        world.network.cut(&[(lone, first), (lone, second)]);
        if is_cut_both_ways {
            world.network.cut(&[(first, lone), (second, lone)]);
        }
        let adds = &mut Adds::default();
        assert_eq!(adds.watch(&mut world, lone, 20_000)?, [lone]);
    }
    Ok(())
}

#[test]
fn such_a_keeper_is_not_current_without_the_adds_of_its_mates() -> Result<()> {
    for mut world in [settled(9)?, settled(24)?, settled_tall(24)?] {
        let [first, second, lone] = KEEPERS;
        let routes = [(lone, first), (lone, second), (first, lone), (second, lone)];
        world.network.cut(&routes);
        world.run_for(5000)?;
        let adds = &mut Adds::default();
        assert_eq!(adds.watch(&mut world, first, 20_000)?, [lone]);
        world.network.mend(&routes);
        assert_eq!(adds.watch(&mut world, first, 10_000)?, []);
    }
    Ok(())
}

#[test]
fn a_wiped_keeper_vouches_for_nothing_until_it_has_the_book_and_its_watchers_go_around()
-> Result<()> {
    let (mut world, adds) = (settled(24)?, &mut Adds::default());
    let [first, second, wiped] = KEEPERS;
    adds.watch(&mut world, first, 8000)?;
    for mate in [first, second] {
        world.network.filters.insert((mate, wiped), has_a_book);
    }
    world.wipe(wiped);
    assert_eq!(adds.watch(&mut world, first, 20_000)?, [wiped]);
    world.network.filters.clear();
    assert_eq!(adds.watch(&mut world, first, 10_000)?, []);
    Ok(())
}

#[test]
fn nor_does_a_keeper_to_which_a_seat_has_moved() -> Result<()> {
    let (mut world, adds) = (unhealed(24)?, &mut Adds::default());
    let [first, second, gone] = KEEPERS;
    adds.watch(&mut world, first, 8000)?;
    world.inject(Fault::Kill, gone, 0, 600_000)?;
    let layout = world.layout.without(gone)?;
    let heir = *layout.keepers(LedgerId(1)).iter().find(|it| !KEEPERS.contains(it)).unwrap();
    for mate in [first, second] {
        world.network.filters.insert((mate, heir), has_a_book);
    }
    world.impose(layout, &[first])?;
    assert!(adds.watch(&mut world, first, 20_000)?.contains(&heir));
    world.network.filters.clear();
    assert_eq!(adds.watch(&mut world, first, 10_000)?, []);
    Ok(())
}

#[test]
fn no_edge_is_current_without_a_backlog_that_a_carrier_could_deliver() -> Result<()> {
    for mut world in [settled(30)?, settled_tall(30)?] {
        let (side, keepers) = ([A, B, C], [24, 25, 26].map(EdgeId));
        let stamp = world.prepare_add(keepers[0], 100)?;
        let routes = world.cut_off(&side);
        world.run_for(8000)?;
        assert_eq!(world.commit(A, &stamp)?, Told::Safe);
        // The keepers answer, and get no batch.
        let has_batch = |it: &Bytes| is_of_kind(it, "Offer") && in_words(it).contains("body");
        for route in side.into_iter().flat_map(|carrier| keepers.map(|it| (carrier, it))) {
            world.network.filters.insert(route, has_batch);
        }
        world.network.mend(&routes);
        world.run_for(3000)?;
        let adds = &mut Adds(vec![world.now; 100]);
        assert_eq!(adds.watch(&mut world, KEEPERS[0], 15_000)?.len(), 30);
        world.network.filters.clear();
        assert_eq!(adds.watch(&mut world, KEEPERS[0], 15_000)?, []);
    }
    Ok(())
}

/// Others do not wait for such a keeper, so whoever else has its batch must say that it is owed.
#[test]
fn no_edge_is_current_without_a_safe_add_that_no_prompt_keeper_has() -> Result<()> {
    let [slow, second, third] = KEEPERS;
    let has_batch = |it: &Bytes| in_words(it).contains("body");
    // Where the add is made, which keepers are slow by then, and which are never sent it.
    let cases: [(EdgeId, &[EdgeId], &[EdgeId]); 5] = [
        (A, &[slow], &[second, third]),
        (slow, &[slow], &[second, third]),
        (slow, &[slow, second], &[third]),
        (A, &[], &[second, third]),
        (slow, &[], &[second, third]),
    ];
    for (edges, (writer, stragglers, unfed)) in
        [9, 24].into_iter().flat_map(|n| cases.map(|it| (n, it)))
    {
        println!("{edges} edges, at {writer}, beside {stragglers:?}");
        let mut world = settled(edges)?;
        let stamp = world.prepare_add(slow, 100)?;
        stragglers.iter().for_each(|&it| world.node(it).turn_ms = 320);
        world.run_for(8000)?;
        for route in world.seats().flat_map(|from| unfed.iter().map(move |&to| (from, to))) {
            world.network.filters.insert(route, has_batch);
        }
        while world.commit(writer, &stamp)? != Told::Safe {}
        world.node(slow).turn_ms = 1500;
        let adds = &mut Adds(vec![world.now; 100]);
        assert!(adds.watch(&mut world, B, 12_000)?.contains(&third));
        world.network.filters.clear();
        adds.watch(&mut world, B, 5000)?;
    }
    Ok(())
}

/// Only a stand-in can deliver the batch. Its question to one keeper would count as lost half a second later.
#[test]
fn a_carried_batch_does_not_wait_for_a_keeper_that_is_far_behind() -> Result<()> {
    for behind in KEEPERS {
        let mut world = settled(9)?;
        let stamp = world.prepare_add(KEEPERS[0], 100)?;
        let is_offer = |it: &Bytes| is_of_kind(it, "Offer");
        let routes = world.seats().map(|it| (it, behind));
        for route in routes.chain(KEEPERS.map(|it| (A, it))) {
            world.network.filters.insert(route, is_offer);
        }
        let request = Request::Commit(stamp.stamp, Durability::Saved);
        world.call(A, request, Call::Operator(Job::Write(vec![stamp.claim])));
        world.run_for(1300)?;
        let unfolded = KEEPERS.map(|it| world.status(it).ledgers[0].unfolded_batches);
        assert_eq!(unfolded.iter().sum::<usize>(), 2, "beside edge {behind}");
    }
    Ok(())
}

#[test]
fn an_edge_that_is_late_with_a_layout_is_not_silent() -> Result<()> {
    let (mut world, gone) = (unhealed(6)?, EdgeId(4));
    world.inject(Fault::Kill, gone, 0, 600_000)?;
    for other in world.seats() {
        let has_charter = |it: &Bytes| is_of_kind(it, "Charter") || is_of_kind(it, "Answer");
        world.network.filters.insert((other, C), has_charter);
    }
    world.impose(world.layout.without(gone)?, &[A])?;
    let adds = &mut Adds::default();
    assert_eq!(adds.watch(&mut world, C, 15_000)?.len(), 5);
    world.network.filters.clear();
    assert_eq!(adds.watch(&mut world, C, 10_000)?, []);
    Ok(())
}
