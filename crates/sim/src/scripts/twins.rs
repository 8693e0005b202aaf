//! One keeper shows a write under a stamp that its mates have used otherwise, and loses its disk.

use driftwood_protocol::{Cell, Mark, SyncRequest, Update, Updates, Upload};

use super::*;

fn add_of(amount: u64) -> Update {
    let lane = driftwood_lattice::Lane::Up;
    Update { cell: Cell { tally: relation("impressions"), lane, key: 0.into() }, amount }
}

/// A writer's first update.
fn first(update: Update) -> Upload {
    let updates = Updates::pack(&[update]).encode();
    Upload { ledger: LedgerId(0), nonce: 1, base: Mark::default(), updates, withdrawn: 0 }
}

impl World {
    fn hand_over_upload(&mut self, edge: EdgeId, upload: Upload) -> Result<()> {
        let Phone { device, folder, .. } = &mut self.phones[0];
        let request = device.request(&mut folder.disk, &device.begin_download())?.request;
        let request = SyncRequest { uploads: vec![upload], ..request };
        self.ask(edge, Request::Sync(Caller::new("stranger", "phone"), request))??;
        Ok(())
    }
}

/// A has shown an add of 100 while B and C had `other` under its stamp. It loses its disk at
/// some moment of their meeting. The count must then be `total`, and rise with the next add.
fn outlives_its_keeper(other: &Upload, total: u64) -> Result<()> {
    let story = |meeting_ms: u64| {
        let mut world = settled(6)?;
        for amount in [1, 7, 100] {
            world.record.allow(relation("impressions"), 0, TallyOp::Add(amount));
        }
        let routes = world.cut_off(&[B, C]);
        world.run_for(5000)?;
        world.hand_over_upload(A, first(add_of(100)))?;
        world.hand_over_upload(B, other.clone())?;
        world.run_for(5000)?;
        assert_eq!(world.read_level(EdgeId(5), "impressions")?, 100, "the script has gone astray");
        world.network.mend(&routes);
        world.run_for(meeting_ms)?;
        world.wipe(A);
        world.run_for(20_000)?;
        assert_eq!(world.impressions()?, [total; 6], "after a meeting of {meeting_ms} ms");
        world.hand_over_upload(B, Upload { nonce: 2, ..first(add_of(7)) })?;
        world.run_for(10_000)?;
        assert_eq!(world.impressions()?, [total + 7; 6], "after a meeting of {meeting_ms} ms");
        Ok(())
    };
    (0..24).into_par_iter().try_for_each(|phase| story(phase * 200))
}

#[test]
fn a_twin_whose_keeper_is_lost_counts_whole() -> Result<()> {
    outlives_its_keeper(&first(add_of(1)), 101)
}

#[test]
fn a_refused_write_that_a_copy_has_delivered_hides_no_later_add() -> Result<()> {
    let (base, updates) = (Mark::default().after(&add_of(100)), Updates::default().encode());
    outlives_its_keeper(&Upload { base, updates, withdrawn: 1, ..first(add_of(100)) }, 100)
}
