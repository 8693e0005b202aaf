//! What a sealed ledger counts, and what it leaves in doubt.

use driftwood_protocol::{
    Cell, CellInDoubt, Charter, LedgerId, Mark, Storage, SyncReply, SyncRequest, Update, Updates,
    Upload,
    device::{Stage, WriteId},
};

use super::*;

const LEDGER: LedgerId = LedgerId(0);
const D: EdgeId = EdgeId(3);
const KEY: i64 = 1;

fn cell() -> Cell {
    Cell { tally: relation("impressions"), lane: driftwood_lattice::Lane::Up, key: KEY.into() }
}

impl World {
    fn add_on_phone(&mut self, phone: usize, amount: i64) -> Result<WriteId> {
        self.write_on_phone(phone, (relation("impressions"), KEY, TallyOp::Add(amount)))?;
        Ok(WriteId(self.phones[phone].device.status().saved))
    }

    fn drain_phone(&mut self, phone: usize, edge: EdgeId) -> Result<()> {
        (0..4).try_for_each(|_| self.sync(phone, edge).and_then(|()| self.run_for(2000)))
    }

    fn lose_the_keepers(&mut self) {
        [A, B, C].into_iter().for_each(|edge| self.wipe(edge));
    }

    fn seal_and_succeed(&mut self) -> Result<()> {
        let charter = self.seal(LEDGER)?;
        self.succeed(LEDGER, charter)
    }

    /// Gives a charter with a seal. The edge that made it has lost its disk before it told another.
    fn lose_a_seal(&mut self) -> Result<Charter> {
        let routes = self.isolate(C);
        let seal = self.ask(C, Request::Seal { ledger: LEDGER, anyway: true })??;
        let Response::Amended(testimony) = seal else { bail!("{seal:?}") };
        self.wipe(C);
        self.network.mend(&routes);
        self.run_for(8000)?;
        Ok(testimony.charter)
    }

    #[track_caller]
    fn assert_count(&mut self, count: u64) -> Result<()> {
        self.run_for(8000)?;
        for edge in self.layout.edges() {
            let shown = self.read_edge(edge)?.levels[&(relation("impressions"), KEY)].up;
            assert_eq!(shown, count, "at edge {edge}");
        }
        Ok(())
    }

    fn cells_in_doubt(&mut self) -> Result<Vec<CellInDoubt>> {
        match self.ask(B, Request::Doubts(LEDGER, None))?? {
            Response::Doubts(doubts) => Ok(doubts.cells),
            other => bail!("{other:?}"),
        }
    }

    /// Hands over `amounts` as the first updates of the writer with `nonce`, as often as one likes.
    fn upload(&mut self, edge: EdgeId, nonce: u64, amounts: &[u64]) -> Result<SyncReply> {
        self.upload_above(edge, (nonce, Mark::default()), amounts)
    }

    fn upload_above(
        &mut self,
        edge: EdgeId,
        (nonce, base): (u64, Mark),
        amounts: &[u64],
    ) -> Result<SyncReply> {
        for &amount in amounts {
            self.record.allow(relation("impressions"), KEY, TallyOp::Add(amount as i64));
        }
        let updates = Vec::from_iter(amounts.iter().map(|&amount| Update { cell: cell(), amount }));
        let updates = Updates::pack(&updates).encode();
        let Phone { device, folder, .. } = &mut self.phones[0];
        let request = SyncRequest {
            uploads: vec![Upload { ledger: LEDGER, nonce, base, updates, withdrawn: 0 }],
            ..device.request(&mut folder.disk, &device.begin_download())?.request
        };
        let caller = Caller::new("stranger", "phone");
        match self.ask(edge, Request::Sync(caller, request))?? {
            Response::Synced(chunks) => Ok(SyncReply::decode(&chunks.concat().into())?),
            other => bail!("{other:?}"),
        }
    }
}

/// No folder can know that it was never sent: here a copy that had the witness too has delivered it.
#[test]
fn an_update_that_a_clone_had_delivered_is_safe_and_not_counted_again() -> Result<()> {
    let mut world = settled(6)?;
    let write = world.add_on_phone(0, 7)?;
    let Phone { identity, folder, .. } = &world.phones[0];
    world.add_phone(identity.clone(), A, folder.clone())?;
    world.drain_phone(world.phones.len() - 1, A)?;
    world.lose_the_keepers();
    world.seal_and_succeed()?;
    world.add_on_phone(0, 20)?;
    world.drain_phone(0, D)?;
    assert_eq!(world.phones[0].device.stage(write), Stage::Folded);
    assert_eq!(world.cells_in_doubt()?, []);
    world.assert_count(27)
}

#[test]
fn a_clone_is_not_told_safe_of_stamps_under_which_a_sealed_ledger_has_its_originals_updates()
-> Result<()> {
    for (clone_writes, edge) in [(1, A), (2, B), (2, D), (3, D)] {
        // The original's updates are in the summary, or are counted after the seal.
        for is_summarized in [true, false] {
            let mut world = settled(6)?;
            world.add_on_phone(0, 1)?;
            world.drain_phone(0, A)?;
            let Phone { identity, folder, .. } = &world.phones[0];
            let (identity, mut folder) = (identity.clone(), folder.clone());
            folder.disk.vouched = true;
            world.record.forked.insert(identity.subject().into());
            world.add_phone(identity, A, folder)?;
            let clone = world.phones.len() - 1;
            (0..2).try_for_each(|_| world.add_on_phone(0, 10).map(drop))?;
            (0..clone_writes).try_for_each(|_| world.add_on_phone(clone, 100).map(drop))?;
            if is_summarized {
                world.drain_phone(0, A)?;
            }
            world.lose_the_keepers();
            world.seal_and_succeed()?;
            world.drain_phone(0, A)?;
            assert_eq!(world.phones[0].device.status().safe, 3);
            world.drain_phone(clone, edge)?;
            let status = world.phones[clone].device.status();
            let case = format!("{clone_writes} at edge {edge}, summarized: {is_summarized}");
            assert_eq!(
                (status.safe, status.in_doubt, status.forks),
                (1, clone_writes, 1),
                "{case}"
            );
            world.assert_count(21 + 100 * clone_writes.saturating_sub(2))?;
        }
    }
    Ok(())
}

#[test]
fn a_backup_brings_a_sealed_ledger_what_its_original_had_let_go_of() -> Result<()> {
    let mut world = settled(6)?;
    world.add_on_phone(1, 100)?;
    world.drain_phone(1, A)?;
    // The ledger folds an update, and is lost before any other edge has heard of it.
    let across = [A, B, C].map(|near| [3, 4, 5].map(|far| (near, EdgeId(far)))).concat();
    world.network.cut(&across);
    let write = world.add_on_phone(0, 7)?;
    let backup = world.phones[0].folder.clone();
    world.drain_phone(0, A)?;
    world.lose_the_keepers();
    world.network.mend(&across);
    world.seal_and_succeed()?;
    world.add_on_phone(0, 20)?;
    world.drain_phone(0, A)?;

    world.add_phone(world.phones[0].identity.clone(), D, backup)?;
    let restored = world.phones.len() - 1;
    world.drain_phone(restored, D)?;
    // It has the witness too, and so takes itself for a clone.
    assert_eq!(world.phones[restored].device.stage(write), Stage::InDoubt);
    world.assert_count(127)
}

#[test]
fn what_keepers_were_handed_between_the_loss_and_the_seal_is_counted() -> Result<()> {
    let mut world = settled(6)?;
    world.add_on_phone(1, 2)?;
    world.drain_phone(1, A)?;
    world.lose_the_keepers();
    let write = world.add_on_phone(0, 7)?;
    world.drain_phone(0, A)?;
    assert_eq!(world.phones[0].device.stage(write), Stage::Saved);
    world.seal_and_succeed()?;
    world.drain_phone(0, A)?;
    assert_eq!(world.phones[0].device.stage(write), Stage::Folded);
    world.assert_count(9)
}

/// A ledger that has published 112, and whose summary has 110.
fn before_a_loss_with_more_published_than_summarized() -> Result<World> {
    // The budget allows one summary in about half a minute.
    let mut world = settled_with(6, Tuning { log_bytes: 1, ..Tuning::default() })?;
    world.add_on_phone(1, 100)?;
    world.drain_phone(1, A)?;
    world.run_for(20_000)?;
    // The next summary leaves at once, and the one after it too late.
    for amount in [10, 2] {
        world.add_on_phone(1, amount)?;
        world.sync(1, A)?;
        world.run_for(2000)?;
    }
    Ok(world)
}

/// The same ledger, lost and sealed.
fn with_more_published_than_summarized() -> Result<World> {
    let mut world = before_a_loss_with_more_published_than_summarized()?;
    world.lose_the_keepers();
    world.seal_and_succeed()?;
    Ok(world)
}

/// The report is of writes, wherever they survive. A phone hears only of those that it still holds.
#[test]
fn the_report_has_a_write_that_a_carrier_kept_even_if_its_phone_had_let_go_of_it() -> Result<()> {
    for has_let_go in [false, true] {
        let mut world = before_a_loss_with_more_published_than_summarized()?;
        let write = world.add_on_phone(0, 1)?;
        // The phone's add goes by way of D, which never hears that the keepers have it.
        let outward = [A, B, C].map(|near| [3, 4, 5].map(|far| (near, EdgeId(far)))).concat();
        world.network.cut(&outward);
        world.sync(0, D)?;
        world.run_for(4000)?;
        if has_let_go {
            world.drain_phone(0, A)?;
        }
        world.lose_the_keepers();
        world.network.mend(&outward);
        world.seal_and_succeed()?;
        world.drain_phone(0, A)?;

        // The published total hides the add in both histories, and no edge can tell them apart.
        world.assert_count(112)?;
        let Response::Doubts(doubts) = world.ask(B, Request::Doubts(LEDGER, None))?? else {
            bail!("no report")
        };
        assert_eq!(doubts.cells, [CellInDoubt { cell: cell(), amount: 1, missing_max: 1 }]);
        assert!(matches!(doubts.writers[..], [(_, 1)]), "{doubts:?}");
        let stage = if has_let_go { Stage::Folded } else { Stage::InDoubt };
        assert_eq!(world.phones[0].device.stage(write), stage);
    }
    Ok(())
}

#[test]
fn an_update_is_in_doubt_where_more_was_published_than_the_summary_has() -> Result<()> {
    let mut world = with_more_published_than_summarized()?;
    let write = world.add_on_phone(0, 7)?;
    world.drain_phone(0, A)?;
    assert_eq!(world.phones[0].device.stage(write), Stage::InDoubt);
    assert!(world.phones[0].synced_from.is_some(), "it would go on trying other edges");
    assert_eq!(world.cells_in_doubt()?, [CellInDoubt { cell: cell(), amount: 7, missing_max: 2 }]);
    world.assert_count(117)
}

/// A writer in the same bucket of an old summary as writer 0.
const NEIGHBOUR: u64 = 462;

/// The first byte of a summary's key.
const SUMMARIES: u8 = 9;
/// What `9cbd458` stored of [`with_two_writers_in_a_bucket`]: up to where it names its other writers.
const OLD_SUMMARY: &[u8] = &[
    1, 3, 1, 1, 213, 141, 142, 226, 7, 0, 1, 2, 4, 4, 4, 4, 1, 0, 1, 12, 1, 145, 32, 2, 168, 136,
    236, 115, 114, 193, 158, 51,
];
/// The rest, for a ledger of up to 16,384 writers, and for a larger one.
const NAMING_ALL: &[u8] = &[1, 1, 145, 32, 169, 135, 132, 173, 3, 1, 122, 254, 97, 25];
const COARSE: &[u8] = &[0];

impl World {
    fn erase_summaries(&mut self, edge: EdgeId) {
        self.node(edge).disk.delete_prefix(&[SUMMARIES]);
        self.node(edge).disk.commit().unwrap();
    }

    /// Leaves the edge with no summary but the old one that ends so.
    fn store_old_summary(&mut self, edge: EdgeId, end: &[u8]) {
        self.erase_summaries(edge);
        let disk = &mut self.node(edge).disk;
        disk.put(&[SUMMARIES, 0, 0], &[OLD_SUMMARY, end].concat());
        disk.commit().unwrap();
    }
}

/// A ledger that has lost its disks. Its summary is an old one that ends so, if that is given.
fn with_two_writers_in_a_bucket(old_end: Option<&[u8]>) -> Result<World> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[1, 1])?;
    world.upload(A, NEIGHBOUR, &[10])?;
    world.run_for(8000)?;
    if let Some(end) = old_end {
        [3, 4, 5].into_iter().for_each(|edge| world.store_old_summary(EdgeId(edge), end));
    }
    world.lose_the_keepers();
    Ok(world)
}

#[test]
fn a_summary_tells_apart_writers_that_shared_a_bucket_as_does_an_old_one_of_a_small_ledger()
-> Result<()> {
    for old_end in [None, Some(NAMING_ALL)] {
        let mut world = with_two_writers_in_a_bucket(old_end)?;
        world.seal_and_succeed()?;
        assert_eq!(world.upload(D, NEIGHBOUR, &[10, 20, 40])?.in_doubt, []);
        assert_eq!(world.upload(D, 0, &[1, 1, 5])?.in_doubt, []);
        world.assert_count(77)?;
    }
    Ok(())
}

#[test]
fn a_writer_that_shares_a_bucket_of_a_coarse_summary_is_in_doubt_up_to_its_highest_mark()
-> Result<()> {
    let mut world = with_two_writers_in_a_bucket(Some(COARSE))?;
    world.seal_and_succeed()?;
    let reply = world.upload(D, NEIGHBOUR, &[10, 20, 40])?;
    assert_eq!(Vec::from_iter(reply.in_doubt.iter().map(|it| (it.after, it.last))), [(0, 2)]);
    assert_eq!(world.upload(D, 0, &[1, 1, 5])?.in_doubt, []);
    // What is recorded and what is counted both outlive each keeper's disk, and a restart.
    for edge in [A, B, C] {
        world.wipe(edge);
        world.run_for(8000)?;
    }
    world.inject(Fault::TotalPowerCut, A, 0, 400)?;
    world.assert_count(57)?;
    assert_eq!(world.upload(B, 0, &[1, 1, 5, 3])?.in_doubt, []);
    assert_eq!(
        world.cells_in_doubt()?,
        [CellInDoubt { cell: cell(), amount: 30, missing_max: 30 }]
    );
    world.assert_count(60)
}

#[test]
fn a_safe_add_that_a_stand_in_holds_is_counted_after_the_seal() -> Result<()> {
    let mut world = settled(6)?;
    let add = |world: &mut World, amount| {
        let (write, _) = world.tally_write((relation("impressions"), KEY, TallyOp::Add(amount)));
        let caller = Caller::new("me", "operator");
        let response =
            world.call_and_wait(A, Request::Write(caller, vec![write], Durability::Safe))?;
        assert!(matches!(response, Some(Ok(Response::Written(Durability::Safe, _)))));
        anyhow::Ok(())
    };
    add(&mut world, 2)?;
    world.run_for(2000)?;
    let routes = [world.isolate(B), world.isolate(C)].concat();
    world.run_for(5000)?;
    // The keepers are lost just after the stand-in has it, before any total has left.
    add(&mut world, 7)?;
    world.lose_the_keepers();
    world.network.mend(&routes);
    world.seal_and_succeed()?;
    world.assert_count(9)?;
    assert_eq!(world.cells_in_doubt()?, []);
    Ok(())
}

/// A live ledger, and a charter that seals it, which no edge has. Its summary lacks the last update.
fn with_a_seal_on_the_way() -> Result<(World, Charter)> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[1])?;
    let charter = world.lose_a_seal()?;
    world.upload(A, 0, &[1, 10])?;
    Ok((world, charter))
}

#[test]
fn a_live_ledger_keeps_what_it_folds_while_its_seal_is_on_the_way() -> Result<()> {
    let (mut world, sealed) = with_a_seal_on_the_way()?;
    assert_eq!(world.status(A).ledgers[0].unfolded_batches, 0);
    world.succeed(LEDGER, sealed)?;
    assert_eq!(world.upload(D, 1, &[100])?.in_doubt, []);
    world.assert_count(111)
}

#[test]
fn keepers_that_all_await_their_mates_keep_what_they_folded_before_the_seal_came() -> Result<()> {
    let (mut world, sealed) = with_a_seal_on_the_way()?;
    world.run_for(8000)?;
    // After a power cut, each keeper hears of the seal before it hears from a mate.
    let routes = [A, B, C].map(|edge| world.isolate(edge)).concat();
    world.inject(Fault::TotalPowerCut, A, 0, 400)?;
    world.run_for(2000)?;
    for edge in [A, B, C] {
        let book = &world.status(edge).ledgers[0];
        assert_eq!((book.unfolded_batches, book.awaited.len()), (0, 2));
        world.ask(edge, Request::Amend(sealed.clone().into()))??;
    }
    world.network.mend(&routes);
    world.succeed(LEDGER, sealed)?;
    // The published 11 would hide the loss, but for a later update.
    world.upload(D, 1, &[100])?;
    world.assert_count(111)
}

#[test]
fn an_old_disk_gives_way_to_mates_that_have_gone_on_from_the_summary() -> Result<()> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[100])?;
    let across = [A, B, C].map(|near| [3, 4, 5].map(|far| (near, EdgeId(far)))).concat();
    world.network.cut(&across);
    world.upload(A, 0, &[100, 7])?;
    world.run_for(8000)?;
    let backup = world.node(A).disk.backup();
    world.lose_the_keepers();
    world.network.mend(&across);
    world.seal_and_succeed()?;
    world.upload(D, 1, &[20])?;
    world.assert_count(120)?;
    // Each side has now folded an update that the other lacks.
    world.replace_disk(A, backup);
    world.assert_count(120)?;
    assert_eq!(world.status(A).ledgers[0].awaited, []);
    world.upload(A, 0, &[100, 7])?;
    world.assert_count(127)
}

#[test]
fn keepers_that_seal_on_different_summaries_count_nothing_twice() -> Result<()> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[1])?;
    world.network.cut(&[(A, C), (B, C)]);
    world.upload(A, 0, &[1, 10])?;
    // A's seal has the second update in its summary, and only an administrator comes to hold it.
    let routes = [world.isolate(A), world.isolate(C), vec![(A, C), (B, C)]].concat();
    let seal = Request::Seal { ledger: LEDGER, anyway: true };
    let Response::Amended(rival) = world.ask(A, seal.clone())?? else { bail!("no seal") };
    // C's lacks that update, which the keepers then add and fold.
    world.ask(C, seal)??;
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(15_000)?;
    world.upload(C, 0, &[1, 10])?;
    assert_eq!(world.status(C).ledgers[0].unfolded_batches, 0);
    world.ask(C, Request::Amend(rival.charter.into()))??;
    world.assert_count(11)
}

/// Seed 557020800 of `--seals --upgrades` once met this.
#[test]
fn what_a_destroyed_ledger_has_published_hides_no_add_that_is_called_safe() -> Result<()> {
    // A keeper may also count on after another has made the seal.
    for is_after_the_draft in [false, true] {
        let mut world = with_two_writers_in_a_bucket(Some(COARSE))?;
        world.run_for(8000)?;
        let routes = if is_after_the_draft { world.isolate(A) } else { Vec::new() };
        let charter = is_after_the_draft.then(|| world.seal(LEDGER)).transpose()?;
        // The summary cannot tell this writer from its own, so the sealed book leaves it out.
        world.upload(B, NEIGHBOUR, &[1000])?;
        world.network.mend(&routes);
        let charter = charter.map_or_else(|| world.seal(LEDGER), Ok)?;
        world.succeed(LEDGER, charter)?;
        world.assert_count(12)?;
        let reply = world.upload(D, 0, &[1, 1, 7])?;
        assert!(reply.receipts[0].safe && reply.in_doubt.iter().all(|it| it.last < 3));
        world.assert_count(19)?;
    }
    Ok(())
}

/// A sealed ledger that has counted 21, and whose total an old disk has then raised to 101.
fn with_an_old_disk_after_the_seal() -> Result<World> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[1])?;
    let routes = world.cut_off(&[A, B, C]);
    world.upload(A, 0, &[1, 100])?;
    world.run_for(8000)?;
    let backup = world.node(A).disk.backup();
    world.lose_the_keepers();
    world.network.mend(&routes);
    world.seal_and_succeed()?;
    world.upload(D, 1, &[20])?;
    world.replace_disk(A, backup);
    world.run_for(10_000)?;
    world.assert_count(101)?;
    Ok(world)
}

#[test]
fn an_old_disk_that_turns_up_after_the_seal_hides_an_add_and_puts_it_in_no_doubt() -> Result<()> {
    let mut world = with_an_old_disk_after_the_seal()?;
    let reply = world.upload(D, 2, &[7])?;
    assert!(reply.receipts[0].safe && reply.in_doubt.is_empty(), "{reply:?}");
    world.assert_count(101)
}

#[test]
fn doubts_list_what_an_old_disk_hides_after_the_seal_even_once_it_is_passed() -> Result<()> {
    let mut world = with_an_old_disk_after_the_seal()?;
    assert_eq!(world.upload(D, 2, &[7])?.in_doubt, []);
    world.assert_count(101)?;
    // The 20 from before the disk turned up is hidden too.
    assert_eq!(
        world.cells_in_doubt()?,
        [CellInDoubt { cell: cell(), amount: 27, missing_max: 27 }]
    );
    world.upload(D, 2, &[7, 1000])?;
    for edge in [A, B, C] {
        world.wipe(edge);
        world.run_for(8000)?;
    }
    world.inject(Fault::TotalPowerCut, A, 0, 400)?;
    world.assert_count(1028)?;
    let Response::Doubts(doubts) = world.ask(B, Request::Doubts(LEDGER, None))?? else {
        bail!("no report")
    };
    assert_eq!(doubts.cells, [CellInDoubt { cell: cell(), amount: 1027, missing_max: 100 }]);
    assert_eq!(doubts.writers, []);
    Ok(())
}

#[test]
fn a_ledger_that_is_alive_at_its_seal_has_nothing_in_doubt_that_it_has_counted() -> Result<()> {
    let mut world = settled_with(6, Tuning { page_bytes: 25, ..Tuning::default() })?;
    (0..8).try_for_each(|nonce| world.upload(A, nonce, &[1]).map(drop))?;
    let sealed = world.lose_a_seal()?;
    world.upload(A, 100, &[1000])?;
    world.succeed(LEDGER, sealed)?;
    world.assert_count(1008)?;
    assert_eq!(world.upload(A, 100, &[1000])?.in_doubt, []);
    assert_eq!(world.cells_in_doubt()?, []);
    Ok(())
}

#[test]
fn an_update_that_the_summary_has_is_not_in_doubt_though_later_ones_of_its_key_are() -> Result<()> {
    let mut world = settled_with(6, Tuning { log_bytes: 1, ..Tuning::default() })?;
    world.run_for(20_000)?;
    // The first summary leaves at once, and the next too late.
    for amounts in [&[10][..], &[10, 2]] {
        world.upload(A, 0, amounts)?;
        world.run_for(2000)?;
    }
    world.lose_the_keepers();
    world.seal_and_succeed()?;
    world.run_for(8000)?;
    // A keeper that has yet to get the summary back cannot tell.
    [3, 4, 5].into_iter().for_each(|edge| world.erase_summaries(EdgeId(edge)));
    let routes = [(A, B), (B, A), (A, C), (C, A)];
    world.network.cut(&routes);
    world.wipe(A);
    world.run_for(5000)?;
    let reply = world.upload(A, 0, &[10, 2, 5])?;
    assert!(reply.sealed == [LEDGER] && !reply.receipts[0].safe, "{reply:?}");
    world.network.mend(&routes);
    world.run_for(8000)?;
    for edge in [D, A] {
        let reply = world.upload(edge, 0, &[10, 2, 5])?;
        assert!(reply.receipts[0].safe);
        assert_eq!(Vec::from_iter(reply.in_doubt.iter().map(|it| (it.after, it.last))), [(1, 3)]);
    }
    assert_eq!(world.cells_in_doubt()?, [CellInDoubt { cell: cell(), amount: 7, missing_max: 2 }]);
    world.assert_count(17)
}

#[test]
fn a_seal_whose_summary_no_disk_has_any_more_reports_the_add_that_it_hides() -> Result<()> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[100])?;
    world.run_for(8000)?;
    let sealed = world.lose_a_seal()?;
    [3, 4, 5].into_iter().for_each(|edge| world.erase_summaries(EdgeId(edge)));
    world.lose_the_keepers();
    world.succeed(LEDGER, sealed)?;
    world.run_for(15_000)?;
    let reply = world.upload(D, 1, &[7])?;
    assert!(reply.receipts[0].safe && reply.in_doubt.is_empty(), "{reply:?}");
    assert_eq!(world.cells_in_doubt()?, [CellInDoubt { cell: cell(), amount: 7, missing_max: 7 }]);
    world.assert_count(100)
}

#[test]
fn a_holder_that_has_lost_its_disk_is_sent_the_whole_summary_again() -> Result<()> {
    let mut world = settled(6)?;
    for (nonce, amount) in [(0, 1), (1, 10)] {
        world.upload(A, nonce, &[amount])?;
        world.run_for(3000)?;
    }
    for edge in [3, 4, 5].map(EdgeId) {
        world.wipe(edge);
        world.run_for(8000)?;
    }
    world.lose_the_keepers();
    world.seal_and_succeed()?;
    assert_eq!(world.upload(D, 0, &[1, 100])?.in_doubt, []);
    world.assert_count(111)
}

#[test]
fn an_old_seal_takes_no_folded_update_for_an_unfolded_one_that_its_summary_has() -> Result<()> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[1, 1])?;
    world.record.allow(relation("impressions"), KEY, TallyOp::Add(10));
    world.store_old_summary(C, NAMING_ALL);
    let sealed = world.lose_a_seal()?;
    world.upload(A, 0, &[1, 1, 100])?;
    let routes = [A, B, C].map(|edge| world.isolate(edge)).concat();
    for edge in [A, B, C] {
        world.upload(edge, NEIGHBOUR, &[10])?;
        world.ask(edge, Request::Amend(sealed.clone().into()))??;
    }
    world.network.mend(&routes);
    world.succeed(LEDGER, sealed)?;
    world.upload(D, 2, &[1000])?;
    world.assert_count(1112)
}

#[test]
fn an_old_seal_that_meets_a_new_one_counts_nothing_twice() -> Result<()> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[1, 1])?;
    world.record.allow(relation("impressions"), KEY, TallyOp::Add(10));
    world.store_old_summary(C, NAMING_ALL);
    let old = world.lose_a_seal()?;
    let Response::Amended(new) = world.ask(A, Request::Seal { ledger: LEDGER, anyway: true })??
    else {
        bail!("no seal")
    };
    world.succeed(LEDGER, new.charter)?;
    world.upload(A, NEIGHBOUR, &[10])?;
    world.assert_count(12)?;
    world.ask(A, Request::Amend(old.into()))??;
    world.assert_count(12)
}

#[test]
fn a_seal_publishes_no_write_that_only_its_maker_has() -> Result<()> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[1])?;
    world.network.drops_batches = true;
    world.upload(C, 1, &[100])?;
    let sealed = world.lose_a_seal()?;
    world.network.drops_batches = false;
    world.succeed(LEDGER, sealed)?;
    assert_eq!(world.upload(D, 2, &[10])?.in_doubt, []);
    world.assert_count(11)
}

#[test]
fn a_write_is_in_doubt_as_a_whole_if_a_total_may_hide_its_first_add() -> Result<()> {
    let mut world = with_more_published_than_summarized()?;
    let adds = [KEY, KEY + 1].map(|key| (relation("impressions"), key, TallyOp::Add(7)));
    world.write_together_on_phone(0, &adds)?;
    world.drain_phone(0, D)?;
    assert_eq!(world.phones[0].device.stage(WriteId(2)), Stage::InDoubt);
    assert_eq!(world.cells_in_doubt()?, [CellInDoubt { cell: cell(), amount: 7, missing_max: 2 }]);
    Ok(())
}

#[test]
fn a_summary_has_no_write_that_only_its_sender_has() -> Result<()> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[1])?;
    world.run_for(3000)?;
    world.network.drops_batches = true;
    world.upload(A, 1, &[100_000; 20_000])?;
    world.run_for(3000)?;
    world.lose_the_keepers();
    world.network.drops_batches = false;
    world.seal_and_succeed()?;
    world.assert_count(1)
}

#[test]
fn a_ledger_that_is_lost_while_its_summary_is_half_sent_counts_nothing_twice() -> Result<()> {
    let mut world = settled_with(6, Tuning { page_bytes: 25, ..Tuning::default() })?;
    (0..30).try_for_each(|nonce| world.upload(A, nonce, &[1]).map(drop))?;
    // Each new holder is sent a new log, a bucket or two in a round.
    for edge in [3, 4, 5].map(EdgeId) {
        world.wipe(edge);
        world.run_for(4000)?;
    }
    world.lose_the_keepers();
    world.seal_and_succeed()?;
    (0..30).try_for_each(|nonce| world.upload(D, nonce, &[1]).map(drop))?;
    world.assert_count(30)
}

#[test]
fn a_summary_of_many_pages_hides_nothing_that_is_called_safe_after_the_seal() {
    let mix = |seed| Mix::with_a_seal(seed).with_large_summaries(seed);
    let histories = (0..40).into_par_iter().map(|seed| play(seed, mix(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
}

#[test]
fn a_keeper_counts_the_batch_that_it_holds_in_the_middle_of_a_gap() -> Result<()> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[1])?;
    world.lose_the_keepers();
    world.seal_and_succeed()?;
    let [second, fourth] = [1, 3].map(|seq| Mark { seq, chain: 7 });
    world.upload_above(A, (1, second), &[10])?;
    world.upload_above(A, (1, fourth), &[100])?;
    world.assert_count(111)
}

#[test]
fn a_phone_is_not_reset_for_an_add_that_a_destroyed_ledger_holds_and_does_not_show() -> Result<()> {
    let mut world = settled(6)?;
    let write = world.tally_write((relation("impressions"), KEY, TallyOp::Add(12)));
    world.write_at(A, write, false);
    world.run_for(5000)?;
    let Phone { device, folder, .. } = &mut world.phones[0];
    device.subscribe(&mut folder.disk, relation("impressions"))?;
    world.sync(0, A)?;
    world.run_for(1000)?;
    // The keepers are lost just after a stand-in has the add, before any total has left.
    let routes = [world.isolate(B), world.isolate(C)].concat();
    world.run_for(5000)?;
    world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(7)))?;
    world.sync(0, A)?;
    world.run_for(100)?;
    assert_eq!(world.phones[0].device.status().safe, 1, "the script has gone astray");
    [3, 4, 5].into_iter().for_each(|edge| world.store_old_summary(EdgeId(edge), COARSE));
    world.lose_the_keepers();
    world.network.mend(&routes);
    (0..3).try_for_each(|_| world.drain_phone(0, D))?;
    assert_eq!(world.phones[0].device.status().resets, 0);
    world.seal_and_succeed()?;
    world.drain_phone(0, D)?;
    assert_eq!(world.read_level(D, "impressions")?, 7);
    Ok(())
}

#[test]
fn a_seal_takes_no_folded_update_for_an_unfolded_one_that_its_summary_has() -> Result<()> {
    let mut world = settled(6)?;
    world.upload(A, 0, &[1])?;
    // The summary has an update that only the edge which made the seal had.
    world.network.drops_batches = true;
    world.upload(C, 1, &[100])?;
    let sealed = world.lose_a_seal()?;
    world.network.drops_batches = false;
    world.upload(A, 0, &[1, 10])?;
    // Every keeper is handed that update again, and none can fold it before the seal comes.
    let routes = [A, B, C].map(|edge| world.isolate(edge)).concat();
    for edge in [A, B, C] {
        world.upload(edge, 1, &[100])?;
        assert_eq!(world.status(edge).ledgers[0].unfolded_batches, 1);
        world.ask(edge, Request::Amend(sealed.clone().into()))??;
    }
    world.network.mend(&routes);
    world.succeed(LEDGER, sealed)?;
    // The published 111 would hide the loss, but for a later update.
    world.upload(D, 2, &[1000])?;
    world.assert_count(1111)
}

/// In a new epoch, devices check the counts that they have raised by their own updates.
#[test]
fn an_update_that_a_sealed_total_hides_begins_an_epoch() -> Result<()> {
    let mut world = with_more_published_than_summarized()?;
    let mut epoch_after = |amounts: &[u64]| {
        world.upload(A, 0, amounts)?;
        world.assert_count(112)?;
        world.upload(A, 0, amounts).map(|reply| reply.epoch)
    };
    let first = epoch_after(&[1])?;
    assert_eq!(epoch_after(&[1])?, first);
    assert_ne!(epoch_after(&[1, 1])?, first);
    Ok(())
}

#[test]
fn a_lost_ledger_hides_no_later_counts_if_the_other_edges_restart_too() {
    // Counts 7, seals, counts 3 more, and gives what each edge shows.
    let story = |restarted: &[EdgeId]| {
        let mut world = settled_with(6, Tuning { log_bytes: 128, ..Tuning::default() })?;
        for amount in [1, 1, 5] {
            world.write_over_http(A, "impressions", TallyOp::Add(amount))?;
            world.run_for(2500)?;
        }
        world.lose_the_keepers();
        restarted.iter().try_for_each(|&edge| world.inject(Fault::Kill, edge, 0, 100))?;
        world.run_for(8000)?;
        world.seal_and_succeed()?;
        world.run_for(8000)?;
        assert_eq!(world.read_level(D, "impressions")?, 7, "the script has gone astray");
        world.write_over_http(A, "impressions", TallyOp::Add(3))?;
        world.run_for(60_000)?;
        world
            .layout
            .edges()
            .map(|it| world.read_level(it, "impressions"))
            .collect::<Result<Vec<_>>>()
    };
    assert_eq!(story(&[]).unwrap(), [10; 6], "the script has gone astray");
    let counts = story(&[3, 4, 5].map(EdgeId)).unwrap();
    assert_eq!(counts, [10; 6], "the sealed ledger's last counts hide later ones");
}

/// Seed 97500922 of `--seals --slow-links`.
#[test]
fn a_sealed_ledger_counts_a_safe_add_behind_a_destroyed_one() -> Result<()> {
    let mut world = settled(6)?;
    world.add_on_phone(1, 100)?;
    world.drain_phone(1, A)?;
    // With C apart the first add cannot fold, so the phone keeps it.
    let routes = [world.cut_off(&[A, B, C]), world.isolate(C)].concat();
    world.add_on_phone(0, 1)?;
    world.sync(0, A)?;
    world.run_for(500)?;
    world.lose_the_keepers();
    let write = world.add_on_phone(0, 10)?;
    world.drain_phone(0, D)?;
    assert_eq!(world.phones[0].device.stage(write), Stage::Safe, "the script has gone astray");
    // The phone, which has the only copy of its first add, never syncs again.
    world.network.mend(&routes);
    world.run_for(8000)?;
    world.seal_and_succeed()?;
    world.run_for(60_000)?;
    assert_eq!(world.cells_in_doubt()?, []);
    world.assert_count(110)
}

#[test]
fn what_a_sealed_ledger_counts_without_a_keeper_outlives_two_disks() -> Result<()> {
    let mut world = settled_with(6, Tuning { unfolded_bytes: 0, ..Tuning::default() })?;
    world.upload(A, 1, &[100])?;
    world.run_for(8000)?;
    world.lose_the_keepers();
    world.seal_and_succeed()?;
    world.assert_count(100)?;
    let routes = world.isolate(C);
    world.run_for(5000)?;
    assert!(world.upload(A, 2, &[5])?.receipts[0].safe);
    world.run_for(15_000)?;
    [A, B].into_iter().for_each(|edge| world.wipe(edge));
    world.network.mend(&routes);
    world.run_for(20_000)?;
    world.upload(A, 3, &[3])?;
    world.assert_count(108)
}

#[test]
fn a_stamp_from_before_the_seal_counts_once_if_no_lost_total_may_have_it() -> Result<()> {
    for edge in [A, D] {
        let mut world = settled(6)?;
        let [used, unused] = [world.prepare_add(A, 100)?, world.prepare_add(A, 20)?];
        world.commit(A, &used)?;
        world.run_for(20_000)?;
        world.lose_the_keepers();
        world.seal_and_succeed()?;
        for stamp in [&unused, &used, &unused, &used] {
            assert_eq!(world.commit(edge, stamp)?, Told::Safe);
        }
        world.run_for(8000)?;
        assert_eq!(world.impressions()?, [120; 6]);
    }
    Ok(())
}
